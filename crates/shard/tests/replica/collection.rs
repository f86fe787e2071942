//! Retention, leases, compaction and the sweep.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use futures::{FutureExt, future::try_join_all};
use lazypage_core::{ErrorKind::*, TransactionId};
use lazypage_layers::ObjectId;
use lazypage_shard::{ShardConfig, WallClock};
use object_store::ObjectStoreExt;
use tokio::{task::unconstrained, time::timeout};

use crate::support::*;

const PAGE_COUNT: u32 = 400;
const VOLUME_BYTES: u64 = PAGE_COUNT as u64 * PAGE_BYTES as u64;

#[tokio::test(start_paused = true)]
async fn an_idle_shard_flushes_truncates_its_log_and_then_does_nothing() {
    let mut cluster = TestShard::start(create_short_retention_config()).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    for _ in 0..3 {
        model.commit_pages(&shard, PAGE_COUNT, 0..PAGE_COUNT).await;
    }
    sleep_seconds(15).await;
    let statistics = shard.get_statistics();
    assert_eq!(statistics.unflushed_bytes, 0);
    assert!(statistics.log_bytes < 1000, "{statistics:?}");
    assert!(cluster.store.count_layer_bytes().await < VOLUME_BYTES * 5 / 4);
    assert_eq!(cluster.store.list_objects("checkpoints").await.len(), 1);
    sleep_seconds(120).await;
    assert_eq!(shard.get_statistics(), statistics);

    // The head of an idle volume survives any amount of collection.
    for _ in 0..5 {
        shard.collect_garbage_now(model.id).await.unwrap();
    }
    let shard = cluster.restart_all_nodes().await;
    model.verify_snapshot(&shard, 3).await.unwrap();
    assert_error(shard.open_snapshot(model.id, 2).await, SnapshotExpired);
}

#[tokio::test(start_paused = true)]
async fn a_lease_holds_its_snapshot_until_it_is_released_revoked_or_expired() {
    let config =
        ShardConfig { lease_duration: Duration::from_secs(100), ..create_short_retention_config() };
    let mut cluster = TestShard::start(config).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    // Lease 1 is duplicated, and holds LSNs 1 and 2. Leases 2 and 3 are clones at LSN 3.
    for leases in [&[(1, "a")][..], &[(1, "a")], &[(2, "b"), (3, "b")], &[(4, "c")], &[], &[]] {
        model.commit_pages(&shard, PAGE_COUNT, 0..PAGE_COUNT).await;
        for &(lease_id, device) in leases {
            shard.take_lease(model.id, device, lease_id, Vec::new()).await.unwrap();
        }
    }
    sleep_seconds(2).await;
    let shard = cluster.restart_all_nodes().await;
    let assert_retained = async |expected: &[u64]| {
        shard.collect_garbage_now(model.id).await.unwrap();
        for lsn in 0..=6 {
            let result = model.verify_snapshot(&shard, lsn).await.map_err(|error| error.kind);
            assert_eq!(
                result,
                expected.contains(&lsn).then_some(()).ok_or(SnapshotExpired),
                "{lsn}"
            );
        }
        let needed_bytes = expected.len() as u64 * VOLUME_BYTES;
        let stored_bytes = cluster.store.count_layer_bytes().await;
        assert!((needed_bytes..needed_bytes * 11 / 10).contains(&stored_bytes), "{stored_bytes}");
    };
    assert_retained(&[1, 2, 3, 4, 6]).await;
    let leases = shard.list_leases(model.id).await.unwrap();
    assert_eq!(leases.iter().map(|lease| lease.lsn).collect::<Vec<_>>(), [1, 2, 3, 3, 4]);
    assert!(leases.iter().all(|lease| lease.held_bytes == VOLUME_BYTES));

    shard.take_lease(model.id, "a", 5, vec![1, 2]).await.unwrap();
    assert_retained(&[3, 4, 6]).await;
    shard.revoke_device_leases(TransactionId([1; 16]), "c").await.unwrap();
    assert_retained(&[3, 6]).await;
    let view = shard.open_snapshot(model.id, 3).await.unwrap();
    sleep_seconds(102).await;
    assert_error(view.read_pages(&[0]).await, SnapshotExpired);
    assert_error(view.try_read_raw_page(0), SnapshotExpired);
    assert_retained(&[6]).await;

    shard.take_lease(model.id, "c", 6, vec![]).await.unwrap();
    shard.revoke_device_leases(TransactionId([1; 16]), "c").await.unwrap();
    assert_eq!(shard.list_leases(model.id).await.unwrap().len(), 1, "a duplicate has no effect");
}

#[tokio::test(start_paused = true)]
async fn released_leases_return_their_space_beside_a_large_base_without_a_request() {
    let shard = TestShard::start(create_short_retention_config()).await.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    model.commit_pages(&shard, 8000, 0..8000).await;
    for lease_id in 0..4 {
        sleep_seconds(5).await;
        model.commit_pages(&shard, 8000, 0..100).await;
        shard.take_lease(model.id, "tablet", lease_id, Vec::new()).await.unwrap();
    }
    sleep_seconds(10).await;
    let before = shard.get_statistics();
    shard.release_leases(model.id, (0..4).collect()).await.unwrap();
    sleep_seconds(10).await;
    let after = shard.get_statistics();
    assert!(before.stored_bytes - after.stored_bytes >= 300 * PAGE_BYTES as u64);
    assert!(after.compacted_bytes - before.compacted_bytes < 200 * PAGE_BYTES as u64);
    model.verify_snapshot(&shard, 5).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_worst_case_plan_frees_one_large_lease_among_many_small_ones() {
    let worst_case_interval = Duration::from_secs(100);
    let config = ShardConfig { worst_case_interval, ..create_short_retention_config() };
    let shard = TestShard::start(config).await.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    for lease_id in 0..20 {
        model.commit_pages(&shard, PAGE_COUNT, 0..if lease_id < 2 { PAGE_COUNT } else { 1 }).await;
        shard.take_lease(model.id, "tablet", lease_id, Vec::new()).await.unwrap();
    }
    sleep_seconds(2).await;
    shard.collect_garbage_now(model.id).await.unwrap();
    shard.release_leases(model.id, vec![0]).await.unwrap();
    sleep_seconds(10).await;
    assert!(shard.get_statistics().stored_bytes > 2 * VOLUME_BYTES, "the estimate is too low");
    sleep_seconds(100).await;
    assert!(shard.get_statistics().stored_bytes < VOLUME_BYTES * 5 / 4);
    model.verify_snapshot(&shard, 2).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn concurrent_collections_share_checkpoints_and_rewrite_nothing_without_garbage() {
    let cluster = TestShard::start(ShardConfig::default()).await;
    let (shard, mut volume_ids) = (cluster.wait_for_leader().await, Vec::new());
    for number in 1..=50 {
        let mut model = VolumeModel::create_volume(&shard, number).await;
        let import = model.prepare_write(20, 0..20);
        model.propose_write(&shard, &import, Some(20)).await.unwrap();
        model.apply_write(&import);
        model.commit_pages(&shard, 20, [0]).await;
        volume_ids.push(model.id);
    }
    let before = shard.get_statistics();
    try_join_all(volume_ids.iter().map(|&id| shard.collect_garbage_now(id))).await.unwrap();
    let after = shard.get_statistics();
    assert!((1..=3).contains(&(after.checkpoint_count - before.checkpoint_count)), "{after:?}");
    assert_eq!((after.unflushed_bytes, after.compacted_bytes), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn clocks_that_jump_a_year_forward_expire_no_lease() {
    const YEAR: Duration = Duration::from_secs(365 * 86_400);
    let wall_ms = Arc::new(AtomicU64::new(1));
    let wall_clock = WallClock(Arc::new({
        let wall_ms = wall_ms.clone();
        move || wall_ms.load(Ordering::Relaxed)
    }));
    let cluster =
        TestShard::start(ShardConfig { wall_clock, ..create_short_retention_config() }).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    model.commit_pages(&shard, 4, 0..4).await;
    shard.take_lease(model.id, "tablet", 1, Vec::new()).await.unwrap();
    model.commit_pages(&shard, 4, 0..4).await;

    wall_ms.fetch_add(YEAR.as_millis() as u64, Ordering::Relaxed);
    model.commit_pages(&shard, 4, 0..4).await;
    tokio::time::advance(YEAR).await;
    sleep_seconds(5).await;
    let shard = cluster.wait_for_leader().await;
    shard.collect_garbage_now(model.id).await.unwrap();
    assert_error(shard.open_snapshot(model.id, 0).await, SnapshotExpired);
    model.verify_snapshot(&shard, 1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_name_retains_a_snapshot_but_cannot_revive_one() {
    let shard = TestShard::start(create_short_retention_config()).await.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    for _ in 0..3 {
        model.commit_pages(&shard, 4, 0..4).await;
    }
    for attempt in 0..2 {
        assert_eq!(
            shard
                .create_named_snapshot(model.id, TransactionId([attempt; 16]), "audit", Some(1))
                .await
                .unwrap()
                .lsn,
            1
        );
    }
    assert_error(
        shard.create_named_snapshot(model.id, TransactionId([2; 16]), "audit", None).await,
        InvalidArgument,
    );
    sleep_seconds(2).await;
    shard.collect_garbage_now(model.id).await.unwrap();
    model.verify_snapshot(&shard, 1).await.unwrap();
    assert_error(
        shard.create_named_snapshot(model.id, TransactionId([3; 16]), "late", Some(2)).await,
        SnapshotExpired,
    );
    let mut snapshots = shard.list_named_snapshots(model.id).unwrap().into_iter();
    let audit = snapshots.find(|snapshot| snapshot.name == "audit").unwrap();
    shard.delete_named_snapshot(model.id, audit.clone()).await.unwrap();
    assert_error(shard.open_snapshot(model.id, 1).await, SnapshotExpired);
    assert_error(shard.delete_named_snapshot(model.id, audit).await, SnapshotNotFound);
}

#[tokio::test(start_paused = true)]
async fn truncated_and_regrown_pages_are_zero_and_in_summaries() {
    let shard = TestShard::start(create_short_retention_config()).await.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    model.commit_pages(&shard, 10, 0..10).await;
    shard.collect_garbage_now(model.id).await.unwrap();
    model.commit_pages(&shard, 3, []).await;
    model.commit_pages(&shard, 12, [11]).await;
    for _ in 0..2 {
        let view = shard.open_head(model.id).unwrap();
        let page = view.read_pages(&[5]).await.unwrap().remove(0);
        assert_eq!((page.version, page.page.0.len()), (2, 0));
        assert_eq!(view.summarize_changes(1).await.unwrap(), (3..10).chain([11]).collect());
        model.verify_view(&view).await.unwrap();
        sleep_seconds(2).await;
        shard.collect_garbage_now(model.id).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn deleted_volumes_and_orphans_are_swept_without_a_request() {
    let mut cluster = TestShard::start(ShardConfig::default()).await;
    let shard = cluster.wait_for_leader().await;
    let mut deleted = VolumeModel::create_volume(&shard, 1).await;
    let mut kept = VolumeModel::create_volume(&shard, 2).await;
    deleted.commit_pages(&shard, PAGE_COUNT, 0..PAGE_COUNT).await;
    kept.commit_pages(&shard, 4, 0..4).await;
    sleep_seconds(10).await;
    let objects = cluster.store.list_objects("layers").await;
    assert_eq!(objects.len(), 1, "both volumes share one flush object");

    // The upload of a leader that crashed before logging it.
    let orphan = ObjectId { sequence: 1000, ..ObjectId::from_path(&objects[0].location).unwrap() };
    cluster.store.objects.put(&orphan.to_path(), vec![0; 50_000].into()).await.unwrap();
    let shard = cluster.restart_all_nodes().await;
    shard.purge_volume(deleted.id).await.unwrap();
    sleep_seconds(15).await;
    assert!(cluster.store.count_layer_bytes().await < 4096);
    kept.verify_snapshot(&shard, 1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_missing_object_fails_reads_on_every_replica() {
    let mut cluster = TestShard::start(ShardConfig::default()).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    model.commit_pages(&shard, 4, 0..4).await;
    shard.collect_garbage_now(model.id).await.unwrap();
    for object in cluster.store.list_objects("layers").await {
        cluster.store.objects.delete(&object.location).await.unwrap();
    }
    let shard = cluster.restart_all_nodes().await;
    assert_error(model.verify_snapshot(&shard, 1).await, Corrupt);
    assert_eq!(shard.open_head(model.id).unwrap().try_read_raw_page(0).unwrap(), None);
    let follower = &cluster.replicas[&cluster.get_follower_id()];
    assert_error(model.verify_snapshot(follower, 1).await, Unavailable);

    // Compaction reports the lost layer once, and goes on merging the layers after it.
    let error_count = shard.get_statistics().background_error_count;
    model.uses_deltas = false;
    for _ in 0..30 {
        model.commit_pages(&shard, 4, [0]).await;
        sleep_seconds(4).await;
    }
    let statistics = shard.get_statistics();
    assert_eq!(statistics.background_error_count, error_count + 1);
    assert!(statistics.layer_count < 20, "{statistics:?}");

    // A delta whose base is lost stays in the tail, and other volumes are still flushed.
    model.uses_deltas = true;
    model.commit_pages(&shard, 4, 1..4).await;
    let unflushed_bytes = shard.get_statistics().unflushed_bytes;
    VolumeModel::create_volume(&shard, 2).await.commit_pages(&shard, 4, 0..4).await;
    sleep_seconds(60).await;
    assert_eq!(shard.get_statistics().unflushed_bytes, unflushed_bytes);
    assert_error(model.verify_snapshot(&shard, model.get_lsn()).await, Corrupt);
}

#[tokio::test(start_paused = true)]
async fn a_lagging_follower_catches_up_when_its_objects_are_gone() {
    let config = ShardConfig {
        catch_up_timeout: Duration::from_secs(10),
        ..create_short_retention_config()
    };
    let cluster = TestShard::start(config).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    model.commit_pages(&shard, 4, 0..4).await;
    shard.take_lease(model.id, "tablet", 1, Vec::new()).await.unwrap();
    sleep_seconds(10).await;
    let follower = &cluster.replicas[&cluster.get_follower_id()];
    cluster.cluster.isolate_node(cluster.get_follower_id());
    let old_object = cluster.store.list_objects("layers").await.remove(0).location;
    for _ in 0..2 {
        model.commit_pages(&shard, 4, [0]).await;
    }
    sleep_seconds(2).await;
    shard.collect_garbage_now(model.id).await.unwrap();
    assert!(cluster.store.objects.head(&old_object).await.is_err());

    let heal_later = async {
        sleep_seconds(1).await;
        cluster.cluster.heal_network();
    };
    tokio::join!(model.verify_snapshot(follower, 1), heal_later).0.unwrap();
}

/// The new leader has the newest checkpoint's entry but cannot commit it without the follower, and
/// the checkpoint before it is already deleted.
#[tokio::test(start_paused = true)]
async fn a_new_leader_sends_a_lagging_follower_a_checkpoint_that_still_exists() {
    let cluster = TestShard::start(ShardConfig::default()).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    sleep_seconds(1).await;
    cluster.cluster.isolate_node(2);
    model.commit_pages(&shard, 4, 0..4).await;
    sleep_seconds(10).await;
    model.commit_pages(&shard, 4, [0]).await;
    shard.collect_garbage_now(model.id).await.unwrap();
    cluster.cluster.heal_network();
    cluster.cluster.isolate_node(1);
    sleep_seconds(5).await;
    model.verify_snapshot(&cluster.wait_for_any_leader().await, 2).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_follower_has_the_hot_pages_of_the_leader_in_memory() {
    let cluster = TestShard::start(ShardConfig::default()).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    // The two pages are in different cache blocks.
    let (hot_index, cold_index) = (0, 3000);
    model.commit_pages(&shard, 4000, 0..4000).await;
    sleep_seconds(10).await;
    let follower = cluster.replicas[&cluster.get_follower_id()].open_head(model.id).unwrap();
    assert_eq!(follower.try_read_raw_page(hot_index).unwrap(), None);

    let head = shard.open_head(model.id).unwrap();
    head.read_raw_pages(&[cold_index]).await.unwrap();
    let expected = head.read_raw_pages(&[hot_index; 100]).await.unwrap().pop();
    let checkpoint_count = shard.get_statistics().checkpoint_count;
    sleep_seconds(40).await;
    assert_eq!(follower.try_read_raw_page(hot_index).unwrap(), expected);
    assert_eq!(follower.try_read_raw_page(cold_index).unwrap(), None);
    assert_eq!(shard.get_statistics().checkpoint_count, checkpoint_count);
}

#[tokio::test(start_paused = true)]
async fn the_commit_log_has_no_gap_when_only_some_layers_have_dropped_expired_records() {
    let retention = Duration::from_secs(100);
    let config = ShardConfig {
        lease_duration: retention,
        min_outcome_retention: retention,
        ..create_short_retention_config()
    };
    let cluster = TestShard::start(config).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    // The first layer is too large to be merged with the later ones, so it keeps its record.
    model.commit_pages(&shard, 4000, 0..4000).await;
    for _ in 0..40 {
        sleep_seconds(20).await;
        model.commit_pages(&shard, 4000, [0]).await;
        let commits = shard.list_commits(model.id, None, 1000).await.unwrap();
        let lsns: Vec<_> = commits.iter().map(|commit| commit.lsn).collect();
        assert!(lsns.iter().copied().eq((1..=model.get_lsn()).rev().take(lsns.len())), "{lsns:?}");
        assert!(lsns.len() >= 5.min(model.get_lsn() as usize), "{lsns:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_requested_collection_rewrites_a_base_only_if_enough_distinct_pages_are_overwritten() {
    const BASE_BYTES: u64 = 6 << 20;
    let page_count = (BASE_BYTES / PAGE_BYTES as u64) as u32;
    let changed_count = page_count * 3 / 100;
    let mut config = create_short_retention_config();
    // Disables garbage merges in the background.
    config.compaction.min_garbage_bytes = u64::MAX;
    let cluster = TestShard::start(config).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    model.commit_pages(&shard, page_count, 0..page_count).await;
    for (stride, is_rewrite_expected) in [(0, false), (changed_count, true)] {
        for start in (0..3).map(|round| round * stride) {
            sleep_seconds(15).await;
            model.commit_pages(&shard, page_count, start..start + changed_count).await;
        }
        sleep_seconds(15).await;
        let previous_bytes = shard.get_statistics().compacted_bytes;
        shard.collect_garbage_now(model.id).await.unwrap();
        let written_bytes = shard.get_statistics().compacted_bytes - previous_bytes;
        assert!(written_bytes > 0);
        assert_eq!(written_bytes > BASE_BYTES / 2, is_rewrite_expected, "{written_bytes} bytes");
        model.verify_snapshot(&shard, model.get_lsn()).await.unwrap();
    }
}

/// The cancelled call has proposed its compaction, which is applied after the other call has planned.
#[tokio::test(start_paused = true)]
async fn a_collection_that_overlaps_a_cancelled_one_can_be_repeated() {
    let config = ShardConfig {
        idle_delay: Duration::from_millis(20),
        compaction_pause_file: Some(std::env::temp_dir()),
        ..create_short_retention_config()
    };
    let cluster = TestShard::start(config).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    for _ in 0..2 {
        model.commit_pages(&shard, 8, 0..8).await;
    }
    sleep_seconds(2).await;
    let [mut first, mut second] = [(); 2].map(|()| Box::pin(shard.collect_garbage_now(model.id)));
    let stored_bytes = cluster.store.count_layer_bytes().await;
    while cluster.store.count_layer_bytes().await <= stored_bytes {
        assert!(futures::poll!(&mut first).is_pending());
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let step = Duration::from_millis(20);
    timeout(step, &mut second).await.unwrap_err();
    tokio::time::sleep(step).await;
    // No other task runs during these polls, so neither proposal is applied.
    (0..100).for_each(|_| assert!(unconstrained(&mut first).now_or_never().is_none()));
    drop(first);
    (0..100).for_each(|_| assert!(unconstrained(&mut second).now_or_never().is_none()));
    let error = second.await.unwrap_err();
    assert!(error.kind == Unavailable && error.message.contains("compaction inputs"), "{error}");
    shard.collect_garbage_now(model.id).await.unwrap();
    model.verify_snapshot(&shard, 2).await.unwrap();
}
