//! Compares the new run of one write with its recording, and builds its replacement.

use std::collections::BTreeSet;

use lazypage_core::{
    Result, bail,
    script::{
        ChangeSource, ConflictKind, Expectation, ResultExpectation, RowChangeKind, Script,
        Statement, TokenQuery, write_set::compute_rowid_key,
    },
};
use lazypage_replica::{FailedWrite, Replacement, WriteMode};

use super::{Rebase, RebasedWrite};
use crate::{
    Layer, RowCause, RowConflict, compute_cell_hash,
    deviations::{Deviation, describe_ignored_insert},
    edits::{EditedRow, find_new_key},
    encode_row_key,
    parents::ParentComparison,
    reads::compare_results,
    recording::{Recording, is_query, iterate_tables},
    rewrite::Form,
    rowids::MovedRowids,
    run::Planner,
    side_effects::{Differences, compare_changes},
    statement_run::StatementRun,
    transitions::merge_listed_changes,
    vacated_keys::VacatedKeys,
    verification::{CellHistory, ResolvedStatement},
};

fn build_query_script(statement: &Statement, environment: &Script) -> Script {
    Script {
        statements: vec![Statement { expect: None, ..statement.clone() }],
        parameters: environment.parameters.clone(),
        time_zone: environment.time_zone.clone(),
        time_ms: environment.time_ms,
        settings: environment.settings,
        ..Script::default()
    }
}

fn build_token_script(query: &TokenQuery) -> Script {
    let TokenQuery { statement, time_ms, settings, time_zone, .. } = query.clone();
    build_query_script(&statement, &Script { time_ms, settings, time_zone, ..Script::default() })
}

fn get_result(statement: &Statement) -> Option<&ResultExpectation> {
    statement.expect.as_ref()?.result.as_ref()
}

/// Returns the digest of `result` if one of its differences `rows` has no key.
fn find_keyless_digest(rows: &[RowConflict], result: Option<&ResultExpectation>) -> Option<u64> {
    result.filter(|_| rows.iter().any(|row| row.key.is_empty())).map(|result| result.digest)
}

impl Rebase<'_, '_> {
    /// Adds to `rebased` the rows of `query` that the earlier writes of this rebase have changed.
    fn find_pending_reads(&mut self, query: &Script, rebased: &mut RebasedWrite) -> Result<()> {
        if !self.finds_pending_reads || !self.has_applied_write {
            return Ok(());
        }
        let results = [Layer::Current, Layer::Rebased]
            .map(|layer| self.scratch.database.run_query(query.clone(), layer).ok()?.1);
        rebased.pending_reads.extend(compare_results(
            self.scratch,
            query,
            results.each_ref().map(Option::as_ref),
        )?);
        Ok(())
    }

    /// Records the `queries` of a read token again.
    fn rebase_read_token(
        &mut self,
        queries: &mut [TokenQuery],
        rebased: &mut RebasedWrite,
    ) -> Result<()> {
        for query in queries {
            let query_script = build_token_script(query);
            self.find_pending_reads(&query_script, rebased)?;
            let (_, result) =
                self.scratch.database.run_query(query_script.clone(), Layer::Rebased)?;
            let results = [get_result(&query.statement), result.as_ref()];
            let rows = compare_results(self.scratch, &query_script, results)?;
            rebased.keyless_read_digests.extend(find_keyless_digest(&rows, result.as_ref()));
            if !rows.is_empty() {
                rebased.rows.extend(rows);
                rebased.digests.extend(result.as_ref().map(|result| result.digest));
                query.statement.expect = Some(Expectation { result, ..Expectation::default() });
            }
            if let Some(basis) = &query.basis {
                let rows = self.refusals.describe_token_rows(self.scratch, basis)?;
                if let Some(choice) = self.choice {
                    self.refusals.accept_token_rows(choice, &rows, &mut query.basis);
                }
                rebased.rows.extend(rows);
            }
        }
        Ok(())
    }

    /// Runs `original` with `planner`, verifies that run, and sets the replacement of `rebased`.
    pub(super) fn run_write(
        &mut self,
        write: &FailedWrite,
        original: &Recording,
        planner: &mut Planner,
        rebased: &mut RebasedWrite,
    ) -> Result<CellHistory> {
        let (script, mut history) = (&original.script, CellHistory::default());
        let mut based_on = script.based_on.clone();
        if let Some(token) = &mut based_on {
            self.rebase_read_token(&mut token.queries, rebased)?;
        }
        for statement in script.statements.iter().filter(|statement| is_query(statement)) {
            self.find_pending_reads(&build_query_script(statement, script), rebased)?;
        }
        if write.mode == WriteMode::Script && !planner.plan.has_rows() && !write.has_outdated_copy {
            let refreshed = Script {
                based_on: based_on.clone(),
                ..self.scratch.database.load_script(write.id)?
            };
            let recorded = self.scratch.database.record_write(refreshed.clone(), WriteMode::Script);
            let recorded = Recording::new(recorded?);
            if !planner.choice.is_some_and(|choice| choice.may_be_overridden_by(&recorded))
                && self.list_superseded_trigger_cells(write, &recorded).is_empty()
            {
                self.verify_newer_values(write, &recorded)?;
                history.add_written(&merge_listed_changes(recorded.iterate_changes()));
                if self.choice.is_some()
                    && let Some(checked) = self.record_if_search_can_overwrite(write, refreshed)?
                {
                    rebased.replacement = Replacement::Script(checked.into(), WriteMode::Checked);
                } else if !rebased.rows.is_empty() || recorded.script.time_zone != script.time_zone
                {
                    rebased.replacement =
                        Replacement::Script(Box::new(recorded.script), WriteMode::Script);
                }
                return Ok(history);
            }
        }
        let mut write_run = planner.run_write(self.scratch, &based_on)?;
        let restored_rows = (write_run.iter())
            .flat_map(|run| self.list_superseded_trigger_cells(write, &run.recorded));
        let restored_rows = Vec::from_iter(restored_rows);
        if !restored_rows.is_empty() {
            planner.plan.added_statements.extend(self.build_restoring_updates(&restored_rows)?);
            write_run = planner.run_write(self.scratch, &based_on)?;
        }
        let Some(write_run) = write_run else {
            history.add_recorded(&merge_listed_changes(original.iterate_changes()));
            let rows = planner.original_runs.values().flat_map(|run| &run.rows);
            rebased.rows.extend(rows.map(|(_, row)| row.clone()));
            let keys = rebased.edited_rows.iter().flat_map(EditedRow::iterate_existing_keys);
            rebased.replacement = Replacement::Nothing { existing_keys: keys.collect() };
            return Ok(history);
        };
        self.verify_newer_values(write, &write_run.recorded)?;
        if self.choice.is_some() && !restored_rows.is_empty() {
            self.check_restored_inputs(write, &write_run.recorded, &restored_rows)?;
        }
        let stored_cells = script.write_set.details.unshown_cells.iter().copied();
        let (mut inherited_cells, unshown_cells): (BTreeSet<_>, _) =
            stored_cells.partition(|cell| self.history.written.contains(cell));
        let (mut recorded, mut moved) =
            (write_run.recorded.script.clone(), MovedRowids::new(&self.unused_rowids));
        let mut is_changed = !restored_rows.is_empty()
            || write.is_rewritten
            || write.has_outdated_copy
            || !script.write_set.details.unshown_cells.is_empty();
        // The server may have lacked an offset of the time zone, or the values of a parent.
        let cause = write.error.as_ref().and_then(|error| error.conflict.as_deref());
        is_changed |= cause.is_some_and(|it| {
            it.kind == ConflictKind::ParentReplaced || recorded.time_zone != script.time_zone
        });
        let own_changes = planner.plan.runs_foreign_keys.then(|| {
            let mut history = CellHistory::default();
            history.add_recorded(&merge_listed_changes(original.iterate_changes()));
            history
        });
        let (mut vacated, mut own_keys) = (VacatedKeys::default(), BTreeSet::new());
        for run in write_run.iterate_statements(original) {
            let names_moved_rowid = run.rewriting.expected_changes.iter().any(|it| {
                let is_renumberable = it.source == ChangeSource::View
                    && it.kind != RowChangeKind::Insert
                    && it.key[0].0 == "rowid";
                moved.is_named_by(it) || (is_renumberable && self.may_be_renumbered)
            }) || run.old_changes.iterate_primary().any(|change| {
                moved.merges_moved_key(&run, change)
                    && planner.choice.is_some_and(|it| !it.keeps_theirs(&change.table, &change.key))
            });
            let stores_unused_rowid =
                run.iterate_new_changes().any(|it| moved.stores_unused_rowid(it));
            moved.add_statement(&run);
            let deviation = &Deviation::find(&run, &moved);
            let mut differences = compare_changes(self.scratch, &run, &unshown_cells)?;
            // The script's own statements for these children follow their parent's cascade.
            if let Some(own_changes) = &own_changes {
                differences
                    .overwritten
                    .retain(|row| !own_changes.has_all_values(row) && !history.has_all_values(row));
            }
            if let Some(choice) = planner.choice {
                if choice.overrides_any_value() {
                    self.load_triggers()?;
                }
                let (write_id, differences) = (write.id, &differences);
                ResolvedStatement {
                    write_id,
                    run: &run,
                    deviation,
                    differences,
                    vacated: &vacated,
                    triggers: &self.supersession.triggers,
                    names_moved_rowid,
                    stores_unused_rowid,
                }
                .verify_changes(choice, [&self.history, &history])?;
            }
            for row in &differences.overwritten {
                let cells = row.columns.iter().filter(|column| column.base != column.theirs);
                let hashes = cells.map(|it| compute_cell_hash(&row.table, &row.key, &it.name));
                inherited_cells.extend(hashes.filter(|it| self.history.written.contains(it)));
            }
            vacated.add_statement(&run);
            history.add_recorded(&differences.transitions[0]);
            history.add_written(&differences.transitions[1]);
            if run.rewriting.form == Form::Pinned {
                describe_pinned_statement(planner, &run, deviation, rebased);
            } else if run.rewriting.form == Form::Restoring {
                rebased.rows.extend(
                    deviation.extra.iter().map(|insert| describe_ignored_insert(insert, true)),
                );
            }
            let new = &mut recorded.statements[run.rewriting.indexes.clone()];
            is_changed |= self.compare_statement(write, &run, differences, new, rebased)?;
            let (refusals, choice, histories) =
                (&self.refusals, self.choice, [&self.history, &history]);
            ParentComparison { refusals, choice, write, histories }.compare_parents(
                &run,
                new,
                &mut rebased.rows,
            );
            for change in
                run.iterate_new_changes().filter(|change| change.source != ChangeSource::Index)
            {
                if !own_keys.contains(&encode_row_key(&change.table, &change.key)) {
                    rebased.rows.extend(refusals.describe_changed_row(change));
                }
                let key = find_new_key(change).unwrap_or_else(|| change.key.clone());
                own_keys.insert(encode_row_key(&change.table, &key));
            }
        }
        for restored in &restored_rows {
            let is_same_row =
                |it: &&mut RowConflict| (&it.table, &it.key) == (&restored.table, &restored.key);
            let columns =
                rebased.rows.iter_mut().filter(is_same_row).flat_map(|it| &mut it.columns);
            for column in columns.filter(|column| restored.find_column(&column.name).is_some()) {
                column.mine = column.theirs.clone();
            }
        }
        if moved.contains_any(&write.named_rowids) {
            bail!(Conflict, "another row has a rowid that a later statement or write may name");
        }
        self.unused_rowids
            .extend(moved.unused.into_iter().filter(|it| compute_rowid_key(*it).is_some()));
        if is_changed || !rebased.rows.is_empty() {
            recorded.write_set.details.unshown_cells = inherited_cells.into_iter().collect();
            recorded.write_set.details.unproven_rows = rebased.list_unproven_rows();
            if let Some(choice) = self.choice {
                self.refusals.accept_rows(choice, &rebased.rows, &mut recorded.basis);
            }
            rebased.replacement = Replacement::Script(Box::new(recorded), WriteMode::Checked);
        }
        Ok(history)
    }

    /// Adds the `differences` of one statement to `rebased`, and returns whether it has any. Without
    /// any, its replacement `new` keeps the old expectation.
    fn compare_statement(
        &mut self,
        write: &FailedWrite,
        run: &StatementRun,
        differences: Differences,
        new: &mut [Statement],
        rebased: &mut RebasedWrite,
    ) -> Result<bool> {
        let (old, is_replaced) =
            (run.old, matches!(run.rewriting.form, Form::Pinned | Form::Dropped));
        let mut rows = match is_replaced || old.expect.is_none() {
            true => Vec::new(),
            false => {
                let query = build_query_script(old, &run.original.script);
                compare_results(self.scratch, &query, [get_result(old), get_result(&new[0])])?
            }
        };
        rebased.keyless_read_digests.extend(find_keyless_digest(&rows, get_result(&new[0])));
        let [old_digests, new_digests] = [std::slice::from_ref(old), run.new].map(|statements| {
            statements
                .iter()
                .flat_map(iterate_tables)
                .filter(|it| !differences.derived_tables.contains(&it.table))
                .map(|it| (&it.table, it.digest))
                .collect::<BTreeSet<_>>()
        });
        // The server also compares unassigned columns if it cannot rule out a reused rowid.
        let cause = write.error.as_ref().and_then(|error| error.conflict.as_deref());
        let is_refused = cause.is_some_and(|it| {
            it.kind == ConflictKind::RowsChanged && it.statement_index as usize == run.index
        });
        let is_different = old_digests != new_digests
            || is_refused
            || is_replaced
            || !differences.overwritten.is_empty();
        if is_different {
            let is_explained = run.rewriting.is_conflicting
                || run.rewriting.form == Form::Restoring
                || !differences.overwritten.is_empty();
            rows.extend(differences.overwritten);
            rows.extend(differences.harmless.into_iter().filter(|_| !is_explained));
            rebased.digests.extend(new_digests.iter().map(|(_, digest)| digest));
            rebased.destroyed_cells.extend(differences.destroyed_cells);
        }
        rebased
            .digests
            .extend(get_result(&new[0]).filter(|_| !rows.is_empty()).map(|it| it.digest));
        if let (Some(old), Some(new), false) = (&old.expect, &mut new[0].expect, is_different) {
            new.tables.clone_from(&old.tables);
            new.layout = old.layout;
        }
        rebased.rows.extend(rows);
        Ok(is_different)
    }
}

/// Lists why `run` was pinned, and the rows that it can no longer change.
fn describe_pinned_statement(
    planner: &Planner,
    run: &StatementRun,
    deviation: &Deviation,
    rebased: &mut RebasedWrite,
) {
    let missing: BTreeSet<_> = deviation.missing.iter().map(|change| change.ordinal).collect();
    let rows = planner.original_runs.get(&run.index).into_iter().flat_map(|it| &it.rows);
    let rows = rows.filter(|(ordinal, _)| ordinal.is_none_or(|it| !missing.contains(&it)));
    rebased.rows.extend(rows.map(|(_, row)| row.clone()));
    if planner.has_changed_failure()
        && run.old.expect.as_ref().is_some_and(|it| it.error_code.is_some())
    {
        rebased.rows.push(RowConflict::new("", Vec::new(), RowCause::Read));
    }
    for change in deviation.missing.iter().filter(|change| change.kind != RowChangeKind::Delete) {
        rebased.rows.push(match change.kind {
            RowChangeKind::Update => RowConflict {
                is_deleted_by_them: true,
                ..RowConflict::new(&change.table, change.key.clone(), RowCause::Read)
            },
            _ => RowConflict::new(&change.table, Vec::new(), RowCause::SideEffect),
        });
    }
}
