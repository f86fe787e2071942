//! Restarts with intact, old, empty and corrupt disks. The clock is simulated.

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::{CommandList, Fixture, GROUP_ID, wait_until};
use lazypage_consensus::RecoveryBlocker;
use lazypage_consensus::testing::{DiskImage, TestCluster, wait_for_leader};
use tokio::time::sleep;

/// Nodes 1 and 2 hold "b", which the isolated node 3 lacks. Returns node 1's disk before "b".
async fn commit_without_node_3() -> (Fixture, DiskImage) {
    let fixture = Fixture::start(3).await;
    fixture.commit_on(1, "a").await;
    fixture.wait_for_commands(&[1, 2, 3], &["a"]).await;
    let old_image = fixture.cluster.get_disk(1).get_image();
    fixture.cluster.isolate_node(3);
    fixture.commit_on(1, "b").await;
    (fixture, old_image)
}

#[tokio::test(start_paused = true)]
async fn node_with_old_or_empty_disk_does_not_continue_without_a_commit() {
    for is_wiped in [false, true] {
        let (mut fixture, old_image) = commit_without_node_3().await;
        fixture.cluster.heal_network();
        fixture.cluster.isolate_node(2);
        fixture.restart_with_image(1, if is_wiped { DiskImage::new() } else { old_image }).await;
        fixture.assert_halted(&[1, 3]).await;
        let blocker = fixture.replicas[&1].get_status().recovery_blocker;
        assert_eq!(blocker, Some(RecoveryBlocker::MissingVoters([2].into())));
        fixture.cluster.heal_network();
        fixture.wait_for_commands(&[1, 2, 3], &["a", "b"]).await;
        assert_eq!(fixture.replicas[&1].get_status().recovery_blocker, None);
    }
}

/// Wipes node 1 and lets it complete its queries, but not catch up.
async fn recover_node_1_without_catching_up() -> Fixture {
    let (mut fixture, _) = commit_without_node_3().await;
    fixture.cluster.crash_node(1).await;
    fixture.cluster.heal_network();
    fixture.restart_with_image(1, DiskImage::new()).await;
    sleep(Duration::from_millis(300)).await;
    assert!(fixture.replicas[&1].get_status().term > 0);
    assert_eq!(fixture.replicas[&1].get_metrics().last_log_index, 0);
    fixture
}

#[tokio::test(start_paused = true)]
async fn node_below_its_bound_supports_no_shorter_log() {
    let fixture = recover_node_1_without_catching_up().await;
    fixture.cluster.isolate_node(2);
    fixture.assert_halted(&[1, 3]).await;
    fixture.cluster.heal_network();
    fixture.wait_for_commands(&[1, 2, 3], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn two_nodes_wiped_in_turn_do_not_continue_without_a_commit() {
    let mut fixture = recover_node_1_without_catching_up().await;
    fixture.restart_with_image(2, DiskImage::new()).await;
    fixture.assert_halted(&[1, 2, 3]).await;
    for node_id in 1..=3 {
        fixture.restart_node(node_id).await;
    }
    fixture.assert_halted(&[1, 2, 3]).await;
    let blocker = fixture.replicas[&1].get_status().recovery_blocker;
    assert!(matches!(blocker, Some(RecoveryBlocker::UnreachableBound { newest_node: 3, .. })));
}

#[tokio::test(start_paused = true)]
async fn two_nodes_wiped_at_once_halt_until_the_group_is_forced() {
    let (mut fixture, _) = commit_without_node_3().await;
    fixture.cluster.crash_node(2).await;
    fixture.restart_with_image(1, DiskImage::new()).await;
    fixture.restart_with_image(2, DiskImage::new()).await;
    fixture.cluster.heal_network();
    fixture.assert_halted(&[1, 2, 3]).await;

    fixture.cluster.crash_node(3).await;
    fixture.cluster.restart_node(3).await.force_group(GROUP_ID, None).await.unwrap();
    fixture.start_replica(3);
    let leader = fixture.wait_for_leader(&[3]).await;
    sleep(Duration::from_secs(10)).await;
    leader.add_learner(1).await.unwrap();
    fixture.commit_on(3, "c").await;
    fixture.wait_for_commands(&[1, 3], &["a", "c"]).await;
}

#[tokio::test(start_paused = true)]
async fn rolled_back_node_does_not_revive_an_old_membership() {
    let mut fixture = Fixture::start(5).await;
    fixture.commit_on(1, "a").await;
    fixture.wait_for_commands(&[1, 2, 3], &["a"]).await;
    let old_image = fixture.cluster.get_disk(1).get_image();
    // Node 3 never learns of the change, and node 2 keeps only a tombstone.
    fixture.cluster.isolate_node(3);
    for node_id in [4, 5] {
        fixture.start_replica(node_id);
        fixture.replicas[&1].add_learner(node_id).await.unwrap();
    }
    fixture.replicas[&1].change_voters([1, 4, 5].into()).await.unwrap();
    fixture.cluster.get_host(2).remove_group(GROUP_ID).await.unwrap();
    fixture.commit_on(1, "b").await;

    fixture.cluster.heal_network();
    fixture.cluster.isolate_node(4);
    fixture.cluster.isolate_node(5);
    fixture.restart_with_image(1, old_image).await;
    fixture.assert_halted(&[1, 3]).await;
    fixture.cluster.heal_network();
    fixture.wait_for_commands(&[1, 4, 5], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn whole_cluster_restarts_with_one_empty_disk_in_a_new_term() {
    let (mut fixture, _) = commit_without_node_3().await;
    let term = fixture.replicas[&1].get_status().term;
    for node_id in 1..=3 {
        fixture.cluster.crash_node(node_id).await;
    }
    fixture.cluster.heal_network();
    fixture.restart_node(3).await;
    fixture.restart_with_image(2, DiskImage::new()).await;
    fixture.restart_node(1).await;
    fixture.wait_for_commands(&[1, 2, 3], &["a", "b"]).await;
    assert!(fixture.wait_for_leader(&[1, 2, 3]).await.get_status().term > term);
}

#[tokio::test(start_paused = true)]
async fn corrupt_log_is_refetched() {
    let mut fixture = Fixture::start(3).await;
    for command in ["a", "b", "c"] {
        fixture.commit_on(1, command).await;
    }
    let mut image = fixture.cluster.get_disk(2).get_image();
    let segment = image.values_mut().next().unwrap();
    let middle = segment.len() / 2;
    segment[middle] ^= 1;
    fixture.restart_with_image(2, image).await;
    fixture.wait_for_commands(&[2], &["a", "b", "c"]).await;
    wait_until(|| fixture.replicas[&2].get_status().is_recovered).await;
}

#[tokio::test(start_paused = true)]
async fn restart_does_not_need_a_superseded_checkpoint() {
    let mut fixture = Fixture::start(3).await;
    fixture.commit_on(1, "a").await;
    let old_position = fixture.replicas[&1].create_snapshot().await.unwrap();
    wait_until(|| fixture.replicas[&3].get_metrics().snapshot_index > 0).await;
    fixture.cluster.crash_node(3).await;
    fixture.commit_on(1, "b").await;
    fixture.replicas[&1].create_snapshot().await.unwrap();
    fixture.checkpoints.lock().remove(&old_position.index).unwrap();
    fixture.cluster.crash_node(1).await;
    fixture.cluster.crash_node(2).await;
    for node_id in 1..=3 {
        fixture.restart_node(node_id).await;
    }
    fixture.wait_for_leader(&[1, 2, 3]).await.propose("c".into()).await.unwrap();
    fixture.wait_for_commands(&[1, 2, 3], &["a", "b", "c"]).await;
}

#[tokio::test(start_paused = true)]
async fn single_voter_restarts_but_an_empty_disk_does_not_bootstrap() {
    let cluster = TestCluster::start(1).await;
    let replicas = cluster.create_group(GROUP_ID, |_| Arc::<CommandList>::default()).await;
    sleep(Duration::from_secs(10)).await;
    replicas[0].read_barrier().await.unwrap();
    replicas[0].propose("a".into()).await.unwrap();
    cluster.crash_node(1).await;
    cluster.restart_node(1).await;
    let replica = cluster.start_replica(1, GROUP_ID, Arc::<CommandList>::default());
    assert_eq!(wait_for_leader(&[replica]).await.propose("b".into()).await, Ok(2));

    cluster.crash_node(1).await;
    cluster.get_disk(1).set_image(DiskImage::new());
    cluster.restart_node(1).await;
    let replica = cluster.start_replica(1, GROUP_ID, Arc::<CommandList>::default());
    sleep(Duration::from_secs(60)).await;
    assert!(!replica.get_status().is_serving);
}

#[tokio::test(start_paused = true)]
async fn entry_that_only_a_learner_holds_does_not_halt_the_group() {
    let mut fixture = Fixture::start(4).await;
    fixture.start_replica(4);
    fixture.replicas[&1].add_learner(4).await.unwrap();
    fixture.commit_on(1, "a").await;
    fixture.wait_for_commands(&[1, 2, 3, 4], &["a"]).await;
    let old_image = fixture.cluster.get_disk(1).get_image();
    fixture.cluster.isolate_node(2);
    fixture.cluster.isolate_node(3);
    assert!(fixture.replicas[&1].propose("uncommitted".into()).await.is_err());
    fixture.cluster.crash_node(2).await;
    fixture.cluster.crash_node(3).await;
    fixture.restart_with_image(1, old_image).await;
    sleep(Duration::from_secs(1)).await;
    fixture.cluster.heal_network();
    fixture.restart_node(2).await;
    fixture.restart_node(3).await;
    fixture.wait_for_leader(&[1, 2, 3]).await.propose("b".into()).await.unwrap();
    fixture.wait_for_commands(&[1, 2, 3, 4], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn tombstone_of_a_rolled_back_replica_does_not_vouch() {
    let mut fixture = Fixture::start(5).await;
    fixture.commit_on(1, "a").await;
    fixture.wait_for_commands(&[1, 2, 3], &["a"]).await;
    let [old_image_1, old_image_2] = [1, 2].map(|id| fixture.cluster.get_disk(id).get_image());
    fixture.cluster.isolate_node(3);
    for node_id in [4, 5] {
        fixture.start_replica(node_id);
        fixture.replicas[&1].add_learner(node_id).await.unwrap();
    }
    fixture.replicas[&1].change_voters([1, 4, 5].into()).await.unwrap();
    fixture.commit_on(1, "b").await;
    // Node 2 is rolled back, and its replica is removed before it has recovered.
    fixture.cluster.crash_node(2).await;
    fixture.cluster.get_disk(2).set_image(old_image_2);
    fixture.cluster.restart_node(2).await.remove_group(GROUP_ID).await.unwrap();

    fixture.cluster.heal_network();
    fixture.cluster.isolate_node(4);
    fixture.cluster.isolate_node(5);
    fixture.restart_with_image(1, old_image_1).await;
    fixture.assert_halted(&[1, 3]).await;
    fixture.cluster.heal_network();
    fixture.wait_for_commands(&[1, 4, 5], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn removed_voter_is_not_elected_after_a_restart() {
    let mut fixture = Fixture::start(4).await;
    fixture.start_replica(4);
    fixture.replicas[&1].add_learner(4).await.unwrap();
    fixture.replicas[&1].change_voters([1, 3, 4].into()).await.unwrap();
    let term = fixture.replicas[&1].get_status().term;
    for node_id in 1..=4 {
        fixture.restart_node(node_id).await;
    }
    // Node 2 copies its removal during the recovery. Then only it can reach a majority.
    sleep(Duration::from_millis(200)).await;
    assert_eq!(fixture.replicas[&2].get_status().membership.voters, [1, 3, 4].into());
    for (sender, target) in [(1, 3), (1, 4), (3, 1), (3, 4), (4, 1), (4, 3)] {
        fixture.cluster.get_network().block_link(sender, target);
    }
    sleep(Duration::from_secs(10)).await;
    assert_eq!(fixture.replicas[&1].get_status().term, term);
    fixture.cluster.heal_network();
    fixture.wait_for_leader(&[1, 3, 4]).await.propose("a".into()).await.unwrap();
}

/// Otherwise a power loss could empty the disk again, after an operator had relied on it.
#[tokio::test(start_paused = true)]
async fn replica_is_not_recovered_until_its_log_is_durable() {
    let mut fixture = Fixture::start(3).await;
    fixture.commit_on(1, "a").await;
    fixture.restart_with_image(3, DiskImage::new()).await;
    fixture.cluster.get_disk(3).set_max_sync_delay(Duration::from_secs(86_400));
    fixture.wait_for_commands(&[3], &["a"]).await;
    sleep(Duration::from_secs(10)).await;
    assert!(!fixture.replicas[&3].get_status().is_recovered);
}
