//! Maps the fields of a stored record to the columns of its table.
//!
//! A plain SQLite in memory parses the definition. It gets it as a row of `sqlite_schema`, since
//! CREATE TABLE would refuse a function or collation of the application.

use std::sync::Arc;

use lazypage_core::{script::Value, wire::StoredRecord};
use lazypage_sqlite_format::quote_identifier;
use rusqlite::{Connection, Result, types::ValueRef};

use super::Row;

struct Column {
    name: Arc<str>,
    field_index: usize,
    /// SQLite stores a whole number in such a column as an integer.
    has_real_affinity: bool,
    /// The value in a record from before the column was added.
    default: Value,
}

/// The stored columns of a table, in the order of its definition.
pub(super) struct TableLayout {
    columns: Vec<Column>,
    /// The indexes in `columns` of the primary key.
    key_indexes: Vec<usize>,
    /// Whether the primary key is the rowid, whose field is NULL.
    is_keyed_by_rowid: bool,
}

fn has_real_affinity(declared_type: &str) -> bool {
    let declared_type = declared_type.to_ascii_uppercase();
    let has_any = |words: &[&str]| words.iter().any(|word| declared_type.contains(word));
    !has_any(&["INT", "CHAR", "CLOB", "TEXT", "BLOB"]) && has_any(&["REAL", "FLOA", "DOUB"])
}

fn convert_value(value: ValueRef<'_>) -> Value {
    match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => integer.into(),
        ValueRef::Real(real) => real.into(),
        ValueRef::Text(text) => {
            str::from_utf8(text).map_or_else(|_| Value::NonUtf8Text(text.into()), Value::from)
        }
        ValueRef::Blob(bytes) => bytes.into(),
    }
}

/// Returns a database whose only table has the definition `sql`, and one record of one field.
fn open_table(name: &str, sql: &[u8], has_rowids: bool) -> Result<Connection> {
    let connection = Connection::open_in_memory()?;
    // Opening a key needs its collations, although no statement here compares two values.
    connection.collation_needed(|connection, name| connection.create_collation(name, str::cmp))?;
    let options = if has_rowids { "" } else { "WITHOUT ROWID" };
    let constraint = if has_rowids { "" } else { "PRIMARY KEY" };
    connection.execute_batch(&format!(
        "CREATE TABLE t (c {constraint}) {options}; INSERT INTO t VALUES (0); PRAGMA writable_schema = ON"
    ))?;
    connection.execute(
        "UPDATE sqlite_schema SET name = ?1, tbl_name = ?1, sql = CAST(?2 AS TEXT)",
        (name, sql),
    )?;
    // With `writable_schema`, SQLite does not compare `name` with the one in an older definition.
    connection.execute_batch("PRAGMA writable_schema = RESET; PRAGMA writable_schema = ON")?;
    Ok(connection)
}

impl TableLayout {
    /// Fails if `sql` is malformed, or has a name that is not UTF-8. A default may have any bytes.
    pub fn parse(sql: &[u8], has_rowids: bool) -> Result<Self> {
        let connection = open_table("t", sql, has_rowids)?;
        let mut table = String::new();
        connection.pragma_query(Some("main"), "table_list", |row| {
            let name: String = row.get("name")?;
            if name != "sqlite_schema" {
                table = name;
            }
            Ok(())
        })?;
        let mut key_index_name = None::<String>;
        connection.pragma(Some("main"), "index_list", &table, |row| {
            if row.get::<_, String>("origin")? == "pk" {
                key_index_name = Some(row.get("name")?);
            }
            Ok(())
        })?;
        // The other automatic indexes have no b-tree in this database.
        let source = match key_index_name.as_ref().filter(|_| !has_rowids) {
            Some(name) => {
                format!("{} INDEXED BY {}", quote_identifier(&table), quote_identifier(name))
            }
            None => format!("{} NOT INDEXED", quote_identifier(&table)),
        };
        let (mut columns, mut key_ranks) = (Vec::new(), Vec::new());
        connection.pragma(Some("main"), "table_xinfo", &table, |row| {
            // 2 is a generated column that is not stored.
            if row.get::<_, i64>("hidden")? == 2 {
                return Ok(());
            }
            let name: String = row.get("name")?;
            let read_default = || {
                let sql = format!("SELECT {} FROM {source}", quote_identifier(&name));
                connection.query_row(&sql, [], |row| row.get_ref(0).map(convert_value))
            };
            let rank: i64 = row.get("pk")?;
            let has_default = rank == 0 && row.get_ref("dflt_value")? != ValueRef::Null;
            let default = if has_default { read_default()? } else { Value::Null };
            key_ranks.extend((rank > 0).then_some((rank, columns.len())));
            let has_real_affinity = has_real_affinity(&row.get::<_, String>("type")?);
            columns.push(Column {
                name: name.into(),
                field_index: columns.len(),
                has_real_affinity,
                default,
            });
            Ok(())
        })?;
        if columns.is_empty() {
            return Err(rusqlite::Error::InvalidQuery);
        }
        if let Some(index_name) = key_index_name.as_ref().filter(|_| !has_rowids) {
            connection.pragma(Some("main"), "index_xinfo", index_name, |row| {
                let (field_index, name): (u32, String) = (row.get("seqno")?, row.get("name")?);
                let column = columns.iter_mut().find(|column| *column.name == *name);
                column.into_iter().for_each(|column| column.field_index = field_index as usize);
                Ok(())
            })?;
        }
        key_ranks.sort_unstable();
        let is_keyed_by_rowid = has_rowids && key_ranks.len() == 1 && key_index_name.is_none();
        Ok(Self {
            columns,
            key_indexes: key_ranks.into_iter().map(|(_, index)| index).collect(),
            is_keyed_by_rowid,
        })
    }

    /// Returns the primary key and the columns of `record`. A key that contains a NULL counts as absent.
    pub fn decode_row(&self, mut record: StoredRecord) -> (Option<Row>, Row) {
        let read_column = |column: &Column| {
            let field = record.values.get_mut(column.field_index);
            let value = match field.map(|field| std::mem::replace(field, Value::Null)) {
                Some(Value::Integer(integer)) if column.has_real_affinity => {
                    Value::Real(integer as f64)
                }
                value => value.unwrap_or_else(|| column.default.clone()),
            };
            (column.name.clone(), value)
        };
        let mut row: Row = self.columns.iter().map(read_column).collect();
        if self.is_keyed_by_rowid {
            row[self.key_indexes[0]].1 = record.rowid.into();
        }
        let key: Row = self.key_indexes.iter().map(|&index| row[index].clone()).collect();
        let is_unique = !key.is_empty() && key.iter().all(|(_, value)| *value != Value::Null);
        (is_unique.then_some(key), row)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_is_read_beside_a_covering_index_and_an_unknown_collation() {
        for options in ["", "WITHOUT ROWID"] {
            let sql = format!(
                "CREATE TABLE part(code TEXT COLLATE custom PRIMARY KEY, note, site DEFAULT 7 UNIQUE) {options}"
            );
            let layout = TableLayout::parse(sql.as_bytes(), options.is_empty()).unwrap();
            assert_eq!(layout.columns[2].default, Value::Integer(7), "{sql}");
        }
    }
}
