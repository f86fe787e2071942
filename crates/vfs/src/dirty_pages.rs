//! The pages that a transaction wrote, in bounded memory.
//!
//! Pages are kept in memory up to the spill threshold. Further ones go to a sparse temporary file,
//! at the offset that they have in the volume, so their only cost in memory is a bitmap. A page of
//! zeros, such as a freed one, is only a bit in another bitmap.

use std::collections::BTreeMap;

use bytes::Bytes;
use lazypage_core::{PageIndex, PageSet, PageSize, Result};

use crate::erasure::is_zero;
use crate::spill::{SpillFile, exceeds_memory_threshold};

/// The pages that a transaction changed, and the volume's page count afterwards.
#[derive(Debug)]
pub struct DirtyPages {
    page_size: PageSize,
    page_count: u32,
    in_memory: BTreeMap<PageIndex, Bytes>,
    /// Disjoint from the keys of `in_memory`.
    spilled: PageSet,
    /// The pages that are all zeros. Disjoint from the others.
    erased: PageSet,
    file: Option<SpillFile>,
}

impl DirtyPages {
    /// Creates an empty set for a volume of `page_count` pages.
    pub fn new(page_size: PageSize, page_count: u32) -> Self {
        let (in_memory, spilled, erased) = Default::default();
        Self { page_size, page_count, in_memory, spilled, erased, file: None }
    }

    /// Returns the volume's page size.
    pub fn get_page_size(&self) -> PageSize {
        self.page_size
    }

    /// Returns the volume's page count after the transaction. Every index is below it. A page past
    /// the previous count that is not in this set reads as zeros.
    pub fn get_page_count(&self) -> u32 {
        self.page_count
    }

    /// Returns the number of changed pages.
    pub fn len(&self) -> usize {
        self.count_stored_pages() + self.erased.len() as usize
    }

    /// Returns the number of changed pages that are not all zeros. Only those count towards limits.
    pub fn count_stored_pages(&self) -> usize {
        self.in_memory.len() + self.spilled.len() as usize
    }

    /// Returns whether no page changed.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the indexes of the changed pages.
    pub fn get_indexes(&self) -> PageSet {
        PageSet(self.get_stored_indexes().0 | &self.erased.0)
    }

    /// Returns the indexes of the changed pages that are not all zeros.
    pub(crate) fn get_stored_indexes(&self) -> PageSet {
        let mut indexes = self.spilled.clone();
        indexes.extend(self.in_memory.keys());
        indexes
    }

    /// Returns the page at `index`, if it changed. A page in memory is not copied.
    pub fn get_page(&self, index: PageIndex) -> Result<Option<Bytes>> {
        if let Some(page) = self.in_memory.get(&index) {
            return Ok(Some(page.clone()));
        }
        let mut page = vec![0; self.page_size.as_usize()];
        Ok(self.read_page(index, &mut page)?.then(|| page.into()))
    }

    /// Fills `page` if the page at `index` changed, and returns whether it did.
    pub fn read_page(&self, index: PageIndex, page: &mut [u8]) -> Result<bool> {
        match (self.in_memory.get(&index), &self.file) {
            (Some(bytes), _) => page.copy_from_slice(bytes),
            (None, Some(file)) if self.spilled.contains(index) => {
                file.read_at(self.get_offset(index), page)?;
            }
            _ if self.erased.contains(index) => page.fill(0),
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Iterates over the changed pages in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = Result<(PageIndex, Bytes)>> + Send + '_ {
        self.get_indexes().0.into_iter().filter_map(|index| {
            self.get_page(index).map(|page| page.map(|page| (index, page))).transpose()
        })
    }

    /// Stores `page`, and extends the page count to include it.
    pub fn insert_page(&mut self, index: PageIndex, page: Bytes) -> Result<()> {
        let memory_bytes = self.in_memory.len() as u64 * page.len() as u64;
        let must_spill = self.file.is_some() || exceeds_memory_threshold(memory_bytes);
        self.erased.remove(index);
        if is_zero(&page) {
            self.erase_page(index);
        } else if must_spill && !self.in_memory.contains_key(&index) {
            let offset = self.get_offset(index);
            let file = match &mut self.file {
                Some(file) => file,
                None => self.file.insert(SpillFile::create()?),
            };
            file.write_at(offset, &page)?;
            self.spilled.insert(index);
        } else {
            self.in_memory.insert(index, page);
        }
        self.page_count = self.page_count.max(index.saturating_add(1));
        Ok(())
    }

    /// Sets the page count, and drops the pages past it.
    pub fn set_page_count(&mut self, page_count: u32) {
        if page_count < self.page_count {
            self.in_memory.split_off(&page_count);
            self.spilled.remove_range(page_count..);
            self.erased.remove_range(page_count..);
        }
        self.page_count = page_count;
    }

    /// Applies the changes of a later transaction.
    pub fn merge(&mut self, later: DirtyPages) -> Result<()> {
        if self.is_empty() {
            *self = later;
            return Ok(());
        }
        self.set_page_count(later.page_count);
        later.iter().try_for_each(|entry| {
            let (index, page) = entry?;
            self.insert_page(index, page)
        })
    }

    pub(crate) fn remove_page(&mut self, index: PageIndex) {
        if self.in_memory.remove(&index).is_none() {
            self.spilled.remove(index);
            self.erased.remove(index);
        }
    }

    /// Sets the page `index` to zeros.
    pub(crate) fn erase_page(&mut self, index: PageIndex) {
        self.remove_page(index);
        self.erased.insert(index);
    }

    fn get_offset(&self, index: PageIndex) -> u64 {
        u64::from(index) * self.page_size.as_usize() as u64
    }
}
