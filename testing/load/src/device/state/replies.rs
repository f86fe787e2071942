//! How the reply to a call changes the application's state.

use lazypage_client::{Error, ErrorKind, TransactionId};
use lazypage_core::Digest;
use lazypage_core::script::ConflictKind;

use super::{Connectivity, DeviceState, Phase, Submission};
use crate::device::process::{Call, Reply};
use crate::options::Mode;
use crate::results::StepResult;
use crate::transaction::EmptyResult;

impl DeviceState {
    /// Applies the `reply` to `call`, which arrived at `time_s`.
    pub fn finish_call(&mut self, call: &Call, reply: Reply, time_s: f64, has_crashed: bool) {
        match *call {
            Call::Wait { .. } => self.is_waiting = false,
            _ => self.is_starting = false,
        }
        if let Reply::Failed(error) | Reply::Refused(error) = &reply {
            self.last_error = Some(error.to_string());
        }
        let step_index = match (call, &reply) {
            (Call::Run { step_index, .. } | Call::Wait { step_index, .. }, _) => *step_index,
            (Call::Sync { .. }, Reply::Failed(error)) => {
                if !has_crashed && !self.recover_from(error) {
                    self.summary.violations.push(format!("a sync failed: {error}"));
                }
                return;
            }
            (Call::Sync { wake_count, read }, _) => {
                (self.synced_wake_count, self.needs_reset) = (*wake_count, false);
                let (Some((step_index, _)), Reply::SyncedAndRead(_)) = (read, &reply) else {
                    return;
                };
                *step_index
            }
        };
        let position = self.operations.iter().position(|it| it.step_index == step_index);
        let Some(position) = position else { return };
        let operation = &mut self.operations[position];
        match reply {
            Reply::Finished { attempt_count } => {
                if attempt_count > 1 {
                    self.record_refusal(position, self.mode == Mode::Checked);
                }
                self.finish_operation(position, StepResult::Succeeded { finish_s: time_s });
            }
            Reply::SyncedAndRead(Ok(())) => {
                self.finish_operation(position, StepResult::Succeeded { finish_s: time_s });
            }
            Reply::Submitted { transaction_id, handle } => {
                let is_durable = handle.is_some();
                operation.submission = Some(Submission { transaction_id, handle, is_durable });
            }
            Reply::Missing => {
                operation.is_uncertain = true;
                if let Some(Submission { transaction_id, is_durable: true, .. }) =
                    operation.submission.take()
                {
                    self.summary
                        .violations
                        .push(format!("queued write {transaction_id} was dropped"));
                }
            }
            Reply::Refused(error) => self.handle_refusal(position, &error),
            Reply::Failed(_) | Reply::SyncedAndRead(Err(_)) if has_crashed => {
                operation.is_uncertain |= operation.submission.is_none()
            }
            // An earlier write was refused and discarded during the local run, so nothing was stored.
            Reply::Failed(error)
                if error.kind == ErrorKind::Blocked
                    && error.transaction_id.is_none()
                    && self.log.steps[step_index].is_write
                    && matches!(call, Call::Run { .. }) =>
            {
                self.record_refusal(position, false)
            }
            // The write has other changes on the snapshot of the last read, so nothing was stored.
            Reply::Failed(error)
                if self.mode == Mode::Checked
                    && error.transaction_id.is_none()
                    && error
                        .conflict
                        .as_ref()
                        .is_some_and(|it| it.kind == ConflictKind::RowsChanged)
                    && matches!(call, Call::Run { .. }) =>
            {
                self.record_refusal(position, true)
            }
            Reply::Failed(error) | Reply::SyncedAndRead(Err(error)) => {
                self.handle_failure(position, &error)
            }
        }
    }

    /// Returns whether a call that failed with `error` is to be made again.
    fn recover_from(&mut self, error: &Error) -> bool {
        match error.kind {
            ErrorKind::SnapshotExpired => {
                self.log.counters.reset_count += 1;
                self.needs_reset = true;
            }
            ErrorKind::StaleSnapshot => self.needs_reset = true,
            ErrorKind::Unavailable | ErrorKind::Overloaded | ErrorKind::NotResident => {}
            _ => return false,
        }
        if self.connectivity == Connectivity::Queueing {
            self.connectivity = Connectivity::Online;
        }
        true
    }

    fn handle_failure(&mut self, position: usize, error: &Error) {
        if !self.recover_from(error) {
            self.finish_with_error(position, error);
        }
    }

    fn handle_refusal(&mut self, position: usize, error: &Error) {
        let operation = &mut self.operations[position];
        let refused_id = operation.submission.take().map(|submission| submission.transaction_id);
        operation.is_uncertain = false;
        // A script conflicts on its own guards, or on a rowid that a clone has taken.
        let is_guard = operation.transaction.classify_conflict(error) != EmptyResult::Irrelevant;
        let is_conflict =
            error.kind == ErrorKind::Conflict && !(self.mode == Mode::Script && is_guard);
        if error.kind != ErrorKind::StaleSnapshot {
            // The cluster may have recorded this refusal, and would repeat it for the same id.
            let next_id = refused_id.map(|id| Digest::hash_bytes(&id.0).0).map(TransactionId);
            operation.chosen_id = operation.chosen_id.and(next_id);
        }
        // A restored outbox can have a refused write of no operation, which blocks until a sync reports it.
        self.needs_reset |= error.kind == ErrorKind::Blocked && position == 0;
        if is_conflict || matches!(error.kind, ErrorKind::Blocked | ErrorKind::StaleSnapshot) {
            self.record_refusal(position, is_conflict);
        } else {
            self.handle_failure(position, error);
        }
    }

    fn record_refusal(&mut self, position: usize, is_conflict: bool) {
        let operation = &mut self.operations[position];
        self.log.refused_wake_indexes.insert(self.log.steps[operation.step_index].wake_index);
        let is_first_conflict = is_conflict && operation.conflict_count == 0;
        self.log.counters.conflicted_write_count += u64::from(is_first_conflict);
        operation.conflict_count += u32::from(is_conflict);
    }

    fn finish_with_error(&mut self, position: usize, error: &Error) {
        let transaction = &self.operations[position].transaction;
        let problem = match transaction.classify_conflict(error) {
            EmptyResult::Skip => return self.finish_operation(position, StepResult::Skipped),
            EmptyResult::FalseAssertion => "has a false assertion",
            EmptyResult::Irrelevant => "failed",
        };
        self.summary.violations.push(format!("{} {problem}: {error}", transaction.name));
        self.finish_operation(position, StepResult::Failed);
    }

    fn finish_operation(&mut self, position: usize, result: StepResult) {
        let Some(operation) = self.operations.remove(position) else { return };
        let step = &mut self.log.steps[operation.step_index];
        if self.phase == Phase::Measuring {
            step.result = result;
        }
        if let StepResult::Succeeded { .. } = result {
            *self.summary.commit_counts.entry(operation.transaction.name.clone()).or_default() += 1;
            self.log.counters.reordered_write_count += u64::from(step.is_write && position > 0);
        }
    }
}
