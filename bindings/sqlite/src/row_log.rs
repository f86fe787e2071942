//! What a transaction did to rows, as far as its pages do not show it.
//!
//! An assignment of the current value changes no byte, and a DELETE followed by an INSERT of the same
//! rowid has the pages of an UPDATE. SQLite reports no row of a WITHOUT ROWID table, and no rollback
//! of a statement or savepoint.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, c_char, c_int};
use std::sync::Arc;

use crate::host_connection::HostConnection;
use crate::words::split_words;

const SQLITE_DELETE: c_int = 9;
const SQLITE_INSERT: c_int = 18;
/// Further events count as unobserved. A script cannot hold that many rows.
const MAX_ROW_COUNT: usize = 200_000;
/// Statements that agree in this many bytes are taken to assign the same columns.
const COMPARED_SQL_BYTES: usize = 4096;

/// What the SQL of an INSERT or UPDATE says about its rows.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct WriteStatement {
    /// In lowercase, like `assigned_columns`.
    table: String,
    assigned_columns: BTreeSet<String>,
    is_replace: bool,
}

impl WriteStatement {
    fn parse(sql: &str) -> Self {
        let mut statement = Self::default();
        let words = split_words(&sql.to_ascii_lowercase());
        let get_keyword = |index: usize| words.get(index).filter(|it| !it.1).map_or("", |it| &it.0);
        let (mut depth, mut is_in_set, mut is_before_value) = (0, false, false);
        for (index, (text, _)) in words.iter().enumerate() {
            let previous = get_keyword(index.wrapping_sub(1));
            match get_keyword(index) {
                "(" => depth += 1,
                ")" => depth -= 1,
                "," => is_before_value |= is_in_set && depth == 0,
                "=" => is_before_value = false,
                _ if is_before_value => _ = statement.assigned_columns.insert(text.clone()),
                _ if depth > 0 => {}
                "set" => (is_in_set, is_before_value) = (true, true),
                "from" if previous == "distinct" => {}
                "from" | "where" | "returning" | "on" | "order" => is_in_set = false,
                keyword @ ("into" | "update") if statement.table.is_empty() => {
                    statement.is_replace = keyword == "into" && previous == "replace";
                    let index = index + if get_keyword(index + 1) == "or" { 3 } else { 1 };
                    let index = index + if get_keyword(index + 1) == "." { 2 } else { 0 };
                    statement.table = words.get(index).map(|it| it.0.clone()).unwrap_or_default();
                }
                _ => {}
            }
        }
        statement
    }
}

/// The events of one rowid.
#[derive(Default)]
pub struct RowEvents {
    /// Whether a row that had the rowid before the transaction is not the one that has it now.
    pub is_reused: bool,
    /// Whether REPLACE has assigned every column.
    is_replaced: bool,
    /// The statements that have updated it. A trigger or a cascade adds none.
    updates: BTreeSet<Arc<WriteStatement>>,
}

impl RowEvents {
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
    /// The start of the SQL of the last event, and the result of parsing all of it.
    last_statement: (Vec<u8>, Arc<WriteStatement>),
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
            match operation {
                SQLITE_INSERT if statement.as_ref().is_some_and(|it| it.is_replace) => {
                    events.is_replaced = true;
                }
                SQLITE_INSERT | SQLITE_DELETE => events.is_reused = true,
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
            (table, RowEvents { is_reused: false, is_replaced, updates: [statement].into() })
        };
        let last_statement = self.parse_running_write(connection).map(describe_statement);
        UnobservedChanges {
            count: count.try_into().unwrap_or(0),
            last_statement: last_statement.unwrap_or_default(),
        }
    }

    fn parse_running_write(&mut self, connection: HostConnection) -> Option<Arc<WriteStatement>> {
        let sql: *const c_char = connection.find_running_write()?;
        // SAFETY: `sql` is NUL-terminated, and no byte after its end is read.
        let bytes = (0..COMPARED_SQL_BYTES).map(|index| unsafe { *sql.cast::<u8>().add(index) });
        let start = bytes.take_while(|&byte| byte != 0);
        if !start.clone().eq(self.last_statement.0.iter().copied()) {
            // SAFETY: as above.
            let text = unsafe { CStr::from_ptr(sql) }.to_string_lossy();
            self.last_statement = (start.collect(), Arc::new(WriteStatement::parse(&text)));
        }
        Some(self.last_statement.1.clone())
    }
}
