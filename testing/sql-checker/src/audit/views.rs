//! A device shows its snapshot (P3), with every write of its own that the snapshot lacks (P9).

use super::{Audit, Outcome};
use crate::{content::Changes, workload::View};

impl Audit<'_> {
    pub(super) fn check_views(&mut self) {
        for view in &self.log.views {
            let Some(mut expected) = self.contents.get(&view.lsn).cloned() else { continue };
            let Some(own_changes) = self.list_own_changes(view) else { continue };
            let own_count = own_changes.len();
            own_changes.into_iter().for_each(|changes| expected.apply_changes(changes));
            let differences = view.content.list_changes(&expected);
            assert!(
                differences.is_empty(),
                "P3, P9: (shown, expected) on device {} at LSN {} with {own_count} own writes: {differences:?}",
                view.device_index,
                view.lsn,
            );
            self.count_event("compared_views", true);
            self.count_event("compared_views_with_own_writes", own_count > 0);
        }
    }

    /// Returns the changes of the writes that `view` must show above its snapshot, in order, if
    /// they are known.
    fn list_own_changes(&self, view: &View) -> Option<Vec<&Changes>> {
        let get_lsn = |index| self.commit_lsns.get(index).copied();
        let mut acknowledged: Vec<_> = view.finished_writes.iter().collect();
        acknowledged.retain(|index| get_lsn(index) > Some(view.lsn));
        acknowledged.sort_by_key(|index| get_lsn(index));
        // Another copy, or a later start of this one, may have committed such a write.
        let is_uncertain = |index: &&usize| {
            let fate = &self.log.writes[**index].fate;
            fate.is_shared || fate.may_be_dropped
        };
        // A write that changed nothing on a later snapshot can change this one.
        let has_unknown_changes = |index: &usize| {
            let write = &self.log.writes[*index];
            !write.is_checked()
                && matches!(write.fate.outcome, Some(Outcome::Unchanged { lsn, .. }) if lsn > view.lsn)
        };
        if acknowledged.iter().any(is_uncertain)
            || view.finished_writes.iter().any(has_unknown_changes)
        {
            return None;
        }
        let queued =
            view.queued_writes.iter().filter(|it| get_lsn(it).is_none_or(|it| it > view.lsn));
        let writes = acknowledged.into_iter().chain(queued).map(|index| &self.log.writes[*index]);
        writes.map(|write| write.local_changes.as_ref().filter(|_| write.is_checked())).collect()
    }
}
