//! Decides whether newer writes of its device have assigned the cells of a resolved write (P7, P8).
//!
//! The cells come from the generated SQL, and from the rows that the checker has read. No conflict
//! listing and no recording of the client is an input.

use std::collections::BTreeMap;

use lazypage_client::{Lsn, Outcome, Value, WriteMode};

use super::Audit;
use crate::{
    content::{Changes, RENAMED_PART_TABLE, RowId, RowKey, list_changed_columns},
    workload::{ConflictResolution, Write},
};

/// A row and the index of a column. `None` stands for the insert or deletion of the whole row.
type Cell = (RowKey, Option<usize>);
/// Assigned cells, each with the SQL of its last value if a statement names the cell.
type Assignments = BTreeMap<Cell, Option<String>>;

/// What one generated statement assigns in a row that it names by its key.
struct ParsedAssignment<'a> {
    table: &'a str,
    key: &'a str,
    /// The column and the SQL of its value, unless the statement inserts or deletes the row.
    column: Option<(&'a str, &'a str)>,
}

fn parse_assignment(sql: &str) -> Option<ParsedAssignment<'_>> {
    if let Some((head, values)) = sql.split_once(" VALUES (") {
        let mut values = values.split(')').next()?.split(", ");
        let (table, key) = (head.rsplit(' ').next()?, values.nth(1)?);
        let column = match sql.split_once(" DO UPDATE SET ").map(|it| it.1) {
            Some("amount = excluded.amount") => Some(("amount", values.next()?)),
            Some(assignment) => Some(assignment.split_once(" = ")?),
            None => None,
        };
        return Some(ParsedAssignment { table, key, column });
    }
    let (head, condition) = sql.split(" RETURNING ").next()?.rsplit_once(" WHERE ")?;
    let key = ["id = ", "rowid = ", "name = "].iter().find_map(|it| condition.strip_prefix(it))?;
    if let Some(table) = head.strip_prefix("DELETE FROM ") {
        return Some(ParsedAssignment { table, key, column: None });
    }
    let (table, assignment) = head.strip_prefix("UPDATE ")?.split_once(" SET ")?;
    Some(ParsedAssignment { table, key, column: Some(assignment.split_once(" = ")?) })
}

/// A row whose tag has changed was deleted and inserted.
fn list_changed_cells(changes: &Changes) -> Vec<Cell> {
    let mut cells = Vec::new();
    for (key, change) in changes {
        match change {
            (Some(old), Some(new)) if old[0] == new[0] => {
                let indexes = list_changed_columns(old, new).into_iter();
                cells.extend(indexes.map(|index| (key.clone(), Some(index))));
            }
            _ => cells.push((key.clone(), None)),
        }
    }
    cells
}

impl Audit<'_> {
    fn find_cell(
        &self,
        ParsedAssignment { table, key, column }: &ParsedAssignment,
    ) -> Option<Cell> {
        let name = match *table {
            "open_job" => "job",
            RENAMED_PART_TABLE => "part",
            name => name,
        };
        let id = match name {
            "counter" => RowId::Name(key.strip_prefix('\'')?.strip_suffix('\'')?.into()),
            _ => RowId::Rowid(key.parse().ok()?),
        };
        self.contents.values().find_map(|content| {
            let (table, columns) = content.columns.get_key_value(name)?;
            let index = match column {
                Some((name, _)) => Some(columns.iter().position(|it| it == name)?),
                None => None,
            };
            Some(((*table, id.clone()), index))
        })
    }

    /// Returns the cells that the statements of `write` assign, and whether those are all of them.
    fn list_assignments(&self, write: &Write) -> (Assignments, bool) {
        // The changes of other tables come from triggers and cascades.
        let is_named = |cell: &Cell| write.statements.iter().any(|it| it.0.contains(cell.0.0));
        let local_cells = write.local_changes.iter().flat_map(list_changed_cells).filter(is_named);
        let mut assignments = Assignments::from_iter(local_cells.map(|cell| (cell, None)));
        let mut is_complete = true;
        for statement in write.statements.iter().filter(|it| !it.0.starts_with("SELECT ")) {
            let parsed = parse_assignment(&statement.0);
            match parsed.and_then(|it| Some((self.find_cell(&it)?, it.column))) {
                // The statement may have been ignored. Only the changed rows show that.
                Some((_, None)) if write.local_changes.is_some() => {}
                Some((cell, column)) => _ = assignments.insert(cell, column.map(|it| it.1.into())),
                None => is_complete &= write.local_changes.is_some(),
            }
        }
        (assignments, is_complete)
    }

    /// Returns whether the snapshot `lsn` has the literal `value_sql` in `cell`, if it was observed.
    fn has_value(&self, lsn: Lsn, (key, index): &Cell, value_sql: &Option<String>) -> Option<bool> {
        let row = self.contents.get(&lsn)?.rows.get(key);
        let value = row.zip(*index).and_then(|(row, index)| row.get(index));
        Some(value.is_some() && value.map(Value::to_string) == *value_sql)
    }

    /// Returns the cells that `write` has assigned on the server. It has none unless it has succeeded.
    fn list_applied_cells(&self, write: &Write) -> Vec<Cell> {
        let (lsn, changes) = match &write.fate.outcome {
            Some(Outcome::Committed { snapshot, .. }) => {
                (snapshot.lsn, self.changes.get(&snapshot.lsn).map(list_changed_cells))
            }
            Some(Outcome::Unchanged { lsn, .. }) => (*lsn, Some(Vec::new())),
            _ => return Vec::new(),
        };
        // An assignment of the current value changes nothing. A resolution can have left it out.
        let is_applied = |(cell, value_sql): &(Cell, Option<String>)| {
            changes.is_none()
                || (cell.1.is_some()
                    && (write.fate.resolutions.is_empty()
                        || self.has_value(lsn, cell, value_sql) != Some(false)))
        };
        let assignments = self.list_assignments(write).0.into_iter().filter(is_applied);
        assignments.map(|(cell, _)| cell).chain(changes.iter().flatten().cloned()).collect()
    }

    /// Returns whether one of the newer writes of `resolution` has assigned `cell` on the server, or was
    /// kept by `resolution` with that assignment until the application discarded it.
    fn is_superseded_cell(&self, resolution: &ConflictResolution, (key, index): &Cell) -> bool {
        let newer_writes = resolution.newer_writes.iter().map(|it| &self.log.writes[*it]);
        let mut cells = newer_writes.flat_map(|newer| {
            let is_kept = newer.fate.resolutions.iter().any(|it| it.token == resolution.token);
            match is_kept && newer.fate.is_abandoned {
                true => self.list_assignments(newer).0.into_keys().collect(),
                false => self.list_applied_cells(newer),
            }
        });
        cells.any(|other| other.0 == *key && (other.1.is_none() || other.1 == *index))
    }

    /// Returns whether newer writes have left nothing of `write` for its last resolution to apply.
    ///
    /// They must have assigned each of its cells, except one that already had the value of `write`.
    pub(super) fn is_superseded(&self, write: &Write) -> bool {
        let Some(resolution) = write.fate.resolutions.last() else { return false };
        let (assignments, is_complete) = self.list_assignments(write);
        let is_superseded = |cell: &Cell, value_sql: &Option<String>| {
            // A `script` write keeps an increment, unless a newer write has deleted the row.
            let is_increment = write.mode == WriteMode::Script
                && value_sql.as_ref().is_some_and(|it| it.contains(" + ") || it.contains(" || "));
            self.is_superseded_cell(resolution, &(cell.0.clone(), cell.1.filter(|_| !is_increment)))
        };
        let (superseded, others): (Vec<_>, Vec<_>) =
            assignments.iter().partition(|(cell, value_sql)| is_superseded(cell, value_sql));
        let is_stored = |(cell, value_sql): &(&Cell, &Option<String>)| {
            resolution.lsns.clone().any(|lsn| self.has_value(lsn, cell, value_sql) == Some(true))
        };
        is_complete && !superseded.is_empty() && others.iter().all(is_stored)
    }
}

#[cfg(test)]
mod tests {
    use lazypage_client::WriteMode::{Checked, Script};

    use super::*;
    use crate::{
        audit::fixtures::{create_audit, create_job, create_resolution, create_write, get_success},
        workload::Log,
    };

    const SET_HOURS: &str = "UPDATE job SET hours = 7 WHERE id = 2";
    const SET_STATUS: &str = "UPDATE job SET status = 'done' WHERE id = 2";

    /// Returns a log in which write 0 was resolved, and has no outcome. Write 1 is newer, and has succeeded.
    fn create_log(dropped: &[&str], newer: &[&str]) -> Log {
        let mut log = Log::default();
        log.writes = vec![create_write(dropped), create_write(newer)];
        log.writes[0].fate.resolutions.push(create_resolution(1, vec![1]));
        log.writes[1].fate.outcome = get_success();
        log
    }

    fn is_accepted(log: &Log) -> bool {
        create_audit(log).is_superseded(&log.writes[0])
    }

    #[test]
    fn each_cell_needs_a_newer_assignment() {
        assert!(is_accepted(&create_log(&[SET_HOURS], &[SET_HOURS])));
        assert!(is_accepted(&create_log(&[SET_HOURS, SET_STATUS], &[SET_STATUS, SET_HOURS])));
        for newer in [SET_STATUS, "UPDATE job SET hours = 7 WHERE id = 1"] {
            assert!(!is_accepted(&create_log(&[SET_HOURS], &[newer])), "{newer}");
        }
        for other in [
            SET_STATUS,
            "DELETE FROM job WHERE id = 2",
            "INSERT INTO part (tag, id, label) VALUES ('s1.1', <<part:'s1.1'>>, 3)",
            "UPDATE job SET status = 'done' WHERE customer_id = 1 AND hours = 7",
        ] {
            assert!(!is_accepted(&create_log(&[SET_HOURS, other], &[SET_HOURS])), "{other}");
        }
        let set_stored_status = "UPDATE job SET status = 'open' WHERE id = 2";
        assert!(is_accepted(&create_log(&[SET_HOURS, set_stored_status], &[SET_HOURS])));
        assert!(!is_accepted(&create_log(&[set_stored_status], &[SET_HOURS])));
    }

    #[test]
    fn newer_write_must_be_of_the_replica_and_have_taken_effect() {
        let mutations: [fn(&mut Log); 4] = [
            |log| log.writes[1].fate.outcome = None,
            |log| log.writes[0].fate.resolutions[0].newer_writes.clear(),
            |log| log.writes[0].fate.resolutions.clear(),
            // Its own resolution has kept the other device's value.
            |log| log.writes[1].fate.resolutions.push(create_resolution(2, Vec::new())),
        ];
        for (index, mutate) in mutations.into_iter().enumerate() {
            let mut log = create_log(&[SET_HOURS], &[SET_HOURS]);
            mutate(&mut log);
            assert!(!is_accepted(&log), "mutation {index}");
        }
    }

    #[test]
    fn discarded_newer_write_must_be_of_the_same_resolution() {
        let is_accepted_after = |newer, mutate: fn(&mut Log)| {
            let mut log = create_log(&[SET_HOURS], &[newer]);
            let fate = &mut log.writes[1].fate;
            (fate.outcome, fate.is_abandoned) = (None, true);
            fate.resolutions.push(create_resolution(1, Vec::new()));
            mutate(&mut log);
            is_accepted(&log)
        };
        assert!(is_accepted_after(SET_HOURS, |_| {}));
        assert!(!is_accepted_after(SET_STATUS, |_| {}));
        let mutations: [fn(&mut Log); 4] = [
            |log| log.writes[1].fate.is_abandoned = false,
            |log| log.writes[1].fate.resolutions.clear(),
            |log| log.writes[1].fate.resolutions[0] = create_resolution(2, Vec::new()),
            |log| log.writes[0].fate.resolutions[0].newer_writes.clear(),
        ];
        for (index, mutate) in mutations.into_iter().enumerate() {
            assert!(!is_accepted_after(SET_HOURS, mutate), "mutation {index}");
        }
    }

    #[test]
    fn changed_cell_of_the_local_run_needs_a_newer_assignment() {
        for (status, expected) in [("open", true), ("done", false)] {
            let mut log = create_log(&["UPDATE job SET hours = 7 WHERE hours = 3"], &[SET_HOURS]);
            let change = (Some(create_job("open", 3)), Some(create_job(status, 7)));
            log.writes[0].local_changes = Some([(("job", RowId::Rowid(2)), change)].into());
            assert_eq!(is_accepted(&log), expected, "{status}");
        }
    }

    #[test]
    fn increment_of_a_script_write_is_not_superseded() {
        for (mode, expected) in [(Checked, true), (Script, false)] {
            let increment = "UPDATE job SET hours = hours + 1 WHERE id = 2 RETURNING hours";
            let mut log = create_log(&[increment], &[SET_HOURS]);
            log.writes[0].mode = mode;
            assert_eq!(is_accepted(&log), expected, "{mode:?}");
        }
    }

    #[test]
    #[should_panic(expected = "P7: dropped")]
    fn audit_fails_for_a_dropped_write_that_is_partly_superseded() {
        create_audit(&create_log(&[SET_HOURS, SET_STATUS], &[SET_HOURS])).check_outcomes();
    }
}
