//! Properties of the planner and of operators' changes.

use std::collections::BTreeSet;

use lazypage_placement::{
    Change, METADATA_GROUP_ID, NodeAddress, Observation, Topology, plan_topology,
};
use proptest::prelude::*;

fn build_address(id: u64) -> NodeAddress {
    NodeAddress {
        id,
        name: format!("node{id}"),
        peer_address: "a".into(),
        device_address: "b".into(),
        zone: None,
    }
}

fn build_topology(node_count: u64, shard_count: u32) -> Topology {
    Topology::build_initial(&(1..=node_count).map(build_address).collect::<Vec<_>>(), shard_count)
        .unwrap()
}

/// Plans and completes moves until nothing changes. Returns the number of shard replicas created.
fn settle_topology(topology: &mut Topology, dead_nodes: &BTreeSet<u64>) -> usize {
    let mut created_count = 0;
    for _ in 0..1000 {
        let observation = Observation {
            live_nodes: &topology.nodes.keys().copied().collect() - dead_nodes,
            dead_nodes: dead_nodes.clone(),
            settled_groups: topology.groups.keys().copied().collect(),
            ..Default::default()
        };
        let next = plan_topology(topology, &observation);
        if next == *topology {
            return created_count;
        }
        for (id, assignment) in next.groups.range(..METADATA_GROUP_ID) {
            let previous = &topology.groups[id].replicas;
            assert!(previous.iter().all(|node_id| assignment.has_host(*node_id)));
            created_count += assignment.replicas.difference(previous).count();
        }
        *topology = next;
    }
    panic!("the planner does not converge");
}

/// Returns the differences between the largest and smallest numbers of replicas, and of leaders.
fn measure_imbalance(topology: &Topology, nodes: &BTreeSet<u64>) -> [usize; 2] {
    let shards = || topology.groups.range(..METADATA_GROUP_ID).map(|(_, assignment)| assignment);
    let count_replicas = |id: &u64| shards().filter(|it| it.replicas.contains(id)).count();
    let count_leaders = |id: &u64| shards().filter(|it| it.default_leader == Some(*id)).count();
    [nodes.iter().map(count_replicas).collect(), nodes.iter().map(count_leaders).collect()]
        .map(|counts: BTreeSet<_>| counts.last().unwrap() - counts.first().unwrap())
}

fn list_default_leaders(topology: &Topology) -> Vec<u64> {
    topology.groups.range(..METADATA_GROUP_ID).map(|(_, it)| it.default_leader.unwrap()).collect()
}

fn count_leader_changes(previous_leaders: &[u64], topology: &Topology) -> usize {
    let pairs = previous_leaders.iter().zip(list_default_leaders(topology));
    pairs.filter(|(previous, current)| *previous != current).count()
}

/// Returns the fewest changes of `leaders` after which the counts of `nodes` differ by at most 1.
fn count_required_leader_changes(leaders: &[u64], nodes: &BTreeSet<u64>) -> usize {
    let (share, remainder) = (leaders.len() / nodes.len(), leaders.len() % nodes.len());
    let counts = nodes.iter().map(|id| leaders.iter().filter(|leader| *leader == id).count());
    let kept_surplus = counts.clone().filter(|count| *count > share).count().min(remainder);
    leaders.len() - counts.map(|count| count.min(share)).sum::<usize>() - kept_surplus
}

/// Returns `leader` with its predecessor and successor in the cyclic order of `nodes`.
fn list_ring_replicas(nodes: &BTreeSet<u64>, leader: u64) -> BTreeSet<u64> {
    let predecessor = nodes.range(..leader).next_back().or(nodes.last()).unwrap();
    let successor = nodes.range(leader + 1..).next().or(nodes.first()).unwrap();
    [*predecessor, leader, *successor].into()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_sequence_of_changes_converges_to_balance(
        node_count in 3..12u64,
        shard_count in 24..100u32,
        events in proptest::collection::vec((0..5u8, 1..16u64), 0..12),
    ) {
        let mut topology = build_topology(node_count, shard_count);
        let mut dead_nodes = BTreeSet::new();
        for (kind, id) in events {
            let previous_leaders = list_default_leaders(&topology);
            let _ = match kind {
                0 => topology.apply_change(Change::AddNode(build_address(id))),
                1 => topology.apply_change(Change::DrainNode(id)),
                2 => topology.apply_change(Change::RemoveNode(id)),
                3 => topology.apply_change(Change::ActivateNode(id)),
                _ => {
                    dead_nodes = [id].into();
                    Ok(())
                }
            };
            settle_topology(&mut topology, &dead_nodes);
            let usable_nodes = &topology.list_active_nodes() - &dead_nodes;
            for assignment in topology.groups.values() {
                prop_assert!(assignment.replicas.len() >= 3);
                prop_assert!(usable_nodes.len() < 3 || assignment.replicas.is_subset(&usable_nodes));
                prop_assert!(assignment.replicas.contains(&assignment.default_leader.unwrap()));
            }
            for (_, shard) in topology.groups.range(..METADATA_GROUP_ID) {
                let expected = list_ring_replicas(&usable_nodes, shard.get_preferred_leader().unwrap());
                prop_assert!(shard.replicas.len() == 3 && shard.replicas.is_superset(&expected));
            }
            // A node holds the shards of three consecutive leaders, and `remainder` leaders have
            // one shard more than the others.
            let (ring_size, remainder) = (usable_nodes.len(), shard_count as usize % usable_nodes.len());
            let max_imbalance = remainder.min(ring_size - remainder).min(ring_size.saturating_sub(3)).min(3);
            let [replica_imbalance, leader_imbalance] = measure_imbalance(&topology, &usable_nodes);
            prop_assert!(replica_imbalance <= max_imbalance && leader_imbalance <= 1);
            prop_assert_eq!(
                count_leader_changes(&previous_leaders, &topology),
                count_required_leader_changes(&previous_leaders, &usable_nodes)
            );
        }
    }
}

#[test]
fn new_node_receives_its_share_and_few_other_replicas_move() {
    let mut topology = build_topology(47, 384);
    topology.apply_change(Change::AddNode(build_address(48))).unwrap();
    // Nodes 47 and 1 keep 8 shards each, which get one new replica. Nodes 1 to 8 give up their ninth
    // shard, which moves to nodes 47, 48 and 1: that of node 1 lacks one of them, that of node 2 two.
    assert_eq!(settle_topology(&mut topology, &BTreeSet::new()), 2 * 8 + 1 + 2 + 6 * 3);
    assert_eq!(measure_imbalance(&topology, &topology.list_active_nodes()), [0, 0]);
}

#[test]
fn no_replica_moves_for_balance_while_a_node_is_silent() {
    let mut topology = build_topology(3, 24);
    topology.apply_change(Change::AddNode(build_address(4))).unwrap();
    let observation = Observation { live_nodes: [1, 2, 4].into(), ..Default::default() };
    assert!(plan_topology(&topology, &observation).is_settled());
}

#[test]
fn replacements_run_four_at_a_time_and_do_not_wait_for_leaderless_groups() {
    let list_moving_shards = |topology: &Topology| -> BTreeSet<_> {
        let shards = topology.groups.range(..METADATA_GROUP_ID);
        shards.filter(|(_, it)| it.moving_since.is_some()).map(|(id, _)| *id).collect()
    };
    let mut observation =
        Observation { live_nodes: [1, 2, 3].into(), dead_nodes: [4].into(), ..Default::default() };
    let topology = plan_topology(&build_topology(4, 32), &observation);
    assert_eq!(list_moving_shards(&topology).len(), 4);
    assert_eq!(plan_topology(&topology, &observation), topology);
    observation.leaderless_groups = list_moving_shards(&topology);
    assert_eq!(list_moving_shards(&plan_topology(&topology, &observation)).len(), 8);
}

#[test]
fn unsafe_changes_are_refused() {
    let mut topology = build_topology(4, 8);
    assert!(topology.apply_change(Change::DrainNode(9)).is_err());
    topology.apply_change(Change::RemoveNode(4)).unwrap();
    assert!(topology.apply_change(Change::DrainNode(3)).is_err());
    settle_topology(&mut topology, &BTreeSet::new());
    assert!(topology.apply_change(Change::AddNode(build_address(4))).is_err());
    assert!(topology.apply_change(Change::RevokeDevice("x".repeat(301))).is_err());
    assert!(Topology::build_initial(&[build_address(1)], 0).is_err());
}
