//! The handle of a replica: opening it, proposing commands and reading the applied state.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use lazypage_consensus::{
    DiskPressure, Group, GroupId, GroupOptions, GroupStatus, Host, ProposeError,
};
use lazypage_core::{Error, ErrorKind, Result, VolumeId, bail, error};
use lazypage_layers::{LayerError, LayerStore, ObjectId};
use object_store::ObjectStore;
use parking_lot::{Mutex, RwLockReadGuard};
use tokio::time::{Instant, timeout};

use crate::{
    ShardConfig, ShardMachine,
    background::Background,
    clock::ShardClock,
    command::{Command, Operation, Timestamp, VolumeOperation},
    naming::NameAllocator,
    state::{Response, ShardState, Volume},
};

/// The limit on the attempts of a read whose objects are collected while it runs.
const MAX_READ_ATTEMPTS: usize = 16;
/// The delay that a caller is told to wait when the proposal queue is full.
const QUEUE_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The result of an enqueued command. Dropping it does not cancel the command.
pub type Pending<T> = BoxFuture<'static, Result<T>>;

/// The local replica of a shard. Clones share it.
///
/// Methods that propose a command run on the leader only, and get `Unavailable` elsewhere. All
/// others read the applied state, which may lag unless [`Shard::read_barrier`] came first.
#[derive(Clone)]
pub struct Shard(Arc<ShardReplica>);

/// The parts of a [`Shard`].
pub struct ShardReplica {
    pub(crate) id: GroupId,
    pub(crate) config: ShardConfig,
    pub(crate) group: Group<ShardMachine>,
    pub(crate) object_store: Arc<dyn ObjectStore>,
    pub(crate) layer_store: LayerStore,
    pub(crate) names: NameAllocator,
    pub(crate) background: Background,
    clock: Mutex<ShardClock>,
    cpu_time: Mutex<Duration>,
}

impl std::ops::Deref for Shard {
    type Target = ShardReplica;

    fn deref(&self) -> &ShardReplica {
        &self.0
    }
}

/// Converts a duration of the configuration to the unit of the shard clock.
pub(crate) fn convert_to_millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

pub(crate) fn convert_propose_error(shard_id: GroupId, cause: ProposeError) -> Error {
    let message = format!("shard {shard_id}: {cause}");
    match cause {
        ProposeError::Overloaded => Error::overloaded(message, QUEUE_RETRY_DELAY),
        ProposeError::TooLarge { .. } => Error::new(ErrorKind::LimitExceeded, message),
        _ => Error::new(ErrorKind::Unavailable, message),
    }
}

impl Shard {
    /// Starts the replica and its background tasks. The group must be bootstrapped or joined, and
    /// `layer_store` must be in front of `object_store`.
    pub fn open(
        host: &Host,
        shard_id: GroupId,
        options: GroupOptions,
        object_store: Arc<dyn ObjectStore>,
        layer_store: LayerStore,
        config: ShardConfig,
    ) -> Result<Self> {
        let machine =
            Arc::new(ShardMachine::new(shard_id, object_store.clone(), config.ownership.clone()));
        let group = host
            .start_group(shard_id, machine, options)
            .map_err(|cause| error!(Internal, "cannot start shard {shard_id}: {cause}"))?;
        let shard = Self(Arc::new(ShardReplica {
            id: shard_id,
            config,
            group,
            object_store,
            layer_store,
            names: NameAllocator::new(shard_id),
            background: Background::default(),
            clock: Mutex::default(),
            cpu_time: Mutex::default(),
        }));
        shard.start_background_tasks();
        Ok(shard)
    }

    /// Returns the Raft group, for membership changes and metrics.
    pub fn get_group(&self) -> &Group<ShardMachine> {
        &self.group
    }

    /// Returns the leader, the term and whether this replica serves as leader.
    pub fn get_status(&self) -> GroupStatus {
        self.group.get_status()
    }

    /// Returns whether a command may have the fields that the cluster version `version` has added.
    pub fn has_cluster_version(&self, version: u32) -> bool {
        (self.config.cluster_version_gate.0)(version)
    }

    /// On the leader, waits until everything committed before the call is applied.
    pub async fn read_barrier(&self) -> Result<()> {
        self.group.read_barrier().await.map_err(|cause| convert_propose_error(self.id, cause))?;
        self.check_fence()?;
        self.group.get_state_machine().check_running()
    }

    pub(crate) fn lock_state(&self) -> RwLockReadGuard<'_, ShardState> {
        self.group.get_state_machine().state.read()
    }

    /// Returns the term in which this replica serves as leader.
    pub(crate) fn get_serving_term(&self) -> Result<u64> {
        self.group.get_state_machine().check_running()?;
        self.check_fence()?;
        let GroupStatus { is_serving, term, leader, .. } = self.get_status();
        if !is_serving {
            return Err(convert_propose_error(self.id, ProposeError::NotLeader { leader }));
        }
        Ok(term)
    }

    /// Returns the shard clock of the leader of `term`.
    pub(crate) fn read_clock(&self, term: u64) -> u64 {
        let logged_ms = self.lock_state().header.time.clock_ms;
        self.clock.lock().read_time(term, logged_ms, Instant::now())
    }

    /// Enqueues `operation` before returning. It is appended only in `term`.
    pub(crate) fn propose_in_term(
        &self,
        term: u64,
        operation: Operation,
    ) -> impl Future<Output = Response> + use<> {
        let wall_ms = (self.config.wall_clock.0)();
        let command =
            Command { time: Timestamp { clock_ms: self.read_clock(term), wall_ms }, operation };
        let shard_id = self.id;
        let proposal = self.group.propose_in_term(term, command.encode());
        proposal
            .map(move |result| result.map_err(|cause| convert_propose_error(shard_id, cause))?)
    }

    /// Enqueues a client's `operation` before returning, unless the log is full or the operation
    /// needs a second voter.
    pub(crate) fn propose_operation(
        &self,
        operation: Operation,
    ) -> impl Future<Output = Response> + use<> {
        let proposal = self.get_serving_term().and_then(|term| {
            self.check_log_size()?;
            self.check_disk_pressure(operation.get_max_disk_pressure())?;
            if !operation.changes_only_retention() {
                self.check_second_voter()?;
            }
            Ok(self.propose_in_term(term, operation))
        });
        async move { proposal?.await }
    }

    /// Like [`Self::propose_operation`], for an operation on one volume.
    pub(crate) fn propose_to_volume(
        &self,
        volume_id: VolumeId,
        operation: VolumeOperation,
    ) -> impl Future<Output = Result<()>> + use<> {
        self.propose_operation(Operation::Volume(volume_id, operation))
            .map(|result| result.map(drop))
    }

    /// Records that this node has spent `duration` of CPU time on the shard's requests.
    pub fn add_cpu_time(&self, duration: Duration) {
        *self.cpu_time.lock() += duration;
    }

    /// Returns the size of the tails.
    pub fn get_unflushed_bytes(&self) -> u64 {
        self.lock_state().get_unflushed_bytes()
    }

    /// Returns the sum of the durations passed to [`Self::add_cpu_time`].
    pub fn get_cpu_time(&self) -> Duration {
        *self.cpu_time.lock()
    }

    /// Keeps leadership on this node for `duration`, unless it fails, stops or is drained.
    pub fn postpone_balancing(&self, duration: Duration) {
        self.group.postpone_balancing(duration);
    }

    /// Refuses a change that only the disk of a forced survivor would hold.
    pub(crate) fn check_second_voter(&self) -> Result<()> {
        if self.group.awaits_second_voter() {
            bail!(
                Unavailable,
                "shard {} was forced, and accepts writes once a second node has joined it; start \
                 or add one",
                self.id
            );
        }
        Ok(())
    }

    /// Refuses more commands while checkpoints fail and the log, which is in memory, is too large.
    pub(crate) fn check_log_size(&self) -> Result<()> {
        let log_bytes = self.background.log_bytes.load(Ordering::Relaxed);
        self.check_backlog("log", log_bytes, self.config.max_backlog_bytes.saturating_mul(2))
    }

    /// Refuses a command if the pressure on the disks of the log exceeds `max_pressure`.
    pub(crate) fn check_disk_pressure(&self, max_pressure: DiskPressure) -> Result<()> {
        if self.group.get_disk_pressure() <= max_pressure {
            return Ok(());
        }
        let message = format!(
            "the disks under the log of shard {} are nearly full: enlarge them, or purge a volume",
            self.id
        );
        Err(Error::overloaded(message, Duration::from_secs(1)))
    }

    pub(crate) fn check_backlog(&self, backlog: &str, byte_count: u64, limit: u64) -> Result<()> {
        if byte_count < limit {
            return Ok(());
        }
        let message = format!(
            "the {backlog} of shard {} holds {byte_count} bytes, above the limit of {limit}: \
             object storage is unavailable or too slow",
            self.id
        );
        Err(Error::overloaded(message, Duration::from_secs(1)))
    }

    /// Runs a read that spans the applied state and layers.
    ///
    /// `start_read` sees one applied state and returns the part that needs I/O. If an object of
    /// that state has been collected since, the read starts again on a newer state.
    pub(crate) async fn read_volume<T, Read>(
        &self,
        volume_id: VolumeId,
        start_read: impl Fn(&Volume) -> Result<Read>,
    ) -> Result<T>
    where
        Read: Future<Output = Result<T, LayerError>>,
    {
        for _ in 0..MAX_READ_ATTEMPTS {
            let read = start_read(self.lock_state().get_stored_volume(volume_id)?)?;
            match read.await {
                Err(LayerError::ObjectMissing(object)) => {
                    self.wait_until_unreferenced(volume_id, object).await?;
                }
                result => return Ok(result?),
            }
        }
        bail!(Unavailable, "a read lost its objects to compaction {MAX_READ_ATTEMPTS} times")
    }

    async fn wait_until_unreferenced(&self, volume_id: VolumeId, object: ObjectId) -> Result<()> {
        let is_unreferenced = |state: &ShardState| {
            let volume = state.get_stored_volume(volume_id);
            !volume.is_ok_and(|volume| volume.iter_extents().any(|extent| extent.object == object))
        };
        if !self.catch_up_until(is_unreferenced).await? {
            bail!(Corrupt, "object {object} of volume {volume_id} is missing from object storage");
        }
        Ok(())
    }

    /// Waits until the applied state satisfies `condition`. Returns `false` if this replica is
    /// the leader and its current state does not; a follower cannot tell, and gets `Unavailable`.
    pub(crate) async fn catch_up_until(
        &self,
        condition: impl Fn(&ShardState) -> bool,
    ) -> Result<bool> {
        let is_satisfied = || condition(&self.lock_state());
        if is_satisfied() {
            return Ok(true);
        }
        if self.get_status().is_serving {
            self.read_barrier().await?;
            return Ok(is_satisfied());
        }
        let mut applied_index = self.group.watch_applied_index();
        let catch_up = async {
            while !is_satisfied() {
                applied_index.changed().await.ok()?;
            }
            Some(true)
        };
        timeout(self.config.catch_up_timeout, catch_up).await.ok().flatten().ok_or_else(|| {
            error!(Unavailable, "this replica of shard {} is behind; ask the leader", self.id)
        })
    }
}
