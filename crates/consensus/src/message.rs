//! The messages between hosts, and their encoding.
//!
//! A batch is a version byte, and then its postcard-encoded origin and messages. The response to a
//! batch is a batch of replies.

use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use crate::raft::{LogId, Snapshot, Types, Vote, estimate_entry_bytes};
use crate::recovery::Report;
use crate::{Error, GroupId, NodeId};

const PROTOCOL_VERSION: u8 = 1;

/// The process that sent a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origin {
    pub node_id: NodeId,
    /// Random for each start, so that peers notice a restart.
    pub incarnation: u32,
}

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

pub(crate) fn encode_batch(origin: Origin, messages: &[Message], capacity: usize) -> Vec<u8> {
    let mut batch = Vec::with_capacity(capacity);
    postcard::to_io(&(PROTOCOL_VERSION, origin), &mut batch)
        .expect("writing to a vector cannot fail");
    for message in messages {
        postcard::to_io(message, &mut batch).expect("writing to a vector cannot fail");
    }
    batch
}

pub(crate) fn decode_batch(batch: &[u8]) -> Result<(Origin, Vec<Message>), Error> {
    let Some((version, rest)) = batch.split_first() else {
        return Err(Error::Refused("the consensus batch is empty".into()));
    };
    if *version != PROTOCOL_VERSION {
        return Err(Error::Refused(format!(
            "the peer uses consensus protocol version {version}; expected {PROTOCOL_VERSION}"
        )));
    }
    let convert_error = |error| Error::Refused(format!("malformed consensus message: {error}"));
    let (origin, mut rest) = postcard::take_from_bytes(rest).map_err(convert_error)?;
    let mut messages = Vec::new();
    while !rest.is_empty() {
        let (message, remainder) = postcard::take_from_bytes(rest).map_err(convert_error)?;
        messages.push(message);
        rest = remainder;
    }
    Ok((origin, messages))
}

#[cfg(test)]
mod tests;
