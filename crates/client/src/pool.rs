//! The replicas of a server: more than fit its descriptors, in directories that its processes share.
//!
//! A replica is either open, with its lock and all its files, or closed. It is closed only while the
//! pool has its last handle. `entry` has those transitions, `slots` and `owner` the layout on disk,
//! `sweeper` the background thread, and `warnings` the report of writes that a token may not upload.

mod entry;
mod history;
mod owner;
mod slots;
mod sweeper;
mod warnings;

use std::{
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use lazypage_core::{Result, bail, locks::Mutex};

pub use self::slots::ReplicaLocation;
use self::{
    entry::{Entry, EntryState},
    owner::Owner,
    sweeper::{RunningUpload, Sweeper},
    warnings::WarningLog,
};
use crate::{Client, MemoryStore, Replica, ReplicaOptions};

/// The files of one replica, and its lock.
const DESCRIPTORS_PER_REPLICA: u64 = 10;
/// Bounds the memory of the open replicas where descriptors are plentiful.
const MAX_DEFAULT_OPEN_COUNT: u64 = 1024;

/// Settings of a [`ReplicaPool`].
#[derive(Clone, Copy, Debug)]
pub struct PoolOptions {
    /// Before a further replica opens, the least recently used idle one closes. Replicas in use can
    /// exceed the count. By default, the replicas take half of the process's descriptors, and are at
    /// most 1,024.
    pub max_open_count: usize,
    /// A replica in a shared location closes after this time without a use. The default is 60 s.
    pub idle_timeout: Duration,
    /// How often the pool looks for outboxes that no process has open. The default is 5 s.
    pub sweep_interval: Duration,
}

impl Default for PoolOptions {
    fn default() -> Self {
        let open_count =
            crate::file_store::system::get_descriptor_limit() / 2 / DESCRIPTORS_PER_REPLICA;
        Self {
            max_open_count: open_count.clamp(1, MAX_DEFAULT_OPEN_COUNT) as usize,
            idle_timeout: Duration::from_secs(60),
            sweep_interval: Duration::from_secs(5),
        }
    }
}

/// Opens replicas when they are used, and closes idle ones. Clones share it.
#[derive(Clone)]
pub struct ReplicaPool(Arc<Pool>);

struct Pool {
    options: PoolOptions,
    process_id: u32,
    start_time: Instant,
    /// The entries that are open or opening. It is locked after an entry's state.
    open_entries: Mutex<Vec<Weak<Entry>>>,
    /// The closed entries that keep their lock. It is locked after an entry's state.
    locking_entries: Mutex<Vec<Weak<Entry>>>,
    sweeper: Mutex<Sweeper>,
    running_upload: RunningUpload,
    warning_log: Mutex<WarningLog>,
}

/// A replica of a [`ReplicaPool`], which may be closed between uses. Clones share it.
#[derive(Clone)]
pub struct PooledReplica(Arc<Entry>);

impl ReplicaPool {
    /// Creates an empty pool. It starts one thread with its first shared location.
    pub fn new(options: PoolOptions) -> Self {
        let (open_entries, locking_entries, sweeper, running_upload) = Default::default();
        Self(Arc::new(Pool {
            options,
            process_id: std::process::id(),
            start_time: Instant::now(),
            open_entries,
            locking_entries,
            sweeper,
            running_upload,
            warning_log: Mutex::default(),
        }))
    }

    /// Sets the callback that gets a warning when the pool skips queued writes, because their token had
    /// another device name or other rights. The default prints it to standard error. `observer` may run
    /// on the pool's thread, and must not call the pool.
    pub fn with_warning_observer(self, observer: impl Fn(&str) + Send + Sync + 'static) -> Self {
        self.0.warning_log.lock().observer = Some(Arc::new(observer));
        self
    }

    /// Opens the replica of `volume` at `location`, without using the network. In a shared location it
    /// can be one that another process has left, so sync it first.
    pub fn open_replica(
        &self,
        client: &Client,
        volume: &str,
        location: ReplicaLocation,
        options: ReplicaOptions,
    ) -> Result<PooledReplica> {
        let location = location.into_absolute()?;
        let (pool, client, volume) = (self.0.clone(), client.clone(), volume.to_owned());
        let (last_use_time, state, lost_history_offset) = Default::default();
        let entry = Entry {
            pool,
            client,
            volume,
            location,
            options,
            last_use_time,
            state,
            lost_history_offset,
        };
        let replica = PooledReplica(Arc::new(entry));
        replica.acquire_replica()?;
        self.0.sweeper.lock().add_location(&replica.0)?;
        Ok(replica)
    }

    /// Returns the number of replicas that are open.
    pub fn get_open_count(&self) -> usize {
        self.0.list_open_entries().len()
    }
}

impl Pool {
    /// Returns `false` in a forked child.
    fn is_in_own_process(&self) -> bool {
        std::process::id() == self.process_id
    }

    fn get_time_us(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }

    /// Returns them with the least recently used first.
    fn list_open_entries(&self) -> Vec<Arc<Entry>> {
        let mut entries = Vec::from_iter(self.open_entries.lock().iter().filter_map(Weak::upgrade));
        entries.sort_by_cached_key(|entry| entry.last_use_time.load(Relaxed));
        entries
    }

    /// Counts `entry` as open, and closes idle replicas until the limit holds.
    fn add_open_entry(&self, entry: &Arc<Entry>) {
        self.open_entries.lock().push(Arc::downgrade(entry));
        let is_full = || self.open_entries.lock().len() > self.options.max_open_count;
        if is_full() {
            let entries = self.list_open_entries();
            entries.iter().take_while(|_| is_full()).for_each(|entry| entry.close_if_idle());
        }
    }

    fn remove_open_entry(&self, entry: &Entry) {
        self.open_entries.lock().retain(|other| !std::ptr::eq(other.as_ptr(), entry));
    }

    fn remove_locking_entry(&self, entry: &Entry) {
        self.locking_entries.lock().retain(|other| !std::ptr::eq(other.as_ptr(), entry));
    }
}

impl PooledReplica {
    /// Returns the replica, which stays open while that handle, or anything made from it, exists.
    ///
    /// A replica that was closed with a write in its outbox, or offline, continues in the same
    /// directory. Any other one continues in another directory if a process now has its own. In an
    /// exclusive location, that fails with `ReplicaLocked`.
    ///
    /// If its directory has changed or was used meanwhile, it syncs first. That fails once with
    /// `VolumeRecreated` if the volume has lost a commit that this replica has seen.
    pub fn acquire_replica(&self) -> Result<Replica> {
        let entry = &self.0;
        entry.last_use_time.store(entry.pool.get_time_us(), Relaxed);
        entry.acquire_replica(&mut entry.state.lock())
    }

    /// Counts the histories that all openings have lost. `replica` is the current opening.
    pub(crate) fn count_lost_histories(&self, replica: &Replica) -> u32 {
        let own_count = replica.engine.lock().count_lost_histories();
        self.0.lost_history_offset.load(Relaxed).wrapping_add(own_count)
    }

    /// Returns the replica if it is open.
    pub fn find_open_replica(&self) -> Option<Replica> {
        match &*self.0.state.lock() {
            EntryState::Open(open) => Some(open.replica.clone()),
            _ => None,
        }
    }

    /// Fails with `PermissionDenied` if the outbox has writes of a token with another device or other
    /// rights. Only a replica in an exclusive location can have such writes.
    pub fn check_outbox_owner(&self) -> Result<()> {
        let (replica, entry) = (self.acquire_replica()?, &self.0);
        if !entry.location.is_shared()
            && slots::has_write(&replica)
            && let Some(owner) = Owner::read_file(entry.location.get_path())?
            && !owner.permits_upload(&entry.client)
        {
            let directory = entry.location.get_path().display();
            bail!(
                PermissionDenied,
                "replica {directory} has writes of device {:?}, and this token has another device or \
                 other rights; use another directory",
                owner.device.unwrap_or_default()
            );
        }
        Ok(())
    }

    /// Closes the replica for good. Its directory is unlocked once no acquired handle is left.
    pub fn close(&self) {
        self.0.remove_replica();
    }

    /// Takes the replica out of the pool, for example to [delete](Replica::delete) it. No process then
    /// uploads its outbox by itself.
    pub fn take_replica(&self) -> Result<Replica> {
        let replica = self.acquire_replica()?;
        self.0.remove_replica().iter().for_each(|directory| slots::unmark_slot(directory));
        Ok(replica)
    }

    /// Returns an empty, offline replica in memory, which an idle connection has in place of this one.
    pub(crate) fn create_placeholder(&self) -> Result<Replica> {
        let Entry { client, volume, .. } = &*self.0;
        let store = Arc::new(MemoryStore::default());
        let placeholder = client.open_replica_in(volume, store, ReplicaOptions::default())?;
        placeholder.set_offline(true);
        Ok(placeholder)
    }
}
