//! Membership markers in memory.

use std::collections::{BTreeMap, BTreeSet};

use async_trait::async_trait;
use parking_lot::Mutex;

use crate::{BoxError, GroupId, MarkerId, MarkerStore, NodeId, ResumptionClaim};

/// A [`MarkerStore`] for the hosts of one cluster.
#[derive(Debug, Default)]
pub struct MemoryMarkerStore {
    markers: Mutex<BTreeSet<MarkerId>>,
    /// The nonce of each claimed incarnation.
    claims: Mutex<BTreeMap<(GroupId, NodeId, u64), u64>>,
}

impl MemoryMarkerStore {
    /// Returns the number of granted resumptions.
    pub fn count_resumptions(&self) -> usize {
        self.claims.lock().len()
    }
}

#[async_trait]
impl MarkerStore for MemoryMarkerStore {
    async fn store_marker(&self, id: MarkerId) -> Result<(), BoxError> {
        self.markers.lock().insert(id);
        Ok(())
    }

    async fn has_marker(&self, id: MarkerId) -> Result<bool, BoxError> {
        Ok(self.markers.lock().contains(&id))
    }

    async fn claim_resumption(&self, claim: ResumptionClaim) -> Result<bool, BoxError> {
        let key = (claim.era_end.group_id, claim.node_id, claim.incarnation);
        Ok(!self.has_marker(claim.era_end).await?
            && *self.claims.lock().entry(key).or_insert(claim.nonce) == claim.nonce)
    }

    fn may_lack_markers(&self) -> bool {
        false
    }
}
