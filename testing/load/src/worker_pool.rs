//! Starts the worker processes that host the devices, and directs their phases.
//!
//! A worker is this program with the hidden `worker` command. It reads [`WorkerCommand`]s from its
//! standard input, answers on its standard output, and exits when its input is closed.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};
use std::time::SystemTime;

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::framing::{read_message, write_message};
use crate::options::RunOptions;
use crate::parallel::{get_core_count, map_parallel};
use crate::plan::Plan;
use crate::setup::Catalog;

/// A worker's first message.
#[derive(Clone, Serialize, Deserialize)]
pub struct WorkerSetup {
    pub options: RunOptions,
    /// The path of a client configuration with an admin token.
    pub config_file: PathBuf,
    /// With the constants of this worker's databases only.
    pub catalog: Catalog,
    /// Indexes into [`Plan::devices`].
    pub device_indexes: Vec<usize>,
    /// The worker's share of the machine's cores, at least 1.
    pub core_count: usize,
}

/// A later message. The reply is a `Result<T, String>`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum WorkerCommand {
    /// Warms the devices that are this many commits behind. `T` is `()`.
    WarmDevices { commits_behind: u64 },
    /// Runs load and drain. `T` is `()`.
    RunLoad { start_time: SystemTime },
    /// Learns the outcome of each write in flight. `T` is `LoadResults`.
    CollectResults,
    /// Replaces the set of unreachable nodes. There is no reply.
    BlockPeers(Vec<SocketAddr>),
}

struct Worker {
    child: Child,
    input: Mutex<ChildStdin>,
    output: Mutex<ChildStdout>,
}

impl Drop for Worker {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// The workers of one machine. Dropping this ends them.
pub struct WorkerPool(Vec<Worker>);

impl WorkerPool {
    /// Spreads this machine's devices over new processes, in turn.
    pub fn start_workers(
        plan: &Plan,
        options: &RunOptions,
        config_file: PathBuf,
        catalog: &Catalog,
    ) -> Result<Self> {
        /// Fewer devices than this are not worth a process of their own.
        const MIN_DEFAULT_DEVICE_COUNT: usize = 20;
        let machines = &options.machines;
        let device_indexes: Vec<usize> =
            (machines.machine_index..plan.devices.len()).step_by(machines.machine_count).collect();
        let worker_count = match options.devices_per_process {
            Some(count) => device_indexes.len().div_ceil(count as usize),
            None => device_indexes.len().div_ceil(MIN_DEFAULT_DEVICE_COUNT).min(get_core_count()),
        };
        let worker_indexes: Vec<usize> = (0..worker_count).collect();
        let workers = map_parallel(&worker_indexes, get_core_count(), |worker_index| {
            let device_indexes: Vec<usize> =
                device_indexes.iter().copied().skip(*worker_index).step_by(worker_count).collect();
            let database_indexes = device_indexes.iter().map(|it| plan.devices[*it].database_index);
            let catalog = Catalog {
                constants: database_indexes
                    .map(|it| (it, catalog.constants[&it].clone()))
                    .collect(),
                volume_prefix: catalog.volume_prefix.clone(),
                run_index: catalog.run_index,
                ..Catalog::default()
            };
            let core_count = get_core_count().div_ceil(worker_count);
            let (options, config_file) = (options.clone(), config_file.clone());
            start_worker(&WorkerSetup { options, config_file, catalog, device_indexes, core_count })
        });
        workers.map(Self)
    }

    /// Sends `command` to every worker.
    pub fn send_command(&self, command: &WorkerCommand) -> Result<()> {
        self.0.iter().try_for_each(|worker| write_message(&mut *worker.input.lock(), command))
    }

    /// Sends `command` to every worker, and waits for all replies.
    pub fn run_command<T: DeserializeOwned>(&self, command: &WorkerCommand) -> Result<Vec<T>> {
        self.send_command(command).context("a worker process has exited")?;
        let read_reply = |worker: &Worker| {
            let reply: Result<T, String> = read_message(&mut *worker.output.lock())
                .with_context(|| format!("worker process {} has exited", worker.child.id()))?;
            reply.map_err(|message| anyhow!(message))
        };
        self.0.iter().map(read_reply).collect()
    }
}

fn start_worker(setup: &WorkerSetup) -> Result<Worker> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("worker").stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut child = command.spawn().context("cannot start a worker process")?;
    let (input, output) = child.stdin.take().zip(child.stdout.take()).context("no pipes")?;
    let worker = Worker { child, input: Mutex::new(input), output: Mutex::new(output) };
    write_message(&mut *worker.input.lock(), setup)?;
    Ok(worker)
}
