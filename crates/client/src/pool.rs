//! The replicas of a server: more than fit its descriptors, in directories that its processes share.
//!
//! A replica is either open, with its lock and all its files, or closed. It is closed only while the
//! pool has its last handle. `slots` has the layout on disk, and `sweeper` the background thread.

mod slots;
mod sweeper;

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use lazypage_core::{Result, error};
use parking_lot::Mutex;

pub use self::slots::ReplicaLocation;
use self::sweeper::Sweeper;
use crate::{Client, FileStore, MemoryStore, Replica, ReplicaOptions};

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
    sweeper: Mutex<Sweeper>,
}

/// A replica of a [`ReplicaPool`], which may be closed between uses. Clones share it.
#[derive(Clone)]
pub struct PooledReplica(Arc<Entry>);

struct Entry {
    pool: Arc<Pool>,
    client: Client,
    volume: String,
    location: ReplicaLocation,
    options: ReplicaOptions,
    /// In microseconds since the pool's start.
    last_use_time: AtomicU64,
    state: Mutex<EntryState>,
}

#[derive(Default)]
struct EntryState {
    replica: Option<Replica>,
    /// The directory that it has, or had last.
    directory: Option<PathBuf>,
    /// Its state when it was closed.
    was_offline: bool,
    /// [`PooledReplica::close`] has been called.
    is_removed: bool,
}

impl ReplicaPool {
    /// Creates an empty pool. It starts one thread with its first shared location.
    pub fn new(options: PoolOptions) -> Self {
        let (open_entries, sweeper) = Default::default();
        Self(Arc::new(Pool {
            options,
            process_id: std::process::id(),
            start_time: Instant::now(),
            open_entries,
            sweeper,
        }))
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
        let (last_use_time, state) = Default::default();
        let entry = Entry { pool, client, volume, location, options, last_use_time, state };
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
}

impl Entry {
    fn open_replica(self: &Arc<Self>, state: &mut EntryState) -> Result<Replica> {
        let open_replica = |directory: &Path| {
            let store = Arc::new(FileStore::open(directory)?);
            self.client.open_replica_in(&self.volume, store, self.options.clone())
        };
        // Another directory has an older snapshot, which only a sync can replace.
        let (directory, replica) = match &state.directory {
            Some(directory) if state.was_offline => (directory.clone(), open_replica(directory)?),
            previous => {
                let user = (&self.client, self.volume.as_str());
                self.location.open_free_slot(user, previous.as_deref(), open_replica)?
            }
        };
        if self.location.is_shared() {
            slots::mark_slot(&directory, &self.volume, &self.client)?;
        }
        if state.was_offline {
            replica.set_offline(true);
        }
        if state.directory.as_ref().is_some_and(|previous| *previous != directory) {
            replica.sync_before_write(&[])?;
        }
        state.directory = Some(directory);
        Ok(state.replica.insert(replica).clone())
    }

    fn close_if_idle(&self) {
        if let Some(mut state) = self.state.try_lock()
            && state.replica.as_ref().is_some_and(Replica::is_last_handle)
        {
            self.close_replica(&mut state);
        }
    }

    fn close_replica(&self, state: &mut EntryState) {
        let Some(replica) = state.replica.take() else { return };
        if std::process::id() != self.pool.process_id {
            // After a fork, the marker and the lock still belong to the parent.
            return;
        }
        state.was_offline = replica.get_status().is_offline;
        if let Some(directory) = state.directory.as_ref().filter(|_| self.location.is_shared()) {
            slots::unmark_if_uploaded(directory, &replica);
        }
        drop(replica);
        self.pool.remove_open_entry(self);
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.close_replica(&mut self.state.lock());
    }
}

impl Replica {
    fn is_last_handle(&self) -> bool {
        Arc::strong_count(&self.engine) == 1
    }
}

impl PooledReplica {
    /// Returns the replica, which stays open while that handle, or anything made from it, exists.
    ///
    /// If it was closed and another process now has its directory, it continues in another one after
    /// a sync. In an exclusive location, or offline, that fails with `ReplicaLocked`.
    pub fn acquire_replica(&self) -> Result<Replica> {
        let entry = &self.0;
        entry.last_use_time.store(entry.pool.get_time_us(), Relaxed);
        let mut state = entry.state.lock();
        match &state.replica {
            Some(replica) => Ok(replica.clone()),
            None if state.is_removed => Err(error!(InvalidArgument, "the replica is closed")),
            None => {
                entry.pool.add_open_entry(entry);
                entry.open_replica(&mut state).inspect_err(|_| entry.pool.remove_open_entry(entry))
            }
        }
    }

    /// Returns the replica if it is open.
    pub fn find_open_replica(&self) -> Option<Replica> {
        self.0.state.lock().replica.clone()
    }

    /// Closes the replica for good. Its directory is unlocked once no acquired handle is left.
    pub fn close(&self) {
        let mut state = self.0.state.lock();
        state.is_removed = true;
        self.0.close_replica(&mut state);
    }

    /// Takes the replica out of the pool, for example to [delete](Replica::delete) it. No process then
    /// uploads its outbox by itself.
    pub fn take_replica(&self) -> Result<Replica> {
        let replica = self.acquire_replica()?;
        self.close();
        self.0.state.lock().directory.iter().for_each(|directory| slots::unmark_slot(directory));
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
