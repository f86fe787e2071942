//! The pool's thread. It closes idle replicas, and uploads the outboxes that no process has open.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::{Arc, Weak, atomic::Ordering::Relaxed},
    thread,
    time::Duration,
};

use lazypage_core::{
    ErrorKind, Result, error,
    locks::{Condvar, Mutex},
};

use super::{
    Entry, Pool, ReplicaLocation,
    owner::Owner,
    slots::{has_undecided_write, list_marked_slots, unmark_if_uploaded},
};
use crate::{
    Client, FileStore, ReplicaOptions,
    engine::{Engine, Retry},
};

/// The stack of a main thread, since an upload can run the SQL of its writes.
const STACK_BYTES: usize = 8 << 20;

/// Beyond this, the pool forgets the clients that it has used least recently.
const MAX_OPENER_COUNT: usize = 16_384;

/// The tokens with which one sweep tries to upload one outbox.
const MAX_TOKEN_COUNT: usize = 4;

/// How often an opener repeats its interruption of an upload, which may start another attempt.
const INTERRUPTION_INTERVAL: Duration = Duration::from_millis(5);

/// The client and the options with which a device has last opened a volume.
#[derive(Clone)]
struct Opener {
    client: Client,
    options: ReplicaOptions,
    time_us: u64,
    /// The client's token when the servers last refused it.
    refused_token: Option<Arc<str>>,
}

/// The slot that the sweeper has locked. An opener of this process takes it over, since its writes
/// could otherwise commit before the queued ones.
#[derive(Default)]
pub(super) struct RunningUpload {
    state: Mutex<Option<UploadState>>,
    /// Notified when the sweeper has unlocked its slot.
    end: Condvar,
}

struct UploadState {
    slot: PathBuf,
    engine: Weak<Engine>,
}

#[derive(Default)]
pub(super) struct Sweeper {
    /// By location, device, rights and volume.
    openers: BTreeMap<(ReplicaLocation, Option<String>, String, String), Opener>,
    /// The slots that the last sweep has inspected, and for whose owner it had no token.
    skipped_slots: BTreeSet<PathBuf>,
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
        let owner = Owner::from_client(&entry.client, &entry.volume);
        let rights = owner.format_rights();
        let key = (entry.location.clone(), owner.device, rights, owner.volume);
        let (client, options) = (entry.client.clone(), entry.options.clone());
        let time_us = entry.pool.get_time_us();
        self.openers.insert(key, Opener { client, options, time_us, refused_token: None });
        if self.openers.len() > MAX_OPENER_COUNT {
            let mut times = Vec::from_iter(self.openers.values().map(|opener| opener.time_us));
            let oldest_kept_time = *times.select_nth_unstable(MAX_OPENER_COUNT / 4).1;
            self.openers.retain(|_, opener| opener.time_us >= oldest_kept_time);
        }
        Ok(())
    }

    /// Returns the openers that may upload the writes of `owner`, each with another token. Those whose
    /// token was refused come last, and that of the owner's volume precedes the newest.
    fn list_openers(&self, location: &ReplicaLocation, owner: &Owner) -> Vec<Opener> {
        let first_key = (location.clone(), owner.device.clone(), String::new(), String::new());
        let of_device = (self.openers.range(first_key..))
            .take_while(|(key, _)| key.0 == *location && key.1 == owner.device);
        let mut permitted = Vec::from_iter(of_device.filter(|(_, Opener { client, .. })| {
            owner.permits_upload(client) && client.get_parsed_token().covers_volume(&owner.volume)
        }));
        permitted.sort_by_cached_key(|(key, opener)| {
            let is_refused = opener.refused_token == Some(opener.client.get_token());
            (is_refused, key.3 != owner.volume, Reverse(opener.time_us))
        });
        let mut tokens = BTreeSet::new();
        let distinct = permitted.into_iter().filter(|(_, it)| tokens.insert(it.client.get_token()));
        distinct.take(MAX_TOKEN_COUNT).map(|(_, opener)| opener.clone()).collect()
    }

    fn record_refused_token(&mut self, token: &Arc<str>) {
        for opener in self.openers.values_mut().filter(|it| it.client.get_token() == *token) {
            opener.refused_token = Some(token.clone());
        }
    }
}

fn is_token_refusal(result: &Result<()>) -> bool {
    let kind = result.as_ref().err().map(|error| error.kind);
    matches!(kind, Some(ErrorKind::TokenExpired | ErrorKind::PermissionDenied))
}

/// Ends once the pool and all its replicas are dropped.
fn run_sweeps(pool: &Weak<Pool>, interval: Duration) {
    loop {
        thread::sleep(interval);
        let Some(pool) = pool.upgrade() else { return };
        pool.close_expired_replicas();
        pool.upload_own_outboxes();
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

    /// Uploads the writes of this pool's closed replicas, through the entries that keep their locks.
    fn upload_own_outboxes(&self) {
        let entries = self.locking_entries.lock().clone();
        for entry in entries.iter().filter_map(Weak::upgrade) {
            let Some(replica) = entry.acquire_for_upload() else { continue };
            // Unlike `sync_before_write`, this leaves `VolumeRecreated` for the application's next sync.
            let result = replica.engine.sync(&[], None, &mut Retry::new(&replica.engine)).map(drop);
            replica.notify_refusal_observer();
            drop(replica);
            entry.close_if_idle();
            if is_token_refusal(&result) {
                entry.release_lock();
            }
        }
    }

    /// Locks `slot` for `client`. If the sweeper is uploading writes of `client` there, that ends first.
    pub(super) fn lock_slot(&self, slot: &Path, client: &Client) -> Result<Arc<FileStore>> {
        let is_own =
            || Owner::read_file(slot).is_ok_and(|it| it.is_none_or(|it| it.permits_upload(client)));
        let mut state = self.running_upload.state.lock();
        while let Some(upload) = state.as_ref().filter(|it| it.slot == slot && is_own()) {
            upload.engine.upgrade().iter().for_each(|engine| engine.set_offline(true));
            self.running_upload.end.wait_for(&mut state, INTERRUPTION_INTERVAL);
        }
        FileStore::open(slot).map(Arc::new)
    }

    fn upload_abandoned_outboxes(&self) {
        let locations =
            BTreeSet::from_iter(self.sweeper.lock().openers.keys().map(|key| key.0.clone()));
        let skipped_slots = std::mem::take(&mut self.sweeper.lock().skipped_slots);
        for location in locations {
            if !location.get_path().exists() {
                self.sweeper.lock().openers.retain(|key, _| key.0 != location);
            }
            for slot in location.list_directories().iter().flat_map(|it| list_marked_slots(it)) {
                // The slot of a running process is locked. After any failure, the next sweep tries again.
                let upload = UploadState { slot: slot.clone(), engine: Weak::new() };
                *self.running_upload.state.lock() = Some(upload);
                let _ = self.upload_outbox(&location, &slot, skipped_slots.contains(&slot));
                *self.running_upload.state.lock() = None;
                self.running_upload.end.notify_all();
            }
        }
    }

    /// Warns of the undecided writes in `slot`, for whose `owner` the pool has no token.
    fn inspect_skipped_slot(
        &self,
        location: &ReplicaLocation,
        slot: &Path,
        owner: &Owner,
        store: Arc<FileStore>,
    ) -> Result<()> {
        let opener = (self.sweeper.lock().openers.iter())
            .find_map(|(key, opener)| (key.0 == *location).then(|| opener.clone()));
        let Some(Opener { client, options, .. }) = opener else { return Ok(()) };
        let replica = client.open_replica_in(&owner.volume, store, options)?;
        replica.set_offline(true);
        self.warn_of_skipped_writes(slot, &replica);
        Ok(())
    }

    fn upload_outbox(
        &self,
        location: &ReplicaLocation,
        slot: &Path,
        is_inspected: bool,
    ) -> Result<()> {
        let store = Arc::new(FileStore::open(slot)?);
        // Only under the lock does the owner describe the outbox.
        let Some(owner) = Owner::read_file(slot)? else { return Ok(()) };
        let openers = self.sweeper.lock().list_openers(location, &owner);
        if openers.is_empty() {
            if !is_inspected {
                self.inspect_skipped_slot(location, slot, &owner, store)?;
            }
            self.sweeper.lock().skipped_slots.insert(slot.to_owned());
            return Ok(());
        }
        for Opener { client, options, .. } in openers {
            let replica = client.open_replica_in(&owner.volume, store.clone(), options)?;
            if let Some(upload) = &mut *self.running_upload.state.lock() {
                upload.engine = Arc::downgrade(&replica.engine);
            }
            let result = match has_undecided_write(&replica) && owner.permits_upload(&client) {
                true => replica.sync_before_write(&[]).map(drop),
                false => Ok(()),
            };
            if !is_token_refusal(&result) {
                return result.map(|()| unmark_if_uploaded(slot, &replica));
            }
            self.sweeper.lock().record_refused_token(&client.get_token());
        }
        Ok(())
    }
}
