//! The replica handle: opening, syncing, going offline and status.

use std::{fmt, sync::Arc};

use lazypage_core::{
    Error, ErrorKind, Outcome, PageIndex, Result, SnapshotId, TransactionId,
    script::Script,
    transport::TrafficCounters,
    wire::{Frame, Operation, QueryRows, SnapshotInfo},
};
use lazypage_replica::{Device, DeviceStore, OutboxEntry, SyncId, SyncOutcome};

use crate::{
    Client, OutboxWrite, UploadProgress,
    engine::{Engine, Retry, Watcher},
    staleness::Timestamp,
};

/// Receives each page that a transaction reads from a snapshot.
pub type PageObserver = Arc<dyn Fn(&SnapshotInfo, PageIndex, &[u8]) + Send + Sync>;

/// Settings of one replica.
#[derive(Clone)]
pub struct ReplicaOptions {
    /// The size of the page cache on the device, besides the pages of pinned queries. The default
    /// is 256 MiB.
    pub cache_bytes: u64,
    /// For history checkers.
    pub page_observer: Option<PageObserver>,
}

impl Default for ReplicaOptions {
    fn default() -> Self {
        Self { cache_bytes: 256 << 20, page_observer: None }
    }
}

/// The network use during one call. It includes that of concurrent calls on the same [`Client`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Pages received, whole or as deltas.
    pub pages_fetched: u64,
    /// Bytes received.
    pub bytes_down: u64,
    /// Bytes sent.
    pub bytes_up: u64,
    /// Requests and handshakes.
    pub round_trips: u64,
}

impl Statistics {
    /// Returns the use since `earlier`, a value of [`Replica::get_statistics`].
    pub fn subtract_earlier(self, earlier: Self) -> Self {
        Self {
            pages_fetched: self.pages_fetched.saturating_sub(earlier.pages_fetched),
            bytes_down: self.bytes_down.saturating_sub(earlier.bytes_down),
            bytes_up: self.bytes_up.saturating_sub(earlier.bytes_up),
            round_trips: self.round_trips.saturating_sub(earlier.round_trips),
        }
    }
}

/// The result of a sync.
#[derive(Clone, Debug)]
pub struct SyncReport {
    /// The replica's snapshot, which includes every commit acknowledged before the sync began.
    pub snapshot: SnapshotInfo,
    /// The queued writes that were committed, each with the snapshot that it made.
    pub committed: Vec<(TransactionId, SnapshotId)>,
    /// The retried writes that another copy of the replica had committed by force. They are not in
    /// `committed`, since they may have stored other values than on this device.
    pub forced: Vec<(TransactionId, SnapshotId)>,
    /// Every write in the outbox that is refused, blocked or unknown, including earlier ones.
    pub refused: Vec<OutboxWrite>,
    /// The pinned queries that failed on this snapshot, by name.
    pub failed_pins: Vec<(String, Error)>,
    /// Whether this sync discarded the pages of a volume that had been re-created.
    pub was_reset: bool,
    /// The network use.
    pub statistics: Statistics,
}

/// What the report of a sync needs from its start.
pub(crate) struct SyncStart {
    time: Timestamp,
    statistics: Statistics,
    was_reset: bool,
    reset_count: u32,
    /// One for each write that was undecided.
    watchers: Vec<(TransactionId, Arc<Watcher>)>,
}

impl SyncStart {
    /// Returns whether `result` is a failure that a reset since this start has already resolved.
    pub fn is_obsolete(&self, engine: &Engine, result: &Result<SyncOutcome>) -> bool {
        result.as_ref().is_err_and(|error| error.kind == ErrorKind::VolumeRecreated)
            && engine.lock().state.get_reset_count() != self.reset_count
    }
}

/// A summary of a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaStatus {
    /// The confirmed snapshot. There is none before the first sync.
    pub snapshot: Option<SnapshotInfo>,
    /// Page versions on the device.
    pub resident_page_count: usize,
    /// Writes without an outcome.
    pub queued_write_count: usize,
    /// Writes that are refused, blocked or unknown.
    pub refused_write_count: usize,
    /// See [`Replica::set_offline`].
    pub is_offline: bool,
}

/// A device's partial copy of one volume. Clones share it, and the last one closes it.
#[derive(Clone)]
pub struct Replica {
    pub(crate) engine: Arc<Engine>,
    #[cfg(feature = "sql")]
    pub(crate) settings: crate::ConnectionSettings,
}

impl fmt::Debug for Replica {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_status().fmt(formatter)
    }
}

impl Engine {
    pub(crate) fn get_statistics(&self) -> Statistics {
        Statistics { pages_fetched: self.lock().fetched_page_count, ..self.client.get_statistics() }
    }
}

impl Client {
    /// Returns the network use so far, without `pages_fetched`.
    pub(crate) fn get_statistics(&self) -> Statistics {
        let TrafficCounters { bytes_down, bytes_up, round_trips } = self.transport.get_counters();
        Statistics { pages_fetched: 0, bytes_down, bytes_up, round_trips }
    }
}

impl Replica {
    pub(crate) fn open(
        client: Client,
        volume: &str,
        store: Arc<dyn DeviceStore>,
        options: ReplicaOptions,
    ) -> Result<Self> {
        Ok(Self {
            engine: Engine::open(client, volume, store, options)?,
            #[cfg(feature = "sql")]
            settings: Default::default(),
        })
    }

    /// Uploads the outbox, moves to the latest snapshot and refreshes the working set, usually in
    /// one round trip. If it fails, the old snapshot stays usable and the progress is kept.
    /// If the servers cannot decide a queued write, the replica still moves, and the sync fails.
    ///
    /// A sync recovers from `SnapshotExpired`. If the volume was re-created, one sync fails with
    /// `VolumeRecreated`, and the next starts afresh and marks the queued writes as unknown. After the
    /// restore of a backup, that error is only for a replica that has seen a lost commit, and the next
    /// sync reports each of its writes as committed or refused.
    pub fn sync(&self) -> Result<SyncReport> {
        self.sync_and_prefetch(&[])
    }

    /// Like [`Self::sync`], and fetches the pages of `scripts` in the same round trip.
    pub fn sync_and_prefetch(&self, scripts: &[Script]) -> Result<SyncReport> {
        let (report, _) =
            self.run_reported_sync(|device| device.request_sync(scripts.to_vec(), None))?;
        self.mark_report_delivered(&report);
        Ok(report)
    }

    /// Like [`Self::run_sync`], for a report that the application receives.
    pub(crate) fn run_reported_sync(
        &self,
        request_sync: impl Fn(&mut Device) -> SyncId,
    ) -> Result<(SyncReport, Option<Box<QueryRows>>)> {
        let last_sequence =
            self.engine.lock().state.iterate_undecided_entries().next_back().map(|it| it.sequence);
        let (mut report, rows) = self.run_sync(request_sync)?;
        self.engine.check_writes_are_decided(last_sequence.unwrap_or(0))?;
        report.refused = self.list_failed_writes();
        Ok((report, rows))
    }

    /// Like [`Self::sync_and_prefetch`], before a write that was composed earlier. That write is
    /// still refused if it names the rowid of an insert that this sync finds to be refused, so the
    /// report does not count as read: `refused` is empty.
    pub fn sync_before_write(&self, scripts: &[Script]) -> Result<SyncReport> {
        let result = self.run_sync(|device| device.request_sync(scripts.to_vec(), None));
        self.notify_refusal_observer();
        Ok(result?.0)
    }

    /// Passes the failed writes that the application has not listed to the client's observer.
    pub(crate) fn notify_refusal_observer(&self) {
        let Some(observer) = &self.engine.client.refusal_observer else { return };
        let state = &self.engine.lock().state;
        for entry in state.iterate_failed_entries().filter(|entry| !entry.is_reported) {
            if let Some(error) = entry.get_error().filter(|_| !state.is_claimed(entry.get_id())) {
                observer(&state.get_volume_ref().name, entry.get_id(), error);
            }
        }
    }

    /// Runs the sync that `request_sync` requests. The report's `refused` is empty.
    pub(crate) fn run_sync(
        &self,
        request_sync: impl Fn(&mut Device) -> SyncId,
    ) -> Result<(SyncReport, Option<Box<QueryRows>>)> {
        loop {
            let start = self.begin_sync()?;
            let result = self.engine.run_sync(&mut Retry::new(&self.engine), &request_sync);
            if !start.is_obsolete(&self.engine, &result) {
                return self.complete_sync(start, result);
            }
        }
    }

    /// Precedes the request of a sync that has a report. It resets the replica if that is due.
    pub(crate) fn begin_sync(&self) -> Result<SyncStart> {
        let statistics = self.engine.get_statistics();
        let time = Timestamp::read_clocks(&*self.engine.client.platform);
        self.engine.update(|shared| {
            if !shared.is_offline {
                shared.reset_if_due()?;
            }
            let ids: Vec<_> =
                shared.state.iterate_undecided_entries().map(OutboxEntry::get_id).collect();
            let watchers = ids.into_iter().map(|id| (id, shared.watch_write(id))).collect();
            Ok(SyncStart {
                time,
                statistics,
                was_reset: shared.state.has_unreported_reset(),
                reset_count: shared.state.get_reset_count(),
                watchers,
            })
        })
    }

    /// Returns the report of the sync that has ended with `result`. Its `refused` is empty.
    pub(crate) fn complete_sync(
        &self,
        SyncStart { time, statistics: start, was_reset, reset_count, watchers }: SyncStart,
        result: Result<SyncOutcome>,
    ) -> Result<(SyncReport, Option<Box<QueryRows>>)> {
        let engine = &self.engine;
        let SyncOutcome { snapshot, mut failed_pins, are_pins_traced, rows } =
            result.inspect_err(|error| {
                let state = &mut engine.lock().state;
                // After another thread's reset, the error concerns the previous volume.
                if error.kind == ErrorKind::VolumeRecreated
                    && state.get_reset_count() == reset_count
                {
                    state.schedule_reset();
                }
            })?;
        let mut shared = engine.lock();
        shared.last_sync_start = Some(time);
        shared.mark_moves_seen();
        drop(shared);
        if !are_pins_traced {
            #[cfg(feature = "sql")]
            self.trace_pins()?;
        }
        // A watch reports the failure of its pin by itself.
        failed_pins.retain(|(name, _)| engine.lock().state.get_pins().contains_key(name));
        let list_commits = |is_forced: bool| {
            Vec::from_iter(watchers.iter().filter_map(|(id, watcher)| match watcher.get()? {
                Outcome::Committed { snapshot, rows } if rows.is_forced() == is_forced => {
                    Some((*id, *snapshot))
                }
                _ => None,
            }))
        };
        let report = SyncReport {
            snapshot,
            committed: list_commits(false),
            forced: list_commits(true),
            refused: Vec::new(),
            failed_pins,
            was_reset,
            statistics: engine.get_statistics().subtract_earlier(start),
        };
        Ok((report, rows))
    }

    /// Waits until reads can show the writes acknowledged so far, but only while pages keep
    /// arriving. Reads do this by themselves; call it before closing, to keep those pages.
    pub fn wait_for_own_writes(&self) {
        self.engine.refresh_after_writes();
    }

    /// Downloads the exact list of changed pages, so that every other resident page can be read
    /// offline. A sync does this only for the working set, unless the list is short.
    pub fn revalidate_cache(&self) -> Result<()> {
        let mut shared = self.engine.lock_current();
        let (identity, until) = (shared.state.get_identity(), shared.state.get_lsn());
        let since = until.and_then(|lsn| shared.state.get_cache().find_oldest_unverified(lsn));
        drop(shared);
        let Some(since) = since else { return Ok(()) };
        for frame in self.engine.collect_reply(&Operation::Changes { since, until }, true)? {
            let mut shared = self.engine.lock();
            if let Frame::Changes { since, until, pages } = frame
                && shared.state.get_identity() == identity
            {
                shared.state.get_cache().apply_summary(since, until, pages);
            }
        }
        self.engine.lock().state.get_cache().sync()
    }

    /// Stops or resumes all use of the network.
    ///
    /// While offline, a read of a page that is not resident fails at once with `NotResident`, and
    /// writes are queued. Going offline fails the blocked calls with `Unavailable`, and frees the
    /// idle SQLite connections. It first waits for the pages of [`EarlyRows`](crate::EarlyRows).
    pub fn set_offline(&self, is_offline: bool) {
        self.engine.set_offline(is_offline);
        #[cfg(feature = "sql")]
        if is_offline {
            self.engine.connections.close_idle();
        }
    }

    /// Returns a summary of the replica, without using the network.
    pub fn get_status(&self) -> ReplicaStatus {
        let mut shared = self.engine.lock_current();
        let resident_page_count = shared.state.get_cache().get_page_count();
        ReplicaStatus {
            snapshot: shared.state.get_snapshot(),
            resident_page_count,
            queued_write_count: shared.state.get_queued_entry_count(),
            refused_write_count: shared.state.get_failed_entry_count(),
            is_offline: shared.is_offline,
        }
    }

    /// Returns how much of the queued writes the servers have stored. Another thread may call it
    /// while a sync uploads them.
    pub fn get_upload_progress(&self) -> UploadProgress {
        self.engine.lock_current().state.get_upload_progress()
    }

    /// Returns the network use so far.
    pub fn get_statistics(&self) -> Statistics {
        self.engine.get_statistics()
    }
}
