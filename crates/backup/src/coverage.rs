//! Lets a single round end once the points of another process have every commit from before its start.
//!
//! It compares no clocks of two machines. The first point that is claimed after the start is the baseline.
//! The next capture of a shard may have begun before the baseline was added, but the one after it has not.

use lazypage_core::{Result, wire::ClusterIdentity};

use crate::{Repository, RestorePoint, point_log::parse_sequence};

const REQUIRED_ADVANCE_COUNT: u32 = 2;

/// How far the points of `cluster` have advanced since the start of one process.
pub(crate) struct Coverage {
    cluster: ClusterIdentity,
    /// The lowest sequence that is unread, and was unclaimed at the start.
    next_sequence: u64,
    /// For each shard, its highest time since the baseline, and how often that has increased.
    shards: Vec<(u64, u32)>,
}

impl Coverage {
    /// `next_sequence` is above every claim in a listing from after the start.
    pub fn new(cluster: ClusterIdentity, next_sequence: u64) -> Self {
        Self { cluster, next_sequence, shards: Vec::new() }
    }

    /// Reads the new points. Returns the newest, if it has every commit from before the start.
    pub async fn find_covering_point(
        &mut self,
        repository: &Repository,
    ) -> Result<Option<RestorePoint>> {
        let is_new = |path: &String| parse_sequence(path) >= Some(self.next_sequence);
        let paths = repository.list_points().await?.iter_points().filter(is_new).collect();
        let (points, _) = repository.read_points(paths).await?;
        let points = points.into_iter().map(|point| self.record_point(&point).then_some(point));
        let Some(point) = Vec::from_iter(points).pop().flatten() else { return Ok(None) };
        // Its writer may not have reached its fsync.
        repository.sync_points().await?;
        let listing = repository.list_points().await?;
        Ok(repository.are_later_claims_continuous(&listing, &point).await?.then_some(point))
    }

    /// Returns whether each shard of `point` was captured after the start.
    fn record_point(&mut self, point: &RestorePoint) -> bool {
        self.next_sequence = point.sequence + 1;
        if point.cluster != self.cluster {
            self.shards.clear();
            return false;
        }
        if self.shards.is_empty() || point.is_discontinuous {
            self.shards = point.shards.iter().map(|entry| (entry.time_ms, 0)).collect();
            return false;
        }
        for ((time_ms, advance_count), entry) in self.shards.iter_mut().zip(&point.shards) {
            if entry.time_ms > *time_ms {
                (*time_ms, *advance_count) = (entry.time_ms, *advance_count + 1);
            }
        }
        self.shards.iter().all(|(_, advance_count)| *advance_count >= REQUIRED_ADVANCE_COUNT)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lazypage_core::Digest;
    use object_store::memory::InMemory;

    use super::*;
    use crate::point::ShardEntry;

    #[tokio::test]
    async fn point_covers_the_start_after_two_advances_of_each_shard_since_the_baseline() {
        let repository = Repository::new(Arc::new(InMemory::new()));
        let cluster = ClusterIdentity { cluster_id: Digest::default(), shard_count: 2 };
        let mut coverage = Coverage::new(cluster, 2);
        let steps = [
            ([1, 1], false, false),
            ([2, 2], false, false),
            ([3, 3], false, false),
            ([4, 3], false, false),
            ([5, 5], false, true),
            ([6, 3], true, false),
        ];
        for (sequence, (times_ms, is_discontinuous, is_expected)) in (1..).zip(steps) {
            let shards = times_ms.map(|time_ms| ShardEntry { time_ms, ..ShardEntry::default() });
            let point = RestorePoint {
                sequence,
                cluster,
                created_at_ms: 0,
                shards: shards.into(),
                revocations: String::new(),
                is_discontinuous,
                id: 0,
            };
            assert_eq!(repository.add_point(&point, sequence - 1).await, Ok(true));
            let actual = coverage.find_covering_point(&repository).await;
            assert_eq!(actual, Ok(is_expected.then_some(point)), "sequence {sequence}");
        }
    }
}
