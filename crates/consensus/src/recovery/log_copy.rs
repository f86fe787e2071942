//! Copies the end of the only log that reaches a recovery's bound, page by page.

use crate::NodeId;
use crate::entry::{Entry, LogId};
use crate::report::Page;
use crate::wal::GroupLog;

/// The entries are at most one replica's log, which every replica holds in memory.
pub(super) struct LogCopy {
    pub source: NodeId,
    /// The last entry to copy.
    pub target: LogId,
    /// The entry after which the next page should begin.
    cursor: LogId,
    /// The entry before `entries`.
    previous: Option<LogId>,
    entries: Vec<Entry>,
}

impl LogCopy {
    pub fn new(source: NodeId, target: LogId, own_last: LogId) -> Self {
        let (previous, entries) = (None, Vec::new());
        Self { source, target, cursor: own_last, previous, entries }
    }

    /// Returns the log id for the next query, unless the copy is complete.
    pub fn get_cursor(&self) -> Option<LogId> {
        (self.cursor != self.target).then_some(self.cursor)
    }

    /// Takes the awaited page. Returns false if it shows that the source's log has changed.
    pub fn add_page(&mut self, Page { previous, mut entries, .. }: Page) -> bool {
        entries.retain(|entry| entry.log_id <= self.target);
        let is_continuation = self.entries.is_empty() || previous == Some(self.cursor);
        let Some(last) = entries.last().filter(|_| is_continuation) else { return false };
        self.cursor = last.log_id;
        if self.entries.is_empty() {
            self.previous = previous;
        }
        self.entries.extend(entries);
        true
    }

    /// Returns the entries, if they are complete and `log` would then agree with the committed entry
    /// `snapshot`. They extend the log of a later leader than any entry that they replace.
    pub fn get_entries(&self, log: &GroupLog, snapshot: Option<LogId>) -> Option<Vec<Entry>> {
        let has_entry = |log_id: LogId| match self.previous {
            Some(previous) if log_id.index <= previous.index => {
                log_id == previous || (log.contains_log_id(log_id) && log.contains_log_id(previous))
            }
            _ => self.entries.iter().any(|entry| entry.log_id == log_id),
        };
        // The source may have purged its log since its report.
        let follows_log = || self.previous.is_none_or(|previous| log.contains_log_id(previous));
        (self.cursor == self.target && snapshot.map_or_else(follows_log, has_entry))
            .then(|| self.entries.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::EntryPayload;
    use crate::wal::Record;

    #[test]
    fn entries_after_a_gap_need_a_snapshot() {
        let create_id = |index| LogId::new(1, index);
        let create_entry = |index| Entry { log_id: create_id(index), payload: EntryPayload::Blank };
        let mut log = GroupLog::default();
        log.apply_record(Record::Append((0..=2).map(create_entry).collect()), 1);
        for (previous, snapshot, expected) in
            [(2, None, true), (5, None, false), (5, Some(5), true)]
        {
            let (cursor, entries) = (create_id(2), (previous + 1..=7).map(create_entry).collect());
            let mut copy = LogCopy::new(2, create_id(7), cursor);
            assert!(copy.add_page(Page { cursor, previous: Some(create_id(previous)), entries }));
            assert_eq!(copy.get_entries(&log, snapshot.map(create_id)).is_some(), expected);
        }
    }
}
