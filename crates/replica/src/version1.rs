//! Reads the journal `state` of release 0.1.0, and converts it. These types must not change.
//!
//! That release gave a queued insert a provisional rowid, which the server could replace. Every
//! write keeps its id and digest, so the server answers one that it has already decided.
//! - A write whose provisional rowid the application saw is cancelled, and so is one that names it.
//! - Any other loses its expectations, which hid those rowids. It is recorded again on the same
//!   snapshot.

use std::{collections::BTreeMap, sync::Arc};

use lazypage_core::{
    Digest, LeaseId, Lsn, Result, SnapshotId, TransactionId, error,
    version1::{Error, RowidRange, Script},
    wire::{SnapshotInfo, WriteRef},
};
use serde::Deserialize;

use crate::{
    EntryState, OutboxEntry, ReplicaState, VolumeIdentity, WriteMode, ledger,
    page_write::PageWriteVersion1,
};

#[derive(Deserialize)]
pub(crate) enum State {
    Queued,
    Committed { snapshot: SnapshotId, _rowids: Vec<RowidRange> },
    Refused { error: Error, is_recorded: bool },
    Unknown(Error),
    Cancelling(Error),
    Discarding,
}

#[derive(Deserialize)]
pub(crate) struct Entry {
    reference: WriteRef,
    digest: Digest,
    mode: WriteMode,
    script: Option<Script>,
    pages: Option<PageWriteVersion1>,
    is_recorded: bool,
    requires: Vec<WriteRef>,
    is_sent: bool,
    state: State,
    is_reported: bool,
    _byte_count: usize,
}

#[derive(Deserialize)]
pub(crate) struct Content {
    volume_name: String,
    identity: Option<VolumeIdentity>,
    reset_count: u32,
    is_reset_due: bool,
    snapshot: Option<SnapshotInfo>,
    lease_id: Option<LeaseId>,
    other_leases: Vec<(LeaseId, Option<Lsn>)>,
    entries: Vec<Entry>,
    pins: BTreeMap<String, Script>,
    _reassigned_rowids: Vec<(TransactionId, RowidRange)>,
}

#[derive(Deserialize)]
pub(crate) enum Change {
    Bound(VolumeIdentity),
    ResetDue,
    Reset,
    LeaseRequested(LeaseId),
    LeasesReleased(Vec<LeaseId>),
    Moved { snapshot: SnapshotInfo, lease_id: LeaseId },
    EntryStored(Box<Entry>),
    EntrySent(TransactionId),
    EntryDecided(TransactionId, State),
    EntryRemoved(TransactionId),
    Pinned(String, Option<Box<Script>>),
    EntryReported(TransactionId),
    RowidsReassigned(#[allow(dead_code, reason = "decoded only")] (TransactionId, RowidRange)),
    ReassignmentsReported,
}

impl From<State> for EntryState {
    fn from(state: State) -> Self {
        match state {
            State::Queued => Self::Queued,
            State::Committed { snapshot, .. } => Self::Committed { snapshot },
            State::Refused { error, is_recorded } => {
                Self::Refused { error: error.into(), is_recorded }
            }
            State::Unknown(error) => Self::Unknown(error.into()),
            State::Cancelling(error) => Self::Cancelling(error.into()),
            State::Discarding => Self::Discarding,
        }
    }
}

/// Adds `entry`, with its script not yet stored.
fn add_entry(content: &mut ledger::Content, entry: Entry) {
    let mut converted = OutboxEntry::new(entry.reference, entry.digest, entry.mode);
    let existing = content.entries.find_entry(entry.reference.id);
    converted.sequence = existing.map_or(content.entries.get_next_sequence(), |it| it.sequence);
    converted.pages = entry.pages.map(|pages| Arc::new(pages.into()));
    converted.requires = entry.requires.iter().map(|required| required.id).collect();
    (converted.is_sent, converted.is_reported) = (entry.is_sent, entry.is_reported);
    converted.state = entry.state.into();
    if let Some(script) = entry.script {
        converted.names_void_rowid = script.has_seen_rowids() || script.uses_seen_rowids();
        converted.is_opaque = !script.rowids.inserted.is_empty() || !entry.is_recorded;
        converted.has_lost_recording = entry.is_recorded;
        converted.set_script(Arc::new(script.into()));
    }
    content.entries.insert_entry(converted);
}

/// Applies `records` to `checkpoint`. [`ReplicaState::finish_conversion`] must follow.
pub(crate) fn convert_content(checkpoint: Content, records: Vec<Vec<Change>>) -> ledger::Content {
    let mut content = ledger::Content {
        volume_name: checkpoint.volume_name,
        identity: checkpoint.identity,
        reset_count: checkpoint.reset_count,
        is_reset_due: checkpoint.is_reset_due,
        snapshot: checkpoint.snapshot,
        lease_id: checkpoint.lease_id,
        other_leases: checkpoint.other_leases,
        pins: checkpoint.pins.into_iter().map(|(name, pin)| (name, pin.into())).collect(),
        ..ledger::Content::default()
    };
    checkpoint.entries.into_iter().for_each(|entry| add_entry(&mut content, entry));
    for change in records.into_iter().flatten() {
        let change = match change {
            Change::Bound(identity) => ledger::Change::Bound(identity),
            Change::ResetDue => ledger::Change::ResetDue,
            Change::Reset => ledger::Change::Reset,
            Change::LeaseRequested(id) => ledger::Change::LeaseRequested(id),
            Change::LeasesReleased(ids) => ledger::Change::LeasesReleased(ids),
            Change::Moved { snapshot, lease_id } => ledger::Change::Moved { snapshot, lease_id },
            Change::EntrySent(id) => ledger::Change::EntrySent(id),
            Change::EntryDecided(id, state) => ledger::Change::EntryDecided(id, state.into()),
            Change::EntryRemoved(id) => ledger::Change::EntryRemoved(id),
            Change::EntryReported(id) => ledger::Change::EntryReported(id),
            Change::Pinned(name, pin) => {
                ledger::Change::Pinned(name, pin.map(|pin| Box::new((*pin).into())))
            }
            Change::EntryStored(entry) => {
                add_entry(&mut content, *entry);
                continue;
            }
            Change::RowidsReassigned(_) | Change::ReassignmentsReported => continue,
        };
        content.apply_change(change);
    }
    content
}

impl ReplicaState {
    /// Stores the scripts of the converted entries, and then writes the current format. Until that
    /// write is durable, the old one is intact.
    pub(crate) fn finish_conversion(&mut self) -> Result<()> {
        let ids: Vec<_> = self.iterate_entries().map(OutboxEntry::get_id).collect();
        for id in ids {
            let mut entry = self.get_entry(id)?.clone();
            let is_sent = entry.is_sent;
            let is_void = |required: &TransactionId| {
                self.find_entry(*required).is_some_and(|it| it.names_void_rowid && !it.is_live())
            };
            // Pages commit with the rowids that they were built with.
            let is_script = entry.pages.is_none();
            entry.names_void_rowid |= entry.requires.iter().any(is_void);
            entry.is_opaque &= is_sent && is_script;
            let is_outdated = entry.reference.created_lsn < self.get_lsn();
            let refusal = match entry.lacks_expectations() && is_outdated {
                _ if entry.names_void_rowid => Some("it has a provisional rowid that was shown"),
                true => Some("the replica has left the snapshot that it was made on"),
                false => None,
            };
            if let Some(cause) = refusal.filter(|_| entry.is_queued() && is_script) {
                let error = error!(Conflict, "release 0.1.0 queued this write, and {cause}");
                entry.state = EntryState::Cancelling(error);
            }
            // It is recorded on the replica's snapshot, which may precede its `created_lsn`.
            entry.reference.created_lsn = entry.reference.created_lsn.min(self.get_lsn());
            self.reserve_rowids(&mut entry)?;
            self.complete_entry(&mut entry, &[])?;
            entry.is_sent = is_sent;
            self.ledger.apply_in_memory(ledger::Change::EntryStored(Box::new(entry)));
        }
        self.ledger.sync()
    }
}
