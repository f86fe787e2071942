//! Reads what a rebase has stored in the assigned cells of a conflict.
//!
//! A trigger, or an UPDATE of a view, can change a cell after its last assignment. So the listed
//! and the chosen values are compared with the scratch copy, and not derived from the statements.

use lazypage_core::{ErrorKind, Result, bail, script::Value};

use super::{
    ColumnConflict, Resolution, RowCause, RowConflict,
    database::{Layer, Scratch, format_key_condition, quote_identifier},
};

/// Evaluates `expressions` on the rebased `row`. Returns nothing if the row does not exist there.
fn query_rebased_row(
    scratch: &mut Scratch,
    row: &RowConflict,
    expressions: &[String],
    mut parameters: Vec<Value>,
) -> Result<Vec<Value>> {
    if row.cause != RowCause::Assigned || expressions.is_empty() {
        return Ok(Vec::new());
    }
    let (table, condition) = (quote_identifier(&row.table), format_key_condition(&row.key));
    let sql = format!("SELECT {} FROM {table} WHERE {condition}", expressions.join(", "));
    parameters.extend(row.key.iter().map(|(_, value)| value.clone()));
    match scratch.query_rows(sql, parameters, Layer::Rebased) {
        // A later write of the conflict has renamed or dropped the table or a column.
        Err(error) if error.kind == ErrorKind::SqlError => Ok(Vec::new()),
        rows => Ok(rows?.pop().unwrap_or_default()),
    }
}

/// Sets `mine` in the assigned cells of `rows`, after a rebase that has kept mine.
pub(super) fn read_own_values(scratch: &mut Scratch, rows: &mut [RowConflict]) -> Result<()> {
    for row in rows.iter_mut().filter(|row| !row.is_deleted_by_me) {
        let names = Vec::from_iter(row.columns.iter().map(|column| quote_identifier(&column.name)));
        let values = query_rebased_row(scratch, row, &names, Vec::new())?;
        row.columns.iter_mut().zip(values).for_each(|(column, value)| column.mine = value);
    }
    Ok(())
}

/// Fails unless the rebase with `resolution` has stored each value that it keeps or supplies.
pub(super) fn verify_chosen_values(
    scratch: &mut Scratch,
    rows: &[RowConflict],
    resolution: &Resolution,
) -> Result<()> {
    for (index, row) in rows.iter().enumerate() {
        let choose_value = |column: &ColumnConflict| match resolution.select_for_row(index) {
            Resolution::KeepTheirs if !row.is_deleted_by_them => {
                Some((column.name.clone(), column.theirs.clone()))
            }
            Resolution::Values(values) => values.iter().find(|it| it.0 == column.name).cloned(),
            _ => None,
        };
        let (names, values): (Vec<_>, Vec<_>) = row.columns.iter().filter_map(choose_value).unzip();
        // The comparison applies the column's affinity, as the assignment has.
        let format_comparison = |name: &String| quote_identifier(name) + " IS ? COLLATE BINARY";
        let comparisons = Vec::from_iter(names.iter().map(format_comparison));
        let results = query_rebased_row(scratch, row, &comparisons, values)?;
        if let Some(index) = results.iter().position(|result| *result != Value::Integer(1)) {
            bail!(
                InvalidArgument,
                "a trigger or view overwrites the chosen value of {}.{}: keep mine, or discard the write",
                row.table,
                names[index]
            );
        }
    }
    Ok(())
}
