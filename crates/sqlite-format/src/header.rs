//! The fields of the database header. Each `page` is page 0.

use std::ops::Range;

pub const HEADER_BYTES: usize = 100;
pub const MAGIC: &[u8] = b"SQLite format 3\0";
const PAGE_SIZE: Range<usize> = 16..18;
pub const FORMAT_VERSIONS: Range<usize> = 18..20;
const RESERVED_BYTE_COUNT: usize = 20;
pub const CHANGE_COUNTER: usize = 24;
const PAGE_COUNT: usize = 28;
const FIRST_FREELIST_TRUNK: usize = 32;
pub const SCHEMA_COOKIE: usize = 40;
const SCHEMA_FORMAT: usize = 44;
/// It is 0 without `auto_vacuum`.
const LARGEST_ROOT_PAGE: usize = 52;
const TEXT_ENCODING: usize = 56;
/// SQLite reserves this field and the next, and never reads them. See `math_indexes.rs` of `lazypage-vfs`.
const PORTABLE_MARKER: usize = 72;
/// The stored change counter when the marker was set. Plain SQLite increments that counter, so its
/// first write to an export invalidates the marker.
const MARKED_CHANGE_COUNTER: usize = 76;
/// The page count is valid only if this field equals the change counter.
pub const VERSION_VALID_FOR: usize = 92;
pub const WAL_FORMAT: u8 = 2;

pub fn read_u32(bytes: &[u8], offset: usize) -> Option<u32> {
    Some(u32::from_be_bytes(*bytes.get(offset..)?.first_chunk()?))
}

pub fn read_field(page: &[u8], offset: usize) -> u32 {
    read_u32(page, offset).expect("a page is longer than the header")
}

pub fn write_field(page: &mut [u8], offset: usize, value: u32) {
    page[offset..offset + 4].copy_from_slice(&value.to_be_bytes());
}

pub fn has_valid_page_count(page: &[u8]) -> bool {
    read_field(page, CHANGE_COUNTER) == read_field(page, VERSION_VALID_FOR)
}

pub fn read_page_count(page: &[u8]) -> u32 {
    read_field(page, PAGE_COUNT)
}

/// Returns the page size without the reserved bytes.
pub fn read_usable_size(page: &[u8]) -> usize {
    page.len() - usize::from(page[RESERVED_BYTE_COUNT])
}

pub fn read_first_trunk_index(page: &[u8]) -> Option<u32> {
    read_field(page, FIRST_FREELIST_TRUNK).checked_sub(1)
}

pub fn has_auto_vacuum(page: &[u8]) -> bool {
    read_field(page, LARGEST_ROOT_PAGE) != 0
}

/// Returns whether `page`, in its presented form, has the portable marker.
pub fn has_presented_marker(page: &[u8]) -> bool {
    read_u32(page, PORTABLE_MARKER) == Some(1)
}

/// Returns whether `page`, in its stored form, has a valid portable marker.
pub fn has_portable_marker(page: &[u8]) -> bool {
    has_presented_marker(page)
        && read_field(page, MARKED_CHANGE_COUNTER) == read_field(page, CHANGE_COUNTER)
}

/// `page` is in its stored form.
pub fn set_portable_marker(page: &mut [u8], is_set: bool) {
    if is_set || has_presented_marker(page) {
        let change_counter = if is_set { read_field(page, CHANGE_COUNTER) } else { 0 };
        write_field(page, PORTABLE_MARKER, is_set.into());
        write_field(page, MARKED_CHANGE_COUNTER, change_counter);
    }
}

/// Decodes `text`, which has the encoding of the database whose page 0 is `page`.
pub fn decode_text(page: &[u8], text: &[u8]) -> String {
    let decode_unit = match read_field(page, TEXT_ENCODING) {
        2 => u16::from_le_bytes,
        3 => u16::from_be_bytes,
        _ => return String::from_utf8_lossy(text).into_owned(),
    };
    String::from_utf16_lossy(&Vec::from_iter(text.as_chunks().0.iter().copied().map(decode_unit)))
}

/// Returns the header's encoding of `page_size`, in which 65,536 is 1.
fn encode_page_size(page_size: usize) -> [u8; 2] {
    [(page_size >> 8) as u8, (page_size >> 16) as u8]
}

pub fn write_page_size(header: &mut [u8], page_size: usize) {
    header[PAGE_SIZE].copy_from_slice(&encode_page_size(page_size));
}

/// Returns whether the header's page size is the length of `page`.
pub fn has_matching_page_size(page: &[u8]) -> bool {
    page[PAGE_SIZE] == encode_page_size(page.len())
}

/// The page size, the reserved bytes, the payload fractions, the schema format and the text encoding.
pub type FormatFields = [u32; 4];

/// Returns the fields that a connection keeps from its first database, unless `page` is no header of
/// a writable database with its own length as the page size.
pub fn read_format_fields(page: &[u8]) -> Option<FormatFields> {
    let is_writable = page.len() >= HEADER_BYTES
        && page.starts_with(MAGIC)
        && has_matching_page_size(page)
        && page[FORMAT_VERSIONS].iter().all(|version| (1..=WAL_FORMAT).contains(version));
    is_writable.then(|| {
        let [layout, schema_format, encoding] = [RESERVED_BYTE_COUNT, SCHEMA_FORMAT, TEXT_ENCODING]
            .map(|offset| read_field(page, offset));
        [page.len() as u32, layout, schema_format, encoding]
    })
}

pub fn is_wal_format(page: &[u8]) -> bool {
    page[FORMAT_VERSIONS].contains(&WAL_FORMAT)
}
