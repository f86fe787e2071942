//! Transactions, caches, page traces and errors of the page source.

use lazypage_core::script::{Script, Statement, Value};
use lazypage_core::{ErrorKind, PageSize, error};
use lazypage_executor::{
    MemorySource, RunMode, RunOptions, is_complete_sql, is_terminal_error, may_write,
    split_statements,
};

use crate::support::{Volume, create_script, format_rows};

const ITEMS: &str = "CREATE TABLE item (id INTEGER PRIMARY KEY, value);
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)
    INSERT INTO item SELECT i, printf('%0200d', i) FROM n";

#[test]
fn splits_and_classifies_statements() {
    let trigger = "CREATE TRIGGER t AFTER INSERT ON a BEGIN SELECT CASE 1 WHEN 1 THEN 2 END; END";
    let sql = format!("-- a;\nSELECT ';', \"a;\", [b;] /* ; */;; {trigger}; SELECT 'é''s' -- end");
    assert_eq!(split_statements(&sql), ["SELECT ';', \"a;\", [b;]", trigger, "SELECT 'é''s'"]);
    assert!(is_complete_sql("SELECT 1; -- done"));
    for sql in ["", "SELECT ';", "CREATE TRIGGER t AFTER INSERT ON a BEGIN SELECT 1;"] {
        assert!(!is_complete_sql(sql), "{sql}");
    }
    for sql in [
        "WITH replace(a) AS (SELECT 1), b AS (SELECT 2) SELECT 'DELETE'",
        "PRAGMA table_info(a)",
        "BEGIN",
    ] {
        assert!(!may_write(sql), "{sql}");
    }
    for sql in
        ["WITH a(b) AS (SELECT 1) DELETE FROM c", "PRAGMA main.user_version = 1", "DROP TABLE a"]
    {
        assert!(may_write(sql), "{sql}");
    }
}

#[test]
fn parameters_round_trip_exactly_and_must_have_values() {
    let mut volume = Volume::create("");
    let values: Vec<Value> = vec![
        Value::Null,
        i64::MIN.into(),
        (0.1 + 0.2).into(),
        "a\0b".into(),
        "".into(),
        Vec::new().into(),
        Value::NonUtf8Text(b"M\xe4nn".to_vec()),
    ];
    let statement =
        Statement { parameters: values.clone(), ..Statement::new("SELECT ?, ?, ?, ?, ?, ?, ?") };
    let script = Script { statements: vec![statement], ..Script::default() };
    assert_eq!(volume.run_script(&script, &RunOptions::default()).unwrap().rows.rows, [values]);
    assert!(volume.run_sql("SELECT :absent").unwrap_err().message.contains("absent"));
    let script =
        Script { statements: vec![Statement::new("SELECT 1; SELECT 2")], ..Script::default() };
    assert_eq!(
        volume.run_script(&script, &RunOptions::default()).unwrap_err().kind,
        ErrorKind::SqlError
    );
}

#[test]
fn page_miss_aborts_cleanly_in_every_position() {
    let mut reference = Volume::create(ITEMS);
    let source = reference.source.fork_volume();
    let sql = "UPDATE item SET value = 1 WHERE id % 2; PRAGMA integrity_check";
    reference.query(sql);
    for index in 0..source.get_head().page_count {
        let mut volume = Volume::open(source.fork_volume(), None);
        let miss = error!(NotResident, "page {index}");
        volume.source.inject_read_error(index, miss.clone());
        let error =
            volume.run_script(&create_script(sql), &RunMode::RecordChecked.into()).unwrap_err();
        assert!(error == miss && !is_terminal_error(&error), "{error}");
        assert_eq!(volume.query(sql), "'ok'");
        assert!(volume.source.export_file() == reference.source.export_file());
    }
}

#[test]
fn confirmed_changes_keep_the_page_cache() {
    let mut volume = Volume::create(ITEMS);
    let sql = "UPDATE item SET value = printf('%0200d', value + 1) WHERE id = 1";
    let changes = volume.run_sql(sql).unwrap().changes.unwrap();
    assert_eq!(changes.len(), 1, "page 0 is published only if it changes");
    volume.source.inject_read_error(1, error!(NotResident, "the table's root page was read again"));
    volume.query(sql);
    assert_eq!(volume.query("SELECT value + 0 FROM item WHERE id = 1"), "3");
}

#[test]
fn unchanged_pages_are_not_returned() {
    let mut volume = Volume::create("CREATE TABLE item (value); INSERT INTO item VALUES (2)");
    let execution = volume.run_sql("UPDATE item SET value = 3; UPDATE item SET value = 2").unwrap();
    assert!(execution.is_write && execution.changes.is_none());
}

#[test]
fn discarded_changes_and_schemas_leave_no_trace() {
    let mut volume = Volume::create("CREATE TABLE item (value); INSERT INTO item VALUES (1)");
    let discarded = create_script(
        "UPDATE item SET value = 2; CREATE TABLE a (x); CREATE TABLE b (x); SELECT * FROM a",
    );
    volume.connection.run_script(&discarded, &RunOptions::default()).unwrap();
    let mut other = Volume::open(volume.source.clone(), None);
    other.query("CREATE TABLE b (y); CREATE TABLE a (z); INSERT INTO a VALUES ('in a')");
    let rows = volume.run_sql("SELECT * FROM a, item").unwrap().rows;
    assert_eq!(
        (format_rows(&rows), rows.columns),
        ("'in a'|1".into(), vec!["z".into(), "value".into()])
    );
    volume.query("CREATE TABLE c (x)");
    assert_eq!(other.query("PRAGMA schema_version"), "4");
}

#[test]
fn kept_changes_last_until_discarded_or_outdated() {
    let mut volume = Volume::create(ITEMS);
    let keep_deletion = |volume: &mut Volume, id: u32| {
        let script = create_script(&format!("DELETE FROM item WHERE id = {id}"));
        let changes =
            volume.connection.run_script(&script, &RunOptions::default()).unwrap().changes;
        volume.connection.keep_changes(changes.unwrap()).unwrap();
    };
    keep_deletion(&mut volume, 1);
    keep_deletion(&mut volume, 900);
    assert_eq!(volume.query("SELECT count(*) FROM item"), "998");
    volume.connection.discard_kept_changes();
    assert_eq!(volume.query("SELECT count(*) FROM item"), "1000");
    keep_deletion(&mut volume, 1);
    Volume::open(volume.source.clone(), None).query("DELETE FROM item WHERE id > 500");
    assert_eq!(volume.query("SELECT count(*) FROM item"), "500");
}

#[test]
fn page_trace_of_a_warm_connection_suffices_for_a_cold_one() {
    let mut volume =
        Volume::create(&format!("{ITEMS}; CREATE INDEX by_value ON item (value); ANALYZE"));
    let sql = "UPDATE item SET value = 5 WHERE id = 700";
    let cold_source = volume.source.fork_volume();
    volume.query("SELECT * FROM item");
    volume.connection.start_page_trace();
    volume.query(sql);
    let trace = volume.connection.take_page_trace();
    assert!(trace.len() < 20, "{trace:?}");
    for index in (0..cold_source.get_head().page_count).filter(|&index| !trace.contains(index)) {
        cold_source.inject_read_error(index, error!(NotResident, "page {index}"));
    }
    Volume::open(cold_source, None)
        .run_script(&create_script(sql), &RunMode::RecordChecked.into())
        .unwrap();
}

#[test]
fn script_with_vacuum_and_transaction_control_is_atomic() {
    let mut volume = Volume::create(ITEMS);
    let sql =
        "BEGIN; DELETE FROM item WHERE id > 9; COMMIT; VACUUM; BEGIN; DELETE FROM item; ROLLBACK";
    volume.run_sql(&format!("{sql}; SELECT * FROM absent")).unwrap_err();
    assert_eq!(volume.query("SELECT count(*) FROM item"), "1000");
    volume.query(sql);
    assert_eq!(volume.source.get_head().page_count, 2);
    assert_eq!(Volume::open(volume.source, None).query("SELECT count(*) FROM item"), "9");
}

#[test]
fn foreign_keys_pragma_applies_to_the_rest_of_its_script_only() {
    let mut volume = Volume::create(
        "CREATE TABLE parent (id INTEGER PRIMARY KEY); CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE);
        INSERT INTO parent VALUES (1), (2); INSERT INTO child VALUES (1), (2)",
    );
    volume.query("PRAGMA foreign_keys = OFF; DELETE FROM parent WHERE id = 1");
    assert_eq!(volume.query("DELETE FROM parent WHERE id = 2; SELECT * FROM child"), "1");
}

#[test]
fn new_volume_takes_its_page_size_and_auto_vacuum_mode() {
    for page_size in (9..=16).map(|shift| 1 << shift) {
        let mut volume =
            Volume::open(MemorySource::new(PageSize::new(page_size).unwrap(), &[]), None);
        volume.query(&format!(
            "PRAGMA auto_vacuum = FULL; PRAGMA journal_mode = WAL; {ITEMS}; PRAGMA user_version = 7"
        ));
        volume.query("DELETE FROM item");
        assert_eq!(volume.source.get_head().page_count, 3);
        let mut reopened = Volume::open(volume.source, None);
        assert_eq!(reopened.query("PRAGMA page_size"), page_size.to_string());
        assert_eq!(reopened.connection.read_user_version(), Ok(7));
    }
}

#[test]
fn interactive_transaction_moves_between_threads_and_rolls_back() {
    let mut volume = Volume::create(ITEMS);
    volume
        .connection
        .begin_transaction(&create_script("DELETE FROM item WHERE id > 5"), &RunOptions::default())
        .unwrap();
    let count_items = std::thread::spawn(move || {
        let output = volume
            .connection
            .execute_statement(&Statement::new("SELECT count(*) FROM item"), &[])
            .unwrap();
        (format_rows(&output.rows), volume)
    });
    let (count, mut volume) = count_items.join().unwrap();
    assert_eq!(count, "5");
    volume
        .connection
        .execute_statement(&Statement::new("INSERT OR ROLLBACK INTO item VALUES (1, 1)"), &[])
        .unwrap_err();
    assert!(!volume.connection.is_in_transaction());
    assert_eq!(volume.query("SELECT count(*) FROM item"), "1000");
}

#[test]
fn volume_of_other_bytes_is_corrupt_and_no_outcome() {
    let mut volume = Volume::open(MemorySource::new(PageSize::default(), &[7; 8192]), None);
    let error = volume.run_sql("SELECT * FROM sqlite_schema").unwrap_err();
    assert_eq!(
        (error.kind, error.message.as_str()),
        (ErrorKind::Corrupt, "SQLite: file is not a database")
    );
    assert!(!is_terminal_error(&error));
}

#[test]
fn connection_settings_are_neither_writes_nor_part_of_a_read_token() {
    let mut device = Volume::create(ITEMS).create_device();
    let (rows, token) =
        device.read_rows("PRAGMA cache_size; PRAGMA user_version; PRAGMA journal_mode");
    assert_eq!((rows.as_str(), token.queries.len()), ("'delete'", 1));
}

#[test]
fn explain_of_a_write_is_a_read() {
    let mut volume = Volume::create(ITEMS);
    let options = RunOptions { deny_writes: true, deny_ddl: true, ..RunOptions::default() };
    for sql in ["EXPLAIN QUERY PLAN DELETE FROM item WHERE id = 1", "EXPLAIN DROP TABLE item"] {
        let execution = volume.run_script(&create_script(sql), &options).unwrap();
        assert!(!execution.is_write && !execution.rows.rows.is_empty(), "{sql}");
    }
}
