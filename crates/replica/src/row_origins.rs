//! Names the device's own writes that stored the rows which a write or a read token relies on.
//!
//! Those commits follow the snapshot of its view. Without their ids, a server could take their rows
//! for replacements. A missing id can cause a conflict, but never hides one.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
};

use lazypage_core::{
    Lsn, TransactionId,
    script::{
        MAX_ROW_ORIGIN_COUNT, RowBasis, RowOrigin, RowSource, Script, TableRowids, ViewLsn,
        write_set::ReliedKeys,
    },
};

use crate::{OutboxEntry, ReplicaState, WriteMode};

/// How many of the latest entries are named, among those whose rows are not known one by one.
pub(crate) const MAX_UNKEYED_ENTRY_COUNT: usize = 64;

/// The latest commits with new rows that have left the outbox. A sync can remove one while a
/// transaction still runs on an older view that shows it.
#[derive(Default)]
pub(crate) struct RemovedCommits(VecDeque<(Lsn, TransactionId)>);

impl RemovedCommits {
    pub fn add_entry(&mut self, entry: &OutboxEntry) {
        if let Some(snapshot) = entry.get_commit().filter(|_| entry.accesses.may_create_key()) {
            self.0.truncate(MAX_UNKEYED_ENTRY_COUNT - 1);
            self.0.push_front((snapshot.lsn, entry.get_id()));
        }
    }

    /// Iterates over those that the snapshot `view_lsn` lacks.
    fn iterate_ids_after(&self, view_lsn: Option<Lsn>) -> impl Iterator<Item = TransactionId> {
        let view_lsn = view_lsn.unwrap_or(Lsn::MAX);
        self.0.iter().filter(move |(lsn, _)| *lsn > view_lsn).map(|(_, id)| *id)
    }
}

/// Returns the snapshot of `basis`, if it states one.
pub(crate) fn find_view_lsn(basis: Option<&RowBasis>) -> Option<Lsn> {
    let ViewLsn::At(lsn) = basis?.view else { return None };
    Some(lsn)
}

/// Adds the write `id` to the origins of `basis`, unless it is there. See [`RowOrigin::rowids`].
pub(crate) fn add_own_write(basis: &mut RowBasis, id: TransactionId, rowids: Option<TableRowids>) {
    let (origins, source) = (&mut basis.origins, RowSource::Write(id));
    let has_rows = |rowids: &Option<TableRowids>| rowids.as_ref().is_some_and(|it| !it.is_empty());
    // The other half is left to resolutions and to the server.
    if origins.len() < MAX_ROW_ORIGIN_COUNT / 2
        && origins.iter().all(|it| it.source != source || has_rows(&it.rowids) != has_rows(&rowids))
    {
        origins.push(RowOrigin { source, rowids });
    }
}

/// Adds to `basis` the `Rows::sequential_rowids` of the own commit `id`.
pub(crate) fn add_own_numbers(
    basis: &mut RowBasis,
    id: TransactionId,
    numbers: &[(String, Range<i64>)],
) {
    let mut rowids = TableRowids::new();
    for (table, range) in numbers.iter().filter(|it| !it.1.is_empty()) {
        rowids.entry(table.clone()).or_default().insert_range(range.start..=range.end - 1);
    }
    add_own_write(basis, id, Some(rowids));
}

impl ReplicaState {
    /// Iterates over the live entries before `sequence` that may have stored a row of `keys`, the
    /// latest first. `may_overlap` selects among those whose commits can differ from their keys.
    fn find_row_writers(
        &self,
        keys: &ReliedKeys,
        sequence: u64,
        may_overlap: impl Fn(&OutboxEntry) -> bool,
    ) -> impl Iterator<Item = TransactionId> {
        let (entries, index) = (&self.ledger.entries, self.ledger.entries.get_index());
        let iterate_writers = |key: u64, max_count: usize| {
            let writers = entries.get_dependencies().iterate_writers(key, sequence);
            writers.filter(|writer| index.live.contains(writer)).take(max_count)
        };
        let mut writers = BTreeSet::new();
        writers.extend(keys.row_keys.iter().flat_map(|key| iterate_writers(*key, 1)));
        for key in &keys.table_keys {
            writers.extend(iterate_writers(*key, MAX_UNKEYED_ENTRY_COUNT));
        }
        let has_final_keys = |entry: &OutboxEntry| {
            entry.mode != WriteMode::Script && entry.is_recorded && !entry.footprint.has_placeholder
        };
        let unbounded = entries.get_dependencies().get_unbounded_entries();
        for set in [&index.keyless, &index.committed_without_local_run, unbounded] {
            let latest = set.range(..sequence).rev().take(MAX_UNKEYED_ENTRY_COUNT);
            let unkeyed = latest
                .map(|sequence| entries.get_entry(*sequence))
                .filter(|entry| entry.is_live() && !has_final_keys(entry) && may_overlap(entry));
            writers.extend(unkeyed.map(|entry| entry.sequence));
        }
        // A schema change may have given the table its name.
        writers.extend(index.schema_changes.range(..sequence).rev().take(MAX_UNKEYED_ENTRY_COUNT));
        writers.into_iter().rev().map(|sequence| entries.get_entry(sequence).get_id())
    }

    /// Completes `basis`, whose rows have `keys` and were read with the entries before `sequence`.
    pub fn add_token_origins(&self, basis: &mut RowBasis, keys: &ReliedKeys, sequence: u64) {
        let removed =
            self.ledger.entries.removed_commits.iterate_ids_after(find_view_lsn(Some(basis)));
        let writers = self.find_row_writers(keys, sequence, |_| true);
        writers.chain(removed).for_each(|id| add_own_write(basis, id, None));
    }

    /// Adds to `basis` the rows that the commits of the entries before `sequence` have numbered in
    /// sequential tables. Its view must have been built with those outcomes.
    pub fn add_numbered_rows(&self, basis: &mut Option<Box<RowBasis>>, sequence: u64) {
        let (entries, index) = (&self.ledger.entries, self.ledger.entries.get_index());
        let latest = index.committed_without_local_run.range(..sequence).rev();
        for entry in entries.select_entries(latest).take(MAX_UNKEYED_ENTRY_COUNT) {
            let Some(rows) = entry.rows.as_ref().filter(|it| !it.sequential_rowids.is_empty())
            else {
                continue;
            };
            add_own_numbers(basis.get_or_insert_default(), entry.get_id(), &rows.sequential_rowids);
        }
    }

    /// Completes the basis of `script`, which `entry` is about to be stored with.
    pub(crate) fn add_write_origins(&self, entry: &OutboxEntry, script: &mut Arc<Script>) {
        let may_overlap =
            |earlier: &OutboxEntry| entry.accesses.may_use_rows_stored_by(&earlier.accesses);
        let keys = &script.write_set.details.relied_keys;
        if entry.mode == WriteMode::Script
            || (keys.table_keys.is_empty() && !entry.needs_recording())
        {
            return;
        }
        // The commits since the view of a retried write may have followed it. A basis at the seen
        // snapshot already names those before `created_lsn`.
        let view_lsn = find_view_lsn(script.basis.as_deref()).max(entry.reference.created_lsn);
        let removed = self
            .ledger
            .entries
            .removed_commits
            .iterate_ids_after(view_lsn.filter(|_| !entry.is_retry));
        let mut origins = Vec::from_iter(removed.map(|id| (id, None)));
        if entry.needs_recording() {
            let (entries, index) = (&self.ledger.entries, self.ledger.entries.get_index());
            let latest = index.live.range(..entry.sequence).rev().take(MAX_UNKEYED_ENTRY_COUNT);
            let latest = latest.map(|sequence| entries.get_entry(*sequence));
            let writers = latest.filter(|earlier| may_overlap(earlier));
            origins.extend(writers.map(|earlier| (earlier.get_id(), None)));
        } else {
            let writers = self.find_row_writers(keys, entry.sequence, may_overlap);
            origins.extend(writers.map(|id| (id, None)));
            // The server takes each required write for an origin. A node of release 0.4.0 then counts
            // the number that its commit assigns, although the view may have another row under it.
            let numbered = (self.iterate_requirements(entry))
                .filter(|required| required.is_queued() && required.footprint.has_placeholder);
            origins.extend(numbered.map(|required| (required.get_id(), Some(TableRowids::new()))));
        }
        for (id, rowids) in origins {
            add_own_write(Arc::make_mut(script).basis.get_or_insert_default(), id, rowids);
        }
    }
}
