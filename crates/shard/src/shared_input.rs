//! Lets the deltas of a decoded command refer to its buffer, which the log keeps in any case.
//!
//! Otherwise every replica allocates each delta, and frees it when its memory has become cold.
//! Serde passes no context to a field's decoder, so the buffer is thread-local.

use std::cell::RefCell;

use bytes::Bytes;
use lazypage_core::{PageDelta, PageIndex};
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

/// Copies a delta only if it is outside the input of [`share_input`].
pub(crate) fn deserialize_deltas<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<(PageIndex, PageDelta)>, D::Error> {
    let deltas = Vec::<(PageIndex, BorrowedDelta<'de>)>::deserialize(deserializer)?;
    Ok(INPUT.with_borrow(|input| {
        let convert_delta = |(index, BorrowedDelta { frame, checksum })| {
            let is_shared = input.as_ptr_range().contains(&frame.as_ptr());
            let frame =
                if is_shared { input.slice_ref(frame) } else { Bytes::copy_from_slice(frame) };
            (index, PageDelta { frame, checksum })
        };
        deltas.into_iter().map(convert_delta).collect()
    }))
}
