//! Converts an outbox of release 0.1.0. That release wrote `tests/replicas/0.1.0` on the servers of
//! `tests/fixtures/0.1.0`, with a pin of all jobs and these writes:
//!
//! 1. An insert that was sent without an answer.
//! 2. An update with the id of a write that the servers have committed.
//! 3. Two increments of job 5, an update of job 6, and an increment of job 7 in `script` mode.
//! 4. An insert whose rowid no read showed.
//! 5. An insert that returned its rowid, and an update of job 8 that stores that rowid.
//! 6. An update of job 9 with a parameter of 20,000 bytes.

use std::fs;

use serde_json::json;

use crate::{
    stored_formats::create_cluster,
    support::{TestCluster, copy_directory},
};

const TEST_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests");

/// Starts the servers of the fixture, and commits another device's writes.
fn start_servers() -> TestCluster {
    let (cluster, tests) = (create_cluster(), std::path::Path::new(TEST_DIRECTORY));
    let cli = &cluster.cli;
    for process in cluster.list_processes() {
        fs::remove_dir_all(&process.data_dir).unwrap();
        copy_directory(&tests.join("fixtures/0.1.0").join(process.name), &process.data_dir);
    }
    cluster.start_all().unwrap();
    let rival_sql =
        "UPDATE job SET counter = 60 WHERE id = 6; INSERT INTO job (note) VALUES ('other')";
    cli.run_sql("v", "office", "", rival_sql).expect_success();
    cluster
}

/// Release 0.2.0 has opened this copy, and dropped the expectations of its `checked` writes.
#[test]
fn write_whose_expectations_an_earlier_conversion_dropped_is_refused_and_can_be_forced() {
    let (cluster, tests) = (start_servers(), std::path::Path::new(TEST_DIRECTORY));
    let cli = &cluster.cli;
    copy_directory(&tests.join("replicas/0.1.0-converted-by-0.2.0"), &cli.get_path("device"));
    cli.run("sync v --replica device").expect_error(5, "Conflict");
    let sql = "SELECT counter FROM job WHERE id IN (1, 5, 6, 7) UNION ALL SELECT technician FROM job WHERE id = 8";
    let read_rows = || cli.run_sql("v", "office", "", sql).expect_success()["rows"].take();
    assert_eq!(read_rows(), json!([[10], [0], [60], [7], [1]]));
    let outbox = cli.run_ok("outbox list v --replica device")["transactions"].take();
    for write in outbox.as_array().unwrap() {
        let id = write["transaction_id"].as_str().unwrap();
        cli.run(&format!("outbox retry v {id} --force --replica device"));
    }
    // Only the write that stores a provisional rowid remains.
    cli.run("sync v --replica device").expect_error(5, "Conflict");
    assert_eq!(read_rows(), json!([[10], [2], [6], [7], [1]]));
}

#[test]
fn each_write_commits_once_or_is_refused_with_its_sql() {
    let (cluster, tests) = (start_servers(), std::path::Path::new(TEST_DIRECTORY));
    let cli = &cluster.cli;
    for replica in ["original", "backup"] {
        copy_directory(&tests.join("replicas/0.1.0"), &cli.get_path(replica));
        cli.run(&format!("sync v --replica {replica}")).expect_error(5, "Conflict");
        let outbox =
            cli.run_ok(&format!("outbox list v --replica {replica}"))["transactions"].take();
        let statements = outbox.as_array().unwrap().iter().map(|write| &write["statements"][0]);
        assert_eq!(
            statements.collect::<Vec<_>>(),
            [
                "UPDATE job SET counter = 6 WHERE id = 6",
                "INSERT INTO job (technician, counter, note) VALUES (0, 0, 'seen') RETURNING id",
                "UPDATE job SET technician = ? WHERE id = 8",
            ]
        );
        let retry = format!(
            "outbox retry v {} --replica {replica}",
            outbox[2]["transaction_id"].as_str().unwrap()
        );
        cli.run(&retry);
        cli.run(&format!("sync v --replica {replica}")).expect_error(5, "Conflict");
        // Another row has the provisional rowid that it stores.
        let outbox = cli.run_ok(&format!("outbox list v --replica {replica}"));
        let id = outbox["transactions"][2]["transaction_id"].as_str().unwrap();
        let force = format!("outbox retry v {id} --force --replica {replica}");
        cli.run(&force).expect_error(1, "InvalidArgument");
        let conflicts = cli.run_ok(&format!("outbox conflicts v --replica {replica}"));
        let token = conflicts["conflicts"].as_array().unwrap().last().unwrap()["token"].as_str();
        cli.run(&format!("outbox resolve v {} --keep mine --replica {replica}", token.unwrap()));
        cli.run(&format!("sync v --replica {replica}")).expect_error(5, "Conflict");

        let read_rows =
            |flags, sql| cli.run_sql("v", replica, flags, sql).expect_success()["rows"].take();
        let counters = read_rows("--offline", "SELECT counter FROM job WHERE id IN (1, 5, 6, 7)");
        assert_eq!(counters, json!([[10], [2], [60], [7]]));
        assert_eq!(read_rows("", "SELECT technician FROM job WHERE id = 8"), json!([[1]]));
        let notes = read_rows("", "SELECT note FROM job WHERE id > 40 ORDER BY id");
        assert_eq!(notes, json!([["other"], ["sent"], ["unseen"]]));
        assert_eq!(read_rows("", "SELECT length(note) FROM job WHERE id = 9"), json!([[20_000]]));
    }
}
