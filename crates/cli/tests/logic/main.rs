//! Runs files in SQLite's sqllogictest format through a client on a running cluster, in every write
//! mode, online and queued. Plain SQLite generates the files.
//!
//! `LAZYPAGE_FIRST_SEED` and `LAZYPAGE_SEED_COUNT` select the files. One that fails is saved.

#[path = "../client/link.rs"]
#[allow(dead_code, reason = "shared with the client's tests")]
mod link;
#[path = "../client/support.rs"]
#[allow(dead_code, reason = "shared with the client's tests")]
mod support;

mod grammar;
mod reference;

use std::{future::ready, path::Path, sync::Arc};

use lazypage_client::{
    Connection, ConnectionOptions, Error, Parameters, Replica, ReplicaOptions, Result, Rows,
    WriteMode, parse_script,
};
use lazypage_cluster::{ClusterOptions, LocalCluster};
use sqllogictest::{DB, DBOutput, DefaultColumnType, Runner};

use reference::{format_value, generate_file};
use support::{MODES, Volume, create_options, start_cluster};

const SMALL_CACHE_BYTES: u64 = 16 << 10;
const RECORD_COUNT: usize = 300;
/// The records between two syncs.
const SYNC_INTERVAL: usize = 70;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Delivery {
    /// Each write is acknowledged. The cache holds few of the pages.
    Online,
    /// The device has every page, and is offline between its syncs.
    Queued,
}

struct Database {
    connection: Connection,
    mode: WriteMode,
    delivery: Delivery,
    record_count: usize,
}

impl Database {
    fn new(volume: &Volume, mode: WriteMode, delivery: Delivery) -> Self {
        let options =
            ConnectionOptions { write_options: create_options(mode), ..Default::default() };
        let mut replica_options = ReplicaOptions::default();
        if delivery == Delivery::Online {
            replica_options.cache_bytes = SMALL_CACHE_BYTES;
        }
        let device = volume.open_device_with(Default::default(), replica_options, |client| client);
        Self {
            connection: Connection::new(device.replica, options),
            mode,
            delivery,
            record_count: 0,
        }
    }

    fn upload_writes(replica: &Replica) {
        replica.set_offline(false);
        assert_eq!(replica.sync().unwrap().refused, []);
    }

    fn start_interval(&mut self) {
        let replica = self.connection.get_replica();
        Self::upload_writes(replica);
        if self.delivery == Delivery::Queued {
            replica.download_volume(|_, _| true).unwrap();
            replica.set_offline(true);
        }
    }

    fn run_sql(&mut self, sql: &str) -> Result<Rows> {
        let mut script = parse_script(sql, &[]);
        if self.mode == WriteMode::Script && !sql.starts_with("PRAGMA") {
            // By default, this mode refuses an UPDATE or DELETE of no row.
            script.statements.iter_mut().for_each(|statement| statement.optional = true);
            let options = &self.connection.options.write_options;
            return Ok(self.connection.get_replica().execute_script(&script, options)?.rows);
        }
        let mut rows = Rows::default();
        for statement in &script.statements {
            let result = self.connection.execute(&statement.sql, Parameters::default());
            rows = result.inspect_err(|_| self.connection.rollback())?.rows;
        }
        Ok(rows)
    }
}

impl DB for Database {
    type Error = Error;
    type ColumnType = DefaultColumnType;

    fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>> {
        if self.record_count.is_multiple_of(SYNC_INTERVAL) {
            self.start_interval();
        }
        self.record_count += 1;
        let Rows { columns, rows, .. } = self.run_sql(sql)?;
        let rows = rows.iter().map(|row| row.iter().map(format_value).collect()).collect();
        Ok(DBOutput::Rows { types: vec![DefaultColumnType::Text; columns.len()], rows })
    }
}

fn run_file(
    cluster: &Arc<LocalCluster>,
    file: &str,
    mode: WriteMode,
    delivery: Delivery,
) -> Result<(), String> {
    let volume = Volume::create_on(cluster.clone(), "PRAGMA page_size = 1024; VACUUM");
    let mut first_replica = None;
    let mut runner = Runner::new(|| {
        first_replica.iter().for_each(Database::upload_writes);
        let database = Database::new(&volume, mode, delivery);
        first_replica = Some(database.connection.get_replica().clone());
        ready(Ok(database))
    });
    // The runner's executor cannot be nested in that of the blocking client.
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let result = runtime.block_on(runner.run_script_async(file));
    volume.admin.delete_volume(&volume.name).unwrap();
    result.map_err(|error| error.to_string())
}

#[test]
fn files_from_plain_sqlite_pass_in_every_mode_online_and_queued() {
    let read_variable =
        |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let first_seed: u64 = read_variable("LAZYPAGE_FIRST_SEED", 0);
    let cluster = &start_cluster(ClusterOptions::for_tests());
    let mut failures = Vec::new();
    for seed in first_seed..first_seed + read_variable("LAZYPAGE_SEED_COUNT", 6) {
        let file = &generate_file(seed, RECORD_COUNT);
        let path = Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{seed}.slt"));
        std::thread::scope(|scope| {
            let variants =
                [Delivery::Online, Delivery::Queued].map(|it| MODES.map(|mode| (mode, it)));
            let threads = variants.concat().into_iter().map(|(mode, delivery)| {
                (mode, delivery, scope.spawn(move || run_file(cluster, file, mode, delivery)))
            });
            for (mode, delivery, thread) in threads.collect::<Vec<_>>() {
                if let Err(message) = thread.join().unwrap_or(Err("it panicked".into())) {
                    std::fs::write(&path, file).unwrap();
                    eprintln!(
                        "FAILED {} in {mode:?} mode, {delivery:?}: {message}",
                        path.display()
                    );
                    failures.push(seed);
                }
            }
        });
    }
    assert_eq!(failures, [0; 0]);
}
