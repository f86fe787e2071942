//! Connections that move between snapshots.

use std::time::Duration;

use lazypage_core::{ErrorKind, PageSet, Result, VolumeId, error};
use lazypage_executor::{ConnectionPool, MemorySource, RunOptions, attempt_short_run};

use crate::support::{Volume, create_script, format_rows};

const SCHEMA: &str =
    "CREATE TABLE job (id INTEGER PRIMARY KEY, name); CREATE INDEX i ON job (name);";

fn query_pooled(pool: &ConnectionPool<MemorySource>, volume: &Volume, sql: &str) -> Result<String> {
    let mut connection = pool.acquire_connection(VolumeId::default(), volume.source.clone())?;
    Ok(format_rows(&connection.run_script(&create_script(sql), &RunOptions::default())?.rows))
}

fn create_volumes(sql: &str) -> [Volume; 2] {
    ["a", "b"]
        .map(|name| Volume::create(&format!("{sql} INSERT INTO job (name) VALUES ('{name}')")))
}

#[test]
fn connection_is_shared_between_equal_schemas_and_keeps_no_data() {
    let (pool, [first, second]) = (ConnectionPool::new(), create_volumes(SCHEMA));
    let mut pooled = pool.acquire_connection(VolumeId::default(), first.source.clone()).unwrap();
    let connection = pooled.open_dedicated_connection().unwrap();
    let insert = create_script("INSERT INTO job (name) VALUES ('kept')");
    let changes = connection.run_script(&insert, &RunOptions::default()).unwrap().changes;
    connection.keep_changes(changes.unwrap()).unwrap();
    connection.begin_transaction(&insert, &RunOptions::default()).unwrap();
    drop(pooled);
    // The pragma selects that connection again.
    let sql = "PRAGMA page_count; SELECT name, last_insert_rowid(), changes() FROM job";
    for (volume, expected) in [(&first, "'a'|0|0"), (&second, "'b'|0|0"), (&first, "'a'|0|0")] {
        assert_eq!(query_pooled(&pool, volume, sql).unwrap(), expected);
        assert_eq!(pool.count_idle_connections(), 2, "one connection and one catalog");
    }
    // The same snapshot is read from the source again, which a prefetch relies on.
    first.source.inject_read_error(1, error!(NotResident, "page 1"));
    let error = query_pooled(&pool, &first, "SELECT * FROM job NOT INDEXED").unwrap_err();
    assert_eq!(error.kind, ErrorKind::NotResident);
}

#[test]
fn connection_is_not_shared_between_different_schemas() {
    let pool = ConnectionPool::new();
    let prefixes = ["", "PRAGMA encoding = 'UTF-16le';", "CREATE TABLE other (a);"];
    for (index, prefix) in prefixes.iter().enumerate() {
        let mut volume = Volume::open(MemorySource::new(Default::default(), &[]), None);
        volume.query(&format!("{prefix} {SCHEMA} INSERT INTO job (name) VALUES ('{index}')"));
        assert_eq!(
            query_pooled(&pool, &volume, "SELECT name FROM job").unwrap(),
            format!("'{index}'")
        );
        assert_eq!(pool.count_idle_connections(), index + 1);
    }
}

#[test]
fn connection_with_state_of_its_volume_is_closed() {
    let cases = [
        (format!("{SCHEMA} CREATE VIRTUAL TABLE text USING fts4(body);"), "SELECT * FROM text", 0),
        // The catalog of the old schema remains.
        (SCHEMA.to_owned(), "ALTER TABLE job ADD COLUMN added", 1),
    ];
    for (schema, sql, expected_count) in cases {
        let pool = ConnectionPool::new();
        query_pooled(&pool, &create_volumes(&schema)[0], sql).unwrap();
        assert_eq!(pool.count_idle_connections(), expected_count, "{schema} {sql}");
    }
}

#[test]
fn connection_with_statistics_is_shared_and_plans_with_those_of_its_volume() {
    // The order of the rows shows which index the plan uses. The last volume has no statistics.
    let statistics =
        [("9000 1", "9000 9000"), ("9000 9000", "9000 1"), ("9 9 unordered", "9 9 sz=900")];
    let inserts = statistics.map(|(a, b)| {
        format!("INSERT INTO sqlite_stat1 VALUES ('item', 'by_a', '{a}'), ('item', 'by_b', '{b}');")
    });
    let volumes = Vec::from_iter(inserts.iter().chain([&String::new()]).map(|insert| {
        Volume::create(&format!(
            "CREATE TABLE item (id INTEGER PRIMARY KEY, a, b, rank);
            CREATE INDEX by_a ON item (a, rank); CREATE INDEX by_b ON item (b, rank DESC);
            CREATE VIRTUAL TABLE text USING fts5(body);
            INSERT INTO item VALUES (1, 5, 5, 1), (2, 5, 5, 2);
            ANALYZE; DELETE FROM sqlite_stat1; {insert}"
        ))
    }));
    let (pool, sql) = (
        ConnectionPool::new(),
        "INSERT INTO text VALUES ('a'); SELECT id FROM item WHERE a = 5 AND b = 5",
    );
    let expected_rows = Vec::from_iter(
        volumes.iter().map(|volume| query_pooled(&ConnectionPool::new(), volume, sql).unwrap()),
    );
    assert_eq!(expected_rows[..2], ["1;2", "2;1"]);
    for index in [0, 1, 0, 3, 1, 3, 2, 3, 2, 0] {
        assert_eq!(query_pooled(&pool, &volumes[index], sql).unwrap(), expected_rows[index]);
        assert_eq!(pool.count_idle_connections(), 1);
    }
    // SQLite ignores a failed read of its statistics.
    let root_page_sql = "SELECT rootpage - 1 FROM sqlite_schema WHERE name = 'sqlite_stat1'";
    for (volume, expected) in volumes.iter().zip(&expected_rows) {
        let index = query_pooled(&pool, volume, root_page_sql).unwrap().parse().unwrap();
        let mut connection =
            pool.acquire_connection(VolumeId::default(), volume.source.clone()).unwrap();
        volume.source.inject_read_error(index, error!(NotResident, "the statistics"));
        let mut run_script = || connection.run_script(&create_script(sql), &RunOptions::default());
        assert_eq!(run_script().unwrap_err().kind, ErrorKind::NotResident);
        assert_eq!(&format_rows(&run_script().unwrap().rows), expected);
    }
}

#[test]
fn connection_with_fts5_is_shared_and_keeps_no_index_or_setting() {
    let create_volume = |setup: &str| {
        Volume::create(&format!("CREATE VIRTUAL TABLE text USING fts5(body); {setup}"))
    };
    // Each has changed one setting, so that their FTS5 cookies are equal.
    let volumes =
        [("highlight(0, 1, 2)", "one a"), ("highlight(0, 3, 4)", "a two")].map(|(rank, body)| {
            create_volume(&format!(
                "INSERT INTO text (text, rank) VALUES ('rank', '{rank}');
            INSERT INTO text VALUES ('{body}');"
            ))
        });
    let pool = ConnectionPool::new();
    let sql = "INSERT INTO text VALUES ('b a'); SELECT rank FROM text('a') ORDER BY rowid";
    for index in [0, 1, 0, 1] {
        let mut plain = Volume::open(volumes[index].source.clone(), None);
        let expected = plain.connection.run_script(&create_script(sql), &RunOptions::default());
        let actual = query_pooled(&pool, &volumes[index], sql).unwrap();
        assert_eq!(actual, format_rows(&expected.unwrap().rows));
        assert!(actual.contains(["1a2", "3a4"][index]), "{actual}");
        let first_row = query_pooled(&pool, &volumes[1 - index], "SELECT rank FROM text('a')");
        assert_eq!(first_row.unwrap(), ["'3a4 two'", "'one 1a2'"][index]);
        assert_eq!(pool.count_idle_connections(), 1);
    }
}

#[test]
fn discarded_changes_leave_the_page_cache_and_trace_the_same_pages() {
    let trace_pages = |discard_changes| -> PageSet {
        let [mut volume, _] = create_volumes(SCHEMA);
        let options = RunOptions { discard_changes, ..RunOptions::default() };
        let script = create_script("UPDATE job SET name = 'changed'");
        volume.connection.start_page_trace();
        let changes = volume.connection.run_script(&script, &options).unwrap().changes;
        assert_eq!(changes.is_none(), discard_changes);
        let pages = volume.connection.take_page_trace();
        volume.source.inject_read_error(1, error!(NotResident, "page 1"));
        let result = volume.run_sql("SELECT name FROM job NOT INDEXED");
        let expected = discard_changes.then(|| "'a'".to_owned());
        assert_eq!(result.ok().map(|execution| format_rows(&execution.rows)), expected);
        pages
    };
    assert_eq!(trace_pages(true), trace_pages(false));
}

#[test]
fn dedicated_connection_is_reused_only_within_its_volume_and_without_an_error() {
    let volume = Volume::create("CREATE VIRTUAL TABLE text USING fts5(body)");
    let pool = ConnectionPool::new();
    for (id, sql, expected_count) in
        [(1, "SELECT 1", 1), (2, "SELECT 1", 2), (1, "SELECT 1", 2), (1, "SELECT absent", 1)]
    {
        let connection = pool.acquire_connection(VolumeId([id; 16]), volume.source.clone());
        _ = connection.unwrap().run_script(&create_script(sql), &RunOptions::default());
        assert_eq!(pool.count_idle_connections(), expected_count, "volume {id}: {sql}");
    }
}

#[test]
fn like_setting_keeps_a_schema_with_like_readable() {
    let mut volume = Volume::create(SCHEMA);
    assert_eq!(volume.query("PRAGMA case_sensitive_like = ON; SELECT 'a' LIKE 'A'"), "0");
    let sql = "CREATE INDEX open ON job (id) WHERE name LIKE 'open%'; SELECT 'a' LIKE 'A'";
    assert_eq!(volume.query(sql), "1");
}

#[test]
fn volumes_share_equal_tables_and_equal_catalogs() {
    let pool = ConnectionPool::new();
    // Each table takes two steps.
    for (id, suffix, expected_counts) in [
        (1, "", (1, 2)),
        (2, "", (1, 2)),
        (3, "CREATE TABLE custom (a)", (2, 4)),
        (4, "ALTER TABLE job ADD COLUMN custom", (3, 6)),
    ] {
        let volume = Volume::create(&format!("{SCHEMA} {suffix}"));
        let mut connection = pool.acquire_connection(VolumeId([id; 16]), volume.source).unwrap();
        let script = create_script("SELECT * FROM job, json_each('[1]'); PRAGMA table_info(job)");
        connection.run_script(&script, &RunOptions::default()).unwrap();
        drop(connection);
        assert_eq!((pool.count_idle_connections(), pool.count_loading_steps()), expected_counts);
    }
}

#[test]
fn interrupted_load_of_a_large_schema_continues() {
    const TABLE_COUNT: u64 = 400;
    let tables = (0..TABLE_COUNT).map(|index| format!("CREATE TABLE t{index} (a UNIQUE, b, c);"));
    let volume = Volume::create(&String::from_iter(tables));
    let (pool, mut max_cpu_time) = (ConnectionPool::new(), Duration::ZERO);
    let count_rows = || query_pooled(&pool, &volume, "SELECT count(*) FROM t399");
    let result = loop {
        match attempt_short_run(max_cpu_time, count_rows) {
            Some(result) => break result,
            None => max_cpu_time += Duration::from_micros(100),
        }
    };
    assert_eq!(result.unwrap(), "0");
    assert_eq!(pool.count_loading_steps(), 2 * TABLE_COUNT, "no table is loaded twice");
}

#[test]
fn virtual_table_is_found_under_case_sensitive_like() {
    let mut volume = Volume::create("PRAGMA case_sensitive_like = ON; CREATE TABLE job (name)");
    let mut other = Volume::open(volume.source.clone(), None);
    other.query("CREATE VIRTUAL TABLE text USING fts5(body)");
    // Only a connection that knows of a virtual table commits with this option.
    let options = RunOptions { discard_changes: true, ..RunOptions::default() };
    let script = create_script("INSERT INTO text VALUES ('a')");
    assert!(volume.connection.run_script(&script, &options).unwrap().changes.is_some());
}
