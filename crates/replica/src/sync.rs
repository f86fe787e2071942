//! One attempt to move the replica to the head.
//!
//! The move is a single durable record, written only when:
//! - the whole reply has arrived and is durable, so the working set is readable there;
//! - every entry that the new snapshot might include has a known outcome, so that no write is
//!   shown twice; and
//! - no entry still needs the old snapshot for its expectations.

use std::sync::Arc;

use lazypage_core::{
    Error, ErrorKind, LeaseId, Result, TransactionId, bail,
    limits::MAX_HELD_PAGES,
    script::Script,
    wire::{Frame, Prefetch, SnapshotInfo, SyncRequest},
};

use crate::{OutboxEntry, PageTransfer, ReplicaState, VolumeIdentity, ledger::Change};

/// A larger summary would delay the wake by more than 16 ms at 1 Mbit/s.
const SUMMARY_BYTE_LIMIT: u32 = 2 << 10;
/// A learned query whose result has grown must not hold up the wake. Pins have no limit.
const LEARNED_BYTE_LIMIT: u32 = 256 << 10;

/// The receiving side of one sync.
#[derive(Debug)]
pub struct SyncAttempt {
    lease_id: Arc<LeaseId>,
    from: Option<SnapshotInfo>,
    transfer: PageTransfer,
    /// The scripts of the request, each with its name if it is pinned.
    scripts: Vec<(Option<String>, Script)>,
    /// The entries that were sent and undecided when the snapshot was announced.
    undecided_ids: Vec<TransactionId>,
    /// The pinned queries that failed.
    pub failed_pins: Vec<(String, Error)>,
}

impl SyncAttempt {
    /// Returns the snapshot that the server has announced.
    pub fn get_snapshot(&self) -> Option<SnapshotInfo> {
        self.transfer.snapshot
    }
}

impl ReplicaState {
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
        let held = self.declare_held_pages(&declared, u64::MAX);
        let held_count: u64 = held.iter().map(|group| group.pages.len()).sum();
        let has_undeclared = self
            .cache
            .list_extendable(held_count as usize + 1)
            .iter()
            .any(|index| !declared.contains(index));

        let pins = self.ledger.pins.iter().map(|(name, pin)| (Some(name.clone()), pin.clone()));
        let mut named_scripts: Vec<_> = pins.collect();
        let byte_limit = named_scripts.is_empty().then_some(LEARNED_BYTE_LIMIT);
        let working_set = self.cache.get_working_set();
        for script in scripts.iter().chain(working_set.iterate_scripts()) {
            if !named_scripts.iter().any(|(_, other)| other == script) {
                named_scripts.push((None, script.clone()));
            }
        }
        let scripts = named_scripts.iter().map(|(_, script)| Script { time_ms, ..script.clone() });
        let (scripts, pages) = (scripts.collect(), working_set.get_raw_pages());

        let lease_id = Arc::new(lease_id);
        self.attempt_leases.retain(|lease| lease.strong_count() > 0);
        self.attempt_leases.push(Arc::downgrade(&lease_id));
        self.ledger.append_change(Change::LeaseRequested(*lease_id));
        let transfer = self.start_transfer(&held);
        let request = SyncRequest {
            from: from.map(|snapshot| snapshot.id),
            lease_id: *lease_id ^ self.lease_mask,
            summary_byte_limit: if has_undeclared { SUMMARY_BYTE_LIMIT } else { 0 },
            prefetch: Prefetch {
                held,
                pages,
                scripts,
                byte_limit,
                pinned_script_count: self.ledger.pins.len() as u16,
                prelude: Vec::new(),
            },
            only_if_refused: false,
            slot_owner: None,
        };
        let attempt = SyncAttempt {
            lease_id,
            from,
            transfer,
            scripts: named_scripts,
            undecided_ids: Vec::new(),
            failed_pins: Vec::new(),
        };
        (request, attempt)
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
            Frame::ScriptFailed { index, error } => match attempt.scripts.get(index as usize) {
                // An empty `bind` only ends a script early.
                _ if error.kind == ErrorKind::Conflict => {}
                Some((Some(name), _)) => attempt.failed_pins.push((name.clone(), error)),
                Some((None, script)) if error.kind == ErrorKind::LimitExceeded => {
                    self.cache.get_working_set().forget_script(script);
                }
                _ => {}
            },
            frame => return Ok(self.apply_transfer_frame(&mut attempt.transfer, frame)?.len()),
        }
        Ok(0)
    }

    fn accept_snapshot(&mut self, attempt: &mut SyncAttempt, snapshot: SnapshotInfo) -> Result<()> {
        let SnapshotInfo { volume_id, page_size, id, .. } = snapshot;
        let identity =
            VolumeIdentity { volume_id, page_size, reset_count: self.ledger.reset_count };
        if self.get_identity().is_none() {
            self.ledger.commit_changes(vec![Change::Bound(identity)])?;
        }
        if self.get_identity() != Some(identity) {
            bail!(VolumeRecreated, "the name now belongs to volume {volume_id}");
        }
        if let Some(from) = attempt.from.filter(|from| id.lsn <= from.id.lsn && id != from.id) {
            let (head, own) = (id.lsn, from.id.lsn);
            bail!(VolumeRecreated, "the head {head} does not follow the replica's snapshot {own}");
        }
        self.cache.set_identity(Some(identity))?;
        attempt.transfer.identity = Some(identity);
        attempt.transfer.snapshot = Some(snapshot);
        let undecided = self.get_entries().iter().filter(|e| e.is_undecided() && e.is_sent);
        attempt.undecided_ids = undecided.map(OutboxEntry::get_id).collect();
        Ok(())
    }

    /// Returns whether the reply lacks pages of pinned queries that another attempt would get,
    /// because it was truncated or a query has been pinned since.
    pub fn needs_continuation(&self, attempt: &SyncAttempt) -> bool {
        let SyncAttempt { scripts, transfer, .. } = attempt;
        let is_requested = |pin: &Script| scripts.iter().any(|(_, script)| script == pin);
        let pins = &self.ledger.pins;
        !pins.values().all(is_requested)
            || (!pins.is_empty() && transfer.is_truncated && !transfer.received.is_empty())
    }

    /// Returns whether the outbox permits the move of `attempt`.
    pub fn can_finish_sync(&self, attempt: &SyncAttempt) -> bool {
        !self.get_entries().iter().any(|entry| {
            entry.needs_recording()
                || (entry.is_undecided() && attempt.undecided_ids.contains(&entry.get_id()))
        })
    }

    /// Moves to the snapshot of a complete reply, unless the replica is already past it.
    pub fn finish_sync(&mut self, attempt: SyncAttempt) -> Result<SnapshotInfo> {
        let SyncAttempt { lease_id, mut transfer, .. } = attempt;
        let Some(snapshot) = transfer.snapshot else {
            bail!(Internal, "the reply to a sync has no snapshot");
        };
        if let Some(current) = self.get_snapshot().filter(|own| own.id.lsn > snapshot.id.lsn) {
            return Ok(current);
        }
        if let Some(error) = transfer.store_error.take() {
            return Err(error);
        }
        self.cache.get_working_set().learn_pages(&transfer.received, false);
        self.cache.sync()?;
        self.ledger.commit_changes(vec![Change::Moved { snapshot, lease_id: *lease_id }])?;
        drop(transfer);
        self.reclaim_space();
        Ok(snapshot)
    }
}
