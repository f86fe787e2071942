//! Applies a token's table lists to a conflict clause that a trigger inherits from the statement.
//!
//! A trigger runs with the rights of its author, but the statement's conflict clause is the token's.
//! So a step whose conflict that clause resolves needs the permissions of a direct statement.
//! `sqlite-patches/inherited_clause.c` reports those conflicts.

use lazypage_core::{Result, TableAction, bail};

use crate::authorizer::check_table_permission;
use crate::changes::ChangeTracker;

/// What the inherited clause does about a conflict.
#[derive(Clone, Copy)]
pub enum Resolution {
    /// IGNORE skips the write, or REPLACE stores a default instead of NULL.
    AlterWrite,
    /// REPLACE deletes a row. `virtual_rowid` is its rowid, if the table is virtual.
    DeleteRow { virtual_rowid: Option<i64> },
    /// FAIL keeps the earlier changes, and skips the remaining steps of all triggers.
    EndStatement,
}

/// A conflict in a trigger that the statement's clause resolves otherwise than the schema does.
pub struct OverriddenConflict<'a> {
    pub table: &'a str,
    /// The action of the trigger's step.
    pub action: TableAction,
    pub resolution: Resolution,
}

impl OverriddenConflict<'_> {
    pub fn check_permissions(&self, tracker: &ChangeTracker) -> Result<()> {
        let Some(permissions) = &tracker.permissions else { return Ok(()) };
        let is_replaced_directly = |rowid| {
            tracker.statement.iter().any(|statement| statement.replaced_rowids.contains(&rowid))
        };
        let actions = match self.resolution {
            Resolution::AlterWrite => &[self.action][..],
            // An index follows its row. REPLACE has not run the trigger that deletes the old entry.
            Resolution::DeleteRow { virtual_rowid: Some(rowid) } if is_replaced_directly(rowid) => {
                &[]
            }
            Resolution::DeleteRow { .. } => &[self.action, TableAction::Delete],
            Resolution::EndStatement => bail!(
                PermissionDenied,
                "a token that lists tables cannot end a trigger with OR FAIL: the trigger has a \
                 conflict in the table {}",
                self.table
            ),
        };
        for action in actions {
            if let Err(error) = check_table_permission(Some(permissions), *action, self.table) {
                bail!(
                    PermissionDenied,
                    "the statement's conflict clause overrides that of a trigger, and {}: use an \
                     upsert (ON CONFLICT), which triggers do not inherit",
                    error.message
                );
            }
        }
        Ok(())
    }
}
