//! Collects the rows and documents that a statement names in virtual tables.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_patched_sqlite::{ValueRef, VirtualUpdate};

use crate::row_event::RowEvent;
use crate::schema::FullTextTable;

/// What one statement has done to one virtual table.
#[derive(Default)]
pub struct TableInputs {
    /// The rows of an R*Tree that it updates, or the documents that it names.
    pub named_rowids: BTreeSet<i64>,
    /// The documents that it deletes itself. Their versions start again if the index is emptied.
    pub versioned_rowids: BTreeSet<i64>,
    /// Whether one of its triggers deletes a document.
    pub has_indirect_delete: bool,
}

/// The inputs of one statement.
#[derive(Default)]
pub struct VirtualInputs {
    pub tables: BTreeMap<String, TableInputs>,
    /// Whether it updates or deletes an ordinary row, from which its triggers take their documents.
    pub has_compared_row: bool,
    /// Whether it does that, or inserts an ordinary row.
    pub has_ordinary_change: bool,
}

impl VirtualInputs {
    pub fn add_change(&mut self, event: &RowEvent<'_>, is_direct_update: bool) {
        self.has_ordinary_change |= event.table.is_ordinary();
        let (Some(old), table) = (&event.old, event.table) else { return };
        self.has_compared_row |= table.is_ordinary();
        // FTS5 assigns a rowid by inserting a row without a size, which it replaces at once.
        if table.version_column.is_some()
            && old.values.first().is_some_and(|it| *it != ValueRef::Null)
        {
            let inputs = self.tables.entry(table.owner.clone()).or_default();
            inputs.versioned_rowids.extend(is_direct_update.then_some(old.rowid));
            inputs.has_indirect_delete |= !is_direct_update;
        }
    }

    pub fn add_update(
        &mut self,
        update: &VirtualUpdate<'_>,
        table: Option<&FullTextTable>,
        is_command: bool,
    ) {
        let inputs = self.tables.entry(update.table.to_owned()).or_default();
        inputs.has_indirect_delete |= is_command && !update.is_direct;
        if table.is_none_or(|table| table.content_query.is_some()) {
            let rowids = update.arguments.iter().take(2).filter_map(|it| it.convert_to_rowid());
            inputs.named_rowids.extend(rowids);
        }
    }

    /// Returns whether the statement has written the row `rowid`, even with the values that it had.
    pub fn has_named_row(&self, table: &str, rowid: i64) -> bool {
        self.tables.get(table).is_some_and(|inputs| inputs.named_rowids.contains(&rowid))
    }
}
