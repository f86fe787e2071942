//! A lower bound on LSNs that rises as time passes.
//!
//! Deadlines are rounded up to a fraction of the retention, so the size of a floor does not depend
//! on the commit rate, and it never rises early.

use std::collections::VecDeque;

use lazypage_core::Lsn;
use serde::{Deserialize, Serialize};

/// The number of steps per retention period. The floor rises at most one step late.
const STEP_COUNT: u64 = 16;

/// Returns `now_ms + duration_ms`, rounded up to a multiple of `duration_ms / step_count`.
pub(crate) fn round_deadline(now_ms: u64, duration_ms: u64, step_count: u64) -> u64 {
    let step_ms = (duration_ms / step_count).max(1);
    now_ms.saturating_add(duration_ms).div_ceil(step_ms).saturating_mul(step_ms)
}

/// A lower bound on LSNs, and the steps in which it will rise.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Floor {
    lsn: Lsn,
    /// (deadline, LSN), ascending in both.
    steps: VecDeque<(u64, Lsn)>,
}

impl Floor {
    pub fn starting_at(lsn: Lsn) -> Self {
        Self { lsn, steps: VecDeque::new() }
    }

    pub fn get_lsn(&self) -> Lsn {
        self.lsn
    }

    /// Schedules the floor to reach `lsn` no earlier than `retention_ms` after `now_ms`.
    pub fn schedule_step(&mut self, lsn: Lsn, now_ms: u64, retention_ms: u64) {
        let deadline_ms = round_deadline(now_ms, retention_ms, STEP_COUNT);
        match self.steps.back_mut() {
            Some(last) if last.0 >= deadline_ms => last.1 = lsn,
            _ => self.steps.push_back((deadline_ms, lsn)),
        }
    }

    pub fn get_next_deadline(&self) -> Option<u64> {
        self.steps.front().map(|&(deadline_ms, _)| deadline_ms)
    }

    /// Translates every deadline to another clock.
    pub fn translate_deadlines(&mut self, translate: impl Fn(u64) -> u64) {
        self.steps.iter_mut().for_each(|step| step.0 = translate(step.0));
    }

    /// Moves the steps that were scheduled for `old_ms` to where `new_ms` puts them, never earlier.
    /// A step of `old_ms` may have been rounded up, so `new_ms` = 0 takes all steps at once instead.
    pub fn change_retention(&mut self, old_ms: u64, new_ms: u64) {
        self.translate_deadlines(|deadline_ms| match new_ms {
            0 => 0,
            _ => deadline_ms.saturating_add(new_ms).saturating_sub(old_ms),
        });
    }

    /// Delays the steps that were scheduled for `old_ms`, or for more, so that they last for `new_ms`.
    /// No step moves beyond one that is scheduled at `now_ms`. A shorter `new_ms` has no effect.
    pub fn extend_retention(&mut self, old_ms: u64, new_ms: u64, now_ms: u64) {
        let max_deadline_ms = round_deadline(now_ms, new_ms, STEP_COUNT);
        self.translate_deadlines(|deadline_ms| {
            let extended_ms = deadline_ms.saturating_add(new_ms.saturating_sub(old_ms));
            extended_ms.min(max_deadline_ms).max(deadline_ms)
        });
    }

    /// Takes the steps that are due at `now_ms`.
    pub fn apply_expiry(&mut self, now_ms: u64) {
        while let Some((_, lsn)) = self.steps.pop_front_if(|step| step.0 <= now_ms) {
            self.lsn = lsn;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        /// Each event is a delay, and then a commit or a new retention.
        #[test]
        fn commit_is_kept_for_the_longest_retention_since_it_was_made(
            events in vec((0..300_u64, proptest::option::weighted(0.3, 0..1000_u64)), 1..60),
        ) {
            let (mut floor, mut now_ms, mut retention_ms) = (Floor::default(), 0, 100);
            // The time and the required deadline of the commit with the LSN `index + 1`.
            let mut commits = Vec::<(u64, u64)>::new();
            for (delay_ms, new_retention_ms) in events {
                now_ms += delay_ms;
                floor.apply_expiry(now_ms);
                let (expired, retained) = commits.split_at_mut(floor.get_lsn() as usize);
                prop_assert!(expired.iter().all(|&(_, deadline_ms)| deadline_ms <= now_ms));
                if let Some(new_ms) = new_retention_ms {
                    floor.extend_retention(retention_ms, new_ms, now_ms);
                    retained.iter_mut().for_each(|it| it.1 = it.1.max(it.0 + new_ms));
                    retention_ms = new_ms;
                } else {
                    commits.push((now_ms, now_ms + retention_ms));
                    floor.schedule_step(commits.len() as Lsn, now_ms, retention_ms);
                }
            }
            floor.apply_expiry(now_ms + 1000 + 1000 / STEP_COUNT);
            prop_assert_eq!(floor.get_lsn(), commits.len() as Lsn);
        }
    }
}
