//! Keeps the consensus layer's membership markers in object storage.
//!
//! A marker is the object `memberships/CLUSTER-GROUP-TERM-INDEX`, and is never deleted. It holds only
//! a version byte, so that the puts of several nodes cannot conflict.
//! A claim of a resumption is `memberships/CLUSTER-GROUP-nodeID-INCARNATION`, and also holds its nonce.

use std::{fmt, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use lazypage_consensus::{BoxError, GroupId, MarkerId, MarkerStore, ResumptionClaim};
use lazypage_core::UploadPriority;
use lazypage_layers::create_object;
use lazypage_placement::Directory;
use lazypage_shard::Ownership;
use lazypage_store::AbsenceRule;
use object_store::{GetOptions, ObjectStore, path::Path};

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
    async fn resolve_prefix(&self, group_id: GroupId) -> Result<String, BoxError> {
        if self.directory.get_topology().storage.claim.is_some() {
            self.ownership.verify_storage().await?;
        }
        // An older disk of a cluster of an earlier release may lack the cluster's id.
        let cluster_id = self.directory.get_cluster_id().filter(|_| !self.may_lack_markers());
        let cluster_id = cluster_id.map_or(0, u128::from_be_bytes);
        Ok(format!("memberships/{cluster_id:032x}-{group_id:08x}"))
    }

    async fn resolve_path(&self, id: MarkerId) -> Result<Path, BoxError> {
        let prefix = self.resolve_prefix(id.group_id).await?;
        Ok(format!("{prefix}-{:016x}-{:016x}", id.term, id.index).into())
    }

    async fn read_object(&self, path: &Path, rule: AbsenceRule) -> Result<Option<Bytes>, BoxError> {
        let mut options = GetOptions::default();
        options.extensions.insert(rule);
        match self.store.get_opts(path, options).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => Ok(Some(result?.bytes().await?)),
        }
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
        let path = self.resolve_path(id).await?;
        Ok(self.read_object(&path, AbsenceRule::AllLiveStores).await?.is_some())
    }

    async fn has_marker_on_any_disk(&self, id: MarkerId) -> Result<bool, BoxError> {
        let path = self.resolve_path(id).await?;
        Ok(self.read_object(&path, AbsenceRule::AllStores).await?.is_some())
    }

    async fn claim_resumption(&self, claim: ResumptionClaim) -> Result<bool, BoxError> {
        let ResumptionClaim { era_end, node_id, incarnation, nonce } = claim;
        let prefix = self.resolve_prefix(era_end.group_id).await?;
        let path = format!("{prefix}-node{node_id}-{incarnation:016x}").into();
        let era_end_path = self.resolve_path(era_end).await?;
        let (era_end, stored_claim) = tokio::try_join!(
            self.read_object(&era_end_path, AbsenceRule::AllButOneDomain),
            self.read_object(&path, AbsenceRule::AllButOneDomain),
        )?;
        let content = Bytes::from([&[MARKER_VERSION][..], &nonce.to_le_bytes()].concat());
        if era_end.is_some() || stored_claim.is_some_and(|stored| stored != content) {
            return Ok(false);
        }
        create_object(&*self.store, &path, content, UploadPriority::Normal).await?;
        tracing::info!(?claim, "rejoining with a majority, since the log is current");
        Ok(true)
    }

    fn may_lack_markers(&self) -> bool {
        let topology = self.directory.get_topology();
        topology.version > 0 && topology.bootstrap_ids.is_empty()
    }
}
