//! Management requests and their replies.
//!
//! An operation with a `transaction_id` takes effect once, however often it is delivered.

use serde::{Deserialize, Serialize};

use super::{BackupOperation, EarlierHistory, SnapshotInfo};
use crate::{
    Error, LeaseId, Lsn, OutcomeRecord, PageSize, TransactionId, VolumeId, format::Optional,
};

/// Manages one volume. `Info`, `Log` and `ListSnapshots` need `read` access, `FindSnapshot` needs
/// `write`, and the rest `admin`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum VolumeAdminOperation {
    /// Replies `Volume`. An importing volume has no name until its first commit.
    Create {
        id: VolumeId,
        page_size: PageSize,
        is_importing: bool,
        /// The imported file is an export of this volume, also if the shard has never had the name.
        is_restore: bool,
        /// The operator has declared the restore, so the access tokens of the last volume stay valid.
        #[serde(with = "Optional::<4>")]
        keeps_tokens: bool,
        /// The operator has declared that the imported file contains no write to this volume.
        #[serde(with = "Optional::<5>")]
        is_declared_new: bool,
    },
    /// Replies `Volume`, linearizably.
    Info,
    /// Hides the volume until it is undeleted or purged. Needs `VolumeRef::id`, so that a delayed
    /// duplicate cannot delete a successor.
    Delete {
        transaction_id: TransactionId,
    },
    /// Replies `DeletedVolumes` with those that had this name, in the order of their deletion.
    ListDeleted,
    /// Gives a deleted volume its name again. Needs `VolumeRef::id`. Replies `Volume`.
    Undelete {
        transaction_id: TransactionId,
    },
    /// Destroys a volume, deleted or not. Needs `VolumeRef::id`.
    Purge,
    /// Replies `Log` with up to `limit` commits at or before `until`, newest first.
    Log {
        until: Option<Lsn>,
        limit: u32,
    },
    /// Commits the content of `to_lsn` on `base_lsn`. Replies with one `Frame::Outcome`.
    Restore {
        transaction_id: TransactionId,
        to_lsn: Lsn,
        base_lsn: Lsn,
    },
    /// Names a snapshot, by default the head. Replies `Snapshots` with that one.
    CreateSnapshot {
        transaction_id: TransactionId,
        name: String,
        lsn: Option<Lsn>,
    },
    /// Replies `Snapshots`.
    ListSnapshots,
    /// Names the snapshot as it was listed, so that a delayed duplicate cannot delete a successor.
    DeleteSnapshot {
        snapshot: NamedSnapshot,
    },
    /// Replies `Leases`.
    ListLeases,
    RevokeLease {
        lease_id: LeaseId,
    },
    /// Logs expiries, flushes, compacts and collects. Replies `Volume` when done.
    CollectGarbage,
    /// Refuses scripts written for a lower `user_version` from now on.
    SetMinimumUserVersion {
        transaction_id: TransactionId,
        user_version: Option<i32>,
    },
    /// Replies `Log` with the commit of the newest retained snapshot at or before a Unix time.
    FindSnapshot {
        time_ms: u64,
    },
    /// Retains a snapshot of each minute for `retention_ms`, and no older hourly one. `None` selects
    /// the cluster's periods. Replies `Volume`.
    SetRetention {
        transaction_id: TransactionId,
        retention_ms: Option<u64>,
    },
    /// Creates the volume `name` with the `id` and the content of a snapshot, by default the head.
    /// Also needs `admin` access to `name`. Replies `Volume` with the fork.
    Fork {
        name: String,
        id: VolumeId,
        lsn: Option<Lsn>,
    },
    /// Replies `Volumes` with the forks, deleted or not, that descend from a volume, which may be
    /// deleted. Needs `VolumeRef::id`.
    ListForks,
    /// Replies with any number of `Refusals`: up to `limit` of those at or before the head `until`.
    ListRefusals {
        device: Option<String>,
        until: Option<Lsn>,
        limit: u32,
    },
    /// Replies `FeedPart`s with some of the commits after `since`. Needs `write` access.
    ReadFeed {
        since: Lsn,
        /// Waits for a commit if there is none, for a few seconds at most.
        waits: bool,
    },
    /// Replies `FeedPart`s with the commit `lsn` of a volume, which may be deleted. Needs
    /// `VolumeRef::id`, and `write` access.
    ReadFeedCommit {
        lsn: Lsn,
    },
}

/// Manages the cluster. Needs `admin` access to all volumes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClusterOperation {
    /// Replies with any number of `Volumes`.
    ListVolumes,
    /// Refuses the device's tokens from now on and frees its leases.
    RevokeDevice {
        transaction_id: TransactionId,
        device: String,
    },
    /// Replies `Json` with the nodes, shards, leaders, lag, hot volumes and storage.
    Status,
    /// A change of nodes or stores, as the JSON that the placement controller defines.
    ChangeTopology {
        transaction_id: TransactionId,
        json: String,
    },
    /// Makes this cluster the owner of its object storage. The sender asserts that the previous
    /// owner has stopped. Without `force`, it fails if that owner answers a challenge.
    /// `revoked_devices` is required for storage of release 0.1.0, which stored no revocation.
    TakeOverStorage {
        force: bool,
        revoked_devices: Option<Vec<String>>,
    },
    /// After `TakeOverStorage`, adopts the volumes that a lost cluster left in object storage.
    /// Replies with one `Json` report per shard.
    Rebuild(RebuildOptions),
    /// Replies with any number of `DeletedVolumes`.
    ListDeletedVolumes,
    /// Replies with any number of `Json`, each an array of device names.
    ListRevokedDevices,
    Backup(BackupOperation),
    /// Replies with any number of `Devices`: those whose last sync is at least this long ago.
    ListDevices {
        min_age_ms: u64,
    },
    /// Each shard serves its part.
    Feed(super::FeedOperation),
}

/// How a rebuild treats the objects of the lost cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RebuildOptions {
    /// Only verifies and reports. It needs no takeover, and changes nothing.
    pub is_dry_run: bool,
    /// Checks the length of each object, and reads none.
    pub skip_checksums: bool,
    /// Also adopts the volumes that lack an object. A read of a lost page fails with `Corrupt`.
    pub allow_damaged: bool,
}

/// The payload of `Frame::Admin`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminReply {
    Volume(VolumeInfo),
    Volumes(Vec<VolumeInfo>),
    Log(Vec<CommitInfo>),
    Snapshots(Vec<NamedSnapshot>),
    Leases(Vec<LeaseInfo>),
    Json(String),
    DeletedVolumes(Vec<DeletedVolume>),
    /// A purged volume's objects remain until the Unix time `end_ms`, or until an activation.
    DeletesDeferred {
        end_ms: u64,
    },
    Bytes(bytes::Bytes),
    Refusals(Vec<RefusalInfo>),
    Devices(Vec<DeviceInfo>),
    /// Part of an encoded [`super::FeedBatch`].
    FeedPart {
        bytes: bytes::Bytes,
        is_last: bool,
    },
    Consumers(Vec<super::ConsumerInfo>),
}

/// The state of a volume.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct VolumeInfo {
    pub name: String,
    pub head: SnapshotInfo,
    /// The process name of the node that orders the volume's commits.
    pub leader: String,
    /// Per copy.
    pub stored_bytes: u64,
    pub minimum_user_version: Option<i32>,
    /// The first commit of a write that was queued before its replica's first sync.
    pub first_undated_lsn: Option<Lsn>,
    /// Set by [`VolumeAdminOperation::SetRetention`].
    #[serde(with = "Optional::<88>")]
    pub retention_ms: Option<u64>,
    /// The name that a fork's parent had, and the LSN of the fork's first snapshot.
    #[serde(with = "Optional::<89>")]
    pub forked_from: Option<(String, Lsn)>,
    /// See [`Self::check_position`].
    #[serde(with = "Optional::<90>")]
    pub earlier_histories: Vec<EarlierHistory>,
}

/// A volume that can still be undeleted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeletedVolume {
    pub info: VolumeInfo,
    /// The device named in the token that deleted it.
    pub deleted_by: String,
    pub deleted_at_ms: u64,
    /// The earliest Unix time at which it is purged.
    pub purge_at_ms: u64,
}

/// One line of a volume's log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CommitInfo {
    pub lsn: Lsn,
    pub time_ms: u64,
    pub device: String,
    pub transaction_id: TransactionId,
    /// Whether the snapshot that the commit made can still be read.
    #[serde(with = "Optional::<80>")]
    pub is_retained: bool,
}

impl From<&OutcomeRecord> for CommitInfo {
    /// Leaves `is_retained` false.
    fn from(record: &OutcomeRecord) -> Self {
        let OutcomeRecord { lsn, time_ms, transaction_id, .. } = *record;
        Self { lsn, time_ms, device: record.device.clone(), transaction_id, is_retained: false }
    }
}

/// A snapshot that is retained by name, or as an hourly one of release 0.3.0 or earlier.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamedSnapshot {
    pub name: String,
    pub lsn: Lsn,
    pub created_at_ms: u64,
    pub is_automatic: bool,
}

/// A lease and what it costs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LeaseInfo {
    pub lease_id: LeaseId,
    pub device: String,
    pub lsn: Lsn,
    pub expires_at_ms: u64,
    /// An estimate of the stored bytes that this snapshot needs and the head does not.
    pub held_bytes: u64,
}

/// A write that the servers have refused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RefusalInfo {
    /// The head at the time.
    pub lsn: Lsn,
    pub time_ms: u64,
    pub device: String,
    pub transaction_id: TransactionId,
    pub error: Error,
}

/// The last sync of one device with one volume.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeviceInfo {
    pub device: String,
    pub volume: String,
    pub last_sync_ms: u64,
    /// The newest snapshot that it holds a lease on.
    pub lsn: Lsn,
    pub head_lsn: Lsn,
}
