//! The ids of recently released leases.
//!
//! A device releases the lease of a sync attempt that it has abandoned, and then forgets the id.
//! The attempt's request, or a duplicate of it, may still be on its way. If it took the lease after
//! the release, nothing would release it again before its expiry. Such a request therefore
//! takes none: the result is the same as if it had arrived before the release.

use std::collections::BTreeSet;

use lazypage_core::{Digest, LeaseId, VolumeId};
use serde::{Deserialize, Serialize};

/// An id is remembered for one to two periods, which exceeds the lifetime of a request.
const PERIOD_MS: u64 = 2 * 60 * 1000;
/// A period ends early when it has this many ids.
const MAX_IDS_PER_PERIOD: usize = 1 << 17;

/// The leases that were released in the current and the previous period of the shard clock.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ReleasedLeases {
    current: BTreeSet<u64>,
    previous: BTreeSet<u64>,
    period_end_ms: u64,
}

/// A random lease id matches one of the remembered keys with a probability below 2^-45.
fn compute_key(volume_id: VolumeId, lease_id: LeaseId) -> u64 {
    let digest = Digest::hash_bytes(&[&volume_id.0[..], &lease_id.to_le_bytes()].concat());
    u128::from_le_bytes(digest.0) as u64
}

impl ReleasedLeases {
    pub fn contains_lease(&self, volume_id: VolumeId, lease_id: LeaseId) -> bool {
        let key = compute_key(volume_id, lease_id);
        self.current.contains(&key) || self.previous.contains(&key)
    }

    /// Remembers `lease_ids`, and forgets those of the period before the previous one.
    pub fn insert_leases(&mut self, volume_id: VolumeId, lease_ids: &[LeaseId], now_ms: u64) {
        if now_ms >= self.period_end_ms || self.current.len() >= MAX_IDS_PER_PERIOD {
            self.previous = std::mem::take(&mut self.current);
            self.period_end_ms = now_ms.saturating_add(PERIOD_MS);
        }
        self.current.extend(lease_ids.iter().map(|&lease_id| compute_key(volume_id, lease_id)));
    }
}
