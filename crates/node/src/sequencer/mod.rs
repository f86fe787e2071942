//! Drives the [`lazypage_sequencer`] of a volume, which exists on the leader while it is written.
//!
//! A sequencer has a thread only during a backlog. The request that queues a write runs the next one,
//! and a task runs those that remain. Short work runs in the [`Turn`] at once. For anything that waits, the turn is
//! handed to the request. After any rejected entry the sequencer is replaced, with its pending pages.

mod recording_locks;
mod registry;
mod row_check;
mod row_comparison;
mod row_lookup;
mod turn;

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use lazypage_core::{Error, Lsn, Result, TransactionId, error};
use lazypage_executor::RunOptions;
use lazypage_sequencer::{
    Disposition, Head, Notification, ReservationRequest, Step, Submission, Time,
};
use lazypage_shard::{Pending, Shard};
use lazypage_transport::batch::{spawn_task, yield_if_overdue};
use parking_lot::Mutex;
use tokio::sync::oneshot;

pub use self::{
    recording_locks::{RecordingGuard, RecordingLocks},
    registry::Sequencers,
    row_check::{RowCheck, TokenBasis, UncheckedRun, Verdict, WriteView, find_token_conflict},
    turn::{Action, Decision, PreparedPages, ScriptRun, Turn, TurnResult},
};
use crate::{
    blocking::ThreadPermit, clock::Clock, cpu_time::charge_section, sandbox::InlineRunner,
};

/// How long a write waits for a predecessor that has not arrived.
const DECISION_TIMEOUT: Duration = Duration::from_secs(5);
/// How many such periods it waits for one that has arrived. The bound ends a cycle of waits.
const MAX_DECISION_PERIOD_COUNT: usize = 12;
/// The task that runs queued writes yields its thread after this long.
const TIME_SLICE: Duration = Duration::from_millis(2);
/// A thread that runs queued writes reports its CPU time after this long.
const THREAD_TIME_SLICE: Duration = Duration::from_millis(100);

struct Job {
    action: Action,
    reply: oneshot::Sender<Result<TurnResult>>,
}

struct Waiter(oneshot::Sender<Notification>);

impl lazypage_sequencer::Waiter for Waiter {
    fn is_waiting(&self) -> bool {
        !self.0.is_closed()
    }
}

type Machine = lazypage_sequencer::Sequencer<Job, Waiter>;

/// Orders the writes of one volume.
pub struct Sequencer {
    shard: Shard,
    term: u64,
    started_at: Instant,
    /// Dates each write when it is decided.
    clock: Clock,
    machine: Mutex<Machine>,
    /// Holds the pending pages. During a turn, only its owner waits for this lock.
    runner: Mutex<InlineRunner>,
    /// Whether the volume is written so often that `runner` keeps its connection between writes.
    is_hot: AtomicBool,
    /// The results of the pending entries after the one that [`report_results`] waits for, in order.
    /// Absent while that task does not run. The machine bounds their number.
    proposals: Mutex<Option<VecDeque<Pending<()>>>>,
    /// When a timer will next run the machine.
    timer: Mutex<Option<Time>>,
    pub recording_locks: RecordingLocks,
}

/// The writes of one request, which count as arrived until this is dropped.
pub struct ArrivalGuard<'a> {
    sequencer: &'a Sequencer,
    ids: Vec<TransactionId>,
}

impl Drop for ArrivalGuard<'_> {
    fn drop(&mut self) {
        let mut machine = self.sequencer.machine.lock();
        self.ids.iter().for_each(|id| machine.remove_arrival(*id));
    }
}

impl Sequencer {
    /// `runner` may have any applied snapshot of the volume.
    fn start(
        shard: &Shard,
        term: u64,
        clock: Clock,
        machine: Machine,
        runner: InlineRunner,
    ) -> Arc<Self> {
        Arc::new(Self {
            shard: shard.clone(),
            term,
            started_at: Instant::now(),
            clock,
            machine: Mutex::new(machine),
            runner: Mutex::new(runner),
            is_hot: AtomicBool::new(false),
            proposals: Mutex::new(None),
            timer: Mutex::new(None),
            recording_locks: RecordingLocks::default(),
        })
    }

    /// Queues a write and waits for its turn. If the future is dropped first, it is not run.
    pub async fn submit_write(
        self: &Arc<Self>,
        submission: Submission,
        action: Action,
    ) -> Result<TurnResult> {
        yield_if_overdue().await;
        let (reply, turn_result) = oneshot::channel();
        self.update_machine(|machine, now| {
            machine.push_write(submission, Job { action, reply }, now)
        })?;
        if self.run_writes(Duration::ZERO) {
            self.start_task();
        }
        turn_result.await.map_err(|_| error!(Unavailable, "the volume's sequencer has stopped"))?
    }

    /// Waits for the reservation, and returns how long it is held.
    pub async fn acquire_reservation(
        self: &Arc<Self>,
        request: ReservationRequest,
    ) -> Result<Duration> {
        let (sender, grant) = oneshot::channel();
        self.update_machine(|machine, now| {
            machine.request_reservation(request, Waiter(sender), now)
        })?;
        self.start_task();
        match grant.await {
            Ok(Notification::Granted(duration)) => Ok(duration),
            Ok(Notification::Failed(error)) => Err(error),
            _ => Err(error!(Unavailable, "a newer request took over the ticket")),
        }
    }

    /// Returns whether a ticket holds the reservation.
    pub fn is_reserved(&self) -> bool {
        self.machine.lock().is_reserved()
    }

    /// Fails every write and waiter, now and in future.
    fn handle_failure(self: &Arc<Self>, error: Error) {
        self.update_machine(|machine, _| machine.handle_failure(error));
        self.start_task();
    }

    /// Fails the sequencer if its term has ended.
    fn check_term(self: &Arc<Self>) {
        let status = self.shard.get_status();
        // A leader that hands over still applies its pending entries, or learns that they failed.
        let has_stepped_down =
            !status.is_serving && self.get_applied_count() == Some(self.get_head().outcome_count);
        if status.term != self.term || has_stepped_down {
            self.handle_failure(error!(
                Unavailable,
                "this node no longer leads the volume's shard"
            ));
        }
    }

    /// Gives up a ticket, whether it is queued or holds the reservation.
    pub fn release_reservation(self: &Arc<Self>, ticket: u64) {
        self.update_machine(|machine, now| machine.release_ticket(ticket, now));
        self.start_task();
    }

    /// Counts the writes `ids` as arrived, so that their successors wait longer for them.
    pub fn register_arrivals(&self, ids: Vec<TransactionId>) -> ArrivalGuard<'_> {
        let mut machine = self.machine.lock();
        ids.iter().for_each(|id| machine.add_arrival(*id));
        ArrivalGuard { sequencer: self, ids }
    }

    /// Returns the disposition of the write, if this sequencer decided it recently. The answer may
    /// be used only for a write that is submitted to this sequencer, and so chained on it.
    pub fn find_decision(&self, id: TransactionId) -> Option<Disposition> {
        self.machine.lock().find_decision(id)
    }

    /// Waits until [`Self::find_decision`] has an answer, or returns `None` after a timeout, or
    /// at once if too many writes wait.
    pub async fn wait_for_decision(&self, id: TransactionId) -> Option<Disposition> {
        let (sender, mut decision) = oneshot::channel();
        self.update_machine(|machine, _| machine.watch_decision(id, Waiter(sender)));
        for _ in 0..MAX_DECISION_PERIOD_COUNT {
            match tokio::time::timeout(DECISION_TIMEOUT, &mut decision).await {
                Ok(Ok(Notification::Decided(disposition))) => return Some(disposition),
                Err(_) if self.machine.lock().has_arrived(id) => {}
                _ => break,
            }
        }
        None
    }

    /// Returns whether a running request carries the write `id`.
    pub fn has_arrived(&self, id: TransactionId) -> bool {
        self.machine.lock().has_arrived(id)
    }

    /// Returns the options of `run` on the head. They are also safe on any earlier snapshot.
    pub fn complete_options(&self, run: &ScriptRun) -> RunOptions {
        RunOptions { row_fates: run.row_check.create_fates(self), ..run.options.clone() }
    }

    /// Returns the head's LSN if the head is the snapshot `base_lsn` with exactly `ids` applied.
    pub fn match_head(&self, base_lsn: Lsn, ids: &[TransactionId]) -> Option<Lsn> {
        self.machine.lock().match_head(base_lsn, ids.iter().copied())
    }

    /// Returns the head after all decided writes, pending ones included.
    pub fn get_head(&self) -> Head {
        self.machine.lock().get_head()
    }

    /// Returns the number of the volume's applied writes, unless the sequencer has failed.
    pub fn get_applied_count(&self) -> Option<u64> {
        self.machine.lock().get_applied_count().ok()
    }

    /// Waits until the volume's first `outcome_count` writes, which are decided, are applied.
    pub fn wait_until_applied(
        &self,
        outcome_count: u64,
    ) -> impl Future<Output = Result<()>> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.update_machine(|machine, _| machine.watch_applied(outcome_count, Waiter(sender)));
        async {
            match receiver.await {
                Ok(Notification::Applied) => Ok(()),
                Ok(Notification::Failed(error)) => Err(error),
                _ => Err(error!(Unavailable, "the volume's sequencer has stopped")),
            }
        }
    }

    /// Sets whether the connection, with its page cache, is kept between writes.
    fn set_hot(&self, is_hot: bool) {
        self.is_hot.store(is_hot, Relaxed);
        // The owner of the turn releases the connection itself.
        if !is_hot && let Some(mut runner) = self.runner.try_lock() {
            runner.release_connection();
        }
    }

    /// Frees the pages of the applied commits, unless a turn reads them on top of an older snapshot.
    /// Call it after each of those commits and turns, since the volume may get no further write.
    fn release_applied_pages(&self) {
        // No turn starts while the machine is locked, and the next one opens the applied head.
        let machine = self.machine.lock();
        if !machine.has_turn()
            && let Ok(applied_count) = machine.get_applied_count()
        {
            self.runner.lock().lock_pages().overlay.prune_pages(applied_count);
        }
    }

    /// Queues the result of an entry for the machine. Only the owner of the turn calls this.
    fn watch_proposal(self: &Arc<Self>, result: Pending<()>) {
        let mut proposals = self.proposals.lock();
        if let Some(later_results) = &mut *proposals {
            return later_results.push_back(result);
        }
        *proposals = Some(VecDeque::new());
        drop(proposals);
        spawn_task(report_results(self.clone(), result));
    }

    /// Calls `update` with the machine and the time, and then answers the machine's waiters.
    fn update_machine<T>(&self, update: impl FnOnce(&mut Machine, Time) -> T) -> T {
        let mut machine = self.machine.lock();
        let result = update(&mut machine, self.started_at.elapsed());
        while let Some((Waiter(sender), notification)) = machine.poll_notification() {
            let _ = sender.send(notification);
        }
        result
    }

    /// Runs queued writes until `duration` has passed. Returns whether more may be ready.
    fn run_writes(self: &Arc<Self>, duration: Duration) -> bool {
        let started_at = Instant::now();
        loop {
            let (reply, turn_result) = match self.update_machine(Machine::take_step) {
                Step::Run(Job { action, reply }) => {
                    let turn = Turn::start(self.clone());
                    if reply.is_closed() {
                        turn.finish();
                        continue;
                    }
                    (reply, turn.run_action(action))
                }
                Step::LookUpAgain { job, outcome_count } => {
                    (job.reply, Ok(TurnResult::Superseded { outcome_count }))
                }
                Step::Fail(job, error) => (job.reply, Err(error)),
                Step::Idle(time) => {
                    time.into_iter().for_each(|time| self.start_timer(time));
                    self.release_applied_pages();
                    return false;
                }
            };
            let _ = reply.send(turn_result);
            if started_at.elapsed() >= duration && self.machine.lock().has_queued_writes() {
                return true;
            }
        }
    }

    /// Like [`Self::run_writes`], outside a request.
    fn run_charged_writes(self: &Arc<Self>, duration: Duration) -> bool {
        charge_section(&self.shard, || self.run_writes(duration))
    }

    /// Runs all writes that are ready, in a task. A backlog moves to a thread, where the serial path
    /// does not wait behind the volume's other requests.
    fn start_task(self: &Arc<Self>) {
        let sequencer = self.clone();
        tokio::spawn(async move {
            while sequencer.run_charged_writes(TIME_SLICE) {
                if let Some(permit) = ThreadPermit::try_acquire() {
                    return permit.run_thread(move || {
                        while sequencer.run_charged_writes(THREAD_TIME_SLICE) {}
                    });
                }
                tokio::task::yield_now().await;
            }
        });
    }

    fn start_timer(self: &Arc<Self>, time: Time) {
        let mut timer = self.timer.lock();
        if timer.is_some_and(|earlier| earlier <= time) {
            return;
        }
        *timer = Some(time);
        let sequencer = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep_until((sequencer.started_at + time).into()).await;
            *sequencer.timer.lock() = None;
            sequencer.start_task();
        });
    }
}

/// Passes the results of a sequencer's entries to its machine, until none is pending or one fails.
async fn report_results(sequencer: Arc<Sequencer>, mut result: Pending<()>) {
    loop {
        if let Err(error) = result.await {
            return sequencer.handle_failure(error);
        }
        sequencer.update_machine(|machine, _| machine.handle_applied());
        sequencer.release_applied_pages();
        let mut proposals = sequencer.proposals.lock();
        match proposals.as_mut().and_then(VecDeque::pop_front) {
            Some(next_result) => result = next_result,
            None => return *proposals = None,
        }
    }
}
