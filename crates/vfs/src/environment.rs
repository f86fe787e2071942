//! Per-thread settings for the VFS calls that name no connection: the clock and temporary files.

use std::cell::RefCell;
use std::mem::ManuallyDrop;
use std::path::Path;
use std::sync::Arc;

use lazypage_core::{Error, Result, bail};

/// What SQLite sees of the outside while it runs on this thread.
#[derive(Clone, Debug)]
pub struct Environment {
    /// The Unix time that SQL sees. `None` uses the system clock.
    pub time_ms: Option<u64>,
    /// Where spilled data goes. `None` uses the system's temporary directory.
    pub temporary_directory: Option<Arc<Path>>,
    /// The size at which the dirty pages, a journal or a temporary database move to a file.
    pub spill_threshold_bytes: u64,
    /// How much journals and temporary databases may still grow.
    pub remaining_temporary_bytes: u64,
    /// How many pages a transaction may write.
    pub max_dirty_page_count: u64,
    /// The first failure of a page source or a temporary file. SQLite reports only a code.
    pub error: Option<Error>,
    /// Whether the running statement has skipped a trigger that takes random values.
    pub has_skipped_random: bool,
}

impl Default for Environment {
    fn default() -> Self {
        Self {
            time_ms: None,
            temporary_directory: None,
            spill_threshold_bytes: 16 << 20,
            remaining_temporary_bytes: u64::MAX,
            max_dirty_page_count: u64::MAX,
            error: None,
            has_skipped_random: false,
        }
    }
}

thread_local! {
    static CURRENT: RefCell<Environment> = RefCell::default();
    /// Serves the calls from exit handlers that run after `CURRENT` has been destroyed.
    static EXITING: ManuallyDrop<RefCell<Environment>> = ManuallyDrop::default();
}

/// Calls `access` with this thread's environment. `access` must not call into SQLite.
pub fn with_environment<T>(access: impl FnOnce(&mut Environment) -> T) -> T {
    match CURRENT.try_with(|_| ()) {
        Ok(()) => CURRENT.with_borrow_mut(access),
        Err(_) => EXITING.with(|environment| access(&mut environment.borrow_mut())),
    }
}

/// Counts `byte_count` against [`Environment::remaining_temporary_bytes`].
pub(crate) fn charge_temporary_bytes(byte_count: u64) -> Result<()> {
    with_environment(|environment| {
        let Some(remaining) = environment.remaining_temporary_bytes.checked_sub(byte_count) else {
            bail!(LimitExceeded, "journals and temporary tables exceed max_temporary_bytes");
        };
        environment.remaining_temporary_bytes = remaining;
        Ok(())
    })
}
