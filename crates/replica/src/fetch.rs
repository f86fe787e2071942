//! Decides what a transaction fetches when it misses a page.
//!
//! The first miss of a script asks the server to run it, so one round trip brings all its pages.
//! If that request was abridged and misses continue, a complete one follows. Other misses fetch by index,
//! with read-ahead. The type parameter `S` is the driver's handle of a
//! reply, which cancels the call when it is dropped.

mod lookahead;
mod prediction;
mod query;
mod read_ahead;
mod script;

use std::{collections::VecDeque, ops::Range, sync::Arc};

use lazypage_core::{
    PageIndex, PageSet,
    script::{Script, Statement},
    wire::{Operation, Prefetch, SnapshotInfo},
};

use self::{
    lookahead::Lookahead,
    query::{Detail, EarlierStatements, QueryScripts},
    script::MAX_COMPLETE_PARAMETER_BYTES,
};
pub use self::{
    lookahead::Upcoming,
    prediction::ReadPredictor,
    read_ahead::ReadAhead,
    script::{
        MAX_QUERY_PARAMETER_BYTES, create_prefetch_script, shorten_script, shorten_statement,
    },
};
use crate::{PageTransfer, ReplicaState};

/// The replies after which a miss fails. A reply lacks the page if it is truncated, or has a delta
/// whose base was evicted.
pub const MAX_REPLIES_PER_MISS: usize = 2 * MAX_FETCH_COUNT;
/// The first limit on the reply to a script. It grows if the script's pages are not sequential.
const INITIAL_QUERY_BYTE_LIMIT: u32 = 1 << 20;
const MAX_WINDOW_BYTES: usize = 8 << 20;
/// From this size on, the next window is requested while the current one is read.
const MIN_PIPELINED_PAGE_COUNT: usize = 128;
const MAX_FETCH_COUNT: usize = 4;
/// After this many single-page fetches, a script whose reply was truncated is sent again.
const MAX_SCATTERED_MISS_COUNT: u32 = 2;
/// A complete request waits for one more such fetch for each this many bytes, whose upload takes as long.
const UPLOAD_BYTES_PER_MISS: usize = 64 << 10;
/// A larger volume has many writers, so predicted pages would change before they are read.
const MAX_PREDICTED_VOLUME_BYTES: u64 = 256 << 20;
/// Each prediction is a copy of the script.
const MAX_PREDICTED_SCRIPT_BYTES: usize = 4 << 10;

/// A reply that is being received.
#[derive(Debug)]
pub struct Fetch<S> {
    pub stream: S,
    pub transfer: PageTransfer,
    /// Absent for a fetch by query.
    range: Option<Range<PageIndex>>,
    has_successor: bool,
    /// Whether the request declares pages that were still on their way.
    omits_arriving_pages: bool,
    accepts_rows: bool,
    has_predictions: bool,
}

/// Starts a call. The flag is [`lazypage_core::transport::CallOptions::is_bulk`].
pub type StartCall<'a, S> = &'a mut dyn FnMut(Operation, bool) -> S;

impl<S> Fetch<S> {
    fn start(
        snapshot: SnapshotInfo,
        (prefetch, transfer): (Prefetch, PageTransfer),
        is_bulk: bool,
        start_call: StartCall<S>,
    ) -> Self {
        let (accepts_rows, has_predictions) =
            (prefetch.accepts_rows, prefetch.predicted_script_count > 0);
        let stream = start_call(Operation::Fetch { lsn: Some(snapshot.id.lsn), prefetch }, is_bulk);
        Self {
            stream,
            transfer,
            range: None,
            has_successor: false,
            omits_arriving_pages: false,
            accepts_rows,
            has_predictions,
        }
    }

    /// Returns whether a `Rows` frame of this reply is the result of the running script.
    pub fn accepts_rows(&self) -> bool {
        self.accepts_rows
    }

    /// Starts a fetch of `pages`, unless all are resident at `snapshot`.
    pub fn start_by_index(
        state: &mut ReplicaState,
        snapshot: SnapshotInfo,
        pages: impl IntoIterator<Item = PageIndex>,
        is_bulk: bool,
        start_call: StartCall<S>,
    ) -> Option<Self> {
        let request = state.start_page_fetch(snapshot, pages);
        (!request.0.pages.is_empty()).then(|| Self::start(snapshot, request, is_bulk, start_call))
    }
}

/// A page that a transaction needs, and what the transaction has done so far.
#[derive(Clone, Copy, Debug)]
pub struct Miss<'a> {
    pub index: PageIndex,
    /// The pages of the snapshot that it has read.
    pub touched: &'a PageSet,
    /// The number of leading live entries that the server runs before the script.
    pub prelude_count: usize,
    /// Whether the script is pinned.
    pub is_pinned: bool,
    /// Whether the script is a read whose rows the server may compute.
    pub accepts_rows: bool,
    /// Whether the reads that are likely to follow the script are fetched with it.
    pub predicts_reads: bool,
    /// See [`crate::Device::list_arriving_pages`].
    pub arriving: &'a PageSet,
}

/// The script that is running, while the server can still be asked for its pages.
#[derive(Debug)]
struct Query {
    script: Arc<Script>,
    byte_limit: u32,
    /// Single-page fetches to make before the script is sent again.
    delay_miss_count: u32,
    /// Whether a reply has had all its pages, apart from those that were on their way.
    is_answered: bool,
    detail: Detail,
    /// If the last request was abridged: the size of a complete one.
    complete_bytes: Option<usize>,
}

impl Query {
    /// Returns the query that follows if the reply to this one lacks a page that the script needs.
    fn escalate_detail(self) -> Option<Self> {
        let upload_miss_count = (self.complete_bytes? / UPLOAD_BYTES_PER_MISS) as u32;
        let delay_miss_count = MAX_SCATTERED_MISS_COUNT + upload_miss_count;
        Some(Self { detail: Detail::Complete, complete_bytes: None, delay_miss_count, ..self })
    }
}

/// The fetches of one transaction.
#[derive(Debug)]
pub struct FetchPlanner<S> {
    snapshot: SnapshotInfo,
    query: Option<Query>,
    /// The last argument of `describe_query`, so that its prefetch does not start again.
    described_script: Option<Arc<Script>>,
    /// A script without statements, for those of a lookahead.
    settings: Script,
    earlier: EarlierStatements,
    lookahead: Lookahead,
    fetches: VecDeque<Fetch<S>>,
    read_ahead: ReadAhead,
}

impl<S> FetchPlanner<S> {
    /// Creates the planner of a transaction that reads `snapshot`.
    pub fn new(snapshot: SnapshotInfo) -> Self {
        let (query, described_script, fetches, read_ahead) = Default::default();
        let (settings, earlier, lookahead) = Default::default();
        Self {
            snapshot,
            query,
            described_script,
            settings,
            earlier,
            lookahead,
            fetches,
            read_ahead,
        }
    }

    /// Declares the script that causes the following reads.
    pub fn set_query(&mut self, script: Arc<Script>) {
        self.start_query(script, Detail::Short);
    }

    fn start_query(&mut self, script: Arc<Script>, detail: Detail) {
        self.query = Some(Query {
            script,
            byte_limit: INITIAL_QUERY_BYTE_LIMIT,
            delay_miss_count: 0,
            is_answered: false,
            detail,
            complete_bytes: None,
        });
        self.lookahead.handle_next_statement();
        self.fetches.retain(|fetch| fetch.range.is_some());
    }

    /// Like [`Self::set_query`], for a caller that declares its script again at every miss, and that may
    /// have tables of its own.
    pub fn describe_query(&mut self, script: Arc<Script>) {
        if self.described_script.as_ref() != Some(&script) {
            self.described_script = Some(script.clone());
            self.start_query(script, Detail::Isolated);
        }
    }

    /// Like [`Self::set_query`], for the start of an interactive transaction with the settings of `script`.
    pub fn begin_transaction(&mut self, script: Arc<Script>) {
        let Script { time_ms, seed, settings, .. } = *script;
        self.settings = Script { time_ms, seed, settings, ..Script::default() };
        self.earlier = EarlierStatements::default();
        self.set_query(script);
    }

    /// Declares the statement of an interactive transaction that causes the following reads.
    pub fn set_statement(&mut self, statement: &Statement) {
        let statements = vec![shorten_statement(statement, MAX_COMPLETE_PARAMETER_BYTES)];
        self.set_query(Arc::new(Script { statements, ..self.settings.clone() }));
    }

    /// Notes that the transaction has run `statement`, which can change what its later ones read.
    pub fn add_earlier_statement(&mut self, statement: &Statement) {
        self.earlier.add_statement(statement);
        // The commit can still read pages for it.
        if let Some(query) = &mut self.query {
            query.script = Arc::new(self.settings.clone());
        }
    }

    /// Returns a fetch that should have the page of `miss`, or `None` if that page is resident or
    /// arriving. The driver passes the fetch back to [`Self::keep_fetch`] or [`Self::finish_fetch`].
    pub fn take_fetch(
        &mut self,
        state: &mut ReplicaState,
        miss: Miss,
        start_call: StartCall<S>,
    ) -> Option<Fetch<S>> {
        self.lookahead.handle_miss();
        let covers = |it: &Fetch<S>| it.range.as_ref().is_none_or(|it| it.contains(&miss.index));
        let mut fetch = match self.fetches.iter().position(covers) {
            Some(position) => self.fetches.remove(position),
            None => self.start_fetch(state, miss, start_call),
        }?;
        if let Some(range) = fetch.range.clone().filter(|it| it.len() >= MIN_PIPELINED_PAGE_COUNT)
            && !std::mem::replace(&mut fetch.has_successor, true)
            && let Some(successor) =
                self.start_range_fetch(state, Miss { index: range.end, ..miss }, start_call)
        {
            self.keep_fetch(successor);
        }
        Some(fetch)
    }

    /// Keeps a fetch whose reply may have further pages.
    pub fn keep_fetch(&mut self, fetch: Fetch<S>) {
        self.fetches.truncate(MAX_FETCH_COUNT - 1);
        self.fetches.push_front(fetch);
    }

    /// Returns the fetch that brings the pages of predicted reads, if it has not ended. The driver
    /// passes it to [`crate::Device::adopt_transfer`].
    pub fn take_predicting_fetch(&mut self) -> Option<Fetch<S>> {
        self.fetches.remove(self.fetches.iter().position(|fetch| fetch.has_predictions)?)
    }

    /// Ends a fetch whose complete reply lacks the missed page.
    pub fn finish_fetch(&mut self, fetch: Fetch<S>) {
        let Fetch { range, transfer, omits_arriving_pages, .. } = fetch;
        if omits_arriving_pages && !transfer.is_truncated {
            // The script is sent again if those pages do not arrive.
            self.query.iter_mut().for_each(|query| query.is_answered = true);
        } else if range.is_none() {
            let is_worth_repeating = transfer.is_truncated && transfer.received.len() > 1;
            self.query = self.query.take().and_then(|query| match is_worth_repeating {
                true => Some(Query {
                    byte_limit: query.byte_limit.saturating_mul(4),
                    delay_miss_count: MAX_SCATTERED_MISS_COUNT,
                    ..query
                }),
                false => query.escalate_detail(),
            });
        }
    }

    fn start_fetch(
        &mut self,
        state: &mut ReplicaState,
        miss: Miss,
        start_call: StartCall<S>,
    ) -> Option<Fetch<S>> {
        let query = self.query.as_ref().filter(|query| query.delay_miss_count == 0);
        // Waiting for the page would delay the request for the script's other pages.
        if miss.arriving.contains(miss.index) && query.is_none_or(|query| query.is_answered) {
            return None;
        }
        let Some(query) = query else {
            let fetch = self.start_range_fetch(state, miss, start_call);
            let is_scattered = fetch.iter().flat_map(|it| &it.range).all(|it| it.len() == 1);
            if let Some(query) = &mut self.query {
                query.delay_miss_count = match is_scattered {
                    true => query.delay_miss_count - 1,
                    false => query.delay_miss_count.max(MAX_SCATTERED_MISS_COUNT),
                };
            }
            return fetch;
        };
        let (prelude_count, detail) = (miss.prelude_count, query.detail);
        let scripts = self.earlier.build_scripts(state, &query.script, prelude_count, detail);
        let is_abridged =
            scripts.as_ref().map_or(detail != Detail::Complete, |scripts| scripts.is_abridged);
        let complete_bytes = is_abridged
            .then(|| self.earlier.count_complete_bytes(state, &query.script, prelude_count));
        let query = self.query.as_mut()?;
        query.complete_bytes = complete_bytes;
        let Some(QueryScripts { prelude, script, .. }) = scripts else {
            self.query = self.query.take().and_then(Query::escalate_detail);
            return self.start_range_fetch(state, miss, start_call);
        };
        let is_script_whole = script == *query.script;
        let omits_arriving_pages = !miss.arriving.is_empty() && !query.is_answered;
        let arriving = if omits_arriving_pages { miss.arriving } else { &PageSet::default() };
        // The server would send each resident page of the prelude that the request does not declare.
        let known_pages = (detail == Detail::Complete).then(|| state.list_resident_pages());
        let known_pages = known_pages.as_ref().unwrap_or(miss.touched);
        let (mut prefetch, transfer) =
            state.start_query_fetch(self.snapshot, Some(miss.index), known_pages, arriving);
        (prefetch.prelude, prefetch.scripts) = (prelude, vec![script]);
        prefetch.byte_limit = Some(query.byte_limit.min(get_query_byte_limit(state) as u32));
        prefetch.accepts_rows = miss.accepts_rows && is_script_whole;
        let volume_bytes =
            u64::from(self.snapshot.page_count) * self.snapshot.page_size.as_usize() as u64;
        if miss.predicts_reads
            && volume_bytes < MAX_PREDICTED_VOLUME_BYTES
            && lazypage_core::count_message_bytes(&*query.script) <= MAX_PREDICTED_SCRIPT_BYTES
        {
            prefetch.scripts.extend(state.read_predictor.predict_reads(&query.script));
            prefetch.predicted_script_count = prefetch.scripts.len() as u16 - 1;
        }
        prefetch.pinned_script_count = miss.is_pinned.into();
        let fetch = Fetch::start(self.snapshot, (prefetch, transfer), false, start_call);
        Some(Fetch { omits_arriving_pages, ..fetch })
    }

    fn start_range_fetch(
        &mut self,
        state: &mut ReplicaState,
        Miss { index, touched, .. }: Miss,
        start_call: StartCall<S>,
    ) -> Option<Fetch<S>> {
        let byte_limit = get_read_ahead_bytes(state).min(MAX_WINDOW_BYTES);
        let page_limit = byte_limit / self.snapshot.page_size.as_usize();
        self.read_ahead.record_pages_read(index, touched);
        let range = self.read_ahead.choose_range(index, page_limit as u32);
        let is_bulk = range.len() >= MIN_PIPELINED_PAGE_COUNT;
        let fetch = Fetch::start_by_index(state, self.snapshot, range.clone(), is_bulk, start_call);
        fetch.map(|fetch| Fetch { range: Some(range), ..fetch })
    }
}

/// Returns the most bytes to fetch ahead, so that they are not evicted before they are read.
fn get_read_ahead_bytes(state: &ReplicaState) -> usize {
    usize::try_from(state.cache.get_byte_limit() / 4).unwrap_or(usize::MAX)
}

/// Returns the highest limit on the reply to a script. The server counts compressed bytes.
fn get_query_byte_limit(state: &ReplicaState) -> usize {
    (get_read_ahead_bytes(state) / 2).clamp(1, u32::MAX as usize)
}
