//! The one file that describes a cluster. The configuration of each process derives from it.

use std::{
    collections::HashSet,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use lazypage_core::zones::{check_zone_keys, check_zones};
use lazypage_node::{NodeAddress, NodeConfig, Tuning};
use lazypage_store::{ObjectStorageConfig, S3Config, StoreAddress, StoreConfig, StoreTuning};
use lazypage_transport::parse_toml_text;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

const FORMAT_VERSION: u32 = 1;
pub(crate) const DEFAULT_SHARD_COUNT: u32 = 24;
const DEFAULT_BASE_PORT: u16 = 7400;
pub(crate) const PORTS_PER_MACHINE: u16 = 5;

/// Each port of a machine, as an offset from its base port.
#[derive(Clone, Copy)]
enum Port {
    Device = 0,
    NodePeer = 1,
    NodeMetrics = 2,
    Store = 3,
    StoreMetrics = 4,
}

/// The kind of a server process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Node,
    Store,
}

impl Role {
    /// Returns the `lazypage` subcommand that runs this kind of server.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Node => "node",
            Self::Store => "store",
        }
    }
}

/// A cluster's machines and settings. docs/operating/operations.md documents the file.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Deployment {
    pub version: u32,
    pub key_dir: PathBuf,
    /// Each process keeps its data in a subdirectory with its name.
    pub data_dir: PathBuf,
    /// Fixed when the cluster is created.
    pub shard_count: u32,
    pub tuning: Tuning,
    pub store_tuning: StoreTuning,
    /// Replaces the stores: with it, no machine runs one.
    pub s3: Option<S3Config>,
    pub machines: Vec<Machine>,
}

impl Default for Deployment {
    fn default() -> Self {
        Self::new(Vec::new())
    }
}

/// One machine, with a node, a store or both.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    /// From 1. Never reused for another machine.
    pub id: u64,
    /// The name or IP address that the other machines connect to.
    pub host: String,
    /// Machines that may fail together have the same zone. Set it for every machine, or for none.
    pub zone: Option<String>,
    /// The `host:port` that devices connect to, if it is not `host` and `base_port`.
    pub device_address: Option<String>,
    /// The interface to listen on. By default, `host` if that is a loopback address, else all.
    pub listen: Option<IpAddr>,
    /// The first of five consecutive ports.
    #[serde(default = "get_default_base_port")]
    pub base_port: u16,
    #[serde(default = "list_all_roles")]
    pub roles: Vec<Role>,
}

fn get_default_base_port() -> u16 {
    DEFAULT_BASE_PORT
}

fn list_all_roles() -> Vec<Role> {
    vec![Role::Node, Role::Store]
}

impl Machine {
    pub(crate) fn on_loopback(id: u64, base_port: u16, roles: Vec<Role>) -> Self {
        let host = Ipv4Addr::LOCALHOST.to_string();
        Self { id, host, zone: None, device_address: None, listen: None, base_port, roles }
    }

    /// Returns `node1`, `store1` and so on.
    pub fn get_process_name(&self, role: Role) -> String {
        format!("{}{}", role.as_str(), self.id)
    }

    /// Returns the addresses of this machine's node.
    pub fn get_node_address(&self) -> NodeAddress {
        let device_address = self.device_address.clone();
        NodeAddress {
            id: self.id,
            name: self.get_process_name(Role::Node),
            peer_address: self.format_address(Port::NodePeer),
            device_address: device_address.unwrap_or_else(|| self.format_address(Port::Device)),
            zone: self.zone.clone(),
        }
    }

    pub(crate) fn get_metrics_listen_address(&self, role: Role) -> SocketAddr {
        self.get_listen_address(if role == Role::Node {
            Port::NodeMetrics
        } else {
            Port::StoreMetrics
        })
    }

    fn describe_zone(&self) -> (String, Option<&str>) {
        (format!("machine {}", self.id), self.zone.as_deref())
    }

    fn format_address(&self, port: Port) -> String {
        let port = self.base_port + port as u16;
        match self.host.parse() {
            Ok(address) => SocketAddr::new(address, port).to_string(),
            Err(_) => format!("{}:{port}", self.host),
        }
    }

    fn get_listen_address(&self, port: Port) -> SocketAddr {
        let default_interface = match self.host.parse::<IpAddr>() {
            Ok(address) if address.is_loopback() => address,
            Ok(IpAddr::V6(_)) => std::net::Ipv6Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(self.listen.unwrap_or(default_interface), self.base_port + port as u16)
    }
}

impl Deployment {
    /// Describes `machines` with the default settings.
    pub fn new(machines: Vec<Machine>) -> Self {
        Self {
            version: FORMAT_VERSION,
            key_dir: "keys".into(),
            data_dir: "data".into(),
            shard_count: DEFAULT_SHARD_COUNT,
            tuning: Tuning::default(),
            store_tuning: StoreTuning::default(),
            s3: None,
            machines,
        }
    }

    /// Reads and validates a file. Its paths stay as written: see [`Self::with_base_directory`].
    pub fn read_file(path: &Path) -> Result<Self> {
        // The version is checked first, because a later format may have other keys.
        let table: toml::Table = read_toml_file(path)?;
        if let Some(version) = table.get("version") {
            ensure!(
                version.as_integer() == Some(FORMAT_VERSION.into()),
                "{} has version {version}; only the integer {FORMAT_VERSION} is supported",
                path.display()
            );
        }
        let deployment: Self = read_toml_file(path)?;
        deployment.validate().with_context(|| format!("invalid {}", path.display()))?;
        Ok(deployment)
    }

    /// Resolves relative paths against `directory`.
    pub fn with_base_directory(mut self, directory: &Path) -> Self {
        self.tuning.browser_certificate.iter_mut().for_each(|it| it.resolve_paths(directory));
        let (key_dir, data_dir) = (directory.join(&self.key_dir), directory.join(&self.data_dir));
        Self { key_dir, data_dir, ..self }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        ensure!(self.shard_count > 0, "shard_count is 0");
        ensure!(!self.tuning.placement.dead_node_timeout.is_zero(), "dead_node_timeout is 0");
        ensure!(!self.store_tuning.dead_timeout.is_zero(), "dead_timeout is 0");
        ensure!(self.list_machines(Role::Node).next().is_some(), "no machine has a node");
        let has_store = self.list_machines(Role::Store).next().is_some();
        ensure!(has_store || self.s3.is_some(), "no machine has a store, and [s3] is absent");
        let (mut ids, mut ports) = (HashSet::new(), HashSet::new());
        for Machine { id, host, base_port, device_address, .. } in &self.machines {
            ensure!(*id > 0 && ids.insert(id), "machine id {id} is 0 or appears twice");
            let is_name = host.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it));
            ensure!(
                !host.is_empty() && is_name || host.parse::<IpAddr>().is_ok(),
                "host {host:?} of machine {id} is not a name or IP address; set a port with base_port"
            );
            if let Some(address) = device_address {
                ensure!(
                    address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok()),
                    "device_address {address:?} of machine {id} is not of the form host:port"
                );
            }
            let end_port = base_port.checked_add(PORTS_PER_MACHINE).filter(|_| *base_port > 0);
            let end_port = end_port.with_context(|| format!("base_port {base_port} is invalid"))?;
            ensure!(
                (*base_port..end_port).all(|port| ports.insert((host, port))),
                "the ports of machine {id} overlap those of another machine on {host}"
            );
        }
        let machines = self.machines.iter().filter(|machine| !machine.roles.is_empty());
        check_zone_keys(&Vec::from_iter(machines.map(Machine::describe_zone)))
            .map_err(|error| anyhow!(error.message))
    }

    /// Fails if the nodes or the stores are in only one or two zones. Such a file can be read, so
    /// that it can be written one machine at a time, but no server starts with it.
    pub fn check_zone_count(&self) -> Result<()> {
        [Role::Node, Role::Store].into_iter().try_for_each(|role| {
            let zones = Vec::from_iter(self.list_machines(role).map(Machine::describe_zone));
            check_zones(role.as_str(), &zones).map_err(|error| anyhow!(error.message))
        })
    }

    /// Returns the machine `id`.
    pub fn get_machine(&self, id: u64) -> Result<&Machine> {
        let machine = self.machines.iter().find(|machine| machine.id == id);
        machine.with_context(|| format!("no machine has id {id}"))
    }

    /// Returns the machines that run a process with `role`.
    pub fn list_machines(&self, role: Role) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(move |machine| self.list_roles(machine).any(|it| it == role))
    }

    /// Returns the processes that `machine` runs.
    pub fn list_roles(&self, machine: &Machine) -> impl Iterator<Item = Role> {
        machine.roles.iter().copied().filter(|&role| role == Role::Node || self.s3.is_none())
    }

    /// Returns the addresses that devices connect to.
    pub fn list_endpoints(&self) -> Vec<String> {
        self.list_machines(Role::Node).map(|it| it.get_node_address().device_address).collect()
    }

    /// Returns the configuration of `machine`'s node.
    pub fn build_node_config(&self, machine: &Machine) -> NodeConfig {
        NodeConfig {
            id: machine.id,
            data_dir: self.data_dir.join(machine.get_process_name(Role::Node)),
            key_dir: self.key_dir.clone(),
            peer_listen: machine.get_listen_address(Port::NodePeer),
            device_listen: machine.get_listen_address(Port::Device),
            metrics_listen: Some(machine.get_metrics_listen_address(Role::Node)),
            shard_count: self.shard_count,
            nodes: self.list_machines(Role::Node).map(Machine::get_node_address).collect(),
            object_storage: self.get_object_storage(),
            tuning: self.tuning.clone(),
        }
    }

    /// Returns the configuration of `machine`'s store.
    pub fn build_store_config(&self, machine: &Machine) -> StoreConfig {
        let name = machine.get_process_name(Role::Store);
        StoreConfig {
            data_dir: self.data_dir.join(&name),
            name,
            zone: machine.zone.clone(),
            key_dir: self.key_dir.clone(),
            listen: machine.get_listen_address(Port::Store),
            metrics_listen: Some(machine.get_metrics_listen_address(Role::Store)),
            stores: self.list_store_addresses(),
            tuning: self.store_tuning.clone(),
        }
    }

    /// Returns where the nodes keep layers and checkpoints.
    pub fn get_object_storage(&self) -> ObjectStorageConfig {
        match &self.s3 {
            Some(bucket) => ObjectStorageConfig::S3(bucket.clone()),
            None => ObjectStorageConfig::Store { stores: self.list_store_addresses() },
        }
    }

    /// Returns the addresses of the stores.
    pub fn list_store_addresses(&self) -> Vec<StoreAddress> {
        let get_address = |machine: &Machine| StoreAddress {
            name: machine.get_process_name(Role::Store),
            address: machine.format_address(Port::Store),
        };
        self.list_machines(Role::Store).map(get_address).collect()
    }
}

/// Reads a TOML file. An error names the file, the line and the cause.
pub fn read_toml_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = std::fs::read_to_string(path);
    let text = text.with_context(|| format!("cannot read {}", path.display()))?;
    parse_toml_text(&text).map_err(|error| anyhow!("{}, {}", path.display(), error.message))
}
