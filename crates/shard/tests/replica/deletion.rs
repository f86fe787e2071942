//! Deleting, undeleting and purging volumes.

use std::time::Duration;

use lazypage_core::{ErrorKind::*, TransactionId, wire::VolumeRef};
use lazypage_shard::ShardConfig;

use crate::support::*;

const DELETION: TransactionId = TransactionId([1; 16]);
const UNDELETION: TransactionId = TransactionId([2; 16]);

#[tokio::test(start_paused = true)]
async fn an_undeleted_volume_keeps_its_outcomes_leases_and_slots_across_a_rebuild() {
    let lost = TestShard::start(create_short_retention_config()).await;
    let shard = lost.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    let first_write = model.commit_pages(&shard, 20, 0..20).await;
    let (_, slot) = shard.request_lease(model.id, build_slot_request(1, 7)).await.unwrap();
    model.commit_pages(&shard, 20, 0..20).await;
    let mut heads = shard.watch_head(model.id).unwrap();
    shard.delete_volume(model.id, DELETION, "operator").await.unwrap();
    assert!(heads.changed().await.is_err() && shard.list_volumes().is_empty());
    let reference = VolumeRef { name: "volume-1".into(), id: Some(model.id) };
    assert_error(shard.resolve_volume(&reference), VolumeNotFound);
    let write = model.prepare_write(20, [0]);
    assert_error(model.propose_write(&shard, &write, None).await, VolumeNotFound);

    let cluster = lost.replace_cluster(create_short_retention_config()).await;
    let report = cluster.rebuild_shard(Default::default()).await.unwrap();
    assert_eq!((report.volumes.len(), report.deleted_volumes[0].previous_id), (0, model.id));
    model.id = report.deleted_volumes[0].id;
    let shard = cluster.wait_for_leader().await;
    sleep_seconds(60).await;
    assert_eq!(shard.list_deleted_volumes().unwrap()[0].deleted_by, "operator");
    shard.undelete_volume(model.id, UNDELETION).await.unwrap();
    let restore = shard.resolve_volume(&reference).unwrap_err().restore.unwrap();
    assert_eq!((restore.id, restore.last_lsn), (model.id, 2), "its devices continue");
    shard.collect_garbage_now(model.id).await.unwrap();
    for lsn in [1, 2] {
        model.verify_snapshot(&shard, lsn).await.unwrap();
    }
    assert_eq!(shard.find_outcome(model.id, first_write).await.unwrap().record.unwrap().lsn, 1);
    for (owner, is_same) in [(8, false), (7, true)] {
        let lease = shard.request_lease(model.id, build_slot_request(owner, owner));
        assert_eq!(lease.await.unwrap().1 == slot, is_same);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_gives_a_new_id_to_a_volume_that_was_undeleted_after_the_last_checkpoint() {
    let lost = TestShard::start(ShardConfig::default()).await;
    let shard = lost.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    shard.delete_volume(model.id, DELETION, "operator").await.unwrap();
    shard.undelete_volume(model.id, UNDELETION).await.unwrap();
    // This LSN is lost, so it must not be used again under the same id.
    model.commit_pages(&shard, 1, [0]).await;
    let cluster = lost.replace_cluster(ShardConfig::default()).await;
    let rebuilt =
        cluster.rebuild_shard(Default::default()).await.unwrap().deleted_volumes.remove(0);
    assert_eq!((rebuilt.previous_id, rebuilt.lsn), (model.id, 0));
    assert_ne!(rebuilt.id, model.id);
}

#[tokio::test(start_paused = true)]
async fn a_taken_name_refuses_an_undelete_and_late_duplicates_have_no_effect() {
    let cluster = TestShard::start(ShardConfig::default()).await;
    let shard = cluster.wait_for_leader().await;
    let (id, namesake) = (VolumeModel::create_volume(&shard, 1).await.id, VolumeModel::new(2).id);
    shard.delete_volume(id, DELETION, "operator").await.unwrap();
    shard.create_volume("volume-1", namesake, get_page_size(), false).await.unwrap();
    assert_error(shard.undelete_volume(id, UNDELETION).await, VolumeExists);
    shard.purge_volume(namesake).await.unwrap();
    shard.undelete_volume(id, UNDELETION).await.unwrap();

    shard.delete_volume(id, DELETION, "operator").await.unwrap();
    shard.get_head(id).unwrap();
    shard.delete_volume(id, TransactionId([3; 16]), "operator").await.unwrap();
    shard.undelete_volume(id, UNDELETION).await.unwrap();
    assert_error(shard.get_head(id), VolumeNotFound);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_volume_is_purged_after_its_retention() {
    let deleted_volume_retention = Duration::from_secs(100);
    let cluster =
        TestShard::start(ShardConfig { deleted_volume_retention, ..Default::default() }).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    model.commit_pages(&shard, 20, 0..20).await;
    shard.delete_volume(model.id, DELETION, "operator").await.unwrap();
    sleep_seconds(99).await;
    assert!(cluster.store.count_layer_bytes().await > 20 * PAGE_BYTES as u64);
    sleep_seconds(10).await;
    assert_eq!(cluster.store.count_layer_bytes().await, 0);
    assert_error(shard.undelete_volume(model.id, UNDELETION).await, VolumeNotFound);
}
