//! One simulated process: a Raft host, and the real node on simulated networks and storage.

use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream, stream::BoxStream};
use lazypage_consensus::{BoxError, GroupId, Host, HostConfig, Network, NodeId};
use lazypage_layers::{CacheOptions, LayerStore};
use lazypage_node::{Forwarder, NodeParts, Tuning, serve_forwarded_request};
use lazypage_placement::{Directory, NodeAddress, Placement, bootstrap_cluster};
use lazypage_shard::{Ownership, Shard, ShardConfig};
use lazypage_transport::{peer::PeerError, server::FrameSink, token::TokenVerifier};
use object_store::ObjectStore;
use rand::{random_bool, random_range};
use tokio::sync::watch;

use crate::world::World;

pub struct Node {
    pub host: Host,
    pub placement: Placement,
    pub directory: Arc<Directory>,
    pub server: lazypage_node::Node,
    pub ownership: Option<Ownership>,
    is_crashed: watch::Sender<bool>,
}

/// Carries placement requests and forwarded ones, subject to the partitions of the Raft network.
#[derive(Clone)]
struct PeerNetwork {
    world: Weak<World>,
    node_id: NodeId,
}

impl PeerNetwork {
    /// Waits for the delay of a message, or for ever if its link is blocked.
    async fn carry_message(&self, source: NodeId, target: NodeId) -> Option<Arc<World>> {
        let world = self.world.upgrade()?;
        tokio::time::sleep(Duration::from_millis(random_range(0..5))).await;
        if world.network.is_link_blocked(source, target) {
            return std::future::pending().await;
        }
        Some(world)
    }

    async fn connect_to(&self, target: NodeId) -> Option<Arc<Node>> {
        self.carry_message(self.node_id, target).await?.get_node(target)
    }
}

#[async_trait]
impl Network for PeerNetwork {
    async fn send_request(&self, target: NodeId, request: Bytes) -> Result<Bytes, BoxError> {
        let node = self.connect_to(target).await.ok_or("the connection was refused")?;
        let reply = node.run_until_crash(node.placement.handle_request(request)).await;
        Ok(reply.ok_or("the connection was reset")??)
    }
}

impl Forwarder for PeerNetwork {
    fn forward_message(
        &self,
        target: &NodeAddress,
        _lane: u8,
        message: Bytes,
    ) -> Result<BoxStream<'static, Result<Bytes, PeerError>>, PeerError> {
        let (network, target) = (self.clone(), target.id);
        let start_call = async move {
            let Some(node) = network.connect_to(target).await else {
                return stream::iter([Err(PeerError::NotSent("the node is down".into()))]).boxed();
            };
            let (sink, frames) = FrameSink::create_channel();
            let call = tokio::spawn(async move {
                node.run_until_crash(serve_forwarded_request(&node.server, message, sink)).await
            });
            let frames =
                stream::unfold((frames, network), move |(mut frames, network)| async move {
                    let bytes = frames.recv().await?;
                    network.carry_message(target, network.node_id).await?;
                    Some((Ok(bytes), (frames, network)))
                });
            let failure =
                call.map(|it| it.ok().flatten().is_none().then_some(Err(PeerError::Aborted)));
            frames.chain(failure.map(stream::iter).flatten_stream()).boxed()
        };
        Ok(start_call.flatten_stream().boxed())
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
            heartbeat_interval: Duration::from_millis(if random_bool(0.15) {
                random_range(180..400)
            } else {
                random_range(60..=180)
            }),
            segment_bytes: random_range(2_000..50_000),
            marker_store: Some(world.marker_store.clone()),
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
        let memory_bytes = 1 << random_range(world.cache_size_exponents.clone());
        let cache = CacheOptions { memory_bytes, ..Default::default() };
        world.network.attach_host(host.clone());
        let network = Arc::new(PeerNetwork { world: Arc::downgrade(world), node_id });
        let shard_count = world.shard_config.shard_count;
        let ownership = world.has_ownership.then(|| Ownership::new(storage.clone(), shard_count));
        let parts = NodeParts {
            host: host.clone(),
            directory: directory.clone(),
            control_network: network.clone(),
            forwarder: network,
            layer_store: LayerStore::open(storage.clone(), cache).expect("a cache in memory"),
            object_store: storage,
            shard_config: ShardConfig {
                ownership: ownership.clone(),
                ..world.shard_config.clone()
            },
            token_verifier: TokenVerifier::load(&world.directory).expect("the key exists"),
            clock: Default::default(),
            read_busy_time: || Duration::ZERO,
        };
        let tuning = Tuning { placement: world.placement_config.clone(), ..Tuning::default() };
        let server =
            lazypage_node::Node::assemble(parts, &tuning).expect("the node has an address");
        if world.forces_offload {
            server.force_offload();
        }
        let placement = server.get_placement().clone();
        Self {
            host,
            placement,
            directory,
            server,
            ownership,
            is_crashed: watch::Sender::new(false),
        }
    }

    pub fn get_shard(&self, shard_id: GroupId) -> Option<Shard> {
        self.server.get_shard(shard_id)
    }

    /// Runs the node's periodic work, until its host fails.
    pub async fn run_until_failure(&self) -> impl std::fmt::Display + use<> {
        tokio::select! {
            biased;
            error = self.host.wait_for_failure() => error,
            () = self.server.run_maintenance() => unreachable!("the maintenance never ends"),
            () = self.server.run_storage_monitor(), if self.ownership.is_some() => {
                unreachable!("the monitor never ends")
            }
        }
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
        self.server.stop_services();
    }
}
