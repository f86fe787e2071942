//! Where the outcome of an earlier attempt of a write can be, beyond what its reference says.
//!
//! Invariant: a missing outcome record means "not applied" only if the servers have every record since
//! the write was first queued. So each request for a write carries that date: a retry, a cancellation
//! and a lookup too.

use std::collections::HashSet;

use lazypage_core::{
    Lsn, TransactionId,
    wire::{MAX_RETRYABLE_WRITE_COUNT, WriteAge, WriteRef},
};
use serde::{Deserialize, Serialize};

use crate::{OutboxEntry, Platform, ReplicaState, ledger::Change};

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
    pub instance_id: Option<u64>,
    /// The replica's snapshot may include a retry by another copy, so reads cannot show one by this copy.
    pub is_retried_elsewhere: bool,
    /// The volume was restored from a backup of the one that `previous_created_lsn` belongs to.
    pub has_restored_records: bool,
    /// Its first attempt was `strict` although the application had named no mode.
    pub is_strict_by_default: bool,
}

impl OutboxEntry {
    /// Notes that the servers may have lost the refusals of its attempts.
    pub(crate) fn mark_refusals_unconfirmed(&mut self) {
        self.origin.unconfirmed_id = self.origin.first_id.or(Some(self.get_id()));
    }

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
    /// Returns the writes whose retries a sync must look up. The servers add those of `sent_ids`
    /// that they refuse. Writes beyond the limit count as retried.
    pub(crate) fn list_retryable_writes(
        &mut self,
        sent_ids: &[TransactionId],
        in_flight: &HashSet<TransactionId>,
    ) -> Vec<WriteRef> {
        let entries = &self.ledger.entries;
        let failed = entries.select_entries(entries.get_index().failed.iter());
        // A copy may already know the refusal of an entry that was stored at the opening, or that is in
        // flight. The refusal of a claimed entry removes it, so this replica never retries that one.
        let is_new = |entry: &&OutboxEntry| entry.sequence >= self.first_new_sequence;
        let unclaimed = in_flight.iter().filter(|id| !self.is_claimed(**id));
        let unclaimed = unclaimed.filter_map(|id| self.find_entry(*id)).filter(is_new);
        let mut unclaimed = Vec::from_iter(unclaimed.filter(|entry| entry.is_undecided()));
        unclaimed.sort_unstable_by_key(|entry| entry.sequence);
        let stored = self.iterate_undecided_entries().take_while(|entry| !is_new(entry));
        let undecided = stored.chain(unclaimed).filter(|entry| !sent_ids.contains(&entry.get_id()));
        let mut references = failed.chain(undecided).map(|entry| entry.reference);
        let listed = references.by_ref().take(MAX_RETRYABLE_WRITE_COUNT).collect();
        let unlisted_ids = references.map(|reference| reference.id).collect();
        self.mark_retried_elsewhere(unlisted_ids);
        listed
    }

    /// Sets [`WriteOrigin::is_retried_elsewhere`] of the entries `ids`.
    pub(crate) fn mark_retried_elsewhere(&mut self, ids: Vec<TransactionId>) {
        for id in ids {
            let entry = self.find_entry(id).filter(|entry| entry.get_applied_lsn().is_none());
            if let Some(entry) = entry.filter(|entry| !entry.origin.is_retried_elsewhere) {
                let mut entry = entry.clone();
                entry.origin.is_retried_elsewhere = true;
                self.ledger.append_change(Change::EntryStored(Box::new(entry)));
            }
        }
    }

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
