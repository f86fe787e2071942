//! Unusual database files, refused pragmas, and temporary files.

use std::time::Duration;

use bytes::Bytes;
use lazypage_core::{ErrorKind, PageSize};
use lazypage_vfs::{DirtyPages, MemorySource, with_environment};
use proptest::prelude::*;
use rusqlite::{Connection, backup::Backup};

use crate::support::{
    ITEMS, connect_to, create_volume, expect_failure, export_volume, query_integer, query_rows,
};

#[test]
fn wal_flagged_file_is_readable_and_writable() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("wal.db");
    Connection::open(&path)
        .unwrap()
        .execute_batch(&format!("PRAGMA journal_mode = WAL; {ITEMS}"))
        .unwrap();
    let file = std::fs::read(path).unwrap();
    assert_eq!(file[18..20], [2, 2]);
    let source = MemorySource::new(PageSize::default(), &file);
    connect_to(&source)
        .execute_batch("PRAGMA journal_mode = WAL; UPDATE item SET value = 1; VACUUM")
        .unwrap();
    assert_eq!(query_integer(&connect_to(&source), "SELECT sum(value) FROM item"), 300);
    export_volume(&source);
}

#[test]
fn legacy_header_without_a_valid_page_count_is_readable_and_writable() {
    let mut file = create_volume(ITEMS).0.export_file();
    file[28..32].copy_from_slice(&2_u32.to_be_bytes());
    file[92] ^= 1;
    let source = MemorySource::new(PageSize::default(), &file);
    connect_to(&source).execute_batch("UPDATE item SET value = 1").unwrap();
    assert_eq!(query_integer(&export_volume(&source).0, "SELECT sum(value) FROM item"), 300);
}

#[test]
fn another_page_size_and_journal_mode_off_are_refused_with_advice() {
    let (source, mut connection) = create_volume(ITEMS);
    let head = source.get_head();
    for (sql, advice) in
        [("PRAGMA page_size = 8192", "export the volume"), ("PRAGMA journal_mode = of", "MEMORY")]
    {
        assert!(connection.execute_batch(sql).unwrap_err().to_string().contains(advice));
    }
    let other = Connection::open_in_memory().unwrap();
    other.execute_batch("PRAGMA page_size = 1024; CREATE TABLE other (a)").unwrap();
    assert!(
        Backup::new(&other, &mut connection)
            .unwrap()
            .run_to_completion(100, Duration::ZERO, None)
            .is_err()
    );
    assert_eq!(
        (source.get_head(), query_integer(&connection, "SELECT count(*) FROM item")),
        (head, 300)
    );
    connection.execute_batch("PRAGMA page_size = 4096; VACUUM").unwrap();
}

#[test]
fn volume_grows_through_the_lock_byte_page() {
    const LOCK_BYTE_PAGE_INDEX: u32 = 1 << 18;
    let (source, connection) = create_volume(ITEMS);
    // Unreferenced zero pages bring the volume to just below 1 GiB, without using memory.
    let page_count = LOCK_BYTE_PAGE_INDEX - 10;
    let mut first_page = source.export_file()[..4096].to_vec();
    first_page[28..32].copy_from_slice(&page_count.to_be_bytes());
    let mut pages = DirtyPages::new(PageSize::default(), page_count);
    pages.insert_page(0, Bytes::from(first_page)).unwrap();
    source.apply_pages(&pages).unwrap();
    connection.execute_batch("INSERT INTO item SELECT id + 300, 1, padding FROM item").unwrap();
    assert!(source.get_head().page_count > LOCK_BYTE_PAGE_INDEX + 10);
    assert_eq!(query_integer(&connect_to(&source), "SELECT sum(padding + 0) FROM item"), 300 * 301);
}

#[test]
fn failed_spill_is_all_or_nothing() {
    let (source, connection) =
        create_volume(&format!("{ITEMS} PRAGMA cache_size = 2; DELETE FROM item WHERE id % 2"));
    let (head, directory) = (source.get_head(), tempfile::tempdir().unwrap());
    for threshold in (0..80_000).step_by(4000) {
        with_environment(|environment| {
            environment.temporary_directory = Some(directory.path().join("absent").into());
            environment.spill_threshold_bytes = threshold;
        });
        assert_eq!(expect_failure(&connection, "VACUUM").1, Some(ErrorKind::Io));
        assert_eq!(
            (source.get_head(), query_integer(&connection, "SELECT count(*) FROM item")),
            (head, 150)
        );
    }
    with_environment(|environment| environment.temporary_directory = Some(directory.path().into()));
    connection.execute_batch("VACUUM").unwrap();
    assert!(source.get_head().page_count < head.page_count);
    assert_eq!(query_integer(&export_volume(&source).0, "SELECT count(*) FROM item"), 150);
    assert_eq!(std::fs::read_dir(directory.path()).unwrap().count(), 0);
}

proptest! {
    #[test]
    fn mutated_schema_pages_never_fail_the_vfs(mutations in prop::collection::vec((0..2048_usize, any::<u8>()), 1..60)) {
        let source = MemorySource::new(PageSize::new(512).unwrap(), &[]);
        let tables = (0..4).map(|index| format!("CREATE TABLE t{index} (a /* {} */);", "-".repeat(200 * index)));
        connect_to(&source).execute_batch(&tables.collect::<String>()).unwrap();
        let mut file = source.export_file();
        for (offset, byte) in mutations {
            // Keeps the fields that make SQLite reject the file before the VFS reads it.
            file[offset.max(100)] = byte;
        }
        source.replace_file(&file);
        _ = query_rows(&connect_to(&source), "SELECT * FROM sqlite_schema");
        prop_assert_eq!(with_environment(|environment| environment.error.take()), None);
    }
}
