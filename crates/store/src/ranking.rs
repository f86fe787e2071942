//! Which stores should hold an object. No I/O.
//!
//! Each key orders the stores by rendezvous hash. Its *placements* are the first store of each of
//! the first three failure domains in that order. A store that is a placement among some stores is
//! also one in each subset that contains it. So the placements among an object's actual holders
//! never find their copies surplus, whichever stores each of them knows or can reach.

use itertools::Itertools;
use lazypage_core::zones::FailureDomain;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The copies of each object.
pub(crate) const COPY_COUNT: usize = 3;
/// The failure domains with a durable copy at which a put is acknowledged.
pub(crate) const ACKNOWLEDGED_COPY_COUNT: usize = 2;

/// What the ranking needs to know of a store.
pub(crate) trait RankedStore: Clone {
    fn get_name(&self) -> &str;

    fn get_zone(&self) -> Option<&str>;

    fn get_domain(&self) -> FailureDomain<&str, &str> {
        FailureDomain::new(self.get_zone(), self.get_name())
    }
}

/// A name and a zone.
impl RankedStore for (&str, Option<&str>) {
    fn get_name(&self) -> &str {
        self.0
    }

    fn get_zone(&self) -> Option<&str> {
        self.1
    }
}

pub(crate) fn count_domains(stores: &[impl RankedStore]) -> usize {
    stores.iter().map(RankedStore::get_domain).unique().count()
}

/// Returns `stores` in their order for `key`. The order of two stores depends only on their names.
pub(crate) fn rank_stores<'a, T: RankedStore>(key: &str, stores: &'a [T]) -> Vec<&'a T> {
    let (seed, mut ranking) = (xxh3_64(key.as_bytes()), Vec::from_iter(stores));
    ranking.sort_by_cached_key(|store| xxh3_64_with_seed(store.get_name().as_bytes(), seed));
    ranking
}

/// Returns those of `stores` that should hold `key`, in rank order.
pub(crate) fn select_placements<T: RankedStore>(key: &str, stores: &[T]) -> Vec<T> {
    let ranking = rank_stores(key, stores).into_iter();
    ranking.unique_by(|&store| store.get_domain()).take(COPY_COUNT).cloned().collect()
}

/// Returns the stores among which repair selects placements: the live ones, and a dead one for each
/// failure domain that no other can replace.
pub(crate) fn select_targets<T: RankedStore>(
    active_stores: Vec<T>,
    is_dead: impl Fn(&T) -> bool,
) -> Vec<T> {
    let (dead_stores, mut targets): (Vec<_>, Vec<_>) = active_stores.into_iter().partition(is_dead);
    for store in dead_stores {
        if count_domains(&targets) < COPY_COUNT
            && targets.iter().all(|target| target.get_domain() != store.get_domain())
        {
            targets.push(store);
        }
    }
    targets
}

/// Returns whether `store` may remove its copy of `key`, given intact copies on `other_holders`.
pub(crate) fn is_surplus(
    key: &str,
    store: (&str, Option<&str>),
    other_holders: &[impl RankedStore],
) -> bool {
    let holders = other_holders.iter().map(|holder| (holder.get_name(), holder.get_zone()));
    let placements = select_placements(key, &Vec::from_iter(holders.chain([store])));
    placements.len() == COPY_COUNT && !placements.contains(&store)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    type TestStore = (&'static str, Option<&'static str>);

    const NAMES: [&str; 12] = ["1", "2", "3", "4", "5", "6", "7", "8", "9", "10", "11", "12"];
    const ZONES: [Option<&str>; 6] = [Some("a"), Some("b"), Some("c"), Some("d"), Some("e"), None];

    fn generate_stores() -> impl Strategy<Value = Vec<TestStore>> {
        let zone_indexes = (3..=ZONES.len()).prop_flat_map(|count| vec(0..count, 0..10));
        zone_indexes.prop_map(|indexes| {
            NAMES.into_iter().zip((0..3).chain(indexes).map(|index| ZONES[index])).collect()
        })
    }

    fn select_by_mask(stores: &[TestStore], mask: u16) -> Vec<TestStore> {
        let selected = stores.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1);
        selected.map(|(_, store)| *store).collect()
    }

    proptest! {
        /// Each step is the repair of one holder, with its own view of the active and the dead stores.
        #[test]
        fn no_sequence_of_views_lowers_the_domain_count_of_an_object(
            stores in generate_stores(), key: String, holder_mask: u16,
            steps in vec(any::<(Index, [u16; 4])>(), 0..60),
        ) {
            let mut holders = BTreeSet::from_iter(select_by_mask(&stores, holder_mask | 1));
            let count_holder_domains = |holders: &BTreeSet<TestStore>| {
                count_domains(&Vec::from_iter(holders.iter().copied())).min(COPY_COUNT)
            };
            let repair_object = |holders: &mut BTreeSet<_>, holder, active, dead: &[TestStore]| {
                let previous_count = count_holder_domains(holders);
                let targets = select_targets(active, |store| dead.contains(store));
                let mut placements = select_placements(&key, &targets);
                assert_eq!(count_domains(&placements), placements.len());
                placements.retain(|store| !dead.contains(store) && *store != holder);
                holders.extend(placements.iter().copied());
                if is_surplus(&key, holder, &placements) {
                    holders.remove(&holder);
                }
                assert!(count_holder_domains(holders) >= previous_count);
            };
            for (index, masks) in steps {
                let holder = **index.get(&Vec::from_iter(&holders));
                let active = select_by_mask(&stores, masks[0] | masks[1]);
                repair_object(&mut holders, holder, active, &select_by_mask(&stores, masks[2] & masks[3]));
            }
            for holder in holders.clone() {
                repair_object(&mut holders, holder, stores.clone(), &[]);
            }
            prop_assert_eq!((holders.len(), count_holder_domains(&holders)), (3, 3));
        }

        /// Every store has verified some other copies before any store removes its own.
        #[test]
        fn simultaneous_removals_leave_three_domains(
            stores in generate_stores(), key: String, masks: [u16; 12],
        ) {
            let remaining = stores.iter().zip(masks).filter(|&(store, mask)| {
                let mut verified = select_by_mask(&stores, mask);
                verified.retain(|other| other != store);
                !is_surplus(&key, *store, &select_placements(&key, &verified))
            });
            prop_assert!(count_domains(&Vec::from_iter(remaining.map(|(store, _)| *store))) >= 3);
        }

        #[test]
        fn dead_store_is_a_placement_only_without_three_live_domains(
            stores in generate_stores(), key: String, dead_mask: u16,
        ) {
            let dead = select_by_mask(&stores, dead_mask);
            let live_domain_count = count_domains(&select_by_mask(&stores, !dead_mask));
            let placements = select_placements(&key, &select_targets(stores, |store| dead.contains(store)));
            let live_count = placements.iter().filter(|store| !dead.contains(store)).count();
            prop_assert_eq!((count_domains(&placements), live_count), (3, live_domain_count.min(3)));
        }

        /// A listing therefore finds the object throughout a change of zones.
        #[test]
        fn zones_keep_the_first_placement(stores in generate_stores(), key: String) {
            let unzoned = Vec::from_iter(stores.iter().map(|(name, _)| (*name, None)));
            let previous = select_placements(&key, &unzoned);
            prop_assert!(previous.iter().eq(rank_stores(&key, &unzoned).into_iter().take(3)));
            prop_assert_eq!(previous[0].0, select_placements(&key, &stores)[0].0);
        }
    }
}
