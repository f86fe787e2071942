//! The work of every node: keeping its replicas in line with the topology.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use lazypage_consensus::{
    BoxError, GroupHandle, GroupId, GroupOptions, GroupStatus, Host, Membership, NodeId,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::controller::Controller;
use crate::machine::MetadataMachine;
use crate::{
    Directory, METADATA_GROUP_ID, NodeAddress, PlacementConfig, ReplicaReport, ShardHost, Topology,
    membership,
};

/// The demotion timeout while another voter waits to stop, and how long its request holds.
const HASTENED_DEMOTION_TIMEOUT: Duration = Duration::from_millis(700);

pub(crate) struct Agent {
    pub host: Host,
    pub directory: Arc<Directory>,
    pub config: PlacementConfig,
    pub shard_host: Arc<dyn ShardHost>,
    pub replicas: Mutex<BTreeMap<GroupId, GroupHandle>>,
    /// Present while this node holds a replica of the metadata group.
    pub controller: Mutex<Option<Arc<Controller>>>,
    /// The latest time at which the local topology is known to have been the newest.
    pub confirmation_time: Mutex<Option<Instant>>,
    pub address: NodeAddress,
    pub start_time: Instant,
    /// When a stopping node last asked for the demotion of silent voters.
    pub hastening_time: Mutex<Option<Instant>>,
}

impl Agent {
    pub fn build_reports(&self) -> BTreeMap<GroupId, ReplicaReport> {
        let build_report =
            |it: &GroupHandle| ReplicaReport { status: it.get_status(), metrics: it.get_metrics() };
        self.replicas.lock().iter().map(|(id, group)| (*id, build_report(group))).collect()
    }

    pub fn list_assigned_groups(&self, topology: &Topology) -> BTreeSet<GroupId> {
        let assigned =
            topology.groups.iter().filter(|(_, it)| it.has_host(self.host.get_node_id()));
        assigned.map(|(group_id, _)| *group_id).collect()
    }

    /// Returns whether each assigned replica has recovered, is in contact with its leader, and
    /// votes unless it is leaving. A new replica does not count while the one that it replaces in its
    /// zone may still vote, since that move waits for as long as another zone is down.
    pub fn is_ready(&self) -> bool {
        let (topology, node_id) = (self.directory.get_topology(), self.host.get_node_id());
        let (replicas, timeout) = (self.replicas.lock(), self.config.demotion_timeout);
        let is_replica_ready = |group_id: &GroupId| {
            let Some(group) = replicas.get(group_id) else { return false };
            let GroupStatus { is_recovered, is_serving, membership, .. } = group.get_status();
            let leaving = &topology.groups[group_id].leaving;
            let predecessors = topology.list_zone_peers(node_id, leaving);
            if !leaving.contains(&node_id)
                && !membership.voters.contains(&node_id)
                && predecessors.iter().any(|id| membership.voters.contains(id))
            {
                return true;
            }
            // After a longer silence, the leader may have demoted this replica.
            let is_current = is_serving
                || group.get_last_contact_time().is_some_and(|it| it.elapsed() < timeout);
            let is_voter = membership.voters.contains(&node_id)
                && !membership.changing_voters.contains(&node_id);
            is_recovered && is_current && (is_voter || leaving.contains(&node_id))
        };
        topology.nodes.contains_key(&node_id)
            && self.host.get_stall_duration() < timeout
            && self.list_assigned_groups(&topology).iter().all(is_replica_ready)
    }

    /// Returns whether another process may run as this node. A recovery here would fence it, so
    /// the controller decides first, unless it is unreachable: its group may need this node.
    fn awaits_address_change(&self, topology: &Topology) -> bool {
        let contact_time = self.confirmation_time.lock().unwrap_or(self.start_time);
        topology
            .nodes
            .get(&self.address.id)
            .is_some_and(|it| it.address.peer_address != self.address.peer_address)
            && contact_time.elapsed() < self.config.get_liveness_timeout()
    }

    /// Starts the stored replicas and those in `group_ids`, and passes the topology to all.
    pub fn start_replicas(&self, mut group_ids: BTreeSet<GroupId>) {
        let topology = self.directory.get_topology();
        topology.cluster_id.into_iter().for_each(|id| self.host.record_cluster_id(id));
        group_ids.extend(self.host.list_stored_groups());
        if self.awaits_address_change(&topology) {
            group_ids.clear();
        }
        let list_seed_nodes = |group_id| -> BTreeSet<NodeId> {
            let assignment = topology.groups.get(&group_id);
            assignment.into_iter().flat_map(|assignment| assignment.list_hosts()).collect()
        };
        let mut replicas = self.replicas.lock();
        for group_id in group_ids {
            if replicas.contains_key(&group_id) {
                continue;
            }
            let options = GroupOptions { seed_nodes: list_seed_nodes(group_id) };
            match self.start_replica(group_id, options) {
                Ok(group) => _ = replicas.insert(group_id, group),
                Err(error) => tracing::error!(group_id, %error, "cannot start a replica"),
            }
        }
        for (group_id, group) in &*replicas {
            group.set_seed_nodes(list_seed_nodes(*group_id));
            group.set_cluster_node_count(topology.nodes.len());
            group.set_preferred_leader(
                topology.groups.get(group_id).and_then(|it| it.get_preferred_leader()),
            );
        }
    }

    fn start_replica(&self, id: GroupId, options: GroupOptions) -> Result<GroupHandle, BoxError> {
        if id != METADATA_GROUP_ID {
            return self.shard_host.start_shard(id, options);
        }
        let machine = Arc::new(MetadataMachine::new(self.directory.clone()));
        let group = self.host.start_group(id, machine, options)?;
        let controller =
            Controller::new(group.clone(), self.directory.clone(), self.config.clone());
        *self.controller.lock() = Some(Arc::new(controller));
        Ok(group.get_handle())
    }

    /// Starts and removes local replicas, and advances the membership of the groups led here.
    /// `query_replicas` returns the status of a group's assigned replicas.
    pub async fn reconcile_replicas<Query: Future<Output = Vec<GroupStatus>>>(
        &self,
        query_replicas: impl Fn(GroupId) -> Query,
    ) {
        // An old topology may start a replica, which is harmless, but never removes one.
        let confirmation_time = (*self.confirmation_time.lock())
            .filter(|time| time.elapsed() < self.config.get_liveness_timeout());
        let is_confirmed = confirmation_time.is_some();
        let topology = self.directory.get_topology();
        let assigned_groups = self.list_assigned_groups(&topology);
        self.start_replicas(assigned_groups.clone());
        let replicas = self.replicas.lock().clone();
        join_all(replicas.iter().map(async |(&group_id, group)| {
            let result = match topology.groups.get(&group_id) {
                Some(assignment)
                    if assigned_groups.contains(&group_id) || group.get_status().is_serving =>
                {
                    let timeout = self.get_demotion_timeout();
                    membership::advance_membership(
                        group,
                        &topology,
                        assignment,
                        is_confirmed,
                        timeout,
                        self.host.get_stall_duration(),
                    )
                    .await
                }
                // A later append may come from a leader whose newer topology assigns this node.
                Some(_)
                    if is_confirmed
                        && query_replicas(group_id).await.iter().any(|status| {
                            self.has_left(status)
                                && !self.host.has_log_of_earlier_era(group_id, status.term)
                        })
                        && confirmation_time > group.get_last_contact_time() =>
                {
                    self.remove_replica(group_id).await
                }
                _ => Ok(()),
            };
            if let Err(error) = result {
                tracing::info!(group_id, %error, "a membership change failed; retrying");
            }
        }))
        .await;
    }

    fn get_demotion_timeout(&self) -> Duration {
        match *self.hastening_time.lock() {
            Some(time) if time.elapsed() < HASTENED_DEMOTION_TIMEOUT => {
                self.config.demotion_timeout.min(HASTENED_DEMOTION_TIMEOUT)
            }
            _ => self.config.demotion_timeout,
        }
    }

    /// Returns whether `status` is that of a leader whose group no longer has this node. After a
    /// force, the topology may lack a move that the group has completed.
    fn has_left(&self, status: &GroupStatus) -> bool {
        let Membership { voters, is_committed, .. } = &status.membership;
        status.is_serving && *is_committed && !voters.contains(&self.address.id)
    }

    async fn remove_replica(&self, group_id: GroupId) -> Result<(), lazypage_consensus::Error> {
        tracing::info!(group_id, "removing the local replica");
        match group_id {
            METADATA_GROUP_ID => *self.controller.lock() = None,
            _ => self.shard_host.stop_shard(group_id),
        }
        self.host.remove_group(group_id).await?;
        self.replicas.lock().remove(&group_id);
        Ok(())
    }
}
