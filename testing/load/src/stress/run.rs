//! One run: setup, load with faults, drain and check.

use std::{
    collections::BTreeMap,
    path::PathBuf,
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, Instant},
};

use crate::{
    faults::messages::{CallState, DeviceTransport, MessageFaults},
    random::create_stream,
};
use anyhow::{Context as _, Result, anyhow};
use clap::Parser;
use lazypage_client::{Client, ClientConfig};
use lazypage_core::{PageSize, transport::Transport};
use lazypage_history::{Auditor, Recorder, check_history};
use lazypage_transport::{NativeTransport, Protocol};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng};
use serde::Serialize;

use crate::stress::{
    administrator::run_administrator,
    counters::Counters,
    device::{Device, Workload},
    faults::{inject_faults, rebalance_nodes, start_cluster},
    ledger::Ledger,
    pages::Pages,
    references::References,
    sleepers::run_sleepers,
};

/// How long the setup, the drain and the check wait for the cluster.
pub(crate) const SETTLING_TIMEOUT: Duration = Duration::from_secs(120);
const AUDIT_INTERVAL: Duration = Duration::from_millis(50);
const MAX_LISTED_VIOLATION_COUNT: usize = 50;

/// Checks the promises of lazypage under adversarial load.
#[derive(Clone, Debug, Parser)]
#[command(name = "lazypage-stress", version)]
pub struct Options {
    /// The client configuration of a running cluster, with an admin token. Without it, the run
    /// starts a cluster of its own with a short retention, and injects process faults.
    #[arg(long, value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Keeps the history and the run's own cluster in this new directory.
    #[arg(long = "work-dir", value_name = "DIR")]
    pub work_directory: Option<PathBuf>,
    /// The duration of the load.
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    /// The mean time between two faults in the run's own cluster.
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    pub fault_interval: Duration,
    /// The number of nodes in the run's own cluster. With more than three, they are drained and
    /// activated in turn.
    #[arg(long = "nodes", value_name = "COUNT", default_value_t = 3)]
    pub node_count: usize,
    /// The share of the devices' calls that are lost, late or duplicated.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(..=100))]
    pub message_fault_percent: u8,
    /// The number of volumes of each workload.
    #[arg(long, default_value_t = 3)]
    pub volume_count: usize,
    /// The number of devices on each volume.
    #[arg(long, default_value_t = 4)]
    pub device_count: usize,
    /// Fixes the random choices, but not thread timing.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// The result of a run.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Whether neither the applications nor the history checker found a violation.
    pub passed: bool,
    /// The first wrong answers and unexpected errors that the applications saw.
    pub violations: Vec<String>,
    /// Operations, outcomes and faults, by name.
    pub counts: BTreeMap<String, u64>,
    /// The findings of the history checker.
    pub history: lazypage_history::Report,
}

/// What all threads of a run share.
pub(crate) struct Context {
    pub recorder: Recorder,
    config: ClientConfig,
    seed: u64,
    message_fault_percent: u8,
    /// Sends late and duplicated requests.
    runtime: tokio::runtime::Runtime,
    violations: Mutex<Vec<String>>,
    counts: Mutex<BTreeMap<String, u64>>,
    /// The transaction ids that an application has supplied, in any copy of a replica.
    pub supplied_ids: Mutex<std::collections::HashSet<lazypage_client::TransactionId>>,
}

impl Context {
    /// Returns a recorded client with a connection of its own.
    pub fn create_client(&self) -> Result<Client> {
        Ok(Client::new(self.create_transport()?, &self.config.token).with_timeout(SETTLING_TIMEOUT))
    }

    /// Like [`Self::create_client`], with the message faults of device `index`. Every fourth
    /// device uses HTTPS.
    pub fn create_faulty_client(&self, index: usize) -> Result<Client> {
        let faults = MessageFaults {
            probability: f64::from(self.message_fault_percent) / 100.0,
            random: create_stream(self.seed, "message faults", "", index as u64).into(),
            stray_transport: self.create_transport()?,
            runtime: self.runtime.handle().clone(),
            is_enabled: Arc::new(AtomicBool::new(true)),
        };
        let calls = CallState { faults: Some(faults), counters: Mutex::default() };
        let protocol = if index % 4 == 3 { Protocol::Https } else { self.config.protocol };
        let transport = self.open_transport(&ClientConfig { protocol, ..self.config.clone() })?;
        let transport = DeviceTransport::new(transport, Arc::new(calls));
        transport.set_online(true);
        Ok(Client::new(Arc::new(transport), &self.config.token))
    }

    fn create_transport(&self) -> Result<Arc<dyn Transport>> {
        self.open_transport(&self.config)
    }

    fn open_transport(&self, config: &ClientConfig) -> Result<Arc<dyn Transport>> {
        Ok(self.recorder.wrap_transport(Arc::new(NativeTransport::new(config)?)))
    }

    pub fn create_random(&self, stream_index: usize) -> StdRng {
        StdRng::seed_from_u64(self.seed << 32 | stream_index as u64)
    }

    pub fn add_violation(&self, message: String) {
        self.increment_count("violations");
        let mut violations = self.violations.lock();
        if violations.len() < MAX_LISTED_VIOLATION_COUNT {
            violations.push(message);
        }
    }

    pub fn increment_count(&self, name: impl Into<String>) {
        *self.counts.lock().entry(name.into()).or_default() += 1;
    }
}

/// One volume under one workload.
pub(crate) struct Volume {
    pub name: String,
    pub workload: Box<dyn Workload>,
    pub ledger: Ledger,
}

/// Runs all workloads. An error means that they could not be run; violations are in the report.
pub fn run_stress(options: &Options) -> Result<Report> {
    let temporary_directory = tempfile::tempdir()?;
    let directory = options.work_directory.as_deref().unwrap_or(temporary_directory.path());
    let history_directory = directory.join("history");
    let (cluster, config) = match &options.config {
        Some(path) => (None, ClientConfig::load(path)?),
        None => {
            let own = start_cluster(&directory.join("cluster"), options.node_count)?;
            let config = ClientConfig::load(&own.cluster.layout().client_config_file())?;
            (Some(own), config)
        }
    };
    let context = Context {
        recorder: Recorder::open(Some(&history_directory))?,
        config,
        seed: options.seed,
        message_fault_percent: options.message_fault_percent,
        runtime: tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_time()
            .build()?,
        violations: Mutex::default(),
        counts: Mutex::default(),
        supplied_ids: Mutex::default(),
    };
    let volumes = create_volumes(&context, options.volume_count)?;
    let names = volumes.iter().map(|volume| volume.name.clone());
    let mut auditor = Auditor::new(context.create_transport()?, &context.config.token, names);
    let end = Instant::now() + options.duration;
    std::thread::scope(|scope| {
        let (context, mut threads) = (&context, Vec::new());
        for volume @ Volume { name, workload, .. } in &volumes {
            for _ in 0..options.device_count {
                let device = Device::open_device(context, volume, threads.len())?;
                threads.push(scope.spawn(move || device.run_steps(end)));
            }
            let (random, may_restore) =
                (context.create_random(threads.len()), workload.permits_restore());
            threads.push(
                scope.spawn(move || run_administrator(context, name, may_restore, random, end)),
            );
            let random = context.create_random(threads.len());
            threads.push(scope.spawn(move || run_sleepers(context, name, random, end)));
        }
        if let Some(cluster) = &cluster {
            let interval = options.fault_interval;
            let random = context.create_random(threads.len());
            threads
                .push(scope.spawn(move || inject_faults(context, cluster, interval, random, end)));
            if options.node_count > 3 {
                let random = context.create_random(threads.len());
                let count = options.node_count;
                threads.push(scope.spawn(move || rebalance_nodes(context, count, random, end)));
            }
        }
        while !threads.iter().all(|thread| thread.is_finished()) {
            auditor.audit_new_commits();
            std::thread::sleep(AUDIT_INTERVAL);
        }
        for thread in threads {
            let result = thread.join().unwrap_or_else(|_| Err(anyhow!("a thread panicked")));
            result.unwrap_or_else(|error| context.add_violation(format!("{error:#}")));
        }
        anyhow::Ok(())
    })?;
    auditor.finish_audit().unwrap_or_else(|error| context.add_violation(format!("audit: {error}")));
    for Volume { name, workload, ledger } in &volumes {
        let result = workload.check_volume(&context, name).and_then(|keys| ledger.check_keys(keys));
        result.unwrap_or_else(|error| context.add_violation(format!("{name}: {error:#}")));
    }
    context.recorder.flush()?;
    let history = check_history(&history_directory)?;
    let (violations, counts) = (context.violations.into_inner(), context.counts.into_inner());
    Ok(Report {
        passed: violations.is_empty() && history.violation_count == 0,
        violations,
        counts,
        history,
    })
}

fn create_volumes(context: &Context, volume_count: usize) -> Result<Vec<Volume>> {
    let (client, run_id) = (context.create_client()?, rand::random::<u32>());
    let mut volumes = Vec::new();
    for index in 0..volume_count {
        let workloads: [(_, Box<dyn Workload>); 3] = [
            ("pages", Box::new(Pages)),
            ("counters", Box::new(Counters)),
            ("references", Box::new(References)),
        ];
        for (kind, workload) in workloads {
            let name = format!("stress-{run_id:08x}-{kind}-{index}");
            let page_size = PageSize::new([4096, 512][index % 2])?;
            client.get_admin().create_volume(&name, page_size)?;
            workload.prepare_volume(context, &name).with_context(|| format!("volume {name}"))?;
            volumes.push(Volume { name, workload, ledger: Ledger::default() });
        }
    }
    Ok(volumes)
}
