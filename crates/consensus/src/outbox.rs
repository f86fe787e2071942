//! The messages of all groups that wait for their peer's next batch, or for an fsync.
//!
//! Appends are not queued. A leader builds each one when the batch leaves, so a slow peer gets
//! fewer and larger ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::message::{Body, Message};
use crate::{GroupId, NodeId};

/// The limit on each queue. Further messages are lost.
const MAX_QUEUED_MESSAGES: usize = 16_384;

#[derive(Default)]
pub(crate) struct PeerOutbox {
    pub requests: Vec<Message>,
    /// These may travel in the response to one of the peer's batches.
    pub replies: Vec<Message>,
    /// Replies with log entries. Other messages overtake them.
    pub large_replies: VecDeque<Message>,
    /// The groups whose leader may have an append for the peer.
    pub append_groups: BTreeSet<GroupId>,
    /// Whether the last batch to the peer has failed.
    pub is_unreachable: bool,
}

#[derive(Default)]
pub(crate) struct Outbox {
    pub peers: BTreeMap<NodeId, PeerOutbox>,
    /// Messages that wait until the write-ahead log has synced their sequence number.
    unsynced: VecDeque<(u64, NodeId, Message)>,
}

impl Outbox {
    pub fn get_peer(&mut self, node_id: NodeId) -> &mut PeerOutbox {
        self.peers.entry(node_id).or_default()
    }

    pub fn enqueue_message(&mut self, target: NodeId, message: Message) {
        let peer = self.get_peer(target);
        let queue = match message.body {
            Body::Request(_) => &mut peer.requests,
            Body::Reply(_) if message.estimate_entry_bytes() == 0 => &mut peer.replies,
            Body::Reply(_) => {
                // The peer repeats a query that it has no answer to.
                peer.large_replies.retain(|queued| queued.group_id != message.group_id);
                return peer.large_replies.push_back(message);
            }
        };
        if queue.len() < MAX_QUEUED_MESSAGES {
            queue.push(message);
        }
    }

    pub fn enqueue_after_sync(&mut self, sequence: u64, target: NodeId, message: Message) {
        if self.unsynced.len() < MAX_QUEUED_MESSAGES {
            self.unsynced.push_back((sequence, target, message));
        }
    }

    pub fn count_unsynced(&self) -> usize {
        self.unsynced.len()
    }

    pub fn release_synced(&mut self, synced_sequence: u64) {
        while let Some((_, target, message)) =
            self.unsynced.pop_front_if(|(sequence, ..)| *sequence <= synced_sequence)
        {
            self.enqueue_message(target, message);
        }
    }
}
