//! Notices the reads of a transaction that are no statement: of a blob handle, a backup or
//! `sqlite3_serialize`.
//!
//! SQLite reports them to no callback, but counts their page accesses. An access between the end of one
//! statement and the start of the next is such a read, unless an open cursor has been stepped meanwhile.
//! `blob_handles.rs` covers that case.

use std::ffi::c_int;

use crate::host_connection::{HostConnection, RunningStatement};
use crate::words::strip_keyword;

#[derive(Default)]
pub struct UntracedReadDetector {
    pub has_read: bool,
    /// Whether a function or a virtual table has opened a blob handle within a step.
    pub has_nested_handle: bool,
    /// Whether a statement that returns rows has been open in the transaction.
    pub has_cursor: bool,
    /// The page accesses and the result of [`count_other_steps`], if the last event was a statement's end.
    idle_counters: Option<([c_int; 2], c_int)>,
}

/// Returns a counter that changes when a cursor other than `statement` is stepped.
fn count_other_steps(connection: HostConnection, statement: RunningStatement) -> c_int {
    (connection.iterate_running_statements())
        .filter(|it| it.get_address() != statement.get_address() && !it.is_blob_handle())
        .fold(0, |sum, it| sum.wrapping_add(it.get_step_count()))
}

/// Call it at the end of `statement`. After BEGIN IMMEDIATE, loading the schema would count as a read.
pub fn load_schema_after_begin(connection: HostConnection, statement: RunningStatement) {
    if !statement.has_result_columns()
        && connection.has_lock()
        && strip_keyword(&statement.read_sql(), "begin").is_some()
    {
        _ = connection.query_text("EXPLAIN SELECT 1 FROM sqlite_schema");
    }
}

impl UntracedReadDetector {
    /// Handles the start of a `statement` that is not nested in another one.
    pub fn handle_start(&mut self, connection: HostConnection, statement: RunningStatement) {
        if connection.is_autocommit() {
            // A handle can be read without a page access, and `statement` may be a BEGIN.
            self.has_read |= statement.is_read_only()
                && connection.iterate_running_statements().any(RunningStatement::is_blob_handle);
            self.has_cursor |= statement.is_read_only()
                && connection.iterate_running_statements().any(RunningStatement::has_row);
        } else {
            self.has_cursor |= statement.has_result_columns();
        }
        if let Some((access_counts, step_count)) = self.idle_counters.take() {
            // SQLite also accesses pages to load a schema, but keeps no lock after that.
            self.has_read |= access_counts != connection.count_page_accesses()
                && connection.has_lock()
                && step_count == count_other_steps(connection, statement);
        }
        self.has_read |= connection.find_serialized_schema(statement).is_some();
    }

    pub fn handle_end(&mut self, connection: HostConnection, statement: RunningStatement) {
        self.idle_counters = (!connection.is_autocommit())
            .then(|| (connection.count_page_accesses(), count_other_steps(connection, statement)));
    }
}
