//! Changes of membership under load.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use lazypage_store::{StoreClient, StoreState};
use object_store::{Error, ObjectStoreExt};

use crate::support::*;

/// Waits for the drain of the store `name`, and removes it.
async fn remove_drained_store(client: &StoreClient, name: &str) {
    wait_until(async || {
        let result = client.set_store_state(name, StoreState::Removed).await;
        result
            .inspect_err(|error| assert!(error.message.contains("is not drained"), "{error}"))
            .is_ok()
    })
    .await;
}

/// Writes and reads objects until `operation` completes. Returns the count of objects.
async fn run_under_load(client: StoreClient, operation: impl Future<Output = ()>) -> usize {
    let is_finished = AtomicBool::new(false);
    put_objects(&client, 0..200).await;
    let generate_load = async {
        let mut object_count = 200;
        while !is_finished.load(SeqCst) {
            put_objects(&client, object_count..object_count + 2).await;
            object_count += 2;
            let start = rand::random_range(0..object_count - 20);
            verify_objects(&client, start..start + 20).await;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        object_count
    };
    let run_operation = async {
        operation.await;
        is_finished.store(true, SeqCst);
    };
    tokio::join!(generate_load, run_operation).0
}

#[tokio::test(flavor = "multi_thread")]
async fn every_store_is_replaced_under_load() {
    let mut cluster = TestCluster::start(3).await;
    let client = cluster.client.clone();
    let object_count = run_under_load(client.clone(), async {
        for index in 0..3 {
            let name = format!("store{index}");
            cluster.add_store().await;
            wait_until(async || client.list_stores().await.unwrap().len() == 4).await;
            client.set_store_state(&name, StoreState::Removed).await.unwrap_err();
            client.set_store_state(&name, StoreState::Draining).await.unwrap();
            remove_drained_store(&client, &name).await;
            cluster.stores[index].stop().await;
        }
    })
    .await;
    cluster.wait_for_three_copies(object_count).await;
    verify_objects(&client, 0..object_count).await;

    // The removals survive a restart of all stores, whose configurations still name removed ones.
    for store in &mut cluster.stores[3..] {
        store.stop().await;
    }
    for store in &mut cluster.stores[3..] {
        store.start().await;
    }
    let config = &cluster.stores[3].config;
    let identity = lazypage_transport::keys::PeerIdentity::load(&config.key_dir).unwrap();
    let new_client = StoreClient::new(&config.stores, &identity).unwrap();
    assert_eq!(list_paths(&new_client, "data").await.unwrap().len(), object_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn added_stores_take_their_share_under_load() {
    let mut cluster = TestCluster::start(3).await;
    let object_count = run_under_load(cluster.client.clone(), async {
        for _ in 0..3 {
            cluster.add_store().await;
        }
        wait_until(async || cluster.stores.iter().all(|store| store.list_files().len() > 100))
            .await;
    })
    .await;
    cluster.wait_for_three_copies(object_count).await;
    for store in &cluster.stores {
        let share = store.list_files().len() as f64 / object_count as f64;
        assert!(
            (0.35..0.65).contains(&share),
            "{} holds {share} of the objects",
            store.config.name
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn destroyed_store_is_compensated_without_an_operator() {
    let mut cluster = TestCluster::start_with_dead_timeout(4, Duration::from_secs(1)).await;
    let client = cluster.client.clone();
    let object_count = run_under_load(client.clone(), async {
        cluster.stores[0].stop().await;
        wait_until(async || list_paths(&client, "data").await.is_ok()).await;
    })
    .await;
    cluster.wait_for_three_copies(object_count).await;
    assert!(matches!(client.get(&build_path(object_count)).await, Err(Error::NotFound { .. })));

    client.set_store_state("store0", StoreState::Removed).await.unwrap_err();
    client.set_store_state("store0", StoreState::Draining).await.unwrap();
    remove_drained_store(&client, "store0").await;
    client.set_store_state("store1", StoreState::Draining).await.unwrap();
    let error = client.set_store_state("store2", StoreState::Draining).await.unwrap_err();
    assert!(error.message.contains("add a store first"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn store_that_is_stopped_or_wiped_is_removed_only_after_its_objects_are_copied() {
    for is_wiped in [false, true] {
        let mut cluster = TestCluster::start(4).await;
        let client = cluster.client.clone();
        put_objects(&client, 0..200).await;
        cluster.stores[0].stop().await;
        client.set_store_state("store0", StoreState::Draining).await.unwrap();
        if is_wiped {
            std::fs::remove_dir_all(&cluster.stores[0].config.data_dir).unwrap();
            cluster.stores[0].start().await;
        }
        remove_drained_store(&client, "store0").await;
        for store in &cluster.stores[1..] {
            assert_eq!(store.list_files().len(), 200, "is_wiped = {is_wiped}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn stores_are_replaced_although_one_block_is_damaged_in_every_copy() {
    const BLOCK_BYTES: usize = 4096;
    let mut cluster = TestCluster::start(3).await;
    let (client, path, content) =
        (cluster.client.clone(), build_path(0), build_content(0, 5 * BLOCK_BYTES));
    client.put(&path, content.clone().into()).await.unwrap();
    cluster.wait_for_three_copies(1).await;
    for store in &mut cluster.stores {
        store.stop().await;
    }
    // Only the store with its index has each of the first three blocks. None has the last.
    for (store_index, store) in cluster.stores.iter_mut().enumerate() {
        let file_path = store.list_files().remove(0);
        let mut bytes = std::fs::read(&file_path).unwrap();
        let content_offset = bytes.len() - content.len();
        for block_index in [0, 1, 2, 4].into_iter().filter(|index| *index != store_index) {
            bytes[content_offset + block_index * BLOCK_BYTES] ^= 1;
        }
        std::fs::write(file_path, bytes).unwrap();
        store.start().await;
    }
    for store_index in 0..3 {
        cluster.add_store().await;
        let name = format!("store{store_index}");
        wait_until(async || client.set_store_state(&name, StoreState::Draining).await.is_ok())
            .await;
        remove_drained_store(&client, &name).await;
        cluster.stores[store_index].stop().await;
    }
    let intact_length = 4 * BLOCK_BYTES;
    for store in &cluster.stores[3..] {
        let bytes = std::fs::read(store.list_files().remove(0)).unwrap();
        assert!(bytes[bytes.len() - content.len()..][..intact_length] == content[..intact_length]);
    }
    let read_range = async |end: usize| client.get_range(&path, 0..end as u64).await;
    assert!(read_range(intact_length).await.unwrap() == content[..intact_length]);
    read_range(content.len()).await.unwrap_err();
}
