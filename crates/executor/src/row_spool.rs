//! Lets a caller keep the rows of a large result outside memory.

use std::{fmt, sync::Arc};

use lazypage_core::{Result, script::Value};

/// Receives the rows that a statement would otherwise return.
pub trait RowSpool: Send + Sync {
    /// Drops all rows so far. It precedes each run of each statement.
    fn clear_rows(&self) -> Result<()>;

    /// Appends a row. An error ends the statement.
    fn append_row(&self, row: Vec<Value>) -> Result<()>;
}

/// A [`RowSpool`] as part of [`RunOptions`](crate::RunOptions).
#[derive(Clone)]
pub struct SharedRowSpool(pub Arc<dyn RowSpool>);

impl fmt::Debug for SharedRowSpool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SharedRowSpool")
    }
}

impl PartialEq for SharedRowSpool {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}
