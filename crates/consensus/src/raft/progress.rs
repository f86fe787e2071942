//! What a leader knows of one follower, and what it sends there next.

use std::collections::VecDeque;
use std::ops::Range;

use crate::entry::{Entry, LogId};
use crate::message::{Append, Request, RequestId};
use crate::wal::GroupLog;
use crate::{DiskPressure, Health};

/// The size of the unacknowledged entries at which no more are sent.
const MAX_IN_FLIGHT_BYTES: usize = 8 << 20;
/// The number of ticks without a reply from which every tick sends a heartbeat.
pub(super) const HEARTBEAT_TICKS: u32 = 2;
/// The number of ticks without a reply from which a follower's next reply counts as a return.
const ABSENCE_TICKS: u32 = 20;
/// The number of ticks after its return for which a follower warms up. Each group draws its own, so
/// that a node's leaderships return one at a time (journal/decisions/zone-failure.md).
const WARM_UP_TICKS: Range<u32> = 40..140;

#[derive(Default)]
pub(super) struct Progress {
    next_index: u64,
    /// The end of the prefix that the follower is known to hold now.
    pub matched_end: u64,
    /// The highest `matched_end` of this term. It counts for commits even if the follower has lost
    /// its disk since, because the follower's recovery bound includes it.
    pub acknowledged_end: u64,
    /// While set, `next_index` is a guess, and no entries are sent.
    pub is_probing: bool,
    /// The end and size of each unacknowledged append.
    in_flight: VecDeque<(u64, usize)>,
    in_flight_bytes: usize,
    /// The latest contiguous range of entries that has been sent in this term.
    sent_indexes: Range<u64>,
    /// Replies to requests with a lower serial are ignored.
    min_serial: u64,
    pub answered_serial: u64,
    pub silent_ticks: u32,
    /// While this is above 0, the follower has just returned, so it is catching up and has cold caches.
    /// A learner's warm-up starts at its promotion, so a leader that has not seen its absence also waits.
    pub remaining_warm_up_ticks: u32,
    /// For how long the follower's disk had stalled at its last reply.
    pub stalled_ticks: u32,
    /// That of the follower's disk at its last acknowledgement.
    pub disk_pressure: DiskPressure,
    pub health: Health,
    pub is_leader_unreachable: bool,
    /// The number of consecutive ticks in which the follower was healthy, and the leader had failed.
    pub healthier_ticks: u32,
    pub is_heartbeat_due: bool,
    sent_committed_end: u64,
}

impl Progress {
    /// Replies to requests before `next_serial` may concern an earlier replica on the same node.
    pub fn new(next_index: u64, next_serial: u64) -> Self {
        Self { next_index, min_serial: next_serial, ..Self::default() }
    }

    /// Returns whether a heartbeat is due.
    pub fn handle_tick(&mut self, committed_end: u64, is_voter: bool) -> bool {
        self.silent_ticks = self.silent_ticks.saturating_add(1);
        if is_voter {
            self.remaining_warm_up_ticks = self.remaining_warm_up_ticks.saturating_sub(1);
        } else if self.remaining_warm_up_ticks == 0 {
            self.start_warm_up();
        }
        self.is_heartbeat_due |= self.silent_ticks >= HEARTBEAT_TICKS
            || self.is_probing
            || self.sent_committed_end < committed_end;
        self.is_heartbeat_due
    }

    /// Ignores the replies to all requests sent so far, and asks the follower what it holds.
    pub fn start_probe(&mut self, next_serial: u64) {
        (self.min_serial, self.is_probing, self.is_heartbeat_due) = (next_serial, true, true);
    }

    #[allow(clippy::disallowed_methods, reason = "the simulation seeds it")]
    fn start_warm_up(&mut self) {
        self.remaining_warm_up_ticks = rand::random_range(WARM_UP_TICKS);
    }

    /// Returns whether the reply to the request `serial` counts.
    pub fn admit_reply(&mut self, serial: u64) -> bool {
        if serial >= self.min_serial {
            if self.silent_ticks >= ABSENCE_TICKS {
                self.start_warm_up();
            }
            self.answered_serial = self.answered_serial.max(serial);
            self.silent_ticks = 0;
        }
        serial >= self.min_serial
    }

    pub fn handle_acknowledgement(&mut self, synced_end: u64) {
        (self.is_probing, self.stalled_ticks) = (false, 0);
        self.matched_end = self.matched_end.max(synced_end);
        self.acknowledged_end = self.acknowledged_end.max(synced_end);
        self.next_index = self.next_index.max(synced_end);
        while let Some((_, byte_count)) = self.in_flight.pop_front_if(|it| it.0 <= synced_end) {
            self.in_flight_bytes -= byte_count;
        }
    }

    /// Records what an acknowledgement reports. A node that has failed warms up afterwards, so that a
    /// busy group does not follow a fault that comes and goes.
    pub fn record_condition(
        &mut self,
        disk_pressure: DiskPressure,
        health: Health,
        is_leader_unreachable: bool,
    ) {
        if self.health == Health::Failed && health != Health::Failed {
            self.start_warm_up();
        }
        (self.disk_pressure, self.health) = (disk_pressure, health);
        self.is_leader_unreachable = is_leader_unreachable;
    }

    /// Continues after `candidate`, the last entry that the follower may share with the leader.
    pub fn rewind_to(&mut self, candidate: Option<LogId>, next_serial: u64) {
        self.next_index = candidate.map_or(0, LogId::get_end);
        self.matched_end = self.matched_end.min(self.next_index);
        self.in_flight.clear();
        self.in_flight_bytes = 0;
        self.start_probe(next_serial);
    }

    /// Returns whether the follower has reported that it lacks an entry that was sent to it.
    pub fn has_lost_entries(&self) -> bool {
        self.sent_indexes.contains(&self.next_index)
    }

    pub fn has_sendable_entries(&self, log: &GroupLog) -> bool {
        !self.is_probing
            && self.in_flight_bytes < MAX_IN_FLIGHT_BYTES
            && (log.get_first_index()..log.get_end()).contains(&self.next_index)
    }

    /// Returns the request that is due, if any. It stops taking entries at `max_bytes`.
    pub fn build_request(
        &mut self,
        log: &GroupLog,
        id: RequestId,
        committed_end: u64,
        max_bytes: usize,
    ) -> Option<Request> {
        let has_entries = max_bytes > 0 && self.has_sendable_entries(log);
        if !std::mem::take(&mut self.is_heartbeat_due) && !has_entries {
            return None;
        }
        if self.next_index < log.get_first_index() {
            // This is the newest snapshot, even if this leader has not applied its announcement:
            // the checkpoint of an older one may be deleted.
            let snapshot =
                log.state.snapshot.clone().expect("a snapshot covers the purged entries");
            return Some(Request::InstallSnapshot(id, Box::new(snapshot)));
        }
        let previous = self.next_index.checked_sub(1).and_then(|index| log.get_log_id(index));
        let mut entries = Vec::new();
        if has_entries {
            entries = log.get_entries(self.next_index..u64::MAX, max_bytes);
            let byte_count = entries.iter().map(Entry::estimate_bytes).sum();
            if !self.has_lost_entries() && self.next_index != self.sent_indexes.end {
                self.sent_indexes = self.next_index..self.next_index;
            }
            self.next_index += entries.len() as u64;
            self.sent_indexes.end = self.sent_indexes.end.max(self.next_index);
            self.in_flight.push_back((self.next_index, byte_count));
            self.in_flight_bytes += byte_count;
        }
        self.sent_committed_end = committed_end;
        Some(Request::Append(Append { id, previous, entries, committed_end }))
    }
}
