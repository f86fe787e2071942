//! Log entries and votes. Their encodings are part of the write-ahead log's stored format.
//!
//! A value named `end` is the index after a prefix of the log, so an empty prefix ends at 0.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::configuration::Configuration;
use crate::{LogPosition, NodeId};

/// Identifies an entry. The greater id belongs to the more recent log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogId {
    pub term: u64,
    pub index: u64,
}

impl LogId {
    pub fn new(term: u64, index: u64) -> Self {
        Self { term, index }
    }

    /// Returns the end of the prefix whose last entry has this id.
    pub fn get_end(self) -> u64 {
        self.index.saturating_add(1)
    }

    pub fn build_position(self, offset: u32) -> LogPosition {
        LogPosition { term: self.term, index: self.index, offset }
    }
}

/// A replica's term, and the only node that it supports in that term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub term: u64,
    pub node_id: NodeId,
    /// Whether `node_id` is known to have won the election.
    pub is_elected: bool,
}

impl Vote {
    pub fn new(term: u64, node_id: NodeId) -> Self {
        Self { term, node_id, is_elected: false }
    }

    pub fn new_elected(term: u64, node_id: NodeId) -> Self {
        Self { term, node_id, is_elected: true }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub log_id: LogId,
    pub payload: EntryPayload,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum EntryPayload {
    /// Begins a term.
    Blank,
    Normal(Payload),
    /// Takes effect when it is appended.
    Membership(Configuration),
}

/// The content of a normal log entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Payload {
    Commands(Vec<Bytes>),
    /// Announces a snapshot of an earlier, committed position.
    Snapshot(Box<Snapshot>),
}

impl Entry {
    /// Returns the approximate size, in memory and encoded.
    pub fn estimate_bytes(&self) -> usize {
        const OVERHEAD_BYTES: usize = 32;
        let content_bytes = match &self.payload {
            EntryPayload::Normal(Payload::Commands(commands)) => {
                commands.iter().map(|command| command.len() + OVERHEAD_BYTES).sum()
            }
            _ => 0,
        };
        content_bytes + OVERHEAD_BYTES
    }
}

/// A configuration, and the entry that holds it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredMembership {
    pub log_id: Option<LogId>,
    pub configuration: Configuration,
}

/// The state at a committed position. It is valid whether or not its announcement commits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub log_id: LogId,
    pub membership: StoredMembership,
    pub pointer: Bytes,
}

impl Snapshot {
    /// Stores a copy of `self` in `newest` unless that holds a snapshot at least as recent.
    pub fn merge_into(&self, newest: &mut Option<Snapshot>) {
        if newest.as_ref().is_none_or(|newest| newest.log_id < self.log_id) {
            *newest = Some(self.clone());
        }
    }
}
