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

    /// Records that a step covered every change observed so far.
    pub fn clear_pending(&mut self) {
        self.pending = None;
    }
}
