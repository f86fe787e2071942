//! The work of the metadata group's leader: tracking nodes, and committing new topologies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lazypage_consensus::{Group, GroupId, NodeId};
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;

use crate::deferral_clock::DeferralClock;
use crate::format::encode_value;
use crate::machine::MetadataMachine;
use crate::move_pacer::MovePacer;
use crate::protocol::{Operation, Outcome, Request};
use crate::{
    Change, ClusterStatus, Directory, Error, LoadBalancer, Node, NodeAddress, NodeStatus,
    Observation, PlacementConfig, StorageState, Topology, membership, plan_topology,
};

/// The size of the metadata log at which it is replaced by a snapshot.
const MAX_LOG_BYTES: u64 = 256 << 10;

/// The heartbeats received since this node last began to serve.
#[derive(Default)]
struct Heartbeats {
    /// The term, and the time from which silence is measured.
    serving_since: Option<(u64, Instant)>,
    by_node: BTreeMap<NodeId, (Instant, NodeStatus)>,
    /// When a heartbeat last reported a serving leader of each group.
    leader_times: BTreeMap<GroupId, Instant>,
    /// When each node was last observed to be dead, within `dead_node_timeout`.
    dead_times: BTreeMap<NodeId, Instant>,
}

impl Heartbeats {
    /// Returns for how long no heartbeat has reported a leader of `group_id`. After a transfer of
    /// leadership, none does until the new leader's next heartbeat.
    fn get_leaderless_duration(&self, group_id: GroupId) -> Duration {
        let time = self.leader_times.get(&group_id).or(self.serving_since.as_ref().map(|it| &it.1));
        time.map(Instant::elapsed).unwrap_or_default()
    }

    /// Counts a returned node as dead for up to `timeout`, while another node of its zone is dead. It would
    /// otherwise get the replicas and leaderships of a node that is only a little slower to start.
    fn defer_partial_zone_return(
        &mut self,
        topology: &Topology,
        observation: &mut Observation,
        timeout: Duration,
    ) {
        let has_replica = |id: &NodeId| topology.groups.values().any(|it| it.has_host(*id));
        let dead_hosts = observation.dead_nodes.iter().copied().filter(has_replica).collect();
        self.dead_times.retain(|_, time| time.elapsed() < timeout);
        for &node_id in self.dead_times.keys() {
            if topology.has_zone_peer(node_id, &dead_hosts) {
                observation.live_nodes.remove(&node_id);
                observation.dead_nodes.insert(node_id);
            }
        }
        self.dead_times.extend(dead_hosts.into_iter().map(|node_id| (node_id, Instant::now())));
    }
}

pub(crate) struct Controller {
    group: Group<MetadataMachine>,
    directory: Arc<Directory>,
    config: PlacementConfig,
    heartbeats: Mutex<Heartbeats>,
    load_balancer: Mutex<LoadBalancer>,
    move_pacer: Mutex<MovePacer>,
    deferral_clock: Mutex<DeferralClock>,
    /// Held from reading the topology until its successor is committed.
    update_lock: tokio::sync::Mutex<()>,
}

impl Controller {
    pub fn new(
        group: Group<MetadataMachine>,
        directory: Arc<Directory>,
        config: PlacementConfig,
    ) -> Self {
        Self {
            group,
            directory,
            config,
            heartbeats: Mutex::default(),
            load_balancer: Mutex::default(),
            move_pacer: Mutex::default(),
            deferral_clock: Mutex::default(),
            update_lock: Default::default(),
        }
    }

    /// Returns the heartbeats if this node serves. A node's silence counts only while it does.
    fn lock_heartbeats(&self) -> Option<MutexGuard<'_, Heartbeats>> {
        let status = self.group.get_status();
        let mut heartbeats = self.heartbeats.lock();
        let term = status.is_serving.then_some(status.term);
        if heartbeats.serving_since.map(|(term, _)| term) != term {
            let serving_since = term.map(|term| (term, Instant::now()));
            *heartbeats = Heartbeats { serving_since, ..Default::default() };
        }
        status.is_serving.then_some(heartbeats)
    }

    pub async fn handle_request(&self, request: Request) -> Outcome {
        let status = self.group.get_status();
        if !status.is_serving {
            return Outcome::NotLeader(status.leader);
        }
        // A force has replaced this group, so it would lose what the sender commits here.
        if Topology::extract_era(request.topology_version) > self.directory.get_topology().get_era()
        {
            return Outcome::NotLeader(None);
        }
        let result = match request.operation {
            Operation::GetStatus => return Outcome::Status(self.build_status()),
            Operation::GetReplicaStatus(_)
            | Operation::ListReplicas
            | Operation::HastenDemotion
            | Operation::ProbePut
            | Operation::DeclareNodesLost(_) => return Outcome::ReplicaStatus(None),
            Operation::Change(change_id, change) => {
                let status = match change {
                    Change::RaiseClusterVersion(_) => Some(self.wait_for_heartbeats().await),
                    _ => None,
                };
                // A refusal is committed too.
                let mut result = Ok(());
                let commit = self.commit_change(|next| {
                    if let Change::RaiseClusterVersion(version) = change
                        && let Some(status) = status
                        && let Err(refusal) = status.check_version_support(version)
                    {
                        next.refuse_change(change_id, &refusal);
                    }
                    result = next.apply_change_once(change_id, change);
                    Ok(())
                });
                commit.await.and(result)
            }
            Operation::Update(update) => {
                let apply_update = |next: &mut Topology| {
                    next.apply_update(update);
                    Ok(())
                };
                self.commit_change(apply_update).await
            }
            Operation::Heartbeat { address, bootstrap_id, replicas, load } => {
                if let Some(refusal) = self.check_new_address(&address) {
                    return refusal;
                }
                let Request { topology_version, max_cluster_version, .. } = request;
                let status = NodeStatus {
                    is_live: true,
                    topology_version,
                    replicas,
                    load,
                    max_cluster_version,
                };
                self.record_heartbeat(address, bootstrap_id, status).await
            }
        };
        result.map_or_else(Outcome::Failed, |()| Outcome::Done)
    }

    /// Returns a refusal if `address` is new, and its node may still run at the recorded one.
    fn check_new_address(&self, address: &NodeAddress) -> Option<Outcome> {
        let topology = self.directory.get_topology();
        let recorded = &topology.nodes.get(&address.id)?.address;
        if recorded.has_same_addresses(address)
            || topology.bootstrap_ids.get(&address.id) == Some(&None)
        {
            return None;
        }
        let heartbeats = self.lock_heartbeats()?;
        let is_recent = |time: Instant| time.elapsed() < self.config.get_liveness_timeout();
        if heartbeats.by_node.get(&address.id).is_some_and(|(time, _)| is_recent(*time)) {
            return Some(Outcome::DuplicateNode(recorded.peer_address.clone()));
        }
        let reason = format!("node {} may still run at {}", address.id, recorded.peer_address);
        is_recent(heartbeats.serving_since?.1)
            .then_some(Outcome::Failed(Error::Unavailable(reason)))
    }

    async fn record_heartbeat(
        &self,
        address: NodeAddress,
        bootstrap_id: u64,
        status: NodeStatus,
    ) -> Result<(), Error> {
        let node_id = address.id;
        let topology = self.directory.get_topology();
        let StorageState { claim, confirmed_addresses, .. } = &topology.storage;
        // The claim may be chosen before the first heartbeat arrives.
        let is_new_cluster = confirmed_addresses.is_empty()
            || (claim.is_none() && !topology.bootstrap_ids.is_empty());
        let may_confirm = is_new_cluster || confirmed_addresses.contains(&address.peer_address);
        let is_unconfirmed =
            |node: &Node| !confirmed_addresses.contains(&node.address.peer_address);
        if topology.nodes.get(&node_id).map(|node| &node.address) != Some(&address)
            || topology.bootstrap_ids.get(&node_id) == Some(&None)
            || (may_confirm && topology.nodes.values().any(is_unconfirmed))
        {
            self.commit_change(|next| {
                next.apply_change(Change::AddNode(address))?;
                next.bootstrap_ids
                    .entry(node_id)
                    .and_modify(|id| _ = id.get_or_insert(bootstrap_id));
                if may_confirm {
                    next.confirm_addresses();
                }
                Ok(())
            })
            .await?;
        }
        if let Some(mut heartbeats) = self.lock_heartbeats() {
            let led_groups = status.replicas.iter().filter(|(_, it)| it.status.is_serving);
            heartbeats.leader_times.extend(led_groups.map(|(id, _)| (*id, Instant::now())));
            heartbeats.by_node.insert(node_id, (Instant::now(), status));
            heartbeats.by_node.retain(|id, _| !topology.removed_nodes.contains(id));
        }
        Ok(())
    }

    fn build_status(&self) -> ClusterStatus {
        let topology = self.directory.get_topology();
        let heartbeats = self.lock_heartbeats();
        let get_node_status = |node_id| {
            let (time, status) = heartbeats.as_ref()?.by_node.get(node_id)?;
            let is_live = time.elapsed() < self.config.get_liveness_timeout();
            Some(NodeStatus { is_live, ..status.clone() })
        };
        let nodes = topology.nodes.keys().map(|id| (*id, get_node_status(id).unwrap_or_default()));
        ClusterStatus { nodes: nodes.collect(), topology: topology.clone() }
    }

    /// Returns the status once each node has sent a further heartbeat. One that sends none within two
    /// intervals is not live in it. The caller's attempt times out after three.
    async fn wait_for_heartbeats(&self) -> ClusterStatus {
        let (start_time, interval) = (Instant::now(), self.config.heartbeat_interval);
        loop {
            let mut status = self.build_status();
            for (node_id, node) in &mut status.nodes {
                let heartbeats = self.heartbeats.lock();
                node.is_live &= heartbeats.by_node.get(node_id).is_some_and(|it| it.0 > start_time);
            }
            if status.nodes.values().all(|node| node.is_live)
                || start_time.elapsed() >= interval * 2
            {
                return status;
            }
            tokio::time::sleep(interval / 10).await;
        }
    }

    fn build_observation(&self, topology: &Topology, status: &ClusterStatus) -> Observation {
        let utilizations = status.nodes.iter().map(|(id, node)| (*id, node.load.utilization));
        let start_limits =
            self.move_pacer.lock().compute_start_limits(topology, utilizations, Instant::now());
        let mut observation = Observation { start_limits, ..Observation::default() };
        let Some(mut heartbeats) = self.lock_heartbeats() else { return observation };
        for (&group_id, assignment) in &topology.groups {
            let Some(version) = assignment.moving_since else { continue };
            let Some((leader, report)) = status.find_leader(group_id) else {
                if heartbeats.get_leaderless_duration(group_id)
                    >= self.config.get_liveness_timeout()
                {
                    observation.leaderless_groups.insert(group_id);
                }
                continue;
            };
            if status.nodes[&leader].topology_version >= version
                && membership::is_settled(&report.status.membership, assignment)
            {
                observation.settled_groups.insert(group_id);
            }
        }
        for (&node_id, node) in &status.nodes {
            let last_heartbeat = heartbeats.by_node.get(&node_id).map(|(time, _)| *time);
            let silent_since = last_heartbeat.or(heartbeats.serving_since.map(|(_, time)| time));
            if node.is_live {
                observation.live_nodes.insert(node_id);
            } else if silent_since.is_some_and(|it| it.elapsed() >= self.config.dead_node_timeout) {
                observation.dead_nodes.insert(node_id);
            }
        }
        heartbeats.defer_partial_zone_return(
            topology,
            &mut observation,
            self.config.dead_node_timeout,
        );
        observation
    }

    async fn commit_change(
        &self,
        apply_change: impl FnOnce(&mut Topology) -> Result<(), Error>,
    ) -> Result<(), Error> {
        // A change that is already in effect commits nothing, so this proves leadership.
        self.group.read_barrier().await.map_err(Error::from_cause)?;
        self.update_topology(|current| {
            let mut next = current.clone();
            apply_change(&mut next).map(|()| next)
        })
        .await
    }

    /// Commits the planner's next moves, if this node leads.
    pub async fn run_planner(&self) -> Result<(), Error> {
        if self.lock_heartbeats().is_none() {
            return Ok(());
        }
        self.update_topology(|current| {
            let status = self.build_status();
            let mut next = plan_topology(current, &self.build_observation(current, &status));
            self.move_pacer.lock().record_plan(&next, Instant::now());
            self.deferral_clock.lock().advance_deferral(&mut next.storage.deferral, Instant::now());
            if self.config.balance_load {
                let active_nodes = next.list_active_nodes();
                let find_leader = |id: &GroupId| Some((*id, status.find_leader(*id)?.0));
                let leaders = next.groups.keys().filter_map(find_leader).collect();
                let usable_nodes = status.nodes.into_iter().filter(|(id, node)| {
                    let is_recovered = node.replicas.values().all(|it| it.status.is_recovered);
                    node.is_live
                        && is_recovered
                        && !node.load.has_failed
                        && active_nodes.contains(id)
                });
                let loads = usable_nodes.map(|(id, node)| (id, node.load)).collect();
                self.load_balancer.lock().move_leaders(&mut next, &loads, &leaders, Instant::now());
            }
            Ok(next)
        })
        .await?;
        if self.group.get_metrics().log_bytes > MAX_LOG_BYTES {
            self.group.create_snapshot().await.map_err(Error::from_cause)?;
        }
        Ok(())
    }

    #[allow(clippy::disallowed_methods, reason = "the simulation seeds it")]
    async fn update_topology(
        &self,
        build_next: impl FnOnce(&Topology) -> Result<Topology, Error>,
    ) -> Result<(), Error> {
        let _guard = self.update_lock.lock().await;
        let term = self.group.get_status().term;
        let current = self.directory.get_topology();
        if current.version == 0 {
            return Err(Error::Unavailable("the controller has not learnt the topology".into()));
        }
        let mut next = build_next(&current)?;
        // This also commits the first topology, which is only in the nodes' directories until then.
        next.cluster_id.get_or_insert_with(rand::random);
        if next == *current {
            return Ok(());
        }
        next.version += 1;
        let proposal = self.group.propose_in_term(term, encode_value(&next));
        if !proposal.await.map_err(Error::from_cause)? {
            return Err(Error::Unavailable("the topology changed concurrently".into()));
        }
        tracing::info!(next.version, is_settled = next.is_settled(), "committed a topology");
        Ok(())
    }
}
