//! Indexes the original pages in a hot rollback journal, as SQLite's `pager_playback` reads them.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

use super::{JournalPages, SourceError, is_valid_page_size, read_u32, try_read_at};

const JOURNAL_MAGIC: [u8; 8] = [0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];
const SEGMENT_HEADER_BYTES: usize = 28;
const MAX_SUPER_JOURNAL_NAME_BYTES: u32 = 4096;

/// Returns the pages that undo the interrupted transaction, or `None` if there is none to undo.
pub(super) fn index_hot_journal(file: File) -> Result<Option<JournalPages>, SourceError> {
    let Some(header) = read_segment_header(&file, 0)? else { return Ok(None) };
    let page_count = read_u32(&header, 16);
    let (sector_size, page_size) = (read_u32(&header, 20), read_u32(&header, 24));
    let is_valid_sector_size = sector_size.is_power_of_two() && (32..=65536).contains(&sector_size);
    if !is_valid_page_size(page_size) || !is_valid_sector_size || is_committed(&file)? {
        return Ok(None);
    }
    let page_offsets = index_records(&file, page_size, u64::from(sector_size))?;
    Ok(Some(JournalPages {
        file,
        page_size,
        page_count,
        page_offsets,
        file_header: header.to_vec(),
    }))
}

/// Reads records up to the first torn one; the main file was not written beyond that point.
fn index_records(
    file: &File,
    page_size: u32,
    sector_size: u64,
) -> Result<BTreeMap<u32, u64>, SourceError> {
    // A record with the number of the lock-byte page introduces the super-journal name.
    let lock_byte_page_number = (super::locks::PENDING_BYTE / u64::from(page_size)) as u32 + 1;
    let page_size = page_size as usize;
    let mut page_offsets = BTreeMap::new();
    let mut record = vec![0; page_size + 8];
    let mut offset = 0;
    while let Some(header) = read_segment_header(file, offset)? {
        // A record count of u32::MAX means "up to the end of the file".
        let (record_count, nonce) = (read_u32(&header, 8), read_u32(&header, 12));
        offset += sector_size;
        for _ in 0..record_count {
            if !try_read_at(file, &mut record, offset)? {
                return Ok(page_offsets);
            }
            let page_number = read_u32(&record, 0);
            let checksum = compute_record_checksum(nonce, &record[4..][..page_size]);
            if page_number == 0
                || page_number == lock_byte_page_number
                || checksum != read_u32(&record, page_size + 4)
            {
                return Ok(page_offsets);
            }
            page_offsets.insert(page_number - 1, offset + 4);
            offset += record.len() as u64;
        }
        offset = offset.next_multiple_of(sector_size);
    }
    Ok(page_offsets)
}

fn read_segment_header(
    file: &File,
    offset: u64,
) -> Result<Option<[u8; SEGMENT_HEADER_BYTES]>, SourceError> {
    let mut header = [0; SEGMENT_HEADER_BYTES];
    let is_present = try_read_at(file, &mut header, offset)? && header.starts_with(&JOURNAL_MAGIC);
    Ok(is_present.then_some(header))
}

fn compute_record_checksum(nonce: u32, page: &[u8]) -> u32 {
    let sampled_bytes = page.iter().rev().skip(199).step_by(200);
    sampled_bytes.fold(nonce, |sum, &byte| sum.wrapping_add(u32::from(byte)))
}

/// A transaction over several databases has committed once its super-journal is deleted.
fn is_committed(file: &File) -> Result<bool, SourceError> {
    let mut trailer = [0; 16];
    let Some(trailer_offset) = file.metadata()?.len().checked_sub(16) else { return Ok(false) };
    if !try_read_at(file, &mut trailer, trailer_offset)? || !trailer.ends_with(&JOURNAL_MAGIC) {
        return Ok(false);
    }
    let name_bytes = read_u32(&trailer, 0);
    let Some(name_offset) = trailer_offset.checked_sub(u64::from(name_bytes)) else {
        return Ok(false);
    };
    if !(1..=MAX_SUPER_JOURNAL_NAME_BYTES).contains(&name_bytes) {
        return Ok(false);
    }
    let mut name = vec![0; name_bytes as usize];
    if !try_read_at(file, &mut name, name_offset)? {
        return Ok(false);
    }
    #[cfg(unix)]
    let name = <std::ffi::OsString as std::os::unix::ffi::OsStringExt>::from_vec(name);
    // SQLite's file names on Windows are UTF-8.
    #[cfg(windows)]
    let Ok(name) = String::from_utf8(name) else { return Ok(false) };
    Ok(!Path::new(&name).exists())
}
