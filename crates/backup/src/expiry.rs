//! Deletes old restore points, and then the blobs and objects that only they needed.
//!
//! The rule for objects is that of a shard's sweep. An object at or below a point's watermark that the
//! point does not refer to is in no continuation of it. So only the oldest point, the discontinuous ones
//! and the held ones are read, however many there are.
//!
//! A point whose record is damaged or lost may be discontinuous. So it stays until it would have expired,
//! and its successor counts as discontinuous. A point whose marker is lost resembles an abandoned claim. So a
//! point of another cluster than its predecessor counts as discontinuous too, and the newest is always read.

use std::{collections::BTreeSet, time::Duration};

use lazypage_core::{Digest, Error, ErrorKind, Result, wire::ClusterIdentity};
use lazypage_layers::StoredObject;
use parking_lot::Mutex;

use crate::{
    Hold, PointListing, Repository, RestorePoint,
    directory::is_temporary_file,
    point_log::parse_sequence,
    repository::{get_objects_prefix, parse_blob_sequence, parse_object_path},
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

/// A point that has a marker.
struct ListedPoint {
    path: String,
    /// Unless `is_intact`, it is discontinuous, has no blob, and has the time of the next intact point.
    record: RestorePoint,
    is_intact: bool,
}

/// Returns the points of `listing`, oldest first. `intact_points` is ascending.
fn combine_points(listing: &PointListing, intact_points: &[RestorePoint]) -> Vec<ListedPoint> {
    let convert_claim = |(path, sequence): (&str, u64)| {
        let next = intact_points.get(intact_points.partition_point(|it| it.sequence < sequence));
        let intact = next.filter(|point| point.get_path() == path).cloned();
        let is_intact = intact.is_some();
        let record = intact.unwrap_or_else(|| RestorePoint {
            sequence,
            cluster: ClusterIdentity { cluster_id: Digest::default(), shard_count: 0 },
            created_at_ms: next.map_or(u64::MAX, |point| point.created_at_ms),
            shards: Vec::new(),
            revocations: String::new(),
            is_discontinuous: true,
            id: 0,
        });
        ListedPoint { path: path.to_owned(), record, is_intact }
    };
    listing.iter_marked_claims().map(convert_claim).collect()
}

/// Returns the points of which every other intact one is a continuation. It returns `None` while the
/// oldest or the newest point is damaged, since nothing then proves an object to be garbage.
fn select_roots(points: &[ListedPoint]) -> Option<Vec<&RestorePoint>> {
    let oldest = points.first().filter(|point| point.is_intact)?;
    points.last().filter(|point| point.is_intact)?;
    let later_roots = points.iter().zip(&points[1..]).filter(|(previous, point)| {
        let has_other_cluster = point.record.cluster != previous.record.cluster;
        point.is_intact
            && (point.record.is_discontinuous || !previous.is_intact || has_other_cluster)
    });
    Some(later_roots.map(|(_, point)| point).chain([oldest]).map(|it| &it.record).collect())
}

/// Returns whether a damaged one of `points` may refer to a blob that was stored for `sequence`, and
/// that no intact point refers to.
fn may_belong_to_damaged_point(points: &[ListedPoint], sequence: u64) -> bool {
    let index = points.partition_point(|point| point.record.sequence < sequence);
    points.get(index).is_some_and(|point| !point.is_intact)
}

/// How long one run of the expiry keeps the points.
#[derive(Clone, Copy)]
pub(crate) enum RetentionRule {
    /// The target's retention, and at least this one.
    Stored { minimum: Option<Duration> },
    /// The operator's new retention, which the target may have no space to store.
    Replaced(Duration),
}

/// What one run of the expiry keeps for the next.
#[derive(Default)]
pub(crate) struct Expiry {
    intact_points: Vec<RestorePoint>,
    damaged_paths: Vec<String>,
    /// The paths of the points and claims, and the holds, by which the objects were last swept.
    swept_roots: (Vec<String>, Vec<Hold>),
}

impl Expiry {
    /// Runs the expiry once, and removes the deleted objects from `stored_objects`. Returns whether a
    /// point has expired.
    pub async fn delete_expired(
        &mut self,
        repository: &Repository,
        stored_objects: &Mutex<BTreeSet<StoredObject>>,
        rule: RetentionRule,
        now_ms: u64,
    ) -> Result<bool> {
        let listing = repository.list_points().await?;
        let newest_sequence = listing.get_newest_sequence();
        let claim_paths = listing.list_claims_above(newest_sequence);
        let (claims, _) = repository.read_points(claim_paths.clone()).await?;
        if newest_sequence == 0 || claims.len() < claim_paths.len() {
            return Ok(false);
        }
        let mut points = self.read_points(repository, &listing).await?;
        let retention = match rule {
            RetentionRule::Stored { minimum } => repository.resolve_retention(minimum).await?,
            RetentionRule::Replaced(retention) => retention,
        };
        let records = Vec::from_iter(points.iter().map(|point| point.record.clone()));
        let mut expired = select_expired(&records, now_ms, convert_to_millis(retention));
        // A damaged point replaces no intact one.
        let last_intact_sequence = self.intact_points.last().map_or(0, |point| point.sequence);
        expired.retain(|sequence| *sequence < last_intact_sequence);
        points.retain(|point| !expired.contains(&point.record.sequence));
        let retained = points.iter().map(|point| point.path.clone()).chain(claim_paths).collect();
        repository.delete_other_points(&listing, &retained).await?;

        let holds = repository.list_holds().await?;
        let root_points = select_roots(&points);
        let root_paths = root_points.iter().flatten().copied().chain(&claims);
        let roots = (Vec::from_iter(root_paths.map(RestorePoint::get_path)), holds);
        if !expired.is_empty() || roots != self.swept_roots {
            // Otherwise a deleted point could return after a power loss, without its objects.
            repository.sync_points().await?;
            let other_points = claims.iter().chain(roots.1.iter().map(|hold| &hold.point));
            delete_blobs(repository, &points, other_points.collect(), newest_sequence).await?;
        }
        // The newest point is not in `roots`, since each round would then list all objects.
        let read_points = root_points.zip(points.last()).map(|(mut read_points, newest)| {
            if !read_points.contains(&&newest.record) {
                read_points.push(&newest.record);
            }
            read_points
        });
        if let Some(read_points) = read_points.filter(|_| roots != self.swept_roots)
            && let Some(paths) = find_garbage(repository, read_points, &claims, &roots.1).await?
        {
            let garbage = BTreeSet::from_iter(paths.iter().filter_map(|it| parse_object_path(it)));
            let result = repository.delete_paths(paths).await;
            stored_objects.lock().retain(|object| !garbage.contains(object));
            result?;
            self.swept_roots = roots;
        }
        Ok(!expired.is_empty())
    }

    /// Reads the records that no earlier run has found intact.
    async fn read_points(
        &mut self,
        repository: &Repository,
        listing: &PointListing,
    ) -> Result<Vec<ListedPoint>> {
        let mut unread = BTreeSet::from_iter(listing.iter_points());
        self.intact_points.retain(|point| unread.remove(&point.get_path()));
        let (points, damaged_paths) = repository.read_points(Vec::from_iter(unread)).await?;
        self.intact_points.extend(points);
        self.intact_points.sort_by_key(|point| point.sequence);
        for path in damaged_paths.iter().filter(|path| !self.damaged_paths.contains(path)) {
            tracing::warn!(path, "the record of a restore point is damaged");
        }
        self.damaged_paths = damaged_paths;
        Ok(combine_points(listing, &self.intact_points))
    }
}

/// Deletes the blobs that neither `points` nor `other_points` need, and the temporary files of the points
/// before `newest_sequence`.
///
/// A later point refers only to blobs of the newest point, and to blobs with a higher sequence.
async fn delete_blobs(
    repository: &Repository,
    points: &[ListedPoint],
    other_points: Vec<&RestorePoint>,
    newest_sequence: u64,
) -> Result<()> {
    let records = points.iter().map(|point| &point.record).chain(other_points);
    let referenced = BTreeSet::from_iter(records.flat_map(RestorePoint::iter_blob_names));
    let mut paths = repository.list_all_paths("states").await?;
    paths.retain(|name| {
        !referenced.contains(name)
            && parse_blob_sequence(name).is_some_and(|sequence| {
                sequence <= newest_sequence && !may_belong_to_damaged_point(points, sequence)
            })
    });
    if repository.has_temporary_files() {
        paths.extend(repository.list_all_paths("points").await?.into_iter().filter(|path| {
            is_temporary_file(path) && parse_sequence(path).is_some_and(|it| it < newest_sequence)
        }));
    }
    repository.delete_paths(paths).await
}

/// Returns the paths of all complete, truncated and temporary copies of the objects that are garbage. It
/// returns `None` if another process has deleted one of `root_points` or `holds` meanwhile, or if a state of
/// one is damaged. It fails if that is the newest point.
async fn find_garbage(
    repository: &Repository,
    root_points: Vec<&RestorePoint>,
    claims: &[RestorePoint],
    holds: &[Hold],
) -> Result<Option<Vec<String>>> {
    let paths = repository.list_all_paths(&get_objects_prefix(None)).await?;
    let mut garbage =
        Vec::from_iter(paths.into_iter().filter_map(|it| Some((parse_object_path(&it)?, it))));
    for point in root_points {
        match repository.read_point_objects(point).await {
            Ok(objects) => garbage.retain(|(object, _)| objects.is_garbage(object)),
            Err(error) => {
                let listing = repository.list_points().await?;
                return match listing.contains_point(point) {
                    true if point.sequence == listing.get_newest_sequence() => Err(error),
                    true => tolerate_damage(error).map(|()| None),
                    false => Ok(None),
                };
            }
        }
    }
    for claim in claims {
        match repository.read_point_objects(claim).await {
            // Its writer has given up, and an expiry has deleted the states that it had loaded.
            Err(error) if error.kind == ErrorKind::Corrupt => {}
            objects => {
                let objects = objects?;
                garbage.retain(|(object, _)| objects.is_garbage(object));
            }
        }
    }
    for hold in holds {
        match repository.read_point_objects(&hold.point).await {
            Ok(objects) => garbage.retain(|(object, _)| !objects.referenced.contains(object)),
            Err(error) => {
                let is_held = repository.read_hold(hold.cluster_id).await?.as_ref() == Some(hold);
                return if is_held { tolerate_damage(error).map(|()| None) } else { Ok(None) };
            }
        }
    }
    Ok(Some(garbage.into_iter().map(|(_, path)| path).collect()))
}

/// A damaged state of an earlier point or of a hold does not fail a round, which cannot repair it.
fn tolerate_damage(error: Error) -> Result<()> {
    if error.kind != ErrorKind::Corrupt {
        return Err(error);
    }
    tracing::warn!(%error, "no object is deleted until the restore point or hold with that state ends");
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use lazypage_core::VolumeId;
    use object_store::memory::InMemory;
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

    #[test]
    fn point_of_another_cluster_than_its_predecessor_is_a_root() {
        let points =
            Vec::from_iter([0, 0, 1, 1].into_iter().zip(1..).map(|(cluster_number, sequence)| {
                let mut record = build_point(sequence, 0, 0);
                record.cluster.cluster_id = Digest::hash_bytes(&[cluster_number]);
                ListedPoint { path: record.get_path(), record, is_intact: true }
            }));
        let roots = select_roots(&points).unwrap();
        assert_eq!(BTreeSet::from_iter(roots.iter().map(|point| point.sequence)), [1, 3].into());
    }

    /// Stores the point `sequence`, whose only blob is a list of revocations, and returns it.
    async fn store_point(repository: &Repository, sequence: u64, is_damaged: bool) -> RestorePoint {
        let revocations = repository.write_blob(sequence, vec![0]).await.unwrap();
        let mut point = RestorePoint { revocations, ..build_point(sequence, sequence * 10, 0) };
        (point.cluster.shard_count, point.shards) = (0, Vec::new());
        assert_eq!(repository.add_point(&point, sequence - 1).await, Ok(true));
        if is_damaged {
            repository.delete_paths(vec![point.get_path()]).await.unwrap();
            repository.create_unique(&point.get_path(), "damaged".into()).await.unwrap();
        }
        point
    }

    #[tokio::test]
    async fn damaged_points_keep_their_blobs_until_they_expire_and_their_successors_are_roots() {
        const POINT_COUNT: u64 = 5;
        for (damage_mask, retention_ms) in
            (0..1 << POINT_COUNT).flat_map(|it| [(it, 0), (it, 25), (it, 99)])
        {
            let repository = Repository::new(Arc::new(InMemory::new()));
            let is_damaged = |sequence: u64| damage_mask >> (sequence - 1) & 1 == 1;
            let mut points = Vec::new();
            for sequence in 1..=POINT_COUNT {
                points.push(store_point(&repository, sequence, is_damaged(sequence)).await);
            }
            let (mut expiry, now_ms) = (Expiry::default(), POINT_COUNT * 10);
            let rule = RetentionRule::Replaced(Duration::from_millis(retention_ms));
            expiry.delete_expired(&repository, &Mutex::default(), rule, now_ms).await.unwrap();

            points.retain(|point| {
                let next = (point.sequence + 1..=POINT_COUNT).find(|it| !is_damaged(*it));
                next.is_none_or(|sequence| now_ms - sequence * 10 < retention_ms)
            });
            let context = format!("damage_mask {damage_mask:b}, retention_ms {retention_ms}");
            let listing = repository.list_points().await.unwrap();
            assert!(listing.iter_points().eq(points.iter().map(|it| it.get_path())), "{context}");
            let blob_names = repository.list_paths("states").await.unwrap();
            assert!(blob_names.iter().eq(points.iter().map(|it| &it.revocations)), "{context}");

            let listed_points = expiry.read_points(&repository, &listing).await.unwrap();
            let roots = select_roots(&listed_points);
            let roots = roots.map(|it| BTreeSet::from_iter(it.iter().map(|point| point.sequence)));
            let oldest = points[0].sequence;
            let expected = (!is_damaged(oldest) && !is_damaged(POINT_COUNT)).then(|| {
                let later =
                    (oldest + 1..=POINT_COUNT).filter(|it| !is_damaged(*it) && is_damaged(it - 1));
                BTreeSet::from_iter(later.chain([oldest]))
            });
            assert_eq!(roots, expected, "{context}");
        }
    }

    #[tokio::test]
    async fn claim_without_marker_keeps_its_blobs_and_does_not_block_the_expiry() {
        let repository = Repository::new(Arc::new(InMemory::new()));
        let first = store_point(&repository, 1, false).await;
        store_point(&repository, 2, false).await;
        let newest = store_point(&repository, 3, false).await;
        let claim = RestorePoint { sequence: 4, ..first };
        repository.create_record(&claim.get_path(), &claim).await.unwrap();
        let rule = RetentionRule::Replaced(Duration::ZERO);
        let result =
            Expiry::default().delete_expired(&repository, &Mutex::default(), rule, 99).await;
        assert_eq!(result, Ok(true));
        let claim_paths = repository.list_points().await.unwrap().list_claims_above(0);
        assert_eq!(claim_paths, [newest.get_path(), claim.get_path()]);
        let blob_names = repository.list_paths("states").await.unwrap();
        assert_eq!(blob_names, [claim.revocations, newest.revocations]);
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
