//! Whole runs against real clusters. They need the `lazypage` program, which
//! `cargo test --workspace` or `cargo build -p lazypage` builds.

use std::io::{BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use lazypage_cluster::{ClusterOptions, LocalCluster};
use lazypage_core::wire::{Exchange, Operation, Reserve};
use lazypage_history::VolumeReader;
use lazypage_transport::NativeTransport;
use serde_json::Value;

const MODES: [&str; 3] = ["strict", "checked", "script"];

fn get_workload_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/workloads/{name}.toml"))
}

/// Returns the report, after checking that the exit code agrees with it.
fn run_simulator(workload: &Path, arguments: &[&str]) -> Value {
    let directory = tempfile::tempdir().unwrap();
    let report_file = directory.path().join("report.json");
    let mut command = Command::new(env!("CARGO_BIN_EXE_lazypage-sim"));
    command.arg("run").arg(workload).arg("--report").arg(&report_file).args(arguments);
    let history_directory = directory.path().join("history");
    let has_history =
        !["--rendezvous", "--reuse-databases"].iter().any(|it| arguments.contains(it));
    if has_history {
        command.arg("--history").arg(&history_directory);
    }
    if !arguments.contains(&"--config") {
        command.args(["--shards", "2"]);
    }
    let output = command.output().unwrap();
    println!(
        "{}{}",
        String::from_utf8_lossy(&output.stderr),
        String::from_utf8_lossy(&output.stdout)
    );
    let report: Value = serde_json::from_slice(&std::fs::read(report_file).unwrap()).unwrap();
    assert_eq!(report["passed"], output.status.success());
    if has_history && output.status.success() {
        let mut command = Command::new(env!("CARGO_BIN_EXE_lazypage-sim"));
        assert!(command.arg("check").arg(history_directory).output().unwrap().status.success());
        assert!(report["history"]["replica_syncs"].as_u64().unwrap() > 0);
    }
    report
}

fn assert_passed(report: &Value) {
    assert_eq!(report["violations"], serde_json::json!([]));
    assert_eq!(report["unresolved_write_count"], 0);
}

fn get_commit_count(report: &Value) -> u64 {
    let counts = ["acknowledged_write_count", "drained_write_count"].map(|it| &report["total"][it]);
    counts.iter().map(|count| count.as_u64().unwrap()).sum()
}

#[test]
fn short_smoke_passes_in_every_mode() {
    std::thread::scope(|scope| {
        for mode in MODES {
            scope.spawn(move || {
                let report = run_simulator(&get_workload_path("short_smoke"), &["--mode", mode]);
                assert_passed(&report);
                assert_eq!(report["faults"].as_array().unwrap().len(), 4);
                assert_eq!(report["groups"]["offline_writers"]["issued_write_count"], 6 * 3 * 4);
            });
        }
    });
}

#[test]
fn random_faults_cause_no_violation() {
    let arguments = "--mode checked --process-fault-interval-s 2 --device-fault-interval-s 2 \
        --message-fault-percent 10 --constant-gc --tuning retention=1s";
    let arguments: Vec<&str> = arguments.split_whitespace().collect();
    let report = run_simulator(&get_workload_path("short_smoke"), &arguments);
    assert_passed(&report);
    assert_ne!(report["total"]["device_fault_count"], 0);
}

/// Returns whether the node `name` has deferred a request.
fn has_deferred_request(cluster: &LocalCluster, name: &str) -> bool {
    let address = cluster.get_process(name).unwrap().metrics_address;
    let (mut stream, mut text) = (std::net::TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut text).unwrap();
    let count =
        text.lines().find_map(|line| line.strip_prefix("lazypage_deferred_requests_total "));
    count.is_some_and(|count| count != "0")
}

/// A reservation stops the volume, so that its backlog does not depend on the machine's speed.
#[test]
fn deferred_writes_commit_once_although_their_leader_is_killed() {
    let cluster = LocalCluster::start_temporary(ClusterOptions::for_tests()).unwrap();
    let (config, admin) = (cluster.get_client_config().unwrap(), cluster.connect_admin().unwrap());
    let transport = Arc::new(NativeTransport::new(&config).unwrap());
    let config_file = cluster.layout().client_config_file();
    let arguments = ["--mode", "checked", "--config", config_file.to_str().unwrap()];
    let reserve = Some(Reserve { duration_ms: 60_000, only_if_refused: false });
    let renewal = Operation::Exchange(Exchange { ticket: Some(1), reserve, ..Default::default() });
    let report = std::thread::scope(|scope| {
        let run = scope.spawn(|| run_simulator(&get_workload_path("backlog"), &arguments));
        loop {
            assert!(!run.is_finished(), "the run has ended without a deferral");
            std::thread::sleep(Duration::from_millis(50));
            let mut volumes = admin.list_volumes().unwrap();
            let Some(volume) = volumes.pop_if(|volume| volume.head.id.lsn > 0) else { continue };
            if has_deferred_request(&cluster, &volume.leader) {
                cluster.kill_process(&volume.leader).unwrap();
                return run.join().unwrap();
            }
            let reader = VolumeReader::new(transport.clone(), &config.token, &volume.name);
            // It fails only during a change of leader, and is then repeated.
            _ = futures::executor::block_on(reader.send_call(renewal.clone()));
        }
    });
    assert_passed(&report);
    assert_eq!(get_commit_count(&report), 96 * 40);
}

#[test]
fn transactions_without_a_row_are_skipped() {
    for mode in MODES {
        let arguments = ["--mode", mode, "--devices-per-process", "1"];
        let report = run_simulator(&get_workload_path("counter"), &arguments);
        assert_passed(&report);
        assert_eq!((get_commit_count(&report), &report["total"]["skipped_count"]), (5, &7.into()));
        assert_eq!(report["simulator"]["worker_count"], 4);
    }
}

#[test]
fn group_whose_transactions_contain_ddl_gets_a_token_that_permits_it() {
    let text = std::fs::read_to_string(get_workload_path("counter")).unwrap();
    let statement = r#"{ sql = "UPDATE"#;
    assert!(text.contains(statement));
    let ddl = r#"{ sql = "CREATE TABLE IF NOT EXISTS extra (value)" }"#;
    let workload = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&workload, text.replace(statement, &format!("{ddl}, {statement}"))).unwrap();
    let report = run_simulator(workload.path(), &["--mode", "checked"]);
    assert_passed(&report);
    assert_eq!(get_commit_count(&report), 5);
}

#[test]
fn false_invariants_assertions_and_sql_errors_fail_the_run() {
    let valid_text = std::fs::read_to_string(get_workload_path("counter")).unwrap();
    let cases = [
        ("balance = 0 AND", "balance = 1 AND", "--skip-integrity-check", "invariant is_empty"),
        ("balance >= 0", "balance >= 1", "--mode=script", "false assertion"),
        ("balance >= 0", "balance >= 1", "--mode=strict", "false assertion"),
        (":balance - 1", "iif(:balance > 1, :balance - 1, json('{'))", "--mode=script", "SqlError"),
    ];
    for (valid, invalid, argument, expected_message) in cases {
        let workload = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&workload, valid_text.replace(valid, invalid)).unwrap();
        let report = run_simulator(workload.path(), &[argument]);
        assert_eq!(report["passed"], false);
        assert!(report["violations"][0].as_str().unwrap().contains(expected_message));
    }
}

#[test]
fn a_second_run_continues_on_the_same_databases() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = ["--reuse-databases", "--work-dir", directory.path().to_str().unwrap()];
    let commit_times_file = directory.path().join("commits.csv");
    let first_arguments =
        [&arguments[..], &["--commit-times", commit_times_file.to_str().unwrap()]].concat();
    let report = run_simulator(&get_workload_path("counter"), &first_arguments);
    assert_eq!(get_commit_count(&report), 5);
    assert_eq!(std::fs::read_to_string(commit_times_file).unwrap().lines().count(), 1 + 5);
    let arguments = [&arguments[..], &["--cold-caches", "--resident-percent", "100"]].concat();
    let report = run_simulator(&get_workload_path("counter"), &arguments);
    assert_passed(&report);
    assert_eq!(report["total"]["skipped_count"], 12);
}

#[test]
fn load_starts_after_start_file_exists_and_each_wake_is_listed() {
    let directory = tempfile::tempdir().unwrap();
    let [start_file, wake_times_file] = ["start", "wakes.csv"].map(|it| directory.path().join(it));
    let mut command = Command::new(env!("CARGO_BIN_EXE_lazypage-sim"));
    command.arg("run").arg(get_workload_path("counter")).args(["--shards", "2"]);
    command.arg("--start-file").arg(&start_file).arg("--wake-times").arg(&wake_times_file);
    let mut simulator = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(simulator.stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.any(|line| line.starts_with("waiting for")));
    std::thread::sleep(Duration::from_secs(1));
    std::fs::write(&start_file, "").unwrap();
    let wait_s = lines.find_map(|it| it.strip_prefix("wait: ")?.strip_suffix(" s")?.parse().ok());
    assert!(wait_s.is_some_and(|wait_s: f64| wait_s >= 1.0), "wait_s is {wait_s:?}");
    assert!(simulator.wait().unwrap().success());
    let wake_times = std::fs::read_to_string(wake_times_file).unwrap();
    assert_eq!(wake_times.lines().filter(|line| line.contains(",complete,")).count(), 4);
}

#[test]
fn two_machines_share_one_run() {
    let directory = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::create(directory.path(), ClusterOptions::for_tests()).unwrap();
    cluster.start_all().unwrap();
    let config_file = cluster.layout().client_config_file();
    // No other test's socket can take a port of this loopback address meanwhile.
    let host = if cfg!(target_os = "linux") { "127.0.0.2" } else { "127.0.0.1" };
    let address = std::net::TcpListener::bind((host, 0)).unwrap().local_addr().unwrap().to_string();
    let run_machine = |index: &str| {
        let arguments = ["--config", config_file.to_str().unwrap(), "--rendezvous", &address];
        let arguments =
            [&arguments[..], &["--machine-count", "2", "--machine-index", index]].concat();
        run_simulator(&get_workload_path("counter"), &arguments)
    };
    let reports = std::thread::scope(|scope| {
        ["0", "1"].map(|index| scope.spawn(move || run_machine(index))).map(|it| it.join().unwrap())
    });
    assert_passed(&reports[0]);
    assert_eq!(reports[0]["total"], reports[1]["total"]);
    assert_eq!(
        (get_commit_count(&reports[0]), &reports[0]["total"]["device_count"]),
        (5, &4.into())
    );
    assert_eq!(cluster.connect_admin().unwrap().list_volumes().unwrap(), []);
}

#[test]
fn devices_that_open_their_replica_at_each_wake_cause_no_violation() {
    let arguments = "--mode checked --on-disk-percent 100 --keyless-group online_writers";
    let arguments: Vec<&str> = arguments.split_whitespace().collect();
    let report = run_simulator(&get_workload_path("short_smoke"), &arguments);
    assert_passed(&report);
    assert_eq!(report["groups"]["offline_writers"]["issued_write_count"], 6 * 3 * 4);
}
