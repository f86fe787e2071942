//! Admission control: a bounded number of requests run, and a bounded number wait.
//!
//! A free permit goes to a wake that is under way before a new one, and within each class to the
//! waiting volumes in turn. No volume holds more than half of the permits.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use lazypage_core::{Error, Result, page::compute_checksum};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// How long a request waits before it is refused: one under way, and the first of a connection.
const WAIT_TIMEOUTS: [Duration; 2] = [Duration::from_secs(3), Duration::from_millis(500)];
/// Waiting requests of one class, as a multiple of the permit count.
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

#[derive(Default)]
struct State {
    active_counts: HashMap<VolumeKey, usize>,
    active_count: usize,
    queues: [WaitQueue; 2],
}

/// The permits of one node.
pub struct Admission {
    permit_count: usize,
    state: Mutex<State>,
}

/// The right to run one request. Dropping it admits the next.
pub struct Permit {
    admission: Option<Arc<Admission>>,
    volume: VolumeKey,
}

impl Admission {
    /// Lets `permit_count` requests run at a time.
    pub fn new(permit_count: usize) -> Arc<Self> {
        Arc::new(Self { permit_count: permit_count.max(2), state: Mutex::default() })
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
            if self.can_run(&state.active_counts, state.active_count, volume) {
                return Ok(self.create_permit(&mut state, volume));
            }
            state.queues[class].push_waiter(volume, sender, self.permit_count * WAITERS_PER_PERMIT);
        }
        match tokio::time::timeout(WAIT_TIMEOUTS[class], receiver).await {
            Ok(Ok(permit)) => Ok(permit),
            _ => Err(Error::overloaded(
                format!("the node is overloaded, and refused a request for {volume_name:?}"),
                Duration::from_millis(rand::random_range(RETRY_AFTER_MS)),
            )),
        }
    }

    /// Returns the numbers of running and of waiting requests.
    pub fn count_requests(&self) -> (usize, usize) {
        let state = self.state.lock();
        (state.active_count, state.queues.iter().map(|queue| queue.waiter_count).sum())
    }

    fn can_run(&self, counts: &HashMap<VolumeKey, usize>, total: usize, volume: VolumeKey) -> bool {
        total < self.permit_count && counts.get(&volume).is_none_or(|n| *n < self.permit_count / 2)
    }

    fn create_permit(self: &Arc<Self>, state: &mut State, volume: VolumeKey) -> Permit {
        state.active_count += 1;
        *state.active_counts.entry(volume).or_default() += 1;
        Permit { admission: Some(self.clone()), volume }
    }

    /// Returns the permit of `volume`, and passes it to the first waiter that still waits.
    fn release_permit(self: &Arc<Self>, mut volume: VolumeKey) {
        let mut state = self.state.lock();
        loop {
            let State { active_counts, active_count, queues } = &mut *state;
            *active_count -= 1;
            if let Some(count) = active_counts.remove(&volume).filter(|count| *count > 1) {
                active_counts.insert(volume, count - 1);
            }
            let can_run = |volume| self.can_run(active_counts, *active_count, volume);
            let Some((next, waiter)) =
                queues.iter_mut().find_map(|queue| queue.pop_waiter(can_run))
            else {
                return;
            };
            let Err(mut unused) = waiter.send(self.create_permit(&mut state, next)) else { return };
            (unused.admission, volume) = (None, next);
        }
    }
}

impl WaitQueue {
    /// Queues `waiter`. A full queue refuses the oldest request of the volume that has the most.
    fn push_waiter(&mut self, volume: VolumeKey, waiter: oneshot::Sender<Permit>, capacity: usize) {
        let waiters = self.waiters.entry(volume).or_default();
        if waiters.is_empty() {
            self.turns.push_back(volume);
        }
        waiters.push_back(waiter);
        self.waiter_count += 1;
        if self.waiter_count > capacity {
            let longest = self.waiters.iter().max_by_key(|(_, waiters)| waiters.len());
            let longest = longest.map(|(volume, _)| *volume);
            self.pop_waiter(|volume| Some(volume) == longest);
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
            admission.release_permit(self.volume);
        }
    }
}

#[cfg(test)]
#[path = "admission_tests.rs"]
mod tests;
