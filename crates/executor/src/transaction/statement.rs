//! Runs one statement of a transaction, then records or verifies what it did.

use lazypage_core::format::legacy::Layout;
use lazypage_core::script::write_set::check_placeholders;
use lazypage_core::script::{
    ConflictKind, Expectation, Parents, RowBasis, Rows, Setting, Statement, TokenQuery, Value,
};
use lazypage_core::{Result, bail};
use lazypage_patched_sqlite::{SQLITE_CONSTRAINT, ValueRef};

use super::column_list::add_column_list;
use super::{RowUse, Transaction};
use crate::record::returned_rows::ReturnedRows;
use crate::run::step::{Effects, RowSink, charge_output_bytes, run_step};
use crate::run::verification::{create_result_digest, verify_changes, verify_result};
use crate::schema::SEQUENTIAL_TABLE;
use crate::session::Session;
use crate::statement::lexer::Verb;
use crate::statement::{Location, Step};
use crate::{RunMode, StatementOutput};

/// Keeps a token short enough for a command-line argument.
const MAX_READ_TOKEN_SAMPLE_BYTES: usize = 32 << 10;
/// Later statements of a script are recorded without samples.
const MAX_SCRIPT_SAMPLE_BYTES: usize = 1 << 20;

impl Transaction {
    /// Runs `statement`. `parameters` are those of the script that the transaction began with.
    ///
    /// After an error other than `SqlError` or `PermissionDenied`, the caller must roll back.
    pub fn execute_statement(
        &mut self,
        session: &mut Session,
        statement: &Statement,
        parameters: &[(String, Value)],
        row_use: RowUse,
    ) -> Result<StatementOutput> {
        session.check_cpu_time()?;
        let step = self.prepare_step(session, statement)?;
        let prepared = &step.prepared;
        if prepared.verb.is_transaction_control() || prepared.accesses.setting.is_some() {
            return self.execute_control_statement(session, &step);
        }
        let arguments =
            self.variables.resolve_arguments(&prepared.compiled, statement, parameters)?;
        if !self.deny_writes && (prepared.is_write || !self.is_local) {
            let rowid = Value::Integer(session.handle.get_last_insert_rowid());
            let is_inherited = prepared.accesses.called_functions.contains("last_insert_rowid")
                && matches!(rowid, Value::Integer(rowid)
                    if !session.tracker.borrow().rowids.is_own_placeholder(rowid));
            let values = arguments.iterate_supplied_values().chain(is_inherited.then_some(&rowid));
            check_placeholders(&statement.sql, values)?;
        }
        let is_token_query =
            self.read_token.is_some() && !self.is_write && prepared.is_verifiable_query();
        let token_arguments = is_token_query.then(|| arguments.to_values());
        let spool = self.row_spool.clone().filter(|_| row_use == RowUse::Return);
        spool.iter().try_for_each(|spool| spool.0.clear_rows())?;
        let sink = RowSink {
            spool,
            bind_names: &statement.bind,
            bound_values: None,
            rows: (row_use == RowUse::Return).then(Vec::new),
            remaining_output_bytes: self.remaining_output_bytes,
            digest: (step.computes_digests || is_token_query)
                .then(|| create_result_digest(prepared, statement, step.keeps_samples)),
            returned_rows: is_token_query.then(ReturnedRows::default),
            remaining_bound_bytes: self.variables.get_remaining_bytes(),
            records_placeholders: self.mode == RunMode::RecordChecked
                && !self.is_local
                && step.expected.is_none()
                && step.schema.as_ref().is_some_and(|schema| schema.has_sequential_table),
        };
        let leaves_transaction = !self.is_explicit
            && (prepared.verb == Verb::Vacuum || prepared.accesses.requires_autocommit);
        let settings = session.get_settings();
        // SQLite's own default is off, so migration tools expect DROP TABLE to leave child rows alone.
        let suspends_foreign_keys =
            prepared.accesses.drops_table && !settings.is_specified(Setting::ForeignKeys);
        if suspends_foreign_keys {
            session.apply_settings(settings.with(Setting::ForeignKeys, false))?;
        }
        let effects = match leaves_transaction {
            true => self.run_outside_transaction(session, &step, sink),
            false => run_step(session, &step, &arguments.values, sink),
        };
        if suspends_foreign_keys {
            session.apply_settings(settings)?;
        }
        self.update_caches(session, &step);
        let effects = effects.map_err(|error| step.location.complete_conflict(error))?;
        self.finish_step(session, &step, effects, token_arguments)
    }

    fn prepare_step<'a>(
        &mut self,
        session: &mut Session,
        statement: &'a Statement,
    ) -> Result<Step<'a>> {
        let prepared = match session.prepare_statement(&statement.sql) {
            Err(error) if statement.expect.is_some() && self.mode != RunMode::Plain => {
                let sql = add_column_list(session, &statement.sql, &error)?;
                session.prepare_statement(&sql.ok_or(error)?)?
            }
            prepared => prepared?,
        };
        self.check_statement(session, &prepared)?;
        let (column_count, bind_count) = (prepared.compiled.columns.len(), statement.bind.len());
        if bind_count > column_count {
            bail!(SqlError, "the statement has {column_count} columns for {bind_count} bind names");
        }
        if prepared.accesses.drops_table
            && !session.get_settings().is_specified(Setting::ForeignKeys)
        {
            self.count_initial_orphans(session, &prepared.accesses.discarded_tables)?;
        }
        self.is_write |= prepared.is_write;
        self.has_pending_work |= prepared.is_write || prepared.accesses.savepoint.is_some();
        session.may_have_temporary_objects |= prepared.accesses.creates_temporary_object;
        let expected = statement.expect.as_ref().filter(|_| self.mode != RunMode::Plain);
        let computes_digests = expected.is_some() || self.mode == RunMode::RecordChecked;
        // A schema change would invalidate it at once, and only DROP TABLE can change rows.
        let needs_schema = match prepared.accesses.changes_schema {
            true => prepared.accesses.drops_table,
            false => prepared.is_write || self.mode == RunMode::RecordChecked,
        };
        let schema = needs_schema.then(|| session.load_schema()).transpose()?;
        if let Some(schema) = schema.as_ref().filter(|_| prepared.is_write) {
            self.check_written_tables(session.get_settings(), schema, &prepared.accesses)?;
        }
        if prepared.accesses.has_insert && schema.as_ref().is_some_and(|it| it.has_sequential_table)
        {
            session.load_sequential_names()?;
        }
        Ok(Step {
            statement,
            prepared,
            location: Location { index: self.statement_count, sql: &statement.sql },
            expected,
            computes_digests,
            keeps_samples: expected.is_none_or(|it| it.is_partial) || self.explains_conflicts,
            schema,
            seed: self.compute_seed(statement),
        })
    }

    /// Returns the seed of the random numbers of `statement`, which is the next one.
    pub(super) fn compute_seed(&self, statement: &Statement) -> u64 {
        let seed_index = statement.origin.as_ref().map(|origin| origin.seed_index);
        ValueRef::Integer(seed_index.unwrap_or(self.statement_count as i64)).compute_hash(self.seed)
    }

    /// Drops what the statement has made obsolete, whether or not it succeeded.
    fn update_caches(&mut self, session: &mut Session, step: &Step<'_>) {
        let (prepared, accesses) = (&step.prepared, &step.prepared.accesses);
        let edits_schema =
            !accesses.changes_schema && accesses.written_tables.contains("sqlite_master");
        let edits_schema = edits_schema && prepared.is_write;
        self.has_edited_schema |= edits_schema;
        let changes_schema =
            accesses.changes_schema || edits_schema || prepared.verb == Verb::Vacuum;
        if changes_schema {
            session.invalidate_schema();
        } else if prepared.verb == Verb::RollbackToSavepoint {
            session.handle_rollback();
        }
        let mut tracker = session.tracker.borrow_mut();
        tracker.keys.iter_mut().for_each(|keys| keys.has_edited_schema |= edits_schema);
        if changes_schema
            || prepared.verb == Verb::RollbackToSavepoint
            || accesses
                .written_tables
                .iter()
                .any(|name| name.eq_ignore_ascii_case(SEQUENTIAL_TABLE))
        {
            tracker.rowids.sequential_names = None;
        }
    }

    /// Runs BEGIN, COMMIT, ROLLBACK, or a pragma that changes a setting.
    fn execute_control_statement(
        &mut self,
        session: &mut Session,
        step: &Step<'_>,
    ) -> Result<StatementOutput> {
        match (step.prepared.accesses.setting, step.prepared.verb) {
            (Some((setting, value)), _) => self.change_setting(session, setting, value)?,
            (None, Verb::Begin) if self.is_explicit => {
                bail!(SqlError, "cannot start a transaction within a transaction")
            }
            (None, verb) => {
                // A commit would reset a `defer_foreign_keys` that precedes BEGIN.
                if verb != Verb::Begin || self.has_pending_work {
                    self.restart_sqlite_transaction(session, verb != Verb::Rollback)?;
                }
                self.is_explicit = verb == Verb::Begin;
            }
        }
        let expect = (self.mode == RunMode::RecordChecked).then(Expectation::default);
        self.append_statement(|| Statement { expect, ..step.statement.clone() });
        Ok(StatementOutput { settings: session.get_settings(), ..StatementOutput::default() })
    }

    fn run_outside_transaction<'a>(
        &mut self,
        session: &mut Session,
        step: &Step<'_>,
        sink: RowSink<'a>,
    ) -> Result<Effects<'a>> {
        self.commit_sqlite_transaction(session)?;
        self.handle_transaction_end(session, true);
        // VACUUM attaches a temporary database.
        session.handle.callbacks.authorizer.borrow_mut().is_suspended =
            step.prepared.verb == Verb::Vacuum;
        // A pragma takes effect when it is compiled, so it is compiled again.
        let effects = session.prepare_statement(&step.statement.sql).and_then(|prepared| {
            run_step(session, &Step { prepared, schema: None, ..*step }, &[], sink)
        });
        session.handle.callbacks.authorizer.borrow_mut().is_suspended = false;
        let effects = effects?;
        session.run_command("BEGIN")?;
        Ok(effects)
    }

    /// Verifies or records `effects`, applies the guards and assigns the `bind` names.
    fn finish_step(
        &mut self,
        session: &mut Session,
        step: &Step<'_>,
        mut effects: Effects<'_>,
        token_arguments: Option<Vec<Value>>,
    ) -> Result<StatementOutput> {
        let Step { statement, prepared, location, .. } = step;
        // A recorded failure has left its transaction open, which this one has rolled back.
        if step.expected.is_some_and(|it| it.error_code.is_some())
            && !session.handle.is_in_transaction()
        {
            return Err(
                location.describe_constraint_change(effects.sql_failure.as_ref().map(|it| &it.1))
            );
        }
        if let Some((code, _)) = &mut effects.sql_failure
            && effects.keeps_failed_changes
            && !effects.tables.is_empty()
            && step
                .expected
                .is_none_or(|it| it.error_code.is_some() && it.layout != Layout::Version2)
        {
            *code |= Expectation::KEPT_CHANGES_FLAG;
        }
        let expectation = match step.expected {
            Some(expected) => self.verify_effects(step, expected, &mut effects)?,
            None => self.describe_effects(step, &mut effects),
        };
        let Effects { sink, sql_failure, .. } = effects;
        if let Some(arguments) = token_arguments.filter(|_| sql_failure.is_none()) {
            let expectation = expectation.clone().or_else(|| statement.expect.clone());
            let basis = sink.returned_rows.unwrap_or_default().into_basis(session)?;
            self.add_token_query(session, step, arguments, expectation, basis);
        }
        // In `checked` mode a failure is something that the application saw, and is recorded.
        if sql_failure.is_none() || self.mode == RunMode::RecordChecked {
            let rowid_count = session.tracker.borrow_mut().rowids.end_statement();
            let expectation = expectation.filter(|_| self.mode == RunMode::RecordChecked);
            self.append_statement(|| {
                let mut recorded =
                    Statement { rowid_count: Some(rowid_count), ..(*statement).clone() };
                recorded.expect = expectation.or(recorded.expect);
                recorded
            });
        } else if self.mode == RunMode::RecordScript && effects.changed_row_count > 0 {
            // OR FAIL has kept changes that the recorded script would lack.
            session.run_command("ROLLBACK")?;
        }
        if let Some((_, error)) = sql_failure {
            return Err(error);
        }

        if step.expected.is_none() && !statement.optional {
            let has_row_guard = !self.skip_row_guards
                && !matches!(self.mode, RunMode::Plain | RunMode::RecordChecked);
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
            self.variables.bind_values(&statement.bind, values)?;
        }
        self.remaining_output_bytes = sink.remaining_output_bytes;
        // A server returns them only for a read, since outcome records do not store them.
        let has_types = !self.is_sandboxed || self.read_token.is_some();
        let declared_types = if has_types { &prepared.compiled.declared_types[..] } else { &[] };
        if sink.rows.is_some() {
            let names = prepared.compiled.columns.iter().chain(declared_types.iter().flatten());
            charge_output_bytes(&mut self.remaining_output_bytes, names.map(String::len).sum())?;
        }
        let create_rows = |rows| Rows {
            columns: prepared.compiled.columns.clone(),
            rows,
            declared_types: declared_types.to_vec(),
            ..Rows::default()
        };
        Ok(StatementOutput {
            rows: sink.rows.map(create_rows).unwrap_or_default(),
            changed_row_count: effects.changed_row_count,
            settings: session.get_settings(),
        })
    }

    /// Removes from `effects` what it verifies, including an expected failure. Returns the complete
    /// expectation if `expected` is incomplete.
    fn verify_effects(
        &mut self,
        step: &Step<'_>,
        expected: &Expectation,
        effects: &mut Effects<'_>,
    ) -> Result<Option<Expectation>> {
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
            let (kind, expected) = (ConflictKind::ResultChanged, expected.result.as_ref());
            verify_result(*location, kind, expected, digest, prepared)?;
        }
        let unlisted_tables = verify_changes(step, expected, std::mem::take(&mut effects.tables))?;
        let parents = std::mem::replace(&mut effects.parents, Ok(Parents::None))
            .map_err(|conflict| location.complete_conflict((*conflict).into()))?;
        if !prepared.compiled.is_read_only {
            let (index, sql) = self.last_recorded_write.get_or_insert_default();
            *index = location.index;
            sql.clone_from(&step.statement.sql);
        }
        Ok((!expected.is_complete()).then(|| Expectation {
            tables: expected.tables.iter().cloned().chain(unlisted_tables).collect(),
            parents,
            is_partial: false,
            version1_digests: None,
            ..expected.clone()
        }))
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
            parents: effects.parents.as_mut().map(std::mem::take).unwrap_or_default(),
            is_partial: false,
            version1_digests: None,
            layout: if step.prepared.compiled.is_read_only {
                Layout::Version2
            } else {
                Layout::Version3
            },
            error_code: effects.sql_failure.as_ref().map(|(code, _)| *code),
        };
        if self.sample_bytes > MAX_SCRIPT_SAMPLE_BYTES {
            expectation.clear_samples();
        }
        Some(expectation)
    }

    fn add_token_query(
        &mut self,
        session: &Session,
        step: &Step<'_>,
        parameters: Vec<Value>,
        mut expect: Option<Expectation>,
        basis: Option<Box<RowBasis>>,
    ) {
        if self.sample_bytes > MAX_READ_TOKEN_SAMPLE_BYTES {
            expect.iter_mut().for_each(Expectation::clear_samples);
        }
        let Statement { sql, bind, .. } = step.statement;
        let statement = Statement { parameters, bind: bind.clone(), expect, ..Statement::new(sql) };
        let mut settings = session.get_settings();
        if !step.prepared.accesses.reads_counters() {
            settings.counters = Default::default();
        }
        let mut local_time = session.handle.callbacks.local_time.borrow_mut();
        // Other rows may need the zone, and the query's text does not show that.
        if step.prepared.reads_local_time_view {
            local_time.require_zone();
        }
        let time_zone = local_time.complete_zone();
        let query = TokenQuery {
            statement,
            time_ms: self.time_ms,
            seed: step.seed,
            settings,
            time_zone,
            basis,
        };
        self.read_token.get_or_insert_default().queries.push(query);
    }
}
