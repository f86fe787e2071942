//! Opens data that an earlier release wrote. A fixture is never regenerated: a release that changes
//! a format adds another (docs/internals/formats.md).

use std::{fs, path::Path, time::Duration};

use lazypage_cluster::ClusterOptions;
use serde_json::json;

use crate::support::{TestCluster, build_jobs_sql, copy_directory};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const READ_JOBS: &str = "SELECT id, counter FROM job WHERE id <= 4";
const TRANSACTION_FLAG: &str = "--transaction-id 3f2b8c1a-5d4e-4f6a-9b7c-8d9e0f1a2b3c";
const CENTURY: Duration = Duration::from_secs(100 * 365 * 24 * 60 * 60);

pub fn create_cluster() -> TestCluster {
    TestCluster::create_with(|options: &mut ClusterOptions| {
        (options.node_count, options.shard_count) = (1, 1);
        // Nothing in a fixture may expire, however much later it is opened.
        options.tuning.lease = CENTURY;
        // The last commits are to be in the node's log only.
        (options.tuning.flush_interval, options.tuning.checkpoint_interval) = (CENTURY, CENTURY);
    })
}

fn set_counter(job_id: u32, counter: u32) -> String {
    format!("UPDATE job SET counter = {counter} WHERE id = {job_id}")
}

#[test]
#[ignore = "writes tests/fixtures/new; run it when a stored format changes"]
fn write_fixture() {
    let cluster = create_cluster();
    cluster.start_all().unwrap();
    let cli = &cluster.cli;
    let run_sql =
        |replica, flags, sql: &str| cli.run_sql("v", replica, flags, sql).expect_success();
    cli.import_sql("v", &format!("PRAGMA page_size = 1024; {}", build_jobs_sql(40)));
    cli.run_ok("snapshot create v imported");
    run_sql("office", TRANSACTION_FLAG, &set_counter(1, 10));
    cli.run_ok("gc v");

    let read_token = run_sql("replica", "", READ_JOBS)["read_token"].take();
    run_sql("replica", "--offline", &set_counter(2, 99));
    run_sql("office", "--mode script", &set_counter(2, 20));
    cli.run("sync v --replica replica").expect_error(5, "Conflict");
    run_sql("replica", "", READ_JOBS);
    run_sql("replica", "--offline", &set_counter(3, 30));
    run_sql("office", "", &set_counter(4, 40));
    cluster.kill_all().unwrap();

    let fixture = Path::new(FIXTURE_DIRECTORY).join("new");
    fs::create_dir_all(&fixture).unwrap();
    for process in cluster.list_processes() {
        copy_directory(&process.data_dir, &fixture.join(process.name));
    }
    copy_directory(&cli.get_path("replica"), &fixture.join("replica"));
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
