//! The change feed. A node sends stored records, and the client gives their columns names.
//!
//! A reply is one encoded [`FeedBatch`] for each shard, in parts of `AdminReply::FeedPart`. If a volume or a
//! shard fails, a consumer's reply has the batches of the others before its error.

use serde::{Deserialize, Serialize};

use super::CommitInfo;
use crate::{Lsn, TransactionId, VolumeId, format::Optional, script::Value};

/// A commit whose changed rows take more bytes than this, old and new together, is sent without rows.
pub const MAX_FEED_COMMIT_BYTES: usize = 64 << 20;

/// Reads or manages the named consumers, which follow all volumes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FeedOperation {
    /// Replies with the oldest commits that the consumer has not acknowledged. Needs `write` access.
    Read {
        consumer: String,
    },
    /// Releases the commits up to these LSNs. Needs `write` access.
    Acknowledge {
        consumer: String,
        #[serde(with = "crate::decoded_size::counted_list")]
        positions: Vec<(VolumeId, Lsn)>,
    },
    /// Starts a consumer at the head of each volume, or changes the retention of an existing one.
    Create {
        transaction_id: TransactionId,
        consumer: String,
        retention_ms: u64,
        /// A longer retention also applies to the unread commits. Only a leader sets it.
        extends_unread_commits: bool,
    },
    Delete {
        transaction_id: TransactionId,
        consumer: String,
    },
    /// Replies `Consumers` for each shard.
    List,
}

/// A named consumer.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ConsumerInfo {
    pub name: String,
    /// How long a commit is kept while the consumer has not acknowledged it.
    pub retention_ms: u64,
    pub unread_commit_count: u64,
}

/// Consecutive commits of some volumes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FeedBatch {
    /// The CREATE TABLE statements that [`StoredRecords::definition_index`] refers to.
    pub definitions: Vec<String>,
    pub volumes: Vec<VolumeCommits>,
    /// Later commits exist.
    pub has_more: bool,
    /// The index and the bytes of each definition that is not UTF-8. Its entry in `definitions` is empty,
    /// so a client of release 0.4.0 marks the commit as malformed.
    #[serde(with = "Optional::<3>")]
    pub non_utf8_definitions: Vec<(usize, Vec<u8>)>,
}

/// Consecutive commits of one volume.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct VolumeCommits {
    pub name: String,
    pub id: VolumeId,
    pub commits: Vec<StoredCommit>,
}

/// What one commit changed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredCommit {
    pub info: CommitInfo,
    pub kind: CommitKind,
    /// If it is present, the other changes are empty.
    pub omission: Option<Omission>,
    pub schema_changes: Vec<SchemaChange>,
    /// `PRAGMA user_version`, if the commit has changed it.
    pub user_version: Option<i32>,
    pub tables: Vec<TableRecords>,
}

/// How a snapshot was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CommitKind {
    /// By SQL whose changed keys are known.
    Sql,
    /// By pages alone: an import, a commit of raw pages, or DDL through the SQLite extension.
    Pages,
    /// It has the content of the snapshot `to_lsn`.
    Restore { to_lsn: Lsn },
    /// It is the first snapshot of a fork.
    Fork,
    /// It was the head of a volume that was purged before the consumer had read it.
    Purge,
}

/// Why a commit lists no changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Omission {
    /// They exceed [`MAX_FEED_COMMIT_BYTES`]. In a consumer's batch, it only means that the commit
    /// must be requested separately.
    TooLarge,
    /// The snapshot or the one before it is not a well-formed SQLite database.
    Malformed,
    /// The snapshot before it is not in the volume: the commit is a fork or a purge. With
    /// [`CommitKind::Pages`], it is the head of a volume that a rebuild or a backup has recovered.
    NoBase,
}

/// A table, index, view or trigger that a commit has created, changed or dropped.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaChange {
    /// The column `type` of `sqlite_schema`.
    pub object_type: String,
    /// Absent if it was created.
    pub old: Option<SchemaObject>,
    /// Absent if it was dropped.
    pub new: Option<SchemaObject>,
}

/// The name and the CREATE statement of a table, index, view or trigger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaObject {
    pub name: String,
    pub sql: String,
}

/// The records of one table that only one of two snapshots has.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TableRecords {
    pub name: String,
    pub old: StoredRecords,
    pub new: StoredRecords,
}

/// Records of one table at one snapshot.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredRecords {
    /// An index in [`FeedBatch::definitions`]. It has no meaning without records.
    pub definition_index: usize,
    pub records: Vec<StoredRecord>,
}

/// One row as SQLite stores it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoredRecord {
    /// Absent in a WITHOUT ROWID table.
    pub rowid: Option<i64>,
    pub values: Vec<Value>,
}
