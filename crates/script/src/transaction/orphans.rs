//! Keeps a DROP TABLE from leaving orphans while foreign keys are on by default.
//!
//! Migration tools drop a table and rename its replacement, and expect no cascade. So the children
//! are checked only when the transaction ends.

use std::collections::BTreeSet;

use lazypage_core::script::Value;
use lazypage_core::{Error, ErrorKind, Result, error};
use libsqlite3_sys::SQLITE_CONSTRAINT_FOREIGNKEY;

use super::Transaction;
use crate::session::Session;
use crate::verification::Location;

/// Counts the rows that reference no row of `parent`. Returns `None` if a foreign key is malformed.
fn count_orphans(session: &Session, parent: &str) -> Result<Option<i64>> {
    let parent = Value::from(parent);
    let sql = format!(
        r#"WITH child AS MATERIALIZED (
            SELECT DISTINCT entry.name FROM main.sqlite_schema entry CROSS JOIN pragma_foreign_key_list(entry.name)
            WHERE entry.type = 'table' AND "table" = {parent} COLLATE NOCASE)
        SELECT count(*) FROM child CROSS JOIN pragma_foreign_key_check(child.name)
        WHERE parent = {parent} COLLATE NOCASE"#
    );
    match session.handle.query_integer(&sql) {
        Err(error) if error.kind == ErrorKind::SqlError => Ok(None),
        count => count.map(Some),
    }
}

impl Transaction {
    /// Call it before `tables` are dropped. Orphans that exist already do not prevent that.
    pub(super) fn count_initial_orphans(
        &mut self,
        session: &Session,
        tables: &BTreeSet<String>,
    ) -> Result<()> {
        for table in tables {
            if let Some(count) = count_orphans(session, table)? {
                self.orphan_counts.entry(table.clone()).or_insert(count);
            }
        }
        Ok(())
    }

    pub(super) fn check_orphans(&self, session: &Session) -> Result<()> {
        for (table, initial_count) in &self.orphan_counts {
            if count_orphans(session, table)? > Some(*initial_count) {
                let error = error!(
                    SqlError,
                    "FOREIGN KEY constraint failed: rows still reference the dropped table {table}; \
                     set PRAGMA foreign_keys to ON to cascade, or to OFF to keep them"
                );
                return Err(match &self.last_recorded_write {
                    Some((index, sql)) => {
                        Location { index: *index, sql }.describe_constraint_change(Some(&error))
                    }
                    None => Error { sqlite_code: Some(SQLITE_CONSTRAINT_FOREIGNKEY), ..error },
                });
            }
        }
        Ok(())
    }
}
