//! Speculative runs: the number of fetch rounds, the wasted pages, and the results of later runs.

use std::sync::{Arc, Mutex};

use lazypage_core::script::Script;
use lazypage_core::{ErrorKind, PageIndex, PageSet, PageSize, Result, bail};
use lazypage_executor::{
    Connection, ConnectionOptions, Execution, MemorySource, PageSource, RunOptions, Sandbox,
    SourceSnapshot,
};
use proptest::prelude::*;

use crate::support::{Volume, create_script, format_rows};

/// Each b-tree has at most three levels.
const SETUP_SQL: &str = "
    CREATE TABLE site(id INTEGER PRIMARY KEY, name NOT NULL);
    CREATE TABLE job(id INTEGER PRIMARY KEY, site_id NOT NULL REFERENCES site, code UNIQUE, note);
    CREATE TABLE tag(name PRIMARY KEY, job_id, note) WITHOUT ROWID;
    CREATE TABLE photo(id INTEGER PRIMARY KEY AUTOINCREMENT, content);
    CREATE VIRTUAL TABLE search USING fts5(body);
    CREATE INDEX job_by_site ON job(site_id);
    WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n < 1999)
    INSERT INTO site SELECT n, printf('%.400c', 's') FROM series;
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 20000)
    INSERT INTO job SELECT n, n * 7919 % 20000 / 10, n * 4001 % 20011, printf('%.900c', 'x') FROM series;
    INSERT INTO tag SELECT 'tag' || code, id, printf('%.200c', 't') FROM job;
    INSERT INTO photo SELECT id, printf('%.9000c', 'p') FROM job WHERE id <= 300;
    INSERT INTO search(rowid, body) SELECT id, 'word' || site_id FROM job WHERE id <= 3000;
    CREATE TRIGGER rename_site AFTER UPDATE OF code ON job BEGIN
        UPDATE site SET name = upper(name) WHERE id = new.id / 10;
    END;";

/// `{sites}` selects scattered jobs. The number of rounds of these does not grow with their rows.
const PARALLEL_STATEMENTS: [&str; 8] = [
    "SELECT sum(length(note)) FROM job WHERE {sites}",
    "SELECT count(site.name) FROM job LEFT JOIN site ON site.id = code / 11 WHERE {sites}",
    "SELECT sum(tag.job_id) FROM job JOIN tag ON name = 'tag' || code WHERE {sites}",
    "SELECT note FROM job WHERE {sites} ORDER BY code LIMIT 1",
    "SELECT sum(length(content)) FROM job JOIN photo ON photo.id = job.id % 300 WHERE {sites}",
    "UPDATE job SET note = upper(note) WHERE {sites}",
    "UPDATE tag SET note = upper(note) WHERE name IN (SELECT 'tag' || code FROM job WHERE {sites})",
    "INSERT INTO site(name) SELECT substr(note, 1, 9) FROM job WHERE {sites}",
];
/// These also read pages that only the execution of a write or a virtual table reveals.
const OTHER_STATEMENTS: [&str; 12] = [
    "UPDATE job SET code = code + 50000 WHERE {sites}",
    "DELETE FROM job WHERE {sites}",
    "REPLACE INTO job(site_id, code) SELECT 1, code FROM job WHERE {sites}",
    "INSERT INTO tag SELECT 'tag' || id, 0, 0 FROM job WHERE {sites} ON CONFLICT DO UPDATE SET note = 1",
    "INSERT INTO photo(content) SELECT code FROM job WHERE {sites} RETURNING content",
    "INSERT INTO search SELECT 'word7' FROM job WHERE {sites}",
    "SELECT count(body) FROM search WHERE search MATCH 'word7*'",
    "SELECT id FROM job WHERE {sites} AND note > '' ORDER BY site_id DESC",
    "DELETE FROM photo",
    "DELETE FROM site WHERE id = 5",
    "CREATE TABLE IF NOT EXISTS copy AS SELECT code FROM job WHERE {sites}",
    "PRAGMA foreign_keys = OFF",
];

static SOURCE: std::sync::LazyLock<MemorySource> =
    std::sync::LazyLock::new(|| Volume::create(SETUP_SQL).source);

#[derive(Default)]
struct CacheState {
    cached_pages: PageSet,
    missed_pages: PageSet,
}

struct ColdSource(MemorySource, Arc<Mutex<CacheState>>);

impl PageSource for ColdSource {
    fn get_page_size(&self) -> PageSize {
        self.0.get_page_size()
    }

    fn begin_read(&mut self) -> Result<SourceSnapshot> {
        self.0.begin_read()
    }

    fn end_read(&mut self) {
        self.0.end_read();
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        let mut state = self.1.lock().unwrap();
        if !state.cached_pages.contains(index) {
            state.missed_pages.insert(index);
            bail!(NotResident, "page {index} is not cached");
        }
        self.0.read_page(index, page)
    }
}

fn open_connection<S: PageSource>(source: S) -> Connection<S> {
    let options = ConnectionOptions { sandbox: Some(Sandbox::default()), ..Default::default() };
    Connection::open(source, &options).unwrap()
}

/// Returns the rows and the changed pages, or the error.
fn describe_result(result: Result<Execution>) -> String {
    let describe_execution = |execution: Execution| {
        let pages = execution.changes.iter().flat_map(|pages| pages.iter());
        let hashes = pages.map(|entry| {
            let (index, page) = entry.unwrap();
            (index, lazypage_core::Digest::hash_bytes(&page))
        });
        format!("{} {:?}", format_rows(&execution.rows), Vec::from_iter(hashes))
    };
    result.map_or_else(|error| error.to_string(), describe_execution)
}

/// Runs `script` with an empty cache, and compares its result with that of a run on all pages.
/// Returns the number of fetch rounds and of fetched pages.
fn run_with_empty_cache(script: &Script) -> (usize, u64) {
    let state = Arc::new(Mutex::new(CacheState::default()));
    let mut connection = open_connection(ColdSource(SOURCE.fork_volume(), state.clone()));
    let mut round_count = 0;
    let mut fetch_missed_pages = || {
        let state = &mut *state.lock().unwrap();
        let missed_pages = std::mem::take(&mut state.missed_pages);
        state.cached_pages.0 |= &missed_pages.0;
        round_count += usize::from(!missed_pages.is_empty());
        !missed_pages.is_empty()
    };
    let speculative_options = RunOptions { is_speculative: true, ..RunOptions::default() };
    let result = loop {
        let error = connection.run_script(script, &speculative_options).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unsupported);
        if !fetch_missed_pages() {
            let result = connection.run_script(script, &RunOptions::default());
            if !fetch_missed_pages() {
                break result;
            }
        }
    };
    let expected = open_connection(SOURCE.fork_volume()).run_script(script, &RunOptions::default());
    assert_eq!(describe_result(result), describe_result(expected));
    (round_count, state.lock().unwrap().cached_pages.len())
}

fn select_sites(sql: &str, first_site: u32, site_count: u32) -> String {
    let last_site = first_site + site_count - 1;
    sql.replace("{sites}", &format!("site_id BETWEEN {first_site} AND {last_site}"))
}

#[test]
fn rounds_grow_with_the_depth_and_not_with_the_rows() {
    for sql in PARALLEL_STATEMENTS {
        for (site_count, max_round_count) in [(10, 13), (100, 19)] {
            let script = create_script(&select_sites(sql, 500, site_count));
            let (round_count, _) = run_with_empty_cache(&script);
            assert!(
                round_count <= max_round_count,
                "{round_count} rounds, {site_count} sites: {sql}"
            );
        }
    }
}

#[test]
fn the_statements_of_a_script_share_their_rounds() {
    let create_update =
        |index| format!("UPDATE job SET note = upper(note) WHERE code = {};", index * 197);
    let script = create_script(&String::from_iter((1..=100).map(create_update)));
    let (round_count, page_count) = run_with_empty_cache(&script);
    assert!(round_count <= 8 && page_count > 100, "{round_count} rounds, {page_count} pages");
}

#[test]
fn a_query_that_stops_early_wastes_a_bounded_number_of_pages() {
    let script = create_script("SELECT id FROM job WHERE note > '' ORDER BY site_id LIMIT 1");
    let (round_count, page_count) = run_with_empty_cache(&script);
    assert!(round_count <= 8 && page_count <= 400, "{round_count} rounds, {page_count} pages");
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn speculative_runs_change_no_result(
        statements in prop::collection::vec(
            (prop::sample::select([&PARALLEL_STATEMENTS[..], &OTHER_STATEMENTS].concat()), 0..1990_u32, 1..4_u32),
            1..4,
        ),
    ) {
        let statements = statements.iter().map(|(sql, first, count)| select_sites(sql, *first, *count));
        run_with_empty_cache(&create_script(&Vec::from_iter(statements).join(";")));
    }
}
