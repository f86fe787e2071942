//! The free space under a write-ahead log, and the limits at which the log must stop growing.
//!
//! A log shrinks only after a checkpoint, which needs log entries itself. A store on the same disk
//! refuses layers below 1/32 of the disk or 64 MiB. That lies between the two limits here, so the
//! store can still flush when writes are first refused.

use std::fs::File;

use serde::{Deserialize, Serialize};

/// Each limit is the smaller of a byte count and the disk's size divided by a divisor.
const LOW_LIMIT: (u64, u64) = (512 << 20, 8);
const CRITICAL_LIMIT: (u64, u64) = (32 << 20, 64);

/// The size of the file system that holds a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskSpace {
    /// The bytes that an unprivileged process may still write.
    pub available_bytes: u64,
    /// The capacity.
    pub total_bytes: u64,
}

/// How close a log's disk is to full.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DiskPressure {
    /// The disk has enough space, or its size is unknown.
    #[default]
    None,
    /// The application should propose only small commands.
    Low,
    /// The application should propose only the commands that an operator needs to free space.
    Critical,
}

impl DiskSpace {
    /// Returns `None` if the file system of `file` does not report its size.
    pub(crate) fn read_from(file: &File) -> Option<Self> {
        let status = rustix::fs::fstatvfs(file).ok().filter(|it| it.f_blocks > 0)?;
        let count_bytes = |block_count: u64| block_count.saturating_mul(status.f_frsize);
        let (available_bytes, total_bytes) =
            (count_bytes(status.f_bavail), count_bytes(status.f_blocks));
        Some(Self { available_bytes, total_bytes })
    }

    /// Returns the pressure after `added_bytes` more have been written.
    pub(crate) fn compute_pressure(self, added_bytes: u64) -> DiskPressure {
        let available_bytes = self.available_bytes.saturating_sub(added_bytes);
        let is_below = |(max_bytes, divisor): (u64, u64)| {
            available_bytes < max_bytes.min(self.total_bytes / divisor)
        };
        if is_below(CRITICAL_LIMIT) {
            DiskPressure::Critical
        } else if is_below(LOW_LIMIT) {
            DiskPressure::Low
        } else {
            DiskPressure::None
        }
    }
}
