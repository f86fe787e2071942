//! The placement service of a node: its public operations and its background tasks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use lazypage_consensus::{
    BoxError, GroupHandle, GroupId, GroupOptions, GroupStatus, Health, Host, Membership, Network,
    NodeId,
};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::agent::Agent;
use crate::format::{decode_value, encode_value};
use crate::load::{HIGH_UTILIZATION, LoadMeter, LoadSample, RequestCpuTimes};
use crate::protocol::{Operation, Outcome, Reply, Request};
use crate::{
    Assignment, Change, ClusterStatus, Directory, Error, METADATA_GROUP_ID, PlacementConfig,
    ReplicaReport, Update, lost_node,
};

/// How long an operator's request is retried while the metadata group has no leader.
const OPERATOR_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a stopping node waits for demotions. It covers an election and the hastened timeout.
const STOP_DEMOTION_TIMEOUT: Duration = Duration::from_secs(8);
/// A node whose log has stalled for this long sends no report, and so counts as not running.
const MAX_ANSWERING_STALL: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// From this cluster version, all nodes answer [`Operation::ProbePut`].
const PUT_PROBE_CLUSTER_VERSION: u32 = 5;
/// The timeout of that request. A node whose put takes longer should not replace a leader.
const PUT_PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// The owner of the node's shard replicas.
pub trait ShardHost: Send + Sync + 'static {
    /// Starts the local replica of a shard on the [`Host`], and begins to route requests to it.
    fn start_shard(
        &self,
        shard_id: GroupId,
        options: GroupOptions,
    ) -> Result<GroupHandle, BoxError>;

    /// Stops routing requests to a replica. The placement service then removes its group.
    fn stop_shard(&self, shard_id: GroupId);

    /// Returns for how long the node's processors have been busy, on average, since any fixed
    /// instant. A node that always returns the same value never counts as busy.
    fn read_busy_time(&self) -> Duration;

    /// Returns the CPU time of each shard's requests. A shard without any never moves for load.
    fn read_request_cpu_times(&self) -> RequestCpuTimes {
        RequestCpuTimes::default()
    }

    /// Returns whether object storage accepts a put from this node now.
    fn probe_put(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { false })
    }
}

struct Service {
    is_saturated: AtomicBool,
    agent: Agent,
    network: Arc<dyn Network>,
    /// The node that is thought to lead the metadata group, and the number of wrong guesses.
    controller_hint: Mutex<(Option<NodeId>, usize)>,
    tasks: Mutex<JoinSet<()>>,
}

/// The placement service of one node. Clones share it, and it runs until [`Placement::stop`].
#[derive(Clone)]
pub struct Placement(Arc<Service>);

impl Placement {
    /// Starts the replicas that are stored on or assigned to this node, and joins the cluster if
    /// the node is new. `network` must deliver to [`Placement::handle_request`] on other nodes.
    pub fn start(
        host: Host,
        directory: Arc<Directory>,
        network: Arc<dyn Network>,
        shard_host: Arc<dyn ShardHost>,
        config: PlacementConfig,
    ) -> Result<Self, Error> {
        let node_id = host.get_node_id();
        let address = (directory.get_address(node_id)).ok_or_else(|| {
            Error::Refused(format!("no address is configured for node {node_id}"))
        })?;
        directory.check_failure()?;
        directory.attach_log(&host)?;
        let bootstrap_id = directory.get_topology().bootstrap_ids.get(&node_id).copied().flatten();
        let agent = Agent {
            host,
            directory,
            config,
            shard_host,
            replicas: Mutex::default(),
            controller: Mutex::default(),
            confirmation_time: Mutex::default(),
            address,
            start_time: Instant::now(),
            hastening_time: Mutex::default(),
        };
        agent.start_replicas(Default::default());
        let (controller_hint, tasks) = Default::default();
        let service = Arc::new(Service {
            is_saturated: AtomicBool::new(false),
            agent,
            network,
            controller_hint,
            tasks,
        });
        let running = service.clone();
        service.tasks.lock().spawn(async move {
            futures::join!(
                running.send_heartbeats(bootstrap_id.unwrap_or(0)),
                running.reconcile_replicas(),
                running.run_planner(),
                running.save_topologies(),
                running.fetch_topologies(),
            );
        });
        Ok(Self(service))
    }

    /// Handles a request from another node's placement service.
    pub async fn handle_request(&self, request: Bytes) -> Result<Bytes, Error> {
        Ok(encode_value(&self.0.handle_request(decode_value(&request)?).await))
    }

    /// Commits `change`, once for each `change_id`. Replicas then move in the background.
    pub async fn submit_change(&self, change_id: u64, change: Change) -> Result<(), Error> {
        self.0.call_with_retries(Operation::Change(change_id, change)).await.map(drop)
    }

    /// Commits `update`. Afterwards, this node's topology has it and every earlier change.
    pub async fn submit_update(&self, update: Update) -> Result<(), Error> {
        self.0.call_with_retries(Operation::Update(update)).await.map(drop)
    }

    /// Resolves when the node must stop, because another process has replaced it, or because it
    /// does not support the cluster version.
    pub async fn wait_for_failure(&self) -> Error {
        self.0.agent.directory.failure.wait().await.clone()
    }

    /// Returns the controller's view of the cluster. If there is no controller, the error says
    /// what blocks the recovery of the metadata group.
    pub async fn get_cluster_status(&self) -> Result<ClusterStatus, Error> {
        let error = match self.0.call_with_retries(Operation::GetStatus).await {
            Ok(Outcome::Status(status)) => return Ok(status),
            Ok(other) => return Err(Error::Unavailable(format!("unexpected reply {other:?}"))),
            Err(error) => error,
        };
        let duration = self.0.agent.config.heartbeat_interval;
        let statuses = self.0.query_replicas(METADATA_GROUP_ID, duration).await;
        let blocker = statuses.into_iter().find_map(|status| status.recovery_blocker);
        Err(blocker.map(|it| Error::Unavailable(format!("{error}: {it}"))).unwrap_or(error))
    }

    /// Sets whether requests wait for this node's processors. Only then do leaders leave it for load.
    pub fn set_saturated(&self, is_saturated: bool) {
        self.0.is_saturated.store(is_saturated, Relaxed);
    }

    /// Returns whether this node is a member, and each replica assigned to it is a recovered voter.
    /// In a rolling restart, wait for this before stopping the next node.
    pub fn is_ready(&self) -> bool {
        self.0.agent.is_ready()
    }

    /// Lets the groups of `lost_nodes` continue on their other replicas, and waits until
    /// each has a leader and has demoted those nodes. It does not need the metadata group.
    ///
    /// No commit is lost unless another disk of a group is an older copy.
    pub async fn recover_without_nodes(&self, lost_nodes: BTreeSet<NodeId>) -> Result<(), Error> {
        let service = &self.0;
        let topology = service.agent.directory.get_topology();
        let deadline = Instant::now() + OPERATOR_TIMEOUT;
        let survivors = lost_node::list_survivors(&topology, &lost_nodes)?;
        let all_nodes = survivors.union(&lost_nodes).copied();
        let answers = service.query_nodes(all_nodes, Operation::ListReplicas).await;
        lost_node::check_answers(&survivors, &lost_nodes, &answers)?;
        loop {
            // A group may get new replicas meanwhile, and one of those may lead it.
            let topology = service.agent.directory.get_topology();
            let survivors = lost_node::list_survivors(&topology, &lost_nodes)?.into_iter();
            let answers = service
                .query_nodes(survivors, Operation::DeclareNodesLost(lost_nodes.clone()))
                .await;
            match lost_node::check_completion(&topology, &lost_nodes, &answers) {
                Err(_) if Instant::now() < deadline => sleep(RETRY_DELAY * 4).await,
                result => return result,
            }
        }
    }

    /// Asks the replicas of a group for its leader, and returns that of the highest term among the
    /// answers that arrive within `duration`. It does not need the metadata group.
    pub async fn query_leader(&self, group_id: GroupId, duration: Duration) -> Option<NodeId> {
        let statuses = self.0.query_replicas(group_id, duration).await;
        let leaders = statuses.iter().filter_map(|status| Some((status.term, status.leader?)));
        leaders.max().map(|(_, leader)| leader)
    }

    /// Returns whether object storage accepts a put from any of `node_ids` now.
    pub async fn probe_remote_puts(&self, node_ids: BTreeSet<NodeId>) -> bool {
        if !self.0.agent.directory.has_cluster_version(PUT_PROBE_CLUSTER_VERSION) {
            return false;
        }
        let calls = (node_ids.into_iter()).map(|target| {
            timeout(PUT_PROBE_TIMEOUT, self.0.call_node(target, Operation::ProbePut))
        });
        join_all(calls).await.iter().any(|outcome| matches!(outcome, Ok(Some(Outcome::Done))))
    }

    /// Returns the state of each replica on this node. It needs no other node.
    pub fn list_local_replicas(&self) -> BTreeMap<GroupId, ReplicaReport> {
        self.0.agent.build_reports()
    }

    /// Returns the status of this node's replica of `group_id`.
    pub fn get_replica_status(&self, group_id: GroupId) -> Option<GroupStatus> {
        self.0.agent.replicas.lock().get(&group_id).map(GroupHandle::get_status)
    }

    /// Waits until each silent voter answers or is demoted, since this node's next recovery would
    /// wait for it. Call it before a graceful stop. It returns at once if all voters answer.
    pub async fn demote_silent_voters(&self) {
        let (service, deadline) = (&self.0, Instant::now() + STOP_DEMOTION_TIMEOUT);
        let (mut operation, mut has_waited) = (Operation::ListReplicas, false);
        while Instant::now() < deadline {
            let reports = service.agent.build_reports().into_values();
            let memberships = Vec::from_iter(
                reports.filter(|it| it.status.is_recovered).map(|it| it.status.membership),
            );
            let voters = BTreeSet::from_iter(memberships.iter().flat_map(|it| it.voters.clone()));
            let (start_time, duration) = (Instant::now(), service.agent.config.heartbeat_interval);
            let answers =
                service.query_nodes_within(voters.into_iter(), operation.clone(), duration).await;
            let awaits_demotion = |Membership { voters, is_committed, .. }: &Membership| {
                let answer_count = voters.iter().filter(|id| answers.contains_key(id)).count();
                2 * answer_count > voters.len()
                    && (answer_count < voters.len() || (has_waited && !is_committed))
            };
            if !memberships.iter().any(awaits_demotion) {
                return;
            }
            // A voter that does not refuse connections may only be paused. It is then needed for a
            // quorum without this node, so it gets the whole `demotion_timeout`.
            operation = match start_time.elapsed() < duration {
                true => Operation::HastenDemotion,
                false => Operation::ListReplicas,
            };
            has_waited = true;
            sleep(RETRY_DELAY).await;
        }
    }

    /// Stops the background tasks. The replicas run until their host is shut down.
    pub fn stop(&self) {
        self.0.tasks.lock().abort_all();
    }
}

impl Service {
    async fn handle_request(&self, request: Request) -> Reply {
        let cluster_version = self.agent.directory.get_topology().cluster_version;
        if request.max_cluster_version < cluster_version {
            // The sender may be unable to decode the topology.
            return Reply {
                topology: None,
                outcome: Outcome::UnsupportedClusterVersion(cluster_version),
            };
        }
        let known_version = request.topology_version;
        let controller = self.agent.controller.lock().clone();
        let outcome = match (&request.operation, controller) {
            (Operation::GetReplicaStatus(group_id), _) => Outcome::ReplicaStatus(
                self.agent.replicas.lock().get(group_id).map(GroupHandle::get_status),
            ),
            (
                Operation::ListReplicas
                | Operation::DeclareNodesLost(_)
                | Operation::HastenDemotion,
                _,
            ) => {
                if let Operation::HastenDemotion = request.operation {
                    *self.agent.hastening_time.lock() = Some(Instant::now());
                }
                let replicas = self.agent.replicas.lock();
                if let Operation::DeclareNodesLost(node_ids) = &request.operation {
                    replicas.values().for_each(|group| group.declare_nodes_lost(node_ids.clone()));
                }
                let statuses = replicas.iter().map(|(id, it)| (*id, it.get_status()));
                match self.agent.host.get_stall_duration() < MAX_ANSWERING_STALL {
                    true => Outcome::Replicas(statuses.collect()),
                    false => Outcome::Failed(Error::Unavailable("its log has stalled".into())),
                }
            }
            (Operation::ProbePut, _) => {
                match timeout(PUT_PROBE_TIMEOUT, self.agent.shard_host.probe_put()).await {
                    Ok(true) => Outcome::Done,
                    _ => Outcome::Failed(Error::Unavailable("its put has failed".into())),
                }
            }
            (_, Some(controller)) => controller.handle_request(request).await,
            (_, None) => Outcome::NotLeader(self.controller_hint.lock().0),
        };
        let topology = Some(self.agent.directory.get_topology());
        Reply { topology: topology.filter(|it| it.version > known_version), outcome }
    }

    /// Returns the hint, or else the next of the metadata group's replicas and the other nodes.
    fn select_controller(&self) -> NodeId {
        let topology = self.agent.directory.get_topology();
        let assignment = topology.groups.get(&METADATA_GROUP_ID);
        let mut candidates = assignment.map(|it| it.list_hosts()).unwrap_or_default();
        candidates.extend(self.agent.directory.list_nodes());
        // All nodes of an outdated topology may have been replaced.
        let configured_nodes = self.agent.directory.list_configured_nodes().into_iter();
        candidates.extend(
            configured_nodes.filter(|id| {
                !topology.nodes.contains_key(id) && !topology.removed_nodes.contains(id)
            }),
        );
        candidates.push(self.agent.address.id);
        let (hint, guess_count) = *self.controller_hint.lock();
        hint.unwrap_or(candidates[guess_count % candidates.len()])
    }

    /// Sends `operation` to `target`, and adopts a newer topology from the reply.
    async fn call_node(&self, target: NodeId, operation: Operation) -> Option<Outcome> {
        let topology_version = self.agent.directory.get_topology().version;
        let max_cluster_version = self.agent.directory.max_cluster_version;
        let request = Request { topology_version, operation, max_cluster_version };
        let Reply { topology, outcome } = if target == self.agent.address.id {
            self.handle_request(request).await
        } else {
            decode_value(&self.network.send_request(target, encode_value(&request)).await.ok()?)
                .ok()?
        };
        topology.into_iter().for_each(|topology| self.agent.directory.update_topology(topology));
        if let Outcome::UnsupportedClusterVersion(version) = outcome {
            _ = self.agent.directory.check_cluster_version(version);
            return None;
        }
        Some(outcome)
    }

    /// Returns the status of each replica of a group that answers within `duration`.
    async fn query_replicas(&self, group_id: GroupId, duration: Duration) -> Vec<GroupStatus> {
        let topology = self.agent.directory.get_topology();
        let hosts = topology.groups.get(&group_id).into_iter().flat_map(Assignment::list_hosts);
        let queries = hosts.map(|target| {
            timeout(duration, self.call_node(target, Operation::GetReplicaStatus(group_id)))
        });
        let statuses = join_all(queries).await.into_iter().filter_map(|outcome| match outcome {
            Ok(Some(Outcome::ReplicaStatus(status))) => status,
            _ => None,
        });
        statuses.collect()
    }

    /// Returns the replicas of each of `node_ids` that answers `operation`.
    async fn query_nodes(
        &self,
        node_ids: impl Iterator<Item = NodeId>,
        operation: Operation,
    ) -> lost_node::Answers {
        self.query_nodes_within(node_ids, operation, self.agent.config.heartbeat_interval * 3).await
    }

    async fn query_nodes_within(
        &self,
        node_ids: impl Iterator<Item = NodeId>,
        operation: Operation,
        duration: Duration,
    ) -> lost_node::Answers {
        let queries = node_ids.map(|target| {
            let call = timeout(duration, self.call_node(target, operation.clone()));
            async move {
                let Ok(Some(Outcome::Replicas(replicas))) = call.await else { return None };
                Some((target, replicas))
            }
        });
        join_all(queries).await.into_iter().flatten().collect()
    }

    /// Makes one attempt. It fails with `Unavailable` if another node should be tried.
    async fn call_controller(&self, operation: Operation) -> Result<Outcome, Error> {
        let (target, send_time) = (self.select_controller(), Instant::now());
        let call =
            timeout(self.agent.config.heartbeat_interval * 3, self.call_node(target, operation));
        let outcome = call.await.ok().flatten().unwrap_or(Outcome::NotLeader(None));
        let mut hint = self.controller_hint.lock();
        if let Outcome::NotLeader(leader) = outcome {
            // One hint is followed at a time, so that stale hints cannot form a cycle.
            *hint = if hint.0.is_none() { (leader, hint.1 + 1) } else { (None, hint.1) };
            return Err(Error::Unavailable("the metadata group has no reachable leader".into()));
        }
        *hint = (Some(target), 0);
        *self.agent.confirmation_time.lock() = Some(send_time);
        match outcome {
            Outcome::Failed(error) => Err(error),
            outcome => Ok(outcome),
        }
    }

    async fn call_with_retries(&self, operation: Operation) -> Result<Outcome, Error> {
        let deadline = Instant::now() + OPERATOR_TIMEOUT;
        loop {
            match self.call_controller(operation.clone()).await {
                Err(Error::Unavailable(_)) if Instant::now() < deadline => sleep(RETRY_DELAY).await,
                result => return result,
            }
        }
    }

    async fn send_heartbeats(&self, bootstrap_id: u64) {
        let (mut load_meter, mut has_logged_duplicate) = (LoadMeter::default(), false);
        loop {
            let reports = self.agent.build_reports();
            let shards = reports.range(..METADATA_GROUP_ID);
            let mut load = load_meter.record_sample(LoadSample {
                time: Instant::now(),
                busy_time: self.agent.shard_host.read_busy_time(),
                is_saturated: self.is_saturated.load(Relaxed),
                syncs: self.agent.host.get_sync_statistics(),
                command_counts: shards.map(|(id, it)| (*id, it.metrics.command_count)).collect(),
                cpu_times: self.agent.shard_host.read_request_cpu_times(),
            });
            load.has_failed = self.agent.host.get_health() == Health::Failed;
            self.agent.host.set_busy(load.utilization >= HIGH_UTILIZATION);
            let address = self.agent.address.clone();
            let heartbeat = Operation::Heartbeat { address, bootstrap_id, replicas: reports, load };
            let delay = match self.call_controller(heartbeat).await {
                Ok(Outcome::DuplicateNode(other)) => {
                    let reason = format!("node {} already runs at {other}", self.agent.address.id);
                    if !std::mem::replace(&mut has_logged_duplicate, true) {
                        tracing::error!(reason, "the cluster refuses this node");
                    }
                    // The replicas of two processes would keep fencing each other.
                    if !self.agent.replicas.lock().is_empty()
                        && other != self.agent.address.peer_address
                    {
                        _ = self.agent.directory.failure.set(Error::Refused(reason));
                    }
                    self.agent.config.heartbeat_interval
                }
                Ok(_) => self.agent.config.heartbeat_interval,
                Err(Error::Unavailable(_)) => RETRY_DELAY,
                Err(Error::Refused(reason)) => {
                    tracing::error!(reason, "the cluster refuses this node");
                    self.agent.config.get_liveness_timeout()
                }
            };
            sleep(delay).await;
        }
    }

    async fn reconcile_replicas(&self) {
        let mut topology = self.agent.directory.watch_topology();
        loop {
            let interval = self.agent.config.heartbeat_interval / 2;
            self.agent
                .reconcile_replicas(|group_id| self.query_replicas(group_id, interval * 2))
                .await;
            let _ = timeout(interval, topology.changed()).await;
        }
    }

    async fn run_planner(&self) {
        loop {
            sleep(self.agent.config.heartbeat_interval).await;
            let controller = self.agent.controller.lock().clone();
            if let Some(controller) = controller
                && let Err(error) = controller.run_planner().await
            {
                tracing::info!(%error, "cannot commit the next topology; retrying");
            }
        }
    }

    /// Fetches a newer topology from the peer that has it, since the controller may be unreachable.
    async fn fetch_topologies(&self) {
        let directory = &self.agent.directory;
        let mut newest_peer = directory.newest_peer.subscribe();
        loop {
            let (_, node_id) = *newest_peer.borrow_and_update();
            if directory.has_newest_topology() {
                let _ = newest_peer.changed().await;
                continue;
            }
            let interval = self.agent.config.heartbeat_interval;
            let call = self.call_node(node_id, Operation::GetReplicaStatus(METADATA_GROUP_ID));
            let _ = timeout(interval, call).await;
            if !directory.has_newest_topology() {
                sleep(interval / 2).await;
            }
        }
    }

    async fn save_topologies(&self) {
        let mut topology = self.agent.directory.watch_topology();
        loop {
            if let Err(error) = self.agent.directory.save_topology().await {
                tracing::error!(%error, "cannot store the topology");
                sleep(self.agent.config.get_liveness_timeout()).await;
            } else {
                let _ = topology.changed().await;
            }
        }
    }
}
