//! Lists the rows that the refusals name as replaced, and lets a resolution accept them.
//!
//! Invariant: a resolved write keeps its original view. The server therefore refuses it for each
//! replaced row that was not listed and accepted.

use std::collections::BTreeMap;

use lazypage_core::{
    Lsn, Result,
    script::{
        Conflict, ConflictKind, RowBasis, RowChange, RowChangeKind, RowFate, RowOrigin, RowSource,
        RowidSet, TableRowids, Value, ViewLsn,
    },
};
use lazypage_replica::FailedWrite;

use super::{RowCause, RowConflict, choice::Choice, database::Scratch};

/// Beyond this many replaced rows of one query's table, a row without a key stands for them.
const MAX_LISTED_ROW_COUNT: usize = 100;

/// The snapshot and the basis with which a write or a query saw its rows.
type RowView<'a> = (Option<Lsn>, Option<&'a RowBasis>);

/// Returns the rowid that `key` may be.
pub(super) fn find_rowid(key: &[(String, Value)]) -> Option<i64> {
    let [(_, Value::Integer(rowid))] = key else { return None };
    Some(*rowid)
}

/// Returns the rowids of `table` that `basis` has accepted on the snapshot `lsn` or a later one.
fn list_accepted_rowids(basis: Option<&RowBasis>, table: &str, lsn: Lsn) -> RowidSet {
    let origins = basis.into_iter().flat_map(|basis| &basis.origins);
    origins
        .filter(|origin| matches!(origin.source, RowSource::Snapshot(other) if other >= lsn))
        .filter_map(|origin| origin.rowids.as_ref()?.get(table))
        .flat_map(RowidSet::iter_ranges)
        .collect()
}

/// What the refusals of a rebase have said so far. It also applies to the writes that they block.
#[derive(Default)]
pub(super) struct Refusals<'a> {
    /// Each with the [`FailedWrite::view_lsn`] of its write.
    conflicts: Vec<(Option<Lsn>, &'a Conflict)>,
    has_other_refusal: bool,
    /// The write that was added last.
    write: Option<&'a FailedWrite>,
}

impl<'a> Refusals<'a> {
    pub fn add_write(&mut self, write: &'a FailedWrite) {
        self.write = Some(write);
        self.has_other_refusal |= write.error.is_some() && write.get_conflict().is_none();
        let describe = |(view_lsn, conflict): (Option<Lsn>, &'a Conflict)| {
            let rows = (&conflict.replaced_rows, &conflict.reused_rowids);
            (view_lsn, conflict.kind, &conflict.table, conflict.stable_schema_cookie, rows)
        };
        let added = write.get_conflict().map(|conflict| (write.view_lsn, conflict));
        if added.map(describe) != self.conflicts.last().copied().map(describe) {
            self.conflicts.extend(added);
        }
    }

    /// Returns whether no VACUUM or rebuild has renumbered a table without a primary key, up to the
    /// snapshot that has `schema_cookie`.
    pub fn rules_out_renumbering(&self, schema_cookie: Option<u32>) -> bool {
        !self.has_other_refusal
            && self.conflicts.iter().all(|(view_lsn, conflict)| {
                let old = &conflict.reused_rowids;
                let old_cookie = old.schema_cookie.filter(|_| old.is_complete());
                let cookie = conflict.stable_schema_cookie.or(old_cookie);
                view_lsn.is_some() && cookie.is_some() && cookie == schema_cookie
            })
    }

    /// Returns whether the server has refused other values in a parent of `table`.
    pub fn compares_parents(&self, table: &str) -> bool {
        self.conflicts.iter().any(|(view_lsn, conflict)| {
            view_lsn.is_none()
                || (conflict.kind == ConflictKind::ParentReplaced
                    && conflict.table.as_deref() == Some(table))
        })
    }

    /// Iterates over what the refusals say of the row that the last write saw with `rowid`.
    fn iterate_fates(&self, table: &str, rowid: i64) -> impl Iterator<Item = RowFate> {
        self.iterate_view_fates(self.get_write_view(), table, rowid)
    }

    fn get_write_view(&self) -> RowView<'a> {
        self.write.map_or((None, None), |write| (write.view_lsn, write.basis.as_deref()))
    }

    /// Like [`Self::iterate_fates`], for the row that another view has with `rowid`.
    fn iterate_view_fates(
        &self,
        (own_view_lsn, basis): RowView<'_>,
        table: &str,
        rowid: i64,
    ) -> impl Iterator<Item = RowFate> {
        self.conflicts.iter().filter_map(move |(view_lsn, conflict)| {
            // A refusal from before release 0.4.0 has only this summary.
            let old = &conflict.reused_rowids;
            let old_lsn = old.head_lsn.unwrap_or(Lsn::MAX);
            let fate = match conflict.find_fate(table, rowid) {
                None if *view_lsn >= own_view_lsn && old.is_reassigned(table, rowid) => {
                    RowFate::Replaced(old_lsn)
                }
                None if old.is_listed(table, rowid) => RowFate::PossiblyReplaced(old_lsn),
                fate => fate?,
            };
            let (RowFate::Replaced(lsn) | RowFate::PossiblyReplaced(lsn)) = fate else {
                return None;
            };
            let is_seen = Some(lsn) <= own_view_lsn
                || list_accepted_rowids(basis, table, lsn).contains(rowid);
            (!is_seen).then_some(fate)
        })
    }

    /// Returns whether the row that the last write saw with `rowid` is certainly gone.
    pub fn is_replaced(&self, table: &str, rowid: i64) -> bool {
        self.iterate_fates(table, rowid).any(|fate| matches!(fate, RowFate::Replaced(_)))
    }

    /// Returns whether that row is gone, unless all its values are still there.
    pub fn may_be_replaced(&self, table: &str, rowid: i64) -> bool {
        self.iterate_fates(table, rowid).next().is_some()
    }

    /// Describes the row of `change`, which the rebase has made, if it is not the device's.
    pub fn describe_changed_row(&self, change: &RowChange) -> Option<RowConflict> {
        let rowid = find_rowid(&change.key).filter(|_| change.kind != RowChangeKind::Insert)?;
        self.is_replaced(&change.table, rowid).then(|| RowConflict {
            is_replaced: true,
            is_deleted_by_me: change.kind == RowChangeKind::Delete,
            ..RowConflict::new(&change.table, change.key.clone(), RowCause::SideEffect)
        })
    }

    /// Describes the replaced ones among the rows of a read token's query, which has `basis`.
    pub fn describe_token_rows(
        &self,
        scratch: &mut Scratch,
        basis: &RowBasis,
    ) -> Result<Vec<RowConflict>> {
        let mut rows = Vec::new();
        for (table, rowids) in &basis.rowids {
            let mut replaced = RowidSet::default();
            for named in self.conflicts.iter().flat_map(|(_, conflict)| &conflict.replaced_rows) {
                if let RowFate::Replaced(lsn) = named.fate
                    && named.table.eq_ignore_ascii_case(table)
                    && !matches!(basis.view, ViewLsn::At(view_lsn) if view_lsn >= lsn)
                {
                    let mut unseen =
                        RowidSet::from_iter(rowids.intersect_range(named.rowids.clone()));
                    let accepted = list_accepted_rowids(Some(basis), table, lsn);
                    accepted.iter_ranges().for_each(|range| unseen.remove_range(range));
                    replaced.extend(unseen.iter_ranges());
                }
            }
            let replaced = replaced.iter_ranges().flatten().take(MAX_LISTED_ROW_COUNT + 1);
            for (index, rowid) in replaced.enumerate() {
                let name = scratch.list_key_columns(table)?.first().cloned();
                let key = (name.unwrap_or_else(|| "rowid".to_owned()), Value::Integer(rowid));
                let key = Vec::from_iter((index < MAX_LISTED_ROW_COUNT).then_some(key));
                let is_replaced = !key.is_empty();
                rows.push(RowConflict {
                    is_replaced,
                    ..RowConflict::new(table, key, RowCause::Read)
                });
            }
        }
        Ok(rows)
    }

    /// Makes `basis` mean the current rows under the keys of the replaced ones among `rows`, as far as
    /// `choice` has seen and accepted them. A row without a key stands for the rest of its table.
    pub fn accept_rows(
        &self,
        choice: &Choice,
        rows: &[RowConflict],
        basis: &mut Option<Box<RowBasis>>,
    ) {
        self.accept_view_rows(choice, rows, self.get_write_view(), basis);
    }

    /// Like [`Self::accept_rows`], for a query of a read token. Its view can precede that of its write.
    pub fn accept_token_rows(
        &self,
        choice: &Choice,
        rows: &[RowConflict],
        basis: &mut Option<Box<RowBasis>>,
    ) {
        let original = basis.clone();
        let view_lsn = match original.as_ref().map(|basis| basis.view) {
            Some(ViewLsn::At(lsn)) => Some(lsn),
            _ => None,
        };
        self.accept_view_rows(choice, rows, (view_lsn, original.as_deref()), basis);
    }

    fn accept_view_rows(
        &self,
        choice: &Choice,
        rows: &[RowConflict],
        view: RowView<'_>,
        basis: &mut Option<Box<RowBasis>>,
    ) {
        // Each row is accepted as of its own insert, so that any later replacement still counts.
        let mut accepted = BTreeMap::<Lsn, TableRowids>::new();
        let mut add_rowids = |table: &str, rowids, fate| {
            if let RowFate::Replaced(lsn) | RowFate::PossiblyReplaced(lsn) = fate {
                let tables = accepted.entry(lsn).or_default();
                tables.entry(table.to_owned()).or_default().insert_range(rowids);
            }
        };
        for RowConflict { table, key, .. } in rows {
            let mut listed_rows = choice.iterate_rows(table, key).map(|(row, _)| row);
            if choice.keeps_theirs(table, key)
                || !listed_rows.any(|row| row.is_replaced || key.is_empty())
            {
                continue;
            }
            if let Some(rowid) = find_rowid(key) {
                self.iterate_view_fates(view, table, rowid)
                    .for_each(|fate| add_rowids(table, rowid..=rowid, fate));
            } else if choice.accepts_replaced_rows() {
                let own = self.write.and_then(FailedWrite::get_conflict);
                let named = own.into_iter().flat_map(|conflict| &conflict.replaced_rows);
                for named in named.filter(|named| named.table.eq_ignore_ascii_case(table)) {
                    add_rowids(table, named.rowids.clone(), named.fate);
                }
            }
        }
        // No commit has replaced a row that was read in another history, so the basis drops it.
        for (table, rowids) in accepted.remove(&Lsn::MAX).unwrap_or_default() {
            let tables = basis.iter_mut().flat_map(|basis| &mut basis.rowids);
            for (_, read) in tables.filter(|(name, _)| name.eq_ignore_ascii_case(&table)) {
                rowids.iter_ranges().for_each(|range| read.remove_range(range));
            }
        }
        for (lsn, rowids) in accepted {
            let origin = RowOrigin { source: RowSource::Snapshot(lsn), rowids: Some(rowids) };
            basis.get_or_insert_default().origins.push(origin);
        }
    }
}
