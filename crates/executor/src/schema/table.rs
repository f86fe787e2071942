//! The columns and keys of one table.

use std::ffi::c_int;
use std::rc::Rc;

use lazypage_core::script::{ColumnTag, Value};
use lazypage_patched_sqlite::ValueRef;

/// A stored column.
#[derive(Clone, Debug)]
pub struct Column {
    pub name: String,
    pub tag: ColumnTag,
    /// The position among all declared columns.
    pub position: c_int,
    pub is_primary_key: bool,
    /// The one-based position in the primary key, or 0.
    pub(super) key_position: i64,
    pub has_real_affinity: bool,
    /// Whether a foreign key references it.
    pub is_referenced: bool,
    /// Absent if the default is no constant.
    pub(super) default_value: Option<Value>,
}

impl Column {
    pub(super) fn new(name: &str, position: c_int) -> Self {
        let (tag, default_value) = (ColumnTag::from_name(name), Some(Value::Null));
        Self {
            name: name.to_owned(),
            tag,
            position,
            is_primary_key: false,
            key_position: 0,
            has_real_affinity: false,
            is_referenced: false,
            default_value,
        }
    }

    /// Returns whether `value` is the column's default, after any conversion by its affinity.
    pub fn is_default(&self, value: ValueRef<'_>) -> bool {
        match (&self.default_value, value) {
            (Some(Value::Integer(default)), ValueRef::Real(real)) => {
                self.has_real_affinity && *default as f64 == real
            }
            (default, _) => default.as_ref().is_some_and(|it| ValueRef::from(it) == value),
        }
    }
}

/// One column of a foreign key.
#[derive(Clone, Debug)]
pub struct Reference {
    /// The index in [`Table::columns`], or `None` for the rowid's alias.
    pub column: Option<usize>,
    /// As the foreign key spells it.
    pub parent_name: String,
    /// If it references the parent's rowid: the parent's root page.
    pub parent_root_page: Option<u32>,
}

/// A column that references a rowid, directly or through the columns that it references.
#[derive(Clone, Debug)]
pub struct RowidColumn {
    pub name: String,
    /// Like [`Reference::column`]. Absent for a generated column.
    pub stored_column: Option<Option<usize>>,
    /// Of the table that has the rowid.
    pub root_page: u32,
    /// Selects the rowids for a value, if it references a column that is generated from them.
    pub rowid_query: Option<Rc<str>>,
}

/// A table whose changes are compared.
#[derive(Clone, Debug, Default)]
pub struct Table {
    /// The name in expectations.
    pub name: String,
    /// The name that the application writes to.
    pub owner: String,
    pub is_virtual: bool,
    /// Of the B-tree in which its rowids are assigned, or 0.
    pub root_page: u32,
    /// Without the rowid's alias, which is tracked as the rowid, and without generated columns.
    pub columns: Vec<Column>,
    pub key_column_count: usize,
    /// The indexes in `columns` of each UNIQUE constraint or index, and of a primary key that is not the rowid.
    pub unique_keys: Vec<Vec<usize>>,
    /// Whether its definition has an ON CONFLICT clause.
    pub has_conflict_clause: bool,
    pub has_rowid: bool,
    /// The column that is another name for the rowid.
    pub rowid_alias: Option<String>,
    pub is_rowid_referenced: bool,
    pub references: Vec<Reference>,
    /// The columns whose values are rowids of other rows.
    pub rowid_columns: Vec<RowidColumn>,
    /// The index of a column that changes with each write of the row, by a rule of SQLite's.
    pub version_column: Option<usize>,
}

impl Table {
    pub fn is_ordinary(&self) -> bool {
        !self.is_virtual
    }

    pub(super) fn is_rowid_alias(&self, name: &str) -> bool {
        self.rowid_alias.as_ref().is_some_and(|alias| alias.eq_ignore_ascii_case(name))
    }

    /// Returns whether a foreign key to the column `target`, or else to the primary key, names the rowid.
    pub(super) fn is_rowid_target(&self, target: Option<&str>) -> bool {
        target.map_or(self.rowid_alias.is_some(), |name| self.is_rowid_alias(name))
    }

    /// Marks the column `target`, or else the primary key.
    pub(super) fn mark_referenced(&mut self, target: Option<&str>) {
        for column in &mut self.columns {
            column.is_referenced |= target
                .map_or(column.is_primary_key, |name| name.eq_ignore_ascii_case(&column.name));
        }
        self.is_rowid_referenced |= self.is_rowid_target(target);
    }

    /// Returns the index in `columns` of the column `name`, or `Some(None)` for the rowid's alias.
    pub(super) fn find_stored_column(&self, name: &str) -> Option<Option<usize>> {
        let index = self.columns.iter().position(|it| it.name.eq_ignore_ascii_case(name));
        (index.is_some() || self.is_rowid_alias(name)).then_some(index)
    }

    /// Returns the name of the column at the zero-based `index` of the primary key.
    pub(super) fn find_key_name(&self, index: i64) -> Option<&String> {
        let column = self.columns.iter().find(|column| column.key_position == index + 1);
        column.map(|column| &column.name).or(self.rowid_alias.as_ref())
    }

    /// Returns the name of the rowid in a conflict's rows.
    pub fn get_rowid_label(&self) -> &str {
        self.rowid_alias.as_deref().unwrap_or("(rowid)")
    }

    /// Returns the name of the rowid in SQL.
    pub fn get_rowid_name(&self) -> &str {
        let is_free =
            |name: &&str| !self.columns.iter().any(|it| it.name.eq_ignore_ascii_case(name));
        self.rowid_alias
            .as_deref()
            .or(["rowid", "_rowid_"].into_iter().find(is_free))
            .unwrap_or("oid")
    }

    /// Iterates over the columns of the primary key, unless that is the rowid, with their `values`.
    pub fn iterate_key<'a>(
        &'a self,
        values: &'a [ValueRef<'a>],
    ) -> impl Iterator<Item = (&'a Column, ValueRef<'a>)> {
        self.columns.iter().zip(values.iter().copied()).filter(|(column, _)| column.is_primary_key)
    }

    /// Returns whether the row with `values` has a key that SQLite never assigns to another row.
    pub fn is_identified_by_key(&self, values: &[ValueRef<'_>]) -> bool {
        !self.has_rowid
            || (self.key_column_count > 0
                && self.iterate_key(values).all(|(_, it)| it != ValueRef::Null))
    }
}

/// An FTS table.
#[derive(Debug)]
pub struct FullTextTable {
    /// The name of its external content table or view.
    pub content_name: Option<String>,
    /// The index among the arguments of `xUpdate` of the hidden column that takes commands.
    pub command_index: usize,
    /// Has one column for each argument of `xUpdate`. Absent if the table stores all its columns.
    pub argument_table: Option<Rc<Table>>,
    /// Whether it is an FTS5 table whose documents are stored nowhere.
    pub is_contentless: bool,
    /// Of the `_data` table of FTS5, or 0.
    pub data_root_page: u32,
    /// Reads a document from the external content table, by its rowid.
    pub content_query: Option<String>,
}
