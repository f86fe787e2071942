//! A volume's key lists in memory, for running scripts without a server.

use std::collections::BTreeSet;

use futures::FutureExt;

use super::{FateMap, KeyCatalog, KeyIndex, KeyList, RowFates, RowidSet};
use crate::{Lsn, script::RowidHistory};

/// The catalog and the index of all commits of a volume.
#[derive(Clone, Debug, Default)]
pub struct KeyHistory {
    catalog: KeyCatalog,
    index: KeyIndex,
    table_names: BTreeSet<String>,
}

impl KeyHistory {
    /// Adds the commit that made `lsn`. Call it for every commit, in order.
    pub fn apply_commit(&mut self, lsn: Lsn, mut list: KeyList) {
        let changes = self.catalog.assign_ids(&mut list);
        self.catalog.apply_commit(lsn, &changes);
        self.index.add_commit(lsn, &list);
        self.table_names.extend(list.tables.into_iter().map(|table| table.name));
    }

    /// Returns the fates of all rows of the snapshot `view_lsn`.
    pub fn find_fates(&self, view_lsn: Lsn) -> RowFates {
        // No table name has a NUL, so this one stands for the tables that no list mentions.
        let unlisted_fate = self.find_table_fates("\0", view_lsn).get(&0).copied();
        let mut fates = RowFates::create_uniform(unlisted_fate.unwrap_or_default());
        for name in &self.table_names {
            fates.set_table(name, self.find_table_fates(name, view_lsn));
        }
        fates
    }

    fn find_table_fates(&self, name: &str, view_lsn: Lsn) -> FateMap {
        let lineage = self.catalog.trace_lineage(name, view_lsn, &RowidHistory::default());
        let fates = lineage.find_fates(&self.index, &RowidSet::create_full()).now_or_never();
        fates.and_then(Result::ok).expect("an index in memory neither waits nor fails")
    }
}
