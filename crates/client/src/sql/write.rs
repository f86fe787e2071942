//! The calls that write one script. Each write mode has a submodule.

pub(super) mod checked;
mod overtaking;
mod script;
mod strict;

use lazypage_core::{
    ErrorKind, Result,
    script::{Script, Value},
};
use lazypage_replica::WriteMode;

use super::{attempt::Attempt, parse_script};
use crate::{
    PendingWrite, Replica, WriteOptions, WriteResult, connection::check_transaction_control,
};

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
        self.check_call(script)?;
        self.commit_script(script, options)
    }

    /// Like [`Self::execute_script`]. Calls `on_stored` if the write has its final position in the
    /// outbox before it is acknowledged, so that the caller's next write can start.
    pub fn execute_script_and_notify(
        &self,
        script: &Script,
        options: &WriteOptions,
        on_stored: &dyn Fn(),
    ) -> Result<WriteResult> {
        self.check_call(script)?;
        self.commit_script_and_notify(script, options, on_stored)
    }

    /// Like [`Self::execute_script`], and also commits the savepoints that `script` leaves open.
    pub(crate) fn commit_script(
        &self,
        script: &Script,
        options: &WriteOptions,
    ) -> Result<WriteResult> {
        self.commit_script_and_notify(script, options, &|| {})
    }

    fn commit_script_and_notify(
        &self,
        script: &Script,
        options: &WriteOptions,
        on_stored: &dyn Fn(),
    ) -> Result<WriteResult> {
        let attempt = Attempt::new(self, options, true);
        match attempt.mode {
            _ if !attempt.is_online => self.start_write(script, &attempt)?.wait_if_online(false),
            _ if options.reserve => self.run_reserved_write(script, options),
            WriteMode::Strict if options.retry => self.retry_under_reservation(script, attempt),
            WriteMode::Checked if options.retry => self.retry_on_head(script, attempt, on_stored),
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
        self.check_call(script)?;
        // The application receives a `StaleSnapshot` from the handle.
        let attempt = Attempt { is_default_mode: false, ..Attempt::new(self, options, true) };
        self.start_write(script, &attempt).map(PendingWrite::release_claim)
    }

    /// Like [`Self::submit_script`], for a caller that waits for the outcome at once. While the handle
    /// exists, no other call lists the write's refusal.
    pub fn submit_claimed_script(
        &self,
        script: &Script,
        options: &WriteOptions,
    ) -> Result<PendingWrite> {
        self.check_call(script)?;
        self.start_write(script, &Attempt::new(self, options, true))
    }

    /// Puts the write in the outbox without using the network, even if pages that it needs are not
    /// resident. A later sync, write or `wait` sends it. If it is refused, it stays in the outbox.
    pub fn queue_script(&self, script: &Script, options: &WriteOptions) -> Result<PendingWrite> {
        self.check_call(script)?;
        self.start_write(script, &Attempt::new(self, options, false))
    }

    /// Fails if `script` cannot be a whole call, because it needs an earlier or a later one.
    pub(super) fn check_call(&self, script: &Script) -> Result<()> {
        check_transaction_control(script)?;
        self.settings.check_counters(script)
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
}
