//! Rebuilding a cluster whose nodes are all lost, from object storage alone.

use lazypage_cluster::Role;
use rusqlite::Connection;
use serde_json::json;

use crate::support::{TestCluster, build_jobs_sql};

#[test]
fn a_rebuild_states_what_it_recovered_and_devices_keep_their_outboxes() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    let expected = Connection::open(cli.import_sql("jobs", &build_jobs_sql(2000))).unwrap();
    let committed = "UPDATE job SET counter = 7 WHERE id = 1";
    let queued = "UPDATE job SET counter = counter + 1 WHERE id = 1";
    cli.run_sql("jobs", "tablet", "", committed).expect_success();
    cli.run_sql("jobs", "tablet", "--offline", queued).expect_success();
    expected.execute_batch(committed).unwrap();
    cli.run_ok("gc jobs");

    cluster.kill_all().unwrap();
    cluster.list_names(Role::Node).iter().for_each(|name| cluster.wipe_process(name).unwrap());
    cluster.bootstrap_lost_nodes().unwrap();
    cluster.start_all().unwrap();
    cli.run("volume info jobs").expect_error(1, "VolumeNotFound");
    let report = cli.run_ok("cluster rebuild --old-cluster-is-stopped");
    let volume = &report["volumes"][0];
    assert_eq!((&volume["name"], &volume["lsn"]), (&json!("jobs"), &json!(2)));
    assert!(volume["id"] != volume["previous_id"] && volume["checkpoint_time_ms"].is_u64());
    assert_eq!(cli.run_ok("cluster rebuild --old-cluster-is-stopped"), report);

    cli.run("sync jobs --replica tablet").expect_error(4, "VolumeRecreated");
    let outbox = cli.run_ok("outbox list jobs --replica tablet");
    assert_eq!(outbox["transactions"].as_array().unwrap().len(), 1);
    cli.run_ok("gc jobs");
    cli.assert_content_equals("jobs", &expected);
}
