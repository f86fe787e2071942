//! Builds and checks a workload's databases with plain SQLite.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use lazypage_core::script::Value;
use parking_lot::Mutex;
use rand::Rng;
use rusqlite::functions::{Context as FunctionContext, FunctionFlags};
use rusqlite::types::{Value as SqliteValue, ValueRef};
use rusqlite::{Connection, OpenFlags};

use crate::plan::Plan;
use crate::random::{RandomStream, create_stream, generate_blob, generate_text, generate_uuid};
use crate::workload::Schema;

/// Named values that SQL refers to as `:name`.
pub type Variables = BTreeMap<String, Value>;

/// SQLite's default limit on the length of a value.
pub const MAX_VALUE_BYTES: i64 = 1_000_000_000;

/// Returns a digest of everything that determines the content of a generated database.
pub fn compute_content_key(plan: &Plan, database_index: usize) -> String {
    let schema = plan.get_schema(database_index);
    let inputs = (
        (env!("CARGO_PKG_VERSION"), plan.workload.seed, plan.format_database_name(database_index)),
        plan.databases[database_index].row_count,
        (&schema.schema_sql, &schema.populate, &schema.phrases),
    );
    blake3::hash(format!("{inputs:?}").as_bytes()).to_hex()[..32].to_owned()
}

/// Runs `schema_sql` and `populate` of database `database_index` in a new file at `path`.
pub fn generate_database(plan: &Plan, database_index: usize, path: &Path) -> Result<()> {
    let (database, schema) = (&plan.databases[database_index], plan.get_schema(database_index));
    let group_name = &plan.get_database_group(database_index).name;
    let random = create_stream(plan.workload.seed, "populate", group_name, database.index_in_group);
    let connection = Connection::open(path)?;
    connection.execute_batch(
        "PRAGMA page_size = 4096; PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF;
         PRAGMA locking_mode = EXCLUSIVE; PRAGMA cache_size = -500000; PRAGMA foreign_keys = ON;",
    )?;
    register_random_functions(&connection, random, schema.phrases.clone())?;
    connection.execute_batch(&schema.schema_sql).context("schema_sql failed")?;
    let variables =
        Variables::from([("row_count".into(), Value::Integer(database.row_count as _))]);
    for (index, sql) in schema.populate.iter().enumerate() {
        query_rows(&connection, sql, &variables)
            .with_context(|| format!("populate[{index}] failed"))?;
    }
    // A database that no statement wrote to has no header page yet.
    if std::fs::metadata(path)?.len() == 0 {
        connection.execute_batch("PRAGMA user_version = 0")?;
    }
    Ok(connection.close().map_err(|(_, error)| error)?)
}

fn register_random_functions(
    connection: &Connection,
    random: RandomStream,
    phrases: Vec<String>,
) -> rusqlite::Result<()> {
    fn create_error(message: String) -> rusqlite::Error {
        rusqlite::Error::UserFunctionError(message.into())
    }
    fn draw_integer(context: &FunctionContext, random: &mut RandomStream) -> rusqlite::Result<i64> {
        let (min, max): (i64, i64) = (context.get(0)?, context.get(1)?);
        if min > max {
            return Err(create_error(format!("min {min} is above max {max}")));
        }
        Ok(random.random_range(min..=max))
    }
    fn draw_length(
        context: &FunctionContext,
        random: &mut RandomStream,
    ) -> rusqlite::Result<usize> {
        match draw_integer(context, random)? {
            length @ 0..=MAX_VALUE_BYTES => Ok(length as usize),
            length => Err(create_error(format!("length {length} is out of range"))),
        }
    }
    let flags = FunctionFlags::SQLITE_UTF8;
    let stream = Arc::new(Mutex::new(random));
    let random = stream.clone();
    connection.create_scalar_function("random_int", 2, flags, move |context| {
        draw_integer(context, &mut random.lock())
    })?;
    let random = stream.clone();
    connection.create_scalar_function("random_text", 2, flags, move |context| {
        if phrases.is_empty() {
            return Err(create_error("random_text needs a text_file".into()));
        }
        let random = &mut random.lock();
        draw_length(context, random).map(|length| generate_text(random, &phrases, length))
    })?;
    let random = stream.clone();
    connection.create_scalar_function("random_blob", 2, flags, move |context| {
        let random = &mut random.lock();
        draw_length(context, random).map(|length| generate_blob(random, length))
    })?;
    connection.create_scalar_function("random_uuid", 0, flags, move |_| {
        Ok(generate_uuid(&mut stream.lock()))
    })
}

/// Opens `path` for reading.
pub fn open_database(path: &Path) -> Result<Connection> {
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = Connection::open_with_flags(path, flags)?;
    connection.execute_batch("PRAGMA foreign_keys = ON; PRAGMA cache_size = -500000")?;
    Ok(connection)
}

/// Runs `constants_sql`.
pub fn read_constants(connection: &Connection, schema: &Schema) -> Result<Variables> {
    let Some(sql) = &schema.constants_sql else { return Ok(Variables::new()) };
    let mut rows = query_rows(connection, sql, &Variables::new()).context("constants_sql")?;
    ensure!(rows.len() == 1, "constants_sql returned {} rows, expected 1", rows.len());
    let statement = connection.prepare(sql)?;
    Ok(statement.column_names().map(str::to_owned).zip(rows.remove(0)).collect())
}

/// Returns all rows of one statement.
pub fn query_rows(
    connection: &Connection,
    sql: &str,
    variables: &Variables,
) -> Result<Vec<Vec<Value>>> {
    let mut statement = connection.prepare(sql)?;
    for index in 1..=statement.parameter_count() {
        let name = statement.parameter_name(index).unwrap_or("?");
        let value = variables.get(&name[1..]).with_context(|| format!("{name} is not defined"))?;
        statement.raw_bind_parameter(index, convert_to_sqlite(value))?;
    }
    let column_count = statement.column_count();
    let rows = statement.raw_query().mapped(|row| {
        (0..column_count).map(|index| row.get_ref(index).map(convert_from_sqlite)).collect()
    });
    Ok(rows.collect::<rusqlite::Result<_>>()?)
}

/// Returns `value` for binding.
pub fn convert_to_sqlite(value: &Value) -> SqliteValue {
    match value.clone() {
        Value::Null => SqliteValue::Null,
        Value::Integer(integer) => SqliteValue::Integer(integer),
        Value::Real(real) => SqliteValue::Real(real),
        Value::Text(text) => SqliteValue::Text(text),
        Value::Blob(bytes) | Value::NonUtf8Text(bytes) => SqliteValue::Blob(bytes),
    }
}

fn convert_from_sqlite(value: ValueRef) -> Value {
    match value {
        ValueRef::Null => Value::Null,
        ValueRef::Integer(integer) => Value::Integer(integer),
        ValueRef::Real(real) => Value::Real(real),
        ValueRef::Text(text) => Value::Text(String::from_utf8_lossy(text).into_owned()),
        ValueRef::Blob(blob) => Value::Blob(blob.to_vec()),
    }
}
