//! Keeps a read token valid across the writes that the device itself based on it.
//!
//! A write changes the results of the token that it is based on. Its *successor* has the results
//! after that write. A later write that names the old token is checked against the successor, so it
//! conflicts only with what other devices have changed.

use std::collections::VecDeque;

use lazypage_core::{
    Digest, TransactionId, count_message_bytes,
    script::{ReadToken, TokenQuery},
    version2::{Layout, with_layout},
};
use serde::{Deserialize, Serialize};

use crate::{ReplicaState, ledger::Change};

/// An older token is no longer on a screen.
const MAX_SUCCESSOR_COUNT: usize = 256;

/// The expectation of one query after the write `id`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Successor {
    id: TransactionId,
    /// Identifies the query with its expectation before the write.
    previous_digest: Digest,
    expectation: lazypage_core::script::Expectation,
}

/// Oldest first.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Successors(VecDeque<Successor>);

impl Successors {
    pub fn add_successor(&mut self, successor: Successor) {
        self.0.push_back(successor);
        self.0.drain(..self.0.len().saturating_sub(MAX_SUCCESSOR_COUNT));
    }

    pub fn has_write(&self, id: TransactionId) -> bool {
        self.0.iter().any(|successor| successor.id == id)
    }

    pub fn remove_write(&mut self, id: TransactionId) {
        self.0.retain(|successor| successor.id != id);
    }
}

/// Successors store the result, so it must never change for a given query.
fn compute_query_digest(query: &TokenQuery) -> Digest {
    let mut query = query.clone();
    query.statement.expect.iter_mut().for_each(|expectation| expectation.clear_samples());
    Digest::hash_bytes(
        &with_layout(Layout::Version2, || postcard::to_stdvec(&query)).unwrap_or_default(),
    )
}

fn convert_to_key(digest: Digest) -> u64 {
    u128::from_le_bytes(digest.0) as u64
}

/// Returns the dependency key of each query of `token`. A write writes those of its successor.
pub(crate) fn iterate_token_keys(token: &ReadToken) -> impl Iterator<Item = u64> {
    token.queries.iter().map(compute_query_digest).map(convert_to_key)
}

/// Returns the changes that make `successor` replace `token`, once the write `id` is queued, each
/// with the key of the new query.
pub(crate) fn list_successor_changes(
    id: TransactionId,
    token: &ReadToken,
    successor: ReadToken,
) -> impl Iterator<Item = (Change, u64)> {
    /// Samples only explain a conflict.
    const MAX_SAMPLE_BYTES: usize = 1 << 10;
    token.queries.iter().zip(successor.queries).filter_map(move |(previous, next)| {
        let mut expectation = next.statement.expect?;
        if count_message_bytes(&expectation) > MAX_SAMPLE_BYTES {
            expectation.clear_samples();
        }
        let mut next = previous.clone();
        next.statement.expect = Some(expectation.clone());
        let [previous_digest, next_digest] = [previous, &next].map(compute_query_digest);
        let change = Change::TokenSucceeded(Successor { id, previous_digest, expectation });
        (previous_digest != next_digest).then_some((change, convert_to_key(next_digest)))
    })
}

impl ReplicaState {
    /// Returns `token` with the changes of the device's own writes that were based on it.
    pub fn rebase_read_token(&self, mut token: ReadToken) -> ReadToken {
        let successors = &self.ledger.token_successors.0;
        for query in token.queries.iter_mut().filter(|_| !successors.is_empty()) {
            let mut digest = compute_query_digest(query);
            for successor in successors {
                if successor.previous_digest == digest {
                    query.statement.expect = Some(successor.expectation.clone());
                    digest = compute_query_digest(query);
                }
            }
        }
        token
    }
}
