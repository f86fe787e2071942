//! Lets a rollback undo exactly its own assignments and table replacements in [`RowidChanges`].

use lazypage_core::script::{RowidChanges, SavedAssignments};

/// The assignments at each point to which SQLite can roll back.
#[derive(Default)]
pub struct AssignmentHistory {
    transaction_start: SavedAssignments,
    statement_start: SavedAssignments,
    savepoints: Vec<(String, SavedAssignments)>,
}

impl AssignmentHistory {
    /// Keeps the statement's assignments. `savepoint` is its operation (`BEGIN`, `RELEASE` or
    /// `ROLLBACK`) and name, as the authorizer reports them.
    pub fn end_statement(
        &mut self,
        changes: &mut RowidChanges,
        savepoint: Option<&(String, String)>,
    ) {
        if let Some((operation, name)) = savepoint {
            let find_index =
                || self.savepoints.iter().rposition(|it| it.0.eq_ignore_ascii_case(name));
            if operation == "BEGIN" {
                self.savepoints.push((name.clone(), changes.save_assignments()));
            } else if let Some(index) = find_index() {
                let is_rollback = operation == "ROLLBACK";
                if is_rollback {
                    changes.restore_assignments(&self.savepoints[index].1);
                }
                self.savepoints.truncate(index + usize::from(is_rollback));
            }
        }
        self.statement_start = changes.save_assignments();
    }

    pub fn roll_back_statement(&self, changes: &mut RowidChanges) {
        changes.restore_assignments(&self.statement_start);
    }

    pub fn end_transaction(&mut self, changes: &mut RowidChanges, is_commit: bool) {
        match is_commit {
            true => self.transaction_start = changes.save_assignments(),
            false => changes.restore_assignments(&self.transaction_start),
        }
        self.statement_start.clone_from(&self.transaction_start);
        self.savepoints.clear();
    }
}
