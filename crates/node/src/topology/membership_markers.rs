//! Keeps the consensus layer's membership markers in object storage.
//!
//! A marker is the object `memberships/CLUSTER-GROUP-TERM-INDEX`, and is never deleted. It holds only
//! a version byte, so that the puts of several nodes cannot conflict.

use std::{fmt, sync::Arc};

use async_trait::async_trait;
use lazypage_consensus::{BoxError, MarkerId, MarkerStore};
use lazypage_core::UploadPriority;
use lazypage_layers::create_object;
use lazypage_placement::Directory;
use lazypage_shard::Ownership;
use object_store::{ObjectStore, ObjectStoreExt, path::Path};

const MARKER_VERSION: u8 = 1;

pub struct MembershipMarkers {
    pub store: Arc<dyn ObjectStore>,
    pub directory: Arc<Directory>,
    pub ownership: Ownership,
}

impl fmt::Debug for MembershipMarkers {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("MembershipMarkers").finish_non_exhaustive()
    }
}

impl MembershipMarkers {
    /// Fails if the cluster has chosen its storage, and this node has another.
    async fn resolve_path(
        &self,
        MarkerId { group_id, term, index }: MarkerId,
    ) -> Result<Path, BoxError> {
        if self.directory.get_topology().storage.claim.is_some() {
            self.ownership.verify_storage().await?;
        }
        // An older disk of a cluster of an earlier release may lack the cluster's id.
        let cluster_id = self.directory.get_cluster_id().filter(|_| !self.may_lack_markers());
        let cluster_id = cluster_id.map_or(0, u128::from_be_bytes);
        Ok(format!("memberships/{cluster_id:032x}-{group_id:08x}-{term:016x}-{index:016x}").into())
    }
}

#[async_trait]
impl MarkerStore for MembershipMarkers {
    async fn store_marker(&self, id: MarkerId) -> Result<(), BoxError> {
        if !id.is_replacement() {
            // The marker of a forced copy would block the next force of its original.
            self.ownership.check_location().await?;
        }
        let (path, content) = (self.resolve_path(id).await?, vec![MARKER_VERSION]);
        Ok(create_object(&*self.store, &path, content.into(), UploadPriority::Normal).await?)
    }

    async fn has_marker(&self, id: MarkerId) -> Result<bool, BoxError> {
        match self.store.get(&self.resolve_path(id).await?).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    fn may_lack_markers(&self) -> bool {
        let topology = self.directory.get_topology();
        topology.version > 0 && topology.bootstrap_ids.is_empty()
    }
}
