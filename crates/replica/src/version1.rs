//! Reads the journal `state` of release 0.1.0, and converts it. These types must not change.
//!
//! That release gave a queued insert a provisional rowid, which the server could replace. Every
//! write keeps its id and digest, so the server answers one that it has already decided.
//! - A `checked` write whose provisional rowid the application saw commits with it, or is refused.
//!   Any other such write is cancelled, and so is one that names its rowid.
//! - Any other is recorded again with final rowids, and is refused unless that run reproduces its old
//!   expectations.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use lazypage_core::{
    Digest, LeaseId, Lsn, Result, SnapshotId, TransactionId, error,
    format::legacy::Layout,
    script::{self, RowidSource, TimeZone},
    version1::{Error, RowidGuard, RowidRange, Script, Value},
    wire::{SnapshotInfo, WriteRef},
};
use serde::Deserialize;

use crate::{
    EntryState, OutboxEntry, ReplicaState, VolumeIdentity, WriteMode, ledger,
    outbox::ignore_damage,
    page_write::PageWriteVersion1,
    retry::{VoidRowid, collect_integers},
    script_file::StoredScript,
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
    /// The provisional rowids of earlier writes that it names.
    guards: Vec<RowidGuard>,
    inserted_ranges: Vec<RowidRange>,
    /// The committed rows among them. That release counted an update of a full-text row as an insert.
    updated_rows: Vec<(String, i64)>,
    is_recorded: bool,
}

type RowidUses = BTreeMap<TransactionId, RowidUse>;

/// Returns whether the statements from `first_index` on contain a member of `ranges`.
fn contains_rowid(script: &script::Script, first_index: usize, ranges: &[RowidRange]) -> bool {
    let integers = LazyCell::new(|| collect_integers(script, first_index));
    ranges.iter().any(|range| {
        integers.range(range.first..).next().is_some_and(|integer| *integer <= range.last)
    })
}

/// Returns the committed rows that an UPDATE of `script` has deleted and inserted again.
fn list_updated_rows(script: &Script) -> Vec<(String, i64)> {
    let is_update =
        |sql| script::tokens::tokenize(sql).next().is_some_and(|it| it.is_keyword("UPDATE"));
    let updates = script.statements.iter().filter(|statement| is_update(&statement.sql));
    let mut updated_rows = Vec::new();
    for table in updates.flat_map(|it| &it.expect).flat_map(|it| &it.tables) {
        for row in table.sample.iter().flat_map(|sample| &sample.rows) {
            if let [Value::Text(label), Value::Integer(rowid), ..] = &row[..]
                && label == "deleted"
            {
                updated_rows.push((table.table.clone(), *rowid));
            }
        }
    }
    updated_rows
}

/// Makes `script` commit only with the rowids that it has shown, and on the rows that it has named.
fn keep_rowids(script: &mut script::Script, own: &RowidUse) {
    let mut named_rows = BTreeSet::new();
    for guard in own.guards.iter().filter(|it| named_rows.insert((&it.table, it.rowid))) {
        script.based_on.get_or_insert_default().queries.push(guard.clone().into());
    }
    let expectations = script.statements.iter_mut().flat_map(|statement| &mut statement.expect);
    let mut digests = expectations.flat_map(|it| &mut it.version1_digests);
    if let Some(last) = digests.rfind(|it| !it.tables.is_empty() && !own.seen_ranges.is_empty()) {
        last.inserted_ranges.clone_from(&own.inserted_ranges);
        script.rowids = RowidSource::Native;
    }
}

/// Marks each uncommitted entry that has shown a provisional rowid, or that may name one. It examines
/// all earlier entries, since that release did not store a requirement that another one implied.
fn mark_void_rowids(content: &mut ledger::Content, uses: &RowidUses) {
    let uncommitted = content.entries.iterate_entries().filter(|it| it.get_commit().is_none());
    let scripts: Vec<_> =
        uncommitted.map(|it| (it.get_id(), it.new_script.clone(), it.pages.is_some())).collect();
    let (mut seen_ranges, mut inserted_ranges) = (Vec::new(), Vec::<&RowidRange>::new());
    let mut updated_rows = BTreeSet::new();
    let (mut has_derived_values, mut has_raw_pages) = (false, false);
    // The rowids that no write keeps, whether one was shown, and the last entry that keeps its own.
    let (mut lost_ranges, mut has_lost_rowid, mut keeper) =
        (Vec::<&RowidRange>::new(), false, None);
    for (id, script, has_pages) in scripts {
        let Some((script, own)) = script.zip(uses.get(&id)) else {
            has_raw_pages |= has_pages;
            continue;
        };
        let is_provisional = |guard: &RowidGuard| {
            !updated_rows.contains(&(guard.table.clone(), guard.rowid))
                && inserted_ranges.iter().any(|it| {
                    it.table == guard.table && (it.first..=it.last).contains(&guard.rowid)
                })
        };
        // The first statement precedes every rowid that its own write has shown.
        let names_rowid = own.has_failing_guard
            || has_derived_values
            || own.guards.iter().any(is_provisional)
            || contains_rowid(&script, 0, &seen_ranges)
            || contains_rowid(&script, 1, &own.seen_ranges);
        // Nothing says which rowids raw pages have. They keep them if they commit, and block this
        // write if they do not, so only force has to be ruled out.
        let may_name_rowid = has_raw_pages && !collect_integers(&script, 0).is_empty();
        let uses_rowid = names_rowid || !own.seen_ranges.is_empty();
        let is_lost = |table: &String| lost_ranges.iter().any(|it| it.table == *table);
        let mut is_kept = uses_rowid
            && !has_lost_rowid
            && !has_raw_pages
            && !has_pages
            && !own.has_failing_guard
            && own.is_recorded
            && !own.guards.iter().any(|guard| is_lost(&guard.table))
            && !own.seen_ranges.iter().any(|range| is_lost(&range.table));
        let Some(mut entry) = content.entries.find_entry(id).cloned() else { continue };
        entry.void_rowid = ((names_rowid || may_name_rowid).then_some(VoidRowid::Reassignable))
            .or((!own.seen_ranges.is_empty()).then_some(VoidRowid::Unused));
        let mut script = Arc::unwrap_or_clone(script);
        keep_rowids(&mut script, own);
        let is_native = script.rowids == RowidSource::Native;
        is_kept &= entry.is_queued()
            && (own.seen_ranges.is_empty() || (is_native && entry.mode == WriteMode::Checked));
        if is_kept {
            entry.set_script(Arc::new(script));
            entry.requirements.add_sequences(entry.sequence, keeper);
        } else if uses_rowid && !has_pages {
            cancel_converted_entry(&mut entry, "it has a provisional rowid that was shown");
        }
        match is_kept && is_native {
            true => keeper = Some(entry.sequence),
            false => lost_ranges.extend(&own.inserted_ranges),
        }
        // A write that was sent before its rowid was shown may have committed with another.
        has_lost_rowid |= !own.seen_ranges.is_empty() && (!is_kept || entry.is_sent);
        content.entries.insert_entry(entry);
        seen_ranges.extend(own.seen_ranges.iter().cloned());
        updated_rows.extend(own.updated_rows.iter().cloned());
        inserted_ranges.extend(&own.inserted_ranges);
        has_derived_values |= own.has_derived_values;
    }
}

fn cancel_converted_entry(entry: &mut OutboxEntry, cause: &str) {
    if entry.is_queued() {
        entry.state = EntryState::Cancelling(error!(
            Conflict,
            "release 0.1.0 queued this write, and {cause}"
        ));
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
    (converted.state, converted.is_converted) = (entry.state.into(), true);
    if let Some(script) = entry.script {
        let rowid_use = RowidUse {
            seen_ranges: script.rowids.pinned.clone(),
            has_derived_values: script.write_set.is_unbounded && !script.rowids.pinned.is_empty(),
            has_failing_guard: script.has_failing_guard(),
            guards: script.statements.iter().flat_map(|it| it.rowid_guards.clone()).collect(),
            inserted_ranges: script.rowids.inserted.clone(),
            updated_rows: list_updated_rows(&script),
            is_recorded: entry.is_recorded,
        };
        uses.insert(entry.reference.id, rowid_use);
        converted.is_opaque = !script.rowids.inserted.is_empty() || !entry.is_recorded;
        converted.set_script(Arc::new(script.into()));
        if entry.is_recorded {
            converted.mark_shown_rows_unknown();
        }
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
    /// Gives each converted script the zone of `read_time_zone`. Release 0.1.0 stored no time zone, and
    /// the servers have none of their own.
    pub fn complete_time_zones(&mut self, read_time_zone: impl FnOnce() -> TimeZone) -> Result<()> {
        let time_zone = std::cell::LazyCell::new(read_time_zone);
        let mut entries = Vec::new();
        for entry in self.iterate_entries().filter(|entry| !entry.is_recorded) {
            let skeleton = ignore_damage(self.load_script_skeleton(entry))?;
            if skeleton.is_some_and(|script| script.time_zone == TimeZone::Unknown) {
                entries.push(entry.clone());
            }
        }
        for mut entry in entries {
            let Some(mut script) = ignore_damage(self.load_script(&entry))? else { continue };
            Arc::make_mut(&mut script).time_zone = time_zone.clone();
            // On a full disk, the next opening tries again.
            if let Ok((stored, _)) =
                self.script_file.store_script(script, entry.pages.is_none(), &mut self.cache)
            {
                entry.stored_script = Some(stored);
                self.ledger.append_change(ledger::Change::EntryStored(Box::new(entry)));
            }
        }
        Ok(())
    }

    /// Completes the conversion of the entries that release 0.2.0 has converted and not yet recorded.
    /// It dropped their expectations, so no recording could be checked. It also missed that a write
    /// can name a provisional rowid through a chain of requirements.
    pub(crate) fn repair_earlier_conversion(&mut self) -> Result<()> {
        let is_candidate = |entry: &&OutboxEntry| {
            let layout = entry.stored_script.as_ref().map(StoredScript::get_layout);
            !entry.is_recorded && entry.get_commit().is_none() && layout == Some(Layout::Version2)
        };
        for mut entry in self.iterate_entries().filter(is_candidate).cloned().collect::<Vec<_>>() {
            // Release 0.2.0 gave each of its own writes a time zone. A damaged script is never sent.
            let script = ignore_damage(self.load_script_skeleton(&entry))?;
            let Some(script) = script.filter(|it| it.time_zone == TimeZone::Unknown) else {
                continue;
            };
            let previous = (entry.state.clone(), entry.void_rowid);
            let may_have_rowid = |it: &&OutboxEntry| it.void_rowid.is_some();
            let mut earlier = self.iterate_entries().take_while(|it| it.sequence < entry.sequence);
            let has_raw_pages = earlier
                .any(|it| it.pages.is_some() && !it.has_script() && it.get_commit().is_none());
            drop(earlier);
            if (has_raw_pages
                || self.collect_failed_requirements(&entry).iter().any(may_have_rowid))
                && !collect_integers(&script, 0).is_empty()
            {
                entry.void_rowid = Some(VoidRowid::Reassignable);
            }
            if entry.has_lost_recording && entry.lacks_expectations() {
                cancel_converted_entry(&mut entry, "release 0.2.0 has dropped its expectations");
            }
            if previous != (entry.state.clone(), entry.void_rowid) {
                self.ledger.append_change(ledger::Change::EntryStored(Box::new(entry)));
            }
        }
        Ok(())
    }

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
            let mut statements = entry.new_script.iter().flat_map(|script| &script.statements);
            let has_never_run = statements.all(|statement| statement.expect.is_none());
            if entry.lacks_expectations() && has_never_run && is_outdated {
                cancel_converted_entry(
                    &mut entry,
                    "the replica has left the snapshot that it was made on",
                );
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
