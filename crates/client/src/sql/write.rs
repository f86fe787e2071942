//! The calls that write one script, and their retries.

use lazypage_core::{
    Access, Error, ErrorKind, Result,
    script::{ConflictKind, Script, Value},
};
use lazypage_replica::{WriteMode, derive_retry_id};

use super::{attempt::Attempt, parse_script, read::list_prefetch_scripts};
use crate::{
    PendingWrite, Replica, WriteOptions, WriteResult, WriteStatus,
    connection::check_transaction_control,
};

/// The stale attempts of a strict retry that may each outlast a reservation.
const MAX_SLOW_ATTEMPT_COUNT: u32 = 3;

/// Returns whether `error` says that a recorded expectation does not hold.
fn is_expectation_failure(error: &Error) -> bool {
    use ConflictKind::*;
    let kind = error.conflict.as_ref().map(|conflict| conflict.kind);
    error.transaction_id.is_some()
        && matches!(kind, Some(ResultChanged | RowsChanged | ConstraintChanged | RowidTaken))
}

/// Returns whether the servers have recorded `error` as a refusal for one of their limits.
fn is_limit_refusal(error: &Error) -> bool {
    error.kind == ErrorKind::LimitExceeded && error.transaction_id.is_some() && !error.is_queued
}

impl Replica {
    /// Runs `sql` as one transaction, and returns once it is acknowledged, or queued if the
    /// replica is offline. A BEGIN or SAVEPOINT that `sql` does not end is a `SqlError`.
    ///
    /// A refusal is returned as the error, and does not stay in the outbox. After `Unavailable`
    /// or `Overloaded` with a `transaction_id`, the write does stay, and a later sync sends it.
    pub fn execute(
        &self,
        sql: &str,
        parameters: &[Value],
        options: &WriteOptions,
    ) -> Result<WriteResult> {
        self.execute_script(&parse_script(sql, parameters), options)
    }

    /// Like [`Self::execute`], for statements with named parameters and `bind` names.
    pub fn execute_script(&self, script: &Script, options: &WriteOptions) -> Result<WriteResult> {
        check_transaction_control(script)?;
        self.commit_script(script, options)
    }

    /// Like [`Self::execute_script`], and also commits the savepoints that `script` leaves open.
    pub(crate) fn commit_script(
        &self,
        script: &Script,
        options: &WriteOptions,
    ) -> Result<WriteResult> {
        let attempt = Attempt::new(self, options, true);
        match attempt.mode {
            _ if !attempt.is_online => self.start_write(script, &attempt)?.wait_if_online(false),
            _ if options.reserve => self.run_reserved_write(script, options),
            WriteMode::Strict if options.retry => self.retry_under_reservation(script, attempt),
            WriteMode::Checked if options.retry => self.retry_on_head(script, attempt),
            WriteMode::Strict
                if !options.requires_earlier_writes && self.count_background_scripts() > 0 =>
            {
                self.run_overtaking_write(script, attempt)
            }
            _ => (self.start_write(script, &attempt)?.wait_as_latest_attempt())
                .map_err(|error| self.explain_constraint_conflict(error, &attempt)),
        }
    }

    /// Like [`Self::execute_script`], but returns once the write is durable on the device and on
    /// its way, so that many can be in flight. They take effect in the order of these calls.
    pub fn submit_script(&self, script: &Script, options: &WriteOptions) -> Result<PendingWrite> {
        check_transaction_control(script)?;
        self.start_write(script, &Attempt::new(self, options, true))
            .map(PendingWrite::release_claim)
    }

    /// Puts the write in the outbox without using the network, even if pages that it needs are not
    /// resident. A later sync, write or `wait` sends it. If it is refused, it stays in the outbox.
    pub fn queue_script(&self, script: &Script, options: &WriteOptions) -> Result<PendingWrite> {
        check_transaction_control(script)?;
        self.start_write(script, &Attempt::new(self, options, false))
    }

    fn start_write(&self, script: &Script, attempt: &Attempt) -> Result<PendingWrite> {
        let _writer = self.engine.acquire_writer()?;
        self.run_attempt(script, attempt)
    }

    /// A reservation ends with its leader, so a stale write gets a new one and runs again.
    fn run_reserved_write(&self, script: &Script, options: &WriteOptions) -> Result<WriteResult> {
        /// Covers a rolling restart of a volume's three replicas.
        const MAX_ATTEMPT_COUNT: u32 = 4;
        let (mut attempt_count, mut reference) = (1, None);
        loop {
            let _writer = self.engine.acquire_writer()?;
            let mut attempt = Attempt::new(self, options, true);
            // With another id, a copy of the replica could retry the stale attempt and apply it too.
            attempt.reference = *reference.get_or_insert(attempt.reference);
            let result = self.engine.run_reserved(|ticket| {
                attempt.ticket = Some(ticket);
                self.run_attempt(script, &attempt)?.wait_as_latest_attempt()
            });
            match result {
                Err(error)
                    if error.kind == ErrorKind::StaleSnapshot
                        && !error.is_queued
                        && attempt_count < MAX_ATTEMPT_COUNT =>
                {
                    attempt_count += 1
                }
                result => return result.map(|result| WriteResult { attempt_count, ..result }),
            }
        }
    }

    /// Runs a strict write until its base is the head, queueing for a reservation when it is not.
    fn retry_under_reservation(
        &self,
        script: &Script,
        mut attempt: Attempt,
    ) -> Result<WriteResult> {
        let _writer = self.engine.acquire_writer()?;
        let is_reserved = self
            .engine
            .reserve_if_contended(list_prefetch_scripts(Some(script)).pop().unwrap_or_default())?;
        attempt.ticket = Some(self.engine.create_retry_ticket());
        let (mut attempt_count, mut slow_attempt_count) = (1, 0);
        // Once the servers have refused it as a script for a limit, it is sent as pages with this id.
        let fallback_id = derive_retry_id(attempt.reference.id);
        loop {
            let may_run_on_server = attempt.reference.id != fallback_id;
            let start_time = self.engine.get_time();
            let mut pending = match self.run_attempt(script, &attempt) {
                Err(error) if error.kind == ErrorKind::SnapshotExpired => {
                    self.sync_before_write(&[])?;
                    continue;
                }
                result => result
                    .inspect_err(|_| self.engine.retire_ticket(is_reserved || attempt_count > 1))?,
            };
            match pending.wait_and_remove_if_refused() {
                Err(error) if error.kind == ErrorKind::StaleSnapshot => {
                    attempt_count += 1;
                    let duration = self.engine.get_time() - start_time;
                    self.engine.wait_for_grant()?;
                    // One that is refused quickly has lost its reservation with the leader.
                    slow_attempt_count +=
                        u32::from(duration > self.engine.lock().get_granted_duration());
                    if slow_attempt_count == MAX_SLOW_ATTEMPT_COUNT {
                        self.engine.retire_ticket(true);
                        match self.run_slow_write(script, &mut attempt, may_run_on_server) {
                            Ok(Some(result)) => return Ok(WriteResult { attempt_count, ..result }),
                            Ok(None) => {}
                            Err(error) if may_run_on_server && is_limit_refusal(&error) => {
                                (attempt.mode, attempt.allows_no_change) =
                                    (WriteMode::Strict, false);
                                attempt.reference.id = fallback_id;
                            }
                            Err(error) => return Err(error),
                        }
                        slow_attempt_count = 0;
                        self.engine.reserve_if_contended(Script::default())?;
                        attempt.ticket = Some(self.engine.create_retry_ticket());
                    }
                }
                // An earlier call with the supplied id may have committed under `fallback_id`.
                Err(error)
                    if may_run_on_server
                        && attempt.reference.is_supplied
                        && is_limit_refusal(&error) =>
                {
                    attempt.reference.id = fallback_id
                }
                Err(error) if error.kind.is_transient() => return Err(error),
                result => {
                    let is_unsent = result.as_ref().is_ok_and(|it| it.status == WriteStatus::Read);
                    self.engine.retire_ticket(is_reserved && is_unsent);
                    return result.map(|result| WriteResult { attempt_count, ..result });
                }
            }
        }
    }

    /// Commits a strict write that takes longer than a reservation lasts: under a renewed reservation if
    /// the token permits that, and otherwise on the server's head. Returns `None` if it is still stale,
    /// and only a device can run it. The caller holds the writer guard.
    fn run_slow_write(
        &self,
        script: &Script,
        attempt: &mut Attempt,
        may_run_on_server: bool,
    ) -> Result<Option<WriteResult>> {
        if self.engine.client.get_access() == Some(Access::Admin) {
            let result = self.engine.run_reserved(|ticket| {
                attempt.ticket = Some(ticket);
                self.run_attempt(script, attempt)?.wait_and_remove_if_refused()
            });
            if !result.as_ref().is_err_and(|error| error.kind == ErrorKind::StaleSnapshot) {
                return result.map(Some);
            }
        }
        if !may_run_on_server || self.requires_strict_mode(script, attempt.options) {
            return Ok(None);
        }
        (attempt.mode, attempt.allows_no_change, attempt.ticket) = (WriteMode::Script, true, None);
        self.engine.lock().request_sync_with_write();
        self.run_attempt(script, attempt)?.wait_and_remove_if_refused().map(Some)
    }

    /// Runs a checked write on the server's head, where it cannot lose.
    ///
    /// The application has seen nothing of a run on the device, so repeating that until it commits
    /// has the same effect, takes more round trips and can starve (journal/decisions/write-retries.md).
    fn retry_on_head(&self, script: &Script, mut attempt: Attempt) -> Result<WriteResult> {
        attempt.mode = WriteMode::Script;
        attempt.allows_no_change = true;
        loop {
            // The next checked write needs a snapshot that includes this one.
            self.engine.lock().request_sync_with_write();
            match self.start_write(script, &attempt)?.wait_and_remove_if_refused() {
                // The id was supplied by the application, and has lost before.
                Err(error) if is_expectation_failure(&error) => {
                    attempt.reference.id = derive_retry_id(attempt.reference.id);
                }
                result => return result,
            }
        }
    }
}
