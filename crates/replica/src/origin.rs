//! Where the outcome of an earlier attempt of a write can be, beyond what its reference says.
//!
//! Invariant: a missing outcome record means "not applied" only if the servers have every record since
//! the write was first queued. So each request for a write carries that date: a retry, a cancellation
//! and a lookup too.

use lazypage_core::{Lsn, TransactionId, wire::WriteAge};
use serde::{Deserialize, Serialize};

use crate::{OutboxEntry, Platform, ReplicaState};

/// The part of an entry's history that outlasts a retry, a discard and a reset.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WriteOrigin {
    /// The `time_ms` of its script, if it was queued or retried without a creation LSN.
    pub queued_at_ms: Option<u64>,
    /// Its creation LSN before the last reset. A rebuild and a force keep a volume's LSNs.
    pub previous_created_lsn: Option<Lsn>,
    /// The id of its first attempt, if its own id is derived from that.
    pub first_id: Option<TransactionId>,
    /// The first id whose refusal the servers may have lost. The ids from this one up to the
    /// entry's own are cancelled before the entry is sent, since another copy may retry under them.
    pub unconfirmed_id: Option<TransactionId>,
    /// The instance id of the copy of the replica that queued it without a creation LSN.
    #[serde(with = "lazypage_core::version2::added_in_version4")]
    pub instance_id: Option<u64>,
}

impl OutboxEntry {
    /// Returns the origin of the retry `retry_id` of this failed entry.
    pub(crate) fn derive_retry_origin(&self, retry_id: TransactionId) -> WriteOrigin {
        if self.is_outcome_expired() && retry_id != self.get_id() {
            // It is forced, whatever the outcome of its earlier attempts.
            return WriteOrigin::default();
        }
        WriteOrigin {
            first_id: self.origin.first_id.or(Some(self.get_id())).filter(|id| *id != retry_id),
            unconfirmed_id: self.origin.unconfirmed_id.filter(|id| *id != retry_id),
            ..self.origin
        }
    }
}

impl ReplicaState {
    /// Returns when `entry` was queued, if it has a script and no creation LSN.
    pub(crate) fn find_queue_time_ms(&self, entry: &OutboxEntry) -> Option<u64> {
        if entry.reference.created_lsn.is_some() {
            return None;
        }
        // An entry of an earlier release has the time only in its script.
        entry.origin.queued_at_ms.or_else(|| Some(self.load_script_skeleton(entry).ok()??.time_ms))
    }

    /// Returns the age by which the servers date `entry`, if it or its first attempt has no creation LSN.
    pub fn find_write_age(&self, entry: &OutboxEntry, device_time_ms: u64) -> Option<WriteAge> {
        let queued_at_ms = entry.origin.queued_at_ms.or_else(|| self.find_queue_time_ms(entry))?;
        let may_be_repeated = entry.is_sent || entry.origin.instance_id != Some(self.instance_id);
        Some(WriteAge { queued_at_ms, device_time_ms, may_be_repeated })
    }

    /// Like [`Self::find_write_age`], if the entry `id` is a retry, whose creation LSN is an estimate,
    /// or has no such LSN and may be repeated. Call it before the entry is marked as sent.
    pub(crate) fn find_retry_age(
        &self,
        id: TransactionId,
        platform: &dyn Platform,
    ) -> Option<WriteAge> {
        let entry = self.find_entry(id)?;
        let is_dated = entry.reference.created_lsn.is_some();
        if is_dated && entry.origin.queued_at_ms.is_none() {
            return None;
        }
        self.find_write_age(entry, platform.get_unix_time_ms())
            .filter(|age| is_dated || age.may_be_repeated)
    }
}
