//! Lets the pages and deltas of a decoded command refer to its buffer, which the log keeps in any case.
//!
//! Otherwise every replica holds each unflushed write twice, and frees the copy when it has become cold.
//! Serde passes no context to a field's decoder, so the buffer is thread-local.

use std::cell::RefCell;

use bytes::Bytes;
use lazypage_core::{CompressedPage, PageDelta, PageIndex};
use serde::{Deserialize, Deserializer};

thread_local! {
    static INPUT: RefCell<Bytes> = const { RefCell::new(Bytes::new()) };
}

/// A [`PageDelta`] in the same encoding.
#[derive(Deserialize)]
struct BorrowedDelta<'a> {
    frame: &'a [u8],
    #[serde(with = "postcard::fixint::le")]
    checksum: u64,
}

/// Runs `decode`, which reads from `input`.
pub(crate) fn share_input<T>(input: &Bytes, decode: impl FnOnce() -> T) -> T {
    INPUT.set(input.clone());
    let value = decode();
    INPUT.take();
    value
}

/// Copies `bytes` only if they are outside the input of [`share_input`].
fn share_bytes(bytes: &[u8]) -> Bytes {
    INPUT.with_borrow(|input| match input.as_ptr_range().contains(&bytes.as_ptr()) {
        true => input.slice_ref(bytes),
        false => Bytes::copy_from_slice(bytes),
    })
}

pub(crate) fn deserialize_pages<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<(PageIndex, CompressedPage)>, D::Error> {
    let pages = Vec::<(PageIndex, &'de [u8])>::deserialize(deserializer)?;
    Ok(pages.into_iter().map(|(index, page)| (index, CompressedPage(share_bytes(page)))).collect())
}

pub(crate) fn deserialize_deltas<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<(PageIndex, PageDelta)>, D::Error> {
    let deltas = Vec::<(PageIndex, BorrowedDelta<'de>)>::deserialize(deserializer)?;
    let convert_delta = |(index, BorrowedDelta { frame, checksum })| {
        (index, PageDelta { frame: share_bytes(frame), checksum })
    };
    Ok(deltas.into_iter().map(convert_delta).collect())
}
