//! The pool's thread. It closes idle replicas, and uploads the outboxes that no process has open.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};

use lazypage_core::{Result, error};

use super::{
    Entry, Pool, ReplicaLocation,
    slots::{Owner, has_undecided_write, list_marked_slots, unmark_if_uploaded},
};
use crate::{Client, FileStore, ReplicaOptions};

/// The stack of a main thread, since an upload can run the SQL of its writes.
const STACK_BYTES: usize = 8 << 20;

/// Beyond this, the pool forgets the clients that it has used least recently.
const MAX_OPENER_COUNT: usize = 16_384;

/// The client and the options with which a device has last opened a volume.
#[derive(Clone)]
struct Opener {
    client: Client,
    options: ReplicaOptions,
    time_us: u64,
}

#[derive(Default)]
pub(super) struct Sweeper {
    /// By location, device and volume.
    openers: BTreeMap<(ReplicaLocation, Option<String>, String), Opener>,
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
        let key = (entry.location.clone(), entry.client.get_device(), entry.volume.clone());
        let (client, options) = (entry.client.clone(), entry.options.clone());
        self.openers.insert(key, Opener { client, options, time_us: entry.pool.get_time_us() });
        if self.openers.len() > MAX_OPENER_COUNT {
            let mut times = Vec::from_iter(self.openers.values().map(|opener| opener.time_us));
            let oldest_kept_time = *times.select_nth_unstable(MAX_OPENER_COUNT / 4).1;
            self.openers.retain(|_, opener| opener.time_us >= oldest_kept_time);
        }
        Ok(())
    }

    /// Returns an opener of the owner's device. It prefers that of the volume, whose token covers it.
    fn find_opener(&self, location: &ReplicaLocation, owner: &Owner) -> Option<Opener> {
        let create_key = |volume: &str| (location.clone(), owner.device.clone(), volume.to_owned());
        let of_device = self.openers.range(create_key("")..);
        let of_device =
            of_device.take_while(|(key, _)| key.0 == *location && key.1 == owner.device);
        let newest = || of_device.map(|(_, opener)| opener).max_by_key(|opener| opener.time_us);
        let is_permitted = |opener: &&Opener| owner.permits_upload(&opener.client);
        self.openers.get(&create_key(&owner.volume)).filter(is_permitted).or_else(newest).cloned()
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
        let locations =
            BTreeSet::from_iter(self.sweeper.lock().openers.keys().map(|key| key.0.clone()));
        for location in locations {
            if !location.get_path().exists() {
                self.sweeper.lock().openers.retain(|key, _| key.0 != location);
            }
            for slot in location.list_directories().iter().flat_map(|it| list_marked_slots(it)) {
                // The slot of a running process is locked. After any failure, the next sweep tries again.
                let _ = self.upload_outbox(&location, &slot);
            }
        }
    }

    fn upload_outbox(&self, location: &ReplicaLocation, slot: &Path) -> Result<()> {
        let store = Arc::new(FileStore::open(slot)?);
        // Only under the lock does the owner describe the outbox.
        let Some(owner) = Owner::read(slot) else { return Ok(()) };
        let opener = self.sweeper.lock().find_opener(location, &owner);
        let Some(Opener { client, options, .. }) = opener else { return Ok(()) };
        let replica = client.open_replica_in(&owner.volume, store, options)?;
        if has_undecided_write(&replica) && owner.permits_upload(&client) {
            replica.sync_before_write(&[])?;
        }
        unmark_if_uploaded(slot, &replica);
        Ok(())
    }
}
