//! The in-memory log of one group, and the records that change it.
//!
//! The same function applies a record when it is written and when it is replayed.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::entry::{Entry, EntryPayload, LogId, Payload, Snapshot, StoredMembership, Vote};
use crate::incarnation::{Incarnation, Incarnations};

/// What a replica may once have acknowledged and does not hold now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogBound {
    pub log_id: LogId,
    pub membership: StoredMembership,
}

/// Everything that is stored for a group, apart from its entries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub vote: Option<Vote>,
    /// The last entry that was removed from the front of the log.
    pub purged: Option<LogId>,
    /// The newest snapshot known. It covers `purged`, and may be ahead of the log.
    pub snapshot: Option<Snapshot>,
    /// Cleared when the log reaches it.
    pub bound: Option<LogBound>,
    /// The group was bootstrapped or recovered on this disk, and no loss was detected since.
    pub is_trusted: bool,
    /// The incarnation that completed the last recovery, or 0 if the log may have lost records since.
    pub recovered_incarnation: Incarnation,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Record {
    /// Replaces the hard state.
    State(Box<HardState>),
    Vote(Vote),
    /// Consecutive entries. They replace any entries from the first one's index on.
    Append(Vec<Entry>),
    TruncateFrom(u64),
    Purge(LogId),
    Snapshot(Box<Snapshot>),
    /// Replaces the incarnations of the nodes that it names.
    Incarnations(Incarnations),
    /// Replaces [`GroupLog::fork_points`].
    ForkPoints(Vec<LogId>),
}

#[derive(Clone, Debug, Default)]
pub(crate) struct GroupLog {
    pub state: HardState,
    pub incarnations: Incarnations,
    /// For each force in this log's history, in order, the last entry before it.
    pub fork_points: Vec<LogId>,
    /// Consecutive entries, each with the segment that holds it.
    entries: VecDeque<(u64, Entry)>,
    entry_bytes: usize,
}

impl GroupLog {
    /// Applies `record`, which is stored in `segment`.
    pub fn apply_record(&mut self, record: Record, segment: u64) {
        match record {
            Record::State(state) => self.state = *state,
            Record::Vote(vote) => self.state.vote = Some(vote),
            Record::Append(entries) => {
                entries.into_iter().for_each(|entry| self.append_entry(entry, segment));
            }
            Record::TruncateFrom(index) => self.truncate_from(index),
            Record::Purge(log_id) => self.state.purged = self.state.purged.max(Some(log_id)),
            Record::Snapshot(snapshot) => snapshot.merge_into(&mut self.state.snapshot),
            Record::Incarnations(incarnations) => self.incarnations.extend(incarnations),
            Record::ForkPoints(fork_points) => self.fork_points = fork_points,
        }
        let purged_index = self.state.purged.map(|log_id| log_id.index);
        while let Some((_, entry)) =
            self.entries.pop_front_if(|(_, entry)| Some(entry.log_id.index) <= purged_index)
        {
            self.entry_bytes -= entry.estimate_bytes();
        }
        let last_log_id = self.get_last_log_id();
        self.state.bound.take_if(|bound| Some(bound.log_id) <= last_log_id);
    }

    fn append_entry(&mut self, entry: Entry, segment: u64) {
        self.truncate_from(entry.log_id.index);
        // Replay sees a gap where reclaimed segments held entries that a later record purges.
        if self.entries.back().is_some_and(|(_, last)| last.log_id.index + 1 != entry.log_id.index)
        {
            self.truncate_from(0);
        }
        if let EntryPayload::Normal(Payload::Snapshot(snapshot)) = &entry.payload {
            snapshot.merge_into(&mut self.state.snapshot);
        }
        self.entry_bytes += entry.estimate_bytes();
        self.entries.push_back((segment, entry));
    }

    fn truncate_from(&mut self, index: u64) {
        while let Some((_, entry)) =
            self.entries.pop_back_if(|(_, entry)| entry.log_id.index >= index)
        {
            self.entry_bytes -= entry.estimate_bytes();
        }
    }

    /// Marks the log as incomplete. Entries are kept if they follow the purged prefix.
    pub fn mark_damaged(&mut self) {
        self.state.is_trusted = false;
        if self.has_gap() {
            self.truncate_from(0);
        }
    }

    /// Whether entries are missing between the purged prefix and the first entry.
    pub fn has_gap(&self) -> bool {
        self.entries.front().is_some_and(|(_, first)| first.log_id.index != self.get_first_index())
    }

    /// Returns the index after the purged prefix.
    pub fn get_first_index(&self) -> u64 {
        self.state.purged.map_or(0, LogId::get_end)
    }

    /// Returns the index of the next entry.
    pub fn get_end(&self) -> u64 {
        self.get_last_log_id().map_or(0, LogId::get_end)
    }

    pub fn is_purged(&self, log_id: LogId) -> bool {
        log_id.index < self.get_first_index()
    }

    /// Returns the id of the entry at `index`, if it is in the log or the last one purged.
    pub fn get_log_id(&self, index: u64) -> Option<LogId> {
        let first_index = self.entries.front().map_or(0, |(_, entry)| entry.log_id.index);
        let offset = index.checked_sub(first_index).and_then(|it| usize::try_from(it).ok());
        let logged = offset.and_then(|it| self.entries.get(it)).map(|(_, entry)| entry.log_id);
        logged.or(self.state.purged.filter(|log_id| log_id.index == index))
    }

    /// Returns the last entry that this log may share with one that ends at `other`.
    pub fn find_last_candidate(&self, other: LogId) -> Option<LogId> {
        let is_candidate =
            |log_id: &LogId| log_id.index <= other.index && log_id.term <= other.term;
        match self.entries.partition_point(|(_, entry)| is_candidate(&entry.log_id)) {
            0 => self.state.purged.filter(is_candidate),
            count => Some(self.entries[count - 1].1.log_id),
        }
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.back().map(|(_, entry)| entry.log_id).or(self.state.purged)
    }

    /// Iterates over the memberships in the log and then the snapshot's, newest first.
    pub fn iter_memberships(&self) -> impl Iterator<Item = StoredMembership> {
        let logged = self.entries.iter().rev().filter_map(|(_, entry)| match &entry.payload {
            EntryPayload::Membership(configuration) => Some(StoredMembership {
                log_id: Some(entry.log_id),
                configuration: configuration.clone(),
            }),
            _ => None,
        });
        logged.chain(self.state.snapshot.iter().map(|snapshot| snapshot.membership.clone()))
    }

    /// Returns the newest membership in the log or the snapshot.
    pub fn get_membership(&self) -> StoredMembership {
        self.iter_memberships().next().unwrap_or_default()
    }

    /// Returns the voters of the membership that precedes `membership` in this log.
    pub fn list_previous_voters(&self, membership: &StoredMembership) -> BTreeSet<NodeId> {
        let mut older = self.iter_memberships().skip_while(|it| it.log_id != membership.log_id);
        let previous = older.find(|it| it.log_id < membership.log_id);
        previous.iter().flat_map(|it| it.configuration.list_voters()).collect()
    }

    /// Returns the last log id that this replica may ever have acknowledged, and its membership.
    pub fn get_upper_bound(&self) -> Option<LogBound> {
        let own_membership = self.iter_memberships().next();
        let HardState { snapshot, bound, .. } = &self.state;
        let membership = own_membership
            .into_iter()
            .chain(snapshot.iter().map(|snapshot| snapshot.membership.clone()))
            .chain(bound.iter().map(|bound| bound.membership.clone()))
            .max_by_key(|membership| membership.log_id)?;
        let log_id = self
            .get_last_log_id()
            .max(snapshot.as_ref().map(|snapshot| snapshot.log_id))
            .max(bound.as_ref().map(|bound| bound.log_id))?;
        Some(LogBound { log_id, membership })
    }

    /// Returns the entries in `range`, up to the first that brings their size to `max_bytes`.
    pub fn get_entries(&self, range: Range<u64>, max_bytes: usize) -> Vec<Entry> {
        let first_index = self.entries.front().map_or(0, |(_, entry)| entry.log_id.index);
        let to_offset =
            |index: u64| index.saturating_sub(first_index).min(self.entries.len() as u64) as usize;
        let start = to_offset(range.start);
        let mut entries = Vec::new();
        let mut byte_count = 0;
        for (_, entry) in self.entries.range(start..to_offset(range.end).max(start)) {
            entries.push(entry.clone());
            byte_count += entry.estimate_bytes();
            if byte_count >= max_bytes {
                break;
            }
        }
        entries
    }

    pub fn contains_log_id(&self, log_id: LogId) -> bool {
        self.get_log_id(log_id.index) == Some(log_id)
    }

    pub fn get_entry_bytes(&self) -> usize {
        self.entry_bytes
    }

    /// Returns the size of the entries after `index`.
    pub fn count_bytes_after(&self, index: Option<u64>) -> usize {
        let entries = self.entries.iter().map(|(_, entry)| entry);
        let earlier = entries.take_while(|entry| Some(entry.log_id.index) <= index);
        self.entry_bytes - earlier.map(Entry::estimate_bytes).sum::<usize>()
    }

    /// Returns the oldest segment that holds one of the entries.
    pub fn get_oldest_segment(&self) -> Option<u64> {
        self.entries.front().map(|(segment, _)| *segment)
    }
}
