//! Keeps some of a disk free for the small objects that must be stored before any can be deleted.

use std::path::Path;

use lazypage_core::{Result, bail};
use parking_lot::Mutex;

use crate::protocol::ObjectInfo;

const MAX_RESERVE_BYTES: u64 = 64 << 20;
/// The reserve of a small disk is its size divided by this.
const RESERVE_DIVISOR: u64 = 32;

/// Returns the available and the total bytes of the file system of `directory`, if they are known.
fn read_disk_space(directory: &Path) -> Option<(u64, u64)> {
    let status = rustix::fs::statvfs(directory).ok().filter(|it| it.f_blocks > 0)?;
    let count_bytes = |block_count: u64| block_count.saturating_mul(status.f_frsize);
    Some((count_bytes(status.f_bavail), count_bytes(status.f_blocks)))
}

/// The size of the puts that are being written, which the free space may not show yet.
#[derive(Default)]
pub(super) struct Reserve(Mutex<u64>);

/// Counts a put as being written until it is dropped.
pub(super) struct Admission<'a>(&'a Reserve, u64);

impl Reserve {
    /// Fails if `info` is a layer that would take some of the reserve of `directory`.
    pub fn admit_put(&self, directory: &Path, info: &ObjectInfo) -> Result<Admission<'_>> {
        // The lock keeps a put from ending between the two readings, and so from counting in neither.
        let mut pending_bytes = self.0.lock();
        if let Some((available_bytes, total_bytes)) = read_disk_space(directory) {
            check_space((available_bytes.saturating_sub(*pending_bytes), total_bytes), info)?;
        }
        *pending_bytes += info.size;
        Ok(Admission(self, info.size))
    }
}

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        *self.0.0.lock() -= self.1;
    }
}

fn check_space((available_bytes, total_bytes): (u64, u64), info: &ObjectInfo) -> Result<()> {
    let reserve_bytes = MAX_RESERVE_BYTES.min(total_bytes / RESERVE_DIVISOR);
    if info.key.starts_with("layers/") && info.size + reserve_bytes > available_bytes {
        bail!(
            Io,
            "cannot write {}: No space left on device: it has {} bytes, {available_bytes} are \
             available, and {reserve_bytes} are reserved for checkpoints",
            info.key,
            info.size
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_layers_are_kept_out_of_the_reserve() {
        for (key, size, expected) in
            [("layers/0", 50, true), ("layers/0", 51, false), ("checkpoints/0", 150, true)]
        {
            let info = ObjectInfo { key: key.into(), size, ..Default::default() };
            assert_eq!(check_space((150, 3200), &info).is_ok(), expected, "{key} of {size} bytes");
        }
        let info = ObjectInfo { key: "layers/0".into(), size: 1 << 62, ..Default::default() };
        assert!(Reserve::default().admit_put(Path::new("."), &info).is_err());
    }

    #[test]
    fn running_puts_count_as_used_space() {
        let (reserve, directory) = (Reserve::default(), Path::new("."));
        let checkpoint =
            ObjectInfo { key: "checkpoints/0".into(), size: 1 << 62, ..Default::default() };
        let layer = ObjectInfo { key: "layers/0".into(), size: 1, ..Default::default() };
        let admission = reserve.admit_put(directory, &checkpoint).unwrap();
        assert!(reserve.admit_put(directory, &layer).is_err());
        drop(admission);
        assert!(reserve.admit_put(directory, &layer).is_ok());
    }
}
