//! What the server must run to find the pages of a transaction's statement.
//!
//! The statement can depend on the outbox, on the transaction's earlier statements and on long parameters.
//! Most do not, and a device's uplink is slow. So the first request has only what is short, and a second
//! one has everything, once misses have shown that the first was not enough.

use std::collections::VecDeque;

use lazypage_core::{
    count_message_bytes,
    limits::{MAX_SCRIPT_BYTES, MAX_SCRIPTS_PER_REQUEST},
    script::{Script, Statement},
};

use super::script::{
    MAX_COMPLETE_PARAMETER_BYTES, MAX_QUERY_BYTES, MAX_QUERY_PARAMETER_BYTES, has_longer_parameter,
    shorten_script, shorten_statement,
};
use crate::{OutboxEntry, ReplicaState};

/// A short request has the earlier statements if they are at most this many.
const MAX_SHORT_STATEMENT_COUNT: usize = 32;
/// Beyond this size, the oldest earlier statements are forgotten.
const MAX_EARLIER_BYTES: usize = 4 << 20;
/// A complete request has the leading writes of the outbox that fit this size.
const MAX_COMPLETE_PRELUDE_BYTES: usize = 8 << 20;

/// How much of a statement's context a request has.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Detail {
    /// The statement without the earlier ones, which may use objects that only their connection has.
    Isolated,
    Short,
    Complete,
}

/// The scripts of one request.
pub(super) struct QueryScripts {
    pub prelude: Vec<Script>,
    pub script: Script,
    /// Whether [`Detail::Complete`] would add something.
    pub is_abridged: bool,
}

/// The statements of a transaction that can change what its later ones read.
#[derive(Debug, Default)]
pub(super) struct EarlierStatements {
    statements: VecDeque<(Statement, usize)>,
    byte_count: usize,
}

impl EarlierStatements {
    pub fn add_statement(&mut self, statement: &Statement) {
        let statement = shorten_statement(statement, MAX_COMPLETE_PARAMETER_BYTES);
        let byte_count = count_message_bytes(&statement);
        self.statements.push_back((statement, byte_count));
        self.byte_count += byte_count;
        while self.byte_count > MAX_EARLIER_BYTES {
            self.byte_count -= self.statements.pop_front().map_or(0, |(_, byte_count)| byte_count);
        }
    }

    /// Returns the approximate size of a complete request for `script`.
    pub fn count_complete_bytes(
        &self,
        state: &ReplicaState,
        script: &Script,
        prelude_count: usize,
    ) -> usize {
        let prelude_bytes: usize =
            iterate_prelude(state, prelude_count).map(count_entry_bytes).sum();
        prelude_bytes + self.byte_count + count_message_bytes(script).min(MAX_SCRIPT_BYTES)
    }

    /// Returns what the server runs for `script`, which follows the first `prelude_count` live entries and
    /// these statements. Returns `None` if that is too large for `detail`.
    pub fn build_scripts(
        &self,
        state: &ReplicaState,
        script: &Script,
        prelude_count: usize,
        detail: Detail,
    ) -> Option<QueryScripts> {
        let (parameter_limit, byte_limit) = match detail {
            Detail::Complete => (MAX_COMPLETE_PARAMETER_BYTES, MAX_SCRIPT_BYTES),
            _ => (MAX_QUERY_PARAMETER_BYTES, MAX_QUERY_BYTES),
        };
        let has_earlier = match detail {
            Detail::Isolated => false,
            Detail::Short => self.statements.len() <= MAX_SHORT_STATEMENT_COUNT,
            Detail::Complete => true,
        };
        let earlier = self.statements.iter().map(|(statement, _)| statement);
        let earlier = earlier.take_while(|_| has_earlier);
        let mut shortened = shorten_script(script, parameter_limit);
        let shorten_earlier = |statement| shorten_statement(statement, parameter_limit);
        shortened.statements.splice(..0, earlier.clone().map(shorten_earlier));
        if count_message_bytes(&shortened) > byte_limit {
            return None;
        }
        let prelude = collect_prelude(state, prelude_count, detail);
        let earlier_values = earlier.flat_map(|statement| {
            let named_values = statement.named_parameters.iter().map(|(_, value)| value);
            statement.parameters.iter().chain(named_values)
        });
        let is_abridged = detail != Detail::Complete
            && (prelude.len() < prelude_count
                || !(has_earlier || self.statements.is_empty())
                || has_longer_parameter(earlier_values.chain(script.iterate_parameters())));
        Some(QueryScripts { prelude, script: shortened, is_abridged })
    }
}

fn count_entry_bytes(entry: &OutboxEntry) -> usize {
    entry.byte_count.max(entry.get_extent().map_or(0, |extent| extent.count_value_bytes() as usize))
}

/// Iterates over those of the first `entry_count` live entries that a complete request can have.
fn iterate_prelude(state: &ReplicaState, entry_count: usize) -> impl Iterator<Item = &OutboxEntry> {
    let entries = state.iterate_live_entries().take(entry_count);
    let mut remaining_bytes = MAX_COMPLETE_PRELUDE_BYTES;
    let has_space = move |entry: &&OutboxEntry| {
        let rest = remaining_bytes.checked_sub(count_entry_bytes(entry));
        remaining_bytes = rest.unwrap_or(remaining_bytes);
        rest.is_some()
    };
    entries.filter(has_space).take(MAX_SCRIPTS_PER_REQUEST)
}

fn collect_prelude(state: &ReplicaState, entry_count: usize, detail: Detail) -> Vec<Script> {
    match detail {
        _ if entry_count == 0 => Vec::new(),
        Detail::Complete => iterate_prelude(state, entry_count)
            .filter_map(|entry| Some(state.load_script(entry).ok()??.to_wire()))
            .collect(),
        _ => {
            let prelude = state.collect_prelude(None).into_iter().flatten();
            prelude.take(entry_count).map(|(_, script)| script.to_wire()).collect()
        }
    }
}
