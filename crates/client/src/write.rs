//! The options, handle and result of a write, whether it is SQL or raw pages.

use std::sync::{Arc, atomic::AtomicU32};

use lazypage_core::{
    Digest, ErrorKind, Lsn, Outcome, Result, SnapshotId, TransactionId, bail,
    script::{ReadToken, Rows},
    wire::WriteRef,
};
use lazypage_replica::{EntryState, OutboxEntry, Overlay, PageWrite, WriteMode};

use crate::{
    Statistics,
    engine::{Engine, Retry, Ticket, Watcher},
    reader::PageReader,
};

/// Settings of one write. The defaults never overwrite data that the device has not seen.
#[derive(Clone, Debug, Default)]
pub struct WriteOptions {
    /// By default `Strict`, or `Checked` for a write that is queued.
    pub mode: Option<WriteMode>,
    /// The reads that the write is based on. It gets `Conflict` if their results have changed.
    pub based_on: Option<ReadToken>,
    /// Makes the write idempotent: a repetition returns the first outcome. By default random.
    pub transaction_id: Option<TransactionId>,
    /// Runs the write on newer snapshots until it commits; `based_on` is still checked. A `Strict`
    /// write queues for a reservation, and a `Checked` one runs on the server's latest snapshot.
    /// Only `execute` and `execute_script` retry.
    pub retry: bool,
    /// Delays all other writers from before the write starts until it commits, for a long
    /// migration. Only `execute` and `execute_script` reserve.
    pub reserve: bool,
    /// Makes the write depend on all earlier ones in the outbox, not only on those whose rows it
    /// uses: it is blocked if any of them is refused.
    pub requires_earlier_writes: bool,
}

impl WriteOptions {
    /// Returns the default options for an edit of what a read returned.
    pub fn based_on(read_token: ReadToken) -> Self {
        Self { based_on: Some(read_token), ..Self::default() }
    }

    /// Sets [`Self::mode`].
    pub fn with_mode(self, mode: WriteMode) -> Self {
        Self { mode: Some(mode), ..self }
    }
}

/// How far a transaction has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteStatus {
    /// No statement could write, so nothing was sent.
    Read,
    /// The write is durable on the device, which is offline.
    Queued,
    /// The write is durable on the servers, and made this snapshot.
    Committed(SnapshotId),
    /// The write succeeded on the servers and changed nothing.
    Unchanged,
}

/// The result of a transaction that did not fail.
#[derive(Clone, Debug)]
pub struct WriteResult {
    /// How far it has come.
    pub status: WriteStatus,
    /// The snapshot that it made, or else the one that it ran on.
    pub lsn: Lsn,
    /// The rows of the last statement. For a queued write they are provisional, or empty.
    pub rows: Rows,
    /// Set unless the status is `Read`.
    pub transaction_id: Option<TransactionId>,
    /// Set if the status is `Read`.
    pub read_token: Option<ReadToken>,
    /// 1, unless [`WriteOptions::retry`] ran it again.
    pub attempt_count: u32,
    /// The network use.
    pub statistics: Statistics,
}

/// A write that is durable in the outbox. Dropping the handle does not cancel it.
#[must_use = "without `wait`, the outcome is reported by a later sync"]
pub struct PendingWrite {
    engine: Arc<Engine>,
    /// The result so far.
    local: WriteResult,
    pub(crate) watcher: Arc<Watcher>,
    /// The server returns no rows for pages.
    is_strict: bool,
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
    /// The entries that the write was built on.
    pub seen_ids: Vec<TransactionId>,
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

    /// Returns the handle of the entry `id`, if the outbox has it with the same `digest`.
    pub(crate) fn find_repeated_write(
        self: &Arc<Self>,
        id: TransactionId,
        digest: Digest,
    ) -> Result<Option<PendingWrite>> {
        if self.lock().state.find_entry(id).is_some_and(|entry| entry.digest != digest) {
            bail!(TransactionIdReused, "the outbox has another write with the id {id}");
        }
        Ok(PendingWrite::attach(self, id))
    }

    /// Stores `entry` durably, and sends it if the submission is online.
    pub(crate) fn submit_entry(
        self: &Arc<Self>,
        mut entry: OutboxEntry,
        submission: Submission,
    ) -> Result<PendingWrite> {
        let (id, is_strict) = (entry.get_id(), entry.pages.is_some());
        // Marking it now saves the second fsync before the request.
        entry.is_sent = submission.is_online;
        let (watcher, lsn) = self.update(|shared| {
            let requires_all = submission.requires_earlier_writes;
            shared.state.enqueue_entry(entry, &submission.seen_ids, requires_all)?;
            let send_count = Some(AtomicU32::new(0));
            let watcher = Watcher { ticket: submission.ticket, send_count, ..Watcher::default() };
            Ok::<_, lazypage_core::Error>((shared.watch_write(id, watcher), shared.state.get_lsn()))
        })?;
        if submission.is_online {
            self.start_uploads();
        }
        let mut local = WriteResult::create_queued(id, lsn, submission.start_statistics);
        local.rows = submission.rows;
        let is_removed_on_refusal = submission.is_online;
        Ok(PendingWrite { engine: self.clone(), local, watcher, is_strict, is_removed_on_refusal })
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

impl WriteResult {
    pub(crate) fn create_queued(
        id: TransactionId,
        lsn: Option<Lsn>,
        statistics: Statistics,
    ) -> Self {
        Self {
            status: WriteStatus::Queued,
            lsn: lsn.unwrap_or(0),
            rows: Rows::default(),
            transaction_id: Some(id),
            read_token: None,
            attempt_count: 1,
            statistics,
        }
    }
}

impl PendingWrite {
    /// Returns a handle for a transaction whose result is already known.
    pub(crate) fn create_finished(engine: &Arc<Engine>, local: WriteResult) -> Self {
        let (engine, watcher) = (engine.clone(), Arc::default());
        Self { engine, local, watcher, is_strict: false, is_removed_on_refusal: false }
    }

    pub(crate) fn attach(engine: &Arc<Engine>, id: TransactionId) -> Option<Self> {
        let statistics = engine.get_statistics();
        let mut shared = engine.lock_current();
        let mut local = WriteResult::create_queued(id, shared.state.get_lsn(), statistics);
        let watcher = match shared.state.find_entry(id)?.state.clone() {
            EntryState::Queued => shared.watch_write(id, Watcher::default()),
            EntryState::Committed { snapshot, .. } => {
                (local.status, local.lsn) = (WriteStatus::Committed(snapshot), snapshot.lsn);
                Arc::default()
            }
            EntryState::Refused { error, .. } | EntryState::Unknown(error) => {
                Arc::new(Watcher { outcome: Outcome::Refused(error).into(), ..Watcher::default() })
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
        self.local.status != WriteStatus::Queued || self.watcher.outcome.get().is_some()
    }

    /// Uploads the outbox as far as this write, and returns as soon as it is acknowledged.
    ///
    /// After `Unavailable` or `Overloaded` the write stays queued, and this can be called again.
    pub fn wait(&self) -> Result<WriteResult> {
        let id = self.local.transaction_id.filter(|_| self.local.status == WriteStatus::Queued);
        let Some(id) = id else { return Ok(self.get_local_result()) };
        let mut retry = Retry::new(&self.engine);
        let outcome = self.engine.upload_until(&mut retry, None, |_| self.watcher.outcome.get());
        let outcome = outcome.map_err(|error| {
            self.abandon_if_rejected(id, &error);
            error.with_transaction_id(id)
        })?;
        let mut result = self.get_local_result();
        let rows = match outcome {
            Outcome::Committed { snapshot, rows } => {
                (result.status, result.lsn) = (WriteStatus::Committed(*snapshot), snapshot.lsn);
                rows
            }
            Outcome::Unchanged { lsn, rows } => {
                (result.status, result.lsn) = (WriteStatus::Unchanged, *lsn);
                rows
            }
            Outcome::Refused(error) => {
                self.remove_if_refused(id);
                return Err(error.clone());
            }
        };
        if !self.is_strict {
            result.rows = rows.clone();
        }
        Ok(result)
    }

    /// Like [`Self::wait`], for a caller that runs the write again if it is refused. It may be one
    /// that an earlier process left in the outbox.
    pub(crate) fn wait_before_retry(&mut self) -> Result<WriteResult> {
        self.is_removed_on_refusal = true;
        self.wait()
    }

    /// Waits if the replica is online, and otherwise leaves the write queued.
    pub(crate) fn wait_if_online(&self, is_online: bool) -> Result<WriteResult> {
        if is_online || self.is_decided() { self.wait() } else { Ok(self.get_local_result()) }
    }

    /// Removes a new write whose only request was rejected as a whole, before it was looked at.
    fn abandon_if_rejected(&self, id: TransactionId, error: &lazypage_core::Error) {
        use ErrorKind::*;
        let is_rejected = matches!(
            error.kind,
            PermissionDenied | VolumeNotFound | VolumeRecreated | InvalidArgument | LimitExceeded
        );
        if is_rejected && self.is_removed_on_refusal && self.watcher.is_first_attempt() {
            self.engine.update(|shared| {
                if shared.is_waiting_to_be_sent(id) {
                    let state = EntryState::Refused { error: error.clone(), is_recorded: false };
                    shared.state.fail_entry(id, state);
                }
            });
            self.remove_if_refused(id);
        }
    }

    fn remove_if_refused(&self, id: TransactionId) {
        self.engine.update(|shared| {
            let state = shared.state.find_entry(id).map(|entry| &entry.state);
            if self.is_removed_on_refusal && matches!(state, Some(EntryState::Refused { .. })) {
                shared.state.forget_refused_entry(id);
            }
        });
    }
}
