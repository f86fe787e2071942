//! Which queued writes depend on which, and the row changes that describe a conflict.

use lazypage_core::script::write_set::VOLUME_KEY;
use lazypage_core::script::{RowChange, RowidSource, Script, Statement, WriteSet};
use lazypage_executor::RunMode;

use crate::support::{Volume, create_script};

const SCHEMA: &str = "
    CREATE TABLE job (id INTEGER PRIMARY KEY, status TEXT, note TEXT UNIQUE);
    CREATE TABLE site (uuid TEXT PRIMARY KEY, name TEXT);
    CREATE TABLE line (parent, rowid);
    CREATE TRIGGER log_job AFTER UPDATE OF note ON job BEGIN INSERT INTO line VALUES (NEW.id, 0); END;
    CREATE TABLE customer (id INTEGER PRIMARY KEY, email TEXT COLLATE NOCASE UNIQUE, a, b, UNIQUE (a, b));
    CREATE TABLE sale (customer_id REFERENCES Customer, email REFERENCES customer (EMAIL), a, b,
        job_id REFERENCES job, FOREIGN KEY (a, b) REFERENCES customer (a, b));
    CREATE TABLE profile (id INTEGER PRIMARY KEY REFERENCES customer);
    CREATE TABLE summary (id INTEGER PRIMARY KEY, status);
    CREATE TRIGGER summarize AFTER UPDATE OF status ON job BEGIN REPLACE INTO summary VALUES (NEW.id, NEW.status); END;
    CREATE VIRTUAL TABLE search USING fts5(body);
    INSERT INTO job VALUES (1, 'open', 'a'), (2, 'open', 'b'); INSERT INTO site VALUES ('first', 'a')";

#[test]
fn write_depends_only_on_the_cells_rows_and_definitions_that_it_uses() {
    let set_status = "UPDATE job SET status = 'x' WHERE id = 1";
    let insert_job = "INSERT INTO job (note) VALUES ('new') RETURNING id";
    let insert_customer = "INSERT INTO customer VALUES (1, 'a@B', 5, 6)";
    let large_write =
        "WITH RECURSIVE n(i) AS (SELECT 9 UNION ALL SELECT i + 1 FROM n WHERE i < 5000)
        INSERT INTO job (id) SELECT i FROM n";
    let cases = [
        (set_status, set_status, true),
        (set_status, "DELETE FROM job WHERE id = 1", true),
        (set_status, "UPDATE job SET note = 'x' WHERE id = 1", false),
        (set_status, "UPDATE job SET status = 'x' WHERE id = 2", false),
        (set_status, "INSERT INTO line VALUES (1, 0)", false),
        (insert_job, "INSERT INTO job DEFAULT VALUES", false),
        (insert_job, "UPDATE job SET status = 'x' WHERE note = 'new'", true),
        (insert_job, "INSERT INTO line VALUES ($result, 0)", true),
        (insert_job, "UPDATE site SET name = 'see job-$result'", true),
        (insert_job, "INSERT INTO line SELECT max(id), 0 FROM job", true),
        (
            "INSERT INTO site VALUES ('0f8fad5b', 'b')",
            "INSERT INTO line VALUES ('0f8fad5b', 0)",
            true,
        ),
        ("INSERT INTO site VALUES ('C-17', 'b')", "INSERT INTO line VALUES ('C-17', 0)", true),
        ("INSERT INTO job (id) VALUES (3)", "INSERT INTO line VALUES (3, 0)", true),
        ("INSERT INTO job (id) VALUES (3)", "INSERT INTO line VALUES (4, 0)", false),
        (insert_customer, "INSERT INTO sale (customer_id) VALUES ('1.0')", true),
        (insert_customer, "INSERT INTO sale (email) VALUES ('A@b')", true),
        (insert_customer, "INSERT INTO sale (a, b) VALUES (5, 6)", true),
        (insert_customer, "INSERT INTO profile SELECT id FROM customer", true),
        (insert_customer, "INSERT INTO sale (job_id) VALUES (1)", false),
        (
            "INSERT INTO customer DEFAULT VALUES",
            "INSERT INTO sale (customer_id) SELECT id FROM customer",
            true,
        ),
        ("DELETE FROM site", "INSERT INTO site VALUES ('first', 'b')", true),
        ("ALTER TABLE site ADD COLUMN added", "UPDATE site SET added = 1", true),
        ("ALTER TABLE site RENAME TO place", "DELETE FROM place", true),
        ("ALTER TABLE site ADD COLUMN added", set_status, false),
        ("CREATE TABLE IF NOT EXISTS job (id)", set_status, false),
        ("UPDATE site SET name = 'b'", "DROP TABLE site", true),
        ("UPDATE site SET name = 'b'", "ALTER TABLE site DROP COLUMN name", true),
        ("INSERT INTO search VALUES ('a')", "DROP TABLE search", true),
        (set_status, "DROP TABLE site", false),
        ("PRAGMA user_version = 2", set_status, true),
        (large_write, "DELETE FROM job WHERE id = 4999", true),
        (large_write, "DELETE FROM site", false),
    ];
    for mode in [RunMode::RecordChecked, RunMode::RecordScript] {
        for (first_sql, second_sql, expected) in cases {
            let mut device = Volume::create(SCHEMA).create_device();
            let result = device.queue_write(first_sql, mode);
            device.queue_write(&second_sql.replace("$result", &result), mode);
            assert_eq!(device.has_dependency(1, 0), expected, "{first_sql}, then {second_sql}");
        }
    }
}

#[test]
fn write_that_never_ran_names_the_rowids_in_its_parameters() {
    let mut device = Volume::create(SCHEMA).create_device();
    let script = create_script("INSERT INTO job DEFAULT VALUES");
    let rowid = device.run_script(&script, RunMode::RecordChecked).unwrap().rows.last_insert_rowid;
    let parameters = vec![("parent".into(), rowid.into())];
    let script = Script { parameters, ..create_script("INSERT INTO line VALUES (:parent, 1)") };
    let [reserved_key] = device.outbox[0].list_reserved_keys()[..] else { panic!("not one block") };
    assert!([VOLUME_KEY, reserved_key].iter().all(|key| script.list_named_keys().contains(key)));

    device.queue_write("INSERT INTO site VALUES ('it''s', 'b')", RunMode::RecordChecked);
    for (literal, expected) in [("'IT''S'", true), ("'it'", false)] {
        let used_keys =
            create_script(&format!("INSERT INTO line VALUES ({literal}, 1)")).list_named_keys();
        let write_set = WriteSet { used_keys, ..WriteSet::default() };
        assert_eq!(write_set.depends_on(&device.outbox[1].write_set), expected, "{literal}");
    }
}

#[test]
fn every_write_depends_on_a_strict_one_in_which_sqlite_chose_a_key() {
    for (sql, expected) in [
        ("INSERT INTO job DEFAULT VALUES", true),
        ("INSERT INTO search VALUES ('a')", true),
        ("INSERT INTO job (id) VALUES (7)", false),
        ("INSERT INTO site VALUES ('second', 'b')", false),
    ] {
        let mut device = Volume::create(SCHEMA).create_device();
        let script = Script { rowids: RowidSource::Native, ..create_script(sql) };
        device.run_script(&script, RunMode::RecordChecked).unwrap();
        device.queue_write("INSERT INTO line VALUES (3, 0)", RunMode::RecordScript);
        assert_eq!(device.has_dependency(1, 0), expected, "{sql}");
    }
}

fn format_change(change: &RowChange) -> String {
    let key = change.key.iter().map(|(name, value)| format!(" {name}={value}"));
    let columns = change.columns.iter().map(|(name, old, new)| format!(" {name}:{old}>{new}"));
    let details: String = key.chain(columns).collect();
    format!("{} {:?} {}{details}", change.statement_index, change.kind, change.table)
}

#[test]
fn row_changes_are_the_direct_ones_that_were_not_rolled_back() {
    let connection = &mut Volume::create(SCHEMA).connection;
    connection.begin_transaction(&Script::default(), &RunMode::RecordChecked.into()).unwrap();
    for sql in [
        "UPDATE job SET note = 'x', status = status WHERE id = 1",
        "UPDATE job SET note = 'same'",
        "SAVEPOINT A",
        "DELETE FROM job",
        "ROLLBACK TO a",
        "DELETE FROM site",
        "UPDATE line SET _rowid_ = 5 WHERE parent = 9",
        "INSERT INTO line (_rowid_, parent) VALUES (7, 9)",
        "BEGIN",
        "DELETE FROM job",
        "ROLLBACK",
    ] {
        let result = connection.execute_statement(&Statement::new(sql), &[]);
        assert_eq!(result.is_err(), sql.contains("same"));
    }
    let write_set = connection.commit_transaction().unwrap().script.unwrap().write_set;
    let expected = [
        "0 Update job id=1 status:'open'>'open' note:'a'>'x'",
        "5 Delete site uuid='first' uuid:'first'>NULL name:'a'>NULL",
        "7 Insert line _rowid_=7 parent:NULL>9 rowid:NULL>NULL",
    ];
    assert_eq!(write_set.row_changes.iter().map(format_change).collect::<Vec<_>>(), expected);
    assert!(write_set.has_all_row_changes);

    for sql in [
        "INSERT INTO search VALUES ('a')",
        "DROP TABLE site",
        "UPDATE job SET status = zeroblob(3000000)",
    ] {
        let mut device = Volume::create(SCHEMA).create_device();
        device.queue_write(&format!("{sql}; DELETE FROM job WHERE id = 2"), RunMode::RecordChecked);
        let write_set = &device.outbox[0].write_set;
        assert!(!write_set.has_all_row_changes && write_set.row_changes.len() == 1, "{sql}");
    }
}
