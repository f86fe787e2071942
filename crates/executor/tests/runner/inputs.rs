//! Inputs of a `checked` write that its changed rows do not show.

use lazypage_core::format::legacy::Layout;
use lazypage_core::script::{ConflictKind, Statement};
use lazypage_executor::RunMode;

use crate::support::{Volume, create_script, expect_conflict};

#[test]
fn caught_failure_must_undo_the_same_changes_on_the_server() {
    for (action, expected_commit) in [("ABORT", true), ("FAIL", false), ("ROLLBACK", false)] {
        let mut server = Volume::create_server(&format!(
            "CREATE TABLE job (status); CREATE TABLE log (entry); CREATE TABLE closed (value);
            CREATE TRIGGER refuse BEFORE INSERT ON job BEGIN
                INSERT INTO log VALUES ('attempt');
                SELECT RAISE({action}, 'closed') FROM closed;
                SELECT RAISE(ABORT, 'refused');
            END"
        ));
        let connection = &mut server.create_device().volume.connection;
        connection.begin_transaction(&create_script(""), &RunMode::RecordChecked.into()).unwrap();
        connection
            .execute_statement(&Statement::new("INSERT INTO job VALUES (1)"), &[])
            .unwrap_err();
        connection.execute_statement(&Statement::new("SAVEPOINT next"), &[]).unwrap();
        let script = connection.commit_transaction().unwrap().script.unwrap();
        server.query("INSERT INTO closed VALUES (1)");
        match server.submit_script(&script) {
            Ok(_) => assert!(expected_commit, "{action}"),
            result => assert_eq!(
                (expect_conflict(result).kind, expected_commit),
                (ConflictKind::ConstraintChanged, false)
            ),
        }
    }
}

#[test]
fn expectation_of_release_0_2_is_verified_by_its_own_rules() {
    let schema = "CREATE TABLE job (status); INSERT INTO job VALUES (1), (2);
        ALTER TABLE job ADD hours REAL DEFAULT 0;
        CREATE VIRTUAL TABLE site USING rtree(id, low, high); INSERT INTO site VALUES (1, 0, 1)";
    for sql in [
        "UPDATE job SET hours = 2",
        "CREATE TABLE copy AS SELECT * FROM job",
        "UPDATE site SET low = 0",
    ] {
        let digests = [Layout::Version2, Layout::Version3].map(|layout| {
            let (mut server, mut script) = (Volume::create_server(schema), create_script(sql));
            let expectation = script.statements[0].expect.insert(Default::default());
            (expectation.is_partial, expectation.layout) = (true, layout);
            let mut device = server.create_device();
            device.run_script(&script, RunMode::RecordChecked).unwrap();
            device.commit_outbox(&mut server);
            device.outbox[0].to_wire().statements[0].expect.take().unwrap().tables
        });
        assert_ne!(digests[0], digests[1], "{sql}");
    }
}

#[test]
fn dropped_table_may_be_replaced_but_leaves_no_new_orphan() {
    let mut volume = Volume::create(
        "PRAGMA foreign_keys = OFF; CREATE TABLE job (id INTEGER PRIMARY KEY); INSERT INTO job VALUES (1);
        CREATE TABLE visit (job_id REFERENCES job); INSERT INTO visit VALUES (1), (99)",
    );
    assert!(volume.run_sql("DROP TABLE job").unwrap_err().message.contains("FOREIGN KEY"));
    volume.query(
        "CREATE TABLE new (id INTEGER PRIMARY KEY); INSERT INTO new SELECT * FROM job;
        DROP TABLE job; ALTER TABLE new RENAME TO job",
    );
    volume.query("DROP TABLE job; DROP TABLE visit");
}

#[test]
fn default_of_an_added_column_is_evaluated_by_sqlite() {
    for (definition, other_value) in [
        ("DEFAULT '007'", "7"),
        ("DEFAULT 0x10", "1"),
        ("TEXT DEFAULT 1.50", "'2'"),
        ("REAL DEFAULT 1_000", "1"),
    ] {
        for assigned_value in ["added", other_value] {
            let mut server = Volume::create_server("CREATE TABLE job AS SELECT 1 AS status");
            let mut device = server.create_device();
            device.queue_write("DELETE FROM job", RunMode::RecordChecked);
            server.query(&format!(
                "ALTER TABLE job ADD added {definition}; UPDATE job SET added = {assigned_value}"
            ));
            let is_committed = device.upload_outbox(&mut server)[0].is_ok();
            assert_eq!(is_committed, assigned_value == "added", "{definition}: {assigned_value}");
        }
    }
}
