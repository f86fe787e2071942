//! Temporary storage that starts in memory and moves to an unnamed file when it grows.
//!
//! SQLite opens temporary files without naming a connection, so the settings are those of the
//! calling thread's [`Environment`](crate::Environment). wasm32 has no files, and never spills.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};

use lazypage_core::Result;

use crate::environment::{charge_temporary_bytes, with_environment};

/// Returns whether `byte_count` bytes belong in a file.
pub(crate) fn exceeds_memory_threshold(byte_count: u64) -> bool {
    !cfg!(target_family = "wasm") && with_environment(|e| byte_count > e.spill_threshold_bytes)
}

/// An unnamed file, deleted when it is dropped.
#[derive(Debug)]
pub(crate) struct SpillFile {
    file: File,
    process_id: u32,
}

impl SpillFile {
    #[cfg(not(target_family = "wasm"))]
    pub fn create() -> io::Result<Self> {
        let directory = with_environment(|environment| environment.temporary_directory.clone());
        let file = directory.map_or_else(tempfile::tempfile, tempfile::tempfile_in)?;
        Ok(Self { file, process_id: std::process::id() })
    }

    #[cfg(target_family = "wasm")]
    pub fn create() -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// A forked child shares the file with its parent, and its destructors roll back into it.
    fn get_own_file(&self) -> io::Result<&File> {
        if std::process::id() != self.process_id {
            let message = format!("a temporary file belongs to process {}", self.process_id);
            return Err(io::Error::other(message));
        }
        Ok(&self.file)
    }

    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut file = self.get_own_file()?;
        #[cfg(unix)]
        if cfg!(unix) {
            return std::os::unix::fs::FileExt::read_exact_at(file, buffer, offset);
        }
        file.seek(SeekFrom::Start(offset))?;
        file.read_exact(buffer)
    }

    pub fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut file = self.get_own_file()?;
        #[cfg(unix)]
        if cfg!(unix) {
            return std::os::unix::fs::FileExt::write_all_at(file, bytes, offset);
        }
        file.seek(SeekFrom::Start(offset))?;
        file.write_all(bytes)
    }
}

/// A journal or temporary database.
#[derive(Default)]
pub(crate) struct TemporaryFile {
    /// The content, until `file` exists.
    memory: Vec<u8>,
    file: Option<SpillFile>,
    length: u64,
}

impl TemporaryFile {
    pub fn get_length(&self) -> u64 {
        self.length
    }

    /// Fills `buffer`, with zeros past the end. Returns whether the file had all the bytes.
    pub fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<bool> {
        let available = self.length.saturating_sub(offset).min(buffer.len() as u64) as usize;
        let (present, absent) = buffer.split_at_mut(available);
        absent.fill(0);
        match &self.file {
            _ if available == 0 => {}
            Some(file) => file.read_at(offset, present)?,
            None => present.copy_from_slice(&self.memory[offset as usize..][..available]),
        }
        Ok(absent.is_empty())
    }

    pub fn write_at(&mut self, offset: u64, bytes: &[u8]) -> Result<()> {
        let end = offset + bytes.len() as u64;
        if end > self.length {
            self.reserve_length(end)?;
        }
        match &mut self.file {
            Some(file) => file.write_at(offset, bytes)?,
            None if offset == self.length => self.memory.extend_from_slice(bytes),
            None => {
                self.memory.resize(end.max(self.length) as usize, 0);
                self.memory[offset as usize..end as usize].copy_from_slice(bytes);
            }
        }
        self.length = self.length.max(end);
        Ok(())
    }

    pub fn set_length(&mut self, length: u64) -> Result<()> {
        if length > self.length {
            self.reserve_length(length)?;
        }
        match &self.file {
            Some(file) => file.get_own_file()?.set_len(length)?,
            None => self.memory.resize(length as usize, 0),
        }
        self.length = length;
        Ok(())
    }

    /// Accounts for growth to `length` bytes, and moves to a file if necessary.
    fn reserve_length(&mut self, length: u64) -> Result<()> {
        /// Holds the journal of a typical transaction without reallocation.
        const INITIAL_CAPACITY: usize = 48 << 10;
        charge_temporary_bytes(length - self.length)?;
        if self.file.is_none() && exceeds_memory_threshold(length) {
            let mut file = SpillFile::create()?;
            file.write_at(0, &self.memory)?;
            self.memory = Vec::new();
            self.file = Some(file);
        } else if self.file.is_none() && self.length == 0 {
            self.memory.reserve(INITIAL_CAPACITY);
        }
        Ok(())
    }
}
