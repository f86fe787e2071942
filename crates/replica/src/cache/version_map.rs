//! A map from page versions, in which the newest version of a page is one hash lookup away.
//!
//! Searching one ordered map was the largest cost of a resident read, after the system call.

use std::{
    cmp::Ordering,
    collections::{BTreeMap, hash_map},
    marker::PhantomData,
};

use lazypage_core::{Lsn, PageIndex};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser::SerializeSeq};

/// A page index and the LSN that wrote it.
pub(super) type PageVersion = (PageIndex, Lsn);

/// Decoding reserves memory for at most this many pages before it has read them.
const MAX_RESERVED_PAGE_COUNT: usize = 1 << 18;

/// Invariant: a page is in `older` only if `newest` has a higher version of it.
pub(super) struct VersionMap<T> {
    newest: FxHashMap<PageIndex, (Lsn, T)>,
    older: BTreeMap<PageVersion, T>,
}

impl<T> Default for VersionMap<T> {
    fn default() -> Self {
        Self { newest: FxHashMap::default(), older: BTreeMap::new() }
    }
}

impl<T> VersionMap<T> {
    pub fn len(&self) -> usize {
        self.newest.len() + self.older.len()
    }

    pub fn get(&self, key: PageVersion) -> Option<&T> {
        match self.newest.get(&key.0)? {
            (version, value) if *version == key.1 => Some(value),
            _ => self.older.get(&key),
        }
    }

    /// Returns the newest version of `index` at or below `lsn`.
    pub fn find_newest(&mut self, index: PageIndex, lsn: Lsn) -> Option<(PageVersion, &mut T)> {
        match self.newest.get_mut(&index)? {
            (version, value) if *version <= lsn => Some(((index, *version), value)),
            _ => {
                let (&key, value) = self.older.range_mut((index, 0)..=(index, lsn)).next_back()?;
                Some((key, value))
            }
        }
    }

    /// Adds a version, or replaces its value.
    pub fn insert(&mut self, (index, version): PageVersion, value: T) {
        let newest = match self.newest.entry(index) {
            hash_map::Entry::Occupied(occupied) => occupied.into_mut(),
            hash_map::Entry::Vacant(vacant) => {
                vacant.insert((version, value));
                return;
            }
        };
        let (version, value) = match version.cmp(&newest.0) {
            Ordering::Less => (version, value),
            Ordering::Equal => {
                newest.1 = value;
                return;
            }
            Ordering::Greater => std::mem::replace(newest, (version, value)),
        };
        self.older.insert((index, version), value);
    }

    pub fn remove(&mut self, key: PageVersion) -> Option<T> {
        let (index, version) = key;
        if self.newest.get(&index)?.0 != version {
            return self.older.remove(&key);
        }
        let (_, value) = self.newest.remove(&index)?;
        let next_key = self.older.range((index, 0)..key).next_back().map(|(&key, _)| key);
        let next = next_key.and_then(|key| self.older.remove_entry(&key));
        self.newest.extend(next.map(|((index, version), value)| (index, (version, value))));
        Some(value)
    }

    /// Iterates in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = (PageVersion, &T)> {
        let newest =
            self.newest.iter().map(|(&index, (version, value))| ((index, *version), value));
        newest.chain(self.older.iter().map(|(&key, value)| (key, value)))
    }

    /// Returns the versions that are not the newest of their page.
    pub fn list_older_keys(&self) -> Vec<PageVersion> {
        self.older.keys().copied().collect()
    }
}

impl<T: Serialize> Serialize for VersionMap<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut sequence = serializer.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|item| sequence.serialize_element(&item))?;
        sequence.end()
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for VersionMap<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(ItemVisitor(PhantomData))
    }
}

/// Inserts each item as it is decoded. A list of all items would double the memory of an opening.
struct ItemVisitor<T>(PhantomData<T>);

impl<'de, T: Deserialize<'de>> de::Visitor<'de> for ItemVisitor<T> {
    type Value = VersionMap<T>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a sequence of page versions")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
        let mut map = VersionMap::default();
        map.newest.reserve(items.size_hint().unwrap_or(0).min(MAX_RESERVED_PAGE_COUNT));
        while let Some((key, value)) = items.next_element()? {
            map.insert(key, value);
        }
        Ok(map)
    }
}
