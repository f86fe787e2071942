//! Bounds the memory of waiting filters, which nothing evicts.
//!
//! A filter that does not fit is replaced by a smaller one that matches at least the same snapshots.
//! Its device then syncs more often, and misses no change.

use std::sync::Arc;

use lazypage_core::wire::ChangeFilter;

use super::matching::count_filter_bytes;
use crate::memory::{MemoryBudget, Reservation};

/// Reserves the memory of `filter` and its request of `encoded_bytes`, and returns whether it has
/// reduced the filter. Exact filters may take half of `budget`, and those of whole pages a further eighth.
pub fn reserve_filter(
    budget: &Arc<MemoryBudget>,
    volume: u64,
    filter: &mut ChangeFilter,
    encoded_bytes: usize,
) -> (Reservation, bool) {
    let eighth_bytes = budget.get_capacity_bytes() / 8;
    let byte_count = count_filter_bytes(filter) + encoded_bytes;
    if let Some(reservation) = budget.try_reserve_watcher(volume, byte_count, 4 * eighth_bytes) {
        return (reservation, false);
    }
    filter.pages.extend(std::mem::take(&mut filter.fingerprints).into_iter().map(|it| it.0));
    let byte_count = count_filter_bytes(filter) + filter.pages.serialized_size();
    let reservation = budget.try_reserve_watcher(volume, byte_count, 5 * eighth_bytes);
    if reservation.is_none() {
        (filter.matches_every_commit, filter.pages) = (true, Default::default());
    }
    (reservation.unwrap_or_else(|| budget.create_reservation(volume)), true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filters_are_reduced_to_pages_and_then_to_every_commit() {
        let budget = MemoryBudget::new(8 << 20);
        let fingerprints = Vec::from_iter((0..1000).map(|index| (index / 10, index.into())));
        let exact =
            ChangeFilter { fingerprints, pages: (500..501).collect(), ..Default::default() };
        let (mut reservations, mut filters) = (Vec::new(), Vec::new());
        for volume in 0..1000 {
            let mut filter = exact.clone();
            let (reservation, is_reduced) = reserve_filter(&budget, volume, &mut filter, 9000);
            assert_eq!(is_reduced, filter != exact);
            reservations.push(reservation);
            filters.push(filter);
        }
        filters.dedup();
        let pages = ChangeFilter { pages: (0..100).chain([500]).collect(), ..Default::default() };
        let every_commit = ChangeFilter { matches_every_commit: true, ..Default::default() };
        assert_eq!(filters, [exact.clone(), pages, every_commit]);
        assert!(budget.get_used_bytes() <= 5 << 20);
        drop(reservations);
        assert!(!reserve_filter(&budget, 0, &mut exact.clone(), 9000).1);
    }
}
