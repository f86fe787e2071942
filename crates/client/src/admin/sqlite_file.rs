//! Reads the committed content of a SQLite database file without modifying or creating any file.
//!
//! Opening the file with SQLite would roll back a hot journal, create `-wal` and `-shm` files, and
//! fail in a read-only directory. This module instead applies the journal or the write-ahead log
//! as an in-memory index over the main file (<https://sqlite.org/fileformat2.html>).
//!
//! Invariant: the pages returned form one committed state. SQLite's own file locks keep that state
//! in place, and [`SqliteFile::verify_unchanged`] detects a writer that the locks did not stop.

mod descriptor;
mod header;
mod isolation;
mod journal;
mod locks;
#[cfg(test)]
mod tests;
mod wal;

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use descriptor::SharedFile;
pub use descriptor::close_imported_files;
pub(super) use header::{CHANGE_COUNTER_OFFSET, MAGIC, VERSION_VALID_FOR_OFFSET};
use header::{DatabaseHeader, HEADER_BYTES};
pub use isolation::IsolatedFile;

use crate::file_store::system::read_exact_at;

/// The page size of a volume imported from an empty file: SQLite's default.
const EMPTY_FILE_PAGE_SIZE: u32 = 4096;

/// Why a file cannot be imported. Each message completes "cannot import FILE: ".
#[derive(Debug, thiserror::Error)]
pub enum SourceError {
    #[error("{0}")]
    Io(#[from] io::Error),
    #[error("cannot read {}: {source}", path.display())]
    SideFile { path: PathBuf, source: io::Error },
    #[error("it is not a regular file; pass the path of a SQLite database file")]
    NotRegularFile,
    #[error("it is not a SQLite database: {0}")]
    NotDatabase(&'static str),
    #[error("it is corrupt: {0}")]
    Corrupt(String),
    #[error("it is truncated: expected {expected_bytes} bytes, found {actual_bytes}")]
    Truncated { expected_bytes: u64, actual_bytes: u64 },
    #[error("it uses an unsupported format: {0}")]
    Unsupported(String),
    #[error("another process holds an exclusive lock on it; close that connection and retry")]
    Locked,
    #[error("it was modified during the import; stop the process that writes it and retry")]
    Modified,
}

/// Pages of a journal or write-ahead log that replace those of the main file.
struct JournalPages {
    file: File,
    page_size: u32,
    page_count: u32,
    /// Page index to the offset of its bytes in `file`.
    page_offsets: BTreeMap<u32, u64>,
    /// The first bytes of `file`, which change whenever SQLite reuses it.
    file_header: Vec<u8>,
}

/// One committed state of a SQLite database file.
pub struct SqliteFile {
    file: SharedFile,
    file_version: FileVersion,
    overlay: Option<JournalPages>,
    /// Holds the locks that stop checkpoints and restarts of the write-ahead log.
    _wal_index: Option<SharedFile>,
    page_size: u32,
    page_count: u32,
}

#[derive(PartialEq)]
struct FileVersion {
    size_bytes: u64,
    modified_at: SystemTime,
}

impl SqliteFile {
    /// Opens `path`, waiting up to `lock_timeout` for a writer's exclusive lock.
    pub fn open(path: &Path, lock_timeout: Duration) -> Result<Self, SourceError> {
        // SQLite names the side files after the target of a symbolic link.
        let path = path.canonicalize()?;
        if !path.metadata()?.is_file() {
            return Err(SourceError::NotRegularFile);
        }
        let file = SharedFile::open(&path)?;
        locks::lock_database_shared(&file, lock_timeout)?;
        let wal_index = open_side_file(&path, "-shm", SharedFile::open)?;
        if let Some(wal_index) = &wal_index {
            locks::lock_wal_index_shared(wal_index, lock_timeout)?;
        }
        let file_version = read_file_version(&file)?;
        // SQLite discards the side files of an empty database.
        let overlay = if file_version.size_bytes == 0 {
            None
        } else {
            read_overlay(&path, &file, wal_index.as_deref())?
        };
        let mut database = Self {
            file,
            file_version,
            overlay,
            _wal_index: wal_index,
            page_size: EMPTY_FILE_PAGE_SIZE,
            page_count: 0,
        };
        database.read_dimensions()?;
        Ok(database)
    }

    pub fn get_page_size(&self) -> u32 {
        self.page_size
    }

    pub fn get_page_count(&self) -> u32 {
        self.page_count
    }

    /// Fills `buffer`, a whole number of pages, starting at `first_page_index`. Page 0 comes back
    /// in rollback-journal mode and with a valid page count, which the VFS relies on.
    pub fn read_pages(&self, first_page_index: u32, buffer: &mut [u8]) -> Result<(), SourceError> {
        let page_size = self.page_size as usize;
        let start = u64::from(first_page_index) * page_size as u64;
        let stored_bytes = self.file_version.size_bytes.saturating_sub(start);
        let (stored, missing) = buffer.split_at_mut(stored_bytes.min(buffer.len() as u64) as usize);
        read_existing_bytes(&self.file, stored, start)?;
        missing.fill(0);
        if let Some(overlay) = &self.overlay {
            let end_index = first_page_index.saturating_add((buffer.len() / page_size) as u32);
            for (index, &offset) in overlay.page_offsets.range(first_page_index..end_index) {
                let position = (index - first_page_index) as usize * page_size;
                read_existing_bytes(&overlay.file, &mut buffer[position..][..page_size], offset)?;
            }
        }
        if first_page_index == 0 && !buffer.is_empty() {
            header::normalize_header(buffer, self.page_count);
        }
        Ok(())
    }

    /// Fails if any page read so far may belong to another state of the database.
    pub fn verify_unchanged(&self) -> Result<(), SourceError> {
        if let Some(overlay) = &self.overlay {
            let mut file_header = vec![0; overlay.file_header.len()];
            read_existing_bytes(&overlay.file, &mut file_header, 0)?;
            if file_header != overlay.file_header {
                return Err(SourceError::Modified);
            }
        }
        if read_file_version(&self.file)? != self.file_version {
            return Err(SourceError::Modified);
        }
        Ok(())
    }

    fn read_dimensions(&mut self) -> Result<(), SourceError> {
        let actual_bytes = self.file_version.size_bytes;
        if actual_bytes == 0 || self.overlay.as_ref().is_some_and(|it| it.page_count == 0) {
            return Ok(());
        }
        let header = self.read_header()?;
        self.page_size = header.page_size;
        let page_size = u64::from(header.page_size);
        let Some(overlay) = &self.overlay else {
            let page_count = header.page_count.map_or(actual_bytes.div_ceil(page_size), u64::from);
            let expected_bytes = page_count * page_size;
            if actual_bytes < expected_bytes {
                return Err(SourceError::Truncated { expected_bytes, actual_bytes });
            }
            self.page_count = u32::try_from(page_count).map_err(|_| {
                SourceError::Corrupt(format!("page count {page_count} exceeds 32 bits"))
            })?;
            return Ok(());
        };
        if overlay.page_size != header.page_size {
            return Err(SourceError::Corrupt(format!(
                "its page size is {page_size}, but that of its -wal or -journal file is {}",
                overlay.page_size
            )));
        }
        self.page_count = header.page_count.unwrap_or(u32::MAX).min(overlay.page_count);
        // SQLite writes every page but the lock-byte page to one of the files.
        let stored_count = u32::try_from(actual_bytes / page_size).unwrap_or(u32::MAX);
        if (stored_count..self.page_count).any(|index| {
            !overlay.page_offsets.contains_key(&index)
                && u64::from(index) != locks::PENDING_BYTE / page_size
        }) {
            let expected_bytes = u64::from(self.page_count) * page_size;
            return Err(SourceError::Truncated { expected_bytes, actual_bytes });
        }
        Ok(())
    }

    fn read_header(&self) -> Result<DatabaseHeader, SourceError> {
        let overlaid = self.overlay.as_ref().and_then(|overlay| {
            overlay.page_offsets.get(&0).map(|&offset| (&overlay.file, offset, HEADER_BYTES))
        });
        let stored_bytes = self.file_version.size_bytes.min(HEADER_BYTES as u64) as usize;
        let (file, offset, length) = overlaid.unwrap_or((&self.file, 0, stored_bytes));
        let mut bytes = vec![0; length];
        read_existing_bytes(file, &mut bytes, offset)?;
        header::parse_header(&bytes)
    }
}

/// Returns a side file of `path` that SQLite would apply to a file written there.
pub fn find_side_file(path: &Path) -> Option<PathBuf> {
    // The log of an open database may be empty for now.
    let is_locked = |suffix, test_lock: fn(&File) -> io::Result<bool>| {
        let path = build_side_file_path(path, suffix);
        let test_file = move || match SharedFile::open(&path) {
            Ok(file) => test_lock(&file).unwrap_or(true),
            Err(error) => error.kind() == io::ErrorKind::QuotaExceeded,
        };
        isolation::spawn_isolated(test_file).map_or(true, |thread| thread.join().unwrap_or(true))
    };
    // Exclusive locking mode has no `-shm` file, and the database itself may have been unlinked.
    if build_side_file_path(path, "-wal").exists()
        && (is_locked("", locks::has_shared_lock) || is_locked("-shm", locks::is_wal_index_in_use))
    {
        return Some(build_side_file_path(path, "-wal"));
    }
    ["-wal", "-journal"]
        .into_iter()
        .map(|suffix| build_side_file_path(path, suffix))
        .find(|side_path| side_path.metadata().is_ok_and(|metadata| metadata.len() > 0))
}

fn read_overlay(
    path: &Path,
    database: &File,
    wal_index: Option<&File>,
) -> Result<Option<JournalPages>, SourceError> {
    // The journal of a live writer is not hot: our shared lock keeps it from changing the file.
    if !locks::has_reserved_lock(database)?
        && let Some(journal) = open_side_file(path, "-journal", |path| File::open(path))?
        && let Some(overlay) = journal::index_hot_journal(journal)?
    {
        return Ok(Some(overlay));
    }
    match open_side_file(path, "-wal", |path| File::open(path))? {
        Some(wal) => wal::index_committed_frames(wal, wal_index),
        None => Ok(None),
    }
}

fn build_side_file_path(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}

fn open_side_file<T>(
    path: &Path,
    suffix: &str,
    open_file: fn(&Path) -> io::Result<T>,
) -> Result<Option<T>, SourceError> {
    let path = build_side_file_path(path, suffix);
    match open_file(&path) {
        Ok(file) => Ok(Some(file)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(source) => Err(SourceError::SideFile { path, source }),
    }
}

fn read_file_version(file: &File) -> io::Result<FileVersion> {
    let metadata = file.metadata()?;
    Ok(FileVersion { size_bytes: metadata.len(), modified_at: metadata.modified()? })
}

/// Reads bytes that existed when the file was opened, so that end of file means a modification.
fn read_existing_bytes(file: &File, buffer: &mut [u8], offset: u64) -> Result<(), SourceError> {
    if try_read_at(file, buffer, offset)? { Ok(()) } else { Err(SourceError::Modified) }
}

/// Fills `buffer` from `offset`, or returns false if the file ends first.
fn try_read_at(file: &File, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
    match read_exact_at(file, buffer, offset) {
        Ok(()) => Ok(true),
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        Err(error) => Err(error),
    }
}

fn read_u32(bytes: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes([bytes[offset], bytes[offset + 1], bytes[offset + 2], bytes[offset + 3]])
}

fn is_valid_page_size(page_size: u32) -> bool {
    lazypage_core::PageSize::new(page_size).is_ok()
}
