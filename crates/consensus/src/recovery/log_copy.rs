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
    /// The source's log has changed, so some leader has replicated since its report.
    is_abandoned: bool,
}

impl LogCopy {
    pub fn new(source: NodeId, target: LogId, own_last: LogId) -> Self {
        let (previous, entries) = (None, Vec::new());
        Self { source, target, cursor: own_last, previous, entries, is_abandoned: false }
    }

    /// Returns the log id for the next query, unless the copy has ended.
    pub fn get_cursor(&self) -> Option<LogId> {
        (!self.is_abandoned && self.cursor != self.target).then_some(self.cursor)
    }

    /// Returns whether `page` was the awaited one.
    pub fn add_page(&mut self, Page { cursor, previous, mut entries }: Page) -> bool {
        if self.get_cursor() != Some(cursor) {
            return false;
        }
        entries.retain(|entry| entry.log_id <= self.target);
        match entries.last().filter(|_| self.entries.is_empty() || previous == Some(cursor)) {
            Some(last) => self.cursor = last.log_id,
            None => self.is_abandoned = true,
        }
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
