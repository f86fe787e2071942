//! The `volume`, `page`, `changes`, `snapshot` and `gc` commands.

use std::{collections::BTreeMap, fs, time::Duration};

use serde_json::json;

use crate::support::{PAGE_SIZE, TestCluster, build_jobs_sql, wait_until};

const TRANSACTION_ID: &str = "6f1d3a52-8c1e-4b7a-9d55-0c2f4e6a8b10";

#[test]
fn volumes_are_created_listed_and_deleted() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    assert_eq!(cli.run_ok("volume create 'b é/x' --page-size 512")["lsn"], 0);
    let created = cli.run_ok("volume create a");
    cli.run("volume create a").expect_error(1, "VolumeExists");
    cli.run("volume create c --page-size 1000").expect_error(2, "Usage");

    let info = cli.run_ok("volume info a");
    assert_eq!(json!([info["lsn"], info["page_count"], info["page_size"]]), json!([0, 0, 4096]));
    assert!(info["stored_bytes"].is_u64());
    cluster.get_process(info["leader"].as_str().unwrap()).unwrap();
    let volumes = &cli.run_ok("volume list")["volumes"];
    assert_eq!(
        json!([volumes[0]["name"], volumes[1]["name"], volumes[2]]),
        json!(["a", "b é/x", null])
    );

    cli.run_ok("volume delete a");
    for command in ["volume info a", "volume delete a", "page read a 0", "changes a --since 0"] {
        cli.run(command).expect_error(1, "VolumeNotFound");
    }
    assert_ne!(cli.run_ok("volume create a")["volume_id"], created["volume_id"]);
}

#[test]
fn each_snapshot_keeps_its_pages_and_summary() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.run_ok("volume create v");
    assert_eq!(cli.commit_pages("v", "--base 0", &[(5, 2), (0, 1)]).expect_success()["lsn"], 1);
    assert_eq!(cli.commit_pages("v", "--base 1", &[(0, 3)]).expect_success()["lsn"], 2);
    assert_eq!(cli.commit_pages("v", "--base 2", &[(7, 4)]).expect_success()["lsn"], 3);

    // The second pass reads from object storage.
    for _ in 0..2 {
        assert_eq!(cli.run_ok("volume info v")["page_count"], 8);
        assert_eq!(cli.read_page_byte("v 0"), 3);
        assert_eq!(cli.read_page_byte("v 0 --snapshot 1"), 1);
        assert_eq!(cli.read_page_byte("v 3"), 0);
        cli.run("page read v 8").expect_error(1, "PageOutOfRange");
        cli.run("page read v 7 --snapshot 2").expect_error(1, "PageOutOfRange");
        cli.run("page read v 0 --snapshot 4").expect_error(1, "SnapshotNotFound");
        for (flags, lsn, pages) in [
            ("--since 0", 3, json!([0, 5, 7])),
            ("--since 1", 3, json!([0, 7])),
            ("--since 1 --until 2", 2, json!([0])),
            ("--since 3", 3, json!([])),
        ] {
            let changes = cli.run_ok(&format!("changes v {flags}"));
            assert_eq!((&changes["lsn"], &changes["pages"]), (&json!(lsn), &pages), "{flags}");
            assert!(changes["encoded_bytes"].is_u64());
        }
        assert!(cli.run_ok("gc v")["stored_bytes"].as_u64().unwrap() > 0);
    }
}

#[test]
fn a_commit_is_applied_once_and_only_on_the_head() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.run_ok("volume create v");
    let flags = format!("--base 0 --transaction-id {TRANSACTION_ID}");
    assert_eq!(cli.commit_pages("v", &flags, &[(0, 1)]).expect_success()["lsn"], 1);
    cli.commit_pages("v", "--base 1", &[(0, 2)]).expect_success();
    for _ in 0..2 {
        assert_eq!(cli.commit_pages("v", &flags, &[(0, 1)]).expect_success()["lsn"], 1);
        let error = cli.commit_pages("v", &flags, &[(0, 9)]).expect_error(1, "TransactionIdReused");
        assert_eq!(error["transaction_id"], TRANSACTION_ID);
        cli.commit_pages("v", "--base 1", &[(1, 9)]).expect_error(3, "StaleSnapshot");
        assert_ne!(cli.commit_pages("v", "--base 7", &[(1, 9)]).exit_code, 0);
        cli.run_ok("gc v");
    }

    fs::write(cli.get_path("short"), [1; 100]).unwrap();
    cli.run("page commit v --base 2 0=short").expect_error(1, "InvalidArgument");
    cli.commit_pages("v", "--base 2", &[(0, 1), (0, 2)]).expect_error(2, "Usage");
    assert_eq!(cli.run_ok("volume info v")["lsn"], 2);
    assert_eq!(cli.read_page_byte("v 0"), 2);
}

#[test]
fn a_commit_above_the_inline_limit_is_staged_and_can_be_retried() {
    let cluster = TestCluster::start();
    let admin = cluster.connect_admin().unwrap();
    admin.create_volume("v", Default::default()).unwrap();
    let build_page = |index: u32| index.to_le_bytes().repeat(PAGE_SIZE / 4);
    let pages: BTreeMap<_, _> = (0..6000).map(|index| (index, build_page(index))).collect();
    for _ in 0..2 {
        let snapshot = admin.commit_pages("v", 0, TRANSACTION_ID.parse().ok(), &pages).unwrap();
        assert_eq!(snapshot.lsn, 1);
    }
    let snapshot = admin.get_snapshot_info("v", None).unwrap();
    let bytes = admin.read_page_range("v", &snapshot, 0..snapshot.page_count).unwrap();
    assert!(bytes == pages.into_values().flatten().collect::<Vec<u8>>());
}

#[test]
fn a_restore_is_a_new_commit_in_the_log() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.run_ok("volume create v");
    let flags = format!("--base 0 --transaction-id {TRANSACTION_ID}");
    cli.commit_pages("v", &flags, &[(0, 1), (1, 1)]).expect_success();
    cli.commit_pages("v", "--base 1", &[(0, 2), (4, 2)]).expect_success();
    cli.run("volume restore v --to 1 --base 1").expect_error(3, "StaleSnapshot");
    assert_eq!(cli.run_ok("volume restore v --to 1 --base 2")["lsn"], 3);
    assert_eq!(cli.run_ok("volume info v")["page_count"], 2);
    assert_eq!((cli.read_page_byte("v 0"), cli.read_page_byte("v 0 --snapshot 2")), (1, 2));

    let commits = cli.run_ok("volume log v")["commits"].as_array().unwrap().clone();
    assert_eq!(commits.iter().map(|commit| &commit["lsn"]).collect::<Vec<_>>(), [3, 2, 1]);
    assert_eq!(commits[2]["transaction_id"], TRANSACTION_ID);
    assert_eq!(commits[2]["device"], "admin");
    assert_eq!(cli.run_ok("volume log v --until 2 --limit 1")["commits"], json!([commits[1]]));
}

#[test]
fn only_named_snapshots_and_the_head_outlive_the_retention() {
    let cluster = TestCluster::start_with(|options| options.tuning.retention = Duration::ZERO);
    let cli = &cluster.cli;
    cli.run_ok("volume create v");
    for lsn in 1..=4 {
        cli.commit_pages("v", &format!("--base {}", lsn - 1), &[(0, lsn), (lsn.into(), lsn)])
            .expect_success();
        if lsn == 2 {
            assert_eq!(cli.run_ok("snapshot create v before-upgrade")["lsn"], 2);
        }
    }
    let wait_for_expiry = |lsn: u32| {
        wait_until("the snapshot expires", || {
            cli.run_ok("gc v");
            cli.run(&format!("page read v 0 --snapshot {lsn}")).exit_code != 0
        });
        cli.run(&format!("export v old.db --snapshot {lsn}")).expect_error(4, "SnapshotExpired");
    };
    wait_for_expiry(3);
    cli.run("snapshot create v late --snapshot 3").expect_error(4, "SnapshotExpired");
    assert_eq!((cli.read_page_byte("v 0 --snapshot 2"), cli.read_page_byte("v 0")), (2, 4));
    assert_eq!(cli.run_ok("changes v --since 3")["pages"], json!([0, 4]));
    let snapshots = cli.run_ok("snapshot list v")["snapshots"].as_array().unwrap().clone();
    assert!(snapshots.iter().any(|snapshot| snapshot["name"] == "before-upgrade"));

    cli.run_ok("snapshot delete v before-upgrade");
    wait_for_expiry(2);
}

/// The leader is cut off while it holds a commit for LSN 2, and another device tries that LSN.
#[test]
fn an_lsn_has_one_content_after_its_leader_is_isolated() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.import_sql("v", &build_jobs_sql(10));
    let leader = cli.run_ok("volume info v")["leader"].as_str().unwrap().to_owned();
    let nodes = cluster.read_node_config(&leader).unwrap().nodes;
    for node in &nodes {
        let mut config = cluster.get_client_config().unwrap();
        config.endpoints = vec![node.device_address.clone()];
        fs::write(cli.get_path(&format!("{}.toml", node.name)), config.encode_toml().unwrap())
            .unwrap();
    }
    let followers: Vec<_> = nodes.iter().map(|it| &*it.name).filter(|it| *it != leader).collect();
    let set_counter = |replica, flags: &str, counter: u32| {
        let sql = format!("UPDATE job SET counter = {counter} WHERE id = 1");
        cli.run_sql("v", replica, &format!("--no-sync --mode strict {flags}"), &sql)
    };
    for replica in ["first", "second"] {
        cli.run_sql("v", replica, "", "SELECT * FROM job").expect_success();
    }

    followers.iter().for_each(|name| cluster.pause_process(name).unwrap());
    let first_flags = format!("--config {leader}.toml --transaction-id {TRANSACTION_ID}");
    let attempt = set_counter("first", &format!("{first_flags} --timeout 2s"), 2);
    assert_eq!(attempt.expect_error(6, "Unavailable")["transaction_id"], TRANSACTION_ID);
    cluster.pause_process(&leader).unwrap();
    followers.iter().for_each(|name| cluster.resume_process(name).unwrap());
    let second_exit_code = set_counter("second", "", 3).exit_code;
    cluster.resume_process(&leader).unwrap();

    // The followers may find the first commit in their sockets when they resume.
    let expected_counter = match (set_counter("first", &first_flags, 2).exit_code, second_exit_code)
    {
        (0, 3) => 2,
        (3, 0) => 3,
        exit_codes => panic!("exactly one commit must win, but the exit codes are {exit_codes:?}"),
    };
    for (replica, node) in ["first", "second", "new"].into_iter().zip(&nodes) {
        let flags = format!("--config {}.toml", node.name);
        let result = cli
            .run_sql("v", replica, &flags, "SELECT counter FROM job WHERE id = 1")
            .expect_success();
        assert_eq!((&result["lsn"], &result["rows"]), (&json!(2), &json!([[expected_counter]])));
    }
}
