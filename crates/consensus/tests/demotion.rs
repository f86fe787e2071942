//! Groups with a demoted voter, or a node that an operator declared lost. The clock is simulated.

mod common;

use std::time::Duration;

use common::{Fixture, wait_until};
use lazypage_consensus::{RecoveryBlocker, testing::DiskImage};
use tokio::time::{sleep, timeout};

/// Node 3 is isolated, and has not learnt of its demotion. It lacks "b".
async fn demote_node_3() -> Fixture {
    let fixture = Fixture::start(3).await;
    fixture.commit_on(1, "a").await;
    fixture.wait_for_commands(&[1, 2, 3], &["a"]).await;
    fixture.cluster.isolate_node(3);
    fixture.replicas[&1].demote_voter(3).await.unwrap();
    fixture.commit_on(1, "b").await;
    fixture
}

#[tokio::test(start_paused = true)]
async fn either_voter_recovers_from_the_other_alone() {
    for node_id in [1, 2] {
        let mut fixture = demote_node_3().await;
        fixture.restart_node(node_id).await;
        fixture.wait_for_commands(&[1, 2], &["a", "b"]).await;

        // An empty disk may have lost the only record of node 3's promotion.
        fixture.restart_with_image(node_id, DiskImage::new()).await;
        sleep(Duration::from_secs(2)).await;
        fixture.assert_halted(&[1, 2]).await;
        let replica = &fixture.replicas[&node_id];
        assert_eq!(
            replica.get_status().recovery_blocker,
            Some(RecoveryBlocker::MissingVoters([3].into()))
        );
        wait_until(|| {
            replica.declare_nodes_lost([3].into());
            replica.get_status().is_recovered
        })
        .await;
        fixture.wait_for_leader(&[1, 2]).await.propose("c".into()).await.unwrap();
        fixture.wait_for_commands(&[1, 2], &["a", "b", "c"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn last_two_voters_are_not_demoted() {
    let fixture = demote_node_3().await;
    for node_id in [1, 2] {
        assert!(fixture.replicas[&1].demote_voter(node_id).await.is_err());
    }
    sleep(Duration::from_secs(1)).await;
    let membership = fixture.replicas[&1].get_status().membership;
    assert_eq!((membership.voters, membership.learners), ([1, 2].into(), [3].into()));
}

#[tokio::test(start_paused = true)]
async fn wiped_voter_and_a_demoted_one_do_not_continue_without_a_commit() {
    let mut fixture = demote_node_3().await;
    fixture.cluster.heal_network();
    fixture.cluster.isolate_node(2);
    fixture.restart_with_image(1, DiskImage::new()).await;
    fixture.assert_halted(&[1, 3]).await;
    fixture.cluster.heal_network();
    fixture.wait_for_commands(&[1, 2, 3], &["a", "b"]).await;
}

/// The learner's report names the right voters, but lacks "c", which only nodes 1 and 2 hold.
#[tokio::test(start_paused = true)]
async fn one_of_two_voters_does_not_recover_from_the_learner() {
    let mut fixture = demote_node_3().await;
    fixture.cluster.heal_network();
    fixture.wait_for_commands(&[3], &["a", "b"]).await;
    fixture.cluster.isolate_node(3);
    fixture.commit_on(1, "c").await;
    fixture.cluster.crash_node(1).await;
    fixture.cluster.heal_network();
    fixture.cluster.isolate_node(2);
    fixture.restart_with_image(1, DiskImage::new()).await;
    fixture.assert_halted(&[1, 3]).await;
    let blocker = fixture.replicas[&1].get_status().recovery_blocker;
    assert_eq!(blocker, Some(RecoveryBlocker::MissingVoters([2].into())));
    fixture.cluster.heal_network();
    fixture.wait_for_commands(&[1, 2, 3], &["a", "b", "c"]).await;
}

/// Otherwise node 2 would know only voters 1 and 2, and a wiped node 1 would not ask node 3.
#[tokio::test(start_paused = true)]
async fn promotion_does_not_commit_without_both_voters() {
    let fixture = demote_node_3().await;
    fixture.cluster.heal_network();
    fixture.wait_for_commands(&[3], &["a", "b"]).await;
    fixture.cluster.isolate_node(2);
    let promotion = fixture.replicas[&1].change_voters([1, 2, 3].into());
    assert!(!matches!(timeout(Duration::from_secs(10), promotion).await, Ok(Ok(()))));
}

#[tokio::test(start_paused = true)]
async fn silence_is_counted_until_the_replica_answers() {
    let fixture = Fixture::start(3).await;
    let get_silence = |id| fixture.replicas[&1].get_metrics().silence_durations[&id].as_secs();
    fixture.cluster.isolate_node(3);
    sleep(Duration::from_millis(5500)).await;
    assert_eq!([2, 3].map(get_silence), [0, 5]);
    fixture.cluster.heal_network();
    wait_until(|| get_silence(3) == 0).await;
}

/// Cuts the power of all nodes when only nodes 1 and 2 hold "b". Node 1 does not return.
async fn lose_node_1(is_node_2_wiped: bool) -> Fixture {
    let mut fixture = Fixture::start(3).await;
    fixture.commit_on(1, "a").await;
    fixture.cluster.crash_node(3).await;
    fixture.commit_on(1, "b").await;
    fixture.cluster.crash_node(1).await;
    match is_node_2_wiped {
        true => fixture.restart_with_image(2, DiskImage::new()).await,
        false => fixture.restart_node(2).await,
    }
    fixture.restart_node(3).await;
    fixture.assert_halted(&[2, 3]).await;
    for node_id in [2, 3] {
        fixture.replicas[&node_id].declare_nodes_lost([1].into());
    }
    fixture
}

#[tokio::test(start_paused = true)]
async fn intact_survivors_continue_without_a_lost_node() {
    let mut fixture = lose_node_1(false).await;
    fixture.wait_for_leader(&[2, 3]).await.propose("c".into()).await.unwrap();
    fixture.restart_node(1).await;
    fixture.wait_for_commands(&[1, 2, 3], &["a", "b", "c"]).await;
}

#[tokio::test(start_paused = true)]
async fn wiped_survivor_does_not_continue_without_a_lost_node() {
    lose_node_1(true).await.assert_halted(&[2, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn learner_replaces_a_lost_one_of_two_voters() {
    for (lost_id, survivor_id) in [(1, 2), (2, 1)] {
        let mut fixture = demote_node_3().await;
        fixture.cluster.crash_node(lost_id).await;
        fixture.cluster.heal_network();
        fixture.restart_node(3).await;
        wait_until(|| !fixture.replicas[&survivor_id].get_status().is_serving).await;
        fixture.assert_halted(&[survivor_id, 3]).await;
        let survivors = [survivor_id, 3].map(|node_id| fixture.replicas[&node_id].clone());
        wait_until(|| {
            survivors.iter().for_each(|replica| replica.declare_nodes_lost([lost_id].into()));
            survivors.iter().any(|replica| replica.get_status().is_serving)
        })
        .await;
        let leader = fixture.wait_for_leader(&[survivor_id, 3]).await;
        assert_eq!(leader.get_status().membership.voters, [survivor_id, 3].into());
        leader.propose("c".into()).await.unwrap();
        fixture.restart_node(lost_id).await;
        fixture.wait_for_commands(&[1, 2, 3], &["a", "b", "c"]).await;
    }
}
