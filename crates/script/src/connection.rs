//! The connection type.

use lazypage_core::script::{Script, Statement, Value};
use lazypage_core::{PageSet, Result};
use lazypage_vfs::{ContentVersion, DirtyPages, PageSource};

use crate::{ConnectionOptions, Execution, RunOptions, StatementOutput};

/// A SQLite connection on a page source. It is `Send`, and never writes to the source.
///
/// Each transaction calls `begin_read` and `end_read` once. An error of the source, such as a page
/// miss, rolls the transaction back and is returned unchanged; the connection stays usable.
pub struct Connection<S: PageSource + 'static> {
    source: S,
}

impl<S: PageSource + 'static> Connection<S> {
    /// Opens a connection. Reads no page.
    pub fn open(source: S, options: &ConnectionOptions) -> Result<Self> {
        Ok(Self { source })
    }

    /// Returns the source.
    pub fn get_source(&self) -> &S {
        &self.source
    }

    /// Returns the source. Do not change its snapshot during a transaction.
    pub fn get_source_mut(&mut self) -> &mut S {
        &mut self.source
    }

    /// Runs `script` as one transaction.
    pub fn run_script(&mut self, script: &Script, options: &RunOptions) -> Result<Execution> {
        unimplemented!()
    }

    /// Begins an interactive transaction with the settings of `script`, and runs its statements.
    pub fn begin_transaction(&mut self, script: &Script, options: &RunOptions) -> Result<()> {
        unimplemented!()
    }

    /// Runs one statement of the interactive transaction. `parameters` are named, and apply to
    /// this statement only. After an error, `is_in_transaction` tells whether it is still open.
    pub fn execute_statement(
        &mut self,
        statement: &Statement,
        parameters: &[(String, Value)],
    ) -> Result<StatementOutput> {
        unimplemented!()
    }

    /// Ends the interactive transaction, and returns its changes. `rows` is empty.
    pub fn commit_transaction(&mut self) -> Result<Execution> {
        unimplemented!()
    }

    /// Discards the interactive transaction, if one is open.
    pub fn rollback_transaction(&mut self) {}

    /// Returns whether an interactive transaction is open.
    pub fn is_in_transaction(&self) -> bool {
        false
    }

    /// Declares that the source at `version` is the result of the last transaction, which keeps
    /// SQLite's page cache. Without this call the cache is dropped, which is always safe.
    pub fn confirm_changes(&mut self, version: ContentVersion) {}

    /// Makes `changes` of the last transaction visible to later ones, on this connection only,
    /// until `discard_kept_changes` or until the source's version changes.
    pub fn keep_changes(&mut self, changes: DirtyPages) -> Result<()> {
        unimplemented!()
    }

    /// Drops everything passed to `keep_changes`.
    pub fn discard_kept_changes(&mut self) {}

    /// Returns the database's `user_version`.
    pub fn read_user_version(&mut self) -> Result<i32> {
        unimplemented!()
    }

    /// Drops SQLite's page and schema caches and starts an empty trace, so that the trace has every
    /// page that a new connection would read for the following transactions.
    pub fn start_page_trace(&mut self) {}

    /// Returns the pages requested from the source since `start_page_trace`, failed ones included,
    /// and ends the trace.
    pub fn take_page_trace(&mut self) -> PageSet {
        unimplemented!()
    }
}
