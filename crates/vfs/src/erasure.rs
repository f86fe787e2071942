//! Sets the bytes of a commit that hold no data to zero, so that no deleted value stays readable.
//!
//! SQLite's own `secure_delete` reads and journals each freed page, and an application can turn it
//! off. SQLite never reads these bytes, so its page cache may keep the pages as it has written them.

use std::ops::Range;

use lazypage_core::{ErrorKind, PageIndex, PageSet, Result};
use lazypage_sqlite_format::btree::{BtreePage, OVERFLOW_HEADER_BYTES};
use lazypage_sqlite_format::header::{self, read_u32};

use crate::DirtyPages;

/// A trunk page of the freelist starts with the number of the next one, and its count of leaves.
const TRUNK_HEADER_BYTES: usize = 8;
/// The page with this offset is never used.
const LOCK_BYTE_OFFSET: usize = 1 << 30;

/// The snapshot that a commit is based on.
pub struct Base<'a> {
    /// Empty if the snapshot has no pages.
    pub first_page: &'a [u8],
    pub page_count: u32,
    /// Includes every page that the transaction has accessed.
    pub accessed_pages: &'a PageSet,
    pub read_page: &'a mut dyn FnMut(PageIndex, &mut [u8]) -> Result<()>,
}

/// What remains to be done after [`erase_unused_bytes`].
pub struct Erasure {
    /// The pages that the commit has freed, and that are to be set to zeros.
    pub freed_pages: PageSet,
    /// Whether SQLite must drop its page cache. It can write an overflow page again without its cell,
    /// and the unused end of that page could then not be found.
    pub has_changed_overflow_page: bool,
}

/// The leading trunks of a freelist.
#[derive(Default)]
struct FreelistPrefix {
    trunks: PageSet,
    leaves: PageSet,
    /// The first trunk after `trunks`.
    next_trunk: Option<PageIndex>,
}

impl FreelistPrefix {
    fn new(first_page: &[u8]) -> Self {
        Self { next_trunk: header::read_first_trunk_index(first_page), ..Self::default() }
    }

    /// Returns `next_trunk`, unless a malformed list has a cycle.
    fn find_unvisited_trunk(&self) -> Option<PageIndex> {
        self.next_trunk.filter(|&index| !self.trunks.contains(index))
    }

    /// Adds `page`, the trunk `index`, and returns the size of its used part.
    fn add_trunk(&mut self, index: PageIndex, page: &[u8]) -> usize {
        self.trunks.insert(index);
        self.next_trunk = read_u32(page, 0).and_then(|number| number.checked_sub(1));
        let leaf_count = read_u32(page, 4).unwrap_or(0) as usize;
        let numbers = page[TRUNK_HEADER_BYTES..].as_chunks().0.iter().take(leaf_count);
        let used_size = TRUNK_HEADER_BYTES + 4 * numbers.len();
        self.leaves.extend(numbers.filter_map(|&bytes| u32::from_be_bytes(bytes).checked_sub(1)));
        used_size
    }
}

struct Eraser<'a> {
    pages: &'a mut DirtyPages,
    usable_size: usize,
    has_auto_vacuum: bool,
}

/// Erases the unused bytes within `pages`. `first_page` is page 0 after the commit.
pub fn erase_unused_bytes(
    pages: &mut DirtyPages,
    first_page: &[u8],
    mut base: Base<'_>,
) -> Result<Erasure> {
    let written_pages = pages.get_stored_indexes();
    let usable_size = header::read_usable_size(first_page);
    let mut eraser =
        Eraser { pages, usable_size, has_auto_vacuum: header::has_auto_vacuum(first_page) };
    let freelist = eraser.erase_in_trunks(first_page, &mut base)?;
    let used_pages = PageSet(&written_pages.0 - &freelist.leaves.0 - &freelist.trunks.0);
    let other_pages = eraser.erase_in_btree_pages(&used_pages)?;
    let has_changed_overflow_page =
        !other_pages.is_empty() && eraser.erase_in_overflow_pages(&used_pages, &other_pages)?;
    let mut freed_pages = find_new_leaves(&freelist, &mut base)?;
    // A transaction can also allocate a page, write it, and free it again.
    freed_pages.0 |= written_pages.0 & freelist.leaves.0;
    Ok(Erasure { freed_pages, has_changed_overflow_page })
}

/// Returns the pages of `base` that are leaves of `freelist`, and were not before.
fn find_new_leaves(freelist: &FreelistPrefix, base: &mut Base<'_>) -> Result<PageSet> {
    let mut leaves = freelist.leaves.clone();
    leaves.remove_range(base.page_count..);
    leaves.remove(0);
    if leaves.is_empty() {
        return Ok(leaves);
    }
    let (mut previous, mut page) = (FreelistPrefix::new(base.first_page), base.first_page.to_vec());
    while let Some(index) = previous.find_unvisited_trunk()
        && Some(index) != freelist.next_trunk
        && index < base.page_count
    {
        match (base.read_page)(index, &mut page) {
            // The replica has evicted the trunk. Its leaves are erased again, which is harmless.
            Err(error) if error.kind == ErrorKind::NotResident => break,
            result => result?,
        }
        previous.add_trunk(index, &page);
    }
    Ok(PageSet(leaves.0 - previous.leaves.0))
}

impl Eraser<'_> {
    /// Erases `ranges` of `page`, the written page `index`. Returns whether that has changed it.
    fn erase_ranges(
        &mut self,
        index: PageIndex,
        page: &[u8],
        ranges: impl Iterator<Item = Range<usize>> + Clone,
    ) -> Result<bool> {
        if ranges.clone().all(|range| is_zero(&page[range])) {
            return Ok(false);
        }
        let mut page = page.to_vec();
        ranges.for_each(|range| page[range].fill(0));
        self.pages.insert_page(index, page.into()).map(|()| true)
    }

    /// Returns a prefix of the freelist that has all written trunks.
    fn erase_in_trunks(
        &mut self,
        first_page: &[u8],
        base: &mut Base<'_>,
    ) -> Result<FreelistPrefix> {
        let mut freelist = FreelistPrefix::new(first_page);
        while let Some(index) = freelist.find_unvisited_trunk() {
            if let Some(page) = self.pages.get_page(index)? {
                let used_size = freelist.add_trunk(index, &page[..self.usable_size]);
                self.erase_ranges(index, &page, std::iter::once(used_size..self.usable_size))?;
                continue;
            }
            // SQLite changes only the first trunk, except when `auto_vacuum` searches the list.
            if !self.has_auto_vacuum
                || !base.accessed_pages.contains(index)
                || index >= base.page_count
            {
                break;
            }
            let mut page = first_page.to_vec();
            (base.read_page)(index, &mut page)?;
            freelist.add_trunk(index, &page[..self.usable_size]);
        }
        freelist.leaves.remove_range(self.pages.get_page_count()..);
        Ok(freelist)
    }

    fn is_pointer_map(&self, index: PageIndex) -> bool {
        if !self.has_auto_vacuum || index == 0 {
            return false;
        }
        let group_length = self.usable_size / 5 + 1;
        let group_start = (index as usize - 1) / group_length * group_length + 1;
        let lock_byte_index = LOCK_BYTE_OFFSET / self.pages.get_page_size().as_usize();
        index as usize == group_start + usize::from(group_start == lock_byte_index)
    }

    /// Parses `page`, which is neither free nor a pointer map, unless it may be an overflow page. That
    /// starts with a page number, whose first byte is a b-tree's type only from 2^25 pages on.
    fn parse_btree_page<'p>(&self, index: PageIndex, page: &'p [u8]) -> Option<BtreePage<'p>> {
        let may_be_overflow = index != 0 && read_u32(page, 0)? <= self.pages.get_page_count();
        BtreePage::parse(index, &page[..self.usable_size]).filter(|_| !may_be_overflow)
    }

    /// Returns those of `used_pages` that may be overflow pages.
    fn erase_in_btree_pages(&mut self, used_pages: &PageSet) -> Result<PageSet> {
        let mut other_pages = PageSet::default();
        for index in used_pages.iter() {
            let page = self.pages.get_page(index)?.filter(|_| !self.is_pointer_map(index));
            let Some(page) = page else { continue };
            match self.parse_btree_page(index, &page).and_then(|page| page.find_unused_ranges()) {
                Some(ranges) => self.erase_ranges(index, &page, ranges.into_iter())?,
                None => other_pages.insert(index),
            };
        }
        Ok(other_pages)
    }

    /// Erases the end of each chain's last page, which keeps its old bytes if the same transaction
    /// has freed it. Returns whether that has changed a page.
    fn erase_in_overflow_pages(
        &mut self,
        used_pages: &PageSet,
        other_pages: &PageSet,
    ) -> Result<bool> {
        let (mut unvisited_pages, mut has_changed) = (other_pages.clone(), false);
        let capacity = (self.usable_size - OVERFLOW_HEADER_BYTES) as u64;
        for index in &used_pages.0 - &other_pages.0 {
            let page = self.pages.get_page(index)?.filter(|_| !self.is_pointer_map(index));
            let Some(page) = page.as_ref().and_then(|page| self.parse_btree_page(index, page))
            else {
                continue;
            };
            for (mut number, mut size) in page.iterate_cells().filter_map(|cell| cell?.overflow) {
                while unvisited_pages.remove(number.wrapping_sub(1))
                    && let Some(page) = self.pages.get_page(number - 1)?
                {
                    if size <= capacity {
                        let range = OVERFLOW_HEADER_BYTES + size as usize..self.usable_size;
                        has_changed |=
                            self.erase_ranges(number - 1, &page, std::iter::once(range))?;
                        break;
                    }
                    (number, size) = (read_u32(&page, 0).unwrap_or(0), size - capacity);
                }
            }
        }
        Ok(has_changed)
    }
}

/// Returns whether all `bytes` are 0. The inner loop has no branch, so it is vectorized.
pub fn is_zero(bytes: &[u8]) -> bool {
    bytes.chunks(64).all(|chunk| chunk.iter().fold(0, |bits, byte| bits | byte) == 0)
}
