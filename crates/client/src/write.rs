//! The options and the result of a write, whether it is SQL or raw pages.

use lazypage_core::{
    Lsn, SnapshotId, TransactionId,
    script::{ReadToken, Rows},
};
use lazypage_replica::WriteMode;

use crate::Statistics;

/// Settings of one write. The defaults never overwrite data that the device has not seen.
#[derive(Clone, Debug, Default)]
pub struct WriteOptions {
    /// By default `Strict`, or `Checked` for a write that is queued.
    pub mode: Option<WriteMode>,
    /// The reads that the write is based on. It gets `Conflict` if their results have changed.
    pub based_on: Option<ReadToken>,
    /// Makes the write idempotent: a repetition returns the first outcome. After `SnapshotExpired`,
    /// a repetition by `execute` or `commit` runs again, under a derived id. By default random.
    pub transaction_id: Option<TransactionId>,
    /// Runs the write on newer snapshots until it commits; `based_on` is still checked. A `Strict`
    /// write queues for a reservation, and a `Checked` one runs on the server's latest snapshot.
    /// Only `execute` and `execute_script` retry.
    pub retry: bool,
    /// Delays all other writers from before the write starts until it commits, for a long
    /// migration. Only `execute` and `execute_script` reserve.
    pub reserve: bool,
    /// Makes the write depend on all earlier ones in the outbox, not only on those whose rows it
    /// uses: it is blocked if any of them is refused.
    pub requires_earlier_writes: bool,
    /// Lets later writes commit while this one's large parameters are uploaded, unless they depend
    /// on it. Use it for photos.
    pub is_background: bool,
    /// For an ORM's driver, which may run a refused write again unasked. Neither the refusal nor
    /// `retry` then counts as a sync, so later writes are still checked against the last read.
    pub hides_retry: bool,
}

impl WriteOptions {
    /// Returns the default options for an edit of what a read returned.
    pub fn based_on(read_token: ReadToken) -> Self {
        Self { based_on: Some(read_token), ..Self::default() }
    }

    /// Sets [`Self::mode`].
    pub fn with_mode(self, mode: WriteMode) -> Self {
        Self { mode: Some(mode), ..self }
    }
}

/// How far a transaction has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteStatus {
    /// No statement could write, so nothing was sent.
    Read,
    /// The write is durable on the device, which is offline.
    Queued,
    /// The write is durable on the servers, and made this snapshot.
    Committed(SnapshotId),
    /// The write succeeded on the servers and changed nothing.
    Unchanged,
}

/// The result of a transaction that did not fail.
#[derive(Clone, Debug)]
pub struct WriteResult {
    /// How far it has come.
    pub status: WriteStatus,
    /// The snapshot that it made, or else the one that it ran on.
    pub lsn: Lsn,
    /// The rows of the last statement. A write that has not run yet has none.
    pub rows: Rows,
    /// Whether this is a retry that another copy of the replica had applied by force. It may have
    /// stored other values than on this device, and `rows` are those of the force.
    pub is_forced: bool,
    /// Set unless the status is `Read`.
    pub transaction_id: Option<TransactionId>,
    /// Set if the status is `Read`.
    pub read_token: Option<ReadToken>,
    /// 1, unless [`WriteOptions::retry`] or `run_transaction` ran it again.
    pub attempt_count: u32,
    /// The network use.
    pub statistics: Statistics,
}

impl WriteResult {
    pub(crate) fn create_read(
        lsn: Lsn,
        rows: Rows,
        read_token: Option<ReadToken>,
        statistics: Statistics,
    ) -> Self {
        let (status, transaction_id) = (WriteStatus::Read, None);
        Self {
            status,
            lsn,
            rows,
            transaction_id,
            read_token,
            is_forced: false,
            attempt_count: 1,
            statistics,
        }
    }

    pub(crate) fn create_queued(
        id: TransactionId,
        lsn: Option<Lsn>,
        statistics: Statistics,
    ) -> Self {
        Self {
            status: WriteStatus::Queued,
            lsn: lsn.unwrap_or(0),
            rows: Rows::default(),
            transaction_id: Some(id),
            read_token: None,
            is_forced: false,
            attempt_count: 1,
            statistics,
        }
    }
}
