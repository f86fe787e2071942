//! Six ways in which a VFS that commits remotely loses writes or returns wrong rows.

use lazypage_core::{Error, ErrorKind};
use rusqlite::ffi::{SQLITE_BUSY_SNAPSHOT, SQLITE_IOERR_READ, SQLITE_IOERR_WRITE};

use crate::support::{
    ITEMS, attach_to_memory_database, connect_to, create_volume, expect_failure, export_volume,
    query_integer, query_rows,
};

const SUM_VALUES: &str = "SELECT sum(value) FROM item";

#[test]
fn rollback_after_a_cache_spill_is_not_published() {
    for journal_mode in ["DELETE", "TRUNCATE", "PERSIST", "MEMORY"] {
        let (source, connection) =
            create_volume(&format!("PRAGMA journal_mode = {journal_mode}; {ITEMS}"));
        let head = source.get_head();
        connection
            .execute_batch("PRAGMA cache_size = 2; BEGIN; UPDATE item SET value = 1000; ROLLBACK")
            .unwrap();
        assert_eq!((source.get_head(), query_integer(&connection, SUM_VALUES)), (head, 0));
    }
}

#[test]
fn rollback_after_a_refusal_is_not_published() {
    for pragma in ["journal_mode = DELETE", "journal_mode = MEMORY", "synchronous = OFF"] {
        let (source, connection) = create_volume(&format!("PRAGMA {pragma}; {ITEMS}"));
        connection.execute_batch("BEGIN; UPDATE item SET value = 1").unwrap();
        connect_to(&source).execute_batch("UPDATE item SET value = 7 WHERE id = 1").unwrap();
        let head = source.get_head();
        assert_eq!(
            expect_failure(&connection, "COMMIT"),
            (SQLITE_BUSY_SNAPSHOT, Some(ErrorKind::StaleSnapshot))
        );
        assert!(connection.is_autocommit());
        assert_eq!((source.get_head(), query_integer(&connection, SUM_VALUES)), (head, 7));
        connection.execute_batch("UPDATE item SET value = value + 1").unwrap();
        assert_eq!(query_integer(&export_volume(&source).0, SUM_VALUES), 307);
    }
}

#[test]
fn exclusive_locking_mode_loses_no_commit() {
    let (source, connection) = create_volume(&format!("PRAGMA locking_mode = EXCLUSIVE; {ITEMS}"));
    connection.execute_batch("UPDATE item SET value = 1; UPDATE item SET value = 2").unwrap();
    assert_eq!(query_integer(&export_volume(&source).0, SUM_VALUES), 600);
}

#[test]
fn exclusive_locking_mode_that_bypasses_the_pragma_fails_the_second_commit() {
    let (source, _) = create_volume(ITEMS);
    // Without a schema name, the pragma applies to all databases but is offered only to `main`.
    let connection = attach_to_memory_database(&source);
    connection.execute_batch("PRAGMA locking_mode = EXCLUSIVE; UPDATE item SET value = 1").unwrap();
    let failure = expect_failure(&connection, "UPDATE item SET value = 2");
    assert_eq!(failure, (SQLITE_IOERR_WRITE, Some(ErrorKind::InvalidArgument)));
    assert_eq!(query_integer(&export_volume(&source).0, SUM_VALUES), 300);
}

#[test]
fn shrinking_commit_has_the_new_page_count() {
    for (auto_vacuum, shrink) in
        [("NONE", "VACUUM"), ("FULL", ""), ("INCREMENTAL", "PRAGMA incremental_vacuum")]
    {
        let (source, connection) =
            create_volume(&format!("PRAGMA auto_vacuum = {auto_vacuum}; {ITEMS}"));
        let reader = connect_to(&source);
        assert_eq!(query_integer(&reader, "SELECT count(padding) FROM item"), 300);
        connection.execute_batch("DELETE FROM item WHERE id > 3").unwrap();
        if !shrink.is_empty() {
            query_rows(&connection, shrink).unwrap();
        }
        assert!(source.get_head().page_count <= 3, "{auto_vacuum}");
        assert_eq!(query_integer(&reader, "SELECT count(padding) FROM item"), 3);
        export_volume(&source);
    }
}

#[test]
fn equal_change_counters_do_not_keep_stale_pages() {
    let (source, connection) = create_volume(ITEMS);
    let rival = source.fork_volume();
    connection.execute_batch("UPDATE item SET value = 2 WHERE id = 1").unwrap();
    connect_to(&rival).execute_batch("UPDATE item SET value = 3 WHERE id = 1").unwrap();
    assert_eq!(source.export_file()[..100], rival.export_file()[..100]);
    source.replace_file(&rival.export_file());
    assert_eq!(query_integer(&connection, SUM_VALUES), 3);
}

#[test]
fn failed_read_rolls_back_the_whole_transaction() {
    for kind in [ErrorKind::NotResident, ErrorKind::StaleSnapshot, ErrorKind::ReplicaLocked] {
        let (source, _) = create_volume(ITEMS);
        let (head, connection) = (source.get_head(), connect_to(&source));
        source.inject_read_error(20, Error::new(kind, "injected"));
        assert_eq!(
            expect_failure(&connection, "BEGIN; UPDATE item SET value = 1"),
            (SQLITE_IOERR_READ, Some(kind))
        );
        assert!(connection.execute_batch("COMMIT").is_err());
        assert_eq!((source.get_head(), query_integer(&connection, SUM_VALUES)), (head, 0));
    }
}

#[test]
fn equal_schema_cookies_do_not_keep_a_stale_schema() {
    // The schemas differ on page 0, in a later leaf, and only in an overflow page.
    let many_tables: String =
        (0..200).map(|index| format!("CREATE TABLE filler_{index} (a);")).collect();
    let long_comment = format!("/* {} */", "-".repeat(20_000));
    for (prefix, comment) in [("", ""), (many_tables.as_str(), ""), ("", long_comment.as_str())] {
        let build_sql = |columns| {
            format!(
                "{prefix} CREATE TABLE pair ({comment} {columns}); INSERT INTO pair VALUES (1, 2)"
            )
        };
        let (source, connection) = create_volume(&build_sql("a, b"));
        let rival = create_volume(&build_sql("b, a")).0;
        for (file, expected) in
            [(source.export_file(), 1), (rival.export_file(), 2), (source.export_file(), 1)]
        {
            source.replace_file(&file);
            assert_eq!(query_integer(&connection, "SELECT a FROM pair"), expected);
        }
        connection.execute_batch("CREATE TABLE later (a)").unwrap();
        let get_cookie = |source| query_integer(&export_volume(source).0, "PRAGMA schema_version");
        assert_eq!(get_cookie(&source), get_cookie(&rival) + 1);
    }
}
