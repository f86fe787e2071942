//! The part of a replica that cannot be refetched: its snapshot, leases, outbox and pins.
//!
//! Every change is a [`Change`] in the journal `state`. One that the device acts on, such as a
//! queued write or a new snapshot, is durable first. One that the server can repeat, such as an
//! outcome, is applied even if it cannot be stored.

mod batch;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use lazypage_core::{
    Error, LeaseId, Lsn, Result, SnapshotId, TransactionId, VolumeId, bail,
    format::legacy::{
        Schema,
        replica::{LEDGER_CHANGE, LEDGER_CONTENT, VERSION1_LEDGER_CHANGE, VERSION1_LEDGER_CONTENT},
    },
    script::{RowidAllocator, Rows, Script, ShownRow},
    wire::SnapshotInfo,
};
use serde::{Deserialize, Serialize};

use crate::{
    assignments::Assignments,
    cache::VolumeIdentity,
    entries::Entries,
    entry::{EntryState, OutboxEntry},
    journal::{Journal, StoredContent},
    read_tokens::{Successor, Successors},
    recent_outcomes::RecentOutcomes,
    recording_base::RecordingBase,
    rowid_slot::RowidSlot,
    script_file::StoredScript,
    store::DeviceStore,
    version1,
    void_values::VoidValues,
};

/// Older unreleased leases are left to expire.
const MAX_UNRELEASED_LEASE_COUNT: usize = 1024;
/// Beyond this many names, the oldest move to [`Content::void_values`]. Each new write is compared with all of them.
const MAX_VOID_ROW_COUNT: usize = 65_536;
/// A shorter journal is not worth a checkpoint.
const MIN_SHRUNK_JOURNAL_BYTES: u64 = 256 << 10;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Content {
    pub volume_name: String,
    pub identity: Option<VolumeIdentity>,
    pub reset_count: u32,
    /// The application has been told `VolumeRecreated`, so the next sync resets the replica.
    pub is_reset_due: bool,
    pub snapshot: Option<SnapshotInfo>,
    pub lease_id: Option<LeaseId>,
    /// Leases of other sync attempts, each with its snapshot if the replica was ever there.
    pub other_leases: Vec<(LeaseId, Option<Lsn>)>,
    pub entries: Entries,
    pub pins: BTreeMap<String, Script>,
    pub rowid_slot: RowidSlot,
    pub token_successors: Successors,
    /// The newest snapshot that an outcome or a sync has named.
    pub latest_seen_snapshot: Option<SnapshotId>,
    /// The LSN of the first snapshot since the replica was created or reset.
    pub first_lsn: Option<Lsn>,
    pub recent_outcomes: RecentOutcomes,
    /// The rows that a write has shown and not committed, until the application is told. Oldest first.
    pub void_rows: Vec<(TransactionId, ShownRow)>,
    /// The names that exceeded [`MAX_VOID_ROW_COUNT`].
    pub void_values: VoidValues,
    /// Replaced by each move. It may have no unrecorded entry left.
    pub recording_base: Option<RecordingBase>,
    /// The id of the volume that was restored from a backup of `identity`, and continues its history.
    pub restored_id: Option<VolumeId>,
    /// The last LSN of a restored volume that lacks commits which the replica has seen, until the reset.
    pub restored_lsn: Option<Lsn>,
    /// What the applied writes have assigned since a write that is still in the outbox has failed.
    pub assignments: Assignments,
    /// The replica was reset, and no report has told the application.
    pub has_unreported_reset: bool,
    /// False until the first opening by a release that stores `assignments`.
    pub tracks_assignments: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Change {
    Bound(VolumeIdentity),
    ResetDue,
    Reset,
    LeaseRequested(LeaseId),
    LeasesReleased(Vec<LeaseId>),
    Moved {
        snapshot: SnapshotInfo,
        lease_id: LeaseId,
    },
    /// Replaces any entry with the same id.
    EntryStored(Box<OutboxEntry>),
    EntrySent(TransactionId),
    EntryDecided(TransactionId, EntryState),
    EntryRemoved(TransactionId),
    Pinned(String, Option<Box<Script>>),
    EntryReported(TransactionId),
    /// The servers have staged this many bytes of the entry.
    EntryStaged(TransactionId, u64),
    ScriptMoved(TransactionId, StoredScript),
    SlotOwnerChosen(Option<u64>),
    SlotAssigned {
        owner: u64,
        slot: u32,
    },
    RowidsAllocated(RowidAllocator),
    TokenSucceeded(Successor),
    /// The entries with these sequences move to the end of the outbox.
    EntriesMoved(BTreeSet<u64>),
    /// Like `EntryDecided`, with the result of the write.
    EntrySucceeded(TransactionId, EntryState, Arc<Rows>),
    SnapshotSeen(SnapshotId),
    RowsVoided(TransactionId, Vec<ShownRow>),
    VoidRowsReported(Vec<(TransactionId, ShownRow)>),
    VoidValuesReported(Vec<ShownRow>),
    /// Precedes `Moved`.
    RecordingBaseStored(Option<Box<RecordingBase>>),
    VolumeRestored(VolumeId),
    CommitsLost {
        last_lsn: Lsn,
    },
    CellsAssigned(Box<Assignments>),
    AssignmentsCleared,
    /// Sets [`Content::has_unreported_reset`].
    ResetReportDue(bool),
    /// Sets [`Content::tracks_assignments`].
    AssignmentTrackingStarted,
}

impl Content {
    pub fn apply_change(&mut self, change: Change) {
        match change {
            Change::Bound(identity) => self.identity = Some(identity),
            Change::AssignmentTrackingStarted => self.tracks_assignments = true,
            Change::ResetDue => self.is_reset_due = true,
            Change::ResetReportDue(is_due) => self.has_unreported_reset = is_due,
            Change::Reset => {
                self.reset_count += 1;
                self.is_reset_due = false;
                (self.identity, self.snapshot, self.lease_id) = (None, None, None);
                self.other_leases.clear();
                self.recording_base = None;
                (self.latest_seen_snapshot, self.first_lsn) = (None, None);
                (self.rowid_slot.assignment, self.token_successors) = Default::default();
                (self.recent_outcomes, self.void_rows, self.void_values) = Default::default();
                self.restored_id = None;
                let restored_lsn = self.restored_lsn.take();
                for mut entry in self.entries.iterate_entries().cloned().collect::<Vec<_>>() {
                    let is_kept = match restored_lsn {
                        Some(last_lsn) => entry.detach_from_lost_commits(last_lsn),
                        None => entry.detach_from_volume(),
                    };
                    match is_kept {
                        true => self.entries.insert_entry(entry),
                        false => self.entries.remove_entry(entry.get_id()),
                    }
                }
            }
            Change::CellsAssigned(added) => {
                let entries = self.entries.iterate_entries();
                let unapplied = entries.filter(|entry| entry.get_applied_lsn().is_none());
                self.assignments.add_assignments(*added, unapplied);
            }
            Change::AssignmentsCleared => self.assignments = Assignments::default(),
            Change::VolumeRestored(id) => self.bind_restored_volume(id),
            Change::CommitsLost { last_lsn } => self.restored_lsn = Some(last_lsn),
            Change::LeaseRequested(lease_id) => {
                if self.other_leases.len() >= MAX_UNRELEASED_LEASE_COUNT {
                    self.other_leases.remove(0);
                }
                self.other_leases.push((lease_id, None));
            }
            Change::LeasesReleased(ids) => self.other_leases.retain(|(id, _)| !ids.contains(id)),
            Change::Moved { snapshot, lease_id } => {
                let previous_lsn = self.snapshot.replace(snapshot).map(|previous| previous.id.lsn);
                self.other_leases.retain(|&(id, _)| id != lease_id);
                if previous_lsn.is_none() {
                    self.first_lsn = Some(snapshot.id.lsn);
                }
                let previous_lease = self.lease_id.replace(lease_id);
                self.other_leases.extend(previous_lease.map(|id| (id, previous_lsn)));
                self.remove_included_entries();
            }
            Change::EntryStored(entry) => {
                if !entry.is_live() {
                    self.forget_failed_write(entry.get_id());
                }
                self.entries.insert_entry(*entry);
            }
            Change::EntrySent(id) => self.entries.update_entry(id, |entry| {
                (entry.is_sent, entry.has_obsolete_request) = (true, false);
            }),
            Change::EntriesMoved(sequences) => self.entries.move_entries_to_end(sequences),
            Change::EntryReported(id) => self.entries.update_entry(id, |it| it.is_reported = true),
            Change::EntryStaged(id, byte_count) => {
                self.entries.update_entry(id, |entry| entry.staged_bytes = byte_count);
            }
            Change::ScriptMoved(id, script) => {
                self.entries.update_entry(id, |entry| entry.stored_script = Some(script));
            }
            Change::EntryDecided(id, state) => {
                match state {
                    EntryState::Committed { snapshot } => {
                        self.apply_change(Change::SnapshotSeen(snapshot))
                    }
                    EntryState::Unchanged { .. } => {}
                    _ => self.forget_failed_write(id),
                }
                self.entries.update_entry(id, |entry| entry.state = state);
                self.remove_included_entries();
            }
            Change::EntrySucceeded(id, state, rows) => {
                if let Some(entry) = self.entries.find_entry(id) {
                    self.recent_outcomes.add_outcome(entry, &state, &rows);
                }
                self.entries.update_entry(id, |entry| entry.rows = Some(rows));
                self.apply_change(Change::EntryDecided(id, state));
            }
            Change::SnapshotSeen(snapshot) => {
                let newer = self.latest_seen_snapshot.filter(|seen| seen.lsn >= snapshot.lsn);
                self.latest_seen_snapshot = newer.or(Some(snapshot));
            }
            Change::RowsVoided(id, rows) => {
                self.void_rows.extend(rows.into_iter().map(|row| (id, row)));
                let excess_count = self.void_rows.len().saturating_sub(MAX_VOID_ROW_COUNT);
                self.void_values.add_rows(self.void_rows.drain(..excess_count).map(|(_, row)| row));
            }
            Change::VoidRowsReported(rows) => self.void_rows.retain(|row| !rows.contains(row)),
            Change::VoidValuesReported(rows) => self.void_values.remove_rows(&rows),
            Change::RecordingBaseStored(base) => self.recording_base = base.map(|base| *base),
            Change::EntryRemoved(id) => self.entries.remove_entry(id),
            Change::Pinned(name, Some(script)) => drop(self.pins.insert(name, *script)),
            Change::Pinned(name, None) => drop(self.pins.remove(&name)),
            Change::SlotOwnerChosen(seed) => self.rowid_slot.owner_seed = seed,
            Change::SlotAssigned { owner, slot } => {
                self.rowid_slot.assignment = Some((owner, slot))
            }
            Change::RowidsAllocated(allocator) => self.rowid_slot.allocator = allocator,
            Change::TokenSucceeded(successor) => self.token_successors.add_successor(successor),
        }
    }

    fn forget_failed_write(&mut self, id: TransactionId) {
        self.token_successors.remove_write(id);
        if let Some(base) = &mut self.recording_base {
            base.writes.retain(|write| write.id != id);
        }
    }

    /// Removes the committed entries that the snapshot includes.
    fn remove_included_entries(&mut self) {
        let snapshot_lsn = self.snapshot.map_or(0, |snapshot| snapshot.id.lsn);
        while let Some(&(lsn, sequence)) = self.entries.get_index().committed.first()
            && lsn <= snapshot_lsn
        {
            self.entries.remove_entry(self.entries.get_entry(sequence).get_id());
        }
    }
}

/// Returns the content of the journal, and whether it has the format of release 0.1.0.
fn decode_content(stored: StoredContent) -> Result<(Content, bool)> {
    if stored.version == 1 {
        let (checkpoint, records) = stored
            .decode_payloads(&VERSION1_LEDGER_CONTENT, &Schema::List(&VERSION1_LEDGER_CHANGE))?;
        let mut content = version1::convert_content(checkpoint, records);
        content.derive_error_reasons();
        return Ok((content, true));
    }
    let (mut content, records): (Content, Vec<Vec<Change>>) =
        stored.decode_payloads(&LEDGER_CONTENT, &Schema::List(&LEDGER_CHANGE))?;
    content.entries.rebuild_index();
    records.into_iter().flatten().for_each(|change| content.apply_change(change));
    if stored.version <= 3 {
        content.derive_error_reasons();
    }
    Ok((content, false))
}

pub(crate) struct Ledger {
    content: Content,
    journal: Journal,
    /// The applied changes that `commit_atomically` will store together.
    batch: Option<Vec<Change>>,
}

impl std::ops::Deref for Ledger {
    type Target = Content;

    fn deref(&self) -> &Content {
        &self.content
    }
}

impl Ledger {
    /// Also returns whether [`crate::ReplicaState::finish_conversion`] must precede any change.
    pub fn open(store: &dyn DeviceStore, volume_name: &str) -> Result<(Self, bool)> {
        let (mut journal, stored) = Journal::open(store, "state", decode_content)?;
        let (content, is_converted) = stored?.unwrap_or_else(|| {
            let volume_name = volume_name.to_owned();
            (Content { volume_name, tracks_assignments: true, ..Content::default() }, false)
        });
        if content.volume_name != volume_name {
            let owner = &content.volume_name;
            bail!(InvalidArgument, "the replica belongs to volume {owner:?}, not {volume_name:?}");
        }
        // A killed process may have left records that a power loss could still take back. If this
        // fails, the next change writes a checkpoint.
        let _ = journal.sync();
        Ok((Self { content, journal, batch: None }, is_converted))
    }

    /// Returns [`Entries::ended_entries`], which is not stored.
    pub fn get_ended_entries(&mut self) -> &mut Option<Vec<OutboxEntry>> {
        &mut self.content.entries.ended_entries
    }

    fn prepare_journal(&mut self) -> Result<()> {
        if self.journal.needs_checkpoint() && self.batch.is_none() {
            self.journal.write_checkpoint(&self.content)?;
        }
        Ok(())
    }

    /// Applies `changes` atomically once they are durable, or not at all.
    pub fn commit_changes(&mut self, mut changes: Vec<Change>) -> Result<()> {
        // Repeating these changes is harmless, and the error may end up as that of an unrelated write.
        let result = self.drain_changes_durably(&mut changes);
        result.map_err(|error| Error { may_be_applied: false, ..error })
    }

    /// Like [`Self::commit_changes`], for `changes` followed by the new `entry`.
    ///
    /// If a reopening may find the record despite an error, the application must not submit the write
    /// again. The entry is then queued in memory too, and the error has `is_queued`.
    pub fn commit_entry(&mut self, mut changes: Vec<Change>, entry: OutboxEntry) -> Result<()> {
        // A retry is derived from a stored entry, so its repetition has the same id.
        let (id, is_new) = (entry.get_id(), !entry.is_retry);
        changes.push(Change::EntryStored(Box::new(entry)));
        match self.drain_changes_durably(&mut changes) {
            Err(error) if error.may_be_applied && is_new => {
                changes.into_iter().for_each(|change| self.apply_in_memory(change));
                // Marking it as sent writes the checkpoint that makes it durable.
                self.content.entries.update_entry(id, |entry| entry.is_sent = false);
                Err(error.with_queued_write(id))
            }
            result => result,
        }
    }

    /// Applies and removes `changes` once they are durable.
    fn drain_changes_durably(&mut self, changes: &mut Vec<Change>) -> Result<()> {
        if self.batch.is_some() {
            changes.drain(..).for_each(|change| self.append_change(change));
            return Ok(());
        }
        self.prepare_journal()?;
        self.journal.append_durably(changes)?;
        changes.drain(..).for_each(|change| self.content.apply_change(change));
        // An empty record says that the previous one was durable, so damage to it is detected.
        let _ = self.journal.append(&Vec::<Change>::new());
        Ok(())
    }

    /// Applies `change`, which becomes durable with the next commit.
    pub fn append_change(&mut self, change: Change) {
        match &mut self.batch {
            Some(batch) => batch.push(change.clone()),
            None => drop(self.prepare_journal().and_then(|()| self.journal.append(&vec![&change]))),
        }
        self.content.apply_change(change);
    }

    /// Applies `change` to a ledger whose next write is a checkpoint.
    pub fn apply_in_memory(&mut self, change: Change) {
        assert!(self.journal.needs_checkpoint(), "the journal would lack a change");
        self.content.apply_change(change);
    }

    /// Writes a checkpoint if the journal is much longer than one would be.
    pub fn shrink_journal(&mut self) {
        let length = self.journal.get_length();
        if length < MIN_SHRUNK_JOURNAL_BYTES {
            return;
        }
        let others = (&self.pins, &self.token_successors, &self.recent_outcomes, &self.void_rows);
        let other_bytes = lazypage_core::count_message_bytes(&(
            others,
            &self.void_values,
            &self.recording_base,
            &self.assignments,
        ));
        if length / 4 > self.entries.get_index().memory_bytes + other_bytes as u64 {
            // After a failure, the next change writes a checkpoint.
            let _ = self.journal.write_checkpoint(&self.content);
        }
    }

    /// Makes every applied change durable.
    pub fn sync(&mut self) -> Result<()> {
        self.prepare_journal()?;
        self.journal.sync()
    }
}
