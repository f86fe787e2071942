//! A chain: consecutive stored versions of one page, newest first.
//!
//! The first is a whole [`CompressedPage`], so the current version of a page needs no decoding.
//! Each later one is a delta against the one before it. See `journal/decisions/layer-deltas.md`.

use bytes::Bytes;
use lazypage_core::{CompressedPage, Lsn, PageDelta, PageIndex, PageSize};

use super::{append_value, take_value};
use crate::{LayerError, Result};

/// The most versions in a chain, which bounds the cost of reading an old version.
pub(crate) const MAX_CHAIN_LENGTH: usize = 32;

/// One version of a page, in the form in which it is at hand.
#[derive(Clone)]
pub(crate) enum PageBytes {
    Compressed(CompressedPage),
    Raw(Bytes),
}

impl Default for PageBytes {
    fn default() -> Self {
        Self::Compressed(CompressedPage::default())
    }
}

impl PageBytes {
    /// Returns the uncompressed page in a buffer that holds nothing else.
    pub fn to_owned_raw(&self, page_size: PageSize) -> Result<Bytes> {
        match self {
            Self::Compressed(page) if page.0.len() == page_size.as_usize() => {
                Ok(Bytes::copy_from_slice(&page.0))
            }
            _ => self.to_raw(page_size),
        }
    }

    pub fn into_compressed(self) -> CompressedPage {
        match self {
            Self::Compressed(page) => page,
            Self::Raw(page) => CompressedPage::compress(&page),
        }
    }

    pub fn to_raw(&self, page_size: PageSize) -> Result<Bytes> {
        match self {
            Self::Compressed(page) => page.decompress(page_size).map_err(LayerError::corrupt),
            Self::Raw(page) => Ok(page.clone()),
        }
    }
}

/// A chain that is being encoded.
pub(crate) struct ChainBuilder {
    pub page: PageIndex,
    pub lsns: Vec<Lsn>,
    pub payload: Vec<u8>,
    newest_length: usize,
    oldest: PageBytes,
}

impl ChainBuilder {
    pub fn new(page: PageIndex, lsn: Lsn, content: PageBytes) -> Self {
        let newest = content.clone().into_compressed();
        let mut payload = Vec::with_capacity(newest.0.len() + 8);
        append_value(&mut payload, &newest);
        let newest_length = newest.0.len();
        Self { page, lsns: vec![lsn], payload, newest_length, oldest: content }
    }

    /// Appends an older version as a delta. Returns false if it must start a new chain: this one
    /// is full, the delta saves too little, or either page does not decompress.
    pub fn try_append(&mut self, lsn: Lsn, content: &PageBytes, page_size: PageSize) -> bool {
        if self.lsns.len() >= MAX_CHAIN_LENGTH || self.payload.len() >= 3 * page_size.as_usize() {
            return false;
        }
        let (Ok(base), Ok(raw)) = (self.oldest.to_raw(page_size), content.to_raw(page_size)) else {
            return false;
        };
        let max_bytes = (self.newest_length * 3 / 4).saturating_sub(size_of::<u64>());
        let delta = PageDelta::encode_ranges(&base, &raw, max_bytes);
        let Some(delta) = delta.filter(|delta| delta.frame.len() < max_bytes) else { return false };
        append_value(&mut self.payload, &delta);
        self.lsns.push(lsn);
        self.oldest = PageBytes::Raw(raw);
        true
    }
}

/// Returns the first version of a chain and its encoded deltas, without copying.
pub(crate) fn split_chain(payload: &Bytes) -> Result<(CompressedPage, &[u8])> {
    let mut deltas = &payload[..];
    let newest: &[u8] = take_value(&mut deltas)?;
    Ok((CompressedPage(payload.slice_ref(newest)), deltas))
}

/// Returns the first `version_count` versions of a chain.
pub(crate) fn decode_chain(
    payload: &Bytes,
    version_count: usize,
    page_size: PageSize,
) -> Result<Vec<PageBytes>> {
    let (newest, mut deltas) = split_chain(payload)?;
    let mut versions = vec![PageBytes::Compressed(newest)];
    for position in 1..version_count {
        let base = versions[position - 1].to_raw(page_size)?;
        let delta: PageDelta = take_value(&mut deltas)?;
        versions.push(PageBytes::Raw(delta.apply(&base).map_err(LayerError::corrupt)?));
    }
    Ok(versions)
}
