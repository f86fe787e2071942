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

/// Returns deltas for those of the changed pages `bases` that are not in `sent_pages`. It omits a page
/// whose delta is large, or that is not in memory.
pub async fn collect_refreshed_pages(
    context: &Context<'_>,
    view: &SnapshotView,
    bases: &[HeldPages],
    sent_pages: &PageSet,
) -> Vec<FetchedPage> {
    let (lsn, mut pages) = (view.get_info().id.lsn, Vec::new());
    let candidates = Vec::from_iter(
        (bases.iter().filter(|base| lsn.saturating_sub(base.lsn) >= MIN_COMMIT_COUNT))
            .map(|base| (base.lsn, &base.pages.0 - &sent_pages.0))
            .filter(|(_, indexes)| !indexes.is_empty()),
    );
    if candidates.iter().map(|(_, indexes)| indexes.len()).sum::<u64>() > MAX_PAGE_COUNT {
        return pages;
    }
    for (base_lsn, indexes) in candidates {
        if let Ok(base_view) = open_base(context, view, base_lsn).await {
            pages.extend(indexes.iter().filter_map(|index| encode_delta(&base_view, view, index)));
        }
    }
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
