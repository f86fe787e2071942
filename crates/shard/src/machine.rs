//! Connects the pure state to the Raft group: locking, head watches and checkpoints.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use async_trait::async_trait;
use bytes::Bytes;
use foldhash::HashMap;
use lazypage_consensus::{BoxError, LogPosition, SnapshotFuture, StateMachine};
use lazypage_core::{Error, Result, VolumeId, error};
use lazypage_layers::{ObjectId, PendingPuts};
use object_store::{ObjectStore, path::Path};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

use crate::{
    Ownership, VolumeHead,
    background::HotPages,
    checkpoint::{Checkpoint, CheckpointId},
    command::{Command, Operation},
    naming::compose_epoch,
    state::{Response, ShardState},
};

/// Begins a snapshot that holds a checkpoint itself. No pointer has this version.
const EXPORTED_STATE_TAG: u8 = 0;
const MAX_CHECKPOINT_STARTS: usize = 16;

/// What a sweep needs to know about a stored checkpoint.
#[derive(Debug)]
pub(crate) struct CheckpointSummary {
    pub id: CheckpointId,
    pub position: LogPosition,
    pub byte_count: u64,
    pub oldest_owned_generation: u32,
    pub watermark: Option<ObjectId>,
    pub referenced_objects: BTreeSet<ObjectId>,
}

impl CheckpointSummary {
    /// Fails if `checkpoint` has no generation.
    pub fn new(id: CheckpointId, checkpoint: &Checkpoint) -> Result<Self> {
        let generation = checkpoint.header.generation;
        let generation =
            generation.ok_or_else(|| error!(Corrupt, "{} has no generation", id.to_path()))?;
        let extents = checkpoint.volumes.iter().flat_map(|volume| volume.iter_extents());
        Ok(Self {
            id,
            position: LogPosition::default(),
            byte_count: 0,
            oldest_owned_generation: generation.oldest_owned,
            watermark: checkpoint.header.watermark,
            referenced_objects: extents.map(|extent| extent.object).collect(),
        })
    }
}

/// The state machine of a shard's Raft group. [`crate::Shard`] is its interface.
pub struct ShardMachine {
    shard_id: u32,
    object_store: Arc<dyn ObjectStore>,
    ownership: Option<Ownership>,
    pub(crate) state: RwLock<ShardState>,
    /// Locked after `state`, so that a watch misses no change and sees none out of order.
    head_senders: Mutex<HashMap<VolumeId, watch::Sender<VolumeHead>>>,
    /// Set by a command that this build cannot decode, or by a forced state whose objects are gone.
    /// No later command is applied.
    halt_error: OnceLock<Error>,
    /// The sequence of this replica's next checkpoint.
    pub(crate) checkpoint_sequence: AtomicU64,
    /// The checkpoint that this replica read last.
    pub(crate) loaded_checkpoint: Mutex<Option<CheckpointId>>,
    /// Set from a forced recovery until some leader has verified the objects of the state.
    pub(crate) is_unverified: AtomicBool,
    /// The leader's latest report.
    pub(crate) hot_pages: watch::Sender<HotPages>,
    /// The checkpoint that this replica stored last. It may not be committed.
    pub(crate) stored_checkpoint: Arc<Mutex<Option<CheckpointSummary>>>,
    pub(crate) pending_puts: Arc<PendingPuts<Path>>,
    /// The log index and the shard clock at which each of the latest checkpoints began.
    checkpoint_starts: Mutex<BTreeMap<u64, u64>>,
}

impl ShardMachine {
    pub(crate) fn new(
        shard_id: u32,
        object_store: Arc<dyn ObjectStore>,
        ownership: Option<Ownership>,
    ) -> Self {
        Self {
            shard_id,
            object_store,
            ownership,
            state: RwLock::default(),
            head_senders: Mutex::default(),
            halt_error: OnceLock::new(),
            checkpoint_sequence: AtomicU64::new(0),
            loaded_checkpoint: Mutex::default(),
            is_unverified: AtomicBool::new(false),
            hot_pages: watch::Sender::default(),
            stored_checkpoint: Arc::default(),
            pending_puts: Arc::default(),
            checkpoint_starts: Mutex::default(),
        }
    }

    fn record_checkpoint_start(&self, position: LogPosition, clock_ms: u64) {
        let mut starts = self.checkpoint_starts.lock();
        starts.insert(position.index, clock_ms);
        if starts.len() > MAX_CHECKPOINT_STARTS {
            starts.pop_first();
        }
    }

    /// Returns the shard clock when the checkpoint at the log index `index` began, or 0 if it is unknown.
    pub(crate) fn get_checkpoint_clock(&self, index: u64) -> u64 {
        self.checkpoint_starts.lock().range(..=index).next_back().map_or(0, |start| *start.1)
    }

    /// Fails if the state no longer follows the log.
    pub(crate) fn check_running(&self) -> Result<()> {
        self.halt_error.get().cloned().map_or(Ok(()), Err)
    }

    /// Stops the state for the life of the process, and returns the first reason for that.
    pub(crate) fn halt_with_error(&self, error: Error) -> Error {
        tracing::error!(%error);
        self.halt_error.get_or_init(|| error).clone()
    }

    pub(crate) fn watch_head(&self, volume_id: VolumeId) -> Result<watch::Receiver<VolumeHead>> {
        let state = self.state.read();
        let head = state.get_volume(volume_id)?.head;
        let mut senders = self.head_senders.lock();
        Ok(senders.entry(volume_id).or_insert_with(|| watch::Sender::new(head)).subscribe())
    }

    /// Sends the heads of `volume_ids`, and drops the channels that have no volume or receiver.
    fn publish_heads(&self, state: &ShardState, volume_ids: &[VolumeId]) {
        let mut senders = self.head_senders.lock();
        for volume_id in volume_ids {
            if let Some(sender) = senders.get(volume_id)
                && !state
                    .get_volume(*volume_id)
                    .is_ok_and(|volume| sender.send(volume.head).is_ok())
            {
                senders.remove(volume_id);
            }
        }
    }
}

#[async_trait]
impl StateMachine for ShardMachine {
    type Response = Response;
    type LoadedSnapshot = Checkpoint;

    fn apply(&self, command: Bytes, position: LogPosition) -> Response {
        self.check_running()?;
        let command = Command::decode(&command).map_err(|cause| {
            let (shard_id, index) = (self.shard_id, position.index);
            self.halt_with_error(error!(
                Unavailable,
                "shard {shard_id} halted at log index {index}: {cause}"
            ))
        })?;
        match &command.operation {
            Operation::ReportHotPages(pages) => _ = self.hot_pages.send_replace(pages.clone()),
            Operation::ReissueVolumeIds { .. } => self.is_unverified.store(true, Ordering::Relaxed),
            Operation::AdvanceWatermark(_) => {
                self.is_unverified.store(false, Ordering::Relaxed);
                self.record_checkpoint_start(position, command.time.clock_ms);
            }
            _ => {}
        }
        let mut state = self.state.write();
        let response = state.apply_command(command);
        self.publish_heads(&state, &state.changed_heads);
        state.changed_heads.clear();
        response
    }

    fn build_snapshot(&self, position: LogPosition) -> SnapshotFuture {
        let checkpoint = Checkpoint::capture_state(&self.state.read());
        let (shard, is_running) = (self.shard_id, self.check_running());
        let sequence = self.checkpoint_sequence.fetch_add(1, Ordering::Relaxed);
        let (store, slot) = (self.object_store.clone(), self.stored_checkpoint.clone());
        let pending_puts = self.pending_puts.clone();
        Box::pin(async move {
            is_running?;
            let generation = checkpoint.header.generation.ok_or("the shard has no generation")?;
            let epoch = compose_epoch(generation.current, position.term);
            let id = CheckpointId { shard, epoch, sequence };
            let byte_count = checkpoint.write_object(&*store, id, &pending_puts).await?;
            let summary = CheckpointSummary::new(id, &checkpoint)?;
            *slot.lock() = Some(CheckpointSummary { position, byte_count, ..summary });
            Ok(id.encode_pointer())
        })
    }

    fn export_state(&self, max_bytes: usize) -> SnapshotFuture {
        let state = self.state.read();
        let is_exportable = self.check_running().is_ok()
            && !self.is_unverified.load(Ordering::Relaxed)
            && state.get_unflushed_bytes() <= max_bytes as u64;
        let checkpoint = is_exportable.then(|| Checkpoint::capture_state(&state));
        Box::pin(async move {
            let encoded = checkpoint.ok_or("the shard's state cannot be exported")?.encode().await;
            if encoded.len() >= max_bytes {
                return Err(format!("the shard's state exceeds {max_bytes} bytes").into());
            }
            Ok([&[EXPORTED_STATE_TAG], &encoded[..]].concat().into())
        })
    }

    async fn load_snapshot(&self, snapshot: Bytes) -> Result<Checkpoint, BoxError> {
        if let Some(encoded) = snapshot.strip_prefix(&[EXPORTED_STATE_TAG]) {
            return Ok(Checkpoint::decode(encoded).await?);
        }
        let id = CheckpointId::decode_pointer(&snapshot)?;
        if let Some(ownership) = &self.ownership {
            ownership.verify_checkpoint_source().await?;
        }
        *self.loaded_checkpoint.lock() = Some(id);
        Ok(Checkpoint::read_object(&*self.object_store, id).await?)
    }

    fn install_snapshot(&self, checkpoint: Checkpoint, position: LogPosition) {
        self.record_checkpoint_start(position, checkpoint.header.time.clock_ms);
        let restored = ShardState::restore(checkpoint.header, checkpoint.volumes);
        let mut state = self.state.write();
        let tables = state.iter_volumes().filter_map(|volume| volume.page_table.get());
        tables.for_each(|table| table.close());
        *state = restored;
        self.is_unverified.store(false, Ordering::Relaxed);
        let mut watched: Vec<_> = self.head_senders.lock().keys().copied().collect();
        watched.sort_unstable();
        self.publish_heads(&state, &watched);
    }
}
