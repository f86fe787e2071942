//! The pool's thread. It closes idle replicas, and uploads the outboxes that no process has open.

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};

use lazypage_core::{Access, Result, error};

use super::{
    Entry, Pool, ReplicaLocation,
    slots::{Marker, has_undecided_write, list_marked_slots, unmark_if_uploaded},
};
use crate::{Client, FileStore, ReplicaOptions};

/// The stack of a main thread, since an upload can run the SQL of its writes.
const STACK_BYTES: usize = 8 << 20;

/// The client and the options with which a location was opened last.
type Opener = (Client, ReplicaOptions);

#[derive(Clone, Default)]
pub(super) struct Sweeper {
    locations: BTreeMap<ReplicaLocation, Opener>,
    /// By a volume's directory in a root, since each volume may need its own token.
    volume_openers: BTreeMap<PathBuf, Opener>,
    has_thread: bool,
}

impl Sweeper {
    /// Includes the location of `entry` in the sweeps, if it is shared.
    pub fn add_location(&mut self, entry: &Entry) -> Result<()> {
        if !entry.location.is_shared() {
            return Ok(());
        }
        if !self.has_thread {
            let (pool, interval) = (Arc::downgrade(&entry.pool), entry.pool.options.sweep_interval);
            let builder =
                thread::Builder::new().name("lazypage-pool".into()).stack_size(STACK_BYTES);
            let thread = builder.spawn(move || run_sweeps(&pool, interval));
            thread.map_err(|cause| error!(Io, "cannot start a thread: {cause}"))?;
            self.has_thread = true;
        }
        let opener = (entry.client.clone(), entry.options.clone());
        self.volume_openers.insert(entry.location.get_directory(&entry.volume), opener.clone());
        self.locations.insert(entry.location.clone(), opener);
        Ok(())
    }
}

/// Ends once the pool and all its replicas are dropped.
fn run_sweeps(pool: &Weak<Pool>, interval: Duration) {
    loop {
        thread::sleep(interval);
        let Some(pool) = pool.upgrade() else { return };
        pool.close_expired_replicas();
        pool.upload_abandoned_outboxes();
    }
}

impl Pool {
    fn close_expired_replicas(&self) {
        let now_us = self.get_time_us();
        for entry in self.list_open_entries().iter().filter(|entry| entry.location.is_shared()) {
            let idle_us = now_us.saturating_sub(entry.last_use_time.load(Relaxed));
            if Duration::from_micros(idle_us) >= self.options.idle_timeout {
                entry.close_if_idle();
            }
        }
    }

    fn upload_abandoned_outboxes(&self) {
        let Sweeper { locations, volume_openers, .. } = self.sweeper.lock().clone();
        for (location, opener) in &locations {
            for directory in location.list_directories() {
                let opener = volume_openers.get(&directory).unwrap_or(opener);
                for (slot, marker) in list_marked_slots(&directory) {
                    // The slot of a running process is locked. After any failure, the next sweep tries again.
                    let _ = upload_outbox(&slot, &marker, opener);
                }
            }
        }
        for directory in volume_openers.keys().filter(|directory| !directory.exists()) {
            self.sweeper.lock().volume_openers.remove(directory);
        }
        for location in locations.keys().filter(|location| !location.get_path().exists()) {
            self.sweeper.lock().locations.remove(location);
        }
    }
}

fn upload_outbox(slot: &Path, marker: &Marker, (client, options): &Opener) -> Result<()> {
    // A sync with a `submit` token would withdraw the `strict` writes.
    if client.get_access() < marker.access.min(Some(Access::Write)) {
        return Ok(());
    }
    let store = Arc::new(FileStore::open(slot)?);
    let replica = client.open_replica_in(&marker.volume, store, options.clone())?;
    if has_undecided_write(&replica) {
        replica.sync_before_write(&[])?;
    }
    unmark_if_uploaded(slot, &replica);
    Ok(())
}
