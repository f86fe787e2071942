//! Computes the writes that replace those of a conflict.

use std::collections::BTreeSet;

use lazypage_core::{
    ErrorKind, Result, bail, error,
    script::{ConflictKind, Script, Value},
};
use lazypage_replica::{FailedWrite, Replacement, ResolvedWrites, WriteMode};

use super::{
    ColumnConflict, ConflictToken, FailedWrites, Resolution, RowCause, RowConflict,
    ScratchDatabase,
    choice::{Choice, Listing},
    database::{Scratch, is_script_failure},
    derived_values::{accepts_added_values, check_explicit_values},
    listing::list_conflict,
    rebase::{Rebase, describe_futile_resolution},
};

impl Resolution {
    pub(super) fn select_for_row(&self, index: usize) -> &Self {
        match self {
            Self::PerRow(resolutions) => &resolutions[index],
            resolution => resolution,
        }
    }

    /// Returns the value that it keeps or supplies in the assigned `column` of `row`.
    pub(super) fn choose_value<'a>(
        &'a self,
        row: &RowConflict,
        column: &'a ColumnConflict,
    ) -> Option<&'a Value> {
        match self {
            Self::KeepTheirs if !row.is_deleted_by_them => Some(&column.theirs),
            Self::Values(values) => values.iter().find(|it| it.0 == column.name).map(|it| &it.1),
            _ => None,
        }
    }

    /// Fails unless it is possible for `rows`.
    fn check_rows(&self, rows: &[RowConflict], listing: &Listing, is_derived: bool) -> Result<()> {
        let assigned_rows = rows.iter().filter(|row| row.cause == RowCause::Assigned);
        match self {
            Self::KeepTheirs => return Ok(()),
            Self::KeepMine => {}
            Self::Values(values) => {
                for (name, _) in values {
                    let row_count =
                        assigned_rows.clone().filter(|it| it.find_column(name).is_some()).count();
                    let other_rows = rows
                        .iter()
                        .filter(|row| accepts_added_values(row) && row.find_column(name).is_some());
                    if row_count != 1 && !(is_derived && row_count == 0 && other_rows.count() == 1)
                    {
                        bail!(
                            InvalidArgument,
                            "column {name:?} is assigned in {row_count} conflicting rows, expected 1"
                        );
                    }
                }
            }
            Self::PerRow(resolutions) => {
                // Without an assigned row, keeping theirs for a read means to give up the writes.
                let mut choices = resolutions.iter().zip(rows);
                if assigned_rows.count() == 0
                    && !self.is_discard(rows)
                    && choices
                        .any(|(it, row)| *it == Self::KeepTheirs && row.cause >= RowCause::Read)
                {
                    bail!(
                        InvalidArgument,
                        "keeping theirs for a row that is only read discards the writes: keep mine for it, or theirs for all rows"
                    );
                }
                return resolutions
                    .iter()
                    .zip(rows.chunks(1))
                    .try_for_each(|(it, row)| it.check_rows(row, listing, is_derived));
            }
        }
        for row @ RowConflict { table, is_deleted_by_me, is_deleted_by_them, .. } in assigned_rows {
            if *is_deleted_by_them
                && !is_deleted_by_me
                && !listing.restorable_keys.contains(&row.encode_identity())
            {
                bail!(
                    InvalidArgument,
                    "the row of {table} was deleted: keep theirs, and insert it anew"
                );
            }
            if *is_deleted_by_me && *self != Self::KeepMine {
                bail!(InvalidArgument, "the write deletes the row of {table}: keep mine or theirs");
            }
        }
        Ok(())
    }

    /// Returns whether it gives up the refused writes, because `rows` has no value to choose.
    pub(super) fn is_discard(&self, rows: &[RowConflict]) -> bool {
        let keeps_theirs = match self {
            Self::PerRow(resolutions) => {
                !rows.is_empty() && resolutions.iter().all(|it| *it == Self::KeepTheirs)
            }
            resolution => *resolution == Self::KeepTheirs,
        };
        keeps_theirs && rows.iter().all(|row| row.cause != RowCause::Assigned)
    }
}

/// Fails if the servers would refuse `replacement` as they have refused `write`, which is the first
/// one of its conflict. The rebase has checked the causes that a run of a rebasable write shows.
fn check_refusal_can_end(
    scratch: &mut Scratch,
    write: &FailedWrite,
    replacement: &Replacement,
) -> Result<()> {
    use ErrorKind::*;
    let is_discarded = matches!(replacement, Replacement::Nothing { .. });
    let Some(error) = write.error.as_ref().filter(|_| !is_discarded) else { return Ok(()) };
    let is_unchanged = matches!(replacement, Replacement::Retry);
    // The device cannot tell whether a limit or a permission has changed, so it tries once.
    let is_repeated = is_unchanged
        && write.is_retry
        && matches!(error.kind, LimitExceeded | PermissionDenied | InvalidArgument | Unsupported);
    if is_repeated || error.kind == SchemaOutdated {
        let (id, cause) = (write.id, &error.message);
        let refusal = error!(
            InvalidArgument,
            "no resolution lets write {id} commit ({cause}): remove the cause and retry it, or discard it"
        );
        return Err(refusal.with_transaction_id(id));
    }
    let is_collision = write.get_conflict().is_some_and(|it| it.kind == ConflictKind::RowidTaken);
    if is_unchanged && !write.is_rebasable && (write.mode == WriteMode::Script || is_collision) {
        scratch.database.discard_writes()?;
        let script = scratch.database.load_script(write.id)?;
        match scratch.database.record_write(script, write.mode) {
            Err(cause) if is_script_failure(&cause) => {
                return Err(describe_futile_resolution(write, &cause));
            }
            Err(cause) if cause.kind != NotResident => return Err(cause),
            _ => {}
        }
    }
    Ok(())
}

impl FailedWrites {
    /// Applies `resolution` to the writes of the conflict `token`, on `database`. It fails with
    /// `Conflict` unless their rows are still those that the token was listed with. With
    /// `may_precede_refusals`, the snapshot of `database` may lack the commits that caused them.
    pub fn resolve_conflict(
        self,
        database: &mut dyn ScratchDatabase,
        token: &ConflictToken,
        resolution: &Resolution,
        may_precede_refusals: bool,
    ) -> Result<ResolvedWrites> {
        let scratch = &mut Scratch::new(database);
        let listing = &list_conflict(scratch, &self.0)?;
        if listing.conflict.token != *token {
            let id = token.get_transaction_id();
            bail!(Conflict, "the rows of write {id} have changed: list the conflicts again");
        }
        let (resolution, mut is_derived) = (&resolution.remove_discardable_rows(listing)?, false);
        for &id in &listing.differing_ids {
            if let Some(derivation) = scratch.database.load_script(id)?.derivation {
                check_explicit_values(&derivation, &listing.conflict.rows, resolution)?;
                is_derived = true;
            }
        }
        resolution.check_rows(&listing.conflict.rows, listing, is_derived)?;
        let (choice, first) = (Choice::new(listing, resolution), &self.0[0]);
        let is_stale = listing.conflict.error.kind == ErrorKind::StaleSnapshot;
        if first.is_raw && is_stale && !choice.is_discard() {
            bail!(
                InvalidArgument,
                "write {} is raw pages on a stale snapshot: discard it, and run its transaction again",
                first.id
            );
        }
        if first.is_converted && listing.conflict.rows.is_empty() && choice.discards_write(first) {
            bail!(
                InvalidArgument,
                "write {} is from release 0.1.0 and lists no rows, so keeping theirs would drop all its changes: retry, force or discard it",
                first.id
            );
        }
        if may_precede_refusals
            && choice.is_discard()
            && listing.run_ids.contains(&first.id)
            && listing.differing_ids.is_empty()
        {
            bail!(
                NotResident,
                "the replica may lack the commit that write {} conflicts with: sync first",
                first.id
            );
        }
        let (replacements, run_ids) = Rebase::resolve_writes(scratch, &choice, &self.0)?;
        check_refusal_can_end(scratch, first, &replacements[0])?;
        Ok(ResolvedWrites {
            writes: self.0,
            replacements,
            run_ids,
            keeps_mine: *resolution == Resolution::KeepMine,
            is_renumbered: false,
        })
    }

    /// Replaces the writes by `scripts`, one for each. A script that has changed is recorded on
    /// `database`, which verifies the expectations that it still has. The others are retried.
    pub fn replace_scripts(
        self,
        database: &mut dyn ScratchDatabase,
        scripts: Vec<Script>,
    ) -> Result<ResolvedWrites> {
        assert_eq!(scripts.len(), self.0.len(), "each write has one script");
        let mut replacements = Vec::new();
        for (write, script) in self.0.iter().zip(scripts) {
            let is_changed = script != database.load_script(write.id)?;
            let is_forced_commit = write.mode == WriteMode::Script && script.is_derived();
            if is_changed && !write.is_rebasable && !is_forced_commit {
                bail!(InvalidArgument, "write {} has no recording that can be rewritten", write.id);
            }
            let recorded = database.record_write(script.clone(), WriteMode::Checked);
            if recorded.is_ok() {
                database.apply_last_write()?;
            }
            replacements.push(match recorded {
                Err(error) if !is_script_failure(&error) => return Err(error),
                _ if !is_changed => Replacement::Retry,
                Ok(recorded) => Replacement::Script(Box::new(recorded), WriteMode::Checked),
                Err(error) => Replacement::Failure(Box::new(script), error),
            });
        }
        Ok(ResolvedWrites {
            writes: self.0,
            replacements,
            run_ids: BTreeSet::new(),
            keeps_mine: false,
            is_renumbered: true,
        })
    }
}
