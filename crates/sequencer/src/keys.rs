//! The key lists of a sequencer's pending commits, and the catalog at its head.
//!
//! The shard indexes the lists of the applied commits. A lookup reads the pending ones first, so it
//! misses no commit that is applied meanwhile.

use std::collections::VecDeque;

use lazypage_core::{
    Lsn,
    script::{CatalogChange, KeyCatalog, KeyEntry, KeyList, KeyQuery, RowidHistory, TableLineage},
};

/// The key lists of a volume, as far as they differ from the shard's applied state.
#[derive(Default)]
pub struct PendingKeys {
    catalog: KeyCatalog,
    old_history: RowidHistory,
    /// Ascending by LSN.
    lists: VecDeque<(Lsn, KeyList)>,
}

impl PendingKeys {
    /// Starts from the applied `catalog`. `old_history` covers the commits that have no key lists.
    pub fn new(catalog: KeyCatalog, old_history: RowidHistory) -> Self {
        Self { catalog, old_history, lists: VecDeque::new() }
    }

    /// Returns whether every row of the snapshot `view_lsn` is certainly kept at the head.
    pub fn keeps_all_rows(&self, view_lsn: Lsn) -> bool {
        self.catalog.keeps_all_rows(view_lsn, &self.old_history)
    }

    /// Describes what has happened to the tables called `name`, from `view_lsn` to the head.
    pub fn trace_lineage(&self, name: &str, view_lsn: Lsn) -> TableLineage {
        self.catalog.trace_lineage(name, view_lsn, &self.old_history)
    }

    /// Returns the matches of `query` among the pending commits.
    pub fn find_entries(&self, query: KeyQuery<'_>) -> Vec<KeyEntry> {
        let mut entries = Vec::new();
        self.lists.iter().for_each(|(lsn, list)| query.search_list(*lsn, list, &mut entries));
        entries
    }

    /// Returns the list of the commit `lsn`, if it is pending.
    pub fn find_list(&self, lsn: Lsn) -> Option<&KeyList> {
        let index = self.lists.binary_search_by_key(&lsn, |(lsn, _)| *lsn).ok()?;
        Some(&self.lists[index].1)
    }

    pub(crate) fn assign_ids(&self, list: &mut KeyList) -> Vec<CatalogChange> {
        self.catalog.assign_ids(list)
    }

    pub(crate) fn push_commit(&mut self, lsn: Lsn, list: KeyList, changes: &[CatalogChange]) {
        self.catalog.apply_commit(lsn, changes);
        self.lists.push_back((lsn, list));
    }

    pub(crate) fn remove_applied(&mut self, applied_lsn: Lsn) {
        while self.lists.pop_front_if(|(lsn, _)| *lsn <= applied_lsn).is_some() {}
    }
}
