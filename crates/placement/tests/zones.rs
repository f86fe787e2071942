//! The planner with zones, on generated topologies and events.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use lazypage_placement::{
    Change, METADATA_GROUP_ID, NodeAddress, Observation, Topology, plan_topology,
};
use proptest::collection::vec;
use proptest::prelude::*;

fn build_address(id: u64, zone: Option<u64>) -> NodeAddress {
    let (peer_address, device_address) = Default::default();
    let zone = zone.map(|zone| zone.to_string());
    NodeAddress { id, name: format!("node{id}"), peer_address, device_address, zone }
}

fn build_addresses(zones: impl IntoIterator<Item = Option<u64>>) -> Vec<NodeAddress> {
    (1..).zip(zones).map(|(id, zone)| build_address(id, zone)).collect()
}

/// The zone of each node. There are three to six zones, of any sizes.
fn generate_zones() -> impl Strategy<Value = Vec<u64>> {
    let further_zones = (3..7u64).prop_flat_map(|zone_count| vec(0..zone_count, 0..12));
    further_zones.prop_map(|zones| [vec![0, 1, 2], zones].concat()).prop_shuffle()
}

struct Model {
    topology: Topology,
    dead_nodes: BTreeSet<u64>,
    created_replica_count: usize,
}

impl Model {
    fn new(zones: impl IntoIterator<Item = Option<u64>>, shard_count: u32) -> Self {
        let topology = Topology::build_initial(&build_addresses(zones), shard_count).unwrap();
        Self { topology, dead_nodes: BTreeSet::new(), created_replica_count: 0 }
    }

    fn list_zones(&self, node_ids: &BTreeSet<u64>) -> BTreeSet<&str> {
        node_ids.iter().filter_map(|id| self.topology.get_zone(*id)).collect()
    }

    fn count_repeated_zones(&self, node_ids: &BTreeSet<u64>) -> usize {
        node_ids.iter().filter_map(|id| self.topology.get_zone(*id)).count()
            - self.list_zones(node_ids).len()
    }

    fn list_zone_nodes(&self, zone: u64) -> BTreeSet<u64> {
        let node_ids = self.topology.nodes.keys().copied();
        node_ids.filter(|id| self.topology.get_zone(*id) == Some(&zone.to_string())).collect()
    }

    /// Plans once, after the groups in `settled_mask` have completed their moves. Returns whether
    /// the topology has changed.
    fn plan_step(&mut self, settled_mask: u64) -> bool {
        let group_ids = self.topology.groups.keys().copied();
        let observation = Observation {
            live_nodes: &self.topology.nodes.keys().copied().collect() - &self.dead_nodes,
            dead_nodes: self.dead_nodes.clone(),
            settled_groups: group_ids.filter(|id| settled_mask >> (id % 64) & 1 == 1).collect(),
            ..Default::default()
        };
        let next = plan_topology(&self.topology, &observation);
        for (previous, assignment) in self.topology.groups.values().zip(next.groups.values()) {
            assert!(assignment.replicas.len() >= 3);
            assert!(
                self.count_repeated_zones(&assignment.replicas)
                    <= self.count_repeated_zones(&previous.replicas),
                "{previous:?} became {assignment:?}"
            );
            self.created_replica_count +=
                assignment.replicas.difference(&previous.replicas).count();
        }
        std::mem::replace(&mut self.topology, next) != self.topology
    }

    fn settle_topology(&mut self) {
        assert!((0..1000).any(|_| !self.plan_step(u64::MAX)), "the planner does not converge");
    }

    fn assert_distinct_zones(&self) {
        for assignment in self.topology.groups.values() {
            assert_eq!(self.list_zones(&assignment.replicas).len(), assignment.replicas.len());
        }
    }

    fn count_replicas(&self) -> BTreeMap<u64, usize> {
        let shards = self.topology.groups.range(..METADATA_GROUP_ID);
        let count_shards =
            |id| shards.clone().filter(|(_, shard)| shard.replicas.contains(id)).count();
        self.topology.nodes.keys().map(|id| (*id, count_shards(id))).collect()
    }
}

proptest! {
    #[test]
    fn no_zone_ever_has_two_replicas_of_a_group(
        zones in generate_zones(),
        shard_count in 1..40u32,
        events in vec((0..8u8, 1..20u64, 0..6u64, vec(any::<u64>(), 0..4)), 0..25),
    ) {
        let mut model = Model::new(zones.into_iter().map(Some), shard_count);
        for (kind, id, zone, settled_masks) in events {
            match kind {
                0 if model.topology.nodes.contains_key(&id) => {}
                0 => _ = model.topology.apply_change(Change::AddNode(build_address(id, Some(zone)))),
                1 => _ = model.topology.apply_change(Change::DrainNode(id)),
                2 => _ = model.topology.apply_change(Change::RemoveNode(id)),
                3 => _ = model.topology.apply_change(Change::ActivateNode(id)),
                4 | 5 => _ = model.dead_nodes.insert(id),
                6 => model.dead_nodes = model.list_zone_nodes(zone),
                _ => model.dead_nodes.clear(),
            }
            prop_assert!(model.list_zones(&model.topology.list_active_nodes()).len() >= 3);
            for settled_mask in settled_masks {
                model.plan_step(settled_mask);
                model.assert_distinct_zones();
            }
        }
        // A replica stays on an unusable node only if every usable zone has another.
        model.settle_topology();
        let usable_nodes = &model.topology.list_active_nodes() - &model.dead_nodes;
        for assignment in model.topology.groups.values() {
            for node_id in assignment.replicas.difference(&usable_nodes) {
                let other_zones = model.list_zones(&(&assignment.replicas - &[*node_id].into()));
                prop_assert!(model.list_zones(&usable_nodes).is_subset(&other_zones));
            }
        }
        model.dead_nodes.clear();
        model.settle_topology();
        model.assert_distinct_zones();
        for assignment in model.topology.groups.values() {
            prop_assert!(assignment.replicas.is_subset(&model.topology.list_active_nodes()));
            prop_assert!(assignment.get_preferred_leader().is_some());
        }
    }

    #[test]
    fn cluster_gains_zones_by_a_rolling_restart(zones in generate_zones(), shard_count in 1..40u32) {
        let mut model = Model::new(vec![None; zones.len()], shard_count);
        for address in build_addresses(zones.into_iter().map(Some)) {
            prop_assert_eq!(model.created_replica_count, 0);
            model.topology.apply_change(Change::AddNode(address)).unwrap();
            model.settle_topology();
        }
        model.assert_distinct_zones();
    }

    #[test]
    fn equal_zones_are_balanced_in_any_order_of_ids(
        zones in (3..6u64, 1..8u64)
            .prop_map(|(count, size)| Vec::from_iter((0..count * size).map(|index| Some(index % count))))
            .prop_shuffle(),
    ) {
        let model = Model::new(zones.clone(), 4 * zones.len() as u32);
        prop_assert!(model.count_replicas().values().all(|count| *count == 12));
    }
}

#[test]
fn node_without_a_zone_replaces_no_replica_of_a_lost_zone() {
    let mut model = Model::new([0, 1, 2].map(Some), 6);
    model.topology.apply_change(Change::AddNode(build_address(4, None))).unwrap();
    model.dead_nodes = [1].into();
    model.settle_topology();
    assert_eq!(model.created_replica_count, 0);
}

#[test]
fn bootstrap_refuses_missing_zones() {
    for (zones, expected) in [
        ([Some(0), Some(1), None], "node3 has no `zone`"),
        ([Some(0), Some(1), Some(1)], "only in the zones"),
    ] {
        let error = Topology::build_initial(&build_addresses(zones), 1).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn standbys_share_the_shards_of_a_dead_zone_evenly_and_return_them_without_a_move() {
    let layouts = [(3, 24), (6, 24), (6, 48), (9, 36), (12, 24), (12, 96)];
    for ((node_count, shard_count), zone) in layouts.into_iter().cartesian_product(0..3) {
        let context = format!("{node_count} nodes, {shard_count} shards, zone {zone}");
        let mut model = Model::new((0..node_count).map(|index| Some(index % 3)), shard_count);
        let list_leaders = |topology: &Topology| {
            Vec::from_iter((0..shard_count).map(|id| topology.groups[&id].default_leader.unwrap()))
        };
        let initial_leaders = list_leaders(&model.topology);
        model.dead_nodes = model.list_zone_nodes(zone);
        let elected_leaders = Vec::from_iter((0..).zip(&initial_leaders).map(|(id, leader)| {
            match model.dead_nodes.contains(leader) {
                true => model.topology.find_standby(id, *leader).unwrap(),
                false => *leader,
            }
        }));
        let counts = elected_leaders.iter().counts();
        assert!(counts.values().all_equal(), "{context}: {counts:?}");
        while model.plan_step(u64::MAX) {}
        assert_eq!(list_leaders(&model.topology), elected_leaders, "{context}");
        model.dead_nodes.clear();
        while model.plan_step(u64::MAX) {}
        let changes = list_leaders(&model.topology).into_iter().zip(&elected_leaders);
        let change_count = changes.filter(|(current, previous)| current != *previous).count();
        assert_eq!(change_count, shard_count as usize / 3, "{context}");
        assert_eq!(model.created_replica_count, 0, "{context}");
        assert_eq!(list_leaders(&model.topology), initial_leaders, "{context}");
    }
}
