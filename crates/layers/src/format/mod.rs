//! The stored form of a layer: a sequence of blobs, each a payload followed by its checksum.
//!
//! The root is the last blob. It starts with the format version, and locates all other metadata.
//! Nothing here performs I/O.

pub(crate) mod chain;
pub(crate) mod index;
pub(crate) mod keys;
pub(crate) mod outcomes;
pub(crate) mod records;
pub(crate) mod root;
#[cfg(test)]
mod tests;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{LayerError, Result};

/// The version of the layer format that this build writes. It also reads every earlier one.
pub const FORMAT_VERSION: u8 = 4;

/// The position of a blob within its layer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BlobRange {
    pub offset: u64,
    pub length: u32,
}

/// A metadata blob that is cached in decoded form.
pub(crate) trait Metadata: Sized + Send + Sync + 'static {
    /// Whether a miss fetches only the blob's own bytes, since its neighbours are rarely read.
    const IS_FETCHED_EXACTLY: bool = false;

    fn decode_payload(payload: &[u8]) -> Result<Self>;

    /// Returns an estimate of the heap memory that the decoded value holds.
    fn get_memory_bytes(&self) -> usize;
}

fn compute_checksum(payload: &[u8]) -> u32 {
    xxhash_rust::xxh3::xxh3_64(payload) as u32
}

/// Turns a payload into a blob.
pub(crate) fn append_checksum(mut payload: Vec<u8>) -> Vec<u8> {
    let checksum = compute_checksum(&payload);
    payload.extend_from_slice(&checksum.to_le_bytes());
    payload
}

/// Returns the payload of `blob`.
pub(crate) fn verify_checksum(mut blob: Bytes) -> Result<Bytes> {
    match blob.split_last_chunk() {
        Some((payload, checksum)) if compute_checksum(payload) == u32::from_le_bytes(*checksum) => {
            blob.truncate(payload.len());
            Ok(blob)
        }
        _ => Err(LayerError::corrupt(format!("checksum mismatch in {} bytes", blob.len()))),
    }
}

pub(crate) fn append_value<T: Serialize + ?Sized>(output: &mut Vec<u8>, value: &T) {
    postcard::to_io(value, output).expect("stored types serialize, and a Vec accepts every write");
}

pub(crate) fn encode_value<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut output = Vec::new();
    append_value(&mut output, value);
    output
}

/// Decodes one value and advances `input` past it.
pub(crate) fn take_value<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T> {
    let value;
    (value, *input) = postcard::take_from_bytes(input).map_err(LayerError::corrupt)?;
    Ok(value)
}
