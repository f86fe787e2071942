//! The hashes by which a later write is found to contain a value that was made from random numbers.
//!
//! A *fragment* is a run of 4 bytes or of 8 digits. Bytes and their hexadecimal form have the same
//! ones, and they survive a concatenation.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Script;
use super::write_set::{KEY_PREFIX_BYTES, StatedValue, compute_bytes_key, sort_keys};

/// The leading bytes of a value that are examined.
const MAX_EXAMINED_BYTES: usize = 1024;

/// Iterates over the runs of 4 bytes.
pub fn iterate_byte_fragments(bytes: &[u8]) -> impl Iterator<Item = u32> {
    let windows = bytes.windows(4).take(MAX_EXAMINED_BYTES);
    windows.filter_map(|it| it.try_into().ok()).map(u32::from_be_bytes)
}

/// Iterates over the runs of 8 decimal or hexadecimal digits.
pub fn iterate_digit_fragments(text: &[u8]) -> impl Iterator<Item = u32> {
    let windows = text.windows(8).take(MAX_EXAMINED_BYTES);
    windows.filter_map(|it| u32::from_str_radix(str::from_utf8(it).ok()?, 16).ok())
}

/// Iterates over the last fragment of each of the first numbers in `text` that have one.
pub fn iterate_final_fragments(text: &[u8]) -> impl Iterator<Item = u32> {
    const MAX_NUMBER_COUNT: usize = 4;
    let numbers = text[..text.len().min(MAX_EXAMINED_BYTES)].split(|it| !it.is_ascii_hexdigit());
    numbers.filter_map(|number| iterate_digit_fragments(number).last()).take(MAX_NUMBER_COUNT)
}

/// Like [`compute_bytes_key`], but it also covers the end of a long value.
pub fn compute_long_bytes_key(bytes: &[u8]) -> u64 {
    let remainder = bytes.trim_ascii().get(KEY_PREFIX_BYTES..).unwrap_or_default();
    let end = &remainder[remainder.len().saturating_sub(MAX_EXAMINED_BYTES)..];
    match end {
        [] => compute_bytes_key(bytes),
        _ => xxh3_64_with_seed(&end.to_ascii_lowercase(), compute_bytes_key(bytes)),
    }
}

impl Script {
    /// Returns [`Self::list_named_keys`] with the [long keys](compute_long_bytes_key), ascending.
    pub fn list_stated_keys(&self) -> Vec<u64> {
        let mut keys = self.list_named_keys();
        self.visit_stated_values(|value| {
            if let StatedValue::Bytes(bytes) = value {
                keys.push(compute_long_bytes_key(bytes));
            }
        });
        sort_keys(keys)
    }

    /// Returns the length of the longest random value that its literals and parameters can contain or
    /// abbreviate. Hexadecimal digits or binary data can be a part of a value of any length.
    pub fn measure_stated_values(&self) -> usize {
        let mut max_length = 0;
        let mut add_bytes = |bytes: &[u8]| {
            let is_part =
                str::from_utf8(bytes).is_err() || iterate_digit_fragments(bytes).next().is_some();
            max_length = max_length.max(if is_part { usize::MAX } else { bytes.len() });
        };
        self.visit_stated_values(|value| match value {
            StatedValue::Integer(integer) => add_bytes(integer.to_string().as_bytes()),
            StatedValue::Real(real) => add_bytes(real.to_string().as_bytes()),
            StatedValue::Bytes(bytes) => add_bytes(bytes),
        });
        max_length
    }

    /// Returns the fragments of its literals and parameters, ascending.
    pub fn list_stated_fragments(&self) -> Vec<u32> {
        let mut fragments = Vec::new();
        self.visit_stated_values(|value| match value {
            StatedValue::Integer(integer) => {
                fragments.extend(iterate_digit_fragments(integer.to_string().as_bytes()))
            }
            StatedValue::Bytes(bytes) => fragments
                .extend(iterate_byte_fragments(bytes).chain(iterate_digit_fragments(bytes))),
            StatedValue::Real(_) => {}
        });
        fragments.sort_unstable();
        fragments.dedup();
        fragments
    }
}
