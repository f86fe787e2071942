//! The state that all requests of a node share.

use std::sync::Arc;

use lazypage_backup::RestoreSource;
use lazypage_core::VolumeId;
use lazypage_layers::LayerStore;
use lazypage_transport::token::TokenVerifier;

use crate::{
    admission::Admission,
    assembly::Forwarder,
    clock::Clock,
    detachment::DetachedWrites,
    forwarding::ForwardingRecords,
    memory::MemoryBudget,
    operations::unsent_recordings::UnsentRecordings,
    prefetch::Offloader,
    sandbox::{InlinePool, Penalties, PreludeCache, WorkerPool},
    sequencer::Sequencers,
    topology::Topology,
    watchers::WatchedVolumes,
};

/// A running node.
pub struct Node {
    pub(crate) id: u64,
    pub(crate) name: String,
    pub(crate) clock: Clock,
    pub(crate) topology: Topology,
    pub(crate) forwarder: Arc<dyn Forwarder>,
    pub(crate) forwarding: ForwardingRecords,
    pub(crate) token_verifier: TokenVerifier,
    pub(crate) admission: Admission,
    pub(crate) memory: Arc<MemoryBudget>,
    pub(crate) inline_pool: Arc<InlinePool>,
    pub(crate) workers: Arc<WorkerPool>,
    pub(crate) penalties: Penalties,
    pub(crate) detached_writes: DetachedWrites,
    pub(crate) unsent_recordings: UnsentRecordings,
    pub(crate) prelude_cache: PreludeCache,
    pub(crate) offloader: Offloader,
    pub(crate) sequencers: Sequencers,
    pub(crate) watched_volumes: WatchedVolumes,
    pub(crate) layer_store: LayerStore,
    pub(crate) restore_source: Arc<RestoreSource>,
    /// The volumes in which this node has looked for math indexes of an earlier release.
    pub(crate) math_checked_volume_ids: quick_cache::sync::Cache<VolumeId, ()>,
    pub(crate) feed_schemas: crate::operations::feed::SchemaCache,
    pub(crate) registered_generations: crate::names::RegisteredGenerations,
    /// Has one more owner for each request in flight.
    pub(crate) request_tracker: Arc<()>,
}

impl Node {
    /// Counts a request as in flight until the result is dropped.
    pub fn track_request(&self) -> Arc<()> {
        self.request_tracker.clone()
    }

    /// Returns the number of requests in flight, forwarded ones included.
    pub fn count_requests(&self) -> usize {
        Arc::strong_count(&self.request_tracker) - 1
    }
}
