//! The bounded summary of reused rowids that releases up to 0.3.0 stored in place of key lists.
//!
//! Their logs, checkpoints, refusals and outboxes have these types. No new commit adds to them.
//!
//! Invariant: if a row existed in a view, and a later commit of the summary inserted its rowid,
//! [`RowidHistory::describe_table`] does not report it as kept. It may report kept rows too.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{
    RowFate, UnlistedCommits,
    rowids::{MIN_RESERVED_ROWID, get_slot_bits},
};
use crate::Lsn;

/// Beyond this, the history starts again.
const MAX_TABLE_COUNT: usize = 256;
/// Beyond this, two of the older reuses of a table are merged.
const MAX_REUSE_COUNT: usize = 128;

/// Identifies a table. Tables with the same hash share their history, which is safe.
type TableHash = u32;

fn hash_table_name(name: &str) -> TableHash {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes()) as TableHash
}

/// The lowest and the highest of some rowids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Bounds(i64, i64);

impl Bounds {
    /// Intersects no range, and adds nothing to one.
    const EMPTY: Self = Self(i64::MAX, i64::MIN);

    fn merge(self, other: Option<Self>) -> Self {
        other.map_or(self, |other| Self(self.0.min(other.0), self.1.max(other.1)))
    }

    fn contains(self, rowid: i64) -> bool {
        (self.0..=self.1).contains(&rowid)
    }

    /// Iterates over the parts below and above `other`.
    fn subtract(self, other: Self) -> impl Iterator<Item = Self> {
        let below = (self.0 < other.0).then(|| Self(self.0, self.1.min(other.0 - 1)));
        below.into_iter().chain((other.1 < self.1).then(|| Self(self.0.max(other.1 + 1), self.1)))
    }

    fn intersect(self, other: Self) -> Option<Self> {
        Some(Self(self.0.max(other.0), self.1.min(other.1))).filter(|it| it.0 <= it.1)
    }

    /// Counts the rowids between this range and `next`, which does not start before it.
    fn count_gap(self, next: Self) -> u64 {
        next.0.max(self.1).abs_diff(self.1).saturating_sub(1)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct TableChanges {
    table: TableHash,
    inserted: Option<Bounds>,
    deleted: Option<Bounds>,
    /// The inserted rowids of the write's reservation, which have one slot.
    reserved: Option<Bounds>,
    /// Consecutive rowids that SQLite's own rule assigned, and that therefore had no row before.
    assigned: Option<Bounds>,
    /// Whether a table of this name was created, dropped or renamed, or one was renamed to it.
    is_replaced: bool,
}

/// The rowids that one commit inserted and deleted. The default means that they are unknown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowidChanges {
    is_known: bool,
    #[serde(with = "crate::decoded_size::counted_list")]
    tables: Vec<TableChanges>,
    /// Whether it dropped or renamed a table, whose rows may now be in a table of another name.
    removes_table: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct TableHistory {
    deleted: Bounds,
    /// Inserts within `deleted`, each with the LSN of its commit, ascending.
    reuses: Vec<(Lsn, Bounds)>,
    /// Likewise for the latest assignments, without the rowids that a later insert has found free.
    /// The first entry has LSN 0, which follows no base, and the bounds of all assignments ever.
    assignments: Vec<(Lsn, Bounds)>,
}

impl TableHistory {
    const EMPTY: Self =
        Self { deleted: Bounds::EMPTY, reuses: Vec::new(), assignments: Vec::new() };

    fn add_assignment(&mut self, lsn: Lsn, assigned: Bounds) {
        match self.assignments.first_mut() {
            Some((0, bounds)) => *bounds = bounds.merge(Some(assigned)),
            _ => self.assignments.insert(0, (0, assigned)),
        }
        if let Some(reassigned) = assigned.intersect(self.deleted) {
            self.remove_assignments(reassigned);
            self.assignments.insert(1, (lsn, reassigned));
            self.assignments.truncate(1 + MAX_REUSE_COUNT);
        }
    }

    /// Assumes that the commit has deleted every assigned rowid. If it `may_restore_rows`, no earlier
    /// reuse is certain any more.
    fn apply_unknown_commit(&mut self, may_restore_rows: bool) {
        self.deleted = self.deleted.merge(self.assignments.first().map(|(_, bounds)| *bounds));
        if may_restore_rows {
            self.reuses.clear();
            self.assignments.retain(|(lsn, _)| *lsn == 0);
        }
    }

    fn remove_assignments(&mut self, removed: Bounds) {
        let remainders = self.assignments.iter().flat_map(|&(lsn, range)| {
            let parts = range.subtract(removed).filter(move |_| lsn > 0);
            parts.chain((lsn == 0).then_some(range)).map(move |it| (lsn, it))
        });
        self.assignments = remainders.take(1 + MAX_REUSE_COUNT).collect();
    }

    fn add_reuse(&mut self, lsn: Lsn, reused: Bounds) {
        // Every base that precedes an earlier reuse precedes this one too.
        self.reuses.retain(|(_, range)| range.intersect(reused) != Some(*range));
        self.reuses.push((lsn, reused));
        if self.reuses.len() <= MAX_REUSE_COUNT {
            return;
        }
        // A merged range has the later LSN, so the newer half stays exact for recent bases.
        let get_range = |index: usize| self.reuses[index].1;
        let mut indexes: [usize; MAX_REUSE_COUNT / 2] = std::array::from_fn(|index| index);
        indexes.sort_unstable_by_key(|&index| (get_range(index).0, index));
        let closest =
            indexes.windows(2).min_by_key(|pair| get_range(pair[0]).count_gap(get_range(pair[1])));
        if let Some(&[left, right]) = closest {
            self.reuses[left.max(right)].1 = get_range(left).merge(Some(get_range(right)));
            self.reuses.remove(left.min(right));
        }
    }
}

/// The summary of a volume's [`RowidChanges`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowidHistory {
    /// The last commit that is unknown, or that removed a table.
    floor_lsn: Lsn,
    tables: BTreeMap<TableHash, TableHistory>,
    /// The highest reserved rowid that each slot has committed. A higher one is new, but a restored
    /// or cloned replica can reserve a lower one again.
    highest_rowids: BTreeMap<u16, i64>,
    /// Whether `highest_rowids` covers every commit of the volume.
    has_all_slots: bool,
    /// The last commit that is unknown, if that is not `floor_lsn`.
    unknown_lsn: Option<Lsn>,
    /// The tables that were replaced since then, each with the LSN of that commit.
    replacement_lsns: BTreeMap<TableHash, Lsn>,
}

impl RowidHistory {
    /// Returns a history that knows nothing about the commits up to `lsn`.
    pub fn starting_at(lsn: Lsn) -> Self {
        Self { floor_lsn: lsn, ..Self::default() }
    }

    /// Adds the commit that made `lsn`. Call it for every commit, in order.
    pub fn apply_commit(&mut self, lsn: Lsn, changes: &RowidChanges) {
        self.has_all_slots |= lsn == 1;
        for &TableChanges { table, inserted, deleted, reserved, .. } in &changes.tables {
            let repeated = reserved.filter(|Bounds(lowest, _)| {
                self.highest_rowids
                    .get(&get_slot_bits(*lowest))
                    .map_or(!self.has_all_slots, |it| lowest <= it)
            });
            if let Some(deleted) = deleted {
                let history = self.tables.entry(table).or_insert(TableHistory::EMPTY);
                history.deleted = history.deleted.merge(Some(deleted));
            }
            let Some(history) = self.tables.get_mut(&table) else { continue };
            let all_deleted = history.deleted;
            for reused in
                inserted.into_iter().chain(repeated).filter_map(|it| it.intersect(all_deleted))
            {
                // A queued write may have inserted a free rowid, and its successors have seen that row.
                // A row that only replaces another is still not the original.
                match deleted {
                    Some(deleted) => {
                        reused.subtract(deleted).for_each(|it| history.remove_assignments(it))
                    }
                    None => history.remove_assignments(reused),
                }
                history.add_reuse(lsn, reused);
            }
        }
        for Bounds(_, rowid) in changes.tables.iter().filter_map(|table| table.reserved) {
            let highest = self.highest_rowids.entry(get_slot_bits(rowid)).or_default();
            *highest = rowid.max(*highest);
        }
        for &TableChanges { table, assigned, is_replaced, .. } in &changes.tables {
            // A rebuild's copy of a row is no reuse.
            if is_replaced && changes.removes_table {
                self.tables.remove(&table);
            }
            self.replacement_lsns.extend(is_replaced.then_some((table, lsn)));
            if let Some(assigned) = assigned
                && (self.tables.len() < MAX_TABLE_COUNT / 2 || self.tables.contains_key(&table))
            {
                self.tables
                    .entry(table)
                    .or_insert(TableHistory::EMPTY)
                    .add_assignment(lsn, assigned);
            }
        }
        if self.tables.len().max(self.replacement_lsns.len()) > MAX_TABLE_COUNT {
            (self.floor_lsn, self.unknown_lsn) = (lsn, None);
            (self.tables, self.replacement_lsns) = Default::default();
        } else if !changes.is_known {
            (self.floor_lsn, self.unknown_lsn) = (lsn, None);
            self.replacement_lsns.clear();
            // Any other commit that removes a table lists its name.
            let is_restore = changes.removes_table && changes.tables.is_empty();
            self.tables.values_mut().for_each(|it| it.apply_unknown_commit(is_restore));
        } else if changes.removes_table {
            self.unknown_lsn.get_or_insert(self.floor_lsn);
            self.floor_lsn = lsn;
        }
    }

    /// Returns whether no commit after `view_lsn` can have deleted a row.
    pub(crate) fn keeps_all_rows(&self, view_lsn: Lsn) -> bool {
        self.floor_lsn <= view_lsn
            && self.tables.values().all(|history| history.deleted == Bounds::EMPTY)
    }

    /// Returns what the commits after `view_lsn` may have done to the table `name`.
    pub(crate) fn describe_table(&self, name: &str, view_lsn: Lsn) -> UnlistedCommits {
        let table = hash_table_name(name);
        let is_rewritten = view_lsn < self.unknown_lsn.unwrap_or(self.floor_lsn)
            || (view_lsn < self.floor_lsn
                && self.replacement_lsns.get(&table).is_some_and(|lsn| *lsn > view_lsn));
        let mut commits = UnlistedCommits { is_rewritten, ..UnlistedCommits::default() };
        let Some(history) = self.tables.get(&table) else { return commits };
        // The bounds also cover reserved rowids that were never used.
        let Bounds(lowest, highest) = history.deleted;
        commits.deleted.insert_range(lowest..=highest.min(MIN_RESERVED_ROWID - 1));
        commits.possibly_deleted.insert_range(lowest.max(MIN_RESERVED_ROWID)..=highest);
        let reuses = history.reuses.iter().map(|entry| (entry, RowFate::PossiblyReplaced(entry.0)));
        let assignments =
            history.assignments.iter().map(|entry| (entry, RowFate::Replaced(entry.0)));
        for (&(lsn, Bounds(start, end)), fate) in reuses.chain(assignments) {
            if lsn > view_lsn && start <= end {
                commits.fates.insert(start..=end, fate);
            }
        }
        commits
    }
}

/// Rowids that may belong to another row than when a write was recorded. The default has all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReusedRowids {
    /// Whether the history covers every commit since then.
    is_complete: bool,
    /// Grouped by table.
    #[serde(with = "crate::decoded_size::counted_list")]
    reuses: Vec<(TableHash, Bounds)>,
    /// The last commit that it covers. Release 0.2.0 did not state it, and neither does a device.
    pub head_lsn: Option<Lsn>,
    /// In a conflict: the stored schema cookie of the snapshot on which the write was refused.
    pub schema_cookie: Option<u32>,
    /// Some of the reuses that are certain, each with the LSN of its commit.
    assignments: Vec<(Lsn, (TableHash, Bounds))>,
    /// The replaced tables, if only removed tables make the history incomplete. A conflict omits them.
    replaced_tables: Option<Vec<TableHash>>,
}

impl ReusedRowids {
    /// Returns whether only the listed rowids may have been reused.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Returns whether a known commit inserted rowids around `rowid`, among deleted ones of `table`.
    /// The row itself may be the same as before.
    pub fn is_listed(&self, table: &str, rowid: i64) -> bool {
        contains_rowid(&self.reuses, table, rowid)
    }

    /// Returns whether SQLite has assigned `rowid` to a new row of `table`.
    pub fn is_reassigned(&self, table: &str, rowid: i64) -> bool {
        self.assignments.iter().any(|(_, range)| contains_rowid(&[*range], table, rowid))
    }
}

fn contains_rowid(ranges: &[(TableHash, Bounds)], table: &str, rowid: i64) -> bool {
    ranges.iter().any(|(hash, range)| range.contains(rowid) && *hash == hash_table_name(table))
}

/// How strictly a write is checked for reused rowids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReuseCheck {
    /// An UPDATE compares the whole row if its rowid may have been reused since the write's base.
    /// Any change of a [reassigned](ReusedRowids::is_reassigned) rowid, or child of one, conflicts.
    #[default]
    SinceBase,
    /// Also, a statement that itself updates or deletes a row conflicts if that rowid
    /// [is listed](ReusedRowids::is_listed), whatever the row holds. For the resolution of a conflict.
    RefuseListed,
    /// Every rowid may have been reused. For a write that was recorded on another volume.
    Always,
    /// Like `RefuseListed`, for a write that was recorded again on the snapshot with this LSN.
    RefuseListedSince(Lsn),
    /// Like `SinceBase`, but only values decide about the commits up to this LSN. For a write that
    /// follows its device's own `strict` writes, whose assignments it has seen.
    AfterOwnAssignments(Lsn),
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use proptest::prelude::*;

    use super::*;
    use crate::script::{KeyCatalog, KeyIndex, KeyList, RowidSet};

    fn create_changes(changes: TableChanges) -> RowidChanges {
        let tables = vec![TableChanges { table: hash_table_name("job"), ..changes }];
        RowidChanges { is_known: true, tables, removes_table: false }
    }

    fn compute_bounds(rowids: &RowidSet) -> Option<Bounds> {
        Some(Bounds(*rowids.iter_ranges().next()?.start(), *rowids.iter_ranges().last()?.end()))
    }

    fn find_fate(history: &RowidHistory, view_lsn: Lsn, rowid: i64) -> Option<RowFate> {
        history.describe_table("job", view_lsn).fates.get(&rowid).copied()
    }

    /// Commits the replacement of `rowid` by a row to which SQLite has assigned it.
    fn reassign_rowid(history: &mut RowidHistory, lsn: Lsn, rowid: i64) {
        let [inserted, deleted, assigned] = [Some(Bounds(rowid, rowid)); 3];
        let changes = TableChanges { inserted, deleted, assigned, ..TableChanges::default() };
        history.apply_commit(lsn, &create_changes(changes));
    }

    proptest! {
        /// Each commit toggles some of 12 rowids, and is known or not.
        #[test]
        fn every_reuse_is_found_across_an_upgrade(
            commits in prop::collection::vec((prop::collection::vec(0..12usize, 0..4), 0..20), 0..60),
            upgrade_lsn in 0..70u64,
            first_rowid in prop_oneof![Just(0), Just(MIN_RESERVED_ROWID - 6)],
        ) {
            // For each LSN and rowid: the LSN that inserted its row.
            let mut states = vec![[Some(0); 12]];
            let (mut history, mut catalog, mut index) = <(RowidHistory, KeyCatalog, KeyIndex)>::default();
            for (lsn, (offsets, unknown_draw)) in (1..).zip(commits) {
                let (mut state, mut list) = (states[states.len() - 1], KeyList::create_empty());
                let keys = list.get_table_mut("job");
                for offset in offsets {
                    state[offset] = state[offset].xor(Some(lsn));
                    let set = if state[offset].is_some() { &mut keys.inserted } else { &mut keys.deleted };
                    set.rowids.insert(first_rowid + offset as i64);
                }
                let [inserted, deleted] = [&keys.inserted.rowids, &keys.deleted.rowids].map(compute_bounds);
                let mut changes = create_changes(TableChanges { inserted, deleted, ..Default::default() });
                if unknown_draw == 0 {
                    (list, changes) = Default::default();
                }
                if lsn <= upgrade_lsn {
                    history.apply_commit(lsn, &changes);
                } else {
                    let changes = catalog.assign_ids(&mut list);
                    catalog.apply_commit(lsn, &changes);
                    index.add_commit(lsn, &list);
                }
                states.push(state);
            }
            for (view_lsn, view) in (0..).zip(&states) {
                let lineage = catalog.trace_lineage("job", view_lsn, &history);
                let fates = lineage.find_fates(&index, &RowidSet::create_full()).now_or_never().unwrap()?;
                let needs_lookup = !catalog.keeps_all_rows(view_lsn, &history);
                for (rowid, (old, new)) in (first_rowid..).zip(view.iter().zip(&states[states.len() - 1])) {
                    let is_found = needs_lookup && fates.contains_key(&rowid);
                    prop_assert!(old.zip(*new).is_none() || old == new || is_found);
                }
            }
        }

        #[test]
        fn merged_ranges_cover_every_reuse(
            rowids in prop::collection::vec(prop_oneof![-3000..3000i64, any::<i64>()], 150..400),
            view_lsn in 1..150u64,
        ) {
            let mut history = RowidHistory::default();
            (1..).zip(&rowids).for_each(|(lsn, rowid)| reassign_rowid(&mut history, lsn, *rowid));
            let fates = history.describe_table("job", view_lsn).fates;
            prop_assert!(rowids[view_lsn as usize..].iter().all(|rowid| fates.contains_key(rowid)));
            let last_fate = RowFate::Replaced(rowids.len() as Lsn);
            prop_assert_eq!(fates.get(&rowids[rowids.len() - 1]), Some(&last_fate));
        }
    }

    #[test]
    fn row_between_frequently_or_densely_reused_ones_is_kept() {
        let frequent_rowids = Vec::from_iter([1, 2000].into_iter().cycle().take(1000));
        let dense_rowids = Vec::from_iter((0..300).flat_map(|index| [2 * index, 2000 + 2 * index]));
        for rowids in [frequent_rowids, dense_rowids] {
            let mut history = RowidHistory::default();
            (2..).zip(rowids).for_each(|(lsn, rowid)| reassign_rowid(&mut history, lsn, rowid));
            assert_eq!(find_fate(&history, 1, 900), None);
        }
    }

    /// A history that starts after LSN 0 does not know how far a slot has come.
    #[test]
    fn reserved_rowid_is_reused_only_if_its_slot_may_have_passed_it() {
        for start_lsn in [0, 1] {
            let mut history = RowidHistory::starting_at(start_lsn);
            for (lsn, (block, expected)) in
                (start_lsn + 1..).zip([(5, start_lsn > 0), (6, false), (6, true)])
            {
                let (deleted, reserved) =
                    (Some(Bounds(1, i64::MAX)), Some(Bounds(block << 44, block << 44)));
                history.apply_commit(
                    lsn,
                    &create_changes(TableChanges { deleted, reserved, ..Default::default() }),
                );
                assert_eq!(find_fate(&history, lsn - 1, block << 44).is_some(), expected);
            }
        }
    }
}
