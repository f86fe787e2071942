//! When a client whose call was forwarded connects to the leader. No I/O or clock.
//!
//! The handshake starts with the next call, so a wake with one call makes none. No call waits for
//! it, except one that its first flight carries (`journal/decisions/following-leaders.md`).

use std::collections::HashMap;
use std::time::{Duration, Instant};

use super::pool::Target;

/// The least time between two handshakes with a leader that the client could not reach.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SwitchAttempt {
    First,
    /// An earlier handshake has failed, so no call may depend on this one.
    Repeated,
}

enum Switch {
    Due(SwitchAttempt),
    Started(Instant),
}

/// The leaders that `Route` frames have named, and to which the client has no connection.
#[derive(Default)]
pub(super) struct LeaderSwitches(HashMap<Target, Switch>);

impl LeaderSwitches {
    /// Records that a call was forwarded to `leader`.
    pub fn record_forward(&mut self, leader: Target, now: Instant) {
        let switch = self.0.entry(leader).or_insert(Switch::Due(SwitchAttempt::First));
        if matches!(switch, Switch::Started(time) if now - *time >= RETRY_INTERVAL) {
            *switch = Switch::Due(SwitchAttempt::Repeated);
        }
    }

    /// Returns the target of `endpoint_index` to which the caller must connect, if there is one.
    pub fn start_switch(
        &mut self,
        endpoint_index: usize,
        now: Instant,
    ) -> Option<(Target, SwitchAttempt)> {
        self.0.iter_mut().find_map(|(target, switch)| match *switch {
            Switch::Due(attempt) if target.endpoint_index == endpoint_index => {
                *switch = Switch::Started(now);
                Some((*target, attempt))
            }
            _ => None,
        })
    }

    pub fn is_started(&self, target: Target) -> bool {
        matches!(self.0.get(&target), Some(Switch::Started(_)))
    }

    /// Records a connection to `target`, and returns whether it ends a switch.
    pub fn finish_switch(&mut self, target: Target) -> bool {
        self.0.remove(&target).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unreachable_leader_gets_one_handshake_per_interval() {
        let (leader, start_time) = (Target { endpoint_index: 1, is_https: false }, Instant::now());
        let mut switches = LeaderSwitches::default();
        let attempts = (0..25).filter_map(|second| {
            let now = start_time + Duration::from_secs(second);
            switches.record_forward(leader, now);
            assert_eq!(switches.start_switch(0, now), None);
            Some((second, switches.start_switch(1, now)?.1))
        });
        let (first, repeated) = (SwitchAttempt::First, SwitchAttempt::Repeated);
        assert_eq!(Vec::from_iter(attempts), [(0, first), (10, repeated), (20, repeated)]);
    }
}
