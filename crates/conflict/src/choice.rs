//! What the application has chosen for each row that a conflict has listed.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::{
    TransactionId,
    script::{RowChange, RowChangeKind, Value},
};
use lazypage_replica::FailedWrite;

use super::{
    Resolution, RowCause, RowConflict, WriteConflict, compute_cell_hash, encode_row_key,
    recording::{Recording, is_query},
    transitions::{Transition, merge_listed_changes},
};

/// One conflict, and what its resolution needs to know about the rebase that has described it.
pub(super) struct Listing {
    pub conflict: WriteConflict,
    /// The application sees them after the rows of `conflict`.
    pub discardable_rows: Vec<RowConflict>,
    /// The writes that have run, so that all their differences are listed.
    pub run_ids: BTreeSet<TransactionId>,
    /// The writes that have a row in the conflict.
    pub differing_ids: BTreeSet<TransactionId>,
    /// The keys of the absent rows that the writes insert. An update of an absent row is left out, so
    /// that insert must be in the same write, or in a later one that has run.
    pub restorable_keys: BTreeSet<Vec<u8>>,
    /// See `RebasedWrite::destroyed_cells`.
    pub destroyed_cells: BTreeSet<u64>,
    /// The changed reads of all writes, by `encode_read_cells`.
    pub read_cells: BTreeSet<Vec<u8>>,
}

/// The conflict that is being resolved.
pub(super) struct Choice<'a> {
    pub listing: &'a Listing,
    pub resolution: &'a Resolution,
    /// The indexes of the listed rows, by [`encode_row_key`].
    indexes: BTreeMap<Vec<u8>, Vec<usize>>,
}

impl<'a> Choice<'a> {
    pub fn new(listing: &'a Listing, resolution: &'a Resolution) -> Self {
        let mut indexes = BTreeMap::<_, Vec<_>>::new();
        for (index, row) in listing.conflict.rows.iter().enumerate() {
            indexes.entry(encode_row_key(&row.table, &row.key)).or_default().push(index);
        }
        Self { listing, resolution, indexes }
    }

    /// Returns this choice for a write that follows changes of keys. `moves` has each encoded key that
    /// an assigned row has left or taken, the latter with the encoded key that it is listed by.
    pub fn move_assigned_rows(
        &self,
        moves: impl Iterator<Item = (Vec<u8>, Option<Vec<u8>>)>,
    ) -> Self {
        let is_assigned =
            |index: &usize| self.listing.conflict.rows[*index].cause == RowCause::Assigned;
        let mut indexes = self.indexes.clone();
        for (key, listed_key) in moves {
            let moved = listed_key.and_then(|it| self.indexes.get(&it)).into_iter().flatten();
            let row_indexes = indexes.entry(key).or_default();
            row_indexes.retain(|index| !is_assigned(index));
            row_indexes.extend(moved.copied().filter(is_assigned));
        }
        Self { indexes, ..*self }
    }

    /// Returns whether it gives up the refused writes, because no row has a value to choose.
    pub fn is_discard(&self) -> bool {
        self.resolution.is_discard(&self.listing.conflict.rows)
    }

    pub fn is_last_differing_write(&self, write: &FailedWrite) -> bool {
        let Listing { conflict, differing_ids, .. } = self.listing;
        let mut ids = [&conflict.transaction_id].into_iter().chain(&conflict.blocked_ids);
        ids.rfind(|id| differing_ids.contains(id)) == Some(&write.id)
    }

    pub fn discards_write(&self, write: &FailedWrite) -> bool {
        let is_refused = write.error.is_some()
            && !(write.is_only_stale() && self.listing.run_ids.contains(&write.id));
        (is_refused || self.listing.differing_ids.contains(&write.id)) && self.is_discard()
    }

    /// Returns whether `write` is the first one of the conflict, and is not discarded.
    pub fn requeues_first_write(&self, write: &FailedWrite) -> bool {
        write.id == self.listing.conflict.transaction_id && !self.discards_write(write)
    }

    /// Returns whether it keeps or supplies a value that [`Resolution::KeepMine`] would change.
    pub fn overrides_any_value(&self) -> bool {
        self.listing.conflict.rows.iter().enumerate().any(|(index, row)| {
            row.cause <= RowCause::SideEffect
                && !row.is_deleted_by_them
                && *self.resolution.select_for_row(index) != Resolution::KeepMine
        })
    }

    /// Returns whether it keeps theirs for no replaced row.
    pub fn accepts_replaced_rows(&self) -> bool {
        self.listing.conflict.rows.iter().enumerate().all(|(index, row)| {
            !row.is_replaced || *self.resolution.select_for_row(index) != Resolution::KeepTheirs
        })
    }

    /// Returns whether the run `recording` may have changed such a value.
    pub fn may_be_overridden_by(&self, recording: &Recording) -> bool {
        let is_overriding = |row: &Transition| {
            let mut cells = row.iterate_overwritten_cells();
            cells.any(|(name, _)| self.find_chosen_value(&row.table, &row.key, name).is_some())
                || self.is_violated_by(row)
        };
        match recording.has_all_changes() {
            true => merge_listed_changes(recording.iterate_changes()).values().any(is_overriding),
            false => self.overrides_any_value(),
        }
    }

    /// Iterates over the listed rows that have `key`, each with its resolution.
    pub fn iterate_rows(
        &self,
        table: &str,
        key: &[(String, Value)],
    ) -> impl Iterator<Item = (&'a RowConflict, &'a Resolution)> + use<'a, '_> {
        let indexes = self.indexes.get(&encode_row_key(table, key)).into_iter().flatten();
        indexes.map(|&it| (&self.listing.conflict.rows[it], self.resolution.select_for_row(it)))
    }

    /// Returns the row with `key` that is listed as [`RowCause::Assigned`], with its resolution.
    pub fn find_assigned_row(
        &self,
        table: &str,
        key: &[(String, Value)],
    ) -> Option<(&'a RowConflict, &'a Resolution)> {
        self.iterate_rows(table, key).find(|(row, _)| row.cause == RowCause::Assigned)
    }

    /// Returns whether it keeps theirs for a listed row that has `key`.
    pub fn keeps_theirs(&self, table: &str, key: &[(String, Value)]) -> bool {
        self.iterate_rows(table, key).any(|(_, it)| *it == Resolution::KeepTheirs)
    }

    /// Returns whether a write may reference `parent`, which has the differences of that row.
    ///
    /// A row that is listed as read or replaced must not keep theirs. Any choice accepts another row
    /// whose differences are all listed as written values.
    pub fn accepts_parent(&self, parent: &RowConflict) -> bool {
        let rows = || self.iterate_rows(&parent.table, &parent.key);
        let mut doubtful = rows().filter(|(row, _)| row.cause == RowCause::Read || row.is_replaced);
        let is_listed = |name: &str| rows().any(|(row, _)| row.find_column(name).is_some());
        match doubtful.next() {
            Some(first) => {
                [first].into_iter().chain(doubtful).any(|(_, it)| *it != Resolution::KeepTheirs)
            }
            None => {
                !parent.is_replaced
                    && !parent.columns.is_empty()
                    && parent.columns.iter().all(|column| is_listed(&column.name))
            }
        }
    }

    /// Returns the value that it keeps or supplies in place of an assigned one.
    pub fn find_chosen_value(
        &self,
        table: &str,
        key: &[(String, Value)],
        name: &str,
    ) -> Option<&'a Value> {
        let (row, resolution) = self.find_assigned_row(table, key)?;
        resolution.choose_value(row, row.find_column(name)?)
    }

    /// Returns whether it keeps or supplies each value that `recording` assigns, and that is all that
    /// `recording` changes.
    pub fn chooses_all_values(&self, recording: &Recording) -> bool {
        let is_chosen = |RowChange { table, key, kind, columns, .. }: &RowChange| {
            *kind == RowChangeKind::Update
                && columns.iter().all(|it| self.find_chosen_value(table, key, &it.0).is_some())
        };
        recording.statements.iter().zip(&recording.script.statements).all(
            |(recorded, statement)| {
                is_query(statement)
                    || (recorded.is_pinnable
                        && !recorded.changes.is_empty()
                        && recorded.iterate_primary().all(is_chosen))
            },
        )
    }

    /// Returns whether it keeps another device's value of the column `name`.
    pub fn protects_cell(&self, table: &str, key: &[(String, Value)], name: &str) -> bool {
        self.iterate_rows(table, key).any(|(row, resolution)| {
            let is_destroyed =
                || self.listing.destroyed_cells.contains(&compute_cell_hash(table, key, name));
            *resolution == Resolution::KeepTheirs
                && !row.is_deleted_by_them
                && row.find_column(name).is_some()
                && (row.cause == RowCause::Assigned
                    || (row.cause == RowCause::SideEffect && is_destroyed()))
        })
    }

    /// Returns whether `transition` changes or deletes what is to stay. An index follows the rows
    /// that it is derived from.
    pub fn is_violated_by(&self, transition: &Transition) -> bool {
        let Transition { table, key, is_index, .. } = transition;
        let is_kept_row = |(row, it): (&RowConflict, &Resolution)| {
            *it == Resolution::KeepTheirs
                && row.is_deleted_by_me
                && row.cause <= RowCause::SideEffect
        };
        let mut cells = transition.iterate_overwritten_cells();
        !is_index
            && (cells.any(|(name, _)| self.protects_cell(table, key, name))
                || (transition.is_delete() && self.iterate_rows(table, key).any(is_kept_row)))
    }
}
