//! No commit leaves a deleted value in the pages.

use std::collections::BTreeSet;
use std::ffi::c_int;

use lazypage_core::PageSize;
use lazypage_vfs::{MemorySource, with_environment};
use rand::prelude::*;
use rusqlite::{Connection, ffi};

use crate::support::{connect_to, create_volume, export_volume, query_rows};

/// Returns each number that follows `secret` in `bytes`, and ends with `;`.
fn find_secrets(bytes: &[u8]) -> BTreeSet<&[u8]> {
    let is_secret = |window: &&[u8]| {
        window.starts_with(b"secret")
            && window.ends_with(b";")
            && window[6..11].iter().all(u8::is_ascii_digit)
    };
    bytes.windows(12).filter(is_secret).collect()
}

fn generate_statement(random: &mut StdRng, secret_count: &mut u32) -> String {
    let table = ["note", "tag"].choose(random).unwrap();
    let id = random.random_range(0..150);
    *secret_count += 1;
    let repeat_count = [1, 1, 3, 20, 100, 900].choose(random).unwrap();
    let text = format!("secret{secret_count:05};").repeat(*repeat_count);
    // Lengths that differ by less than 4 bytes leave fragments.
    let body = format!("'{text}{}'", "-".repeat(random.random_range(0..6)));
    match random.random_range(0..100) {
        0..60 => format!("REPLACE INTO {table} VALUES ({id}, {body})"),
        60..75 => format!("UPDATE {table} SET body = {body} WHERE id = {id}"),
        75..78 => format!("UPDATE {table} SET body = replace(body, '-', '+')"),
        78..92 => format!("DELETE FROM {table} WHERE id BETWEEN {id} AND {id} + 8"),
        92..99 => format!(
            "SAVEPOINT draft; DELETE FROM {table} WHERE id > {id};
            REPLACE INTO {table} VALUES ({id}, {body}); ROLLBACK TO draft; RELEASE draft"
        ),
        _ => format!("DELETE FROM {table}"),
    }
}

#[test]
fn random_transactions_leave_no_deleted_value() {
    for seed in 0..18 {
        let (mut random, mut secret_count) = (StdRng::seed_from_u64(seed), 0);
        let page_size = [512, 1024, 4096][seed as usize % 3];
        let (auto_vacuum, cache_size) = (seed / 3 % 3, [5, 2000][seed as usize / 9]);
        let source = MemorySource::new(PageSize::new(page_size).unwrap(), &[]);
        let (connection, model) = (connect_to(&source), Connection::open_in_memory().unwrap());
        let mut reserved_bytes: c_int = [0, 13][seed as usize % 2];
        // SAFETY: the connection is open, and this file control takes an integer.
        let code = unsafe {
            let (operation, argument) = (ffi::SQLITE_FCNTL_RESERVE_BYTES, &raw mut reserved_bytes);
            ffi::sqlite3_file_control(
                connection.handle(),
                c"main".as_ptr(),
                operation,
                argument.cast(),
            )
        };
        assert_eq!(code, ffi::SQLITE_OK);
        let mut sql = format!(
            "PRAGMA auto_vacuum = {auto_vacuum}; PRAGMA cache_size = {cache_size};
            PRAGMA secure_delete = OFF; CREATE TABLE note (id INTEGER PRIMARY KEY, body UNIQUE);
            CREATE TABLE tag (id PRIMARY KEY, body) WITHOUT ROWID; VACUUM"
        );
        for step in 0..40 {
            connection.execute_batch(&sql).unwrap();
            model.execute_batch(&sql).unwrap();
            if random.random_ratio(1, 5) {
                query_rows(&connection, "PRAGMA incremental_vacuum(7)").unwrap();
            }
            let query = "SELECT * FROM note UNION ALL SELECT * FROM tag ORDER BY 1, 2";
            let expected_rows = query_rows(&model, query).unwrap();
            let rows = query_rows(&export_volume(&source).0, query).unwrap();
            assert!(rows == expected_rows, "seed {seed}, step {step}: the rows differ");
            let (file, row_text) = (source.export_file(), format!("{rows:?}"));
            assert_eq!(file[20] > 0, seed % 2 == 1, "the reserved bytes of seed {seed}");
            let deleted_count = (&find_secrets(&file) - &find_secrets(row_text.as_bytes())).len();
            assert_eq!(deleted_count, 0, "seed {seed}, step {step}");
            let statements = (0..[1, 3, 30][random.random_range(0..3)])
                .map(|_| generate_statement(&mut random, &mut secret_count) + ";");
            sql = format!("BEGIN; {} COMMIT", String::from_iter(statements));
        }
    }
}

#[test]
fn fragment_of_a_deleted_value_is_erased() {
    let (source, connection) = create_volume(
        "CREATE TABLE note (body); INSERT INTO note VALUES ('first'), ('second@@@'), ('third')",
    );
    let sql = "BEGIN; DELETE FROM note WHERE rowid = 2; INSERT INTO note VALUES ('fourth'); COMMIT";
    connection.execute_batch(sql).unwrap();
    let leaf = &source.export_file()[4096..];
    assert_eq!(leaf[7], 3, "the page has a fragment");
    assert!(!leaf.contains(&b'@'));
}

#[test]
fn freed_pages_do_not_count_towards_the_limit() {
    let (source, connection) = create_volume(
        "CREATE TABLE photo (body);
        INSERT INTO photo VALUES (replace(hex(zeroblob(1000000)), '00', 'secret00001;'))",
    );
    with_environment(|environment| environment.max_dirty_page_count = 10);
    connection.execute_batch("DROP TABLE photo").unwrap();
    assert!(find_secrets(&source.export_file()).is_empty());
    export_volume(&source);
}
