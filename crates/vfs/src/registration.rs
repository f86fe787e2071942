//! `sqlite3_vfs`: registration, opening files, and the clock.
//!
//! The VFS never opens a named file. A main database comes from the opener, and every other file
//! is temporary, so no journal can be hot.

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ptr::null_mut;
use std::sync::atomic::{AtomicUsize, Ordering};

use lazypage_core::{Result, bail};

use crate::ffi::{self, FetchState, File, Vfs};
use crate::file::{FileState, IO_METHODS, run_guarded};
use crate::{Database, PageSource, SqliteFunctions, with_environment};

/// The Unix epoch in milliseconds since the start of the Julian period.
const UNIX_EPOCH_JULIAN_MS: i64 = 210_866_760_000_000;

/// Precedes the number that [`get_unique_pathname`] appends.
const SUFFIX_SEPARATOR: char = '#';

type PathnameMethod = unsafe extern "C" fn(*mut Vfs, *const c_char, c_int, *mut c_char) -> c_int;

/// The database behind an open file. It is dropped when SQLite closes the file.
pub type DatabaseHandle = Box<dyn AsMut<Database<dyn PageSource>>>;

/// Provides the database for a file name.
pub type Opener = fn(&OpenRequest<'_>) -> Result<DatabaseHandle>;

/// The file name that SQLite opens.
pub struct OpenRequest<'a> {
    name: &'a CStr,
    functions: &'a SqliteFunctions,
}

impl OpenRequest<'_> {
    /// Returns the name, without URI parameters.
    pub fn get_name(&self) -> String {
        let name = self.name.to_string_lossy();
        name.rsplit_once(SUFFIX_SEPARATOR).map_or(&*name, |(name, _)| name).to_owned()
    }

    /// Returns the address that `sqlite3_db_filename` returns for this file while it is open.
    pub fn get_name_address(&self) -> usize {
        self.name.as_ptr().addr()
    }

    /// Returns the URI parameter `key`.
    pub fn get_parameter(&self, key: &CStr) -> Option<String> {
        // SAFETY: `name` is the pointer that SQLite passed to `xOpen` for a main database.
        unsafe {
            let value = (self.functions.uri_parameter)(self.name.as_ptr(), key.as_ptr());
            (!value.is_null()).then(|| CStr::from_ptr(value).to_string_lossy().into_owned())
        }
    }
}

struct Registration {
    functions: SqliteFunctions,
    opener: Opener,
    default_vfs: *mut Vfs,
}

/// Registers a VFS called `name`, for the life of the process. It does not become the default.
///
/// # Safety
/// `functions` are those of one SQLite library, which stays loaded.
pub unsafe fn register_vfs(functions: SqliteFunctions, name: &CStr, opener: Opener) -> Result<()> {
    // SAFETY: guaranteed by the caller.
    unsafe { register_with_pathnames(functions, name, opener, get_full_pathname) }
}

/// Like [`register_vfs`], for connections that may ask for a shared cache. Each gets a private one,
/// because a [`Database`] serves one connection.
///
/// # Safety
/// As for [`register_vfs`].
pub unsafe fn register_application_vfs(
    functions: SqliteFunctions,
    name: &CStr,
    opener: Opener,
) -> Result<()> {
    // SAFETY: guaranteed by the caller.
    unsafe { register_with_pathnames(functions, name, opener, get_unique_pathname) }
}

/// # Safety
/// As for [`register_vfs`].
unsafe fn register_with_pathnames(
    functions: SqliteFunctions,
    name: &CStr,
    opener: Opener,
    full_pathname: PathnameMethod,
) -> Result<()> {
    // SAFETY: guaranteed by the caller. A registered VFS is never freed.
    let Some(default_vfs) =
        (unsafe { (functions.vfs_find)(std::ptr::null()).cast::<Vfs>().as_mut() })
    else {
        bail!(Internal, "SQLite has no default VFS");
    };
    let registration = Registration { functions, opener, default_vfs };
    let vfs = Box::new(Vfs {
        version: 2,
        file_size: size_of::<File>() as c_int,
        max_path_length: 1024,
        next: null_mut(),
        name: CString::from(name).into_raw(),
        app_data: Box::into_raw(Box::new(registration)).cast(),
        open: open_file,
        delete: delete_file,
        access: check_access,
        full_pathname,
        open_library: Some(open_library),
        get_library_error: Some(get_library_error),
        find_symbol: Some(find_symbol),
        close_library: Some(close_library),
        randomness: Some(fill_random),
        sleep: Some(sleep_microseconds),
        current_time: None,
        get_last_error: None,
        current_time_ms: Some(get_current_time_ms),
    });
    // SAFETY: the VFS and everything that it points to are leaked.
    let code = unsafe { (functions.vfs_register)(Box::into_raw(vfs).cast(), 0) };
    if code != ffi::OK {
        bail!(Internal, "sqlite3_vfs_register returned {code}");
    }
    Ok(())
}

/// # Safety
/// `vfs` was created by [`register_vfs`].
unsafe fn get_registration<'a>(vfs: *mut Vfs) -> &'a Registration {
    // SAFETY: guaranteed by the caller.
    unsafe { &*(*vfs).app_data.cast() }
}

unsafe extern "C" fn open_file(
    vfs: *mut Vfs,
    name: *const c_char,
    file: *mut File,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes this VFS, room for a `File`, and a name and result that may be null.
    let (Registration { functions, opener, .. }, name, file) = unsafe {
        file.write(File {
            methods: std::ptr::null(),
            state: null_mut(),
            fetch_state: FetchState::Disabled,
        });
        if !output_flags.is_null() {
            *output_flags = flags;
        }
        (get_registration(vfs), (!name.is_null()).then(|| CStr::from_ptr(name)), &mut *file)
    };
    run_guarded(ffi::CANTOPEN, || {
        let state = match name {
            Some(name) if flags & ffi::OPEN_MAIN_DB != 0 => {
                FileState::Main(opener(&OpenRequest { name, functions })?, *functions)
            }
            _ if flags & (ffi::OPEN_SUPER_JOURNAL | ffi::OPEN_WAL) != 0 => {
                bail!(InvalidArgument, "a transaction cannot write a volume and another database")
            }
            _ => FileState::Temporary(Default::default()),
        };
        let state = Box::into_raw(Box::new(state));
        *file = File { methods: &IO_METHODS, state, fetch_state: FetchState::Disabled };
        Ok(ffi::OK)
    })
}

extern "C" fn delete_file(_vfs: *mut Vfs, _name: *const c_char, _sync_directory: c_int) -> c_int {
    ffi::OK
}

unsafe extern "C" fn check_access(
    _vfs: *mut Vfs,
    _name: *const c_char,
    _flags: c_int,
    exists: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes a writable result.
    unsafe { *exists = 0 };
    ffi::OK
}

unsafe extern "C" fn get_full_pathname(
    _vfs: *mut Vfs,
    name: *const c_char,
    capacity: c_int,
    output: *mut c_char,
) -> c_int {
    // SAFETY: `name` is NUL-terminated, and `output` has `capacity` bytes.
    unsafe {
        let length = CStr::from_ptr(name).count_bytes() + 1;
        if length > capacity as usize {
            return ffi::CANTOPEN;
        }
        output.copy_from_nonoverlapping(name, length);
    }
    ffi::OK
}

/// SQLite shares a cache between files with equal results, whatever their URI parameters, and does
/// not pass `SQLITE_OPEN_SHAREDCACHE` to the VFS.
unsafe extern "C" fn get_unique_pathname(
    vfs: *mut Vfs,
    name: *const c_char,
    capacity: c_int,
    output: *mut c_char,
) -> c_int {
    static CALL_COUNT: AtomicUsize = AtomicUsize::new(0);
    let suffix = format!("{SUFFIX_SEPARATOR}{}\0", CALL_COUNT.fetch_add(1, Ordering::Relaxed));
    // SAFETY: `name` and `unique_name` are NUL-terminated, and the other arguments are forwarded.
    unsafe {
        let unique_name = [CStr::from_ptr(name).to_bytes(), suffix.as_bytes()].concat();
        get_full_pathname(vfs, unique_name.as_ptr().cast(), capacity, output)
    }
}

unsafe extern "C" fn open_library(vfs: *mut Vfs, path: *const c_char) -> *mut c_void {
    // SAFETY: the arguments are forwarded to the default VFS.
    unsafe {
        let default_vfs = get_registration(vfs).default_vfs;
        (*default_vfs).open_library.map_or(null_mut(), |method| method(default_vfs, path))
    }
}

unsafe extern "C" fn get_library_error(vfs: *mut Vfs, capacity: c_int, output: *mut c_char) {
    // SAFETY: the arguments are forwarded to the default VFS.
    unsafe {
        let default_vfs = get_registration(vfs).default_vfs;
        if let Some(method) = (*default_vfs).get_library_error {
            method(default_vfs, capacity, output);
        }
    }
}

unsafe extern "C" fn find_symbol(
    vfs: *mut Vfs,
    library: *mut c_void,
    name: *const c_char,
) -> *mut c_void {
    // SAFETY: the arguments are forwarded to the default VFS.
    unsafe {
        let default_vfs = get_registration(vfs).default_vfs;
        (*default_vfs).find_symbol.map_or(null_mut(), |method| method(default_vfs, library, name))
    }
}

unsafe extern "C" fn close_library(vfs: *mut Vfs, library: *mut c_void) {
    // SAFETY: the arguments are forwarded to the default VFS.
    unsafe {
        let default_vfs = get_registration(vfs).default_vfs;
        if let Some(method) = (*default_vfs).close_library {
            method(default_vfs, library);
        }
    }
}

unsafe extern "C" fn fill_random(vfs: *mut Vfs, length: c_int, output: *mut c_char) -> c_int {
    // SAFETY: the arguments are forwarded to the default VFS.
    unsafe {
        let default_vfs = get_registration(vfs).default_vfs;
        (*default_vfs).randomness.map_or(0, |method| method(default_vfs, length, output))
    }
}

unsafe extern "C" fn sleep_microseconds(vfs: *mut Vfs, microseconds: c_int) -> c_int {
    // SAFETY: the arguments are forwarded to the default VFS.
    unsafe {
        let default_vfs = get_registration(vfs).default_vfs;
        (*default_vfs).sleep.map_or(0, |method| method(default_vfs, microseconds))
    }
}

unsafe extern "C" fn get_current_time_ms(vfs: *mut Vfs, julian_ms: *mut i64) -> c_int {
    let pinned_time = with_environment(|environment| environment.time_ms);
    // SAFETY: SQLite passes a writable result. The default VFS has this method from version 2 on.
    unsafe {
        if let Some(time_ms) = pinned_time {
            *julian_ms = UNIX_EPOCH_JULIAN_MS.saturating_add_unsigned(time_ms);
            return ffi::OK;
        }
        let default_vfs = get_registration(vfs).default_vfs;
        let method =
            if (*default_vfs).version >= 2 { (*default_vfs).current_time_ms } else { None };
        method.map_or(ffi::ERROR, |method| method(default_vfs, julian_ms))
    }
}
