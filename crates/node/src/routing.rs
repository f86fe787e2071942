//! Brings a request to the node that can serve it: the leader of its shard, or for a read at a
//! known snapshot, any replica. A request is forwarded at most once for each shard. It reaches a
//! second shard if the first one does not hold the name of its volume.
//!
//! A forwarded message is a [`ForwardHeader`], then the envelope as the device sent it.
//! Its reply is the frames, or no message at all if the receiver does not lead the shard.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use futures::StreamExt;
use lazypage_core::{
    Result, bail, error,
    format::{Input, encode_value},
    wire::{ClusterOperation, Envelope, FeedOperation, Frame, Operation, Request, decode_envelope},
};
use lazypage_placement::LostNodes;
use lazypage_shard::Shard;
use lazypage_transport::{
    peer::Responder,
    server::{
        DeviceRequest, FrameSink, HandshakeAttempt, RequestContext, RequestHandler, SqlRequest,
    },
    token::Claims,
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::{
    NodeAddress,
    names::{NameRequest, find_other_shard, guess_shard, serve_name_request},
    node::Node,
    operations::cluster::run_cluster_operation,
    prefetch::serve_offloaded_prefetch,
    request::{AuthorizedRequest, authenticate_token, authorize_request, check_claims},
    serving::{
        Expiry, count_error, keep_alive, send_last_frame, serve_request, serve_request_for_peer,
    },
};

/// How long a request waits for a leader before the device is told to try elsewhere.
const LEADER_TIMEOUT: Duration = Duration::from_millis(1500);
/// The same for a consumer's read, whose reply waits for all shards. The consumer repeats it.
const FEED_LEADER_TIMEOUT: Duration = Duration::from_millis(200);
const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How often in each keep-alive interval a forwarded call checks that its target still leads.
const LEADER_CHECKS_PER_INTERVAL: u32 = 10;
/// A leader whose keep-alive frame is overdue by this much has failed.
const FORWARD_IDLE_MARGIN: Duration = Duration::from_secs(2);
/// A follower that has not heard from its leader for this long serves no read, because it may be
/// cut off and miss a revocation.
const FOLLOWER_CONTACT_TIMEOUT: Duration = Duration::from_millis(500);
/// Larger requests use their own connection, so that they do not delay small ones.
const MAX_URGENT_REQUEST_BYTES: usize = 64 << 10;

#[derive(Default, Serialize, Deserialize)]
struct ForwardHeader {
    shard_id: u32,
    is_first_request: bool,
    /// The envelope lacks it if the device's connection has kept it.
    token: String,
    /// If it is present, no envelope follows.
    #[serde(with = "lazypage_core::format::Required::<96>")]
    name_request: Option<NameRequest>,
    /// An earlier leader has received the request, and may have applied it.
    #[serde(with = "lazypage_core::format::Optional::<97>")]
    may_be_applied: bool,
    /// An offloaded prefetch follows instead of an envelope.
    #[serde(with = "lazypage_core::format::Required::<120>")]
    is_offload: bool,
}

/// Returns the start of the message that has a follower of `shard_id` answer a prefetch.
pub fn encode_offload_header(shard_id: u32) -> Vec<u8> {
    encode_value(&ForwardHeader { shard_id, is_offload: true, ..Default::default() })
}

/// Returns the message that has the leader of `shard_id` serve `request`.
pub fn encode_name_request(shard_id: u32, request: NameRequest) -> Bytes {
    encode_value(&ForwardHeader { shard_id, name_request: Some(request), ..Default::default() })
        .into()
}

#[async_trait]
impl RequestHandler for Node {
    fn admit_handshake(&self, attempt: HandshakeAttempt) -> Result<(), Duration> {
        if attempt.continues_wake && self.forwarding.take_continuation_credit() {
            return Ok(());
        }
        self.admission.admit_handshake(attempt)
    }

    fn list_shard_leaders(&self) -> Vec<Vec<String>> {
        let list_leaders = |shard_id| {
            self.topology.refresh_leader_hint(shard_id);
            let leader = self.topology.list_leader_candidates(shard_id).into_iter().next();
            let standby =
                leader.as_ref().and_then(|leader| self.topology.find_standby(shard_id, leader.id));
            leader.into_iter().chain(standby).map(|node| node.device_address).collect()
        };
        (0..self.topology.get_shard_count()).map(list_leaders).collect()
    }

    fn verify_token(&self, token: &str) -> Result<Arc<Claims>> {
        authenticate_token(self, token).inspect_err(count_error)
    }

    async fn handle_sql_request(
        &self,
        request: SqlRequest,
        context: RequestContext,
    ) -> Result<Bytes> {
        crate::sql_api::serve_sql_request(self, request, context).await
    }

    async fn handle_request(
        &self,
        request: DeviceRequest,
        context: RequestContext,
        sink: FrameSink,
    ) {
        let _in_flight = self.track_request();
        let result = async {
            let request = authorize_request(self, request, context.is_first_request)?;
            wait_for_revocations(self, &request).await?;
            match &request.request {
                Request::Volume { volume, .. } => {
                    let shard_id = guess_shard(self, volume);
                    route_request(self, shard_id, request, &sink).await
                }
                Request::Cluster(operation) => {
                    let work = Box::pin(run_cluster_operation(self, &request, operation, &sink));
                    let (token, interval) =
                        (&request.token, request.request.get_keep_alive_interval());
                    keep_alive(
                        self,
                        token,
                        &request.claims,
                        Expiry::Ignored,
                        interval,
                        &sink,
                        work,
                    )
                    .await
                    .map_err(|it| it.with_possible_effect(request.request.may_change_state()))??;
                    send_last_frame(&sink, Ok(())).await;
                    Ok(())
                }
            }
        };
        if let Err(error) = result.await {
            send_last_frame(&sink, Err(error)).await;
        }
    }
}

/// Waits until this node can tell whether the device of `request` is revoked, and checks that.
async fn wait_for_revocations(node: &Node, request: &AuthorizedRequest) -> Result<()> {
    let deadline = Instant::now() + LEADER_TIMEOUT;
    while !can_authorize(node, &request.request) {
        if Instant::now() >= deadline {
            bail!(
                Unavailable,
                "{} has not read the revoked devices from object storage",
                node.name
            );
        }
        sleep(LEADER_POLL_INTERVAL).await;
    }
    check_claims(node, &request.claims)
}

/// `cluster status` and `cluster recover` need no revocations, since they are used during outages.
fn can_authorize(node: &Node, request: &Request) -> bool {
    node.topology.knows_revocations()
        || is_status_request(request)
        || matches!(request, Request::Cluster(ClusterOperation::ChangeTopology { json, .. })
            if serde_json::from_str::<LostNodes>(json).is_ok())
}

fn is_status_request(request: &Request) -> bool {
    matches!(request, Request::Cluster(ClusterOperation::Status))
}

/// Sends the whole reply to `request`, or returns the error that is to be its last frame.
pub async fn route_request(
    node: &Node,
    mut shard_id: u32,
    request: AuthorizedRequest,
    sink: &FrameSink,
) -> Result<()> {
    let deadline = Instant::now()
        + match request.request {
            Request::Cluster(ClusterOperation::Feed(FeedOperation::Read { .. })) => {
                FEED_LEADER_TIMEOUT
            }
            _ => LEADER_TIMEOUT,
        };
    let mut is_counted = !matches!(request.request, Request::Volume { .. });
    loop {
        if let Some(shard) = find_serving_shard(node, shard_id, &request.request) {
            let Some(other_id) = find_other_shard(node, &shard, &request.request).await? else {
                serve_request(node, &shard, request, sink).await;
                return Ok(());
            };
            shard_id = other_id;
        }
        for leader in node.topology.list_leader_candidates(shard_id) {
            if leader.id == node.id {
                continue;
            }
            if !std::mem::replace(&mut is_counted, true) {
                node.forwarding.count_cause(&node.topology, shard_id, node.id, leader.id);
            }
            if Box::pin(forward_request(node, shard_id, &leader, &request, sink)).await? {
                return Ok(());
            }
        }
        if Instant::now() >= deadline || sink.is_cancelled() {
            bail!(Unavailable, "{} cannot reach a leader of shard {shard_id}", node.name);
        }
        sleep(LEADER_POLL_INTERVAL).await;
    }
}

fn find_serving_shard(node: &Node, shard_id: u32, request: &Request) -> Option<Shard> {
    let shard = node.topology.get_shard(shard_id).filter(|shard| {
        can_authorize(node, request) && (!shard.is_unverified() || is_status_request(request))
    })?;
    let status = shard.get_status();
    let has_snapshot = || match request {
        Request::Volume { volume, operation: Operation::Fetch { lsn: Some(lsn), .. } }
            if volume.id.is_some() =>
        {
            shard.resolve_volume(volume).is_ok_and(|head| head.snapshot.id.lsn >= *lsn)
        }
        _ => false,
    };
    (status.is_serving || (has_snapshot() && is_current_follower(node, &shard))).then_some(shard)
}

/// Returns whether `shard` may serve a read of a snapshot that it has applied.
pub fn is_current_follower(node: &Node, shard: &Shard) -> bool {
    let contact_time = shard.get_group().get_last_contact_time();
    shard.get_status().is_recovered
        && node.topology.directory.has_newest_topology()
        && contact_time.is_some_and(|time| time.elapsed() < FOLLOWER_CONTACT_TIMEOUT)
}

/// Relays the leader's reply. Returns false if nothing was relayed, so the request can be retried.
async fn forward_request(
    node: &Node,
    shard_id: u32,
    leader: &NodeAddress,
    request: &AuthorizedRequest,
    sink: &FrameSink,
) -> Result<bool> {
    let lane = u8::from(request.encoded.len() > MAX_URGENT_REQUEST_BYTES);
    let AuthorizedRequest { is_first_request, token, .. } = request;
    let header = ForwardHeader {
        shard_id,
        is_first_request: *is_first_request,
        token: token.clone(),
        may_be_applied: sink.has_possible_effect(),
        ..Default::default()
    };
    let mut message = encode_value(&header);
    message.extend_from_slice(&request.encoded);
    let Ok(mut replies) = node.forwarder.forward_message(leader, lane, message.into()) else {
        return Ok(false);
    };
    metrics::counter!("lazypage_forwarded_requests_total").increment(1);
    let interval = request.request.get_keep_alive_interval();
    let initial_leader = node.topology.find_leader(shard_id);
    let (mut has_relayed, mut received_at) = (false, Instant::now());
    // Without the end of the leader's reply, the request may have been applied there.
    let mark_interruption = || {
        if request.request.may_change_state() {
            sink.mark_possible_effect();
        }
    };
    loop {
        tokio::select! {
            biased;
            reply = replies.next() => match reply {
                Some(Ok(frames)) => {
                    if !std::mem::replace(&mut has_relayed, true) {
                        node.topology.record_leader(shard_id, leader.id);
                        let endpoint = leader.device_address.clone();
                        sink.send_frame(&Frame::Route { endpoint, successor_hash: 0 }).await?;
                    }
                    let frames = request.memory.charge_frames(frames);
                    sink.send_encoded(frames.inspect_err(|_| mark_interruption())?).await?;
                    received_at = Instant::now();
                }
                None => return Ok(has_relayed),
                Some(Err(_)) => break,
            },
            () = sink.wait_for_cancellation() => break,
            () = sleep(interval / LEADER_CHECKS_PER_INTERVAL) => {
                node.topology.refresh_leader_hint(shard_id);
                let current = node.topology.find_leader(shard_id);
                let is_replaced =
                    current != initial_leader && current.is_some_and(|id| id != leader.id);
                if is_replaced || received_at.elapsed() > interval + FORWARD_IDLE_MARGIN {
                    break;
                }
            }
        }
    }
    mark_interruption();
    if has_relayed {
        return Err(error!(Unavailable, "the reply of {} was interrupted", leader.name));
    }
    Ok(false)
}

/// Serves a request that another node forwarded.
pub async fn serve_forwarded_request(node: &Node, message: Bytes, sink: FrameSink) {
    let mut encoded = &message[..];
    let Ok(header) = Input::Message.take_value(&mut encoded) else { return };
    let ForwardHeader {
        shard_id,
        is_first_request,
        token,
        name_request,
        may_be_applied,
        is_offload,
    } = header;
    if is_offload {
        return Box::pin(serve_offloaded_prefetch(node, shard_id, encoded, &sink)).await;
    }
    if may_be_applied {
        sink.mark_possible_effect();
    }
    if let Some(request) = name_request {
        return Box::pin(serve_name_request(node, shard_id, request, &sink)).await;
    }
    let encoded = message.slice_ref(encoded);
    let request = decode_envelope(&encoded).and_then(|envelope| {
        let claims = authenticate_token(node, &token)?;
        let request = DeviceRequest { envelope: Envelope { token, ..envelope }, encoded, claims };
        authorize_request(node, request, is_first_request)
    });
    match request {
        Ok(request) => {
            if let Some(shard) = find_serving_shard(node, shard_id, &request.request) {
                let result = match find_other_shard(node, &shard, &request.request).await {
                    Ok(None) => return serve_request_for_peer(node, &shard, request, &sink).await,
                    Ok(Some(other_id)) => {
                        Box::pin(route_request(node, other_id, request, &sink)).await
                    }
                    Err(error) => Err(error),
                };
                if result.is_err() {
                    send_last_frame(&sink, result).await;
                }
            }
        }
        Err(error) => send_last_frame(&sink, Err(error)).await,
    }
}

/// Serves a forwarded request, and relays its reply to `responder`.
pub async fn handle_forwarded_request(node: Arc<Node>, message: Bytes, mut responder: Responder) {
    let _in_flight = node.track_request();
    let (sink, mut frames) = FrameSink::create_channel();
    let serve = serve_forwarded_request(&node, message, sink);
    let relay = async move {
        let cancellation = responder.wait_for_cancellation();
        tokio::pin!(cancellation);
        loop {
            let bytes = tokio::select! {
                bytes = frames.recv() => bytes,
                () = &mut cancellation => return,
            };
            let Some(bytes) = bytes else { return responder.finish_stream() };
            if responder.send_message(bytes).await.is_err() {
                return;
            }
        }
    };
    tokio::join!(serve, relay);
}
