//! Decides what SQL may do, and records what a statement accesses while SQLite compiles it.

use std::collections::BTreeSet;
use std::ffi::c_int;

use lazypage_core::{Result, bail};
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
/// Pragmas that the sandbox allows without an argument. FTS and R*Tree use the first two.
const READABLE_PRAGMAS: &[&str] = &[
    "data_version",
    "page_size",
    "auto_vacuum",
    "encoding",
    "foreign_keys",
    "freelist_count",
    "journal_mode",
    "page_count",
    "schema_version",
];
/// Pragmas that write the database header. Setting one counts as a schema change.
const HEADER_PRAGMAS: &[&str] = &["application_id", "user_version"];
/// Pragmas that SQLite ignores or refuses to set inside a transaction.
const AUTOCOMMIT_PRAGMAS: &[&str] =
    &["auto_vacuum", "foreign_keys", "journal_mode", "synchronous", "temp_store"];

/// The arguments of SQLite's authorizer callback.
pub struct Action<'a> {
    pub code: c_int,
    pub first: &'a str,
    pub second: Option<&'a str>,
    /// For ALTER TABLE, the column that is dropped or loses a constraint.
    pub database: &'a str,
    /// The innermost trigger or view that is responsible for the action.
    pub context: Option<&'a str>,
}

/// What a statement accesses, including through its triggers, views and foreign keys.
#[derive(Debug, Default)]
pub struct Accesses {
    /// Pairs of table and column.
    pub read_columns: BTreeSet<(String, String)>,
    pub written_tables: BTreeSet<String>,
    /// The names of the triggers, views and common table expressions that it runs.
    pub contexts: BTreeSet<String>,
    /// Tables that it drops, or drops a column of.
    pub discarded_tables: BTreeSet<String>,
    pub created_tables: BTreeSet<String>,
    pub has_select: bool,
    pub calls_last_insert_rowid: bool,
    pub changes_schema: bool,
    pub requires_autocommit: bool,
    /// Whether it is a pragma that the sandbox refuses.
    pub is_local_pragma: bool,
}

#[derive(Default)]
pub struct Authorizer {
    pub is_sandboxed: bool,
    /// Set while the runner's own statements, or those inside VACUUM, are compiled.
    pub is_suspended: bool,
    /// Set while a caller's statement is compiled.
    pub accesses: Option<Accesses>,
}

impl Authorizer {
    pub fn authorize_action(&mut self, action: &Action<'_>) -> Result<()> {
        if self.is_suspended {
            return Ok(());
        }
        if matches!(action.code, SQLITE_ATTACH | SQLITE_DETACH) {
            bail!(SqlError, "ATTACH and DETACH are not allowed: a transaction covers one volume");
        }
        if self.is_sandboxed {
            check_sandbox_policy(action)?;
        }
        if let Some(accesses) = &mut self.accesses {
            accesses.record_action(action);
        }
        Ok(())
    }
}

fn is_listed(name: &str, list: &[&str]) -> bool {
    list.iter().any(|listed| listed.eq_ignore_ascii_case(name))
}

fn is_allowed_pragma(name: &str, has_argument: bool) -> bool {
    is_listed(name, INSPECTION_PRAGMAS)
        || is_listed(name, HEADER_PRAGMAS)
        || (!has_argument && is_listed(name, READABLE_PRAGMAS))
}

/// Returns whether the pragma can change the database.
pub fn is_writing_pragma(name: &str, has_argument: bool) -> bool {
    is_listed(name, &["incremental_vacuum", "optimize"])
        || (has_argument && (is_listed(name, HEADER_PRAGMAS) || is_listed(name, &["auto_vacuum"])))
}

fn is_creation(code: c_int) -> bool {
    (SQLITE_CREATE_INDEX..=SQLITE_CREATE_VIEW).contains(&code) || code == SQLITE_CREATE_VTABLE
}

/// Refuses whatever would outlast the transaction on a connection that other callers share.
fn check_sandbox_policy(action: &Action<'_>) -> Result<()> {
    let Action { code, first: name, second, database, .. } = *action;
    let is_temporary = (SQLITE_CREATE_TEMP_INDEX..=SQLITE_CREATE_TEMP_VIEW).contains(&code);
    // `CREATE TRIGGER temp.name` shows only as an insert into the temporary schema.
    if is_temporary || (database == "temp" && (is_creation(code) || code == SQLITE_INSERT)) {
        bail!(SqlError, "temporary objects are not allowed in a script on the server");
    }
    if code == SQLITE_PRAGMA && !is_allowed_pragma(name, second.is_some()) {
        bail!(SqlError, "PRAGMA {name} is not allowed in a script on the server; use strict mode");
    }
    if code == SQLITE_FUNCTION && second == Some("fts3_tokenizer") {
        bail!(SqlError, "fts3_tokenizer() is not allowed in a script on the server");
    }
    Ok(())
}

impl Accesses {
    fn record_action(&mut self, action: &Action<'_>) {
        let Action { code, first, second, database, context } = *action;
        if let Some(context) = context.filter(|context| !self.contexts.contains(*context)) {
            self.contexts.insert(context.into());
        }
        match code {
            SQLITE_DROP_TABLE | SQLITE_DROP_VTABLE => {
                _ = self.discarded_tables.insert(first.into())
            }
            SQLITE_ALTER_TABLE if !database.is_empty() => {
                self.discarded_tables.extend(second.map(String::from))
            }
            SQLITE_CREATE_TABLE => _ = self.created_tables.insert(first.into()),
            SQLITE_SELECT => self.has_select = true,
            _ => {}
        }
        self.is_local_pragma |=
            code == SQLITE_PRAGMA && !is_allowed_pragma(first, second.is_some());
        match code {
            SQLITE_READ => {
                _ = self.read_columns.insert((first.into(), second.unwrap_or("").into()))
            }
            SQLITE_INSERT | SQLITE_UPDATE | SQLITE_DELETE => {
                _ = self.written_tables.insert(first.into())
            }
            SQLITE_FUNCTION => self.calls_last_insert_rowid |= second == Some("last_insert_rowid"),
            SQLITE_PRAGMA if second.is_some() => {
                self.changes_schema |= is_listed(first, HEADER_PRAGMAS);
                self.requires_autocommit |= is_listed(first, AUTOCOMMIT_PRAGMAS);
            }
            SQLITE_DROP_INDEX..=SQLITE_DROP_VIEW
            | SQLITE_DROP_VTABLE
            | SQLITE_ALTER_TABLE
            | SQLITE_REINDEX
            | SQLITE_ANALYZE => self.changes_schema = true,
            _ => self.changes_schema |= is_creation(code),
        }
    }
}
