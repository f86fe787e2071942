//! Bounds the time that scripts waste inline before they go to a worker. No I/O or clock.
//!
//! Wasted time is charged to the device and to the SQL text, each within its volume. While either is
//! over its allowance, its scripts skip the inline attempt. A script that then waits for a worker gets
//! a late attempt from a second allowance of its device, so a short one need not wait for long ones.

use std::{
    hash::{BuildHasher, Hash, Hasher, RandomState},
    time::{Duration, Instant},
};

use lazypage_core::{VolumeId, script::Script};
use parking_lot::RwLock;
use quick_cache::sync::Cache;

/// Wasted time is repaid at this multiple, so one key wastes a few percent of a core.
const REPAYMENT_FACTOR: u32 = 100;
/// The debt that is tolerated.
const MAX_DEBT: Duration = Duration::from_secs(2);
/// One attempt counts as at most this, so that only repeated waste excludes a key.
const MAX_CHARGED_TIME: Duration = Duration::from_millis(15);
/// A complete inline run repays this much of its text's debt, so a text that rarely fails stays inline.
const REPAYMENT_PER_RUN: Duration = Duration::from_millis(100);
const CAPACITY: usize = 16_384;

/// Which allowance of its device an inline attempt uses.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq)]
pub enum Attempt {
    #[default]
    Immediate,
    /// The script has skipped its immediate attempt, and has waited for a worker.
    Late,
}

/// The volume and the device of an attempt.
pub type AttemptOwner<'a> = (VolumeId, &'a str, Attempt);

/// The debts of a node's devices and SQL texts.
pub struct Penalties {
    hasher: RandomState,
    /// When the debt of each key is repaid.
    repayment_times: Cache<u64, Instant>,
    /// The latest of those times.
    latest_repayment_time: RwLock<Option<Instant>>,
}

impl Default for Penalties {
    fn default() -> Self {
        let (hasher, latest_repayment_time) = Default::default();
        Self { hasher, repayment_times: Cache::new(CAPACITY), latest_repayment_time }
    }
}

impl Penalties {
    fn compute_keys(&self, owner: AttemptOwner, script: &Script) -> [u64; 2] {
        let mut hasher = self.hasher.build_hasher();
        owner.0.hash(&mut hasher);
        script.statements.iter().for_each(|statement| statement.sql.hash(&mut hasher));
        [hasher.finish(), self.hasher.hash_one(owner)]
    }

    /// Returns whether `script` may be attempted inline.
    pub fn permits_attempt(&self, owner: AttemptOwner, script: &Script, now: Instant) -> bool {
        let is_tolerated = |time: Option<Instant>| time.is_none_or(|time| time <= now + MAX_DEBT);
        is_tolerated(*self.latest_repayment_time.read())
            || (self.compute_keys(owner, script).iter())
                .all(|key| is_tolerated(self.repayment_times.get(key)))
    }

    /// Records that `script` has run inline to its end.
    pub fn record_complete_run(&self, owner: AttemptOwner, script: &Script, now: Instant) {
        if self.latest_repayment_time.read().is_some_and(|time| time > now)
            && let [text_key, _] = self.compute_keys(owner, script)
            && let Some(time) = self.repayment_times.get(&text_key).filter(|time| *time > now)
        {
            self.repayment_times
                .insert(text_key, now + (time - now).saturating_sub(REPAYMENT_PER_RUN));
        }
    }

    /// Records that an inline attempt of `script` has wasted `duration`.
    pub fn charge_time(
        &self,
        owner: AttemptOwner,
        script: &Script,
        duration: Duration,
        now: Instant,
    ) {
        for key in self.compute_keys(owner, script) {
            let start_time = self.repayment_times.get(&key).map_or(now, |time| time.max(now));
            let time = start_time + duration.min(MAX_CHARGED_TIME) * REPAYMENT_FACTOR;
            self.repayment_times.insert(key, time);
            let mut latest_time = self.latest_repayment_time.write();
            *latest_time = latest_time.max(Some(time));
        }
    }
}

#[cfg(test)]
mod tests {
    use lazypage_core::script::Statement;

    use super::{Attempt::*, *};

    #[test]
    fn rare_waste_of_a_frequent_text_excludes_only_its_device() {
        let (penalties, now, volume) = (Penalties::default(), Instant::now(), VolumeId([1; 16]));
        let script = Script { statements: vec![Statement::new("frequent")], ..Script::default() };
        for _ in 0..3 {
            penalties.charge_time((volume, "a", Immediate), &script, Duration::from_secs(9), now);
            assert!(penalties.permits_attempt((volume, "b", Immediate), &script, now));
            (0..15).for_each(|_| {
                penalties.record_complete_run((volume, "b", Immediate), &script, now)
            });
        }
        (0..100)
            .for_each(|_| penalties.record_complete_run((volume, "a", Immediate), &script, now));
        assert!(!penalties.permits_attempt((volume, "a", Immediate), &script, now));
    }

    #[test]
    fn repeated_waste_excludes_its_device_and_its_sql_until_it_is_repaid() {
        let (penalties, now, volume) = (Penalties::default(), Instant::now(), VolumeId([1; 16]));
        let [slow, fast] = ["slow", "fast"]
            .map(|sql| Script { statements: vec![Statement::new(sql)], ..Script::default() });
        penalties.charge_time((volume, "a", Immediate), &slow, Duration::from_secs(9), now);
        assert!(penalties.permits_attempt((volume, "a", Immediate), &slow, now));
        penalties.charge_time((volume, "a", Immediate), &slow, Duration::from_secs(9), now);
        for (owner, script, seconds, expected) in [
            ((volume, "a", Immediate), &fast, 0, false),
            ((volume, "a", Late), &fast, 0, true),
            ((volume, "a", Late), &slow, 0, false),
            ((volume, "b", Immediate), &slow, 0, false),
            ((volume, "b", Immediate), &fast, 0, true),
            ((VolumeId([2; 16]), "a", Immediate), &slow, 0, true),
            ((volume, "a", Immediate), &slow, 1, true),
        ] {
            let time = now + Duration::from_secs(seconds);
            assert_eq!(penalties.permits_attempt(owner, script, time), expected, "{owner:?}");
        }
    }
}
