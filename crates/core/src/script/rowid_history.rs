//! Decides whether a rowid may have come to mean another row since a given snapshot.
//!
//! Pages do not show whether a row was updated, or deleted and inserted again. So each commit lists
//! the rowids that it inserted and deleted, and the volume keeps a bounded summary of them.
//!
//! Invariant: if a row existed at `base_lsn`, and a later commit inserted its rowid,
//! [`RowidHistory::find_reused_since`] contains that rowid. It may contain others too.
//! Conversely, a rowid that [is reassigned](ReusedRowids::is_reassigned) has certainly lost its row,
//! except in the result of [`ReusedRowids::abbreviate`].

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
/// The ranges of each kind in a conflict. It leaves one for every table.
const MAX_REPORTED_RANGE_COUNT: usize = MAX_TABLE_COUNT;

/// A commit lists this many separate ranges of a table's inserts, and merges further ones. It omits
/// further ranges of assignments.
const MAX_INSERT_RANGE_COUNT: usize = 8;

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
    #[serde(with = "crate::version2::added_field")]
    reserved: Option<Bounds>,
    /// Consecutive rowids that SQLite's own rule assigned, and that therefore had no row before.
    #[serde(with = "crate::version2::added_field")]
    assigned: Option<Bounds>,
    /// Whether a table of this name was created, dropped or renamed, or one was renamed to it.
    #[serde(with = "crate::version2::added_field")]
    is_replaced: bool,
}

/// The rowids that one commit inserted and deleted. The default means that they are unknown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowidChanges {
    is_known: bool,
    #[serde(with = "crate::decoded_size::counted_list")]
    tables: Vec<TableChanges>,
    /// Whether it dropped or renamed a table, whose rows may now be in a table of another name.
    #[serde(with = "crate::version2::added_field")]
    pub removes_table: bool,
}

/// The result of [`RowidChanges::save_assignments`].
#[derive(Clone, Debug, Default)]
pub struct SavedAssignments {
    /// Each with the index of its table's entry.
    ranges: Vec<(usize, Bounds)>,
    replaced_tables: Vec<TableHash>,
}

impl RowidChanges {
    /// Returns the changes of a commit that has inserted and deleted no row so far.
    pub fn create_empty() -> Self {
        Self { is_known: true, ..Self::default() }
    }

    /// Returns the unknown changes of a restore, which replaces every table and can undo a reuse.
    pub fn create_for_restore() -> Self {
        Self { removes_table: true, ..Self::default() }
    }

    /// Adds the name of a created or dropped table, or either name of a renamed one.
    pub fn add_replaced_table(&mut self, table: &str) {
        if let Some(changes) = self.find_or_add_table(table) {
            changes.is_replaced = true;
        }
    }

    /// Adds a rowid that SQLite's own rule assigned.
    pub fn add_assignment(&mut self, table: &str, rowid: i64) {
        let Some(hash) = self.find_or_add_table(table).map(|changes| changes.table) else { return };
        let has_room = self.tables.len() < MAX_TABLE_COUNT / 2;
        let can_extend = |it: Bounds| (it.0..=it.1.saturating_add(1)).contains(&rowid);
        let (assigned, mut range_count) = (Bounds(rowid, rowid), 0);
        let entries = self.tables.iter_mut().filter(|it| it.table == hash);
        match entries.inspect(|_| range_count += 1).find(|it| it.assigned.is_none_or(can_extend)) {
            Some(changes) => changes.assigned = Some(assigned.merge(changes.assigned)),
            None if has_room && range_count < MAX_INSERT_RANGE_COUNT => {
                let assigned = Some(assigned);
                self.tables.push(TableChanges { table: hash, assigned, ..Default::default() })
            }
            None => {}
        }
    }

    /// Marks the inserts and deletes as unknown. The assignments so far stay certain.
    pub fn mark_unknown(&mut self) {
        self.is_known = false;
    }

    /// Returns whether [`Self::add_assignment`] has listed a rowid.
    pub fn has_assignments(&self) -> bool {
        self.tables.iter().any(|changes| changes.assigned.is_some())
    }

    /// Returns the assignments and the replaced tables so far.
    pub fn save_assignments(&self) -> SavedAssignments {
        let tables = self.tables.iter().enumerate();
        let replaced_tables = self.tables.iter().filter(|it| it.is_replaced);
        SavedAssignments {
            ranges: tables.filter_map(|(index, it)| Some((index, it.assigned?))).collect(),
            replaced_tables: replaced_tables.map(|it| it.table).collect(),
        }
    }

    /// Drops the assignments and table replacements since `saved`, which a rollback has undone.
    pub fn restore_assignments(&mut self, saved: &SavedAssignments) {
        for changes in &mut self.tables {
            changes.assigned = None;
            changes.is_replaced &= saved.replaced_tables.contains(&changes.table);
        }
        for &(index, assigned) in &saved.ranges {
            if let Some(changes) = self.tables.get_mut(index) {
                changes.assigned = Some(assigned);
            }
        }
    }

    /// Returns whether [`Self::add_insert`] may have received `rowid`.
    pub fn may_have_inserted(&self, table: &str, rowid: i64) -> bool {
        let hash = hash_table_name(table);
        let mut ranges =
            self.tables.iter().filter(|it| it.table == hash).flat_map(|it| it.inserted);
        !self.is_known || ranges.any(|range| range.contains(rowid))
    }

    /// Adds a rowid that SQLite or the application chose.
    pub fn add_insert(&mut self, table: &str, rowid: i64) {
        // A conflict takes each row within a range for a deleted one, so distant rowids stay apart.
        // Only a table's first entry has its deletes, which therefore precede all its ranges.
        let (hash, has_room) = (hash_table_name(table), self.tables.len() < MAX_TABLE_COUNT / 2);
        let ranges =
            self.tables.iter_mut().filter(|it| it.table == hash).flat_map(|it| &mut it.inserted);
        let mut range_count = 0;
        let get_distance = |range: &Bounds| rowid.abs_diff(rowid.clamp(range.0, range.1));
        if let Some(nearest) =
            ranges.inspect(|_| range_count += 1).min_by_key(|it| get_distance(it))
        {
            let inserted = Some(Bounds(rowid, rowid));
            match get_distance(nearest) > 1 && range_count < MAX_INSERT_RANGE_COUNT && has_room {
                true => {
                    self.tables.push(TableChanges { table: hash, inserted, ..Default::default() })
                }
                false => *nearest = nearest.merge(inserted),
            }
        } else if let Some(changes) = self.find_or_add_table(table) {
            changes.inserted = Some(Bounds(rowid, rowid).merge(changes.inserted));
        }
    }

    /// Adds a rowid of the write's reservation.
    pub fn add_reserved_insert(&mut self, table: &str, rowid: i64) {
        if let Some(changes) = self.find_or_add_table(table) {
            changes.reserved = Some(Bounds(rowid, rowid).merge(changes.reserved));
        }
    }

    /// Adds a rowid whose row was deleted, replaced or given another rowid.
    pub fn add_delete(&mut self, table: &str, rowid: i64) {
        if let Some(changes) = self.find_or_add_table(table) {
            changes.deleted = Some(Bounds(rowid, rowid).merge(changes.deleted));
        }
    }

    fn find_or_add_table(&mut self, name: &str) -> Option<&mut TableChanges> {
        let table = hash_table_name(name);
        if let Some(index) = self.tables.iter().position(|changes| changes.table == table) {
            return self.tables.get_mut(index);
        }
        if self.tables.len() >= MAX_TABLE_COUNT {
            self.mark_unknown();
            return None;
        }
        self.tables.push(TableChanges { table, ..TableChanges::default() });
        self.tables.last_mut()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct TableHistory {
    deleted: Bounds,
    /// Inserts within `deleted`, each with the LSN of its commit, ascending.
    reuses: Vec<(Lsn, Bounds)>,
    /// Likewise for the latest assignments, without the rowids that a later insert has found free.
    /// The first entry has LSN 0, which follows no base, and the bounds of all assignments ever.
    #[serde(with = "crate::version2::added_field")]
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
    #[serde(with = "crate::version2::added_field")]
    highest_rowids: BTreeMap<u16, i64>,
    /// Whether `highest_rowids` covers every commit of the volume.
    #[serde(with = "crate::version2::added_field")]
    has_all_slots: bool,
    /// The last commit that is unknown, if that is not `floor_lsn`.
    #[serde(with = "crate::version2::added_field")]
    unknown_lsn: Option<Lsn>,
    /// The tables that were replaced since then, each with the LSN of that commit.
    #[serde(with = "crate::version2::added_field")]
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

    /// Returns the rowids that commits after `base_lsn` may have reused.
    pub fn find_reused_since(&self, base_lsn: Lsn) -> ReusedRowids {
        let list_ranges = |get_ranges: fn(&TableHistory) -> &[(Lsn, Bounds)]| {
            self.tables.iter().flat_map(move |(table, history)| {
                let ranges = get_ranges(history).iter().filter(move |(lsn, _)| *lsn > base_lsn);
                ranges.map(|(lsn, bounds)| (*lsn, (*table, *bounds)))
            })
        };
        let replaced = self.replacement_lsns.iter().filter(|(_, lsn)| **lsn > base_lsn);
        ReusedRowids {
            is_complete: base_lsn >= self.floor_lsn,
            reuses: list_ranges(|history| &history.reuses).map(|(_, range)| range).collect(),
            // LSN 0 stands for an unknown base, which may follow the assignments.
            assignments: list_ranges(|it| &it.assignments).filter(|_| base_lsn > 0).collect(),
            replaced_tables: (self.unknown_lsn)
                .filter(|lsn| (*lsn..self.floor_lsn).contains(&base_lsn))
                .map(|_| replaced.map(|(table, _)| *table).collect()),
            ..ReusedRowids::default()
        }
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
    #[serde(with = "crate::version2::added_field")]
    pub head_lsn: Option<Lsn>,
    /// In a conflict: the stored schema cookie of the snapshot on which the write was refused.
    #[serde(with = "crate::version2::added_field")]
    pub schema_cookie: Option<u32>,
    /// Some of the reuses that are certain, each with the LSN of its commit.
    #[serde(with = "crate::version2::added_field")]
    assignments: Vec<(Lsn, (TableHash, Bounds))>,
    /// The replaced tables, if only removed tables make the history incomplete. A conflict omits them.
    #[serde(with = "crate::version2::added_field")]
    replaced_tables: Option<Vec<TableHash>>,
}

impl ReusedRowids {
    /// Returns the empty set.
    pub fn create_empty() -> Self {
        Self { is_complete: true, ..Self::default() }
    }

    /// Returns whether [`Self::contains`] is true only for the listed rowids.
    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Returns whether `rowid` of `table` may have been reused.
    pub fn contains(&self, table: &str, rowid: i64) -> bool {
        !self.is_complete || self.is_listed(table, rowid)
    }

    /// Returns whether a known commit inserted rowids around `rowid`, among deleted ones of `table`.
    /// The row itself may be the same as before.
    pub fn is_listed(&self, table: &str, rowid: i64) -> bool {
        contains_rowid(&self.reuses, table, rowid)
    }

    /// Like [`Self::contains`] for an ordinary table, whose rows no removal of another table affects.
    pub fn contains_ordinary_row(&self, table: &str, rowid: i64) -> bool {
        match &self.replaced_tables {
            Some(tables) => {
                tables.contains(&hash_table_name(table)) || self.is_listed(table, rowid)
            }
            None => self.contains(table, rowid),
        }
    }

    /// Returns whether SQLite has assigned `rowid` to a new row of `table`.
    pub fn is_reassigned(&self, table: &str, rowid: i64) -> bool {
        self.assignments.iter().any(|(_, range)| contains_rowid(&[*range], table, rowid))
    }

    /// Returns the part that applies to a write with `check`.
    pub fn select_for_check(&self, check: ReuseCheck) -> Self {
        match check {
            ReuseCheck::Always => Self::default(),
            ReuseCheck::AfterOwnAssignments(own_lsn) => {
                let mut selected = self.clone();
                selected.assignments.retain(|(lsn, _)| *lsn > own_lsn);
                selected
            }
            _ => self.clone(),
        }
    }

    /// Returns whether no rowid can have been reused.
    pub fn is_empty(&self) -> bool {
        self.is_complete && self.reuses.is_empty()
    }

    /// Returns a superset that is small enough for an outcome record. A resolution stops the check of
    /// this period, so the assignments are a superset too: one that is omitted would be lost.
    pub fn abbreviate(&self) -> Self {
        let (lsns, ranges): (Vec<_>, Vec<_>) = self.assignments.iter().copied().unzip();
        let last_lsn = lsns.into_iter().max().unwrap_or_default();
        let assignments = reduce_ranges(&ranges).into_iter().map(|it| (last_lsn, it)).collect();
        Self { reuses: reduce_ranges(&self.reuses), assignments, replaced_tables: None, ..*self }
    }
}

/// Returns a superset of `ranges` within [`MAX_REPORTED_RANGE_COUNT`], by closing the smallest gaps.
fn reduce_ranges(ranges: &[(TableHash, Bounds)]) -> Vec<(TableHash, Bounds)> {
    let close_gaps = |ranges: &mut Vec<(TableHash, Bounds)>, max_gap: u64, max_count: usize| {
        let mut range_count = ranges.len();
        ranges.dedup_by(|(table, next), (previous_table, previous)| {
            let is_merged = range_count > max_count
                && table == previous_table
                && previous.count_gap(*next) <= max_gap;
            *previous = previous.merge(is_merged.then_some(*next));
            range_count -= usize::from(is_merged);
            is_merged
        });
    };
    let mut ranges = ranges.to_vec();
    ranges.sort_unstable_by_key(|(table, bounds)| (*table, bounds.0));
    close_gaps(&mut ranges, 0, 0);
    for shift in (0..u64::BITS).rev() {
        if ranges.len() > MAX_REPORTED_RANGE_COUNT {
            close_gaps(&mut ranges, u64::MAX >> shift, MAX_REPORTED_RANGE_COUNT);
        }
    }
    ranges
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
    use proptest::prelude::*;

    use super::*;

    proptest! {
        /// Each commit toggles some of 12 rowids, and is known or not.
        #[test]
        fn every_reuse_is_found(
            commits in prop::collection::vec((prop::collection::vec(0..12usize, 0..4), 0..20), 0..60),
        ) {
            // For each LSN and rowid: the LSN that inserted its row.
            let mut states = vec![[Some(0); 12]];
            let mut history = RowidHistory::default();
            for (lsn, (rowids, unknown_draw)) in (1..).zip(commits) {
                let mut state = states[states.len() - 1];
                let mut changes = RowidChanges::create_empty();
                for rowid in rowids {
                    state[rowid] = state[rowid].xor(Some(lsn));
                    match state[rowid] {
                        Some(_) => changes.add_insert("job", rowid as i64),
                        None => changes.add_delete("job", rowid as i64),
                    }
                }
                history.apply_commit(lsn, &if unknown_draw == 0 { Default::default() } else { changes });
                states.push(state);
            }
            for (base_lsn, base) in (0..).zip(&states) {
                let reused = history.find_reused_since(base_lsn);
                for (rowid, (old, new)) in (0..).zip(base.iter().zip(&states[states.len() - 1])) {
                    prop_assert!(old.zip(*new).is_none() || old == new || reused.contains("job", rowid));
                }
            }
        }
    }

    /// Commits the replacement of `rowid` of `table` by a row to which SQLite has assigned it.
    fn reassign_rowid(history: &mut RowidHistory, lsn: Lsn, table: &str, rowid: i64) {
        let mut changes = RowidChanges::create_empty();
        changes.add_delete(table, rowid);
        changes.add_insert(table, rowid);
        changes.add_assignment(table, rowid);
        history.apply_commit(lsn, &changes);
    }

    proptest! {
        #[test]
        fn merged_ranges_cover_every_reuse(
            commits in prop::collection::vec(
                (0..4usize, prop_oneof![-3000..3000i64, any::<i64>()]),
                300..800,
            ),
            base_lsn in 1..300u64,
        ) {
            const TABLES: [&str; 4] = ["job", "note", "part", "visit"];
            let mut history = RowidHistory::default();
            for (lsn, &(table_index, rowid)) in (1..).zip(&commits) {
                reassign_rowid(&mut history, lsn, TABLES[table_index], rowid);
            }
            let reused = history.find_reused_since(base_lsn);
            let report = reused.abbreviate();
            prop_assert!(report.reuses.len().max(report.assignments.len()) <= MAX_REPORTED_RANGE_COUNT);
            for &(table_index, rowid) in &commits[base_lsn as usize..] {
                let table = TABLES[table_index];
                prop_assert!(reused.is_listed(table, rowid) && report.is_listed(table, rowid));
                prop_assert!(report.is_reassigned(table, rowid) || !reused.is_reassigned(table, rowid));
            }
        }
    }

    #[test]
    fn row_between_frequently_or_densely_reused_ones_is_not_listed() {
        let frequent_rowids = Vec::from_iter([1, 2000].into_iter().cycle().take(1000));
        let dense_rowids = Vec::from_iter((0..300).flat_map(|it| [2 * it, 2000 + 2 * it]));
        for rowids in [frequent_rowids, dense_rowids] {
            let mut history = RowidHistory::default();
            (2..).zip(rowids).for_each(|(lsn, it)| reassign_rowid(&mut history, lsn, "job", it));
            assert!(!history.find_reused_since(1).abbreviate().is_listed("job", 900));
        }
    }

    #[test]
    fn reserved_rowid_is_reused_only_if_its_slot_has_passed_it() {
        let mut history = RowidHistory::default();
        for (lsn, block, expected) in [(1, 5, false), (2, 6, false), (3, 6, true)] {
            let mut changes = RowidChanges::create_empty();
            [1, i64::MAX].into_iter().for_each(|rowid| changes.add_delete("job", rowid));
            changes.add_reserved_insert("job", block << 44);
            history.apply_commit(lsn, &changes);
            assert_eq!(history.find_reused_since(lsn - 1).contains("job", block << 44), expected);
        }
    }

    #[test]
    fn deletes_and_appends_reuse_nothing() {
        let (mut history, mut changes) = (RowidHistory::default(), RowidChanges::create_empty());
        changes.add_delete("job", 9);
        changes.add_insert("job", 11);
        history.apply_commit(1, &changes);
        assert_eq!(history.find_reused_since(0), ReusedRowids::create_empty());
        changes.add_insert("job", 9);
        history.apply_commit(2, &changes);
        let reused = history.find_reused_since(1);
        let results = [("job", 8), ("job", 9), ("note", 9)].map(|(t, id)| reused.contains(t, id));
        assert_eq!(results, [false, true, false]);
        assert!(!history.find_reused_since(2).contains("job", 9));
    }
}
