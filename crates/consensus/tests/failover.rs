//! Elections after the loss of a leader. The clock is simulated.

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::{CommandList, Fixture};
use lazypage_consensus::testing::{TestCluster, wait_for_leader};
use lazypage_consensus::{HostConfig, rank_leaders};
use tokio::time::{Instant, sleep};

#[tokio::test(start_paused = true)]
async fn followers_with_equal_election_timeouts_do_not_split_the_vote() {
    // Election timeouts are whole milliseconds, so with this interval 1 pair in 15 is equal.
    let config = HostConfig { heartbeat_interval: Duration::from_millis(10), ..Default::default() };
    for seed in 0..150 {
        let cluster = TestCluster::start_with_config(3, config.clone(), seed).await;
        let replicas = cluster.create_group(0, |_| Arc::<CommandList>::default()).await;
        replicas[0].propose("a".into()).await.unwrap();
        let term = replicas[0].get_status().term;
        cluster.isolate_node(1);
        assert_eq!(wait_for_leader(&replicas[1..]).await.get_status().term, term + 1);
        for node_id in cluster.list_node_ids() {
            cluster.crash_node(node_id).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn leader_with_a_stalled_disk_commits_and_is_then_replaced() {
    let fixture = Fixture::start(3).await;
    fixture.cluster.get_disk(1).set_max_sync_delay(Duration::from_secs(86_400));
    fixture.commit_on(1, "a").await;
    fixture.wait_for_leader(&[2, 3]).await.propose("b".into()).await.unwrap();
    fixture.wait_for_commands(&[2, 3], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn standby_nearly_always_wins_the_first_election() {
    let mut win_count = 0;
    for group_id in 0..60 {
        let cluster = TestCluster::start(3).await;
        let replicas = cluster.create_group(group_id, |_| Arc::<CommandList>::default()).await;
        let ranking = rank_leaders(group_id, &cluster.list_node_ids(), None, 3);
        sleep(Duration::from_secs(1)).await;
        let term = wait_for_leader(&replicas).await.get_status().term;
        cluster.crash_node(ranking[0]).await;
        let leader = wait_for_leader(&replicas).await;
        let result = (leader.get_node_id(), leader.get_status().term);
        win_count += u32::from(result == (ranking[1], term + 1));
        for node_id in cluster.list_node_ids() {
            cluster.crash_node(node_id).await;
        }
    }
    // The other follower draws an equal timeout in 1 of 150 elections.
    assert!(win_count > 50, "the standby won {win_count} of 60 elections");
}

#[tokio::test(start_paused = true)]
async fn only_a_busy_group_waits_before_leadership_returns() {
    for (is_busy, expected_seconds) in [(true, 4..16), (false, 0..3)] {
        let mut fixture = Fixture::start(3).await;
        fixture.cluster.crash_node(1).await;
        sleep(Duration::from_secs(5)).await;
        let standby = fixture.wait_for_leader(&[2, 3]).await;
        fixture.restart_node(1).await;
        let start_time = Instant::now();
        while !fixture.replicas[&1].get_status().is_serving && start_time.elapsed().as_secs() < 60 {
            if is_busy {
                // The transfer refuses one command.
                let _ = standby.propose("a".into()).await;
            }
            sleep(Duration::from_millis(20)).await;
        }
        let duration = start_time.elapsed();
        assert!(expected_seconds.contains(&duration.as_secs()), "is_busy {is_busy}: {duration:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn busy_group_moves_once_and_only_after_the_warm_up_of_a_promoted_learner() {
    let mut fixture = Fixture::start(3).await;
    fixture.cluster.crash_node(1).await;
    sleep(Duration::from_secs(3)).await;
    let standby = fixture.wait_for_leader(&[2, 3]).await;
    standby.demote_voter(1).await.unwrap();
    fixture.restart_node(1).await;
    sleep(Duration::from_secs(20)).await;
    // This leader ranks last, and has not seen the absence of node 1.
    let leader_id = 5 - standby.get_node_id();
    standby.transfer_leadership(leader_id).await.unwrap();
    let leader = fixture.wait_for_leader(&[leader_id]).await;
    let term = leader.get_status().term;
    let propose_while_serving = async |timeout: Duration| {
        let start_time = Instant::now();
        while leader.get_status().is_serving && start_time.elapsed() < timeout {
            // The transfer refuses one command.
            let _ = leader.propose("a".into()).await;
            sleep(Duration::from_millis(20)).await;
        }
        start_time.elapsed().as_secs()
    };
    assert_eq!(propose_while_serving(Duration::from_secs(20)).await, 20);
    leader.change_voters([1, 2, 3].into()).await.unwrap();
    let delay_s = propose_while_serving(Duration::from_secs(60)).await;
    assert!((3..16).contains(&delay_s), "leadership moved {delay_s} s after the promotion");
    let next_leader = fixture.wait_for_leader(&[1, 2, 3]).await;
    assert_eq!((next_leader.get_node_id(), next_leader.get_status().term), (1, term + 1));
}
