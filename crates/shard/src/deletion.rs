//! Deleting a volume recoverably, undeleting it, and purging it.
//!
//! Invariant: if the newest checkpoint has a volume as deleted, without an undelete in progress,
//! the volume has no later commit. A rebuild therefore keeps its id and its leases.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use lazypage_core::{Result, TransactionId, VolumeId, wire::DeletedVolume};
use tokio::time::timeout;

use crate::{
    NameClaim, Shard,
    command::{Operation, VolumeOperation},
    shard::convert_to_millis,
    state::{Deletion, ShardHeader, Volume},
};

/// A deletion waits this long for its checkpoint. It needs none to take effect.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(2);

/// Sorts `volumes` of the shard with `header` in the order of their deletion, which the wall clock
/// does not give. Volumes that are not deleted come first.
pub(crate) fn sort_by_deletion(header: &ShardHeader, volumes: &mut [Arc<Volume>]) {
    // Release 0.2.0 adopted a deletion with the clock of the lost cluster.
    let adopted_volumes = header.rebuild_report.iter().flat_map(|it| &it.deleted_volumes);
    let adopted_ids = BTreeSet::from_iter(adopted_volumes.map(|volume| volume.id));
    let rebuild_time_ms = header.rebuild_report.as_ref().and_then(|it| it.checkpoint_time_ms);
    volumes.sort_by_key(|volume| {
        let time = volume.deletion.as_ref()?.time;
        let is_adopted = adopted_ids.contains(&volume.head.snapshot.volume_id)
            && Some(time.wall_ms) <= rebuild_time_ms;
        Some((!is_adopted, time.clock_ms, time.wall_ms))
    });
}

impl Shard {
    /// Hides a volume and frees its name, once for each `transaction_id`. It is purged after
    /// [`crate::ShardConfig::deleted_volume_retention`]. `device` is recorded as the deleter.
    pub async fn delete_volume(
        &self,
        volume_id: VolumeId,
        transaction_id: TransactionId,
        device: &str,
    ) -> Result<()> {
        let retention_ms = convert_to_millis(self.config.deleted_volume_retention);
        let operation = VolumeOperation::Delete { device: device.to_owned(), retention_ms };
        self.propose_operation(Operation::Deduplicated(transaction_id, volume_id, operation))
            .await?;
        _ = timeout(CHECKPOINT_TIMEOUT, self.request_checkpoint()).await;
        Ok(())
    }

    /// Gives a deleted volume its name again, once for each `transaction_id`. It needs object
    /// storage, and fails with `VolumeExists` if the name is taken.
    pub async fn undelete_volume(
        &self,
        volume_id: VolumeId,
        transaction_id: TransactionId,
    ) -> Result<()> {
        self.undelete_claimed_volume(volume_id, transaction_id, async { Ok(NameClaim::default()) })
            .await
    }

    /// Like [`Self::undelete_volume`]. `claim_name` obtains the name from its home shard.
    pub async fn undelete_claimed_volume(
        &self,
        volume_id: VolumeId,
        transaction_id: TransactionId,
        claim_name: impl Future<Output = Result<NameClaim>>,
    ) -> Result<()> {
        if let Some(result) = self.lock_state().find_admin_result(transaction_id) {
            return result;
        }
        let NameClaim { fence: name_fence, retired_id, .. } = claim_name.await?;
        if let Some(retired_id) = retired_id
            && !self.lock_state().get_stored_volume(volume_id)?.has_had_id(retired_id)
        {
            self.propose_to_volume(volume_id, VolumeOperation::RecordNamesake).await?;
        }
        self.propose_to_volume(volume_id, VolumeOperation::BeginUndelete(transaction_id)).await?;
        self.run_unless_storage_fails(self.request_checkpoint()).await?;
        self.run_unless_storage_fails(self.confirm_storage_owner()).await?;
        let operation = VolumeOperation::FinishUndelete(transaction_id);
        let operation = match name_fence {
            Some(fence) => Operation::Fenced(fence, transaction_id, volume_id, operation),
            None => Operation::Deduplicated(transaction_id, volume_id, operation),
        };
        self.propose_operation(operation).await.map(drop)
    }

    /// Destroys a volume, deleted or not, if it exists. Its objects go after the next checkpoint.
    pub async fn purge_volume(&self, volume_id: VolumeId) -> Result<()> {
        self.propose_operation(Operation::PurgeVolume(volume_id)).await.map(drop)
    }

    /// Returns whether the volume `volume_id`, deleted or not, exists and has or had `name`.
    pub fn has_stored_volume(&self, volume_id: VolumeId, name: &str) -> bool {
        self.lock_state().get_stored_volume(volume_id).is_ok_and(|volume| *volume.name == *name)
    }

    /// On the leader, describes the deleted volumes in the order of their deletion.
    pub fn list_deleted_volumes(&self) -> Result<Vec<DeletedVolume>> {
        let clock_ms = self.read_clock(self.get_serving_term()?);
        let wall_ms = (self.config.wall_clock.0)();
        let state = self.lock_state();
        let mut volumes =
            Vec::from_iter(state.iter_volumes().filter(|it| it.deletion.is_some()).cloned());
        sort_by_deletion(&state.header, &mut volumes);
        let volumes = volumes.iter().filter_map(|volume| Some((volume, volume.deletion.as_ref()?)));
        let describe_volume = |(volume, deletion): (&Arc<Volume>, &Deletion)| DeletedVolume {
            info: volume.get_info(),
            deleted_by: deletion.device.clone(),
            deleted_at_ms: deletion.time.wall_ms,
            purge_at_ms: wall_ms.saturating_add(deletion.deadline_ms.saturating_sub(clock_ms)),
        };
        Ok(volumes.map(describe_volume).collect())
    }
}
