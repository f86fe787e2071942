//! Limits the memory of a decoded message, which its encoded size does not.
//!
//! One byte encodes a NULL that takes 32, and six bytes a page set that takes 4 MB. A list whose
//! elements can expand like that is declared with `#[serde(with = "counted_list")]`, and a box with
//! `counted_box`.

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    Result,
    limits::{MAX_LIST_EXPANSION, MAX_MESSAGE_BYTES, MAX_PAGE_SET_BLOCKS, check_limit},
};

/// A record with all pages of a 20 GB volume has 2.3 blocks per byte.
const MAX_BLOCKS_PER_FILE_BYTE: u64 = 4;

#[derive(Clone, Copy, Default)]
struct DecodedSize {
    list_bytes: usize,
    page_set_block_count: u64,
    /// The length of the stored file that is being decoded. Absent for a message.
    file_bytes: Option<u64>,
}

impl DecodedSize {
    fn check_limits(self) -> Result<()> {
        let max_list_bytes = MAX_LIST_EXPANSION * MAX_MESSAGE_BYTES;
        if self.file_bytes.is_none() {
            check_limit("the decoded size of lists in bytes", self.list_bytes, max_list_bytes)?;
        }
        let quantity = "the number of 65,536-page blocks in page sets";
        let max_block_count =
            MAX_PAGE_SET_BLOCKS + MAX_BLOCKS_PER_FILE_BYTE * self.file_bytes.unwrap_or(0);
        check_limit(quantity, self.page_set_block_count, max_block_count)
    }
}

thread_local! {
    /// The size so far of the value that is being measured or decoded, if there is one.
    static CURRENT_SIZE: Cell<Option<DecodedSize>> = const { Cell::new(None) };
}

fn measure_size<T>(file_bytes: Option<u64>, visit: impl FnOnce() -> T) -> (T, DecodedSize) {
    CURRENT_SIZE.set(Some(DecodedSize { file_bytes, ..DecodedSize::default() }));
    (visit(), CURRENT_SIZE.take().unwrap_or_default())
}

fn add_size(list_bytes: usize, page_set_block_count: u64) -> DecodedSize {
    let size = CURRENT_SIZE.get().map(|size| DecodedSize {
        list_bytes: size.list_bytes.saturating_add(list_bytes),
        page_set_block_count: size.page_set_block_count + page_set_block_count,
        ..size
    });
    CURRENT_SIZE.set(size);
    size.unwrap_or_default()
}

/// Runs `decode`, and fails as soon as its lists or page sets exceed the limits of a message.
pub(crate) fn limit_decoded_size<T>(decode: impl FnOnce() -> T) -> Result<T> {
    let (value, size) = measure_size(None, decode);
    size.check_limits().map(|()| value)
}

/// Runs `decode` on a stored file of `file_bytes`. A page set fails to decode once the file's page
/// sets are out of proportion to that length.
pub fn limit_stored_page_sets<T>(file_bytes: u64, decode: impl FnOnce() -> T) -> T {
    measure_size(Some(file_bytes), decode).0
}

/// Counts a decoded page set towards the limit of its message.
pub(crate) fn add_page_set_blocks(block_count: u64) -> Result<()> {
    add_size(0, block_count).check_limits()
}

/// Counts the memory of another collection than a list towards the limit of its message.
pub(crate) fn add_collection_bytes(byte_count: usize) -> Result<()> {
    add_size(byte_count, 0).check_limits()
}

/// Returns the size of `value` for the purpose of limits: its size without tags, or its lists'
/// memory divided by [`MAX_LIST_EXPANSION`] if that is more. It is `usize::MAX` if encoding fails.
pub fn count_message_bytes(value: &impl Serialize) -> usize {
    let (encoded_bytes, size) =
        measure_size(None, || postcard::experimental::serialized_size(value));
    encoded_bytes.unwrap_or(usize::MAX).max(size.list_bytes.div_ceil(MAX_LIST_EXPANSION))
}

/// Returns an estimate of the memory of `value`: its encoded size and that of its lists.
pub fn count_memory_bytes(value: &impl Serialize) -> usize {
    let (encoded_bytes, size) =
        measure_size(None, || postcard::experimental::serialized_size(value));
    encoded_bytes.unwrap_or(usize::MAX).saturating_add(size.list_bytes)
}

/// A 32-bit device must not count less than the 64-bit node that decodes its request.
fn count_list_bytes<T>(length: usize) -> usize {
    length.saturating_mul(size_of::<T>() * (size_of::<u64>() / size_of::<usize>()))
}

/// Encodes and decodes a `Vec` as usual, and counts the memory of its elements.
pub(crate) mod counted_list {
    use std::marker::PhantomData;

    use super::*;

    pub fn serialize<T: Serialize, S: Serializer>(
        list: &[T],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        add_size(count_list_bytes::<T>(list.len()), 0);
        list.serialize(serializer)
    }

    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<T>, D::Error> {
        deserializer.deserialize_seq(ListVisitor(PhantomData))
    }

    struct ListVisitor<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> de::Visitor<'de> for ListVisitor<T> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            formatter.write_str("a sequence")
        }

        // postcard hides a length that exceeds its input, so elements are counted as they arrive.
        fn visit_seq<A: de::SeqAccess<'de>>(self, mut elements: A) -> Result<Vec<T>, A::Error> {
            let mut list = Vec::with_capacity(elements.size_hint().unwrap_or(0).min(1024));
            while let Some(element) = elements.next_element()? {
                add_size(count_list_bytes::<T>(1), 0).check_limits().map_err(de::Error::custom)?;
                list.push(element);
            }
            Ok(list)
        }
    }
}

/// As [`counted_list`], for a list of lists.
pub(crate) mod counted_nested_list {
    use super::*;

    #[derive(Serialize)]
    #[serde(transparent)]
    struct BorrowedList<'a, T: Serialize>(#[serde(with = "counted_list")] &'a [T]);

    #[derive(Deserialize)]
    #[serde(transparent, bound = "T: Deserialize<'de>")]
    struct OwnedList<T>(#[serde(with = "counted_list")] Vec<T>);

    pub fn serialize<T: Serialize, S: Serializer>(
        lists: &[Vec<T>],
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        add_size(count_list_bytes::<Vec<T>>(lists.len()), 0);
        serializer.collect_seq(lists.iter().map(|list| BorrowedList(list)))
    }

    pub fn deserialize<'de, T: Deserialize<'de>, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Vec<Vec<T>>, D::Error> {
        let lists: Vec<OwnedList<T>> = counted_list::deserialize(deserializer)?;
        Ok(lists.into_iter().map(|list| list.0).collect())
    }
}

/// Encodes and decodes a box as usual, and counts its memory.
pub(crate) mod counted_box {
    use super::*;

    pub trait Boxed {
        fn count_bytes(&self) -> usize;
    }

    impl<T> Boxed for Box<T> {
        fn count_bytes(&self) -> usize {
            count_list_bytes::<T>(1)
        }
    }

    impl<T> Boxed for Option<Box<T>> {
        fn count_bytes(&self) -> usize {
            self.as_ref().map_or(0, Boxed::count_bytes)
        }
    }

    pub fn serialize<T: Boxed + Serialize, S: Serializer>(
        value: &T,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        add_size(value.count_bytes(), 0);
        value.serialize(serializer)
    }

    pub fn deserialize<'de, T: Boxed + Deserialize<'de>, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<T, D::Error> {
        let value = T::deserialize(deserializer)?;
        add_size(value.count_bytes(), 0).check_limits().map_err(de::Error::custom)?;
        Ok(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::script::{Rows, TableExpectation};

    #[test]
    fn boxed_sample_counts_towards_the_decoded_size() {
        let table = TableExpectation { sample: Some(Box::default()), ..Default::default() };
        let bytes = postcard::to_stdvec(&table).unwrap();
        let (_, size) =
            measure_size(None, || postcard::from_bytes::<TableExpectation>(&bytes).unwrap());
        assert_eq!(size.list_bytes, size_of::<Rows>());
    }
}
