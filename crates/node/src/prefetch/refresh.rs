//! Deltas for the held pages that have changed, and that no script of a sync has read.
//!
//! A device's writes and predicted reads use such pages. A missing one costs a request, or a recording
//! and another sync, and so several times a delta (journal/decisions/work-per-wake.md).

use lazypage_core::{
    PageContent, PageDelta, PageIndex, PageSet,
    wire::{FetchedPage, HeldPages},
};
use lazypage_shard::SnapshotView;

use super::sender::open_base;
use crate::context::Context;

/// A device that follows each commit would download the same pages again and again.
const MIN_COMMIT_COUNT: u64 = 8;
/// If more pages have changed, few of them are used before they change again.
const MAX_PAGE_COUNT: u64 = 12;
/// The limit on all deltas, before the compression of their frame. The device waits for them.
const MAX_DELTA_BYTES: usize = 4 << 10;

/// Returns deltas for those pages of `changed` that are not in `sent_pages`. It omits a page whose
/// delta is large, or that is not in memory.
pub async fn collect_refreshed_pages(
    context: &Context<'_>,
    view: &SnapshotView,
    changed: &HeldPages,
    sent_pages: &PageSet,
) -> Vec<FetchedPage> {
    let indexes = &changed.pages.0 - &sent_pages.0;
    let commit_count = view.get_info().id.lsn.saturating_sub(changed.lsn);
    if commit_count < MIN_COMMIT_COUNT || !(1..=MAX_PAGE_COUNT).contains(&indexes.len()) {
        return Vec::new();
    }
    let Ok(base_view) = open_base(context, view, changed.lsn).await else { return Vec::new() };
    let mut pages =
        Vec::from_iter(indexes.iter().filter_map(|index| encode_delta(&base_view, view, index)));
    pages.sort_by_key(|page| page.content.get_byte_count());
    let mut total_bytes = 0;
    pages.retain(|page| {
        total_bytes += page.content.get_byte_count();
        total_bytes <= MAX_DELTA_BYTES
    });
    pages
}

fn encode_delta(
    base_view: &SnapshotView,
    view: &SnapshotView,
    index: PageIndex,
) -> Option<FetchedPage> {
    let page = view.try_read_raw_page(index).ok()??;
    let base = base_view.try_read_raw_page(index).ok()??;
    let delta = PageDelta::encode_ranges(&base.bytes, &page.bytes, page.bytes.len() / 2)?;
    let content = PageContent::Delta { base_lsn: base_view.get_info().id.lsn, delta };
    Some(FetchedPage { index, version: page.version, content })
}
