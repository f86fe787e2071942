//! Admission control: a bounded number of requests run, and a bounded number wait.
//!
//! A free permit goes to a wake that is under way before a new one, and within each class to the
//! waiting volumes in turn. No volume holds more than 3/4 of the permits. While the CPU is
//! saturated, there are fewer permits, and new connections are limited. A request that waits for
//! the log or for another request holds no permit.

use std::{
    collections::{HashMap, VecDeque},
    sync::{Arc, Weak},
    time::Duration,
};

use lazypage_core::{
    Error, Result,
    page::compute_checksum,
    wire::{Operation, Request},
};
use parking_lot::Mutex;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

use self::limit::{Limits, Observation, SAMPLE_COUNT, SAMPLE_INTERVAL};
pub use self::slot::PermitSlot;

mod limit;
mod slot;

/// How long a request waits before it is refused: one under way, and the first of a connection.
const WAIT_TIMEOUTS: [Duration; 2] = [Duration::from_secs(3), Duration::from_millis(500)];
/// Waiting requests of one class, as a multiple of the highest permit count.
const WAITERS_PER_PERMIT: usize = 8;
/// The range of `retry_after`, in milliseconds, which spreads the retries.
const RETRY_AFTER_MS: std::ops::Range<u64> = 300..1500;

/// The hash of a volume's name.
type VolumeKey = u64;

/// The waiting requests of one class.
#[derive(Default)]
struct WaitQueue {
    waiters: HashMap<VolumeKey, VecDeque<oneshot::Sender<Permit>>>,
    /// The keys of `waiters`, in the order of their turns.
    turns: VecDeque<VolumeKey>,
    waiter_count: usize,
}

struct State {
    limits: Limits,
    active_counts: HashMap<VolumeKey, usize>,
    active_count: usize,
    queues: [WaitQueue; 2],
}

/// The permits of one node.
pub struct Admission {
    max_waiter_count: usize,
    state: Mutex<State>,
    /// Has one more owner for each request in the backlog.
    backlog_tracker: Arc<()>,
}

/// The right to run one request. Dropping it admits the next.
pub struct Permit {
    admission: Option<Arc<Admission>>,
    volume: VolumeKey,
}

impl Admission {
    /// Lets at most `max_permit_count` requests run at a time. Needs a tokio runtime.
    pub fn new(max_permit_count: usize) -> Arc<Self> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let max_permit_count = max_permit_count.max(2);
        let state = Mutex::new(State {
            limits: Limits::new(max_permit_count, core_count),
            active_counts: HashMap::new(),
            active_count: 0,
            queues: Default::default(),
        });
        let admission = Arc::new(Self {
            max_waiter_count: max_permit_count * WAITERS_PER_PERMIT,
            state,
            backlog_tracker: Arc::default(),
        });
        tokio::spawn(adapt_limits(Arc::downgrade(&admission)));
        admission
    }

    /// Waits for a permit, or fails with `Overloaded`.
    pub async fn acquire_permit(
        self: &Arc<Self>,
        volume_name: &str,
        is_first_request: bool,
    ) -> Result<Permit> {
        let (volume, class) =
            (compute_checksum(volume_name.as_bytes()), usize::from(is_first_request));
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = self.state.lock();
            if can_run(&state.active_counts, state.active_count, state.limits.permit_count, volume)
            {
                return Ok(self.create_permit(&mut state, volume));
            }
            state.queues[class].push_waiter(volume, sender, self.max_waiter_count);
        }
        match tokio::time::timeout(WAIT_TIMEOUTS[class], receiver).await {
            Ok(Ok(permit)) => Ok(permit),
            _ => Err(create_overload_error(format!("no permit is free for {volume_name:?}"))),
        }
    }

    /// Counts `request` in the backlog until the result is dropped, whether it runs, waits or is
    /// forwarded. A subscription is not counted, since it is meant to stay open.
    pub fn track_backlog(&self, request: &Request) -> Option<Arc<()>> {
        let is_subscription =
            matches!(request, Request::Volume { operation: Operation::Subscribe, .. });
        (!is_subscription).then(|| self.backlog_tracker.clone())
    }

    /// Returns the numbers of running and of waiting requests.
    pub fn count_requests(&self) -> (usize, usize) {
        let state = self.state.lock();
        (state.active_count, state.queues.iter().map(|queue| queue.waiter_count).sum())
    }

    fn create_permit(self: &Arc<Self>, state: &mut State, volume: VolumeKey) -> Permit {
        state.active_count += 1;
        *state.active_counts.entry(volume).or_default() += 1;
        Permit { admission: Some(self.clone()), volume }
    }

    /// Passes free permits to the requests that still wait.
    fn admit_waiters(self: &Arc<Self>, state: &mut State) {
        while state.active_count < state.limits.permit_count {
            let State { active_counts, active_count, limits, queues } = &mut *state;
            let can_run =
                |volume| can_run(active_counts, *active_count, limits.permit_count, volume);
            let Some((volume, waiter)) =
                queues.iter_mut().find_map(|queue| queue.pop_waiter(can_run))
            else {
                return;
            };
            if let Err(mut unused) = waiter.send(self.create_permit(state, volume)) {
                unused.admission = None;
                state.release_permit(volume);
            }
        }
    }

    /// Returns whether a device may start a handshake.
    pub fn admit_connection(&self) -> bool {
        let is_admitted = self.state.lock().limits.admit_connection();
        metrics::counter!("lazypage_refused_connections_total").increment(u64::from(!is_admitted));
        is_admitted
    }

    fn adjust_limits(self: &Arc<Self>, scheduling_delays: [Duration; SAMPLE_COUNT]) {
        let backlog_count = Arc::strong_count(&self.backlog_tracker) - 1;
        metrics::gauge!("lazypage_request_backlog").set(backlog_count as f64);
        let state = &mut *self.state.lock();
        let active_count = state.active_count;
        state.limits.finish_period(Observation { scheduling_delays, active_count, backlog_count });
        metrics::gauge!("lazypage_admission_permits").set(state.limits.permit_count as f64);
        self.admit_waiters(state);
    }
}

/// Returns an `Overloaded` error with a random delay, so that refused devices do not return together.
pub fn create_overload_error(reason: String) -> Error {
    let retry_after = Duration::from_millis(rand::random_range(RETRY_AFTER_MS));
    Error::overloaded(format!("the node is overloaded: {reason}"), retry_after)
}

fn can_run(
    counts: &HashMap<VolumeKey, usize>,
    total: usize,
    permit_count: usize,
    volume: VolumeKey,
) -> bool {
    total < permit_count && counts.get(&volume).is_none_or(|count| *count < permit_count * 3 / 4)
}

/// Measures how late the runtime wakes a task, until `admission` is dropped.
async fn adapt_limits(admission: Weak<Admission>) {
    loop {
        let mut delays = [Duration::ZERO; SAMPLE_COUNT];
        for delay in &mut delays {
            let start_time = Instant::now();
            sleep(SAMPLE_INTERVAL).await;
            *delay = start_time.elapsed().saturating_sub(SAMPLE_INTERVAL);
        }
        let Some(admission) = admission.upgrade() else { return };
        admission.adjust_limits(delays);
    }
}

impl State {
    fn release_permit(&mut self, volume: VolumeKey) {
        self.active_count -= 1;
        if let Some(count) = self.active_counts.remove(&volume).filter(|count| *count > 1) {
            self.active_counts.insert(volume, count - 1);
        }
    }
}

impl WaitQueue {
    /// Queues `waiter`. A full queue refuses the newest request of the volume that has the most,
    /// because a device's later writes cannot proceed without its earlier ones.
    fn push_waiter(&mut self, volume: VolumeKey, waiter: oneshot::Sender<Permit>, capacity: usize) {
        let waiters = self.waiters.entry(volume).or_default();
        if waiters.is_empty() {
            self.turns.push_back(volume);
        }
        waiters.push_back(waiter);
        self.waiter_count += 1;
        if self.waiter_count > capacity
            && let Some((&longest, waiters)) =
                self.waiters.iter_mut().max_by_key(|(_, waiters)| waiters.len())
        {
            waiters.pop_back();
            self.waiter_count -= 1;
            if waiters.is_empty() {
                self.waiters.remove(&longest);
                self.turns.retain(|volume| *volume != longest);
            }
        }
    }

    fn pop_waiter(
        &mut self,
        is_eligible: impl Fn(VolumeKey) -> bool,
    ) -> Option<(VolumeKey, oneshot::Sender<Permit>)> {
        let position = self.turns.iter().position(|volume| is_eligible(*volume))?;
        let volume = self.turns.remove(position)?;
        let waiters = self.waiters.get_mut(&volume)?;
        let waiter = waiters.pop_front()?;
        self.waiter_count -= 1;
        if waiters.is_empty() {
            self.waiters.remove(&volume);
        } else {
            self.turns.push_back(volume);
        }
        Some((volume, waiter))
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if let Some(admission) = self.admission.take() {
            let state = &mut *admission.state.lock();
            state.release_permit(self.volume);
            admission.admit_waiters(state);
        }
    }
}

#[cfg(test)]
mod tests;
