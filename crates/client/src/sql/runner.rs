//! Runs an application's transaction again on a newer snapshot, after another commit has come first.
//!
//! Invariants:
//! - An attempt follows only one that is known not to be applied. A queued write never runs again.
//! - A conflict of the read token `based_on` on a current snapshot is final, since only the user can
//!   repeat those reads.
//! - `Blocked` is final: `body` may have captured a rowid of the write that has failed.
//! - The attempts have the ids that `retry_write` would choose. So if a copy of the replica retries a
//!   refused attempt, only one of the two commits.

use std::{sync::Arc, time::Duration};

use lazypage_core::{
    Access, Error, ErrorKind, Result, TransactionId, bail,
    locks::Mutex,
    script::{ConflictKind, Script},
};
use lazypage_replica::{WriteMode, derive_retry_id};

use super::transaction::check_interactive_options;
use crate::{
    Replica, WriteOptions, WriteResult, WriteTransaction,
    engine::{RenewedReservation, Ticket},
};

/// A transaction that fails this often is slower than its reservation, or can never commit.
const MAX_ATTEMPT_COUNT: u32 = 10;
/// A `checked` transaction reserves after this many attempts. A reservation prevents starvation, but
/// delays the writers of all rows (journal/decisions/transaction-reruns.md).
const MAX_UNRESERVED_ATTEMPT_COUNT: u32 = 3;
/// How long the first attempt of a preemptible transaction may delay other writes of its replica.
const MIN_PREEMPTION_DELAY: Duration = Duration::from_secs(1);

/// What the [`WriteTransaction`] of one attempt shares with its runner.
pub(super) struct AttemptRecord {
    pub transaction_id: TransactionId,
    /// The number of its reservation, until its write is submitted with it.
    pub ticket_number: Option<u64>,
    /// Its statements, whose pages the sync before the next attempt fetches.
    pub prefetch_scripts: Vec<Script>,
    /// The serialization failure that has ended it.
    pub error: Option<Error>,
    /// Whether it is the first, which is checked against the application's last read.
    pub is_first: bool,
    /// Whether that check has refused it offline, where the body runs only once.
    pub is_final: bool,
}

impl AttemptRecord {
    /// Keeps the first serialization failure, since it rolls back and so makes later calls fail too.
    pub fn add_error(record: &Option<Arc<Mutex<Self>>>, error: &Error) {
        if let Some(record) = record.as_ref().filter(|_| is_serialization_failure(error)) {
            record.lock().error.get_or_insert_with(|| error.clone());
        }
    }

    pub fn take_ticket(&mut self) -> Option<Ticket> {
        self.ticket_number.take().map(|number| Ticket { number, reserve: None })
    }
}

/// The attempts of one transaction. It is for a binding that cannot pass a closure to
/// [`Replica::run_transaction`], whose source shows the order of the calls.
pub struct TransactionRunner {
    replica: Replica,
    options: WriteOptions,
    is_remote: bool,
    /// Whether each attempt runs under a reservation.
    is_reserving: bool,
    /// The reservation of the current attempt, if it is renewed.
    reservation: Option<RenewedReservation>,
    /// Whether the replica was offline when the transaction began.
    is_queuing: bool,
    attempt_count: u32,
    /// When the latest attempt began, after its waits.
    start_time: Duration,
    record: Arc<Mutex<AttemptRecord>>,
}

/// Returns whether `error` says that nothing was applied, and that a newer snapshot can help.
fn is_serialization_failure(error: &Error) -> bool {
    use ConflictKind::*;
    let is_own_conflict = matches!(
        error.conflict.as_ref().map(|conflict| conflict.kind),
        Some(ResultChanged | RowsChanged | ConstraintChanged | RowidTaken | ParentReplaced)
    );
    match error.kind {
        _ if error.is_queued => false,
        ErrorKind::StaleSnapshot | ErrorKind::SnapshotExpired => true,
        ErrorKind::Conflict => is_own_conflict,
        _ => false,
    }
}

impl Replica {
    /// Runs `body` in a write transaction, and commits it. If another commit has come first, it syncs
    /// and runs `body` again, up to 10 times in all. So `body` should have no other effects.
    ///
    /// An error of `body` rolls the transaction back. A conflict of `options.based_on` is returned.
    /// Offline, `body` runs once, its write is queued, and a later conflict stays in the outbox.
    pub fn run_transaction<T, E: From<Error>>(
        &self,
        options: &WriteOptions,
        mut body: impl FnMut(&mut WriteTransaction) -> Result<T, E>,
    ) -> Result<(T, WriteResult), E> {
        let mut runner = TransactionRunner::new(self, options)?;
        loop {
            let mut transaction = runner.begin_attempt()?;
            let result = match body(&mut transaction) {
                Ok(value) => transaction.commit().map(|result| (value, result)).map_err(E::from),
                Err(error) => {
                    drop(transaction);
                    Err(error)
                }
            };
            let may_run_again = runner.finish_attempt();
            match result {
                Ok((value, result)) => return Ok((value, runner.count_attempts(result))),
                Err(error) if !may_run_again => return Err(error),
                Err(_) => {}
            }
        }
    }
}

impl WriteTransaction {
    /// Returns whether it is an attempt of a [`TransactionRunner`].
    pub(crate) fn is_runner_attempt(&self) -> bool {
        self.record.is_some()
    }
}

impl TransactionRunner {
    /// Creates the runner of one transaction in `strict` or `checked` mode.
    pub fn new(replica: &Replica, options: &WriteOptions) -> Result<Self> {
        if options.reserve {
            bail!(InvalidArgument, "a transaction that runs again takes its own reservations");
        }
        if options.transaction_id.is_some() {
            bail!(
                InvalidArgument,
                "`transaction_id` cannot identify a transaction whose statements differ between attempts"
            );
        }
        let record = AttemptRecord {
            transaction_id: replica.engine.create_reference(options).id,
            ticket_number: None,
            prefetch_scripts: Vec::new(),
            error: None,
            is_first: true,
            is_final: false,
        };
        Ok(Self {
            replica: replica.clone(),
            options: WriteOptions { retry: false, ..options.clone() },
            is_remote: false,
            is_reserving: false,
            reservation: None,
            is_queuing: replica.engine.lock().is_offline,
            attempt_count: 0,
            start_time: Duration::ZERO,
            record: Arc::new(Mutex::new(record)),
        })
    }

    /// Like [`Self::new`], for an application that may stop while the replica keeps running, such as a
    /// browser tab. Another write of the replica preempts a slow attempt, and the ids count as supplied.
    ///
    /// With `options.reserve`, each online attempt syncs under a reservation, as a migration needs. That
    /// is renewed if the token has `admin` access.
    pub fn new_remote(replica: &Replica, options: &WriteOptions) -> Result<Self> {
        let runner = Self::new(replica, &WriteOptions { reserve: false, ..options.clone() })?;
        Ok(Self { is_remote: true, is_reserving: options.reserve && !runner.is_queuing, ..runner })
    }

    /// States whether the attempt waits for the application. After 3 s of that, a renewed reservation ends.
    pub fn set_idle(&self, is_idle: bool) {
        self.reservation.iter().for_each(|reservation| reservation.set_idle(is_idle));
    }

    /// Returns the id of the write of the current attempt.
    pub fn get_transaction_id(&self) -> TransactionId {
        self.record.lock().transaction_id
    }

    /// Begins the next attempt. All but the first wait for a newer snapshot. An error is final.
    pub fn begin_attempt(&mut self) -> Result<WriteTransaction> {
        loop {
            let error = match self.try_begin_attempt() {
                Ok(transaction) => return Ok(transaction),
                Err(error) => error,
            };
            self.record_failure(&error);
            // The read token may come from a replica with a newer snapshot, so only a sync decides.
            let conflict_kind = error.conflict.as_ref().map(|conflict| conflict.kind);
            let may_be_behind = conflict_kind == Some(ConflictKind::ReadTokenChanged)
                && self.attempt_count == 1
                && !self.is_queuing;
            if !self.finish_attempt() && !may_be_behind {
                return Err(error);
            }
        }
    }

    fn try_begin_attempt(&mut self) -> Result<WriteTransaction> {
        let (engine, earlier_count) = (&self.replica.engine, self.attempt_count);
        self.attempt_count += 1;
        let mut options = self.options.clone();
        options.transaction_id = self.is_remote.then(|| self.get_transaction_id());
        check_interactive_options(&options)?;
        self.record.lock().is_first = earlier_count == 0;
        let scripts = self.record.lock().prefetch_scripts.clone();
        // After a preemption, an offline transaction runs again at once, and is then queued.
        let needs_sync = earlier_count > 0 && !(self.is_queuing && engine.lock().is_offline);
        let needs_reservation = match options.mode.unwrap_or(self.replica.get_default_write_mode())
        {
            _ if self.is_reserving => true,
            WriteMode::Strict => needs_sync || engine.is_contended(),
            _ => needs_sync && earlier_count >= MAX_UNRESERVED_ATTEMPT_COUNT,
        };
        if needs_sync && !needs_reservation {
            self.wait_for_backoff(earlier_count);
            self.replica.sync_before_write(&scripts)?;
        }
        // Under the reservation, an earlier write of another thread would wait, and delay this one.
        let writer = engine.acquire_writer_for_attempt()?;
        if needs_reservation {
            let is_renewed = self.is_reserving && engine.client.get_access() == Some(Access::Admin);
            let number = match is_renewed {
                true => {
                    self.reservation.insert(engine.start_renewed_reservation()?).get_ticket().number
                }
                false => engine.acquire_reservation(&scripts)?,
            };
            self.record.lock().ticket_number = Some(number);
        }
        self.start_time = engine.get_time();
        let mut transaction = self.replica.begin_write_with_guard(writer, &options, None)?;
        transaction.record = Some(self.record.clone());
        if self.is_remote {
            let delay = if self.is_reserving {
                Duration::MAX
            } else {
                MIN_PREEMPTION_DELAY * (1 << earlier_count)
            };
            transaction.writer.allow_preemption(delay.min(engine.client.timeout / 2));
        }
        self.set_idle(true);
        Ok(transaction)
    }

    /// Waits for a random time that is proportional to the duration of the failed attempt, so that the
    /// writers of one row take turns on a link of any latency. The first failure has no delay, since
    /// an old snapshot is its usual cause.
    fn wait_for_backoff(&self, failure_count: u32) {
        let engine = &self.replica.engine;
        let (now, timeout) = (engine.get_time(), engine.client.timeout);
        let factor = (1 << failure_count) - 2;
        let max_delay = ((now - self.start_time) * factor).min(timeout / 8);
        let delay = max_delay * (engine.client.generate_random_number() % 1024) as u32 / 1024;
        engine.wait_until(now + delay, |shared, _| shared.is_offline.then_some(()));
    }

    /// Notes the error of a write that [`WriteTransaction::submit`] has started.
    pub fn record_failure(&self, error: &Error) {
        AttemptRecord::add_error(&Some(self.record.clone()), error);
    }

    /// Follows the commit or rollback of each attempt. Returns whether the attempt has failed in a way
    /// that permits another one.
    pub fn finish_attempt(&mut self) -> bool {
        let mut record = self.record.lock();
        let (error, unused_ticket_number) = (record.error.take(), record.ticket_number.take());
        // The servers record each refusal under its id, except for `StaleSnapshot`.
        if let Some(Error { kind, transaction_id: Some(id), .. }) = error {
            let is_recorded = kind != ErrorKind::StaleSnapshot;
            record.transaction_id = if is_recorded { derive_retry_id(id) } else { id };
        }
        let may_run_again = error.is_some() && !record.is_final;
        drop(record);
        // Dropping a renewed reservation releases it.
        if let (None, Some(number)) = (self.reservation.take(), unused_ticket_number) {
            self.replica.engine.release_reservation(number);
        }
        may_run_again && self.attempt_count < MAX_ATTEMPT_COUNT
    }

    /// Returns `result` with the number of attempts so far.
    pub(crate) fn count_attempts(&self, result: WriteResult) -> WriteResult {
        WriteResult { attempt_count: self.attempt_count, ..result }
    }
}
