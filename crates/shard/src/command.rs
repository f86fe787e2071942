//! The commands of a shard's log. Their tags are the stored format: see docs/internals/formats.md.

use std::sync::Arc;

use bytes::Bytes;
use lazypage_consensus::DiskPressure;
use lazypage_core::{
    CompressedPage, ContentDigest, Digest, LeaseId, Lsn, OutcomeRecord, PageDelta, PageIndex,
    PageSize, Result, SnapshotId, TransactionId, VolumeId,
    format::{
        append_value,
        legacy::{
            Layout,
            server::{COMMAND, VERSION1_COMMAND},
        },
    },
    script::{CatalogChange, RowidChanges},
    wire::{NamedSnapshot, SnapshotInfo},
};
use lazypage_layers::{Layer, ObjectId, Replacement, StagedChunk, StagedLayer};
use serde::{Deserialize, Serialize};

use crate::{
    Delegation, RebuildReport, RetiredName,
    background::HotPages,
    format::{convert_decode_error, split_version},
    shared_input::{deserialize_deltas, deserialize_pages, share_input},
    state::{LINEAGE_CLUSTER_VERSION, Lineage, RetiredNames, ValuePart, Volume, version1},
};

const COMMAND_VERSION: u8 = 4;
const FORMAT_NAME: &str = "shard command";

/// The time at which the leader proposed a command.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Timestamp {
    /// The shard clock, which decides expiries.
    pub clock_ms: u64,
    /// Unix time, which is only displayed.
    pub wall_ms: u64,
}

/// How long the state that a commit supersedes is kept.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RetentionPeriods {
    pub snapshot_ms: u64,
    pub record_ms: u64,
    /// For the named hourly snapshots of release 0.3.0 and earlier. It is 0 in newer commands.
    pub hourly_ms: u64,
    pub periodic: Option<PeriodicRetention>,
}

/// How long the last snapshot of each minute and of each hour is kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PeriodicRetention {
    pub minute_ms: u64,
    pub hour_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Command {
    pub time: Timestamp,
    pub operation: Operation,
}

impl Command {
    pub fn encode(&self) -> Bytes {
        // The log keeps the buffer, so it should have little spare capacity.
        let untagged_bytes = postcard::experimental::serialized_size(self).unwrap_or(0);
        let mut output = Vec::with_capacity(untagged_bytes + untagged_bytes / 32 + 96);
        output.push(COMMAND_VERSION);
        append_value(&mut output, self);
        output.into()
    }

    pub fn decode(input: &Bytes) -> Result<Self> {
        let (version, body) = split_version(FORMAT_NAME, COMMAND_VERSION, input)?;
        let layout = Layout::from_version(version);
        let command = match version {
            1 => layout.decode_value::<version1::Command>(&VERSION1_COMMAND, body).map(Into::into),
            _ => share_input(input, || layout.decode_value(&COMMAND, body)),
        };
        command.map_err(|cause| convert_decode_error(FORMAT_NAME, cause))
    }
}

/// Returns the command that must be the first one applied after a shard is forced on without a
/// majority. It gives every volume a new id, and drops leases, uploads and unfinished imports.
///
/// Force only a replica that has a Raft snapshot. A sweep deletes old checkpoints before layers, so
/// a replica that can load its checkpoint has all its layers. One without a snapshot may be of any
/// age, and its first sweep would delete everything that it does not know.
///
/// `time_ms` is the Unix time, and `cluster_version` is that of the forced node's topology.
pub fn encode_forced_recovery_command(
    nonce: [u8; 16],
    time_ms: u64,
    cluster_version: u32,
) -> Bytes {
    let recovery_time_ms = (cluster_version >= LINEAGE_CLUSTER_VERSION).then_some(time_ms);
    let operation = Operation::ReissueVolumeIds { nonce, recovery_time_ms };
    Command { time: Timestamp::default(), operation }.encode()
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Operation {
    /// Only advances the shard clock, as every command does.
    Tick,
    /// Sets the generation in object names. Only the first one has an effect.
    Initialize {
        generation: u32,
        shard_count: u32,
        id_nonce: Option<[u8; 16]>,
    },
    /// With `import_timeout_ms`, the volume is hidden until its first commit.
    CreateVolume {
        id: VolumeId,
        name: String,
        page_size: PageSize,
        import_timeout_ms: Option<u64>,
        first_slot: u16,
        is_restore: bool,
        lineage: Lineage,
    },
    /// Destroys a volume, deleted or not.
    PurgeVolume(VolumeId),
    Volume(VolumeId, VolumeOperation),
    /// Operations on many volumes. Each succeeds or fails alone; the first failure is returned.
    Batch(Vec<(VolumeId, VolumeOperation)>),
    /// Releases the leases of a device, once for each id.
    RevokeDevice(TransactionId, String),
    /// No later command may add a reference to an object at or below this name.
    AdvanceWatermark(ObjectId),
    /// Adds a volume of an earlier generation.
    AdoptVolume {
        source_generation: u32,
        volume: Arc<Volume>,
        /// The consumers of the change feed get its head as a commit that is not complete.
        notifies_consumers: bool,
    },
    /// Ends a rebuild, and lets the sweep delete unreferenced objects from this generation on.
    AdoptGenerations {
        oldest_generation: u32,
        report: Arc<RebuildReport>,
    },
    /// Gives every volume a new id derived from `nonce`, because its LSNs may be used again.
    ReissueVolumeIds {
        nonce: [u8; 16],
        /// If it is present, each volume records its previous history.
        recovery_time_ms: Option<u64>,
    },
    /// As `Volume`, but a duplicate with the same id only repeats the first result.
    Deduplicated(TransactionId, VolumeId, VolumeOperation),
    /// Names the pages that followers should keep in their caches. It changes no state.
    ReportHotPages(HotPages),
    /// As `Volume` for a `TakeLease`, but refused if the lease holds another snapshot.
    ReplayableLease(VolumeId, VolumeOperation),
    /// Takes over the purge watermark of an earlier generation.
    AdoptPurgeWatermark(ObjectId),
    /// Takes over the deleted names of earlier generations, oldest first.
    AdoptDeletedNames(Vec<Digest>),
    ForkVolume(Box<Fork>),
    /// As `Deduplicated`, but refused unless the name fence has the first value.
    Fenced(u64, TransactionId, VolumeId, VolumeOperation),
    /// Refuses the commands that name an earlier fence.
    RaiseNameFence,
    /// Replaces the delegation of a name, if that still has the `version` of the new one.
    SetDelegation(String, Delegation),
    /// Moves a shard without volumes to `generation`, to adopt the captured state with `state_digest`.
    BeginRestore {
        generation: u32,
        state_digest: Digest,
    },
    /// Creates or deletes a consumer, or acknowledges commits.
    Feed(lazypage_core::wire::FeedOperation),
    /// Records that a volume gives up the name with this digest, whose home shard this is.
    RetireName(Digest, RetiredName),
    /// Takes over the retired names of earlier generations.
    AdoptRetiredNames(RetiredNames),
}

/// Creates a volume from a flushed snapshot of another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fork {
    pub id: VolumeId,
    pub name: String,
    pub parent: SnapshotInfo,
    pub device: String,
    /// Present if another shard has delegated the name.
    pub name_fence: Option<u64>,
    pub lineage: Lineage,
}

impl Operation {
    /// Returns whether the operation only retains or releases snapshots, by a lease or a name.
    pub fn changes_only_retention(&self) -> bool {
        use VolumeOperation::{
            CreateName, DeleteName, RegisterDevice, ReleaseLeases, ResumeDevice, TakeLease,
        };
        matches!(
            self,
            Self::RevokeDevice(..)
                | Self::ReplayableLease(..)
                | Self::Deduplicated(_, _, CreateName { .. })
                | Self::Volume(_, DeleteName(_) | ResumeDevice { .. })
                | Self::Volume(_, TakeLease { .. } | ReleaseLeases(_) | RegisterDevice { .. })
        )
    }

    /// Returns the highest pressure on the log's disks at which a client may propose this operation.
    pub fn get_max_disk_pressure(&self) -> DiskPressure {
        use VolumeOperation::{AddChunk, AddValuePart, RegisterDevice, ReleaseLeases, TakeLease};
        match self {
            Self::Volume(_, AddChunk { .. } | AddValuePart { .. }) => DiskPressure::None,
            // These are small, but arrive without limit.
            Self::Volume(_, TakeLease { .. } | ReleaseLeases(_) | RegisterDevice { .. })
            | Self::ReplayableLease(..) => DiskPressure::Low,
            _ => DiskPressure::Critical,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum VolumeOperation {
    Write(Box<Write>),
    TakeLease {
        lease_id: LeaseId,
        device: String,
        duration_ms: u64,
        released: Vec<LeaseId>,
        /// Gets or keeps a rowid slot for as long as the lease.
        slot_owner: Option<u64>,
    },
    ReleaseLeases(Vec<LeaseId>),
    /// Without `snapshot`, names the head.
    CreateName {
        name: String,
        snapshot: Option<SnapshotInfo>,
    },
    DeleteName(NamedSnapshot),
    SetMinimumUserVersion(Option<i32>),
    AddChunk {
        upload: UploadKey,
        index: u32,
        chunk: Box<StoredChunk>,
        timeout_ms: u64,
    },
    /// Replaces the writes with outcome counts in `(start_count, end_count]` by `layers`.
    Flush {
        start_count: u64,
        end_count: u64,
        layers: Vec<Layer>,
    },
    Compact(Box<Replacement>),
    /// Hides the volume and frees its name. It is purged after `retention_ms`.
    Delete {
        device: String,
        retention_ms: u64,
    },
    /// Records that the deleted volume may get further commits.
    BeginUndelete(TransactionId),
    /// Follows a checkpoint that has the `BeginUndelete` with the same id.
    FinishUndelete(TransactionId),
    /// Lets a device without a lease read from the head on.
    RegisterDevice {
        device: String,
        duration_ms: u64,
    },
    AddValuePart {
        device: String,
        digest: Digest,
        value_bytes: u32,
        part: ValuePart,
        timeout_ms: u64,
    },
    /// Makes staged values expire within `timeout_ms`.
    ReleaseValues {
        device: String,
        digests: Vec<Digest>,
        timeout_ms: u64,
    },
    /// Sets the volume's own retention of periodic snapshots, or selects `cluster_periods`.
    SetRetention {
        retention_ms: Option<u64>,
        cluster_periods: PeriodicRetention,
    },
    /// Records that another volume has had the name since this one was deleted.
    RecordNamesake,
    /// Lets a device without a record read from `lsn` on, at which a predecessor of the volume ends.
    ResumeDevice {
        device: String,
        lsn: Lsn,
        duration_ms: u64,
    },
}

/// The one kind of entry that changes a volume's content or records an outcome.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Write {
    pub base: SnapshotId,
    pub base_outcome_count: u64,
    pub periods: RetentionPeriods,
    pub entry: TailEntry,
    /// Counts only for a commit without `catalog_changes`.
    pub rowid_changes: RowidChanges,
    /// Rejects the write if it is below the volume's minimum.
    pub user_version: Option<i32>,
    /// Present for a commit that has a key list.
    pub catalog_changes: Option<Vec<CatalogChange>>,
    /// See [`crate::WriteProposal::is_undated`].
    pub is_undated: bool,
    /// A commit's time is raised to that of the previous commit.
    pub keeps_time_order: bool,
}

/// A write, as the tail keeps it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TailEntry {
    pub record: OutcomeRecord,
    pub commit: Option<TailCommit>,
}

impl TailEntry {
    /// Returns the compressed size of the inline pages. A delta counts as at least half a page,
    /// since a flush holds its page in memory.
    pub fn count_page_bytes(&self) -> usize {
        let Some(commit) = &self.commit else { return 0 };
        let min_bytes = commit.page_size.as_usize() / 2;
        let deltas = commit.deltas.iter().map(|(_, it)| it.frame.len().max(min_bytes));
        commit.pages.iter().map(|(_, page)| page.0.len()).chain(deltas).sum()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TailCommit {
    pub id: SnapshotId,
    /// Set when the write is applied.
    pub previous_page_count: u32,
    /// Set when the write is applied.
    pub page_size: PageSize,
    pub page_count: u32,
    #[serde(deserialize_with = "deserialize_pages")]
    pub pages: Vec<(PageIndex, CompressedPage)>,
    #[serde(deserialize_with = "deserialize_deltas")]
    pub deltas: Vec<(PageIndex, PageDelta)>,
    pub staged: Option<Box<StagedLayer>>,
}

impl TailCommit {
    /// Returns the indexes of the inline pages, in no particular order.
    pub fn iter_indexes(&self) -> impl Iterator<Item = PageIndex> {
        self.pages.iter().map(|page| page.0).chain(self.deltas.iter().map(|delta| delta.0))
    }
}

/// Identifies the chunks of one attempt at a large commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct UploadKey {
    pub base_lsn: Lsn,
    pub transaction_id: TransactionId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredChunk {
    pub content: ContentDigest,
    pub location: StagedChunk,
}
