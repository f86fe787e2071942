//! Runs one statement of a transaction, then records or verifies what it did.

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::script::{ConflictKind, Expectation, Rows, Statement, TokenQuery, Value};
use lazypage_core::{Result, bail};
use libsqlite3_sys::SQLITE_CONSTRAINT;

use super::guards::NamedRowids;
use super::step::{Effects, RowSink, Step, run_step};
use super::{RowUse, Transaction};
use crate::changes::{ChangeTracker, RecordingInputs, TransactionWrites};
use crate::derivation::Derivation;
use crate::lexer::{Verb, may_write};
use crate::rowids::Observer;
use crate::session::Session;
use crate::sqlite::ValueRef;
use crate::verification::{
    Location, create_result_digest, verify_changes, verify_result, verify_rowid_guard,
};
use crate::{RunMode, StatementOutput};

/// Keeps a token short enough for a command-line argument.
const MAX_READ_TOKEN_SAMPLE_BYTES: usize = 32 << 10;
/// Later statements of a script are recorded without samples.
const MAX_SCRIPT_SAMPLE_BYTES: usize = 1 << 20;

/// What is determined before a statement runs, and used after it.
#[derive(Default)]
struct StepNotes {
    /// The tables whose rowids the statement can read, if rowids are observed.
    readable_tables: Option<BTreeSet<String>>,
    named_rowids: NamedRowids,
    derivation: Derivation,
    /// See [`RecordingInputs::provisional_starts`].
    provisional_starts: BTreeMap<String, i64>,
    /// All arguments by position, if the statement goes into the read token.
    token_arguments: Option<Vec<Value>>,
    /// All arguments by position, if some are named and belong to this statement alone.
    recorded_arguments: Option<Vec<Value>>,
}

impl Transaction {
    /// Runs `statement`. `named` are parameters of this statement alone.
    ///
    /// After an error other than `SqlError` or `PermissionDenied`, the caller must roll back.
    pub fn execute_statement(
        &mut self,
        session: &mut Session,
        statement: &Statement,
        named: &[(String, Value)],
        row_use: RowUse,
    ) -> Result<StatementOutput> {
        session.check_cpu_time()?;
        let step = self.prepare_step(session, statement)?;
        if matches!(step.prepared.verb, Verb::Begin | Verb::Commit | Verb::Rollback) {
            return self.execute_transaction_control(session, &step);
        }
        let arguments =
            self.variables.resolve_arguments(&step.prepared.compiled, statement, named)?;
        if self.mode == RunMode::RecordScript
            && !named.is_empty()
            && arguments.is_bound.contains(&true)
        {
            bail!(
                SqlError,
                "in script mode, a statement cannot have both bind names and named parameters of its own"
            );
        }
        for guard in statement.rowid_guards.iter().filter(|_| self.mode != RunMode::Plain) {
            verify_rowid_guard(session, step.location, guard)?;
        }
        let mut notes = StepNotes::default();
        let is_new_recording = self.recorded_script.is_some() && step.expected.is_none();
        if let Some(schema) = step.schema.as_ref().filter(|_| self.observes_rowids()) {
            notes.readable_tables =
                Some(self.find_readable_tables(&step.prepared, schema, &arguments));
            if self.recorded_script.is_some() {
                notes.derivation = self.create_derivation(&step, schema, &arguments);
            }
            if is_new_recording {
                notes.named_rowids =
                    self.find_named_rowids(session, &step.prepared, schema, &arguments)?;
            }
        }
        if is_new_recording && self.mode == RunMode::RecordChecked {
            notes.provisional_starts = self.find_provisional_starts(session, &step.prepared)?;
        }
        let is_token_query =
            self.read_token.is_some() && !self.is_write && step.prepared.is_verifiable_query();
        notes.token_arguments = is_token_query.then(|| arguments.to_values());
        notes.recorded_arguments =
            (is_new_recording && !named.is_empty()).then(|| arguments.to_values());

        let sink = self.create_sink(&step, &notes, row_use);
        let leaves_transaction = !self.is_explicit
            && (step.prepared.verb == Verb::Vacuum || step.prepared.accesses.requires_autocommit);
        let effects = if leaves_transaction {
            self.run_outside_transaction(session, &step, sink)
        } else {
            let writes = std::mem::take(&mut self.writes);
            let mut tracker = self.create_tracker(&step, &mut notes, writes);
            let effects = run_step(session, &step, &arguments.values, sink, &mut tracker);
            self.writes = tracker.writes;
            effects
        };
        if step.prepared.accesses.changes_schema || step.prepared.verb == Verb::Vacuum {
            self.writes.write_set.is_unbounded = true;
            session.invalidate_schema();
        } else if step.prepared.verb == Verb::RollbackToSavepoint {
            session.handle_rollback();
        }
        self.finish_step(&step, effects?, notes)
    }

    fn create_sink<'a>(&self, step: &Step<'a>, notes: &StepNotes, row_use: RowUse) -> RowSink<'a> {
        let Step { statement, prepared, .. } = step;
        let has_digest = self.computes_digests(step) || notes.token_arguments.is_some();
        let create_digest = || {
            let mut digest = create_result_digest(prepared, statement);
            // An inserted rowid that only later statements see follows the server's, like any copy.
            if row_use == RowUse::Discard
                && statement.expect.is_none()
                && prepared.verb == Verb::Insert
            {
                let tables = prepared.accesses.written_tables.iter();
                let tables = tables.filter_map(|name| step.schema.as_ref()?.tables.get(name));
                tables
                    .flat_map(|table| table.iter_rowid_tags())
                    .for_each(|tag| digest.exclude_column(tag));
            }
            digest
        };
        let observed = step.schema.as_ref().zip(notes.readable_tables.as_ref());
        RowSink {
            bind_names: &statement.bind,
            bound_values: None,
            rows: (row_use == RowUse::Return).then(Vec::new),
            remaining_output_bytes: self.remaining_output_bytes,
            digest: has_digest.then(create_digest),
            observer: observed
                .filter(|_| row_use == RowUse::Return)
                .map(|(schema, tables)| Observer::new(prepared, schema, tables.clone())),
        }
    }

    fn computes_digests(&self, step: &Step<'_>) -> bool {
        step.expected.is_some() || self.mode == RunMode::RecordChecked
    }

    fn create_tracker(
        &self,
        step: &Step<'_>,
        notes: &mut StepNotes,
        writes: TransactionWrites,
    ) -> ChangeTracker {
        let mut tracker = ChangeTracker::new(step.schema.clone(), writes);
        if self.computes_digests(step) {
            tracker.expected_tables =
                Some(step.expected.map(|e| e.tables.clone()).unwrap_or_default());
        }
        if let (Some(_), Some(readable_tables)) =
            (&self.recorded_script, notes.readable_tables.clone())
        {
            tracker.recording = Some(RecordingInputs {
                earlier_ranges: self.earlier_ranges.clone(),
                provisional_starts: notes.provisional_starts.clone(),
                readable_tables,
                derivation: std::mem::take(&mut notes.derivation),
            });
        }
        tracker.needs_spatial_rows = tracker.needs_values() || !self.pinned_rowids.is_empty();
        tracker
    }

    fn prepare_step<'a>(
        &mut self,
        session: &mut Session,
        statement: &'a Statement,
    ) -> Result<Step<'a>> {
        let prepared = session.prepare_statement(&statement.sql)?;
        let is_control = matches!(prepared.verb, Verb::Begin | Verb::Commit | Verb::Rollback);
        // SQLite does not count `PRAGMA journal_mode` as read-only, although it changes no page here.
        let is_setting = prepared.verb == Verb::Pragma && !may_write(&statement.sql);
        let is_write = !prepared.compiled.is_read_only && !is_control && !is_setting;
        if self.deny_writes && is_write {
            bail!(PermissionDenied, "the transaction is read-only, but a statement writes");
        }
        if self.deny_ddl && prepared.accesses.changes_schema {
            bail!(PermissionDenied, "a schema change needs `write` access");
        }
        if prepared.verb == Verb::VacuumInto {
            bail!(SqlError, "VACUUM INTO is not allowed; export the volume instead");
        }
        if prepared.verb == Verb::Vacuum && (self.is_sandboxed || self.mode != RunMode::Plain) {
            bail!(SqlError, "VACUUM is allowed only in strict mode");
        }
        if statement.bind.len() > prepared.compiled.columns.len() {
            let column_count = prepared.compiled.columns.len();
            bail!(
                SqlError,
                "the statement has {column_count} columns for {} bind names",
                statement.bind.len()
            );
        }
        self.is_write |= is_write;
        // Loaded for plain writes too, so that a prefetch touches the pages that recording needs.
        // A schema change would invalidate it at once, and only DROP TABLE can change rows.
        let changes_rows =
            is_write && (!prepared.accesses.changes_schema || statement.expect.is_some());
        let schema =
            (changes_rows || self.observes_rowids()).then(|| session.load_schema()).transpose()?;
        Ok(Step {
            statement,
            prepared,
            location: Location { index: self.statement_count, sql: &statement.sql },
            expected: statement.expect.as_ref().filter(|_| self.mode != RunMode::Plain),
            schema,
            seed: ValueRef::Integer(self.statement_count as i64).compute_hash(self.seed),
        })
    }

    fn execute_transaction_control(
        &mut self,
        session: &mut Session,
        step: &Step<'_>,
    ) -> Result<StatementOutput> {
        match step.prepared.verb {
            Verb::Begin if self.is_explicit => {
                bail!(SqlError, "cannot start a transaction within a transaction")
            }
            Verb::Rollback => {
                session.run_command("ROLLBACK")?;
                session.handle_rollback();
            }
            _ => self.commit_sqlite_transaction(session)?,
        }
        session.run_command("BEGIN")?;
        self.is_explicit = step.prepared.verb == Verb::Begin;
        let expect = (self.mode == RunMode::RecordChecked).then(Expectation::default);
        self.append_statement(|| Statement { expect, ..step.statement.clone() });
        Ok(StatementOutput::default())
    }

    fn run_outside_transaction<'a>(
        &self,
        session: &mut Session,
        step: &Step<'_>,
        sink: RowSink<'a>,
    ) -> Result<Effects<'a>> {
        self.commit_sqlite_transaction(session)?;
        // VACUUM attaches a temporary database.
        session.handle.callbacks.authorizer.borrow_mut().is_suspended =
            step.prepared.verb == Verb::Vacuum;
        // A pragma takes effect when it is compiled, so it is compiled again.
        let effects = session.prepare_statement(&step.statement.sql).and_then(|prepared| {
            run_step(
                session,
                &Step { prepared, schema: None, ..*step },
                &[],
                sink,
                &mut ChangeTracker::default(),
            )
        });
        session.handle.callbacks.authorizer.borrow_mut().is_suspended = false;
        let effects = effects?;
        session.run_command("BEGIN")?;
        Ok(effects)
    }

    /// Verifies or records `effects`, applies the guards and assigns the `bind` names.
    fn finish_step(
        &mut self,
        step: &Step<'_>,
        mut effects: Effects<'_>,
        notes: StepNotes,
    ) -> Result<StatementOutput> {
        let Step { statement, prepared, location, .. } = step;
        let expectation = match step.expected {
            Some(expected) => self.verify_effects(step, expected, &mut effects).map(|()| None)?,
            None => self.describe_effects(step, &mut effects),
        };
        let Effects { sink, sql_failure, .. } = effects;
        if let Some(arguments) = notes.token_arguments.filter(|_| sql_failure.is_none()) {
            self.add_token_query(
                step,
                arguments,
                expectation.clone().or_else(|| statement.expect.clone()),
            );
        }
        // In `checked` mode a failure is something that the application saw, and is recorded.
        if sql_failure.is_none() || self.mode == RunMode::RecordChecked {
            let NamedRowids { guards, tables_to_pin } = notes.named_rowids;
            self.tables_to_pin.extend(tables_to_pin);
            self.locate_pinned_rowids(prepared, *location);
            let expectation = expectation.filter(|_| self.mode == RunMode::RecordChecked);
            self.append_statement(|| {
                let mut recorded = (*statement).clone();
                recorded.parameters = notes.recorded_arguments.unwrap_or(recorded.parameters);
                recorded.expect = expectation.or(recorded.expect);
                if recorded.rowid_guards.is_empty() {
                    recorded.rowid_guards = guards;
                }
                recorded
            });
        }
        if let Some((_, error)) = sql_failure {
            return Err(error);
        }

        if step.expected.is_none() && !statement.optional {
            let has_row_guard = matches!(self.mode, RunMode::RecordScript | RunMode::Verify);
            if has_row_guard && prepared.verb == Verb::UpdateOrDelete && !effects.has_matched_row {
                return Err(location.create_conflict(ConflictKind::NoRowChanged).into());
            }
            if !statement.bind.is_empty() && sink.bound_values.is_none() {
                return Err(location.create_conflict(ConflictKind::EmptyBind).into());
            }
        }
        if !statement.bind.is_empty() {
            let values =
                sink.bound_values.unwrap_or_else(|| vec![Value::Null; statement.bind.len()]);
            if let Some((schema, tables)) = step.schema.as_ref().zip(notes.readable_tables) {
                self.record_bound_rowids(
                    Observer::new(prepared, schema, tables),
                    prepared,
                    &values,
                );
            }
            self.variables.bind_values(&statement.bind, values)?;
        }
        self.remaining_output_bytes = sink.remaining_output_bytes;
        let create_rows =
            |rows| Rows { columns: prepared.compiled.columns.clone(), rows, ..Rows::default() };
        Ok(StatementOutput {
            rows: sink.rows.map(create_rows).unwrap_or_default(),
            changed_row_count: effects.changed_row_count,
            observed_rowids: sink
                .observer
                .map(|observer| self.record_observations(observer, prepared))
                .unwrap_or_default(),
        })
    }

    /// Removes from `effects` what it verifies, including an expected failure.
    fn verify_effects(
        &mut self,
        step: &Step<'_>,
        expected: &Expectation,
        effects: &mut Effects<'_>,
    ) -> Result<()> {
        let Step { prepared, location, .. } = step;
        let (code, error) = effects.sql_failure.take().unzip();
        if code != expected.error_code {
            return Err(match error {
                Some(error) if expected.error_code.is_none() && code != Some(SQLITE_CONSTRAINT) => {
                    error
                }
                error => location.describe_constraint_change(error.as_ref()),
            });
        }
        if let Some(digest) = effects.sink.digest.take() {
            verify_result(
                *location,
                ConflictKind::ResultChanged,
                expected.result.as_ref(),
                digest,
                prepared,
            )?;
        }
        verify_changes(*location, expected, std::mem::take(&mut effects.tables))?;
        if !prepared.compiled.is_read_only {
            let (index, sql) = self.last_recorded_write.get_or_insert_default();
            *index = location.index;
            sql.clone_from(&step.statement.sql);
        }
        Ok(())
    }

    /// Moves the digests of `effects`, if there are any, into an expectation.
    fn describe_effects(
        &mut self,
        step: &Step<'_>,
        effects: &mut Effects<'_>,
    ) -> Option<Expectation> {
        let digest = effects.sink.digest.take()?;
        self.sample_bytes += effects.sample_bytes + digest.sample.get_byte_count();
        let columns = &step.prepared.compiled.columns;
        let mut expectation = Expectation {
            result: (!columns.is_empty()).then(|| digest.into_expectation(columns)),
            tables: std::mem::take(&mut effects.tables),
            error_code: effects.sql_failure.as_ref().map(|(code, _)| *code),
        };
        if self.sample_bytes > MAX_SCRIPT_SAMPLE_BYTES {
            expectation.clear_samples();
        }
        Some(expectation)
    }

    fn add_token_query(
        &mut self,
        step: &Step<'_>,
        parameters: Vec<Value>,
        mut expect: Option<Expectation>,
    ) {
        if self.sample_bytes > MAX_READ_TOKEN_SAMPLE_BYTES {
            expect.iter_mut().for_each(Expectation::clear_samples);
        }
        let Statement { sql, bind, .. } = step.statement;
        let statement = Statement { parameters, bind: bind.clone(), expect, ..Statement::new(sql) };
        if let Some(token) = &mut self.read_token {
            token.queries.push(TokenQuery { statement, time_ms: self.time_ms, seed: step.seed });
        }
    }
}
