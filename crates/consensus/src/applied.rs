//! The application's state machine, and how far it has advanced.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::entry::{Entry, EntryPayload, LogId, Payload, Snapshot, StoredMembership};
use crate::{BoxError, Error, LogPosition, ProposeError, SnapshotFuture, StateMachine};

/// The timeout for loading a snapshot from object storage.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(60);

/// A value whose type only the group's handle knows.
pub(crate) type Erased = Box<dyn Any + Send>;

/// A [`StateMachine`] without its associated types, so that one host can run several kinds.
#[async_trait]
pub(crate) trait ErasedMachine: Send + Sync {
    fn apply(&self, command: Bytes, position: LogPosition) -> Erased;
    fn build_snapshot(&self, position: LogPosition) -> SnapshotFuture;
    fn export_state(&self, max_bytes: usize) -> SnapshotFuture;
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

    fn export_state(&self, max_bytes: usize) -> SnapshotFuture {
        StateMachine::export_state(self, max_bytes)
    }

    async fn load_snapshot(&self, pointer: Bytes) -> Result<Erased, BoxError> {
        Ok(Box::new(StateMachine::load_snapshot(self, pointer).await?))
    }

    fn install_snapshot(&self, loaded: Erased, position: LogPosition) {
        let loaded = loaded.downcast().expect("the same state machine loaded the snapshot");
        StateMachine::install_snapshot(self, *loaded, position);
    }
}

/// The state after the entry `log_id`, ready to be installed.
pub(crate) struct LoadedState {
    log_id: LogId,
    membership: StoredMembership,
    state: Erased,
}

#[derive(Default)]
struct Progress {
    log_id: Option<LogId>,
    membership: StoredMembership,
    /// The position of the newest snapshot that is installed, or whose announcement is applied.
    snapshot_log_id: Option<LogId>,
}

pub(crate) struct AppliedState {
    machine: Arc<dyn ErasedMachine>,
    /// Held during every synchronous call of `machine`, which serializes them.
    progress: Mutex<Progress>,
    /// Never set while `progress` is locked, since a reader may hold it and lock `progress`.
    pub index: watch::Sender<u64>,
    pub command_count: AtomicU64,
}

impl AppliedState {
    pub fn new(machine: Arc<dyn ErasedMachine>) -> Self {
        Self {
            machine,
            progress: Mutex::default(),
            index: watch::Sender::new(0),
            command_count: AtomicU64::new(0),
        }
    }

    /// Returns the id of the last applied entry.
    pub fn get_log_id(&self) -> Option<LogId> {
        self.progress.lock().log_id
    }

    pub fn get_snapshot_log_id(&self) -> Option<LogId> {
        self.progress.lock().snapshot_log_id
    }

    /// Captures the applied state, if its last entry is of `term`, and makes it durable.
    pub async fn build_snapshot(&self, term: u64) -> Result<Snapshot, Error> {
        let (log_id, membership, pointer) = {
            let progress = self.progress.lock();
            let log_id = progress.log_id.filter(|log_id| log_id.term == term);
            let log_id = log_id.ok_or(ProposeError::NotLeader { leader: None })?;
            let pointer = self.machine.build_snapshot(log_id.build_position(0));
            (log_id, progress.membership.clone(), pointer)
        };
        Ok(Snapshot { log_id, membership, pointer: pointer.await.map_err(Error::Snapshot)? })
    }

    /// Returns a snapshot that holds the applied state itself, if its last entry `is_usable`.
    pub async fn export_state(
        &self,
        is_usable: impl FnOnce(&LogId) -> bool,
        max_bytes: usize,
    ) -> Result<Snapshot, Error> {
        let (log_id, membership, content) = {
            let progress = self.progress.lock();
            let log_id = progress.log_id.filter(is_usable);
            let log_id =
                log_id.ok_or_else(|| Error::Refused("the replica has no usable state".into()))?;
            (log_id, progress.membership.clone(), self.machine.export_state(max_bytes))
        };
        Ok(Snapshot { log_id, membership, pointer: content.await.map_err(Error::Snapshot)? })
    }

    /// Loads `snapshot` on `runtime`, since decoding it would delay every group of the host.
    pub async fn load_snapshot(
        &self,
        Snapshot { log_id, membership, pointer }: Snapshot,
        runtime: &Handle,
    ) -> Result<LoadedState, BoxError> {
        let machine = self.machine.clone();
        let task = runtime.spawn(async move { machine.load_snapshot(pointer).await });
        let state = timeout(SNAPSHOT_TIMEOUT, AbortOnDropHandle::new(task)).await???;
        Ok(LoadedState { log_id, membership, state })
    }

    /// `loaded` is the state of `snapshot`, or a later one. The applied state never goes back,
    /// although a peer's state may be ahead of the snapshot that the leader offers.
    pub fn install_snapshot(&self, snapshot: Snapshot, loaded: LoadedState) {
        let LoadedState { log_id, membership, state } = loaded;
        let mut progress = self.progress.lock();
        if progress.log_id >= Some(log_id) {
            progress.snapshot_log_id = progress.snapshot_log_id.max(Some(snapshot.log_id));
            return;
        }
        self.machine.install_snapshot(state, log_id.build_position(0));
        *progress =
            Progress { log_id: Some(log_id), membership, snapshot_log_id: Some(snapshot.log_id) };
        drop(progress);
        self.index.send_replace(log_id.index);
    }

    /// Returns the responses to the entry's commands.
    pub fn apply_entry(&self, Entry { log_id, payload }: Entry) -> Vec<Erased> {
        let mut progress = self.progress.lock();
        let expected_index = progress.log_id.map_or(0, LogId::get_end);
        assert_eq!(log_id.index, expected_index, "entries are applied in order");
        let mut responses = Vec::new();
        match payload {
            EntryPayload::Blank => {}
            EntryPayload::Membership(configuration) => {
                progress.membership = StoredMembership { log_id: Some(log_id), configuration };
            }
            EntryPayload::Normal(Payload::Snapshot(snapshot)) => {
                progress.snapshot_log_id = progress.snapshot_log_id.max(Some(snapshot.log_id));
            }
            EntryPayload::Normal(Payload::Commands(commands)) => {
                responses.extend(commands.into_iter().zip(0..).map(|(command, offset)| {
                    self.machine.apply(command, log_id.build_position(offset))
                }));
            }
        }
        progress.log_id = Some(log_id);
        drop(progress);
        self.command_count.fetch_add(responses.len() as u64, Ordering::Relaxed);
        self.index.send_replace(log_id.index);
        responses
    }
}
