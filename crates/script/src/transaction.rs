//! One script or interactive transaction: its state, its start and its end.
//!
//! BEGIN, COMMIT and ROLLBACK in the SQL, and statements that SQLite runs only outside a
//! transaction, divide it into several SQLite transactions. The overlay keeps the whole atomic.

use std::collections::BTreeSet;
use std::rc::Rc;

use lazypage_core::script::{ReadToken, RowidRange, RowidUsage, Rows, Script, Statement};
use lazypage_core::{Error, Result};
use lazypage_vfs::with_environment;
use libsqlite3_sys::SQLITE_CONSTRAINT;

use crate::changes::TransactionWrites;
use crate::session::Session;
use crate::variables::Variables;
use crate::verification::{Location, check_expectation_sizes, verify_read_token};
use crate::{Execution, RunMode, RunOptions, Sandbox};

mod guards;
mod statement;
mod step;

/// What the caller does with a statement's rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RowUse {
    Discard,
    Return,
}

pub struct Transaction {
    mode: RunMode,
    deny_ddl: bool,
    deny_writes: bool,
    discard_changes: bool,
    is_sandboxed: bool,
    remaining_output_bytes: usize,
    seed: u64,
    time_ms: u64,
    variables: Variables,
    statement_count: usize,
    is_write: bool,
    /// Whether the SQL has a BEGIN without its COMMIT so far.
    is_explicit: bool,
    /// The statement that a failed COMMIT is attributed to, if it was recorded as successful.
    last_recorded_write: Option<(usize, String)>,

    /// The rowids of earlier unconfirmed writes.
    earlier_rowids: RowidUsage,
    earlier_ranges: Rc<[RowidRange]>,
    /// This transaction's rowids that the application has seen.
    pinned_rowids: Vec<RowidRange>,
    /// Tables of which the application has seen rowids that this transaction inserted.
    tables_to_pin: Vec<String>,
    observed_rowids: Vec<RowidRange>,
    /// Whether the application has seen a value computed from the rowids of this transaction.
    has_derived_rowids: bool,
    /// For each table in `pinned_rowids`, the first statement that writes it.
    pinned_locations: Vec<(usize, String)>,
    /// Tables whose rowids a `bind` name may hold.
    bound_tables: BTreeSet<String>,
    writes: TransactionWrites,

    /// In the recording modes.
    recorded_script: Option<Script>,
    read_token: Option<ReadToken>,
    sample_bytes: usize,
}

impl Transaction {
    /// Begins the SQLite transaction and verifies `based_on`. Does not run `script`'s statements.
    pub fn begin(
        session: &mut Session,
        script: &Script,
        options: &RunOptions,
        sandbox: Option<Sandbox>,
    ) -> Result<Self> {
        check_expectation_sizes(script)?;
        session.handle.reset_session(script.foreign_keys);
        session.run_command("BEGIN")?;
        if let Some(token) = &script.based_on {
            verify_read_token(session, token)?;
        }
        with_environment(|environment| environment.time_ms = Some(script.time_ms));
        let is_recording = matches!(options.mode, RunMode::RecordChecked | RunMode::RecordScript);
        let recorded_script =
            is_recording.then(|| create_recorded_script(session, script)).transpose()?;
        let pinned_rowids =
            if options.mode == RunMode::Plain { Vec::new() } else { script.rowids.pinned.clone() };
        Ok(Self {
            mode: options.mode,
            deny_ddl: options.deny_ddl,
            deny_writes: options.deny_writes,
            discard_changes: options.discard_changes,
            is_sandboxed: sandbox.is_some(),
            remaining_output_bytes: sandbox.map_or(usize::MAX, |sandbox| sandbox.max_output_bytes),
            seed: script.seed,
            time_ms: script.time_ms,
            variables: Variables::new(
                &script.parameters,
                sandbox.map_or(usize::MAX, |s| s.max_memory_bytes),
            ),
            statement_count: 0,
            is_write: false,
            is_explicit: false,
            last_recorded_write: None,
            earlier_ranges: options.provisional_rowids.inserted.as_slice().into(),
            earlier_rowids: options.provisional_rowids.clone(),
            pinned_locations: vec![Default::default(); pinned_rowids.len()],
            pinned_rowids,
            tables_to_pin: Vec::new(),
            observed_rowids: Vec::new(),
            has_derived_rowids: script.write_set.is_unbounded,
            bound_tables: BTreeSet::new(),
            writes: TransactionWrites::default(),
            recorded_script,
            read_token: options.create_read_token.then(ReadToken::default),
            sample_bytes: 0,
        })
    }

    /// Commits the SQLite transaction into the overlay. The result lacks `changes` and `rows`.
    pub fn commit(mut self, session: &mut Session) -> Result<Execution> {
        for (pinned, (index, sql)) in self.pinned_rowids.iter().zip(&self.pinned_locations) {
            if !self.writes.inserted.contains(pinned) {
                return Err(Location { index: *index, sql }
                    .describe_reassignment(pinned, &self.writes.inserted));
            }
        }
        // A virtual table touches pages while it commits, which a prefetch needs too.
        if self.discard_changes && !session.has_volume_state {
            session.run_command("ROLLBACK")?;
        } else {
            self.commit_sqlite_transaction(session)?;
        }

        let TransactionWrites { inserted, copies, mut write_set, inserted_runs } = self.writes;
        write_set.is_unbounded |= self.has_derived_rowids;
        // A range can grow after it was observed.
        for range in &mut self.observed_rowids {
            if !self.earlier_ranges.iter().any(|earlier| guards::is_same_range(earlier, range))
                && let Some(grown) = inserted.iter().find(|grown| grown.table == range.table)
            {
                (range.first, range.last) = (grown.first, grown.last);
            }
        }
        if let Some(script) = &mut self.recorded_script {
            let is_pinned = |range: &&RowidRange| {
                self.tables_to_pin.contains(&range.table) || self.pinned_rowids.contains(range)
            };
            let pinned = inserted.iter().filter(is_pinned).cloned().collect();
            let sparse_tables = inserted_runs
                .into_iter()
                .filter(|(_, runs)| runs.is_sparse())
                .map(|(table, _)| table)
                .collect();
            *script.rowids =
                RowidUsage { inserted: inserted.clone(), pinned, copies, sparse_tables };
            script.write_set = write_set;
        }
        Ok(Execution {
            rows: Rows { inserted_rowids: inserted, ..Rows::default() },
            earlier_rows: Vec::new(),
            is_write: self.is_write,
            changes: None,
            script: self.recorded_script,
            read_token: self.read_token.filter(|_| !self.is_write),
            observed_rowids: self.observed_rowids,
        })
    }

    /// A deferred foreign key that fails only in the re-execution is a conflict.
    fn commit_sqlite_transaction(&self, session: &mut Session) -> Result<()> {
        session.run_command("COMMIT").map_err(|failure| -> Error {
            match &self.last_recorded_write {
                Some((index, sql)) if failure.sql_code == Some(SQLITE_CONSTRAINT) => {
                    Location { index: *index, sql }.describe_constraint_change(Some(&failure.error))
                }
                _ => failure.into(),
            }
        })
    }

    /// Counts a statement that belongs to the script, and records it in the recording modes.
    fn append_statement(&mut self, create_statement: impl FnOnce() -> Statement) {
        self.statement_count += 1;
        if let Some(script) = &mut self.recorded_script {
            script.statements.push(create_statement());
        }
    }
}

fn create_recorded_script(session: &Session, script: &Script) -> Result<Script> {
    let user_version = match script.user_version {
        Some(user_version) => user_version,
        None => session.read_user_version()?,
    };
    Ok(Script {
        parameters: script.parameters.clone(),
        time_ms: script.time_ms,
        seed: script.seed,
        foreign_keys: script.foreign_keys,
        user_version: Some(user_version),
        based_on: script.based_on.clone(),
        ..Script::default()
    })
}
