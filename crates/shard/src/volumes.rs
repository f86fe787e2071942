//! Creating and finding volumes.

use lazypage_core::{
    PageSize, Result, TransactionId, VolumeId,
    limits::check_name,
    wire::{VolumeInfo, VolumeRef},
};
use tokio::sync::watch;

use crate::{
    Shard, VolumeHead,
    command::{Operation, VolumeOperation},
    shard::convert_to_millis,
    state::select_first_slot,
};

impl Shard {
    /// Resolves a name in the applied state: `VolumeNotFound` or `VolumeRecreated` may be stale.
    pub fn resolve_volume(&self, volume: &VolumeRef) -> Result<VolumeHead> {
        Ok(self.lock_state().resolve_volume(volume)?.head)
    }

    /// Returns the applied head.
    pub fn get_head(&self, volume_id: VolumeId) -> Result<VolumeHead> {
        Ok(self.lock_state().get_volume(volume_id)?.head)
    }

    /// Watches the applied head. The channel closes when the volume is deleted.
    pub fn watch_head(&self, volume_id: VolumeId) -> Result<watch::Receiver<VolumeHead>> {
        self.group.get_state_machine().watch_head(volume_id)
    }

    /// Describes a volume in the applied state. `leader` is left empty.
    pub fn get_volume_info(&self, volume_id: VolumeId) -> Result<VolumeInfo> {
        Ok(self.lock_state().get_volume(volume_id)?.get_info())
    }

    /// Describes the named volumes in the applied state. `leader` is left empty.
    pub fn list_volumes(&self) -> Vec<VolumeInfo> {
        let state = self.lock_state();
        let named = state.iter_volumes().filter(|volume| volume.is_named());
        named.map(|volume| volume.get_info()).collect()
    }

    /// Creates a volume. Repeating the call with the same `volume_id` has no effect.
    pub async fn create_volume(
        &self,
        name: &str,
        volume_id: VolumeId,
        page_size: PageSize,
        is_importing: bool,
    ) -> Result<()> {
        self.propose_creation(name, volume_id, page_size, is_importing, false).await
    }

    /// Creates an importing volume whose file is an export of `name` in another cluster.
    pub async fn create_volume_for_restore(
        &self,
        name: &str,
        volume_id: VolumeId,
        page_size: PageSize,
    ) -> Result<()> {
        self.propose_creation(name, volume_id, page_size, true, true).await
    }

    async fn propose_creation(
        &self,
        name: &str,
        volume_id: VolumeId,
        page_size: PageSize,
        is_importing: bool,
        is_restore: bool,
    ) -> Result<()> {
        check_name(name)?;
        // A cluster that does not own its object storage gets no volume, and so takes no commit.
        let term = self.get_serving_term()?;
        if self.lock_state().header.generation.is_none() {
            self.ensure_generation(term).await?;
        }
        let import_timeout_ms = is_importing.then(|| convert_to_millis(self.config.upload_timeout));
        let operation = Operation::CreateVolume {
            id: volume_id,
            first_slot: if is_importing { select_first_slot(volume_id) } else { 0 },
            name: name.into(),
            page_size,
            import_timeout_ms,
            is_restore,
        };
        self.propose_operation(operation).await.map(drop)
    }

    /// Sets [`VolumeHead::minimum_user_version`], once for each `transaction_id`.
    pub async fn set_minimum_user_version(
        &self,
        volume_id: VolumeId,
        transaction_id: TransactionId,
        user_version: Option<i32>,
    ) -> Result<()> {
        let operation = VolumeOperation::SetMinimumUserVersion(user_version);
        let operation = Operation::Deduplicated(transaction_id, volume_id, operation);
        self.propose_operation(operation).await.map(drop)
    }
}
