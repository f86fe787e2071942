//! Times the Rust client on a loopback cluster, beside plain SQLite on the same database.
//!
//! `cargo bench -p lazypage --bench client`. Replicas are files under `TMPDIR`, with real fsync.

use std::{hint::black_box, sync::Arc, time::Instant};

use anyhow::Result;
use lazypage_client::{
    Client, FileStore, Replica, ReplicaOptions, WriteMode, WriteOptions, params, parse_script,
};
use lazypage_cluster::{ClusterOptions, LocalCluster};
use rusqlite::{Connection, types::Value};

const ROW_COUNT: i64 = 400_000;
const REPEAT_COUNT: usize = 3;
const SCAN_SQL: &str = "SELECT sum(length(detail)) FROM job WHERE id >= ?";
const UPDATE_SQL: &str = "UPDATE job SET visits = visits + 1 WHERE id = ?";
/// Each query, the number of distinct parameters, and the runs per measurement.
const RESIDENT_QUERIES: [(&str, &str, i64, i64); 4] = [
    ("one row, in SQLite's cache", "SELECT * FROM job WHERE id = ? + 1", 100, 50_000),
    ("one row", "SELECT * FROM job WHERE id = ? + 1", ROW_COUNT, 50_000),
    ("40 scattered rows", "SELECT id, visits FROM job WHERE owner = ?", 10_000, 5_000),
    ("full scan", SCAN_SQL, 1, 3),
];

/// Returns the seconds per call of `operation`.
fn measure_seconds(count: i64, operation: impl FnMut(i64) -> Result<()>) -> Result<f64> {
    let start = Instant::now();
    (0..count).try_for_each(operation)?;
    Ok(start.elapsed().as_secs_f64() / count as f64)
}

fn measure_resident_queries(replica: &Replica, plain: &Connection) -> Result<()> {
    for (name, sql, parameter_count, run_count) in RESIDENT_QUERIES {
        let choose_parameter = |run: i64| run * 7919 % parameter_count;
        for _ in 0..REPEAT_COUNT {
            let plain_seconds = measure_seconds(run_count, |run| {
                let mut statement = plain.prepare_cached(sql)?;
                let column_count = statement.column_count();
                let rows = statement.query_map([choose_parameter(run)], |row| {
                    (0..column_count).map(|index| row.get(index)).collect::<Result<Vec<Value>, _>>()
                })?;
                black_box(rows.collect::<Result<Vec<_>, _>>()?);
                Ok(())
            })?;
            let seconds = measure_seconds(run_count, |run| {
                black_box(replica.query(sql, params![choose_parameter(run)])?);
                Ok(())
            })?;
            let (micros, plain_micros) = (seconds * 1e6, plain_seconds * 1e6);
            let ratio = seconds / plain_seconds;
            println!(
                "resident, {name}: {micros:.1} us, plain {plain_micros:.1} us, ratio {ratio:.2}"
            );
        }
    }
    Ok(())
}

fn measure_commits(replica: &Replica) -> Result<()> {
    for mode in [WriteMode::Strict, WriteMode::Checked, WriteMode::Script] {
        let options = WriteOptions::default().with_mode(mode);
        let serial_seconds = measure_seconds(300, |run| {
            Ok(replica.execute(UPDATE_SQL, params![run + 1], &options).map(drop)?)
        })?;
        let pipelined_seconds = measure_seconds(3, |_| {
            let submit =
                |id| replica.submit_script(&parse_script(UPDATE_SQL, params![id]), &options);
            let writes = (1..=100).map(submit).collect::<Result<Vec<_>, _>>()?;
            Ok(writes.iter().try_for_each(|write| write.wait().map(drop))?)
        })?;
        let (latency_ms, rate) = (serial_seconds * 1e3, 100.0 / pipelined_seconds);
        println!("{mode:?}: {latency_ms:.2} ms a commit, {rate:.0} commits/s pipelined");
    }
    Ok(())
}

fn main() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("plain.db");
    Connection::open(&path)?.execute_batch(&format!(
        "CREATE TABLE job (id INTEGER PRIMARY KEY, owner INTEGER, visits INTEGER, detail TEXT);
        WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {ROW_COUNT})
        INSERT INTO job SELECT n, n % 10000, 0, hex(randomblob(320)) FROM series;
        CREATE INDEX job_by_owner ON job (owner);"
    ))?;
    let megabytes = path.metadata()?.len() as f64 / 1e6;
    let cluster = LocalCluster::start_temporary(ClusterOptions::default())?;
    let client = Client::connect(&cluster.get_client_config()?)?;
    client.get_admin().import_file(&path, "jobs", |_| {})?;
    let open_replica = |name: &str| {
        let store = Arc::new(FileStore::open(directory.path().join(name))?);
        let options = ReplicaOptions { cache_bytes: 1 << 30, ..ReplicaOptions::default() };
        client.open_replica_in("jobs", store, options)
    };

    for repeat in 0..REPEAT_COUNT {
        let replica = open_replica(&format!("scan{repeat}"))?;
        let start = replica.get_statistics();
        let seconds = measure_seconds(1, |_| Ok(replica.query(SCAN_SQL, params![0]).map(drop)?))?;
        let round_trips = replica.get_statistics().subtract_earlier(start).round_trips;
        println!("cold scan: {:.0} MB/s, {round_trips} round trips", megabytes / seconds);
        let replica = open_replica(&format!("download{repeat}"))?;
        let seconds = measure_seconds(1, |_| Ok(replica.download_volume(|_, _| true)?))?;
        println!("download: {:.0} MB/s", megabytes / seconds);
    }
    let start = Instant::now();
    let replica = open_replica("download0")?;
    let page_count = replica.get_status().resident_page_count;
    println!("open with {page_count} resident pages: {:.1?}", start.elapsed());
    measure_resident_queries(&replica, &Connection::open(&path)?)?;
    println!("with {page_count} resident pages:");
    measure_commits(&replica)?;
    println!("with an empty cache:");
    measure_commits(&open_replica("writer")?)
}
