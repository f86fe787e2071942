//! The shard clock, which alone decides expiries.
//!
//! It counts the milliseconds for which the shard has had a leader. Each leader continues from the
//! last logged value and adds its own monotonic time, in bounded steps. It never reads the wall
//! clock, and a jump of the monotonic clock adds at most [`MAX_STEP`]. An outage therefore delays
//! expiries, and nothing makes them early.

use std::time::Duration;

use tokio::time::Instant;

/// The most that the clock advances between two readings. A leader reads it every second.
const MAX_STEP: Duration = Duration::from_secs(5);

/// The leader's view of the shard clock.
#[derive(Debug, Default)]
pub(crate) struct ShardClock {
    /// The term and the monotonic time of the previous reading.
    previous: Option<(u64, Instant)>,
    value: Duration,
}

impl ShardClock {
    /// Returns the time in milliseconds. `logged_ms` is the clock of the applied state.
    pub fn read_time(&mut self, term: u64, logged_ms: u64, now: Instant) -> u64 {
        let logged = Duration::from_millis(logged_ms);
        if self.previous.is_some_and(|(previous_term, _)| term < previous_term) {
            return logged_ms;
        }
        self.value = match self.previous.replace((term, now)) {
            Some((previous_term, previous)) if previous_term == term => {
                logged.max(self.value + now.duration_since(previous).min(MAX_STEP))
            }
            _ => logged,
        };
        self.value.as_millis() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jump_of_one_year_adds_one_step() {
        let (mut clock, start) = (ShardClock::default(), Instant::now());
        assert_eq!(clock.read_time(1, 500, start), 500);
        assert_eq!(clock.read_time(1, 500, start + Duration::from_secs(1)), 1500);
        assert_eq!(clock.read_time(1, 500, start + Duration::from_secs(365 * 86_400)), 6500);
    }

    #[test]
    fn a_new_term_continues_from_the_logged_time() {
        let (mut clock, start) = (ShardClock::default(), Instant::now());
        clock.read_time(1, 0, start);
        clock.read_time(1, 0, start + Duration::from_secs(4));
        assert_eq!(clock.read_time(3, 700, start + Duration::from_secs(8)), 700);
    }
}
