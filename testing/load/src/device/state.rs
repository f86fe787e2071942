//! The logic of a device's application: which step to issue, run, wait for or run again.
//!
//! Invariants:
//! - Transactions are started in issue order. A refused write is started again only when no later
//!   one is in flight.
//! - At most one call starts transactions or syncs, and at most one waits for an outcome.
//! - A write gets a new transaction id only after a final refusal.

mod replies;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use anyhow::Result;
use lazypage_client::{PendingWrite, TransactionId};
use rand::{Rng, SeedableRng};

use super::process::{Call, Method};
use crate::options::Mode;
use crate::random::RandomStream;
use crate::results::{DeviceLog, StepRecord, StepResult, WakeRecord};
use crate::transaction::DrawnTransaction;
use crate::workload::TransactionKind;

/// After this many conflicts, a `checked` write asks the library to retry it with a reservation.
const MAX_UNRESERVED_CONFLICT_COUNT: u32 = 2;
/// A device with this many violations stops.
const MAX_VIOLATION_COUNT: usize = 20;

/// Draws a transaction of a step.
type Draw<'a> = dyn Fn(&str, &mut RandomStream) -> Result<DrawnTransaction> + 'a;

/// Work for a thread.
pub enum Task {
    /// Opens the replica, for the first time or after a crash.
    Restart,
    Call(Call),
}

/// The part of the run that the device is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Load and drain.
    Measuring,
    /// Only writes that may have been applied are continued, and nothing is measured.
    Settling,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Connectivity {
    Asleep,
    /// The window has begun, and the steps that are issued offline are being queued.
    Queueing,
    Online,
}

/// A write in the outbox.
struct Submission {
    transaction_id: TransactionId,
    handle: Option<Arc<PendingWrite>>,
    /// False if it was in a call that failed, or if the device was restored from a backup.
    is_durable: bool,
}

/// An issued step that has not finished.
struct Operation {
    step_index: usize,
    transaction: Arc<DrawnTransaction>,
    is_part_of_wake: bool,
    /// Chosen by the application on a device that can crash, so that it can repeat the call.
    chosen_id: Option<TransactionId>,
    submission: Option<Submission>,
    /// An earlier attempt, which is not in `submission`, may have been applied.
    is_uncertain: bool,
    conflict_count: u32,
}

/// A wake that is not complete.
struct OpenWake {
    wake_index: usize,
    next_step_index: usize,
    /// Its own stream, so that its steps do not depend on when they are issued.
    random: RandomStream,
}

/// What a device has found, besides its log.
#[derive(Default)]
pub struct RunSummary {
    /// By transaction name, including the commits learned of while settling.
    pub commit_counts: BTreeMap<String, u64>,
    pub violations: Vec<String>,
}

/// The application's state. It survives the device's crashes, as an outside observer would.
pub struct DeviceState {
    pub log: DeviceLog,
    summary: RunSummary,
    mode: Mode,
    chooses_ids: bool,
    random: RandomStream,
    phase: Phase,
    connectivity: Connectivity,
    operations: VecDeque<Operation>,
    open_wakes: VecDeque<OpenWake>,
    /// The wakes below this index have had their sync.
    synced_wake_count: usize,
    needs_reset: bool,
    is_starting: bool,
    is_waiting: bool,
    last_error: Option<String>,
}

impl DeviceState {
    /// Creates the state of a device that is asleep.
    pub fn new(mode: Mode, chooses_ids: bool, random: RandomStream) -> Self {
        Self {
            log: DeviceLog::default(),
            summary: RunSummary::default(),
            mode,
            chooses_ids,
            random,
            phase: Phase::Measuring,
            connectivity: Connectivity::Asleep,
            operations: VecDeque::new(),
            open_wakes: VecDeque::new(),
            synced_wake_count: 0,
            needs_reset: false,
            is_starting: false,
            is_waiting: false,
            last_error: None,
        }
    }

    pub fn set_phase(&mut self, phase: Phase) {
        self.phase = phase;
    }

    pub fn add_violation(&mut self, message: String) {
        self.summary.violations.push(message);
    }

    pub fn is_online(&self) -> bool {
        self.connectivity == Connectivity::Online
    }

    pub fn is_idle(&self) -> bool {
        self.operations.is_empty() || self.has_stopped()
    }

    pub fn is_settled(&self) -> bool {
        let has_open_write =
            self.operations.iter().any(|it| it.submission.is_some() || it.is_uncertain);
        !self.is_starting && !self.is_waiting && (!has_open_write || self.has_stopped())
    }

    fn has_stopped(&self) -> bool {
        self.summary.violations.len() >= MAX_VIOLATION_COUNT
    }

    /// The link has come up. With `queues_first`, the network is used only after queueing.
    pub fn begin_window(&mut self, queues_first: bool) {
        self.connectivity =
            if queues_first { Connectivity::Queueing } else { Connectivity::Online };
    }

    pub fn end_window(&mut self) {
        self.connectivity = Connectivity::Asleep;
    }

    /// Records a wake, and issues its `queued` steps.
    pub fn begin_wake(&mut self, start_s: f64, end_s: f64, queued: &[String], draw: &Draw) {
        let wake_index = self.log.wakes.len();
        self.log.wakes.push(WakeRecord { start_s, end_s, ..WakeRecord::default() });
        let mut random = RandomStream::seed_from_u64(self.random.random());
        for step in queued {
            self.issue_step(draw(step, &mut random), wake_index, true, start_s);
        }
        self.open_wakes.push_back(OpenWake { wake_index, next_step_index: 0, random });
    }

    /// Issues a `while_awake` step.
    pub fn issue_arrival(&mut self, step: &str, time_s: f64, draw: &Draw) {
        let transaction = draw(step, &mut self.random);
        self.issue_step(transaction, self.log.wakes.len() - 1, false, time_s);
    }

    fn issue_step(
        &mut self,
        transaction: Result<DrawnTransaction>,
        wake_index: usize,
        is_part_of_wake: bool,
        issue_s: f64,
    ) {
        let transaction = match transaction {
            Ok(transaction) => Arc::new(transaction),
            Err(error) => return self.summary.violations.push(format!("{error:#}")),
        };
        let is_write = transaction.kind == TransactionKind::Write;
        self.operations.push_back(Operation {
            step_index: self.log.steps.len(),
            transaction,
            is_part_of_wake,
            chosen_id: self.chooses_ids.then(|| TransactionId(rand::random())),
            submission: None,
            is_uncertain: false,
            conflict_count: 0,
        });
        self.log.steps.push(StepRecord {
            wake_index,
            is_write,
            issue_s,
            result: StepResult::Pending,
        });
    }

    /// Issues the first `on_wake` step together with the wake's sync, if it is a read and nothing
    /// else is pending.
    pub fn issue_first_read(&mut self, time_s: f64, on_wake: &[String], draw: &Draw) {
        if self.phase == Phase::Measuring
            && self.is_online()
            && self.operations.is_empty()
            && let (Some(wake), Some(step)) = (self.open_wakes.front_mut(), on_wake.first())
            && wake.wake_index >= self.synced_wake_count
            && wake.next_step_index == 0
        {
            let mut random = wake.random.clone();
            let transaction = draw(step, &mut random);
            if transaction.as_ref().is_ok_and(|it| it.kind == TransactionKind::Read) {
                (wake.next_step_index, wake.random) = (1, random);
                let wake_index = wake.wake_index;
                self.issue_step(transaction, wake_index, true, time_s);
            }
        }
    }

    /// Issues the next `on_wake` step if the previous one has finished, and completes wakes.
    pub fn advance_wakes(&mut self, time_s: f64, on_wake: &[String], may_issue: bool, draw: &Draw) {
        while self.phase == Phase::Measuring
            && let Some(wake) = self.open_wakes.front_mut()
            && wake.wake_index < self.synced_wake_count
        {
            let wake_index = wake.wake_index;
            let is_unfinished = |operation: &Operation| {
                operation.is_part_of_wake
                    && self.log.steps[operation.step_index].wake_index == wake_index
            };
            if self.operations.iter().any(is_unfinished) {
                return;
            }
            match on_wake.get(wake.next_step_index) {
                None => {
                    self.log.wakes[wake_index].complete_s = Some(time_s);
                    self.open_wakes.pop_front();
                }
                Some(step) if may_issue && self.connectivity == Connectivity::Online => {
                    wake.next_step_index += 1;
                    let transaction = draw(step, &mut wake.random);
                    self.issue_step(transaction, wake_index, true, time_s);
                }
                Some(_) => return,
            }
        }
    }

    /// Returns the tasks that can start now. Each must be reported when it has finished.
    pub fn take_tasks(&mut self, needs_restart: bool) -> Vec<Task> {
        if self.connectivity == Connectivity::Asleep || self.has_stopped() {
            return Vec::new();
        }
        if needs_restart {
            let may_restart = !self.is_starting && !self.is_waiting;
            self.is_starting |= may_restart;
            return may_restart.then_some(Task::Restart).into_iter().collect();
        }
        let start_call = if self.is_starting { None } else { self.choose_start_call() };
        self.is_starting |= start_call.is_some();
        let wait_call = if self.is_waiting { None } else { self.choose_wait_call() };
        self.is_waiting |= wait_call.is_some();
        start_call.into_iter().chain(wait_call).map(Task::Call).collect()
    }

    fn choose_start_call(&mut self) -> Option<Call> {
        if self.connectivity == Connectivity::Queueing {
            if let Some(call) = self.choose_run_call() {
                return Some(call);
            }
            self.connectivity = Connectivity::Online;
        }
        let wake_count = self.log.wakes.len();
        if self.needs_reset
            || (self.synced_wake_count < wake_count && self.phase == Phase::Measuring)
        {
            let first = self.operations.front().map(|it| (it.step_index, it.transaction.clone()));
            let read = first.filter(|(_, it)| it.kind == TransactionKind::Read);
            return Some(Call::Sync { wake_count, read });
        }
        self.choose_run_call()
    }

    fn choose_run_call(&self) -> Option<Call> {
        let position = self.operations.iter().position(|it| it.submission.is_none())?;
        let operation = &self.operations[position];
        let mut later_operations = self.operations.iter().skip(position);
        if later_operations.clone().any(|it| it.submission.is_some())
            || (self.phase == Phase::Settling && !later_operations.any(|it| it.is_uncertain))
        {
            return None;
        }
        let needs_retry =
            self.mode == Mode::Strict || operation.conflict_count >= MAX_UNRESERVED_CONFLICT_COUNT;
        let method = match self.connectivity {
            // Only the cluster knows whether it has been applied.
            Connectivity::Queueing if operation.is_uncertain => return None,
            Connectivity::Queueing => Method::Queue,
            _ if needs_retry && position > 0 => return None,
            _ if needs_retry => Method::Retry,
            _ => Method::Submit,
        };
        let Operation { step_index, chosen_id: transaction_id, .. } = *operation;
        Some(Call::Run {
            step_index,
            transaction: operation.transaction.clone(),
            method,
            transaction_id,
        })
    }

    fn choose_wait_call(&self) -> Option<Call> {
        let mut operations = self.operations.iter().filter(|_| self.is_online());
        operations.find_map(|Operation { step_index, submission, .. }| {
            let Submission { transaction_id, handle, .. } = submission.as_ref()?;
            let (step_index, transaction_id) = (*step_index, *transaction_id);
            Some(Call::Wait { step_index, transaction_id, handle: handle.clone() })
        })
    }

    /// `result` says whether the device was restored from a backup.
    pub fn finish_restart(&mut self, result: Result<bool>) {
        self.is_starting = false;
        let was_restored = result.unwrap_or_else(|error| {
            self.summary.violations.push(format!("cannot open the replica: {error:#}"));
            true
        });
        for submission in self.operations.iter_mut().filter_map(|it| it.submission.as_mut()) {
            submission.handle = None;
            submission.is_durable &= !was_restored;
        }
    }

    /// Completes the log. `is_write_only` tells which steps of `on_wake` are certain to write.
    pub fn summarize_run(
        &mut self,
        on_wake: &[String],
        is_write_only: impl Fn(&str) -> bool,
    ) -> RunSummary {
        for wake in &self.open_wakes {
            let (record, steps) =
                (&mut self.log.wakes[wake.wake_index], &on_wake[wake.next_step_index..]);
            record.unissued_step_count = steps.len();
            record.has_unissued_write = steps.iter().any(|step| is_write_only(step));
        }
        if !self.is_settled() {
            let Self { is_starting, is_waiting, last_error, .. } = self;
            let first = self.operations.front().map(|it| {
                (&it.transaction.name, it.submission.as_ref().map(|it| it.transaction_id))
            });
            self.summary.violations.push(format!(
                "no progress long after the drain: is_starting = {is_starting}, is_waiting = \
                 {is_waiting}, first operation {first:?}, last error {last_error:?}"
            ));
        }
        std::mem::take(&mut self.summary)
    }
}
