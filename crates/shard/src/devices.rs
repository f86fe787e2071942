//! The devices of a volume: which snapshots each may read, and when it has last synced.

use std::collections::BTreeMap;

use lazypage_core::{Lsn, Result, VolumeId, VolumeRestore, bail, wire::DeviceInfo};

use crate::{
    Shard, SnapshotView,
    command::VolumeOperation,
    shard::convert_to_millis,
    state::{LINEAGE_CLUSTER_VERSION, ShardState, Volume},
};

/// A read without a lease registers its device for one to two such periods.
const REGISTRATION_PERIOD_MS: u64 = 24 * 60 * 60 * 1000;

fn may_read(volume: &Volume, device: &str, lsn: Lsn) -> bool {
    let first_lsn = volume.devices.get_record(device).map(|record| record.first_lsn);
    lsn == 0 || lsn >= first_lsn.unwrap_or(volume.head.snapshot.id.lsn)
}

impl Shard {
    /// Fails with `SnapshotExpired` if `lsn` is below both the head and the first snapshot that
    /// `device` was given. It may hold rows that were deleted before the device had access.
    pub async fn check_device_may_read(
        &self,
        volume_id: VolumeId,
        device: &str,
        lsn: Lsn,
    ) -> Result<()> {
        let is_permitted = |state: &ShardState| {
            // A missing volume is the read's to report.
            state.get_volume(volume_id).ok().is_none_or(|volume| may_read(volume, device, lsn))
        };
        if !self.catch_up_until(is_permitted).await? {
            bail!(SnapshotExpired, "snapshot {lsn} precedes the first sync of device {device:?}");
        }
        Ok(())
    }

    /// Returns those of `lsns` that the applied state retains. With `device`, they also pass
    /// [`Self::check_device_may_read`].
    pub fn select_readable_lsns(
        &self,
        volume_id: VolumeId,
        device: Option<&str>,
        lsns: impl Iterator<Item = Lsn>,
    ) -> Vec<Lsn> {
        let state = self.lock_state();
        let Ok(volume) = state.get_volume(volume_id) else { return Vec::new() };
        lsns.filter(|lsn| volume.check_readable(*lsn).is_ok())
            .filter(|lsn| device.is_none_or(|device| may_read(volume, device, *lsn)))
            .collect()
    }

    /// On the leader, opens the head linearizably. `device` may then read it by its LSN, as it may
    /// after [`Self::take_lease`].
    pub async fn open_head_for_device(
        &self,
        volume_id: VolumeId,
        device: &str,
    ) -> Result<SnapshotView> {
        self.read_barrier().await?;
        let min_deadline_ms = self.read_clock(self.get_serving_term()?) + REGISTRATION_PERIOD_MS;
        let record = self.lock_state().get_volume(volume_id)?.devices.get_record(device);
        if record.is_none_or(|record| record.deadline_ms < min_deadline_ms) {
            let (device, duration_ms) = (device.to_owned(), 2 * REGISTRATION_PERIOD_MS);
            let operation = VolumeOperation::RegisterDevice { device, duration_ms };
            self.propose_to_volume(volume_id, operation).await?;
        }
        self.open_head(volume_id)
    }

    /// On the leader, lets `device`, which has named the volume with its id from before `restore`, read the
    /// restored head. The backup lacks the record of a device whose first sync followed the capture.
    pub async fn resume_device(&self, restore: VolumeRestore, device: &str) -> Result<()> {
        let VolumeRestore { id, last_lsn: lsn, .. } = restore;
        let is_resumable = {
            let state = self.lock_state();
            let volume = state.get_volume(id)?;
            volume.devices.get_record(device).is_none()
                && volume.iter_restore_leases().any(|(leased_lsn, _)| leased_lsn == lsn)
        };
        if is_resumable && self.has_cluster_version(LINEAGE_CLUSTER_VERSION) {
            let (device, duration_ms) =
                (device.to_owned(), convert_to_millis(self.config.lease_duration));
            self.propose_to_volume(id, VolumeOperation::ResumeDevice { device, lsn, duration_ms })
                .await?;
        }
        Ok(())
    }

    /// On the leader, call it before `device` is told the volume's earlier ids. It registers the device at the
    /// head, if such an id would let it pass [`Self::resume_device`].
    pub async fn prevent_resumption(&self, volume_id: VolumeId, device: &str) -> Result<()> {
        let volume = self.lock_state().get_volume(volume_id)?.clone();
        let deadline_ms = volume.iter_restore_leases().map(|(_, deadline_ms)| deadline_ms).max();
        let record = volume.devices.get_record(device);
        drop(volume);
        if let Some(deadline_ms) = deadline_ms
            && record.is_none_or(|record| record.deadline_ms < deadline_ms)
        {
            let duration_ms = deadline_ms.saturating_sub(self.lock_state().header.time.clock_ms);
            let operation =
                VolumeOperation::RegisterDevice { device: device.to_owned(), duration_ms };
            self.propose_to_volume(volume_id, operation).await?;
        }
        Ok(())
    }

    /// On the leader, lists the holders of leases whose last sync is at least `min_age_ms` ago.
    pub fn list_devices(&self, min_age_ms: u64) -> Result<Vec<DeviceInfo>> {
        let clock_ms = self.read_clock(self.get_serving_term()?);
        let wall_ms = (self.config.wall_clock.0)();
        let lease_ms = convert_to_millis(self.config.lease_duration);
        let state = self.lock_state();
        let mut devices = Vec::new();
        for volume in state.iter_volumes().filter(|volume| volume.is_named()) {
            let mut newest_leases = BTreeMap::<&str, (Lsn, u64)>::new();
            for (&(_, lsn), lease) in volume.retention.get_leases() {
                let newest = newest_leases.entry(&lease.device).or_default();
                *newest = (lsn, lease.deadline_ms).max(*newest);
            }
            for (device, (lsn, deadline_ms)) in newest_leases {
                let estimate_sync_ms = || {
                    let age_ms = clock_ms.saturating_add(lease_ms).saturating_sub(deadline_ms);
                    wall_ms.saturating_sub(age_ms)
                };
                let recorded_ms = volume.devices.get_record(device).map(|it| it.last_sync_ms);
                let last_sync_ms =
                    recorded_ms.filter(|ms| *ms > 0).unwrap_or_else(estimate_sync_ms);
                if wall_ms.saturating_sub(last_sync_ms) >= min_age_ms {
                    devices.push(DeviceInfo {
                        device: device.to_owned(),
                        volume: volume.name.to_string(),
                        last_sync_ms,
                        lsn,
                        head_lsn: volume.head.snapshot.id.lsn,
                    });
                }
            }
        }
        Ok(devices)
    }
}
