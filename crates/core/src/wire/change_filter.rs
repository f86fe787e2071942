//! What a device's live queries depend on.

use serde::{Deserialize, Serialize};

use crate::{
    PageIndex, PageSet, Result, SnapshotId,
    limits::{MAX_HELD_PAGES, check_limit},
};

/// The fingerprints in one [`ChangeFilter`].
pub const MAX_FILTER_FINGERPRINT_COUNT: usize = 4096;

/// Selects the snapshots after `since` on which a live query may have another result.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChangeFilter {
    /// The replica's snapshot, which may have expired. A head in another history always matches.
    pub since: SnapshotId,
    /// Any later snapshot matches.
    pub matches_every_commit: bool,
    /// A snapshot matches if it has a newer version of one of these pages.
    pub pages: PageSet,
    /// A snapshot matches if one of these pages lacks one of its fingerprints there.
    /// `fingerprints.rs` of `lazypage-sqlite-format` defines them.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub fingerprints: Vec<(PageIndex, u64)>,
}

impl ChangeFilter {
    /// Refuses a filter with too many pages or fingerprints.
    pub fn check_size(&self) -> Result<()> {
        check_limit("the number of watched pages", self.pages.len(), MAX_HELD_PAGES)?;
        let fingerprint_count = self.fingerprints.len();
        check_limit("the number of fingerprints", fingerprint_count, MAX_FILTER_FINGERPRINT_COUNT)
    }
}
