//! Starts, stops and inspects the processes of a [`LocalCluster`].
//!
//! All state is in the cluster's directory, so any number of launchers may control one cluster.

use std::{
    fs,
    net::SocketAddr,
    path::PathBuf,
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};

use crate::{
    LocalCluster, Role, health,
    process::{KILL_TIMEOUT, ProcessIdentity, spawn_server},
};

const READY_TIMEOUT: Duration = Duration::from_secs(120);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// How long a server may take to hand over its leaderships before it is killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const LOG_TAIL_LINE_COUNT: usize = 15;
/// The name in the pid file of a launcher that stays in the foreground.
const SUPERVISOR_NAME: &str = "supervisor";

/// One process of a local cluster.
#[derive(Clone, Debug)]
pub struct ProcessStatus {
    /// `node1`, `store1` and so on.
    pub name: String,
    pub role: Role,
    /// `None` while the process is stopped.
    pub pid: Option<u32>,
    pub data_dir: PathBuf,
    pub log_file: PathBuf,
    /// Serves `/metrics` and `/health/ready` over plain HTTP.
    pub metrics_address: SocketAddr,
}

impl ProcessStatus {
    /// Asks the process whether it is serving requests.
    pub fn is_ready(&self) -> bool {
        self.pid.is_some() && health::is_ready(self.metrics_address)
    }
}

impl LocalCluster {
    /// Returns the nodes, then the stores.
    pub fn list_processes(&self) -> Vec<ProcessStatus> {
        let deployment = self.get_deployment();
        let mut processes = Vec::new();
        for role in [Role::Node, Role::Store] {
            for machine in deployment.list_machines(role) {
                let name = machine.get_process_name(role);
                processes.push(ProcessStatus {
                    role,
                    pid: self.find_running_process(&name).map(|process| process.pid),
                    data_dir: self.layout().data_directory(&name),
                    log_file: self.layout().log_file(&name),
                    metrics_address: machine.get_metrics_listen_address(role),
                    name,
                });
            }
        }
        processes
    }

    /// Returns the names of the processes that have `role`.
    pub fn list_names(&self, role: Role) -> Vec<String> {
        let deployment = self.get_deployment();
        deployment.list_machines(role).map(|machine| machine.get_process_name(role)).collect()
    }

    /// Returns the process called `name`.
    pub fn get_process(&self, name: &str) -> Result<ProcessStatus> {
        let processes = self.list_processes();
        processes.iter().find(|process| process.name == name).cloned().with_context(|| {
            let names: Vec<&str> = processes.iter().map(|process| &*process.name).collect();
            format!("no process is named {name:?}; the cluster has {}", names.join(", "))
        })
    }

    /// Starts every stopped process, and returns when all are ready.
    pub fn start_all(&self) -> Result<()> {
        for name in [self.list_names(Role::Store), self.list_names(Role::Node)].concat() {
            self.start_process(&name)?;
        }
        self.wait_until_ready()
    }

    /// Starts `name` unless it is running, and returns its pid. Does not wait for readiness, which
    /// for a node depends on the other nodes.
    pub fn start_process(&self, name: &str) -> Result<u32> {
        let _lock = self.layout().lock_cluster()?;
        let process = self.get_process(name)?;
        if let Some(pid) = process.pid {
            return Ok(pid);
        }
        let mut command = Command::new(self.get_binary()?);
        command.arg(process.role.as_str()).arg("--config").arg(self.layout().config_file(name));
        command.current_dir(self.layout().root()).env_remove("LAZYPAGE_TOKEN");
        if let Some(hooks) = &self.test_hooks {
            command.env(lazypage_node::TEST_HOOKS_VARIABLE, hooks.get_directory());
        }
        let pid = spawn_server(command, &process.log_file, self.is_detached())?;
        let identity = ProcessIdentity::from_pid(pid).ok_or_else(|| self.describe_exit(name))?;
        let result = identity.write_pid_file(&self.layout().pid_file(name));
        if result.is_err() {
            identity.send_signal(libc::SIGKILL)?;
        }
        result.map(|()| pid)
    }

    /// Waits until every process is ready. Fails at once if one is not running.
    pub fn wait_until_ready(&self) -> Result<()> {
        let names: Vec<String> = self.list_processes().into_iter().map(|it| it.name).collect();
        self.wait_for_processes(&names, READY_TIMEOUT, ProcessStatus::is_ready)
    }

    /// Waits until `name` is ready. Fails at once if it is not running.
    pub fn wait_until_process_ready(&self, name: &str) -> Result<()> {
        self.wait_for_processes(&[name.to_owned()], READY_TIMEOUT, ProcessStatus::is_ready)
    }

    /// Waits until `name` accepts connections, whether or not its peers are running.
    pub fn wait_until_process_listening(&self, name: &str) -> Result<()> {
        self.wait_for_processes(&[name.to_owned()], READY_TIMEOUT, |process| {
            std::net::TcpStream::connect(process.metrics_address).is_ok()
        })
    }

    /// Stops `name` with SIGTERM, or SIGKILL after a timeout, and waits for it to exit.
    pub fn stop_process(&self, name: &str) -> Result<()> {
        self.end_processes(&[self.get_process(name)?.name], STOP_TIMEOUT)
    }

    /// Kills `name` with SIGKILL, and waits for it to exit.
    pub fn kill_process(&self, name: &str) -> Result<()> {
        self.kill_processes(&[self.get_process(name)?.name])
    }

    /// Kills all of `names` at once with SIGKILL, and waits for them to exit.
    pub fn kill_processes(&self, names: &[String]) -> Result<()> {
        self.end_processes(names, Duration::ZERO)
    }

    /// Freezes `name` with SIGSTOP.
    pub fn pause_process(&self, name: &str) -> Result<()> {
        self.signal_running_process(name, libc::SIGSTOP)
    }

    /// Continues `name` after [`Self::pause_process`].
    pub fn resume_process(&self, name: &str) -> Result<()> {
        self.signal_running_process(name, libc::SIGCONT)
    }

    /// Kills `name` and empties its data directory, as a lost disk would.
    pub fn wipe_process(&self, name: &str) -> Result<()> {
        self.kill_process(name)?;
        let directory = self.layout().data_directory(name);
        let empty_directory = || {
            fs::create_dir_all(&directory)?;
            fs::remove_dir_all(&directory)?;
            fs::create_dir(&directory)
        };
        empty_directory().with_context(|| format!("cannot empty {}", directory.display()))
    }

    /// Stops the nodes, then the stores, then any other launcher that runs in the foreground.
    pub fn stop_all(&self) -> Result<()> {
        self.end_processes(&self.list_names(Role::Node), STOP_TIMEOUT)?;
        self.end_processes(&self.list_names(Role::Store), STOP_TIMEOUT)?;
        match self.find_running_process(SUPERVISOR_NAME) {
            Some(supervisor) if supervisor.pid != std::process::id() => {
                self.end_processes(&[SUPERVISOR_NAME.to_owned()], STOP_TIMEOUT)
            }
            _ => Ok(()),
        }
    }

    /// Kills every node and store at once, and waits for them to exit.
    pub fn kill_all(&self) -> Result<()> {
        let names = [self.list_names(Role::Node), self.list_names(Role::Store)].concat();
        self.end_processes(&names, Duration::ZERO)
    }

    /// Makes [`Self::stop_all`], called by another launcher, also send SIGTERM to this process.
    pub fn register_supervisor(&self) -> Result<()> {
        let identity = ProcessIdentity::from_pid(std::process::id());
        let identity = identity.context("cannot read the start time of this process")?;
        identity.write_pid_file(&self.layout().pid_file(SUPERVISOR_NAME))
    }

    /// Returns the last lines that `name` logged.
    pub fn read_log_tail(&self, name: &str) -> String {
        let log = fs::read(self.layout().log_file(name)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let mut lines: Vec<&str> = log.lines().rev().take(LOG_TAIL_LINE_COUNT).collect();
        lines.reverse();
        lines.join("\n")
    }

    fn find_running_process(&self, name: &str) -> Option<ProcessIdentity> {
        ProcessIdentity::read_pid_file(&self.layout().pid_file(name))
    }

    fn signal_running_process(&self, name: &str, signal: libc::c_int) -> Result<()> {
        let process = self.find_running_process(&self.get_process(name)?.name);
        process.with_context(|| format!("{name} is not running"))?.send_signal(signal)
    }

    fn end_processes(&self, names: &[String], grace_period: Duration) -> Result<()> {
        let processes: Vec<_> =
            names.iter().filter_map(|it| self.find_running_process(it)).collect();
        if !grace_period.is_zero() {
            for process in &processes {
                process.send_signal(libc::SIGTERM)?;
                process.send_signal(libc::SIGCONT)?;
            }
            let deadline = Instant::now() + grace_period;
            for process in &processes {
                process.wait_for_exit(deadline);
            }
        }
        for process in &processes {
            process.send_signal(libc::SIGKILL)?;
        }
        let deadline = Instant::now() + KILL_TIMEOUT;
        for process in &processes {
            ensure!(process.wait_for_exit(deadline), "pid {} survived SIGKILL", process.pid);
        }
        Ok(())
    }

    fn wait_for_processes(
        &self,
        names: &[String],
        timeout: Duration,
        condition: impl Fn(&ProcessStatus) -> bool,
    ) -> Result<()> {
        let deadline = Instant::now() + timeout;
        let mut pending_names = names.to_vec();
        loop {
            let mut processes = self.list_processes();
            processes.retain(|process| names.contains(&process.name));
            ensure!(processes.len() == names.len(), "the cluster lacks one of {names:?}");
            for process in &processes {
                if process.pid.is_none() {
                    return Err(self.describe_exit(&process.name));
                }
                pending_names.retain(|name| *name != process.name || !condition(process));
            }
            let Some(name) = pending_names.first() else { return Ok(()) };
            if Instant::now() >= deadline {
                let log_tail = self.read_log_tail(name);
                bail!("{name} is not ready after {timeout:?}; its log ends with:\n{log_tail}");
            }
            std::thread::sleep(READY_POLL_INTERVAL);
        }
    }

    fn describe_exit(&self, name: &str) -> anyhow::Error {
        let (log_file, log_tail) = (self.layout().log_file(name), self.read_log_tail(name));
        anyhow::anyhow!("{name} is not running; {} ends with:\n{log_tail}", log_file.display())
    }
}
