//! Drains, activates and removes nodes and stores. Each change can be repeated after an interruption.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lazypage_client::admin::Admin;
use lazypage_core::{ErrorKind, error};
use lazypage_placement::{Change, ClusterStatus, NodeState, Topology};
use lazypage_store::{StoreClient, StoreReport, StoreState};
use lazypage_transport::keys::PeerIdentity;
use serde_json::json;

use crate::{context::GlobalArguments, output::Report};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// After a restart, the controller may lack a node's current heartbeat for up to this long.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
pub enum TargetState {
    Active,
    Drained,
    Removed,
}

/// Returns once the node or store `name` has reached `state`, however long its data takes to move.
pub fn change_member(global: &GlobalArguments, name: &str, state: TargetState) -> Result<Report> {
    let admin = global.connect_admin()?;
    let topology = get_cluster_status(&admin).map(|status| status.topology);
    let find_node = |topology: &Topology| {
        topology.nodes.iter().find(|(_, it)| it.address.name == name).map(|(id, _)| *id)
    };
    match topology {
        Ok(topology) => match find_node(&topology) {
            Some(node_id) => change_node(&admin, node_id, state)?,
            None if topology.removed_nodes.iter().any(|id| name == format!("node{id}")) => {
                anyhow::ensure!(state == TargetState::Removed, "{name} has been removed");
            }
            None => change_store(&Stores::connect(global)?, name, state)?,
        },
        // A forced node serves only after the removal of the lost stores.
        Err(error) => match Stores::connect(global) {
            Ok(stores) if matches!(stores.get_state(name), Ok(Some(_))) => {
                change_store(&stores, name, state)?
            }
            _ => return Err(error),
        },
    }
    let state = match state {
        TargetState::Active => "active",
        TargetState::Drained => "drained",
        TargetState::Removed => "removed",
    };
    Ok(Report::new(json!({ "name": name, "state": state }), format!("{name} is {state}")))
}

/// Raises the cluster version to that of the newest node. Fails unless all are live and support it.
pub fn raise_cluster_version(global: &GlobalArguments) -> Result<Report> {
    let admin = global.connect_admin()?;
    let try_raise = || -> Result<u32> {
        let status = get_cluster_status(&admin)?;
        if let Some((node_id, _)) = status.nodes.iter().find(|(_, node)| !node.is_live) {
            return Err(
                error!(Unavailable, "node {node_id} is not live; start or remove it").into()
            );
        }
        let versions = status.nodes.values().map(|node| node.max_cluster_version);
        let version = versions.fold(status.topology.cluster_version, u32::max);
        submit_change(&admin, &Change::RaiseClusterVersion(version)).map(|()| version)
    };
    let deadline = Instant::now() + HEARTBEAT_TIMEOUT;
    let version = loop {
        match try_raise() {
            Err(_) if Instant::now() < deadline => std::thread::sleep(POLL_INTERVAL),
            result => break result?,
        }
    };
    Ok(Report::new(
        json!({ "cluster_version": version }),
        format!("the cluster version is {version}"),
    ))
}

pub fn submit_change(admin: &Admin, change: &Change) -> Result<()> {
    admin.change_topology(serde_json::to_string(change)?)?;
    Ok(())
}

fn get_cluster_status(admin: &Admin) -> Result<ClusterStatus> {
    serde_json::from_str(&admin.get_cluster_status()?).context("cannot parse the cluster's status")
}

fn change_node(admin: &Admin, node_id: u64, state: TargetState) -> Result<()> {
    let change = match state {
        TargetState::Active => return submit_change(admin, &Change::ActivateNode(node_id)),
        TargetState::Drained => Change::DrainNode(node_id),
        TargetState::Removed => Change::RemoveNode(node_id),
    };
    submit_change(admin, &change)?;
    wait_for_completion(|| {
        let topology = get_cluster_status(admin)?.topology;
        if let Some(node) = topology.nodes.get(&node_id) {
            anyhow::ensure!(
                node.state == NodeState::Removing
                    || (node.state == NodeState::Draining && state == TargetState::Drained),
                "another command has changed the state of {} to {:?}",
                node.address.name,
                node.state
            );
        }
        let replica_count = topology.groups.values().filter(|it| it.has_host(node_id)).count();
        let is_awaiting_removal =
            state == TargetState::Removed && topology.nodes.contains_key(&node_id);
        Ok((replica_count > 0 || is_awaiting_removal)
            .then(|| format!("{replica_count} shard replicas to move")))
    })
}

fn change_store(stores: &Stores, name: &str, state: TargetState) -> Result<()> {
    match stores.get_state(name)?.with_context(|| format!("no node or store is named {name:?}"))? {
        StoreState::Removed if state == TargetState::Removed => {
            return stores.set_state(name, StoreState::Removed);
        }
        StoreState::Removed => anyhow::bail!("{name} has been removed"),
        _ if state == TargetState::Active => return stores.set_state(name, StoreState::Active),
        _ => stores.set_state(name, StoreState::Draining)?,
    }
    let client = stores.get_client()?;
    wait_for_completion(|| {
        let is_silent = |store: &StoreReport| store.name == name && store.status.is_none();
        if state == TargetState::Drained && stores.list_stores()?.iter().any(is_silent) {
            return Err(
                error!(Unavailable, "{name} does not answer; remove it if it is dead").into()
            );
        }
        let pending_work = stores.run_call(client.check_drain(name))?;
        if pending_work.is_some() || state == TargetState::Drained {
            return Ok(pending_work);
        }
        // The removal checks the drain again, and a new object may lack a copy by then.
        stores.run_call(async {
            match client.set_store_state(name, StoreState::Removed).await {
                Err(error) if error.kind == ErrorKind::Unavailable => Ok(Some(error.message)),
                result => result.map(|()| None),
            }
        })
    })
}

/// Polls until `describe_pending_work` returns `None`, with a spinner on a terminal.
fn wait_for_completion(describe_pending_work: impl Fn() -> Result<Option<String>>) -> Result<()> {
    let spinner = indicatif::ProgressBar::new_spinner();
    while let Some(description) = describe_pending_work()? {
        spinner.set_message(description);
        std::thread::sleep(POLL_INTERVAL);
    }
    spinner.finish_and_clear();
    Ok(())
}

/// A blocking client of the stores, which keep their own membership.
pub struct Stores {
    /// `None` for a cluster on S3.
    client: Option<StoreClient>,
    runtime: tokio::runtime::Runtime,
    timeout: Duration,
}

impl Stores {
    pub fn connect(global: &GlobalArguments) -> Result<Self> {
        let (key_directory, addresses) = global.load_admin_settings()?;
        let identity = PeerIdentity::load(&key_directory)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let create_client = || runtime.block_on(async { StoreClient::new(&addresses, &identity) });
        let client = (!addresses.is_empty()).then(create_client).transpose()?;
        Ok(Self { client, runtime, timeout: global.timeout })
    }

    pub fn list_stores(&self) -> Result<Vec<StoreReport>> {
        self.client.as_ref().map_or(Ok(Vec::new()), |client| self.run_call(client.list_stores()))
    }

    fn get_client(&self) -> Result<&StoreClient> {
        self.client.as_ref().context("the cluster has no stores")
    }

    fn get_state(&self, name: &str) -> Result<Option<StoreState>> {
        self.client.as_ref().map_or(Ok(None), |client| self.run_call(client.get_store_state(name)))
    }

    fn set_state(&self, name: &str, state: StoreState) -> Result<()> {
        self.run_call(self.get_client()?.set_store_state(name, state))
    }

    fn run_call<T>(&self, call: impl Future<Output = lazypage_core::Result<T>>) -> Result<T> {
        let result =
            self.runtime.block_on(async { tokio::time::timeout(self.timeout, call).await });
        Ok(result.map_err(|_| error!(Unavailable, "no store answered in {:?}", self.timeout))??)
    }
}
