//! The page codec: pages compressed singly, and deltas against an older version.
//!
//! Decoding writes into a buffer of exactly one page, so hostile input cannot expand further.

mod ranges;

use std::cell::RefCell;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zstd::zstd_safe::{CCtx, DCtx, compress_bound, get_error_name};

use crate::{Error, Lsn, Result, bail, error};

const COMPRESSION_LEVEL: i32 = 1;
/// A byte-range delta above this fraction of a page gives way to zstd, which compresses literals.
const MAX_RANGE_DELTA_DIVISOR: usize = 8;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// Calls `compress` with this thread's context, or with a new one while the thread exits.
pub(crate) fn with_compressor<T>(mut compress: impl FnMut(&mut CCtx<'static>) -> T) -> T {
    (COMPRESSOR.try_with(|context| compress(&mut context.borrow_mut())))
        .unwrap_or_else(|_| compress(&mut CCtx::create()))
}

/// Like [`with_compressor`].
pub(crate) fn with_decompressor<T>(mut decompress: impl FnMut(&mut DCtx<'static>) -> T) -> T {
    (DECOMPRESSOR.try_with(|context| decompress(&mut context.borrow_mut())))
        .unwrap_or_else(|_| decompress(&mut DCtx::create()))
}

/// A power of two from 512 to 65,536.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct PageSize(u32);

impl PageSize {
    /// Validates `byte_count`.
    pub fn new(byte_count: u32) -> Result<Self> {
        if !byte_count.is_power_of_two() || !(512..=65_536).contains(&byte_count) {
            bail!(
                InvalidArgument,
                "page size {byte_count} is not a power of two from 512 to 65536"
            );
        }
        Ok(Self(byte_count))
    }

    /// Returns the size in bytes.
    pub fn as_usize(self) -> usize {
        self.0 as usize
    }
}

impl Default for PageSize {
    fn default() -> Self {
        Self(4096)
    }
}

impl TryFrom<u32> for PageSize {
    type Error = Error;

    fn try_from(byte_count: u32) -> Result<Self> {
        Self::new(byte_count)
    }
}

impl From<PageSize> for u32 {
    fn from(page_size: PageSize) -> u32 {
        page_size.0
    }
}

/// Returns the checksum of uncompressed page bytes.
pub fn compute_checksum(page: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(page)
}

/// Compresses `input` against `prefix`, which may be empty.
fn compress_with_prefix(input: &[u8], prefix: &[u8]) -> Option<Vec<u8>> {
    let mut output = Vec::with_capacity(compress_bound(input.len()));
    with_compressor(|context| {
        context.compress_using_dict(&mut output, input, prefix, COMPRESSION_LEVEL)
    })
    .ok()?;
    output.shrink_to_fit();
    Some(output)
}

/// Decompresses `input` against `prefix`, and requires it to fill `page` exactly.
fn decompress_with_prefix(input: &[u8], prefix: &[u8], page: &mut [u8]) -> Result<()> {
    let length = with_decompressor(|context| context.decompress_using_dict(page, input, prefix))
        .map_err(|code| error!(Corrupt, "cannot decompress a page: {}", get_error_name(code)))?;
    if length != page.len() {
        bail!(Corrupt, "a page decompressed to {length} bytes, expected {}", page.len());
    }
    Ok(())
}

/// One page: empty for all zeros, page-sized for raw bytes, and otherwise one zstd frame.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompressedPage(pub Bytes);

impl CompressedPage {
    /// Compresses one whole page.
    pub fn compress(page: &[u8]) -> Self {
        if page.iter().all(|&byte| byte == 0) {
            return Self::default();
        }
        let frame = compress_with_prefix(page, &[]).filter(|frame| frame.len() < page.len());
        Self(frame.map_or_else(|| Bytes::copy_from_slice(page), Bytes::from))
    }

    /// Decompresses into `page`, whose length is the page size.
    pub fn decompress_into(&self, page: &mut [u8]) -> Result<()> {
        match self.0.len() {
            0 => page.fill(0),
            length if length == page.len() => page.copy_from_slice(&self.0),
            _ => decompress_with_prefix(&self.0, &[], page)?,
        }
        Ok(())
    }

    /// Decompresses into a new buffer, or shares the buffer of a raw page.
    pub fn decompress(&self, page_size: PageSize) -> Result<Bytes> {
        if self.0.len() == page_size.as_usize() {
            return Ok(self.0.clone());
        }
        let mut page = vec![0; page_size.as_usize()];
        self.decompress_into(&mut page)?;
        Ok(page.into())
    }
}

/// The difference of a page from another version, and the checksum of the result.
///
/// `frame` is a list of byte ranges, or a zstd frame with the other version as its prefix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageDelta {
    pub frame: Bytes,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u64,
}

impl PageDelta {
    /// Encodes `page` against `base`. Returns `None` if zstd cannot use `base` as a prefix.
    pub fn encode(base: &[u8], page: &[u8]) -> Option<Self> {
        Self::encode_ranges(base, page, page.len() / MAX_RANGE_DELTA_DIVISOR).or_else(|| {
            let frame = compress_with_prefix(page, base)?.into();
            Some(Self { frame, checksum: compute_checksum(page) })
        })
    }

    /// Encodes `page` without zstd. Returns `None` if that takes more than about `max_bytes`.
    pub fn encode_ranges(base: &[u8], page: &[u8], max_bytes: usize) -> Option<Self> {
        let base = Some(base).filter(|base| base.len() == page.len())?;
        let frame = ranges::encode_ranges(base, page, max_bytes)?.into();
        Some(Self { frame, checksum: compute_checksum(page) })
    }

    /// Reconstructs the page. Fails with `Corrupt` if `base` is not the encoder's.
    pub fn apply(&self, base: &[u8]) -> Result<Bytes> {
        let page = if let [ranges::TAG, steps @ ..] = &self.frame[..] {
            ranges::apply_ranges(steps, base)?
        } else {
            let mut page = vec![0; base.len()];
            decompress_with_prefix(&self.frame, base, &mut page)?;
            page
        };
        if compute_checksum(&page) != self.checksum {
            bail!(Corrupt, "a page delta does not match its checksum {:016x}", self.checksum);
        }
        Ok(page.into())
    }
}

/// A page on the wire.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PageContent {
    Full(CompressedPage),
    /// Applies to the version of the same page that is visible at `base_lsn`.
    Delta {
        base_lsn: Lsn,
        delta: PageDelta,
    },
}

impl PageContent {
    /// Returns the number of payload bytes.
    pub fn get_byte_count(&self) -> usize {
        match self {
            Self::Full(page) => page.0.len(),
            Self::Delta { delta, .. } => delta.frame.len() + size_of::<u64>(),
        }
    }
}
