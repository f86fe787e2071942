//! The per-volume sequencer, which exists on the leader while the volume is being written.
//!
//! Requests queue their writes in the [`schedule`]. One blocking thread at a time takes them to the
//! [`engine`], whose decisions the [`pipeline`] proposes in order. A sequencer belongs to one term
//! and one chain of decisions: after any rejected entry it is replaced, with its overlay.

mod arrivals;
mod engine;
mod overlay;
mod pipeline;
mod recent;
mod registry;
mod schedule;

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::{Duration, Instant},
};

pub use engine::{Action, PreparedPages, Verdict, WriteIdentity};
use futures::FutureExt;
use lazypage_core::{Error, Outcome, Result, TransactionId, error};
use lazypage_shard::{Shard, VolumeHead};
use parking_lot::Mutex;
pub use registry::Sequencers;
pub use schedule::{ReservationRequest, TicketUse};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use self::{
    arrivals::Arrivals,
    engine::Engine,
    overlay::Overlay,
    pipeline::Pipeline,
    recent::RecentDecisions,
    schedule::{Schedule, Step},
};

/// Writes of one volume that are queued or pending.
const MAX_ADMITTED_WRITES: usize = 4096;
/// How long a write waits for a predecessor that has not arrived.
const DECISION_TIMEOUT: Duration = Duration::from_secs(5);
/// How many such periods it waits for one that has arrived. The bound ends a cycle of waits.
const MAX_DECISION_PERIOD_COUNT: usize = 12;

/// A write for the serial path.
pub struct Submission {
    pub identity: WriteIdentity,
    /// The number of applied writes among which the transaction id was not found.
    pub searched_count: u64,
    pub ticket: Option<TicketUse>,
    pub action: Action,
}

struct Job {
    submission: Submission,
    permit: OwnedSemaphorePermit,
    reply: oneshot::Sender<Result<Verdict>>,
}

struct State {
    schedule: Schedule<Job>,
    recent: RecentDecisions,
    /// Absent while a thread is running it.
    engine: Option<Box<Engine>>,
    /// When a timer will check whether the reservation has expired.
    timer: Option<Instant>,
}

/// Orders the writes of one volume.
pub struct Sequencer {
    pub arrivals: Arrivals,
    term: u64,
    pipeline: Pipeline,
    overlay: Arc<Mutex<Overlay>>,
    state: Mutex<State>,
    permits: Arc<Semaphore>,
}

impl Sequencer {
    fn start(shard: &Shard, term: u64, head: VolumeHead) -> Self {
        let pipeline = Pipeline::start(head.outcome_count);
        let engine = Engine::new(shard.clone(), term, head, pipeline.clone());
        let overlay = engine.get_overlay();
        let state = State {
            schedule: Schedule::default(),
            recent: RecentDecisions::new(head.outcome_count),
            engine: Some(Box::new(engine)),
            timer: None,
        };
        let permits = Arc::new(Semaphore::new(MAX_ADMITTED_WRITES));
        Self {
            arrivals: Arrivals::default(),
            term,
            pipeline,
            overlay,
            state: Mutex::new(state),
            permits,
        }
    }

    /// Queues a write and waits for its turn. If the future is dropped first, it is not run.
    pub async fn submit_write(self: &Arc<Self>, submission: Submission) -> Result<Verdict> {
        let permit = self.permits.clone().try_acquire_owned().map_err(|_| {
            let message = format!("{MAX_ADMITTED_WRITES} writes already wait for this volume");
            Error::overloaded(message, Duration::from_millis(250))
        })?;
        let (reply, verdict) = oneshot::channel();
        self.update_schedule(|schedule| {
            schedule.push_job(submission.ticket, Job { submission, permit, reply });
        });
        verdict.await.map_err(|_| error!(Unavailable, "the volume's sequencer has stopped"))?
    }

    /// Waits for the reservation, and returns how long it is held.
    pub async fn acquire_reservation(
        self: &Arc<Self>,
        request: ReservationRequest,
    ) -> Result<Duration> {
        let grant =
            self.update_schedule(|schedule| schedule.request_reservation(request, Instant::now()))?;
        grant.await.map_err(|_| error!(Unavailable, "a newer request took over the ticket"))
    }

    /// Gives up a ticket, whether it is queued or holds the reservation.
    pub fn release_reservation(self: &Arc<Self>, ticket: u64) {
        self.update_schedule(|schedule| schedule.release_ticket(ticket));
    }

    /// Returns whether the write succeeded, if this sequencer decided it recently. The answer may
    /// be used only for a write that is submitted to this sequencer, and so chained on it.
    pub fn find_decision(&self, id: TransactionId) -> Option<bool> {
        self.state.lock().recent.find_decision(id)
    }

    /// Returns the number of the volume's writes that are decided, pending ones included.
    pub fn get_outcome_count(&self) -> u64 {
        self.state.lock().recent.get_outcome_count()
    }

    /// Waits until [`Self::find_decision`] has an answer, or returns `None` after a timeout, or
    /// at once if too many writes wait.
    pub async fn wait_for_decision(&self, id: TransactionId) -> Option<bool> {
        let mut decision = self.state.lock().recent.watch_decision(id)?;
        for _ in 0..MAX_DECISION_PERIOD_COUNT {
            match tokio::time::timeout(DECISION_TIMEOUT, &mut decision).await {
                Ok(is_success) => return is_success.ok(),
                Err(_) if self.arrivals.contains_write(id) => {}
                Err(_) => break,
            }
        }
        None
    }

    /// Returns the number of the volume's applied writes, unless the sequencer has failed.
    pub fn get_applied_count(&self) -> Option<u64> {
        self.pipeline.get_applied_count().ok()
    }

    /// Waits until the volume's first `outcome_count` writes are applied.
    pub async fn wait_until_applied(&self, outcome_count: u64) -> Result<()> {
        self.pipeline.wait_until_applied(outcome_count).await
    }

    /// Changes the schedule, then starts the worker if it is idle and has a write to run.
    fn update_schedule<T>(self: &Arc<Self>, update: impl FnOnce(&mut Schedule<Job>) -> T) -> T {
        let mut state = self.state.lock();
        let result = update(&mut state.schedule);
        if let Some(engine) = state.engine.take()
            && let Some((engine, job)) = self.take_job(&mut state, engine)
        {
            drop(state);
            let sequencer = self.clone();
            crate::blocking::spawn_sequencer_worker(move || sequencer.run_worker(engine, job));
        }
        result
    }

    /// Returns the next job, or puts the engine back.
    fn take_job(
        self: &Arc<Self>,
        state: &mut State,
        engine: Box<Engine>,
    ) -> Option<(Box<Engine>, Job)> {
        match state.schedule.take_step(Instant::now()) {
            Step::Run(job) => return Some((engine, job)),
            Step::Idle(Some(deadline)) if state.timer.is_none_or(|timer| deadline < timer) => {
                state.timer = Some(deadline);
                let sequencer = self.clone();
                tokio::spawn(async move {
                    tokio::time::sleep_until(deadline.into()).await;
                    sequencer.state.lock().timer = None;
                    sequencer.update_schedule(|_| ());
                });
            }
            Step::Idle(_) => {}
        }
        state.engine = Some(engine);
        None
    }

    fn run_worker(self: Arc<Self>, engine: Box<Engine>, job: Job) {
        let mut next = Some((engine, job));
        while let Some((mut engine, job)) = next {
            if catch_unwind(AssertUnwindSafe(|| self.run_job(&mut engine, job))).is_err() {
                // The engine's state is unknown. Restarting the node costs time, never an answer.
                std::process::abort();
            }
            if !self.state.lock().schedule.has_jobs() {
                engine.release_connection();
            }
            next = self.take_job(&mut self.state.lock(), engine);
        }
    }

    fn run_job(&self, engine: &mut Engine, Job { submission, permit, reply }: Job) {
        if reply.is_closed() {
            return;
        }
        let Submission { identity, searched_count, action, .. } = submission;
        let id = identity.transaction_id;
        let is_new = self.state.lock().recent.is_new(id, searched_count);
        let mut verdict = if is_new {
            engine.decide_write(identity, action)
        } else {
            Ok(Verdict::Superseded { outcome_count: engine.get_outcome_count() })
        };
        if let Ok(Verdict::Decided { outcome, applied }) = verdict {
            self.state.lock().recent.push_decision(id, !matches!(outcome, Outcome::Refused(_)));
            let applied = applied.inspect(move |_| drop(permit)).boxed();
            verdict = Ok(Verdict::Decided { outcome, applied });
        }
        let _ = reply.send(verdict);
    }
}
