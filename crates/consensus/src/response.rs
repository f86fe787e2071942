//! Collects the replies to a batch of requests, so that they travel in the batch's response.
//!
//! That halves the number of packets. A reply that is not ready in time travels in a batch of the
//! replying host, so a slow disk delays no heartbeat for long.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::NodeId;
use crate::message::{Message, Reply};
use crate::router::Router;

/// How long a response waits for replies. The peer sends no other batch meanwhile.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(10);

/// `None` once the response is sent.
type Replies = Arc<Mutex<Option<Vec<Message>>>>;

/// The response to one batch.
pub(crate) struct Response {
    peer_id: NodeId,
    replies: Replies,
    /// Closes when every [`ReplySender`] with a clone of `guard` is dropped.
    completion: oneshot::Receiver<()>,
    guard: Arc<oneshot::Sender<()>>,
}

/// Sends the reply to one request.
pub(crate) struct ReplySender {
    peer_id: NodeId,
    request_id: u64,
    replies: Replies,
    _guard: Option<Arc<oneshot::Sender<()>>>,
}

impl Response {
    pub fn new(peer_id: NodeId) -> Self {
        let (guard, completion) = oneshot::channel();
        let replies = Arc::new(Mutex::new(Some(Vec::new())));
        Self { peer_id, replies, completion, guard: Arc::new(guard) }
    }

    /// Returns the sender of a reply. The response waits for it if `is_awaited`.
    pub fn create_sender(&self, request_id: u64, is_awaited: bool) -> ReplySender {
        let (replies, _guard) = (self.replies.clone(), is_awaited.then(|| self.guard.clone()));
        ReplySender { peer_id: self.peer_id, request_id, replies, _guard }
    }

    /// Returns the replies once all awaited ones are ready, or after `RESPONSE_TIMEOUT`.
    pub async fn collect_replies(self) -> Vec<Message> {
        drop(self.guard);
        let _ = timeout(RESPONSE_TIMEOUT, self.completion).await;
        self.replies.lock().take().unwrap_or_default()
    }
}

impl ReplySender {
    pub fn send_reply(self, router: &Router, reply: Reply) {
        match &mut *self.replies.lock() {
            Some(replies) => replies.push(Message::Reply { request_id: self.request_id, reply }),
            None => router.send_reply(self.peer_id, self.request_id, reply),
        }
    }
}
