//! Plain values of the public API.

use lazypage_core::{
    CompressedPage, ContentDigest, Lsn, OutcomeRecord, PageDelta, PageIndex, SnapshotId, VolumeId,
    script::{CatalogChange, KeyList},
    wire::SnapshotInfo,
};
use serde::{Deserialize, Serialize};

use crate::StagedPages;

/// The applied head of a volume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeHead {
    /// The latest snapshot.
    pub snapshot: SnapshotInfo,
    /// The number of writes ever applied to the volume, refusals included.
    pub outcome_count: u64,
    /// Scripts written for a lower `user_version` are to be refused.
    pub minimum_user_version: Option<i32>,
    /// The volume is reachable only by its id until its first commit.
    pub is_importing: bool,
}

/// The permission to give a name to a volume of one shard, and the earlier uses of that name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NameClaim {
    /// The name fence for the command, if the name is delegated.
    pub fence: Option<u64>,
    /// A volume has had the name before.
    pub is_reused: bool,
    /// The last such volume, unless the cluster version was too low to record it.
    pub retired_id: Option<VolumeId>,
    /// A volume of the home shard has the name now.
    pub is_held: bool,
}

/// When a volume has received content whose writes have no outcome records. Each time is a Unix time.
#[derive(Clone, Copy, Debug)]
pub struct ContentOrigin {
    /// The time of its import, or of that of the volume that it was forked from.
    pub imported_at_ms: Option<u64>,
    /// Whether that file is known to continue an earlier volume.
    pub is_restored: bool,
    /// Whether the operator has declared that file a new database.
    pub is_declared_new: bool,
    /// Whether it was forked.
    pub is_fork: bool,
    /// The time of its import or fork, if it is restored or another volume has had its name.
    pub replaced_at_ms: Option<u64>,
}

/// One write. It is applied only if `base` and `base_outcome_count` are the volume's head.
#[derive(Debug)]
pub struct WriteProposal {
    /// The term in which the caller read or built the base. Any other term rejects the write.
    pub term: u64,
    /// The volume to write.
    pub volume_id: VolumeId,
    /// The head that the write was decided on. It may be uncommitted.
    pub base: SnapshotId,
    /// The outcome count at that head. Every write adds one.
    pub base_outcome_count: u64,
    /// The write is not applied if this is below the volume's minimum.
    pub user_version: Option<i32>,
    /// With `change`, the outcome must be `Committed` with the snapshot that
    /// `base.derive_next(transaction_id, page_count, content)` returns.
    pub record: OutcomeRecord,
    /// Absent for a final refusal or a write that changed nothing.
    pub change: Option<PageChange>,
    /// What the key list in `record` changes in the catalog at `base`.
    pub catalog_changes: Vec<CatalogChange>,
    /// Whether the write was queued before its replica's first sync, and so names only its volume's name.
    pub is_undated: bool,
}

/// The pages of one commit.
#[derive(Debug, Default)]
pub struct PageChange {
    /// The page count of the new snapshot.
    pub page_count: u32,
    /// The digest of all pages: whole, as deltas and staged.
    pub content: ContentDigest,
    /// In ascending order, below `page_count`.
    pub pages: Vec<(PageIndex, CompressedPage)>,
    /// Further pages, in ascending order, as deltas against the base snapshot. They are allowed
    /// only without `staged`, and if [`crate::Shard::accepts_deltas`].
    pub deltas: Vec<(PageIndex, PageDelta)>,
    /// The content of any of `pages` and `deltas`, in ascending order. The leader caches these when
    /// it applies the commit. None may be a slice of a larger buffer.
    pub uncompressed: Vec<(PageIndex, bytes::Bytes)>,
    /// The result of [`crate::Shard::seal_chunks`], disjoint from `pages`.
    pub staged: Option<StagedPages>,
    /// The changed keys. The sequencer moves them to the outcome record.
    pub keys: KeyList,
}

/// The answer to an outcome lookup.
#[derive(Clone, Debug, PartialEq)]
pub struct OutcomeLookup {
    /// The record, if one of the volume's first `outcome_count` writes has the transaction id.
    pub record: Option<OutcomeRecord>,
    /// The outcome count of the applied state that was searched.
    pub outcome_count: u64,
}

/// One page of a snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PageVersion {
    /// The LSN that wrote or truncated the page; 0 if none did.
    pub version: Lsn,
    /// The content.
    pub page: CompressedPage,
}

/// Gauges of a replica, and counters of its background work since it was opened.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardStatistics {
    /// Volumes, importing ones included.
    pub volume_count: u64,
    /// Volumes that can still be undeleted.
    pub deleted_volume_count: u64,
    /// Held (lease id, LSN) pairs.
    pub lease_count: u64,
    /// Layers of all volumes.
    pub layer_count: u64,
    /// Layers of the volume that has the most.
    pub max_layers_per_volume: u64,
    /// Bytes that manifests and uploads refer to, per copy.
    pub stored_bytes: u64,
    /// Bytes of the tails.
    pub unflushed_bytes: u64,
    /// Bytes of the log after the last checkpoint.
    pub log_bytes: u64,
    /// Completed flushes.
    pub flush_count: u64,
    /// Commits that flushes wrote.
    pub flushed_commit_count: u64,
    /// Bytes of the inline pages of those commits, compressed singly. A delta counts as half a page.
    pub flushed_page_bytes: u64,
    /// Bytes that flushes wrote.
    pub flushed_bytes: u64,
    /// Completed compactions.
    pub compaction_count: u64,
    /// Bytes that compactions wrote.
    pub compacted_bytes: u64,
    /// Completed checkpoints.
    pub checkpoint_count: u64,
    /// Bytes that checkpoints wrote.
    pub checkpoint_bytes: u64,
    /// Listings that sweeps requested.
    pub list_count: u64,
    /// Objects that sweeps deleted.
    pub deleted_object_count: u64,
    /// Background operations that failed and will be retried.
    pub background_error_count: u64,
}

/// What a rebuild recovered for one shard. Everything after `checkpoint_time_ms` is lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebuildReport {
    /// The Unix time of the last change in the checkpoint; absent if there is none to recover.
    pub checkpoint_time_ms: Option<u64>,
    /// The recovered volumes.
    pub volumes: Vec<RebuiltVolume>,
    /// Leases that were dropped, since they name the previous volume ids.
    pub dropped_lease_count: u64,
    /// Unfinished imports and uploads that were dropped.
    pub dropped_upload_count: u64,
    /// The recovered volumes that are deleted, and can be undeleted.
    pub deleted_volumes: Vec<RebuiltVolume>,
    /// What is damaged or could not be adopted.
    pub failures: Vec<RebuildFailure>,
}

impl RebuildReport {
    pub(crate) fn append_report(mut self, other: Self) -> Self {
        self.volumes.extend(other.volumes);
        self.deleted_volumes.extend(other.deleted_volumes);
        self.failures.extend(other.failures);
        self.dropped_lease_count += other.dropped_lease_count;
        self.dropped_upload_count += other.dropped_upload_count;
        self
    }
}

/// A volume that a rebuild could not recover whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebuildFailure {
    /// Absent if the shard's checkpoint is lost, and with it the names of its volumes.
    pub volume: Option<String>,
    /// The first fault that was found.
    pub reason: String,
    /// The volume was adopted all the same, because `allow_damaged` was set.
    pub is_adopted: bool,
}

/// A lasting failure of a shard's use of object storage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StorageFault {
    /// The work that fails, such as `flush`.
    pub step: String,
    /// The latest error.
    pub message: String,
    /// The node cannot read or store data, so it reports itself as not ready.
    pub blocks_readiness: bool,
}

/// One recovered volume. Commits after `lsn` are lost.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebuiltVolume {
    /// The name, which is unchanged.
    pub name: String,
    /// The id in the lost cluster.
    pub previous_id: VolumeId,
    /// The new id.
    pub id: VolumeId,
    /// The recovered head.
    pub lsn: Lsn,
}

/// The arguments of [`crate::Shard::request_lease`].
#[derive(Clone, Debug, Default)]
pub struct LeaseRequest<'a> {
    /// The device name of the token.
    pub device: &'a str,
    /// The id under which the head is held.
    pub lease_id: lazypage_core::LeaseId,
    /// Leases that the same command releases.
    pub released: Vec<lazypage_core::LeaseId>,
    /// It keeps its rowid slot for as long as it repeats the request within the lease duration.
    pub slot_owner: Option<u64>,
    /// Anyone may repeat the request. It has no effect, and fails with `Unavailable`, if `lease_id`
    /// already holds another snapshot.
    pub is_replayable: bool,
}
