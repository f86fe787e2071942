//! Measures what 1,000 concurrent expensive queries and scripts cost a cluster's other volumes.
//!
//! Usage: `expensive_sql LAZYPAGE_EXECUTABLE`, on Linux. It starts three nodes on loopback, and
//! alternates quiet and flooded periods. A sample is one query and one write on another volume.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::{TryStreamExt, future::try_join_all};
use lazypage_client::{ErrorKind, TransactionId, parse_script};
use lazypage_cluster::{ClusterOptions, LocalCluster, Role};
use lazypage_core::{
    Access, Outcome, PageSize,
    transport::{CallOptions, Transport},
    wire::{
        Envelope, Exchange, Frame, Operation, Prefetch, Request, VolumeRef, Write, WriteBody,
        WriteRef,
    },
};
use lazypage_transport::NativeTransport;
use tokio::time::{sleep, timeout};

const VOLUME_COUNT: usize = 10;
const FLOOD_DEVICE_COUNT: usize = 100;
const REQUESTS_PER_FLOOD_DEVICE: usize = 10;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(40);
const PERIOD: Duration = Duration::from_secs(15);
const ROUND_COUNT: usize = 3;

const SETUP_SQL: &str = "CREATE TABLE job (id INTEGER PRIMARY KEY, visits, note);
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000)
    INSERT INTO job SELECT i, 0, hex(randomblob(200)) FROM n";
const EXPENSIVE_SQL: [&str; 4] = [
    "SELECT count(*) FROM (SELECT zeroblob(7000000) || note AS padded FROM job WHERE id < 8
        ORDER BY padded LIMIT -1 OFFSET 1)",
    "SELECT count(*) FROM job, job AS second, job AS third",
    "SELECT instr(printf('%.*c', 8000000, 'a'), printf('%.*cb', 4000000, 'a'))",
    "UPDATE job SET note = zeroblob(100000)",
];

struct Device {
    transport: NativeTransport,
    volume_name: String,
    token: String,
}

impl Device {
    fn open(cluster: &LocalCluster, volume_name: String, name: &str) -> Result<Self> {
        let token = cluster.issue_token(name, &[&volume_name], Access::Write, 100 * PERIOD)?;
        Ok(Self {
            transport: NativeTransport::new(&cluster.get_client_config()?)?,
            volume_name,
            token,
        })
    }

    async fn run_sql(&self, sql: &str, is_write: bool) -> lazypage_core::Result<()> {
        let script = parse_script(sql, &[]);
        let operation = if is_write {
            let reference = WriteRef { id: TransactionId(rand::random()), ..WriteRef::default() };
            let (digest, body) = (script.compute_digest(), WriteBody::Script(script.into()));
            let write = Write { reference, digest, after: None, requires: Vec::new(), body };
            Operation::Exchange(Exchange { writes: vec![write], ..Exchange::default() })
        } else {
            let prefetch = Prefetch {
                scripts: vec![script],
                byte_limit: Some(1 << 20),
                ..Prefetch::default()
            };
            Operation::Fetch { lsn: None, prefetch }
        };
        let volume = VolumeRef { name: self.volume_name.clone(), id: None };
        let request = Request::Volume { volume, operation };
        let options = CallOptions::new(Duration::from_secs(30));
        let frames =
            self.transport.start_call(Envelope { token: self.token.clone(), request }, options);
        frames
            .try_for_each(async |frame| match frame {
                Frame::Outcome { outcome: Outcome::Refused(error), .. }
                | Frame::Undecided { error, .. }
                | Frame::ScriptFailed { error, .. } => Err(error),
                _ => Ok(()),
            })
            .await
    }

    async fn collect_samples(&self) -> Result<Vec<Duration>> {
        let (mut samples, end_time) = (Vec::new(), Instant::now() + PERIOD);
        while Instant::now() < end_time {
            let (id, started_at) = (rand::random_range(1..=2000), Instant::now());
            self.run_sql(&format!("SELECT note FROM job WHERE id = {id}"), false).await?;
            self.run_sql(&format!("UPDATE job SET visits = visits + 1 WHERE id = {id}"), true)
                .await?;
            samples.push(started_at.elapsed());
            sleep(SAMPLE_INTERVAL).await;
        }
        Ok(samples)
    }

    /// Repeats one expensive request without end, and counts its results by kind.
    async fn repeat_request(&self, index: usize, counts: &RefCell<BTreeMap<String, u32>>) {
        loop {
            let sql = EXPENSIVE_SQL[index / 2 % EXPENSIVE_SQL.len()];
            let error = self.run_sql(sql, index % 2 == 1).await.err();
            let kind = error.as_ref().map_or("Ok".into(), |error| error.kind.to_string());
            *counts.borrow_mut().entry(kind).or_default() += 1;
            if let Some(error) = error.filter(|error| error.kind == ErrorKind::Overloaded) {
                sleep(Duration::from_millis(error.retry_after_ms.unwrap_or(0).into())).await;
            }
        }
    }
}

/// Returns the resident memory of the process `pid` and its children.
fn read_resident_kib(pid: &str) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    let own_kib = line.and_then(|line| line.split_whitespace().next()?.parse().ok()).unwrap_or(0);
    let tasks = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let children =
        tasks.filter_map(|task| std::fs::read_to_string(task.path().join("children")).ok());
    own_kib
        + children.map(|it| it.split_whitespace().map(read_resident_kib).sum::<u64>()).sum::<u64>()
}

async fn measure_period(cluster: &LocalCluster, others: &[Device], flood: &[Device]) -> Result<()> {
    let (counts, mut peak_kib) = (RefCell::default(), 0);
    let nodes = cluster.list_processes().into_iter().filter(|process| process.role == Role::Node);
    let pids = Vec::from_iter(nodes.filter_map(|node| Some(node.pid?.to_string())));
    let requests = (0..flood.len() * REQUESTS_PER_FLOOD_DEVICE)
        .map(|index| flood[index / REQUESTS_PER_FLOOD_DEVICE].repeat_request(index, &counts));
    let watch_memory = async {
        loop {
            peak_kib = pids.iter().map(|pid| read_resident_kib(pid)).fold(peak_kib, u64::max);
            sleep(Duration::from_millis(50)).await;
        }
    };
    let (samples, _, _) = tokio::join!(
        try_join_all(others.iter().map(Device::collect_samples)),
        timeout(PERIOD, futures::future::join_all(requests)),
        timeout(PERIOD, watch_memory)
    );
    let mut samples = samples?.concat();
    ensure!(!samples.is_empty(), "no sample has finished");
    samples.sort();
    println!(
        "{:4} expensive requests: {} samples, p50 {:.1?}, p99 {:.1?}, largest node {} MiB, {:?}",
        flood.len() * REQUESTS_PER_FLOOD_DEVICE,
        samples.len(),
        samples[samples.len() / 2],
        samples[samples.len() * 99 / 100],
        peak_kib >> 10,
        counts.borrow(),
    );
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let binary = Some(std::env::args_os().nth(1).context("the executable is missing")?.into());
    let cluster = LocalCluster::start_temporary(ClusterOptions { binary, ..Default::default() })?;
    let open_devices = |prefix: &str, device_count: usize| -> Result<Vec<Device>> {
        let volume_names = (0..VOLUME_COUNT).map(|index| format!("{prefix}{index}"));
        for name in volume_names.clone() {
            cluster.connect_admin()?.create_volume(&name, PageSize::default())?;
        }
        (volume_names.cycle().zip(0..device_count))
            .map(|(name, index)| Device::open(&cluster, name, &format!("device{index}")))
            .collect()
    };
    let (others, flood) =
        (open_devices("other", VOLUME_COUNT)?, open_devices("flooded", FLOOD_DEVICE_COUNT)?);
    for device in others.iter().chain(&flood[..VOLUME_COUNT]) {
        device.run_sql(SETUP_SQL, true).await?;
    }
    try_join_all(flood.iter().map(|device| device.run_sql("SELECT 1", false))).await?;
    for _ in 0..ROUND_COUNT {
        measure_period(&cluster, &others, &[]).await?;
        measure_period(&cluster, &others, &flood).await?;
        sleep(Duration::from_secs(1)).await;
    }
    Ok(())
}
