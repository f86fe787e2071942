//! Carries the messages of all groups to each peer, in batches.
//!
//! One batch per peer is in flight, so messages keep their order and a batch grows with the load.
//! Replies travel in its response if they are ready soon (`response`), and otherwise in the peer's
//! own batches. Messages without log entries overtake those with entries, so that catching up a
//! replica does not delay heartbeats.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use crate::config::SNAPSHOT_TIMEOUT;
use crate::message::{Message, Origin, Reply, Request, decode_batch, encode_batch};
use crate::{GroupId, HostConfig, Network, NodeId};

/// The size at which a batch stops taking log entries.
pub(crate) const MAX_BATCH_BYTES: usize = 1 << 20;
/// The limit on each of a peer's queues. Further messages are lost.
const MAX_QUEUED_MESSAGES: usize = 8192;

#[derive(Default)]
struct PeerState {
    control_queue: VecDeque<Message>,
    /// Messages with log entries, each with its size.
    entry_queue: VecDeque<(usize, Message)>,
    reply_senders: HashMap<u64, oneshot::Sender<Reply>>,
}

impl PeerState {
    /// Removes the messages of the next batch, and returns them with the size of their entries.
    fn take_batch(&mut self) -> (Vec<Message>, usize) {
        let mut messages: Vec<_> = self.control_queue.drain(..).collect();
        let mut entry_bytes = 0;
        while entry_bytes < MAX_BATCH_BYTES
            && let Some((byte_count, message)) = self.entry_queue.pop_front()
        {
            if !matches!(&message, Message::Request { request_id, .. }
                if !self.reply_senders.contains_key(request_id))
            {
                entry_bytes += byte_count;
                messages.push(message);
            }
        }
        (messages, entry_bytes)
    }
}

#[derive(Default)]
struct Peer {
    state: Mutex<PeerState>,
    message_queued: Notify,
}

impl Peer {
    fn deliver_reply(&self, request_id: u64, reply: Reply) {
        let reply_sender = self.state.lock().reply_senders.remove(&request_id);
        if let Some(reply_sender) = reply_sender {
            let _ = reply_sender.send(reply);
        }
    }

    /// Returns whether the queue had space.
    fn enqueue_message(&self, message: Message, entry_bytes: usize) -> bool {
        let mut state = self.state.lock();
        match entry_bytes {
            0 if state.control_queue.len() < MAX_QUEUED_MESSAGES => {
                state.control_queue.push_back(message);
            }
            1.. if state.entry_queue.len() < MAX_QUEUED_MESSAGES => {
                state.entry_queue.push_back((entry_bytes, message));
            }
            _ => return false,
        }
        drop(state);
        self.message_queued.notify_one();
        true
    }
}

/// Unregisters a request when its caller stops waiting.
struct RequestGuard {
    peer: Arc<Peer>,
    request_id: u64,
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.peer.state.lock().reply_senders.remove(&self.request_id);
    }
}

pub(crate) struct Router {
    pub origin: Origin,
    config: HostConfig,
    network: Arc<dyn Network>,
    next_request_id: AtomicU64,
    peers: RwLock<BTreeMap<NodeId, Arc<Peer>>>,
    /// One task per peer; `None` after `close`.
    sender_tasks: Mutex<Option<JoinSet<()>>>,
}

impl Router {
    pub fn new(node_id: NodeId, config: HostConfig, network: Arc<dyn Network>) -> Self {
        Self {
            origin: Origin { node_id, incarnation: rand::random() },
            config,
            network,
            next_request_id: AtomicU64::new(rand::random()),
            peers: RwLock::default(),
            sender_tasks: Mutex::new(Some(JoinSet::new())),
        }
    }

    /// Enqueues `request` before returning. A loss or a timeout gives [`Reply::Unavailable`].
    pub fn send_request(
        &self,
        target: NodeId,
        group_id: GroupId,
        request: Request,
    ) -> impl Future<Output = Reply> + use<> {
        let entry_bytes = request.estimate_entry_bytes();
        let deadline = Instant::now()
            + match request {
                Request::InstallSnapshot(..) => SNAPSHOT_TIMEOUT,
                Request::GetReport { .. } => self.config.get_transfer_timeout(MAX_BATCH_BYTES),
                _ if entry_bytes > 0 => self.config.get_transfer_timeout(entry_bytes * 8),
                _ => self.config.get_message_timeout(),
            };
        let peer = self.get_peer(target);
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let (sender, receiver) = oneshot::channel();
        peer.state.lock().reply_senders.insert(request_id, sender);
        let message = Message::Request { request_id, group_id, request };
        let is_queued = peer.enqueue_message(message, entry_bytes);
        // Dropping the guard of a refused request resolves it at once.
        let guard = is_queued.then_some(RequestGuard { peer, request_id });
        async move {
            let _guard = guard;
            let reply = timeout_at(deadline, receiver).await;
            reply.ok().and_then(Result::ok).unwrap_or(Reply::Unavailable)
        }
    }

    pub fn send_reply(&self, target: NodeId, request_id: u64, reply: Reply) {
        let entry_bytes = reply.estimate_entry_bytes();
        self.get_peer(target).enqueue_message(Message::Reply { request_id, reply }, entry_bytes);
    }

    /// Passes a reply from `sender` to the caller that waits for it, if any.
    pub fn deliver_reply(&self, sender: NodeId, request_id: u64, reply: Reply) {
        self.get_peer(sender).deliver_reply(request_id, reply);
    }

    /// Stops sending.
    pub fn close(&self) {
        self.sender_tasks.lock().take();
    }

    fn get_peer(&self, target: NodeId) -> Arc<Peer> {
        if let Some(peer) = self.peers.read().get(&target) {
            return peer.clone();
        }
        let mut peers = self.peers.write();
        let peer = peers.entry(target).or_insert_with(|| {
            let peer = Arc::<Peer>::default();
            if let Some(tasks) = &mut *self.sender_tasks.lock() {
                let (config, network) = (self.config.clone(), self.network.clone());
                let task = send_batches(self.origin, target, peer.clone(), config, network);
                tasks.spawn_on(task, &self.config.get_runtime());
            }
            peer
        });
        peer.clone()
    }
}

async fn send_batches(
    origin: Origin,
    target: NodeId,
    peer: Arc<Peer>,
    config: HostConfig,
    network: Arc<dyn Network>,
) {
    let mut incarnation = None;
    loop {
        let (messages, entry_bytes) = peer.state.lock().take_batch();
        if messages.is_empty() {
            peer.message_queued.notified().await;
            continue;
        }
        let batch = encode_batch(origin, &messages, entry_bytes + 64 * messages.len());
        let duration = config.get_transfer_timeout(batch.len());
        let reply = timeout(duration, network.send_request(target, batch.into())).await;
        let response = reply.ok().and_then(Result::ok).and_then(|it| decode_batch(&it).ok());
        let (responder, replies) = response.filter(|(it, _)| it.node_id == target).unzip();
        for message in replies.into_iter().flatten() {
            if let Message::Reply { request_id, reply } = message {
                peer.deliver_reply(request_id, reply);
            }
        }
        let previous = std::mem::replace(&mut incarnation, responder.map(|it| it.incarnation));
        // If the peer may have crashed, no reply to an earlier batch is expected either.
        if incarnation.is_none() || (previous.is_some() && previous != incarnation) {
            peer.state.lock().reply_senders.clear();
        }
    }
}
