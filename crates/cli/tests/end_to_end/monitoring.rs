//! `cluster status`, metrics, health endpoints and logs, as docs/operating/operations.md describes them.

use std::fs;

use serde_json::Value;

use crate::support::{TestCluster, send_get_request_to, wait_until};

const MANUAL: &str = include_str!("../../../../docs/operating/operations.md");

/// Returns the status code and the whole response.
pub fn send_get_request(cluster: &TestCluster, process_name: &str, path: &str) -> (u16, String) {
    send_get_request_to(cluster.get_process(process_name).unwrap().metrics_address, path)
}

pub fn list_field<'a>(status: &'a Value, list: &str, field: &str) -> Vec<&'a Value> {
    status[list].as_array().into_iter().flatten().map(|item| &item[field]).collect()
}

#[test]
fn status_shows_leaders_hot_volumes_storage_and_lag() {
    let cluster = TestCluster::start_with(|options| options.shard_count = 1);
    let cli = &cluster.cli;
    cli.run_ok("volume create idle");
    cli.run_ok("volume create hot");
    let mut lsn = 0;
    let mut commit_and_get_status = || {
        for _ in 0..10 {
            cli.commit_pages("hot", &format!("--base {lsn}"), &[(0, lsn as u8)]).expect_success();
            lsn += 1;
        }
        cli.run_ok("cluster status")
    };
    wait_until("only the written volume is hot", || {
        list_field(&commit_and_get_status(), "hot_volumes", "name") == ["hot"]
    });

    cli.run_ok("gc hot");
    let mut leader = Value::Null;
    wait_until("the leader and the stored bytes are shown", || {
        let status = cli.run_ok("cluster status");
        leader = cli.run_ok("volume info hot")["leader"].take();
        list_field(&status, "shards", "leader") == [&leader]
            && status["volume_count"] == 2
            && status["stored_bytes"].as_u64() > Some(0)
            && list_field(&status, "stores", "object_count").iter().all(|it| it.as_u64() > Some(0))
    });

    let follower_index = usize::from(leader == "node1");
    cluster.kill_process(&format!("node{}", follower_index + 1)).unwrap();
    wait_until("the killed follower is shown as dead and lagging", || {
        let follower = &commit_and_get_status()["nodes"][follower_index];
        follower["is_live"] == false && follower["max_lag_entries"].as_u64() >= Some(10)
    });
}

#[test]
fn servers_export_the_documented_metrics_and_write_json_logs() {
    let cluster = TestCluster::start_with(|options| options.node_count = 1);
    cluster.cli.run("volume info missing").expect_error(1, "VolumeNotFound");
    let metric_names: Vec<_> = MANUAL.split('`').filter(|it| it.starts_with("lazypage_")).collect();
    assert!(metric_names.len() >= 5, "{metric_names:?}");
    for metric_name in metric_names {
        let process_name = if metric_name.contains("_store_") { "store1" } else { "node1" };
        wait_until(&format!("{process_name} exports {metric_name}"), || {
            let (_, response) = send_get_request(&cluster, process_name, "/metrics");
            response.contains(&format!("# TYPE {metric_name} "))
        });
    }

    cluster.stop_all().unwrap();
    for process in cluster.list_processes() {
        let log = fs::read_to_string(&process.log_file).unwrap();
        assert!(!log.is_empty(), "{} logged nothing", process.name);
        for line in log.lines() {
            let event: Value = serde_json::from_str(line).expect(line);
            assert!(event["timestamp"].is_string() && event["level"].is_string(), "{line}");
        }
    }
}

#[test]
fn a_node_is_live_but_not_ready_until_it_has_recovered() {
    let cluster = TestCluster::start();
    cluster.kill_all().unwrap();
    cluster.start_process("node1").unwrap();
    cluster.wait_until_process_listening("node1").unwrap();
    assert_eq!(send_get_request(&cluster, "node1", "/health/live").0, 200);
    assert_eq!(send_get_request(&cluster, "node1", "/health/ready").0, 503);
    cluster.start_all().unwrap();
    assert_eq!(send_get_request(&cluster, "node1", "/health/ready").0, 200);
}
