//! Serves the change feed. It compares the snapshots when they are read, so a commit does no work
//! for it. A node keeps nothing for a reader.

mod backlog;
mod changes;

use std::{collections::HashMap, time::Duration};

use backlog::send_unread_commits;
use bytes::Bytes;
pub use changes::SchemaCache;
use changes::compare_snapshots;
use lazypage_core::{
    Error, ErrorKind, Lsn, Result, VolumeId, count_message_bytes, error,
    format::encode_value,
    script::Value,
    wire::{
        AdminReply, CommitInfo, CommitKind, FeedBatch, FeedOperation, Frame, MAX_FEED_COMMIT_BYTES,
        Omission, StoredCommit, VolumeCommits,
    },
};
use lazypage_sqlite_format::snapshots::SchemaEntry;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::Context;

/// A batch gets no further commit once it has this size or this many commits. For a consumer, a
/// larger commit is omitted, and the client asks for it separately.
const BATCH_BYTES: usize = 1 << 20;
const BATCH_COMMIT_COUNT: u64 = 1024;
/// A batch gets no further commit after this time.
const BATCH_DURATION: Duration = Duration::from_millis(500);
/// A value counts at least this much towards `BATCH_BYTES`. A NULL takes 1 byte, and 32 once decoded.
const MIN_VALUE_BYTES: usize = 8;
const PART_BYTES: usize = 1 << 20;
const WAIT_TIMEOUT: Duration = Duration::from_secs(5);

/// The batch of one request.
struct BatchBuilder {
    batch: FeedBatch,
    definition_indexes: HashMap<Vec<u8>, usize>,
    byte_count: usize,
    deadline: Instant,
}

impl BatchBuilder {
    fn new() -> Self {
        Self {
            batch: FeedBatch::default(),
            definition_indexes: HashMap::new(),
            byte_count: 0,
            deadline: Instant::now() + BATCH_DURATION,
        }
    }

    fn is_full(&self) -> bool {
        self.byte_count >= BATCH_BYTES || Instant::now() >= self.deadline
    }

    fn add_definition(&mut self, table: &SchemaEntry) -> usize {
        let sql = table.non_utf8_sql.as_deref().unwrap_or(table.object.sql.as_bytes());
        self.definition_indexes.get(sql).copied().unwrap_or_else(|| {
            let index = self.batch.definitions.len();
            self.byte_count += sql.len();
            self.batch.definitions.push(str::from_utf8(sql).unwrap_or_default().to_owned());
            self.batch
                .non_utf8_definitions
                .extend(table.non_utf8_sql.clone().map(|it| (index, it)));
            self.definition_indexes.insert(sql.to_owned(), index);
            index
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

/// Returns the error that a reply reports. A persistent one has priority over a transient one.
pub(super) fn select_error(first: Option<Error>, second: Option<Error>) -> Option<Error> {
    first.into_iter().chain(second).min_by_key(|error| error.kind.is_transient())
}

fn count_values(commit: &StoredCommit) -> usize {
    let parts = commit.tables.iter().flat_map(|table| [&table.old, &table.new]);
    parts.flat_map(|part| &part.records).map(|record| record.values.len()).sum()
}

/// Appends the first commits in (`since`, `until`] to `commits`, until the batch is full. It appends
/// at least one.
async fn append_commits(
    context: &Context<'_>,
    builder: &Mutex<BatchBuilder>,
    volume_id: VolumeId,
    (since, until): (Lsn, Lsn),
    max_commit_bytes: usize,
    commits: &mut Vec<StoredCommit>,
) -> Result<()> {
    if since >= until {
        return Ok(());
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
        let (byte_count, value_count) = (count_message_bytes(&commit), count_values(&commit));
        context.memory.add_bytes(byte_count + value_count * size_of::<Value>())?;
        // A consumer uses no later commit of the volume until it has requested this one.
        let is_last = commit.omission == Some(Omission::TooLarge);
        commits.push(commit);
        let mut builder = builder.lock();
        builder.byte_count += byte_count.max(value_count * MIN_VALUE_BYTES);
        if is_last || builder.is_full() {
            break;
        }
    }
    Ok(())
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
    let (builder, mut commits) = (Mutex::new(BatchBuilder::new()), Vec::new());
    let lsns = (since, until.min(since.saturating_add(BATCH_COMMIT_COUNT)));
    append_commits(context, &builder, id, lsns, MAX_FEED_COMMIT_BYTES, &mut commits).await?;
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
        FeedOperation::Acknowledge { consumer, positions } => {
            let count = context.shard.acknowledge_commits(consumer, positions).await?;
            context.sink.send_frame(&Frame::Admin(AdminReply::Json(count.to_string()))).await
        }
        FeedOperation::Create { transaction_id, consumer, retention_ms, .. } => {
            context.shard.create_consumer(*transaction_id, consumer, *retention_ms).await
        }
        FeedOperation::Delete { transaction_id, consumer } => {
            context.shard.delete_consumer(*transaction_id, consumer).await
        }
    }
}
