//! Adapts admission to the CPU that the node has left. No I/O or clock.
//!
//! Requests that wait for object storage need many permits. But when the CPU is saturated, every
//! further running request only slows all others, and the order of admission decides nothing. The
//! runtime's scheduling delay tells the two cases apart. A refused request has also cost a
//! handshake, so lasting saturation limits new connections too. See journal/overload.md.

use std::time::Duration;

/// How often the scheduling delay is sampled.
pub const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// The samples of one period. Their median ignores a single stall.
pub const SAMPLE_COUNT: usize = 5;
/// A longer scheduling delay means that the CPU is saturated.
const MAX_SCHEDULING_DELAY: Duration = Duration::from_millis(10);
/// The permits for each core that remain when the CPU is saturated. A VM delays timers well before
/// that, so a lower number leaves its CPU idle.
const MIN_PERMITS_PER_CORE: usize = 32;
/// With more unfinished requests for each core, a saturated node is overloaded. A shorter backlog
/// only keeps the CPU busy, and its batching raises the throughput.
const MAX_BACKLOG_PER_CORE: usize = 64;
/// With a longer scheduling delay, the node is overloaded by work that precedes admission.
const OVERLOAD_SCHEDULING_DELAY: Duration = Duration::from_millis(100);
/// The connections per period and core that are always accepted.
const MIN_CONNECTIONS_PER_CORE: f64 = 2.0;
/// Connections are limited after this many overloaded periods in a row.
const OVERLOADED_PERIODS_TO_LIMIT: u32 = 5;
/// The limit is lifted after this many periods without a refusal.
const QUIET_PERIODS_TO_LIFT: u32 = 10;

/// What was observed during one period.
#[derive(Clone, Copy, Default)]
pub struct Observation {
    pub scheduling_delays: [Duration; SAMPLE_COUNT],
    pub active_count: usize,
    pub backlog_count: usize,
}

/// The current limits of a node.
pub struct Limits {
    pub permit_count: usize,
    max_permit_count: usize,
    core_count: usize,
    /// Connections per period, while they are limited.
    connection_rate: Option<f64>,
    connection_credit: f64,
    accepted_count: f64,
    mean_accepted_count: f64,
    mean_backlog_count: f64,
    overloaded_period_count: u32,
    quiet_period_count: u32,
}

impl Limits {
    pub fn new(max_permit_count: usize, core_count: usize) -> Self {
        Self {
            permit_count: max_permit_count,
            max_permit_count,
            core_count,
            connection_rate: None,
            connection_credit: 0.0,
            accepted_count: 0.0,
            mean_accepted_count: 0.0,
            mean_backlog_count: 0.0,
            overloaded_period_count: 0,
            quiet_period_count: 0,
        }
    }

    /// Returns whether one more connection may start.
    pub fn admit_connection(&mut self) -> bool {
        if self.connection_rate.is_some() {
            if self.connection_credit < 1.0 {
                self.quiet_period_count = 0;
                return false;
            }
            self.connection_credit -= 1.0;
        }
        self.accepted_count += 1.0;
        true
    }

    /// Sets the limits of the next period.
    pub fn finish_period(&mut self, observation: Observation) {
        let Observation { mut scheduling_delays, active_count, backlog_count } = observation;
        scheduling_delays.sort();
        let delay = scheduling_delays[SAMPLE_COUNT / 2];
        // Without saturation, a backlog waits for one volume or a peer, so others are not refused.
        let is_saturated = delay > MAX_SCHEDULING_DELAY || active_count >= self.permit_count;
        let is_overloaded = delay > OVERLOAD_SCHEDULING_DELAY
            || (is_saturated && backlog_count > MAX_BACKLOG_PER_CORE * self.core_count);
        let is_draining = (backlog_count as f64) < self.mean_backlog_count;
        self.mean_backlog_count += (backlog_count as f64 - self.mean_backlog_count) / 4.0;
        self.adjust_connection_rate(is_overloaded, is_draining);

        let permit_count = if delay > MAX_SCHEDULING_DELAY {
            self.permit_count.min(active_count) * 3 / 4
        } else {
            self.permit_count + 1 + self.permit_count / 8
        };
        self.permit_count =
            permit_count.max(MIN_PERMITS_PER_CORE * self.core_count).min(self.max_permit_count);
    }

    /// The steps are small, because a connection's load arrives over the following seconds.
    fn adjust_connection_rate(&mut self, is_overloaded: bool, is_draining: bool) {
        self.mean_accepted_count +=
            (std::mem::take(&mut self.accepted_count) - self.mean_accepted_count) / 4.0;
        self.overloaded_period_count =
            if is_overloaded { self.overloaded_period_count + 1 } else { 0 };
        self.quiet_period_count = self.quiet_period_count.saturating_add(1);
        let factor = match (is_overloaded, is_draining) {
            (true, false) => 0.93,
            (true, true) => 1.0,
            (false, _) => 1.03,
        };
        let rate = match self.connection_rate {
            Some(_) if self.quiet_period_count > QUIET_PERIODS_TO_LIFT => None,
            Some(rate) => Some(rate * factor),
            None if self.overloaded_period_count >= OVERLOADED_PERIODS_TO_LIMIT => {
                self.quiet_period_count = 0;
                // The queue holds work that was accepted at the old rate, and must drain first.
                Some(self.mean_accepted_count / 2.0)
            }
            None => None,
        };
        self.connection_rate =
            rate.map(|rate| rate.max(MIN_CONNECTIONS_PER_CORE * self.core_count as f64));
        // Unused credit carries over for two periods, since arrivals are uneven.
        self.connection_credit =
            self.connection_rate.map_or(0.0, |rate| rate + self.connection_credit.min(2.0 * rate));
    }
}
