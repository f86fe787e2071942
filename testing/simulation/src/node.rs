//! One simulated process: a Raft host, the placement service and shard replicas.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use lazypage_consensus::{
    BoxError, GroupHandle, GroupId, GroupOptions, Host, HostConfig, Network, NodeId,
};
use lazypage_layers::{CacheOptions, LayerStore};
use lazypage_placement::{Directory, Placement, ShardHost, bootstrap_cluster};
use lazypage_shard::{Shard, ShardConfig};
use object_store::ObjectStore;
use parking_lot::Mutex;
use rand::random_range;
use tokio::sync::watch;

use crate::world::World;

pub struct Node {
    pub host: Host,
    pub placement: Placement,
    pub directory: Arc<Directory>,
    shards: Arc<Shards>,
    is_crashed: watch::Sender<bool>,
}

struct Shards {
    host: Host,
    storage: Arc<dyn ObjectStore>,
    layer_store: LayerStore,
    config: ShardConfig,
    by_id: Mutex<BTreeMap<GroupId, Shard>>,
}

impl ShardHost for Shards {
    fn start_shard(&self, id: GroupId, options: GroupOptions) -> Result<GroupHandle, BoxError> {
        let (storage, layer_store) = (self.storage.clone(), self.layer_store.clone());
        let shard =
            Shard::open(&self.host, id, options, storage, layer_store, self.config.clone())?;
        self.by_id.lock().insert(id, shard.clone());
        Ok(shard.get_group().get_handle())
    }

    fn stop_shard(&self, id: GroupId) {
        self.by_id.lock().remove(&id).inspect(|shard| shard.stop_background_tasks());
    }

    fn read_busy_time(&self) -> Duration {
        Duration::ZERO
    }
}

/// Carries placement requests, subject to the partitions of the Raft network.
struct ControlNetwork {
    world: Weak<World>,
    node_id: NodeId,
}

#[async_trait]
impl Network for ControlNetwork {
    async fn send_request(&self, target: NodeId, request: Bytes) -> Result<Bytes, BoxError> {
        let world = self.world.upgrade().ok_or("the simulation has ended")?;
        tokio::time::sleep(Duration::from_millis(random_range(0..5))).await;
        if world.network.is_link_blocked(self.node_id, target) {
            return std::future::pending().await;
        }
        let node = world.get_node(target).ok_or("the connection was refused")?;
        let reply = node.run_until_crash(node.placement.handle_request(request)).await;
        Ok(reply.ok_or("the connection was reset")??)
    }
}

impl Node {
    pub async fn start(
        world: &Arc<World>,
        node_id: NodeId,
        directory: Arc<Directory>,
        is_bootstrap: bool,
    ) -> Self {
        let config = HostConfig {
            // Timers that differ between nodes stand for clock drift and pauses: a slow leader
            // still serves after a fast follower has replaced it.
            heartbeat_interval: Duration::from_millis(random_range(60..=180)),
            segment_bytes: random_range(2_000..50_000),
            ..Default::default()
        };
        let disk = world.disks[&node_id].open_handle();
        let endpoint = world.network.create_endpoint(node_id);
        let host = Host::open(node_id, config, disk, endpoint).await.expect("the log opens");
        if is_bootstrap {
            let (nodes, shard_count) = (&world.founding_nodes, world.shard_config.shard_count);
            bootstrap_cluster(&host, &directory, nodes, shard_count).await.expect("bootstrap");
        }
        let storage: Arc<dyn ObjectStore> = Arc::new(world.storage.clone());
        let cache = CacheOptions { memory_bytes: 1 << random_range(10..22), ..Default::default() };
        let shards = Arc::new(Shards {
            host: host.clone(),
            layer_store: LayerStore::open(storage.clone(), cache).expect("a cache in memory"),
            storage,
            config: world.shard_config.clone(),
            by_id: Mutex::default(),
        });
        world.network.attach_host(host.clone());
        let network = Arc::new(ControlNetwork { world: Arc::downgrade(world), node_id });
        let config = world.placement_config.clone();
        let placement =
            Placement::start(host.clone(), directory.clone(), network, shards.clone(), config)
                .expect("the node has an address");
        Self { host, placement, directory, shards, is_crashed: watch::Sender::new(false) }
    }

    pub fn get_shard(&self, shard_id: GroupId) -> Option<Shard> {
        self.shards.by_id.lock().get(&shard_id).cloned()
    }

    /// Returns the output of `operation`, unless the node crashes first.
    pub async fn run_until_crash<T>(&self, operation: impl Future<Output = T>) -> Option<T> {
        let mut is_crashed = self.is_crashed.subscribe();
        tokio::select! {
            biased;
            _ = is_crashed.wait_for(|is_crashed| *is_crashed) => None,
            output = operation => Some(output),
        }
    }

    /// Stops everything but the host, without waiting.
    pub fn stop_services(&self) {
        self.is_crashed.send_replace(true);
        self.placement.stop();
        std::mem::take(&mut *self.shards.by_id.lock())
            .values()
            .for_each(Shard::stop_background_tasks);
    }
}
