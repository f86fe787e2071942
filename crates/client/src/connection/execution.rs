//! Runs a connection's pragmas, reads and writes in the current phase of its transaction.

use lazypage_core::{
    Access, ErrorKind, Result, bail,
    script::{
        Conflict, ConflictKind, Rows, Script, Statement,
        tokens::{Token, tokenize},
    },
};

use super::syntax::{StatementKind, has_returning_clause};
use super::{Connection, Opening, Phase, StatementResult};
use crate::{ReadOptions, WriteMode, sql::DEFER_FOREIGN_KEYS};

const DEFERRAL_QUERY: &str = "PRAGMA defer_foreign_keys";
const FOREIGN_KEYS_QUERY: &str = "PRAGMA foreign_keys";
const MAX_FAILED_READ_COUNT: usize = 64;

impl Connection {
    pub(super) fn run_pragma(
        &mut self,
        name: &str,
        has_argument: bool,
        statement: Statement,
    ) -> Result<StatementResult> {
        if name == "data_version" {
            return self.read_data_version().map(Into::into);
        }
        if name == DEFER_FOREIGN_KEYS && !self.has_written() {
            let earlier = self.transaction.deferral_pragma.iter().cloned();
            let script =
                build_script(earlier.chain([statement.clone(), Statement::new(DEFERRAL_QUERY)]));
            let rows = self.replica.query_script(&script, ReadOptions::default())?.rows;
            if !has_argument {
                return Ok(rows.into());
            }
            self.transaction.deferral_pragma = Some(statement);
            return Ok(StatementResult::default());
        }
        if name == DEFER_FOREIGN_KEYS && has_argument {
            return self.forward_statement(statement).map(Into::into);
        }
        let mut settings = self.replica.get_settings().clone();
        let old_rows = settings.run_pragma(FOREIGN_KEYS_QUERY)?;
        let Some(rows) = settings.run_pragma(&statement.sql)? else {
            return self.run_read(statement).map(Into::into);
        };
        if !has_argument {
            return Ok(rows.into());
        }
        // SQLite ignores it there, and the application would not notice.
        if name == "foreign_keys"
            && (self.transaction.opening.is_some() || self.transaction.has_changed_rows)
        {
            if settings.run_pragma(FOREIGN_KEYS_QUERY)? != old_rows {
                bail!(
                    SqlError,
                    "PRAGMA foreign_keys cannot change within a transaction; set it before"
                );
            }
            return Ok(rows.into());
        }
        if matches!(self.transaction.phase, Phase::Buffering(_)) {
            bail!(
                Unsupported,
                "PRAGMA {name} cannot follow a write that runs at the commit; set it before that write"
            );
        }
        self.forward_statement(statement)?;
        self.replica = self.replica.with_settings(settings);
        self.restart_reading()?;
        Ok(rows.into())
    }

    /// SQLite's own value belongs to whichever pooled connection would run the pragma.
    fn read_data_version(&mut self) -> Result<Rows> {
        self.sync_before_read(None)?;
        let version = match self.transaction.phase {
            Phase::Reading(_) | Phase::Writing(_) => self.transaction.view_data_version,
            _ if self.transaction.held_view.is_some() => self.transaction.view_data_version,
            _ => Some(self.replica.get_data_version()),
        };
        let (last_version, last_number) = self.reported_data_version;
        let number = last_number + i64::from(version != last_version);
        self.reported_data_version = (version, number);
        if self.is_autocommit() {
            self.rollback();
        }
        let (columns, rows) = (vec!["data_version".into()], vec![vec![number.into()]]);
        Ok(Rows { columns, rows, ..Rows::default() })
    }

    pub(super) fn run_read(&mut self, statement: Statement) -> Result<Rows> {
        match self.transaction.phase {
            Phase::Writing(_) => return self.forward_statement(statement),
            Phase::Buffering(_) => bail!(
                Unsupported,
                "a read cannot follow a write that runs at the commit, as in script mode"
            ),
            _ => {}
        }
        let mut script = build_script([statement]);
        let result = self.read_before_writes(&script);
        let (is_autocommit, failed_reads) =
            (self.is_autocommit(), &mut self.transaction.failed_reads);
        let has_failed = result.as_ref().is_err_and(|error| error.kind == ErrorKind::SqlError);
        if has_failed || (result.is_ok() && !self.options.keeps_repeated_reads) {
            failed_reads.retain(|other| *other != script.statements[0]);
        }
        if has_failed && !is_autocommit {
            failed_reads.drain(..failed_reads.len().saturating_sub(MAX_FAILED_READ_COUNT - 1));
            failed_reads.append(&mut script.statements);
        }
        result
    }

    fn read_before_writes(&mut self, script: &Script) -> Result<Rows> {
        self.sync_before_read(Some(script))?;
        if !self.is_autocommit() {
            self.transaction
                .first_data_version
                .get_or_insert_with(|| self.replica.get_data_version());
        }
        // The reads of an implicit transaction can outlive a savepoint, so they stay replaceable.
        let is_explicit = (self.transaction.opening)
            .is_some_and(|opening| opening == Opening::Begin || !self.options.begins_implicitly);
        let holds_view = self.options.keeps_repeated_reads && !self.is_autocommit();
        if (is_explicit || holds_view)
            && matches!(self.transaction.phase, Phase::Idle)
            && self.transaction.held_view.is_none()
        {
            self.transaction.view_data_version = Some(self.replica.get_data_version());
            if is_explicit {
                let reading = self.replica.begin_read(ReadOptions::default())?;
                self.transaction.phase = Phase::Reading(Box::new(reading));
            } else {
                self.transaction.held_view = Some(self.replica.open_transaction_view(script)?);
            }
        }
        if let Phase::Reading(reading) = &mut self.transaction.phase {
            let result = reading.run_statement(&script.statements[0], &[]);
            if result.as_ref().is_err_and(|error| error.kind != ErrorKind::SqlError) {
                self.transaction.phase = Phase::Failed;
            }
            return result;
        }
        let result = match &self.transaction.held_view {
            Some(view) => self.replica.query_view(script, view)?,
            None => self.replica.query_script(script, ReadOptions::default())?,
        };
        if self.is_autocommit() {
            self.rollback();
        } else {
            let keeps_earlier = self.options.keeps_repeated_reads;
            self.transaction.reads.add_read(script, result.read_token, keeps_earlier);
        }
        Ok(result.rows)
    }

    pub(super) fn run_write(
        &mut self,
        kind: &StatementKind,
        statement: Statement,
    ) -> Result<StatementResult> {
        let is_autocommit = self.is_autocommit();
        let mut unknown_counters = self.unknown_counters;
        unknown_counters.handle_statement(&statement.sql);
        if is_autocommit && self.is_buffered() {
            return self.run_single_write(kind, statement);
        }
        let returns_rows = has_returning_clause(&statement.sql);
        if let Phase::Buffering(script) = &mut self.transaction.phase
            && self.unknown_counters.check_statement(&statement.sql).is_err()
        {
            add_rowid_guard(script);
        }
        let result = if self.has_written() {
            self.forward_statement(statement)
        } else {
            let was_reading = matches!(self.transaction.phase, Phase::Reading(_));
            let data_version = self.transaction.view_data_version;
            let result = self
                .start_writing(Some(&statement))
                .and_then(|()| self.forward_statement(statement.clone()));
            // The failure of the first write loses no other statement.
            let reading = self.transaction.suspended_reading.take();
            if matches!(self.transaction.phase, Phase::Failed) && reading.is_some() == was_reading {
                self.transaction.phase = reading.map_or(Phase::Idle, Phase::Reading);
                self.transaction.view_data_version = data_version;
            }
            match result {
                // A whole transaction can be queued without its pages.
                Err(error) if is_autocommit && crate::reader::is_miss(&error) => {
                    return self.run_single_write(kind, statement);
                }
                result => result,
            }
        };
        let mut result = StatementResult::from(result?);
        let changes_rows = *kind != StatementKind::OtherWrite;
        self.transaction.has_changed_rows |= changes_rows;
        self.transaction.has_changed_schema |= !changes_rows;
        result.is_insert = *kind == StatementKind::Insert;
        self.transaction.first_write_depth.get_or_insert(self.transaction.savepoints.len());
        let previous = std::mem::replace(&mut self.unknown_counters, unknown_counters);
        if let Phase::Writing(writing) = &mut self.transaction.phase {
            // An INSERT of no row, or into a WITHOUT ROWID table, leaves the counter as it is.
            self.unknown_counters.is_rowid_unknown =
                previous.is_rowid_unknown && writing.get_last_insert_rowid() == 0;
            result.changed_row_count = changes_rows.then(|| writing.get_changed_row_count());
            result.last_insert_rowid = result.is_insert.then(|| writing.get_last_insert_rowid());
        } else {
            self.unknown_counters.is_rowid_unknown = previous.is_rowid_unknown;
            self.transaction.has_buffered_insert |= result.is_insert;
        }
        result.rows.is_truncated = returns_rows && self.is_buffered();
        if is_autocommit {
            self.commit_statement(&mut result, returns_rows)?;
        }
        Ok(result)
    }

    /// Begins the write transaction, with the savepoints and the pragma that precede it.
    pub(super) fn start_writing(&mut self, first_write: Option<&Statement>) -> Result<()> {
        if self.has_written() {
            return Ok(());
        }
        let is_migration = first_write.is_some_and(|statement| self.is_migration(statement));
        let first_write =
            first_write.filter(|_| self.syncs_before_transaction() && !self.is_buffered());
        self.sync_once(first_write.map(|statement| build_script([statement.clone()])).as_ref())?;
        self.restart_reading()?;
        let mut options = self.build_write_options(&self.transaction.reads)?;
        options.reserve |= is_migration;
        let data_version = self.replica.get_data_version();
        let phase = if self.is_buffered() {
            Phase::Buffering(Box::default())
        } else {
            let has_only_own_reads = self.options.write_options.based_on.is_none();
            let read_version = self.transaction.first_data_version.filter(|_| has_only_own_reads);
            Phase::Writing(Box::new(self.replica.begin_isolated_write(&options, read_version)?))
        };
        self.transaction.view_data_version = Some(data_version);
        if let Phase::Reading(reading) = std::mem::replace(&mut self.transaction.phase, phase) {
            self.transaction.suspended_reading = Some(reading);
        }
        let savepoints = self.transaction.savepoints.iter();
        let savepoints =
            savepoints.map(|name| format!("SAVEPOINT \"{}\"", name.replace('"', "\"\"")));
        let pragma = self.transaction.deferral_pragma.clone();
        let statements: Vec<_> = savepoints.map(Statement::new).chain(pragma).collect();
        self.repeat_failed_reads(data_version)?;
        statements.into_iter().try_for_each(|statement| self.forward_statement(statement).map(drop))
    }

    /// Makes the failures of the earlier reads part of the write transaction, whose view has
    /// `data_version`. Fails with `Conflict` if a commit has made one of them succeed.
    fn repeat_failed_reads(&mut self, data_version: u128) -> Result<()> {
        let has_moved = self.transaction.first_data_version != Some(data_version);
        let Phase::Writing(writing) = &mut self.transaction.phase else { return Ok(()) };
        for statement in &self.transaction.failed_reads {
            let error = match writing.run_statement(statement, &[]) {
                Ok(_) if has_moved => {
                    let (kind, sql) = (ConflictKind::ReadTokenChanged, statement.sql.clone());
                    Conflict { kind, sql, ..Conflict::default() }.into()
                }
                Err(error) if error.kind.is_transient() || !writing.is_open() => error,
                _ => continue,
            };
            self.transaction.phase = Phase::Failed;
            return Err(error);
        }
        Ok(())
    }

    /// Returns whether a transaction that begins with `statement` needs a reservation. Without one, a
    /// long `strict` transaction never commits on a busy volume.
    fn is_migration(&self, statement: &Statement) -> bool {
        let is_schema_verb =
            |verb: Token| ["CREATE", "ALTER", "DROP"].iter().any(|name| verb.is_keyword(name));
        let client = &self.replica.engine.client;
        tokenize(&statement.sql).next().is_some_and(is_schema_verb)
            && self.options.write_options.mode.is_none_or(|mode| mode == WriteMode::Strict)
            && client.get_access() == Some(Access::Admin)
            && !client.platform.is_cooperative()
    }

    /// Passes `statement` to the write transaction, if there is one.
    pub(super) fn forward_statement(&mut self, statement: Statement) -> Result<Rows> {
        match &mut self.transaction.phase {
            Phase::Writing(writing) => {
                let result = writing.run_statement(&statement, &[]);
                let (is_open, counters) =
                    (writing.is_open(), writing.get_settings().get_counters());
                let is_attempt = writing.is_runner_attempt();
                self.set_counters(counters);
                match &result {
                    Err(_) if is_open => {}
                    // The SQL itself has asked for the rollback, as with `INSERT OR ROLLBACK`. The
                    // later statements of a runner's body must not commit without the earlier ones.
                    Err(error) if error.kind == ErrorKind::SqlError && !is_attempt => {
                        self.rollback()
                    }
                    Err(_) => self.transaction.phase = Phase::Failed,
                    Ok(_) => {}
                }
                return result;
            }
            Phase::Buffering(script) => script.statements.push(statement),
            Phase::Idle | Phase::Reading(_) | Phase::Failed => {}
        }
        Ok(Rows::default())
    }

    /// Takes the token of an explicit transaction's reads. Later ones see the same view, with the
    /// connection's current settings.
    pub(super) fn restart_reading(&mut self) -> Result<()> {
        self.transaction.phase = match std::mem::replace(&mut self.transaction.phase, Phase::Failed)
        {
            Phase::Reading(reading) => {
                let (token, reading) = reading.restart_on_same_view(&self.replica)?;
                self.transaction.reads.add_reads(token);
                Phase::Reading(Box::new(reading))
            }
            phase => phase,
        };
        Ok(())
    }

    /// `max_staleness` bounds nothing without a sync, so it implies one.
    fn syncs_before_transaction(&self) -> bool {
        self.options.syncs_before_transaction || !self.options.max_staleness.is_zero()
    }

    /// Like [`Self::sync_once`], unless the replica was recent enough at the transaction's first read.
    fn sync_before_read(&mut self, script: Option<&Script>) -> Result<()> {
        self.transaction.has_skipped_sync |= self.is_replica_recent();
        if self.transaction.has_skipped_sync { Ok(()) } else { self.sync_once(script) }
    }

    /// Returns whether the replica has synced within [`max_staleness`](super::ConnectionOptions::max_staleness).
    pub fn is_replica_recent(&self) -> bool {
        let max_staleness = self.options.max_staleness;
        !max_staleness.is_zero()
            && self.replica.get_staleness().is_some_and(|it| it < max_staleness)
    }

    /// Syncs if the options ask for it, and fetches the pages of `script` in that round trip. No
    /// caller receives the report, so its refusals go on blocking the writes that depend on them.
    pub(super) fn sync_once(&mut self, script: Option<&Script>) -> Result<()> {
        if self.syncs_before_transaction()
            && !self.transaction.is_synced
            && !self.replica.get_status().is_offline
        {
            self.replica.sync_before_write(script.map(std::slice::from_ref).unwrap_or_default())?;
        }
        self.transaction.is_synced = true;
        Ok(())
    }
}

pub(super) fn build_script(statements: impl IntoIterator<Item = Statement>) -> Script {
    Script { statements: statements.into_iter().collect(), ..Script::default() }
}

/// Makes `script` fail at its current end unless one of its INSERTs has set the unknown rowid, which is 0.
fn add_rowid_guard(script: &mut Script) {
    const GUARD_SQL: &str = "SELECT 1 WHERE last_insert_rowid() <> 0";
    if script.statements.iter().all(|statement| statement.sql != GUARD_SQL) {
        let bind = vec!["has_last_insert_rowid".into()];
        script.statements.push(Statement { bind, ..Statement::new(GUARD_SQL) });
    }
}
