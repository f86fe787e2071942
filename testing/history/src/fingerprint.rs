//! Page checksums and the snapshot hash chain, implemented independently of the product's.

use lazypage_core::{PageContent, PageIndex, SnapshotHash, TransactionId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::event::Fingerprint;

const MAX_PAGE_BYTES: usize = 65_536;
const ZSTD_MAGIC: [u8; 4] = [0x28, 0xb5, 0x2f, 0xfd];

impl Fingerprint {
    /// Returns the fingerprint of an uncompressed page.
    pub fn from_bytes(index: PageIndex, page: &[u8]) -> Self {
        Self::Full(xxh3_64(page), xxh3_128_with_seed(page, index.into()))
    }

    /// Returns the fingerprint of a page that is empty, a zstd frame or raw bytes.
    pub(crate) fn from_compressed(index: PageIndex, encoded: &[u8]) -> Self {
        if encoded.is_empty() {
            return Self::Zero;
        }
        if encoded.starts_with(&ZSTD_MAGIC)
            && let Ok(page) = zstd::bulk::decompress(encoded, MAX_PAGE_BYTES)
        {
            return Self::from_bytes(index, &page);
        }
        if encoded.len().is_power_of_two() {
            Self::from_bytes(index, encoded)
        } else {
            Self::Undecodable
        }
    }

    pub(crate) fn from_content(index: PageIndex, content: &PageContent) -> Self {
        match content {
            PageContent::Full(page) => Self::from_compressed(index, &page.0),
            PageContent::Delta { base_lsn, delta } => Self::Delta(delta.checksum, *base_lsn),
        }
    }
}

/// Returns the hash of the snapshot that `id` makes on `base`. `content` is the wrapping sum of the
/// written pages' XXH3-128.
pub(crate) fn chain_hash(
    base: SnapshotHash,
    id: TransactionId,
    page_count: u32,
    content: u128,
) -> SnapshotHash {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&base.0).update(&id.0);
    hasher.update(&page_count.to_le_bytes()).update(&content.to_le_bytes());
    let mut hash = SnapshotHash::default();
    hasher.finalize_xof().fill(&mut hash.0);
    hash
}
