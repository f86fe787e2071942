//! A shard: one Raft group that orders the commits of many volumes.
#![allow(unused_variables)]

mod config;
mod types;

pub use config::{ShardConfig, WallClock};
pub use types::*;

use futures::future::BoxFuture;
use lazypage_consensus::{Group, GroupId, GroupOptions, GroupStatus, Host};
use lazypage_core::{wire::*, *};
use tokio::sync::watch;

/// The result of an enqueued command. Dropping it does not cancel the command.
pub type Pending<T> = BoxFuture<'static, Result<T>>;

/// The state machine; opaque.
pub struct ShardMachine;

/// Sealed chunks, to be put in a `PageChange`.
#[derive(Debug)]
pub struct StagedPages;
impl StagedPages {
    /// Returns the digest of the staged pages.
    pub fn get_content_digest(&self) -> ContentDigest {
        todo!()
    }
    /// Returns the indexes of the staged pages.
    pub fn get_page_set(&self) -> &PageSet {
        todo!()
    }
}

/// The local replica of a shard. Clones share it. Off the leader, proposals get `Unavailable`.
#[derive(Clone)]
pub struct Shard;
impl Shard {
    /// Starts the replica and its background tasks. The group must be bootstrapped or joined.
    pub fn open(
        host: &Host,
        shard_id: GroupId,
        options: GroupOptions,
        object_store: std::sync::Arc<dyn object_store::ObjectStore>,
        layer_store: impl Sized,
        config: ShardConfig,
    ) -> Result<Self> {
        todo!()
    }
    /// Stops the background tasks. The host stops the group.
    pub fn stop_background_tasks(&self) {
        todo!()
    }
    /// Returns the Raft group, for membership changes and metrics.
    pub fn get_group(&self) -> &Group<ShardMachine> {
        todo!()
    }
    /// Returns the leader, the term and whether this replica serves as leader.
    pub fn get_status(&self) -> GroupStatus {
        todo!()
    }
    /// On the leader, waits until everything committed before the call is applied.
    pub async fn read_barrier(&self) -> Result<()> {
        todo!()
    }
    /// Returns gauges and counters.
    pub fn get_statistics(&self) -> ShardStatistics {
        todo!()
    }

    /// Resolves a name in the applied state: `VolumeNotFound` or `VolumeRecreated` may be stale.
    pub fn resolve_volume(&self, volume: &VolumeRef) -> Result<VolumeHead> {
        todo!()
    }
    /// Returns the applied head.
    pub fn get_head(&self, volume_id: VolumeId) -> Result<VolumeHead> {
        todo!()
    }
    /// Watches the applied head. The channel closes when the volume is deleted.
    pub fn watch_head(&self, volume_id: VolumeId) -> Result<watch::Receiver<VolumeHead>> {
        todo!()
    }
    /// Describes a volume in the applied state. `leader` is left empty.
    pub fn get_volume_info(&self, volume_id: VolumeId) -> Result<VolumeInfo> {
        todo!()
    }
    /// Describes the named volumes in the applied state. `leader` is left empty.
    pub fn list_volumes(&self) -> Vec<VolumeInfo> {
        todo!()
    }
    /// Creates a volume; idempotent by `volume_id`.
    pub async fn create_volume(
        &self,
        name: &str,
        volume_id: VolumeId,
        page_size: PageSize,
        is_importing: bool,
    ) -> Result<()> {
        todo!()
    }
    /// Deletes a volume; idempotent.
    pub async fn delete_volume(&self, volume_id: VolumeId) -> Result<()> {
        todo!()
    }
    /// Sets `VolumeHead::minimum_user_version`.
    pub async fn set_minimum_user_version(
        &self,
        volume_id: VolumeId,
        user_version: Option<i32>,
    ) -> Result<()> {
        todo!()
    }

    /// Enqueues a write in call order. After an immediate error nothing was enqueued. After a
    /// later error the write is undecided: drop everything that was chained on it.
    pub fn propose_write(&self, proposal: WriteProposal) -> Result<Pending<()>> {
        todo!()
    }
    /// Looks up a record in the applied state. `OutcomeUnknown` if it is absent and `created_lsn` is below the floor.
    pub async fn find_outcome(
        &self,
        volume_id: VolumeId,
        reference: WriteRef,
    ) -> Result<OutcomeLookup> {
        todo!()
    }
    /// Validates and stores a chunk. `StaleSnapshot` if the head is past `chunk.base_lsn`.
    pub async fn stage_chunk(&self, volume_id: VolumeId, chunk: Chunk) -> Result<()> {
        todo!()
    }
    /// Lists the stored chunks of an upload.
    pub fn list_staged_chunks(
        &self,
        volume_id: VolumeId,
        transaction_id: TransactionId,
        base_lsn: Lsn,
    ) -> Result<Vec<(u32, ContentDigest)>> {
        todo!()
    }
    /// Prepares chunks `0..chunk_count` for a commit. Call it off the serial path.
    pub async fn seal_chunks(
        &self,
        volume_id: VolumeId,
        transaction_id: TransactionId,
        base_lsn: Lsn,
        chunk_count: u32,
    ) -> Result<StagedPages> {
        todo!()
    }
    /// Builds the change that turns `base_lsn` into the content of `to_lsn`, staging it if large.
    pub async fn prepare_restore(
        &self,
        volume_id: VolumeId,
        transaction_id: TransactionId,
        to_lsn: Lsn,
        base_lsn: Lsn,
    ) -> Result<PageChange> {
        todo!()
    }

    /// Enqueues a lease on the head, behind all earlier proposals, and releases `released`.
    pub fn take_lease(
        &self,
        volume_id: VolumeId,
        device: &str,
        lease_id: LeaseId,
        released: Vec<LeaseId>,
    ) -> Pending<SnapshotView> {
        todo!()
    }
    /// Enqueues the release or revocation of leases. Unknown ids are ignored.
    pub fn release_leases(&self, volume_id: VolumeId, lease_ids: Vec<LeaseId>) -> Pending<()> {
        todo!()
    }
    /// Releases a device's leases on every volume of the shard.
    pub async fn revoke_device_leases(&self, device: &str) -> Result<()> {
        todo!()
    }
    /// Lists leases with the space that they hold.
    pub async fn list_leases(&self, volume_id: VolumeId) -> Result<Vec<LeaseInfo>> {
        todo!()
    }
    /// Names a retained snapshot, by default the head.
    pub async fn create_named_snapshot(
        &self,
        volume_id: VolumeId,
        name: &str,
        lsn: Option<Lsn>,
    ) -> Result<NamedSnapshot> {
        todo!()
    }
    /// Deletes a named or hourly snapshot.
    pub async fn delete_named_snapshot(&self, volume_id: VolumeId, name: &str) -> Result<()> {
        todo!()
    }
    /// Lists named and hourly snapshots.
    pub fn list_named_snapshots(&self, volume_id: VolumeId) -> Result<Vec<NamedSnapshot>> {
        todo!()
    }
    /// Lists up to `limit` commits at or before `until`, newest first.
    pub async fn list_commits(
        &self,
        volume_id: VolumeId,
        until: Option<Lsn>,
        limit: u32,
    ) -> Result<Vec<CommitInfo>> {
        todo!()
    }
    /// Logs expiries, flushes, compacts the volume, writes a checkpoint and deletes garbage.
    pub async fn collect_garbage_now(&self, volume_id: VolumeId) -> Result<()> {
        todo!()
    }
    /// On the leader of a new cluster, adopts the volumes of a lost cluster's last checkpoint.
    pub async fn rebuild_from_object_storage(&self) -> Result<RebuildReport> {
        todo!()
    }

    /// Opens the applied head. Call `read_barrier` first for a linearizable read.
    pub fn open_head(&self, volume_id: VolumeId) -> Result<SnapshotView> {
        todo!()
    }
    /// Opens a retained snapshot, on any replica. A follower waits to apply `lsn`, else `Unavailable`.
    pub async fn open_snapshot(&self, volume_id: VolumeId, lsn: Lsn) -> Result<SnapshotView> {
        todo!()
    }
}

/// Reads of one snapshot. It pins nothing: each call gets `SnapshotExpired` once that is logged.
#[derive(Clone)]
pub struct SnapshotView;
impl SnapshotView {
    /// Returns the snapshot's id, page size and page count.
    pub fn get_info(&self) -> SnapshotInfo {
        todo!()
    }
    /// Returns the pages in the order of `indexes`. `PageOutOfRange` if one is past the end.
    pub async fn read_pages(&self, indexes: &[PageIndex]) -> Result<Vec<PageVersion>> {
        todo!()
    }
    /// Returns a page if it is in memory, without waiting.
    pub fn try_read_page(&self, index: PageIndex) -> Result<Option<PageVersion>> {
        todo!()
    }
    /// Returns versions in the order of `indexes`, which may be past the end.
    pub async fn get_versions(&self, indexes: &[PageIndex]) -> Result<Vec<Lsn>> {
        todo!()
    }
    /// Returns the pages whose version is newer than `since`, which may have expired.
    pub async fn summarize_changes(&self, since: Lsn) -> Result<PageSet> {
        todo!()
    }
}
