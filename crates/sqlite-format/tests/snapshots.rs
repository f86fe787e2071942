//! Compares the differences that pages show with those that SQLite's queries show.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::executor::block_on;
use lazypage_core::{
    Error, PageIndex, PageSet,
    script::{RowidSet, Value},
};
use lazypage_sqlite_format::snapshots::{
    Database, Failure, PageSource, RecordChanges, SnapshotComparison,
};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rusqlite::Connection;

const PAGE_BYTES: usize = 512;
const TABLES: [&str; 2] = ["plain", "keyed"];

#[derive(Clone)]
struct File(Vec<Bytes>);

impl PageSource for File {
    fn get_page_count(&self) -> u32 {
        self.0.len() as u32
    }

    async fn read_pages(&self, indexes: &[PageIndex]) -> Result<Vec<Bytes>, Error> {
        Ok(indexes.iter().map(|&index| self.0[index as usize].clone()).collect())
    }
}

type Rows = BTreeSet<(i64, String)>;

fn read_rows(connection: &Connection, table: &str) -> Rows {
    let mut statement = connection.prepare(&format!("SELECT number, body FROM {table}")).unwrap();
    let rows = statement.query_map([], |row| Ok((row.get(0)?, row.get(1)?)));
    rows.unwrap().map(Result::unwrap).collect()
}

fn generate_sql(rng: &mut StdRng) -> String {
    let (table, first) = (TABLES.choose(rng).unwrap(), rng.random_range(-200..800));
    let last = first + [0, 0, 3, 300].choose(rng).unwrap();
    let (length, stamp) = ([5, 40, 2000].choose(rng).unwrap(), rng.random_range(100..999));
    match rng.random_range(0..20) {
        0 => "VACUUM".into(),
        1..4 => format!("DELETE FROM {table} WHERE number BETWEEN {first} AND {last}"),
        // The size stays, so SQLite overwrites only the last overflow page of a long value.
        4..12 => format!(
            "UPDATE {table} SET body = substr(body, 1, length(body) - 3) || {stamp}
            WHERE number BETWEEN {first} AND {last}"
        ),
        _ => format!(
            "WITH RECURSIVE series(n) AS (SELECT {first} UNION ALL SELECT n + 1 FROM series WHERE n < {last})
            REPLACE INTO {table} SELECT n, printf('%.{length}c', 'x') || {stamp} FROM series"
        ),
    }
}

/// Returns the changes of both tables from their whole trees, and those of `rowids` in the first.
async fn compare_files(files: [File; 2], rowids: &RowidSet) -> Result<Vec<RecordChanges>, Failure> {
    let [old, new] = files;
    let indexes = 0..old.0.len().max(new.0.len());
    let changed = indexes.filter(|&index| old.0.get(index) != new.0.get(index));
    let changed_pages = PageSet::from_iter(changed.map(|index| index as u32));
    let databases = [Database::open(old).await?, Database::open(new).await?];
    let old_schema = databases[0].read_schema(&databases[0].find_schema_pages().await?).await?;
    let new_schema = databases[1].read_schema(&databases[1].find_schema_pages().await?).await?;
    let (_, tables) = old_schema.compare_entries(&new_schema, |_| false)?;
    let roots =
        Vec::from_iter(tables.iter().map(|(old, new)| [old.map_or(0, |old| old.root), new.root]));
    let create_comparison = || SnapshotComparison::new(&databases, 8 << 20);
    let mut changes = create_comparison().compare_tables(&roots, &changed_pages).await?;
    let first_roots = *roots.first().ok_or(Failure::Malformed)?;
    changes.push(create_comparison().compare_rows(first_roots, rowids).await?);
    Ok(changes)
}

fn convert_changes(changes: &RecordChanges) -> [Rows; 2] {
    changes.each_ref().map(|records| {
        let rows = records.iter().map(|record| match (record.rowid, &record.values[..]) {
            (Some(number), &[_, Value::Text(ref body)])
            | (None, &[Value::Integer(number), Value::Text(ref body)]) => (number, body.clone()),
            _ => panic!("unexpected record {record:?}"),
        });
        rows.collect()
    })
}

#[test]
fn generated_changes_are_found_and_damaged_pages_cause_no_panic() {
    for seed in 0..6 {
        let (rng, path) =
            (&mut StdRng::seed_from_u64(seed), tempfile::NamedTempFile::new().unwrap());
        let connection = Connection::open(&path).unwrap();
        let schema = format!(
            "PRAGMA page_size = {PAGE_BYTES}; PRAGMA auto_vacuum = {}; PRAGMA encoding = '{}';
            PRAGMA synchronous = OFF; PRAGMA journal_mode = OFF;
            CREATE TABLE plain (number INTEGER PRIMARY KEY, body);
            CREATE TABLE keyed (number PRIMARY KEY, body) WITHOUT ROWID;
            CREATE INDEX plain_by_length ON plain (length(body))",
            seed % 3,
            if seed == 5 { "UTF-16be" } else { "UTF-8" },
        );
        connection.execute_batch(&schema).unwrap();
        let read_snapshot = || {
            let pages = std::fs::read(&path)
                .unwrap()
                .chunks(PAGE_BYTES)
                .map(Bytes::copy_from_slice)
                .collect();
            (File(pages), TABLES.map(|table| read_rows(&connection, table)))
        };
        let (mut old_file, mut old_rows) = read_snapshot();
        for _ in 0..120 {
            let sql = generate_sql(rng);
            connection.execute_batch(&sql).unwrap();
            let (file, rows) = read_snapshot();
            let rowids = RowidSet::from_iter(
                (0..8).map(|_| rng.random_range(-200..1000)).map(|first| first..=first + 60),
            );
            let changes =
                block_on(compare_files([old_file.clone(), file.clone()], &rowids)).unwrap();
            let mut expected =
                Vec::from_iter(old_rows.iter().zip(&rows).map(|(old, new)| [old - new, new - old]));
            let select_rows =
                |rows: Rows| rows.into_iter().filter(|row| rowids.contains(row.0)).collect();
            expected.push(expected[0].clone().map(select_rows));
            assert!(changes.iter().map(convert_changes).eq(expected), "seed {seed}: {sql}");

            let mut damaged = file.clone();
            for _ in 0..3 {
                let index = rng.random_range(0..damaged.0.len().min(8));
                let mut page = damaged.0[index].to_vec();
                let end = *[16, 128, PAGE_BYTES].choose(rng).unwrap();
                page[rng.random_range(0..end)] = rng.random();
                damaged.0[index] = page.into();
            }
            let result = block_on(compare_files([old_file, damaged], &rowids));
            assert!(!matches!(result, Err(Failure::Source(_))));
            (old_file, old_rows) = (file, rows);
        }
    }
}

/// Returns the files before and after `change_sql`.
fn create_files(setup_sql: &str, change_sql: &str) -> [File; 2] {
    let path = tempfile::NamedTempFile::new().unwrap();
    let connection = Connection::open(&path).unwrap();
    let pragmas = format!("PRAGMA page_size = {PAGE_BYTES}; PRAGMA secure_delete = ON");
    connection.execute_batch(&pragmas).unwrap();
    [setup_sql, change_sql].map(|sql| {
        connection.execute_batch(sql).unwrap();
        File(std::fs::read(&path).unwrap().chunks(PAGE_BYTES).map(Bytes::copy_from_slice).collect())
    })
}

fn build_series(row_count: usize) -> String {
    format!("WITH series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {row_count})")
}

#[test]
fn freed_overflow_pages_cause_no_read_of_unchanged_leaves() {
    let setup_sql = format!(
        "CREATE TABLE reading AS {} SELECT 'unchanged' FROM series;
        CREATE TABLE draft AS {} SELECT randomblob(9000) FROM series",
        build_series(1000),
        build_series(30),
    );
    let mut files = create_files(&setup_sql, "DROP TABLE draft");
    // The comparison fails if it reads the cells of one of these leaves.
    let is_leaf = |page: &&mut Bytes| page[0] == 13 && page.ends_with(b"unchanged");
    for File(pages) in &mut files {
        let leaf = pages.iter_mut().rfind(is_leaf).unwrap();
        *leaf = [&leaf[..3], &[0xff; PAGE_BYTES - 3]].concat().into();
    }
    let changes = block_on(compare_files(files, &RowidSet::default())).unwrap();
    assert!(changes.iter().flatten().all(Vec::is_empty));
}

#[test]
fn records_of_any_width_are_limited_by_their_memory() {
    const MAX_DECODED_BYTES: usize = 30 << 20;
    for column_count in [30, 300, 2000] {
        let columns = Vec::from_iter((0..column_count).map(|index| format!("c{index}"))).join(", ");
        let setup_sql = format!("CREATE TABLE wide ({columns})");
        let max_row_count = MAX_DECODED_BYTES / (column_count * size_of::<Value>());
        for (row_count, is_listed) in [(max_row_count * 3 / 4, true), (max_row_count + 1, false)] {
            let sql =
                format!("{} INSERT INTO wide (c0) SELECT 1 FROM series", build_series(row_count));
            match block_on(compare_files(create_files(&setup_sql, &sql), &RowidSet::default())) {
                Ok(changes) => assert!(is_listed && changes[0][1].len() == row_count),
                Err(failure) => assert!(!is_listed && matches!(failure, Failure::TooLarge)),
            }
        }
    }
}
