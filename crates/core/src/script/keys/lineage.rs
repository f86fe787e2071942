//! Decides the fates of one table's rows.
//!
//! A row is replaced if its rowid was inserted after the view, and the view's row may have been
//! removed. An insert alone is no evidence, since the row may be the device's own. So a table
//! without a removal needs no lookup. A row of another table that has taken over the name is a
//! replacement too, unless it is a copy that was made after the view.

use rangemap::RangeInclusiveMap;

use super::{
    FateMap, KeyEntry, KeyEvent, KeyQuery, KeySource, RowFate, RowidSet, TableId,
    catalog::TableLsns, rowid_set::intersect_ranges,
};
use crate::{Lsn, Result};

/// A table that has had the name since the view.
#[derive(Clone, Debug)]
pub(super) struct LineageMember {
    pub table: TableId,
    pub lsns: TableLsns,
    /// Unless it is the view's table: the rows that were inserted up to this LSN may be copies of
    /// the view's rows.
    pub arrival_lsn: Option<Lsn>,
}

/// What is known of one table in the commits after a view that have no key lists.
#[derive(Clone, Debug, Default)]
pub(crate) struct UnlistedCommits {
    /// Whether they may have done anything to it.
    pub is_rewritten: bool,
    /// A superset of the rowids that they deleted, apart from `possibly_deleted`.
    pub deleted: RowidSet,
    /// Likewise for reserved rowids. An insert of one is usually its first, so values decide.
    pub possibly_deleted: RowidSet,
    pub fates: FateMap,
}

/// The tables that have had one name since a view, and the last removals of their rows.
#[derive(Clone, Debug)]
pub struct TableLineage {
    /// Only the commits after this LSN count.
    pub(super) since: Lsn,
    pub(super) members: Vec<LineageMember>,
    /// The last commit whose list is incomplete.
    pub(super) unknown_lsn: Lsn,
    /// The last restore, if it follows the view.
    pub(super) restore_lsn: Option<Lsn>,
    /// The last restore, or rename to this name. A resolution accepts a row as of the LSN in its fate,
    /// and would conflict again with a later one of those.
    pub(super) min_fate_lsn: Lsn,
    /// The tables that may have the name in only one of the view and the head, each with the LSN of
    /// its arrival.
    pub(super) foreign_tables: Vec<(TableId, Lsn)>,
    /// Nothing is known of the commits up to this LSN.
    pub(super) floor_lsn: Lsn,
    pub(super) unlisted: UnlistedCommits,
}

/// The last inserts of some rowids of a table.
#[derive(Default)]
struct Inserts {
    /// Those that did not copy another table's row.
    new_rows: RangeInclusiveMap<i64, Lsn>,
    copies: RowidSet,
}

/// Returns the inserts that match `query`.
async fn find_inserts(source: &impl KeySource, query: KeyQuery<'_>) -> Result<Inserts> {
    let mut entries = source.find_entries(query).await?;
    if entries.is_empty() {
        return Ok(Inserts::default());
    }
    entries.sort_by_key(|(_, lsn)| *lsn);
    let rowids = &entries.iter().map(|(range, _)| range.clone()).collect();
    let (mut new_rows, mut copies) = (RangeInclusiveMap::from_iter(entries), RowidSet::default());
    let query = KeyQuery { event: KeyEvent::Copied, rowids, ..query };
    for (copied, lsn) in source.find_entries(query).await? {
        let inserts = new_rows.overlapping(&copied).filter(|(_, other_lsn)| **other_lsn == lsn);
        copies.extend(inserts.map(|(range, _)| intersect_ranges(range, &copied)));
    }
    copies.iter_ranges().for_each(|range| new_rows.remove(range));
    Ok(Inserts { new_rows, copies })
}

impl TableLineage {
    /// Returns whether `table` has had the name since the view.
    pub fn has_table(&self, table: TableId) -> bool {
        self.members.iter().any(|member| member.table == table)
    }

    /// States that the view includes the commit `lsn`, and so any rename in it.
    pub fn add_own_commit(&mut self, lsn: Lsn) {
        self.foreign_tables.retain(|(_, arrival_lsn)| *arrival_lsn != lsn);
    }

    /// Returns whether the name may mean another table at the head than in the view.
    pub fn has_foreign_table(&self) -> bool {
        !self.foreign_tables.is_empty()
    }

    /// Returns whether a VACUUM, a rebuild or a commit without a key list may have given the table's
    /// rowids to other rows.
    pub fn may_be_renumbered(&self) -> bool {
        self.get_rewrite_lsn() > self.since || self.has_other_table()
    }

    /// Returns whether another table than the view's has had the name since.
    pub fn has_other_table(&self) -> bool {
        self.members.iter().any(|member| member.arrival_lsn.is_some())
    }

    /// Returns whether a restore follows the view.
    pub fn has_restore(&self) -> bool {
        self.restore_lsn.is_some()
    }

    /// Returns the last commit that has rewritten the table as a whole or has no key list, or 0.
    pub fn get_rewrite_lsn(&self) -> Lsn {
        self.members
            .iter()
            .map(|member| member.lsns.rewritten_table)
            .fold(self.unknown_lsn, Lsn::max)
    }

    /// Returns the fates of `rowids`.
    pub async fn find_fates(&self, source: &impl KeySource, rowids: &RowidSet) -> Result<FateMap> {
        let assign_to_all = |fate| rowids.iter_ranges().map(|range| (range, fate)).collect();
        let create_fate = |lsn| self.create_replaced_fate(lsn);
        if self.since < self.floor_lsn {
            return Ok(assign_to_all(create_fate(self.floor_lsn)));
        }
        let rewrite_lsn = self.get_rewrite_lsn();
        let has_unlisted_deletes = rewrite_lsn > self.since || self.restore_lsn.is_some();
        let has_other_table = self.has_other_table();

        let mut fates: FateMap =
            if has_unlisted_deletes || has_other_table || self.unlisted.is_rewritten {
                assign_to_all(RowFate::Rewritten)
            } else {
                let rewrites = self.find_removals(source, KeyEvent::Rewritten, rowids, usize::MAX);
                rewrites.await?.into_iter().map(|(range, _)| (range, RowFate::Rewritten)).collect()
            };
        for (range, fate) in self.unlisted.fates.iter() {
            fates.extend(rowids.intersect_range(range.clone()).map(|range| (range, *fate)));
        }

        let deletes = self.find_removals(source, KeyEvent::Deleted, rowids, usize::MAX).await?;
        let mut deleted = self.unlisted.deleted.intersect_set(rowids);
        let possibly_deleted = self.unlisted.possibly_deleted.intersect_set(rowids);
        let mut inserts = Vec::new();
        for (range, lsn) in deletes {
            // A row that has this rowid now may be one that the rewrite inserted without listing it.
            inserts.extend((lsn <= rewrite_lsn).then(|| (range.clone(), rewrite_lsn)));
            deleted.insert_range(range);
        }
        for member in &self.members {
            let create_query = |rowids, since| KeyQuery {
                event: KeyEvent::Inserted,
                table: member.table,
                rowids,
                since,
                max_entry_count: usize::MAX,
            };
            if !possibly_deleted.is_empty() {
                let query = create_query(&possibly_deleted, self.since);
                for (range, lsn) in source.find_entries(query).await? {
                    fates.insert(range, RowFate::PossiblyReplaced(lsn));
                }
            }
            // After this LSN, an insert replaces a row even without a listed delete.
            let unlisted_lsn = if has_unlisted_deletes { Some(0) } else { member.arrival_lsn };
            if let Some(lsn) = unlisted_lsn {
                let query = create_query(rowids, lsn.max(self.since));
                inserts.extend(find_inserts(source, query).await?.new_rows);
            }
            if !deleted.is_empty() {
                inserts.extend(source.find_entries(create_query(&deleted, self.since)).await?);
            }
        }
        for &(table, arrival_lsn) in &self.foreign_tables {
            let (event, since) = (KeyEvent::Inserted, self.since);
            let query = KeyQuery { event, table, rowids, since, max_entry_count: usize::MAX };
            let (copies, mut others) = (find_inserts(source, query).await?.copies, rowids.clone());
            copies.iter_ranges().for_each(|range| others.remove_range(range));
            inserts.extend(others.iter_ranges().map(|range| (range, arrival_lsn)));
        }
        inserts.sort_by_key(|(_, lsn)| *lsn);
        fates.extend(inserts.into_iter().map(|(range, lsn)| (range, create_fate(lsn))));
        Ok(fates)
    }

    /// Returns the fate of a row that the commit `lsn` has replaced.
    pub fn create_replaced_fate(&self, lsn: Lsn) -> RowFate {
        RowFate::Replaced(lsn.max(self.min_fate_lsn))
    }

    /// Returns the last commit after `since` that inserted each of `rowids` into the view's table.
    pub async fn find_insert_lsns(
        &self,
        source: &impl KeySource,
        rowids: &RowidSet,
        since: Lsn,
    ) -> Result<RangeInclusiveMap<i64, Lsn>> {
        let Some(&LineageMember { table, .. }) = self.members.first() else {
            return Ok(RangeInclusiveMap::new());
        };
        let event = KeyEvent::Inserted;
        let query = KeyQuery { event, table, rowids, since, max_entry_count: usize::MAX };
        let mut entries = source.find_entries(query).await?;
        entries.sort_by_key(|(_, lsn)| *lsn);
        Ok(entries.into_iter().collect())
    }

    /// Returns rowids that were deleted after the view: all, or at least `max_range_count` ranges.
    pub async fn list_deleted_rowids(
        &self,
        source: &impl KeySource,
        max_range_count: usize,
    ) -> Result<RowidSet> {
        let all_rowids = RowidSet::create_full();
        let deletes = self.find_removals(source, KeyEvent::Deleted, &all_rowids, max_range_count);
        let mut rowids = RowidSet::from_iter(deletes.await?.into_iter().map(|(range, _)| range));
        rowids.extend(self.unlisted.fates.iter().map(|(range, _)| range.clone()));
        Ok(rowids)
    }

    /// `event` is `Deleted` or `Rewritten`. Only a table that had it since the view is searched.
    async fn find_removals(
        &self,
        source: &impl KeySource,
        event: KeyEvent,
        rowids: &RowidSet,
        max_entry_count: usize,
    ) -> Result<Vec<KeyEntry>> {
        let (since, mut entries) = (self.since, Vec::new());
        for &LineageMember { table, lsns, .. } in &self.members {
            let last_lsn =
                if event == KeyEvent::Deleted { lsns.deleted_rows } else { lsns.rewritten_rows };
            if last_lsn > since {
                let query = KeyQuery { event, table, rowids, since, max_entry_count };
                entries.extend(source.find_entries(query).await?);
            }
        }
        Ok(entries)
    }
}
