//! What `checked` mode compares of DDL, header pragmas and views.

use lazypage_core::script::{ConflictKind, Script};
use lazypage_executor::RunMode;

use crate::checked::race_writes;
use crate::support::{Volume, create_script, expect_conflict, format_rows};

#[test]
fn schema_change_conflicts_if_what_it_replaces_or_discards_has_changed() {
    let cases = [
        ("PRAGMA user_version = 2", "PRAGMA user_version = 3"),
        ("PRAGMA user_version = 2", "PRAGMA user_version = 2"),
        ("PRAGMA user_version = 0", "PRAGMA user_version = 3"),
        ("PRAGMA application_id = 2", "PRAGMA application_id = 3"),
        ("DROP TABLE setting", "INSERT INTO setting VALUES (3, 'c')"),
        ("DROP TABLE SETTING", "UPDATE setting SET value = 3 - value"),
        ("DROP TABLE setting", "CREATE INDEX by_value ON setting (value)"),
        ("DROP TABLE document", "INSERT INTO document VALUES ('x', 'y')"),
        ("DROP TABLE area", "UPDATE area SET high = 60 WHERE id = 1"),
        ("DROP TABLE IF EXISTS added", "CREATE TABLE added (a)"),
        ("DROP VIEW IF EXISTS added", "CREATE VIEW added AS SELECT 1"),
        ("DROP TABLE IF EXISTS setting", "DROP TABLE setting"),
        ("ALTER TABLE note DROP COLUMN body", "UPDATE note SET body = 'edited'"),
        ("ALTER TABLE note ADD COLUMN a", "ALTER TABLE note ADD COLUMN b"),
        ("CREATE TABLE IF NOT EXISTS added (a)", "CREATE TABLE added (b)"),
        ("CREATE INDEX IF NOT EXISTS added ON job (owner)", "CREATE INDEX added ON job (status)"),
        ("CREATE TABLE added AS SELECT * FROM tag", "INSERT INTO tag VALUES ('new')"),
        ("DROP VIEW open_job", "DROP VIEW open_job; CREATE VIEW open_job AS SELECT 1"),
    ];
    for (offline_sql, concurrent_sql) in cases {
        let kind = race_writes(offline_sql, concurrent_sql).0.err().and_then(|it| it.conflict);
        let kind = kind.map(|conflict| conflict.kind);
        assert_eq!(kind, Some(ConflictKind::RowsChanged), "{offline_sql}; {concurrent_sql}");
        let independent_sql = "UPDATE job SET owner = 'z'; CREATE TABLE other (a); ANALYZE";
        let result = race_writes(offline_sql, independent_sql).0;
        assert!(result.is_ok(), "{offline_sql}: {result:?}");
    }
}

#[test]
fn conflict_of_a_header_pragma_names_both_values() {
    let result = race_writes("PRAGMA user_version = 2", "PRAGMA user_version = 3").0;
    let conflict = expect_conflict(result);
    assert_eq!(conflict.table.as_deref(), Some("sqlite_schema"));
    assert_eq!(format_rows(&conflict.expected), "'before'|'pragma'|'user_version'|'0'");
    assert_eq!(format_rows(&conflict.found), "'before'|'pragma'|'user_version'|'3'");
}

#[test]
fn row_order_that_a_view_supplies_is_compared() {
    for (view, is_ordered) in
        [("by_rank", true), ("BY_RANK", true), ("nested", true), ("unordered", false)]
    {
        let mut server = Volume::create_server(
            "CREATE TABLE job (name, rank); INSERT INTO job VALUES ('a', 1), ('b', 2);
            CREATE VIEW by_rank AS SELECT name FROM job ORDER BY rank;
            CREATE VIEW nested AS SELECT * FROM by_rank;
            CREATE VIEW unordered AS SELECT name FROM job WHERE rank > 0; CREATE TABLE log (a)",
        );
        let (mut device, insert_sql) = (server.create_device(), "INSERT INTO log VALUES (1)");
        let query = format!("SELECT * FROM {view}");
        let based_on = Some(device.read_rows(&query).1);
        device.queue_write(&format!("{query}; {insert_sql}"), RunMode::RecordChecked);
        let scripts = [device.outbox.remove(0), Script { based_on, ..create_script(insert_sql) }];
        scripts.iter().for_each(|script| _ = server.submit_script(script).unwrap());
        server.query("UPDATE job SET rank = 3 - rank; CREATE INDEX job_by_rank ON job (rank); DELETE FROM log");
        assert_eq!(server.query(&query), "'b';'a'");
        for script in &scripts {
            assert_eq!(server.submit_script(script).is_err(), is_ordered, "{view}");
        }
    }
}
