//! Drives one replica as an application would, and records what it showed.

mod refusals;
mod writes;

use std::{sync::Arc, time::Duration};

use lazypage_client::{
    Client, DeviceStore, EarlyRows, Error, ErrorKind, Lsn, MemoryStore, ReadOptions, ReadToken,
    Replica, ReplicaOptions, Result, SyncReport, parse_script,
};
use lazypage_core::Access;
use lazypage_history::{ReplicaRecorder, event::Timestamp, read_clock};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::{
    content::{Content, list_table_queries},
    link::Link,
    machine::{Files, Hardware, Machine, copy_files},
    schema::Template,
    statements::generate_query,
    workload::{Backup, INITIAL_LSN, Query, View, Workload, WriteIndex},
};

const MAX_BACKUP_COUNT: usize = 4;
/// Above the batch sizes of uploads, recordings and stored views.
const LONG_OUTBOX_WRITE_COUNT: usize = 80;
pub(crate) const RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_FINAL_ATTEMPT_COUNT: usize = 20;
/// With faults, a short timeout makes calls end while their requests are still in flight.
pub(crate) const FAULT_TIMEOUTS_MS: [u64; 3] = [1500, 4000, 30_000];

#[derive(Clone, Copy, PartialEq)]
enum CachePolicy {
    WholeVolume,
    PinnedTables,
    RecentQueries,
    /// The cache holds a few pages.
    Evicting,
    /// The device never writes. Most of its pages are from an old download, and in no working set.
    ReadOnly,
}

/// What exists from one start of a device to the next.
struct Process {
    client: Client,
    replica: Replica,
    link: Arc<Link>,
    store: Arc<dyn DeviceStore>,
    access: Access,
}

/// One device's application.
pub struct Application<M> {
    workload: Arc<Workload>,
    index: usize,
    machine: M,
    random: StdRng,
    recorder: ReplicaRecorder,
    process: Option<Process>,
    cache_policy: CachePolicy,
    /// The latest rows that the device has shown.
    view: Content,
    /// An earlier read, on which a later write may be based.
    screen: Option<(Query, ReadToken)>,
    /// The writes that were queued in these files, in order.
    own_writes: Vec<WriteIndex>,
    /// The latest commit that was reported to this application.
    acknowledged_lsn: Lsn,
    /// The files are a copy, which has no lease until it has synced.
    lacks_lease: bool,
    /// Whether the outbox may have a discarded write, which it does not list.
    may_have_discarded_write: bool,
}

impl<M: Machine> Application<M> {
    /// Starts the device. `index` is unique in the workload, and selects the cache policy.
    pub fn start(workload: Arc<Workload>, index: usize, machine: M, random: StdRng) -> Self {
        use CachePolicy::*;
        let name = format!("device{index}");
        let mut application = Self {
            recorder: workload.recorder.create_replica_recorder(&workload.volume_name, &name),
            workload,
            index,
            machine,
            random,
            process: None,
            cache_policy: [WholeVolume, PinnedTables, RecentQueries, Evicting, ReadOnly][index % 5],
            view: Content::default(),
            screen: None,
            own_writes: Vec::new(),
            acknowledged_lsn: 0,
            lacks_lease: false,
            may_have_discarded_write: false,
        };
        application.restart_device(None);
        application
    }

    /// Commits the initial database. One application does so before any other call.
    pub fn load_database(&mut self) {
        self.get_replica().sync().expect("the new volume is available");
        self.workload.load_database(self.get_replica()).expect("the new volume is available");
        // A read of the confirmed snapshot must find the tables too.
        self.sync_once().expect("the new volume is available");
        self.restart_device(None);
    }

    fn get_process(&self) -> &Process {
        self.process.as_ref().expect("the device is started")
    }

    fn get_replica(&self) -> &Replica {
        &self.get_process().replica
    }

    /// Online, another thread may sync during the following calls.
    fn set_offline(&mut self, is_offline: bool) {
        self.get_replica().set_offline(is_offline);
        if is_offline {
            self.machine.join_threads();
        } else if self.random.random_ratio(1, 3) {
            self.count_event("concurrent_syncs");
            let replica = self.get_replica().clone();
            self.machine.start_thread(Box::new(move || drop(replica.sync_before_write(&[]))));
        }
    }

    fn count_event(&self, name: &'static str) {
        self.workload.log.lock().count_event(name, true);
    }

    /// Closes the replica, which may block. Any later call but [`Self::run_step`] opens it again.
    pub fn stop_device(&mut self) {
        if self.process.is_some() {
            self.set_offline(true);
        }
        self.process = None;
    }

    fn restart_device(&mut self, replacement: Option<&Files>) {
        self.stop_device();
        let Hardware { transport, platform, store, token, access } =
            self.machine.start_device(replacement);
        let inner = self.workload.recorder.wrap_transport(transport);
        let link =
            Arc::new(Link { inner, workload: self.workload.clone(), max_frame_count: None.into() });
        let mut client = Client::with_platform(link.clone(), &token, platform);
        if self.random.random() {
            client = client.with_early_rows(EarlyRows::Always);
        }
        if self.workload.has_faults {
            let timeout_ms = FAULT_TIMEOUTS_MS.choose(&mut self.random).unwrap();
            client = client.with_timeout(Duration::from_millis(*timeout_ms));
        }
        let page_observer = self.recorder.create_page_observer();
        let mut options = ReplicaOptions { page_observer, ..ReplicaOptions::default() };
        if self.cache_policy == CachePolicy::Evicting {
            options.cache_bytes = 24 * self.workload.get_page_size().as_usize() as u64;
        }
        let start_time = read_clock();
        let replica = client.open_replica_in(&self.workload.volume_name, store.clone(), options);
        let replica = replica.unwrap_or_else(|error| panic!("P7: the replica is lost: {error}"));
        self.recorder.record_snapshot(start_time, replica.get_status().snapshot);
        self.process = Some(Process { client, replica, link, store, access });
    }

    /// Panics unless a fault explains `error`.
    fn check_error(&self, error: &Error) {
        tracing::debug!(device = self.index, %error, "a call failed");
        let is_explained = self.machine.has_crashed()
            || (error.kind.is_transient() && self.workload.has_faults)
            || (error.kind == ErrorKind::SnapshotExpired && self.lacks_lease)
            || (error.kind == ErrorKind::Io && error.message.contains("the link was cut"))
            || (error.kind == ErrorKind::NotResident && self.get_replica().get_status().is_offline);
        assert!(is_explained, "P5, P6: device {} got {:?}: {error}", self.index, error.kind);
    }

    /// Runs one write, often after a sync, a read or a fault of the device.
    pub fn run_step(&mut self) {
        if self.machine.has_crashed() {
            tracing::debug!(device = self.index, "restarting after a crash");
            self.count_event("device_crashes");
            self.restart_device(None);
        }
        if self.cache_policy == CachePolicy::ReadOnly {
            return self.run_reads().unwrap_or_else(|error| self.check_error(&error));
        }
        let choice = self.random.random_range(0..120);
        match choice {
            0..6 => self.machine.schedule_crash(),
            6..9 => self.create_backup(),
            9 => self.restore_backup(),
            72..76 => self.continue_on_copy(),
            _ => {}
        }
        let result = match choice {
            46..70 | 76..90 => self.run_query(),
            _ if self.view.rows.is_empty() => self.synchronize(),
            10..34 => self.synchronize(),
            34..40 => self.sync_once().map(drop),
            40..46 => self.lose_reply(),
            70..72 => self.discard_unsent_write(),
            _ => Ok(()),
        };
        result.unwrap_or_else(|error| self.check_error(&error));
        if !self.view.rows.is_empty() {
            let is_long_outage = self.random.random_ratio(1, 500);
            self.workload.log.lock().count_event("long_outboxes", is_long_outage);
            for _ in 0..if is_long_outage { LONG_OUTBOX_WRITE_COUNT } else { 1 } {
                let is_offline = is_long_outage || self.random.random_ratio(4, 5);
                self.run_write(is_offline).unwrap_or_else(|error| self.check_error(&error));
            }
        }
    }

    /// Empties the outbox, after the faults have ended.
    pub fn drain_outbox(&mut self) {
        self.restart_device(None);
        let is_drained = (0..MAX_FINAL_ATTEMPT_COUNT).any(|_| {
            let result = self.synchronize().inspect_err(|error| self.check_error(error));
            result.inspect_err(|_| self.machine.sleep(RETRY_DELAY)).is_ok()
        });
        assert!(is_drained, "P7: the outbox of device {} does not drain", self.index);
        self.stop_device();
    }

    /// Asks the servers for the outcome of every write. One application does so at the end.
    pub fn collect_outcomes(&mut self) {
        self.restart_device(None);
        let ids: Vec<_> = self.workload.log.lock().writes.iter().map(|write| write.id).collect();
        for id in ids {
            let mut results =
                (0..MAX_FINAL_ATTEMPT_COUNT).map(|_| self.get_replica().find_outcome(id));
            let outcome =
                results.find_map(|it| it.inspect_err(|error| self.check_error(error)).ok());
            self.workload.log.lock().get_fate(id).outcome = outcome.expect("the servers answer");
        }
        self.stop_device();
    }

    fn sync_once(&mut self) -> Result<SyncReport> {
        self.get_replica().set_offline(false);
        let start_time = read_clock();
        let report = self.get_replica().sync()?;
        self.record_sync(start_time, &report);
        Ok(report)
    }

    fn record_sync(&mut self, start_time: Timestamp, report: &SyncReport) {
        tracing::debug!(device = self.index, lsn = report.snapshot.id.lsn, ?report.committed, "synced");
        if !self.machine.has_crashed() {
            self.recorder.record_sync(start_time, &report.snapshot);
            (self.lacks_lease, self.may_have_discarded_write) = (false, false);
        }
        for (id, snapshot) in
            report.committed.iter().chain(&report.forced).filter(|(_, it)| it.lsn > INITIAL_LSN)
        {
            self.workload.log.lock().get_fate(*id).reported_lsns.push(snapshot.lsn);
            self.acknowledged_lsn = self.acknowledged_lsn.max(snapshot.lsn);
        }
    }

    /// Syncs and handles the refused writes until the outbox is empty, and then fills the cache.
    fn synchronize(&mut self) -> Result<()> {
        for round in 0.. {
            self.sync_once()?;
            let outbox = self.get_replica().list_outbox();
            assert!(round < 1000, "P7: the outbox does not drain: {outbox:#?}");
            if outbox.is_empty() {
                break;
            }
            self.record_possible_blockers(&outbox);
            self.handle_refusal(&outbox)?;
        }
        self.sync_once()?;
        let Some((lsn, view)) = read_view(self.get_replica())? else { return Ok(()) };
        self.record_view(lsn, &view);
        self.view = view;
        let replica = self.get_replica();
        match self.cache_policy {
            CachePolicy::WholeVolume => replica.download_volume(|_, _| true)?,
            CachePolicy::PinnedTables => {
                let pins = replica.list_pins();
                for (table, sql) in list_table_queries(&self.view.part_table) {
                    if !pins.iter().any(|(_, script)| script.statements[0].sql == sql) {
                        replica.pin_query(table, &parse_script(&sql, &[]))?;
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// The servers decide the queued writes, and the device learns few or none of the outcomes.
    fn lose_reply(&mut self) -> Result<()> {
        let frame_count = self.random.random_range(0..3);
        *self.get_process().link.max_frame_count.lock() = Some(frame_count);
        let result = self.sync_once();
        *self.get_process().link.max_frame_count.lock() = None;
        self.set_offline(true);
        self.workload.log.lock().count_event("lost_replies", result.is_err());
        result.map(drop)
    }

    /// Each query may start while the pages of the previous one are still arriving.
    fn run_reads(&mut self) -> Result<()> {
        // Meanwhile, the other devices change many pages.
        if self.random.random_ratio(3, 4) {
            return Ok(());
        }
        self.sync_once()?;
        (0..6).try_for_each(|_| self.run_query())?;
        if self.random.random() {
            // New files have no working set.
            self.recorder.record_restore();
            self.restart_device(Some(&Files::new()));
            self.sync_once()?;
            self.get_replica().download_volume(|_, _| true)?;
        }
        Ok(())
    }

    fn run_query(&mut self) -> Result<()> {
        let sql = generate_query(&mut self.random, &self.view);
        let options = ReadOptions { confirmed_only: self.random.random_ratio(1, 4) };
        let is_offline =
            self.cache_policy != CachePolicy::ReadOnly && self.random.random_ratio(1, 4);
        self.set_offline(is_offline);
        let (device_sql, parameters) = Template(sql.clone()).render_statement(self.random.random());
        let (script, start_time) = (parse_script(&device_sql, &parameters), read_clock());
        let result = if !is_offline && self.random.random_ratio(1, 3) {
            let (report, result) = self.get_replica().sync_and_query(&script, options)?;
            self.record_sync(start_time, &report);
            let result = result?;
            let (lsn, synced_lsn) = (result.view.snapshot.id.lsn, report.snapshot.id.lsn);
            assert!(lsn >= synced_lsn, "P4: a read is at LSN {lsn} after a sync to {synced_lsn}");
            result
        } else {
            self.get_replica().query_script(&script, options)?
        };
        let (query, view) = (Query { sql, rows: result.rows.rows }, result.view);
        let lsn = view.snapshot.id.lsn;
        tracing::debug!(device = self.index, ?query, ?view, "read");
        assert!(
            options.confirmed_only
                || lsn >= self.acknowledged_lsn
                || view.included_write_count + view.missing_write_count > 0,
            "P9: a read of device {} at LSN {lsn} omits its commit {}",
            self.index,
            self.acknowledged_lsn
        );
        if view.included_write_count == 0 {
            self.workload.log.lock().queries.entry(lsn).or_default().push(query.clone());
        }
        if !is_offline && view.included_write_count > 0 && self.random.random() {
            // The audit checks offline reads of the device's own writes, so online ones must agree.
            self.set_offline(true);
            let repetition = self.get_replica().query_script(&script, options)?;
            if repetition.view == view {
                let rows = &repetition.rows.rows;
                assert!(*rows == query.rows, "P9: offline, {query:?} gives {rows:?} on {view:?}");
                self.count_event("compared_queries_with_own_writes");
            }
        }
        self.screen = Some((query, result.read_token));
        Ok(())
    }

    /// Returns the writes in the outbox, and whether reads show each.
    fn list_outbox_writes(&self) -> Vec<(WriteIndex, bool)> {
        let (outbox, log) = (self.get_replica().list_outbox(), self.workload.log.lock());
        outbox
            .iter()
            .map(|it| (log.find_write_index(it.transaction_id), it.error.is_none()))
            .collect()
    }

    fn record_view(&self, lsn: Lsn, content: &Content) {
        let outbox = self.list_outbox_writes();
        let mut finished_writes = self.own_writes.clone();
        finished_writes.retain(|index| outbox.iter().all(|(other, _)| other != index));
        let queued_writes = outbox.iter().filter_map(|(index, is_live)| is_live.then_some(*index));
        self.workload.log.lock().views.push(View {
            device_index: self.index,
            lsn,
            content: content.clone(),
            finished_writes,
            queued_writes: queued_writes.collect(),
        });
    }

    /// Reads on the device itself, or on a copy of its files, which the device cannot notice. The
    /// device is offline.
    fn read_local_view(&self, uses_copy: bool) -> Option<(Lsn, Content)> {
        let Process { client, replica, store, .. } = self.get_process();
        let open_copy = || {
            let (name, files) = (&self.workload.volume_name, copy_files(&**store));
            let store = Arc::new(MemoryStore::from_files(files));
            let copy = client.open_replica_in(name, store, ReplicaOptions::default()).unwrap();
            copy.set_offline(true);
            copy
        };
        let view = read_view(&if uses_copy { open_copy() } else { replica.clone() });
        let view = view.inspect_err(|error| self.check_error(error)).ok()??;
        if !uses_copy {
            self.record_view(view.0, &view.1);
        }
        Some(view)
    }

    /// Continues on a copy of the open files, as after a kill and a move to another device.
    fn continue_on_copy(&mut self) {
        self.set_offline(true);
        let files = copy_files(&*self.get_process().store);
        if !self.machine.has_crashed() {
            self.lacks_lease = true;
            self.restart_device(Some(&files));
        }
    }

    fn create_backup(&mut self) {
        self.set_offline(true);
        let outbox = self.list_outbox_writes().into_iter().map(|(index, _)| index).collect();
        let (files, own_writes) = (copy_files(&*self.get_process().store), self.own_writes.clone());
        if !self.machine.has_crashed() {
            let backups = &mut self.workload.log.lock().backups;
            backups.push(Arc::new(Backup { files, own_writes, outbox }));
            backups.drain(..backups.len().saturating_sub(MAX_BACKUP_COUNT));
        }
    }

    /// Replaces the files with a backup. If that is another device's, this one becomes its clone.
    fn restore_backup(&mut self) {
        let backup = self.workload.log.lock().backups.choose(&mut self.random).cloned();
        let Some(backup) = backup else { return };
        // What the files held at a crash is not known.
        if self.machine.has_crashed() {
            self.restart_device(None);
        }
        self.set_offline(true);
        let lost_writes = self.list_outbox_writes();
        tracing::debug!(device = self.index, ?lost_writes, ?backup.outbox, "restoring a backup");
        {
            let writes = &mut self.workload.log.lock().writes;
            lost_writes.iter().for_each(|(index, _)| writes[*index].fate.may_be_dropped = true);
            for index in &backup.outbox {
                let fate = &mut writes[*index].fate;
                fate.may_be_dropped |= fate.is_abandoned;
                fate.is_shared = true;
            }
        }
        self.count_event("device_restores");
        self.recorder.record_restore();
        self.may_have_discarded_write = true;
        self.own_writes.clone_from(&backup.own_writes);
        (self.acknowledged_lsn, self.lacks_lease, self.screen) = (0, true, None);
        self.restart_device(Some(&backup.files));
    }
}

/// Returns the rows that `replica` shows and their snapshot, unless that changes meanwhile.
fn read_view(replica: &Replica) -> Result<Option<(Lsn, Content)>> {
    let mut lsns = Vec::new();
    let content = Content::read(|sql| {
        let result = replica.query(sql, &[])?;
        lsns.push(result.view.snapshot.id.lsn);
        Ok((result.rows.columns, result.rows.rows))
    })?;
    lsns.dedup();
    Ok((lsns.len() == 1).then(|| (lsns[0], content)))
}
