//! Presents a partial view to a SQLite without the patch, such as the host of the extension.
//!
//! That SQLite would report a pointer to an unknown page as corruption. The view therefore gets one
//! more page, which cannot be read, and each such pointer is redirected to it.

use lazypage_core::{Error, PageSize, Result, error};

/// The lowest of the page numbers that `partial.patch` reserves.
const FIRST_RESERVED_PAGE: u32 = 0xFFFF_FFFE;
/// The first byte of an interior index page and of an interior table page.
const INTERIOR_PAGE_TYPES: [u8; 2] = [2, 5];
/// Below this, no overflow page starts with such a byte.
pub(super) const MAX_PAGE_COUNT: u32 = 2 << 24;
const PAGE_COUNT_OFFSET: usize = 28;

/// Returns the number of the page that follows `page_count` pages. SQLite reports a pointer to its
/// lock-byte page as corruption.
pub(super) fn choose_page_number(page_count: u32, page_size: PageSize) -> u32 {
    const LOCK_BYTE_OFFSET: usize = 1 << 30;
    page_count + 1 + u32::from(page_count as usize == LOCK_BYTE_OFFSET / page_size.as_usize())
}

pub(super) fn describe_unknown_page() -> Error {
    error!(NotResident, "a queued write has changed a page that is not on the device")
}

/// Sets the page count in the database header.
pub(super) fn write_page_count(first_page: &mut [u8], page_count: u32) {
    first_page[PAGE_COUNT_OFFSET..][..4].copy_from_slice(&page_count.to_be_bytes());
}

/// Replaces the reserved child pointers of `page` by `page_number`. Fails for the root of an unknown
/// b-tree, which has no cells.
pub(super) fn redirect_pointers(page: &mut [u8], page_number: u32) -> Result<()> {
    const RIGHT_POINTER_OFFSET: usize = 8;
    const CELL_OFFSETS_START: usize = 12;
    if !INTERIOR_PAGE_TYPES.contains(&page[0]) {
        return Ok(());
    }
    let cell_count = u16::from_be_bytes([page[3], page[4]]);
    if cell_count == 0 {
        return Err(describe_unknown_page());
    }
    let cell_offsets = page[CELL_OFFSETS_START..].as_chunks().0.iter().take(cell_count.into());
    let mut offsets = Vec::from_iter(cell_offsets.map(|it| usize::from(u16::from_be_bytes(*it))));
    offsets.push(RIGHT_POINTER_OFFSET);
    for offset in offsets {
        if let Some(pointer) = page.get_mut(offset..).and_then(|it| it.first_chunk_mut())
            && u32::from_be_bytes(*pointer) >= FIRST_RESERVED_PAGE
        {
            *pointer = page_number.to_be_bytes();
        }
    }
    Ok(())
}
