//! Writes on a source that lacks pages, compared with the same writes on all pages.

mod assumed_keys;

use std::collections::{BTreeMap, BTreeSet};

use lazypage_core::script::{Script, Setting, Statement, Value};
use lazypage_core::{ErrorKind, PageIndex, PageSize, Result, bail};
use lazypage_executor::{
    Connection, ConnectionOptions, DirtyPages, MemorySource, PageSource, RunOptions,
    SourceSnapshot, split_statements,
};
use lazypage_vfs::Omission;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const ROW_COUNT: u32 = 1500;

/// Small pages give each b-tree three or four levels. The deletions leave a freelist.
const SCHEMA_SQL: &str = "
    CREATE TABLE job (id INTEGER PRIMARY KEY, code TEXT UNIQUE, owner INT, status TEXT, detail);
    CREATE INDEX job_by_owner ON job (owner, status);
    CREATE INDEX job_by_status ON job (status);
    CREATE TABLE note (key TEXT PRIMARY KEY, job_id INT REFERENCES job ON DELETE CASCADE, text)
        WITHOUT ROWID;
    CREATE INDEX note_by_job ON note (job_id);
    CREATE TABLE part (id INTEGER PRIMARY KEY, name, job_id REFERENCES job ON DELETE SET NULL);
    CREATE TABLE total (owner INTEGER PRIMARY KEY, change_count, padding);
    CREATE VIRTUAL TABLE search USING fts5(text);
    CREATE VIRTUAL TABLE area USING rtree(id, low, high);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 1500)
    INSERT INTO job SELECT 3 * n, 'code' || n, n % 150, 'status' || (n % 7),
        zeroblob(iif(n % 10 = 0, 1500, n % 60)) FROM series;
    INSERT INTO note SELECT 'key' || id, id, 'word' || (id % 50) FROM job;
    INSERT INTO part SELECT id, code, id FROM job WHERE id % 4 = 0;
    INSERT INTO total SELECT DISTINCT owner, 0, zeroblob(100) FROM job;
    INSERT INTO search (rowid, text) SELECT job_id, text FROM note;
    INSERT INTO area SELECT id, owner, owner + 1 FROM job WHERE id % 5 = 0;
    DELETE FROM job WHERE id BETWEEN 3000 AND 3200;
    CREATE TRIGGER move_area AFTER UPDATE OF owner ON job BEGIN
        REPLACE INTO area VALUES (new.id, new.owner, new.owner + 1);
    END;
    CREATE TRIGGER count_change AFTER UPDATE OF status ON job BEGIN
        UPDATE total SET change_count = change_count + 1 WHERE owner = new.owner;
    END;
    CREATE TRIGGER index_note AFTER INSERT ON note BEGIN
        INSERT INTO search (rowid, text) VALUES (100000 + substr(new.key, 4), new.text);
    END;";

/// A volume of which only some pages can be read.
struct SparseSource {
    volume: MemorySource,
    missing: BTreeSet<PageIndex>,
}

impl PageSource for SparseSource {
    fn get_page_size(&self) -> PageSize {
        self.volume.get_page_size()
    }

    fn begin_read(&mut self) -> Result<SourceSnapshot> {
        self.volume.begin_read()
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        if self.missing.contains(&index) {
            bail!(NotResident, "page {index} is missing");
        }
        self.volume.read_page(index, page)
    }
}

struct Database(Connection<SparseSource>);

fn create_script(sql: &str) -> Script {
    let statements = split_statements(sql).into_iter().map(Statement::new).collect();
    Script { statements, ..Script::default() }
}

impl Database {
    fn open(volume: MemorySource, missing: BTreeSet<PageIndex>) -> Self {
        let allows_partial_writes = !missing.is_empty();
        let source = SparseSource { volume, missing };
        let mut connection = Connection::open(source, &ConnectionOptions::default()).unwrap();
        connection.get_partial_state().allows_partial_writes = allows_partial_writes;
        Self(connection)
    }

    fn create(auto_vacuum: &str) -> Self {
        Self::create_from_sql(&format!("PRAGMA auto_vacuum = {auto_vacuum}; {SCHEMA_SQL}"))
    }

    fn create_from_sql(sql: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("source.db");
        let sql = format!("PRAGMA page_size = 512; {sql}");
        rusqlite::Connection::open(&path).unwrap().execute_batch(&sql).unwrap();
        let file = std::fs::read(path).unwrap();
        Self::open(MemorySource::new(PageSize::new(512).unwrap(), &file), BTreeSet::new())
    }

    fn fork_database(&self) -> Self {
        Self::open(self.0.get_source().volume.fork_volume(), BTreeSet::new())
    }

    /// Returns a copy that has the pages of `pins`, and those for which `is_cached` returns true.
    fn create_device(&self, pins: &[&str], mut is_cached: impl FnMut() -> bool) -> Self {
        let Self(mut tracer) = self.fork_database();
        tracer.start_page_trace();
        for pin in pins {
            tracer.trace_pinned_script(&create_script(pin), &RunOptions::default()).unwrap();
        }
        let (pinned, volume) = (tracer.take_page_trace(), tracer.get_source().volume.clone());
        let indexes = 0..volume.get_head().page_count;
        Self::open(volume, indexes.filter(|&it| !pinned.contains(it) && !is_cached()).collect())
    }

    fn reopen_connection(&mut self) {
        let SparseSource { volume, missing } = self.0.get_source();
        *self = Self::open(volume.clone(), missing.clone());
        self.0.get_partial_state().has_unknown_pages = true;
        self.0.get_partial_state().allows_partial_writes = true;
    }

    fn publish_changes(&mut self, changes: Option<DirtyPages>) {
        let Some(changes) = changes else { return };
        let state = self.0.get_partial_state();
        state.has_unknown_pages |= state.omission > Omission::Nothing;
        let source = self.0.get_source_mut();
        source.missing.retain(|&index| changes.get_page(index).unwrap().is_none());
        let version = source.volume.apply_pages(&changes).unwrap();
        self.0.confirm_changes(version);
    }

    fn run_sql(&mut self, sql: &str) -> Result<Vec<Vec<Value>>> {
        self.0.get_partial_state().omission = Omission::Nothing;
        let execution = self.0.run_script(&create_script(sql), &RunOptions::default())?;
        self.publish_changes(execution.changes);
        Ok(execution.rows.rows)
    }
}

fn generate_write(random: &mut StdRng, serial: u32, ids: &mut Vec<u32>) -> String {
    let (id, owner) = (*ids.choose(random).unwrap(), random.random_range(5..9));
    let size = [0, 30, 200, 400, 2000].choose(random).unwrap();
    let status = format!("status{}", random.random_range(0..9));
    match random.random_range(0..14) {
        0..=2 => {
            let id = random.random_range(1..4 * ROW_COUNT);
            ids.push(id);
            format!(
                "INSERT INTO job VALUES ({id}, 'new{id}', {owner}, '{status}', zeroblob({size}))"
            )
        }
        3 => format!("UPDATE job SET status = '{status}' WHERE id = {id}"),
        4 => format!("UPDATE job SET detail = zeroblob({size}), owner = {owner} WHERE id = {id}"),
        5 => format!(
            "UPDATE job SET code = 'new{serial}' WHERE code IN ('new{id}', 'code{}')",
            id / 3
        ),
        6 => format!("UPDATE job SET detail = zeroblob({size}) WHERE owner = {owner}"),
        7 => format!("DELETE FROM job WHERE id = {id}"),
        8 => format!("DELETE FROM job WHERE owner = {owner} AND status = '{status}'"),
        9 | 10 => format!("INSERT INTO note VALUES ('new{serial}', {id}, 'word{owner}')"),
        11 => format!("UPDATE note SET text = zeroblob({size}) WHERE job_id = {id}"),
        12 => format!("DELETE FROM note WHERE job_id = {id}"),
        _ => format!("INSERT OR REPLACE INTO part VALUES ({id}, 'part', NULL)"),
    }
}

fn generate_query(random: &mut StdRng, serial: u32, ids: &[u32]) -> String {
    let (id, owner) = (*ids.choose(random).unwrap(), random.random_range(5..9));
    let direction = ["ASC", "DESC"].choose(random).unwrap();
    match random.random_range(0..12) {
        0 => format!("SELECT * FROM job WHERE id = {id}"),
        1 => format!("SELECT * FROM job WHERE owner = {owner}"),
        2 => format!("SELECT id FROM job WHERE code = 'new{id}'"),
        3 => format!("SELECT id FROM job WHERE code = 'code{}'", id / 3),
        4 => format!(
            "SELECT id FROM job WHERE id > {id} - 9 AND id < {id} + 9 ORDER BY id {direction}"
        ),
        5 => format!(
            "SELECT id FROM job WHERE status = 'status{owner}' AND id {} {id} ORDER BY id {direction} LIMIT 1",
            if *direction == "ASC" { ">=" } else { "<=" }
        ),
        6 => format!("SELECT * FROM note WHERE job_id = {id}"),
        7 => format!("SELECT * FROM note WHERE key = 'new{}'", random.random_range(0..=serial)),
        8 => format!("SELECT change_count FROM total WHERE owner = {owner}"),
        9 => format!("SELECT rowid FROM search('word{owner}')"),
        10 => format!("SELECT id FROM area WHERE low <= {owner} AND high > {owner} ORDER BY id"),
        _ => format!("SELECT * FROM part WHERE id = {id}"),
    }
}

/// Whatever pages are missing, a query returns the rows of the complete database or `NotResident`.
#[test]
fn partial_writes_never_change_a_result() {
    let templates = ["NONE", "FULL"].map(Database::create);
    let seed_count = std::env::var("LAZYPAGE_SEED_COUNT").map_or(120, |it| it.parse().unwrap());
    let (mut omission_counts, mut answer_count) = (BTreeMap::new(), 0);
    // This seed misses a page inside `sqlite3_blob_reopen`.
    for seed in (0..seed_count).chain([1406]) {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut complete = templates[usize::from(seed % 5 == 0)].fork_database();
        let cached_share = *[0.0, 0.5, 0.9, 0.99].choose(random).unwrap();
        let pins = ["SELECT * FROM job LEFT JOIN note ON job_id = id WHERE owner BETWEEN 5 AND 8"];
        let mut device = complete.create_device(&pins, || random.random_bool(cached_share));
        let mut ids =
            Vec::from_iter((1..ROW_COUNT).filter(|n| (5..9).contains(&(n % 150))).map(|n| 3 * n));
        let skips_misses = random.random_bool(0.8);
        for serial in 0..200 {
            let sql = generate_write(random, serial, &mut ids);
            if random.random_bool(0.05) {
                device.reopen_connection();
            }
            let previous = complete.0.get_source().volume.fork_volume();
            if complete.run_sql(&sql).is_err() {
                continue;
            }
            match device.run_sql(&sql).map_err(|error| (error.kind, error)) {
                Ok(_) => {
                    *omission_counts.entry(device.0.get_partial_state().omission).or_insert(0) += 1
                }
                Err((ErrorKind::NotResident, _)) if skips_misses => {
                    complete = Database::open(previous, BTreeSet::new());
                }
                Err((ErrorKind::NotResident, _)) => {
                    let changes = device.0.forget_written_tables(&create_script(&sql)).unwrap();
                    device.publish_changes(changes);
                }
                Err((_, error)) => panic!("seed {seed}: {sql}: {error}"),
            }
            for query in (0..6).map(|_| generate_query(random, serial, &ids)) {
                let actual = device.run_sql(&query).map_err(|error| error.kind);
                if actual != Err(ErrorKind::NotResident) {
                    let expected = complete.run_sql(&query).unwrap();
                    assert_eq!(actual, Ok(expected), "seed {seed}: {query} after {sql}");
                    answer_count += 1;
                }
            }
        }
    }
    println!("{answer_count} answers; writes: {omission_counts:?}");
    assert_eq!(omission_counts.len(), 4);
    assert!(answer_count > 400 * seed_count);
}

#[test]
fn edits_of_pinned_rows_and_inserts_show_in_the_pinned_queries() {
    let pins = [
        "SELECT id, status FROM job WHERE owner = 10",
        "SELECT note.* FROM job JOIN note ON job_id = id WHERE owner = 10",
    ];
    for auto_vacuum in ["NONE", "FULL", "INCREMENTAL"] {
        let mut complete = Database::create(auto_vacuum);
        let mut device = complete.create_device(&pins, || false);
        assert!(device.0.get_source().missing.len() > 600);
        let edits = [
            "UPDATE job SET status = 'done' WHERE id = 30",
            "UPDATE job SET status = 'on site', code = 'changed' WHERE code = 'code160'",
            "UPDATE job SET detail = zeroblob(9000) WHERE code = 'changed'",
            "UPDATE job SET detail = NULL WHERE owner = 10",
            "UPDATE note SET text = 'edited' WHERE key = 'key30'",
            "INSERT INTO note VALUES ('new1', 30, 'first')",
            "UPDATE note SET text = 'second' WHERE key = 'new1'",
            "DELETE FROM note WHERE key = 'key480'",
            "DELETE FROM job WHERE id = 930",
            "DELETE FROM note WHERE key = 'new1'",
            "INSERT INTO job VALUES (9000, 'last', 10, 'open', NULL)",
            "INSERT INTO note VALUES ('new2', 9000, 'of a new job')",
        ];
        let inserts = (0..300).map(|n| {
            format!(
                "INSERT INTO job VALUES ({}, 'new{n}', 10, 'status{}', zeroblob(300))",
                1 + 21 * n,
                n % 9
            )
        });
        for (index, sql) in edits.map(String::from).into_iter().chain(inserts).enumerate() {
            complete.run_sql(&sql).unwrap();
            device.run_sql(&sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
            // The notes of a job with an arbitrary id can be in any leaf of their index.
            for pin in &pins[..if index < edits.len() { 2 } else { 1 }] {
                assert_eq!(device.run_sql(pin), complete.run_sql(pin), "{pin} after {sql}");
            }
        }
        let duplicate = "INSERT INTO job VALUES (2, 'new7', 10, 'open', NULL)";
        assert_eq!(device.run_sql(duplicate).unwrap_err().kind, ErrorKind::SqlError);
        let skipped = "SELECT change_count FROM total WHERE owner = 10";
        assert_eq!(device.run_sql(skipped).unwrap_err().kind, ErrorKind::NotResident);
    }
}

#[test]
fn partial_writes_with_all_pages_leave_a_valid_database() {
    let mut database = Database::create("NONE");
    database.0.get_partial_state().allows_partial_writes = true;
    let (random, mut ids) = (&mut StdRng::seed_from_u64(1), vec![15, 18, 21, 24]);
    for serial in 0..2000 {
        _ = database.run_sql(&generate_write(random, serial, &mut ids));
        assert_eq!(database.0.get_partial_state().omission, Omission::Nothing);
    }
    assert_eq!(database.run_sql("PRAGMA integrity_check").unwrap(), [[Value::from("ok")]]);
}

#[test]
fn forgotten_write_includes_the_cascades_that_its_pragma_enables() {
    let query = "SELECT * FROM note WHERE job_id = 30";
    for (pragma, is_readable) in [("", true), ("PRAGMA foreign_keys = ON;", false)] {
        let mut device = Database::create("NONE").create_device(&[query], || false);
        let mut script = create_script(&format!("{pragma} DELETE FROM job WHERE id = 30"));
        script.settings.set(Setting::ForeignKeys, false);
        let changes = device.0.forget_written_tables(&script).unwrap();
        device.publish_changes(changes);
        assert_eq!(device.run_sql(query).is_ok(), is_readable, "{pragma}");
    }
}

#[test]
fn counter_after_a_skipped_write_is_exact_or_not_resident() {
    let mut template = Database::create("NONE");
    let setup_sql = "CREATE TABLE counter (value); INSERT INTO counter VALUES (0);
        CREATE TABLE visit (id INTEGER PRIMARY KEY);
        CREATE TRIGGER close_jobs AFTER INSERT ON visit WHEN new.id = 7
            BEGIN UPDATE job SET status = 'done' WHERE owner = 3; END;
        CREATE TRIGGER index_visit AFTER INSERT ON visit WHEN new.id = 8 BEGIN
            INSERT OR IGNORE INTO search (rowid, text) VALUES (1, 'again');
            UPDATE counter SET value = 10 * changes();
        END;
        REPLACE INTO search (rowid, text) VALUES (1, 'first')";
    template.run_sql(setup_sql).unwrap();
    let pins = ["SELECT * FROM counter", "SELECT * FROM visit", "SELECT * FROM search('absent')"];
    for write in [
        "INSERT INTO visit VALUES (7)",
        "INSERT INTO visit VALUES (8)",
        "INSERT OR IGNORE INTO search (rowid, text) VALUES (1, 'again')",
    ] {
        for counter in ["changes", "total_changes", "last_insert_rowid"] {
            let mut complete = template.fork_database();
            let mut device = complete.create_device(&pins, || false);
            let sql = format!("{write}; SELECT {counter}(), value FROM counter");
            let expected = complete.run_sql(&sql).unwrap();
            match device.run_sql(&sql) {
                Ok(rows) => assert_eq!(rows, expected, "{sql}"),
                Err(error) => {
                    assert_eq!(error.kind, ErrorKind::NotResident, "{sql}");
                    assert!(counter == "total_changes" || !write.ends_with("(7)"), "{sql}");
                }
            }
            assert!(device.run_sql(&format!("SELECT {counter}()")).is_ok(), "{sql}");
        }
    }
}

/// `.ci/checks/sqlite-assertions` sets the variable. Every other build must lack the slow assertions.
#[test]
fn sqlite_has_assertions_only_on_request() {
    let is_expected = std::env::var_os("LAZYPAGE_SQLITE_DEBUG").is_some();
    let rows = Database::create("NONE").run_sql("SELECT sqlite_compileoption_used('DEBUG')");
    assert_eq!(rows, Ok(vec![vec![Value::Integer(is_expected.into())]]));
}

/// With `SQLITE_DEBUG`, each module asserts the order of its transaction methods.
#[test]
fn skipped_virtual_table_stays_in_its_transaction_and_savepoints() {
    let mut template = Database::create("NONE");
    let setup_sql = "CREATE VIRTUAL TABLE legacy USING fts4(text);
        INSERT INTO legacy (rowid, text) SELECT job_id, text FROM note";
    template.run_sql(setup_sql).unwrap();
    let queries = [
        "SELECT rowid FROM search('word5')",
        "SELECT rowid FROM legacy WHERE text MATCH 'word5'",
        "SELECT id FROM area WHERE low = 5 ORDER BY id",
    ];
    let mut skip_count = 0;
    for seed in 0..150 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut complete = template.fork_database();
        let cached_share = *[0.5, 0.8, 0.95].choose(random).unwrap();
        let pins = ["SELECT * FROM search_config"];
        let mut device = complete.create_device(&pins, || random.random_bool(cached_share));
        let (mut sql, mut savepoint_count) = (String::new(), 0);
        for id in 10_000..10_012 {
            let choice = random.random_range(0..if savepoint_count > 0 { 8 } else { 6 });
            savepoint_count += i32::from(choice == 5) - i32::from(choice == 6);
            let documents = format!("(rowid, text) VALUES ({id}, 'word5'), ({id}0, 'word6')");
            sql += &match choice {
                0 | 1 => format!("INSERT INTO search {documents};"),
                2 => format!("INSERT INTO legacy {documents};"),
                3 => format!("INSERT INTO area VALUES ({id}, 5, 6);"),
                4 => format!("INSERT INTO note VALUES ('new{id}', NULL, 'word5');"),
                5 => "SAVEPOINT step;".to_owned(),
                6 => "RELEASE step;".to_owned(),
                _ => "ROLLBACK TO step;".to_owned(),
            };
        }
        complete.run_sql(&sql).unwrap();
        if let Err(error) = device.run_sql(&sql) {
            assert_eq!(error.kind, ErrorKind::NotResident, "seed {seed}: {sql}: {error}");
            continue;
        }
        skip_count += u32::from(device.0.get_partial_state().omission == Omission::Writes);
        for query in queries {
            let actual = device.run_sql(query).map_err(|error| error.kind);
            if actual != Err(ErrorKind::NotResident) {
                assert_eq!(actual, Ok(complete.run_sql(query).unwrap()), "seed {seed}: {sql}");
            }
        }
    }
    assert!(skip_count > 50, "only {skip_count} scripts skipped a virtual table");
}

/// SQLite's authorizer reports no read for the columns of a NATURAL JOIN.
#[test]
fn no_query_reads_an_outdated_autoincrement_counter() {
    let mut template = Database::create("NONE");
    let setup_sql = "CREATE TABLE invoice (id INTEGER PRIMARY KEY AUTOINCREMENT, job_id);
        CREATE TABLE receipt (id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO receipt VALUES (1);
        CREATE VIEW counter AS SELECT rowid AS position, * FROM sqlite_sequence;
        CREATE VIRTUAL TABLE counter_text USING fts5(seq, content=counter, content_rowid=position);
        CREATE TRIGGER add_invoice AFTER UPDATE OF detail ON job BEGIN
            INSERT INTO invoice SELECT NULL, job_id FROM part WHERE id = 4 * new.id;
        END;
        CREATE TRIGGER copy_invoice AFTER INSERT ON invoice WHEN new.job_id < 0 BEGIN
            INSERT INTO invoice SELECT NULL, job_id FROM part WHERE id = -4 * new.job_id;
        END";
    template.run_sql(setup_sql).unwrap();
    let queries = [
        "SELECT * FROM counter",
        "SELECT * FROM counter WHERE position = 2",
        "SELECT * FROM counter_text",
        "SELECT count(*) FROM (SELECT 'invoice' AS name) NATURAL JOIN 'sqlite_sequence'",
        "SELECT * FROM invoice",
        "SELECT * FROM receipt",
        "SELECT * FROM job WHERE owner = 5",
    ];
    let (mut answer_count, mut miss_count) = (0, 0);
    for seed in 0..60 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut complete = template.fork_database();
        let mut device = complete.create_device(&queries, || random.random_bool(0.8));
        for serial in 1..8 {
            let id = 15 + 450 * random.random_range(0..3);
            let sql = match random.random_range(0..4) {
                0 => format!("UPDATE job SET detail = {serial} WHERE id = {id}"),
                1 => format!("INSERT INTO invoice VALUES ({serial}00, -{id})"),
                2 => format!("INSERT INTO receipt VALUES ({serial}00)"),
                _ => "INSERT INTO receipt VALUES (NULL)".to_owned(),
            };
            if let Err(error) = device.run_sql(&sql) {
                // Only SQLite's own rule for a rowid needs the counter.
                assert!(error.kind == ErrorKind::NotResident && sql.contains("NULL"), "{sql}");
                continue;
            }
            complete.run_sql(&sql).unwrap();
            for query in queries {
                let actual = device.run_sql(query).map_err(|error| error.kind);
                if actual == Err(ErrorKind::NotResident) {
                    miss_count += 1;
                } else {
                    assert_eq!(
                        actual,
                        Ok(complete.run_sql(query).unwrap()),
                        "seed {seed}: {query}"
                    );
                    answer_count += 1;
                }
            }
        }
    }
    assert!(answer_count > 1000 && miss_count > 100, "{answer_count} answers, {miss_count} misses");
}

#[test]
fn only_page_inspections_fail_on_unknown_pages_whatever_their_names() {
    let mut database = Database::create("NONE");
    let setup_sql = "CREATE TABLE setting (dbstat, auto_vacuum);
        CREATE VIRTUAL TABLE page USING dbstat;
        CREATE VIEW health AS SELECT * FROM pragma_quick_check";
    database.run_sql(setup_sql).unwrap();
    for has_unknown_pages in [false, true, false] {
        database.0.get_partial_state().has_unknown_pages = has_unknown_pages;
        database.run_sql("UPDATE setting SET auto_vacuum = dbstat").unwrap();
        for sql in [
            "PRAGMA 'integrity_check'",
            "PRAGMA auto_vacuum",
            "SELECT * FROM health",
            "SELECT count(*) FROM dbstat",
            "SELECT count(*) FROM (SELECT 1 AS pageno) NATURAL JOIN page",
        ] {
            let kind = database.run_sql(sql).err().map(|error| error.kind);
            assert_eq!(kind, has_unknown_pages.then_some(ErrorKind::NotResident), "{sql}");
        }
    }
}
