//! The change feed. Applying it to plain SQLite must reproduce every snapshot.

mod copy;
mod schemas;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use copy::FeedCopy;
use lazypage_client::admin::{Admin, feed::FeedCommit};
use lazypage_cluster::Role;
use lazypage_core::VolumeId;
use lazypage_history::Recorder;
use lazypage_sql_checker::{ClusterRun, check_volumes};
use rusqlite::Connection;
use serde_json::{Value, json};

use crate::support::{Cli, TestCluster, build_jobs_sql, wait_until};

/// The copy of each volume, and what the commits so far have included.
#[derive(Default)]
struct FeedChecker {
    copies: BTreeMap<VolumeId, FeedCopy>,
    events: BTreeSet<&'static str>,
    change_count: usize,
}

impl FeedChecker {
    /// Applies the commits that are new, and compares each with its snapshot.
    fn check_commits(&mut self, admin: &Admin, cli: &Cli, commits: &[FeedCommit]) {
        for commit in commits {
            let copy = self.copies.entry(commit.volume_id).or_insert_with(FeedCopy::new);
            if commit.lsn <= copy.lsn {
                continue;
            }
            let path = cli.get_path("snapshot.db");
            wait_until("the export succeeds", || {
                let result = admin.export_file(&commit.volume, Some(commit.lsn), &path, |_| {});
                result.inspect_err(|error| assert!(error.kind.is_transient(), "{error}")).is_ok()
            });
            let snapshot = Connection::open(path).unwrap();
            match commit.omission {
                Some(_) => *copy = FeedCopy::copy_snapshot(&snapshot, commit.lsn),
                None => copy.apply_commit(commit),
            }
            copy.assert_equals(&snapshot, &commit.volume);
            self.events.extend(commit.list_events());
            self.change_count += commit.changes.len();
        }
    }
}

fn read_lines(cli: &Cli, command: &str) -> Vec<Value> {
    let output = String::from_utf8(cli.run_raw(command)).unwrap();
    output.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn a_consumer_reproduces_generated_applications_under_faults_and_constant_collection() {
    let cluster = TestCluster::start_with(|options| {
        options.tuning.retention = Duration::from_secs(1);
        options.tuning.flush_interval = Duration::from_millis(500);
    });
    let (admin, cli) = (&cluster.connect_admin().unwrap(), &cluster.cli);
    cli.run_ok("feed create warehouse");
    let run = ClusterRun {
        config: cluster.get_client_config().unwrap(),
        recorder: Recorder::default(),
        replica_directory: None,
        has_faults: true,
        step_count: 40,
        duration: Duration::from_secs(12),
    };
    let (is_finished, mut checker) = (&AtomicBool::new(false), FeedChecker::default());
    thread::scope(|scope| {
        let faults = scope.spawn(|| {
            for name in cluster.list_names(Role::Node) {
                thread::sleep(Duration::from_secs(2));
                cluster.kill_process(&name).unwrap();
                cluster.start_process(&name).unwrap();
                cluster.wait_until_ready().unwrap();
            }
        });
        let devices = scope.spawn(|| check_volumes(&run, "volume", 0..4, 4).1);
        let collector = scope.spawn(move || {
            for number in (0..4).cycle().take_while(|_| !devices.is_finished()) {
                _ = admin.collect_garbage(&format!("volume{number}"));
                thread::sleep(Duration::from_millis(200));
            }
            let results = (devices.join(), faults.join());
            is_finished.store(true, Relaxed);
            assert_eq!(results.0.unwrap(), [0; 0], "these seeds failed");
            results.1.unwrap();
        });
        for batch_number in 0.. {
            // Each batch is read by a new process, and some of those end before they acknowledge.
            let (was_finished, mut consumer) =
                (is_finished.load(Relaxed), admin.open_consumer("warehouse"));
            let commits = match consumer.read_commits() {
                Err(error) if error.kind.is_transient() => continue,
                commits => commits.unwrap(),
            };
            if commits.is_empty() && was_finished {
                break;
            }
            checker.check_commits(admin, cli, &commits);
            if batch_number % 3 != 0 {
                _ = consumer.acknowledge_commits(&commits);
            }
            // Longer than the retention, so that only the consumer holds the next snapshots.
            thread::sleep(Duration::from_millis(if batch_number % 4 == 0 { 1500 } else { 20 }));
        }
        collector.join().unwrap();
    });
    for volume in admin.list_volumes().unwrap() {
        assert_eq!(checker.copies[&volume.head.volume_id].lsn, volume.head.id.lsn);
    }
    assert!(checker.change_count > 200, "only {} rows changed", checker.change_count);
    wait_until("the acknowledged snapshots expire", || {
        cli.run("feed read volume0 --since 0 --timeout 5s").json["error"] == "SnapshotExpired"
    });
}

const MIGRATIONS: &[&str] = &[
    "CREATE TABLE price (amount REAL, label TEXT COLLATE NOCASE, region, note, PRIMARY KEY (region DESC, label)) WITHOUT ROWID;
    CREATE TABLE \"odd \"\"name\" (code TEXT PRIMARY KEY, twice AS (size * 2), size INT, half REAL AS (size / 2) STORED);
    CREATE TABLE reversed (id INTEGER PRIMARY KEY DESC, photo);
    CREATE VIRTUAL TABLE area USING rtree(id, low, high)",
    "INSERT INTO price SELECT id, 'l' || id, id % 3, note FROM job; INSERT INTO area SELECT id, id, id + 1 FROM job;
    INSERT INTO \"odd \"\"name\" (code, size) VALUES ('a', 4), (NULL, 6), (NULL, 8);
    INSERT INTO reversed VALUES (7, zeroblob(3000000))",
    "UPDATE price SET note = printf('%.9000c', 'x') WHERE amount = 5",
    "UPDATE price SET note = printf('%.8999c', 'x') || 'y' WHERE amount = 5",
    "UPDATE reversed SET photo = CAST(zeroblob(2999999) || x'01' AS BLOB)",
    "REPLACE INTO \"odd \"\"name\" (code, size) VALUES ('a', 4); UPDATE price SET label = upper(label) WHERE amount = 6",
    "ALTER TABLE job ADD weight REAL DEFAULT 2; ALTER TABLE price ADD unit DEFAULT 'kg'; PRAGMA user_version = 3",
    "UPDATE job SET counter = 1 WHERE id = 3; UPDATE job SET id = -id WHERE id = 4; DELETE FROM price WHERE amount = 9",
    "ALTER TABLE job RENAME TO task; ALTER TABLE task RENAME note TO remark; UPDATE task SET counter = 2 WHERE id = 5",
    "ALTER TABLE task DROP counter",
    "CREATE TABLE rebuilt (id INTEGER PRIMARY KEY, remark BLOB); INSERT INTO rebuilt SELECT id, remark FROM task;
    DROP TABLE task; ALTER TABLE rebuilt RENAME TO task",
    "DELETE FROM task WHERE id % 2; DROP TABLE area",
    "VACUUM",
];

#[test]
fn migrations_restores_and_forks_are_reproduced_in_each_write_mode() {
    let cluster = TestCluster::start();
    let (admin, cli) = (&cluster.connect_admin().unwrap(), &cluster.cli);
    cli.run_ok("feed create warehouse");
    for mode in ["strict", "script"] {
        cli.import_sql(mode, &build_jobs_sql(300));
        for sql in MIGRATIONS {
            let flags = format!("--mode {}", if *sql == "VACUUM" { "strict" } else { mode });
            cli.run_sql(mode, mode, &flags, sql).expect_success();
        }
    }
    cli.run_ok("volume fork strict staging --snapshot 4");
    cli.run_sql("staging", "tester", "--mode checked", "DELETE FROM job WHERE id = 1")
        .expect_success();
    cli.run_ok(&format!("volume restore strict --to 7 --base {}", MIGRATIONS.len() + 1));
    cli.run_ok("gc script");

    let (mut consumer, mut checker) = (admin.open_consumer("warehouse"), FeedChecker::default());
    while !consumer.has_caught_up() {
        let commits = consumer.read_commits().unwrap();
        checker.check_commits(admin, cli, &commits);
        consumer.acknowledge_commits(&commits).unwrap();
    }
    assert_eq!(checker.events, ["fork", "pages", "restore", "schema"].into());
    let lsns = BTreeSet::from_iter(checker.copies.values().map(|copy| copy.lsn as usize));
    assert_eq!(lsns, [5, MIGRATIONS.len() + 1, MIGRATIONS.len() + 2].into());
    // ALTER TABLE lists no row that it leaves as it is.
    assert_eq!(read_lines(cli, "feed read script --since 7")[0]["changes"], json!([]));
}

#[test]
fn the_command_prints_rows_and_skips_nothing_silently() {
    let cluster = TestCluster::start_with(|options| options.tuning.retention = Duration::ZERO);
    let cli = &cluster.cli;
    cli.import_sql(
        "jobs",
        "CREATE TABLE job (id INTEGER PRIMARY KEY, state); INSERT INTO job VALUES (1, 'open')",
    );
    cli.run_ok("feed create erp");
    cli.run_ok("feed create forgotten --retention 0s");
    cli.run_sql("jobs", "office", "", "UPDATE job SET state = 'done'").expect_success();
    cli.commit_pages("jobs", "--base 2", &[(1, 9)]).expect_success();
    cli.run_ok("gc jobs");

    let lines = read_lines(cli, "feed read jobs --since 1");
    let (old, new) = (json!({ "id": 1, "state": "open" }), json!({ "id": 1, "state": "done" }));
    let change = json!({ "table": "job", "operation": "update", "key": { "id": 1 }, "rowid": 1, "old": old, "new": new });
    assert_eq!((&lines[0]["lsn"], &lines[0]["changes"]), (&json!(2), &json!([change])));
    assert_eq!(
        (&lines[1]["events"], &lines[1]["is_complete"]),
        (&json!(["pages", "malformed"]), &json!(false))
    );
    assert_eq!(read_lines(cli, "feed consume erp --no-acknowledge"), lines);
    cli.run("feed read jobs --since 0").expect_error(4, "SnapshotExpired");
    cli.run("feed read jobs --since 4").expect_error(1, "SnapshotNotFound");
    let token = cli.run_ok("token create --volume jobs --access submit");
    for command in ["feed read jobs --since 3", "feed consume erp"] {
        cli.run_with_token(token["token"].as_str().unwrap(), command)
            .expect_error(7, "PermissionDenied");
    }
    cli.run("feed consume unknown").expect_error(1, "InvalidArgument");

    // `erp` still holds the commits that `forgotten` has no claim to.
    cli.run_ok("feed acknowledge erp jobs --lsn 2");
    assert_eq!(cli.run_ok("feed list")["consumers"][0]["unread_commit_count"], 1);
    for lease in cli.run_ok("lease list jobs")["leases"].as_array().unwrap() {
        cli.run_ok(&format!("lease revoke jobs {}", lease["lease_id"]));
    }
    cli.run("feed consume forgotten").expect_error(4, "SnapshotExpired");
    cli.run_ok("feed delete forgotten");

    cli.run_ok("volume delete jobs");
    assert_eq!(read_lines(cli, "feed consume erp --no-acknowledge"), lines[1..]);
    cli.run_ok("volume delete jobs --purge");
    let purges = read_lines(cli, "feed consume erp -- cat");
    assert_eq!(
        (purges.len(), &purges[0]["lsn"], &purges[0]["events"]),
        (1, &json!(3), &json!(["purge"]))
    );
    assert!(read_lines(cli, "feed consume erp").is_empty());
}
