//! The settings of the application's connection, for the functions that run SQL apart from it.

use std::collections::BTreeSet;
use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering};
use std::time::Duration;

use lazypage_client::{ConnectionSettings, Script, UnknownCounters};
use lazypage_core::script::{Counters, Setting, parse_pragma_boolean};
use lazypage_core::{Result, bail, error, locks::Mutex};

use crate::HOST;
use crate::host_connection::{HostConnection, RunningStatement};
use crate::row_log::RowLog;
use crate::words::{has_keyword, split_before, split_words, strip_keyword};

const SQLITE_DBCONFIG_ENABLE_FKEY: c_int = 1002;
/// The options of `sqlite3_db_config` that a script always runs with.
const REQUIRED_OPTIONS: [(c_int, &str); 2] =
    [(1003, "SQLITE_DBCONFIG_ENABLE_TRIGGER"), (1015, "SQLITE_DBCONFIG_ENABLE_VIEW")];
/// The default before SQLite 3.45, which is the lower one.
const DEFAULT_MAX_PAGE_COUNT: i64 = 1_073_741_823;

/// The keywords that can follow the name in CREATE VIEW or CREATE TRIGGER.
const NAME_TERMINATORS: [&str; 8] =
    ["as", "(", "before", "after", "instead", "insert", "update", "delete"];

/// Finds a temporary object that could change what a statement on the volume does.
const TEMPORARY_OBJECTS_SQL: &str = "
    SELECT count(*) FROM sqlite_temp_schema
    WHERE type = 'trigger' OR name COLLATE NOCASE IN (SELECT name FROM main.sqlite_schema)";

/// What the extension knows of the connection that has one volume open.
#[derive(Default)]
pub struct ConnectionState {
    /// The `sqlite3`. It is set before the first transaction.
    pub db: AtomicPtr<c_void>,
    pub row_log: Mutex<RowLog>,
    /// Whether the URI has `offline=1`.
    pub is_opened_offline: bool,
    /// SQLite's default is off, and lazypage's is on.
    has_disabled_foreign_keys: AtomicBool,
    /// Whether `PRAGMA case_sensitive_like` has replaced the function `like`.
    pub has_like_pragma: AtomicBool,
    /// Whether the trace has reported a CREATE or ALTER statement that calls a math function.
    pub may_have_created_math_index: AtomicBool,
    /// Whether the extension is running [`TEMPORARY_OBJECTS_SQL`], which is no read of the application.
    pub is_reading_settings: AtomicBool,
    /// Also has the temporary triggers, whose reads are just as unknown.
    pub temporary_view_names: Mutex<BTreeSet<String>>,
    /// The pragmas that are set to a value which a script cannot run with.
    unsupported_pragmas: Mutex<BTreeSet<String>>,
    /// The URI parameter.
    pub user_version: Option<i32>,
}

/// Returns whether a script behaves as if the pragma `name` had `value`. Returns `None` if the
/// assignment changes nothing, if it travels with a script, or if it cannot change a result.
fn is_script_value(name: &str, value: &str) -> Option<bool> {
    match name {
        "max_page_count" => match value.parse::<i64>() {
            Ok(..=0) => None,
            count => Some(count.is_ok_and(|count| count >= DEFAULT_MAX_PAGE_COUNT)),
        },
        "secure_delete" if value.eq_ignore_ascii_case("fast") => Some(false),
        "secure_delete" | "count_changes" | "full_column_names" => {
            Some(!parse_pragma_boolean(value))
        }
        "short_column_names" => Some(parse_pragma_boolean(value)),
        _ => None,
    }
}

impl ConnectionState {
    /// Creates the state of a connection from its URI parameters.
    pub fn new(user_version: Option<i32>, is_opened_offline: bool) -> Self {
        Self { user_version, is_opened_offline, ..Self::default() }
    }

    /// # Safety
    /// As for [`HostConnection::new`].
    pub unsafe fn get_host_connection(&self) -> HostConnection {
        // SAFETY: guaranteed by the caller.
        unsafe { HostConnection::new(self.db.load(Ordering::Relaxed)) }
    }

    /// Notes that the connection sets the pragma `name` to `value`.
    pub fn observe_pragma(&self, name: &str, value: &str) {
        let name = name.to_ascii_lowercase();
        if name == "foreign_keys" {
            self.has_disabled_foreign_keys.store(!parse_pragma_boolean(value), Ordering::Relaxed);
        }
        self.has_like_pragma.fetch_or(name == "case_sensitive_like", Ordering::Relaxed);
        match is_script_value(&name, value) {
            Some(true) => _ = self.unsupported_pragmas.lock().remove(&name),
            Some(false) => _ = self.unsupported_pragmas.lock().insert(name),
            None => {}
        }
    }

    /// Notes that the connection starts `statement`.
    pub fn observe_statement(&self, statement: RunningStatement) {
        let sql = if statement.is_read_only() { String::new() } else { statement.read_sql() };
        if ["create", "alter"].iter().any(|keyword| strip_keyword(&sql, keyword).is_some())
            && lazypage_vfs::has_math_call(&sql)
        {
            self.may_have_created_math_index.store(true, Ordering::Relaxed);
        }
        let header =
            strip_keyword(&sql, "create").map_or("", |it| split_before(it, &NAME_TERMINATORS).0);
        if has_keyword(header, &["view", "trigger"]) && has_keyword(header, &["temp", "temporary"])
        {
            self.temporary_view_names.lock().extend(split_words(header).pop().map(|it| it.0));
        }
    }

    /// Fails if the connection has a setting that a script would ignore.
    ///
    /// # Safety
    /// As for [`Self::read_settings`].
    pub unsafe fn check_unsupported_settings(&self, is_write: bool) -> Result<()> {
        let pragmas = self.unsupported_pragmas.lock();
        if let Some(name) = pragmas.iter().find(|name| is_write || name.ends_with("column_names")) {
            bail!(
                SqlError,
                "the script would ignore PRAGMA {name} of this connection; set it back to its \
                 default, or use plain SQL"
            );
        }
        for (option, name) in REQUIRED_OPTIONS {
            // SAFETY: guaranteed by the caller.
            if !unsafe { self.is_option_enabled(option) } {
                bail!(SqlError, "the script would ignore that {name} is off on this connection");
            }
        }
        Ok(())
    }

    /// Returns the connection's settings that can change the result of a statement.
    ///
    /// # Safety
    /// Called from a SQL function of this connection.
    pub unsafe fn read_settings(&self) -> Result<ConnectionSettings> {
        // SAFETY: guaranteed by the caller.
        let query_integer = |sql: &str| unsafe { self.query_integer(sql) };
        // SAFETY: guaranteed by the caller.
        let connection = unsafe { self.get_host_connection() };
        let count_temporary_objects = || {
            self.is_reading_settings.store(true, Ordering::Relaxed);
            let count = query_integer(TEMPORARY_OBJECTS_SQL);
            self.is_reading_settings.store(false, Ordering::Relaxed);
            count
        };
        // The pragma would open `temp`, which then counts as possibly having triggers.
        if connection.has_temporary_database()
            && query_integer("PRAGMA temp.schema_version")? != 0
            && count_temporary_objects()? > 0
        {
            bail!(
                SqlError,
                "the script would ignore a temporary trigger of this connection, or a temporary \
                 object that hides one of the volume; drop that object first"
            );
        }
        let mut settings = ConnectionSettings::default();
        settings.set_user_version(self.user_version);
        // SAFETY: guaranteed by the caller.
        let last_insert_rowid =
            unsafe { (HOST.wait().last_insert_rowid)(self.db.load(Ordering::Relaxed)) };
        settings.set_counters(Counters { last_insert_rowid, ..Counters::default() });
        let pragma_settings = Setting::ALL.into_iter().filter(|&it| it != Setting::Triggers);
        for name in pragma_settings.map(Setting::get_name).chain(["query_only"]) {
            let value = match name {
                "case_sensitive_like" => query_integer("SELECT 'a' NOT LIKE 'A'")?,
                _ => query_integer(&format!("PRAGMA {name}"))?,
            };
            let has_disabled_foreign_keys = self.has_disabled_foreign_keys.load(Ordering::Relaxed);
            if value != 0 || (name == "foreign_keys" && has_disabled_foreign_keys) {
                settings.run_pragma(&format!("PRAGMA {name} = {value}"))?;
            }
        }
        Ok(settings)
    }

    /// # Safety
    /// As for [`Self::read_settings`].
    pub unsafe fn set_last_insert_rowid(&self, rowid: i64) {
        // SAFETY: guaranteed by the caller.
        unsafe { (HOST.wait().set_last_insert_rowid)(self.db.load(Ordering::Relaxed), rowid) };
    }

    /// Returns whether SQLite enforces foreign keys.
    ///
    /// # Safety
    /// Called from a file method of this connection's volume.
    pub unsafe fn enforces_foreign_keys(&self) -> bool {
        // SAFETY: guaranteed by the caller.
        unsafe { self.is_option_enabled(SQLITE_DBCONFIG_ENABLE_FKEY) }
    }

    /// # Safety
    /// Called from a SQL function or a file method of this connection.
    unsafe fn is_option_enabled(&self, option: c_int) -> bool {
        let (db, mut is_enabled) = (self.db.load(Ordering::Relaxed), c_int::from(true));
        // SAFETY: `db` is open, and the value -1 changes nothing.
        unsafe { (HOST.wait().db_config)(db, option, -1, &raw mut is_enabled) };
        is_enabled != 0
    }

    /// # Safety
    /// As for [`Self::read_settings`].
    pub unsafe fn read_busy_timeout(&self) -> Result<Duration> {
        // SAFETY: guaranteed by the caller.
        let timeout_ms = unsafe { self.query_integer("PRAGMA busy_timeout") }?;
        Ok(Duration::from_millis(timeout_ms.try_into().unwrap_or(0)))
    }

    /// # Safety
    /// As for [`Self::read_settings`].
    unsafe fn query_integer(&self, sql: &str) -> Result<c_int> {
        // SAFETY: guaranteed by the caller.
        let text = unsafe { self.get_host_connection() }.query_text(sql)?;
        text.parse().map_err(|_| error!(SqlError, "{sql:?} returned {text:?}, not an integer"))
    }
}

/// Returns whether a statement of `script` is an INSERT.
pub fn has_insert(script: &Script) -> bool {
    let mut counters = UnknownCounters::default();
    counters.handle_script(script);
    counters.is_rowid_unknown
}

/// Returns the counters that `settings` lack. They never have `changes()` and `total_changes()`,
/// because a script cannot update those on the connection.
pub fn find_unknown_counters(settings: &ConnectionSettings) -> UnknownCounters {
    let is_rowid_unknown = settings.get_counters().last_insert_rowid == 0;
    UnknownCounters { is_rowid_unknown, is_change_count_unknown: true, is_total_unknown: true }
}
