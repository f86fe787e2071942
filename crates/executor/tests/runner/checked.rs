//! What `checked` mode, `script` mode and read tokens refuse, and what they accept.

use lazypage_core::Result;
use lazypage_core::script::{ConflictKind, ReadToken, Script, Setting, Settings, Statement};
use lazypage_executor::{Execution, RunMode};

use crate::support::{Volume, create_script, expect_conflict, format_rows};

const SCHEMA: &str = "
    CREATE TABLE job (id INTEGER PRIMARY KEY, owner TEXT, status TEXT, label AS (owner || status));
    CREATE TABLE note (id INTEGER PRIMARY KEY, job_id REFERENCES job ON DELETE CASCADE, body TEXT);
    CREATE TABLE late (job_id REFERENCES job DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE tag (name TEXT UNIQUE);
    CREATE TABLE setting (value, key TEXT PRIMARY KEY) WITHOUT ROWID;
    CREATE TABLE total (count);
    CREATE TRIGGER count_tag AFTER INSERT ON tag WHEN NEW.name = 'counted'
        BEGIN UPDATE total SET count = count + 1; END;
    CREATE VIEW open_job AS SELECT id, owner FROM job WHERE status = 'open';
    CREATE TRIGGER update_open_job INSTEAD OF UPDATE ON open_job
        BEGIN UPDATE job SET owner = NEW.owner WHERE id = OLD.id; END;
    CREATE VIRTUAL TABLE document USING fts5(title, body);
    CREATE VIRTUAL TABLE legacy USING fts4(body);
    CREATE VIRTUAL TABLE area USING rtree(id, low, high);
    INSERT INTO job VALUES (1, 'b', 'open'), (2, 'a', 'open'), (3, 'c', 'done');
    INSERT INTO note VALUES (1, 1, 'first');
    INSERT INTO tag VALUES ('old');
    INSERT INTO setting VALUES (1, 'a'), (2, 'b');
    INSERT INTO total VALUES (0);
    INSERT INTO document VALUES ('pump', 'leaks'), ('valve', 'sticks');
    INSERT INTO legacy VALUES ('one'), ('two');
    INSERT INTO area SELECT value, value, value + 1 FROM json_each('[1, 2, 3]');";

/// Queues `offline_sql` on a device, commits `concurrent_sql`, then uploads.
pub fn race_writes(offline_sql: &str, concurrent_sql: &str) -> (Result<Execution>, Volume) {
    let mut server = Volume::create_server(SCHEMA);
    let mut device = server.create_device();
    device.queue_write(offline_sql, RunMode::RecordChecked);
    server.query(concurrent_sql);
    let head = server.source.get_head();
    let result = device.upload_outbox(&mut server).remove(0);
    assert!(result.is_ok() || server.source.get_head() == head);
    assert_eq!(server.query("PRAGMA integrity_check"), "'ok'");
    (result, server)
}

#[test]
fn refuses_writes_whose_data_changed() {
    use ConflictKind::{ConstraintChanged, ResultChanged, RowsChanged};
    let cases = [
        (
            "UPDATE job SET status = 'x' WHERE id = 1",
            "UPDATE job SET status = 'z' WHERE id = 1",
            RowsChanged,
        ),
        ("UPDATE job SET status = 'x' WHERE id = 1", "DELETE FROM job WHERE id = 1", RowsChanged),
        ("DELETE FROM job WHERE id = 2", "UPDATE job SET owner = 'z' WHERE id = 2", RowsChanged),
        (
            "UPDATE job SET status = 'x' WHERE id = 9",
            "INSERT INTO job VALUES (9, 'z', 'open')",
            RowsChanged,
        ),
        (
            "UPDATE job SET owner = 'x' WHERE status = 'open'",
            "INSERT INTO job VALUES (9, 'z', 'open')",
            RowsChanged,
        ),
        ("DELETE FROM note", "INSERT INTO note VALUES (2, 2, 'phantom')", RowsChanged),
        (
            "SELECT count(*) FROM job WHERE status = 'open'; UPDATE job SET status = 'off' WHERE id = 1",
            "UPDATE job SET status = 'off' WHERE id = 2",
            ResultChanged,
        ),
        (
            "SELECT id FROM job ORDER BY owner; UPDATE total SET count = 1",
            "UPDATE job SET owner = 'z' WHERE id = 2",
            ResultChanged,
        ),
        (
            "UPDATE total SET count = (SELECT count(*) FROM job)",
            "DELETE FROM job WHERE id = 3",
            RowsChanged,
        ),
        ("INSERT INTO total SELECT count(*) FROM job", "DELETE FROM job WHERE id = 3", RowsChanged),
        ("INSERT INTO tag VALUES ('counted')", "UPDATE total SET count = 7", RowsChanged),
        ("DELETE FROM job WHERE id = 1", "UPDATE note SET body = 'edited'", RowsChanged),
        ("DELETE FROM job WHERE id = 2", "INSERT INTO note VALUES (2, 2, 'new')", RowsChanged),
        ("INSERT OR IGNORE INTO tag VALUES ('new')", "INSERT INTO tag VALUES ('new')", RowsChanged),
        ("INSERT OR IGNORE INTO tag VALUES ('old')", "DELETE FROM tag", RowsChanged),
        (
            "INSERT OR IGNORE INTO tag VALUES ('old'), ('new')",
            "UPDATE tag SET name = 'new'",
            RowsChanged,
        ),
        (
            "REPLACE INTO job VALUES (9, 'x', 'open')",
            "INSERT INTO job VALUES (9, 'z', 'open')",
            RowsChanged,
        ),
        (
            "INSERT INTO setting VALUES (5, 'c') ON CONFLICT DO UPDATE SET value = 5",
            "INSERT INTO setting VALUES (6, 'c')",
            RowsChanged,
        ),
        (
            "UPDATE setting SET value = 5 WHERE key = 'a'",
            "UPDATE setting SET value = 6 WHERE key = 'a'",
            RowsChanged,
        ),
        (
            "UPDATE open_job SET owner = 'x' WHERE id = 1",
            "UPDATE job SET owner = 'z' WHERE id = 1",
            RowsChanged,
        ),
        (
            "UPDATE document SET body = 'x' WHERE rowid = 1",
            "UPDATE document SET body = 'z' WHERE rowid = 1",
            RowsChanged,
        ),
        (
            "DELETE FROM document WHERE document MATCH 'pump'",
            "INSERT INTO document VALUES ('pump', 'new')",
            RowsChanged,
        ),
        (
            "UPDATE legacy SET body = 'x' WHERE docid = 1",
            "UPDATE legacy SET body = 'z' WHERE docid = 1",
            RowsChanged,
        ),
        (
            "UPDATE area SET high = 50 WHERE id = 1",
            "UPDATE area SET high = 60 WHERE id = 1",
            RowsChanged,
        ),
        ("INSERT INTO tag VALUES ('new')", "INSERT INTO tag VALUES ('new')", ConstraintChanged),
        (
            "INSERT INTO note VALUES (NULL, 2, 'x')",
            "DELETE FROM job WHERE id = 2",
            ConstraintChanged,
        ),
        ("INSERT INTO late VALUES (2)", "DELETE FROM job WHERE id = 2", ConstraintChanged),
    ];
    for (offline_sql, concurrent_sql, expected_kind) in cases {
        let result = race_writes(offline_sql, concurrent_sql).0;
        let kind = result.as_ref().err().and_then(|error| error.conflict.as_ref()).map(|c| c.kind);
        assert_eq!(kind, Some(expected_kind), "{offline_sql} against {concurrent_sql}: {result:?}");
        assert!(race_writes(offline_sql, "SELECT 1").0.is_ok(), "{offline_sql} alone");
    }
}

#[test]
fn accepts_independent_writes_and_additive_migrations() {
    let fill_area = "WITH RECURSIVE n(i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM n WHERE i < 500)
        INSERT INTO area SELECT i, i, i + 1 FROM n";
    let rebuild_total =
        "CREATE TABLE copy (extra, count); INSERT INTO copy SELECT 5, count FROM total;
        DROP TRIGGER count_tag; DROP TABLE total; ALTER TABLE copy RENAME TO total";
    let cases = [
        ("UPDATE job SET status = 'x' WHERE id = 1", "UPDATE job SET status = 'z' WHERE id = 2"),
        (
            "UPDATE setting SET value = 5 WHERE key = 'a'",
            "UPDATE setting SET value = 6 WHERE key = 'b'",
        ),
        ("UPDATE job SET status = 'x' WHERE id = 3", "UPDATE job SET owner = 'z' WHERE id = 3"),
        ("INSERT INTO document VALUES ('x', 'y')", "INSERT INTO document VALUES ('z', 'a b c')"),
        (
            "UPDATE document SET body = 'x' WHERE rowid = 1",
            "UPDATE document SET body = 'z' WHERE rowid = 2",
        ),
        ("INSERT INTO legacy VALUES ('x')", "INSERT INTO legacy VALUES ('z')"),
        ("UPDATE area SET high = 50 WHERE id = 1; INSERT INTO area VALUES (4, 0, 1)", fill_area),
        (fill_area, "UPDATE area SET high = 900 WHERE id = 1"),
        (
            "SELECT * FROM job JOIN note ON job_id = job.id; UPDATE job SET status = 'x' WHERE id = 1",
            "ALTER TABLE job ADD COLUMN priority DEFAULT 3; CREATE TABLE other (a)",
        ),
        ("SELECT * FROM total; UPDATE total SET count = 1", rebuild_total),
        (
            "SELECT id FROM job WHERE owner > ''; UPDATE job SET status = 'x' WHERE owner > ''",
            "CREATE INDEX job_by_owner ON job (owner)",
        ),
        (
            "CREATE TABLE added (a); INSERT INTO added VALUES (1); UPDATE added SET a = 2",
            "DELETE FROM tag",
        ),
        (
            "SAVEPOINT a; DELETE FROM tag; ROLLBACK TO a; UPDATE total SET count = 1",
            "DELETE FROM note",
        ),
    ];
    for (offline_sql, concurrent_sql) in cases {
        let (result, server) = race_writes(offline_sql, concurrent_sql);
        assert!(result.is_ok(), "{offline_sql} against {concurrent_sql}: {result:?}");
        let mut serial = Volume::create(SCHEMA);
        serial.query(concurrent_sql);
        serial.query(offline_sql);
        let mut server = Volume::open(server.source, None);
        for table in ["job", "note", "tag", "setting", "total", "document", "legacy", "area"] {
            let sql = format!("SELECT * FROM {table} ORDER BY 1");
            assert_eq!(server.query(&sql), serial.query(&sql), "{offline_sql}");
        }
    }
}

#[test]
fn conflict_names_the_statement_and_only_the_differing_rows() {
    let offline_sql = "SELECT 1; DELETE FROM job WHERE status = 'open'";
    let error = race_writes(offline_sql, "UPDATE job SET owner = 'z' WHERE id = 2").0.unwrap_err();
    assert!(error.message.contains("expected [(image)='deleted', id=2, owner='a'"), "{error}");
    let conflict = expect_conflict::<()>(Err(error));
    assert_eq!((conflict.statement_index, conflict.table.as_deref()), (1, Some("job")));
    assert_eq!(conflict.sql, "DELETE FROM job WHERE status = 'open'");
    assert_eq!(conflict.found.columns, ["(image)", "id", "owner", "status"]);
    assert_eq!(format_rows(&conflict.expected), "'deleted'|2|'a'|'open'");
    assert_eq!(format_rows(&conflict.found), "'deleted'|2|'z'|'open'");
}

#[test]
fn queued_writes_do_not_conflict_with_each_other() {
    let mut server = Volume::create_server(SCHEMA);
    let mut device = server.create_device();
    for _ in 0..3 {
        let sql = "SELECT count FROM total; UPDATE total SET count = count + 1; INSERT INTO note VALUES (NULL, 2, 'x')";
        device.queue_write(sql, RunMode::RecordChecked);
    }
    device.queue_write("UPDATE note SET body = 'edited' WHERE body = 'x'", RunMode::RecordChecked);
    device.queue_write("DELETE FROM tag", RunMode::RecordChecked);
    server.query("INSERT INTO note VALUES (NULL, 3, 'other')");
    device.upload_outbox(&mut server).into_iter().for_each(|result| _ = result.unwrap());
    assert_eq!(
        server.query("SELECT count, (SELECT count(*) FROM note WHERE body = 'edited') FROM total"),
        "3|3"
    );
    assert!(device.has_dependency(1, 0));
    assert!(!device.has_dependency(4, 0));
}

#[test]
fn time_randomness_and_foreign_keys_are_pinned() {
    let mut server = Volume::create_server(SCHEMA);
    let mut device = server.create_device();
    let sql = "INSERT INTO total VALUES (datetime('now')), (random()), (random()), (randomblob(20));
        INSERT INTO total VALUES (random()), (total_changes()); INSERT INTO note VALUES (5, 99, 'orphan')";
    let settings = Settings::default().with(Setting::ForeignKeys, false);
    let script = Script { time_ms: 86_400_000, seed: 7, settings, ..create_script(sql) };
    device.run_script(&script, RunMode::RecordChecked).unwrap();
    server.query("UPDATE job SET owner = random()");
    device.upload_outbox(&mut server).remove(0).unwrap();
    let rows = server.query("SELECT * FROM total");
    assert_eq!(rows, device.volume.query("SELECT * FROM total"));
    assert!(rows.starts_with("0;'1970-01-02 00:00:00';") && rows.ends_with(";4"), "{rows}");
    assert_eq!(server.query("SELECT count(DISTINCT count) FROM total"), "7");
    assert!(server.run_sql("INSERT INTO note VALUES (6, 99, 'orphan')").is_err());
}

#[test]
fn failure_that_the_application_saw_is_part_of_the_recording() {
    let mut server = Volume::create_server(SCHEMA);
    let connection = &mut server.create_device().volume.connection;
    connection.begin_transaction(&Script::default(), &RunMode::RecordChecked.into()).unwrap();
    let insert = Statement::new("INSERT INTO tag VALUES (:name)");
    connection.execute_statement(&insert, &[("name".into(), "old".into())]).unwrap_err();
    connection.execute_statement(&Statement::new("SELEKT"), &[]).unwrap_err();
    let output = connection.execute_statement(&insert, &[("name".into(), "old 2".into())]).unwrap();
    assert_eq!(output.changed_row_count, 1);
    let script = connection.commit_transaction().unwrap().script.unwrap();

    let mut changed_server = Volume::open(server.source.fork_volume(), None);
    changed_server.query("DELETE FROM tag");
    assert_eq!(
        expect_conflict(changed_server.submit_script(&script)).kind,
        ConflictKind::ConstraintChanged
    );
    server.submit_script(&script).unwrap();
    assert_eq!(server.query("SELECT name FROM tag"), "'old';'old 2'");
}

#[test]
fn script_mode_reads_the_head_and_applies_its_guards() {
    let mut server = Volume::create_server(SCHEMA);
    let mut script = create_script(
        "SELECT count FROM total WHERE count < :limit; UPDATE total SET count = :count + 1;
        WITH ids(id) AS (VALUES (1)) UPDATE open_job SET owner = 'x' WHERE id IN ids",
    );
    script.statements[0].bind = vec!["count".into()];
    script.parameters = vec![("limit".into(), 3.into())];
    server.submit_script(&script).unwrap();
    server.submit_script(&script).unwrap();
    assert_eq!(server.query("SELECT count FROM total"), "2");

    server.query("UPDATE job SET status = 'done'");
    let conflict = expect_conflict(server.submit_script(&script));
    assert_eq!((conflict.kind, conflict.statement_index), (ConflictKind::NoRowChanged, 2));
    script.statements[2].optional = true;
    server.submit_script(&script).unwrap();
    assert_eq!(expect_conflict(server.submit_script(&script)).kind, ConflictKind::EmptyBind);
    assert_eq!(server.query("SELECT count FROM total"), "3");
}

#[test]
fn read_token_refuses_a_write_in_every_mode_once_its_rows_change() {
    let mut server = Volume::create_server(SCHEMA);
    let sql = "SELECT *, random(), datetime('now') FROM job WHERE id = 1";
    let token = server.create_device().read_rows(sql).1;
    let token: ReadToken = token.to_string().parse().unwrap();
    let script = Script {
        based_on: Some(token),
        time_ms: 5000,
        seed: 9,
        ..create_script("UPDATE total SET count = 1")
    };
    server.query("UPDATE job SET owner = 'z' WHERE id = 2; ALTER TABLE job ADD COLUMN priority");
    server.submit_script(&script).unwrap();
    server.query("UPDATE job SET owner = 'z' WHERE id = 1");
    for mode in [RunMode::Plain, RunMode::RecordChecked, RunMode::RecordScript] {
        let conflict = expect_conflict(server.create_device().run_script(&script, mode));
        assert_eq!(conflict.kind, ConflictKind::ReadTokenChanged);
    }
    let conflict = expect_conflict(server.submit_script(&script));
    assert!(format_rows(&conflict.expected).starts_with("1|'b'|"));
    assert!(format_rows(&conflict.found).starts_with("1|'z'|"));
}

#[test]
fn uploaded_expectations_do_not_grow_with_the_rows() {
    let byte_counts = [2, 5000].map(|row_count| {
        let server = Volume::create_server(&format!(
            "CREATE TABLE big (body);
            WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {row_count})
            INSERT INTO big SELECT randomblob(200) FROM n",
        ));
        let mut device = server.create_device();
        device.queue_write("SELECT * FROM big; UPDATE big SET body = 1", RunMode::RecordChecked);
        postcard::to_stdvec(&device.outbox[0].to_wire()).unwrap().len()
    });
    assert!(byte_counts[0] == byte_counts[1] && byte_counts[0] < 150, "{byte_counts:?}");
}

#[test]
fn deletion_conflicts_only_if_an_added_column_has_a_value() {
    for sql in ["DELETE FROM job WHERE id = 1", "REPLACE INTO job (id, name) VALUES (1, 'mine')"] {
        for definition in ["", "INTEGER NOT NULL DEFAULT 0", "REAL DEFAULT 1", "DEFAULT 'it''s'"] {
            for has_value in [false, true] {
                let mut server = Volume::create_server(
                    "CREATE TABLE job (id INTEGER PRIMARY KEY, name); INSERT INTO job VALUES (1, 'a')",
                );
                let mut device = server.create_device();
                device.queue_write(sql, RunMode::RecordChecked);
                server.query(&format!("ALTER TABLE job ADD COLUMN extra {definition}"));
                if has_value {
                    server.query("UPDATE job SET extra = 7");
                }
                let error = device.upload_outbox(&mut server).remove(0).err();
                let expected = has_value.then_some(lazypage_core::ErrorKind::Conflict);
                assert_eq!(error.map(|error| error.kind), expected, "{sql}; {definition}");
            }
        }
    }
}

#[test]
fn insert_conflicts_only_if_it_copies_a_value_into_an_added_column() {
    let copy_sql = "INSERT INTO archive SELECT * FROM job";
    let plain_sql = "INSERT INTO archive (id, name) VALUES (1, 'a')";
    let definitions = ["", "INTEGER NOT NULL DEFAULT 0", "REAL DEFAULT -1", "DEFAULT 'it''s'"];
    let cases = definitions.into_iter().flat_map(|it| [(copy_sql, it), (plain_sql, it)]);
    for (sql, definition) in cases.chain([(plain_sql, "AS (upper(name))")]) {
        for has_value in [false, true] {
            let mut server = Volume::create_server(
                "CREATE TABLE job (id INTEGER PRIMARY KEY, name); INSERT INTO job VALUES (1, 'a');
                CREATE TABLE archive (id INTEGER PRIMARY KEY, name)",
            );
            let mut device = server.create_device();
            device.queue_write(sql, RunMode::RecordChecked);
            for table in ["job", "archive"] {
                server.query(&format!("ALTER TABLE {table} ADD COLUMN extra {definition}"));
            }
            if has_value && !definition.starts_with("AS") {
                server.query("UPDATE job SET extra = 7");
            }
            let error = device.upload_outbox(&mut server).remove(0).err();
            let is_conflict = has_value && sql == copy_sql;
            let expected = is_conflict.then_some(lazypage_core::ErrorKind::Conflict);
            assert_eq!(error.map(|error| error.kind), expected, "{sql}; {definition}");
        }
    }
}

#[test]
fn insert_takes_the_default_expression_of_a_column_that_a_rebuild_added() {
    for (sql, is_conflict) in [
        ("INSERT INTO archive (id, name) VALUES (1, 2 * 3)", false),
        ("INSERT INTO archive (id, name) SELECT id, count(*) FROM job", false),
        ("INSERT INTO archive SELECT job.* FROM job", true),
    ] {
        let mut server = Volume::create_server(
            "CREATE TABLE job (id INTEGER PRIMARY KEY, name); INSERT INTO job VALUES (1, 'a');
            CREATE TABLE archive (id INTEGER PRIMARY KEY, name)",
        );
        let mut device = server.create_device();
        device.queue_write(sql, RunMode::RecordChecked);
        server.query("DROP TABLE archive");
        server.query(
            "CREATE TABLE archive (id INTEGER PRIMARY KEY, name, created DEFAULT (unixepoch()))",
        );
        server.query("ALTER TABLE job ADD COLUMN created DEFAULT 7");
        let error_kind = device.upload_outbox(&mut server).remove(0).err().map(|error| error.kind);
        assert_eq!(error_kind, is_conflict.then_some(lazypage_core::ErrorKind::Conflict), "{sql}");
    }
}
