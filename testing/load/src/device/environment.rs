//! What all devices of a worker process share.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Barrier, OnceLock};
use std::time::Duration;

use crate::link::{BlockedPeers, Link, LinkProfile};
use anyhow::Result;
use lazypage_cluster::{AdminSettings, issue_token, read_toml_file};
use lazypage_core::Access;
use lazypage_core::transport::Transport;
use lazypage_history::Recorder;
use lazypage_transport::quinn::AsyncUdpSocket;
use lazypage_transport::token::TokenIssuer;
use lazypage_transport::{ClientConfig, NativeTransport, SocketFactory, TransportOptions};
use rand::Rng;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::clock::LoadClock;
use crate::faults::messages::{CallState, MessageFaults};
use crate::options::{Mode, RunOptions};
use crate::plan::{DevicePlan, Plan};
use crate::random::{RandomStream, create_stream};
use crate::setup::{Catalog, retry_transient};
use crate::worker_pool::WorkerSetup;
use crate::workload::DeviceGroup;

/// Longer than any jump of a node's clock.
const TOKEN_LIFETIME: Duration = Duration::from_secs(300 * 24 * 60 * 60);
/// Above any number of blocked devices, so that no task waits for a thread.
const MAX_TASK_THREAD_COUNT: usize = 1_000_000;
/// Longer than a setup, so that the threads started for the load still exist when it begins.
const TASK_THREAD_IDLE_TIMEOUT: Duration = Duration::from_secs(3600);
const DEFAULT_ON_DISK_PERCENT: f64 = 5.0;

/// The plan, the cluster's address and the network threads of one worker.
pub struct Environment {
    pub options: RunOptions,
    pub plan: Plan,
    pub catalog: Catalog,
    /// Set when the load starts.
    pub clock: OnceLock<LoadClock>,
    pub blocked_peers: BlockedPeers,
    /// Set during the load.
    pub are_faults_enabled: Arc<AtomicBool>,
    pub recorder: Recorder,
    /// Holds the replicas that are on disk.
    replica_directory: TempDir,
    config: ClientConfig,
    /// What a device's backend hands out with its token. It is fetched when the load starts.
    hints: OnceLock<String>,
    issuer: Option<TokenIssuer>,
    runtime: Runtime,
    stray_transport: Arc<dyn Transport>,
}

struct LinkSocketFactory(Link);

impl SocketFactory for LinkSocketFactory {
    fn create_socket(&self, remote_address: SocketAddr) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        let local_ip: IpAddr = match remote_address.ip() {
            // Each connection has another address, as a device has after a sleep.
            IpAddr::V4(ip) if ip.is_loopback() && cfg!(target_os = "linux") => {
                Ipv4Addr::new(127, rand::random(), rand::random(), rand::random_range(1..255))
                    .into()
            }
            ip if ip.is_loopback() => ip,
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        self.0.bind_socket((local_ip, 0).into())
    }
}

impl Environment {
    /// Loads the workload and the client configuration, and starts the network threads.
    pub fn new(setup: &WorkerSetup) -> Result<Self> {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        builder
            .max_blocking_threads(MAX_TASK_THREAD_COUNT)
            .thread_keep_alive(TASK_THREAD_IDLE_TIMEOUT);
        let runtime = builder.worker_threads(setup.core_count.min(4)).enable_all().build()?;
        let config = ClientConfig::load(&setup.config_file)?;
        let settings: AdminSettings = read_toml_file(&setup.config_file)?;
        let key_directory =
            settings.key_dir.map(|it| setup.config_file.with_file_name("").join(it));
        let issuer = key_directory.filter(|it| it.is_dir()).map(|it| TokenIssuer::load(&it));
        let options =
            TransportOptions { runtime: Some(runtime.handle().clone()), ..Default::default() };
        let recorder = Recorder::open(setup.options.history_directory.as_deref())?;
        let work_directory = setup.options.work_directory.clone();
        Ok(Self {
            replica_directory: TempDir::with_prefix_in(
                "replicas-",
                work_directory.unwrap_or_else(std::env::temp_dir),
            )?,
            options: setup.options.clone(),
            plan: setup.options.load_plan()?,
            catalog: setup.catalog.clone(),
            clock: OnceLock::new(),
            blocked_peers: BlockedPeers::default(),
            are_faults_enabled: Arc::default(),
            stray_transport: recorder
                .wrap_transport(Arc::new(NativeTransport::with_options(&config, options)?)),
            recorder,
            config,
            hints: OnceLock::new(),
            issuer: issuer.transpose()?,
            runtime,
        })
    }

    /// Gives the cluster's first-flight key and its leaders to the devices that start from now on.
    pub fn fetch_hints(&self) -> Result<()> {
        let options =
            TransportOptions { runtime: Some(self.runtime.handle().clone()), ..Default::default() };
        let transport = NativeTransport::with_options(&self.config, options)?;
        let hints = retry_transient(|| self.runtime.block_on(transport.fetch_hints()))?;
        self.hints.get_or_init(|| hints);
        Ok(())
    }

    /// Runs the blocking `task` at once, on an idle thread if there is one.
    pub(super) fn spawn_task(&self, task: impl FnOnce() + Send + 'static) {
        self.runtime.spawn_blocking(task);
    }

    /// Starts `thread_count` idle threads, so that the first wakes do not wait for their creation.
    pub fn start_task_threads(&self, thread_count: usize) {
        let barrier = Arc::new(Barrier::new(thread_count + 1));
        for _ in 0..thread_count {
            let barrier = barrier.clone();
            self.spawn_task(move || {
                barrier.wait();
            });
        }
        barrier.wait();
    }

    pub(super) fn create_device_stream(&self, device: &DevicePlan, purpose: &str) -> RandomStream {
        let group_name = &self.plan.get_device_group(device).name;
        create_stream(self.catalog.get_seed(&self.plan), purpose, group_name, device.index_in_group)
    }

    /// Returns the directory of the replica of `device`, if that is on disk.
    pub(super) fn choose_replica_directory(&self, device: &DevicePlan) -> Option<PathBuf> {
        let variations = &self.options.variations;
        let default_percent = variations.resident_percent.map_or(DEFAULT_ON_DISK_PERCENT, |_| 0.0);
        let share = variations.on_disk_percent.unwrap_or(default_percent) / 100.0;
        let is_on_disk = self.create_device_stream(device, "storage").random_bool(share);
        is_on_disk.then(|| self.replica_directory.path().join(self.plan.format_device_name(device)))
    }

    /// Deletes the replicas that are on disk. The worker is killed, so it drops nothing.
    pub fn remove_replicas(&self) {
        let _ = std::fs::remove_dir_all(self.replica_directory.path());
    }

    pub(super) fn get_link_profile(&self, group: &DeviceGroup) -> LinkProfile {
        self.plan.workload.links[&group.link].create_profile()
    }

    /// Returns a token with the least access that `mode` and the device's transactions need.
    pub(super) fn issue_token(&self, device: &DevicePlan, mode: Mode) -> Result<String> {
        let Some(issuer) = &self.issuer else { return Ok(self.config.token.clone()) };
        let schema = self.plan.get_schema(device.database_index);
        let mut steps = self.plan.get_device_group(device).list_steps();
        let needs_write = mode == Mode::Strict || steps.any(|step| schema.may_change_schema(step));
        let access = if needs_write { Access::Write } else { Access::Submit };
        let volume = self.catalog.format_volume_name(&self.plan, device.database_index);
        issue_token(
            issuer,
            &self.plan.format_device_name(device),
            &[volume],
            access,
            TOKEN_LIFETIME,
        )
    }

    /// Returns a transport whose packets pass through `link`.
    pub(super) fn create_transport(
        &self,
        link: &Link,
        device: &DevicePlan,
    ) -> Result<Arc<dyn Transport>> {
        let mut options = TransportOptions {
            runtime: Some(self.runtime.handle().clone()),
            socket_factory: Some(Arc::new(LinkSocketFactory(link.clone()))),
            ..TransportOptions::default()
        };
        let group_name = &self.plan.get_device_group(device).name;
        let has_key = !self.options.variations.keyless_groups.contains(group_name);
        options.tuning.send_early_request = has_key;
        // A warm device has only the hints that it has received and stored itself.
        let hints = self.hints.get().filter(|_| has_key && device.commits_behind.is_none());
        let config =
            ClientConfig { hints: hints.cloned().unwrap_or_default(), ..self.config.clone() };
        let transport = NativeTransport::with_options(&config, options)?;
        Ok(self.recorder.wrap_transport(Arc::new(transport)))
    }

    pub(super) fn create_call_state(&self, random: RandomStream) -> CallState {
        let faults = self.options.variations.message_fault_percent.map(|percent| MessageFaults {
            probability: percent / 100.0,
            random: random.into(),
            stray_transport: self.stray_transport.clone(),
            runtime: self.runtime.handle().clone(),
            is_enabled: self.are_faults_enabled.clone(),
        });
        CallState { faults, counters: Default::default() }
    }
}
