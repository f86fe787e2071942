//! The Rust side of `patches/hooks.c`.

use std::ffi::{CStr, CString, c_char, c_int, c_void};

use lazypage_core::script::{Counters, InsertOrigin, Setting, Settings, Value};
use lazypage_core::{Result, TableAction, error};

use crate::{CallbackState, Handle, OverriddenConflict, Resolution, ValueRef, VirtualUpdate, ffi};

const ROWID_NATIVE: c_int = 0;
const ROWID_CHOSEN: c_int = 1;
const ROWID_ERROR: c_int = 2;

/// The first argument of each function is the connection's [`CallbackState`].
#[repr(C)]
struct Hooks {
    choose_rowid: unsafe extern "C" fn(
        *mut c_void,
        u32,
        &InsertOrigin,
        c_int,
        *mut c_void,
        *mut i64,
    ) -> c_int,
    report_rowid: unsafe extern "C" fn(*mut c_void, u32, i64),
    report_virtual_update: unsafe extern "C" fn(
        *mut c_void,
        *const c_char,
        c_int,
        *mut *mut ffi::sqlite3_value,
        c_int,
        c_int,
    ),
    find_utc_offset: unsafe extern "C" fn(*mut c_void, i64, *mut c_int) -> c_int,
    is_undecided_number: unsafe extern "C" fn(*mut c_void, i64) -> c_int,
    report_overridden_conflict:
        unsafe extern "C" fn(*mut c_void, *const c_char, c_int, c_int, Option<&i64>),
}

static HOOKS: Hooks = Hooks {
    choose_rowid,
    report_rowid,
    report_virtual_update,
    find_utc_offset,
    is_undecided_number,
    report_overridden_conflict,
};

unsafe extern "C" {
    fn lazypage_sqlite3_set_hooks(db: *mut ffi::sqlite3, hooks: *const Hooks);
    fn lazypage_sqlite3_look_up_rowid(lookup: *mut c_void, rowid: i64) -> c_int;
    fn lazypage_sqlite3_apply_settings(
        db: *mut ffi::sqlite3,
        values: *const u8,
        changes_like: c_int,
    ) -> c_int;
    fn lazypage_sqlite3_visit_row(
        db: *mut ffi::sqlite3,
        root_page: u32,
        rowid: i64,
        max_size: u32,
        context: *mut c_void,
        visit_row: unsafe extern "C" fn(*mut c_void, *const u8, u32, u32),
    ) -> c_int;
    fn lazypage_sqlite3_expire_full_text_options(db: *mut ffi::sqlite3);
    fn lazypage_sqlite3_allow_stubs(db: *mut ffi::sqlite3, is_allowed: c_int);
    fn lazypage_sqlite3_set_key_checks(db: *mut ffi::sqlite3, is_enabled: c_int);
    fn lazypage_sqlite3_set_cookie_offset(db: *mut ffi::sqlite3, offset: u32);
    fn lazypage_sqlite3_visit_default(
        db: *mut ffi::sqlite3,
        table: *const c_char,
        position: c_int,
        context: *mut c_void,
        visit_value: unsafe extern "C" fn(*mut c_void, *mut ffi::sqlite3_value),
    ) -> c_int;
    #[cfg(not(target_family = "wasm"))]
    fn lazypage_sqlite3_reset_virtual_tables(db: *mut ffi::sqlite3) -> c_int;
    fn lazypage_sqlite3_reset_vacuum_options(db: *mut ffi::sqlite3);
    fn lazypage_sqlite3_clear_unknown_counters(db: *mut ffi::sqlite3);
    fn lazypage_sqlite3_set_change_counts(db: *mut ffi::sqlite3, changes: i64, total_changes: i64);
}

/// # Safety
/// `db` is open, and the argument of its preupdate hook is its [`CallbackState`].
pub unsafe fn install_hooks(db: *mut ffi::sqlite3) {
    // SAFETY: guaranteed by the caller.
    unsafe { lazypage_sqlite3_set_hooks(db, &HOOKS) }
}

/// What a row's leaf page shows of it.
#[derive(Clone, Copy, Default)]
pub struct StoredRow {
    pub byte_count: u32,
    pub overflow_bytes: u32,
    /// Covers `byte_count` and the bytes on the leaf page.
    pub leaf_hash: u64,
}

impl Handle {
    /// Drops what virtual tables have cached of the database's content, and returns whether that was
    /// possible. No transaction may be open.
    pub fn reset_virtual_tables(&mut self) -> bool {
        #[cfg(not(target_family = "wasm"))]
        // SAFETY: the connection is open.
        return unsafe { lazypage_sqlite3_reset_virtual_tables(self.raw) } != 0;
        #[cfg(target_family = "wasm")]
        false
    }

    /// Replaces the `current` settings, which are `None` if unknown. SQLite then compiles every
    /// statement again.
    pub fn apply_settings(&self, current: Option<Settings>, new: Settings) -> Result<()> {
        let values = Setting::ALL.map(|setting| u8::from(new.get(setting)));
        let like = Setting::CaseSensitiveLike;
        let changes_like = current.is_none_or(|current| current.get(like) != new.get(like));
        // SAFETY: the connection is open, and `values` has one byte for each setting.
        Ok(self.check_code(unsafe {
            lazypage_sqlite3_apply_settings(self.raw, values.as_ptr(), changes_like.into())
        })?)
    }

    /// Returns the value of a column's DEFAULT clause with its affinity, if that is a constant.
    pub fn find_default_value(&self, table: &str, position: c_int) -> Result<Option<Value>> {
        unsafe extern "C" fn copy_value(output: *mut c_void, value: *mut ffi::sqlite3_value) {
            // SAFETY: `output` is the variable below, and `value` is valid during the call.
            unsafe { *output.cast() = ValueRef::from_raw(value).map(ValueRef::to_value) };
        }
        let (table, mut value) = (CString::new(table).unwrap_or_default(), None::<Value>);
        let context = (&raw mut value).cast();
        // SAFETY: the connection is open, its schema is loaded, and `position` is not negative.
        self.check_code(unsafe {
            lazypage_sqlite3_visit_default(self.raw, table.as_ptr(), position, context, copy_value)
        })?;
        Ok(value)
    }

    /// Makes each FTS5 table load its options again. No transaction may be open.
    pub fn expire_full_text_options(&self) {
        // SAFETY: the connection is open.
        unsafe { lazypage_sqlite3_expire_full_text_options(self.raw) }
    }

    /// Sets whether the next transaction reads the result of a partial write. Its statements then
    /// check the keys that the write has assumed to be unused, and cannot examine pages.
    pub fn set_unknown_pages(&self, has_unknown_pages: bool) {
        self.callbacks.authorizer.borrow_mut().has_unknown_pages = has_unknown_pages;
        // SAFETY: the connection is open.
        unsafe { lazypage_sqlite3_set_key_checks(self.raw, has_unknown_pages.into()) }
    }

    /// Sets whether the next transaction gets stubs for unknown functions and collations. Its results
    /// are then meaningless, but it reads the pages that it would read with them.
    pub fn allow_stubs(&self, is_allowed: bool) {
        // SAFETY: the connection is open.
        unsafe { lazypage_sqlite3_allow_stubs(self.raw, is_allowed.into()) }
    }

    /// Sets what the VFS adds to the schema cookie, which `PRAGMA schema_version` subtracts.
    pub fn set_cookie_offset(&mut self, offset: u32) {
        self.cookie_offset = offset;
        // SAFETY: the connection is open.
        unsafe { lazypage_sqlite3_set_cookie_offset(self.raw, offset) }
    }

    /// Forgets the `auto_vacuum` and `page_size` that pragmas have requested for the next VACUUM.
    pub fn reset_vacuum_options(&self) {
        // SAFETY: the connection is open.
        unsafe { lazypage_sqlite3_reset_vacuum_options(self.raw) }
    }

    /// Looks up a row, and reads all its pages if it has at most `max_bytes`. After a page miss, the
    /// transaction is still open.
    pub fn find_stored_row(
        &self,
        root_page: u32,
        rowid: i64,
        max_bytes: u32,
    ) -> Result<Option<StoredRow>> {
        unsafe extern "C" fn describe_row(
            row: *mut c_void,
            bytes: *const u8,
            local_size: u32,
            byte_count: u32,
        ) {
            // SAFETY: `row` is the variable below, and `bytes` has `local_size` bytes.
            unsafe {
                let bytes = std::slice::from_raw_parts(bytes, local_size as usize);
                let leaf_hash = ValueRef::Blob(bytes).compute_hash(byte_count.into());
                let overflow_bytes = byte_count.saturating_sub(local_size);
                *row.cast() = Some(StoredRow { byte_count, overflow_bytes, leaf_hash });
            }
        }
        let mut row = None::<StoredRow>;
        let context = (&raw mut row).cast();
        // SAFETY: the connection is open and in a write transaction, and `root_page` is of a table.
        self.check_code(unsafe {
            lazypage_sqlite3_visit_row(self.raw, root_page, rowid, max_bytes, context, describe_row)
        })?;
        Ok(row)
    }

    pub fn get_counters(&self) -> Counters {
        // SAFETY: the connection is open.
        unsafe {
            Counters {
                last_insert_rowid: ffi::last_insert_rowid(self.raw),
                changes: ffi::changes64(self.raw),
                total_changes: ffi::total_changes64(self.raw),
            }
        }
    }

    /// Lets SQL read the counters again that a skipped write of an earlier script has made unknown.
    pub fn clear_unknown_counters(&self) {
        // SAFETY: the connection is open.
        unsafe { lazypage_sqlite3_clear_unknown_counters(self.raw) };
    }

    pub fn set_counters(&self, counters: Counters) {
        // SQLite adds to the total without an overflow check.
        let total_changes = counters.total_changes.clamp(0, i64::MAX / 2);
        // SAFETY: the connection is open.
        unsafe {
            ffi::set_last_insert_rowid(self.raw, counters.last_insert_rowid);
            lazypage_sqlite3_set_change_counts(self.raw, counters.changes, total_changes);
        }
    }
}

unsafe extern "C" fn choose_rowid(
    data: *mut c_void,
    root_page: u32,
    origin: &InsertOrigin,
    is_direct: c_int,
    lookup: *mut c_void,
    rowid: *mut i64,
) -> c_int {
    // SAFETY: `data` is the state, and `rowid` is writable.
    let (state, rowid) = unsafe { (&*data.cast::<CallbackState>(), &mut *rowid) };
    let mut has_lookup_failed = false;
    let is_taken = &mut |rowid| {
        // SAFETY: `lookup` is valid during this call, and reading a page does not use the state.
        let result = unsafe { lazypage_sqlite3_look_up_rowid(lookup, rowid) };
        has_lookup_failed = result < 0;
        (result >= 0).then_some(result > 0).ok_or_else(|| error!(Internal, "the lookup failed"))
    };
    let result =
        state.observer.borrow_mut().choose_rowid(root_page, *origin, is_direct != 0, is_taken);
    match result {
        // SQLite reports the lookup's own error.
        Err(_) if has_lookup_failed => ROWID_ERROR,
        Ok(None) => ROWID_NATIVE,
        Ok(Some(chosen)) => {
            *rowid = chosen;
            ROWID_CHOSEN
        }
        Err(error) => {
            state.record_error(error);
            ROWID_ERROR
        }
    }
}

unsafe extern "C" fn report_rowid(data: *mut c_void, root_page: u32, rowid: i64) {
    // SAFETY: `data` is the state.
    let state = unsafe { &*data.cast::<CallbackState>() };
    state.observer.borrow_mut().observe_native_rowid(root_page, rowid);
}

unsafe extern "C" fn is_undecided_number(data: *mut c_void, integer: i64) -> c_int {
    // SAFETY: `data` is the state.
    let state = unsafe { &*data.cast::<CallbackState>() };
    state.observer.borrow().is_undecided_number(integer).into()
}

unsafe extern "C" fn report_virtual_update(
    data: *mut c_void,
    table: *const c_char,
    argument_count: c_int,
    arguments: *mut *mut ffi::sqlite3_value,
    is_direct: c_int,
    is_replace: c_int,
) {
    // SAFETY: `data` is the state, `table` is NUL-terminated, and there is at least one argument.
    // The values are valid until the hook returns.
    let (state, table, arguments) = unsafe {
        let arguments = std::slice::from_raw_parts(arguments, argument_count as usize);
        let values: Option<Vec<_>> = arguments.iter().map(|it| ValueRef::from_raw(*it)).collect();
        (&*data.cast::<CallbackState>(), CStr::from_ptr(table).to_string_lossy(), values)
    };
    let result = match arguments {
        Some(arguments) => state.observer.borrow_mut().observe_virtual_update(VirtualUpdate {
            table: &table,
            arguments,
            is_direct: is_direct != 0,
            is_replace: is_replace != 0,
        }),
        None => Err(error!(LimitExceeded, "cannot load a changed row of {table}")),
    };
    result.unwrap_or_else(|error| state.record_error(error));
}

unsafe extern "C" fn report_overridden_conflict(
    data: *mut c_void,
    table: *const c_char,
    is_update: c_int,
    resolution: c_int,
    virtual_rowid: Option<&i64>,
) {
    // SAFETY: `data` is the state, and `table` is NUL-terminated.
    let (state, table) =
        unsafe { (&*data.cast::<CallbackState>(), CStr::from_ptr(table).to_string_lossy()) };
    let conflict = OverriddenConflict {
        table: &table,
        action: if is_update != 0 { TableAction::Update } else { TableAction::Insert },
        resolution: match resolution {
            libsqlite3_sys::SQLITE_FAIL => Resolution::EndStatement,
            libsqlite3_sys::SQLITE_REPLACE => {
                Resolution::DeleteRow { virtual_rowid: virtual_rowid.copied() }
            }
            _ => Resolution::AlterWrite,
        },
    };
    let result = state.observer.borrow().check_overridden_conflict(&conflict);
    result.unwrap_or_else(|error| state.record_error(error));
}

unsafe extern "C" fn find_utc_offset(
    data: *mut c_void,
    unix_time_s: i64,
    offset_s: *mut c_int,
) -> c_int {
    // SAFETY: `data` is the state, and `offset_s` is writable.
    let (state, offset_s) = unsafe { (&*data.cast::<CallbackState>(), &mut *offset_s) };
    let result = state.local_time.borrow_mut().find_offset(unix_time_s);
    result
        .map(|offset| *offset_s = offset)
        .map_err(|error| state.record_error(error))
        .is_ok()
        .into()
}
