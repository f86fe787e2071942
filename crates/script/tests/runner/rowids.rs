//! Rowids that SQLite assigns on a device, and that another device takes first.

use lazypage_core::script::ConflictKind;
use lazypage_script::RunMode;

use crate::support::{Device, Volume, create_script, expect_conflict};

const MODES: [RunMode; 2] = [RunMode::RecordChecked, RunMode::RecordScript];
const INSERT_JOB: &str = "INSERT INTO job (name) VALUES ('mine')";
const LIST_NOTES: &str = "SELECT name, body FROM note JOIN job ON job.id = job_id";

/// Lets `queue_writes` run offline, then has another device insert job 101, then uploads.
fn race_for_rowid(queue_writes: impl FnOnce(&mut Device)) -> (Vec<Option<ConflictKind>>, Volume) {
    let mut server = Volume::create_server(
        "CREATE TABLE job (id INTEGER PRIMARY KEY, name TEXT, stamp);
        CREATE TABLE note (job_id, body TEXT);
        CREATE TABLE child (job_id REFERENCES job);
        CREATE TABLE audit (job_id);
        CREATE TRIGGER audit_job AFTER INSERT ON job BEGIN
            INSERT INTO audit VALUES (NEW.id); UPDATE job SET stamp = 1 WHERE id = NEW.id; END;
        INSERT INTO job (id, name) VALUES (100, 'old')",
    );
    let mut device = server.create_device();
    queue_writes(&mut device);
    let mut uncontended = Volume::open(server.source.fork_volume(), None);
    device.upload_outbox(&mut uncontended).into_iter().for_each(|result| _ = result.unwrap());
    server.query("INSERT INTO job (name) VALUES ('theirs')");
    let results = device.upload_outbox(&mut server).into_iter();
    (results.map(|result| result.is_err().then(|| expect_conflict(result).kind)).collect(), server)
}

#[test]
fn unseen_rowid_is_reassigned_together_with_its_copies() {
    for mode in MODES {
        let (conflicts, mut server) = race_for_rowid(|device| {
            device.queue_write(
                &format!("{INSERT_JOB}; INSERT INTO note VALUES (last_insert_rowid(), 'a')"),
                mode,
            );
            assert_eq!(device.read_rows("SELECT name FROM job ORDER BY id").0, "'old';'mine'");
            device.read_rows("SELECT id FROM job WHERE name = 'old'");
            device
                .queue_write("INSERT INTO note SELECT id, 'b' FROM job WHERE name = 'mine'", mode);
            device.queue_write("UPDATE job SET name = 'renamed' WHERE name = 'mine'", mode);
        });
        assert_eq!(conflicts, [None; 3], "{mode:?}");
        assert_eq!(server.query(LIST_NOTES), "'renamed'|'a';'renamed'|'b'");
    }
}

#[test]
fn rowid_seen_in_a_later_read_is_pinned_and_guarded() {
    let queries = [
        "SELECT id FROM job WHERE name = 'mine'",
        "SELECT * FROM job",
        "SELECT 'job-' || max(rowid) FROM job",
        "SELECT job_id FROM audit",
    ];
    for (mode, query) in MODES.into_iter().flat_map(|mode| queries.map(|query| (mode, query))) {
        let (conflicts, mut server) = race_for_rowid(|device| {
            device.queue_write(INSERT_JOB, mode);
            assert!(device.read_rows(query).0.contains("101"));
            device.queue_write("INSERT INTO note VALUES (101, 'about mine')", mode);
            device.queue_write("INSERT INTO note VALUES (100, 'about old')", mode);
            assert!(device.outbox[1].depends_on(&device.outbox[0]));
        });
        let expected =
            [Some(ConflictKind::RowidReassigned), Some(ConflictKind::RowidGuardFailed), None];
        assert_eq!(conflicts, expected, "{mode:?}, {query}");
        assert_eq!(server.query(LIST_NOTES), "'old'|'about old'");
    }
}

#[test]
fn rowid_returned_by_the_write_itself_is_pinned() {
    let suffixes = [" RETURNING id", " RETURNING 'job-' || id", "; SELECT last_insert_rowid()"];
    for (mode, suffix) in MODES.into_iter().flat_map(|mode| suffixes.map(|suffix| (mode, suffix))) {
        let (conflicts, mut server) = race_for_rowid(|device| {
            assert!(device.queue_write(&format!("{INSERT_JOB}{suffix}"), mode).contains("101"));
            device.queue_write("INSERT INTO note VALUES (101, 'about mine')", mode);
        });
        assert!(conflicts.iter().all(Option::is_some), "{mode:?}, {suffix}: {conflicts:?}");
        assert_eq!(server.query(LIST_NOTES), "");
    }
}

#[test]
fn predicted_rowid_is_guarded_where_the_schema_identifies_it() {
    for mode in MODES {
        let (conflicts, mut server) = race_for_rowid(|device| {
            device.queue_write(INSERT_JOB, mode);
            device.queue_write("INSERT INTO child VALUES (101)", mode);
            device.queue_write("UPDATE job SET name = 'renamed' WHERE id = 101", mode);
        });
        let guard_failure = Some(ConflictKind::RowidGuardFailed);
        assert_eq!(conflicts, [None, guard_failure, guard_failure]);
        assert_eq!(server.query("SELECT name FROM job"), "'old';'theirs';'mine'");

        let sql = format!("{INSERT_JOB}; INSERT INTO child VALUES (101)");
        let conflicts = race_for_rowid(|device| _ = device.queue_write(&sql, mode)).0;
        assert_eq!(conflicts, [Some(ConflictKind::RowidReassigned)]);
    }
}

#[test]
fn rowid_pinned_after_the_upload_is_reported_as_moved() {
    let mut server = Volume::create_server("CREATE TABLE job (id INTEGER PRIMARY KEY, name TEXT)");
    let mut device = server.create_device();
    device.queue_write(INSERT_JOB, RunMode::RecordChecked);
    let digest = device.outbox[0].compute_digest();
    server.query("INSERT INTO job (name) VALUES ('theirs')");
    let result = device.upload_outbox(&mut server).remove(0).unwrap().rows;
    assert_eq!(device.outbox[0].find_moved_rowids(&result), []);
    device.read_rows("SELECT id FROM job");
    assert_eq!(device.outbox[0].find_moved_rowids(&result), device.outbox[0].rowids.inserted);
    assert_eq!(device.outbox[0].compute_digest(), digest);
}

#[test]
fn rowid_seen_in_a_derived_form_is_pinned_and_later_writes_depend_on_it() {
    let schema =
        "CREATE TABLE job (id INTEGER PRIMARY KEY AUTOINCREMENT, name, number AS (id + 1000),
        stored_number AS (id + 2000) STORED); CREATE TABLE note (job_number)";
    let insert_sql = "INSERT INTO job (name) VALUES ('mine')";
    let cases = [
        ("", "SELECT number FROM job", true),
        ("", "SELECT stored_number FROM job", true),
        ("", "SELECT id + 1000 FROM job", true),
        ("", "SELECT seq FROM sqlite_sequence", true),
        (" RETURNING stored_number", "SELECT 1", true),
        ("", "SELECT name FROM job", false),
    ];
    for (mode, (suffix, query, is_seen)) in
        MODES.into_iter().flat_map(|mode| cases.map(|case| (mode, case)))
    {
        let mut server = Volume::create_server(schema);
        let mut device = server.create_device();
        let returned = device.queue_write(&format!("{insert_sql}{suffix}"), mode);
        let number = if suffix.is_empty() { device.read_rows(query).0 } else { returned };
        device.queue_write(&format!("INSERT INTO note VALUES ({number})"), mode);
        server.query("INSERT INTO job (name) VALUES ('theirs')");
        assert_eq!(server.submit_script(&device.outbox[0]).is_err(), is_seen, "{mode:?}, {query}");
        assert_eq!(device.outbox[1].depends_on(&device.outbox[0]), is_seen, "{mode:?}, {query}");
    }
}

#[test]
fn inserted_keys_around_older_rows_do_not_hide_which_row_changes() {
    let close_first =
        "UPDATE job SET status = 'done' WHERE id = (SELECT min(id) FROM job WHERE status = 'open')";
    for keys in ["(1, 'x')", "(1, 'x'), (9, 'x')", "(4, 'x'), (7, 'x')", "(NULL, 'x')"] {
        let insert_sql = format!("INSERT INTO job VALUES {keys}");
        for writes in [
            vec![insert_sql.clone(), close_first.into()],
            vec![format!("{insert_sql}; {close_first}")],
        ] {
            let mut server = Volume::create_server(
                "CREATE TABLE job (id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (5, 'open'), (6, 'open')",
            );
            let mut device = server.create_device();
            writes.iter().for_each(|sql| _ = device.queue_write(sql, RunMode::RecordChecked));
            server.query("UPDATE job SET status = 'taken' WHERE id = 5");
            let conflict = expect_conflict(device.upload_outbox(&mut server).pop().unwrap());
            assert_eq!(conflict.kind, ConflictKind::RowsChanged, "{writes:?}");
        }
    }
}

const DERIVATION_SCHEMA: &str = "
    CREATE TABLE job (id INTEGER PRIMARY KEY, name, code, visits DEFAULT 0);
    CREATE TABLE label (code, body);
    CREATE TABLE note (job_code);
    INSERT INTO job (id, name) VALUES (100, 'old');";

/// Queues `writes`, reads `query`, queues a write that names the result, and has another device
/// take the rowid. Returns whether the first write is refused, and whether the last depends on it.
fn race_for_derived_value(schema: &str, writes: &[&str], query: &str, mode: RunMode) -> [bool; 2] {
    let mut server = Volume::create_server(&format!("{DERIVATION_SCHEMA}{schema}"));
    let mut device = server.create_device();
    let returned = writes.iter().map(|sql| device.queue_write(sql, mode)).collect::<String>();
    let value = if query.is_empty() { returned } else { device.read_rows(query).0 };
    device.queue_write(&format!("INSERT INTO note VALUES ({value})"), mode);
    server.query("INSERT INTO job (name) VALUES ('theirs')");
    let is_dependent = device.outbox[writes.len()].depends_on(&device.outbox[0]);
    [server.submit_script(&device.outbox[0]).is_err(), is_dependent]
}

#[test]
fn write_that_names_a_stored_derivation_of_a_rowid_depends_on_the_insert() {
    let create_trigger =
        |body| format!("CREATE TRIGGER derive AFTER INSERT ON job BEGIN {body}; END");
    let (job_query, label_query) =
        ("SELECT code FROM job WHERE name = 'mine'", "SELECT code FROM label");
    let insert_both =
        format!("{INSERT_JOB}; INSERT INTO label (code) VALUES ('J' || last_insert_rowid())");
    let insert_returning = format!("{insert_both} RETURNING code");
    let cases: [(String, &[&str], &str); 7] = [
        (
            create_trigger("UPDATE job SET code = 'J' || id WHERE id = NEW.id"),
            &[INSERT_JOB],
            job_query,
        ),
        (
            create_trigger("INSERT INTO label (code) VALUES (NEW.id + 1000)"),
            &[INSERT_JOB],
            label_query,
        ),
        (
            create_trigger("INSERT INTO label (body) VALUES (NEW.id)"),
            &[INSERT_JOB, "UPDATE label SET code = hex(body)"],
            label_query,
        ),
        (String::new(), &[&insert_both], label_query),
        (String::new(), &[&insert_returning], ""),
        (String::new(), &[INSERT_JOB, "UPDATE job SET code = 'J' || id"], job_query),
        (
            String::new(),
            &[INSERT_JOB, "INSERT INTO label (code) SELECT -max(id) FROM job"],
            label_query,
        ),
    ];
    for (mode, (schema, writes, query)) in
        MODES.iter().flat_map(|mode| cases.iter().map(move |case| (*mode, case)))
    {
        let result = race_for_derived_value(schema, writes, query, mode);
        assert_eq!(result, [true, true], "{mode:?}, {schema}, {writes:?}");
    }
}

#[test]
fn stored_value_that_cannot_derive_from_a_rowid_pins_nothing() {
    let insert_both = |literal| {
        format!("{INSERT_JOB}; INSERT INTO label VALUES (last_insert_rowid(), {literal})")
    };
    let (text_sql, real_sql) = (insert_both("'it''s'"), insert_both("-1.5"));
    let increment_sql = "UPDATE job SET visits = visits + 7 * 6 WHERE id = 100";
    let cases: [(&[&str], &str); 3] = [
        (&[&text_sql], "SELECT body FROM label"),
        (&[&real_sql], "SELECT body FROM label"),
        (&[INSERT_JOB, increment_sql], "SELECT visits FROM job WHERE name = 'old'"),
    ];
    for (mode, (writes, query)) in MODES.into_iter().flat_map(|mode| cases.map(|it| (mode, it))) {
        assert_eq!(race_for_derived_value("", writes, query, mode), [false; 2], "{writes:?}");
    }
}

#[test]
fn rowid_that_is_only_bound_follows_the_server_until_it_is_read() {
    let mut script =
        create_script(&format!("{INSERT_JOB} RETURNING id; INSERT INTO note VALUES (:id, 'a')"));
    script.statements[0].bind = vec!["id".into()];
    for (mode, is_read) in MODES.into_iter().flat_map(|mode| [(mode, false), (mode, true)]) {
        let (conflicts, mut server) = race_for_rowid(|device| {
            device.run_script(&script, mode).unwrap();
            if is_read {
                assert_eq!(device.read_rows("SELECT job_id FROM note").0, "101");
            }
        });
        assert_eq!(conflicts, [is_read.then_some(ConflictKind::RowidReassigned)], "{mode:?}");
        assert_eq!(server.query(LIST_NOTES), if is_read { "" } else { "'mine'|'a'" });
    }
}
