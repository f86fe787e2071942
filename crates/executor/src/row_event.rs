//! One change of a row, as the recorders and comparisons receive it.

use std::collections::BTreeSet;
use std::ffi::c_int;
use std::rc::Rc;

use lazypage_patched_sqlite::ValueRef;

use crate::schema::{Column, Table};

/// A row before or after a change. `values` follow [`Table::columns`].
pub struct RowImage<'a> {
    pub rowid: i64,
    pub values: Vec<ValueRef<'a>>,
}

impl<'a> RowImage<'a> {
    /// `read_value` receives the [`Column::position`] of each of `columns`.
    pub fn read_columns<E>(
        rowid: i64,
        columns: &[Column],
        read_value: impl Fn(c_int) -> Result<ValueRef<'a>, E>,
    ) -> Result<Self, E> {
        let mut values = Vec::with_capacity(columns.len());
        for column in columns {
            values.push(read_value(column.position)?);
        }
        Ok(Self { rowid, values })
    }

    /// Returns the value at the index `column`, or else the rowid.
    pub fn get_value(&self, column: Option<usize>) -> ValueRef<'a> {
        column.map_or(ValueRef::Integer(self.rowid), |index| self.values[index])
    }
}

/// One insert, update or delete.
pub struct RowEvent<'a> {
    pub table: &'a Rc<Table>,
    pub old: Option<RowImage<'a>>,
    pub new: Option<RowImage<'a>>,
    /// Whether the statement itself makes the change, and not a trigger or cascade.
    pub is_direct: bool,
    /// Whether a trigger or cascade makes it that the statement itself has fired.
    pub is_from_outermost_trigger: bool,
    /// The columns of `table` that the statement or its triggers assign. The tracker sets it.
    pub assigned_columns: Option<&'a BTreeSet<String>>,
}

impl RowEvent<'_> {
    /// SQLite reports the default of an added REAL column as an integer, until the row stores it.
    pub fn apply_real_affinity(&mut self) {
        let values = self.old.iter_mut().flat_map(|old| &mut old.values);
        for (value, column) in values.zip(&self.table.columns) {
            if let (ValueRef::Integer(integer), true) = (*value, column.has_real_affinity) {
                *value = ValueRef::Real(integer as f64);
            }
        }
    }

    /// Returns whether an update assigns the column at `index`, even to the value that it had.
    pub fn is_assigned(&self, index: usize) -> bool {
        let (Some(old), Some(new)) = (&self.old, &self.new) else { return true };
        !self.table.is_ordinary()
            || self.assigned_columns.is_some_and(|it| it.contains(&self.table.columns[index].name))
            || old.values[index] != new.values[index]
    }
}
