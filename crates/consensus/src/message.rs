//! The messages between hosts, and their encoding.
//!
//! A batch is `version (1) | sender id (8, little-endian)` and then postcard-encoded messages.

use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use crate::raft::{LogId, Snapshot, Types, Vote, estimate_entry_bytes};
use crate::recovery::Report;
use crate::{Error, GroupId, NodeId};

const PROTOCOL_VERSION: u8 = 1;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    InstallSnapshot(Vote, Snapshot),
    TransferLeader(TransferLeaderRequest<Types>),
    /// Asks whether the replica would accept leadership.
    OfferLeadership,
    /// The recovery query. The host answers it whether or not the replica runs.
    GetReport {
        /// Requests the entries after this one.
        last_log_id: Option<LogId>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The replica is absent, recovering or overloaded, or the request was lost.
    Unavailable,
    /// The last log id that matches the leader's.
    Appended(Option<LogId>),
    /// The log id that did not match, and the follower's hint.
    AppendConflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
    Vote(VoteResponse<Types>),
    InstallSnapshot(SnapshotResponse<Types>),
    TransferLeader(TransferLeaderResponse<Types>),
    AcceptLeadership,
    Report(Box<Report>),
}

/// `request_id` is a nonce: it counts up from a value that is random for each start of a host.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Request { request_id: u64, group_id: GroupId, request: Request },
    Reply { request_id: u64, reply: Reply },
}

impl Request {
    /// Returns the approximate size of the log entries in the request.
    pub fn estimate_entry_bytes(&self) -> usize {
        match self {
            Self::Append(request) => request.entries.iter().map(estimate_entry_bytes).sum(),
            _ => 0,
        }
    }
}

impl Reply {
    /// Returns the approximate size of the log entries in the reply.
    pub fn estimate_entry_bytes(&self) -> usize {
        match self {
            Self::Report(report) => report.estimate_entry_bytes(),
            _ => 0,
        }
    }

    pub fn from_append_result(result: AppendResult<Types>) -> Self {
        match result {
            Ok(log_id) => Self::Appended(log_id),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::AppendConflict(log_id, hint.map(|hint| hint.log_ids))
            }
        }
    }

    pub fn into_append_result(self) -> Option<AppendResult<Types>> {
        match self {
            Self::Appended(log_id) => Some(Ok(log_id)),
            Self::HigherVote(vote) => Some(Err(AppendError::HigherVote(vote))),
            Self::AppendConflict(log_id, hint) => {
                let hint = hint.map(ConflictHint::new);
                Some(Err(AppendError::Conflict { log_id, hint }))
            }
            _ => None,
        }
    }
}

pub(crate) fn encode_batch(sender: NodeId, messages: &[Message], capacity: usize) -> Vec<u8> {
    let mut batch = Vec::with_capacity(capacity);
    batch.push(PROTOCOL_VERSION);
    batch.extend(sender.to_le_bytes());
    for message in messages {
        postcard::to_io(message, &mut batch).expect("writing to a vector cannot fail");
    }
    batch
}

pub(crate) fn decode_batch(batch: &[u8]) -> Result<(NodeId, Vec<Message>), Error> {
    let Some(([version, sender @ ..], mut rest)) = batch.split_first_chunk::<9>() else {
        return Err(Error::Refused(format!("a batch of {} bytes is truncated", batch.len())));
    };
    if *version != PROTOCOL_VERSION {
        return Err(Error::Refused(format!(
            "the peer uses consensus protocol version {version}; expected {PROTOCOL_VERSION}"
        )));
    }
    let mut messages = Vec::new();
    while !rest.is_empty() {
        let (message, remainder) = postcard::take_from_bytes(rest)
            .map_err(|error| Error::Refused(format!("malformed consensus message: {error}")))?;
        messages.push(message);
        rest = remainder;
    }
    Ok((NodeId::from_le_bytes(*sender), messages))
}

#[cfg(test)]
mod tests;
