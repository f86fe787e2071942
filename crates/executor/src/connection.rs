//! The public connection type: transaction boundaries, resource limits and cache control.

use std::borrow::Cow;
use std::cell::RefCell;
use std::ptr::NonNull;
use std::rc::Rc;

use lazypage_core::limits::MAX_SCRIPT_BYTES;
use lazypage_core::script::{Conflict, ConflictKind, Rows, Script, Statement, Value};
use lazypage_core::wire::LARGE_PARAMETER_BYTES;
use lazypage_core::{Error, ErrorKind, PageSet, Result, bail, error};
use lazypage_patched_sqlite::budget::{CpuMeter, PageReadTimer};
use lazypage_patched_sqlite::{
    Handle, SQLITE_CONSTRAINT, SQLITE_ERROR, SQLITE_MISMATCH, ValueRef, allocator, stack,
};
use lazypage_vfs::{
    ContentVersion, Database, DirtyPages, Environment, PageSource, with_environment,
};

use self::overlay::LayeredSource;
pub(crate) use self::schema_loading::SharedFormat;
use self::schema_loading::SharedSchema;
use crate::catalogs::Statistics;
use crate::record::shown_inserts::KeptRowids;
use crate::session::Session;
use crate::tracker::ChangeTracker;
use crate::transaction::{RowUse, Transaction};
use crate::{ConnectionOptions, Execution, RunMode, RunOptions, Sandbox, StatementOutput};

mod device;
mod overlay;
mod schema_loading;
mod speculation;

pub use device::may_change_schema;
pub use speculation::MAX_SPECULATIVE_MISS_COUNT;

/// For [`RunOptions::is_bounded`]. Unlike CPU time, it is the same on a slow device.
const MAX_BOUNDED_INSTRUCTION_COUNT: u64 = 400_000_000;

/// An error message is truncated to this length.
const MAX_MESSAGE_BYTES: usize = 8 << 10;

/// Owns the database that SQLite's open file also points to.
struct SharedDatabase<S: PageSource>(NonNull<Database<LayeredSource<S>>>);

impl<S: PageSource> Drop for SharedDatabase<S> {
    fn drop(&mut self) {
        // SAFETY: the pointer came from a box, and SQLite has closed the file.
        drop(unsafe { Box::from_raw(self.0.as_ptr()) });
    }
}

/// A SQLite connection on a page source. It is `Send`, and never writes to the source.
///
/// Each transaction calls `begin_read` and `end_read` once. An error of the source, such as a page
/// miss, rolls the transaction back and is returned unchanged; the connection stays usable.
pub struct Connection<S: PageSource + 'static> {
    transaction: Option<Transaction>,
    /// The named parameters of the script that `transaction` began with.
    parameters: Vec<(String, Value)>,
    /// Set if the connection serves many volumes.
    shared_schema: Option<Box<SharedSchema>>,
    /// Those that a sandboxed connection has loaded with its own schema.
    statistics: Option<Statistics>,
    /// Declared before `database`, so that it is dropped first.
    pub(crate) session: Session,
    database: SharedDatabase<S>,
    sandbox: Option<Sandbox>,
    cache_bytes: usize,
    /// Installed in the calling thread for the duration of each call.
    environment: Environment,
    memory_allowance: i64,
    /// The overlay's version after the last transaction, if that changed pages.
    unconfirmed_version: Option<ContentVersion>,
    /// The version on which the last transaction began, unless that changed pages.
    previous_version: Option<ContentVersion>,
    /// Whether SQLite has ever reported an error other than a violated constraint.
    has_failed: bool,
}

// SAFETY: the connection owns every pointer and `Rc` in it, none escapes, and SQLite's multi-thread
// mode allows a connection to move between threads.
unsafe impl<S: PageSource> Send for Connection<S> {}

impl<S: PageSource + 'static> Connection<S> {
    /// Opens a connection. Reads no page.
    pub fn open(source: S, options: &ConnectionOptions) -> Result<Self> {
        // Another user of the VFS on this thread, such as the extension, may have left an error.
        with_environment(|environment| environment.error = None);
        let page_size = source.get_page_size().as_usize();
        let database = Database::new(LayeredSource::new(source)).without_page_size_announcement();
        let database = SharedDatabase(NonNull::from(Box::leak(Box::new(database))));
        let tracker = Rc::new(RefCell::new(ChangeTracker::default()));
        // SAFETY: the session is dropped first, and references to the database borrow the whole
        // connection, so none exists while SQLite runs.
        let handle =
            unsafe { Handle::open(database.0, options.sandbox.is_some(), tracker.clone()) }?;
        Ok(Self {
            transaction: None,
            parameters: Vec::new(),
            shared_schema: None,
            statistics: None,
            session: Session::new(handle, tracker, page_size, options.cache_bytes)?,
            database,
            sandbox: options.sandbox,
            cache_bytes: options.cache_bytes,
            environment: Environment {
                temporary_directory: options.temporary_directory.as_deref().map(Into::into),
                spill_threshold_bytes: options.spill_threshold_bytes,
                ..Environment::default()
            },
            memory_allowance: allocator::UNLIMITED_BYTES,
            unconfirmed_version: None,
            previous_version: None,
            has_failed: false,
        })
    }

    /// Returns the source.
    pub fn get_source(&self) -> &S {
        // SAFETY: see `open`.
        unsafe { &self.database.0.as_ref().source.source }
    }

    /// Returns the source. Do not change its snapshot during a transaction.
    pub fn get_source_mut(&mut self) -> &mut S {
        &mut self.get_overlay().source
    }

    /// Runs `script` as one transaction. After a conflict it runs again, to collect the differing rows.
    /// It also does if a row has received a rowid that the device has shown for another.
    pub fn run_script(&mut self, script: &Script, options: &RunOptions) -> Result<Execution> {
        use ConflictKind::{ReadTokenChanged, ResultChanged, RowsChanged};
        self.check_no_transaction()?;
        if options.is_speculative {
            return Err(self.run_speculatively(script, options));
        }
        let lacks_rows =
            |it: &Conflict| matches!(it.kind, ResultChanged | RowsChanged | ReadTokenChanged);
        let mut kept_rowids = KeptRowids::new();
        loop {
            let execution = match self.run_script_once(script, options, false, &kept_rowids) {
                Err(error) if error.conflict.as_deref().is_some_and(lacks_rows) => {
                    self.run_script_once(script, options, true, &kept_rowids)
                }
                result => result,
            }?;
            if execution.kept_rowids.len() == kept_rowids.len() {
                return Ok(execution);
            }
            // A substitute changes the rows that copy it. The third run avoids every rowid that
            // could move in turn, so it is the last.
            let is_second_run = !kept_rowids.is_empty();
            kept_rowids = execution.kept_rowids;
            for shown in script.get_shown_inserts().iter().filter(|_| is_second_run) {
                kept_rowids.entry(shown.location).or_default();
            }
        }
    }

    fn run_script_once(
        &mut self,
        script: &Script,
        options: &RunOptions,
        explains_conflicts: bool,
        kept_rowids: &KeptRowids,
    ) -> Result<Execution> {
        let run_statements = |connection: &mut Self| {
            let mut transaction =
                connection.start_transaction(script, options, explains_conflicts)?;
            if let Some(effects) = &mut connection.session.tracker.borrow_mut().effects {
                effects.shown_inserts.kept_rowids.clone_from(kept_rowids);
            }
            let mut results = Vec::new();
            for (index, statement) in script.statements.iter().enumerate() {
                let is_last = index + 1 == script.statements.len();
                let is_returned = !options.discard_rows && (is_last || options.keep_earlier_rows);
                let row_use = if is_returned { RowUse::Return } else { RowUse::Discard };
                let output = transaction.execute_statement(
                    &mut connection.session,
                    statement,
                    &script.parameters,
                    row_use,
                );
                let output = output.map_err(|error| name_statement(error, index, script))?;
                results.extend(is_returned.then_some(output.rows));
            }
            let mut execution = connection.finish_transaction(transaction)?;
            let Rows { columns, rows, declared_types, .. } = results.pop().unwrap_or_default();
            execution.rows = Rows { columns, rows, declared_types, ..execution.rows };
            Ok(Execution { earlier_rows: results, ..execution })
        };
        self.run_in_environment(|connection| {
            run_statements(connection).map_err(|mut error: Error| {
                if let Some(conflict) = &mut error.conflict
                    && options.mode == RunMode::Verify
                {
                    conflict.stable_schema_cookie = connection.find_stable_schema_cookie();
                }
                error
            })
        })
    }

    /// Returns the value for [`Conflict::stable_schema_cookie`], in the transaction that has failed.
    fn find_stable_schema_cookie(&mut self) -> Option<u32> {
        let tracker = self.session.tracker.take();
        let is_stable = tracker.identities.are_all_kept()
            || tracker.identities.keeps_hidden_rowids(&*self.session.load_schema().ok()?);
        self.get_database().get_stored_schema_cookie().filter(|_| is_stable)
    }

    /// Begins an interactive transaction with the settings of `script`, and runs its statements.
    pub fn begin_transaction(&mut self, script: &Script, options: &RunOptions) -> Result<()> {
        self.check_no_transaction()?;
        self.run_in_environment(|connection| {
            let mut transaction = connection.start_transaction(script, options, true)?;
            transaction.is_interactive = true;
            for statement in &script.statements {
                transaction.execute_statement(
                    &mut connection.session,
                    statement,
                    &script.parameters,
                    RowUse::Discard,
                )?;
            }
            connection.transaction = Some(transaction);
            connection.parameters.clone_from(&script.parameters);
            Ok(())
        })
    }

    /// Runs one statement of the interactive transaction. `parameters` are named, and apply to
    /// this statement only. After an error, `is_in_transaction` tells whether it is still open.
    pub fn execute_statement(
        &mut self,
        statement: &Statement,
        parameters: &[(String, Value)],
    ) -> Result<StatementOutput> {
        let mut transaction = self.take_transaction()?;
        let mut statement = Cow::Borrowed(statement);
        if !parameters.is_empty() {
            statement.to_mut().named_parameters.extend_from_slice(parameters);
        }
        self.run_in_environment(|connection| {
            let result = transaction.execute_statement(
                &mut connection.session,
                &statement,
                &connection.parameters,
                RowUse::Return,
            );
            let is_recoverable = |error: &Error| {
                matches!(error.kind, ErrorKind::SqlError | ErrorKind::PermissionDenied)
            };
            if result.as_ref().err().is_none_or(is_recoverable)
                && connection.session.handle.is_in_transaction()
            {
                connection.transaction = Some(transaction);
            }
            result
        })
    }

    /// Continues the open transaction in `Plain` mode, and drops its recording. Does nothing unless it
    /// is a `strict` write, since another mode's rowids come from the recording.
    pub fn stop_recording(&mut self) {
        self.transaction
            .iter_mut()
            .for_each(|transaction| transaction.stop_recording(&self.session));
    }

    /// Ends the interactive transaction, and returns its changes. `rows` has no row.
    pub fn commit_transaction(&mut self) -> Result<Execution> {
        let transaction = self.take_transaction()?;
        self.run_in_environment(|connection| connection.finish_transaction(transaction))
    }

    /// Discards the interactive transaction, if one is open.
    pub fn rollback_transaction(&mut self) {
        if self.transaction.take().is_some() {
            _ = self.run_in_environment(|_| Ok(()));
        }
    }

    /// Returns whether an interactive transaction is open.
    pub fn is_in_transaction(&self) -> bool {
        self.transaction.is_some()
    }

    /// Declares that the source at `version` is the result of the last transaction, which keeps
    /// SQLite's page cache. Without this call the cache is dropped, which is always safe.
    pub fn confirm_changes(&mut self, version: ContentVersion) {
        if let Some(unconfirmed_version) = self.unconfirmed_version.take() {
            self.get_database().rename_version(unconfirmed_version, version);
        }
    }

    /// Makes `changes` of the last transaction visible to later ones, on this connection only,
    /// until `discard_kept_changes` or until the source's version changes.
    pub fn keep_changes(&mut self, changes: DirtyPages) -> Result<()> {
        self.check_no_transaction()?;
        let version =
            self.run_in_environment(|connection| connection.get_overlay().keep_changes(changes))?;
        self.confirm_changes(version);
        Ok(())
    }

    /// Drops everything passed to `keep_changes`, and any interactive transaction.
    pub fn discard_kept_changes(&mut self) {
        self.rollback_transaction();
        self.get_overlay().discard_kept_changes();
    }

    /// Returns the database's `user_version`.
    pub fn read_user_version(&mut self) -> Result<i32> {
        self.run_in_environment(|connection| {
            if !connection.is_in_transaction() {
                connection.get_overlay().hold_snapshot()?;
            }
            connection.session.read_user_version()
        })
    }

    /// Drops SQLite's page and schema caches and starts an empty trace, so that the trace has every
    /// page that a new connection would read for the following transactions.
    pub fn start_page_trace(&mut self) {
        self.invalidate_caches();
        self.get_overlay().trace = Some(PageSet::default());
    }

    /// Returns the pages requested from the source since `start_page_trace`, failed ones included,
    /// and ends the trace.
    pub fn take_page_trace(&mut self) -> PageSet {
        self.get_overlay().trace.take().unwrap_or_default()
    }

    /// Switches to another source with the same page size. Only the schema caches are kept.
    pub(crate) fn replace_source(&mut self, source: S) {
        self.discard_kept_changes();
        (self.unconfirmed_version, self.previous_version) = (None, None);
        self.get_database().invalidate_page_cache();
        let overlay = self.get_overlay();
        (overlay.source, overlay.trace) = (source, None);
    }

    /// Returns whether the connection is as good as new for any snapshot with the same schema pages.
    pub(crate) fn is_reusable(&self) -> bool {
        !self.has_failed && self.session.has_shareable_schema()
    }

    fn get_database(&mut self) -> &mut Database<LayeredSource<S>> {
        // SAFETY: see `open`.
        unsafe { self.database.0.as_mut() }
    }

    pub(crate) fn get_overlay(&mut self) -> &mut LayeredSource<S> {
        &mut self.get_database().source
    }

    fn invalidate_caches(&mut self) {
        self.get_database().invalidate_caches();
        self.session.invalidate_schema();
    }

    fn check_no_transaction(&self) -> Result<()> {
        if self.is_in_transaction() {
            bail!(InvalidArgument, "an interactive transaction is open on this connection");
        }
        Ok(())
    }

    fn take_transaction(&mut self) -> Result<Transaction> {
        self.transaction
            .take()
            .ok_or_else(|| error!(InvalidArgument, "no transaction is open on this connection"))
    }

    /// Calls `operation` with the connection's environment and limits installed in this thread.
    /// Afterwards, rolls back unless an interactive transaction is open.
    pub(crate) fn run_in_environment<T>(
        &mut self,
        operation: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        with_environment(|environment| std::mem::swap(environment, &mut self.environment));
        let outer_allowance = allocator::replace_allowance(self.memory_allowance);
        let result = stack::limit_stack(self.sandbox.is_some(), || operation(self));
        let result = result.map_err(|error| self.handle_error(error));
        if !self.is_in_transaction() {
            self.end_transaction();
        }
        self.memory_allowance = allocator::replace_allowance(outer_allowance);
        with_environment(|environment| std::mem::swap(environment, &mut self.environment));
        result
    }

    /// Notes a failure that may have left state in SQLite, and truncates the message of `error`,
    /// which can quote any value or name.
    fn handle_error(&mut self, mut error: Error) -> Error {
        self.has_failed |= error.sqlite_code.is_some_and(|code| match code & 0xFF {
            SQLITE_CONSTRAINT => false,
            // On a shared schema, these come from a name or a value of a statement on rows.
            SQLITE_ERROR | SQLITE_MISMATCH => self.shared_schema.is_none(),
            _ => true,
        });
        if error.message.len() > MAX_MESSAGE_BYTES {
            let end = error.message.floor_char_boundary(MAX_MESSAGE_BYTES);
            error.message = format!("{}...", &error.message[..end]);
        }
        error
    }

    fn limit_files(&self, sandbox: Option<Sandbox>) {
        let page_size = self.get_source().get_page_size().as_usize() as u64;
        with_environment(|environment| {
            environment.remaining_temporary_bytes =
                sandbox.map_or(u64::MAX, |s| s.max_temporary_bytes);
            environment.max_dirty_page_count =
                sandbox.map_or(u64::MAX, |s| s.max_dirty_bytes / page_size);
        });
    }

    fn set_read_timer(&mut self, timer: Option<PageReadTimer>) {
        self.get_overlay().read_timer.clone_from(&timer);
        self.session.handle.callbacks.read_timer.replace(timer);
    }

    fn apply_limits(&mut self, sandbox: Option<Sandbox>) {
        self.set_read_timer(None);
        self.limit_files(sandbox);
        self.session.handle.callbacks.remaining_instruction_count.set(None);
        let memory_bytes =
            sandbox.and_then(|s| s.max_memory_bytes.checked_add(self.cache_bytes)?.try_into().ok());
        allocator::replace_allowance(
            memory_bytes.unwrap_or(i64::MAX).min(allocator::UNLIMITED_BYTES),
        );
        self.session
            .handle
            .callbacks
            .cpu_meter
            .replace(sandbox.map(|s| CpuMeter::start(s.max_cpu_time)));
    }

    fn start_transaction(
        &mut self,
        script: &Script,
        options: &RunOptions,
        explains_conflicts: bool,
    ) -> Result<Transaction> {
        let count_parameter_bytes = || {
            let values =
                script.iterate_parameters().map(|value| ValueRef::from(value).get_byte_count());
            values.filter(|count| *count >= LARGE_PARAMETER_BYTES).sum::<usize>()
        };
        let sandbox = self.sandbox.map(|default| {
            let parameter_bytes = count_parameter_bytes();
            self.session.handle.limit_value_length(MAX_SCRIPT_BYTES + parameter_bytes);
            options.sandbox.unwrap_or(default).extend_for_parameters(parameter_bytes)
        });
        self.unconfirmed_version = None;
        let has_unknown_pages = self.get_partial_state().has_unknown_pages;
        self.session.handle.set_unknown_pages(has_unknown_pages);
        let discards_results = options.discard_rows && options.discard_changes;
        self.session.handle.allow_stubs(options.allows_stubs && discards_results);
        self.apply_limits(sandbox);
        self.session
            .handle
            .callbacks
            .remaining_instruction_count
            .set(options.max_instruction_count);
        if let Some(byte_count) = options.max_memory_bytes.filter(|_| sandbox.is_none()) {
            allocator::replace_allowance(byte_count.into());
        }
        if options.is_bounded && sandbox.is_none() {
            let mut limits = Sandbox::default().extend_for_parameters(count_parameter_bytes());
            limits.max_dirty_bytes *= 4;
            limits.max_temporary_bytes *= 4;
            self.limit_files(Some(limits));
            // An instruction on a large value is slow.
            let meter = CpuMeter::start(5 * limits.max_cpu_time);
            self.session.handle.callbacks.cpu_meter.replace(Some(meter));
            self.set_read_timer(Some(PageReadTimer::default()));
            self.session
                .handle
                .callbacks
                .remaining_instruction_count
                .set(Some(MAX_BOUNDED_INSTRUCTION_COUNT));
        }
        let snapshot = self.get_overlay().hold_snapshot()?;
        let stored_cookie = self.load_schema(snapshot)?;
        let transaction =
            Transaction::begin(&mut self.session, script, options, sandbox, explains_conflicts)?;
        if let Some(recorder) = &mut self.session.tracker.borrow_mut().recorder {
            recorder.row_changes.schema_cookie = stored_cookie;
        }
        Ok(transaction)
    }

    fn finish_transaction(&mut self, transaction: Transaction) -> Result<Execution> {
        let execution = transaction.commit(&mut self.session)?;
        // Only a commit has a key list, and equal rows may have replaced the deleted ones.
        let deletes_rows = execution.keys.tables.iter().any(|it| !it.deleted.rowids.is_empty());
        let first_page = match deletes_rows {
            true => self.get_overlay().copy_first_page_if_unchanged()?,
            false => None,
        };
        let (changes, version) = self.get_overlay().release_snapshot().unzip();
        let changes = changes.or(first_page);
        self.unconfirmed_version = version;
        self.previous_version = self.previous_version.filter(|_| version.is_none());
        Ok(Execution { changes, ..execution })
    }

    /// Rolls back whatever is open, without limits, and releases the snapshot.
    fn end_transaction(&mut self) {
        self.apply_limits(None);
        // A rollback can fail on a full disk. SQLite then still ends the transaction.
        if self.session.handle.is_in_transaction() && self.session.run_command("ROLLBACK").is_err()
        {
            self.invalidate_caches();
        }
        self.session.handle_rollback();
        // After a failure, the next transaction's end tries again, and its commit is refused.
        _ = self.session.reset_state();
        self.parameters = Vec::new();
        if self.get_overlay().release_snapshot().is_some() {
            self.previous_version = None;
        }
        with_environment(|environment| environment.error = None);
    }
}

impl<S: PageSource + 'static> Drop for Connection<S> {
    fn drop(&mut self) {
        self.rollback_transaction();
    }
}

/// Adds the statement's index to an SQL error of a script that has several.
fn name_statement(mut error: Error, index: usize, script: &Script) -> Error {
    if error.kind == ErrorKind::SqlError && script.statements.len() > 1 {
        error.message = format!("{} (in statement {index})", error.message);
    }
    error
}
