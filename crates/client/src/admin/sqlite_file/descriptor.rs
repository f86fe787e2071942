//! Keeps each descriptor of a database file open until that file is deleted.
//!
//! Closing any descriptor releases all POSIX locks that the process has on the file, including those
//! of the application's own SQLite connections. Another thread can take such a lock at any moment, so
//! no check makes a close safe. A thread with its own descriptor table needs none of this.

use std::fs::File;
use std::io;
use std::ops::Deref;
use std::path::Path;

use lazypage_core::locks::Mutex;

/// The descriptors that are not in use. Each is reused by the next opening of its file.
static KEPT_FILES: Mutex<Vec<File>> = Mutex::new(Vec::new());

/// Closes the descriptors that imports have kept. Call it only while this process has no SQLite
/// connection to an imported file, because that connection would lose its locks.
///
/// No descriptor is kept on Windows, or on Linux 5.9 and later. Elsewhere an import fails with
/// `LimitExceeded` while 128 are kept.
pub fn close_imported_files() {
    KEPT_FILES.lock().clear();
}

/// A database or `-shm` file that is open for reading. Dropping it releases only its own locks.
pub(super) struct SharedFile(Option<File>);

impl SharedFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        #[cfg(unix)]
        if let Some(file) = unix::take_kept_file(path)? {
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
    use std::os::unix::fs::MetadataExt;

    use super::super::isolation::HAS_OWN_DESCRIPTOR_TABLE;
    use super::super::locks::unlock_file;
    use super::*;

    /// Half of the default descriptor limit of macOS and iOS.
    const MAX_KEPT_FILE_COUNT: usize = 128;

    /// Fails with `QuotaExceeded` if `path` has no kept descriptor, and no further one can be kept.
    pub(super) fn take_kept_file(path: &Path) -> io::Result<Option<File>> {
        if HAS_OWN_DESCRIPTOR_TABLE.get() {
            return Ok(None);
        }
        let (expected, mut files) = (path.metadata()?, KEPT_FILES.lock());
        files.retain(|file| !file.metadata().is_ok_and(|actual| actual.nlink() == 0));
        let is_same_file = |file: &File| {
            file.metadata().is_ok_and(|actual| {
                actual.dev() == expected.dev() && actual.ino() == expected.ino()
            })
        };
        match files.iter().position(is_same_file) {
            Some(index) => Ok(Some(files.swap_remove(index))),
            None if files.len() < MAX_KEPT_FILE_COUNT => Ok(None),
            None => Err(io::Error::new(
                io::ErrorKind::QuotaExceeded,
                format!(
                    "{MAX_KEPT_FILE_COUNT} files of earlier imports are kept open to protect this \
                     process's locks; delete them, or call close_imported_files"
                ),
            )),
        }
    }

    impl Drop for SharedFile {
        fn drop(&mut self) {
            if !HAS_OWN_DESCRIPTOR_TABLE.get() {
                let _ = unlock_file(self);
                KEPT_FILES.lock().extend(self.0.take());
            }
        }
    }
}
