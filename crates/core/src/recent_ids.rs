//! A bounded list of the ids of recent requests, by which a delayed duplicate is recognized.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

/// The latest `LIMIT` ids, each with a value. A lookup is linear, so it suits rare requests.
///
/// It is stored as the list of its entries, oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecentIds<Id, const LIMIT: usize, Value = ()>(VecDeque<(Id, Value)>);

impl<Id, const LIMIT: usize, Value> Default for RecentIds<Id, LIMIT, Value> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<Id: PartialEq, const LIMIT: usize, Value> RecentIds<Id, LIMIT, Value> {
    /// Returns the value of `id`, unless it was never inserted or has been evicted.
    pub fn get_value(&self, id: &Id) -> Option<&Value> {
        self.0.iter().rfind(|entry| entry.0 == *id).map(|entry| &entry.1)
    }

    /// Returns whether `id` is among the latest `LIMIT` ids.
    pub fn contains_id(&self, id: &Id) -> bool {
        self.get_value(id).is_some()
    }

    /// Iterates over the ids, oldest first.
    pub fn iter_ids(&self) -> impl Iterator<Item = &Id> {
        self.0.iter().map(|(id, _)| id)
    }

    /// Adds `id` and evicts the oldest id above `LIMIT`. An id that is present keeps its value.
    pub fn insert_id(&mut self, id: Id, value: Value) {
        if !self.contains_id(&id) {
            self.0.push_back((id, value));
            self.0.drain(..self.0.len().saturating_sub(LIMIT));
        }
    }
}

impl<Id: Copy + Ord, const LIMIT: usize> RecentIds<Id, LIMIT> {
    /// Adds the newest of `ids` that are absent and fit. They are oldest first, and precede all others.
    pub fn insert_older_ids(&mut self, ids: Vec<Id>) {
        let mut present = BTreeSet::from_iter(self.iter_ids().copied());
        let absent = ids.into_iter().rev().filter(|id| present.insert(*id));
        absent.take(LIMIT.saturating_sub(self.0.len())).for_each(|id| self.0.push_front((id, ())));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_id_is_evicted_and_a_duplicate_keeps_the_first_value() {
        let mut ids = RecentIds::<u8, 2, char>::default();
        for (id, value) in [(1, 'a'), (2, 'b'), (2, 'c'), (3, 'd')] {
            ids.insert_id(id, value);
        }
        assert_eq!([1, 2, 3].map(|id| ids.get_value(&id)), [None, Some(&'b'), Some(&'d')]);
    }
}
