//! The state of one replica, and the holds that keep its older snapshots readable.

use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
};

use lazypage_core::{
    LeaseId, Lsn, Outcome, Result, SnapshotId, TransactionId, limits,
    script::Script,
    wire::{SnapshotInfo, VolumeRef},
};

use crate::{
    DeviceStore, PageCache, ReadPredictor, SpillFile, VolumeIdentity,
    ledger::{Change, Ledger},
    script_file::ScriptFile,
};

/// Pinned and learned scripts share one request.
const MAX_PIN_COUNT: usize = 256;
const MAX_PIN_BYTES: usize = 64 << 10;

/// While it exists, its snapshot's lease is not released and its pages are not dropped as old.
#[derive(Clone, Debug)]
pub struct SnapshotHold {
    _lsn: Arc<Lsn>,
}

/// Everything that a device knows about one volume.
pub struct ReplicaState {
    pub(crate) ledger: Ledger,
    pub(crate) cache: PageCache,
    pub(crate) outcomes: Vec<(TransactionId, Outcome)>,
    /// Refusals that are applied once the writes that may depend on them have their keys.
    pub(crate) deferred_refusals: Vec<(TransactionId, Outcome)>,
    /// Whether an entry may have received its keys after a later one derived its requirements.
    pub(crate) has_new_keys: bool,
    /// The entries from this sequence on were queued since the replica was opened.
    pub(crate) first_new_sequence: u64,
    pub(crate) claims: BTreeMap<TransactionId, Weak<()>>,
    /// The leases of the sync attempts in progress.
    pub(crate) attempt_leases: Vec<Weak<LeaseId>>,
    /// See [`DeviceStore::get_instance_id`]. A lease's id on the wire is the stored one XOR this.
    pub(crate) instance_id: u64,
    pub(crate) script_file: ScriptFile,
    /// See [`Self::get_foreign_move_count`].
    pub(crate) foreign_move_count: u64,
    pub read_predictor: ReadPredictor,
    /// The pins of live queries, which are not stored. They have no name in common with the others.
    watch_pins: BTreeMap<String, Script>,
    holds: Vec<Weak<Lsn>>,
    spill_file: Arc<SpillFile>,
    /// No entry, on disk or in memory, refers to the spill file past this length.
    queued_spill_length: u64,
}

impl ReplicaState {
    /// Opens the replica of `volume_name` in `store`, which may be empty.
    pub fn open(store: &dyn DeviceStore, volume_name: &str, cache_bytes: u64) -> Result<Self> {
        limits::check_name(volume_name)?;
        let (ledger, is_converted) = Ledger::open(store, volume_name)?;
        let mut state = Self {
            cache: PageCache::open(store, ledger.identity, cache_bytes)?,
            first_new_sequence: ledger.entries.get_next_sequence(),
            ledger,
            outcomes: Vec::new(),
            deferred_refusals: Vec::new(),
            has_new_keys: true,
            claims: BTreeMap::new(),
            attempt_leases: Vec::new(),
            instance_id: store.get_instance_id(),
            script_file: ScriptFile::new(store.open_file("outbox")?)?,
            foreign_move_count: 0,
            read_predictor: ReadPredictor::default(),
            watch_pins: BTreeMap::new(),
            holds: Vec::new(),
            spill_file: SpillFile::new(store.open_file("spill")?)?,
            queued_spill_length: 0,
        };
        if is_converted {
            state.finish_conversion()?;
        }
        state.repair_earlier_conversion()?;
        state.mark_unknown_shown_rows();
        state.convert_staged_skeletons()?;
        // A crash may have kept a refusal, and lost the cancellations that followed it.
        let failed = state.iterate_entries().filter(|entry| !entry.is_live());
        for id in failed.map(|entry| entry.get_id()).collect::<Vec<_>>() {
            state.cancel_dependents(id);
        }
        state.mark_untracked_successors();
        state.retain_spilled_pages();
        state.reclaim_space();
        Ok(state)
    }

    /// Returns the confirmed snapshot. There is none before the first sync.
    pub fn get_snapshot(&self) -> Option<SnapshotInfo> {
        self.ledger.snapshot
    }

    /// Returns the LSN of the confirmed snapshot.
    pub fn get_lsn(&self) -> Option<Lsn> {
        self.ledger.snapshot.map(|snapshot| snapshot.id.lsn)
    }

    /// Returns the confirmed snapshot, or a later one that a write has made or a sync has announced.
    pub fn get_latest_known_snapshot(&self) -> Option<SnapshotId> {
        let confirmed = self.ledger.snapshot.map(|snapshot| snapshot.id);
        self.ledger.latest_seen_snapshot.into_iter().chain(confirmed).max_by_key(|it| it.lsn)
    }

    /// Returns whether [`crate::Task::RecordWrites`] must give every queued entry its keys.
    pub fn has_deferred_refusal(&self) -> bool {
        !self.deferred_refusals.is_empty()
    }

    /// Returns the history that the replica follows.
    pub fn get_identity(&self) -> Option<VolumeIdentity> {
        self.ledger.identity
    }

    /// Returns how requests name the volume.
    pub fn get_volume_ref(&self) -> VolumeRef {
        let id =
            self.ledger.restored_id.or(self.ledger.identity.map(|identity| identity.volume_id));
        VolumeRef { name: self.ledger.volume_name.clone(), id }
    }

    /// Returns the page cache.
    pub fn get_cache(&mut self) -> &mut PageCache {
        &mut self.cache
    }

    /// Returns the file for large writes. It is not emptied while the result is alive.
    pub fn get_spill_file(&self) -> Arc<SpillFile> {
        self.spill_file.clone()
    }

    /// Keeps the snapshot `lsn` readable until the result is dropped.
    pub fn hold_snapshot(&mut self, lsn: Lsn) -> SnapshotHold {
        let hold = Arc::new(lsn);
        self.holds.retain(|hold| hold.strong_count() > 0);
        self.holds.push(Arc::downgrade(&hold));
        SnapshotHold { _lsn: hold }
    }

    fn iterate_held_lsns(&self) -> impl Iterator<Item = Lsn> {
        let base_lsn = self.get_recording_base().map(|base| base.snapshot.id.lsn);
        self.holds.iter().filter_map(Weak::upgrade).map(|lsn| *lsn).chain(base_lsn)
    }

    /// Returns the leases that neither the replica, a transaction nor a sync attempt needs.
    pub fn list_releasable_leases(&self) -> Vec<LeaseId> {
        // The newest lease of a snapshot is enough to hold it.
        let is_newest = |id: LeaseId, lsn: Option<Lsn>| {
            lsn != self.get_lsn()
                && self
                    .ledger
                    .other_leases
                    .iter()
                    .rfind(|it| it.1 == lsn)
                    .is_some_and(|it| it.0 == id)
        };
        let is_needed = |id: LeaseId, lsn: Option<Lsn>| {
            (self.iterate_held_lsns().any(|held| Some(held) == lsn) && is_newest(id, lsn))
                || self.attempt_leases.iter().filter_map(Weak::upgrade).any(|other| *other == id)
        };
        let unneeded = self.ledger.other_leases.iter().filter(|&&(id, lsn)| !is_needed(id, lsn));
        unneeded.map(|&(id, _)| id ^ self.instance_id).take(limits::MAX_RELEASED_LEASES).collect()
    }

    /// Returns every lease that the replica may hold.
    pub fn list_all_leases(&self) -> Vec<LeaseId> {
        let other_ids = self.ledger.other_leases.iter().map(|&(id, _)| id);
        other_ids.chain(self.ledger.lease_id).map(|id| id ^ self.instance_id).collect()
    }

    /// Notes that the server has released `lease_ids`.
    pub fn confirm_release(&mut self, mut lease_ids: Vec<LeaseId>) {
        if !lease_ids.is_empty() {
            lease_ids.iter_mut().for_each(|id| *id ^= self.instance_id);
            self.ledger.append_change(Change::LeasesReleased(lease_ids));
        }
    }

    /// Drops the page versions, scripts and spilled pages that nothing refers to.
    pub fn reclaim_space(&mut self) {
        let floor_lsn = self.iterate_held_lsns().fold(self.get_lsn().unwrap_or(0), Lsn::min);
        self.cache.remove_hidden_versions(floor_lsn);
        self.cache.shrink_to_limit();
        self.reclaim_outbox_space();
        self.reclaim_spill_file();
    }

    /// Drops the spilled pages that nothing refers to. It needs no free space for those of a
    /// transaction that failed, which may have filled the disk.
    pub fn reclaim_spill_file(&mut self) {
        if self.spill_file.get_length() == 0 || Arc::strong_count(&self.spill_file) > 1 {
            return;
        }
        // The removal of the last entry must be durable before its pages go.
        if self.queued_spill_length > 0 && !self.has_spilled_entry() && self.ledger.sync().is_ok() {
            self.queued_spill_length = 0;
        }
        if self.queued_spill_length < self.spill_file.get_length() {
            let _ = self.spill_file.truncate(self.queued_spill_length);
        }
    }

    fn has_spilled_entry(&self) -> bool {
        let mut writes = self.iterate_entries().filter_map(|entry| entry.pages.as_ref());
        writes.any(|write| write.is_spilled())
    }

    /// Protects the spilled pages written so far, because an entry may refer to them.
    pub(crate) fn retain_spilled_pages(&mut self) {
        self.queued_spill_length = self.spill_file.get_length();
    }

    /// Returns the pinned scripts by name.
    pub fn get_pins(&self) -> &BTreeMap<String, Script> {
        &self.ledger.pins
    }

    /// Returns the pinned scripts by name, with those of live queries.
    pub fn iterate_all_pins(&self) -> impl Iterator<Item = (&String, &Script)> + Clone {
        self.ledger.pins.iter().chain(&self.watch_pins)
    }

    /// Returns whether a script is pinned, also by a live query.
    pub(crate) fn has_pins(&self) -> bool {
        self.iterate_all_pins().next().is_some()
    }

    /// Pins `script` for the live query `watch_id` until the replica closes, or removes that pin.
    /// A script above the size limit of pins is not pinned.
    pub fn set_watch_pin(&mut self, watch_id: u64, script: Option<Script>) {
        // `check_name` refuses a control character.
        let name = format!("\0{watch_id}");
        match script.filter(|script| lazypage_core::count_message_bytes(script) <= MAX_PIN_BYTES) {
            Some(script) => self.watch_pins.insert(name, script),
            None => self.watch_pins.remove(&name),
        };
    }

    /// Durably pins `script` as `name`, or removes that pin.
    pub fn set_pin(&mut self, name: &str, script: Option<Script>) -> Result<()> {
        limits::check_name(name)?;
        if let Some(script) = &script {
            let pin_count = self.ledger.pins.keys().filter(|other| *other != name).count() + 1;
            let byte_count = lazypage_core::count_message_bytes(script);
            limits::check_limit("the pinned query count", pin_count, MAX_PIN_COUNT)?;
            limits::check_limit("the pinned query's size in bytes", byte_count, MAX_PIN_BYTES)?;
        }
        self.ledger.commit_changes(vec![Change::Pinned(name.to_owned(), script.map(Box::new))])
    }

    /// Counts the *foreign moves* since the replica was opened: each reset, and each move over a commit
    /// that is not one of its own writes.
    pub fn get_foreign_move_count(&self) -> u64 {
        self.foreign_move_count
    }

    /// Returns the number of resets since the replica was created.
    pub fn get_reset_count(&self) -> u32 {
        self.ledger.reset_count
    }

    /// Returns whether the replica was reset, and no report has told the application.
    pub fn has_unreported_reset(&self) -> bool {
        self.ledger.has_unreported_reset
    }

    /// Records that a report has told the application of the last reset.
    pub fn mark_reset_reported(&mut self) {
        if self.ledger.has_unreported_reset {
            self.ledger.append_change(Change::ResetReportDue(false));
        }
    }

    /// Notes that the application has been told `VolumeRecreated`.
    pub fn schedule_reset(&mut self) {
        self.ledger.append_change(Change::ResetDue);
    }

    /// After [`Self::schedule_reset`], drops the snapshot and the cache, and fails the queued
    /// entries, which stay in the outbox. Returns whether it did.
    pub fn reset_if_due(&mut self) -> Result<bool> {
        if !self.ledger.is_reset_due {
            return Ok(false);
        }
        self.ledger.commit_changes(vec![Change::Reset, Change::ResetReportDue(true)])?;
        self.foreign_move_count += 1;
        let failures = self.iterate_entries().filter_map(|entry| {
            Some((entry.get_id(), Outcome::Refused(entry.state.describe_failure()?)))
        });
        self.outcomes.extend(failures.collect::<Vec<_>>());
        self.cache.set_identity(None);
        Ok(true)
    }
}

impl Drop for ReplicaState {
    fn drop(&mut self) {
        self.cache.save_working_set();
    }
}
