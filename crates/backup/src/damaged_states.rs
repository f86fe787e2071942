//! Replaces the damaged states of a hold, so that a restore reaches the other shards.
//!
//! The nodes and the expiry read only the hold's copy of the point, so they follow the replacement.

use std::collections::BTreeSet;

use lazypage_core::{Digest, ErrorKind, Result, bail, error};

use crate::{Repository, RestorePoint, point::ShardEntry};

impl Repository {
    /// In the hold of `cluster_id`, replaces each damaged state of `shard_ids` with the newest intact
    /// earlier one, or else with an empty one. Those shards must not have begun the restore. Returns the
    /// held point.
    pub async fn replace_damaged_states(
        &self,
        cluster_id: Digest,
        shard_ids: &[u32],
    ) -> Result<RestorePoint> {
        let mut hold = (self.read_hold(cluster_id).await?)
            .ok_or_else(|| error!(Unavailable, "the hold of cluster {cluster_id} is released"))?;
        let (mut damaged_ids, mut damaged_names) = (Vec::new(), BTreeSet::new());
        for (shard_id, entry) in (0..).zip(&hold.point.shards) {
            if shard_ids.contains(&shard_id)
                && let Some(name) = self.find_damaged_blob(entry).await?
            {
                damaged_ids.push(shard_id);
                damaged_names.insert(name.clone());
            }
        }
        if damaged_ids.is_empty() {
            return Ok(hold.point);
        }
        let original = hold.point.clone();
        loop {
            let (mut points, _) = self.read_all_points().await?;
            points.retain(|it| it.sequence < original.sequence && it.cluster == original.cluster);
            let mut used_points = Vec::new();
            for &shard_id in &damaged_ids {
                let earlier = self.find_intact_state(&points, shard_id, &mut damaged_names).await?;
                used_points.extend(earlier);
                let index = shard_id as usize;
                hold.point.shards[index] = match earlier {
                    Some(point) => point.shards[index].clone(),
                    None => ShardEntry::build_empty(original.shards[index].time_ms),
                };
            }
            if hold.point.shards.iter().all(ShardEntry::is_empty) {
                bail!(Corrupt, "the backup has no intact state of any shard");
            }
            self.replace_hold(&hold).await?;
            // As in `hold_point`, an expiry that has missed this hold has deleted its points before.
            let listing = self.list_points().await?;
            if used_points.iter().all(|point| listing.contains_point(point)) {
                return Ok(hold.point);
            }
        }
    }

    /// Returns the last of `points` with an intact state of the shard `shard_id`. It skips the states with
    /// a blob in `damaged_names`, and adds the damaged blobs that it reads.
    pub(crate) async fn find_intact_state<'a>(
        &self,
        points: &'a [RestorePoint],
        shard_id: u32,
        damaged_names: &mut BTreeSet<String>,
    ) -> Result<Option<&'a RestorePoint>> {
        for point in points.iter().rev() {
            if let Some(entry) = point.shards.get(shard_id as usize)
                && !entry.iter_blob_names().any(|name| damaged_names.contains(name))
            {
                let Some(name) = self.find_damaged_blob(entry).await? else {
                    return Ok(Some(point));
                };
                damaged_names.insert(name.clone());
            }
        }
        Ok(None)
    }

    /// Returns a blob of `entry` that is missing or does not match its digest.
    pub(crate) async fn find_damaged_blob<'a>(
        &self,
        entry: &'a ShardEntry,
    ) -> Result<Option<&'a String>> {
        for name in entry.iter_blob_names() {
            match self.read_blob(name).await {
                Err(error) if error.kind == ErrorKind::Corrupt => return Ok(Some(name)),
                result => drop(result?),
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lazypage_core::wire::ClusterIdentity;
    use object_store::memory::InMemory;

    use super::*;
    use crate::state_codec::compress_state;

    /// For each point, the indexes of the base and the delta of shard 0 among the blobs.
    const BLOB_INDEXES: [(usize, Option<usize>); 5] =
        [(0, None), (0, Some(1)), (2, None), (2, Some(3)), (2, Some(3))];
    const BLOB_COUNT: usize = 4;

    /// Stores the points of `BLOB_INDEXES` with an intact shard 1, and deletes the blobs in `damage_mask`.
    /// The content of each state is the index of its last blob.
    async fn store_points(repository: &Repository, damage_mask: u32) -> Vec<RestorePoint> {
        let mut names = Vec::new();
        for index in 0..=BLOB_COUNT as u8 {
            let base = if index % 2 == 1 { vec![index - 1] } else { Vec::new() };
            let blob = compress_state(&[index], &base).unwrap();
            names.push(repository.write_blob(1, blob).await.unwrap());
            if damage_mask >> index & 1 == 1 {
                repository.delete_paths(vec![names[index as usize].clone()]).await.unwrap();
            }
        }
        let mut points = Vec::new();
        for (sequence, blob_indexes) in (1..).zip(BLOB_INDEXES) {
            let shards = [blob_indexes, (BLOB_COUNT, None)].map(|(base, delta)| ShardEntry {
                time_ms: sequence,
                base: names[base].clone(),
                delta: delta.map(|index| names[index].clone()),
                ..ShardEntry::default()
            });
            let point = RestorePoint {
                sequence,
                cluster: ClusterIdentity { cluster_id: Digest::default(), shard_count: 2 },
                created_at_ms: sequence,
                shards: shards.into(),
                revocations: String::new(),
                is_discontinuous: false,
                id: 0,
            };
            assert_eq!(repository.add_point(&point, sequence - 1).await, Ok(true));
            points.push(point);
        }
        points
    }

    #[tokio::test]
    async fn restore_uses_the_newest_intact_states_up_to_its_point_and_after_it() {
        for damage_mask in 0..1 << BLOB_COUNT {
            let repository = Repository::new(Arc::new(InMemory::new()));
            let points = store_points(&repository, damage_mask).await;
            let is_intact = |point_index: &usize| {
                let (base, delta) = BLOB_INDEXES[*point_index];
                delta.into_iter().chain([base]).all(|index| damage_mask >> index & 1 == 0)
            };
            for (point_index, point) in points.iter().enumerate() {
                let context = format!("damage_mask {damage_mask:b}, point_index {point_index}");
                let cluster_id = Digest::hash_bytes(&[point_index as u8]);
                repository.hold_point(cluster_id, 2, point.created_at_ms).await.unwrap();
                let unchanged = repository.replace_damaged_states(cluster_id, &[1]).await;
                assert_eq!(unchanged.as_ref(), Ok(point), "{context}");

                let mut expected = point.clone();
                expected.shards[0] = match (0..=point_index).rfind(is_intact) {
                    Some(index) => points[index].shards[0].clone(),
                    None => ShardEntry::build_empty(point.created_at_ms),
                };
                let actual = repository.replace_damaged_states(cluster_id, &[0, 1]).await;
                assert_eq!(actual.as_ref(), Ok(&expected), "{context}");
                let held = repository.hold_point(cluster_id, 2, u64::MAX).await;
                assert_eq!(held, Ok(expected), "{context}");

                let later_index = (point_index + 1..points.len()).rfind(is_intact);
                let expected_state = later_index.map(|index| {
                    let (base, delta) = BLOB_INDEXES[index];
                    vec![delta.unwrap_or(base) as u8].into()
                });
                let actual_state = repository.read_later_state(point, 0).await;
                assert_eq!(actual_state, Ok(expected_state), "{context}");
            }
        }
    }
}
