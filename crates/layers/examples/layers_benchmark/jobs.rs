//! Real pages: job updates on a SQLite database, taken from its write-ahead log.

use std::ops::Range;

use lazypage_core::{CompressedPage, Lsn};
use lazypage_layers::FlushCommit;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rusqlite::{Connection, Result, params};
use tempfile::TempDir;

use crate::support::create_commit;

const PAGE_BYTES: usize = 4096;

pub struct JobDatabase {
    connection: Connection,
    directory: TempDir,
    phrases: Vec<&'static str>,
    rng: StdRng,
    last_lsn: Lsn,
    page_count: u32,
}

impl JobDatabase {
    pub fn create(job_count: u32) -> Result<Self> {
        let directory = tempfile::tempdir().unwrap();
        let mut database = Self {
            connection: Connection::open(directory.path().join("db"))?,
            directory,
            phrases: include_str!("../../../../workloads/field_service_phrases.txt")
                .lines()
                .collect(),
            rng: StdRng::seed_from_u64(1),
            last_lsn: 0,
            page_count: 0,
        };
        database.connection.execute_batch(
            "PRAGMA synchronous = OFF;
             CREATE TABLE job (id INTEGER PRIMARY KEY, version INTEGER, description TEXT);
             CREATE TABLE event (id INTEGER PRIMARY KEY, job_id INTEGER, uuid TEXT, note TEXT);
             CREATE INDEX event_by_job ON event (job_id);
             BEGIN",
        )?;
        for id in 0..job_count {
            let job = params![id, database.generate_text(8)];
            database.connection.execute("INSERT INTO job VALUES (?, 1, ?)", job)?;
        }
        let sql = "COMMIT; PRAGMA journal_mode = WAL; PRAGMA wal_autocheckpoint = 0";
        database.connection.execute_batch(sql).map(|()| database)
    }

    fn generate_text(&mut self, phrase_count: usize) -> String {
        let phrases = self.phrases.choose_multiple(&mut self.rng, phrase_count);
        phrases.copied().collect::<Vec<_>>().join(" ")
    }

    fn create_next_commit(
        &mut self,
        page_count: u32,
        pages: Vec<(u32, CompressedPage)>,
    ) -> FlushCommit {
        self.last_lsn += 1;
        let previous_page_count = std::mem::replace(&mut self.page_count, page_count);
        create_commit(self.last_lsn, (previous_page_count, page_count), pages)
    }

    /// Returns a commit of all pages.
    pub fn import_pages(&mut self) -> FlushCommit {
        let file = std::fs::read(self.directory.path().join("db")).unwrap();
        let pages: Vec<_> =
            (0..).zip(file.chunks(PAGE_BYTES).map(CompressedPage::compress)).collect();
        self.create_next_commit(pages.len() as u32, pages)
    }

    /// Returns `commit_count` commits, each of which updates one of `job_ids` and adds an event.
    pub fn update_jobs(
        &mut self,
        commit_count: usize,
        job_ids: Range<u32>,
    ) -> Result<Vec<FlushCommit>> {
        for _ in 0..commit_count {
            let id = self.rng.random_range(job_ids.clone());
            let event =
                params![id, format!("{:032x}", self.rng.random::<u128>()), self.generate_text(2)];
            self.connection.execute_batch("BEGIN")?;
            self.connection.execute("UPDATE job SET version = version + 1 WHERE id = ?", [id])?;
            self.connection.execute("INSERT INTO event VALUES (NULL, ?, ?, ?)", event)?;
            self.connection.execute_batch("COMMIT")?;
        }
        // After a 32-byte header, each frame is a page number, the page count if it ends a commit,
        // 16 more bytes and the page.
        let log = std::fs::read(self.directory.path().join("db-wal")).unwrap();
        self.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
        let (mut commits, mut pages) = (Vec::new(), Vec::new());
        for frame in log[32..].chunks_exact(24 + PAGE_BYTES) {
            let read_field = |index: usize| u32::from_be_bytes(frame.as_chunks().0[index]);
            pages.push((read_field(0) - 1, CompressedPage::compress(&frame[24..])));
            if read_field(1) > 0 {
                commits.push(self.create_next_commit(read_field(1), std::mem::take(&mut pages)));
            }
        }
        Ok(commits)
    }
}
