//! Builds the view with the device's unconfirmed writes, by running them on the snapshot.
//!
//! Invariant: a rowid that such a write receives here reaches the application only if the server
//! has assigned the same one, or the write has been pinned to it.

use std::sync::Arc;

use lazypage_core::{
    ErrorKind, Result, TransactionId,
    script::{RowidRange, Script},
};
use lazypage_replica::{EntryState, OutboxEntry, WriteMode};
use lazypage_script::{DirtyPages, RunMode, is_terminal_error};

use super::session::{Session, copy_changes};
use crate::{engine::Engine, view::View};

/// What a transaction must do before it shows provisional rowids.
pub(super) enum RowidCheck {
    /// Nothing: they are safe to show.
    Passed,
    /// Sync, since some write has been sent and can no longer be pinned reliably.
    NeedsSync,
    /// Leave out these committed writes, which received other rowids on the server.
    MustHide(Vec<TransactionId>),
}

/// What to do when a result shows a rowid of a write that has been sent and has no outcome.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum SentRowids {
    Sync,
    /// After a sync: the write began later than the read, which need not see it.
    Hide,
    Pin,
}

impl Session {
    /// Opens a session on the snapshot with every live entry that is not in `hidden_ids`.
    pub fn open_with_writes(
        engine: &Arc<Engine>,
        may_fetch: bool,
        hidden_ids: &[TransactionId],
    ) -> Result<Self> {
        let mut shared = engine.lock_current();
        shared.has_read_since_sync = true;
        let can_fetch = may_fetch && !shared.is_offline;
        let cached = shared.cached_view.clone().filter(|view| {
            let live_ids = shared.state.iterate_live_entries().map(OutboxEntry::get_id);
            let is_prefix =
                live_ids.take(view.considered_ids.len()).eq(view.considered_ids.clone());
            let is_current = shared.state.get_snapshot() == Some(view.snapshot);
            is_prefix && is_current && hidden_ids.is_empty() && !(view.needs_pages && can_fetch)
        });
        let view = cached.map_or_else(|| View::create_confirmed(&mut shared), Ok)?;
        let unconsidered = shared.state.iterate_live_entries().skip(view.considered_ids.len());
        let entries: Vec<OutboxEntry> = unconsidered.cloned().collect();
        drop(shared);
        let mut session = Self::open(engine, view, may_fetch)?;
        for entry in &entries {
            match &entry.script {
                _ if hidden_ids.contains(&entry.get_id()) => {
                    session.get_reader().view.considered_ids.push(entry.get_id());
                }
                Some(script) if entry.pages.is_none() => session.replay_script(entry, script)?,
                _ => session.get_reader().view.apply_pages_of(entry),
            }
        }
        if !entries.is_empty() && hidden_ids.is_empty() {
            session.cache_view();
        }
        Ok(session)
    }

    pub fn cache_view(&mut self) {
        let reader = self.get_reader();
        let mut shared = reader.engine.lock();
        if shared.state.get_snapshot() == Some(reader.view.snapshot) {
            shared.cached_view = Some(reader.view.clone());
        }
    }

    fn replay_script(&mut self, entry: &OutboxEntry, script: &Arc<Script>) -> Result<()> {
        let id = entry.get_id();
        let view = &mut self.get_reader().view;
        let mode = match entry.mode {
            // Its expectations must include the effects of the missing write.
            WriteMode::Checked if view.needs_pages && !entry.is_recorded => {
                view.considered_ids.push(id);
                return Ok(());
            }
            WriteMode::Checked => RunMode::RecordChecked,
            WriteMode::Strict | WriteMode::Script => RunMode::RecordScript,
        };
        let execution = match self.run_script(script, mode.into()) {
            Ok(execution) => execution,
            Err(error) if error.kind == ErrorKind::NotResident || is_terminal_error(&error) => {
                let view = &mut self.get_reader().view;
                view.considered_ids.push(id);
                view.needs_pages |= error.kind == ErrorKind::NotResident;
                return Ok(());
            }
            Err(error) => return Err(error),
        };
        // On a newer snapshot, the inserts receive other rowids than when they were recorded.
        let amended = execution.script.filter(|new| !entry.is_recorded || new != &**script);
        if let Some(amended) = &amended {
            self.get_reader().engine.lock().state.amend_script(id, amended.clone(), &[]);
        }
        let script = amended.map_or_else(|| script.clone(), Arc::new);
        self.include_write(id, script, execution.changes.as_ref())
    }

    /// Adds the write that has just run on this session to its view.
    pub fn include_write(
        &mut self,
        id: TransactionId,
        script: Arc<Script>,
        changes: Option<&DirtyPages>,
    ) -> Result<()> {
        let reader = self.get_reader();
        let view = &mut reader.view;
        view.considered_ids.push(id);
        view.included.push((id, Some(script)));
        view.base = None;
        if let Some(changes) = changes {
            copy_changes(changes, Arc::make_mut(&mut view.overlay))?;
            let version =
                u128::from_le_bytes(reader.engine.client.platform.generate_random_bytes());
            view.version = version;
            self.get_connection().confirm_changes(version);
        }
        Ok(())
    }

    /// Durably pins the `observed` rowids of the view's writes, unless there is a better remedy.
    pub fn pin_rowids(
        &mut self,
        observed: &[RowidRange],
        mut sent: SentRowids,
    ) -> Result<RowidCheck> {
        if observed.is_empty() {
            return Ok(RowidCheck::Passed);
        }
        let reader = self.get_reader();
        let mut shared = reader.engine.lock();
        if shared.is_offline {
            sent = SentRowids::Pin;
        }
        let (mut hidden_ids, mut pinned) = (Vec::new(), Vec::new());
        for (id, script) in &mut reader.view.included {
            let Some(script) = script else { continue };
            let mut new_script = Script::clone(script);
            if !new_script.pin_rowids(observed) {
                continue;
            }
            let entry = shared.state.find_entry(*id);
            match entry.map(|entry| (entry, &entry.state)) {
                Some((entry, _)) if entry.pages.is_some() && entry.get_commit().is_some() => {}
                Some((_, EntryState::Committed { rowids, .. }))
                    if new_script.rowids.pinned.iter().all(|range| rowids.contains(range)) => {}
                Some((entry, _)) if sent != SentRowids::Pin && entry.is_sent => {
                    if sent == SentRowids::Sync {
                        return Ok(RowidCheck::NeedsSync);
                    }
                    hidden_ids.push(*id);
                }
                Some((_, EntryState::Queued)) => pinned.push((*id, script, new_script)),
                // It was refused, or a sync has included it, since the view was built.
                _ => hidden_ids.push(*id),
            }
        }
        if !hidden_ids.is_empty() {
            return Ok(RowidCheck::MustHide(hidden_ids));
        }
        for (id, script, new_script) in pinned {
            *script = Arc::new(new_script.clone());
            shared.state.amend_script(id, new_script, &[]);
            shared.cached_view = None;
        }
        shared.state.sync_outbox()?;
        Ok(RowidCheck::Passed)
    }
}
