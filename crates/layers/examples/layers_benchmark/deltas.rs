//! Deltas on real pages: job updates on a SQLite database, taken from its write-ahead log.

use std::time::Instant;

use lazypage_layers::{CacheOptions, CompactionPolicy, FlushCommit};

use crate::jobs::JobDatabase;
use crate::pages::create_default_flush;
use crate::support::Fixture;

const COMMIT_COUNT: usize = 24_000;
const JOB_COUNT: u32 = 200_000;
/// The open jobs of 300 writers.
const OPEN_JOB_COUNT: u32 = 2400;

pub async fn run_benchmark() {
    let commits = JobDatabase::create(JOB_COUNT)
        .and_then(|mut database| {
            database.update_jobs(COMMIT_COUNT, JOB_COUNT - OPEN_JOB_COUNT..JOB_COUNT)
        })
        .unwrap();
    let pages = commits.iter().flat_map(|commit| &commit.pages);
    let page_bytes: usize = pages.clone().map(|(_, page)| page.0.len()).sum();
    println!(
        "{:.1} pages and {} B a commit, compressed singly",
        pages.count() as f64 / commits.len() as f64,
        page_bytes / commits.len()
    );
    let commit_count = commits.len() as u32;
    for flush_commits in [400, 2000] {
        let mut fixture = Fixture::new(1, CacheOptions::default());
        let start = Instant::now();
        for batch in commits.chunks(flush_commits) {
            fixture.flush_volumes(vec![create_default_flush(batch.to_vec())]).await;
        }
        let (flush_time, flushed_bytes) = (start.elapsed(), fixture.get_stored_bytes().await);
        let start = Instant::now();
        fixture.compact_volumes(&CompactionPolicy { force: true, ..Default::default() }).await;
        let (merge_time, merged_bytes) = (start.elapsed(), fixture.get_stored_bytes().await);
        let start = Instant::now();
        for FlushCommit { record, pages, .. } in &commits {
            let (page, expected) = &pages[0];
            let found =
                fixture.store.read_pages(&fixture.volumes[0].manifest, record.lsn, &[*page]).await;
            assert_eq!(found.unwrap()[0].page, *expected);
        }
        println!(
            "{flush_commits} commits a flush, per commit: flushed {} B in {:.1?}, merged {} B in {:.1?}; \
             reading an old version {:.1?}",
            flushed_bytes / u64::from(commit_count),
            flush_time / commit_count,
            merged_bytes / u64::from(commit_count),
            merge_time / commit_count,
            start.elapsed() / commit_count,
        );
    }
}
