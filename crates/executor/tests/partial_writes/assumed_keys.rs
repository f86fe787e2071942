//! Writes that assume a unique key to be unused, on generated schemas.

use std::collections::BTreeSet;

use lazypage_core::ErrorKind;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::Database;

/// The definition of a unique index, and an expression that is equal for equal keys.
const UNIQUE_KEYS: [(&str, &str); 8] = [
    ("(serial)", "serial"),
    ("(serial COLLATE NOCASE)", "lower(serial)"),
    ("(serial COLLATE RTRIM DESC)", "rtrim(serial)"),
    ("(lower(serial))", "lower(serial)"),
    ("(kind, serial)", "kind || serial"),
    ("(serial) WHERE kind = 1", "iif(kind = 1, serial, NULL)"),
    ("(upper_serial)", "upper(serial)"),
    ("(number)", "number + 0.0"),
];

/// The columns of a table's primary key, and its options.
const PRIMARY_KEYS: [(&str, &str); 3] =
    [("id", ""), ("id", "WITHOUT ROWID"), ("shelf, id DESC", "WITHOUT ROWID")];

/// Each reads the rows of the owner 5, which the primary key does not find.
const SOURCES: [&str; 6] = [
    "part NOT INDEXED WHERE +owner = 5",
    "part INDEXED BY part_by_owner WHERE owner = 5",
    "part INDEXED BY covering WHERE owner = 5",
    "part WHERE (owner = 5 AND kind = 1) OR (owner = 5 AND +kind = 0) OR owner < 0",
    "(SELECT 5 AS chosen) LEFT JOIN part ON owner = chosen",
    "(SELECT 5 AS chosen) RIGHT JOIN part ON owner = chosen WHERE owner = 5",
];

fn create_database(random: &mut StdRng, index_sql: &str) -> Database {
    let (key_columns, options) = PRIMARY_KEYS.choose(random).unwrap();
    let encoding = ["UTF-8", "UTF-16le"].choose(random).unwrap();
    Database::create_from_sql(&format!(
        "PRAGMA encoding = '{encoding}';
        CREATE TABLE part (id INTEGER, serial TEXT, number, owner INT, kind INT, shelf DEFAULT 1,
            upper_serial AS (upper(serial)), PRIMARY KEY ({key_columns})) {options};
        CREATE UNIQUE INDEX unique_key ON part {index_sql};
        CREATE INDEX part_by_owner ON part (owner);
        CREATE INDEX covering ON part (owner, kind, serial, number);
        WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 300)
        INSERT INTO part SELECT 2 * n, 'Serial' || n, n, n % 25, n % 2, 1 FROM series"
    ))
}

/// Returns a copy of `complete` with the pages that `query` reads, which are fewer than those of a pin.
/// It lacks each other page for which `is_missing` returns true.
fn create_sparse_reader(
    complete: &Database,
    query: &str,
    mut is_missing: impl FnMut() -> bool,
) -> Database {
    let mut tracer = complete.fork_database();
    tracer.0.start_page_trace();
    tracer.run_sql(query).unwrap();
    let (read_pages, volume) = (tracer.0.take_page_trace(), tracer.0.get_source().volume.clone());
    let indexes = 0..volume.get_head().page_count;
    let missing = indexes.filter(|&index| !read_pages.contains(index) && is_missing());
    Database::open(volume, missing.collect())
}

/// With `may_collide`, the write can take a key of an initial row of the owner 5.
fn generate_write(random: &mut StdRng, step: u32, may_collide: bool) -> String {
    let other = 5 + 25 * random.random_range(0..12);
    let [takes_id, takes_key] = [0.3, 0.8].map(|share| may_collide && random.random_bool(share));
    let id = if takes_id { 2 * other } else { 1 + 26 * step };
    let number = if takes_key { other } else { 1000 + step };
    let serials =
        [format!("Serial{number}"), format!("SERIAL{number}"), format!("Serial{number} ")];
    let (serial, kind) = (serials.choose(random).unwrap(), other % 2);
    let target = *[1 + 26 * random.random_range(0..=step), 10, 60].choose(random).unwrap();
    match random.random_range(0..7) {
        0 => format!("UPDATE part SET serial = '{serial}', number = {number} WHERE id = {target}"),
        1 => format!("UPDATE part SET id = {id} WHERE id = {target}"),
        2 => format!("UPDATE part SET kind = 1 - kind, serial = serial WHERE id = {target}"),
        3 => format!("DELETE FROM part WHERE id = {target}"),
        _ => format!("INSERT INTO part VALUES ({id}, '{serial}', {number}.0, 5, {kind}, 1)"),
    }
    .replace("WHERE", "WHERE shelf = 1 AND")
}

#[test]
fn no_query_shows_two_rows_with_one_key() {
    let seed_count = std::env::var("LAZYPAGE_SEED_COUNT").map_or(500, |text| text.parse().unwrap());
    let (mut violation_count, mut answer_count) = (0, 0);
    for seed in 0..seed_count {
        let random = &mut StdRng::seed_from_u64(seed);
        let (index_sql, key_sql) = UNIQUE_KEYS.choose(random).unwrap();
        let mut complete = create_database(random, index_sql);
        let source = SOURCES.choose(random).unwrap();
        let query = format!("SELECT id, {key_sql} FROM {source} ORDER BY +id");
        let mut device = create_sparse_reader(&complete, &query, || random.random_bool(0.7));
        let mut has_only_inserted = true;
        for step in 0..20 {
            let sql = generate_write(random, step, step >= 6);
            let context = format!("seed {seed}: {index_sql}: {query} after {sql}");
            if let Err(error) = device.run_sql(&sql) {
                let is_violation = complete.fork_database().run_sql(&sql).is_err();
                assert!(error.kind == ErrorKind::NotResident || is_violation, "{context}: {error}");
                continue;
            }
            if random.random_bool(0.2) {
                device.reopen_connection();
            }
            has_only_inserted &= sql.starts_with("INSERT");
            let is_violation = complete.run_sql(&sql).is_err();
            let (result, tables) = (device.run_sql(&query), device.0.list_duplicated_tables());
            let is_reported = !tables.unwrap().is_empty();
            assert!(is_violation || !is_reported, "{context}");
            assert!(is_reported || result.is_ok() || !has_only_inserted, "{context}");
            match result {
                // A deletion can empty a leaf that has no resident sibling.
                Err(error) => assert!(
                    error.kind == ErrorKind::NotResident && (is_violation || !has_only_inserted),
                    "{context}: {error}"
                ),
                Ok(rows) if is_violation => {
                    for column in 0..2 {
                        let keys = rows.iter().map(|row| row[column].to_string());
                        let keys = Vec::from_iter(keys.filter(|key| key != "NULL"));
                        assert_eq!(BTreeSet::from_iter(&keys).len(), keys.len(), "{context}");
                    }
                }
                Ok(rows) => {
                    assert_eq!(rows, complete.run_sql(&query).unwrap(), "{context}");
                    answer_count += 1;
                }
            }
            if is_violation {
                violation_count += 1;
                break;
            }
        }
    }
    println!("{violation_count} undetected violations, {answer_count} answers");
    assert!(violation_count > seed_count / 4 && answer_count > 5 * seed_count);
}

/// The definition of a unique index, two indexes that each have a part of it, and those parts.
const SPLIT_KEYS: [[&str; 5]; 10] = [
    ["(job, tag)", "(owner, job)", "job", "(owner, tag)", "tag"],
    ["(tag COLLATE NOCASE, job DESC)", "(owner, job)", "job", "(owner, tag)", "tag"],
    ["(job, lower(tag))", "(owner, job)", "job", "(owner, lower(tag))", "lower(tag)"],
    ["(job, lower(tag))", "(owner, job)", "job", "(owner, tag)", "tag"],
    ["(job || tag)", "(owner, job)", "job", "(owner, tag)", "tag"],
    ["(label)", "(owner, job)", "job", "(owner, tag)", "tag"],
    ["(stored_label, shelf)", "(owner, job)", "job", "(owner, tag, shelf)", "tag"],
    ["(job, tag) WHERE kind = 1 AND job > 0", "(owner, job)", "job", "(owner, kind, tag)", "tag"],
    ["(job, tag) WHERE kind > 0", "(owner, job) WHERE kind > 0", "job", "(owner, tag)", "tag"],
    ["(kind, job, tag)", "(owner, job, tag) WHERE kind = 1", "kind", "(owner)", "owner"],
];

#[test]
fn no_query_combines_a_duplicate_key_from_several_indexes() {
    let mut random = StdRng::seed_from_u64(0);
    for [unique_sql, first_sql, first_part, second_sql, second_part] in SPLIT_KEYS {
        for (key_columns, options) in PRIMARY_KEYS {
            let complete = Database::create_from_sql(&format!(
                "CREATE TABLE link (id INTEGER, job REAL, tag TEXT, owner INT, kind INT, shelf,
                    label AS (job || tag), stored_label AS (tag || '-' || job) STORED,
                    PRIMARY KEY ({key_columns})) {options};
                CREATE UNIQUE INDEX unique_key ON link {unique_sql};
                CREATE INDEX first ON link {first_sql};
                CREATE INDEX second ON link {second_sql};
                WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series LIMIT 400)
                INSERT INTO link SELECT 2 * n, 1 + n / 20, 'tag' || (n % 20), n % 7, 1, 1 FROM series"
            ));
            let condition = first_sql.split_once("WHERE").map_or("1", |(_, condition)| condition);
            let first_query = format!(
                "SELECT id, {first_part} AS first_part FROM link INDEXED BY first
                WHERE owner = 5 AND {condition}"
            );
            let second_query = format!(
                "SELECT id, {second_part} AS second_part FROM link INDEXED BY second WHERE owner = 5"
            );
            let queries = [
                format!("{first_query} UNION ALL {second_query} ORDER BY 1, 2"),
                format!(
                    "WITH early AS MATERIALIZED ({second_query}), late AS MATERIALIZED ({first_query})
                    SELECT * FROM early JOIN late USING (id) ORDER BY id"
                ),
            ];
            let mut assumed_count = 0;
            for round in 0..16 {
                let query = queries.choose(&mut random).unwrap();
                let mut device = create_sparse_reader(&complete, query, || true);
                // A valid key shares its job with a row of the owner 5.
                let is_duplicate = round % 2 == 0;
                let other = 5 + 7 * random.random_range(0..50);
                let (job, tag) = (1 + other / 20, other % 20);
                let tag = format!("tag{}", if is_duplicate { tag } else { tag + 20 });
                let sql = format!("INSERT INTO link VALUES (9001, {job}, '{tag}', 5, 1, 1)");
                let context = format!("{unique_sql} {options}: {query} after {sql}");
                if let Err(error) = device.run_sql(&sql) {
                    assert!(is_duplicate && error.kind != ErrorKind::NotResident, "{context}");
                    continue;
                }
                let (result, tables) = (device.run_sql(query), device.0.list_duplicated_tables());
                assert_eq!(tables.unwrap().len(), usize::from(is_duplicate), "{context}");
                if is_duplicate {
                    assumed_count += 1;
                    assert_eq!(result.expect_err(&context).kind, ErrorKind::NotResident);
                } else {
                    let mut expected = complete.fork_database();
                    expected.run_sql(&sql).unwrap();
                    assert_eq!(result.expect(&context), expected.run_sql(query).unwrap());
                }
            }
            assert!(assumed_count > 0, "{unique_sql} {options}");
        }
    }
}
