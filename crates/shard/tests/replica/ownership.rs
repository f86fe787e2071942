//! Two clusters on one object storage.

use std::{sync::Arc, time::Duration};

use lazypage_core::{ErrorKind::*, wire::RebuildOptions};
use lazypage_shard::{Ownership, ShardConfig};
use object_store::ObjectStoreExt;

use crate::support::*;

/// Returns a running cluster with one volume, and a new cluster on its storage.
async fn start_owner_and_newcomer() -> (TestShard, VolumeModel, TestShard) {
    let owner = TestShard::start(create_short_retention_config()).await;
    let shard = owner.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    model.commit_pages(&shard, 50, 0..50).await;
    sleep_seconds(10).await;
    let newcomer = TestShard::start_on_store(ShardConfig::default(), owner.store.clone(), 1).await;
    (owner, model, newcomer)
}

#[tokio::test(start_paused = true)]
async fn exactly_one_of_two_simultaneous_clusters_gets_the_storage() {
    for seed in 0..20 {
        let store = FaultyStore::new(seed);
        store.set_faults(0.1, Duration::from_millis(200));
        let start_cluster =
            |seed| TestShard::start_on_store(ShardConfig::default(), store.clone(), seed);
        let clusters = tokio::join!(start_cluster(seed), start_cluster(seed + 100));
        sleep_seconds(30).await;
        let mut results = Vec::new();
        for cluster in [clusters.0, clusters.1] {
            let (shard, id) = (cluster.wait_for_leader().await, VolumeModel::new(1).id);
            let result = shard.create_volume("jobs", id, get_page_size(), false).await;
            results.push(result.err().map(|error| error.kind));
        }
        results.sort_by_key(Option::is_some);
        assert_eq!(results, [None, Some(InvalidArgument)], "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_drill_on_the_storage_of_a_running_cluster_changes_nothing() {
    let (mut owner, mut model, newcomer) = start_owner_and_newcomer().await;
    let claims = owner.store.list_objects("owners/claims").await;
    assert_error(newcomer.rebuild_shard(Default::default()).await, InvalidArgument);
    let dry_run = RebuildOptions { is_dry_run: true, ..Default::default() };
    assert_eq!(newcomer.rebuild_shard(dry_run).await.unwrap().volumes[0].lsn, 1);
    let rebuild = newcomer.replicas[&1].rebuild_from_object_storage(Default::default());
    assert_error(rebuild.await, InvalidArgument);
    sleep_seconds(60).await;

    let shard = owner.restart_all_nodes().await;
    model.commit_pages(&shard, 50, [0]).await;
    model.verify_snapshot(&shard, 2).await.unwrap();
    let count_objects = async |prefix| owner.store.list_objects(prefix).await.len();
    let marker_count = count_objects("owners/starts").await + claims.len();
    assert_eq!(count_objects("owners").await - marker_count, 1);
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_has_not_noticed_a_takeover_deletes_nothing_and_then_stops() {
    let (owner, mut model, newcomer) = start_owner_and_newcomer().await;
    owner.ownerships.values().for_each(|(_, monitor)| monitor.abort());
    let mut adopted = model.clone();
    let old_shard = owner.wait_for_leader().await;
    newcomer.take_over_storage(true).await.unwrap();
    adopted.id = newcomer.rebuild_shard(Default::default()).await.unwrap().volumes[0].id;

    // The adopted layer becomes garbage in the old cluster.
    model.commit_pages(&old_shard, 50, 0..50).await;
    sleep_seconds(2).await;
    assert!(old_shard.collect_garbage_now(model.id).await.is_err());
    sleep_seconds(10).await;
    let write = model.prepare_write(50, [0]);
    assert_error(model.propose_write(&old_shard, &write, None).await, Unavailable);
    assert_error(old_shard.read_barrier().await, Unavailable);
    assert!(old_shard.list_storage_faults()[0].blocks_readiness);
    assert_error(old_shard.check_takeover().await, InvalidArgument);
    adopted.verify_snapshot(&newcomer.replicas[&3], 1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn storage_without_an_owner_record_is_adopted_only_by_its_own_cluster() {
    let mut owner = TestShard::start(ShardConfig::default()).await;
    let shard = owner.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    model.commit_pages(&shard, 4, 0..4).await;
    sleep_seconds(10).await;
    owner.crash_all_nodes().await;
    owner.store.objects.delete(&"owners/00000000".into()).await.unwrap();

    let newcomer = TestShard::start_on_store(ShardConfig::default(), owner.store.clone(), 1).await;
    let new_shard = newcomer.wait_for_leader().await;
    assert_error(
        new_shard.create_volume("jobs", model.id, get_page_size(), false).await,
        InvalidArgument,
    );
    let shard = owner.restart_all_nodes().await;
    sleep_seconds(10).await;
    assert_error(newcomer.take_over_storage(false).await, InvalidArgument);
    model.commit_pages(&shard, 4, [0]).await;
    shard.collect_garbage_now(model.id).await.unwrap();
    model.verify_snapshot(&shard, 2).await.unwrap();
}

/// Starts one node of a copy of `owner`'s disks, without shards.
fn start_copied_node(owner: &TestShard) -> Ownership {
    let copy = Ownership::new(Arc::new(owner.store.clone()), owner.config.shard_count);
    let (monitored, metadata) = (copy.clone(), owner.metadata.create_copy());
    tokio::spawn(async move { monitored.run_monitor(metadata).await });
    copy
}

#[tokio::test(start_paused = true)]
async fn a_copy_is_refused_while_restarted_nodes_are_accepted_and_markers_expire() {
    let (mut owner, mut model, _) = start_owner_and_newcomer().await;
    for node_id in [1, 2, 3, 1] {
        assert_error(start_copied_node(&owner).acquire_revocations().await, Unavailable);
        owner.restart_node(node_id).await;
        sleep_seconds(10).await;
        let shard = owner.wait_for_any_leader().await;
        model.commit_pages(&shard, 50, [0]).await;
        shard.collect_garbage_now(model.id).await.unwrap();
    }
    sleep_seconds(70).await;
    assert_eq!(owner.store.list_objects("owners/starts").await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_cluster_that_did_not_answer_a_copy_deletes_nothing_afterwards() {
    let (owner, mut model, _) = start_owner_and_newcomer().await;
    owner.ownerships.values().for_each(|(_, monitor)| monitor.abort());
    start_copied_node(&owner).acquire_revocations().await.unwrap();

    let (shard, layers) = (owner.wait_for_leader().await, owner.store.list_objects("layers").await);
    model.commit_pages(&shard, 50, 0..50).await;
    sleep_seconds(2).await;
    assert_error(shard.collect_garbage_now(model.id).await, Unavailable);
    assert_error(shard.read_barrier().await, Unavailable);
    let remaining_layers = owner.store.list_objects("layers").await;
    assert!(layers.iter().all(|layer| remaining_layers.contains(layer)));
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_storage_lacks_the_claim_is_fenced_and_stores_nothing() {
    let (owner, ..) = start_owner_and_newcomer().await;
    let other_store = FaultyStore::new(0);
    let node = Ownership::new(Arc::new(other_store.clone()), owner.config.shard_count);
    let (monitored, metadata) = (node.clone(), owner.metadata.clone());
    tokio::spawn(async move { monitored.run_monitor(metadata).await });
    sleep_seconds(10).await;
    assert_error(node.check_fence(), Unavailable);
    assert_eq!(other_store.list_objects("owners").await.len(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_restart_of_all_nodes_retains_existing_objects_until_the_deferral_ends() {
    for is_activated in [true, false] {
        let (mut owner, mut model, _) = start_owner_and_newcomer().await;
        let store = owner.store.clone();
        let list_objects = async || {
            [store.list_objects("layers").await, store.list_objects("checkpoints").await].concat()
        };
        let old_objects = list_objects().await;
        let shard = owner.restart_without_activation().await;
        let mut object_counts = Vec::new();
        for _ in 0..4 {
            model.commit_pages(&shard, 50, 0..50).await;
            sleep_seconds(2).await;
            shard.collect_garbage_now(model.id).await.unwrap();
            object_counts.push(list_objects().await.len());
        }
        assert_eq!(object_counts[1], object_counts[3], "later garbage is deleted");
        // Six days, as `DEFERRAL_SPEEDUP` counts them.
        sleep_seconds(360).await;
        let objects = list_objects().await;
        assert!(old_objects.iter().all(|object| objects.contains(object)));

        match is_activated {
            true => owner.ownerships[&2].0.end_deferral().await.unwrap(),
            false => sleep_seconds(60).await,
        }
        sleep_seconds(5).await;
        assert!(list_objects().await.iter().all(|object| !old_objects.contains(object)));
        model.verify_snapshot(&shard, 5).await.unwrap();
    }
}
