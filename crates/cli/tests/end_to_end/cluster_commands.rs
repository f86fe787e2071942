//! `cluster` and `demo`, and the command line's own conventions.

use std::{
    fs,
    io::{BufRead, BufReader},
    os::unix::process::ExitStatusExt,
    process::Stdio,
};

use lazypage_cluster::{ClusterOptions, LocalCluster, Role};
use rusqlite::Connection;
use serde_json::{Value, json};

use crate::support::{Cli, PAGE_SIZE, TestCluster, build_jobs_sql, wait_until};

/// Opens the cluster that `cli` created, so that its processes are killed when the test ends.
fn adopt_cluster(cli: &Cli) -> LocalCluster {
    LocalCluster::open(&cli.get_path("d"), ClusterOptions::default()).unwrap()
}

/// Returns a `--base-port` flag, and a cluster that is never started but reserves those ports, so
/// that no other test takes them while the processes are down.
fn reserve_ports() -> (String, TestCluster) {
    let reservation = TestCluster::create_with(|_| {});
    (format!("--base-port {}", reservation.get_deployment().machines[0].base_port), reservation)
}

fn list_processes(cli: &Cli) -> Vec<Value> {
    cli.run_ok("cluster status --data-dir d")["processes"].as_array().unwrap().clone()
}

#[test]
fn a_detached_cluster_restarts_with_its_data_and_settings() {
    let cli = Cli::new("d/client.toml");
    let (port_flag, _reservation) = reserve_ports();
    cli.run_ok(&format!(
        "cluster up --data-dir d --shards 4 {port_flag} --retention 90s --lease 45d --detach"
    ));
    let cluster = adopt_cluster(&cli);
    let processes = list_processes(&cli);
    let roles: Vec<&Value> = processes.iter().map(|process| &process["role"]).collect();
    assert_eq!(roles, ["node", "node", "node", "store", "store", "store"]);
    assert!(processes.iter().all(|process| process["pid"].is_u64()));
    wait_until("all are ready", || list_processes(&cli).iter().all(|it| it["state"] == "ready"));
    cli.run_ok("volume create v");
    cli.commit_pages("v", "--base 0", &[(0, 1)]).expect_success();

    // A process that lost its whole data directory recovers from the others.
    for process in [&processes[0], &processes[3]] {
        let name = process["name"].as_str().unwrap();
        cluster.kill_process(name).unwrap();
        fs::remove_dir_all(process["data_dir"].as_str().unwrap()).unwrap();
        assert_eq!(list_processes(&cli).iter().filter(|it| it["pid"].is_null()).count(), 1);
        assert_ne!(
            cli.run_ok(&format!("cluster start {name} --data-dir d"))["pid"],
            process["pid"]
        );
        cluster.wait_until_ready().unwrap();
    }
    cli.run("cluster start node9 --data-dir d").expect_error(1, "InvalidArgument");

    cli.run_ok("cluster down --data-dir d");
    assert!(list_processes(&cli).iter().all(|process| process["pid"].is_null()));
    cli.run("volume info v --timeout 300ms").expect_error(6, "Unavailable");
    cli.run("cluster up --data-dir d --nodes 5 --detach").expect_error(1, "InvalidArgument");
    cli.run_ok("cluster up --data-dir d --detach");
    assert_eq!(cli.read_page_byte("v 0"), 1);
    assert_eq!(cluster.read_node_config("node2").unwrap().tuning.retention.as_secs(), 90);
}

#[test]
fn a_foreground_cluster_ends_with_its_launcher() {
    let cli = Cli::new("d/client.toml");
    let (port_flag, _reservation) = reserve_ports();
    let command_line = format!("cluster up --data-dir d --nodes 1 --shards 2 {port_flag} --json");
    for is_killed in [false, cfg!(target_os = "linux")] {
        let mut command = cli.build_command(&command_line);
        let mut launcher = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        BufReader::new(launcher.stdout.take().unwrap()).read_line(&mut String::new()).unwrap();
        let _cluster = adopt_cluster(&cli);
        let volume_list = cli.run("volume list");
        if is_killed {
            launcher.kill().unwrap();
        } else {
            cli.run_ok("cluster down --data-dir d");
        }
        assert_eq!(launcher.wait().unwrap().success(), !is_killed);
        assert_eq!(volume_list.expect_success()["volumes"], json!([]));
        wait_until("all processes exit", || {
            list_processes(&cli).iter().all(|it| it["pid"].is_null())
        });
    }
}

#[test]
fn a_port_in_use_is_named() {
    let cli = Cli::new("d/client.toml");
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let output = cli.run(&format!("cluster up --data-dir d --base-port {port} --detach"));
    let message = output.expect_error(1, "InvalidArgument")["message"].to_string();
    assert!(message.contains(&format!("port {port} is in use")), "{message}");
    assert!(!cli.get_path("d").exists());
}

#[test]
fn acknowledged_commits_survive_killing_every_process() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    let expected = Connection::open(cli.import_sql("v", &build_jobs_sql(5000))).unwrap();
    for round in 0..3 {
        for index in 0..5 {
            let sql = format!(
                "UPDATE job SET counter = counter + 1 WHERE id % 500 = {}",
                round * 5 + index
            );
            cli.run_sql("v", "writer", "", &sql).expect_success();
            expected.execute_batch(&sql).unwrap();
        }
        if round == 1 {
            cli.run_ok("gc v");
        }
        cluster.kill_all().unwrap();
        cluster.start_all().unwrap();
        assert_eq!(cli.run_ok("volume info v")["lsn"], 6 + round * 5);
        cli.assert_content_equals("v", &expected);
    }
}

#[test]
fn flushed_pages_are_read_from_object_storage() {
    let cluster = TestCluster::start_with(|options| options.tuning.disk_cache_bytes = Some(0));
    let cli = &cluster.cli;
    cli.run_ok("volume create v");
    // Incompressible pages keep page 0 out of the cache block of the layer's metadata.
    let write_random_page = |index: u32| {
        let name = format!("random-{index}");
        fs::write(cli.get_path(&name), rand::random::<[u8; PAGE_SIZE]>()).unwrap();
        format!(" {index}={name}")
    };
    let flags = format!("--base 0{}", String::from_iter((1..=32).map(write_random_page)));
    cli.commit_pages("v", &flags, &[(0, 7)]).expect_success();
    cli.run_ok("gc v");
    cluster.kill_all().unwrap();
    cluster.start_all().unwrap();
    // The nodes load the layer's metadata after 1 s.
    std::thread::sleep(std::time::Duration::from_secs(2));
    cluster.list_names(Role::Store).iter().for_each(|name| cluster.kill_process(name).unwrap());
    // A node reads the files of a store on its machine until it notices that the store has died.
    let directories = cluster.list_names(Role::Store);
    let directories = directories.iter().map(|name| cluster.layout().data_directory(name));
    let moves: Vec<_> = directories.map(|it| (it.with_extension("moved"), it)).collect();
    moves.iter().for_each(|(moved, original)| std::fs::rename(original, moved).unwrap());
    cli.run("page read v 0 --timeout 2s").expect_error(6, "Unavailable");
    moves.iter().for_each(|(moved, original)| std::fs::rename(moved, original).unwrap());
    cluster.start_all().unwrap();
    assert_eq!(cli.read_page_byte("v 0"), 7);
}

#[test]
fn usage_errors_exit_with_2_in_both_formats() {
    let cli = Cli::new("");
    for command in ["volume", "volume list", "sql v 'SELECT 1'", "gc v --timeout soon", "node"] {
        cli.run(command).expect_error(2, "Usage");
        let output = cli.build_command(command).output().unwrap();
        assert_eq!((output.status.code(), output.stdout.len()), (Some(2), 0), "{command}");
    }
}

#[test]
fn the_demo_fetches_a_small_part_of_its_database() {
    let report = Cli::new("").run_ok("demo");
    let page_count = report["page_count"].as_u64().unwrap();
    let steps = report["steps"].as_array().unwrap();
    let pages_fetched: u64 = steps.iter().map(|step| step["pages_fetched"].as_u64().unwrap()).sum();
    assert!(pages_fetched > 0 && pages_fetched < page_count / 20, "{report}");
}

#[test]
fn an_interrupted_demo_deletes_its_cluster() {
    let cli = Cli::new("");
    let count_files = || fs::read_dir(cli.get_path("")).unwrap().count();
    let mut command = cli.build_command("demo");
    let mut demo = command.env("TMPDIR", cli.get_path("")).stdout(Stdio::null()).spawn().unwrap();
    wait_until("the demo has created its directory", || count_files() > 0);
    // SAFETY: `kill` has no memory preconditions, and the child has not been reaped.
    assert_eq!(unsafe { libc::kill(demo.id() as libc::pid_t, libc::SIGINT) }, 0);
    assert_eq!(demo.wait().unwrap().signal(), Some(libc::SIGINT));
    assert_eq!(count_files(), 0);
}
