//! Stores that are stopped, paused, wiped or corrupt.

use std::os::unix::fs::FileExt;

use lazypage_store::{StoreClient, StoreServer};
use lazypage_transport::keys::PeerIdentity;
use object_store::{Error, ObjectStoreExt};

use crate::support::*;

/// Inverts one byte of each object file, at `distance` bytes from its end.
fn corrupt_files(store: &TestStore, distance: u64) {
    for path in store.list_files() {
        let file = std::fs::File::options().read(true).write(true).open(path).unwrap();
        let (offset, mut byte) = (file.metadata().unwrap().len().saturating_sub(distance), [0]);
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[!byte[0]], offset).unwrap();
    }
}

fn read_files(store: &TestStore) -> std::collections::BTreeSet<Vec<u8>> {
    store.list_files().iter().flat_map(std::fs::read).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn put_needs_two_stores_and_absence_needs_all() {
    let mut cluster = TestCluster::start(3).await;
    cluster.stores[0].stop().await;
    put_objects(&cluster.client, 0..20).await;
    assert!(matches!(cluster.client.get(&build_path(99)).await, Err(Error::Generic { .. })));
    list_paths(&cluster.client, "data").await.unwrap_err();

    cluster.stores[1].stop().await;
    verify_objects(&cluster.client, 0..20).await;
    cluster.client.put(&build_path(20), "content".into()).await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn store_that_cannot_write_does_not_count_as_a_copy() {
    let cluster = TestCluster::start(3).await;
    for store in &cluster.stores[..2] {
        let objects_path = store.config.data_dir.join("objects");
        std::fs::remove_dir(&objects_path).unwrap();
        std::fs::write(&objects_path, "not a directory").unwrap();
    }
    let error = cluster.client.put(&build_path(0), "content".into()).await.unwrap_err();
    assert!(error.to_string().contains("1 of 2 copies"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn two_names_for_one_store_do_not_make_two_copies() {
    let mut cluster = TestCluster::start(2).await;
    cluster.stores[1].stop().await;
    let config = &cluster.stores[0].config;
    let mut addresses = config.stores.clone();
    addresses[1].address = addresses[0].address.clone();
    let client =
        StoreClient::new(&addresses, &PeerIdentity::load(&config.key_dir).unwrap()).unwrap();
    client.put(&build_path(0), "content".into()).await.unwrap_err();
    assert!(
        StoreServer::start(config.clone())
            .await
            .is_err_and(|error| error.message.contains("another store"))
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn stores_are_listed_if_all_answer_after_the_gossip_timeout() {
    let cluster = TestCluster::start(3).await;
    let set_paused = |is_paused| {
        cluster.stores.iter().for_each(|store| _ = store.proxy.is_paused.send_replace(is_paused))
    };
    set_paused(true);
    let resume_stores = async {
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        set_paused(false);
    };
    let (reports, ()) = tokio::join!(cluster.client.list_stores(), resume_stores);
    assert_eq!(reports.unwrap().len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn object_is_immutable() {
    let cluster = TestCluster::start(5).await;
    put_objects(&cluster.client, 0..1).await;
    cluster.wait_for_three_copies(1).await;
    let result = cluster.client.put(&build_path(0), "other content".into()).await;
    assert!(matches!(result, Err(Error::AlreadyExists { .. })));
    verify_objects(&cluster.client, 0..1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn paused_store_fails_no_operation_and_catches_up() {
    let cluster = TestCluster::start(3).await;
    put_objects(&cluster.client, 0..30).await;
    cluster.stores[0].proxy.is_paused.send_replace(true);
    put_objects(&cluster.client, 30..60).await;
    verify_objects(&cluster.client, 0..60).await;
    cluster.stores[0].proxy.is_paused.send_replace(false);
    cluster.wait_for_three_copies(60).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stores_that_are_wiped_in_turn_are_refilled() {
    let mut cluster = TestCluster::start(3).await;
    put_objects(&cluster.client, 0..50).await;
    for index in 0..3 {
        cluster.wait_for_three_copies(50).await;
        let is_stopped = index != 1;
        if is_stopped {
            cluster.stores[index].stop().await;
        }
        let data_dir = &cluster.stores[index].config.data_dir;
        std::fs::rename(data_dir, data_dir.with_extension("lost")).unwrap();
        if is_stopped {
            cluster.stores[index].start().await;
        }
        verify_objects(&cluster.client, 0..50).await;
    }
    cluster.wait_for_three_copies(50).await;
}

/// K362: the round after a store's start skips the objects that are newer than `repair_interval`.
#[tokio::test(flavor = "multi_thread")]
async fn refill_does_not_wait_for_the_pause_after_a_long_repair_round() {
    let repair_interval = std::time::Duration::from_secs(4);
    let mut cluster = TestCluster::start(3).await;
    cluster.stores[2].stop().await;
    for store in &mut cluster.stores[..2] {
        store.stop().await;
        store.config.tuning.repair_interval = repair_interval;
        // A round with a copy takes 7 s, so its pause exceeds the timeout of `wait_until`.
        store.config.tuning.repair_bytes_per_second = 150_000.try_into().unwrap();
        store.start().await;
    }
    wait_until(async || {
        let content = build_content(0, 10_000).into();
        cluster.client.put(&build_path(0), content).await.is_ok()
    })
    .await;
    wait_until(async || {
        let reports = cluster.client.list_stores().await.unwrap_or_default();
        let statuses = reports.iter().flat_map(|report| &report.status);
        statuses.filter(|status| status.unconfirmed_object_count == Some(1)).count() == 2
    })
    .await;
    // A round has just ended. These objects are too new for the next one.
    tokio::time::sleep(repair_interval / 2).await;
    put_objects(&cluster.client, 1..5).await;
    cluster.stores[2].start().await;
    cluster.wait_for_three_copies(5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupt_copies_are_never_returned_and_are_replaced() {
    let mut cluster = TestCluster::start(3).await;
    put_objects(&cluster.client, 0..30).await;
    cluster.wait_for_three_copies(30).await;
    let expected_files = read_files(&cluster.stores[2]);
    // One store loses the last block of each file while running, another each header while stopped.
    cluster.stores[1].stop().await;
    corrupt_files(&cluster.stores[0], 1);
    corrupt_files(&cluster.stores[1], u64::MAX);
    cluster.stores[1].start().await;
    verify_objects(&cluster.client, 0..30).await;
    wait_until(async || cluster.stores.iter().all(|store| read_files(store) == expected_files))
        .await;
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn local_files_serve_reads_only_while_intact_present_and_of_a_running_store() {
    let mut cluster = TestCluster::start(3).await;
    let (client, content) = (cluster.client.clone(), build_content(0, 100_000));
    let paths = [0, 1].map(build_path);
    for path in &paths {
        client.put(path, content.clone().into()).await.unwrap();
    }
    cluster.wait_for_three_copies(2).await;
    let try_read = |index: usize, range| client.try_read_local(paths[index].as_ref(), range);
    assert_eq!(try_read(0, 0..10), None);
    client.enable_local_reads();
    wait_until(async || try_read(0, 5000..7000).is_some()).await;
    assert_eq!(try_read(0, 5000..7000).unwrap(), content[5000..7000]);
    assert_eq!(try_read(0, 99_999..100_001), None);

    // Whichever store ranks first, a get verifies its copy and then asks the next.
    (0..2).for_each(|index| corrupt_files(&cluster.stores[index], 1));
    for path in &paths {
        assert!(client.get(path).await.unwrap().bytes().await.unwrap() == content);
    }
    cluster.wait_for_three_copies(2).await;
    client.delete(&paths[0]).await.unwrap();
    wait_until(async || client.get(&paths[0]).await.is_err() && try_read(0, 0..10).is_none()).await;
    for store in &mut cluster.stores {
        store.stop().await;
    }
    wait_until(async || try_read(1, 0..10).is_none()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn object_with_no_intact_copy_keeps_its_intact_blocks() {
    let mut cluster = TestCluster::start(3).await;
    put_objects(&cluster.client, 0..1).await;
    cluster.wait_for_three_copies(1).await;
    for store in &mut cluster.stores {
        store.stop().await;
    }
    for store in &mut cluster.stores {
        corrupt_files(store, 1);
        store.start().await;
    }
    assert!(matches!(cluster.client.get(&build_path(0)).await, Err(Error::Generic { .. })));
    wait_until(async || cluster.client.get_range(&build_path(0), 0..8192).await.is_ok()).await;
    assert_eq!(
        cluster.client.get_range(&build_path(0), 0..8192).await.unwrap(),
        build_content(0, 10_000)[..8192]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn store_that_missed_deletes_drops_those_objects_but_not_a_later_put() {
    let mut cluster = TestCluster::start(3).await;
    put_objects(&cluster.client, 0..20).await;
    cluster.wait_for_three_copies(20).await;
    cluster.stores[0].stop().await;
    for index in 0..15 {
        cluster.client.delete(&build_path(index)).await.unwrap();
    }
    put_objects(&cluster.client, 10..15).await;
    cluster.stores[0].start().await;
    cluster.wait_for_three_copies(10).await;
    verify_objects(&cluster.client, 10..20).await;
    assert_eq!(
        list_paths(&cluster.client, "data").await.unwrap(),
        (10..20).map(build_path).collect::<Vec<_>>()
    );
}

/// Stores one object, stops store 0, and damages the header of its copy.
async fn create_cluster_with_unreadable_file() -> TestCluster {
    let mut cluster = TestCluster::start(3).await;
    put_objects(&cluster.client, 0..1).await;
    cluster.wait_for_three_copies(1).await;
    cluster.stores[0].stop().await;
    let file = std::fs::File::options().write(true).open(&cluster.stores[0].list_files()[0]);
    file.unwrap().write_all_at(b"?", 12).unwrap();
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn unreadable_file_is_deleted_after_a_missed_delete() {
    let mut cluster = create_cluster_with_unreadable_file().await;
    cluster.client.delete(&build_path(0)).await.unwrap();
    cluster.stores[0].start().await;
    wait_until(async || cluster.stores[0].list_files().is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn delete_removes_an_unreadable_file() {
    let mut cluster = create_cluster_with_unreadable_file().await;
    // Without another copy, there is neither a repair nor a tombstone.
    for store in &mut cluster.stores[1..] {
        store.stop().await;
        std::fs::remove_file(&store.list_files()[0]).unwrap();
    }
    for store in &mut cluster.stores {
        store.start().await;
    }
    assert_eq!(cluster.stores[0].list_files().len(), 1);
    // The client may not have reconnected to store 0 yet.
    wait_until(async || {
        cluster.client.delete(&build_path(0)).await.is_ok()
            && cluster.stores[0].list_files().is_empty()
    })
    .await;
}
