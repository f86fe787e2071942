//! A write commits only on the rows that its device showed, and after the writes that it used (P7, P8).

use lazypage_client::{Lsn, Outcome, Resolution, RowCause, Value, WriteMode};

use super::{Audit, resolutions::find_row_key};
use crate::{
    content::{Change, Changes, RowId, RowKey, list_changed_columns},
    workload::{ConflictResolution, Write, WriteIndex},
};

const FIRST_ALLOCATED_ROWID: i64 = 1 << 44;

/// Returns whether `change` writes the cell `column_index`. An insert or a delete writes each cell.
fn writes_cell(change: &Change, column_index: usize) -> bool {
    match change {
        (Some(old), Some(new)) => list_changed_columns(old, new).contains(&column_index),
        _ => true,
    }
}

/// Returns the row and the column index of each cell that both `earlier` and `later` write.
fn list_common_cells<'a>(earlier: &Changes, later: &'a Changes) -> Vec<(&'a RowKey, usize)> {
    let mut cells = Vec::new();
    for (key, change @ (old, new)) in later {
        let Some(earlier_change) = earlier.get(key) else { continue };
        let column_count = old.iter().chain(new).map(Vec::len).max().unwrap_or(0);
        let is_common = |it: &usize| writes_cell(earlier_change, *it) && writes_cell(change, *it);
        cells.extend((0..column_count).filter(is_common).map(|index| (key, index)));
    }
    cells
}

impl Audit<'_> {
    /// Returns whether the write `index` committed before `lsn` regardless of its predecessors, and
    /// may have overwritten the cell `column_index` of `key`.
    fn may_supersede(
        &self,
        index: WriteIndex,
        key: &RowKey,
        column_index: usize,
        lsn: Lsn,
    ) -> bool {
        let write = &self.log.writes[index];
        let has_cell = |it: &Changes| it.get(key).is_some_and(|it| writes_cell(it, column_index));
        (!write.is_checked() || write.fate.repetition_count > 0)
            && self.commit_lsns.get(&index).is_some_and(|it| *it < lsn)
            && write.local_changes.as_ref().is_none_or(has_cell)
    }

    /// Returns whether one of `resolutions` has kept theirs for the row `key`, for a row whose trigger
    /// or cascade can reach it, or for a read or side effect, which omits whole statements.
    fn may_omit_row(&self, resolutions: &[ConflictResolution], key: &RowKey) -> bool {
        let mut rows = resolutions.iter().flat_map(|it| it.rows.iter().zip(&it.row_resolutions));
        let content = self.contents.values().next().expect("the observer has a snapshot");
        rows.any(|(row, resolution)| {
            let is_reached = match row.table.as_str() {
                "customer" => ["job", "note", "bonus", "audit", "counter"].contains(&key.0),
                "job" => ["note", "bonus", "audit", "counter"].contains(&key.0),
                "note" => key.0 == "counter",
                _ => false,
            };
            *resolution == Resolution::KeepTheirs
                && (row.cause != RowCause::Assigned
                    || is_reached
                    || find_row_key(content, row).is_none_or(|it| it == *key))
        })
    }

    /// Returns whether the row `key` got its tag in `lsn` by updates of the row that had `tag`.
    /// If a resolution keeps theirs and so omits a DELETE, a later INSERT of that key is an update.
    /// So is the resolved INSERT of a key that both devices have inserted.
    fn is_merged_row(&self, lsn: Lsn, key: &RowKey, tag: &Value) -> bool {
        let find_tag = |lsn| Some(self.contents.get(&lsn)?.rows.get(key).map(|row| &row[0]));
        let (mut later_tag, mut may_have_merged) = (find_tag(lsn).flatten(), false);
        for (commit_lsn, index) in self.commits.range(..=lsn).rev() {
            let resolutions = &self.log.writes[*index].fate.resolutions;
            let mut rows = resolutions.iter().flat_map(|it| &it.rows);
            may_have_merged |= self.may_omit_row(resolutions, key)
                || rows.any(|row| {
                    row.is_inserted_by_them
                        && find_row_key(&self.contents[&lsn], row).as_ref() == Some(key)
                });
            let Some(earlier_tag) = find_tag(commit_lsn - 1) else { continue };
            if later_tag.is_none() || (earlier_tag != later_tag && !may_have_merged) {
                return false;
            }
            if earlier_tag == Some(tag) {
                return true;
            }
            (later_tag, may_have_merged) = (earlier_tag, false);
        }
        false
    }

    /// Unless the application repeats it, a write follows the success of each one that it builds on.
    pub(super) fn check_dependencies(&mut self) {
        for (lsn, index) in self.commits.clone() {
            let write = &self.log.writes[index];
            if write.fate.repetition_count > 0 || !write.fate.resolutions.is_empty() {
                continue;
            }
            for (position, (earlier_index, resolution_count)) in
                write.seen_writes.iter().enumerate()
            {
                let earlier = &self.log.writes[*earlier_index];
                // The retry of another blocker releases a write, once the rest are discarded.
                let is_released = write.fate.possible_blockers.iter().any(|(index, count)| {
                    index != earlier_index && self.log.writes[*index].fate.repetition_count > *count
                });
                if is_released && earlier.fate.is_abandoned {
                    continue;
                }
                let changes = earlier.local_changes.as_ref().zip(write.local_changes.as_ref());
                let resolutions = &earlier.fate.resolutions[..*resolution_count];
                let is_required = |(earlier, later): (&Changes, &Changes)| {
                    list_common_cells(earlier, later).into_iter().any(|(key, column_index)| {
                        let mut intermediates = write.seen_writes[position + 1..].iter();
                        !self.may_omit_row(resolutions, key)
                            && !intermediates
                                .any(|it| self.may_supersede(it.0, key, column_index, lsn))
                    })
                };
                if changes.is_some_and(is_required) {
                    assert!(
                        self.commit_lsns.get(earlier_index).is_some_and(|it| *it < lsn)
                            || matches!(earlier.fate.outcome, Some(Outcome::Unchanged { .. })),
                        "P7: LSN {lsn} lacks a write that it builds on: {write:?} after {earlier:?}"
                    );
                    self.count_event("compared_dependencies", true);
                }
            }
        }
    }

    /// Returns whether an unchecked write showed a row with `tag` under the explicit `key`, and did
    /// not commit it. Its upsert or INSERT OR IGNORE has then accepted the row that has this key at `lsn`.
    fn is_omitted_insert(&self, lsn: Lsn, key: &RowKey, tag: &Value) -> bool {
        let Value::Text(text) = tag else { return false };
        let literal = format!("'{text}'");
        let has_tag = |write: &Write| write.statements.iter().any(|it| it.0.contains(&literal));
        let Some(index) = self.log.writes.iter().position(has_tag) else { return false };
        let content = self.commit_lsns.get(&index).and_then(|lsn| self.contents.get(lsn));
        let (write, row) = (&self.log.writes[index], content.and_then(|it| it.rows.get(key)));
        matches!(key.1, RowId::Rowid(rowid) if key.0 == "bonus" || rowid < FIRST_ALLOCATED_ROWID)
            && !write.is_checked()
            && !write.fate.is_abandoned
            && row.map_or(content.is_none(), |row| {
                let found = self.contents[&lsn].rows.get(key).map(|row| &row[0]);
                row[0] != *tag && (found == Some(&row[0]) || self.is_merged_row(lsn, key, &row[0]))
            })
    }

    /// Returns whether the row `key` with `found_tag` is from an upsert of that explicit key, in a `script`
    /// write that `write` has seen. The device showed an update, but the server had no such row.
    fn is_inserted_by_seen_upsert(&self, write: &Write, key: &RowKey, found_tag: &Value) -> bool {
        let (table, RowId::Rowid(rowid)) = key else { return false };
        let prefix = format!("INSERT INTO {table} VALUES ({found_tag}, {rowid}, ");
        let mut seen_writes = write.seen_writes.iter().map(|(index, _)| &self.log.writes[*index]);
        seen_writes.any(|seen| {
            let mut statements = seen.statements.iter().map(|statement| &statement.0);
            seen.mode == WriteMode::Script
                && statements.any(|sql| sql.starts_with(&prefix) && sql.contains(" DO UPDATE "))
        })
    }

    /// Each row that `write` has changed or referenced is the one that its device showed.
    pub(super) fn check_named_rows(&mut self, lsn: Lsn, write: &Write) {
        for (key, tag) in write.named_rows.iter().filter(|_| write.is_checked()) {
            let found = self.contents[&(lsn - 1)].rows.get(key).map(|row| &row[0]);
            assert!(
                found == Some(tag)
                    || self.is_merged_row(lsn - 1, key, tag)
                    || self.is_omitted_insert(lsn - 1, key, tag)
                    || found.is_some_and(|it| self.is_inserted_by_seen_upsert(write, key, it)),
                "P8: before LSN {lsn}, {key:?} is {found:?}: {write:?}"
            );
            self.count_event("compared_named_rows", true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        audit::fixtures::{create_audit, create_write},
        workload::Log,
    };

    /// Returns whether the exemption covers row 2 with the tag `s1.1`, once `mutate` has changed the
    /// upsert or the later write.
    fn is_exempt(mutate: fn(&mut Write, &mut Write)) -> bool {
        let sql = "INSERT INTO bonus VALUES ('s1.1', 2, 5) ON CONFLICT DO UPDATE SET amount = 5";
        let mut upsert = Write { mode: WriteMode::Script, ..create_write(&[sql]) };
        let mut later = Write { seen_writes: vec![(0, 0)], ..create_write(&[]) };
        mutate(&mut upsert, &mut later);
        let (mut log, key) = (Log::default(), ("bonus", RowId::Rowid(2)));
        log.writes.push(upsert);
        create_audit(&log).is_inserted_by_seen_upsert(&later, &key, &"s1.1".into())
    }

    #[test]
    fn replaced_row_must_be_from_a_seen_script_upsert_of_its_key() {
        assert!(is_exempt(|_, _| {}));
        let mutations: [fn(&mut Write, &mut Write); 5] = [
            |_, later| later.seen_writes.clear(),
            |it, _| it.mode = WriteMode::Checked,
            |it, _| it.statements[0].0 = it.statements[0].0.replace("s1.1", "s2.1"),
            |it, _| it.statements[0].0 = it.statements[0].0.replace(", 2,", ", NULL,"),
            |it, _| it.statements[0].0 = "INSERT INTO bonus VALUES ('s1.1', 2, 5)".into(),
        ];
        for (index, mutate) in mutations.into_iter().enumerate() {
            assert!(!is_exempt(mutate), "mutation {index}");
        }
    }
}
