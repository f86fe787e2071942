//! Values that are borrowed from SQLite or from a [`Value`].

use lazypage_core::script::Value;
use libsqlite3_sys::{SQLITE_BLOB, SQLITE_FLOAT, SQLITE_INTEGER, SQLITE_TEXT};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ffi;

/// SQLite does not validate text, so `Text` may hold invalid UTF-8.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ValueRef<'a> {
    Null,
    Integer(i64),
    Real(f64),
    Text(&'a [u8]),
    Blob(&'a [u8]),
}

impl<'a> ValueRef<'a> {
    /// Returns `None` if SQLite cannot allocate memory for the value's bytes.
    ///
    /// # Safety
    /// `value` stays valid and unchanged for `'a`.
    pub(crate) unsafe fn from_raw(value: *mut ffi::sqlite3_value) -> Option<Self> {
        // SAFETY: guaranteed by the caller. The length is read after the conversion, as required.
        unsafe {
            let get_bytes = |pointer: *const u8| match ffi::value_bytes(value) as usize {
                0 => Some(&[][..]),
                _ if pointer.is_null() => None,
                length => Some(std::slice::from_raw_parts(pointer, length)),
            };
            Some(match ffi::value_type(value) {
                SQLITE_INTEGER => Self::Integer(ffi::value_int64(value)),
                SQLITE_FLOAT => Self::Real(ffi::value_double(value)),
                SQLITE_TEXT => {
                    let text = ffi::value_text(value);
                    Self::Text(get_bytes(text).filter(|_| !text.is_null())?)
                }
                SQLITE_BLOB => Self::Blob(get_bytes(ffi::value_blob(value))?),
                _ => Self::Null,
            })
        }
    }

    /// Copies the value.
    pub fn to_value(self) -> Value {
        match self {
            Self::Null => Value::Null,
            Self::Integer(integer) => Value::Integer(integer),
            Self::Real(real) => Value::Real(real),
            Self::Text(text) => match String::from_utf8(text.to_vec()) {
                Ok(text) => Value::Text(text),
                Err(error) => Value::NonUtf8Text(error.into_bytes()),
            },
            Self::Blob(bytes) => Value::Blob(bytes.to_vec()),
        }
    }

    /// Returns the rowid that the value names as a foreign key, if any.
    pub fn convert_to_rowid(self) -> Option<i64> {
        let convert_real = |real: f64| (real.fract() == 0.0).then_some(real as i64);
        match self {
            Self::Integer(integer) => Some(integer),
            Self::Real(real) => convert_real(real),
            Self::Text(text) => {
                let text = str::from_utf8(text.trim_ascii()).ok()?;
                text.parse().ok().or_else(|| convert_real(text.parse().ok()?))
            }
            Self::Null | Self::Blob(_) => None,
        }
    }

    /// Returns an upper bound of the value's encoded size.
    pub fn get_byte_count(self) -> usize {
        const SCALAR_BYTES: usize = 11;
        match self {
            Self::Text(bytes) | Self::Blob(bytes) => SCALAR_BYTES + bytes.len(),
            _ => SCALAR_BYTES,
        }
    }

    /// Hashes the type and content. Expectations depend on this function: it must never change.
    pub fn compute_hash(self, seed: u64) -> u64 {
        let hash_bytes = |type_code: u64, bytes: &[u8]| {
            let parts = [seed, type_code, xxh3_64_with_seed(bytes, 0)].map(u64::to_le_bytes);
            xxh3_64_with_seed(parts.as_flattened(), 0)
        };
        match self {
            Self::Null => hash_bytes(0, &[]),
            Self::Integer(integer) => hash_bytes(1, &integer.to_le_bytes()),
            Self::Real(real) => hash_bytes(2, &real.to_le_bytes()),
            Self::Text(text) => hash_bytes(3, text),
            Self::Blob(bytes) => hash_bytes(4, bytes),
        }
    }
}

impl<'a> From<&'a Value> for ValueRef<'a> {
    fn from(value: &'a Value) -> Self {
        match value {
            Value::Null => Self::Null,
            Value::Integer(integer) => Self::Integer(*integer),
            Value::Real(real) => Self::Real(*real),
            Value::Text(text) => Self::Text(text.as_bytes()),
            Value::Blob(bytes) => Self::Blob(bytes),
            Value::NonUtf8Text(bytes) => Self::Text(bytes),
        }
    }
}
