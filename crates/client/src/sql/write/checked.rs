//! `checked` writes: the limits of their recording, their refusals and their retries.

use std::collections::BTreeSet;

use lazypage_core::{
    Error, ErrorKind, Result, bail, count_message_bytes,
    script::{Conflict, ConflictKind, Script},
};
use lazypage_executor::{Execution, RunMode, RunOptions, Sandbox, may_write};
use lazypage_replica::{WriteMode, derive_retry_id};

use crate::{
    Replica, WriteResult,
    sql::{attempt::Attempt, session::Session},
};

/// Returns whether `error` says that a recorded expectation does not hold. The record of a conflict
/// that a device has found has no details.
fn is_expectation_failure(error: &Error) -> bool {
    use ConflictKind::*;
    let kind = error.conflict.as_ref().map(|conflict| conflict.kind);
    error.transaction_id.is_some()
        && kind.map_or(error.kind == ErrorKind::Conflict, |kind| {
            matches!(kind, ResultChanged | RowsChanged | ConstraintChanged | RowidTaken)
        })
}

/// Fails if the server would refuse `script` for the size of its changes, even by force. The
/// application still has its data then, and can split the write.
pub(in crate::sql) fn check_server_limits(script: &Script, execution: &Execution) -> Result<()> {
    let Some(changes) = &execution.changes else { return Ok(()) };
    let byte_count =
        changes.count_stored_pages() as u64 * u64::from(u32::from(changes.get_page_size()));
    let default_limits = Sandbox::default();
    if byte_count <= default_limits.max_dirty_bytes {
        return Ok(());
    }
    let limit = default_limits
        .extend_for_parameters(count_message_bytes(&script.to_wire()))
        .max_dirty_bytes;
    if byte_count > limit {
        bail!(
            LimitExceeded,
            "the transaction changes {byte_count} bytes of pages, above the server's limit of \
             {limit}; split it, or use strict mode"
        );
    }
    Ok(())
}

/// Leaves the changes to `skipped_tables` to a later recording with all pages. That recording still
/// verifies everything that the application could see.
pub(in crate::sql) fn limit_expectations(script: &mut Script, skipped_tables: &BTreeSet<String>) {
    let writes = script.statements.iter_mut().filter(|statement| may_write(&statement.sql));
    for expectation in writes.filter_map(|statement| statement.expect.as_mut()) {
        expectation.tables.retain(|changes| !skipped_tables.contains(&changes.table));
        (expectation.is_partial, expectation.parents) = (true, Default::default());
    }
}

impl Replica {
    /// Replaces the conflict of a constraint that the local run could not check by the error that
    /// it has with all pages, so that the error does not depend on the cache.
    pub(super) fn explain_constraint_conflict(&self, error: Error, attempt: &Attempt) -> Error {
        let is_constraint = |conflict: &Conflict| conflict.kind == ConflictKind::ConstraintChanged;
        let run = attempt.unchecked_run.take();
        let Some((view, script)) =
            run.filter(|_| error.conflict.as_deref().is_some_and(is_constraint))
        else {
            return error;
        };
        let options = RunOptions { skip_row_guards: true, ..RunMode::Replay.into() };
        let session = Session::open(&self.engine, view, true);
        match session.and_then(|mut session| session.run_script(&script, options)) {
            Err(cause) if cause.kind == ErrorKind::SqlError => {
                Error { transaction_id: error.transaction_id, ..cause }
            }
            _ => error,
        }
    }

    /// Runs a checked write on the server's head, where it cannot lose.
    ///
    /// The application has seen nothing of a run on the device, so repeating that until it commits
    /// has the same effect, takes more round trips and can starve (journal/decisions/write-retries.md).
    pub(super) fn retry_on_head(
        &self,
        script: &Script,
        mut attempt: Attempt,
        on_stored: &dyn Fn(),
    ) -> Result<WriteResult> {
        attempt.mode = WriteMode::Script;
        attempt.allows_no_change = true;
        loop {
            let writer = self.engine.acquire_writer()?;
            // Their refusal would block this write, although it has read nothing of them.
            self.engine.wait_for_awaited_writes(|entry| entry.mode != WriteMode::Script)?;
            // The next checked write needs a snapshot that includes this one.
            self.engine.lock().request_sync_with_write();
            let mut pending = self.run_attempt(script, &attempt)?;
            drop(writer);
            on_stored();
            match pending.wait_and_remove_if_refused() {
                // The id was supplied by the application, and has lost before.
                Err(error) if is_expectation_failure(&error) => {
                    attempt.reference.id = derive_retry_id(attempt.reference.id);
                }
                result => return result,
            }
        }
    }
}
