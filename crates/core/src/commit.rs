//! What a commit leaves behind: its link in the hash chain and its outcome record.

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Error, Lsn, PageIndex, SnapshotHash, SnapshotId, TransactionId, VolumeId,
    script::{Rows, StoredKeyList},
};

/// An order-independent checksum of the pages of one commit, so chunks can be summed separately.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentDigest(pub u128);

impl ContentDigest {
    /// Adds one uncompressed page.
    pub fn add_page(&mut self, index: PageIndex, page: &[u8]) {
        self.add_digest(Self(xxhash_rust::xxh3::xxh3_128_with_seed(page, index.into())));
    }

    /// Adds the digest of a disjoint set of pages.
    pub fn add_digest(&mut self, other: Self) {
        self.0 = self.0.wrapping_add(other.0);
    }

    /// Returns the digest by which a retry of a raw page write is recognized. `page_count` is the
    /// one that the caller set, if any: an inherited one differs between snapshots.
    pub fn compute_write_digest(self, page_count: Option<u32>) -> Digest {
        let mut bytes = self.0.to_le_bytes().to_vec();
        bytes.extend(page_count.into_iter().flat_map(u32::to_le_bytes));
        Digest::hash_bytes(&bytes)
    }
}

impl SnapshotId {
    /// Returns the snapshot of a new volume.
    pub fn create_initial(volume_id: VolumeId) -> Self {
        Self { lsn: 0, hash: SnapshotHash(Digest::hash_bytes(&volume_id.0).0) }
    }

    /// Returns the snapshot that a commit on `self` makes.
    ///
    /// A device that computes the same id as the server knows that its own pages are the snapshot's.
    pub fn derive_next(self, id: TransactionId, page_count: u32, content: ContentDigest) -> Self {
        let parts: [&[u8]; 4] =
            [&self.hash.0, &id.0, &page_count.to_le_bytes(), &content.0.to_le_bytes()];
        Self { lsn: self.lsn + 1, hash: SnapshotHash(Digest::hash_bytes(&parts.concat()).0) }
    }
}

/// The final result of a write. `rows` are those of a script's last statement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    /// The write made `snapshot`.
    Committed { snapshot: SnapshotId, rows: Rows },
    /// The write succeeded on the snapshot `lsn` and changed nothing.
    Unchanged { lsn: Lsn, rows: Rows },
    /// Nothing was applied, and no duplicate will be. `StaleSnapshot` is final for that base only.
    Refused(Error),
}

/// The replicated record that answers every retry of a write.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OutcomeRecord {
    pub transaction_id: TransactionId,
    /// Identifies the write, so that reuse of the id by another write is detected.
    pub digest: Digest,
    /// The device named in the token.
    pub device: String,
    /// Unix time on the leader.
    pub time_ms: u64,
    /// The head once this record is applied.
    pub lsn: Lsn,
    pub outcome: Outcome,
    /// The keys that a commit changed.
    pub keys: StoredKeyList,
}
