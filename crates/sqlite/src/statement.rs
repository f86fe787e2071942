//! A prepared statement.
//!
//! SQLite compiles a statement again when a parameter that its plan depends on changes. A run
//! therefore leaves its integers bound, and a statement has a copy for each combination of
//! parameters that are 0 or 1, which the planner treats as less selective. SQLite still decides when
//! to compile, so each run has the plan of a new statement.

use std::cell::RefCell;
use std::ffi::{c_char, c_int, c_uint, c_void};

use lazypage_core::script::Value;
use lazypage_core::script::tokens::tokenize;
use lazypage_core::{Result, bail};
use libsqlite3_sys::{
    SQLITE_DONE, SQLITE_NOMEM, SQLITE_OK, SQLITE_ROW, SQLITE_STMTSTATUS_MEMUSED, SQLITE_UTF8,
};

use crate::ffi::read_c_string;
use crate::{Failure, Handle, ValueRef, ffi};

/// The limit on the size of a statement's copies. Further combinations share the original.
const MAX_VARIANT_BYTES: usize = 32 << 10;

unsafe extern "C" {
    fn lazypage_sqlite3_keeps_failed_changes(statement: *mut ffi::sqlite3_stmt) -> c_int;
    fn lazypage_sqlite3_get_small_integer_mask(statement: *mut ffi::sqlite3_stmt) -> c_uint;
    fn lazypage_sqlite3_visit_names(
        statement: *mut ffi::sqlite3_stmt,
        visit: unsafe extern "C" fn(*mut c_void, *const c_char, c_int),
        context: *mut c_void,
    );
    fn lazypage_sqlite3_visit_ordering_columns(
        statement: *mut ffi::sqlite3_stmt,
        visit: unsafe extern "C" fn(*mut c_void, *const c_char, *const c_char),
        context: *mut c_void,
    );
}

/// One compiled statement. SQLite keeps its connection allocated until it is dropped.
pub struct CompiledStatement {
    /// Null if the SQL has only white space and comments.
    raw: *mut ffi::sqlite3_stmt,
    /// The copies of `raw`, each with the mask of its parameters that are 0 or 1.
    variants: RefCell<Vec<(c_uint, *mut ffi::sqlite3_stmt)>>,
    pub columns: Vec<String>,
    /// The name of each parameter, without its prefix character.
    pub parameter_names: Vec<Option<String>>,
    pub declared_types: Vec<Option<String>>,
    pub is_read_only: bool,
    pub is_explain: bool,
}

impl CompiledStatement {
    /// Compiles `sql`, which must not contain a second statement.
    pub fn compile(handle: &Handle, sql: &str) -> Result<Self> {
        let Ok(length) = c_int::try_from(sql.len()) else {
            bail!(LimitExceeded, "a statement of {} bytes is too long", sql.len());
        };
        let (mut raw, mut tail) = (std::ptr::null_mut(), sql.as_ptr());
        // SAFETY: `sql` has `length` bytes, and `tail` points into it. Every function below accepts
        // a null statement, and the indexes are in range.
        let (statement, end) = unsafe {
            handle.check_code(ffi::prepare_v2(
                handle.raw,
                sql.as_ptr(),
                length,
                &mut raw,
                &mut tail,
            ))?;
            let is_explain = ffi::stmt_isexplain(raw) != 0;
            let columns = 0..ffi::column_count(raw);
            let get_parameter_name = |position| {
                read_c_string(ffi::bind_parameter_name(raw, position))
                    .map(|name| name.chars().skip(1).collect())
            };
            let statement = Self {
                raw,
                variants: RefCell::default(),
                columns: (columns.clone())
                    .map(|i| read_c_string(ffi::column_name(raw, i)).unwrap_or_default().into())
                    .collect(),
                parameter_names: (1..=ffi::bind_parameter_count(raw))
                    .map(get_parameter_name)
                    .collect(),
                declared_types: columns
                    .map(|i| read_c_string(ffi::column_decltype(raw, i)).map(Into::into))
                    .collect(),
                is_read_only: ffi::stmt_readonly(raw) != 0 || is_explain,
                is_explain,
            };
            (statement, tail.offset_from_unsigned(sql.as_ptr()))
        };
        if sql.get(end..).is_none_or(|rest| tokenize(rest).any(|token| token.text != ";")) {
            bail!(SqlError, "expected one statement, but the text continues at byte {end}");
        }
        Ok(statement)
    }

    /// Returns the table and the column that each result column is read from, if it is no expression.
    pub fn list_column_origins(&self) -> Vec<Option<(String, String)>> {
        // SAFETY: a statement with columns is valid, and the index is in range.
        let find_origin = |index| unsafe {
            let table = read_c_string(ffi::column_table_name(self.raw, index))?.into();
            Some((table, read_c_string(ffi::column_origin_name(self.raw, index))?.into()))
        };
        (0..self.columns.len() as c_int).map(find_origin).collect()
    }

    /// Returns the name of each function and collation in its plan, with whether it is a collation.
    pub fn list_used_names(&self) -> Vec<(String, bool)> {
        unsafe extern "C" fn add_name(
            names: *mut c_void,
            name: *const c_char,
            is_collation: c_int,
        ) {
            // SAFETY: `names` is the vector below, and `name` is null or NUL-terminated.
            let (names, name) = unsafe { (&mut *names.cast::<Vec<_>>(), read_c_string(name)) };
            names.push((name.unwrap_or_default().into_owned(), is_collation != 0));
        }
        let mut names = Vec::<(String, bool)>::new();
        // SAFETY: the statement is null or valid.
        unsafe { lazypage_sqlite3_visit_names(self.raw, add_name, (&raw mut names).cast()) };
        names
    }

    /// Returns the table and the name of each column of an index that its plan scans.
    pub fn list_ordering_columns(&self) -> Vec<(String, String)> {
        unsafe extern "C" fn add_column(
            columns: *mut c_void,
            table: *const c_char,
            column: *const c_char,
        ) {
            // SAFETY: both names are NUL-terminated.
            let read_name = |name| unsafe { read_c_string(name) }.unwrap_or_default().into_owned();
            // SAFETY: `columns` is the vector below.
            unsafe { &mut *columns.cast::<Vec<_>>() }.push((read_name(table), read_name(column)));
        }
        let mut columns = Vec::<(String, String)>::new();
        let context = (&raw mut columns).cast();
        // SAFETY: the statement is null or valid.
        unsafe { lazypage_sqlite3_visit_ordering_columns(self.raw, add_column, context) };
        columns
    }

    pub fn get_memory_bytes(&self) -> usize {
        if self.raw.is_null() {
            return 0;
        }
        // SAFETY: the statement is valid.
        unsafe { ffi::stmt_status(self.raw, SQLITE_STMTSTATUS_MEMUSED, 0) as usize }
    }

    /// Runs the statement to its end, and passes each row to `visit_row`.
    pub fn run(
        &self,
        handle: &Handle,
        parameters: &[&Value],
        visit_row: impl FnMut(&[ValueRef<'_>]) -> Result<()>,
    ) -> Result<(), Failure> {
        if self.raw.is_null() {
            return Ok(());
        }
        let raw = self.choose_variant(handle, parameters)?;
        let result = self.bind_parameters(raw, handle, parameters);
        let result = result.and_then(|()| self.visit_rows(raw, handle, visit_row));
        // SAFETY: the statement is valid, and no value of it is borrowed any more.
        unsafe {
            ffi::reset(raw);
            for (position, value) in (1..).zip(parameters).take(self.parameter_names.len()) {
                if !matches!(value, Value::Integer(_)) {
                    ffi::bind_null(raw, position);
                }
            }
        }
        result
    }

    /// Returns the copy of the statement whose plan is likely to fit `parameters`.
    fn choose_variant(
        &self,
        handle: &Handle,
        parameters: &[&Value],
    ) -> Result<*mut ffi::sqlite3_stmt, Failure> {
        let small_mask = (0..c_uint::BITS)
            .zip(parameters)
            .filter(|(_, value)| matches!(value, Value::Integer(0 | 1)))
            .fold(0, |mask, (index, _)| mask | 1 << index);
        // SAFETY: the statement is valid.
        let mask = small_mask & unsafe { lazypage_sqlite3_get_small_integer_mask(self.raw) };
        if mask == 0 {
            return Ok(self.raw);
        }
        let mut variants = self.variants.borrow_mut();
        if let Some((_, raw)) = variants.iter().find(|(other, _)| *other == mask) {
            return Ok(*raw);
        }
        if (variants.len() + 1) * self.get_memory_bytes() > MAX_VARIANT_BYTES {
            return Ok(self.raw);
        }
        let mut raw = std::ptr::null_mut();
        // SAFETY: the statement is valid, and its text is NUL-terminated.
        unsafe {
            let (sql, no_tail) = (ffi::sql(self.raw), std::ptr::null_mut());
            let code = ffi::prepare_v2(handle.raw, sql, -1, &mut raw, no_tail);
            handle.check_code(code).inspect_err(|_| _ = ffi::finalize(raw))?;
        }
        variants.push((mask, raw));
        Ok(raw)
    }

    /// Binds NULL to the parameters past the end of `parameters`, so none keeps an earlier value.
    fn bind_parameters(
        &self,
        raw: *mut ffi::sqlite3_stmt,
        handle: &Handle,
        parameters: &[&Value],
    ) -> Result<(), Failure> {
        let mode = ffi::STATIC;
        for index in 0..parameters.len().max(self.parameter_names.len()) {
            let position = index as c_int + 1;
            // SAFETY: the statement is valid, and `run` unbinds text and blobs before the borrow ends.
            let code = unsafe {
                match parameters.get(index).map_or(ValueRef::Null, |value| ValueRef::from(*value)) {
                    ValueRef::Null => ffi::bind_null(raw, position),
                    ValueRef::Integer(integer) => ffi::bind_int64(raw, position, integer),
                    ValueRef::Real(real) => ffi::bind_double(raw, position, real),
                    ValueRef::Text(text) => {
                        let length = text.len() as u64;
                        ffi::bind_text64(
                            raw,
                            position,
                            text.as_ptr(),
                            length,
                            mode,
                            SQLITE_UTF8 as u8,
                        )
                    }
                    ValueRef::Blob(bytes) => {
                        ffi::bind_blob64(raw, position, bytes.as_ptr(), bytes.len() as u64, mode)
                    }
                }
            };
            if code != SQLITE_OK {
                return handle.check_code(code);
            }
        }
        Ok(())
    }

    fn visit_rows(
        &self,
        raw: *mut ffi::sqlite3_stmt,
        handle: &Handle,
        mut visit_row: impl FnMut(&[ValueRef<'_>]) -> Result<()>,
    ) -> Result<(), Failure> {
        let mut row = Vec::with_capacity(self.columns.len());
        loop {
            // SAFETY: the statement is valid, and `row` is empty, so no value is borrowed.
            match unsafe { ffi::step(raw) } {
                SQLITE_ROW => {}
                SQLITE_DONE => return handle.check_code(0),
                code => {
                    // SAFETY: the statement is valid.
                    let is_kept = unsafe { lazypage_sqlite3_keeps_failed_changes(raw) } != 0;
                    handle.callbacks.keeps_failed_changes.set(is_kept);
                    return handle.check_code(code);
                }
            }
            for column in 0..self.columns.len() as c_int {
                // SAFETY: the value is valid until the next step.
                match unsafe { ValueRef::from_raw(ffi::column_value(raw, column)) } {
                    Some(value) => row.push(value),
                    None => return handle.check_code(SQLITE_NOMEM),
                }
            }
            visit_row(&row)?;
            row.clear();
        }
    }
}

impl Drop for CompiledStatement {
    fn drop(&mut self) {
        for raw in self.variants.get_mut().iter().map(|(_, raw)| *raw).chain([self.raw]) {
            // SAFETY: the statement is valid or null, and is not used again.
            unsafe { ffi::finalize(raw) };
        }
    }
}
