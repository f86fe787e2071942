//! A worker process: hosts devices, and starts their wakes and arrivals on time.

use std::collections::BTreeMap;
use std::io::{stdin, stdout};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use serde::Serialize;

use crate::clock::LoadClock;
use crate::device::{Device, Environment, Event};
use crate::framing::{read_message, write_message};
use crate::parallel::map_parallel;
use crate::resources::{ResourceUse, read_resource_use};
use crate::results::LoadResults;
use crate::setup::UNTIMED_TIMEOUT;
use crate::worker_pool::{WorkerCommand, WorkerSetup};

const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Warming mostly waits for the cluster.
const WARM_THREADS_PER_CORE: usize = 12;
/// A connection over a slow link only waits.
const CONNECT_THREADS_PER_CORE: usize = 96;
/// At peak load, about one of this many devices is blocked in a call.
const DEVICES_PER_INITIAL_THREAD: usize = 10;

struct Worker {
    environment: Arc<Environment>,
    devices: Vec<Arc<Device>>,
    core_count: usize,
    scheduling_lag_ms: Vec<f32>,
    resource_use: ResourceUse,
}

fn send_reply<T: Serialize>(result: Result<T>) -> Result<()> {
    write_message(&mut stdout().lock(), &result.map_err(|error| format!("{error:#}")))
}

/// Serves the commands on standard input until it is closed.
pub fn serve_commands() -> Result<()> {
    // A panic on a device's thread would otherwise look like work that never finishes.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        std::process::exit(101);
    }));
    let setup: WorkerSetup = read_message(&mut stdin().lock())?;
    let environment = Arc::new(Environment::new(&setup)?);
    let devices = setup.device_indexes.iter().map(|index| Device::new(&environment, *index));
    let mut worker = Worker {
        devices: devices.collect::<Result<_>>()?,
        environment: environment.clone(),
        core_count: setup.core_count,
        scheduling_lag_ms: Vec::new(),
        resource_use: ResourceUse::default(),
    };
    environment.start_task_threads(worker.devices.len().div_ceil(DEVICES_PER_INITIAL_THREAD));
    let (sender, receiver) = mpsc::sync_channel(1);
    std::thread::spawn(move || {
        while let Ok(command) = read_message(&mut stdin().lock()) {
            match command {
                WorkerCommand::BlockPeers(peers) => environment.blocked_peers.set_addresses(peers),
                command => drop(sender.send(command)),
            }
        }
        environment.remove_replicas();
        std::process::exit(0);
    });
    for command in receiver {
        match command {
            WorkerCommand::WarmDevices { commits_behind } => {
                send_reply(worker.warm_devices(commits_behind))?
            }
            WorkerCommand::RunLoad { start_time } => send_reply(worker.run_load(start_time))?,
            WorkerCommand::CollectResults => send_reply(worker.collect_results())?,
            WorkerCommand::BlockPeers(_) => {}
        }
    }
    Ok(())
}

impl Worker {
    fn warm_devices(&self, commits_behind: u64) -> Result<()> {
        let mut by_database: BTreeMap<usize, Vec<&Arc<Device>>> = BTreeMap::new();
        for device in &self.devices {
            if device.get_plan().commits_behind == Some(commits_behind) {
                by_database.entry(device.get_plan().database_index).or_default().push(device);
            }
        }
        let mut work = Vec::new();
        for devices in by_database.values() {
            // The devices of a database share the memory of the pages that are resident in all.
            let template = devices[0].create_template().context("cannot make pages resident")?;
            work.extend(devices.iter().map(|device| (*device, template.clone())));
        }
        let warm_device = |(device, template): &(&Arc<Device>, _)| {
            device.warm_device(template).with_context(|| format!("cannot warm {}", device.name))
        };
        map_parallel(&work, self.core_count * WARM_THREADS_PER_CORE, warm_device)?;
        let finish_warming = |(device, _): &(&Arc<Device>, _)| device.finish_warming();
        map_parallel(&work, self.core_count * CONNECT_THREADS_PER_CORE, finish_warming).map(drop)
    }

    fn run_load(&mut self, start_time: SystemTime) -> Result<()> {
        self.environment.fetch_hints().context("cannot fetch the cluster's hints")?;
        let clock = *self.environment.clock.get_or_init(|| LoadClock::new(start_time));
        let workload = &self.environment.plan.workload;
        let end_of_drain_s = workload.duration_s + workload.drain_s;
        let mut events: Vec<(f64, &Arc<Device>, Event)> = Vec::new();
        for device in &self.devices {
            events
                .extend(device.list_events().into_iter().map(|(time_s, it)| (time_s, device, it)));
        }
        // The sort is stable, which keeps a device's simultaneous events in order.
        events.sort_by_key(|(time_s, ..)| Duration::from_secs_f64(*time_s));
        let mut events = events.into_iter().peekable();
        let use_at_start = read_resource_use(std::process::id()).unwrap_or_default();
        loop {
            let now_s = clock.get_time_s();
            self.environment.are_faults_enabled.store(now_s < workload.duration_s, SeqCst);
            let next_time_s = events.peek().map_or(f64::INFINITY, |(time_s, ..)| *time_s);
            let is_draining = next_time_s.min(now_s) >= workload.duration_s;
            if is_draining
                && (now_s >= end_of_drain_s || self.devices.iter().all(|it| it.is_idle()))
            {
                break;
            }
            clock.sleep_until(next_time_s.min(now_s + IDLE_POLL_INTERVAL.as_secs_f64()));
            while let Some((time_s, device, event)) =
                events.next_if(|(time_s, ..)| clock.has_reached(*time_s))
            {
                if time_s < workload.duration_s {
                    self.scheduling_lag_ms.push(((clock.get_time_s() - time_s) * 1000.0) as f32);
                }
                device.handle_event(time_s, event);
            }
        }
        self.devices.iter().for_each(|device| device.end_drain());
        self.resource_use = read_resource_use(std::process::id()).unwrap_or_default();
        self.resource_use.cpu_s -= use_at_start.cpu_s;
        Ok(())
    }

    fn collect_results(&mut self) -> Result<LoadResults> {
        self.devices.iter().for_each(Device::begin_settling);
        let deadline = Instant::now() + UNTIMED_TIMEOUT;
        while Instant::now() < deadline && !self.devices.iter().all(|it| it.is_settled()) {
            std::thread::sleep(IDLE_POLL_INTERVAL);
        }
        let mut results = LoadResults {
            scheduling_lag_ms: std::mem::take(&mut self.scheduling_lag_ms),
            workers: vec![self.resource_use],
            ..LoadResults::default()
        };
        self.devices.iter().for_each(|device| device.add_results(&mut results));
        self.environment.remove_replicas();
        self.environment.recorder.flush()?;
        Ok(results)
    }
}
