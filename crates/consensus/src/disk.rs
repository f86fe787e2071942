//! The storage under the write-ahead log.
use std::{io, path::Path};

/// Numbered segment files.
pub trait Disk: Send + Sync + 'static {}

/// Segment files in a directory.
pub struct FileDisk;
impl Disk for FileDisk {}
impl FileDisk {
    /// Opens `directory`, creating it if necessary, and locks it against other processes.
    pub fn open(_directory: impl AsRef<Path>) -> io::Result<Self> {
        todo!()
    }
}
