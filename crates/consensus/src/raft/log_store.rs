//! One group's view of the shared write-ahead log, as openraft requires it.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogState, RaftLogReader};

use super::{Entry, LogId, Types, Vote};
use crate::GroupId;
use crate::recovery::check_era;
use crate::wal::{Record, Wal};

/// The size at which a replication message stops taking entries.
const MAX_REPLICATION_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub(crate) struct LogStore {
    pub wal: Arc<Wal>,
    pub group_id: GroupId,
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(&index) => index,
            Bound::Excluded(&index) => index.saturating_add(1),
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(&index) => index.saturating_add(1),
            Bound::Excluded(&index) => index,
            Bound::Unbounded => u64::MAX,
        };
        Ok(self.wal.read_group(self.group_id, |log| log.get_entries(start..end, usize::MAX)))
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let range = start..end;
        Ok(self.wal.read_group(self.group_id, |log| log.get_entries(range, MAX_REPLICATION_BYTES)))
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.wal.read_group(self.group_id, |log| log.state.vote))
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(self.wal.read_group(self.group_id, |log| LogState {
            last_purged_log_id: log.state.purged,
            last_log_id: log.get_last_log_id(),
        }))
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        check_era(&self.wal, self.group_id, *vote)?;
        self.wal.write_record(self.group_id, Record::Vote(*vote));
        self.wal.flush().await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let record = Record::Append(entries.into_iter().collect());
        let callback = Box::new(move |result| callback.io_completed(result));
        self.wal.write_record_with_callback(self.group_id, record, callback);
        Ok(())
    }

    // Records become durable in order, so no later acknowledgement can overtake these two.
    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let next_index = last_log_id.map_or(0, |log_id| log_id.index + 1);
        self.wal.write_record(self.group_id, Record::TruncateFrom(next_index));
        Ok(())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        self.wal.write_record(self.group_id, Record::Purge(log_id));
        Ok(())
    }
}
