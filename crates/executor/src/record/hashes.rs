//! The hash functions that the names of shown rows share.

use lazypage_core::script::ShortHash;
use lazypage_patched_sqlite::ValueRef;
use xxhash_rust::xxh3::xxh3_64;

use crate::row_event::RowEvent;

pub fn shorten_hash(hash: u64) -> ShortHash {
    (hash as u32).to_le_bytes()
}

pub fn combine_hashes(first: u64, second: u64) -> u64 {
    xxh3_64([first, second].map(u64::to_le_bytes).as_flattened())
}

pub fn add_digests(sums: &mut [u64; 2], digests: [u64; 2]) {
    *sums = [0, 1].map(|index| sums[index].wrapping_add(digests[index]));
}

/// Iterates over the values that `event` assigns, with the indexes of their columns.
pub fn iterate_assigned_values<'a>(
    event: &'a RowEvent<'_>,
) -> impl Iterator<Item = (usize, ValueRef<'a>)> {
    let values: &[ValueRef<'a>] = event.new.as_ref().map_or(&[], |new| &new.values);
    values.iter().copied().enumerate().filter(|&(index, value)| {
        // An added column does not change the hash of a row that has no value in it.
        let is_default = || event.table.columns[index].is_default(value);
        event.is_assigned(index) && (event.old.is_some() || !is_default())
    })
}
