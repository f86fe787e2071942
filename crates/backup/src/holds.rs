//! Holds, which keep a restore point's states and objects while a restored cluster reads them.
//!
//! A restore creates its hold, and then checks that the point exists. An expiry deletes points, and then
//! lists the holds. So the restore sees that its point is gone, or the expiry sees the hold.

use std::collections::BTreeSet;

use lazypage_core::{Digest, Result, bail, error};
use serde::{Deserialize, Serialize};

use crate::{Repository, RestorePoint};

/// A restored cluster's copy of its restore point.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hold {
    /// The restored cluster.
    pub cluster_id: Digest,
    /// It may have expired since.
    pub point: RestorePoint,
    /// The sequence of the newest point at the restore. A later point shows that the old cluster runs.
    pub newest_sequence: u64,
}

fn get_hold_path(cluster_id: Digest) -> String {
    format!("holds/{cluster_id}")
}

impl Repository {
    /// Returns the hold of the cluster `cluster_id`.
    pub async fn read_hold(&self, cluster_id: Digest) -> Result<Option<Hold>> {
        self.read_record(&get_hold_path(cluster_id)).await
    }

    /// Returns the clusters that have a hold, intact or not, in ascending order.
    pub async fn list_hold_ids(&self) -> Result<Vec<Digest>> {
        let paths = self.list_paths("holds").await?;
        let ids = paths.iter().filter_map(|path| path.strip_prefix("holds/")?.parse().ok());
        Ok(BTreeSet::from_iter(ids).into_iter().collect())
    }

    /// Returns all holds. It fails with `Corrupt` if one is damaged.
    pub(crate) async fn list_holds(&self) -> Result<Vec<Hold>> {
        let mut holds = Vec::new();
        for cluster_id in self.list_hold_ids().await? {
            holds.extend(self.read_hold(cluster_id).await?);
        }
        Ok(holds)
    }

    /// Holds the newest restore point that was created at or before `time_ms`, for the cluster
    /// `cluster_id` with `shard_count` shards. If that cluster has a hold, it returns its point.
    pub async fn hold_point(
        &self,
        cluster_id: Digest,
        shard_count: u32,
        time_ms: u64,
    ) -> Result<RestorePoint> {
        loop {
            if let Some(Hold { point, .. }) = self.read_hold(cluster_id).await? {
                if point.created_at_ms > time_ms {
                    bail!(
                        InvalidArgument,
                        "this cluster has begun to restore a later point; create a new cluster"
                    );
                }
                // The process that created the hold may have been killed before its fsync.
                self.sync_prefixes(vec!["holds".to_owned()]).await?;
                return Ok(point);
            }
            let point = (self.find_point(time_ms).await?).ok_or_else(|| {
                error!(SnapshotNotFound, "the backup has no restore point up to that time")
            })?;
            lazypage_shard::check_shard_count(point.cluster.shard_count, shard_count)?;
            let newest_sequence = self.list_points().await?.get_newest_sequence();
            let hold = Hold { cluster_id, point, newest_sequence };
            if self.create_record(&get_hold_path(cluster_id), &hold).await? {
                if self.list_points().await?.contains_point(&hold.point) {
                    return Ok(hold.point);
                }
                self.release_hold(cluster_id).await?;
            }
        }
    }

    /// Overwrites the hold of `hold.cluster_id`.
    pub(crate) async fn replace_hold(&self, hold: &Hold) -> Result<()> {
        self.overwrite_record(&get_hold_path(hold.cluster_id), hold).await?;
        self.sync_prefixes(vec!["holds".to_owned()]).await
    }

    /// Lets the expiry delete what only the cluster `cluster_id` needed.
    pub async fn release_hold(&self, cluster_id: Digest) -> Result<()> {
        self.delete_paths(vec![get_hold_path(cluster_id)]).await
    }
}
