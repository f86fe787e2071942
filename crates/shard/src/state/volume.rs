//! The replicated state of one volume.
//!
//! Invariants:
//! - A write is applied only if its base is the head and its base outcome count is the volume's.
//! - Every applied write is either in `tail` or in `manifest`, and the tail holds the newest ones.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
};

use lazypage_core::{
    Digest, Lsn, Result, SnapshotId, TransactionId, VolumeId, bail, error,
    limits::check_limit,
    script::{KeyCatalog, RowidHistory},
    wire::{SnapshotInfo, VolumeInfo},
};
use lazypage_layers::{Extent, Layer, Manifest, ObjectId, PageTable};
use serde::{Deserialize, Serialize};

use super::{
    devices::Devices, floor::round_deadline, lineage::Lineage, restore::Predecessor,
    retention::Retention, slots::RowidSlots, tail::Tail, values::StagedValues,
};
use crate::{
    VolumeHead,
    command::{StoredChunk, Timestamp, UploadKey, VolumeOperation, Write},
    snapshot_times::{ClockCorrections, order_commit_time},
};

/// The limit on the unfinished uploads of one volume. Any commit ends those on older bases.
const MAX_UPLOAD_COUNT: usize = 64;
/// Lease deadlines are rounded up to this fraction of their duration, so they expire in batches.
const LEASE_STEP_COUNT: u64 = 256;

/// The chunks of a large commit that is not yet applied.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Upload {
    pub chunks: BTreeMap<u32, StoredChunk>,
    deadline_ms: u64,
}

/// The state of a volume that is deleted but not yet purged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Deletion {
    pub device: String,
    pub time: Timestamp,
    /// When the volume is purged.
    pub deadline_ms: u64,
    /// The undelete that may have taken effect after any checkpoint that has this id.
    pub(super) undelete_id: Option<TransactionId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Volume {
    pub name: Arc<str>,
    pub head: VolumeHead,
    pub manifest: Manifest,
    pub tail: Tail,
    pub retention: Retention,
    pub uploads: BTreeMap<UploadKey, Upload>,
    /// When the volume is deleted if it is still importing.
    pub import_deadline_ms: Option<u64>,
    pub deletion: Option<Deletion>,
    pub devices: Devices,
    pub slots: RowidSlots,
    pub values: StagedValues,
    /// Covers the commits that have no key list.
    pub rowid_history: RowidHistory,
    /// The Unix time of its import, if the file may contain writes of an earlier volume of this name.
    pub restored_at_ms: Option<u64>,
    pub key_catalog: KeyCatalog,
    /// See [`VolumeInfo::first_undated_lsn`].
    pub first_undated_lsn: Option<Lsn>,
    /// The volumes from whose backups it was restored, oldest first.
    pub predecessors: Vec<Predecessor>,
    #[serde(with = "lazypage_core::format::Required::<88>")]
    pub fork_origin: Option<Box<super::forks::ForkOrigin>>,
    /// The id that the volume had when it was first forked. A rebuild does not change it.
    pub ancestor_id: Option<VolumeId>,
    pub lineage: Lineage,
    /// The Unix time of the last commit with [`Write::keeps_time_order`], or 0.
    pub last_commit_time_ms: u64,
    /// Of the commits with [`Write::keeps_time_order`].
    pub clock_corrections: ClockCorrections,
    /// This replica's cache of the head, from its first read on. It is not replicated, and no
    /// command's result depends on it.
    #[serde(skip)]
    pub page_table: OnceLock<Arc<PageTable>>,
}

impl Volume {
    /// Returns whether the volume holds its name.
    pub fn is_named(&self) -> bool {
        !self.head.is_importing && self.deletion.is_none()
    }

    /// Returns whether, in a shard's newest checkpoint, the volume is known to have no later commit.
    pub fn has_final_head(&self) -> bool {
        self.deletion.as_ref().is_some_and(|deletion| deletion.undelete_id.is_none())
    }

    /// Returns the LSN from which every outcome has a record. The writes in an imported file have none.
    pub fn get_outcome_floor(&self) -> Lsn {
        let is_imported = self.get_import_time_ms().is_some() && !self.head.is_importing;
        self.retention.get_record_floor().max(is_imported.into())
    }

    /// Returns when the volume is purged, if it is importing or deleted.
    pub fn get_purge_deadline(&self) -> Option<u64> {
        self.import_deadline_ms.or(self.deletion.as_ref().map(|deletion| deletion.deadline_ms))
    }

    /// Returns the outcome count before the first write of the tail.
    pub fn get_flushed_outcome_count(&self) -> u64 {
        self.head.outcome_count - self.tail.get_entries().len() as u64
    }

    /// Returns every byte range in object storage that the volume refers to.
    pub fn iter_extents(&self) -> impl Iterator<Item = Extent> {
        let staged = self.tail.get_staged_layers().iter().flat_map(|(_, l)| l.iter_extents());
        let chunks = self.uploads.values().flat_map(|upload| upload.chunks.values());
        let uploaded = chunks.flat_map(|chunk| chunk.location.iter_extents());
        self.manifest.iter_extents().chain(staged).chain(uploaded).chain(self.values.iter_extents())
    }

    /// Returns the bytes that the volume has in object storage, per copy.
    pub fn get_stored_bytes(&self) -> u64 {
        self.iter_extents().map(|extent| extent.length).sum()
    }

    /// Describes the volume. Unflushed bytes count as stored, so a flush does not raise the figure.
    pub fn get_info(&self) -> VolumeInfo {
        VolumeInfo {
            name: self.name.to_string(),
            head: self.head.snapshot,
            leader: String::new(),
            stored_bytes: self.get_stored_bytes() + self.tail.get_byte_count(),
            minimum_user_version: self.head.minimum_user_version,
            first_undated_lsn: self.first_undated_lsn,
            retention_ms: self.retention.get_periodic_snapshots().get_volume_retention_ms(),
            forked_from: (self.fork_origin.as_ref())
                .map(|origin| (origin.parent_name.clone(), origin.snapshot.lsn)),
            earlier_histories: self.list_earlier_histories(),
        }
    }

    /// Refuses an LSN that is above the head or no longer retained.
    pub fn check_readable(&self, lsn: Lsn) -> Result<()> {
        let (name, head_lsn) = (&self.name, self.head.snapshot.id.lsn);
        if lsn > head_lsn {
            bail!(SnapshotNotFound, "LSN {lsn} is above the head {head_lsn} of volume {name:?}");
        }
        if !self.retention.is_retained(lsn) {
            let first_lsn = self.fork_origin.as_ref().map_or(0, |origin| origin.snapshot.lsn);
            if lsn < first_lsn {
                bail!(
                    SnapshotExpired,
                    "LSN {lsn} is below LSN {first_lsn}, at which volume {name:?} was forked"
                );
            }
            bail!(
                SnapshotExpired,
                "snapshot {lsn} of volume {name:?} has expired; the head is {head_lsn}"
            );
        }
        Ok(())
    }

    /// Describes a snapshot if that needs no read from a layer.
    pub fn find_snapshot(&self, lsn: Lsn) -> Option<SnapshotInfo> {
        let head = self.head.snapshot;
        let (id, page_count) = if lsn == head.id.lsn {
            (head.id, head.page_count)
        } else if lsn == 0 {
            (SnapshotId::create_initial(head.volume_id), 0)
        } else if let Some(origin) =
            self.fork_origin.as_ref().filter(|origin| origin.snapshot.lsn == lsn)
        {
            (origin.snapshot, origin.page_count)
        } else {
            let in_tail = self.tail.iter_commits(lsn - 1, lsn).next();
            let in_tail = in_tail.map(|(_, commit)| (commit.id, commit.page_count));
            in_tail.or_else(|| self.retention.get_pinned_snapshot(lsn))?
        };
        Some(SnapshotInfo { id, page_count, ..head })
    }

    /// Returns the manifest, extended by the staged layers in the tail at or below `lsn`.
    pub fn get_read_manifest(&self, lsn: Lsn) -> Result<Manifest> {
        let mut manifest = self.manifest.clone();
        for (staged_lsn, layer) in self.tail.get_staged_layers() {
            if *staged_lsn <= lsn {
                manifest.append_layer(layer.to_layer(*staged_lsn))?;
            }
        }
        Ok(manifest)
    }

    /// Derives a new id from the current one and `nonce`, and drops the leases and uploads, which
    /// belong to devices that know the old id. A restore keeps the leases, since its devices resume.
    /// With `recovery_time_ms`, it records the previous history.
    pub fn reissue_id(&mut self, nonce: &[u8], recovery_time_ms: Option<u64>) {
        recovery_time_ms.into_iter().for_each(|time_ms| self.record_recovery(time_ms));
        if !self.is_prepared_for_restore() {
            self.retention.release_matching_leases(|_| true);
        }
        let head = &mut self.head.snapshot;
        head.volume_id = Self::derive_id(head.volume_id, nonce);
        if head.id.lsn == 0 {
            head.id = SnapshotId::create_initial(head.volume_id);
        }
        self.drop_uploads();
        self.slots.skip_lost_slots();
        self.retention.update_feed_positions(|positions| *positions = Default::default());
        self.page_table = OnceLock::new();
    }

    /// Returns the id that [`Self::reissue_id`] gives the volume `id`.
    pub fn derive_id(id: VolumeId, nonce: &[u8]) -> VolumeId {
        VolumeId(Digest::hash_bytes(&[&id.0, nonce].concat()).0)
    }

    /// Drops the staged chunks and values, which their devices upload again.
    pub fn drop_uploads(&mut self) {
        (self.uploads, self.values) = Default::default();
    }

    /// Moves the deadlines from a clock that reads `old_ms` to one that reads `new_ms`. The volume
    /// must have no upload.
    pub fn move_to_new_clock(&mut self, old_ms: u64, new_ms: u64) {
        let translate = |time_ms: u64| time_ms.saturating_sub(old_ms).saturating_add(new_ms);
        self.retention.translate_deadlines(translate, new_ms);
        self.devices.translate_deadlines(translate);
        self.slots.translate_deadlines(translate);
        if let Some(deletion) = &mut self.deletion {
            deletion.deadline_ms = translate(deletion.deadline_ms);
        }
    }

    /// Returns a time at or before the next expiry.
    pub fn get_next_deadline(&self) -> Option<u64> {
        let deadlines = [
            self.get_purge_deadline(),
            self.retention.get_next_deadline(),
            self.devices.get_next_deadline(),
            self.values.get_next_deadline(),
        ];
        let uploads = self.uploads.values().map(|upload| upload.deadline_ms);
        uploads.chain(deadlines.into_iter().flatten()).min()
    }

    /// Expires the snapshots, records, leases, devices and uploads that are due at `now_ms`.
    pub fn apply_expiry(&mut self, now_ms: u64) {
        self.retention.apply_expiry(now_ms);
        self.devices.apply_expiry(now_ms);
        self.values.apply_expiry(now_ms);
        self.uploads.retain(|_, upload| upload.deadline_ms > now_ms);
    }

    /// Returns whether [`Self::remove_device`] would change anything.
    pub fn has_device(&self, device: &str) -> bool {
        self.retention.has_device(device)
            || self.devices.get_record(device).is_some()
            || self.values.has_device(device)
    }

    /// Frees the leases and staged values of a revoked device.
    pub fn remove_device(&mut self, device: &str) {
        self.retention.release_matching_leases(|lease| *lease.device == *device);
        self.devices.remove_device(device);
        self.values.remove_device(device);
    }

    /// Applies `operation`. After an error the volume's content is unchanged.
    pub fn apply_operation(
        &mut self,
        operation: VolumeOperation,
        time: Timestamp,
        watermark: Option<ObjectId>,
    ) -> Result<()> {
        match operation {
            VolumeOperation::Write(write) => self.apply_write(*write, time, watermark)?,
            VolumeOperation::TakeLease { lease_id, device, duration_ms, released, slot_owner } => {
                released.into_iter().for_each(|id| self.retention.release_lease(id));
                let deadline_ms = round_deadline(time.clock_ms, duration_ms, LEASE_STEP_COUNT);
                self.retention.take_lease(lease_id, &device, self.head.snapshot, deadline_ms)?;
                self.devices.register_device(&device, self.head.snapshot.id.lsn, deadline_ms);
                self.devices.record_sync(&device, time.wall_ms);
                if let Some(owner) = slot_owner {
                    self.slots.assign_slot(owner, time.clock_ms, deadline_ms);
                }
            }
            VolumeOperation::ReleaseLeases(released) => {
                released.into_iter().for_each(|id| self.retention.release_lease(id));
            }
            VolumeOperation::CreateName { name, snapshot } => {
                let snapshot = snapshot.unwrap_or(self.head.snapshot);
                self.check_readable(snapshot.id.lsn)?;
                self.retention.create_name(&name, snapshot, time.wall_ms)?;
            }
            VolumeOperation::DeleteName(snapshot) => self.retention.delete_name(&snapshot)?,
            VolumeOperation::SetMinimumUserVersion(user_version) => {
                self.head.minimum_user_version = user_version;
            }
            VolumeOperation::AddChunk { upload, index, chunk, timeout_ms } => {
                self.check_upload(upload)?;
                self.check_extents(chunk.location.iter_extents(), watermark)?;
                let deadline_ms = time.clock_ms.saturating_add(timeout_ms);
                let upload = self.uploads.entry(upload).or_default();
                upload.chunks.insert(index, *chunk);
                upload.deadline_ms = deadline_ms;
                self.import_deadline_ms = self.import_deadline_ms.and(Some(deadline_ms));
            }
            VolumeOperation::Flush { start_count, end_count, layers } => {
                self.check_extents(layers.iter().flat_map(Layer::iter_extents), watermark)?;
                self.apply_flush(start_count, end_count, layers)?;
            }
            VolumeOperation::Compact(replacement) => {
                self.check_extents(replacement.get_output().iter_extents(), watermark)?;
                self.manifest.apply_replacement(&replacement)?;
            }
            VolumeOperation::Delete { device, retention_ms } => {
                let deadline_ms = time.clock_ms.saturating_add(retention_ms);
                self.deletion.get_or_insert(Deletion {
                    device,
                    time,
                    deadline_ms,
                    undelete_id: None,
                });
            }
            VolumeOperation::BeginUndelete(id) => {
                self.deletion.iter_mut().for_each(|deletion| deletion.undelete_id = Some(id));
            }
            VolumeOperation::FinishUndelete(id) => {
                if self.deletion.as_ref().is_some_and(|deletion| deletion.undelete_id != Some(id)) {
                    bail!(InvalidArgument, "another request is undeleting volume {:?}", self.name);
                }
                self.deletion = None;
            }
            VolumeOperation::RegisterDevice { device, duration_ms } => {
                let deadline_ms = round_deadline(time.clock_ms, duration_ms, LEASE_STEP_COUNT);
                self.devices.register_device(&device, self.head.snapshot.id.lsn, deadline_ms);
            }
            VolumeOperation::ResumeDevice { device, lsn, duration_ms } => {
                if self.devices.get_record(&device).is_none() {
                    let deadline_ms = round_deadline(time.clock_ms, duration_ms, LEASE_STEP_COUNT);
                    self.devices.register_device(&device, lsn, deadline_ms);
                }
            }
            VolumeOperation::AddValuePart { device, digest, value_bytes, part, timeout_ms } => {
                self.check_extents([part.extent].into_iter(), watermark)?;
                let deadline_ms = round_deadline(time.clock_ms, timeout_ms, LEASE_STEP_COUNT);
                self.values.add_part(&device, digest, value_bytes, part, deadline_ms)?;
            }
            VolumeOperation::ReleaseValues { device, digests, timeout_ms } => {
                let deadline_ms = round_deadline(time.clock_ms, timeout_ms, LEASE_STEP_COUNT);
                self.values.release_values(&device, &digests, deadline_ms);
                self.values.apply_expiry(time.clock_ms);
            }
            VolumeOperation::SetRetention { retention_ms, cluster_periods } => {
                self.retention.set_volume_retention(retention_ms, cluster_periods, time.clock_ms);
            }
            VolumeOperation::RecordNamesake => {
                if let Some(deletion) = &self.deletion {
                    self.lineage.add_namesake(deletion.time.wall_ms, time.wall_ms, None);
                }
            }
        }
        Ok(())
    }

    /// Returns whether the next commit may have deltas.
    pub fn accepts_deltas(&self) -> bool {
        self.tail.get_staged_layers().is_empty()
    }

    /// Returns whether `user_version` is below the volume's minimum.
    pub fn is_outdated(&self, user_version: Option<i32>) -> bool {
        user_version.is_some() && user_version < self.head.minimum_user_version
    }

    /// Refuses a write whose base is not the head, or whose version is outdated by now.
    pub fn check_base(&self, write: &Write) -> Result<()> {
        if self.is_outdated(write.user_version) {
            bail!(Unavailable, "the minimum user_version has risen since the write was decided");
        }
        let (head, outcome_count) = (self.head.snapshot.id, self.head.outcome_count);
        if (write.base, write.base_outcome_count) != (head, outcome_count) {
            bail!(
                Unavailable,
                "the write was decided on LSN {} with outcome count {}, but the head is LSN {} \
                 with outcome count {outcome_count}, or has another hash",
                write.base.lsn,
                write.base_outcome_count,
                head.lsn
            );
        }
        Ok(())
    }

    fn apply_write(
        &mut self,
        write: Write,
        time: Timestamp,
        watermark: Option<ObjectId>,
    ) -> Result<()> {
        self.check_base(&write)?;
        let mut entry = write.entry;
        if let Some(commit) = &mut entry.commit {
            self.check_extents(commit.staged.iter().flat_map(|l| l.iter_extents()), watermark)?;
            if !commit.deltas.is_empty() && !self.accepts_deltas() {
                bail!(Unavailable, "a commit has deltas, but a staged commit is not yet flushed");
            }
            let previous = self.head.snapshot;
            commit.previous_page_count = previous.page_count;
            commit.page_size = previous.page_size;
            self.retention.record_commit(previous, time, entry.record.time_ms, write.periods);
            if write.keeps_time_order {
                let time_ms = &mut entry.record.time_ms;
                *time_ms = order_commit_time(*time_ms, self.last_commit_time_ms);
                self.clock_corrections.add_commit(
                    commit.id.lsn,
                    *time_ms,
                    self.last_commit_time_ms,
                );
                self.last_commit_time_ms = *time_ms;
            }
            self.head.snapshot =
                SnapshotInfo { id: commit.id, page_count: commit.page_count, ..previous };
            if write.is_undated {
                self.first_undated_lsn.get_or_insert(commit.id.lsn);
            }
            match &write.catalog_changes {
                Some(changes) => self.key_catalog.apply_commit(commit.id.lsn, changes),
                None => {
                    self.rowid_history.apply_commit(commit.id.lsn, &write.rowid_changes);
                    self.key_catalog.apply_unlisted_commit(commit.id.lsn);
                }
            }
            if let Some(table) = self.page_table.get() {
                match commit.staged.is_some() || commit.page_count < previous.page_count {
                    true => table.clear_slots(commit.id.lsn),
                    false => table.apply_commit(commit.id, commit.iter_indexes()),
                }
            }
            if std::mem::take(&mut self.head.is_importing) {
                // A resumed import may have read a file that is newer than the hidden volume.
                self.lineage.imported_at_ms = self.lineage.imported_at_ms.and(Some(time.wall_ms));
            }
            self.import_deadline_ms = None;
            self.uploads.retain(|key, _| key.base_lsn >= commit.id.lsn);
        }
        self.head.outcome_count += 1;
        self.tail.push_entry(Arc::new(entry));
        Ok(())
    }

    fn apply_flush(&mut self, start_count: u64, end_count: u64, layers: Vec<Layer>) -> Result<()> {
        let flushed_count = self.get_flushed_outcome_count();
        if start_count != flushed_count
            || !(start_count..=self.head.outcome_count).contains(&end_count)
        {
            bail!(
                Unavailable,
                "a flush covers outcomes ({start_count}, {end_count}], but the tail starts after \
                 {flushed_count}"
            );
        }
        let mut manifest = self.manifest.clone();
        for layer in layers {
            manifest.append_layer(layer)?;
        }
        self.manifest = manifest;
        self.tail.remove_entries((end_count - start_count) as usize);
        let (flushed_lsn, entries) = (self.manifest.get_last_lsn(), self.tail.get_entries());
        debug_assert!(
            entries.first().map_or(flushed_lsn == self.head.snapshot.id.lsn, |entry| {
                entry.record.lsn == flushed_lsn + u64::from(entry.commit.is_some())
            }),
            "the tail of {:?} does not continue at LSN {flushed_lsn}",
            self.name
        );
        Ok(())
    }

    /// Refuses a chunk that could never be committed, or that would start one upload too many.
    pub fn check_upload(&self, upload: UploadKey) -> Result<()> {
        let head_lsn = self.head.snapshot.id.lsn;
        if upload.base_lsn < head_lsn {
            bail!(StaleSnapshot, "base LSN {} is below the head {head_lsn}", upload.base_lsn);
        }
        let upload_count = self.uploads.len() + usize::from(!self.uploads.contains_key(&upload));
        check_limit("the number of unfinished uploads", upload_count, MAX_UPLOAD_COUNT)
    }

    /// Refuses new references to objects that a sweep may have deleted.
    ///
    /// An object that the volume refers to now is in every checkpoint whose watermark covers it.
    fn check_extents(
        &self,
        extents: impl Iterator<Item = Extent>,
        watermark: Option<ObjectId>,
    ) -> Result<()> {
        let objects = extents.map(|extent| extent.object);
        let mut unproven: BTreeSet<_> =
            objects.filter(|&object| Some(object) <= watermark).collect();
        if !unproven.is_empty() {
            self.iter_extents().for_each(|extent| _ = unproven.remove(&extent.object));
        }
        unproven.first().map_or(Ok(()), |object| {
            Err(error!(Unavailable, "object {object} is at or below the sweep watermark"))
        })
    }
}
