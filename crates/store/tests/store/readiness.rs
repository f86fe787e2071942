//! When the next disk of a rolling replacement may be replaced.

use std::time::Duration;

use object_store::ObjectStoreExt;
use tokio::time::sleep;

use crate::proxy::Proxy;
use crate::support::*;

const DEAD_TIMEOUT: Duration = Duration::from_millis(500);
/// Covers the delay of an empty store's first comparison, and `DEAD_TIMEOUT`.
const OBSERVATION_DURATION: Duration = Duration::from_millis(2500);

/// Restarts the stores of each pair, with an address for the other that closes every connection.
async fn partition_stores(cluster: &mut TestCluster, pairs: &[(usize, usize)]) {
    for (source, target) in pairs.iter().flat_map(|&(left, right)| [(left, right), (right, left)]) {
        let store = &mut cluster.stores[source];
        store.config.stores[target].address = Proxy::start().await.address.to_string();
        store.stop().await;
        store.start().await;
    }
}

/// Stops all stores but the first two, stores objects on those, and replaces the first one's disk.
async fn leave_objects_on_second_store(cluster: &mut TestCluster, object_count: usize) {
    for store in &mut cluster.stores[2..] {
        store.stop().await;
    }
    put_objects(&cluster.client, 0..object_count).await;
    cluster.stores[0].replace_disk().await;
    for store in &mut cluster.stores[2..] {
        store.start().await;
    }
}

async fn get_lasting_reason(store: &TestStore) -> String {
    sleep(OBSERVATION_DURATION).await;
    store.check_readiness().unwrap_err()
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_store_waits_for_a_single_unreachable_store_across_a_restart() {
    let mut cluster = TestCluster::start_with_dead_timeout(3, DEAD_TIMEOUT).await;
    put_objects(&cluster.client, 20..30).await;
    cluster.wait_for_three_copies(10).await;
    partition_stores(&mut cluster, &[(1, 0), (1, 2)]).await;
    leave_objects_on_second_store(&mut cluster, 20).await;
    let store = &mut cluster.stores[0];
    wait_until(async || store.list_files().len() >= 10).await;
    store.stop().await;
    store.start().await;
    assert!(get_lasting_reason(store).await.contains("cannot reach store store1"));
}

/// The objects whose placements are stores 2 to 4 are outside the empty store's share.
#[tokio::test(flavor = "multi_thread")]
async fn empty_store_waits_for_objects_outside_its_share() {
    let mut cluster = TestCluster::start(5).await;
    partition_stores(&mut cluster, &[(1, 2), (1, 3), (1, 4)]).await;
    leave_objects_on_second_store(&mut cluster, 50).await;
    get_lasting_reason(&cluster.stores[0]).await;
    let is_expected = |reason: String| reason.contains("objects of store store1 lack a copy");
    wait_until(async || is_expected(cluster.stores[0].check_readiness().unwrap_err())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn intact_store_is_ready_beside_one_dead_store_but_not_two() {
    let mut cluster = TestCluster::start_with_dead_timeout(3, DEAD_TIMEOUT).await;
    put_objects(&cluster.client, 0..10).await;
    cluster.wait_for_three_copies(10).await;
    wait_until(async || !cluster.stores[0].config.data_dir.join("refilling").exists()).await;
    for store in &mut cluster.stores {
        store.stop().await;
    }
    cluster.stores[0].start().await;
    assert!(get_lasting_reason(&cluster.stores[0]).await.contains("cannot reach"));
    cluster.stores[1].start().await;
    wait_until(async || cluster.stores[0].check_readiness().is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn put_does_not_count_a_copy_on_a_disk_that_was_replaced_meanwhile() {
    let mut cluster = TestCluster::start(2).await;
    partition_stores(&mut cluster, &[(0, 1)]).await;
    // A client that has reached no store since their restarts would fail the put before sending it.
    wait_until(async || {
        let reports = cluster.client.list_stores().await;
        reports.is_ok_and(|reports| reports.iter().all(|report| report.status.is_some()))
    })
    .await;
    cluster.stores[1].proxy.is_paused.send_replace(true);
    let client = cluster.client.clone();
    let put = tokio::spawn(async move { client.put(&build_path(0), "content".into()).await });
    wait_until(async || cluster.stores[0].list_files().len() == 1).await;
    sleep(OBSERVATION_DURATION).await;
    cluster.stores[0].replace_disk().await;
    cluster.stores[1].proxy.is_paused.send_replace(false);
    put.await.unwrap().unwrap();
    assert!(cluster.stores.iter().all(|store| store.list_files().len() == 1));
}
