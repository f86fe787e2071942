//! The loss of a whole cluster under load, and the check of what was restored and what devices do.
//!
//! Each write adds one visit with a unique name, and counts it. Nothing in the schema refuses a
//! duplicate. Meanwhile garbage is collected constantly, a node is killed, and two backups of one target
//! race and are killed.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    thread,
    time::Duration,
};

use lazypage_client::{Client, Replica, WriteMode, WriteOptions, WriteState, WriteStatus};
use lazypage_cluster::{ClusterOptions, S3Config};
use lazypage_core::{ErrorKind, Lsn, SnapshotId, TransactionId};
use lazypage_store::testing::SeaweedServer;
use rusqlite::Connection;

use super::{Target, use_bucket};
use crate::support::{TestCluster, copy_directory, query_rows, wait_until};

const VOLUME_COUNT: usize = 3;
const MODES: [WriteMode; 3] = [WriteMode::Strict, WriteMode::Checked, WriteMode::Script];
const KILL_COUNT: usize = 6;
const SCHEMA: &str =
    "CREATE TABLE visit (id INTEGER PRIMARY KEY, name TEXT, device INTEGER, photo BLOB);
    CREATE TABLE total (device INTEGER PRIMARY KEY, visit_count INTEGER, photo BLOB);
    WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n < 99)
    INSERT INTO total SELECT n, 0, zeroblob(1500) FROM series";
const WRITE_SQL: &str = "INSERT INTO visit (name, device, photo) VALUES (?1, ?2, ?3);
    UPDATE total SET visit_count = visit_count + 1, photo = ?3 WHERE device = ?2";

/// What the application knows about a write.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Knowledge {
    Committed(SnapshotId),
    Refused,
    Queued(TransactionId),
}

struct Device {
    index: usize,
    volume: String,
    directory: PathBuf,
    /// By the name of the visit.
    writes: BTreeMap<String, Knowledge>,
    /// The highest LSN that its replica has returned.
    seen_lsn: Lsn,
}

fn derive_photo(name: &str) -> Vec<u8> {
    let hash_block =
        |index| lazypage_core::Digest::hash_bytes(format!("{name}{index}").as_bytes()).0;
    (0..90).flat_map(hash_block).collect()
}

fn open_replica(cluster: &TestCluster, volume: &str, directory: &Path, timeout_s: u64) -> Replica {
    let client = Client::connect(&cluster.get_client_config().unwrap()).unwrap();
    client.with_timeout(Duration::from_secs(timeout_s)).open_replica(volume, directory).unwrap()
}

impl Device {
    /// Returns whether the write was acknowledged.
    fn add_visit(&mut self, replica: &Replica, mode: WriteMode) -> bool {
        let name = format!("{}-{}", self.index, self.writes.len());
        let parameters =
            [name.as_str().into(), (self.index as i64).into(), derive_photo(&name).into()];
        let knowledge =
            match replica.execute(WRITE_SQL, &parameters, &WriteOptions::default().with_mode(mode))
            {
                Ok(result) => match result.status {
                    WriteStatus::Committed(snapshot) => Knowledge::Committed(snapshot),
                    WriteStatus::Queued => Knowledge::Queued(result.transaction_id.unwrap()),
                    status => panic!("write {name} has the status {status:?}"),
                },
                Err(error) if error.is_queued => Knowledge::Queued(error.transaction_id.unwrap()),
                Err(_) => Knowledge::Refused,
            };
        if let Knowledge::Committed(snapshot) = knowledge {
            self.seen_lsn = self.seen_lsn.max(snapshot.lsn);
        }
        self.seen_lsn =
            self.seen_lsn.max(replica.get_status().snapshot.map_or(0, |snapshot| snapshot.id.lsn));
        self.writes.insert(name, knowledge);
        matches!(knowledge, Knowledge::Committed(_))
    }

    fn queue_visits(&mut self, replica: &Replica) {
        replica.set_offline(true);
        for mode in [WriteMode::Checked, WriteMode::Script] {
            self.add_visit(replica, mode);
        }
    }

    /// Writes until `is_destroyed`, and then queues further writes.
    fn run_load(
        &mut self,
        replica: Replica,
        commit_count: &AtomicUsize,
        is_destroyed: &AtomicBool,
    ) {
        while !is_destroyed.load(Relaxed) {
            let mode = MODES[self.writes.len() % MODES.len()];
            if self.add_visit(&replica, mode) {
                commit_count.fetch_add(1, Relaxed);
            } else {
                _ = replica.sync();
            }
            thread::sleep(Duration::from_millis(20));
        }
        self.queue_visits(&replica);
    }
}

/// Returns the names of the visits of `volume`, after checking that each is whole and counted once.
fn read_visits(cluster: &TestCluster, volume: &str) -> (SnapshotId, BTreeSet<String>) {
    let path = cluster.cli.get_path("checked.db");
    let snapshot =
        cluster.connect_admin().unwrap().export_file(volume, None, &path, |_| {}).unwrap();
    let database = Connection::open(path).unwrap();
    assert_eq!(query_rows(&database, "PRAGMA integrity_check"), [["ok".to_owned().into()]]);
    let wrong_totals = "SELECT device FROM total WHERE visit_count <> (SELECT count(*) FROM visit WHERE device = total.device)";
    assert!(query_rows(&database, wrong_totals).is_empty());
    let mut statement = database.prepare("SELECT name, photo FROM visit").unwrap();
    let mut names = BTreeSet::new();
    for row in statement.query_map([], |row| <(String, Vec<u8>)>::try_from(row)).unwrap() {
        let (name, photo) = row.unwrap();
        assert!(photo == derive_photo(&name), "visit {name} has another photo");
        assert!(names.insert(name.clone()), "write {name} was applied twice");
    }
    assert_eq!(
        names.len() as u64 + 1,
        snapshot.id.lsn,
        "each commit after the import adds a visit"
    );
    (snapshot.id, names)
}

/// Checks that `volume` has exactly the commits up to its LSN, and returns that LSN and its visits.
fn check_restored_volume(
    cluster: &TestCluster,
    volume: &str,
    devices: &[Device],
) -> (Lsn, BTreeSet<String>) {
    let (head, names) = read_visits(cluster, volume);
    let writes =
        devices.iter().filter(|device| device.volume == volume).flat_map(|device| &device.writes);
    let writes = BTreeMap::from_iter(writes);
    assert!(names.iter().all(|name| writes.contains_key(name)));
    for (name, knowledge) in writes {
        match *knowledge {
            Knowledge::Committed(snapshot) => {
                assert_eq!(
                    names.contains(name),
                    snapshot.lsn <= head.lsn,
                    "{name} at {snapshot:?}"
                );
                assert!(
                    snapshot.lsn != head.lsn || snapshot == head,
                    "{head:?} is not {snapshot:?}"
                );
            }
            Knowledge::Refused => assert!(!names.contains(name), "refused write {name} is applied"),
            Knowledge::Queued(_) => {}
        }
    }
    (head.lsn, names)
}

/// Syncs `device`, and checks what it is told. It returns whether it was told of lost commits, and its
/// writes that must be in the volume, among them the refused ones, which it retries.
fn resume_device(
    cluster: &TestCluster,
    device: &Device,
    restored_lsn: Lsn,
) -> (bool, BTreeSet<String>) {
    let replica = open_replica(cluster, &device.volume, &device.directory, 120);
    let outbox_ids = Vec::from_iter(replica.list_outbox().iter().map(|write| write.transaction_id));
    let (is_told, report) = match replica.sync() {
        Ok(report) => (false, report),
        Err(error) => {
            assert_eq!(error.kind, ErrorKind::VolumeRecreated, "{error}");
            assert_eq!(error.restore.map(|restore| restore.last_lsn), Some(restored_lsn));
            (true, replica.sync().unwrap())
        }
    };
    assert!(is_told || device.seen_lsn <= restored_lsn, "device {} is not told", device.index);
    assert_eq!(report.was_reset, is_told);
    for id in outbox_ids {
        let commit = report.committed.iter().find(|(committed_id, _)| *committed_id == id);
        let is_refused = report.refused.iter().any(|write| write.transaction_id == id);
        assert_ne!(commit.is_some(), is_refused, "write {id} has no single outcome: {report:?}");
        assert!(!is_told || commit.is_none_or(|(_, snapshot)| snapshot.lsn <= restored_lsn));
    }
    let (_, names) = read_visits(cluster, &device.volume);
    let mut expected_names = BTreeSet::new();
    for (name, knowledge) in &device.writes {
        if report.committed.iter().any(|(id, _)| *knowledge == Knowledge::Queued(*id)) {
            expected_names.insert(name.clone());
        }
    }
    for write in &report.refused {
        assert_ne!(write.state, WriteState::Unknown, "{write:?}");
        let parameters = &write.script.as_ref().unwrap().statements[0].parameters;
        let name = device.writes.keys().find(|name| parameters[0] == name.as_str().into()).unwrap();
        assert!(!names.contains(name), "refused write {name} is applied");
        replica.force_write(write.transaction_id).unwrap();
        expected_names.insert(name.clone());
    }
    assert_eq!(replica.sync().unwrap().refused, []);
    let (_, names) = read_visits(cluster, &device.volume);
    let local_rows = replica.query("SELECT name FROM visit ORDER BY name", &[]).unwrap().rows.rows;
    assert_eq!(local_rows, Vec::from_iter(names.iter().map(|name| vec![name.as_str().into()])));
    (is_told, expected_names)
}

/// Sets its flag when it is dropped, so that a failure ends the other threads.
struct FlagGuard<'a>(&'a AtomicBool);

impl Drop for FlagGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

/// Kills two racing backups repeatedly. After each kill the target must be whole.
fn run_killed_backups(cluster: &TestCluster, target: &Target) {
    let read_time = || target.run(cluster, "status").json["restore_points"].to_string();
    for kill_index in 0..KILL_COUNT {
        let processes =
            [(); 2].map(|()| target.start_backup(cluster, "--interval 300ms --retention 0s"));
        if kill_index == KILL_COUNT / 2 {
            cluster.kill_process("node1").unwrap();
            cluster.start_process("node1").unwrap();
        }
        let previous_time = read_time();
        wait_until("a restore point is added", || read_time() != previous_time);
        thread::sleep(Duration::from_millis(53 * kill_index as u64));
        drop(processes);
        target.run(cluster, "status --verify").expect_success();
    }
}

/// `get_bucket` returns the object storage of the cluster with that name, if it uses S3.
fn run_drill(target: &Target, get_bucket: impl Fn(&str) -> Option<S3Config>) {
    let start_cluster = |name| {
        TestCluster::start_with(|options: &mut ClusterOptions| {
            options.tuning.retention = Duration::ZERO;
            get_bucket(name).into_iter().for_each(|s3| use_bucket(options, s3));
        })
    };
    let (old, directory) = (start_cluster("old"), tempfile::tempdir().unwrap());
    let volumes = Vec::from_iter((0..VOLUME_COUNT).map(|index| format!("volume{index}")));
    volumes.iter().for_each(|volume| drop(old.cli.import_sql(volume, SCHEMA)));
    let mut devices = Vec::from_iter((0..5 * VOLUME_COUNT).map(|index| Device {
        index,
        volume: volumes[index % VOLUME_COUNT].clone(),
        directory: directory.path().join(index.to_string()),
        writes: BTreeMap::new(),
        seen_lsn: 0,
    }));
    let (busy_devices, sleeping_devices) = devices.split_at_mut(2 * VOLUME_COUNT);
    let commit_counts = Vec::from_iter(busy_devices.iter().map(|_| AtomicUsize::new(0)));
    let wait_for_commits = || {
        for commit_count in &commit_counts {
            // The first may have been committed before the call.
            let expected_count = commit_count.load(Relaxed) + 2;
            wait_until("each device has committed", || {
                commit_count.load(Relaxed) >= expected_count
            });
        }
    };
    let upload_from_copy = |device: &Device| {
        let copy_path = device.directory.with_extension("copy");
        copy_directory(&device.directory, &copy_path);
        open_replica(&old, &device.volume, &copy_path, 120).sync().unwrap();
    };
    let (is_destroyed, mut min_lsns) = (AtomicBool::new(false), Vec::new());
    thread::scope(|scope| {
        let _destruction_guard = FlagGuard(&is_destroyed);
        for (device, commit_count) in busy_devices.iter_mut().zip(&commit_counts) {
            let replica = open_replica(&old, &device.volume, &device.directory, 3);
            scope.spawn(|| device.run_load(replica, commit_count, &is_destroyed));
        }
        let client = Client::connect(&old.get_client_config().unwrap()).unwrap();
        let (admin, volumes, is_destroyed) =
            (client.with_timeout(Duration::from_secs(3)).get_admin(), &volumes, &is_destroyed);
        scope.spawn(move || {
            let names = volumes.iter().cycle().take_while(|_| !is_destroyed.load(Relaxed));
            names.for_each(|volume| drop(admin.collect_garbage(volume)));
        });
        for device in sleeping_devices.iter_mut() {
            let replica = open_replica(&old, &device.volume, &device.directory, 120);
            replica.sync().unwrap();
            replica.query("SELECT * FROM total", &[]).unwrap();
            device.queue_visits(&replica);
        }
        // Some writes commit without an acknowledgement: these before the backup, and others after it.
        sleeping_devices[..VOLUME_COUNT].iter().for_each(upload_from_copy);
        target.back_up(&old, "");
        run_killed_backups(&old, target);
        let admin = old.connect_admin().unwrap();
        min_lsns.extend(
            volumes.iter().map(|volume| admin.get_volume_info(volume).unwrap().head.id.lsn),
        );
        target.back_up(&old, "--retention 0s");
        sleeping_devices[VOLUME_COUNT..2 * VOLUME_COUNT].iter().for_each(upload_from_copy);
        wait_for_commits();
        old.kill_all().unwrap();
    });
    drop(old);

    let new = start_cluster("new");
    target.restore(&new, "").expect_success();
    // Its shards' next leaders continue the copy.
    new.kill_process("node2").unwrap();
    for (volume, min_lsn) in volumes.iter().zip(min_lsns) {
        let (restored_lsn, mut expected_names) = check_restored_volume(&new, volume, &devices);
        assert!(restored_lsn >= min_lsn, "{volume} is at LSN {restored_lsn}, below {min_lsn}");
        for device in devices.iter().filter(|device| device.volume == *volume) {
            let (is_told, names) = resume_device(&new, device, restored_lsn);
            let is_busy = device.index < 2 * VOLUME_COUNT;
            assert_eq!(is_told, is_busy, "device {}", device.index);
            assert!(
                is_busy || names.iter().eq(device.writes.keys()),
                "device {}: {names:?}",
                device.index
            );
            expected_names.extend(names);
        }
        assert_eq!(read_visits(&new, volume).1, expected_names);
    }
    new.start_process("node2").unwrap();
    target.run(&new, "release").expect_success();
}

#[test]
fn drill_on_stores_with_a_backup_in_a_directory() {
    run_drill(&Target::create_directory(), |_| None);
}

#[test]
#[ignore = "needs SeaweedFS: set LAZYPAGE_WEED to its `weed` program"]
fn drill_on_seaweedfs() {
    let directory = tempfile::tempdir().unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let server = runtime.block_on(SeaweedServer::start(directory.path()));
    run_drill(&Target::from_bucket(server.get_config("backup")), |name| {
        Some(server.get_config(name))
    });
}
