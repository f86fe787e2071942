//! Predicts how much of a sync's reply a device will wait for.
//!
//! A node sends a new connection at most three times what it has received. The transport pads a first
//! request according to this estimate, so that the reply does not stall for a round trip.

use lazypage_core::wire::SyncRequest;

use crate::ReplicaState;

/// The pages of a query of which none is resident.
const COLD_QUERY_BYTES: u32 = 24 << 10;
/// A larger volume has many writers, so most of the pages that a device holds change during a sleep.
const MIN_BUSY_VOLUME_BYTES: u64 = 256 << 20;
/// The deltas and new pages of a sync on such a volume, for each page that it declares.
const BYTES_PER_HELD_PAGE: u32 = 256;

impl ReplicaState {
    /// Returns the expected size of the reply to `request`.
    pub(crate) fn estimate_sync_bytes(&self, request: &SyncRequest) -> u32 {
        let held_count: u64 = request.prefetch.held.iter().map(|group| group.pages.len()).sum();
        let is_busy = self.get_snapshot().is_some_and(|snapshot| {
            u64::from(snapshot.page_count) * snapshot.page_size.as_usize() as u64
                >= MIN_BUSY_VOLUME_BYTES
        });
        let typical_bytes = match held_count {
            _ if request.prefetch.scripts.is_empty() => 0,
            0 => COLD_QUERY_BYTES,
            _ if is_busy => (held_count as u32).saturating_mul(BYTES_PER_HELD_PAGE),
            _ => 0,
        };
        typical_bytes.max(self.cache.get_recent_sync_bytes())
    }
}
