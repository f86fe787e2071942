//! Captures one shard, and copies the objects of that state which the backup lacks.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{StreamExt, stream};
use lazypage_core::{
    Digest, ErrorKind, Result, bail, error,
    wire::{BackupOperation, ClusterIdentity},
};
use lazypage_layers::StoredObject;
use lazypage_shard::{CaptureSummary, CopyLimiter};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{BackupProgress, Repository, read_time_ms, repository::run_blocking};

/// The limits of the [`CopyLimiter`] of all shards, and of each one. So the backlog of one shard does not
/// delay the others.
const TOTAL_UNIT_COUNT: u32 = 192;
const SHARD_UNIT_COUNT: u32 = 64;
/// The number of shards whose leaders encode their state at one time.
const CAPTURES_IN_FLIGHT: usize = 8;

/// The cluster that is backed up. Its methods block.
pub trait ClusterSource: Send + Sync + 'static {
    /// Sends [`BackupOperation::Identify`].
    fn identify_cluster(&self) -> Result<ClusterIdentity>;
    /// Returns the Unix time of a node, unless it is of release 0.4.0.
    fn read_node_time_ms(&self) -> Result<Option<u64>>;
    /// Sends `operation`, and returns the concatenation of its `Bytes` replies.
    fn read_bytes(&self, operation: BackupOperation) -> Result<Bytes>;
    /// Returns the names of the revoked devices.
    fn list_revoked_devices(&self) -> Result<Vec<String>>;
}

/// A state whose objects are all in the backup.
pub(crate) struct Capture {
    /// The state has every commit from before this time.
    pub time_ms: u64,
    pub version: Digest,
    /// Absent if the version was known.
    pub state: Option<(Bytes, CaptureSummary)>,
}

pub(crate) struct Copier {
    pub cluster: Arc<dyn ClusterSource>,
    pub repository: Repository,
    pub progress: Arc<BackupProgress>,
    /// The objects that the backup is known to have.
    pub stored_objects: Mutex<BTreeSet<StoredObject>>,
    /// For a cluster that continues the backup from which it is restored, the digest of the held state
    /// of each shard. Otherwise empty.
    held_states: Vec<Digest>,
    /// How far this machine's clock was ahead of a node's at the last comparison, or 0.
    clock_lead_ms: AtomicU64,
    limiter: CopyLimiter,
    capture_permits: Semaphore,
}

impl Copier {
    pub async fn open(
        cluster: Arc<dyn ClusterSource>,
        repository: Repository,
        progress: Arc<BackupProgress>,
        held_states: Vec<Digest>,
    ) -> Result<Self> {
        let copier = Self {
            held_states,
            clock_lead_ms: AtomicU64::new(0),
            stored_objects: Mutex::new(repository.list_objects(None).await?),
            limiter: CopyLimiter::new(TOTAL_UNIT_COUNT),
            capture_permits: Semaphore::new(CAPTURES_IN_FLIGHT),
            cluster,
            repository,
            progress,
        };
        copier.compare_clocks().await.map(|_| copier)
    }

    /// Measures how far this machine's clock is ahead of a node's. Returns the later of both times.
    pub async fn compare_clocks(&self) -> Result<u64> {
        let (cluster, own_ms) = (self.cluster.clone(), read_time_ms());
        let node_ms = run_blocking(move || cluster.read_node_time_ms()).await?;
        self.clock_lead_ms.store(own_ms.saturating_sub(node_ms.unwrap_or(own_ms)), Relaxed);
        Ok(own_ms.max(node_ms.unwrap_or_default()))
    }

    /// Returns the earlier of this machine's Unix time and the node's. So one clock that is ahead neither
    /// expires a point early nor hides the lag.
    pub fn read_earlier_time_ms(&self) -> u64 {
        read_time_ms().saturating_sub(self.clock_lead_ms.load(Relaxed))
    }

    async fn read_bytes(&self, operation: BackupOperation) -> Result<Bytes> {
        let cluster = self.cluster.clone();
        run_blocking(move || cluster.read_bytes(operation)).await
    }

    /// Captures the shard again until no object is collected before its copy. Each attempt needs only
    /// the objects that were written since the previous one.
    pub async fn copy_shard(
        &self,
        shard_id: u32,
        known_version: Option<Digest>,
    ) -> Result<Capture> {
        let shard_limiter = CopyLimiter::new(SHARD_UNIT_COUNT);
        loop {
            let capture = self.capture_shard(shard_id, known_version).await?;
            let Some((_, summary)) = &capture.state else { return Ok(capture) };
            let absent =
                Vec::from_iter(summary.objects.difference(&self.stored_objects.lock()).copied());
            // The newest objects are the first to be compacted.
            let mut copies = stream::iter(absent.into_iter().rev())
                .map(|object| self.copy_object(shard_id, object, &shard_limiter))
                .buffer_unordered(SHARD_UNIT_COUNT as usize);
            let mut is_complete = true;
            while let Some(result) = copies.next().await {
                match result {
                    Err(error) if error.kind == ErrorKind::SnapshotExpired => is_complete = false,
                    result => result?,
                }
            }
            if is_complete {
                return Ok(capture);
            }
            self.progress.repeated_capture_count.fetch_add(1, Relaxed);
        }
    }

    async fn capture_shard(&self, shard_id: u32, known_version: Option<Digest>) -> Result<Capture> {
        let _permit = self.capture_permits.acquire().await;
        let time_ms = self.read_earlier_time_ms();
        let reply =
            self.read_bytes(BackupOperation::CaptureShard { shard_id, known_version }).await?;
        let (version, state) = (reply.split_first_chunk())
            .ok_or_else(|| error!(Internal, "the capture of shard {shard_id} has no version"))?;
        let (version, mut capture_state) = (Digest(*version), None);
        if Some(version) != known_version {
            let summary = CaptureSummary::decode(state).await?;
            let held_state = self.held_states.get(shard_id as usize);
            if held_state.is_some_and(|digest| summary.restored_state != Some(*digest)) {
                bail!(
                    InvalidArgument,
                    "shard {shard_id} has not restored the point that this cluster holds in the \
                     target; repeat `lazypage backup restore`"
                );
            }
            capture_state = Some((reply.slice_ref(state), summary));
        }
        Ok(Capture { time_ms, version, state: capture_state })
    }

    async fn copy_object(
        &self,
        shard_id: u32,
        object: StoredObject,
        shard_limiter: &CopyLimiter,
    ) -> Result<()> {
        let _shard_permit = shard_limiter.admit_object(object).await;
        let _permit = self.limiter.admit_object(object).await;
        let operation = BackupOperation::ReadObject { shard_id, object: object.to_backup_name() };
        let content = self.read_bytes(operation).await?;
        object.verify_content(&content)?;
        self.repository.write_object(object, content).await?;
        self.stored_objects.lock().insert(object);
        self.progress.copied_bytes.fetch_add(object.length, Relaxed);
        Ok(())
    }
}
