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
        (self.cursor == self.target && snapshot.is_none_or(has_entry)).then(|| self.entries.clone())
    }
}
