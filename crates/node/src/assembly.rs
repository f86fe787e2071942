//! Builds a node from parts that hide all of its I/O, so that the seeded simulation runs the same
//! code as `lazypage node`.

use std::{sync::Arc, time::Duration};

use anyhow::Context as _;
use bytes::Bytes;
use futures::stream::BoxStream;
use lazypage_backup::RestoreSource;
use lazypage_consensus::{GroupId, Host, Network};
use lazypage_layers::LayerStore;
use lazypage_placement::{Directory, NodeAddress, Placement};
use lazypage_shard::{ClusterVersionGate, Shard, ShardConfig};
use lazypage_transport::{peer::PeerError, token::TokenVerifier};
use object_store::ObjectStore;

use crate::{
    Tuning,
    admission::Admission,
    clock::Clock,
    memory::MemoryBudget,
    node::Node,
    operations::cluster::{Location, run_storage_monitor},
    sandbox::{InlinePool, PRELUDE_CACHE_DIVISOR, PreludeCache, WORKER_MEMORY_BYTES, WorkerPool},
    sequencer::Sequencers,
    telemetry::update_gauges,
    topology::{LocalShards, Topology},
};

/// The part of `request_memory_bytes` for the encoded form of requests.
pub(crate) const ENCODED_REQUEST_DIVISOR: usize = 8;

/// Carries a request to [`crate::serve_forwarded_request`] on another node.
pub trait Forwarder: Send + Sync {
    /// Returns the encoded frames of the reply. Dropping the stream cancels the call.
    fn forward_message(
        &self,
        target: &NodeAddress,
        lane: u8,
        message: Bytes,
    ) -> Result<BoxStream<'static, Result<Bytes, PeerError>>, PeerError>;
}

/// The network, storage and clocks of a node.
pub struct NodeParts {
    pub host: Host,
    pub directory: Arc<Directory>,
    /// Carries the requests of the placement service.
    pub control_network: Arc<dyn Network>,
    pub forwarder: Arc<dyn Forwarder>,
    pub object_store: Arc<dyn ObjectStore>,
    pub layer_store: LayerStore,
    pub shard_config: ShardConfig,
    pub token_verifier: TokenVerifier,
    pub clock: Clock,
    /// Returns how long the processors have been busy.
    pub read_busy_time: fn() -> Duration,
}

impl Node {
    /// Starts the placement service, which starts the shard replicas.
    pub fn assemble(parts: NodeParts, tuning: &Tuning) -> anyhow::Result<Self> {
        let NodeParts { host, directory, layer_store, .. } = parts;
        let id = host.get_node_id();
        let name = (directory.get_address(id))
            .with_context(|| format!("`nodes` has no entry with id {id}"))?
            .name;
        let restore_source = Arc::new(RestoreSource::new(parts.object_store.clone()));
        layer_store.set_fallback(restore_source.clone());
        let gate_directory = directory.clone();
        let cluster_version_gate = ClusterVersionGate(Arc::new(move |version| {
            gate_directory.has_cluster_version(version)
        }));
        let local = Arc::new(LocalShards {
            host: host.clone(),
            object_store: parts.object_store,
            layer_store: layer_store.clone(),
            config: ShardConfig { cluster_version_gate, ..parts.shard_config },
            shards: Default::default(),
            read_busy_time: parts.read_busy_time,
        });
        let placement = Placement::start(
            host,
            directory.clone(),
            parts.control_network,
            local.clone(),
            tuning.placement.clone(),
        )?;
        let budget_bytes = tuning.request_memory_bytes;
        let worker_count = budget_bytes / 2 / WORKER_MEMORY_BYTES;
        let decoded_bytes = budget_bytes
            - worker_count * WORKER_MEMORY_BYTES
            - budget_bytes / ENCODED_REQUEST_DIVISOR;
        let inline_pool = Arc::new(InlinePool::new(
            layer_store.get_page_arena().clone(),
            tuning.inline_sql_memory_bytes,
        ));
        Ok(Self {
            id,
            name,
            clock: parts.clock.clone(),
            topology: Topology {
                directory,
                placement,
                local,
                leader_hints: Default::default(),
                listed_revocations: Default::default(),
                import_lock: Default::default(),
            },
            forwarder: parts.forwarder,
            forwarding: Default::default(),
            token_verifier: parts.token_verifier,
            admission: Admission::start(),
            memory: MemoryBudget::new(decoded_bytes),
            workers: WorkerPool::new(worker_count),
            penalties: Default::default(),
            prelude_cache: PreludeCache::new(tuning.memory_cache_bytes / PRELUDE_CACHE_DIVISOR),
            offloader: Default::default(),
            watched_volumes: Default::default(),
            detached_writes: Default::default(),
            unsent_recordings: Default::default(),
            math_checked_volume_ids: quick_cache::sync::Cache::new(1 << 16),
            sequencers: Sequencers::new(inline_pool.clone(), parts.clock),
            inline_pool,
            layer_store,
            restore_source,
            feed_schemas: Default::default(),
            registered_generations: Default::default(),
            request_tracker: Arc::default(),
        })
    }

    /// Returns the placement service.
    pub fn get_placement(&self) -> &Placement {
        &self.topology.placement
    }

    /// Returns the local replica of a shard.
    pub fn get_shard(&self, shard_id: GroupId) -> Option<Shard> {
        self.topology.get_shard(shard_id)
    }

    /// Stops the placement service and the background tasks of the shards.
    pub fn stop_services(&self) {
        self.topology.placement.stop();
        self.topology.list_shards().iter().for_each(|shard| shard.stop_background_tasks());
    }

    /// Follows the owner of object storage, for shards that have an `ownership`. It never completes.
    pub async fn run_storage_monitor(&self) {
        run_storage_monitor(self, Arc::new(Location::create_fixed(self))).await
    }

    /// Runs the periodic work of the node. It never completes.
    pub async fn run_maintenance(&self) {
        let mut interval = tokio::time::interval(Duration::from_secs(1));
        interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            interval.tick().await;
            self.sequencers.run_maintenance();
            self.workers.run_maintenance();
            self.inline_pool.run_maintenance();
            let busy_time = (self.topology.local.read_busy_time)();
            self.offloader.run_maintenance(busy_time, self.admission.is_saturated());
            self.token_verifier.reload_keys();
            self.topology.placement.set_saturated(self.admission.is_saturated());
            self.forwarding.record_leaderships(&self.topology);
            update_gauges(self);
        }
    }
}
