//! Deletes old restore points, and then the blobs and objects that only they needed.
//!
//! The rule for objects is that of a shard's sweep. An object at or below a point's watermark that the
//! point does not refer to is in no continuation of it. So only the oldest point, the discontinuous ones
//! and the held ones are read, however many there are.

use std::{collections::BTreeSet, time::Duration};

use lazypage_core::Result;
use lazypage_layers::StoredObject;
use parking_lot::Mutex;

use crate::{
    Hold, Repository, RestorePoint,
    repository::{get_object_path, parse_blob_sequence},
    retention::convert_to_millis,
};

const HOUR_MS: u64 = 60 * 60 * 1000;

/// Returns the sequences of the `points`, which are ascending, that are not retained at `now_ms`.
///
/// A point is retained for `retention_ms` after the next one was created. After an hour, that holds only
/// for the last point of each hour, and for those before a purge or next to a discontinuity.
fn select_expired(points: &[RestorePoint], now_ms: u64, retention_ms: u64) -> BTreeSet<u64> {
    let get_age_ms = |next: &RestorePoint| now_ms.saturating_sub(next.created_at_ms);
    let pairs = points.iter().zip(points.iter().skip(1));
    // A point from the future is as old as its successors.
    let is_old = |next: &RestorePoint| get_age_ms(next) >= retention_ms;
    let expirable =
        points.iter().skip(1).take_while(|next| is_old(next) || next.created_at_ms > now_ms);
    let old_count =
        Vec::from_iter(expirable).into_iter().rposition(is_old).map_or(0, |index| index + 1);
    // The oldest point stays, since each change of it costs a listing of all objects.
    let thinned = pairs.skip(old_count + 1).filter(|(point, next)| {
        get_age_ms(next) >= HOUR_MS
            && point.created_at_ms / HOUR_MS == next.created_at_ms / HOUR_MS
            && !(point.is_discontinuous || next.is_discontinuous || point.precedes_purge(next))
    });
    let expired = points[..old_count].iter().chain(thinned.map(|(point, _)| point));
    expired.map(|point| point.sequence).collect()
}

/// What one run of the expiry keeps for the next.
#[derive(Default)]
pub(crate) struct Expiry {
    points: Vec<RestorePoint>,
    /// The sequences of the points, and the holds, by which the objects were last swept.
    swept_roots: (Vec<u64>, Vec<Hold>),
}

impl Expiry {
    /// Runs the expiry once, and removes the deleted objects from `stored_objects`. It keeps at least
    /// `own_retention`, and otherwise the target's retention.
    pub async fn delete_expired(
        &mut self,
        repository: &Repository,
        stored_objects: &Mutex<BTreeSet<StoredObject>>,
        own_retention: Option<Duration>,
        now_ms: u64,
    ) -> Result<()> {
        let listing = repository.list_points().await?;
        if listing.get_claimed_sequence() > listing.get_newest_sequence() {
            return Ok(());
        }
        let mut unread = BTreeSet::from_iter(listing.iter_points().cloned());
        self.points.retain(|point| unread.remove(&point.get_path()));
        self.points.extend(repository.read_points(Vec::from_iter(unread)).await?);
        self.points.sort_by_key(|point| point.sequence);
        if self.points.last().is_none_or(|point| point.sequence != listing.get_newest_sequence()) {
            // Another expiry has deleted the listing's newest point.
            return Ok(());
        }
        let retention_ms = convert_to_millis(repository.resolve_retention(own_retention).await?);
        let expired = select_expired(&self.points, now_ms, retention_ms);
        self.points.retain(|point| !expired.contains(&point.sequence));
        repository.delete_other_points(&listing, &self.points).await?;
        let [oldest, later @ ..] = &self.points[..] else { return Ok(()) };
        let holds = repository.list_holds().await?;
        let root_points = later.iter().filter(|point| point.is_discontinuous).chain([oldest]);
        let roots = (Vec::from_iter(root_points.clone().map(|point| point.sequence)), holds);
        if !expired.is_empty() || roots != self.swept_roots {
            // Otherwise a deleted point could return after a power loss, without its objects.
            repository.sync_points().await?;
            self.delete_blobs(repository, &roots.1).await?;
        }
        if roots != self.swept_roots {
            let mut garbage = repository.list_objects(None).await?;
            for point in Vec::from_iter(root_points) {
                let objects = repository.read_point_objects(point).await?;
                garbage.retain(|object| objects.is_garbage(object));
            }
            for hold in &roots.1 {
                let objects = repository.read_point_objects(&hold.point).await?;
                garbage.retain(|object| !objects.referenced.contains(object));
            }
            let paths = garbage.iter().copied().map(get_object_path).collect();
            let result = repository.delete_paths(paths).await;
            stored_objects.lock().retain(|object| !garbage.contains(object));
            result?;
            self.swept_roots = roots;
        }
        Ok(())
    }

    /// A later point refers only to blobs of the newest point, and to blobs with a higher sequence.
    async fn delete_blobs(&self, repository: &Repository, holds: &[Hold]) -> Result<()> {
        let newest_sequence = self.points.last().map_or(0, |point| point.sequence);
        let points = self.points.iter().chain(holds.iter().map(|hold| &hold.point));
        let referenced = BTreeSet::from_iter(points.flat_map(RestorePoint::iter_blob_names));
        let mut names = repository.list_paths("states").await?;
        names.retain(|name| {
            parse_blob_sequence(name).is_some_and(|sequence| sequence <= newest_sequence)
                && !referenced.contains(name)
        });
        repository.delete_paths(names).await
    }
}

#[cfg(test)]
mod tests {
    use lazypage_core::{Digest, VolumeId, wire::ClusterIdentity};
    use proptest::prelude::*;

    use super::*;
    use crate::point::ShardEntry;

    fn build_point(sequence: u64, created_at_ms: u64, purge_count: u8) -> RestorePoint {
        let last_purged_id = Some(VolumeId([purge_count; 16]));
        RestorePoint {
            sequence,
            cluster: ClusterIdentity { cluster_id: Digest::default(), shard_count: 1 },
            created_at_ms,
            shards: vec![ShardEntry { last_purged_id, ..ShardEntry::default() }],
            revocations: String::new(),
            is_discontinuous: false,
            id: 0,
        }
    }

    #[test]
    fn point_from_the_future_expires_with_its_successor() {
        let points = [10, 900, 30, 40, 800].into_iter().zip(1..);
        let points =
            Vec::from_iter(points.map(|(time_ms, sequence)| build_point(sequence, time_ms, 0)));
        assert_eq!(select_expired(&points, 50, 25), [].into());
        assert_eq!(select_expired(&points, 50, 15), [1, 2].into());
        assert_eq!(select_expired(&points, 50, 5), [1, 2, 3].into());
    }

    proptest! {
        #[test]
        fn last_point_before_a_purge_is_retained_and_the_others_are_thinned(
            steps in prop::collection::vec((1..HOUR_MS / 2, prop::bool::weighted(0.1)), 1..200),
            retention_ms in 0..20 * HOUR_MS,
        ) {
            let (mut points, mut purges) = (vec![build_point(0, 0, 0)], Vec::new());
            let mut now_ms = 0;
            for (sequence, (step_ms, has_purge)) in (1..).zip(steps) {
                now_ms += step_ms;
                purges.extend(has_purge.then_some((sequence - 1, now_ms)));
                points.push(build_point(sequence, now_ms, purges.len() as u8));
                let expired = select_expired(&points, now_ms, retention_ms);
                points.retain(|point| !expired.contains(&point.sequence));
                prop_assert_eq!(points.last().map(|point| point.sequence), Some(sequence));
                for (sequence, _) in purges.iter().filter(|purge| now_ms - purge.1 < retention_ms) {
                    prop_assert!(points.iter().any(|point| point.sequence == *sequence));
                }
                // Some point has the state at the start of the retention.
                prop_assert!(points[0].created_at_ms <= now_ms.saturating_sub(retention_ms));
                let old_count =
                    points.iter().filter(|point| now_ms - point.created_at_ms > 2 * HOUR_MS).count();
                prop_assert!(old_count <= (retention_ms / HOUR_MS) as usize + 2 + purges.len());
            }
        }
    }
}
