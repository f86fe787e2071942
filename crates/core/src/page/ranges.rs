//! Byte-range deltas, for a page that differs from its base in a few places.
//!
//! A frame is [`TAG`] and then steps that each append to the page. A step is the varint
//! `length << 2 | kind`, followed by its bytes for [`LITERAL`] and by a varint offset for [`COPY`].
//! See `journal/decisions/storage-cpu.md`.

use crate::{Result, error};

/// No zstd frame starts with this byte.
pub(super) const TAG: u8 = 1;

/// The bytes of the base at the same offset.
const KEEP: usize = 0;
const LITERAL: usize = 1;
const ZEROS: usize = 2;
/// The bytes of the base at another offset.
const COPY: usize = 3;

const WORD_BYTES: usize = 8;
/// Fewer equal bytes cost less inside a literal.
const MIN_KEPT_BYTES: usize = 3;
/// Moved bytes are searched for only after a literal of this length, so a changed counter needs no
/// index of the base.
const MIN_LITERAL_BYTES_TO_SEARCH: usize = 12;
/// The entries of that index.
const INDEX_BITS: u32 = 10;

fn read_word(bytes: &[u8], offset: usize) -> Option<u64> {
    Some(u64::from_le_bytes(*bytes.get(offset..)?.first_chunk()?))
}

/// Returns the length of the common prefix.
fn count_equal_bytes(left: &[u8], right: &[u8]) -> usize {
    let blocks = left.as_chunks::<32>().0.iter().zip(right.as_chunks::<32>().0);
    let mut offset = 32 * blocks.take_while(|(left, right)| left == right).count();
    while let Some((left, right)) = read_word(left, offset).zip(read_word(right, offset)) {
        if left != right {
            return offset + (left ^ right).trailing_zeros() as usize / 8;
        }
        offset += WORD_BYTES;
    }
    let rest = left[offset..].iter().zip(&right[offset..]);
    offset + rest.take_while(|(left, right)| left == right).count()
}

fn count_leading_zeros(bytes: &[u8]) -> usize {
    let blocks = bytes.as_chunks::<32>().0.iter();
    let offset = 32 * blocks.take_while(|block| **block == [0; 32]).count();
    offset + bytes[offset..].iter().take_while(|byte| **byte == 0).count()
}

/// Finds the aligned words of a base by their content.
struct WordIndex([u16; 1 << INDEX_BITS]);

impl WordIndex {
    fn hash_word(word: u64) -> usize {
        (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - INDEX_BITS)) as usize
    }

    fn build(base: &[u8]) -> Self {
        let mut index = Self([0; 1 << INDEX_BITS]);
        for (number, word) in base.as_chunks::<WORD_BYTES>().0.iter().enumerate() {
            index.0[Self::hash_word(u64::from_le_bytes(*word))] = number as u16;
        }
        index
    }

    fn find_offset(&self, base: &[u8], word: u64) -> Option<usize> {
        let offset = usize::from(self.0[Self::hash_word(word)]) * WORD_BYTES;
        (read_word(base, offset) == Some(word)).then_some(offset)
    }
}

fn write_varint(frame: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        frame.push(value as u8 | 0x80);
        value >>= 7;
    }
    frame.push(value as u8);
}

fn write_literal(frame: &mut Vec<u8>, bytes: &[u8]) {
    if !bytes.is_empty() {
        write_varint(frame, bytes.len() << 2 | LITERAL);
        frame.extend_from_slice(bytes);
    }
}

/// Returns the frame of `page`, which is as long as `base`, or `None` above about `max_bytes`.
pub(super) fn encode_ranges(base: &[u8], page: &[u8], max_bytes: usize) -> Option<Vec<u8>> {
    let (mut frame, mut index) = (Vec::with_capacity(128), None);
    frame.push(TAG);
    let (mut literal_start, mut offset) = (0, 0);
    while offset < page.len() {
        let literal = &page[literal_start..offset];
        if frame.len() + literal.len() > max_bytes {
            return None;
        }
        let (old_bytes, new_bytes) = (&base[offset..], &page[offset..]);
        let prefixes = old_bytes.first_chunk::<MIN_KEPT_BYTES>().zip(new_bytes.first_chunk());
        let word = read_word(page, offset);
        let (kind, start, end, source) = if prefixes.is_some_and(|(old, new)| old == new) {
            (KEEP, offset, offset + count_equal_bytes(old_bytes, new_bytes), None)
        } else if word == Some(0) {
            (ZEROS, offset, offset + count_leading_zeros(new_bytes), None)
        } else if literal.len() >= MIN_LITERAL_BYTES_TO_SEARCH
            && let Some(word) = word
            && let Some(source) =
                index.get_or_insert_with(|| WordIndex::build(base)).find_offset(base, word)
        {
            let earlier = literal.iter().rev().zip(base[..source].iter().rev());
            let earlier_bytes = earlier.take_while(|(left, right)| left == right).count();
            let end = offset + count_equal_bytes(&base[source..], new_bytes);
            (COPY, offset - earlier_bytes, end, Some(source - earlier_bytes))
        } else {
            offset += 1;
            continue;
        };
        write_literal(&mut frame, &page[literal_start..start]);
        write_varint(&mut frame, (end - start) << 2 | kind);
        source.into_iter().for_each(|source| write_varint(&mut frame, source));
        (literal_start, offset) = (end, end);
    }
    write_literal(&mut frame, &page[literal_start..]);
    Some(frame)
}

fn read_varint(steps: &mut &[u8]) -> Option<usize> {
    let value: u32;
    (value, *steps) = postcard::take_from_bytes(steps).ok()?;
    Some(value as usize)
}

fn run_steps(mut steps: &[u8], base: &[u8]) -> Option<Vec<u8>> {
    let mut page = Vec::with_capacity(base.len());
    while !steps.is_empty() {
        let step = read_varint(&mut steps)?;
        let length = step >> 2;
        let kept = base[page.len()..].get(..length)?;
        match step & 3 {
            KEEP => page.extend_from_slice(kept),
            LITERAL => page.extend_from_slice(steps.split_off(..length)?),
            ZEROS => page.resize(page.len() + length, 0),
            _ => page.extend_from_slice(base.get(read_varint(&mut steps)?..)?.get(..length)?),
        }
    }
    (page.len() == base.len()).then_some(page)
}

/// Returns the page that `steps`, a frame without its tag, make of `base`.
pub(super) fn apply_ranges(steps: &[u8], base: &[u8]) -> Result<Vec<u8>> {
    run_steps(steps, base).ok_or_else(|| {
        error!(Corrupt, "a byte-range delta does not make a page of {} bytes", base.len())
    })
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::page::compute_checksum;

    fn generate_page(byte_count: u64) -> Vec<u8> {
        (0..byte_count).map(|index| compute_checksum(&index.to_le_bytes()) as u8).collect()
    }

    #[test]
    fn an_insert_into_a_btree_page_costs_little_more_than_its_cell() {
        let base = generate_page(4096);
        let mut page = base.clone();
        page[4] ^= 1;
        page.copy_within(100..600, 102);
        page[2000..2040].fill(7);
        page[3000..3300].fill(0);
        let frame = encode_ranges(&base, &page, 4096).unwrap();
        assert!(frame.len() < 70, "{} bytes", frame.len());
        assert_eq!(apply_ranges(&frame[1..], &base).unwrap(), page);
        assert_eq!(encode_ranges(&base, &page, 30), None);
    }

    proptest! {
        #[test]
        fn any_edits_round_trip(
            size_bits in 9..=16,
            edits in vec((0..3, any::<[prop::sample::Index; 2]>(), 0..400_usize), 0..12),
        ) {
            let base = generate_page(1_u64 << size_bits);
            let mut page = base.clone();
            for (kind, offsets, length) in edits {
                let [start, source] = offsets.map(|offset| offset.index(page.len() - length + 1));
                match kind {
                    0 => page[start..start + length].fill(0),
                    1 => page.copy_within(source..source + length, start),
                    _ => page[start..start + length].reverse(),
                }
            }
            let frame = encode_ranges(&base, &page, usize::MAX).unwrap();
            prop_assert_eq!(apply_ranges(&frame[1..], &base)?, page);
        }

        #[test]
        fn arbitrary_steps_give_one_page_or_an_error(steps in vec(any::<u8>(), 0..40)) {
            if let Ok(page) = apply_ranges(&steps, &[9; 512]) {
                prop_assert_eq!(page.len(), 512);
            }
        }
    }
}
