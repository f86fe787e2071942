//! The sandbox refuses what could outlast a script, and stops what exceeds its limits.

use std::time::Duration;

use lazypage_core::ErrorKind;
use lazypage_core::script::{
    ReadToken, RowidReservation, RowidSource, Script, Statement, TokenQuery,
};
use lazypage_executor::{RunMode, RunOptions, Sandbox, is_terminal_error};

use crate::support::{Volume, create_script};

const SCHEMA: &str = "CREATE TABLE item (value); INSERT INTO item VALUES (1);
    CREATE VIRTUAL TABLE document USING fts5(body); CREATE VIRTUAL TABLE area USING rtree(id, low, high)";
const ENDLESS_SERIES: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";

/// Asserts that `sql` fails finally, without effect, and leaves the connection usable.
#[track_caller]
fn assert_refused(
    server: &mut Volume,
    sql: &str,
    options: &RunOptions,
    kind: ErrorKind,
    text: &str,
) {
    let script = create_script(&format!("INSERT INTO item VALUES (2); {sql}"));
    let error = server.run_script(&script, options).expect_err(sql);
    assert!(error.kind == kind && error.message.contains(text), "{sql}: {error}");
    assert!(is_terminal_error(&error));
    assert_eq!(server.query("UPDATE item SET value = value + 1; SELECT count(*) FROM item"), "1");
}

#[test]
fn optimize_writes_statistics_only_outside_the_sandbox() {
    const INDEXED_SCHEMA: &str = "CREATE TABLE item (value UNIQUE); INSERT INTO item VALUES (1)";
    const COUNT_SQL: &str = "SELECT count(*) FROM sqlite_schema WHERE name = 'sqlite_stat1'";
    for sql in ["PRAGMA optimize(0x10002)", "SELECT * FROM pragma_optimize(0x10002)"] {
        let script = create_script(&format!("INSERT INTO item VALUES (2); {sql}"));
        for (mut volume, expected_count) in
            [(Volume::create(INDEXED_SCHEMA), "1"), (Volume::create_server(INDEXED_SCHEMA), "0")]
        {
            volume.run_script(&script, &RunOptions::default()).expect(sql);
            assert_eq!(volume.query(COUNT_SQL), expected_count, "{sql}");
        }
    }
}

#[test]
fn refuses_files_and_connection_state() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("other.db");
    let mut server = Volume::create_server(SCHEMA);
    for sql in [
        &format!("ATTACH '{}' AS other", path.display()),
        &format!("COMMIT; VACUUM INTO '{}'", path.display()),
        &format!("SELECT load_extension('{}')", path.display()),
        "VACUUM",
        "PRAGMA writable_schema = ON",
        "PRAGMA trusted_schema = ON",
        "PRAGMA journal_mode = MEMORY",
        "PRAGMA hard_heap_limit = 1",
        "CREATE TEMP TABLE item (value)",
        "CREATE TABLE temp.item (value)",
        "CREATE VIRTUAL TABLE temp.other USING fts5(body)",
        "CREATE TRIGGER temp.other AFTER INSERT ON item BEGIN SELECT 1; END",
        "UPDATE sqlite_schema SET sql = ''",
        "DELETE FROM document_data",
        "SELECT fts3_tokenizer('simple')",
    ] {
        assert_refused(&mut server, sql, &RunOptions::default(), ErrorKind::SqlError, "");
    }
    assert!(!path.exists());
}

#[test]
fn deny_ddl_refuses_schema_changes_only() {
    let mut server = Volume::create_server(SCHEMA);
    let options = RunOptions { deny_ddl: true, ..RunOptions::default() };
    let sql =
        "INSERT INTO document VALUES ('a'); INSERT INTO area VALUES (1, 2, 3); PRAGMA user_version;
        SELECT * FROM json_each('[1]'), pragma_table_info('item')";
    server.run_script(&create_script(sql), &options).unwrap();
    for sql in [
        "CREATE TABLE other (a)",
        "CREATE INDEX by_value ON item (value)",
        "CREATE TRIGGER other AFTER INSERT ON item BEGIN SELECT 1; END",
        "ALTER TABLE item ADD COLUMN other",
        "DROP TABLE item",
        "DROP TABLE document",
        "ANALYZE",
        "PRAGMA user_version = 3",
    ] {
        assert_refused(&mut server, sql, &options, ErrorKind::PermissionDenied, "`write` access");
    }
}

#[test]
fn each_limit_names_itself() {
    let mut server = Volume::create_server(SCHEMA);
    let generous = Sandbox { max_cpu_time: Duration::from_secs(600), ..Sandbox::default() };
    let brief = Sandbox { max_cpu_time: Duration::from_millis(20), ..generous };
    let long_text = "printf('%.*c', 8000000, 'a')";
    let cases = [
        (format!("{ENDLESS_SERIES} SELECT count(*) FROM n"), brief, "max_cpu_time"),
        (format!("{ENDLESS_SERIES} SELECT i FROM n"), generous, "max_output_bytes"),
        (
            format!("{ENDLESS_SERIES} INSERT INTO item SELECT zeroblob(9000) FROM n"),
            Sandbox { max_dirty_bytes: 1 << 20, ..generous },
            "changed pages",
        ),
        (
            "COMMIT; INSERT INTO item VALUES (zeroblob(400000)); ".repeat(3),
            Sandbox { max_dirty_bytes: 1 << 20, ..generous },
            "changed pages",
        ),
        (
            format!("{ENDLESS_SERIES} SELECT randomblob(9000) FROM n ORDER BY 1"),
            Sandbox { max_temporary_bytes: 1 << 20, ..generous },
            "max_temporary_bytes",
        ),
        (
            format!(
                "SELECT length(max({}))",
                vec![format!("{long_text} || random()"); 4].join(",")
            ),
            Sandbox { max_memory_bytes: 16 << 20, ..generous },
            "max_memory_bytes",
        ),
        ("SELECT length(randomblob(1000000000))".to_owned(), generous, "too big"),
    ];
    for (sql, sandbox, text) in cases {
        let options = RunOptions { sandbox: Some(sandbox), ..RunOptions::default() };
        assert_refused(&mut server, &sql, &options, ErrorKind::LimitExceeded, text);
    }
}

#[test]
fn read_token_cannot_write() {
    let mut server = Volume::create_server(SCHEMA);
    let recorded = server.create_device().read_rows("SELECT value FROM item").1.queries.remove(0);
    let statement =
        Statement { sql: "DELETE FROM item RETURNING value".into(), ..recorded.statement };
    let token = ReadToken { queries: vec![TokenQuery { statement, ..recorded }] };
    let error =
        server.submit_script(&Script { based_on: Some(token), ..Script::default() }).unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidArgument);
}

#[test]
fn deeply_nested_sql_is_refused_within_half_of_a_default_stack() {
    std::thread::Builder::new()
        .stack_size(1 << 20)
        .spawn(run_deeply_nested_sql)
        .unwrap()
        .join()
        .unwrap();
}

fn run_deeply_nested_sql() {
    let repeat = |count: usize, format_part: &dyn Fn(usize) -> String| {
        (1..count).map(format_part).collect::<String>()
    };
    let cases = [
        format!(
            "WITH t0 AS (SELECT 1){} SELECT * FROM t19999",
            repeat(20_000, &|i| format!(", t{i} AS (SELECT * FROM t{})", i - 1))
        ),
        format!("SELECT * FROM {}item{}", "(SELECT * FROM ".repeat(20_000), ")".repeat(20_000)),
        format!("SELECT {}1{}", "(SELECT ".repeat(20_000), ")".repeat(20_000)),
        format!("SELECT 1{}", " + 1".repeat(100_000)),
        format!("SELECT * FROM document('{}a{}')", "(".repeat(100_000), ")".repeat(100_000)),
        format!("SELECT json('{}')", "[".repeat(100_000)),
        format!(
            "CREATE TABLE t0 (a); {} INSERT INTO t1499 VALUES (1)",
            repeat(1500, &|i| {
                format!(
                    "CREATE TABLE t{i} (a); CREATE TRIGGER r{i} AFTER INSERT ON t{i} BEGIN INSERT INTO t{} VALUES (1); END;",
                    i - 1
                )
            })
        ),
    ];
    let mut server = Volume::create_server(SCHEMA);
    let sandbox = Some(Sandbox { max_cpu_time: Duration::from_secs(600), ..Sandbox::default() });
    for sql in cases {
        let error = server
            .run_script(&create_script(&sql), &RunOptions { sandbox, ..RunOptions::default() })
            .map(drop)
            .unwrap_err();
        assert!(is_terminal_error(&error), "{error}");
        assert_eq!(server.query("SELECT count(*) FROM item"), "1");
    }
}

#[test]
fn oversized_expectation_is_refused() {
    let mut server = Volume::create_server(SCHEMA);
    let mut device = server.create_device();
    device.queue_write("UPDATE item SET value = 2", RunMode::RecordChecked);
    let columns = &mut device.outbox[0].statements[0].expect.as_mut().unwrap().tables[0].columns;
    *columns = columns.repeat(100_000);
    assert_eq!(
        device.upload_outbox(&mut server).remove(0).unwrap_err().kind,
        ErrorKind::LimitExceeded
    );
}

#[test]
fn oversized_rowid_reservation_is_not_recorded() {
    let blocks = vec![0..1 << 21, 1 << 22..1 << 23];
    let rowids = RowidSource::Reserved(RowidReservation { blocks, ..Default::default() });
    let script = Script { rowids, ..create_script("INSERT INTO item VALUES (2)") };
    let result = Volume::create_server(SCHEMA).run_script(&script, &RunMode::RecordChecked.into());
    assert_eq!(result.map(drop).unwrap_err().kind, ErrorKind::LimitExceeded);
}

#[test]
fn messages_and_column_names_are_bounded() {
    let (mut server, options) = (Volume::create_server(SCHEMA), RunOptions::default());
    let error = server.run_sql("SELECT '{}' ->> ('$' || hex(zeroblob(1000000)))").unwrap_err();
    assert!(error.message.starts_with("bad JSON path") && error.message.capacity() < 20_000);
    let sql = format!("SELECT 1 AS {}", "a".repeat(2 << 20));
    assert_refused(&mut server, &sql, &options, ErrorKind::LimitExceeded, "max_output_bytes");
}
