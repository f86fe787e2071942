//! Says whether the rows that a write relies on are still those that its device saw.

use lazypage_core::script::{ReuseCheck, RowFate, RowFates, Script, TableRowids};

use crate::schema::Schema;
use crate::{RunMode, RunOptions};

/// The state of one transaction. By default, every row is kept.
#[derive(Default)]
pub struct RowIdentities {
    pub fates: RowFates,
    /// The rowids that the transaction has stored. A rollback need not remove one, since an earlier row
    /// with that rowid was checked when it was deleted.
    pub own_rowids: TableRowids,
    /// Whether the write is the resolution of a conflict. Its recording has the values of the current
    /// rows, so equal values prove nothing.
    pub is_resolution: bool,
}

impl RowIdentities {
    pub fn new(script: &Script, options: &RunOptions) -> Self {
        let fates = match (options.mode, script.reuse_check) {
            (RunMode::Verify, ReuseCheck::Always) => RowFates::create_uniform(RowFate::Rewritten),
            (RunMode::Verify, _) => options.row_fates.clone(),
            _ => RowFates::default(),
        };
        let is_resolution = matches!(
            script.reuse_check,
            ReuseCheck::RefuseListed | ReuseCheck::RefuseListedSince(_)
        );
        Self { fates, own_rowids: TableRowids::new(), is_resolution }
    }

    /// Returns whether every row is certainly kept.
    pub fn are_all_kept(&self) -> bool {
        self.fates.is_empty()
    }

    /// Returns whether `rowid` may have had another row than on the device when the transaction began.
    pub fn may_be_lost(&self, table: &str, rowid: i64) -> bool {
        self.fates.get_fate(table, rowid) != RowFate::Kept
    }

    pub fn add_own_row(&mut self, table: &str, rowid: i64) {
        if !self.are_all_kept() {
            self.own_rowids.entry(table.to_owned()).or_default().insert(rowid);
        }
    }

    /// Returns whether no table without a primary key has been rewritten as a whole.
    pub fn keeps_hidden_rowids(&self, schema: &Schema) -> bool {
        let tables = schema.iterate_hidden_rowid_tables();
        // Such a rewrite covers every rowid, also one that no row has.
        tables
            .filter(|table| table.key_column_count == 0)
            .all(|table| self.fates.get_fate(&table.name, i64::MIN) == RowFate::Kept)
    }
}
