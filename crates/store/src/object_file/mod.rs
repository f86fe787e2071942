//! The file of one copy: header, block checksums, content.
//!
//! The header is the magic `LPOB`, a version byte, the length (`u32`) and bytes of the postcard
//! [`ObjectInfo`], and an XXH3-64 of all that. Each 4 KiB block of content has an XXH3-64 that is
//! seeded with the put id and the block index, so a block of another file or offset is detected.
//! Integers are little-endian.

mod partial_copy;

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use lazypage_core::{Result, bail, error};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

pub(crate) use self::partial_copy::PartialCopy;
use crate::page_cache;
use crate::protocol::ObjectInfo;

const MAGIC: &[u8; 4] = b"LPOB";
const FORMAT_VERSION: u8 = 1;
pub(crate) const BLOCK_BYTES: u64 = 4096;
const CHECKSUM_BYTES: u64 = 8;
/// Holds the header of an object with the longest key.
pub(crate) const MAX_HEADER_BYTES: u64 = 1200;

pub(crate) const OBJECTS_DIRECTORY: &str = "objects";

pub(crate) fn get_object_path(data_directory: &Path, key: &str) -> PathBuf {
    data_directory.join(format!("{OBJECTS_DIRECTORY}/{:032x}", hash_key(key)))
}

/// Returns the name of the file of `key`, as a number.
pub(crate) fn hash_key(key: &str) -> u128 {
    xxh3_128(key.as_bytes())
}

/// Returns the first `max_length` bytes of `file`, and turns its read-ahead off. Read-ahead would
/// also mark a page, from which a later read continues it.
pub(crate) fn read_header_bytes(file: &File, max_length: u64) -> io::Result<Vec<u8>> {
    page_cache::disable_read_ahead(file);
    let mut bytes = Vec::with_capacity(MAX_HEADER_BYTES as usize);
    file.take(max_length).read_to_end(&mut bytes).map(|_| bytes)
}

fn count_table_bytes(info: &ObjectInfo) -> u64 {
    info.size.div_ceil(BLOCK_BYTES) * CHECKSUM_BYTES
}

/// Returns where the content starts in the file.
pub(crate) fn get_content_offset(info: &ObjectInfo) -> u64 {
    encode_header(info).len() as u64 + count_table_bytes(info)
}

fn compute_block_checksum(info: &ObjectInfo, block_index: u64, block: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(block, info.put_id as u64 ^ block_index).to_le_bytes()
}

/// Wraps `body` as the header of an object file. The membership file has the same framing.
pub(crate) fn encode_header(body: &impl serde::Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(body).expect("headers hold only types that postcard can encode");
    let mut header =
        [&MAGIC[..], &[FORMAT_VERSION], &(body.len() as u32).to_le_bytes(), &body].concat();
    header.extend(xxh3_64(&header).to_le_bytes());
    header
}

/// Decodes the header at the start of `input`. Only an intact header can be `UnsupportedVersion`.
pub(crate) fn decode_header<T: serde::de::DeserializeOwned>(input: &[u8]) -> Result<T> {
    let split_header = || {
        let (&[version, length @ ..], rest) =
            input.strip_prefix(MAGIC)?.split_first_chunk::<5>()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(length) as usize)?;
        let checksum = xxh3_64(&input[..input.len() - rest.len()]).to_le_bytes();
        rest.starts_with(&checksum).then_some((version, body))
    };
    let Some((version, body)) = split_header() else {
        bail!(Corrupt, "the header fails its checksum")
    };
    if version != FORMAT_VERSION {
        bail!(
            UnsupportedVersion,
            "the format version is {version}; only {FORMAT_VERSION} is supported"
        );
    }
    postcard::from_bytes(body).map_err(|cause| error!(Corrupt, "cannot decode the header: {cause}"))
}

/// Returns the bytes that precede `content` in the file.
pub(crate) fn encode_preamble(info: &ObjectInfo, content: &[u8]) -> Vec<u8> {
    let mut preamble = encode_header(info);
    for (block_index, block) in (0..).zip(content.chunks(BLOCK_BYTES as usize)) {
        preamble.extend(compute_block_checksum(info, block_index, block));
    }
    preamble
}

/// Fails unless `file` starts with the header of `info`.
pub(crate) fn verify_header(file: &File, info: &ObjectInfo) -> Result<()> {
    let header = encode_header(info);
    if read_exact(file, 0..header.len() as u64)? != header {
        bail!(Corrupt, "the header of {} has changed", info.key);
    }
    Ok(())
}

/// Returns `range` of the content, which must be within its size, after verifying its blocks.
pub(crate) fn read_verified(file: &File, info: &ObjectInfo, range: Range<u64>) -> Result<Bytes> {
    read_verified_into(Vec::new(), file, info, range)
}

/// Like [`read_verified`], but reads the content into `buffer`. That needs no allocation if its capacity
/// exceeds the length of `range` by two blocks.
pub(crate) fn read_verified_into(
    buffer: Vec<u8>,
    file: &File,
    info: &ObjectInfo,
    range: Range<u64>,
) -> Result<Bytes> {
    let (buffer, content_offset) = (Cell::new(buffer), get_content_offset(info));
    let read_file = |range: Range<u64>| match range.start < content_offset {
        true => read_exact(file, range),
        false => read_exact_into(buffer.take(), file, range),
    };
    read_verified_with(read_file, info, range)
}

/// Like [`read_verified`], with `read_file` returning each range of the file.
pub(crate) fn read_verified_with(
    read_file: impl Fn(Range<u64>) -> Result<Vec<u8>>,
    info: &ObjectInfo,
    range: Range<u64>,
) -> Result<Bytes> {
    if range.is_empty() {
        return Ok(Bytes::new());
    }
    let content_offset = get_content_offset(info);
    let table_offset = content_offset - count_table_bytes(info);
    let blocks = range.start / BLOCK_BYTES..range.end.div_ceil(BLOCK_BYTES);
    let (start, end) = (blocks.start * BLOCK_BYTES, (blocks.end * BLOCK_BYTES).min(info.size));
    let table_range =
        table_offset + blocks.start * CHECKSUM_BYTES..table_offset + blocks.end * CHECKSUM_BYTES;
    let checksums = read_file(table_range)?;
    let content = read_file(content_offset + start..content_offset + end)?;
    let expected_checksums = checksums.chunks(CHECKSUM_BYTES as usize);
    for ((block_index, block), expected) in
        blocks.zip(content.chunks(BLOCK_BYTES as usize)).zip(expected_checksums)
    {
        if compute_block_checksum(info, block_index, block) != expected {
            bail!(Corrupt, "block {block_index} of {} fails its checksum", info.key);
        }
    }
    Ok(Bytes::from(content).slice((range.start - start) as usize..(range.end - start) as usize))
}

fn read_exact(file: &File, range: Range<u64>) -> Result<Vec<u8>> {
    read_exact_into(Vec::new(), file, range)
}

fn read_exact_into(mut buffer: Vec<u8>, file: &File, range: Range<u64>) -> Result<Vec<u8>> {
    buffer.resize((range.end - range.start) as usize, 0);
    file.read_exact_at(&mut buffer, range.start).map_err(|cause| {
        error!(Corrupt, "cannot read bytes {range:?} of an object file: {cause}")
    })?;
    Ok(buffer)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use lazypage_core::ErrorKind;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn read_returns_the_written_range_or_fails(
            content in prop::collection::vec(any::<u8>(), 1..10_000),
            put_id: u128, bounds: [Index; 2], position: Index, mask in 1u8..,
        ) {
            let info = ObjectInfo { put_id, size: content.len() as u64, ..Default::default() };
            let mut bytes = [encode_preamble(&info, &content), content.clone()].concat();
            prop_assert_eq!(decode_header(&bytes), Ok(info.clone()));
            let mut bounds = bounds.map(|bound| bound.index(content.len() + 1));
            bounds.sort();
            let range = bounds[0] as u64..bounds[1] as u64;
            let expected = Ok(Bytes::copy_from_slice(&content[bounds[0]..bounds[1]]));
            let mut file = tempfile::tempfile().unwrap();
            file.write_all(&bytes).unwrap();
            prop_assert_eq!(&read_verified(&file, &info, range.clone()), &expected);
            let buffer = vec![mask; bounds[1] - bounds[0] + 2 * BLOCK_BYTES as usize];
            let addresses = buffer.as_ptr_range();
            let actual = read_verified_into(buffer, &file, &info, range.clone());
            prop_assert_eq!(&actual, &expected);
            prop_assert!(range.is_empty() || addresses.contains(&actual.unwrap().as_ptr()));

            *position.get_mut(&mut bytes) ^= mask;
            file.write_all_at(&bytes, 0).unwrap();
            let actual = read_verified(&file, &info, range);
            prop_assert!(actual.is_err() || actual == expected);
            let is_header_intact = decode_header::<ObjectInfo>(&bytes).is_ok();
            prop_assert_eq!(verify_header(&file, &info).is_ok(), is_header_intact);
            prop_assert!(!is_header_intact || read_verified(&file, &info, 0..info.size).is_err());
        }

        #[test]
        fn arbitrary_header_is_corrupt(bytes: Vec<u8>) {
            let error = decode_header::<ObjectInfo>(&[&MAGIC[..], &bytes].concat()).unwrap_err();
            prop_assert_eq!(error.kind, ErrorKind::Corrupt);
        }
    }

    #[test]
    fn unknown_version_is_refused() {
        let mut header = [&MAGIC[..], &[FORMAT_VERSION + 1, 0, 0, 0, 0]].concat();
        header.extend(xxh3_64(&header).to_le_bytes());
        assert_eq!(decode_header::<()>(&header).unwrap_err().kind, ErrorKind::UnsupportedVersion);
    }

    #[test]
    fn longest_header_fits_the_limit() {
        let key = "k".repeat(crate::MAX_KEY_BYTES);
        let info = ObjectInfo {
            key,
            put_id: u128::MAX,
            size: u64::MAX,
            checksum: u128::MAX,
            creation_unix_ms: i64::MIN,
        };
        assert!(encode_header(&info).len() as u64 <= MAX_HEADER_BYTES);
    }
}
