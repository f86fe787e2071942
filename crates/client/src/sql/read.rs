//! Reads of one script.

use std::sync::Arc;

use lazypage_core::{
    ErrorKind, Result, bail,
    script::{ReadToken, Rows, Script, Statement, Value, tokens::tokenize},
    wire::{QueryRows, SnapshotInfo},
};
use lazypage_executor::{Execution, RunOptions};
use lazypage_replica::{Device, MAX_LEARNED_PAGE_COUNT, SyncId, create_prefetch_script};

use super::{
    parse_script,
    session::{Session, normalize_script},
};
use crate::{Replica, Statistics, SyncReport, ViewInfo, WriteResult, engine::Retry, view::View};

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

impl From<QueryResult> for WriteResult {
    fn from(QueryResult { rows, read_token, view, statistics, .. }: QueryResult) -> Self {
        Self::create_read(view.snapshot.id.lsn, rows, Some(read_token), statistics)
    }
}

pub(super) fn create_read_options() -> RunOptions {
    RunOptions { deny_writes: true, create_read_token: true, ..RunOptions::default() }
}

/// Returns the scripts for a sync that is to fetch the pages of `script`.
pub(super) fn list_prefetch_scripts(script: Option<&Script>) -> Vec<Script> {
    Vec::from_iter(script.and_then(create_prefetch_script).map(|it| normalize_script(&it)))
}

/// Returns whether `statement` is a query that does not describe its own connection or SQLite.
fn is_portable_query(statement: &Statement) -> bool {
    let has_prefix = |text: &str, prefix: &str| {
        let name = text.trim_start_matches(['"', '\'', '`', '[']);
        name.get(..prefix.len()).is_some_and(|start| start.eq_ignore_ascii_case(prefix))
    };
    let mut tokens = tokenize(&statement.sql);
    tokens.next().is_some_and(|it| ["SELECT", "WITH"].iter().any(|verb| it.is_keyword(verb)))
        && !tokens.any(|it| has_prefix(it.text, "pragma_") || has_prefix(it.text, "sqlite_"))
}

impl Session {
    /// Notes that the application reads the session's view.
    pub(super) fn mark_view_seen(&mut self) {
        let reader = self.get_reader();
        reader.engine.lock().mark_view_seen(&reader.view);
    }

    /// Returns the result of the read `execution`. `start` is the network use before it.
    pub(super) fn convert_execution(
        &mut self,
        execution: Execution,
        start: Statistics,
    ) -> QueryResult {
        let Execution { rows, earlier_rows, read_token, .. } = execution;
        let mut read_token = read_token.unwrap_or_default();
        self.complete_token(&mut read_token);
        self.mark_view_seen();
        let statistics = self.get_reader().engine.get_statistics().subtract_earlier(start);
        QueryResult { rows, earlier_rows, read_token, view: self.get_view_info(), statistics }
    }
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
        self.check_call(script)?;
        let (replica, script) = self.extract_settings(script)?;
        let start = self.engine.get_statistics();
        let script = Arc::new(replica.pin_script_environment(&script));
        let shared = self.engine.lock();
        let needs_sync = shared.state.get_snapshot().is_none() && !shared.is_offline;
        drop(shared);
        let mut early_result = None;
        if needs_sync && !replica.settings.is_local_only {
            let request_sync = replica.plan_sync_for_read(&script);
            let outcome = self.engine.run_sync(&mut Retry::new(&self.engine), request_sync)?;
            early_result = outcome.rows.map(|rows| (outcome.snapshot, rows));
        }
        replica.run_query(&script, options, early_result, start)
    }

    /// Returns a view for several calls of [`Self::query_view`], the first of which runs `script`.
    pub(crate) fn open_transaction_view(&self, script: &Script) -> Result<View> {
        self.open_read_view(ReadOptions::default(), self.prepare_read(Some(script))?)
    }

    /// Like [`Self::query_script`], on `view`.
    pub(crate) fn query_view(&self, script: &Script, view: &View) -> Result<QueryResult> {
        self.check_call(script)?;
        let (replica, script) = self.extract_settings(script)?;
        let start = self.engine.get_statistics();
        let script = Arc::new(replica.pin_script_environment(&script));
        let may_fetch = !replica.settings.is_local_only;
        let result = replica.run_on_view(&script, view.clone(), may_fetch, false, start)?;
        replica.record_read_for_prediction(&script, &result);
        Ok(result)
    }

    /// Syncs, and then runs `script`. This is how a wake should begin: it takes one round trip, and
    /// a new replica need not wait for the pages. The inner result is that of the read.
    pub fn sync_and_query(
        &self,
        script: &Script,
        options: ReadOptions,
    ) -> Result<(SyncReport, Result<QueryResult>)> {
        self.check_call(script)?;
        let (replica, script) = self.extract_settings(script)?;
        let script = Arc::new(replica.pin_script_environment(&script));
        let (report, rows) = self.run_reported_sync(replica.plan_sync_for_read(&script))?;
        let early_result = rows.map(|rows| (report.snapshot, rows));
        let start = self.engine.get_statistics();
        let result = replica.run_query(&script, options, early_result, start);
        // A caller that propagates the read's error drops the report.
        if result.is_ok() {
            self.mark_report_delivered(&report);
        }
        Ok((report, result))
    }

    /// Returns whether the server may compute the rows of the read `script`.
    fn accepts_early_rows(&self, script: &Script) -> bool {
        self.engine.client.uses_early_rows() != Some(false)
            && self.settings.definitions.is_none()
            && self.settings.row_spool.is_none()
            && script.statements.iter().all(is_portable_query)
    }

    /// Returns a function that requests a sync with the pages of the read `script`.
    fn plan_sync_for_read(&self, script: &Script) -> impl Fn(&mut Device) -> SyncId {
        let is_first = self.engine.lock().state.get_snapshot().is_none();
        let is_whole = || create_prefetch_script(script).as_ref() == Some(script);
        let accepts_rows = is_first && self.accepts_early_rows(script) && is_whole();
        move |device| match accepts_rows {
            true => device.request_sync_for_read(script.clone()),
            false => device.request_sync(list_prefetch_scripts(Some(script)), None),
        }
    }

    fn run_query(
        &self,
        script: &Arc<Script>,
        options: ReadOptions,
        early_result: Option<(SnapshotInfo, Box<QueryRows>)>,
        start: Statistics,
    ) -> Result<QueryResult> {
        let result = self.compute_result(script, options, early_result, start)?;
        self.record_read_for_prediction(script, &result);
        Ok(result)
    }

    pub(super) fn record_read_for_prediction(&self, script: &Script, result: &QueryResult) {
        if self.engine.client.predicts_reads {
            let results = result.earlier_rows.iter().chain([&result.rows]);
            self.engine.lock().state.read_predictor.record_read(script, results);
        }
    }

    /// Runs `script`, unless `early_result` is its result on the view.
    fn compute_result(
        &self,
        script: &Arc<Script>,
        options: ReadOptions,
        early_result: Option<(SnapshotInfo, Box<QueryRows>)>,
        start: Statistics,
    ) -> Result<QueryResult> {
        let may_fetch = self.prepare_read(Some(script))?;
        let view = match options.confirmed_only {
            true => View::create_confirmed(&mut self.engine.lock_current())?,
            false => self.engine.open_view_up_to(self.find_last_visible_sequence()?)?,
        };
        // The server's rows lack the device's own writes.
        let is_confirmed = view.progress.get_entry_count() == 0;
        let early_result = early_result.filter(|it| is_confirmed && it.0 == view.snapshot);
        if let Some((_, mut rows)) = early_result {
            self.engine.complete_token(&mut rows.read_token, &view);
            return self.convert_early_rows(script, *rows, &view, start);
        }
        self.run_on_view(script, view, may_fetch, true, start)
    }

    /// Runs `script` on `view`. With `may_replace_view`, it runs again on a more complete view, and
    /// possibly a later snapshot, if a queued write lacks pages there.
    fn run_on_view(
        &self,
        script: &Arc<Script>,
        view: View,
        may_fetch: bool,
        may_replace_view: bool,
        start: Statistics,
    ) -> Result<QueryResult> {
        let accepts_rows = view.progress.get_entry_count() == 0 && self.accepts_early_rows(script);
        let run_on_view = |view, accepts_rows| {
            let mut session = self.open_session(view, may_fetch)?;
            session.get_reader().accepts_rows = accepts_rows;
            session.get_reader().predicts_reads = self.engine.client.predicts_reads;
            let row_spool = self.settings.row_spool.clone();
            let run_options =
                RunOptions { keep_earlier_rows: true, row_spool, ..create_read_options() };
            let result = session.run_script(script, run_options);
            session.get_reader().detach_predictions();
            Ok::<_, crate::Error>((session, result))
        };
        let (mut session, mut result) = run_on_view(view, accepts_rows)?;
        if let Some(mut rows) = session.get_reader().early_rows.take() {
            *rows.pages |= &*session.get_reader().touched;
            session.complete_token(&mut rows.read_token);
            return self.convert_early_rows(script, *rows, session.get_view(), start);
        }
        // Unless a page of the snapshot is missing, a miss was caused by the view.
        let is_miss = result.as_ref().is_err_and(|error| error.kind == ErrorKind::NotResident);
        if is_miss && !session.get_reader().has_missed_page {
            if may_replace_view {
                let (view, scripts) =
                    (session.get_view().clone(), list_prefetch_scripts(Some(script)));
                drop(session);
                let view = self.engine.complete_view(view, &scripts, may_fetch)?;
                (session, result) = run_on_view(view, false)?;
            }
            result = result.map_err(|error| session.get_reader().explain_miss(error));
        }
        let execution = result?;
        session.add_to_working_set(script, false);
        Ok(session.convert_execution(execution, start))
    }

    /// Returns the result that the server has computed, and adds `script` to the working set.
    fn convert_early_rows(
        &self,
        script: &Script,
        QueryRows { statements, read_token, pages }: QueryRows,
        view: &View,
        start: Statistics,
    ) -> Result<QueryResult> {
        let mut earlier_rows: Vec<Rows> = statements.into_iter().map(Into::into).collect();
        let Some(rows) = earlier_rows.pop() else { bail!(Internal, "a reply has no statement") };
        let mut shared = self.engine.lock();
        shared.mark_view_seen(view);
        let working_set = shared.state.get_cache().get_working_set();
        if pages.len() <= MAX_LEARNED_PAGE_COUNT {
            working_set.learn_pages(&pages, false);
            working_set.add_script(normalize_script(script), false);
        }
        drop(shared);
        let statistics = self.engine.get_statistics().subtract_earlier(start);
        Ok(QueryResult { rows, earlier_rows, read_token, view: view.get_info(), statistics })
    }

    /// Opens the session of a read that cannot be repeated.
    pub(super) fn open_read_session(&self, options: ReadOptions) -> Result<Session> {
        let may_fetch = self.prepare_read(None)?;
        self.open_session(self.open_read_view(options, may_fetch)?, may_fetch)
    }

    /// Opens the view of reads that cannot be repeated on another one.
    fn open_read_view(&self, options: ReadOptions, may_fetch: bool) -> Result<View> {
        match (options.confirmed_only, may_fetch) {
            (true, _) => View::create_confirmed(&mut self.engine.lock_current()),
            (false, true) => {
                self.engine.open_complete_view_up_to(self.find_last_visible_sequence()?)
            }
            (false, false) => self.engine.open_view_up_to(self.find_last_visible_sequence()?),
        }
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
