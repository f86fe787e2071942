//! Exporting and restoring by time.

use rusqlite::Connection;
use serde_json::{Value, json};

use crate::support::{TestCluster, build_jobs_sql};

#[test]
fn a_time_selects_the_snapshot_for_export_and_restore() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    let expected = Connection::open(cli.import_sql("jobs", &build_jobs_sql(100))).unwrap();
    assert_eq!(cli.run_ok("volume set-retention jobs 30d")["retention"], "30d");
    cli.run_sql("jobs", "office", "", "DELETE FROM job").expect_success();
    let imported = cli.run_ok("volume log jobs")["commits"][1].clone();
    assert_eq!((&imported["lsn"], &imported["is_retained"]), (&json!(1), &json!(true)));
    let time = imported["time"].as_str().unwrap();

    let exported = cli.run_ok(&format!("export jobs old.db --at {}", time.replace('Z', "+00:00")));
    assert_eq!((&exported["lsn"], &exported["time"]), (&json!(1), &json!(time)));
    assert_eq!(cli.run_ok("export jobs new.db --at 0s")["lsn"], 2);
    cli.run("export jobs old.db --at 2h").expect_error(1, "SnapshotNotFound");
    assert_eq!(cli.run("export jobs old.db --at yesterday").exit_code, 2);
    let token = cli.run_ok("token create --volume jobs --access submit");
    let output = cli.run_with_token(token["token"].as_str().unwrap(), "export jobs old.db --at 0s");
    output.expect_error(7, "PermissionDenied");

    cli.run(&format!("volume restore jobs --at {time} --base 1")).expect_error(3, "StaleSnapshot");
    cli.run(&format!("volume restore jobs --at {time}")).expect_error(2, "Usage");
    let restored = cli.run_ok(&format!("volume restore jobs --at {time} --base 2"));
    assert_eq!((&restored["lsn"], &restored["time"]), (&json!(3), &json!(time)));
    cli.assert_content_equals("jobs", &expected);
    assert_eq!(cli.run_ok("volume set-retention jobs")["retention"], Value::Null);
}
