//! Generated scripts on volumes with similar schemas. A pool must run each like a new connection.

use std::sync::{Arc, Mutex};

use lazypage_core::script::{RowidAllocator, Script, Setting, Value};
use lazypage_core::{ErrorKind, PageIndex, PageSet, PageSize, Result, VolumeId, error};
use lazypage_executor::{
    Connection, ConnectionOptions, ConnectionPool, Execution, MemorySource, PageSource, PageStamp,
    RunMode, RunOptions, Sandbox, SourceSnapshot,
};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::support::{Volume, create_script};

const SEED_COUNT: u64 = 12;
const VOLUME_COUNT: usize = 8;
const FULL_TEXT_VOLUME_INDEX: usize = 0;
const SCRIPT_COUNT: usize = 500;

/// In all templates, `{a|b}` is one of its alternatives.
const TABLES: &[&str] = &[
    "CREATE TABLE site (id INTEGER PRIMARY KEY{| AUTOINCREMENT}, name {TEXT|TEXT COLLATE NOCASE|INTEGER})",
    "CREATE TABLE job (id INTEGER PRIMARY KEY, site_id REFERENCES site{| ON DELETE CASCADE| ON DELETE SET NULL ON UPDATE CASCADE},
        a, b, rank{| CHECK (rank < 90)}{|, custom DEFAULT 7|, custom REAL DEFAULT 8|, custom AS (a + 1)});
    CREATE INDEX by_a ON job (a, rank); CREATE INDEX by_b ON job (b, rank DESC)
    {|; CREATE INDEX by_name ON job (rank) WHERE a LIKE '5%'}",
    "CREATE TABLE event (id {INTEGER|INT} PRIMARY KEY, job_id REFERENCES job ON DELETE {CASCADE|SET NULL}, note)",
    "CREATE TABLE tag (job_id REFERENCES job ON DELETE CASCADE, name, PRIMARY KEY (job_id, name)){| WITHOUT ROWID}",
    "CREATE TABLE log (id INTEGER PRIMARY KEY, text)",
    "{CREATE VIEW summary AS SELECT * FROM job|CREATE VIEW summary AS SELECT * FROM site ORDER BY name}",
    "{SELECT 1|CREATE TABLE private (secret)|CREATE TABLE other (job_id REFERENCES job)}",
];
const TRIGGERS: &[&str] = &[
    "CREATE TRIGGER log_event AFTER DELETE ON event BEGIN INSERT INTO log (text) VALUES ('{event|other}'); END",
    "CREATE TRIGGER log_tag AFTER DELETE ON tag BEGIN INSERT INTO log (text) VALUES ('tag'); END",
    "CREATE TRIGGER log_job AFTER UPDATE ON job BEGIN INSERT INTO log (text) VALUES (new.{a|b}); END",
    "CREATE TRIGGER edit INSTEAD OF UPDATE ON summary BEGIN INSERT INTO log (text) VALUES (typeof(new.id)); END",
];
const ROWS: &str = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 30)
    INSERT INTO site SELECT i, '{a|A|1}' || i FROM n;
    INSERT INTO job (id, site_id, a, b, rank) SELECT id, 1 + id / 2, 5, 5, id FROM site;
    INSERT INTO event SELECT id, id, '{x|y}' FROM job; INSERT INTO tag SELECT id, 'tag' FROM job";
/// The order of the rows of `WHERE a = 5 AND b = 5` shows which index the plan uses.
const STATISTICS: &str = "ANALYZE; DELETE FROM sqlite_stat1; INSERT INTO sqlite_stat1 VALUES
    ('job', 'by_a', '{9000 1|9000 9000|9 9 unordered}'), ('job', 'by_b', '{9000 1|9000 9000 sz=900}'),
    ('site', NULL, '{1|900000}')";

/// Statements that change no schema, statistics or settings.
const ROW_STATEMENTS: &[&str] = &[
    "SELECT * FROM job WHERE a = 5 AND b = 5 LIMIT 3",
    "SELECT job.id FROM job JOIN site ON site.id > site_id LIMIT 5",
    "SELECT * FROM summary LIMIT 3",
    "SELECT id FROM site WHERE name = 'a1' OR name LIKE 'A2%'",
    "SELECT {custom|secret} FROM {job|private}",
    "SELECT group_concat(text), last_insert_rowid(), total_changes() FROM log",
    "SELECT value FROM json_each('[1, 2]') JOIN job ON job.id = value",
    "SELECT name, rootpage FROM sqlite_schema",
    "PRAGMA {table_xinfo|foreign_key_list|foreign_key_check|index_list}({job|summary|tag})",
    "SELECT * FROM sqlite_schema, pragma_index_xinfo(sqlite_schema.name), pragma_user_version",
    "UPDATE job SET rank = rank + {1|70} WHERE id = :id",
    "UPDATE site SET id = id + 100 WHERE id = :id",
    "UPDATE summary SET id = '5' WHERE id = :id",
    "DELETE FROM {site|job} WHERE id = :id",
    "INSERT INTO site (name) VALUES (random()) RETURNING id",
    "INSERT INTO job (site_id, a, b, rank) SELECT id, 5, 5, 1 FROM site WHERE id = :id",
    "INSERT OR {ABORT|REPLACE} INTO event VALUES (:id, :id, zeroblob({1|9000}))",
    "SAVEPOINT a; DELETE FROM event; ROLLBACK TO a",
];
const OTHER_STATEMENTS: &[&str] = &[
    "PRAGMA {case_sensitive_like|recursive_triggers|reverse_unordered_selects|defer_foreign_keys} = ON",
    "PRAGMA {table_list|foreign_key_check|user_version = 3|schema_version}",
    "SELECT name FROM pragma_table_list",
    "SELECT count(*) FROM dbstat",
    "ALTER TABLE {job|site} ADD COLUMN {added|custom} DEFAULT {1|2}",
    "CREATE TABLE IF NOT EXISTS private (secret); INSERT INTO private VALUES (random())",
    "CREATE TABLE undone (a); SELECT absent",
    "DROP {TRIGGER IF EXISTS log_job|TABLE IF EXISTS private|INDEX IF EXISTS by_name}",
    "ANALYZE{| job}",
    "UPDATE sqlite_stat1 SET stat = '{9000 1|9000 9000}' WHERE idx = '{by_a|by_b}'",
    "CREATE TEMP TABLE job (a)",
];

/// Replaces each `{a|b}`. A higher `variation`, up to 1, makes the first alternative less likely.
fn expand_template(template: &str, variation: f64, random: &mut StdRng) -> String {
    let mut parts = template.split(['{', '}']);
    let mut text = parts.next().unwrap().to_owned();
    while let (Some(choices), Some(literal)) = (parts.next(), parts.next()) {
        let choices = Vec::from_iter(choices.split('|'));
        let choice_count = if random.random_bool(variation) { choices.len() } else { 1 };
        text.extend([choices[random.random_range(..choice_count)], literal]);
    }
    text
}

fn generate_volume(index: usize, random: &mut StdRng) -> MemorySource {
    let variation = *[0.0, 0.3, 1.0].choose(random).unwrap();
    let mut tables = TABLES.to_vec();
    // The order of creation decides the root pages, and the order of cascades.
    if random.random_bool(variation) {
        tables.shuffle(random);
    }
    let header = "{SELECT 1|SELECT 1|PRAGMA encoding = 'UTF-16le'|PRAGMA auto_vacuum = FULL}";
    let triggers = TRIGGERS.iter().copied().filter(|_| !random.random_bool(variation / 3.0));
    let mut templates = Vec::from_iter([header].into_iter().chain(tables).chain(triggers));
    templates.extend(
        (index == FULL_TEXT_VOLUME_INDEX).then_some("CREATE VIRTUAL TABLE text USING fts5(a)"),
    );
    let mut sql = expand_template(&templates.join(";"), variation, random);
    for template in [ROWS].into_iter().chain(random.random_bool(0.6).then_some(STATISTICS)) {
        sql = format!("{sql}; {}", expand_template(template, 1.0, random));
    }
    let page_size = PageSize::new(if random.random_bool(0.2) { 512 } else { 4096 }).unwrap();
    let mut volume = Volume::open(MemorySource::new(page_size, &[]), None);
    volume.query(&sql);
    // A header with a later write version makes the volume read-only.
    if random.random_bool(0.05) {
        let mut file = volume.source.export_file();
        file[18] = 3;
        volume.source.replace_file(&file);
    }
    volume.source
}

fn generate_script(random: &mut StdRng) -> (Script, RunOptions) {
    let statements = Vec::from_iter((0..random.random_range(1..=3)).map(|_| {
        let templates = if random.random_bool(0.04) { OTHER_STATEMENTS } else { ROW_STATEMENTS };
        expand_template(templates.choose(random).unwrap(), 1.0, random)
    }));
    let mut script = create_script(&statements.join(";"));
    script.parameters.push(("id".into(), Value::Integer(random.random_range(0..32))));
    script.seed = random.random();
    if random.random_bool(0.1) {
        script.settings.set(*Setting::ALL.choose(random).unwrap(), random.random());
    }
    let mode = *[RunMode::Plain, RunMode::RecordChecked, RunMode::Verify].choose(random).unwrap();
    if mode != RunMode::Plain {
        RowidAllocator::new(random.random_range(0..1000)).reserve_rowids(&mut script).unwrap();
    }
    let (create_read_token, discard_changes) = (random.random(), random.random_bool(0.1));
    let options = RunOptions { create_read_token, discard_changes, ..mode.into() };
    (script, RunOptions { keep_earlier_rows: true, ..options })
}

/// Records the pages that are read, which a prefetch sends to a device.
struct TracedSource(MemorySource, Arc<Mutex<PageSet>>);

impl PageSource for TracedSource {
    fn get_page_size(&self) -> PageSize {
        self.0.get_page_size()
    }

    fn begin_read(&mut self) -> Result<SourceSnapshot> {
        self.0.begin_read()
    }

    fn read_page(&mut self, index: PageIndex, page: &mut [u8]) -> Result<()> {
        self.1.lock().unwrap().insert(index);
        self.0.read_page(index, page)
    }

    fn find_page_stamp(&mut self, index: PageIndex) -> Option<PageStamp> {
        self.0.find_page_stamp(index).inspect(|_| _ = self.1.lock().unwrap().insert(index))
    }
}

fn describe_result(result: &Result<Execution>) -> String {
    let Ok(execution) = result else { return format!("{result:?}") };
    let pages = execution.changes.iter().flat_map(|changes| changes.iter()).map(|entry| {
        let (index, page) = entry.unwrap();
        (index, xxhash_rust::xxh3::xxh3_64(&page))
    });
    let Execution { rows, earlier_rows, script, read_token, settings, keys, .. } = execution;
    format!("{:?}", (rows, earlier_rows, script, read_token, settings, keys, Vec::from_iter(pages)))
}

fn compare_with_new_connections(seed: u64) {
    let random = &mut StdRng::seed_from_u64(seed);
    let volumes = Vec::from_iter((0..VOLUME_COUNT).map(|index| generate_volume(index, random)));
    let (pool, mut success_count) = (ConnectionPool::new(), 0);
    // Each has the pages that it has read, which it need not read again.
    let mut kept_connections = Vec::from_iter(volumes.iter().map(|_| None));
    let sandboxed = ConnectionOptions { sandbox: Some(Sandbox::default()), ..Default::default() };
    let mut index = 0;
    for script_index in 0..SCRIPT_COUNT {
        if random.random_bool(0.7) {
            index = random.random_range(..VOLUME_COUNT);
        }
        let (volume, (script, options)) = (&volumes[index], generate_script(random));
        let create_source = || {
            let trace = Arc::<Mutex<PageSet>>::default();
            (TracedSource(volume.clone(), trace.clone()), trace)
        };
        let (source, expected_trace) = create_source();
        let expected = Connection::open(source, &sandboxed).unwrap().run_script(&script, &options);
        let expected_trace = expected_trace.lock().unwrap();

        let kept = kept_connections[index].take().filter(|_| random.random());
        let is_new = kept.is_none();
        let (mut connection, trace) = kept.unwrap_or_else(|| {
            let (source, trace) = create_source();
            (pool.acquire_connection(VolumeId([index as u8; 16]), source).unwrap(), trace)
        });
        if is_new && random.random_bool(0.2) {
            // The fork has the same pages, and takes the injected error with it.
            let (fork, indexes) = (volume.fork_volume(), Vec::from_iter(expected_trace.iter()));
            fork.inject_read_error(*indexes.choose(random).unwrap(), error!(NotResident, "miss"));
            connection.get_source_mut().0 = fork;
            let is_speculative = random.random_bool(0.3);
            let result =
                connection.run_script(&script, &RunOptions { is_speculative, ..options.clone() });
            let has_no_result = is_speculative
                || result.as_ref().is_err_and(|error| error.kind == ErrorKind::NotResident);
            assert!(
                has_no_result || describe_result(&result) == describe_result(&expected),
                "{seed}"
            );
            connection.get_source_mut().0 = volume.clone();
        }
        let actual = connection.run_script(&script, &options);
        let sql = Vec::from_iter(script.statements.iter().map(|statement| &statement.sql));
        let context = format!("seed {seed}, script {script_index} on volume {index}: {sql:?}");
        assert_eq!(describe_result(&actual), describe_result(&expected), "{context}");
        // A virtual table reads its options only when it connects.
        if is_new && actual.is_ok() && index != FULL_TEXT_VOLUME_INDEX {
            let trace = trace.lock().unwrap();
            let unread =
                Vec::from_iter(expected_trace.iter().filter(|index| !trace.contains(*index)));
            assert!(unread.is_empty(), "pages {unread:?} were not read: {context}");
        }
        success_count += usize::from(actual.is_ok());
        if let Some(changes) = actual.ok().and_then(|execution| execution.changes) {
            connection.confirm_changes(volume.apply_pages(&changes).unwrap());
        }
        // Like any SQLite connection, one that stays open does not see edits of `sqlite_stat1`.
        let edits_statistics = script.statements.iter().any(|statement| {
            ["sqlite_stat1", "ANALYZE"].iter().any(|word| statement.sql.contains(word))
        });
        kept_connections[index] = (!edits_statistics).then_some((connection, trace));
        if random.random_bool(0.05) {
            pool.close_oldest_connection();
        }
    }
    assert!(success_count > SCRIPT_COUNT / 3, "seed {seed}: {success_count} scripts succeeded");
}

#[test]
fn pool_runs_generated_scripts_like_new_connections() {
    let seed_count = std::env::var("LAZYPAGE_SEED_COUNT").map(|text| text.parse().unwrap());
    (0..seed_count.unwrap_or(SEED_COUNT)).for_each(compare_with_new_connections);
}
