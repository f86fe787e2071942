//! The cluster that a run starts for itself.
//!
//! Each run derives the servers' configuration files from the copies made when the cluster was
//! created, so that no option or proxy address of an earlier run remains.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use lazypage_cluster::{
    ClusterOptions, LocalCluster, NodeConfig, ProcessStatus, Role, TestHooks, read_toml_file,
};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use crate::faults::proxy::Proxy;
use crate::options::RunOptions;

/// A local cluster, and the proxies between its processes.
pub struct OwnCluster {
    pub cluster: LocalCluster,
    /// The nodes, then the stores. Their `pid` is not kept up to date.
    pub processes: Vec<ProcessStatus>,
    /// `gates[from][to]` is false while the bytes from one process to another are held.
    pub gates: Vec<Vec<watch::Sender<bool>>>,
    proxies: Vec<Proxy>,
    proxy_runtime: Option<Runtime>,
}

/// Replaces each string that equals `old`.
fn replace_string(value: &mut toml::Value, old: &str, new: &str) -> bool {
    let children: Vec<&mut toml::Value> = match value {
        toml::Value::String(text) if text == old => {
            *text = new.to_owned();
            return true;
        }
        toml::Value::Array(array) => array.iter_mut().collect(),
        toml::Value::Table(table) => table.iter_mut().map(|(_, value)| value).collect(),
        _ => Vec::new(),
    };
    children.into_iter().map(|child| replace_string(child, old, new)).filter(|it| *it).count() > 0
}

/// Applies `KEY=VALUE` to `[tuning]`. `KEY` may be dotted; a `VALUE` that is not TOML is a string.
fn apply_tuning(config: &mut toml::Value, setting: &str) -> Result<()> {
    let (key, text) = setting.split_once('=').with_context(|| format!("{setting:?} has no ="))?;
    let mut value = config;
    for part in ["tuning"].into_iter().chain(key.split('.')) {
        let table = value.as_table_mut().with_context(|| format!("{key:?} is not a tuning key"))?;
        value = table.entry(part).or_insert_with(|| toml::Table::new().into());
    }
    *value = text.parse().unwrap_or_else(|_| text.into());
    Ok(())
}

impl OwnCluster {
    /// Wraps `cluster`, without proxies.
    pub fn new(cluster: LocalCluster) -> Self {
        let processes = cluster.list_processes();
        let create_gates = |_| processes.iter().map(|_| watch::Sender::new(true)).collect();
        let gates = processes.iter().map(create_gates).collect();
        Self { cluster, processes, gates, proxies: Vec::new(), proxy_runtime: None }
    }

    /// Creates the cluster in `directory`, or opens it if databases are reused, and starts it.
    pub fn start_cluster(
        directory: &Path,
        options: &RunOptions,
        has_proxies: bool,
    ) -> Result<Self> {
        let defaults = ClusterOptions::default();
        let cluster_options = ClusterOptions {
            node_count: options.variations.node_count.unwrap_or(defaults.node_count),
            shard_count: options.variations.shard_count.unwrap_or(defaults.shard_count),
            zone_count: options.variations.zone_count,
            binary: options.setup.lazypage_binary.clone(),
            ..defaults
        };
        let cluster = match (LocalCluster::exists(directory), options.setup.reuse_databases) {
            (false, _) => LocalCluster::create(directory, cluster_options)?,
            (true, true) => LocalCluster::open(directory, cluster_options)?,
            (true, false) => bail!(
                "{} holds the cluster of an earlier run: delete it, or pass --reuse-databases",
                directory.display()
            ),
        };
        if cluster.list_processes().iter().any(|process| process.pid.is_some()) {
            // Dropping the handle would kill the other run's servers.
            std::mem::forget(cluster);
            bail!("the cluster in {} is in use", directory.display());
        }
        let mut own = Self::new(cluster);
        own.write_configs(&options.variations.tuning, has_proxies)?;
        let hook_directory = std::path::absolute(directory.join("test-hooks"))?;
        if hook_directory.exists() {
            fs::remove_dir_all(&hook_directory)?;
        }
        own.cluster.test_hooks = Some(TestHooks::new(hook_directory));
        own.cluster.start_all()?;
        Ok(own)
    }

    /// Returns the indexes of the processes in the zone of the process `index`, in ascending order.
    pub fn list_zone_processes(&self, index: usize) -> Result<Vec<usize>> {
        let deployment = self.cluster.get_deployment();
        let get_zone = |index: usize| {
            let ProcessStatus { name, role, .. } = &self.processes[index];
            let mut machines = deployment.machines.iter();
            machines.find(|machine| machine.get_process_name(*role) == *name)?.zone.as_ref()
        };
        ensure!(get_zone(index).is_some(), "the cluster was created without --zones");
        Ok((0..self.processes.len()).filter(|other| get_zone(*other) == get_zone(index)).collect())
    }

    fn write_configs(&mut self, tuning: &[String], has_proxies: bool) -> Result<()> {
        let mut configs = Vec::new();
        for process in &self.processes {
            let path = self.cluster.layout().config_file(&process.name);
            let original_path = path.with_extension("original");
            if !original_path.exists() {
                fs::copy(&path, &original_path)?;
            }
            let mut config: toml::Value = read_toml_file(&original_path)?;
            if process.role == Role::Node {
                tuning.iter().try_for_each(|setting| apply_tuning(&mut config, setting))?;
            }
            configs.push(config);
        }
        if has_proxies {
            self.start_proxies(&mut configs)?;
        }
        for (process, config) in self.processes.iter().zip(configs) {
            fs::write(self.cluster.layout().config_file(&process.name), toml::to_string(&config)?)?;
        }
        Ok(())
    }

    /// Starts one proxy for each address of a process that another one's configuration names.
    fn start_proxies(&mut self, configs: &mut [toml::Value]) -> Result<()> {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        for to_index in 0..configs.len() {
            let key =
                if self.processes[to_index].role == Role::Node { "peer_listen" } else { "listen" };
            let target = parse_address(&configs[to_index], key)?;
            for (from_index, config) in configs.iter_mut().enumerate() {
                if from_index == to_index {
                    continue;
                }
                let proxy = Proxy::start_proxy(
                    runtime.handle(),
                    target,
                    self.gates[from_index][to_index].subscribe(),
                    self.gates[to_index][from_index].subscribe(),
                )?;
                let is_used =
                    replace_string(config, &target.to_string(), &proxy.address.to_string());
                let from = &self.processes[from_index];
                ensure!(
                    is_used || from.role == Role::Store,
                    "{} does not name {target}",
                    from.name
                );
                self.proxies.push(proxy);
            }
        }
        self.proxy_runtime = Some(runtime);
        Ok(())
    }

    /// Returns the address that devices use for process `index`, if it is a node.
    pub fn get_device_address(&self, index: usize) -> Result<Option<SocketAddr>> {
        let process = &self.processes[index];
        if process.role != Role::Node {
            return Ok(None);
        }
        let port = self.cluster.read_node_config(&process.name)?.device_listen.port();
        Ok(Some((Ipv4Addr::LOCALHOST, port).into()))
    }

    fn get_test_hooks(&self) -> Result<&TestHooks> {
        self.cluster.test_hooks.as_ref().context("the cluster was started without test hooks")
    }

    /// Makes process `index`, which is a node, add `offset_s` to its wall clock.
    pub fn set_clock_offset(&self, index: usize, offset_s: i64) -> Result<()> {
        let path = self.cluster.layout().config_file(&self.processes[index].name);
        let node_id = read_toml_file::<NodeConfig>(&path)?.id;
        Ok(self.get_test_hooks()?.set_clock_offset(node_id, offset_s * 1000)?)
    }

    /// Restarts the nodes, with `object_storage_delay_ms`, and without their disk caches if
    /// `clears_caches`. A restart always empties the caches in memory.
    pub fn restart_nodes(&self, object_storage_delay_ms: u64, clears_caches: bool) -> Result<()> {
        self.get_test_hooks()?.set_storage_delay(object_storage_delay_ms)?;
        for process in self.processes.iter().filter(|process| process.role == Role::Node) {
            self.cluster.kill_process(&process.name)?;
            if clears_caches {
                let cache_directory = process.data_dir.join("cache");
                fs::remove_dir_all(&cache_directory)
                    .with_context(|| format!("cannot delete {}", cache_directory.display()))?;
            }
        }
        self.cluster.start_all()
    }
}

fn parse_address(config: &toml::Value, key: &str) -> Result<SocketAddr> {
    let text = config.get(key).and_then(toml::Value::as_str);
    Ok(text.with_context(|| format!("a server's configuration has no {key}"))?.parse()?)
}
