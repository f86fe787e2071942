//! Lets an interactive `strict` transaction run without the queued background writes.
//!
//! Invariant: each statement that has run commutes with those writes, so no result lacks them. Before
//! any other statement, or if one of those writes commits first, the transaction restarts on the head.
//! It continues only if no other device has committed, and every statement has the same result there.

use std::sync::Arc;

use lazypage_core::{
    ErrorKind, Outcome, Result, bail, count_message_bytes,
    script::{Rows, Script, ScriptAccesses, Setting, Statement, Value, tokens::tokenize},
};
use lazypage_replica::WriteMode;
use lazypage_script::StatementOutput;

use super::{Attempt, OpenTransaction, Pragma, WriteTransaction};
use crate::{Replica, WriteResult, engine::Watcher, view::View};

/// A transaction with more SQL and results waits for the background writes.
const MAX_LOG_BYTES: usize = 1 << 20;

/// The rows, changed row count and last rowid of a statement, or the kind and code of its error.
type LoggedResult = std::result::Result<(Rows, u64, i64), (ErrorKind, Option<i32>)>;

fn summarize_result(result: &Result<StatementOutput>) -> LoggedResult {
    let output = result.as_ref().map_err(|error| (error.kind, error.sqlite_code))?;
    Ok((output.rows.clone(), output.changed_row_count, output.settings.counters.last_insert_rowid))
}

/// Returns whether `sql` may run a pragma that reads the database, which no access lists.
fn has_reading_pragma(sql: &str) -> bool {
    if let Ok(Some(pragma)) = Pragma::parse(sql) {
        return Setting::from_pragma(&pragma.name).is_none();
    }
    tokenize(sql).any(|token| token.text.to_ascii_lowercase().contains("pragma"))
}

pub(super) struct OvertakingState {
    /// The handle, with the settings at the start of the transaction.
    initial_replica: Replica,
    view: View,
    /// The accesses of each background write that `view` lacks.
    overtaken_accesses: Vec<ScriptAccesses>,
    watchers: Vec<Arc<Watcher>>,
    /// Includes the statements that have failed, since `OR FAIL` keeps their changes.
    log: Vec<(Statement, LoggedResult)>,
    log_bytes: usize,
}

impl OvertakingState {
    pub fn log_statement(
        &mut self,
        statement: &Statement,
        named: &[(String, Value)],
        result: &Result<StatementOutput>,
    ) {
        let mut record = (statement.clone(), summarize_result(result));
        record.0.named_parameters.extend_from_slice(named);
        self.log_bytes += count_message_bytes(&record);
        self.log.push(record);
    }

    fn list_statements(&self) -> Vec<Statement> {
        self.log.iter().map(|(statement, _)| Statement::new(&statement.sql)).collect()
    }

    /// Returns the number of overtaken writes that have committed.
    fn count_own_commits(&self) -> u64 {
        let outcomes = self.watchers.iter().filter_map(|watcher| watcher.get());
        outcomes.filter(|outcome| matches!(outcome, Outcome::Committed { .. })).count() as u64
    }

    /// Returns whether one of the overtaken writes may have committed.
    fn has_sent_write(&self) -> bool {
        let shared = self.initial_replica.engine.lock_current();
        self.count_own_commits() > 0 || shared.state.iterate_live_entries().any(|it| it.is_sent)
    }

    /// Runs the log on the head, with the time and the seed of `environment`. Fails if a
    /// result differs.
    fn replay_log(
        &self,
        attempt: &Attempt,
        environment: &Script,
        may_overtake: bool,
    ) -> Result<(OpenTransaction, Option<Box<Self>>)> {
        let replica = &self.initial_replica;
        let statements = may_overtake.then(|| self.list_statements());
        let (view, mut state) = replica.open_transaction_view(attempt, statements.as_deref())?;
        let (base_lsn, lsn) = (self.view.snapshot.id.lsn, view.snapshot.id.lsn);
        if view.identity != self.view.identity {
            bail!(VolumeRecreated, "the replica was reset during this transaction");
        }
        if !self.log.is_empty() && lsn > base_lsn + self.count_own_commits() {
            bail!(StaleSnapshot, "base {base_lsn} is not the latest snapshot, {lsn}");
        }
        let session = replica.open_write_session(view, attempt, true)?;
        let script = replica.prepare_script(environment, attempt);
        let options = attempt.get_run_options(replica, &script);
        let mut open = OpenTransaction::begin(session, script, options)?;
        for (statement, expected) in &self.log {
            let result = open.run_statement(statement, &[]);
            match &result {
                Err(error) if error.is_from_page_source => return Err(error.clone()),
                _ if summarize_result(&result) == *expected => {}
                _ => {
                    bail!(StaleSnapshot, "another commit has changed a result of this transaction")
                }
            }
            state.iter_mut().for_each(|state| state.log_statement(statement, &[], &result));
        }
        Ok((open, state))
    }
}

impl Replica {
    /// Returns the view of a write transaction. It lacks the background writes if there is a state,
    /// which needs `statements` that commute with them.
    pub(super) fn open_transaction_view(
        &self,
        attempt: &Attempt,
        statements: Option<&[Statement]>,
    ) -> Result<(View, Option<Box<OvertakingState>>)> {
        let mut queries = attempt.options.based_on.iter().flat_map(|token| &token.queries);
        // A restart would call the application's functions again.
        let may_overtake = attempt.is_online
            && attempt.mode == WriteMode::Strict
            && !attempt.options.requires_earlier_writes
            && self.settings.definitions.is_none()
            && self.count_background_scripts() > 0
            && !queries.any(|query| has_reading_pragma(&query.statement.sql));
        if let Some(statements) = statements.filter(|_| may_overtake) {
            let script = Script { statements: statements.to_vec(), ..Script::default() };
            let overtaking_view =
                self.open_overtaking_view(&self.prepare_script(&script, attempt))?;
            if let Some((view, overtaken_accesses)) = overtaking_view.filter(|it| !it.1.is_empty())
            {
                let mut shared = self.engine.lock();
                shared.state.track_failures(true);
                let ids =
                    Vec::from_iter(shared.state.iterate_undecided_entries().map(|it| it.get_id()));
                let state = OvertakingState {
                    initial_replica: self.clone(),
                    view: view.clone(),
                    overtaken_accesses,
                    watchers: ids.into_iter().map(|id| shared.watch_write(id)).collect(),
                    log: Vec::new(),
                    log_bytes: 0,
                };
                return Ok((view, Some(Box::new(state))));
            }
        }
        self.prepare_snapshot(None, attempt)?;
        self.engine.lock().state.track_failures(true);
        Ok((self.engine.open_complete_view()?, None))
    }
}

impl WriteTransaction {
    fn build_environment(&self) -> Script {
        let Script { time_ms, seed, .. } = self.open.script;
        Script { time_ms, seed, ..Script::default() }
    }

    /// Waits for the overtaken writes, unless `statement` commutes with them.
    pub(super) fn prepare_overtaking_statement(
        &mut self,
        statement: &Statement,
        named: &[(String, Value)],
    ) -> Result<()> {
        let Some(state) = &self.overtaking else { return Ok(()) };
        let script = Script {
            statements: vec![Statement::new(&statement.sql)],
            settings: self.replica.settings.script_settings,
            ..Script::default()
        };
        let accesses = self.replica.open_session(state.view.clone(), true)?.list_accesses(&script);
        if state.log_bytes + count_message_bytes(&(statement, named)) > MAX_LOG_BYTES
            || has_reading_pragma(&statement.sql)
            || !state.overtaken_accesses.iter().all(|it| accesses.commutes_with(it))
        {
            self.stop_overtaking()?;
        }
        Ok(())
    }

    /// Waits for the overtaken writes, and restarts on them. A failure rolls the transaction back.
    pub(super) fn stop_overtaking(&mut self) -> Result<()> {
        let is_open = self.is_open();
        let Some(state) = self.overtaking.take().filter(|_| is_open) else { return Ok(()) };
        let attempt = Attempt::new(&self.replica, &self.options, true);
        match state.replay_log(&attempt, &self.build_environment(), false) {
            Ok(restarted) => (self.open, self.overtaking) = restarted,
            Err(error) => {
                self.open.session.get_connection().rollback_transaction();
                return Err(error);
            }
        }
        self.open.session.hide_pragmas(&self.replica.settings);
        Ok(())
    }

    /// Commits ahead of the overtaken writes, or restarts on those that have committed first.
    pub(super) fn commit_overtaking(mut self) -> Result<WriteResult> {
        // After a timeout, nothing would run the queued pages again.
        if self.overtaking.as_ref().is_some_and(|state| state.has_sent_write()) {
            self.stop_overtaking()?;
        }
        let environment = self.build_environment();
        let attempt = Attempt::new(&self.replica, &self.options, true);
        loop {
            let pending = self.open.submit_attempt(&self.replica, &attempt, None)?;
            match (pending.wait_if_online(attempt.is_online), self.overtaking.take()) {
                (Err(error), Some(state))
                    if error.kind == ErrorKind::StaleSnapshot
                        && !error.is_queued
                        && state.count_own_commits() > 0 =>
                {
                    (self.open, self.overtaking) =
                        state.replay_log(&attempt, &environment, true)?;
                }
                (result, _) => return result,
            }
        }
    }
}
