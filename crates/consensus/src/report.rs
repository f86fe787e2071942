//! The answer to a recovery query.

use std::collections::BTreeSet;

use lazypage_format::Optional;
use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::entry::{Entry, LogId, Snapshot, Vote};
use crate::era::{get_era_start, get_first_term_of_era};
use crate::wal::{GroupLog, HardState, LogBound};

/// The size at which a report stops taking entries.
const MAX_PAGE_BYTES: usize = 1 << 20;

/// Consecutive entries of the reporting replica's log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    /// The log id in the query.
    pub cursor: LogId,
    /// The entry before `entries`.
    pub previous: Option<LogId>,
    pub entries: Vec<Entry>,
}

/// A replica's durable state, as it answers a recovery query.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub is_trusted: bool,
    pub vote: Option<Vote>,
    pub last_log_id: Option<LogId>,
    pub bound: Option<LogBound>,
    pub snapshot: Option<Snapshot>,
    /// The voters before the membership in `bound`, unless a snapshot covers the change.
    pub previous_voters: BTreeSet<NodeId>,
    /// From a running leader: no later entry of its term or an earlier one is committed, or ever
    /// will be, by an acknowledgement that the querying replica sent before its restart.
    pub leader_bound: Option<LogId>,
    /// Whether the reporting process has completed its own recovery.
    pub is_running: bool,
    /// Present if the query asked for entries.
    pub page: Option<Page>,
    pub fork_points: Vec<LogId>,
    /// Whether the sync record has shown that the reporting replica's disk is no older copy.
    #[serde(with = "Optional::<10>")]
    pub has_verified_log: bool,
}

impl Report {
    pub fn from_log(log: &GroupLog) -> Self {
        let HardState { is_trusted, vote, snapshot, .. } = log.state.clone();
        let bound = log.get_upper_bound();
        let previous_voters =
            bound.as_ref().map(|it| log.list_previous_voters(&it.membership)).unwrap_or_default();
        let last_log_id = log.get_last_log_id();
        Self {
            is_trusted,
            vote,
            last_log_id,
            bound,
            snapshot,
            previous_voters,
            fork_points: log.fork_points.clone(),
            ..Self::default()
        }
    }

    /// Returns whether the log is more recent than the part of its era that a history with
    /// `fork_points` contains. The entries of a force without an election do not count.
    pub fn has_entries_after(&self, fork_points: &[LogId]) -> bool {
        let is_force_entry = |term| term > 0 && term == get_first_term_of_era(term);
        let mut log_ids = self.last_log_id.iter().chain(self.fork_points.iter().rev());
        let last = self.last_log_id.and(log_ids.find(|log_id| !is_force_entry(log_id.term)));
        last.is_some_and(|last| {
            let era_start = get_era_start(last.term);
            !fork_points.iter().any(|fork| get_era_start(fork.term) == era_start && last <= fork)
        })
    }

    /// Adds the next entries of `log` that a log which ends at `cursor` lacks. If `log` does not
    /// contain `cursor`, they are its first entries.
    pub fn attach_page(&mut self, log: &GroupLog, cursor: LogId) {
        let previous = Some(cursor).filter(|it| log.contains_log_id(*it)).or(log.state.purged);
        let range = previous.map_or(0, LogId::get_end)..u64::MAX;
        self.page =
            Some(Page { cursor, previous, entries: log.get_entries(range, MAX_PAGE_BYTES) });
    }

    pub fn estimate_entry_bytes(&self) -> usize {
        self.page.iter().flat_map(|page| &page.entries).map(Entry::estimate_bytes).sum()
    }
}
