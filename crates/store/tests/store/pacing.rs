//! The transmission rate of low-priority puts.

use std::time::{Duration, Instant};

use lazypage_core::UploadPriority;
use object_store::{ObjectStore, ObjectStoreExt, PutOptions};

use crate::support::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_low_priority_put_is_paced() {
    let cluster = TestCluster::start(3).await;
    let (path, content) = (build_path(0), build_content(0, 50_000_000));
    let mut options = PutOptions::default();
    options.extensions.insert(UploadPriority::Low);
    let start_time = Instant::now();
    cluster.client.put_opts(&path, content.clone().into(), options).await.unwrap();
    let elapsed = start_time.elapsed();
    assert!(elapsed > Duration::from_millis(900), "50 MB took {elapsed:?} at 50 MB/s");
    assert!(cluster.client.get(&path).await.unwrap().bytes().await.unwrap() == content);
}
