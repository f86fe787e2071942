//! Passes the events of `sqlite3_update_hook` to a connection's [`RowLog`].
//!
//! The hook is set when the connection opens, and the application may replace it. SQLite then returns
//! the hook's argument, which some wrappers take for an object of theirs. So the argument is null, and
//! each connection has a function of its own.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Weak};

use lazypage_core::locks::Mutex;

use crate::HOST;
use crate::connection::ConnectionState;
use crate::host::UpdateHook;
#[cfg(doc)]
use crate::row_log::RowLog;

const GROUP_LENGTH: usize = 32;

/// The connection of each of [`HOOKS`].
static SLOTS: [Mutex<Weak<ConnectionState>>; GROUP_LENGTH * GROUP_LENGTH] =
    [const { Mutex::new(Weak::new()) }; _];

macro_rules! list_hooks {
    (@group $group:literal [$($index:literal)*]) => { [$(handle_event::<$group, $index>),*] };
    (@groups [$($group:literal)*] $indexes:tt) => { [$(list_hooks!(@group $group $indexes)),*] };
    ($indexes:tt) => { list_hooks!(@groups $indexes $indexes) };
}

static HOOKS: [[UpdateHook; GROUP_LENGTH]; GROUP_LENGTH] = list_hooks!([
    0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31
]);

/// Sets the hook of `db` once, unless all slots are in use.
///
/// # Safety
/// `db` is open, and `connection` is the state of its main database.
pub unsafe fn install_hook(db: *mut c_void, connection: &Arc<ConnectionState>) {
    // Loading the extension again must not replace a hook of the application.
    if Arc::weak_count(connection) > 0 {
        return;
    }
    for (slot, hook) in SLOTS.iter().zip(HOOKS.as_flattened()) {
        let mut slot = slot.lock();
        if slot.strong_count() == 0 {
            *slot = Arc::downgrade(connection);
            // SAFETY: guaranteed by the caller.
            unsafe { (HOST.wait().update_hook)(db, *hook, std::ptr::null_mut()) };
            return;
        }
    }
}

unsafe extern "C" fn handle_event<const GROUP: usize, const INDEX: usize>(
    _argument: *mut c_void,
    operation: c_int,
    schema: *const c_char,
    table: *const c_char,
    rowid: i64,
) {
    // SAFETY: SQLite passes two names, from the connection of this slot.
    unsafe { record_event(GROUP * GROUP_LENGTH + INDEX, operation, [schema, table], rowid) }
}

/// # Safety
/// Called from the hook of `slot_index`, with the names of the schema and the table.
#[inline(never)]
unsafe fn record_event(slot_index: usize, operation: c_int, names: [*const c_char; 2], rowid: i64) {
    let Some(state) = SLOTS[slot_index].lock().upgrade() else { return };
    // SAFETY: guaranteed by the caller.
    let (connection, [schema, table]) =
        unsafe { (state.get_host_connection(), names.map(|name| CStr::from_ptr(name))) };
    let row = table.to_str().ok().filter(|_| schema == c"main").map(|table| (table, rowid));
    // After a panic, the change counts as unobserved.
    _ = catch_unwind(AssertUnwindSafe(|| {
        state.row_log.lock().add_event(connection, operation, row)
    }));
}
