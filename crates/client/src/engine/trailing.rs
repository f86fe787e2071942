//! Receives the pages that follow the rows of a read.

use std::time::Duration;

use lazypage_core::PageSet;

use super::Engine;
use crate::reader::Fetch;

/// After this long without a page, the link is taken to be down. A frame is 260 ms at 1 Mbit/s.
const TRAILING_PAGE_TIMEOUT: Duration = Duration::from_secs(2);

impl Engine {
    /// Lets later calls receive the rest of `fetch`, which has announced `pages`. Returns the fetch
    /// if its reader must wait for them.
    pub(crate) fn adopt_fetch(&self, fetch: Fetch, pages: &PageSet) -> Option<Fetch> {
        self.update(|shared| {
            if !shared.may_add_trailing_call() {
                return Some(fetch);
            }
            let id = shared.adopt_transfer(fetch.transfer, pages.clone());
            shared.streams.push((id, fetch.stream));
            None
        })
    }

    /// Waits until the reads that have returned can be repeated offline, while pages keep arriving.
    pub(crate) fn wait_for_trailing_pages(&self) {
        while self.lock().has_trailing_call() {
            let page_count = self.lock().fetched_page_count;
            let deadline = self.get_time() + TRAILING_PAGE_TIMEOUT.min(self.client.timeout);
            let progress = self.wait_until(deadline, |shared, _| {
                let has_progress = shared.fetched_page_count != page_count;
                (has_progress || !shared.has_trailing_call()).then_some(())
            });
            if progress.is_none() {
                return;
            }
        }
    }
}
