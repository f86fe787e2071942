//! The change feed: the rows that each commit has inserted, updated and deleted.
//!
//! A [`VolumeFeed`] reads one volume from an LSN. A [`Consumer`] reads all volumes, and the cluster
//! keeps its position.

mod consumer;
mod layout;
mod rows;

use std::{collections::BTreeMap, time::Duration};

pub use consumer::{Consumer, ConsumerBatch};
pub use lazypage_core::wire::{CommitKind, ConsumerInfo, Omission, SchemaChange, SchemaObject};
use lazypage_core::{
    Lsn, Result, TransactionId, VolumeId, error,
    format::Input,
    wire::{AdminReply, ClusterOperation, FeedBatch, FeedOperation, Frame, VolumeAdminOperation},
};
use rows::CommitDecoder;
pub use rows::{ChangeOperation, FeedCommit, Row, RowChange};

use super::{Admin, generate_id_bytes, history::convert_to_millis};

/// How long a consumer's unread commits are kept unless its creation says otherwise.
pub const DEFAULT_CONSUMER_RETENTION: Duration = Duration::from_secs(3 * 24 * 60 * 60);

fn decode_batches(frames: Vec<Frame>) -> Result<Vec<FeedBatch>> {
    let (mut batches, mut encoded) = (Vec::new(), Vec::new());
    for frame in frames {
        let Frame::Admin(AdminReply::FeedPart { bytes, is_last }) = frame else { continue };
        encoded.extend_from_slice(&bytes);
        if is_last {
            let batch = Input::Message.decode_value(&std::mem::take(&mut encoded));
            batches.push(
                batch.map_err(|cause| {
                    error!(UnsupportedVersion, "cannot decode the feed: {cause}")
                })?,
            );
        }
    }
    Ok(batches)
}

/// Reads the commits of one volume in order. It retains nothing on the servers.
pub struct VolumeFeed {
    admin: Admin,
    name: String,
    volume_id: VolumeId,
    lsn: Lsn,
    /// The head when the feed was opened.
    initial_head_lsn: Lsn,
    decoder: CommitDecoder,
}

impl VolumeFeed {
    /// Returns whether it has returned every commit from before it was opened.
    pub fn has_caught_up(&self) -> bool {
        self.lsn >= self.initial_head_lsn
    }

    /// Returns the next commits. If there is none, it returns none, after up to 5 s if `waits`.
    ///
    /// Fails with `SnapshotExpired` if the next commit is no longer retained, and with
    /// `VolumeRecreated` if the name has passed to another volume.
    pub fn read_commits(&mut self, waits: bool) -> Result<Vec<FeedCommit>> {
        let operation = VolumeAdminOperation::ReadFeed { since: self.lsn, waits };
        let frames = self.admin.manage_volume_by_id(&self.name, self.volume_id, operation)?;
        let commits = self.decoder.decode_commits(decode_batches(frames)?)?;
        self.lsn = commits.last().map_or(self.lsn, |commit| commit.lsn);
        Ok(commits)
    }
}

impl Admin {
    /// Opens the commits of the volume `name` after the LSN `since`. They need `write` access.
    ///
    /// Fails with `VolumeRecreated` if a recovery or a reuse of the name has made `since` ambiguous.
    pub fn open_feed(&self, name: &str, since: Lsn) -> Result<VolumeFeed> {
        self.resume_feed(name, None, since)
    }

    /// Like [`Self::open_feed`], with the [`FeedCommit::volume_id`] that came with `since`. Fails with
    /// `VolumeRecreated` only if the volume lacks that commit.
    pub fn resume_feed(
        &self,
        name: &str,
        volume_id: Option<VolumeId>,
        since: Lsn,
    ) -> Result<VolumeFeed> {
        let head = self.resolve_position(name, volume_id, since)?;
        Ok(VolumeFeed {
            admin: self.clone(),
            name: name.to_owned(),
            volume_id: head.volume_id,
            lsn: since,
            initial_head_lsn: head.id.lsn,
            decoder: CommitDecoder::default(),
        })
    }

    /// Starts a consumer at the head of each volume, or changes the retention of an existing one. Its
    /// unread commits are kept for `retention`, which is at most 30 days. A longer retention also applies
    /// to the commits that are unread, and a shorter one only to later commits.
    pub fn create_consumer(&self, name: &str, retention: Duration) -> Result<()> {
        let (transaction_id, retention_ms) =
            (TransactionId(generate_id_bytes()), convert_to_millis(retention));
        self.manage_feed(FeedOperation::Create {
            transaction_id,
            consumer: name.to_owned(),
            retention_ms,
            extends_unread_commits: false,
        })
        .map(drop)
    }

    /// Starts a consumer with [`DEFAULT_CONSUMER_RETENTION`]. An existing one keeps its retention.
    pub fn ensure_consumer(&self, name: &str) -> Result<()> {
        let existing = self.list_consumers()?.into_iter().find(|consumer| consumer.name == name);
        // An interrupted creation has reached only some shards.
        let retention = existing.map(|consumer| Duration::from_millis(consumer.retention_ms));
        self.create_consumer(name, retention.unwrap_or(DEFAULT_CONSUMER_RETENTION))
    }

    /// Deletes a consumer, if it exists, and releases its unread commits.
    pub fn delete_consumer(&self, name: &str) -> Result<()> {
        let transaction_id = TransactionId(generate_id_bytes());
        self.manage_feed(FeedOperation::Delete { transaction_id, consumer: name.to_owned() })
            .map(drop)
    }

    /// Returns the consumers, ordered by name.
    pub fn list_consumers(&self) -> Result<Vec<ConsumerInfo>> {
        let mut consumers = BTreeMap::<String, ConsumerInfo>::new();
        for frame in self.manage_feed(FeedOperation::List)? {
            let Frame::Admin(AdminReply::Consumers(parts)) = frame else { continue };
            for part in parts {
                let add_part = |total: &mut ConsumerInfo| {
                    total.unread_commit_count += part.unread_commit_count
                };
                consumers.entry(part.name.clone()).and_modify(add_part).or_insert(part);
            }
        }
        Ok(consumers.into_values().collect())
    }

    /// Returns a handle of the consumer `name`, without a request. It needs `write` access to all volumes.
    pub fn open_consumer(&self, name: &str) -> Consumer {
        Consumer::new(self.clone(), name.to_owned())
    }

    fn manage_feed(&self, operation: FeedOperation) -> Result<Vec<Frame>> {
        self.manage_cluster(ClusterOperation::Feed(operation))
    }
}
