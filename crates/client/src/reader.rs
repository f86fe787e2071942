//! Reads the pages of one view, and receives those that a [`FetchPlanner`] requests for it.
//!
//! A page is returned as soon as its frame arrives.

use std::{sync::Arc, task::Poll};

use futures::StreamExt;
use lazypage_core::{
    Error, ErrorKind, ErrorReason, Lsn, PageIndex, PageSet, Result, bail,
    script::{Script, Statement},
    transport::FrameStream,
    wire::{Frame, QueryRows},
};
use lazypage_replica::{
    FetchPlanner, MAX_REPLIES_PER_MISS, Miss, Page, ReplicaState, StartCall, describe_offline,
};
#[cfg(feature = "sql")]
pub(crate) use lazypage_replica::{MAX_QUERY_PARAMETER_BYTES, shorten_script, shorten_statement};

use crate::{
    engine::{Engine, Retry},
    view::View,
};

pub(crate) type Fetch = lazypage_replica::Fetch<FrameStream>;

/// What a SQLite of the caller's own is running when it misses a page.
#[derive(Clone, Debug, Default)]
pub struct RunningQuery {
    /// The statement that needs the page.
    pub script: Script,
    /// The writes of its transaction since the previous description.
    pub earlier_statements: Vec<Statement>,
}

/// What ends the wait of a reader.
enum Event {
    Frame(Frame),
    /// The reply is complete.
    End,
    /// The page that was on its way for an earlier read has arrived, or its call has failed.
    Arrival,
}

impl Engine {
    fn wait_for_event(
        &self,
        mut stream: Option<&mut FrameStream>,
        arriving_page: Option<(PageIndex, Lsn)>,
        retry: &Retry,
    ) -> Result<Event> {
        let event = self.wait_until(retry.get_deadline(), |shared, context| {
            if let Some(Poll::Ready(frame)) = stream.as_mut().map(|it| it.poll_next_unpin(context))
            {
                return Some(frame.map_or(Ok(Event::End), |frame| frame.map(Event::Frame)));
            }
            match arriving_page {
                Some((index, lsn)) if !shared.list_arriving_pages(lsn).contains(index) => {
                    Some(Ok(Event::Arrival))
                }
                _ => shared.is_offline.then(|| Err(describe_offline())),
            }
        });
        event.unwrap_or_else(|| Err(retry.describe_timeout()))
    }

    /// Runs `plan_fetches` under the lock, with a function that starts calls.
    pub(crate) fn start_fetches<T>(
        &self,
        plan_fetches: impl FnOnce(&mut ReplicaState, StartCall<FrameStream>) -> T,
    ) -> Result<T> {
        let mut shared = self.lock();
        if shared.is_offline {
            return Err(describe_offline());
        }
        let volume = shared.state.get_volume_ref();
        Ok(plan_fetches(&mut shared.state, &mut |operation, is_bulk| {
            self.client.start_call(volume.clone(), operation, is_bulk)
        }))
    }

    /// Applies the next frame and returns its pages, or `None` at the end of the reply.
    pub(crate) fn receive_pages(
        &self,
        fetch: &mut Fetch,
        retry: &mut Retry,
    ) -> Result<Option<Vec<Page>>> {
        let Some(frame) = self.receive_frame(&mut fetch.stream, retry)? else { return Ok(None) };
        self.apply_frame(fetch, frame, retry).map(Some)
    }

    fn apply_frame(&self, fetch: &mut Fetch, frame: Frame, retry: &mut Retry) -> Result<Vec<Page>> {
        let mut shared = self.lock();
        let pages = shared.state.apply_transfer_frame(&mut fetch.transfer, frame)?;
        shared.fetched_page_count += pages.len() as u64;
        drop(shared);
        if !pages.is_empty() {
            retry.record_progress(self);
        }
        Ok(pages)
    }
}

/// Returns whether `error` is a miss, also after [`PageReader::explain_miss`].
#[cfg(feature = "sql")]
pub(crate) fn is_miss(error: &Error) -> bool {
    error.kind == ErrorKind::NotResident
        || (error.kind.is_transient() && error.reason == Some(ErrorReason::IncompleteView))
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
    /// Whether the running script is a read whose rows the server may compute.
    pub accepts_rows: bool,
    /// Whether a miss of that read also fetches the reads that are likely to follow it.
    pub predicts_reads: bool,
    /// The result of that read. Once it has arrived, every miss fails.
    pub early_rows: Option<Box<QueryRows>>,
    /// The pages that have been read, each as often as it was.
    pub read_count: u32,
    /// A read beyond this value of `read_count` fails with `LimitExceeded`.
    pub max_read_count: u32,
    pub planner: FetchPlanner<FrameStream>,
    /// The last frame, by index. It serves a miss even if the cache is full or tiny.
    last_pages: Vec<Page>,
}

impl PageReader {
    pub fn new(engine: Arc<Engine>, view: View, may_fetch: bool) -> Self {
        Self {
            planner: FetchPlanner::new(view.snapshot),
            engine,
            view,
            touched: PageSet::default(),
            may_fetch,
            is_pinning: false,
            has_missed_page: false,
            accepts_rows: false,
            predicts_reads: false,
            early_rows: None,
            read_count: 0,
            max_read_count: u32::MAX,
            last_pages: Vec::new(),
        }
    }

    /// Declares the script that causes the following reads.
    pub fn set_query(&mut self, script: Arc<Script>) {
        self.planner.set_query(script);
    }

    /// Lets later calls receive the pages of the predicted reads.
    pub fn detach_predictions(&mut self) {
        if let Some(fetch) = self.planner.take_predicting_fetch() {
            drop(self.engine.adopt_fetch(fetch, &PageSet::default()));
        }
    }

    /// Fetches the pages of the leading part of `upcoming`. After a failure, misses fetch them.
    #[cfg(feature = "sql")]
    pub fn prefetch_upcoming(&mut self, upcoming: lazypage_replica::Upcoming) {
        _ = self.try_prefetch_upcoming(upcoming, &mut Retry::new(&self.engine));
    }

    /// Like [`Self::prefetch_upcoming`], and returns the failure.
    #[cfg(feature = "sql")]
    pub fn try_prefetch_upcoming(
        &mut self,
        upcoming: lazypage_replica::Upcoming,
        retry: &mut Retry,
    ) -> Result<()> {
        let (engine, view) = (&self.engine, &self.view);
        let fetch = engine.start_fetches(|state, start_call| {
            let prelude_count = view.count_prelude_entries(state);
            self.planner.start_lookahead(state, upcoming, prelude_count, start_call)
        });
        let Some(mut fetch) = fetch? else { return Ok(()) };
        let mut frames = std::iter::from_fn(|| engine.receive_pages(&mut fetch, retry).transpose());
        let result = frames.try_for_each(|pages| pages.map(drop));
        self.planner.finish_lookahead(fetch);
        result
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
        describe_query: impl FnOnce() -> Option<RunningQuery>,
    ) -> Result<()> {
        self.read_count = self.read_count.saturating_add(1);
        if self.read_count > self.max_read_count {
            bail!(LimitExceeded, "the transaction reads more than {} pages", self.max_read_count);
        }
        if !self.view.read_page(index, page).map_err(|error| self.explain_miss(error))? {
            self.read_snapshot_page(index, page, describe_query)?;
        }
        if index == 0 {
            self.view.complete_header(page);
        }
        Ok(())
    }

    /// Returns the network failure that has caused `error`, if that is a miss in a partial view.
    pub fn explain_miss(&self, error: Error) -> Error {
        if error.kind != ErrorKind::NotResident {
            return error;
        }
        let mut shared = self.engine.lock();
        // The next transaction tries to complete its view.
        shared.is_unreachable = false;
        match self.view.completion_error.clone().filter(|_| self.may_fetch && !shared.is_offline) {
            Some(cause) => {
                let message = format!(
                    "cannot fetch the pages that a queued write has changed: {}",
                    cause.message
                );
                Error {
                    message,
                    is_from_page_source: true,
                    reason: Some(ErrorReason::IncompleteView),
                    ..cause
                }
            }
            None => error,
        }
    }

    fn read_snapshot_page(
        &mut self,
        index: PageIndex,
        page: &mut [u8],
        describe_query: impl FnOnce() -> Option<RunningQuery>,
    ) -> Result<()> {
        if self.is_pinning {
            self.engine.lock().state.get_cache().get_working_set().pin_page(index);
        }
        if !self.read_resident(index, page)? {
            if let Some(RunningQuery { script, earlier_statements }) = describe_query() {
                for statement in &earlier_statements {
                    self.planner.add_earlier_statement(statement);
                }
                self.planner.describe_query(Arc::new(script));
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
        let mut remaining_fetch_count = MAX_REPLIES_PER_MISS;
        while remaining_fetch_count > 0 {
            if !self.may_fetch || self.early_rows.is_some() || engine.lock().is_offline {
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
        let lsn = self.view.snapshot.id.lsn;
        let arriving = self.engine.lock().list_arriving_pages(lsn);
        // The page may have arrived since the miss.
        if self.read_resident(index, page)? {
            return Ok(true);
        }
        let fetch = self.engine.start_fetches(|state, start_call| {
            let miss = Miss {
                index,
                touched: &self.touched,
                prelude_count: self.view.count_prelude_entries(state),
                is_pinned: self.is_pinning,
                accepts_rows: self.accepts_rows,
                predicts_reads: self.predicts_reads,
                arriving: &arriving,
            };
            self.planner.take_fetch(state, miss, start_call)
        })?;
        let mut arriving_page = arriving.contains(index).then_some((index, lsn));
        let Some(mut fetch) = fetch else {
            if arriving_page.is_some() {
                self.engine.wait_for_event(None, arriving_page, retry)?;
            }
            return self.read_resident(index, page);
        };
        loop {
            match self.engine.wait_for_event(Some(&mut fetch.stream), arriving_page, retry)? {
                Event::Arrival => arriving_page = None,
                Event::Frame(Frame::Rows(rows))
                    if fetch.accepts_rows()
                        && self.engine.client.uses_early_rows() == Some(true) =>
                {
                    let Some(rejected) = self.engine.adopt_fetch(fetch, &rows.pages) else {
                        self.early_rows = Some(rows);
                        return Ok(false);
                    };
                    fetch = rejected;
                }
                Event::Frame(frame) => {
                    let mut pages = self.engine.apply_frame(&mut fetch, frame, retry)?;
                    if let Some(error) = fetch.transfer.store_error.take_if(|_| self.is_pinning) {
                        return Err(error);
                    }
                    if !pages.is_empty() {
                        pages.sort_unstable_by_key(|page| page.index);
                        self.last_pages = pages;
                    }
                }
                Event::End => {
                    self.planner.finish_fetch(fetch);
                    return Ok(false);
                }
            }
            if self.read_resident(index, page)? {
                self.planner.keep_fetch(fetch);
                return Ok(true);
            }
        }
    }
}
