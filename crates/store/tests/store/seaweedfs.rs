//! The conformance suite against a real S3-compatible server.

use std::time::Duration;

use lazypage_store::testing::SeaweedServer;
use lazypage_store::{ObjectStorageConfig, S3Config, open_object_storage};
use object_store::{ObjectStoreExt, PutMode};

use crate::conformance::run_conformance_suite;
use crate::proxy::Proxy;
use crate::support::*;

fn open_bucket(
    config: S3Config,
) -> lazypage_core::Result<std::sync::Arc<dyn object_store::ObjectStore>> {
    open_object_storage(&ObjectStorageConfig::S3(config), "unused".as_ref())
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS: set LAZYPAGE_WEED to its `weed` program"]
async fn seaweedfs_conforms() {
    let directory = tempfile::tempdir().unwrap();
    let server = SeaweedServer::start(directory.path()).await;
    let proxy = Proxy::start().await;
    *proxy.target.lock() = Some(server.address);
    let endpoint = format!("http://{}", proxy.address);
    let config = S3Config { endpoint, ..server.get_config("cluster") };
    let storage = open_bucket(config.clone()).unwrap();
    storage.put(&"ready".into(), "ready".into()).await.unwrap();

    // The default timeout, since deleting 1,000 objects is one request.
    let default_storage =
        open_bucket(S3Config { timeout: Duration::from_secs(30), ..config.clone() }).unwrap();
    run_conformance_suite(&*default_storage, &*storage, std::slice::from_ref(&proxy)).await;

    // An interrupted put leaves an empty object.
    let path = "interrupted/object".into();
    default_storage.put(&path, "".into()).await.unwrap();
    assert_eq!(list_paths(&*default_storage, "interrupted").await.unwrap(), []);
    default_storage.put_opts(&path, "content".into(), PutMode::Create.into()).await.unwrap();
    assert_eq!(default_storage.get_range(&path, 0..100).await.unwrap(), "content");

    *proxy.throttle_count.lock() = 3;
    put_objects(&*storage, 0..1).await;
    assert_eq!(std::mem::replace(&mut *proxy.throttle_count.lock(), 3), 0);
    verify_objects(&*storage, 0..1).await;
    assert_eq!(*proxy.throttle_count.lock(), 0);

    let unauthorized =
        open_bucket(S3Config { secret_access_key: "wrong".into(), ..config }).unwrap();
    let error = unauthorized.get(&build_path(0)).await.unwrap_err();
    assert!(matches!(error, object_store::Error::PermissionDenied { .. }), "{error}");
}
