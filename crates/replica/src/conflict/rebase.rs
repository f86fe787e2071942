//! Runs failed writes again in order, and compares each new recording with the old one.

use std::collections::BTreeSet;

use lazypage_core::{
    Error, ErrorKind, Result, TransactionId, error,
    script::{
        ConflictKind, Expectation, ResultExpectation, RowChange, RowChangeKind, Script, Statement,
        TokenQuery,
    },
};

use super::{
    Layer, Resolution, RowCause, RowConflict,
    choice::Choice,
    database::{Scratch, is_script_failure},
    deviations::{are_changes_equal, describe_deviations, is_replacing},
    edits::{EditedRow, read_edited_rows, read_row, remove_unassigned_columns},
    listing::FailedWrite,
    reads::compare_results,
    rewrite::{Plan, Rewriting, RewrittenScript, is_query},
    side_effects::compare_changes,
};
use crate::WriteMode;

/// What replaces one write.
pub(super) enum Replacement {
    /// The same write, with its expectations.
    Retry,
    /// A recorded script.
    Script(Box<Script>, WriteMode),
    /// A script with the resolved values that cannot run. It is cancelled, and so listed again.
    Failure(Box<Script>, Error),
    Nothing,
}

/// The result of the rebase of one write.
pub(super) struct RebasedWrite {
    pub replacement: Replacement,
    pub rows: Vec<RowConflict>,
    /// Every row that it changes itself.
    pub edited_rows: Vec<EditedRow>,
    /// The rows that it reads, and that the earlier writes of the rebase have changed.
    pub pending_reads: Vec<RowConflict>,
    /// The new digests that differ from the recorded ones. They also cover what `rows` abbreviates.
    pub digests: Vec<u64>,
    /// Whether it has run. Otherwise `rows` has only its assigned values.
    pub has_run: bool,
}

pub(super) struct Rebase<'a, 'b> {
    scratch: &'a mut Scratch<'b>,
    /// Without one, it keeps mine.
    choice: Option<Choice<'a>>,
    /// Whether it finds [`RebasedWrite::pending_reads`].
    pub finds_pending_reads: bool,
    has_applied_write: bool,
    unapplied_ids: BTreeSet<TransactionId>,
}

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

fn select_changes(script: &Script, rewriting: &Rewriting) -> Vec<RowChange> {
    let changes = script.write_set.row_changes.iter();
    changes
        .filter(|it| rewriting.indexes.contains(&(it.statement_index as usize)))
        .cloned()
        .collect()
}

fn is_in_current_layer(scratch: &mut Scratch, row: &RowConflict) -> Result<bool> {
    match read_row(scratch, row, Layer::Current) {
        Err(error) if error.kind == ErrorKind::SqlError => Ok(false),
        values => Ok(values?.is_some()),
    }
}

/// Returns whether `error` leaves open what a write would do, because pages are missing.
fn is_page_miss(error: &Error) -> bool {
    error.kind == ErrorKind::NotResident || error.kind.is_transient()
}

impl<'a, 'b> Rebase<'a, 'b> {
    pub fn start(scratch: &'a mut Scratch<'b>, choice: Option<Choice<'a>>) -> Result<Self> {
        scratch.database.discard_writes()?;
        let (has_applied_write, unapplied_ids) = Default::default();
        Ok(Self { scratch, choice, finds_pending_reads: false, has_applied_write, unapplied_ids })
    }

    /// Runs `write` after the earlier ones of this rebase.
    pub fn rebase_write(&mut self, write: &FailedWrite) -> Result<RebasedWrite> {
        let (rows, edited_rows, pending_reads, digests) = Default::default();
        let replacement = Replacement::Retry;
        let mut rebased =
            RebasedWrite { replacement, rows, edited_rows, pending_reads, digests, has_run: false };
        if write.is_rebasable
            && write.required_ids.iter().all(|id| !self.unapplied_ids.contains(id))
        {
            self.rebase_script(write, &mut rebased)?;
        }
        self.unapplied_ids.extend((!rebased.has_run).then_some(write.id));
        Ok(rebased)
    }

    /// Returns the plan for the rows of `rebased`, or `None` if one was not listed or an earlier
    /// write has deleted it.
    fn plan_rewriting(
        &mut self,
        write: &FailedWrite,
        rebased: &mut RebasedWrite,
    ) -> Result<Option<Plan>> {
        let mut plan = Plan { keeps_native_rowids: write.keeps_native_rowids, ..Plan::default() };
        // A `script` write that was not refused itself runs on whatever values it finds.
        let is_checked = write.mode != WriteMode::Script || write.error.is_some();
        let mut can_run = true;
        for edited in &rebased.edited_rows {
            let listed =
                self.choice.as_ref().and_then(|it| it.find_row(&edited.row, RowCause::Assigned));
            let is_listed = |name: &str| listed.is_some_and(|it| it.0.find_column(name).is_some());
            let resolution = listed.map_or(&Resolution::KeepMine, |it| it.1);
            let is_overridden = |name: &str| *resolution != Resolution::KeepMine && is_listed(name);
            let Some(row) = edited.select_conflict(is_overridden).filter(|_| is_checked) else {
                continue;
            };
            if self.has_applied_write
                && row.is_deleted_by_them
                && read_row(self.scratch, &row, Layer::Rebased)?.is_none()
                && is_in_current_layer(self.scratch, &row)?
            {
                // An earlier write of this rebase has deleted it, and lists it.
                can_run = false;
                continue;
            }
            // The listing has the other device's values, and not those of an earlier write's rebase.
            let mut listed_row = row.clone();
            if self.has_applied_write && !row.is_deleted_by_them {
                let values = match read_row(self.scratch, &row, Layer::Current) {
                    Err(error) if error.kind == ErrorKind::SqlError => None,
                    values => values?,
                };
                let Some(values) = values else { continue };
                listed_row.columns.iter_mut().zip(values).for_each(|(it, value)| it.theirs = value);
            }
            let is_shown = listed
                .is_some_and(|it| it.0.is_deleted_by_them == row.is_deleted_by_them)
                && (row.is_deleted_by_them || row.columns.iter().all(|it| is_listed(&it.name)));
            if self.choice.is_some() && !is_shown && *resolution != Resolution::KeepTheirs {
                return Ok(None);
            }
            rebased.rows.push(listed_row);
            plan.rows.push((row, resolution.clone()));
        }
        Ok(can_run.then_some(plan))
    }

    fn rebase_script(&mut self, write: &FailedWrite, rebased: &mut RebasedWrite) -> Result<()> {
        let mut original = self.scratch.database.load_script(write.id)?;
        remove_unassigned_columns(&mut original);
        let cause = write.error.as_ref().and_then(|error| error.conflict.as_deref());
        rebased.edited_rows =
            read_edited_rows(self.scratch, &original, cause.map(|it| &it.reused_rowids))?;
        let Some(plan) = self.plan_rewriting(write, rebased)? else { return Ok(()) };
        let (assigned_count, is_rewritten) = (plan.rows.len(), write.is_rewritten);
        let error = match self.run_write(write, original.clone(), plan.clone(), rebased) {
            Ok(()) => {
                let has_run_before =
                    self.choice.is_none_or(|it| it.listing.run_ids.contains(&write.id));
                if has_run_before || rebased.rows.len() == assigned_count {
                    if !matches!(rebased.replacement, Replacement::Nothing) {
                        self.scratch.database.apply_last_write()?;
                        self.has_applied_write = true;
                    }
                    rebased.has_run = true;
                    return Ok(());
                }
                error!(Conflict, "the resolved write reads or changes rows that were not listed")
            }
            Err(error)
                if is_page_miss(&error) && (self.choice.is_none() || assigned_count == 0) =>
            {
                error
            }
            Err(error) if error.kind == ErrorKind::InvalidArgument && self.choice.is_some() => {
                return Err(error);
            }
            Err(error) if is_script_failure(&error) => error,
            Err(error) => return Err(error),
        };
        rebased.rows.truncate(assigned_count);
        rebased.digests.clear();
        rebased.replacement = match assigned_count > 0 || is_rewritten {
            true => Replacement::Failure(Box::new(plan.rewrite_script(&original)?.script), error),
            false => Replacement::Retry,
        };
        Ok(())
    }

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

    /// Records the queries of the read token of `script` again.
    fn rebase_read_token(&mut self, script: &mut Script, rebased: &mut RebasedWrite) -> Result<()> {
        for query in script.based_on.iter_mut().flat_map(|token| &mut token.queries) {
            let query_script = build_token_script(query);
            self.find_pending_reads(&query_script, rebased)?;
            let (_, result) =
                self.scratch.database.run_query(query_script.clone(), Layer::Rebased)?;
            let results = [get_result(&query.statement), result.as_ref()];
            let rows = compare_results(self.scratch, &query_script, results)?;
            if !rows.is_empty() {
                rebased.rows.extend(rows);
                rebased.digests.extend(result.as_ref().map(|result| result.digest));
                query.statement.expect = Some(Expectation { result, ..Expectation::default() });
            }
        }
        Ok(())
    }

    /// Records `original` with `plan`, and sets the replacement of `rebased`.
    fn run_write(
        &mut self,
        write: &FailedWrite,
        mut original: Script,
        mut plan: Plan,
        rebased: &mut RebasedWrite,
    ) -> Result<()> {
        self.rebase_read_token(&mut original, rebased)?;
        for statement in original.statements.iter().filter(|statement| is_query(statement)) {
            self.find_pending_reads(&build_query_script(statement, &original), rebased)?;
        }
        if write.mode == WriteMode::Script && plan.rows.is_empty() {
            let script = self.scratch.database.record_write(original, WriteMode::Script)?;
            if !rebased.rows.is_empty() {
                rebased.replacement = Replacement::Script(Box::new(script), WriteMode::Script);
            }
            return Ok(());
        }
        // Each further run pins or drops at least one more statement.
        loop {
            let rewritten = plan.clone().rewrite_script(&original)?;
            if !rewritten.has_write {
                rebased.replacement = Replacement::Nothing;
                return Ok(());
            }
            let mut recorded =
                self.scratch.database.record_write(rewritten.script.clone(), WriteMode::Checked)?;
            let mut compared = recorded.clone();
            remove_unassigned_columns(&mut compared);
            let pinned_count = plan.pinned_indexes.len();
            for (index, rewriting) in rewritten.statements.iter().enumerate() {
                let changes = select_changes(&compared, rewriting);
                if rewriting.is_pinnable
                    && !rewriting.is_pinned
                    && !are_changes_equal(&rewriting.changes, &changes)
                    && !is_replacing(&rewriting.changes, &changes)
                {
                    rebased.rows.extend(describe_deviations(&rewriting.changes, &changes));
                    plan.pinned_indexes.insert(index);
                }
            }
            if plan.pinned_indexes.len() > pinned_count
                || self.protect_listed_rows(&original, &rewritten, &recorded, &mut plan)?
            {
                continue;
            }
            for (index, rewriting) in rewritten.statements.iter().enumerate() {
                self.compare_statement(
                    write,
                    &original,
                    (index, rewriting),
                    &mut recorded,
                    rebased,
                )?;
            }
            let is_changed = !rebased.rows.is_empty() || !plan.pinned_indexes.is_empty();
            if is_changed || write.is_rewritten {
                rebased.replacement = Replacement::Script(Box::new(recorded), WriteMode::Checked);
            }
            return Ok(());
        }
    }

    /// Changes `plan` so that no side effect deletes a row that is to stay. Returns whether it has.
    fn protect_listed_rows(
        &mut self,
        original: &Script,
        rewritten: &RewrittenScript,
        recorded: &Script,
        plan: &mut Plan,
    ) -> Result<bool> {
        let Some(choice) = self.choice else { return Ok(false) };
        let mut is_changed = false;
        for (index, rewriting) in rewritten.statements.iter().enumerate() {
            let old: Vec<_> =
                original.statements[index].expect.iter().flat_map(|it| &it.tables).collect();
            for new_index in rewriting.indexes.clone() {
                let new: Vec<_> = recorded.statements[new_index]
                    .expect
                    .iter()
                    .flat_map(|it| &it.tables)
                    .collect();
                let differences =
                    compare_changes(self.scratch, [&old, &new], rewriting.get_pinned_changes())?;
                let is_assigned = |row: &&RowConflict| {
                    rewriting.changes.iter().any(|it| row.has_key(&it.table, &it.key))
                };
                let deleted_rows = differences
                    .overwritten
                    .iter()
                    .filter(|it| it.is_deleted_by_me && !is_assigned(it));
                for row in deleted_rows {
                    let Some((_, resolution)) = choice
                        .find_row(row, RowCause::SideEffect)
                        .or_else(|| choice.find_row(row, RowCause::Assigned))
                    else {
                        return Err(error!(
                            Conflict,
                            "the resolved write deletes a row of {} that was not listed", row.table
                        ));
                    };
                    if *resolution != Resolution::KeepTheirs {
                        continue;
                    }
                    let mut new_changes = rewritten.script.write_set.row_changes.iter();
                    let own = new_changes.find(|it| it.statement_index as usize == new_index);
                    let is_own_delete = |it: &&RowChange| {
                        it.kind == RowChangeKind::Delete
                            && own.is_some_and(|own| (&own.table, &own.key) == (&it.table, &it.key))
                    };
                    match rewriting.changes.iter().find(is_own_delete) {
                        Some(_) if rewriting.is_pinnable && !rewriting.is_pinned => {
                            _ = plan.pinned_indexes.insert(index)
                        }
                        Some(change) if rewriting.is_pinned => {
                            plan.dropped_changes.push(change.clone())
                        }
                        _ => {
                            return Err(error!(
                                InvalidArgument,
                                "statement {index} deletes a row of {}: keep mine, or discard the write",
                                row.table
                            ));
                        }
                    }
                    is_changed = true;
                }
            }
        }
        Ok(is_changed)
    }

    /// Adds the differences of one statement to `rebased`. Without any, it keeps its old expectation.
    fn compare_statement(
        &mut self,
        write: &FailedWrite,
        original: &Script,
        (index, rewriting): (usize, &Rewriting),
        recorded: &mut Script,
        rebased: &mut RebasedWrite,
    ) -> Result<()> {
        let (old, new) =
            (&original.statements[index], &mut recorded.statements[rewriting.indexes.clone()]);
        let mut rows = match rewriting.is_pinned || old.expect.is_none() {
            true => Vec::new(),
            false => {
                let query = build_query_script(old, original);
                compare_results(self.scratch, &query, [get_result(old), get_result(&new[0])])?
            }
        };
        let old_tables: Vec<_> = old.expect.iter().flat_map(|it| &it.tables).collect();
        let new_tables: Vec<_> =
            new.iter().flat_map(|it| &it.expect).flat_map(|it| &it.tables).collect();
        let differences = compare_changes(
            self.scratch,
            [&old_tables, &new_tables],
            rewriting.get_pinned_changes(),
        )?;
        if let Some(table) = differences.unlisted_table.filter(|_| self.choice.is_some()) {
            return Err(error!(
                InvalidArgument,
                "statement {index} of write {} changes more rows of {table} than a conflict lists: force or discard it",
                write.id
            ));
        }
        if let Some(choice) = self.choice
            && let Some(row) =
                differences.overwritten.iter().find(|row| choice.protects_row(row, old, rewriting))
        {
            return Err(error!(InvalidArgument, "statement {index} of write {} overwrites a kept value of {} through a trigger or view: keep mine, or discard the write", write.id, row.table).with_transaction_id(write.id));
        }
        let has_other_digests =
            !(old_tables.iter().map(|it| (&it.table, it.digest)).collect::<BTreeSet<_>>())
                .into_iter()
                .eq(new_tables.iter().map(|it| (&it.table, it.digest)).collect::<BTreeSet<_>>());
        // The server also compares unassigned columns if it cannot rule out a reused rowid.
        let cause = write.error.as_ref().and_then(|error| error.conflict.as_deref());
        let is_refused = cause.is_some_and(|it| {
            it.kind == ConflictKind::RowsChanged && it.statement_index as usize == index
        });
        let is_different = has_other_digests || is_refused || rewriting.is_pinned;
        if is_different {
            let is_explained = rewriting.is_conflicting || !differences.overwritten.is_empty();
            rows.extend(differences.overwritten);
            rows.extend(differences.harmless.into_iter().filter(|_| !is_explained));
            rebased.digests.extend(new_tables.iter().map(|table| table.digest));
        }
        rebased
            .digests
            .extend(get_result(&new[0]).filter(|_| !rows.is_empty()).map(|it| it.digest));
        if let Some((old, new)) =
            old.expect.as_ref().zip(new[0].expect.as_mut()).filter(|_| !rewriting.is_pinned)
        {
            // No listing shows a parent row.
            new.parents.clone_from(&old.parents);
            if !is_different {
                new.tables.clone_from(&old.tables);
            }
        }
        rebased.rows.extend(rows);
        Ok(())
    }
}
