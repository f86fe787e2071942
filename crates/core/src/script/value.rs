//! SQLite values and result sets.

use std::{fmt, ops::Range};

use serde::{Deserialize, Serialize};

/// One SQLite value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    Null,
    Integer(i64),
    Real(f64),
    Text(String),
    Blob(Vec<u8>),
    /// A value of type TEXT whose bytes are not UTF-8. SQLite stores any bytes as text.
    NonUtf8Text(Vec<u8>),
}

/// Formats the value as an SQL literal.
impl fmt::Display for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => formatter.write_str("NULL"),
            Self::Integer(integer) => write!(formatter, "{integer}"),
            Self::Real(real) => write!(formatter, "{real:?}"),
            Self::Text(text) => write!(formatter, "'{}'", text.replace('\'', "''")),
            Self::Blob(bytes) => {
                formatter.write_str("x'")?;
                bytes.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))?;
                formatter.write_str("'")
            }
            Self::NonUtf8Text(bytes) => {
                write!(formatter, "CAST({} AS TEXT)", Self::Blob(bytes.clone()))
            }
        }
    }
}

macro_rules! implement_from {
    ($($source:ty => $variant:ident),*) => {$(
        impl From<$source> for Value {
            fn from(source: $source) -> Self {
                Self::$variant(source.into())
            }
        }
    )*};
}

implement_from!(i64 => Integer, i32 => Integer, u32 => Integer, bool => Integer, f64 => Real);
implement_from!(String => Text, &str => Text, Vec<u8> => Blob, &[u8] => Blob);

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(source: Option<T>) -> Self {
        source.map_or(Self::Null, Into::into)
    }
}

/// The result of a statement.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rows {
    #[serde(with = "crate::decoded_size::counted_list")]
    pub columns: Vec<String>,
    #[serde(with = "crate::decoded_size::counted_nested_list")]
    pub rows: Vec<Vec<Value>>,
    /// In the result of a whole script: `last_insert_rowid()` at its end.
    pub last_insert_rowid: i64,
    /// Whether `rows` was left out, because the outcome record that answered a retry is bounded.
    pub is_truncated: bool,
    /// In the result of a whole script: the rowids that it assigned in sequential tables. Each table's
    /// are in the order of their assignment. They are placeholders unless the script has committed.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub sequential_rowids: Vec<(String, Range<i64>)>,
    /// The declared type of each column. Empty if a server ran the statement as part of a write.
    #[serde(skip)]
    pub declared_types: Vec<Option<String>>,
}
