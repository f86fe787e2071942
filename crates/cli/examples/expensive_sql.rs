//! Measures what 1,000 concurrent expensive queries and scripts cost a cluster's other volumes.
//!
//! It alternates quiet and flooded periods on a running cluster. A sample is one query and one write
//! on another volume. The flood has a runtime of its own, so that it delays no sample in this process.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures::{TryStreamExt, future::try_join_all};
use lazypage_client::{ErrorKind, TransactionId, admin::Admin, parse_script};
use lazypage_cluster::{AdminSettings, issue_token, read_toml_file};
use lazypage_core::{
    Access, Outcome, PageSize,
    transport::{CallOptions, Transport},
    wire::{
        Envelope, Exchange, Frame, Operation, Prefetch, Request, VolumeRef, Write, WriteBody,
        WriteRef,
    },
};
use lazypage_transport::{ClientConfig, NativeTransport, TransportOptions, token::TokenIssuer};
use tokio::{runtime::Runtime, task::JoinSet, time::sleep};

const VOLUME_COUNT: usize = 10;
const FLOOD_DEVICE_COUNT: usize = 100;
const REQUESTS_PER_FLOOD_DEVICE: usize = 10;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(40);
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const TOKEN_LIFETIME: Duration = Duration::from_secs(86_400);

#[derive(Parser)]
struct Arguments {
    /// An administrator's client.toml, whose `key_dir` exists on this machine
    config: PathBuf,
    /// The length of a quiet period
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    quiet: Duration,
    /// The length of a flooded period
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    flooded: Duration,
    #[arg(long, default_value_t = 3)]
    round_count: usize,
}

/// The number of expensive requests that ended with each kind of result.
type ResultCounts = Mutex<BTreeMap<String, u32>>;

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

    async fn collect_samples(&self, period: Duration) -> Result<Vec<Duration>> {
        let (mut samples, end_time) = (Vec::new(), Instant::now() + period);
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
    async fn repeat_request(self: Arc<Self>, index: usize, counts: Arc<ResultCounts>) {
        loop {
            let sql = EXPENSIVE_SQL[index / 2 % EXPENSIVE_SQL.len()];
            let error = self.run_sql(sql, index % 2 == 1).await.err();
            let kind = error.as_ref().map_or("Ok".into(), |error| error.kind.to_string());
            *counts.lock().unwrap().entry(kind).or_default() += 1;
            if let Some(error) = error.filter(|error| error.kind == ErrorKind::Overloaded) {
                sleep(Duration::from_millis(error.retry_after_ms.unwrap_or(0).into())).await;
            }
        }
    }
}

async fn print_samples(label: &str, devices: &[Arc<Device>], period: Duration) -> Result<()> {
    let samples = try_join_all(devices.iter().map(|device| device.collect_samples(period)));
    let mut samples = samples.await?.concat();
    samples.sort();
    let get_percentile = |percent: usize| samples.get(samples.len() * percent / 100);
    if let [Some(p50), Some(p90), Some(p99)] = [50, 90, 99].map(get_percentile) {
        println!("{label}: {} samples, p50 {p50:.1?}, p90 {p90:.1?}, p99 {p99:.1?}", samples.len());
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let config = ClientConfig::load(&arguments.config)?;
    let settings: AdminSettings = read_toml_file(&arguments.config)?;
    let issuer = TokenIssuer::load(&settings.key_dir.context("the configuration has no key_dir")?)?;
    let admin =
        Admin::new(Arc::new(NativeTransport::new(&config)?), config.token.clone(), CALL_TIMEOUT);
    let (sample_runtime, flood_runtime) = (Runtime::new()?, Runtime::new()?);
    let run_id = rand::random::<u32>();
    let list_names = |prefix| (0..VOLUME_COUNT).map(move |it| format!("{prefix}-{run_id:x}-{it}"));
    let open_devices = |prefix, device_count, runtime: &Runtime| -> Result<Vec<Arc<Device>>> {
        let mut devices = Vec::new();
        for (volume_name, index) in list_names(prefix).cycle().zip(0..device_count) {
            let name = format!("device{index}");
            let token =
                issue_token(&issuer, &name, &[&volume_name], Access::Write, TOKEN_LIFETIME)?;
            let runtime_handle = Some(runtime.handle().clone());
            let options = TransportOptions { runtime: runtime_handle, ..Default::default() };
            let transport = NativeTransport::with_options(&config, options)?;
            let device = Device { transport, volume_name, token };
            let is_new_volume = index < VOLUME_COUNT;
            if is_new_volume {
                admin.create_volume(&device.volume_name, PageSize::default())?;
            }
            let sql = if is_new_volume { SETUP_SQL } else { "SELECT 1" };
            runtime.block_on(device.run_sql(sql, is_new_volume))?;
            devices.push(Arc::new(device));
        }
        Ok(devices)
    };
    let others = open_devices("other", VOLUME_COUNT, &sample_runtime)?;
    let flood = open_devices("flooded", FLOOD_DEVICE_COUNT, &flood_runtime)?;
    for _ in 0..arguments.round_count {
        sample_runtime.block_on(print_samples("  quiet", &others, arguments.quiet))?;
        let (counts, mut requests) = (Arc::<ResultCounts>::default(), JoinSet::new());
        for index in 0..FLOOD_DEVICE_COUNT * REQUESTS_PER_FLOOD_DEVICE {
            let device = flood[index / REQUESTS_PER_FLOOD_DEVICE].clone();
            requests.spawn_on(device.repeat_request(index, counts.clone()), flood_runtime.handle());
        }
        sample_runtime.block_on(print_samples("flooded", &others, arguments.flooded))?;
        ensure!(requests.try_join_next().is_none(), "a task of the flood has panicked");
        flood_runtime.block_on(requests.shutdown());
        println!("         expensive requests: {:?}", counts.lock().unwrap());
        std::thread::sleep(Duration::from_secs(1));
    }
    for name in list_names("other").chain(list_names("flooded")) {
        admin.delete_volume(&name)?;
    }
    Ok(())
}
