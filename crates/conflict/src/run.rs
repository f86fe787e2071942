//! Runs one write on the scratch copy, and adjusts its plan until the run does what is expected.

use std::collections::BTreeMap;

use lazypage_core::{
    Error, ErrorKind, Result, bail,
    script::{ChangeSource, ConflictKind, ReadToken, RowChange, RowChangeKind, Script, Setting},
};
use lazypage_replica::WriteMode;

use super::{
    RowConflict,
    choice::Choice,
    database::{Scratch, is_script_failure},
    deviations::{Deviation, describe_ignored_insert},
    rebase::{has_only_true_deletes, may_skip_triggers},
    recording::{Recording, StatementChanges},
    rewrite::{Form, Plan, RewrittenScript},
    rowids::{MovedRowids, correct_rowids},
    side_effects::{compare_changes, merge_samples},
    statement_run::{StatementRun, drops_rows},
    transitions::{Transition, merge_listed_changes},
    vacated_keys::VacatedKeys,
};

/// In this many runs, only the first statement that needs it is adjusted, because the later ones may
/// deviate only through that one.
const MAX_SINGLE_ADJUSTMENT_COUNT: usize = 8;
/// Each correction of a statement's rowids settles one more level of rows that name each other.
const MAX_ROWID_CORRECTION_COUNT: usize = 8;
/// The name that the foreign key guards of a derived script bind.
const ORPHAN_GUARD_NAME: &str = "has_no_orphan";

/// What the original SQL of a statement did, before it was pinned.
pub(super) struct OriginalRun {
    /// See [`Deviation::describe_rows`].
    pub rows: Vec<(Option<u32>, RowConflict)>,
    /// Its missing inserts, if an upsert would explain its deviation.
    collisions: Option<Vec<u32>>,
}

/// The last run of a write.
pub(super) struct WriteRun {
    pub rewritten: RewrittenScript,
    pub recorded: Recording,
}

impl WriteRun {
    pub fn iterate_statements<'a>(
        &'a self,
        original: &'a Recording,
    ) -> impl Iterator<Item = StatementRun<'a>> {
        self.rewritten.statements.iter().enumerate().map(move |(index, rewriting)| StatementRun {
            original,
            index,
            old: &original.script.statements[index],
            old_changes: &original.statements[index],
            rewriting,
            new: &self.recorded.script.statements[rewriting.indexes.clone()],
            new_changes: &self.recorded.statements[rewriting.indexes.clone()],
        })
    }
}

/// Searches for a plan. It leaves what it cannot repair to the verification.
pub(super) struct Planner<'a> {
    original: &'a Recording,
    pub choice: Option<&'a Choice<'a>>,
    pub plan: Plan,
    /// By statement.
    pub original_runs: BTreeMap<usize, OriginalRun>,
    correction_counts: BTreeMap<usize, usize>,
    /// The error after which foreign keys were enabled or every statement was pinned, and the plan that had it.
    first_failure: Option<(Error, Plan)>,
}

impl<'a> Planner<'a> {
    pub fn new(original: &'a Recording, choice: Option<&'a Choice<'a>>, plan: Plan) -> Self {
        let (original_runs, correction_counts, first_failure) = Default::default();
        Self { original, choice, plan, original_runs, correction_counts, first_failure }
    }

    /// Returns the error of the first run that failed, or else `error`, and restores that run's plan.
    pub fn restore_first_failure(&mut self, error: Error) -> Error {
        let Some((first, plan)) = self.first_failure.take().filter(|_| is_script_failure(&error))
        else {
            return error;
        };
        self.plan = plan;
        first
    }

    /// Returns whether a statement that failed on the device has had another outcome.
    pub fn has_changed_failure(&self) -> bool {
        self.first_failure.as_ref().is_some_and(|(error, _)| error.kind == ErrorKind::Conflict)
    }

    /// Runs the write with the read token `based_on`. Returns `None` if no write is left.
    pub fn run_write(
        &mut self,
        scratch: &mut Scratch,
        based_on: &Option<ReadToken>,
    ) -> Result<Option<WriteRun>> {
        let mut run_count = 0;
        // Each further run pins, drops or corrects at least one more statement.
        loop {
            let rewritten = self.plan.clone().rewrite_script(self.original);
            if !rewritten.has_write {
                return Ok(None);
            }
            let mut script = Script { based_on: based_on.clone(), ..rewritten.script.clone() };
            // Only an expectation lets a script continue after a statement that fails.
            script
                .statements
                .iter_mut()
                .for_each(|it| drop(it.expect.take_if(|it| it.error_code.is_none())));
            let recorded = match scratch.database.record_write(script, WriteMode::Checked) {
                Err(error)
                    if is_script_failure(&error)
                        && (self.enable_foreign_keys(&rewritten, &error)
                            || self.pin_all_statements(&rewritten, &error)) =>
                {
                    continue;
                }
                recorded => Recording::new(recorded?),
            };
            if may_skip_triggers(scratch, &recorded)? {
                bail!(
                    Conflict,
                    "a foreign key changes another device's row in a table with a trigger"
                );
            }
            let (run, mut moved) =
                (WriteRun { rewritten, recorded }, MovedRowids::new(&self.plan.unused_rowids));
            let (mut is_adjusted, mut vacated) = (false, VacatedKeys::default());
            for statement in run.iterate_statements(self.original) {
                is_adjusted |= self.adjust_statement(scratch, &statement, &mut moved, &vacated)?;
                vacated.add_statement(&statement);
                if is_adjusted && run_count < MAX_SINGLE_ADJUSTMENT_COUNT {
                    break;
                }
            }
            if !is_adjusted {
                return Ok(Some(run));
            }
            run_count += 1;
        }
    }

    /// A derived script has only the cascades that ran on the device, and a guard fails for any other
    /// child of a deleted row. Returns whether running it with foreign keys may avoid `error`.
    fn enable_foreign_keys(&mut self, rewritten: &RewrittenScript, error: &Error) -> bool {
        let cause = error.conflict.as_deref().filter(|it| it.kind == ConflictKind::EmptyBind);
        let guard =
            cause.and_then(|it| rewritten.script.statements.get(it.statement_index as usize));
        if rewritten.script.settings.get(Setting::ForeignKeys)
            || guard.is_none_or(|guard| guard.bind != [ORPHAN_GUARD_NAME])
            || !has_only_true_deletes(self.original)
        {
            return false;
        }
        self.first_failure.get_or_insert_with(|| (error.clone(), self.plan.clone()));
        self.plan.runs_foreign_keys = true;
        true
    }

    /// The SQL may fail only on the values that it now computes, or on a table's new columns.
    /// Returns whether that leaves anything to try. It never bypasses the trigger of a view.
    fn pin_all_statements(&mut self, rewritten: &RewrittenScript, error: &Error) -> bool {
        let statements = self.original.statements.iter().zip(&rewritten.statements).enumerate();
        let unpinned = statements.filter(|(_, (it, rewriting))| {
            it.is_pinnable && it.is_direct() && rewriting.form == Form::Original
        });
        let forms: Vec<_> = unpinned.map(|(index, _)| (index, Form::Pinned)).collect();
        if forms.is_empty() || self.original.script.statements.iter().any(drops_rows) {
            return false;
        }
        self.first_failure.get_or_insert_with(|| (error.clone(), self.plan.clone()));
        self.plan.forms.extend(forms);
        true
    }

    /// Returns whether `run` may insert the rows that the device ignored. A later update or delete of
    /// such a row is limited to its old rowid, and would miss the new row.
    fn may_restore_rows(&self, run: &StatementRun, deviation: &Deviation) -> bool {
        let is_restorable = |insert: &&RowChange| {
            let RowConflict { table, key, .. } = describe_ignored_insert(insert, true);
            self.plan.edited_tables.as_ref().is_some_and(|tables| !tables.contains(&table))
                && self.choice.is_none_or(|choice| !choice.keeps_theirs(&table, &key))
        };
        deviation.has_only_ignored_inserts(run) && deviation.extra.iter().all(is_restorable)
    }

    /// Returns whether it has changed the plan.
    fn adjust_statement(
        &mut self,
        scratch: &mut Scratch,
        run: &StatementRun,
        moved: &mut MovedRowids,
        vacated: &VacatedKeys,
    ) -> Result<bool> {
        let (index, is_native) = (run.index, self.original.script.has_provisional_rowids());
        moved.add_statement(run);
        let deviation = Deviation::find(run, moved);
        let is_restorable = !is_native && self.may_restore_rows(run, &deviation);
        if run.rewriting.form == Form::Original && is_restorable && !deviation.is_empty() {
            self.plan.forms.insert(index, Form::Restoring);
            return Ok(true);
        }
        if (run.rewriting.form == Form::Original
            || (run.rewriting.form == Form::Restoring && !is_restorable))
            && run.old_changes.is_pinnable
            && !(deviation.is_empty() && run.has_primary_changes())
            && !run.is_table_copy()
        {
            let collisions = deviation.resembles_upsert().then(|| deviation.list_missing_inserts());
            self.original_runs
                .insert(index, OriginalRun { rows: deviation.describe_rows(run), collisions });
            self.plan.forms.insert(index, Form::Pinned);
            return Ok(true);
        }
        if let Some(rowids) =
            (!is_native).then(|| correct_rowids(run, &self.plan.named_rowids)).flatten()
        {
            let count = self.correction_counts.entry(index).or_default();
            *count += 1;
            if *count > MAX_ROWID_CORRECTION_COUNT {
                bail!(
                    InvalidArgument,
                    "statement {index} cannot keep its rowids: force or discard the write"
                );
            }
            let keys = run.rewriting.ordinals.iter().map(|ordinal| (index, *ordinal));
            self.plan.rowids.extend(keys.zip(rowids));
            return Ok(true);
        }
        // Its pinned form does nothing on a conflict, which shows that exactly these inserts collide.
        let collisions = self.original_runs.get(&index).and_then(|it| it.collisions.as_ref());
        if run.rewriting.form == Form::Pinned
            && collisions == Some(&deviation.list_missing_inserts())
        {
            self.plan.forms.insert(index, Form::Upsert);
            return Ok(true);
        }
        match self.choice {
            Some(choice) => {
                self.protect_listed_rows(scratch, choice, run, &deviation, moved, vacated)
            }
            None => Ok(false),
        }
    }

    /// Leaves out what would destroy a value that is to stay. Returns whether it has changed the plan.
    fn protect_listed_rows(
        &mut self,
        scratch: &mut Scratch,
        choice: &Choice,
        run: &StatementRun,
        deviation: &Deviation,
        moved: &MovedRowids,
        vacated: &VacatedKeys,
    ) -> Result<bool> {
        let form = run.rewriting.form;
        if run.old_changes.syntax.is_none() {
            let differences = compare_changes(scratch, run, &Default::default())?;
            let is_dropped =
                differences.overwritten.iter().any(|it| choice.keeps_theirs(&it.table, &it.key));
            self.plan.forms.extend(is_dropped.then_some((run.index, Form::Dropped)));
            return Ok(is_dropped);
        }
        let expected: BTreeMap<_, _> =
            run.rewriting.expected_changes.iter().map(|it| (it.ordinal, it)).collect();
        let mut is_adjusted = false;
        for (part_index, (part, ordinal)) in
            run.new_changes.iter().zip(&run.rewriting.ordinals).enumerate()
        {
            let transitions =
                match part.record.has_primary_changes && part.record.has_secondary_changes {
                    true => merge_listed_changes(part.changes.iter()),
                    false => merge_samples(scratch, &run.new[part_index..=part_index])?.0,
                };
            for violation in transitions.values().filter(|it| vacated.is_violation(choice, it)) {
                if let Some(cause) = ordinal.and_then(|ordinal| expected.get(&ordinal)) {
                    is_adjusted |= self.drop_cause(scratch, choice, cause, part, violation)?;
                    continue;
                }
                let keeps_all =
                    deviation.extra.iter().all(|it| choice.keeps_theirs(&it.table, &it.key));
                if !run.old_changes.is_pinnable
                    || !run.old_changes.is_direct()
                    || (form == Form::Upsert && !keeps_all)
                {
                    return Ok(false);
                }
                self.plan.dropped_changes.extend(deviation.list_missing_inserts());
                let redirected = expected.values().filter(|change| moved.has_unused_key(change));
                self.plan.dropped_changes.extend(redirected.map(|change| change.ordinal));
                self.plan.forms.insert(run.index, Form::Pinned);
                return Ok(form != Form::Pinned);
            }
        }
        Ok(is_adjusted)
    }

    /// Leaves out the change `cause`, or some of its columns, if making `violation` is its purpose or
    /// the action of a foreign key. `part` is its run. Returns whether it has.
    fn drop_cause(
        &mut self,
        scratch: &mut Scratch,
        choice: &Choice,
        cause: &RowChange,
        part: &StatementChanges,
        violation: &Transition,
    ) -> Result<bool> {
        let Transition { table, key, .. } = violation;
        let is_same_row = |change: &RowChange| (&change.table, &change.key) == (table, key);
        let is_protected = |name: &&String| choice.protects_cell(table, key, name);
        if cause.source != ChangeSource::Statement {
            return Ok(false);
        }
        if cause.kind == RowChangeKind::Update && is_same_row(cause) {
            let names = cause.columns.iter().map(|cell| &cell.0).filter(is_protected);
            let cell_count = self.plan.dropped_cells.len();
            self.plan.dropped_cells.extend(names.map(|name| (cause.ordinal, name.clone())));
            return Ok(self.plan.dropped_cells.len() > cell_count);
        }
        let mut is_dropped = part.iterate_primary().any(is_same_row);
        if cause.kind == RowChangeKind::Delete && !is_dropped {
            let references = scratch.list_referencing_columns(table)?;
            let mut names =
                violation.iterate_overwritten_cells().map(|it| &it.0).filter(is_protected);
            is_dropped = violation.is_delete()
                || names.any(|name| references.iter().any(|it| it.eq_ignore_ascii_case(name)));
        }
        Ok(is_dropped && self.plan.dropped_changes.insert(cause.ordinal))
    }
}
