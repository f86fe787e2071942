//! Writes the changes of one table as INSERT, UPDATE and DELETE statements.

use lazypage_client::{Statement, Value};
use lazypage_core::{Result, bail, error};
use lazypage_sqlite_format::diff::Record;
use lazypage_sqlite_format::quote_identifier;

use super::events::RowEvents;
use crate::words::Names;

pub const ROWID_NAMES: [&str; 3] = ["rowid", "_rowid_", "oid"];

pub struct Column {
    pub name: String,
    /// The position in the record. Absent for the INTEGER PRIMARY KEY, which is the rowid.
    pub field_index: Option<usize>,
    pub is_in_primary_key: bool,
    has_real_affinity: bool,
    /// Whether its affinity is INTEGER, REAL or NUMERIC.
    pub has_numeric_affinity: bool,
    /// Its collation in the index of the primary key.
    key_collation: Option<String>,
}

/// A table, without its generated columns.
pub struct Table {
    pub name: String,
    pub columns: Vec<Column>,
    /// The names of `columns` and of the generated ones.
    pub all_names: Vec<String>,
    /// Present if the table has a rowid that is not one of `columns`.
    pub rowid_name: Option<&'static str>,
    /// Set for a table that a COMMIT writes.
    pub may_get_rowid_from_trigger: bool,
}

impl Column {
    /// The record of a REAL column may hold a whole number as an integer.
    pub fn is_same_value(&self, left: &Value, right: &Value) -> bool {
        match (left, right) {
            (Value::Real(real), Value::Integer(integer))
            | (Value::Integer(integer), Value::Real(real)) => {
                self.has_real_affinity && *real == *integer as f64
            }
            _ => left == right,
        }
    }

    /// Returns `None` if the row was written before ALTER TABLE added the column.
    pub fn get_value(&self, record: &Record) -> Option<Value> {
        match self.field_index {
            Some(index) => record.values.get(index).cloned(),
            None => record.rowid.map(Value::Integer),
        }
    }
}

/// Collects the parameters of one statement.
#[derive(Default)]
struct Parameters(Vec<Value>);

impl Parameters {
    fn bind_value(&mut self, value: Value) -> String {
        self.0.push(value);
        format!("?{}", self.0.len())
    }

    fn into_statement(self, sql: String) -> Statement {
        Statement { parameters: self.0, ..Statement::new(sql) }
    }
}

impl Table {
    /// Returns the name of the INTEGER PRIMARY KEY or of the hidden rowid.
    pub fn get_rowid_name(&self) -> Option<&str> {
        let alias = self.columns.iter().find(|column| column.field_index.is_none());
        alias.map(|column| &*column.name).or(self.rowid_name)
    }

    pub fn has_rowid_column(&self) -> bool {
        self.columns.iter().any(|column| column.field_index.is_none())
    }

    /// Returns whether `name` refers to the rowid.
    pub fn is_rowid(&self, name: &str) -> bool {
        let is_name = |other: &str| other.eq_ignore_ascii_case(name);
        self.get_rowid_name().is_some_and(|rowid_name| {
            is_name(rowid_name)
                || (ROWID_NAMES.into_iter().any(is_name)
                    && !self.all_names.iter().any(|other| is_name(other)))
        })
    }

    pub fn has_generated_column(&self) -> bool {
        self.all_names.len() > self.columns.len()
    }

    /// Returns the length of a record that has every one of `columns`.
    pub fn count_fields(&self) -> usize {
        self.columns.iter().filter_map(|column| Some(column.field_index? + 1)).max().unwrap_or(0)
    }

    pub fn format_column_names(&self) -> String {
        Vec::from_iter(self.columns.iter().map(|column| quote_identifier(&column.name))).join(", ")
    }

    /// Returns the columns of the primary key, or else the rowid.
    pub fn list_quoted_key_names(&self) -> Vec<String> {
        let columns = self.columns.iter().filter(|column| column.is_in_primary_key);
        let names = Vec::from_iter(columns.map(|column| quote_identifier(&column.name)));
        if names.is_empty() { Vec::from_iter(self.rowid_name.map(String::from)) } else { names }
    }

    /// Converts the values of `columns` to a record.
    pub fn build_record(&self, rowid: Option<i64>, row: Vec<Value>) -> Record {
        let mut values = vec![Value::Null; self.count_fields()];
        for (column, value) in self.columns.iter().zip(row) {
            if let Some(index) = column.field_index {
                values[index] = value;
            }
        }
        Record { rowid, values }
    }

    fn get_primary_key(&self, record: &Record) -> Vec<(&Column, Value)> {
        let columns = self.columns.iter().filter(|column| column.is_in_primary_key);
        columns.map(|column| (column, column.get_value(record).unwrap_or(Value::Null))).collect()
    }

    /// Returns a key that two versions of one row share.
    pub fn format_key(&self, record: &Record) -> (Option<i64>, Vec<String>) {
        let primary_key = self.get_primary_key(record).into_iter();
        let format_value = |(column, value): (&Column, Value)| match value {
            Value::Integer(it) if column.has_real_affinity => {
                format!("{:?}", Value::Real(it as f64))
            }
            value => format!("{value:?}"),
        };
        (record.rowid, primary_key.map(format_value).collect())
    }

    /// Returns the name, the collation and the value of each column that identifies the row `record`.
    pub fn list_key_terms(&self, record: &Record) -> Vec<((&str, &str), Value)> {
        let key = self.get_primary_key(record);
        match self.rowid_name {
            Some(name) if key.is_empty() || key.iter().any(|(_, value)| *value == Value::Null) => {
                vec![((name, "BINARY"), record.rowid.into())]
            }
            _ => Vec::from_iter(key.into_iter().map(|(column, value)| {
                ((&*column.name, column.key_collation.as_deref().unwrap_or("BINARY")), value)
            })),
        }
    }

    /// Selects the row `old`. A hidden rowid may belong to another row by the time of a retry, so a
    /// row without a primary key is selected by all its values too.
    fn build_condition(&self, old: &Record, parameters: &mut Parameters) -> String {
        let mut values = self.get_primary_key(old);
        let mut terms = Vec::new();
        if let Some(rowid_name) = self.rowid_name
            && (values.is_empty() || values.iter().any(|(_, value)| *value == Value::Null))
        {
            terms.push(format!("{rowid_name} = {}", parameters.bind_value(old.rowid.into())));
            values = self.columns.iter().filter_map(|it| Some((it, it.get_value(old)?))).collect();
        }
        for (column, value) in values {
            let (name, parameter) = (quote_identifier(&column.name), parameters.bind_value(value));
            let collation = quote_identifier(column.key_collation.as_deref().unwrap_or("BINARY"));
            terms.push(format!("{name} IS {parameter} COLLATE {collation}"));
        }
        terms.join(" AND ")
    }

    pub fn build_delete(&self, old: &Record) -> Statement {
        let mut parameters = Parameters::default();
        let condition = self.build_condition(old, &mut parameters);
        let table = quote_identifier(&self.name);
        parameters.into_statement(format!("DELETE FROM {table} WHERE {condition}"))
    }

    /// Returns a query of `columns` in the row `record`.
    pub fn build_row_query(&self, record: &Record, columns: &str) -> Statement {
        let mut parameters = Parameters::default();
        let condition = self.build_condition(record, &mut parameters);
        let table = quote_identifier(&self.name);
        parameters.into_statement(format!("SELECT {columns} FROM {table} WHERE {condition}"))
    }

    /// Returns its key and the other columns for which `is_selected`, as the result of a query. Also
    /// returns whether there is such a column. A generated column selects all, because the transaction may
    /// have read it with other values of its inputs.
    pub fn format_selection(&self, is_selected: impl Fn(&str) -> bool) -> (String, bool) {
        let key_names = self.list_quoted_key_names();
        let is_generated = |name: &String| self.columns.iter().all(|column| column.name != *name);
        let selects_all = self.has_generated_column()
            && self.all_names.iter().any(|name| is_selected(name) && is_generated(name));
        let names = self.all_names.iter().filter(|name| selects_all || is_selected(name));
        let names = names.map(|name| quote_identifier(name));
        let names = Vec::from_iter(names.filter(|name| !key_names.contains(name)));
        let has_column = !names.is_empty();
        ([key_names, names].concat().join(", "), has_column)
    }

    /// Returns its key and all that SQL with `names` can read from a row, as the result of a query.
    pub fn format_read_columns(&self, names: &Names) -> String {
        let reads_whole_row = names.has_name(&format!("{}.*", self.name));
        let (columns, _) = self.format_selection(|it| reads_whole_row || names.has_column(it));
        let lacks_rowid = self.columns.iter().any(|column| column.is_in_primary_key)
            && ROWID_NAMES.iter().any(|name| names.has_name(name));
        match self.rowid_name.filter(|_| lacks_rowid) {
            Some(name) => format!("{columns}, {name}"),
            None => columns,
        }
    }

    /// Returns whether a statement of `events` may have moved another row to the key of `new`.
    pub fn is_key_assigned(&self, events: &RowEvents, new: &Record) -> bool {
        self.get_primary_key(new).iter().any(|(it, value)| events.is_assigned(&it.name, value))
            || (ROWID_NAMES.into_iter())
                .filter(|name| !self.all_names.iter().any(|it| it.eq_ignore_ascii_case(name)))
                .any(|name| events.is_assigned(name, &new.rowid.into()))
    }

    /// Returns the columns that have changed or that `events` has assigned, each with its new value.
    pub fn list_assignments(
        &self,
        old: &Record,
        new: &Record,
        events: Option<&RowEvents>,
    ) -> Vec<(&str, Value)> {
        let is_key_assigned = events.is_some_and(|events| self.is_key_assigned(events, new));
        let is_assigned = |(column, value): &(&Column, Value)| {
            is_key_assigned
                || column.get_value(old).is_none_or(|old| !column.is_same_value(&old, value))
                || events.is_some_and(|events| events.is_assigned(&column.name, value))
        };
        let columns = self.columns.iter().filter(|column| !column.is_in_primary_key);
        let values = columns.filter_map(|column| Some((column, column.get_value(new)?)));
        values.filter(is_assigned).map(|(column, value)| (&*column.name, value)).collect()
    }

    /// Returns `None` if `values` is empty.
    pub fn build_update(&self, old: &Record, values: Vec<(&str, Value)>) -> Option<Statement> {
        let mut parameters = Parameters::default();
        let format_assignment = |(name, value)| {
            format!("{} = {}", quote_identifier(name), parameters.bind_value(value))
        };
        let assignments = Vec::from_iter(values.into_iter().map(format_assignment));
        if assignments.is_empty() {
            return None;
        }
        let condition = self.build_condition(old, &mut parameters);
        let (table, assignments) = (quote_identifier(&self.name), assignments.join(", "));
        // OR ABORT overrides an ON CONFLICT clause of the table, which could drop a row silently.
        let sql = format!("UPDATE OR ABORT {table} SET {assignments} WHERE {condition}");
        Some(parameters.into_statement(sql))
    }

    pub fn build_insert(&self, new: &Record) -> Statement {
        let table = quote_identifier(&self.name);
        let mut parameters = Parameters::default();
        let (mut names, mut values) = (Vec::new(), Vec::new());
        for column in &self.columns {
            if let Some(value) = column.get_value(new) {
                names.push(quote_identifier(&column.name));
                values.push(parameters.bind_value(value));
            }
        }
        // If the hidden rowid is taken, a retry gets `Conflict`, and a forced one a new rowid.
        if let Some(name) = self.rowid_name {
            let rowid = parameters.bind_value(new.rowid.into());
            names.push(name.into());
            values.push(format!(
                "(SELECT {rowid} WHERE NOT EXISTS (SELECT 1 FROM {table} WHERE {name} = {rowid}))"
            ));
        }
        let (names, values) = (names.join(", "), values.join(", "));
        parameters
            .into_statement(format!("INSERT OR ABORT INTO {table} ({names}) VALUES ({values})"))
    }

    /// Creates the table from the rows of [`COLUMNS_SQL`].
    pub fn parse(name: &str, rows: &[Vec<Value>]) -> Result<Self> {
        use Value::{Integer, Null, Text};
        let (mut columns, mut all_names) = (Vec::new(), Vec::new());
        let (mut stored_count, mut has_hidden_rowid) = (0, true);
        for row in rows {
            let [
                Text(column_name),
                Integer(hidden),
                Integer(key_rank),
                Integer(key_kind),
                index,
                is_real,
                collation,
                is_numeric,
            ] = &row[..]
            else {
                bail!(Internal, "unexpected description of a column of {name:?}: {row:?}");
            };
            let is_rowid = *key_rank > 0 && *key_kind == KEY_WITHOUT_INDEX;
            let field_index = match index {
                _ if is_rowid => None,
                Integer(index) if *key_kind == KEY_WITHOUT_ROWID => Some(*index as usize),
                Null | Integer(_) => Some(stored_count),
                _ => bail!(Internal, "unexpected position of the column {column_name:?}"),
            };
            has_hidden_rowid &= !is_rowid && *key_kind != KEY_WITHOUT_ROWID;
            stored_count += usize::from(*hidden != VIRTUAL_COLUMN);
            all_names.push(column_name.clone());
            if *hidden == 0 {
                let is_in_primary_key = *key_rank > 0;
                columns.push(Column {
                    name: column_name.clone(),
                    field_index,
                    is_in_primary_key,
                    has_real_affinity: *is_real == Integer(1),
                    has_numeric_affinity: *is_numeric == Integer(1),
                    key_collation: if let Text(name) = collation {
                        Some(name.clone())
                    } else {
                        None
                    },
                });
            }
        }
        let find_rowid_name = || {
            let mut names = ROWID_NAMES.into_iter();
            let unused_name =
                names.find(|name| !all_names.iter().any(|other| other.eq_ignore_ascii_case(name)));
            unused_name.ok_or_else(|| error!(SqlError, "columns of {name:?} hide its rowid"))
        };
        let rowid_name = has_hidden_rowid.then(find_rowid_name).transpose()?;
        Ok(Self {
            name: name.into(),
            columns,
            all_names,
            rowid_name,
            may_get_rowid_from_trigger: false,
        })
    }
}

/// The value of `hidden` for a generated column that is not stored.
const VIRTUAL_COLUMN: i64 = 2;
const KEY_WITHOUT_INDEX: i64 = 0;
const KEY_WITHOUT_ROWID: i64 = 2;

/// Describes each column of the table `?1`: its name, whether it is generated, its rank in the
/// primary key, the kind of that key, its position in the key's index, whether it is REAL, its
/// collation in that index, and whether its affinity is numeric.
/// Only the index of a table with a rowid has the column -1.
pub const COLUMNS_SQL: &str = "
    WITH key_column AS (
        SELECT cid, seqno, coll, key FROM pragma_index_list(?1) AS list, pragma_index_xinfo(list.name)
        WHERE origin = 'pk'
    )
    SELECT name, hidden, pk,
        (SELECT CASE WHEN count(*) = 0 THEN 0 WHEN min(cid) = -1 THEN 1 ELSE 2 END FROM key_column),
        (SELECT min(seqno) FROM key_column WHERE key_column.cid = info.cid),
        type LIKE '%REAL%' OR type LIKE '%FLOA%' OR type LIKE '%DOUB%',
        (SELECT coll FROM key_column WHERE key_column.cid = info.cid AND key),
        type LIKE '%INT%' OR NOT (
            type = '' OR type LIKE '%CHAR%' OR type LIKE '%CLOB%' OR type LIKE '%TEXT%' OR type LIKE '%BLOB%'
            OR (type LIKE 'ANY' AND (SELECT strict FROM pragma_table_list(?1))))
    FROM pragma_table_xinfo(?1) AS info ORDER BY cid";
