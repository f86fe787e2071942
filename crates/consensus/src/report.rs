//! The answer to a recovery query.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::entry::{Entry, LogId, Snapshot, Vote};
use crate::wal::{GroupLog, HardState, LogBound};

/// The limit on the entries in a report. A replica that lacks more gets them from the next leader.
const MAX_SUFFIX_BYTES: usize = 1 << 20;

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
    /// All entries after the querying replica's last one, or none.
    pub suffix: Vec<Entry>,
}

impl Report {
    pub fn from_log(log: &GroupLog) -> Self {
        let HardState { is_trusted, vote, snapshot, .. } = log.state.clone();
        let bound = log.get_upper_bound();
        let previous_voters =
            bound.as_ref().map(|it| log.list_previous_voters(&it.membership)).unwrap_or_default();
        let last_log_id = log.get_last_log_id();
        Self { is_trusted, vote, last_log_id, bound, snapshot, previous_voters, ..Self::default() }
    }

    /// Adds the entries of `log` after `previous`, if `log` contains it and all of them fit.
    pub fn attach_suffix(&mut self, log: &GroupLog, previous: LogId) {
        if log.contains_log_id(previous) {
            self.suffix = log.get_entries(previous.index + 1..u64::MAX, MAX_SUFFIX_BYTES);
        }
        if self.estimate_entry_bytes() >= MAX_SUFFIX_BYTES {
            self.suffix.clear();
        }
    }

    pub fn estimate_entry_bytes(&self) -> usize {
        self.suffix.iter().map(Entry::estimate_bytes).sum()
    }
}
