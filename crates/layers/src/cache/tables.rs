//! For each volume that is read, a table of its pages at the applied head.
//!
//! A hit takes one lock and one hash lookup. The caller reports every applied commit to the table.
//!
//! Invariants:
//! - A slot has the version that its page has at the applied head.
//! - Every page that was written after `start_lsn` has a slot.
//! - A page in shared memory is published without an end only while it is in its slot.
//!
//! So a slot serves every snapshot from its version on. A page without a slot is the same at the
//! head as in any snapshot from `start_lsn` on. See `journal/decisions/storage-cpu.md`.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use foldhash::HashMap;
use lazypage_core::{Lsn, PageIndex, SnapshotId, VolumeId};
use parking_lot::Mutex;

use super::arena::{PageArena, SharedPage, count_frame_bytes};
use super::frames::SharedSnapshot;
use super::pages::PageCache;
use crate::RawPage;

/// The memory that a slot takes apart from its page.
const SLOT_OVERHEAD_BYTES: u64 = 128;

#[derive(Default)]
struct Slot {
    version: Lsn,
    /// Absent if only the version is known.
    page: Option<SharedPage>,
    /// The reads since the last call of [`PageTable::take_read_counts`].
    read_count: u16,
    /// Whether the slot was used since the last eviction pass.
    is_referenced: bool,
}

impl Slot {
    fn count_bytes(&self) -> u64 {
        self.page.as_ref().map_or(0, SharedPage::count_bytes) as u64 + SLOT_OVERHEAD_BYTES
    }

    /// Stops workers from reading the page from `end_lsn` on. Call it before the table is unlocked,
    /// for a slot that has left it.
    fn end_page(&self, end_lsn: Lsn) {
        self.page.as_ref().inspect(|page| page.set_end(end_lsn));
    }

    fn record_read(&mut self) {
        (self.read_count, self.is_referenced) = (self.read_count.saturating_add(1), true);
    }
}

struct TableState {
    start_lsn: Lsn,
    /// Snapshots below it may have expired, so the table does not serve them.
    floor_lsn: Lsn,
    slots: HashMap<PageIndex, Slot>,
    /// The pages of proposed commits, ascending by LSN. No read sees them.
    proposed: VecDeque<(SnapshotId, Vec<(PageIndex, Bytes)>)>,
    is_in_eviction_queue: bool,
}

/// The memory budget that all tables of a node share.
pub(crate) struct TableBudget {
    byte_limit: u64,
    byte_count: AtomicU64,
    /// The tables that have a slot, in the order of their next eviction pass.
    eviction_queue: Mutex<VecDeque<Weak<PageTable>>>,
    /// Receives the versions that commits replace.
    older_pages: PageCache,
    pub arena: Arc<PageArena>,
}

impl TableBudget {
    /// Creates a budget whose arena has `total_table_bytes` plus `older_page_bytes`. That includes the
    /// private pages, and the pages that commits add before an eviction.
    pub fn create(total_table_bytes: u64, older_page_bytes: u64) -> std::io::Result<Self> {
        let private_bytes = total_table_bytes / 32;
        // The last term is for a page that is stored before another is evicted.
        let arena_bytes =
            (total_table_bytes + older_page_bytes) as usize + count_frame_bytes(64 << 10);
        Ok(Self {
            byte_limit: (total_table_bytes - private_bytes) / 17 * 16,
            byte_count: AtomicU64::default(),
            eviction_queue: Mutex::default(),
            older_pages: PageCache::new(older_page_bytes),
            arena: PageArena::create(arena_bytes, private_bytes as usize)?,
        })
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.byte_count.load(Relaxed) + self.older_pages.get_memory_bytes()
    }

    /// Runs eviction passes until the tables take at most `byte_limit`. No table may be locked.
    fn evict_slots(&self, byte_limit: u64) {
        while self.byte_count.load(Relaxed) > byte_limit {
            let Some(table) = self.eviction_queue.lock().pop_front() else { return };
            drop(self.evict_from_table(table));
        }
    }

    /// Runs an eviction pass on `table`, which has left the queue. Returns the evicted slots, so that
    /// their pages are freed without a lock.
    fn evict_from_table(&self, table: Weak<PageTable>) -> Vec<Slot> {
        let (evicted, has_slots) =
            table.upgrade().map(|table| table.evict_unreferenced_slots()).unwrap_or_default();
        if has_slots {
            self.eviction_queue.lock().push_back(table);
        }
        evicted
    }
}

/// The cached pages of one volume's applied head.
pub struct PageTable {
    volume_id: VolumeId,
    /// Names the table in shared memory.
    id: u64,
    state: Mutex<TableState>,
    budget: Arc<TableBudget>,
}

impl std::fmt::Debug for PageTable {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("PageTable").field(&self.volume_id).finish()
    }
}

impl PageTable {
    pub(crate) fn new(
        budget: Arc<TableBudget>,
        volume_id: VolumeId,
        head_lsn: Lsn,
        floor_lsn: Lsn,
    ) -> Self {
        let (slots, proposed, is_in_eviction_queue) = Default::default();
        let state =
            TableState { start_lsn: head_lsn, floor_lsn, slots, proposed, is_in_eviction_queue };
        Self { volume_id, id: budget.arena.create_table_id(), state: Mutex::new(state), budget }
    }

    /// Returns a page of the applied snapshot `lsn`.
    pub fn read_page(&self, index: PageIndex, lsn: Lsn) -> Option<RawPage> {
        let state = &mut *self.state.lock();
        let slot = state.slots.get_mut(&index)?;
        let page = slot.page.as_ref().filter(|_| lsn >= slot.version.max(state.floor_lsn))?;
        let page = RawPage { version: slot.version, bytes: page.copy_content() };
        slot.record_read();
        Some(page)
    }

    /// Returns the name under which workers read the applied snapshot `lsn`. Their reads are exact
    /// if the snapshot is still retained afterwards.
    pub fn share_snapshot(&self, lsn: Lsn) -> SharedSnapshot {
        SharedSnapshot { table_id: self.id, lsn }
    }

    /// Counts a worker's reads of the snapshot `lsn`. Returns false if that may have expired.
    pub fn record_shared_reads(&self, indexes: &[PageIndex], lsn: Lsn) -> bool {
        let mut state = self.state.lock();
        for index in indexes {
            if let Some(slot) = state.slots.get_mut(index).filter(|slot| slot.version <= lsn) {
                slot.record_read();
            }
        }
        // A closed table does not learn of a new floor.
        lsn >= state.floor_lsn && state.start_lsn < Lsn::MAX
    }

    /// Returns the page that the commit `version` wrote, from this table or from the older pages.
    pub fn find_version(&self, index: PageIndex, version: Lsn) -> Option<Bytes> {
        let state = self.state.lock();
        let slot = state.slots.get(&index).filter(|slot| slot.version == version);
        let bytes = slot.and_then(|slot| slot.page.as_ref()).map(SharedPage::copy_content);
        drop(state);
        let key = (self.id, index, version);
        bytes.or_else(|| Some(self.budget.older_pages.get_page(key)?.copy_content()))
    }

    /// Copies a page to shared memory, unless that is full.
    fn store_page(&self, index: PageIndex, version: Lsn, bytes: &[u8]) -> Option<SharedPage> {
        let page = self.budget.arena.store_page(bytes);
        page.inspect(|page| page.set_version(self.id, index, version))
    }

    /// Adds `page`, which the applied snapshot `lsn` has at `index`. If the head may have another
    /// version, it goes to the older pages.
    pub fn insert_page(self: &Arc<Self>, index: PageIndex, lsn: Lsn, page: &RawPage) {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let (slot, old_bytes) = match state.slots.entry(index) {
            Entry::Occupied(entry) if entry.get().version == page.version => {
                let old_bytes = entry.get().count_bytes();
                (entry.into_mut(), old_bytes)
            }
            Entry::Vacant(entry) if lsn >= state.start_lsn => {
                (entry.insert(Slot { version: page.version, ..Slot::default() }), 0)
            }
            entry => {
                if let Entry::Occupied(entry) = entry {
                    debug_assert!(
                        entry.get().version > lsn,
                        "page {index} has two versions at {lsn}"
                    );
                }
                drop(guard);
                return self.insert_older_page(index, lsn, page);
            }
        };
        slot.record_read();
        if slot.page.is_none() {
            slot.page = self.store_page(index, page.version, &page.bytes);
            slot.page.iter().for_each(SharedPage::publish_as_newest);
            self.budget.byte_count.fetch_add(slot.count_bytes() - old_bytes, Relaxed);
        }
        let was_queued = std::mem::replace(&mut state.is_in_eviction_queue, true);
        drop(guard);
        if !was_queued {
            self.budget.eviction_queue.lock().push_back(Arc::downgrade(self));
        }
        self.budget.evict_slots(self.budget.byte_limit);
    }

    fn insert_older_page(&self, index: PageIndex, lsn: Lsn, page: &RawPage) {
        let (key, snapshot) = ((self.id, index, page.version), self.share_snapshot(lsn));
        if let Some(cached_page) = self.budget.older_pages.get_page(key) {
            cached_page.publish_for_snapshot(snapshot);
        } else if let Some(new_page) = self.store_page(index, page.version, &page.bytes) {
            new_page.publish_for_snapshot(snapshot);
            self.budget.older_pages.insert_page(key, new_page);
        }
    }

    /// Keeps the uncompressed `pages` of a proposed commit, ascending by index, until it is applied.
    /// Only then do they enter shared memory.
    pub fn propose_commit(&self, id: SnapshotId, pages: Vec<(PageIndex, Bytes)>) {
        let mut state = self.state.lock();
        // Those proposals were lost with an earlier term.
        while state.proposed.pop_back_if(|(other, _)| other.lsn >= id.lsn).is_some() {}
        if !state.slots.is_empty() {
            state.proposed.push_back((id, pages));
        }
    }

    /// Records that the commit `id`, which wrote only `indexes`, is the applied head.
    pub fn apply_commit(&self, id: SnapshotId, indexes: impl Iterator<Item = PageIndex>) {
        let mut state = self.state.lock();
        let mut pages = Vec::new();
        while let Some(proposed) = state.proposed.pop_front_if(|(other, _)| other.lsn <= id.lsn) {
            if proposed.0 == id {
                pages = proposed.1;
            }
        }
        if state.slots.is_empty() {
            state.start_lsn = id.lsn;
            return;
        }
        let (mut replaced, mut added_bytes) = (Vec::with_capacity(pages.len()), 0_u64);
        for index in indexes {
            let position = pages.binary_search_by_key(&index, |page| page.0).ok();
            let page = position.and_then(|found| self.store_page(index, id.lsn, &pages[found].1));
            page.iter().for_each(SharedPage::publish_as_newest);
            let is_referenced = page.is_some();
            let mut new_slot = Slot { version: id.lsn, page, read_count: 0, is_referenced };
            added_bytes = added_bytes.wrapping_add(new_slot.count_bytes());
            match state.slots.entry(index) {
                Entry::Vacant(entry) => _ = entry.insert(new_slot),
                Entry::Occupied(mut entry) => {
                    new_slot.read_count = entry.get().read_count;
                    let old_slot = entry.insert(new_slot);
                    assert!(old_slot.version < id.lsn, "commits are applied in order");
                    added_bytes = added_bytes.wrapping_sub(old_slot.count_bytes());
                    old_slot.end_page(id.lsn);
                    replaced.extend(old_slot.page.map(|page| (index, old_slot.version, page)));
                }
            }
        }
        self.budget.byte_count.fetch_add(added_bytes, Relaxed);
        drop(state);
        for (index, version, page) in replaced {
            self.budget.older_pages.insert_page((self.id, index, version), page);
        }
        // Readers normally evict, because the caller holds up every commit of the node.
        self.budget.evict_slots(self.budget.byte_limit / 16 * 17);
    }

    /// Records that the commit `lsn`, which may have changed any page, is the applied head.
    pub fn clear_slots(&self, lsn: Lsn) {
        let mut state = self.state.lock();
        state.start_lsn = state.start_lsn.max(lsn);
        let (slots, _) = (std::mem::take(&mut state.slots), std::mem::take(&mut state.proposed));
        slots.values().for_each(|slot| slot.end_page(0));
        self.budget.byte_count.fetch_sub(slots.values().map(Slot::count_bytes).sum(), Relaxed);
    }

    /// Stops serving the snapshots below `floor_lsn`.
    pub fn set_floor(&self, floor_lsn: Lsn) {
        self.state.lock().floor_lsn = floor_lsn;
    }

    /// Empties the table for good. No further commit needs to be reported.
    pub fn close(&self) {
        self.clear_slots(Lsn::MAX);
    }

    /// Returns the pages that were read at least `min_count` times since the last call.
    pub fn take_read_counts(&self, min_count: u16) -> Vec<(PageIndex, u16)> {
        let mut state = self.state.lock();
        let counts = state.slots.iter_mut().map(|(i, it)| (*i, std::mem::take(&mut it.read_count)));
        counts.filter(|(_, count)| *count >= min_count).collect()
    }

    /// Returns the evicted slots, and whether any remain. Otherwise the table has left the eviction queue.
    fn evict_unreferenced_slots(&self) -> (Vec<Slot>, bool) {
        let mut state = self.state.lock();
        let is_unreferenced = |_: &_, slot: &mut Slot| !std::mem::take(&mut slot.is_referenced);
        let evicted: Vec<_> = state.slots.extract_if(is_unreferenced).map(|it| it.1).collect();
        evicted.iter().for_each(|slot| slot.end_page(0));
        state.start_lsn = evicted.iter().map(|slot| slot.version).fold(state.start_lsn, Lsn::max);
        self.budget.byte_count.fetch_sub(evicted.iter().map(Slot::count_bytes).sum(), Relaxed);
        let slot_count = state.slots.len();
        state.slots.shrink_to(2 * slot_count);
        if slot_count == 0 {
            (state.proposed, state.is_in_eviction_queue) = Default::default();
        }
        (evicted, slot_count > 0)
    }
}

impl Drop for PageTable {
    fn drop(&mut self) {
        self.close();
    }
}

#[cfg(test)]
mod tests;
