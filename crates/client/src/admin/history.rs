//! Earlier snapshots by their time, how long they are retained, and forks of them.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use lazypage_core::{
    Lsn, Result, TransactionId, VolumeId,
    limits::check_name,
    wire::{AdminReply, CommitInfo, Frame, VolumeAdminOperation, VolumeInfo},
};

use super::{Admin, find_frame, generate_id_bytes, volumes::read_volume_info};

pub(super) fn convert_to_millis(duration: Duration) -> u64 {
    duration.as_millis().try_into().unwrap_or(u64::MAX)
}

impl Admin {
    /// Returns the commit of the newest retained snapshot at or before `time`. It needs `write`
    /// access. Pass its LSN to [`Self::export_file`] or [`Self::restore_volume`].
    pub fn find_snapshot_by_time(&self, name: &str, time: SystemTime) -> Result<CommitInfo> {
        let time_ms = convert_to_millis(time.duration_since(UNIX_EPOCH).unwrap_or_default());
        let frames = self.manage_volume(name, VolumeAdminOperation::FindSnapshot { time_ms })?;
        find_frame(frames, "Log", |frame| match frame {
            Frame::Admin(AdminReply::Log(mut commits)) => commits.pop(),
            _ => None,
        })
    }

    /// Creates the volume `fork_name` with the content and the LSN of the snapshot `lsn` (by default
    /// the head), and copies no page. It needs `admin` access to both names.
    pub fn fork_volume(&self, name: &str, fork_name: &str, lsn: Option<Lsn>) -> Result<VolumeInfo> {
        check_name(fork_name)?;
        let id = VolumeId(generate_id_bytes());
        let operation = VolumeAdminOperation::Fork { name: fork_name.to_owned(), id, lsn };
        self.manage_volume_by_id(name, self.get_volume_id(name)?, operation)
            .and_then(read_volume_info)
    }

    /// Returns the forks, deleted or not, that would keep data of the volume after
    /// [`Self::purge_volume`] with the same arguments, and the id of that volume.
    pub fn list_forks(
        &self,
        name: &str,
        id: Option<VolumeId>,
    ) -> Result<(VolumeId, Vec<VolumeInfo>)> {
        let id = self.find_stored_volume(name, id)?;
        let frames = self.manage_volume_by_id(name, id, VolumeAdminOperation::ListForks)?;
        find_frame(frames, "Volumes", |frame| match frame {
            Frame::Admin(AdminReply::Volumes(forks)) => Some((id, forks)),
            _ => None,
        })
    }

    /// Retains the last snapshot of each minute for `retention`, and no older hourly one. `None`
    /// selects the cluster's periods. It also applies to the snapshots that have not expired.
    pub fn set_retention(&self, name: &str, retention: Option<Duration>) -> Result<VolumeInfo> {
        let operation = VolumeAdminOperation::SetRetention {
            transaction_id: TransactionId(generate_id_bytes()),
            retention_ms: retention.map(convert_to_millis),
        };
        self.manage_volume_by_id(name, self.get_volume_id(name)?, operation)
            .and_then(read_volume_info)
    }
}
