//! The in-memory index of the page cache: which page version is in which slot, and for which
//! snapshots it is known to be the visible one.
//!
//! Invariant: an entry is the page's content in every snapshot from its version to its verified
//! LSN. Entries that follow the replica share one verified LSN, so applying a summary costs time
//! for the changed pages, not for the resident ones.

use std::{borrow::Cow, collections::BTreeMap};

use lazypage_core::{Lsn, PageIndex, PageSet, wire::HeldPages};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::version_map::{PageVersion, VersionMap};

/// The newest snapshot in which an entry is known to be the page's content.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Validity {
    Until(Lsn),
    /// Until `Index::shared_lsn`.
    Shared,
    /// A newer version exists, so no summary can extend this one. It remains a delta base.
    Superseded(Lsn),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Entry {
    pub validity: Validity,
    pub slot: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
    /// A logical time, for eviction.
    pub last_use: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Index {
    entries: VersionMap<Entry>,
    use_count: u64,
    shared_lsn: Lsn,
    #[serde(skip)]
    shared_count: usize,
    /// The entries with `Validity::Until`, and an upper bound of their LSNs.
    #[serde(skip)]
    unshared_keys: FxHashSet<PageVersion>,
    #[serde(skip)]
    max_unshared_lsn: Lsn,
    /// The owner of each slot of the page file.
    #[serde(skip)]
    slot_owners: Vec<Option<PageVersion>>,
    #[serde(skip)]
    free_slots: PageSet,
}

impl Index {
    /// Rebuilds the fields that are not stored. Drops each entry that fails `is_stored`, or whose
    /// slot already has an owner.
    pub fn rebuild_slots(&mut self, is_stored: impl Fn(&Entry) -> bool) {
        let (mut dropped_keys, mut unshared_keys) = (Vec::new(), Vec::new());
        self.slot_owners.reserve(self.entries.len());
        for (key, entry) in self.entries.iter() {
            let slot = entry.slot as usize;
            if !is_stored(entry) || self.slot_owners.get(slot).is_some_and(Option::is_some) {
                dropped_keys.push(key);
                continue;
            }
            if slot >= self.slot_owners.len() {
                self.slot_owners.resize(slot + 1, None);
            }
            self.slot_owners[slot] = Some(key);
            self.use_count = self.use_count.max(entry.last_use);
            match entry.validity {
                Validity::Until(lsn) => self.max_unshared_lsn = self.max_unshared_lsn.max(lsn),
                Validity::Shared => self.shared_count += 1,
                Validity::Superseded(_) => {}
            }
            unshared_keys.extend(matches!(entry.validity, Validity::Until(_)).then_some(key));
        }
        dropped_keys.into_iter().for_each(|key| _ = self.entries.remove(key));
        self.unshared_keys = FxHashSet::from_iter(unshared_keys);
        let slots = (0..).zip(&self.slot_owners);
        self.free_slots =
            slots.filter(|(_, owner)| owner.is_none()).map(|(slot, _)| slot).collect();
    }

    pub fn get_entry_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the entry that is visible at `lsn`, and marks it as used.
    pub fn find_visible(&mut self, index: PageIndex, lsn: Lsn) -> Option<(PageVersion, Entry)> {
        let last_use = self.advance_use_count();
        let (key, entry) = self.entries.find_newest(index, lsn)?;
        entry.last_use = last_use;
        let entry = *entry;
        (self.resolve_lsn(entry.validity) >= lsn).then_some((key, entry))
    }

    /// Returns the newest resident version of the page `index`.
    pub fn find_newest(&mut self, index: PageIndex) -> Option<(PageVersion, Entry)> {
        self.entries.find_newest(index, Lsn::MAX).map(|(key, entry)| (key, *entry))
    }

    fn resolve_lsn(&self, validity: Validity) -> Lsn {
        match validity {
            Validity::Until(lsn) | Validity::Superseded(lsn) => lsn,
            Validity::Shared => self.shared_lsn,
        }
    }

    /// Returns the newest snapshot in which any entry is known to be visible.
    pub fn find_highest_lsn(&self) -> Lsn {
        self.entries.iter().map(|(_, entry)| self.resolve_lsn(entry.validity)).max().unwrap_or(0)
    }

    pub fn get_slot(&self, key: PageVersion) -> Option<u32> {
        self.entries.get(key).map(|entry| entry.slot)
    }

    pub fn get_verified_lsn(&self, key: PageVersion) -> Option<Lsn> {
        self.entries.get(key).map(|entry| self.resolve_lsn(entry.validity))
    }

    /// Moves `key` between the derived collections, for a change of its validity.
    fn account_validity(&mut self, key: PageVersion, old: Option<Validity>, new: Option<Validity>) {
        match (old, new) {
            (Some(Validity::Until(_)), Some(Validity::Until(_))) => {}
            (Some(Validity::Until(_)), _) => _ = self.unshared_keys.remove(&key),
            (_, Some(Validity::Until(_))) => _ = self.unshared_keys.insert(key),
            _ => {}
        }
        if let Some(Validity::Until(lsn)) = new {
            self.max_unshared_lsn = self.max_unshared_lsn.max(lsn);
        }
        self.shared_count += usize::from(new == Some(Validity::Shared));
        self.shared_count -= usize::from(old == Some(Validity::Shared));
    }

    fn set_validity(&mut self, key: PageVersion, validity: Validity) {
        if let Some((_, entry)) = self.entries.find_newest(key.0, key.1).filter(|it| it.0 == key) {
            let old = std::mem::replace(&mut entry.validity, validity);
            self.account_validity(key, Some(old), Some(validity));
        }
    }

    /// Extends `key` from `verified_lsn` to `lsn`, unless its page `is_changed` since then.
    fn extend_entry(&mut self, key: PageVersion, verified_lsn: Lsn, is_changed: bool, lsn: Lsn) {
        if verified_lsn < lsn {
            let validity =
                if is_changed { Validity::Superseded(verified_lsn) } else { Validity::Until(lsn) };
            self.set_validity(key, validity);
        }
    }

    pub fn advance_use_count(&mut self) -> u64 {
        self.use_count = self.use_count.saturating_add(1);
        self.use_count
    }

    /// Returns `count` free slots in ascending order. They stay free until [`Self::insert`].
    pub fn find_free_slots(&self, count: usize) -> Vec<u32> {
        self.free_slots.iter().chain(self.slot_owners.len() as u32..).take(count).collect()
    }

    /// Adds `entry`, replacing the slot's previous owner: evictions are not journaled.
    pub fn insert(&mut self, key: PageVersion, entry: Entry) {
        let previous_owner = self.slot_owners.get(entry.slot as usize).copied().flatten();
        previous_owner.into_iter().chain([key]).for_each(|replaced| self.remove(replaced));
        self.entries.insert(key, entry);
        let slot = entry.slot as usize;
        if slot >= self.slot_owners.len() {
            self.free_slots.insert_range(self.slot_owners.len() as u32..entry.slot);
            self.slot_owners.resize(slot + 1, None);
        }
        self.use_count = self.use_count.max(entry.last_use);
        self.free_slots.remove(entry.slot);
        self.slot_owners[slot] = Some(key);
        self.account_validity(key, None, Some(entry.validity));
    }

    pub fn remove(&mut self, key: PageVersion) {
        if let Some(entry) = self.entries.remove(key) {
            self.slot_owners[entry.slot as usize] = None;
            self.free_slots.insert(entry.slot);
            self.account_validity(key, Some(entry.validity), None);
        }
    }

    pub fn get_slot_count(&self) -> usize {
        self.slot_owners.len()
    }

    pub fn list_entries_from_slot(&self, first_slot: usize) -> Vec<(PageVersion, Entry)> {
        let keys = self.slot_owners.iter().skip(first_slot).flatten();
        keys.filter_map(|&key| Some((key, *self.entries.get(key)?))).collect()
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
            if let Some((_, entry)) = self.entries.find_newest(index, lsn) {
                entry.last_use = last_use;
                let validity = entry.validity;
                groups.entry(self.resolve_lsn(validity).min(lsn)).or_default().insert(index);
            }
        }
        groups.into_iter().map(|(lsn, pages)| HeldPages { lsn, pages }).collect()
    }

    /// Returns a subset of `pages` that has all resident ones, and is no larger than the index.
    fn narrow_to_resident<'a>(&self, pages: &'a PageSet) -> Cow<'a, PageSet> {
        if pages.len() <= self.entries.len() as u64 {
            return Cow::Borrowed(pages);
        }
        let resident_pages = self.entries.iter().map(|(key, _)| key.0);
        Cow::Owned(resident_pages.filter(|&index| pages.contains(index)).collect())
    }

    /// Extends the `held` pages that are not `changed` to `lsn`.
    pub fn apply_revalidation(&mut self, held: &[HeldPages], changed: &PageSet, lsn: Lsn) {
        for group in held {
            for index in self.narrow_to_resident(&group.pages).iter() {
                if let Some((key, entry)) = self.find_visible(index, group.lsn) {
                    let verified_lsn = self.resolve_lsn(entry.validity);
                    self.extend_entry(key, verified_lsn, changed.contains(index), lsn);
                }
            }
        }
    }

    /// Extends every entry that is verified at or after `since`, and not `changed`, to `until`.
    pub fn apply_summary(&mut self, since: Lsn, until: Lsn, changed: &PageSet) {
        if self.shared_count == 0 {
            self.shared_lsn = until;
        } else if (since..until).contains(&self.shared_lsn) {
            for index in self.narrow_to_resident(changed).iter() {
                if let Some((key, entry)) = self.entries.find_newest(index, self.shared_lsn)
                    && entry.validity == Validity::Shared
                {
                    self.extend_entry(key, self.shared_lsn, true, until);
                }
            }
            self.shared_lsn = until;
        }
        let is_covered = |&(_, lsn): &(PageVersion, Lsn)| (since..until).contains(&lsn);
        for (key, verified_lsn) in self.iterate_unshared().filter(is_covered).collect::<Vec<_>>() {
            // A page of an interrupted sync stays apart, so that the next attempt declares it.
            if verified_lsn == since && self.shared_lsn == until && !changed.contains(key.0) {
                self.set_validity(key, Validity::Shared);
            } else {
                self.extend_entry(key, verified_lsn, changed.contains(key.0), until);
            }
        }
        // Each sync iterates over the set, which takes time in proportion to its capacity.
        self.unshared_keys.shrink_to(4 * self.unshared_keys.len());
    }

    /// Iterates in no particular order.
    fn iterate_unshared(&self) -> impl Iterator<Item = (PageVersion, Lsn)> {
        self.unshared_keys.iter().filter_map(|&key| Some((key, self.get_verified_lsn(key)?)))
    }

    /// Returns the pages that were fetched or revalidated for a snapshot after `lsn`.
    pub fn iterate_pages_after(&self, lsn: Option<Lsn>) -> impl Iterator<Item = PageIndex> {
        let has_any = Some(self.max_unshared_lsn) > lsn;
        let entries = self.iterate_unshared().take_while(move |_| has_any);
        entries.filter(move |&(_, verified_lsn)| Some(verified_lsn) > lsn).map(|(key, _)| key.0)
    }

    /// Returns the lowest verified LSN of the entries that a summary could extend.
    pub fn find_oldest_extendable(&self) -> Option<Lsn> {
        let shared_lsn = (self.shared_count > 0).then_some(self.shared_lsn);
        self.iterate_unshared().map(|(_, lsn)| lsn).chain(shared_lsn).min()
    }

    /// Returns the pages of the entries that a summary could extend.
    pub fn iterate_extendable(&self) -> impl Iterator<Item = PageIndex> {
        let is_extendable = |entry: &Entry| !matches!(entry.validity, Validity::Superseded(_));
        self.entries.iter().filter(move |(_, entry)| is_extendable(entry)).map(|(key, _)| key.0)
    }

    /// Removes the versions that are hidden, at `floor_lsn` and later, by a newer resident one.
    pub fn remove_hidden_versions(&mut self, floor_lsn: Lsn) {
        for key in self.entries.list_older_keys() {
            if self.entries.find_newest(key.0, floor_lsn).is_some_and(|(newest, _)| newest > key) {
                self.remove(key);
            }
        }
    }

    /// Evicts up to `count` entries, least recently used first, `preferred` last, `pinned` never.
    pub fn evict(&mut self, count: usize, preferred: &PageSet, pinned: &PageSet) {
        let entries = self.entries.iter().filter(|(key, _)| !pinned.contains(key.0));
        let mut candidates: Vec<_> =
            entries.map(|(key, entry)| (preferred.contains(key.0), entry.last_use, key)).collect();
        if count < candidates.len() {
            candidates.select_nth_unstable(count);
            candidates.truncate(count);
        }
        candidates.into_iter().for_each(|(_, _, key)| self.remove(key));
    }
}
