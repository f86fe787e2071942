//! Connects the cluster's metadata to what object storage records: its owner and the revocations.
//!
//! A device is refused if the topology or object storage has its revocation. A change is committed
//! to the topology first, and is acknowledged once object storage has it too.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use lazypage_core::{Result, error};
use lazypage_placement::{Change, Directory, Placement};
use lazypage_shard::{ClusterId, ClusterMetadata, Ownership};
use tokio::time::{sleep, timeout};

use crate::node::Node;

/// How long a committed change may take to reach this node's copy of the topology.
const TOPOLOGY_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);

struct Metadata {
    node_id: u64,
    directory: Arc<Directory>,
    placement: Placement,
}

impl Metadata {
    fn new(node: &Node) -> Self {
        let (directory, placement) =
            (node.topology.directory.clone(), node.topology.placement.clone());
        Self { node_id: node.id, directory, placement }
    }

    /// Brings this node's topology up to date, and makes every node list the revocations again.
    async fn commit_empty_change(&self) -> Result<()> {
        self.commit_id(rand::random()).await
    }
}

#[async_trait]
impl ClusterMetadata for Metadata {
    async fn get_cluster_id(&self) -> ClusterId {
        let mut topology = self.directory.watch_topology();
        let topology = topology.wait_for(|it| it.cluster_id.is_some()).await;
        topology.ok().and_then(|it| it.cluster_id).expect("`self` holds the directory")
    }

    async fn commit_id(&self, id: u64) -> Result<()> {
        // No device has the empty name, so this change only records `id`.
        let result = self.placement.submit_change(id, Change::RestoreDevice(String::new())).await;
        result.map_err(|cause| error!(Unavailable, "node {}: {cause}", self.node_id))?;
        let mut topology = self.directory.watch_topology();
        let update = topology.wait_for(|it| it.recent_change_ids.contains_id(&id));
        timeout(TOPOLOGY_TIMEOUT, update).await.map(drop).map_err(|_| {
            error!(Unavailable, "node {} has not received the latest topology", self.node_id)
        })
    }

    fn contains_id(&self, id: u64) -> bool {
        self.directory.get_topology().recent_change_ids.contains_id(&id)
    }
}

pub fn get_ownership(node: &Node) -> &Ownership {
    node.topology.local.config.ownership.as_ref().expect("a node's shards have an ownership")
}

/// Follows the owner of object storage and its revocations, until it is dropped.
pub async fn run_ownership_monitor(node: &Node) {
    tokio::join!(
        get_ownership(node).run_monitor(Arc::new(Metadata::new(node))),
        follow_revocations(node),
        retry_until_success(|| store_missing_revocations(node)),
    );
}

async fn retry_until_success<T, Step: Future<Output = Result<T>>>(start_step: impl Fn() -> Step) {
    let mut interval = MIN_RETRY_INTERVAL;
    while start_step().await.is_err() {
        sleep(interval).await;
        interval = MAX_RETRY_INTERVAL.min(interval * 2);
    }
}

/// Lists the stored revocations at the start, and after each change by an operator.
async fn follow_revocations(node: &Node) {
    let mut topology = node.topology.directory.watch_topology();
    loop {
        let change_ids = topology.borrow().recent_change_ids.clone();
        retry_until_success(|| get_ownership(node).get_revocations().load_devices()).await;
        _ = topology.wait_for(|it| it.recent_change_ids != change_ids).await.map(drop);
    }
}

/// Stores the revocations of release 0.1.0, and those whose command was interrupted.
async fn store_missing_revocations(node: &Node) -> Result<()> {
    if node.topology.directory.get_topology().revoked_devices.is_empty() {
        return Ok(());
    }
    let revocations = get_ownership(node).acquire_revocations().await?;
    let stored_devices = revocations.load_devices().await?;
    Metadata::new(node).commit_empty_change().await?;
    let topology = node.topology.directory.get_topology();
    for device in topology.revoked_devices.difference(&stored_devices) {
        if node.topology.directory.is_device_revoked(device) {
            revocations.add_device(device).await?;
        }
    }
    Ok(())
}

/// Makes object storage agree with the topology about `device`. It reads the topology and not the
/// request, so that a delayed duplicate cannot undo a later change.
pub async fn store_revocation_state(node: &Node, device: &str) -> Result<()> {
    let (metadata, revocations) =
        (Metadata::new(node), get_ownership(node).acquire_revocations().await?);
    metadata.commit_empty_change().await?;
    if node.topology.directory.is_device_revoked(device) {
        return revocations.add_device(device).await;
    }
    revocations.remove_device(device).await?;
    metadata.commit_empty_change().await
}

/// Returns the devices that the current topology or object storage names, in order.
pub async fn list_revoked_devices(node: &Node) -> Result<Vec<String>> {
    Metadata::new(node).commit_empty_change().await?;
    let mut devices = get_ownership(node).get_revocations().load_devices().await?;
    devices.extend(node.topology.directory.get_topology().revoked_devices.iter().cloned());
    Ok(devices.into_iter().collect())
}

/// Makes this cluster the owner of its object storage, and has every node list the revocations.
pub async fn take_over_storage(node: &Node, force: bool) -> Result<()> {
    get_ownership(node).take_over_storage(force).await?;
    Metadata::new(node).commit_empty_change().await
}
