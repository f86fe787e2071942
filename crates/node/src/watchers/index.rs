//! The watchers of one volume, by what they depend on. The cost of a round thus follows the pages that
//! have changed, and not the number of watchers: most of those share the fingerprints of upper pages.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound::{Excluded, Unbounded},
    sync::Arc,
};

use lazypage_core::{PageIndex, PageSet, SnapshotId};
use lazypage_sqlite_format::fingerprints::FingerprintSet;
use tokio::sync::oneshot;

use super::matching::IndexedFilter;

/// A filter with more whole pages is compared with each round's changes instead.
pub const MAX_INDEXED_PAGE_COUNT: u64 = 64;

pub type WatcherId = u64;

#[derive(Default)]
pub struct WatcherIndex {
    entries: BTreeMap<WatcherId, (Arc<IndexedFilter>, oneshot::Sender<SnapshotId>)>,
    by_fingerprint: BTreeSet<(PageIndex, u64, WatcherId)>,
    by_whole_page: BTreeSet<(PageIndex, WatcherId)>,
    /// The watchers whose whole pages are not in `by_whole_page`, or that match every commit.
    unindexed_ids: BTreeSet<WatcherId>,
    last_id: WatcherId,
    /// The rounds have ended, so no watcher is added.
    pub is_closed: bool,
}

fn has_indexed_pages(filter: &IndexedFilter) -> bool {
    !filter.matches_every_commit && filter.whole_pages.len() <= MAX_INDEXED_PAGE_COUNT
}

/// Returns those of `pages` that `find_next_page` can return. That returns the first page of an index from
/// its argument on. The cost is that of the smaller of the two sets.
fn intersect_pages(
    pages: &PageSet,
    find_next_page: impl Fn(PageIndex) -> Option<PageIndex>,
) -> PageSet {
    let (mut common, mut next_index) = (PageSet::default(), pages.min());
    while let Some(index) = next_index.and_then(&find_next_page) {
        if pages.contains(index) {
            common.insert(index);
        }
        next_index = pages.range((Excluded(index), Unbounded)).next();
    }
    common
}

impl WatcherIndex {
    /// Adds a watcher. `sender` receives its match, and is dropped if the index is closed.
    pub fn add_watcher(
        &mut self,
        filter: Arc<IndexedFilter>,
        sender: oneshot::Sender<SnapshotId>,
    ) -> WatcherId {
        self.last_id += 1;
        let id = self.last_id;
        if self.is_closed {
            return id;
        }
        self.by_fingerprint.extend(filter.fingerprints.iter().map(|&(index, it)| (index, it, id)));
        match has_indexed_pages(&filter) {
            true => self.by_whole_page.extend(filter.whole_pages.iter().map(|index| (index, id))),
            false => _ = self.unindexed_ids.insert(id),
        }
        self.entries.insert(id, (filter, sender));
        id
    }

    /// Removes the watcher `id` and returns its sender, if it is there.
    pub fn remove_watcher(&mut self, id: WatcherId) -> Option<oneshot::Sender<SnapshotId>> {
        let (filter, sender) = self.entries.remove(&id)?;
        for &(index, fingerprint) in &filter.fingerprints {
            self.by_fingerprint.remove(&(index, fingerprint, id));
        }
        if !self.unindexed_ids.remove(&id) {
            filter.whole_pages.iter().for_each(|index| _ = self.by_whole_page.remove(&(index, id)));
        }
        Some(sender)
    }

    /// Ends all watchers.
    pub fn close(&mut self) {
        *self = Self { last_id: self.last_id, is_closed: true, ..Self::default() };
    }

    pub fn get_unindexed_count(&self) -> usize {
        self.unindexed_ids.len()
    }

    pub fn find_filter(&self, id: WatcherId) -> Option<Arc<IndexedFilter>> {
        Some(self.entries.get(&id)?.0.clone())
    }

    /// Returns the watchers that match every commit, or depend on all bytes of one of `changed`.
    pub fn list_whole_page_watchers(&self, changed: &PageSet) -> BTreeSet<WatcherId> {
        let get_watchers = |index| self.by_whole_page.range((index, 0)..);
        let pages = intersect_pages(changed, |index| Some(get_watchers(index).next()?.0));
        let entries =
            pages.iter().flat_map(|index| get_watchers(index).take_while(move |it| it.0 == index));
        let is_affected = |id: &WatcherId| {
            let filter = &self.entries[id].0;
            filter.matches_every_commit || !filter.whole_pages.is_disjoint(changed)
        };
        entries
            .map(|(_, id)| *id)
            .chain(self.unindexed_ids.iter().copied().filter(is_affected))
            .collect()
    }

    /// Returns those of `changed` of which a watcher has a fingerprint.
    pub fn list_fingerprinted_pages(&self, changed: &PageSet) -> PageSet {
        intersect_pages(changed, |index| Some(self.by_fingerprint.range((index, 0, 0)..).next()?.0))
    }

    /// Adds to `ids` the watchers that expect a fingerprint of the page `index` which `actual` lacks.
    pub fn collect_mismatches(
        &self,
        index: PageIndex,
        actual: &FingerprintSet,
        ids: &mut BTreeSet<WatcherId>,
    ) {
        let mut next = self.by_fingerprint.range((index, 0, 0)..).next();
        while let Some(&(_, fingerprint, _)) = next.filter(|entry| entry.0 == index) {
            let (first, last) = ((index, fingerprint, 0), (index, fingerprint, WatcherId::MAX));
            if !actual.contains_all(&[(index, fingerprint)]) {
                ids.extend(self.by_fingerprint.range(first..=last).map(|entry| entry.2));
            }
            next = self.by_fingerprint.range((Excluded(last), Unbounded)).next();
        }
    }
}
