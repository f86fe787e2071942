//! One shard's steps in the delegation of a name. `state/names.rs` has the protocol.

use std::collections::BTreeMap;

use lazypage_core::{Result, TransactionId, VolumeId, wire::VolumeRef};
use serde::{Deserialize, Serialize};

use crate::{
    Delegation, Shard,
    command::{Operation, VolumeOperation},
    shard::convert_to_millis,
};

/// The device that `volume list --deleted` shows for [`Shard::delete_namesake`].
const REPAIR_DEVICE_NAME: &str = "lazypage-recovery";

/// The volume that has a name, with the Unix times that order it among the other holders of that name.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NameHolder {
    /// The id of the volume.
    pub volume_id: VolumeId,
    /// When it took the name from another volume. Absent for the first holder, and before cluster version 5.
    succession_time_ms: Option<u64>,
    /// The time of the checkpoint from which a rebuild has adopted it.
    checkpoint_time_ms: Option<u64>,
}

impl NameHolder {
    /// Returns whether it is known to have had the name after `other`. Their periods never overlapped.
    pub fn is_later_than(&self, other: &Self) -> bool {
        let get_times = |holder: &Self| (holder.succession_time_ms, holder.checkpoint_time_ms);
        get_times(self) > get_times(other)
    }
}

impl Shard {
    /// Describes the volume of the applied state that has `name`.
    pub fn find_name_holder(&self, name: &str) -> Option<NameHolder> {
        let state = self.lock_state();
        let volume = state.resolve_volume(&VolumeRef { name: name.to_owned(), id: None }).ok()?;
        let volume_id = volume.head.snapshot.volume_id;
        let namesakes =
            volume.list_earlier_histories().into_iter().filter(|it| it.volume_id.is_none());
        // An import takes its name with its commit.
        let import_time_ms = volume.get_import_time_ms().unwrap_or(0);
        let report = state.header.rebuild_report.as_ref();
        let report = report.filter(|report| report.volumes.iter().any(|it| it.id == volume_id));
        Some(NameHolder {
            volume_id,
            succession_time_ms: namesakes
                .filter_map(|it| it.end_time_ms)
                .max()
                .map(|it| it.max(import_time_ms)),
            checkpoint_time_ms: report.and_then(|report| report.checkpoint_time_ms),
        })
    }

    /// Returns the id of the shard.
    pub fn get_id(&self) -> u32 {
        self.id
    }

    /// Returns the applied delegation of `name`, whose home shard this is.
    pub fn get_delegation(&self, name: &str) -> Delegation {
        self.lock_state().get_delegation(name)
    }

    /// Returns the applied delegations of the names whose home shard this is.
    pub fn list_delegations(&self) -> Vec<(String, Delegation)> {
        let state = self.lock_state();
        let names = state.header.name_directory.delegations.keys();
        names.map(|name| (name.clone(), state.get_delegation(name))).collect()
    }

    /// Replaces the delegation of `name`. Fails with `Unavailable` if that no longer has the `version`
    /// of `delegation`, and with `VolumeExists` if there is a holder and a volume here has the name.
    pub async fn set_delegation(&self, name: &str, delegation: Delegation) -> Result<()> {
        let operation = Operation::SetDelegation(name.to_owned(), delegation);
        self.propose_operation(operation).await.map(drop)
    }

    /// Returns whether a volume of the applied state has `name`.
    pub fn has_named_volume(&self, name: &str) -> bool {
        self.lock_state().has_named_volume(name)
    }

    /// Returns the applied name fence.
    pub fn get_name_fence(&self) -> u64 {
        self.lock_state().header.name_directory.fence
    }

    /// Refuses from now on each command that names a volume under an earlier fence.
    pub async fn raise_name_fence(&self) -> Result<()> {
        self.propose_operation(Operation::RaiseNameFence).await.map(drop)
    }

    /// Returns the names of the forks, deleted or not. Each has the id of the fork that holds it.
    pub fn list_fork_names(&self) -> BTreeMap<String, Option<VolumeId>> {
        let mut names = BTreeMap::<_, Option<_>>::new();
        for fork in self.lock_state().iter_volumes().filter(|volume| volume.fork_origin.is_some()) {
            let id = names.entry(fork.name.to_string()).or_default();
            *id = id.or(fork.is_named().then_some(fork.head.snapshot.volume_id));
        }
        names
    }

    /// Deletes a volume whose name a recovery has also given to a volume of another shard, unless the
    /// fence has risen above `name_fence`. It can be undeleted.
    pub async fn delete_namesake(
        &self,
        volume_id: VolumeId,
        transaction_id: TransactionId,
        name_fence: u64,
    ) -> Result<()> {
        let retention_ms = convert_to_millis(self.config.deleted_volume_retention);
        let operation = VolumeOperation::Delete { device: REPAIR_DEVICE_NAME.into(), retention_ms };
        let operation = Operation::Fenced(name_fence, transaction_id, volume_id, operation);
        self.propose_operation(operation).await.map(drop)
    }
}
