//! The events of a history. Pages are reduced to fingerprints, so a history stays small.

use lazypage_core::{
    Digest, ErrorKind, LeaseId, Lsn, PageIndex, PageSet, SnapshotHash, SnapshotId, TransactionId,
    wire::{HeldPages, SnapshotInfo},
};
use serde::{Deserialize, Serialize};

/// Nanoseconds on the machine's monotonic clock.
pub type Timestamp = u64;

/// Identifies a call within its volume's history.
pub type CallId = u128;

/// The transaction id, the base LSN and the index of a staged chunk.
pub type ChunkKey = (TransactionId, Lsn, u32);

/// One event. A request is stamped before it is sent, and a reply after it is received.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    /// The name of the volume; empty for an event that concerns all volumes.
    pub volume: String,
    /// When it was recorded.
    pub time: Timestamp,
    /// What happened.
    pub body: EventBody,
}

/// What happened.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum EventBody {
    /// A call started.
    Request(CallId, Box<Request>),
    /// A call yielded a frame, failed or ended.
    Reply(CallId, Reply),
    /// The named replica interacted with its application.
    Replica(String, ReplicaEvent),
    /// A replica served a page of a snapshot to a transaction.
    PageRead(SnapshotInfo, PageIndex, Fingerprint),
    /// No lease expires sooner than this many nanoseconds after it is requested.
    MinLeaseDuration(u64),
}

/// Identifies the bytes of a page.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fingerprint {
    /// All zeros.
    Zero,
    /// The XXH3-64 of the bytes, and their XXH3-128 seeded with the page index.
    Full(u64, u128),
    /// The XXH3-64 that a delta states for its result, and the LSN of its base.
    Delta(u64, Lsn),
    /// The bytes could not be decompressed.
    Undecodable,
}

/// The parts of a request that the promises concern.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Request {
    /// Which snapshot the reply must describe.
    pub target: Target,
    /// In the order of the exchange.
    pub writes: Vec<Write>,
    /// The lease that a sync takes.
    pub lease_id: Option<LeaseId>,
    /// The leases that are released or revoked.
    pub released_leases: Vec<LeaseId>,
    /// The pages to revalidate.
    pub held: Vec<HeldPages>,
    /// A staged chunk.
    pub chunk: Option<Chunk>,
    /// The write whose outcome is looked up.
    pub lookup_id: Option<TransactionId>,
    /// Whether the volume is deleted. Later events are not checked.
    pub is_deletion: bool,
}

/// The snapshot that a request reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    /// No particular one.
    #[default]
    Unspecified,
    /// The head, linearizably.
    Head,
    /// The one with this LSN.
    Snapshot(Lsn),
}

/// One attempt of a write.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Write {
    /// The same for all attempts.
    pub id: TransactionId,
    /// The same for all attempts.
    pub digest: Digest,
    /// The write before it in the exchange, or else the one that it names.
    pub predecessor: Option<TransactionId>,
    /// The writes that must have succeeded.
    pub requires: Vec<TransactionId>,
    /// Absent if the server builds the pages.
    pub commit: Option<PageCommit>,
    /// Whether it only asks for a refusal, and so cannot make a snapshot.
    pub is_cancellation: bool,
}

/// The body of a `strict` write.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PageCommit {
    /// The snapshot that the pages were built on.
    pub base_lsn: Lsn,
    /// The hash of that snapshot, if stated.
    pub base_hash: Option<SnapshotHash>,
    /// The new page count, if stated.
    pub page_count: Option<u32>,
    /// The inline pages.
    pub pages: Vec<(PageIndex, Fingerprint)>,
    /// The number of staged chunks.
    pub chunk_count: u32,
}

/// Staged pages of a `strict` write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chunk {
    /// Identifies the chunk.
    pub key: ChunkKey,
    /// The pages.
    pub pages: Vec<(PageIndex, Fingerprint)>,
}

/// The parts of a frame that the promises concern.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// The final result of a write.
    Outcome(TransactionId, Outcome),
    /// The snapshot that the following replies describe.
    Snapshot(SnapshotInfo),
    /// The head, for a subscription.
    Head(SnapshotId),
    /// The summary of (first LSN, second LSN].
    Changes(Lsn, Lsn, PageSet),
    /// The held pages that changed.
    Revalidated(PageSet),
    /// The index, version and bytes of each page.
    Pages(Vec<(PageIndex, Lsn, Fingerprint)>),
    /// The transaction that made each snapshot.
    Log(Vec<(Lsn, TransactionId)>),
    /// The call failed, or a write is undecided.
    Failure(ErrorKind, String),
    /// A lookup found no outcome.
    NoOutcome,
}

/// The result of a write. Rows are reduced to a checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It made this snapshot.
    Committed(SnapshotId, u64),
    /// It succeeded on this snapshot, and changed nothing.
    Unchanged(Lsn, u64),
    /// It was not applied.
    Refused(ErrorKind),
}

/// What a replica told its application.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ReplicaEvent {
    /// A sync that started at this time returned this snapshot.
    Synced(Timestamp, SnapshotInfo),
    /// A call that started at this time showed the replica at this LSN, or without a snapshot.
    Positioned(Timestamp, Option<Lsn>),
    /// The write is durable in the outbox.
    Queued(TransactionId),
    /// The write succeeded, at this LSN if the application learned it.
    Applied(TransactionId, Option<Lsn>),
    /// The write was not applied.
    Refused(TransactionId),
    /// The writes that remain in the outbox at the end.
    Outbox(Vec<TransactionId>),
    /// The replica was replaced by an older copy.
    Restored,
    /// The application queued a refused write again under the same id.
    Retried(TransactionId),
}
