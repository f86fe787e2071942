//! A store or a client that meets a store of another set.

use lazypage_store::{StoreClient, StoreSetId, StoreState};
use lazypage_transport::keys::PeerIdentity;
use object_store::ObjectStoreExt;

use crate::support::*;

const EARLIER_SET_ID: StoreSetId = [1; 16];
const CURRENT_SET_ID: StoreSetId = [2; 16];

fn create_client(cluster: &TestCluster) -> StoreClient {
    let config = &cluster.stores[0].config;
    StoreClient::new(&config.stores, &PeerIdentity::load(&config.key_dir).unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn store_accepts_no_put_before_it_has_saved_the_set_id() {
    let cluster = TestCluster::start(1).await;
    let (store, client) = (&cluster.stores[0], &cluster.client);
    // The rename of the new file fails while a directory has its name.
    let set_id_path = store.config.data_dir.join("set-id");
    std::fs::create_dir(&set_id_path).unwrap();
    client.require_set_id(CURRENT_SET_ID);
    let error = client.put(&build_path(0), "content".into()).await.unwrap_err();
    assert!(error.to_string().contains("set-id") && store.list_files().is_empty(), "{error}");

    std::fs::remove_dir(&set_id_path).unwrap();
    put_objects(client, 0..1).await;
    assert!(set_id_path.is_file());
}

#[tokio::test(flavor = "multi_thread")]
async fn client_discards_the_membership_of_another_set() {
    let mut cluster = TestCluster::start(3).await;
    cluster.client.require_set_id(EARLIER_SET_ID);
    cluster.client.distribute_set_id().await.unwrap();
    cluster.client.set_store_state("store0", StoreState::Draining).await.unwrap();
    for store in &mut cluster.stores {
        store.stop().await;
    }
    // A client without an id adopts that of the first store that answers.
    cluster.stores[2].start().await;
    let client = create_client(&cluster);
    cluster.client = client.clone();
    wait_until(async || client.get_store_state("store0").await == Ok(Some(StoreState::Draining)))
        .await;
    assert_eq!(client.get_set_id(), Some(EARLIER_SET_ID));
    cluster.stores[2].stop().await;

    client.require_set_id(CURRENT_SET_ID);
    for store in &mut cluster.stores[..2] {
        std::fs::remove_dir_all(&store.config.data_dir).unwrap();
        store.start().await;
    }
    wait_until(async || client.distribute_set_id().await.is_ok()).await;
    cluster.stores[2].start().await;
    assert_eq!(client.get_store_state("store0").await, Ok(Some(StoreState::Active)));
    put_objects(&client, 0..10).await;
    assert!(cluster.stores[2].list_files().is_empty());
}
