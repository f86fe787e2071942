//! Lets a `strict` write commit while the values of unrelated background writes are uploaded.
//!
//! Its pages are built on the confirmed snapshot, without those writes. If one of them commits first,
//! it is stale and runs again.

use lazypage_core::{ErrorKind, Result, script::Script};
use lazypage_replica::OutboxEntry;

use crate::{Replica, WriteResult, engine::Retry, sql::attempt::Attempt, view::View};

impl Replica {
    pub(super) fn count_background_scripts(&self) -> usize {
        let shared = self.engine.lock();
        shared.state.iterate_undecided_entries().take_while(|it| it.is_background_script()).count()
    }

    /// Runs the `strict` write `script`, ahead of the background writes if it commutes with them.
    pub(super) fn run_overtaking_write(
        &self,
        script: &Script,
        mut attempt: Attempt,
    ) -> Result<WriteResult> {
        // No later write may precede a second run.
        let _writer = self.engine.acquire_writer()?;
        attempt.may_overtake = true;
        loop {
            let background_count = self.count_background_scripts();
            match self.run_attempt(script, &attempt)?.wait_as_latest_attempt() {
                Err(error)
                    if error.kind == ErrorKind::StaleSnapshot
                        && self.count_background_scripts() < background_count => {}
                result => return result,
            }
        }
    }

    /// Returns the head without the queued writes, if `script` can overtake all of them.
    pub(in crate::sql) fn open_overtaking_view(&self, script: &Script) -> Result<Option<View>> {
        self.engine.sync_ahead_of_uploads(&mut Retry::new(&self.engine))?;
        let view = View::create_confirmed(&mut self.engine.lock())?;
        let accesses = self.open_session(view.clone(), true)?.list_accesses(script);
        let can_overtake = |entry: &OutboxEntry| {
            entry.is_background_script() && accesses.commutes_with(&entry.accesses)
        };
        let shared = self.engine.lock();
        let is_current = shared.state.get_snapshot() == Some(view.snapshot);
        Ok((is_current && shared.state.iterate_live_entries().all(can_overtake)).then_some(view))
    }
}
