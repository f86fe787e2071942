//! The inputs and outputs of a [`Sequencer`](crate::Sequencer).

use std::time::Duration;

use lazypage_core::{
    ContentDigest, Digest, Error, Outcome, OutcomeRecord, SnapshotId, TransactionId,
    script::{CatalogChange, ConflictKind, KeyList, RowidSet, Rows},
    wire::SnapshotInfo,
};

/// The time since an origin that the driver chooses. It never decreases.
pub type Time = Duration;

/// A request that waits for a [`Notification`].
pub trait Waiter {
    /// Returns false once the request has ended.
    fn is_waiting(&self) -> bool;
}

/// What the outcome of a write means for the later writes of its device.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disposition {
    /// It committed, or changed nothing.
    Success,
    /// It was refused, which blocks the writes that require it.
    Refusal,
    /// Another row has one of its rowids, or it was blocked for that reason. Every later write may
    /// name that rowid, so all are blocked.
    RowidTaken,
}

impl From<&Outcome> for Disposition {
    fn from(outcome: &Outcome) -> Self {
        let Outcome::Refused(error) = outcome else { return Self::Success };
        let is_taken =
            error.conflict.as_ref().is_some_and(|it| it.kind == ConflictKind::RowidTaken);
        if is_taken { Self::RowidTaken } else { Self::Refusal }
    }
}

/// The answer to a [`Waiter`]. One that is dropped without an answer has been displaced.
#[derive(Clone, Debug, PartialEq)]
pub enum Notification {
    /// The reservation is held for this long.
    Granted(Duration),
    /// The awaited write is decided, but possibly not applied.
    Decided(Disposition),
    /// The awaited number of writes is applied.
    Applied,
    /// The sequencer has failed, so the awaited writes are undecided.
    Failed(Error),
}

/// The state of a volume after some number of writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Head {
    /// The latest snapshot.
    pub snapshot: SnapshotInfo,
    /// The number of writes, refusals included.
    pub outcome_count: u64,
}

/// A write that has no outcome record in the applied state.
#[derive(Clone, Debug)]
pub struct Submission {
    /// The id of the write.
    pub transaction_id: TransactionId,
    /// The digest of the write.
    pub digest: Digest,
    /// The device named in the token. Devices get equal shares of the volume's time.
    pub device: String,
    /// The number of applied writes among which `transaction_id` was not found.
    pub searched_count: u64,
    /// Whether that lookup also covered the records from before the write's stated creation.
    pub has_searched_all_layers: bool,
    /// The version that must not be below the volume's minimum when the write takes effect.
    pub user_version: Option<i32>,
    /// Whether it is a script that was queued before its replica's first sync.
    pub is_undated: bool,
    /// The reservation ticket that the write carries.
    pub ticket: Option<TicketUse>,
}

/// The ticket that a write carries.
#[derive(Clone, Copy, Debug)]
pub struct TicketUse {
    /// The ticket.
    pub ticket: u64,
    /// Whether the write is the last of its exchange.
    pub ends_reservation: bool,
}

/// A request for the reservation.
#[derive(Clone, Debug)]
pub struct ReservationRequest {
    /// A random number that keeps the request's position across reconnects.
    pub ticket: u64,
    /// The device named in the token.
    pub device: String,
    /// How long the reservation lasts at most.
    pub duration: Duration,
    /// Whether asking again extends a reservation that is already held.
    pub is_renewable: bool,
}

/// What the driver does next. `J` is its own description of a write.
#[derive(Debug, PartialEq)]
pub enum Step<J> {
    /// Decide this write on the head, then call `finish_turn`.
    Run(J),
    /// Look this write up again once `outcome_count` writes are applied: one of them may have its id.
    LookUpAgain {
        /// The write.
        job: J,
        /// The number of decided writes.
        outcome_count: u64,
    },
    /// This write stays undecided, because the sequencer has failed.
    Fail(J, Error),
    /// Nothing, until another call changes the state or this time is reached.
    Idle(Option<Time>),
}

/// What a write does on the head.
#[derive(Debug)]
pub enum Effect {
    /// It makes the next snapshot.
    Commit {
        /// The page count of that snapshot.
        page_count: u32,
        /// The digest of the changed pages.
        content: ContentDigest,
        /// The changed keys, within their size limit.
        keys: KeyList,
        /// The result of a script.
        rows: Rows,
    },
    /// It succeeds with this result, and changes no page.
    Unchanged(Rows),
    /// It is refused for good.
    Refusal(Error),
}

/// A log entry. The shard must apply it only if `base` and `base_outcome_count` are its head.
#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    /// The snapshot that the write was decided on.
    pub base: SnapshotId,
    /// The outcome count that the write was decided on.
    pub base_outcome_count: u64,
    /// [`Submission::user_version`], unless the write is refused.
    pub user_version: Option<i32>,
    /// [`Submission::is_undated`].
    pub is_undated: bool,
    /// Its outcome must not be revealed before the entry is applied.
    pub record: OutcomeRecord,
    /// For `handle_proposed`.
    pub transition: Transition,
}

/// The change that an [`Entry`] makes to the sequencer.
#[derive(Clone, Debug, PartialEq)]
pub struct Transition {
    pub(crate) head: Head,
    pub(crate) transaction_id: TransactionId,
    pub(crate) disposition: Disposition,
    /// Present for a commit.
    pub(crate) keys: Option<KeyList>,
    /// See [`Rows::list_sequential_numbers`].
    pub(crate) numbers: RowidSet,
    /// The shard must apply these with the entry.
    pub catalog_changes: Vec<CatalogChange>,
}
