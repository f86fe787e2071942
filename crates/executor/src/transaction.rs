//! One script or interactive transaction: its state, its start and its end.
//!
//! BEGIN, COMMIT and ROLLBACK in the SQL, and statements that SQLite runs only outside a
//! transaction, divide it into several SQLite transactions. The overlay keeps the whole atomic.

use std::collections::BTreeMap;

use lazypage_core::limits::check_limit;
use lazypage_core::script::{ReadToken, RowidSource, Rows, Script, Statement};
use lazypage_core::{Error, Result, bail};
use lazypage_patched_sqlite::SQLITE_CONSTRAINT;
use lazypage_patched_sqlite::time_zone::LocalTime;
use lazypage_vfs::with_environment;

use crate::record::effects::EffectTracker;
use crate::record::keys::KeyRecorder;
use crate::run::step::charge_output_bytes;
use crate::run::variables::Variables;
use crate::run::verification::{check_expectation_sizes, verify_read_token};
use crate::session::Session;
use crate::statement::Location;
use crate::tracker::ChangeTracker;
use crate::{Execution, RunMode, RunOptions, Sandbox};

mod column_list;
mod orphans;
mod policy;
mod settings;
mod speculation;
mod statement;

/// A recording lists and sorts a key for each reserved block, outside SQLite's limits.
const MEMORY_BYTES_PER_BLOCK: usize = 128;
/// The names of all built-in functions fit several times.
const MAX_BUILTIN_NAME_BYTES: usize = 16 << 10;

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
    allowed_functions: Option<&'static [&'static str]>,
    /// See [`Script::replaced_builtins`].
    replaced_builtins: String,
    discard_changes: bool,
    skip_row_guards: bool,
    is_sandboxed: bool,
    /// Whether it is a read or a `strict` write on a device, so that no server runs its SQL.
    is_local: bool,
    /// Whether the application sends its statements one by one.
    pub is_interactive: bool,
    /// Whether a conflict has the rows that were found. Keeping them takes most of the allocations.
    explains_conflicts: bool,
    remaining_output_bytes: usize,
    row_spool: Option<crate::SharedRowSpool>,
    seed: u64,
    time_ms: u64,
    variables: Variables,
    statement_count: usize,
    is_write: bool,
    /// Whether the SQL has a BEGIN without its COMMIT so far.
    is_explicit: bool,
    /// Whether the open SQLite transaction has a write or a savepoint.
    has_pending_work: bool,
    /// Whether a statement has written `sqlite_schema` since SQLite last loaded it.
    has_edited_schema: bool,
    /// The statement that a failed COMMIT is attributed to, if it was recorded as successful.
    last_recorded_write: Option<(usize, String)>,
    /// For each table that was dropped without its foreign keys: its orphans before that.
    initial_orphans: BTreeMap<String, orphans::InitialOrphans>,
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
        explains_conflicts: bool,
    ) -> Result<Self> {
        check_expectation_sizes(script)?;
        let name_bytes = script.replaced_builtins.len();
        check_limit(
            "the size of `replaced_builtins` in bytes",
            name_bytes,
            MAX_BUILTIN_NAME_BYTES,
        )?;
        if let (Some(sandbox), RowidSource::Reserved(reservation)) = (sandbox, &script.rowids)
            && options.mode.is_recording()
        {
            let limit = (sandbox.max_memory_bytes / MEMORY_BYTES_PER_BLOCK) as u64;
            check_limit("the number of reserved rowid blocks", reservation.count_blocks(), limit)?;
        }
        let tracker = ChangeTracker::new(script, options);
        let mut transaction = Self {
            mode: options.mode,
            deny_ddl: options.deny_ddl,
            deny_writes: options.deny_writes,
            allowed_functions: options.allowed_functions,
            replaced_builtins: script.replaced_builtins.clone(),
            discard_changes: options.discard_changes,
            skip_row_guards: options.skip_row_guards,
            is_sandboxed: sandbox.is_some(),
            is_local: sandbox.is_none() && (options.is_strict || tracker.rowids.is_native()),
            is_interactive: false,
            explains_conflicts,
            remaining_output_bytes: (sandbox.map(|sandbox| sandbox.max_output_bytes))
                .or(options.max_output_bytes)
                .unwrap_or(usize::MAX),
            row_spool: options.row_spool.clone(),
            seed: script.seed,
            time_ms: script.time_ms,
            variables: Variables::new(
                &script.parameters,
                sandbox.map_or(usize::MAX, |s| s.max_memory_bytes),
            ),
            statement_count: 0,
            is_write: false,
            is_explicit: false,
            has_pending_work: false,
            has_edited_schema: false,
            last_recorded_write: None,
            initial_orphans: BTreeMap::new(),
            recorded_script: None,
            read_token: options.create_read_token.then(ReadToken::default),
            sample_bytes: 0,
        };
        transaction.check_settings(script.settings)?;
        session.tracker.replace(tracker);
        session.handle.callbacks.authorizer.borrow_mut().requires_portability =
            !transaction.is_local;
        session.run_command("BEGIN")?;
        let has_fallback =
            sandbox.is_none() || matches!(options.mode, RunMode::Plain | RunMode::Replay);
        let local_time = LocalTime::new(&script.time_zone, script.time_ms, has_fallback);
        session.handle.callbacks.local_time.replace(local_time);
        session.handle.clear_unknown_counters();
        if let Some(token) = script.based_on.as_ref().filter(|_| !options.skip_read_token_check) {
            verify_read_token(session, token, explains_conflicts)?;
        }
        session.apply_settings(script.settings)?;
        session.handle.set_counters(script.settings.counters);
        with_environment(|environment| environment.time_ms = Some(script.time_ms));
        if options.mode.is_recording() {
            transaction.recorded_script = Some(create_recorded_script(session, script)?);
        }
        Ok(transaction)
    }

    /// Commits the SQLite transaction into the overlay. The result lacks `changes` and `rows`.
    pub fn commit(mut self, session: &mut Session) -> Result<Execution> {
        let settings = session.get_settings();
        self.reload_edited_schema(session)?;
        self.check_orphans(session)?;
        if session.has_temporary_objects()? {
            bail!(
                SqlError,
                "a temporary object lasts for one call only: drop it before the call ends"
            );
        }
        // A virtual table touches pages while it commits, which a prefetch needs too.
        if self.discard_changes && !session.has_virtual_tables {
            session.run_command("ROLLBACK")?;
        } else {
            self.commit_sqlite_transaction(session)?;
        }
        let tracker = session.tracker.take();
        let tracked = tracker.effects.map(EffectTracker::into_effects).unwrap_or_default();
        if let Some((script, recorder)) = self.recorded_script.as_mut().zip(tracker.recorder) {
            script.rowids = tracker.rowids.get_source();
            script.has_native_numbers = tracker.rowids.has_native_numbers;
            script.set_shown_inserts(tracked.shown_inserts);
            script.set_rowid_origins(tracker.rowids.list_origins());
            script.time_zone = session.handle.callbacks.local_time.borrow_mut().complete_zone();
            let has_placeholder = tracker.rowids.has_sequential_rowid();
            *script.write_set =
                recorder.into_write_set(script.list_reserved_keys(), has_placeholder);
        }
        let ranges = &tracker.rowids.sequential_ranges;
        let range_bytes = ranges.iter().map(|range| size_of_val(range) + range.0.len()).sum();
        charge_output_bytes(&mut self.remaining_output_bytes, range_bytes)?;
        Ok(Execution {
            rows: Rows {
                last_insert_rowid: settings.counters.last_insert_rowid,
                sequential_rowids: tracker.rowids.sequential_ranges,
                effects: tracked.effects.filter(|_| self.is_write),
                changed_row_count: self.is_write.then_some(settings.counters.changes as u64),
                ..Rows::default()
            },
            earlier_rows: Vec::new(),
            is_write: self.is_write,
            changes: None,
            script: self.recorded_script,
            read_token: self.read_token.filter(|_| !self.is_write),
            settings,
            keys: tracker.keys.map(KeyRecorder::into_list).unwrap_or_default(),
            shown_rows: tracked.shown_rows,
            unclassified_values: tracked.unclassified_values,
            kept_rowids: tracked.kept_rowids,
        })
    }

    pub fn stop_recording(&mut self, session: &Session) {
        if self.is_local {
            (self.mode, self.recorded_script) = (RunMode::Plain, None);
            session.tracker.borrow_mut().recorder = None;
        }
    }

    /// A deferred foreign key that fails only in the re-execution is a conflict.
    fn commit_sqlite_transaction(&self, session: &mut Session) -> Result<()> {
        // A full-text table's own statements would change the counters.
        let counters = session.handle.get_counters();
        session.run_command("COMMIT").map_err(|failure| -> Error {
            match &self.last_recorded_write {
                Some((index, sql)) if failure.sql_code == Some(SQLITE_CONSTRAINT) => {
                    Location { index: *index, sql }.describe_constraint_change(Some(&failure.error))
                }
                _ => failure.into(),
            }
        })?;
        session.handle.set_counters(counters);
        Ok(())
    }

    /// Commits or rolls back the SQLite transaction, and begins the next one.
    fn restart_sqlite_transaction(&mut self, session: &mut Session, is_commit: bool) -> Result<()> {
        if is_commit {
            self.commit_sqlite_transaction(session)?;
        } else {
            session.run_command("ROLLBACK")?;
            session.handle_rollback();
        }
        self.handle_transaction_end(session, is_commit);
        Ok(session.run_command("BEGIN")?)
    }

    fn handle_transaction_end(&mut self, session: &mut Session, is_commit: bool) {
        session.handle_transaction_end();
        self.has_pending_work = false;
        let tracker = &mut *session.tracker.borrow_mut();
        tracker.rowids.sequential_names = None;
        tracker.keys.iter_mut().for_each(|keys| keys.end_transaction(is_commit));
        tracker.recorder.iter_mut().for_each(|it| it.row_changes.end_transaction(is_commit));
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
        settings: script.settings,
        reuse_check: script.reuse_check,
        derivation: script.derivation.clone(),
        replaced_builtins: script.replaced_builtins.clone(),
        user_version: Some(user_version),
        based_on: script.based_on.clone(),
        basis: script.basis.clone(),
        ..Script::default()
    })
}
