//! Proposes a volume's decided writes in order, while their pages are compressed in parallel.
//!
//! The first failure ends the pipeline, and nothing is proposed after it. So the entries of a
//! replacement sequencer always follow all entries of its predecessor in the log.

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesOrdered};
use lazypage_core::{CompressedPage, Error, PageIndex, Result, error};
use lazypage_shard::{Shard, WriteProposal};
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::JoinHandle,
};

use crate::blocking::convert_join_error;

/// More bytes than this are compressed on a blocking thread.
const MAX_ASYNC_COMPRESSION_BYTES: usize = 128 << 10;

type CompressedPages = Vec<(PageIndex, CompressedPage)>;

/// The outcome count that is applied, or why the pipeline has ended.
type Progress = Result<u64>;

#[allow(clippy::large_enum_variant, reason = "the large variant is the common one")]
enum Item {
    Write {
        proposal: WriteProposal,
        compression: Option<JoinHandle<CompressedPages>>,
        applied: oneshot::Sender<()>,
    },
    Barrier(oneshot::Sender<()>),
}

/// The handle of a volume's proposing task, which ends when all handles are dropped.
#[derive(Clone)]
pub struct Pipeline {
    /// Bounded by the sequencer's limits on admitted writes and on pending bytes.
    items: mpsc::UnboundedSender<Item>,
    progress: watch::Receiver<Progress>,
}

impl Pipeline {
    /// Starts the task for a volume whose applied outcome count is `outcome_count`.
    pub fn start(shard: Shard, outcome_count: u64) -> Self {
        let (items, receiver) = mpsc::unbounded_channel();
        let (progress_sender, progress) = watch::channel(Ok(outcome_count));
        tokio::spawn(async move {
            let mut receiver = receiver;
            let mut applying = FuturesOrdered::new();
            if let Err(error) =
                propose_items(&shard, &mut receiver, &mut applying, &progress_sender).await
            {
                // Waiters read the error once their senders, in both queues, are dropped.
                progress_sender.send_modify(|progress| *progress = Err(error));
            }
        });
        Self { items, progress }
    }

    /// Queues `proposal`, whose pages are `uncompressed` if there are any. The future completes
    /// when the write is applied.
    pub fn push_write(
        &self,
        proposal: WriteProposal,
        uncompressed: Vec<(PageIndex, Bytes)>,
    ) -> BoxFuture<'static, Result<()>> {
        let (applied, receiver) = oneshot::channel();
        let compression = (!uncompressed.is_empty()).then(|| start_compression(uncompressed));
        let _ = self.items.send(Item::Write { proposal, compression, applied });
        let pipeline = self.clone();
        async move { receiver.await.map_err(|_| pipeline.get_failure()) }.boxed()
    }

    /// Waits until every write queued so far has been proposed, or the pipeline has ended.
    pub async fn wait_until_proposed(&self) {
        let (sender, receiver) = oneshot::channel();
        let _ = self.items.send(Item::Barrier(sender));
        let _ = receiver.await;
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

/// Compresses `pages` on the calling thread.
pub fn compress_pages(pages: &[(PageIndex, Bytes)]) -> CompressedPages {
    pages.iter().map(|(index, page)| (*index, CompressedPage::compress(page))).collect()
}

fn start_compression(pages: Vec<(PageIndex, Bytes)>) -> JoinHandle<CompressedPages> {
    if pages.iter().map(|(_, page)| page.len()).sum::<usize>() > MAX_ASYNC_COMPRESSION_BYTES {
        return tokio::task::spawn_blocking(move || compress_pages(&pages));
    }
    tokio::spawn(async move { compress_pages(&pages) })
}

type Applying = BoxFuture<'static, (Result<u64>, oneshot::Sender<()>)>;

async fn propose_items(
    shard: &Shard,
    items: &mut mpsc::UnboundedReceiver<Item>,
    applying: &mut FuturesOrdered<Applying>,
    progress: &watch::Sender<Progress>,
) -> Result<()> {
    loop {
        tokio::select! {
            biased;
            Some(completion) = applying.next() => report_completion(completion, progress)?,
            item = items.recv() => match item {
                None => return Ok(()),
                Some(Item::Barrier(sender)) => drop(sender),
                Some(Item::Write { mut proposal, compression, applied }) => {
                    if let (Some(task), Some(change)) = (compression, &mut proposal.change) {
                        change.pages = task.await.map_err(convert_join_error)?;
                    }
                    let outcome_count = proposal.base_outcome_count + 1;
                    // A refused proposal fails in its turn, after the earlier ones are applied.
                    let pending = shard.propose_write(proposal);
                    let is_refused = pending.is_err();
                    let result = async move { pending?.await.map(|()| outcome_count) };
                    applying.push_back(async move { (result.await, applied) }.boxed());
                    if is_refused {
                        return finish_applying(applying, progress).await;
                    }
                }
            },
        }
    }
}

async fn finish_applying(
    applying: &mut FuturesOrdered<Applying>,
    progress: &watch::Sender<Progress>,
) -> Result<()> {
    while let Some(completion) = applying.next().await {
        report_completion(completion, progress)?;
    }
    Ok(())
}

fn report_completion(
    (result, applied): (Result<u64>, oneshot::Sender<()>),
    progress: &watch::Sender<Progress>,
) -> Result<()> {
    progress.send_modify(|progress| *progress = result.clone());
    result?;
    let _ = applied.send(());
    Ok(())
}
