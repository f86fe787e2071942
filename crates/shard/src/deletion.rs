//! Deleting a volume recoverably, undeleting it, and purging it.
//!
//! Invariant: if the newest checkpoint has a volume as deleted, without an undelete in progress,
//! the volume has no later commit. A rebuild therefore keeps its id and its leases.

use std::{sync::Arc, time::Duration};

use lazypage_core::{Result, TransactionId, VolumeId, wire::DeletedVolume};
use tokio::time::timeout;

use crate::{
    Shard,
    command::{Operation, VolumeOperation},
    shard::convert_to_millis,
    state::{Deletion, Volume},
};

/// A deletion waits this long for its checkpoint. It needs none to take effect.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(2);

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
        if let Some(result) = self.lock_state().find_admin_result(transaction_id) {
            return result;
        }
        self.propose_to_volume(volume_id, VolumeOperation::BeginUndelete(transaction_id)).await?;
        self.request_checkpoint().await?;
        self.confirm_storage_owner().await?;
        let operation = VolumeOperation::FinishUndelete(transaction_id);
        let operation = Operation::Deduplicated(transaction_id, volume_id, operation);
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
        let mut volumes: Vec<_> = (state.iter_volumes())
            .filter_map(|volume| Some((volume, volume.deletion.as_ref()?)))
            .collect();
        volumes.sort_by_key(|(_, deletion)| (deletion.time.wall_ms, deletion.time.clock_ms));
        let describe_volume = |(volume, deletion): (&Arc<Volume>, &Deletion)| DeletedVolume {
            info: volume.get_info(),
            deleted_by: deletion.device.clone(),
            deleted_at_ms: deletion.time.wall_ms,
            purge_at_ms: wall_ms.saturating_add(deletion.deadline_ms.saturating_sub(clock_ms)),
        };
        Ok(volumes.into_iter().map(describe_volume).collect())
    }
}
