//! The 100-byte header of a SQLite database file.

use super::{SourceError, is_valid_page_size, read_u32};

pub(super) const HEADER_BYTES: usize = 100;
pub const MAGIC: &[u8; 16] = b"SQLite format 3\0";
const WRITE_VERSION_OFFSET: usize = 18;
const READ_VERSION_OFFSET: usize = 19;
pub const CHANGE_COUNTER_OFFSET: usize = 24;
const PAGE_COUNT_OFFSET: usize = 28;
pub const VERSION_VALID_FOR_OFFSET: usize = 92;

/// Leading bytes of files that are commonly mistaken for a database, and the advice for each.
const OTHER_FORMATS: &[(&[u8], &str)] = &[
    (b"\x1f\x8b", "it is gzip-compressed; decompress it first"),
    (b"\x28\xb5\x2f\xfd", "it is zstd-compressed; decompress it first"),
    (b"\xfd7zXZ", "it is xz-compressed; decompress it first"),
    (b"PK\x03\x04", "it is a zip archive; extract it first"),
    (b"\x37\x7f\x06", "it is a -wal file; import the database file beside it"),
    (b"\xd9\xd5\x05\xf9", "it is a -journal file; import the database file beside it"),
    (b"** This file contains an SQLite 2", "it is in SQLite 2 format; dump and reload it"),
    (b"version https://git-lfs", "it is a Git LFS pointer; run `git lfs pull` first"),
];

pub(super) struct DatabaseHeader {
    pub page_size: u32,
    /// `None` if the last writer predates SQLite 3.7.0 and did not maintain the field.
    pub page_count: Option<u32>,
}

/// Parses the first bytes of a non-empty file, up to [`HEADER_BYTES`] of them.
pub(super) fn parse_header(bytes: &[u8]) -> Result<DatabaseHeader, SourceError> {
    if !bytes.starts_with(MAGIC) {
        return Err(SourceError::NotDatabase(describe_other_format(bytes)));
    }
    if bytes.len() < HEADER_BYTES {
        return Err(SourceError::Truncated {
            expected_bytes: HEADER_BYTES as u64,
            actual_bytes: bytes.len() as u64,
        });
    }
    let page_size = match u16::from_be_bytes([bytes[16], bytes[17]]) {
        1 => 65536,
        page_size => u32::from(page_size),
    };
    if !is_valid_page_size(page_size) {
        return Err(SourceError::Corrupt(format!(
            "page size {page_size} is not a power of two from 512 to 65536"
        )));
    }
    let format_version = bytes[READ_VERSION_OFFSET].max(bytes[WRITE_VERSION_OFFSET]);
    if format_version > 2 {
        return Err(SourceError::Unsupported(format!(
            "file format version {format_version}; expected 1 (rollback journal) or 2 (WAL)"
        )));
    }
    if bytes[21..24] != [64, 32, 32] {
        return Err(SourceError::Corrupt(format!(
            "payload fractions are {:?}; expected [64, 32, 32]",
            &bytes[21..24]
        )));
    }
    let is_page_count_current =
        read_u32(bytes, CHANGE_COUNTER_OFFSET) == read_u32(bytes, VERSION_VALID_FOR_OFFSET);
    let page_count = Some(read_u32(bytes, PAGE_COUNT_OFFSET))
        .filter(|&count| count > 0 && is_page_count_current);
    Ok(DatabaseHeader { page_size, page_count })
}

/// Selects rollback-journal mode and stores a valid `page_count`. The header of a current
/// rollback-journal database is left as it is.
pub(super) fn normalize_header(first_page: &mut [u8], page_count: u32) {
    first_page[WRITE_VERSION_OFFSET] = 1;
    first_page[READ_VERSION_OFFSET] = 1;
    first_page[PAGE_COUNT_OFFSET..][..4].copy_from_slice(&page_count.to_be_bytes());
    first_page.copy_within(CHANGE_COUNTER_OFFSET..PAGE_COUNT_OFFSET, VERSION_VALID_FOR_OFFSET);
}

fn describe_other_format(bytes: &[u8]) -> &'static str {
    if let Some((_, advice)) = OTHER_FORMATS.iter().find(|(magic, _)| bytes.starts_with(magic)) {
        advice
    } else if bytes.iter().all(|byte| !byte.is_ascii_control() || byte.is_ascii_whitespace()) {
        "it is a text file; load a SQL dump with `sqlite3 new.db < dump.sql` first"
    } else {
        "it lacks the \"SQLite format 3\" header; if it is encrypted, decrypt it first"
    }
}
