//! Ends a request that waits for object storage during an outage.
//!
//! A node's keep-alive frames defer the caller's timeout, and the client of S3 retries each put for a minute.

use std::time::Duration;

use lazypage_core::{Error, Result, error};
use tokio::time::{sleep, timeout};

use crate::Shard;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// On slow storage, a probe may wait behind the overdue put.
const PROBE_TIMEOUT: Duration = Duration::from_secs(20);

impl Shard {
    /// Runs `work`, which needs object storage. It cancels that and fails with `Unavailable` if the storage
    /// answers no read, or if a put is overdue and a probe times out.
    pub async fn run_unless_storage_fails<T>(
        &self,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        tokio::select! {
            biased;
            result = Box::pin(work) => result,
            error = self.wait_for_failed_reads() => Err(error),
            error = self.wait_for_stalled_puts() => Err(error),
        }
    }

    async fn wait_for_storage_fault(&self, step: &str) -> Error {
        loop {
            sleep(POLL_INTERVAL).await;
            if let Some(fault) = self.list_storage_faults().iter().find(|it| it.step == step) {
                return error!(Unavailable, "the request needs object storage: {}", fault.message);
            }
        }
    }

    async fn wait_for_failed_reads(&self) -> Error {
        loop {
            let error = self.wait_for_storage_fault("read").await;
            if !self.config.ownership.as_ref().is_some_and(|it| it.has_late_answer()) {
                return error;
            }
        }
    }

    async fn wait_for_stalled_puts(&self) -> Error {
        loop {
            let error = self.wait_for_storage_fault("put").await;
            if timeout(PROBE_TIMEOUT, Box::pin(self.put_probe_object())).await.is_err() {
                return error;
            }
        }
    }
}
