//! The replicated state of a shard: a pure function of its commands.
//!
//! Nothing here performs I/O or reads a clock. Volumes are copied on write, so a checkpoint
//! captures the state by cloning one pointer per volume.

mod consumers;
mod devices;
mod floor;
mod forks;
mod lineage;
mod names;
mod periodic;
mod released;
mod restore;
mod retention;
mod slots;
mod tail;
#[cfg(test)]
mod tests;
mod values;
pub(crate) mod version1;
mod volume;

pub use lineage::RetiredName;
pub(crate) use lineage::{LINEAGE_CLUSTER_VERSION, Lineage, RetiredNames};
pub use names::Delegation;
pub(crate) use slots::select_first_slot;
pub(crate) use tail::TailPage;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use foldhash::HashMap;
use lazypage_core::{
    Digest, Error, ErrorKind, LeaseId, PageSize, RecentIds, Result, SnapshotId, TransactionId,
    VolumeId, bail, error,
    wire::{SnapshotInfo, VolumeRef},
};
use lazypage_layers::ObjectId;
pub use retention::{MAX_LEASES_PER_DEVICE, MAX_NAMED_SNAPSHOTS};
use serde::{Deserialize, Serialize};
pub use values::{MAX_DEVICE_VALUE_BYTES, MAX_VOLUME_VALUE_BYTES};
pub(crate) use values::{StoredValue, ValuePart};
pub(crate) use volume::{Deletion, Volume};

use crate::{
    RebuildReport, VolumeHead,
    command::{Command, Operation, Timestamp, VolumeOperation},
};

/// The number of purged volume ids that a shard remembers, to refuse late duplicates of a create.
const MAX_TOMBSTONE_COUNT: usize = 65_536;
/// The number of results of management operations that a shard remembers.
const MAX_ADMIN_RESULT_COUNT: usize = 16_384;

/// The kind and message of the error, if any, of each operation that has no base check. Without
/// them, a delayed duplicate would undo a later change, such as the deletion of a snapshot name.
type AdminResults = RecentIds<TransactionId, MAX_ADMIN_RESULT_COUNT, Option<(ErrorKind, String)>>;
type Tombstones = RecentIds<VolumeId, MAX_TOMBSTONE_COUNT>;

/// Separates the objects of this cluster from those of lost clusters in the same object storage.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Generation {
    /// Part of the name of every object that the shard writes.
    pub current: u32,
    /// Objects of earlier generations are never deleted.
    pub oldest_owned: u32,
    pub shard_count: u32,
    /// Makes the ids of adopted volumes differ between two clusters that have the same generation.
    pub id_nonce: Option<[u8; 16]>,
}

pub(crate) type DeletedNames = RecentIds<Digest, MAX_TOMBSTONE_COUNT>;

/// The state that belongs to no volume.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ShardHeader {
    /// The highest shard clock so far, and the Unix time of the last command.
    pub time: Timestamp,
    /// Absent until the cluster owns the object storage.
    pub generation: Option<Generation>,
    pub watermark: Option<ObjectId>,
    /// The report of the last rebuild, for a repeated request.
    pub rebuild_report: Option<Arc<RebuildReport>>,
    /// Objects up to this name may hold bytes of a purged volume, wherever no volume refers to them.
    pub purge_watermark: Option<ObjectId>,
    tombstones: Tombstones,
    released_leases: released::ReleasedLeases,
    admin_results: AdminResults,
    /// The volumes that an unfinished rebuild has adopted, also those that no longer exist.
    adopted_ids: BTreeSet<VolumeId>,
    /// The digests of the names of deleted volumes that had a commit. An import to one is a restore.
    deleted_names: DeletedNames,
    /// The digest of the captured state from which this cluster has restored the shard.
    pub restored_state: Option<Digest>,
    #[serde(with = "lazypage_core::format::Required::<96>")]
    pub name_directory: names::NameDirectory,
    pub consumers: consumers::Consumers,
    pub retired_names: RetiredNames,
}

impl ShardHeader {
    fn record_deleted_name(&mut self, volume: &Volume) {
        if volume.head.snapshot.id.lsn > 0 {
            self.deleted_names.insert_id(Digest::hash_bytes(volume.name.as_bytes()), ());
        }
    }

    /// Iterates over the volumes that this cluster has adopted from an earlier one.
    pub fn iter_adopted_ids(&self) -> impl Iterator<Item = VolumeId> {
        let reported =
            self.rebuild_report.iter().flat_map(|it| it.volumes.iter().chain(&it.deleted_volumes));
        self.adopted_ids.iter().copied().chain(reported.map(|volume| volume.id))
    }

    /// Records `digests` as the most recently deleted names.
    pub fn add_deleted_names(&mut self, digests: impl Iterator<Item = Digest>) {
        // `insert_id` is linear, and there may be `MAX_TOMBSTONE_COUNT` digests.
        let all_digests = Vec::from_iter(self.iter_deleted_names().chain(digests));
        self.deleted_names = DeletedNames::default();
        self.deleted_names.insert_older_ids(all_digests);
    }

    /// Iterates over the digests of the deleted names, oldest first.
    pub fn iter_deleted_names(&self) -> impl Iterator<Item = Digest> {
        self.deleted_names.iter_ids().copied()
    }

    /// Iterates over the volumes that were recently purged.
    pub fn iter_purged_ids(&self) -> impl Iterator<Item = VolumeId> {
        self.tombstones.iter_ids().copied()
    }
}

/// Counts of applied commands, by which background work detects changes. They are not replicated.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct ChangeCounts {
    /// Writes that entered a tail.
    pub writes: u64,
    /// Changes of the layers, which may give compaction work.
    pub storage: u64,
    /// Expiries and releases, which may make stored versions garbage.
    pub releases: u64,
    /// All commands but reports of hot pages, and watermark changes, which only a checkpoint causes.
    pub commands: u64,
    /// Volumes that were removed.
    pub purges: u64,
}

/// What a command returns: for a command on one volume, its head afterwards.
pub(crate) type Response = Result<Option<SnapshotInfo>>;

#[derive(Debug, Default)]
pub(crate) struct ShardState {
    pub header: ShardHeader,
    /// Its order differs between replicas, so only `Indexes::volume_ids` is iterated.
    volumes: HashMap<VolumeId, Arc<Volume>>,
    pub change_counts: ChangeCounts,
    /// The volumes whose head changed or that were deleted, until the caller takes them.
    pub changed_heads: Vec<VolumeId>,
    indexes: Indexes,
}

/// Derived from the volumes.
#[derive(Debug, Default)]
struct Indexes {
    volume_ids: BTreeSet<VolumeId>,
    names: BTreeMap<Arc<str>, VolumeId>,
    deleted_ids: BTreeMap<Arc<str>, BTreeSet<VolumeId>>,
    deadlines: BTreeSet<(u64, VolumeId)>,
    unflushed_volumes: BTreeSet<VolumeId>,
    unflushed_bytes: u64,
}

/// The fields of a volume that [`Indexes`] depends on. The default is that of an absent volume.
#[derive(Clone, Copy, Default)]
struct IndexedFields {
    is_named: bool,
    is_deleted: bool,
    deadline_ms: Option<u64>,
    tail_bytes: u64,
}

impl IndexedFields {
    fn extract(volume: &Volume) -> Self {
        Self {
            is_named: volume.is_named(),
            is_deleted: volume.deletion.is_some(),
            deadline_ms: volume.get_next_deadline(),
            tail_bytes: volume.tail.get_byte_count(),
        }
    }
}

impl Indexes {
    fn update_volume(&mut self, volume: &Volume, old: IndexedFields, new: IndexedFields) {
        let id = volume.head.snapshot.volume_id;
        match (old.is_named, new.is_named) {
            (false, true) => _ = self.names.insert(volume.name.clone(), id),
            (true, false) => _ = self.names.remove(&volume.name),
            _ => {}
        }
        if old.is_deleted != new.is_deleted {
            let ids = self.deleted_ids.entry(volume.name.clone()).or_default();
            _ = if new.is_deleted { ids.insert(id) } else { ids.remove(&id) };
            if ids.is_empty() {
                self.deleted_ids.remove(&volume.name);
            }
        }
        if old.deadline_ms != new.deadline_ms {
            old.deadline_ms.map(|deadline_ms| self.deadlines.remove(&(deadline_ms, id)));
            self.deadlines.extend(new.deadline_ms.map(|deadline_ms| (deadline_ms, id)));
        }
        match (old.tail_bytes > 0, new.tail_bytes > 0) {
            (false, true) => _ = self.unflushed_volumes.insert(id),
            (true, false) => _ = self.unflushed_volumes.remove(&id),
            _ => {}
        }
        self.unflushed_bytes = self.unflushed_bytes + new.tail_bytes - old.tail_bytes;
    }
}

fn create_not_found_error(id: VolumeId) -> Error {
    error!(VolumeNotFound, "no volume has the id {id}")
}

impl ShardState {
    /// Rebuilds the state that a checkpoint holds.
    pub fn restore(header: ShardHeader, volumes: Vec<Arc<Volume>>) -> Self {
        let mut state = Self { header, ..Self::default() };
        volumes.into_iter().for_each(|volume| state.insert_volume(volume));
        state
    }

    /// Returns a volume that is not deleted.
    pub fn get_volume(&self, id: VolumeId) -> Result<&Arc<Volume>> {
        let volume = self.volumes.get(&id).filter(|volume| volume.deletion.is_none());
        volume.ok_or_else(|| create_not_found_error(id))
    }

    /// Returns a volume, deleted or not.
    pub fn get_stored_volume(&self, id: VolumeId) -> Result<&Arc<Volume>> {
        self.volumes.get(&id).ok_or_else(|| create_not_found_error(id))
    }

    /// Returns whether the shard has a volume with `id`, has recently purged one, or has adopted one.
    pub fn has_had_volume(&self, id: VolumeId) -> bool {
        self.volumes.contains_key(&id)
            || self.header.tombstones.contains_id(&id)
            || self.header.adopted_ids.contains(&id)
    }

    /// Returns the result of the management operation `id`, if it was applied.
    pub fn find_admin_result(&self, id: TransactionId) -> Option<Result<()>> {
        let error = self.header.admin_results.get_value(&id)?.clone();
        Some(error.map_or(Ok(()), |(kind, message)| Err(Error::new(kind, message))))
    }

    pub fn iter_volumes(&self) -> impl ExactSizeIterator<Item = &Arc<Volume>> {
        self.indexes.volume_ids.iter().map(|id| &self.volumes[id])
    }

    /// Lists the deleted volumes with `name`.
    pub fn list_deleted_ids(&self, name: &str) -> Vec<VolumeId> {
        self.indexes.deleted_ids.get(name).into_iter().flatten().copied().collect()
    }

    pub fn iter_unflushed_volumes(&self) -> impl Iterator<Item = &Arc<Volume>> {
        self.indexes.unflushed_volumes.iter().map(|id| &self.volumes[id])
    }

    pub fn get_unflushed_bytes(&self) -> u64 {
        self.indexes.unflushed_bytes
    }

    /// Returns a time on the shard clock at or before the next expiry.
    pub fn get_next_deadline(&self) -> Option<u64> {
        self.indexes.deadlines.first().map(|&(deadline_ms, _)| deadline_ms)
    }

    /// Finds a named volume, or an importing one by its name and id.
    pub fn resolve_volume(&self, reference: &VolumeRef) -> Result<&Arc<Volume>> {
        let name = reference.name.as_str();
        let by_id = reference.id.and_then(|id| self.volumes.get(&id));
        if let Some(volume) = by_id.filter(|it| *it.name == *name && it.deletion.is_none()) {
            return Ok(volume);
        }
        match (self.indexes.names.get(name), reference.id) {
            (Some(&id), None) => self.get_volume(id),
            (Some(id), Some(expected_id)) => Err(self.volumes[id].describe_recreation(expected_id)),
            (None, _) if self.get_delegation(name).holder.is_some() => {
                bail!(Unavailable, "the name {name:?} was delegated to another shard meanwhile")
            }
            (None, _) => bail!(VolumeNotFound, "no volume is named {name:?}"),
        }
    }

    /// Advances the shard clock, expires what is due, and applies the command's operation.
    pub fn apply_command(&mut self, command: Command) -> Response {
        let clock_ms = self.header.time.clock_ms.max(command.time.clock_ms);
        self.header.time = Timestamp { clock_ms, ..command.time };
        self.apply_expiry(clock_ms);
        self.change_counts.commands += u64::from(!matches!(
            command.operation,
            Operation::AdvanceWatermark(_) | Operation::ReportHotPages(_)
        ));
        match command.operation {
            Operation::Tick | Operation::ReportHotPages(_) => {}
            Operation::Initialize { generation: current, shard_count, id_nonce } => {
                let generation =
                    Generation { current, oldest_owned: current, shard_count, id_nonce };
                self.header.generation.get_or_insert(generation);
            }
            Operation::CreateVolume {
                id,
                name,
                page_size,
                import_timeout_ms,
                first_slot,
                is_restore,
                lineage,
            } => {
                let is_duplicate = self.volumes.contains_key(&id);
                self.create_volume(
                    id,
                    &name,
                    page_size,
                    import_timeout_ms,
                    first_slot,
                    is_restore,
                )?;
                if !is_duplicate {
                    self.update_volume(id, |volume| volume.lineage = lineage)?;
                }
            }
            Operation::PurgeVolume(id) => {
                if let Some(volume) = self.volumes.get(&id) {
                    self.header.record_deleted_name(volume);
                }
                self.purge_volume(id);
            }
            Operation::Volume(id, operation) => {
                return self.apply_to_volume(id, operation).map(Some);
            }
            Operation::ReplayableLease(id, operation) => {
                if let VolumeOperation::TakeLease { lease_id, .. } = operation {
                    let volume = self.get_volume(id)?;
                    volume.retention.check_no_other_hold(lease_id, volume.head.snapshot.id.lsn)?;
                }
                return self.apply_to_volume(id, operation).map(Some);
            }
            Operation::Deduplicated(transaction_id, id, operation) => {
                self.apply_once(transaction_id, |state| {
                    state.apply_to_volume(id, operation).map(drop)
                })?;
            }
            Operation::Batch(operations) => {
                let (mut response, mut has_purged_volume) = (Ok(None), false);
                for (id, operation) in operations {
                    if self.volumes.contains_key(&id) {
                        response = response.and(self.apply_to_volume(id, operation).and(Ok(None)));
                    } else {
                        has_purged_volume = true;
                    }
                }
                if has_purged_volume {
                    self.raise_purge_watermark();
                }
                return response;
            }
            Operation::RevokeDevice(transaction_id, device) => {
                self.apply_once(transaction_id, |state| {
                    state.revoke_device(&device);
                    Ok(())
                })?;
            }
            Operation::AdvanceWatermark(watermark) => {
                self.header.watermark = self.header.watermark.max(Some(watermark));
            }
            Operation::AdoptVolume { source_generation, mut volume, notifies_consumers } => {
                if notifies_consumers {
                    self.record_adoption(&mut volume);
                }
                self.adopt_volume(source_generation, volume)?;
            }
            Operation::AdoptPurgeWatermark(watermark) => {
                self.header.purge_watermark = self.header.purge_watermark.max(Some(watermark));
                self.change_counts.storage += 1;
            }
            Operation::AdoptDeletedNames(names) => {
                self.header.deleted_names.insert_older_ids(names)
            }
            Operation::ForkVolume(fork) => self.fork_volume(*fork)?,
            Operation::Fenced(fence, transaction_id, id, operation) => {
                if self.find_admin_result(transaction_id).is_none() {
                    self.check_name_fence(fence)?;
                }
                self.apply_once(transaction_id, |state| {
                    state.apply_to_volume(id, operation).map(drop)
                })?;
            }
            Operation::Feed(operation) => self.apply_feed_operation(operation)?,
            Operation::RetireName(digest, name) => {
                self.purge_imports(digest);
                self.header.retire_name(digest, name)
            }
            Operation::AdoptRetiredNames(names) => self.header.adopt_retired_names(names),
            Operation::RaiseNameFence => self.header.name_directory.fence += 1,
            Operation::SetDelegation(name, delegation) => self.set_delegation(name, delegation)?,
            Operation::BeginRestore { generation, state_digest } => {
                self.begin_restore(generation, state_digest)?;
            }
            Operation::ReissueVolumeIds { nonce, recovery_time_ms } => {
                self.reissue_volume_ids(&nonce, recovery_time_ms)
            }
            Operation::AdoptGenerations { oldest_generation, report } => {
                self.header.rebuild_report = Some(report);
                self.header.adopted_ids.clear();
                if let Some(generation) = &mut self.header.generation {
                    generation.oldest_owned = generation.oldest_owned.min(oldest_generation);
                }
            }
        }
        Ok(None)
    }

    /// Returns the recorded result of `id`, or runs `apply` and records its result.
    fn apply_once(
        &mut self,
        id: TransactionId,
        apply: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        self.find_admin_result(id).unwrap_or_else(|| {
            let result = apply(self);
            let error = result.clone().err().map(|error| (error.kind, error.message));
            self.header.admin_results.insert_id(id, error);
            result
        })
    }

    fn apply_expiry(&mut self, now_ms: u64) {
        while let Some(&(deadline_ms, id)) = self.indexes.deadlines.first()
            && deadline_ms <= now_ms
        {
            if self.volumes[&id].get_purge_deadline().is_some_and(|deadline| deadline <= now_ms) {
                self.remove_volume(id);
            } else {
                _ = self.update_volume(id, |volume| volume.apply_expiry(now_ms));
            }
        }
    }

    fn apply_to_volume(
        &mut self,
        id: VolumeId,
        mut operation: VolumeOperation,
    ) -> Result<SnapshotInfo> {
        self.check_deletion(id, &operation)?;
        match &operation {
            VolumeOperation::Write(write) => {
                self.change_counts.writes += 1;
                let volume = self.get_volume(id)?;
                if volume.head.is_importing && write.entry.commit.is_some() {
                    volume.check_base(write)?;
                    // Deleting the volume makes the refusal final.
                    let name = volume.name.clone();
                    self.check_name_is_free(&name).inspect_err(|_| self.purge_volume(id))?;
                }
            }
            VolumeOperation::Flush { .. } | VolumeOperation::Compact(_) => {
                self.change_counts.storage += 1;
            }
            VolumeOperation::TakeLease { lease_id, released, .. } => {
                self.record_releases(id, released);
                if self.header.released_leases.contains_lease(id, *lease_id) {
                    operation = VolumeOperation::ReleaseLeases(released.clone());
                }
            }
            VolumeOperation::ReleaseLeases(released) => self.record_releases(id, released),
            _ => {}
        }
        let (time, watermark) = (self.header.time, self.header.watermark);
        let consumers = (!self.header.consumers.is_empty()).then(|| self.header.consumers.clone());
        self.update_volume(id, |volume| {
            let old_lsn = volume.head.snapshot.id.lsn;
            volume.apply_operation(operation, time, watermark)?;
            let lsn = volume.head.snapshot.id.lsn;
            if let Some(consumers) = consumers.filter(|_| lsn != old_lsn) {
                volume.retention.update_feed_positions(|positions| {
                    positions.record_snapshot(&consumers, lsn, old_lsn, time.clock_ms);
                });
            }
            Ok(volume.head.snapshot)
        })?
    }

    /// Refuses what a deleted volume does not permit, and an undelete whose name is taken.
    fn check_deletion(&self, id: VolumeId, operation: &VolumeOperation) -> Result<()> {
        use VolumeOperation::*;
        let volume = self.get_stored_volume(id)?;
        match operation {
            Delete { .. } if volume.head.is_importing => Err(create_not_found_error(id)),
            _ if volume.deletion.is_none() => Ok(()),
            BeginUndelete(_) | FinishUndelete(_) | RecordNamesake => {
                self.check_name_is_free(&volume.name)
            }
            Delete { .. } | Flush { .. } | Compact(_) | ReleaseLeases(_) => Ok(()),
            _ => Err(create_not_found_error(id)),
        }
    }

    fn record_releases(&mut self, id: VolumeId, lease_ids: &[LeaseId]) {
        self.header.released_leases.insert_leases(id, lease_ids, self.header.time.clock_ms);
    }

    /// Changes a volume and keeps the indexes in step.
    fn update_volume<T>(
        &mut self,
        id: VolumeId,
        update: impl FnOnce(&mut Volume) -> T,
    ) -> Result<T> {
        let volume = self.volumes.get_mut(&id).ok_or_else(|| create_not_found_error(id))?;
        let volume = Arc::make_mut(volume);
        let (old_fields, old_head) = (IndexedFields::extract(volume), volume.head);
        let old_release_count = volume.retention.get_release_count();
        let old_floor = volume.retention.get_snapshot_floor();
        let result = update(volume);
        let floor = volume.retention.get_snapshot_floor();
        volume.page_table.get().filter(|_| floor != old_floor).inspect(|it| it.set_floor(floor));
        self.indexes.update_volume(volume, old_fields, IndexedFields::extract(volume));
        self.change_counts.releases += volume.retention.get_release_count() - old_release_count;
        if old_fields.is_named && !volume.is_named() {
            self.header.record_deleted_name(volume);
        }
        if volume.head != old_head || volume.is_named() != old_fields.is_named {
            self.changed_heads.push(id);
        }
        Ok(result)
    }

    fn insert_volume(&mut self, volume: Arc<Volume>) {
        let fields = IndexedFields::extract(&volume);
        self.indexes.update_volume(&volume, IndexedFields::default(), fields);
        self.indexes.volume_ids.insert(volume.head.snapshot.volume_id);
        self.volumes.insert(volume.head.snapshot.volume_id, volume);
    }

    fn remove_volume(&mut self, id: VolumeId) {
        if let Some(volume) = self.volumes.remove(&id) {
            volume.page_table.get().inspect(|table| table.close());
            self.indexes.volume_ids.remove(&id);
            let fields = IndexedFields::extract(&volume);
            self.indexes.update_volume(&volume, fields, IndexedFields::default());
            self.change_counts.storage += 1;
            self.change_counts.purges += 1;
            self.changed_heads.push(id);
            self.record_unread_purge(&volume);
            if !volume.manifest.get_layers().is_empty() {
                self.raise_purge_watermark();
            }
        }
    }

    fn raise_purge_watermark(&mut self) {
        let extents = self.iter_volumes().flat_map(|volume| volume.manifest.iter_extents());
        let newest_object = extents.map(|extent| extent.object).max();
        self.header.purge_watermark = self.header.purge_watermark.max(newest_object);
    }

    fn check_name_is_unused(&self, name: &str) -> Result<()> {
        match self.indexes.names.get(name) {
            Some(id) => bail!(VolumeExists, "volume {name:?} already exists, with the id {id}"),
            None => Ok(()),
        }
    }

    fn create_volume(
        &mut self,
        id: VolumeId,
        name: &str,
        page_size: PageSize,
        import_timeout_ms: Option<u64>,
        first_slot: u16,
        is_restore: bool,
    ) -> Result<()> {
        if let Some(volume) = self.volumes.get(&id) {
            if (&*volume.name, volume.head.snapshot.page_size) != (name, page_size) {
                bail!(
                    InvalidArgument,
                    "id {id} belongs to a volume with another name or page size"
                );
            }
            return Ok(());
        }
        self.check_name_is_free(name)?;
        if self.header.tombstones.contains_id(&id) {
            bail!(VolumeNotFound, "the volume with the id {id} was deleted; use a new id");
        }
        let now_ms = self.header.time.clock_ms;
        let initial = SnapshotId::create_initial(id);
        let is_restore = is_restore
            || (import_timeout_ms.is_some()
                && self.header.deleted_names.contains_id(&Digest::hash_bytes(name.as_bytes())));
        self.insert_volume(Arc::new(Volume {
            name: name.into(),
            head: VolumeHead {
                snapshot: SnapshotInfo { volume_id: id, id: initial, page_size, page_count: 0 },
                is_importing: import_timeout_ms.is_some(),
                ..VolumeHead::default()
            },
            retention: retention::Retention::new(now_ms),
            import_deadline_ms: import_timeout_ms.map(|timeout| now_ms.saturating_add(timeout)),
            slots: slots::RowidSlots::starting_at(first_slot),
            restored_at_ms: is_restore.then_some(self.header.time.wall_ms),
            ..Volume::default()
        }));
        Ok(())
    }

    fn purge_volume(&mut self, id: VolumeId) {
        self.remove_volume(id);
        self.header.tombstones.insert_id(id, ());
    }

    /// Ends the unfinished imports to the name with `digest`. Their lineage lacks its latest volume.
    fn purge_imports(&mut self, digest: Digest) {
        let imports = self.iter_volumes().filter(|volume| {
            volume.head.is_importing && Digest::hash_bytes(volume.name.as_bytes()) == digest
        });
        for id in Vec::from_iter(imports.map(|volume| volume.head.snapshot.volume_id)) {
            self.purge_volume(id);
        }
    }

    fn revoke_device(&mut self, device: &str) {
        let holders = self.iter_volumes().filter(|volume| volume.has_device(device));
        for id in holders.map(|volume| volume.head.snapshot.volume_id).collect::<Vec<_>>() {
            _ = self.update_volume(id, |volume| volume.remove_device(device));
        }
    }

    fn reissue_volume_ids(&mut self, nonce: &[u8], recovery_time_ms: Option<u64>) {
        // They may have read commits that are lost.
        self.header.consumers = Default::default();
        for volume in self.iter_volumes().cloned().collect::<Vec<_>>() {
            self.purge_volume(volume.head.snapshot.volume_id);
            if !volume.head.is_importing {
                let mut volume = Arc::unwrap_or_clone(volume);
                volume.reissue_id(nonce, recovery_time_ms);
                self.insert_volume(Arc::new(volume));
            }
        }
    }

    fn adopt_volume(&mut self, source_generation: u32, volume: Arc<Volume>) -> Result<()> {
        let id = volume.head.snapshot.volume_id;
        if self.has_had_volume(id) {
            return Ok(());
        }
        if self.header.generation.is_none_or(|own| own.oldest_owned <= source_generation) {
            bail!(InvalidArgument, "generation {source_generation} is already subject to sweeps");
        }
        if volume.is_named() {
            self.check_name_is_unused(&volume.name)?;
        } else {
            self.header.record_deleted_name(&volume);
        }
        self.header.adopted_ids.insert(id);
        self.insert_volume(volume);
        self.change_counts.storage += 1;
        Ok(())
    }
}
