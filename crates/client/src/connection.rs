//! A connection that takes one statement at a time, as SQLite's does. It has the transaction state
//! of the shell, the DB-API and the mobile bindings.
//!
//! Invariants:
//! - Reads before a transaction's first write take no lock, and that write is based on all of them.
//! - If an error other than `SqlError` loses part of a transaction, no later part of it commits.

mod execution;
mod lookahead;
#[cfg(feature = "native")]
mod pooled;
mod read_set;
mod runner;
mod single_write;
mod syntax;

use std::sync::atomic::{AtomicU64, Ordering};

use lazypage_core::{
    ErrorKind, Result, bail, error,
    script::{Counters, Rows, Script, Statement, tokens::tokenize},
};
pub use lazypage_executor::TransactionBoundaries;
pub use lazypage_executor::UnknownCounters;
pub(crate) use lazypage_executor::check_transaction_control;
use lazypage_executor::{TransactionControl, split_statements};
#[cfg(feature = "native")]
pub use pooled::PooledConnection;
use read_set::ReadSet;
pub use runner::{ConnectionCall, run_shared_transaction};
pub use syntax::{Parameters, list_parameter_names};
use syntax::{StatementKind, classify_statement};

use crate::{
    AssignedNumber, ConnectionSettings, ReadTransaction, Replica, SyncReport, WriteMode,
    WriteOptions, WriteResult, WriteTransaction, view::View,
};

/// How a [`Connection`] forms transactions.
#[derive(Clone, Debug, Default)]
pub struct ConnectionOptions {
    /// The options of each write. In `Script` mode, or with `retry` or `reserve`, a transaction's
    /// writes run at its commit, and no read may follow them.
    pub write_options: WriteOptions,
    /// Makes the first statement begin a transaction, as in DB-API 2.0. Otherwise each statement
    /// outside `BEGIN` and `COMMIT` is its own transaction.
    pub begins_implicitly: bool,
    /// Syncs before each transaction, unless the replica is offline.
    pub syncs_before_transaction: bool,
    /// Unless it is zero, it implies that sync, and skips it for reads while [`Replica::get_staleness`]
    /// is below this. The transaction's first write still syncs, and conflicts if the results of those
    /// reads have changed.
    pub max_staleness: std::time::Duration,
    /// Makes each INSERT, UPDATE or DELETE that is its own transaction report its row count. Offline,
    /// one that lacks a page then fails with `NotResident` instead of being queued.
    pub requires_row_counts: bool,
    /// With `begins_implicitly`: the reads before the first write see one snapshot, until
    /// [`Connection::sync`]. That write is based on every result of a repeated query, and not only on
    /// the last. An ORM needs this, because its objects keep the values of the first.
    pub keeps_repeated_reads: bool,
    /// With `begins_implicitly`: a SAVEPOINT before the first write begins a transaction that its
    /// RELEASE commits, as in Python's `sqlite3`.
    pub begins_with_savepoint: bool,
    /// Makes the volume's other writers wait for each transaction that writes, as for a migration.
    /// An administrator's `strict` transaction that begins with a schema change always does that.
    pub reserves_each_write: bool,
}

/// The result of one statement of a [`Connection`].
#[derive(Clone, Debug, Default)]
pub struct StatementResult {
    /// Its rows. They are unknown if [`Rows::is_truncated`] is set: the statement has not run yet, or
    /// the reply that had them was lost.
    pub rows: Rows,
    /// Set for an INSERT, UPDATE or DELETE that has run on the device, and as
    /// [`ConnectionOptions::requires_row_counts`] describes.
    pub changed_row_count: Option<u64>,
    /// Whether it is an INSERT.
    pub is_insert: bool,
    /// Set for an INSERT that has run on the device or has committed.
    pub last_insert_rowid: Option<i64>,
    /// Set if the statement ended a transaction that had written.
    pub commit: Option<WriteResult>,
}

impl From<Rows> for StatementResult {
    fn from(rows: Rows) -> Self {
        Self { rows, ..Self::default() }
    }
}

/// Statements, transactions and settings on a replica. Dropping it rolls back.
pub struct Connection {
    replica: Replica,
    /// They may change between transactions.
    pub options: ConnectionOptions,
    transaction: Transaction,
    unknown_counters: UnknownCounters,
    /// The last `PRAGMA auto_vacuum`, which each VACUUM repeats.
    auto_vacuum_pragma: Option<Statement>,
    assigned_numbers: Vec<AssignedNumber>,
    /// The replica's data version at the last `PRAGMA data_version`, and that pragma's result.
    reported_data_version: (Option<u128>, i64),
    /// The commits that have applied or queued a write, or may have.
    write_count: u64,
    /// Whether a call of [`run_shared_transaction`] has not returned yet.
    has_runner: bool,
}

#[derive(Default)]
struct Transaction {
    opening: Option<Opening>,
    savepoints: Vec<String>,
    is_synced: bool,
    /// Its reads have begun without a sync, within `max_staleness`.
    has_skipped_sync: bool,
    has_changed_rows: bool,
    has_changed_schema: bool,
    /// Whether an INSERT will run at the commit.
    has_buffered_insert: bool,
    /// The number of `savepoints` that precede the first write that was not rolled back.
    first_write_depth: Option<usize>,
    reads: ReadSet,
    /// The latest distinct reads that have failed with `SqlError`, and so have no token.
    failed_reads: Vec<Statement>,
    /// The replica's data version before the first of `reads`.
    first_data_version: Option<u128>,
    /// The view of the reads in `Phase::Idle`, if the options ask for one snapshot.
    held_view: Option<View>,
    /// The replica's data version before `held_view`, or the view of `phase`, was opened.
    view_data_version: Option<u128>,
    /// The previous phase, until the first write has run.
    suspended_reading: Option<Box<ReadTransaction>>,
    /// A `PRAGMA defer_foreign_keys` that precedes the first write.
    deferral_pragma: Option<Statement>,
    phase: Phase,
}

/// The statement that began a transaction explicitly.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Opening {
    Begin,
    Savepoint,
    /// [`run_shared_transaction`], whose body may still run its own BEGIN.
    Runner,
}

#[derive(Default)]
enum Phase {
    /// No view is held, and nothing is written.
    #[default]
    Idle,
    /// The reads of an explicit transaction, which all see one view.
    Reading(Box<ReadTransaction>),
    Writing(Box<WriteTransaction>),
    /// The writes that run at the commit.
    Buffering(Box<Script>),
    /// An error has rolled the transaction back.
    Failed,
}

impl Connection {
    /// Creates a connection with the settings of `replica`. Many may share one replica. None of them
    /// reads another's write whose `commit` still awaits its outcome, or has timed out.
    pub fn new(replica: Replica, options: ConnectionOptions) -> Self {
        static NEXT_CONNECTION_ID: AtomicU64 = AtomicU64::new(1);
        let mut settings = replica.get_settings().clone();
        settings.set_connection_id(NEXT_CONNECTION_ID.fetch_add(1, Ordering::Relaxed));
        Self {
            replica: replica.with_settings(settings),
            options,
            transaction: Default::default(),
            unknown_counters: Default::default(),
            auto_vacuum_pragma: None,
            assigned_numbers: Vec::new(),
            reported_data_version: (None, 0),
            write_count: 0,
            has_runner: false,
        }
    }

    /// Returns the replica, with this connection's settings.
    pub fn get_replica(&self) -> &Replica {
        &self.replica
    }

    /// Returns whether a transaction was begun explicitly or has written.
    pub fn is_in_transaction(&self) -> bool {
        self.transaction.opening.is_some() || !matches!(self.transaction.phase, Phase::Idle)
    }

    /// Syncs the replica. Later reads see the new snapshot, unless [`Self::is_in_transaction`].
    pub fn sync(&mut self) -> Result<SyncReport> {
        self.transaction.held_view = None;
        self.replica.sync()
    }

    /// Changes the settings, for example to add a function. Later statements use the result.
    pub fn update_settings<T>(
        &mut self,
        update: impl FnOnce(&mut ConnectionSettings) -> Result<T>,
    ) -> Result<T> {
        let mut settings = self.replica.get_settings().clone();
        let output = update(&mut settings)?;
        settings.set_connection_id(self.replica.get_settings().connection_id);
        if let Phase::Writing(transaction) = &mut self.transaction.phase {
            transaction.set_settings(settings.clone())?;
        }
        self.replica = self.replica.with_settings(settings);
        self.restart_reading()?;
        Ok(output)
    }

    /// Runs one statement, which may also be transaction control or a pragma.
    pub fn execute(&mut self, sql: &str, parameters: Parameters) -> Result<StatementResult> {
        let sql = match split_statements(sql)[..] {
            [] => return Ok(StatementResult::default()),
            [sql] => sql,
            ref all => bail!(InvalidArgument, "expected one statement, found {}", all.len()),
        };
        let kind = classify_statement(sql)?;
        let mut unknown_counters = self.unknown_counters;
        unknown_counters.is_rowid_unknown &= !self.transaction.has_buffered_insert;
        unknown_counters.check_statement(sql)?;
        let parameters = parameters.into_positional(sql)?;
        let statement = Statement { parameters, ..Statement::new(sql) };
        let result = self.run_statement(kind, statement);
        if self.is_autocommit() && result.is_err() {
            self.rollback();
        }
        result
    }

    /// Runs each statement of `sql` as [`Self::execute`] does, until one fails.
    pub fn execute_batch(&mut self, sql: &str) -> Result<()> {
        let mut statements = split_statements(sql).into_iter();
        while let Some(sql) = statements.next() {
            self.execute(sql, Parameters::default())?;
            if self.needs_lookahead() {
                let upcoming = statements.as_slice().iter();
                self.prefetch_statements(upcoming.map(|sql| (*sql, Parameters::default())));
            }
        }
        Ok(())
    }

    /// Ends the transaction, also if that fails. Returns `None` if it has not written.
    pub fn commit(&mut self) -> Result<Option<WriteResult>> {
        let result = self.commit_transaction();
        self.write_count += u64::from(match &result {
            Ok(commit) => commit.is_some(),
            Err(error) => error.is_queued || error.kind == ErrorKind::OutcomeUnknown,
        });
        result
    }

    fn commit_transaction(&mut self) -> Result<Option<WriteResult>> {
        let transaction = std::mem::take(&mut self.transaction);
        self.assigned_numbers.clear();
        let result = match transaction.phase {
            Phase::Idle => return Ok(None),
            Phase::Reading(reading) => return reading.finish().map(|_| None),
            Phase::Writing(writing) => {
                let result;
                (result, self.assigned_numbers) = writing.commit_with_numbers()?;
                result
            }
            Phase::Buffering(script) => {
                let options = self.build_write_options(&transaction.reads)?;
                self.unknown_counters.handle_script(&script);
                let result = self.replica.commit_script(&script, &options);
                if self.unknown_counters.is_rowid_unknown {
                    self.set_last_insert_rowid(0);
                }
                result?
            }
            Phase::Failed => {
                bail!(InvalidArgument, "the transaction has failed; nothing was committed")
            }
        };
        if result.rows.last_insert_rowid != 0 {
            self.set_last_insert_rowid(result.rows.last_insert_rowid);
            self.unknown_counters.is_rowid_unknown = false;
        }
        Ok(Some(result))
    }

    /// Returns the numbers that the latest commit gave to the rows that showed placeholders.
    pub fn get_assigned_numbers(&self) -> &[AssignedNumber] {
        &self.assigned_numbers
    }

    /// Discards the transaction, if there is one.
    pub fn rollback(&mut self) {
        self.transaction = Transaction::default();
    }

    fn is_autocommit(&self) -> bool {
        !self.options.begins_implicitly && self.transaction.opening.is_none()
    }

    fn is_buffered(&self) -> bool {
        let options = &self.options.write_options;
        options.mode == Some(WriteMode::Script) || options.retry || options.reserve
    }

    fn has_written(&self) -> bool {
        matches!(self.transaction.phase, Phase::Writing(_) | Phase::Buffering(_))
    }

    fn run_statement(
        &mut self,
        kind: StatementKind,
        statement: Statement,
    ) -> Result<StatementResult> {
        use StatementKind::*;
        use TransactionControl::*;
        match kind {
            Control(Commit | Rollback) if self.is_autocommit() => {
                bail!(SqlError, "cannot {}: no transaction is active", statement.sql)
            }
            Control(Commit) => {
                return Ok(StatementResult { commit: self.commit()?, ..Default::default() });
            }
            Control(Release(name)) if self.is_committing_savepoint(&name) => {
                return Ok(StatementResult {
                    commit: self.commit_savepoint()?,
                    ..Default::default()
                });
            }
            Control(Rollback) => self.rollback(),
            _ if matches!(self.transaction.phase, Phase::Failed) => {
                bail!(InvalidArgument, "the transaction has failed; end it with ROLLBACK")
            }
            Control(Begin { .. })
                if !matches!(self.transaction.opening, None | Some(Opening::Runner)) =>
            {
                bail!(SqlError, "cannot start a transaction within a transaction")
            }
            Control(Begin { is_immediate }) => {
                if is_immediate && !self.is_buffered() {
                    self.start_writing(None)?;
                }
                self.transaction.opening = Some(Opening::Begin);
            }
            Control(Savepoint(name)) => {
                self.forward_statement(statement)?;
                if self.is_autocommit()
                    || (self.options.begins_with_savepoint && !self.is_in_transaction())
                {
                    self.transaction.opening = Some(Opening::Savepoint);
                    self.transaction.reads.begin_savepoint();
                }
                self.transaction.savepoints.push(name);
            }
            Control(Release(name)) => {
                let index = self.find_savepoint(&name)?;
                self.forward_statement(statement)?;
                self.transaction.savepoints.truncate(index);
                let depth = &mut self.transaction.first_write_depth;
                *depth = depth.map(|depth| depth.min(index));
            }
            Control(RollbackTo(name)) => {
                let index = self.find_savepoint(&name)?;
                self.forward_statement(statement)?;
                self.transaction.savepoints.truncate(index + 1);
                self.transaction.first_write_depth.take_if(|depth| *depth > index);
            }
            Vacuum | SetAutoVacuum if self.is_in_transaction() => {
                bail!(SqlError, "cannot run {} from within a transaction", statement.sql)
            }
            SetAutoVacuum => {
                let result = self.run_maintenance_write(&kind, statement.clone())?;
                self.auto_vacuum_pragma = Some(statement);
                return Ok(result);
            }
            Vacuum => return self.run_maintenance_write(&kind, statement),
            Pragma { name, has_argument } => {
                return self.run_pragma(&name, has_argument, statement);
            }
            Read => return self.run_read(statement).map(Into::into),
            Insert | UpdateOrDelete | OtherWrite => return self.run_write(&kind, statement),
        }
        Ok(StatementResult::default())
    }

    fn find_savepoint(&self, name: &str) -> Result<usize> {
        let index = self.transaction.savepoints.iter().rposition(|other| other == name);
        index.ok_or_else(|| error!(SqlError, "no such savepoint: {name}"))
    }

    /// Returns whether `name` is the savepoint that began the transaction.
    fn is_committing_savepoint(&self, name: &str) -> bool {
        self.transaction.opening == Some(Opening::Savepoint) && self.find_savepoint(name) == Ok(0)
    }

    /// Commits at a RELEASE. The reads of an implicit transaction that precede the SAVEPOINT stay, and
    /// so do the later ones if it commits no write.
    fn commit_savepoint(&mut self) -> Result<Option<WriteResult>> {
        if !self.options.begins_implicitly {
            return self.commit();
        }
        let Transaction { first_data_version, first_write_depth, has_changed_schema, .. } =
            self.transaction;
        let mut reads = match self.transaction.phase {
            Phase::Buffering(_) => self.transaction.reads.clone(),
            _ => std::mem::take(&mut self.transaction.reads),
        };
        let result = self.commit()?;
        if first_write_depth.is_some() {
            let shared = self.replica.engine.lock();
            reads.end_savepoint(|token| shared.state.rebase_read_token(token));
            drop(shared);
            reads.retain_reads(|query| self.is_repeatable(query, has_changed_schema));
        }
        self.transaction = Transaction { reads, first_data_version, ..Transaction::default() };
        Ok(result)
    }

    /// Returns whether `query` has a result after the connection's own write, which a later one can check.
    fn is_repeatable(&self, query: &Statement, has_changed_schema: bool) -> bool {
        let is_invalid = || {
            let result = self.replica.query(&query.sql, &query.parameters);
            result.is_err_and(|error| error.kind == ErrorKind::SqlError)
        };
        let mut tokens = tokenize(&query.sql);
        !(tokens.any(|it| it.is_keyword("random") || it.is_keyword("randomblob"))
            || (has_changed_schema && is_invalid()))
    }

    fn set_last_insert_rowid(&mut self, last_insert_rowid: i64) {
        let counters = self.replica.get_settings().get_counters();
        self.set_counters(Counters { last_insert_rowid, ..counters });
    }

    fn set_counters(&mut self, counters: Counters) {
        let mut settings = self.replica.get_settings().clone();
        settings.set_counters(counters);
        self.replica = self.replica.with_settings(settings);
    }

    fn build_write_options(&self, reads: &ReadSet) -> Result<WriteOptions> {
        let mut options = self.options.write_options.clone();
        options.reserve |= self.options.reserves_each_write;
        reads.merge_into(&mut options.based_on)?;
        Ok(options)
    }
}
