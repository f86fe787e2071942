//! Rebuilding a shard from object storage alone.

use lazypage_core::{ErrorKind::*, TransactionId, wire::VolumeRef};
use lazypage_shard::ShardConfig;

use crate::support::*;

/// Loses every node, and bootstraps a new cluster on the same object storage.
async fn replace_cluster(mut lost: TestShard, config: ShardConfig) -> TestShard {
    lost.crash_all_nodes().await;
    TestShard::start_on_store(config, lost.store, 0).await
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_recovers_the_last_checkpoint_under_new_ids() {
    let lost = TestShard::start(create_short_retention_config()).await;
    let shard = lost.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    let first_write = model.commit_pages(&shard, 100, 0..100).await;
    shard.create_named_snapshot(model.id, TransactionId([1; 16]), "audit", None).await.unwrap();
    model.commit_pages(&shard, 100, 0..50).await;
    shard.take_lease(model.id, "tablet", 1, Vec::new()).await.unwrap();
    sleep_seconds(10).await;
    model.clone().commit_pages(&shard, 100, [0]).await;

    // A cluster that is started by mistake collects nothing, and hides nothing from the next one.
    let mistaken = replace_cluster(lost, create_short_retention_config()).await;
    sleep_seconds(30).await;
    let mut cluster = replace_cluster(mistaken, create_short_retention_config()).await;
    let shard = cluster.wait_for_leader().await;
    let mut unrelated = VolumeModel::create_volume(&shard, 2).await;
    unrelated.commit_pages(&shard, 1, [0]).await;
    shard.collect_garbage_now(unrelated.id).await.unwrap();

    let report = shard.rebuild_from_object_storage().await.unwrap();
    let [rebuilt] = &report.volumes[..] else { panic!("{report:?}") };
    assert_eq!((rebuilt.previous_id, rebuilt.lsn, report.dropped_lease_count), (model.id, 2, 1));
    let old_reference = VolumeRef { name: "volume-1".into(), id: Some(model.id) };
    assert_error(shard.resolve_volume(&old_reference), VolumeRecreated);
    assert_eq!(shard.rebuild_from_object_storage().await.unwrap(), report);
    assert_eq!(shard.list_volumes().len(), 2, "the rebuilt and the unrelated volume");

    model.id = rebuilt.id;
    let shard = cluster.restart_all_nodes().await;
    model.verify_snapshot(&shard, 2).await.unwrap();
    model.commit_pages(&shard, 100, 0..50).await;
    sleep_seconds(2).await;
    shard.collect_garbage_now(model.id).await.unwrap();
    for lsn in [1, 3] {
        model.verify_snapshot(&shard, lsn).await.unwrap();
    }
    assert_eq!(shard.find_outcome(model.id, first_write).await.unwrap().record.unwrap().lsn, 1);
    assert_eq!(cluster.store.list_objects("checkpoints").await.len(), 1);
    assert!(cluster.store.count_layer_bytes().await < 170 * PAGE_BYTES as u64);
}

#[tokio::test(start_paused = true)]
async fn a_refused_rebuild_deletes_nothing_and_can_be_repeated() {
    let lost = TestShard::start(ShardConfig::default()).await;
    let shard = lost.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    model.commit_pages(&shard, 4, 0..4).await;
    sleep_seconds(10).await;

    let resharded =
        replace_cluster(lost, ShardConfig { shard_count: 2, ..Default::default() }).await;
    let shard = resharded.wait_for_leader().await;
    assert_error(shard.rebuild_from_object_storage().await, InvalidArgument);

    let cluster = replace_cluster(resharded, ShardConfig::default()).await;
    let shard = cluster.wait_for_leader().await;
    let namesake = VolumeModel::new(2).id;
    shard.create_volume("volume-1", namesake, get_page_size(), false).await.unwrap();
    assert_error(shard.rebuild_from_object_storage().await, VolumeExists);
    shard.collect_garbage_now(namesake).await.unwrap();
    shard.delete_volume(namesake).await.unwrap();
    model.id = shard.rebuild_from_object_storage().await.unwrap().volumes[0].id;
    model.verify_snapshot(&shard, 1).await.unwrap();
}
