//! Measures what live queries cost a volume's leader, and how soon a change reaches its watcher.
//!
//! ```text
//! cargo build --release && cargo bench --workspace --bench watchers -- --device-count 5000
//! ```
//!
//! Each device has its own token, connection, thread and replica in memory, and watches its ten jobs.
//! The jobs of different devices share pages. Writers commit at a fixed rate. Each commit either updates
//! a random job, or inserts a note, which nobody watches. Each mix runs without and then with the watchers.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use lazypage_client::{
    Client, MemoryStore, Replica, ReplicaOptions, Value, Watch, WriteMode, WriteOptions, json,
    params,
};
use lazypage_cluster::{ClusterOptions, LocalCluster};
use lazypage_core::Access;
use lazypage_sim::resources::read_resource_use;
use lazypage_transport::{NativeTransport, TransportOptions};
use parking_lot::Mutex;

const VOLUME: &str = "jobs";
const JOBS_PER_DEVICE: u32 = 10;
const WRITER_COUNT: u32 = 64;
const WATCHED_SQL: &str = "SELECT id, status, changed_at FROM job WHERE technician_id = ?";
const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Options {
    #[arg(long, default_value_t = 5000)]
    device_count: u32,
    #[arg(long, default_value_t = 400.0)]
    commits_per_s: f64,
    /// The length of each measurement.
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// The fractions of commits that change a watched row.
    #[arg(long, value_delimiter = ',', default_value = "0,0.1,0.5,1")]
    watched_fractions: Vec<f64>,
    #[arg(long, default_value = "checked", value_parser = json::parse_write_mode)]
    mode: WriteMode,
    /// `cargo bench` passes it.
    #[arg(long, hide = true)]
    bench: bool,
}

/// One watching device. Its thread updates `rows`.
struct Device {
    replica: Replica,
    watch: Watch,
    rows: Mutex<Vec<Vec<Value>>>,
}

struct Benchmark {
    options: Options,
    cluster: LocalCluster,
    runtime: tokio::runtime::Runtime,
    start_time: Instant,
    /// From the start of each write until its watcher has reported it.
    latencies_ms: Mutex<Vec<f64>>,
    report_count: AtomicU64,
}

struct Measurement {
    commits_per_s: f64,
    leader_cores: f64,
    requests_per_s: f64,
}

impl Benchmark {
    fn import_volume(&self) -> Result<()> {
        let directory = tempfile::tempdir()?;
        let (path, device_count) = (directory.path().join("jobs.db"), self.options.device_count);
        rusqlite::Connection::open(&path)?.execute_batch(&format!(
            "CREATE TABLE job (id INTEGER PRIMARY KEY, technician_id INTEGER, status TEXT,
                changed_at INTEGER, address TEXT);
            CREATE INDEX job_by_technician ON job (technician_id);
            CREATE TABLE note (id INTEGER PRIMARY KEY, job_id INTEGER, created_at INTEGER, body TEXT);
            WITH RECURSIVE series(n) AS
                (SELECT 0 UNION ALL SELECT n + 1 FROM series LIMIT {device_count} * {JOBS_PER_DEVICE})
            INSERT INTO job SELECT n, n % {device_count}, 'scheduled', 0, hex(randomblob(40)) FROM series"
        ))?;
        self.cluster.connect_admin()?.import_file(&path, VOLUME, |_| {})?;
        Ok(())
    }

    fn open_replica(&self, device_name: &str, access: Access) -> Result<Replica> {
        let token =
            self.cluster.issue_token(device_name, &[VOLUME], access, Duration::from_hours(1))?;
        let options =
            TransportOptions { runtime: Some(self.runtime.handle().clone()), ..Default::default() };
        let transport = NativeTransport::with_options(&self.cluster.get_client_config()?, options)?;
        let (client, store) = (Client::new(Arc::new(transport), &token), MemoryStore::default());
        Ok(client.open_replica_in(VOLUME, Arc::new(store), ReplicaOptions::default())?)
    }

    fn get_time_us(&self) -> i64 {
        self.start_time.elapsed().as_micros() as i64
    }

    /// Commits until `end_time`, at Poisson intervals. Returns the number of commits.
    fn run_writer(
        &self,
        replica: &Replica,
        watched_fraction: f64,
        end_time: Instant,
    ) -> Result<u64> {
        let options =
            WriteOptions { retry: true, ..WriteOptions::default().with_mode(self.options.mode) };
        let mean_interval_s = f64::from(WRITER_COUNT) / self.options.commits_per_s;
        let (mut due_time, mut commit_count) = (Instant::now(), 0);
        loop {
            due_time +=
                Duration::from_secs_f64(-mean_interval_s * (1.0 - rand::random::<f64>()).ln());
            if due_time.max(Instant::now()) >= end_time {
                return Ok(commit_count);
            }
            thread::sleep(due_time.saturating_duration_since(Instant::now()));
            let sql = match rand::random_bool(watched_fraction) {
                true => "UPDATE job SET status = 'started', changed_at = ?2 WHERE id = ?1",
                false => "INSERT INTO note VALUES (NULL, ?1, ?2, hex(randomblob(50)))",
            };
            let job_id =
                i64::from(rand::random_range(0..self.options.device_count * JOBS_PER_DEVICE));
            replica.execute(sql, params![job_id, self.get_time_us()], &options)?;
            commit_count += 1;
        }
    }

    fn run_watch(&self, device: &Device) {
        while !device.watch.is_closed() {
            match device.watch.wait_for_rows(Duration::MAX) {
                Ok(Some(result)) => {
                    let (now_us, mut rows) = (self.get_time_us(), device.rows.lock());
                    for (old, new) in rows.iter().zip(&result.rows.rows) {
                        if let Value::Integer(changed_at) = new[2]
                            && old != new
                        {
                            self.latencies_ms.lock().push((now_us - changed_at) as f64 / 1e3);
                        }
                    }
                    *rows = result.rows.rows;
                    self.report_count.fetch_add(1, Relaxed);
                }
                Ok(None) => {}
                Err(error) => eprintln!("a watch has failed: {error}"),
            }
        }
    }

    fn measure_load(
        &self,
        writers: &[Replica],
        devices: &[Device],
        watched_fraction: f64,
    ) -> Result<Measurement> {
        let admin = self.cluster.connect_admin()?;
        let leader = admin.get_volume_info(VOLUME)?.leader;
        let pid = self.cluster.get_process(&leader)?.pid.context("the leader has stopped")?;
        let read_cpu_s =
            || read_resource_use(pid).map(|it| it.cpu_s).context("no CPU time in /proc");
        let count_requests = || {
            devices.iter().map(|device| device.replica.get_statistics().round_trips).sum::<u64>()
        };
        let (request_count, cpu_s, start_time) = (count_requests(), read_cpu_s()?, Instant::now());
        let end_time = start_time + self.options.duration;
        let commit_count: u64 = thread::scope(|scope| {
            let start_writer =
                |writer| scope.spawn(move || self.run_writer(writer, watched_fraction, end_time));
            let threads = Vec::from_iter(writers.iter().map(start_writer));
            threads
                .into_iter()
                .map(|it| it.join().expect("a writer has panicked"))
                .sum::<Result<_>>()
        })?;
        let (cpu_s, elapsed_s) = (read_cpu_s()? - cpu_s, start_time.elapsed().as_secs_f64());
        ensure!(admin.get_volume_info(VOLUME)?.leader == leader, "the leader has changed");
        Ok(Measurement {
            commits_per_s: commit_count as f64 / elapsed_s,
            leader_cores: cpu_s / elapsed_s,
            requests_per_s: (count_requests() - request_count) as f64 / elapsed_s,
        })
    }

    /// Waits until every device has reported the rows that `reader` finds at the head.
    fn verify_devices(&self, reader: &Replica, devices: &[Device]) -> Result<()> {
        let deadline = Instant::now() + SETTLE_TIMEOUT;
        reader.sync()?;
        reader.download_volume(|_, _| true)?;
        for (technician_id, device) in (0_i64..).zip(devices) {
            let expected = reader.query(WATCHED_SQL, params![technician_id])?.rows.rows;
            while *device.rows.lock() != expected {
                ensure!(Instant::now() < deadline, "device {technician_id} has missed a change");
                thread::sleep(Duration::from_millis(10));
            }
        }
        Ok(())
    }

    fn print_comparisons(
        &self,
        writers: &[Replica],
        devices: &[Device],
        baselines: &[Measurement],
    ) -> Result<()> {
        let reader = self.open_replica("reader", Access::Read)?;
        self.verify_devices(&reader, devices)?;
        println!(
            "watched  commits/s  leader cores alone  with watchers  ratio  requests/s  reports  p50 ms  p99 ms"
        );
        for (&fraction, baseline) in self.options.watched_fractions.iter().zip(baselines) {
            self.report_count.store(0, Relaxed);
            let Measurement { commits_per_s, leader_cores, requests_per_s } =
                self.measure_load(writers, devices, fraction)?;
            self.verify_devices(&reader, devices)?;
            let mut latencies = std::mem::take(&mut *self.latencies_ms.lock());
            latencies.sort_by(f64::total_cmp);
            let [p50, p99] =
                [50, 99].map(|it| *latencies.get(latencies.len() * it / 100).unwrap_or(&f64::NAN));
            let alone = baseline.leader_cores;
            let ratio = (leader_cores / commits_per_s) / (alone / baseline.commits_per_s);
            let report_count = self.report_count.load(Relaxed);
            println!(
                "{fraction:7.2} {commits_per_s:10.0} {alone:19.3} {leader_cores:14.3} {ratio:6.2} \
                 {requests_per_s:11.1} {report_count:8} {p50:7.0} {p99:7.0}"
            );
        }
        Ok(())
    }

    fn run_measurements(&self) -> Result<()> {
        self.import_volume()?;
        let open_writer = |index| self.open_replica(&format!("writer{index}"), Access::Submit);
        let writers = (0..WRITER_COUNT).map(open_writer).collect::<Result<Vec<_>>>()?;
        writers.iter().try_for_each(|writer| writer.sync().map(drop))?;
        let fractions = self.options.watched_fractions.iter();
        let baselines = fractions.map(|&fraction| self.measure_load(&writers, &[], fraction));
        let baselines = baselines.collect::<Result<Vec<_>>>()?;

        let open_device = |index: u32| {
            let replica = self.open_replica(&format!("device{index}"), Access::Read)?;
            let watch = replica.watch(WATCHED_SQL, params![i64::from(index)])?;
            Ok(Device { replica, watch, rows: Mutex::default() })
        };
        let devices =
            (0..self.options.device_count).map(open_device).collect::<Result<Vec<_>>>()?;
        thread::scope(|scope| {
            for device in &devices {
                scope.spawn(|| self.run_watch(device));
                thread::sleep(Duration::from_millis(2));
            }
            let result = self.print_comparisons(&writers, &devices, &baselines);
            devices.iter().for_each(|device| device.watch.close());
            result
        })
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    rlimit::increase_nofile_limit(u64::MAX)?;
    let mut cluster_options = ClusterOptions::default();
    // The measured process must lead throughout.
    cluster_options.tuning.placement.balance_load = false;
    let benchmark = Benchmark {
        options,
        cluster: LocalCluster::start_temporary(cluster_options)?,
        runtime: tokio::runtime::Runtime::new()?,
        start_time: Instant::now(),
        latencies_ms: Mutex::default(),
        report_count: AtomicU64::new(0),
    };
    benchmark.run_measurements()
}
