//! Proposals, reads, snapshots, leadership and membership. The clock is simulated.

mod common;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use common::{CommandList, Fixture, GROUP_ID, wait_until};
use futures::future::join_all;
use lazypage_consensus::testing::TestCluster;
use lazypage_consensus::{DiskPressure, Error, Group, ProposeError};
use tokio::time::sleep;

#[tokio::test(start_paused = true)]
async fn commands_are_applied_in_call_order_and_share_entries() {
    let fixture = Fixture::start(3).await;
    let leader = &fixture.replicas[&1];
    let proposals = (0..1000).map(|number: u32| leader.propose(number.to_string().into()));
    assert_eq!(join_all(proposals).await, (1..=1000).map(Ok).collect::<Vec<_>>());
    let index = leader.read_barrier().await.unwrap();
    assert!(index < 20, "{index} entries");
    wait_until(|| fixture.replicas[&3].get_metrics().applied_index >= index).await;
    assert_eq!(fixture.replicas[&3].get_state_machine().commands.lock().len(), 1000);
}

#[tokio::test(start_paused = true)]
async fn refused_proposals_name_the_reason() {
    let fixture = Fixture::start(3).await;
    let (leader, follower) = (&fixture.replicas[&1], &fixture.replicas[&2]);
    wait_until(|| follower.get_status().leader == Some(1)).await;
    let not_leader = Err(ProposeError::NotLeader { leader: Some(1) });
    assert_eq!(follower.propose("a".into()).await, not_leader);
    assert_eq!(leader.propose_in_term(leader.get_status().term + 1, "a".into()).await, not_leader);

    let oversized = Bytes::from(vec![0; (32 << 20) + 1]);
    assert!(matches!(leader.propose(oversized.clone()).await, Err(ProposeError::TooLarge { .. })));
    let results = join_all((0..3).map(|_| leader.propose(oversized.slice(..30 << 20)))).await;
    assert_eq!(results, [Ok(1), Ok(2), Err(ProposeError::Overloaded)]);
}

#[tokio::test(start_paused = true)]
async fn isolated_leader_neither_commits_nor_confirms_a_read() {
    let fixture = Fixture::start(3).await;
    fixture.cluster.isolate_node(1);
    let deposed = &fixture.replicas[&1];
    let (proposal, barrier) = tokio::join!(deposed.propose("lost".into()), deposed.read_barrier());
    assert_eq!(proposal, Err(ProposeError::Unknown));
    assert!(barrier.is_err());
    fixture.wait_for_leader(&[2, 3]).await.propose("kept".into()).await.unwrap();
    fixture.cluster.heal_network();
    fixture.wait_for_commands(&[1, 2, 3], &["kept"]).await;
}

#[tokio::test(start_paused = true)]
async fn failed_disks_never_acknowledge() {
    let fixture = Fixture::start(3).await;
    for node_id in [2, 3] {
        fixture.cluster.get_disk(node_id).set_failing(true);
    }
    assert_eq!(fixture.replicas[&1].propose("a".into()).await, Err(ProposeError::Unknown));
    assert!(matches!(fixture.cluster.get_host(2).wait_for_failure().await, Error::Disk(_)));
}

#[tokio::test(start_paused = true)]
async fn slow_disks_cause_no_election() {
    let fixture = Fixture::start(3).await;
    let term = fixture.replicas[&1].get_status().term;
    for node_id in 1..=3 {
        fixture.cluster.get_disk(node_id).set_max_sync_delay(Duration::from_secs(3));
    }
    for _ in 0..50 {
        fixture.commit_on(1, "a").await;
    }
    assert_eq!(fixture.replicas[&1].get_status().term, term);
}

#[tokio::test(start_paused = true)]
async fn snapshot_truncates_logs_and_catches_up_a_follower() {
    let fixture = Fixture::start(3).await;
    fixture.cluster.isolate_node(3);
    let leader = &fixture.replicas[&1];
    let command = "x".repeat(10_000);
    leader.propose(command.clone().into()).await.unwrap();
    let position = leader.create_snapshot().await.unwrap();
    for node_id in [1, 2] {
        wait_until(|| fixture.replicas[&node_id].get_metrics().log_bytes < 1000).await;
    }
    fixture.commit_on(1, "b").await;
    fixture.cluster.heal_network();
    fixture.wait_for_commands(&[3], &[&command, "b"]).await;
    assert_eq!(fixture.replicas[&3].get_metrics().snapshot_index, position.index);
}

#[tokio::test(start_paused = true)]
async fn leaders_are_spread_released_and_restored() {
    let cluster = TestCluster::start(3).await;
    let mut groups = Vec::new();
    for group_id in 0..6 {
        groups.push(cluster.create_group(group_id, |_| Arc::<CommandList>::default()).await);
    }
    let count_leaders = |groups: &[Vec<Group<CommandList>>]| {
        [0, 1, 2]
            .map(|index| groups.iter().filter(|group| group[index].get_status().is_serving).count())
    };
    assert_eq!(count_leaders(&groups), [2, 2, 2]);
    cluster.get_host(1).release_leadership().await;
    assert_eq!(count_leaders(&groups), [0, 3, 3]);
    sleep(Duration::from_secs(5)).await;
    assert_eq!(count_leaders(&groups), [0, 3, 3]);

    cluster.crash_node(1).await;
    cluster.restart_node(1).await;
    for (group_id, group) in (0..).zip(&mut groups) {
        group[0] = cluster.start_replica(1, group_id, Arc::default());
    }
    wait_until(|| count_leaders(&groups) == [2, 2, 2]).await;
}

#[tokio::test(start_paused = true)]
async fn leadership_transfer_leaves_no_outcome_unknown() {
    let fixture = Fixture::start(3).await;
    for node_id in 1..=3 {
        fixture.cluster.get_disk(node_id).set_max_sync_delay(Duration::from_millis(20));
    }
    let leader = &fixture.replicas[&1];
    let propose_all = join_all((0..200).map(|delay_ms| async move {
        sleep(Duration::from_millis(delay_ms)).await;
        leader.propose("a".into()).await
    }));
    let (results, transfer) = tokio::join!(propose_all, async {
        sleep(Duration::from_millis(50)).await;
        leader.transfer_leadership(2).await
    });
    transfer.unwrap();
    assert!(!results.contains(&Err(ProposeError::Unknown)));
    let committed_count = results.iter().flatten().count();
    assert!((1..200).contains(&committed_count));
    fixture.wait_for_commands(&[1, 2, 3], &vec!["a"; committed_count]).await;
}

#[tokio::test(start_paused = true)]
async fn learner_replaces_a_dead_voter() {
    let mut fixture = Fixture::start(4).await;
    fixture.commit_on(1, "a").await;
    fixture.cluster.crash_node(3).await;
    fixture.start_replica(4);
    let leader = fixture.replicas[&1].clone();
    leader.add_learner(4).await.unwrap();
    fixture.wait_for_commands(&[4], &["a"]).await;
    leader.change_voters([1, 2, 4].into()).await.unwrap();

    fixture.restart_node(1).await;
    fixture.wait_for_leader(&[1, 2, 4]).await.propose("b".into()).await.unwrap();
    fixture.wait_for_commands(&[1, 2, 4], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn removed_replica_can_join_again() {
    let mut fixture = Fixture::start(3).await;
    fixture.commit_on(1, "a").await;
    let leader = fixture.replicas[&1].clone();
    leader.change_voters([1, 2].into()).await.unwrap();
    let host = fixture.cluster.get_host(3);
    host.remove_group(GROUP_ID).await.unwrap();
    assert!(host.list_stored_groups().is_empty());
    assert!(host.bootstrap_group(GROUP_ID, [3].into()).await.is_err());

    fixture.start_replica(3);
    leader.add_learner(3).await.unwrap();
    leader.change_voters([1, 2, 3].into()).await.unwrap();
    fixture.wait_for_commands(&[3], &["a"]).await;
}

#[tokio::test(start_paused = true)]
async fn panic_in_the_state_machine_fails_the_host() {
    let fixture = Fixture::start(3).await;
    assert_eq!(fixture.replicas[&1].propose("panic".into()).await, Err(ProposeError::Unknown));
    let host = fixture.cluster.get_host(1);
    tokio::time::timeout(Duration::from_secs(5), host.wait_for_failure()).await.unwrap();
    assert!(!fixture.replicas[&1].get_status().is_serving);
}

#[tokio::test(start_paused = true)]
async fn leader_that_can_send_but_not_receive_is_replaced() {
    let fixture = Fixture::start(3).await;
    for sender in [2, 3] {
        fixture.cluster.get_network().block_link(sender, 1);
    }
    assert!(fixture.replicas[&1].propose("a".into()).await.is_err());
    fixture.wait_for_leader(&[2, 3]).await.propose("b".into()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn full_batch_does_not_wait_for_the_pacing_period() {
    let cluster = TestCluster::start(1).await;
    let mut groups = Vec::new();
    for group_id in 0..8 {
        groups.extend(cluster.create_group(group_id, |_| Arc::<CommandList>::default()).await);
    }
    // The clock is simulated and this disk has no delay, so a round takes at most a timer tick
    // unless it is paced.
    let measure_round = async |command_count| {
        let start_time = tokio::time::Instant::now();
        let proposals =
            groups.iter().flat_map(|group| (0..command_count).map(|_| group.propose("a".into())));
        assert!(join_all(proposals).await.iter().all(Result::is_ok));
        start_time.elapsed()
    };
    for _ in 0..60 {
        measure_round(7).await;
        sleep(Duration::from_millis(3)).await;
    }
    assert!(measure_round(31).await > Duration::from_millis(8));
    assert!(measure_round(32).await < Duration::from_millis(2));
}

#[tokio::test(start_paused = true)]
async fn leadership_is_not_transferred_while_a_disk_is_stalled() {
    // A stalled leader hands over after 3.3 s (`handover.rs`), which needs no offer.
    for (stalled_node, seconds) in [(1, 3), (2, 5)] {
        let fixture = Fixture::start(3).await;
        let term = fixture.replicas[&1].get_status().term;
        fixture.cluster.get_disk(stalled_node).set_max_sync_delay(Duration::from_secs(86_400));
        fixture.commit_on(1, "a").await;
        fixture.replicas.values().for_each(|replica| replica.set_preferred_leader(Some(2)));
        sleep(Duration::from_secs(seconds)).await;
        assert_eq!(fixture.replicas[&3].get_status().term, term);
        fixture.commit_on(1, "b").await;
    }
}

#[tokio::test(start_paused = true)]
async fn follower_that_is_briefly_behind_a_snapshot_does_not_load_it() {
    let fixture = Fixture::start(3).await;
    fixture.commit_on(1, "a").await;
    fixture.wait_for_commands(&[3], &["a"]).await;
    fixture.cluster.isolate_node(3);
    fixture.commit_on(1, "b").await;
    fixture.replicas[&1].create_snapshot().await.unwrap();
    fixture.checkpoints.lock().clear();
    sleep(Duration::from_millis(1500)).await;
    fixture.cluster.heal_network();
    fixture.wait_for_commands(&[3], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn disk_pressure_is_that_of_a_responding_majority() {
    let fixture = Fixture::start(3).await;
    let leader = &fixture.replicas[&1];
    leader.propose(vec![0; 1 << 20].into()).await.unwrap();
    let set_capacity =
        |node_id, kib: u64| fixture.cluster.get_disk(node_id).set_capacity(Some(kib << 10));
    for (node_id, kib, expected) in [
        (2, 1100, DiskPressure::None),
        (3, 1036, DiskPressure::Low),
        (2, 1036, DiskPressure::Critical),
        (3, 9000, DiskPressure::None),
    ] {
        set_capacity(node_id, kib);
        sleep(Duration::from_secs(5)).await;
        assert_eq!(leader.get_disk_pressure(), expected, "{kib} KiB on node {node_id}");
    }
    fixture.cluster.isolate_node(3);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(leader.get_disk_pressure(), DiskPressure::Critical);
}
