//! The frames of a reply.

use serde::{Deserialize, Serialize};

use super::AdminReply;
use crate::{
    ContentDigest, Error, Lsn, Outcome, PageContent, PageIndex, PageSet, PageSize, Result,
    SnapshotId, TransactionId, VolumeId,
    format::Optional,
    script::{ReadToken, Rows, Script},
};

/// One part of a reply. Each is usable by itself, so a reply that is cut off keeps its progress.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Frame {
    /// The last frame of a complete reply.
    Done,
    /// The last frame of a failed reply. Writes without an `Outcome` so far are undecided.
    Error(Error),
    /// Tells the device where to send later requests for the volume.
    Route {
        /// The device address of the leader if another node was asked, otherwise empty.
        endpoint: String,
        /// The hash of the device address of the node that would succeed the leader, or 0. The leader
        /// sends it at the end of a connection's first reply.
        #[serde(with = "Optional::<1>")]
        successor_hash: u32,
    },
    /// Sent while the node is still working, so that the caller does not time out.
    KeepAlive,
    /// The final result of a write.
    Outcome {
        id: TransactionId,
        outcome: Outcome,
    },
    /// The write may or may not be applied later. Send it again with the same id.
    Undecided {
        id: TransactionId,
        error: Error,
    },
    /// The reservation is held for `duration_ms` from now.
    Granted {
        duration_ms: u32,
    },
    /// The snapshot that the following frames describe.
    Snapshot(SnapshotInfo),
    /// The pages whose version at `until` is newer than `since`.
    Changes {
        since: Lsn,
        until: Lsn,
        pages: PageSet,
    },
    /// The held pages that differ in the snapshot or are past its end. All others are valid in it.
    Revalidated {
        changed: PageSet,
    },
    Pages(Vec<FetchedPage>),
    /// `Prefetch::scripts[index]` failed. The pages that it touched until then are sent.
    ScriptFailed {
        index: u32,
        error: Error,
    },
    /// Some pages were left out, because of `Prefetch::byte_limit` or a server limit.
    Truncated,
    /// A script with its expectations filled in, or why it failed.
    Recorded(Result<Box<Script>>),
    /// The index and digest of each stored chunk.
    StagedChunks(Vec<(u32, ContentDigest)>),
    /// The head, for a subscription.
    Head(SnapshotId),
    Admin(AdminReply),
    /// A write waits behind others that are committing, so no other node would answer sooner.
    Progress,
    /// For each digest of `ListStagedValues`, the indexes of the chunks that are stored.
    StagedValues(#[serde(with = "crate::decoded_size::counted_list")] Vec<PageSet>),
    /// The slot of `SyncRequest::slot_owner`, from which the replica allocates rowids.
    RowidSlot(u32),
    /// The result of the first script of a `Prefetch`, if that is much smaller than its pages.
    Rows(Box<QueryRows>),
    /// The `SyncRequest::retryable_writes`, and the refused writes of the exchange, of which the
    /// snapshot may include a retry. It follows `Snapshot`, unless there are none.
    RetriedWrites(#[serde(with = "crate::decoded_size::counted_list")] Vec<TransactionId>),
    /// The request's reads from object storage are completing. It acts like `Progress`, and also
    /// extends the caller's timeout.
    StorageProgress,
}

/// The result of a read at the snapshot of a reply.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QueryRows {
    #[serde(with = "crate::decoded_size::counted_list")]
    pub statements: Vec<StatementRows>,
    pub read_token: ReadToken,
    /// The pages that follow in the reply.
    pub pages: PageSet,
}

/// The rows of one statement, with the declared types that their own encoding omits.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StatementRows {
    rows: Rows,
    #[serde(with = "crate::decoded_size::counted_list")]
    declared_types: Vec<Option<String>>,
}

impl From<Rows> for StatementRows {
    fn from(mut rows: Rows) -> Self {
        Self { declared_types: std::mem::take(&mut rows.declared_types), rows }
    }
}

impl From<StatementRows> for Rows {
    fn from(StatementRows { rows, declared_types }: StatementRows) -> Self {
        Self { declared_types, ..rows }
    }
}

/// What a reader needs to know about a snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotInfo {
    pub volume_id: VolumeId,
    pub id: SnapshotId,
    pub page_size: PageSize,
    pub page_count: u32,
}

/// One page of a snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FetchedPage {
    pub index: PageIndex,
    /// The LSN that wrote or truncated the page; 0 if none did.
    pub version: Lsn,
    pub content: PageContent,
}
