//! The settings of the application's connection, for the functions that run SQL apart from it.

use std::ffi::{CStr, CString, c_int, c_void};
use std::sync::atomic::{AtomicBool, AtomicPtr, Ordering};
use std::time::Duration;

use lazypage_client::{ConnectionSettings, Script};
use lazypage_core::{
    Result, bail,
    script::{Counters, Setting, tokens::tokenize},
};

use crate::HOST;

const SQLITE_ROW: c_int = 100;
const SQLITE_DBCONFIG_ENABLE_FKEY: c_int = 1002;

/// Finds a temporary object that could change what a statement on the volume does.
const TEMPORARY_OBJECTS_SQL: &str = "
    SELECT count(*) FROM sqlite_temp_schema
    WHERE type = 'trigger' OR name COLLATE NOCASE IN (SELECT name FROM main.sqlite_schema)";

/// What the extension knows of the connection that has one volume open.
#[derive(Default)]
pub struct ConnectionState {
    /// The `sqlite3` whose main database the volume is. Null for an attached database.
    pub db: AtomicPtr<c_void>,
    /// SQLite's default is off, and lazypage's is on.
    pub has_set_foreign_keys: AtomicBool,
    /// The URI parameter.
    pub user_version: Option<i32>,
}

impl ConnectionState {
    /// Returns the connection's settings that can change the result of a statement.
    ///
    /// # Safety
    /// Called from a SQL function of this connection.
    pub unsafe fn read_settings(&self) -> Result<ConnectionSettings> {
        // SAFETY: guaranteed by the caller.
        let query_integer = |sql: &str| unsafe { self.query_integer(sql) };
        if query_integer("PRAGMA temp.schema_version")? != 0
            && query_integer(TEMPORARY_OBJECTS_SQL)? > 0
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
            let has_set_foreign_keys = self.has_set_foreign_keys.load(Ordering::Relaxed);
            if value != 0 || (name == "foreign_keys" && has_set_foreign_keys) {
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

    /// Returns whether SQLite enforces foreign keys. For an attached database it assumes so.
    ///
    /// # Safety
    /// Called from a file method of this connection's volume.
    pub unsafe fn enforces_foreign_keys(&self) -> bool {
        let (db, mut is_enforced) = (self.db.load(Ordering::Relaxed), c_int::from(true));
        if !db.is_null() {
            // SAFETY: `db` is open, and the value -1 changes nothing.
            unsafe {
                (HOST.wait().db_config)(db, SQLITE_DBCONFIG_ENABLE_FKEY, -1, &raw mut is_enforced)
            };
        }
        is_enforced != 0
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
        let (host, db) = (HOST.wait(), self.db.load(Ordering::Relaxed));
        let text = CString::new(sql).unwrap_or_default();
        let mut statement = std::ptr::null_mut();
        // SAFETY: `db` is open, and a SQL function may run statements on its own connection.
        unsafe {
            (host.prepare_v2)(db, text.as_ptr(), -1, &mut statement, std::ptr::null_mut());
            let has_row = !statement.is_null() && (host.step)(statement) == SQLITE_ROW;
            let value = has_row.then(|| (host.column_int)(statement, 0));
            let message = CStr::from_ptr((host.errmsg)(db)).to_string_lossy().into_owned();
            (host.finalize)(statement);
            let Some(value) = value else { bail!(SqlError, "{sql:?} failed: {message}") };
            Ok(value)
        }
    }
}

/// Returns whether a statement of `script` has the keyword INSERT or REPLACE.
pub fn may_insert(script: &Script) -> bool {
    script.statements.iter().any(|statement| has_keyword(&statement.sql, &["INSERT", "REPLACE"]))
}

fn has_keyword(sql: &str, keywords: &[&str]) -> bool {
    tokenize(sql).any(|token| keywords.iter().any(|keyword| token.is_keyword(keyword)))
}

/// Fails if `script` reads a counter before it has set it, and `settings` lack that counter.
/// They never have `changes()`, because a script cannot update it on the connection.
pub fn check_counter_use(script: &Script, settings: &ConnectionSettings) -> Result<()> {
    let (mut has_rowid, mut has_changes) = (settings.get_counters().last_insert_rowid != 0, false);
    for sql in script.statements.iter().map(|statement| &statement.sql) {
        let counters = [
            ("last_insert_rowid", has_rowid),
            ("changes", has_changes),
            ("total_changes", has_changes),
        ];
        for (name, _) in counters.into_iter().filter(|(_, is_known)| !is_known) {
            let tokens: Vec<_> = tokenize(sql).collect();
            let mut calls = tokens.windows(3).filter(|it| it[1].text == "(" && it[2].text == ")");
            // In a trigger, a view or a default value, the function runs later.
            if calls.any(|call| call[0].is_keyword(name)) && !tokens[0].is_keyword("CREATE") {
                bail!(
                    Unsupported,
                    "{name}() has no value here; put the earlier write in this script"
                );
            }
        }
        has_rowid |= has_keyword(sql, &["INSERT", "REPLACE"]);
        has_changes |= has_keyword(sql, &["INSERT", "REPLACE", "UPDATE", "DELETE"]);
    }
    Ok(())
}
