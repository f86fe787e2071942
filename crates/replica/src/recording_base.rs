//! Lets the replica move while writes are unrecorded.
//!
//! A `checked` write takes its expectations from the view in which it was made. If the replica waited
//! for every recording, a device whose writes overlap would never move, and its preludes would grow.
//!
//! Invariant: an unrecorded entry is recorded only on the snapshot that the replica had when it was
//! queued, after the entries that were live then. On a later snapshot, reads do not show it.

use std::sync::Arc;

use lazypage_core::{Lsn, TransactionId, script::Script, wire::SnapshotInfo};
use serde::{Deserialize, Serialize};

use crate::{OutboxEntry, ReplicaState};

/// An earlier view of the replica, in which some queued entries were made.
#[derive(Clone, Serialize, Deserialize)]
pub struct RecordingBase {
    pub snapshot: SnapshotInfo,
    /// The live entries up to the last unrecorded one, in order. One that fails is removed. One that
    /// succeeds stays, also after it has left the outbox.
    pub writes: Vec<BaseWrite>,
    /// The sequence after that of the last unrecorded entry.
    pub end_sequence: u64,
}

/// An entry of a [`RecordingBase`].
#[derive(Clone, Serialize, Deserialize)]
pub struct BaseWrite {
    pub id: TransactionId,
    pub sequence: u64,
    pub script: Arc<Script>,
}

impl ReplicaState {
    /// Returns the earlier view, if an entry must still be recorded in it.
    pub fn get_recording_base(&self) -> Option<&RecordingBase> {
        let first_sequence = *self.ledger.entries.get_index().unrecorded.first()?;
        self.ledger.recording_base.as_ref().filter(|base| first_sequence < base.end_sequence)
    }

    /// Returns the first sequence whose entry may be recorded on the replica's snapshot.
    pub fn get_first_recordable_sequence(&self) -> u64 {
        self.ledger.recording_base.as_ref().map_or(0, |base| base.end_sequence)
    }

    /// Returns the snapshot on which the entry with `sequence` is recorded.
    pub(crate) fn get_record_lsn(&self, sequence: u64) -> Option<Lsn> {
        match &self.ledger.recording_base {
            Some(base) if sequence < base.end_sequence => Some(base.snapshot.id.lsn),
            _ => self.get_lsn(),
        }
    }

    /// Returns whether the recordings of later entries run after the write `id`.
    pub fn precedes_recordings(&self, id: TransactionId) -> bool {
        let mut base_writes = self.ledger.recording_base.iter().flat_map(|base| &base.writes);
        self.find_entry(id).is_some_and(OutboxEntry::is_live)
            || base_writes.any(|write| write.id == id)
    }

    /// Returns whether an unrecorded entry was made on the replica's snapshot.
    pub(crate) fn has_unrecorded_entry_on_snapshot(&self) -> bool {
        let last_sequence = self.ledger.entries.get_index().unrecorded.last();
        last_sequence.is_some_and(|sequence| *sequence >= self.get_first_recordable_sequence())
    }

    /// Returns the current view as a base, unless a move must wait for the recordings.
    pub(crate) fn build_recording_base(&self) -> Option<RecordingBase> {
        let entries = &self.ledger.entries;
        let end_sequence = entries.get_index().unrecorded.last()? + 1;
        if self.get_recording_base().is_some() || self.has_deferred_refusal() {
            return None;
        }
        let prelude = self.collect_prelude_before(end_sequence)?;
        let build_write = |(entry, (_, script)): (&OutboxEntry, (_, Arc<Script>))| {
            // A pinned query must keep showing such a write if the link fails before its commit.
            let is_shown = entry.has_lost_recording
                || script.statements.iter().any(|statement| statement.expect.is_some());
            let is_pinned = entry.needs_recording() && is_shown && self.has_pins();
            let is_plain = entry.pages.is_none()
                && entry.get_staged_extent().is_none()
                && !entry.needs_shown_rows()
                && !entry.has_stale_token;
            let (id, sequence) = (entry.get_id(), entry.sequence);
            (is_plain && !is_pinned).then_some(BaseWrite { id, sequence, script })
        };
        let writes = self.iterate_live_entries().zip(prelude).map(build_write);
        Some(RecordingBase {
            snapshot: self.get_snapshot()?,
            writes: writes.collect::<Option<_>>()?,
            end_sequence,
        })
    }
}
