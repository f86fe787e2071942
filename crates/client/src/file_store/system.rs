//! The file operations that differ between Unix and Windows.

use std::{fs::File, io, path::Path};

#[cfg(unix)]
pub use unix::*;
#[cfg(windows)]
pub use windows::*;

/// Opens `path` for reading and writing. An existing file keeps its content.
pub fn open_or_create(path: &Path) -> io::Result<File> {
    File::options().read(true).write(true).create(true).truncate(false).open(path)
}

#[cfg(unix)]
mod unix {
    use std::os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt},
    };

    use super::*;

    /// The error of a read from a bad sector.
    pub const MEDIA_ERROR_CODE: i32 = libc::EIO;

    pub fn read_exact_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        file.read_exact_at(buffer, offset)
    }

    pub fn write_all_at(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
        file.write_all_at(bytes, offset)
    }

    /// Makes the creation of the files in `directory` durable.
    pub fn sync_directory(directory: &Path) -> io::Result<()> {
        File::open(directory)?.sync_all()
    }

    /// Returns the inode number. The device number is left out, since it can change at a reboot.
    pub fn read_file_id(path: &Path) -> io::Result<u64> {
        Ok(path.metadata()?.ino())
    }

    /// Returns how many descriptors the process may have open.
    pub fn get_descriptor_limit() -> u64 {
        let mut limit = libc::rlimit { rlim_cur: 1024, rlim_max: 0 };
        // SAFETY: `limit` is writable. A failure leaves it unchanged.
        unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) };
        #[allow(clippy::useless_conversion, reason = "it has 32 bits on some systems")]
        limit.rlim_cur.into()
    }

    /// Takes an exclusive lock on `file`. Returns `false` if another open file has one.
    ///
    /// `File::try_lock` is not used, because it fails with `Unsupported` on Android.
    pub fn try_lock_file(file: &File) -> io::Result<bool> {
        match call_flock(file, libc::LOCK_EX | libc::LOCK_NB) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            result => result.map(|()| true),
        }
    }

    pub fn unlock_file(file: &File) -> io::Result<()> {
        call_flock(file, libc::LOCK_UN)
    }

    fn call_flock(file: &File, operation: libc::c_int) -> io::Result<()> {
        // SAFETY: the descriptor is open.
        match unsafe { libc::flock(file.as_raw_fd(), operation) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

#[cfg(windows)]
mod windows {
    use std::{
        fs::TryLockError,
        os::windows::{
            fs::{FileExt, OpenOptionsExt},
            io::AsRawHandle,
        },
    };

    use windows_sys::Win32::Storage::FileSystem::{
        BY_HANDLE_FILE_INFORMATION, FILE_FLAG_BACKUP_SEMANTICS, GetFileInformationByHandle,
    };

    use super::*;

    /// The error of a read from a bad sector: `ERROR_CRC`.
    pub const MEDIA_ERROR_CODE: i32 = 23;

    pub fn read_exact_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut read_bytes = 0;
        while read_bytes < buffer.len() {
            match file.seek_read(&mut buffer[read_bytes..], offset + read_bytes as u64)? {
                0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                byte_count => read_bytes += byte_count,
            }
        }
        Ok(())
    }

    pub fn write_all_at(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut written_bytes = 0;
        while written_bytes < bytes.len() {
            match file.seek_write(&bytes[written_bytes..], offset + written_bytes as u64)? {
                0 => return Err(io::ErrorKind::WriteZero.into()),
                byte_count => written_bytes += byte_count,
            }
        }
        Ok(())
    }

    /// Does nothing, as in SQLite: flushing a file on NTFS also makes its creation durable.
    pub fn sync_directory(_directory: &Path) -> io::Result<()> {
        Ok(())
    }

    /// Windows has no practical limit on handles.
    pub fn get_descriptor_limit() -> u64 {
        u64::MAX
    }

    /// Returns the file index, which identifies a file or directory on its volume.
    pub fn read_file_id(path: &Path) -> io::Result<u64> {
        let mut options = File::options();
        let file = options.access_mode(0).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)?;
        let mut information = BY_HANDLE_FILE_INFORMATION::default();
        // SAFETY: the handle is open, and `information` is writable.
        if unsafe { GetFileInformationByHandle(file.as_raw_handle(), &mut information) } == 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(u64::from(information.nFileIndexHigh) << 32 | u64::from(information.nFileIndexLow))
    }

    /// Takes an exclusive lock on `file`. Returns `false` if another open file has one.
    pub fn try_lock_file(file: &File) -> io::Result<bool> {
        match file.try_lock() {
            Ok(()) => Ok(true),
            Err(TryLockError::WouldBlock) => Ok(false),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    pub fn unlock_file(file: &File) -> io::Result<()> {
        file.unlock()
    }
}
