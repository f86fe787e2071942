//! The outbox: every write, from before it is sent until the replica's snapshot includes it.
//!
//! Invariants:
//! - An entry is durable, and marked as sent, before any request carries it.
//! - An entry leaves only when it is committed, or when the application retries or discards it.
//! - Only the server refuses an entry, since another copy of the replica may have committed it. An
//!   entry that cannot succeed here is cancelled: the server records a refusal for its id, or
//!   returns the outcome that the id already has.
//! - An entry that requires one that is not live is not live either, unless it is committed.
//! - A retry keeps its id unless the server has recorded a refusal for it. Then the new id is
//!   derived from the old one, so two copies of a replica that both retry apply the write once.

use std::{collections::HashSet, sync::Arc};

use lazypage_core::{
    Error, ErrorKind, Outcome, Result, TransactionId, bail, error,
    limits::{self, check_limit},
    script::Script,
};

use crate::{EntryState, OutboxEntry, ReplicaState, WriteMode, ledger::Change};

const MAX_ENTRY_COUNT: usize = 16_384;
/// Encoded bytes of all entries, which are held in memory. Spilled pages do not count.
const MAX_OUTBOX_BYTES: usize = 512 << 20;
/// Above this many, new writes are refused. Dropping one would let a write name the wrong row.
const MAX_UNREPORTED_REASSIGNMENTS: usize = 1024;

impl ReplicaState {
    /// Returns all entries in order.
    pub fn get_entries(&self) -> &[OutboxEntry] {
        &self.ledger.entries
    }

    /// Returns the entry with `id`.
    pub fn find_entry(&self, id: TransactionId) -> Option<&OutboxEntry> {
        self.ledger.find_entry(id)
    }

    /// Returns the entries that reads should see on top of the snapshot.
    pub fn iterate_live_entries(&self) -> impl Iterator<Item = &OutboxEntry> {
        self.ledger.entries.iter().filter(|entry| entry.is_live())
    }

    fn get_entry(&self, id: TransactionId) -> Result<&OutboxEntry> {
        self.find_entry(id).ok_or_else(|| error!(InvalidArgument, "the outbox has no write {id}"))
    }

    /// Adds to `entry.requires` those of `earlier_entries` that it depends on.
    fn add_dependencies(
        earlier_entries: &[OutboxEntry],
        entry: &mut OutboxEntry,
        candidates: &[TransactionId],
        requires_all: bool,
    ) {
        let sources = entry.find_rowid_sources(earlier_entries.iter().filter(|it| !it.is_reported));
        let mut sources = sources.into_iter().peekable();
        for earlier in earlier_entries {
            let is_candidate = earlier.is_queued() || candidates.contains(&earlier.get_id());
            if sources.next_if(|source| source.get_id() == earlier.get_id()).is_some()
                || (requires_all && earlier.is_queued())
                || (is_candidate && entry.depends_on(earlier))
            {
                entry.add_requirement(earlier);
            }
        }
    }

    /// Stores `entry` durably. `seen` are the entries that were visible when it was built. With
    /// `requires_all`, it depends on every queued entry.
    pub fn enqueue_entry(
        &mut self,
        mut entry: OutboxEntry,
        seen: &[TransactionId],
        requires_all: bool,
    ) -> Result<()> {
        if self.find_entry(entry.get_id()).is_some() {
            bail!(TransactionIdReused, "the outbox already has a write {}", entry.get_id());
        }
        // The id may have been chosen before the first sync.
        entry.reference.created_lsn = entry.reference.created_lsn.or(self.get_lsn());
        Self::add_dependencies(self.get_entries(), &mut entry, seen, requires_all);
        entry.byte_count = lazypage_core::count_message_bytes(&entry);
        let entries = self.get_entries();
        let outbox_bytes: usize = entries.iter().map(|entry| entry.byte_count).sum();
        if entry.mode != WriteMode::Strict {
            check_limit("the script's size in bytes", entry.byte_count, limits::MAX_SCRIPT_BYTES)?;
        }
        check_limit(
            "the outbox's size in bytes",
            outbox_bytes.saturating_add(entry.byte_count),
            MAX_OUTBOX_BYTES,
        )?;
        check_limit("the outbox's write count", entries.len() + 1, MAX_ENTRY_COUNT)?;
        entry.check_requirement_count()?;
        check_limit(
            "the number of reassigned rowid ranges that await a sync",
            self.get_reassigned_rowids().len(),
            MAX_UNREPORTED_REASSIGNMENTS,
        )?;
        if entry.pages.as_ref().is_some_and(|pages| pages.is_spilled()) {
            self.retain_spilled_pages();
        }
        let id = entry.get_id();
        self.ledger.commit_changes(vec![Change::EntryStored(Box::new(entry))])?;
        self.check_reassigned_rowids(id);
        self.cancel_dependents();
        Ok(())
    }

    /// Replaces the script of `id` with a recording of it, or one with pinned rowids. `seen` are
    /// the entries that a first recording ran on, unless they are still queued.
    pub fn amend_script(&mut self, id: TransactionId, mut script: Script, seen: &[TransactionId]) {
        let Some(entry) = self.find_entry(id) else { return };
        if !(entry.is_live() || entry.lacks_expectations()) {
            return;
        }
        // Another thread may have pinned rowids since `script` was recorded.
        for range in entry.get_pinned_rowids() {
            if !script.rowids.pinned.contains(range) {
                script.rowids.pinned.push(range.clone());
            }
        }
        let mut entry = OutboxEntry { script: Some(Arc::new(script)), ..entry.clone() };
        if !std::mem::replace(&mut entry.is_recorded, true) {
            let earlier_entries = self.get_entries().split(|other| other.get_id() == id).next();
            Self::add_dependencies(earlier_entries.unwrap_or_default(), &mut entry, seen, false);
        }
        if let Err(error) = entry.check_requirement_count()
            && entry.is_queued()
        {
            entry.state = EntryState::Cancelling(error);
        }
        self.ledger.append_change(Change::EntryStored(Box::new(entry)));
        self.cancel_dependents();
    }

    /// Applies the server's final answer for `id`.
    pub fn apply_outcome(&mut self, id: TransactionId, outcome: Outcome) {
        let Some(entry) = self.find_entry(id).filter(|entry| entry.is_undecided()) else { return };
        let was_live = entry.is_live();
        let is_recorded =
            !matches!(&outcome, Outcome::Refused(error) if error.kind == ErrorKind::StaleSnapshot);
        let outcome = match outcome {
            Outcome::Refused(error) => Outcome::Refused(entry.explain_refusal(error)),
            success => success,
        };
        let moved_rowids = match (&outcome, &entry.script, &entry.pages) {
            (Outcome::Committed { rows, .. }, Some(script), None) => script.find_moved_rowids(rows),
            _ => Vec::new(),
        };
        let state = match &outcome {
            Outcome::Committed { snapshot, rows } => Some(EntryState::Committed {
                snapshot: *snapshot,
                rowids: rows.inserted_rowids.clone(),
            }),
            Outcome::Unchanged { .. } => None,
            Outcome::Refused(_) if entry.state == EntryState::Discarding => None,
            Outcome::Refused(error) if error.kind == ErrorKind::OutcomeUnknown => {
                Some(EntryState::Unknown(error.clone()))
            }
            Outcome::Refused(error) => {
                Some(EntryState::Refused { error: error.clone(), is_recorded })
            }
        };
        // These precede the outcome in the journal, so that a crash cannot keep it without them.
        for range in &moved_rowids {
            self.ledger.append_change(Change::RowidsReassigned((id, range.clone())));
        }
        self.ledger.append_change(
            state.map_or(Change::EntryRemoved(id), |state| Change::EntryDecided(id, state)),
        );
        if was_live && matches!(outcome, Outcome::Refused(_)) {
            self.cancel_dependents();
        }
        if let Outcome::Committed { snapshot, .. } = &outcome {
            let known = self.latest_commit.filter(|known| known.lsn > snapshot.lsn);
            self.latest_commit = known.or(Some(*snapshot));
        }
        self.cancel_rowid_users(&moved_rowids);
        self.outcomes.push((id, outcome));
    }

    /// Asks the server to refuse `id` with `error`. Returns `false` if `id` is not queued.
    pub fn cancel_entry(&mut self, id: TransactionId, error: Error) -> bool {
        let is_queued = self.find_entry(id).is_some_and(OutboxEntry::is_queued);
        if is_queued {
            self.ledger.append_change(Change::EntryDecided(id, EntryState::Cancelling(error)));
            self.cancel_dependents();
        }
        is_queued
    }

    /// Cancels the queued entries that require one that is not live, transitively.
    pub(crate) fn cancel_dependents(&mut self) {
        let mut failed_ids = HashSet::new();
        let mut changes = Vec::new();
        for entry in self.get_entries().iter().skip_while(|entry| entry.is_live()) {
            let cause = entry.requires.iter().find(|required| failed_ids.contains(&required.id));
            let cause = cause.filter(|_| entry.is_queued());
            if let Some(cause) = cause {
                let error = error!(
                    Blocked,
                    "this write depends on write {}, which did not succeed", cause.id
                );
                changes.push(Change::EntryDecided(entry.get_id(), EntryState::Cancelling(error)));
            }
            if cause.is_some() || !entry.is_live() {
                failed_ids.insert(entry.get_id());
            }
        }
        changes.into_iter().for_each(|change| self.ledger.append_change(change));
    }

    /// Records that the application has been told of the failed entries for which `is_included`.
    /// It then knows that their rowids are void, so new writes no longer depend on them.
    pub fn mark_failures_reported(&mut self, is_included: impl Fn(TransactionId) -> bool) {
        let failed =
            self.get_entries().iter().filter(|it| it.get_error().is_some() && !it.is_reported);
        for id in failed.map(OutboxEntry::get_id).filter(|&id| is_included(id)).collect::<Vec<_>>()
        {
            self.ledger.append_change(Change::EntryReported(id));
        }
    }

    /// Returns the outcomes since the last call, including those decided on the device.
    pub fn take_outcomes(&mut self) -> Vec<(TransactionId, Outcome)> {
        std::mem::take(&mut self.outcomes)
    }

    /// Queues a failed entry again, last, and returns its id.
    ///
    /// The entries that it blocked follow it, unless `is_forced`: a forced write may do something
    /// else than what they were built on.
    pub fn retry_entry(&mut self, id: TransactionId, is_forced: bool) -> Result<TransactionId> {
        self.requeue_entry(id, is_forced, !is_forced)
    }

    /// If `id` has the refusal of an earlier write with the same supplied id, queues it again and
    /// returns its new id. The entries that it blocked stay blocked, since that has been reported.
    pub fn retry_if_refusal_is_obsolete(&mut self, id: TransactionId) -> Option<TransactionId> {
        self.find_entry(id).filter(|entry| entry.has_obsolete_refusal())?;
        self.requeue_entry(id, false, false).ok()
    }

    fn requeue_entry(
        &mut self,
        id: TransactionId,
        is_forced: bool,
        includes_blocked: bool,
    ) -> Result<TransactionId> {
        let entry = self.get_entry(id)?;
        if entry.get_error().is_none() {
            bail!(InvalidArgument, "write {id} has not been refused");
        }
        let mut retries = vec![(id, entry.build_retry(is_forced, self.get_lsn())?)];
        for entry in self.get_entries().iter().filter(|_| includes_blocked) {
            if entry.is_blocked() && retries.iter().any(|(id, _)| entry.requires_id(*id)) {
                retries.extend(
                    entry
                        .build_retry(false, self.get_lsn())
                        .ok()
                        .map(|retry| (entry.get_id(), retry)),
                );
            }
        }
        let renamed: Vec<_> = retries.iter().map(|(id, retry)| (*id, retry.reference)).collect();
        let mut changes = if is_forced { self.revoke_pinned_rowids(id) } else { Vec::new() };
        let is_kept = |entry: &&OutboxEntry| {
            !is_forced && renamed.iter().all(|(id, _)| *id != entry.get_id())
        };
        let mut requeued = Vec::<OutboxEntry>::new();
        for (previous_id, mut retry) in retries {
            retry.requires = (retry.requires.iter())
                .filter_map(|required| {
                    let renamed = renamed.iter().find(|(id, _)| *id == required.id);
                    let kept = self.find_entry(required.id);
                    let kept =
                        kept.filter(|kept| !is_forced && kept.state != EntryState::Discarding);
                    renamed.map(|(_, reference)| *reference).or(kept.map(|entry| entry.reference))
                })
                .collect();
            let earlier = self.get_entries().iter().filter(is_kept).chain(&requeued);
            for source in retry.find_rowid_sources(earlier) {
                retry.add_requirement(source);
            }
            retry.check_requirement_count()?;
            requeued.push(retry.clone());
            // An earlier retry of a write with the same supplied id may still be in the outbox.
            let removed_ids = [previous_id, retry.get_id()];
            retry.is_sent |= self.find_entry(retry.get_id()).is_some_and(|entry| entry.is_sent);
            changes.extend(removed_ids.map(Change::EntryRemoved));
            changes.push(Change::EntryStored(retry.into()));
        }
        self.ledger.commit_changes(changes)?;
        self.cancel_dependents();
        Ok(renamed[0].1.id)
    }

    /// Removes a refused entry whose caller has been told. After a crash it may be there again.
    pub fn forget_refused_entry(&mut self, id: TransactionId) {
        let changes = self.revoke_pinned_rowids(id).into_iter().chain([Change::EntryRemoved(id)]);
        changes.for_each(|change| self.ledger.append_change(change));
    }

    /// Removes an entry that waits for the application, or cancels one that has not been sent.
    pub fn discard_entry(&mut self, id: TransactionId) -> Result<()> {
        let entry = self.get_entry(id)?;
        if entry.is_sent && entry.is_live() {
            bail!(InvalidArgument, "write {id} has been sent: sync to learn its outcome");
        }
        let stub = OutboxEntry::new(entry.reference, entry.digest, entry.mode);
        let stub = OutboxEntry { is_sent: entry.is_sent, state: EntryState::Discarding, ..stub };
        let removal = match entry.get_error() {
            Some(_) => Change::EntryRemoved(id),
            None => Change::EntryStored(Box::new(stub)),
        };
        let mut changes = self.revoke_pinned_rowids(id);
        changes.push(removal);
        self.ledger.commit_changes(changes)?;
        self.cancel_dependents();
        Ok(())
    }

    /// Removes the discarded entries without an answer from the server, for a device that may not
    /// send their cancellations.
    pub fn abandon_discarded_entries(&mut self) {
        let discarded =
            self.get_entries().iter().filter(|entry| entry.state == EntryState::Discarding);
        for id in discarded.map(OutboxEntry::get_id).collect::<Vec<_>>() {
            let error =
                error!(OutcomeUnknown, "write {id} was discarded, and the token cannot cancel it");
            self.apply_outcome(id, Outcome::Refused(error));
        }
    }
}
