//! The application's state machine, as openraft requires it.
//!
//! openraft never builds a snapshot here: when it asks, it gets the one last announced in the log.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{Stream, StreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::SnapshotOf;
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::{
    Entry, Erased, LogId, Payload, Responses, Snapshot, SnapshotMeta, StoredMembership, Types,
    build_position, get_term,
};
use crate::config::SNAPSHOT_TIMEOUT;
use crate::wal::Wal;
use crate::{BoxError, Error, LogPosition, ProposeError, SnapshotFuture, StateMachine};

/// A [`StateMachine`] without its associated types, so that one host can run several kinds.
#[async_trait]
pub(crate) trait ErasedMachine: Send + Sync {
    fn apply(&self, command: Bytes, position: LogPosition) -> Erased;
    fn build_snapshot(&self, position: LogPosition) -> SnapshotFuture;
    async fn load_snapshot(&self, pointer: Bytes) -> Result<Erased, BoxError>;
    fn install_snapshot(&self, loaded: Erased, position: LogPosition);
}

#[async_trait]
impl<S: StateMachine> ErasedMachine for S {
    fn apply(&self, command: Bytes, position: LogPosition) -> Erased {
        Box::new(StateMachine::apply(self, command, position))
    }

    fn build_snapshot(&self, position: LogPosition) -> SnapshotFuture {
        StateMachine::build_snapshot(self, position)
    }

    async fn load_snapshot(&self, pointer: Bytes) -> Result<Erased, BoxError> {
        Ok(Box::new(StateMachine::load_snapshot(self, pointer).await?))
    }

    fn install_snapshot(&self, loaded: Erased, position: LogPosition) {
        let loaded = loaded.downcast().expect("the same state machine loaded the snapshot");
        StateMachine::install_snapshot(self, *loaded, position);
    }
}

/// A snapshot in transit through openraft.
pub(crate) struct SnapshotData {
    pub snapshot: Snapshot,
    /// Present when the snapshot is to be installed. Loading precedes installation because
    /// openraft treats an error during installation as fatal.
    pub loaded: Option<Erased>,
}

#[derive(Default)]
struct Progress {
    log_id: Option<LogId>,
    membership: StoredMembership,
    snapshot: Option<Snapshot>,
}

/// The state machine and how far it has advanced.
pub(crate) struct AppliedState {
    machine: Arc<dyn ErasedMachine>,
    /// Loads snapshots, since decoding one would delay every group of the host.
    load_runtime: Handle,
    /// Held during every synchronous call of `machine`, which serializes them.
    progress: Mutex<Progress>,
    /// Never set while `progress` is locked, since a reader may hold it and lock `progress`.
    pub index: watch::Sender<u64>,
    pub command_count: AtomicU64,
    /// Signalled when an announced snapshot lets the log be truncated.
    pub snapshot_announced: Notify,
}

impl AppliedState {
    pub fn new(machine: Arc<dyn ErasedMachine>, load_runtime: Handle) -> Self {
        Self {
            machine,
            load_runtime,
            progress: Mutex::default(),
            index: watch::Sender::new(0),
            command_count: AtomicU64::new(0),
            snapshot_announced: Notify::new(),
        }
    }

    pub fn get_log_id(&self) -> Option<LogId> {
        self.progress.lock().log_id
    }

    pub fn get_snapshot_log_id(&self) -> Option<LogId> {
        self.progress.lock().snapshot.as_ref().map(|snapshot| snapshot.log_id)
    }

    /// Captures the applied state, if its last entry is of `term`, and makes it durable.
    pub async fn build_snapshot(&self, term: u64) -> Result<Snapshot, Error> {
        let (log_id, membership, pointer) = {
            let progress = self.progress.lock();
            let log_id = progress.log_id.filter(|log_id| get_term(log_id) == term);
            let log_id = log_id.ok_or(ProposeError::NotLeader { leader: None })?;
            let pointer = self.machine.build_snapshot(build_position(&log_id, 0));
            (log_id, progress.membership.clone(), pointer)
        };
        Ok(Snapshot { log_id, membership, pointer: pointer.await.map_err(Error::Snapshot)? })
    }

    pub async fn load_snapshot(&self, snapshot: &Snapshot) -> Result<Erased, BoxError> {
        let (machine, pointer) = (self.machine.clone(), snapshot.pointer.clone());
        let task = self.load_runtime.spawn(async move { machine.load_snapshot(pointer).await });
        timeout(SNAPSHOT_TIMEOUT, AbortOnDropHandle::new(task)).await??
    }

    pub fn install_snapshot(&self, snapshot: Snapshot, loaded: Erased) {
        let Snapshot { log_id, membership, .. } = snapshot.clone();
        let mut progress = self.progress.lock();
        self.machine.install_snapshot(loaded, build_position(&log_id, 0));
        *progress = Progress { log_id: Some(log_id), membership, snapshot: Some(snapshot) };
        drop(progress);
        self.index.send_replace(log_id.index);
    }

    fn apply_entry(&self, entry: Entry) -> Vec<Erased> {
        let mut progress = self.progress.lock();
        let mut responses = Vec::new();
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Membership(membership) => {
                progress.membership = StoredMembership::new(Some(entry.log_id), membership);
            }
            EntryPayload::Normal(Payload::Snapshot(snapshot)) => {
                snapshot.merge_into(&mut progress.snapshot);
                self.snapshot_announced.notify_one();
            }
            EntryPayload::Normal(Payload::Commands(commands)) => {
                responses.extend(commands.into_iter().zip(0..).map(|(command, offset)| {
                    self.machine.apply(command, build_position(&entry.log_id, offset))
                }));
            }
        }
        progress.log_id = Some(entry.log_id);
        drop(progress);
        self.command_count.fetch_add(responses.len() as u64, Ordering::Relaxed);
        self.index.send_replace(entry.log_id.index);
        responses
    }
}

/// Turns a panic into an error that stops the group. openraft would keep leading without applying.
fn catch_panic<T>(operation: impl FnOnce() -> T) -> io::Result<T> {
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(operation))
        .map_err(|_| io::Error::other("the state machine panicked"))
}

#[derive(Clone)]
pub(crate) struct MachineAdapter {
    pub applied: Arc<AppliedState>,
    pub wal: Arc<Wal>,
}

impl RaftSnapshotBuilder<Types> for MachineAdapter {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, SnapshotData>> {
        let snapshot = self.get_current_snapshot().await?;
        snapshot.ok_or_else(|| io::Error::other("no snapshot has been announced"))
    }
}

impl RaftStateMachine<Types> for MachineAdapter {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let progress = self.applied.progress.lock();
        Ok((progress.log_id, progress.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some(item) = entries.next().await {
            let (entry, responder) = item?;
            let responses = catch_panic(|| self.applied.apply_entry(entry))?;
            if let Some(responder) = responder {
                responder.send(Responses { values: Mutex::new(responses) });
            }
            tokio::task::consume_budget().await;
        }
        // When the log fails, openraft ends the stream early and expects that it was consumed whole.
        self.wal.check_failure()
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, _: &SnapshotMeta, data: SnapshotData) -> io::Result<()> {
        let loaded = data.loaded.ok_or_else(|| io::Error::other("the snapshot is not loaded"))?;
        catch_panic(|| self.applied.install_snapshot(data.snapshot, loaded))
    }

    async fn get_current_snapshot(
        &mut self,
    ) -> io::Result<Option<SnapshotOf<Types, SnapshotData>>> {
        let snapshot = self.applied.progress.lock().snapshot.clone();
        Ok(snapshot.map(|snapshot| openraft::Snapshot {
            meta: snapshot.build_meta(),
            snapshot: SnapshotData { snapshot, loaded: None },
        }))
    }
}
