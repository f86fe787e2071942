//! The host of a node's Raft groups.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinHandle;

use crate::configuration::Configuration;
use crate::driver::Driver;
use crate::entry::{Entry, EntryPayload, LogId, Payload, Vote};
use crate::era::{get_first_term_of_era, get_forced_term, iter_era_starts};
use crate::group::SharedHost;
use crate::inbox::{Event, InboundBatch, Inbox};
use crate::message::decode_batch;
use crate::replica::GroupReplica;
use crate::shared::SharedReplica;
use crate::state_transfer::{LargeState, StateRequest};
use crate::wal::{HardState, Record, Wal};
use crate::{
    Disk, Error, Group, GroupHandle, GroupId, GroupOptions, Health, HostConfig, LogPosition,
    Network, NodeId, StateMachine, SyncStatistics,
};

/// Timers have this resolution.
const MIN_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(1);

struct HostState {
    shared: Arc<SharedHost>,
    groups: Mutex<BTreeMap<GroupId, GroupHandle>>,
    /// The driver and the log's writer.
    tasks: [JoinHandle<()>; 2],
    failure: watch::Sender<Option<String>>,
    application_runtime: Handle,
    large_state: Arc<LargeState>,
}

/// The Raft groups of one node. Clones share the host, which runs until [`Host::shutdown`].
#[derive(Clone)]
pub struct Host(Arc<HostState>);

/// Runs `driver`, and publishes the reason if it ends.
async fn run_driver(driver: Driver, failure: watch::Sender<Option<String>>) {
    let node_id = driver.node_id;
    let reason = match AssertUnwindSafe(driver.run_engine()).catch_unwind().await {
        Ok(Err(error)) => error.to_string(),
        Err(_) => "a group or its state machine panicked".to_owned(),
    };
    tracing::error!(node_id, reason, "consensus has failed");
    failure.send_replace(Some(reason));
}

impl Host {
    /// Reads the write-ahead log. No group runs until it is started.
    pub async fn open(
        node_id: NodeId,
        config: HostConfig,
        disk: Arc<dyn Disk>,
        network: Arc<dyn Network>,
    ) -> Result<Self, Error> {
        if config.heartbeat_interval < MIN_HEARTBEAT_INTERVAL {
            return Err(Error::Refused(format!(
                "heartbeat_interval {:?} is below {MIN_HEARTBEAT_INTERVAL:?}",
                config.heartbeat_interval
            )));
        }
        let wal = Arc::new(Wal::open(node_id, disk, config.segment_bytes).await?);
        let (inbox, failure) = (Arc::<Inbox>::default(), watch::Sender::new(None));
        *inbox.health.lock() = Health::Healthy;
        let driver = Driver {
            node_id,
            config: config.clone(),
            wal: wal.clone(),
            inbox: inbox.clone(),
            network,
            application_runtime: Handle::current(),
        };
        let (runtime, writer) = (config.get_runtime(), wal.clone());
        let tasks = [
            runtime.spawn(run_driver(driver, failure.clone())),
            runtime.spawn(async move { writer.run_writer().await }),
        ];
        let shared = Arc::new(SharedHost { node_id, config, wal, inbox });
        let (groups, application_runtime) = (Mutex::default(), Handle::current());
        Ok(Self(Arc::new(HostState {
            shared,
            groups,
            tasks,
            failure,
            application_runtime,
            large_state: Arc::default(),
        })))
    }

    /// Returns this node's id.
    pub fn get_node_id(&self) -> NodeId {
        self.0.shared.node_id
    }

    /// Returns the id of the cluster that the write-ahead log belongs to, if it has one.
    pub fn get_cluster_id(&self) -> Option<[u8; 16]> {
        self.0.shared.wal.get_cluster_id()
    }

    /// Records `cluster_id` in the write-ahead log, unless that has an id already. It is durable
    /// before any later record.
    pub fn record_cluster_id(&self, cluster_id: [u8; 16]) {
        self.0.shared.wal.record_cluster_id(cluster_id);
    }

    /// Returns for how long the current write of the log has waited for the disk.
    pub fn get_stall_duration(&self) -> Duration {
        self.0.shared.wal.get_stall_duration()
    }

    /// Sets whether this node passes on its leaderships and accepts none, because it cannot serve.
    pub fn set_declining_leadership(&self, is_declining: bool) {
        self.0.shared.inbox.is_releasing_leadership.store(is_declining, Ordering::Relaxed);
    }

    /// Sets whether the application could serve as a leader. The host itself notices a stalled log,
    /// and peers that cannot reach it. The initial value is [`Health::Healthy`].
    pub fn set_health(&self, health: Health) {
        *self.0.shared.inbox.health.lock() = health;
    }

    /// Returns the value of [`Self::set_health`].
    pub fn get_health(&self) -> Health {
        *self.0.shared.inbox.health.lock()
    }

    /// Sets how many bytes each group has yet to write to a store. From the next fsync, they count
    /// towards [`crate::DiskPressure::Low`], also after a snapshot has replaced their entries.
    pub fn set_unflushed_bytes(&self, byte_counts: &[(GroupId, u64)]) {
        self.0.shared.wal.set_unflushed_bytes(byte_counts);
    }

    /// Sets whether the machine is short of CPU. If so, commands wait up to 64 ms for their entry
    /// instead of 16 ms, which lowers their cost.
    pub fn set_busy(&self, is_busy: bool) {
        self.0.shared.inbox.is_busy.store(is_busy, Ordering::Relaxed);
    }

    /// Returns the counters of the write-ahead log.
    pub fn get_sync_statistics(&self) -> SyncStatistics {
        self.0.shared.wal.get_statistics()
    }

    /// Handles a request that a peer passed to its [`Network`]. It waits for the disk for at most
    /// 10 ms.
    pub async fn handle_request(&self, request: Bytes) -> Result<Bytes, Error> {
        if let Some(request) = StateRequest::decode(&request) {
            let group = self.0.groups.lock().get(&request.group_id).cloned();
            let group = group.ok_or(Error::Stopped)?;
            let large_state = self.0.large_state.clone();
            let reply = self
                .0
                .application_runtime
                .spawn(async move { request.build_reply(&group, large_state).await });
            return reply.await.map_err(|_| Error::Stopped)?;
        }
        let (sender, messages) = decode_batch(&request)?;
        let (response, receiver) = oneshot::channel();
        let batch = InboundBatch { sender, messages, byte_count: request.len(), response };
        drop(request);
        self.0.shared.inbox.push_event(Event::Batch(batch));
        receiver.await.map_err(|_| Error::Stopped)
    }

    /// Writes the first membership of a new group. Call it once on every voter, before
    /// `start_group`, when the cluster is created, and never because a disk is empty.
    pub async fn bootstrap_group(
        &self,
        group_id: GroupId,
        voters: BTreeSet<NodeId>,
    ) -> Result<(), Error> {
        let SharedHost { node_id, wal, .. } = &*self.0.shared;
        if !voters.contains(node_id) {
            return Err(Error::Refused(format!("node {node_id} is not among voters {voters:?}")));
        }
        if self.is_started(group_id) || wal.read_group(group_id, |log| log.state.vote.is_some()) {
            return Err(Error::GroupExists(group_id));
        }
        let records =
            self.build_first_records(HardState::default(), LogId::new(0, 0), voters, None);
        wal.write_records(group_id, records);
        Ok(wal.flush().await?)
    }

    /// Makes this node the only voter of a group that has lost its majority. Call it before
    /// `start_group`. Commands that are not in this node's log are lost even if they were
    /// acknowledged. A replica with a more recent log keeps it, and does not join. If every other
    /// replica has one, this node abandons the force, and its host fails once.
    ///
    /// `first_command` is applied after the existing log, and before anything is served.
    /// Returns the first position of the new era.
    pub async fn force_group(
        &self,
        group_id: GroupId,
        first_command: Option<Bytes>,
    ) -> Result<LogPosition, Error> {
        self.write_force(group_id, first_command, |last_log_id, _| vec![last_log_id]).await
    }

    /// Like [`Self::force_group`], for a group whose state can be recomputed. Every other replica
    /// discards its log, even a more recent one.
    pub async fn overwrite_group(
        &self,
        group_id: GroupId,
        first_command: Bytes,
    ) -> Result<LogPosition, Error> {
        let get_last_log_id = |start: LogId| LogId::new(get_forced_term(start.term) - 1, u64::MAX);
        let list_fork_points = |_, term| iter_era_starts(term).map(get_last_log_id).collect();
        self.write_force(group_id, Some(first_command), list_fork_points).await
    }

    /// `list_fork_points` gets the last log id and the term before the force.
    async fn write_force(
        &self,
        group_id: GroupId,
        first_command: Option<Bytes>,
        list_fork_points: impl FnOnce(LogId, u64) -> Vec<LogId>,
    ) -> Result<LogPosition, Error> {
        let SharedHost { node_id, wal, .. } = &*self.0.shared;
        if self.is_started(group_id) {
            return Err(Error::GroupExists(group_id));
        }
        let (mut state, last_log_id, has_snapshot_entry) = wal.read_group(group_id, |log| {
            let snapshot = log.state.snapshot.as_ref();
            let has_entry = snapshot.is_none_or(|snapshot| log.contains_log_id(snapshot.log_id));
            (log.state.clone(), log.get_last_log_id(), has_entry)
        });
        state.purged = state.snapshot.as_ref().map(|snapshot| snapshot.log_id);
        let Some(last_log_id) = (if has_snapshot_entry { last_log_id } else { state.purged })
        else {
            return Err(Error::Refused(format!("node {node_id} has no log of group {group_id}")));
        };
        let term = state.vote.map_or(0, |vote| vote.term).max(last_log_id.term);
        let log_id = LogId::new(get_forced_term(term), last_log_id.index + 1);
        let mut fork_points = wal.read_group(group_id, |log| log.fork_points.clone());
        fork_points.extend(list_fork_points(last_log_id, term));
        let records = self.build_first_records(state, log_id, [*node_id].into(), first_command);
        wal.write_records(group_id, records.into_iter().chain([Record::ForkPoints(fork_points)]));
        wal.flush().await?;
        Ok(log_id.build_position(0))
    }

    /// Returns the records that begin an era at `log_id`.
    fn build_first_records(
        &self,
        state: HardState,
        log_id: LogId,
        voters: BTreeSet<NodeId>,
        command: Option<Bytes>,
    ) -> [Record; 2] {
        let membership = Configuration::from_voters(voters);
        let mut entries = vec![Entry { log_id, payload: EntryPayload::Membership(membership) }];
        entries.extend(command.map(|command| Entry {
            log_id: LogId::new(log_id.term, log_id.index + 1),
            payload: EntryPayload::Normal(Payload::Commands(vec![command])),
        }));
        let vote = Some(Vote::new(log_id.term, self.get_node_id()));
        let state =
            HardState { vote, bound: None, is_trusted: true, recovered_incarnation: 0, ..state };
        [Record::Append(entries), Record::State(Box::new(state))]
    }

    fn is_started(&self, group_id: GroupId) -> bool {
        self.0.groups.lock().contains_key(&group_id)
    }

    /// Starts the local replica. Recovery continues in the background.
    pub fn start_group<S: StateMachine>(
        &self,
        group_id: GroupId,
        state_machine: Arc<S>,
        options: GroupOptions,
    ) -> Result<Group<S>, Error> {
        let (host, mut groups) = (&self.0.shared, self.0.groups.lock());
        if groups.contains_key(&group_id) {
            return Err(Error::GroupExists(group_id));
        }
        let (machine, runtime) = (state_machine.clone(), self.0.application_runtime.clone());
        let replica = Arc::new(SharedReplica::new(group_id, machine, &host.config, runtime));
        replica.settings.lock().seed_nodes = options.seed_nodes;
        host.inbox.push_event(Event::Start(Box::new(GroupReplica::new(replica.clone()))));
        let handle = GroupHandle { host: host.clone(), replica };
        groups.insert(group_id, handle.clone());
        Ok(Group::new(handle, state_machine))
    }

    /// Returns whether the log of `group_id` on this node holds a snapshot.
    pub fn has_stored_snapshot(&self, group_id: GroupId) -> bool {
        self.0.shared.wal.read_group(group_id, |log| log.state.snapshot.is_some())
    }

    /// Returns whether this node holds entries of `group_id`, and has missed a force before `term`.
    /// Only a recovery may discard such a log.
    pub fn has_log_of_earlier_era(&self, group_id: GroupId, term: u64) -> bool {
        self.0.shared.wal.read_group(group_id, |log| {
            let own_term = log.state.vote.map_or(0, |vote| vote.term);
            log.get_last_log_id().is_some() && own_term < get_first_term_of_era(term)
        })
    }

    /// Lists the groups that have a log on this node.
    pub fn list_stored_groups(&self) -> Vec<GroupId> {
        self.0.shared.wal.list_groups()
    }

    /// Stops a replica that is no longer a member, and replaces its log with a tombstone: its vote,
    /// last log id and membership. The group can be started again later.
    pub async fn remove_group(&self, group_id: GroupId) -> Result<(), Error> {
        let group = self.0.groups.lock().get(&group_id).cloned();
        if let Some(group) = group {
            self.0.shared.inbox.push_event(Event::Stop(group_id));
            group.wait_until_stopped().await;
        }
        let wal = &self.0.shared.wal;
        let tombstone = wal.read_group(group_id, |log| HardState {
            purged: None,
            bound: log.get_upper_bound(),
            // No start recovers a tombstone, so one from an old disk would stay wrong for ever.
            is_trusted: false,
            ..log.state.clone()
        });
        let records = [Record::TruncateFrom(0), Record::State(Box::new(tombstone))];
        wal.write_records(group_id, records);
        self.0.groups.lock().remove(&group_id);
        Ok(wal.flush().await?)
    }

    fn list_groups(&self) -> Vec<GroupHandle> {
        self.0.groups.lock().values().cloned().collect()
    }

    /// Transfers leadership of every group to other nodes, and accepts none back. Call before exit.
    /// It returns within a few seconds even if no other voter accepts.
    pub async fn release_leadership(&self) {
        let host = &self.0.shared;
        self.set_declining_leadership(true);
        // The later rounds catch a transfer to this node that was already in progress.
        for _ in 0..3 {
            join_all(self.list_groups().iter().map(GroupHandle::transfer_to_any_voter)).await;
            tokio::time::sleep(host.config.heartbeat_interval / 2).await;
        }
    }

    /// Resolves when the write-ahead log or a replica has failed. All groups have then stopped, and
    /// the process should exit.
    pub async fn wait_for_failure(&self) -> Error {
        let mut failure = self.0.failure.subscribe();
        let reason = failure.wait_for(Option::is_some).await.ok().and_then(|reason| reason.clone());
        let disk_error = self.0.shared.wal.watch_sync_state().borrow().get_synced_sequence().err();
        disk_error.map_or_else(|| Error::Refused(reason.unwrap_or_default()), Error::Disk)
    }

    /// Stops every group. Records that are not yet durable may be lost, as in a crash.
    pub async fn shutdown(&self) {
        self.0.tasks.iter().for_each(JoinHandle::abort);
        join_all(self.list_groups().iter().map(GroupHandle::wait_until_stopped)).await;
        self.0.shared.wal.close(&io::Error::other("the host is shut down"));
    }
}
