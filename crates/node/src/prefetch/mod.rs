//! Answers a [`Prefetch`]: revalidates the device's pages, then sends those that it needs.

mod offload;
mod predictions;
mod refresh;
mod rows;
mod sender;

use std::time::{Duration, Instant};

use lazypage_core::{
    Error, ErrorKind, Lsn, PageSet, Result,
    script::Script,
    wire::{Frame, HeldPages, Prefetch},
};
use lazypage_executor::{RunOptions, Sandbox};
use lazypage_shard::SnapshotView;

pub use self::offload::{Offloader, serve_offloaded_prefetch};
use self::{
    offload::{choose_target, offload_prefetch},
    predictions::trace_predictions,
    refresh::collect_refreshed_pages,
    sender::PageSender,
};
use crate::{
    context::Context,
    request::load_prefetch,
    sandbox::{Interruption, Purpose, ScriptOutput, ScriptResult, SqlSession, Trace},
};

/// Held pages that are read ahead of the scripts on a cold cache.
const MAX_PREDICTED_PAGES: usize = 256;
/// The CPU time of a script, in addition to what it earns by reading pages. The device fetches the
/// rest of its pages on demand.
const MAX_CPU_TIME: Duration = Duration::from_secs(1);
/// No further script of a request starts after this long.
const MAX_REQUEST_TIME: Duration = Duration::from_secs(10);
/// A page counts as at least this fraction of its size, so that a byte limit also bounds the work
/// for pages that are nearly empty.
const MAX_COUNTED_COMPRESSION_RATIO: usize = 4;

/// Sends the reply to `prefetch` at the snapshot `view`. It may add the pages that are held at
/// `refreshed_lsn` and have changed, although no script reads them.
pub async fn send_prefetch(
    context: &Context<'_>,
    view: &SnapshotView,
    prefetch: Prefetch,
    refreshed_lsn: Option<Lsn>,
) -> Result<()> {
    let mut prefetch = load_prefetch(prefetch, context.memory)?;
    if let Some(target) = choose_target(context, view.get_info().volume_id, &prefetch)
        && let Some(frames) =
            Box::pin(offload_prefetch(context, target, view, &mut prefetch, refreshed_lsn)).await
    {
        return context.sink.send_encoded(context.memory.charge_frames(frames)?).await;
    }
    answer_prefetch(context, view, prefetch, refreshed_lsn, None).await
}

/// Like [`send_prefetch`], on this node. If `base_lsns` is present, it lists all that deltas may be based on.
async fn answer_prefetch(
    context: &Context<'_>,
    view: &SnapshotView,
    prefetch: Prefetch,
    refreshed_lsn: Option<Lsn>,
    base_lsns: Option<&[Lsn]>,
) -> Result<()> {
    let Prefetch {
        held,
        mut pages,
        prelude,
        scripts,
        pinned_script_count,
        byte_limit,
        accepts_rows,
        predicted_script_count,
        deferred: _,
    } = prefetch;
    let required_count = scripts.len().saturating_sub(predicted_script_count.into());
    let (scripts, predicted_scripts) = scripts.split_at(required_count);
    let (sink, info) = (context.sink, view.get_info());
    let bases = futures::future::try_join_all(held.iter().map(|held| find_changed(view, held)));
    let mut bases = bases.await?;
    let (changed, mut all_held) = (merge_page_sets(&bases), merge_page_sets(&held));
    bases.retain(|base| base_lsns.is_none_or(|lsns| lsns.contains(&base.lsn)));
    let mut known_pages = PageSet(&all_held.0 - &changed.0);
    sink.send_frame(&Frame::Revalidated { changed }).await?;

    let byte_limit = byte_limit.map_or(usize::MAX, |limit| limit as usize);
    let mut sender = PageSender { context, view, bases: &bases, byte_limit, sent_bytes: 0 };
    pages.remove_range(info.page_count..);
    pages.0 -= &known_pages.0;
    let mut indexes = Vec::from_iter(pages.iter());
    let accepts_rows = accepts_rows && prelude.is_empty() && pinned_script_count == 0;
    let mut is_complete = true;
    if !accepts_rows || scripts.is_empty() {
        is_complete = sender.send_pages(&std::mem::take(&mut indexes)).await?;
    }

    if is_complete && !(prelude.is_empty() && scripts.is_empty()) {
        known_pages.0 |= pages.0;
        all_held.remove_range(info.page_count..);
        let mut session = SqlSession::new(context, view.clone());
        session.predicted_indexes = all_held.iter().take(MAX_PREDICTED_PAGES).collect();
        let min_page_bytes = info.page_size.as_usize() / MAX_COUNTED_COMPRESSION_RATIO;
        let max_page_count = sender.get_remaining_bytes().div_ceil(min_page_bytes);
        let trace = Trace { indexes, known_pages, max_page_count, is_pinned: false };
        session.replace_trace(Some(trace));
        let pinned_count = pinned_script_count.into();
        let results =
            trace_scripts(&mut session, &prelude, scripts, pinned_count, accepts_rows).await?;
        let trace = session.replace_trace(None).expect("the session has a trace");
        let Trace { indexes, known_pages, .. } = trace;
        drop(session);
        if let Some(output) = results.first_output.filter(|_| results.is_complete)
            && let Some(frame) = rows::encode_rows(output, &indexes, info.page_size)?
        {
            metrics::counter!("lazypage_early_results_total").increment(1);
            sink.send_encoded(frame).await?;
        }
        let optional_pages = match bases.iter().find(|base| Some(base.lsn) == refreshed_lsn) {
            Some(changed) => collect_refreshed_pages(context, view, changed, &known_pages).await,
            None => Vec::new(),
        };
        is_complete =
            sender.send_with_optional_pages(&indexes, optional_pages).await? && results.is_complete;
        for (index, error) in results.failures {
            sink.send_frame(&Frame::ScriptFailed { index, error }).await?;
        }
        if is_complete && !predicted_scripts.is_empty() {
            let indexes = trace_predictions(context, view, known_pages, predicted_scripts).await;
            sender.send_pages(&indexes).await?;
        }
    }
    if !is_complete {
        sink.send_frame(&Frame::Truncated).await?;
    }
    Ok(())
}

/// What the scripts of a request have returned.
#[derive(Default)]
struct TraceResults {
    /// False if a limit ended the trace early.
    is_complete: bool,
    failures: Vec<(u32, Error)>,
    /// The output of the first script, if it ran for its rows.
    first_output: Option<ScriptOutput>,
}

/// Runs `prelude`, keeping its changes, and then each of `scripts`, rolled back.
async fn trace_scripts(
    session: &mut SqlSession<'_>,
    prelude: &[Script],
    scripts: &[Script],
    pinned_count: usize,
    accepts_rows: bool,
) -> Result<TraceResults> {
    let sandbox = Some(Sandbox { max_cpu_time: MAX_CPU_TIME, ..Sandbox::default() });
    let mut options = RunOptions { sandbox, discard_rows: true, ..RunOptions::default() };
    let (started_at, mut results) = (Instant::now(), TraceResults::default());
    let mut next_position = 0;
    for (position, script) in prelude.iter().chain(scripts).enumerate() {
        if position < next_position {
            continue;
        }
        if started_at.elapsed() > MAX_REQUEST_TIME {
            return Ok(results);
        }
        let mut index = position.checked_sub(prelude.len());
        options.discard_changes = index.is_some();
        session.set_pinned(index.is_some_and(|index| index < pinned_count));
        options.allows_stubs = index.is_some_and(|index| index >= pinned_count);
        let run = async {
            let Some(index) = &mut index else {
                let run = session.run_write(script, Purpose::Prefetch, options.clone(), true);
                return Box::pin(run).await.map(|result| result.map(drop));
            };
            if accepts_rows
                && position == 0
                && let Some(result) = rows::run_for_rows(session, script, &options).await?
            {
                return Ok(result.map(|output| results.first_output = Some(output)));
            }
            let end_index = if *index < pinned_count { *index + 1 } else { scripts.len() };
            let batch = &scripts[*index..end_index];
            let handle_result = |_: &mut Trace, result: ScriptResult| {
                results.failures.extend(result.err().map(|error| (*index as u32, error)));
                *index += 1;
                next_position = prelude.len() + *index + 1;
            };
            session.trace_batch(batch, &options, handle_result).await.map(|it| it.map(drop))
        };
        match run.await {
            Ok(result) => results.failures.extend(index.map(|it| it as u32).zip(result.err())),
            // The device fetches the remaining pages on demand.
            Err(Interruption::TraceFull | Interruption::NoWorker(_)) => return Ok(results),
            Err(Interruption::Fault(error)) if error.kind == ErrorKind::LimitExceeded => {
                return Ok(results);
            }
            Err(interruption) => return Err(interruption.into()),
        }
    }
    Ok(TraceResults { is_complete: true, ..results })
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
    } else if held.lsn < info.id.lsn {
        valid.0 -= view.find_changed_pages(&valid, held.lsn).await?.0;
    }
    Ok(HeldPages { lsn: held.lsn, pages: PageSet(&held.pages.0 - valid.0) })
}
