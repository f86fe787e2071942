//! Keeps a connection from reading another call's undecided write.
//!
//! A write is *hidden* while a call awaits its outcome. After that call has failed, it stays hidden from
//! the other connections until it is decided, or the replica goes offline. A view is a prefix of the outbox,
//! so such a write is shown if a write follows that the connection must see.

use lazypage_core::Result;
use lazypage_replica::OutboxEntry;

use super::transaction::{WriteTransaction, check_interactive_options};
use crate::{
    Replica, WriteOptions,
    engine::{Retry, Shared},
};

impl Replica {
    /// Returns the sequence of the first hidden write that only hidden ones follow.
    pub(crate) fn find_hidden_suffix(&self, shared: &Shared) -> Option<u64> {
        let is_hidden = |entry: &&OutboxEntry| {
            let (id, own_id) = (entry.get_id(), self.settings.connection_id);
            let is_foreign = shared.online_writers.get(&id).is_some_and(|&it| it != own_id);
            entry.is_queued() && (is_foreign || shared.state.is_claimed(id))
        };
        let entries = shared.state.iterate_live_entries().rev();
        let hidden = entries.take_while(|it| self.settings.is_isolated && is_hidden(it));
        hidden.filter(|entry| !entry.is_background).last().map(|entry| entry.sequence)
    }

    /// Returns the sequence of an awaited write that a read must wait for, because a visible write follows.
    /// Only a connection waits. Any other handle reads both writes, so that an outage delays no resident read.
    pub(crate) fn find_blocking_sequence(&self, shared: &Shared) -> Option<u64> {
        let may_wait = self.settings.is_isolated && self.settings.connection_id != 0;
        let awaited = may_wait.then(|| shared.state.find_awaited_entry(|_| true))??;
        let end_sequence = self.find_hidden_suffix(shared).unwrap_or(u64::MAX);
        Some(awaited.sequence).filter(|&sequence| sequence < end_sequence)
    }

    /// Returns the last sequence of the outbox that a read sees.
    pub(crate) fn find_last_visible_sequence(&self) -> Result<u64> {
        if !self.settings.is_isolated {
            return Ok(u64::MAX);
        }
        let mut shared = self.engine.lock_current();
        let first_new_sequence = shared.state.get_next_sequence();
        if self.find_blocking_sequence(&shared).is_some() {
            drop(shared);
            self.engine.wait_for_awaited_writes(|_| true)?;
            shared = self.engine.lock_current();
        }
        let new_sequence =
            self.find_blocking_sequence(&shared).filter(|&it| it >= first_new_sequence);
        let end_sequence = new_sequence.or(self.find_hidden_suffix(&shared));
        Ok(end_sequence.unwrap_or(shared.state.get_next_sequence()) - 1)
    }

    /// Like [`Self::begin_write_after_reads`], once no earlier write is hidden.
    pub(crate) fn begin_isolated_write(
        &self,
        options: &WriteOptions,
        read_version: Option<u128>,
    ) -> Result<WriteTransaction> {
        check_interactive_options(options)?;
        let writer = self.engine.acquire_writer()?;
        self.engine.wait_for_awaited_writes(|_| true)?;
        self.engine.upload_until(&mut Retry::new(&self.engine), None, |shared| {
            (shared.is_offline || self.find_hidden_suffix(shared).is_none()).then_some(())
        })?;
        self.begin_write_with_guard(writer, options, read_version)
    }
}
