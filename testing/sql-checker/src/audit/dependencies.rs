//! A write commits only on the rows that its device showed, and after the writes that it used (P7, P8).

use lazypage_client::{Lsn, Outcome, Value};

use super::Audit;
use crate::{
    content::{Change, Changes, RowId, RowKey, list_changed_columns},
    workload::{Write, WriteIndex},
};

const FIRST_ALLOCATED_ROWID: i64 = 1 << 44;

/// Returns whether `later` changes a cell or a row that `earlier` has written.
fn has_common_cell(earlier: &Changes, later: &Changes) -> bool {
    let is_common = |earlier: &Change, later: &Change| match (earlier, later) {
        ((Some(first), Some(second)), (Some(third), Some(fourth))) => {
            let columns = list_changed_columns(first, second);
            list_changed_columns(third, fourth).iter().any(|index| columns.contains(index))
        }
        _ => true,
    };
    later.iter().any(|(key, change)| earlier.get(key).is_some_and(|it| is_common(it, change)))
}

impl Audit<'_> {
    /// Returns whether the write `index` committed before `lsn` regardless of its predecessors, and
    /// may have overwritten what `later` would otherwise have used of `earlier`.
    fn may_supersede(&self, index: WriteIndex, [earlier, later]: [&Changes; 2], lsn: Lsn) -> bool {
        let write = &self.log.writes[index];
        let is_between = |it: &Changes| has_common_cell(earlier, it) && has_common_cell(it, later);
        (!write.is_checked() || write.fate.repetition_count > 0)
            && self.commit_lsns.get(&index).is_some_and(|it| *it < lsn)
            && write.local_changes.as_ref().is_none_or(is_between)
    }

    /// Returns whether the row `key` got its tag in `lsn` by updates of the row that had `tag`.
    /// If a resolution keeps theirs and so omits a DELETE, a later INSERT of that key is an update.
    fn is_merged_row(&self, lsn: Lsn, key: &RowKey, tag: &Value) -> bool {
        let find_tag = |lsn| Some(self.contents.get(&lsn)?.rows.get(key).map(|row| &row[0]));
        let (mut later_tag, mut may_have_merged) = (find_tag(lsn).flatten(), false);
        for (commit_lsn, index) in self.commits.range(..=lsn).rev() {
            may_have_merged |= self.log.writes[*index].fate.has_kept_theirs();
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
            for (position, earlier_index) in write.seen_writes.iter().enumerate() {
                let earlier = &self.log.writes[*earlier_index];
                // The retry of another blocker releases a write, once the rest are discarded.
                if write.fate.was_blocked && earlier.fate.is_abandoned {
                    continue;
                }
                let changes = earlier.local_changes.as_ref().zip(write.local_changes.as_ref());
                let is_required = |(earlier, later): (&Changes, &Changes)| {
                    let mut intermediates = write.seen_writes[position + 1..].iter();
                    has_common_cell(earlier, later)
                        && !intermediates.any(|it| self.may_supersede(*it, [earlier, later], lsn))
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
    /// not commit it. Its upsert or INSERT OR IGNORE has then accepted the row that had this key.
    fn is_omitted_insert(&self, key: &RowKey, tag: &Value) -> bool {
        let Value::Text(text) = tag else { return false };
        let literal = format!("'{text}'");
        let has_tag = |write: &Write| write.statements.iter().any(|it| it.0.contains(&literal));
        let Some(index) = self.log.writes.iter().position(has_tag) else { return false };
        let content = self.commit_lsns.get(&index).and_then(|lsn| self.contents.get(lsn));
        let (write, row) = (&self.log.writes[index], content.and_then(|it| it.rows.get(key)));
        matches!(key.1, RowId::Rowid(rowid) if key.0 == "bonus" || rowid < FIRST_ALLOCATED_ROWID)
            && !write.is_checked()
            && !write.fate.is_abandoned
            && row.is_none_or(|row| row[0] != *tag)
    }

    /// Each row that `write` has changed or referenced is the one that its device showed.
    pub(super) fn check_named_rows(&mut self, lsn: Lsn, write: &Write) {
        for (key, tag) in write.named_rows.iter().filter(|_| write.is_checked()) {
            let found = self.contents[&(lsn - 1)].rows.get(key).map(|row| &row[0]);
            assert!(
                found == Some(tag)
                    || self.is_merged_row(lsn - 1, key, tag)
                    || self.is_omitted_insert(key, tag),
                "P8: before LSN {lsn}, {key:?} is {found:?}: {write:?}"
            );
            self.count_event("compared_named_rows", true);
        }
    }
}
