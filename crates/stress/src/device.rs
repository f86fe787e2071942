//! A device that runs the steps of a workload, and is restarted, restored and cloned in between.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Context as _;
use lazypage_client::{
    Client, Error, ErrorKind, MemoryStore, PendingWrite, Replica, ReplicaOptions, Result,
    TransactionId, WriteOptions, WriteStatus,
};
use lazypage_history::{ReplicaRecorder, read_clock};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

use crate::run::{Context, SETTLING_TIMEOUT};

/// Short, so that a fault leaves many calls undecided.
pub const LOAD_TIMEOUT: Duration = Duration::from_millis(1500);
const FAILURE_DELAY: Duration = Duration::from_millis(20);
const MAX_PENDING_WRITE_COUNT: usize = 24;
const MAX_BACKUP_COUNT: usize = 8;
const CACHE_BYTE_CHOICES: [u64; 3] = [32 << 10, 256 << 10, 64 << 20];

/// What the devices of one volume do, and what must hold afterwards.
pub trait Workload: Sync {
    fn prepare_volume(&self, context: &Context, volume: &str) -> anyhow::Result<()>;

    /// Reads or writes once.
    fn run_step(&self, device: &mut Device) -> Result<()>;

    /// Notes what a device has been told about a write.
    fn note_outcome(&self, _id: TransactionId, _is_applied: bool) {}

    /// Returns whether an administrator may restore older snapshots.
    fn permits_restore(&self) -> bool;

    fn check_volume(&self, context: &Context, volume: &str) -> anyhow::Result<()>;
}

pub struct Device<'a> {
    pub context: &'a Context,
    pub replica: Replica,
    pub random: StdRng,
    pub name: String,
    workload: &'a dyn Workload,
    volume: &'a str,
    client: Client,
    history: ReplicaRecorder,
    store: MemoryStore,
    /// Some are old enough for their writes to be flushed and their snapshots to have expired.
    backups: Vec<BTreeMap<String, Vec<u8>>>,
    /// The writes whose outcome the application has not seen.
    pending_writes: Vec<PendingWrite>,
    /// A restored replica's lease may have been released, until its next sync.
    has_lease: bool,
    /// The writes that were queued without a lease. Their snapshot may expire before they are sent.
    unleased_ids: HashSet<TransactionId>,
}

/// Opens a replica whose page reads are recorded.
pub fn open_replica(
    context: &Context,
    client: &Client,
    volume: &str,
    store: MemoryStore,
    cache_bytes: u64,
) -> Result<Replica> {
    let page_observer = context.recorder.create_replica_recorder(volume, "").create_page_observer();
    client.open_replica_in(volume, Arc::new(store), ReplicaOptions { cache_bytes, page_observer })
}

/// Opens an empty replica at the head.
pub fn open_new_replica(context: &Context, volume: &str) -> anyhow::Result<Replica> {
    let cache_bytes = ReplicaOptions::default().cache_bytes;
    let replica = open_replica(
        context,
        &context.create_client()?,
        volume,
        MemoryStore::default(),
        cache_bytes,
    )?;
    replica.sync()?;
    Ok(replica)
}

impl<'a> Device<'a> {
    pub fn open_device(
        context: &'a Context,
        volume: &'a str,
        index: usize,
        workload: &'a dyn Workload,
    ) -> anyhow::Result<Self> {
        let (client, store) =
            (context.create_client()?.with_timeout(LOAD_TIMEOUT), MemoryStore::default());
        let name = format!("device {index} of {volume}");
        Ok(Self {
            replica: open_replica(context, &client, volume, store.clone(), CACHE_BYTE_CHOICES[0])?,
            random: context.create_random(index),
            history: context.recorder.create_replica_recorder(volume, &name),
            backups: Vec::new(),
            pending_writes: Vec::new(),
            has_lease: true,
            unleased_ids: HashSet::new(),
            context,
            name,
            workload,
            volume,
            client,
            store,
        })
    }

    /// Runs random steps until `end`, and then learns the outcome of every write.
    pub fn run_steps(mut self, end: Instant) -> anyhow::Result<()> {
        while Instant::now() < end {
            let result = self.run_random_step();
            self.context.increment_count("steps");
            result.unwrap_or_else(|error| self.handle_error(&error));
            self.collect_outcomes();
            self.history.record_snapshot(read_clock(), self.replica.get_status().snapshot);
        }
        self.client = self.client.clone().with_timeout(SETTLING_TIMEOUT);
        self.restart_replica(self.store.copy_files())?;
        self.sync_replica().with_context(|| format!("the last sync of {}", self.name))?;
        self.collect_outcomes();
        anyhow::ensure!(self.replica.list_outbox().is_empty(), "{} has writes left", self.name);
        Ok(())
    }

    fn run_random_step(&mut self) -> Result<()> {
        match self.random.random_range(0..100) {
            _ if self.pending_writes.len() >= MAX_PENDING_WRITE_COUNT => self.sync_replica(),
            0..20 => self.sync_replica(),
            20..26 => {
                self.replica.set_offline(true);
                Ok(())
            }
            26..28 => self.restart_replica(self.store.copy_files()),
            28..30 => {
                if self.backups.len() == MAX_BACKUP_COUNT {
                    self.backups.swap_remove(self.random.random_range(0..MAX_BACKUP_COUNT));
                }
                self.backups.push(self.store.copy_files());
                Ok(())
            }
            30 => self.restore_backup(),
            31..35 => self.sync_clone(),
            35 if !self.replica.get_status().is_offline => self.replica.revalidate_cache(),
            _ => self.workload.run_step(self),
        }
    }

    /// Goes online and syncs.
    pub fn sync_replica(&mut self) -> Result<()> {
        if !self.has_lease {
            self.unleased_ids
                .extend(self.pending_writes.iter().filter_map(PendingWrite::get_transaction_id));
        }
        self.replica.set_offline(false);
        let start = read_clock();
        self.history.record_sync(start, &self.replica.sync()?.snapshot);
        self.has_lease = true;
        Ok(())
    }

    /// Returns whether the replica's snapshot is certain to be leased.
    pub fn has_lease(&self) -> bool {
        self.has_lease
    }

    /// Returns options with an id from the application or the library, at random.
    pub fn draw_write_options(&mut self) -> WriteOptions {
        let transaction_id = self.random.random::<bool>().then(|| TransactionId(rand::random()));
        WriteOptions { transaction_id, ..WriteOptions::default() }
    }

    /// Follows a durable write, and sometimes waits for it.
    pub fn track_write(&mut self, write: PendingWrite) {
        let Some(id) = write.get_transaction_id() else { return };
        self.history.record_queued(id);
        if self.random.random() {
            // An outcome is collected after the step.
            let _ = write.wait();
        }
        self.pending_writes.push(write);
    }

    fn collect_outcomes(&mut self) {
        let decided: Vec<_> = self.pending_writes.extract_if(.., |it| it.is_decided()).collect();
        for write in decided {
            let Some(id) = write.get_transaction_id() else { continue };
            match write.wait() {
                Ok(result) => {
                    let is_commit = matches!(result.status, WriteStatus::Committed(_));
                    self.history.record_applied(id, is_commit.then_some(result.lsn));
                    self.workload.note_outcome(id, true);
                    self.context.increment_count("applied_writes");
                }
                Err(error) => self.handle_refusal(id, &error),
            }
        }
    }

    fn handle_refusal(&mut self, id: TransactionId, error: &Error) {
        use ErrorKind::*;
        self.context.increment_count(format!("refused_{}", error.kind));
        self.history.record_refused(id);
        self.workload.note_outcome(id, false);
        // `SnapshotNotFound` refuses a strict write that was built on two stale ones.
        let is_expected =
            matches!(error.kind, StaleSnapshot | Conflict | Blocked | SnapshotNotFound)
                || (error.kind == SnapshotExpired && self.unleased_ids.contains(&id));
        if !is_expected {
            self.handle_error(error);
        }
        if self.replica.watch_write(id).is_some() {
            self.replica.discard_write(id).unwrap_or_else(|error| self.handle_error(&error));
        }
    }

    fn handle_error(&self, error: &Error) {
        use ErrorKind::*;
        self.context.increment_count(format!("error_{}", error.kind));
        match error.kind {
            NotResident | Conflict | StaleSnapshot => {}
            SnapshotExpired if !self.has_lease => {}
            Unavailable | Overloaded => std::thread::sleep(FAILURE_DELAY),
            _ => self.context.add_violation(format!("{}: {error}", self.name)),
        }
    }

    /// Continues on a copy of `files`, as after a crash, and follows the writes in their outbox.
    fn restart_replica(&mut self, files: BTreeMap<String, Vec<u8>>) -> Result<()> {
        self.context.increment_count("device_restarts");
        self.replica.set_offline(true);
        self.collect_outcomes();
        let cache_bytes = *CACHE_BYTE_CHOICES.choose(&mut self.random).expect("there are choices");
        self.store = MemoryStore::from_files(files);
        self.replica =
            open_replica(self.context, &self.client, self.volume, self.store.clone(), cache_bytes)?;
        let ids = self.replica.list_outbox().into_iter().map(|write| write.transaction_id);
        self.pending_writes = ids.filter_map(|id| self.replica.watch_write(id)).collect();
        Ok(())
    }

    fn restore_backup(&mut self) -> Result<()> {
        let Some(backup) = self.backups.choose(&mut self.random).cloned() else { return Ok(()) };
        self.context.increment_count("device_restores");
        self.history.record_restore();
        self.has_lease = false;
        self.restart_replica(backup)
    }

    /// Syncs a copy of the device or of a backup, which sends its queued writes a second time.
    fn sync_clone(&mut self) -> Result<()> {
        self.context.increment_count("device_clones");
        let backup =
            self.backups.choose(&mut self.random).filter(|_| self.random.random_bool(0.75));
        let store =
            MemoryStore::from_files(backup.cloned().unwrap_or_else(|| self.store.copy_files()));
        let clone =
            open_replica(self.context, &self.client, self.volume, store, CACHE_BYTE_CHOICES[2])?;
        clone.sync().map(drop)
    }
}
