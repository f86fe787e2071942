//! The pages of the reads that a device is only likely to run.
//!
//! A device runs few of them, so each is worth only a few pages (journal/decisions/read-prediction.md).

use lazypage_core::{PageIndex, PageSet, script::Script};
use lazypage_executor::RunOptions;
use lazypage_shard::SnapshotView;

use crate::{
    context::Context,
    sandbox::{SqlSession, Trace},
};

/// Further scripts of a request are ignored.
const MAX_SCRIPT_COUNT: usize = 16;
/// The pages that the scripts may share, and those that each of them adds to the limit.
const SHARED_PAGE_COUNT: usize = 4;
const PAGES_PER_SCRIPT: usize = 2;

/// Returns the pages of `scripts` that are not in `known_pages`, or none if they are too many.
pub async fn trace_predictions(
    context: &Context<'_>,
    view: &SnapshotView,
    known_pages: PageSet,
    scripts: &[Script],
) -> Vec<PageIndex> {
    let mut session = SqlSession::new(context, view.clone());
    let mut trace = Trace {
        indexes: Vec::new(),
        known_pages,
        max_page_count: SHARED_PAGE_COUNT + PAGES_PER_SCRIPT,
        is_pinned: false,
    };
    let options = RunOptions { deny_writes: true, discard_rows: true, ..RunOptions::default() };
    let (mut index, mut earlier_page_count) = (0, 0);
    let end_index = scripts.len().min(MAX_SCRIPT_COUNT);
    while index < end_index {
        let batch = &scripts[index..end_index];
        let mut begin_next_script = |trace: &mut Trace| {
            (index, earlier_page_count) = (index + 1, trace.indexes.len());
            trace.max_page_count += PAGES_PER_SCRIPT;
        };
        session.replace_trace(Some(trace));
        let result =
            session.trace_inline_batch(batch, &options, |trace, _| begin_next_script(trace)).await;
        trace = session.replace_trace(None).expect("the session has a trace");
        if result.is_err() {
            trace.indexes.truncate(if index < scripts.len() / 2 { 0 } else { earlier_page_count });
            break;
        }
        begin_next_script(&mut trace);
    }
    trace.indexes
}
