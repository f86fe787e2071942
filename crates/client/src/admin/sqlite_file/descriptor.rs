//! Closes a descriptor of a database file only when the process has no other one.
//!
//! Closing any descriptor releases all POSIX locks that the process has on the file, including those
//! of the application's own SQLite connections. SQLite defers its closes for the same reason.

use std::fs::File;
use std::io;
use std::ops::Deref;
use std::path::Path;

/// A database or `-shm` file that is open for reading. Dropping it releases only its own locks.
pub(super) struct SharedFile(Option<File>);

impl SharedFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        #[cfg(unix)]
        if let Some(file) = unix::take_deferred_file(path)? {
            return Ok(Self(Some(file)));
        }
        File::open(path).map(Some).map(Self)
    }
}

impl Deref for SharedFile {
    type Target = File;

    fn deref(&self) -> &File {
        self.0.as_ref().expect("only `drop` takes the file")
    }
}

#[cfg(unix)]
mod unix {
    use std::collections::HashSet;
    use std::os::fd::{AsRawFd, RawFd};
    use std::os::unix::fs::MetadataExt;

    use parking_lot::Mutex;

    use super::super::isolation::HAS_OWN_DESCRIPTOR_TABLE;
    use super::super::locks::{has_any_lock, try_exclude_writers, unlock_file};
    use super::*;

    /// The limit on files that stay open only because they are locked, usually by another process.
    const MAX_LOCKED_FILE_COUNT: usize = 32;

    /// Each is reused by the next opening of its file, so the application's open files bound the count.
    static DEFERRED_FILES: Mutex<Vec<File>> = Mutex::new(Vec::new());

    pub(super) fn take_deferred_file(path: &Path) -> io::Result<Option<File>> {
        if HAS_OWN_DESCRIPTOR_TABLE.get() {
            return Ok(None);
        }
        let (expected, mut files) = (path.metadata()?, DEFERRED_FILES.lock());
        let is_same_file = |file: &File| {
            file.metadata().is_ok_and(|it| (it.dev(), it.ino()) == (expected.dev(), expected.ino()))
        };
        Ok(files.iter().position(is_same_file).map(|index| files.remove(index)))
    }

    impl Drop for SharedFile {
        fn drop(&mut self) {
            if HAS_OWN_DESCRIPTOR_TABLE.get() {
                return;
            }
            let _ = unlock_file(self);
            let mut files = DEFERRED_FILES.lock();
            files.splice(..0, self.0.take());
            let directory = if cfg!(target_vendor = "apple") { "/dev/fd" } else { "/proc/self/fd" };
            let Ok(entries) = std::fs::read_dir(directory) else { return };
            let other_ids: HashSet<_> = entries
                .filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok())
                .filter(|descriptor| files.iter().all(|file| file.as_raw_fd() != *descriptor))
                .map(read_file_id)
                .collect();
            let (used_files, unused_files): (_, Vec<_>) = std::mem::take(&mut *files)
                .into_iter()
                .partition(|file| other_ids.contains(&read_file_id(file.as_raw_fd())));
            *files = used_files;
            let locked_files =
                Vec::from_iter(unused_files.into_iter().flat_map(close_unless_locked));
            files.extend(locked_files.into_iter().take(MAX_LOCKED_FILE_COUNT));
        }
    }

    /// Another thread may have opened the file since the listing. Returns the descriptors to keep.
    fn close_unless_locked(file: File) -> Vec<File> {
        if has_any_lock(&file).unwrap_or(true) {
            return vec![file];
        }
        // A lock through `file` would outlive its close in a process that was forked meanwhile.
        let Ok(guard) = File::open(format!("/proc/self/fd/{}", file.as_raw_fd())) else {
            return Vec::new();
        };
        if !try_exclude_writers(&guard).unwrap_or(false) {
            return vec![file, guard];
        }
        drop((file, guard));
        Vec::new()
    }

    fn read_file_id(descriptor: RawFd) -> Option<impl Eq + std::hash::Hash> {
        // SAFETY: `stat` holds only integers, and `fstat` fails for a descriptor that is not open.
        unsafe {
            let mut status: libc::stat = std::mem::zeroed();
            (libc::fstat(descriptor, &mut status) == 0).then_some((status.st_dev, status.st_ino))
        }
    }
}
