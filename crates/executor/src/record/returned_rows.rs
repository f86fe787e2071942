//! Finds the table rows that a query returns, for its read token.

use std::collections::BTreeMap;

use lazypage_core::script::{RowBasis, RowidSet, TableRowids};
use lazypage_patched_sqlite::{Handle, ValueRef};

use crate::statement::PreparedStatement;

/// Beyond this many ranges in one b-tree, the token also covers the rows between them.
const MAX_RANGE_COUNT: usize = 1024;

pub struct ReturnedRows {
    /// See [`PreparedStatement::rowid_columns`].
    rowid_columns: Vec<(usize, u32)>,
    /// By the root page of a table or index.
    rowids: BTreeMap<u32, RowidSet>,
}

impl ReturnedRows {
    pub fn new(prepared: &PreparedStatement) -> Self {
        Self { rowid_columns: prepared.rowid_columns.clone(), rowids: BTreeMap::new() }
    }

    /// Adds the sources of `row`, which the running query has just returned. Its cursors show them,
    /// unless it is sorted or aggregated. Then only its rowid columns do.
    pub fn add_row(&mut self, row: &[ValueRef<'_>], handle: &Handle) {
        let stated_rows = self.rowid_columns.iter().filter_map(|&(index, root_page)| {
            let ValueRef::Integer(rowid) = row[index] else { return None };
            Some((root_page, rowid))
        });
        for (root_page, rowid) in stated_rows.chain(handle.list_source_rows()) {
            let rowids = self.rowids.entry(root_page).or_default();
            if !rowids.contains(rowid) {
                rowids.insert(rowid);
            }
            if rowids.count_ranges() > 4 * MAX_RANGE_COUNT {
                rowids.widen(MAX_RANGE_COUNT);
            }
        }
    }

    /// Returns the rows of the tables whose only key is the rowid. The caller sets their view.
    pub fn into_basis(self, handle: &Handle) -> Option<Box<RowBasis>> {
        let mut rowids = TableRowids::new();
        for (root_page, mut set) in self.rowids {
            if let Some(table) = handle.find_table_name(root_page) {
                set.widen(MAX_RANGE_COUNT);
                rowids.entry(table).or_default().extend(set.iter_ranges());
            }
        }
        (!rowids.is_empty()).then(|| Box::new(RowBasis { rowids, ..RowBasis::default() }))
    }
}
