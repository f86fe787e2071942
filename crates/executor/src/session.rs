//! A SQLite connection with its caches of prepared statements and table metadata.
//!
//! Invariant: both caches belong to the current schema and settings. They are cleared when the schema cookie
//! changes between transactions, and whenever a transaction changes the schema or undoes a change.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};
use std::rc::Rc;

use lazypage_core::Result;
use lazypage_core::script::{ColumnTag, Setting, Settings, Value};
use lazypage_patched_sqlite::authorizer::Accesses;
use lazypage_patched_sqlite::time_zone::names_zone_modifier;
use lazypage_patched_sqlite::{CompiledStatement, Failure, Handle};

use crate::schema::{SEQUENTIAL_TABLE, Schema};
use crate::statement::PreparedStatement;
use crate::statement::lexer::{
    Verb, find_conditional_name, find_verb, has_order_by, has_outer_select, is_row_statement,
    may_write,
};
use crate::tracker::ChangeTracker;

const MAX_CACHED_STATEMENT_COUNT: usize = 128;
const MAX_CACHED_STATEMENT_BYTES: usize = 128 << 10;

const VIRTUAL_TABLE_QUERY: &str =
    "SELECT 1 FROM main.sqlite_schema WHERE lower(sql) LIKE '%virtual%using%' LIMIT 1";

/// The table and the SQL of some rows of `sqlite_schema`.
pub type Definitions = Rc<[(String, String)]>;

/// What follows from one schema.
#[derive(Default)]
pub struct SchemaCaches {
    statements: HashMap<String, Rc<PreparedStatement>>,
    schema: Option<Rc<Schema>>,
    /// By the condition of [`Session::list_definitions`].
    definitions: Vec<(&'static str, Definitions)>,
}

impl SchemaCaches {
    pub fn new(schema: Schema) -> Self {
        Self { schema: Some(Rc::new(schema)), ..Self::default() }
    }
}

pub struct Session {
    pub caches: SchemaCaches,
    /// The cookie that the caches belong to. `None` after a schema change in this transaction.
    schema_cookie: Option<u32>,
    /// How many different cookies the connection has had.
    schema_count: u64,
    pub has_virtual_tables: bool,
    /// `PRAGMA cache_size` needs the schema, so it runs in the first transaction.
    pending_cache_bytes: Option<usize>,
    settings: Settings,
    /// False after SQLite has applied only a part of some settings.
    are_settings_applied: bool,
    /// Whether a statement of this transaction has created a temporary object.
    pub may_have_temporary_objects: bool,
    /// Whether cached statements may have been compiled under `PRAGMA defer_foreign_keys`.
    has_deferred_foreign_keys: bool,
    /// The observer of `handle`.
    pub tracker: Rc<RefCell<ChangeTracker>>,
    /// Declared last, so that it is dropped after the statements.
    pub handle: Handle,
}

impl Session {
    pub fn new(
        handle: Handle,
        tracker: Rc<RefCell<ChangeTracker>>,
        page_size: usize,
        cache_bytes: usize,
    ) -> Result<Self> {
        let session = Self {
            caches: SchemaCaches::default(),
            schema_cookie: None,
            schema_count: 0,
            has_virtual_tables: false,
            pending_cache_bytes: Some(cache_bytes),
            settings: Settings::default(),
            are_settings_applied: true,
            may_have_temporary_objects: false,
            has_deferred_foreign_keys: false,
            tracker,
            handle,
        };
        session.handle.apply_settings(Some(session.settings), session.settings)?;
        session.run_unauthorized(|handle| {
            handle.query_rows(&format!("PRAGMA page_size = {page_size}"))
        })?;
        Ok(session)
    }

    /// Calls `operation` with the authorizer suspended.
    pub fn run_unauthorized<T>(&self, operation: impl FnOnce(&Handle) -> T) -> T {
        let authorizer = &self.handle.callbacks.authorizer;
        let was_suspended = std::mem::replace(&mut authorizer.borrow_mut().is_suspended, true);
        let result = operation(&self.handle);
        authorizer.borrow_mut().is_suspended = was_suspended;
        result
    }

    /// Returns whether SQLite's schema and the caches belong to `cookie`.
    pub fn has_schema(&self, cookie: u32) -> bool {
        self.schema_cookie == Some(cookie)
    }

    /// Brings SQLite's schema and the caches to `cookie`, at the start of a transaction.
    pub fn synchronize_schema(&mut self, cookie: u32) -> Result<()> {
        self.invalidate_schema();
        // SQLite notices another schema only when it runs a statement, not when it compiles one.
        self.has_virtual_tables = !self.handle.is_schema_shared()
            && !self.handle.query_rows(VIRTUAL_TABLE_QUERY)?.is_empty();
        self.schema_count += 1;
        if let Some(cache_bytes) = self.pending_cache_bytes {
            let sql = format!("PRAGMA cache_size = -{}", cache_bytes.div_ceil(1024).max(1));
            self.run_unauthorized(|handle| handle.query_rows(&sql))?;
            self.pending_cache_bytes = None;
        }
        self.schema_cookie = Some(cookie);
        Ok(())
    }

    /// Returns whether the caches follow from the pages of the first schema that it loaded,
    /// apart from statistics and virtual tables.
    pub fn has_shareable_schema(&self) -> bool {
        self.schema_cookie.is_some() && self.schema_count == 1
    }

    /// Precedes a reload of the same schema with other statistics, which is no schema change.
    pub fn handle_changed_statistics(&mut self) {
        self.schema_count -= 1;
    }

    pub fn invalidate_schema(&mut self) {
        self.caches = SchemaCaches::default();
        self.schema_cookie = None;
    }

    /// Fails unless the connection has a schema of its own. See [`SchemaSharing::Refused`].
    ///
    /// [`SchemaSharing::Refused`]: lazypage_patched_sqlite::authorizer::SchemaSharing::Refused
    pub fn require_own_schema(&self) -> Result<()> {
        self.handle.callbacks.authorizer.borrow_mut().require_own_schema()
    }

    /// Clears the caches if a rollback may have undone a schema change.
    pub fn handle_rollback(&mut self) {
        if self.schema_cookie.is_none() {
            self.invalidate_schema();
        }
    }

    /// Drops the statements that `PRAGMA defer_foreign_keys`, which has now ended, may have affected.
    /// They would not undo their changes after a violation.
    pub fn handle_transaction_end(&mut self) {
        if std::mem::take(&mut self.has_deferred_foreign_keys) {
            self.caches.statements.clear();
        }
    }

    /// Returns the current settings and counters.
    pub fn get_settings(&self) -> Settings {
        let mut settings = self.settings;
        settings.counters = self.handle.get_counters();
        settings
    }

    /// Applies `settings`, but not their counters.
    pub fn apply_settings(&mut self, settings: Settings) -> Result<()> {
        let current = std::mem::take(&mut self.are_settings_applied).then_some(self.settings);
        let differs =
            |other: Settings| Setting::ALL.iter().any(|&it| settings.get(it) != other.get(it));
        if current.is_none_or(differs) {
            // SQLite would compile the statements of all volumes again.
            self.require_own_schema().inspect_err(|_| self.are_settings_applied = true)?;
            self.caches.statements.clear();
            self.handle.apply_settings(current, settings)?;
        }
        (self.settings, self.are_settings_applied) = (settings, true);
        Ok(())
    }

    pub fn has_temporary_objects(&self) -> Result<bool> {
        Ok(self.may_have_temporary_objects
            && !self.handle.query_rows("SELECT 1 FROM temp.sqlite_schema LIMIT 1")?.is_empty())
    }

    /// Removes what the last transaction has left on the connection. SQLite's transaction has ended.
    pub fn reset_state(&mut self) -> Result<()> {
        self.tracker.take();
        self.handle.reset_vacuum_options();
        self.handle.callbacks.authorizer.borrow_mut().requires_portability = false;
        self.handle_transaction_end();
        if self.settings.get(Setting::WritableSchema) {
            self.apply_settings(self.settings.with(Setting::WritableSchema, false))?;
        }
        if self.may_have_temporary_objects {
            // Changing this pragma closes the temporary database.
            for sql in ["PRAGMA temp_store = FILE", "PRAGMA temp_store = DEFAULT"] {
                self.run_unauthorized(|handle| handle.query_rows(sql))?;
            }
            self.may_have_temporary_objects = false;
            self.invalidate_schema();
        }
        Ok(())
    }

    /// Gives the tracker the names in [`SEQUENTIAL_TABLE`], unless it has them or needs none.
    pub fn load_sequential_names(&mut self) -> Result<()> {
        if self.tracker.borrow().rowids.sequential_names.is_some()
            || self.tracker.borrow().rowids.is_native()
        {
            return Ok(());
        }
        let mut names = HashSet::new();
        let sql = format!("SELECT lower(name) FROM main.{SEQUENTIAL_TABLE} NOT INDEXED");
        self.prepare_statement(&sql)?.compiled.run(&self.handle, &[], |row| {
            if let Value::Text(name) = row[0].to_value() {
                names.insert(name);
            }
            Ok(())
        })?;
        self.tracker.borrow_mut().rowids.sequential_names = Some(names);
        Ok(())
    }

    pub fn load_schema(&mut self) -> Result<Rc<Schema>> {
        if let Some(schema) = &self.caches.schema {
            return Ok(schema.clone());
        }
        let schema = self.run_unauthorized(Schema::load)?;
        Ok(self.caches.schema.insert(Rc::new(schema)).clone())
    }

    pub fn prepare_statement(&mut self, sql: &str) -> Result<Rc<PreparedStatement>> {
        if let Some(statement) = self.caches.statements.get(sql) {
            return Ok(statement.clone());
        }
        // The authorizer decides on these statements. It does not see DDL that finds no object.
        if !is_row_statement(sql) && find_verb(sql) != Verb::Pragma {
            self.require_own_schema()?;
        }
        let authorizer = &self.handle.callbacks.authorizer;
        authorizer.borrow_mut().accesses = Some(Accesses::default());
        let compiled = CompiledStatement::compile(&self.handle, sql);
        let mut accesses = authorizer.borrow_mut().accesses.take().unwrap_or_default();
        if accesses.defers_foreign_keys.is_some() {
            self.has_deferred_foreign_keys = true;
            self.caches.statements.clear();
        }
        let compiled = compiled?;
        if compiled.is_explain {
            // It does none of what it describes, except that a pragma acts when it is compiled.
            let Accesses { setting, defers_foreign_keys, .. } = accesses;
            accesses = Accesses { setting, defers_foreign_keys, ..Accesses::default() };
        }
        let views =
            if compiled.columns.is_empty() { Vec::new() } else { self.read_views(&accesses)? };
        let has_order_by = has_order_by(sql) || views.iter().any(|sql| has_order_by(sql));
        let verb = find_verb(sql);
        // SQLite does not count `PRAGMA journal_mode` as read-only, although it changes no page here.
        let is_write = !compiled.is_read_only
            && !verb.is_transaction_control()
            && (verb != Verb::Pragma || may_write(sql));
        let origins = compiled.list_column_origins();
        let statement = Rc::new(PreparedStatement {
            column_tags: compiled.columns.iter().map(|name| ColumnTag::from_name(name)).collect(),
            origin_tags: origins
                .iter()
                .map(|origin| ColumnTag::from_name(origin.as_ref().map_or("", |it| &it.0)))
                .collect(),
            compiled,
            accesses: Rc::new(accesses),
            verb,
            has_order_by,
            reads_local_time_view: views.iter().any(|sql| names_zone_modifier(sql)),
            is_write,
            inserts_values_clause: verb == Verb::Insert && !has_outer_select(sql),
            conditional_name: find_conditional_name(sql),
        });
        // A pragma can take effect while it is compiled.
        if statement.verb != Verb::Pragma
            && !statement.compiled.is_explain
            && sql.len() + statement.compiled.get_memory_bytes() <= MAX_CACHED_STATEMENT_BYTES
        {
            if self.caches.statements.len() >= MAX_CACHED_STATEMENT_COUNT {
                self.caches.statements.clear();
            }
            self.caches.statements.insert(sql.to_owned(), statement.clone());
        }
        Ok(statement)
    }

    /// Returns the definitions that match the SQL `condition`.
    pub fn list_definitions(&mut self, condition: &'static str) -> Result<Definitions> {
        if let Some(cached) = self.caches.definitions.iter().find(|entry| entry.0 == condition) {
            return Ok(cached.1.clone());
        }
        let query = format!("SELECT tbl_name, sql FROM main.sqlite_schema WHERE {condition}");
        let convert_row = |row: Vec<Value>| match <[Value; 2]>::try_from(row) {
            Ok([Value::Text(table), Value::Text(sql)]) => Some((table, sql)),
            _ => None,
        };
        let rows = self.handle.query_rows(&query)?;
        let definitions = Definitions::from_iter(rows.into_iter().filter_map(convert_row));
        self.caches.definitions.push((condition, definitions.clone()));
        Ok(definitions)
    }

    /// Returns the definitions of the views that a statement reads.
    fn read_views(&mut self, accesses: &Accesses) -> Result<Vec<String>> {
        if accesses.contexts.is_empty() {
            return Ok(Vec::new());
        }
        // A context has the spelling of the statement that names the view.
        let is_read = |name: &str| accesses.contexts.iter().any(|it| it.eq_ignore_ascii_case(name));
        let views = self.list_definitions("type = 'view'")?;
        Ok(views.iter().filter(|(name, _)| is_read(name)).map(|(_, sql)| sql.clone()).collect())
    }

    pub fn read_user_version(&self) -> Result<i32> {
        Ok(self.run_unauthorized(|handle| handle.query_integer("PRAGMA user_version"))? as i32)
    }

    /// Fails if a sandboxed transaction has used up its CPU time.
    pub fn check_cpu_time(&self) -> Result<()> {
        self.handle.callbacks.check_cpu_time()
    }

    /// Runs an internal statement without parameters or rows.
    pub fn run_command(&mut self, sql: &str) -> Result<(), Failure> {
        self.prepare_statement(sql)?.compiled.run(&self.handle, &[], |_| Ok(()))
    }
}
