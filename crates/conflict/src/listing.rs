//! Groups the failed writes that were refused over the same rows.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::{
    Digest, Lsn, Result, TransactionId,
    script::{ConflictKind, RowChange},
};
use lazypage_replica::{FailedWrite, ReplicaState};

use super::{
    ConflictToken, RowCause, RowConflict, ScratchDatabase, WriteConflict,
    choice::Listing,
    database::{Scratch, quote_identifier},
    discardable_rows::{describe_change, list_discardable_rows},
    edits::EditedRow,
    encode_value,
    rebase::{Rebase, RebasedWrite},
    recording::Recording,
    verification::query_rebased_row,
};

/// The writes of some conflicts, in the order of the outbox.
#[derive(Debug, PartialEq)]
pub struct FailedWrites(pub(super) Vec<FailedWrite>);

/// Encodes each [`RowCause::Read`] row of the write `id`, each of its current values, and each of
/// [`RebasedWrite::keyless_read_digests`].
fn encode_read_cells(id: TransactionId, rebased: &RebasedWrite) -> impl Iterator<Item = Vec<u8>> {
    let cells =
        rebased.rows.iter().filter(|row| row.cause == RowCause::Read).flat_map(move |row| {
            let identity =
                (id, &row.table, &row.key, row.is_deleted_by_them, row.is_inserted_by_them);
            let cells = row.columns.iter().map(|column| Some((&column.name, &column.theirs)));
            cells.chain([None]).map(move |cell| encode_value(&(identity, cell)))
        });
    cells.chain(rebased.keyless_read_digests.iter().map(move |digest| encode_value(&(id, digest))))
}

impl Listing {
    /// Returns the conflict as the application sees it.
    fn into_conflict(mut self) -> WriteConflict {
        for row in self.conflict.rows.iter_mut().filter(|row| row.is_replaced) {
            (row.is_deleted_by_them, row.is_inserted_by_them) = (true, true);
        }
        self.conflict.rows.append(&mut self.discardable_rows);
        self.conflict
    }

    /// Returns whether it has shown each changed read of the write `id`.
    pub fn contains_reads(&self, id: TransactionId, rebased: &RebasedWrite) -> bool {
        encode_read_cells(id, rebased).all(|cell| self.read_cells.contains(&cell))
    }
}

/// Disjoint sets of indexes. Each element has the index of a lower one in its set, or its own.
pub struct Groups(Vec<usize>);

impl Groups {
    /// Creates `count` sets of one index each.
    pub fn new(count: usize) -> Self {
        Self(Vec::from_iter(0..count))
    }

    /// Returns the lowest index in the set of `index`.
    pub fn find_first(&mut self, mut index: usize) -> usize {
        while self.0[index] != index {
            self.0[index] = self.0[self.0[index]];
            index = self.0[index];
        }
        index
    }

    /// Unites the sets of `left` and `right`.
    pub fn join_sets(&mut self, left: usize, right: usize) {
        let (left, right) = (self.find_first(left), self.find_first(right));
        self.0[left.max(right)] = left.min(right);
    }
}

/// Merges the rows of successive writes. A cell keeps its first base and its last value.
#[derive(Default)]
pub(super) struct MergedRows(BTreeMap<Vec<u8>, (usize, Vec<RowConflict>)>);

impl MergedRows {
    /// Adds the columns of `row` that are not listed yet. A cell is listed for its first cause.
    pub fn add_row(&mut self, mut row: RowConflict) {
        let order = self.0.len();
        let (_, listed_rows) = self.0.entry(row.encode_identity()).or_insert((order, Vec::new()));
        // It becomes a part of the listed row, which then has no values of theirs.
        row.is_deleted_by_them |= row.cause == RowCause::Assigned
            && listed_rows.iter().any(|it| it.cause == row.cause && it.is_deleted_by_them);
        row.is_replaced |= listed_rows.iter().any(|listed| listed.is_replaced);
        listed_rows.iter_mut().for_each(|listed| listed.is_replaced = row.is_replaced);
        let had_columns = !row.columns.is_empty();
        for listed in listed_rows.iter_mut() {
            if listed.cause > row.cause {
                // The value moves to the row of the stronger cause.
                listed.columns.retain(|earlier| {
                    let column = row.columns.iter_mut().find(|it| it.name == earlier.name);
                    let is_written = listed.cause == RowCause::SideEffect;
                    column.map(|it| is_written.then(|| it.base = earlier.base.clone())).is_none()
                });
                continue;
            }
            row.columns.retain(|column| {
                let earlier = listed.columns.iter_mut().find(|it| it.name == column.name);
                earlier
                    .map(|it| (row.cause != RowCause::Read).then(|| it.mine = column.mine.clone()))
                    .is_none()
            });
        }
        let is_covered = listed_rows
            .iter()
            .any(|it| it.cause < row.cause && (had_columns || it.is_deleted_by_them));
        match listed_rows.iter_mut().find(|listed| listed.cause == row.cause) {
            Some(listed) => {
                listed.is_deleted_by_me = row.is_deleted_by_me;
                listed.columns.append(&mut row.columns);
            }
            None if row.columns.is_empty() && is_covered => {}
            None => listed_rows.push(row),
        }
    }

    /// Applies a later edit of the device to the listed values of its row.
    fn add_edit(&mut self, edited @ EditedRow { row: edit, .. }: &EditedRow) {
        let Some(identity) = edited.encode_listed_identity() else { return };
        let rows = self.0.get_mut(&identity).into_iter().flat_map(|(_, rows)| rows);
        for listed in rows.filter(|listed| listed.cause == RowCause::Assigned) {
            listed.is_deleted_by_me = edit.is_deleted_by_me;
            for column in &mut listed.columns {
                column.mine = edit.find_column(&column.name).unwrap_or(column).mine.clone();
            }
        }
    }

    pub fn into_rows(self) -> Vec<RowConflict> {
        let mut ordered = Vec::new();
        for (order, rows) in self.0.into_values() {
            let first_cause = rows.iter().map(|row| row.cause).min();
            let rows = rows
                .into_iter()
                .filter(|it| Some(it.cause) == first_cause || !it.columns.is_empty());
            ordered.extend(rows.map(|row| (order, row)));
        }
        ordered.sort_by_key(|(order, row)| (row.cause, *order));
        ordered.into_iter().map(|(_, row)| row).collect()
    }
}

/// Describes the rows that the refused statement of `write` changed on the device. If it changed
/// none, describes those of all statements.
fn describe_failed_rows(scratch: &mut Scratch, write: &FailedWrite) -> Result<Vec<RowConflict>> {
    let recording = Recording::load(scratch, write.id)?;
    let cause = write.error.as_ref().and_then(|error| error.conflict.as_deref());
    let cause = cause.filter(|cause| cause.kind != ConflictKind::ReadTokenChanged);
    let changes = || recording.iterate_changes().filter(|change| change.source.is_primary());
    let index = cause.map(|cause| cause.statement_index);
    let index = index.filter(|index| changes().any(|change| change.statement_index == *index));
    let is_refused = |change: &&RowChange| index.is_none_or(|it| it == change.statement_index);
    let mut rows = MergedRows::default();
    changes().filter(is_refused).for_each(|it| rows.add_row(describe_change(it, RowCause::Failed)));
    Ok(rows.into_rows())
}

/// Sets `mine` in the assigned cells of `rows`, after a rebase that has kept mine. A trigger, or an
/// UPDATE of a view, can change a cell after its last assignment. The writes have changed the keys
/// `former_keys`, which other rows may have by now.
fn read_own_values(
    scratch: &mut Scratch,
    rows: &mut [RowConflict],
    former_keys: &BTreeSet<Vec<u8>>,
) -> Result<()> {
    let rows = rows.iter_mut().filter(|row| !former_keys.contains(&row.encode_identity()));
    for row in rows.filter(|row| !row.is_deleted_by_me && !row.is_deleted_by_them) {
        let names = Vec::from_iter(row.columns.iter().map(|column| quote_identifier(&column.name)));
        let values = query_rebased_row(scratch, row, &names, Vec::new())?.unwrap_or_default();
        row.columns.iter_mut().zip(values).for_each(|(column, value)| column.mine = value);
    }
    Ok(())
}

/// Describes the conflict of `writes`, from their rebase without any other write.
fn describe_conflict(
    scratch: &mut Scratch,
    writes: &[FailedWrite],
    rebased_writes: Vec<RebasedWrite>,
) -> Result<Listing> {
    let (mut merged, mut digests) = (MergedRows::default(), Vec::new());
    let (mut run_ids, mut differing_ids) = (BTreeSet::new(), BTreeSet::new());
    let (mut destroyed_cells, mut restorable_keys) = (BTreeSet::new(), BTreeSet::new());
    let edited_rows = rebased_writes.iter().flat_map(|rebased| &rebased.edited_rows);
    let former_keys = BTreeSet::from_iter(
        edited_rows.filter(|it| it.new_key.is_some()).map(|it| it.row.encode_identity()),
    );
    let lacks_pages = rebased_writes.iter().any(|rebased| rebased.lacks_pages);
    let (mut read_cells, mut unrestored_keys) = (BTreeSet::new(), BTreeSet::new());
    for (write, rebased) in writes.iter().zip(rebased_writes) {
        read_cells.extend(encode_read_cells(write.id, &rebased));
        destroyed_cells.extend(rebased.destroyed_cells);
        for edited in rebased.edited_rows.iter().filter(|edited| !edited.exists) {
            let Some(identity) = edited.encode_listed_identity() else { continue };
            if edited.can_be_restored && (rebased.has_run || !unrestored_keys.contains(&identity)) {
                restorable_keys.insert(identity);
            } else if !edited.row.is_deleted_by_me {
                restorable_keys.remove(&identity);
                unrestored_keys.insert(identity);
            }
        }
        run_ids.extend(rebased.has_run.then_some(write.id));
        differing_ids.extend((!rebased.rows.is_empty()).then_some(write.id));
        rebased.rows.into_iter().for_each(|row| merged.add_row(row));
        rebased.edited_rows.iter().for_each(|edited| merged.add_edit(edited));
        digests.extend(rebased.digests);
    }
    let (mut rows, first) = (merged.into_rows(), &writes[0]);
    if run_ids.len() == writes.len() {
        read_own_values(scratch, &mut rows, &former_keys)?;
    }
    if rows.is_empty() && !(first.is_only_stale() && run_ids.contains(&first.id)) {
        rows = describe_failed_rows(scratch, first)?;
    }
    if lacks_pages && rows.iter().all(|row| row.cause != RowCause::Failed) {
        rows.push(RowConflict::new("", Vec::new(), RowCause::Read));
    }
    let ids: Vec<_> = writes.iter().map(|write| write.id).collect();
    let token = ConflictToken {
        refused_ids: writes.iter().filter(|it| it.error.is_some()).map(|it| it.id).collect(),
        rows_digest: Digest::default(),
    };
    let error = first.error.clone().expect("a blocked write follows the one that blocks it");
    let conflict = WriteConflict {
        token,
        transaction_id: first.id,
        error,
        rows,
        blocked_ids: ids[1..].to_vec(),
    };
    let mut listing = Listing {
        conflict,
        discardable_rows: Vec::new(),
        run_ids,
        differing_ids,
        restorable_keys,
        destroyed_cells,
        read_cells,
    };
    listing.discardable_rows = list_discardable_rows(scratch, writes, &listing)?;
    let listed = (&listing.conflict.rows, &listing.discardable_rows, digests);
    listing.conflict.token.rows_digest = Digest::hash_bytes(&encode_value(&listed));
    Ok(listing)
}

/// Rebases `writes` as one conflict, and describes it.
pub(super) fn list_conflict(scratch: &mut Scratch, writes: &[FailedWrite]) -> Result<Listing> {
    let mut rebase = Rebase::start(scratch, None)?;
    let rebased = writes.iter().map(|write| rebase.rebase_write(write)).collect::<Result<_>>()?;
    describe_conflict(scratch, writes, rebased)
}

impl FailedWrites {
    /// Returns the writes of the conflict `token`, or of all conflicts.
    pub fn collect_conflicting(
        state: &ReplicaState,
        token: Option<&ConflictToken>,
    ) -> Result<Self> {
        match token {
            Some(token) => state.collect_writes_refused_as(&token.refused_ids).map(Self),
            None => state.collect_failed_writes().map(Self),
        }
    }

    /// Returns the refused write `id`, and every write that depends on it.
    pub fn collect_built_on(state: &ReplicaState, id: TransactionId) -> Result<Self> {
        state.collect_writes_built_on(id).map(Self)
    }

    /// Returns the ids of the writes.
    pub fn list_ids(&self) -> Vec<TransactionId> {
        self.0.iter().map(|write| write.id).collect()
    }

    /// Returns whether the snapshot `lsn` has the commits that caused the refusals, if that is known.
    pub fn is_explained_by(&self, lsn: Lsn) -> Option<bool> {
        let mut lsns = self.0.iter().map(|write| write.refusal_lsn);
        match lsns.clone().max().flatten() > Some(lsn) {
            true => Some(false),
            false => lsns.all(|it| it.is_some()).then_some(true),
        }
    }

    /// Returns the conflicts, in order. Two writes are in one conflict if one requires the other,
    /// reads a row that the other changes, differs in the same row, or assigns the same cell.
    pub fn list_conflicts(&self, database: &mut dyn ScratchDatabase) -> Result<Vec<WriteConflict>> {
        let (scratch, writes) = (&mut Scratch::new(database), &self.0);
        let mut groups = Groups::new(writes.len());
        // The first write with each id or differing row, and the writes that change each row by table.
        let (mut indexes, mut differing) = (BTreeMap::new(), BTreeMap::new());
        let mut assigners = BTreeMap::new();
        let mut editors = BTreeMap::<String, BTreeMap<Vec<u8>, Vec<usize>>>::new();
        let mut rebase = Rebase::start(scratch, None)?;
        rebase.finds_pending_reads = writes.iter().filter(|it| it.error.is_some()).count() > 1;
        let mut rebased_writes = Vec::new();
        for (index, write) in writes.iter().enumerate() {
            let rebased = rebase.rebase_write(write)?;
            indexes.insert(write.id, index);
            let mut related: Vec<_> =
                write.required_ids.iter().filter_map(|id| indexes.get(id)).copied().collect();
            related.extend(
                rebased
                    .rows
                    .iter()
                    .map(|it| *differing.entry(it.encode_identity()).or_insert(index)),
            );
            let cells = rebased.assigned_cells.iter();
            related.extend(cells.map(|hash| *assigners.entry(*hash).or_insert(index)));
            for read in &rebased.pending_reads {
                let tables = editors
                    .iter_mut()
                    .filter(|(table, _)| read.table.is_empty() || **table == read.table);
                for (_, rows) in tables {
                    // These writes are in one set from now on, so the last one stands for all.
                    let add_writes = |indexes: &mut Vec<usize>| {
                        related.extend(indexes.iter());
                        indexes.drain(..indexes.len() - 1);
                    };
                    match read.key.is_empty() {
                        true => rows.values_mut().for_each(add_writes),
                        false => {
                            rows.get_mut(&read.encode_identity()).into_iter().for_each(add_writes)
                        }
                    }
                }
            }
            let edited_rows = rebased.edited_rows.iter().map(|edited| &edited.row);
            for row in edited_rows.chain(&rebased.changed_rows) {
                let rows = editors.entry(row.table.clone()).or_default();
                rows.entry(row.encode_identity()).or_default().push(index);
            }
            related.into_iter().for_each(|other| groups.join_sets(index, other));
            rebased_writes.push(rebased);
        }
        let mut members = BTreeMap::<usize, Vec<FailedWrite>>::new();
        for (index, write) in writes.iter().enumerate() {
            members.entry(groups.find_first(index)).or_default().push(write.clone());
        }
        if members.len() == 1 {
            return Ok(vec![describe_conflict(scratch, writes, rebased_writes)?.into_conflict()]);
        }
        members.values().map(|writes| Ok(list_conflict(scratch, writes)?.into_conflict())).collect()
    }
}
