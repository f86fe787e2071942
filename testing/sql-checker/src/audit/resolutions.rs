//! A conflict shows the current values, and its resolution overwrites no others (P8).

use lazypage_client::{Lsn, Outcome, Resolution, RowCause, RowConflict, Value};
use xxhash_rust::xxh3::xxh3_64;

use super::{Audit, mask_changes};
use crate::{
    content::{Changes, Content, RENAMED_PART_TABLE, RowId, RowKey, list_changed_columns},
    workload::Write,
};

/// Returns the key of `row`, unless its table is internal.
pub(super) fn find_row_key(content: &Content, row: &RowConflict) -> Option<RowKey> {
    let name = if row.table == RENAMED_PART_TABLE { "part" } else { &row.table };
    let table = *content.columns.get_key_value(name)?.0;
    match (&row.key[..], table) {
        ([(_, Value::Text(name))], "counter") => Some((table, RowId::Name(name.clone()))),
        ([(_, Value::Integer(rowid))], _) if table != "counter" => {
            Some((table, RowId::Rowid(*rowid)))
        }
        _ => None,
    }
}

fn have_common_resolution(first: &Write, second: &Write) -> bool {
    let mut tokens = first.fate.resolutions.iter().map(|it| &it.token);
    tokens.any(|token| second.fate.resolutions.iter().any(|it| it.token == *token))
}

fn find_value<'a>(content: &'a Content, key: &RowKey, column: &str) -> Option<&'a Value> {
    let index = content.columns[key.0].iter().position(|name| name == column)?;
    content.rows.get(key)?.get(index)
}

/// A listing cuts the values of a side effect to at most 1 KiB, and appends a hash of the whole.
fn is_shown_as(value: &Value, shown: &Value) -> bool {
    let (Value::Text(text), Value::Text(shown_text)) = (value, shown) else {
        return value == shown;
    };
    // A recorded change has the first hash, and a sample the second.
    let hash = xxh3_64(text.as_bytes());
    let hashes = [hash, xxh3_64([0, 3, hash].map(u64::to_le_bytes).as_flattened())];
    let mut prefixes =
        hashes.iter().filter_map(|it| shown_text.strip_suffix(&format!("...{it:016x}")));
    value == shown || prefixes.any(|prefix| text.starts_with(prefix))
}

impl Audit<'_> {
    pub(super) fn check_listed_conflicts(&mut self) {
        for (lsn, row) in &self.log.listed_conflicts {
            let Some(content) = self.contents.get(lsn) else { continue };
            let Some(key) = find_row_key(content, row)
                .filter(|_| row.cause == RowCause::Assigned && !row.is_deleted_by_them)
            else {
                continue;
            };
            assert!(content.rows.contains_key(&key), "P8: LSN {lsn} lacks the row of {row:?}");
            for column in &row.columns {
                let value = find_value(content, &key, &column.name).unwrap_or(&column.theirs);
                assert!(*value == column.theirs, "P8: LSN {lsn} has {value:?}, not {row:?}");
            }
            self.count_event("compared_conflict_rows", true);
        }
    }

    pub(super) fn check_resolved_commit(&mut self, lsn: Lsn, write: &Write, changes: &Changes) {
        if write.fate.was_forced || write.mode == lazypage_client::WriteMode::Script {
            return;
        }
        if let Some(local_changes) = &write.local_changes {
            self.check_overwritten_values(lsn, write, local_changes, changes);
        }
        // Another copy may have committed it by a retry, which has the changes of the local run.
        let may_be_retry = write.fate.is_shared
            && write.fate.repetition_count > 1
            && write
                .local_changes
                .as_ref()
                .is_none_or(|it| mask_changes(it) == mask_changes(changes));
        if !may_be_retry {
            self.check_chosen_values(lsn, write);
        }
    }

    /// Returns the last commit before `lsn` that changed the value, if that is known.
    fn find_last_change(&self, lsn: Lsn, key: &RowKey, column_index: usize) -> Option<Lsn> {
        for earlier_lsn in (1..lsn).rev() {
            match self.changes.get(&earlier_lsn)?.get(key) {
                Some((Some(old), Some(new))) if old.get(column_index) == new.get(column_index) => {}
                Some(_) => return Some(earlier_lsn),
                None => {}
            }
        }
        None
    }

    /// Returns whether an earlier write of one of the resolutions of `write` has assigned `value` to the
    /// cell, and has succeeded. It changes nothing there if another device has just stored that value.
    fn is_assigned_earlier(
        &self,
        lsn: Lsn,
        write: &Write,
        (table, row_id): &RowKey,
        column_index: usize,
        value: &Value,
    ) -> bool {
        let column = self.contents[&lsn].columns.get(table).and_then(|it| it.get(column_index));
        let (Some(column), RowId::Rowid(rowid)) = (column, row_id) else { return false };
        let sql = format!("UPDATE {table} SET {column} = {value} WHERE id = {rowid}");
        self.log.writes.iter().any(|earlier| {
            let has_succeeded = match &earlier.fate.outcome {
                Some(Outcome::Committed { snapshot, .. }) => snapshot.lsn < lsn,
                Some(Outcome::Unchanged { lsn: unchanged_lsn, .. }) => *unchanged_lsn < lsn,
                _ => false,
            };
            has_succeeded
                && have_common_resolution(earlier, write)
                && earlier.statements.iter().any(|statement| statement.0 == sql)
        })
    }

    /// Returns whether the write of `lsn` has inserted the row `key` on the device, after the local run of
    /// an earlier write of its resolution had deleted that row with `value`. A resolution can leave out
    /// that deletion, and the insert then overwrites the values that the deletion has seen.
    fn is_seen_by_omitted_deletion(
        &self,
        lsn: Lsn,
        key: &RowKey,
        column_index: usize,
        value: &Value,
    ) -> bool {
        let write_index = self.commits[&lsn];
        let write = &self.log.writes[write_index];
        let find_local_change =
            |index: usize| self.log.writes[index].local_changes.as_ref()?.get(key);
        let is_omitted_deletion = |index: usize| {
            let earlier = &self.log.writes[index];
            let Some((Some(old), None)) = find_local_change(index) else { return false };
            let changes = self.commit_lsns.get(&index).and_then(|it| self.changes.get(it));
            old.get(column_index) == Some(value)
                && have_common_resolution(earlier, write)
                && !matches!(changes.and_then(|it| it.get(key)), Some((_, None)))
        };
        matches!(find_local_change(write_index), Some((None, Some(_))))
            && (0..write_index).any(is_omitted_deletion)
    }

    /// Another device's value may be replaced only if the local run saw it or a conflict showed
    /// it.
    fn check_overwritten_values(
        &mut self,
        lsn: Lsn,
        write: &Write,
        local_changes: &Changes,
        changes: &Changes,
    ) {
        for (key, (old, new)) in changes {
            let Some(old) = old else { continue };
            let local_change = local_changes.get(key);
            for index in list_changed_columns(old, new.as_ref().unwrap_or(&Vec::new())) {
                let Some(changed_lsn) = self.find_last_change(lsn, key, index) else { continue };
                let (value, writer) =
                    (old.get(index), &self.log.writes[self.commits[&changed_lsn]]);
                // A copy resolves the writes of the device that it was made from.
                let is_own = writer.device_index == write.device_index
                    || have_common_resolution(writer, write);
                let local_old = local_change.and_then(|(old, _)| old.as_ref());
                if is_own
                    || local_old.is_some_and(|it| it.get(index) == value)
                    || value.is_some_and(|it| self.is_assigned_earlier(lsn, write, key, index, it))
                    || value.is_some_and(|it| self.is_seen_by_omitted_deletion(lsn, key, index, it))
                {
                    continue;
                }
                let shows_value = |row: &RowConflict| match find_row_key(&self.contents[&lsn], row)
                {
                    Some(shown_key) if shown_key != *key => false,
                    // It stands for more differences than a listing holds.
                    None if row.key.is_empty() && row.columns.is_empty() => {
                        row.table.contains(key.0)
                    }
                    _ => {
                        let theirs = row.columns.iter().map(|column| &column.theirs);
                        theirs
                            .chain(row.key.iter().map(|(_, it)| it))
                            .any(|it| value.is_some_and(|value| is_shown_as(value, it)))
                    }
                };
                let is_known =
                    write.fate.resolutions.iter().flat_map(|it| &it.rows).any(shows_value);
                assert!(
                    is_known,
                    "P8: LSN {lsn} overwrites {value:?} in {key:?} from LSN {changed_lsn}, which was not shown: {write:?}"
                );
                self.count_event("overwritten_values_of_resolutions", true);
            }
        }
    }

    /// After a conflict of one write, each value that it showed is the chosen one.
    fn check_chosen_values(&mut self, lsn: Lsn, write: &Write) {
        let [resolved] = &write.fate.resolutions[..] else { return };
        let is_kept = |row: &RowConflict| {
            row.cause == RowCause::Assigned && !row.is_deleted_by_me && !row.is_deleted_by_them
        };
        let rows = resolved.rows.iter().zip(&resolved.row_resolutions);
        for (row, resolution) in rows.filter(|(row, _)| resolved.is_only_write && is_kept(row)) {
            let (before, after) = (&self.contents[&(lsn - 1)], &self.contents[&lsn]);
            let Some(key) = find_row_key(after, row) else { continue };
            for column in &row.columns {
                let Some(found) = find_value(after, &key, &column.name) else { continue };
                let expected = match resolution {
                    Resolution::KeepTheirs => find_value(before, &key, &column.name),
                    Resolution::Values(values) if values[0].0 == column.name => Some(&values[0].1),
                    // The write leaves out the assignment that a newer one has superseded.
                    _ if column.mine == column.theirs => find_value(before, &key, &column.name),
                    _ => Some(&column.mine),
                };
                assert!(
                    Some(found) == expected,
                    "P8: LSN {lsn} has {found:?} in {key:?}, not {expected:?}: {write:?}"
                );
            }
            self.count_event("compared_resolved_rows", true);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use super::*;
    use crate::{
        audit::fixtures::{create_audit, create_job, create_resolution, create_write, get_success},
        content::Change,
        schema::Template,
        workload::{INITIAL_LSN, Log},
    };

    /// Returns whether the exemption covers the value 3 of `hours` in job 2, once `mutate` has changed
    /// the earlier write.
    fn is_exempt(mutate: fn(&mut Write)) -> bool {
        let mut log = Log::default();
        for sql in ["UPDATE job SET hours = 3 WHERE id = 2", "DELETE FROM job WHERE id = 2"] {
            let mut write = create_write(&[sql]);
            write.fate.resolutions.push(create_resolution(1, Vec::new()));
            log.writes.push(write);
        }
        log.writes[0].fate.outcome = get_success();
        mutate(&mut log.writes[0]);
        let key = ("job", RowId::Rowid(2));
        create_audit(&log).is_assigned_earlier(INITIAL_LSN + 1, &log.writes[1], &key, 3, &3.into())
    }

    #[test]
    fn earlier_assignment_needs_the_same_cell_value_and_resolution() {
        assert!(is_exempt(|_| {}));
        let mutations: [fn(&mut Write); 6] = [
            |it| it.statements[0] = Template("UPDATE job SET hours = 4 WHERE id = 2".into()),
            |it| it.statements[0] = Template("UPDATE job SET hours = 3 WHERE id = 21".into()),
            |it| it.statements[0] = Template("UPDATE job SET customer_id = 3 WHERE id = 2".into()),
            |it| it.fate.resolutions[0] = create_resolution(2, Vec::new()),
            |it| it.fate.outcome = None,
            |it| {
                let (lsn, rows) = (INITIAL_LSN + 1, Default::default());
                it.fate.outcome = Some(Outcome::Unchanged { lsn, rows });
            },
        ];
        for (index, mutate) in mutations.into_iter().enumerate() {
            assert!(!is_exempt(mutate), "mutation {index}");
        }
    }

    /// Checks a commit that replaces the status 'open' of another device, in job 2. Write 1 has deleted
    /// that job on the device, and write 2 has inserted it. `mutate` changes the writes.
    fn check_reinserted_row(mutate: fn(&mut [Write]), is_deletion_committed: bool) {
        let key = ("job", RowId::Rowid(2));
        let create_changes = |old, new| Changes::from([(key.clone(), (old, new))]);
        let (base, mine) = (Some(create_job("open", 3)), Some(create_job("done", 3)));
        let mut log = Log::default();
        log.writes = Vec::from_iter((0..3).map(|_| create_write(&[])));
        log.writes[0].device_index = 1;
        log.writes[1].local_changes = Some(create_changes(base.clone(), None));
        log.writes[2].local_changes = Some(create_changes(None, mine.clone()));
        for write in &mut log.writes[1..] {
            write.fate.resolutions.push(create_resolution(1, Vec::new()));
        }
        mutate(&mut log.writes);
        let (mut audit, lsn) = (create_audit(&log), INITIAL_LSN + 1);
        audit.commits = [(INITIAL_LSN, 0), (lsn, 2)].into();
        audit.changes.insert(INITIAL_LSN, create_changes(None, base.clone()));
        if is_deletion_committed {
            audit.commit_lsns.insert(1, INITIAL_LSN - 1);
            audit.changes.insert(INITIAL_LSN - 1, create_changes(base.clone(), None));
        }
        audit.check_resolved_commit(lsn, &log.writes[2], &create_changes(base, mine));
    }

    fn get_local_change(write: &mut Write) -> &mut Change {
        write.local_changes.as_mut().unwrap().values_mut().next().unwrap()
    }

    #[test]
    fn insert_overwrites_only_what_an_omitted_deletion_of_its_resolution_has_seen() {
        check_reinserted_row(|_| {}, false);
        let mutations: [fn(&mut [Write]); 6] = [
            |it| get_local_change(&mut it[1]).0 = Some(create_job("paused", 3)),
            |it| get_local_change(&mut it[1]).1 = Some(create_job("open", 4)),
            |it| get_local_change(&mut it[2]).0 = Some(create_job("paused", 3)),
            |it| it[1].fate.resolutions[0] = create_resolution(2, Vec::new()),
            |it| it[1].local_changes = None,
            |it| {
                let change = get_local_change(&mut it[1]).clone();
                it[1].local_changes = Some([(("job", RowId::Rowid(3)), change)].into());
            },
        ];
        let assert_violation = |mutate, is_deletion_committed| {
            let result = catch_unwind(move || check_reinserted_row(mutate, is_deletion_committed));
            let message = result.unwrap_err().downcast::<String>().unwrap();
            assert!(message.contains("which was not shown"), "{message}");
        };
        mutations.into_iter().for_each(|mutate| assert_violation(mutate, false));
        assert_violation(|_| {}, true);
    }
}
