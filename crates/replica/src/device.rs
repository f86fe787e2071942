//! The device's end of the protocol, as a state machine without network I/O or threads.
//!
//! A driver starts each call that [`Device::poll_call`] returns, and passes its reply to
//! [`Device::handle_frame`] and [`Device::handle_call_end`]. It cancels a call once
//! [`Device::has_call`] is false. It runs each task that [`Device::poll_task`] returns, since those
//! need SQL. It polls again after every input, and at [`Device::get_resume_time`].
//!
//! Invariant: at most one call carries a write at a time, so an outcome always belongs to the
//! attempt that is in the outbox.

mod deferral;
mod exchange;
mod lookup;
mod page_staging;
mod seen_snapshot;
mod stale_writes;
mod syncs;
mod trailing;
mod value_staging;

use std::{
    collections::{BTreeMap, HashSet},
    time::Duration,
};

use lazypage_core::{
    Access, Error, ErrorKind, PageSet, Result, TransactionId, error,
    wire::{Frame, Operation, Reserve, SnapshotInfo},
};

pub use self::{
    exchange::TicketStatus,
    seen_snapshot::SeenSnapshot,
    syncs::{SyncId, SyncOutcome},
};
use self::{
    exchange::{ExchangeCall, ReadPattern},
    lookup::LookupCall,
    page_staging::{PageCall, PageStaging},
    syncs::Syncs,
    trailing::TrailingCall,
    value_staging::{ValueCall, ValueStaging},
};
use crate::{
    Backoff, OutboxEntry, Platform, ReplicaState,
    upload::{Batch, MAX_PIPELINED_PRELUDE_COUNT, UploadStatus, UploadStep},
    window::WriteWindow,
};

/// A sync does not wait for a longer upload. This is 2 s on a 256 kbit/s link.
const MAX_AWAITED_UPLOAD_BYTES: u64 = 64 << 10;

/// Identifies a call of one [`Device`].
pub type CallId = u64;

/// A request for the driver to send.
#[derive(Debug)]
pub struct Call {
    pub id: CallId,
    pub operation: Operation,
    /// See [`lazypage_core::transport::CallOptions::is_bulk`].
    pub is_bulk: bool,
    /// See [`lazypage_core::transport::CallOptions::expected_reply_bytes`].
    pub expected_reply_bytes: u32,
}

/// Work that needs SQL and may fetch pages. One task runs at a time.
#[derive(Debug)]
pub enum Task {
    /// Run the live entries on the replica's snapshot, and record or cancel each that
    /// [`OutboxEntry::needs_recording`]. If [`ReplicaState::has_deferred_refusal`], also record each
    /// that [`OutboxEntry::needs_keys`]. Then call [`Device::handle_writes_recorded`].
    RecordWrites,
    /// Fetch `pages`, and run the pinned queries on `snapshot`, which the replica has not moved to.
    /// Then call [`Device::handle_pins_traced`].
    TracePins { snapshot: SnapshotInfo, pages: PageSet },
}

/// A position in the volume's queue of reservations, and what to ask for with it.
#[derive(Clone, Debug)]
pub struct Ticket {
    pub number: u64,
    pub reserve: Option<Reserve>,
}

enum CallState {
    Exchange(Box<ExchangeCall>),
    Value(ValueCall),
    Page(PageCall),
    Lookup(LookupCall),
    Trailing(Box<TrailingCall>),
    /// Asks for the volume's id, without which a write could be repeated on a restored volume.
    Binding,
}

/// A replica, and its calls in progress.
pub struct Device {
    pub state: ReplicaState,
    /// See [`Self::set_offline`].
    pub is_offline: bool,
    /// The last call failed, so a read does not wait for another.
    pub is_unreachable: bool,
    /// Pages received since the replica was opened.
    pub fetched_page_count: u64,
    /// Whether a first sync ends at the rows of its read. The driver sets it before each frame of
    /// rows, when it knows the link.
    pub uses_early_rows: bool,
    calls: BTreeMap<CallId, CallState>,
    last_call_id: CallId,
    in_flight: HashSet<TransactionId>,
    window: WriteWindow,
    /// The tickets of undecided writes.
    tickets: BTreeMap<TransactionId, Ticket>,
    /// Whether the application has read since the replica was opened, and since its last conflict.
    has_current_reads: bool,
    /// The snapshot and the count of foreign moves of a transaction on raw pages that does not count as a read yet.
    pub open_read: Option<(SnapshotInfo, u64)>,
    seen_snapshot: Option<SeenSnapshot>,
    /// The ticket under whose reservation the last sync finished.
    granted_ticket: Option<u64>,
    granted_duration: Duration,
    syncs: Syncs,
    read_pattern: ReadPattern,
    values: ValueStaging,
    pages: PageStaging,
    /// The access level of the token at the last poll.
    access: Option<Access>,
    /// See [`UploadStatus`].
    isolated_sequence: u64,
    unrecordable_sequence: u64,
    device_recorded_sequence: u64,
    /// A task has tried to give the entries up to this sequence their keys.
    keyed_sequence: u64,
    /// Every later entry was submitted online.
    last_offline_sequence: u64,
    /// Whether a refusal was deferred at the start of the running task.
    is_task_keying: bool,
    needs_recording_task: bool,
    /// While a task runs, the sequence of the last entry at its start.
    task_sequence: Option<u64>,
    backoff: Backoff,
    /// A transient failure whose delay is not chosen yet.
    undelayed_failure: Option<Error>,
    resume_time: Option<Duration>,
    /// The number of failures, and the latest one.
    failure: Option<(u64, Error)>,
    progress_count: u64,
}

/// Returns whether `error` concerns the content of a request, so that repeating it cannot help.
fn is_rejection(error: &Error) -> bool {
    use ErrorKind::*;
    matches!(error.kind, InvalidArgument | LimitExceeded | PageOutOfRange | Corrupt)
}

/// Returns the error of a call that needs the network while the replica is offline.
pub fn describe_offline() -> Error {
    error!(Unavailable, "the replica is offline")
}

impl Device {
    /// Creates a device that is online and has no call.
    pub fn new(state: ReplicaState) -> Self {
        Self {
            last_offline_sequence: state.get_next_sequence() - 1,
            state,
            is_offline: false,
            is_unreachable: false,
            fetched_page_count: 0,
            uses_early_rows: false,
            calls: BTreeMap::new(),
            last_call_id: 0,
            in_flight: HashSet::new(),
            window: WriteWindow::default(),
            tickets: BTreeMap::new(),
            has_current_reads: false,
            open_read: None,
            seen_snapshot: None,
            granted_ticket: None,
            granted_duration: Duration::ZERO,
            syncs: Syncs::default(),
            read_pattern: ReadPattern::default(),
            values: ValueStaging::default(),
            pages: PageStaging::default(),
            access: None,
            isolated_sequence: 0,
            unrecordable_sequence: 0,
            device_recorded_sequence: 0,
            keyed_sequence: 0,
            is_task_keying: false,
            needs_recording_task: false,
            task_sequence: None,
            backoff: Backoff::default(),
            undelayed_failure: None,
            resume_time: None,
            failure: None,
            progress_count: 0,
        }
    }

    /// Returns the next call to start. `access` is the level that the token states, if it does.
    pub fn poll_call(&mut self, platform: &dyn Platform, access: Option<Access>) -> Option<Call> {
        self.access = access;
        self.finish_syncs();
        while !self.is_offline && !self.is_backing_off(platform) {
            let progress_count = self.progress_count;
            match self.build_call(platform) {
                // A step that needed no call has ended, so the next one may start.
                Ok(None) if self.progress_count != progress_count => {}
                Ok(call) => return call,
                Err(error) => {
                    self.record_failure(error);
                    break;
                }
            }
        }
        None
    }

    fn is_backing_off(&mut self, platform: &dyn Platform) -> bool {
        if self.resume_time.is_none() && self.undelayed_failure.is_none() {
            return false;
        }
        let now = platform.get_monotonic_time();
        self.resume_time.take_if(|resume_time| *resume_time <= now);
        // Calls that fail during a delay have the same cause, and lengthen it only at a server's request.
        let is_covered = |error: &Error| {
            let requested_delay = Duration::from_millis(error.retry_after_ms.unwrap_or(0).into());
            self.resume_time.is_some_and(|time| time >= now.saturating_add(requested_delay))
        };
        if let Some(error) = self.undelayed_failure.take().filter(|error| !is_covered(error)) {
            let delay = self.backoff.choose_delay(&error, platform.generate_random_number());
            self.resume_time = Some(now.saturating_add(delay));
        }
        self.resume_time.is_some()
    }

    fn build_call(&mut self, platform: &dyn Platform) -> Result<Option<Call>> {
        self.needs_recording_task = false;
        self.apply_deferred_refusals();
        if self.state.has_deferred_refusal() {
            let is_receiving = self.iterate_exchanges().any(ExchangeCall::is_delivering_outcomes);
            self.needs_recording_task = !is_receiving;
            return Ok(None);
        }
        if let Some(call) = self.build_lookup() {
            return Ok(Some(call));
        }
        if self.access == Some(Access::Read) && self.state.get_undecided_entry_count() > 0 {
            return Ok(self.look_up_unpermitted_write(platform));
        }
        if self.state.get_identity().is_none() && self.state.get_live_entry_count() > 0 {
            let is_running = self.calls.values().any(|call| matches!(call, CallState::Binding));
            let operation = Operation::Fetch { lsn: None, prefetch: Default::default() };
            return Ok(
                (!is_running).then(|| self.register_call(CallState::Binding, operation, false))
            );
        }
        if self.access == Some(Access::Submit) {
            self.cancel_strict_writes();
        }
        let step = self.state.plan_upload(&UploadStatus {
            in_flight: &self.in_flight,
            has_values: &|entry| self.values.is_staged(entry),
            has_chunks: &|entry| self.pages.is_staged(entry),
            isolated_sequence: self
                .isolated_sequence
                .max(self.state.find_last_convertible_sequence()),
            unrecordable_sequence: self.unrecordable_sequence,
            device_recorded_sequence: self.device_recorded_sequence,
            is_sync_arriving: self.is_sync_arriving(),
            max_dependent_count: self.window.max_dependent_count,
            max_write_count: self.window.max_write_count,
            permits_prelude: &|first_sequence| {
                let uploads = self.iterate_exchanges().filter(|call| call.has_undecided_write());
                let end_sequences = uploads.map(|call| call.prelude_end_sequence);
                self.window.permits_prelude(first_sequence, end_sequences)
            },
        });
        if let UploadStep::Send(batch) = &step
            && let Some((entry, earlier_id)) = self.find_unconfirmed_refusal(batch)
        {
            return Ok(self.cancel_earlier_attempt(platform, &entry, earlier_id));
        }
        let has_sync_request = self.syncs.has_unstarted_request();
        match step {
            UploadStep::Send(batch)
                if self.find_carried_request(&batch).is_some()
                    || !self.is_upload_window_full(&batch) =>
            {
                self.build_exchange(platform, &batch).map(Some)
            }
            UploadStep::Done if has_sync_request => self
                .build_exchange(platform, &Batch { is_last: true, ..Batch::default() })
                .map(Some),
            UploadStep::WaitForValues if self.is_upload_long() && self.syncs.take_early_sync() => {
                self.build_early_sync(platform).map(Some)
            }
            UploadStep::StagePages(id, pages) => self.build_page_call(id, &pages),
            step => {
                self.needs_recording_task = matches!(step, UploadStep::Record);
                self.build_value_call(platform)
            }
        }
    }

    fn is_upload_long(&self) -> bool {
        let progress = self.state.get_upload_progress();
        progress.total_bytes.saturating_sub(progress.sent_bytes) > MAX_AWAITED_UPLOAD_BYTES
    }

    fn is_upload_window_full(&self, batch: &Batch) -> bool {
        // Later writes in flight wait for `batch` on the server, so they would never free the window.
        let is_awaited = batch.in_flight_ids.len() < self.in_flight.len();
        !is_awaited && self.count_uploads() >= self.window.max_request_count
    }

    /// Returns whether the new `entry` probably has to wait for the outcome of an earlier write.
    pub fn may_hold_write(&self, entry: &OutboxEntry) -> bool {
        let undecided_count = self.state.get_undecided_entry_count();
        let has_long_prelude = self.state.get_live_entry_count() > MAX_PIPELINED_PRELUDE_COUNT;
        self.in_flight.len() < undecided_count
            || self.count_uploads() >= self.window.max_request_count
            || self.window.max_dependent_count.is_some_and(|max_count| undecided_count > max_count)
            || self.window.max_write_count.is_some_and(|max_count| undecided_count >= max_count)
            || (entry.needs_recording() && undecided_count > 0 && has_long_prelude)
    }

    fn count_uploads(&self) -> usize {
        self.iterate_exchanges().filter(|call| call.has_undecided_write()).count()
    }

    fn iterate_exchanges(&self) -> impl Iterator<Item = &ExchangeCall> {
        self.calls.values().filter_map(|call| match call {
            CallState::Exchange(exchange) => Some(&**exchange),
            _ => None,
        })
    }

    fn register_call(&mut self, state: CallState, operation: Operation, is_bulk: bool) -> Call {
        Call { id: self.add_call(state), operation, is_bulk, expected_reply_bytes: 0 }
    }

    fn add_call(&mut self, state: CallState) -> CallId {
        self.last_call_id += 1;
        self.calls.insert(self.last_call_id, state);
        self.last_call_id
    }

    /// Returns a task to run. Call it after [`Self::poll_call`] has returned `None`.
    pub fn poll_task(&mut self) -> Option<Task> {
        if self.task_sequence.is_some() || self.is_offline || self.resume_time.is_some() {
            return None;
        }
        let task = match std::mem::take(&mut self.needs_recording_task) || self.needs_successors() {
            true => Task::RecordWrites,
            false => self.start_pin_trace()?,
        };
        self.is_task_keying = self.state.has_deferred_refusal();
        self.task_sequence = Some(self.state.ledger.entries.get_next_sequence() - 1);
        Some(task)
    }

    /// Ends [`Task::RecordWrites`]. The server records the entries that a successful task has left.
    pub fn handle_writes_recorded(&mut self, result: Result<()>) {
        let sequence = self.task_sequence.take().unwrap_or(0);
        match result {
            Err(error) if error.kind != ErrorKind::SnapshotExpired => self.record_failure(error),
            _ => {
                self.unrecordable_sequence = sequence;
                if self.is_task_keying {
                    self.keyed_sequence = sequence;
                }
                self.apply_deferred_refusals();
                self.record_progress(1);
                self.finish_syncs();
            }
        }
    }

    /// Returns whether the reply to `id` is still needed.
    pub fn has_call(&self, id: CallId) -> bool {
        self.calls.contains_key(&id)
    }

    /// Returns whether the call `id` carries a write that has no outcome.
    pub fn has_undecided_write(&self, id: CallId) -> bool {
        matches!(self.calls.get(&id), Some(CallState::Exchange(call)) if call.has_undecided_write())
    }

    /// Applies one frame of the reply to `id`.
    pub fn handle_frame(&mut self, id: CallId, frame: Frame) {
        let Some(mut call) = self.calls.remove(&id) else { return };
        self.is_unreachable = false;
        let result = match &mut call {
            CallState::Exchange(exchange) => match frame {
                Frame::Rows(rows) => {
                    if let Some(trailing) = self.finish_exchange_at_rows(exchange, rows) {
                        call = CallState::Trailing(Box::new(trailing));
                    }
                    Ok(())
                }
                frame => self.apply_exchange_frame(exchange, frame),
            },
            CallState::Trailing(call) => self.apply_trailing_frame(call, frame),
            CallState::Binding => match frame {
                Frame::Snapshot(snapshot) => self.state.bind_volume(snapshot).map(drop),
                _ => Ok(()),
            },
            CallState::Value(call) => call.apply_frame(frame),
            CallState::Page(call) => call.apply_frame(frame),
            CallState::Lookup(call) => call.apply_frame(frame),
        };
        match result {
            Ok(()) => _ = self.calls.insert(id, call),
            Err(error) => self.fail_call(call, error),
        }
    }

    /// Ends the call `id`, whose reply is complete or has failed.
    pub fn handle_call_end(&mut self, id: CallId, result: Result<()>, platform: &dyn Platform) {
        let Some(call) = self.calls.remove(&id) else { return };
        self.is_unreachable = false;
        match (call, result.map_err(|error| self.state.follow_restore(error))) {
            (CallState::Lookup(call), Err(error))
                if error.kind == lazypage_core::ErrorKind::OutcomeUnknown =>
            {
                self.finish_lookup(call.with_unknown_outcome(error));
            }
            (call, Err(error)) => self.fail_call(call, error),
            (CallState::Exchange(call), Ok(())) => self.finish_exchange(*call),
            (CallState::Value(call), Ok(())) => self.finish_value_call(call, platform),
            (CallState::Page(call), Ok(())) => self.finish_page_call(call),
            (CallState::Lookup(call), Ok(())) => self.finish_lookup(call),
            (CallState::Trailing(_) | CallState::Binding, Ok(())) => {}
        }
        self.finish_syncs();
    }

    fn fail_call(&mut self, call: CallState, error: Error) {
        self.is_unreachable = true;
        match call {
            CallState::Exchange(call) => self.fail_exchange(*call, error),
            CallState::Value(call) => self.fail_value_call(&call, error),
            CallState::Page(call) => self.fail_page_call(&call, error),
            CallState::Lookup(_) | CallState::Binding => self.record_failure(error),
            // A later read or sync fetches the missing pages.
            CallState::Trailing(_) => {}
        }
    }

    /// Fails every call for which `is_included`.
    fn abort_calls(&mut self, error: &Error, is_included: impl Fn(&CallState) -> bool) {
        let ids = self.calls.iter().filter(|(_, call)| is_included(call)).map(|(id, _)| *id);
        for id in ids.collect::<Vec<_>>() {
            if let Some(call) = self.calls.remove(&id) {
                self.fail_call(call, error.clone());
            }
        }
    }

    /// Cancels the calls that upload writes or carry the sync `sync_id`, after a timeout.
    pub fn abort_stalled_calls(&mut self, sync_id: Option<SyncId>, error: &Error) {
        self.abort_calls(error, |call| match call {
            CallState::Exchange(call) => {
                call.has_undecided_write() || sync_id.is_some_and(|id| call.carries_sync(id))
            }
            _ => true,
        });
        self.is_unreachable = true;
    }

    /// Stops or resumes all use of the network. Going offline cancels every call and sync.
    pub fn set_offline(&mut self, is_offline: bool) {
        if is_offline {
            self.abort_all(&describe_offline());
            self.state.get_cache().save_working_set();
            // The writes of the next wake have nothing to do with the conflicts of this one.
            if self.state.get_undecided_entry_count() + self.state.get_failed_entry_count() == 0 {
                self.window = WriteWindow::default();
            }
        }
        (self.is_offline, self.is_unreachable) = (is_offline, false);
        self.reset_backoff();
    }

    fn abort_all(&mut self, error: &Error) {
        // The server repeats them when the writes are sent again.
        self.state.deferred_refusals.clear();
        self.is_task_keying = false;
        self.syncs.fail_all(error);
        self.abort_calls(error, |_| true);
    }

    /// Resets the replica if the application has been told `VolumeRecreated`.
    pub fn reset_if_due(&mut self) -> Result<bool> {
        let is_reset = self.state.reset_if_due()?;
        if is_reset {
            self.abort_all(&error!(VolumeRecreated, "the replica was reset"));
            self.tickets.clear();
            self.forget_reads();
            (self.values, self.pages) = Default::default();
        }
        Ok(is_reset)
    }

    /// Returns the number of resets since the replica was created, including one that is due.
    pub fn count_lost_histories(&self) -> u32 {
        self.state.get_reset_count() + u32::from(self.state.ledger.is_reset_due)
    }

    fn reset_backoff(&mut self) {
        (self.backoff, self.undelayed_failure, self.resume_time) = Default::default();
    }

    fn record_failure(&mut self, error: Error) {
        if error.kind.is_transient() {
            // Of several failures before the next poll, the longest requested delay counts.
            if self
                .undelayed_failure
                .as_ref()
                .is_none_or(|other| other.retry_after_ms <= error.retry_after_ms)
            {
                self.undelayed_failure = Some(error.clone());
            }
        }
        let failure_count = self.failure.as_ref().map_or(0, |(count, _)| *count);
        self.failure = Some((failure_count + 1, error));
    }

    fn record_progress(&mut self, count: u64) {
        self.progress_count += count;
        if count > 0 && self.undelayed_failure.is_none() {
            self.backoff = Backoff::default();
        }
    }

    /// Returns the number of failed calls, and the latest failure. The device repeats a call after
    /// a transient failure by itself. After any other, it does so at the next poll.
    pub fn get_failure(&self) -> Option<&(u64, Error)> {
        self.failure.as_ref()
    }

    /// Returns a count of outcomes, staged chunks and synced pages. Each restarts timeouts.
    pub fn get_progress_count(&self) -> u64 {
        self.progress_count
    }

    /// Returns the monotonic time at which the delay after a transient failure ends.
    pub fn get_resume_time(&self) -> Option<Duration> {
        self.resume_time
    }
}
