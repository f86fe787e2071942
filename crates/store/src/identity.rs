//! Tells one set of stores from another, and a directory from a copy of it.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use lazypage_core::{Result, bail};
use parking_lot::RwLock;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Identifies a set of stores. The first cluster that owns the set chooses it, and a rebuild keeps it.
pub type StoreSetId = [u8; 16];

/// The set that a store or a client belongs to. Every request and reply carries it.
#[derive(Default)]
pub(crate) struct SetIdentity(RwLock<Option<StoreSetId>>);

impl SetIdentity {
    pub fn get_id(&self) -> Option<StoreSetId> {
        *self.0.read()
    }

    /// Returns the previous id.
    pub fn replace_id(&self, id: Option<StoreSetId>) -> Option<StoreSetId> {
        std::mem::replace(&mut self.0.write(), id)
    }

    /// Fails if `peer_id` is that of another set. A process without an id joins the peer's set.
    pub fn check_peer(&self, peer_id: Option<StoreSetId>) -> Result<()> {
        if let Some(peer_id) = peer_id.filter(|id| self.get_id() != Some(*id))
            && *self.0.write().get_or_insert(peer_id) != peer_id
        {
            bail!(
                Unavailable,
                "it belongs to another cluster's set of stores; a store joins a set only with an \
                 empty directory"
            );
        }
        Ok(())
    }
}

/// Returns a hash of the inode number and the creation time of `path`. A rename or a remount keeps
/// it, and a copy of the files does not.
pub fn read_directory_fingerprint(path: &Path) -> std::io::Result<u64> {
    let metadata = path.metadata()?;
    let creation_time = metadata.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
    Ok(xxh3_64_with_seed(
        &creation_time.unwrap_or_default().as_nanos().to_le_bytes(),
        metadata.ino(),
    ))
}
