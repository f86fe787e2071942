//! The state that all requests of a node share.

use std::sync::Arc;

use lazypage_layers::LayerStore;
use lazypage_transport::{peer::PeerClient, token::TokenVerifier};

use crate::{
    admission::Admission,
    clock::Clock,
    memory::MemoryBudget,
    sandbox::{Penalties, WorkerPool},
    sequencer::Sequencers,
    topology::Topology,
};

/// A running node.
pub struct Node {
    pub id: u64,
    pub name: String,
    pub clock: Clock,
    pub topology: Topology,
    pub peers: PeerClient,
    pub token_verifier: TokenVerifier,
    pub admission: Arc<Admission>,
    pub memory: Arc<MemoryBudget>,
    pub workers: Arc<WorkerPool>,
    pub penalties: Penalties,
    pub sequencers: Sequencers,
    pub layer_store: LayerStore,
    /// Has one more owner for each request in flight.
    pub request_tracker: Arc<()>,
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
