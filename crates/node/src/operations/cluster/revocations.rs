//! Keeps the topology's revoked devices and their records in object storage in step.
//!
//! The topology decides. A change is committed there first, and is acknowledged once object storage
//! has it too. A topology may lack stored revocations after a rebuild, a force or a restore, so each
//! process imports them. An import never restores a device.

use std::time::Duration;

use lazypage_consensus::get_first_term_of_era;
use lazypage_core::Result;
use lazypage_placement::{Change, METADATA_GROUP_ID, Topology, Update};
use lazypage_shard::RevocationListing;
use tokio::time::sleep;

use super::ownership::get_ownership;
use crate::{
    node::Node,
    topology::{ListedRevocations, convert_placement_error},
};

const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);

async fn submit_update(node: &Node, update: Update) -> Result<()> {
    node.topology.placement.submit_update(update).await.map_err(convert_placement_error)
}

async fn retry_until_success<T, Step: Future<Output = Result<T>>>(
    start_step: impl Fn() -> Step,
) -> T {
    let mut interval = MIN_RETRY_INTERVAL;
    loop {
        if let Ok(value) = start_step().await {
            return value;
        }
        sleep(interval).await;
        interval = MAX_RETRY_INTERVAL.min(interval * 2);
    }
}

/// Imports the stored revocations at the start and after each force, until it is dropped.
pub async fn follow_revocations(node: &Node) {
    let mut topology = node.topology.directory.watch_topology();
    if topology.borrow().storage.claim.is_none() {
        // The node serves meanwhile, also on the storage of another cluster.
        retry_until_success(|| async {
            let _import_guard = node.topology.import_lock.lock().await;
            let result = list_stored_revocations(node).await;
            if result.is_err() && has_every_revocation(node).await? {
                let listed = ListedRevocations { era: 0, devices: Default::default() };
                *node.topology.listed_revocations.write() = Some(listed);
            }
            result
        })
        .await;
        _ = topology.wait_for(|it| it.storage.claim.is_some()).await.map(drop);
    }
    loop {
        let listing = retry_until_success(|| import_revocations(node)).await;
        let complete_records = async {
            retry_until_success(|| store_missing_records(node, &listing)).await;
            std::future::pending().await
        };
        tokio::select! {
            () = complete_records => {}
            _ = async { topology.wait_for(|it| !it.revocations.is_imported).await.map(drop) } => {}
        }
    }
}

/// Returns whether this is a cluster of release 0.2.0 that was neither rebuilt nor forced. Its current
/// topology has every revocation.
async fn has_every_revocation(node: &Node) -> Result<bool> {
    if !get_ownership(node).is_upgraded_first_owner().await {
        return Ok(false);
    }
    refresh_topology(node).await?;
    let status =
        node.topology.placement.get_cluster_status().await.map_err(convert_placement_error)?;
    let leader = status.find_leader(METADATA_GROUP_ID);
    Ok(leader.is_some_and(|(_, replica)| get_first_term_of_era(replica.status.term) == 0))
}

/// Lists the stored revocations, and makes this node refuse those devices.
async fn list_stored_revocations(node: &Node) -> Result<RevocationListing> {
    let era = node.topology.directory.get_topology().get_era();
    let listing = get_ownership(node).get_revocations().list_devices().await?;
    let listed = ListedRevocations { era, devices: listing.devices.clone() };
    *node.topology.listed_revocations.write() = Some(listed);
    Ok(listing)
}

/// Commits the stored revocations to the topology.
pub async fn import_revocations(node: &Node) -> Result<RevocationListing> {
    get_ownership(node).verify_storage().await?;
    let _import_guard = node.topology.import_lock.lock().await;
    let listing = list_stored_revocations(node).await?;
    let (devices, max_sequence) = (listing.devices.clone(), listing.max_sequence);
    submit_update(node, Update::ImportRevocations { devices, max_sequence }).await?;
    *node.topology.listed_revocations.write() = None;
    Ok(listing)
}

/// Stores the changes of release 0.1.0, and those whose command was interrupted.
async fn store_missing_records(node: &Node, listing: &RevocationListing) -> Result<()> {
    let revocations = get_ownership(node).acquire_revocations().await?;
    let listed_devices = listing.devices.keys().cloned().collect();
    if node.topology.directory.get_topology().revoked_devices != listed_devices {
        raise_sequence(node).await?;
        let topology = node.topology.directory.get_topology();
        for device in topology.revoked_devices.symmetric_difference(&listed_devices) {
            let is_revoked = topology.revoked_devices.contains(device);
            revocations.store_record(device, topology.revocations.sequence, is_revoked).await?;
        }
    }
    revocations.delete_superseded_records(listing).await;
    get_ownership(node).mark_revocations_complete().await
}

/// Raises the sequence to the Unix time. Changes then outrank the stored records even if the
/// topology was rolled back and has not imported them yet.
pub async fn raise_sequence(node: &Node) -> Result<()> {
    submit_update(node, Update::RaiseRevocationSequence(node.clock.read_time_ms())).await
}

/// Makes object storage agree with the topology about `device`. It reads the topology and not the
/// request, so that a delayed duplicate cannot undo a later change.
pub async fn store_revocation_state(node: &Node, device: &str) -> Result<()> {
    raise_sequence(node).await?;
    let revocations = get_ownership(node).acquire_revocations().await?;
    let topology = node.topology.directory.get_topology();
    let is_revoked = topology.revoked_devices.contains(device);
    revocations.store_record(device, topology.revocations.sequence, is_revoked).await
}

/// Fails if `devices` exceed the limits on the number or the names of revoked devices.
pub fn check_revocable(devices: &[String]) -> Result<()> {
    let mut topology = Topology::default();
    let mut changes = devices.iter().cloned().map(Change::RevokeDevice);
    changes.try_for_each(|change| topology.apply_change(change)).map_err(convert_placement_error)
}

/// Brings this node's topology up to date.
pub async fn refresh_topology(node: &Node) -> Result<()> {
    submit_update(node, Update::Refresh).await
}

/// Returns the devices that are refused now, in order.
pub async fn list_revoked_devices(node: &Node) -> Result<Vec<String>> {
    refresh_topology(node).await?;
    let listed = node.topology.listed_revocations.read().as_ref().map(|it| it.devices.clone());
    let mut devices = node.topology.directory.get_topology().revoked_devices.clone();
    devices.extend(listed.unwrap_or_default().into_keys());
    Ok(devices.into_iter().filter(|device| node.topology.is_device_revoked(device)).collect())
}
