//! Runs a workload's transactions on plain SQLite, and takes each commit's pages from its WAL.

use std::{
    fs::File,
    io::{Read, Seek, SeekFrom},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::Result;
use lazypage_core::{CompressedPage, ContentDigest, PageIndex};
use lazypage_sim::{
    database::{Variables, generate_database, query_rows, read_constants},
    plan::Plan,
    random::{RandomStream, create_stream},
    transaction::TransactionSource,
    workload::Workload,
};
use rusqlite::Connection;

pub const PAGE_BYTES: usize = 4096;
const WAL_HEADER_BYTES: u64 = 32;
const FRAME_HEADER_BYTES: usize = 24;
/// The WAL is written back and emptied at this size.
const MAX_WAL_BYTES: u64 = 4 << 20;

/// Expands `workloads/{name}.toml` at scale 1.
pub fn load_plan(name: &str) -> Result<Plan> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../workloads/{name}.toml"));
    Plan::new(Workload::load_file(&path)?, 1.0)
}

/// The pages of a commit or of an import chunk.
#[derive(Clone, Default)]
pub struct PageBatch {
    /// The page count of the database.
    pub page_count: u32,
    pub content: ContentDigest,
    pub pages: Vec<(PageIndex, CompressedPage)>,
}

impl PageBatch {
    pub fn add_page(&mut self, index: PageIndex, page: &[u8]) {
        self.content.add_page(index, page);
        self.pages.push((index, CompressedPage::compress(page)));
    }

    pub fn get_byte_count(&self) -> u64 {
        self.pages.iter().map(|(_, page)| page.0.len() as u64).sum()
    }
}

/// One database of a plan.
pub struct TracedDatabase<'a> {
    plan: &'a Plan,
    database_index: usize,
    connection: Connection,
    /// Stays open, because closing any descriptor of the file would drop SQLite's locks.
    file: File,
    wal_path: PathBuf,
    wal_offset: u64,
    constants: Variables,
    random: RandomStream,
}

impl<'a> TracedDatabase<'a> {
    pub fn generate_file(plan: &'a Plan, database_index: usize, directory: &Path) -> Result<Self> {
        let path = directory.join(format!("{database_index}.sqlite"));
        generate_database(plan, database_index, &path)?;
        let connection = Connection::open(&path)?;
        connection.execute_batch(
            "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = OFF;
             PRAGMA wal_autocheckpoint = 0",
        )?;
        Ok(Self {
            plan,
            database_index,
            constants: read_constants(&connection, plan.get_schema(database_index))?,
            connection,
            file: File::open(&path)?,
            wal_path: path.with_extension("sqlite-wal"),
            wal_offset: WAL_HEADER_BYTES,
            random: create_stream(plan.workload.seed, "storage", "", database_index as u64),
        })
    }

    /// Reads the file in chunks of 16 MiB. Call it before the first transaction.
    pub fn read_chunks(&self) -> Result<impl Iterator<Item = Result<PageBatch>>> {
        const CHUNK_PAGE_COUNT: u32 = 4096;
        let page_count = (self.file.metadata()?.len() / PAGE_BYTES as u64) as u32;
        Ok((0..page_count).step_by(CHUNK_PAGE_COUNT as usize).map(move |first| {
            let mut bytes = vec![0; CHUNK_PAGE_COUNT.min(page_count - first) as usize * PAGE_BYTES];
            self.file.read_exact_at(&mut bytes, u64::from(first) * PAGE_BYTES as u64)?;
            let mut batch = PageBatch { page_count, ..PageBatch::default() };
            (first..).zip(bytes.chunks(PAGE_BYTES)).for_each(|(i, page)| batch.add_page(i, page));
            Ok(batch)
        }))
    }

    /// Commits one transaction of the mix `job_update` for a device.
    pub fn run_transaction(&mut self, device_index: u64) -> Result<PageBatch> {
        let schema = self.plan.get_schema(self.database_index);
        let source = TransactionSource { schema, constants: &self.constants, device_index };
        let script = source.draw_transaction("job_update", 0.0, &mut self.random)?.script;
        let mut variables: Variables = script.parameters.into_iter().collect();
        self.connection.execute_batch("BEGIN")?;
        for statement in script.statements {
            let rows = query_rows(&self.connection, &statement.sql, &variables)?;
            variables.extend(statement.bind.into_iter().zip(rows.into_iter().flatten()));
        }
        self.connection.execute_batch("COMMIT")?;
        self.read_new_frames()
    }

    /// A frame starts with its page number and, if it ends a commit, the database's page count.
    fn read_new_frames(&mut self) -> Result<PageBatch> {
        let (mut wal, mut frames) = (File::open(&self.wal_path)?, Vec::new());
        wal.seek(SeekFrom::Start(self.wal_offset))?;
        self.wal_offset += wal.read_to_end(&mut frames)? as u64;
        let mut batch = PageBatch::default();
        for frame in frames.chunks_exact(FRAME_HEADER_BYTES + PAGE_BYTES) {
            let read_field = |index: usize| u32::from_be_bytes(frame.as_chunks().0[index]);
            batch.add_page(read_field(0) - 1, &frame[FRAME_HEADER_BYTES..]);
            batch.page_count = read_field(1);
        }
        if self.wal_offset > MAX_WAL_BYTES {
            self.connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
            self.wal_offset = WAL_HEADER_BYTES;
        }
        Ok(batch)
    }
}
