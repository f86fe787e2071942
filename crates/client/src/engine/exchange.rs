//! Exchanges in progress: each carries writes, a reservation request and a sync, or some of them.
//!
//! Invariant: at most one exchange carries a write at a time, so an outcome always belongs to the
//! attempt that is in the outbox.

use std::{
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use futures::StreamExt;
use lazypage_core::{
    Error, ErrorKind, LeaseId, Outcome, Result, TransactionId, error,
    transport::FrameStream,
    wire::{Exchange, Frame, Operation, WriteBody},
};
use lazypage_replica::{Batch, SyncAttempt, WriteMode};

use super::{
    PendingSync, Shared,
    sync::{SyncHandle, SyncResult},
};
use crate::Client;

/// Writes that nothing reads go without a sync, until this many wait in the outbox for one.
const MAX_UNSYNCED_WRITE_COUNT: usize = 16;
/// A burst of writes needs no sync for each of them.
const MAX_IMPLICIT_SYNC_COUNT: usize = 2;
/// Complete syncs that wait for an undecided write, and that no call waits for. Each holds a lease.
const MAX_ABANDONED_SYNC_COUNT: usize = 4;

pub(super) struct ExchangeCall {
    /// Absent once the reply is complete.
    stream: Option<FrameStream>,
    /// The writes without an outcome that its recordings run on.
    queued_ids: Vec<TransactionId>,
    undecided_ids: Vec<TransactionId>,
    released_leases: Vec<LeaseId>,
    sync: Option<(SyncAttempt, SyncHandle)>,
    has_outcome: bool,
    /// The reservation is requested only if a write is refused.
    reserves_on_refusal: bool,
    may_wait_for_grant: bool,
}

impl ExchangeCall {
    pub fn has_undecided_write(&self) -> bool {
        !self.undecided_ids.is_empty()
    }

    /// Returns whether the reply is complete, and no call waits for its sync.
    fn is_abandoned(&self) -> bool {
        self.stream.is_none()
            && self.sync.as_ref().is_some_and(|(_, handle)| Arc::strong_count(handle) == 1)
    }
}

/// Returns whether `error` concerns the write itself, so that sending it again cannot help.
pub(crate) fn is_rejection(error: &Error) -> bool {
    use ErrorKind::*;
    matches!(error.kind, InvalidArgument | LimitExceeded | PageOutOfRange | Corrupt)
}

impl Shared {
    /// Returns whether the reply to `batch` should bring the replica up to date.
    fn needs_sync_after(&self, batch: &Batch) -> bool {
        let mut entries = batch.ids.iter().filter_map(|&id| self.state.find_entry(id));
        let is_blind = !(self.has_read_since_sync && self.expects_read_after_write)
            && entries.all(|entry| entry.mode == WriteMode::Script)
            && self.state.iterate_live_entries().count() <= MAX_UNSYNCED_WRITE_COUNT;
        let sync_count = self.exchanges.iter().filter(|call| call.sync.is_some()).count();
        batch.is_last && !is_blind && sync_count < MAX_IMPLICIT_SYNC_COUNT
    }

    /// Sends `batch`, which may be empty, with `pending_sync` if there is one.
    pub(super) fn start_exchange(
        &mut self,
        client: &Client,
        batch: &Batch,
        pending_sync: Option<PendingSync>,
    ) -> Result<()> {
        let writes = self.state.build_writes(batch)?;
        let queued = writes.iter().filter(|write| !matches!(write.body, WriteBody::Cancel(_)));
        let prelude = batch.record_prelude.iter();
        let queued = prelude.clone().filter_map(|it| it.0).chain(queued.map(|it| it.reference));
        let queued_ids = queued.map(|reference| reference.id).collect();
        let watchers: Vec<_> = batch.ids.iter().filter_map(|&id| self.find_watcher(id)).collect();
        let ticket = pending_sync.as_ref().and_then(|sync| sync.ticket.clone());
        let ticket = ticket.or_else(|| watchers.iter().find_map(|watcher| watcher.ticket.clone()));
        if std::mem::replace(&mut self.is_write_unread, pending_sync.is_none())
            && pending_sync.is_some()
        {
            self.expects_read_after_write = false;
        }
        let pending_sync =
            pending_sync.or_else(|| self.needs_sync_after(batch).then(PendingSync::default));
        self.limit_abandoned_syncs();
        let released_leases = self.state.list_releasable_leases();
        let (request, sync) = pending_sync
            .map(|pending_sync| {
                self.has_read_since_sync = false;
                let lease_id = client.generate_random_number();
                let time_ms = client.platform.get_unix_time_ms();
                let (request, attempt) =
                    self.state.start_sync(lease_id, time_ms, &pending_sync.scripts);
                (request, (attempt, pending_sync.handle))
            })
            .unzip();
        for watcher in watchers {
            *watcher.sync.lock() = sync.as_ref().map(|(_, handle)| handle.clone());
        }
        let exchange = Exchange {
            known_snapshot: self.state.get_latest_known_snapshot().filter(|_| !writes.is_empty()),
            writes,
            ticket: ticket.as_ref().map(|ticket| ticket.number),
            reserve: ticket.and_then(|ticket| ticket.reserve),
            sync: request,
            released_leases: released_leases.clone(),
            record_indexes: batch.record_indexes.clone(),
            record_equivalent_lsn: None,
            record_lsn: self.state.get_lsn().unwrap_or(0),
            record_prelude: prelude
                .map(|(reference, script)| (*reference, script.to_wire()))
                .collect(),
        };
        let reserves_on_refusal = exchange.reserve.as_ref().is_some_and(|it| it.only_if_refused);
        let may_wait_for_grant = exchange.reserve.is_some() && !reserves_on_refusal;
        let volume = self.state.get_volume_ref();
        self.in_flight.extend(&batch.ids);
        self.exchanges.push(ExchangeCall {
            stream: Some(client.start_call(volume, Operation::Exchange(exchange), false)),
            queued_ids,
            undecided_ids: batch.ids.clone(),
            released_leases,
            sync,
            has_outcome: false,
            reserves_on_refusal,
            may_wait_for_grant,
        });
        Ok(())
    }

    /// Drops the oldest abandoned syncs above [`MAX_ABANDONED_SYNC_COUNT`].
    fn limit_abandoned_syncs(&mut self) {
        let abandoned_count = self.exchanges.iter().filter(|call| call.is_abandoned()).count();
        let excess_count = abandoned_count.saturating_sub(MAX_ABANDONED_SYNC_COUNT);
        self.exchanges.extract_if(.., |call| call.is_abandoned()).take(excess_count).for_each(drop);
    }

    /// Applies the frames that have arrived. Returns whether anything changed, in which case more
    /// may be waiting.
    pub(super) fn poll_exchanges(&mut self, context: &mut Context) -> bool {
        let mut is_changed = false;
        let mut exchanges = std::mem::take(&mut self.exchanges);
        exchanges.retain_mut(|call| {
            while let Some(stream) = &mut call.stream {
                let Poll::Ready(frame) = stream.poll_next_unpin(context) else { break };
                is_changed = true;
                let is_outcome = matches!(frame, Some(Ok(Frame::Outcome { .. })));
                if let Err(error) =
                    frame.transpose().and_then(|frame| self.apply_frame(call, frame))
                {
                    self.is_unreachable = true;
                    self.fail_exchange(call, &error);
                    return false;
                }
                // The acknowledgement does not wait for the fsyncs of the move that follows it.
                if is_outcome && call.undecided_ids.is_empty() {
                    break;
                }
            }
            true
        });
        exchanges.retain_mut(|call| {
            if call.stream.is_none()
                && let Some((attempt, handle)) =
                    call.sync.take_if(|(attempt, _)| self.state.can_finish_sync(attempt))
            {
                is_changed = true;
                let _ = handle.set(self.finish_sync(attempt));
            }
            call.stream.is_some() || call.sync.is_some()
        });
        self.exchanges = exchanges;
        self.is_upload_idle &= !is_changed;
        self.deliver_outcomes();
        is_changed
    }

    fn finish_sync(&mut self, mut attempt: SyncAttempt) -> SyncResult {
        if self.state.needs_continuation(&attempt) {
            return Err(error!(
                Unavailable,
                "the pages of the pinned queries need another exchange"
            ));
        }
        self.cached_view = None;
        let failed_pins = std::mem::take(&mut attempt.failed_pins);
        Ok((self.state.finish_sync(attempt)?, failed_pins))
    }

    /// Applies one frame, or the end of the reply.
    fn apply_frame(&mut self, call: &mut ExchangeCall, frame: Option<Frame>) -> Result<()> {
        self.is_unreachable = false;
        match frame {
            None if call.has_undecided_write() => {
                return Err(error!(Unavailable, "the reply ended without the outcome of a write"));
            }
            None => {
                call.stream = None;
                self.state.confirm_release(std::mem::take(&mut call.released_leases));
            }
            Some(Frame::Outcome { id, outcome }) => {
                if self.remove_in_flight(call, id) {
                    call.has_outcome = true;
                    call.may_wait_for_grant |=
                        call.reserves_on_refusal && matches!(outcome, Outcome::Refused(_));
                    self.apply_outcome(id, outcome);
                }
            }
            Some(Frame::Undecided { id, error }) => {
                if self.remove_in_flight(call, id) {
                    self.apply_undecided(id, error);
                }
            }
            Some(Frame::Recorded(recording)) => {
                let entry = call.undecided_ids.first().and_then(|&id| self.state.find_entry(id));
                if let (Some(entry), Ok(script)) =
                    (entry.filter(|e| e.lacks_expectations()), recording)
                {
                    self.state.amend_script(entry.get_id(), *script, &call.queued_ids);
                }
            }
            Some(Frame::Granted { duration_ms }) => {
                call.may_wait_for_grant = false;
                self.granted_duration = Duration::from_millis(duration_ms.into());
            }
            Some(frame) => {
                call.may_wait_for_grant = false;
                if let Some((attempt, _)) = &mut call.sync {
                    let page_count = self.state.apply_sync_frame(attempt, frame)? as u64;
                    self.fetched_page_count += page_count;
                    self.progress_count += page_count;
                }
            }
        }
        Ok(())
    }

    /// Marks `id` as no longer in flight. Returns `false` if `call` does not carry it.
    fn remove_in_flight(&mut self, call: &mut ExchangeCall, id: TransactionId) -> bool {
        let position = call.undecided_ids.iter().position(|&other| other == id);
        position.is_some_and(|position| self.in_flight.remove(&call.undecided_ids.remove(position)))
    }

    fn apply_outcome(&mut self, id: TransactionId, outcome: Outcome) {
        self.progress_count += 1;
        self.staged_id.take_if(|staged_id| *staged_id == id);
        if let (Some(entry), Outcome::Committed { snapshot, .. }) =
            (self.state.find_entry(id), &outcome)
        {
            match (entry.pages.clone(), &entry.script) {
                (Some(pages), _) if pages.derive_snapshot(id) == *snapshot => {
                    self.state.cache_staged_pages(&pages);
                }
                (None, Some(_)) => {}
                _ => self.cached_view = None,
            }
        }
        self.state.apply_outcome(id, outcome);
    }

    /// Cancels a write that the server will never accept, so that it does not hold up the others.
    /// Any other stays queued, unless it is older than the outcome records.
    fn apply_undecided(&mut self, id: TransactionId, error: Error) {
        if error.kind == ErrorKind::OutcomeUnknown {
            self.apply_outcome(id, Outcome::Refused(error));
        } else if !(is_rejection(&error) && self.state.cancel_entry(id, error.clone())) {
            self.record_upload_failure(error);
        }
    }

    fn record_upload_failure(&mut self, error: Error) {
        self.staged_id = None;
        let count = self.upload_failure.as_ref().map_or(0, |(count, _)| *count);
        self.upload_failure = Some((count + 1, error));
    }

    fn fail_exchange(&mut self, call: &mut ExchangeCall, error: &Error) {
        if call.has_undecided_write() {
            self.in_flight.retain(|id| !call.undecided_ids.contains(id));
            self.record_upload_failure(error.clone());
        }
        if let Some((_, handle)) = call.sync.take() {
            let _ = handle.set(Err(error.clone()));
        }
    }

    /// Cancels every exchange. Their writes stay queued.
    pub(super) fn abort_exchanges(&mut self, error: &Error) {
        for mut call in std::mem::take(&mut self.exchanges) {
            self.fail_exchange(&mut call, error);
        }
    }

    /// Cancels the exchanges that carry writes or have the sync `handle`, after a timeout.
    pub(super) fn abort_stalled(&mut self, handle: Option<&SyncHandle>, error: &Error) {
        self.is_unreachable = true;
        let is_stalled = |call: &mut ExchangeCall| {
            let own_handle = call.sync.as_ref().map(|(_, handle)| handle);
            call.has_undecided_write()
                || own_handle.zip(handle).is_some_and(|(a, b)| Arc::ptr_eq(a, b))
        };
        for mut call in self.exchanges.extract_if(.., is_stalled).collect::<Vec<_>>() {
            self.fail_exchange(&mut call, error);
        }
    }

    /// Returns whether the pages that follow an outcome are on their way.
    pub(super) fn is_sync_arriving(&self) -> bool {
        self.exchanges.iter().any(|call| {
            let is_receiving = call.stream.is_some() && call.sync.is_some();
            is_receiving
                && call.has_outcome
                && call.undecided_ids.is_empty()
                && !call.may_wait_for_grant
        })
    }
}
