//! A set of stores in this process, each behind a proxy.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lazypage_store::{StoreAddress, StoreClient, StoreConfig, StoreServer, StoreTuning};
use lazypage_transport::keys::{PeerIdentity, generate_keys};
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use rand::{RngCore, SeedableRng};
use tempfile::TempDir;

use crate::proxy::Proxy;

pub struct TestStore {
    pub proxy: Arc<Proxy>,
    pub config: StoreConfig,
    server: Option<StoreServer>,
}

pub struct TestCluster {
    pub stores: Vec<TestStore>,
    pub client: StoreClient,
    pub directory: TempDir,
}

impl TestStore {
    pub async fn start(&mut self) {
        let server = StoreServer::start(self.config.clone()).await.unwrap();
        *self.proxy.target.lock() = Some(server.get_local_address());
        self.server = Some(server);
    }

    pub async fn stop(&mut self) {
        *self.proxy.target.lock() = None;
        self.server.take().unwrap().stop().await;
    }

    /// Restarts the store on an empty directory.
    pub async fn replace_disk(&mut self) {
        self.stop().await;
        std::fs::remove_dir_all(&self.config.data_dir).unwrap();
        self.start().await;
    }

    pub fn check_readiness(&self) -> Result<(), String> {
        self.server.as_ref().unwrap().check_readiness()
    }

    pub fn list_files(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.config.data_dir.join("objects")).into_iter().flatten();
        entries
            .map(|entry| entry.unwrap().path())
            .filter(|path| path.extension().is_none())
            .collect()
    }
}

async fn create_store(directory: &TempDir, index: usize, dead_timeout: Duration) -> TestStore {
    let (proxy, name) = (Proxy::start().await, format!("store{index}"));
    let interval = Duration::from_millis(100);
    let config = StoreConfig {
        zone: None,
        data_dir: directory.path().join(&name),
        key_dir: directory.path().join("keys"),
        listen: ([127, 0, 0, 1], 0).into(),
        metrics_listen: None,
        stores: vec![StoreAddress { name: name.clone(), address: proxy.address.to_string() }],
        tuning: StoreTuning {
            dead_timeout,
            repair_interval: interval,
            scrub_interval: interval,
            repair_bytes_per_second: NonZeroU64::MAX,
        },
        name,
    };
    TestStore { proxy, config, server: None }
}

impl TestCluster {
    /// No store is ever declared dead.
    pub async fn start(store_count: usize) -> Self {
        Self::start_with_dead_timeout(store_count, Duration::from_secs(3600)).await
    }

    pub async fn start_with_dead_timeout(store_count: usize, dead_timeout: Duration) -> Self {
        Self::start_in_zones(&vec![None; store_count], dead_timeout).await
    }

    /// Starts one store for each element of `zones`.
    pub async fn start_in_zones(zones: &[Option<&str>], dead_timeout: Duration) -> Self {
        let directory = TempDir::new().unwrap();
        generate_keys(&directory.path().join("keys")).unwrap();
        let mut stores = Vec::new();
        for (index, zone) in zones.iter().enumerate() {
            stores.push(create_store(&directory, index, dead_timeout).await);
            stores[index].config.zone = zone.map(str::to_owned);
        }
        let addresses: Vec<_> = stores.iter().map(|store| store.config.stores[0].clone()).collect();
        for store in &mut stores {
            store.config.stores.clone_from(&addresses);
            store.start().await;
        }
        let identity = PeerIdentity::load(&directory.path().join("keys")).unwrap();
        Self { stores, client: StoreClient::new(&addresses, &identity).unwrap(), directory }
    }

    /// Starts a store that knows only of the most recently added one.
    pub async fn add_store(&mut self) {
        let last_config = &self.stores.last().unwrap().config;
        let seed =
            last_config.stores.iter().find(|store| store.name == last_config.name).unwrap().clone();
        let mut store =
            create_store(&self.directory, self.stores.len(), last_config.tuning.dead_timeout).await;
        store.config.stores.push(seed);
        store.start().await;
        self.stores.push(store);
    }

    /// Waits until the running stores have exactly three intact files of each of `object_count` objects.
    pub async fn wait_for_three_copies(&self, object_count: usize) {
        wait_until(async || {
            let running_stores = self.stores.iter().filter(|store| store.server.is_some());
            let mut names: Vec<_> = running_stores
                .flat_map(TestStore::list_files)
                .map(|path| path.file_name().unwrap().to_owned())
                .collect();
            names.sort();
            let Ok(reports) = self.client.list_stores().await else { return false };
            let statuses = reports.iter().flat_map(|report| &report.status);
            let intact_count: u64 =
                statuses.map(|status| status.object_count - status.corrupt_object_count).sum();
            names.len() == 3 * object_count
                && intact_count == names.len() as u64
                && names.chunk_by(PartialEq::eq).all(|copies| copies.len() == 3)
        })
        .await;
    }
}

pub fn build_path(index: usize) -> Path {
    Path::from(format!("data/{index:06}"))
}

pub fn build_content(seed: usize, length: usize) -> Bytes {
    let mut content = vec![0; length];
    rand::rngs::SmallRng::seed_from_u64(seed as u64).fill_bytes(&mut content);
    content.into()
}

pub async fn put_objects(storage: &dyn ObjectStore, indexes: std::ops::Range<usize>) {
    let put_object =
        async |index| storage.put(&build_path(index), build_content(index, 10_000).into()).await;
    stream::iter(indexes).map(put_object).buffered(16).try_collect::<Vec<_>>().await.unwrap();
}

pub async fn verify_objects(storage: &dyn ObjectStore, indexes: std::ops::Range<usize>) {
    for index in indexes {
        let content = storage.get(&build_path(index)).await.unwrap().bytes().await.unwrap();
        assert!(content == build_content(index, 10_000), "object {index} differs");
    }
}

pub async fn list_paths(
    storage: &dyn ObjectStore,
    prefix: &str,
) -> object_store::Result<Vec<Path>> {
    storage.list(Some(&prefix.into())).map_ok(|meta| meta.location).try_collect().await
}

pub async fn wait_until(mut is_satisfied: impl AsyncFnMut() -> bool) {
    let poll_condition = async {
        while !is_satisfied().await {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), poll_condition)
        .await
        .expect("the condition never held");
}
