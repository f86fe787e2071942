//! Random histories of commits, truncations, leases and compactions, against a brute-force model.

mod support;

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::{CompressedPage, Lsn, Outcome, OutcomeRecord, PageIndex};
use lazypage_layers::{
    CacheOptions, CommitRecord, CompactionPolicy, FlushCommit, LayerStore, Manifest, Retention,
    VolumeFlush,
};
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use support::*;

const VOLUME_COUNT: usize = 2;
const ZERO_PAGE: [u8; PAGE_BYTES] = [0; PAGE_BYTES];

/// Every version of every page of one volume, and its retention.
#[derive(Default)]
struct Model {
    versions: BTreeMap<(PageIndex, Lsn), [u8; PAGE_BYTES]>,
    commits: Vec<CommitRecord>,
    outcomes: Vec<OutcomeRecord>,
    unflushed: VolumeFlush,
    retained_from: Lsn,
    leases: BTreeSet<Lsn>,
    record_floor: Lsn,
}

impl Model {
    fn get_head(&self) -> Lsn {
        self.commits.len() as Lsn
    }

    fn get_version(&self, page: PageIndex, lsn: Lsn) -> (Lsn, [u8; PAGE_BYTES]) {
        let version = self.versions.range((page, 0)..=(page, lsn)).next_back();
        version.map_or((0, ZERO_PAGE), |(&(_, lsn), &content)| (lsn, content))
    }

    /// Mostly edits a few bytes, which makes a delta; otherwise zeroes or replaces the page.
    fn write_page(&mut self, page: PageIndex, rng: &mut impl Rng) -> (PageIndex, CompressedPage) {
        let lsn = self.get_head() + 1;
        let mut content = self.get_version(page, lsn).1;
        let offset = rng.random_range(0..PAGE_BYTES - 8);
        match rng.random_range(0..40) {
            0 => content = ZERO_PAGE,
            1 => rng.fill_bytes(&mut content),
            _ if content == ZERO_PAGE => rng.fill_bytes(&mut content[..PAGE_BYTES / 2]),
            _ => rng.fill_bytes(&mut content[offset..offset + 8]),
        }
        self.versions.insert((page, lsn), content);
        (page, CompressedPage::compress(&content))
    }

    async fn add_commit(&mut self, fixture: &Fixture, page_limit: u32, rng: &mut StdRng) {
        let lsn = self.get_head() + 1;
        let previous_count = self.commits.last().map_or(0, |commit| commit.page_count);
        let is_resized = lsn == 1 || rng.random_ratio(1, 30);
        let page_count = if is_resized { rng.random_range(0..=page_limit) } else { previous_count };
        self.versions.extend((page_count..previous_count).map(|page| ((page, lsn), ZERO_PAGE)));
        let mut commit = create_commit(lsn, (previous_count, page_count), Vec::new());
        if page_count > 0 && rng.random_ratio(1, 50) {
            self.stage_pages(fixture, &mut commit, rng).await;
        } else if page_count > 0 {
            for _ in 0..rng.random_range(0..6) {
                let limit = if rng.random() { page_count.min(3) } else { page_count };
                commit.pages.push(self.write_page(rng.random_range(0..limit), rng));
            }
        }
        self.commits.push(commit.record);
        self.add_outcome(create_outcome(&commit.record));
        self.unflushed.commits.push(commit);
    }

    /// Stages up to four chunks, which may overlap or be empty.
    async fn stage_pages(&mut self, fixture: &Fixture, commit: &mut FlushCommit, rng: &mut StdRng) {
        let (Fixture { store, namer, .. }, page_count) = (fixture, commit.record.page_count);
        let mut chunks = Vec::new();
        for _ in 0..rng.random_range(0..=4) {
            let start = rng.random_range(0..page_count);
            let range = start..rng.random_range(start..=page_count);
            let pages = range.map(|page| self.write_page(page, rng)).collect();
            chunks.push(store.write_staged_chunk(get_page_size(), pages, namer).await.unwrap());
        }
        commit.staged =
            Some(store.seal_staged_chunks(get_page_size(), &chunks, namer).await.unwrap());
    }

    fn add_outcome(&mut self, outcome: OutcomeRecord) {
        self.outcomes.push(outcome.clone());
        self.unflushed.outcomes.push(outcome);
    }

    fn add_outcome_without_commit(&mut self) {
        let lsn = self.get_head();
        self.add_outcome(OutcomeRecord {
            transaction_id: create_transaction_id(u64::MAX - self.outcomes.len() as u64),
            outcome: Outcome::Unchanged { lsn, rows: Default::default() },
            ..create_outcome(&CommitRecord { lsn, ..Default::default() })
        });
    }

    fn advance_retention(&mut self, rng: &mut StdRng) -> Retention {
        let head = self.get_head();
        for _ in 0..rng.random_range(0..4) {
            self.leases.insert(rng.random_range(self.retained_from..=head));
        }
        self.leases.retain(|_| rng.random_ratio(5, 6));
        if rng.random() {
            self.retained_from = rng.random_range(self.retained_from..=head + 20).min(head);
        }
        if rng.random_ratio(1, 4) {
            self.record_floor = rng.random_range(self.record_floor..=head);
        }
        Retention::new(self.retained_from, self.leases.iter().copied(), self.record_floor)
    }

    async fn check_snapshot(&self, store: &LayerStore, manifest: &Manifest, lsn: Lsn, limit: u32) {
        let pages: Vec<_> = (0..limit).rev().collect();
        let found = store.read_pages(manifest, lsn, &pages).await.unwrap();
        let found_lsns = store.get_versions(manifest, lsn, &pages).await.unwrap();
        assert_eq!((found.len(), found_lsns.len()), (pages.len(), pages.len()));
        for ((&page, found), found_lsn) in pages.iter().zip(found).zip(found_lsns) {
            let (expected_lsn, expected) = self.get_version(page, lsn);
            assert_eq!(
                (found.lsn, found_lsn),
                (expected_lsn, expected_lsn),
                "page {page} at {lsn}"
            );
            assert_eq!(found.page.decompress(get_page_size()).unwrap(), &expected[..]);
            let cached = store.try_read_cached_page(manifest, lsn, page);
            assert!(cached.is_none_or(|cached| cached == found), "page {page} at {lsn}");
        }
        let expected = lsn.checked_sub(1).map(|index| self.commits[index as usize]);
        assert_eq!(store.get_commit(manifest, lsn).await.unwrap(), expected);
    }

    async fn check_summary(&self, store: &LayerStore, manifest: &Manifest, from: Lsn, to: Lsn) {
        let changed = self.versions.keys().filter(|(_, lsn)| from < *lsn && *lsn <= to);
        let expected = changed.map(|(page, _)| *page).collect();
        assert_eq!(store.summarize(manifest, from, to).await.unwrap(), expected, "({from}, {to}]");
    }

    async fn check_records(&self, store: &LayerStore, manifest: &Manifest, rng: &mut StdRng) {
        let kept = self.outcomes.iter().filter(|outcome| outcome.lsn >= self.record_floor);
        for outcome in kept.choose_multiple(rng, 20) {
            let from_lsn =
                if rng.random() { outcome.lsn } else { rng.random_range(0..=outcome.lsn) };
            let found = store.find_outcome(manifest, outcome.transaction_id, from_lsn).await;
            assert_eq!(found.unwrap().as_ref(), Some(outcome));
        }
        let unknown_id = create_transaction_id(self.get_head() + 1);
        assert_eq!(store.find_outcome(manifest, unknown_id, 0).await.unwrap(), None);

        let floor = self.record_floor.max(1);
        if floor <= self.get_head() {
            let lsn = rng.random_range(floor..=self.get_head());
            let limit = rng.random_range(0..=lsn + 1 - floor) as usize;
            let log = store.list_commits(manifest, lsn, limit).await.unwrap();
            assert!(log.iter().map(|commit| commit.lsn).eq((floor..=lsn).rev().take(limit)));
        }
    }

    async fn check_volume(
        &self,
        store: &LayerStore,
        manifest: &Manifest,
        limit: u32,
        rng: &mut StdRng,
    ) {
        let head = self.get_head();
        let mut lsns = self.leases.iter().copied().choose_multiple(rng, 3);
        lsns.extend([head, self.retained_from, rng.random_range(self.retained_from..=head)]);
        for lsn in lsns {
            self.check_snapshot(store, manifest, lsn, limit).await;
            for from_lsn in [0, lsn.saturating_sub(1), rng.random_range(0..=lsn)] {
                self.check_summary(store, manifest, from_lsn, lsn).await;
            }
        }
        self.check_records(store, manifest, rng).await;
    }
}

async fn run_history(seed: u64, page_limit: u32, max_flush_commits: u32, options: CacheOptions) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut fixture = Fixture::new(VOLUME_COUNT, options);
    let mut models: [Model; VOLUME_COUNT] = Default::default();
    for _ in 0..14 {
        let mut flushes = Vec::new();
        for model in &mut models {
            for _ in 0..rng.random_range(0..=max_flush_commits) {
                match rng.random_ratio(1, 8) {
                    true => model.add_outcome_without_commit(),
                    false => model.add_commit(&fixture, page_limit, rng).await,
                }
            }
            let flush = std::mem::take(&mut model.unflushed);
            flushes.push(VolumeFlush { page_size: get_page_size(), ..flush });
        }
        fixture.flush_volumes(flushes).await;
        for (model, volume) in models.iter_mut().zip(&mut fixture.volumes) {
            volume.retention = model.advance_retention(rng);
        }
        let policy = CompactionPolicy {
            force: rng.random_ratio(1, 8),
            min_merge_width: rng.random_range(2..=4),
            max_layer_count: rng.random_range(1..=16),
            min_layer_bytes: 1 << rng.random_range(0..16),
            min_garbage_bytes: 1 << rng.random_range(0..20),
            ..CompactionPolicy::default()
        };
        if rng.random_ratio(2, 3) {
            fixture.compact_volumes(&policy).await;
        }
        if rng.random() {
            fixture.reopen_store();
        }
        for (model, volume) in models.iter().zip(&fixture.volumes) {
            let encoded = postcard::to_stdvec(&volume.manifest).unwrap();
            let manifest = postcard::from_bytes(&encoded).unwrap();
            model.check_volume(&fixture.store, &manifest, page_limit, rng).await;
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, max_shrink_iters: 0, ..Default::default() })]

    #[test]
    fn retained_snapshots_match_the_model(
        seed: u64,
        page_limit in prop::sample::select(&[4u32, 40, 1500]),
        max_flush_commits in prop::sample::select(&[2u32, 20, 200]),
        memory_bytes in prop::sample::select(&[256u64 << 10, 64 << 20]),
        target_object_bytes in prop::sample::select(&[4u64 << 10, 16 << 20]),
        has_disk_cache: bool,
    ) {
        let directory = tempfile::tempdir().unwrap();
        let options = CacheOptions {
            memory_bytes,
            target_object_bytes,
            disk_directory: has_disk_cache.then(|| directory.path().to_owned()),
            disk_bytes: 512 << 10,
            ..CacheOptions::default()
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        // Spawning also checks that every future of the public API is `Send`.
        let task = runtime.spawn(run_history(seed, page_limit, max_flush_commits, options));
        runtime.block_on(task).unwrap();
    }
}
