//! Management of volumes, their history, snapshots and leases, and of the cluster.

use lazypage_core::{
    ErrorKind, LeaseId, Lsn, PageSize, Result, TransactionId, VolumeId, bail, error,
    limits::check_name,
    wire::{
        AdminReply, ClusterOperation, CommitInfo, DeletedVolume, Frame, LeaseInfo, NamedSnapshot,
        Operation, RebuildOptions, Request, SnapshotInfo, VolumeAdminOperation, VolumeInfo,
        VolumeRef,
    },
};

use super::{Admin, find_frame, generate_id_bytes, reference_by_name};

impl Admin {
    /// Creates an empty volume at LSN 0. Fails with `VolumeExists` if the name is taken.
    pub fn create_volume(&self, name: &str, page_size: PageSize) -> Result<VolumeInfo> {
        let id = VolumeId(generate_id_bytes());
        let operation = VolumeAdminOperation::Create {
            id,
            page_size,
            is_importing: false,
            is_restore: false,
            keeps_tokens: false,
            is_declared_new: false,
        };
        self.manage_volume(name, operation).and_then(read_volume_info)
    }

    /// Returns the state of a volume, linearizably.
    pub fn get_volume_info(&self, name: &str) -> Result<VolumeInfo> {
        self.manage_volume(name, VolumeAdminOperation::Info).and_then(read_volume_info)
    }

    /// Returns the head of the volume `name`, if `lsn` of `volume_id` is in its history. See
    /// [`VolumeInfo::check_position`].
    pub fn resolve_position(
        &self,
        name: &str,
        volume_id: Option<VolumeId>,
        lsn: Lsn,
    ) -> Result<SnapshotInfo> {
        let info = self.get_volume_info(name)?;
        info.check_position(volume_id, lsn).map(|()| info.head)
    }

    /// Returns all volumes, ordered by name.
    pub fn list_volumes(&self) -> Result<Vec<VolumeInfo>> {
        let mut volumes = Vec::new();
        for frame in self.manage_cluster(ClusterOperation::ListVolumes)? {
            if let Frame::Admin(AdminReply::Volumes(batch)) = frame {
                volumes.extend(batch);
            }
        }
        volumes.sort_by(|left, right| left.name.cmp(&right.name));
        Ok(volumes)
    }

    /// Deletes a volume and frees its name. [`Self::undelete_volume`] recovers it for 7 days.
    pub fn delete_volume(&self, name: &str) -> Result<()> {
        let transaction_id = TransactionId(generate_id_bytes());
        let id = self.get_volume_id(name)?;
        self.manage_volume_by_id(name, id, VolumeAdminOperation::Delete { transaction_id })
            .map(drop)
    }

    /// Returns the volumes that can be undeleted, ordered by name and then by the time of deletion.
    pub fn list_deleted_volumes(&self) -> Result<Vec<DeletedVolume>> {
        let mut volumes =
            read_deleted_volumes(self.manage_cluster(ClusterOperation::ListDeletedVolumes)?);
        volumes.sort_by(|left, right| left.info.name.cmp(&right.info.name));
        Ok(volumes)
    }

    /// Recovers a deleted volume with its id, snapshots, outcomes and leases: the one with `id`, by
    /// default the last one deleted. Fails with `VolumeExists` if the name is taken.
    pub fn undelete_volume(&self, name: &str, id: Option<VolumeId>) -> Result<VolumeInfo> {
        let operation =
            VolumeAdminOperation::Undelete { transaction_id: TransactionId(generate_id_bytes()) };
        let id = self.find_deleted_volume(name, id)?;
        self.manage_volume_by_id(name, id, operation).and_then(read_volume_info)
    }

    /// Destroys a volume for good, and returns its id. Without `id`, that is the volume that has
    /// the name, or else the last deleted one that had it.
    pub fn purge_volume(&self, name: &str, id: Option<VolumeId>) -> Result<VolumeId> {
        Ok(self.purge_volume_with_deferral(name, id)?.0)
    }

    /// Like [`Self::purge_volume`]. While the cluster defers deletes, it also returns the Unix time
    /// in milliseconds until which the volume's objects remain in object storage.
    pub fn purge_volume_with_deferral(
        &self,
        name: &str,
        id: Option<VolumeId>,
    ) -> Result<(VolumeId, Option<u64>)> {
        let id = self.find_stored_volume(name, id)?;
        let frames = self.manage_volume_by_id(name, id, VolumeAdminOperation::Purge)?;
        let deferral_end_ms = frames.into_iter().find_map(|frame| match frame {
            Frame::Admin(AdminReply::DeletesDeferred { end_ms }) => Some(end_ms),
            _ => None,
        });
        Ok((id, deferral_end_ms))
    }

    /// Without `id`, returns the volume that has `name`, or else the last deleted one that had it.
    pub(super) fn find_stored_volume(&self, name: &str, id: Option<VolumeId>) -> Result<VolumeId> {
        match self.get_volume_id(name) {
            Ok(named_id) if id.is_none_or(|id| id == named_id) => Ok(named_id),
            Err(error) if error.kind != ErrorKind::VolumeNotFound => Err(error),
            _ => self.find_deleted_volume(name, id),
        }
    }

    fn find_deleted_volume(&self, name: &str, id: Option<VolumeId>) -> Result<VolumeId> {
        let volumes =
            read_deleted_volumes(self.manage_volume(name, VolumeAdminOperation::ListDeleted)?);
        let mut ids = volumes.iter().map(|volume| volume.info.head.volume_id);
        ids.rfind(|found| id.is_none_or(|id| id == *found)).ok_or_else(|| match id {
            Some(id) => error!(VolumeNotFound, "no deleted volume {name:?} has the id {id}"),
            None => error!(VolumeNotFound, "no deleted volume is named {name:?}"),
        })
    }

    /// Destroys the volume of an import that has failed.
    pub(super) fn delete_volume_by_id(&self, volume: &VolumeRef) -> Result<()> {
        self.send_operation(volume, Operation::Admin(VolumeAdminOperation::Purge), false).map(drop)
    }

    /// Returns up to `limit` commits at or before `until` (by default the head), newest first.
    pub fn list_commits(
        &self,
        name: &str,
        mut until: Option<Lsn>,
        limit: u32,
    ) -> Result<Vec<CommitInfo>> {
        let mut commits: Vec<CommitInfo> = Vec::new();
        let id = self.get_volume_id(name)?;
        // The server may cap one reply below `limit`.
        while commits.len() < limit as usize {
            let operation =
                VolumeAdminOperation::Log { until, limit: limit - commits.len() as u32 };
            let frames = self.manage_volume_by_id(name, id, operation)?;
            let batch = find_frame(frames, "Log", |frame| match frame {
                Frame::Admin(AdminReply::Log(batch)) => Some(batch),
                _ => None,
            })?;
            until = batch.last().map(|commit| commit.lsn.saturating_sub(1));
            commits.extend(batch);
            if until.is_none_or(|lsn| lsn == 0) {
                break;
            }
        }
        Ok(commits)
    }

    /// Commits the content of the snapshot `to_lsn` on `base_lsn`, which must be the head, and
    /// returns the new LSN. Pass the `transaction_id` of an earlier attempt to retry it.
    pub fn restore_volume(
        &self,
        name: &str,
        to_lsn: Lsn,
        base_lsn: Lsn,
        transaction_id: Option<TransactionId>,
    ) -> Result<Lsn> {
        let transaction_id = transaction_id.unwrap_or_else(|| TransactionId(generate_id_bytes()));
        let operation =
            Operation::Admin(VolumeAdminOperation::Restore { transaction_id, to_lsn, base_lsn });
        let id =
            self.get_volume_id(name).map_err(|error| error.with_transaction_id(transaction_id))?;
        let volume = VolumeRef { name: name.to_owned(), id: Some(id) };
        Ok(self.send_commit(&volume, transaction_id, operation, true)?.lsn)
    }

    /// Retains the snapshot `lsn` (by default the head) under `snapshot_name`.
    pub fn create_snapshot(
        &self,
        name: &str,
        snapshot_name: &str,
        lsn: Option<Lsn>,
    ) -> Result<NamedSnapshot> {
        check_name(snapshot_name)?;
        let operation = VolumeAdminOperation::CreateSnapshot {
            transaction_id: TransactionId(generate_id_bytes()),
            name: snapshot_name.into(),
            lsn,
        };
        let frames = self.manage_volume_by_id(name, self.get_volume_id(name)?, operation)?;
        find_frame(frames, "Snapshots", |frame| match frame {
            Frame::Admin(AdminReply::Snapshots(mut snapshots)) => snapshots.pop(),
            _ => None,
        })
    }

    /// Returns the named snapshots.
    pub fn list_snapshots(&self, name: &str) -> Result<Vec<NamedSnapshot>> {
        let frames = self.manage_volume(name, VolumeAdminOperation::ListSnapshots)?;
        find_frame(frames, "Snapshots", |frame| match frame {
            Frame::Admin(AdminReply::Snapshots(snapshots)) => Some(snapshots),
            _ => None,
        })
    }

    /// Stops retaining the snapshot named `snapshot_name`.
    pub fn delete_snapshot(&self, name: &str, snapshot_name: &str) -> Result<()> {
        let Some(snapshot) = self.find_snapshot(name, snapshot_name)? else {
            bail!(SnapshotNotFound, "no snapshot is named {snapshot_name:?}");
        };
        match self.manage_volume(name, VolumeAdminOperation::DeleteSnapshot { snapshot }) {
            // An earlier copy of this request may have deleted it.
            Err(error) if error.kind == ErrorKind::SnapshotNotFound => Ok(()),
            result => result.map(drop),
        }
    }

    fn find_snapshot(&self, name: &str, snapshot_name: &str) -> Result<Option<NamedSnapshot>> {
        Ok(self.list_snapshots(name)?.into_iter().find(|snapshot| snapshot.name == snapshot_name))
    }

    /// Returns the leases on a volume, with the space that each holds.
    pub fn list_leases(&self, name: &str) -> Result<Vec<LeaseInfo>> {
        let mut leases = Vec::new();
        for frame in self.manage_volume(name, VolumeAdminOperation::ListLeases)? {
            if let Frame::Admin(AdminReply::Leases(batch)) = frame {
                leases.extend(batch);
            }
        }
        Ok(leases)
    }

    /// Ends a lease. Its device gets `SnapshotExpired` once the snapshot is collected.
    pub fn revoke_lease(&self, name: &str, lease_id: LeaseId) -> Result<()> {
        self.manage_volume(name, VolumeAdminOperation::RevokeLease { lease_id }).map(drop)
    }

    /// Logs expiries, flushes, compacts and collects now, and returns the state afterwards.
    pub fn collect_garbage(&self, name: &str) -> Result<VolumeInfo> {
        let operation = Operation::Admin(VolumeAdminOperation::CollectGarbage);
        self.send_operation(&reference_by_name(name), operation, true).and_then(read_volume_info)
    }

    /// Refuses scripts written for a lower `user_version` from now on. `None` accepts all.
    pub fn set_minimum_user_version(&self, name: &str, user_version: Option<i32>) -> Result<()> {
        let transaction_id = TransactionId(generate_id_bytes());
        let operation =
            VolumeAdminOperation::SetMinimumUserVersion { transaction_id, user_version };
        self.manage_volume_by_id(name, self.get_volume_id(name)?, operation).map(drop)
    }

    /// Refuses the tokens of `device` from now on, and frees its leases.
    pub fn revoke_device(&self, device: &str) -> Result<()> {
        check_name(device)?;
        let transaction_id = TransactionId(generate_id_bytes());
        let operation = ClusterOperation::RevokeDevice { transaction_id, device: device.into() };
        self.manage_cluster(operation).map(drop)
    }

    /// Lists the names of the revoked devices, in order.
    pub fn list_revoked_devices(&self) -> Result<Vec<String>> {
        let mut devices = Vec::new();
        for frame in self.manage_cluster(ClusterOperation::ListRevokedDevices)? {
            if let Frame::Admin(AdminReply::Json(json)) = frame {
                let batch: Vec<String> = serde_json::from_str(&json).map_err(|cause| {
                    lazypage_core::error!(Internal, "the list of devices is invalid: {cause}")
                })?;
                devices.extend(batch);
            }
        }
        Ok(devices)
    }

    /// Returns the nodes, shards, leaders, lag, hot volumes and storage, as JSON.
    pub fn get_cluster_status(&self) -> Result<String> {
        self.manage_cluster(ClusterOperation::Status).and_then(read_json)
    }

    /// Submits a change of nodes or stores, and returns the server's JSON reply, if any.
    pub fn change_topology(&self, json: String) -> Result<Option<String>> {
        let transaction_id = TransactionId(generate_id_bytes());
        let operation = ClusterOperation::ChangeTopology { transaction_id, json };
        Ok(read_json(self.manage_cluster(operation)?).ok())
    }

    /// Makes this cluster the owner of its object storage, and fences the previous owner. The caller
    /// asserts that this owner has stopped. Without `force`, it waits a few seconds, and fails if
    /// the owner answers. `revoked_devices` is required if release 0.1.0 created the storage.
    pub fn take_over_storage(
        &self,
        force: bool,
        revoked_devices: Option<Vec<String>>,
    ) -> Result<()> {
        self.manage_cluster(ClusterOperation::TakeOverStorage { force, revoked_devices }).map(drop)
    }

    /// After [`Self::take_over_storage`], verifies and adopts the previous owner's volumes. Returns
    /// one JSON report per shard, whose `failures` name the volumes that are not recovered.
    pub fn rebuild_volumes(&self, options: RebuildOptions) -> Result<Vec<String>> {
        let frames = self.manage_cluster(ClusterOperation::Rebuild(options))?;
        Ok(frames.into_iter().filter_map(|frame| read_json(vec![frame]).ok()).collect())
    }

    /// A change names this id, so that its retry or late duplicate cannot reach a successor.
    pub(super) fn get_volume_id(&self, name: &str) -> Result<VolumeId> {
        Ok(self.get_volume_info(name)?.head.volume_id)
    }

    pub(super) fn manage_volume(
        &self,
        name: &str,
        operation: VolumeAdminOperation,
    ) -> Result<Vec<Frame>> {
        self.send_operation(&reference_by_name(name), Operation::Admin(operation), false)
    }

    pub(super) fn manage_volume_by_id(
        &self,
        name: &str,
        id: VolumeId,
        operation: VolumeAdminOperation,
    ) -> Result<Vec<Frame>> {
        let volume = VolumeRef { name: name.to_owned(), id: Some(id) };
        self.send_operation(&volume, Operation::Admin(operation), true)
    }

    pub(super) fn manage_cluster(&self, operation: ClusterOperation) -> Result<Vec<Frame>> {
        self.send_request(Request::Cluster(operation), true)
    }
}

pub(super) fn read_volume_info(frames: Vec<Frame>) -> Result<VolumeInfo> {
    find_frame(frames, "Volume", |frame| match frame {
        Frame::Admin(AdminReply::Volume(info)) => Some(info),
        _ => None,
    })
}

fn read_deleted_volumes(frames: Vec<Frame>) -> Vec<DeletedVolume> {
    let batches = frames.into_iter().filter_map(|frame| match frame {
        Frame::Admin(AdminReply::DeletedVolumes(batch)) => Some(batch),
        _ => None,
    });
    batches.flatten().collect()
}

fn read_json(frames: Vec<Frame>) -> Result<String> {
    find_frame(frames, "Json", |frame| match frame {
        Frame::Admin(AdminReply::Json(json)) => Some(json),
        _ => None,
    })
}
