//! Predicts how much of a reply a device will wait for.
//!
//! A node sends a new connection at most three times what it has received. The transport pads a first
//! request according to this estimate, so that the reply does not stall for a round trip.

use lazypage_core::wire::{Operation, Prefetch};

/// The pages of a query of which few are resident.
const COLD_QUERY_BYTES: u32 = 24 << 10;
/// The deltas and new pages of a sync, for each page that it declares.
const BYTES_PER_HELD_PAGE: u32 = 256;

/// Returns the expected size of the reply to `operation`, or 0 if it is short.
pub fn estimate_reply_bytes(operation: &Operation) -> u32 {
    let Prefetch { held, scripts, .. } = match operation {
        Operation::Fetch { prefetch, .. } => prefetch,
        Operation::Exchange(exchange) => match &exchange.sync {
            // The outcomes come first, and the uplink is busy with the writes.
            Some(sync) if exchange.writes.is_empty() => &sync.prefetch,
            _ => return 0,
        },
        _ => return 0,
    };
    match held.iter().map(|group| group.pages.len()).sum() {
        _ if scripts.is_empty() => 0,
        0 => COLD_QUERY_BYTES,
        page_count => {
            u32::try_from(page_count).unwrap_or(u32::MAX).saturating_mul(BYTES_PER_HELD_PAGE)
        }
    }
}
