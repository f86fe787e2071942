//! Reads of one script.

use std::sync::Arc;

use lazypage_core::{
    ErrorKind, Result,
    script::{ReadToken, Rows, Script, Value},
};
use lazypage_replica::create_prefetch_script;
use lazypage_script::RunOptions;

use super::{
    parse_script,
    session::{Session, normalize_script},
};
use crate::{Replica, Statistics, ViewInfo, view::View};

/// Settings of one read.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadOptions {
    /// Reads the confirmed snapshot alone, without the device's queued writes.
    pub confirmed_only: bool,
}

/// The result of a read.
#[derive(Clone, Debug)]
pub struct QueryResult {
    /// The rows of the last statement.
    pub rows: Rows,
    /// The rows of each statement before the last.
    pub earlier_rows: Vec<Rows>,
    /// Pass it as [`WriteOptions::based_on`](crate::WriteOptions) of an edit of these rows.
    pub read_token: ReadToken,
    /// The snapshot and the queued writes that the read saw.
    pub view: ViewInfo,
    /// The network use.
    pub statistics: Statistics,
}

pub(super) fn create_read_options() -> RunOptions {
    RunOptions { deny_writes: true, create_read_token: true, ..RunOptions::default() }
}

/// Returns the scripts for a sync that is to fetch the pages of `script`.
pub(super) fn list_prefetch_scripts(script: Option<&Script>) -> Vec<Script> {
    Vec::from_iter(script.and_then(create_prefetch_script).map(|it| normalize_script(&it)))
}

impl Replica {
    /// Runs read-only `sql` on the snapshot plus the device's queued writes.
    ///
    /// Missing pages cost one round trip for the whole query. Later syncs keep its pages current.
    pub fn query(&self, sql: &str, parameters: &[Value]) -> Result<QueryResult> {
        self.query_script(&parse_script(sql, parameters), ReadOptions::default())
    }

    /// Like [`Self::query`], for statements with named parameters and `bind` names.
    pub fn query_script(&self, script: &Script, options: ReadOptions) -> Result<QueryResult> {
        let (replica, script) = self.extract_settings(script)?;
        replica.run_query(&script, options)
    }

    fn run_query(&self, script: &Script, options: ReadOptions) -> Result<QueryResult> {
        let start = self.engine.get_statistics();
        let script = Arc::new(self.pin_script_environment(script));
        let may_fetch = self.prepare_read(Some(&script))?;
        let run_on_view = |view| {
            let mut session = self.open_session(view, may_fetch)?;
            let run_options = RunOptions { keep_earlier_rows: true, ..create_read_options() };
            let result = session.run_script(&script, run_options);
            Ok::<_, crate::Error>((session, result))
        };
        let (mut session, mut result) = run_on_view(match options.confirmed_only {
            true => View::create_confirmed(&mut self.engine.lock_current())?,
            false => self.engine.open_view()?,
        })?;
        // Unless a page of the snapshot is missing, a miss was caused by the view.
        let is_miss = result.as_ref().is_err_and(|error| error.kind == ErrorKind::NotResident);
        if is_miss && !session.get_reader().has_missed_page {
            let (view, scripts) =
                (session.get_view().clone(), list_prefetch_scripts(Some(&script)));
            drop(session);
            (session, result) = run_on_view(self.engine.complete_view(view, &scripts, may_fetch)?)?;
        }
        let execution = result?;
        session.learn_script(&script, false);
        Ok(QueryResult {
            rows: execution.rows,
            earlier_rows: execution.earlier_rows,
            read_token: execution.read_token.unwrap_or_default(),
            view: session.get_view_info(),
            statistics: self.engine.get_statistics().subtract_earlier(start),
        })
    }

    /// Opens the session of a read that cannot be repeated.
    pub(super) fn open_read_session(&self, options: ReadOptions) -> Result<Session> {
        let may_fetch = self.prepare_read(None)?;
        let view = match (options.confirmed_only, may_fetch) {
            (true, _) => View::create_confirmed(&mut self.engine.lock_current())?,
            (false, true) => self.engine.open_complete_view()?,
            (false, false) => self.engine.open_view()?,
        };
        self.open_session(view, may_fetch)
    }

    /// Brings the replica to the snapshot that a read should see. Returns whether it may fetch.
    fn prepare_read(&self, script: Option<&Script>) -> Result<bool> {
        if self.settings.is_local_only {
            self.engine.lock().record_read();
            return Ok(false);
        }
        self.ensure_snapshot_for(script)?;
        self.engine.refresh_after_writes();
        Ok(true)
    }

    pub(super) fn ensure_snapshot_for(&self, script: Option<&Script>) -> Result<()> {
        if self.engine.lock().state.get_snapshot().is_some() {
            return Ok(());
        }
        self.engine.ensure_snapshot(&list_prefetch_scripts(script))
    }
}
