//! Hashes the pages of `sqlite_schema`, to tell apart two schemas that have the same cookie.
//!
//! Malformed pages end the traversal without an error: SQLite reports them itself.

use lazypage_core::{PageIndex, PageSet, Result};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::header::{HEADER_BYTES, read_u32};

const INTERIOR_TABLE_PAGE: u8 = 5;
const LEAF_TABLE_PAGE: u8 = 13;
const RESERVED_BYTES_OFFSET: usize = 20;

/// A one-based page number that is still to be hashed.
enum Link {
    Tree(u32),
    Overflow(u32),
}

/// Returns the digest of the b-tree rooted in `first_page`.
pub fn compute_schema_digest(
    first_page: &[u8],
    page_count: u32,
    mut read_page: impl FnMut(PageIndex, &mut [u8]) -> Result<()>,
) -> Result<u64> {
    let usable_size = first_page.len() - usize::from(first_page[RESERVED_BYTES_OFFSET]);
    let mut digest = xxh3_64_with_seed(&first_page[HEADER_BYTES..], 0);
    let mut pending = Vec::new();
    collect_links(first_page, HEADER_BYTES, usable_size, &mut pending);
    let mut visited = PageSet::default();
    let mut page = Vec::new();
    while let Some(link) = pending.pop() {
        let (Link::Tree(number) | Link::Overflow(number)) = link;
        if !(2..=page_count).contains(&number) || !visited.insert(number) {
            continue;
        }
        page.resize(first_page.len(), 0);
        read_page(number - 1, &mut page)?;
        digest = xxh3_64_with_seed(&page, digest);
        match link {
            Link::Tree(_) => _ = collect_links(&page, 0, usable_size, &mut pending),
            Link::Overflow(_) => pending.extend(read_u32(&page, 0).map(Link::Overflow)),
        }
    }
    Ok(digest)
}

/// Appends the children of the b-tree page whose header is at `start`.
fn collect_links(
    page: &[u8],
    start: usize,
    usable_size: usize,
    links: &mut Vec<Link>,
) -> Option<()> {
    let read_u16 =
        |offset: usize| Some(usize::from(u16::from_be_bytes(*page.get(offset..)?.first_chunk()?)));
    let cell_count = read_u16(start + 3)?;
    match page[start] {
        INTERIOR_TABLE_PAGE => {
            links.push(Link::Tree(read_u32(page, start + 8)?));
            for cell in 0..cell_count {
                links.push(Link::Tree(read_u32(page, read_u16(start + 12 + 2 * cell)?)?));
            }
        }
        LEAF_TABLE_PAGE => {
            for cell in 0..cell_count {
                let cell = page.get(read_u16(start + 8 + 2 * cell)?..)?;
                links.extend(find_overflow_page(cell, usable_size).map(Link::Overflow));
            }
        }
        _ => {}
    }
    Some(())
}

/// Returns the first overflow page of a table leaf cell, by the formula in SQLite's file format.
fn find_overflow_page(cell: &[u8], usable_size: usize) -> Option<u32> {
    let (payload_size, cell) = split_varint(cell)?;
    let (_rowid, payload) = split_varint(cell)?;
    let usable_size = usable_size as u64;
    let (min_local, max_local) = ((usable_size - 12) * 32 / 255 - 23, usable_size - 35);
    if payload_size <= max_local {
        return None;
    }
    let local_size = min_local + (payload_size - min_local) % (usable_size - 4);
    read_u32(payload, if local_size <= max_local { local_size } else { min_local } as usize)
}

fn split_varint(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let mut value = 0;
    for (position, &byte) in bytes.iter().enumerate() {
        if position == 8 {
            return Some((value << 8 | u64::from(byte), &bytes[9..]));
        }
        value = value << 7 | u64::from(byte & 0x7F);
        if byte < 0x80 {
            return Some((value, &bytes[position + 1..]));
        }
    }
    None
}
