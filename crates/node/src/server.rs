//! Starts and stops the parts of a node.

use std::{sync::Arc, time::Duration};

use anyhow::Context as _;
use bytes::Bytes;
use futures::{FutureExt, future::OptionFuture};
use lazypage_consensus::{ConsensusThread, FileDisk, GroupId, Host, HostConfig};
use lazypage_layers::{CacheOptions, LayerStore};
use lazypage_placement::{
    Directory, METADATA_GROUP_ID, PeerGuard, Topology, bootstrap_cluster, force_metadata_group,
};
use lazypage_shard::{Ownership, ShardConfig, WallClock, encode_forced_recovery_command};
use lazypage_store::{ObjectStorage, ObjectStorageConfig, StoreClient, serve_monitoring};
use lazypage_transport::{
    keys::PeerIdentity,
    peer::{PeerClient, PeerServer, Responder, Service},
    server::{DeviceServer, DeviceServerConfig},
    token::TokenVerifier,
};
use object_store::{
    ObjectStore,
    throttle::{ThrottleConfig, ThrottledStore},
};
use tokio::{net::TcpListener, runtime::Handle, time::sleep};

use crate::{
    NodeConfig,
    assembly::{ENCODED_REQUEST_DIVISOR, NodeParts},
    clock::Clock,
    node::Node,
    operations::cluster::{Location, check_readiness, run_storage_monitor},
    routing::handle_forwarded_request,
    runtimes::{get_background_runtime, get_peer_runtime},
    sandbox::MIN_INLINE_WORKER_BYTES,
    test_hooks::TestHooks,
    topology::{
        MembershipMarkers, PeerNetwork, create_guarded_handler, create_peer_handler, read_busy_time,
    },
};

/// How long a stopping node waits for the requests that it has accepted.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_REQUEST_MEMORY_BYTES: usize = 512 << 20;

/// The Raft host of a node, and what it needs to reach the others.
struct Consensus {
    identity: PeerIdentity,
    peers: PeerClient,
    guard: PeerGuard,
    control_network: Arc<PeerNetwork>,
    directory: Arc<Directory>,
    host: Host,
}

impl Consensus {
    /// The groups and their connections run on `runtime`. A host that starts no group needs no `storage`.
    async fn open(
        config: &NodeConfig,
        disk: FileDisk,
        runtime: Handle,
        storage: Option<&NodeStorage>,
    ) -> anyhow::Result<Self> {
        anyhow::ensure!(config.shard_count > 0, "shard_count is 0");
        let identity = PeerIdentity::load(&config.key_dir)
            .with_context(|| format!("cannot load keys from {}", config.key_dir.display()))?;
        let peers = PeerClient::new(&identity);
        let increment =
            TestHooks::from_environment().map_or(0, |hooks| hooks.read_version_increment());
        let directory = Directory::open_with_max_version(
            Some(config.data_dir.join("topology")),
            &config.nodes,
            lazypage_placement::MAX_CLUSTER_VERSION.saturating_add(increment),
        );
        directory.check_failure()?;
        check_shard_count(&directory.get_topology(), config)?;
        let guard = PeerGuard {
            node_id: config.id,
            shard_count: config.shard_count,
            directory: directory.clone(),
        };
        let raft_peers = {
            let _runtime_guard = runtime.enter();
            PeerClient::new(&identity)
        };
        let network = PeerNetwork::new(raft_peers, guard.clone(), Service::Raft);
        let marker_store = storage.map(|NodeStorage { store, ownership, .. }| {
            let (store, ownership) = (store.clone(), ownership.clone());
            Arc::new(MembershipMarkers { store, directory: directory.clone(), ownership }) as _
        });
        let host_config =
            HostConfig { runtime: Some(runtime), marker_store, ..HostConfig::default() };
        let host = Host::open(config.id, host_config, Arc::new(disk), network).await?;
        let control_network = PeerNetwork::new(peers.clone(), guard.clone(), Service::Control);
        Ok(Self { identity, peers, guard, control_network, directory, host })
    }
}

/// Opens the log, whose lock keeps a second process out of the node's directory.
fn open_log(config: &NodeConfig) -> anyhow::Result<FileDisk> {
    FileDisk::open(config.data_dir.join("log"))
        .with_context(|| format!("cannot open the log in {}", config.data_dir.display()))
}

/// Names hash to shards, so a node with another count would look for volumes in the wrong ones.
fn check_shard_count(topology: &Topology, config: &NodeConfig) -> anyhow::Result<()> {
    match topology.get_shard_count().filter(|count| *count != config.shard_count) {
        Some(count) => anyhow::bail!(
            "shard_count is {}, but the cluster was created with {count} shards",
            config.shard_count
        ),
        None => Ok(()),
    }
}

/// Returns once the node learns a topology with another number of shards.
async fn watch_shard_count(directory: &Directory, config: &NodeConfig) -> anyhow::Result<()> {
    let mut topology = directory.watch_topology();
    check_shard_count(
        topology.wait_for(|it| check_shard_count(it, config).is_err()).await?.as_ref(),
        config,
    )
}

/// A node's connection to object storage.
struct NodeStorage {
    store: Arc<dyn ObjectStore>,
    layer_store: LayerStore,
    ownership: Ownership,
    store_client: Option<StoreClient>,
}

impl NodeStorage {
    fn open(config: &NodeConfig, hooks: Option<&TestHooks>) -> anyhow::Result<Self> {
        let tuning = &config.tuning;
        let storage_delay = hooks.map_or(Duration::ZERO, TestHooks::read_storage_delay);
        let storage = ObjectStorage::open(&config.object_storage, &config.key_dir)?;
        let object_store = add_storage_delay(storage.store, storage_delay);
        let cache_directory = config.data_dir.join("cache");
        std::fs::create_dir_all(&cache_directory)?;
        let default_options = match config.object_storage {
            ObjectStorageConfig::Store { .. } if storage_delay.is_zero() => {
                CacheOptions::for_low_latency()
            }
            _ => CacheOptions::default(),
        };
        let cache_options = CacheOptions {
            memory_bytes: tuning.memory_cache_bytes
                - tuning.memory_cache_bytes / crate::sandbox::PRELUDE_CACHE_DIVISOR,
            disk_directory: Some(cache_directory),
            disk_bytes: tuning.disk_cache_bytes.unwrap_or(default_options.disk_bytes),
            ..default_options
        };
        let layer_store = LayerStore::open(object_store.clone(), cache_options)?;
        if let Some(reader) = storage.local_reader.filter(|_| storage_delay.is_zero()) {
            layer_store.set_local_reader(reader);
        }
        let ownership = Ownership::new(object_store.clone(), config.shard_count);
        Ok(Self { store: object_store, layer_store, ownership, store_client: storage.store_client })
    }
}

/// Makes this node an initial voter. Run once on each initial node, before its first start.
pub async fn bootstrap_node(config: &NodeConfig) -> anyhow::Result<()> {
    let Consensus { host, directory, .. } =
        Consensus::open(config, open_log(config)?, Handle::current(), None).await?;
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
    let Consensus { host, directory, .. } =
        Consensus::open(config, open_log(config)?, Handle::current(), None).await?;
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
        if group_id == METADATA_GROUP_ID {
            force_metadata_group(&host, &directory).await?;
        } else {
            let (time_ms, version) =
                (Clock::default().read_time_ms(), directory.get_topology().cluster_version);
            let command = encode_forced_recovery_command(rand::random(), time_ms, version);
            host.force_group(group_id, Some(command)).await?;
        }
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
    let (disk, hooks) = (open_log(&config)?, TestHooks::from_environment());
    let storage = NodeStorage::open(&config, hooks.as_ref())?;
    let consensus =
        Consensus::open(&config, disk, consensus_thread.get_runtime(), Some(&storage)).await?;
    let (host, peers, guard) =
        (consensus.host.clone(), consensus.peers.clone(), consensus.guard.clone());
    let location =
        Location::new(&config, consensus.directory.clone(), storage.store_client.clone())?;
    let control_network = consensus.control_network.clone();
    control_network.check_no_duplicate().await?;
    let (address, identity) = (config.peer_listen, consensus.identity.clone());
    let peer_server = get_peer_runtime()
        .spawn(async move { PeerServer::bind(address, &identity).await })
        .await?
        .with_context(|| format!("cannot listen on peer_listen {}", config.peer_listen))?;
    let node = Arc::new(start_node(&config, consensus, storage, hooks.as_ref())?);
    let clock_offsets = hooks.as_ref().map(|hooks| follow_clock_offset(hooks, &node));
    node.admission.watch_runtime(&consensus_thread.get_runtime());
    register_peer_handlers(&peer_server, &guard, &node);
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
        error = node.get_placement().wait_for_failure() => return Err(error.into()),
        error = control_network.wait_for_failed_bootstrap() => return Err(error),
        result = watch_shard_count(&node.topology.directory, &config) => return result,
        () = node.run_maintenance() => {}
        () = keys.run_exchange(&peer_server, &peers, list_peer_addresses) => {}
        () = run_storage_monitor(&node, Arc::new(location)) => {}
        Some(()) = OptionFuture::from(monitoring) => {}
        Some(()) = OptionFuture::from(clock_offsets) => {}
    }
    node.get_placement().demote_silent_voters().await;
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
    NodeStorage { store: object_store, layer_store, ownership, .. }: NodeStorage,
    hooks: Option<&TestHooks>,
) -> anyhow::Result<Node> {
    let Consensus { peers, guard, control_network, directory, host, .. } = consensus;
    let (tuning, clock) = (&config.tuning, Clock::default());
    anyhow::ensure!(
        tuning.request_memory_bytes >= MIN_REQUEST_MEMORY_BYTES,
        "request_memory_bytes is {}, below the minimum of {MIN_REQUEST_MEMORY_BYTES}",
        tuning.request_memory_bytes
    );
    anyhow::ensure!(
        tuning.inline_sql_memory_bytes >= MIN_INLINE_WORKER_BYTES,
        "inline_sql_memory_bytes is {}, below the minimum of {MIN_INLINE_WORKER_BYTES}",
        tuning.inline_sql_memory_bytes
    );
    let shard_clock = clock.clone();
    let shard_config = ShardConfig {
        shard_count: config.shard_count,
        ownership: Some(ownership),
        deleted_volume_retention: tuning.deleted_volume_retention,
        snapshot_retention: tuning.retention,
        lease_duration: tuning.lease,
        minute_retention: tuning.minute_retention,
        hourly_retention: tuning.hourly_retention,
        min_outcome_retention: tuning.outcome_retention,
        compaction_pause_file: hooks.map(TestHooks::get_compaction_pause_file),
        flush_bytes: tuning.flush_bytes,
        flush_interval: tuning.flush_interval,
        checkpoint_interval: tuning.checkpoint_interval,
        request_budget: matches!(config.object_storage, ObjectStorageConfig::S3(_))
            .then(Default::default),
        max_backlog_bytes: tuning.max_backlog_bytes,
        background_runtime: Some(get_background_runtime()),
        wall_clock: WallClock(Arc::new(move || shard_clock.read_time_ms())),
        ..ShardConfig::default()
    };
    let parts = NodeParts {
        host,
        directory,
        control_network,
        forwarder: PeerNetwork::new(peers, guard, Service::Forward),
        object_store,
        layer_store,
        shard_config,
        token_verifier: TokenVerifier::load(&config.key_dir).context("cannot load token keys")?,
        clock,
        read_busy_time,
    };
    Node::assemble(parts, tuning)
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

fn register_peer_handlers(server: &PeerServer, guard: &PeerGuard, node: &Arc<Node>) {
    let host = node.topology.local.host.clone();
    let handle_raft = move |request| {
        let host = host.clone();
        async move { host.handle_request(request).await.ok() }.boxed()
    };
    server.register_handler(Service::Raft, create_peer_handler(guard.clone(), handle_raft));
    let placement = node.topology.placement.clone();
    let handle_control = move |request| {
        let placement = placement.clone();
        async move { placement.handle_request(request).await.ok() }.boxed()
    };
    server.register_handler(Service::Control, create_peer_handler(guard.clone(), handle_control));
    let (node, runtime) = (node.clone(), Handle::current());
    let handle_forward = move |message: Bytes, responder: Responder| {
        runtime.spawn(handle_forwarded_request(node.clone(), message, responder));
    };
    server
        .register_handler(Service::Forward, create_guarded_handler(guard.clone(), handle_forward));
}

async fn follow_clock_offset(hooks: &TestHooks, node: &Node) {
    loop {
        node.clock.set_offset(hooks.read_clock_offset_ms(node.id));
        sleep(Duration::from_millis(100)).await;
    }
}
