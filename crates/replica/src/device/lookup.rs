//! Outcome lookups, for writes that cannot be decided and must not keep the replica from moving, and for
//! the earlier attempts of a retry after a reset.

use lazypage_core::{
    Digest, Error, ErrorKind, Lsn, Outcome, Result, TransactionId, error,
    wire::{Exchange, Frame, Operation, Write, WriteBody, WriteRef},
};

use super::{Call, CallState, Device};
use crate::{EntryState, OutboxEntry, Platform, derive_retry_id, ledger::Change, upload::Batch};

/// A sync waits for a write until the write has failed this many times in a row.
const MIN_FAILURE_COUNT: u32 = 3;

#[derive(Clone, Copy)]
enum Purpose {
    /// If the write has no outcome, the snapshot with this LSN and earlier ones do not include it.
    Exclusion(Lsn),
    /// If the write has no outcome, the device refuses it.
    Refusal,
    /// The attempt with this id is cancelled. Unless it is refused, its outcome is that of the write.
    EarlierAttempt(TransactionId),
}

pub(super) struct LookupCall {
    id: TransactionId,
    digest: Digest,
    purpose: Purpose,
    outcome: Option<Outcome>,
}

impl LookupCall {
    /// Takes `error`, an `OutcomeUnknown`, as the answer.
    pub fn with_unknown_outcome(self, error: Error) -> Self {
        Self { outcome: Some(Outcome::Refused(error)), ..self }
    }

    pub fn apply_frame(&mut self, frame: Frame) -> Result<()> {
        match frame {
            Frame::Outcome { outcome, .. } => self.outcome = Some(outcome),
            Frame::Undecided { error, .. } if error.kind == ErrorKind::OutcomeUnknown => {
                self.outcome = Some(Outcome::Refused(error));
            }
            Frame::Undecided { error, .. } => return Err(error),
            _ => {}
        }
        Ok(())
    }
}

/// Returns whether a write with the id that got the refusal `error` may have been applied.
fn may_be_applied(error: &Error) -> bool {
    error.kind == ErrorKind::OutcomeUnknown
        || (error.kind == ErrorKind::TransactionIdReused && error.transaction_id.is_some())
}

impl Device {
    fn has_lookup(&self) -> bool {
        self.calls.values().any(|call| matches!(call, CallState::Lookup(_)))
    }

    fn register_lookup(
        &mut self,
        entry: &OutboxEntry,
        purpose: Purpose,
        operation: Operation,
    ) -> Call {
        let call = LookupCall { id: entry.get_id(), digest: entry.digest, purpose, outcome: None };
        self.register_call(CallState::Lookup(call), operation, false)
    }

    /// Returns the first retry in `batch` that follows a refusal from before a reset, and the refused id.
    pub(super) fn find_unconfirmed_refusal(
        &self,
        batch: &Batch,
    ) -> Option<(OutboxEntry, TransactionId)> {
        batch.ids.iter().find_map(|&id| {
            let entry = self.state.find_entry(id)?;
            let earlier_id = entry.origin.unconfirmed_id.filter(|it| *it != id)?;
            Some((entry.clone(), earlier_id))
        })
    }

    /// Makes the servers record the refusal of `earlier_id` again, unless a lookup is running.
    pub(super) fn cancel_earlier_attempt(
        &mut self,
        platform: &dyn Platform,
        entry: &OutboxEntry,
        earlier_id: TransactionId,
    ) -> Option<Call> {
        if self.has_lookup() {
            return None;
        }
        let write = Write {
            reference: WriteRef { id: earlier_id, ..entry.get_sent_reference() },
            digest: entry.digest,
            after: None,
            requires: Vec::new(),
            body: WriteBody::Cancel(ErrorKind::Blocked),
        };
        let age = self.state.find_retry_age(entry.get_id(), platform);
        let retry_ages = Vec::from_iter(age.map(|age| (earlier_id, age)));
        let exchange = Exchange { writes: vec![write], retry_ages, ..Exchange::default() };
        let operation = Operation::Exchange(exchange);
        Some(self.register_lookup(entry, Purpose::EarlierAttempt(earlier_id), operation))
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
        // A lookup below the record floor must not fail: nothing is applied after it either way.
        let reference = WriteRef { created_lsn: None, ..entry.reference };
        let operation = Operation::FindOutcome(reference, Some(entry.digest), None);
        Some(self.register_lookup(&entry, Purpose::Exclusion(snapshot.id.lsn), operation))
    }

    /// Looks up the first undecided write, for a `read` token, which permits no cancellation.
    pub(super) fn look_up_unpermitted_write(&mut self, platform: &dyn Platform) -> Option<Call> {
        // A refused write can be retried only with its expectations.
        let unrecorded = self.state.ledger.entries.get_index().unrecorded.last();
        self.needs_recording_task = unrecorded.is_some_and(|it| *it > self.unrecordable_sequence);
        if self.needs_recording_task || self.has_lookup() || !self.in_flight.is_empty() {
            return None;
        }
        let entry = self.state.iterate_undecided_entries().next()?.clone();
        let age = self.state.find_write_age(&entry, platform.get_unix_time_ms());
        let operation = Operation::FindOutcome(entry.get_sent_reference(), Some(entry.digest), age);
        Some(self.register_lookup(&entry, Purpose::Refusal, operation))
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
            (Some(Outcome::Refused(error)), Purpose::EarlierAttempt(earlier_id))
                if !may_be_applied(&error) =>
            {
                let mut entry = entry.clone();
                entry.origin.unconfirmed_id =
                    Some(derive_retry_id(earlier_id)).filter(|it| *it != id);
                self.state.ledger.append_change(Change::EntryStored(Box::new(entry)));
                self.record_progress(1);
            }
            (Some(outcome), _) if !self.in_flight.contains(&id) => {
                self.apply_outcome(id, outcome);
            }
            (_, Purpose::EarlierAttempt(earlier_id)) => {
                self.record_failure(error!(
                    Unavailable,
                    "the cancellation of {earlier_id} has no outcome"
                ));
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
