//! Counts the time of a deferral of deletes on the metadata group's leader.
//!
//! It counts only monotonic time during which this node leads, so a clock that jumps, an outage or a
//! paused process never ends a deferral early. It performs no I/O, and the caller supplies the time.

use std::time::Duration;

use tokio::time::Instant;

use crate::DeleteDeferral;

/// A longer interval between two readings counts as this much.
const MAX_READING_INTERVAL: Duration = Duration::from_secs(5);
/// How much counted time is committed at once. A change of leader forgets at most this much.
const COMMIT_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct DeferralClock {
    /// The committed deferral at the last reading, and the time of that reading.
    last_reading: Option<(DeleteDeferral, Instant)>,
    /// The time that was counted since that deferral was committed.
    elapsed: Duration,
}

impl DeferralClock {
    /// Subtracts the counted time from the committed `deferral`, if a commit of that is due.
    pub fn advance_deferral(&mut self, deferral: &mut DeleteDeferral, now: Instant) {
        self.elapsed = match self.last_reading.replace((*deferral, now)) {
            Some((previous, time)) if previous == *deferral => {
                self.elapsed + now.duration_since(time).min(MAX_READING_INTERVAL)
            }
            _ => Duration::ZERO,
        };
        if let Some(remaining_ms) = &mut deferral.remaining_ms
            && self.elapsed >= COMMIT_INTERVAL.min(Duration::from_millis(*remaining_ms))
        {
            *remaining_ms = remaining_ms.saturating_sub(self.elapsed.as_millis() as u64);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn deferral_lasts_for_its_duration_of_leadership(
            duration_ms in 1..2_000_000u64,
            events in prop::collection::vec((0..20_000u64, 0..100u8), 0..1000),
        ) {
            let begun = DeleteDeferral {
                end_ms: Some(1),
                activation_count: 0,
                remaining_ms: Some(duration_ms),
            };
            let (mut deferral, mut clock) = (begun, DeferralClock::default());
            let (mut now, mut counted_ms) = (Instant::now(), 0);
            for (interval_ms, event) in events {
                now += Duration::from_millis(interval_ms);
                counted_ms += interval_ms.min(5000);
                let mut next = deferral;
                clock.advance_deferral(&mut next, now);
                match event {
                    // Another node leads.
                    0 => clock = DeferralClock::default(),
                    // All nodes have restarted again.
                    1 => {
                        let end_ms = deferral.end_ms.map(|end_ms| end_ms + 1);
                        (deferral, counted_ms) = (DeleteDeferral { end_ms, ..begun }, 0);
                    }
                    // The commit has failed.
                    2..10 => {}
                    _ => deferral = next,
                }
                prop_assert!(deferral.remaining_ms.unwrap() + counted_ms >= duration_ms);
            }
            for _ in 0..duration_ms / 990 + 2 {
                now += Duration::from_secs(1);
                clock.advance_deferral(&mut deferral, now);
            }
            prop_assert_eq!(deferral.estimate_end_ms(0), None);
        }
    }
}
