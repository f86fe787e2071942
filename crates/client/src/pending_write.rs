//! A write from its submission to the outbox until its outcome, whether it is SQL or raw pages.

use std::sync::Arc;

use lazypage_core::{
    Access, Digest, Error, ErrorKind, Lsn, Outcome, Result, SnapshotId, TransactionId, bail,
    script::{ReadToken, Rows},
    wire::WriteRef,
};
use lazypage_replica::{EntryState, OutboxEntry, Overlay, PageWrite, VolumeIdentity, WriteClaim};

use crate::{
    Statistics, WriteOptions, WriteResult, WriteStatus,
    engine::{Engine, Retry, SeenMoveCount, Ticket, Watcher},
    reader::PageReader,
};

/// A write that is durable in the outbox. Dropping the handle does not cancel it.
#[must_use = "without `wait`, the outcome is reported by a later sync"]
pub struct PendingWrite {
    engine: Arc<Engine>,
    /// The result so far.
    local: WriteResult,
    watcher: Arc<Watcher>,
    /// For a `strict` write: the snapshot whose commit has the rows of `local`, and the LSN of its base.
    own_commit: Option<(SnapshotId, Lsn)>,
    /// Hides a refusal from other calls, until this handle has returned it.
    claim: Option<WriteClaim>,
    /// Whether this handle's call has put the write in the outbox without sending it.
    is_queued_offline: bool,
    /// A refusal that `wait` returns also removes the write.
    is_removed_on_refusal: bool,
}

/// How a new entry enters the outbox.
#[derive(Default)]
pub(crate) struct Submission {
    /// The entry is sent at once, and removed if its caller sees it refused.
    pub is_online: bool,
    pub requires_earlier_writes: bool,
    pub ticket: Option<Ticket>,
    pub is_background: bool,
    /// See [`WriteOptions::hides_retry`].
    pub hides_retry: bool,
    /// The connection that has made the write, or 0.
    pub connection_id: u64,
    /// The snapshot of the view that the write ran on, if it did.
    pub base_lsn: Option<Lsn>,
    /// The history that the write was made on, if the replica had one.
    pub identity: Option<VolumeIdentity>,
    /// What the application had seen before its call. `None` exempts a `strict` write from that check.
    pub seen_move_count: SeenMoveCount,
    /// Whether a read token states the reads that the write is based on.
    pub has_read_token: bool,
    /// The results of the script's `based_on` queries after the write.
    pub successor_token: Option<ReadToken>,
    pub rows: Rows,
    pub start_statistics: Statistics,
}

impl Engine {
    pub(crate) fn create_reference(&self, options: &WriteOptions) -> WriteRef {
        let generate_id = || TransactionId(self.client.platform.generate_random_bytes());
        WriteRef {
            id: options.transaction_id.unwrap_or_else(generate_id),
            created_lsn: self.lock().state.get_lsn(),
            is_supplied: options.transaction_id.is_some(),
        }
    }

    /// Returns the handle of the entry `id`, if the outbox has it with the same `digest`. Unless
    /// `is_online`, so that the servers answer, it also finds a write that has recently left the outbox.
    pub(crate) fn find_repeated_write(
        self: &Arc<Self>,
        id: TransactionId,
        digest: Digest,
        is_online: bool,
    ) -> Result<Option<PendingWrite>> {
        match self.lock().state.find_entry(id) {
            Some(entry) if entry.state == EntryState::Discarding && !entry.is_local_conflict() => {
                bail!(TransactionIdReused, "the write with the id {id} has been discarded");
            }
            Some(entry) if entry.digest != digest => {
                bail!(TransactionIdReused, "the outbox has another write with the id {id}");
            }
            Some(entry) if entry.is_local_conflict() && !is_online => {
                bail!(Conflict, "the device has already refused the write with the id {id}");
            }
            _ => {}
        }
        let pending = PendingWrite::attach(self, id);
        Ok(pending.or_else(|| self.find_recent_write(id, digest).filter(|_| !is_online)))
    }

    fn find_recent_write(
        self: &Arc<Self>,
        id: TransactionId,
        digest: Digest,
    ) -> Option<PendingWrite> {
        let outcome = self.lock().state.find_recent_outcome(id, digest)?;
        let (status, lsn, rows) = match outcome {
            Outcome::Committed { snapshot, rows } => {
                (WriteStatus::Committed(snapshot), snapshot.lsn, rows)
            }
            Outcome::Unchanged { lsn, rows } => (WriteStatus::Unchanged, lsn, rows),
            Outcome::Refused(_) => return None,
        };
        let queued = WriteResult::create_queued(id, Some(lsn), self.get_statistics());
        Some(PendingWrite::create_finished(
            self,
            WriteResult { status, is_forced: rows.is_forced(), rows, ..queued },
        ))
    }

    /// Stores `entry` durably, and sends it if the submission is online.
    pub(crate) fn submit_entry(
        self: &Arc<Self>,
        mut entry: OutboxEntry,
        submission: Submission,
    ) -> Result<PendingWrite> {
        let (id, is_strict) = (entry.get_id(), entry.pages.is_some());
        // Once it is queued, `PermissionDenied` from a server leaves a write undecided.
        let required = if is_strict { Access::Write } else { Access::Submit };
        if let Some(access) = self.client.get_access().filter(|&access| access < required)
            && submission.is_online
        {
            bail!(PermissionDenied, "the token has {access} access; {required} is required");
        }
        entry.requires_earlier_writes = submission.requires_earlier_writes;
        entry.is_background = submission.is_background;
        entry.successor_token = submission.successor_token;
        // The server looks for reused rowids from this LSN on.
        let created_lsn = entry.reference.created_lsn.into_iter().chain(submission.base_lsn).min();
        entry.reference.created_lsn = created_lsn;
        let own_commit =
            entry.derive_own_snapshot().zip(entry.pages.as_ref().map(|it| it.base.lsn));
        if is_strict {
            let mut rows = submission.rows.clone();
            rows.bound_for_storage();
            entry.rows = Some(Arc::new(rows));
        }
        let hides_retry = submission.hides_retry;
        let (watcher, claim, lsn) = self.update(|shared| {
            if submission.identity.is_some_and(|it| Some(it) != shared.state.get_identity()) {
                bail!(VolumeRecreated, "the replica was reset during this transaction");
            }
            if is_strict && !submission.has_read_token {
                shared.check_moves_are_seen(submission.seen_move_count, hides_retry)?;
            }
            let is_requested_rerun = submission.seen_move_count.is_none() && !hides_retry;
            if shared.seen_move_count.is_none() || is_strict && is_requested_rerun {
                shared.mark_moves_seen();
            }
            // Marking it now saves the second fsync before the request. But a move waits for a marked write.
            entry.is_sent = submission.is_online && !shared.may_hold_write(&entry);
            shared.state.enqueue_entry(entry).inspect_err(|error| {
                if error.is_queued {
                    shared.record_offline_write();
                }
            })?;
            let mut writers = std::mem::take(&mut shared.online_writers);
            writers
                .retain(|id, _| shared.state.find_entry(*id).is_some_and(OutboxEntry::is_queued));
            match submission.is_online {
                true => _ = writers.insert(id, submission.connection_id),
                false => shared.record_offline_write(),
            }
            shared.online_writers = writers;
            submission.ticket.into_iter().for_each(|ticket| shared.set_ticket(id, ticket));
            let claim = submission.is_online.then(|| shared.state.claim_write(id));
            Ok::<_, Error>((shared.watch_write(id), claim, shared.state.get_lsn()))
        })?;
        if submission.is_online {
            self.start_uploads();
        }
        let mut local = WriteResult::create_queued(id, lsn, submission.start_statistics);
        local.rows = submission.rows;
        let is_removed_on_refusal = submission.is_online;
        let is_queued_offline = !submission.is_online;
        let pending = PendingWrite::create_finished(self, local);
        Ok(PendingWrite {
            watcher,
            own_commit,
            claim,
            is_queued_offline,
            is_removed_on_refusal,
            ..pending
        })
    }
}

impl PageReader {
    /// Freezes `changes`, which were made on this reader's view.
    pub(crate) fn build_page_write(&self, changes: &Overlay) -> Result<PageWrite> {
        let Some(base) = self.view.base else {
            bail!(Unavailable, "a strict write cannot follow a queued SQL write: sync first");
        };
        PageWrite::build(base, changes, |index, page| {
            index < self.view.overlay.get_page_count()
                && (self.view.overlay.read_page(index, page))
                    .and_then(|is_read| Ok(is_read || self.read_resident(index, page)?))
                    .unwrap_or(false)
        })
    }
}

impl PendingWrite {
    /// Returns a handle for a transaction whose result is already known.
    pub(crate) fn create_finished(engine: &Arc<Engine>, local: WriteResult) -> Self {
        let (engine, watcher) = (engine.clone(), Arc::default());
        Self {
            engine,
            local,
            watcher,
            own_commit: None,
            claim: None,
            is_queued_offline: false,
            is_removed_on_refusal: false,
        }
    }

    pub(crate) fn attach(engine: &Arc<Engine>, id: TransactionId) -> Option<Self> {
        let statistics = engine.get_statistics();
        let mut shared = engine.lock_current();
        let mut local = WriteResult::create_queued(id, shared.state.get_lsn(), statistics);
        let entry = shared.state.find_entry(id)?;
        let rows = entry.rows.as_deref().map_or_else(Rows::create_unknown, Rows::clone);
        local.is_forced = rows.is_forced();
        local.rows = Rows { effects: None, ..rows };
        let watcher = match entry.state.clone() {
            EntryState::Queued | EntryState::Cancelling(_) | EntryState::Discarding => {
                shared.watch_write(id)
            }
            EntryState::Committed { snapshot } => {
                (local.status, local.lsn) = (WriteStatus::Committed(snapshot), snapshot.lsn);
                Arc::default()
            }
            EntryState::Unchanged { lsn } => {
                (local.status, local.lsn) = (WriteStatus::Unchanged, lsn);
                Arc::default()
            }
            state @ (EntryState::Refused { .. } | EntryState::Unknown(_)) => {
                Arc::new(Outcome::Refused(state.describe_failure()?).into())
            }
        };
        Some(Self { watcher, ..Self::create_finished(engine, local) })
    }

    /// Returns the id of the write, or `None` if the transaction only read.
    pub fn get_transaction_id(&self) -> Option<TransactionId> {
        self.local.transaction_id
    }

    /// Returns the result so far, without using the network: a write has the status `Queued`.
    pub fn get_local_result(&self) -> WriteResult {
        let statistics = self.engine.get_statistics().subtract_earlier(self.local.statistics);
        WriteResult { statistics, ..self.local.clone() }
    }

    /// Returns whether [`Self::wait`] would return at once.
    pub fn is_decided(&self) -> bool {
        drop(self.engine.lock_current());
        self.local.status != WriteStatus::Queued || self.watcher.get().is_some()
    }

    /// Uploads the outbox as far as this write, and returns as soon as it is acknowledged.
    ///
    /// An error is the write's outcome only if [`Self::is_decided`]. After any other, such as
    /// `Unavailable` or `PermissionDenied`, the write stays queued, and this can be called again.
    pub fn wait(&self) -> Result<WriteResult> {
        let id = self.local.transaction_id.filter(|_| self.local.status == WriteStatus::Queued);
        let Some(id) = id else { return Ok(self.get_local_result()) };
        let outcome = self.wait_for_outcome(id)?;
        let mut result = self.get_local_result();
        let (rows, is_local_run) = match outcome {
            Outcome::Committed { snapshot, rows } => {
                (result.status, result.lsn) = (WriteStatus::Committed(*snapshot), snapshot.lsn);
                (rows, self.own_commit.is_some_and(|(own, _)| own == *snapshot))
            }
            Outcome::Unchanged { lsn, rows } => {
                (result.status, result.lsn) = (WriteStatus::Unchanged, *lsn);
                (rows, self.own_commit.is_some_and(|(_, base_lsn)| base_lsn == *lsn))
            }
            Outcome::Refused(error) => {
                self.finish_refusal(id, error);
                return Err(error.clone());
            }
        };
        result.is_forced = rows.is_forced();
        if !is_local_run {
            result.rows = Rows { effects: None, ..rows.clone() };
        }
        Ok(result)
    }

    /// Like [`Self::wait`], but a refusal that it returns also removes the write from the outbox,
    /// as for a write that was made online.
    pub fn wait_and_remove_if_refused(&mut self) -> Result<WriteResult> {
        self.claim_refusal();
        self.is_removed_on_refusal = true;
        let result = self.wait_as_latest_attempt();
        self.claim = None;
        result
    }

    /// Like [`Self::wait_and_remove_if_refused`], but a refused write stays in the outbox and does not
    /// count as reported. No other call lists or retries it while this handle exists.
    pub fn wait_and_keep_refusal(&mut self) -> Result<WriteResult> {
        self.claim_refusal();
        self.follow_retries()?;
        match self.watcher.get() {
            Some(Outcome::Refused(error)) => Err(error.clone()),
            _ => self.wait(),
        }
    }

    fn claim_refusal(&mut self) {
        self.claim = self.local.transaction_id.map(|id| self.engine.lock().state.claim_write(id));
    }

    /// Returns the handle for the application, which need not wait for it.
    pub(crate) fn release_claim(self) -> Self {
        if let Some(id) = self.local.transaction_id {
            self.engine.lock().online_writers.remove(&id);
        }
        Self { claim: None, ..self }
    }

    /// Like [`Self::wait`], for a handle that the application does not have.
    pub(crate) fn wait_as_latest_attempt(&mut self) -> Result<WriteResult> {
        if self.is_removed_on_refusal {
            self.follow_retries()?;
        }
        self.wait()
    }

    /// Waits for the outcome. A refusal that belongs to an earlier write with the same supplied id is
    /// passed over, under the derived id.
    fn follow_retries(&mut self) -> Result<()> {
        while let Some(id) = self.local.transaction_id
            && self.local.status == WriteStatus::Queued
            && matches!(self.wait_for_outcome(id)?, Outcome::Refused(_))
        {
            // Watching before the lock is released ensures that the outcome is not missed.
            let retry = self.engine.update(|shared| {
                drop(self.claim.take());
                let retry_id = shared.state.retry_if_refusal_is_obsolete(id);
                self.claim = Some(shared.state.claim_write(retry_id.unwrap_or(id)));
                Some((retry_id, shared.watch_write(retry_id?)))
            });
            let Some(retry) = retry else { break };
            (self.local.transaction_id, self.watcher) = retry;
        }
        Ok(())
    }

    /// Waits if the replica is online, and otherwise leaves the write queued.
    ///
    /// Another thread may decide a write that was queued offline at once. Its refusal stays in the
    /// outbox, where a resolution can still apply it, so this call must not return it.
    pub(crate) fn wait_if_online(mut self, is_online: bool) -> Result<WriteResult> {
        if !self.is_queued_offline && (is_online || self.is_decided()) {
            self.wait_as_latest_attempt()
        } else {
            Ok(self.get_local_result())
        }
    }

    fn wait_for_outcome(&self, id: TransactionId) -> Result<&Outcome> {
        let mut retry = Retry::new(&self.engine);
        self.engine.upload_until(&mut retry, None, |_| self.watcher.get()).map_err(|mut error| {
            error.message += "; the write stays queued";
            error.with_queued_write(id)
        })
    }

    /// Removes the write, or marks it as reported, since its error is about to be returned.
    fn finish_refusal(&self, id: TransactionId, error: &Error) {
        self.engine.update(|shared| {
            use ErrorKind::{Blocked, Conflict, StaleSnapshot};
            if matches!(error.kind, Blocked | Conflict | StaleSnapshot)
                && !shared.hidden_attempt_ids.contains_id(&id)
            {
                shared.seen_move_count.take_if(|_| error.kind == StaleSnapshot);
                shared.mark_reads_outdated();
            }
            let state = shared.state.find_entry(id).map(|entry| &entry.state);
            if self.is_removed_on_refusal && matches!(state, Some(EntryState::Refused { .. })) {
                shared.state.forget_refused_entry(id);
            } else {
                shared.state.mark_failures_reported(|other| other == id);
            }
        });
    }
}
