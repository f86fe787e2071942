//! Reads the pages of one view, and fetches those that are not resident.
//!
//! The first miss of a script asks the server to run it, so one round trip brings all its pages.
//! Other misses fetch by index, with read-ahead. A page is returned as soon as its frame arrives.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use lazypage_core::{
    PageIndex, PageSet, Result, bail,
    script::{Script, Statement, Value},
    transport::FrameStream,
    wire::{Operation, Prefetch},
};
use lazypage_replica::{Page, PageTransfer, ReadAhead};

use crate::{
    engine::{Engine, Retry},
    view::View,
};

/// The first limit on the reply to a script. It grows if the script's pages are not sequential.
const INITIAL_QUERY_BYTE_LIMIT: u32 = 1 << 20;
const MAX_WINDOW_BYTES: usize = 8 << 20;
/// From this size on, the next window is requested while the current one is read.
const MIN_PIPELINED_PAGE_COUNT: usize = 128;
const MAX_FETCH_COUNT: usize = 4;
/// After this many single-page fetches, a script whose reply was truncated is sent again.
const MAX_SCATTERED_MISS_COUNT: u32 = 2;
/// A longer parameter is cut for a prefetch. Its start says which pages it needs.
pub(crate) const MAX_QUERY_PARAMETER_BYTES: usize = 1 << 10;
/// The pages of a larger script are fetched by index.
const MAX_QUERY_BYTES: usize = 256 << 10;

/// Returns what the server runs to find the pages of `script`, unless that is too large to send.
pub(crate) fn create_prefetch_script(script: &Script) -> Option<Script> {
    let script = shorten_script(script, MAX_QUERY_PARAMETER_BYTES);
    (lazypage_core::count_message_bytes(&script) <= MAX_QUERY_BYTES).then_some(script)
}

fn shorten_value(value: &Value, byte_limit: usize) -> Value {
    let shorten_bytes = |bytes: &[u8]| bytes[..bytes.len().min(byte_limit)].to_vec();
    match value {
        Value::Text(text) => text[..text.floor_char_boundary(byte_limit)].into(),
        Value::Blob(bytes) => Value::Blob(shorten_bytes(bytes)),
        Value::NonUtf8Text(bytes) => Value::NonUtf8Text(shorten_bytes(bytes)),
        value => value.clone(),
    }
}

fn shorten_named_values(named: &[(String, Value)], byte_limit: usize) -> Vec<(String, Value)> {
    named.iter().map(|(name, value)| (name.clone(), shorten_value(value, byte_limit))).collect()
}

/// Returns `statement` without its expectation, and with each parameter cut to `byte_limit` bytes.
pub(crate) fn shorten_statement(statement: &Statement, byte_limit: usize) -> Statement {
    Statement {
        sql: statement.sql.clone(),
        parameters: statement.parameters.iter().map(|it| shorten_value(it, byte_limit)).collect(),
        named_parameters: shorten_named_values(&statement.named_parameters, byte_limit),
        bind: statement.bind.clone(),
        expect: None,
        ..*statement
    }
}

/// Returns the uploaded form of `script`, with each parameter cut to `byte_limit` bytes.
pub(crate) fn shorten_script(script: &Script, byte_limit: usize) -> Script {
    let shortened = Script {
        statements: script.statements.iter().map(|it| shorten_statement(it, byte_limit)).collect(),
        parameters: shorten_named_values(&script.parameters, byte_limit),
        time_zone: script.time_zone.clone(),
        based_on: script.based_on.clone(),
        rowids: script.rowids.clone(),
        write_set: Box::default(),
        ..*script
    };
    shortened.to_wire()
}

/// A reply that is being received.
pub(crate) struct Fetch {
    stream: FrameStream,
    pub transfer: PageTransfer,
    /// Absent for a fetch by query.
    range: Option<Range<PageIndex>>,
    has_successor: bool,
}

impl Engine {
    /// Starts a fetch, unless nothing is missing.
    pub(crate) fn start_fetch(
        &self,
        view: &View,
        (prefetch, transfer): (Prefetch, PageTransfer),
        is_bulk: bool,
    ) -> Result<Option<Fetch>> {
        if prefetch.pages.is_empty() {
            return Ok(None);
        }
        let operation = Operation::Fetch { lsn: Some(view.snapshot.id.lsn), prefetch };
        let stream = self.start_call(operation, is_bulk)?;
        Ok(Some(Fetch { stream, transfer, range: None, has_successor: false }))
    }

    /// Applies the next frame and returns its pages, or `None` at the end of the reply.
    pub(crate) fn receive_pages(
        &self,
        fetch: &mut Fetch,
        retry: &mut Retry,
    ) -> Result<Option<Vec<Page>>> {
        let Some(frame) = self.receive_frame(&mut fetch.stream, retry)? else { return Ok(None) };
        let mut shared = self.lock();
        let pages = shared.state.apply_transfer_frame(&mut fetch.transfer, frame)?;
        shared.fetched_page_count += pages.len() as u64;
        drop(shared);
        if !pages.is_empty() {
            retry.record_progress(self);
        }
        Ok(Some(pages))
    }
}

/// The script that is running, while the server can still be asked for its pages.
struct Query {
    script: Arc<Script>,
    byte_limit: u32,
    /// Single-page fetches to make before the script is sent again.
    delay_miss_count: u32,
}

pub(crate) struct PageReader {
    pub engine: Arc<Engine>,
    pub view: View,
    /// The pages of the snapshot that have been read.
    pub touched: PageSet,
    /// Whether a miss may use the network, if the replica is online.
    pub may_fetch: bool,
    /// Whether each page is protected from eviction as it is read.
    pub is_pinning: bool,
    /// Whether a page was not resident and could not be fetched.
    pub has_missed_page: bool,
    query: Option<Query>,
    /// The last result of a `describe_query`, so that its prefetch does not start again.
    described_script: Option<Arc<Script>>,
    fetches: VecDeque<Fetch>,
    read_ahead: ReadAhead,
    /// The last frame, by index. It serves a miss even if the cache is full or tiny.
    last_pages: Vec<Page>,
}

impl PageReader {
    pub fn new(engine: Arc<Engine>, view: View, may_fetch: bool) -> Self {
        let (touched, fetches, read_ahead, last_pages) = Default::default();
        Self {
            engine,
            view,
            touched,
            may_fetch,
            is_pinning: false,
            has_missed_page: false,
            query: None,
            described_script: None,
            fetches,
            read_ahead,
            last_pages,
        }
    }

    /// Declares the script that causes the following reads.
    pub fn set_query(&mut self, script: Arc<Script>) {
        let byte_limit = INITIAL_QUERY_BYTE_LIMIT;
        self.query = Some(Query { script, byte_limit, delay_miss_count: 0 });
        self.fetches.retain(|fetch| fetch.range.is_some());
    }

    /// Reads a page of the view into `page`.
    pub fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        self.read_page_for_query(index, page, || None)
    }

    /// Like [`Self::read_page`]. On a miss, `describe_query` may declare the running script.
    pub fn read_page_for_query(
        &mut self,
        index: PageIndex,
        page: &mut [u8],
        describe_query: impl FnOnce() -> Option<Script>,
    ) -> Result<()> {
        if !self.view.read_page(index, page)? {
            self.read_snapshot_page(index, page, describe_query)?;
        }
        if index == 0 {
            self.view.complete_header(page);
        }
        Ok(())
    }

    fn read_snapshot_page(
        &mut self,
        index: PageIndex,
        page: &mut [u8],
        describe_query: impl FnOnce() -> Option<Script>,
    ) -> Result<()> {
        if self.is_pinning {
            self.engine.lock().state.get_cache().get_working_set().pin_page(index);
        }
        if !self.read_resident(index, page)? {
            if let Some(script) = describe_query().map(Arc::new)
                && self.described_script.as_ref() != Some(&script)
            {
                self.described_script = Some(script.clone());
                self.set_query(script);
            }
            self.fetch_page(index, page)?;
        }
        self.touched.insert(index);
        if let Some(observer) = &self.engine.options.page_observer {
            observer(&self.view.snapshot, index, page);
        }
        Ok(())
    }

    /// Reads a page of the snapshot if it is on the device.
    pub fn read_resident(&self, index: PageIndex, page: &mut [u8]) -> Result<bool> {
        if let Ok(position) = self.last_pages.binary_search_by_key(&index, |page| page.index) {
            page.copy_from_slice(&self.last_pages[position].content);
            return Ok(true);
        }
        let mut shared = self.engine.lock();
        if shared.state.get_identity() != self.view.identity {
            bail!(VolumeRecreated, "the replica was reset during this transaction");
        }
        Ok(shared.state.get_cache().read_page(index, self.view.snapshot.id.lsn, page))
    }

    fn fetch_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        let engine = self.engine.clone();
        let mut retry = Retry::new(&engine);
        // A reply lacks the page if it is truncated, or has a delta whose base was evicted.
        let mut remaining_fetch_count = 2 * MAX_FETCH_COUNT;
        while remaining_fetch_count > 0 {
            if !self.may_fetch || engine.lock().is_offline {
                let lsn = self.view.snapshot.id.lsn;
                self.has_missed_page = true;
                bail!(NotResident, "page {index} of snapshot {lsn} is not on the device");
            }
            match self.receive_until_resident(index, page, &mut retry) {
                Ok(true) => return Ok(()),
                Ok(false) => remaining_fetch_count -= 1,
                Err(error) => retry.recover_from(&engine, error)?,
            }
        }
        bail!(Internal, "the server's replies lack page {index}")
    }

    /// Receives one reply that should have the page, as far as that page.
    fn receive_until_resident(
        &mut self,
        index: PageIndex,
        page: &mut [u8],
        retry: &mut Retry,
    ) -> Result<bool> {
        let covers = |fetch: &Fetch| fetch.range.as_ref().is_none_or(|r| r.contains(&index));
        let fetch = match self.fetches.iter().position(covers) {
            Some(position) => self.fetches.remove(position),
            None => self.start_fetch_for(index)?,
        };
        let Some(mut fetch) = fetch else { return self.read_resident(index, page) };
        if let Some(range) = fetch.range.clone().filter(|r| r.len() >= MIN_PIPELINED_PAGE_COUNT)
            && !std::mem::replace(&mut fetch.has_successor, true)
            && let Some(successor) = self.start_range_fetch(range.end)?
        {
            self.keep_fetch(successor);
        }
        while let Some(mut pages) = self.engine.receive_pages(&mut fetch, retry)? {
            if !pages.is_empty() {
                pages.sort_unstable_by_key(|page| page.index);
                self.last_pages = pages;
            }
            if self.read_resident(index, page)? {
                self.keep_fetch(fetch);
                return Ok(true);
            }
        }
        if fetch.range.is_none() {
            let is_worth_repeating =
                fetch.transfer.is_truncated && fetch.transfer.received.len() > 1;
            self.query = self.query.take().filter(|_| is_worth_repeating).map(|query| Query {
                byte_limit: query.byte_limit.saturating_mul(4),
                delay_miss_count: MAX_SCATTERED_MISS_COUNT,
                ..query
            });
        }
        Ok(false)
    }

    fn keep_fetch(&mut self, fetch: Fetch) {
        self.fetches.truncate(MAX_FETCH_COUNT - 1);
        self.fetches.push_front(fetch);
    }

    /// Returns the most bytes to fetch ahead, so that they are not evicted before they are read.
    fn get_byte_limit(&self) -> usize {
        usize::try_from(self.engine.options.cache_bytes / 4).unwrap_or(usize::MAX)
    }

    fn start_fetch_for(&mut self, index: PageIndex) -> Result<Option<Fetch>> {
        let Some(query) = self.query.as_ref().filter(|query| query.delay_miss_count == 0) else {
            let fetch = self.start_range_fetch(index)?;
            let is_scattered = fetch.iter().flat_map(|fetch| &fetch.range).all(|r| r.len() == 1);
            if let Some(query) = &mut self.query {
                query.delay_miss_count = if is_scattered {
                    query.delay_miss_count - 1
                } else {
                    MAX_SCATTERED_MISS_COUNT
                };
            }
            return Ok(fetch);
        };
        let Some(script) = create_prefetch_script(&query.script) else {
            self.query = None;
            return self.start_range_fetch(index);
        };
        let mut shared = self.engine.lock();
        let (mut prefetch, transfer) =
            shared.state.start_query_fetch(self.view.snapshot, index, script, &self.touched);
        // The server counts compressed bytes.
        let byte_limit = (self.get_byte_limit() / 2).clamp(1, query.byte_limit as usize);
        prefetch.byte_limit = Some(byte_limit as u32);
        prefetch.pinned_script_count = self.is_pinning.into();
        // A long outbox is not uploaded for the sake of a prefetch.
        let entry_count = self.view.progress.get_entry_count();
        if entry_count > 0 && self.view.is_current(&shared.state) {
            let prelude = shared.state.collect_prelude(None).into_iter().flatten();
            prefetch.prelude = prelude.take(entry_count).map(|(_, it)| it.to_wire()).collect();
        }
        drop(shared);
        self.engine.start_fetch(&self.view, (prefetch, transfer), false)
    }

    fn start_range_fetch(&mut self, index: PageIndex) -> Result<Option<Fetch>> {
        let snapshot = self.view.snapshot;
        let page_limit =
            self.get_byte_limit().min(MAX_WINDOW_BYTES) / snapshot.page_size.as_usize();
        self.read_ahead.record_pages_read(index, &self.touched);
        let range = self.read_ahead.choose_range(index, page_limit as u32);
        let request = self.engine.lock().state.start_page_fetch(snapshot, range.clone());
        let is_bulk = range.len() >= MIN_PIPELINED_PAGE_COUNT;
        let fetch = self.engine.start_fetch(&self.view, request, is_bulk)?;
        Ok(fetch.map(|fetch| Fetch { range: Some(range), ..fetch }))
    }
}
