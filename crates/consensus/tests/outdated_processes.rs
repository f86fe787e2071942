//! Processes and disks that have missed a change of their group. The clock is simulated.

mod common;

use std::time::Duration;

use common::{Fixture, GROUP_ID, wait_until};
use lazypage_consensus::Host;
use lazypage_consensus::testing::{DiskImage, MemoryDisk};
use tokio::time::sleep;

#[tokio::test(start_paused = true)]
async fn older_disk_of_a_sole_voter_waits_for_the_later_voters() {
    let mut fixture = Fixture::start(3).await;
    for node_id in 1..=3 {
        fixture.cluster.crash_node(node_id).await;
    }
    fixture.cluster.restart_node(1).await.force_group(GROUP_ID, None).await.unwrap();
    let old_image = fixture.cluster.get_disk(1).get_image();
    fixture.start_replica(1);
    let leader = fixture.wait_for_leader(&[1]).await;
    for node_id in [2, 3] {
        fixture.restart_with_image(node_id, DiskImage::new()).await;
        leader.add_learner(node_id).await.unwrap();
    }
    while leader.change_voters([1, 2, 3].into()).await.is_err() {
        sleep(Duration::from_millis(100)).await;
    }
    fixture.commit_on(1, "a").await;
    fixture.wait_for_commands(&[2, 3], &["a"]).await;

    fixture.cluster.isolate_node(1);
    fixture.restart_with_image(1, old_image).await;
    fixture.assert_halted(&[1]).await;
    fixture.cluster.heal_network();
    fixture.wait_for_commands(&[1, 2, 3], &["a"]).await;
}

#[tokio::test(start_paused = true)]
async fn replaced_voter_and_an_empty_disk_wait_for_the_substitute() {
    let mut fixture = Fixture::start(3).await;
    fixture.replicas[&1].demote_voter(3).await.unwrap();
    fixture.cluster.crash_node(2).await;
    wait_until(|| {
        [1, 3].iter().for_each(|node_id| fixture.replicas[node_id].declare_nodes_lost([2].into()));
        fixture.replicas[&1].get_status().membership.voters == [1, 3].into()
    })
    .await;
    fixture.wait_for_leader(&[1, 3]).await.propose("a".into()).await.unwrap();

    fixture.cluster.crash_node(3).await;
    fixture.restart_with_image(1, DiskImage::new()).await;
    fixture.restart_node(2).await;
    fixture.assert_halted(&[1, 2]).await;
    fixture.restart_node(3).await;
    fixture.wait_for_commands(&[1, 2, 3], &["a"]).await;
}

#[tokio::test(start_paused = true)]
async fn replaced_process_recovers_again_before_it_votes() {
    let mut fixture = Fixture::start(3).await;
    fixture.commit_on(1, "a").await;
    fixture.wait_for_commands(&[1, 2, 3], &["a"]).await;
    let network = fixture.cluster.get_network().clone();
    let (old_host, old_replica) = (fixture.cluster.get_host(3), fixture.replicas[&3].clone());

    // The old process gets no message, and has no timer that expires before it is attached again.
    let disk = MemoryDisk::new(0).open_handle();
    let new_host =
        Host::open(3, Default::default(), disk, network.create_endpoint(3)).await.unwrap();
    network.attach_host(new_host.clone());
    fixture.start_replica(3);
    fixture.wait_for_commands(&[3], &["a"]).await;
    network.block_link(1, 2);
    fixture.commit_on(1, "b").await;
    new_host.shutdown().await;
    fixture.cluster.crash_node(1).await;
    assert!(old_replica.get_status().is_recovered);
    network.attach_host(old_host);
    fixture.replicas.insert(3, old_replica);

    fixture.assert_halted(&[2, 3]).await;
    fixture.cluster.heal_network();
    fixture.restart_node(1).await;
    fixture.wait_for_commands(&[1, 2, 3], &["a", "b"]).await;
}

#[tokio::test(start_paused = true)]
async fn second_force_of_one_disk_adopts_the_log_of_the_first() {
    let mut fixture = Fixture::start(3).await;
    for node_id in 1..=3 {
        fixture.cluster.crash_node(node_id).await;
    }
    let old_image = fixture.cluster.get_disk(1).get_image();
    let force_node = async |fixture: &mut Fixture, command: &'static str| {
        let host = fixture.cluster.restart_node(1).await;
        host.force_group(GROUP_ID, Some(command.into())).await.unwrap();
        fixture.start_replica(1);
    };
    force_node(&mut fixture, "first").await;
    let leader = fixture.wait_for_leader(&[1]).await;
    for node_id in [2, 3] {
        fixture.restart_with_image(node_id, DiskImage::new()).await;
        leader.add_learner(node_id).await.unwrap();
    }
    while leader.change_voters([1, 2, 3].into()).await.is_err() {
        sleep(Duration::from_millis(100)).await;
    }

    fixture.cluster.crash_node(1).await;
    fixture.cluster.get_disk(1).set_image(old_image);
    force_node(&mut fixture, "second").await;
    fixture.wait_for_commands(&[1, 2, 3], &["first"]).await;
}
