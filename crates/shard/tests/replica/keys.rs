//! Lookups of keys, compared with a scan of all key lists.

use std::{collections::BTreeMap, time::Duration};

use lazypage_core::{
    Lsn,
    script::{KeyCatalog, KeyEntry, KeyEvent, KeyList, KeyQuery, RowidSet, StoredKeyList},
};
use lazypage_shard::{Shard, ShardConfig};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use crate::support::*;

const TABLES: [&str; 3] = ["job", "note", "part"];
/// The generated rowids are at most this far from 0, `i64::MIN` or `i64::MAX`.
const ROWID_SPAN: i64 = 12_000;

fn generate_rowids(random: &mut SmallRng, range_count: usize) -> RowidSet {
    let generate_range = |_| {
        let base = *[0, 0, 0, i64::MIN, i64::MAX - ROWID_SPAN].choose(random).unwrap();
        let start = base + random.random_range(-20..ROWID_SPAN).max(0);
        let max_length = if random.random_ratio(1, range_count as u32) { 3000 } else { 2 };
        start..=start.saturating_add(random.random_range(0..max_length))
    };
    (0..range_count).map(generate_range).collect()
}

/// A few lists span several key blocks.
fn generate_list(random: &mut SmallRng) -> KeyList {
    let mut list = KeyList::create_empty();
    for _ in 0..random.random_range(0..4) {
        let table = list.get_table_mut(TABLES.choose(random).unwrap());
        for set in [&mut table.inserted, &mut table.deleted, &mut table.rewritten] {
            let range_count =
                if random.random_ratio(1, 20) { 5000 } else { random.random_range(0..4) };
            set.rowids = generate_rowids(random, range_count);
        }
    }
    list
}

fn compute_last_lsns(entries: impl IntoIterator<Item = KeyEntry>) -> BTreeMap<i64, Lsn> {
    let mut entries = Vec::from_iter(entries);
    entries.sort_by_key(|(_, lsn)| *lsn);
    entries.into_iter().flat_map(|(range, lsn)| range.map(move |rowid| (rowid, lsn))).collect()
}

struct KeyModel {
    volume: VolumeModel,
    catalog: KeyCatalog,
    /// The list of LSN 1 is first.
    lists: Vec<KeyList>,
}

impl KeyModel {
    async fn create_volume(shard: &Shard) -> Self {
        let volume = VolumeModel::create_volume(shard, 1).await;
        Self { volume, catalog: KeyCatalog::default(), lists: Vec::new() }
    }

    async fn commit_list(&mut self, shard: &Shard, mut list: KeyList) {
        let write = self.volume.prepare_write(1, [0]);
        let mut proposal =
            self.volume.build_proposal(shard, write.reference.id, Some(write.to_change()));
        proposal.catalog_changes = self.catalog.assign_ids(&mut list);
        proposal.record.keys = StoredKeyList::encode_list(&list);
        self.catalog.apply_commit(proposal.record.lsn, &proposal.catalog_changes);
        shard.propose_write(proposal).unwrap().await.unwrap();
        self.volume.apply_write(&write);
        self.lists.push(list);
    }

    fn scan_lists(&self, query: KeyQuery<'_>) -> BTreeMap<i64, Lsn> {
        let later_lists = (1..).zip(&self.lists).skip(query.since as usize);
        let mut last_lsns = compute_last_lsns(later_lists.flat_map(|(lsn, list)| {
            let tables = list.tables.iter().filter(|table| table.id == query.table);
            let ranges = tables
                .flat_map(|table| Vec::from_iter(table.get_rowids(query.event).iter_ranges()));
            ranges.map(move |range| (range, lsn))
        }));
        last_lsns.retain(|rowid, _| query.rowids.contains(*rowid));
        last_lsns
    }

    /// Returns the number of rowids that have matched.
    async fn verify_lookups(&self, shard: &Shard, random: &mut SmallRng) -> usize {
        assert_eq!(shard.get_key_catalog(self.volume.id).unwrap().1, self.catalog);
        let mut match_count = 0;
        for rowids in
            [RowidSet::create_full(), generate_rowids(random, 1), generate_rowids(random, 300)]
        {
            let query = KeyQuery {
                event: *KeyEvent::ALL.choose(random).unwrap(),
                table: random.random_range(1..=TABLES.len() as u64),
                rowids: &rowids,
                since: random.random_range(0..=self.volume.get_lsn()),
                max_entry_count: usize::MAX,
            };
            let found =
                compute_last_lsns(shard.find_key_entries(self.volume.id, query).await.unwrap());
            assert!(found == self.scan_lists(query), "{query:?}");
            match_count += found.len();
        }
        match_count
    }
}

#[tokio::test(start_paused = true)]
async fn lookups_are_exact_across_flushes_compactions_restarts_and_a_rebuild() {
    for seed in 0..4 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut cluster = TestShard::start(create_short_retention_config()).await;
        let mut shard = cluster.wait_for_leader().await;
        let (mut model, mut match_count) = (KeyModel::create_volume(&shard).await, 0);
        for _ in 0..80 {
            match random.random_range(0..12) {
                0 => shard = cluster.restart_all_nodes().await,
                1 => shard.collect_garbage_now(model.volume.id).await.unwrap(),
                2..5 => sleep_seconds(12).await,
                _ => model.commit_list(&shard, generate_list(random)).await,
            }
            match_count += model.verify_lookups(&shard, random).await;
        }
        assert!(match_count > 10_000, "seed {seed} matched only {match_count} rowids");

        shard.collect_garbage_now(model.volume.id).await.unwrap();
        let cluster = cluster.replace_cluster(create_short_retention_config()).await;
        model.volume.id = cluster.rebuild_shard(Default::default()).await.unwrap().volumes[0].id;
        let shard = cluster.wait_for_leader().await;
        for _ in 0..10 {
            model.verify_lookups(&shard, random).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn expired_lists_match_every_rowid_and_free_their_storage() {
    let retention = Duration::from_secs(60);
    let config = ShardConfig {
        lease_duration: retention,
        min_outcome_retention: retention,
        ..create_short_retention_config()
    };
    let cluster = TestShard::start(config).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = KeyModel::create_volume(&shard).await;
    for rowid_count in [50_000, 50_000, 1, 1] {
        sleep_seconds(100).await;
        let mut list = KeyList::create_empty();
        list.get_table_mut("job").deleted.rowids =
            (0..rowid_count).map(|index| 2 * index).collect();
        model.commit_list(&shard, list).await;
    }
    shard.collect_garbage_now(model.volume.id).await.unwrap();
    assert!(cluster.store.count_layer_bytes().await < 10_000);

    let rowids = &RowidSet::from_iter([1]);
    for (since, is_expired) in [(0, true), (1, true), (3, false)] {
        let query =
            KeyQuery { event: KeyEvent::Deleted, table: 1, rowids, since, max_entry_count: 9 };
        let entries = shard.find_key_entries(model.volume.id, query).await.unwrap();
        assert_eq!(entries.iter().any(|(_, lsn)| *lsn > since), is_expired, "since {since}");
    }
}
