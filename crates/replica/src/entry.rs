//! One write in the outbox: its body, its state and what it depends on.

use std::sync::Arc;

use lazypage_core::{
    Digest, Error, ErrorKind, Lsn, SnapshotId, TransactionId, error,
    script::{ConflictKind, ReadToken, Rows, RunEffects, Script, ScriptAccesses, ShownRow},
    wire::WriteRef,
};
use serde::{Deserialize, Serialize};

use crate::{
    PageWrite,
    dependencies::{Footprint, Requirements},
    origin::WriteOrigin,
    retry::VoidRowid,
    script_file::{Extent, StoredScript},
};

/// The approximate size of a write without its body.
const WRITE_HEADER_BYTES: usize = 48;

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
    /// The write made `snapshot`, which the replica has not reached.
    Committed { snapshot: SnapshotId },
    /// The server has applied nothing. It repeats this for the id if `is_recorded`, and otherwise
    /// a retry keeps the id.
    Refused { error: Error, is_recorded: bool },
    /// The write may have been applied, and the server cannot tell.
    Unknown(Error),
    /// The write cannot succeed from this replica, because of the error. Another copy may have
    /// committed it, so it has no outcome until the server has answered its cancellation.
    Cancelling(Error),
    /// Like `Cancelling`, by the application's choice or after its call has failed. The entry leaves
    /// once it is refused.
    Discarding,
    /// The write changed nothing in the snapshot `lsn`, which the replica has not reached.
    Unchanged { lsn: Lsn },
}

/// How much of one write, or of several, the servers have stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct UploadProgress {
    /// The bytes that need not be sent again.
    pub sent_bytes: u64,
    /// The bytes before compression.
    pub total_bytes: u64,
}

/// One write.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutboxEntry {
    /// The id, and where the server starts to search for it.
    pub reference: WriteRef,
    /// Ascending in the order of the outbox, from 1. Each retry gets a new one.
    pub sequence: u64,
    /// The same for every attempt with the same SQL.
    pub digest: Digest,
    /// How it is sent.
    pub mode: WriteMode,
    /// Present in `Strict` mode.
    pub pages: Option<Arc<PageWrite>>,
    /// Whether its script has been recorded. A `Checked` entry is not applied until it is.
    pub is_recorded: bool,
    /// Whether the application has seen a run of it that left no recording: a read has replayed it,
    /// or its conversion has dropped that of release 0.1.0. A recording without one of the earlier
    /// writes would not reproduce that run.
    pub(crate) has_lost_recording: bool,
    /// Whether it depends on every entry that is queued before it.
    pub requires_earlier_writes: bool,
    /// Whether later entries that do not depend on it may be sent first.
    pub is_background: bool,
    /// The earlier entries without which this one must not be applied.
    pub(crate) requirements: Requirements,
    /// Whether a request may have carried it.
    pub is_sent: bool,
    /// Its outcome so far.
    pub state: EntryState,
    /// Whether the application has been told that it is refused or unknown.
    pub is_reported: bool,
    /// The bytes to upload for it.
    pub byte_count: usize,
    /// Whether reads must treat it as a write that cannot run on the device. Either the snapshot may
    /// already include it, or release 0.1.0 has sent it and its commit may have other rowids.
    pub is_opaque: bool,
    /// Set if it names a row that a discarded write inserted, or a provisional rowid of release 0.1.0.
    pub(crate) void_rowid: Option<VoidRowid>,
    /// Whether it replaces a failed entry. Another copy of the replica may have forced that one.
    pub is_retry: bool,
    /// Whether the last request for its id had another digest.
    pub(crate) has_obsolete_request: bool,
    /// Whether it was queued again while its cancellation may have been on its way.
    pub(crate) may_be_cancelled: bool,
    /// Whether it has the values of a resolution, but could not be recorded with them.
    pub(crate) is_rewritten: bool,
    /// The bytes that the servers have staged, as last acknowledged.
    pub(crate) staged_bytes: u64,
    /// What its SQL can read and write.
    pub accesses: ScriptAccesses,
    /// The result of its outcome, or before that of the local run of a `strict` write. It
    /// answers a repetition.
    pub rows: Option<Arc<Rows>>,
    /// The inserted rows of its runs on the device that later writes can name.
    pub(crate) shown_rows: Vec<ShownRow>,
    /// The keys of the queries of its successor token.
    pub(crate) token_keys: Vec<u64>,
    /// The queries of its token, without their results, until its successor is known.
    pub(crate) pending_query_keys: Vec<u64>,
    /// Whether its token lacks a successor that was pending at its submission.
    pub(crate) has_stale_token: bool,
    /// Whether release 0.1.0 has queued it.
    pub(crate) is_converted: bool,
    /// Whether a run on the device that was to find its keys has failed.
    pub(crate) has_failed_locally: bool,
    /// Whether an earlier release has shown a run of it, and no run has listed those rows since.
    pub(crate) lacks_shown_rows: bool,
    pub(crate) origin: WriteOrigin,
    pub(crate) footprint: Footprint,
    pub(crate) stored_script: Option<StoredScript>,
    /// Its `sequence` before a retry first moved it, or 0.
    pub(crate) first_sequence: u64,
    /// The `sequence` that its last resolution gave it, or 0. That resolution has taken the writes
    /// before it into account.
    pub(crate) resolved_sequence: u64,
    /// Whether it was sent without its keys, while an older write that it may supersede had failed.
    pub(crate) is_sent_after_failure: bool,
    /// Whether release 0.4.0 or earlier may have applied newer writes since it failed. Their assignments
    /// are not known.
    pub(crate) has_untracked_successors: bool,
    /// Whether it is a force that has kept the expectations of its copies. The next force drops them.
    pub(crate) is_guarded_force: bool,
    /// Whether its run on the device has recorded everything but the values of parent rows. It only saves
    /// a sync, and so is not stored.
    #[serde(skip)]
    pub(crate) lacks_only_parents: bool,
    /// The script of an entry that is not stored yet.
    #[serde(skip)]
    pub(crate) new_script: Option<Arc<Script>>,
    /// For an entry that is not stored yet: its script's `based_on` after the write.
    #[serde(skip)]
    pub successor_token: Option<ReadToken>,
    /// For pages without a script that are not stored yet: the SQL that has written them. It is only
    /// searched for the names of rows.
    #[serde(skip)]
    pub source_script: Option<Arc<Script>>,
}

/// Returns whether `error` says that another row has a rowid that the write was given.
pub(crate) fn is_rowid_collision(error: &Error) -> bool {
    error.kind == ErrorKind::Conflict
        && error.conflict.as_ref().is_some_and(|conflict| conflict.kind == ConflictKind::RowidTaken)
}

impl OutboxEntry {
    /// Creates a queued entry without a body.
    pub fn new(reference: WriteRef, digest: Digest, mode: WriteMode) -> Self {
        Self {
            reference,
            sequence: 0,
            digest,
            mode,
            pages: None,
            is_recorded: false,
            has_lost_recording: false,
            requires_earlier_writes: false,
            is_background: false,
            requirements: Requirements::default(),
            is_sent: false,
            state: EntryState::Queued,
            is_reported: false,
            byte_count: 0,
            is_opaque: false,
            void_rowid: None,
            is_retry: false,
            has_obsolete_request: false,
            may_be_cancelled: false,
            is_rewritten: false,
            staged_bytes: 0,
            accesses: ScriptAccesses::Unknown,
            rows: None,
            shown_rows: Vec::new(),
            token_keys: Vec::new(),
            pending_query_keys: Vec::new(),
            has_stale_token: false,
            is_converted: false,
            has_failed_locally: false,
            lacks_shown_rows: false,
            origin: WriteOrigin::default(),
            footprint: Footprint::default(),
            stored_script: None,
            first_sequence: 0,
            resolved_sequence: 0,
            is_sent_after_failure: false,
            has_untracked_successors: false,
            is_guarded_force: false,
            lacks_only_parents: false,
            new_script: None,
            successor_token: None,
            source_script: None,
        }
    }

    /// Sets the SQL of an entry that is about to be queued.
    pub fn set_script(&mut self, script: Arc<Script>) {
        self.new_script = Some(script);
    }

    /// Returns the SQL in which an entry that is not stored yet can name rows.
    pub(crate) fn get_naming_script(&self) -> Option<&Arc<Script>> {
        self.new_script.as_ref().or(self.source_script.as_ref())
    }

    /// Returns `false` for raw pages.
    pub fn has_script(&self) -> bool {
        self.stored_script.is_some() || self.new_script.is_some()
    }

    /// Returns whether its script has a parameter of 16 KiB or more.
    pub fn has_large_parameters(&self) -> bool {
        self.get_extent().is_some_and(|extent| !extent.parameter_positions.is_empty())
    }

    /// Returns the transaction id.
    pub fn get_id(&self) -> TransactionId {
        self.reference.id
    }

    /// Returns its position in the order in which the application has submitted the writes.
    pub(crate) fn get_first_sequence(&self) -> u64 {
        if self.first_sequence == 0 { self.sequence } else { self.first_sequence }
    }

    /// Returns whether no outcome is known yet.
    pub fn is_undecided(&self) -> bool {
        self.is_queued() || self.get_cancellation().is_some()
    }

    /// Returns whether it has no outcome yet and may still be applied from this replica.
    pub fn is_queued(&self) -> bool {
        self.state == EntryState::Queued
    }

    /// Returns whether it is a queued background write that the server runs.
    pub fn is_background_script(&self) -> bool {
        self.is_queued() && self.is_background && self.pages.is_none()
    }

    /// Returns whether reads should see it, because it is queued or applied.
    pub fn is_live(&self) -> bool {
        self.is_queued() || self.get_applied_lsn().is_some()
    }

    /// Returns the first snapshot that is known to include the entry, if it has succeeded.
    pub fn get_applied_lsn(&self) -> Option<Lsn> {
        match self.state {
            EntryState::Committed { snapshot } => Some(snapshot.lsn),
            EntryState::Unchanged { lsn } => Some(lsn),
            _ => None,
        }
    }

    /// Returns the changes of its run on the server, if it has succeeded and they are known.
    pub fn get_committed_effects(&self) -> Option<&RunEffects> {
        self.get_applied_lsn().and(self.rows.as_ref()?.effects.as_deref())
    }

    /// Returns the snapshot that its pages make, if it has any.
    pub fn derive_own_snapshot(&self) -> Option<SnapshotId> {
        Some(self.pages.as_ref()?.derive_snapshot(self.get_id()))
    }

    /// Returns whether the conversion has decided if it requires `earlier`, which has provisional rowids.
    pub(crate) fn has_converted_requirement(&self, earlier: &Self) -> bool {
        self.is_converted
            && earlier.is_converted
            && earlier.void_rowid.is_some()
            && !earlier.is_retry
            && earlier.pages.is_none()
    }

    /// Returns whether its footprint has everything that it writes and uses.
    pub(crate) fn has_keys(&self) -> bool {
        self.is_recorded || self.pages.is_some()
    }

    /// Returns whether it is queued, and a run on the device could give it its keys.
    pub fn needs_keys(&self) -> bool {
        self.is_queued() && !self.has_keys() && !self.has_failed_locally
    }

    /// Returns whether it is live, and the results that it leaves for its token are not known.
    pub fn lacks_successor(&self) -> bool {
        self.is_live() && !self.pending_query_keys.is_empty()
    }

    /// Returns whether it [lacks its successor](Self::lacks_successor), and its token lacks none.
    pub fn can_compute_successor(&self) -> bool {
        self.lacks_successor() && !self.has_stale_token
    }

    /// Returns the refusal that the server is asked to record, if the entry is being cancelled.
    pub fn get_cancellation(&self) -> Option<ErrorKind> {
        match &self.state {
            EntryState::Cancelling(error) => Some(error.kind),
            _ if self.is_local_conflict() => Some(ErrorKind::Conflict),
            EntryState::Discarding => Some(ErrorKind::Blocked),
            _ => None,
        }
    }

    /// Returns whether it is from [`crate::ReplicaState::store_local_conflict`]. A discard has `Script` mode.
    pub fn is_local_conflict(&self) -> bool {
        self.state == EntryState::Discarding && self.mode == WriteMode::Checked
    }

    /// Returns the snapshot that the entry made, if it is committed.
    pub fn get_commit(&self) -> Option<SnapshotId> {
        match self.state {
            EntryState::Committed { snapshot } => Some(snapshot),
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

    /// Returns whether the servers have answered that its outcome may precede their records.
    pub(crate) fn is_outcome_expired(&self) -> bool {
        self.get_error().is_some_and(|error| error.kind == ErrorKind::OutcomeUnknown)
    }

    /// Returns how much of it the servers have stored.
    pub fn get_progress(&self) -> UploadProgress {
        UploadProgress { sent_bytes: self.staged_bytes, total_bytes: self.byte_count as u64 }
    }

    /// Returns whether its expectations must be derived from the replica's snapshot.
    pub fn needs_recording(&self) -> bool {
        self.is_queued() && self.lacks_expectations()
    }

    /// Returns whether it is a `Checked` write that has not been recorded.
    pub fn lacks_expectations(&self) -> bool {
        self.mode == WriteMode::Checked && !self.is_recorded
    }

    /// Returns whether its commit has exactly the changes of its run on the device. A supplied id,
    /// or that of a retry, may have been committed by another run.
    pub fn has_exact_local_run(&self) -> bool {
        match &self.pages {
            Some(pages) => match self.state {
                EntryState::Committed { snapshot } => Some(snapshot) == self.derive_own_snapshot(),
                EntryState::Unchanged { lsn } => lsn == pages.base.lsn,
                _ => true,
            },
            None => self.is_verified_by_commit() && !self.footprint.has_placeholder,
        }
    }

    /// Returns whether a replay is expected to reproduce its commit, so that reads need no sync for it.
    /// Unless it [has an exact run](Self::has_exact_local_run), the replay compares the changes.
    pub(crate) fn is_replay_expected_to_match(&self) -> bool {
        self.has_exact_local_run()
            || (self.lacks_only_parents
                && !(self.footprint.has_placeholder || self.is_retry || self.is_opaque))
    }

    /// Returns whether its commit has the changes of its local run, apart from sequential numbers.
    pub fn is_verified_by_commit(&self) -> bool {
        self.mode == WriteMode::Checked
            && self.is_recorded
            && !self.reference.is_supplied
            && !self.is_retry
            && !self.is_opaque
    }

    /// Returns whether it is refused, or being cancelled, because of an entry that it requires.
    pub fn is_blocked(&self) -> bool {
        matches!(
            &self.state,
            EntryState::Refused { error, .. } | EntryState::Cancelling(error)
                if error.kind == ErrorKind::Blocked
        )
    }

    pub(crate) fn get_extent(&self) -> Option<&Extent> {
        match self.stored_script.as_ref()? {
            StoredScript::File(extent) => Some(extent),
            StoredScript::Journal(..) => None,
        }
    }

    /// Returns the extent whose values must be staged before the entry is sent.
    pub(crate) fn get_staged_extent(&self) -> Option<&Extent> {
        let uses_values = self.is_queued() && self.pages.as_ref().is_none_or(|it| it.has_splices());
        self.get_extent().filter(|extent| uses_values && !extent.values.is_empty())
    }

    /// Returns whether chunks of its pages must be staged before it is sent.
    pub(crate) fn has_staged_pages(&self) -> bool {
        self.is_queued() && self.pages.as_ref().is_some_and(|pages| pages.get_chunk_count() > 0)
    }

    pub(crate) fn count_staged_value_bytes(&self) -> u64 {
        self.get_staged_extent().map_or(0, Extent::count_value_bytes)
    }

    /// Returns the bytes that it adds to an exchange.
    pub(crate) fn count_exchange_bytes(&self) -> usize {
        let staged_bytes = self.count_staged_value_bytes();
        let is_inline = self.is_queued() && !self.has_staged_pages();
        let body_bytes = if is_inline { self.byte_count } else { 0 };
        WRITE_HEADER_BYTES + body_bytes.saturating_sub(staged_bytes as usize)
    }

    /// Returns the approximate memory that it takes.
    pub(crate) fn count_memory_bytes(&self) -> u64 {
        let script_bytes = match &self.stored_script {
            Some(StoredScript::Journal(bytes, _)) => bytes.len(),
            _ => 0,
        };
        let page_bytes = self.pages.as_ref().map_or(0, |pages| pages.count_memory_bytes());
        let list_bytes =
            lazypage_core::count_message_bytes(&(&self.accesses, &self.rows, &self.shown_rows));
        (size_of::<Self>()
            + list_bytes
            + script_bytes
            + page_bytes
            + self.footprint.count_memory_bytes()) as u64
    }

    /// Stops the entry from being sent to another volume. Returns whether it stays.
    pub(crate) fn detach_from_volume(&mut self) -> bool {
        let error = error!(VolumeRecreated, "the volume was replaced after this write was queued");
        let error = error.with_transaction_id(self.get_id());
        // No commit precedes LSN 1, and LSN 0 would make a retry on a restored volume unknown.
        let created_lsn = self.reference.created_lsn.take().or(self.origin.previous_created_lsn);
        let created_lsn = created_lsn.max(Some(1));
        self.origin.previous_created_lsn = created_lsn;
        self.origin.has_restored_records = false;
        self.mark_refusals_unconfirmed();
        self.staged_bytes = 0;
        match self.state {
            EntryState::Unchanged { .. } => return false,
            // The new volume may lack the commit, and the entry is then its only copy.
            EntryState::Committed { .. } => {
                let message = "the volume was replaced after this write committed, and may lack it";
                self.state = EntryState::Unknown(Error { message: message.to_owned(), ..error });
                (self.rows, self.is_reported) = (None, false);
            }
            EntryState::Discarding => {
                self.reference = WriteRef { created_lsn, is_supplied: true, ..self.reference };
            }
            // Another copy may have sent it, and the new volume may have the old one's content.
            EntryState::Queued | EntryState::Cancelling(_) => {
                self.state = EntryState::Unknown(error)
            }
            EntryState::Refused { .. } | EntryState::Unknown(_) => {}
        }
        true
    }
}
