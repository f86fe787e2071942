//! `lazypage backup`: what a restore keeps, what it refuses, and what the expiry spares.

mod devices;
mod drill;
mod monitoring;

use std::{
    fs,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    time::Duration,
};

use lazypage_cluster::{ClusterOptions, Role, S3Config};
use lazypage_store::testing::{S3Fault, S3Mock};
use rusqlite::Connection;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    monitoring::list_field,
    support::{JsonOutput, TestCluster, build_jobs_sql, dump_database, wait_until},
};

/// The location of a backup.
pub struct Target {
    url: String,
    s3: Option<S3Config>,
    directory: TempDir,
}

impl Target {
    fn create_directory() -> Self {
        let directory = TempDir::new().unwrap();
        Self { url: format!("file://{}/backup", directory.path().display()), s3: None, directory }
    }

    fn from_bucket(s3: S3Config) -> Self {
        let url = format!("s3://{}/{}", s3.bucket, s3.prefix);
        Self { url, s3: Some(s3), directory: TempDir::new().unwrap() }
    }

    /// Builds `lazypage backup COMMAND_LINE` with this location.
    fn build_command(&self, cluster: &TestCluster, command_line: &str) -> Command {
        let is_source = command_line.starts_with("restore") || command_line.starts_with("release");
        let mut command = cluster.cli.build_command(&format!("backup {command_line}"));
        command.args([if is_source { "--source" } else { "--target" }, &self.url]);
        if let Some(s3) = &self.s3 {
            command.env("AWS_ENDPOINT_URL", &s3.endpoint).env("AWS_REGION", &s3.region);
            command.env("AWS_ACCESS_KEY_ID", &s3.access_key_id).env_remove("AWS_SESSION_TOKEN");
            command.env("AWS_SECRET_ACCESS_KEY", &s3.secret_access_key);
        }
        command
    }

    fn run(&self, cluster: &TestCluster, command_line: &str) -> JsonOutput {
        JsonOutput::from_command(&mut self.build_command(cluster, command_line))
    }

    fn start_backup(&self, cluster: &TestCluster, flags: &str) -> BackupProcess {
        let mut command = self.build_command(cluster, &format!("run {flags}"));
        BackupProcess(command.stdout(Stdio::null()).spawn().unwrap())
    }

    /// Runs one round, and returns the copied bytes.
    #[track_caller]
    fn back_up(&self, cluster: &TestCluster, flags: &str) -> u64 {
        let report = self.run(cluster, &format!("run --once {flags}")).expect_success();
        report["copied_bytes"].as_u64().unwrap()
    }

    fn restore(&self, cluster: &TestCluster, flags: &str) -> JsonOutput {
        self.run(cluster, &format!("restore --old-cluster-is-stopped {flags}"))
    }

    /// Lists the files under `prefix` of a directory, largest first.
    fn list_files(&self, prefix: &str) -> Vec<PathBuf> {
        let mut files = list_files(&self.directory.path().join("backup").join(prefix));
        files.sort_by_key(|path| std::cmp::Reverse(path.metadata().unwrap().len()));
        files
    }
}

/// Kills its process when it is dropped.
struct BackupProcess(Child);

impl Drop for BackupProcess {
    fn drop(&mut self) {
        let exit_status = self.0.try_wait().unwrap();
        _ = (self.0.kill(), self.0.wait());
        assert!(
            exit_status.is_none() || std::thread::panicking(),
            "a backup has ended: {exit_status:?}"
        );
    }
}

fn list_files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| list_files(&entry.unwrap().path())).collect(),
        Err(_) => Vec::from_iter(path.exists().then(|| path.to_owned())),
    }
}

fn use_bucket(options: &mut ClusterOptions, s3: S3Config) {
    (options.s3, options.store_count) = (Some(s3), Some(0));
}

/// Starts one node and one store, which keep no superseded snapshot.
fn start_small_cluster() -> TestCluster {
    TestCluster::start_with(|options| {
        (options.node_count, options.tuning.retention) = (1, Duration::ZERO);
    })
}

fn describe_volumes(cluster: &TestCluster) -> Vec<Value> {
    let listing = cluster.cli.run_ok("volume list");
    let describe = |volume: &Value| {
        json!(["name", "lsn", "page_size", "minimum_user_version"].map(|field| &volume[field]))
    };
    listing["volumes"].as_array().unwrap().iter().map(describe).collect()
}

#[test]
fn restore_keeps_names_settings_snapshots_deleted_volumes_and_revocations() {
    let (old, target) = (TestCluster::start(), Target::create_directory());
    let cli = &old.cli;
    let expected = Connection::open(cli.import_sql("jobs", &build_jobs_sql(5000))).unwrap();
    let deleted = Connection::open(cli.import_sql("deleted", &build_jobs_sql(10))).unwrap();
    let deleted_id = cli.run_ok("volume info deleted")["volume_id"].clone();
    cli.run_ok("volume create --page-size 8192 'a/../empty \"volume\"'");
    cli.run_ok("snapshot create jobs imported");
    cli.run_ok("volume delete deleted");
    cli.run_ok("device revoke stolen");
    let first_bytes = target.back_up(&old, "");
    let update = "UPDATE job SET counter = 7 WHERE id = 1; PRAGMA user_version = 3";
    cli.run_sql("jobs", "tablet", "", update).expect_success();
    cli.run_ok("volume require-user-version jobs 3");
    expected.execute_batch(update).unwrap();
    let second_bytes = target.back_up(&old, "");
    assert!(first_bytes > 500_000 && second_bytes < 50_000, "{first_bytes}, {second_bytes}");
    let (volumes, snapshots) = (describe_volumes(&old), cli.run_ok("snapshot list jobs"));
    let status = target.run(&old, "status --verify").expect_success();
    assert!(status["lag_s"].is_f64() && status["volume_count"] == 2, "{status}");
    drop(old);

    let new = TestCluster::start();
    target.run(&new, "restore").expect_error(2, "Usage");
    let report = target.restore(&new, "").expect_success();
    assert_ne!(report["volumes"][0]["id"], report["volumes"][0]["previous_id"]);
    assert_eq!(target.restore(&new, "").expect_success(), report);
    assert_eq!(describe_volumes(&new), volumes);
    assert_eq!(new.cli.run_ok("snapshot list jobs"), snapshots);
    assert_eq!(list_field(&new.cli.run_ok("device list-revoked"), "devices", "device"), ["stolen"]);
    new.cli.assert_content_equals("jobs", &expected);
    new.cli.run_ok("export jobs imported.db --snapshot 1");
    assert_ne!(new.cli.run_ok("volume undelete deleted")["volume_id"], deleted_id);

    // Once it has copied its pages, the cluster survives the loss of the backup and of all nodes.
    assert_eq!(target.run(&new, "release").expect_success()["had_hold"], true);
    drop(target);
    new.cli.run_ok("gc deleted");
    rebuild_nodes(&new);
    new.cli.assert_content_equals("jobs", &expected);
    new.cli.assert_content_equals("deleted", &deleted);
}

fn rebuild_nodes(cluster: &TestCluster) {
    cluster.kill_all().unwrap();
    cluster.list_names(Role::Node).iter().for_each(|name| cluster.wipe_process(name).unwrap());
    cluster.bootstrap_lost_nodes().unwrap();
    cluster.start_all().unwrap();
    cluster.cli.run_ok("cluster rebuild --force");
}

#[test]
fn restored_cluster_serves_from_the_backup_whose_expiry_spares_its_objects() {
    let (old, backup_bucket) = (start_small_cluster(), S3Mock::start());
    let target = Target::from_bucket(backup_bucket.get_config());
    let expected = Connection::open(old.cli.import_sql("jobs", &build_jobs_sql(5000))).unwrap();
    old.cli.run_ok("gc jobs");
    target.back_up(&old, "");
    let list_objects = |bucket: &S3Mock| {
        let keys = Vec::from_iter(bucket.lock_state().objects.keys().cloned());
        Vec::from_iter(keys.into_iter().filter(|key| key.contains("/layers/")))
    };
    let backed_up_objects = list_objects(&backup_bucket);

    // The new cluster's own bucket refuses the copies, which have the original names.
    let own_bucket = S3Mock::start();
    let new = TestCluster::start_with(|options| use_bucket(options, own_bucket.get_config()));
    own_bucket.lock_state().refused_put_keys = backed_up_objects
        .iter()
        .map(|key| key.split("/layers/").nth(1).unwrap()[..42].into())
        .collect();
    target.restore(&new, "").expect_success();

    old.cli.run_ok("volume delete jobs --purge");
    old.cli.run_ok("volume create other");
    target.back_up(&old, "--retention 0s");
    // The old cluster has added a point since the restore, so this is a drill.
    target.run(&new, "run --once").expect_error(1, "InvalidArgument");
    target.run(&old, "release").expect_error(1, "InvalidArgument");
    let status = target.run(&old, "status").expect_success();
    assert_eq!(
        (&status["restore_point_count"], status["holds"].as_array().unwrap().len()),
        (&json!(1), 1)
    );
    backup_bucket.set_fault(Some(S3Fault::ReadOnly));
    new.cli.assert_content_equals("jobs", &expected);
    assert!(new.cli.run_ok("cluster status")["missing_objects"].is_null());
    target.run(&new, "release --timeout 3s").expect_error(6, "Unavailable");
    rebuild_nodes(&new);
    new.cli.assert_content_equals("jobs", &expected);
    assert_eq!(list_objects(&own_bucket), [""; 0]);

    // A node that dies during a put can leave an empty object on some servers.
    let mut state = own_bucket.lock_state();
    for name in std::mem::take(&mut state.refused_put_keys) {
        state.objects.insert(format!("prefix/layers/{name}"), Default::default());
    }
    drop(state);
    backup_bucket.set_fault(None);
    target.run(&new, "release").expect_success();
    assert_eq!(list_objects(&backup_bucket), backed_up_objects);
    target.back_up(&old, "--retention 0s");
    assert_eq!(list_objects(&backup_bucket), [""; 0]);
    assert!(!own_bucket.lock_state().objects.keys().any(|key| key.contains("restore-sources")));
    rebuild_nodes(&new);
    new.cli.assert_content_equals("jobs", &expected);
}

#[test]
fn earlier_restore_point_undoes_a_purge_and_its_cluster_can_continue_the_backup() {
    let (old, target) = (start_small_cluster(), Target::create_directory());
    let expected = Connection::open(old.cli.import_sql("jobs", &build_jobs_sql(2000))).unwrap();
    target.back_up(&old, "");
    let time =
        target.run(&old, "status").expect_success()["oldest_time"].as_str().unwrap().to_owned();
    let deadline = humantime::parse_rfc3339(&time).unwrap();
    wait_until("the next point is later", || std::time::SystemTime::now() > deadline);
    old.cli.run_ok("volume delete jobs --purge");
    old.cli.run_ok("volume create other");
    target.back_up(&old, "");

    let new = start_small_cluster();
    target.run(&new, "run --once").expect_error(1, "InvalidArgument");
    target.restore(&new, "--at 2001-01-01T00:00:00Z").expect_error(1, "SnapshotNotFound");
    let report = target.restore(&new, &format!("--at {time}")).expect_success();
    assert_eq!(list_field(&report, "volumes", "name"), ["jobs"]);
    // The new point refers to objects that are garbage by the one before it.
    target.back_up(&new, "");
    target.run(&new, "release").expect_success();
    target.run(&old, "run --once").expect_error(1, "InvalidArgument");
    fs::remove_file(target.list_files("points").into_iter().min().unwrap()).unwrap();
    target.back_up(&new, "");
    target.run(&new, "status --verify").expect_success();
    let third = start_small_cluster();
    target.restore(&third, "--verify").expect_success();
    third.cli.assert_content_equals("jobs", &expected);
}

#[test]
fn target_keeps_its_retention_and_one_without_a_retention_expires_nothing() {
    let (cluster, target) = (start_small_cluster(), Target::create_directory());
    let back_up = |flags| {
        target.back_up(&cluster, flags);
        let status = target.run(&cluster, "status").expect_success();
        json!([status["retention"], status["restore_point_count"]])
    };
    assert_eq!(back_up(""), json!(["7d", 1]));
    assert_eq!(back_up("--retention 0s"), json!(["0s", 1]));
    assert_eq!(back_up(""), json!(["0s", 1]));
    // Release 0.4.0 stored none.
    target.list_files("retention").iter().for_each(|path| fs::remove_file(path).unwrap());
    assert_eq!(back_up(""), json!([null, 2]));
    assert_eq!(back_up("--retention 90d"), json!(["90d", 3]));
}

#[test]
fn restore_needs_a_flag_to_skip_damaged_revocations_of_the_newest_point() {
    let (old, target) = (start_small_cluster(), Target::create_directory());
    old.cli.run_ok("device revoke first");
    target.back_up(&old, "");
    old.cli.run_ok("device revoke second");
    target.back_up(&old, "");
    let has_name = |path: &PathBuf| fs::read(path).unwrap().ends_with(b"second");
    fs::write(target.list_files("states").into_iter().find(has_name).unwrap(), "damaged").unwrap();

    let new = start_small_cluster();
    target.restore(&new, "").expect_error(1, "Corrupt");
    target.restore(&new, "--allow-damaged").expect_success();
    assert_eq!(list_field(&new.cli.run_ok("device list-revoked"), "devices", "device"), ["first"]);
}

#[test]
fn partial_restore_has_stored_its_revocations_and_refuses_a_rebuild() {
    let (old, target) = (start_small_cluster(), Target::create_directory());
    let mut names = (0..).map(|index| format!("jobs{index}"));
    let name = names.find(|name| lazypage_transport::find_shard_id(name, 4) == 3).unwrap();
    old.cli.import_sql(&name, &build_jobs_sql(10));
    old.cli.run_ok("device revoke stolen");
    target.back_up(&old, "");
    // The state of the last shard is the largest.
    let path = target.list_files("states").remove(0);
    let content = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();

    let new = start_small_cluster();
    target.restore(&new, "").expect_error(1, "Corrupt");
    assert_eq!(list_field(&new.cli.run_ok("device list-revoked"), "devices", "device"), ["stolen"]);
    let error = new.cli.run("cluster rebuild --force").expect_error(1, "InvalidArgument");
    assert!(error["message"].as_str().unwrap().contains("backup restore"), "{error}");
    fs::write(&path, content).unwrap();
    target.run(&new, "run --once").expect_error(1, "InvalidArgument");
    assert_eq!(list_field(&target.restore(&new, "").expect_success(), "volumes", "name"), [&*name]);
    target.back_up(&new, "");
}

#[test]
fn restore_keeps_forks_of_a_purged_volume_and_snapshots_by_time() {
    let old = TestCluster::start_with(|options| options.node_count = 1);
    let target = Target::create_directory();
    let expected = Connection::open(old.cli.import_sql("parent", &build_jobs_sql(2000))).unwrap();
    // Their names hash to several shards.
    let forks = Vec::from_iter((0..6).map(|index| format!("fork{index}")));
    forks.iter().for_each(|fork| drop(old.cli.run_ok(&format!("volume fork parent {fork}"))));
    let parent_bytes = old.cli.run_ok("volume info parent")["stored_bytes"].as_u64().unwrap();
    assert!(target.back_up(&old, "") < parent_bytes * 3 / 2);
    old.cli.run_ok("volume delete parent --purge");
    old.cli.run_ok("volume set-retention fork0 20d");
    let update = "UPDATE job SET counter = 7 WHERE id = 1";
    old.cli.run_sql("fork0", "tablet", "", update).expect_success();
    let time = humantime::format_rfc3339_nanos(std::time::SystemTime::now());
    old.cli.run_sql("fork0", "tablet", "", "DELETE FROM job WHERE id < 100").expect_success();
    old.cli
        .run_sql("fork0", "tablet", "--offline --mode script", "DELETE FROM job")
        .expect_success();
    let export = format!("export fork0 earlier.db --at {time}");
    let (exported, info) = (old.cli.run_ok(&export), old.cli.run_ok("volume info fork0"));
    old.cli.run_ok("gc fork1");
    target.back_up(&old, "--retention 0s");

    let new = start_small_cluster();
    target.restore(&new, "").expect_success();
    forks[1..].iter().for_each(|fork| new.cli.assert_content_equals(fork, &expected));
    let restored = new.cli.run_ok(&export);
    assert_eq!((&restored["lsn"], &restored["time"]), (&json!(2), &exported["time"]));
    expected.execute_batch(update).unwrap();
    let earlier = Connection::open(new.cli.get_path("earlier.db")).unwrap();
    assert!(dump_database(&earlier) == dump_database(&expected));
    let restored_info = new.cli.run_ok("volume info fork0");
    for field in ["lsn", "retention_ms", "forked_from"] {
        assert!(!info[field].is_null() && restored_info[field] == info[field], "{field}: {info}");
    }
    let replica = old.cli.get_path("tablet").display().to_string();
    let count = new.cli.run_sql("fork0", &replica, "", "SELECT count(*) FROM job").expect_success();
    assert_eq!(count["rows"], json!([[0]]));
}

#[test]
fn restore_refuses_a_used_cluster_and_names_the_volume_whose_object_is_damaged() {
    let (old, target) = (start_small_cluster(), Target::create_directory());
    old.cli.import_sql("large", &build_jobs_sql(3000));
    let small = Connection::open(old.cli.import_sql("small", &build_jobs_sql(10))).unwrap();
    target.back_up(&old, "");
    target.restore(&old, "").expect_error(1, "VolumeExists");
    let other =
        TestCluster::start_with(|options| (options.node_count, options.shard_count) = (1, 2));
    let error = target.restore(&other, "").expect_error(1, "InvalidArgument");
    assert!(error["message"].as_str().unwrap().contains("create it with 4"), "{error}");
    assert_eq!(target.run(&old, "status").expect_success()["holds"], json!([]));

    let path = target.list_files("objects").remove(0);
    let content = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    target.run(&old, "status --verify").expect_error(1, "Corrupt");
    let new = start_small_cluster();
    let report = target.restore(&new, "").expect_error(1, "Corrupt");
    assert_eq!(list_field(&report, "failures", "volume"), ["large"]);
    new.cli.assert_content_equals("small", &small);
    target.run(&new, "release").expect_error(1, "InvalidArgument");
    target.run(&new, "run --once").expect_error(1, "InvalidArgument");
    fs::write(&path, [&[0; 1000], &content[1000..]].concat()).unwrap();
    target.restore(&new, "--verify").expect_error(1, "Corrupt");
    target.run(&old, "status --verify").expect_error(1, "Corrupt");

    // A backup replaces an object that an interrupted put has left empty.
    fs::write(&path, "").unwrap();
    target.back_up(&old, "");
    assert_eq!(fs::read(&path).unwrap(), content);
    assert_eq!(target.restore(&new, "--verify").expect_success()["failures"], json!([]));
}
