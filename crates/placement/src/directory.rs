//! A node's copy of the topology.
//!
//! The copy is kept in a file, so that a restarted node finds its peers and refuses revoked devices
//! before the metadata group is available.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use atomic_write_file::AtomicWriteFile;
use lazypage_consensus::NodeId;
use tokio::sync::watch;

use crate::format::{decode_value, encode_value};
use crate::{NodeAddress, Topology};

/// The newest committed topology that this node knows, and the addresses of the nodes.
pub struct Directory {
    path: Option<PathBuf>,
    configured_nodes: BTreeMap<NodeId, NodeAddress>,
    topology: watch::Sender<Arc<Topology>>,
}

impl Directory {
    /// Reads the copy at `path`, if there is a valid one. Without `path`, nothing is stored.
    /// An address in `configured_nodes` overrides the one in the topology.
    pub fn open(path: Option<PathBuf>, configured_nodes: &[NodeAddress]) -> Arc<Self> {
        let data = path.as_ref().and_then(|path| fs::read(path).ok());
        let topology = data.and_then(|data| {
            let warn = |error: &_| tracing::warn!(?path, %error, "ignoring the stored topology");
            decode_value::<Topology>(&data).inspect_err(warn).ok()
        });
        Arc::new(Self {
            path,
            configured_nodes: configured_nodes.iter().map(|it| (it.id, it.clone())).collect(),
            topology: watch::Sender::new(Arc::new(topology.unwrap_or_default())),
        })
    }

    /// Returns the topology.
    pub fn get_topology(&self) -> Arc<Topology> {
        self.topology.borrow().clone()
    }

    /// Watches the topology.
    pub fn watch_topology(&self) -> watch::Receiver<Arc<Topology>> {
        self.topology.subscribe()
    }

    /// Returns the addresses of `node_id`.
    pub fn get_address(&self, node_id: NodeId) -> Option<NodeAddress> {
        let get_recorded = || Some(self.topology.borrow().nodes.get(&node_id)?.address.clone());
        self.configured_nodes.get(&node_id).cloned().or_else(get_recorded)
    }

    /// Returns whether the tokens of `device` are refused.
    pub fn is_device_revoked(&self, device: &str) -> bool {
        self.topology.borrow().revoked_devices.contains(device)
    }

    /// Lists the members of the cluster, or the configured nodes while no topology is known.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        let topology = self.topology.borrow();
        match topology.version {
            0 => self.configured_nodes.keys().copied().collect(),
            _ => topology.nodes.keys().copied().collect(),
        }
    }

    /// Adopts `topology`, which must be committed, if it is newer.
    pub(crate) fn update_topology(&self, topology: Arc<Topology>) {
        self.topology.send_if_modified(|current| {
            let is_newer = topology.version > current.version;
            if is_newer {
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

fn replace_file(path: &Path, data: &[u8]) -> io::Result<()> {
    let mut file = AtomicWriteFile::open(path)?;
    file.write_all(data)?;
    file.commit()
}
