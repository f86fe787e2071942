//! Writes whose caller runs in another process, such as a browser tab, and may have ended.
//!
//! Invariant: such a write ends in the outbox, as queued or as refused, unless the call fails.

use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use lazypage_core::{Error, ErrorKind, Result, TransactionId, error, script::Script};
use lazypage_executor::may_write;
use lazypage_replica::{EntryState, OutboxEntry, WriteMode, derive_retry_id};

use super::attempt::Attempt;
use crate::{PendingWrite, Replica, WriteOptions, connection::check_transaction_control};

/// The number of successive retries of one write that [`Replica::watch_latest_attempt`] follows.
const MAX_RETRY_COUNT: usize = 64;

/// Returns whether no statement of `script` can write.
pub fn is_read_only_script(script: &Script) -> bool {
    !script.statements.iter().any(|statement| may_write(&statement.sql))
}

impl Replica {
    /// Like [`Self::queue_script`], for a caller that may not receive an error: a write that fails
    /// on the device is stored as refused. `is_online` says that the caller meant to send it at once.
    ///
    /// A `Strict` write that lacks pages becomes `Checked`. Before the first sync there is no snapshot
    /// to check a write against, so it is stored as refused. With `retry`, an online write runs on the
    /// server's latest snapshot in both cases, as a `Checked` one always does.
    pub fn recover_script(
        &self,
        script: &Script,
        options: &WriteOptions,
        is_online: bool,
    ) -> Result<()> {
        if is_read_only_script(script) {
            return Ok(());
        }
        let (mode, has_snapshot) = (options.mode, self.get_status().snapshot.is_some());
        let mut options = WriteOptions { retry: options.retry && is_online, ..options.clone() };
        // The device's snapshot does not decide whether these succeed.
        let runs_on_head = match mode {
            Some(WriteMode::Script) => is_online || !has_snapshot,
            Some(WriteMode::Strict) => options.retry && !has_snapshot,
            _ => options.retry,
        };
        if runs_on_head {
            return self.store_without_run(script, &options, None, |_| {});
        }
        if !has_snapshot {
            let error = error!(NotResident, "the write was interrupted before the first sync");
            return self.store_refused_write(script, &options, error);
        }
        let mut result = self.queue_script(script, &options);
        let needs_network =
            |error: &Error| matches!(error.kind, ErrorKind::NotResident | ErrorKind::Unavailable);
        if mode == Some(WriteMode::Strict) && result.as_ref().is_err_and(needs_network) {
            if options.retry {
                return self.store_without_run(script, &options, None, |_| {});
            }
            options.mode = Some(WriteMode::Checked);
            result = self.queue_script(script, &options);
        }
        match result {
            Err(error) if error.kind != ErrorKind::Io => {
                self.store_refused_write(script, &options, error)
            }
            result => result.map(drop),
        }
    }

    /// Stores a write that has failed with `error` as refused, unless the outbox has its id or it
    /// only reads. It has no expectations, so only a `Script` write can be retried without force.
    pub fn store_refused_write(
        &self,
        script: &Script,
        options: &WriteOptions,
        error: Error,
    ) -> Result<()> {
        self.store_without_run(script, options, Some(error), |_| {})
    }

    /// Like [`Self::store_refused_write`], after the application's own SQLite has run `source_script`
    /// and inserted `rowids`, by table. Until the refusal is reported, it blocks a write that names one.
    pub fn store_unreported_write(
        &self,
        script: &Script,
        options: &WriteOptions,
        error: Error,
        source_script: &Script,
        rowids: &BTreeMap<String, RangeInclusive<i64>>,
    ) -> Result<()> {
        self.store_without_run(script, options, Some(error), |entry| {
            entry.is_reported = false;
            entry.add_shown_rowids(source_script, rowids);
        })
    }

    /// Stores `script` as refused with `error`, or else as a `Script` write.
    fn store_without_run(
        &self,
        script: &Script,
        options: &WriteOptions,
        error: Option<Error>,
        complete_entry: impl FnOnce(&mut OutboxEntry),
    ) -> Result<()> {
        check_transaction_control(script)?;
        let (replica, script) = self.extract_settings(script)?;
        let _writer = self.engine.acquire_writer()?;
        let mut attempt = Attempt::new(self, options, false);
        if is_read_only_script(&script) || self.has_write(attempt.reference.id) {
            return Ok(());
        }
        let allows_no_change = error.is_none() && attempt.mode != WriteMode::Script;
        if error.is_none() {
            attempt.mode = WriteMode::Script;
        } else if attempt.mode == WriteMode::Strict {
            attempt.mode = WriteMode::Checked;
        }
        let mut entry = OutboxEntry::new(attempt.reference, script.compute_digest(), attempt.mode);
        if let Some(error) = error.or_else(|| replica.settings.check_writable().err()) {
            // Only a refusal by the servers names the transaction.
            let is_recorded =
                error.transaction_id.is_some() && error.kind != ErrorKind::StaleSnapshot;
            entry.state = match error.kind {
                ErrorKind::OutcomeUnknown => EntryState::Unknown(error),
                _ => EntryState::Refused { error, is_recorded },
            };
            // No read has shown it, so no later write depends on it.
            entry.is_reported = true;
        }
        let mut script = replica.prepare_script(&script, &attempt);
        if allows_no_change {
            script.statements.iter_mut().for_each(|each| each.optional |= each.bind.is_empty());
        }
        script.user_version = script.user_version.or_else(|| self.read_resident_user_version());
        entry.accesses = replica.list_accesses(&script);
        entry.set_script(Arc::new(script));
        complete_entry(&mut entry);
        self.engine.lock().state.remove_local_conflict(entry.get_id());
        self.engine.submit_entry(entry, attempt.create_submission()).map(drop)
    }

    /// Returns whether the outbox has the write `id`, in any state. The id of a call that has failed does not count.
    pub fn has_write(&self, id: TransactionId) -> bool {
        self.engine.lock().state.find_entry(id).is_some_and(|entry| !entry.is_local_conflict())
    }

    /// Like [`Self::watch_write`], but also finds the write after it was retried or resolved.
    pub fn watch_latest_attempt(&self, id: TransactionId) -> Option<PendingWrite> {
        let ids = std::iter::successors(Some(id), |&id| Some(derive_retry_id(id)));
        ids.take(1 + MAX_RETRY_COUNT)
            .filter(|&id| self.has_write(id))
            .find_map(|id| self.watch_write(id))
    }
}
