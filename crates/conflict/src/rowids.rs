//! Gives the new rows of a rebased statement the rowids that they had on the device.
//!
//! Invariant: a rowid that the device has shown goes to the same row, or to none.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use lazypage_core::script::{
    AssignedRowid, RowChange, RowChangeKind, Value, write_set::compute_rowid_key,
};
use lazypage_replica::{find_value_integers, is_rowid_known};

use super::{edits::has_assigned_key, encode_value, rewrite::Rowids, statement_run::StatementRun};

/// The recorded rowids that the rebased inserts have not received.
#[derive(Default)]
pub(super) struct MovedRowids {
    /// For those of a `strict` write: each table, and the rowid that SQLite's own rule has chosen now.
    moves: BTreeMap<i64, Vec<(String, i64)>>,
    /// The keys of `moves` for which [`is_rowid_known`].
    known_moves: BTreeSet<i64>,
    /// Those of the inserts that were left out, as when another row has their unique key. A statement
    /// that looks such a row up must find that other row.
    pub unused: BTreeSet<i64>,
}

impl MovedRowids {
    /// `unused` is from the earlier writes of the rebase.
    pub fn new(unused: &BTreeSet<i64>) -> Self {
        Self { unused: unused.clone(), ..Self::default() }
    }

    pub fn add_statement(&mut self, run: &StatementRun) {
        if run.original.script.has_provisional_rowids() {
            self.add_moves(run);
        }
        let inserts = run.iterate_new_changes().filter(|change| change.source.is_primary());
        let used: BTreeSet<_> = inserts.filter_map(|it| Some(it.assigned_rowid?.rowid)).collect();
        let recorded = run
            .old_changes
            .iterate_primary()
            .filter(|it| has_assigned_key(it) && run.has_primary_changes());
        let recorded = recorded.filter_map(|change| Some(change.assigned_rowid?.rowid));
        self.unused
            .extend(recorded.filter(|it| !used.contains(it) && !self.moves.contains_key(it)));
    }

    /// Returns whether `change` is of a row that was left out.
    pub fn has_unused_key(&self, change: &RowChange) -> bool {
        change.kind != RowChangeKind::Insert
            && change.key.iter().any(|(_, it)| self.has_unused_rowid(it))
    }

    /// Returns whether the new `change` stores the rowid of a row that was left out.
    pub fn stores_unused_rowid(&self, change: &RowChange) -> bool {
        change.source.is_primary()
            && change.columns.iter().any(|cell| self.has_unused_rowid(&cell.2))
    }

    /// Only an allocated rowid is too large to occur by chance.
    fn has_unused_rowid(&self, value: &Value) -> bool {
        find_value_integers(value)
            .any(|it| self.unused.contains(&it) && compute_rowid_key(it).is_some())
    }

    /// The inserts of `run` correspond in order.
    fn add_moves(&mut self, run: &StatementRun) {
        let mut recorded = BTreeMap::<_, VecDeque<_>>::new();
        for change in run.iterate_kept_changes() {
            recorded.entry(&change.table).or_default().extend(change.assigned_rowid);
        }
        for change in run.iterate_new_changes() {
            if let Some(new) = change.assigned_rowid
                && let Some(old) = recorded.get_mut(&change.table).and_then(VecDeque::pop_front)
                && old.rowid != new.rowid
            {
                self.moves.entry(old.rowid).or_default().push((change.table.clone(), new.rowid));
                self.known_moves
                    .extend(is_rowid_known(change, &run.original.script).then_some(old.rowid));
            }
        }
    }

    pub fn contains_any(&self, rowids: &BTreeSet<i64>) -> bool {
        rowids.iter().any(|rowid| self.moves.contains_key(rowid))
    }

    /// Returns the key that the row of the recorded `change` has now.
    pub fn translate_key(&self, change: &RowChange) -> Vec<(String, Value)> {
        let mut key = change.key.clone();
        if let [(_, Value::Integer(rowid))] = &mut key[..] {
            let mut moves = self.moves.get(rowid).into_iter().flatten();
            *rowid = moves.rfind(|(table, _)| *table == change.table).map_or(*rowid, |it| it.1);
        }
        key
    }

    /// Returns whether `new` has the new rowid of a row whose old one is in `recorded`.
    pub fn explains_value(&self, recorded: &Value, new: &Value) -> bool {
        let mut moves =
            find_value_integers(recorded).filter_map(|it| self.moves.get(&it)).flatten();
        moves.any(|(_, rowid)| find_value_integers(new).any(|integer| integer == *rowid))
            || find_value_integers(recorded).any(|integer| self.unused.contains(&integer))
    }

    /// Returns whether `run` merges the recorded `change`, an insert, into another device's row,
    /// although a rowid has moved. Its key may be computed from that rowid, in any way, and that row
    /// then belongs to another parent.
    pub fn merges_moved_key(&self, run: &StatementRun, change: &RowChange) -> bool {
        let is_kept = |it: &RowChange| (it.ordinal, it.kind) == (change.ordinal, change.kind);
        run.rewriting.is_conflicting
            && change.kind == RowChangeKind::Insert
            && !has_assigned_key(change)
            && !self.known_moves.is_empty()
            && !run.rewriting.expected_changes.iter().any(is_kept)
    }

    /// Returns whether the recorded `change` may name a row by a rowid that it no longer has.
    pub fn is_named_by(&self, change: &RowChange) -> bool {
        let is_insert = change.kind == RowChangeKind::Insert;
        let key = change
            .key
            .iter()
            .map(|it| &it.1)
            .filter(|_| is_insert && change.assigned_rowid.is_none());
        let mut integers =
            change.columns.iter().map(|cell| &cell.2).chain(key).flat_map(find_value_integers);
        integers
            .any(|integer| self.known_moves.contains(&integer) || self.unused.contains(&integer))
            || self.has_unused_key(change)
            || (!is_insert && self.translate_key(change) != change.key)
    }
}

/// Returns, for each of the `new` inserts of one table, the rowid of the same row among `recorded`.
fn match_inserts(
    recorded: &[&RowChange],
    new: &[&RowChange],
    named_rowids: &BTreeSet<i64>,
) -> Vec<Option<i64>> {
    let get_rowid = |change: &RowChange| change.assigned_rowid.map_or(0, |it| it.rowid);
    // A column that was added since is not compared.
    let names: BTreeSet<_> =
        recorded.iter().take(1).flat_map(|it| &it.columns).map(|it| &it.0).collect();
    let encode_row = |change: &RowChange| {
        let cells = change.columns.iter().filter(|it| names.contains(&it.0));
        encode_value(
            &cells.map(|(name, _, new)| (name, new.to_abbreviated())).collect::<BTreeMap<_, _>>(),
        )
    };
    let mut unmatched = BTreeMap::<_, VecDeque<_>>::new();
    for (index, change) in recorded.iter().enumerate() {
        unmatched.entry(encode_row(change)).or_default().push_back(index);
    }
    let take_match = |change: &&RowChange| unmatched.get_mut(&encode_row(change))?.pop_front();
    let mut matches: Vec<_> = new.iter().map(take_match).collect();
    // A trigger can copy a value that has changed. Its rows then correspond in order, but that is
    // too weak a proof for a row that is named.
    let remaining: BTreeSet<_> = unmatched.into_values().flatten().collect();
    let is_named =
        remaining.iter().any(|index| named_rowids.contains(&get_rowid(recorded[*index])));
    if recorded.len() == new.len() && (recorded.len() == 1 || !is_named) {
        let gaps = matches.iter_mut().filter(|index| index.is_none());
        gaps.zip(remaining).for_each(|(gap, index)| *gap = Some(index));
    }
    matches.into_iter().map(|index| Some(get_rowid(recorded[index?]))).collect()
}

/// Returns the rowids that each statement of `run` must assign, unless it has assigned them.
pub(super) fn correct_rowids(
    run: &StatementRun,
    named_rowids: &BTreeSet<i64>,
) -> Option<Vec<Rowids>> {
    let is_assigned = |change: &&RowChange| change.assigned_rowid.is_some();
    let is_comparable = |change: &&RowChange| {
        if change.source.is_primary() { run.has_primary_changes() } else { run.has_all_changes() }
    };
    let mut tables = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
    for (part_index, part) in run.new_changes.iter().enumerate() {
        for change in part.changes.iter().filter(is_assigned).filter(is_comparable) {
            let (part_indexes, changes) = tables.entry(&change.table).or_default();
            part_indexes.push(part_index);
            changes.push(change);
        }
    }
    let (mut rowids, mut is_correct) = (vec![Rowids::new(); run.new_changes.len()], true);
    for (table, (part_indexes, new)) in tables {
        let is_in_table = |change: &&RowChange| change.table == *table;
        let recorded = run.iterate_kept_changes().filter(is_assigned).filter(is_comparable);
        let recorded: Vec<_> = recorded.filter(is_in_table).collect();
        let shown = run.old_changes.changes.iter().filter(is_in_table);
        let shown: BTreeSet<_> = shown.filter_map(|it| Some(it.assigned_rowid?.rowid)).collect();
        let assigned = new.iter().filter_map(|change| change.assigned_rowid);
        let matches = match_inserts(&recorded, &new, named_rowids);
        for ((part_index, assigned), expected) in
            part_indexes.into_iter().zip(assigned).zip(matches)
        {
            is_correct &=
                expected.map_or(!shown.contains(&assigned.rowid), |it| it == assigned.rowid);
            let entry = expected.map(|rowid| (table.clone(), AssignedRowid { rowid, ..assigned }));
            rowids[part_index].extend(entry);
        }
    }
    (!is_correct).then_some(rowids)
}
