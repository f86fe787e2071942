//! A cluster shared by the tests that run at the same time, volumes, and devices.

use std::{
    sync::{
        Arc, Mutex, Weak,
        atomic::{AtomicU32, Ordering},
    },
    time::{Duration, Instant},
};

use lazypage_client::{
    Client, MemoryStore, Replica, ReplicaOptions, TransactionId, Value, WriteMode, WriteOptions,
    WriteState, admin::Admin, parse_script,
};
use lazypage_cluster::{ClusterOptions, LocalCluster};
use lazypage_placement::{ClusterStatus, METADATA_GROUP_ID};
use lazypage_transport::NativeTransport;

use crate::link::Link;

pub const MODES: [WriteMode; 3] = [WriteMode::Strict, WriteMode::Checked, WriteMode::Script];

/// 2,000 jobs of about 500 bytes, in about 300 pages.
pub const JOBS_SQL: &str = "
    CREATE TABLE job (id INTEGER PRIMARY KEY, owner INTEGER, status TEXT, visits INTEGER, detail BLOB);
    CREATE INDEX job_by_owner ON job (owner);
    CREATE TABLE note (id INTEGER PRIMARY KEY, job_id INTEGER, text TEXT);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 2000)
    INSERT INTO job SELECT n, n % 200, 'open', 0, randomblob(500) FROM series;";

pub fn start_cluster(mut options: ClusterOptions) -> Arc<LocalCluster> {
    // Other work on the machine must not move leaders between the steps of a test.
    options.tuning.placement.balance_load = false;
    let binary = Some(env!("CARGO_BIN_EXE_lazypage").into());
    let cluster = LocalCluster::start_temporary(ClusterOptions { binary, ..options }).unwrap();
    wait_for_preferred_leaders(&cluster);
    Arc::new(cluster)
}

/// Polls until `condition` holds.
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting for {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Returns the number of shards that their preferred node does not lead.
pub fn count_misplaced_leaders(admin: &Admin) -> usize {
    let status: ClusterStatus = serde_json::from_str(&admin.get_cluster_status().unwrap()).unwrap();
    let shards = status.topology.groups.iter().filter(|(id, _)| **id != METADATA_GROUP_ID);
    let misplaced = shards.filter(|(id, assignment)| {
        status.find_leader(**id).map(|(leader, _)| leader) != assignment.get_preferred_leader()
    });
    misplaced.count()
}

/// Waits until every shard is led by its preferred node, so that no leadership transfer is due.
pub fn wait_for_preferred_leaders(cluster: &LocalCluster) {
    let admin = cluster.connect_admin().unwrap();
    wait_until("the preferred leaders", || count_misplaced_leaders(&admin) == 0);
}

fn get_shared_cluster() -> Arc<LocalCluster> {
    static CLUSTER: Mutex<Weak<LocalCluster>> = Mutex::new(Weak::new());
    let mut shared = CLUSTER.lock().unwrap();
    let cluster = shared.upgrade().unwrap_or_else(|| start_cluster(ClusterOptions::for_tests()));
    *shared = Arc::downgrade(&cluster);
    cluster
}

pub struct Volume {
    pub name: String,
    pub admin: Admin,
    pub cluster: Arc<LocalCluster>,
}

impl Volume {
    /// Imports the database that `sql` creates.
    pub fn create(sql: &str) -> Self {
        Self::create_on(get_shared_cluster(), sql)
    }

    pub fn create_on(cluster: Arc<LocalCluster>, sql: &str) -> Self {
        static VOLUME_COUNT: AtomicU32 = AtomicU32::new(0);
        let name = format!("volume{}", VOLUME_COUNT.fetch_add(1, Ordering::Relaxed));
        let volume = Self { name, admin: cluster.connect_admin().unwrap(), cluster };
        volume.import_database(sql);
        volume
    }

    pub fn import_database(&self, sql: &str) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("source.db");
        rusqlite::Connection::open(&path).unwrap().execute_batch(sql).unwrap();
        self.admin.import_file(&path, &self.name, |_| {}).unwrap();
    }

    /// Returns a synced device with an empty cache.
    pub fn create_device(&self) -> Device {
        let device = self.open_device(MemoryStore::default(), |client| client);
        device.sync().unwrap();
        device
    }

    pub fn open_device(&self, store: MemoryStore, configure: impl Fn(Client) -> Client) -> Device {
        self.open_device_with(store, ReplicaOptions::default(), configure)
    }

    pub fn open_device_with(
        &self,
        store: MemoryStore,
        options: ReplicaOptions,
        configure: impl Fn(Client) -> Client,
    ) -> Device {
        let config = self.cluster.get_client_config().unwrap();
        let link = Arc::new(Link::new(Arc::new(NativeTransport::new(&config).unwrap())));
        let client = configure(Client::new(link.clone(), &config.token));
        let replica = client.open_replica_in(&self.name, Arc::new(store.clone()), options).unwrap();
        Device { replica, link, store }
    }

    /// Opens a copy of the files of `device`, as after a crash or from a backup.
    pub fn copy_device(&self, device: &Device) -> Device {
        self.open_device(MemoryStore::from_files(device.store.copy_files()), |client| client)
    }

    /// Like [`Self::copy_device`], for a device whose calls are expected to time out.
    pub fn copy_device_with_timeout(&self, device: &Device) -> Device {
        let store = MemoryStore::from_files(device.store.copy_files());
        self.open_device(store, |client| client.with_timeout(Duration::from_secs(3)))
    }

    /// Commits `sql` from another device.
    pub fn commit_sql(&self, sql: &str) {
        self.create_device().execute(sql, &[], &WriteOptions::default()).unwrap();
    }

    /// Returns the first value of `sql` at the head, from a new replica and from plain SQLite on
    /// an export, which must agree and pass `integrity_check`.
    pub fn read_verified(&self, sql: &str) -> Value {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("export.db");
        self.admin.export_file(&self.name, None, &path, |_| {}).unwrap();
        let plain = rusqlite::Connection::open(&path).unwrap();
        let read_plain = |sql| match plain.query_row(sql, [], |row| row.get(0)).unwrap() {
            rusqlite::types::Value::Integer(integer) => Value::Integer(integer),
            rusqlite::types::Value::Text(text) => Value::Text(text),
            _ => Value::Null,
        };
        assert_eq!(read_plain("PRAGMA integrity_check"), "ok".into());
        let value = self.create_device().read_value(sql);
        assert_eq!(value, read_plain(sql));
        value
    }
}

pub struct Device {
    pub replica: Replica,
    pub link: Arc<Link>,
    pub store: MemoryStore,
}

impl std::ops::Deref for Device {
    type Target = Replica;

    fn deref(&self) -> &Replica {
        &self.replica
    }
}

impl Device {
    pub fn read_value(&self, sql: &str) -> Value {
        self.query(sql, &[]).unwrap().rows.rows.swap_remove(0).swap_remove(0)
    }

    pub fn download_all(self) -> Self {
        self.download_volume(|_, _| true).unwrap();
        self
    }

    pub fn queue_sql(&self, sql: &str, mode: WriteMode) -> TransactionId {
        let pending = self.queue_script(&parse_script(sql, &[]), &create_options(mode));
        pending.unwrap().get_transaction_id().unwrap()
    }

    /// Queues a `strict` write with SQLite's own rowids, as an online one whose request was lost has.
    pub fn queue_native_sql(&self, sql: &str) -> TransactionId {
        let rowids = lazypage_core::script::RowidSource::Native;
        let script = lazypage_core::script::Script { rowids, ..parse_script(sql, &[]) };
        self.queue_script(&script, &create_options(WriteMode::Strict))
            .unwrap()
            .get_transaction_id()
            .unwrap()
    }

    pub fn list_states(&self) -> Vec<WriteState> {
        self.list_outbox().iter().map(|write| write.state).collect()
    }
}

pub fn create_options(mode: WriteMode) -> WriteOptions {
    WriteOptions::default().with_mode(mode)
}

pub fn format_increment(job_id: u32) -> String {
    format!("UPDATE job SET visits = visits + 1 WHERE id = {job_id}")
}

pub fn format_visits_query(job_id: u32) -> String {
    format!("SELECT visits FROM job WHERE id = {job_id}")
}
