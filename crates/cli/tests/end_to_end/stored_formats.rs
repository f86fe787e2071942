//! Opens data that an earlier release wrote. A fixture is never regenerated: a release that changes
//! a format adds another (docs/internals/formats.md).

use std::{
    fs,
    path::Path,
    thread,
    time::{Duration, SystemTime},
};

use lazypage_cluster::ClusterOptions;
use serde_json::{Value, json};

use crate::support::{Cli, TestCluster, build_jobs_sql, copy_directory};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const READ_JOBS: &str = "SELECT id, counter FROM job WHERE id <= 4";
const TRANSACTION_FLAG: &str = "--transaction-id 3f2b8c1a-5d4e-4f6a-9b7c-8d9e0f1a2b3c";
const CENTURY: Duration = Duration::from_secs(100 * 365 * 24 * 60 * 60);
const MINUTE: Duration = Duration::from_secs(60);

pub fn create_cluster() -> TestCluster {
    create_cluster_with_retention(ClusterOptions::default().tuning.retention)
}

fn create_cluster_with_retention(retention: Duration) -> TestCluster {
    TestCluster::create_with(|options: &mut ClusterOptions| {
        (options.node_count, options.shard_count) = (1, 1);
        options.tuning.retention = retention;
        // Nothing in a fixture may expire, however much later it is opened.
        options.tuning.lease = CENTURY;
        // The last commits are to be in the node's log only.
        (options.tuning.flush_interval, options.tuning.checkpoint_interval) = (CENTURY, CENTURY);
    })
}

fn set_counter(job_id: u32, counter: u32) -> String {
    format!("UPDATE job SET counter = {counter} WHERE id = {job_id}")
}

fn wait_for_next_minute() {
    let second = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() % MINUTE.as_secs();
    thread::sleep(MINUTE - Duration::from_secs(second) + Duration::from_secs(1));
}

/// Creates the volume `history` and a fork of its LSN 2, on a cluster whose retention is one minute.
/// Afterwards LSN 3 is retained only as the last snapshot of a minute, and LSN 4 only for a consumer.
fn write_history(cli: &Cli) {
    let run_sql = |volume: &str, sql: &str| cli.run_ok(&format!("sql {volume} --remote '{sql}'"));
    wait_for_next_minute();
    cli.import_sql("history", &format!("PRAGMA page_size = 1024; {}", build_jobs_sql(4)));
    run_sql("history", &set_counter(1, 2));
    cli.run_ok("volume fork history fork");
    run_sql("fork", &set_counter(2, 7));
    cli.run_ok("volume set-retention fork 30d");
    run_sql("history", &set_counter(1, 3));

    wait_for_next_minute();
    run_sql("history", &set_counter(1, 4));
    cli.run_ok("feed create erp");
    run_sql("history", &set_counter(1, 5));
    thread::sleep(2 * MINUTE);
    cli.run_ok("gc history");
}

/// Checks the volumes of [`write_history`].
fn check_history(cli: &Cli) {
    let read_rows =
        |volume: &str| cli.run_ok(&format!("sql {volume} --remote '{READ_JOBS}'"))["rows"].take();
    cli.run_ok("gc history");
    assert_eq!(read_rows("history"), json!([[1, 5], [2, 0], [3, 0], [4, 0]]));
    assert_eq!(read_rows("fork"), json!([[1, 2], [2, 7], [3, 0], [4, 0]]));
    assert_eq!(cli.run_ok("volume info fork")["retention"], "30d");

    let commits = cli.run_ok("volume log history --until 3")["commits"].take();
    assert_eq!(json!([commits[0]["is_retained"], commits[1]["is_retained"]]), json!([true, false]));
    let time = commits[0]["time"].as_str().unwrap();
    cli.run_ok(&format!("volume fork history earlier --at {time}"));
    assert_eq!(read_rows("earlier"), json!([[1, 3], [2, 0], [3, 0], [4, 0]]));
}

fn check_consumer(cli: &Cli) {
    let commit: Value = serde_json::from_slice(&cli.run_raw("feed consume erp")).unwrap();
    let change = &commit["changes"][0];
    assert_eq!(
        json!([
            commit["volume"],
            commit["lsn"],
            change["old"]["counter"],
            change["new"]["counter"]
        ]),
        json!(["history", 5, 4, 5])
    );
}

fn check_backup(backup_directory: &Path) {
    let cluster = create_cluster();
    cluster.start_all().unwrap();
    let (cli, source) = (&cluster.cli, cluster.cli.get_path("backup"));
    // A restore adds its hold to the source.
    copy_directory(backup_directory, &source);
    let flags = "--old-cluster-is-stopped --verify";
    cli.run_ok(&format!("backup restore --source 'file://{}' {flags}", source.display()));
    let rows = cli.run_sql("v", "new", "", READ_JOBS).expect_success()["rows"].take();
    assert_eq!(rows, json!([[1, 10], [2, 0], [3, 0], [4, 0]]));
    check_history(cli);
}

#[test]
#[ignore = "writes tests/fixtures/new in about 4 minutes; run it when a stored format changes"]
fn write_fixture() {
    let cluster = create_cluster_with_retention(MINUTE);
    cluster.start_all().unwrap();
    let cli = &cluster.cli;
    let run_sql =
        |replica, flags, sql: &str| cli.run_sql("v", replica, flags, sql).expect_success();
    write_history(cli);
    cli.import_sql("v", &format!("PRAGMA page_size = 1024; {}", build_jobs_sql(40)));
    cli.run_ok("snapshot create v imported");
    run_sql("office", TRANSACTION_FLAG, &set_counter(1, 10));
    cli.run_ok("gc v");
    let backup_directory = cli.get_path("backup");
    cli.run_ok(&format!("backup run --once --target 'file://{}'", backup_directory.display()));

    let read_token = run_sql("replica", "", READ_JOBS)["read_token"].take();
    run_sql("replica", "--offline", &set_counter(2, 99));
    run_sql("office", "--mode script", &set_counter(2, 20));
    cli.run("sync v --replica replica").expect_error(5, "Conflict");
    run_sql("replica", "", READ_JOBS);
    run_sql("replica", "--offline", &set_counter(3, 30));
    run_sql("office", "", &set_counter(4, 40));
    cli.run_ok("feed acknowledge erp v --lsn 4");
    cluster.kill_all().unwrap();

    let fixture = Path::new(FIXTURE_DIRECTORY).join("new");
    fs::create_dir_all(&fixture).unwrap();
    for process in cluster.list_processes() {
        copy_directory(&process.data_dir, &fixture.join(process.name));
    }
    // This file only reserves 8 MiB of disk space, and a starting node creates it.
    fs::remove_file(fixture.join("node1/log/reserve")).unwrap();
    copy_directory(&cli.get_path("replica"), &fixture.join("replica"));
    copy_directory(&backup_directory, &fixture.join("backup"));
    fs::write(fixture.join("read-token"), read_token.as_str().unwrap()).unwrap();
}

#[test]
fn the_data_of_every_release_opens() {
    let fixtures: Vec<_> = fs::read_dir(FIXTURE_DIRECTORY).unwrap().map(Result::unwrap).collect();
    assert!(!fixtures.is_empty());
    fixtures.iter().for_each(|fixture| check_fixture(&fixture.path()));
}

fn check_fixture(fixture: &Path) {
    let cluster = create_cluster();
    let cli = &cluster.cli;
    for process in cluster.list_processes() {
        fs::remove_dir_all(&process.data_dir).unwrap();
        copy_directory(&fixture.join(process.name), &process.data_dir);
    }
    copy_directory(&fixture.join("replica"), &cli.get_path("replica"));
    let read_rows =
        |replica, flags, sql| cli.run_sql("v", replica, flags, sql).expect_success()["rows"].take();

    // The replica's pages and outbox
    assert_eq!(
        read_rows("replica", "--offline", READ_JOBS),
        json!([[1, 10], [2, 20], [3, 30], [4, 0]])
    );
    let outbox = cli.run_ok("outbox list v --replica replica")["transactions"].take();
    assert_eq!(json!([outbox[0]["error"], outbox[1]["state"]]), json!(["Conflict", "queued"]));

    // The node's log and checkpoint, and the store's layers
    cluster.start_all().unwrap();
    assert_eq!(cli.run_ok("volume info v")["lsn"], 4);
    // Forks, minute snapshots, consumers and backups exist since release 0.4.0.
    if !["0.1.0", "0.2.0", "0.2.0-bb9feb3", "0.3.0"].iter().any(|name| fixture.ends_with(name)) {
        check_consumer(cli);
        check_history(cli);
        check_backup(&fixture.join("backup"));
    }
    assert_eq!(cli.run("sync v --replica replica").expect_error(5, "Conflict")["lsn"], 5);
    assert_eq!(read_rows("new", "", READ_JOBS), json!([[1, 10], [2, 20], [3, 30], [4, 40]]));
    assert_eq!(read_rows("new", "", "PRAGMA integrity_check"), json!([["ok"]]));

    // Outcome records, named snapshots and read tokens
    let retry = cli.run_sql("v", "new", TRANSACTION_FLAG, &set_counter(1, 10));
    assert_eq!(retry.expect_success()["lsn"], 2);
    cli.run_ok("gc v");
    assert_eq!(cli.run_ok("export v imported.db --snapshot 1")["lsn"], 1);
    let flags = format!("--based-on {}", fs::read_to_string(fixture.join("read-token")).unwrap());
    cli.run_sql("v", "new", &flags, &set_counter(1, 0)).expect_error(5, "Conflict");
}
