//! Decides when the messages to one peer leave, and in which batch.
//!
//! One batch per peer is in flight, so appends keep their order and a batch grows with the load.
//! Replies travel in the response to the peer's batch, which halves the number of packets. The
//! response waits briefly for the fsync. A later reply travels in a batch of this host.

mod heartbeat_lane;

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::oneshot;
use tokio::time::Instant;

use self::heartbeat_lane::HeartbeatLane;
use crate::message::{MAX_BATCH_BYTES, Message, encode_batch};
use crate::outbox::PeerOutbox;
use crate::{GroupId, NodeId};

/// How long a response waits for the fsync. The peer sends no other batch meanwhile.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(10);
/// After this many heartbeat intervals without a batch to a peer that sends some, an empty one
/// checks that the peer accepts requests.
const PROBE_INTERVALS: u32 = 10;

struct OpenResponse {
    sender: oneshot::Sender<Bytes>,
    /// The sequence number of the write that it waits for.
    sequence: u64,
    deadline: Instant,
}

#[derive(Default)]
pub(crate) struct Link {
    pub is_batch_in_flight: bool,
    /// After a failure, no batch leaves before this time.
    pub retry_time: Option<Instant>,
    /// Whether the next batch leaves even if it is empty.
    pub is_probe_due: bool,
    /// When the last batch left.
    send_time: Option<Instant>,
    pub heartbeat_lane: HeartbeatLane,
    response: Option<OpenResponse>,
    /// The group that adds its entries first, so that a full batch starves none.
    first_group_id: GroupId,
}

impl Link {
    /// An earlier open response leaves empty. The peer has given its batch up, or has sent one of the two
    /// on its [`HeartbeatLane`].
    pub fn open_response(
        &mut self,
        node_id: NodeId,
        sender: oneshot::Sender<Bytes>,
        sequence: u64,
        now: Instant,
    ) {
        if let Some(earlier) = self.response.take() {
            let _ = earlier.sender.send(encode_batch(node_id, &[]).into());
        }
        let deadline = now + RESPONSE_TIMEOUT;
        self.response = Some(OpenResponse { sender, sequence, deadline });
    }

    /// Handles the arrival of a batch from the peer.
    pub fn schedule_probe(&mut self, now: Instant, heartbeat_interval: Duration) {
        let send_time = *self.send_time.get_or_insert(now);
        self.is_probe_due |= now >= send_time + heartbeat_interval * PROBE_INTERVALS;
    }

    pub fn record_batch(&mut self, now: Instant) {
        (self.is_batch_in_flight, self.is_probe_due, self.send_time) = (true, false, Some(now));
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.response.iter().map(|response| response.deadline).chain(self.retry_time).min()
    }

    pub fn send_due_response(
        &mut self,
        node_id: NodeId,
        outbox: &mut PeerOutbox,
        synced_sequence: u64,
        now: Instant,
    ) {
        let is_due = |it: &mut OpenResponse| it.sequence <= synced_sequence || it.deadline <= now;
        if let Some(response) = self.response.take_if(is_due) {
            let _ = response.sender.send(encode_batch(node_id, &outbox.replies).into());
            outbox.replies.clear();
        }
    }

    pub fn can_send_batch(&mut self, now: Instant) -> bool {
        self.retry_time.take_if(|time| *time <= now);
        !self.is_batch_in_flight && self.retry_time.is_none()
    }

    /// Takes the queued messages that have no entries, except those for an open response.
    pub fn take_small_messages(&self, outbox: &mut PeerOutbox) -> Vec<Message> {
        let mut messages = std::mem::take(&mut outbox.requests);
        if self.response.is_none() {
            messages.append(&mut outbox.replies);
        }
        messages
    }

    /// Starts a batch with the queued messages.
    pub fn start_batch(&mut self, outbox: &mut PeerOutbox) -> (BatchBuilder, Vec<GroupId>) {
        let mut batch = BatchBuilder { messages: self.take_small_messages(outbox), bytes: 0 };
        while batch.get_remaining_bytes() > 0
            && let Some(message) = outbox.large_replies.pop_front()
        {
            batch.add_message(message);
        }
        let mut group_ids = Vec::from_iter(std::mem::take(&mut outbox.append_groups));
        let first_index = group_ids.partition_point(|group_id| *group_id < self.first_group_id);
        group_ids.rotate_left(first_index);
        self.first_group_id =
            group_ids.first().map_or(self.first_group_id, |id| id.wrapping_add(1));
        (batch, group_ids)
    }
}

pub(crate) struct BatchBuilder {
    pub messages: Vec<Message>,
    pub bytes: usize,
}

impl BatchBuilder {
    /// Returns the size of the log entries that the batch still takes. Heartbeats always fit.
    pub fn get_remaining_bytes(&self) -> usize {
        MAX_BATCH_BYTES.saturating_sub(self.bytes)
    }

    pub fn add_message(&mut self, message: Message) {
        self.bytes += message.estimate_entry_bytes();
        self.messages.push(message);
    }
}
