//! The outbox: every write, from before it is sent until the replica's snapshot includes it.
//!
//! Invariants:
//! - An entry is durable, and marked as sent, before any request carries it.
//! - An entry leaves only when it is committed, or when the application retries or discards it.
//! - Only the server refuses an entry, since another copy of the replica may have committed it. An
//!   entry that cannot succeed here is cancelled: the server records a refusal for its id, or
//!   returns the outcome that the id already has. The exception is an unsent entry that requires one
//!   with a recorded conflict ([`ReplicaState::block_unsent_dependents`]).
//! - An entry that requires one that is not live is not live either, unless it is committed.

use std::sync::Arc;

use lazypage_core::{
    Digest, Error, ErrorKind, Outcome, Result, TransactionId, bail, error,
    limits::check_limit,
    script::{Script, ScriptAccesses, ShownRow},
    wire::MAX_STAGED_SCRIPT_BYTES,
    wire::WriteRef,
};

use crate::{
    EntryState, OutboxEntry, PageWrite, ReplicaState, UploadProgress, WriteMode, ledger::Change,
    script_file::Extent,
};

const MAX_ENTRY_COUNT: usize = 250_000;
/// Large scripts and spilled pages are on disk, and do not count.
const MAX_OUTBOX_MEMORY_BYTES: u64 = 512 << 20;

/// Returns `None` for a script that is damaged, and so is never sent. Any other read error remains.
pub(crate) fn ignore_damage<T>(script: Result<Option<T>>) -> Result<Option<T>> {
    script.or_else(|error| if error.kind == ErrorKind::Corrupt { Ok(None) } else { Err(error) })
}

impl OutboxEntry {
    /// Returns the entry that only makes the servers record a refusal for this id.
    fn to_discarded(&self) -> Self {
        // Another copy may have committed it with other rows than this one has shown.
        let may_differ = self.reference.is_supplied || !self.has_exact_local_run();
        Self {
            sequence: self.sequence,
            shown_rows: if may_differ { self.shown_rows.clone() } else { Vec::new() },
            is_sent: self.is_sent,
            origin: self.origin,
            state: EntryState::Discarding,
            ..Self::new(self.reference, self.digest, WriteMode::Script)
        }
    }
}

impl ReplicaState {
    /// Returns the sequence that the next entry gets.
    pub fn get_next_sequence(&self) -> u64 {
        self.ledger.entries.get_next_sequence()
    }

    /// Returns all entries in order.
    pub fn iterate_entries(&self) -> impl DoubleEndedIterator<Item = &OutboxEntry> {
        self.ledger.entries.iterate_entries()
    }

    /// Returns the entry with `id`.
    pub fn find_entry(&self, id: TransactionId) -> Option<&OutboxEntry> {
        self.ledger.entries.find_entry(id)
    }

    pub(crate) fn get_entry(&self, id: TransactionId) -> Result<&OutboxEntry> {
        self.find_entry(id).ok_or_else(|| error!(InvalidArgument, "the outbox has no write {id}"))
    }

    /// Returns the entries that reads should see on top of the snapshot.
    pub fn iterate_live_entries(&self) -> impl DoubleEndedIterator<Item = &OutboxEntry> {
        self.iterate_live_entries_after(0)
    }

    /// Like [`Self::iterate_live_entries`], for those with a higher sequence than `sequence`.
    pub fn iterate_live_entries_after(
        &self,
        sequence: u64,
    ) -> impl DoubleEndedIterator<Item = &OutboxEntry> {
        let entries = &self.ledger.entries;
        entries.select_entries(entries.get_index().live.range(sequence.saturating_add(1)..))
    }

    /// Returns the entries without an outcome, in order.
    pub fn iterate_undecided_entries(&self) -> impl DoubleEndedIterator<Item = &OutboxEntry> {
        let entries = &self.ledger.entries;
        entries.select_entries(entries.get_index().undecided.iter())
    }

    /// Returns the entries that are refused or unknown and not claimed, in order.
    pub fn iterate_failed_entries(&self) -> impl DoubleEndedIterator<Item = &OutboxEntry> {
        let entries = &self.ledger.entries;
        entries
            .select_entries(entries.get_index().failed.iter())
            .filter(|it| !self.is_claimed(it.get_id()))
    }

    /// Returns a durable number that changes whenever the live entries change other than by an
    /// append.
    pub fn get_outbox_version(&self) -> u64 {
        self.ledger.entries.get_version()
    }

    /// Returns the number of entries that are queued or committed.
    pub fn get_live_entry_count(&self) -> usize {
        self.ledger.entries.get_index().live.len()
    }

    /// Returns the number of entries whose outcome the application waits for.
    pub fn get_queued_entry_count(&self) -> usize {
        let index = self.ledger.entries.get_index();
        index.undecided.len() - index.discarding.len()
    }

    /// Returns the number of those that are being cancelled, so that reads do not show them.
    pub fn get_withdrawn_entry_count(&self) -> usize {
        let index = self.ledger.entries.get_index();
        self.get_queued_entry_count() + index.committed.len() - index.live.len()
    }

    pub(crate) fn get_undecided_entry_count(&self) -> usize {
        self.ledger.entries.get_index().undecided.len()
    }

    pub(crate) fn list_queued_page_writes(&self) -> Vec<TransactionId> {
        let entries = &self.ledger.entries;
        let with_pages = entries.select_entries(entries.get_index().with_pages.iter());
        with_pages.map(OutboxEntry::get_id).collect()
    }

    /// Returns the number of entries that are refused or unknown.
    pub fn get_failed_entry_count(&self) -> usize {
        self.ledger.entries.get_index().failed.len()
    }

    /// Returns whether only a sync can show some committed entry exactly.
    pub fn has_commit_without_local_run(&self) -> bool {
        let entries = &self.ledger.entries;
        (entries.select_entries(entries.get_index().committed_without_local_run.iter()))
            .any(|entry| !entry.is_replay_expected_to_match())
    }

    /// Returns whether the live entries may give the database another schema than the snapshot's.
    pub fn may_change_schema(&self) -> bool {
        !self.ledger.entries.get_index().schema_changes.is_empty()
    }

    /// Returns the number of committed entries whose effect may differ from that of a local run.
    pub fn count_inexact_commits(&self) -> usize {
        self.ledger.entries.get_index().committed_without_local_run.len()
    }

    /// Returns how much of the queued entries the servers have stored.
    pub fn get_upload_progress(&self) -> UploadProgress {
        let index = self.ledger.entries.get_index();
        UploadProgress { sent_bytes: index.sent_bytes, total_bytes: index.upload_bytes }
    }

    /// Returns the script of `entry`. Raw pages have none.
    pub fn load_script(&self, entry: &OutboxEntry) -> Result<Option<Arc<Script>>> {
        // The extent of a copy of the entry may have moved since the copy was made.
        let stored = self.find_entry(entry.get_id()).unwrap_or(entry).stored_script.as_ref();
        stored.map(|stored| self.script_file.load_script(stored).map(Arc::new)).transpose()
    }

    /// Like [`Self::load_script`], with NULL in place of each parameter of 16 KiB or more.
    pub fn load_script_skeleton(&self, entry: &OutboxEntry) -> Result<Option<Script>> {
        let stored = self.find_entry(entry.get_id()).unwrap_or(entry).stored_script.as_ref();
        stored.map(|stored| self.script_file.load_skeleton(stored)).transpose()
    }

    /// Stores the new script of `entry`, and derives its size and what it depends on. It may also
    /// depend on the entries `seen_ids`, which have failed since it was recorded on them.
    pub(crate) fn complete_entry(
        &mut self,
        entry: &mut OutboxEntry,
        seen_ids: &[TransactionId],
    ) -> Result<()> {
        let script = entry.new_script.take();
        self.derive_requirements(entry, script.as_deref(), seen_ids);
        if let Some(mut script) = script {
            self.add_write_origins(entry, &mut script);
            if entry.reference.created_lsn.is_none() {
                entry.origin.queued_at_ms = Some(script.time_ms);
                entry.origin.instance_id.get_or_insert(self.instance_id);
            }
            let is_uploaded = entry.pages.is_none();
            let (stored, byte_count) =
                self.script_file.store_script(script, is_uploaded, &mut self.cache)?;
            (entry.stored_script, entry.byte_count) = (Some(stored), byte_count);
        }
        if let Some(pages) = self.splice_parameters(entry)? {
            entry.pages = Some(Arc::new(pages));
        }
        if let Some(pages) = &entry.pages {
            let value_bytes = entry.get_staged_extent().map_or(0, Extent::count_value_bytes);
            entry.byte_count = pages.count_upload_bytes() + value_bytes as usize;
        }
        entry.is_sent &= entry.get_staged_extent().is_none();
        Ok(())
    }

    /// Returns the pages of `entry` with its large parameters spliced in, if that saves an upload.
    fn splice_parameters(&self, entry: &OutboxEntry) -> Result<Option<PageWrite>> {
        let is_spliceable =
            |pages: &&PageWrite| pages.get_chunk_count() > 0 && !pages.has_splices();
        let is_stageable = |extent: &&Extent| {
            (1..=MAX_STAGED_SCRIPT_BYTES as u64).contains(&extent.count_value_bytes())
        };
        let (pages, extent) = (entry.pages.as_deref(), entry.get_extent());
        let Some((pages, extent)) = pages.filter(is_spliceable).zip(extent.filter(is_stageable))
        else {
            return Ok(None);
        };
        let values = (extent.iterate_values())
            .map(|(offset, value)| (value, move || self.script_file.read_value(offset, value)));
        pages.splice_values(values, &self.get_spill_file())
    }

    /// Stores `entry` durably, last. It depends on the queued entries whose changes it uses.
    pub fn enqueue_entry(&mut self, mut entry: OutboxEntry) -> Result<()> {
        if self.find_entry(entry.get_id()).is_some() {
            bail!(TransactionIdReused, "the outbox already has a write {}", entry.get_id());
        }
        let entries = &self.ledger.entries;
        check_limit("the outbox's write count", entries.get_count() + 1, MAX_ENTRY_COUNT)?;
        let memory_bytes = entries.get_index().memory_bytes;
        check_limit("the outbox's memory in bytes", memory_bytes, MAX_OUTBOX_MEMORY_BYTES)?;
        if let Some(script) = entry.new_script.as_ref().filter(|_| !entry.is_recorded) {
            script.check_placeholders()?;
            entry.lacks_only_parents = entry.mode == WriteMode::Checked
                && !entry.reference.is_supplied
                && script.has_all_changes_recorded();
        }
        entry.sequence = entries.get_next_sequence();
        self.mark_base_stale_if_failed(&mut entry);
        self.require_failed_entries(&mut entry)?;
        self.check_void_rows(&entry)?;
        self.reserve_rowids(&mut entry)?;
        self.store_new_entry(entry, Vec::new())
    }

    /// Stores an unlisted entry that makes the servers record `Conflict` for a write that the device has refused.
    pub fn store_local_conflict(&mut self, reference: WriteRef, digest: Digest) -> Result<()> {
        let entry_count = self.ledger.entries.get_count();
        check_limit("the outbox's write count", entry_count + 1, MAX_ENTRY_COUNT)?;
        let entry = OutboxEntry {
            sequence: self.get_next_sequence(),
            state: EntryState::Discarding,
            ..OutboxEntry::new(reference, digest, WriteMode::Checked)
        };
        self.commit_changes(vec![Change::EntryStored(Box::new(entry))])
    }

    /// Removes the entry of [`Self::store_local_conflict`] for `id`, so that a listed refusal can replace it.
    pub fn remove_local_conflict(&mut self, id: TransactionId) {
        if self.find_entry(id).is_some_and(OutboxEntry::is_local_conflict) {
            self.ledger.append_change(Change::EntryRemoved(id));
        }
    }

    /// Handles pages that were built on writes that have failed since. To a server, their base may be
    /// past the head. With the snapshot's LSN and its own hash, it is refused as stale.
    fn mark_base_stale_if_failed(&self, entry: &mut OutboxEntry) {
        if let Some((pages, lsn)) = entry.pages.as_mut().and_then(Arc::get_mut).zip(self.get_lsn())
            && pages.base.lsn > lsn
            && !self
                .iterate_live_entries()
                .rev()
                .any(|it| it.derive_own_snapshot() == Some(pages.base))
        {
            pages.base.lsn = lsn;
        }
    }

    /// Stores `entry`, which has its sequence, durably and together with `changes`. After an error
    /// with `is_queued`, the outbox has the entry, but a reopening may lose it.
    pub(crate) fn store_new_entry(
        &mut self,
        mut entry: OutboxEntry,
        mut changes: Vec<Change>,
    ) -> Result<()> {
        // The id may have been chosen before the first sync.
        entry.reference.created_lsn = entry.reference.created_lsn.or(self.get_lsn());
        if let Some(script) = &entry.new_script {
            let allocator = &self.ledger.rowid_slot.allocator;
            allocator.advance_past_script(script);
            changes.push(Change::RowidsAllocated(allocator.clone()));
        }
        changes.extend(self.take_successor_changes(&mut entry));
        self.complete_entry(&mut entry, &[])?;
        if entry.pages.as_ref().is_some_and(|pages| pages.is_spilled()) {
            self.retain_spilled_pages();
        }
        self.block_if_requirement_failed(&mut entry);
        let ledger = &mut self.ledger;
        self.cache.run_with_space(0, |_| ledger.commit_entry(changes.clone(), entry.clone()))
    }

    /// Applies `changes` durably. The cache yields space for them on a full disk.
    pub(crate) fn commit_changes(&mut self, changes: Vec<Change>) -> Result<()> {
        self.cache.run_with_space(0, |_| self.ledger.commit_changes(changes.clone()))
    }

    /// Stores `script` as the first recording of `id`. Any later one is ignored.
    pub fn amend_script(&mut self, id: TransactionId, script: Script) {
        let _ = self.store_first_recording(id, script, &[], Vec::new());
    }

    /// Like [`Self::amend_script`], for a run whose `shown_rows` a read can return. It fails on
    /// a full disk.
    pub fn store_shown_run(
        &mut self,
        id: TransactionId,
        script: Script,
        shown_rows: Vec<ShownRow>,
    ) -> Result<()> {
        self.store_first_recording(id, script, &[], shown_rows)
    }

    /// Like [`Self::amend_script`], for the server's recording of the last request for `id`.
    /// `seen_ids` are the entries that it ran on.
    pub(crate) fn store_recording(
        &mut self,
        id: TransactionId,
        script: Script,
        seen_ids: &[TransactionId],
    ) {
        if self.find_entry(id).is_some_and(|entry| !entry.has_obsolete_request) {
            let _ = self.store_first_recording(id, script, seen_ids, Vec::new());
        }
    }

    fn store_first_recording(
        &mut self,
        id: TransactionId,
        script: Script,
        seen_ids: &[TransactionId],
        shown_rows: Vec<ShownRow>,
    ) -> Result<()> {
        let is_amendable = |entry: &&OutboxEntry| {
            (!entry.is_recorded || entry.needs_shown_rows()) && entry.has_script()
        };
        let Some(mut entry) = self.find_entry(id).filter(is_amendable).cloned() else {
            return Ok(());
        };
        (entry.is_recorded, self.has_new_keys) = (true, true);
        let is_same_snapshot = entry.reference.created_lsn >= self.get_lsn();
        entry.mark_shown_rows_listed(is_same_snapshot || script.get_shown_inserts().is_empty());
        entry.add_shown_rows(&script, shown_rows);
        self.store_amended_entry(entry, Arc::new(script), seen_ids)
    }

    /// Stores the queued `entry` with `script`, which has the same SQL, unless the disk is full.
    pub(crate) fn store_amended_entry(
        &mut self,
        mut entry: OutboxEntry,
        script: Arc<Script>,
        seen_ids: &[TransactionId],
    ) -> Result<()> {
        let (id, is_sent) = (entry.get_id(), entry.is_sent);
        entry.set_script(script);
        self.complete_entry(&mut entry, seen_ids)?;
        entry.is_sent = is_sent;
        let (error, is_live) = (self.find_blocking_error(&entry), entry.is_live());
        self.ledger.append_change(Change::EntryStored(Box::new(entry)));
        match error {
            Some(error) => _ = self.cancel_entry(id, error),
            None if !is_live => self.cancel_dependents(id),
            None => {}
        }
        Ok(())
    }

    /// Stores the `accesses` of the queued entry `id`, if they are listed.
    pub fn store_accesses(&mut self, id: TransactionId, accesses: ScriptAccesses) {
        let is_listed = matches!(accesses, ScriptAccesses::Listed { .. });
        if let Some(entry) = self.find_entry(id).filter(|it| is_listed && it.is_queued()).cloned() {
            let listed = OutboxEntry { accesses, ..entry };
            self.ledger.append_change(Change::EntryStored(Box::new(listed)));
        }
    }

    /// Records that a read shows a run of `id`, if that entry has no recording yet.
    pub fn mark_shown_without_recording(&mut self, id: TransactionId) {
        let entry = self.find_entry(id).filter(|it| it.needs_recording() && !it.has_lost_recording);
        if let Some(entry) = entry.cloned() {
            let shown = OutboxEntry { has_lost_recording: true, ..entry };
            self.ledger.append_change(Change::EntryStored(Box::new(shown)));
        }
    }

    /// Makes the marks of [`Self::mark_shown_without_recording`] durable, unless the disk is full.
    pub fn sync_shown_marks(&mut self) {
        let _ = self.ledger.sync();
    }

    /// Asks the server to refuse `id` with `error`. Returns `false` if `id` is not queued.
    pub fn cancel_entry(&mut self, id: TransactionId, error: Error) -> bool {
        let is_queued = self.find_entry(id).is_some_and(OutboxEntry::is_queued);
        if is_queued {
            self.require_in_provisional_dependents(id, false);
            self.ledger.append_change(Change::EntryDecided(id, EntryState::Cancelling(error)));
            self.cancel_dependents(id);
        }
        is_queued
    }

    /// Records that the application has been told of the failed entries for which `is_included`.
    /// It then knows that their rowids are void, so new writes no longer depend on them.
    pub fn mark_failures_reported(&mut self, is_included: impl Fn(TransactionId) -> bool) {
        let entries = &self.ledger.entries;
        let unreported = entries.select_entries(entries.get_index().unreported.iter());
        let unreported = unreported.filter(|entry| entry.get_error().is_some());
        let ids = unreported.map(OutboxEntry::get_id).filter(|&id| is_included(id));
        for id in ids.collect::<Vec<_>>() {
            self.ledger.append_change(Change::EntryReported(id));
        }
    }

    /// Like [`Self::mark_failures_reported`], for all failed entries and those being cancelled.
    pub fn mark_outbox_reported(&mut self) {
        let unreported = self.iterate_entries().filter(|it| !it.is_live() && !it.is_reported);
        let ids = unreported.map(OutboxEntry::get_id).filter(|&id| !self.is_claimed(id));
        for id in ids.collect::<Vec<_>>() {
            self.ledger.append_change(Change::EntryReported(id));
        }
    }

    /// Returns the outcomes since the last call, including those decided on the device.
    pub fn take_outcomes(&mut self) -> Vec<(TransactionId, Outcome)> {
        std::mem::take(&mut self.outcomes)
    }

    /// Durably removes a refused entry whose caller is told, so that no later retry includes it.
    pub fn forget_refused_entry(&mut self, id: TransactionId) {
        // If a script cannot be read, the entry stays, and so do the writes that it blocks.
        let Ok(mut changes) =
            self.withdraw_resolved_dependents(id).and_then(|()| self.void_rowids_of(id, &[]))
        else {
            return;
        };
        changes.push(Change::EntryRemoved(id));
        changes.into_iter().for_each(|change| self.ledger.append_change(change));
        // On a full disk, the removal becomes durable with the next checkpoint.
        let _ = self.ledger.sync();
        self.reclaim_outbox_space();
    }

    /// Removes an entry that waits for the application, or cancels one that has not been sent.
    pub fn discard_entry(&mut self, id: TransactionId) -> Result<()> {
        self.discard_omitted_entry(id, &[])
    }

    /// Like [`Self::discard_entry`]. Its dependents may still name `existing_keys`, which other rows have.
    pub(crate) fn discard_omitted_entry(
        &mut self,
        id: TransactionId,
        existing_keys: &[u64],
    ) -> Result<()> {
        let entry = self.get_entry(id)?;
        if entry.is_sent && entry.is_live() {
            bail!(InvalidArgument, "write {id} has been sent: sync to learn its outcome");
        }
        // The application may supply the id again, and only the server's record would refuse that.
        let needs_record = entry.reference.is_supplied
            && matches!(entry.state, EntryState::Refused { is_recorded: false, .. });
        let change = match entry.get_error() {
            Some(_) if !needs_record => Change::EntryRemoved(id),
            _ => Change::EntryStored(Box::new(entry.to_discarded())),
        };
        // The application has not seen the refusal that would have reported these rows as void.
        let holds_void_rows = entry.may_hold_void_rows() && !entry.is_blocked_by_requirement();
        let void_rows = (holds_void_rows && !entry.is_reported)
            .then(|| Change::RowsVoided(id, entry.shown_rows.clone()));
        self.require_in_provisional_dependents(id, true);
        self.withdraw_resolved_dependents(id)?;
        let mut changes = self.void_rowids_of(id, existing_keys)?;
        changes.extend(void_rows);
        changes.push(change);
        self.commit_changes(changes)?;
        self.cancel_dependents(id);
        Ok(())
    }
}
