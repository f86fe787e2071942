//! Commands and checkpoints as release 0.1.0 stored them, and their conversion.
//!
//! The schemas in [`lazypage_core::format::legacy`] decode into these types, so their tags must not
//! change.

use std::{collections::BTreeMap, sync::Arc};

use lazypage_core::{
    LeaseId, PageSize, SnapshotId, TransactionId, VolumeId,
    script::RowidHistory,
    version1::OutcomeRecord,
    wire::{NamedSnapshot, SnapshotInfo},
};
use lazypage_layers::{Layer, Manifest, ObjectId, Replacement};
use serde::Deserialize;

use super::{
    AdminResults, Generation, Tombstones, devices::Devices, released::ReleasedLeases,
    retention::Retention, volume::Upload,
};
use crate::{
    RebuiltVolume, VolumeHead,
    command::{self, RetentionPeriods, StoredChunk, TailCommit, Timestamp, UploadKey},
};

#[derive(Deserialize)]
pub(crate) struct Command {
    time: Timestamp,
    operation: Operation,
}

#[derive(Deserialize)]
enum Operation {
    Tick,
    Initialize { generation: u32, shard_count: u32 },
    CreateVolume { id: VolumeId, name: String, page_size: PageSize, import_timeout_ms: Option<u64> },
    DeleteVolume(VolumeId),
    Volume(VolumeId, VolumeOperation),
    Batch(Vec<(VolumeId, VolumeOperation)>),
    RevokeDevice(TransactionId, String),
    AdvanceWatermark(ObjectId),
    AdoptVolume { source_generation: u32, volume: Box<Volume> },
    AdoptGenerations { oldest_generation: u32, report: RebuildReport },
    ReissueVolumeIds { nonce: [u8; 16] },
    Deduplicated(TransactionId, VolumeId, VolumeOperation),
}

#[derive(Deserialize)]
enum VolumeOperation {
    Write(Box<Write>),
    TakeLease { lease_id: LeaseId, device: String, duration_ms: u64, released: Vec<LeaseId> },
    ReleaseLeases(Vec<LeaseId>),
    CreateName { name: String, snapshot: Option<SnapshotInfo> },
    DeleteName(NamedSnapshot),
    SetMinimumUserVersion(Option<i32>),
    AddChunk { upload: UploadKey, index: u32, chunk: Box<StoredChunk>, timeout_ms: u64 },
    Flush { start_count: u64, end_count: u64, layers: Vec<Layer> },
    Compact(Box<Replacement>),
}

#[derive(Deserialize)]
struct Write {
    base: SnapshotId,
    base_outcome_count: u64,
    periods: RetentionPeriods,
    entry: TailEntry,
}

#[derive(Deserialize)]
struct TailEntry {
    record: OutcomeRecord,
    commit: Option<TailCommit>,
}

#[derive(Deserialize)]
struct RebuildReport {
    checkpoint_time_ms: Option<u64>,
    volumes: Vec<RebuiltVolume>,
    dropped_lease_count: u64,
    dropped_upload_count: u64,
}

#[derive(Deserialize)]
pub(crate) struct ShardHeader {
    time: Timestamp,
    generation: Option<Generation>,
    watermark: Option<ObjectId>,
    rebuild_report: Option<RebuildReport>,
    tombstones: Tombstones,
    released_leases: ReleasedLeases,
    admin_results: AdminResults,
}

#[derive(Deserialize)]
pub(crate) struct Volume {
    name: Arc<str>,
    head: VolumeHead,
    manifest: Manifest,
    tail: Vec<TailEntry>,
    retention: Retention,
    uploads: BTreeMap<UploadKey, Upload>,
    import_deadline_ms: Option<u64>,
}

impl From<Command> for command::Command {
    fn from(Command { time, operation }: Command) -> Self {
        Self { time, operation: operation.into() }
    }
}

impl From<Operation> for command::Operation {
    fn from(operation: Operation) -> Self {
        use Operation::*;
        match operation {
            Tick => Self::Tick,
            Initialize { generation, shard_count } => {
                Self::Initialize { generation, shard_count, id_nonce: None }
            }
            CreateVolume { id, name, page_size, import_timeout_ms } => Self::CreateVolume {
                id,
                name,
                page_size,
                import_timeout_ms,
                first_slot: 0,
                is_restore: false,
                lineage: Default::default(),
            },
            DeleteVolume(id) => Self::PurgeVolume(id),
            Volume(id, operation) => Self::Volume(id, operation.into()),
            Batch(operations) => {
                Self::Batch(operations.into_iter().map(|(id, it)| (id, it.into())).collect())
            }
            RevokeDevice(id, device) => Self::RevokeDevice(id, device),
            AdvanceWatermark(watermark) => Self::AdvanceWatermark(watermark),
            AdoptVolume { source_generation, volume } => Self::AdoptVolume {
                source_generation,
                volume: Arc::new((*volume).into()),
                notifies_consumers: false,
            },
            AdoptGenerations { oldest_generation, report } => {
                Self::AdoptGenerations { oldest_generation, report: Arc::new(report.into()) }
            }
            ReissueVolumeIds { nonce } => Self::ReissueVolumeIds { nonce, recovery_time_ms: None },
            Deduplicated(transaction_id, id, operation) => {
                Self::Deduplicated(transaction_id, id, operation.into())
            }
        }
    }
}

impl From<VolumeOperation> for command::VolumeOperation {
    fn from(operation: VolumeOperation) -> Self {
        use VolumeOperation::*;
        match operation {
            Write(write) => Self::Write(Box::new(command::Write {
                base: write.base,
                base_outcome_count: write.base_outcome_count,
                periods: write.periods,
                entry: write.entry.into(),
                rowid_changes: Default::default(),
                catalog_changes: None,
                is_undated: false,
                keeps_time_order: false,
                user_version: None,
            })),
            TakeLease { lease_id, device, duration_ms, released } => {
                Self::TakeLease { lease_id, device, duration_ms, released, slot_owner: None }
            }
            ReleaseLeases(released) => Self::ReleaseLeases(released),
            CreateName { name, snapshot } => Self::CreateName { name, snapshot },
            DeleteName(snapshot) => Self::DeleteName(snapshot),
            SetMinimumUserVersion(user_version) => Self::SetMinimumUserVersion(user_version),
            AddChunk { upload, index, chunk, timeout_ms } => {
                Self::AddChunk { upload, index, chunk, timeout_ms }
            }
            Flush { start_count, end_count, layers } => {
                Self::Flush { start_count, end_count, layers }
            }
            Compact(replacement) => Self::Compact(replacement),
        }
    }
}

impl From<TailEntry> for command::TailEntry {
    fn from(TailEntry { record, commit }: TailEntry) -> Self {
        Self { record: record.into(), commit }
    }
}

impl From<RebuildReport> for crate::RebuildReport {
    fn from(report: RebuildReport) -> Self {
        Self {
            checkpoint_time_ms: report.checkpoint_time_ms,
            volumes: report.volumes,
            dropped_lease_count: report.dropped_lease_count,
            dropped_upload_count: report.dropped_upload_count,
            ..Self::default()
        }
    }
}

impl From<ShardHeader> for super::ShardHeader {
    fn from(header: ShardHeader) -> Self {
        Self {
            name_directory: Default::default(),
            restored_state: None,
            consumers: Default::default(),
            retired_names: Default::default(),
            deleted_names: Default::default(),
            adopted_ids: Default::default(),
            time: header.time,
            generation: header.generation,
            watermark: header.watermark,
            rebuild_report: header.rebuild_report.map(|report| Arc::new(report.into())),
            purge_watermark: None,
            tombstones: header.tombstones,
            released_leases: header.released_leases,
            admin_results: header.admin_results,
        }
    }
}

impl From<Volume> for super::Volume {
    fn from(volume: Volume) -> Self {
        let entries = volume.tail.into_iter().map(|entry| Arc::new(entry.into()));
        let mut devices = Devices::default();
        for ((_, lsn), lease) in volume.retention.get_leases() {
            devices.register_device(&lease.device, *lsn, lease.deadline_ms);
        }
        Self {
            name: volume.name,
            head: volume.head,
            manifest: volume.manifest,
            tail: entries.collect::<Vec<_>>().into(),
            retention: volume.retention,
            uploads: volume.uploads,
            import_deadline_ms: volume.import_deadline_ms,
            devices,
            rowid_history: RowidHistory::starting_at(volume.head.snapshot.id.lsn),
            ..Self::default()
        }
    }
}
