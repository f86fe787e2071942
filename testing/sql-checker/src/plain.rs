//! Plain SQLite, on a copy of a snapshot.

use std::{collections::BTreeMap, collections::VecDeque, sync::Arc};

use bytes::Bytes;
use lazypage_client::{Lsn, Value};
use parking_lot::Mutex;
use rusqlite::{Connection, functions::FunctionFlags, types::Value as PlainValue};

use crate::{
    content::{Content, Row},
    schema::Template,
};

/// The rowids of new rows, by table and tag.
pub type RowidsByTag = BTreeMap<(String, String), VecDeque<i64>>;

/// Returns the file of the database that `sql` creates.
pub fn build_database_file(sql: &str) -> Vec<u8> {
    let file = tempfile::NamedTempFile::new().unwrap();
    open_file(&file).execute_batch(sql).unwrap();
    std::fs::read(&file).unwrap()
}

fn open_file(file: &tempfile::NamedTempFile) -> Connection {
    let connection = Connection::open(file).unwrap();
    connection.execute_batch("PRAGMA synchronous = OFF; PRAGMA foreign_keys = ON").unwrap();
    connection
}

pub struct PlainDatabase {
    pub connection: Connection,
    /// What the SQL function `take_rowid` returns.
    pub rowids: Arc<Mutex<RowidsByTag>>,
    _file: tempfile::NamedTempFile,
}

impl PlainDatabase {
    pub fn open(pages: &[Bytes]) -> Self {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, pages.concat()).unwrap();
        let (connection, rowids) = (open_file(&file), Arc::<Mutex<RowidsByTag>>::default());
        let shared_rowids = rowids.clone();
        let take_rowid = move |context: &mut rusqlite::functions::Context<'_>| {
            let key = (context.get(0)?, context.get(1)?);
            Ok(shared_rowids.lock().get_mut(&key).and_then(VecDeque::pop_front))
        };
        connection
            .create_scalar_function("take_rowid", 2, FunctionFlags::SQLITE_UTF8, take_rowid)
            .unwrap();
        Self { connection, rowids, _file: file }
    }

    /// Makes the triggers of `schema` insert the rowids of [`Self::rowids`].
    pub fn replace_triggers(&self, schema: &Template) {
        for definition in schema.render_for_plain_sqlite().split("CREATE TRIGGER ").skip(1) {
            let (definition, _) = definition.split_once("END;").unwrap();
            let (name, _) = definition.split_once(' ').unwrap();
            if definition.contains("take_rowid") {
                let sql = format!("DROP TRIGGER {name}; CREATE TRIGGER {definition} END");
                self.connection.execute_batch(&sql).unwrap();
            }
        }
    }

    /// Returns the column names and the rows.
    pub fn query_rows(&self, sql: &str) -> rusqlite::Result<(Vec<String>, Vec<Row>)> {
        self.run_statement(sql, &[])
    }

    /// Like [`Self::query_rows`], with texts as `parameters`.
    pub fn run_statement(
        &self,
        sql: &str,
        parameters: &[Value],
    ) -> rusqlite::Result<(Vec<String>, Vec<Row>)> {
        let texts = parameters.iter().map(|value| match value {
            Value::Text(text) => text,
            _ => unreachable!("the generator makes only texts"),
        });
        let convert_value = |value| match value {
            PlainValue::Null => Value::Null,
            PlainValue::Integer(integer) => integer.into(),
            PlainValue::Real(real) => real.into(),
            PlainValue::Text(text) => text.into(),
            PlainValue::Blob(bytes) => bytes.into(),
        };
        let mut statement = self.connection.prepare(sql)?;
        let columns: Vec<_> = statement.column_names().map(String::from).collect();
        let convert_row = |row: &rusqlite::Row<'_>| {
            (0..columns.len()).map(|index| row.get(index).map(convert_value)).collect()
        };
        let rows = statement
            .query_map(rusqlite::params_from_iter(texts), convert_row)?
            .collect::<rusqlite::Result<_>>()?;
        Ok((columns, rows))
    }

    /// Panics if the database, which is the snapshot `lsn`, is corrupt or violates a foreign key.
    pub fn check_integrity(&self, lsn: Lsn) {
        let [problems, orphans] = ["integrity_check", "foreign_key_check"]
            .map(|name| self.query_rows(&format!("PRAGMA {name}")).unwrap().1);
        assert!(
            problems == [["ok".into()]] && orphans.is_empty(),
            "P9: LSN {lsn} has {problems:?}, {orphans:?}"
        );
    }

    pub fn read_content(&self) -> Content {
        Content::read(|sql| Ok(self.query_rows(sql).unwrap())).unwrap()
    }
}
