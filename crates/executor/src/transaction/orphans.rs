//! Keeps a DROP TABLE from leaving orphans while foreign keys are on by default.
//!
//! Migration tools drop a table and rename its replacement, and expect no cascade. So the children
//! are checked only when the transaction ends.

use std::collections::BTreeSet;

use lazypage_core::script::Value;
use lazypage_core::{Error, ErrorKind, Result, error};
use lazypage_patched_sqlite::SQLITE_CONSTRAINT_FOREIGNKEY;

use super::Transaction;
use crate::RunMode;
use crate::session::Session;
use crate::statement::Location;

/// The orphans of the children of one dropped table, before the drop.
pub struct InitialOrphans {
    /// The children's names, as a list of SQL literals.
    child_names: String,
    count: i64,
}

/// Returns a query for the names of the tables that reference `parent`.
fn build_children_query(parent: &str) -> String {
    format!(
        r#"SELECT entry.name FROM main.sqlite_schema entry CROSS JOIN pragma_foreign_key_list(entry.name)
        WHERE entry.type = 'table' AND "table" = {} COLLATE NOCASE"#,
        Value::from(parent)
    )
}

/// Counts the orphans of the children of `parent`, and of `child_names`, whose references a rename
/// may have changed. Returns `None` if one of their foreign keys has no parent key.
fn count_orphans(session: &Session, parent: &str, child_names: &str) -> Result<Option<i64>> {
    let sql = format!(
        "WITH child AS MATERIALIZED ({} UNION
            SELECT name FROM main.sqlite_schema WHERE type = 'table' AND name IN ({child_names}))
        SELECT count(*) FROM child CROSS JOIN pragma_foreign_key_check(child.name)",
        build_children_query(parent)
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
        // The server checks its own run, so a device needs no page of the children.
        for table in tables.iter().filter(|_| self.is_local || self.mode == RunMode::Verify) {
            let children = session.handle.query_rows(&build_children_query(table))?.concat();
            let child_names = Vec::from_iter(children.iter().map(Value::to_string)).join(", ");
            if let Some(count) = count_orphans(session, table, &child_names)? {
                self.initial_orphans
                    .entry(table.clone())
                    .or_insert(InitialOrphans { child_names, count });
            }
        }
        Ok(())
    }

    pub(super) fn check_orphans(&self, session: &Session) -> Result<()> {
        for (table, initial) in &self.initial_orphans {
            if count_orphans(session, table, &initial.child_names)?
                .is_none_or(|it| it > initial.count)
            {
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
