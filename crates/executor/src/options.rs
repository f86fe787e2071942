//! The options of a [`Connection`](crate::Connection).

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use lazypage_core::TablePermissions;
use lazypage_core::limits::MAX_OUTCOME_ROWS_BYTES;
use lazypage_core::script::{RowFates, RowidAllocator};
use serde::{Deserialize, Serialize};

/// Settings that last as long as the connection.
#[derive(Clone, Debug)]
pub struct ConnectionOptions {
    /// The size of SQLite's page cache.
    pub cache_bytes: usize,
    /// Where a large transaction spills. `None` uses the system's temporary directory.
    pub temporary_directory: Option<PathBuf>,
    /// The size at which the dirty pages, a journal or a temporary database move to a file.
    pub spill_threshold_bytes: u64,
    /// Set for untrusted SQL. Also refuses temporary objects, VACUUM, `writable_schema` and pragmas
    /// about the database file. ATTACH and extensions are always refused.
    pub sandbox: Option<Sandbox>,
}

impl Default for ConnectionOptions {
    fn default() -> Self {
        Self {
            cache_bytes: 2 << 20,
            temporary_directory: None,
            spill_threshold_bytes: 16 << 20,
            sandbox: None,
        }
    }
}

/// Limits on one transaction. Exceeding one fails it with `LimitExceeded`.
///
/// A script's parameters raise the limits on time, memory, changed pages and the length of a value.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sandbox {
    /// CPU time of the executing thread, so that waiting for pages or for a core does not count.
    pub max_cpu_time: Duration,
    /// Growth of SQLite's heap, in addition to its page cache.
    pub max_memory_bytes: usize,
    /// The rows of the last statement.
    pub max_output_bytes: usize,
    /// Uncompressed bytes of the changed pages.
    pub max_dirty_bytes: u64,
    /// Bytes written to journals, sorters and temporary tables.
    pub max_temporary_bytes: u64,
}

impl Default for Sandbox {
    fn default() -> Self {
        Self {
            max_cpu_time: Duration::from_secs(2),
            max_memory_bytes: 128 << 20,
            max_output_bytes: MAX_OUTCOME_ROWS_BYTES,
            max_dirty_bytes: 64 << 20,
            max_temporary_bytes: 256 << 20,
        }
    }
}

impl Sandbox {
    /// Returns the limits for a script whose parameters have `parameter_bytes`.
    pub fn extend_for_parameters(self, parameter_bytes: usize) -> Self {
        let byte_count = parameter_bytes as u64;
        Self {
            max_cpu_time: self.max_cpu_time.saturating_add(Duration::from_nanos(20 * byte_count)),
            // SQLite builds a row in memory, and a trigger or a comparison copies its values.
            max_memory_bytes: self
                .max_memory_bytes
                .saturating_add(parameter_bytes.saturating_mul(2)),
            max_dirty_bytes: self.max_dirty_bytes.saturating_add(byte_count + byte_count / 8),
            ..self
        }
    }
}

/// How statements are checked. Every mode verifies `based_on`, and refuses an empty `bind`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunMode {
    /// Plain execution, for reads, `strict` writes and prefetching. Expectations are ignored, and
    /// SQLite assigns rowids by its own rule.
    #[default]
    Plain,
    /// The first execution of a `checked` write: records expectations in [`Execution::script`](crate::Execution::script).
    /// Expectations that a statement already has are verified and kept.
    RecordChecked,
    /// The first execution of a `script` write that is queued on a device: applies the guards, and
    /// records its rowids and write set in [`Execution::script`](crate::Execution::script).
    RecordScript,
    /// The executor's mode. Verifies each statement's `expect`, or applies the `script` guards
    /// where it has none. Only this mode gives the rows of sequential tables their numbers.
    Verify,
    /// Like `Verify`, for a queued write whose changes are not committed: on a device, in a prelude
    /// or in a prefetch.
    Replay,
}

impl RunMode {
    /// Returns whether [`Execution::script`](crate::Execution::script) is filled in.
    pub fn is_recording(self) -> bool {
        matches!(self, Self::RecordChecked | Self::RecordScript)
    }
}

/// Settings of one transaction.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunOptions {
    pub mode: RunMode,
    /// For `submit` tokens. Refuses schema changes with `PermissionDenied`, and also settings that
    /// switch off foreign keys, triggers or CHECK constraints.
    pub deny_ddl: bool,
    /// Refuses every statement that could write, with `PermissionDenied`.
    pub deny_writes: bool,
    /// Returns no rows, so that `max_output_bytes` does not apply. For prefetching.
    pub discard_rows: bool,
    /// Allows a rollback instead of a commit, which keeps SQLite's page cache. For prefetching.
    pub discard_changes: bool,
    /// Receives the rows of each statement, which then returns only its columns.
    #[serde(skip)]
    pub row_spool: Option<crate::SharedRowSpool>,
    /// Fills in [`Execution::earlier_rows`](crate::Execution::earlier_rows).
    pub keep_earlier_rows: bool,
    /// Keeps larger samples of the changed rows, so that a conflict can list them.
    pub keep_large_samples: bool,
    /// Fills in [`Execution::read_token`](crate::Execution::read_token).
    pub create_read_token: bool,
    /// Accepts an UPDATE or DELETE of no row, for a `checked` write without expectations.
    pub skip_row_guards: bool,
    /// Does not verify `based_on`, whose queries have run on the same pages.
    #[serde(skip)]
    pub skip_read_token_check: bool,
    /// Fails with `LimitExceeded` far above what a server permits by default, also without a sandbox.
    #[serde(skip)]
    pub is_bounded: bool,
    /// Without a sandbox: fails with `LimitExceeded` above this many of SQLite's instructions.
    #[serde(skip)]
    pub max_instruction_count: Option<u64>,
    /// Without a sandbox: fails with `LimitExceeded` above this size of the returned rows.
    #[serde(skip)]
    pub max_output_bytes: Option<usize>,
    /// Without a sandbox: refuses SQLite's allocations once its heap has grown by this much.
    #[serde(skip)]
    pub max_memory_bytes: Option<u32>,
    /// Fails with `LimitExceeded` for a statement that calls any other function. Names are lowercase.
    #[serde(skip)]
    pub allowed_functions: Option<&'static [&'static str]>,
    /// Inverts each bit of the random numbers, for a run that shows which values depend on them.
    #[serde(skip)]
    pub inverts_random_numbers: bool,
    /// For the replay of a committed write: its `Rows::sequential_rowids`, which replace placeholders.
    #[serde(skip)]
    pub committed_numbers: Vec<(String, Range<i64>)>,
    /// Limits the tables that statements name. Their triggers and cascades are not limited.
    pub table_permissions: Option<TablePermissions>,
    /// Set for the first run of a `strict` write, whose pages are committed. It may use what only a
    /// device can run, and SQLite's own rule numbers its rows of sequential tables.
    #[serde(skip)]
    pub is_strict: bool,
    /// Reserves rowids as the script needs them. Set it only before the write is queued.
    #[serde(skip)]
    pub rowid_allocator: Option<RowidAllocator>,
    /// In `Verify` mode: what has become of the rows of the script's view.
    pub row_fates: RowFates,
    /// Replaces the limits of a sandboxed connection for this transaction.
    pub sandbox: Option<Sandbox>,
    /// With `discard_rows` and `discard_changes`: replaces unknown functions and collations by stubs.
    pub allows_stubs: bool,
    /// Only requests the script's pages from the source, and continues after `NotResident`. The run
    /// changes nothing, and always fails with `Unsupported`.
    pub is_speculative: bool,
}

impl From<RunMode> for RunOptions {
    fn from(mode: RunMode) -> Self {
        Self { mode, ..Self::default() }
    }
}
