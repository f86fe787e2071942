//! One attempt at a SQL write: its run on the device, and the outbox entry that results.

use std::{cell::Cell, sync::Arc};

use lazypage_core::{
    Digest, Error, ErrorKind, Outcome, Result,
    script::{
        ConflictKind, ReadToken, RowBasis, RowidSource, Rows, Script, ScriptAccesses, Statement,
        ViewLsn,
    },
    wire::{Exchange, Frame, Operation, Write, WriteBody, WriteRef},
};
use lazypage_executor::{
    Execution, Omission, RunMode, RunOptions, Verb, capture_time_zone, find_verb,
    is_terminal_error, may_change_schema, may_write,
};
use lazypage_replica::{OutboxEntry, WriteMode};

use super::{
    ReadOptions,
    session::Session,
    write::checked::{check_server_limits, limit_expectations},
};
use crate::{
    PendingWrite, Replica, Statistics, WriteOptions, WriteResult, WriteStatus,
    engine::{Engine, Retry, SeenMoveCount, Ticket},
    pending_write::Submission,
    view::View,
};

/// The runs of one attempt whose rowids are taken. Without a slot, that is improbable.
const MAX_RUN_COUNT: usize = 3;
/// The syncs for the base of one `strict` write. Each after the first follows a retry of another thread.
const MAX_BASE_SYNC_COUNT: usize = 16;

/// Everything about one attempt but its SQL.
pub(super) struct Attempt<'a> {
    pub options: &'a WriteOptions,
    pub mode: WriteMode,
    /// Whether a stale `strict` write that stays queued is sent again as `checked`.
    pub is_default_mode: bool,
    pub is_online: bool,
    pub reference: WriteRef,
    pub ticket: Option<Ticket>,
    /// Lifts the guard of `script` mode against an UPDATE or DELETE of no row.
    pub allows_no_change: bool,
    /// Lets a `strict` write be built without the background writes that it commutes with.
    pub may_overtake: bool,
    pub start_statistics: Statistics,
    pub connection_id: u64,
    /// What the application had seen before its call. `None` if it has asked for a sync or a rerun.
    pub seen_move_count: SeenMoveCount,
    /// If present, it receives the token of the script's queries on the view after the write.
    pub final_read_token: Option<&'a Cell<Option<ReadToken>>>,
    /// The view and script of a local run that assumed a constraint to hold.
    pub unchecked_run: Cell<Option<(View, Arc<Script>)>>,
    /// Whether the check against the seen view has refused it.
    pub has_seen_view_conflict: Cell<bool>,
}

impl<'a> Attempt<'a> {
    pub fn new(replica: &Replica, options: &'a WriteOptions, may_send: bool) -> Self {
        let shared = replica.engine.lock();
        let is_online = may_send && !shared.is_offline;
        let seen_move_count = shared.seen_move_count.filter(|_| !options.retry && !options.reserve);
        drop(shared);
        let default_mode =
            if is_online { replica.get_default_write_mode() } else { WriteMode::Checked };
        Self {
            options,
            mode: options.mode.unwrap_or(default_mode),
            is_default_mode: options.mode.is_none(),
            is_online,
            reference: replica.engine.create_reference(options),
            ticket: None,
            allows_no_change: false,
            may_overtake: false,
            start_statistics: replica.engine.get_statistics(),
            connection_id: replica.settings.connection_id,
            seen_move_count,
            final_read_token: None,
            unchecked_run: Cell::default(),
            has_seen_view_conflict: Cell::default(),
        }
    }

    pub fn get_run_options(&self, replica: &Replica, script: &Script) -> RunOptions {
        let mode = match self.mode {
            WriteMode::Strict if self.is_online && script.statements.iter().any(is_vacuum) => {
                RunMode::Plain
            }
            // The recording of a strict write lets `retry_write` send it as a checked one.
            WriteMode::Strict | WriteMode::Checked => RunMode::RecordChecked,
            WriteMode::Script => RunMode::RecordScript,
        };
        let rowid_allocator =
            self.has_final_rowids().then(|| replica.engine.lock().state.get_rowid_allocator());
        RunOptions {
            rowid_allocator,
            is_strict: self.mode == WriteMode::Strict,
            create_read_token: true,
            ..mode.into()
        }
    }

    /// Returns whether the replica allocates its rowids. Only an online `strict` write keeps SQLite's rule.
    fn has_final_rowids(&self) -> bool {
        self.mode != WriteMode::Strict || !self.is_online
    }

    pub fn create_submission(&self) -> Submission {
        Submission {
            is_online: self.is_online,
            requires_earlier_writes: self.options.requires_earlier_writes,
            is_background: self.options.is_background,
            hides_retry: self.options.hides_retry,
            connection_id: self.connection_id,
            ticket: self.ticket.clone(),
            start_statistics: self.start_statistics,
            seen_move_count: self.seen_move_count,
            ..Submission::default()
        }
    }
}

impl Replica {
    /// Runs `script` on the device as far as its mode requires, and puts it in the outbox. The
    /// caller holds the writer guard.
    pub(super) fn run_attempt(&self, script: &Script, attempt: &Attempt) -> Result<PendingWrite> {
        let (replica, script) = self.extract_settings(script)?;
        replica.run_statements(&script, attempt)
    }

    fn run_statements(&self, script: &Script, attempt: &Attempt) -> Result<PendingWrite> {
        let engine = &self.engine;
        if !script.statements.iter().any(|statement| may_write(&statement.sql)) {
            let query = self.query_script(script, ReadOptions::default())?;
            let lsn = query.view.snapshot.id.lsn;
            return Ok(self.finish_read(lsn, query.rows, Some(query.read_token), attempt));
        }
        self.settings.check_writable()?;
        if attempt.mode != WriteMode::Strict {
            self.check_portable(&script.statements, attempt.is_online)?;
            self.check_portable_reads(attempt.options.based_on.as_ref(), attempt.is_online)?;
        }
        if attempt.options.hides_retry {
            engine.lock().hidden_attempt_ids.insert_id(attempt.reference.id, ());
        }
        let digest = script.compute_digest();
        if let Some(pending) = self.answer_repetition(attempt, digest)? {
            return Ok(pending);
        }
        if attempt.is_online && attempt.mode == WriteMode::Script {
            // Without an LSN, a resend after its outcome record has expired would apply again.
            engine.ensure_snapshot(&[])?;
        }
        let identity = engine.lock().state.get_identity();
        engine.lock().state.track_failures(true);
        let (original, mut script) = (script, self.prepare_script(script, attempt));
        if attempt.allows_no_change {
            let based_on = script.based_on.take();
            script.clear_expectations();
            script.based_on = based_on;
            script.statements.iter_mut().for_each(|each| each.optional |= each.bind.is_empty());
        }
        let script = Arc::new(script);
        let error = match self.run_locally(&script, attempt) {
            Ok(Some((session, execution))) => {
                return self
                    .submit_execution(session, execution, script, digest, attempt)
                    .or_else(|error| self.find_earlier_success(attempt, digest, error));
            }
            Ok(None) => None,
            // A sync for this attempt may have stored a pending successor.
            Err(error)
                if error.kind == ErrorKind::Conflict
                    && script.based_on.is_some()
                    && self.prepare_script(original, attempt).based_on != script.based_on =>
            {
                return self.run_statements(original, attempt);
            }
            Err(error) => Some(error),
        };
        let has_snapshot = engine.lock().state.get_snapshot().is_some();
        match (error, attempt.mode) {
            (None, _) => {}
            // The server runs it on its own snapshot, where the guards may hold.
            (Some(error), WriteMode::Script)
                if matches!(error.kind, ErrorKind::NotResident | ErrorKind::Conflict) => {}
            (Some(error), WriteMode::Checked)
                if error.kind == ErrorKind::NotResident && has_snapshot => {}
            (Some(error), WriteMode::Checked)
                if engine.may_have_stale_token(&script, u64::MAX, &error) => {}
            (Some(error), _) => return self.find_earlier_success(attempt, digest, error),
        }
        let mut entry = OutboxEntry::new(attempt.reference, digest, attempt.mode);
        let mut script = Arc::unwrap_or_clone(script);
        entry.accesses = self.list_accesses(&script);
        match self.add_seen_expectations(&mut script, &entry.accesses, attempt) {
            Ok(is_recorded) => entry.is_recorded |= is_recorded,
            Err(error) => return self.find_earlier_success(attempt, digest, error),
        }
        script.user_version = script.user_version.or_else(|| self.read_resident_user_version());
        if attempt.mode == WriteMode::Checked {
            engine.lock().state.add_numbered_rows(&mut script.basis, u64::MAX);
        }
        let mut script = Arc::new(script);
        self.set_seen_row_basis(&mut script, &entry.accesses, None, attempt);
        entry.set_script(script);
        let rows = Rows::create_unknown();
        let pending = engine
            .submit_entry(entry, Submission { identity, rows, ..attempt.create_submission() })
            .or_else(|error| self.find_earlier_success(attempt, digest, error))?;
        if attempt.is_online {
            // The replica does not move until a run has given the successor of the write's token.
            _ = engine.fetch_successor(attempt.reference.id);
        }
        Ok(pending)
    }

    /// Returns the accesses of a write that has not run, if the schema's pages are on the device.
    pub(super) fn list_accesses(&self, script: &Script) -> ScriptAccesses {
        let mut shared = self.engine.lock();
        let confirmed =
            (!shared.state.may_change_schema()).then(|| View::create_confirmed(&mut shared));
        drop(shared);
        let view = confirmed.unwrap_or_else(|| self.engine.open_view());
        match view.and_then(|view| Session::open(&self.engine, view, false)) {
            Ok(mut session) => session.list_accesses(script),
            Err(_) if may_change_schema(script) => ScriptAccesses::Unknown,
            Err(_) => ScriptAccesses::AnyRows,
        }
    }

    /// Returns the snapshot's `user_version`, if the database header is on the device.
    pub(super) fn read_resident_user_version(&self) -> Option<i32> {
        const USER_VERSION_OFFSET: usize = 60;
        let mut shared = self.engine.lock();
        let snapshot = shared.state.get_snapshot()?;
        let mut page = vec![0; snapshot.page_size.as_usize()];
        shared.state.get_cache().read_page(0, snapshot.id.lsn, &mut page).then_some(())?;
        Some(i32::from_be_bytes(*page[USER_VERSION_OFFSET..].first_chunk()?))
    }

    /// Returns `script` with everything that determines its result.
    pub(super) fn prepare_script(&self, script: &Script, attempt: &Attempt) -> Script {
        let mut script = self.pin_script_environment(script);
        if let Some(definitions) = &self.settings.definitions {
            script.replaced_builtins = definitions.format_builtin_names();
        }
        if !attempt.has_final_rowids() {
            script.rowids = RowidSource::Native;
        }
        if let Some(read_token) = attempt.options.based_on.clone() {
            script.based_on.get_or_insert_default().merge(read_token);
        }
        script.based_on = script.based_on.map(|it| self.engine.rebase_token(it, attempt.is_online));
        capture_time_zone(&mut script);
        script
    }

    /// Returns `None` if the write is to be queued without a local run.
    fn run_locally(
        &self,
        script: &Arc<Script>,
        attempt: &Attempt,
    ) -> Result<Option<(Session, Execution)>> {
        if attempt.mode == WriteMode::Script && attempt.is_online {
            return Ok(self.run_before_sending(script, attempt));
        }
        if attempt.may_overtake
            && let Some(view) = self.open_overtaking_view(script)?
        {
            let mut session = self.open_write_session(view, attempt, true)?;
            let execution = self.run_with_free_rowids(&mut session, script, attempt)?;
            return Ok(Some((session, execution)));
        }
        self.prepare_snapshot(Some(script), attempt)?;
        // The server can record a checked write in the exchange that commits it, which saves the
        // round trip of a miss.
        let may_fetch = attempt.is_online
            && (attempt.mode == WriteMode::Strict
                || self.engine.lock().state.collect_prelude(None).is_none());
        let mut view = self.engine.open_view()?;
        for _ in 0..MAX_BASE_SYNC_COUNT {
            if !attempt.is_online || attempt.mode != WriteMode::Strict || view.base.is_some() {
                break;
            }
            // The replica has moved past the base of a queued strict write, or another thread has
            // retried a refused write since the last sync. A sync decides either.
            drop(view);
            let last_sequence = self.engine.lock().state.get_next_sequence() - 1;
            self.sync_before_write(&[])?;
            self.engine.check_writes_are_decided(last_sequence)?;
            view = self.engine.open_view()?;
        }
        let mut session = self.open_write_session(view, attempt, may_fetch)?;
        let execution = self.run_with_free_rowids(&mut session, script, attempt)?;
        if attempt.is_online && session.get_omission() >= Omission::Checks {
            attempt.unchecked_run.set(Some((session.get_view().clone(), script.clone())));
        }
        Ok(Some((session, execution)))
    }

    /// Runs a write for the first time. Nobody has seen its rowids, so it gets others if one is taken.
    pub(super) fn run_with_free_rowids(
        &self,
        session: &mut Session,
        script: &Arc<Script>,
        attempt: &Attempt,
    ) -> Result<Execution> {
        let mut remaining_run_count = MAX_RUN_COUNT;
        loop {
            remaining_run_count -= 1;
            match session.run_script(script, attempt.get_run_options(self, script)) {
                Err(error) if self.handle_taken_rowid(&error) && remaining_run_count > 0 => {}
                result => return result,
            }
        }
    }

    /// Returns whether `error` of a local run says that a rowid is taken. Another copy of the
    /// replica then uses its slot, so the replica gives that up.
    pub(super) fn handle_taken_rowid(&self, error: &Error) -> bool {
        let is_taken =
            error.conflict.as_ref().is_some_and(|it| it.kind == ConflictKind::RowidTaken);
        if is_taken {
            self.engine.lock().state.release_rowid_slot();
        }
        is_taken
    }

    pub(super) fn open_write_session(
        &self,
        view: View,
        attempt: &Attempt,
        may_fetch: bool,
    ) -> Result<Session> {
        if attempt.mode == WriteMode::Strict {
            // The reply to a strict write must bring the snapshot that the next one is built on.
            self.engine.lock().record_read();
            return self.open_session(view, may_fetch);
        }
        let mut session = Session::open(&self.engine, view, may_fetch)?;
        session.hide_pragmas(&self.settings);
        session.allow_partial_writes();
        session.get_connection().get_partial_state().searches_duplicates =
            !attempt.is_online && !may_fetch;
        Ok(session)
    }

    /// Brings the replica to the snapshot that the write should be built on.
    pub(super) fn prepare_snapshot(
        &self,
        script: Option<&Script>,
        attempt: &Attempt,
    ) -> Result<()> {
        if attempt.is_online {
            self.ensure_snapshot_for(script)?;
            match attempt.mode {
                WriteMode::Strict => self.engine.prepare_strict_base()?,
                _ => self.engine.wait_for_arriving_sync(),
            }
        }
        Ok(())
    }

    /// A repetition of a committed write can fail on the device, for example on a unique key.
    pub(super) fn find_earlier_success(
        &self,
        attempt: &Attempt,
        digest: Digest,
        error: Error,
    ) -> Result<PendingWrite> {
        let may_be_repetition = attempt.reference.is_supplied
            && attempt.is_online
            && (is_terminal_error(&error)
                || matches!(error.kind, ErrorKind::Blocked | ErrorKind::StaleSnapshot));
        if may_be_repetition && let Some(pending) = self.fetch_earlier_success(attempt, digest)? {
            return Ok(pending);
        }
        // The conflict has ended that check, so a repetition of the id would pass.
        if attempt.reference.is_supplied && attempt.has_seen_view_conflict.get() {
            self.engine.update(|it| it.state.store_local_conflict(attempt.reference, digest))?;
        }
        Err(error)
    }

    /// Returns the handle of the earlier call that `attempt` repeats, if the replica knows of one.
    /// Reads would show a second entry for it on a snapshot that already includes it.
    pub(super) fn answer_repetition(
        &self,
        attempt: &Attempt,
        digest: Digest,
    ) -> Result<Option<PendingWrite>> {
        let id = attempt.reference.id;
        let pending = self.engine.find_repeated_write(id, digest, attempt.is_online)?;
        if pending.is_some() || self.engine.lock().state.find_recent_outcome(id, digest).is_none() {
            return Ok(pending);
        }
        self.fetch_earlier_success(attempt, digest)
    }

    /// Returns the success that the servers have recorded for the supplied id of `attempt`.
    fn fetch_earlier_success(
        &self,
        attempt: &Attempt,
        digest: Digest,
    ) -> Result<Option<PendingWrite>> {
        let Some(id) = attempt.options.transaction_id else { return Ok(None) };
        let Some((recorded_id, Outcome::Committed { .. } | Outcome::Unchanged { .. })) =
            self.find_latest_attempt(id)?
        else {
            return Ok(None);
        };
        // Only a write makes the server compare digests. It answers this one from its record.
        let reference = WriteRef { id: recorded_id, ..attempt.reference };
        let body = WriteBody::Script(Box::default());
        let writes = vec![Write { reference, digest, after: None, requires: Vec::new(), body }];
        let operation = Operation::Exchange(Exchange { writes, ..Exchange::default() });
        let (status, lsn, rows) = match self.engine.collect_reply(&operation, false)?.pop() {
            Some(Frame::Outcome { outcome: Outcome::Committed { snapshot, rows }, .. }) => {
                (WriteStatus::Committed(snapshot), snapshot.lsn, rows)
            }
            Some(Frame::Outcome { outcome: Outcome::Unchanged { lsn, rows }, .. }) => {
                (WriteStatus::Unchanged, lsn, rows)
            }
            Some(
                Frame::Outcome { outcome: Outcome::Refused(error), .. }
                | Frame::Undecided { error, .. },
            ) => return Err(error.with_transaction_id(id)),
            _ => return Ok(None),
        };
        // No entry stands for this write, so only the snapshot can show it to a read.
        if self.engine.lock().state.get_lsn() < Some(lsn) {
            let result = self.engine.sync(&[], None, &mut Retry::new(&self.engine));
            result.map_err(|error| error.with_unknown_outcome(id))?;
        }
        // Release 0.2.0 recorded no rows for pages.
        let rows = if rows == Rows::default() {
            Rows::create_unknown()
        } else {
            Rows { effects: None, ..rows }
        };
        let queued = WriteResult::create_queued(id, Some(lsn), attempt.start_statistics);
        Ok(Some(PendingWrite::create_finished(
            &self.engine,
            WriteResult { status, rows, ..queued },
        )))
    }

    fn finish_read(
        &self,
        lsn: lazypage_core::Lsn,
        rows: Rows,
        read_token: Option<ReadToken>,
        attempt: &Attempt,
    ) -> PendingWrite {
        let result = WriteResult::create_read(lsn, rows, read_token, attempt.start_statistics);
        PendingWrite::create_finished(&self.engine, result)
    }

    /// Puts the transaction that has just run on `session` in the outbox.
    pub(super) fn submit_execution(
        &self,
        mut session: Session,
        mut execution: Execution,
        script: Arc<Script>,
        digest: Digest,
        attempt: &Attempt,
    ) -> Result<PendingWrite> {
        let is_strict = attempt.mode == WriteMode::Strict;
        let (lsn, mut rows) =
            (session.get_view().snapshot.id.lsn, std::mem::take(&mut execution.rows));
        rows.effects = None;
        if is_strict || !execution.is_write {
            session.add_to_working_set(&script, execution.is_write);
        }
        if !execution.is_write {
            execution.read_token.iter_mut().for_each(|token| session.complete_token(token));
            return Ok(self.finish_read(lsn, rows, execution.read_token, attempt));
        }
        if !is_strict && attempt.ticket.is_none() {
            check_server_limits(&script, &execution)?;
        }
        // The rows of a script that is sent at once come from the server.
        if attempt.is_online && !is_strict {
            rows = Rows { sequential_rowids: rows.sequential_rowids, ..Rows::create_unknown() };
        }
        let mut entry = OutboxEntry::new(attempt.reference, digest, attempt.mode);
        if is_strict {
            entry.pages = Some(Arc::new(session.build_page_write(&execution, &script)?));
            if attempt.is_default_mode {
                entry.mark_strict_by_default();
            }
        }
        let mut recorded = execution.script.take();
        let is_exact = session.get_omission() < Omission::Writes;
        if let Some(script) = recorded.as_mut().filter(|_| !is_exact) {
            limit_expectations(
                script,
                &session.get_connection().get_partial_state().skipped_tables,
            );
        }
        // A sync has preceded the run.
        if let Some(script) = &mut recorded
            && attempt.reference.created_lsn != Some(lsn)
        {
            script.basis.get_or_insert_default().view = ViewLsn::At(lsn);
        }
        if let Some(script) = recorded.as_mut().filter(|_| attempt.mode != WriteMode::Script) {
            session.get_view().add_numbered_rows(&self.engine, &mut script.basis);
        }
        entry.is_recorded = recorded.as_ref().is_some_and(|script| match attempt.mode {
            // Only its pages may be sent, also by a retry or a resolution.
            WriteMode::Strict => !self.may_use_replaced_builtin(script),
            WriteMode::Checked => script.is_recorded(),
            WriteMode::Script => true,
        });
        // A strict transaction that has outgrown its recording is kept as pages alone.
        let keeps_script = recorded.is_some() || script.statements.iter().any(is_vacuum);
        let script = recorded.map_or(script, Arc::new);
        let shown_rows = session.take_shown_rows(&script, &mut execution);
        // A failure to extend the view must not fail the write. The next read replays it.
        let mut is_applied =
            (!is_strict || script.based_on.is_some() || attempt.final_read_token.is_some())
                && session.apply_changes(execution.changes.as_ref()).is_ok();
        let has_read_token = script.based_on.is_some();
        let token = script.based_on.as_ref().filter(|_| is_applied);
        session.get_reader().may_fetch = false;
        let successor_token = token.and_then(|token| session.repeat_queries(token).ok());
        let final_read_token = (attempt.final_read_token.filter(|_| is_applied && keeps_script))
            .and_then(|output| Some((output, session.create_query_token(&script).ok()?)));
        if keeps_script {
            entry.add_shown_rows(&script, shown_rows);
            entry.accesses = session.list_accesses(&script);
            let view = session.get_view();
            let seen = self.check_against_seen_view(&script, &entry.accesses, view, attempt)?;
            entry.is_recorded |= seen.is_some();
            is_applied &= seen.is_none();
            let mut script = seen.map_or(script, Arc::new);
            self.set_seen_row_basis(&mut script, &entry.accesses, Some(view), attempt);
            entry.set_script(script);
        }
        let submission = Submission {
            base_lsn: Some(lsn),
            identity: session.get_view().identity,
            has_read_token,
            successor_token,
            rows,
            ..attempt.create_submission()
        };
        let pending = self.engine.submit_entry(entry, submission)?;
        if is_applied && (!is_strict || final_read_token.is_some()) {
            let (shared, view) = (self.engine.lock(), &mut session.get_reader().view);
            let next = shared.state.iterate_live_entries_after(view.progress.last_sequence).next();
            if let Some(entry) = next.filter(|entry| entry.get_id() == attempt.reference.id) {
                view.progress.add_entry(entry, true);
                drop(shared);
                if let Some((output, mut token)) = final_read_token {
                    session.complete_token(&mut token);
                    output.set(Some(token));
                }
                if !is_strict {
                    session.cache_view();
                }
            }
        }
        Ok(pending)
    }
}

fn is_vacuum(statement: &Statement) -> bool {
    find_verb(&statement.sql) == Verb::Vacuum
}

impl View {
    /// Adds to `basis` the rows of own writes that the view shows with their committed numbers.
    pub(super) fn add_numbered_rows(&self, engine: &Engine, basis: &mut Option<Box<RowBasis>>) {
        if self.progress.has_assumed_outcome {
            let state = &engine.lock().state;
            if self.is_current(state) {
                state.add_numbered_rows(basis, self.progress.last_sequence + 1);
            }
        }
    }
}

impl Session {
    pub(super) fn list_accesses(&mut self, script: &Script) -> ScriptAccesses {
        if may_change_schema(script) {
            return ScriptAccesses::Unknown;
        }
        self.get_connection().list_accesses(script).unwrap_or(ScriptAccesses::AnyRows)
    }
}
