//! A replica's counters, and the gauges that sum over its volumes.

use std::{collections::HashSet, time::Duration};

use tokio::time::Instant;

use crate::{Shard, ShardStatistics};

/// How long [`Shard::get_recent_statistics`] reuses the sums over the volumes.
const MAX_SUM_AGE: Duration = Duration::from_secs(10);

impl Shard {
    /// Returns gauges and counters. Its cost is proportional to the number of layers.
    pub fn get_statistics(&self) -> ShardStatistics {
        self.add_counters(self.sum_volumes())
    }

    /// Like [`Self::get_statistics`], for frequent calls. While the shard has no new or removed
    /// layer, its sums over the volumes may be 10 s old.
    pub fn get_recent_statistics(&self) -> ShardStatistics {
        let change_count = self.lock_state().change_counts.storage;
        let mut cached = self.background.volume_sums.lock();
        cached.take_if(|(time, count, _)| time.elapsed() >= MAX_SUM_AGE || *count != change_count);
        let (.., sums) =
            cached.get_or_insert_with(|| (Instant::now(), change_count, self.sum_volumes()));
        self.add_counters(sums.clone())
    }

    fn sum_volumes(&self) -> ShardStatistics {
        let mut sums = ShardStatistics::default();
        let mut shared_extents = HashSet::new();
        for volume in self.lock_state().iter_volumes() {
            let layer_count = volume.manifest.get_layers().len() as u64;
            sums.volume_count += u64::from(volume.deletion.is_none());
            sums.deleted_volume_count += u64::from(volume.deletion.is_some());
            sums.lease_count += volume.retention.get_leases().len() as u64;
            sums.layer_count += layer_count;
            sums.max_layers_per_volume = sums.max_layers_per_volume.max(layer_count);
            let may_share = volume.fork_origin.is_some() || volume.ancestor_id.is_some();
            let extents =
                volume.iter_extents().filter(|extent| !may_share || shared_extents.insert(*extent));
            sums.stored_bytes += extents.map(|extent| extent.length).sum::<u64>();
        }
        sums
    }

    fn add_counters(&self, sums: ShardStatistics) -> ShardStatistics {
        let counters = self.background.counters.lock().clone();
        let unflushed_bytes = self.lock_state().get_unflushed_bytes();
        ShardStatistics {
            volume_count: sums.volume_count,
            deleted_volume_count: sums.deleted_volume_count,
            lease_count: sums.lease_count,
            layer_count: sums.layer_count,
            max_layers_per_volume: sums.max_layers_per_volume,
            stored_bytes: sums.stored_bytes,
            unflushed_bytes,
            log_bytes: self.group.get_metrics().log_bytes,
            ..counters
        }
    }
}
