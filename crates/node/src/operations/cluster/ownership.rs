//! Connects the cluster's metadata to the ownership of its object storage.

use std::{collections::BTreeSet, io::ErrorKind, net::SocketAddr, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::future::join_all;
use lazypage_core::{Result, bail};
use lazypage_placement::{Directory, NodeAddress, Placement, Update};
use lazypage_shard::{ClusterId, ClusterMetadata, Ownership};
use tokio::{
    net::{TcpStream, lookup_host},
    time::{sleep, timeout},
};

use super::Location;
use crate::{node::Node, topology::convert_placement_error};

/// The timeout for resolving an address of a previous owner, and for connecting to it.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const FENCE_POLL_INTERVAL: Duration = Duration::from_millis(100);

struct Metadata {
    node_id: u64,
    directory: Arc<Directory>,
    placement: Placement,
    location: Arc<Location>,
}

impl Metadata {
    fn get_address(&self) -> NodeAddress {
        self.directory.get_address(self.node_id).expect("a node has an address")
    }

    async fn report_directory(&self) -> Result<()> {
        self.submit_update(Update::ReportDirectory(self.location.build_directory_report())).await
    }

    async fn submit_update(&self, update: Update) -> Result<()> {
        self.placement.submit_update(update).await.map_err(convert_placement_error)
    }
}

async fn resolve_addresses(addresses: BTreeSet<String>) -> BTreeSet<SocketAddr> {
    let lookups = addresses.into_iter().map(|address| timeout(PROBE_TIMEOUT, lookup_host(address)));
    join_all(lookups).await.into_iter().filter_map(|result| result.ok()?.ok()).flatten().collect()
}

#[async_trait]
impl ClusterMetadata for Metadata {
    async fn get_cluster_id(&self) -> ClusterId {
        let mut topology = self.directory.watch_topology();
        let topology = topology.wait_for(|it| it.cluster_id.is_some()).await;
        topology.ok().and_then(|it| it.cluster_id).expect("`self` holds the directory")
    }

    fn get_claim(&self) -> Option<String> {
        self.directory.get_topology().storage.claim.clone()
    }

    fn list_proposed_claims(&self) -> BTreeSet<String> {
        self.directory.get_topology().storage.claim_votes.values().cloned().collect()
    }

    async fn vote_for_claim(&self, claim: String) -> Result<()> {
        self.report_directory().await?;
        self.submit_update(Update::VoteForClaim(self.node_id, claim)).await
    }

    async fn commit_start_ids(&self, start_ids: Vec<u64>) -> Result<()> {
        let store_addresses = BTreeSet::from_iter(self.location.list_store_addresses());
        if !start_ids.is_empty() && !store_addresses.is_empty() {
            let peer_address = self.get_address().peer_address;
            self.submit_update(Update::ReportStores { peer_address, store_addresses }).await?;
        }
        self.submit_update(Update::AddStartIds(start_ids)).await
    }

    fn contains_start_id(&self, start_id: u64) -> bool {
        self.directory.get_topology().storage.start_ids.contains_id(&start_id)
    }

    fn check_storage_address(&self) -> Result<()> {
        self.location.check_storage_address()
    }

    async fn check_location(&self) -> Result<()> {
        let address = self.get_address();
        let is_confirmed = || {
            self.directory
                .get_topology()
                .storage
                .confirmed_addresses
                .contains(&address.peer_address)
                && self.location.is_directory_confirmed()
        };
        if !is_confirmed() {
            self.report_directory().await?;
        }
        if !is_confirmed() {
            bail!(
                Unavailable,
                "all nodes have new addresses or directories, so this cluster may be a copy, and \
                 stores no checkpoint; if the original will never run again, run \
                 `lazypage cluster activate {}`",
                address.name
            );
        }
        Ok(())
    }

    fn list_addresses(&self) -> BTreeSet<String> {
        self.directory.get_topology().list_peer_addresses()
    }

    async fn check_servers_stopped(&self, addresses: BTreeSet<String>) -> Result<(), String> {
        if addresses.is_empty() {
            return Err("it has not recorded its addresses, as no release before 0.3.0 did".into());
        }
        let own_addresses = self.list_addresses();
        let addresses = &addresses - &own_addresses;
        let own_addresses = resolve_addresses(own_addresses).await;
        let probes = addresses.into_iter().map(|it| check_server_stopped(it, &own_addresses));
        join_all(probes).await.into_iter().collect()
    }
}

/// A name may also resolve to addresses without a route, so one refusal suffices.
async fn check_server_stopped(
    address: String,
    own_addresses: &BTreeSet<SocketAddr>,
) -> Result<(), String> {
    let resolved = resolve_addresses([address.clone()].into()).await;
    if !resolved.is_disjoint(own_addresses) {
        return Ok(());
    }
    let probes = resolved.into_iter().map(|it| timeout(PROBE_TIMEOUT, TcpStream::connect(it)));
    let mut result = Err(format!("its node at {address} cannot be reached"));
    for probe in join_all(probes).await.into_iter().flatten() {
        match probe {
            Ok(_) => return Err(format!("a server listens at its address {address}")),
            Err(cause) if cause.kind() == ErrorKind::ConnectionRefused => result = Ok(()),
            Err(_) => {}
        }
    }
    result
}

pub fn get_ownership(node: &Node) -> &Ownership {
    node.topology.local.config.ownership.as_ref().expect("a node's shards have an ownership")
}

/// Runs `activation` so that it confirms this node, whose new address and directory may not be
/// recorded yet. This node then confirms the others.
pub async fn activate_location(
    node: &Node,
    activation: impl Future<Output = Result<()>>,
) -> Result<()> {
    // This reports an unconfirmed directory.
    _ = get_ownership(node).check_location().await;
    activation.await?;
    let address = node.topology.directory.get_address(node.id).expect("a node has an address");
    let update = Update::ConfirmAddress(address.peer_address);
    node.topology.placement.submit_update(update).await.map_err(convert_placement_error)
}

/// Follows the owner of object storage until it is dropped. A fenced node leads no group.
pub async fn run_ownership_monitor(node: &Node, location: Arc<Location>) {
    let (directory, placement) = (node.topology.directory.clone(), node.topology.placement.clone());
    let (metadata, ownership) = (
        Metadata { node_id: node.id, directory, placement, location: location.clone() },
        get_ownership(node),
    );
    let follow_fence = async {
        loop {
            node.topology.local.host.set_declining_leadership(ownership.check_fence().is_err());
            sleep(FENCE_POLL_INTERVAL).await;
        }
    };
    tokio::join!(
        ownership.run_monitor(Arc::new(metadata)),
        follow_fence,
        location.run_reports(node)
    );
}
