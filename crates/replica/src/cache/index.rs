//! The in-memory index of the page cache: which page version is in which slot, and for which
//! snapshots it is known to be the visible one.
//!
//! Invariant: an entry is the page's content in every snapshot from `version` to `verified_lsn`.

use std::collections::BTreeMap;

use lazypage_core::{Lsn, PageIndex, PageSet, wire::HeldPages};
use serde::{Deserialize, Serialize};

/// A page index and the LSN that wrote it.
pub(super) type PageVersion = (PageIndex, Lsn);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Entry {
    pub verified_lsn: Lsn,
    pub slot: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
    /// A logical time, for eviction.
    pub last_use: u64,
    /// A newer version exists, so no summary can extend this one. It remains a delta base.
    pub is_superseded: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Index {
    entries: BTreeMap<PageVersion, Entry>,
    use_count: u64,
    /// The owner of each slot of the page file.
    #[serde(skip)]
    slot_owners: Vec<Option<PageVersion>>,
    #[serde(skip)]
    free_slots: PageSet,
    /// The pages that may have several versions.
    #[serde(skip)]
    rewritten_pages: PageSet,
}

impl Index {
    /// Rebuilds the fields that are not stored.
    pub fn rebuild_slots(&mut self) {
        for (key, entry) in std::mem::take(&mut self.entries) {
            self.insert(key, entry);
        }
    }

    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the newest version of `index` at or below `lsn`, verified there or not.
    fn find_newest(&mut self, index: PageIndex, lsn: Lsn) -> Option<(PageVersion, &mut Entry)> {
        let (&key, entry) = self.entries.range_mut(..=(index, lsn)).next_back()?;
        (key.0 == index).then_some((key, entry))
    }

    /// Returns the entry that is visible at `lsn`, and marks it as used.
    pub fn find_visible(&mut self, index: PageIndex, lsn: Lsn) -> Option<(PageVersion, Entry)> {
        let last_use = self.advance_use_count();
        let (key, entry) = self.find_newest(index, lsn)?;
        entry.last_use = last_use;
        (entry.verified_lsn >= lsn).then_some((key, *entry))
    }

    pub fn get_entry(&self, key: PageVersion) -> Option<Entry> {
        self.entries.get(&key).copied()
    }

    pub fn advance_use_count(&mut self) -> u64 {
        self.use_count += 1;
        self.use_count
    }

    /// Returns `count` free slots in ascending order. They stay free until [`Self::insert`].
    pub fn find_free_slots(&self, count: usize) -> Vec<u32> {
        self.free_slots.iter().chain(self.slot_owners.len() as u32..).take(count).collect()
    }

    /// Adds `entry`, replacing the slot's previous owner: evictions are not journaled.
    pub fn insert(&mut self, key: PageVersion, entry: Entry) {
        let slot = entry.slot as usize;
        if slot >= self.slot_owners.len() {
            self.free_slots.insert_range(self.slot_owners.len() as u32..entry.slot);
            self.slot_owners.resize(slot + 1, None);
        }
        for replaced in [self.slot_owners[slot], Some(key)].into_iter().flatten() {
            self.remove(replaced);
        }
        if self.find_newest(key.0, Lsn::MAX).is_some() {
            self.rewritten_pages.insert(key.0);
        }
        self.use_count = self.use_count.max(entry.last_use);
        self.free_slots.remove(entry.slot);
        self.slot_owners[slot] = Some(key);
        self.entries.insert(key, entry);
    }

    pub fn remove(&mut self, key: PageVersion) {
        if let Some(entry) = self.entries.remove(&key) {
            self.slot_owners[entry.slot as usize] = None;
            self.free_slots.insert(entry.slot);
        }
    }

    /// Drops the free slots at the end, and returns the number of slots that remain.
    pub fn trim_slots(&mut self) -> usize {
        while self.slot_owners.pop_if(|owner| owner.is_none()).is_some() {}
        self.free_slots.remove_range(self.slot_owners.len() as u32..);
        self.slot_owners.len()
    }

    /// Groups the resident ones of `pages` by the newest LSN up to `lsn` at which they are known.
    pub fn describe_held(&mut self, pages: &PageSet, lsn: Lsn) -> Vec<HeldPages> {
        let last_use = self.advance_use_count();
        let mut groups = BTreeMap::<Lsn, PageSet>::new();
        for index in pages.iter() {
            if let Some((_, entry)) = self.find_newest(index, lsn) {
                entry.last_use = last_use;
                groups.entry(entry.verified_lsn.min(lsn)).or_default().insert(index);
            }
        }
        groups.into_iter().map(|(lsn, pages)| HeldPages { lsn, pages }).collect()
    }

    /// Extends the `held` pages that are not `changed` to `lsn`.
    pub fn apply_revalidation(&mut self, held: &[HeldPages], changed: &PageSet, lsn: Lsn) {
        for group in held {
            for index in group.pages.iter() {
                match self.find_newest(index, group.lsn) {
                    Some((_, entry)) if entry.verified_lsn >= group.lsn => {
                        entry.extend_unless(changed.contains(index), lsn);
                    }
                    _ => {}
                }
            }
        }
    }

    /// Extends every entry that is verified at or after `since`, and not `changed`, to `until`.
    pub fn apply_summary(&mut self, since: Lsn, until: Lsn, changed: &PageSet) {
        for (&(index, _), entry) in &mut self.entries {
            if entry.verified_lsn >= since {
                entry.extend_unless(changed.contains(index), until);
            }
        }
    }

    /// Returns the page and verified LSN of each entry that a summary could extend.
    pub fn iterate_extendable(&self) -> impl Iterator<Item = (PageIndex, Lsn)> {
        let entries = self.entries.iter().filter(|(_, entry)| !entry.is_superseded);
        entries.map(|(&(index, _), entry)| (index, entry.verified_lsn))
    }

    /// Removes the versions that are hidden, at `floor_lsn` and later, by a newer resident one.
    pub fn remove_hidden_versions(&mut self, floor_lsn: Lsn) {
        for index in std::mem::take(&mut self.rewritten_pages).iter() {
            let range = self.entries.range((index, 0)..=(index, Lsn::MAX));
            let keys: Vec<PageVersion> = range.map(|(&key, _)| key).collect();
            let hidden_count = keys.partition_point(|key| key.1 <= floor_lsn).saturating_sub(1);
            keys[..hidden_count].iter().for_each(|&key| self.remove(key));
            if keys.len() - hidden_count > 1 {
                self.rewritten_pages.insert(index);
            }
        }
    }

    /// Evicts up to `count` entries, least recently used first, `preferred` last, `pinned` never.
    pub fn evict(&mut self, count: usize, preferred: &PageSet, pinned: &PageSet) {
        let entries = self.entries.iter().filter(|(key, _)| !pinned.contains(key.0));
        let mut candidates: Vec<_> =
            entries.map(|(&key, entry)| (preferred.contains(key.0), entry.last_use, key)).collect();
        if count < candidates.len() {
            candidates.select_nth_unstable(count);
            candidates.truncate(count);
        }
        candidates.into_iter().for_each(|(_, _, key)| self.remove(key));
    }
}

impl Entry {
    fn extend_unless(&mut self, is_changed: bool, lsn: Lsn) {
        if self.verified_lsn < lsn {
            self.is_superseded = is_changed;
            if !is_changed {
                self.verified_lsn = lsn;
            }
        }
    }
}
