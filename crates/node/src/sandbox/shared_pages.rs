//! Tells an inline worker where in shared memory the pages of its job are.
//!
//! It finds the pages of the applied snapshot by itself. The uncommitted pages on top of that are
//! *private*: no lookup finds them, and only the jobs of their own sequencer or session list them.

use std::collections::BTreeMap;

use bytes::Bytes;
use lazypage_core::PageIndex;
use lazypage_executor::PageStamp;
use lazypage_layers::{FrameIndex, PrivatePage, SharedFrames, SharedSnapshot};
use serde::{Deserialize, Serialize};

use super::source::Pages;

/// A job with more uncommitted pages asks for each of them that it reads.
const MAX_PRIVATE_PAGE_COUNT: usize = 256;
/// A job with more uncommitted pages asks for every page. Listing them would take longer.
const MAX_LISTED_PAGE_COUNT: usize = 4096;
/// A worker reports its reads at least this often, so that the node can apply their limits.
const MAX_UNREPORTED_COUNT: usize = 512;
/// The reads between two reports beyond those that a trace has room for. Most are of known pages.
const KNOWN_PAGE_ALLOWANCE: usize = 64;

/// The pages of one job in shared memory.
#[derive(Serialize, Deserialize)]
pub struct SharedLookup {
    snapshot: SharedSnapshot,
    /// No page from this index on is in `snapshot`.
    applied_page_count: u32,
    /// The pages that replace those of `snapshot`, ascending, with their frames if they have any.
    overlay: Vec<(PageIndex, Option<FrameIndex>)>,
    /// After this many reads without a message, the worker asks the node for its next page.
    pub max_unreported_count: usize,
}

impl SharedLookup {
    /// In a worker: returns the stamp of an applied page that is in shared memory.
    pub fn find_page_stamp(&self, frames: &SharedFrames, index: PageIndex) -> Option<PageStamp> {
        let is_replaced = self.overlay.binary_search_by_key(&index, |(index, _)| *index).is_ok();
        if is_replaced || index >= self.applied_page_count {
            return None;
        }
        let (frame, sequence) = frames.identify_page(self.snapshot, index)?;
        Some([frame, sequence as u32, (sequence >> 32) as u32])
    }

    /// In a worker: fills `page`, or returns false if the node must be asked for it.
    pub fn read_page(&self, frames: &SharedFrames, index: PageIndex, page: &mut [u8]) -> bool {
        match self.overlay.binary_search_by_key(&index, |(index, _)| *index) {
            Ok(position) => {
                self.overlay[position].1.inspect(|frame| frames.copy_page(*frame, page)).is_some()
            }
            Err(_) => {
                index < self.applied_page_count && frames.read_page(self.snapshot, index, page)
            }
        }
    }
}

/// The private copies of a runner's uncommitted pages, each with the buffer that it was copied from.
#[derive(Default)]
pub struct SharedOverlay(BTreeMap<PageIndex, (Bytes, PrivatePage)>);

impl SharedOverlay {
    /// Updates the copies from `pages`. The result is valid until the next call, or the drop.
    pub fn create_lookup(&mut self, pages: &Pages) -> Option<SharedLookup> {
        // The clone keeps the address of a buffer from being reused.
        self.0.retain(|index, (buffer, _)| {
            pages.overlay.find_page(*index).is_some_and(|page| page.as_ptr() == buffer.as_ptr())
        });
        let (arena, page_count) = (pages.view.get_page_arena(), pages.overlay.iter_pages().len());
        if page_count > MAX_LISTED_PAGE_COUNT || arena.get_descriptor().is_none() {
            return None;
        }
        let mut overlay = Vec::with_capacity(page_count);
        for (index, page) in pages.overlay.iter_pages() {
            if page_count <= MAX_PRIVATE_PAGE_COUNT && !self.0.contains_key(&index) {
                let copy = arena.store_private_page(page);
                self.0.extend(copy.map(|copy| (index, (page.clone(), copy))));
            }
            overlay.push((index, self.0.get(&index).map(|(_, copy)| copy.get_frame())));
        }
        overlay.sort_unstable();
        let traceable_count = (pages.trace.as_ref())
            .map_or(usize::MAX, |trace| trace.max_page_count.saturating_sub(trace.indexes.len()));
        Some(SharedLookup {
            snapshot: pages.view.share_snapshot(),
            applied_page_count: pages.applied_page_count,
            overlay,
            max_unreported_count: MAX_UNREPORTED_COUNT
                .min(traceable_count.saturating_add(KNOWN_PAGE_ALLOWANCE)),
        })
    }
}
