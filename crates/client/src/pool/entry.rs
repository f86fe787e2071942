//! One replica of the pool, and its transitions between open and closed.
//!
//! Invariants:
//! - An entry that closes with a write in its outbox, or offline, opens only that slot again.
//! - After it opens again, it has the same snapshot or a later one of that history, or returns an error.

use std::{
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
};

use lazypage_core::{ErrorKind, Result, bail, error, locks::Mutex};

use super::{Pool, ReplicaLocation, history::HistoryPosition, owner::Owner, slots};
use crate::{Client, FileStore, Replica, ReplicaOptions, client::TokenObserver};

/// For each replica that may be open, this many closed ones may keep their lock only for refused writes.
const KEPT_LOCKS_PER_OPEN_REPLICA: usize = 2;

pub(super) struct Entry {
    pub pool: Arc<Pool>,
    pub client: Client,
    pub volume: String,
    pub location: ReplicaLocation,
    pub options: ReplicaOptions,
    /// In microseconds since the pool's start.
    pub last_use_time: AtomicU64,
    pub state: Mutex<EntryState>,
    /// The histories that its openings have lost. While it is open, the replica's own count is subtracted.
    pub lost_history_offset: AtomicU32,
}

#[derive(Default)]
pub(super) enum EntryState {
    #[default]
    New,
    Open(OpenSlot),
    Closed(ClosedSlot),
    /// [`PooledReplica::close`](super::PooledReplica::close) has been called.
    Removed,
}

pub(super) struct OpenSlot {
    pub replica: Replica,
    pub directory: PathBuf,
    /// It holds the lock of `directory`.
    store: Arc<FileStore>,
    /// It keeps the owner file equal to the client's token.
    token_observer: Option<Arc<TokenObserver>>,
}

pub(super) struct ClosedSlot {
    directory: PathBuf,
    /// It keeps other processes out of `directory`, at the cost of one descriptor.
    store: Option<Arc<FileStore>>,
    has_write: bool,
    has_undecided_write: bool,
    is_offline: bool,
    position: HistoryPosition,
    /// `None` once a token of another owner may have fetched pages into `directory`.
    owner: Option<Owner>,
}

impl Entry {
    /// Returns the replica, and opens it unless it is open.
    pub fn acquire_replica(self: &Arc<Self>, state: &mut EntryState) -> Result<Replica> {
        let closed = match state {
            EntryState::Open(open) => return Ok(open.replica.clone()),
            EntryState::Removed => return Err(error!(InvalidArgument, "the replica is closed")),
            EntryState::Closed(closed) => Some(closed),
            EntryState::New => None,
        };
        self.pool.add_open_entry(self);
        let result = match closed {
            Some(closed) => self.reopen_slot(closed),
            None => self.check_generated_names().and_then(|()| {
                let open = self.open_free_slot(None)?;
                self.record_owner(&open)?;
                Ok((open, Ok(())))
            }),
        };
        let (mut open, history_result) =
            result.inspect_err(|_| self.pool.remove_open_entry(self))?;
        open.token_observer = self.register_token_observer(&open);
        let replica = open.replica.clone();
        let own_count = replica.engine.lock().count_lost_histories();
        let change = u32::from(history_result.is_err()).wrapping_sub(own_count);
        self.lost_history_offset.fetch_add(change, Relaxed);
        *state = EntryState::Open(open);
        self.pool.remove_locking_entry(self);
        history_result.map(|()| replica)
    }

    fn open_slot(&self, directory: &Path, store: Option<Arc<FileStore>>) -> Result<OpenSlot> {
        let store = store.map_or_else(|| self.pool.lock_slot(directory, &self.client), Ok)?;
        let replica =
            self.client.open_replica_in(&self.volume, store.clone(), self.options.clone())?;
        Ok(OpenSlot { replica, directory: directory.to_owned(), store, token_observer: None })
    }

    /// Fails if the token has a generated device name, and a closed slot has queued writes of another
    /// generated name. They may be this application's own, which a separate slot would hide from it.
    fn check_generated_names(&self) -> Result<()> {
        let own = Owner::from_client(&self.client, &self.volume);
        if !self.location.is_shared() || !own.has_generated_name() {
            return Ok(());
        }
        let is_ambiguous = |owner: &Owner| owner.has_generated_name() && owner.device != own.device;
        let read_owner = |slot: &Path| Owner::read_file(slot).ok().flatten().filter(is_ambiguous);
        let directory = self.location.get_directory(&self.volume);
        // An offline connection opens `directory` as an exclusive one, and so does not mark it.
        for slot in slots::list_marked_slots(&directory).into_iter().chain([directory]) {
            // The lock of an open replica keeps the owner current.
            if read_owner(&slot).is_some()
                && let Ok(open) = self.open_slot(&slot, None)
                && slots::has_undecided_write(&open.replica)
                && let Some(Owner { device: Some(device), .. }) = read_owner(&slot)
            {
                bail!(
                    ReplicaLocked,
                    "replica {slot:?} has queued writes of {device}, and the token has another generated \
                     device name. To upload them, use a token from `token create --renew OLD_TOKEN` or \
                     `--device {device}`, with the same rights. Another user needs a token with its own \
                     `--device`"
                );
            }
        }
        Ok(())
    }

    /// Opens the first candidate that no process has open, and that has no write of another owner.
    fn open_free_slot(&self, previous: Option<&Path>) -> Result<OpenSlot> {
        if !self.location.is_shared() {
            return self.open_slot(self.location.get_path(), None);
        }
        let directory = self.location.get_directory(&self.volume);
        for slot in slots::iterate_candidate_slots(&directory, previous) {
            // The application has named it, so it may have been used as an ordinary replica.
            let is_named = slot == self.location.get_path();
            let result = match self.open_slot(&slot, None) {
                Err(error) if error.kind == ErrorKind::ReplicaLocked => continue,
                result => result,
            };
            // The lock of an open replica keeps the owner current.
            let is_owned = match Owner::read_file(&slot) {
                Ok(owner) => owner.map(|owner| owner.permits_upload(&self.client)),
                Err(_) => Some(false),
            };
            match result {
                Ok(open) if !is_owned.unwrap_or(is_named) && slots::has_write(&open.replica) => {
                    self.pool.warn_of_skipped_writes(&slot, &open.replica);
                }
                Err(_) if is_owned == Some(false) && !is_named => {}
                result => return result,
            }
        }
        bail!(ReplicaLocked, "other processes have all slots of {} open", directory.display())
    }

    /// The inner error is `VolumeRecreated`, after which the slot is usable.
    fn reopen_slot(&self, closed: &mut ClosedSlot) -> Result<(OpenSlot, Result<()>)> {
        let open = match closed.has_write || closed.is_offline {
            true => self.open_slot(&closed.directory, closed.store.clone())?,
            false => self.open_free_slot(Some(&closed.directory))?,
        };
        if closed.store.is_some() {
            open.replica.set_offline(closed.is_offline);
            return Ok((open, Ok(())));
        }
        let owner = Owner::read_file(&open.directory).ok().flatten();
        let has_same_owner = open.directory == closed.directory && owner == closed.owner;
        if !has_same_owner {
            if closed.has_write && self.location.is_shared() && slots::has_write(&open.replica) {
                let directory = open.directory.display();
                bail!(ReplicaLocked, "replica {directory} now has the writes of another token");
            }
            closed.owner = None;
        }
        self.record_owner(&open)?;
        // Another opener may have received `VolumeRecreated`, without the sync that resets the slot.
        open.replica.engine.update(|shared| shared.reset_if_due())?;
        if has_same_owner && open.replica.get_history_position() == closed.position {
            return Ok((open, Ok(())));
        }
        match open.replica.sync_from_position(&closed.position) {
            Err(error) if error.kind != ErrorKind::VolumeRecreated => Err(error),
            result => Ok((open, result)),
        }
    }

    /// Makes the client's current token the owner of `open`, and marks a shared slot for the sweeps.
    /// Any token may open an exclusive directory, whose writes then keep their owner.
    fn record_owner(&self, OpenSlot { replica, directory, .. }: &OpenSlot) -> Result<()> {
        let is_shared = self.location.is_shared();
        if is_shared || !slots::has_write(replica) || Owner::read_file(directory) == Ok(None) {
            Owner::from_client(&self.client, &self.volume).write_file(directory)?;
        }
        if is_shared { slots::mark_slot(directory) } else { Ok(()) }
    }

    /// Records the owner of `open` now and at each replacement of the token, since a killed process
    /// closes nothing. Returns `None` for an exclusive directory that has another owner.
    fn register_token_observer(&self, open: &OpenSlot) -> Option<Arc<TokenObserver>> {
        let is_own = || {
            let owner = Owner::read_file(&open.directory).ok().flatten();
            owner.is_some_and(|owner| owner.permits_upload(&self.client))
        };
        if !self.location.is_shared() && !is_own() {
            return None;
        }
        let (client, volume) = (self.client.clone(), self.volume.clone());
        let (directory, process_id) = (open.directory.clone(), self.pool.process_id);
        // The mutex orders concurrent replacements, and the store keeps `directory` locked.
        let store = Mutex::new(open.store.clone());
        let observer: Arc<TokenObserver> = Arc::new(move || {
            if std::process::id() == process_id {
                let _guard = store.lock();
                let _ = Owner::from_client(&client, &volume).write_file(&directory);
            }
        });
        self.client.add_token_observer(&observer);
        observer();
        Some(observer)
    }

    /// Repeats a write of the owner file that the token observer could not complete. After another
    /// failure, the writes keep their earlier owner.
    fn update_owner(&self, open: &OpenSlot) {
        if self.pool.is_in_own_process() && slots::has_write(&open.replica) {
            let _ = self.record_owner(open);
        }
    }

    pub fn close_if_idle(self: &Arc<Self>) {
        let Some(mut state) = self.state.try_lock() else { return };
        let EntryState::Open(open) = &*state else { return };
        if !open.replica.is_last_handle() {
            return;
        }
        let has_write = slots::has_write(&open.replica);
        let has_undecided_write = slots::has_undecided_write(&open.replica);
        let is_offline = open.replica.engine.lock().is_offline;
        let max_lock_count = KEPT_LOCKS_PER_OPEN_REPLICA * self.pool.options.max_open_count;
        let keeps_lock = has_undecided_write
            || is_offline
            || (has_write && self.pool.locking_entries.lock().len() < max_lock_count);
        // The replica applies the pages that are still arriving, which can move it.
        open.replica.engine.wait_for_trailing_pages();
        self.update_owner(open);
        let closed = ClosedSlot {
            directory: open.directory.clone(),
            store: keeps_lock.then(|| open.store.clone()),
            has_write,
            has_undecided_write,
            is_offline,
            position: open.replica.get_history_position(),
            owner: Owner::read_file(&open.directory).ok().flatten(),
        };
        if keeps_lock {
            self.pool.locking_entries.lock().push(Arc::downgrade(self));
        }
        self.release_slot(std::mem::replace(&mut *state, EntryState::Closed(closed)));
    }

    /// Closes the replica for good. Returns its directory if it was open.
    pub fn remove_replica(&self) -> Option<PathBuf> {
        let mut state = self.state.lock();
        if let EntryState::Open(open) = &*state {
            self.update_owner(open);
        }
        let directory = self.release_slot(std::mem::replace(&mut *state, EntryState::Removed));
        if self.pool.is_in_own_process() {
            self.pool.remove_locking_entry(self);
        }
        directory
    }

    /// Drops the entry's previous `state`. Returns its directory if it was open.
    fn release_slot(&self, state: EntryState) -> Option<PathBuf> {
        let EntryState::Open(OpenSlot { replica, directory, .. }) = state else { return None };
        // After a fork, the marker and the lock still belong to the parent.
        if self.pool.is_in_own_process() {
            self.lost_history_offset
                .fetch_add(replica.engine.lock().count_lost_histories(), Relaxed);
            if self.location.is_shared() {
                slots::unmark_if_uploaded(&directory, &replica);
            }
            drop(replica);
            self.pool.remove_open_entry(self);
        }
        Some(directory)
    }

    /// Opens the replica for the sweeper, if it is closed and online, and has writes to upload.
    pub fn acquire_for_upload(self: &Arc<Self>) -> Option<Replica> {
        let mut state = self.state.try_lock()?;
        let EntryState::Closed(closed) = &*state else { return None };
        let is_due = closed.store.is_some() && closed.has_undecided_write && !closed.is_offline;
        (is_due && self.location.is_shared()).then(|| self.acquire_replica(&mut state).ok())?
    }

    /// Lets other tokens of the same owner upload the outbox, if the replica is closed and online.
    pub fn release_lock(&self) {
        if let EntryState::Closed(closed) = &mut *self.state.lock()
            && !closed.is_offline
        {
            closed.store = None;
            self.pool.remove_locking_entry(self);
        }
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.remove_replica();
    }
}

impl Replica {
    pub(super) fn is_last_handle(&self) -> bool {
        Arc::strong_count(&self.engine) == 1
    }
}
