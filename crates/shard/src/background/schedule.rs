//! Decides when deferred work is due, from a counter of changes. It reads no clock.

use std::time::Duration;

use tokio::time::Instant;

/// Tracks the changes that a step has not yet covered.
#[derive(Debug, Default)]
pub(super) struct ChangeTracker {
    change_count: Option<u64>,
    /// When the oldest and the newest uncovered change were observed.
    pending: Option<(Instant, Instant)>,
}

impl ChangeTracker {
    /// Observes the counter. The first observation counts as a change.
    pub fn observe_count(&mut self, change_count: u64, now: Instant) {
        if self.change_count.replace(change_count) != Some(change_count) {
            self.pending = Some((self.pending.map_or(now, |(oldest, _)| oldest), now));
        }
    }

    /// Returns whether the oldest change is `max_delay` old or the newest is `idle_delay` old.
    pub fn is_due(&self, max_delay: Duration, idle_delay: Duration, now: Instant) -> bool {
        self.pending
            .is_some_and(|(oldest, newest)| now - oldest >= max_delay || now - newest >= idle_delay)
    }

    /// Like [`Self::is_due`], but a step before `max_delay` also needs `is_permitted`.
    pub fn is_due_within_budget(
        &self,
        (max_delay, idle_delay): (Duration, Duration),
        now: Instant,
        is_permitted: impl FnOnce() -> bool,
    ) -> bool {
        self.is_due(max_delay, Duration::MAX, now)
            || (self.is_due(max_delay, idle_delay, now) && is_permitted())
    }

    /// Returns the time of the oldest uncovered change.
    pub fn get_oldest_time(&self) -> Option<Instant> {
        self.pending.map(|(oldest, _)| oldest)
    }

    /// Records that a step may have covered all changes but the newest.
    pub fn restart_max_delay(&mut self) {
        self.pending = self.pending.map(|(_, newest)| (newest, newest));
    }

    /// Records that a step covered every change observed so far.
    pub fn clear_pending(&mut self) {
        self.pending = None;
    }
}

/// Periods whose boundaries differ from shard to shard, so that the shards of a cluster do not all
/// write at the same moment.
pub(super) struct StaggeredPeriods {
    start_time: Instant,
    period_s: f64,
    /// The part of the first period that precedes `start_time`.
    phase: f64,
}

impl StaggeredPeriods {
    pub fn new(shard_id: u32, start_time: Instant, period: Duration) -> Self {
        // Multiples of this ratio spread any arithmetic sequence of ids over the period.
        let phase = (f64::from(shard_id) * std::f64::consts::GOLDEN_RATIO).fract();
        Self { start_time, period_s: period.as_secs_f64().max(1e-3), phase }
    }

    /// Returns the time from `time` to the end of its period.
    pub fn get_remaining_time(&self, time: Instant) -> Duration {
        let position = (time - self.start_time).as_secs_f64() / self.period_s + self.phase;
        Duration::try_from_secs_f64((1.0 - position.fract()) * self.period_s)
            .unwrap_or(Duration::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shards_of_a_node_end_their_periods_at_different_times() {
        let (start_time, period) = (Instant::now(), Duration::from_secs(30));
        let get_delay = |shard_id| {
            StaggeredPeriods::new(shard_id, start_time, period)
                .get_remaining_time(start_time + period)
        };
        let mut delays: Vec<_> = (0..24).step_by(3).map(get_delay).collect();
        delays.sort();
        assert!(delays.windows(2).all(|pair| pair[1] - pair[0] > Duration::from_millis(500)));
        assert_eq!(delays.last(), Some(&period));
    }
}
