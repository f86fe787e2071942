//! Reads the journal `state` of release 0.1.0, and converts it. These types must not change.
//!
//! That release gave a queued insert a provisional rowid, which the server could replace. Every
//! write keeps its id and digest, so the server answers one that it has already decided.
//! - A write whose provisional rowid the application saw is cancelled, and so is one that names it.
//! - Any other loses its expectations, which hid those rowids. It is recorded again on the same
//!   snapshot.

use std::{cell::LazyCell, collections::BTreeMap, sync::Arc};

use lazypage_core::{
    Digest, LeaseId, Lsn, Result, SnapshotId, TransactionId, error, script,
    version1::{Error, RowidRange, Script},
    wire::{SnapshotInfo, WriteRef},
};
use serde::Deserialize;

use crate::{
    EntryState, OutboxEntry, ReplicaState, VolumeIdentity, WriteMode, ledger,
    page_write::PageWriteVersion1,
    retry::{VoidRowid, collect_integers},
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

/// What a script of release 0.1.0 says about provisional rowids.
struct RowidUse {
    /// The rowids of its inserts that the application has seen.
    seen_ranges: Vec<RowidRange>,
    /// Whether the application may have seen a value that was computed from them.
    has_derived_values: bool,
    /// Whether it names the rowid of an insert that was discarded, or that received another one.
    has_failing_guard: bool,
    required_ids: Vec<TransactionId>,
}

type RowidUses = BTreeMap<TransactionId, RowidUse>;

/// Returns whether the statements from `first_index` on contain a member of `ranges`.
fn contains_rowid(script: &script::Script, first_index: usize, ranges: &[RowidRange]) -> bool {
    let integers = LazyCell::new(|| collect_integers(script, first_index));
    ranges.iter().any(|range| {
        integers.range(range.first..).next().is_some_and(|integer| *integer <= range.last)
    })
}

/// Marks each uncommitted entry that has shown a provisional rowid, or that may name one.
fn mark_void_rowids(content: &mut ledger::Content, uses: &RowidUses) {
    for (id, own) in uses {
        let is_uncommitted =
            |id| content.entries.find_entry(id).filter(|it| it.get_commit().is_none());
        let Some(script) = is_uncommitted(*id).and_then(|entry| entry.new_script.as_deref()) else {
            continue;
        };
        let required_ids = own.required_ids.iter().filter(|&&id| is_uncommitted(id).is_some());
        let names_required_rowid = required_ids.filter_map(|id| uses.get(id)).any(|required| {
            required.has_derived_values || contains_rowid(script, 0, &required.seen_ranges)
        });
        // The first statement precedes every rowid that its own write has shown.
        let names_rowid = own.has_failing_guard
            || names_required_rowid
            || contains_rowid(script, 1, &own.seen_ranges);
        let void_rowid = (names_rowid.then_some(VoidRowid::Reassignable))
            .or((!own.seen_ranges.is_empty()).then_some(VoidRowid::Unused));
        content.entries.update_entry(*id, |entry| entry.void_rowid = void_rowid);
    }
}

/// Adds `entry`, with its script not yet stored.
fn add_entry(content: &mut ledger::Content, uses: &mut RowidUses, entry: Entry) {
    let mut converted = OutboxEntry::new(entry.reference, entry.digest, entry.mode);
    let existing = content.entries.find_entry(entry.reference.id);
    converted.sequence = existing.map_or(content.entries.get_next_sequence(), |it| it.sequence);
    converted.pages = entry.pages.map(|pages| Arc::new(pages.into()));
    // The dependents of a forced write preceded it. Their retry derives that requirement again.
    let required = entry.requires.iter().filter_map(|it| content.entries.find_entry(it.id));
    let earlier = required.map(|it| it.sequence).filter(|&it| it < converted.sequence);
    converted.requirements.add_sequences(converted.sequence, earlier);
    (converted.is_sent, converted.is_reported) = (entry.is_sent, entry.is_reported);
    converted.state = entry.state.into();
    if let Some(script) = entry.script {
        let rowid_use = RowidUse {
            seen_ranges: script.rowids.pinned.clone(),
            has_derived_values: script.write_set.is_unbounded && !script.rowids.pinned.is_empty(),
            has_failing_guard: script.has_failing_guard(),
            required_ids: entry.requires.iter().map(|required| required.id).collect(),
        };
        uses.insert(entry.reference.id, rowid_use);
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
    let mut uses = RowidUses::new();
    checkpoint.entries.into_iter().for_each(|entry| add_entry(&mut content, &mut uses, entry));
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
                add_entry(&mut content, &mut uses, *entry);
                continue;
            }
            Change::RowidsReassigned(_) | Change::ReassignmentsReported => continue,
        };
        content.apply_change(change);
    }
    mark_void_rowids(&mut content, &uses);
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
            // Pages commit with the rowids that they were built with.
            let is_script = entry.pages.is_none();
            entry.is_opaque &= is_sent && is_script;
            let is_outdated = entry.reference.created_lsn < self.get_lsn();
            let refusal = match entry.lacks_expectations() && is_outdated {
                _ if entry.void_rowid.is_some() => {
                    Some("it has a provisional rowid that was shown")
                }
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
            self.block_if_requirement_failed(&mut entry);
            self.ledger.apply_in_memory(ledger::Change::EntryStored(Box::new(entry)));
        }
        self.ledger.sync()
    }
}
