//! Makes listed pages, or the whole volume, resident ahead of their use.

use std::collections::VecDeque;

use lazypage_core::{PageSet, Result, bail, limits::check_limit};

use crate::{
    Replica,
    engine::Retry,
    reader::{Fetch, PageReader},
    view::View,
};

/// The bytes of one request of a prefetch, and the number of requests in flight.
const BATCH_BYTES: usize = 4 << 20;
const MAX_IN_FLIGHT_BATCH_COUNT: usize = 2;
/// A smaller prefetch is urgent, and not sent behind other calls.
const MIN_BULK_PAGE_COUNT: u64 = 256;

impl Replica {
    /// Makes every page of the snapshot resident, at a lower priority than other calls. Run it on
    /// a thread of its own, and again after a sync. It resumes where an earlier call stopped.
    ///
    /// `on_progress` receives the pages done and the page count, and returns whether to go on.
    pub fn download_volume(&self, mut on_progress: impl FnMut(u32, u32) -> bool) -> Result<()> {
        self.engine.ensure_snapshot(&[])?;
        let view = View::create_confirmed(&mut self.engine.lock_current())?;
        self.revalidate_cache()?;
        let page_count = view.snapshot.page_count;
        let page_bytes = view.snapshot.page_size.as_usize() as u64;
        let mut pages = PageSet::default();
        pages.insert_range(0..page_count);
        let reader = PageReader::new(self.engine.clone(), view, true);
        reader.prefetch_pages(pages, |missing_count| {
            on_progress(page_count - missing_count, page_count)
        })?;
        self.engine.lock().state.get_cache().sync()?;
        reader.check_cache_space(u64::from(page_count) * page_bytes)
    }
}

impl PageReader {
    /// Makes `missing` resident. `on_progress` receives the number of pages that remain.
    pub fn prefetch_pages(
        &self,
        missing: PageSet,
        mut on_progress: impl FnMut(u32) -> bool,
    ) -> Result<()> {
        let page_bytes = self.view.snapshot.page_size.as_usize();
        let byte_count = missing.len() * page_bytes as u64;
        check_limit(
            "the bytes to prefetch into the cache",
            byte_count,
            self.engine.options.cache_bytes,
        )?;
        // The application may have freed space since a full disk has lowered the limit.
        self.engine.lock().state.get_cache().restore_byte_limit(self.engine.options.cache_bytes);
        self.fetch_pages(missing, |missing_count| {
            self.check_cache_space(byte_count).is_ok() && on_progress(missing_count)
        })?;
        self.check_cache_space(byte_count)
    }

    /// Fails if a full disk has lowered the cache's limit below `byte_count`.
    fn check_cache_space(&self, byte_count: u64) -> Result<()> {
        let byte_limit = self.engine.lock().state.get_cache().get_byte_limit();
        if byte_limit < byte_count {
            bail!(Io, "the storage has space for {byte_limit} of {byte_count} bytes to prefetch");
        }
        Ok(())
    }

    /// Like [`Self::prefetch_pages`], for pinned pages, which the cache's limit does not include.
    pub fn fetch_pages(
        &self,
        mut missing: PageSet,
        mut on_progress: impl FnMut(u32) -> bool,
    ) -> Result<()> {
        /// A delta whose base is unreadable is dropped with that base. A later reply has the whole page.
        const MAX_EMPTY_REPLY_COUNT: u32 = 3;
        let engine = &self.engine;
        let (mut retry, mut empty_reply_count) = (Retry::new(engine), 0);
        while !missing.is_empty() {
            let missing_count = missing.len();
            match self.prefetch_once(&mut missing, &mut retry, &mut on_progress) {
                Ok(false) => break,
                Ok(true) if missing.len() < missing_count => {}
                Ok(true) if empty_reply_count < MAX_EMPTY_REPLY_COUNT => empty_reply_count += 1,
                Ok(true) => bail!(Internal, "the server's replies lack {missing_count} pages"),
                Err(error) => retry.recover_from(engine, error)?,
            }
        }
        Ok(())
    }

    /// Requests each of `missing` once, and removes those that arrive. Returns `false` if stopped.
    fn prefetch_once(
        &self,
        missing: &mut PageSet,
        retry: &mut Retry,
        on_progress: &mut impl FnMut(u32) -> bool,
    ) -> Result<bool> {
        let (engine, snapshot) = (&self.engine, self.view.snapshot);
        let is_bulk = missing.len() >= MIN_BULK_PAGE_COUNT;
        let mut unrequested = missing.0.clone().into_iter().peekable();
        let mut batches = VecDeque::<(PageSet, Option<Fetch>)>::new();
        loop {
            while batches.len() < MAX_IN_FLIGHT_BATCH_COUNT && unrequested.peek().is_some() {
                let batch: PageSet = unrequested
                    .by_ref()
                    .take(BATCH_BYTES / snapshot.page_size.as_usize())
                    .collect();
                let fetch = engine.start_fetches(|state, start_call| {
                    Fetch::start_by_index(state, snapshot, batch.iter(), is_bulk, start_call)
                })?;
                batches.push_back((batch, fetch));
            }
            let Some((batch, fetch)) = batches.pop_front() else { return Ok(true) };
            if let Some(mut fetch) = fetch {
                while engine.receive_pages(&mut fetch, retry)?.is_some() {}
                fetch.transfer.store_error.map_or(Ok(()), Err)?;
            }
            let mut shared = engine.lock();
            let cache = shared.state.get_cache();
            for index in batch.iter().filter(|&index| cache.contains_page(index, snapshot.id.lsn)) {
                missing.remove(index);
            }
            drop(shared);
            if !on_progress(missing.len() as u32) {
                return Ok(false);
            }
        }
    }
}
