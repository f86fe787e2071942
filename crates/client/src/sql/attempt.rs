//! One attempt at a SQL write: its run on the device, and the outbox entry that results.

use std::sync::Arc;

use lazypage_core::{
    Digest, Error, ErrorKind, Outcome, Result,
    script::Script,
    wire::{Exchange, Frame, Operation, Write, WriteBody, WriteRef},
};
use lazypage_replica::{OutboxEntry, WriteMode};
use lazypage_script::{
    Execution, RunMode, RunOptions, Verb, find_verb, is_terminal_error, may_write,
};

use super::{
    ReadOptions,
    replay::{RowidCheck, SentRowids},
    session::{Session, copy_changes},
};
use crate::{
    PendingWrite, Replica, Statistics, WriteOptions, WriteResult, WriteStatus, engine::Ticket,
    pending_write::Submission,
};

/// Everything about one attempt but its SQL.
pub(super) struct Attempt<'a> {
    pub options: &'a WriteOptions,
    pub mode: WriteMode,
    pub is_online: bool,
    pub reference: WriteRef,
    pub ticket: Option<Ticket>,
    /// Lifts the guard of `script` mode against an UPDATE or DELETE of no row.
    pub allows_no_change: bool,
    pub start_statistics: Statistics,
}

impl<'a> Attempt<'a> {
    pub fn new(replica: &Replica, options: &'a WriteOptions, may_send: bool) -> Self {
        let is_online = may_send && !replica.engine.lock().is_offline;
        let default_mode =
            if is_online { replica.get_default_write_mode() } else { WriteMode::Checked };
        Self {
            options,
            mode: options.mode.unwrap_or(default_mode),
            is_online,
            reference: replica.engine.create_reference(options),
            ticket: None,
            allows_no_change: false,
            start_statistics: replica.engine.get_statistics(),
        }
    }

    pub fn get_run_options(&self, script: &Script) -> RunOptions {
        let has_vacuum = || script.statements.iter().any(|it| find_verb(&it.sql) == Verb::Vacuum);
        let mode = match self.mode {
            WriteMode::Strict if self.is_online && has_vacuum() => RunMode::Plain,
            // The recording of a strict write has the rowids that reads may show before it commits,
            // and lets `retry_write` send it as a checked one.
            WriteMode::Strict | WriteMode::Checked => RunMode::RecordChecked,
            WriteMode::Script => RunMode::RecordScript,
        };
        RunOptions { mode, create_read_token: true, ..RunOptions::default() }
    }

    fn create_submission(&self) -> Submission {
        Submission {
            is_online: self.is_online,
            requires_earlier_writes: self.options.requires_earlier_writes,
            ticket: self.ticket.clone(),
            start_statistics: self.start_statistics,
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
            self.settings.check_portable(&script.statements)?;
        }
        let digest = script.compute_digest();
        if let Some(pending) = engine.find_repeated_write(attempt.reference.id, digest)? {
            return Ok(pending);
        }
        if attempt.is_online && attempt.mode == WriteMode::Script {
            // Without an LSN, a resend after its outcome record has expired would apply again.
            engine.ensure_snapshot(&[])?;
        }
        let mut script = self.prepare_script(script, attempt.options);
        if attempt.allows_no_change {
            let based_on = script.based_on.take();
            script.clear_expectations();
            script.based_on = based_on;
            script.statements.iter_mut().for_each(|each| each.optional |= each.bind.is_empty());
        }
        let script = Arc::new(script);
        let error = match self.run_locally(&script, attempt) {
            Ok(Some((session, execution))) => {
                return self.submit_execution(session, execution, script, digest, attempt);
            }
            Ok(None) => None,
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
            (Some(error), _) => return self.find_earlier_success(attempt, digest, error),
        }
        let mut entry = OutboxEntry::new(attempt.reference, digest, attempt.mode);
        let mut script = Arc::unwrap_or_clone(script);
        script.user_version = script.user_version.or_else(|| self.read_resident_user_version());
        entry.script = Some(Arc::new(script));
        engine.submit_entry(entry, attempt.create_submission())
    }

    /// Returns the snapshot's `user_version`, if the database header is on the device.
    fn read_resident_user_version(&self) -> Option<i32> {
        const USER_VERSION_OFFSET: usize = 60;
        let mut shared = self.engine.lock();
        let snapshot = shared.state.get_snapshot()?;
        let mut page = vec![0; snapshot.page_size.as_usize()];
        shared.state.get_cache().read_page(0, snapshot.id.lsn, &mut page).then_some(())?;
        Some(i32::from_be_bytes(*page[USER_VERSION_OFFSET..].first_chunk()?))
    }

    pub(super) fn prepare_script(&self, script: &Script, options: &WriteOptions) -> Script {
        let mut script = self.pin_script_environment(script);
        if let Some(read_token) = options.based_on.clone() {
            script.based_on.get_or_insert_default().merge(read_token);
        }
        script
    }

    /// Returns `None` if the write is to be queued without a local run.
    fn run_locally(
        &self,
        script: &Arc<Script>,
        attempt: &Attempt,
    ) -> Result<Option<(Session, Execution)>> {
        let may_fetch = attempt.is_online && attempt.mode != WriteMode::Script;
        if attempt.mode == WriteMode::Script
            && attempt.is_online
            && !self.engine.lock().state.has_pinned_rowids()
        {
            return Ok(None);
        }
        self.prepare_snapshot(Some(script), attempt, may_fetch)?;
        // The server can record a checked write in the exchange that commits it, which saves the
        // round trip of a miss.
        let is_recordable = attempt.mode == WriteMode::Checked
            && self.engine.lock().state.collect_prelude(None).is_some();
        let mut session =
            Session::open_with_writes(&self.engine, may_fetch && !is_recordable, &[])?;
        if attempt.mode == WriteMode::Strict {
            session = session.add_definitions(self)?;
        }
        let lacks_write =
            session.get_reader().view.needs_pages && attempt.mode != WriteMode::Strict;
        let result =
            (!lacks_write).then(|| session.run_script(script, attempt.get_run_options(script)));
        let is_miss =
            |result: &Result<_>| result.as_ref().is_err_and(|e| e.kind == ErrorKind::NotResident);
        if attempt.mode == WriteMode::Checked && result.as_ref().is_none_or(is_miss) {
            session.learn_script(script, true);
        }
        Ok(result.transpose()?.map(|execution| (session, execution)))
    }

    /// Brings the replica to the snapshot that the write should be built on.
    pub(super) fn prepare_snapshot(
        &self,
        script: Option<&Script>,
        attempt: &Attempt,
        may_fetch: bool,
    ) -> Result<()> {
        if may_fetch {
            self.ensure_snapshot_for(script)?;
            match attempt.mode {
                WriteMode::Strict => self.engine.prepare_strict_base()?,
                _ => self.engine.wait_for_arriving_sync(),
            }
        }
        Ok(())
    }

    /// A repetition of a committed write can fail on the device, for example on a unique key.
    fn find_earlier_success(
        &self,
        attempt: &Attempt,
        digest: Digest,
        error: Error,
    ) -> Result<PendingWrite> {
        let id = attempt.options.transaction_id;
        let Some(id) = id.filter(|_| attempt.is_online && is_terminal_error(&error)) else {
            return Err(error);
        };
        let Some((recorded_id, Outcome::Committed { .. } | Outcome::Unchanged { .. })) =
            self.find_latest_attempt(id)?
        else {
            return Err(error);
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
            _ => return Err(error),
        };
        let queued = WriteResult::create_queued(id, Some(lsn), attempt.start_statistics);
        Ok(PendingWrite::create_finished(&self.engine, WriteResult { status, rows, ..queued }))
    }

    fn finish_read(
        &self,
        lsn: lazypage_core::Lsn,
        rows: crate::Rows,
        read_token: Option<crate::ReadToken>,
        attempt: &Attempt,
    ) -> PendingWrite {
        let result = WriteResult {
            status: WriteStatus::Read,
            lsn,
            rows,
            transaction_id: None,
            read_token,
            attempt_count: 1,
            statistics: attempt.start_statistics,
        };
        PendingWrite::create_finished(&self.engine, result)
    }

    /// Puts the transaction that has just run on `session` in the outbox.
    pub(super) fn submit_execution(
        &self,
        mut session: Session,
        execution: Execution,
        script: Arc<Script>,
        digest: Digest,
        attempt: &Attempt,
    ) -> Result<PendingWrite> {
        let Execution { mut rows, is_write, changes, observed_rowids, .. } = execution;
        // The rows of a script that is sent at once come from the server.
        let are_rows_shown = !is_write || !attempt.is_online || attempt.mode == WriteMode::Strict;
        if are_rows_shown
            && !matches!(session.pin_rowids(&observed_rowids, SentRowids::Pin)?, RowidCheck::Passed)
            // A strict write commits only with the rowids that it was built on.
            && !(is_write && attempt.mode == WriteMode::Strict)
        {
            rows.rows.clear();
        }
        if attempt.mode != WriteMode::Script {
            session.learn_script(&script, is_write);
        }
        let reader = session.get_reader();
        if !is_write {
            let lsn = reader.view.snapshot.id.lsn;
            return Ok(self.finish_read(lsn, rows, execution.read_token, attempt));
        }
        if attempt.is_online && attempt.mode != WriteMode::Strict {
            rows = Default::default();
        }
        let seen_ids = reader.view.list_included_ids();
        let mut entry = OutboxEntry::new(attempt.reference, digest, attempt.mode);
        entry.is_recorded = execution.script.is_some();
        let mut recorded = execution.script;
        if let Some(recorded) = recorded.as_mut().filter(|_| are_rows_shown) {
            recorded.pin_rowids(&observed_rowids);
        }
        let script = recorded.map_or(script, Arc::new);
        entry.script = Some(script.clone());
        if attempt.mode == WriteMode::Strict {
            let mut overlay = reader.view.overlay.create_child();
            changes.iter().try_for_each(|changes| copy_changes(changes, &mut overlay))?;
            entry.pages = Some(Arc::new(reader.build_page_write(&overlay)?));
        }
        let submission = Submission { seen_ids, rows, ..attempt.create_submission() };
        let pending = self.engine.submit_entry(entry, submission)?;
        // The write is queued, so a failure to extend the view must not fail the call.
        if attempt.mode != WriteMode::Strict
            && session.include_write(attempt.reference.id, script, changes.as_ref()).is_ok()
        {
            session.cache_view();
        }
        Ok(pending)
    }
}
