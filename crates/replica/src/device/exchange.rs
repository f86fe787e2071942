//! Exchanges: each carries writes, a reservation request and a sync, or some of them.

use std::time::Duration;

use lazypage_core::{
    Error, ErrorKind, LeaseId, Lsn, Outcome, Result, TransactionId, error,
    wire::{Exchange, Frame, Operation, QueryRows, WriteBody},
};

use super::{
    Call, CallState, Device, SyncId, Ticket, is_rejection,
    syncs::{RunningSync, SyncKind},
    trailing::TrailingCall,
};
use crate::{OutboxEntry, Platform, WriteMode, upload::Batch};

/// Writes go without a sync until this many wait in the outbox for one.
const MAX_UNSYNCED_WRITE_COUNT: usize = 16;
/// The same, for a replica whose syncs run large pinned queries.
const MAX_UNSYNCED_WRITE_COUNT_WITH_LARGE_PINS: usize = 1024;
/// A burst of writes needs no sync for each of them.
const MAX_IMPLICIT_SYNC_COUNT: usize = 2;

/// Predicts whether a read will need the pages of a write that did not run on the device.
pub(super) struct ReadPattern {
    has_read_since_sync: bool,
    /// A write has been sent, and neither a read nor a requested sync has followed it.
    is_write_unread: bool,
    /// Whether a read came first the last time.
    expects_read_after_write: bool,
    /// See [`Device::request_sync_with_all_writes`].
    syncs_with_all_writes: bool,
}

impl Default for ReadPattern {
    fn default() -> Self {
        Self {
            has_read_since_sync: true,
            is_write_unread: false,
            expects_read_after_write: true,
            syncs_with_all_writes: false,
        }
    }
}

/// What became of the reservation that a refused write asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TicketStatus {
    /// An exchange waits for the grant, or for the sync that follows it.
    Pending,
    /// The replica has synced under the reservation.
    Granted,
    /// A new sync must ask for it.
    Absent,
}

pub(super) struct ExchangeCall {
    /// The writes without an outcome that its recordings run on.
    queued_ids: Vec<TransactionId>,
    undecided_ids: Vec<TransactionId>,
    write_count: usize,
    /// The snapshot on which the server records writes.
    record_lsn: Option<Lsn>,
    /// The sequence of its first write if it has a prelude, and otherwise 0.
    pub prelude_end_sequence: u64,
    released_leases: Vec<LeaseId>,
    sync: Option<RunningSync>,
    has_outcome: bool,
    has_refusal: bool,
    /// A write of this exchange was undecided, so the server leaves the later ones undecided too.
    has_undecided_frame: bool,
    /// The reservation is requested only if a write is refused.
    reserves_on_refusal: bool,
    may_wait_for_grant: bool,
}

impl ExchangeCall {
    pub fn has_undecided_write(&self) -> bool {
        !self.undecided_ids.is_empty()
    }

    /// Returns whether some of its outcomes have arrived, and others are about to.
    pub fn is_delivering_outcomes(&self) -> bool {
        self.has_outcome && self.has_undecided_write()
    }

    pub fn carries_sync(&self, id: SyncId) -> bool {
        self.sync.as_ref().is_some_and(|sync| sync.kind == SyncKind::Requested(id))
    }
}

impl Device {
    /// Notes that the application reads, and so would need the pages of the last write.
    pub fn record_read(&mut self) {
        let pattern = &mut self.read_pattern;
        pattern.has_read_since_sync = true;
        pattern.expects_read_after_write |= std::mem::take(&mut pattern.is_write_unread);
    }

    /// Makes every later write carry a sync, whose snapshot a transaction on raw pages needs.
    pub fn request_sync_with_all_writes(&mut self) {
        self.read_pattern.syncs_with_all_writes = true;
    }

    /// Makes the next write that does not run on the device carry a sync.
    pub fn request_sync_with_write(&mut self) {
        self.read_pattern.has_read_since_sync = true;
        self.read_pattern.expects_read_after_write = true;
    }

    /// Sends `ticket` with the undecided write `id`.
    pub fn set_ticket(&mut self, id: TransactionId, ticket: Ticket) {
        self.tickets.insert(id, ticket);
    }

    /// Returns the status of the reservation of the ticket `number`.
    pub fn get_ticket_status(&self, number: u64) -> TicketStatus {
        let running = self.iterate_exchanges().filter_map(|call| call.sync.as_ref());
        let mut syncs = running.chain(self.syncs.iterate_received());
        match syncs.any(|sync| sync.ticket_number == Some(number)) {
            _ if self.granted_ticket == Some(number) => TicketStatus::Granted,
            true => TicketStatus::Pending,
            false => TicketStatus::Absent,
        }
    }

    /// Returns the duration of the last reservation that was granted.
    pub fn get_granted_duration(&self) -> Duration {
        self.granted_duration
    }

    /// Returns whether the pages that follow an outcome are on their way.
    pub fn is_sync_arriving(&self) -> bool {
        self.iterate_exchanges().any(|call| {
            call.sync.is_some()
                && call.has_outcome
                && call.undecided_ids.is_empty()
                && !call.may_wait_for_grant
        })
    }

    /// Returns the sync that the reply to `batch` has although no call has requested one.
    fn choose_implicit_sync(&mut self, batch: &Batch) -> Option<SyncKind> {
        let running = self.iterate_exchanges().filter_map(|call| call.sync.as_ref());
        let kinds = Vec::from_iter(running.chain(self.syncs.iterate_received()).map(|it| it.kind));
        // A sync would download those pages again.
        let lsn = self.state.get_lsn().unwrap_or(0);
        let has_arriving_pages = !self.list_arriving_pages(lsn).is_empty();
        // Until the replica moves, each further write would upload this prelude, and the server
        // would run it. A move does not shorten the preludes of the writes that are already held back.
        let is_held = batch.held_sequence.is_some();
        let has_growing_prelude = !batch.record_prelude.is_empty()
            && !is_held
            && !has_arriving_pages
            && !self.state.lacks_only_few_parents(batch)
            && kinds.iter().all(|kind| *kind == SyncKind::IfRefused);
        if kinds.len() >= MAX_IMPLICIT_SYNC_COUNT && !has_growing_prelude {
            return None;
        }
        let live_count = match is_held {
            true => self.state.ledger.entries.get_index().committed.len() + batch.ids.len(),
            false => self.state.get_live_entry_count(),
        };
        if self.state.has_large_pins() {
            let is_due = live_count > MAX_UNSYNCED_WRITE_COUNT_WITH_LARGE_PINS;
            return is_due.then_some(SyncKind::Implicit);
        }
        let pattern = &self.read_pattern;
        let is_read_expected =
            pattern.has_read_since_sync && pattern.expects_read_after_write && !has_arriving_pages;
        let mut entries = batch.ids.iter().filter_map(|&id| self.state.find_entry(id));
        // The next strict write is built on the new snapshot. A read needs it only for a write that
        // the device cannot replay exactly.
        let needs_snapshot = |entry: &OutboxEntry| {
            entry.mode == WriteMode::Strict
                || pattern.syncs_with_all_writes
                || (is_read_expected && !entry.is_replay_expected_to_match())
        };
        if has_growing_prelude
            || live_count > MAX_UNSYNCED_WRITE_COUNT
            || entries.clone().any(needs_snapshot)
        {
            return Some(SyncKind::Implicit);
        }
        // A cancellation is always refused, and its sync would download the requested one's pages again.
        let has_requested_sync = kinds.iter().any(|kind| matches!(kind, SyncKind::Requested(_)));
        entries
            .any(|entry| {
                entry.mode == WriteMode::Checked && (entry.is_queued() || !has_requested_sync)
            })
            .then_some(SyncKind::IfRefused)
    }

    /// Returns a requested sync that needs no write after `batch`. It does not wait for the writes
    /// that were submitted after it, since there may always be some.
    pub(super) fn find_carried_request(&self, batch: &Batch) -> Option<SyncId> {
        let end_sequence = if batch.is_last { u64::MAX } else { batch.held_sequence? };
        self.syncs.find_unstarted_request(end_sequence)
    }

    /// Builds the exchange of `batch`, which may be empty.
    pub(super) fn build_exchange(
        &mut self,
        platform: &dyn Platform,
        batch: &Batch,
    ) -> Result<Call> {
        let is_isolated = !batch.ids.is_empty() && batch.first_sequence <= self.isolated_sequence;
        let may_sync = (batch.is_last || batch.held_sequence.is_some()) && !is_isolated;
        let sync_kind = match self.find_carried_request(batch).filter(|_| may_sync) {
            Some(id) => Some(SyncKind::Requested(id)),
            None => may_sync.then(|| self.choose_implicit_sync(batch)).flatten(),
        };
        let is_requested = matches!(sync_kind, Some(SyncKind::Requested(_)));
        let pattern = &mut self.read_pattern;
        if std::mem::replace(&mut pattern.is_write_unread, !is_requested) && is_requested {
            pattern.expects_read_after_write = false;
        }
        self.build_exchange_with_sync(platform, batch, sync_kind)
    }

    /// Builds a sync that does not wait for the writes whose values are being staged.
    pub(super) fn build_early_sync(&mut self, platform: &dyn Platform) -> Result<Call> {
        self.build_exchange_with_sync(platform, &Batch::default(), Some(SyncKind::Implicit))
    }

    fn build_exchange_with_sync(
        &mut self,
        platform: &dyn Platform,
        batch: &Batch,
        sync_kind: Option<SyncKind>,
    ) -> Result<Call> {
        let guards = self.state.build_guards(batch);
        let retry_ages = (batch.ids.iter())
            .filter_map(|&id| Some((id, self.state.find_retry_age(id, platform)?)))
            .collect();
        let writes = self.state.build_writes(batch)?;
        let queued = writes.iter().filter(|write| !matches!(write.body, WriteBody::Cancel(_)));
        let prelude = batch.record_prelude.iter();
        let queued = prelude.clone().filter_map(|it| it.0).chain(queued.map(|it| it.reference));
        let queued_ids = queued.map(|reference| reference.id).collect();
        let ticket = sync_kind.and_then(|kind| self.syncs.find_ticket(kind));
        let ticket =
            ticket.or_else(|| batch.ids.iter().find_map(|id| self.tickets.get(id))).cloned();
        let ticket_number = ticket.as_ref().map(|ticket| ticket.number);
        self.granted_ticket.take_if(|_| ticket.is_some());
        let released_leases = self.state.list_releasable_leases();
        let (mut request, sync) =
            sync_kind.map(|kind| self.start_sync(platform, kind, ticket_number)).unzip();
        if let Some(request) = &mut request {
            request.retryable_writes =
                self.state.list_retryable_writes(&batch.ids, &self.in_flight);
        }
        self.read_pattern.has_read_since_sync &=
            request.as_ref().is_none_or(|it| it.only_if_refused);
        let record_lsn = batch.record_lsn.or(self.state.get_lsn());
        let known_snapshot = self.state.get_latest_known_snapshot();
        let unawaited_indexes = (0..).zip(&writes).filter_map(|(index, write)| {
            let is_script = matches!(write.body, WriteBody::Script(_) | WriteBody::StagedScript(_));
            (is_script && !self.state.is_claimed(write.reference.id)).then_some(index)
        });
        let exchange = Exchange {
            unawaited_indexes: unawaited_indexes.collect(),
            // A sync names the replica's own snapshot anyway.
            known_snapshot: known_snapshot
                .filter(|it| !writes.is_empty() || Some(it.lsn) != self.state.get_lsn()),
            guards,
            device_time_ms: None,
            retry_ages,
            writes,
            ticket: ticket_number,
            reserve: ticket.and_then(|ticket| ticket.reserve),
            sync: request,
            released_leases: released_leases.clone(),
            record_indexes: batch.record_indexes.clone(),
            record_lsn: record_lsn.unwrap_or(0),
            record_prelude: prelude.map(|(reference, it)| (*reference, it.to_wire())).collect(),
            record_equivalent_lsn: self.state.find_equivalent_lsn(batch),
        };
        let reserves_on_refusal = exchange.reserve.as_ref().is_some_and(|it| it.only_if_refused);
        for &id in &batch.ids {
            assert!(self.in_flight.insert(id), "write {id} is already in flight");
        }
        let call = ExchangeCall {
            queued_ids,
            undecided_ids: batch.ids.clone(),
            write_count: batch.ids.len(),
            record_lsn,
            prelude_end_sequence: if batch.record_prelude.is_empty() {
                0
            } else {
                batch.first_sequence
            },
            released_leases,
            sync,
            has_outcome: false,
            has_refusal: false,
            has_undecided_frame: false,
            reserves_on_refusal,
            may_wait_for_grant: exchange.reserve.is_some() && !reserves_on_refusal,
        };
        // With writes, the application waits for their outcomes, which come first.
        let awaited_sync = exchange.sync.as_ref().filter(|_| exchange.writes.is_empty());
        let expected_reply_bytes = awaited_sync.map_or(0, |it| self.state.estimate_sync_bytes(it));
        let state = CallState::Exchange(Box::new(call));
        let call = self.register_call(state, Operation::Exchange(exchange), false);
        Ok(Call { expected_reply_bytes, ..call })
    }

    pub(super) fn apply_exchange_frame(
        &mut self,
        call: &mut ExchangeCall,
        frame: Frame,
    ) -> Result<()> {
        match frame {
            Frame::Outcome { id, outcome } => {
                if self.remove_in_flight(call, id) {
                    call.has_outcome = true;
                    call.has_refusal |= matches!(outcome, Outcome::Refused(_));
                    call.may_wait_for_grant |= call.reserves_on_refusal && call.has_refusal;
                    if !call.has_undecided_write() && !call.has_undecided_frame {
                        self.window.record_answered_request(call.prelude_end_sequence);
                    }
                    self.apply_or_defer_outcome(id, outcome);
                }
                if call.undecided_ids.is_empty() && !call.has_refusal && !call.has_undecided_frame {
                    self.drop_conditional_sync(call);
                }
            }
            Frame::Undecided { id, mut error } => {
                if self.remove_in_flight(call, id) {
                    let is_first = !std::mem::replace(&mut call.has_undecided_frame, true);
                    if error.kind == ErrorKind::SnapshotExpired && !self.needs_snapshot(call, id) {
                        error.kind = ErrorKind::Unavailable;
                    }
                    self.apply_undecided(id, error, is_first);
                }
            }
            Frame::Recorded(recording) => match (call.undecided_ids.first(), recording) {
                (Some(&id), Ok(script)) => {
                    self.state.store_recording(id, *script, &call.queued_ids)
                }
                (Some(&id), Err(_)) if self.state.is_claimed(id) => {
                    self.state.mark_failed_locally(id)
                }
                _ => {}
            },
            Frame::Granted { duration_ms } => {
                call.may_wait_for_grant = false;
                self.granted_duration = Duration::from_millis(duration_ms.into());
            }
            frame => {
                call.may_wait_for_grant = false;
                if let Some(sync) = &mut call.sync {
                    let page_count = self.state.apply_sync_frame(&mut sync.attempt, frame)? as u64;
                    self.fetched_page_count += page_count;
                    self.record_progress(page_count);
                }
            }
        }
        Ok(())
    }

    /// Forgets a sync that the server skips because no write is refused. It has taken no lease.
    fn drop_conditional_sync(&mut self, call: &mut ExchangeCall) {
        if let Some(sync) = call.sync.take_if(|sync| sync.kind == SyncKind::IfRefused) {
            self.state.forget_sync(sync.attempt);
        }
    }

    /// Marks `id` as no longer in flight. Returns `false` if `call` does not carry it.
    fn remove_in_flight(&mut self, call: &mut ExchangeCall, id: TransactionId) -> bool {
        let position = call.undecided_ids.iter().position(|&other| other == id);
        position.is_some_and(|position| self.in_flight.remove(&call.undecided_ids.remove(position)))
    }

    pub(super) fn apply_outcome(&mut self, id: TransactionId, outcome: Outcome) {
        self.record_progress(1);
        self.tickets.remove(&id);
        self.pages.forget_write(id);
        if let Some(entry) = self.state.find_entry(id) {
            self.values.forget_values(entry);
            if let (Some(pages), Outcome::Committed { snapshot, .. }) = (&entry.pages, &outcome)
                && pages.derive_snapshot(id) == *snapshot
            {
                self.state.cache_staged_pages(&pages.clone());
            }
        }
        if self.state.convert_stale_write(id, &outcome) {
            return;
        }
        let may_have_held_writes = self.window.has_write_limit();
        self.window.record_outcome(&outcome);
        self.state.apply_outcome(id, outcome);
        if may_have_held_writes {
            self.state.block_unsent_dependents(id);
        }
    }

    /// Cancels a write that the server cannot decide, so that it does not hold up the others. One
    /// that the server could not decide *yet* stays queued.
    fn apply_undecided(&mut self, id: TransactionId, error: Error, is_first: bool) {
        use ErrorKind::*;
        self.pages.forget_write(id);
        let is_permanent =
            is_rejection(&error) || matches!(error.kind, Internal | PermissionDenied);
        match error.kind {
            OutcomeUnknown => self.apply_outcome(id, Outcome::Refused(error)),
            // A guard has failed. The outcome of the earlier write shows whether this one may be sent.
            Blocked if is_first && self.has_earlier_write_in_flight(id) => {
                self.record_failure(error!(Unavailable, "{}", error.message))
            }
            Blocked => {}
            NotResident => self.restage_values(id, error),
            SnapshotExpired => self.cancel_unrecorded_writes(id, &error),
            // The changes of the earlier writes have exceeded what the server keeps for a recording.
            LimitExceeded if let Some(sequence) = self.find_recordable_sequence(id) => {
                self.device_recorded_sequence = self.device_recorded_sequence.max(sequence);
                self.record_progress(1);
            }
            _ if is_permanent && self.state.cancel_entry(id, error.clone()) => {}
            // A later write has the failure of the first one.
            _ if is_first => self.record_upload_failure(error),
            _ => {}
        }
    }

    /// Returns the sequence of `id`, if it lacks a recording that the device has not failed to make.
    fn find_recordable_sequence(&self, id: TransactionId) -> Option<u64> {
        let entry = self.state.find_entry(id).filter(|entry| entry.needs_recording())?;
        Some(entry.sequence).filter(|sequence| *sequence > self.unrecordable_sequence)
    }

    fn record_upload_failure(&mut self, error: Error) {
        self.window.record_failure();
        self.record_failure(error);
    }

    /// Returns whether the write `id` still needs the snapshot of `call`. While the call was in flight,
    /// the device may have recorded the write itself, moved, and released that snapshot's lease.
    fn needs_snapshot(&self, call: &ExchangeCall, id: TransactionId) -> bool {
        self.state.find_entry(id).is_some_and(|entry| {
            entry.lacks_expectations()
                && call.record_lsn == self.state.get_record_lsn(entry.sequence)
        })
    }

    fn has_earlier_write_in_flight(&self, id: TransactionId) -> bool {
        let ids = self.state.iterate_undecided_entries().map(OutboxEntry::get_id);
        ids.take_while(|earlier_id| *earlier_id != id).any(|it| self.in_flight.contains(&it))
    }

    /// Cancels the writes that need the snapshot of `id`, whose expiry `error` reports. The last comes
    /// first, so that none is reported as blocked instead.
    fn cancel_unrecorded_writes(&mut self, id: TransactionId, error: &Error) {
        let (state, entries) = (&self.state, &self.state.ledger.entries);
        let expired_lsn =
            state.find_entry(id).and_then(|entry| state.get_record_lsn(entry.sequence));
        let unrecorded = (entries.select_entries(entries.get_index().unrecorded.iter()))
            .filter(|entry| state.get_record_lsn(entry.sequence) <= expired_lsn);
        for id in Vec::from_iter(unrecorded.rev().map(OutboxEntry::get_id)) {
            self.state.cancel_entry(id, error.clone());
        }
    }

    /// Cancels the queued strict writes, which a `submit` token does not permit.
    pub(super) fn cancel_strict_writes(&mut self) {
        for id in self.state.list_queued_page_writes() {
            let error =
                error!(PermissionDenied, "the token has submit access; a strict write needs write");
            if !self.in_flight.contains(&id) {
                self.state.cancel_entry(id, error);
            }
        }
    }

    /// Ends the first sync of a replica at the `rows` of its read, if nothing else delays the move.
    /// Such a replica has no older snapshot that a cut could make it need. Returns the rest of `call`.
    pub(super) fn finish_exchange_at_rows(
        &mut self,
        call: &mut ExchangeCall,
        rows: Box<QueryRows>,
    ) -> Option<TrailingCall> {
        let is_possible = self.uses_early_rows && !call.has_undecided_write();
        let mut sync = call
            .sync
            .take_if(|sync| is_possible && self.state.can_finish_at_rows(&sync.attempt))?;
        let trailing =
            TrailingCall { transfer: sync.attempt.split_transfer(), pages: rows.pages.clone() };
        sync.attempt.rows = Some(rows);
        self.state.confirm_release(std::mem::take(&mut call.released_leases));
        self.syncs.add_received(sync);
        self.finish_syncs();
        Some(trailing)
    }

    pub(super) fn finish_exchange(&mut self, mut call: ExchangeCall) {
        if call.has_undecided_write() {
            let error = error!(Unavailable, "the reply ended without the outcome of a write");
            return self.fail_exchange(call, error);
        }
        self.state.confirm_release(std::mem::take(&mut call.released_leases));
        let is_skipped = |sync: &RunningSync| {
            sync.kind == SyncKind::IfRefused && sync.attempt.get_snapshot().is_none()
        };
        if let Some(sync) = call.sync.filter(|sync| !is_skipped(sync)) {
            self.syncs.add_received(sync);
        }
    }

    pub(super) fn fail_exchange(&mut self, call: ExchangeCall, error: Error) {
        self.in_flight.retain(|id| !call.undecided_ids.contains(id));
        let has_sync = call.sync.is_some();
        match call.undecided_ids[..] {
            [] => {}
            // The request is repeated in parts, to find the write that causes the rejection.
            [.., last_id] if is_rejection(&error) && (call.write_count > 1 || has_sync) => {
                let sequence =
                    self.state.find_entry(last_id).map_or(0, |it: &OutboxEntry| it.sequence);
                self.isolated_sequence = self.isolated_sequence.max(sequence);
                return call.sync.iter().for_each(|sync| self.syncs.restart_request(sync.kind));
            }
            [id] if is_rejection(&error) && self.state.cancel_entry(id, error.clone()) => {}
            _ => {
                call.undecided_ids.iter().for_each(|&id| self.pages.forget_write(id));
                self.window.record_deferral(&error, call.write_count);
                self.record_upload_failure(error.clone());
            }
        }
        if let Some(sync) = call.sync {
            self.fail_sync(sync.kind, error);
        }
    }
}
