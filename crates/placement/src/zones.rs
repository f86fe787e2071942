//! The failure domains of a topology's nodes, and the groups that one zone holds too much of.

use std::collections::BTreeSet;

use itertools::Itertools;
use lazypage_consensus::{GroupId, Membership, NodeId};
use lazypage_core::zones::FailureDomain;

use crate::{ClusterStatus, Topology};

impl Topology {
    /// Returns the zone that `node_id` last reported.
    pub fn get_zone(&self, node_id: NodeId) -> Option<&str> {
        self.nodes.get(&node_id)?.address.zone.as_deref()
    }

    /// Returns whether any node has a zone.
    pub fn has_zones(&self) -> bool {
        self.nodes.values().any(|node| node.address.zone.is_some())
    }

    pub(crate) fn get_domain(&self, node_id: NodeId) -> FailureDomain<&str, NodeId> {
        FailureDomain::new(self.get_zone(node_id), node_id)
    }

    pub(crate) fn count_domains<'a>(
        &self,
        node_ids: impl IntoIterator<Item = &'a NodeId>,
    ) -> usize {
        node_ids.into_iter().map(|id| self.get_domain(*id)).unique().count()
    }

    /// Lists those of `node_ids`, except `node_id`, that are in the zone of `node_id`.
    pub(crate) fn list_zone_peers(
        &self,
        node_id: NodeId,
        node_ids: &BTreeSet<NodeId>,
    ) -> Vec<NodeId> {
        let Some(zone) = self.get_zone(node_id) else { return Vec::new() };
        let others = node_ids.iter().copied().filter(|id| *id != node_id);
        others.filter(|id| self.get_zone(*id) == Some(zone)).collect()
    }

    pub(crate) fn has_zone_peer(&self, node_id: NodeId, node_ids: &BTreeSet<NodeId>) -> bool {
        !self.list_zone_peers(node_id, node_ids).is_empty()
    }
}

impl ClusterStatus {
    /// Returns a zone with several assigned replicas of `group_id`, or several of its current voters.
    pub fn find_repeated_zone(&self, group_id: GroupId) -> Option<&str> {
        let topology = &self.topology;
        let find_zone = |candidates: &BTreeSet<NodeId>, node_ids| {
            topology.get_zone(*candidates.iter().find(|id| topology.has_zone_peer(**id, node_ids))?)
        };
        let replicas = &topology.groups.get(&group_id)?.replicas;
        find_zone(replicas, replicas).or_else(|| {
            let reports = self.nodes.values().filter_map(|node| node.replicas.get(&group_id));
            let newest =
                reports.max_by_key(|report| (report.status.term, report.metrics.last_log_index))?;
            let Membership { voters, changing_voters, .. } = &newest.status.membership;
            // The source and the target of a move within a zone are in different voter sets.
            find_zone(&(voters - changing_voters), voters)
        })
    }
}
