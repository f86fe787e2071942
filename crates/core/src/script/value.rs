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
    /// Whether `rows` are unknown: the write has not run on the device, or the outcome record that
    /// answered a retry lacks them. `last_insert_rowid` is then 0 if it is unknown too.
    pub is_truncated: bool,
    /// In the result of a whole script: the rowids that it assigned in sequential tables. Each table's
    /// are in the order of their assignment. They are placeholders unless the script has committed.
    #[serde(with = "crate::decoded_size::counted_list")]
    pub sequential_rowids: Vec<(String, Range<i64>)>,
    /// In the result of a whole script that was not run as plain SQL: its changes, if they are known.
    pub effects: Option<Box<super::RunEffects>>,
    /// In the result of a whole script that may write: `changes()` at its end, if that is known.
    #[serde(with = "crate::format::Optional::<6>")]
    pub changed_row_count: Option<u64>,
    /// The declared type of each column. Empty if a server ran the statement as part of a write.
    #[serde(skip)]
    pub declared_types: Vec<Option<String>>,
}

impl Rows {
    /// The size up to which the rows of a write are stored, to answer a repetition.
    pub const MAX_STORED_BYTES: usize = 8 << 10;

    /// Returns the result of a write whose rows are not known.
    pub fn create_unknown() -> Self {
        Self { is_truncated: true, ..Self::default() }
    }

    /// Removes the parts that exceed [`Self::MAX_STORED_BYTES`]. `effects` has that limit by itself.
    pub fn bound_for_storage(&mut self) {
        fn exceeds_limit(value: &impl Serialize) -> bool {
            let byte_count = postcard::experimental::serialized_size(value);
            !byte_count.is_ok_and(|it| it <= Rows::MAX_STORED_BYTES)
        }
        let effects = self.effects.take().filter(|effects| !exceeds_limit(effects));
        if exceeds_limit(self) {
            (self.rows, self.is_truncated) = (Vec::new(), true);
            if exceeds_limit(self) {
                (self.columns, self.sequential_rowids) = Default::default();
            }
        }
        self.effects = effects;
    }
}
