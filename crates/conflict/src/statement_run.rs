//! The recorded changes of one statement, beside those of the statements that replace it.

use lazypage_core::script::{RowChange, RowChangeKind, Statement, tokens::tokenize};

use super::{
    recording::{Recording, StatementChanges, iterate_ddl_tables, iterate_tables},
    rewrite::Rewriting,
};

/// One recorded statement, and a run of the statements that replace it.
pub(super) struct StatementRun<'a> {
    pub original: &'a Recording,
    pub index: usize,
    pub old: &'a Statement,
    pub old_changes: &'a StatementChanges,
    pub rewriting: &'a Rewriting,
    pub new: &'a [Statement],
    pub new_changes: &'a [StatementChanges],
}

/// Returns whether `statement` drops a table or a column.
pub(super) fn drops_rows(statement: &Statement) -> bool {
    iterate_ddl_tables(statement).next().is_some()
        && !tokenize(&statement.sql).next().is_some_and(|token| token.is_keyword("CREATE"))
}

impl<'a> StatementRun<'a> {
    pub fn iterate_new_changes(&self) -> impl Iterator<Item = &'a RowChange> + use<'a> {
        self.new_changes.iter().flat_map(|statement| &statement.changes)
    }

    /// Iterates over the expected primary changes, and then over the recorded secondary ones.
    pub fn iterate_kept_changes(&self) -> impl Iterator<Item = &'a RowChange> + use<'a> {
        let secondary = self.old_changes.changes.iter().filter(|it| !it.source.is_primary());
        self.rewriting.expected_changes.iter().chain(secondary)
    }

    /// Returns whether both recordings list all primary changes.
    pub fn has_primary_changes(&self) -> bool {
        self.new_changes.iter().chain([self.old_changes]).all(|it| it.record.has_primary_changes)
    }

    pub fn has_all_changes(&self) -> bool {
        let mut statements = self.new_changes.iter().chain([self.old_changes]);
        self.has_primary_changes() && statements.all(|it| it.record.has_secondary_changes)
    }

    pub fn drops_rows(&self) -> bool {
        drops_rows(&self.new[0])
    }

    /// Returns whether it fills a new table before its write drops another, as a migration does.
    /// It must then copy the current rows, and not those that the device had.
    pub fn is_table_copy(&self) -> bool {
        let mut tables = self.new.iter().chain([self.old]).flat_map(iterate_tables);
        self.old_changes.syntax.is_some_and(|it| it.kind == RowChangeKind::Insert)
            && self.original.script.statements[self.index..].iter().any(drops_rows)
            && tables.all(|table| self.original.has_created_table(&table.table, self.index))
    }
}
