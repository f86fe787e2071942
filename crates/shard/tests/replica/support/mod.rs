//! A three-node shard in memory.

mod model;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use lazypage_consensus::{GroupOptions, HostConfig, NodeId, testing::TestCluster};
use lazypage_core::{ErrorKind, Result};
use lazypage_layers::{CacheOptions, LayerStore};
pub use lazypage_shard::testing::FaultyStore;
use lazypage_shard::{Shard, ShardConfig};
pub use model::*;
use tokio::time::sleep;

const SHARD_ID: u32 = 0;

/// Returns settings under which a superseded snapshot expires after a second.
pub fn create_short_retention_config() -> ShardConfig {
    ShardConfig { snapshot_retention: Duration::from_secs(1), ..ShardConfig::default() }
}

pub async fn sleep_seconds(seconds: u64) {
    sleep(Duration::from_secs(seconds)).await;
}

#[track_caller]
pub fn assert_error<T>(result: Result<T>, expected: ErrorKind) {
    assert_eq!(result.map(drop).map_err(|error| error.kind), Err(expected));
}

pub struct TestShard {
    pub cluster: TestCluster,
    pub store: FaultyStore,
    /// The settings of nodes that start from now on.
    pub config: ShardConfig,
    pub replicas: BTreeMap<NodeId, Shard>,
}

impl TestShard {
    pub async fn start(config: ShardConfig) -> Self {
        Self::start_on_store(config, FaultyStore::new(0), 0).await
    }

    pub async fn start_on_store(config: ShardConfig, store: FaultyStore, seed: u64) -> Self {
        let cluster = TestCluster::start_with_config(3, HostConfig::default(), seed).await;
        let mut shard = Self { cluster, store, config, replicas: BTreeMap::new() };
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
        let replica =
            Shard::open(&host, SHARD_ID, options, store, layer_store, self.config.clone());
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

    /// Cuts the power of all nodes, starts them again and returns the leader.
    pub async fn restart_all_nodes(&mut self) -> Shard {
        self.crash_all_nodes().await;
        for node_id in self.cluster.list_node_ids() {
            self.restart_node(node_id).await;
        }
        self.wait_for_leader().await
    }
}
