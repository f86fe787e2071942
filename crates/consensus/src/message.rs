//! The messages between hosts, and their encoding.
//!
//! A batch is a version byte, the sender's id and the messages, with tagged fields. The response to a
//! batch is a batch of replies. Any message may be lost, delayed or duplicated.

use lazypage_format::{Input, Optional, append_value};
use serde::{Deserialize, Serialize};

use crate::entry::{Entry, LogId, Snapshot, Vote};
use crate::incarnation::{Incarnation, Incarnations};
use crate::report::Report;
use crate::{DiskPressure, Error, GroupId, Health, NodeId};

const PROTOCOL_VERSION: u8 = 4;
/// The size at which a batch stops taking log entries.
pub(crate) const MAX_BATCH_BYTES: usize = 1 << 20;

/// Identifies a leader's request. A reply repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RequestId {
    pub term: u64,
    /// Counts the requests of the term's leader.
    pub serial: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Append {
    pub id: RequestId,
    /// The entry before `entries`, which are consecutive. A heartbeat has no entries.
    pub previous: Option<LogId>,
    pub entries: Vec<Entry>,
    pub committed_end: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct VoteRequest {
    /// The term in which the candidate would lead.
    pub term: u64,
    pub last_log_id: Option<LogId>,
    /// A pre-vote changes no state, so a candidate that cannot win disturbs nobody.
    pub is_pre_vote: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Append(Append),
    InstallSnapshot(RequestId, Box<Snapshot>),
    Vote(VoteRequest),
    /// Asks whether the replica would accept leadership.
    OfferLeadership(RequestId),
    /// The leader of `term` tells an up-to-date voter to campaign.
    Campaign {
        term: u64,
    },
    /// The recovery query. The host answers it whether or not the replica runs.
    GetReport {
        nonce: u64,
        /// Requests the entries after this one.
        last_log_id: Option<LogId>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    /// The follower's durable log equals the leader's up to `synced_end`.
    Appended {
        id: RequestId,
        synced_end: u64,
        #[serde(with = "Optional::<2>")]
        disk_pressure: DiskPressure,
        #[serde(with = "Optional::<3>")]
        health: Health,
        /// The follower's last batch to the leader's node has failed.
        #[serde(with = "Optional::<4>")]
        is_leader_unreachable: bool,
    },
    /// The follower lacks the previous entry. No entry after `hint` can equal the leader's.
    Conflict {
        id: RequestId,
        hint: Option<LogId>,
    },
    VoteGranted(VoteRequest),
    /// The request was refused by a replica with this vote.
    Refused(Vote),
    LeadershipOffer {
        id: RequestId,
        is_accepted: bool,
    },
    Report {
        nonce: u64,
        report: Box<Report>,
    },
    /// The message was ignored, because its sender's node is known to have this later incarnation.
    Superseded(Incarnation),
    /// Follows `Appended` if the follower's disk has made no progress for this many ticks.
    DiskStalled(u32),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Request(Request),
    Reply(Reply),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Message {
    pub group_id: GroupId,
    /// That of the sender.
    pub incarnation: Incarnation,
    /// Those that the sender knows, if the receiver may lack them.
    pub peer_incarnations: Incarnations,
    pub body: Body,
}

impl From<Request> for Body {
    fn from(request: Request) -> Self {
        Self::Request(request)
    }
}

impl From<Reply> for Body {
    fn from(reply: Reply) -> Self {
        Self::Reply(reply)
    }
}

impl Message {
    /// Returns the approximate size of the log entries in the message.
    pub fn estimate_entry_bytes(&self) -> usize {
        match &self.body {
            Body::Request(Request::Append(append)) => {
                append.entries.iter().map(Entry::estimate_bytes).sum()
            }
            Body::Reply(Reply::Report { report, .. }) => report.estimate_entry_bytes(),
            _ => 0,
        }
    }
}

pub(crate) fn encode_batch(sender: NodeId, messages: &[Message]) -> Vec<u8> {
    let capacity: usize = messages.iter().map(|message| message.estimate_entry_bytes() + 96).sum();
    let mut batch = Vec::with_capacity(capacity + 16);
    batch.push(PROTOCOL_VERSION);
    append_value(&mut batch, &sender);
    for message in messages {
        append_value(&mut batch, message);
    }
    batch
}

pub(crate) fn decode_batch(batch: &[u8]) -> Result<(NodeId, Vec<Message>), Error> {
    let Some((version, mut rest)) = batch.split_first() else {
        return Err(Error::Refused("the consensus batch is empty".into()));
    };
    if *version != PROTOCOL_VERSION {
        return Err(Error::Refused(format!(
            "the peer uses consensus protocol version {version}; expected {PROTOCOL_VERSION}"
        )));
    }
    let convert_error = |error| Error::Refused(format!("malformed consensus message: {error}"));
    let sender = Input::Message.take_value(&mut rest).map_err(convert_error)?;
    let mut messages = Vec::new();
    while !rest.is_empty() {
        messages.push(Input::Message.take_value(&mut rest).map_err(convert_error)?);
    }
    Ok((sender, messages))
}

#[cfg(test)]
mod tests;
