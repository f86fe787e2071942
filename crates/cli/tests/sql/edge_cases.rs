//! Shrinking, a large VACUUM and the WAL pragma, through the command line.

use std::io::Read;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use rusqlite::Connection;
use serde_json::json;

use crate::command_line::{JsonOutput, TestCluster};

/// Returns SQL that creates `table` with `row_count` rows of one page each.
fn build_table_sql(table: &str, row_count: u32) -> String {
    format!(
        "CREATE TABLE {table} (id INTEGER PRIMARY KEY, text);
        WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT {row_count})
        INSERT INTO {table} SELECT n, printf('%03900d', n) FROM series;"
    )
}

#[test]
fn second_device_follows_growth_and_shrinkage_in_every_auto_vacuum_mode() {
    let cli = &TestCluster::start();
    let cli = &cli.cli;
    for (mode, shrink_sql) in
        [("NONE", "VACUUM"), ("FULL", "SELECT 1"), ("INCREMENTAL", "PRAGMA incremental_vacuum")]
    {
        let setup_sql = format!("PRAGMA auto_vacuum = {mode}; {}", build_table_sql("early", 300));
        let plain = Connection::open(cli.import_sql(mode, &setup_sql)).unwrap();
        let read_sum = |sql| {
            cli.run_sql(mode, &format!("{mode}-reader"), "", sql).expect_success()["rows"].clone()
        };
        assert_eq!(read_sum("SELECT sum(text + 0) FROM early"), json!([[45150]]));
        let growth_sql = build_table_sql("late", 20_000);
        for sql in
            [&growth_sql, "DELETE FROM late WHERE id <= 19990; DELETE FROM early WHERE id > 10"]
        {
            cli.run_sql(mode, &format!("{mode}-writer"), "", sql).expect_success();
            plain.execute_batch(sql).unwrap();
        }
        cli.run_sql(mode, &format!("{mode}-writer"), "", shrink_sql).expect_success();
        assert!(cli.run_ok(&format!("volume info {mode}"))["page_count"].as_u64().unwrap() < 40);
        assert_eq!(
            read_sum("SELECT (SELECT sum(text + 0) FROM early), sum(text + 0) FROM late"),
            json!([[55, 199_955]])
        );
        assert_eq!(read_sum("PRAGMA integrity_check"), json!([["ok"]]));
        cli.assert_content_equals(mode, &plain);
    }
}

#[test]
fn wal_pragma_loses_no_write_with_or_without_exclusive_locking() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    let plain = Connection::open(cli.import_sql("items", &build_table_sql("item", 5))).unwrap();
    for locking_mode in ["NORMAL", "EXCLUSIVE"] {
        let insert_sql = format!("INSERT INTO item (text) VALUES ('{locking_mode}');");
        let sql = format!(
            "PRAGMA locking_mode = {locking_mode}; PRAGMA journal_mode = WAL; {insert_sql} COMMIT; {insert_sql}"
        );
        cli.run_sql("items", "writer", "", &sql).expect_success();
        plain.execute_batch(&insert_sql.repeat(2)).unwrap();
    }
    for replica in ["writer", "other"] {
        let sql = "SELECT count(*), journal_mode FROM item, pragma_journal_mode";
        assert_eq!(
            cli.run_sql("items", replica, "", sql).expect_success()["rows"],
            json!([[9, "delete"]])
        );
    }
    cli.assert_content_equals("items", &plain);
}

/// Makes writes fail beyond `byte_count` bytes of any file, as on a full disk.
fn limit_file_size(command: &mut Command, byte_count: u64) -> &mut Command {
    let limit = libc::rlimit { rlim_cur: byte_count, rlim_max: byte_count };
    // SAFETY: both calls are async-signal-safe.
    unsafe {
        command.pre_exec(move || {
            libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
            libc::setrlimit(libc::RLIMIT_FSIZE, &limit);
            Ok(())
        })
    }
}

/// Runs `command`, which must succeed, and returns its peak resident memory.
#[allow(clippy::zombie_processes, reason = "`wait4` reaps the child")]
fn measure_peak_memory_bytes(command: &mut Command) -> u64 {
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut output = String::new();
    child.stdout.take().unwrap().read_to_string(&mut output).unwrap();
    let mut status = -1;
    // SAFETY: all-zero usage is valid, and both results are writable.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::wait4(child.id() as i32, &mut status, 0, &mut usage);
        usage
    };
    assert_eq!(status, 0, "{output}");
    usage.ru_maxrss as u64 * 1024
}

/// Drops the biggest of three tables and vacuums. Returns the peak memory of the process.
fn vacuum_database(megabyte_count: u32) -> u64 {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    let row_count = megabyte_count * 250;
    let tables = [
        ("biggest", row_count * 4 / 10),
        ("first", row_count * 3 / 10),
        ("second", row_count * 3 / 10),
    ];
    let sql: String =
        tables.iter().map(|(table, row_count)| build_table_sql(table, *row_count)).collect();
    let plain = Connection::open(cli.import_sql("large", &sql)).unwrap();
    let build_command = || {
        cli.build_command("sql large 'DROP TABLE biggest; VACUUM' --replica tablet --timeout 5m")
    };

    let file_size_limit = u64::from(megabyte_count) * 400_000;
    JsonOutput::from_command(limit_file_size(&mut build_command(), file_size_limit))
        .expect_error(1, "Io");
    assert_eq!(cli.run_ok("sync large --replica tablet")["lsn"], 1);

    let peak_memory_bytes = measure_peak_memory_bytes(&mut build_command());
    let info = cli.run_ok("volume info large");
    assert_eq!(info["lsn"], 2);
    assert!(info["page_count"].as_u64().unwrap() < u64::from(row_count) * 61 / 100);
    plain.execute_batch("DROP TABLE biggest").unwrap();
    cli.assert_content_equals("large", &plain);
    peak_memory_bytes
}

#[test]
fn vacuum_is_all_or_nothing_on_a_full_disk() {
    vacuum_database(80);
}

#[test]
#[ignore = "writes about 4 GB"]
fn vacuum_of_800_megabytes_runs_in_bounded_memory() {
    let peak_memory_bytes = vacuum_database(800);
    println!("peak memory: {} MB", peak_memory_bytes / 1_000_000);
    assert!(peak_memory_bytes < 300_000_000);
}
