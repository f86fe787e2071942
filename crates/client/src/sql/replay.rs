//! Builds the view with the device's unconfirmed writes, by running them on the snapshot.
//!
//! A replay uses only resident pages, and leaves out what it can do without
//! (`journal/decisions/partial-writes.md`). If a write cannot run, its expectations do not hold, or it has
//! committed with other changes, the tables that it may change become unreadable. A transaction that
//! needs such a part fails with `NotResident`, and asks for a complete view. Only
//! [`Engine::record_outbox`] gives an entry expectations or cancels it.

use std::sync::Arc;

use lazypage_core::{
    Error, ErrorKind, Result, TransactionId, error,
    script::{ReadToken, RowidSource, Script, ScriptAccesses, TableEffects},
};
use lazypage_executor::{DirtyPages, Execution, Omission, RunMode, RunOptions, is_terminal_error};
use lazypage_replica::{OutboxEntry, ReplicaState, Upcoming, WriteMode};

use super::session::Session;
use crate::{
    engine::{Engine, Retry},
    view::{Progress, ReplayedPages, View},
};

/// The entries that are loaded under one lock. A shorter outbox is never replayed twice because a
/// sync has changed it meanwhile.
const MAX_BATCH_ENTRY_COUNT: usize = 64;
const MAX_BATCH_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    /// Continues the cached or stored view, without the network.
    Extend,
    /// Starts from the snapshot, and fetches pages if the replica is online.
    Rebuild,
    /// Like `Rebuild`, and stores the missing expectations and successors. The view is not kept.
    Record,
}

/// The writes whose recording has failed in a session. They are cancelled only at its end, because a
/// write that is blocked before its recording can be neither listed nor released.
#[derive(Default)]
pub(crate) struct FailedRecordings {
    errors: Vec<(TransactionId, Error)>,
    /// Of those writes, and of the later ones that cannot be recorded without them.
    accesses: Option<ScriptAccesses>,
}

impl FailedRecordings {
    fn add_accesses(&mut self, accesses: &ScriptAccesses) {
        self.accesses.get_or_insert(ScriptAccesses::EMPTY).add_accesses(accesses);
    }

    /// Returns whether `script`, which has `accesses`, could reach other rows without those writes.
    fn is_needed_by(&self, script: &Script, accesses: &ScriptAccesses) -> bool {
        self.accesses.as_ref().is_some_and(|failed| {
            match *failed != ScriptAccesses::Unknown && script.has_only_definitions() {
                // Its keys then show which of the later writes depend on it.
                true => false,
                false => {
                    accesses.may_search_writes_of(failed) || accesses.may_use_rows_stored_by(failed)
                }
            }
        })
    }
}

type Batch = Vec<(OutboxEntry, Option<Arc<Script>>)>;

/// Returns the next live entries of `view`, up to `end_sequence`. A damaged script is absent.
fn load_batch(state: &ReplicaState, view: &View, end_sequence: u64) -> Result<Batch> {
    let entries = state.iterate_live_entries_after(view.progress.last_sequence);
    let (mut batch, mut byte_count) = (Vec::new(), 0);
    for entry in entries.take_while(|entry| entry.sequence <= end_sequence) {
        let script = match state.load_script(entry) {
            Err(error) if error.kind == ErrorKind::Corrupt => None,
            script => script?,
        };
        batch.push((entry.clone(), script));
        byte_count += entry.byte_count;
        if batch.len() == MAX_BATCH_ENTRY_COUNT || byte_count > MAX_BATCH_BYTES {
            break;
        }
    }
    Ok(batch)
}

/// Returns whether `stored` was reached with the entries that are live now.
fn is_prefix_of_outbox(stored: &Progress, state: &ReplicaState) -> bool {
    let mut progress = Progress::default();
    let entries = state.iterate_live_entries().take(stored.get_entry_count());
    entries.for_each(|entry| progress.add_entry(entry, true));
    progress.entry_digest == stored.entry_digest
        && !(stored.has_assumed_outcome && state.count_inexact_commits() > 0)
}

impl Engine {
    /// Returns the snapshot with every live entry, without using the network.
    pub(super) fn open_view(self: &Arc<Self>) -> Result<View> {
        self.open_view_up_to(u64::MAX)
    }

    /// Like [`Self::open_view`], without the entries after `max_sequence`.
    pub(super) fn open_view_up_to(self: &Arc<Self>, max_sequence: u64) -> Result<View> {
        self.build_view_up_to(Purpose::Extend, max_sequence)
    }

    /// Like [`Self::open_view`], for a transaction that cannot be repeated. If the view is partial,
    /// tries to complete it first.
    pub(crate) fn open_complete_view(self: &Arc<Self>) -> Result<View> {
        self.open_complete_view_up_to(u64::MAX)
    }

    /// Like [`Self::open_complete_view`], without the entries after `max_sequence`.
    pub(crate) fn open_complete_view_up_to(self: &Arc<Self>, max_sequence: u64) -> Result<View> {
        let view = self.open_view_up_to(max_sequence)?;
        // Every statement fails on an unreadable view, so it is fetched even after a failed call.
        let may_fetch = view.progress.is_unreadable || !self.lock().is_unreachable;
        let (mut view, error) = match self.complete_view(view, &[], may_fetch) {
            Err(error) if error.kind.is_transient() => {
                self.lock().is_unreachable = true;
                (self.open_view_up_to(max_sequence)?, error)
            }
            Ok(view) if !may_fetch => (view, error!(Unavailable, "the last request has failed")),
            result => return result,
        };
        view.completion_error = Some(error);
        Ok(view)
    }

    /// Returns a view that has as much as possible of what `view` lacks. A sync for it also fetches
    /// the pages of `scripts`.
    pub(super) fn complete_view(
        self: &Arc<Self>,
        view: View,
        scripts: &[Script],
        may_fetch: bool,
    ) -> Result<View> {
        let is_damaged = view.replayed.as_ref().is_some_and(ReplayedPages::is_damaged);
        if !view.progress.is_partial && !is_damaged {
            return Ok(view);
        }
        let shared = self.lock_current();
        if !may_fetch || shared.is_offline {
            drop(shared);
            return self.replay_on_new_pages(view);
        }
        let has_queued_write = shared.state.iterate_undecided_entries().next().is_some();
        let (last_sequence, max_sequence) = (view.progress.last_sequence, view.max_sequence);
        drop((view, shared));
        // A sync takes one round trip, but it would send the queued writes.
        if has_queued_write {
            let view = self.build_view_up_to(Purpose::Rebuild, max_sequence)?;
            if !view.progress.is_partial {
                return Ok(view);
            }
        }
        self.sync(scripts, None, &mut Retry::new(self))?;
        let completion_error = self.check_writes_are_decided(last_sequence).err();
        let mut view = self.build_view_up_to(Purpose::Rebuild, max_sequence)?;
        if view.progress.is_partial && view.progress.last_sequence > last_sequence {
            // The transaction need not see the writes that other threads have submitted since it began.
            view = self.build_view_up_to(Purpose::Rebuild, last_sequence)?;
        }
        view.completion_error = completion_error;
        Ok(view)
    }

    /// Builds `view` again without the network, if pages have arrived since its creation.
    pub(super) fn replay_on_new_pages(self: &Arc<Self>, view: View) -> Result<View> {
        let mut shared = self.lock_current();
        if !view.has_new_pages(&mut shared) && view.is_current(&shared.state) {
            return Ok(view);
        }
        let max_sequence = view.max_sequence;
        // Without these references, the file is emptied before the replay.
        drop((view, shared.cached_view.take(), shared));
        self.connections.discard_stored_view();
        self.open_view_up_to(max_sequence)
    }

    /// Records each `checked` entry that lacks expectations, or cancels it if it fails. Also stores the
    /// pending successors of read tokens.
    pub(crate) fn record_outbox(self: &Arc<Self>) -> Result<()> {
        self.build_view_up_to(Purpose::Record, u64::MAX).map(drop)
    }

    /// Records the entries that were made before the replica's last move. Returns the sequence that
    /// follows them.
    fn record_on_earlier_snapshot(self: &Arc<Self>) -> Result<u64> {
        let mut shared = self.lock_current();
        let Some(base) = shared.state.get_recording_base().cloned() else {
            return Ok(shared.state.get_first_recordable_sequence());
        };
        let mut view = View::create_at(&mut shared, base.snapshot);
        view.first_recordable_sequence = 0;
        let may_fetch = !shared.is_offline;
        drop(shared);
        let mut session = Session::open(self, view, may_fetch)?;
        for write in base.writes {
            let shared = self.lock();
            let entry =
                shared.state.find_entry(write.id).filter(|entry| entry.is_queued()).cloned();
            let script = entry.as_ref().map(|entry| shared.state.load_script(entry));
            let is_applied = shared.state.precedes_recordings(write.id);
            drop(shared);
            match entry.zip(script) {
                Some((entry, script)) => {
                    let script = script.unwrap_or(Some(write.script));
                    session.replay_entry(&entry, script, Purpose::Record)?
                }
                None if is_applied => session.replay_prelude_write(&write.script)?,
                None => {}
            }
        }
        session.cancel_failed_recordings();
        Ok(base.end_sequence)
    }

    /// Replays no entry after `max_sequence`.
    fn build_view_up_to(self: &Arc<Self>, purpose: Purpose, max_sequence: u64) -> Result<View> {
        'restart: loop {
            let base_end_sequence = (purpose == Purpose::Record)
                .then(|| self.record_on_earlier_snapshot())
                .transpose()?;
            let mut shared = self.lock_current();
            // A move has left further entries on an earlier snapshot.
            if base_end_sequence
                .is_some_and(|sequence| sequence < shared.state.get_first_recordable_sequence())
            {
                continue;
            }
            let is_cache_ahead = shared.cached_view.as_ref().is_some_and(|view| {
                view.progress.last_sequence > max_sequence && view.is_current(&shared.state)
            });
            let uses_cache = purpose == Purpose::Extend && !is_cache_ahead;
            let cached = shared.cached_view.take_if(|_| uses_cache);
            let cached = cached.filter(|view| view.is_current(&shared.state));
            let is_cached = cached.is_some();
            let mut view = cached.map_or_else(|| View::create_confirmed(&mut shared), Ok)?;
            (view.completion_error, view.max_sequence) = (None, max_sequence);
            if purpose != Purpose::Record {
                view.apply_page_writes(&shared.state);
            }
            if uses_cache {
                if !is_cached {
                    self.restore_view(&mut view, &shared.state);
                }
                shared.cached_view = (view.progress.last_sequence > 0).then(|| view.clone());
            }
            let mut entries = shared.state.iterate_live_entries().rev();
            let needs_keys = shared.state.has_deferred_refusal();
            let last = entries.find(|entry| {
                purpose != Purpose::Record
                    || entry.needs_recording()
                    || entry.lacks_successor()
                    || entry.needs_shown_rows()
                    || shared.state.needs_assigned_cells(entry)
                    || (needs_keys && entry.needs_keys())
            });
            drop(entries);
            let end_sequence = last.map_or(0, |entry| entry.sequence).min(max_sequence);
            let mut batch = load_batch(&shared.state, &view, end_sequence)?;
            if batch.is_empty() {
                return Ok(view);
            }
            let may_fetch = purpose != Purpose::Extend && !shared.is_offline;
            drop(shared);
            let mut session = Session::open(self, view, may_fetch)?;
            while !batch.is_empty() {
                let has_unrecorded =
                    batch.iter().any(|(entry, _)| entry.is_queued() && !entry.is_recorded);
                for (index, (entry, script)) in batch.iter().enumerate() {
                    session.replay_entry(entry, script.clone(), purpose)?;
                    if session.get_reader().planner.needs_lookahead() {
                        let upcoming = batch[index + 1..].iter();
                        let mut scripts = upcoming.filter_map(|(_, script)| script.as_deref());
                        session.get_reader().prefetch_upcoming(Upcoming::Writes(&mut scripts));
                    }
                }
                if has_unrecorded && purpose != Purpose::Record {
                    self.lock().state.sync_shown_marks();
                }
                let (shared, view) = (self.lock(), session.get_view());
                // Only the replica's move removes an entry that a recording depends on.
                let is_current = match purpose {
                    Purpose::Record => shared.state.get_snapshot() == Some(view.snapshot),
                    _ => view.is_current(&shared.state),
                };
                if view.progress.last_sequence < end_sequence && !is_current {
                    continue 'restart;
                }
                batch = load_batch(&shared.state, view, end_sequence)?;
            }
            session.cancel_failed_recordings();
            if purpose != Purpose::Record {
                session.cache_view();
            }
            return Ok(session.get_view().clone());
        }
    }

    /// Advances `view` to the stored one if that is current, and otherwise frees its file.
    fn restore_view(&self, view: &mut View, state: &ReplicaState) {
        let is_usable = |stored: &Progress| {
            stored.last_sequence > view.progress.last_sequence
                && stored.last_sequence <= view.max_sequence
                && is_prefix_of_outbox(stored, state)
        };
        if let Some((pages, progress)) =
            self.connections.load_view(self, view.snapshot.id, is_usable)
        {
            (view.replayed, view.progress, view.base) = (Some(pages), progress, None);
            view.version = u128::from_le_bytes(self.client.platform.generate_random_bytes());
        }
    }
}

impl Session {
    /// Makes the session's view the one that later transactions continue, if it is still current.
    pub fn cache_view(&mut self) {
        let reader = self.get_reader();
        let (engine, view) = (&reader.engine, &mut reader.view);
        if !view.is_current(&engine.lock().state) {
            return;
        }
        if let Some(replayed) = &mut view.replayed {
            // The outbox has everything that is needed to build the view again.
            _ = replayed.save_if_due(view.snapshot.id, &view.progress);
        }
        let mut shared = engine.lock();
        let is_newer = |cached: &View| {
            cached.is_current(&shared.state)
                && cached.progress.last_sequence > view.progress.last_sequence
        };
        if view.is_current(&shared.state) && !shared.cached_view.as_ref().is_some_and(is_newer) {
            shared.cached_view = Some(view.clone());
        }
    }

    fn replay_entry(
        &mut self,
        entry: &OutboxEntry,
        mut script: Option<Arc<Script>>,
        purpose: Purpose,
    ) -> Result<()> {
        let is_recording = purpose == Purpose::Record;
        if is_recording && self.get_reader().view.apply_page_write(entry) {
            return self.complete_successor(entry, script.as_deref(), is_recording);
        }
        if let Some(script) = script.as_mut().filter(|_| entry.lacks_successor()) {
            self.get_reader().engine.lock().state.rebase_queued_token(entry.get_id(), script)?;
        }
        if script.is_none() && entry.has_script() && entry.pages.is_none() {
            let error = error!(Corrupt, "the write is damaged in the file outbox");
            self.get_reader()
                .engine
                .update(|shared| shared.state.cancel_entry(entry.get_id(), error));
        }
        let is_included = match script.clone() {
            Some(script) if is_recording => self.record_entry(entry, script)?,
            None if is_recording => false,
            Some(script) => self.replay_script(entry, script)?,
            None => self.forget_writes_of(None).map(|()| false)?,
        };
        let view = &mut self.get_reader().view;
        view.base = None;
        view.progress.add_entry(entry, is_included);
        match script {
            Some(script) if is_recording && !is_included => self.predict_successor(entry, &script),
            script => self.complete_successor(
                entry,
                script.as_deref().filter(|_| is_included),
                is_recording,
            ),
        }
    }

    /// Runs the queued `entry`, which follows the view, only to store its pending successor.
    pub(super) fn run_for_successor(
        &mut self,
        entry: &OutboxEntry,
        script: &Arc<Script>,
    ) -> Result<()> {
        self.allow_partial_writes();
        let execution = self.run_entry(entry, script)?;
        if self.is_run_showable(entry, script, &execution) {
            self.apply_changes(execution.changes.as_ref())?;
            self.complete_successor(entry, Some(script), false)?;
        }
        Ok(())
    }

    /// Returns whether a run of `entry` on this view could differ from its recording.
    fn needs_earlier_snapshot(&mut self, entry: &OutboxEntry) -> bool {
        entry.needs_recording() && entry.sequence < self.get_view().first_recordable_sequence
    }

    /// Runs a write without recording it, as the servers do in a prelude.
    fn replay_prelude_write(&mut self, script: &Arc<Script>) -> Result<()> {
        let options = RunOptions {
            skip_row_guards: true,
            discard_rows: true,
            is_bounded: true,
            ..RunMode::Replay.into()
        };
        match self.run_script(script, options) {
            Err(error) if is_failure_of_write(&error) => Ok(()),
            result => self.apply_changes(result?.changes.as_ref()),
        }
    }

    /// Returns whether the write has run.
    fn replay_script(&mut self, entry: &OutboxEntry, script: Arc<Script>) -> Result<bool> {
        if self.get_view().progress.is_unreadable {
            return Ok(false);
        }
        if !entry.is_opaque && !self.needs_earlier_snapshot(entry) {
            self.complete_accesses(entry, &script);
            self.allow_partial_writes();
            match self.run_entry(entry, &script) {
                Ok(mut execution) if self.is_run_showable(entry, &script, &execution) => {
                    self.record_shown_run(entry, &script, &mut execution)?;
                    return self.apply_changes(execution.changes.as_ref()).map(|()| true);
                }
                Ok(_) => {}
                // A guard that fails after a skipped trigger may hold on the servers.
                Err(error)
                    if error.kind == ErrorKind::Conflict
                        && is_queued_script(entry)
                        && self.get_omission() < Omission::Writes
                        && !self.get_reader().engine.may_have_stale_token(
                            &script,
                            entry.sequence,
                            &error,
                        ) =>
                {
                    return Ok(false);
                }
                Err(error)
                    if error.kind == ErrorKind::NotResident || is_failure_of_write(&error) => {}
                Err(error) => return Err(error),
            }
        }
        self.forget_writes_of(Some(&script))?;
        if !entry.is_queued() && !self.has_forgotten_commit(entry) {
            self.get_reader().view.progress.is_unreadable = true;
        }
        Ok(false)
    }

    /// Returns whether [`Self::forget_writes_of`] has covered every table that the commit of `entry`
    /// has changed. The server's schema can have a trigger that the snapshot lacks.
    fn has_forgotten_commit(&mut self, entry: &OutboxEntry) -> bool {
        let forgotten_tables = self.list_skipped_tables();
        entry.has_exact_local_run()
            || entry.is_verified_by_commit()
            || entry.get_committed_effects().is_some_and(|effects| {
                effects.tables.iter().all(|changes| forgotten_tables.contains(&changes.table))
            })
    }

    /// Replays `entry`. A write that has never run on the device may be endless, so it has limits, and
    /// no further one runs once those are exceeded.
    fn run_entry(&mut self, entry: &OutboxEntry, script: &Arc<Script>) -> Result<Execution> {
        let is_bounded = !entry.is_recorded;
        if is_bounded && self.has_exceeded_limits {
            lazypage_core::bail!(
                LimitExceeded,
                "an earlier write has exceeded the limits of a replay"
            );
        }
        let result =
            self.run_script(script, RunOptions { is_bounded, ..create_replay_options(entry) });
        result
            .inspect_err(|error| self.has_exceeded_limits |= error.kind == ErrorKind::LimitExceeded)
    }

    /// Returns whether reads may show `execution`, which is a replay of `entry` on this session.
    fn is_run_showable(
        &mut self,
        entry: &OutboxEntry,
        script: &Script,
        execution: &Execution,
    ) -> bool {
        if !entry.is_queued() {
            return entry.has_exact_local_run() || self.equals_commit(entry, script, execution);
        }
        // Without recorded counts, the inserts of a skipped trigger shift the rowids of later statements.
        let has_shiftable_rowids = self.get_omission() >= Omission::Writes
            && script.statements.iter().skip(1).any(|statement| statement.rowid_count.is_none())
            && execution
                .rows
                .effects
                .iter()
                .flat_map(|it| &it.tables)
                .any(|it| !it.insert_hashes.is_empty());
        !has_shiftable_rowids || (entry.mode == WriteMode::Script && !entry.is_sent)
    }

    /// Returns whether `execution` has the changes with which `entry` has committed.
    fn equals_commit(
        &mut self,
        entry: &OutboxEntry,
        script: &Script,
        execution: &Execution,
    ) -> bool {
        let (Some(commit), own) = (entry.rows.as_deref(), &execution.rows) else {
            // Release 0.2.0 has stored no result. Only a recording then fixes the rowids.
            let is_insert = |table: &TableEffects| !table.insert_hashes.is_empty();
            let mut tables = execution.rows.effects.iter().flat_map(|effects| &effects.tables);
            return !(entry.reference.is_supplied || entry.is_retry)
                && execution.rows.sequential_rowids.is_empty()
                && (entry.is_recorded || !tables.any(is_insert))
                && self.get_connection().has_constant_changes(script) == Ok(true);
        };
        let skipped_tables = self.list_skipped_tables();
        let effects = commit.effects.as_ref().zip(own.effects.as_ref());
        effects.is_some_and(|(commit, own)| commit.has_same_changes(own, &skipped_tables))
    }

    /// Stores what later writes can build on, if `execution` is the first run of `entry` that is shown.
    fn record_shown_run(
        &mut self,
        entry: &OutboxEntry,
        script: &Script,
        execution: &mut Execution,
    ) -> Result<()> {
        let (engine, id) = (self.get_reader().engine.clone(), entry.get_id());
        // A partial recording verifies only the tables that its run did not skip.
        let has_never_run = || script.statements.iter().all(|it| it.expect.is_none());
        if let Some(recorded) = execution.script.take() {
            let rows = self.take_shown_rows(&recorded, execution);
            match engine.lock().state.store_shown_run(id, recorded, rows) {
                // Such a recording never fits, so no repetition of the read could store it.
                Err(error) if error.kind == ErrorKind::LimitExceeded => {}
                result => result?,
            }
        } else if entry.needs_recording()
            && (self.get_omission() < Omission::Writes || has_never_run())
        {
            engine.lock().state.mark_shown_without_recording(id);
        }
        Ok(())
    }

    /// Returns whether the write has run. Without one that fails, later ones can only conflict.
    fn record_entry(&mut self, entry: &OutboxEntry, script: Arc<Script>) -> Result<bool> {
        let (engine, id) = (self.get_reader().engine.clone(), entry.get_id());
        if !engine.lock().state.precedes_recordings(id) {
            return Ok(false);
        }
        if self.needs_earlier_snapshot(entry) {
            // Its recording has exceeded a limit, and is left to the servers.
            return self.replay_prelude_write(&script).map(|()| true);
        }
        self.complete_accesses(entry, &script);
        let get_accesses = || {
            let shared = engine.lock();
            shared.state.find_entry(id).unwrap_or(entry).accesses.clone()
        };
        if entry.needs_keys()
            && !self.failed_recordings.errors.is_empty()
            && self.failed_recordings.is_needed_by(&script, &get_accesses())
        {
            self.failed_recordings.add_accesses(&get_accesses());
            return Ok(false);
        }
        let result = match entry.needs_recording() {
            true => self.run_script(
                &script,
                RunOptions { is_bounded: true, ..RunMode::RecordChecked.into() },
            ),
            false => self.run_entry(entry, &script),
        };
        match result {
            Ok(mut execution) => {
                if let Some(script) = execution.script.take() {
                    let rows = self.take_shown_rows(&script, &mut execution);
                    let result =
                        engine.update(|shared| shared.state.store_shown_run(id, script, rows));
                    // The server would record it without the writes that no exchange can carry.
                    // Only a recording that exceeds a limit is left to it, since that never fits.
                    if let Err(error) = result
                        && error.kind != ErrorKind::LimitExceeded
                    {
                        return Err(error);
                    }
                }
                self.apply_changes(execution.changes.as_ref()).map(|()| true)
            }
            Err(error) if is_failure_of_write(&error) => {
                if entry.needs_keys() {
                    self.list_missing_accesses(entry.sequence);
                }
                if entry.needs_recording() {
                    engine.lock().state.mark_failed_locally(id);
                    // A write whose caller gets this error blocks no other.
                    if engine.lock().state.is_claimed(id) {
                        engine.update(|shared| shared.state.cancel_entry(id, error));
                    } else {
                        self.failed_recordings.add_accesses(&get_accesses());
                        self.failed_recordings.errors.push((id, error));
                    }
                } else if error.kind != ErrorKind::LimitExceeded {
                    engine.lock().state.mark_failed_locally(id);
                }
                Ok(false)
            }
            Err(error) => Err(error),
        }
    }

    fn cancel_failed_recordings(&mut self) {
        for (id, error) in std::mem::take(&mut self.failed_recordings).errors {
            self.get_reader().engine.update(|shared| shared.state.cancel_entry(id, error));
        }
    }

    /// Lists the accesses of `entry`, if it was queued without the schema's pages.
    fn complete_accesses(&mut self, entry: &OutboxEntry, script: &Script) {
        if entry.is_queued() && entry.accesses == ScriptAccesses::AnyRows {
            let accesses = self.list_accesses(script);
            self.get_reader().engine.lock().state.store_accesses(entry.get_id(), accesses);
        }
    }

    /// Lists the accesses of the writes from `first_sequence` on that were queued without the schema's
    /// pages, up to a schema change. A cancellation blocks every write whose accesses may overlap.
    fn list_missing_accesses(&mut self, first_sequence: u64) {
        let (engine, mut sequence) = (self.get_reader().engine.clone(), first_sequence - 1);
        loop {
            let shared = engine.lock();
            let Some(entry) = (shared.state.iterate_live_entries_after(sequence))
                .take_while(|it| {
                    it.sequence == first_sequence || it.accesses != ScriptAccesses::Unknown
                })
                .find(|it| it.is_queued() && it.accesses == ScriptAccesses::AnyRows)
            else {
                return;
            };
            let (id, script) = (entry.get_id(), shared.state.load_script_skeleton(entry));
            sequence = entry.sequence;
            drop(shared);
            if let Ok(Some(script)) = script {
                let accesses = self.list_accesses(&script);
                engine.lock().state.store_accesses(id, accesses);
            }
        }
    }

    /// Makes the tables that `script` can write unreadable, or all of them.
    pub(super) fn forget_writes_of(&mut self, script: Option<&Script>) -> Result<()> {
        self.get_reader().view.progress.is_partial = true;
        self.allow_partial_writes();
        match script.map(|script| self.get_connection().forget_written_tables(script)) {
            Some(Ok(changes)) => return self.apply_pages(changes.as_ref()),
            Some(Err(error))
                if error.kind != ErrorKind::NotResident && !is_failure_of_write(&error) =>
            {
                return Err(error);
            }
            _ => self.get_reader().view.progress.is_unreadable = true,
        }
        Ok(())
    }

    /// Adds the changes of the transaction that has just run on this session to its view. After an
    /// error, the view is unchanged.
    pub fn apply_changes(&mut self, changes: Option<&DirtyPages>) -> Result<()> {
        let is_assumed = self.get_omission() >= Omission::Checks;
        self.apply_pages(changes)?;
        self.get_reader().view.progress.assumed_count += u32::from(is_assumed);
        Ok(())
    }

    fn apply_pages(&mut self, changes: Option<&DirtyPages>) -> Result<()> {
        let omission = self.get_omission();
        let reader = self.get_reader();
        let (engine, view) = (&reader.engine, &mut reader.view);
        // Pooled connections cache pages by the view's version, so the pages are written to a copy.
        let mut replayed = match view.replayed.clone() {
            Some(replayed) => replayed,
            None => {
                let file = engine.connections.open_view_file(engine)?;
                ReplayedPages::new(file, view.get_page_count())
            }
        };
        replayed.add_read_cost(std::mem::take(&mut reader.read_count));
        if let Some(changes) = changes {
            replayed.set_page_count(changes.get_page_count());
            for page in changes.iter() {
                page.and_then(|(index, page)| replayed.write_page(index, page))?;
            }
        }
        (view.replayed, view.base) = (Some(replayed), None);
        view.progress.is_partial |= omission > Omission::Nothing;
        if changes.is_some() {
            let version = u128::from_le_bytes(engine.client.platform.generate_random_bytes());
            view.version = version;
            self.get_connection().confirm_changes(version);
        }
        self.get_connection().get_partial_state().has_unknown_pages |= omission > Omission::Nothing;
        Ok(())
    }
}

/// Returns whether every run of a write on this view ends with `error`. That includes SQLite's own
/// `Corrupt`: the pages have matched their checksums, so the snapshot itself is inconsistent.
fn is_failure_of_write(error: &Error) -> bool {
    is_terminal_error(error)
        || (error.kind == ErrorKind::Corrupt
            && error.sqlite_code.is_some()
            && !error.is_from_page_source)
}

fn is_queued_script(entry: &OutboxEntry) -> bool {
    entry.mode == WriteMode::Script && entry.is_queued()
}

fn create_replay_options(entry: &OutboxEntry) -> RunOptions {
    let skip_row_guards = entry.mode != WriteMode::Script;
    let is_first_run = is_queued_script(entry) && (!entry.is_recorded || entry.needs_shown_rows());
    let mode = if is_first_run { RunMode::RecordScript } else { RunMode::Replay };
    let committed_rows = entry.rows.as_ref().filter(|_| !entry.is_queued());
    let committed_numbers =
        committed_rows.map(|rows| rows.sequential_rowids.clone()).unwrap_or_default();
    RunOptions { skip_row_guards, committed_numbers, discard_rows: true, ..mode.into() }
}

impl Engine {
    /// Records the `strict` write `script` on exactly `view`.
    pub(crate) fn record_strict_script(
        self: &Arc<Self>,
        view: View,
        script: &Script,
    ) -> Result<Script> {
        let mut script = Script { rowids: RowidSource::Native, ..script.clone() };
        self.client.pin_time_and_seed(&mut script);
        lazypage_executor::capture_time_zone(&mut script);
        let (script, mut session) = (Arc::new(script), Session::open(self, view, true)?);
        let options = RunOptions { is_bounded: true, ..RunMode::RecordChecked.into() };
        let execution = session.run_script(&script, options)?;
        Ok(execution.script.expect("a recording mode returns the script"))
    }

    /// Returns the read token of `script` on the resident pages of `view`, within `limits`.
    pub(crate) fn record_queries(
        self: &Arc<Self>,
        view: View,
        mut script: Script,
        limits: RunOptions,
    ) -> Result<ReadToken> {
        self.client.pin_time_and_seed(&mut script);
        let options = RunOptions { deny_writes: true, create_read_token: true, ..limits };
        let mut session = Session::open(self, view, false)?;
        let mut token =
            session.run_script(&Arc::new(script), options)?.read_token.unwrap_or_default();
        session.complete_token(&mut token);
        Ok(token)
    }
}
