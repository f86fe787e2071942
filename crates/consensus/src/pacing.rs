//! Decides how long a host's groups collect commands before the next round submits them.
//!
//! A round, with its fsyncs and batches, costs far more CPU than a command. The period grows with
//! the number of active groups, and with the rate of commands, so that a few sequential
//! writers are not slowed. `journal/raft-cpu.md` has the measurements.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

use crate::GroupId;

/// The length of the window in which load is measured.
const WINDOW: Duration = Duration::from_millis(100);
const MIN_PERIOD_MS: u64 = 2;
const MAX_PERIOD_MS: u64 = 16;
/// The number of commands per window that adds a millisecond to the period.
const COMMANDS_PER_PERIOD_MS: u64 = 4;
/// This many commands amortize an entry, so a hot group does not wait for the period.
const FULL_BATCH_COMMANDS: usize = 8;

/// The load on all groups of a host.
pub(crate) struct Pacer {
    /// While the machine is short of CPU, entries are larger and commands wait longer.
    pub is_busy: bool,
    /// Rounds are at multiples of the period since this time.
    start_time: Instant,
    window_start: Instant,
    active_groups: BTreeSet<GroupId>,
    command_count: u64,
    /// The result of the previous window.
    period_ms: u64,
}

impl Pacer {
    pub fn new(now: Instant) -> Self {
        Self {
            is_busy: false,
            start_time: now,
            window_start: now,
            active_groups: BTreeSet::new(),
            command_count: 0,
            period_ms: 0,
        }
    }

    fn advance_window(&mut self, now: Instant) {
        let elapsed = now - self.window_start;
        if elapsed < WINDOW {
            return;
        }
        let group_count = std::mem::take(&mut self.active_groups).len() as u64;
        let command_count = std::mem::take(&mut self.command_count);
        let factor = match group_count {
            5.. if self.is_busy => 4,
            2.. if self.is_busy => 2,
            _ => 1,
        };
        let period_ms =
            (group_count * MIN_PERIOD_MS * factor).min(command_count / COMMANDS_PER_PERIOD_MS);
        // Powers of two keep the instants of different periods aligned.
        let period_ms = period_ms.next_power_of_two().min(MAX_PERIOD_MS * factor);
        self.period_ms = if elapsed < WINDOW * 2 { period_ms } else { 0 };
        self.window_start = now;
    }

    /// Returns the time of the round for a command that arrives `now`. On an idle host, that is `now`.
    pub fn get_round_time(&mut self, now: Instant, has_entries_in_flight: bool) -> Instant {
        self.get_period(now, has_entries_in_flight).map_or(now, |period| {
            let phase_ns = (now - self.start_time).as_nanos() % period.as_nanos();
            now + period - Duration::from_nanos(phase_ns as u64)
        })
    }

    fn get_period(&mut self, now: Instant, has_entries_in_flight: bool) -> Option<Duration> {
        self.advance_window(now);
        (self.period_ms > MIN_PERIOD_MS || has_entries_in_flight)
            .then(|| Duration::from_millis(self.period_ms.max(MIN_PERIOD_MS)))
    }

    /// Returns the number of commands for which an entry is submitted before the period ends.
    pub fn get_full_batch_size(&self) -> usize {
        match self.is_busy {
            // An entry before the period ends needs an fsync and network writes of its own.
            true => (4 * FULL_BATCH_COMMANDS).max(self.period_ms as usize),
            false => FULL_BATCH_COMMANDS,
        }
    }

    pub fn record_submission(&mut self, group_id: GroupId, command_count: usize) {
        self.active_groups.extend((command_count > 0).then_some(group_id));
        self.command_count += command_count as u64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_period_ms(
        group_count: GroupId,
        commands_per_group: usize,
        delay: Duration,
    ) -> Option<u128> {
        let start = Instant::now();
        let mut pacer = Pacer::new(start);
        assert_eq!(pacer.get_period(start, false), None);
        for group_id in 0..group_count {
            pacer.record_submission(group_id, commands_per_group);
        }
        pacer.get_period(start + delay, false).map(|period| period.as_millis())
    }

    #[test]
    fn only_current_load_on_several_groups_delays_an_entry() {
        assert_eq!(get_period_ms(1, 1000, WINDOW), None);
        assert_eq!(get_period_ms(8, 1, WINDOW), None);
        assert_eq!(get_period_ms(2, 1000, WINDOW), Some(4));
        assert_eq!(get_period_ms(24, 1000, WINDOW), Some(16));
        assert_eq!(get_period_ms(24, 1000, WINDOW * 5), None);
    }

    #[test]
    fn busy_machine_lengthens_the_period_unless_one_group_is_active() {
        for (group_count, expected_ms) in [(1, None), (4, Some(16)), (8, Some(64)), (24, Some(64))]
        {
            let start = Instant::now();
            let mut pacer = Pacer { is_busy: true, ..Pacer::new(start) };
            for group_id in 0..group_count {
                pacer.record_submission(group_id, 1000);
            }
            assert_eq!(
                pacer.get_period(start + WINDOW, false),
                expected_ms.map(Duration::from_millis)
            );
        }
    }
}
