//! Outcome lookups, for writes that cannot be decided and must not keep the replica from moving.

use lazypage_core::{
    Digest, Lsn, Outcome, Result, TransactionId, error,
    wire::{Frame, Operation, WriteRef},
};

use super::{Call, CallState, Device};
use crate::{EntryState, OutboxEntry};

/// A sync waits for a write until the write has failed this many times in a row.
const MIN_FAILURE_COUNT: u32 = 3;

#[derive(Clone, Copy)]
enum Purpose {
    /// If the write has no outcome, the snapshot with this LSN and earlier ones do not include it.
    Exclusion(Lsn),
    /// If the write has no outcome, the device refuses it.
    Refusal,
}

pub(super) struct LookupCall {
    id: TransactionId,
    digest: Digest,
    purpose: Purpose,
    outcome: Option<Outcome>,
}

impl LookupCall {
    pub fn apply_frame(&mut self, frame: Frame) -> Result<()> {
        match frame {
            Frame::Outcome { outcome, .. } => self.outcome = Some(outcome),
            Frame::Undecided { error, .. } => return Err(error),
            _ => {}
        }
        Ok(())
    }
}

impl Device {
    fn has_lookup(&self) -> bool {
        self.calls.values().any(|call| matches!(call, CallState::Lookup(_)))
    }

    fn register_lookup(&mut self, entry: &OutboxEntry, purpose: Purpose) -> Call {
        let call = LookupCall { id: entry.get_id(), digest: entry.digest, purpose, outcome: None };
        // A lookup below the record floor must not fail: nothing is applied after it either way.
        let reference = WriteRef { created_lsn: None, ..entry.reference };
        self.register_call(
            CallState::Lookup(call),
            Operation::FindOutcome(reference, Some(entry.digest)),
            false,
        )
    }

    /// Looks up a write that is unsent or keeps failing, and that a complete sync waits for.
    pub(super) fn build_lookup(&mut self) -> Option<Call> {
        if self.has_lookup() {
            return None;
        }
        let is_failing = self.backoff.get_failure_count() >= MIN_FAILURE_COUNT;
        let (entry, snapshot) = self.syncs.iterate_received().find_map(|sync| {
            let entry = self
                .state
                .iterate_awaited_entries(&sync.attempt)
                .find(|entry| is_failing || !entry.is_sent)?;
            Some((entry.clone(), sync.attempt.get_snapshot()?))
        })?;
        Some(self.register_lookup(&entry, Purpose::Exclusion(snapshot.id.lsn)))
    }

    /// Looks up the first undecided write, for a `read` token, which permits no cancellation.
    pub(super) fn look_up_unpermitted_write(&mut self) -> Option<Call> {
        // A refused write can be retried only with its expectations.
        let unrecorded = self.state.ledger.entries.get_index().unrecorded.last();
        self.needs_recording_task = unrecorded.is_some_and(|it| *it > self.unrecordable_sequence);
        if self.needs_recording_task || self.has_lookup() || !self.in_flight.is_empty() {
            return None;
        }
        let entry = self.state.iterate_undecided_entries().next()?.clone();
        Some(self.register_lookup(&entry, Purpose::Refusal))
    }

    pub(super) fn finish_lookup(&mut self, call: LookupCall) {
        let LookupCall { id, digest, purpose, outcome } = call;
        let Some(entry) =
            self.state.find_entry(id).filter(|it| it.is_undecided() && it.digest == digest)
        else {
            return;
        };
        let is_possibly_applied = entry.is_sent;
        match (outcome, purpose) {
            (Some(outcome), _) if !self.in_flight.contains(&id) => {
                self.apply_outcome(id, outcome);
            }
            (None, Purpose::Exclusion(lsn)) => {
                for sync in self.syncs.iterate_received_mut() {
                    sync.attempt.exclude_write(id, lsn);
                }
            }
            // The write is decided, so the exchange that carries it gets the outcome.
            (Some(_), Purpose::Exclusion(_)) => self.reset_backoff(),
            (_, Purpose::Refusal) if self.in_flight.contains(&id) => {}
            (_, Purpose::Refusal) => {
                let cause =
                    error!(PermissionDenied, "the token has read access; submit is required");
                let error = cause.with_transaction_id(id);
                let state = match is_possibly_applied {
                    true => EntryState::Unknown(error),
                    false => EntryState::Refused { error, is_recorded: false },
                };
                self.state.fail_entry(id, state);
                self.record_progress(1);
            }
        }
    }
}
