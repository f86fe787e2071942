//! An operator's changes to the disk of a node that does not run.

use std::sync::Arc;

use futures::future::try_join_all;
use lazypage_consensus::Host;

use crate::format::encode_value;
use crate::{Directory, Error, METADATA_GROUP_ID, NodeAddress, Topology};

/// Writes a new cluster's first state to this node. Call it once on each of `nodes`, with the same
/// arguments, before [`crate::Placement::start`]. A node that joins later, or lost its disk, skips it.
#[allow(clippy::disallowed_methods, reason = "the simulation seeds it")]
pub async fn bootstrap_cluster(
    host: &Host,
    directory: &Directory,
    nodes: &[NodeAddress],
    shard_count: u32,
) -> Result<(), Error> {
    let mut topology = Topology::build_initial(nodes, shard_count)?;
    if directory.get_topology().version > 0 || !host.list_stored_groups().is_empty() {
        return Err(Error::Refused("this node already belongs to a cluster".into()));
    }
    topology.bootstrap_ids.entry(host.get_node_id()).and_modify(|id| *id = Some(rand::random()));
    // A sole voter needs the id to look for its membership markers.
    topology.cluster_id = (topology.nodes.len() == 1).then(rand::random);
    let local_groups = topology.groups.iter().filter(|(_, it)| it.has_host(host.get_node_id()));
    let writes = local_groups.map(|(id, it)| host.bootstrap_group(*id, it.replicas.clone()));
    try_join_all(writes).await.map_err(Error::from_cause)?;
    directory.update_topology(Arc::new(topology));
    directory.save_topology().await.map_err(Error::from_cause)
}

/// Makes this node the only voter of the metadata group. Its topology then replaces every other
/// node's, even a more recent one.
pub async fn force_metadata_group(host: &Host, directory: &Directory) -> Result<(), Error> {
    directory.attach_log(host)?;
    let topology = directory.get_topology();
    let result = host.overwrite_group(METADATA_GROUP_ID, encode_value(&topology)).await;
    directory.update_topology(topology.enter_era(result.map_err(Error::from_cause)?.get_era()));
    directory.save_topology().await.map_err(Error::from_cause)
}
