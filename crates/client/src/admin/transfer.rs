//! Splits a volume into page ranges and moves several at once. Memory use is the worker count
//! times the size of a range, whatever the size of the volume.

use std::{
    ops::Range,
    sync::{
        Mutex, OnceLock,
        atomic::{AtomicU32, Ordering},
    },
};

use lazypage_core::{PageIndex, PageSize, Result};

/// Each worker compresses or decompresses its range, then waits for the network.
const WORKER_COUNT: u32 = 8;

/// How far an import or export has come, in uncompressed bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub completed_bytes: u64,
    pub total_bytes: u64,
}

pub(super) struct TransferPlan {
    pub page_size: PageSize,
    pub page_count: u32,
    pub pages_per_range: u32,
}

impl TransferPlan {
    pub fn get_range_count(&self) -> u32 {
        self.page_count.div_ceil(self.pages_per_range)
    }

    /// Calls `transfer_range` with the index and pages of each range, and stops at the first error.
    /// `on_progress` is called by one thread at a time, with increasing values.
    pub fn run_transfer(
        &self,
        mut on_progress: impl FnMut(Progress) + Send,
        transfer_range: impl Fn(u32, Range<PageIndex>) -> Result<()> + Sync,
    ) -> Result<()> {
        let page_size = self.page_size.as_usize() as u64;
        let total_bytes = u64::from(self.page_count) * page_size;
        let mut progress = Progress { completed_bytes: 0, total_bytes };
        on_progress(progress);
        let add_progress = Mutex::new(|page_count: usize| {
            progress.completed_bytes += page_count as u64 * page_size;
            on_progress(progress);
        });
        let next_range_index = AtomicU32::new(0);
        let first_error = OnceLock::new();
        let run_worker = || {
            while first_error.get().is_none() {
                let range_index = next_range_index.fetch_add(1, Ordering::Relaxed);
                if range_index >= self.get_range_count() {
                    return;
                }
                let start = range_index * self.pages_per_range;
                let pages = start..start.saturating_add(self.pages_per_range).min(self.page_count);
                match (transfer_range(range_index, pages.clone()), add_progress.lock()) {
                    (Ok(()), Ok(mut add_progress)) => add_progress(pages.len()),
                    (Err(error), _) => drop(first_error.set(error)),
                    // `on_progress` panicked, which the scope below propagates.
                    (Ok(()), Err(_)) => return,
                }
            }
        };
        std::thread::scope(|scope| {
            for _ in 0..WORKER_COUNT.min(self.get_range_count()) {
                scope.spawn(run_worker);
            }
        });
        first_error.into_inner().map_or(Ok(()), Err)
    }
}
