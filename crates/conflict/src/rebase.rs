//! Runs failed writes again in order, and compares each new recording with the old one.

mod column_effects;
mod comparison;
mod dependent_rows;
mod discard;
mod listed_keys;
mod supersession;
mod trigger_cells;

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::{
    Error, ErrorKind, Result, TransactionId, error,
    script::{RowChange, Script, Value, write_set::sort_keys},
};
use lazypage_replica::{FailedWrite, Replacement, WriteMode, find_native_rowid};

use dependent_rows::{build_dependent_rows_error, drop_effects};
pub(super) use dependent_rows::{has_only_true_deletes, may_skip_triggers};
use discard::is_discarded_value_changed;
pub(super) use discard::{DiscardedCells, add_discarded_cells};
use listed_keys::ListedKeys;
use supersession::{Supersession, iterate_cell_hashes};
pub use supersession::{VerifiedRetry, verify_newer_values_of_retry};

use super::{
    Layer, Resolution, RowCause, RowConflict,
    choice::Choice,
    database::{Scratch, is_script_failure},
    derived_values::build_added_updates,
    edits::{EditedRow, has_assigned_key, read_edited_rows, read_row},
    encode_row_key,
    recording::Recording,
    replaced_rows::Refusals,
    rewrite::Plan,
    run::Planner,
    transitions::merge_listed_changes,
    verification::{CellHistory, verify_chosen_values, verify_retry, verify_row_identities},
};

const SQLITE_CONSTRAINT: i32 = 19;

/// The result of the rebase of one write.
#[derive(Default)]
pub(super) struct RebasedWrite {
    pub replacement: Replacement,
    pub rows: Vec<RowConflict>,
    /// Every row that it changes itself.
    pub edited_rows: Vec<EditedRow>,
    /// With [`Rebase::finds_pending_reads`]: the key of every row that it or its triggers change.
    pub changed_rows: Vec<RowConflict>,
    /// The hashes of the cells that its stored recording assigns.
    pub assigned_cells: Vec<u64>,
    /// The rows that it reads, and that the earlier writes of the rebase have changed.
    pub pending_reads: Vec<RowConflict>,
    /// The new digests that differ from the recorded ones. They also cover what `rows` abbreviates.
    pub digests: Vec<u64>,
    /// Those of the results with a difference that `rows` does not identify by a key.
    pub keyless_read_digests: Vec<u64>,
    /// See [`Differences::destroyed_cells`](super::side_effects::Differences::destroyed_cells).
    pub destroyed_cells: Vec<u64>,
    /// Whether it has run. Otherwise `rows` has only its assigned values.
    pub has_run: bool,
    /// Whether a missing page has kept it from running.
    pub lacks_pages: bool,
}

impl RebasedWrite {
    /// Replaces the write by `original` with `plan` applied, which is listed again with `error`.
    fn set_failure(&mut self, plan: Plan, original: &Recording, error: Error) {
        let mut script = plan.rewrite_script(original).script;
        let details = &mut script.write_set.details;
        details.unproven_rows = self.list_unproven_rows();
        if let Replacement::Script(recorded, _) = &self.replacement {
            details.unshown_cells.clone_from(&recorded.write_set.details.unshown_cells);
        }
        self.replacement = Replacement::Failure(Box::new(script), error);
    }

    /// Returns the value for `unproven_rows` of its replacement's write set.
    fn list_unproven_rows(&self) -> Vec<u64> {
        sort_keys(
            self.edited_rows
                .iter()
                .filter(|it| it.is_unproven)
                .map(EditedRow::compute_hash)
                .collect(),
        )
    }
}

pub(super) struct Rebase<'a, 'b> {
    scratch: &'a mut Scratch<'b>,
    /// Without one, it keeps mine and verifies nothing.
    choice: Option<&'a Choice<'a>>,
    /// Whether it finds [`RebasedWrite::pending_reads`].
    pub finds_pending_reads: bool,
    has_applied_write: bool,
    unapplied_ids: BTreeSet<TransactionId>,
    refusals: Refusals<'a>,
    /// Whether rowids that are no primary key may have changed since the current write's recording.
    may_be_renumbered: bool,
    history: CellHistory,
    /// The old and the new key of each row whose key a write has changed.
    renamed_keys: BTreeSet<Vec<u8>>,
    listed_keys: ListedKeys,
    /// The rows that both devices have inserted. No value of theirs is one that this device saw.
    colliding_keys: BTreeSet<Vec<u8>>,
    /// The rows whose DELETE was left out by [`Resolution::KeepTheirs`].
    undeleted_keys: BTreeSet<Vec<u8>>,
    /// The allocated rowids of the inserts that were left out.
    unused_rowids: BTreeSet<i64>,
    /// The keys that SQLite's own rule has assigned on the device, in the `strict` writes so far.
    assigned_rowids: BTreeSet<i64>,
    discarded_cells: DiscardedCells,
    supersession: Supersession,
}

/// Returns whether `error` leaves open what a write would do, because pages are missing.
fn is_page_miss(error: &Error) -> bool {
    error.kind == ErrorKind::NotResident
}

/// Returns the refusal of a resolution after which `write` would fail with `cause`.
pub(super) fn describe_futile_resolution(write: &FailedWrite, cause: &Error) -> Error {
    let (id, cause) = (write.id, &cause.message);
    let refusal = error!(
        InvalidArgument,
        "the resolved write {id} cannot run ({cause}): choose another resolution, or remove the cause \
         and resolve it again, or force or discard it"
    );
    refusal.with_transaction_id(id)
}

impl<'a, 'b> Rebase<'a, 'b> {
    pub fn start(scratch: &'a mut Scratch<'b>, choice: Option<&'a Choice<'a>>) -> Result<Self> {
        scratch.database.discard_writes()?;
        let (unapplied_ids, refusals, history, renamed_keys, discarded_cells) = Default::default();
        Ok(Self {
            scratch,
            choice,
            finds_pending_reads: false,
            has_applied_write: false,
            may_be_renumbered: true,
            unapplied_ids,
            refusals,
            history,
            renamed_keys,
            listed_keys: ListedKeys::default(),
            colliding_keys: BTreeSet::new(),
            undeleted_keys: BTreeSet::new(),
            unused_rowids: BTreeSet::new(),
            assigned_rowids: BTreeSet::new(),
            discarded_cells,
            supersession: Supersession::default(),
        })
    }

    /// Returns the verified replacement of each of `writes` under `choice`, and the ids of those that
    /// have run.
    pub fn resolve_writes(
        scratch: &'a mut Scratch<'b>,
        choice: &'a Choice<'a>,
        writes: &'a [FailedWrite],
    ) -> Result<(Vec<Replacement>, BTreeSet<TransactionId>)> {
        let mut rebase = Self::start(scratch, Some(choice))?;
        let replacements = writes.iter().map(|write| Ok(rebase.rebase_write(write)?.replacement));
        let replacements = replacements.collect::<Result<_>>()?;
        if rebase.unapplied_ids.is_empty() {
            verify_chosen_values(rebase.scratch, choice, &rebase.renamed_keys)?;
        }
        let ids = writes.iter().map(|write| write.id);
        Ok((replacements, ids.filter(|id| !rebase.unapplied_ids.contains(id)).collect()))
    }

    /// Runs `write` after the earlier ones of this rebase.
    pub fn rebase_write(&mut self, write: &'a FailedWrite) -> Result<RebasedWrite> {
        let mut rebased = RebasedWrite::default();
        self.refusals.add_write(write);
        let original = Recording::load(self.scratch, write.id)?;
        self.begin_supersession(write, &original)?;
        rebased.assigned_cells.extend(iterate_cell_hashes(&original));
        let changes = original.iterate_changes().filter(|_| self.finds_pending_reads);
        let describe_row =
            |it: &RowChange| RowConflict::new(&it.table, it.key.clone(), RowCause::Read);
        rebased.changed_rows.extend(changes.map(describe_row));
        let inserts = original.iterate_changes().filter(|change| has_assigned_key(change));
        self.assigned_rowids
            .extend(inserts.filter_map(|it| find_native_rowid(&original.script, it)));
        if let Some(choice) = self.choice.filter(|choice| choice.discards_write(write)) {
            // A derived script's DELETE of a reused rowid is listed as a side effect.
            if original.script.has_dependent_rows()
                && choice.listing.conflict.rows.iter().any(|row| row.cause == RowCause::SideEffect)
            {
                return Err(build_dependent_rows_error(write, false));
            }
            if original.script.write_set.used_keys.is_empty()
                && !(write.is_raw || write.is_converted || write.is_rewritten)
            {
                let refusal = error!(
                    InvalidArgument,
                    "write {} has no recording, so the conflict cannot list what keeping theirs would \
                     lose: read its SQL in the outbox, and force or discard it",
                    write.id
                );
                return Err(refusal.with_transaction_id(write.id));
            }
            self.add_discarded_write(&original);
            let replacement = Replacement::Nothing { existing_keys: Vec::new() };
            return Ok(RebasedWrite { replacement, ..rebased });
        }
        if write.is_rebasable
            && write.required_ids.iter().all(|id| !self.unapplied_ids.contains(id))
        {
            match self.prepare_recording(write, &original) {
                Ok(Preparation::Unchanged) => self.rebase_script(write, &original, &mut rebased)?,
                Ok(Preparation::Recorded(current)) => {
                    self.rebase_script(write, &current, &mut rebased)?
                }
                Ok(Preparation::Applied) => rebased.has_run = true,
                // The server refuses it in the same way.
                Err(error) if is_script_failure(&error) => {
                    self.unapplied_ids.insert(write.id);
                    return Ok(rebased);
                }
                Err(error) if is_page_miss(&error) => {}
                Err(error) => return Err(error),
            }
        }
        if let Some(choice) =
            self.choice.filter(|_| self.may_be_renumbered && !write.is_unchecked())
            && !matches!(
                rebased.replacement,
                Replacement::Retry | Replacement::Script(_, WriteMode::Script)
            )
        {
            verify_row_identities(choice, write.id, &rebased.edited_rows)?;
        }
        if rebased.has_run {
            self.supersession.end_write(write, &original);
        } else {
            self.unapplied_ids.insert(write.id);
            if let (Some(choice), Replacement::Retry) = (self.choice, &rebased.replacement) {
                verify_retry(choice, write.id, &original, write.mode == WriteMode::Script)?;
            }
        }
        Ok(rebased)
    }

    fn apply_last_write(&mut self) -> Result<()> {
        self.has_applied_write = true;
        self.scratch.apply_last_write()
    }

    /// Decides which recording of `write` the rebase starts from.
    fn prepare_recording(
        &mut self,
        write: &FailedWrite,
        original: &Recording,
    ) -> Result<Preparation> {
        let script = &original.script;
        if write.is_unchecked() {
            // Its changes on the device do not bind it, so the choice edits those that it makes now.
            let record = |scratch: &mut Scratch, mode| {
                let unguarded = Script { based_on: None, ..script.clone() };
                let recorded = scratch.database.record_write(unguarded, mode)?;
                Ok::<_, Error>(Recording::new(Script {
                    based_on: script.based_on.clone(),
                    ..recorded
                }))
            };
            let current = record(self.scratch, WriteMode::Script)?;
            self.exempt_relative_cells(write, &current)?;
            let translated = self.choice.and_then(|it| self.listed_keys.translate_choice(it));
            let is_edited = is_discarded_value_changed(&self.discarded_cells, &current)
                || self.has_superseded_cell(write, &current)
                || translated
                    .as_ref()
                    .or(self.choice)
                    .is_some_and(|it| it.may_be_overridden_by(&current));
            let current =
                if is_edited { record(self.scratch, WriteMode::Checked) } else { Ok(current) };
            // Its failure in `checked` mode does not show that the server would refuse it.
            let current = current.map_err(|error| match is_script_failure(&error) {
                true => error!(NotResident, "{}", error.message),
                false => error,
            });
            return Ok(Preparation::Recorded(Box::new(current?)));
        }
        // A write that a discard only releases keeps its expectations.
        if self.choice.is_some_and(|choice| choice.is_discard())
            && !write.is_rewritten
            && script.write_set.details.unshown_cells.is_empty()
            && !is_discarded_value_changed(&self.discarded_cells, original)
            && !self.has_superseded_cell(write, original)
        {
            self.scratch.database.record_write(script.clone(), write.mode)?;
            self.apply_last_write()?;
            let transitions = merge_listed_changes(original.iterate_changes());
            self.history.add_recorded(&transitions);
            self.history.add_written(&transitions);
            return Ok(Preparation::Applied);
        }
        Ok(Preparation::Unchanged)
    }

    /// Returns the values of `row` before any write of this rebase, if it exists there.
    fn read_current_row(&mut self, row: &RowConflict) -> Result<Option<Vec<Value>>> {
        match read_row(self.scratch, row, Layer::Current) {
            Err(error) if error.kind == ErrorKind::SqlError => Ok(None),
            values => values,
        }
    }

    /// Returns the plan for the rows of `rebased`, or `None` if one was not listed or an earlier
    /// write has deleted it.
    fn plan_rewriting(
        &mut self,
        write: &FailedWrite,
        rebased: &mut RebasedWrite,
    ) -> Result<Option<Plan>> {
        let (mut plan, mut can_run) = (Plan::default(), true);
        plan.named_rowids.clone_from(&write.named_rowids);
        plan.edited_tables.clone_from(&write.edited_tables);
        plan.unused_rowids.clone_from(&self.unused_rowids);
        for edited in &rebased.edited_rows {
            let RowConflict { table, key, .. } = &edited.row;
            let identity = encode_row_key(table, key);
            let listed = self
                .choice
                .and_then(|choice| choice.find_assigned_row(table, edited.listed_key.as_ref()?));
            let discarded = self.discarded_cells.get(&identity).cloned();
            let is_listed = |name: &str| {
                listed.is_some_and(|it| it.0.find_column(name).is_some())
                    || discarded
                        .as_ref()
                        .is_some_and(|it| it.as_ref().is_none_or(|it| it.contains(name)))
            };
            let default =
                if discarded.is_some() { &Resolution::KeepTheirs } else { &Resolution::KeepMine };
            let resolution = listed.map_or(default, |it| it.1);
            let is_overridden = |name: &str| *resolution != Resolution::KeepMine && is_listed(name);
            // The row stays deleted, although a later write inserts it again.
            if let Some((row, Resolution::KeepTheirs)) = listed.filter(|it| it.0.is_deleted_by_them)
                && edited.is_inserted
                && !edited.exists
            {
                rebased.rows.push(row.clone());
                plan.add_row(edited, row, resolution);
                continue;
            }
            let is_colliding = self.colliding_keys.contains(&identity);
            let Some(mut row) = edited.select_conflict(|name| is_colliding || is_overridden(name))
            else {
                continue;
            };
            let keeps_theirs =
                listed.is_some_and(|it| *it.1 == Resolution::KeepTheirs && !it.0.is_replaced);
            if keeps_theirs && edited.exists && row.is_deleted_by_me && !row.is_inserted_by_them {
                self.undeleted_keys.insert(identity.clone());
            }
            // The insert collides only with the row whose DELETE was left out. It updates that row,
            // except for the listed columns.
            if self.undeleted_keys.contains(&identity)
                && listed.is_some_and(|it| !it.0.is_deleted_by_me)
                && edited.is_inserted
                && !(is_colliding || edited.is_superseded)
            {
                row.is_inserted_by_them = false;
                row.columns.retain(|column| {
                    is_listed(&column.name)
                        || edited.superseded_names.contains(&column.name)
                        || edited.modified_names.contains(&column.name)
                });
            }
            self.colliding_keys.extend(row.is_inserted_by_them.then(|| identity.clone()));
            if self.has_applied_write
                && row.is_deleted_by_them
                && read_row(self.scratch, &row, Layer::Rebased)?.is_none()
                && self.read_current_row(&row)?.is_some()
            {
                // An earlier write of this rebase has deleted it, and lists it.
                can_run = false;
                continue;
            }
            // The listing has the other device's values, and not those of an earlier write's rebase.
            let mut listed_row = row.clone();
            if self.has_applied_write
                && !row.is_deleted_by_them
                && !self.renamed_keys.contains(&identity)
            {
                let Some(values) = self.read_current_row(&row)? else { continue };
                listed_row.columns.iter_mut().zip(values).for_each(|(it, value)| it.theirs = value);
            }
            if let Some(listed_key) = edited.listed_key.as_ref().filter(|it| *it != key) {
                listed_row.key.clone_from(listed_key);
                let values = self.read_current_row(&listed_row)?;
                let values = values.filter(|_| !row.is_deleted_by_them).unwrap_or_default();
                listed_row.columns.iter_mut().zip(values).for_each(|(it, value)| it.theirs = value);
            }
            let is_shown = (discarded.is_some()
                || listed.is_some_and(|it| it.0.is_deleted_by_them == row.is_deleted_by_them))
                && (row.is_deleted_by_them || row.columns.iter().all(|it| is_listed(&it.name)));
            if self.choice.is_some()
                && !is_shown
                && listed.is_none_or(|it| *it.1 != Resolution::KeepTheirs)
            {
                return Ok(None);
            }
            rebased.rows.push(listed_row);
            plan.add_row(edited, &row, resolution);
        }
        Ok(can_run.then_some(plan))
    }

    fn rebase_script(
        &mut self,
        write: &FailedWrite,
        original: &Recording,
        rebased: &mut RebasedWrite,
    ) -> Result<()> {
        let refusals = if write.is_unchecked() { &Refusals::default() } else { &self.refusals };
        rebased.edited_rows =
            read_edited_rows(self.scratch, original, refusals, &self.assigned_rowids)?;
        let is_unused = |(_, value): &(String, Value)| matches!(value, Value::Integer(it) if self.unused_rowids.contains(it));
        rebased.edited_rows.retain(|edited| !edited.row.key.iter().any(is_unused));
        self.listed_keys.assign_keys(&mut rebased.edited_rows);
        self.mark_superseded_cells(write, &mut rebased.edited_rows);
        let Some(mut plan) = self.plan_rewriting(write, rebased)? else { return Ok(()) };
        self.drop_superseded_indirect_changes(write, original, &mut plan, rebased)?;
        let changes = original.iterate_changes().filter(|change| change.source.is_primary());
        let conditions = changes
            .map(|it| Ok((it.ordinal, self.scratch.format_key_condition(&it.table, &it.key)?)));
        plan.key_conditions = conditions.collect::<Result<BTreeMap<_, _>>>()?.into();
        let assigned_count = rebased.rows.len();
        self.may_be_renumbered = self.choice.is_some() && {
            let current =
                self.scratch.database.record_write(Script::default(), WriteMode::Checked)?;
            let cookie = current.write_set.details.schema_cookie;
            cookie != original.script.write_set.details.schema_cookie
                && !self.refusals.rules_out_renumbering(cookie)
        };
        // Otherwise it keeps its expectations, and so has a conflict of its own.
        if !self.drop_discarded_indirect_changes(original, &mut plan) {
            // The server would run such a write on any values.
            if write.is_unchecked() {
                let error = error!(Conflict, "the write also edits a value of a discarded write");
                rebased.replacement = Replacement::Failure(original.script.clone().into(), error);
            }
            return Ok(());
        }
        if let Some(choice) = self.choice.filter(|choice| choice.is_last_differing_write(write)) {
            plan.added_statements = build_added_updates(self.scratch, choice)?;
        }
        let keeps_dependent_rows =
            drop_effects(self.scratch, original, &mut plan)? || self.choice.is_none();
        let has_superseded_cells = plan.has_superseded_cells();
        let check_dependent_rows = || match keeps_dependent_rows {
            true => Ok(()),
            false => Err(build_dependent_rows_error(write, has_superseded_cells)),
        };
        let translated = self.choice.and_then(|it| self.listed_keys.translate_choice(it));
        let mut planner = Planner::new(original, translated.as_ref().or(self.choice), plan);
        let result = self.run_write(write, original, &mut planner, rebased).and_then(|history| {
            let was_listed = self.choice.is_none_or(|it| it.listing.run_ids.contains(&write.id));
            match was_listed || rebased.rows.iter().all(|row| row.cause != RowCause::Read) {
                true => Ok(history),
                false => {
                    Err(error!(Conflict, "the resolved write reads rows that were not listed"))
                }
            }
        });
        let has_expectations =
            !write.is_rewritten && original.script.write_set.details.unshown_cells.is_empty();
        let error = match result.map_err(|error| planner.restore_first_failure(error)) {
            Ok(history) => {
                if !matches!(rebased.replacement, Replacement::Nothing { .. }) {
                    check_dependent_rows()?;
                    self.apply_last_write()?;
                    // It gets a conflict of its own. The later writes are resolved on top of it.
                    if self.has_unlisted_read(write, original, rebased) {
                        let error = error!(
                            Conflict,
                            "the write has read a value that the resolution of an earlier write has replaced"
                        );
                        match has_expectations && planner.plan.keeps_recorded_changes() {
                            true => rebased.replacement = Replacement::Retry,
                            false => rebased.set_failure(planner.plan, original, error),
                        }
                    }
                }
                self.history.append_history(history);
                for EditedRow { row, new_key, .. } in &rebased.edited_rows {
                    let keys = new_key.iter().flat_map(|new_key| [&row.key, new_key]);
                    self.renamed_keys.extend(keys.map(|key| encode_row_key(&row.table, key)));
                }
                self.listed_keys.add_write(rebased);
                rebased.has_run = true;
                return Ok(());
            }
            Err(error)
                if is_page_miss(&error) && (self.choice.is_none() || assigned_count == 0) =>
            {
                error
            }
            // After a discard, the server refuses such a write, and it has a conflict of its own.
            Err(error)
                if error.kind == ErrorKind::InvalidArgument
                    && self.choice.is_some_and(|it| !it.is_discard()) =>
            {
                return Err(error);
            }
            Err(error) if is_script_failure(&error) => error,
            Err(error) => return Err(error),
        };
        rebased.rows.truncate(assigned_count);
        rebased.lacks_pages = is_page_miss(&error);
        (rebased.digests, rebased.destroyed_cells, rebased.replacement) = Default::default();
        // Its SQL runs, but not with the values that it had on the device. Force would apply it.
        let fails_by_pinning = !planner.original_runs.is_empty()
            && error.kind == ErrorKind::SqlError
            && write.error.is_some();
        // A choice that changes values ends their conflict, even if the rest of the write then fails.
        let is_futile = |choice: &Choice| {
            choice.requeues_first_write(write)
                && (assigned_count == 0 || *choice.resolution == Resolution::KeepMine)
        };
        if self.choice.is_some_and(is_futile) && !is_page_miss(&error) {
            return Err(describe_futile_resolution(write, &error));
        }
        if self.choice.is_none() || (assigned_count == 0 && has_expectations && !fails_by_pinning) {
            return Ok(());
        }
        // No change of the data would let the rewritten SQL run, so the original has to stay.
        let is_constraint = error.sqlite_code.is_some_and(|it| it & 0xFF == SQLITE_CONSTRAINT);
        if fails_by_pinning || (error.kind != ErrorKind::Conflict && !is_constraint) {
            let refusal = describe_futile_resolution(write, &error);
            return Err(if is_page_miss(&error) { error } else { refusal });
        }
        check_dependent_rows()?;
        rebased.set_failure(planner.plan, original, error);
        Ok(())
    }

    /// Returns whether the choice for an earlier write may have changed what `write` reads. The
    /// listing has kept mine, and so lacks that difference.
    fn has_unlisted_read(
        &self,
        write: &FailedWrite,
        original: &Recording,
        rebased: &RebasedWrite,
    ) -> bool {
        self.choice.is_some_and(|choice @ Choice { listing, .. }| {
            write.id != listing.conflict.transaction_id
                && !listing.contains_reads(write.id, rebased)
                && !choice.chooses_all_values(original)
        })
    }
}

/// The result of [`Rebase::prepare_recording`].
enum Preparation {
    /// The rebase starts from the stored recording.
    Unchanged,
    Recorded(Box<Recording>),
    /// The write has run as it is, and needs no rebase.
    Applied,
}
