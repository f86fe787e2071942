//! Old replicas that return after a force. The clock is simulated.

mod common;

use std::time::Duration;

use common::{Fixture, GROUP_ID};
use futures::FutureExt;
use lazypage_consensus::RecoveryBlocker;
use lazypage_consensus::testing::DiskImage;
use tokio::time::sleep;

/// The disk with which a node returns, compared with that of the forced node 3.
#[derive(Clone, Copy, Debug, PartialEq)]
enum ReturningDisk {
    Empty,
    Older,
    /// It also holds the command "b".
    Newer,
}

/// Runs for 30 s, and restarts each node whose host fails, as a supervisor does.
async fn supervise_nodes(fixture: &mut Fixture) {
    for _ in 0..300 {
        sleep(Duration::from_millis(100)).await;
        for node_id in 1..=3 {
            if fixture.cluster.get_host(node_id).wait_for_failure().now_or_never().is_some() {
                fixture.restart_node(node_id).await;
            }
        }
    }
}

/// Commits "a" on all nodes and "b" without node 3. Returns the disks of nodes 1 and 2 before "b".
async fn commit_without_node_3(has_snapshot: bool) -> (Fixture, [DiskImage; 2]) {
    let fixture = Fixture::start(3).await;
    fixture.commit_on(1, "a").await;
    fixture.wait_for_commands(&[1, 2, 3], &["a"]).await;
    let old_images = [1, 2].map(|node_id| fixture.cluster.get_disk(node_id).get_image());
    fixture.cluster.isolate_node(3);
    fixture.commit_on(1, "b").await;
    if has_snapshot {
        fixture.replicas[&1].create_snapshot().await.unwrap();
    }
    (fixture, old_images)
}

/// Forces the isolated node 3 `force_count` times, and adds the others as learners.
async fn force_node_3(fixture: &mut Fixture, force_count: u32) {
    fixture.cluster.crash_node(3).await;
    let host = fixture.cluster.restart_node(3).await;
    for index in 0..force_count {
        host.force_group(GROUP_ID, (index == 0).then(|| "forced".into())).await.unwrap();
    }
    fixture.start_replica(3);
    let leader = fixture.wait_for_leader(&[3]).await;
    for node_id in [1, 2] {
        leader.add_learner(node_id).await.unwrap();
    }
}

async fn check_return(disks: [ReturningDisk; 2], has_snapshot: bool, force_count: u32) {
    println!("{disks:?}, {has_snapshot}, {force_count}");
    let (mut fixture, old_images) = commit_without_node_3(has_snapshot).await;
    fixture.cluster.crash_node(1).await;
    fixture.cluster.crash_node(2).await;
    force_node_3(&mut fixture, force_count).await;
    fixture.cluster.heal_network();
    for ((node_id, disk), old_image) in (1..).zip(disks).zip(old_images) {
        match disk {
            ReturningDisk::Empty => fixture.restart_with_image(node_id, DiskImage::new()).await,
            ReturningDisk::Older => fixture.restart_with_image(node_id, old_image).await,
            ReturningDisk::Newer => fixture.restart_node(node_id).await,
        }
    }
    supervise_nodes(&mut fixture).await;
    if disks == [ReturningDisk::Newer; 2] {
        fixture.wait_for_leader(&[1, 2, 3]).await.propose("c".into()).await.unwrap();
        return fixture.wait_for_commands(&[1, 2, 3], &["a", "b", "c"]).await;
    }
    fixture.commit_on(3, "c").await;
    for (node_id, _) in (1..).zip(disks).filter(|(_, disk)| *disk != ReturningDisk::Newer) {
        fixture.wait_for_commands(&[node_id], &["a", "forced", "c"]).await;
    }
    if let Some((node_id, _)) = (1..).zip(disks).find(|(_, disk)| *disk == ReturningDisk::Newer) {
        let blocker = fixture.replicas[&node_id].get_status().recovery_blocker;
        assert_eq!(blocker, Some(RecoveryBlocker::EntriesAfterFork));
        // Its disk still holds "b".
        fixture.cluster.isolate_node(node_id);
        fixture.cluster.crash_node(node_id).await;
        fixture.cluster.restart_node(node_id).await.force_group(GROUP_ID, None).await.unwrap();
        fixture.start_replica(node_id);
        fixture.wait_for_commands(&[node_id], &["a", "b"]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_combination_of_returning_disks_discards_a_commit() {
    let disks = [ReturningDisk::Empty, ReturningDisk::Older, ReturningDisk::Newer];
    for pair in disks.map(|first| disks.map(|second| [first, second])).concat() {
        for (has_snapshot, force_count) in [(false, 1), (true, 1), (false, 2)] {
            check_return(pair, has_snapshot, force_count).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn running_majority_keeps_its_commits_from_after_the_force() {
    let (mut fixture, _) = commit_without_node_3(true).await;
    force_node_3(&mut fixture, 1).await;
    fixture.commit_on(1, "c").await;
    fixture.cluster.heal_network();
    supervise_nodes(&mut fixture).await;
    fixture.wait_for_commands(&[1, 2, 3], &["a", "b", "c"]).await;
}
