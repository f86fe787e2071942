//! A load for storage tests: transfers between accounts, beside constant garbage collection.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use lazypage_client::{Client, MemoryStore, Replica, ReplicaOptions, WriteMode, WriteOptions};
use rusqlite::Connection;

use crate::support::{PAGE_SIZE, TestCluster, wait_until};

pub const ACCOUNT_COUNT: i64 = 2000;
pub const INITIAL_BALANCE: i64 = 100;

/// Opens a replica whose cache holds far fewer pages than the volume has.
pub fn open_replica(cluster: &TestCluster, volume: &str) -> Replica {
    let client = Client::connect(&cluster.get_client_config().unwrap()).unwrap();
    let options = ReplicaOptions { cache_bytes: 16 * PAGE_SIZE as u64, ..Default::default() };
    let client = client.with_timeout(Duration::from_secs(120));
    client.open_replica_in(volume, Arc::new(MemoryStore::default()), options).unwrap()
}

/// Transfers between distant accounts and collects garbage, both without a pause.
pub struct TransferLoad<'a> {
    cluster: &'a TestCluster,
    transfer_count: AtomicU64,
    collection_count: AtomicU64,
    is_stopped: AtomicBool,
}

/// Stops the load when the test ends, by a panic too.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn build_transfer_sql(number: u64) -> String {
    let source = 1 + number * 7919 % ACCOUNT_COUNT as u64;
    let target = ACCOUNT_COUNT as u64 + 1 - source;
    format!(
        "UPDATE account SET balance = balance - {number} WHERE id = {source};
         UPDATE account SET balance = balance + {number} WHERE id = {target}"
    )
}

impl<'a> TransferLoad<'a> {
    /// Imports the volume `bank`.
    pub fn create_bank(cluster: &'a TestCluster) -> Self {
        let accounts_sql = format!(
            "CREATE TABLE account (id INTEGER PRIMARY KEY, balance INTEGER, padding BLOB);
             WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {ACCOUNT_COUNT})
             INSERT INTO account SELECT n, {INITIAL_BALANCE}, randomblob(900) FROM series"
        );
        cluster.cli.import_sql("bank", &accounts_sql);
        let (transfer_count, collection_count, is_stopped) = Default::default();
        Self { cluster, transfer_count, collection_count, is_stopped }
    }

    /// Runs `scenario` under the load. No transfer may fail.
    pub fn run_during(&self, scenario: impl FnOnce()) {
        thread::scope(|scope| {
            let _stop_guard = StopGuard(&self.is_stopped);
            scope.spawn(|| self.run_transfers());
            scope.spawn(|| self.run_collections());
            self.wait_for_progress();
            scenario();
        });
    }

    /// Compares the volume with plain SQLite after the same transfers.
    pub fn assert_bank_content(&self) {
        let cli = &self.cluster.cli;
        let expected = Connection::open(cli.get_path("bank.db")).unwrap();
        let transfers: Vec<_> =
            (1..=self.transfer_count.load(Relaxed)).map(build_transfer_sql).collect();
        expected.execute_batch(&format!("BEGIN; {}; COMMIT", transfers.join(";"))).unwrap();
        cli.assert_content_equals("bank", &expected);
    }

    fn run_transfers(&self) {
        let replica = open_replica(self.cluster, "bank");
        replica.sync().unwrap();
        let options = WriteOptions::default().with_mode(WriteMode::Script);
        while !self.is_stopped.load(Relaxed) {
            let sql = build_transfer_sql(self.transfer_count.load(Relaxed) + 1);
            replica.execute(&sql, &[], &options).unwrap();
            self.transfer_count.fetch_add(1, Relaxed);
        }
    }

    fn run_collections(&self) {
        let admin = self.cluster.connect_admin().unwrap();
        while !self.is_stopped.load(Relaxed) {
            match admin.collect_garbage("bank") {
                Ok(_) => _ = self.collection_count.fetch_add(1, Relaxed),
                Err(error) => assert!(error.kind.is_transient(), "{error}"),
            }
        }
    }

    /// Waits for more transfers, and then for a collection that began after them.
    pub fn wait_for_progress(&self) {
        for (counter, increase) in [(&self.transfer_count, 5), (&self.collection_count, 2)] {
            let target = counter.load(Relaxed) + increase;
            wait_until("the load has progressed", || counter.load(Relaxed) >= target);
        }
    }
}
