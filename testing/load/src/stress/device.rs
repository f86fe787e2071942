//! A device that runs the steps of a workload, and is restarted, restored and cloned in between.

use std::{
    collections::HashSet,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::Context as _;
use lazypage_client::{
    Client, DeviceStore, Error, ErrorKind, Replica, Result, Script, TransactionId, WriteOptions,
    parse_script,
};
use lazypage_history::read_clock;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::driver::{DeviceDriver, DriverOptions, SimulatedStore, StoreImage};
use crate::stress::{
    ledger::Ledger,
    outcomes::TrackedWrite,
    run::{Context, SETTLING_TIMEOUT, Volume},
    submissions::Submissions,
};

/// Short, so that a fault leaves many calls undecided.
pub const LOAD_TIMEOUT: Duration = Duration::from_millis(1500);
const FAILURE_DELAY: Duration = Duration::from_millis(20);
const SUBSCRIPTION_TIMEOUT: Duration = Duration::from_millis(50);
const CONCURRENT_READ_INTERVAL: Duration = Duration::from_millis(1);
const CONCURRENT_STEP_COUNT: usize = 6;
const PIN_NAME: &str = "screen";
const MAX_PENDING_WRITE_COUNT: usize = 24;
const MAX_BACKUP_COUNT: usize = 8;
const CACHE_BYTE_CHOICES: [u64; 3] = [32 << 10, 256 << 10, 64 << 20];

/// What the devices of one volume do, and what must hold afterwards.
pub trait Workload: Sync {
    fn prepare_volume(&self, context: &Context, volume: &str) -> anyhow::Result<()>;

    /// Reads or writes once.
    fn run_step(&self, device: &mut Device) -> Result<()>;

    /// Reads once, and fails with `Corrupt` if the result breaks an invariant.
    fn check_read(&self, replica: &Replica, random: &mut StdRng) -> Result<()>;

    /// Returns the query of [`Self::check_read`], if it has one.
    fn get_read_sql(&self) -> Option<&'static str> {
        None
    }

    /// Returns whether `script` keeps the invariants without expectations and read token.
    fn permits_force(&self, _script: &Script) -> bool {
        false
    }

    /// Returns whether an administrator may restore older snapshots.
    fn permits_restore(&self) -> bool {
        false
    }

    /// Checks the invariants at the head, and returns the key of each applied write.
    fn check_volume(&self, context: &Context, volume: &str) -> anyhow::Result<Vec<i64>>;
}

pub struct Device<'a> {
    pub context: &'a Context,
    pub driver: DeviceDriver,
    pub random: StdRng,
    pub name: String,
    pub workload: &'a dyn Workload,
    pub ledger: &'a Ledger,
    pub pending_writes: Vec<TrackedWrite>,
    pub submissions: Submissions,
    /// The writes without expectations whose snapshot had no lease, and so may expire.
    pub unleased_ids: HashSet<TransactionId>,
    volume: &'a Volume,
    client: Client,
    /// Some are old enough for their writes to be flushed and their snapshots to have expired.
    backups: Vec<StoreImage>,
    /// A restored replica's lease may have been released, until its next sync.
    has_lease: bool,
}

/// Opens an empty replica at the head.
pub fn open_new_replica(context: &Context, volume: &str) -> anyhow::Result<Replica> {
    let options = DriverOptions { volume, ..DriverOptions::default() };
    let driver = DeviceDriver::open_replica(&context.create_client()?, &context.recorder, options)?;
    driver.replica.sync()?;
    Ok(driver.replica)
}

impl<'a> Device<'a> {
    pub fn open_device(
        context: &'a Context,
        volume: &'a Volume,
        index: usize,
    ) -> anyhow::Result<Self> {
        let client = context.create_faulty_client(index)?.with_timeout(LOAD_TIMEOUT);
        let (name, random) =
            (format!("device {index} of {}", volume.name), context.create_random(index));
        Ok(Self::open_copy(context, volume, name, client, random, None)?)
    }

    fn open_copy(
        context: &'a Context,
        volume: &'a Volume,
        name: String,
        client: Client,
        random: StdRng,
        image: Option<StoreImage>,
    ) -> Result<Self> {
        let has_lease = image.is_none();
        let options = DriverOptions {
            volume: &volume.name,
            name: &name,
            store: SimulatedStore::from_image(image.unwrap_or_default(), false)
                .with_instance_id(rand::random()),
            cache_bytes: Some(CACHE_BYTE_CHOICES[0]),
            ..DriverOptions::default()
        };
        Ok(Self {
            driver: DeviceDriver::open_replica(&client, &context.recorder, options)?,
            workload: &*volume.workload,
            ledger: &volume.ledger,
            backups: Vec::new(),
            pending_writes: Vec::new(),
            submissions: Submissions::default(),
            unleased_ids: HashSet::new(),
            has_lease,
            context,
            random,
            name,
            volume,
            client,
        })
    }

    /// Runs random steps until `end`, and then learns the outcome of every write.
    pub fn run_steps(mut self, end: Instant) -> anyhow::Result<()> {
        while Instant::now() < end {
            self.context.increment_count("steps");
            self.run_random_step().unwrap_or_else(|error| self.handle_error(&error));
            self.resolve_refusals(true).unwrap_or_else(|error| self.handle_error(&error));
            self.driver.record_snapshot();
        }
        self.client = self.context.create_client()?.with_timeout(SETTLING_TIMEOUT);
        self.restart_replica(None)?;
        self.sync_replica().with_context(|| format!("the last sync of {}", self.name))?;
        self.resolve_refusals(false)?;
        anyhow::ensure!(
            self.driver.replica.list_outbox().is_empty(),
            "{} has writes left",
            self.name
        );
        Ok(())
    }

    fn run_random_step(&mut self) -> Result<()> {
        let is_online = !self.driver.replica.get_status().is_offline;
        match self.random.random_range(0..100) {
            _ if self.pending_writes.len() >= MAX_PENDING_WRITE_COUNT => self.sync_replica(),
            0..20 => self.sync_replica(),
            20..26 => {
                self.driver.replica.set_offline(true);
                Ok(())
            }
            26..28 => self.restart_replica(None),
            28..30 => {
                if self.backups.len() == MAX_BACKUP_COUNT {
                    self.backups.swap_remove(self.random.random_range(0..MAX_BACKUP_COUNT));
                }
                self.backups.push(self.driver.store.copy_image());
                Ok(())
            }
            30 => self.restore_backup(),
            31..35 => self.sync_clone(),
            35 if is_online => self.driver.replica.revalidate_cache(),
            36 if is_online => self.wait_for_snapshot(),
            37 => self.run_step_on_full_disk(),
            38..42 => self.run_steps_beside_reader(),
            42 => self.check_pinned_query(),
            43 if is_online => self.download_pages(),
            _ => self.workload.run_step(self),
        }
    }

    /// Goes online and syncs.
    pub fn sync_replica(&mut self) -> Result<()> {
        self.driver.replica.set_offline(false);
        self.driver.sync_replica(&[])?;
        self.has_lease = true;
        Ok(())
    }

    fn wait_for_snapshot(&mut self) -> Result<()> {
        let start = read_clock();
        if let Some(report) =
            self.driver.replica.subscribe().wait_for_snapshot(SUBSCRIPTION_TIMEOUT)?
        {
            self.context.increment_count("subscription_syncs");
            self.driver.history.record_sync(start, &report.snapshot);
        }
        Ok(())
    }

    /// Writes and syncs while a second thread reads the same replica.
    fn run_steps_beside_reader(&mut self) -> Result<()> {
        let (replica, workload, had_lease) =
            (self.driver.replica.clone(), self.workload, self.has_lease);
        let (mut random, is_finished) =
            (StdRng::from_rng(&mut self.random), AtomicBool::new(false));
        let context = self.context;
        let read_until_finished = || {
            while !is_finished.load(Relaxed) {
                match workload.check_read(&replica, &mut random) {
                    Err(error) if error.kind == ErrorKind::SnapshotExpired && !had_lease => break,
                    result => result?,
                }
                context.increment_count("concurrent_reads");
                std::thread::sleep(CONCURRENT_READ_INTERVAL);
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let reader = scope.spawn(read_until_finished);
            let result = (0..CONCURRENT_STEP_COUNT).try_for_each(|_| {
                if self.random.random_bool(0.3) {
                    self.sync_replica()
                } else {
                    workload.run_step(self)
                }
            });
            is_finished.store(true, Relaxed);
            let read_result: Result<()> = reader.join().expect("the reader does not panic");
            read_result.unwrap_or_else(|error| self.handle_error(&error));
            result
        })
    }

    /// A pinned query must be readable offline after a sync and a restart.
    fn check_pinned_query(&mut self) -> Result<()> {
        let Some(sql) = self.workload.get_read_sql() else { return Ok(()) };
        self.driver.replica.pin_query(PIN_NAME, &parse_script(sql, &[]))?;
        self.sync_replica()?;
        if self.random.random() {
            self.restart_replica(None)?;
        }
        self.driver.replica.set_offline(true);
        self.context.increment_count("pinned_reads");
        if let Err(error) = self.workload.check_read(&self.driver.replica, &mut self.random) {
            self.context.add_violation(format!("{}: a pinned query failed: {error}", self.name));
        }
        if self.random.random() { self.driver.replica.unpin_query(PIN_NAME) } else { Ok(()) }
    }

    fn download_pages(&mut self) -> Result<()> {
        self.context.increment_count("downloads");
        match self.driver.replica.download_volume(|_, _| true) {
            // The volume is larger than the cache.
            Err(error) if error.kind == ErrorKind::LimitExceeded => Ok(()),
            result => result,
        }
    }

    fn run_step_on_full_disk(&mut self) -> Result<()> {
        self.context.increment_count("device_full_disks");
        self.driver.store.set_full(true);
        let result =
            if self.random.random() { self.sync_replica() } else { self.workload.run_step(self) };
        self.driver.store.set_full(false);
        result.or_else(|error| if error.kind == ErrorKind::Io { Ok(()) } else { Err(error) })
    }

    /// Returns whether the replica's snapshot is certain to be leased.
    pub fn has_lease(&self) -> bool {
        self.has_lease
    }

    /// Returns options with an id from the application or the library, at random.
    pub fn draw_write_options(&mut self) -> WriteOptions {
        let transaction_id = self.random.random::<bool>().then(|| TransactionId(rand::random()));
        self.context.supplied_ids.lock().extend(transaction_id);
        WriteOptions { transaction_id, ..WriteOptions::default() }
    }

    fn handle_error(&self, error: &Error) {
        use ErrorKind::*;
        self.context.increment_count(format!("error_{}", error.kind));
        match error.kind {
            NotResident | Conflict | StaleSnapshot | Blocked => {}
            SnapshotExpired if !self.has_lease => {}
            Unavailable | Overloaded => std::thread::sleep(FAILURE_DELAY),
            _ => self.context.add_violation(format!("{}: {error}", self.name)),
        }
    }

    /// Continues on `backup`, or else on a copy of the current files as after a crash, and follows
    /// the writes in that outbox.
    fn restart_replica(&mut self, backup: Option<StoreImage>) -> Result<()> {
        self.context.increment_count("device_restarts");
        self.driver.replica.set_offline(true);
        self.report_outcomes();
        let is_restored = backup.is_some();
        self.has_lease &= !is_restored;
        let image = backup.unwrap_or_else(|| self.driver.store.copy_image());
        let options = DriverOptions {
            volume: &self.volume.name,
            name: &self.name,
            store: SimulatedStore::from_image(image, false)
                .with_instance_id(self.driver.store.get_instance_id()),
            directory: None,
            is_restored,
            cache_bytes: CACHE_BYTE_CHOICES.choose(&mut self.random).copied(),
        };
        self.driver = DeviceDriver::open_replica(&self.client, &self.context.recorder, options)?;
        self.pending_writes.clear();
        self.track_outbox(|_| true);
        Ok(())
    }

    fn restore_backup(&mut self) -> Result<()> {
        let Some(backup) = self.backups.choose(&mut self.random).cloned() else { return Ok(()) };
        self.context.increment_count("device_restores");
        self.restart_replica(Some(backup))
    }

    /// Syncs a copy of the device or of a backup, which sends its queued writes a second time.
    fn sync_clone(&mut self) -> Result<()> {
        self.context.increment_count("device_clones");
        let backup =
            self.backups.choose(&mut self.random).filter(|_| self.random.random_bool(0.75));
        let image = backup.cloned().unwrap_or_else(|| self.driver.store.copy_image());
        let name = format!("clone {:08x} of {}", self.random.random::<u32>(), self.name);
        let (client, random) = (self.client.clone(), self.random.clone());
        let mut clone =
            Self::open_copy(self.context, self.volume, name, client, random, Some(image))?;
        clone.track_outbox(|_| true);
        // The second sync releases what the clone takes for its old lease.
        let result = clone.sync_replica().and_then(|()| clone.sync_replica());
        clone.report_outcomes();
        let outbox = clone.driver.replica.list_outbox();
        clone.driver.history.record_outbox(outbox.iter().map(|write| write.transaction_id));
        // The server may have recorded the clone's refusal, which the device then gets too.
        self.unleased_ids.extend(clone.unleased_ids);
        result
    }
}
