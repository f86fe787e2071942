//! Reads a consumer's unread commits on one shard. No volume stops or starves another.
//!
//! - The volumes get equal shares of a batch. A share that one volume leaves unused goes to the others.
//! - A commit that is too large or too slow for a batch is sent as `Omission::TooLarge`. The client
//!   requests it separately.
//! - The error of a volume ends the reply, after the batch with the commits of the other volumes.

use std::{collections::VecDeque, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use lazypage_core::{
    Error, ErrorKind, Lsn, Result, error,
    wire::{CommitInfo, CommitKind, FeedBatch, Omission, VolumeCommits},
};
use lazypage_shard::UnreadCommits;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::time::{Instant, timeout_at};

use super::{
    BATCH_BYTES, BATCH_COMMIT_COUNT, BATCH_DURATION, BatchBuilder, Context, append_commits,
    create_event, select_error, send_batch,
};

const VOLUMES_IN_FLIGHT: usize = 8;
/// A comparison that still runs this long after the start of a batch is cancelled.
const COMPARISON_TIMEOUT: Duration = BATCH_DURATION.saturating_mul(2);

/// One volume's part of a batch.
struct VolumeRead {
    output: VolumeCommits,
    first_unread_lsn: Lsn,
    /// The last commit in `output`, or the last acknowledged one.
    lsn: Lsn,
    head_lsn: Lsn,
    /// The volume gets no further commit in this batch.
    is_stopped: bool,
}

impl VolumeRead {
    fn new(UnreadCommits { name, volume_id: id, lsns, first_snapshot }: UnreadCommits) -> Self {
        let (first_unread_lsn, head_lsn) = lsns.into_inner();
        let lsn = first_unread_lsn - u64::from(first_snapshot.is_none());
        let commits = Vec::from_iter(
            first_snapshot.map(|(info, kind)| create_event(info, kind, Some(Omission::NoBase))),
        );
        let output = VolumeCommits { name, id, commits };
        Self { output, first_unread_lsn, lsn, head_lsn, is_stopped: false }
    }

    fn can_continue(&self) -> bool {
        !self.is_stopped && self.lsn < self.head_lsn
    }

    /// Adds up to `max_count` commits to `output`. It keeps them if it then fails.
    async fn read_commits(
        &mut self,
        context: &Context<'_>,
        builder: &Mutex<BatchBuilder>,
        consumer: &str,
        max_count: u64,
        deadline: Instant,
    ) -> Result<()> {
        let VolumeCommits { name, id, commits } = &mut self.output;
        let (old_count, until) = (commits.len(), self.head_lsn.min(self.lsn + max_count));
        let read = append_commits(context, builder, *id, (self.lsn, until), BATCH_BYTES, commits);
        let result = timeout_at(deadline, read).await.unwrap_or_else(|_| {
            if commits.is_empty() {
                let info = CommitInfo { lsn: self.lsn + 1, ..CommitInfo::default() };
                commits.push(create_event(info, CommitKind::Sql, Some(Omission::TooLarge)));
            }
            Ok(())
        });
        self.lsn += (commits.len() - old_count) as u64;
        self.is_stopped = self.lsn < until
            || commits.last().is_some_and(|last| last.omission == Some(Omission::TooLarge));
        let Err(error) = result else { return Ok(()) };
        let lsn = self.lsn;
        match error.kind {
            // The next request reports the purge.
            ErrorKind::VolumeNotFound => Ok(()),
            // Another request has acknowledged these commits.
            _ if context.shard.get_unread_lsn(consumer, *id) != Some(self.first_unread_lsn) => {
                Ok(())
            }
            ErrorKind::SnapshotExpired => Err(error!(
                SnapshotExpired,
                "the commits after LSN {lsn} of volume {name:?} ({id}) have expired before consumer \
                 {consumer:?} read them; copy the volume again, and acknowledge the LSN of that copy"
            )),
            _ => {
                let cause = &error.message;
                let message = format!(
                    "cannot read the commits after LSN {lsn} of volume {name:?} ({id}): {cause}"
                );
                Err(Error { message, ..error })
            }
        }
    }
}

/// Reads the volumes in round-robin order until the batch is full. Returns them, and the error to report.
async fn fill_batch(
    context: &Context<'_>,
    builder: &Mutex<BatchBuilder>,
    consumer: &str,
    mut queue: VecDeque<VolumeRead>,
) -> (Vec<VolumeRead>, Option<Error>) {
    let deadline = Instant::now() + COMPARISON_TIMEOUT;
    // With one more for each volume, many volumes with one commit leave a share for a busy one.
    let mut unassigned_count = BATCH_COMMIT_COUNT + queue.len() as u64;
    let (mut running, mut finished, mut reported_error) =
        (FuturesUnordered::new(), Vec::new(), None);
    loop {
        while running.len() < VOLUMES_IN_FLIGHT
            && unassigned_count > 0
            && !builder.lock().is_full()
            && let Some(mut read) = queue.pop_front()
        {
            let share = unassigned_count.div_ceil((queue.len() + running.len() + 1) as u64);
            unassigned_count -= share;
            running.push(async move {
                let max_lsn = read.lsn + share;
                let result = read.read_commits(context, builder, consumer, share, deadline).await;
                (max_lsn - read.lsn, read, result)
            });
        }
        let Some((unused_count, read, result)) = running.next().await else { break };
        unassigned_count += unused_count;
        reported_error = select_error(reported_error, result.err());
        if read.can_continue() { queue.push_back(read) } else { finished.push(read) }
    }
    finished.extend(queue);
    (finished, reported_error)
}

/// Sends one batch. Afterwards it fails if the commits of a volume cannot be read.
pub(super) async fn send_unread_commits(context: &Context<'_>, consumer: &str) -> Result<()> {
    let backlog = context.shard.get_feed_backlog(consumer)?;
    let mut reads = Vec::from_iter(backlog.volumes.into_iter().map(VolumeRead::new));
    // A full batch does not always omit the same volumes.
    reads.shuffle(&mut rand::rng());
    let builder = Mutex::new(BatchBuilder::new());
    let (reads, reported_error) = fill_batch(context, &builder, consumer, reads.into()).await;
    let has_more = backlog.purges.len() as u64 > BATCH_COMMIT_COUNT
        || reads.iter().any(|read| read.lsn < read.head_lsn);
    let purges = backlog.purges.into_iter().take(BATCH_COMMIT_COUNT as usize).map(
        |(UnreadCommits { name, volume_id: id, lsns, .. }, time_ms)| {
            let info = CommitInfo { lsn: *lsns.end(), time_ms, ..CommitInfo::default() };
            let commits = vec![create_event(info, CommitKind::Purge, Some(Omission::NoBase))];
            VolumeCommits { name, id, commits }
        },
    );
    let outputs = reads.into_iter().map(|read| read.output);
    let volumes = purges.chain(outputs.filter(|output| !output.commits.is_empty())).collect();
    send_batch(context, FeedBatch { volumes, has_more, ..builder.into_inner().batch }).await?;
    reported_error.map_or(Ok(()), Err)
}
