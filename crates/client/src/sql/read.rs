//! Reads of one script.

use std::sync::Arc;

use lazypage_core::{
    Result,
    script::{ReadToken, Rows, Script, Value},
};
use lazypage_script::RunOptions;

use super::{
    parse_script,
    replay::{RowidCheck, SentRowids},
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
        let (mut hidden_ids, mut sent_rowids) = (Vec::new(), SentRowids::Sync);
        loop {
            let mut session = self.open_read_session(Some(&script), options, &hidden_ids)?;
            let run_options = RunOptions { keep_earlier_rows: true, ..create_read_options() };
            let execution = session.run_script(&script, run_options)?;
            match session.pin_rowids(&execution.observed_rowids, sent_rowids)? {
                RowidCheck::NeedsSync => {
                    let is_synced = self.engine.try_sync_briefly();
                    sent_rowids = if is_synced { SentRowids::Hide } else { SentRowids::Pin };
                }
                RowidCheck::MustHide(ids) => hidden_ids.extend(ids),
                RowidCheck::Passed => {
                    session.learn_script(&script, false);
                    return Ok(QueryResult {
                        rows: execution.rows,
                        earlier_rows: execution.earlier_rows,
                        read_token: execution.read_token.unwrap_or_default(),
                        view: session.get_reader().view.get_info(),
                        statistics: self.engine.get_statistics().subtract_earlier(start),
                    });
                }
            }
        }
    }

    pub(super) fn open_read_session(
        &self,
        script: Option<&Script>,
        options: ReadOptions,
        hidden_ids: &[lazypage_core::TransactionId],
    ) -> Result<Session> {
        let may_fetch = !self.settings.is_local_only;
        if may_fetch {
            self.ensure_snapshot_for(script)?;
            self.engine.refresh_after_writes();
        }
        let session = if options.confirmed_only {
            let view = View::create_confirmed(&mut self.engine.lock_current())?;
            Session::open(&self.engine, view, may_fetch)?
        } else {
            Session::open_with_writes(&self.engine, may_fetch, hidden_ids)?
        };
        session.add_definitions(self)
    }

    pub(super) fn ensure_snapshot_for(&self, script: Option<&Script>) -> Result<()> {
        if self.engine.lock().state.get_snapshot().is_some() {
            return Ok(());
        }
        self.engine.ensure_snapshot(script.map(normalize_script).as_slice())
    }
}
