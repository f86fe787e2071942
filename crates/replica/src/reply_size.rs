//! Predicts how much of a sync's reply a device will wait for.
//!
//! A node sends a new connection at most three times what it has received. The transport pads a first
//! request according to this estimate, so that the reply does not stall for a round trip.

use lazypage_core::wire::SyncRequest;

use crate::ReplicaState;

/// The pages of a query of which none is resident.
const COLD_QUERY_BYTES: u32 = 24 << 10;
/// The deltas and new pages of a sync after a sleep, for each page that it declares. This is
/// above the mean, since a reply that exceeds the estimate also loses its parity.
const BYTES_PER_HELD_PAGE: u32 = 256;

impl ReplicaState {
    /// Returns the expected size of the reply to `request`.
    pub(crate) fn estimate_sync_bytes(&self, request: &SyncRequest) -> u32 {
        let held_count: u64 = request.prefetch.held.iter().map(|group| group.pages.len()).sum();
        let typical_bytes = match held_count as u32 {
            _ if request.prefetch.scripts.is_empty() => 0,
            0 => COLD_QUERY_BYTES,
            count => count.saturating_mul(BYTES_PER_HELD_PAGE),
        };
        typical_bytes.max(self.cache.get_recent_sync_bytes())
    }
}
