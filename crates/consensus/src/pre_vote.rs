//! Breaks the tie between two replicas that ask each other for a pre-vote at the same time.
//!
//! Raft grants both. Each replica then votes for itself, and the election is repeated after a
//! timeout. A refused pre-vote equals a lost message, so this cannot affect safety.

use std::time::Duration;

use openraft::raft::VoteRequest;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::raft::Types;

/// The local replica's latest pre-vote request, and when it was sent.
#[derive(Default)]
pub(crate) struct LatestPreVote(Mutex<Option<(VoteRequest<Types>, Instant)>>);

impl LatestPreVote {
    pub fn record_request(&self, request: &VoteRequest<Types>) {
        *self.0.lock() = Some((request.clone(), Instant::now()));
    }

    /// Returns whether the local request differs from `other` only by a lower node id. It expires
    /// after `max_age`, so a replica whose requests are lost does not block other candidates.
    pub fn has_priority_over(&self, other: &VoteRequest<Types>, max_age: Duration) -> bool {
        self.0.lock().as_ref().is_some_and(|(local, send_time)| {
            send_time.elapsed() < max_age
                && local.last_log_id == other.last_log_id
                && local.vote.leader_id.term == other.vote.leader_id.term
                && local.vote.leader_id.voted_for < other.vote.leader_id.voted_for
        })
    }
}
