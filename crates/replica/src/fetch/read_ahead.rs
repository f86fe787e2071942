//! Detects sequential misses, as in a scan or an overflow chain, and chooses the range to fetch.
//!
//! The window grows with the bytes already consumed, so at most a bounded multiple is wasted.

use std::ops::Range;

use lazypage_core::{PageIndex, PageSet};

const INITIAL_WINDOW_PAGE_COUNT: u32 = 8;
const WINDOW_GROWTH_FACTOR: u32 = 4;
/// A table's pages are interleaved with those of its indexes, so a scan skips some.
const MAX_GAP_PAGE_COUNT: u32 = 16;
/// A scan of a table interleaves with lookups in a few others.
const MAX_RUN_COUNT: usize = 4;

/// A miss after this many pages, of which half have been read, continues a scan.
const SCAN_PAGE_COUNT: u32 = 128;

/// The recent runs of one transaction.
#[derive(Debug, Default)]
pub struct ReadAhead {
    /// The last window of each run, most recently extended last.
    windows: Vec<Range<PageIndex>>,
}

impl ReadAhead {
    /// Starts a run if a miss at `index` continues a scan whose pages came by other means.
    pub fn record_pages_read(&mut self, index: PageIndex, read_pages: &PageSet) {
        let window = index.saturating_sub(SCAN_PAGE_COUNT)..index;
        let is_scan = read_pages.range_cardinality(window.clone()) >= (SCAN_PAGE_COUNT / 2).into();
        if is_scan && self.windows.is_empty() {
            self.windows.push(window);
        }
    }

    /// Returns the range to fetch for a miss at `index`, of at most `page_limit` pages.
    pub fn choose_range(&mut self, index: PageIndex, page_limit: u32) -> Range<PageIndex> {
        let position = self.windows.iter().position(|window| {
            let gap_limit = MAX_GAP_PAGE_COUNT.max(window.len() as u32);
            index >= window.end && index - window.end < gap_limit
        });
        let page_count = position.map_or(1, |position| {
            let previous_count = self.windows.remove(position).len() as u32;
            previous_count.saturating_mul(WINDOW_GROWTH_FACTOR).max(INITIAL_WINDOW_PAGE_COUNT)
        });
        if self.windows.len() == MAX_RUN_COUNT {
            let shortest = (0..MAX_RUN_COUNT).min_by_key(|&position| self.windows[position].len());
            self.windows.remove(shortest.unwrap_or(0));
        }
        let window = index..index.saturating_add(page_count.min(page_limit.max(1)));
        self.windows.push(window.clone());
        window
    }
}
