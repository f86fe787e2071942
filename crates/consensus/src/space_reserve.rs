//! A file that holds space for the write-ahead log, in case another writer fills the disk.

use std::fs::File;
use std::io;
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate};

use crate::{DiskPressure, DiskSpace};

const FILE_NAME: &str = "reserve";
/// The size is the smaller of this and the disk's size divided by `DISK_DIVISOR`.
const MAX_BYTES: u64 = 8 << 20;
const DISK_DIVISOR: u64 = 64;
/// Only a start may use the last part of the reserve, which is its size divided by this.
const START_DIVISOR: u64 = 8;
/// Covers the rounding to blocks, and the file system's metadata.
const MARGIN_BYTES: u64 = 16 << 10;

pub(crate) struct SpaceReserve {
    file: File,
    byte_count: u64,
    /// Cleared if the file system cannot allocate space.
    can_grow: bool,
}

fn compute_target_bytes(space: DiskSpace) -> u64 {
    MAX_BYTES.min(space.total_bytes / DISK_DIVISOR)
}

impl SpaceReserve {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let path = directory.join(FILE_NAME);
        let file = File::options().create(true).truncate(false).write(true).open(path)?;
        Ok(Self { byte_count: file.metadata()?.len(), file, can_grow: true })
    }

    /// Restores the full size, if the disk has much more `space` than that.
    pub fn refill(&mut self, space: DiskSpace) {
        let target_bytes = compute_target_bytes(space);
        if self.can_grow
            && self.byte_count < target_bytes
            && space.compute_pressure(target_bytes) == DiskPressure::None
        {
            match fallocate(&self.file, FallocateFlags::empty(), 0, target_bytes) {
                Ok(()) => self.byte_count = target_bytes,
                Err(error) => self.can_grow = error == rustix::io::Errno::NOSPC,
            }
        }
    }

    /// Frees space for a write of `write_bytes`. Returns false if there was none left to free.
    pub fn release_space(&mut self, write_bytes: u64, space: DiskSpace, is_start: bool) -> bool {
        let min_bytes = if is_start { 0 } else { compute_target_bytes(space) / START_DIVISOR };
        let byte_count = self.byte_count.saturating_sub(write_bytes + MARGIN_BYTES).max(min_bytes);
        let is_released = byte_count < self.byte_count && self.file.set_len(byte_count).is_ok();
        self.byte_count = if is_released { byte_count } else { self.byte_count };
        is_released
    }
}
