//! The tables that a `submit` token may change.

use serde::{Deserialize, Serialize};

/// The entry of a list in [`TablePermissions`] that matches every table.
pub const ALL_TABLES: &str = "*";

/// A kind of change to the rows of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableAction {
    Insert,
    Update,
    Delete,
}

/// The table names for each action. An action with an empty list is permitted on no table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TablePermissions {
    pub insert: Vec<String>,
    pub update: Vec<String>,
    pub delete: Vec<String>,
}

impl TablePermissions {
    /// Returns whether `action` is permitted on `table`. Names are compared as SQLite does.
    pub fn permits(&self, action: TableAction, table: &str) -> bool {
        let names = match action {
            TableAction::Insert => &self.insert,
            TableAction::Update => &self.update,
            TableAction::Delete => &self.delete,
        };
        names.iter().any(|name| name == ALL_TABLES || name.eq_ignore_ascii_case(table))
    }
}
