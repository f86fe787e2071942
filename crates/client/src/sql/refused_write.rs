//! Keeps a failed write whose error may not have reached the application.

use std::sync::Arc;

use lazypage_core::{Error, Result, script::Script};
use lazypage_replica::{EntryState, OutboxEntry, WriteMode};

use super::attempt::Attempt;
use crate::{Replica, WriteOptions};

impl Replica {
    /// Puts `script`, which has failed with `error` before it was queued, in the outbox as refused.
    /// It has no expectations, so unless its mode is `Script` it can only be forced or discarded.
    /// Does nothing if the outbox has the transaction id of `options`.
    pub fn store_refused_write(
        &self,
        script: &Script,
        options: &WriteOptions,
        error: Error,
    ) -> Result<()> {
        let mode = options.mode.filter(|&mode| mode == WriteMode::Script);
        let options = WriteOptions { mode, ..options.clone() };
        let attempt = Attempt::new(self, &options, false);
        let id = attempt.reference.id;
        let mut entry = OutboxEntry::new(attempt.reference, script.compute_digest(), attempt.mode);
        entry.state =
            EntryState::Refused { error: error.with_transaction_id(id), is_recorded: false };
        entry.set_script(Arc::new(self.prepare_script(script, &attempt)));
        self.engine.update(|shared| match shared.state.find_entry(id) {
            Some(_) => Ok(()),
            None => shared.state.enqueue_entry(entry),
        })
    }
}
