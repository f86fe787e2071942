//! Membership markers in memory.

use std::collections::BTreeSet;

use async_trait::async_trait;
use parking_lot::Mutex;

use crate::{BoxError, MarkerId, MarkerStore};

/// A [`MarkerStore`] for the hosts of one cluster.
#[derive(Debug, Default)]
pub struct MemoryMarkerStore(Mutex<BTreeSet<MarkerId>>);

#[async_trait]
impl MarkerStore for MemoryMarkerStore {
    async fn store_marker(&self, id: MarkerId) -> Result<(), BoxError> {
        self.0.lock().insert(id);
        Ok(())
    }

    async fn has_marker(&self, id: MarkerId) -> Result<bool, BoxError> {
        Ok(self.0.lock().contains(&id))
    }

    fn may_lack_markers(&self) -> bool {
        false
    }
}
