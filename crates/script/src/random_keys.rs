//! Recognizes the values that a transaction has made from `random()` or `randomblob()`.

use std::collections::HashSet;

use crate::sqlite::ValueRef;

/// Beyond this, every value that is long enough counts as random.
const MAX_FRAGMENT_COUNT: usize = 1 << 16;
/// The leading bytes of a value that are searched.
const MAX_SEARCHED_BYTES: usize = 1024;

/// Each run of 4 bytes, and of 8 decimal digits, in the random numbers so far.
#[derive(Default)]
pub struct RandomFragments(HashSet<u32>);

fn iterate_byte_fragments(bytes: &[u8]) -> impl Iterator<Item = u32> {
    bytes
        .windows(4)
        .take(MAX_SEARCHED_BYTES)
        .filter_map(|it| it.try_into().ok())
        .map(u32::from_be_bytes)
}

fn iterate_digit_fragments(text: &[u8]) -> impl Iterator<Item = u32> {
    text.windows(8)
        .take(MAX_SEARCHED_BYTES)
        .filter_map(|it| u32::from_str_radix(str::from_utf8(it).ok()?, 16).ok())
}

impl RandomFragments {
    pub fn add_number(&mut self, number: u64) {
        if self.0.len() < MAX_FRAGMENT_COUNT {
            let [signed, masked] =
                [number as i64, number as i64 & i64::MAX].map(|it| it.to_string());
            for bytes in [&number.to_le_bytes(), &number.to_be_bytes(), signed.as_bytes()] {
                self.0.extend(iterate_byte_fragments(bytes));
            }
            for digits in [signed, masked] {
                self.0.extend(iterate_digit_fragments(digits.as_bytes()));
            }
        }
    }

    /// Returns whether `value` contains a part of a random number: as bytes, in hexadecimal or in decimal.
    pub fn is_random(&self, value: ValueRef<'_>) -> bool {
        let is_known = |fragment| self.0.len() >= MAX_FRAGMENT_COUNT || self.0.contains(&fragment);
        match value {
            _ if self.0.is_empty() => false,
            ValueRef::Integer(integer) => {
                iterate_digit_fragments(integer.to_string().as_bytes()).any(is_known)
            }
            ValueRef::Blob(bytes) => iterate_byte_fragments(bytes).any(is_known),
            ValueRef::Text(text) => iterate_digit_fragments(text).any(is_known),
            ValueRef::Null | ValueRef::Real(_) => false,
        }
    }
}
