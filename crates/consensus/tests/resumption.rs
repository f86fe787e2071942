//! A process that restarts on a machine that kept running. The clock is simulated.

mod common;

use common::{Fixture, GROUP_ID, wait_until};
use lazypage_consensus::testing::DiskImage;
use lazypage_consensus::{NodeId, SyncRecord};
use tokio::time::{Duration, sleep};

/// The disk and the sync record of a machine.
type MachineSnapshot = (DiskImage, Option<SyncRecord>);

async fn start_with_commit() -> Fixture {
    let fixture = Fixture::start(3).await;
    fixture.commit_on(1, "a").await;
    fixture.wait_for_commands(&[1, 2, 3], &["a"]).await;
    fixture
}

/// Kills the process of `node_id`, and copies its machine.
async fn take_snapshot(fixture: &Fixture, node_id: NodeId) -> MachineSnapshot {
    fixture.cluster.kill_process(node_id).await;
    let disk = fixture.cluster.get_disk(node_id);
    (disk.get_image(), disk.get_sync_record())
}

async fn restore_snapshot(fixture: &mut Fixture, node_id: NodeId, snapshot: MachineSnapshot) {
    fixture.cluster.kill_process(node_id).await;
    fixture.cluster.get_disk(node_id).set_image(snapshot.0);
    fixture.cluster.get_disk(node_id).set_sync_record(snapshot.1);
    fixture.restart_process(node_id).await;
}

/// Commits "b" on nodes 1 and 2 only. Then node 1 dies, and node 3 is reachable again.
async fn commit_without_node_3(fixture: &Fixture) {
    fixture.cluster.isolate_node(3);
    fixture.wait_for_leader(&[1, 2]).await.propose("b".into()).await.unwrap();
    fixture.cluster.crash_node(1).await;
    fixture.cluster.heal_network();
}

#[tokio::test(start_paused = true)]
async fn process_with_a_current_log_rejoins_beside_a_dead_voter() {
    let mut fixture = start_with_commit().await;
    commit_without_node_3(&fixture).await;
    let mut expected = vec!["a", "b"];
    for node_ids in [&[2][..], &[2], &[3], &[2, 3]] {
        for node_id in node_ids {
            fixture.restart_process(*node_id).await;
        }
        wait_until(|| node_ids.iter().all(|id| fixture.replicas[id].get_status().is_recovered))
            .await;
        fixture.wait_for_leader(&[2, 3]).await.propose("c".into()).await.unwrap();
        expected.push("c");
        fixture.wait_for_commands(&[2, 3], &expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rebooted_machine_waits_for_all_voters() {
    let mut fixture = start_with_commit().await;
    commit_without_node_3(&fixture).await;
    fixture.restart_node(2).await;
    fixture.assert_halted(&[2, 3]).await;
}

#[tokio::test(start_paused = true)]
async fn older_disk_does_not_resume_after_any_number_of_restarts() {
    let mut fixture = start_with_commit().await;
    let image = fixture.cluster.get_disk(2).get_image();
    commit_without_node_3(&fixture).await;
    fixture.cluster.kill_process(2).await;
    fixture.cluster.get_disk(2).set_image(image);
    // This process writes a new sync record, and ends before it starts the group.
    fixture.cluster.restart_node(2).await;
    for _ in 0..2 {
        fixture.restart_process(2).await;
        fixture.assert_halted(&[2, 3]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restored_machine_snapshot_does_not_resume() {
    // A full recovery tells node 3 of the later process. A resumption tells only object storage.
    for is_node_3_reachable in [true, false] {
        let mut fixture = start_with_commit().await;
        let snapshot = take_snapshot(&fixture, 2).await;
        if !is_node_3_reachable {
            fixture.cluster.isolate_node(3);
        }
        fixture.restart_process(2).await;
        wait_until(|| fixture.replicas[&2].get_status().is_recovered).await;
        commit_without_node_3(&fixture).await;
        restore_snapshot(&mut fixture, 2, snapshot).await;
        fixture.assert_halted(&[2, 3]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn process_does_not_resume_after_another_machine_has_used_its_id() {
    let mut fixture = start_with_commit().await;
    let first_machine = take_snapshot(&fixture, 2).await;
    fixture.restart_with_image(2, DiskImage::new()).await;
    wait_until(|| fixture.replicas[&2].get_status().is_recovered).await;
    commit_without_node_3(&fixture).await;
    restore_snapshot(&mut fixture, 2, first_machine).await;
    for _ in 0..3 {
        fixture.assert_halted(&[2, 3]).await;
        fixture.restart_process(2).await;
    }
}

#[tokio::test(start_paused = true)]
async fn processes_do_not_resume_after_a_force() {
    let mut fixture = start_with_commit().await;
    for node_id in 1..=3 {
        fixture.cluster.kill_process(node_id).await;
    }
    fixture.cluster.restart_node(1).await.force_group(GROUP_ID, None).await.unwrap();
    fixture.start_replica(1);
    fixture.wait_for_leader(&[1]).await;
    sleep(Duration::from_secs(1)).await; // The forced replica stores its marker.
    fixture.cluster.isolate_node(1);
    fixture.restart_process(2).await;
    fixture.restart_process(3).await;
    fixture.assert_halted(&[2, 3]).await;
}
