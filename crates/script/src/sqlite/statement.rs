//! A prepared statement.

use std::ffi::c_int;

use lazypage_core::script::Value;
use lazypage_core::script::tokens::tokenize;
use lazypage_core::{Result, bail};
use libsqlite3_sys::{
    SQLITE_DONE, SQLITE_NOMEM, SQLITE_ROW, SQLITE_STMTSTATUS_MEMUSED, SQLITE_UTF8,
};

use super::{Failure, Handle, ValueRef, ffi, read_c_string};

/// One compiled statement. SQLite keeps its connection allocated until it is dropped.
pub struct CompiledStatement {
    /// Null if the SQL has only white space and comments.
    raw: *mut ffi::sqlite3_stmt,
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
        let result = self.bind_parameters(handle, parameters);
        let result = result.and_then(|()| self.visit_rows(handle, visit_row));
        // SAFETY: the statement is valid, and no value of it is borrowed any more.
        unsafe {
            ffi::reset(self.raw);
            ffi::clear_bindings(self.raw);
        }
        result
    }

    fn bind_parameters(&self, handle: &Handle, parameters: &[&Value]) -> Result<(), Failure> {
        for (position, value) in (1..).zip(parameters) {
            let (raw, mode) = (self.raw, ffi::STATIC);
            // SAFETY: the statement is valid, and `run` clears the bindings before the borrow ends.
            handle.check_code(unsafe {
                match ValueRef::from(*value) {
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
            })?;
        }
        Ok(())
    }

    fn visit_rows(
        &self,
        handle: &Handle,
        mut visit_row: impl FnMut(&[ValueRef<'_>]) -> Result<()>,
    ) -> Result<(), Failure> {
        let mut row = Vec::with_capacity(self.columns.len());
        loop {
            // SAFETY: the statement is valid, and `row` is empty, so no value is borrowed.
            match unsafe { ffi::step(self.raw) } {
                SQLITE_ROW => {}
                SQLITE_DONE => return handle.check_code(0),
                code => return handle.check_code(code),
            }
            for column in 0..self.columns.len() as c_int {
                // SAFETY: the value is valid until the next step.
                match unsafe { ValueRef::from_raw(ffi::column_value(self.raw, column)) } {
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
        // SAFETY: the statement is valid or null, and is not used again.
        unsafe { ffi::finalize(self.raw) };
    }
}
