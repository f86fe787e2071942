//! Keeps a read token valid across the writes that the device itself based on it.
//!
//! A write changes the results of the token that it is based on. Its *successor* has the results
//! after that write. A later write that names the old token is checked against the successor, so it
//! conflicts only with what other devices have changed.
//!
//! A write that is queued without some page may lack its successor. The next replay that can run its
//! queries stores it, and rebases the tokens of the later writes. Until then those are not sent, and the
//! replica does not move.

use std::{collections::VecDeque, sync::Arc};

use lazypage_core::{
    Digest, ErrorKind, Result, TransactionId, count_message_bytes,
    script::{ReadToken, Script, TokenQuery, write_set::sort_keys},
};
use serde::{Deserialize, Serialize};

use crate::{
    OutboxEntry, ReplicaState, ledger::Change, outbox::ignore_damage, row_origins::add_own_write,
};

/// An older token is no longer on a screen.
const MAX_SUCCESSOR_COUNT: usize = 256;

/// The expectation of one query after the write `id`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Successor {
    id: TransactionId,
    /// Identifies the query with its expectation before the write.
    previous_digest: Digest,
    expectation: lazypage_core::script::Expectation,
    /// Identifies the query with `expectation`.
    next_digest: Option<Digest>,
}

/// Oldest first.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Successors(VecDeque<Successor>);

impl Successors {
    pub fn add_successor(&mut self, successor: Successor) {
        self.0.push_back(successor);
        while self.0.len() > MAX_SUCCESSOR_COUNT
            && let Some(oldest) = self.0.pop_front()
        {
            // The application still has the first token of a chain that it continues.
            if let Some(next) =
                self.0.iter_mut().find(|it| Some(it.previous_digest) == oldest.next_digest)
            {
                next.previous_digest = oldest.previous_digest;
            }
        }
    }

    pub fn has_write(&self, id: TransactionId) -> bool {
        self.0.iter().any(|successor| successor.id == id)
    }

    pub fn remove_write(&mut self, id: TransactionId) {
        self.0.retain(|successor| successor.id != id);
    }
}

fn convert_to_key(digest: Digest) -> u64 {
    u128::from_le_bytes(digest.0) as u64
}

/// Returns the dependency key of each query of `token`. A write writes those of its successor.
pub(crate) fn iterate_token_keys(token: &ReadToken) -> impl Iterator<Item = u64> {
    token.queries.iter().map(TokenQuery::compute_digest).map(convert_to_key)
}

/// Like [`iterate_token_keys`], for keys that a query shares with its successors. They are ascending.
fn list_query_keys(token: &ReadToken) -> Vec<u64> {
    let mut token = token.clone();
    token.queries.iter_mut().for_each(|query| query.statement.expect = None);
    sort_keys(iterate_token_keys(&token).collect())
}

/// Returns the changes that make `successor` replace `token`, once the write `id` is queued, each
/// with the key of the new query.
fn list_successor_changes(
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
        let [previous_digest, next_digest] = [previous, &next].map(TokenQuery::compute_digest);
        let change = Change::TokenSucceeded(Successor {
            id,
            previous_digest,
            expectation,
            next_digest: Some(next_digest),
        });
        (previous_digest != next_digest).then_some((change, convert_to_key(next_digest)))
    })
}

impl OutboxEntry {
    /// Gives the entry, which is based on `token`, its `successor`. Returns the changes that store that.
    fn set_successor(&mut self, token: &ReadToken, successor: ReadToken) -> Vec<Change> {
        self.pending_query_keys = Vec::new();
        let (changes, keys): (_, Vec<_>) =
            list_successor_changes(self.get_id(), token, successor).unzip();
        self.token_keys = sort_keys([&self.token_keys[..], &keys].concat());
        changes
    }
}

impl ReplicaState {
    /// Returns `token` with the changes of the device's own writes that were based on it.
    pub fn rebase_read_token(&self, token: ReadToken) -> ReadToken {
        self.rebase_token_before(u64::MAX, token)
    }

    /// Like [`Self::rebase_read_token`], without the entries from `sequence` on.
    fn rebase_token_before(&self, sequence: u64, mut token: ReadToken) -> ReadToken {
        let successors = &self.ledger.token_successors.0;
        for query in token.queries.iter_mut().filter(|_| !successors.is_empty()) {
            let mut digest = query.compute_digest();
            for successor in successors {
                if successor.previous_digest == digest
                    && self.find_entry(successor.id).is_none_or(|it| it.sequence < sequence)
                {
                    query.statement.expect = Some(successor.expectation.clone());
                    query
                        .basis
                        .iter_mut()
                        .for_each(|basis| add_own_write(basis, successor.id, None));
                    digest = query.compute_digest();
                }
            }
        }
        token
    }

    /// Returns whether an entry before `sequence` shares a query with `token`, and lacks its successor.
    pub fn has_pending_successor(&self, token: &ReadToken, sequence: u64) -> bool {
        let entries = &self.ledger.entries;
        let keys = std::cell::LazyCell::new(|| list_query_keys(token));
        (entries.select_entries(entries.get_index().without_successor.range(..sequence)).rev())
            .flat_map(|entry| &entry.pending_query_keys)
            .any(|key| keys.binary_search(key).is_ok())
    }

    /// Returns whether a queued entry after `sequence` may need the pending successor of another.
    pub(crate) fn has_stale_token_after(&self, sequence: u64) -> bool {
        let entries = &self.ledger.entries;
        let later = entries.get_index().without_successor.iter().rev();
        self.get_snapshot().is_some()
            && entries
                .select_entries(later)
                .take_while(|it| it.sequence > sequence)
                .any(|it| it.is_queued() && it.has_stale_token)
    }

    /// Returns the changes that store the successor of the new `entry`, or marks that as pending.
    pub(crate) fn take_successor_changes(&self, entry: &mut OutboxEntry) -> Vec<Change> {
        let script = entry.new_script.clone();
        // The repetition of a committed write changes nothing.
        let is_repetition = self.ledger.token_successors.has_write(entry.get_id());
        let token = script.as_ref().and_then(|it| it.based_on.as_ref()).filter(|_| !is_repetition);
        if let Some((token, successor)) = token.zip(entry.successor_token.take()) {
            return entry.set_successor(token, successor);
        }
        entry.pending_query_keys = token.map(list_query_keys).unwrap_or_default();
        // A retry keeps its token. For a new write, another thread may have stored successors meanwhile.
        entry.has_stale_token = false;
        if let Some(token) = token.filter(|_| !entry.is_retry) {
            entry.has_stale_token = self.has_pending_successor(token, u64::MAX)
                || self.rebase_read_token(token.clone()) != *token;
        }
        Vec::new()
    }

    /// Gives `script`, which is that of `id`, the successors that were pending at its submission.
    pub fn rebase_queued_token(
        &mut self,
        id: TransactionId,
        script: &mut Arc<Script>,
    ) -> Result<()> {
        let entry = self.find_entry(id).filter(|entry| entry.is_queued() && entry.has_stale_token);
        let Some((entry, token)) = entry.zip(script.based_on.as_ref()) else { return Ok(()) };
        let rebased = self.rebase_token_before(entry.sequence, token.clone());
        if rebased != *token {
            Arc::make_mut(script).based_on = Some(rebased);
            // A replay on another thread may have completed the entry since `script` was loaded.
            if entry.lacks_successor()
                && let Some(mut stored) = ignore_damage(self.load_script(entry))?
            {
                Arc::make_mut(&mut stored).based_on.clone_from(&script.based_on);
                match self.store_amended_entry(entry.clone(), stored, &[]) {
                    // The write keeps its earlier token, and so gets `Conflict`.
                    Err(error) if error.kind == ErrorKind::LimitExceeded => {}
                    result => result?,
                }
            }
        }
        Ok(())
    }

    /// Stores the pending `successor` of the write `id`. An empty one leaves its token as it is.
    pub fn store_successor(&mut self, id: TransactionId, successor: ReadToken) -> Result<()> {
        let Some(mut entry) = self.find_entry(id).filter(|it| it.lacks_successor()).cloned() else {
            return Ok(());
        };
        let Some(script) = ignore_damage(self.load_script(&entry))? else { return Ok(()) };
        let changes = entry.set_successor(&script.based_on.clone().unwrap_or_default(), successor);
        changes.into_iter().for_each(|change| self.ledger.append_change(change));
        self.derive_requirements(&mut entry, Some(&script), &[]);
        self.ledger.append_change(Change::EntryStored(Box::new(entry)));
        Ok(())
    }
}
