//! The pages of the commits that are decided and not yet applied.
//!
//! A page of the uncommitted head is here if a pending commit wrote it. Otherwise it is in every
//! applied snapshot from the last pruned commit on. These pages reach no client and no shared cache.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use lazypage_core::PageIndex;

/// Without a pending commit, the collections keep room for this many pages.
const MAX_IDLE_CAPACITY: usize = 64;

/// Uncompressed pages on top of an applied snapshot.
#[derive(Default)]
pub struct PendingPages {
    /// The newest version of each page, with the outcome count that its commit makes.
    pages: HashMap<PageIndex, (u64, Bytes)>,
    /// Every pending version, oldest first: outcome count, index and size.
    versions: VecDeque<(u64, PageIndex, usize)>,
    byte_count: usize,
}

impl PendingPages {
    /// Adds the pages of the commit that makes `outcome_count`.
    pub fn insert_pages(&mut self, outcome_count: u64, pages: Vec<(PageIndex, Bytes)>) {
        assert!(self.versions.back().is_none_or(|(latest, ..)| *latest <= outcome_count));
        for (index, page) in pages {
            self.versions.push_back((outcome_count, index, page.len()));
            self.byte_count += page.len();
            self.pages.insert(index, (outcome_count, page));
        }
    }

    /// Adds `pages` without a version, so that they are neither pruned nor counted.
    pub fn replace_pages(&mut self, pages: Vec<(PageIndex, Bytes)>) {
        self.pages.extend(pages.into_iter().map(|(index, page)| (index, (u64::MAX, page))));
    }

    /// Removes the pages of the first `applied_count` writes.
    pub fn prune_pages(&mut self, applied_count: u64) {
        while let Some((count, index, size)) =
            self.versions.pop_front_if(|(count, ..)| *count <= applied_count)
        {
            self.byte_count -= size;
            if self.pages.get(&index).is_some_and(|(latest, _)| *latest == count) {
                self.pages.remove(&index);
            }
        }
        if self.versions.is_empty() {
            self.versions.shrink_to(MAX_IDLE_CAPACITY);
            self.pages.shrink_to(MAX_IDLE_CAPACITY);
        }
    }

    /// Removes the pages from index `page_count` on.
    pub fn truncate_pages(&mut self, page_count: u32) {
        self.pages.retain(|index, _| *index < page_count);
    }

    /// Returns the newest pending version of a page.
    pub fn find_page(&self, index: PageIndex) -> Option<&Bytes> {
        self.pages.get(&index).map(|(_, page)| page)
    }

    /// Returns the newest pending version of each page, in no particular order.
    pub fn iter_pages(&self) -> impl ExactSizeIterator<Item = (PageIndex, &Bytes)> {
        self.pages.iter().map(|(index, (_, page))| (*index, page))
    }

    /// Returns the size of all pending versions.
    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_has_its_newest_version_until_that_is_applied() {
        let mut pages = PendingPages::default();
        (1..=2).for_each(|count| pages.insert_pages(count, vec![(7, vec![count as u8].into())]));
        let states = [0, 1, 2].map(|applied_count| {
            pages.prune_pages(applied_count);
            (pages.find_page(7).map(|page| page[0]), pages.count_bytes())
        });
        assert_eq!(states, [(Some(2), 2), (Some(2), 1), (None, 0)]);
    }
}
