//! Pinned queries, whose pages every sync refreshes and the cache never evicts.

use std::sync::Arc;

use lazypage_core::{ErrorKind, Result, script::Script};
use lazypage_script::{RunOptions, is_terminal_error};

use super::session::{Session, normalize_script};
use crate::{Replica, WriteMode, view::View};

impl Replica {
    /// Keeps everything that `script` touches available offline, from now on if the replica is
    /// online and otherwise from the next sync. A pinned write is run and rolled back.
    pub fn pin_query(&self, name: &str, script: &Script) -> Result<()> {
        self.settings.check_portable(&script.statements)?;
        let mut script = normalize_script(script);
        self.settings.apply_to_script(&mut script);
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
        self.dry_run_write(script, WriteMode::Checked)
    }

    /// Like [`Self::dry_run_script`], for a write that will be sent in `mode`. One in `Script`
    /// mode needs no pages, so syncs do not refresh them.
    pub fn dry_run_write(&self, script: &Script, mode: WriteMode) -> Result<()> {
        self.ensure_snapshot_for(Some(script))?;
        self.engine.refresh_after_writes();
        let script = Arc::new(self.pin_script_environment(script));
        let mut session = Session::open_with_writes(&self.engine, true, &[])?;
        let execution = session.run_script(&script, RunOptions::default())?;
        if mode != WriteMode::Script {
            session.learn_script(&script, execution.is_write);
        }
        Ok(())
    }

    /// Runs the pinned scripts on the snapshot, and protects the pages that they touch.
    pub(crate) fn trace_pins(&self) -> Result<()> {
        let mut shared = self.engine.lock();
        let scripts: Vec<Script> = shared.state.get_pins().values().cloned().collect();
        if scripts.is_empty() || shared.state.get_snapshot().is_none() {
            shared.state.get_cache().get_working_set().set_pinned_pages(Default::default());
            return Ok(());
        }
        let view = View::create_confirmed(&mut shared)?;
        drop(shared);
        let mut session = Session::open(&self.engine, view, true)?;
        session.get_reader().is_pinning = true;
        session.get_connection().start_page_trace();
        let result = scripts.iter().try_for_each(|script| {
            let script = Arc::new(self.pin_script_environment(script));
            match session.run_script(&script, RunOptions::default()) {
                Err(e) if e.kind != ErrorKind::NotResident && !is_terminal_error(&e) => Err(e),
                _ => Ok(()),
            }
        });
        let pages = session.get_connection().take_page_trace();
        result?;
        let mut shared = self.engine.lock();
        shared.state.get_cache().get_working_set().set_pinned_pages(pages);
        shared.state.get_cache().sync()
    }
}
