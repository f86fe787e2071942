//! Serves the change feed. It compares the snapshots when they are read, so a commit does no work
//! for it. A node keeps nothing for a reader.

mod changes;

use std::{collections::HashMap, time::Duration};

use bytes::Bytes;
pub use changes::SchemaCache;
use changes::compare_snapshots;
use futures::{StreamExt, stream};
use lazypage_core::{
    ErrorKind, Lsn, Result, VolumeId, count_message_bytes, error,
    format::encode_value,
    wire::{
        AdminReply, CommitInfo, CommitKind, FeedBatch, FeedOperation, Frame, MAX_FEED_COMMIT_BYTES,
        Omission, StoredCommit, VolumeCommits,
    },
};
use lazypage_shard::UnreadCommits;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::Context;

/// A batch gets no further commit once it has this size or this many commits. For a consumer, a
/// larger commit is omitted, and the client asks for it separately.
const BATCH_BYTES: usize = 1 << 20;
const BATCH_COMMIT_COUNT: u64 = 1024;
const PART_BYTES: usize = 1 << 20;
const VOLUMES_IN_FLIGHT: usize = 8;
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);

/// The batch of one request.
#[derive(Default)]
struct BatchBuilder {
    batch: FeedBatch,
    definition_indexes: HashMap<String, usize>,
    byte_count: usize,
}

impl BatchBuilder {
    fn add_definition(&mut self, sql: &str) -> usize {
        self.definition_indexes.get(sql).copied().unwrap_or_else(|| {
            self.byte_count += sql.len();
            self.batch.definitions.push(sql.to_owned());
            *self
                .definition_indexes
                .entry(sql.to_owned())
                .or_insert(self.batch.definitions.len() - 1)
        })
    }
}

fn create_event(info: CommitInfo, kind: CommitKind, omission: Option<Omission>) -> StoredCommit {
    StoredCommit {
        info,
        kind,
        omission,
        schema_changes: Vec::new(),
        user_version: None,
        tables: Vec::new(),
    }
}

/// Returns the first commits in (`since`, `until`], as many as the batch has room for.
async fn read_commits(
    context: &Context<'_>,
    builder: &Mutex<BatchBuilder>,
    volume_id: VolumeId,
    (since, until): (Lsn, Lsn),
    max_commit_bytes: usize,
) -> Result<Vec<StoredCommit>> {
    let mut commits = Vec::new();
    if since >= until || builder.lock().byte_count >= BATCH_BYTES {
        return Ok(commits);
    }
    let (mut previous, records) = context.shard.open_commits(volume_id, since, until).await?;
    for (record, view) in records {
        let views = [std::mem::replace(&mut previous, view.clone()), view];
        let commit = match compare_snapshots(context, builder, &record, views, max_commit_bytes)
            .await
        {
            // The next request reports it.
            Err(error) if error.kind == ErrorKind::SnapshotExpired && !commits.is_empty() => break,
            commit => commit?,
        };
        let byte_count = count_message_bytes(&commit);
        context.memory.add_bytes(byte_count)?;
        commits.push(commit);
        let mut builder = builder.lock();
        builder.byte_count += byte_count;
        if builder.byte_count >= BATCH_BYTES {
            break;
        }
    }
    Ok(commits)
}

async fn send_batch(context: &Context<'_>, batch: FeedBatch) -> Result<()> {
    let mut encoded = Bytes::from(encode_value(&batch));
    drop(batch);
    loop {
        let bytes = encoded.split_to(encoded.len().min(PART_BYTES));
        let is_last = encoded.is_empty();
        context.sink.send_frame(&Frame::Admin(AdminReply::FeedPart { bytes, is_last })).await?;
        if is_last {
            return Ok(());
        }
    }
}

/// Sends the first commits after `since`. If `waits`, it first waits for one.
pub(super) async fn send_new_commits(
    context: &Context<'_>,
    (name, volume_id): (&str, VolumeId),
    since: Lsn,
    waits: bool,
) -> Result<()> {
    let mut heads = context.shard.watch_head(volume_id)?;
    if waits {
        _ = timeout(WAIT_TIMEOUT, heads.wait_for(|head| head.snapshot.id.lsn != since)).await;
    }
    let head_lsn = context.shard.get_head(volume_id)?.snapshot.id.lsn;
    if since > head_lsn {
        return Err(error!(
            SnapshotNotFound,
            "LSN {since} is above the head {head_lsn} of volume {name:?}"
        ));
    }
    send_commits(context, (name, volume_id), since, head_lsn).await
}

/// Sends the first commits in (`since`, `until`].
pub(super) async fn send_commits(
    context: &Context<'_>,
    (name, id): (&str, VolumeId),
    since: Lsn,
    until: Lsn,
) -> Result<()> {
    let (builder, lsns) =
        (Mutex::default(), (since, until.min(since.saturating_add(BATCH_COMMIT_COUNT))));
    let commits = read_commits(context, &builder, id, lsns, MAX_FEED_COMMIT_BYTES).await?;
    let has_more = since + (commits.len() as u64) < until;
    let volumes = vec![VolumeCommits { name: name.to_owned(), id, commits }];
    send_batch(context, FeedBatch { volumes, has_more, ..builder.into_inner().batch }).await
}

/// Serves one shard's part of `operation`, on its leader and after a read barrier.
pub(super) async fn run_feed_operation(
    context: &Context<'_>,
    operation: &FeedOperation,
) -> Result<()> {
    match operation {
        FeedOperation::Read { consumer } => send_unread_commits(context, consumer).await,
        FeedOperation::List => {
            let consumers = context.shard.list_consumers();
            context.sink.send_frame(&Frame::Admin(AdminReply::Consumers(consumers))).await
        }
        _ => context.shard.apply_feed_operation(operation.clone()).await,
    }
}

async fn send_unread_commits(context: &Context<'_>, consumer: &str) -> Result<()> {
    let mut backlog = context.shard.get_feed_backlog(consumer)?;
    let volume_count = backlog.volumes.len().max(1);
    // Each volume gets an equal share, and a full batch does not always leave out the same ones.
    backlog.volumes.rotate_left(rand::random_range(0..volume_count));
    let share = BATCH_COMMIT_COUNT.div_ceil(volume_count as u64);
    let builder = Mutex::<BatchBuilder>::default();
    let read_volume = async |UnreadCommits { name, volume_id: id, lsns, fork }| {
        let (since, head_lsn) = (*lsns.start() - u64::from(fork.is_none()), *lsns.end());
        let mut commits = Vec::from_iter(
            fork.map(|info| create_event(info, CommitKind::Fork, Some(Omission::NoBase))),
        );
        let mut has_more = true;
        match read_commits(context, &builder, id, (since, head_lsn.min(since + share)), BATCH_BYTES)
            .await
        {
            Ok(later_commits) => {
                has_more = since + (later_commits.len() as u64) < head_lsn;
                commits.extend(later_commits);
            }
            // The next request reports the purge.
            Err(error) if error.kind == ErrorKind::VolumeNotFound => {}
            Err(error) if error.kind == ErrorKind::SnapshotExpired => {
                // Another request may have acknowledged these commits.
                let volumes = context.shard.get_feed_backlog(consumer)?.volumes;
                if volumes
                    .iter()
                    .any(|unread| unread.volume_id == id && unread.lsns.start() == lsns.start())
                {
                    return Err(error!(
                        SnapshotExpired,
                        "the commits after LSN {since} of volume {name:?} ({id}) have expired before consumer \
                         {consumer:?} read them; copy the volume again, and acknowledge the LSN of that copy"
                    ));
                }
            }
            Err(error) => return Err(error),
        }
        Ok((VolumeCommits { name, id, commits }, has_more))
    };
    let (mut volumes, mut has_more) =
        (Vec::new(), backlog.purges.len() as u64 > BATCH_COMMIT_COUNT);
    for (UnreadCommits { name, volume_id: id, lsns, .. }, time_ms) in
        backlog.purges.into_iter().take(BATCH_COMMIT_COUNT as usize)
    {
        let info = CommitInfo { lsn: *lsns.end(), time_ms, ..CommitInfo::default() };
        let commits = vec![create_event(info, CommitKind::Purge, Some(Omission::NoBase))];
        volumes.push(VolumeCommits { name, id, commits });
    }
    let reads = Vec::from_iter(backlog.volumes.into_iter().map(read_volume));
    let mut results = stream::iter(reads).buffer_unordered(VOLUMES_IN_FLIGHT);
    while let Some(result) = results.next().await {
        let (volume, has_later_commits) = result?;
        has_more |= has_later_commits;
        volumes.extend(Some(volume).filter(|volume| !volume.commits.is_empty()));
    }
    let definitions = std::mem::take(&mut builder.lock().batch.definitions);
    send_batch(context, FeedBatch { definitions, volumes, has_more }).await
}
