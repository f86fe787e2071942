//! An open connection, and the conversion of its result codes.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_int};
use std::ptr::NonNull;
use std::rc::Rc;
use std::sync::OnceLock;

use lazypage_core::script::Value;
use lazypage_core::{Error, Result, error};
use lazypage_vfs::{
    Database, DatabaseHandle, OpenRequest, PageSource, SqliteFunctions, register_vfs,
    with_environment,
};
use libsqlite3_sys as constants;

use crate::callbacks::{self, CallbackState};
use crate::ffi::read_c_string;
use crate::{CompiledStatement, RowObserver, ValueRef, allocator, ffi, stack};

const VFS_NAME: &CStr = c"lazypage-script";

/// SQLite's limits in the sandbox, where they are below its defaults.
const SANDBOX_LIMITS: [(c_int, usize); 2] = [
    (constants::SQLITE_LIMIT_ATTACHED, 0),
    // Bounds the matcher's recursion, so that it fits a thread's default stack.
    (constants::SQLITE_LIMIT_LIKE_PATTERN_LENGTH, 4096),
];

/// A failed call.
#[derive(Debug)]
pub struct Failure {
    pub error: Error,
    /// SQLite's primary result code, if the SQL itself is the cause.
    pub sql_code: Option<c_int>,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self { error, sql_code: None }
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        failure.error
    }
}

struct BorrowedDatabase(NonNull<Database<dyn PageSource>>);

impl AsMut<Database<dyn PageSource>> for BorrowedDatabase {
    fn as_mut(&mut self) -> &mut Database<dyn PageSource> {
        // SAFETY: guaranteed by the caller of `Handle::open`.
        unsafe { self.0.as_mut() }
    }
}

thread_local! {
    /// Passes the database from `Handle::open` through SQLite to `take_opening_database`.
    static OPENING_DATABASE: Cell<Option<BorrowedDatabase>> = const { Cell::new(None) };
}

fn take_opening_database(request: &OpenRequest<'_>) -> Result<DatabaseHandle> {
    match OPENING_DATABASE.take() {
        Some(database) => Ok(Box::new(database)),
        None => Err(error!(SqlError, "a script cannot open the file {:?}", request.get_name())),
    }
}

pub(crate) fn initialize_library() -> Result<()> {
    static RESULT: OnceLock<Result<()>> = OnceLock::new();
    let functions = SqliteFunctions {
        vfs_register: ffi::vfs_register,
        vfs_find: ffi::vfs_find,
        malloc: ffi::malloc,
        uri_parameter: ffi::uri_parameter,
    };
    // SAFETY: runs once, before any connection opens, with functions of one static library.
    let initialize = || unsafe {
        allocator::install_allocator();
        ffi::initialize();
        register_vfs(functions, VFS_NAME, take_opening_database)
    };
    RESULT.get_or_init(initialize).clone()
}

/// Returns the version of the SQLite that runs scripts, such as `3.55.0`.
pub fn get_sqlite_version() -> &'static str {
    constants::SQLITE_VERSION.to_str().unwrap_or_default()
}

/// An open connection, in defensive mode.
pub struct Handle {
    pub(crate) raw: *mut ffi::sqlite3,
    /// SQLite holds a pointer to this.
    pub callbacks: Rc<CallbackState>,
    /// See [`Self::set_cookie_offset`].
    pub cookie_offset: u32,
}

impl Handle {
    /// Opens a connection on `database`, which reports its changes to `observer`.
    ///
    /// # Safety
    /// `database` outlives the handle and its statements, and is not borrowed during their calls.
    pub unsafe fn open(
        database: NonNull<Database<dyn PageSource>>,
        is_sandboxed: bool,
        observer: Rc<RefCell<dyn RowObserver>>,
    ) -> Result<Self> {
        initialize_library()?;
        let mut handle = Self {
            raw: std::ptr::null_mut(),
            callbacks: Rc::new(CallbackState::new(observer)),
            cookie_offset: 0,
        };
        handle.callbacks.authorizer.borrow_mut().is_sandboxed = is_sandboxed;
        let flags = constants::SQLITE_OPEN_READWRITE
            | constants::SQLITE_OPEN_CREATE
            | constants::SQLITE_OPEN_NOMUTEX;
        OPENING_DATABASE.set(Some(BorrowedDatabase(database)));
        // SAFETY: the strings are NUL-terminated, and the callback state lives as long as `handle`.
        unsafe {
            let code = ffi::open_v2(c"volume".as_ptr(), &mut handle.raw, flags, VFS_NAME.as_ptr());
            OPENING_DATABASE.take();
            handle.check_code(code)?;
            handle.check_code(callbacks::install_callbacks(
                handle.raw,
                &handle.callbacks,
                is_sandboxed,
            ))?;
            for (category, limit) in SANDBOX_LIMITS.into_iter().filter(|_| is_sandboxed) {
                ffi::limit(handle.raw, category, limit as c_int);
            }
        }
        handle.set_flag(constants::SQLITE_DBCONFIG_DEFENSIVE, true);
        if is_sandboxed {
            handle.set_flag(constants::SQLITE_DBCONFIG_TRUSTED_SCHEMA, false);
            handle.set_flag(constants::SQLITE_DBCONFIG_ENABLE_FTS3_TOKENIZER, false);
            handle.callbacks.authorizer.borrow_mut().is_suspended = true;
            let result = handle.query_rows("PRAGMA cell_size_check = ON");
            handle.callbacks.authorizer.borrow_mut().is_suspended = false;
            result?;
        }
        Ok(handle)
    }

    fn set_flag(&self, option: c_int, is_enabled: bool) {
        let no_result = std::ptr::null_mut::<c_int>();
        // SAFETY: every flag option takes the value and an optional result pointer.
        unsafe { ffi::db_config(self.raw, option, c_int::from(is_enabled), no_result) };
    }

    /// Limits the bytes of a string, a blob and a row.
    pub fn limit_value_length(&self, byte_count: usize) {
        let limit = c_int::try_from(byte_count).unwrap_or(c_int::MAX);
        // SAFETY: the connection is open.
        unsafe { ffi::limit(self.raw, constants::SQLITE_LIMIT_LENGTH, limit) };
    }

    pub fn is_in_transaction(&self) -> bool {
        // SAFETY: the connection is open.
        unsafe { ffi::get_autocommit(self.raw) == 0 }
    }

    pub fn get_last_insert_rowid(&self) -> i64 {
        // SAFETY: the connection is open.
        unsafe { ffi::last_insert_rowid(self.raw) }
    }

    /// Compiles and runs an internal statement, and returns its rows. Text that is not UTF-8 is
    /// converted lossily, as are the names that the callbacks receive.
    pub fn query_rows(&self, sql: &str) -> Result<Vec<Vec<Value>>> {
        let mut rows = Vec::new();
        CompiledStatement::compile(self, sql)?.run(self, &[], |row| {
            let convert_value = |value: &ValueRef<'_>| match value {
                ValueRef::Text(text) => Value::Text(String::from_utf8_lossy(text).into()),
                value => value.to_value(),
            };
            rows.push(row.iter().map(convert_value).collect());
            Ok(())
        })?;
        Ok(rows)
    }

    /// Runs an internal statement that returns one integer.
    pub fn query_integer(&self, sql: &str) -> Result<i64> {
        match self.query_rows(sql)?.concat()[..] {
            [Value::Integer(integer)] => Ok(integer),
            _ => Err(error!(Internal, "{sql} returned no integer")),
        }
    }

    /// Converts a result code. An error of the VFS or a callback takes precedence, even over
    /// success: SQLite ignores some, for example in `integrity_check`.
    pub(crate) fn check_code(&self, code: c_int) -> Result<(), Failure> {
        let (callback_error, is_too_deep) = (self.callbacks.error.take(), stack::take_failure());
        if let Some(error) =
            with_environment(|environment| environment.error.take()).or(callback_error)
        {
            return Err(error.into());
        }
        if is_too_deep {
            let error = error!(LimitExceeded, "the statement nests too deeply for the stack");
            return Err(error.into());
        }
        if code == constants::SQLITE_OK {
            return Ok(());
        }
        // SAFETY: the function accepts a null connection, and the message is copied at once.
        let message = unsafe { read_c_string(ffi::errmsg(self.raw)) }.unwrap_or_default();
        let is_sandboxed = self.callbacks.authorizer.borrow().is_sandboxed;
        // SAFETY: the function accepts a null connection.
        let extended_code = unsafe { ffi::extended_errcode(self.raw) };
        let sqlite_code =
            Some(if extended_code & 0xFF == code & 0xFF { extended_code } else { code });
        Err(match code & 0xFF {
            constants::SQLITE_NOMEM if is_sandboxed => {
                error!(LimitExceeded, "the transaction exceeds max_memory_bytes").into()
            }
            constants::SQLITE_TOOBIG => error!(LimitExceeded, "{message}").into(),
            constants::SQLITE_NOMEM
            | constants::SQLITE_IOERR
            | constants::SQLITE_CANTOPEN
            | constants::SQLITE_INTERNAL
            | constants::SQLITE_PROTOCOL => error!(Io, "SQLite: {message}").into(),
            // A full-text table reports wrong values in a `delete` command as SQLITE_CORRUPT_VTAB.
            constants::SQLITE_CORRUPT | constants::SQLITE_NOTADB
                if sqlite_code != Some(constants::SQLITE_CORRUPT_VTAB) =>
            {
                Error { sqlite_code, ..error!(Corrupt, "SQLite: {message}") }.into()
            }
            code => Failure {
                error: Error { sqlite_code, ..error!(SqlError, "{message}") },
                sql_code: Some(code),
            },
        })
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        // SAFETY: the connection is open or null, and is not used again.
        unsafe { ffi::close_v2(self.raw) };
    }
}
