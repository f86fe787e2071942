//! Lets concurrent callers share one run of a step that covers the whole shard.

use std::sync::atomic::{AtomicU64, Ordering};

use lazypage_core::Result;
use tokio::sync::Mutex;

/// Runs are numbered from 1 as they start, and never overlap.
#[derive(Default)]
pub(super) struct SharedStep {
    started_count: AtomicU64,
    last_successful_run: Mutex<u64>,
}

impl SharedStep {
    /// Returns once a run that started after this call has succeeded: `step`, or another caller's.
    pub async fn run_step(&self, step: impl Future<Output = Result<()>>) -> Result<()> {
        let started_count = self.started_count.load(Ordering::SeqCst);
        let mut last_successful_run = self.last_successful_run.lock().await;
        if *last_successful_run <= started_count {
            let run_number = self.started_count.fetch_add(1, Ordering::SeqCst) + 1;
            step.await?;
            *last_successful_run = run_number;
        }
        Ok(())
    }
}
