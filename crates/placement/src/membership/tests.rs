use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use super::*;
use crate::{Change, NodeAddress};

/// Selects the step of leader 1, whose assignment is nodes 1 to 3. No replica lags.
fn select_step(
    voters: &[NodeId],
    learners: &[NodeId],
    silent_nodes: &[NodeId],
    is_confirmed: bool,
) -> Option<Step> {
    let demotion_timeout = Duration::from_secs(5);
    let (voters, learners) = (voters.iter().copied(), learners.iter().copied());
    Situation {
        leader: 1,
        metrics: &GroupMetrics {
            matched_indexes: voters.clone().chain(learners.clone()).map(|id| (id, 0)).collect(),
            silence_durations: silent_nodes.iter().map(|id| (*id, demotion_timeout)).collect(),
            ..Default::default()
        },
        membership: &Membership {
            voters: voters.collect(),
            learners: learners.collect(),
            ..Default::default()
        },
        topology: &Topology::default(),
        assignment: &Assignment { replicas: [1, 2, 3].into(), ..Default::default() },
        is_confirmed,
        demotion_timeout,
        stall_duration: Duration::ZERO,
    }
    .select_step()
}

#[test]
fn demotion_and_promotion_do_not_need_the_metadata_group() {
    for is_confirmed in [false, true] {
        let promotion = Some(Step::ChangeVoters([1, 2, 3].into()));
        assert_eq!(select_step(&[1, 2, 3], &[], &[], is_confirmed), None);
        assert_eq!(select_step(&[1, 2, 3], &[], &[3], is_confirmed), Some(Step::DemoteVoter(3)));
        assert_eq!(select_step(&[1, 2], &[3], &[3], is_confirmed), None);
        assert_eq!(select_step(&[1, 2], &[3], &[2, 3], is_confirmed), None);
        assert_eq!(select_step(&[1, 2], &[3], &[], is_confirmed), promotion);
    }
}

#[test]
fn leaving_voter_stays_until_every_assigned_replica_can_vote() {
    let promotion = Some(Step::ChangeVoters([1, 2, 4].into()));
    assert_eq!(select_step(&[1, 4], &[2, 3], &[3], true), promotion);
    assert_eq!(select_step(&[1, 2, 4], &[3], &[3], true), None);
    assert_eq!(select_step(&[1, 2, 4], &[3], &[], true), Some(Step::CompleteMove));
    assert_eq!(select_step(&[1, 2, 3, 4], &[], &[], false), None);
}

#[test]
fn two_voters_keep_a_learner_until_its_successor_answers() {
    assert_eq!(select_step(&[1, 2], &[4], &[4], true), Some(Step::AddLearner(3)));
    assert_eq!(select_step(&[1, 2], &[3, 4], &[3, 4], true), None);
    assert_eq!(select_step(&[1, 2], &[3, 4], &[4], true), Some(Step::RemoveLearner(4)));
    assert_eq!(select_step(&[1, 2, 3], &[4], &[4], true), Some(Step::RemoveLearner(4)));
}

/// Nine nodes. Node N is in zone N % `zone_count`.
fn build_topology(zone_count: u64) -> Topology {
    let mut topology = Topology::default();
    for id in 0..9 {
        let (name, peer_address, device_address) = Default::default();
        let zone = Some(format!("zone{}", id % zone_count));
        let address = NodeAddress { id, name, peer_address, device_address, zone };
        topology.apply_change(Change::AddNode(address)).unwrap();
    }
    topology
}

/// The Raft configuration of a group. Each step commits one entry, so a joint change is left unfinished.
#[derive(Debug)]
struct GroupModel {
    voter_sets: Vec<BTreeSet<NodeId>>,
    members: BTreeSet<NodeId>,
}

impl GroupModel {
    fn describe_membership(&self) -> Membership {
        let (first, last) = (&self.voter_sets[0], self.voter_sets.last().unwrap());
        Membership {
            voters: first | last,
            changing_voters: first ^ last,
            learners: &self.members - &(first | last),
            is_joint: first != last,
            is_committed: true,
        }
    }

    fn change_voters(&mut self, target: BTreeSet<NodeId>) {
        assert!(target.is_subset(&self.members));
        let retained = self.voter_sets.last().filter(|_| !self.voter_sets.contains(&target));
        self.voter_sets = retained.cloned().into_iter().chain([target]).collect();
    }

    fn take_step(
        &mut self,
        (topology, assignment): (&Topology, &Assignment),
        leader: NodeId,
        silent_mask: u16,
        is_confirmed: bool,
    ) {
        let (membership, demotion_timeout) = (&self.describe_membership(), Duration::from_secs(5));
        let silent_nodes = (0..9).filter(|id| silent_mask >> id & 1 == 1 && *id != leader);
        let metrics = &GroupMetrics {
            matched_indexes: self.members.iter().map(|id| (*id, 0)).collect(),
            silence_durations: silent_nodes.map(|id| (id, demotion_timeout)).collect(),
            ..Default::default()
        };
        let situation = Situation {
            leader,
            membership,
            metrics,
            topology,
            assignment,
            is_confirmed,
            demotion_timeout,
            stall_duration: Duration::ZERO,
        };
        let target = match situation.select_step() {
            None => return,
            Some(Step::AddLearner(id)) => return assert!(self.members.insert(id)),
            Some(Step::RemoveLearner(id)) => return assert!(self.members.remove(&id)),
            Some(Step::DemoteVoter(id)) => {
                return self.change_voters(&membership.voters - &[id].into());
            }
            Some(Step::ChangeVoters(voters)) => voters,
            Some(Step::CompleteMove) => situation.select_final_voters(),
        };
        assert!(target.contains(&leader));
        self.change_voters(target);
        self.members = &membership.learners | &self.describe_membership().voters;
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn no_voter_set_has_two_voters_of_a_zone_and_every_move_completes(
        zone_count in 3..6u64,
        events in vec((any::<(Index, Index, [u16; 2], bool)>(), 0..30u64, 0..30u64), 0..80),
    ) {
        let (topology, voters) = (build_topology(zone_count), BTreeSet::from([0, 1, 2]));
        let mut assignment = Assignment { replicas: voters.clone(), ..Default::default() };
        let mut group = GroupModel { voter_sets: vec![voters.clone()], members: voters };
        for ((leader, source, masks, is_confirmed), target, unknown_node) in events {
            let source = **source.get(&Vec::from_iter(&assignment.replicas));
            let replicas = &(&assignment.replicas - &[source].into()) | &[target].into();
            if target < 9 && topology.count_domains(&replicas) == 3 {
                assignment.replicas = replicas;
            }
            let leader = *leader.get(&Vec::from_iter(group.describe_membership().voters));
            let mut known_topology = topology.clone();
            if !assignment.has_host(unknown_node) && u64::from(masks[0] & masks[1]) >> unknown_node & 1 == 0 {
                known_topology.nodes.remove(&unknown_node);
            }
            group.take_step((&known_topology, &assignment), leader, masks[0] & masks[1], is_confirmed);
            for voters in &group.voter_sets {
                prop_assert!(voters.len() >= 2 && topology.count_domains(voters) == voters.len(), "{group:?}");
                let mut substitutes = group.members.difference(voters);
                prop_assert!(
                    voters.len() > 2 || !substitutes.any(|id| topology.has_zone_peer(*id, voters)),
                    "{group:?}"
                );
            }
        }
        for _ in 0..30 {
            let voters = group.describe_membership().voters;
            let leader = voters.into_iter().max_by_key(|id| assignment.has_host(*id)).unwrap();
            group.take_step((&topology, &assignment), leader, 0, true);
        }
        prop_assert!(is_settled(&group.describe_membership(), &assignment), "{group:?} {assignment:?}");
    }
}

#[test]
fn voter_is_demoted_only_if_the_others_can_commit() {
    let voters = BTreeSet::from([1, 2, 3]);
    for (stall_seconds, other_seconds, is_demoted) in [(0, 0, true), (1, 0, false), (0, 3, false)] {
        let silences = [(2, other_seconds), (3, 5)];
        let situation = Situation {
            leader: 1,
            membership: &Membership { voters: voters.clone(), ..Default::default() },
            metrics: &GroupMetrics {
                silence_durations: silences.map(|(id, it)| (id, Duration::from_secs(it))).into(),
                ..Default::default()
            },
            topology: &Topology::default(),
            assignment: &Assignment { replicas: voters.clone(), ..Default::default() },
            is_confirmed: true,
            demotion_timeout: Duration::from_secs(5),
            stall_duration: Duration::from_secs(stall_seconds),
        };
        assert_eq!(situation.select_step(), is_demoted.then_some(Step::DemoteVoter(3)));
    }
}
