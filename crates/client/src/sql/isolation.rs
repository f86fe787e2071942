//! Keeps a connection from reading a write whose outcome another call still awaits.

use lazypage_core::Result;
use lazypage_replica::OutboxEntry;

use super::transaction::{WriteTransaction, check_interactive_options};
use crate::{Replica, WriteOptions};

impl Replica {
    /// Returns the last sequence of the outbox that a read sees. An isolated one ends before the first
    /// write whose outcome a call awaits. It waits for that outcome only if an accepted write follows.
    pub(super) fn find_last_visible_sequence(&self) -> Result<u64> {
        if !self.settings.is_isolated {
            return Ok(u64::MAX);
        }
        let shared = self.engine.lock_current();
        let (state, last_sequence) = (&shared.state, shared.state.get_next_sequence() - 1);
        let Some(awaited) = state.find_awaited_entry(|_| true) else { return Ok(last_sequence) };
        let is_unaccepted = |it: &OutboxEntry| it.is_queued() && state.is_claimed(it.get_id());
        if state.iterate_live_entries_after(awaited.sequence).all(is_unaccepted) {
            return Ok(awaited.sequence - 1);
        }
        drop(shared);
        self.engine.wait_for_awaited_writes(|_| true)?;
        let shared = self.engine.lock_current();
        let awaited =
            shared.state.find_awaited_entry(|_| true).filter(|it| it.sequence > last_sequence);
        Ok(awaited.map_or(shared.state.get_next_sequence(), |entry| entry.sequence) - 1)
    }

    /// Like [`Self::begin_write_after_reads`], once no call awaits the outcome of an earlier write.
    pub(crate) fn begin_isolated_write(
        &self,
        options: &WriteOptions,
        read_version: Option<u128>,
    ) -> Result<WriteTransaction> {
        check_interactive_options(options)?;
        let writer = self.engine.acquire_writer()?;
        self.engine.wait_for_awaited_writes(|_| true)?;
        self.begin_write_with_guard(writer, options, read_version)
    }
}
