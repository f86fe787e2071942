//! An exact set of rowids.

use std::{collections::BTreeMap, ops::RangeInclusive};

use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::decoded_size::{add_collection_bytes, counted_list};

/// The memory of one tree node of a set.
const NODE_BYTES: usize = 288;

/// Rowids by table name.
pub type TableRowids = BTreeMap<String, RowidSet>;

/// A set of rowids, stored as maximal ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowidSet(RangeInclusiveSet<i64>);

impl RowidSet {
    /// Returns the set of all rowids.
    pub fn create_full() -> Self {
        Self::from_iter([i64::MIN..=i64::MAX])
    }

    /// Returns whether the set has no rowid.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether the set has `rowid`.
    pub fn contains(&self, rowid: i64) -> bool {
        self.0.contains(&rowid)
    }

    /// Adds `rowid`.
    pub fn insert(&mut self, rowid: i64) {
        self.0.insert(rowid..=rowid);
    }

    /// Removes `rowid`.
    pub fn remove(&mut self, rowid: i64) {
        self.0.remove(rowid..=rowid);
    }

    /// Adds the rowids of `range`, which may be empty.
    pub fn insert_range(&mut self, range: RangeInclusive<i64>) {
        if !range.is_empty() {
            self.0.insert(range);
        }
    }

    /// Removes the rowids of `range`, which may be empty.
    pub fn remove_range(&mut self, range: RangeInclusive<i64>) {
        if !range.is_empty() {
            self.0.remove(range);
        }
    }

    /// Returns the number of maximal ranges.
    pub fn count_ranges(&self) -> usize {
        self.0.len()
    }

    /// Returns an estimate of the memory that a list of the ranges would not take.
    fn count_node_bytes(&self) -> usize {
        self.count_ranges().div_ceil(8) * NODE_BYTES
    }

    /// Iterates over the maximal ranges, ascending.
    pub fn iter_ranges(&self) -> impl Iterator<Item = RangeInclusive<i64>> + '_ {
        self.0.iter().cloned()
    }

    /// Iterates over the parts of `range` that the set has, ascending.
    pub fn intersect_range(
        &self,
        range: RangeInclusive<i64>,
    ) -> impl Iterator<Item = RangeInclusive<i64>> + '_ {
        self.0.overlapping(range.clone()).map(move |other| intersect_ranges(other, &range))
    }

    /// Returns the rowids that both sets have.
    pub fn intersect_set(&self, other: &Self) -> Self {
        self.iter_ranges().flat_map(|range| other.intersect_range(range)).collect()
    }

    /// Fills the smallest gaps until at most `max_range_count` ranges remain, or one. Returns whether
    /// it has added a rowid.
    pub fn widen(&mut self, max_range_count: usize) -> bool {
        let excess_count = self.count_ranges().saturating_sub(max_range_count.max(1));
        if excess_count == 0 {
            return false;
        }
        let pairs = self.0.iter().zip(self.0.iter().skip(1));
        let mut gaps = Vec::from_iter(pairs.map(|(lower, upper)| *lower.end()..=*upper.start()));
        gaps.sort_by_key(|gap| gap.end().abs_diff(*gap.start()));
        self.extend(gaps.into_iter().take(excess_count));
        true
    }
}

/// Returns the common part of two ranges, which may be empty.
pub(super) fn intersect_ranges(
    left: &RangeInclusive<i64>,
    right: &RangeInclusive<i64>,
) -> RangeInclusive<i64> {
    *left.start().max(right.start())..=*left.end().min(right.end())
}

impl Extend<RangeInclusive<i64>> for RowidSet {
    fn extend<I: IntoIterator<Item = RangeInclusive<i64>>>(&mut self, ranges: I) {
        ranges.into_iter().for_each(|range| self.insert_range(range));
    }
}

impl FromIterator<RangeInclusive<i64>> for RowidSet {
    fn from_iter<I: IntoIterator<Item = RangeInclusive<i64>>>(ranges: I) -> Self {
        let mut set = Self::default();
        set.extend(ranges);
        set
    }
}

impl FromIterator<i64> for RowidSet {
    fn from_iter<I: IntoIterator<Item = i64>>(rowids: I) -> Self {
        rowids.into_iter().map(|rowid| rowid..=rowid).collect()
    }
}

/// Each range is two differences: from the previous range's end to its start, and from there to its end.
impl Serialize for RowidSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // Only a decoder enforces the limit.
        _ = add_collection_bytes(self.count_node_bytes());
        let mut previous_end = 0;
        let encode_range = |range: RangeInclusive<i64>| {
            let (start, end) = range.into_inner();
            (start.wrapping_sub(std::mem::replace(&mut previous_end, end)), end.abs_diff(start))
        };
        counted_list::serialize(&Vec::from_iter(self.iter_ranges().map(encode_range)), serializer)
    }
}

impl<'de> Deserialize<'de> for RowidSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut end = 0i64;
        let decode_range = |(gap, length): (i64, u64)| {
            let start = end.wrapping_add(gap);
            end = start.checked_add_unsigned(length)?;
            Some(start..=end)
        };
        let ranges = counted_list::deserialize(deserializer)?.into_iter().map(decode_range);
        let set: Self = ranges
            .collect::<Option<_>>()
            .ok_or_else(|| de::Error::custom("a rowid exceeds 64 bits"))?;
        add_collection_bytes(set.count_node_bytes()).map_err(de::Error::custom)?;
        Ok(set)
    }
}
