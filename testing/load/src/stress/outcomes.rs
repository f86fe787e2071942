//! How a device's application follows its writes, and retries or discards the refused ones.

use lazypage_client::{
    Error, ErrorKind, OutboxWrite, PendingWrite, Result, Script, Statement, TransactionId,
    WriteMode, WriteOptions, WriteResult, WriteState, WriteStatus,
};
use lazypage_replica::derive_retry_id;
use rand::Rng;

use crate::stress::{device::Device, ledger::find_key};

/// A write whose outcome the application has not seen.
pub struct TrackedWrite {
    id: TransactionId,
    key: Option<i64>,
    handle: PendingWrite,
}

/// Returns whether the server must run `write` on the device's snapshot to derive expectations.
fn needs_snapshot(write: &OutboxWrite) -> bool {
    let mut statements = write.script.iter().flat_map(|script| &script.statements);
    write.mode == WriteMode::Checked && statements.all(|statement| statement.expect.is_none())
}

/// Returns `script` as the application had submitted it.
fn remove_recording(script: &Script) -> Script {
    let copy_statement = |statement: &Statement| Statement {
        parameters: statement.parameters.clone(),
        ..Statement::new(&statement.sql)
    };
    Script {
        statements: script.statements.iter().map(copy_statement).collect(),
        ..Script::default()
    }
}

impl Device<'_> {
    /// Follows a write that was just submitted, and sometimes waits for it.
    pub fn track_write(&mut self, key: Option<i64>, write: Result<PendingWrite>) -> Result<()> {
        let handle = write.inspect_err(|_| self.ledger.record_refused(key))?;
        let Some(id) = handle.get_transaction_id() else { return Ok(()) };
        self.driver.history.record_queued(id);
        self.record_unleased_writes();
        if self.random.random() {
            // An outcome is reported after the step.
            let _ = handle.wait();
        }
        self.pending_writes.push(TrackedWrite { id, key, handle });
        Ok(())
    }

    /// Follows the writes in the outbox that are in a `state` and not yet followed, and returns
    /// their ids and keys.
    pub fn track_outbox(
        &mut self,
        is_selected: fn(WriteState) -> bool,
    ) -> Vec<(TransactionId, Option<i64>)> {
        let mut added = Vec::new();
        for write in self.driver.replica.list_outbox() {
            let (id, key) = (write.transaction_id, write.script.as_ref().and_then(find_key));
            if is_selected(write.state)
                && !self.is_tracked(id)
                && let Some(handle) = self.driver.replica.watch_write(id)
            {
                if write.state == WriteState::Queued {
                    self.driver.history.record_queued(id);
                }
                self.pending_writes.push(TrackedWrite { id, key, handle });
                added.push((id, key));
            }
        }
        self.record_unleased_writes();
        added
    }

    fn is_tracked(&self, id: TransactionId) -> bool {
        self.pending_writes.iter().any(|write| write.id == id)
    }

    /// Records the writes that need a snapshot which no lease retains.
    pub fn record_unleased_writes(&mut self) {
        if !self.has_lease() {
            let writes = self.driver.replica.list_outbox().into_iter().filter(needs_snapshot);
            self.unleased_ids.extend(writes.map(|write| write.transaction_id));
        }
    }

    /// Records the outcome of each followed write that has one.
    pub fn report_outcomes(&mut self) {
        let decided: Vec<_> =
            self.pending_writes.extract_if(.., |write| write.handle.is_decided()).collect();
        for TrackedWrite { id, key, handle } in decided {
            match handle.wait() {
                Ok(result) => self.report_success(key, &result),
                Err(error) => self.report_refusal(id, key, &error),
            }
        }
    }

    pub fn report_success(&self, key: Option<i64>, result: &WriteResult) {
        let Some(id) = result.transaction_id else { return };
        let is_commit = matches!(result.status, WriteStatus::Committed(_));
        self.driver.history.record_applied(id, is_commit.then_some(result.lsn));
        self.ledger.record_applied(key);
        self.context.increment_count("applied_writes");
    }

    fn report_refusal(&self, id: TransactionId, key: Option<i64>, error: &Error) {
        use ErrorKind::*;
        self.context.increment_count(format!("refused_{}", error.kind));
        self.driver.history.record_refused(id);
        self.ledger.record_refused(key);
        // `SnapshotNotFound` refuses a strict write that was built on two stale ones.
        let is_expected =
            matches!(error.kind, StaleSnapshot | Conflict | Blocked | SnapshotNotFound)
                || (error.kind == SnapshotExpired && self.unleased_ids.contains(&id));
        if !is_expected {
            self.context.add_violation(format!("{}: write {id} was refused: {error}", self.name));
        }
    }

    /// Reports the outcomes, and removes each refused write: at random by a retry if `may_retry`.
    pub fn resolve_refusals(&mut self, may_retry: bool) -> Result<()> {
        self.track_outbox(|state| state == WriteState::Queued);
        loop {
            self.report_outcomes();
            let mut outbox = self.driver.replica.list_outbox().into_iter();
            let is_reported = |write: &OutboxWrite| {
                write.state != WriteState::Queued && !self.is_tracked(write.transaction_id)
            };
            let Some(write) = outbox.find(is_reported) else { return Ok(()) };
            if may_retry && self.random.random() {
                self.retry_write(&write)?;
            } else {
                self.driver.replica.discard_write(write.transaction_id)?;
            }
        }
    }

    /// Retries, forces or repeats `write`. Each of them must be safe from any copy of a replica.
    fn retry_write(&mut self, write: &OutboxWrite) -> Result<()> {
        let (id, key) = (write.transaction_id, write.script.as_ref().and_then(find_key));
        let earlier_outbox = self.driver.replica.list_outbox();
        let script = write.script.as_ref().filter(|script| self.workload.permits_force(script));
        let (kind, result) = match (script, self.random.random_range(0..3)) {
            (Some(_), 0) => ("forced_writes", self.driver.replica.force_write(id).map(drop)),
            (Some(script), 1) => {
                self.submissions.repeat_write(key);
                ("repeated_writes", self.repeat_write(write, script))
            }
            _ if needs_snapshot(write) => return self.driver.replica.discard_write(id),
            _ => match self.driver.replica.retry_write(id) {
                Err(error)
                    if error.message.contains("can overwrite a value that a later write")
                        && self.submissions.has_superseding_write(key, write.mode) =>
                {
                    self.context.increment_count("superseded_writes");
                    return self.driver.replica.discard_write(id);
                }
                result => ("retried_writes", result.map(drop)),
            },
        };
        self.context.increment_count(kind);
        self.report_outcomes();
        for (id, key) in self.track_outbox(|state| state == WriteState::Queued) {
            self.ledger.record_retried(key);
            if earlier_outbox.iter().any(|earlier| earlier.transaction_id == id) {
                self.driver.history.record_retried(id);
            }
        }
        result
    }

    /// Discards a write, and queues its SQL again under the same id.
    fn repeat_write(&self, write: &OutboxWrite, script: &Script) -> Result<()> {
        let (id, mode) = (write.transaction_id, write.mode);
        let is_repeated = !self.context.supplied_ids.lock().insert(id);
        // The retry of a write with a supplied id counts as supplied too.
        let was_supplied = || {
            const MAX_RETRY_COUNT: usize = 16;
            is_repeated
                || self.context.supplied_ids.lock().iter().any(|supplied| {
                    let ids =
                        std::iter::successors(Some(*supplied), |it| Some(derive_retry_id(*it)));
                    ids.skip(1).take(MAX_RETRY_COUNT).any(|it| it == id)
                })
        };
        self.driver.replica.discard_write(id)?;
        let options = WriteOptions { transaction_id: Some(id), ..WriteOptions::default() };
        match self.driver.replica.queue_script(&remove_recording(script), &options.with_mode(mode))
        {
            // A supplied id keeps its discard, so the write stays discarded.
            Err(error)
                if error.kind == ErrorKind::TransactionIdReused
                    && error.message.contains("has been discarded")
                    && was_supplied() =>
            {
                Ok(())
            }
            result => result.map(drop),
        }
    }
}
