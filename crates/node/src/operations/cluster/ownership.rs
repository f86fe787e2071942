//! Connects the cluster's metadata to the ownership of its object storage.

mod health;
mod put_faults;

use std::{collections::BTreeSet, net::SocketAddr, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::future::join_all;
use lazypage_core::{Result, bail};
use lazypage_placement::{Directory, NodeAddress, Placement, Update};
use lazypage_shard::{ClusterId, ClusterMetadata, Ownership};
use tokio::{
    net::{TcpStream, lookup_host},
    time::{sleep, timeout},
};

use self::health::run_health_monitor;
use super::Location;
use crate::{clock::Clock, node::Node, topology::convert_placement_error};

/// The timeout for resolving an address of a previous owner, and for connecting to it.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// From this cluster version, the metadata group counts the time of a deferral of deletes.
const COUNTED_DEFERRAL_CLUSTER_VERSION: u32 = 5;
const FENCE_POLL_INTERVAL: Duration = Duration::from_millis(100);

struct Metadata {
    node_id: u64,
    directory: Arc<Directory>,
    placement: Placement,
    location: Arc<Location>,
    clock: Clock,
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

async fn resolve_address(address: &String) -> Vec<SocketAddr> {
    let lookup = timeout(PROBE_TIMEOUT, lookup_host(address)).await;
    lookup.into_iter().flatten().flatten().collect()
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
        self.location.assign_store_set_id(&self.placement).await?;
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

    fn get_activation_count(&self) -> u64 {
        self.directory.get_topology().storage.deferral.activation_count
    }

    async fn commit_deferral(&self, activation_count: u64, duration: Duration) -> Result<()> {
        let duration_ms = duration.as_millis() as u64;
        let end_ms = self.clock.read_time_ms().saturating_add(duration_ms);
        let is_counted = self.directory.has_cluster_version(COUNTED_DEFERRAL_CLUSTER_VERSION);
        let duration_ms = is_counted.then_some(duration_ms);
        self.submit_update(Update::BeginDeferral { activation_count, end_ms, duration_ms }).await
    }

    async fn commit_activation(&self) -> Result<()> {
        self.submit_update(Update::Refresh).await?;
        self.submit_update(Update::EndDeferral { activation_count: self.get_activation_count() })
            .await
    }

    fn get_deferral_end_ms(&self) -> Option<u64> {
        let deferral = self.directory.get_topology().storage.deferral;
        deferral.estimate_end_ms(self.clock.read_time_ms()).and(deferral.end_ms)
    }

    fn list_addresses(&self) -> BTreeSet<String> {
        self.directory.get_topology().list_peer_addresses()
    }

    async fn find_listening_address(&self, addresses: BTreeSet<String>) -> Option<String> {
        let own_names = self.list_addresses();
        let own_addresses = join_all(own_names.iter().map(resolve_address)).await.concat();
        let probes = addresses.difference(&own_names).map(async |address| {
            let resolved = resolve_address(address).await;
            if resolved.iter().any(|it| own_addresses.contains(it)) {
                return None;
            }
            let attempts = resolved.iter().map(|it| timeout(PROBE_TIMEOUT, TcpStream::connect(it)));
            join_all(attempts).await.into_iter().flatten().flatten().next().map(|_| address.clone())
        });
        join_all(probes).await.into_iter().flatten().next()
    }
}

/// Returns the expected Unix time in milliseconds until which deletes are deferred, if they are now.
pub fn estimate_deferral_end_ms(node: &Node) -> Option<u64> {
    let deferral = node.topology.directory.get_topology().storage.deferral;
    deferral.estimate_end_ms(node.clock.read_time_ms())
}

pub fn get_ownership(node: &Node) -> &Ownership {
    node.topology.local.config.ownership.as_ref().expect("a node's shards have an ownership")
}

/// Runs `activation` so that it confirms this node, whose new address and directory may not be
/// recorded yet. This node then confirms the others. It also ends a deferral of deletes.
pub async fn activate_location(
    node: &Node,
    activation: impl Future<Output = Result<()>>,
) -> Result<()> {
    // This reports an unconfirmed directory.
    _ = get_ownership(node).check_location().await;
    activation.await?;
    let address = node.topology.directory.get_address(node.id).expect("a node has an address");
    let update = Update::ConfirmAddress(address.peer_address);
    node.topology.placement.submit_update(update).await.map_err(convert_placement_error)?;
    get_ownership(node).end_deferral().await
}

/// Follows the owner of object storage until it is dropped. A fenced node leads no group.
pub async fn run_ownership_monitor(node: &Node, location: Arc<Location>) {
    let (directory, placement) = (node.topology.directory.clone(), node.topology.placement.clone());
    let (metadata, ownership) = (
        Metadata {
            node_id: node.id,
            directory,
            placement,
            location: location.clone(),
            clock: node.clock.clone(),
        },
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
        run_health_monitor(node, &location),
        location.run_reports(node)
    );
}
