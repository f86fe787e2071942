//! A replica's files in a directory, locked against other openers.

use std::{
    fs::{self, File, OpenOptions, TryLockError},
    io,
    path::{Path, PathBuf},
};

use lazypage_core::{Error, Result, bail, error};
use lazypage_replica::{DeviceFile, DeviceStore};

/// A [`DeviceStore`] in a directory. The operating system drops its lock when the process ends.
#[derive(Debug)]
pub struct FileStore {
    directory: PathBuf,
    lock_file: File,
    process_id: u32,
    /// That of the directory. The device number is left out, since it can change at a reboot.
    inode: u64,
}

impl FileStore {
    /// Creates `directory` if needed, and locks it. Fails with `ReplicaLocked` if it is in use.
    pub fn open(directory: impl AsRef<Path>) -> Result<Self> {
        let directory = directory.as_ref();
        let add_path = |cause| describe_failure(directory, cause);
        let directory = std::path::absolute(directory).map_err(add_path)?;
        let new_count = directory.ancestors().take_while(|path| !path.exists()).count();
        let mut builder = fs::DirBuilder::new();
        #[cfg(unix)]
        std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
        builder.recursive(true).create(&directory).map_err(add_path)?;
        let mut parents = directory.ancestors().skip(1).take(new_count);
        parents.try_for_each(sync_directory).map_err(add_path)?;
        let lock_file = open_or_create(&directory.join("lock")).map_err(add_path)?;
        let inode = std::os::unix::fs::MetadataExt::ino(&directory.metadata().map_err(add_path)?);
        match lock_file.try_lock() {
            Ok(()) => Ok(Self { directory, lock_file, inode, process_id: std::process::id() }),
            Err(TryLockError::WouldBlock) => {
                bail!(ReplicaLocked, "replica {} is already open", directory.display())
            }
            Err(TryLockError::Error(cause)) => Err(add_path(cause)),
        }
    }
}

impl Drop for FileStore {
    fn drop(&mut self) {
        // Closing is not enough while a child that was forked meanwhile still has the descriptor.
        // That child, if it drops its copy of the store, must leave the parent's lock alone.
        if std::process::id() == self.process_id {
            let _ = self.lock_file.unlock();
        }
    }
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
        Ok(Box::new(NativeFile { file, path }))
    }

    fn get_temporary_directory(&self) -> Option<PathBuf> {
        Some(self.directory.clone())
    }

    fn get_instance_id(&self) -> u64 {
        self.inode
    }
}

fn open_or_create(path: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path)
}

fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

fn describe_failure(path: &Path, cause: io::Error) -> Error {
    error!(Io, "{}: {cause}", path.display())
}

struct NativeFile {
    file: File,
    path: PathBuf,
}

impl NativeFile {
    fn add_path<T>(&self, result: io::Result<T>) -> Result<T> {
        result.map_err(|cause| describe_failure(&self.path, cause))
    }
}

impl DeviceFile for NativeFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.add_path(std::os::unix::fs::FileExt::read_exact_at(&self.file, buffer, offset))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        self.add_path(std::os::unix::fs::FileExt::write_all_at(&self.file, bytes, offset))
    }

    fn get_length(&self) -> Result<u64> {
        Ok(self.add_path(self.file.metadata())?.len())
    }

    fn truncate(&self, length: u64) -> Result<()> {
        self.add_path(self.file.set_len(length))
    }

    fn sync(&self) -> Result<()> {
        self.add_path(self.file.sync_data())
    }
}
