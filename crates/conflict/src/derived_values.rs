//! The values of a derived script that only the application can decide.
//!
//! Such a script can store the old result of a trigger, or lack an assignment that changed no byte.
//! Keeping mine would then lose a change of one of the two devices, so it needs explicit values.

use lazypage_core::{
    Result, bail,
    script::{Derivation, Statement},
};

use super::{Resolution, RowCause, RowConflict, choice::Choice, database::Scratch};

/// Fails if `resolution` keeps mine for such a value of `rows`.
pub(super) fn check_explicit_values(
    derivation: &Derivation,
    rows: &[RowConflict],
    resolution: &Resolution,
) -> Result<()> {
    for (index, row @ RowConflict { table, .. }) in rows.iter().enumerate() {
        let mut names = row.columns.iter().map(|column| &*column.name);
        let supplied_values = match (row.cause, resolution.select_for_row(index)) {
            _ if row.is_deleted_by_me => continue,
            (RowCause::Assigned, Resolution::KeepMine) => &[][..],
            (RowCause::Assigned, Resolution::Values(values)) => values,
            (RowCause::Read, Resolution::KeepMine) if !row.is_inserted_by_them => {
                let is_unconfirmed = |name| derivation.unconfirmed_columns.has_column(table, name);
                if names.map(Some).chain(row.columns.is_empty().then_some(None)).any(is_unconfirmed)
                {
                    bail!(
                        InvalidArgument,
                        "the COMMIT may have assigned their old values to the listed columns of \
                         {table}: supply the values to store, or none to keep the current ones"
                    );
                }
                continue;
            }
            _ => continue,
        };
        let is_outdated = |name: &&str| {
            derivation.computed_columns.has_column(table, Some(name))
                && supplied_values.iter().all(|(other, _)| other != name)
        };
        if let Some(name) = names.find(is_outdated) {
            bail!(
                InvalidArgument,
                "a trigger has computed column {name:?} of {table} without the other device's change: \
                 supply its value, or force or discard the write"
            );
        }
    }
    Ok(())
}

/// Returns whether a derived script can store a supplied value in `row`, although it does not assign it.
pub(super) fn accepts_added_values(row: &RowConflict) -> bool {
    matches!(row.cause, RowCause::SideEffect | RowCause::Read)
        && !(row.key.is_empty() || row.is_deleted_by_me || row.is_deleted_by_them)
}

/// Returns the UPDATEs that store the values which `choice` supplies for such rows.
pub(super) fn build_added_updates(
    scratch: &mut Scratch,
    choice: &Choice,
) -> Result<Vec<Statement>> {
    let (rows, mut updates) = (&choice.listing.conflict.rows, Vec::new());
    for (index, row) in rows.iter().enumerate().filter(|(_, row)| accepts_added_values(row)) {
        let Resolution::Values(values) = choice.resolution.select_for_row(index) else { continue };
        let is_for_assigned_row = |name: &str| {
            !matches!(choice.resolution, Resolution::PerRow(_))
                && rows.iter().any(|other| {
                    other.cause == RowCause::Assigned && other.find_column(name).is_some()
                })
        };
        for (name, value) in values {
            if row.find_column(name).is_some() && !is_for_assigned_row(name) {
                updates.push(scratch.build_update(row, [(name.as_str(), value.clone())])?);
            }
        }
    }
    Ok(updates)
}
