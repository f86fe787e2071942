//! Keeps a device from reading the snapshots that precede its first sync.

use lazypage_core::{Lsn, Result, VolumeId, bail};

use crate::{Shard, SnapshotView, command::VolumeOperation, state::ShardState};

/// A read without a lease registers its device for one to two such periods.
const REGISTRATION_PERIOD_MS: u64 = 24 * 60 * 60 * 1000;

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
            let Ok(volume) = state.get_volume(volume_id) else { return true };
            let first_lsn = volume.devices.get_record(device).map(|record| record.first_lsn);
            lsn == 0 || lsn >= first_lsn.unwrap_or(volume.head.snapshot.id.lsn)
        };
        if !self.catch_up_until(is_permitted).await? {
            bail!(SnapshotExpired, "snapshot {lsn} precedes the first sync of device {device:?}");
        }
        Ok(())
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
}
