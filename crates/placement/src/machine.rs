//! The state machine of the metadata group. A command, and a snapshot, is a whole topology.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use lazypage_consensus::{BoxError, LogPosition, SnapshotFuture, StateMachine};
use parking_lot::Mutex;

use crate::format::{decode_topology, encode_value};
use crate::{Directory, Topology};

pub(crate) struct MetadataMachine {
    directory: Arc<Directory>,
    topology: Mutex<Arc<Topology>>,
}

impl MetadataMachine {
    pub fn new(directory: Arc<Directory>) -> Self {
        Self { directory, topology: Mutex::default() }
    }

    /// Adopts `topology` if its version is higher, so that each version has one content.
    fn adopt_topology(&self, topology: Arc<Topology>) -> bool {
        let mut current = self.topology.lock();
        let is_newer = topology.version > current.version;
        if is_newer {
            *current = topology.clone();
            self.directory.update_topology(topology);
        }
        is_newer
    }
}

#[async_trait]
impl StateMachine for MetadataMachine {
    /// Whether the topology was adopted.
    type Response = bool;
    type LoadedSnapshot = Arc<Topology>;

    fn apply(&self, command: Bytes, position: LogPosition) -> bool {
        // Skipping a command would let this replica diverge. The panic stops it instead.
        let mut topology =
            Arc::new(decode_topology(&command).expect("this version can read the metadata log"));
        // The first command of an era. Those of earlier releases must be replayed as they were.
        if topology.get_era() < position.get_era() && command[0] >= 3 {
            let newest =
                std::cmp::max_by_key(self.topology.lock().clone(), topology, |it| it.version);
            topology = newest.enter_era(position.get_era());
        }
        self.adopt_topology(topology)
    }

    fn build_snapshot(&self, _: LogPosition) -> SnapshotFuture {
        Box::pin(std::future::ready(Ok(encode_value(&*self.topology.lock()))))
    }

    async fn load_snapshot(&self, snapshot: Bytes) -> Result<Arc<Topology>, BoxError> {
        Ok(Arc::new(decode_topology(&snapshot)?))
    }

    fn install_snapshot(&self, topology: Arc<Topology>, _: LogPosition) {
        self.adopt_topology(topology);
    }
}
