//! Membership markers in memory.

use std::collections::{BTreeMap, BTreeSet};

use async_trait::async_trait;
use parking_lot::Mutex;

use crate::{BoxError, MarkerId, MarkerStore, NodeId};

/// A [`MarkerStore`] for the hosts of one cluster.
#[derive(Debug, Default)]
pub struct MemoryMarkerStore(Mutex<BTreeMap<MarkerId, BTreeSet<NodeId>>>);

#[async_trait]
impl MarkerStore for MemoryMarkerStore {
    async fn store_marker(&self, id: MarkerId, node_ids: BTreeSet<NodeId>) -> Result<(), BoxError> {
        self.0.lock().entry(id).or_insert(node_ids);
        Ok(())
    }

    async fn load_marker(&self, id: MarkerId) -> Result<Option<BTreeSet<NodeId>>, BoxError> {
        Ok(self.0.lock().get(&id).cloned())
    }

    fn may_lack_markers(&self) -> bool {
        false
    }
}
