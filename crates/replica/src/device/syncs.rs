//! Syncs, from their request until the replica has moved.

use std::collections::BTreeMap;

use lazypage_core::{
    Access, Error, ErrorKind, Result,
    script::Script,
    wire::{QueryRows, SnapshotInfo, SyncRequest},
};

use super::{Device, Task, Ticket};
use crate::{Backoff, Platform, SyncAttempt};

/// Complete syncs that wait for an undecided write, and that no call waits for. Each holds a lease.
const MAX_ABANDONED_SYNC_COUNT: usize = 4;

/// Identifies a sync that a caller has requested.
pub type SyncId = u64;

/// The result of a sync.
#[derive(Clone, Debug)]
pub struct SyncOutcome {
    /// The replica's snapshot.
    pub snapshot: SnapshotInfo,
    /// The pinned queries that failed.
    pub failed_pins: Vec<(String, Error)>,
    /// Whether [`Task::TracePins`] has run for it.
    pub are_pins_traced: bool,
    /// The result on `snapshot` of the read of [`Device::request_sync_for_read`], if its pages are
    /// still arriving.
    pub rows: Option<Box<QueryRows>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SyncKind {
    Requested(SyncId),
    /// No call waits for it.
    Implicit,
    /// Like `Implicit`, and the server skips it unless a write is refused.
    IfRefused,
}

#[derive(Default)]
struct Request {
    /// Prefetched in addition to the working set.
    scripts: Vec<Script>,
    /// Whether the only script is a read whose rows the server may compute.
    accepts_rows: bool,
    /// See [`Device::request_sync_without_scripts`].
    omits_scripts: bool,
    ticket: Option<Ticket>,
    /// Its snapshot must include the commits of the entries below this sequence.
    end_sequence: u64,
    is_started: bool,
    /// Whether a sync has been sent ahead of the values that are being staged.
    has_early_sync: bool,
    result: Option<Result<SyncOutcome>>,
}

impl Request {
    fn is_unstarted(&self) -> bool {
        !self.is_started && self.result.is_none()
    }
}

pub(super) struct RunningSync {
    pub attempt: SyncAttempt,
    pub kind: SyncKind,
    pub ticket_number: Option<u64>,
}

#[derive(Default)]
pub(super) struct Syncs {
    requests: BTreeMap<SyncId, Request>,
    last_id: SyncId,
    finished_count: u64,
    /// The syncs whose reply is complete, oldest first.
    received: Vec<RunningSync>,
    /// The sync whose pinned queries the driver is running.
    traced: Option<RunningSync>,
}

impl Syncs {
    /// Returns a request that needs only entries below `end_sequence`.
    pub fn find_unstarted_request(&self, end_sequence: u64) -> Option<SyncId> {
        let is_ready =
            |request: &Request| request.is_unstarted() && request.end_sequence <= end_sequence;
        self.requests.iter().find(|(_, request)| is_ready(request)).map(|(id, _)| *id)
    }

    pub fn has_unstarted_request(&self) -> bool {
        self.find_unstarted_request(u64::MAX).is_some()
    }

    /// Returns `true` once for each request that waits for an upload.
    pub fn take_early_sync(&mut self) -> bool {
        let mut waiting = self.requests.values_mut().filter(|request| request.is_unstarted());
        waiting.any(|request| !std::mem::replace(&mut request.has_early_sync, true))
    }

    fn find_request(&mut self, kind: SyncKind) -> Option<&mut Request> {
        let SyncKind::Requested(id) = kind else { return None };
        self.requests.get_mut(&id)
    }

    pub fn find_ticket(&self, kind: SyncKind) -> Option<&Ticket> {
        let SyncKind::Requested(id) = kind else { return None };
        self.requests.get(&id)?.ticket.as_ref()
    }

    pub fn restart_request(&mut self, kind: SyncKind) {
        self.find_request(kind).into_iter().for_each(|request| request.is_started = false);
    }

    fn set_result(&mut self, kind: SyncKind, result: Result<SyncOutcome>) {
        if let Some(request) = self.find_request(kind) {
            request.result.get_or_insert(result);
        }
    }

    pub fn iterate_received(&self) -> impl Iterator<Item = &RunningSync> {
        self.received.iter().chain(&self.traced)
    }

    pub fn iterate_received_mut(&mut self) -> impl Iterator<Item = &mut RunningSync> {
        self.received.iter_mut()
    }

    pub fn add_received(&mut self, sync: RunningSync) {
        self.received.push(sync);
        let is_abandoned = |sync: &RunningSync| match sync.kind {
            SyncKind::Requested(id) => !self.requests.contains_key(&id),
            SyncKind::Implicit | SyncKind::IfRefused => true,
        };
        let abandoned_count = self.received.iter().filter(|sync| is_abandoned(sync)).count();
        let excess_count = abandoned_count.saturating_sub(MAX_ABANDONED_SYNC_COUNT);
        self.received.extract_if(.., |sync| is_abandoned(sync)).take(excess_count).for_each(drop);
    }

    pub fn fail_all(&mut self, error: &Error) {
        self.received.clear();
        self.traced = None;
        for request in self.requests.values_mut() {
            request.result.get_or_insert_with(|| Err(error.clone()));
        }
    }
}

impl Device {
    fn add_sync_request(&mut self, request: Request) -> SyncId {
        let end_sequence = self.state.ledger.entries.get_next_sequence();
        self.syncs.last_id += 1;
        self.syncs.requests.insert(self.syncs.last_id, Request { end_sequence, ..request });
        self.syncs.last_id
    }

    /// Requests a sync that follows the upload of the outbox, and also prefetches for `scripts`.
    /// The request stays until [`Self::remove_sync_request`].
    pub fn request_sync(&mut self, scripts: Vec<Script>, ticket: Option<Ticket>) -> SyncId {
        self.add_sync_request(Request { scripts, ticket, ..Request::default() })
    }

    /// Like [`Self::request_sync`], for a `read` that has the same result on any machine.
    pub fn request_sync_for_read(&mut self, read: Script) -> SyncId {
        let request = Request { scripts: vec![read], accepts_rows: true, ..Request::default() };
        self.add_sync_request(request)
    }

    /// Like [`Self::request_sync`], for a replica that is only a few commits behind. The server runs no
    /// SQL for it. A pinned query that has come to need another page costs a further round trip.
    pub fn request_sync_without_scripts(&mut self) -> SyncId {
        self.add_sync_request(Request { omits_scripts: true, ..Request::default() })
    }

    /// Returns the result of the sync `id`, once it has one.
    pub fn get_sync_result(&self, id: SyncId) -> Option<&Result<SyncOutcome>> {
        self.syncs.requests.get(&id)?.result.as_ref()
    }

    /// Returns the number of syncs that have succeeded, including those sent ahead of an upload.
    pub fn get_finished_sync_count(&self) -> u64 {
        self.syncs.finished_count
    }

    /// Forgets the request `id`. A reply that is on its way still moves the replica.
    pub fn remove_sync_request(&mut self, id: SyncId) {
        self.syncs.requests.remove(&id);
    }

    pub(super) fn start_sync(
        &mut self,
        platform: &dyn Platform,
        kind: SyncKind,
        ticket_number: Option<u64>,
    ) -> (SyncRequest, RunningSync) {
        let (scripts, accepts_rows) =
            self.syncs.find_request(kind).map_or((&[][..], false), |it| {
                it.is_started = true;
                (&it.scripts, it.accepts_rows)
            });
        let (lease_id, time_ms) = (platform.generate_random_number(), platform.get_unix_time_ms());
        let (mut request, mut attempt) = self.state.start_sync(lease_id, time_ms, scripts);
        if accepts_rows {
            attempt.request_rows(&mut request);
        }
        if self.syncs.find_request(kind).is_some_and(|request| request.omits_scripts) {
            self.state.replace_scripts_by_pages(&mut request, &mut attempt);
        }
        request.only_if_refused = kind == SyncKind::IfRefused;
        if self.access != Some(Access::Read) {
            request.slot_owner = self.state.choose_slot_owner(lease_id);
            attempt.slot_owner = request.slot_owner;
        }
        (request, RunningSync { attempt, kind, ticket_number })
    }

    /// Repeats a requested sync after a transient `error`, and otherwise ends it.
    pub(super) fn fail_sync(&mut self, kind: SyncKind, error: Error) {
        if !error.kind.is_transient() {
            self.syncs.set_result(kind, Err(error));
        } else if self.syncs.find_request(kind).is_some() {
            self.syncs.restart_request(kind);
            self.record_failure(error);
        }
    }

    /// Returns whether [`Task::RecordWrites`] must compute a token's successor on the current snapshot.
    pub(super) fn needs_successors(&self) -> bool {
        let last = self.state.ledger.entries.get_index().without_successor.last();
        last.is_some_and(|sequence| *sequence > self.unrecordable_sequence)
            && self.state.get_snapshot().is_some()
    }

    /// Moves the replica for each complete sync that the outbox and the pins permit.
    pub(super) fn finish_syncs(&mut self) {
        for mut sync in std::mem::take(&mut self.syncs.received) {
            if !self.state.can_finish_sync(&sync.attempt)
                || self.needs_successors()
                || self.state.needs_pin_trace(&sync.attempt)
            {
                self.syncs.received.push(sync);
                continue;
            }
            let failed_pins = std::mem::take(&mut sync.attempt.failed_pins);
            let (are_pins_traced, rows) = (sync.attempt.are_pins_traced, sync.attempt.rows.take());
            let served = sync.attempt.get_snapshot();
            let result = self.move_replica(sync.attempt);
            self.syncs.finished_count += u64::from(result.is_ok());
            // Another sync may have moved the replica further.
            let rows = rows.filter(|_| result.as_ref().ok() == served.as_ref());
            if result.is_ok() && sync.ticket_number.is_some() {
                self.granted_ticket = sync.ticket_number;
            }
            if self.state.get_undecided_entry_count() == 0 {
                self.backoff = Backoff::default();
            }
            if result.is_ok() && self.restart_if_commit_is_missing(sync.kind) {
                continue;
            }
            let outcome = |snapshot| SyncOutcome { snapshot, failed_pins, are_pins_traced, rows };
            self.syncs.set_result(sync.kind, result.map(outcome));
        }
    }

    /// Repeats a requested sync that the server has served before a write that was in flight.
    /// Returns whether it does. The repetition follows the outcome, so one suffices.
    fn restart_if_commit_is_missing(&mut self, kind: SyncKind) -> bool {
        let Some(request) = self.syncs.find_request(kind) else { return false };
        let end_sequence = std::mem::take(&mut request.end_sequence);
        let mut committed = self.state.ledger.entries.get_index().committed.iter();
        let is_missing = committed.any(|(_, sequence)| *sequence < end_sequence);
        request.is_started &= !is_missing;
        is_missing
    }

    pub(super) fn start_pin_trace(&mut self) -> Option<Task> {
        let mut received = self.syncs.received.iter();
        let position = received.position(|sync| self.state.needs_pin_trace(&sync.attempt))?;
        let sync = self.syncs.received.remove(position);
        let (snapshot, pages) = self.state.list_missing_pinned_pages(&sync.attempt)?;
        self.syncs.traced = Some(sync);
        Some(Task::TracePins { snapshot, pages })
    }

    /// Ends [`Task::TracePins`]. `result` has the pinned queries that failed.
    pub fn handle_pins_traced(&mut self, result: Result<Vec<(String, Error)>>) {
        self.task_sequence = None;
        let Some(mut sync) = self.syncs.traced.take() else { return };
        match result {
            Ok(failed_pins) => {
                (sync.attempt.failed_pins, sync.attempt.are_pins_traced) = (failed_pins, true);
                self.syncs.received.insert(0, sync);
                self.record_progress(1);
                self.finish_syncs();
            }
            // Only an administrator ends the lease of a sync in progress.
            Err(error) if error.kind == ErrorKind::SnapshotExpired => {
                self.fail_sync(sync.kind, Error { kind: ErrorKind::Unavailable, ..error });
            }
            Err(error) => self.fail_sync(sync.kind, error),
        }
    }
}
