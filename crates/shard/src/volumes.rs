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
    state::{Lineage, select_first_slot},
};

/// The arguments of [`Shard::propose_creation`].
#[derive(Clone, Copy, Debug, Default)]
pub struct CreateRequest<'a> {
    /// A name whose home shard this is.
    pub name: &'a str,
    /// Repeating the request with the same id has no effect.
    pub volume_id: VolumeId,
    /// The size of each page.
    pub page_size: PageSize,
    /// The volume is hidden until its first commit.
    pub is_importing: bool,
    /// The imported file is an export of `name`, perhaps in another cluster.
    pub is_restore: bool,
    /// The restored volume accepts the access tokens of the last volume with its name.
    pub keeps_tokens: bool,
    /// The imported file is a new database, unless the import is known to be a restore.
    pub is_declared_new: bool,
    /// The creating device, if its token lists `name`. A reuse of the name does not refuse its tokens.
    pub exempt_device: Option<&'a str>,
}

impl Shard {
    /// Resolves a name in the applied state: `VolumeNotFound` or `VolumeRecreated` may be stale.
    pub fn resolve_volume(&self, volume: &VolumeRef) -> Result<VolumeHead> {
        Ok(self.lock_state().resolve_volume(volume)?.head)
    }

    /// Returns the applied head.
    pub fn get_head(&self, volume_id: VolumeId) -> Result<VolumeHead> {
        Ok(self.lock_state().get_volume(volume_id)?.head)
    }

    /// Returns the name of a volume in the applied state.
    pub fn get_volume_name(&self, volume_id: VolumeId) -> Result<String> {
        Ok(self.lock_state().get_volume(volume_id)?.name.to_string())
    }

    /// Watches the applied head. The channel closes when the volume is deleted.
    pub fn watch_head(&self, volume_id: VolumeId) -> Result<watch::Receiver<VolumeHead>> {
        self.group.get_state_machine().watch_head(volume_id)
    }

    /// Describes a volume in the applied state. `leader` is left empty.
    pub fn get_volume_info(&self, volume_id: VolumeId) -> Result<VolumeInfo> {
        Ok(self.lock_state().get_volume(volume_id)?.get_info())
    }

    /// Describes the volume `volume_id`, deleted or not, if an earlier request has created it with `name`.
    pub fn find_created_volume(&self, volume_id: VolumeId, name: &str) -> Option<VolumeInfo> {
        let state = self.lock_state();
        let volume = state.get_stored_volume(volume_id).ok();
        volume.filter(|volume| *volume.name == *name).map(|volume| volume.get_info())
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
        let request =
            CreateRequest { name, volume_id, page_size, is_importing, ..Default::default() };
        self.propose_creation(request).await
    }

    /// Like [`Self::create_volume`], with all arguments.
    pub async fn propose_creation(&self, request: CreateRequest<'_>) -> Result<()> {
        let CreateRequest { name, volume_id, page_size, is_importing, .. } = request;
        let retired_name = self.lock_state().header.find_retired_name(name).cloned();
        let replaces_commits = retired_name.as_ref().is_some_and(|it| it.has_commit);
        let is_restore = is_importing && (request.is_restore || replaces_commits);
        check_name(name)?;
        // A cluster that does not own its object storage gets no volume, and so takes no commit.
        let term = self.get_serving_term()?;
        if self.lock_state().header.generation.is_none() {
            self.ensure_generation(term).await?;
        }
        let import_timeout_ms = is_importing.then(|| convert_to_millis(self.config.upload_timeout));
        let mut lineage = Lineage::default();
        if is_importing {
            lineage.imported_at_ms = Some(0);
            lineage.is_declared_new = request.is_declared_new && !is_restore;
            lineage.replaced_id = retired_name.as_ref().map(|it| it.volume_id);
        }
        lineage = self.complete_lineage(lineage, (name, false), request.exempt_device);
        if is_restore && request.keeps_tokens {
            lineage.inherit_tokens(retired_name.as_ref());
        }
        let operation = Operation::CreateVolume {
            id: volume_id,
            first_slot: if is_importing { select_first_slot(volume_id) } else { 0 },
            name: name.into(),
            page_size,
            import_timeout_ms,
            is_restore,
            lineage,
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
