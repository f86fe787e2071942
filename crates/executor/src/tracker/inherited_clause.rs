//! Applies a token's table lists to a conflict clause that a trigger inherits from the statement.
//!
//! A trigger runs with the rights of its author, but the statement's conflict clause is the token's.
//! So a step whose conflict that clause resolves needs the permissions of a direct statement.
//! `crates/sqlite/patches/inherited_clause.c` reports those conflicts.

use lazypage_core::{Result, TableAction, bail};
use lazypage_patched_sqlite::authorizer::check_table_permission;
use lazypage_patched_sqlite::{OverriddenConflict, Resolution};

use super::ChangeTracker;

pub fn check_permissions(tracker: &ChangeTracker, conflict: &OverriddenConflict<'_>) -> Result<()> {
    let Some(permissions) = &tracker.permissions else { return Ok(()) };
    let is_replaced_directly = |rowid| {
        tracker.statement.iter().any(|statement| statement.replaced_rowids.contains(&rowid))
    };
    let actions = match conflict.resolution {
        Resolution::AlterWrite => &[conflict.action][..],
        // An index follows its row. REPLACE has not run the trigger that deletes the old entry.
        Resolution::DeleteRow { virtual_rowid: Some(rowid) } if is_replaced_directly(rowid) => &[],
        Resolution::DeleteRow { .. } => &[conflict.action, TableAction::Delete],
        Resolution::EndStatement => bail!(
            PermissionDenied,
            "a token that lists tables cannot end a trigger with OR FAIL: the trigger has a \
                 conflict in the table {}",
            conflict.table
        ),
    };
    for action in actions {
        if let Err(error) = check_table_permission(Some(permissions), *action, conflict.table) {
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
