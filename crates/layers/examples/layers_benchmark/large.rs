//! One large volume: import, commits with compaction, then summaries, lookups and reads.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use lazypage_core::{Lsn, PageIndex, PageSet, PageSize};
use lazypage_layers::{CacheOptions, CompactionPolicy, LayerStore, Retention};
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::pages::{PagePool, create_default_flush};
use crate::support::{Fixture, create_commit, create_transaction_id};

/// Five seconds, and fifteen minutes, at 400 commits a second.
const FLUSH_COMMITS: u64 = 2000;
const RETAINED_COMMITS: u64 = 360_000;
const LEASE_COUNT: u64 = 300;

pub async fn run_benchmark(page_count: u32, commit_count: u32) {
    let rng = &mut StdRng::seed_from_u64(1);
    let pool = PagePool::generate(rng);
    let mut fixture = Fixture::new(1, CacheOptions::default());
    import_pages(&mut fixture, &pool, page_count).await;

    let head = u64::from(commit_count) + 1;
    let leases =
        |lsn| (0..LEASE_COUNT).map(|n| 1 + n * head / LEASE_COUNT).filter(move |&l| l <= lsn);
    let mut write_counts = vec![0; page_count as usize];
    let mut writes = Vec::new();
    let (mut flush_time, mut compaction_time, mut flushed_bytes) =
        (Duration::ZERO, Duration::ZERO, 0);
    let imported_bytes = fixture.store.get_statistics().put_bytes;
    for first_lsn in (2..=head).step_by(FLUSH_COMMITS as usize) {
        let last_lsn = head.min(first_lsn + FLUSH_COMMITS - 1);
        let commits: Vec<_> = (first_lsn..=last_lsn)
            .map(|lsn| pool.generate_commit(lsn, &mut write_counts, rng))
            .collect();
        for commit in &commits {
            writes.extend(commit.pages.iter().map(|(page, _)| (commit.record.lsn, *page)));
        }
        let (start, put_bytes) = (Instant::now(), fixture.store.get_statistics().put_bytes);
        fixture.flush_volumes(vec![create_default_flush(commits)]).await;
        flush_time += start.elapsed();
        flushed_bytes += fixture.store.get_statistics().put_bytes - put_bytes;
        let retained_from = last_lsn.saturating_sub(RETAINED_COMMITS);
        fixture.volumes[0].retention = Retention::new(retained_from, leases(last_lsn), 0);
        let start = Instant::now();
        fixture.compact_volumes(&CompactionPolicy::default()).await;
        compaction_time += start.elapsed();
    }
    let written_bytes = fixture.store.get_statistics().put_bytes - imported_bytes;
    let manifest = &fixture.volumes[0].manifest;
    println!(
        "{commit_count} commits: flush {flush_time:.1?}, compaction {compaction_time:.1?}, \
         write amplification {:.2}, {} layers, manifest {} B",
        written_bytes as f64 / flushed_bytes as f64,
        manifest.get_layers().len(),
        postcard::to_stdvec(manifest).unwrap().len(),
    );
    measure_summaries(&fixture, &writes, head).await;
    measure_warm_lookups(&fixture, &pool, &write_counts, head).await;
    measure_cold_reads(&fixture, &pool, &write_counts, head).await;

    for lease_count in [LEASE_COUNT as usize, 0] {
        let retained: Vec<_> = leases(head).take(lease_count).chain([head]).collect();
        fixture.volumes[0].retention = Retention::new(head, retained.iter().copied(), 0);
        let start = Instant::now();
        fixture.compact_volumes(&CompactionPolicy::default()).await;
        let (elapsed, stored_bytes) = (start.elapsed(), fixture.get_stored_bytes().await);
        let ratio = stored_bytes as f64 / count_needed_bytes(&pool, page_count, &writes, &retained);
        println!("{lease_count} leases: {stored_bytes} B, {ratio:.3} x needed, took {elapsed:.1?}");
    }
}

/// Returns the compressed size of the versions that the snapshots `retained` contain.
fn count_needed_bytes(
    pool: &PagePool,
    page_count: u32,
    writes: &[(Lsn, PageIndex)],
    retained: &[Lsn],
) -> f64 {
    let mut versions = vec![(1, 0); page_count as usize];
    let mut byte_count = 0;
    for &(lsn, page) in writes {
        let (previous_lsn, write_count) = versions[page as usize];
        if retained[retained.partition_point(|&other| other < previous_lsn)] < lsn {
            byte_count += pool.get_page(page, write_count).0.len();
        }
        versions[page as usize] = (lsn, write_count + 1);
    }
    let current = (0..).zip(versions).map(|(page, (_, count))| pool.get_page(page, count).0.len());
    (byte_count + current.sum::<usize>()) as f64
}

async fn import_pages(fixture: &mut Fixture, pool: &PagePool, page_count: u32) {
    const CHUNK_PAGES: u32 = 4096;
    let Fixture { store, namer, .. } = &*fixture;
    let start = Instant::now();
    let mut chunks = Vec::new();
    for first in (0..page_count).step_by(CHUNK_PAGES as usize) {
        let pages =
            (first..page_count.min(first + CHUNK_PAGES)).map(|page| (page, pool.get_page(page, 0)));
        chunks.push(
            store.write_staged_chunk(PageSize::default(), pages.collect(), namer).await.unwrap(),
        );
    }
    let staging_time = start.elapsed();
    let mut commit = create_commit(1, (0, page_count), Vec::new());
    commit.staged =
        Some(store.seal_staged_chunks(PageSize::default(), &chunks, namer).await.unwrap());
    let rate = f64::from(page_count) * 4096e-6 / start.elapsed().as_secs_f64();
    println!(
        "import: {rate:.0} MB/s of pages, of which sealing {:.1?}",
        start.elapsed() - staging_time
    );
    fixture.flush_volumes(vec![create_default_flush(vec![commit])]).await;
}

async fn measure_summaries(fixture: &Fixture, writes: &[(Lsn, PageIndex)], head: Lsn) {
    let manifest = &fixture.volumes[0].manifest;
    let ranges =
        [(1, head), (2, head), (head / 10, head), (head / 2, head), (head - head / 500, head)];
    for (from_lsn, to_lsn) in ranges.into_iter().chain([(2, head / 2)]) {
        let changed = writes.iter().filter(|(lsn, _)| from_lsn < *lsn && *lsn <= to_lsn);
        let expected: PageSet = changed.map(|(_, page)| *page).collect();
        let mut times = Vec::new();
        for _ in 0..21 {
            let start = Instant::now();
            let summary = fixture.store.summarize(manifest, from_lsn, to_lsn).await.unwrap();
            times.push(start.elapsed());
            assert_eq!(summary, expected);
        }
        let first = times.remove(0);
        times.sort();
        println!(
            "summary ({from_lsn}, {to_lsn}]: {} pages, first {first:.2?}, warm median {:.2?}, max {:.2?}",
            expected.len(),
            times[10],
            times[19],
        );
    }
}

async fn measure_warm_lookups(fixture: &Fixture, pool: &PagePool, write_counts: &[u32], head: Lsn) {
    let (store, manifest) = (&fixture.store, &fixture.volumes[0].manifest);
    let rng = &mut StdRng::seed_from_u64(2);
    let pages: Vec<_> = (0..1000).map(|_| rng.random_range(0..write_counts.len() as u32)).collect();
    for _ in 0..3 {
        store.read_pages(manifest, head, &pages).await.unwrap();
    }
    for distinct_count in [30, pages.len()] {
        let start = Instant::now();
        for &page in pages[..distinct_count].iter().cycle().take(100_000) {
            let version = store.try_read_cached_page(manifest, head, page).unwrap();
            assert_eq!(version.page, pool.get_page(page, write_counts[page as usize]));
        }
        println!(
            "cached reads of {distinct_count} pages: {:.2?} a page",
            start.elapsed() / 100_000
        );
    }

    for from_lsn in [0, head - head / 500] {
        store.find_outcome(manifest, create_transaction_id(0), from_lsn).await.unwrap();
        let start = Instant::now();
        for number in head + 1..head + 1001 {
            let outcome =
                store.find_outcome(manifest, create_transaction_id(number), from_lsn).await;
            assert_eq!(outcome.unwrap(), None);
        }
        println!("absent outcome from LSN {from_lsn}: {:.2?}", start.elapsed() / 1000);
    }
}

async fn measure_cold_reads(fixture: &Fixture, pool: &PagePool, write_counts: &[u32], head: Lsn) {
    let (manifest, page_count) = (&fixture.volumes[0].manifest, write_counts.len() as u32);
    let rng = &mut StdRng::seed_from_u64(3);
    let random_pages: Vec<_> = (0..30).map(|_| rng.random_range(0..page_count)).collect();
    let scanned_pages: Vec<_> = (0..page_count.min(500_000)).collect();
    let cases = [
        ("30 random pages, serially", &random_pages, 1, 1),
        ("30 random pages, one batch", &random_pages, 30, 1),
        ("scan, page by page", &scanned_pages, 1, 1),
        ("scan, 4 batches of 1,024 in flight", &scanned_pages, 1024, 4),
    ];
    for latency in [Duration::ZERO, Duration::from_millis(30)] {
        for (name, pages, batch_size, concurrency) in cases {
            let config = ThrottleConfig { wait_get_per_call: latency, ..Default::default() };
            let objects = Arc::new(ThrottledStore::new(fixture.objects.clone(), config));
            let store = LayerStore::open(objects, fixture.options.clone()).unwrap();
            let start = Instant::now();
            let read_batch = async |batch: &[u32]| {
                let versions = store.read_pages(manifest, head, batch).await.unwrap();
                for (&page, version) in batch.iter().zip(versions) {
                    assert_eq!(version.page, pool.get_page(page, write_counts[page as usize]));
                }
            };
            stream::iter(pages.chunks(batch_size))
                .for_each_concurrent(concurrency, &read_batch)
                .await;
            let (elapsed, statistics) = (start.elapsed(), store.get_statistics());
            println!(
                "cold, {latency:?} a request, {name}: {elapsed:.2?}, {:.0} MB/s, {} requests, {:.1} MB",
                pages.len() as f64 * 4096e-6 / elapsed.as_secs_f64(),
                statistics.get_requests,
                statistics.get_bytes as f64 / 1e6,
            );
        }
    }
}
