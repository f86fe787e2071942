//! What a transaction did to rows, as far as its pages do not show it.
//!
//! An assignment of the current value changes no byte, and a DELETE followed by an INSERT of the same
//! rowid has the pages of an UPDATE. SQLite reports no row of a WITHOUT ROWID table, and no rollback
//! of a statement or savepoint.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_int;
use std::sync::Arc;

use crate::host_connection::HostConnection;
use crate::write_statement::WriteStatement;

const SQLITE_DELETE: c_int = 9;
const SQLITE_INSERT: c_int = 18;
/// Further events count as unobserved. A script cannot hold that many rows.
const MAX_ROW_COUNT: usize = 200_000;
/// A statement can have the address of a finalized one. This many bytes tell them apart.
const COMPARED_SQL_BYTES: usize = 4096;

/// The events of one rowid.
#[derive(Default)]
pub struct RowEvents {
    /// Whether a DELETE was reported, which may have been rolled back.
    pub is_deleted: bool,
    /// Whether an INSERT other than REPLACE was reported.
    is_inserted: bool,
    /// Whether REPLACE has assigned every column.
    pub is_replaced: bool,
    /// Whether a statement on another table or on a view has changed it.
    pub is_indirect: bool,
    /// The statements that have updated it. A trigger or a cascade adds none.
    updates: BTreeSet<Arc<WriteStatement>>,
    /// The statement that has inserted it, unless a trigger has.
    insert: Option<Arc<WriteStatement>>,
}

impl RowEvents {
    /// For a rowid that exists before and after the transaction: returns whether it is another row.
    pub fn is_reused(&self, is_key_assigned: bool) -> bool {
        self.is_inserted || (self.is_deleted && is_key_assigned)
    }

    /// Returns whether the row can only exist because its DELETE was rolled back.
    pub fn is_only_deleted(&self) -> bool {
        self.is_deleted && !self.is_inserted && !self.is_replaced && self.updates.is_empty()
    }

    /// Returns whether the key `column` of a new row, which has `index` in its table, is known to come
    /// from its INSERT or from an UPDATE.
    pub fn is_supplied(&self, index: usize, column: &str) -> bool {
        !(self.is_inserted || self.is_replaced)
            || self.insert.as_ref().is_some_and(|insert| insert.supplies_column(index, column))
    }

    /// Returns whether a statement is known to have assigned `column`.
    pub fn is_assigned(&self, column: &str) -> bool {
        let column = column.to_ascii_lowercase();
        self.is_replaced || self.updates.iter().any(|it| it.assigned_columns.contains(&column))
    }
}

/// The events of one write transaction.
#[derive(Default)]
pub struct RowLog {
    /// By the name of a table of the main database.
    pub tables: BTreeMap<String, BTreeMap<i64, RowEvents>>,
    row_count: usize,
    /// What `sqlite3_total_changes` returns if there was no other change.
    expected_total_changes: i64,
    /// The run of the last event, the start of its SQL, and the result of parsing all of it.
    last_statement: ((usize, c_int), Vec<u8>, Arc<WriteStatement>),
}

/// The changes of a transaction that have no event.
#[derive(Default)]
pub struct UnobservedChanges {
    /// It lacks the rows that a statement outside BEGIN has changed itself.
    pub count: usize,
    /// The table of such a statement in lowercase, and what it has done to each row that it changed.
    pub last_statement: (String, RowEvents),
}

impl RowLog {
    pub fn new(connection: HostConnection) -> Self {
        Self { expected_total_changes: connection.get_total_changes(), ..Self::default() }
    }

    /// Adds an event of the update hook. `row` is `None` for a row of another database.
    pub fn add_event(
        &mut self,
        connection: HostConnection,
        operation: c_int,
        row: Option<(&str, i64)>,
    ) {
        if self.row_count >= MAX_ROW_COUNT {
            return;
        }
        if let Some((table, rowid)) = row {
            let statement = self.parse_running_write(connection);
            let statement = statement.filter(|it| it.table.eq_ignore_ascii_case(table));
            let rows = self.tables.entry(table.to_owned()).or_default();
            self.row_count += usize::from(!rows.contains_key(&rowid));
            let events = rows.entry(rowid).or_default();
            events.is_indirect |= statement.is_none();
            if operation == SQLITE_INSERT {
                events.insert.clone_from(&statement);
            }
            match operation {
                SQLITE_INSERT if statement.as_ref().is_some_and(|it| it.is_replace) => {
                    events.is_replaced = true;
                }
                SQLITE_INSERT => events.is_inserted = true,
                SQLITE_DELETE => events.is_deleted = true,
                _ => events.updates.extend(statement),
            }
        }
        self.expected_total_changes += 1;
    }

    /// Call it at the commit.
    pub fn find_unobserved_changes(&mut self, connection: HostConnection) -> UnobservedChanges {
        let count = connection.get_total_changes() - self.expected_total_changes;
        let describe_statement = |statement: Arc<WriteStatement>| {
            let (table, is_replaced) = (statement.table.clone(), statement.is_replace);
            (table, RowEvents { is_replaced, updates: [statement].into(), ..RowEvents::default() })
        };
        let last_statement = self.parse_running_write(connection).map(describe_statement);
        UnobservedChanges {
            count: count.try_into().unwrap_or(0),
            last_statement: last_statement.unwrap_or_default(),
        }
    }

    fn parse_running_write(&mut self, connection: HostConnection) -> Option<Arc<WriteStatement>> {
        let running = connection.find_running_write()?;
        let (run_id, start) =
            (running.get_run_id(), running.iterate_sql().take(COMPARED_SQL_BYTES));
        let (last_run_id, last_start, statement) = &mut self.last_statement;
        if run_id != *last_run_id || !start.clone().eq(last_start.iter().copied()) {
            let parsed = WriteStatement::parse(&String::from_utf8_lossy(&running.expand_sql()?));
            if parsed != **statement {
                *statement = Arc::new(parsed);
            }
            (*last_run_id, *last_start) = (run_id, start.collect());
        }
        Some(statement.clone())
    }
}
