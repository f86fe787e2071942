//! Adapters between openraft and the write-ahead log, the router and the state machine.

mod log_store;
mod machine;
mod peer_client;

use std::any::Any;
use std::fmt;

use bytes::Bytes;
use openraft::type_config::alias;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub(crate) use log_store::LogStore;
pub(crate) use machine::{AppliedState, ErasedMachine, MachineAdapter, SnapshotData};
pub(crate) use peer_client::PeerClientFactory;

use crate::{LogPosition, NodeId};

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Payload,
        R = Responses,
        Node = openraft::impls::EmptyNode,
        // The standard leader id allows one leader per term, which object names rely on.
        LeaderId = openraft::impls::leader_id_std::LeaderId<u64, NodeId>,
        Responder<T> = openraft::impls::OneshotResponder<Self, T>,
);

pub(crate) type Raft = openraft::Raft<Types, MachineAdapter>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type RaftMembership = alias::MembershipOf<Types>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;

/// A value whose type only the group's handle knows.
pub(crate) type Erased = Box<dyn Any + Send>;

/// The content of a normal log entry.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Payload {
    Commands(Vec<Bytes>),
    /// Announces a snapshot of an earlier, committed position.
    Snapshot(Box<Snapshot>),
}

impl fmt::Display for Payload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Commands(commands) => write!(formatter, "{} commands", commands.len()),
            Self::Snapshot(snapshot) => write!(formatter, "snapshot at {}", snapshot.log_id),
        }
    }
}

/// The state at a committed position. It is valid whether or not its announcement commits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub log_id: LogId,
    pub membership: StoredMembership,
    pub pointer: Bytes,
}

impl Snapshot {
    pub fn build_meta(&self) -> SnapshotMeta {
        SnapshotMeta { last_log_id: Some(self.log_id), last_membership: self.membership.clone() }
    }

    /// Stores a copy of `self` in `newest` unless that holds a snapshot at least as recent.
    pub fn merge_into(&self, newest: &mut Option<Snapshot>) {
        if newest.as_ref().is_none_or(|newest| newest.log_id < self.log_id) {
            *newest = Some(self.clone());
        }
    }
}

/// The responses to the commands of one entry. They never leave the process.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Responses {
    #[serde(skip)]
    pub values: Mutex<Vec<Erased>>,
}

pub(crate) fn build_log_id(term: u64, index: u64) -> LogId {
    LogId::new(term.into(), index)
}

pub(crate) fn get_term(log_id: &LogId) -> u64 {
    log_id.leader_id.term
}

pub(crate) fn build_position(log_id: &LogId, offset: u32) -> LogPosition {
    LogPosition { term: get_term(log_id), index: log_id.index, offset }
}

/// Returns the approximate size of `entry`, in memory and encoded.
pub(crate) fn estimate_entry_bytes(entry: &Entry) -> usize {
    const OVERHEAD_BYTES: usize = 32;
    let content_bytes = match &entry.payload {
        openraft::EntryPayload::Normal(Payload::Commands(commands)) => {
            commands.iter().map(|command| command.len() + OVERHEAD_BYTES).sum()
        }
        _ => 0,
    };
    content_bytes + OVERHEAD_BYTES
}
