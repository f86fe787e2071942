//! Pinned queries, whose pages every sync refreshes and the cache never evicts.

use std::sync::Arc;

use lazypage_core::{Error, ErrorKind, Result, script::Script, wire::SnapshotInfo};
use lazypage_executor::{RunOptions, is_terminal_error};

use super::session::{Session, normalize_script};
use crate::{Replica, WriteMode, engine::Engine, view::View};

impl Replica {
    /// Keeps everything that `script` touches available offline, from now on if the replica is
    /// online and otherwise from the next sync. A pinned write is run and rolled back.
    pub fn pin_query(&self, name: &str, script: &Script) -> Result<()> {
        self.check_portable(&script.statements, false)?;
        let script = normalize_script(&self.pin_script_environment(script));
        match self.dry_run_script(&script) {
            Err(error) if !matches!(error.kind, ErrorKind::NotResident | ErrorKind::Conflict) => {
                return Err(error);
            }
            _ => self.engine.lock().state.set_pin(name, Some(script))?,
        }
        self.trace_pins()
    }

    /// Removes the pin `name`, if it exists.
    pub fn unpin_query(&self, name: &str) -> Result<()> {
        self.engine.lock().state.set_pin(name, None)?;
        self.trace_pins()
    }

    /// Returns the pinned scripts, by name.
    pub fn list_pins(&self) -> Vec<(String, Script)> {
        self.engine.lock().state.get_pins().clone().into_iter().collect()
    }

    /// Runs `script` and rolls it back, so that its pages are resident and in the working set.
    pub fn dry_run_script(&self, script: &Script) -> Result<()> {
        self.dry_run_write(script, WriteMode::Strict)
    }

    /// Like [`Self::dry_run_script`], for a write that will be sent in `mode`. Only a `Strict` one
    /// needs all its pages, so syncs refresh only those.
    pub fn dry_run_write(&self, script: &Script, mode: WriteMode) -> Result<()> {
        self.ensure_snapshot_for(Some(script))?;
        self.engine.refresh_after_writes();
        let script = Arc::new(self.pin_script_environment(script));
        let mut session = self.open_session(self.engine.open_complete_view()?, true)?;
        let result = session.run_script(&script, RunOptions::default());
        let execution = result.map_err(|error| session.get_reader().explain_miss(error))?;
        if mode == WriteMode::Strict || !execution.is_write {
            session.add_to_working_set(&script, execution.is_write);
        }
        Ok(())
    }

    /// Protects the pages of the pinned scripts at the replica's snapshot. It follows every sync.
    pub(crate) fn trace_pins(&self) -> Result<()> {
        let shared = self.engine.lock();
        let (snapshot, live_count) =
            (shared.state.get_snapshot(), shared.state.get_live_entry_count());
        drop(shared);
        let Some(snapshot) = snapshot else { return Ok(()) };
        if live_count == 0 {
            self.engine.connections.load_view(&self.engine, snapshot.id, |_| false);
        }
        self.engine.trace_pins_at(snapshot).map(drop)
    }
}

impl Engine {
    /// Runs the pinned scripts on `snapshot`, and protects the pages that they and edits of their
    /// rows need. Returns the pins that fail.
    pub(crate) fn trace_pins_at(
        self: &Arc<Self>,
        snapshot: SnapshotInfo,
    ) -> Result<Vec<(String, Error)>> {
        let mut shared = self.lock();
        let pins = Vec::from_iter(
            shared.state.iterate_all_pins().map(|(name, pin)| (name.clone(), pin.clone())),
        );
        if pins.is_empty() {
            shared.state.get_cache().get_working_set().set_pinned_pages(Default::default());
            shared.state.get_cache().get_working_set().clear_pin_candidates();
            return Ok(Vec::new());
        }
        let view = View::create_at(&mut shared, snapshot);
        drop(shared);
        let mut session = Session::open(self, view, true)?;
        session.get_reader().is_pinning = true;
        session.get_connection().start_page_trace();
        let options = RunOptions { discard_rows: true, ..RunOptions::default() };
        let mut failed_pins = Vec::new();
        let result = pins.into_iter().try_for_each(|(name, mut script)| {
            self.client.pin_time_and_seed(&mut script);
            let script = Arc::new(script);
            session.get_reader().set_query(script.clone());
            match session.get_connection().trace_pinned_script(&script, &options) {
                Ok(_) => {}
                // An empty `bind` only ends a script early.
                Err(error)
                    if matches!(error.kind, ErrorKind::NotResident | ErrorKind::Conflict) => {}
                Err(error) if is_terminal_error(&error) => failed_pins.push((name, error)),
                Err(error) => return Err(error),
            }
            Ok(())
        });
        let pages = session.get_connection().take_page_trace();
        result?;
        let mut shared = self.lock();
        // Another sync may have moved the replica, whose pins can need the previous pages.
        if shared.state.get_lsn() <= Some(snapshot.id.lsn) {
            shared.state.get_cache().get_working_set().set_pinned_pages(pages);
            shared.state.get_cache().get_working_set().clear_pin_candidates();
        }
        shared.state.get_cache().sync().map(|()| failed_pins)
    }
}
