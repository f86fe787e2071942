//! Fetches the pages of statements that a transaction is about to run, such as the remaining rows of
//! an `executemany`, or the remaining writes of a replay.

use lazypage_core::{
    PageSet, count_message_bytes,
    script::{Script, Statement},
};

use super::{
    Fetch, FetchPlanner, StartCall, get_query_byte_limit,
    query::{Detail, QueryScripts},
    script::{MAX_QUERY_PARAMETER_BYTES, shorten_script, shorten_statement},
};
use crate::ReplicaState;

/// One statement with a miss is often the only one.
const MIN_MISSED_STATEMENT_COUNT: usize = 2;
/// The size of the first lookahead's statements. It doubles with each further one.
const INITIAL_WINDOW_BYTES: usize = 256 << 10;
const MAX_DOUBLING_COUNT: u32 = 4;

/// Tells when a lookahead is worth its request.
#[derive(Debug, Default)]
pub(super) struct Lookahead {
    request_count: u32,
    missed_statement_count: usize,
    is_statement_missed: bool,
    /// The upcoming statements that the last lookahead has covered.
    covered_count: usize,
}

impl Lookahead {
    pub fn handle_next_statement(&mut self) {
        self.is_statement_missed = false;
        self.covered_count = self.covered_count.saturating_sub(1);
    }

    pub fn handle_miss(&mut self) {
        let is_first = !std::mem::replace(&mut self.is_statement_missed, true);
        self.missed_statement_count += usize::from(is_first);
    }
}

/// The work that follows the running script.
pub enum Upcoming<'a> {
    /// Statements of the same transaction.
    Statements(&'a mut dyn Iterator<Item = Statement>),
    /// Queued writes, each of which sees the changes of the previous ones.
    Writes(&'a mut dyn Iterator<Item = &'a Script>),
}

/// Returns the leading `items` that fit `max_count` and `max_bytes`.
fn take_window<T: serde::Serialize>(
    items: impl Iterator<Item = T>,
    max_count: usize,
    max_bytes: usize,
) -> Vec<T> {
    let mut byte_count = 0;
    let has_space = |item: &T| {
        byte_count += count_message_bytes(item);
        byte_count <= max_bytes
    };
    items.take(max_count).take_while(has_space).collect()
}

impl<S> FetchPlanner<S> {
    /// Returns whether the misses so far suggest that the upcoming statements will miss too.
    pub fn needs_lookahead(&self) -> bool {
        self.lookahead.is_statement_missed
            && self.lookahead.missed_statement_count >= MIN_MISSED_STATEMENT_COUNT
            && self.lookahead.covered_count == 0
    }

    /// Starts a fetch of the pages of the leading part of `upcoming`. `prelude_count` is as in
    /// [`super::Miss`]. The driver receives the whole reply, and passes it to [`Self::finish_lookahead`].
    pub fn start_lookahead(
        &mut self,
        state: &mut ReplicaState,
        upcoming: Upcoming,
        prelude_count: usize,
        start_call: StartCall<S>,
    ) -> Option<Fetch<S>> {
        let byte_limit = get_query_byte_limit(state);
        let max_count = byte_limit.div_ceil(self.snapshot.page_size.as_usize());
        let max_bytes =
            INITIAL_WINDOW_BYTES << self.lookahead.request_count.min(MAX_DOUBLING_COUNT);
        let (mut statements, mut writes) = (Vec::new(), Vec::new());
        match upcoming {
            Upcoming::Statements(upcoming) => {
                let shorten = |statement| shorten_statement(&statement, MAX_QUERY_PARAMETER_BYTES);
                statements = take_window(upcoming.map(shorten), max_count, max_bytes);
            }
            Upcoming::Writes(upcoming) => {
                let shorten = |script| shorten_script(script, MAX_QUERY_PARAMETER_BYTES);
                writes = take_window(upcoming.map(shorten), max_count, max_bytes);
            }
        }
        self.lookahead.covered_count = statements.len() + writes.len();
        self.lookahead.is_statement_missed = false;
        self.lookahead.request_count += 1;
        let scripts =
            self.earlier.build_scripts(state, &self.settings, prelude_count, Detail::Short);
        let QueryScripts { mut prelude, mut script, .. } =
            scripts.filter(|_| self.lookahead.covered_count > 0)?;
        // The server would send each resident page that the request does not declare.
        let (resident, arriving) = (state.list_resident_pages(), PageSet::default());
        let (mut prefetch, transfer) =
            state.start_query_fetch(self.snapshot, None, &resident, &arriving);
        prelude.append(&mut writes);
        prefetch.prelude = prelude;
        if !statements.is_empty() {
            script.statements.append(&mut statements);
            prefetch.scripts.push(script);
        }
        prefetch.byte_limit = Some(byte_limit as u32);
        Some(Fetch::start(self.snapshot, (prefetch, transfer), false, start_call))
    }

    /// Ends a lookahead whose reply is complete.
    pub fn finish_lookahead(&mut self, fetch: Fetch<S>) {
        if fetch.transfer.is_truncated {
            // A statement of one row needs a few pages.
            self.lookahead.covered_count =
                self.lookahead.covered_count.min(fetch.transfer.received.len() as usize / 4);
        }
    }
}
