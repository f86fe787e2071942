//! A plain SQLite database that is built from the feed alone, by the rules of its reference page.

use std::collections::BTreeMap;

use lazypage_client::{
    Value,
    admin::feed::{ChangeOperation, FeedCommit, Row, SchemaChange},
};
use rusqlite::{Connection, params_from_iter, types::Value as SqlValue};

use crate::support::query_rows;

pub struct FeedCopy {
    pub lsn: u64,
    /// Has only the tables, since the feed includes the effects of triggers.
    connection: Connection,
    /// The definition of each object, by its type and name.
    schema: BTreeMap<(String, String), String>,
    user_version: i32,
}

fn quote_name(name: &str) -> String {
    format!("\"{}\"", name.replace('"', "\"\""))
}

fn convert_value(value: &Value) -> SqlValue {
    match value.clone() {
        Value::Null => SqlValue::Null,
        Value::Integer(integer) => integer.into(),
        Value::Real(real) => real.into(),
        Value::Text(text) => text.into(),
        Value::Blob(bytes) | Value::NonUtf8Text(bytes) => bytes.into(),
    }
}

fn query_texts(connection: &Connection, sql: &str) -> Vec<Vec<String>> {
    let convert_text =
        |value| if let SqlValue::Text(text) = value { text } else { panic!("{sql}") };
    query_rows(connection, sql)
        .into_iter()
        .map(|row| row.into_iter().map(convert_text).collect())
        .collect()
}

fn read_schema(connection: &Connection) -> BTreeMap<(String, String), String> {
    let rows = query_texts(
        connection,
        "SELECT type, name, sql FROM sqlite_schema WHERE name NOT GLOB 'sqlite_*'",
    );
    rows.into_iter().map(|row| ((row[0].clone(), row[1].clone()), row[2].clone())).collect()
}

fn is_stored_table(object_type: &str, sql: &str) -> bool {
    object_type == "table" && !sql.starts_with("CREATE VIRTUAL")
}

/// Returns the quoted names of the rowid, if the table has one, and of the stored columns. Each has
/// whether it can be assigned.
fn list_columns(connection: &Connection, table: &str) -> Vec<(String, bool)> {
    let literal = table.replace('\'', "''");
    let sql = format!(
        "SELECT '_rowid_', '0' FROM pragma_table_list('{literal}') WHERE NOT wr
        UNION ALL SELECT name, hidden || '' FROM pragma_table_xinfo('{literal}') WHERE hidden != 2"
    );
    query_texts(connection, &sql).iter().map(|row| (quote_name(&row[0]), row[1] == "0")).collect()
}

fn read_table(connection: &Connection, table: &str) -> Vec<Vec<SqlValue>> {
    let columns =
        Vec::from_iter(list_columns(connection, table).into_iter().map(|column| column.0));
    query_rows(
        connection,
        &format!("SELECT {} FROM {} NOT INDEXED", columns.join(", "), quote_name(table)),
    )
}

impl FeedCopy {
    pub fn new() -> Self {
        let connection = Connection::open_in_memory().unwrap();
        connection.execute_batch("PRAGMA foreign_keys = OFF").unwrap();
        Self { lsn: 0, connection, schema: BTreeMap::new(), user_version: 0 }
    }

    /// Copies an exported snapshot, for a commit whose changes are omitted.
    pub fn copy_snapshot(snapshot: &Connection, lsn: u64) -> Self {
        let user_version =
            snapshot.pragma_query_value(None, "user_version", |row| row.get(0)).unwrap();
        let copy = Self { lsn, schema: read_schema(snapshot), user_version, ..Self::new() };
        for ((_, name), sql) in
            copy.schema.iter().filter(|((kind, _), sql)| is_stored_table(kind, sql))
        {
            copy.connection.execute_batch(sql).unwrap();
            read_table(snapshot, name).into_iter().for_each(|row| copy.insert_row(name, row));
        }
        copy
    }

    /// Inserts the leading columns of [`list_columns`].
    fn insert_row(&self, table: &str, values: Vec<SqlValue>) {
        let pairs = list_columns(&self.connection, table).into_iter().zip(values);
        let (names, values): (Vec<_>, Vec<_>) =
            pairs.filter(|(column, _)| column.1).map(|(column, value)| (column.0, value)).unzip();
        let parameters = vec!["?"; names.len()].join(", ");
        let sql = format!(
            "INSERT INTO {} ({}) VALUES ({parameters})",
            quote_name(table),
            names.join(", ")
        );
        self.connection.execute(&sql, params_from_iter(values)).unwrap();
    }

    fn delete_row(&self, table: &str, key: &Row, old: &Row) {
        let format_names =
            |row: &Row| Vec::from_iter(row.iter().map(|(name, _)| quote_name(name))).join(", ");
        let (table, parameters) = (quote_name(table), vec!["?"; key.len()].join(", "));
        let condition = format!("FROM {table} WHERE ({}) = ({parameters})", format_names(key));
        let key = Vec::from_iter(key.iter().map(|(_, value)| convert_value(value)));
        let sql = format!("SELECT {} {condition}", format_names(old));
        let found: Vec<SqlValue> = (self.connection)
            .query_row(&sql, params_from_iter(&key), |row| {
                (0..old.len()).map(|index| row.get(index)).collect()
            })
            .unwrap();
        assert!(
            old.iter().map(|(_, value)| convert_value(value)).eq(found),
            "old row {key:?} of {table}"
        );
        self.connection.execute(&format!("DELETE {condition}"), params_from_iter(&key)).unwrap();
    }

    pub fn apply_commit(&mut self, commit: &FeedCommit) {
        assert_eq!(commit.lsn, self.lsn + 1, "the feed of {} has a gap", commit.volume);
        (self.lsn, self.user_version) =
            (commit.lsn, commit.user_version.unwrap_or(self.user_version));
        for change in &commit.changes {
            let sides = (
                change.operation != ChangeOperation::Insert,
                change.operation != ChangeOperation::Delete,
            );
            assert_eq!((change.old.is_some(), change.new.is_some()), sides);
            let is_altered = |other: &&SchemaChange| {
                other.new.as_ref().is_some_and(|new| *new.name == *change.table)
            };
            let old_table = commit
                .schema_changes
                .iter()
                .filter(is_altered)
                .find_map(|other| other.old.as_ref());
            if let Some(old) = &change.old {
                self.delete_row(
                    old_table.map_or(&change.table, |table| &table.name),
                    &change.key,
                    old,
                );
            }
        }
        let mut kept_rows = Vec::new();
        for SchemaChange { object_type, old, .. } in &commit.schema_changes {
            kept_rows.push(Vec::new());
            let Some(old) = old else { continue };
            assert_eq!(
                self.schema.remove(&(object_type.clone(), old.name.clone())).as_ref(),
                Some(&old.sql)
            );
            if is_stored_table(object_type, &old.sql) {
                *kept_rows.last_mut().unwrap() = read_table(&self.connection, &old.name);
                self.connection
                    .execute_batch(&format!("DROP TABLE {}", quote_name(&old.name)))
                    .unwrap();
            }
        }
        for (SchemaChange { object_type, new, .. }, rows) in
            commit.schema_changes.iter().zip(kept_rows)
        {
            let Some(new) = new else { continue };
            self.schema.insert((object_type.clone(), new.name.clone()), new.sql.clone());
            if is_stored_table(object_type, &new.sql) {
                self.connection.execute_batch(&new.sql).unwrap();
                rows.into_iter().for_each(|row| self.insert_row(&new.name, row));
            }
        }
        for change in &commit.changes {
            let Some(new) = &change.new else { continue };
            let values = new.iter().map(|(_, value)| convert_value(value));
            self.insert_row(
                &change.table,
                change.rowid.map(SqlValue::from).into_iter().chain(values).collect(),
            );
        }
    }

    pub fn assert_equals(&self, snapshot: &Connection, volume: &str) {
        let user_version =
            snapshot.pragma_query_value(None, "user_version", |row| row.get(0)).unwrap();
        assert_eq!((&self.schema, self.user_version), (&read_schema(snapshot), user_version));
        for ((_, name), _) in
            self.schema.iter().filter(|((kind, _), sql)| is_stored_table(kind, sql))
        {
            let (actual, expected) =
                (read_table(&self.connection, name), read_table(snapshot, name));
            assert!(actual == expected, "table {name} of {volume} differs at LSN {}", self.lsn);
        }
    }
}
