//! The size-bounded cache of page versions.
//!
//! The file `pages` is an array of uncompressed pages, and the journal `index` says what is in
//! each slot. Every read verifies a checksum from the index, so the two need no write ordering:
//! a slot that was torn, reused or damaged is a miss. The cache can always be refetched, so an
//! index that is damaged or belongs to another volume is discarded.

mod index;
mod space;
mod version_map;

use bytes::Bytes;
use lazypage_core::{
    Lsn, PageIndex, PageSet, PageSize, Result, VolumeId,
    format::legacy::replica::{
        CACHE_CHECKPOINT, CACHE_RECORD, VERSION1_CACHE_CHECKPOINT, VERSION1_CACHE_RECORD,
    },
    page::compute_checksum,
    version1,
    wire::HeldPages,
};
use serde::{Deserialize, Serialize};

use self::{
    index::{Entry, Index, Validity},
    version_map::PageVersion,
};
use crate::{
    journal::{Journal, StoredContent},
    store::{DeviceFile, DeviceStore},
    working_set::WorkingSet,
};

/// A byte of a record takes several times as long to open as a byte of the checkpoint.
const RECORD_SIZE_DIVISOR: u64 = 8;
/// What the cache may hold beyond its limit until a recording has finished, so that the next wake
/// continues it. The servers let one write change as much.
const RECORDING_EXTENSION_BYTES: usize = 64 << 20;

/// The history that a replica follows. Pages of one identity are never used for another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeIdentity {
    pub volume_id: VolumeId,
    pub page_size: PageSize,
    /// Servers that were restored from a backup keep the volume id.
    pub reset_count: u32,
}

/// The uncompressed content of one page version.
#[derive(Clone, Debug)]
pub struct Page {
    pub index: PageIndex,
    pub version: Lsn,
    pub content: Bytes,
}

#[derive(Default, Serialize, Deserialize)]
struct Checkpoint {
    identity: Option<VolumeIdentity>,
    index: Index,
    working_set: WorkingSet,
    connection_hints: Vec<u8>,
    /// The size of the largest recent reply to a sync. It decays by an eighth with each sync.
    recent_sync_bytes: u32,
    /// Whether the limit is raised by [`RECORDING_EXTENSION_BYTES`].
    is_extended: bool,
}

#[derive(Serialize, Deserialize)]
enum Record<W = WorkingSet> {
    Inserted(Vec<(PageVersion, Entry)>),
    Revalidated { held: Vec<HeldPages>, changed: PageSet, lsn: Lsn },
    Summarized { since: Lsn, until: Lsn, changed: PageSet },
    Learned(W),
    Connected { hints: Vec<u8> },
    Synced { byte_count: u32 },
    Extended(bool),
}

impl Checkpoint {
    fn get_page_bytes(&self) -> usize {
        self.identity.unwrap_or_default().page_size.as_usize()
    }

    fn apply_record(&mut self, record: Record) {
        match record {
            Record::Inserted(entries) => {
                entries.into_iter().for_each(|(key, entry)| self.index.insert(key, entry));
            }
            Record::Revalidated { held, changed, lsn } => {
                self.index.apply_revalidation(&held, &changed, lsn);
            }
            Record::Summarized { since, until, changed } => {
                self.index.apply_summary(since, until, &changed);
            }
            Record::Learned(working_set) => self.working_set = working_set,
            Record::Connected { hints } => self.connection_hints = hints,
            Record::Synced { byte_count } => {
                self.recent_sync_bytes = byte_count.max(self.recent_sync_bytes / 8 * 7);
            }
            Record::Extended(is_extended) => self.is_extended = is_extended,
        }
    }
}

/// Release 0.1.0 has other scripts in the working set, and nothing after that.
fn decode_content(stored: StoredContent) -> Result<(Checkpoint, Vec<Record>)> {
    if stored.version > 1 {
        return stored.decode_payloads(&CACHE_CHECKPOINT, &CACHE_RECORD);
    }
    type OldSet = WorkingSet<version1::Script>;
    let ((identity, index, working_set), records): ((_, _, OldSet), Vec<Record<OldSet>>) =
        stored.decode_payloads(&VERSION1_CACHE_CHECKPOINT, &VERSION1_CACHE_RECORD)?;
    let records = records.into_iter().map(|record| match record {
        Record::Inserted(entries) => Record::Inserted(entries),
        Record::Revalidated { held, changed, lsn } => Record::Revalidated { held, changed, lsn },
        Record::Summarized { since, until, changed } => {
            Record::Summarized { since, until, changed }
        }
        Record::Learned(working_set) => Record::Learned(working_set.convert_scripts()),
        Record::Connected { hints } => Record::Connected { hints },
        Record::Synced { byte_count } => Record::Synced { byte_count },
        Record::Extended(is_extended) => Record::Extended(is_extended),
    });
    let working_set = working_set.convert_scripts();
    Ok((Checkpoint { identity, index, working_set, ..Checkpoint::default() }, records.collect()))
}

/// Resident page versions, and the working set that ranks them.
pub struct PageCache {
    state: Checkpoint,
    journal: Journal,
    page_file: Box<dyn DeviceFile>,
    has_unsynced_pages: bool,
    /// The slots that have been written, or have matched their checksums, since the cache was opened.
    verified_slots: PageSet,
    byte_limit: u64,
    /// Whether the device is recording queued writes.
    is_recording: bool,
}

impl PageCache {
    pub(crate) fn open(
        store: &dyn DeviceStore,
        identity: Option<VolumeIdentity>,
        byte_limit: u64,
    ) -> Result<Self> {
        let (mut journal, content) = Journal::open(store, "index", decode_content)?;
        journal.set_record_size_divisor(RECORD_SIZE_DIVISOR);
        let (mut state, records) = content.ok().flatten().unwrap_or_default();
        let page_file = store.open_file("pages")?;
        // A slot past the end of the file is a miss, and must not determine the slot table's size.
        let slot_count = page_file.get_length()? / state.get_page_bytes() as u64;
        let is_stored = |entry: &Entry| u64::from(entry.slot) < slot_count;
        state.index.rebuild_slots(is_stored);
        for mut record in records {
            if let Record::Inserted(entries) = &mut record {
                entries.retain(|(_, entry)| is_stored(entry));
            }
            state.apply_record(record);
        }
        let mut cache = Self {
            state,
            journal,
            page_file,
            has_unsynced_pages: true,
            verified_slots: PageSet::default(),
            byte_limit,
            is_recording: false,
        };
        cache.set_identity(identity);
        cache.shrink_to_limit();
        Ok(cache)
    }

    /// Empties the cache unless it already belongs to `identity`. The learned queries stay.
    pub(crate) fn set_identity(&mut self, identity: Option<VolumeIdentity>) {
        if self.state.identity == identity {
            return;
        }
        self.state.identity = identity;
        self.state.index = Index::default();
        self.state.working_set.clear_pages();
        // After a failure, the next record writes a checkpoint, and an opening discards the stored
        // index because of its identity.
        _ = self.write_checkpoint();
    }

    /// Returns the size limit in bytes, apart from pinned pages.
    pub fn get_byte_limit(&self) -> u64 {
        self.byte_limit
    }

    /// Sets that limit again, after a full disk has lowered it.
    pub fn restore_byte_limit(&mut self, byte_limit: u64) {
        self.byte_limit = self.byte_limit.max(byte_limit);
    }

    /// Returns the number of page versions that fit, apart from pinned ones.
    pub fn get_capacity(&self) -> usize {
        (self.byte_limit / self.state.get_page_bytes() as u64).clamp(1, u32::MAX.into()) as usize
    }

    /// Returns the number of resident page versions.
    pub fn get_page_count(&self) -> usize {
        self.state.index.get_entry_count()
    }

    /// Returns the newest snapshot for which a page has been stored or verified.
    pub(crate) fn find_highest_lsn(&self) -> Lsn {
        self.state.index.find_highest_lsn()
    }

    /// Returns what the device has used recently.
    pub fn get_working_set(&mut self) -> &mut WorkingSet {
        &mut self.state.working_set
    }

    /// Returns whether the page is known to be resident at `lsn`, without reading it.
    pub fn contains_page(&mut self, index: PageIndex, lsn: Lsn) -> bool {
        self.state.index.find_visible(index, lsn).is_some()
    }

    /// Returns the version of the page at `lsn`, if it is resident.
    pub fn find_version(&mut self, index: PageIndex, lsn: Lsn) -> Option<Lsn> {
        self.state.index.find_visible(index, lsn).map(|((_, version), _)| version)
    }

    /// Reads the page as of `lsn` into `page`. Returns `false` on a miss.
    pub fn read_page(&mut self, index: PageIndex, lsn: Lsn, page: &mut [u8]) -> bool {
        let Some((key, entry)) = self.state.index.find_visible(index, lsn) else { return false };
        self.read_entry(key, entry, page)
    }

    /// Reads the slot of `entry` into `page`. Removes `key` if the checksum differs.
    fn read_entry(&mut self, key: PageVersion, entry: Entry, page: &mut [u8]) -> bool {
        let offset = u64::from(entry.slot) * page.len() as u64;
        let is_intact = self.page_file.read_at(offset, page).is_ok()
            && compute_checksum(page) == entry.checksum;
        if is_intact {
            self.verified_slots.insert(entry.slot);
        } else {
            self.state.index.remove(key);
        }
        is_intact
    }

    /// Makes sure that the newest resident version of each of `pages` is readable, by removing
    /// those that are not. After a power loss, the index can list a page whose slot was not written.
    pub(crate) fn remove_unreadable_versions(&mut self, pages: &PageSet) {
        let mut page = vec![0; self.state.get_page_bytes()];
        for index in pages.iter() {
            while let Some((key, entry)) = self.state.index.find_newest(index)
                && !self.verified_slots.contains(entry.slot)
                && !self.read_entry(key, entry, &mut page)
            {}
        }
    }

    /// Stores `pages`, which are visible at `lsn`.
    pub fn insert_pages(&mut self, pages: &[Page], lsn: Lsn) -> Result<()> {
        self.run_with_space(pages.len() * self.state.get_page_bytes(), |cache| {
            pages.chunks(cache.get_capacity()).try_for_each(|batch| cache.insert_batch(batch, lsn))
        })
    }

    fn insert_batch(&mut self, pages: &[Page], lsn: Lsn) -> Result<()> {
        if self.is_recording
            && !self.state.is_extended
            && self.get_page_count() + pages.len() > self.get_slot_limit()
        {
            self.record_change(Record::Extended(true));
        }
        self.evict_for(pages.len());
        // A resident version keeps its slot, since a power loss could drop the copy in a new one.
        let index = &self.state.index;
        let find_slot = |page: &Page| index.get_slot((page.index, page.version));
        let new_count = pages.iter().filter(|page| find_slot(page).is_none()).count();
        let mut free_slots = index.find_free_slots(new_count).into_iter();
        let slots = Vec::from_iter(
            pages.iter().map_while(|it| find_slot(it).or_else(|| free_slots.next())),
        );
        let page_bytes = self.state.get_page_bytes() as u64;
        self.has_unsynced_pages = true;
        let mut remaining_pages = pages.iter();
        for run in slots.chunk_by(|left, right| left + 1 == *right) {
            let contents = remaining_pages.by_ref().take(run.len()).map(|page| &page.content[..]);
            let contents = contents.collect::<Vec<_>>().concat();
            self.page_file.write_at(u64::from(run[0]) * page_bytes, &contents)?;
        }
        self.verified_slots.extend(slots.iter().copied());
        let entries = pages.iter().zip(slots).map(|(page, slot)| {
            let key = (page.index, page.version);
            let verified_lsn = self.state.index.get_verified_lsn(key).unwrap_or(0).max(lsn);
            let entry = Entry {
                validity: Validity::Until(verified_lsn),
                slot,
                checksum: compute_checksum(&page.content),
                last_use: self.state.index.advance_use_count(),
            };
            (key, entry)
        });
        let record = Record::Inserted(entries.collect());
        self.record_change(record);
        Ok(())
    }

    /// Returns the most page versions to keep. A pinned page has two during a sync.
    fn get_slot_limit(&self) -> usize {
        let working_set = &self.state.working_set;
        // The candidates count towards the capacity, but leave a quarter of it to other pages.
        let (capacity, candidate_count) =
            (self.get_capacity(), working_set.list_pin_candidates().len() as usize);
        let extension_bytes = if self.state.is_extended { RECORDING_EXTENSION_BYTES } else { 0 };
        capacity.max(candidate_count + capacity / 4)
            + extension_bytes / self.state.get_page_bytes()
            + 2 * working_set.get_pinned_pages().len() as usize
    }

    /// Sets whether the device is recording queued writes. A cache that fills meanwhile raises its limit
    /// until [`Self::end_extension`], also across a restart.
    pub fn set_recording(&mut self, is_recording: bool) {
        self.is_recording = is_recording;
    }

    /// Returns to the limit, since no recording is unfinished.
    pub fn end_extension(&mut self) {
        if self.state.is_extended {
            self.record_change(Record::Extended(false));
            self.shrink_to_limit();
        }
    }

    /// Evicts pages and shortens the file, if the limit has been lowered or a pin removed.
    pub(crate) fn shrink_to_limit(&mut self) {
        let slot_limit = self.get_slot_limit();
        if self.state.index.get_slot_count() <= slot_limit + slot_limit / 8 {
            return;
        }
        self.compact_slots();
        // Until the checkpoint is durable, the old slots stay in the file.
        let _ = self.page_file.sync().and_then(|()| self.write_checkpoint());
    }

    /// Evicts the pages above the limit, and moves the others to the slots below it.
    fn compact_slots(&mut self) {
        let slot_limit = self.get_slot_limit();
        self.evict_for(0);
        let mut page = vec![0; self.state.get_page_bytes()];
        let page_bytes = page.len() as u64;
        for (key, mut entry) in self.state.index.list_entries_from_slot(slot_limit) {
            let old_slot =
                std::mem::replace(&mut entry.slot, self.state.index.find_free_slots(1)[0]);
            if entry.slot < old_slot
                && self.page_file.read_at(u64::from(old_slot) * page_bytes, &mut page).is_ok()
                && self.page_file.write_at(u64::from(entry.slot) * page_bytes, &page).is_ok()
            {
                self.verified_slots.remove(entry.slot);
                self.state.index.insert(key, entry);
            }
        }
    }

    fn evict_for(&mut self, page_count: usize) {
        let capacity = self.get_capacity();
        let excess = (self.get_page_count() + page_count).saturating_sub(self.get_slot_limit());
        if excess > 0 {
            // Eviction scans the whole index, so it frees a share of the cache at once.
            let preferred = self.state.working_set.get_recent_pages();
            let mut protected = self.state.working_set.list_pin_candidates();
            *protected |= &**self.state.working_set.get_pinned_pages();
            self.state.index.evict(excess.max(capacity / 16), &preferred, &protected);
        }
    }

    /// Applies `record`. If it cannot be stored, the next checkpoint includes it.
    fn record_change(&mut self, record: Record) {
        let is_appended = !self.journal.needs_checkpoint() && self.journal.append(&record).is_ok();
        self.state.apply_record(record);
        if !is_appended {
            let _ = self.write_checkpoint();
        }
    }

    fn write_checkpoint(&mut self) -> Result<()> {
        self.journal.write_checkpoint(&self.state)?;
        self.truncate_free_slots()
    }

    fn truncate_free_slots(&mut self) -> Result<()> {
        let length = self.state.index.trim_slots() as u64 * self.state.get_page_bytes() as u64;
        if length < self.page_file.get_length()? {
            self.page_file.truncate(length)?;
        }
        Ok(())
    }

    /// Groups the resident ones of `pages` by the newest LSN up to `lsn` at which they are known.
    pub fn describe_held(&mut self, pages: &PageSet, lsn: Lsn) -> Vec<HeldPages> {
        self.state.index.describe_held(pages, lsn)
    }

    pub(crate) fn apply_revalidation(&mut self, held: Vec<HeldPages>, changed: PageSet, lsn: Lsn) {
        if held.iter().any(|group| group.lsn < lsn) {
            self.record_change(Record::Revalidated { held, changed, lsn });
        }
    }

    /// Extends the resident pages that are not in the exact summary of (`since`, `until`].
    pub fn apply_summary(&mut self, since: Lsn, until: Lsn, changed: PageSet) {
        if since < until {
            self.record_change(Record::Summarized { since, until, changed });
        }
    }

    /// Returns the start of the summary that would verify every resident page at `lsn`.
    pub fn find_oldest_unverified(&self, lsn: Lsn) -> Option<Lsn> {
        self.state.index.find_oldest_extendable().filter(|&oldest| oldest < lsn)
    }

    /// Returns up to `limit` resident pages that are not known to have changed.
    pub(crate) fn list_extendable(&self, limit: usize) -> PageSet {
        self.state.index.iterate_extendable().take(limit).collect()
    }

    /// Returns up to `limit` pages that have arrived for a snapshot after `lsn`.
    pub(crate) fn list_pages_after(&self, lsn: Option<Lsn>, limit: usize) -> PageSet {
        self.state.index.iterate_pages_after(lsn).take(limit).collect()
    }

    pub(crate) fn remove_page(&mut self, index: PageIndex, lsn: Lsn) {
        if let Some((key, _)) = self.state.index.find_visible(index, lsn) {
            self.state.index.remove(key);
        }
    }

    pub(crate) fn remove_hidden_versions(&mut self, floor_lsn: Lsn) {
        self.state.index.remove_hidden_versions(floor_lsn);
    }

    /// Returns the last argument of [`Self::save_connection_hints`], if it has survived.
    pub fn get_connection_hints(&self) -> &[u8] {
        &self.state.connection_hints
    }

    /// Stores the result of [`lazypage_core::transport::Transport::export_hints`], if it is new.
    pub fn save_connection_hints(&mut self, hints: Vec<u8>) {
        if !hints.is_empty() && hints != self.state.connection_hints {
            self.record_change(Record::Connected { hints });
        }
    }

    pub(crate) fn get_recent_sync_bytes(&self) -> u32 {
        self.state.recent_sync_bytes
    }

    /// Notes the size of the pages with which a sync has refreshed the working set.
    pub(crate) fn record_sync_bytes(&mut self, byte_count: u32) {
        if byte_count > 0 {
            self.record_change(Record::Synced { byte_count });
        }
    }

    /// Stores the working set if it has changed.
    pub fn save_working_set(&mut self) {
        if self.state.working_set.take_change_flag() {
            self.record_change(Record::Learned(self.state.working_set.clone()));
        }
    }

    /// Makes the cache's content durable.
    pub fn sync(&mut self) -> Result<()> {
        self.run_with_space(0, Self::sync_files)
    }

    fn sync_files(&mut self) -> Result<()> {
        self.save_working_set();
        if self.has_unsynced_pages {
            self.page_file.sync()?;
            self.has_unsynced_pages = false;
        }
        if self.journal.needs_checkpoint() { self.write_checkpoint() } else { self.journal.sync() }
    }
}

#[cfg(test)]
mod tests;
