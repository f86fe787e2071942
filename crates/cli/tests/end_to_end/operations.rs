//! Deployment from a cluster file, and changes of nodes and stores under load.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    process::{Child, Stdio},
    sync::atomic::{AtomicBool, Ordering},
};

use lazypage_client::{Client, WriteMode, WriteOptions};
use lazypage_cluster::Role;
use serde_json::json;

use crate::support::{Cli, TestCluster, build_jobs_sql, wait_until};

const VOLUMES: [&str; 4] = ["a", "b", "c", "d"];

/// Runs `change` while one device per volume commits increments. No call may fail, and every
/// acknowledged increment must be there afterwards.
fn run_under_load(cluster: &TestCluster, change: impl FnOnce() + Send) {
    let cli = &cluster.cli;
    for volume in VOLUMES {
        cli.import_sql(volume, &build_jobs_sql(2000));
    }
    let client = Client::connect(&cluster.get_client_config().unwrap()).unwrap();
    let is_done = AtomicBool::new(false);
    let run_device = |volume| {
        let replica = client.open_replica(volume, cli.get_path(volume)).unwrap();
        let options = WriteOptions::default().with_mode(WriteMode::Checked);
        let mut commit_count = 0;
        while commit_count == 0 || !is_done.load(Ordering::Relaxed) {
            replica.sync().unwrap();
            let sql = "UPDATE job SET counter = counter + 1 WHERE id = ?";
            replica.execute(sql, &[(1 + commit_count * 37 % 2000).into()], &options).unwrap();
            commit_count += 1;
        }
        commit_count
    };
    let commit_counts = std::thread::scope(|scope| {
        let devices = VOLUMES.map(|volume| scope.spawn(move || run_device(volume)));
        let result = scope.spawn(change).join();
        is_done.store(true, Ordering::Relaxed);
        result.unwrap();
        devices.map(|device| device.join().unwrap())
    });
    for (volume, commit_count) in VOLUMES.into_iter().zip(commit_counts) {
        let sql = "SELECT sum(counter), count(note) FROM job";
        let result = cli.run_sql(volume, &format!("new-{volume}"), "", sql).expect_success();
        assert_eq!(result["rows"], json!([[commit_count, 2000]]));
    }
}

#[test]
fn a_rolling_restart_fails_no_call() {
    let cluster = TestCluster::start();
    run_under_load(&cluster, || {
        for process in cluster.list_processes() {
            cluster.stop_process(&process.name).unwrap();
            cluster.start_all().unwrap();
        }
    });
}

#[test]
fn machines_are_replaced_under_load() {
    let cluster = TestCluster::start();
    let run_command = |command| {
        cluster.cli.run(&format!("cluster {command} --data-dir {:?}", cluster.layout().root()))
    };
    run_under_load(&cluster, || {
        run_command("drain node1").expect_error(1, "InvalidArgument");
        run_command("drain node9").expect_error(1, "InvalidArgument");
        assert_eq!(run_command("add").expect_success()["names"], json!(["node4", "store4"]));
        run_command("drain node1").expect_success();
        let node = &run_command("status").expect_success()["processes"][0];
        assert_eq!((&node["name"], node["pid"].is_u64()), (&json!("node1"), true));
        run_command("remove node1").expect_success();
        run_command("remove store1").expect_success();

        run_command("add").expect_success();
        for name in ["node2", "store2"] {
            cluster.wipe_process(name).unwrap();
        }
        run_command("remove node2").expect_success();
        run_command("remove store2").expect_success();
    });
    assert_eq!(cluster.list_names(Role::Node), ["node3", "node4", "node5"]);
    wait_until("each remaining node holds every shard", || {
        let status = cluster.cli.run_ok("cluster status");
        let list_field = |list: &str, field: &str| {
            json!(status[list].as_array().unwrap().iter().map(|it| &it[field]).collect::<Vec<_>>())
        };
        list_field("nodes", "replica_count") == json!([4, 4, 4])
            && list_field("stores", "name") == json!(["store3", "store4", "store5"])
            && status["volume_count"] == VOLUMES.len()
    });
}

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[test]
fn one_file_and_one_command_per_machine_run_a_cluster() {
    // A local cluster that is never started reserves the ports.
    let reservation = TestCluster::create_with(|_| {});
    let cli = Cli::new("client.toml");
    let mut file = "shard_count = 4\n".to_owned();
    for machine in reservation.get_deployment().machines {
        let (id, port) = (machine.id, machine.base_port);
        file += &format!("[[machines]]\nid = {id}\nhost = \"127.0.0.1\"\nbase_port = {port}\n");
    }
    fs::write(cli.get_path("cluster.toml"), file).unwrap();
    cli.run_ok("cluster init --config cluster.toml");
    cli.run("cluster status --config cluster.toml").expect_error(2, "Usage");
    let key_files = fs::read_dir(cli.get_path("keys")).unwrap().map(|it| it.unwrap().path());
    for path in key_files.chain([cli.get_path("client.toml")]) {
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600, "{path:?}");
    }
    let start_machine = |id: u32, flags: &str| {
        let mut command =
            cli.build_command(&format!("serve --config cluster.toml --machine {id} {flags}"));
        Server(command.stderr(Stdio::null()).spawn().unwrap())
    };

    let servers = [1, 2, 3].map(|id| start_machine(id, "--bootstrap"));
    cli.run_ok("volume create v --timeout 2m");
    cli.commit_pages("v", "--base 0", &[(0, 5)]).expect_success();
    assert_eq!(cli.run_ok("cluster status")["stores"].as_array().unwrap().len(), 3);
    drop(servers);

    let error = cli
        .run("serve --config cluster.toml --machine 1 --bootstrap")
        .expect_error(1, "InvalidArgument");
    assert!(error["message"].as_str().unwrap().contains("only for the first start"), "{error}");
    let _servers = [1, 2, 3].map(|id| start_machine(id, ""));
    assert_eq!(cli.read_page_byte("v 0 --timeout 2m"), 5);
}

#[test]
fn a_mistake_in_the_cluster_file_is_named() {
    let cli = Cli::new("client.toml");
    let machine = "[[machines]]\nid = 1\nhost = \"127.0.0.1\"\n";
    for (text, expected_cause) in [
        (format!("version = 2\nnew_key = 1\n{machine}"), "only the integer 1 is supported"),
        (format!("{machine}port = 1\n"), "line 4: unknown field `port`"),
        (machine.repeat(2), "appears twice"),
        (machine.to_owned() + &machine.replace("id = 1", "id = 2"), "overlap"),
        (machine.replace(".1\"", ".1:7400\""), "base_port"),
        (format!("{machine}device_address = \"example.com\""), "host:port"),
        (
            format!("[tuning]\nplacement.dead_node_timeout = '0s'\n{machine}"),
            "dead_node_timeout is 0",
        ),
        (String::new(), "no machine has a node"),
    ] {
        fs::write(cli.get_path("cluster.toml"), text).unwrap();
        let error =
            cli.run("cluster init --config cluster.toml").expect_error(1, "InvalidArgument");
        assert!(error["message"].as_str().unwrap().contains(expected_cause), "{error}");
    }
}
