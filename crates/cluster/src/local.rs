//! Creates and opens a cluster on loopback, and edits its configuration.
//!
//! Invariant: nodes are bootstrapped only before the settings file exists, and no process starts
//! before it does; or by an explicit rebuild. A node whose data is lost recovers from its peers.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use lazypage_client::admin::Admin;
use lazypage_core::Access;
use lazypage_node::NodeConfig;
use lazypage_store::{ObjectStorageConfig, StoreConfig};
use lazypage_transport::{
    ClientConfig, NativeTransport, keys,
    token::{ALL_VOLUMES, TokenIssuer},
};
use parking_lot::Mutex;
use tempfile::TempDir;

use crate::{
    ClusterOptions, Deployment, Layout, Machine, Role,
    credentials::{ADMIN_TOKEN_LIFETIME, issue_admin_token, issue_token, write_admin_config},
    deployment::PORTS_PER_MACHINE,
    options::plan_deployment,
    ports::PortAllocator,
    read_toml_file,
};

/// Overrides the search for the `lazypage` executable.
const BINARY_VARIABLE: &str = "LAZYPAGE_BINARY";
/// Marks the directory of a node that was bootstrapped for a rebuild that has not succeeded yet.
const PENDING_REBUILD_FILE: &str = "pending-rebuild";
const ADMIN_TIMEOUT: Duration = Duration::from_secs(60);

/// A cluster on this machine. Unless it is detached, dropping it kills its processes.
pub struct LocalCluster {
    layout: Layout,
    deployment: Mutex<Deployment>,
    binary: Option<PathBuf>,
    /// For the processes that start from now on. Its directory must be an absolute path.
    pub test_hooks: Option<crate::TestHooks>,
    is_detached: bool,
    port_allocator: Mutex<PortAllocator>,
    temporary_directory: Option<TempDir>,
}

impl LocalCluster {
    /// Creates a cluster in a temporary directory, starts it, and waits until it is ready.
    pub fn start_temporary(options: ClusterOptions) -> Result<Self> {
        let cluster = Self::create_temporary(options)?;
        cluster.start_all()?;
        Ok(cluster)
    }

    /// Like [`Self::create`], in a directory under `TMPDIR` that is deleted on drop.
    pub fn create_temporary(options: ClusterOptions) -> Result<Self> {
        let directory = TempDir::with_prefix("lazypage-cluster-")?;
        let mut cluster = Self::create(directory.path(), options)?;
        cluster.temporary_directory = Some(directory);
        Ok(cluster)
    }

    /// Returns whether `directory` holds a cluster.
    pub fn exists(directory: &Path) -> bool {
        Layout::new(directory).is_ok_and(|layout| layout.settings_file().exists())
    }

    /// Generates keys and configuration files, and bootstraps the nodes. Starts nothing.
    pub fn create(directory: &Path, options: ClusterOptions) -> Result<Self> {
        let layout = Layout::new(directory)?;
        let mut port_allocator = PortAllocator::default();
        let deployment = plan_deployment(&options, &mut port_allocator)?;
        layout.create_directories()?;
        let _lock = layout.lock_cluster()?;
        ensure!(!Self::exists(directory), "{} already holds a cluster", directory.display());
        for role in [Role::Node, Role::Store] {
            if let Some(data_directory) = find_data(&layout, &deployment, role) {
                bail!(
                    "{} has data but {} is missing; restore that file or choose another directory",
                    data_directory.display(),
                    layout.settings_file().display()
                );
            }
        }

        keys::generate_keys(&layout.keys_directory())?;
        let mut cluster = Self::new(layout, deployment.clone(), options);
        *cluster.port_allocator.get_mut() = port_allocator;
        for machine in &deployment.machines {
            cluster.write_machine_configs(&deployment, machine)?;
        }
        cluster.bootstrap_nodes()?;
        cluster.save_deployment(&deployment)?;
        Ok(cluster)
    }

    /// Opens the cluster in `directory` with its saved settings. Starts nothing.
    pub fn open(directory: &Path, options: ClusterOptions) -> Result<Self> {
        ensure!(
            Self::exists(directory),
            "{0} holds no cluster; `lazypage cluster up --data-dir {0}` creates one",
            directory.display()
        );
        let layout = Layout::new(directory)?;
        layout.create_directories()?;
        let deployment = Deployment::read_file(&layout.settings_file())?;
        Ok(Self::new(layout, deployment, options))
    }

    fn new(layout: Layout, deployment: Deployment, options: ClusterOptions) -> Self {
        Self {
            layout,
            deployment: Mutex::new(deployment),
            binary: options.binary,
            test_hooks: None,
            is_detached: options.is_detached,
            port_allocator: Mutex::default(),
            temporary_directory: None,
        }
    }

    /// Returns the paths of the cluster's files.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Returns the machines and their addresses.
    pub fn get_deployment(&self) -> Deployment {
        let mut deployment = self.deployment.lock();
        // Another launcher may have added a machine.
        if let Ok(saved) = read_toml_file(&self.layout.settings_file()) {
            *deployment = saved;
        }
        deployment.clone()
    }

    /// Configures a new machine and returns the names of its processes. They join the cluster
    /// when they are started. If the cluster has zones, the machine is in the smallest.
    pub fn add_machine(&self, roles: &[Role]) -> Result<Vec<String>> {
        let _lock = self.layout.lock_cluster()?;
        let mut deployment = self.get_deployment();
        let id = deployment.machines.iter().map(|machine| machine.id).max().unwrap_or(0) + 1;
        let base_port = loop {
            let port = self.port_allocator.lock().allocate_ports(PORTS_PER_MACHINE)?;
            let is_distant = |it: &Machine| it.base_port.abs_diff(port) >= PORTS_PER_MACHINE;
            if deployment.machines.iter().all(is_distant) {
                break port;
            }
        };
        let zones = deployment.machines.iter().filter_map(|machine| machine.zone.as_ref());
        let count_machines = |zone: &&String| zones.clone().filter(|other| other == zone).count();
        let zone = zones.clone().min_by_key(count_machines).cloned();
        let machine = Machine { zone, ..Machine::on_loopback(id, base_port, roles.to_vec()) };
        deployment.machines.push(machine.clone());
        self.write_machine_configs(&deployment, &machine)?;
        // A node finds the stores through those in its file, and all earlier ones may be removed.
        let mut new_stores = deployment.list_store_addresses();
        new_stores.retain(|store| store.name == machine.get_process_name(Role::Store));
        self.edit_node_configs(|config| {
            if let ObjectStorageConfig::Store { stores } = &mut config.object_storage {
                stores.extend_from_slice(&new_stores);
            }
        })?;
        self.save_deployment(&deployment)?;
        let roles = deployment.list_roles(&machine);
        Ok(roles.map(|role| machine.get_process_name(role)).collect())
    }

    /// Stops a process that has left the cluster, and never starts it again. Its files remain.
    pub fn forget_process(&self, name: &str) -> Result<()> {
        self.stop_process(name)?;
        let _lock = self.layout.lock_cluster()?;
        let mut deployment = self.get_deployment();
        // The machine stays in the list, so that its id is not reused.
        for machine in &mut deployment.machines {
            let roles = machine.roles.iter().copied();
            machine.roles = roles.filter(|&role| machine.get_process_name(role) != name).collect();
        }
        self.save_deployment(&deployment)
    }

    fn save_deployment(&self, deployment: &Deployment) -> Result<()> {
        deployment.validate()?;
        keys::write_private_file(&self.layout.settings_file(), &toml::to_string(deployment)?)?;
        self.write_client_config()
    }

    /// Returns whether the processes outlive this value.
    pub fn is_detached(&self) -> bool {
        self.is_detached
    }

    /// Chooses whether processes outlive this value. One that was started while the cluster was
    /// not detached still dies with this process.
    pub fn set_detached(&mut self, is_detached: bool) {
        self.is_detached = is_detached;
    }

    /// Returns the `lazypage` executable that runs the servers.
    pub fn get_binary(&self) -> Result<PathBuf> {
        self.binary.clone().map_or_else(find_lazypage_binary, Ok)
    }

    /// Returns the endpoints and roots, with an admin token.
    pub fn get_client_config(&self) -> Result<ClientConfig> {
        let token =
            self.issue_token("admin", &[ALL_VOLUMES], Access::Admin, ADMIN_TOKEN_LIFETIME)?;
        let endpoints = self.get_deployment().list_endpoints();
        let ca = keys::read_device_roots(&self.layout.keys_directory())?;
        Ok(ClientConfig { endpoints, ca, token, ..ClientConfig::default() })
    }

    /// Writes [`Layout::client_config_file`] again, with a new admin token.
    pub fn write_client_config(&self) -> Result<()> {
        let deployment = self.get_deployment().with_base_directory(self.layout.root());
        let path = self.layout.client_config_file();
        // After a rotation of the token key, the file's token is the operator's to renew.
        if path.exists() && issue_admin_token(&deployment.key_dir).is_err() {
            return Ok(());
        }
        write_admin_config(&path, &deployment)
    }

    /// Returns a token for `device`. `"*"` in `volumes` matches every volume.
    pub fn issue_token(
        &self,
        device: &str,
        volumes: &[&str],
        access: Access,
        lifetime: Duration,
    ) -> Result<String> {
        let issuer = TokenIssuer::load(&self.layout.keys_directory())?;
        issue_token(&issuer, device, volumes, access, lifetime)
    }

    /// Returns a handle for volumes, import, export and raw pages, with a transport of its own.
    pub fn connect_admin(&self) -> Result<Admin> {
        let config = self.get_client_config()?;
        Ok(Admin::new(Arc::new(NativeTransport::new(&config)?), config.token, ADMIN_TIMEOUT))
    }

    /// Returns the saved configuration of a node. Its paths are relative to that file.
    pub fn read_node_config(&self, name: &str) -> Result<NodeConfig> {
        read_toml_file(&self.layout.config_file(name))
    }

    /// Changes the saved configuration of one node, for its next start. To put a proxy between two
    /// processes, change the target's address in the configuration of the one that connects.
    pub fn edit_node_config(&self, name: &str, edit: impl FnOnce(&mut NodeConfig)) -> Result<()> {
        let mut config = self.read_node_config(name)?;
        edit(&mut config);
        Ok(keys::write_private_file(&self.layout.config_file(name), &toml::to_string(&config)?)?)
    }

    /// Changes the saved configuration of every node, for its next start.
    pub fn edit_node_configs(&self, mut edit: impl FnMut(&mut NodeConfig)) -> Result<()> {
        self.list_names(Role::Node)
            .iter()
            .try_for_each(|name| self.edit_node_config(name, &mut edit))
    }

    /// Copies each machine's zone from the settings file to its processes, for their next start.
    pub fn apply_zones(&self) -> Result<()> {
        let deployment = self.get_deployment();
        deployment.check_zone_count()?;
        for machine in deployment.list_machines(Role::Node) {
            let name = machine.get_process_name(Role::Node);
            let nodes = self.read_node_config(&name)?.nodes;
            if nodes.iter().any(|node| node.id == machine.id && node.zone != machine.zone) {
                let get_zone = |id| deployment.get_machine(id).ok()?.zone.clone();
                self.edit_node_config(&name, |config| {
                    config.nodes.iter_mut().for_each(|node| node.zone = get_zone(node.id));
                })?;
            }
        }
        for machine in deployment.list_machines(Role::Store) {
            let path = self.layout.config_file(&machine.get_process_name(Role::Store));
            let config: StoreConfig = read_toml_file(&path)?;
            if config.zone != machine.zone {
                let config = StoreConfig { zone: machine.zone.clone(), ..config };
                keys::write_private_file(&path, &toml::to_string(&config)?)?;
            }
        }
        Ok(())
    }

    /// Paths are written relative to the file, so that a copy of the directory is a separate cluster.
    fn write_machine_configs(&self, deployment: &Deployment, machine: &Machine) -> Result<()> {
        let deployment = deployment.clone().with_base_directory(Path::new(".."));
        for role in deployment.list_roles(machine) {
            let name = machine.get_process_name(role);
            let text = match role {
                Role::Node => toml::to_string(&deployment.build_node_config(machine))?,
                Role::Store => toml::to_string(&deployment.build_store_config(machine))?,
            };
            fs::create_dir_all(self.layout.data_directory(&name))?;
            keys::write_private_file(&self.layout.config_file(&name), &text)?;
        }
        Ok(())
    }

    /// Makes a new cluster of nodes whose data is all lost, keeping the keys and the stores.
    /// `lazypage cluster rebuild` then recovers the volumes.
    pub fn bootstrap_lost_nodes(&self) -> Result<()> {
        let _lock = self.layout.lock_cluster()?;
        if self.list_rebuild_markers().iter().all(|path| path.exists()) {
            return Ok(());
        }
        for process in self.list_processes().iter().filter(|process| process.role == Role::Node) {
            ensure!(process.pid.is_none(), "{} is running; stop the cluster first", process.name);
        }
        let deployment = self.get_deployment();
        if let Some(data_directory) = find_data(&self.layout, &deployment, Role::Node) {
            bail!(
                "{} has data, which may hold commits that object storage lacks; \
                 move it away to confirm their loss",
                data_directory.display()
            );
        }
        // Every initial node must list the same nodes.
        let nodes: Vec<_> =
            deployment.list_machines(Role::Node).map(Machine::get_node_address).collect();
        self.edit_node_configs(|config| config.nodes = nodes.clone())?;
        self.bootstrap_nodes()?;
        Ok(self.list_rebuild_markers().iter().try_for_each(|path| fs::write(path, []))?)
    }

    /// Makes [`Self::bootstrap_lost_nodes`] refuse the nodes' directories, which now have volumes.
    pub fn finish_rebuild(&self) -> Result<()> {
        let paths = self.list_rebuild_markers();
        Ok(paths.iter().filter(|path| path.exists()).try_for_each(fs::remove_file)?)
    }

    fn list_rebuild_markers(&self) -> Vec<PathBuf> {
        let names = self.list_names(Role::Node).into_iter();
        names.map(|name| self.layout.data_directory(&name).join(PENDING_REBUILD_FILE)).collect()
    }

    fn bootstrap_nodes(&self) -> Result<()> {
        let deployment = self.get_deployment().with_base_directory(self.layout.root());
        // A thread of its own allows a caller that is inside a tokio runtime.
        let bootstrap_machine = |machine| bootstrap_node(&deployment.build_node_config(machine));
        std::thread::scope(|scope| {
            let threads: Vec<_> = (deployment.list_machines(Role::Node))
                .map(|machine| scope.spawn(move || bootstrap_machine(machine)))
                .collect();
            threads.into_iter().try_for_each(|it| it.join().ok().context("bootstrap panicked")?)
        })
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if self.is_detached {
            return;
        }
        if std::thread::panicking() {
            for process in self.list_processes() {
                eprintln!(
                    "--- end of {}'s log\n{}",
                    process.name,
                    self.read_log_tail(&process.name)
                );
            }
        }
        if let Err(error) = self.kill_all() {
            eprintln!("cannot stop the cluster in {}: {error:#}", self.layout.root().display());
        }
    }
}

/// Makes a node an initial voter. Its log is unlocked on return, because the runtime that holds
/// the log's tasks ends here.
pub fn bootstrap_node(config: &NodeConfig) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(lazypage_node::bootstrap_node(config))
}

/// Returns a non-empty data directory of a process with `role`.
fn find_data(layout: &Layout, deployment: &Deployment, role: Role) -> Option<PathBuf> {
    let machines = deployment.list_machines(role);
    let mut directories =
        machines.map(|machine| layout.data_directory(&machine.get_process_name(role)));
    directories.find(|directory| fs::read_dir(directory).is_ok_and(|mut it| it.next().is_some()))
}

/// Returns `LAZYPAGE_BINARY`, or the `lazypage` executable beside the current one or, as for a
/// test, one directory above it.
pub fn find_lazypage_binary() -> Result<PathBuf> {
    if let Some(path) = std::env::var_os(BINARY_VARIABLE) {
        return Ok(std::path::absolute(path)?);
    }
    let current_path = std::env::current_exe()?;
    let directories = current_path.ancestors().skip(1).take(2);
    directories.map(|directory| directory.join("lazypage")).find(|it| it.is_file()).with_context(|| {
        format!(
            "no `lazypage` executable is beside {}; run `cargo build -p lazypage` or set {BINARY_VARIABLE}",
            current_path.display()
        )
    })
}
