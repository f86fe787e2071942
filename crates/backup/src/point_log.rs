//! Adds, finds and deletes restore points, with any number of writers.
//!
//! A point is a *claim*, `points/SEQUENCE-ID`, which holds its record, and a marker beside it. A
//! writer stores its claim, then lists, and then stores the marker. It gives up if the listing has another
//! claim with that sequence or a higher one, or a newer point than the one that it continues.
//!
//! So one sequence has at most one point. An expiry deletes the older claims first, which voids a late
//! marker. It keeps what the claims above the newest point refer to, since their writers may continue an
//! older point.
//!
//! A marker can arrive after another writer has listed. That writer then continues the point before. If it
//! keeps an older state of a slow shard, its claim is discontinuous. So a writer lists again after its marker,
//! and gives up if a higher claim is discontinuous.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use lazypage_core::{ErrorKind, Result};

use crate::{
    Repository, RestorePoint,
    repository::{READS_IN_FLIGHT, decode_record},
};

const MARKER_SUFFIX: &str = ".complete";
/// Listings of S3 omit empty objects.
pub(crate) const MARKER_CONTENT: &[u8] = &[1];

impl RestorePoint {
    pub(crate) fn get_path(&self) -> String {
        format!("points/{:016x}-{:016x}", self.sequence, self.id)
    }
}

pub(crate) fn parse_sequence(path: &str) -> Option<u64> {
    u64::from_str_radix(path.strip_prefix("points/")?.split_once('-')?.0, 16).ok()
}

/// The result of [`Repository::search_points`].
pub struct PointSearch {
    /// The newest intact point up to the requested time.
    pub point: Option<RestorePoint>,
    /// The damaged records after it, newest first. Their times are unknown.
    pub damaged_paths: Vec<String>,
}

impl PointSearch {
    /// Returns the highest sequence of `point` and of the damaged records, or 0.
    pub(crate) fn get_last_sequence(&self) -> u64 {
        let damaged_sequence = self.damaged_paths.first().and_then(|path| parse_sequence(path));
        damaged_sequence.or(self.point.as_ref().map(|point| point.sequence)).unwrap_or(0)
    }
}

/// One listing of the points.
pub struct PointListing {
    /// The claims and markers, each with its sequence.
    paths: BTreeMap<String, u64>,
}

impl PointListing {
    /// Iterates over the paths of the points, oldest first.
    ///
    /// An expiry leaves a marker without its claim only below a point that has both. Above the newest such
    /// point, a marker is a point whose record is lost.
    pub(crate) fn iter_points(&self) -> impl DoubleEndedIterator<Item = String> {
        let newest = self.iter_marked_claims().rfind(|(path, _)| self.paths.contains_key(*path));
        let complete_sequence = newest.map_or(0, |(_, sequence)| sequence);
        (self.iter_marked_claims())
            .filter(move |(path, sequence)| {
                *sequence > complete_sequence || self.paths.contains_key(*path)
            })
            .map(|(path, _)| path.to_owned())
    }

    /// Iterates over the path and the sequence of each claim that a marker names, oldest first. The
    /// claim itself may be absent.
    pub(crate) fn iter_marked_claims(&self) -> impl DoubleEndedIterator<Item = (&str, u64)> {
        (self.paths.iter())
            .filter_map(|(path, sequence)| Some((path.strip_suffix(MARKER_SUFFIX)?, *sequence)))
    }

    /// Returns the claims with a sequence above `min_sequence`.
    pub(crate) fn list_claims_above(&self, min_sequence: u64) -> Vec<String> {
        let claims = (self.paths.iter())
            .filter(|(path, sequence)| **sequence > min_sequence && !path.ends_with(MARKER_SUFFIX));
        claims.map(|(path, _)| path.clone()).collect()
    }

    /// Returns whether `point` is complete and has not expired.
    pub fn contains_point(&self, point: &RestorePoint) -> bool {
        self.iter_points().any(|path| path == point.get_path())
    }

    /// Returns the sequence of the newest point, or 0.
    pub(crate) fn get_newest_sequence(&self) -> u64 {
        self.iter_marked_claims().next_back().map_or(0, |(_, sequence)| sequence)
    }

    /// Returns the highest sequence that any writer has claimed, or 0.
    pub(crate) fn get_claimed_sequence(&self) -> u64 {
        self.paths.values().copied().max().unwrap_or(0)
    }
}

impl Repository {
    /// Lists the points and the claims.
    pub async fn list_points(&self) -> Result<PointListing> {
        let paths = self.list_paths("points").await?.into_iter();
        let paths = paths.filter_map(|path| parse_sequence(&path).map(|sequence| (path, sequence)));
        Ok(PointListing { paths: paths.collect() })
    }

    /// Returns all intact restore points, oldest first, and the paths of the damaged records.
    pub async fn read_all_points(&self) -> Result<(Vec<RestorePoint>, Vec<String>)> {
        let paths = self.list_points().await?.iter_points().collect();
        let (points, mut damaged_paths) = self.read_points(paths).await?;
        // Only a search tells a lost record from an expired one.
        damaged_paths.extend(self.search_points(u64::MAX).await?.damaged_paths);
        Ok((points, BTreeSet::from_iter(damaged_paths).into_iter().collect()))
    }

    /// Returns the intact restore points at `paths`, and the paths of the damaged ones. It omits
    /// those that have expired.
    pub(crate) async fn read_points(
        &self,
        paths: Vec<String>,
    ) -> Result<(Vec<RestorePoint>, Vec<String>)> {
        let mut records = stream::iter(paths)
            .map(|path| async move { (self.read_point(&path).await, path) })
            .buffered(READS_IN_FLIGHT);
        let (mut points, mut damaged_paths) = (Vec::new(), Vec::new());
        while let Some((record, path)) = records.next().await {
            match record {
                Err(error) if error.kind == ErrorKind::Corrupt => damaged_paths.push(path),
                record => points.extend(record?),
            }
        }
        Ok((points, damaged_paths))
    }

    /// Returns `None` if the record is absent. An empty one is damaged.
    async fn read_point(&self, path: &str) -> Result<Option<RestorePoint>> {
        self.read_file(path).await?.map(|content| decode_record(path, &content)).transpose()
    }

    /// Returns the newest intact restore point that was created at or before `time_ms`.
    pub async fn find_point(&self, time_ms: u64) -> Result<Option<RestorePoint>> {
        Ok(self.search_points(time_ms).await?.point)
    }

    /// Like [`Self::find_point`], and also returns the damaged records that it has skipped.
    pub async fn search_points(&self, time_ms: u64) -> Result<PointSearch> {
        let mut previous_paths = Vec::new();
        'listing: loop {
            let paths = Vec::from_iter(self.list_points().await?.iter_points().rev());
            let is_repeated = std::mem::replace(&mut previous_paths, paths.clone()) == paths;
            let mut damaged_paths = Vec::new();
            for path in paths {
                match self.read_point(&path).await {
                    Ok(Some(point)) if point.created_at_ms <= time_ms => {
                        return Ok(PointSearch { point: Some(point), damaged_paths });
                    }
                    Ok(Some(_)) => {}
                    // It has expired, so there may be a newer one.
                    Ok(None) if !is_repeated => continue 'listing,
                    Err(error) if error.kind != ErrorKind::Corrupt => return Err(error),
                    Ok(None) | Err(_) => damaged_paths.push(path),
                }
            }
            return Ok(PointSearch { point: None, damaged_paths });
        }
    }

    /// Adds `point` after the point `previous_sequence`. Returns `false` if another writer interferes.
    pub(crate) async fn add_point(
        &self,
        point: &RestorePoint,
        previous_sequence: u64,
    ) -> Result<bool> {
        let path = point.get_path();
        self.create_record(&path, point).await?;
        let listing = self.list_points().await?;
        let rivals = listing.paths.iter().filter(|(_, sequence)| **sequence >= point.sequence);
        if !rivals.map(|(path, _)| path).eq([&path])
            || listing.get_newest_sequence() != previous_sequence
        {
            return Ok(false);
        }
        self.create_unique(&format!("{path}{MARKER_SUFFIX}"), MARKER_CONTENT.into()).await?;
        let listing = self.list_points().await?;
        Ok(self.are_later_claims_continuous(&listing, point).await?
            && listing.contains_point(point))
    }

    /// Returns whether no claim of `listing` above `point` may have an older state than `point`.
    pub(crate) async fn are_later_claims_continuous(
        &self,
        listing: &PointListing,
        point: &RestorePoint,
    ) -> Result<bool> {
        let (later_claims, damaged_paths) =
            self.read_points(listing.list_claims_above(point.sequence)).await?;
        Ok(damaged_paths.is_empty() && !later_claims.iter().any(|it| it.is_discontinuous))
    }

    /// Deletes every claim and marker of `listing` but those of the claims at the paths `retained`.
    pub(crate) async fn delete_other_points(
        &self,
        listing: &PointListing,
        retained: &BTreeSet<String>,
    ) -> Result<()> {
        let is_other =
            |path: &&String| !retained.contains(path.strip_suffix(MARKER_SUFFIX).unwrap_or(path));
        let other_paths = Vec::from_iter(listing.paths.keys().filter(is_other).cloned());
        if !other_paths.is_empty() {
            // The writer of the newest marker may have been killed before its fsync.
            self.sync_points().await?;
        }
        // Oldest first, so an interruption leaves no point whose discontinuous predecessor is gone.
        for path in other_paths {
            self.delete_paths(vec![path]).await?;
        }
        Ok(())
    }

    /// Makes the visible points durable, and the deletions of the others.
    pub(crate) async fn sync_points(&self) -> Result<()> {
        self.sync_prefixes(vec!["points".to_owned()]).await
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use lazypage_core::{Digest, wire::ClusterIdentity};
    use lazypage_shard::testing::FaultyStore;

    use super::*;

    /// Continues the newest point, as a runner does.
    async fn add_next_point(repository: &Repository, id: u64) -> Option<(u64, u64)> {
        let listing = repository.list_points().await.ok()?;
        let point = RestorePoint {
            sequence: listing.get_claimed_sequence() + 1,
            cluster: ClusterIdentity { cluster_id: Digest::default(), shard_count: 0 },
            created_at_ms: 0,
            shards: Vec::new(),
            revocations: String::new(),
            is_discontinuous: false,
            id,
        };
        let previous_sequence = listing.get_newest_sequence();
        let is_added = repository.add_point(&point, previous_sequence).await.ok()?;
        is_added.then_some((point.sequence, previous_sequence))
    }

    #[tokio::test]
    async fn lost_records_after_the_newest_intact_point_are_damaged_and_can_be_continued() {
        const POINT_COUNT: u64 = 4;
        for loss_mask in 0..1 << POINT_COUNT {
            let repository = Repository::new(Arc::new(FaultyStore::new(0)));
            for id in 0..POINT_COUNT {
                add_next_point(&repository, id).await.unwrap();
            }
            let mut expected_paths = Vec::new();
            for point in repository.read_all_points().await.unwrap().0 {
                if loss_mask >> point.id & 1 == 1 {
                    repository.delete_paths(vec![point.get_path()]).await.unwrap();
                    expected_paths.push(point.get_path());
                } else {
                    expected_paths.clear();
                }
            }
            let (_, damaged_paths) = repository.read_all_points().await.unwrap();
            assert_eq!(damaged_paths, expected_paths, "loss_mask {loss_mask:b}");
            let search = repository.search_points(u64::MAX).await.unwrap();
            assert_eq!(search.get_last_sequence(), POINT_COUNT);
            let sequences = add_next_point(&repository, POINT_COUNT).await;
            assert_eq!(sequences, Some((POINT_COUNT + 1, POINT_COUNT)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn racing_writers_never_add_two_points_with_one_sequence() {
        for seed in 0..50 {
            let store = FaultyStore::new(seed);
            store.set_faults(0.05, Duration::from_millis(100));
            let repository = &Repository::new(Arc::new(store));
            let run_writer = async |writer_index: u64| {
                let mut added = Vec::new();
                for attempt_index in 0..30 {
                    added
                        .extend(add_next_point(repository, attempt_index * 3 + writer_index).await);
                }
                added
            };
            let added = futures::future::join_all((0..3).map(run_writer)).await.concat();
            let sequences = BTreeSet::from_iter(added.iter().map(|(sequence, _)| sequence));
            assert!(!added.is_empty() && sequences.len() == added.len(), "seed {seed}: {added:?}");
        }
    }
}
