//! One attempt to move the replica to the head.
//!
//! The move is a single durable record, written only when:
//! - the whole reply has arrived and is durable, or the replica has no snapshot yet;
//! - the pinned queries are readable there, because the server or the device has run them;
//! - every entry that the new snapshot might include has a known outcome, so that no write is
//!   shown twice; and
//! - no entry still needs the old snapshot for its expectations.

use std::sync::Arc;

use lazypage_core::{
    Error, ErrorKind, LeaseId, Lsn, PageSet, Result, TransactionId, bail, count_message_bytes,
    limits::MAX_HELD_PAGES,
    script::Script,
    wire::{Frame, Prefetch, QueryRows, SnapshotInfo, SyncRequest},
};

use crate::{OutboxEntry, PageTransfer, ReplicaState, VolumeIdentity, ledger::Change};

/// A larger summary would delay the wake by more than 16 ms at 1 Mbit/s.
const SUMMARY_BYTE_LIMIT: u32 = 2 << 10;
/// A learned query whose result has grown must not hold up the wake.
const LEARNED_BYTE_LIMIT: u32 = 256 << 10;
/// The limit of a reply with pinned queries. The device fetches the rest as it runs them.
const PINNED_BYTE_LIMIT: u32 = 2 << 20;
/// Pins with more pages or more SQL are *large*. They are not sent, so that an idle sync is small.
const MAX_SENT_PIN_PAGE_COUNT: u64 = 512;
const MAX_SENT_PIN_BYTES: usize = 4 << 10;

/// The receiving side of one sync.
#[derive(Debug)]
pub struct SyncAttempt {
    lease_id: Arc<LeaseId>,
    from: Option<SnapshotInfo>,
    transfer: PageTransfer,
    /// The scripts of the request, each with its name if it is pinned.
    scripts: Vec<(Option<String>, Script)>,
    /// The entries that were undecided and possibly sent when the snapshot was announced.
    undecided_ids: Vec<TransactionId>,
    /// If the request has pinned queries: the declared and the received pages, which include theirs.
    pin_candidates: Option<PageSet>,
    /// Whether a pinned query has exceeded a limit of the server.
    has_unfinished_pin: bool,
    /// Whether the device has run the pinned queries on the new snapshot.
    pub(crate) are_pins_traced: bool,
    pub(crate) slot_owner: Option<u64>,
    accepts_rows: bool,
    /// The result of the first script, if the attempt has ended at it.
    pub(crate) rows: Option<Box<QueryRows>>,
    /// The pinned queries that failed.
    pub failed_pins: Vec<(String, Error)>,
}

impl SyncAttempt {
    /// Returns the snapshot that the server has announced.
    pub fn get_snapshot(&self) -> Option<SnapshotInfo> {
        self.transfer.snapshot
    }

    /// Asks for the rows of the first script of `request`, if the move may precede their pages.
    pub(crate) fn request_rows(&mut self, request: &mut SyncRequest) {
        // A pinned script would come first.
        self.accepts_rows = self.from.is_none() && request.prefetch.pinned_script_count == 0;
        if let (true, Some(sent), Some((_, read))) =
            (self.accepts_rows, request.prefetch.scripts.first_mut(), self.scripts.first())
        {
            (sent.time_ms, request.prefetch.accepts_rows) = (read.time_ms, true);
        }
    }

    /// Returns the receiving side of the rest of the reply, for which the attempt does not wait.
    pub(crate) fn split_transfer(&mut self) -> PageTransfer {
        let PageTransfer { snapshot, identity, .. } = self.transfer;
        std::mem::replace(&mut self.transfer, PageTransfer::create_empty(snapshot, identity))
    }

    /// Notes that no snapshot up to `lsn` includes the write `id`.
    pub(crate) fn exclude_write(&mut self, id: TransactionId, lsn: Lsn) {
        if self.get_snapshot().is_some_and(|snapshot| snapshot.id.lsn <= lsn) {
            self.undecided_ids.retain(|other| *other != id);
        }
    }
}

impl ReplicaState {
    /// Returns whether the device runs the pinned queries itself before it moves.
    pub(crate) fn has_large_pins(&mut self) -> bool {
        self.cache.get_working_set().get_pinned_pages().len() > MAX_SENT_PIN_PAGE_COUNT
            || self.iterate_all_pins().map(|pin| count_message_bytes(&pin)).sum::<usize>()
                > MAX_SENT_PIN_BYTES
    }

    /// Builds a sync that also prefetches for `scripts`. `lease_id` is a new random number.
    pub fn start_sync(
        &mut self,
        lease_id: LeaseId,
        time_ms: u64,
        scripts: &[Script],
    ) -> (SyncRequest, SyncAttempt) {
        self.reclaim_spill_file();
        let from = self.get_snapshot();
        let mut declared = self.list_pages_to_declare();
        // Pages of earlier attempts that were cut off.
        *declared |= &*self.cache.list_pages_after(self.get_lsn(), (MAX_HELD_PAGES / 2) as usize);
        let has_large_pins = self.has_large_pins();
        if !has_large_pins && self.has_pins() {
            // The reply omits declared pages, and the replica moves without running its pins.
            self.cache.remove_unreadable_versions(&declared);
        }
        let held = self.declare_held_pages(&declared, u64::MAX);
        let held_count: u64 = held.iter().map(|group| group.pages.len()).sum();
        let has_undeclared = self
            .cache
            .list_extendable(held_count as usize + 1)
            .iter()
            .any(|index| !declared.contains(index));

        let pins = self.iterate_all_pins().filter(|_| !has_large_pins);
        let mut named_scripts: Vec<_> =
            pins.map(|(name, pin)| (Some(name.clone()), pin.clone())).collect();
        let pinned_script_count = named_scripts.len() as u16;
        let byte_limit =
            Some(if pinned_script_count > 0 { PINNED_BYTE_LIMIT } else { LEARNED_BYTE_LIMIT });
        let summary_byte_limit = match has_undeclared {
            // The summary says which pinned pages are still valid.
            _ if has_large_pins => u32::MAX,
            true => SUMMARY_BYTE_LIMIT,
            false => 0,
        };
        let working_set = self.cache.get_working_set();
        for script in scripts.iter().chain(working_set.iterate_scripts()) {
            if !named_scripts.iter().any(|(_, other)| other == script) {
                named_scripts.push((None, script.clone()));
            }
        }
        let scripts = named_scripts.iter().map(|(_, script)| Script { time_ms, ..script.clone() });
        let (scripts, pages) = (scripts.collect(), working_set.get_raw_pages());
        let held_pages = held.iter().flat_map(|group| group.pages.iter());
        let pin_candidates = (pinned_script_count > 0).then(|| held_pages.collect());

        let lease_id = Arc::new(lease_id);
        self.attempt_leases.retain(|lease| lease.strong_count() > 0);
        self.attempt_leases.push(Arc::downgrade(&lease_id));
        self.ledger.append_change(Change::LeaseRequested(*lease_id));
        let transfer = self.start_transfer(&held);
        let request = SyncRequest {
            from: from.map(|snapshot| snapshot.id),
            lease_id: *lease_id ^ self.instance_id,
            summary_byte_limit,
            prefetch: Prefetch {
                held,
                pages,
                scripts,
                byte_limit,
                pinned_script_count,
                ..Prefetch::default()
            },
            only_if_refused: false,
            slot_owner: None,
            is_replayable: false,
            retryable_writes: Vec::new(),
        };
        let attempt = SyncAttempt {
            lease_id,
            from,
            transfer,
            scripts: named_scripts,
            undecided_ids: Vec::new(),
            pin_candidates,
            has_unfinished_pin: false,
            are_pins_traced: false,
            slot_owner: None,
            accepts_rows: false,
            rows: None,
            failed_pins: Vec::new(),
        };
        (request, attempt)
    }

    /// Makes `request` ask for the changed pages of the working set instead of sending its queries. The
    /// device then runs the pins itself before it moves.
    pub(crate) fn replace_scripts_by_pages(
        &mut self,
        request: &mut SyncRequest,
        attempt: &mut SyncAttempt,
    ) {
        let (prefetch, working_set) = (&mut request.prefetch, self.cache.get_working_set());
        let used = &*working_set.get_recent_pages() | &**working_set.get_pinned_pages();
        for held in &prefetch.held {
            *prefetch.pages |= &*held.pages & &used;
        }
        (prefetch.scripts, prefetch.pinned_script_count) = (Vec::new(), 0);
        (attempt.scripts, attempt.pin_candidates) = (Vec::new(), None);
    }

    /// Applies one frame of the reply, and returns the number of pages in it.
    pub fn apply_sync_frame(&mut self, attempt: &mut SyncAttempt, frame: Frame) -> Result<usize> {
        match frame {
            Frame::Snapshot(snapshot) if attempt.get_snapshot().is_none() => {
                self.accept_snapshot(attempt, snapshot)?;
            }
            Frame::Changes { since, until, pages } if attempt.get_snapshot().is_some() => {
                self.cache.apply_summary(since, until, pages);
            }
            Frame::RetriedWrites(ids) => self.mark_retried_elsewhere(ids),
            Frame::RowidSlot(slot) => {
                attempt
                    .slot_owner
                    .into_iter()
                    .for_each(|owner| self.accept_rowid_slot(owner, slot));
            }
            Frame::ScriptFailed { index, error } => match attempt.scripts.get(index as usize) {
                // An empty `bind` only ends a script early.
                _ if error.kind == ErrorKind::Conflict => {}
                Some((Some(_), _)) if error.kind == ErrorKind::LimitExceeded => {
                    attempt.has_unfinished_pin = true;
                }
                Some((Some(name), _)) => attempt.failed_pins.push((name.clone(), error)),
                Some((None, script)) if error.kind == ErrorKind::LimitExceeded => {
                    self.cache.get_working_set().forget_script(script);
                }
                _ => {}
            },
            frame => {
                if let Frame::Pages(pages) = &frame
                    && let Some(candidates) = &mut attempt.pin_candidates
                {
                    candidates.extend(pages.iter().map(|page| page.index));
                    self.cache.get_working_set().add_pin_candidates(candidates);
                }
                return Ok(self.apply_transfer_frame(&mut attempt.transfer, frame)?.len());
            }
        }
        Ok(0)
    }

    /// Durably binds a new replica to the volume of `snapshot`. Fails if it is bound to another.
    pub(crate) fn bind_volume(&mut self, snapshot: SnapshotInfo) -> Result<VolumeIdentity> {
        let SnapshotInfo { volume_id, page_size, .. } = snapshot;
        if let Some(identity) =
            self.get_identity().filter(|_| self.ledger.restored_id == Some(volume_id))
        {
            return Ok(identity);
        }
        let identity =
            VolumeIdentity { volume_id, page_size, reset_count: self.ledger.reset_count };
        if self.get_identity().is_none() {
            self.ledger.commit_changes(vec![Change::Bound(identity)])?;
        }
        if self.get_identity() != Some(identity) || self.ledger.restored_id.is_some() {
            bail!(VolumeRecreated, "the name now belongs to volume {volume_id}");
        }
        Ok(identity)
    }

    fn accept_snapshot(&mut self, attempt: &mut SyncAttempt, snapshot: SnapshotInfo) -> Result<()> {
        let (identity, id) = (self.bind_volume(snapshot)?, snapshot.id);
        if let Some(from) = attempt.from.filter(|from| id.lsn <= from.id.lsn && id != from.id) {
            let (head, own) = (id.lsn, from.id.lsn);
            bail!(VolumeRecreated, "the head {head} does not follow the replica's snapshot {own}");
        }
        self.cache.set_identity(Some(identity));
        if self.get_latest_known_snapshot().is_none_or(|known| known.lsn < id.lsn) {
            // The cache keeps its pages even if this sync is cut off.
            self.ledger.append_change(Change::SnapshotSeen(id));
        }
        attempt
            .pin_candidates
            .iter()
            .for_each(|it| self.cache.get_working_set().add_pin_candidates(it));
        attempt.transfer.identity = Some(identity);
        attempt.transfer.snapshot = Some(snapshot);
        // The original of a restored replica may have sent any entry that was stored at its opening.
        let undecided = self
            .iterate_undecided_entries()
            .filter(|entry| entry.is_sent || entry.sequence < self.first_new_sequence);
        attempt.undecided_ids = undecided.map(OutboxEntry::get_id).collect();
        Ok(())
    }

    /// Forgets `attempt`, for which the server has taken no lease.
    pub(crate) fn forget_sync(&mut self, attempt: SyncAttempt) {
        self.ledger.append_change(Change::LeasesReleased(vec![*attempt.lease_id]));
    }

    /// Returns whether the reply may lack pages of pinned queries, because it is truncated or the
    /// request did not have them all.
    pub fn needs_pin_trace(&self, attempt: &SyncAttempt) -> bool {
        let SyncAttempt { scripts, transfer, .. } = attempt;
        let is_requested = |pin: &Script| scripts.iter().any(|it| it.0.is_some() && it.1 == *pin);
        let is_current = transfer.snapshot.is_some_and(|it| Some(it.id.lsn) >= self.get_lsn());
        let is_incomplete =
            transfer.is_truncated || transfer.has_dropped_page || attempt.has_unfinished_pin;
        is_current
            && !attempt.are_pins_traced
            && self.has_pins()
            && (is_incomplete || !self.iterate_all_pins().all(|(_, pin)| is_requested(pin)))
    }

    /// Returns the snapshot of `attempt`, and the pinned pages that are not resident there.
    pub(crate) fn list_missing_pinned_pages(
        &mut self,
        attempt: &SyncAttempt,
    ) -> Option<(SnapshotInfo, PageSet)> {
        let snapshot = attempt.get_snapshot()?;
        let pinned = self.cache.get_working_set().get_pinned_pages().clone();
        let pages = pinned.iter().take_while(|&index| index < snapshot.page_count);
        let missing = pages.filter(|&index| !self.cache.contains_page(index, snapshot.id.lsn));
        Some((snapshot, missing.collect()))
    }

    /// Returns the undecided entries that the snapshot of `attempt` may include.
    pub(crate) fn iterate_awaited_entries<'a>(
        &'a self,
        attempt: &'a SyncAttempt,
    ) -> impl Iterator<Item = &'a OutboxEntry> {
        let entries = attempt.undecided_ids.iter().filter_map(|&id| self.find_entry(id));
        entries.filter(|entry| entry.is_undecided())
    }

    /// Returns whether the outbox permits the move of `attempt`.
    pub fn can_finish_sync(&self, attempt: &SyncAttempt) -> bool {
        self.iterate_awaited_entries(attempt).next().is_none()
            && (!self.has_unrecorded_entry_on_snapshot() || self.build_recording_base().is_some())
    }

    /// Returns whether `attempt` may end at its rows, and so before its pages have arrived.
    pub(crate) fn can_finish_at_rows(&self, attempt: &SyncAttempt) -> bool {
        attempt.accepts_rows
            && attempt.get_snapshot().is_some()
            && self.get_snapshot().is_none()
            && !self.has_pins()
            && self.can_finish_sync(attempt)
    }

    /// Moves to the snapshot of a complete reply, unless the replica is already past it.
    pub fn finish_sync(&mut self, attempt: SyncAttempt) -> Result<SnapshotInfo> {
        let SyncAttempt { lease_id, from, mut transfer, pin_candidates, are_pins_traced, .. } =
            attempt;
        let Some(snapshot) = transfer.snapshot else {
            bail!(Internal, "the reply to a sync has no snapshot");
        };
        if let Some(current) = self.get_snapshot().filter(|own| own.id.lsn > snapshot.id.lsn) {
            return Ok(current);
        }
        if let Some(error) = transfer.store_error.take() {
            return Err(error);
        }
        if transfer.is_truncated {
            self.cache.get_working_set().forget_scripts();
        }
        match pin_candidates.filter(|_| !are_pins_traced) {
            Some(pages) => self.cache.get_working_set().replace_pin_candidates(&pages),
            None => self.cache.get_working_set().clear_pin_candidates(),
        }
        self.cache.get_working_set().learn_pages(&transfer.received, false);
        if from.is_some() {
            self.cache
                .record_sync_bytes(transfer.received_bytes.min(LEARNED_BYTE_LIMIT as usize) as u32);
        }
        self.cache.sync()?;
        let mut changes = Vec::new();
        if self.get_recording_base().is_none() {
            // Without a new snapshot, the unrecorded entries stay in the current view.
            let is_new = self.get_snapshot() != Some(snapshot);
            let base = is_new.then(|| self.build_recording_base()).flatten();
            if is_new && base.is_none() && self.has_unrecorded_entry_on_snapshot() {
                bail!(Unavailable, "a queued write still needs the snapshot {:?}", self.get_lsn());
            }
            if base.is_some() || (is_new && self.ledger.recording_base.is_some()) {
                changes.push(Change::RecordingBaseStored(base.map(Box::new)));
            }
        }
        changes.push(Change::Moved { snapshot, lease_id: *lease_id });
        let is_foreign = self.has_foreign_commit_until(snapshot.id.lsn);
        self.commit_changes(changes)?;
        self.foreign_move_count += u64::from(is_foreign);
        drop(transfer);
        self.reclaim_space();
        Ok(snapshot)
    }

    /// Returns whether a commit after the replica's snapshot, up to `end_lsn`, is not in the outbox.
    pub(crate) fn has_foreign_commit_until(&self, end_lsn: Lsn) -> bool {
        let (Some(start_lsn), entries) = (self.get_lsn(), &self.ledger.entries) else {
            return false;
        };
        let applied = entries.get_index().committed.iter();
        let own_commits =
            (applied.take_while(|(lsn, _)| *lsn <= end_lsn)).filter(|(lsn, sequence)| {
                *lsn > start_lsn && entries.get_entry(*sequence).get_commit().is_some()
            });
        (own_commits.count() as u64) < end_lsn - start_lsn
    }
}
