//! Decides how long a host's groups collect commands before the next round submits them.
//!
//! A round, with its fsyncs and batches, costs far more CPU than a command. The period grows with
//! the number of active groups, and with the rate of commands, so that a few sequential
//! writers are not slowed.
//!
//! A node writes its own entries and those of each neighbour. With long periods, it starts its round
//! when a neighbour's entries arrive, and delays the fsync for the other neighbours' entries. The
//! rounds of all nodes then coincide, and each needs one fsync. `journal/decisions/raft-cpu.md` has the measurements.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

use crate::{GroupId, NodeId};

/// The length of the window in which load is measured.
const WINDOW: Duration = Duration::from_millis(100);
const MIN_PERIOD_MS: u64 = 2;
const MAX_PERIOD_MS: u64 = 16;
/// The number of commands per window that adds a millisecond to the period.
const COMMANDS_PER_PERIOD_MS: u64 = 4;
/// The fewest commands for which a hot group does not wait for the period.
const FULL_BATCH_COMMANDS: usize = 8;

/// The shortest period with which a node shares rounds with its peers.
const MIN_SHARED_PERIOD_MS: u64 = 8;
/// How long the fsync of a round waits for the peers' entries.
const MAX_SYNC_DELAY: Duration = Duration::from_millis(2);

/// The load on all groups of a host.
pub(crate) struct Pacer {
    /// While the machine is short of CPU, entries are larger and commands wait longer.
    pub is_busy: bool,
    last_round_time: Instant,
    sync_deadline: Option<Instant>,
    /// When entries last arrived from each peer that has sent some recently.
    arrival_times: BTreeMap<NodeId, Instant>,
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
            last_round_time: now,
            sync_deadline: None,
            arrival_times: BTreeMap::new(),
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
        // With powers of two, nodes under similar loads have the same period.
        let period_ms = period_ms.next_power_of_two().min(MAX_PERIOD_MS * factor);
        self.period_ms = if elapsed < WINDOW * 2 { period_ms } else { 0 };
        self.window_start = now;
    }

    /// Returns the time of the round for a command that arrives `now`. On an idle host, that is `now`.
    pub fn get_round_time(&mut self, now: Instant, has_entries_in_flight: bool) -> Instant {
        let Some(period) = self.get_period(now, has_entries_in_flight) else { return now };
        // Of two nodes with the same period, one gets the other's entries in its second half.
        let is_joining = self.get_shared_period().is_some()
            && self.arrival_times.values().any(|time| *time >= self.last_round_time + period / 2);
        if is_joining { now } else { now.max(self.last_round_time + period) }
    }

    fn get_shared_period(&self) -> Option<Duration> {
        (self.period_ms >= MIN_SHARED_PERIOD_MS).then(|| Duration::from_millis(self.period_ms))
    }

    pub fn record_round(&mut self, now: Instant) {
        let period = self.get_shared_period().unwrap_or_default();
        // The early rounds of a hot group must not postpone the fsync again and again.
        let is_shared = now >= self.last_round_time + period / 2;
        self.sync_deadline = is_shared.then_some(now + MAX_SYNC_DELAY);
        self.last_round_time = now;
        let max_age = period * 3 / 2;
        self.arrival_times.retain(|_, time| now < *time + max_age);
    }

    pub fn record_arrival(&mut self, sender: NodeId, now: Instant) {
        self.arrival_times.insert(sender, now);
    }

    /// Returns until when the fsync waits for the entries of a peer's round, if it waits `now`.
    pub fn get_sync_time(&self, now: Instant) -> Option<Instant> {
        let is_awaited = |time: &Instant| *time + MAX_SYNC_DELAY < self.last_round_time;
        self.sync_deadline.filter(|it| now < *it && self.arrival_times.values().any(is_awaited))
    }

    fn get_period(&mut self, now: Instant, has_entries_in_flight: bool) -> Option<Duration> {
        self.advance_window(now);
        (self.period_ms > MIN_PERIOD_MS || has_entries_in_flight)
            .then(|| Duration::from_millis(self.period_ms.max(MIN_PERIOD_MS)))
    }

    /// Returns the number of commands for which an entry is submitted before the period ends.
    pub fn get_full_batch_size(&self) -> usize {
        // An entry before the period ends needs an fsync and network writes of its own.
        match self.is_busy {
            true => (4 * FULL_BATCH_COMMANDS).max(self.period_ms as usize),
            false => FULL_BATCH_COMMANDS.max(2 * self.period_ms as usize),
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
    fn round_joins_a_peer_and_its_fsync_waits_for_the_other_peer() {
        let start = Instant::now();
        let get_time = |milliseconds| start + Duration::from_millis(milliseconds);
        let mut pacer = Pacer { period_ms: 16, ..Pacer::new(start) };
        pacer.record_arrival(2, get_time(7));
        assert_eq!(pacer.get_round_time(get_time(7), false), get_time(16));
        pacer.record_arrival(3, get_time(12));
        assert_eq!(pacer.get_round_time(get_time(12), false), get_time(12));
        pacer.record_round(get_time(12));
        assert_eq!(pacer.get_sync_time(get_time(12)), Some(get_time(14)));
        assert_eq!(pacer.get_sync_time(get_time(14)), None);
        pacer.record_arrival(2, get_time(13));
        assert_eq!(pacer.get_sync_time(get_time(13)), None);
        // Neither an early round nor one after an idle time waits.
        for round_time in [get_time(17), get_time(90)] {
            pacer.record_round(round_time);
            assert_eq!(pacer.get_sync_time(round_time), None);
        }
        assert_eq!(pacer.get_round_time(get_time(500), false), get_time(500));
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
