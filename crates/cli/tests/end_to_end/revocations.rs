//! Revocations outlive the nodes' disks.

use std::fs;

use lazypage_cluster::Role;
use serde_json::json;

use crate::support::{TestCluster, build_jobs_sql, copy_directory, wait_until};

/// Returns a cluster with the volume `jobs`, and the tokens of the devices `stolen` and `found`.
fn start_cluster_with_devices() -> (TestCluster, [String; 2]) {
    let cluster = TestCluster::start();
    cluster.cli.import_sql("jobs", &build_jobs_sql(10));
    cluster.cli.run_ok("gc jobs");
    let tokens = ["stolen", "found"].map(|device| {
        let command = format!("token create --device {device} --volume jobs --access read");
        cluster.cli.run_ok(&command)["token"].as_str().unwrap().to_owned()
    });
    (cluster, tokens)
}

fn revoke_both_and_restore_one(cluster: &TestCluster) {
    for command in ["revoke stolen", "revoke found", "restore found"] {
        cluster.cli.run_ok(&format!("device {command}"));
    }
}

fn assert_only_stolen_is_refused(cluster: &TestCluster, [stolen, found]: &[String; 2]) {
    let cli = &cluster.cli;
    assert_eq!(cli.run_with_token(stolen, "volume info jobs").json["error"], "PermissionDenied");
    cli.run_with_token(found, "volume info jobs").expect_success();
    assert_eq!(cli.run_ok("device list-revoked")["devices"], json!([{ "device": "stolen" }]));
}

fn restore_stolen_device(cluster: &TestCluster, [stolen, _]: &[String; 2]) {
    let cli = &cluster.cli;
    cli.run_ok("device restore stolen");
    wait_until("the device is accepted", || {
        cli.run_with_token(stolen, "volume info jobs").exit_code == 0
    });
    assert_eq!(cli.run_ok("device list-revoked")["devices"], json!([]));
}

#[test]
fn a_rebuilt_cluster_refuses_a_revoked_device() {
    let (cluster, tokens) = start_cluster_with_devices();
    revoke_both_and_restore_one(&cluster);
    cluster.kill_all().unwrap();
    cluster.list_names(Role::Node).iter().for_each(|name| cluster.wipe_process(name).unwrap());
    cluster.bootstrap_lost_nodes().unwrap();
    cluster.start_all().unwrap();
    cluster.cli.run_ok("cluster rebuild --old-cluster-is-stopped");
    assert_only_stolen_is_refused(&cluster, &tokens);
    restore_stolen_device(&cluster, &tokens);
}

#[test]
fn nodes_with_disks_from_before_a_revocation_refuse_the_device() {
    let (cluster, tokens) = start_cluster_with_devices();
    cluster.kill_all().unwrap();
    let (cli, names) = (&cluster.cli, cluster.list_names(Role::Node));
    let get_data_directory = |name: &str| cluster.layout().data_directory(name);
    let stores = cluster.list_names(Role::Store);
    let all_names = || names.iter().chain(&stores);
    all_names().for_each(|name| copy_directory(&get_data_directory(name), &cli.get_path(name)));
    cluster.start_all().unwrap();
    revoke_both_and_restore_one(&cluster);
    cluster.kill_all().unwrap();
    for name in &names {
        fs::remove_dir_all(get_data_directory(name)).unwrap();
        copy_directory(&cli.get_path(name), &get_data_directory(name));
    }
    // The old disks need their checkpoints, so the deleted objects return beside the newer ones.
    for name in &stores {
        let objects = get_data_directory(name).join("objects");
        for entry in fs::read_dir(cli.get_path(name).join("objects")).unwrap().map(Result::unwrap) {
            fs::copy(entry.path(), objects.join(entry.file_name())).unwrap();
        }
    }
    cluster.start_all().unwrap();
    assert_only_stolen_is_refused(&cluster, &tokens);
    // The restored directories could be a copy, which must not change the stored revocations.
    cli.run_ok("cluster activate node1");
    restore_stolen_device(&cluster, &tokens);
}
