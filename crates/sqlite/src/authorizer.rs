//! Decides what SQL may do, and records what a statement accesses while SQLite compiles it.
//!
//! Invariant: no statement leaves state on the connection that changes a later transaction's result.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::c_int;

use lazypage_core::script::{Setting, is_tuning_pragma, parse_pragma_boolean};
use lazypage_core::{Result, TableAction, TablePermissions, bail};
use libsqlite3_sys::*;

/// Pragmas that only read, whatever their argument, or that last for one transaction.
const INSPECTION_PRAGMAS: &[&str] = &[
    "defer_foreign_keys",
    "foreign_key_check",
    "foreign_key_list",
    "index_info",
    "index_list",
    "index_xinfo",
    "integrity_check",
    "quick_check",
    "table_info",
    "table_list",
    "table_xinfo",
];
/// Those of them that, with an argument, describe only that table or index.
const SINGLE_TABLE_PRAGMAS: &[&str] = &[
    "foreign_key_check",
    "foreign_key_list",
    "index_info",
    "index_list",
    "index_xinfo",
    "table_info",
    "table_xinfo",
];
/// Pragmas that the sandbox allows without an argument. FTS and R*Tree use the first two.
const READABLE_PRAGMAS: &[&str] = &[
    "data_version",
    "page_size",
    "auto_vacuum",
    "encoding",
    "freelist_count",
    "journal_mode",
    "page_count",
    "schema_version",
];
/// Pragmas that write the database header. Setting one counts as a schema change.
const HEADER_PRAGMAS: &[&str] = &["application_id", "user_version"];
/// Pragmas about the database file, which take an argument in reads and `strict` writes only.
const FILE_PRAGMAS: &[&str] = &[
    "auto_vacuum",
    "encoding",
    "incremental_vacuum",
    "journal_mode",
    "locking_mode",
    "optimize",
    "page_size",
    "wal_checkpoint",
];
/// Pragmas that SQLite ignores or refuses to set inside a transaction.
const AUTOCOMMIT_PRAGMAS: &[&str] = &["auto_vacuum", "journal_mode"];

/// Pragmas that examine the pages themselves, which differ after a partial write.
const PAGE_PRAGMAS: &[&str] = &["auto_vacuum", "integrity_check", "quick_check"];
/// The action that `partial.patch` reports for each scan of a `dbstat` table.
const SCAN_PAGES_ACTION: c_int = 0x4C5A;

/// The arguments of SQLite's authorizer callback.
pub struct Action<'a> {
    pub code: c_int,
    pub first: &'a str,
    pub second: Option<&'a str>,
    /// For ALTER TABLE, the column that is dropped or loses a constraint.
    pub database: &'a str,
    /// The innermost trigger or view that is responsible for the action.
    pub context: Option<&'a str>,
    /// Whether it belongs to a statement that a virtual table compiles for itself.
    pub is_nested: bool,
}

/// What a statement accesses, including through its triggers, views and foreign keys.
#[derive(Debug, Default)]
pub struct Accesses {
    pub read_tables: BTreeSet<String>,
    /// Each with its table. The name is empty if only the table's rows are counted.
    pub read_columns: BTreeSet<(String, String)>,
    pub written_tables: BTreeSet<String>,
    /// The tables that it inserts into or deletes from.
    pub resized_tables: BTreeSet<String>,
    /// The table or view that an INSERT, UPDATE or DELETE names.
    pub target: Option<(TableAction, String)>,
    /// By table.
    pub assigned_columns: BTreeMap<String, BTreeSet<String>>,
    /// The names of the triggers, views and common table expressions that it runs.
    pub contexts: BTreeSet<String>,
    /// In lowercase.
    pub called_functions: BTreeSet<String>,
    /// Tables that it drops, or drops a column of.
    pub discarded_tables: BTreeSet<String>,
    /// The target of ALTER TABLE.
    pub altered_table: Option<String>,
    pub created_tables: BTreeSet<String>,
    /// The operation and the name, for SAVEPOINT, RELEASE and ROLLBACK TO.
    pub savepoint: Option<(String, String)>,
    /// What a pragma assigns. SQLite ignores that pragma, and the runner applies it.
    pub setting: Option<(Setting, bool)>,
    pub has_select: bool,
    pub has_insert: bool,
    /// Whether it creates an ordinary or a virtual table.
    pub creates_table: bool,
    pub drops_table: bool,
    pub changes_schema: bool,
    pub creates_temporary_object: bool,
    /// What `PRAGMA defer_foreign_keys` assigns.
    pub defers_foreign_keys: Option<bool>,
    pub requires_autocommit: bool,
    /// Whether it is a pragma that the sandbox refuses.
    pub is_local_pragma: bool,
}

/// Whether a connection takes its schema from catalogs, and so serves many volumes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SchemaSharing {
    #[default]
    Disabled,
    Enabled,
    /// As `Enabled`, and the current script needs a connection of its own. Its result is void.
    Refused,
}

#[derive(Default)]
pub struct Authorizer {
    pub sharing: SchemaSharing,
    pub is_sandboxed: bool,
    /// Whether a server must be able to run the current transaction.
    pub requires_portability: bool,
    /// Whether the current transaction reads the result of a partial write.
    pub has_unknown_pages: bool,
    /// Set while the runner's own statements, or those inside VACUUM, are compiled.
    pub is_suspended: bool,
    /// Set while a caller's statement is compiled.
    pub accesses: Option<Accesses>,
}

impl Authorizer {
    /// Fails on a connection that shares its schema, and marks its script as [`SchemaSharing::Refused`].
    pub fn require_own_schema(&mut self) -> Result<()> {
        if self.sharing != SchemaSharing::Disabled {
            self.sharing = SchemaSharing::Refused;
            bail!(Internal, "the script cannot run on a shared schema");
        }
        Ok(())
    }

    /// Returns `SQLITE_OK`, or `SQLITE_IGNORE` for a pragma that SQLite must not apply.
    pub fn authorize_action(&mut self, action: &Action<'_>) -> Result<c_int> {
        if self.is_suspended {
            return Ok(SQLITE_OK);
        }
        if !accesses_only_rows(action) {
            self.require_own_schema()?;
        }
        if matches!(action.code, SQLITE_ATTACH | SQLITE_DETACH) {
            bail!(SqlError, "ATTACH and DETACH are not allowed: a transaction covers one volume");
        }
        if self.is_sandboxed || self.requires_portability {
            // SQLite promises no effect of it, and applications run it whenever they close.
            if action.code == SQLITE_PRAGMA && is_listed(action.first, &["optimize"]) {
                return Ok(SQLITE_IGNORE);
            }
            check_sandbox_policy(action)?;
        }
        // No pragma is cached, so each run is reported, also that of a table-valued function.
        if self.has_unknown_pages
            && (action.code == SCAN_PAGES_ACTION
                || (action.code == SQLITE_PRAGMA && is_listed(action.first, PAGE_PRAGMAS)))
        {
            bail!(NotResident, "the statement examines pages, and queued writes lack some");
        }
        if let Some(accesses) = self.accesses.as_mut().filter(|_| !action.is_nested) {
            accesses.record_action(action);
        }
        let name = action.first;
        match action.code {
            SQLITE_PRAGMA if action.second.is_none() => Ok(SQLITE_OK),
            SQLITE_PRAGMA if Setting::from_pragma(name).is_some() || is_tuning_pragma(name) => {
                Ok(SQLITE_IGNORE)
            }
            SQLITE_PRAGMA if !is_portable_pragma(name, true) && !is_listed(name, FILE_PRAGMAS) => {
                bail!(SqlError, "PRAGMA {name} cannot be set on a volume")
            }
            _ => Ok(SQLITE_OK),
        }
    }
}

/// Refuses `action` on `table` unless there are no `permissions`, or they list it.
pub fn check_table_permission(
    permissions: Option<&TablePermissions>,
    action: TableAction,
    table: &str,
) -> Result<()> {
    if permissions.is_some_and(|permissions| !permissions.permits(action, table)) {
        let verb = match action {
            TableAction::Insert => "insert into",
            TableAction::Update => "update",
            TableAction::Delete => "delete from",
        };
        bail!(PermissionDenied, "the token does not permit to {verb} the table {table}");
    }
    Ok(())
}

/// Returns whether `action` leaves the schema, the statistics and the connection as they are.
fn accesses_only_rows(&Action { code, first: name, second, database, .. }: &Action<'_>) -> bool {
    match code {
        SQLITE_PRAGMA if database == "temp" => false,
        SQLITE_PRAGMA if second.is_some() => is_listed(name, SINGLE_TABLE_PRAGMAS),
        SQLITE_PRAGMA => is_listed(name, HEADER_PRAGMAS),
        SQLITE_SELECT | SQLITE_FUNCTION | SQLITE_RECURSIVE => true,
        SQLITE_TRANSACTION | SQLITE_SAVEPOINT => true,
        SQLITE_READ => database != "temp",
        SQLITE_INSERT | SQLITE_UPDATE | SQLITE_DELETE => {
            database == "main"
                && name.get(..7).is_none_or(|prefix| !prefix.eq_ignore_ascii_case("sqlite_"))
        }
        _ => false,
    }
}

fn is_listed(name: &str, list: &[&str]) -> bool {
    list.iter().any(|listed| listed.eq_ignore_ascii_case(name))
}

/// Returns whether the pragma does the same on a device and in the sandbox.
fn is_portable_pragma(name: &str, has_argument: bool) -> bool {
    is_listed(name, INSPECTION_PRAGMAS)
        || is_listed(name, HEADER_PRAGMAS)
        || Setting::from_pragma(name).is_some()
        || if has_argument { is_tuning_pragma(name) } else { is_listed(name, READABLE_PRAGMAS) }
}

/// Returns whether the pragma can change the database.
pub fn is_writing_pragma(name: &str, has_argument: bool) -> bool {
    is_listed(name, &["incremental_vacuum", "optimize"])
        || (has_argument && (is_listed(name, HEADER_PRAGMAS) || is_listed(name, &["auto_vacuum"])))
}

fn is_creation(code: c_int) -> bool {
    (SQLITE_CREATE_INDEX..=SQLITE_CREATE_VIEW).contains(&code) || code == SQLITE_CREATE_VTABLE
}

fn creates_temporary_object(&Action { code, database, .. }: &Action<'_>) -> bool {
    // `CREATE TRIGGER temp.name` shows only as an insert into the temporary schema.
    (SQLITE_CREATE_TEMP_INDEX..=SQLITE_CREATE_TEMP_VIEW).contains(&code)
        || (database == "temp" && (is_creation(code) || code == SQLITE_INSERT))
}

fn check_sandbox_policy(action: &Action<'_>) -> Result<()> {
    let Action { code, first: name, second, .. } = *action;
    if creates_temporary_object(action) {
        bail!(SqlError, "a temporary object is allowed only in strict mode");
    }
    if code == SQLITE_PRAGMA && !is_portable_pragma(name, second.is_some()) {
        bail!(SqlError, "PRAGMA {name} is allowed only in reads and in strict mode");
    }
    if code == SQLITE_FUNCTION && second == Some("fts3_tokenizer") {
        bail!(SqlError, "fts3_tokenizer() is allowed only in reads and in strict mode");
    }
    Ok(())
}

fn add_name(names: &mut BTreeSet<String>, name: &str) {
    if !names.contains(name) {
        names.insert(name.to_owned());
    }
}

impl Accesses {
    /// Returns whether the statement calls a function that returns one of the [`Counters`].
    ///
    /// [`Counters`]: lazypage_core::script::Counters
    pub fn reads_counters(&self) -> bool {
        let names = ["last_insert_rowid", "changes", "total_changes"];
        names.iter().any(|name| self.called_functions.contains(*name))
    }

    /// Returns whether the statement can update one row several times.
    pub fn may_revisit_rows(&self) -> bool {
        !self.contexts.is_empty() || (self.has_insert && !self.assigned_columns.is_empty())
    }

    fn record_action(&mut self, action: &Action<'_>) {
        let Action { code, first, second, database, context, .. } = *action;
        context.inspect(|context| add_name(&mut self.contexts, context));
        self.creates_table |= matches!(code, SQLITE_CREATE_TABLE | SQLITE_CREATE_VTABLE);
        self.creates_temporary_object |= creates_temporary_object(action);
        match code {
            SQLITE_DROP_TABLE | SQLITE_DROP_VTABLE => {
                self.drops_table = true;
                add_name(&mut self.discarded_tables, first);
            }
            SQLITE_ALTER_TABLE => {
                self.altered_table = second.map(String::from);
                if !database.is_empty() {
                    self.discarded_tables.extend(second.map(String::from))
                }
            }
            SQLITE_CREATE_TABLE => add_name(&mut self.created_tables, first),
            _ => {}
        }
        match code {
            SQLITE_SELECT => self.has_select = true,
            SQLITE_READ => {
                add_name(&mut self.read_tables, first);
                self.read_columns.insert((first.into(), second.unwrap_or_default().into()));
            }
            SQLITE_INSERT => self.record_write(TableAction::Insert, first),
            SQLITE_DELETE => self.record_write(TableAction::Delete, first),
            SQLITE_UPDATE => {
                self.record_write(TableAction::Update, first);
                let columns = self.assigned_columns.entry(first.to_owned()).or_default();
                add_name(columns, second.unwrap_or_default());
            }
            SQLITE_FUNCTION => self.called_functions.extend(second.map(str::to_ascii_lowercase)),
            SQLITE_SAVEPOINT => {
                self.savepoint = second.map(|name| (first.to_owned(), name.to_owned()))
            }
            SQLITE_PRAGMA => self.record_pragma(first, second),
            SQLITE_DROP_INDEX..=SQLITE_DROP_VIEW
            | SQLITE_DROP_VTABLE
            | SQLITE_ALTER_TABLE
            | SQLITE_REINDEX
            | SQLITE_ANALYZE => self.changes_schema = true,
            _ => self.changes_schema |= is_creation(code),
        }
    }

    fn record_write(&mut self, action: TableAction, table: &str) {
        self.has_insert |= action == TableAction::Insert;
        add_name(&mut self.written_tables, table);
        if action != TableAction::Update {
            add_name(&mut self.resized_tables, table);
        }
        // SQLite reports a statement's own table before those of its triggers and cascades.
        self.target.get_or_insert_with(|| (action, table.to_owned()));
    }

    fn record_pragma(&mut self, name: &str, argument: Option<&str>) {
        self.is_local_pragma |= !is_portable_pragma(name, argument.is_some());
        let Some(argument) = argument else { return };
        self.setting = Setting::from_pragma(name).map(|it| (it, parse_pragma_boolean(argument)));
        self.changes_schema |= is_listed(name, HEADER_PRAGMAS);
        self.requires_autocommit |= is_listed(name, AUTOCOMMIT_PRAGMAS);
        self.defers_foreign_keys =
            is_listed(name, &["defer_foreign_keys"]).then(|| parse_pragma_boolean(argument));
    }
}
