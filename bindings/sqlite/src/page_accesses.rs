//! Attributes the page accesses that the VFS reports to the statements that the trace reports.
//!
//! Invariant: each reported access of a transaction is in [`TransactionAccesses::all`], and also in
//! the accesses of a logged statement or in [`TransactionAccesses::unattributed`].

use std::sync::Arc;

use lazypage_core::{PageIndex, PageSet, locks::Mutex};
use lazypage_vfs::AccessKind;

use crate::host_connection::{HostConnection, RunningStatement};

/// Neither set has page 0.
#[derive(Clone, Default)]
pub struct PageAccesses {
    /// Every page that a read-only cursor has accessed.
    pub read_pages: PageSet,
    /// The pages that have entered SQLite's page cache for a write cursor. Its accesses to a page
    /// that was already cached are not reported.
    pub write_pages: PageSet,
    /// Whether they include the accesses of a statement that has started later.
    pub is_shared: bool,
}

impl PageAccesses {
    pub fn add_accesses(&mut self, other: &Self) {
        self.read_pages.0 |= &other.read_pages.0;
        self.write_pages.0 |= &other.write_pages.0;
    }
}

/// The accesses of one run of a statement, which grow until that run ends.
pub type RunAccesses = Arc<Mutex<PageAccesses>>;

struct Run {
    statement_address: usize,
    accesses: RunAccesses,
    is_logged: bool,
}

#[derive(Clone, Default)]
pub struct TransactionAccesses {
    /// Includes the accesses of earlier transactions, if an open cursor has kept their lock.
    pub all: PageAccesses,
    /// The accesses of no logged statement: of DDL, a COMMIT, a backup or the loading of a schema.
    pub unattributed: PageAccesses,
    /// The pages that earlier transactions under the same lock have left in SQLite's page cache.
    pub cached_pages: PageSet,
}

/// The accesses of one connection to one volume.
#[derive(Default)]
pub struct AccessLog {
    /// The accesses since the last event of the trace.
    pending: PageAccesses,
    transaction: TransactionAccesses,
    runs: Vec<Run>,
    /// After a change of the schema, SQLite runs a statement again without reporting its start.
    last_ended_run: Option<Run>,
}

impl AccessLog {
    pub fn add_access(&mut self, index: PageIndex, kind: AccessKind) {
        match kind {
            AccessKind::Read => self.pending.read_pages.insert(index),
            AccessKind::Write => self.pending.write_pages.insert(index),
        };
    }

    /// The trace does not report steps, so each running statement may have made the pending accesses.
    fn attribute_pending_accesses(&mut self) {
        let pending = std::mem::take(&mut self.pending);
        self.transaction.all.add_accesses(&pending);
        self.runs.iter().for_each(|run| run.accesses.lock().add_accesses(&pending));
        if self.runs.is_empty() {
            self.transaction.unattributed.add_accesses(&pending);
        }
    }

    fn find_run_index(&self, statement: RunningStatement) -> Option<usize> {
        self.runs.iter().rposition(|run| run.statement_address == statement.get_address())
    }

    /// Handles `SQLITE_TRACE_STMT`, which SQLite repeats for each trigger of `statement`.
    pub fn handle_start(&mut self, statement: RunningStatement) {
        if self.find_run_index(statement).is_none() {
            self.attribute_pending_accesses();
            self.runs.iter().for_each(|run| run.accesses.lock().is_shared = true);
            self.runs.push(create_run(statement));
        }
    }

    /// Handles `SQLITE_TRACE_PROFILE`.
    pub fn handle_end(&mut self, statement: RunningStatement) {
        let index = self.find_run_index(statement).unwrap_or_else(|| {
            let is_repeated = |run: &mut Run| run.statement_address == statement.get_address();
            let run = self.last_ended_run.take_if(is_repeated);
            self.runs.push(run.unwrap_or_else(|| create_run(statement)));
            self.runs.len() - 1
        });
        self.attribute_pending_accesses();
        let run = self.runs.remove(index);
        if !run.is_logged {
            self.transaction.unattributed.add_accesses(&run.accesses.lock());
        }
        self.last_ended_run = run.is_logged.then_some(run);
    }

    pub fn is_logged(&self, statement: RunningStatement) -> bool {
        self.find_run_index(statement).is_some_and(|index| self.runs[index].is_logged)
    }

    /// Call it after a commit. The rows that an open cursor has read may have moved to `pages`.
    pub fn add_committed_pages(&mut self, pages: &PageSet) {
        self.transaction.all.write_pages.0 |= &pages.0;
    }

    /// Returns the accesses of the current run of `statement`, which are no longer unattributed.
    /// Returns `None` if the trace has not reported its start.
    pub fn log_run(&mut self, statement: RunningStatement) -> Option<RunAccesses> {
        let index = self.find_run_index(statement)?;
        self.runs[index].is_logged = true;
        Some(self.runs[index].accesses.clone())
    }

    /// Call it when the log of statements starts again. Open cursors keep their accesses.
    pub fn start_transaction(&mut self) {
        self.attribute_pending_accesses();
        self.last_ended_run = None;
        self.runs.iter_mut().for_each(|run| run.is_logged = false);
        self.transaction.unattributed = PageAccesses::default();
        self.transaction.cached_pages = self.transaction.all.write_pages.clone();
    }

    /// Call it before a statement outside a transaction starts. It drops the runs whose end the trace
    /// has not reported, and the accesses of a transaction that has ended without a lock.
    pub fn remove_ended_runs(&mut self, connection: HostConnection) {
        self.runs.retain(|run| {
            let mut statements = connection.iterate_running_statements();
            statements.any(|statement| statement.get_address() == run.statement_address)
        });
        if !connection.has_lock() {
            self.handle_unlock();
        }
    }

    /// Call it when SQLite releases its lock outside a transaction. It then drops its page cache.
    pub fn handle_unlock(&mut self) {
        (self.pending, self.transaction) = Default::default();
    }

    /// Returns the accesses of the transaction that is committing.
    pub fn finish_transaction(&mut self) -> TransactionAccesses {
        self.attribute_pending_accesses();
        let mut accesses = self.transaction.clone();
        for run in self.runs.iter().filter(|run| !run.is_logged) {
            accesses.unattributed.add_accesses(&run.accesses.lock());
        }
        accesses
    }
}

fn create_run(statement: RunningStatement) -> Run {
    Run { statement_address: statement.get_address(), accesses: Arc::default(), is_logged: false }
}
