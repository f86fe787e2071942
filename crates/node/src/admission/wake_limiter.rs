//! Sets the rate of new wakes from the node's queueing delay. No I/O or clock.
//!
//! A wake's requests arrive during the seconds after its admission, so a limit that opened whenever
//! the queue was short would admit many times the capacity. Instead, the rate is the recent mean of
//! the admitted rate, scaled by how far the delay is from its target. While the node is saturated,
//! that mean is its capacity. `journal/decisions/overload.md` explains the constants.
//!
//! Invariant: no wake is refused unless the delay has exceeded [`MAX_BURST_DELAY`], or
//! [`TARGET_DELAY`] for [`MAX_BURST_SECONDS`].

use std::time::Duration;

/// The queueing delay of a saturated node. A shorter queue would run empty between bursts.
pub const TARGET_DELAY: Duration = Duration::from_millis(150);
/// A shorter and smaller excess only queues. That delays its wakes less than a refusal would.
const MAX_BURST_DELAY: Duration = Duration::from_millis(800);
const MAX_BURST_SECONDS: f64 = 4.0;
/// A delay above the target is removed within about this time. It is longer than the time from a
/// wake's admission to most of its load, or the rate would oscillate.
const DRAIN_SECONDS: f64 = 1.0;
/// The range of the time constant of the mean that estimates the capacity.
const MIN_MEAN_SECONDS: f64 = 1.0;
const MAX_MEAN_SECONDS: f64 = 8.0;
/// The time constant of the mean from which that estimate starts.
const RECENT_MEAN_SECONDS: f64 = 0.3;
/// Below this delay the node has spare capacity.
const IDLE_DELAY: Duration = Duration::from_millis(50);
/// With spare capacity, the rate doubles in this time.
const DOUBLING_SECONDS: f64 = 1.0;
/// The limit ends after this long with spare capacity and without a refusal.
const RELEASE_SECONDS: f64 = 1.0;
/// Unused credit is kept for this long, since arrivals are uneven.
const BURST_SECONDS: f64 = 0.25;
/// The values of [`TARGET_DELAY`], [`DOUBLING_SECONDS`] and [`BURST_SECONDS`] for retries. A backlog of
/// those drains without a queue, so that new wakes have their normal latency meanwhile.
const RETRY_TARGET_DELAY: Duration = Duration::from_millis(20);
const RETRY_DOUBLING_SECONDS: f64 = 4.0;
const RETRY_BURST_SECONDS: f64 = 0.1;
/// While the refusals are below this share of the capacity, retries have [`TARGET_DELAY`] too.
/// A node that is nearly full never reaches [`RETRY_TARGET_DELAY`], although it can serve those few.
const MAX_SMALL_REFUSAL_SHARE: f64 = 0.25;
/// The wakes per second that are always admitted.
const MIN_RATE: f64 = 10.0;
/// The delay of a retry when the node refuses as many wakes as it can serve.
const RETRY_SECONDS_PER_EXCESS: f64 = 1.0;
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
/// After a longer delay, most devices would go back to sleep before their wake could finish.
const MAX_RETRY_DELAY: Duration = Duration::from_millis(2500);

/// How a wake reaches this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WakeSource {
    /// A device asks for a handshake.
    Handshake,
    /// It asks again after a refusal. It has less time left, and gets only spare capacity.
    Retry,
    /// Another node has already spent a handshake on it, so it may overdraw the credit.
    Forward,
}

#[derive(Default)]
pub struct WakeLimiter {
    /// The wakes admitted in this period.
    admitted_count: u32,
    refused_count: u32,
    recent_rate: f64,
    recent_refusal_rate: f64,
    /// For how long the delay has been above [`TARGET_DELAY`].
    burst_seconds: f64,
    limit: Option<Limit>,
}

struct Limit {
    /// The mean of the admitted wakes per second.
    capacity: f64,
    /// The time constant of that mean.
    mean_seconds: f64,
    rate: f64,
    /// The wakes that may start now.
    credit: f64,
    /// The same for retries. Every admitted wake uses it up, so they get what first attempts leave.
    retry_credit: f64,
    /// For how long the delay has been below [`IDLE_DELAY`]. A short excess only reduces it.
    idle_seconds: f64,
    /// The part of `idle_seconds` since the last refusal.
    unrefused_seconds: f64,
}

fn update_mean(mean: &mut f64, value: f64, elapsed_seconds: f64, mean_seconds: f64) {
    *mean += (value - *mean) * (1.0 - (-elapsed_seconds / mean_seconds).exp());
}

impl WakeLimiter {
    /// Returns whether one more wake may start.
    pub fn admit_wake(&mut self, source: WakeSource) -> bool {
        if let Some(limit) = &mut self.limit {
            let overdraft = match source {
                WakeSource::Handshake | WakeSource::Retry => 0.0,
                WakeSource::Forward => limit.capacity * BURST_SECONDS,
            };
            let is_retry = source == WakeSource::Retry;
            if limit.credit + overdraft < 1.0 || (is_retry && limit.retry_credit < 1.0) {
                limit.unrefused_seconds = 0.0;
                self.refused_count += 1;
                return false;
            }
            limit.credit -= 1.0;
            limit.retry_credit -= 1.0;
        }
        self.admitted_count += 1;
        true
    }

    /// Returns how long a refused device should wait. Refusals also cost CPU time, so the delay
    /// grows with their number.
    pub fn get_retry_delay(&self) -> Duration {
        let capacity = self.limit.as_ref().map_or(0.0, |limit| limit.capacity).max(MIN_RATE);
        let seconds = RETRY_SECONDS_PER_EXCESS * self.recent_refusal_rate / capacity;
        Duration::from_secs_f64(seconds).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)
    }

    /// Returns the wakes per second that are admitted, if they are limited.
    pub fn get_rate_limit(&self) -> Option<f64> {
        self.limit.as_ref().map(|limit| limit.rate)
    }

    /// Ends a period of length `elapsed`, at whose end requests wait for `delay`.
    pub fn finish_period(&mut self, elapsed: Duration, delay: Duration) {
        let seconds = elapsed.as_secs_f64().max(f64::EPSILON);
        let admitted_rate = f64::from(std::mem::take(&mut self.admitted_count)) / seconds;
        update_mean(&mut self.recent_rate, admitted_rate, seconds, RECENT_MEAN_SECONDS);
        let refusal_rate = f64::from(std::mem::take(&mut self.refused_count)) / seconds;
        update_mean(&mut self.recent_refusal_rate, refusal_rate, seconds, RECENT_MEAN_SECONDS);
        self.burst_seconds = if delay > TARGET_DELAY { self.burst_seconds + seconds } else { 0.0 };
        if self.limit.is_none()
            && (delay > MAX_BURST_DELAY || self.burst_seconds > MAX_BURST_SECONDS)
        {
            self.limit = Some(Limit {
                capacity: self.recent_rate,
                mean_seconds: MIN_MEAN_SECONDS,
                rate: self.recent_rate,
                credit: self.recent_rate * BURST_SECONDS,
                retry_credit: 0.0,
                idle_seconds: 0.0,
                unrefused_seconds: 0.0,
            });
        }
        let Some(limit) = &mut self.limit else { return };
        // The mean spans a backlog's whole life, or it would forget the wakes that caused it.
        let change = if delay > TARGET_DELAY { seconds } else { -seconds };
        limit.mean_seconds =
            (limit.mean_seconds + change).clamp(MIN_MEAN_SECONDS, MAX_MEAN_SECONDS);
        update_mean(&mut limit.capacity, admitted_rate, seconds, limit.mean_seconds);
        if delay < IDLE_DELAY {
            limit.idle_seconds += seconds;
            limit.unrefused_seconds += seconds;
        } else {
            limit.idle_seconds *= if delay > TARGET_DELAY { 0.0 } else { 0.8 };
            limit.unrefused_seconds = 0.0;
        }
        let compute_rate = |target_delay: Duration, doubling_seconds: f64| {
            let correction = (target_delay.as_secs_f64() - delay.as_secs_f64()) / DRAIN_SECONDS;
            let growth = (limit.idle_seconds / doubling_seconds).exp2();
            (limit.capacity * (1.0 + correction)).max(MIN_RATE) * growth
        };
        let has_few_refusals = self.recent_refusal_rate < MAX_SMALL_REFUSAL_SHARE * limit.capacity;
        let retry_target_delay = if has_few_refusals { TARGET_DELAY } else { RETRY_TARGET_DELAY };
        let retry_rate = compute_rate(retry_target_delay, RETRY_DOUBLING_SECONDS);
        limit.rate = compute_rate(TARGET_DELAY, DOUBLING_SECONDS);
        limit.credit = (limit.credit + limit.rate * seconds).min(limit.rate * BURST_SECONDS);
        let max_credit = (retry_rate * RETRY_BURST_SECONDS).max(2.0);
        limit.retry_credit =
            (limit.retry_credit + retry_rate * seconds).clamp(-max_credit, max_credit);
        self.limit.take_if(|limit| limit.unrefused_seconds >= RELEASE_SECONDS);
    }
}
