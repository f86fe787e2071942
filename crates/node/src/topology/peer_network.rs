//! Requests to and from other nodes. Each names both nodes and their cluster ([`PeerGuard`]).

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::BoxStream};
use lazypage_consensus::{BoxError, Network, NodeId};
use lazypage_placement::{NodeAddress, PeerGuard};
use lazypage_transport::peer::{
    PeerClient, PeerError, PeerHandler, ReplyStream, Responder, Service,
};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::assembly::Forwarder;

const DUPLICATE_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// Carries one service's requests to other nodes, by node id.
pub struct PeerNetwork {
    peers: PeerClient,
    guard: PeerGuard,
    service: Service,
    /// The last refusal of each node, so that it is logged once.
    refusals: Mutex<BTreeMap<NodeId, String>>,
    bootstrap_failure: SetOnce<String>,
}

impl PeerNetwork {
    pub fn new(peers: PeerClient, guard: PeerGuard, service: Service) -> Arc<Self> {
        Arc::new(Self {
            peers,
            guard,
            service,
            refusals: Mutex::default(),
            bootstrap_failure: SetOnce::new(),
        })
    }

    fn start_call(
        &self,
        target: &NodeAddress,
        lane: u8,
        request: Bytes,
    ) -> Result<ReplyStream, PeerError> {
        let channel = self.peers.get_channel(&target.peer_address, self.service, lane);
        channel.start_call(self.guard.seal_request(target.id, request))
    }

    /// Resolves if this node's new cluster meets another one before it has formed.
    pub async fn wait_for_failed_bootstrap(&self) -> anyhow::Error {
        anyhow::anyhow!("the bootstrap has failed: {}", self.bootstrap_failure.wait().await)
    }

    /// Fails if a process with this node's id and cluster answers at this node's address. Call it
    /// before the node listens.
    pub async fn check_no_duplicate(&self) -> anyhow::Result<()> {
        if let Some(address) = self.guard.directory.get_address(self.guard.node_id)
            && let Ok(mut call) = self.start_call(&address, 0, Bytes::new())
            && call.receive_message(DUPLICATE_PROBE_TIMEOUT).await.is_ok()
        {
            anyhow::bail!("node {} already runs at {}", address.id, address.peer_address);
        }
        Ok(())
    }

    async fn send_on_lane(
        &self,
        target: NodeId,
        lane: u8,
        request: Bytes,
    ) -> Result<Bytes, BoxError> {
        let node =
            self.guard.directory.get_address(target).ok_or("the node's address is not known")?;
        let reply =
            self.start_call(&node, lane, request)?.next().await.ok_or("the reply is empty")?;
        if let Err(PeerError::Refused(reason)) = &reply
            && self.refusals.lock().insert(target, reason.clone()).as_ref() != Some(reason)
        {
            tracing::warn!(target, reason, "a node refuses this node's requests");
            if self.guard.is_failed_bootstrap(reason) {
                _ = self.bootstrap_failure.set(reason.clone());
            }
        }
        Ok(reply?)
    }
}

#[async_trait]
impl Network for PeerNetwork {
    async fn send_request(&self, target: NodeId, request: Bytes) -> Result<Bytes, BoxError> {
        self.send_on_lane(target, 0, request).await
    }

    async fn send_urgent_request(&self, target: NodeId, request: Bytes) -> Result<Bytes, BoxError> {
        self.send_on_lane(target, 1, request).await
    }
}

impl Forwarder for PeerNetwork {
    fn forward_message(
        &self,
        target: &NodeAddress,
        lane: u8,
        message: Bytes,
    ) -> Result<BoxStream<'static, Result<Bytes, PeerError>>, PeerError> {
        Ok(self.start_call(target, lane, message)?.boxed())
    }
}

/// Returns a handler that passes `handle` the requests that `guard` accepts.
pub fn create_guarded_handler(
    guard: PeerGuard,
    handle: impl Fn(Bytes, Responder) + Send + Sync + 'static,
) -> Arc<dyn PeerHandler> {
    Arc::new(move |message: Bytes, responder: Responder| match guard.open_request(&message) {
        // The probe of `check_no_duplicate`.
        Ok((sender_id, _)) if sender_id == guard.node_id => responder.finish_stream(),
        Ok((_, request)) => handle(request, responder),
        Err(reason) => responder.refuse_call(reason),
    })
}

/// Returns a handler that answers each request with the result of `handle`. A failed request gets
/// no reply, which fails the call.
pub fn create_peer_handler(
    guard: PeerGuard,
    handle: impl Fn(Bytes) -> BoxFuture<'static, Option<Bytes>> + Send + Sync + 'static,
) -> Arc<dyn PeerHandler> {
    create_guarded_handler(guard, move |request, responder| {
        let mut reply = handle(request).map(|reply| reply.map(|reply| responder.send_reply(reply)));
        // The first poll keeps Raft messages in order, and often completes the request.
        if (&mut reply).now_or_never().is_none() {
            tokio::spawn(reply);
        }
    })
}
