//! Keeps some of a disk free for the small objects that must be stored before any can be deleted.

use std::path::Path;

use lazypage_core::{Result, bail};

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

/// Fails if `info` is a layer that would take some of the reserve of `directory`.
pub(super) fn check_reserve(directory: &Path, info: &ObjectInfo) -> Result<()> {
    read_disk_space(directory).map_or(Ok(()), |space| check_space(space, info))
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
        assert!(check_reserve(Path::new("."), &info).is_err());
    }
}
