//! Answers the questions of a support team: which devices lag, and why a write was refused.

use std::time::Duration;

use lazypage_core::{
    Lsn, Result,
    wire::{AdminReply, ClusterOperation, DeviceInfo, Frame, RefusalInfo, VolumeAdminOperation},
};

use super::Admin;

impl Admin {
    /// Returns one entry for each device and volume whose last sync is at least `min_age` ago, the
    /// oldest first. A device is listed for as long as it holds a lease.
    pub fn list_devices(&self, min_age: Duration) -> Result<Vec<DeviceInfo>> {
        let min_age_ms = u64::try_from(min_age.as_millis()).unwrap_or(u64::MAX);
        let mut devices = Vec::new();
        for frame in self.manage_cluster(ClusterOperation::ListDevices { min_age_ms })? {
            if let Frame::Admin(AdminReply::Devices(batch)) = frame {
                devices.extend(batch);
            }
        }
        devices.sort_by_key(|device| device.last_sync_ms);
        Ok(devices)
    }

    /// Returns up to `limit` refused writes, newest first: those of `device` if it is given, and
    /// those that were refused while the head was at or before `until`. The maximum `limit` is 10,000.
    pub fn list_refusals(
        &self,
        name: &str,
        device: Option<&str>,
        until: Option<Lsn>,
        limit: u32,
    ) -> Result<Vec<RefusalInfo>> {
        let device = device.map(str::to_owned);
        let operation = VolumeAdminOperation::ListRefusals { device, until, limit };
        let batches = self.manage_volume(name, operation)?.into_iter().map(|frame| match frame {
            Frame::Admin(AdminReply::Refusals(batch)) => batch,
            _ => Vec::new(),
        });
        Ok(batches.flatten().collect())
    }
}
