//! The advisory byte-range locks of SQLite's Unix and Windows VFS, as a reader takes them.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use super::SourceError;

pub(super) const PENDING_BYTE: u64 = 0x4000_0000;
const PENDING_RANGE: Range<u64> = PENDING_BYTE..PENDING_BYTE + 1;
const RESERVED_RANGE: Range<u64> = PENDING_BYTE + 1..PENDING_BYTE + 2;
const SHARED_RANGE: Range<u64> = PENDING_BYTE + 2..PENDING_BYTE + 512;
/// Read locks 0 and 1 of the `-shm` file. A checkpoint needs the first exclusively to write the
/// main file, and a writer needs the second exclusively to restart the log.
const WAL_READ_RANGE: Range<u64> = 123..125;
/// Every connection holds this lock of the `-shm` file for as long as it is open.
const WAL_CONNECTION_RANGE: Range<u64> = 128..129;
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(2);

/// Takes SQLite's SHARED lock until `file` is closed. Rollback-journal writers wait meanwhile.
pub(super) fn lock_database_shared(file: &File, timeout: Duration) -> Result<(), SourceError> {
    wait_for_read_lock(file, PENDING_RANGE, timeout)?;
    wait_for_read_lock(file, SHARED_RANGE, timeout)?;
    Ok(system::unlock_range(file, PENDING_RANGE)?)
}

/// Keeps the main file and the existing frames unchanged until `wal_index` is closed. Writers
/// continue to append to the log.
pub(super) fn lock_wal_index_shared(
    wal_index: &File,
    timeout: Duration,
) -> Result<(), SourceError> {
    wait_for_read_lock(wal_index, WAL_READ_RANGE, timeout)
}

/// Whether a live connection uses `wal_index`, so that SQLite trusts its content.
pub(super) fn is_wal_index_in_use(wal_index: &File) -> io::Result<bool> {
    system::is_range_locked(wal_index, WAL_CONNECTION_RANGE)
}

/// Releases the locks that were taken through `file`.
#[cfg(unix)]
pub(super) fn unlock_file(file: &File) -> io::Result<()> {
    system::unlock_range(file, 0..SHARED_RANGE.end)
}

/// Whether a live connection has the SHARED lock or a higher one, as each has in WAL mode.
pub(super) fn has_shared_lock(file: &File) -> io::Result<bool> {
    system::is_range_locked(file, SHARED_RANGE)
}

/// Whether a live connection has a write transaction open.
pub(super) fn has_reserved_lock(file: &File) -> io::Result<bool> {
    system::is_range_locked(file, RESERVED_RANGE)
}

fn wait_for_read_lock(
    file: &File,
    range: Range<u64>,
    timeout: Duration,
) -> Result<(), SourceError> {
    let started_at = Instant::now();
    while !system::try_lock_range_shared(file, range.clone())? {
        if started_at.elapsed() >= timeout {
            return Err(SourceError::Locked);
        }
        std::thread::sleep(RETRY_INTERVAL);
    }
    Ok(())
}

#[cfg(unix)]
mod system {
    use std::os::fd::AsRawFd;

    use super::*;

    // Open file description locks also conflict with those of SQLite in this process.
    #[cfg(any(target_os = "linux", target_os = "android", target_vendor = "apple"))]
    const COMMANDS: (libc::c_int, libc::c_int) = (libc::F_OFD_SETLK, libc::F_OFD_GETLK);
    #[cfg(not(any(target_os = "linux", target_os = "android", target_vendor = "apple")))]
    const COMMANDS: (libc::c_int, libc::c_int) = (libc::F_SETLK, libc::F_GETLK);
    const SET_LOCK: libc::c_int = COMMANDS.0;
    const GET_LOCK: libc::c_int = COMMANDS.1;

    /// Returns `false` if another open file has an exclusive lock in `range`.
    pub fn try_lock_range_shared(file: &File, range: Range<u64>) -> io::Result<bool> {
        match call_fcntl(file, SET_LOCK, libc::F_RDLCK as _, range) {
            Err(error) if matches!(error.raw_os_error(), Some(libc::EAGAIN | libc::EACCES)) => {
                Ok(false)
            }
            Err(error) if !is_locking_unsupported(&error) => Err(error),
            _ => Ok(true),
        }
    }

    pub fn unlock_range(file: &File, range: Range<u64>) -> io::Result<()> {
        match call_fcntl(file, SET_LOCK, libc::F_UNLCK as _, range) {
            Err(error) if !is_locking_unsupported(&error) => Err(error),
            _ => Ok(()),
        }
    }

    pub fn is_range_locked(file: &File, range: Range<u64>) -> io::Result<bool> {
        match call_fcntl(file, GET_LOCK, libc::F_WRLCK as _, range) {
            Ok(lock) => Ok(lock.l_type != libc::F_UNLCK as libc::c_short),
            Err(error) if is_locking_unsupported(&error) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// On a file system without locks, the check after reading is the only guard.
    fn is_locking_unsupported(error: &io::Error) -> bool {
        matches!(error.raw_os_error(), Some(libc::ENOLCK | libc::EOPNOTSUPP | libc::ENOSYS))
    }

    fn call_fcntl(
        file: &File,
        command: libc::c_int,
        lock_type: libc::c_short,
        range: Range<u64>,
    ) -> io::Result<libc::flock> {
        // SAFETY: `flock` holds only integers, for which zero is a valid value.
        let mut lock: libc::flock = unsafe { std::mem::zeroed() };
        lock.l_type = lock_type;
        lock.l_whence = libc::SEEK_SET as _;
        lock.l_start = range.start as _;
        lock.l_len = (range.end - range.start) as _;
        // SAFETY: the descriptor is open, and `lock` outlives the call.
        if unsafe { libc::fcntl(file.as_raw_fd(), command, &mut lock) } == -1 {
            return Err(io::Error::last_os_error());
        }
        Ok(lock)
    }
}

#[cfg(windows)]
mod system {
    use std::os::windows::io::AsRawHandle;

    use windows_sys::Win32::{
        Foundation::ERROR_LOCK_VIOLATION,
        Storage::FileSystem::{
            LOCKFILE_EXCLUSIVE_LOCK, LOCKFILE_FAIL_IMMEDIATELY, LockFileEx, UnlockFile,
        },
        System::IO::OVERLAPPED,
    };

    use super::*;

    /// Returns `false` if another open file has an exclusive lock in `range`.
    pub fn try_lock_range_shared(file: &File, range: Range<u64>) -> io::Result<bool> {
        try_lock_range(file, range, 0)
    }

    fn try_lock_range(file: &File, range: Range<u64>, flags: u32) -> io::Result<bool> {
        let mut position = OVERLAPPED::default();
        position.Anonymous.Anonymous.Offset = range.start as u32;
        let (handle, length) = (file.as_raw_handle(), (range.end - range.start) as u32);
        // SAFETY: the handle is open and synchronous, so `position` outlives the operation.
        match unsafe {
            LockFileEx(handle, flags | LOCKFILE_FAIL_IMMEDIATELY, 0, length, 0, &mut position)
        } {
            0 => match io::Error::last_os_error() {
                error if error.raw_os_error() == Some(ERROR_LOCK_VIOLATION as i32) => Ok(false),
                error => Err(error),
            },
            _ => Ok(true),
        }
    }

    pub fn unlock_range(file: &File, range: Range<u64>) -> io::Result<()> {
        let length = (range.end - range.start) as u32;
        // SAFETY: the handle is open.
        match unsafe { UnlockFile(file.as_raw_handle(), range.start as u32, 0, length, 0) } {
            0 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }

    /// Windows cannot query a lock, so this takes and releases one.
    pub fn is_range_locked(file: &File, range: Range<u64>) -> io::Result<bool> {
        if !try_lock_range(file, range.clone(), LOCKFILE_EXCLUSIVE_LOCK)? {
            return Ok(true);
        }
        unlock_range(file, range).map(|()| false)
    }
}
