//! The edge case "Restore reuses ids": all servers return to an older copy of their disks.

use std::fs;

use serde_json::json;

use crate::support::{TestCluster, copy_directory};

const SCHEMA_SQL: &str = "
    CREATE TABLE seen (x); INSERT INTO seen VALUES ('base');
    CREATE TABLE unseen (x); INSERT INTO unseen VALUES ('base')";

#[test]
fn no_write_of_a_device_that_saw_a_lost_commit_is_applied_or_recorded() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.import_sql("v", SCHEMA_SQL);
    cluster.kill_all().unwrap();
    let processes = cluster.list_processes();
    processes.iter().for_each(|it| copy_directory(&it.data_dir, &cli.get_path(&it.name)));
    cluster.start_all().unwrap();

    cli.run_sql("v", "lost", "", "UPDATE seen SET x = 'lost'").expect_success();
    // After a strict write, the checked one is recorded by a request of its own.
    let outboxes: [&[&str]; 3] = [&["checked"], &["script"], &["strict", "checked"]];
    let format_name = |head_lsn, index| format!("head{head_lsn}-{index}");
    for (head_lsn, (index, modes)) in
        (1..=3).flat_map(|lsn| outboxes.iter().enumerate().map(move |it| (lsn, it)))
    {
        let replica = format_name(head_lsn, index);
        cli.run_sql("v", &replica, "", "SELECT x FROM seen").expect_success();
        for &mode in *modes {
            let table = if mode == "strict" { "seen" } else { "unseen" };
            let (flags, sql) =
                (format!("--offline --mode {mode}"), format!("UPDATE {table} SET x = 'old'"));
            cli.run_sql("v", &replica, &flags, &sql).expect_success();
        }
    }
    cluster.kill_all().unwrap();
    for process in &processes {
        fs::remove_dir_all(&process.data_dir).unwrap();
        copy_directory(&cli.get_path(&process.name), &process.data_dir);
    }
    cluster.start_all().unwrap();

    // The devices are at LSN 2, so the head is behind, at and past their snapshot in turn.
    for head_lsn in 1..=3 {
        for (index, modes) in outboxes.iter().enumerate() {
            let replica = format!("--replica {}", format_name(head_lsn, index));
            cli.run(&format!("sync v {replica}")).expect_error(4, "VolumeRecreated");
            let report = cli.run(&format!("sync v {replica}")).expect_error(5, "Conflict");
            assert_eq!(report["lsn"], head_lsn);
            let last_write = &report["conflicts"][modes.len() - 1];
            assert_eq!(last_write["state"], "unknown");
            if modes.last() == Some(&"checked") {
                let retry = format!("outbox retry v {} {replica}", last_write["transaction_id"]);
                cli.run(&retry).expect_error(1, "InvalidArgument");
            }
        }
        let sql = "UPDATE unseen SET x = x || '+' RETURNING x";
        let rows = &cli.run_sql("v", "new", "", sql).expect_success()["rows"];
        assert_eq!(*rows, json!([[format!("base{}", "+".repeat(head_lsn))]]));
    }
}
