//! Lists the changes that a conflict without an assigned row loses by keeping theirs.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::{
    Result, bail,
    script::{RowChange, RowChangeKind},
};
use lazypage_replica::FailedWrite;

use super::{
    Resolution, RowCause, RowConflict,
    choice::{Choice, Listing},
    database::Scratch,
    encode_row_key,
    listing::MergedRows,
    rebase::{DiscardedCells, add_discarded_cells},
    recording::{Recording, iterate_tables},
};

/// Describes `change` with the values that it had on the device.
pub(super) fn describe_change(change: &RowChange, cause: RowCause) -> RowConflict {
    let mut row = RowConflict::new(&change.table, change.key.clone(), cause);
    row.is_deleted_by_me = change.kind == RowChangeKind::Delete;
    change.columns.iter().for_each(|(name, old, new)| row.add_column(name, [old, new, old]));
    row
}

/// Returns the changes of `writes` that [`Resolution::KeepTheirs`] discards, and that the rows of
/// `listing` lack.
pub(super) fn list_discardable_rows(
    scratch: &mut Scratch,
    writes: &[FailedWrite],
    listing: &Listing,
) -> Result<Vec<RowConflict>> {
    let choice = Choice::new(listing, &Resolution::KeepTheirs);
    if !choice.is_discard() {
        return Ok(Vec::new());
    }
    let (mut merged, mut discarded_cells) = (MergedRows::default(), DiscardedCells::new());
    let mut unlisted_tables = BTreeSet::new();
    for write in writes {
        let (recording, is_discarded) =
            (Recording::load(scratch, write.id)?, choice.discards_write(write));
        if is_discarded {
            add_discarded_cells(&mut discarded_cells, &recording);
            let statements = recording.script.statements.iter().zip(&recording.statements);
            let incomplete =
                statements.filter(|(_, recorded)| !recorded.record.has_primary_changes);
            let tables = incomplete.flat_map(|(statement, _)| iterate_tables(statement));
            unlisted_tables.extend(tables.map(|changes| changes.table.clone()));
        }
        for change in recording.iterate_changes().filter(|change| change.source.is_primary()) {
            let mut row = describe_change(change, RowCause::Discardable);
            match discarded_cells.get(&encode_row_key(&row.table, &row.key)) {
                None => continue,
                // A later write loses only its edits of the discarded values.
                Some(Some(names)) if !is_discarded && change.kind == RowChangeKind::Update => {
                    row.columns.retain(|column| names.contains(&column.name));
                    if row.columns.is_empty() {
                        continue;
                    }
                }
                Some(_) => {}
            }
            merged.add_row(row);
        }
    }
    let mut rows = merged.into_rows();
    rows.retain_mut(|row| {
        let listed = choice.iterate_rows(&row.table, &row.key).map(|(listed, _)| listed);
        let listed = Vec::from_iter(listed.filter(|listed| {
            listed.cause != RowCause::Read && listed.is_deleted_by_me == row.is_deleted_by_me
        }));
        let columns = listed.iter().flat_map(|listed| &listed.columns);
        let values = BTreeMap::from_iter(columns.map(|column| (&column.name, &column.mine)));
        row.columns.retain(|column| values.get(&column.name) != Some(&&column.mine));
        listed.is_empty() || !row.columns.is_empty()
    });
    let describe_table =
        |table: &String| RowConflict::new(table, Vec::new(), RowCause::Discardable);
    rows.extend(unlisted_tables.iter().map(describe_table));
    Ok(rows)
}

impl Resolution {
    /// Returns it without the choices for the discardable rows of `listing`, which follow the others.
    pub(super) fn remove_discardable_rows(&self, listing: &Listing) -> Result<Self> {
        let Self::PerRow(resolutions) = self else { return Ok(self.clone()) };
        let rows = &listing.conflict.rows;
        let (count, row_count) = (resolutions.len(), rows.len() + listing.discardable_rows.len());
        if count != row_count || resolutions.iter().any(|it| matches!(it, Self::PerRow(_))) {
            bail!(
                InvalidArgument,
                "expected one resolution for each of {row_count} rows, found {count} or a nested list"
            );
        }
        let (remaining, removed) = resolutions.split_at(rows.len());
        let remaining = Self::PerRow(remaining.to_vec());
        if !removed.is_empty() && resolutions.iter().all(|it| *it == Self::KeepTheirs) {
            return Ok(Self::KeepTheirs);
        }
        if removed.iter().any(|it| *it != Self::KeepMine || remaining.is_discard(rows)) {
            bail!(
                InvalidArgument,
                "the discardable rows are kept or discarded with their writes: keep mine or theirs for all rows"
            );
        }
        Ok(remaining)
    }
}
