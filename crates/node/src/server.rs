//! Starts and stops the parts of a node.

use std::{sync::Arc, time::Duration};

use anyhow::Context as _;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::OptionFuture, stream::BoxStream};
use lazypage_consensus::{ConsensusThread, FileDisk, GroupId, Host, HostConfig};
use lazypage_layers::{CacheOptions, LayerStore};
use lazypage_placement::{Directory, METADATA_GROUP_ID, bootstrap_cluster};
use lazypage_shard::{Ownership, ShardConfig, WallClock, encode_forced_recovery_command};
use lazypage_store::{ObjectStorage, ObjectStorageConfig, serve_monitoring};
use lazypage_transport::{
    keys::PeerIdentity,
    peer::{PeerClient, PeerError, PeerServer, Responder, Service},
    server::{DeviceServer, DeviceServerConfig},
    token::TokenVerifier,
};
use object_store::{
    ObjectStore,
    throttle::{ThrottleConfig, ThrottledStore},
};
use tokio::{net::TcpListener, runtime::Handle, time::sleep};

use crate::{
    NodeAddress, NodeConfig,
    assembly::{ENCODED_REQUEST_DIVISOR, Forwarder, NodeParts},
    clock::Clock,
    node::Node,
    operations::cluster::{check_readiness, run_storage_monitor},
    routing::handle_forwarded_request,
    runtimes::{get_background_runtime, get_peer_runtime},
    test_hooks::TestHooks,
    topology::{PeerNetwork, create_peer_handler, read_busy_time},
};

/// How long a stopping node waits for the requests that it has accepted.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_REQUEST_MEMORY_BYTES: usize = 512 << 20;

/// The Raft host of a node, and what it needs to reach the others.
struct Consensus {
    identity: PeerIdentity,
    peers: PeerClient,
    directory: Arc<Directory>,
    host: Host,
}

impl Consensus {
    /// The groups and their connections run on `runtime`.
    async fn open(config: &NodeConfig, runtime: Handle) -> anyhow::Result<Self> {
        anyhow::ensure!(config.shard_count > 0, "shard_count is 0");
        let identity = PeerIdentity::load(&config.key_dir)
            .with_context(|| format!("cannot load keys from {}", config.key_dir.display()))?;
        let disk = FileDisk::open(config.data_dir.join("log"))
            .with_context(|| format!("cannot open the log in {}", config.data_dir.display()))?;
        let peers = PeerClient::new(&identity);
        let directory = Directory::open(Some(config.data_dir.join("topology")), &config.nodes);
        let network = PeerNetwork {
            peers: {
                let _guard = runtime.enter();
                PeerClient::new(&identity)
            },
            directory: directory.clone(),
            service: Service::Raft,
        };
        let host_config = HostConfig { runtime: Some(runtime), ..HostConfig::default() };
        let host = Host::open(config.id, host_config, Arc::new(disk), Arc::new(network)).await?;
        Ok(Self { identity, peers, directory, host })
    }
}

/// Makes this node an initial voter. Run once on each initial node, before its first start.
pub async fn bootstrap_node(config: &NodeConfig) -> anyhow::Result<()> {
    let Consensus { host, directory, .. } = Consensus::open(config, Handle::current()).await?;
    bootstrap_cluster(&host, &directory, &config.nodes, config.shard_count).await?;
    host.shutdown().await;
    Ok(())
}

/// Makes this stopped node the only voter of each of `group_ids`, by default of every group that it
/// holds, and returns them. Commits that its log lacks are lost, and the volumes get new ids.
pub async fn force_node(
    config: &NodeConfig,
    mut group_ids: Vec<GroupId>,
) -> anyhow::Result<Vec<GroupId>> {
    let Consensus { host, .. } = Consensus::open(config, Handle::current()).await?;
    let stored_groups = host.list_stored_groups();
    anyhow::ensure!(!stored_groups.is_empty(), "{} holds no replica", config.data_dir.display());
    if group_ids.is_empty() {
        group_ids.clone_from(&stored_groups);
    }
    for group_id in &group_ids {
        anyhow::ensure!(
            stored_groups.contains(group_id),
            "this node holds no replica of group {group_id}"
        );
        // A replica without a checkpoint may be arbitrarily old, and would sweep newer layers away.
        anyhow::ensure!(
            *group_id == METADATA_GROUP_ID || host.has_stored_snapshot(*group_id),
            "the replica of shard {group_id} has no checkpoint; rebuild the cluster from object storage"
        );
    }
    for &group_id in &group_ids {
        let command =
            (group_id != METADATA_GROUP_ID).then(|| encode_forced_recovery_command(rand::random()));
        host.force_group(group_id, command).await?;
    }
    host.shutdown().await;
    Ok(group_ids)
}

/// Serves until `shutdown` completes, then hands over leadership and returns.
///
/// The node starts its own executable with [`crate::WORKER_COMMAND`], which must then call
/// [`crate::run_sql_worker`].
pub async fn run_node(
    config: NodeConfig,
    shutdown: impl Future<Output = ()> + Send,
) -> anyhow::Result<()> {
    let consensus_thread = ConsensusThread::start().context("cannot start the consensus thread")?;
    let consensus = Consensus::open(&config, consensus_thread.get_runtime()).await?;
    let (address, identity) = (config.peer_listen, consensus.identity.clone());
    let peer_server = get_peer_runtime()
        .spawn(async move { PeerServer::bind(address, &identity).await })
        .await?
        .with_context(|| format!("cannot listen on peer_listen {}", config.peer_listen))?;
    let (host, peers) = (consensus.host.clone(), consensus.peers.clone());
    let hooks = TestHooks::from_environment();
    let node = Arc::new(start_node(&config, consensus, hooks.as_ref())?);
    let clock_offsets = hooks.as_ref().map(|hooks| follow_clock_offset(hooks, &node));
    node.admission.watch_runtime(&consensus_thread.get_runtime());
    register_peer_handlers(&peer_server, &node);
    let device_config = DeviceServerConfig {
        node_id: config.id,
        browser_certificate: config.tuning.browser_certificate.clone(),
        max_request_bytes: config.tuning.request_memory_bytes / ENCODED_REQUEST_DIVISOR,
        ..DeviceServerConfig::new(config.device_listen, &config.key_dir)
    };
    let list_peer_addresses = || {
        let directory = &node.topology.directory;
        let other_ids = directory.list_nodes().into_iter().filter(|id| *id != config.id);
        other_ids.filter_map(|id| Some(directory.get_address(id)?.peer_address)).collect()
    };
    let keys = device_config.first_flight_keys.clone();
    let device_server = DeviceServer::bind(device_config, node.clone())
        .await
        .with_context(|| format!("cannot listen on device_listen {}", config.device_listen))?;
    let listener = OptionFuture::from(config.metrics_listen.map(TcpListener::bind)).await;
    let monitored_node = node.clone();
    let monitoring = (listener.transpose().context("cannot listen on metrics_listen")?)
        .map(|listener| serve_monitoring(listener, move || check_readiness(&monitored_node)));
    tracing::info!(name = node.name, address = %config.device_listen, "the node is listening");

    tokio::select! {
        () = shutdown => {}
        error = host.wait_for_failure() => return Err(error.into()),
        () = node.run_maintenance() => {}
        () = keys.run_exchange(&peer_server, &peers, list_peer_addresses) => {}
        () = run_storage_monitor(&node) => {}
        Some(()) = OptionFuture::from(monitoring) => {}
        Some(()) = OptionFuture::from(clock_offsets) => {}
    }
    host.release_leadership().await;
    let drain = async {
        while node.count_requests() > 0 {
            sleep(Duration::from_millis(5)).await;
        }
    };
    let _ = tokio::time::timeout(DRAIN_TIMEOUT, drain).await;
    drop(device_server);
    node.stop_services();
    host.shutdown().await;
    Ok(())
}

fn start_node(
    config: &NodeConfig,
    consensus: Consensus,
    hooks: Option<&TestHooks>,
) -> anyhow::Result<Node> {
    let Consensus { peers, directory, host, .. } = consensus;
    let (tuning, clock) = (&config.tuning, Clock::default());
    anyhow::ensure!(
        tuning.request_memory_bytes >= MIN_REQUEST_MEMORY_BYTES,
        "request_memory_bytes is {}, below the minimum of {MIN_REQUEST_MEMORY_BYTES}",
        tuning.request_memory_bytes
    );
    let storage_delay = hooks.map_or(Duration::ZERO, TestHooks::read_storage_delay);
    let storage = ObjectStorage::open(&config.object_storage, &config.key_dir)?;
    let object_store = add_storage_delay(storage.store, storage_delay);
    let cache_directory = config.data_dir.join("cache");
    std::fs::create_dir_all(&cache_directory)?;
    let cache_options = CacheOptions {
        memory_bytes: tuning.memory_cache_bytes,
        disk_directory: (tuning.disk_cache_bytes > 0).then_some(cache_directory),
        disk_bytes: tuning.disk_cache_bytes,
        ..match config.object_storage {
            ObjectStorageConfig::Store { .. } if storage_delay.is_zero() => {
                CacheOptions::for_low_latency()
            }
            _ => CacheOptions::default(),
        }
    };
    let layer_store = LayerStore::open(object_store.clone(), cache_options)?;
    if let Some(reader) = storage.local_reader.filter(|_| storage_delay.is_zero()) {
        layer_store.set_local_reader(reader);
    }
    let shard_clock = clock.clone();
    let shard_config = ShardConfig {
        shard_count: config.shard_count,
        ownership: Some(Ownership::new(object_store.clone(), config.shard_count)),
        deleted_volume_retention: tuning.deleted_volume_retention,
        snapshot_retention: tuning.retention,
        lease_duration: tuning.lease,
        hourly_retention: tuning.hourly_retention,
        min_outcome_retention: tuning.outcome_retention,
        compaction_pause_file: hooks.map(TestHooks::get_compaction_pause_file),
        flush_bytes: tuning.flush_bytes,
        flush_interval: tuning.flush_interval,
        checkpoint_interval: tuning.checkpoint_interval,
        max_backlog_bytes: tuning.max_backlog_bytes,
        background_runtime: Some(get_background_runtime()),
        wall_clock: WallClock(Arc::new(move || shard_clock.read_time_ms())),
        ..ShardConfig::default()
    };
    let control_network = Arc::new(PeerNetwork {
        peers: peers.clone(),
        directory: directory.clone(),
        service: Service::Control,
    });
    let parts = NodeParts {
        host,
        directory,
        control_network,
        forwarder: Arc::new(peers),
        object_store,
        layer_store,
        shard_config,
        token_verifier: TokenVerifier::load(&config.key_dir).context("cannot load token keys")?,
        clock,
        read_busy_time,
    };
    Node::assemble(parts, tuning)
}

impl Forwarder for PeerClient {
    fn forward_message(
        &self,
        target: &NodeAddress,
        lane: u8,
        message: Bytes,
    ) -> Result<BoxStream<'static, Result<Bytes, PeerError>>, PeerError> {
        let channel = self.get_channel(&target.peer_address, Service::Forward, lane);
        Ok(channel.start_call(message)?.boxed())
    }
}

fn add_storage_delay(store: Arc<dyn ObjectStore>, delay: Duration) -> Arc<dyn ObjectStore> {
    if delay.is_zero() {
        return store;
    }
    let throttle = ThrottleConfig {
        wait_delete_per_call: delay,
        wait_get_per_call: delay,
        wait_list_per_call: delay,
        wait_put_per_call: delay,
        ..ThrottleConfig::default()
    };
    Arc::new(ThrottledStore::new(store, throttle))
}

fn register_peer_handlers(server: &PeerServer, node: &Arc<Node>) {
    let host = node.topology.local.host.clone();
    let handle_raft = move |request| {
        let host = host.clone();
        async move { host.handle_request(request).await.ok() }.boxed()
    };
    server.register_handler(Service::Raft, create_peer_handler(handle_raft));
    let placement = node.topology.placement.clone();
    let handle_control = move |request| {
        let placement = placement.clone();
        async move { placement.handle_request(request).await.ok() }.boxed()
    };
    server.register_handler(Service::Control, create_peer_handler(handle_control));
    let (node, runtime) = (node.clone(), Handle::current());
    let handle_forward = move |message: Bytes, responder: Responder| {
        runtime.spawn(handle_forwarded_request(node.clone(), message, responder));
    };
    server.register_handler(Service::Forward, Arc::new(handle_forward));
}

async fn follow_clock_offset(hooks: &TestHooks, node: &Node) {
    loop {
        node.clock.set_offset(hooks.read_clock_offset_ms(node.id));
        sleep(Duration::from_millis(100)).await;
    }
}
