//! An in-memory network with partitions, delay, loss and duplication.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{BoxError, Host, Network, NodeId};

/// The faults of every link.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkConditions {
    /// Each request and each reply takes a random time of up to this much.
    pub max_delay: Duration,
    /// The probability that a request, or its reply, is lost.
    pub loss_probability: f64,
    /// The probability that a request is delivered again, up to 3 seconds later.
    pub duplication_probability: f64,
}

struct State {
    hosts: BTreeMap<NodeId, Host>,
    /// Pairs of sender and target.
    blocked_links: BTreeSet<(NodeId, NodeId)>,
    /// The blocked links that still carry responses.
    response_links: BTreeSet<(NodeId, NodeId)>,
    conditions: LinkConditions,
    rng: StdRng,
}

/// A network between hosts in one process. Clones share it.
#[derive(Clone)]
pub struct MemoryNetwork(Arc<Mutex<State>>);

impl MemoryNetwork {
    /// Creates a network without faults. Later faults are drawn from `seed`.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            hosts: BTreeMap::new(),
            blocked_links: BTreeSet::new(),
            response_links: BTreeSet::new(),
            conditions: LinkConditions::default(),
            rng: StdRng::seed_from_u64(seed),
        })))
    }

    /// Returns the endpoint through which `node_id` sends.
    pub fn create_endpoint(&self, node_id: NodeId) -> Arc<dyn Network> {
        Arc::new(Endpoint { network: self.clone(), node_id })
    }

    /// Delivers the requests for `host`'s node to it.
    pub fn attach_host(&self, host: Host) {
        self.0.lock().hosts.insert(host.get_node_id(), host);
    }

    /// Refuses the requests for `node_id`, and returns its host.
    pub fn detach_host(&self, node_id: NodeId) -> Option<Host> {
        self.0.lock().hosts.remove(&node_id)
    }

    /// Returns the attached host of `node_id`.
    pub fn get_host(&self, node_id: NodeId) -> Option<Host> {
        self.0.lock().hosts.get(&node_id).cloned()
    }

    /// Silently drops the requests from `sender` to `target`, like a firewall that admits only
    /// connections in the other direction.
    pub fn block_requests(&self, sender: NodeId, target: NodeId) {
        self.block_link(sender, target);
        self.0.lock().response_links.insert((sender, target));
    }

    /// Silently drops the requests and responses from `sender` to `target`.
    pub fn block_link(&self, sender: NodeId, target: NodeId) {
        self.0.lock().blocked_links.insert((sender, target));
    }

    /// Returns whether requests from `sender` to `target` are dropped.
    pub fn is_link_blocked(&self, sender: NodeId, target: NodeId) -> bool {
        self.0.lock().blocked_links.contains(&(sender, target))
    }

    /// Unblocks every link.
    pub fn unblock_links(&self) {
        let mut state = self.0.lock();
        state.blocked_links.clear();
        state.response_links.clear();
    }

    fn is_response_blocked(&self, sender: NodeId, target: NodeId) -> bool {
        self.is_link_blocked(sender, target)
            && !self.0.lock().response_links.contains(&(sender, target))
    }

    /// Sets the faults of every link.
    pub fn set_conditions(&self, conditions: LinkConditions) {
        self.0.lock().conditions = conditions;
    }

    /// Delays the caller by one traversal of a link, and fails if the message is lost.
    async fn traverse_link(&self) -> Result<(), BoxError> {
        let (delay, is_lost) = {
            let State { conditions, rng, .. } = &mut *self.0.lock();
            let delay = rng.random_range(Duration::ZERO..=conditions.max_delay);
            (delay, rng.random_bool(conditions.loss_probability))
        };
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        if is_lost { Err("the connection was reset".into()) } else { Ok(()) }
    }

    fn draw_duplicate_delay(&self) -> Option<Duration> {
        let State { conditions, rng, .. } = &mut *self.0.lock();
        let is_duplicated = rng.random_bool(conditions.duplication_probability);
        is_duplicated.then(|| rng.random_range(Duration::ZERO..Duration::from_secs(3)))
    }
}

#[derive(Clone)]
struct Endpoint {
    network: MemoryNetwork,
    node_id: NodeId,
}

impl Endpoint {
    async fn deliver_request(&self, target: NodeId, request: Bytes) -> Result<Bytes, BoxError> {
        let host = self.network.get_host(target).ok_or("the connection was refused")?;
        Ok(host.handle_request(request).await?)
    }
}

#[async_trait]
impl Network for Endpoint {
    async fn send_request(&self, target: NodeId, request: Bytes) -> Result<Bytes, BoxError> {
        if self.network.is_link_blocked(self.node_id, target) {
            return std::future::pending().await;
        }
        if let Some(delay) = self.network.draw_duplicate_delay() {
            let (endpoint, request) = (self.clone(), request.clone());
            tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                let _ = endpoint.deliver_request(target, request).await;
            });
        }
        self.network.traverse_link().await?;
        let reply = self.deliver_request(target, request).await?;
        if self.network.is_response_blocked(target, self.node_id) {
            return std::future::pending().await;
        }
        self.network.traverse_link().await?;
        Ok(reply)
    }
}
