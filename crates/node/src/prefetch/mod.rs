//! Answers a [`Prefetch`]: revalidates the device's pages, then sends those that it needs.

mod decompressed;
mod sender;
mod source;

use futures::{StreamExt, TryStreamExt};
use lazypage_core::{
    PageIndex, PageSet, Result,
    wire::{Frame, HeldPages, Prefetch},
};
use lazypage_shard::{Shard, SnapshotView};
use lazypage_transport::server::FrameSink;
pub use source::{TracingSource, describe_snapshot, record_scripts, trace_scripts};

use self::sender::PageSender;
use crate::blocking::run_blocking;

/// Above this many held pages, one summary is cheaper than a version lookup for each.
const MAX_VERSION_LOOKUPS: u64 = 4096;
/// Held pages that are read ahead of the scripts on a cold cache.
const MAX_PREDICTED_PAGES: usize = 256;
/// Uncompressed bytes of one read of listed pages.
const READ_BATCH_BYTES: usize = 1 << 20;
const READS_IN_FLIGHT: usize = 4;

/// Sends the reply to `prefetch` at the snapshot `view`.
pub async fn send_prefetch(
    shard: &Shard,
    view: &SnapshotView,
    prefetch: Prefetch,
    sink: &FrameSink,
) -> Result<()> {
    let Prefetch { held, mut pages, prelude, scripts, byte_limit, .. } = prefetch;
    let info = view.get_info();
    let bases = futures::future::try_join_all(held.iter().map(|held| find_changed(view, held)));
    let bases = bases.await?;
    let (changed, mut all_held) = (merge_page_sets(&bases), merge_page_sets(&held));
    let mut known_pages = PageSet(&all_held.0 - &changed.0);
    sink.send_frame(&Frame::Revalidated { changed }).await?;

    let byte_limit = byte_limit.map_or(usize::MAX, |limit| limit as usize);
    let mut sender = PageSender { shard, info, bases: &bases, sink, byte_limit, sent_bytes: 0 };
    pages.remove_range(info.page_count..);
    pages.0 -= &known_pages.0;
    let mut is_complete = send_listed_pages(view, &pages, &mut sender).await?;

    if is_complete && !(prelude.is_empty() && scripts.is_empty()) {
        known_pages.0 |= pages.0;
        all_held.remove_range(info.page_count..);
        let predicted = all_held.iter().take(MAX_PREDICTED_PAGES).collect();
        let source = TracingSource::new(view.clone()).with_trace(
            known_pages,
            predicted,
            sender.get_remaining_bytes(),
        );
        let trace = run_blocking(move || trace_scripts(source, &prelude, &scripts)).await?;
        is_complete = sender.send_pages(trace.pages).await? && !trace.is_truncated;
        for (index, error) in trace.failures {
            sink.send_frame(&Frame::ScriptFailed { index, error }).await?;
        }
    }
    if !is_complete {
        sink.send_frame(&Frame::Truncated).await?;
    }
    Ok(())
}

fn merge_page_sets(groups: &[HeldPages]) -> PageSet {
    PageSet(groups.iter().fold(Default::default(), |union, group| union | &group.pages.0))
}

/// Returns the pages of `held` that are not known to be valid in `view`.
async fn find_changed(view: &SnapshotView, held: &HeldPages) -> Result<HeldPages> {
    let info = view.get_info();
    let mut valid = held.pages.clone();
    valid.remove_range(info.page_count..);
    if held.lsn > info.id.lsn {
        valid.clear();
    } else if held.lsn < info.id.lsn && valid.len() > MAX_VERSION_LOOKUPS {
        valid.0 -= view.summarize_changes(held.lsn).await?.0;
    } else if held.lsn < info.id.lsn {
        let indexes: Vec<PageIndex> = valid.iter().collect();
        let versions = view.get_versions(&indexes).await?;
        let pages = indexes.into_iter().zip(versions);
        valid = pages.filter(|(_, version)| *version <= held.lsn).map(|(index, _)| index).collect();
    }
    Ok(HeldPages { lsn: held.lsn, pages: PageSet(&held.pages.0 - valid.0) })
}

/// Returns false if the byte limit left some pages out.
async fn send_listed_pages(
    view: &SnapshotView,
    pages: &PageSet,
    sender: &mut PageSender<'_>,
) -> Result<bool> {
    let indexes: Vec<PageIndex> = pages.iter().collect();
    let batch_length = READ_BATCH_BYTES / view.get_info().page_size.as_usize();
    let batches: Vec<_> = (indexes.chunks(batch_length))
        .map(|batch| async move {
            let pages = view.read_pages(batch).await?;
            Result::<Vec<_>>::Ok(batch.iter().copied().zip(pages).collect())
        })
        .collect();
    let mut batches = futures::stream::iter(batches).buffered(READS_IN_FLIGHT);
    while let Some(batch) = batches.try_next().await? {
        if !sender.send_pages(batch).await? {
            return Ok(false);
        }
    }
    Ok(true)
}
