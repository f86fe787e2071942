//! Rebuilding a shard from object storage alone.

use lazypage_core::{
    ErrorKind::*,
    TransactionId,
    wire::{RebuildOptions, VolumeRef},
};
use lazypage_shard::ShardConfig;
use object_store::ObjectStoreExt;

use crate::support::*;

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
    let mistaken = lost.replace_cluster(create_short_retention_config()).await;
    sleep_seconds(30).await;
    let mut cluster = mistaken.replace_cluster(create_short_retention_config()).await;
    let shard = cluster.wait_for_leader().await;
    cluster.take_over_storage(false).await.unwrap();
    sleep_seconds(3).await;
    let mut unrelated = VolumeModel::create_volume(&shard, 2).await;
    unrelated.commit_pages(&shard, 1, [0]).await;
    shard.collect_garbage_now(unrelated.id).await.unwrap();

    let report = cluster.rebuild_shard(Default::default()).await.unwrap();
    let [rebuilt] = &report.volumes[..] else { panic!("{report:?}") };
    assert_eq!((rebuilt.previous_id, rebuilt.lsn, report.dropped_lease_count), (model.id, 2, 1));
    let old_reference = VolumeRef { name: "volume-1".into(), id: Some(model.id) };
    assert_error(shard.resolve_volume(&old_reference), VolumeRecreated);
    assert_eq!(cluster.rebuild_shard(Default::default()).await.unwrap(), report);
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
        lost.replace_cluster(ShardConfig { shard_count: 2, ..Default::default() }).await;
    assert_error(resharded.rebuild_shard(Default::default()).await, InvalidArgument);

    let cluster = resharded.replace_cluster(ShardConfig::default()).await;
    let shard = cluster.wait_for_leader().await;
    cluster.take_over_storage(false).await.unwrap();
    sleep_seconds(3).await;
    let namesake = VolumeModel::new(2).id;
    shard.create_volume("volume-1", namesake, get_page_size(), false).await.unwrap();
    let report = cluster.rebuild_shard(Default::default()).await.unwrap();
    assert!(report.volumes.is_empty() && report.failures[0].reason.contains("already exists"));
    shard.collect_garbage_now(namesake).await.unwrap();
    shard.purge_volume(namesake).await.unwrap();
    model.id = cluster.rebuild_shard(Default::default()).await.unwrap().volumes[0].id;
    model.verify_snapshot(&shard, 1).await.unwrap();
}

/// Returns a new cluster on the storage of a lost one, whose volumes 1 and 2 have an object each.
async fn lose_cluster_with_two_volumes() -> (TestShard, Vec<VolumeModel>) {
    let lost = TestShard::start(ShardConfig::default()).await;
    let shard = lost.wait_for_leader().await;
    let mut models = Vec::new();
    for number in [1, 2] {
        let mut model = VolumeModel::create_volume(&shard, number).await;
        model.commit_pages(&shard, 40, 0..40).await;
        sleep_seconds(10).await;
        models.push(model);
    }
    (lost.replace_cluster(ShardConfig::default()).await, models)
}

#[tokio::test(start_paused = true)]
async fn a_damaged_volume_is_named_and_recovered_once_its_object_is_restored() {
    type Damage = fn(&[u8]) -> Option<Vec<u8>>;
    let damages: [Damage; 3] = [
        |_| None,
        |content| Some(content[..content.len() - 1].to_vec()),
        |content| Some([&content[..9000], &[!content[9000]], &content[9001..]].concat()),
    ];
    for damage_object in damages {
        let (cluster, mut models) = lose_cluster_with_two_volumes().await;
        let (shard, objects) = (cluster.wait_for_leader().await, &cluster.store.objects);
        let path = cluster.store.list_objects("layers").await.remove(0).location;
        let content = objects.get(&path).await.unwrap().bytes().await.unwrap();
        match damage_object(&content) {
            Some(damaged) => drop(objects.put(&path, damaged.into()).await.unwrap()),
            None => objects.delete(&path).await.unwrap(),
        }
        for is_dry_run in [true, false] {
            let options = RebuildOptions { is_dry_run, ..Default::default() };
            let report = cluster.rebuild_shard(options).await.unwrap();
            let ([failure], [rebuilt]) = (&report.failures[..], &report.volumes[..]) else {
                panic!("{report:?}")
            };
            assert_eq!((failure.volume.as_deref(), &*rebuilt.name), (Some("volume-1"), "volume-2"));
            assert_eq!(shard.list_volumes().len(), usize::from(!is_dry_run));
        }
        sleep_seconds(60).await;
        objects.put(&path, content.into()).await.unwrap();
        let report = cluster.rebuild_shard(Default::default()).await.unwrap();
        assert_eq!((report.failures.len(), report.volumes.len()), (0, 2));
        for (model, rebuilt) in models.iter_mut().zip(report.volumes) {
            model.id = rebuilt.id;
            model.verify_snapshot(&shard, 1).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_volume_is_adopted_only_on_request_and_its_reads_fail() {
    let (cluster, mut models) = lose_cluster_with_two_volumes().await;
    let path = cluster.store.list_objects("layers").await.remove(0).location;
    cluster.store.objects.delete(&path).await.unwrap();
    let options = RebuildOptions { allow_damaged: true, ..Default::default() };
    let report = cluster.rebuild_shard(options).await.unwrap();
    assert!(report.failures[0].is_adopted);
    models[0].id = report.volumes[0].id;
    assert_error(models[0].verify_snapshot(&cluster.wait_for_leader().await, 1).await, Corrupt);
}

#[tokio::test(start_paused = true)]
async fn a_missing_or_corrupt_checkpoint_is_a_failure_and_its_layers_are_kept() {
    for is_missing in [true, false] {
        let (cluster, _) = lose_cluster_with_two_volumes().await;
        let path = cluster.store.list_objects("checkpoints").await.remove(0).location;
        cluster.store.objects.put(&path, vec![2; 100].into()).await.unwrap();
        if is_missing {
            cluster.store.objects.delete(&path).await.unwrap();
        }
        let report = cluster.rebuild_shard(Default::default()).await.unwrap();
        assert_eq!((report.failures.len(), &report.failures[0].volume), (1, &None));
        sleep_seconds(60).await;
        assert_eq!(cluster.store.list_objects("layers").await.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebuilt_shard_that_had_no_checkpoint_lists_its_volumes_in_a_storage_outage() {
    let store = lazypage_shard::testing::FaultyStore::new(0);
    store.set_refused_prefix(Some("checkpoints"));
    let lost = TestShard::start_on_store(ShardConfig::default(), store, 0).await;
    sleep_seconds(10).await;
    let cluster = lost.replace_cluster(ShardConfig::default()).await;
    cluster.store.set_refused_prefix(None);
    let report = cluster.rebuild_shard(RebuildOptions::default()).await.unwrap();
    assert!(report.failures.is_empty());
    cluster.store.set_faults(1.0, std::time::Duration::ZERO);
    cluster.wait_for_leader().await.check_rebuild_complete().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_import_to_a_name_that_was_purged_before_a_rebuild_is_a_restore() {
    let mut cluster = TestShard::start(ShardConfig::default()).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    model.commit_pages(&shard, 1, [0]).await;
    shard.purge_volume(model.id).await.unwrap();
    for _ in 0..2 {
        sleep_seconds(30).await;
        cluster = cluster.replace_cluster(ShardConfig::default()).await;
        cluster.rebuild_shard(Default::default()).await.unwrap();
    }
    let shard = cluster.wait_for_leader().await;
    for (number, name, expected) in [(2, "volume-1", true), (3, "unused", false)] {
        let id = VolumeModel::new(number).id;
        shard.create_volume(name, id, get_page_size(), true).await.unwrap();
        assert_eq!(shard.get_content_origin(id).unwrap().is_restored, expected, "{name}");
    }
}
