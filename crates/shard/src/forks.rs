//! Forking a volume. `state/forks.rs` has the command.

use lazypage_core::{
    LeaseId, Lsn, Result, VolumeId, error,
    limits::check_name,
    wire::{SnapshotInfo, VolumeInfo},
};

use crate::{
    NameClaim, Shard,
    command::{Fork, Operation, VolumeOperation},
};

/// The lease of an interrupted fork expires after this time.
const LEASE_DURATION_MS: u64 = 10 * 60 * 1000;

/// The arguments of [`Shard::fork_volume`].
#[derive(Clone, Copy, Debug)]
pub struct ForkRequest<'a> {
    /// A volume of this shard.
    pub parent_id: VolumeId,
    /// A retained snapshot of the parent, by default its head.
    pub lsn: Option<Lsn>,
    /// The id of the fork. Repeating the request with the same id has no effect.
    pub id: VolumeId,
    /// The name of the fork.
    pub name: &'a str,
    /// The device name of the token.
    pub device: &'a str,
    /// Whether the token lists `name`, so that a reuse of the name would refuse it.
    pub has_named_token: bool,
    /// Holds the parent's head during the flush. It must differ between attempts.
    pub lease_id: LeaseId,
}

impl Shard {
    /// Creates a volume that shares the stored pages of a snapshot. A snapshot
    /// that is not yet flushed needs object storage.
    pub async fn fork_volume(
        &self,
        request: ForkRequest<'_>,
        claim_name: impl Future<Output = Result<NameClaim>>,
    ) -> Result<()> {
        let ForkRequest { parent_id, lease_id, .. } = request;
        check_name(request.name)?;
        if self.lock_state().has_created_volume(request.id, request.name)? {
            return Ok(());
        }
        if let Some(lsn) = request.lsn {
            let snapshot = self.open_snapshot(parent_id, lsn).await?.get_info();
            return self.propose_fork(request, snapshot, claim_name).await;
        }
        let operation = VolumeOperation::TakeLease {
            lease_id,
            device: request.device.to_owned(),
            duration_ms: LEASE_DURATION_MS,
            released: Vec::new(),
            slot_owner: None,
        };
        let head = self.propose_operation(Operation::Volume(parent_id, operation)).await?;
        let head = head.ok_or_else(|| error!(Internal, "a lease has no snapshot"))?;
        let result = self.propose_fork(request, head, claim_name).await;
        _ = self.release_leases(parent_id, vec![lease_id]).await;
        result
    }

    async fn propose_fork(
        &self,
        ForkRequest { id, name, device, has_named_token, .. }: ForkRequest<'_>,
        parent: SnapshotInfo,
        claim_name: impl Future<Output = Result<NameClaim>>,
    ) -> Result<()> {
        let flushed_lsn = self.lock_state().get_volume(parent.volume_id)?.manifest.get_last_lsn();
        if flushed_lsn < parent.id.lsn {
            self.run_unless_storage_fails(self.flush_intact_tails()).await?;
        }
        let NameClaim { fence: name_fence, is_reused, retired_id, .. } = claim_name.await?;
        let mut lineage =
            self.lock_state().get_volume(parent.volume_id)?.build_fork_lineage(parent.id.lsn);
        lineage.replaced_id = retired_id;
        let lineage =
            self.complete_lineage(lineage, (name, is_reused), has_named_token.then_some(device));
        let (name, device) = (name.to_owned(), device.to_owned());
        let fork = Box::new(Fork { id, name, parent, device, name_fence, lineage });
        self.propose_operation(Operation::ForkVolume(fork)).await.map(drop)
    }

    /// Describes the volumes, deleted or not, that descend from the volume `volume_id`.
    pub fn list_forks(&self, volume_id: VolumeId) -> Result<Vec<VolumeInfo>> {
        let state = self.lock_state();
        let forks = state.iter_forks(state.get_stored_volume(volume_id)?);
        Ok(forks.map(|fork| fork.get_info()).collect())
    }
}
