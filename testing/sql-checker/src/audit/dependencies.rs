//! A write commits only on the rows that its device showed, and after the writes that it used (P7, P8).

use lazypage_client::{Lsn, Outcome};

use super::Audit;
use crate::{
    content::{Change, Changes, list_changed_columns},
    workload::Write,
};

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
    /// Unless the application repeats it, a write follows the success of each one that it builds on.
    pub(super) fn check_dependencies(&mut self) {
        for (lsn, index) in self.commits.clone() {
            let write = &self.log.writes[index];
            if write.fate.repetition_count > 0 || !write.fate.resolutions.is_empty() {
                continue;
            }
            for earlier_index in &write.seen_writes {
                let earlier = &self.log.writes[*earlier_index];
                let changes = earlier.local_changes.as_ref().zip(write.local_changes.as_ref());
                if changes.is_some_and(|(earlier, later)| has_common_cell(earlier, later)) {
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

    /// Each row that `write` has changed or referenced is the one that its device showed.
    pub(super) fn check_named_rows(&mut self, lsn: Lsn, write: &Write) {
        for (key, tag) in write.named_rows.iter().filter(|_| write.is_checked()) {
            let found = self.contents[&(lsn - 1)].rows.get(key).map(|row| &row[0]);
            assert!(found == Some(tag), "P8: before LSN {lsn}, {key:?} is {found:?}: {write:?}");
            self.count_event("compared_named_rows", true);
        }
    }
}
