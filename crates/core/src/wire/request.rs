//! Requests. Each one is idempotent.

use std::{collections::BTreeSet, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{
    ChangeFilter, ClusterOperation, FeedOperation, RemoteWrite, SplicedPages, StagedScript,
    ValueChunk, VolumeAdminOperation, codec::decode_limited_value,
};
use crate::{
    CompressedPage, ContentDigest, Digest, LeaseId, Lsn, Outcome, PageContent, PageIndex, PageSet,
    Result, SnapshotHash, SnapshotId, TransactionId, VolumeId,
    format::encode_value,
    script::{KeyList, RowBasis, Rows, Script, ShortHash},
};

/// A request and its authorization.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Envelope {
    pub token: String,
    pub request: Request,
}

/// What a client asks of any node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the common one")]
pub enum Request {
    Volume { volume: VolumeRef, operation: Operation },
    Cluster(ClusterOperation),
}

/// How often a node sends `KeepAlive` while it works on a request.
pub const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// The same for `WaitForChange`, which thousands of idle devices keep open. A longer interval would delay
/// their move to a new leader (journal/decisions/live-queries.md).
const WAITING_KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(4);

impl Request {
    /// Returns how often a node sends `KeepAlive` in the reply.
    pub fn get_keep_alive_interval(&self) -> Duration {
        match self {
            Self::Volume { operation: Operation::WaitForChange(_), .. } => {
                WAITING_KEEP_ALIVE_INTERVAL
            }
            _ => KEEP_ALIVE_INTERVAL,
        }
    }

    /// Returns whether it can change data or settings that an application or operator reads.
    pub fn may_change_state(&self) -> bool {
        use VolumeAdminOperation::*;
        match self {
            Self::Volume { operation, .. } => match operation {
                Operation::Exchange(exchange) => !exchange.writes.is_empty(),
                Operation::Execute(_) => true,
                Operation::Admin(operation) => !matches!(
                    operation,
                    Create { is_importing: true, .. }
                        | Info
                        | ListDeleted
                        | Log { .. }
                        | ListSnapshots
                        | ListLeases
                        | FindSnapshot { .. }
                        | ListForks
                        | ListRefusals { .. }
                        | ReadFeed { .. }
                        | ReadFeedCommit { .. }
                ),
                _ => false,
            },
            Self::Cluster(operation) => !matches!(
                operation,
                ClusterOperation::ListVolumes
                    | ClusterOperation::Status
                    | ClusterOperation::ListDeletedVolumes
                    | ClusterOperation::ListRevokedDevices
                    | ClusterOperation::ListDevices { .. }
                    | ClusterOperation::Backup(_)
                    | ClusterOperation::Feed(FeedOperation::Read { .. } | FeedOperation::List)
            ),
        }
    }

    /// Returns whether the reply can take any time, since it waits for commits.
    pub fn is_subscription(&self) -> bool {
        use Operation::{Subscribe, WaitForChange};
        matches!(self, Self::Volume { operation: Subscribe | WaitForChange(_), .. })
    }

    /// Encodes the prefetch of a sync with `only_if_refused`. It is the larger part of most writes'
    /// requests, and few writes are refused.
    pub fn defer_conditional_prefetch(&mut self) {
        if let Self::Volume { operation: Operation::Exchange(exchange), .. } = self
            && let Some(sync) = &mut exchange.sync
            && sync.only_if_refused
            && sync.prefetch.deferred.is_empty()
        {
            let deferred = encode_value(&sync.prefetch).into();
            sync.prefetch = Prefetch { deferred, ..Prefetch::default() };
        }
    }
}

/// Names a volume. If `id` is set and the name has another id, the answer is `VolumeRecreated`.
///
/// A volume that is being imported is reachable only with its `id`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeRef {
    pub name: String,
    pub id: Option<VolumeId>,
}

/// An operation on one volume, with the frames of its reply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "the large variant is the common one")]
pub enum Operation {
    /// One `Outcome` or `Undecided` per write, then any `Granted`, then the reply to the sync.
    Exchange(Exchange),
    /// Reads at a retained snapshot, without a lease: `Snapshot`, then the reply to `prefetch`.
    /// Without `lsn`, reads the head linearizably.
    Fetch {
        lsn: Option<Lsn>,
        prefetch: Prefetch,
    },
    /// The exact summary of (`since`, `until`]: one `Changes`. `since` may have expired.
    Changes {
        since: Lsn,
        until: Option<Lsn>,
    },
    /// Stores one chunk of a large commit durably: no frames, or `StaleSnapshot`.
    Stage(Chunk),
    /// The chunks stored for a transaction: one `StagedChunks`, or `StaleSnapshot` if the head is
    /// past `base_lsn`, possibly through that very transaction.
    ListStagedChunks {
        transaction_id: TransactionId,
        base_lsn: Lsn,
    },
    /// A linearizable lookup: one `Outcome`, or no frame if none is recorded so far.
    /// With a digest, a record that has another digest is answered with `TransactionIdReused`.
    FindOutcome(WriteRef, Option<Digest>, Option<WriteAge>),
    /// One `Head` now and one whenever the head has moved, coalesced. Takes no lease.
    Subscribe,
    Admin(VolumeAdminOperation),
    /// Stores part of a value of a [`StagedScript`] durably, for the token's device: no frames. The
    /// value outlives a refusal of its write.
    StageValue(ValueChunk),
    /// One `StagedValues`, for the values with these digests.
    ListStagedValues(Vec<Digest>),
    /// Like `Stage`, for a chunk whose pages are `spliced` instead of its own. `NotResident` if the
    /// value is not staged.
    StageSpliced {
        chunk: Chunk,
        spliced: SplicedPages,
    },
    /// One `Head` now. The reply ends once a head matches the filter, and the last `Head` is that
    /// one. Takes no lease.
    WaitForChange(ChangeFilter),
    /// Runs a read on the head, linearizably and without a lease: `Snapshot`, then `Rows`.
    Query(#[serde(with = "crate::decoded_size::counted_box")] Box<Script>),
    /// One `Outcome` or `Undecided`.
    Execute(RemoteWrite),
}

/// Uploads writes, then optionally waits for a reservation, then optionally syncs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Exchange {
    /// Decided in order. Those after an undecided one are undecided too.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub writes: Vec<Write>,
    /// The newest snapshot that the device knows. If it is not in the volume's history, nothing is
    /// done, and the exchange fails with `VolumeRecreated`.
    pub known_snapshot: Option<SnapshotId>,
    /// The writes, and the request in `reserve`, belong to this reservation ticket.
    pub ticket: Option<u64>,
    pub reserve: Option<Reserve>,
    /// Includes every write of this exchange that has an outcome.
    pub sync: Option<SyncRequest>,
    /// Leases that the device no longer needs.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub released_leases: Vec<LeaseId>,
    /// The positions in `writes` of the `checked` scripts whose expectations the server derives.
    /// If one is refused, a `Recorded` precedes its outcome.
    pub record_indexes: Vec<u16>,
    /// The snapshot on which `record_prelude` and then the scripts in `writes` run for that.
    pub record_lsn: Lsn,
    /// The device's earlier writes that `record_lsn` lacks, which the recording sees. Those
    /// without an outcome have their reference, and a recorded write requires them if it uses their
    /// rows.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub record_prelude: Vec<(Option<WriteRef>, Script)>,
    /// The snapshot whose content is that of `record_lsn` with `record_prelude` applied. While it is
    /// the head, a write needs no separate recording.
    pub record_equivalent_lsn: Option<Lsn>,
    /// At most one for each earlier write.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub guards: Vec<WriteGuard>,
    /// The device's Unix time in milliseconds, if a write has no `created_lsn`.
    pub device_time_ms: Option<u64>,
    /// The age of each retry in `writes` whose first attempt has no `created_lsn` in this history,
    /// and of each write without one that [may be repeated](WriteAge::may_be_repeated).
    #[serde(with = "crate::decoded_size::counted_list")]
    pub retry_ages: Vec<(TransactionId, WriteAge)>,
    /// The positions in `writes` of the scripts whose rows no call awaits. If those exceed the output
    /// limit, the outcome lacks them instead of being a refusal.
    #[serde(with = "crate::format::Optional::<66>")]
    pub unawaited_indexes: Vec<u16>,
}

/// Leaves the writes from `first_index` on undecided with `Blocked`, unless `earlier` has succeeded
/// with the given rows. The device then finds out which of them depend on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteGuard {
    pub first_index: u16,
    pub earlier: WriteRef,
    /// A `strict` write that has made this snapshot has all its rows.
    pub snapshot: Option<SnapshotId>,
    /// The [`ShownRow::hashes`](crate::script::ShownRow::hashes) of each row.
    pub row_hashes: Vec<[ShortHash; 2]>,
}

impl WriteGuard {
    /// Returns whether the guard holds if its earlier write has `outcome`.
    pub fn is_satisfied_by(&self, outcome: &Outcome) -> bool {
        match outcome {
            Outcome::Committed { snapshot, .. } if self.snapshot == Some(*snapshot) => true,
            Outcome::Committed { rows, .. } | Outcome::Unchanged { rows, .. } => {
                let tables = rows.effects.iter().flat_map(|effects| &effects.tables);
                let inserted = BTreeSet::from_iter(tables.flat_map(|table| &table.insert_hashes));
                self.row_hashes.iter().all(|hashes| hashes.iter().any(|it| inserted.contains(it)))
            }
            Outcome::Refused(_) => false,
        }
    }
}

/// Queues `Exchange::ticket` for a reservation, which delays all other writers of the volume.
///
/// The ticket is a random number that keeps its position across reconnects. A reservation ends
/// with the first write that carries the ticket, or after `duration_ms`. Asking again renews it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reserve {
    /// Capped by the server according to the token's access level. 0 releases the ticket.
    pub duration_ms: u32,
    /// Queues only if a write of this exchange is refused as stale or conflicting.
    pub only_if_refused: bool,
}

/// Identifies a write for an outcome lookup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteRef {
    pub id: TransactionId,
    /// The replica's LSN when the write was queued. If it is below the record floor and no record
    /// is found, the answer is `OutcomeUnknown`. `None` skips that check and searches all records.
    pub created_lsn: Option<Lsn>,
    /// The id may have been used before `created_lsn`, so all records are searched.
    pub is_supplied: bool,
}

/// Dates a write that has no `created_lsn`, or its retry. Both values are Unix times of the device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteAge {
    pub queued_at_ms: u64,
    pub device_time_ms: u64,
    /// An earlier request or another copy of the replica may have carried the write. Without a
    /// `created_lsn`, it then counts as older than any restore of its volume, whatever the clocks say.
    pub may_be_repeated: bool,
}

/// One transaction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Write {
    pub reference: WriteRef,
    /// The same for every attempt: it covers SQL and parameters, or raw pages.
    pub digest: Digest,
    /// An earlier write, sent in another exchange, whose recorded outcome this one waits for.
    pub after: Option<WriteRef>,
    /// Earlier writes that must have succeeded. Otherwise this one is refused as `Blocked`.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub requires: Vec<WriteRef>,
    pub body: WriteBody,
}

/// What a write changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "the large variant is a common one")]
pub enum WriteBody {
    /// `strict` mode.
    Pages(PageCommit),
    /// `checked` and `script` mode.
    Script(#[serde(with = "crate::decoded_size::counted_box")] Box<Script>),
    /// Records a refusal of this kind, unless the id already has an outcome, which is returned.
    Cancel(crate::ErrorKind),
    /// Like `Script`. If a chunk is missing, the write is undecided with `NotResident`. No
    /// `Recorded` is sent for it.
    StagedScript(StagedScript),
    /// Like `Cancel`, for a write without a `created_lsn`. `queued_at_ms` is its script's `time_ms`.
    CancelUndated { kind: crate::ErrorKind, queued_at_ms: u64 },
}

/// Pages built on one snapshot. Committing to an importing volume gives it its name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PageCommit {
    pub base_lsn: Lsn,
    /// Absent only for callers that know the base by its LSN alone.
    pub base_hash: Option<SnapshotHash>,
    /// The new page count. `None` keeps it, or extends it to the last inline page.
    pub page_count: Option<u32>,
    /// In ascending order. A delta's `base_lsn` is the commit's.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub pages: Vec<(PageIndex, PageContent)>,
    /// The commit also has the staged chunks `0..chunk_count`.
    pub chunk_count: u32,
    /// The digest of all pages, required with chunks: a late duplicate from another attempt may
    /// have replaced one. A mismatch leaves the write undecided, so the caller stages again.
    pub content: Option<ContentDigest>,
    /// The `user_version` that the application was written for. The write is refused with
    /// `SchemaOutdated` if this is below the volume's minimum.
    pub user_version: Option<i32>,
    /// The result of the SQL that made the pages. The outcome repeats it, also to a repetition.
    pub rows: Rows,
    /// The keys that the pages change, if the device knows them.
    pub keys: KeyList,
    /// The rows of the read token that the device has verified, by the index of their query. The
    /// write conflicts if one of them is replaced.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub token_bases: Vec<(u32, RowBasis)>,
}

/// Part of a large commit. Chunks and inline pages cover disjoint pages.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Chunk {
    pub transaction_id: TransactionId,
    pub base_lsn: Lsn,
    pub index: u32,
    /// In ascending order.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub pages: Vec<(PageIndex, CompressedPage)>,
}

/// Moves a replica to the head: `Snapshot`, then any `Changes`, then the reply to `prefetch`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SyncRequest {
    /// The replica's snapshot, which may have expired.
    pub from: Option<SnapshotId>,
    /// Holds the new snapshot until it is released or expires.
    pub lease_id: LeaseId,
    /// The exact summary since `from` is sent only if it is encoded in at most this many bytes.
    pub summary_byte_limit: u32,
    pub prefetch: Prefetch,
    /// The sync is skipped, with its lease, unless a write of the exchange is refused.
    pub only_if_refused: bool,
    /// A random id of this copy of the replica. If the token permits writes, `RowidSlot` follows
    /// `Snapshot`. The same id gets the same slot.
    pub slot_owner: Option<u64>,
    /// The request was sent in a first flight, which anyone may repeat. The sync then fails with
    /// `Unavailable` if `lease_id` already holds another snapshot. Only the transport sets it.
    pub is_replayable: bool,
    /// The writes outside this exchange that another copy of the replica may have retried.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub retryable_writes: Vec<WriteRef>,
}

/// Asks for pages: `Revalidated`, then any `Rows`, `Pages`, `ScriptFailed` and `Truncated`.
///
/// The reply has each page that is in `pages` or touched by a script, unless it is held and
/// unchanged, or past the end of the volume. A held page that changed may come as a delta.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Prefetch {
    /// Disjoint sets.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub held: Vec<HeldPages>,
    pub pages: PageSet,
    /// Run first, in order, keeping their changes: the device's unconfirmed writes.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub prelude: Vec<Script>,
    /// Each runs after the prelude and is rolled back.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub scripts: Vec<Script>,
    /// The number of leading `scripts` that are pinned. For those, the reply also has the pages
    /// that an edit of their rows needs.
    pub pinned_script_count: u16,
    /// The reply is truncated after about this many bytes of pages.
    pub byte_limit: Option<u32>,
    /// The first script is a read, and `Rows` may precede its pages.
    pub accepts_rows: bool,
    /// The number of trailing `scripts` that the device is only likely to run. The server may skip
    /// them. Their pages come last, and their failures are not reported.
    pub predicted_script_count: u16,
    /// Unless empty, the encoding of a prefetch that replaces this one. A node decodes it only if it
    /// answers it. Only [`Request::defer_conditional_prefetch`] sets it.
    pub deferred: Bytes,
}

impl Prefetch {
    /// Decodes `deferred`, unless it is empty.
    pub fn decode_deferred(&self) -> Result<Option<Self>> {
        let decode = || decode_limited_value("a deferred prefetch", &self.deferred);
        (!self.deferred.is_empty()).then(decode).transpose()
    }
}

/// Pages whose content as of the snapshot `lsn` the device has.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HeldPages {
    pub lsn: Lsn,
    pub pages: PageSet,
}
