//! Copies in zones, and the loss of a zone.

use std::collections::BTreeSet;
use std::time::Duration;

use lazypage_store::StoreState;
use object_store::{Error, ObjectStoreExt};

use crate::support::*;

const DEAD_TIMEOUT: Duration = Duration::from_secs(1);
const ZONES: [Option<&str>; 6] = [Some("a"), Some("a"), Some("a"), Some("b"), Some("b"), Some("c")];

/// Returns the count of files in each zone, and that of distinct objects.
fn count_zone_files(cluster: &TestCluster) -> [(usize, usize); 3] {
    [0..3, 3..5, 5..6].map(|indexes| {
        let files = Vec::from_iter(cluster.stores[indexes].iter().flat_map(TestStore::list_files));
        (files.len(), BTreeSet::from_iter(files.iter().map(|path| path.file_name())).len())
    })
}

async fn wait_for_one_copy_per_zone(cluster: &TestCluster, object_count: usize) {
    wait_until(async || {
        let reports = cluster.client.list_stores().await.unwrap();
        reports.iter().all(|report| report.is_zone_verified)
            && count_zone_files(cluster) == [(object_count, object_count); 3]
    })
    .await;
}

async fn stop_stores(stores: &mut [TestStore]) {
    for store in stores {
        store.stop().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_operation_works_without_the_largest_zone() {
    let mut cluster = TestCluster::start_in_zones(&ZONES, DEAD_TIMEOUT).await;
    let client = cluster.client.clone();
    wait_for_one_copy_per_zone(&cluster, 0).await;
    put_objects(&client, 0..100).await;
    tokio::join!(stop_stores(&mut cluster.stores[..3]), put_objects(&client, 100..200));
    verify_objects(&client, 0..200).await;
    wait_until(async || list_paths(&client, "data").await.is_ok()).await;
    assert_eq!(list_paths(&client, "data").await.unwrap().len(), 200);
    wait_until(async || count_zone_files(&cluster)[1..] == [(200, 200); 2]).await;
    client.delete(&build_path(199)).await.unwrap();
    wait_until(async || matches!(client.get(&build_path(199)).await, Err(Error::NotFound { .. })))
        .await;

    for store in &mut cluster.stores[..3] {
        std::fs::remove_dir_all(&store.config.data_dir).unwrap();
        store.start().await;
    }
    wait_for_one_copy_per_zone(&cluster, 199).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn put_is_not_acknowledged_by_one_zone() {
    let mut cluster = TestCluster::start_in_zones(&ZONES, DEAD_TIMEOUT).await;
    stop_stores(&mut cluster.stores[3..]).await;
    let error = cluster.client.put(&build_path(0), "content".into()).await.unwrap_err();
    assert!(error.to_string().contains("1 of 2 copies"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn drain_moves_copies_within_their_zone_and_keeps_three_zones() {
    let cluster = TestCluster::start_in_zones(&ZONES, Duration::from_secs(3600)).await;
    let client = &cluster.client;
    put_objects(client, 0..100).await;
    wait_for_one_copy_per_zone(&cluster, 100).await;
    client.set_store_state("store3", StoreState::Draining).await.unwrap();
    wait_until(async || client.check_drain("store3").await.unwrap().is_none()).await;
    assert_eq!(cluster.stores[4].list_files().len(), 100);
    for name in ["store4", "store5"] {
        let error = client.set_store_state(name, StoreState::Draining).await.unwrap_err();
        assert!(error.message.contains("fewer than 3 zones"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn listing_omits_a_new_zone_only_after_its_objects_have_moved() {
    let mut cluster = TestCluster::start_with_dead_timeout(6, DEAD_TIMEOUT).await;
    let client = cluster.client.clone();
    put_objects(&client, 0..200).await;
    cluster.wait_for_three_copies(200).await;
    // Zone "a" announces itself to the client, but can send its objects to no other zone.
    stop_stores(&mut cluster.stores).await;
    for (store, zone) in cluster.stores.iter_mut().zip(ZONES) {
        store.config.zone = zone.map(str::to_owned);
    }
    for store in &mut cluster.stores[..3] {
        store.start().await;
    }
    wait_until(async || {
        let reports = client.list_stores().await.unwrap_or_default();
        reports.iter().filter(|report| report.zone.is_some()).count() == 3
    })
    .await;
    stop_stores(&mut cluster.stores[..3]).await;
    for store in &mut cluster.stores[3..] {
        store.start().await;
    }
    tokio::time::sleep(DEAD_TIMEOUT * 3).await;
    list_paths(&client, "data").await.unwrap_err();

    for store in &mut cluster.stores[..3] {
        store.start().await;
    }
    wait_until(async || list_paths(&client, "data").await.is_ok()).await;
    let read_objects = async {
        loop {
            assert_eq!(list_paths(&client, "data").await.unwrap().len(), 200);
            verify_objects(&client, 0..200).await;
        }
    };
    tokio::select! {
        () = read_objects => {}
        () = wait_for_one_copy_per_zone(&cluster, 200) => {}
    }
    stop_stores(&mut cluster.stores[..3]).await;
    wait_until(async || list_paths(&client, "data").await.is_ok()).await;
    assert_eq!(list_paths(&client, "data").await.unwrap().len(), 200);
}
