//! A node's copy of the topology.
//!
//! The copy is kept in a file, so that a restarted node finds its peers and refuses revoked devices
//! before the metadata group is available.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use atomic_write_file::AtomicWriteFile;
use lazypage_consensus::{Host, NodeId};
use parking_lot::Mutex;
use tokio::sync::{SetOnce, watch};

use crate::format::{decode_topology, encode_value, is_from_later_release};
use crate::{Error, MAX_CLUSTER_VERSION, NodeAddress, Topology};

/// The newest committed topology that this node knows, and the addresses of the nodes.
pub struct Directory {
    path: Option<PathBuf>,
    /// A peer is removed from these when it reports new addresses.
    configured_nodes: Mutex<BTreeMap<NodeId, NodeAddress>>,
    topology: watch::Sender<Arc<Topology>>,
    /// The highest topology version in a peer's request, and the last peer that has sent it.
    pub(crate) newest_peer: watch::Sender<(u64, NodeId)>,
    log: OnceLock<LogIdentity>,
    pub(crate) max_cluster_version: u32,
    /// Why the node must stop.
    pub(crate) failure: SetOnce<Error>,
}

/// What the node's write-ahead log held when the node started.
struct LogIdentity {
    node_id: NodeId,
    cluster_id: Option<[u8; 16]>,
    has_groups: bool,
}

impl Directory {
    /// Reads the copy at `path`, if there is a valid one. Without `path`, nothing is stored.
    /// An address in `configured_nodes` overrides the one in the topology, until that one changes.
    pub fn open(path: Option<PathBuf>, configured_nodes: &[NodeAddress]) -> Arc<Self> {
        Self::open_with_max_version(path, configured_nodes, MAX_CLUSTER_VERSION)
    }

    /// Like [`Self::open`], for a node that supports the cluster versions up to `max_cluster_version`.
    pub fn open_with_max_version(
        path: Option<PathBuf>,
        configured_nodes: &[NodeAddress],
        max_cluster_version: u32,
    ) -> Arc<Self> {
        let failure = SetOnce::new();
        let data = path.as_ref().and_then(|path| fs::read(path).ok());
        let topology = data.and_then(|data| {
            let report_error = |error: &Error| {
                if is_from_later_release(&data) {
                    _ = failure.set(Error::Refused(format!("a later release has written the file `topology`; upgrade this node: {error}")));
                } else {
                    tracing::warn!(?path, %error, "ignoring the stored topology");
                }
            };
            decode_topology(&data).inspect_err(report_error).ok()
        });
        let directory = Arc::new(Self {
            path,
            configured_nodes: Mutex::new(
                configured_nodes.iter().map(|it| (it.id, it.clone())).collect(),
            ),
            newest_peer: watch::Sender::default(),
            log: OnceLock::new(),
            topology: watch::Sender::new(Arc::new(topology.unwrap_or_default())),
            max_cluster_version,
            failure,
        });
        _ = directory.check_cluster_version(directory.get_topology().cluster_version);
        directory
    }

    /// Fails if the node must not run, as in a cluster whose version it does not support.
    pub fn check_failure(&self) -> Result<(), Error> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    /// Fails, and makes the node stop, if it does not support `version`, which its cluster has.
    pub(crate) fn check_cluster_version(&self, version: u32) -> Result<(), Error> {
        let max_version = self.max_cluster_version;
        if version <= max_version {
            return Ok(());
        }
        let error = Error::Refused(format!(
            "the cluster version is {version}, and this release supports only {max_version}; upgrade this node"
        ));
        _ = self.failure.set(error.clone());
        Err(error)
    }

    /// Fails if the log of `host` belongs to another cluster than the stored topology.
    pub(crate) fn attach_log(&self, host: &Host) -> Result<(), Error> {
        let (node_id, cluster_id) = (host.get_node_id(), host.get_cluster_id());
        if cluster_id.zip(self.get_topology().cluster_id).is_some_and(|(log, file)| log != file) {
            return Err(Error::Refused(format!(
                "the log and the file `topology` of node {node_id} belong to different clusters"
            )));
        }
        let has_groups = !host.list_stored_groups().is_empty();
        self.log.get_or_init(|| LogIdentity { node_id, cluster_id, has_groups });
        Ok(())
    }

    /// Returns the id of the node's cluster, if its topology or its log has one.
    pub fn get_cluster_id(&self) -> Option<[u8; 16]> {
        self.topology.borrow().cluster_id.or_else(|| self.log.get()?.cluster_id)
    }

    /// Returns whether the node has a topology or a log, and so belongs to some cluster.
    pub(crate) fn has_cluster_data(&self) -> bool {
        self.topology.borrow().version > 0 || self.log.get().is_some_and(|log| log.has_groups)
    }

    /// Returns the topology.
    pub fn get_topology(&self) -> Arc<Topology> {
        self.topology.borrow().clone()
    }

    /// Returns whether this node may write the fields that the cluster version `version` has added.
    pub fn has_cluster_version(&self, version: u32) -> bool {
        self.topology.borrow().cluster_version >= version
    }

    /// Returns whether no peer is known to have a newer topology, which may revoke a device.
    pub fn has_newest_topology(&self) -> bool {
        let peer_version = self.newest_peer.borrow().0;
        self.topology.borrow().version >= peer_version
    }

    /// Records that the topology of `node_id` has `version`, which is above this node's.
    pub(crate) fn record_peer_version(&self, node_id: NodeId, version: u64) {
        self.newest_peer.send_if_modified(|newest| {
            let is_newest = version >= newest.0;
            *newest = if is_newest { (version, node_id) } else { *newest };
            is_newest
        });
    }

    /// Watches the topology.
    pub fn watch_topology(&self) -> watch::Receiver<Arc<Topology>> {
        self.topology.subscribe()
    }

    /// Returns the addresses of `node_id`.
    pub fn get_address(&self, node_id: NodeId) -> Option<NodeAddress> {
        let get_recorded = || Some(self.topology.borrow().nodes.get(&node_id)?.address.clone());
        let configured = self.configured_nodes.lock().get(&node_id).cloned();
        configured.or_else(get_recorded)
    }

    /// Returns whether the tokens of `device` are refused.
    pub fn is_device_revoked(&self, device: &str) -> bool {
        self.topology.borrow().revoked_devices.contains(device)
    }

    /// Lists the members of the cluster, or the configured nodes while no topology is known.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        let topology = self.topology.borrow();
        match topology.version {
            0 => self.list_configured_nodes().into_iter().collect(),
            _ => topology.nodes.keys().copied().collect(),
        }
    }

    pub(crate) fn list_configured_nodes(&self) -> BTreeSet<NodeId> {
        self.configured_nodes.lock().keys().copied().collect()
    }

    /// Adopts `topology`, which must be committed, if it is newer and of the same cluster.
    pub(crate) fn update_topology(&self, topology: Arc<Topology>) {
        self.topology.send_if_modified(|current| {
            let cluster_id = current.cluster_id.or_else(|| self.log.get()?.cluster_id);
            let is_newer = topology.version > current.version
                && cluster_id.zip(topology.cluster_id).is_none_or(|(own, other)| own == other);
            if is_newer {
                _ = self.check_cluster_version(topology.cluster_version);
                self.configured_nodes.lock().retain(|id, _| {
                    self.log.get().is_none_or(|log| log.node_id == *id)
                        || !has_moved(*id, current, &topology)
                });
                *current = topology;
            }
            is_newer
        });
    }

    /// Writes the current topology to the file. Calls must not overlap.
    #[allow(clippy::disallowed_methods, reason = "the simulation does not reach it")]
    pub(crate) async fn save_topology(&self) -> io::Result<()> {
        let Some(path) = self.path.clone() else { return Ok(()) };
        let data = encode_value(&self.get_topology());
        tokio::task::spawn_blocking(move || replace_file(&path, &data)).await?
    }
}

/// Returns whether `node_id` has reported other addresses than it had reported before.
fn has_moved(node_id: NodeId, previous: &Topology, next: &Topology) -> bool {
    let nodes = previous.nodes.get(&node_id).zip(next.nodes.get(&node_id));
    // Until an initial node's first heartbeat, its addresses are those in another node's file.
    previous.bootstrap_ids.get(&node_id) != Some(&None)
        && nodes.is_some_and(|(previous, next)| !previous.address.has_same_addresses(&next.address))
}

fn replace_file(path: &Path, data: &[u8]) -> io::Result<()> {
    let mut file = AtomicWriteFile::open(path)?;
    file.write_all(data)?;
    file.commit()
}
