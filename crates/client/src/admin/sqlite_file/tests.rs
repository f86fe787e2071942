//! Compares `SqliteFile` with SQLite itself on files in every state that a writer can leave.

use std::fs;

use proptest::prelude::*;
use rusqlite::Connection;
use tempfile::TempDir;

use super::*;

const INSERT_ROWS: &str = "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series \
    WHERE n < 500) INSERT INTO item (value, padding) SELECT n, randomblob(700) FROM series";
/// The row count and the sum of values after one `INSERT_ROWS`.
const INITIAL_TOTALS: (i64, i64) = (500, 125_250);

fn create_database(pragmas: &str) -> (TempDir, PathBuf, Connection) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("source.db");
    let connection = Connection::open(&path).unwrap();
    let schema = "CREATE TABLE item (id INTEGER PRIMARY KEY, value INTEGER, padding BLOB)";
    connection.execute_batch(&format!("{pragmas}; {schema}; {INSERT_ROWS}")).unwrap();
    (directory, path, connection)
}

fn open_file(path: &Path) -> Result<SqliteFile, SourceError> {
    SqliteFile::open(path, Duration::from_millis(50))
}

fn read_all_pages(file: &SqliteFile) -> Vec<u8> {
    let page_size = file.get_page_size() as usize;
    let mut bytes = vec![0xff; file.get_page_count() as usize * page_size];
    for (chunk_index, chunk) in bytes.chunks_mut(7 * page_size).enumerate() {
        file.read_pages(chunk_index as u32 * 7, chunk).unwrap();
    }
    file.verify_unchanged().unwrap();
    bytes
}

fn query_totals(file: &SqliteFile) -> (i64, i64) {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("copy.db");
    fs::write(&path, read_all_pages(file)).unwrap();
    let connection = Connection::open(path).unwrap();
    let query_text = |sql| connection.query_row(sql, [], |row| row.get::<_, String>(0)).unwrap();
    assert_eq!(query_text("PRAGMA integrity_check"), "ok");
    assert_eq!(query_text("PRAGMA journal_mode"), "delete");
    let sql = "SELECT count(*), sum(value) FROM item";
    connection.query_row(sql, [], |row| Ok((row.get(0)?, row.get(1)?))).unwrap()
}

fn read_directory(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = fs::read_dir(directory).unwrap().map(Result::unwrap);
    entries.map(|entry| (entry.file_name().into(), fs::read(entry.path()).unwrap())).collect()
}

/// Copies the files as a crash would leave them: no process holds a lock on the copy.
fn copy_as_crashed(directory: &TempDir) -> (TempDir, PathBuf) {
    let copy = TempDir::new().unwrap();
    for (name, bytes) in read_directory(directory.path()) {
        fs::write(copy.path().join(name), bytes).unwrap();
    }
    let path = copy.path().join("source.db");
    (copy, path)
}

#[test]
fn refuses_a_truncated_database_that_has_a_side_file() {
    let grow_and_free = format!("BEGIN; {INSERT_ROWS}; DELETE FROM item WHERE id > 500; COMMIT");
    for (pragmas, sql) in [
        ("PRAGMA journal_mode = WAL", format!("PRAGMA wal_checkpoint(TRUNCATE); {grow_and_free}")),
        ("PRAGMA cache_size = 5", "BEGIN; UPDATE item SET value = 0 WHERE id < 100".into()),
    ] {
        let (directory, _, connection) = create_database(pragmas);
        connection.execute_batch(&sql).unwrap();
        let (_copy, path) = copy_as_crashed(&directory);
        let complete = open_file(&path).unwrap();
        assert!(complete.overlay.is_some(), "{pragmas}");
        assert_eq!(query_totals(&complete), INITIAL_TOTALS);

        let bytes = fs::read(&path).unwrap();
        fs::write(&path, &bytes[..bytes.len() / 2]).unwrap();
        assert!(matches!(open_file(&path), Err(SourceError::Truncated { .. })), "{pragmas}");
    }
}

#[test]
fn returns_a_rollback_journal_database_byte_for_byte() {
    for page_size in (9..=16).map(|exponent| 1u32 << exponent) {
        let (_directory, path, _) = create_database(&format!("PRAGMA page_size = {page_size}"));
        let file = open_file(&path).unwrap();
        assert_eq!(file.get_page_size(), page_size);
        assert!(read_all_pages(&file) == fs::read(&path).unwrap());
    }
}

#[test]
fn applies_committed_wal_frames_and_creates_no_file() {
    let (directory, _, connection) = create_database("PRAGMA journal_mode = WAL");
    connection.execute_batch("UPDATE item SET value = 2; PRAGMA cache_size = 5").unwrap();
    connection.execute_batch(&format!("BEGIN; UPDATE item SET value = 9; {INSERT_ROWS}")).unwrap();
    let (copy, path) = copy_as_crashed(&directory);
    fs::remove_file(copy.path().join("source.db-shm")).unwrap();
    let files_before = read_directory(copy.path());
    assert_eq!(query_totals(&open_file(&path).unwrap()), (500, 1000));
    assert!(read_directory(copy.path()) == files_before);
}

#[test]
fn ignores_frames_from_before_a_wal_restart() {
    let (directory, _, connection) = create_database("PRAGMA journal_mode = WAL");
    let sql = "UPDATE item SET value = 1; PRAGMA wal_checkpoint(RESTART);
        UPDATE item SET value = 2 WHERE id = 1";
    connection.execute_batch(sql).unwrap();
    let (_copy, path) = copy_as_crashed(&directory);
    assert_eq!(query_totals(&open_file(&path).unwrap()), (500, 501));
}

#[test]
fn keeps_its_snapshot_while_a_wal_writer_commits_and_checkpoints() {
    for preparation in ["SELECT 1", "PRAGMA wal_checkpoint(PASSIVE)"] {
        let (_directory, path, connection) = create_database("PRAGMA journal_mode = WAL");
        connection.busy_timeout(Duration::ZERO).unwrap();
        connection.execute_batch(preparation).unwrap();
        let file = open_file(&path).unwrap();
        for _ in 0..3 {
            let sql = "UPDATE item SET value = value + 1; PRAGMA wal_checkpoint(TRUNCATE)";
            connection.execute_batch(sql).unwrap();
        }
        assert_eq!(query_totals(&file), INITIAL_TOTALS);
    }
}

#[test]
fn undoes_the_transaction_in_a_hot_journal() {
    for pragmas in ["synchronous = FULL", "synchronous = OFF", "page_size = 512"] {
        let (directory, path, connection) = create_database(&format!("PRAGMA {pragmas}"));
        let committed_bytes = fs::read(&path).unwrap();
        let sql = format!("PRAGMA cache_size = 5; BEGIN; UPDATE item SET value = 0; {INSERT_ROWS}");
        connection.execute_batch(&sql).unwrap();
        let (copy, path) = copy_as_crashed(&directory);
        let files_before = read_directory(copy.path());
        assert!(fs::read(&path).unwrap() != committed_bytes);
        assert!(read_all_pages(&open_file(&path).unwrap()) == committed_bytes);
        assert!(read_directory(copy.path()) == files_before);
    }
}

#[test]
fn ignores_a_persistent_journal_and_that_of_a_live_writer() {
    let (_directory, path, connection) = create_database("PRAGMA journal_mode = PERSIST");
    assert_eq!(query_totals(&open_file(&path).unwrap()), INITIAL_TOTALS);
    connection.execute_batch("BEGIN; UPDATE item SET value = 0 WHERE id = 1").unwrap();
    assert_eq!(query_totals(&open_file(&path).unwrap()), INITIAL_TOTALS);
}

#[cfg(target_os = "linux")]
#[test]
fn excludes_and_is_excluded_by_a_rollback_journal_writer() {
    let (_directory, path, connection) = create_database("PRAGMA journal_mode = DELETE");
    connection.busy_timeout(Duration::ZERO).unwrap();
    let file = open_file(&path).unwrap();
    assert!(connection.execute_batch("DELETE FROM item").is_err());
    drop(file);
    connection.execute_batch("BEGIN EXCLUSIVE").unwrap();
    assert!(matches!(open_file(&path), Err(SourceError::Locked)));
}

#[test]
fn detects_a_writer_that_ignores_locks() {
    let (_directory, path, _) = create_database("SELECT 1");
    let file = open_file(&path).unwrap();
    fs::write(&path, [0; 4096]).unwrap();
    assert!(matches!(file.verify_unchanged(), Err(SourceError::Modified)));
    assert!(matches!(file.read_pages(9, &mut [0; 4096]), Err(SourceError::Modified)));
}

#[test]
fn takes_the_page_count_of_a_legacy_file_from_its_size() {
    let (_directory, path, _) = create_database("SELECT 1");
    let mut bytes = fs::read(&path).unwrap();
    bytes[28..32].copy_from_slice(&3u32.to_be_bytes());
    bytes[92..96].fill(0);
    fs::write(&path, bytes).unwrap();
    assert_eq!(query_totals(&open_file(&path).unwrap()), INITIAL_TOTALS);
}

#[test]
fn names_the_cause_for_other_files() {
    let (directory, path, _) = create_database("SELECT 1");
    let database_bytes = fs::read(&path).unwrap();
    let cases: [(&[u8], &str); 5] = [
        (b"CREATE TABLE item (id);\r\n", "text file"),
        (b"\x1f\x8b\x08\0", "gzip"),
        (&[1; 4096], "encrypted"),
        (&database_bytes[..50], "truncated"),
        (&database_bytes[..8192], "truncated"),
    ];
    for (bytes, expected_cause) in cases {
        fs::write(&path, bytes).unwrap();
        let message = open_file(&path).err().unwrap().to_string();
        assert!(message.contains(expected_cause), "{message}");
    }
    assert!(matches!(open_file(directory.path()), Err(SourceError::NotRegularFile)));
    fs::write(&path, []).unwrap();
    assert_eq!(open_file(&path).unwrap().get_page_count(), 0);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn mutated_files_never_panic(
        is_wal: bool,
        mutations in prop::collection::vec((0..3usize, 0..600usize, any::<u8>()), 1..6),
        side_file_bytes in 0..400_000usize,
    ) {
        let journal_mode = if is_wal { "WAL" } else { "DELETE" };
        let pragmas = format!("PRAGMA synchronous = OFF; PRAGMA journal_mode = {journal_mode}");
        let (directory, _, connection) = create_database(&pragmas);
        connection.execute_batch("PRAGMA cache_size = 5; BEGIN; UPDATE item SET value = 0")?;
        let (copy, path) = copy_as_crashed(&directory);
        let mut files: Vec<_> = read_directory(copy.path()).into_iter().collect();
        let file_count = files.len();
        for (file_index, offset, byte) in mutations {
            files[file_index % file_count].1[offset] = byte;
        }
        files[file_count - 1].1.truncate(side_file_bytes);
        for (name, bytes) in files {
            fs::write(copy.path().join(name), bytes)?;
        }
        if let Ok(file) = open_file(&path) {
            let page_count = file.get_page_count().min(200) as usize;
            prop_assert!(file.read_pages(0, &mut vec![0; page_count * file.get_page_size() as usize]).is_ok());
        }
    }
}
