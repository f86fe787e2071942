//! Submits generated writes, in all modes.

use lazypage_client::{
    Error, ErrorKind, PendingWrite, Result, Script, Statement, TransactionId, WriteMode,
    WriteOptions, WriteResult, WriteStatus,
};
use lazypage_core::Access;
use rand::Rng;

use super::Application;
use crate::{
    content::Row,
    machine::Machine,
    schema::Template,
    statements::{generate_contended_write, generate_write},
    workload::{Fate, Write},
};

struct Submission {
    id: TransactionId,
    results: Option<Vec<Option<Vec<Row>>>>,
    fate: Fate,
}

fn is_refusal(error: &Error) -> bool {
    use ErrorKind::{Blocked, Conflict, SqlError, StaleSnapshot};
    matches!(error.kind, Blocked | Conflict | SqlError | StaleSnapshot)
}

fn build_script(statements: &[Statement]) -> Script {
    Script { statements: statements.to_vec(), ..Script::default() }
}

impl<M: Machine> Application<M> {
    /// Returns whether the token permits `strict` writes and schema changes.
    fn may_write_pages(&self) -> bool {
        self.get_process().access >= Access::Write
    }

    fn draw_options(&mut self, is_offline: bool) -> WriteOptions {
        let mode = match self.random.random_range(0..12) {
            0 => WriteMode::Script,
            4 | 5 if self.workload.is_contended => WriteMode::Script,
            1..4 if !is_offline && self.may_write_pages() => WriteMode::Strict,
            _ => WriteMode::Checked,
        };
        let retry = !is_offline && self.random.random_ratio(1, 6);
        let may_reserve = self.workload.is_contended && self.get_process().access == Access::Admin;
        let reserve = may_reserve && !is_offline && self.random.random_ratio(1, 4);
        // A call that retries may fail without naming its write.
        let is_id_supplied = retry || reserve || self.random.random_ratio(1, 10);
        let transaction_id = is_id_supplied.then(|| TransactionId(self.random.random()));
        let requires_earlier_writes = self.random.random_ratio(1, 30);
        WriteOptions {
            retry,
            reserve,
            requires_earlier_writes,
            transaction_id,
            ..WriteOptions::default().with_mode(mode)
        }
    }

    /// Returns whether the write `id` contains a key that an earlier write has shown, and that the commit of
    /// that write was free to omit. Without a supplied id, its submission would have failed instead.
    fn is_blocked_by_void_row(&self, id: TransactionId) -> bool {
        let (outbox, log) = (self.get_replica().list_outbox(), self.workload.log.lock());
        let error =
            outbox.iter().find(|it| it.transaction_id == id).and_then(|it| it.error.as_ref());
        let Some(error) = error.filter(|it| it.kind == ErrorKind::Blocked) else { return false };
        self.own_writes.iter().map(|index| &log.writes[*index]).any(|earlier| {
            (earlier.mode == WriteMode::Script || earlier.fate.repetition_count > 0)
                && error.message.contains(&format!("a key that write {} has shown", earlier.id))
        })
    }

    pub(super) fn run_write(&mut self, is_offline: bool) -> Result<()> {
        let mut options = self.draw_options(is_offline);
        let (based_on, read_token) = self.screen.take().filter(|_| self.random.random()).unzip();
        options.based_on = read_token;
        let mode = options.mode.expect("the mode is drawn");
        let (is_interactive, uses_copy) =
            (self.random.random_ratio(1, 3), self.random.random_ratio(1, 3));
        self.set_offline(true);
        let view_before = self.read_local_view(uses_copy);
        if let (Some((_, view)), false) = (&view_before, uses_copy) {
            self.view = view.clone();
        }
        let queued = self.list_outbox_writes().into_iter().filter(|(_, is_live)| *is_live);
        let seen_writes = Vec::from_iter(queued.map(|(index, _)| {
            (index, self.workload.log.lock().writes[index].fate.resolutions.len())
        }));
        let write_number = {
            let mut log = self.workload.log.lock();
            log.generated_count += 1;
            log.generated_count
        };
        let may_change_schema = self.may_write_pages();
        let is_contended = self.workload.is_contended && self.random.random_ratio(3, 4);
        let generate = if is_contended { generate_contended_write } else { generate_write };
        let statements = generate(&mut self.random, &self.view, write_number, may_change_schema);
        let has_large_value = statements.iter().any(|it| !it.list_parameters().is_empty());
        options.is_background = has_large_value && self.random.random();
        let render_statement = |template: &Template| {
            let (sql, parameters) = template.render_statement(self.random.random());
            Statement { optional: true, parameters, ..Statement::new(sql) }
        };
        let rendered: Vec<_> = statements.iter().map(render_statement).collect();
        tracing::trace!(device = self.index, is_offline, ?mode, ?statements, "submitting");
        self.set_offline(is_offline);
        let submission = match is_interactive && mode != WriteMode::Script {
            _ if options.retry || options.reserve => {
                Ok(self.execute_with_retries(&rendered, &options))
            }
            true => self.submit_transaction(&rendered, &options),
            false => (self.get_replica().submit_script(&build_script(&rendered), &options))
                .map(|pending| self.finish_submission(pending, None)),
        };
        let Submission { id, results, mut fate } = match submission {
            Ok(Some(submission)) => submission,
            Err(error) if !is_refusal(&error) => return Err(error),
            _ => return Ok(()),
        };
        fate.may_be_dropped |= self.machine.has_crashed();
        self.acknowledged_lsn =
            fate.reported_lsns.iter().copied().fold(self.acknowledged_lsn, u64::max);
        let (device_index, local_changes, named_rows) = (self.index, None, Vec::new());
        let write = Write {
            id,
            device_index,
            mode,
            statements,
            based_on,
            results,
            local_changes,
            named_rows,
            seen_writes,
            fate,
        };
        tracing::debug!(is_offline, ?write, "submitted");
        let index = self.workload.log.lock().add_write(write);
        self.own_writes.push(index);
        let view_after = is_offline.then(|| self.read_local_view(uses_copy)).flatten();
        let outbox = self.list_outbox_writes();
        let is_withdrawn = outbox.contains(&(index, false));
        let has_blocker = self.may_have_discarded_write
            || (is_withdrawn
                && options.transaction_id.is_some()
                && self.is_blocked_by_void_row(id))
            || outbox.iter().any(|(it, is_live)| *it != index && !is_live);
        let changes = (view_before.as_ref().zip(view_after))
            .filter(|(before, after)| before.0 == after.0)
            .map(|(before, after)| before.1.list_changes(&after.1));
        let write = &mut self.workload.log.lock().writes[index];
        if is_offline && is_withdrawn {
            assert!(
                has_blocker || self.machine.has_crashed(),
                "P9: no failed write explains the withdrawal of {write:?}"
            );
            let is_shown = changes.is_some_and(|changes| !changes.is_empty());
            assert!(!is_shown, "P9: reads show a write that is withdrawn: {write:?}");
        } else {
            let named_rows = view_before.zip(changes.as_ref());
            write.named_rows =
                named_rows.map(|((_, view), it)| view.list_named_rows(it)).unwrap_or_default();
            write.local_changes = changes;
        }
        Ok(())
    }

    fn execute_with_retries(
        &self,
        statements: &[Statement],
        options: &WriteOptions,
    ) -> Option<Submission> {
        let id = options.transaction_id?;
        let result = self.get_replica().execute_script(&build_script(statements), options);
        let may_be_dropped = match &result {
            Ok(result) if result.status == WriteStatus::Read => return None,
            Ok(_) => {
                if options.reserve {
                    self.count_event("reserved_writes");
                }
                false
            }
            Err(error) => !is_refusal(error) && error.transaction_id.is_none(),
        };
        let fate = Fate { may_be_dropped, ..self.describe_result(id, result) };
        Some(Submission { id, results: None, fate })
    }

    fn submit_transaction(
        &mut self,
        statements: &[Statement],
        options: &WriteOptions,
    ) -> Result<Option<Submission>> {
        let mut transaction = self.get_replica().begin_write(options)?;
        let mut results = Vec::new();
        for statement in statements {
            // After a failed insert, `last_insert_rowid()` would be that of an earlier transaction.
            if statement.sql.contains("last_insert_rowid") && results.last() == Some(&None) {
                return Ok(None);
            }
            results.push(match transaction.execute(&statement.sql, &statement.parameters) {
                Err(error) if error.message.contains("constraint failed") => None,
                result => Some(result?.rows),
            });
        }
        Ok(self.finish_submission(transaction.submit()?, Some(results)))
    }

    /// Online, it usually waits for the outcome. Otherwise the write is in flight during the next.
    fn finish_submission(
        &mut self,
        pending: PendingWrite,
        results: Option<Vec<Option<Vec<Row>>>>,
    ) -> Option<Submission> {
        let id = pending.get_transaction_id()?;
        let waits = !self.get_replica().get_status().is_offline && self.random.random_ratio(4, 5);
        let fate = if waits { self.describe_result(id, pending.wait()) } else { Fate::default() };
        Some(Submission { id, results, fate })
    }

    fn describe_result(&self, id: TransactionId, result: Result<WriteResult>) -> Fate {
        let mut fate = Fate::default();
        match result {
            Ok(WriteResult { status: WriteStatus::Committed(snapshot), .. }) => {
                fate.reported_lsns.push(snapshot.lsn);
            }
            Ok(_) => {}
            Err(error) => {
                let outbox = self.get_replica().list_outbox();
                let is_removed = outbox.iter().all(|entry| entry.transaction_id != id);
                let is_expired = error.kind == ErrorKind::SnapshotExpired;
                // A process that crashed inside the call has reported and removed nothing.
                fate.is_abandoned =
                    is_removed && (is_refusal(&error) || is_expired) && !self.machine.has_crashed();
                if !is_refusal(&error) {
                    self.check_error(&error);
                }
            }
        }
        fate
    }
}
