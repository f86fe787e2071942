//! What a shard keeps for each device: its first snapshot and its rowid slots.

use lazypage_core::{ErrorKind::*, VolumeId};
use lazypage_shard::{Shard, ShardConfig};

use crate::support::*;

async fn get_slot(shard: &Shard, volume_id: VolumeId, owner: u64) -> u32 {
    let lease = shard.request_lease(volume_id, build_slot_request(rand::random(), owner));
    lease.await.unwrap().1.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_device_reads_no_snapshot_from_before_its_first_request() {
    let mut cluster = TestShard::start(ShardConfig::default()).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    for lsn in 1..=4 {
        model.commit_pages(&shard, 1, [0]).await;
        match lsn {
            2 => drop(shard.take_lease(model.id, "tablet", 1, Vec::new()).await.unwrap()),
            3 => drop(shard.open_head_for_device(model.id, "exporter").await.unwrap()),
            _ => {}
        }
    }
    shard.take_lease(model.id, "tablet", 2, vec![1]).await.unwrap();
    sleep_seconds(10).await;
    let shard = cluster.restart_all_nodes().await;
    for (device, first_lsn) in [("tablet", 2), ("exporter", 3), ("unknown", 4)] {
        shard.check_device_may_read(model.id, device, first_lsn).await.unwrap();
        assert_error(
            shard.check_device_may_read(model.id, device, first_lsn - 1).await,
            SnapshotExpired,
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_slot_is_not_given_twice_after_a_restart_or_a_rebuild_that_loses_it() {
    let mut lost = TestShard::start(ShardConfig::default()).await;
    let shard = lost.wait_for_leader().await;
    let volume_id = VolumeModel::create_volume(&shard, 1).await.id;
    let first_slot = get_slot(&shard, volume_id, 1).await;
    let shard = lost.restart_all_nodes().await;
    let second_slot = get_slot(&shard, volume_id, 2).await;
    assert_eq!(get_slot(&shard, volume_id, 1).await, first_slot);
    sleep_seconds(10).await;
    let lost_slot = get_slot(&shard, volume_id, 3).await;

    let cluster = lost.replace_cluster(ShardConfig::default()).await;
    let volume_id = cluster.rebuild_shard(Default::default()).await.unwrap().volumes[0].id;
    let new_slot = get_slot(&cluster.wait_for_leader().await, volume_id, 4).await;
    assert_eq!(
        std::collections::BTreeSet::from([first_slot, second_slot, lost_slot, new_slot]).len(),
        4
    );
}

#[tokio::test(start_paused = true)]
async fn a_replayed_lease_holds_no_second_snapshot() {
    let cluster = TestShard::start(Default::default()).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    let request = lazypage_shard::LeaseRequest {
        device: "tablet",
        lease_id: 7,
        is_replayable: true,
        ..Default::default()
    };
    for _ in 0..2 {
        shard.request_lease(model.id, request.clone()).await.unwrap();
    }
    model.commit_pages(&shard, 1, [0]).await;
    let replay = shard.request_lease(model.id, request).await;
    assert_error(replay, lazypage_core::ErrorKind::Unavailable);
    let leases = shard.list_leases(model.id).await.unwrap();
    assert_eq!(leases.iter().map(|lease| lease.lsn).collect::<Vec<_>>(), [0]);
}

#[tokio::test(start_paused = true)]
async fn an_import_starts_at_another_rowid_slot() {
    let cluster = TestShard::start(Default::default()).await;
    let shard = cluster.wait_for_leader().await;
    let source_id = VolumeModel::create_volume(&shard, 1).await.id;
    let mut copy = VolumeModel::new(2);
    shard.create_volume("copy", copy.id, get_page_size(), true).await.unwrap();
    copy.commit_pages(&shard, 1, [0]).await;
    assert_ne!(get_slot(&shard, copy.id, 7).await, get_slot(&shard, source_id, 7).await);
}
