//! Compares rules for assigned rowids by the pages and bytes that a wake downloads.
//! Run it with `cargo run --release -p lazypage-executor --example measure_rowids`.
//!
//! Each wake reads the latest events of a job, and appends four events. It downloads the pages that
//! it touches, unless the device has their current version.

use std::collections::HashMap;

use lazypage_core::script::{RowidAllocator, RowidSequence, Script, Statement};
use lazypage_core::{CompressedPage, PageIndex, PageSize, Result};
use lazypage_executor::{Connection, ConnectionOptions, MemorySource, RunOptions};
use rand::{Rng, SeedableRng, rngs::StdRng};

const DEVICE_COUNT: usize = 500;
const WAKE_COUNT: usize = 50_000;
const EVENTS_PER_WAKE: usize = 4;
const WAKE_INTERVAL_MS: u64 = 1000;
const SCHEMA: [&str; 2] = [
    "CREATE TABLE event (id INTEGER PRIMARY KEY, job_id INTEGER, note TEXT)",
    "CREATE INDEX event_by_job ON event (job_id)",
];

#[derive(Clone, Copy, Debug)]
enum Rule {
    /// SQLite's rule, applied at commit.
    Sequential,
    /// [`RowidAllocator`], for writes that are up to this many seconds old when they are uploaded.
    Ticks(u64),
    /// Each replica takes ranges of this many consecutive ids.
    Ranges(i64),
}

struct Device {
    allocator: RowidAllocator,
    range: std::ops::Range<i64>,
    /// For each resident page, the wake that wrote it.
    versions: HashMap<PageIndex, usize>,
}

impl Device {
    fn choose_rowid(&mut self, rule: Rule, time_ms: u64, next_range: &mut i64) -> Option<i64> {
        match rule {
            Rule::Sequential => None,
            Rule::Ticks(_) => {
                let mut script = Script { time_ms, ..Script::default() };
                self.allocator.reserve_rowids(&mut script).ok()?;
                RowidSequence::from_script(&script)?.get_reserved_rowid(0)
            }
            Rule::Ranges(length) => {
                if self.range.is_empty() {
                    self.range = *next_range..*next_range + length;
                    *next_range += length;
                }
                self.range.next()
            }
        }
    }
}

fn measure_rule(rule: Rule) -> Result<()> {
    let source = MemorySource::new(PageSize::default(), &[]);
    let mut connection = Connection::open(source.clone(), &ConnectionOptions::default())?;
    let mut random = StdRng::seed_from_u64(1);
    let create_device = |slot| Device {
        allocator: RowidAllocator::new(slot),
        range: 0..0,
        versions: HashMap::new(),
    };
    let mut devices: Vec<_> = (0..DEVICE_COUNT as u32).map(create_device).collect();
    // For each page, the wake that wrote it and its compressed size.
    let mut pages = HashMap::<PageIndex, (usize, usize)>::new();
    let (mut next_range, mut written_count, mut fetched_count, mut fetched_bytes) = (1, 0, 0, 0);
    for wake in 0..WAKE_COUNT {
        let device_index = random.random_range(0..DEVICE_COUNT);
        let device = &mut devices[device_index];
        // A device works on one job for about four wakes.
        let job_id = wake / (4 * DEVICE_COUNT) * DEVICE_COUNT + device_index;
        let mut statements: Vec<_> =
            SCHEMA.iter().filter(|_| wake == 0).map(|sql| Statement::new(*sql)).collect();
        let query = format!("SELECT * FROM event WHERE job_id = {job_id} ORDER BY id DESC LIMIT 5");
        statements.push(Statement::new(query));
        let age_ms =
            if let Rule::Ticks(age_s) = rule { random.random_range(0..=age_s * 1000) } else { 0 };
        let time_ms = 1_800_000_000_000 + wake as u64 * WAKE_INTERVAL_MS - age_ms;
        for _ in 0..EVENTS_PER_WAKE {
            let note: String =
                (0..random.random_range(40..220)).map(|_| random.random_range('a'..='h')).collect();
            let rowid = device.choose_rowid(rule, time_ms, &mut next_range);
            let parameters = vec![rowid.into(), (job_id as i64).into(), note.into()];
            statements.push(Statement {
                parameters,
                ..Statement::new("INSERT INTO event VALUES (?, ?, ?)")
            });
        }
        connection.start_page_trace();
        let execution = connection
            .run_script(&Script { statements, ..Script::default() }, &RunOptions::default())?;
        // The first half fills the table and the devices' caches.
        let weight = usize::from(wake >= WAKE_COUNT / 2);
        for index in connection.take_page_trace().iter() {
            let (version, byte_count) = pages[&index];
            if device.versions.insert(index, version) != Some(version) {
                fetched_count += weight;
                fetched_bytes += weight * byte_count;
            }
        }
        let changes = execution.changes.expect("a wake inserts rows");
        written_count += weight * changes.len();
        for entry in changes.iter() {
            let (index, page) = entry?;
            pages.insert(index, (wake, CompressedPage::compress(&page).0.len()));
        }
        source.apply_pages(&changes)?;
    }
    let [written, fetched, bytes] = [written_count, fetched_count, fetched_bytes]
        .map(|sum| sum as f64 / (WAKE_COUNT / 2) as f64);
    let page_count = source.get_head().page_count;
    println!(
        "{rule:?}: {page_count} pages; per wake {written:.2} written, {fetched:.2} fetched, {bytes:.0} bytes"
    );
    Ok(())
}

fn main() -> Result<()> {
    let rules = [
        Rule::Sequential,
        Rule::Ticks(0),
        Rule::Ticks(8 * 3600),
        Rule::Ranges(64),
        Rule::Ranges(65_536),
    ];
    rules.into_iter().try_for_each(measure_rule)
}
