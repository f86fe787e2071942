//! A set of page indexes: a Roaring bitmap in memory, and gap-coded runs when serialized.
//!
//! Each run is the varint `gap << 1 | has_length`, followed by the varint `length - 2` if the run
//! has more than one page. `gap` counts from the end of the previous run. A sparse working set
//! takes about 3 bytes a page, against up to 10 in Roaring's own format.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};

use crate::{PageIndex, Result, decoded_size::add_page_set_blocks, error};

/// A set of page indexes. Dereferences to [`RoaringBitmap`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PageSet(pub RoaringBitmap);

impl PageSet {
    /// Returns `None` unless each of `indexes` is greater than the previous one.
    pub fn from_ascending(indexes: impl IntoIterator<Item = PageIndex>) -> Option<Self> {
        RoaringBitmap::from_sorted_iter(indexes).ok().map(Self)
    }

    /// Returns the serialized form.
    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        let mut previous_end = 0;
        let mut indexes = self.0.iter();
        while let Some(run) = indexes.next_range() {
            let (start, end) = (u64::from(*run.start()), u64::from(*run.end()) + 1);
            let has_length = end - start > 1;
            write_varint(&mut output, (start - previous_end) << 1 | u64::from(has_length));
            if has_length {
                write_varint(&mut output, end - start - 2);
            }
            previous_end = end;
        }
        output
    }

    /// Parses the serialized form.
    pub fn decode(mut input: &[u8]) -> Result<Self> {
        let mut bitmap = RoaringBitmap::new();
        let mut previous_end = 0;
        while !input.is_empty() {
            let (first, last) = read_run(&mut input, previous_end)
                .ok_or_else(|| error!(Corrupt, "malformed page set after index {previous_end}"))?;
            if first == last {
                // Runs ascend, and an append needs no search.
                bitmap.try_push(first).map_err(|cause| error!(Corrupt, "page {first}: {cause}"))?;
            } else {
                bitmap.insert_range(first..=last);
            }
            previous_end = u64::from(last) + 1;
        }
        Ok(Self(bitmap))
    }
}

fn write_varint(output: &mut Vec<u8>, value: u64) {
    let mut buffer = [0; 10];
    output.extend_from_slice(postcard::to_slice(&value, &mut buffer).expect("10 bytes hold a u64"));
}

fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let value;
    (value, *input) = postcard::take_from_bytes(input).ok()?;
    Some(value)
}

/// Returns the first and last index of the next run.
fn read_run(input: &mut &[u8], previous_end: u64) -> Option<(PageIndex, PageIndex)> {
    let header = read_varint(input)?;
    let first = previous_end + (header >> 1);
    let last = if header & 1 == 1 { (first + 1).checked_add(read_varint(input)?)? } else { first };
    Some((first.try_into().ok()?, last.try_into().ok()?))
}

impl Deref for PageSet {
    type Target = RoaringBitmap;

    fn deref(&self) -> &RoaringBitmap {
        &self.0
    }
}

impl DerefMut for PageSet {
    fn deref_mut(&mut self) -> &mut RoaringBitmap {
        &mut self.0
    }
}

impl From<RoaringBitmap> for PageSet {
    fn from(bitmap: RoaringBitmap) -> Self {
        Self(bitmap)
    }
}

impl FromIterator<PageIndex> for PageSet {
    fn from_iter<I: IntoIterator<Item = PageIndex>>(indexes: I) -> Self {
        Self(indexes.into_iter().collect())
    }
}

impl Serialize for PageSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.encode())
    }
}

impl<'de> Deserialize<'de> for PageSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let set = Self::decode(&Bytes::deserialize(deserializer)?).map_err(D::Error::custom)?;
        add_page_set_blocks(set.statistics().n_containers.into()).map_err(D::Error::custom)?;
        Ok(set)
    }
}
