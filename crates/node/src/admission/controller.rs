//! All decisions of admission, as a state machine. No I/O or clock.
//!
//! A *round* is one pass of the runtime over its runnable tasks. A fixed number of requests start in
//! each, so the runtime's own queue stays short, and a backlog forms here, where it is ordered and
//! measured. An idle runtime finishes a round at once, so no request waits while a thread is idle.

use std::time::Duration;

use tokio::time::Instant;

use super::{
    queue::{Entry, RequestQueue},
    volume_limiter::VolumeLimiter,
    wake_limiter::{WakeLimiter, WakeSource},
};

/// The interval between two calls of [`Controller::finish_period`].
pub const PERIOD: Duration = Duration::from_millis(50);
/// Few, so that the QUIC endpoints, which also run once per round, keep up with their sockets.
const STARTS_PER_ROUND: usize = 8;
/// The time per request is a mean over about ten periods, since a flush can slow a single one.
const DECAY_PER_PERIOD: f64 = 0.9;
/// A node is saturated if its delay is above the first of these in the second's share of periods.
const SATURATED_DELAY: Duration = Duration::from_millis(30);
const MIN_SATURATED_SHARE: f64 = 0.3;

/// What was observed since the last period ended.
struct Period {
    start_time: Instant,
    dequeued_count: u32,
    was_queue_empty: bool,
    max_reported_delay: Duration,
}

impl Period {
    fn new(start_time: Instant, was_queue_empty: bool) -> Self {
        Self { start_time, dequeued_count: 0, was_queue_empty, max_reported_delay: Duration::ZERO }
    }
}

/// `T` is the handle by which the caller starts a waiting request.
pub struct Controller<T> {
    queue: RequestQueue<T>,
    /// The requests that may still start in this round. It is 0 while any request waits.
    remaining_start_count: usize,
    limiter: WakeLimiter,
    pub volumes: VolumeLimiter,
    refused_wake_count: u64,
    period: Period,
    previous_delay: Duration,
    /// The share of the recent periods whose delay was above [`SATURATED_DELAY`].
    saturated_share: f64,
    /// Decaying sums over the periods in which the queue never ran empty: their length, and the
    /// requests that left the queue. Their ratio is the node's time per request.
    busy_time: Duration,
    busy_count: f64,
}

impl<T> Controller<T> {
    pub fn new(now: Instant) -> Self {
        Self {
            queue: RequestQueue::default(),
            remaining_start_count: STARTS_PER_ROUND,
            limiter: WakeLimiter::default(),
            volumes: VolumeLimiter::default(),
            refused_wake_count: 0,
            period: Period::new(now, true),
            previous_delay: Duration::ZERO,
            saturated_share: 0.0,
            busy_time: Duration::ZERO,
            busy_count: 0.0,
        }
    }

    /// Admits a wake, or returns the delay before its next attempt.
    pub fn admit_wake(&mut self, source: WakeSource) -> Result<(), Duration> {
        if self.limiter.admit_wake(source) {
            return Ok(());
        }
        self.refused_wake_count += 1;
        Err(self.limiter.get_retry_delay())
    }

    /// Returns whether a request may start at once. Otherwise the caller must queue it.
    pub fn try_start_request(&mut self) -> bool {
        let may_start = self.remaining_start_count > 0;
        self.remaining_start_count -= usize::from(may_start);
        may_start
    }

    /// Queues a request until a later round. It is dropped if it is refused.
    pub fn queue_request(&mut self, entry: Entry<T>) {
        debug_assert_eq!(self.remaining_start_count, 0);
        self.queue.push_entry(entry);
    }

    /// Starts a round. `start_request` returns false for a request whose device has gone.
    /// Returns whether requests still wait.
    pub fn start_round(&mut self, now: Instant, mut start_request: impl FnMut(T) -> bool) -> bool {
        self.remaining_start_count = STARTS_PER_ROUND;
        while self.remaining_start_count > 0
            && let Some(entry) = self.queue.pop_entry(now)
        {
            self.period.dequeued_count += 1;
            self.remaining_start_count -= usize::from(start_request(entry.waiter));
        }
        self.period.was_queue_empty |= !self.has_waiters();
        self.has_waiters()
    }

    /// Records that work has waited for `delay` in another queue that all volumes share.
    pub fn record_delay(&mut self, delay: Duration) {
        self.period.max_reported_delay = self.period.max_reported_delay.max(delay);
    }

    /// Updates the limit on wakes, and returns the queueing delay.
    pub fn finish_period(&mut self, now: Instant) -> Duration {
        let waiting_count = self.queue.count_shared();
        let period = std::mem::replace(&mut self.period, Period::new(now, waiting_count == 0));
        let elapsed = now - period.start_time;
        self.volumes.finish_period(elapsed, now);
        // The wait of a request that arrives now. The age of the oldest would lag behind a burst.
        let expected_wait = if period.was_queue_empty {
            Duration::ZERO
        } else {
            self.busy_time = self.busy_time.mul_f64(DECAY_PER_PERIOD) + elapsed;
            self.busy_count = self.busy_count * DECAY_PER_PERIOD + f64::from(period.dequeued_count);
            self.busy_time.mul_f64(waiting_count as f64 / self.busy_count.max(1.0))
        };
        let latest_delay = expected_wait.max(period.max_reported_delay);
        // A delay in one period alone is a stall of the machine, and not a queue.
        let delay = latest_delay.min(std::mem::replace(&mut self.previous_delay, latest_delay));
        self.limiter.finish_period(elapsed, delay);
        let sample = f64::from(u8::from(delay > SATURATED_DELAY));
        self.saturated_share += (sample - self.saturated_share) * (1.0 - DECAY_PER_PERIOD);
        delay
    }

    /// Returns whether wakes are limited, or requests have often waited of late.
    pub fn is_saturated(&self) -> bool {
        self.saturated_share > MIN_SATURATED_SHARE || self.get_rate_limit().is_some()
    }

    /// Returns whether any request waits.
    pub fn has_waiters(&self) -> bool {
        self.queue.count_shared() > 0
    }

    /// Returns the number of refusals of wakes so far.
    pub fn count_refused_wakes(&self) -> u64 {
        self.refused_wake_count
    }

    /// Returns the number of waiting requests.
    pub fn count_waiting(&self) -> usize {
        self.queue.count_waiting()
    }

    /// Returns the wakes per second that are admitted, if they are limited.
    pub fn get_rate_limit(&self) -> Option<f64> {
        self.limiter.get_rate_limit()
    }
}
