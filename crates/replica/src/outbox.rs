//! The outbox: every write, from before it is sent until the replica's snapshot includes it.
//!
//! Invariants:
//! - An entry is durable, and marked as sent, before any request carries it.
//! - An entry leaves only when it is committed, or when the application retries or discards it.
//! - A retry keeps its id unless the server has recorded a refusal for it. Then the new id is
//!   derived from the old one, so two copies of a replica that both retry apply the write once.

use std::sync::Arc;

use lazypage_core::{
    Digest, Error, ErrorKind, Outcome, Result, SnapshotId, TransactionId, bail, error,
    limits::{self, check_limit},
    script::{RowidRange, Script},
    wire::WriteRef,
};
use serde::{Deserialize, Serialize};

use crate::{PageWrite, ReplicaState, ledger::Change};

const MAX_ENTRY_COUNT: usize = 16_384;
/// Encoded bytes of all entries, which are held in memory. Spilled pages do not count.
const MAX_OUTBOX_BYTES: usize = 512 << 20;

/// How a write is checked when other devices have committed since the replica's snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WriteMode {
    /// Sends pages. Refused with `StaleSnapshot` if any other commit came first.
    Strict,
    /// Runs again on the server. Refused with `Conflict` unless every statement reads and changes
    /// the same rows as on the device.
    Checked,
    /// Runs on the server's latest snapshot like a stored procedure, with only its own guards.
    Script,
}

/// What is known about an entry's outcome.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum EntryState {
    /// No outcome is known yet.
    Queued,
    /// The write made `snapshot`, which the replica has not reached, and inserted `rowids`.
    Committed { snapshot: SnapshotId, rowids: Vec<RowidRange> },
    /// Nothing was applied. `is_recorded` means that the server will repeat this for the id.
    Refused { error: Error, is_recorded: bool },
    /// The write may have been applied, and the server cannot tell.
    Unknown(Error),
}

/// One write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutboxEntry {
    /// The id, and where the server starts to search for it.
    pub reference: WriteRef,
    /// The same for every attempt.
    pub digest: Digest,
    /// How it is sent.
    pub mode: WriteMode,
    /// Absent for raw pages.
    pub script: Option<Arc<Script>>,
    /// Present in `Strict` mode.
    pub pages: Option<Arc<PageWrite>>,
    /// Whether `script` has been recorded. A `Checked` entry is not sent until it is.
    pub is_recorded: bool,
    /// The earlier entries without which this one must not be applied.
    pub requires: Vec<WriteRef>,
    /// Whether a request may have carried it.
    pub is_sent: bool,
    /// Its outcome so far.
    pub state: EntryState,
    /// Its encoded size when it was queued.
    pub byte_count: usize,
}

/// Returns the id of the retry of a write whose refusal is recorded under `id`.
pub fn derive_retry_id(id: TransactionId) -> TransactionId {
    TransactionId(Digest::hash_bytes(&[b"retry", &id.0[..]].concat()).0)
}

impl OutboxEntry {
    /// Creates a queued entry without a body.
    pub fn new(reference: WriteRef, digest: Digest, mode: WriteMode) -> Self {
        Self {
            reference,
            digest,
            mode,
            script: None,
            pages: None,
            is_recorded: false,
            requires: Vec::new(),
            is_sent: false,
            state: EntryState::Queued,
            byte_count: 0,
        }
    }

    /// Returns the transaction id.
    pub fn get_id(&self) -> TransactionId {
        self.reference.id
    }

    /// Returns whether no outcome is known yet.
    pub fn is_queued(&self) -> bool {
        self.state == EntryState::Queued
    }

    /// Returns the snapshot that the entry made, if it is committed.
    pub fn get_commit(&self) -> Option<SnapshotId> {
        match self.state {
            EntryState::Committed { snapshot, .. } => Some(snapshot),
            _ => None,
        }
    }

    /// Returns the error of an entry that waits for the application.
    pub fn get_error(&self) -> Option<&Error> {
        match &self.state {
            EntryState::Refused { error, .. } | EntryState::Unknown(error) => Some(error),
            EntryState::Queued | EntryState::Committed { .. } => None,
        }
    }

    /// Returns whether the server must derive its expectations from the replica's snapshot.
    pub fn needs_recording(&self) -> bool {
        self.is_queued() && self.mode == WriteMode::Checked && !self.is_recorded
    }

    /// Returns whether this entry may build on `earlier`.
    fn depends_on(&self, earlier: &Self) -> bool {
        match (&self.script, &earlier.script) {
            _ if earlier.mode == WriteMode::Strict && !earlier.is_recorded => true,
            (Some(script), Some(earlier)) if self.is_recorded => script.depends_on(earlier),
            // Without a recording, any rowid that the application has seen may be in the SQL.
            (_, Some(earlier)) => !self.needs_recording() && !earlier.rowids.pinned.is_empty(),
            (_, None) => true,
        }
    }

    pub(crate) fn requires_id(&self, id: TransactionId) -> bool {
        self.requires.iter().any(|required| required.id == id)
    }

    /// Stops the entry from being sent to another volume. Returns whether it stays.
    pub(crate) fn detach_from_volume(&mut self) -> bool {
        let error = error!(VolumeRecreated, "the volume was replaced after this write was queued");
        let error = error.with_transaction_id(self.get_id());
        self.reference.created_lsn = None;
        match self.state {
            EntryState::Committed { .. } => return false,
            EntryState::Queued if self.is_sent => self.state = EntryState::Unknown(error),
            EntryState::Queued => self.state = EntryState::Refused { error, is_recorded: false },
            EntryState::Refused { .. } | EntryState::Unknown(_) => {}
        }
        true
    }

    /// Returns the entry that retries this one.
    fn build_retry(&self, is_forced: bool) -> Result<Self> {
        let mut retry = Self { state: EntryState::Queued, ..self.clone() };
        let is_too_old = self.get_error().is_some_and(|e| e.kind == ErrorKind::OutcomeUnknown);
        if matches!(self.state, EntryState::Refused { is_recorded: true, .. })
            || (is_too_old && is_forced)
        {
            retry.reference.id = derive_retry_id(self.get_id());
            retry.is_sent = false;
        }
        if is_forced {
            let Some(script) = &mut retry.script else {
                bail!(InvalidArgument, "write {} is raw pages and has no SQL", self.get_id());
            };
            Arc::make_mut(script).clear_expectations();
            retry.reference.created_lsn = retry.reference.created_lsn.filter(|_| !is_too_old);
            (retry.mode, retry.pages, retry.is_recorded) = (WriteMode::Script, None, false);
        } else if self.mode == WriteMode::Strict && self.is_recorded {
            (retry.mode, retry.pages) = (WriteMode::Checked, None);
        } else if self.mode == WriteMode::Checked && !self.is_recorded {
            // Recording now would take the expectations from a snapshot that nobody has seen.
            let id = self.get_id();
            bail!(InvalidArgument, "write {id} has no expectations: force it or discard it");
        }
        Ok(retry)
    }
}

impl ReplicaState {
    /// Returns all entries in order.
    pub fn get_entries(&self) -> &[OutboxEntry] {
        &self.ledger.entries
    }

    /// Returns the entry with `id`.
    pub fn find_entry(&self, id: TransactionId) -> Option<&OutboxEntry> {
        self.ledger.find_entry(id)
    }

    /// Returns the entries that reads should see on top of the snapshot.
    pub fn iterate_live_entries(&self) -> impl Iterator<Item = &OutboxEntry> {
        self.ledger.entries.iter().filter(|entry| entry.get_error().is_none())
    }

    fn get_entry(&self, id: TransactionId) -> Result<&OutboxEntry> {
        self.find_entry(id).ok_or_else(|| error!(InvalidArgument, "the outbox has no write {id}"))
    }

    /// Adds to `entry.requires` the entries before it that it depends on.
    pub(crate) fn add_dependencies(&self, entry: &mut OutboxEntry, candidates: &[TransactionId]) {
        let id = entry.get_id();
        for earlier in self.ledger.entries.iter().take_while(|earlier| earlier.get_id() != id) {
            let is_candidate = earlier.is_queued() || candidates.contains(&earlier.get_id());
            if is_candidate && !entry.requires_id(earlier.get_id()) && entry.depends_on(earlier) {
                // Requirements are transitive, so a chain of edits names one predecessor each.
                entry.requires.retain(|required| !earlier.requires_id(required.id));
                entry.requires.push(earlier.reference);
            }
        }
    }

    /// Stores `entry` durably. `seen` are the entries that were visible when it was built.
    pub fn enqueue_entry(&mut self, mut entry: OutboxEntry, seen: &[TransactionId]) -> Result<()> {
        if self.find_entry(entry.get_id()).is_some() {
            bail!(TransactionIdReused, "the outbox already has a write {}", entry.get_id());
        }
        self.add_dependencies(&mut entry, seen);
        entry.byte_count = postcard::experimental::serialized_size(&entry).unwrap_or(usize::MAX);
        let entries = self.get_entries();
        let outbox_bytes: usize = entries.iter().map(|entry| entry.byte_count).sum();
        if entry.mode != WriteMode::Strict {
            check_limit("the script's size in bytes", entry.byte_count, limits::MAX_SCRIPT_BYTES)?;
        }
        check_limit(
            "the outbox's size in bytes",
            outbox_bytes + entry.byte_count,
            MAX_OUTBOX_BYTES,
        )?;
        check_limit("the outbox's write count", entries.len() + 1, MAX_ENTRY_COUNT)?;
        check_limit("the required write count", entry.requires.len(), limits::MAX_REQUIRED_WRITES)?;
        let id = entry.get_id();
        let refused =
            entries.iter().find(|e| e.get_error().is_some() && entry.requires_id(e.get_id()));
        let refused_id = refused.map(OutboxEntry::get_id);
        self.ledger.commit_changes(vec![Change::EntryStored(Box::new(entry))])?;
        if let Some(refused_id) = refused_id {
            self.block_entry(id, refused_id);
        }
        Ok(())
    }

    /// Replaces the script of `id` with a recording of it, or one with pinned rowids.
    pub fn amend_script(&mut self, id: TransactionId, script: Script) {
        let Some(entry) = self.find_entry(id) else { return };
        let mut entry = OutboxEntry { script: Some(Arc::new(script)), ..entry.clone() };
        if !std::mem::replace(&mut entry.is_recorded, true) && !entry.is_sent {
            self.add_dependencies(&mut entry, &[]);
        }
        self.ledger.note_change(Change::EntryStored(Box::new(entry)));
    }

    /// Applies the server's final answer for `id`.
    pub fn apply_outcome(&mut self, id: TransactionId, outcome: Outcome) {
        let Some(entry) = self.find_entry(id).filter(|entry| entry.is_queued()) else { return };
        let change = match &outcome {
            Outcome::Committed { snapshot, rows } => {
                let rowids = rows.inserted_rowids.clone();
                Change::EntryDecided(id, EntryState::Committed { snapshot: *snapshot, rowids })
            }
            Outcome::Unchanged { .. } => Change::EntryRemoved(id),
            Outcome::Refused(error) if error.kind == ErrorKind::OutcomeUnknown => {
                return self.fail_entry(id, EntryState::Unknown(error.clone()));
            }
            Outcome::Refused(error) => {
                let is_recorded = error.kind != ErrorKind::StaleSnapshot;
                let mut error = match &entry.script {
                    Some(script) => script.explain_conflict(error.clone()),
                    None => error.clone(),
                };
                let mut required = entry.requires.iter().filter_map(|r| self.find_entry(r.id));
                if let Some(refused) = required.find(|required| required.get_error().is_some()) {
                    error = describe_blocked(refused.get_id());
                }
                return self.fail_entry(id, EntryState::Refused { error, is_recorded });
            }
        };
        self.ledger.note_change(change);
        self.outcomes.push((id, outcome));
    }

    /// Leaves `id` to the application in `state`, and blocks the unsent entries that require it.
    pub fn fail_entry(&mut self, id: TransactionId, state: EntryState) {
        let mut failed_ids = vec![id];
        self.set_failed_state(id, state);
        let mut position = 0;
        while let Some(entry) = self.ledger.entries.get(position) {
            // The server decides an entry that may have reached it.
            let cause = failed_ids.iter().copied().find(|&id| entry.requires_id(id));
            if let Some(cause) = cause.filter(|_| entry.is_queued() && !entry.is_sent) {
                let (id, error) = (entry.get_id(), describe_blocked(cause));
                self.set_failed_state(id, EntryState::Refused { error, is_recorded: false });
                failed_ids.push(id);
            }
            position += 1;
        }
    }

    fn block_entry(&mut self, id: TransactionId, cause: TransactionId) {
        let error = describe_blocked(cause);
        self.fail_entry(id, EntryState::Refused { error, is_recorded: false });
    }

    fn set_failed_state(&mut self, id: TransactionId, mut state: EntryState) {
        if let EntryState::Refused { error, .. } | EntryState::Unknown(error) = &mut state {
            error.transaction_id = Some(id);
            self.outcomes.push((id, Outcome::Refused(error.clone())));
        }
        self.ledger.note_change(Change::EntryDecided(id, state));
    }

    /// Returns the outcomes since the last call, including those decided on the device.
    pub fn take_outcomes(&mut self) -> Vec<(TransactionId, Outcome)> {
        std::mem::take(&mut self.outcomes)
    }

    /// Queues a failed entry again, last, and returns its id.
    ///
    /// The entries that it blocked follow it, unless `is_forced`: a forced write may do something
    /// else than what they were built on.
    pub fn retry_entry(&mut self, id: TransactionId, is_forced: bool) -> Result<TransactionId> {
        let entry = self.get_entry(id)?;
        if entry.get_error().is_none() {
            bail!(InvalidArgument, "write {id} has not been refused");
        }
        let mut retries = vec![(id, entry.build_retry(is_forced)?)];
        for entry in self.get_entries().iter().filter(|_| !is_forced) {
            let is_blocked = entry.get_error().is_some_and(|e| e.kind == ErrorKind::Blocked);
            if is_blocked && retries.iter().any(|(id, _)| entry.requires_id(*id)) {
                retries.extend(entry.build_retry(false).ok().map(|retry| (entry.get_id(), retry)));
            }
        }
        let renamed: Vec<_> = retries.iter().map(|(id, retry)| (*id, retry.reference)).collect();
        let mut changes = Vec::new();
        for (previous_id, mut retry) in retries {
            retry.requires = (retry.requires.iter())
                .filter_map(|required| {
                    let renamed = renamed.iter().find(|(id, _)| *id == required.id);
                    let kept = self.find_entry(required.id).filter(|_| !is_forced);
                    renamed.map(|(_, reference)| *reference).or(kept.map(|entry| entry.reference))
                })
                .collect();
            changes.extend([Change::EntryRemoved(previous_id), Change::EntryStored(retry.into())]);
        }
        self.ledger.commit_changes(changes)?;
        Ok(renamed[0].1.id)
    }

    /// Removes a refused entry whose caller has been told. After a crash it may be there again.
    pub fn forget_refused_entry(&mut self, id: TransactionId) {
        self.ledger.note_change(Change::EntryRemoved(id));
    }

    /// Removes an entry that is not applied and never will be, or whose outcome is unknowable.
    pub fn discard_entry(&mut self, id: TransactionId) -> Result<()> {
        let entry = self.get_entry(id)?;
        if entry.get_error().is_none() {
            if entry.is_sent {
                bail!(InvalidArgument, "write {id} has been sent: sync to learn its outcome");
            }
            let error = error!(InvalidArgument, "write {id} was discarded");
            self.fail_entry(id, EntryState::Refused { error, is_recorded: false });
        }
        self.ledger.commit_changes(vec![Change::EntryRemoved(id)])
    }
}

fn describe_blocked(cause: TransactionId) -> Error {
    error!(Blocked, "this write depends on write {cause}, which was not applied")
}
