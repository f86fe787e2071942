//! Fetches the pages of a script in parallel, one b-tree level in each round.
//!
//! A round is a speculative run, which lists the pages that are not in memory, and then their fetch.
//! Invariant: it only fills the node's caches. Its pages enter no trace, and its errors no result.
//! See `journal/decisions/speculative-runs.md`.

use std::time::Duration;

use futures::future::join_all;
use lazypage_core::PageIndex;
use lazypage_executor::{MAX_SPECULATIVE_MISS_COUNT, RunOptions};
use tokio::time::{Instant, timeout};

use super::source::{SharedPages, Trace};

/// The limits for all scripts of one session. With the limit on the misses of a run, the first bounds
/// the wasted bytes.
const MAX_ROUND_COUNT: usize = 32;
const MAX_RUN_TIME: Duration = Duration::from_secs(2);
/// The pages of one read. A damaged page fails only its own batch.
const BATCH_PAGE_COUNT: usize = 256;
const CONCURRENT_BATCH_COUNT: usize = 4;
/// A page that the script does not need delays it by at most this.
const FETCH_TIMEOUT: Duration = Duration::from_secs(3);

/// The pages that the running speculative run has missed.
#[derive(Default)]
pub struct SpeculativeMisses(Vec<PageIndex>);

impl SpeculativeMisses {
    /// Returns false if the worker has exceeded its limit.
    pub fn record_miss(&mut self, index: PageIndex) -> bool {
        let has_room = (self.0.len() as u64) < MAX_SPECULATIVE_MISS_COUNT;
        self.0.extend(has_room.then_some(index));
        has_room
    }
}

/// What the speculative runs of one session have used of their limits.
#[derive(Default)]
pub struct Speculation {
    round_count: usize,
    run_time: Duration,
}

/// A round whose run has begun.
pub struct SpeculativeRound {
    /// The options for that run.
    pub options: RunOptions,
    suspended_trace: Option<Trace>,
    start_time: Instant,
}

impl Speculation {
    pub fn permits_round(&self) -> bool {
        self.round_count < MAX_ROUND_COUNT && self.run_time < MAX_RUN_TIME
    }

    pub fn stop_rounds(&mut self) {
        self.round_count = MAX_ROUND_COUNT;
    }

    /// Returns `None` at a limit. Otherwise the caller runs the script, and calls [`Self::finish_round`].
    pub fn begin_round(
        &self,
        shared: &SharedPages,
        options: &RunOptions,
    ) -> Option<SpeculativeRound> {
        self.permits_round().then(|| {
            let mut pages = shared.0.lock();
            pages.speculative_misses = Some(SpeculativeMisses::default());
            let mut sandbox = options.sandbox.unwrap_or_default();
            sandbox.max_cpu_time = sandbox.max_cpu_time.min(MAX_RUN_TIME);
            let options =
                RunOptions { is_speculative: true, sandbox: Some(sandbox), ..options.clone() };
            SpeculativeRound {
                options,
                suspended_trace: pages.trace.take(),
                start_time: Instant::now(),
            }
        })
    }

    /// Fetches the pages that the run has missed. Returns whether another round can find more.
    pub async fn finish_round(&mut self, shared: &SharedPages, round: SpeculativeRound) -> bool {
        self.run_time += round.start_time.elapsed();
        let (view, mut indexes) = {
            let mut pages = shared.0.lock();
            pages.trace = round.suspended_trace;
            (pages.view.clone(), pages.speculative_misses.take().unwrap_or_default().0)
        };
        if indexes.is_empty() {
            return false;
        }
        self.round_count += 1;
        metrics::counter!("lazypage_speculative_pages_total").increment(indexes.len() as u64);
        // Neighbouring pages then share their requests.
        indexes.sort_unstable();
        for group in indexes.chunks(BATCH_PAGE_COUNT * CONCURRENT_BATCH_COUNT) {
            let mut reads = Vec::new();
            for batch in group.chunks(BATCH_PAGE_COUNT) {
                reads.push(async { view.read_raw_pages(batch).await.is_ok() });
            }
            let results = timeout(FETCH_TIMEOUT, join_all(reads)).await;
            if !results.is_ok_and(|results| results.iter().all(|is_loaded| *is_loaded)) {
                self.stop_rounds();
                return false;
            }
        }
        true
    }
}
