//! Faults and delays that the load tool injects into a node. They are no part of its configuration.
//!
//! They are files in a directory that [`TEST_HOOKS_VARIABLE`] names. Without it, none is read.

use std::{
    fs, io,
    path::{Path, PathBuf},
    time::Duration,
};

/// The environment variable that names the directory.
pub const TEST_HOOKS_VARIABLE: &str = "LAZYPAGE_TEST_HOOKS";

const STORAGE_DELAY_FILE: &str = "object-storage-delay-ms";
const COMPACTION_PAUSE_FILE: &str = "pause-compaction";
const OFFLOAD_FILE: &str = "force-offload";
const VERSION_INCREMENT_FILE: &str = "cluster-version-increment";

/// A directory of hooks, which the nodes of a cluster may share.
pub struct TestHooks(PathBuf);

impl TestHooks {
    /// The directory need not exist.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self(directory.into())
    }

    pub(crate) fn from_environment() -> Option<Self> {
        std::env::var_os(TEST_HOOKS_VARIABLE).map(Self::new)
    }

    /// Returns the value for [`TEST_HOOKS_VARIABLE`].
    pub fn get_directory(&self) -> &Path {
        &self.0
    }

    /// Makes a node add `offset_ms` to its wall clock, within 100 ms.
    pub fn set_clock_offset(&self, node_id: u64, offset_ms: i64) -> io::Result<()> {
        self.write_number(&format_clock_file(node_id), offset_ms)
    }

    pub(crate) fn read_clock_offset_ms(&self, node_id: u64) -> i64 {
        self.read_number(&format_clock_file(node_id))
    }

    /// Adds `delay_ms` to each object storage request of the nodes that start later, to emulate S3.
    pub fn set_storage_delay(&self, delay_ms: u64) -> io::Result<()> {
        self.write_number(STORAGE_DELAY_FILE, delay_ms)
    }

    pub(crate) fn read_storage_delay(&self) -> Duration {
        Duration::from_millis(self.read_number(STORAGE_DELAY_FILE))
    }

    /// Background compaction starts no task while this file exists (journal/results/results-storage.md).
    pub(crate) fn get_compaction_pause_file(&self) -> PathBuf {
        self.0.join(COMPACTION_PAUSE_FILE)
    }

    /// Makes the nodes that start later offload every prefetch to a follower.
    pub fn force_offload(&self) -> io::Result<()> {
        self.write_number(OFFLOAD_FILE, 1)
    }

    pub(crate) fn is_offload_forced(&self) -> bool {
        self.0.join(OFFLOAD_FILE).exists()
    }

    /// A node claims to support this many further cluster versions, as a later release would.
    pub(crate) fn read_version_increment(&self) -> u32 {
        self.read_number(VERSION_INCREMENT_FILE)
    }

    fn write_number(&self, name: &str, number: impl ToString) -> io::Result<()> {
        let path = self.0.join(name);
        let temporary_path = path.with_extension("new");
        fs::create_dir_all(&self.0)?;
        fs::write(&temporary_path, number.to_string())?;
        fs::rename(temporary_path, path)
    }

    /// Returns 0 if the file has no number.
    fn read_number<T: std::str::FromStr + Default>(&self, name: &str) -> T {
        let text = fs::read_to_string(self.0.join(name)).unwrap_or_default();
        text.trim().parse().unwrap_or_default()
    }
}

fn format_clock_file(node_id: u64) -> String {
    format!("clock-offset-ms-{node_id}")
}
