//! Connections of `rusqlite` to volumes in memory.

use std::cell::RefCell;
use std::ffi::{c_char, c_int, c_void};
use std::sync::Once;

use lazypage_core::{ErrorKind, PageSize, Result};
use lazypage_vfs::{
    Database, DatabaseHandle, MemorySource, OpenRequest, PageSource, SqliteFunctions, register_vfs,
    with_environment,
};
use rusqlite::{Connection, OpenFlags, ffi, types::Value};

/// 300 rows of 500 bytes, with `value` 0.
pub const ITEMS: &str = "CREATE TABLE item (id INTEGER PRIMARY KEY, value, padding);
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300)
    INSERT INTO item SELECT i, 0, printf('%0500d', i) FROM n;";

thread_local! {
    static OPENING_SOURCE: RefCell<Option<MemorySource>> = const { RefCell::new(None) };
}

fn take_opening_source(_request: &OpenRequest<'_>) -> Result<DatabaseHandle> {
    let database: Box<Database<dyn PageSource>> =
        Box::new(Database::new(OPENING_SOURCE.take().unwrap()));
    Ok(Box::new(database))
}

unsafe extern "C" fn register_in_sqlite(vfs: *mut c_void, is_default: c_int) -> c_int {
    // SAFETY: the arguments are forwarded.
    unsafe { ffi::sqlite3_vfs_register(vfs.cast(), is_default) }
}

unsafe extern "C" fn find_in_sqlite(name: *const c_char) -> *mut c_void {
    // SAFETY: the argument is forwarded.
    unsafe { ffi::sqlite3_vfs_find(name).cast() }
}

/// Makes the next open through the VFS `test` on this thread use `source`.
fn prepare_opening(source: &MemorySource) {
    static REGISTRATION: Once = Once::new();
    let functions = SqliteFunctions {
        vfs_register: register_in_sqlite,
        vfs_find: find_in_sqlite,
        malloc: ffi::sqlite3_malloc,
        uri_parameter: ffi::sqlite3_uri_parameter,
    };
    // SAFETY: the functions are those of the statically linked SQLite.
    REGISTRATION
        .call_once(|| unsafe { register_vfs(functions, c"test", take_opening_source) }.unwrap());
    OPENING_SOURCE.set(Some(source.clone()));
}

pub fn attach_to_memory_database(source: &MemorySource) -> Connection {
    prepare_opening(source);
    let connection = Connection::open_in_memory().unwrap();
    connection.execute_batch("ATTACH 'file:volume?vfs=test' AS volume").unwrap();
    connection
}

pub fn connect_to(source: &MemorySource) -> Connection {
    prepare_opening(source);
    Connection::open_with_flags_and_vfs("volume", OpenFlags::default(), "test").unwrap()
}

pub fn create_volume(sql: &str) -> (MemorySource, Connection) {
    let source = MemorySource::new(PageSize::default(), &[]);
    let connection = connect_to(&source);
    connection.execute_batch(sql).unwrap();
    (source, connection)
}

pub fn query_rows(connection: &Connection, sql: &str) -> rusqlite::Result<Vec<Vec<Value>>> {
    let mut statement = connection.prepare(sql)?;
    let column_count = statement.column_count();
    statement
        .query_map([], |row| (0..column_count).map(|index| row.get(index)).collect())?
        .collect()
}

#[track_caller]
pub fn query_integer(connection: &Connection, sql: &str) -> i64 {
    connection.query_row(sql, [], |row| row.get(0)).unwrap()
}

/// Runs `sql`, which must fail, and returns SQLite's extended code and the VFS's error kind.
#[track_caller]
pub fn expect_failure(connection: &Connection, sql: &str) -> (c_int, Option<ErrorKind>) {
    let code = connection.execute_batch(sql).unwrap_err().sqlite_error().unwrap().extended_code;
    (code.into(), with_environment(|environment| environment.error.take()).map(|error| error.kind))
}

/// Opens the volume's content as a plain file, and checks its integrity.
#[track_caller]
pub fn export_volume(source: &MemorySource) -> (Connection, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("exported.db"), source.export_file()).unwrap();
    let connection = Connection::open(directory.path().join("exported.db")).unwrap();
    assert_eq!(
        query_rows(&connection, "PRAGMA integrity_check").unwrap(),
        [[Value::Text("ok".into())]]
    );
    (connection, directory)
}
