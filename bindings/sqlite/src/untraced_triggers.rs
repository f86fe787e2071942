//! Notices without the trace that a trigger may have changed a row.
//!
//! `sqlite3_total_changes` counts the rows of triggers, and `sqlite3_changes` does not. Any excess counts
//! as a trigger's, although it can be that of a cascade, or of a statement that no callback has reported.

use lazypage_core::script::Counters;

#[derive(Default)]
pub struct UntracedTriggerDetector {
    pub has_unexplained_change: bool,
    total_changes: i64,
    has_earlier_write: bool,
}

impl UntracedTriggerDetector {
    /// `counters` are those at the write lock. `has_running_write` says that a write has been reported.
    pub fn new(counters: Counters, has_running_write: bool) -> Self {
        let total_changes = counters.total_changes;
        Self { has_unexplained_change: false, total_changes, has_earlier_write: has_running_write }
    }

    /// Call it at the first sign of each write statement, and at a COMMIT statement.
    pub fn handle_next_statement(&mut self, counters: Counters) {
        let own_count = if self.has_earlier_write { counters.changes } else { 0 };
        self.total_changes += own_count;
        self.handle_running_write(counters);
        self.has_earlier_write = true;
    }

    /// Call it at the commit of a statement outside BEGIN, whose own rows SQLite counts later.
    pub fn handle_running_write(&mut self, counters: Counters) {
        self.has_unexplained_change |= counters.total_changes != self.total_changes;
        self.total_changes = counters.total_changes;
    }
}
