//! A shard's checks of access tokens, positions and repeated writes against a volume's lineage. `state/lineage.rs` has the rules.

use lazypage_core::{
    Digest, Outcome, OutcomeRecord, Result, TransactionId, VolumeId, error,
    wire::{HistoryPosition, WriteRef},
};

use crate::{
    ContentOrigin, NameClaim, RetiredName, Shard,
    command::Operation,
    shard::convert_to_millis,
    state::{LINEAGE_CLUSTER_VERSION, Lineage},
};

impl Shard {
    /// Fails with `PermissionDenied` unless a token of `device` that names the volume, deleted or not, and
    /// that was issued at the Unix time `issue_time_ms`, is meant for it.
    pub fn check_token(
        &self,
        volume_id: VolumeId,
        device: &str,
        issue_time_ms: Option<u64>,
    ) -> Result<()> {
        self.lock_state().get_stored_volume(volume_id)?.check_token(device, issue_time_ms)
    }

    /// Returns the Unix time of the volume's deletion, if it is deleted.
    pub fn get_deletion_time_ms(&self, volume_id: VolumeId) -> Result<Option<u64>> {
        let state = self.lock_state();
        Ok(state.get_stored_volume(volume_id)?.deletion.as_ref().map(|it| it.time.wall_ms))
    }

    /// Returns whether the volume, deleted or not, has the id `other_id` or had it before a recovery.
    pub fn has_volume_had_id(&self, volume_id: VolumeId, other_id: VolumeId) -> Result<bool> {
        Ok(self.lock_state().get_stored_volume(volume_id)?.has_had_id(other_id))
    }

    /// Returns whether `position` is provably in the history of the volume `volume_id`.
    pub fn includes_position(
        &self,
        volume_id: VolumeId,
        position: HistoryPosition,
    ) -> Result<bool> {
        let histories = self.lock_state().get_volume(volume_id)?.list_earlier_histories();
        Ok(position.is_in_history(volume_id, &histories))
    }

    /// Describes the import or fork that has given the volume its first snapshot.
    pub fn get_content_origin(&self, volume_id: VolumeId) -> Result<ContentOrigin> {
        let state = self.lock_state();
        let volume = state.get_volume(volume_id)?;
        let (imported_at_ms, is_restored) =
            (volume.get_import_time_ms(), volume.restored_at_ms.is_some());
        let forked_at_ms = volume.fork_origin.as_ref().map(|origin| origin.time_ms);
        Ok(ContentOrigin {
            imported_at_ms,
            is_restored,
            is_declared_new: volume.lineage.is_declared_new,
            is_fork: forked_at_ms.is_some(),
            replaced_at_ms: forked_at_ms.or(imported_at_ms).filter(|_| volume.is_replacement()),
        })
    }

    /// Returns the name of the volume `volume_id` if its first snapshot may contain a commit of another
    /// shard's volume with that name, whose outcome has not expired. Only an import moves data between shards.
    pub fn find_imported_name(&self, volume_id: VolumeId) -> Result<Option<String>> {
        let retention_ms = convert_to_millis(self.get_outcome_retention());
        let oldest_time_ms = (self.config.wall_clock.0)().saturating_sub(retention_ms);
        let is_enabled = self.has_cluster_version(LINEAGE_CLUSTER_VERSION);
        let state = self.lock_state();
        let volume = state.get_volume(volume_id)?;
        let is_recent = volume.get_import_time_ms() >= Some(oldest_time_ms);
        Ok((is_enabled && is_recent && volume.is_replacement()).then(|| volume.name.to_string()))
    }

    /// Lists the commits of the write `id` on this shard's deleted volumes that had `name`.
    pub async fn list_deleted_commits(
        &self,
        name: &str,
        id: TransactionId,
    ) -> Result<Vec<(VolumeId, OutcomeRecord)>> {
        let reference = WriteRef { id, created_lsn: None, is_supplied: false };
        let (deleted_ids, mut commits) = (self.lock_state().list_deleted_ids(name), Vec::new());
        for deleted_id in deleted_ids {
            let record = match self.find_outcome(deleted_id, reference).await {
                // It was purged meanwhile, or has lost its records, which may be why it was replaced.
                Err(error) if !error.kind.is_transient() => None,
                lookup => lookup?.record,
            };
            let commit = record.filter(|it| matches!(it.outcome, Outcome::Committed { .. }));
            commits.extend(commit.map(|record| (deleted_id, record)));
        }
        Ok(commits)
    }

    /// Fails with `OutcomeUnknown` if the write `id` has committed on a deleted volume of this shard with
    /// the name of the import or fork `volume_id`, and may be in the first snapshot of `volume_id`.
    pub async fn check_inherited_commit(
        &self,
        volume_id: VolumeId,
        id: TransactionId,
    ) -> Result<()> {
        // A deleted volume takes no write.
        let Ok(name) = self.lock_state().get_volume(volume_id).map(|it| it.name.clone()) else {
            return Ok(());
        };
        for (deleted_id, record) in self.list_deleted_commits(&name, id).await? {
            let state = self.lock_state();
            if let Ok(deleted) = state.get_stored_volume(deleted_id)
                && state.get_volume(volume_id)?.may_contain_commit(deleted, &record)
            {
                return Err(error!(
                    OutcomeUnknown,
                    "the write has committed on the deleted volume {deleted_id}, whose content this \
                     volume may have"
                )
                .with_transaction_id(id));
            }
        }
        Ok(())
    }

    /// Lists the digests of the names of the deleted volumes, and of the purged ones that had a commit.
    pub fn list_deleted_names(&self) -> Vec<Digest> {
        let state = self.lock_state();
        let deleted = state.iter_volumes().filter(|volume| volume.deletion.is_some());
        let digests = deleted.map(|volume| Digest::hash_bytes(volume.name.as_bytes()));
        state.header.iter_deleted_names().chain(digests).collect()
    }

    /// On the leader, records the `digests` of names that other shards have deleted.
    pub async fn adopt_deleted_names(&self, digests: Vec<Digest>) -> Result<()> {
        self.propose_operation(Operation::AdoptDeletedNames(digests)).await.map(drop)
    }

    /// Returns what the home shard of its name must record before the volume is deleted. There is nothing
    /// if the volume does not hold its name, or if the cluster version is too low.
    pub fn prepare_name_retirement(&self, volume_id: VolumeId) -> Option<RetiredName> {
        let is_enabled = self.has_cluster_version(LINEAGE_CLUSTER_VERSION);
        let state = self.lock_state();
        let volume = state.get_volume(volume_id).ok().filter(|it| is_enabled && it.is_named())?;
        Some(volume.build_retired_name())
    }

    /// On the leader of the home shard of `name`, records that a volume gives it up.
    pub async fn retire_name(&self, name: &str, retired_name: RetiredName) -> Result<()> {
        let operation = Operation::RetireName(Digest::hash_bytes(name.as_bytes()), retired_name);
        self.propose_operation(operation).await.map(drop)
    }

    /// On the home shard of `name`, returns a claim without a fence, with the earlier uses of the name.
    pub fn describe_name_use(&self, name: &str) -> NameClaim {
        let state = self.lock_state();
        let header = &state.header;
        NameClaim {
            fence: None,
            is_held: state.has_named_volume(name),
            is_reused: header.has_retired_name(name),
            retired_id: header.find_retired_name(name).map(|retired_name| retired_name.volume_id),
        }
    }

    /// Completes the `lineage` of a volume that takes `name` now. `is_reused` is the answer of its home shard.
    pub(crate) fn complete_lineage(
        &self,
        mut lineage: Lineage,
        (name, is_reused): (&str, bool),
        exempt_device: Option<&str>,
    ) -> Lineage {
        if !self.has_cluster_version(LINEAGE_CLUSTER_VERSION) {
            return Lineage::default();
        }
        if is_reused || self.lock_state().header.has_retired_name(name) {
            lineage.add_namesake(0, (self.config.wall_clock.0)(), exempt_device);
        }
        lineage
    }
}
