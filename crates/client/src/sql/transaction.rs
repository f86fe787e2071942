//! Interactive transactions, which run one statement at a time on one view.

use std::{cell::Cell, sync::Arc};

use lazypage_core::{
    Digest, Error, ErrorKind, Result, bail, count_message_bytes,
    limits::MAX_SCRIPT_BYTES,
    locks::Mutex,
    script::{
        ReadToken, Rows, Script, Setting, Statement, Value,
        tokens::{Token, tokenize},
    },
    wire::MAX_STAGED_SCRIPT_BYTES,
};
use lazypage_executor::{RunOptions, StatementOutput, may_write};
use lazypage_replica::WriteMode;

use super::{
    AssignedNumber, ConnectionSettings, ReadOptions,
    attempt::Attempt,
    create_statement,
    numbers::match_numbers,
    pragma::Pragma,
    read::{create_read_options, list_prefetch_scripts},
    runner::AttemptRecord,
    session::Session,
};
use crate::{
    PendingWrite, Replica, TransactionBoundaries, UnknownCounters, ViewInfo, WriteOptions,
    WriteResult,
    engine::{RenewedReservation, Ticket, WriterGuard},
    reader::{MAX_QUERY_PARAMETER_BYTES, PageReader, shorten_statement},
};

/// Returns whether `statement` can change what the later statements of its transaction read.
fn affects_later_statements(Statement { sql, bind, .. }: &Statement) -> bool {
    let is_savepoint_control = |verb: Token| {
        ["SAVEPOINT", "RELEASE", "ROLLBACK"].iter().any(|keyword| verb.is_keyword(keyword))
    };
    !bind.is_empty() || may_write(sql) || tokenize(sql).next().is_some_and(is_savepoint_control)
}

/// Returns the digest of `script`, after the statements that have `earlier_digest`.
fn chain_digest(earlier_digest: Option<Digest>, script: &Script) -> Digest {
    let digest = script.compute_digest();
    earlier_digest.map_or(digest, |earlier| Digest::hash_bytes(&[earlier.0, digest.0].concat()))
}

pub(super) fn check_interactive_options(options: &WriteOptions) -> Result<()> {
    if options.mode == Some(WriteMode::Script) || options.retry {
        bail!(InvalidArgument, "`script` mode and `retry` need `execute_script`");
    }
    Ok(())
}

/// The part that read and write transactions share.
struct OpenTransaction {
    session: Session,
    /// The settings, and the statements that have succeeded.
    script: Script,
    boundaries: TransactionBoundaries,
}

impl OpenTransaction {
    fn begin(mut session: Session, script: Script, options: RunOptions) -> Result<Self> {
        session.get_reader().planner.begin_transaction(Arc::new(script.clone()));
        let result = session.get_connection().begin_transaction(&script, &options);
        result.map_err(|error| session.get_reader().explain_miss(error))?;
        Ok(Self { session, script, boundaries: TransactionBoundaries::default() })
    }

    /// SQL can end only a nested transaction that it has begun.
    fn refuse_unmatched_end(&self, sql: &str) -> Result<()> {
        if self.boundaries.is_unmatched_end(sql) {
            bail!(
                SqlError,
                "a COMMIT or ROLLBACK statement cannot end this transaction; use its methods"
            );
        }
        Ok(())
    }

    fn run_statement(
        &mut self,
        statement: &Statement,
        named: &[(String, Value)],
    ) -> Result<StatementOutput> {
        if !self.session.get_connection().is_in_transaction() {
            bail!(InvalidArgument, "an earlier error has rolled this transaction back");
        }
        let mut statement = statement.clone();
        statement.named_parameters.extend_from_slice(named);
        super::session::refuse_data_version(&statement)?;
        self.session.get_reader().planner.set_statement(&statement);
        let result = self.session.get_connection().execute_statement(&statement, &[]);
        let output = result.map_err(|error| self.session.get_reader().explain_miss(error))?;
        self.boundaries.push_control_statement(&statement.sql);
        if affects_later_statements(&statement) {
            self.session.get_reader().planner.add_earlier_statement(&statement);
        }
        self.script.statements.push(statement);
        Ok(output)
    }
}

/// Queries that all see the same snapshot, whatever syncs and writes happen meanwhile.
pub struct ReadTransaction(OpenTransaction, ConnectionSettings);

/// Statements that commit together. Dropping it rolls them back.
///
/// A replica has one at a time; other writes wait for it.
pub struct WriteTransaction {
    open: OpenTransaction,
    replica: Replica,
    options: WriteOptions,
    /// Whether the application has named no mode, which `options` no longer shows.
    is_default_mode: bool,
    is_online: bool,
    changed_row_count: u64,
    /// The size of the statements in `open`, without and with their large parameters.
    byte_counts: (usize, usize),
    /// The digest of the statements that were dropped from `open`.
    earlier_digest: Option<Digest>,
    /// Set if it is an attempt of a [`TransactionRunner`](super::TransactionRunner).
    pub(super) record: Option<Arc<Mutex<AttemptRecord>>>,
    reservation: Option<RenewedReservation>,
    pub(super) writer: WriterGuard,
}

impl Replica {
    /// Begins a read transaction.
    pub fn begin_read(&self, options: ReadOptions) -> Result<ReadTransaction> {
        self.begin_read_in(self.open_read_session(options)?)
    }

    fn begin_read_in(&self, mut session: Session) -> Result<ReadTransaction> {
        session.mark_view_seen();
        let script = self.pin_script_environment(&Script::default());
        let open = OpenTransaction::begin(session, script, create_read_options())?;
        Ok(ReadTransaction(open, self.settings.clone()))
    }

    /// Begins a write transaction in `strict` or `checked` mode.
    ///
    /// With `reserve`, it first syncs, and the volume's other writers wait until it ends or has run
    /// no statement for 3 s.
    pub fn begin_write(&self, options: &WriteOptions) -> Result<WriteTransaction> {
        self.begin_write_after_reads(options, None)
    }

    /// `read_version` is the data version before the reads of `based_on`. If it is current, a strict
    /// write does not repeat them, since a function of the application could return something else.
    pub(crate) fn begin_write_after_reads(
        &self,
        options: &WriteOptions,
        read_version: Option<u128>,
    ) -> Result<WriteTransaction> {
        check_interactive_options(options)?;
        self.begin_write_with_guard(self.engine.acquire_writer()?, options, read_version)
    }

    pub(super) fn begin_write_with_guard(
        &self,
        writer: WriterGuard,
        options: &WriteOptions,
        read_version: Option<u128>,
    ) -> Result<WriteTransaction> {
        let attempt = Attempt::new(self, options, true);
        if attempt.mode != WriteMode::Strict {
            self.check_portable_reads(options.based_on.as_ref(), attempt.is_online)?;
        }
        let needs_reservation = options.reserve && attempt.is_online;
        let reservation =
            needs_reservation.then(|| self.engine.start_renewed_reservation()).transpose()?;
        self.prepare_snapshot(None, &attempt)?;
        self.engine.lock().state.track_failures(true);
        let session = self.open_write_session(
            self.engine.open_complete_view()?,
            &attempt,
            attempt.is_online,
        )?;
        let script = self.prepare_script(&Script::default(), &attempt);
        let mut run_options = attempt.get_run_options(self, &script);
        run_options.skip_read_token_check = attempt.mode == WriteMode::Strict
            && read_version.is_some_and(|it| it == self.get_data_version());
        let open = OpenTransaction::begin(session, script, run_options)?;
        reservation.iter().for_each(|reservation| reservation.set_idle(true));
        Ok(WriteTransaction {
            open,
            reservation,
            replica: self.clone(),
            options: options.clone().with_mode(attempt.mode),
            is_default_mode: attempt.is_default_mode,
            is_online: attempt.is_online,
            changed_row_count: 0,
            byte_counts: (0, 0),
            earlier_digest: None,
            record: None,
            writer,
        })
    }
}

impl ReadTransaction {
    pub(crate) fn get_reader(&mut self) -> &mut PageReader {
        self.0.session.get_reader()
    }

    /// Runs one read-only statement.
    pub fn query(&mut self, sql: &str, parameters: &[Value]) -> Result<Rows> {
        self.run_statement(&create_statement(sql, parameters), &[])
    }

    /// Like [`Self::query`], with `bind` names and named parameters.
    pub fn run_statement(
        &mut self,
        statement: &Statement,
        named: &[(String, Value)],
    ) -> Result<Rows> {
        self.0.refuse_unmatched_end(&statement.sql)?;
        match self.1.run_client_pragma(&statement.sql)? {
            Some(rows) => {
                self.0.session.hide_pragmas(&self.1);
                Ok(rows)
            }
            None => Ok(self.0.run_statement(statement, named)?.rows),
        }
    }

    /// Returns the snapshot and the queued writes that the transaction sees.
    pub fn get_view(&mut self) -> ViewInfo {
        self.0.session.get_view_info()
    }

    /// Like [`Self::finish`], and begins a transaction with the same view and the settings of `replica`.
    pub(crate) fn restart_on_same_view(mut self, replica: &Replica) -> Result<(ReadToken, Self)> {
        let reader = self.0.session.get_reader();
        let (view, may_fetch) = (reader.view.clone(), reader.may_fetch);
        Ok((self.finish()?, replica.begin_read_in(replica.open_session(view, may_fetch)?)?))
    }

    /// Ends the transaction, adds it to the working set, and returns the token of all its queries.
    pub fn finish(mut self) -> Result<ReadToken> {
        let execution = self.0.session.get_connection().commit_transaction()?;
        self.0.session.add_to_working_set(&self.0.script, false);
        let mut token = execution.read_token.unwrap_or_default();
        self.0.session.complete_token(&mut token);
        Ok(token)
    }
}

impl WriteTransaction {
    pub(crate) fn get_reader(&mut self) -> &mut PageReader {
        self.open.session.get_reader()
    }

    /// Runs one statement, and returns its rows.
    pub fn execute(&mut self, sql: &str, parameters: &[Value]) -> Result<Rows> {
        self.run_statement(&create_statement(sql, parameters), &[])
    }

    /// Like [`Self::execute`], with `bind` names and named parameters.
    pub fn run_statement(
        &mut self,
        statement: &Statement,
        named: &[(String, Value)],
    ) -> Result<Rows> {
        self.open.refuse_unmatched_end(&statement.sql)?;
        self.apply_statement(statement, named)
    }

    /// Runs the next statement of a script that is too large for [`Replica::execute`]. As in that
    /// call, a COMMIT only separates parts of the script. Check it with [`TransactionBoundaries`].
    pub fn execute_script_statement(&mut self, sql: &str) -> Result<Rows> {
        self.apply_statement(&create_statement(sql, &[]), &[])
    }

    fn apply_statement(
        &mut self,
        statement: &Statement,
        named: &[(String, Value)],
    ) -> Result<Rows> {
        let settings = &mut self.replica.settings;
        self.changed_row_count = 0;
        // A pragma that can change a result is a statement of the script.
        if let Some(pragma) = Pragma::parse(&statement.sql)? {
            let is_in_script = Setting::from_pragma(&pragma.name).is_some();
            if is_in_script && pragma.argument.is_some() {
                settings.clone().apply_pragma(pragma)?;
            } else if let Some(rows) = settings.apply_pragma(pragma)? {
                self.open.session.hide_pragmas(settings);
                return Ok(rows);
            }
        }
        if may_write(&statement.sql) {
            settings.check_writable()?;
        }
        if !settings.has_counters && settings.get_counters().last_insert_rowid == 0 {
            let counters = UnknownCounters { is_rowid_unknown: true, ..Default::default() };
            counters.check_statement(&statement.sql)?;
        }
        if self.options.mode != Some(WriteMode::Strict) {
            self.replica.check_portable(std::slice::from_ref(statement), self.is_online)?;
        }
        let result = self.writer.check_not_preempted();
        self.reservation.iter().for_each(|reservation| reservation.set_idle(false));
        let result = result.and_then(|()| self.open.run_statement(statement, named));
        self.reservation.iter().for_each(|reservation| reservation.set_idle(true));
        let output = result.inspect_err(|error| {
            self.replica.handle_taken_rowid(error);
            AttemptRecord::add_error(&self.record, error);
        })?;
        (self.replica.settings.script_settings, self.changed_row_count) =
            (output.settings, output.changed_row_count);
        if self.options.mode == Some(WriteMode::Strict) {
            self.limit_kept_statements();
        }
        if !output.rows.columns.is_empty() && !may_write(&statement.sql) {
            self.open.session.mark_view_seen();
        }
        Ok(output.rows)
    }

    /// Drops the SQL of a `Strict` transaction once it is too large to be retried as `Checked`.
    fn limit_kept_statements(&mut self) {
        let script = &mut self.open.script;
        let last = script.statements.last().expect("a statement has just run");
        self.byte_counts.0 +=
            count_message_bytes(&shorten_statement(last, MAX_QUERY_PARAMETER_BYTES));
        self.byte_counts.1 += count_message_bytes(last);
        if self.byte_counts.0 > MAX_SCRIPT_BYTES || self.byte_counts.1 > MAX_STAGED_SCRIPT_BYTES {
            self.earlier_digest = Some(chain_digest(self.earlier_digest, script));
            (script.statements, self.byte_counts) = Default::default();
            self.open.session.get_connection().stop_recording();
        }
    }

    /// Replaces the settings for the following statements. The counters stay as they are, and a
    /// function or collation that `settings` lacks stays until the transaction ends.
    pub fn set_settings(&mut self, mut settings: ConnectionSettings) -> Result<()> {
        for setting in Setting::ALL {
            let value = settings.script_settings.get(setting);
            if value != self.replica.settings.script_settings.get(setting) {
                self.execute(&format!("PRAGMA {} = {value}", setting.get_name()), &[])?;
            }
        }
        let previous = self.replica.settings.definitions.as_ref().map(Arc::as_ptr);
        if let Some(definitions) = settings.definitions.as_ref()
            && Some(Arc::as_ptr(definitions)) != previous
            && self.options.mode == Some(WriteMode::Strict)
        {
            self.open.session.add_definitions(definitions)?;
        }
        settings.script_settings = self.replica.settings.script_settings;
        self.open.session.hide_pragmas(&settings);
        self.replica.settings = settings;
        Ok(())
    }

    /// Returns the number of rows that the last statement inserted, updated or deleted.
    pub fn get_changed_row_count(&self) -> u64 {
        self.changed_row_count
    }

    /// Returns the result of `last_insert_rowid()`.
    pub fn get_last_insert_rowid(&self) -> i64 {
        self.replica.settings.get_counters().last_insert_rowid
    }

    /// Returns the settings, with the pragmas that the transaction has run.
    pub fn get_settings(&self) -> &ConnectionSettings {
        &self.replica.settings
    }

    /// Returns `false` once an error has rolled the whole transaction back.
    pub fn is_open(&mut self) -> bool {
        self.open.session.get_connection().is_in_transaction()
    }

    /// Returns the snapshot and the queued writes that the transaction sees.
    pub fn get_view(&mut self) -> ViewInfo {
        self.open.session.get_view_info()
    }

    /// Commits as [`Replica::execute`] does.
    pub fn commit(self) -> Result<WriteResult> {
        self.commit_with_numbers().map(|(result, _)| result)
    }

    /// Like [`Self::commit`]. Also returns the numbers that have replaced its placeholders, unless it
    /// is only queued.
    pub fn commit_with_numbers(mut self) -> Result<(WriteResult, Vec<AssignedNumber>)> {
        let is_online = self.is_online && !self.replica.engine.lock().is_offline;
        let record = self.record.clone();
        let add_error = |error: &Error| AttemptRecord::add_error(&record, error);
        let reservation =
            self.reservation.take().inspect(|reservation| reservation.set_idle(false));
        let ticket = reservation.as_ref().map(RenewedReservation::get_ticket);
        let pending = self.submit_with_ticket(ticket, None).inspect_err(add_error)?;
        let local_rows = pending.get_local_result().rows;
        let result = pending.wait_if_online(is_online).inspect_err(add_error)?;
        let numbers = match_numbers(&local_rows, &result.rows);
        Ok((result, numbers))
    }

    /// Commits as [`Replica::submit_script`] does.
    pub fn submit(mut self) -> Result<PendingWrite> {
        // The application receives a `StaleSnapshot` from the handle.
        self.is_default_mode = false;
        self.submit_claimed().map(PendingWrite::release_claim)
    }

    /// Commits as [`Replica::submit_claimed_script`] does.
    pub fn submit_claimed(self) -> Result<PendingWrite> {
        Ok(self.submit_claimed_with_reads(false)?.0)
    }

    /// Like [`Self::submit_claimed`]. With `needs_read_token`, it also returns the token of the
    /// transaction's queries on the view after its write, if their pages are on the device.
    pub fn submit_claimed_with_reads(
        self,
        needs_read_token: bool,
    ) -> Result<(PendingWrite, Option<ReadToken>)> {
        if self.reservation.is_some() {
            bail!(InvalidArgument, "a transaction with `reserve` must wait for its `commit`");
        }
        let read_token = Cell::default();
        let pending = self.submit_with_ticket(None, needs_read_token.then_some(&read_token))?;
        Ok((pending, read_token.take()))
    }

    fn submit_with_ticket(
        self,
        ticket: Option<Ticket>,
        final_read_token: Option<&Cell<Option<ReadToken>>>,
    ) -> Result<PendingWrite> {
        self.writer.forbid_preemption()?;
        let OpenTransaction { mut session, script, .. } = self.open;
        let execution = session.get_connection().commit_transaction()?;
        let mut attempt = Attempt::new(&self.replica, &self.options, self.is_online);
        attempt.is_default_mode = self.is_default_mode;
        attempt.ticket = ticket.filter(|_| execution.is_write);
        attempt.final_read_token = final_read_token;
        if let Some(record) = &self.record {
            let mut record = record.lock();
            attempt.reference.id = record.transaction_id;
            // Any other attempt follows a sync for this transaction.
            attempt.seen_move_count.take_if(|_| !record.is_first || record.ticket_number.is_some());
            self.writer.set_attempt_id(record.transaction_id);
            attempt.ticket = execution.is_write.then(|| record.take_ticket()).flatten();
            record.prefetch_scripts = list_prefetch_scripts(Some(&script));
            // The application has handled the errors of its statements.
            record.error = None;
        }
        let (replica, digest) = (&self.replica, chain_digest(self.earlier_digest, &script));
        let result = match replica.engine.find_repeated_write(
            attempt.reference.id,
            digest,
            attempt.is_online,
        )? {
            Some(pending) => Ok(pending),
            None => replica
                .submit_execution(session, execution, Arc::new(script), digest, &attempt)
                .or_else(|error| replica.find_earlier_success(&attempt, digest, error)),
        };
        let Some(record) = &self.record else { return result };
        result.map_err(|error| {
            let is_conflict = attempt.has_seen_view_conflict.get();
            record.lock().is_final =
                !attempt.is_online && (is_conflict || error.kind == ErrorKind::StaleSnapshot);
            // The servers record that conflict, so the next attempt needs another id.
            if is_conflict { error.with_transaction_id(attempt.reference.id) } else { error }
        })
    }
}
