//! Background work while object storage refuses some or all puts.

use lazypage_shard::ShardConfig;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn full_storage_frees_a_purged_volume_and_keeps_the_others_recoverable() {
    let mut cluster = TestShard::start(ShardConfig::default()).await;
    let shard = cluster.wait_for_leader().await;
    let mut purged = VolumeModel::create_volume(&shard, 1).await;
    let mut kept = VolumeModel::create_volume(&shard, 2).await;
    for (model, page_count) in [(&mut purged, 200), (&mut kept, 10)] {
        model.commit_pages(&shard, page_count, 0..page_count).await;
        sleep_seconds(10).await;
    }
    cluster.store.set_refused_prefix(Some(""));
    kept.commit_pages(&shard, 10, [0]).await;
    shard.purge_volume(purged.id).await.unwrap();
    sleep_seconds(40).await;
    assert!(cluster.store.count_layer_bytes().await < 20 * PAGE_BYTES as u64);
    let shard = cluster.restart_all_nodes().await;
    for lsn in [1, 2] {
        kept.verify_snapshot(&shard, lsn).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_completes_the_purge_of_a_shared_object() {
    let lost = TestShard::start(ShardConfig::default()).await;
    let shard = lost.wait_for_leader().await;
    let mut purged = VolumeModel::create_volume(&shard, 1).await;
    let mut kept = VolumeModel::create_volume(&shard, 2).await;
    let write = purged.prepare_write(1, [0]);
    purged.propose_write(&shard, &write, None).await.unwrap();
    let page = write.to_change().pages.remove(0).1;
    let purged_bytes = &page.0[100..164];
    kept.commit_pages(&shard, 50, 0..50).await;
    sleep_seconds(10).await;
    lost.store.set_refused_prefix(Some("layers"));
    shard.purge_volume(purged.id).await.unwrap();
    sleep_seconds(40).await;

    let cluster = lost.replace_cluster(ShardConfig::default()).await;
    cluster.store.set_refused_prefix(None);
    assert!(cluster.store.has_layer_with(purged_bytes).await);
    assert_eq!(cluster.rebuild_shard(Default::default()).await.unwrap().volumes.len(), 1);
    sleep_seconds(40).await;
    assert!(!cluster.store.has_layer_with(purged_bytes).await);
}

#[tokio::test(start_paused = true)]
async fn a_failed_checkpoint_does_not_postpone_that_of_the_next_leader() {
    let mut cluster = TestShard::start(ShardConfig::default()).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    sleep_seconds(10).await;
    cluster.store.set_refused_prefix(Some("checkpoints"));
    model.commit_pages(&shard, 1, [0]).await;
    sleep_seconds(40).await;
    cluster.crash_node(1).await;
    cluster.store.set_refused_prefix(None);
    // An election takes 1 s, and the checkpoint of an idle shard 3 s more.
    sleep_seconds(3).await;
    assert!(cluster.replicas.values().any(|it| it.get_statistics().checkpoint_count > 0));
}

#[tokio::test(start_paused = true)]
async fn a_tier_merge_that_leaves_the_disks_nearly_full_is_discarded_and_runs_later() {
    let mut cluster = TestShard::start(ShardConfig { flush_bytes: 1, ..Default::default() }).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    // The merge after the eighth flush stores 2 MiB.
    let page_count = (256 << 10) / PAGE_BYTES as u32;
    for end in (1..=8).map(|index| index * page_count) {
        sleep_seconds(1).await;
        model.commit_pages(&shard, end, end - page_count..end).await;
    }
    while shard.get_statistics().layer_count < 8 {
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    }
    // The voters measure this space at their next fsync, which follows the merge's output.
    let disks = [1, 2, 3].map(|node_id| cluster.cluster.get_disk(node_id).clone());
    for disk in &disks {
        let used_bytes: usize = disk.get_image().values().map(Vec::len).sum();
        disk.set_capacity(Some(used_bytes as u64 * 11 / 10));
    }
    sleep_seconds(2).await;
    assert_eq!(cluster.store.list_objects("layers").await.len(), 8);
    disks.iter().for_each(|disk| disk.set_capacity(Some(1 << 30)));
    sleep_seconds(20).await;
    assert_eq!(shard.get_statistics().layer_count, 8);
    sleep_seconds(60).await;
    assert!(shard.get_statistics().layer_count < 8);
    model.verify_snapshot(&cluster.restart_all_nodes().await, 8).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_merge_that_finds_no_space_leaves_it_to_the_flush_and_runs_later() {
    let mut cluster = TestShard::start(ShardConfig { flush_bytes: 1, ..Default::default() }).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    // The merge after the eighth flush needs space for 800 pages.
    cluster.store.set_layer_capacity(Some(700 * PAGE_BYTES as u64));
    for end in (50..=600).step_by(50) {
        model.commit_pages(&shard, end, end - 50..end).await;
        sleep_seconds(1).await;
    }
    sleep_seconds(10).await;
    let statistics = shard.get_statistics();
    assert_eq!((statistics.unflushed_bytes, statistics.layer_count), (0, 12));
    cluster.store.set_layer_capacity(None);
    sleep_seconds(70).await;
    assert!(shard.get_statistics().layer_count < 8);
    model.verify_snapshot(&cluster.restart_all_nodes().await, 12).await.unwrap();
}
