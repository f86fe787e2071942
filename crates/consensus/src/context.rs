//! All that a replica's state machines can read and change: the time, the log in memory, and the
//! queues of messages. None of it performs I/O.

use std::time::Duration;

use tokio::time::Instant;

use crate::message::{Body, Message, Reply};
use crate::outbox::Outbox;
use crate::wal::{GroupLog, Record, Wal};
use crate::{GroupId, Health, NodeId};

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
    pub health: Health,
    pub wal: &'a Wal,
    pub outbox: &'a mut Outbox,
}

impl Context<'_> {
    /// Calls `read` with the group's log, which includes records that are not yet durable.
    pub fn read_log<T>(&self, read: impl FnOnce(&GroupLog) -> T) -> T {
        self.wal.read_group(self.group_id, read)
    }

    /// Returns for how many ticks the current write of the log has waited for the disk.
    pub fn count_stalled_ticks(&self) -> u32 {
        self.wal.get_stall_duration().div_duration_f32(self.heartbeat_interval) as u32
    }

    /// Writes `records` atomically.
    pub fn write_records(&self, records: impl IntoIterator<Item = Record>) {
        self.wal.write_records(self.group_id, records);
    }

    /// With `has_peer_incarnations`, the message carries all known incarnations.
    pub fn build_message(&self, body: Body, has_peer_incarnations: bool) -> Message {
        let peer_incarnations = match has_peer_incarnations {
            true => self.read_log(|log| log.incarnations.clone()),
            false => Default::default(),
        };
        let incarnation = self.get_incarnation(self.node_id);
        Message { group_id: self.group_id, incarnation, peer_incarnations, body }
    }

    pub fn send_message(&mut self, target: NodeId, body: impl Into<Body>) {
        let message = self.build_message(body.into(), false);
        self.outbox.enqueue_message(target, message);
    }

    /// Sends a message once everything written so far is durable.
    pub fn send_after_sync(&mut self, target: NodeId, body: impl Into<Body>) {
        let body = body.into();
        let is_report = matches!(body, Body::Reply(Reply::Report { .. }));
        let message = self.build_message(body, is_report);
        self.outbox.enqueue_after_sync(self.wal.get_written_sequence(), target, message);
    }

    /// Makes the next batch to `target` ask this group for an append.
    pub fn request_append(&mut self, target: NodeId) {
        self.outbox.get_peer(target).append_groups.insert(self.group_id);
    }
}
