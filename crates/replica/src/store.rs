//! The interface to a device's storage: a few named random-access files.
//!
//! All formats and recovery logic are above this interface, so native files, memory and OPFS share
//! them. An implementation guarantees exclusive access for as long as it is open.

use lazypage_core::Result;

/// The name of every file that a replica opens, for stores that must open them in advance.
pub const FILE_NAMES: [&str; 8] =
    ["state.0", "state.1", "index.0", "index.1", "pages", "spill", "outbox", "view"];

/// The storage of one replica.
pub trait DeviceStore: Send + Sync {
    /// Opens one of [`FILE_NAMES`], creating it durably and empty if it does not exist.
    fn open_file(&self, name: &str) -> Result<Box<dyn DeviceFile>>;

    /// Returns where SQLite may create unnamed files, instead of the system's default.
    fn get_temporary_directory(&self) -> Option<std::path::PathBuf> {
        None
    }

    /// Returns a number that stays the same for these files, and differs for a copy of them.
    ///
    /// Lease ids are masked with it, so a copy cannot release the leases of its original. If the
    /// number changes for another reason, those leases are left to expire.
    fn get_instance_id(&self) -> u64 {
        0
    }

    /// Deletes all files, of which none is open. After a crash, all of them exist or none does.
    fn delete_files(&self) -> Result<()> {
        Err(lazypage_core::error!(Unsupported, "this store cannot delete its files"))
    }
}

/// One file. Until [`Self::sync`] returns, a power loss may drop or tear any write.
pub trait DeviceFile: Send + Sync {
    /// Fills `buffer`, or fails if the file is too short. The error is `Corrupt` if these bytes are
    /// permanently unreadable, and `Io` if a later read may succeed.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()>;

    /// Writes all of `bytes`, extending the file if needed.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()>;

    /// Returns the length in bytes.
    fn get_length(&self) -> Result<u64>;

    /// Shortens the file to `length` bytes.
    fn truncate(&self, length: u64) -> Result<()>;

    /// Makes all earlier writes durable.
    fn sync(&self) -> Result<()>;
}
