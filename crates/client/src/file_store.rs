//! A replica's files in a directory, locked against other openers.
//!
//! Invariant: a file that lazypage did not create is never written. The marker file is created
//! before all others, and only if none of their names is taken.

mod lock_file;
pub(crate) mod system;

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use lazypage_core::{Error, Result, bail, error};
use lazypage_replica::{DeviceFile, DeviceStore, FILE_NAMES};
use lock_file::{LockFile, LockRefusal};
use system::{open_or_create, sync_directory};

/// An empty file, which states that the files named in [`FILE_NAMES`] belong to a replica.
const MARKER_NAME: &str = "lazypage-replica";
const LOCK_NAME: &str = "lock";
/// In a directory of a pool, it has the device and the rights of the token whose writes the outbox has.
pub(crate) const OWNER_NAME: &str = "lazypage-owner";
/// An empty file, which states that the files named in [`FILE_NAMES`] are being deleted.
const DELETION_MARKER_NAME: &str = "lazypage-deletion";
/// The files of a replica of release 0.1.0, which has no marker file.
const VERSION_1_NAMES: [&str; 7] =
    [LOCK_NAME, "state.0", "state.1", "index.0", "index.1", "pages", "spill"];
/// The first bytes of at least one state file of such a replica.
const VERSION_1_MAGIC: [u8; 8] = *b"lazypage";

/// A [`DeviceStore`] in a directory. The operating system drops its lock when the process ends.
#[derive(Debug)]
pub struct FileStore {
    directory: PathBuf,
    _lock_file: LockFile,
    process_id: u32,
    directory_id: u64,
}

impl FileStore {
    /// Creates `directory` if needed, and locks it. Fails with `ReplicaLocked` if it is in use,
    /// and with `InvalidArgument` if it is not a replica but has a file that a replica would write.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self> {
        let directory = directory.as_ref();
        let add_path = |cause| describe_failure(directory, cause);
        let directory = resolve_directory(directory)?;
        let new_count = directory.ancestors().take_while(|path| !path.exists()).count();
        let mut builder = fs::DirBuilder::new();
        #[cfg(unix)]
        std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
        builder.recursive(true).create(&directory).map_err(add_path)?;
        let mut parents = directory.ancestors().skip(1).take(new_count);
        parents.try_for_each(sync_directory).map_err(add_path)?;
        mark_directory(&directory)?;
        let lock_file = match LockFile::acquire(&directory.join(LOCK_NAME)).map_err(add_path)? {
            Ok(lock_file) => lock_file,
            Err(LockRefusal::Locked) => {
                bail!(ReplicaLocked, "replica {} is already open", directory.display())
            }
            Err(LockRefusal::Deleted) => {
                bail!(ReplicaLocked, "replica {} is being deleted", directory.display())
            }
        };
        let directory_id = system::read_file_id(&directory).map_err(add_path)?;
        let process_id = std::process::id();
        let store = Self { directory, _lock_file: lock_file, directory_id, process_id };
        if store.directory.join(DELETION_MARKER_NAME).exists() {
            store.remove_files(&FILE_NAMES).map_err(add_path)?;
            store.remove_files(&[DELETION_MARKER_NAME]).map_err(add_path)?;
        }
        Ok(store)
    }

    /// Returns whether `directory` has a replica, or the remains of its deletion.
    pub fn contains_replica(directory: &Path) -> bool {
        [MARKER_NAME, DELETION_MARKER_NAME, FILE_NAMES[0]]
            .iter()
            .any(|name| directory.join(name).exists())
    }

    /// Removes the files `names` that exist, durably.
    fn remove_files(&self, names: &[&str]) -> io::Result<()> {
        for name in names {
            match fs::remove_file(self.directory.join(name)) {
                Err(cause) if cause.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        sync_directory(&self.directory)
    }
}

/// Returns the absolute path of the replica `directory`.
pub(crate) fn resolve_directory(directory: &Path) -> Result<PathBuf> {
    if directory == Path::new(":memory:") {
        bail!(
            InvalidArgument,
            "a replica needs a directory for its outbox, and cannot be \":memory:\"; \
                 pass a temporary directory, or run SQL remotely"
        );
    }
    std::path::absolute(directory).map_err(|cause| describe_failure(directory, cause))
}

/// Creates the marker file in `directory`, unless a file of the replica would replace another one.
fn mark_directory(directory: &Path) -> Result<()> {
    let has_entry = |name: &str| directory.join(name).symlink_metadata().is_ok();
    // A replica of 0.1.0 that has stored no state has all its files, and no magic.
    let is_empty = |name: &str| directory.join(name).metadata().is_ok_and(|it| it.len() == 0);
    let is_unused = VERSION_1_NAMES
        .iter()
        .all(|name| is_empty(name) || name.starts_with("index") && has_entry(name));
    let is_version_1 = is_unused
        || ["state.0", "state.1"].iter().any(|name| {
            let (path, mut magic) = (directory.join(name), [0; VERSION_1_MAGIC.len()]);
            let read_magic = |file| system::read_exact_at(&file, &mut magic, 0);
            path.is_file()
                && File::open(path).and_then(read_magic).is_ok()
                && magic == VERSION_1_MAGIC
        });
    let is_foreign =
        |name: &&str| has_entry(name) && !(is_version_1 && VERSION_1_NAMES.contains(name));
    let foreign_name = FILE_NAMES.into_iter().chain([LOCK_NAME]).find(is_foreign);
    // The marker is tested last, because a concurrent opener creates it first.
    if has_entry(MARKER_NAME) {
        return Ok(());
    }
    if let Some(name) = foreign_name.filter(|_| !has_entry(DELETION_MARKER_NAME)) {
        bail!(
            InvalidArgument,
            "a replica in {} would overwrite the existing file {name:?}; \
             move that file, or use a new or empty directory",
            directory.display()
        );
    }
    let marker_path = directory.join(MARKER_NAME);
    let result = open_or_create(&marker_path).and_then(|_| sync_directory(directory));
    result.map_err(|cause| describe_failure(&marker_path, cause))
}

impl DeviceStore for FileStore {
    fn open_file(&self, name: &str) -> Result<Box<dyn DeviceFile>> {
        let path = self.directory.join(name);
        let open = || {
            let is_new = !path.exists();
            let file = open_or_create(&path)?;
            if is_new {
                sync_directory(&self.directory)?;
            }
            Ok(file)
        };
        let file = open().map_err(|cause| describe_failure(&path, cause))?;
        Ok(Box::new(NativeFile { file, path, process_id: self.process_id }))
    }

    fn get_temporary_directory(&self) -> Option<PathBuf> {
        Some(self.directory.clone())
    }

    fn get_instance_id(&self) -> u64 {
        self.directory_id
    }

    fn delete_files(&self) -> Result<()> {
        let delete = || {
            open_or_create(&self.directory.join(DELETION_MARKER_NAME))?;
            sync_directory(&self.directory)?;
            self.remove_files(&FILE_NAMES)?;
            self.remove_files(&[OWNER_NAME])?;
            // Once the lock file is gone, another process may create a new replica and its marker.
            self.remove_files(&[MARKER_NAME, LOCK_NAME])?;
            self.remove_files(&[DELETION_MARKER_NAME])
        };
        delete().map_err(|cause| describe_failure(&self.directory, cause))?;
        // The directory stays if it has files of the application.
        let _ = fs::remove_dir(&self.directory);
        Ok(())
    }
}

fn describe_failure(path: &Path, cause: io::Error) -> Error {
    error!(Io, "{}: {cause}", path.display())
}

struct NativeFile {
    file: File,
    path: PathBuf,
    process_id: u32,
}

impl NativeFile {
    /// A forked child runs destructors on its outdated copy of the replica's state.
    fn check_process(&self) -> Result<()> {
        if std::process::id() != self.process_id {
            let path = self.path.display();
            bail!(ReplicaLocked, "{path} belongs to process {}, which opened it", self.process_id);
        }
        Ok(())
    }

    fn add_path<T>(&self, result: io::Result<T>) -> Result<T> {
        result.map_err(|cause| describe_failure(&self.path, cause))
    }
}

impl DeviceFile for NativeFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        /// After this many media errors, the bytes count as damaged.
        const MAX_READ_COUNT: u32 = 8;
        /// It doubles after each error, so the reads span 1.3 s.
        const FIRST_RETRY_DELAY: std::time::Duration = std::time::Duration::from_millis(10);
        let mut read_count = 0;
        loop {
            read_count += 1;
            match system::read_exact_at(&self.file, buffer, offset) {
                Err(cause) if cause.raw_os_error() == Some(system::MEDIA_ERROR_CODE) => {
                    if read_count == MAX_READ_COUNT {
                        let path = self.path.display();
                        bail!(Corrupt, "{path} is unreadable at offset {offset}: {cause}");
                    }
                    #[allow(
                        clippy::disallowed_methods,
                        reason = "the simulation does not reach it"
                    )]
                    std::thread::sleep(FIRST_RETRY_DELAY * (1 << (read_count - 1)));
                }
                result => return self.add_path(result),
            }
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.check_process()?;
        self.add_path(system::write_all_at(&self.file, bytes, offset))
    }

    fn get_length(&self) -> Result<u64> {
        Ok(self.add_path(self.file.metadata())?.len())
    }

    fn truncate(&self, length: u64) -> Result<()> {
        self.check_process()?;
        self.add_path(self.file.set_len(length))
    }

    fn sync(&self) -> Result<()> {
        self.add_path(self.file.sync_data())
    }
}

#[cfg(test)]
mod tests {
    use lazypage_core::ErrorKind;

    use super::*;

    #[test]
    fn a_directory_with_a_foreign_file_is_refused_and_unchanged() {
        for name in FILE_NAMES.into_iter().chain([LOCK_NAME]) {
            for content in ["", "application data"] {
                let directory = tempfile::tempdir().unwrap();
                fs::write(directory.path().join(name), content).unwrap();
                let error = FileStore::open(&directory).unwrap_err();
                assert_eq!(error.kind, ErrorKind::InvalidArgument);
                assert!(error.message.contains(name), "{error}");
                assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
                assert_eq!(fs::read_to_string(directory.path().join(name)).unwrap(), content);
            }
        }
    }

    #[test]
    fn a_store_has_one_opener_and_keeps_its_files() {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join("notes.txt"), "unrelated").unwrap();
        let store = FileStore::open(&directory).unwrap();
        let instance_id = store.get_instance_id();
        store.open_file("pages").unwrap().write_at(3, b"page").unwrap();
        assert_eq!(FileStore::open(&directory).unwrap_err().kind, ErrorKind::ReplicaLocked);
        drop(store);

        let store = FileStore::open(&directory).unwrap();
        let (file, mut bytes) = (store.open_file("pages").unwrap(), [1; 7]);
        file.read_at(0, &mut bytes).unwrap();
        assert_eq!((&bytes, store.get_instance_id()), (b"\0\0\0page", instance_id));
        assert_eq!(file.read_at(1, &mut bytes).unwrap_err().kind, ErrorKind::Io);
        let other_store = FileStore::open(directory.path().join("other")).unwrap();
        assert_ne!(other_store.get_instance_id(), instance_id);
    }
}
