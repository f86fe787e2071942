//! For each volume that is read, a table of its pages at the applied head.
//!
//! A hit takes one lock and one hash lookup. The caller reports every applied commit to the table.
//!
//! Invariants:
//! - A slot has the version that its page has at the applied head.
//! - Every page that was written after `start_lsn` has a slot.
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

use super::pages::PageCache;
use crate::RawPage;

/// The memory that a slot takes apart from its page.
const SLOT_OVERHEAD_BYTES: u64 = 128;

#[derive(Default)]
struct Slot {
    version: Lsn,
    /// Empty if only the version is known.
    bytes: Bytes,
    /// The reads since the last call of [`PageTable::take_read_counts`].
    read_count: u16,
    /// Whether the slot was used since the last eviction pass.
    is_referenced: bool,
}

impl Slot {
    fn count_bytes(&self) -> u64 {
        self.bytes.len() as u64 + SLOT_OVERHEAD_BYTES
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
    pub older_pages: PageCache,
}

impl TableBudget {
    pub fn new(byte_limit: u64, older_pages: PageCache) -> Self {
        let (byte_count, eviction_queue) = Default::default();
        Self { byte_limit, byte_count, eviction_queue, older_pages }
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.byte_count.load(Relaxed) + self.older_pages.get_memory_bytes()
    }

    /// Runs eviction passes until the tables take at most `byte_limit`. No table may be locked.
    fn evict_slots(&self, byte_limit: u64) {
        while self.byte_count.load(Relaxed) > byte_limit {
            let Some(table) = self.eviction_queue.lock().pop_front() else { return };
            if table.upgrade().is_some_and(|table| table.evict_unreferenced_slots()) {
                self.eviction_queue.lock().push_back(table);
            }
        }
    }
}

/// The cached pages of one volume's applied head.
pub struct PageTable {
    volume_id: VolumeId,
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
        Self { volume_id, state: Mutex::new(state), budget }
    }

    /// Calls `read` with the version and the content of a page in the applied snapshot `lsn`.
    pub fn read_page<T>(
        &self,
        index: PageIndex,
        lsn: Lsn,
        read: impl FnOnce(Lsn, &Bytes) -> T,
    ) -> Option<T> {
        let state = &mut *self.state.lock();
        let slot = state.slots.get_mut(&index)?;
        if slot.version > lsn || slot.bytes.is_empty() || lsn < state.floor_lsn {
            return None;
        }
        slot.record_read();
        Some(read(slot.version, &slot.bytes))
    }

    /// Returns the page that the commit `version` wrote, from this table or from the older pages.
    pub fn find_version(&self, index: PageIndex, version: Lsn) -> Option<Bytes> {
        let state = self.state.lock();
        let slot = state.slots.get(&index);
        let slot = slot.filter(|slot| slot.version == version && !slot.bytes.is_empty());
        let bytes = slot.map(|slot| slot.bytes.clone());
        drop(state);
        bytes.or_else(|| self.budget.older_pages.get_page(self.volume_id, index, version))
    }

    /// Adds `page`, which the applied snapshot `lsn` has at `index`. If the head may have another
    /// version, it goes to the older pages. Its bytes must not be a slice of a larger buffer.
    pub fn insert_page(self: &Arc<Self>, index: PageIndex, lsn: Lsn, page: &RawPage) {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let (slot, added_bytes) = match state.slots.entry(index) {
            Entry::Occupied(entry) if entry.get().version == page.version => (entry.into_mut(), 0),
            Entry::Vacant(entry) if lsn >= state.start_lsn => {
                let slot = Slot { version: page.version, ..Slot::default() };
                (entry.insert(slot), SLOT_OVERHEAD_BYTES)
            }
            entry => {
                if let Entry::Occupied(entry) = entry {
                    debug_assert!(
                        entry.get().version > lsn,
                        "page {index} has two versions at {lsn}"
                    );
                }
                drop(guard);
                let bytes = page.bytes.clone();
                return self.budget.older_pages.insert_page(
                    self.volume_id,
                    index,
                    page.version,
                    bytes,
                );
            }
        };
        slot.record_read();
        if slot.bytes.is_empty() {
            slot.bytes = page.bytes.clone();
            self.budget.byte_count.fetch_add(added_bytes + page.bytes.len() as u64, Relaxed);
        }
        let was_queued = std::mem::replace(&mut state.is_in_eviction_queue, true);
        drop(guard);
        if !was_queued {
            self.budget.eviction_queue.lock().push_back(Arc::downgrade(self));
        }
        self.budget.evict_slots(self.budget.byte_limit);
    }

    /// Keeps the uncompressed `pages` of a proposed commit, ascending by index, until it is applied.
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
            let bytes = position.map(|it| std::mem::take(&mut pages[it].1)).unwrap_or_default();
            let is_referenced = !bytes.is_empty();
            let mut new_slot = Slot { version: id.lsn, bytes, read_count: 0, is_referenced };
            added_bytes = added_bytes.wrapping_add(new_slot.count_bytes());
            match state.slots.entry(index) {
                Entry::Vacant(entry) => _ = entry.insert(new_slot),
                Entry::Occupied(mut entry) => {
                    new_slot.read_count = entry.get().read_count;
                    let old_slot = entry.insert(new_slot);
                    assert!(old_slot.version < id.lsn, "commits are applied in order");
                    added_bytes = added_bytes.wrapping_sub(old_slot.count_bytes());
                    replaced.extend((!old_slot.bytes.is_empty()).then_some((index, old_slot)));
                }
            }
        }
        self.budget.byte_count.fetch_add(added_bytes, Relaxed);
        drop(state);
        for (index, Slot { version, bytes, .. }) in replaced {
            self.budget.older_pages.insert_page(self.volume_id, index, version, bytes);
        }
        // Readers normally evict, because the caller holds up every commit of the node.
        self.budget.evict_slots(self.budget.byte_limit / 8 * 9);
    }

    /// Records that the commit `lsn`, which may have changed any page, is the applied head.
    pub fn clear_slots(&self, lsn: Lsn) {
        let mut state = self.state.lock();
        state.start_lsn = state.start_lsn.max(lsn);
        let (slots, _) = (std::mem::take(&mut state.slots), std::mem::take(&mut state.proposed));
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

    /// Returns whether slots remain. Otherwise the table has left the eviction queue.
    fn evict_unreferenced_slots(&self) -> bool {
        let mut state = self.state.lock();
        let is_unreferenced = |_: &_, slot: &mut Slot| !std::mem::take(&mut slot.is_referenced);
        let evicted: Vec<_> = state.slots.extract_if(is_unreferenced).map(|it| it.1).collect();
        state.start_lsn = evicted.iter().map(|slot| slot.version).fold(state.start_lsn, Lsn::max);
        self.budget.byte_count.fetch_sub(evicted.iter().map(Slot::count_bytes).sum(), Relaxed);
        let slot_count = state.slots.len();
        state.slots.shrink_to(2 * slot_count);
        if slot_count == 0 {
            (state.proposed, state.is_in_eviction_queue) = Default::default();
        }
        // The pages are freed without the lock.
        drop(state);
        slot_count > 0
    }
}

impl Drop for PageTable {
    fn drop(&mut self) {
        self.close();
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    const PAGE_COUNT: u32 = 8;
    const BYTE_LIMIT: u64 = 4 * (SLOT_OVERHEAD_BYTES + 12);

    fn build_page(index: PageIndex, version: Lsn) -> RawPage {
        RawPage {
            version,
            bytes: [&index.to_le_bytes()[..], &version.to_le_bytes()].concat().into(),
        }
    }

    fn create_table(byte_limit: u64) -> Arc<PageTable> {
        let budget = Arc::new(TableBudget::new(byte_limit, PageCache::new(1 << 20)));
        Arc::new(PageTable::new(budget, VolumeId::default(), 0, 0))
    }

    #[test]
    fn proposed_pages_are_served_only_after_their_own_commit() {
        let table = create_table(1 << 20);
        let read_page = |lsn| table.read_page(0, lsn, |_, bytes| bytes.clone());
        let build_id =
            |lsn, byte| SnapshotId { lsn, hash: lazypage_core::SnapshotHash([byte; 16]) };
        table.insert_page(0, 0, &build_page(0, 0));
        table.propose_commit(build_id(1, 1), vec![(0, build_page(0, 1).bytes)]);
        table.propose_commit(build_id(2, 1), vec![(0, build_page(0, 2).bytes)]);
        assert_eq!(read_page(0), Some(build_page(0, 0).bytes));
        table.apply_commit(build_id(1, 1), [0].into_iter());
        assert_eq!([read_page(0), read_page(1)], [None, Some(build_page(0, 1).bytes)]);
        table.apply_commit(build_id(2, 9), [0].into_iter());
        assert_eq!([read_page(2), table.find_version(0, 2)], [None, None]);
        assert_eq!(table.find_version(0, 1), Some(build_page(0, 1).bytes));
    }

    proptest! {
        #[test]
        fn a_hit_is_the_version_of_its_snapshot_and_memory_is_bounded(
            steps in vec((0..8, 0..PAGE_COUNT, 0..4_usize), 0..200),
        ) {
            let table = create_table(BYTE_LIMIT);
            let mut versions = vec![[0; PAGE_COUNT as usize]];
            for (kind, index, lag) in steps {
                let (head, next_lsn) = (versions[versions.len() - 1], versions.len() as Lsn);
                if kind < 3 {
                    let id = SnapshotId { lsn: next_lsn, ..SnapshotId::default() };
                    versions.push(head);
                    versions[next_lsn as usize][index as usize] = next_lsn;
                    if kind == 0 {
                        table.propose_commit(id, vec![(index, build_page(index, next_lsn).bytes)]);
                    }
                    match (kind, lag) {
                        (2, 0) => table.clear_slots(next_lsn),
                        _ => table.apply_commit(id, [index].into_iter()),
                    }
                } else {
                    let lsn = (versions.len() - 1).saturating_sub(lag);
                    let expected = build_page(index, versions[lsn][index as usize]);
                    let clone_page = |version, bytes: &Bytes| RawPage { version, bytes: bytes.clone() };
                    match table.read_page(index, lsn as Lsn, clone_page) {
                        Some(page) => prop_assert_eq!(page, expected),
                        None => table.insert_page(index, lsn as Lsn, &expected),
                    }
                }
                prop_assert!(table.budget.byte_count.load(Relaxed) <= BYTE_LIMIT / 8 * 9);
            }
            table.close();
            prop_assert_eq!(table.budget.byte_count.load(Relaxed), 0);
        }
    }
}
