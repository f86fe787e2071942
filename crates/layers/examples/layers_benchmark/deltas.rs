//! Deltas on real pages: job updates on a SQLite database, taken from its write-ahead log.

use std::time::Instant;

use lazypage_core::CompressedPage;
use lazypage_layers::{CacheOptions, CompactionPolicy, FlushCommit};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rusqlite::{Connection, params};

use crate::pages::create_default_flush;
use crate::support::{Fixture, create_commit};

const COMMIT_COUNT: usize = 24_000;
const JOB_COUNT: u32 = 200_000;
/// The open jobs of 300 writers.
const OPEN_JOB_COUNT: u32 = 2400;

fn generate_commits() -> rusqlite::Result<Vec<FlushCommit>> {
    let phrases: Vec<_> =
        include_str!("../../../../workloads/field_service_phrases.txt").lines().collect();
    let rng = &mut StdRng::seed_from_u64(1);
    let generate_text = |rng: &mut StdRng, phrase_count| {
        phrases.choose_multiple(rng, phrase_count).copied().collect::<Vec<_>>().join(" ")
    };
    let directory = tempfile::tempdir().unwrap();
    let connection = Connection::open(directory.path().join("db"))?;
    connection.execute_batch(
        "PRAGMA synchronous = OFF;
         CREATE TABLE job (id INTEGER PRIMARY KEY, version INTEGER, description TEXT);
         CREATE TABLE event (id INTEGER PRIMARY KEY, job_id INTEGER, uuid TEXT, note TEXT);
         CREATE INDEX event_by_job ON event (job_id);
         BEGIN",
    )?;
    for id in 0..JOB_COUNT {
        connection
            .execute("INSERT INTO job VALUES (?, 1, ?)", params![id, generate_text(rng, 8)])?;
    }
    connection.execute_batch("COMMIT; PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0")?;
    for _ in 0..COMMIT_COUNT {
        let id = rng.random_range(JOB_COUNT - OPEN_JOB_COUNT..JOB_COUNT);
        let event = params![id, format!("{:032x}", rng.random::<u128>()), generate_text(rng, 2)];
        connection.execute_batch("BEGIN")?;
        connection.execute("UPDATE job SET version = version + 1 WHERE id = ?", [id])?;
        connection.execute("INSERT INTO event VALUES (NULL, ?, ?, ?)", event)?;
        connection.execute_batch("COMMIT")?;
    }

    // After a 32-byte header, each frame is a page number, the page count if it ends a commit, 16
    // more bytes and the page.
    let log = std::fs::read(directory.path().join("db-wal")).unwrap();
    let (mut commits, mut pages) = (Vec::new(), Vec::new());
    for frame in log[32..].chunks_exact(24 + 4096) {
        let read_field = |index: usize| u32::from_be_bytes(frame.as_chunks().0[index]);
        pages.push((read_field(0) - 1, CompressedPage::compress(&frame[24..])));
        if read_field(1) > 0 {
            let page_counts = (read_field(1), read_field(1));
            commits.push(create_commit(
                commits.len() as u64 + 1,
                page_counts,
                std::mem::take(&mut pages),
            ));
        }
    }
    Ok(commits)
}

pub async fn run_benchmark() {
    let commits = generate_commits().unwrap();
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
