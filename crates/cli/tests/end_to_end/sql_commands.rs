//! `sql`, `sync` and `outbox`.

use std::{fs, time::Duration};

use serde_json::{Value, json};

use crate::support::{Cli, TestCluster, build_jobs_sql, wait_until};

const INCREMENT: &str = "UPDATE job SET counter = counter + 1 WHERE id = 1";
const READ_COUNTER: &str = "SELECT counter FROM job WHERE id = 1";
const TRANSACTION_ID: &str = "0b9c7f0e-3d0a-4f0c-8a51-7e1f2a3b4c5d";

/// Starts a cluster with the volume `v`, whose first job the replicas `a` and `b` have read.
fn start_with_replicas() -> TestCluster {
    let cluster = TestCluster::start();
    cluster.cli.import_sql("v", &build_jobs_sql(5000));
    for replica in ["a", "b"] {
        cluster.cli.run_sql("v", replica, "", READ_COUNTER).expect_success();
    }
    cluster
}

#[track_caller]
fn read_counter(cli: &Cli, replica: &str, flags: &str) -> Value {
    cli.run_sql("v", replica, flags, READ_COUNTER).expect_success()["rows"][0][0].take()
}

fn list_outbox(cli: &Cli, replica: &str) -> Vec<Value> {
    let outbox = cli.run_ok(&format!("outbox list v --replica {replica}"));
    outbox["transactions"].as_array().unwrap().clone()
}

#[test]
fn a_read_fetches_only_the_pages_that_it_lacks() {
    let cluster = start_with_replicas();
    let cli = &cluster.cli;
    let sql = "SELECT 1; SELECT id, 0.5, 'é', x'00ff', NULL FROM job WHERE id = 4000";
    let cold = cli.run_sql("v", "new", "", sql).expect_success();
    assert_eq!(cold["rows"], json!([[4000, 0.5, "é", { "hex": "00ff" }, null]]));
    assert_eq!((&cold["status"], &cold["lsn"]), (&json!("read"), &json!(1)));
    assert!((1..10).contains(&cold["pages_fetched"].as_u64().unwrap()), "{cold}");
    assert_eq!(cold["round_trips"], 1);
    assert!(cold["bytes_down"].as_u64().unwrap() > 0 && cold["read_token"].is_string());
    assert_eq!(cli.run_sql("v", "new", "", sql).expect_success()["pages_fetched"], 0);

    let offline = cli.run_sql("v", "new", "--offline", sql).expect_success();
    assert_eq!(
        json!([offline["rows"], offline["round_trips"], offline["bytes_down"]]),
        json!([cold["rows"], 0, 0])
    );
    cli.run_sql("v", "new", "--offline", "SELECT note FROM job WHERE id = 2000")
        .expect_error(6, "NotResident");
    cli.run_sql("missing", "other", "", "SELECT 1").expect_error(1, "VolumeNotFound");
}

#[test]
fn of_two_strict_writes_from_one_snapshot_one_is_stale_and_its_retry_commits() {
    let cluster = start_with_replicas();
    let cli = &cluster.cli;
    let committed = cli.run_sql("v", "a", "--no-sync", INCREMENT).expect_success();
    assert_eq!((&committed["status"], &committed["lsn"]), (&json!("committed"), &json!(2)));
    assert!(committed["transaction_id"].is_string());
    assert_eq!(read_counter(cli, "b", "--no-sync"), 0);
    cli.run_sql("v", "b", "--no-sync", INCREMENT).expect_error(3, "StaleSnapshot");
    assert_eq!(list_outbox(cli, "b"), [] as [Value; 0]);
    assert_eq!(cli.run_sql("v", "b", "--no-sync --retry", INCREMENT).expect_success()["lsn"], 3);
    assert_eq!(read_counter(cli, "a", ""), 2);
}

#[test]
fn concurrent_increments_each_apply_once() {
    let cluster = start_with_replicas();
    let cli = &cluster.cli;
    std::thread::scope(|scope| {
        for (index, flags) in ["--retry", "--mode script"].repeat(3).into_iter().enumerate() {
            scope.spawn(move || {
                for _ in 0..5 {
                    cli.run_sql("v", &format!("device{index}"), flags, INCREMENT).expect_success();
                }
            });
        }
    });
    assert_eq!(read_counter(cli, "a", ""), 30);
}

#[test]
fn statements_form_one_transaction_that_a_retry_does_not_repeat() {
    let cluster = start_with_replicas();
    let cli = &cluster.cli;
    for (index, mode) in ["strict", "checked", "script"].into_iter().enumerate() {
        let failing_sql = format!("{INCREMENT}; INSERT INTO job (id) VALUES (1)");
        cli.run_sql("v", "a", &format!("--mode {mode}"), &failing_sql).expect_error(1, "SqlError");
        let flags = format!("--mode {mode} --transaction-id {}{index}", &TRANSACTION_ID[..35]);
        for replica in ["a", "a", "b"] {
            let result = cli.run_sql("v", replica, &flags, &format!("BEGIN; {INCREMENT}; COMMIT;"));
            assert_eq!(result.expect_success()["lsn"], index + 2);
        }
        cli.run_sql("v", "a", &flags, "DELETE FROM job WHERE id = 2")
            .expect_error(1, "TransactionIdReused");
    }
    assert_eq!(read_counter(cli, "new", ""), 3);
    assert_eq!(list_outbox(cli, "a"), [] as [Value; 0]);
}

#[test]
fn an_offline_write_commits_on_the_next_sync_unless_its_row_changed() {
    let cluster = start_with_replicas();
    let cli = &cluster.cli;
    let queued = cli.run_sql("v", "a", "--offline", INCREMENT).expect_success();
    assert_eq!(queued["status"], "queued");
    assert_eq!(read_counter(cli, "a", "--offline"), 1);
    let entry = &list_outbox(cli, "a")[0];
    assert_eq!(
        (&entry["transaction_id"], &entry["state"]),
        (&queued["transaction_id"], &json!("queued"))
    );
    cli.run_sql("v", "b", "", "UPDATE job SET counter = 5 WHERE id = 2").expect_success();
    let synced = cli.run_ok("sync v --replica a");
    assert_eq!((&synced["lsn"], &synced["conflicts"]), (&json!(3), &json!([])));

    let id =
        cli.run_sql("v", "a", "--offline", INCREMENT).expect_success()["transaction_id"].take();
    cli.run_sql("v", "b", "", "UPDATE job SET counter = 10 WHERE id = 1").expect_success();
    for _ in 0..2 {
        let synced = cli.run("sync v --replica a").expect_error(5, "Conflict");
        assert_eq!(
            (&synced["lsn"], &synced["conflicts"]),
            (&json!(4), &json!(list_outbox(cli, "a")))
        );
        let entry = &synced["conflicts"][0];
        assert_eq!(
            json!([entry["transaction_id"], entry["state"], entry["error"]]),
            json!([id, "refused", "Conflict"])
        );
        assert!(entry["statements"].to_string().contains(INCREMENT), "{entry}");
    }
    assert_eq!(read_counter(cli, "a", ""), 10);
    cli.run(&format!("outbox retry v {id} --replica a")).expect_error(5, "Conflict");
    let id = list_outbox(cli, "a")[0]["transaction_id"].take();
    cli.run_ok(&format!("outbox retry v {id} --replica a --force"));
    assert_eq!(read_counter(cli, "b", ""), 11);
    assert_eq!(list_outbox(cli, "a"), [] as [Value; 0]);
}

#[test]
fn a_stale_queued_strict_write_is_kept_until_it_is_discarded() {
    let cluster = start_with_replicas();
    let cli = &cluster.cli;
    let queued = cli.run_sql("v", "a", "--offline --mode strict", INCREMENT).expect_success();
    cli.run_sql("v", "b", "", "DELETE FROM job WHERE id = 4000").expect_success();
    let synced = cli.run("sync v --replica a").expect_error(5, "Conflict");
    assert_eq!(synced["conflicts"][0]["error"], "StaleSnapshot");
    cli.run_ok(&format!("outbox discard v {} --replica a", queued["transaction_id"]));
    cli.run_ok("sync v --replica a");
    assert_eq!(read_counter(cli, "a", ""), 0);
}

#[test]
fn a_rowid_that_was_shown_offline_names_the_same_row_after_another_insert() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.import_sql(
        "v",
        "CREATE TABLE job (id INTEGER PRIMARY KEY, name); CREATE TABLE note (job_id)",
    );
    cli.run_sql("v", "a", "", "SELECT * FROM job, note").expect_success();
    let insert = "INSERT INTO job (name) VALUES ('mine') RETURNING id";
    let id = cli.run_sql("v", "a", "--offline", insert).expect_success()["rows"][0][0].take();
    cli.run_sql("v", "b", "", "INSERT INTO job (name) VALUES ('theirs')").expect_success();
    cli.run_sql("v", "a", "", &format!("INSERT INTO note VALUES ({id})")).expect_success();
    let result = cli.run_sql("v", "b", "", "SELECT name FROM note JOIN job ON id = job_id");
    assert_eq!(result.expect_success()["rows"], json!([["mine"]]));
    assert_eq!(list_outbox(cli, "a"), [] as [Value; 0]);
}

#[test]
fn a_write_based_on_a_changed_read_conflicts_in_every_mode() {
    let cluster = start_with_replicas();
    let cli = &cluster.cli;
    for mode in ["strict", "checked", "script"] {
        let token = cli.run_sql("v", "a", "", READ_COUNTER).expect_success()["read_token"].take();
        let flags = format!("--mode {mode} --based-on {token}");
        cli.run_sql("v", "b", "", "UPDATE job SET counter = counter + 1 WHERE id = 2")
            .expect_success();
        cli.run_sql("v", "a", &flags, INCREMENT).expect_success();
        cli.run_sql("v", "b", "", INCREMENT).expect_success();
        let error = cli.run_sql("v", "a", &flags, INCREMENT).expect_error(5, "Conflict");
        assert_eq!(error["conflict"]["sql"], READ_COUNTER);
    }
    assert_eq!(read_counter(cli, "b", ""), 6);
}

#[test]
fn a_script_file_passes_values_between_statements() {
    let cluster = start_with_replicas();
    let cli = &cluster.cli;
    let script = json!({ "parameters": { "id": 1, "note": "'; --" }, "statements": [
        { "sql": "SELECT counter + 1 FROM job WHERE id = :id AND counter = 0", "bind": ["next"] },
        { "sql": "DELETE FROM job WHERE id = 0", "optional": true },
        "UPDATE job SET counter = :next, note = :note WHERE id = :id RETURNING counter, note",
    ]});
    fs::write(cli.get_path("claim.json"), script.to_string()).unwrap();
    let command = "sql v --replica a --mode script --script claim.json";
    assert_eq!(cli.run_ok(command)["rows"], json!([[1, "'; --"]]));
    cli.run(command).expect_error(5, "Conflict");
}

#[test]
fn a_lease_holds_its_snapshot_until_it_is_revoked() {
    let cluster = TestCluster::start_with(|options| options.tuning.retention = Duration::ZERO);
    let cli = &cluster.cli;
    cli.import_sql("v", &build_jobs_sql(5000));
    cli.run_sql("v", "b", "", INCREMENT).expect_success();
    cli.run_ok("sync v --replica a");
    for _ in 0..3 {
        cli.run_sql("v", "b", "", "UPDATE job SET counter = counter + 1").expect_success();
    }
    cli.run_ok("gc v");
    assert_eq!(read_counter(cli, "a", "--no-sync"), 1);

    let leases = cli.run_ok("lease list v")["leases"].take();
    for lease in leases.as_array().unwrap().iter().filter(|lease| lease["lsn"] == 2) {
        cli.run_ok(&format!("lease revoke v {}", lease["lease_id"]));
    }
    wait_until("the snapshot expires", || {
        cli.run_ok("gc v");
        cli.run("page read v 0 --snapshot 2").exit_code == 4
    });
    cli.run_sql("v", "a", "--no-sync", "SELECT sum(counter) FROM job")
        .expect_error(4, "SnapshotExpired");
    assert_eq!(read_counter(cli, "a", ""), 4);
}

#[test]
fn a_recreated_volume_is_reported_and_its_old_pages_are_not_reused() {
    let cluster = start_with_replicas();
    let cli = &cluster.cli;
    cli.run_ok("volume delete v");
    fs::remove_file(cli.get_path("v.db")).unwrap();
    cli.import_sql("v", &format!("{} UPDATE job SET counter = 7", build_jobs_sql(5000)));
    cli.run_sql("v", "a", "", READ_COUNTER).expect_error(4, "VolumeRecreated");
    cli.run_ok("sync v --replica a");
    assert_eq!(read_counter(cli, "a", ""), 7);
}

/// Returns the exit code, standard output and standard error of a shell that reads `input`.
fn run_shell(cli: &Cli, input: &[u8]) -> (Option<i32>, String, String) {
    run_with_input(cli, "sql v --replica a", input)
}

fn run_with_input(cli: &Cli, command_line: &str, input: &[u8]) -> (Option<i32>, String, String) {
    fs::write(cli.get_path("input.sql"), input).unwrap();
    let input_file = fs::File::open(cli.get_path("input.sql")).unwrap();
    let output = cli.build_command(command_line).stdin(input_file).output().unwrap();
    let decode_text = |bytes| String::from_utf8(bytes).unwrap();
    (output.status.code(), decode_text(output.stdout), decode_text(output.stderr))
}

#[test]
fn piped_sql_keeps_its_literals_and_commits_no_part_of_a_failed_transaction() {
    let cluster = start_with_replicas();
    let cli = &cluster.cli;
    let input = "\u{feff}.tables\r\n-- A comment\r\n.tables\r\n/*\r\n.quit\r\n*/\r\n\
        SELECT hex('a\r\n.\u{8}') AS bytes;\r\n";
    let expected_output = "job\njob\nbytes\n610D0A2E08\n".to_owned();
    assert_eq!(run_shell(cli, input.as_bytes()), (Some(0), expected_output, String::new()));

    let input = format!("BEGIN;\n{INCREMENT};\nSELECT missing;\n{INCREMENT};\nCOMMIT;\n");
    let (exit_code, _, stderr) = run_shell(cli, input.as_bytes());
    assert!(exit_code == Some(1) && stderr.contains("nothing was committed"), "{stderr}");
    let latin1_input = [format!("BEGIN; {INCREMENT};\n").as_bytes(), b"-- \xeb\nCOMMIT;"].concat();
    let (exit_code, _, stderr) = run_shell(cli, &latin1_input);
    assert!(exit_code == Some(1) && stderr.contains("line 2 of standard input"), "{stderr}");
    for input in [
        format!("SELECT 1; /*\n{INCREMENT};\n*/ BEGIN\n{INCREMENT};\n{INCREMENT};\nCOMMIT;"),
        format!("BEGIN; INSERT OR ROLLBACK INTO job (id) VALUES (1); {INCREMENT}; COMMIT;"),
        format!("SAVEPOINT a; SELECT missing; {INCREMENT}; RELEASE a;"),
        format!("SAVEPOINT a; SELECT missing; SAVEPOINT a; RELEASE a; {INCREMENT}; RELEASE a;"),
        format!("BEGIN;\n{INCREMENT};\n.read rows.sql\nCOMMIT;"),
        format!("BEGN; SELECT 1; {INCREMENT}; ROLLBACK;"),
        format!("START TRANSACTION; SAVEPOINT a; {INCREMENT}; RELEASE a; COMMIT;"),
        format!("{INCREMENT}\nBEGIN; {INCREMENT}; ROLLBACK;"),
    ] {
        let (exit_code, _, stderr) = run_shell(cli, input.as_bytes());
        assert!(exit_code == Some(1) && stderr.contains("nothing was committed"), "{stderr}");
    }
    for opening in ["BEGIN", "SAVEPOINT a"] {
        cli.run_sql("v", "a", "", &format!("{opening}; {INCREMENT}")).expect_error(1, "SqlError");
    }
    assert_eq!(cli.run_ok("volume info v")["lsn"], 1);

    // No COMMIT is unmatched, so the syntax errors began no transaction.
    let input =
        format!("SELEC; {INCREMENT}; SELEC; BEGIN; {INCREMENT}; COMMIT; SELEC; {INCREMENT};");
    assert_eq!(run_shell(cli, input.as_bytes()).0, Some(1));
    assert_eq!(cli.run_ok("volume info v")["lsn"], 4);
}

#[test]
fn the_shell_runs_transactions_and_continues_after_an_error() {
    let cluster = start_with_replicas();
    let cli = &cluster.cli;
    let input = format!(
        "{INCREMENT};\nBEGIN;\n{INCREMENT};\nROLLBACK;\nSELECT missing;\nBEGIN; {INCREMENT};\n\
        {INCREMENT}; COMMIT;\n.tables\nSELECT 'counter=' ||\n counter FROM job WHERE id = 1"
    );
    let (exit_code, stdout, stderr) = run_shell(cli, input.as_bytes());
    assert!(stdout.contains("\njob\n") && stdout.contains("counter=3"), "{stdout}{stderr}");
    assert!(stderr.contains("no such column: missing"), "{stderr}");
    assert_eq!(exit_code, Some(1));
    assert_eq!(cli.run_ok("volume info v")["lsn"], 3);
}

/// The output of `.dump` in SQLite 3.40 for a database with FTS5, with a forward reference.
const DUMP: &str = include_str!("../dumps/dump.sql");

#[test]
fn a_dump_is_restored_with_any_line_ends_and_size() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    let many_rows = (10..40_000).map(|id| format!("INSERT INTO employee VALUES({id},3,'a;b');\n"));
    let large_dump = DUMP.replace("DELETE FROM", &(many_rows.collect::<String>() + "DELETE FROM"));
    let windows_dump = format!("\u{feff}{}", DUMP.replace('\n', "\r\n"));
    let query = "INSERT INTO employee (name) VALUES ('new word');
        SELECT count(*), max(id), (SELECT hex(name) FROM employee WHERE id = 2),
            (SELECT count(*) FROM search('word')), (SELECT * FROM pragma_integrity_check)
        FROM employee";
    let dumps = [(DUMP, 4, 4), (&windows_dump, 4, 4), (&large_dump, 39_994, 40_000)];
    for (index, (dump, row_count, max_id)) in dumps.into_iter().enumerate() {
        for (volume, argument) in [(format!("shell{index}"), ""), (format!("input{index}"), "-")] {
            cli.run_ok(&format!("volume create {volume}"));
            let command_line = format!("sql {volume} --replica {volume} {argument}");
            let (exit_code, stdout, stderr) =
                run_with_input(cli, command_line.trim(), dump.as_bytes());
            assert_eq!((exit_code, &*stdout), (Some(0), "committed LSN 1\n"), "{volume}: {stderr}");
            let rows = cli.run_sql(&volume, &format!("new-{volume}"), "", query).expect_success();
            assert_eq!(rows["rows"], json!([[row_count, max_id, "610D0A62", 2, "ok"]]), "{volume}");
        }
    }
}

#[test]
fn the_shell_keeps_its_connection_state_in_every_mode() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    let input = "PRAGMA foreign_keys = OFF; DELETE FROM parent; PRAGMA foreign_keys = ON;
        PRAGMA case_sensitive_like = ON; UPDATE child SET name = name LIKE 'A';
        INSERT INTO parent VALUES (7); INSERT INTO child VALUES (last_insert_rowid(), 'b');
        INSERT INTO child VALUES (8, 'c');";
    for mode in ["strict", "checked", "script"] {
        cli.import_sql(
            mode,
            "CREATE TABLE parent (id INTEGER PRIMARY KEY); INSERT INTO parent VALUES (1);
            CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE, name);
            INSERT INTO child VALUES (1, 'a')",
        );
        let command_line = format!("sql {mode} --replica {mode} --mode {mode}");
        let (exit_code, _, stderr) = run_with_input(cli, &command_line, input.as_bytes());
        assert!(exit_code == Some(1) && stderr.contains("FOREIGN KEY"), "{mode}: {stderr}");
        let result = cli.run_sql(mode, mode, "", "SELECT * FROM child").expect_success();
        assert_eq!(result["rows"], json!([[1, 0], [7, "b"]]), "{mode}: {stderr}");
    }
}

#[test]
fn text_that_is_not_utf8_is_printed_without_loss() {
    let cluster = start_with_replicas();
    let (cli, sql) = (&cluster.cli, "SELECT CAST(x'4de4' AS TEXT) AS name");
    let rows = cli.run_sql("v", "a", "", sql).expect_success()["rows"].take();
    assert_eq!(rows, json!([[{ "text_hex": "4de4" }]]));
    assert_eq!(run_shell(cli, sql.as_bytes()).1, "name\nCAST(x'4de4' AS TEXT)\n");
}

#[test]
fn a_resolution_applies_only_to_the_values_that_were_shown() {
    let cluster = start_with_replicas();
    let cli = &cluster.cli;
    let set_counter = |replica, flags, value: i64| {
        let sql = format!("UPDATE job SET counter = {value} WHERE id = 1");
        cli.run_sql("v", replica, flags, &sql).expect_success();
    };
    let show_conflict = |base: i64, theirs: i64| {
        let conflicts = cli.run_ok("outbox conflicts v --replica a")["conflicts"].take();
        let [conflict] = &conflicts.as_array().unwrap()[..] else { panic!("{conflicts}") };
        let expected = json!([{ "name": "counter", "base": base, "mine": 2, "theirs": theirs }]);
        assert_eq!(conflict["rows"][0]["columns"], expected);
        format!("outbox resolve v {} --replica a", conflict["token"])
    };
    set_counter("a", "--offline", 1);
    set_counter("a", "--offline", 2);
    set_counter("b", "", 10);
    cli.run("sync v --replica a").expect_error(5, "Conflict");
    let command = show_conflict(0, 10);
    let text = run_shell(cli, b".conflicts").1;
    assert!(text.contains("job (id = 1)") && text.contains("base 0, mine 2, theirs 10"), "{text}");

    set_counter("b", "", 20);
    cli.run(&format!("{command} --keep mine")).expect_error(5, "Conflict");
    assert_eq!(read_counter(cli, "b", ""), 20);
    cli.run_ok(&format!("{} --keep mine", show_conflict(10, 20)));
    assert_eq!(read_counter(cli, "b", ""), 2);
    assert_eq!(list_outbox(cli, "a"), [] as [Value; 0]);
}
