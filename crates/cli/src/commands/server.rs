//! `node`, `store` and `serve`: servers in the foreground, until SIGTERM or SIGINT.

use std::path::Path;

use anyhow::{Result, ensure};
use clap::Args;
use lazypage_cluster::{Deployment, NodeConfig, Role, StoreConfig, read_toml_file};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    memory_setup::{MemoryPages, configure_server_memory},
    memory_sizing::size_node_memory,
    output::Report,
};

const MAX_OPEN_FILE_COUNT: u64 = 1 << 20;

#[derive(Args)]
pub struct ServeArguments {
    /// This machine's id in the cluster file
    #[arg(long, value_name = "ID")]
    machine: u64,
    /// Run only this role, to give the node and the store a process each
    #[arg(long, value_parser = ["node", "store"])]
    role: Option<String>,
    /// Create the cluster. Use it once, on each initial machine; never on a replacement
    #[arg(long)]
    bootstrap: bool,
}

pub fn run_serve_command(config_path: &Path, arguments: &ServeArguments) -> Result<Report> {
    let deployment = read_deployment(config_path)?;
    deployment.check_zone_count()?;
    let machine = deployment.get_machine(arguments.machine)?;
    let has_role = |role: Role| {
        deployment.list_roles(machine).any(|it| it == role)
            && arguments.role.as_ref().is_none_or(|selected| selected == role.as_str())
    };
    let stated_settings = read_toml_file(config_path)?;
    let node_config = has_role(Role::Node).then(|| NodeConfig {
        tuning: size_node_memory(&deployment, machine, &stated_settings),
        ..deployment.build_node_config(machine)
    });
    let store_config = has_role(Role::Store).then(|| deployment.build_store_config(machine));
    ensure!(
        node_config.is_some() || store_config.is_some(),
        "machine {} has no such role",
        machine.id
    );
    if let Some(config) = node_config.as_ref().filter(|_| arguments.bootstrap) {
        bootstrap_empty_node(config)?;
    }
    let pages = if node_config.is_some() { MemoryPages::Huge } else { MemoryPages::Small };
    run_server(pages, async {
        let (node_stopped_sender, node_stopped) = tokio::sync::oneshot::channel::<()>();
        let (node_shutdown, store_shutdown) = (listen_for_shutdown()?, listen_for_shutdown()?);
        let serve_node = async {
            let _node_stopped_sender = node_stopped_sender;
            let Some(config) = node_config else { return Ok(()) };
            lazypage_node::run_node(config, node_shutdown).await
        };
        let serve_store = async {
            let Some(config) = store_config else { return Ok(()) };
            // The node may need its store while it hands over its shards.
            let shutdown = async { drop(tokio::join!(store_shutdown, node_stopped)) };
            anyhow::Ok(lazypage_store::run_store(config, shutdown).await?)
        };
        tokio::try_join!(serve_node, serve_store).map(drop)
    })
}

/// Refusing a restart keeps the flag out of service definitions, where it would make a node that
/// has lost its disk vote as if it had never stored anything.
fn bootstrap_empty_node(config: &NodeConfig) -> Result<()> {
    ensure!(
        std::fs::read_dir(&config.data_dir).map_or(true, |mut entries| entries.next().is_none()),
        "{} is not empty; --bootstrap is only for the first start, so remove the flag",
        config.data_dir.display()
    );
    lazypage_cluster::bootstrap_node(config)
}

/// Reads a cluster file for a command that starts no server, and warns if none could start.
pub fn load_deployment(path: &Path) -> Result<Deployment> {
    let deployment = read_deployment(path)?;
    if let Err(error) = deployment.check_zone_count() {
        eprintln!("warning: `serve` refuses {}: {error}", path.display());
    }
    Ok(deployment)
}

/// Reads a cluster file, and resolves its paths.
fn read_deployment(path: &Path) -> Result<Deployment> {
    Ok(Deployment::read_file(path)?.with_base_directory(&path.with_file_name("")))
}

/// Reads a node's file, and resolves its paths.
pub fn load_node_config(config_path: &Path) -> Result<NodeConfig> {
    let mut config: NodeConfig = read_toml_file(config_path)?;
    let directory = config_path.with_file_name("");
    config.data_dir = directory.join(&config.data_dir);
    config.key_dir = directory.join(&config.key_dir);
    config.tuning.browser_certificate.iter_mut().for_each(|it| it.resolve_paths(&directory));
    Ok(config)
}

pub fn run_node_command(config_path: &Path) -> Result<Report> {
    let config = load_node_config(config_path)?;
    run_server(MemoryPages::Huge, async {
        lazypage_node::run_node(config, listen_for_shutdown()?).await
    })
}

pub fn run_store_command(config_path: &Path) -> Result<Report> {
    let mut config: StoreConfig = read_toml_file(config_path)?;
    let directory = config_path.with_file_name("");
    config.data_dir = directory.join(&config.data_dir);
    config.key_dir = directory.join(&config.key_dir);
    run_server(MemoryPages::Small, async {
        Ok(lazypage_store::run_store(config, listen_for_shutdown()?).await?)
    })
}

fn run_server(pages: MemoryPages, server: impl Future<Output = Result<()>>) -> Result<Report> {
    // The usual soft limit of 1,024 is below the number of HTTPS connections that a node serves.
    if let Err(error) = rlimit::increase_nofile_limit(MAX_OPEN_FILE_COUNT) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    configure_server_memory(pages);
    let runtime = lazypage_node::create_main_runtime()?;
    #[cfg(target_os = "linux")]
    crate::idle_memory::start_release_thread(runtime.handle().clone(), pages)?;
    let result = runtime.block_on(server);
    // Everything acknowledged is durable, so a blocked background task need not delay the exit.
    runtime.shutdown_background();
    result.map(|()| Report::new(json!({}), ""))
}

/// Installs the signal handlers now, and returns a future that completes on the first signal.
pub fn listen_for_shutdown() -> Result<impl Future<Output = ()> + Send + use<>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    })
}
