//! One write in the outbox: its body, its state, what it depends on and how it is retried.

use std::sync::Arc;

use lazypage_core::{
    Digest, Error, ErrorKind, Lsn, Result, SnapshotId, TransactionId, bail, error,
    limits::{MAX_REQUIRED_WRITES, check_limit},
    script::{RowidRange, Script},
    wire::WriteRef,
};
use serde::{Deserialize, Serialize};

use crate::PageWrite;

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
    /// The server has applied nothing. It repeats this for the id if `is_recorded`, and otherwise
    /// for the base of a `Strict` write.
    Refused { error: Error, is_recorded: bool },
    /// The write may have been applied, and the server cannot tell.
    Unknown(Error),
    /// The write cannot succeed from this replica, because of the error. Another copy may have
    /// committed it, so it has no outcome until the server has answered its cancellation.
    Cancelling(Error),
    /// Like `Cancelling`, by the application's choice. The entry leaves once it is refused.
    Discarding,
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
    /// Whether the application has been told that it is refused or unknown.
    pub is_reported: bool,
    /// Its size when it was queued, by [`lazypage_core::count_message_bytes`].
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
            is_reported: false,
            byte_count: 0,
        }
    }

    /// Returns the transaction id.
    pub fn get_id(&self) -> TransactionId {
        self.reference.id
    }

    /// Returns whether no outcome is known yet.
    pub fn is_undecided(&self) -> bool {
        self.is_queued() || self.get_cancellation().is_some()
    }

    /// Returns whether it has no outcome yet and may still be applied from this replica.
    pub fn is_queued(&self) -> bool {
        self.state == EntryState::Queued
    }

    /// Returns whether reads should see it, because it is queued or committed.
    pub fn is_live(&self) -> bool {
        matches!(self.state, EntryState::Queued | EntryState::Committed { .. })
    }

    /// Returns the refusal that the server is asked to record, if the entry is being cancelled.
    pub fn get_cancellation(&self) -> Option<ErrorKind> {
        match &self.state {
            EntryState::Cancelling(error) => Some(error.kind),
            EntryState::Discarding => Some(ErrorKind::Blocked),
            _ => None,
        }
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
            _ => None,
        }
    }

    /// Returns whether the server must derive its expectations from the replica's snapshot.
    pub fn needs_recording(&self) -> bool {
        self.is_queued() && self.mode == WriteMode::Checked && !self.is_recorded
    }

    /// Returns whether it is a `Checked` write with neither expectations nor a failing guard, which
    /// a recording would replace.
    pub fn lacks_expectations(&self) -> bool {
        let has_no_guard =
            |script: &Arc<Script>| script.statements.iter().all(|it| it.rowid_guards.is_empty());
        self.mode == WriteMode::Checked
            && !self.is_recorded
            && self.script.as_ref().is_some_and(has_no_guard)
    }

    /// Returns whether its pages were built on those of `earlier`.
    pub(crate) fn is_chained_to(&self, earlier: &Self) -> bool {
        (self.pages.as_ref().zip(earlier.pages.as_ref()))
            .is_some_and(|(own, pages)| own.base == pages.derive_snapshot(earlier.get_id()))
    }

    /// Returns whether this entry may build on the rows or pages of `earlier`.
    pub(crate) fn depends_on(&self, earlier: &Self) -> bool {
        match (&self.script, &earlier.script) {
            _ if self.is_chained_to(earlier) => true,
            _ if earlier.mode == WriteMode::Strict && !earlier.is_recorded => true,
            (Some(script), Some(earlier)) if self.is_recorded => script.depends_on(earlier),
            (None, Some(_)) => !earlier.get_pinned_rowids().is_empty(),
            (Some(_), Some(_)) => false,
            (_, None) => true,
        }
    }

    /// Returns whether it is refused, or being cancelled, because of an entry that it requires.
    pub(crate) fn is_blocked(&self) -> bool {
        matches!(
            &self.state,
            EntryState::Refused { error, .. } | EntryState::Cancelling(error)
                if error.kind == ErrorKind::Blocked
        )
    }

    /// Returns whether it was refused with the `SnapshotExpired` of an earlier write that had the
    /// same supplied id. This one needs no old snapshot.
    pub(crate) fn has_obsolete_refusal(&self) -> bool {
        self.reference.is_supplied
            && self.get_error().is_some_and(|error| error.kind == ErrorKind::SnapshotExpired)
            && (self.mode != WriteMode::Checked || self.is_recorded)
    }

    /// Adds to the server's `error` what only the device knows.
    pub(crate) fn explain_refusal(&self, error: Error) -> Error {
        let error = match (&self.state, &self.script) {
            // Any other refusal was recorded for another attempt, and has a cause of its own.
            (EntryState::Cancelling(cause), _)
                if [cause.kind, ErrorKind::StaleSnapshot].contains(&error.kind) =>
            {
                cause.clone()
            }
            (_, Some(script)) => script.explain_conflict(error),
            (_, None) => error,
        };
        error.with_transaction_id(self.get_id())
    }

    /// Adds `earlier` to the requirements.
    pub(crate) fn add_requirement(&mut self, earlier: &Self) {
        if !self.requires_id(earlier.get_id()) {
            // Requirements are transitive, so a chain of edits names one predecessor each.
            self.requires.retain(|required| !earlier.requires_id(required.id));
            self.requires.push(earlier.reference);
        }
    }

    /// Fails if the server would reject a request with this entry's requirements.
    pub(crate) fn check_requirement_count(&self) -> Result<()> {
        check_limit("the required write count", self.requires.len(), MAX_REQUIRED_WRITES)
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
            EntryState::Committed { .. } | EntryState::Discarding => return false,
            // Another copy may have sent it, and the new volume may have the old one's content.
            EntryState::Queued | EntryState::Cancelling(_) => {
                self.state = EntryState::Unknown(error)
            }
            EntryState::Refused { .. } | EntryState::Unknown(_) => {}
        }
        true
    }

    /// Returns the entry that retries this one, on a replica at `lsn`.
    pub(crate) fn build_retry(&self, is_forced: bool, lsn: Option<Lsn>) -> Result<Self> {
        let mut retry = Self { state: EntryState::Queued, is_reported: false, ..self.clone() };
        let is_too_old = self.get_error().is_some_and(|e| e.kind == ErrorKind::OutcomeUnknown);
        if matches!(self.state, EntryState::Refused { is_recorded: true, .. })
            || (is_too_old && is_forced)
        {
            retry.reference.id = derive_retry_id(self.get_id());
            retry.is_sent = false;
        }
        if self.reference.created_lsn.is_none() || (is_too_old && is_forced) {
            // A copy of this replica may have retried it at another LSN.
            retry.reference = WriteRef { created_lsn: lsn, is_supplied: true, ..retry.reference };
        }
        if is_forced {
            let Some(script) = &mut retry.script else {
                bail!(InvalidArgument, "write {} is raw pages and has no SQL", self.get_id());
            };
            Arc::make_mut(script).clear_expectations();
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
