//! One shard's steps in the delegation of a name. `state/names.rs` has the protocol.

use std::collections::BTreeMap;

use lazypage_core::{Result, TransactionId, VolumeId};

use crate::{
    Delegation, Shard,
    command::{Operation, VolumeOperation},
    shard::convert_to_millis,
};

/// The device that `volume list --deleted` shows for [`Shard::delete_namesake`].
const REPAIR_DEVICE_NAME: &str = "lazypage-recovery";

impl Shard {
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

    /// Deletes a fork whose name a recovery has also given to a volume of another shard, unless the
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
