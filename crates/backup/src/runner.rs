//! `backup run`: in each round it copies every shard, and adds a restore point.
//!
//! The shards are copied independently. One that is slow or has no leader keeps its previous state in
//! the new point, and does not delay the others.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lazypage_core::{
    Digest, Error, ErrorKind, Result, VolumeId, bail, error, format::encode_value,
    wire::ClusterIdentity,
};
use lazypage_shard::CaptureSummary;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout_at},
};

use crate::{
    ClusterSource, Repository, RestorePoint,
    copier::{Capture, Copier},
    coverage::Coverage,
    expiry::{Expiry, RetentionRule},
    point::{PointObjects, ShardEntry},
    repository::{READS_IN_FLIGHT, convert_join_error, get_objects_prefix, run_blocking},
    retention::RETENTION_PREFIX,
    standby::Standby,
    state_codec::compress_state,
};

/// After a failure, a continuous backup starts again after this long, or after its interval.
const MAX_RESTART_DELAY: Duration = Duration::from_secs(5);

/// Two writers that claim one sequence both give up, and start again at different times.
const MAX_CONFLICT_DELAY: Duration = Duration::from_millis(500);

/// The points share the blobs of an unchanged state, so a continuous backup verifies them after this many
/// rounds. That is an hour at the default interval.
const ROUNDS_PER_VERIFICATION: u32 = 180;

/// The settings of [`run_backup`].
#[derive(Clone, Copy, Debug)]
pub struct BackupOptions {
    /// The time between the starts of two rounds. Without it, there is one round.
    pub interval: Option<Duration>,
    /// Replaces the target's retention, for which a restore point is kept after the next one.
    pub retention: Option<Duration>,
}

/// The counters of a running backup.
#[derive(Debug, Default)]
pub struct BackupProgress {
    /// The bytes of the objects and states that this process has stored.
    pub copied_bytes: AtomicU64,
    /// [`RestorePoint::get_time_ms`] of the newest point, or 0 if there is none.
    pub point_time_ms: AtomicU64,
    /// The captures that were repeated because an object had been collected.
    pub repeated_capture_count: AtomicU64,
    /// The failed steps.
    pub error_count: AtomicU64,
}

impl BackupProgress {
    fn report_error(&self, step: &str, error: &Error) {
        self.error_count.fetch_add(1, Relaxed);
        tracing::error!(step, %error, "a step of the backup failed; retrying");
    }
}

/// Copies `cluster` to `repository`. Without an interval, it returns once a restore point has every
/// commit from before the call. With one, it returns only an error that a retry cannot cure.
pub async fn run_backup(
    cluster: Arc<dyn ClusterSource>,
    repository: Repository,
    options: BackupOptions,
    progress: Arc<BackupProgress>,
) -> Result<()> {
    let (mut has_initialized_retention, mut standby) = (false, Standby::default());
    let mut coverage = None;
    loop {
        let run = async {
            let mut runner =
                Runner::open(cluster.clone(), repository.clone(), options, progress.clone())
                    .await?;
            let coverage =
                coverage.get_or_insert_with(|| Coverage::new(runner.cluster, runner.next_sequence));
            let result = async {
                if !has_initialized_retention {
                    runner.initialize_retention().await?;
                    has_initialized_retention = true;
                }
                runner.run_rounds().await
            };
            let Err(error) = result.await else { return Ok(()) };
            runner.copies.shutdown().await;
            if error.kind == ErrorKind::StaleSnapshot {
                let own_point = (runner.cluster, runner.sequence);
                drop(runner);
                if options.interval.is_none()
                    && let Some(point) = coverage.find_covering_point(&repository).await?
                {
                    progress.point_time_ms.store(point.get_time_ms(), Relaxed);
                    return Ok(());
                }
                standby.wait_for_takeover(&repository, own_point, options, &progress).await?;
            } else if error.kind.is_transient()
                && runner.free_space(has_initialized_retention).await
            {
                tracing::warn!(%error, "a round of the backup failed; retrying after an expiry");
                return Err(describe_stale_runner());
            }
            Err(error)
        };
        match (run.await, options.interval) {
            // Another process has added a point, or an expiry has freed space.
            (Err(error), _) if error.kind == ErrorKind::StaleSnapshot => {
                sleep(MAX_CONFLICT_DELAY.mul_f64(rand::random())).await;
            }
            (Err(error), Some(interval)) if error.kind.is_transient() => {
                progress.report_error("round", &error);
                sleep(interval.min(MAX_RESTART_DELAY)).await;
            }
            (result, _) => return result,
        }
    }
}

/// What the runner knows about one shard.
#[derive(Default)]
struct ShardSlot {
    is_copying: bool,
    /// That of the last capture.
    version: Option<Digest>,
    /// The last capture's state, until it is stored.
    new_state: Option<Bytes>,
    /// Absent until the shard has been captured once.
    summary: Option<CaptureSummary>,
    entry: ShardEntry,
    /// The uncompressed content of `entry.base`.
    base: Bytes,
    /// The [`CaptureSummary::last_purged_id`] of `base`.
    base_purged_id: Option<VolumeId>,
}

impl ShardSlot {
    async fn load(repository: &Repository, entry: ShardEntry) -> Result<Self> {
        let (base, state) = repository.read_base_and_state(&entry).await?;
        let summary = CaptureSummary::decode(&state).await?;
        let base_purged_id = match entry.delta {
            Some(_) => CaptureSummary::decode(&base).await?.last_purged_id,
            None => summary.last_purged_id,
        };
        Ok(Self { summary: Some(summary), entry, base, base_purged_id, ..Self::default() })
    }

    fn apply_capture(&mut self, Capture { time_ms, version, state }: Capture) {
        (self.entry.time_ms, self.version) = (time_ms, Some(version));
        if let Some((state, summary)) = state {
            self.entry.volume_count = summary.volume_count;
            self.entry.last_purged_id = summary.last_purged_id;
            (self.new_state, self.summary) = (Some(state), Some(summary));
        }
    }

    /// Stores the new state as a delta, until the deltas on one base have cost as much as that base.
    /// A purge starts a new base, since the old one may have unflushed pages of that volume.
    async fn store_state(&mut self, copier: &Copier, sequence: u64) -> Result<()> {
        let Some(state) = self.new_state.take() else { return Ok(()) };
        let is_delta =
            self.entry.delta_budget_bytes > 0 && self.entry.last_purged_id == self.base_purged_id;
        let (input, base) =
            (state.clone(), if is_delta { self.base.clone() } else { Bytes::new() });
        let blob = run_blocking(move || Ok(compress_state(&input, &base)?)).await?;
        let byte_count = blob.len() as u64;
        let name = copier.repository.write_blob(sequence, blob).await?;
        copier.progress.copied_bytes.fetch_add(byte_count, Relaxed);
        let entry = &mut self.entry;
        if is_delta {
            entry.delta = Some(name);
            entry.delta_budget_bytes = entry.delta_budget_bytes.saturating_sub(byte_count);
        } else {
            (entry.base, entry.delta, entry.delta_budget_bytes) = (name, None, byte_count);
            (self.base, self.base_purged_id) = (state, entry.last_purged_id);
        }
        Ok(())
    }
}

/// Dropping it cancels its tasks. After a failure it is dropped, and its state is read again.
struct Runner {
    copier: Arc<Copier>,
    options: BackupOptions,
    cluster: ClusterIdentity,
    shards: Vec<ShardSlot>,
    /// The sequence of the newest point, or 0.
    sequence: u64,
    /// That of the next point. It is above every claim from before the captures.
    next_sequence: u64,
    /// Absent if there is no point, or if it is damaged.
    newest_objects: Option<PointObjects>,
    copies: JoinSet<(usize, Result<Capture>)>,
    /// Holds at most one task.
    expiry_task: JoinSet<(Expiry, Result<bool>)>,
}

fn collect_objects(shards: &[ShardSlot]) -> Option<PointObjects> {
    let summaries: Option<Vec<_>> = shards.iter().map(|shard| shard.summary.as_ref()).collect();
    Some(PointObjects::collect(summaries?.into_iter()))
}

/// Returns the digests of the states that `cluster` must have restored to continue after `newest`, which
/// is a point of another cluster. It fails if that cluster has added a point since the restore, as in a drill.
async fn read_held_states(
    repository: &Repository,
    cluster: ClusterIdentity,
    newest: &RestorePoint,
) -> Result<Vec<Digest>> {
    let hold = repository.read_hold(cluster.cluster_id).await?;
    let Some(hold) = hold.filter(|hold| hold.newest_sequence >= newest.sequence) else {
        bail!(
            InvalidArgument,
            "the target holds the backup of cluster {}, but this is cluster {}; use another \
             prefix or directory",
            newest.cluster.cluster_id,
            cluster.cluster_id
        );
    };
    let point = &hold.point;
    stream::iter(0..cluster.shard_count)
        .map(|shard_id| async move {
            Ok(Digest::hash_bytes(&repository.read_state(point, shard_id).await?))
        })
        .buffered(READS_IN_FLIGHT)
        .try_collect()
        .await
}

impl Runner {
    async fn open(
        source: Arc<dyn ClusterSource>,
        repository: Repository,
        options: BackupOptions,
        progress: Arc<BackupProgress>,
    ) -> Result<Self> {
        let search = repository.search_points(u64::MAX).await?;
        let (sequence, newest) = (search.get_last_sequence(), search.point);
        let next_sequence = repository.list_points().await?.get_claimed_sequence() + 1;
        progress.point_time_ms.store(newest.as_ref().map_or(0, RestorePoint::get_time_ms), Relaxed);
        let identified = source.clone();
        let cluster = run_blocking(move || identified.identify_cluster()).await?;
        let mut shards = Vec::from_iter((0..cluster.shard_count).map(|_| ShardSlot::default()));
        let mut held_states = Vec::new();
        if let Some(point) = newest.as_ref().filter(|point| point.cluster != cluster) {
            // No state of the other cluster is kept for a slow shard, since it is of another history.
            held_states = read_held_states(&repository, cluster, point).await?;
        } else if let Some(point) = newest.as_ref().filter(|point| point.sequence == sequence) {
            let loads =
                stream::iter(point.shards.clone()).map(|entry| ShardSlot::load(&repository, entry));
            match loads.buffered(READS_IN_FLIGHT).try_collect().await {
                // The next point then refers to none of its blobs.
                Err(error) if error.kind == ErrorKind::Corrupt => {
                    if !repository.list_points().await?.contains_point(point) {
                        return Err(describe_stale_runner());
                    }
                    progress.report_error("load", &error)
                }
                result => shards = result?,
            }
        }
        Ok(Self {
            copier: Arc::new(Copier::open(source, repository, progress, held_states).await?),
            options,
            cluster,
            newest_objects: collect_objects(&shards),
            shards,
            sequence,
            next_sequence,
            copies: JoinSet::new(),
            expiry_task: JoinSet::new(),
        })
    }

    /// Stores the retention of the options, or the default one in a new target.
    async fn initialize_retention(&self) -> Result<()> {
        let repository = &self.copier.repository;
        match self.options.retention {
            Some(retention) => repository.store_retention(retention).await?,
            None if self.sequence == 0 => repository.store_default_retention().await?,
            None if repository.read_retention().await?.is_none() => tracing::warn!(
                "the target has no retention, so its restore points do not expire; pass --retention once"
            ),
            None => {}
        }
        Ok(())
    }

    /// Runs the expiry after a failed round, since the target may be full. Returns whether a point has expired.
    async fn free_space(&mut self, has_initialized_retention: bool) -> bool {
        let has_expired = matches!(self.expiry_task.join_next().await, Some(Ok((_, Ok(true)))));
        let rule = match self.options.retention {
            Some(retention) if !has_initialized_retention => RetentionRule::Replaced(retention),
            minimum => RetentionRule::Stored { minimum },
        };
        let Copier { repository, stored_objects, progress, .. } = &*self.copier;
        let now_ms = self.copier.read_earlier_time_ms();
        let result =
            Expiry::default().delete_expired(repository, stored_objects, rule, now_ms).await;
        result.inspect_err(|error| progress.report_error("expiry", error)).unwrap_or(false)
            || has_expired
    }

    async fn run_rounds(&mut self) -> Result<()> {
        let Some(interval) = self.options.interval else {
            self.start_copies();
            self.wait_for_copies().await?;
            let revoked_devices = self.list_revoked_devices().await?;
            self.add_point(revoked_devices).await?;
            self.start_expiry(Expiry::default());
            return self.wait_for_expiry().await.map(drop);
        };
        let mut round_index = 0;
        loop {
            let start_time = Instant::now();
            while let Some(joined) = self.copies.try_join_next() {
                self.finish_copy(joined.map_err(convert_join_error)?)?;
            }
            self.start_copies();
            timeout_at(start_time + interval / 2, self.wait_for_copies())
                .await
                .unwrap_or(Ok(()))?;
            match self.list_revoked_devices().await {
                Ok(revoked_devices) => self.add_point(revoked_devices).await?,
                Err(error) => self.tolerate_error("revocations", error)?,
            }
            // An expiry that is still running continues.
            if let Ok(expiry) = timeout_at(Instant::now(), self.wait_for_expiry()).await {
                self.start_expiry(expiry?);
            }
            round_index = (round_index + 1) % ROUNDS_PER_VERIFICATION;
            if round_index == 0 {
                match self.are_states_intact().await {
                    Ok(true) => {}
                    // The next runner reports the damage, and stores whole states.
                    Ok(false) => return Err(describe_stale_runner()),
                    Err(error) => self.tolerate_error("verification", error)?,
                }
            }
            sleep_until(start_time + interval).await;
        }
    }

    async fn are_states_intact(&self) -> Result<bool> {
        let repository = &self.copier.repository;
        stream::iter(Vec::from_iter(self.shards.iter().map(|shard| shard.entry.clone())))
            .map(|entry| async move { Ok(repository.find_damaged_blob(&entry).await?.is_none()) })
            .buffer_unordered(READS_IN_FLIGHT)
            .try_all(std::future::ready)
            .await
    }

    /// A continuous backup goes on after a failure of one step, unless its token is refused.
    fn tolerate_error(&self, step: &str, error: Error) -> Result<()> {
        if self.options.interval.is_none()
            || matches!(error.kind, ErrorKind::PermissionDenied | ErrorKind::TokenExpired)
        {
            return Err(error);
        }
        self.copier.progress.report_error(step, &error);
        Ok(())
    }

    fn start_copies(&mut self) {
        for (index, shard) in self.shards.iter_mut().enumerate() {
            if !std::mem::replace(&mut shard.is_copying, true) {
                let (copier, version) = (self.copier.clone(), shard.version);
                self.copies
                    .spawn(async move { (index, copier.copy_shard(index as u32, version).await) });
            }
        }
    }

    async fn wait_for_copies(&mut self) -> Result<()> {
        while let Some(joined) = self.copies.join_next().await {
            self.finish_copy(joined.map_err(convert_join_error)?)?;
        }
        Ok(())
    }

    fn finish_copy(&mut self, (index, result): (usize, Result<Capture>)) -> Result<()> {
        self.shards[index].is_copying = false;
        match result {
            Ok(capture) => self.shards[index].apply_capture(capture),
            Err(error) => self.tolerate_error(&format!("shard {index}"), error)?,
        }
        Ok(())
    }

    async fn list_revoked_devices(&self) -> Result<Vec<String>> {
        let source = self.copier.cluster.clone();
        run_blocking(move || source.list_revoked_devices()).await
    }

    /// Adds no point until each shard has been captured once.
    async fn add_point(&mut self, revoked_devices: Vec<String>) -> Result<()> {
        let Some(objects) = collect_objects(&self.shards) else { return Ok(()) };
        let (copier, sequence) = (self.copier.clone(), self.next_sequence);
        // A new cluster may have taken the address of this one since the runner started.
        let source = copier.cluster.clone();
        if run_blocking(move || source.identify_cluster()).await? != self.cluster {
            return Err(describe_stale_runner());
        }
        // A skipped claim may still become a point, with later states than those that were loaded.
        let may_precede_claim =
            sequence > self.sequence + 1 && self.shards.iter().any(|shard| shard.version.is_none());
        let is_discontinuous = may_precede_claim
            || !self.newest_objects.as_ref().is_some_and(|it| objects.is_continuation_of(it));
        if is_discontinuous {
            // The expiry may be deleting an object that this point refers to again.
            self.wait_for_expiry().await?;
        }
        let is_stored = |object| copier.stored_objects.lock().contains(object);
        if is_discontinuous && !objects.referenced.iter().all(is_stored) {
            return Err(describe_stale_runner());
        }
        let changed_shards = (0..).zip(&self.shards).filter(|(_, shard)| shard.new_state.is_some());
        let prefixes = changed_shards.map(|(shard_id, _)| get_objects_prefix(Some(shard_id)));
        let prefixes = prefixes.chain(["states", RETENTION_PREFIX].map(String::from)).collect();
        stream::iter(&mut self.shards)
            .map(Ok)
            .try_for_each_concurrent(READS_IN_FLIGHT, |shard| shard.store_state(&copier, sequence))
            .await?;
        let repository = &copier.repository;
        // Each point has its own list, so that one damaged file leaves those of the others.
        let revocations = repository.write_blob(sequence, encode_value(&revoked_devices)).await?;
        // A listed object may come from a process that was killed before its fsync.
        repository.sync_prefixes(prefixes).await?;
        /// A change that is dated this far after both clocks had a wrong one, and dates no point.
        const MAX_CLOCK_LEAD_MS: u64 = 60 * 60 * 1000;
        let max_time_ms = copier.compare_clocks().await?.saturating_add(MAX_CLOCK_LEAD_MS);
        let now_ms = copier.read_earlier_time_ms();
        // The clock may have jumped ahead before a capture.
        self.shards.iter_mut().for_each(|it| it.entry.time_ms = it.entry.time_ms.min(now_ms));
        let summaries = self.shards.iter().filter_map(|shard| shard.summary.as_ref());
        let point = RestorePoint {
            sequence,
            cluster: self.cluster,
            created_at_ms: summaries
                .flat_map(|it| it.change_times_ms.iter().copied())
                .filter(|time_ms| *time_ms <= max_time_ms)
                .fold(now_ms, u64::max),
            shards: self.shards.iter().map(|shard| shard.entry.clone()).collect(),
            revocations,
            is_discontinuous,
            id: rand::random(),
        };
        if !repository.add_point(&point, self.sequence).await? {
            return Err(describe_stale_runner());
        }
        copier.progress.point_time_ms.store(point.get_time_ms(), Relaxed);
        self.next_sequence += 1;
        (self.sequence, self.newest_objects) = (sequence, Some(objects));
        Ok(())
    }

    fn start_expiry(&mut self, mut expiry: Expiry) {
        let (copier, rule) =
            (self.copier.clone(), RetentionRule::Stored { minimum: self.options.retention });
        self.expiry_task.spawn(async move {
            let Copier { repository, stored_objects, .. } = &*copier;
            let result = expiry
                .delete_expired(repository, stored_objects, rule, copier.read_earlier_time_ms())
                .await;
            (expiry, result)
        });
    }

    async fn wait_for_expiry(&mut self) -> Result<Expiry> {
        let Some(joined) = self.expiry_task.join_next().await else { return Ok(Expiry::default()) };
        let (expiry, result) = joined.map_err(convert_join_error)?;
        result.map(drop).or_else(|error| self.tolerate_error("expiry", error)).map(|()| expiry)
    }
}

fn describe_stale_runner() -> Error {
    error!(StaleSnapshot, "the backup or the cluster has changed since this round began")
}
