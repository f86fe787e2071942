//! A restore point: one captured state of each shard, and the revoked devices.

use std::{collections::BTreeSet, time::SystemTime};

use lazypage_core::{VolumeId, wire::ClusterIdentity};
use lazypage_layers::StoredObject;
use lazypage_shard::CaptureSummary;
use serde::{Deserialize, Serialize};

/// Returns the Unix time in milliseconds.
pub fn read_time_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// What one restore needs. Its times are Unix times, by the earlier of the clocks of `backup run` and a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestorePoint {
    /// Ascending from 1.
    pub sequence: u64,
    /// The cluster that it is a copy of.
    pub cluster: ClusterIdentity,
    /// It has no commit from after this time, also by the clocks that have dated those commits.
    pub created_at_ms: u64,
    pub(crate) shards: Vec<ShardEntry>,
    /// The blob with the names of the revoked devices.
    pub(crate) revocations: String,
    /// It refers to an object that the previous point proves to be garbage, or has a lower watermark.
    /// That happens after the cluster has returned to an earlier state, or if a shard's state may be older
    /// than that of a claim which this point has skipped.
    pub(crate) is_discontinuous: bool,
    /// Random. It tells the claims of one sequence apart.
    pub(crate) id: u64,
}

/// One shard of a [`RestorePoint`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ShardEntry {
    /// The state has every commit from before this time.
    pub time_ms: u64,
    /// The blob with a whole state. In a hold, an empty name stands for a state without volumes.
    pub base: String,
    /// The blob with the difference from `base`.
    pub delta: Option<String>,
    /// The bytes that further deltas on `base` may take before a new base is stored.
    pub delta_budget_bytes: u64,
    pub volume_count: u64,
    pub last_purged_id: Option<VolumeId>,
}

impl ShardEntry {
    /// Returns the entry of a shard that is restored without volumes.
    pub fn build_empty(time_ms: u64) -> Self {
        Self { time_ms, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.base.is_empty()
    }

    pub fn iter_blob_names(&self) -> impl Iterator<Item = &String> {
        self.delta.iter().chain([&self.base]).filter(|name| !name.is_empty())
    }
}

impl RestorePoint {
    /// Returns the time before which it has every commit.
    pub fn get_time_ms(&self) -> u64 {
        self.shards.iter().map(|shard| shard.time_ms).min().unwrap_or(0)
    }

    /// Returns the time before which it has every commit of the shard `shard_id`, or 0 if there is none.
    pub fn get_shard_time_ms(&self, shard_id: u32) -> u64 {
        self.shards.get(shard_id as usize).map_or(0, |shard| shard.time_ms)
    }

    /// Returns the number of volumes, without deleted ones.
    pub fn count_volumes(&self) -> u64 {
        self.shards.iter().map(|shard| shard.volume_count).sum()
    }

    pub(crate) fn iter_blob_names(&self) -> impl Iterator<Item = &String> {
        self.shards.iter().flat_map(ShardEntry::iter_blob_names).chain([&self.revocations])
    }

    /// Returns the shards of a held point that have no intact state, and are restored without volumes.
    pub fn list_lost_shards(&self) -> Vec<u32> {
        (0..).zip(&self.shards).filter(|(_, entry)| entry.is_empty()).map(|(id, _)| id).collect()
    }

    /// Returns whether a volume was purged between this point and `next`.
    pub(crate) fn precedes_purge(&self, next: &Self) -> bool {
        let mut pairs = self.shards.iter().zip(&next.shards);
        pairs.any(|(shard, next)| shard.last_purged_id != next.last_purged_id)
    }
}

/// The objects of one restore point, with the watermarks of its shards.
pub(crate) struct PointObjects {
    pub referenced: BTreeSet<StoredObject>,
    watermarks: Vec<Option<lazypage_layers::ObjectId>>,
}

impl PointObjects {
    /// `summaries` has one item for each shard, in order.
    pub fn collect<'a>(summaries: impl Iterator<Item = &'a CaptureSummary> + Clone) -> Self {
        Self {
            referenced: summaries.clone().flat_map(|summary| &summary.objects).copied().collect(),
            watermarks: summaries.map(|summary| summary.watermark).collect(),
        }
    }

    /// Returns whether neither this point nor a continuation of it refers to `object`.
    pub fn is_garbage(&self, object: &StoredObject) -> bool {
        let watermark = self.watermarks.get(object.id.shard as usize).copied().flatten();
        Some(object.id) <= watermark && !self.referenced.contains(object)
    }

    /// Returns whether all garbage of `previous` is garbage of this point too.
    pub fn is_continuation_of(&self, previous: &Self) -> bool {
        self.watermarks.iter().zip(&previous.watermarks).all(|(new, old)| new >= old)
            && !self.referenced.iter().any(|object| previous.is_garbage(object))
    }
}
