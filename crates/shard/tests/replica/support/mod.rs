//! A three-node shard in memory.

mod model;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use lazypage_consensus::{GroupOptions, HostConfig, NodeId, testing::TestCluster};
use lazypage_core::{ErrorKind, LeaseId, Result, wire::RebuildOptions};
use lazypage_layers::{CacheOptions, LayerStore};
pub use lazypage_shard::testing::FaultyStore;
use lazypage_shard::{
    ClusterId, ClusterMetadata, LeaseRequest, Ownership, RebuildReport, Shard, ShardConfig,
    Takeover,
};
pub use model::*;
use tokio::{
    task::AbortHandle,
    time::{Instant, sleep},
};

const SHARD_ID: u32 = 0;
/// Each day of a deferral of deletes lasts a minute.
const DEFERRAL_SPEEDUP: u32 = 24 * 60;

/// Returns settings under which a superseded snapshot expires after a second.
pub fn create_short_retention_config() -> ShardConfig {
    ShardConfig { snapshot_retention: Duration::from_secs(1), ..ShardConfig::default() }
}

pub fn build_slot_request(lease_id: LeaseId, owner: u64) -> LeaseRequest<'static> {
    LeaseRequest { device: "tablet", lease_id, slot_owner: Some(owner), ..LeaseRequest::default() }
}

pub async fn sleep_seconds(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

#[track_caller]
pub fn assert_error<T>(result: Result<T>, expected: ErrorKind) {
    assert_eq!(result.map(drop).map_err(|error| error.kind), Err(expected));
}

/// Stands in for the metadata group.
pub struct TestMetadata {
    cluster_id: ClusterId,
    claim: std::sync::OnceLock<String>,
    ids: parking_lot::Mutex<BTreeSet<u64>>,
    /// The end of the deferral, in milliseconds since `start_time`.
    deferral_end_ms: parking_lot::Mutex<Option<u64>>,
    activation_count: AtomicU64,
    start_time: Instant,
}

impl TestMetadata {
    /// Returns the metadata of a copy of the cluster's disks.
    pub fn create_copy(&self) -> Arc<Self> {
        Arc::new(Self {
            cluster_id: self.cluster_id,
            claim: self.claim.clone(),
            ids: self.ids.lock().clone().into(),
            deferral_end_ms: (*self.deferral_end_ms.lock()).into(),
            activation_count: self.get_activation_count().into(),
            start_time: self.start_time,
        })
    }
}

#[async_trait::async_trait]
impl ClusterMetadata for TestMetadata {
    async fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id
    }

    fn get_claim(&self) -> Option<String> {
        self.claim.get().cloned()
    }

    fn list_proposed_claims(&self) -> BTreeSet<String> {
        BTreeSet::new()
    }

    async fn vote_for_claim(&self, claim: String) -> Result<()> {
        self.claim.get_or_init(|| claim);
        Ok(())
    }

    async fn commit_start_ids(&self, start_ids: Vec<u64>) -> Result<()> {
        self.ids.lock().extend(start_ids);
        Ok(())
    }

    fn contains_start_id(&self, start_id: u64) -> bool {
        self.ids.lock().contains(&start_id)
    }

    fn check_storage_address(&self) -> Result<()> {
        Ok(())
    }

    async fn check_location(&self) -> Result<()> {
        Ok(())
    }

    fn get_activation_count(&self) -> u64 {
        self.activation_count.load(Relaxed)
    }

    async fn commit_deferral(&self, activation_count: u64, duration: Duration) -> Result<()> {
        let end_time = self.start_time.elapsed() + duration / DEFERRAL_SPEEDUP;
        if activation_count == self.get_activation_count() {
            *self.deferral_end_ms.lock() = Some(end_time.as_millis() as u64);
        }
        Ok(())
    }

    async fn commit_activation(&self) -> Result<()> {
        *self.deferral_end_ms.lock() = None;
        self.activation_count.fetch_add(1, Relaxed);
        Ok(())
    }

    fn get_deferral_end_ms(&self) -> Option<u64> {
        let now_ms = self.start_time.elapsed().as_millis() as u64;
        self.deferral_end_ms.lock().filter(|end_ms| now_ms < *end_ms)
    }

    fn list_addresses(&self) -> BTreeSet<String> {
        (1..=3).map(|node_id| format!("node{node_id}")).collect()
    }

    async fn find_listening_address(&self, _: BTreeSet<String>) -> Option<String> {
        None
    }
}

pub struct TestShard {
    pub cluster: TestCluster,
    pub store: FaultyStore,
    /// The settings of nodes that start from now on.
    pub config: ShardConfig,
    pub replicas: BTreeMap<NodeId, Shard>,
    pub metadata: Arc<TestMetadata>,
    /// Each running node's view of the storage's owner, and its monitor.
    pub ownerships: BTreeMap<NodeId, (Ownership, AbortHandle)>,
}

impl TestShard {
    pub async fn start(config: ShardConfig) -> Self {
        Self::start_on_store(config, FaultyStore::new(0), 0).await
    }

    pub async fn start_on_store(config: ShardConfig, store: FaultyStore, seed: u64) -> Self {
        let cluster = TestCluster::start_with_config(3, HostConfig::default(), seed).await;
        let (replicas, ownerships) = Default::default();
        let metadata = Arc::new(TestMetadata {
            cluster_id: rand::random(),
            claim: Default::default(),
            ids: Default::default(),
            deferral_end_ms: Default::default(),
            activation_count: Default::default(),
            start_time: Instant::now(),
        });
        let mut shard = Self { cluster, store, config, replicas, ownerships, metadata };
        let node_ids = shard.cluster.list_node_ids();
        for &node_id in &node_ids {
            shard
                .cluster
                .get_host(node_id)
                .bootstrap_group(SHARD_ID, node_ids.clone())
                .await
                .unwrap();
            shard.open_replica(node_id);
        }
        shard.wait_for_leader().await;
        shard
    }

    /// Opens a replica with an empty cache. The cache is small, so that reads reach the store.
    fn open_replica(&mut self, node_id: NodeId) {
        let store = Arc::new(self.store.clone());
        let cache =
            CacheOptions { memory_bytes: 1 << 20, min_fetch_bytes: 4096, ..Default::default() };
        let layer_store = LayerStore::open(store.clone(), cache).unwrap();
        let options = GroupOptions { seed_nodes: self.cluster.list_node_ids() };
        let host = self.cluster.get_host(node_id);
        let ownership = Ownership::new(store.clone(), self.config.shard_count);
        let (monitored, metadata) = (ownership.clone(), self.metadata.clone());
        let monitor = tokio::spawn(async move { monitored.run_monitor(metadata).await });
        self.ownerships.insert(node_id, (ownership.clone(), monitor.abort_handle()));
        let config = ShardConfig { ownership: Some(ownership), ..self.config.clone() };
        let replica = Shard::open(&host, SHARD_ID, options, store, layer_store, config);
        self.replicas.insert(node_id, replica.unwrap());
    }

    /// Waits until node 1 leads. It is the preferred leader, so it stays until a fault.
    pub async fn wait_for_leader(&self) -> Shard {
        self.wait_for_leader_among(&[1]).await
    }

    /// Returns the replica that has just proved itself to be the leader.
    pub async fn wait_for_any_leader(&self) -> Shard {
        self.wait_for_leader_among(&[1, 2, 3]).await
    }

    async fn wait_for_leader_among(&self, node_ids: &[NodeId]) -> Shard {
        for _ in 0..6000 {
            for replica in node_ids.iter().map(|node_id| &self.replicas[node_id]) {
                if replica.get_status().is_serving && replica.read_barrier().await.is_ok() {
                    return replica.clone();
                }
            }
            sleep(Duration::from_millis(20)).await;
        }
        let describe_replica =
            |shard: &Shard| (shard.get_status(), shard.get_group().get_metrics());
        let replicas: Vec<_> = self.replicas.values().map(describe_replica).collect();
        panic!("no replica became the leader: {replicas:#?}");
    }

    pub fn get_follower_id(&self) -> NodeId {
        *self.replicas.iter().find(|(_, replica)| !replica.get_status().is_serving).unwrap().0
    }

    pub async fn crash_node(&mut self, node_id: NodeId) {
        self.replicas.remove(&node_id).inspect(Shard::stop_background_tasks);
        self.ownerships.remove(&node_id).inspect(|(_, monitor)| monitor.abort());
        self.cluster.crash_node(node_id).await;
    }

    pub async fn restart_node(&mut self, node_id: NodeId) {
        self.crash_node(node_id).await;
        self.cluster.restart_node(node_id).await;
        self.open_replica(node_id);
    }

    pub async fn crash_all_nodes(&mut self) {
        for node_id in self.cluster.list_node_ids() {
            self.crash_node(node_id).await;
        }
    }

    /// Loses every node, and bootstraps a new cluster on the same object storage.
    pub async fn replace_cluster(mut self, config: ShardConfig) -> Self {
        self.crash_all_nodes().await;
        Self::start_on_store(config, self.store, 0).await
    }

    pub async fn take_over_storage(&self, force: bool) -> Result<()> {
        self.wait_for_leader().await.check_takeover().await?;
        self.ownerships[&2].0.take_over_storage(Takeover { force, ..Default::default() }).await
    }

    /// Does what `lazypage cluster rebuild` does.
    pub async fn rebuild_shard(&self, options: RebuildOptions) -> Result<RebuildReport> {
        if !options.is_dry_run {
            self.take_over_storage(false).await?;
        }
        self.wait_for_leader().await.rebuild_from_object_storage(options).await
    }

    /// Cuts the power of all nodes, starts them again and returns the leader.
    pub async fn restart_all_nodes(&mut self) -> Shard {
        let leader = self.restart_without_activation().await;
        let ownership = self.ownerships[&1].0.clone();
        // As `lazypage cluster activate` does.
        tokio::spawn(async move { ownership.end_deferral().await });
        leader
    }

    pub async fn restart_without_activation(&mut self) -> Shard {
        self.crash_all_nodes().await;
        for node_id in self.cluster.list_node_ids() {
            self.restart_node(node_id).await;
        }
        self.wait_for_leader().await
    }
}
