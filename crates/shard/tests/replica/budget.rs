//! A shard whose node has no request budget left: every step still runs at its age.

use std::time::Duration;

use lazypage_shard::{RequestBudget, ShardConfig};

use crate::support::*;

pub fn create_empty_budget() -> Option<RequestBudget> {
    Some(RequestBudget::new(Duration::from_secs(1), 0))
}

async fn start_shard(request_budget: Option<RequestBudget>) -> TestShard {
    TestShard::start(ShardConfig { request_budget, ..create_short_retention_config() }).await
}

/// Returns the flushes, checkpoints and listings of 20 minutes with one write every 8 s.
async fn count_steps(request_budget: Option<RequestBudget>) -> [u64; 3] {
    let cluster = start_shard(request_budget).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    for _ in 0..150 {
        model.commit_pages(&shard, 1, [0]).await;
        sleep_seconds(8).await;
        assert!(cluster.store.list_objects("checkpoints").await.len() <= 23);
    }
    let statistics = shard.get_statistics();
    sleep_seconds(2 * 600 + 120).await;
    // An idle shard logs its clock every 10 minutes, and that checkpoint's sweep waits as long.
    assert!(cluster.store.list_objects("checkpoints").await.len() <= 2);
    assert_eq!(shard.get_statistics().unflushed_bytes, 0);
    [statistics.flush_count, statistics.checkpoint_count, statistics.list_count]
}

#[tokio::test(start_paused = true)]
async fn steps_follow_their_ages_and_not_each_write() {
    let [flush_count, checkpoint_count, list_count] = count_steps(create_empty_budget()).await;
    assert!((18..=20).contains(&flush_count), "{flush_count} flushes");
    assert!((39..=42).contains(&checkpoint_count), "{checkpoint_count} checkpoints");
    assert!(list_count <= 8, "{list_count} listings");
    assert!(count_steps(None).await.iter().all(|count| *count >= 140));
}

#[tokio::test(start_paused = true)]
async fn a_rebuild_recovers_a_write_that_only_a_checkpoint_holds() {
    let lost = start_shard(create_empty_budget()).await;
    let shard = lost.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    model.commit_pages(&shard, 4, 0..4).await;
    sleep_seconds(32).await;
    assert_eq!(lost.store.count_layer_bytes().await, 0);

    let cluster = lost.replace_cluster(ShardConfig::default()).await;
    model.id = cluster.rebuild_shard(Default::default()).await.unwrap().volumes[0].id;
    model.verify_snapshot(&cluster.wait_for_leader().await, 1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_purge_needs_no_budget() {
    let cluster = start_shard(create_empty_budget()).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    model.commit_pages(&shard, 4, 0..4).await;
    sleep_seconds(130).await;
    assert!(cluster.store.count_layer_bytes().await > 0);
    assert!(cluster.store.list_objects("checkpoints").await.len() > 1);

    shard.purge_volume(model.id).await.unwrap();
    sleep_seconds(10).await;
    assert_eq!(cluster.store.count_layer_bytes().await, 0);
    assert_eq!(cluster.store.list_objects("checkpoints").await.len(), 1);
}
