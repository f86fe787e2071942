//! The outbox: every write, from before it is sent until the replica's snapshot includes it.
//!
//! Invariants:
//! - An entry is durable, and marked as sent, before any request carries it.
//! - An entry leaves only when it is committed, or when the application retries or discards it.
//! - A retry keeps its id unless the server has recorded a refusal for it. Then the new id is
//!   derived from the old one, so two copies of a replica that both retry apply the write once.

use std::sync::Arc;

use lazypage_core::{
    Error, ErrorKind, Outcome, Result, TransactionId, bail, error,
    limits::{self, check_limit},
    script::Script,
};

use crate::{EntryState, OutboxEntry, ReplicaState, WriteMode, ledger::Change};

const MAX_ENTRY_COUNT: usize = 16_384;
/// Encoded bytes of all entries, which are held in memory. Spilled pages do not count.
const MAX_OUTBOX_BYTES: usize = 512 << 20;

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
        self.ledger.entries.iter().filter(|entry| entry.get_error().is_none())
    }

    fn get_entry(&self, id: TransactionId) -> Result<&OutboxEntry> {
        self.find_entry(id).ok_or_else(|| error!(InvalidArgument, "the outbox has no write {id}"))
    }

    /// Adds to `entry.requires` the entries before it that it depends on.
    pub(crate) fn add_dependencies(
        &self,
        entry: &mut OutboxEntry,
        candidates: &[TransactionId],
        requires_all: bool,
    ) {
        let id = entry.get_id();
        for earlier in self.ledger.entries.iter().take_while(|earlier| earlier.get_id() != id) {
            let is_candidate = earlier.is_queued() || candidates.contains(&earlier.get_id());
            let is_required = (requires_all && earlier.is_queued())
                || (is_candidate && entry.depends_on(earlier));
            if is_required && !entry.requires_id(earlier.get_id()) {
                // Requirements are transitive, so a chain of edits names one predecessor each.
                entry.requires.retain(|required| !earlier.requires_id(required.id));
                entry.requires.push(earlier.reference);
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
        self.add_dependencies(&mut entry, seen, requires_all);
        entry.byte_count = postcard::experimental::serialized_size(&entry).unwrap_or(usize::MAX);
        let entries = self.get_entries();
        let outbox_bytes: usize = entries.iter().map(|entry| entry.byte_count).sum();
        if entry.mode != WriteMode::Strict {
            check_limit("the script's size in bytes", entry.byte_count, limits::MAX_SCRIPT_BYTES)?;
        }
        check_limit(
            "the outbox's size in bytes",
            outbox_bytes + entry.byte_count,
            MAX_OUTBOX_BYTES,
        )?;
        check_limit("the outbox's write count", entries.len() + 1, MAX_ENTRY_COUNT)?;
        check_limit("the required write count", entry.requires.len(), limits::MAX_REQUIRED_WRITES)?;
        if entry.pages.as_ref().is_some_and(|pages| pages.is_spilled()) {
            self.retain_spilled_pages();
        }
        self.ledger.commit_changes(vec![Change::EntryStored(Box::new(entry))])?;
        self.block_dependents(|entry| !entry.is_sent);
        Ok(())
    }

    /// Replaces the script of `id` with a recording of it, or one with pinned rowids.
    pub fn amend_script(&mut self, id: TransactionId, script: Script) {
        let Some(entry) = self.find_entry(id) else { return };
        let mut entry = OutboxEntry { script: Some(Arc::new(script)), ..entry.clone() };
        if !std::mem::replace(&mut entry.is_recorded, true) && !entry.is_sent {
            self.add_dependencies(&mut entry, &[], false);
        }
        self.ledger.note_change(Change::EntryStored(Box::new(entry)));
    }

    /// Applies the server's final answer for `id`.
    pub fn apply_outcome(&mut self, id: TransactionId, outcome: Outcome) {
        let Some(entry) = self.find_entry(id).filter(|entry| entry.is_queued()) else { return };
        let change = match &outcome {
            Outcome::Committed { snapshot, rows } => {
                let rowids = rows.inserted_rowids.clone();
                Change::EntryDecided(id, EntryState::Committed { snapshot: *snapshot, rowids })
            }
            Outcome::Unchanged { .. } => Change::EntryRemoved(id),
            Outcome::Refused(error) if error.kind == ErrorKind::OutcomeUnknown => {
                return self.fail_entry(id, EntryState::Unknown(error.clone()));
            }
            Outcome::Refused(error) => {
                let is_recorded = error.kind != ErrorKind::StaleSnapshot;
                let mut error = match &entry.script {
                    Some(script) => script.explain_conflict(error.clone()),
                    None => error.clone(),
                };
                let mut required = entry.requires.iter().filter_map(|r| self.find_entry(r.id));
                if let Some(refused) = required.find(|required| required.get_error().is_some()) {
                    error = describe_blocked(refused.get_id());
                }
                self.server_refusals.extend(is_recorded.then_some(id));
                return self.fail_entry(id, EntryState::Refused { error, is_recorded });
            }
        };
        self.ledger.note_change(change);
        self.outcomes.push((id, outcome));
    }

    /// Leaves `id` to the application in `state`, and blocks the unsent entries that require it.
    pub fn fail_entry(&mut self, id: TransactionId, state: EntryState) {
        self.set_failed_state(id, state);
        self.block_dependents(|entry| !entry.is_sent);
    }

    /// Blocks the entries that `is_eligible` and that require a failed one, transitively.
    ///
    /// The server is the better judge of an entry in flight, since it records its answer.
    pub fn block_dependents(&mut self, is_eligible: impl Fn(&OutboxEntry) -> bool) {
        let mut failed_positions = Vec::<usize>::new();
        for position in 0..self.ledger.entries.len() {
            let entries = &self.ledger.entries;
            let entry = &entries[position];
            let mut causes = failed_positions.iter().map(|&position| &entries[position]);
            let cause = causes.find(|cause| entry.is_queued() && entry.requires_id(cause.get_id()));
            if let Some(cause) = cause.filter(|_| is_eligible(entry)) {
                let cause_id = cause.get_id();
                let state = match cause.state {
                    EntryState::Refused { is_recorded, .. } => EntryState::Refused {
                        error: describe_blocked(cause_id),
                        is_recorded: is_recorded && entry.is_sent,
                    },
                    // Another copy of this replica may have sent both.
                    _ => EntryState::Unknown(error!(
                        Blocked,
                        "this write depends on write {cause_id}, whose outcome is unknown"
                    )),
                };
                self.set_failed_state(entry.get_id(), state);
            }
            if self.ledger.entries[position].get_error().is_some() {
                failed_positions.push(position);
            }
        }
    }

    /// Before `id` is removed, blocks its dependents even if they are in flight: the server may
    /// never have seen `id`, and would keep them waiting for it.
    fn block_before_removal(&mut self, id: TransactionId) {
        self.block_dependents(|entry| entry.requires_id(id));
    }

    /// Before `id` is removed for good, blocks the dependents that the server cannot judge. If it
    /// has recorded the refusal of `id`, it answers for the sent ones: another copy of this replica
    /// may have retried one under the same id, and committed it.
    fn block_before_discard(&mut self, id: TransactionId) {
        let is_recorded = self.server_refusals.remove(&id);
        self.block_dependents(|entry| entry.requires_id(id) && !(is_recorded && entry.is_sent));
    }

    fn set_failed_state(&mut self, id: TransactionId, mut state: EntryState) {
        if let EntryState::Refused { error, .. } | EntryState::Unknown(error) = &mut state {
            error.transaction_id = Some(id);
            self.outcomes.push((id, Outcome::Refused(error.clone())));
        }
        self.ledger.note_change(Change::EntryDecided(id, state));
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
        let entry = self.get_entry(id)?;
        if entry.get_error().is_none() {
            bail!(InvalidArgument, "write {id} has not been refused");
        }
        let mut retries = vec![(id, entry.build_retry(is_forced, self.get_lsn())?)];
        self.block_before_removal(id);
        for entry in self.get_entries().iter().filter(|_| !is_forced) {
            let is_blocked = entry.get_error().is_some_and(|e| e.kind == ErrorKind::Blocked);
            if is_blocked && retries.iter().any(|(id, _)| entry.requires_id(*id)) {
                retries.extend(
                    entry
                        .build_retry(false, self.get_lsn())
                        .ok()
                        .map(|retry| (entry.get_id(), retry)),
                );
            }
        }
        let renamed: Vec<_> = retries.iter().map(|(id, retry)| (*id, retry.reference)).collect();
        let mut changes = Vec::new();
        for (previous_id, mut retry) in retries {
            retry.requires = (retry.requires.iter())
                .filter_map(|required| {
                    let renamed = renamed.iter().find(|(id, _)| *id == required.id);
                    let kept = self.find_entry(required.id).filter(|_| !is_forced);
                    renamed.map(|(_, reference)| *reference).or(kept.map(|entry| entry.reference))
                })
                .collect();
            self.server_refusals.remove(&previous_id);
            changes.extend([Change::EntryRemoved(previous_id), Change::EntryStored(retry.into())]);
        }
        self.ledger.commit_changes(changes)?;
        Ok(renamed[0].1.id)
    }

    /// Removes a refused entry whose caller has been told. After a crash it may be there again.
    pub fn forget_refused_entry(&mut self, id: TransactionId) {
        self.block_before_discard(id);
        self.ledger.note_change(Change::EntryRemoved(id));
    }

    /// Removes an entry that is not applied and never will be, or whose outcome is unknowable.
    pub fn discard_entry(&mut self, id: TransactionId) -> Result<()> {
        let entry = self.get_entry(id)?;
        if entry.get_error().is_none() {
            if entry.is_sent {
                bail!(InvalidArgument, "write {id} has been sent: sync to learn its outcome");
            }
            let error = error!(InvalidArgument, "write {id} was discarded");
            self.fail_entry(id, EntryState::Refused { error, is_recorded: false });
        }
        self.block_before_discard(id);
        self.ledger.commit_changes(vec![Change::EntryRemoved(id)])
    }
}

fn describe_blocked(cause: TransactionId) -> Error {
    error!(Blocked, "this write depends on write {cause}, which was not applied")
}
