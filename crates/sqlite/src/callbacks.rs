//! The callbacks that SQLite makes while it compiles and runs a statement, and their shared state.
//!
//! No borrow of the state is held across a call that compiles or steps a statement.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_char, c_int, c_void};
use std::rc::Rc;

use lazypage_core::{Error, Result, error};
use libsqlite3_sys as constants;

use crate::authorizer::{Action, Authorizer};
use crate::budget::{CpuMeter, PageReadTimer};
use crate::ffi::read_c_string;
use crate::time_zone::LocalTime;
use crate::{PendingChange, RowObserver, ffi};

/// Virtual machine instructions between two checks of the CPU time.
const PROGRESS_PERIOD: c_int = 64;
/// The same between two updates of [`CallbackState::remaining_instruction_count`].
const COUNTING_PERIOD: c_int = 4096;

unsafe extern "C" {
    fn lazypage_sqlite3_is_nested_compilation(db: *mut ffi::sqlite3) -> c_int;
}

pub struct CallbackState {
    pub authorizer: RefCell<Authorizer>,
    /// Receives the changes of the running transaction.
    pub(crate) observer: Rc<RefCell<dyn RowObserver>>,
    /// Set during a sandboxed or bounded transaction.
    pub cpu_meter: RefCell<Option<CpuMeter>>,
    /// Set during a bounded transaction outside the sandbox.
    pub remaining_instruction_count: Cell<Option<u64>>,
    /// Likewise. Its time does not count towards the limit of `cpu_meter`.
    pub read_timer: RefCell<Option<PageReadTimer>>,
    /// The state of the generator behind `random()` and `randomblob()`.
    pub random_state: Cell<u64>,
    /// Whether the latest failed statement kept its earlier changes, as OR FAIL does.
    pub keeps_failed_changes: Cell<bool>,
    /// The connection, once the callbacks are installed.
    db: Cell<*mut ffi::sqlite3>,
    pub local_time: RefCell<LocalTime>,
    /// Why a callback failed. SQLite reports only a code, or nothing.
    pub(crate) error: RefCell<Option<Error>>,
}

impl CallbackState {
    pub(crate) fn new(observer: Rc<RefCell<dyn RowObserver>>) -> Self {
        Self {
            authorizer: RefCell::default(),
            observer,
            cpu_meter: RefCell::default(),
            remaining_instruction_count: Cell::default(),
            read_timer: RefCell::default(),
            random_state: Cell::default(),
            keeps_failed_changes: Cell::default(),
            db: Cell::default(),
            local_time: RefCell::default(),
            error: RefCell::default(),
        }
    }

    /// Fails if a sandboxed transaction has used up its CPU time.
    pub fn check_cpu_time(&self) -> Result<()> {
        let Some(meter) = &mut *self.cpu_meter.borrow_mut() else { return Ok(()) };
        if let Some(timer) = &*self.read_timer.borrow() {
            meter.extend_limit(timer.take_time());
        }
        meter.check_limit()
    }

    pub(crate) fn record_error(&self, error: Error) {
        self.error.borrow_mut().get_or_insert(error);
    }

    /// SplitMix64. Queued scripts depend on this function: it must never change.
    fn generate_random(&self) -> u64 {
        if lazypage_vfs::with_environment(|environment| environment.has_skipped_random) {
            self.record_error(error!(
                NotResident,
                "a random value follows those of a trigger that needs a page which is not on the device"
            ));
        }
        let mut bits = self.random_state.get().wrapping_add(0x9E37_79B9_7F4A_7C15);
        self.random_state.set(bits);
        bits = (bits ^ (bits >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        bits = (bits ^ (bits >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
        bits ^= bits >> 31;
        self.observer.borrow_mut().draw_random_number(bits)
    }
}

/// Installs the callbacks, and returns a result code.
///
/// # Safety
/// `db` is open, and `state` outlives its use.
pub unsafe fn install_callbacks(
    db: *mut ffi::sqlite3,
    state: &CallbackState,
    is_sandboxed: bool,
) -> c_int {
    let data: *mut c_void = std::ptr::from_ref(state).cast_mut().cast();
    state.db.set(db);
    // These replace the built-in functions whose results depend on the connection's history.
    let functions: [(&CStr, c_int, ffi::ScalarFunction); 2] =
        [(c"random", 0, compute_random), (c"randomblob", 1, compute_random_blob)];
    let (flags, null) = (constants::SQLITE_UTF8 | constants::SQLITE_INNOCUOUS, std::ptr::null());
    // SAFETY: guaranteed by the caller.
    unsafe {
        // Installed permanently, because its presence changes how DELETE is compiled.
        ffi::preupdate_hook(db, track_change, data);
        crate::hooks::install_hooks(db);
        match is_sandboxed {
            true => ffi::progress_handler(db, PROGRESS_PERIOD, check_progress, data),
            false => ffi::progress_handler(db, COUNTING_PERIOD, count_instructions, data),
        }
        for (name, argument_count, function) in functions {
            match ffi::create_function(
                db,
                name.as_ptr(),
                argument_count,
                flags,
                data,
                function,
                null,
                null,
            ) {
                constants::SQLITE_OK => {}
                code => return code,
            }
        }
        ffi::set_authorizer(db, authorize_action, data)
    }
}

unsafe extern "C" fn authorize_action(
    data: *mut c_void,
    code: c_int,
    first: *const c_char,
    second: *const c_char,
    database: *const c_char,
    context: *const c_char,
) -> c_int {
    // SAFETY: `data` is the state, and each string is null or NUL-terminated.
    let (state, [first, second, database, context]) = unsafe {
        (
            &*data.cast::<CallbackState>(),
            [first, second, database, context].map(|text| read_c_string(text)),
        )
    };
    let action = Action {
        code,
        first: first.as_deref().unwrap_or_default(),
        second: second.as_deref(),
        database: database.as_deref().unwrap_or_default(),
        context: context.as_deref(),
        // SAFETY: the connection is compiling a statement.
        is_nested: unsafe { lazypage_sqlite3_is_nested_compilation(state.db.get()) } != 0,
    };
    match state.authorizer.borrow_mut().authorize_action(&action) {
        Ok(code) => code,
        Err(error) => {
            state.record_error(error);
            constants::SQLITE_DENY
        }
    }
}

unsafe extern "C" fn check_progress(data: *mut c_void) -> c_int {
    // SAFETY: `data` is the state.
    let state = unsafe { &*data.cast::<CallbackState>() };
    state.check_cpu_time().map_err(|error| state.record_error(error)).is_err().into()
}

unsafe extern "C" fn count_instructions(data: *mut c_void) -> c_int {
    // SAFETY: `data` is the state.
    let state = unsafe { &*data.cast::<CallbackState>() };
    let remaining = &state.remaining_instruction_count;
    remaining.set(remaining.get().map(|count| count.saturating_sub(COUNTING_PERIOD as u64)));
    let is_exceeded = remaining.get() == Some(0) || state.check_cpu_time().is_err();
    if is_exceeded {
        state.record_error(error!(
            LimitExceeded,
            "the transaction runs longer than a server permits"
        ));
    }
    is_exceeded.into()
}

unsafe extern "C" fn track_change(
    data: *mut c_void,
    db: *mut ffi::sqlite3,
    operation: c_int,
    database: *const c_char,
    table: *const c_char,
    old_rowid: i64,
    new_rowid: i64,
) {
    // SAFETY: `data` is the state, and the names are NUL-terminated.
    let (state, database, table) = unsafe {
        (&*data.cast::<CallbackState>(), CStr::from_ptr(database), CStr::from_ptr(table))
    };
    if database != c"main" {
        return;
    }
    let table = &table.to_string_lossy();
    let change = PendingChange {
        db,
        table,
        old_rowid: (operation != constants::SQLITE_INSERT).then_some(old_rowid),
        new_rowid: (operation != constants::SQLITE_DELETE).then_some(new_rowid),
        // SAFETY: called inside the hook.
        depth: unsafe { ffi::preupdate_depth(db) },
    };
    let result = state.observer.borrow_mut().observe_change(&change);
    result.unwrap_or_else(|error| state.record_error(error));
}

/// # Safety
/// `context` belongs to a call of a function that [`install_callbacks`] created.
unsafe fn get_state<'a>(context: *mut ffi::sqlite3_context) -> &'a CallbackState {
    // SAFETY: guaranteed by the caller.
    unsafe { &*ffi::user_data(context).cast() }
}

unsafe extern "C" fn compute_random(
    context: *mut ffi::sqlite3_context,
    _argument_count: c_int,
    _arguments: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: SQLite passes a valid context. As in SQLite, `abs(random())` cannot overflow.
    unsafe {
        ffi::result_int64(context, (get_state(context).generate_random() as i64).max(-i64::MAX))
    }
}

unsafe extern "C" fn compute_random_blob(
    context: *mut ffi::sqlite3_context,
    _argument_count: c_int,
    arguments: *mut *mut ffi::sqlite3_value,
) {
    // SAFETY: SQLite passes a valid context and one argument, and copies the result.
    unsafe {
        let length = ffi::value_int64(*arguments).max(1);
        let db = ffi::context_db_handle(context);
        if length > ffi::limit(db, constants::SQLITE_LIMIT_LENGTH, -1).into() {
            return ffi::result_error_toobig(context);
        }
        let state = get_state(context);
        let words =
            (0..(length as usize).div_ceil(8)).map(|_| state.generate_random().to_le_bytes());
        let words: Vec<[u8; 8]> = words.collect();
        ffi::result_blob64(context, words.as_ptr().cast(), length as u64, ffi::TRANSIENT);
    }
}
