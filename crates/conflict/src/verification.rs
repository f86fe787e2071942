//! Decides whether the run of a resolved write may be queued. No other code does.
//!
//! Invariants of a resolved write:
//! - Its primary changes are those of the device's run, as the choice has edited them.
//! - It changes no value that the choice keeps, except a trigger's modification time, and stores each value
//!   that the choice supplies.
//! - Each value that it overwrites was seen by the device, was listed, or is from an earlier write of
//!   the same resolution.

use std::collections::BTreeSet;

use lazypage_core::{
    Error, ErrorKind, Result, TransactionId, bail, error,
    script::{RowChangeKind, Value},
};
use lazypage_replica::TriggerAssignments;

use super::{
    Layer, RowCause, RowConflict,
    choice::Choice,
    compute_cell_hash,
    database::{Scratch, quote_identifier},
    deviations::Deviation,
    edits::EditedRow,
    encode_row_key, encode_value,
    recording::{Recording, iterate_tables},
    rewrite::Form,
    side_effects::Differences,
    statement_run::StatementRun,
    transitions::{Transition, Transitions},
    vacated_keys::VacatedKeys,
};

/// The cells that the writes of one rebase have touched so far, by [`compute_cell_hash`].
#[derive(Clone, Default)]
pub(super) struct CellHistory {
    /// Each with a hash of a value that it had on the device.
    seen: BTreeSet<(u64, u64)>,
    /// Those that they changed on the device, and those that they have changed now.
    recorded: BTreeSet<u64>,
    pub written: BTreeSet<u64>,
}

fn hash_value(value: &Value) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&encode_value(value))
}

fn iterate_changed_cells(transitions: &Transitions) -> impl Iterator<Item = u64> {
    transitions.values().flat_map(|row| {
        let cells = row.after.iter().flatten().filter(|(name, _)| row.is_changed(name));
        cells.map(|(name, _)| compute_cell_hash(&row.table, &row.key, name))
    })
}

impl CellHistory {
    pub fn add_recorded(&mut self, transitions: &Transitions) {
        self.recorded.extend(iterate_changed_cells(transitions));
        for row in transitions.values() {
            let cells = row.before.iter().flatten();
            self.seen.extend(
                cells.map(|it| (compute_cell_hash(&row.table, &row.key, &it.0), hash_value(&it.1))),
            );
        }
    }

    pub fn add_written(&mut self, transitions: &Transitions) {
        self.written.extend(iterate_changed_cells(transitions));
    }

    pub fn is_edited(&self, cell_hash: u64) -> bool {
        self.written.contains(&cell_hash) || self.recorded.contains(&cell_hash)
    }

    pub fn append_history(&mut self, later: Self) {
        self.seen.extend(later.seen);
        self.recorded.extend(later.recorded);
        self.written.extend(later.written);
    }

    /// Returns whether `row` has columns, and the current value of each is known.
    pub fn has_all_values(&self, RowConflict { table, key, columns, .. }: &RowConflict) -> bool {
        !columns.is_empty()
            && columns
                .iter()
                .all(|it| self.is_known(compute_cell_hash(table, key, &it.name), &it.theirs))
    }

    fn is_known(&self, cell_hash: u64, value: &Value) -> bool {
        self.written.contains(&cell_hash) || self.seen.contains(&(cell_hash, hash_value(value)))
    }
}

/// The run of one statement of a resolved write.
pub(super) struct ResolvedStatement<'a> {
    pub write_id: TransactionId,
    pub run: &'a StatementRun<'a>,
    pub deviation: &'a Deviation<'a>,
    pub differences: &'a Differences,
    pub vacated: &'a VacatedKeys,
    pub triggers: &'a TriggerAssignments,
    /// Whether its recorded changes have a rowid that may no longer be that of the same row.
    pub names_moved_rowid: bool,
    /// Whether it now stores the rowid of an insert that was left out.
    pub stores_unused_rowid: bool,
}

impl ResolvedStatement<'_> {
    fn describe_refusal(&self, cause: &str) -> Error {
        let (index, id) = (self.run.index, self.write_id);
        error!(InvalidArgument, "statement {index} of write {id} {cause}").with_transaction_id(id)
    }

    fn verify_primary_changes(&self, choice: &Choice) -> Result<()> {
        let Self { run, deviation, differences, .. } = self;
        let is_reproduced = match run.rewriting.form {
            Form::Dropped | Form::Upsert => true,
            Form::Restoring => deviation.has_only_ignored_inserts(run),
            Form::Original if run.has_primary_changes() => deviation.is_empty(),
            Form::Original => !differences.has_other_rows,
            Form::Pinned => {
                let mut updates =
                    deviation.missing.iter().filter(|it| it.kind == RowChangeKind::Update);
                if let Some(change) = updates.find(|it| !choice.keeps_theirs(&it.table, &it.key)) {
                    let cause = format!(
                        "can no longer update a row of {}: keep theirs for that row",
                        change.table
                    );
                    return Err(self.describe_refusal(&cause));
                }
                // OR IGNORE and DO NOTHING may leave out an insert, but DO UPDATE needs its SQL.
                let lacks_upsert = run.old_changes.syntax.is_some_and(|it| it.updates_on_conflict)
                    && !deviation.list_missing_inserts().is_empty();
                // A view's trigger can also write a virtual table, which its pinned form does not.
                let new_tables: BTreeSet<_> =
                    run.new.iter().flat_map(iterate_tables).map(|it| &it.table).collect();
                let lacks_table = !run.old_changes.is_direct()
                    && !new_tables.is_empty()
                    && iterate_tables(run.old).any(|it| !new_tables.contains(&it.table));
                deviation.extra.is_empty()
                    && !lacks_upsert
                    && !lacks_table
                    && !self.names_moved_rowid
            }
        };
        if (is_reproduced && differences.unlisted_table.is_none())
            || run.rewriting.form == Form::Dropped
            || run.is_table_copy()
        {
            return Ok(());
        }
        Err(self.describe_refusal(&match &differences.unlisted_table {
            Some(table) => {
                format!("changes more rows of {table} than a conflict lists: force or discard it")
            }
            None => "cannot repeat the changes that it made on the device: force or discard it"
                .to_owned(),
        }))
    }

    /// Returns whether each value of `row` that `choice` keeps is a time that a trigger stores for any change.
    fn changes_only_modification_time(&self, choice: &Choice, row: &Transition) -> bool {
        !row.is_delete()
            && row.iterate_overwritten_cells().all(|(name, _)| {
                !choice.protects_cell(&row.table, &row.key, name)
                    || self.triggers.is_modification_time(&row.table, name)
            })
    }

    /// Fails with `InvalidArgument` if `choice` is impossible, and with `Conflict` if the write has to
    /// be listed again. `histories` cover the statements and writes before this one.
    pub fn verify_changes(&self, choice: &Choice, histories: [&CellHistory; 2]) -> Result<()> {
        if self.stores_unused_rowid {
            return Err(self.describe_refusal("stores the rowid of a row that is no longer inserted: discard it, and write it anew"));
        }
        self.verify_primary_changes(choice)?;
        let [_, transitions] = &self.differences.transitions;
        let mut violations =
            transitions.values().filter(|it| self.vacated.is_violation(choice, it));
        if let Some(row) = violations.find(|it| !self.changes_only_modification_time(choice, it)) {
            return Err(self.describe_refusal(&format!(
                "overwrites a kept value of {} through a trigger, a view or REPLACE: keep mine for that row, or \
                 discard the write",
                row.table
            )));
        }
        for RowConflict { table, key, columns, .. } in &self.differences.overwritten {
            let listed_rows: Vec<_> = choice.iterate_rows(table, key).map(|(row, _)| row).collect();
            let is_known = columns.iter().all(|column| {
                let hash = compute_cell_hash(table, key, &column.name);
                listed_rows.iter().any(|row| {
                    row.cause != RowCause::Failed
                        && !row.is_deleted_by_them
                        && row.find_column(&column.name).is_some()
                }) || histories.iter().any(|history| history.is_known(hash, &column.theirs))
            });
            let is_index =
                transitions.get(&encode_row_key(table, key)).is_some_and(|it| it.is_index);
            if !is_index && (!is_known || (columns.is_empty() && listed_rows.is_empty())) {
                bail!(Conflict, "the resolved write changes a row of {table} that was not listed");
            }
        }
        Ok(())
    }
}

/// Fails if the write `id`, which has not run and is sent as it is, can overwrite a chosen value.
/// The server refuses it for any other value than it saw, unless `is_unchecked`.
pub(super) fn verify_retry(
    choice: &Choice,
    id: TransactionId,
    recording: &Recording,
    is_unchecked: bool,
) -> Result<()> {
    let may_overwrite = recording.iterate_changes().any(|change| {
        change.columns.iter().any(|(name, old, _)| {
            let (table, key) = (&change.table, &change.key);
            let chosen = choice.find_chosen_value(table, key, name);
            chosen.is_some_and(|it| is_unchecked || it.to_abbreviated() == old.to_abbreviated())
                || (is_unchecked && choice.protects_cell(table, key, name))
        })
    });
    if may_overwrite
        || (is_unchecked && !recording.has_all_changes() && choice.overrides_any_value())
    {
        let error = error!(
            InvalidArgument,
            "write {id} may overwrite a chosen value, and cannot run on the device: resolve online, keep mine, or discard it"
        );
        return Err(error.with_transaction_id(id));
    }
    Ok(())
}

/// Fails if the write `id` would change one of its `rows` by a rowid that may be another row's by
/// now. Call it if VACUUM or a schema change may have followed the write's recording.
pub(super) fn verify_row_identities(
    choice: &Choice,
    id: TransactionId,
    rows: &[EditedRow],
) -> Result<()> {
    let rows = rows.iter().filter(|edited| edited.may_be_renumbered && !edited.is_superseded);
    for EditedRow { row, exists, superseded_names, .. } in rows {
        let RowConflict { table, key, columns, is_deleted_by_me, .. } = row;
        let is_left_out = match !exists || *is_deleted_by_me {
            true => choice.is_discard() || choice.keeps_theirs(table, key),
            false => columns.iter().all(|column| {
                superseded_names.contains(&column.name)
                    || choice.protects_cell(table, key, &column.name)
            }),
        };
        if !is_left_out {
            let error = error!(
                InvalidArgument,
                "{table} has no primary key, and VACUUM or a schema change may have renumbered the rows of write {id}: discard it, and write it anew"
            );
            return Err(error.with_transaction_id(id));
        }
    }
    Ok(())
}

/// Evaluates `expressions` on the rebased `row`. Returns `None` if the row does not exist there, and
/// no value if a later write of the conflict has renamed or dropped its table or a column.
pub(super) fn query_rebased_row(
    scratch: &mut Scratch,
    row: &RowConflict,
    expressions: &[String],
    mut parameters: Vec<Value>,
) -> Result<Option<Vec<Value>>> {
    if row.cause != RowCause::Assigned || expressions.is_empty() {
        return Ok(Some(Vec::new()));
    }
    let (table, condition) =
        (quote_identifier(&row.table), scratch.format_key_condition(&row.table, &row.key)?);
    let sql = format!("SELECT {} FROM {table} WHERE {condition}", expressions.join(", "));
    parameters.extend(row.key.iter().map(|(_, value)| value.clone()));
    match scratch.query_rows(sql, parameters, Layer::Rebased) {
        Err(error) if error.kind == ErrorKind::SqlError => Ok(Some(Vec::new())),
        rows => Ok(rows?.pop()),
    }
}

/// Fails unless the rebase of all writes has stored each assigned value that `choice` keeps or
/// supplies. The writes have changed the keys `renamed_keys`.
pub(super) fn verify_chosen_values(
    scratch: &mut Scratch,
    choice: &Choice,
    renamed_keys: &BTreeSet<Vec<u8>>,
) -> Result<()> {
    for (index, row) in choice.listing.conflict.rows.iter().enumerate() {
        let resolution = choice.resolution.select_for_row(index);
        let chosen = row
            .columns
            .iter()
            .filter_map(|it| Some((&it.name, resolution.choose_value(row, it)?.clone())));
        let (names, values): (Vec<_>, Vec<_>) = chosen.unzip();
        // The comparison applies the column's affinity, as the assignment has.
        let comparisons =
            Vec::from_iter(names.iter().map(|it| quote_identifier(it) + " IS ? COLLATE BINARY"));
        let failed_index = match query_rebased_row(scratch, row, &comparisons, values)? {
            _ if renamed_keys.contains(&encode_row_key(&row.table, &row.key)) => None,
            Some(results) => results.iter().position(|result| *result != Value::Integer(1)),
            None => Some(0),
        };
        if let Some(index) = failed_index {
            bail!(
                InvalidArgument,
                "a trigger, cascade or view overwrites the chosen value of {}.{}: keep mine, or discard the write",
                row.table,
                names[index]
            );
        }
    }
    Ok(())
}
