//! Replaces two checks of `trace.rs` on a connection that does not have the extension's trace callback.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::panic::{AssertUnwindSafe, catch_unwind};

use lazypage_core::Result;

use crate::HOST;
use crate::attachments::restore_locking_modes;
use crate::host_connection::HostConnection;
use crate::trace::{probe_trace, record_write_target};
use crate::words::{has_keyword, strip_keyword};

/// The oldest SQLite whose `sqlite3_serialize` is known to fail if it cannot read a page.
const CHECKED_SERIALIZATION_VERSION: c_int = 3_055_000;

/// Returns whether the host's `sqlite3_serialize` may put zeros in place of a page that it cannot read.
pub fn ignores_serialization_errors() -> bool {
    // SAFETY: it has no precondition.
    unsafe { (HOST.wait().libversion_number)() < CHECKED_SERIALIZATION_VERSION }
}

/// Returns whether the `PRAGMA page_count` that SQLite is compiling may start a `sqlite3_serialize`
/// that neither SQLite nor the trace checks.
pub fn may_start_serialization(connection: HostConnection) -> bool {
    let mut statements = connection.iterate_running_statements();
    ignores_serialization_errors()
        && !statements.any(|it| has_keyword(&it.read_sql(), &["pragma_page_count"]))
        // A pragma would enter the file control of the main database again.
        && !probe_trace(|| connection.query_text("SELECT 1")).1
}

/// Returns the default locking mode. Without the trace, it sets a profile callback that notices a change
/// of that mode. `sqlite3_trace_v2` disables such a callback, so each transaction sets it again.
pub fn read_locking_mode(connection: HostConnection) -> Result<String> {
    query_and_set_profile(connection, "PRAGMA locking_mode")
}

/// Returns the first value of `sql`, and sets the profile callback unless the trace has reported `sql`.
pub fn query_and_set_profile(connection: HostConnection, sql: &str) -> Result<String> {
    let (value, is_traced) = probe_trace(|| connection.query_text(sql));
    let mut statements = connection.iterate_running_statements();
    // VACUUM suspends the trace.
    if !is_traced
        && !statements.any(|it| strip_keyword(&it.read_sql(), "vacuum").is_some())
        && connection.can_trace_statements()
    {
        connection.set_profile_callback(handle_statement_end);
    }
    value
}

unsafe extern "C" fn handle_statement_end(db: *mut c_void, sql: *const c_char, _duration_ns: u64) {
    // SAFETY: SQLite passes the text of a statement of `db`, on which this thread is running.
    let (connection, sql) = unsafe { (HostConnection::new(db), CStr::from_ptr(sql)) };
    _ = catch_unwind(AssertUnwindSafe(|| {
        record_write_target(db, connection, || sql.to_string_lossy().into_owned());
        restore_locking_modes(connection, &sql.to_string_lossy())
    }));
}
