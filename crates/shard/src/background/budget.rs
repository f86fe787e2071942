//! Limits the billed requests that a node's shards make earlier than they must.
//!
//! A quiet shard flushes, writes a checkpoint and sweeps a few seconds after each change. That costs five
//! requests for one write, so the bill would follow the number of shards. Without budget, each of those
//! steps waits for its size or its age (journal/decisions/request-budget.md).

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Shard;

/// Without budget, a sweep waits for at most this many checkpoint intervals.
const MAX_SWEEP_DELAY_MULTIPLE: u32 = 20;

/// A token bucket of requests to object storage. Clones share it.
#[derive(Clone, Debug)]
pub struct RequestBudget {
    request_interval: Duration,
    burst_count: u32,
    /// When the bucket is full again.
    full_time: Arc<Mutex<Option<Instant>>>,
}

impl Default for RequestBudget {
    /// At $5 for a million requests, this is $6.50 a month.
    fn default() -> Self {
        Self::new(Duration::from_secs(2), 512)
    }
}

impl RequestBudget {
    /// Permits `burst_count` requests at once, and one for each `request_interval` on average.
    pub fn new(request_interval: Duration, burst_count: u32) -> Self {
        Self { request_interval, burst_count, full_time: Arc::default() }
    }

    /// One token suffices for any `request_count`, so small steps cannot starve a larger one.
    fn try_spend(&self, request_count: u32, now: Instant) -> bool {
        let mut full_time = self.full_time.lock();
        let start_time = full_time.map_or(now, |time| time.max(now));
        let has_token =
            start_time - now + self.request_interval <= self.request_interval * self.burst_count;
        if has_token {
            *full_time = Some(start_time + self.request_interval * request_count);
        }
        has_token
    }
}

/// When this replica first saw its current count of purged volumes.
#[derive(Default)]
pub(super) struct PurgeTracker(Mutex<Option<(u64, Instant)>>);

impl Shard {
    /// Returns whether a step of `request_count` requests may run before it is due.
    ///
    /// The erasure of a purged volume needs a checkpoint, a compaction and two sweeps. So for one
    /// sweep delay after a purge, the shard needs no budget.
    pub(super) fn try_spend_budget(&self, request_count: u32) -> bool {
        let Some(budget) = &self.config.request_budget else { return true };
        let (purge_count, now) = (self.lock_state().change_counts.purges, Instant::now());
        let mut last_purge = self.background.purges.0.lock();
        if purge_count != last_purge.map_or(0, |(count, _)| count) {
            *last_purge = Some((purge_count, now));
        }
        last_purge.is_some_and(|(_, time)| now - time < self.get_max_sweep_delay())
            || budget.try_spend(request_count, now)
    }

    pub(super) fn get_max_sweep_delay(&self) -> Duration {
        self.config.checkpoint_interval.saturating_mul(MAX_SWEEP_DELAY_MULTIPLE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spent_requests_are_the_burst_and_one_for_each_interval() {
        let (budget, start_time) = (RequestBudget::new(Duration::from_secs(2), 10), Instant::now());
        let count_steps = |seconds: std::ops::Range<u64>, request_count| {
            let times = seconds.flat_map(|second| [start_time + Duration::from_secs(second); 20]);
            times.filter(|time| budget.try_spend(request_count, *time)).count()
        };
        assert_eq!(count_steps(0..1, 1), 10);
        assert_eq!(count_steps(1..601, 3), 100);
        assert_eq!(count_steps(9000..9001, 1), 10);
    }
}
