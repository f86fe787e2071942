//! A bounded superset of the names of void rows that the ledger no longer lists one by one.
//!
//! Invariant: a name stays in the set until it has been reported. The bound only adds names, each of
//! which refuses one write.

use std::collections::BTreeSet;

use lazypage_core::script::{RowName, RowidSet, ShortHash, ShownRow};
use serde::{Deserialize, Serialize};

use crate::shown_rows::NamedValues;

/// Above this many ranges, a set fills its smallest gaps until half as many remain.
const MAX_RANGE_COUNT: usize = 65_536;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct VoidValues {
    integers: RowidSet,
    keys: RowidSet,
    fragments: RowidSet,
    /// The names that have no value: at most two for each column, and one for each table.
    valueless_rows: BTreeSet<ShownRow>,
}

impl VoidValues {
    pub fn is_empty(&self) -> bool {
        [&self.integers, &self.keys, &self.fragments].iter().all(|set| set.is_empty())
            && self.valueless_rows.is_empty()
    }

    /// Returns the set for the kind of `name`, and the first and last value of `name` in it.
    fn locate_name(&mut self, name: RowName) -> Option<(&mut RowidSet, i64, i64)> {
        match name {
            RowName::AssignedRowids(first, last) | RowName::CreatedRowids(first, last) => {
                Some((&mut self.integers, first, last))
            }
            RowName::ExplicitRowid(rowid) => Some((&mut self.integers, rowid, rowid)),
            RowName::RandomKey(key) | RowName::ShortRandomKey(key, _) => {
                Some((&mut self.keys, key.cast_signed(), key.cast_signed()))
            }
            RowName::RandomFragment(fragment) | RowName::CopiedFragment(fragment, _) => {
                Some((&mut self.fragments, fragment.into(), fragment.into()))
            }
            RowName::UnlistedRandomKeys
            | RowName::UnlistedCopies(_)
            | RowName::UnlistedLongKeys(_)
            | RowName::RandomKeyPart(_) => None,
        }
    }

    fn limit_size(&mut self) {
        for set in [&mut self.integers, &mut self.keys, &mut self.fragments] {
            if set.count_ranges() > MAX_RANGE_COUNT {
                set.widen(MAX_RANGE_COUNT / 2);
            }
        }
    }

    pub fn add_rows(&mut self, rows: impl Iterator<Item = ShownRow>) {
        for row in rows {
            match self.locate_name(row.name) {
                Some((set, first, last)) => set.insert_range(first..=last),
                None => _ = self.valueless_rows.insert(create_row(row.name, row.table)),
            }
        }
        self.limit_size();
    }

    /// Removes `rows`, which [`Self::list_candidate_rows`] has returned.
    pub fn remove_rows(&mut self, rows: &[ShownRow]) {
        // Afterwards it would fill the new gaps, and refuse the repetition of the same write.
        self.limit_size();
        for row in rows {
            match self.locate_name(row.name) {
                Some((set, first, last)) => set.remove_range(first..=last),
                None => _ = self.valueless_rows.remove(row),
            }
        }
    }

    /// Returns a row for each of `values` that is in the set, and the rows without a value.
    pub fn list_candidate_rows(&self, values: &NamedValues) -> Vec<ShownRow> {
        let integers = values.integers.iter().filter(|integer| self.integers.contains(**integer));
        let keys = values.keys.iter().filter(|key| self.keys.contains(key.cast_signed()));
        let fragments = values.fragments.iter().copied();
        let fragments = fragments.filter(|fragment| self.fragments.contains((*fragment).into()));
        let names = (integers.copied().map(RowName::ExplicitRowid))
            .chain(keys.copied().map(RowName::RandomKey))
            .chain(fragments.map(RowName::RandomFragment));
        let rows = names.map(|name| create_row(name, Default::default()));
        rows.chain(self.valueless_rows.iter().copied()).collect()
    }
}

fn create_row(name: RowName, table: ShortHash) -> ShownRow {
    ShownRow { name, table, is_direct: true, hashes: Default::default() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn name_stays_until_it_is_reported_however_many_follow() {
        let spread = |index: u64| index.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let list_rows = |index| {
            let value = spread(index);
            let names = [
                RowName::ExplicitRowid(value.cast_signed()),
                RowName::RandomKey(value),
                RowName::RandomFragment((value >> 32) as u32),
            ];
            names.map(|name| create_row(name, Default::default()))
        };
        let (mut void_values, name_count) = (VoidValues::default(), 3 * MAX_RANGE_COUNT as u64);
        (0..name_count).for_each(|index| void_values.add_rows(list_rows(index).into_iter()));
        assert!(void_values.keys.count_ranges() <= MAX_RANGE_COUNT);
        for index in (0..name_count).step_by(3) {
            let (value, mut values) = (spread(index), NamedValues::new(&Default::default()));
            values.integers = [value.cast_signed()].into();
            (values.keys, values.fragments) = (vec![value], vec![(value >> 32) as u32]);
            let rows = void_values.list_candidate_rows(&values);
            assert_eq!(rows, list_rows(index));
            void_values.remove_rows(&rows);
            assert_eq!(void_values.list_candidate_rows(&values), []);
        }
        assert!(void_values.keys.count_ranges() <= MAX_RANGE_COUNT + 1);
    }
}
