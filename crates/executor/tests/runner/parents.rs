//! A new child row is never filed under a row that has replaced its parent.

use lazypage_core::script::{ConflictKind, Parents};
use lazypage_executor::RunMode;

use crate::support::{Device, Volume};

const REPLACE_SQL: &str = "REPLACE INTO job SELECT id, form, 'Baker' FROM job";
/// Changes only another table.
const RESET_SQL: &str = "CREATE TABLE scratch (value); DROP TABLE scratch";

fn queue_child(form_bytes: usize, child_definition: &str) -> (Volume, Device) {
    let server = Volume::create_server(&format!(
        "CREATE TABLE job (id INTEGER PRIMARY KEY, form, customer);
        INSERT INTO job VALUES (1, zeroblob({form_bytes}), 'Adams');
        CREATE TABLE note {child_definition}"
    ));
    let mut device = server.create_device();
    device.queue_write("INSERT INTO note VALUES (1)", RunMode::RecordChecked);
    (server, device)
}

fn is_refused((mut server, device): (Volume, Device), concurrent_sql: &str) -> bool {
    server.query(concurrent_sql);
    let Err(error) = device.upload_outbox(&mut server).remove(0) else { return false };
    assert_eq!(error.conflict.map(|it| it.kind), Some(ConflictKind::ParentReplaced));
    true
}

#[test]
fn parent_is_compared_by_value_whenever_its_rowid_may_be_reused() {
    let rebuild_sql = "CREATE TABLE new (added, customer, id INTEGER PRIMARY KEY, form);
        INSERT INTO new SELECT 7, customer, id, form FROM job; DROP TABLE job;
        ALTER TABLE new RENAME TO job";
    for (form_bytes, child) in [
        (10, "(job_id REFERENCES job)"),
        (9000, "(job_id REFERENCES job)"),
        (10, "(id INTEGER PRIMARY KEY REFERENCES job)"),
        (10, "(number, job_id AS (number + 0) REFERENCES job)"),
        (10, "(number PRIMARY KEY, job_id AS (number) STORED REFERENCES job) WITHOUT ROWID"),
    ] {
        for (sql, expected) in [
            (REPLACE_SQL, true),
            (&format!("{REPLACE_SQL}; {RESET_SQL}"), true),
            (&format!("{REPLACE_SQL}; ALTER TABLE job RENAME TO task"), true),
            (RESET_SQL, false),
            ("ALTER TABLE job RENAME TO task", false),
            (rebuild_sql, false),
            (&format!("ALTER TABLE job DROP form; {RESET_SQL}"), false),
            (&format!("ALTER TABLE job RENAME customer TO client; {RESET_SQL}"), false),
            (&format!("{REPLACE_SQL}; ALTER TABLE job DROP form; {RESET_SQL}"), true),
            (
                &format!("{REPLACE_SQL}; ALTER TABLE job RENAME customer TO client; {RESET_SQL}"),
                true,
            ),
            ("UPDATE job SET customer = 'Baker'", false),
        ] {
            assert_eq!(is_refused(queue_child(form_bytes, child), sql), expected, "{child}: {sql}");
        }
    }
}

#[test]
fn unread_parent_conflicts_with_any_possible_reuse_until_a_server_has_recorded_it() {
    let queue_large_child = || {
        let (server, mut device) = queue_child(100_000, "(job_id REFERENCES job)");
        let expectation = device.outbox[0].statements[0].expect.as_mut().unwrap();
        let Parents::Values(parents) = &mut expectation.parents else {
            panic!("no parent is recorded")
        };
        assert!(parents[0].rows.take().is_some(), "a resident parent is read");
        (server, device)
    };
    assert!(!is_refused(queue_large_child(), "UPDATE job SET customer = 'Baker'"));
    assert!(!is_refused(queue_large_child(), RESET_SQL));
    let rewrite_sql = "REPLACE INTO job SELECT * FROM job; INSERT INTO note VALUES (NULL)";
    assert!(is_refused(queue_large_child(), rewrite_sql));
    for (sql, expected) in [(rewrite_sql, false), (REPLACE_SQL, true)] {
        let (mut server, mut device) = queue_large_child();
        assert!(!device.outbox[0].is_recorded());
        let recording =
            server.connection.run_script(&device.outbox[0], &RunMode::RecordChecked.into());
        device.outbox[0] = recording.unwrap().script.unwrap();
        assert_eq!(is_refused((server, device), sql), expected, "{sql}");
    }
}

#[test]
fn digest_of_release_0_2_is_still_compared() {
    for (sql, expected) in [(RESET_SQL, false), (&format!("{REPLACE_SQL}; {RESET_SQL}"), true)] {
        let (server, mut device) = queue_child(10, "(job_id REFERENCES job)");
        let expectation = device.outbox[0].statements[0].expect.as_mut().unwrap();
        expectation.parents = Parents::StoredBytes(compute_stored_digest());
        assert_eq!(is_refused((server, device), sql), expected, "{sql}");
    }
}

/// Applies the formula of release 0.2.0 to the record of job 1.
fn compute_stored_digest() -> [u8; 8] {
    use xxhash_rust::xxh3::xxh3_64;
    let hash_value = |seed: u64, type_code: u64, bytes: &[u8]| {
        xxh3_64([seed, type_code, xxh3_64(bytes)].map(u64::to_le_bytes).as_flattened())
    };
    let record = [&[4, 0, 32, 23][..], &[0; 10], b"Adams"].concat();
    hash_value(hash_value(record.len() as u64, 4, &record), 1, &1_i64.to_le_bytes()).to_le_bytes()
}

#[test]
fn rowid_in_a_key_is_followed_to_its_row() {
    let schema = "CREATE TABLE job (id INTEGER PRIMARY KEY, form, customer);
        CREATE TABLE step (number, job_id REFERENCES job, done, PRIMARY KEY (job_id, number));
        CREATE TABLE photo (job_id, number, FOREIGN KEY (job_id, number) REFERENCES step);
        INSERT INTO job VALUES (1, 0, 'Adams'); INSERT INTO step VALUES (5, 1, 0)";
    for write in ["UPDATE step SET done = 1", "DELETE FROM step", "INSERT INTO photo VALUES (1, 5)"]
    {
        for (sql, expected) in [(RESET_SQL, false), (REPLACE_SQL, true)] {
            let server = Volume::create_server(schema);
            let mut device = server.create_device();
            device.queue_write(write, RunMode::RecordChecked);
            assert_eq!(is_refused((server, device), sql), expected, "{write}: {sql}");
        }
    }
}

#[test]
fn own_sequential_row_does_not_replace_a_deleted_parent() {
    let [parent, child] =
        ["INSERT INTO job (customer) VALUES ('Baker')", "INSERT INTO note VALUES (1)"];
    for write in [format!("{parent}; {child}"), format!("{child}; {parent}")] {
        let server = Volume::create_server(
            "CREATE TABLE lazypage_sequential_table AS SELECT 'job' AS name;
            CREATE TABLE job (id INTEGER PRIMARY KEY, customer); INSERT INTO job VALUES (1, 'Adams');
            CREATE TABLE note (job_id REFERENCES job DEFERRABLE INITIALLY DEFERRED)",
        );
        let mut device = server.create_device();
        device.queue_write(&write, RunMode::RecordChecked);
        assert!(is_refused((server, device), "DELETE FROM job"), "{write}");
    }
}

/// The new table makes it a commit even if the job's page ends with the same bytes.
const REUSE_SQL: &str = "PRAGMA foreign_keys = OFF; CREATE TABLE other (value);
    DELETE FROM job; INSERT INTO job (customer) VALUES ('Baker')";

/// The device's base is LSN 1.
fn queue_write(schema: &str, write: &str) -> (Volume, Device) {
    let server = Volume::create(schema);
    let mut device = server.create_device();
    write.lines().for_each(|sql| _ = device.queue_write(sql, RunMode::RecordChecked));
    (server, device)
}

#[test]
fn later_foreign_key_conflicts_only_if_its_parent_may_be_replaced() {
    let schema = "CREATE TABLE job (id INTEGER PRIMARY KEY, customer);
        INSERT INTO job VALUES (1, 'Adams'); CREATE TABLE note (job_id)";
    let migration = "CREATE TABLE new (job_id REFERENCES job); DROP TABLE note;
        ALTER TABLE new RENAME TO note";
    for (sql, expected) in [
        (format!("{migration}; UPDATE job SET customer = 'Baker'"), false),
        (format!("{REUSE_SQL}; {migration}"), true),
        (format!("{REUSE_SQL}; {migration}; ALTER TABLE job RENAME TO [Task];"), true),
        (format!("{REUSE_SQL}; {migration}; VACUUM"), true),
    ] {
        let queued = queue_write(schema, "INSERT INTO note VALUES (1)");
        assert_eq!(is_refused(queued, &sql), expected, "{sql}");
    }
}

#[test]
fn generated_parent_key_is_followed_to_its_rowid() {
    let edit_sql = format!("UPDATE job SET customer = 'Baker'; {RESET_SQL}");
    for (columns, sql, expected) in [
        ("code TEXT AS ('J' || id) UNIQUE", REUSE_SQL, true),
        ("n DECIMAL(5, 0) AS ([ID]), code AS (printf('J%d', n)) STORED UNIQUE", REUSE_SQL, true),
        ("code AS ('J' || id) UNIQUE", RESET_SQL, false),
        ("code AS ('J1' || substr('id', 3)) UNIQUE CHECK (id > 0)", &edit_sql, false),
    ] {
        let schema = format!(
            "CREATE TABLE job (id INTEGER PRIMARY KEY, customer, {columns});
            INSERT INTO job VALUES (1, 'Adams'); CREATE TABLE note (code REFERENCES job (code))"
        );
        let queued = queue_write(&schema, "INSERT INTO note VALUES ('J1')");
        assert_eq!(is_refused(queued, sql), expected, "{columns}: {sql}");
    }
}

#[test]
fn reassignment_is_forgotten_only_by_its_own_rollback() {
    let schema = "CREATE TABLE job (id INTEGER PRIMARY KEY, customer);
        INSERT INTO job VALUES (1, 'Baker'); CREATE TABLE note (text)";
    // A transaction that changes no page is no commit, so each also inserts a note.
    let reuse_sql = "NOTE; DELETE FROM job; INSERT INTO job (customer) VALUES ('Baker')";
    for (commits, expected) in [
        ("REUSE", true),
        ("REUSE; SAVEPOINT a; NOTE; ROLLBACK TO a; RELEASE a", true),
        ("SAVEPOINT a; REUSE; SAVEPOINT a; ROLLBACK TO A; RELEASE a; RELEASE a", true),
        ("SAVEPOINT a; REUSE; SAVEPOINT a; RELEASE a; ROLLBACK TO A; RELEASE a; NOTE", false),
        ("SAVEPOINT a; ROLLBACK TO a; REUSE; SAVEPOINT b; ROLLBACK TO a; RELEASE a; NOTE", false),
        ("BEGIN; REUSE; COMMIT; BEGIN; NOTE; ROLLBACK", true),
        ("BEGIN; REUSE; ROLLBACK; NOTE", false),
        ("REUSE | NOTE; REPLACE INTO job VALUES (1, 'Baker')", true),
    ] {
        let (mut server, device) = queue_write(schema, "UPDATE job SET customer = 'x'");
        for sql in commits.split('|') {
            server.query(
                &sql.replace("REUSE", reuse_sql).replace("NOTE", "INSERT INTO note VALUES (1)"),
            );
        }
        assert_eq!(device.upload_outbox(&mut server)[0].is_err(), expected, "{commits}");
    }
}

#[test]
fn reassigned_rowid_conflicts_although_its_row_is_equal() {
    let schema = "CREATE TABLE job (id INTEGER PRIMARY KEY, customer);
        INSERT INTO job VALUES (1, 'Baker'); CREATE TABLE note (job_id REFERENCES job)";
    for write in ["UPDATE job SET customer = 'x'", "DELETE FROM job", "INSERT INTO note VALUES (1)"]
    {
        for (sql, expected) in [
            (REUSE_SQL, true),
            (&format!("{REUSE_SQL}; {RESET_SQL}"), true),
            ("REPLACE INTO job VALUES (1, 'Baker')", false),
            (
                "SAVEPOINT s; DELETE FROM job; INSERT INTO job (customer) VALUES ('x');
                ROLLBACK TO s; RELEASE s; INSERT INTO note VALUES (NULL)",
                false,
            ),
        ] {
            let (mut server, device) = queue_write(schema, write);
            server.query(sql);
            assert_eq!(device.upload_outbox(&mut server)[0].is_err(), expected, "{write}: {sql}");
        }
    }
    for separator in [";", "\n"] {
        let write = format!(
            "INSERT INTO job VALUES (2, 'x'){separator}UPDATE job SET customer = 'y' WHERE id = 2"
        );
        let (mut server, device) = queue_write(schema, &write);
        server.query("INSERT INTO job (customer) VALUES ('z'); DELETE FROM job WHERE id = 2");
        device.commit_outbox(&mut server);
    }
}
