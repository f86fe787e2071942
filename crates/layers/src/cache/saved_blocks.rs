//! Carries the newest cached blocks across a graceful restart, for the case that object storage is down.

use std::path::Path;

use super::{BlockCache, BlockKey};
use crate::ObjectId;
use crate::format::{append_checksum, encode_value, verify_checksum};

const FILE_VERSION: u8 = 1;
const MAX_SAVED_BYTES: u64 = 64 << 20;

/// Object names are unique only within one cluster.
pub(super) type ClusterId = [u8; 16];

/// The version, the cluster, and each block with its object and index.
type SavedBlocks<'a> = (u8, ClusterId, Vec<(ObjectId, u64, &'a [u8])>);

impl BlockCache {
    /// Needs no fsync: the checksum detects a torn file.
    pub(super) fn save_blocks(&self, path: &Path, cluster_id: ClusterId) {
        let mut blocks = Vec::from_iter(self.memory.iter());
        blocks.sort_by_key(|(key, _)| std::cmp::Reverse(*key));
        let max_bytes = MAX_SAVED_BYTES.min(self.options.disk_bytes);
        blocks.truncate((max_bytes / self.options.block_bytes) as usize);
        let blocks = blocks.iter().map(|(key, block)| (key.object, key.index, &block[..]));
        let saved: SavedBlocks = (FILE_VERSION, cluster_id, blocks.collect());
        if let Err(error) = std::fs::write(path, append_checksum(encode_value(&saved))) {
            tracing::warn!(path = %path.display(), %error, "cannot save the cached blocks");
        }
    }

    /// Ignores `content` if it is damaged, or of another version or cluster.
    pub(super) fn restore_blocks(&self, content: Vec<u8>, cluster_id: ClusterId) {
        if let Ok(payload) = verify_checksum(content.into())
            && let Ok((FILE_VERSION, saved_id, blocks)) =
                postcard::from_bytes::<SavedBlocks>(&payload)
            && saved_id == cluster_id
        {
            for (object, index, block) in blocks {
                self.insert_block(BlockKey { object, index }, block);
            }
        }
    }
}
