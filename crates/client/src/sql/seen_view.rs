//! Checks a `checked` write against what the application has last read, after a sync that it has not requested.
//!
//! The *seen view* is the snapshot of that read, with the device's own writes since. It is what the
//! replica would show without that sync.
//!
//! Invariant: a write that can overwrite a row has the same changes on the seen view as on its own view,
//! or is refused. Only the pages that are missing from the seen view while offline are not compared.
//! The servers check the identity of its rows from the seen view on.

use std::sync::Arc;

use lazypage_core::{
    Error, ErrorKind, Lsn, Result, TransactionId,
    script::{
        Conflict, ConflictKind, Script, ScriptAccesses, Setting, Statement, TableExpectation,
        TablePart, tokens::tokenize,
    },
};
use lazypage_executor::{Omission, RunMode, RunOptions, is_terminal_error};
use lazypage_replica::{SeenSnapshot, Upcoming, WriteMode};

use super::{attempt::Attempt, session::Session, write::checked::limit_expectations};
use crate::{
    Replica,
    engine::{Retry, Shared},
    reader::PageReader,
    view::View,
};

/// The limits on the own writes that one prefetch uploads again. The others fetch their pages when they miss them.
const MAX_PREFETCHED_WRITE_COUNT: usize = 8;
const MAX_PREFETCHED_WRITE_BYTES: usize = 64 << 10;

/// The seen view as the last check has left it.
#[derive(Clone)]
pub(crate) struct SeenView {
    pub view: View,
    /// How many of the seen snapshot's commits it includes.
    commit_count: usize,
    /// The writes that it includes after those.
    later_ids: Vec<TransactionId>,
    /// If `view` is partial: the last complete one, from which a check that may fetch pages continues.
    complete_prefix: Option<Box<SeenView>>,
}

/// Iterates over the device's writes that follow the seen snapshot and its first `commit_count` commits.
fn iterate_own_ids(shared: &Shared, commit_count: usize) -> impl Iterator<Item = TransactionId> {
    let commits = shared.get_seen_snapshot().and_then(|seen| seen.commits.get(commit_count..));
    let live_ids = shared.state.iterate_live_entries().map(|entry| entry.get_id());
    commits.into_iter().flatten().map(|commit| commit.0).chain(live_ids)
}

fn may_overwrite(accesses: &ScriptAccesses) -> bool {
    let ScriptAccesses::Listed { written, .. } = accesses else { return true };
    written.iter().any(|(_, part)| *part != TablePart::NewRows)
}

/// Lets `script` store its rows although a commit that the view lacks has made them valid.
fn lift_constraints(script: &mut Script) {
    let settings = script.settings.with(Setting::ForeignKeys, false);
    script.settings = settings.with(Setting::IgnoreCheckConstraints, true);
    for Statement { sql, .. } in &mut script.statements {
        let mut tokens = tokenize(sql);
        let verb = tokens.next().filter(|it| it.is_keyword("INSERT") || it.is_keyword("UPDATE"));
        let has_clause = tokens.next().is_some_and(|it| it.is_keyword("OR"));
        let end = verb.filter(|_| !has_clause).map(|verb| verb.offset + verb.text.len());
        drop(tokens);
        end.into_iter().for_each(|end| sql.insert_str(end, " OR REPLACE "));
    }
}

/// Returns the first difference between the changes of two recordings of one script.
fn find_difference(seen: &Script, current: &Script) -> Option<Conflict> {
    let mut statements = (0..).zip(seen.statements.iter().zip(&current.statements));
    statements.find_map(|(statement_index, (seen, current))| {
        let expectations = [seen.expect.as_ref()?, current.expect.as_ref()?];
        let mut tables = expectations.iter().flat_map(|it| &it.tables).map(|it| &it.table);
        tables.find_map(|table| {
            let changes = expectations.map(|it| it.tables.iter().find(|it| it.table == *table));
            let is_unknown =
                (0..2).any(|side| changes[side].is_none() && expectations[side].is_partial);
            if is_unknown || changes[0].map(|it| it.digest) == changes[1].map(|it| it.digest) {
                return None;
            }
            let copy_sample =
                |changes: Option<&TableExpectation>| changes?.sample.as_deref().cloned();
            let [expected, found] = changes.map(|it| copy_sample(it).unwrap_or_default());
            let (kind, sql, table) =
                (ConflictKind::RowsChanged, current.sql.clone(), Some(table.clone()));
            let mut conflict =
                Conflict { kind, statement_index, sql, table, found, ..Conflict::default() };
            conflict.set_expected(expected);
            Some(conflict)
        })
    })
}

/// Returns whether a schema change has given a table other columns in `current` than in `seen`.
fn has_other_columns(seen: &Script, current: &Script) -> bool {
    let statements = seen.statements.iter().zip(&current.statements);
    statements.filter_map(|it| it.0.expect.as_ref().zip(it.1.expect.as_ref())).any(
        |(seen, current)| {
            let differs = |changes: &TableExpectation| {
                current
                    .tables
                    .iter()
                    .any(|it| it.table == changes.table && it.columns != changes.columns)
            };
            seen.tables.iter().any(differs)
        },
    )
}

/// Returns the seen snapshot if it applies to `script`, whose view follows `foreign_move_count` foreign moves.
fn find_seen_snapshot<'a>(
    shared: &'a Shared,
    script: &Script,
    foreign_move_count: u64,
    attempt: &Attempt,
) -> Option<&'a SeenSnapshot> {
    shared.get_seen_snapshot().filter(|seen| {
        attempt.mode == WriteMode::Checked
            && attempt.seen_move_count.is_some()
            && script.based_on.is_none()
            && seen.foreign_move_count < foreign_move_count
    })
}

impl Replica {
    /// Makes the rowids of `script` mean the rows of the seen view. `view` is that of its run, if it has had one.
    pub(super) fn set_seen_row_basis(
        &self,
        script: &mut Arc<Script>,
        accesses: &ScriptAccesses,
        view: Option<&View>,
        attempt: &Attempt,
    ) {
        let (foreign_move_count, lsn) =
            view.map_or((u64::MAX, Lsn::MAX), |it| (it.foreign_move_count, it.snapshot.id.lsn));
        let shared = self.engine.lock();
        if let Some(seen) = find_seen_snapshot(&shared, script, foreign_move_count, attempt) {
            seen.set_row_basis(Arc::make_mut(script), accesses, lsn);
        }
    }

    /// Fails with `Conflict` if `script`, a recording on `view`, has other changes on the seen view.
    /// Online and for a supplied id, it returns the recording of the seen view instead. The servers then refuse the
    /// write, so that a repetition gets that outcome too.
    pub(super) fn check_against_seen_view(
        &self,
        script: &Script,
        accesses: &ScriptAccesses,
        view: &View,
        attempt: &Attempt,
    ) -> Result<Option<Script>> {
        if !self.needs_seen_view(script, accesses, view.foreign_move_count, attempt) {
            return Ok(None);
        }
        let mut unrecorded = script.to_wire();
        unrecorded.user_version = None;
        unrecorded.set_shown_inserts(Vec::new());
        for statement in &mut unrecorded.statements {
            statement.expect.take_if(|expectation| expectation.error_code.is_none());
        }
        let seen = self.record_on_seen_view(unrecorded, RunMode::RecordChecked.into(), attempt)?;
        let Some(seen) = seen else { return Ok(None) };
        match find_difference(&seen, script) {
            Some(_) if has_other_columns(&seen, script) && self.has_equal_changes(&seen, view) => {
                Ok(None)
            }
            Some(_) if attempt.reference.is_supplied && attempt.is_online && seen.is_recorded() => {
                let Script { statements, write_set, .. } = seen;
                Ok(Some(Script { statements, write_set, ..script.clone() }))
            }
            Some(conflict) => Err(self.report_unseen_commit(conflict.into(), attempt)),
            None => Ok(None),
        }
    }

    /// Returns whether the recording `seen` has the same changes on the snapshot of `view` with the queued
    /// writes. As on the servers, columns are matched by name.
    fn has_equal_changes(&self, seen: &Script, view: &View) -> bool {
        let script = Script { user_version: None, ..seen.to_wire() };
        let initial_view = self.engine.open_view().ok().filter(|it| it.snapshot == view.snapshot);
        let session = initial_view.and_then(|it| Session::open(&self.engine, it, false).ok());
        session.is_some_and(|mut session| {
            session.allow_partial_writes();
            let options = RunOptions { discard_rows: true, ..RunMode::Replay.into() };
            session.run_script(&Arc::new(script), options).is_ok()
        })
    }

    /// Gives `script`, which cannot run on the replica's view, the expectations of the seen view.
    /// Returns whether they are complete. Otherwise its recording verifies them.
    pub(super) fn add_seen_expectations(
        &self,
        script: &mut Script,
        accesses: &ScriptAccesses,
        attempt: &Attempt,
    ) -> Result<bool> {
        if self.needs_seen_view(script, accesses, u64::MAX, attempt)
            && let options = attempt.get_run_options(self, script)
            && let Some(seen) = self.record_on_seen_view(script.clone(), options, attempt)?
        {
            if seen.is_recorded() {
                *script = Script { user_version: script.user_version, ..seen };
                return Ok(true);
            }
            (script.statements, script.rowids) = (seen.statements, seen.rowids);
        }
        Ok(false)
    }

    /// `foreign_move_count` is that of the write's view.
    fn needs_seen_view(
        &self,
        script: &Script,
        accesses: &ScriptAccesses,
        foreign_move_count: u64,
        attempt: &Attempt,
    ) -> bool {
        may_overwrite(accesses)
            && find_seen_snapshot(&self.engine.lock(), script, foreign_move_count, attempt)
                .is_some()
    }

    /// A repetition of the write under a new id passes, as it does after a conflict from the servers.
    fn report_unseen_commit(&self, mut error: Error, attempt: &Attempt) -> Error {
        attempt.has_seen_view_conflict.set(true);
        if !attempt.options.hides_retry {
            self.engine.lock().mark_reads_outdated();
        }
        error.message += "; another device has committed since this replica's last read or sync";
        error
    }

    /// Returns `None` if there is no seen view, or it lacks pages that cannot be fetched.
    fn record_on_seen_view(
        &self,
        script: Script,
        options: RunOptions,
        attempt: &Attempt,
    ) -> Result<Option<Script>> {
        let (script, options) = (Arc::new(script), RunOptions { discard_rows: true, ..options });
        let record = |may_fetch| {
            let Some(mut session) = self.open_seen_view(may_fetch)? else { return Ok(None) };
            session.allow_partial_writes();
            let mut recorded = session.run_script(&script, options.clone())?.script;
            let state = session.get_connection().get_partial_state();
            if let Some(recorded) = recorded.as_mut().filter(|_| state.omission >= Omission::Writes)
            {
                limit_expectations(recorded, &state.skipped_tables);
            }
            Ok::<_, Error>(recorded)
        };
        let is_miss = |error: &Error| error.kind == ErrorKind::NotResident;
        // A fetch also takes the pages of the own writes to other tables.
        let mut result = record(false);
        let is_complete =
            |recorded: &Option<Script>| recorded.iter().all(Script::has_all_changes_recorded);
        if attempt.is_online && result.as_ref().map_or_else(is_miss, |it| !is_complete(it)) {
            self.prefetch_seen_view(&script)?;
            result = record(true);
        }
        match result {
            Err(error) if is_miss(&error) => Ok(None),
            Err(error) if is_terminal_error(&error) || error.kind == ErrorKind::SnapshotExpired => {
                let sql = script.statements.first().map(|it| it.sql.clone()).unwrap_or_default();
                let mut conflict = Error::from(Conflict {
                    kind: ConflictKind::RowsChanged,
                    sql,
                    ..Conflict::default()
                });
                conflict.message =
                    format!("the write fails on the snapshot of the last read: {}", error.message);
                Err(self.report_unseen_commit(conflict, attempt))
            }
            result => result,
        }
    }

    /// Fetches the pages of the latest own writes and of `script` on the seen snapshot, in one round trip.
    /// It fails only after a timeout, which the misses of those writes would wait for again.
    fn prefetch_seen_view(&self, script: &Script) -> Result<()> {
        let mut shared = self.engine.lock();
        let Some(seen) = shared.get_seen_snapshot() else { return Ok(()) };
        let live = shared.state.iterate_live_entries().rev().map(|entry| {
            (entry.byte_count <= MAX_PREFETCHED_WRITE_BYTES)
                .then(|| shared.state.load_own_write(entry))?
        });
        let latest = live.chain(seen.commits.iter().rev().map(|commit| commit.1.clone()));
        let writes = Vec::from_iter(latest.take(MAX_PREFETCHED_WRITE_COUNT).flatten());
        let snapshot = seen.snapshot;
        let view = View::create_at(&mut shared, snapshot);
        drop(shared);
        let scripts =
            Vec::from_iter(writes.iter().rev().map(|write| &write.script).chain([script]));
        let mut retry = Retry::new(&self.engine);
        let result = PageReader::new(self.engine.clone(), view, true)
            .try_prefetch_upcoming(Upcoming::Writes(&mut scripts.iter().copied()), &mut retry);
        match result.or_else(|error| retry.recover_from(&self.engine, error)) {
            Err(error) if error.kind.is_transient() && !self.engine.lock().is_offline => Err(error),
            _ => Ok(()),
        }
    }

    /// The caller holds the writer guard.
    fn open_seen_view(&self, may_fetch: bool) -> Result<Option<Session>> {
        let mut shared = self.engine.lock();
        let cached = shared.seen_view.take().and_then(|cached| {
            if may_fetch && cached.view.progress.is_partial {
                return cached.complete_prefix.map(|prefix| *prefix);
            }
            Some(cached)
        });
        let cached = cached.filter(|cached| {
            let ids = iterate_own_ids(&shared, cached.commit_count).take(cached.later_ids.len());
            ids.eq(cached.later_ids.iter().copied())
        });
        let Some(seen) = shared.get_seen_snapshot() else { return Ok(None) };
        let (snapshot, foreign_move_count) = (seen.snapshot, seen.foreign_move_count);
        let mut cached = cached.filter(|cached| cached.view.snapshot == snapshot);
        let complete_prefix = cached.as_mut().and_then(|it| match it.view.progress.is_partial {
            true => it.complete_prefix.take(),
            false => Some(Box::new(it.clone())),
        });
        let applied_count = cached.as_ref().map_or(0, |it| it.commit_count + it.later_ids.len());
        let commit_count = seen.commits.len();
        let commits =
            Vec::from_iter(seen.commits.iter().skip(applied_count).filter_map(|it| it.1.clone()));
        let later_ids = Vec::from_iter(iterate_own_ids(&shared, commit_count));
        let mut view = cached.map_or_else(|| View::create_at(&mut shared, snapshot), |it| it.view);
        view.foreign_move_count = foreign_move_count;
        drop(shared);
        // A move may take a live entry out of the outbox meanwhile.
        let load_write = |id: &TransactionId| {
            let shared = self.engine.lock();
            match shared.state.find_entry(*id) {
                Some(entry) => shared.state.load_own_write(entry),
                None => {
                    shared.get_seen_snapshot()?.commits.iter().rfind(|it| it.0 == *id)?.1.clone()
                }
            }
        };
        let live = later_ids.iter().skip(applied_count.saturating_sub(commit_count));
        let mut session = Session::open(&self.engine, view, may_fetch)?;
        for write in commits.into_iter().chain(live.filter_map(load_write)) {
            let committed_numbers = write.committed_numbers.clone();
            let options = RunOptions {
                committed_numbers,
                is_bounded: true,
                discard_rows: true,
                ..RunMode::Replay.into()
            };
            session.replay_own_write(write.script.clone(), &options)?;
        }
        let mut shared = self.engine.lock();
        let view = session.get_view().clone();
        let complete_prefix = complete_prefix.filter(|_| view.progress.is_partial);
        shared.seen_view = Some(SeenView { view, commit_count, later_ids, complete_prefix });
        shared.drop_outdated_seen_view();
        drop(shared);
        Ok(Some(session))
    }
}

impl Session {
    /// Adds a write of the device to the seen view. The rows of one that cannot run there count as unseen.
    fn replay_own_write(&mut self, script: Script, options: &RunOptions) -> Result<()> {
        let mut script = Arc::new(script);
        self.allow_partial_writes();
        let mut result = self.run_script(&script, options.clone());
        if result.as_ref().is_err_and(is_terminal_error) {
            lift_constraints(Arc::make_mut(&mut script));
            self.allow_partial_writes();
            result = self.run_script(&script, options.clone());
        }
        match result {
            Err(error) if error.kind == ErrorKind::NotResident => {
                self.forget_writes_of(Some(&script))
            }
            Err(error) if is_terminal_error(&error) => Ok(()),
            result => self.apply_changes(result?.changes.as_ref()),
        }
    }
}
