//! Indexes the committed frames of a `-wal` file, as a new SQLite connection would see them.

use std::collections::BTreeMap;
use std::fs::File;

use super::{JournalPages, SourceError, is_valid_page_size, locks, read_u32, try_read_at};

const WAL_HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
/// The least significant bit selects the byte order of the checksums.
const WAL_MAGIC: u32 = 0x377f_0682;
const WAL_FORMAT_VERSION: u32 = 3_007_000;
const INDEX_HEADER_BYTES: usize = 48;
/// The two copies of the index header differ while a writer updates them, or if it died then.
const INDEX_HEADER_READ_COUNT: usize = 50;

/// Returns the count of committed frames according to `wal_index`, or `None` if SQLite would recover
/// the log instead. Later frames are those of a writer that died, and the next writer overwrites them.
fn read_committed_frame_count(wal_index: &File) -> Result<Option<u32>, SourceError> {
    for _ in 0..INDEX_HEADER_READ_COUNT {
        let mut copies = [0; 2 * INDEX_HEADER_BYTES];
        if !locks::is_wal_index_in_use(wal_index)? || !try_read_at(wal_index, &mut copies, 0)? {
            break;
        }
        let (header, second_copy) = copies.split_at(INDEX_HEADER_BYTES);
        let is_initialized = header[12] != 0;
        if is_initialized && header == second_copy {
            // `mxFrame` is in the machine's byte order.
            return Ok(Some(u32::from_be(read_u32(header, 16))));
        }
        std::thread::sleep(locks::RETRY_INTERVAL);
    }
    Ok(None)
}

/// Returns the newest committed frame of each page, or `None` if the log holds no commit.
pub(super) fn index_committed_frames(
    file: File,
    wal_index: Option<&File>,
) -> Result<Option<JournalPages>, SourceError> {
    let frame_count = wal_index.map(read_committed_frame_count).transpose()?.flatten();
    // A live writer appends for as long as we read; stop at the commits that exist now.
    let file_bytes = file.metadata()?.len();
    let mut header = [0; WAL_HEADER_BYTES];
    if !try_read_at(&file, &mut header, 0)? {
        return Ok(None);
    }
    let (magic, page_size) = (read_u32(&header, 0), read_u32(&header, 8));
    let mut checksum = Checksum { is_big_endian: magic & 1 == 1, sums: [0, 0] };
    checksum.add_bytes(&header[..24]);
    if magic & !1 != WAL_MAGIC || !is_valid_page_size(page_size) || !checksum.matches(&header[24..])
    {
        return Ok(None);
    }
    let format_version = read_u32(&header, 4);
    if format_version != WAL_FORMAT_VERSION {
        return Err(SourceError::Unsupported(format!(
            "-wal format version {format_version}; expected {WAL_FORMAT_VERSION}"
        )));
    }

    let mut page_offsets = BTreeMap::new();
    let mut uncommitted_offsets = BTreeMap::new();
    let mut page_count = 0;
    let mut frame = vec![0; FRAME_HEADER_BYTES + page_size as usize];
    let mut offset = WAL_HEADER_BYTES as u64;
    let end_offset =
        frame_count.map_or(file_bytes, |count| offset + u64::from(count) * frame.len() as u64);
    while offset < end_offset && try_read_at(&file, &mut frame, offset)? {
        checksum.add_bytes(&frame[..8]);
        checksum.add_bytes(&frame[FRAME_HEADER_BYTES..]);
        let page_number = read_u32(&frame, 0);
        let has_current_salt = frame[8..16] == header[16..24];
        if page_number == 0 || !has_current_salt || !checksum.matches(&frame[16..24]) {
            break;
        }
        uncommitted_offsets.insert(page_number - 1, offset + FRAME_HEADER_BYTES as u64);
        let page_count_after_commit = read_u32(&frame, 4);
        if page_count_after_commit != 0 {
            page_offsets.extend(std::mem::take(&mut uncommitted_offsets));
            page_count = page_count_after_commit;
        }
        offset += frame.len() as u64;
    }
    let file_header = header.to_vec();
    Ok((page_count > 0).then(|| JournalPages {
        file,
        page_size,
        page_count,
        page_offsets,
        file_header,
    }))
}

/// SQLite's running checksum over the header and all frames.
struct Checksum {
    is_big_endian: bool,
    sums: [u32; 2],
}

impl Checksum {
    fn add_bytes(&mut self, bytes: &[u8]) {
        for pair in bytes.chunks_exact(8) {
            let mut words = [read_u32(pair, 0), read_u32(pair, 4)];
            if !self.is_big_endian {
                words = words.map(u32::swap_bytes);
            }
            self.sums[0] = self.sums[0].wrapping_add(words[0]).wrapping_add(self.sums[1]);
            self.sums[1] = self.sums[1].wrapping_add(words[1]).wrapping_add(self.sums[0]);
        }
    }

    fn matches(&self, stored: &[u8]) -> bool {
        self.sums == [read_u32(stored, 0), read_u32(stored, 4)]
    }
}
