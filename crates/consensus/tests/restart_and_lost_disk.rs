//! A disk is lost after a restarted replica has stored its bound. The clock is simulated.

mod common;

use std::time::Duration;

use bytes::Bytes;
use common::{Fixture, GROUP_ID, wait_until};
use lazypage_consensus::RecoveryBlocker;
use lazypage_consensus::testing::DiskImage;
use tokio::time::sleep;

/// Fills a report by itself.
fn build_large_command() -> Bytes {
    vec![0; 2 << 20].into()
}

/// All nodes hold "a" and a checkpoint.
async fn start_with_checkpoint() -> Fixture {
    let fixture = Fixture::start(3).await;
    fixture.commit_on(1, "a").await;
    fixture.replicas[&1].create_snapshot().await.unwrap();
    wait_until(|| fixture.replicas.values().all(|it| it.get_metrics().snapshot_index > 0)).await;
    fixture
}

/// All nodes hold "a", and only the leader, node 1, holds `command`. Node 2 is stopped.
async fn append_on_leader_only(command: Bytes) -> Fixture {
    let fixture = start_with_checkpoint().await;
    fixture.cluster.crash_node(2).await;
    fixture.cluster.get_network().block_link(1, 3);
    drop(fixture.replicas[&1].propose(command));
    sleep(Duration::from_millis(10)).await;
    assert!(get_last_index(&fixture, 1) > get_last_index(&fixture, 3));
    fixture
}

fn get_last_index(fixture: &Fixture, node_id: u64) -> u64 {
    fixture.replicas[&node_id].get_metrics().last_log_index
}

/// Restarts node 2 with `image`, and wipes node 1 once node 2 has completed its queries. Node 2
/// cannot load its checkpoint until then, so it takes no entry from a leader.
async fn restart_node_2_and_wipe_node_1(fixture: &mut Fixture, image: DiskImage) {
    let loads = fixture.checkpoint_loads.clone();
    let load_guard = loads.write().await;
    fixture.restart_with_image(2, image).await;
    sleep(Duration::from_millis(100)).await;
    fixture.restart_with_image(1, DiskImage::new()).await;
    drop(load_guard);
    fixture.cluster.heal_network();
}

#[tokio::test(start_paused = true)]
async fn uncommitted_entry_of_a_running_leader_does_not_halt_the_group() {
    let mut fixture = append_on_leader_only(build_large_command()).await;
    let image = fixture.cluster.get_disk(2).get_image();
    restart_node_2_and_wipe_node_1(&mut fixture, image).await;
    fixture.wait_for_leader(&[1, 2, 3]).await.propose("b".into()).await.unwrap();
    fixture.wait_for_commands(&[1, 2, 3], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn uncommitted_entry_of_a_restarted_leader_is_copied_with_its_report() {
    let mut fixture = append_on_leader_only("b".into()).await;
    fixture.restart_node(1).await;
    let image = fixture.cluster.get_disk(2).get_image();
    restart_node_2_and_wipe_node_1(&mut fixture, image).await;
    fixture.wait_for_commands(&[1, 2, 3], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn large_entries_are_copied_in_pages_also_from_a_late_peer() {
    for start_delay_s in [0, 7] {
        let mut fixture = append_on_leader_only(build_large_command()).await;
        drop(fixture.replicas[&1].propose(build_large_command()));
        sleep(Duration::from_millis(50)).await;
        fixture.cluster.crash_node(1).await;
        let loads = fixture.checkpoint_loads.clone();
        let load_guard = loads.write().await;
        fixture.restart_node(2).await;
        sleep(Duration::from_secs(start_delay_s)).await;
        fixture.restart_node(1).await;
        sleep(Duration::from_secs(2)).await;
        fixture.restart_with_image(1, DiskImage::new()).await;
        drop(load_guard);
        fixture.cluster.heal_network();
        assert_eq!(fixture.wait_for_leader(&[1, 2, 3]).await.propose("b".into()).await, Ok(4));
    }
}

#[tokio::test(start_paused = true)]
async fn halt_is_reported_after_a_rollback_and_then_a_wipe() {
    let mut fixture = start_with_checkpoint().await;
    let old_image = fixture.cluster.get_disk(2).get_image();
    fixture.cluster.get_network().block_link(1, 3);
    fixture.commit_on(1, "b").await;
    let (bound_index, last_log_index) = (get_last_index(&fixture, 1), get_last_index(&fixture, 3));
    restart_node_2_and_wipe_node_1(&mut fixture, old_image).await;
    fixture.assert_halted(&[1, 2, 3]).await;
    let expected =
        RecoveryBlocker::UnreachableBound { bound_index, newest_node: 3, last_log_index };
    assert_eq!(fixture.replicas[&2].get_status().recovery_blocker, Some(expected));

    fixture.cluster.crash_node(3).await;
    fixture.cluster.restart_node(3).await.force_group(GROUP_ID, None).await.unwrap();
    fixture.start_replica(3);
    fixture.wait_for_commands(&[3], &["a"]).await;
}

#[tokio::test(start_paused = true)]
async fn rollback_and_then_a_wipe_do_not_lose_a_commit() {
    for is_leader_restarted in [false, true] {
        let mut fixture = start_with_checkpoint().await;
        let old_image = fixture.cluster.get_disk(2).get_image();
        fixture.cluster.get_network().block_link(1, 3);
        fixture.commit_on(1, "b").await;
        if is_leader_restarted {
            fixture.cluster.crash_node(2).await;
            fixture.restart_node(1).await;
        }
        restart_node_2_and_wipe_node_1(&mut fixture, old_image).await;
        match is_leader_restarted {
            true => fixture.wait_for_commands(&[1, 2, 3], &["a", "b"]).await,
            false => fixture.assert_halted(&[1, 2, 3]).await,
        }
    }
}

/// The leader's sync is slow, so it has counted the acknowledgement of node 2 and applied nothing.
#[tokio::test(start_paused = true)]
async fn bound_covers_an_acknowledgement_that_the_leader_has_not_yet_applied() {
    let mut fixture = start_with_checkpoint().await;
    let old_image = fixture.cluster.get_disk(2).get_image();
    fixture.cluster.get_network().block_link(1, 3);
    fixture.cluster.get_disk(1).set_max_sync_delay(Duration::from_millis(400));
    let proposal = fixture.replicas[&1].propose("b".into());
    wait_until(|| get_last_index(&fixture, 2) > get_last_index(&fixture, 3)).await;
    assert_eq!(*fixture.replicas[&1].get_state_machine().commands.lock(), ["a"]);

    let loads = fixture.checkpoint_loads.clone();
    let load_guard = loads.write().await;
    fixture.restart_with_image(2, old_image).await;
    assert_eq!(proposal.await, Ok(2));
    sleep(Duration::from_millis(100)).await;
    fixture.cluster.isolate_node(1);
    drop(load_guard);
    fixture.assert_halted(&[2, 3]).await;
    fixture.cluster.heal_network();
    fixture.wait_for_commands(&[1, 2, 3], &["a", "b"]).await;
}
