//! What nodes assume of object storage. The same suite runs against every backend.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use lazypage_store::{ObjectStorageConfig, open_object_storage};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode};

use crate::proxy::Proxy;
use crate::support::*;

/// `proxies` carry all traffic to the backend. `outage_storage` is a client of the same backend, and
/// may have a shorter timeout.
pub async fn run_conformance_suite(
    storage: &dyn ObjectStore,
    outage_storage: &dyn ObjectStore,
    proxies: &[Arc<Proxy>],
) {
    check_reads(storage).await;
    check_creation(storage).await;
    check_absence(storage).await;
    check_listings(storage).await;
    check_outage(outage_storage, proxies).await;
}

async fn check_reads(storage: &dyn ObjectStore) {
    for length in [0, 1, 4096, 4097, 20 << 20] {
        let (path, content) =
            (Path::from(format!("reads/é %?#/{length}")), build_content(length, length));
        // A writer repeats a put whose reply was lost.
        for _ in 0..2 {
            storage.put(&path, content.clone().into()).await.unwrap();
        }
        assert!(storage.get(&path).await.unwrap().bytes().await.unwrap() == content);
        assert_eq!(storage.head(&path).await.unwrap().size, length as u64);
    }
    let (path, content) = (Path::from("reads/ranges"), build_content(1, 20_000));
    storage.put(&path, content.clone().into()).await.unwrap();
    let cases = [
        (GetRange::Bounded(0..1), 0..1),
        (GetRange::Bounded(4095..8193), 4095..8193),
        (GetRange::Bounded(19_000..30_000), 19_000..20_000),
        (GetRange::Offset(19_999), 19_999..20_000),
        (GetRange::Suffix(100), 19_900..20_000),
    ];
    for (range, expected) in cases {
        let result =
            storage.get_opts(&path, GetOptions::new().with_range(Some(range))).await.unwrap();
        assert_eq!(result.meta.size, 20_000);
        assert_eq!(result.bytes().await.unwrap(), content.slice(expected));
    }
    let past_end = storage.get_range(&path, 20_001..20_002).await;
    assert!(past_end.is_err_and(|error| !matches!(error, Error::NotFound { .. })));
}

async fn check_creation(storage: &dyn ObjectStore) {
    let path = Path::from("creation/object");
    let create_object =
        |content: &'static str| storage.put_opts(&path, content.into(), PutMode::Create.into());
    create_object("first").await.unwrap();
    assert!(matches!(create_object("second").await, Err(Error::AlreadyExists { .. })));
}

async fn check_absence(storage: &dyn ObjectStore) {
    let path = Path::from("absence/object");
    for content in ["first", "second"] {
        assert!(matches!(storage.get_range(&path, 0..1).await, Err(Error::NotFound { .. })));
        storage.put(&path, content.into()).await.unwrap();
        assert_eq!(storage.get_range(&path, 0..100).await.unwrap(), content);
        // `lazypage store` may still be writing the third copy, which a delete can overtake.
        wait_until(async || {
            storage.delete(&path).await.unwrap();
            tokio::time::sleep(Duration::from_millis(200)).await;
            list_paths(storage, "absence").await.unwrap().is_empty()
        })
        .await;
    }
}

/// Both backends return at most 1,000 names per page.
async fn check_listings(storage: &dyn ObjectStore) {
    put_objects(storage, 0..2300).await;
    storage.put(&"data2/other".into(), "other".into()).await.unwrap();
    let expected: Vec<_> = (0..2300).map(build_path).collect();
    assert!(list_paths(storage, "data").await.unwrap() == expected);
    let tail = storage
        .list_with_offset(Some(&"data".into()), &expected[1199])
        .map_ok(|meta| meta.location);
    assert!(tail.try_collect::<Vec<_>>().await.unwrap() == expected[1200..]);
    let top_level = storage.list_with_delimiter(None).await.unwrap().common_prefixes;
    assert!(top_level.contains(&"data".into()) && top_level.contains(&"data2".into()));

    let deletions = storage.delete_stream(stream::iter(expected[..2200].to_vec()).map(Ok).boxed());
    assert_eq!(deletions.try_collect::<Vec<_>>().await.unwrap().len(), 2200);
    wait_until(async || list_paths(storage, "data").await.unwrap() == expected[2200..]).await;
}

/// While no byte gets through, every operation times out, and none reports absence or success.
async fn check_outage(storage: &dyn ObjectStore, proxies: &[Arc<Proxy>]) {
    let set_paused =
        |is_paused| proxies.iter().for_each(|proxy| _ = proxy.is_paused.send_replace(is_paused));
    let (old_path, new_path) = (build_path(2299), Path::from("outage/object"));
    set_paused(true);
    let results = tokio::join!(
        storage.get_range(&old_path, 0..1),
        storage.put(&new_path, "content".into()),
        list_paths(storage, "data"),
    );
    assert!(
        matches!(
            results,
            (Err(Error::Generic { .. }), Err(Error::Generic { .. }), Err(Error::Generic { .. }))
        ),
        "{results:?}"
    );
    set_paused(false);
    wait_until(async || storage.put(&new_path, "content".into()).await.is_ok()).await;
    verify_objects(storage, 2200..2300).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lazypage_store_conforms() {
    // With five stores, each holds a different part of a listing.
    let cluster = TestCluster::start(5).await;
    let config =
        ObjectStorageConfig::Store { stores: cluster.stores[0].config.stores[..1].to_vec() };
    let storage = open_object_storage(&config, &cluster.stores[0].config.key_dir).unwrap();
    let proxies: Vec<_> = cluster.stores.iter().map(|store| store.proxy.clone()).collect();
    run_conformance_suite(&*storage, &*storage, &proxies).await;
}
