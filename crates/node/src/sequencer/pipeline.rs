//! Proposes a volume's decided writes, and reports in order when each is applied.
//!
//! The first failure ends the pipeline, and nothing is proposed after it. So the entries of a
//! replacement sequencer always follow all entries of its predecessor in the log.

use futures::{FutureExt, future::BoxFuture};
use lazypage_core::{Error, Result, error};
use lazypage_shard::{Pending, Shard, WriteProposal};
use tokio::sync::{mpsc, oneshot, watch};

/// The outcome count that is applied, or why the pipeline has ended.
type Progress = Result<u64>;

struct ProposedWrite {
    /// The outcome count that the write makes.
    outcome_count: u64,
    result: Pending<()>,
    applied: oneshot::Sender<()>,
}

/// The handle of a volume's reporting task, which ends when all handles are dropped.
#[derive(Clone)]
pub struct Pipeline {
    /// Bounded by the sequencer's limits on admitted writes and on pending bytes.
    writes: mpsc::UnboundedSender<ProposedWrite>,
    progress: watch::Receiver<Progress>,
}

impl Pipeline {
    /// Starts the task for a volume whose applied outcome count is `outcome_count`.
    pub fn start(outcome_count: u64) -> Self {
        let (writes, mut receiver) = mpsc::unbounded_channel();
        let (progress_sender, progress) = watch::channel(Ok(outcome_count));
        tokio::spawn(async move {
            while let Some(ProposedWrite { outcome_count, result, applied }) = receiver.recv().await
            {
                let progress = result.await.map(|()| outcome_count);
                let has_failed = progress.is_err();
                progress_sender.send_modify(|previous| *previous = progress);
                if has_failed {
                    // Waiters read the error once their senders are dropped.
                    return;
                }
                let _ = applied.send(());
            }
        });
        Self { writes, progress }
    }

    /// Proposes a write. The future completes when it is applied. After an immediate error nothing
    /// was proposed, and a pipeline that has not ended continues.
    pub fn propose_write(
        &self,
        shard: &Shard,
        proposal: WriteProposal,
    ) -> Result<BoxFuture<'static, Result<()>>> {
        let outcome_count = proposal.base_outcome_count + 1;
        let result = {
            // No failure can be published while this borrow lasts.
            let progress = self.progress.borrow();
            progress.clone().and_then(|_| shard.propose_write(proposal))?
        };
        let (applied, receiver) = oneshot::channel();
        let _ = self.writes.send(ProposedWrite { outcome_count, result, applied });
        let pipeline = self.clone();
        Ok(async move { receiver.await.map_err(|_| pipeline.get_failure()) }.boxed())
    }

    /// Waits until the volume's first `outcome_count` writes are applied.
    pub async fn wait_until_applied(&self, outcome_count: u64) -> Result<()> {
        let mut progress = self.progress.clone();
        let is_done =
            |progress: &Progress| !matches!(progress, Ok(count) if *count < outcome_count);
        let _ = progress.wait_for(is_done).await;
        self.get_applied_count().map(drop)
    }

    /// Returns the applied outcome count, or why the pipeline has ended.
    pub fn get_applied_count(&self) -> Result<u64> {
        self.progress.borrow().clone()
    }

    fn get_failure(&self) -> Error {
        let error = self.get_applied_count().err();
        error.unwrap_or_else(|| error!(Unavailable, "the volume's sequencer has stopped"))
    }
}
