//! The host of a node's Raft groups.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use openraft::EntryPayload;
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

use crate::message::{Message, Reply, Request, decode_batch, encode_batch};
use crate::pacing::Pacer;
use crate::raft::{
    Entry, ErasedMachine, LogId, Payload, RaftMembership, Vote, build_log_id, get_term,
};
use crate::replica::{InboundRequest, Replica};
use crate::response::Response;
use crate::router::{MAX_BATCH_BYTES, Router};
use crate::wal::{HardState, Record, Wal};
use crate::{
    Disk, Error, Group, GroupId, GroupOptions, HostConfig, Network, NodeId, StateMachine,
    leadership, recovery,
};

/// What the replicas of a host share.
pub(crate) struct HostContext {
    pub node_id: NodeId,
    pub config: HostConfig,
    /// Runs the groups.
    pub runtime: Handle,
    /// Runs work that would delay the groups.
    pub application_runtime: Handle,
    pub wal: Arc<Wal>,
    pub router: Arc<Router>,
    pub is_releasing_leadership: AtomicBool,
    pub pacer: Mutex<Pacer>,
    start_time: Instant,
    failure: watch::Sender<Option<String>>,
}

impl HostContext {
    /// Returns the next multiple of `period` since the host started. Groups that act at the same
    /// instants share wake-ups, network writes and fsyncs.
    pub fn get_next_tick(&self, period: Duration) -> Instant {
        let (now, period_ns) = (Instant::now(), period.as_nanos().max(1));
        let phase_ns = (now - self.start_time).as_nanos() % period_ns;
        now + Duration::from_nanos((period_ns - phase_ns) as u64)
    }

    pub fn report_failure(&self, error: &Error) {
        tracing::error!(self.node_id, %error, "consensus has failed");
        self.failure.send_modify(|failure| _ = failure.get_or_insert_with(|| error.to_string()));
    }
}

struct StartedReplica {
    replica: Arc<Replica>,
    /// Closes when the replica's task has ended.
    task_ended: watch::Receiver<()>,
}

struct HostState {
    context: Arc<HostContext>,
    replicas: RwLock<BTreeMap<GroupId, StartedReplica>>,
    wal_writer: JoinHandle<()>,
}

/// The Raft groups of one node. Clones share the host, which runs until [`Host::shutdown`].
#[derive(Clone)]
pub struct Host(Arc<HostState>);

impl Host {
    /// Reads the write-ahead log. No group runs until it is started.
    pub async fn open(
        node_id: NodeId,
        config: HostConfig,
        disk: Arc<dyn Disk>,
        network: Arc<dyn Network>,
    ) -> Result<Self, Error> {
        config.build_raft_config().validate().map_err(|error| {
            Error::Refused(format!(
                "invalid heartbeat_interval {:?}: {error}",
                config.heartbeat_interval
            ))
        })?;
        let context = Arc::new(HostContext {
            node_id,
            wal: Arc::new(Wal::open(node_id, disk, config.segment_bytes).await?),
            router: Arc::new(Router::new(node_id, config.clone(), network)),
            runtime: config.get_runtime(),
            application_runtime: Handle::current(),
            config,
            is_releasing_leadership: AtomicBool::new(false),
            pacer: Mutex::default(),
            start_time: Instant::now(),
            failure: watch::Sender::new(None),
        });
        let wal_writer = context.runtime.spawn({
            let context = context.clone();
            async move { context.report_failure(&context.wal.run_writer().await.into()) }
        });
        Ok(Self(Arc::new(HostState { context, replicas: RwLock::default(), wal_writer })))
    }

    /// Returns this node's id.
    pub fn get_node_id(&self) -> NodeId {
        self.0.context.node_id
    }

    /// Sets whether the machine is short of CPU. If so, commands wait up to 64 ms for their entry
    /// instead of 16 ms, which lowers their cost.
    pub fn set_busy(&self, is_busy: bool) {
        self.0.context.pacer.lock().is_busy = is_busy;
    }

    /// Handles a request that a peer passed to its [`Network`]. It takes at most 10 ms.
    pub async fn handle_request(&self, request: Bytes) -> Result<Bytes, Error> {
        let (sender, messages) = decode_batch(&request)?;
        let response = Response::new(sender.node_id);
        // After a large batch more are queued, and should not wait for this host's disk.
        let is_awaited = request.len() < MAX_BATCH_BYTES;
        let router = &self.0.context.router;
        for message in messages {
            match message {
                Message::Reply { request_id, reply } => {
                    router.deliver_reply(sender.node_id, request_id, reply);
                }
                Message::Request {
                    request_id,
                    group_id,
                    request: Request::GetReport { last_log_id },
                } => {
                    let (context, replica) = (self.0.context.clone(), self.get_replica(group_id));
                    self.0.context.runtime.spawn(async move {
                        let replica = replica.as_deref();
                        let report = recovery::build_report(
                            &context,
                            group_id,
                            replica,
                            sender.node_id,
                            last_log_id,
                        )
                        .await;
                        let reply = report
                            .map_or(Reply::Unavailable, |report| Reply::Report(report.into()));
                        context.router.send_reply(sender.node_id, request_id, reply);
                    });
                }
                Message::Request { request_id, group_id, request } => {
                    let reply_sender = response.create_sender(request_id, is_awaited);
                    let request = InboundRequest { request, reply_sender };
                    if !self.get_replica(group_id).is_some_and(|it| it.enqueue_request(request)) {
                        response
                            .create_sender(request_id, false)
                            .send_reply(router, Reply::Unavailable);
                    }
                }
            }
        }
        Ok(encode_batch(router.origin, &response.collect_replies().await, 0).into())
    }

    fn get_replica(&self, group_id: GroupId) -> Option<Arc<Replica>> {
        Some(self.0.replicas.read().get(&group_id)?.replica.clone())
    }

    /// Writes the first membership of a new group. Call it once on every voter, before
    /// `start_group`, when the cluster is created, and never because a disk is empty.
    pub async fn bootstrap_group(
        &self,
        group_id: GroupId,
        voters: BTreeSet<NodeId>,
    ) -> Result<(), Error> {
        let HostContext { node_id, wal, .. } = &*self.0.context;
        if !voters.contains(node_id) {
            return Err(Error::Refused(format!("node {node_id} is not among voters {voters:?}")));
        }
        if self.is_started(group_id) || wal.read_group(group_id, |log| log.state.vote.is_some()) {
            return Err(Error::GroupExists(group_id));
        }
        self.write_membership(group_id, HardState::default(), build_log_id(0, 0), voters, None)
            .await
    }

    /// Makes this node the only voter of a group that has lost its majority. Call it before
    /// `start_group`. Commands that are not in this node's log are lost even if they were
    /// acknowledged, and other replicas discard their logs when they learn of it.
    /// `first_command` is applied after the existing log, and before anything is served.
    pub async fn force_group(
        &self,
        group_id: GroupId,
        first_command: Option<Bytes>,
    ) -> Result<(), Error> {
        let HostContext { node_id, wal, .. } = &*self.0.context;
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
        let term = state.vote.map_or(0, |vote| vote.leader_id.term).max(get_term(&last_log_id));
        let log_id = build_log_id(recovery::get_forced_term(term), last_log_id.index + 1);
        self.write_membership(group_id, state, log_id, [*node_id].into(), first_command).await
    }

    async fn write_membership(
        &self,
        group_id: GroupId,
        state: HardState,
        log_id: LogId,
        voters: BTreeSet<NodeId>,
        command: Option<Bytes>,
    ) -> Result<(), Error> {
        let HostContext { node_id, wal, .. } = &*self.0.context;
        let membership = RaftMembership::new_with_defaults(vec![voters], []);
        let mut entries = vec![Entry { log_id, payload: EntryPayload::Membership(membership) }];
        entries.extend(command.map(|command| Entry {
            log_id: build_log_id(get_term(&log_id), log_id.index + 1),
            payload: EntryPayload::Normal(Payload::Commands(vec![command])),
        }));
        let vote = Some(Vote::new(get_term(&log_id), *node_id));
        let state = HardState { vote, bound: None, is_trusted: true, ..state };
        let records = [Record::Append(entries), Record::State(Box::new(state))];
        wal.write_records(group_id, records, None);
        Ok(wal.flush().await?)
    }

    fn is_started(&self, group_id: GroupId) -> bool {
        self.0.replicas.read().contains_key(&group_id)
    }

    /// Starts the local replica. Recovery continues in the background.
    pub fn start_group<S: StateMachine>(
        &self,
        group_id: GroupId,
        state_machine: Arc<S>,
        options: GroupOptions,
    ) -> Result<Group<S>, Error> {
        let replica = self.start_replica(group_id, state_machine.clone(), options)?;
        Ok(Group::new(replica, state_machine))
    }

    /// Not generic, so that only this crate compiles Raft.
    fn start_replica(
        &self,
        group_id: GroupId,
        machine: Arc<dyn ErasedMachine>,
        options: GroupOptions,
    ) -> Result<Arc<Replica>, Error> {
        let mut replicas = self.0.replicas.write();
        if replicas.contains_key(&group_id) {
            return Err(Error::GroupExists(group_id));
        }
        let context = self.0.context.clone();
        let replica = Arc::new(Replica::new(context, group_id, machine, options));
        let (task_guard, task_ended) = watch::channel(());
        let running = replica.clone().run();
        self.0.context.runtime.spawn(async move {
            running.await;
            drop(task_guard);
        });
        replicas.insert(group_id, StartedReplica { replica: replica.clone(), task_ended });
        Ok(replica)
    }

    /// Returns whether the log of `group_id` on this node holds a snapshot.
    pub fn has_stored_snapshot(&self, group_id: GroupId) -> bool {
        self.0.context.wal.read_group(group_id, |log| log.state.snapshot.is_some())
    }

    /// Lists the groups that have a log on this node.
    pub fn list_stored_groups(&self) -> Vec<GroupId> {
        self.0.context.wal.list_groups()
    }

    async fn stop_replica(&self, group_id: GroupId) {
        let task_ended = self.0.replicas.read().get(&group_id).map(|started| {
            started.replica.is_stopped.send_replace(true);
            started.task_ended.clone()
        });
        if let Some(mut task_ended) = task_ended {
            let _ = task_ended.changed().await;
        }
    }

    /// Stops a replica that is no longer a member, and replaces its log with a tombstone: its vote,
    /// last log id and membership. The group can be started again later.
    pub async fn remove_group(&self, group_id: GroupId) -> Result<(), Error> {
        self.stop_replica(group_id).await;
        let wal = &self.0.context.wal;
        let tombstone = wal.read_group(group_id, |log| HardState {
            purged: None,
            bound: log.get_upper_bound(),
            // No start recovers a tombstone, so one from an old disk would stay wrong for ever.
            is_trusted: false,
            ..log.state.clone()
        });
        let records = [Record::TruncateFrom(0), Record::State(Box::new(tombstone))];
        wal.write_records(group_id, records, None);
        self.0.replicas.write().remove(&group_id);
        Ok(wal.flush().await?)
    }

    fn list_replicas(&self) -> Vec<Arc<Replica>> {
        self.0.replicas.read().values().map(|started| started.replica.clone()).collect()
    }

    /// Transfers leadership of every group to other nodes, and accepts none back. Call before exit.
    /// It returns within a few seconds even if no other voter accepts.
    pub async fn release_leadership(&self) {
        let context = &self.0.context;
        context.is_releasing_leadership.store(true, Ordering::Relaxed);
        // The later rounds catch a transfer to this node that was already in progress.
        for _ in 0..3 {
            join_all(self.list_replicas().into_iter().map(|replica| async move {
                if let Ok(raft) = replica.get_raft() {
                    leadership::transfer_to_any_voter(&replica, raft).await;
                }
            }))
            .await;
            tokio::time::sleep(context.config.heartbeat_interval / 2).await;
        }
    }

    /// Resolves when the write-ahead log or a replica has failed. The process should then exit.
    pub async fn wait_for_failure(&self) -> Error {
        let mut failure = self.0.context.failure.subscribe();
        let reason = failure.wait_for(Option::is_some).await.ok().and_then(|reason| reason.clone());
        let disk_error = self.0.context.wal.check_failure().err();
        disk_error.map_or_else(|| Error::Refused(reason.unwrap_or_default()), Error::Disk)
    }

    /// Stops every group. Records that are not yet durable may be lost, as in a crash.
    pub async fn shutdown(&self) {
        let replicas = self.list_replicas();
        for replica in &replicas {
            replica.is_stopped.send_replace(true);
        }
        let context = &self.0.context;
        context.router.close();
        let stop_replicas = || join_all(replicas.iter().map(|it| self.stop_replica(it.group_id)));
        // A group logs errors if its log closes first. Only one that waits for the disk needs that.
        let _ = timeout(context.config.heartbeat_interval, stop_replicas()).await;
        self.0.wal_writer.abort();
        context.wal.close(&io::Error::other("the host is shut down"));
        stop_replicas().await;
    }
}
