//! Seeded random SQL, through the VFS and on a plain file. Every result must be the same.

use lazypage_core::PageSize;
use lazypage_vfs::{MemorySource, with_environment};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rusqlite::Connection;

use crate::support::{connect_to, export_volume, query_rows};

/// One seed for each combination of page size and `auto_vacuum` mode.
const SEED_COUNT: u64 = 24;
const STATEMENT_COUNT: usize = 400;
const TABLE_COUNT: u32 = 3;

fn generate_statement(random: &mut StdRng) -> String {
    let table = format!("t{}", random.random_range(0..TABLE_COUNT));
    let (first, count) = (random.random_range(0..2000), random.random_range(1..300));
    let (modulus, length) = (random.random_range(1..9), 1 << random.random_range(0..13));
    let series = format!(
        "WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n LIMIT {count})"
    );
    match random.random_range(0..32) {
        0..=2 => {
            let suffix = if random.random() { "WITHOUT ROWID" } else { "" };
            format!("CREATE TABLE {table} (id INTEGER PRIMARY KEY, number, text) {suffix}")
        }
        3 if random.random_ratio(1, 3) => format!("DROP TABLE {table}"),
        4 => format!("CREATE INDEX {table}_index ON {table} (number, text)"),
        5 => format!("DROP INDEX {table}_index"),
        6 => format!("ALTER TABLE {table} ADD COLUMN extra{modulus} DEFAULT {first}"),
        7..=12 => {
            let action =
                ["ABORT", "FAIL", "IGNORE", "REPLACE", "ROLLBACK"][random.random_range(0..5)];
            format!(
                "{series} INSERT OR {action} INTO {table} (id, number, text) SELECT i, i % 97, printf('%0{length}d', i) FROM n"
            )
        }
        13..=15 => format!(
            "UPDATE {table} SET number = number + 1, text = printf('%0{length}d', id) WHERE id % {modulus} = 0"
        ),
        16..=17 => format!("DELETE FROM {table} WHERE id % {modulus} = 0 AND id > {first}"),
        18..=19 => "BEGIN".into(),
        20..=21 => "COMMIT".into(),
        22 => "ROLLBACK".into(),
        23 => "SAVEPOINT a".into(),
        24 => "ROLLBACK TO a".into(),
        25 => "RELEASE a".into(),
        26 => "VACUUM".into(),
        27 => "PRAGMA incremental_vacuum".into(),
        28 => format!("PRAGMA user_version = {first}"),
        _ => format!("SELECT id, number, length(text) FROM {table} ORDER BY text, id"),
    }
}

fn run_seed(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let page_size = 512 << (seed % 8);
    let directory = tempfile::tempdir().unwrap();
    let plain = Connection::open(directory.path().join("plain.db")).unwrap();
    let auto_vacuum = seed % 3;
    let setup =
        format!("PRAGMA page_size = {page_size}; PRAGMA auto_vacuum = {auto_vacuum}; VACUUM");
    plain.execute_batch(&format!("PRAGMA synchronous = OFF; {setup}")).unwrap();
    let source = MemorySource::new(PageSize::new(page_size).unwrap(), &[]);
    // A tiny cache and threshold make SQLite and the VFS spill.
    with_environment(|environment| {
        environment.spill_threshold_bytes = 1 << random.random_range(12..24)
    });
    let connections = [3, 2000].map(|cache_size| {
        let connection = connect_to(&source);
        connection.execute_batch(&format!("{setup}; PRAGMA cache_size = {cache_size}")).unwrap();
        connection
    });

    let mut connection = &connections[0];
    for index in 0..STATEMENT_COUNT {
        if connection.is_autocommit() {
            connection = &connections[random.random_range(0..connections.len())];
        }
        let sql = generate_statement(&mut random);
        // SQLite compiles against its cached schema, so the test refreshes that first.
        query_rows(connection, "SELECT 1 FROM sqlite_schema LIMIT 0").unwrap();
        let [actual, expected] =
            [connection, &plain].map(|connection| query_rows(connection, &sql));
        assert!(actual == expected, "seed {seed}, statement {index}: {sql}: {:?}", actual.err());
    }
    if !connection.is_autocommit() {
        [connection, &plain]
            .iter()
            .for_each(|connection| connection.execute_batch("COMMIT").unwrap());
    }

    let (exported, _directory) = export_volume(&source);
    let queries = (0..TABLE_COUNT).map(|table| format!("SELECT * FROM t{table} ORDER BY id"));
    let headers = [
        "SELECT * FROM sqlite_schema",
        "PRAGMA page_count",
        "PRAGMA user_version",
        "PRAGMA auto_vacuum",
    ];
    for sql in queries.chain(headers.map(String::from)) {
        assert!(query_rows(&exported, &sql) == query_rows(&plain, &sql), "seed {seed}: {sql}");
    }
}

#[test]
fn random_sql_matches_a_plain_file() {
    (0..SEED_COUNT).for_each(run_seed);
}
