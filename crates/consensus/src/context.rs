//! All that a replica's state machines can read and change: the time, the log in memory, and the
//! queues of messages. None of it performs I/O.

use std::time::Duration;

use tokio::time::Instant;

use crate::message::{Body, Message};
use crate::outbox::Outbox;
use crate::wal::{GroupLog, Record, Wal};
use crate::{GroupId, NodeId};

pub(crate) struct Context<'a> {
    pub node_id: NodeId,
    pub group_id: GroupId,
    pub now: Instant,
    /// The interval between ticks.
    pub heartbeat_interval: Duration,
    /// The sequence number of the last durable write.
    pub synced_sequence: u64,
    /// Whether the node is about to stop, and so accepts no leadership.
    pub is_releasing_leadership: bool,
    pub wal: &'a Wal,
    pub outbox: &'a mut Outbox,
}

impl Context<'_> {
    /// Calls `read` with the group's log, which includes records that are not yet durable.
    pub fn read_log<T>(&self, read: impl FnOnce(&GroupLog) -> T) -> T {
        self.wal.read_group(self.group_id, read)
    }

    /// Writes `records` atomically.
    pub fn write_records(&self, records: impl IntoIterator<Item = Record>) {
        self.wal.write_records(self.group_id, records);
    }

    pub fn send_message(&mut self, target: NodeId, body: impl Into<Body>) {
        self.outbox.enqueue_message(target, Message { group_id: self.group_id, body: body.into() });
    }

    /// Sends a message once everything written so far is durable.
    pub fn send_after_sync(&mut self, target: NodeId, body: impl Into<Body>) {
        let message = Message { group_id: self.group_id, body: body.into() };
        self.outbox.enqueue_after_sync(self.wal.get_written_sequence(), target, message);
    }

    /// Makes the next batch to `target` ask this group for an append.
    pub fn request_append(&mut self, target: NodeId) {
        self.outbox.get_peer(target).append_groups.insert(self.group_id);
    }
}
