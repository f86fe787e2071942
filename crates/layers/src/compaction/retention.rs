//! The snapshots and records that compaction must preserve.

use std::ops::Range;
use std::sync::Arc;

use lazypage_core::Lsn;

use crate::LsnSet;

/// The retained snapshots of a volume and its record floor. The default retains everything.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Retention {
    retained_from: Lsn,
    /// Sorted, distinct and below `retained_from`.
    older_lsns: Arc<[Lsn]>,
    /// Disjoint from `older_lsns`. Only those below `retained_from` count.
    periodic_lsns: LsnSet,
    record_floor: Lsn,
}

impl Retention {
    /// Retains every snapshot from `retained_from` on, which must be at most the head, and those
    /// in `older_lsns`. Records with an LSN below `record_floor` may be dropped, except the commit
    /// records of retained snapshots.
    pub fn new(
        retained_from: Lsn,
        older_lsns: impl IntoIterator<Item = Lsn>,
        record_floor: Lsn,
    ) -> Self {
        let mut older_lsns: Vec<_> =
            older_lsns.into_iter().filter(|&lsn| lsn < retained_from).collect();
        older_lsns.sort_unstable();
        older_lsns.dedup();
        Self { retained_from, older_lsns: older_lsns.into(), record_floor, ..Self::default() }
    }

    /// Also retains `periodic_lsns`. The cost does not depend on their number.
    pub fn with_periodic_lsns(self, periodic_lsns: LsnSet) -> Self {
        let older_lsns = self.older_lsns.iter().copied();
        let older_lsns = older_lsns.filter(|&lsn| !periodic_lsns.contains(lsn)).collect();
        Self { older_lsns, periodic_lsns, ..self }
    }

    pub(crate) fn get_retained_from(&self) -> Lsn {
        self.retained_from
    }

    pub(crate) fn get_record_floor(&self) -> Lsn {
        self.record_floor
    }

    /// Returns the number of retained snapshots in `lsns`.
    pub(crate) fn count_retained(&self, lsns: Range<Lsn>) -> u64 {
        let count_below = |end: Lsn| {
            self.older_lsns.partition_point(|&lsn| lsn < end) as u64
                + self.periodic_lsns.count_below(end.min(self.retained_from))
                + end.saturating_sub(self.retained_from)
        };
        count_below(lsns.end).saturating_sub(count_below(lsns.start))
    }

    /// Returns whether a version that is visible in the snapshots `lsns` is needed.
    pub(crate) fn retains_any(&self, lsns: Range<Lsn>) -> bool {
        self.count_retained(lsns) > 0
    }
}
