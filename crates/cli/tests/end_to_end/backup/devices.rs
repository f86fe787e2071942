//! What becomes of each kind of queued write when its volume is restored.

use std::time::Duration;

use serde_json::{Value, json};

use super::{Target, start_small_cluster};
use crate::{
    monitoring::list_field,
    support::{TestCluster, copy_directory, wait_until},
};

const SCHEMA: &str = "CREATE TABLE visit (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE job (id INTEGER PRIMARY KEY, status TEXT); INSERT INTO job VALUES (1, 'open')";

/// Devices whose replicas outlive each cluster.
struct Devices(tempfile::TempDir);

impl Devices {
    fn get_path(&self, device: &str) -> String {
        self.0.path().join(device).display().to_string()
    }

    #[track_caller]
    fn run_sql(&self, cluster: &TestCluster, device: &str, flags: &str, sql: &str) -> Value {
        cluster.cli.run_sql("jobs", &self.get_path(device), flags, sql).expect_success()
    }

    #[track_caller]
    fn add_visit(&self, cluster: &TestCluster, device: &str, flags: &str, name: &str) {
        self.run_sql(
            cluster,
            device,
            flags,
            &format!("INSERT INTO visit (name) VALUES ('{name}')"),
        );
    }

    #[track_caller]
    fn list_visits(&self, cluster: &TestCluster, device: &str) -> Value {
        self.run_sql(cluster, device, "", "SELECT group_concat(name, ' ' ORDER BY name) FROM visit")
            ["rows"][0][0]
            .clone()
    }

    fn sync(&self, cluster: &TestCluster, device: &str) -> crate::support::JsonOutput {
        cluster.cli.run(&format!("sync jobs --replica {}", self.get_path(device)))
    }

    /// Uploads the outbox from a copy, so that `device` gets no acknowledgement.
    fn upload_from_copy(&self, cluster: &TestCluster, device: &str) {
        let copy = format!("{device}-copy");
        copy_directory(self.get_path(device).as_ref(), self.get_path(&copy).as_ref());
        self.sync(cluster, &copy).expect_success();
    }

    fn list_outbox(&self, cluster: &TestCluster, device: &str) -> Value {
        cluster.cli.run_ok(&format!("outbox list jobs --replica {}", self.get_path(device)))
    }
}

#[test]
fn queued_writes_are_reported_applied_once_or_refused() {
    let (old, target) = (start_small_cluster(), Target::create_directory());
    let devices = Devices(tempfile::tempdir().unwrap());
    old.cli.import_sql("jobs", SCHEMA);
    for device in ["backed-up", "lost", "conflicting", "sleeping"] {
        devices.run_sql(&old, device, "", "SELECT * FROM visit, job");
    }
    // It has no page, so its write is recorded on the servers, on its leased snapshot.
    devices.sync(&old, "unrecorded").expect_success();
    devices.sync(&old, "reading").expect_success();
    for device in ["backed-up", "lost", "unrecorded", "sleeping"] {
        devices.add_visit(&old, device, "--offline", device);
    }
    devices.add_visit(&old, "unsynced", "--offline --mode script", "unsynced");
    devices.run_sql(&old, "conflicting", "--offline", "UPDATE job SET status = 'mine'");
    devices.run_sql(&old, "office", "", "UPDATE job SET status = 'theirs'");
    devices.upload_from_copy(&old, "backed-up");
    target.back_up(&old, "");
    // Its lease is lost, but its snapshot is not.
    devices.sync(&old, "late").expect_success();
    devices.add_visit(&old, "late", "--offline", "late");
    devices.upload_from_copy(&old, "lost");
    devices.add_visit(&old, "ahead", "", "acknowledged");
    assert_eq!(devices.list_visits(&old, "ahead"), "acknowledged backed-up lost");
    devices.add_visit(&old, "ahead", "--offline", "dependent");
    drop(old);

    let new = start_small_cluster();
    target.restore(&new, "").expect_success();
    // The restored volume uses the lost LSNs again.
    for name in ["x", "y", "z"] {
        devices.add_visit(&new, "office", "", name);
    }
    new.cli.run_ok("gc jobs");
    let old_read = devices.run_sql(&new, "reading", "--no-sync", "SELECT status FROM job");
    assert_eq!(old_read["rows"], json!([["open"]]));
    for device in ["backed-up", "lost", "unrecorded", "unsynced", "late", "backed-up-copy"] {
        devices.sync(&new, device).expect_success();
        assert_eq!(devices.list_outbox(&new, device)["transactions"], json!([]), "{device}");
    }
    let report = devices.sync(&new, "conflicting");
    assert_eq!(
        (report.exit_code, list_field(&report.json, "conflicts", "state")),
        (5, vec![&json!("refused")])
    );

    for device in ["ahead", "lost-copy"] {
        let error = devices.sync(&new, device).expect_error(4, "VolumeRecreated");
        assert!(error["message"].as_str().unwrap().contains("after LSN 3 are lost"), "{error}");
    }
    let expected = "backed-up late lost unrecorded unsynced x y z";
    assert_eq!(devices.list_visits(&new, "lost-copy"), expected);
    assert_eq!(devices.sync(&new, "ahead").exit_code, 5);
    let outbox = devices.list_outbox(&new, "ahead");
    assert_eq!(list_field(&outbox, "transactions", "state"), ["refused"]);
    assert_eq!(devices.list_visits(&new, "ahead"), expected);
    let id = outbox["transactions"][0]["transaction_id"].as_str().unwrap();
    new.cli.run_ok(&format!("outbox retry jobs {id} --replica {}", devices.get_path("ahead")));
    assert_eq!(devices.list_visits(&new, "ahead"), expected.replace("late", "dependent late"));

    // A device that has slept through two restores resumes too.
    let second_target = Target::create_directory();
    second_target.back_up(&new, "");
    let third = start_small_cluster();
    second_target.restore(&third, "").expect_success();
    devices.sync(&third, "sleeping").expect_success();
    assert_eq!(
        devices.list_visits(&third, "office"),
        "backed-up dependent late lost sleeping unrecorded unsynced x y z"
    );
}

#[test]
fn write_that_is_older_than_the_restored_records_stays_unknown() {
    let target = Target::create_directory();
    let old = TestCluster::start_with(|options| {
        let tuning = &mut options.tuning;
        (tuning.retention, tuning.lease) = (Duration::ZERO, Duration::from_secs(1));
        (tuning.outcome_retention, options.node_count) = (Duration::from_secs(1), 1);
    });
    let devices = Devices(tempfile::tempdir().unwrap());
    old.cli.import_sql("jobs", SCHEMA);
    devices.run_sql(&old, "tablet", "", "SELECT * FROM visit");
    devices.add_visit(&old, "tablet", "--offline", "old");
    devices.upload_from_copy(&old, "tablet");
    let mut attempt_count = 0;
    wait_until("the write's outcome record is collected", || {
        devices.run_sql(&old, "office", "--retry", "UPDATE job SET status = status || '.'");
        old.cli.run_ok("gc jobs");
        attempt_count += 1;
        let probe = format!("probe{attempt_count}");
        copy_directory(devices.get_path("tablet").as_ref(), devices.get_path(&probe).as_ref());
        devices.sync(&old, &probe).exit_code != 0
    });
    target.back_up(&old, "");

    let new = start_small_cluster();
    target.restore(&new, "").expect_success();
    assert_ne!(devices.sync(&new, "tablet").exit_code, 0);
    assert_eq!(
        list_field(&devices.list_outbox(&new, "tablet"), "transactions", "state"),
        ["unknown"]
    );
    assert_eq!(devices.list_visits(&new, "office"), "old");
}
