//! Interactive transactions, which run one statement at a time on one view.

use std::sync::Arc;

use lazypage_core::{
    Result, bail,
    script::{ReadToken, Rows, Script, Statement, Value},
};
use lazypage_replica::WriteMode;
use lazypage_script::{RunOptions, may_write};

use super::{
    ConnectionSettings, ReadOptions,
    attempt::Attempt,
    create_statement,
    read::create_read_options,
    replay::{RowidCheck, SentRowids},
    session::Session,
};
use crate::{PendingWrite, Replica, ViewInfo, WriteOptions, WriteResult, engine::WriterGuard};

/// A miss sends at most this many earlier statements, so that the server's run matches.
const MAX_PREFETCHED_STATEMENT_COUNT: usize = 32;

/// The part that read and write transactions share.
struct OpenTransaction {
    session: Session,
    /// The settings, and the statements that have succeeded.
    script: Script,
}

impl OpenTransaction {
    fn begin(mut session: Session, script: Script, options: RunOptions) -> Result<Self> {
        let options = session.complete_options(options);
        session.get_reader().set_query(Arc::new(script.clone()));
        session.get_connection().begin_transaction(&script, &options)?;
        Ok(Self { session, script })
    }

    fn run_statement(
        &mut self,
        statement: &Statement,
        named: &[(String, Value)],
    ) -> Result<(Rows, u64)> {
        if !self.session.get_connection().is_in_transaction() {
            bail!(InvalidArgument, "an earlier error has rolled this transaction back");
        }
        let earlier = &self.script.statements;
        let is_needed = |earlier: &&Statement| !earlier.bind.is_empty() || may_write(&earlier.sql);
        let is_short = earlier.len() <= MAX_PREFETCHED_STATEMENT_COUNT;
        let earlier = earlier.iter().take_while(|_| is_short).filter(is_needed);
        for (name, value) in named {
            self.script.parameters.retain(|(other, _)| other != name);
            self.script.parameters.push((name.clone(), value.clone()));
        }
        let query = Script {
            statements: earlier.chain([statement]).cloned().collect(),
            parameters: self.script.parameters.clone(),
            time_ms: self.script.time_ms,
            seed: self.script.seed,
            ..Script::default()
        };
        self.session.get_reader().set_query(Arc::new(query));
        let output = self.session.get_connection().execute_statement(statement, named)?;
        self.script.statements.push(statement.clone());
        if !matches!(
            self.session.pin_rowids(&output.observed_rowids, SentRowids::Pin)?,
            RowidCheck::Passed
        ) {
            self.session.get_connection().rollback_transaction();
            bail!(StaleSnapshot, "the rows show rowids that have changed: sync and begin again");
        }
        Ok((output.rows, output.changed_row_count))
    }
}

/// Queries that all see the same snapshot, whatever syncs and writes happen meanwhile.
pub struct ReadTransaction(OpenTransaction);

/// Statements that commit together. Dropping it rolls them back.
///
/// A replica has one at a time; other writes wait for it.
pub struct WriteTransaction {
    open: OpenTransaction,
    replica: Replica,
    options: WriteOptions,
    is_online: bool,
    changed_row_count: u64,
    _writer: WriterGuard,
}

impl Replica {
    /// Begins a read transaction.
    pub fn begin_read(&self, options: ReadOptions) -> Result<ReadTransaction> {
        let session = self.open_read_session(None, options, &[])?;
        let script = self.pin_script_environment(&Script::default());
        OpenTransaction::begin(session, script, create_read_options()).map(ReadTransaction)
    }

    /// Begins a write transaction in `strict` or `checked` mode.
    pub fn begin_write(&self, options: &WriteOptions) -> Result<WriteTransaction> {
        if options.mode == Some(WriteMode::Script) || options.retry || options.reserve {
            bail!(InvalidArgument, "`script` mode, `retry` and `reserve` need `execute_script`");
        }
        let _writer = self.engine.acquire_writer()?;
        let attempt = Attempt::new(self, options, true);
        self.prepare_snapshot(None, &attempt, attempt.is_online)?;
        let mut session = Session::open_with_writes(&self.engine, attempt.is_online, &[])?;
        if attempt.mode == WriteMode::Strict {
            session = session.add_definitions(self)?;
        }
        let script = self.prepare_script(&Script::default(), options);
        // Only a recording has each statement's own named parameters, which a retry needs.
        let run_options = attempt.get_run_options(&script);
        Ok(WriteTransaction {
            open: OpenTransaction::begin(session, script, run_options)?,
            replica: self.clone(),
            options: options.clone().with_mode(attempt.mode),
            is_online: attempt.is_online,
            changed_row_count: 0,
            _writer,
        })
    }
}

impl ReadTransaction {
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
        Ok(self.0.run_statement(statement, named)?.0)
    }

    /// Returns the snapshot and the queued writes that the transaction sees.
    pub fn get_view(&mut self) -> ViewInfo {
        self.0.session.get_reader().view.get_info()
    }

    /// Ends the transaction, adds it to the working set, and returns the token of all its queries.
    pub fn finish(mut self) -> Result<ReadToken> {
        let execution = self.0.session.get_connection().commit_transaction()?;
        self.0.session.learn_script(&self.0.script, false);
        Ok(execution.read_token.unwrap_or_default())
    }
}

impl WriteTransaction {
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
        let mut settings = self.replica.settings.clone();
        if let Some(rows) = settings.run_pragma(&statement.sql)? {
            let mut script = Script::default();
            settings.apply_to_script(&mut script);
            if script.foreign_keys != self.open.script.foreign_keys {
                self.open.run_statement(statement, named)?;
                self.open.script.foreign_keys = script.foreign_keys;
            }
            (self.replica.settings, self.changed_row_count) = (settings, 0);
            return Ok(rows);
        }
        if may_write(&statement.sql) {
            settings.check_writable()?;
        }
        if self.options.mode != Some(WriteMode::Strict) {
            settings.check_portable(std::slice::from_ref(statement))?;
        }
        let rows;
        (rows, self.changed_row_count) = self.open.run_statement(statement, named)?;
        Ok(rows)
    }

    /// Returns the number of rows that the last statement inserted, updated or deleted.
    pub fn get_changed_row_count(&self) -> u64 {
        self.changed_row_count
    }

    /// Returns the rowid of the transaction's last insert, or 0.
    pub fn get_last_insert_rowid(&mut self) -> i64 {
        self.open.session.get_connection().get_last_insert_rowid()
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
        self.open.session.get_reader().view.get_info()
    }

    /// Commits as [`Replica::execute`] does.
    pub fn commit(self) -> Result<WriteResult> {
        let is_online = self.is_online && !self.replica.engine.lock().is_offline;
        self.submit()?.wait_if_online(is_online)
    }

    /// Commits as [`Replica::submit_script`] does.
    pub fn submit(self) -> Result<PendingWrite> {
        let OpenTransaction { mut session, script } = self.open;
        let execution = session.get_connection().commit_transaction()?;
        let attempt = Attempt::new(&self.replica, &self.options, self.is_online);
        let (replica, digest) = (&self.replica, script.compute_digest());
        match replica.engine.find_repeated_write(attempt.reference.id, digest)? {
            Some(pending) => Ok(pending),
            None => {
                replica.submit_execution(session, execution, Arc::new(script), digest, &attempt)
            }
        }
    }
}
