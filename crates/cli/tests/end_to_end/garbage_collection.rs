//! Compaction and garbage collection on real processes: they never change what a reader sees.

use std::{fs, sync::Arc, time::Duration};

use futures::TryStreamExt;
use lazypage_client::{
    ErrorKind, ReadOptions, ReadTransaction, Replica, Result, Value, WriteOptions,
};
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use rusqlite::Connection;
use serde_json::json;
use tokio::runtime::Runtime;

use crate::{
    support::{JsonOutput, PAGE_SIZE, TestCluster, build_jobs_sql, wait_until},
    transfer_load::{ACCOUNT_COUNT, INITIAL_BALANCE, TransferLoad, open_replica},
};

/// The accounts that one query of a scan sums.
const RANGE_SIZE: i64 = 200;

/// Starts a cluster in which only heads and leased snapshots are retained.
fn start_with_minimal_retention() -> TestCluster {
    TestCluster::start_with(|options| {
        options.tuning.retention = Duration::ZERO;
        options.tuning.flush_interval = Duration::from_millis(200);
        options.tuning.checkpoint_interval = Duration::from_millis(200);
    })
}

/// Kills and restarts every process, which also empties the nodes' caches.
fn restart_all_processes(cluster: &TestCluster) {
    cluster.kill_all().unwrap();
    cluster.start_all().unwrap();
}

/// The cluster's object storage, as the nodes see it.
struct ObjectStorage {
    store: Arc<dyn ObjectStore>,
    runtime: Runtime,
}

impl ObjectStorage {
    fn connect(cluster: &TestCluster) -> Self {
        let (config, runtime) =
            (cluster.read_node_config("node1").unwrap(), Runtime::new().unwrap());
        let _context = runtime.enter();
        let store = lazypage_store::open_object_storage(
            &config.object_storage,
            &cluster.layout().keys_directory(),
        );
        Self { store: store.unwrap(), runtime }
    }

    fn list_layers(&self) -> Vec<ObjectMeta> {
        let list_objects = async { self.store.list(Some(&"layers".into())).try_collect().await };
        self.runtime.block_on(list_objects).unwrap()
    }

    fn delete_largest_layer(&self) {
        let largest = self.list_layers().into_iter().max_by_key(|object| object.size).unwrap();
        self.runtime.block_on(self.store.delete(&largest.location)).unwrap();
    }
}

#[test]
fn collected_pages_are_read_cold_and_a_missing_object_fails_reads() {
    let cluster = start_with_minimal_retention();
    let cli = &cluster.cli;
    let expected = Connection::open(cli.import_sql("jobs", &build_jobs_sql(5000))).unwrap();
    for divisor in 2..6 {
        let sql = format!("UPDATE job SET counter = counter + id WHERE id % {divisor} = 0");
        cli.run_sql("jobs", "tablet", "", &sql).expect_success();
        expected.execute_batch(&sql).unwrap();
        cli.run_ok("gc jobs");
    }
    restart_all_processes(&cluster);
    cli.assert_content_equals("jobs", &expected);

    ObjectStorage::connect(&cluster).delete_largest_layer();
    restart_all_processes(&cluster);
    let expect_missing_object = |output: JsonOutput| {
        let error = output.expect_error(1, "Corrupt");
        assert!(error["message"].as_str().unwrap().contains("missing"), "{error}");
    };
    for command in ["export jobs lost.db", "sql jobs 'SELECT * FROM job' --replica new"] {
        expect_missing_object(cli.run(command));
    }
    // A page in an intact layer may still be read, and is then exact.
    let (exported, mut failure_count) = (std::fs::read(cli.get_path("exported.db")).unwrap(), 0);
    for (index, page) in exported.chunks(PAGE_SIZE).enumerate().skip(1).take(24) {
        let output = cli.run(&format!("page read jobs {index}"));
        if output.exit_code == 0 {
            let expected_hex: String = page.iter().map(|byte| format!("{byte:02x}")).collect();
            assert!(output.json["hex"] == expected_hex, "page {index} has other content");
        } else {
            expect_missing_object(output);
            failure_count += 1;
        }
    }
    assert!(failure_count > 0, "no page was in the deleted layer");
}

#[test]
fn an_idle_head_and_the_snapshot_of_an_own_commit_survive_collection() {
    let cluster = start_with_minimal_retention();
    let cli = &cluster.cli;
    let idle = Connection::open(cli.import_sql("idle", &build_jobs_sql(500))).unwrap();
    cli.import_sql("jobs", &build_jobs_sql(2000));
    let own_commit = "UPDATE job SET counter = 7 WHERE id = 1";
    assert_eq!(cli.run_sql("jobs", "sleeper", "", own_commit).expect_success()["lsn"], 2);
    for _ in 0..4 {
        cli.run_sql("jobs", "writer", "", "UPDATE job SET counter = counter + 1").expect_success();
        cli.run_ok("gc jobs");
        cli.run_ok("gc idle");
    }
    restart_all_processes(&cluster);

    cli.assert_content_equals("idle", &idle);
    cli.run("page read jobs 0 --snapshot 3").expect_error(4, "SnapshotExpired");
    let read = cli.run_sql("jobs", "sleeper", "--no-sync", "SELECT sum(counter) FROM job");
    let read = read.expect_success();
    assert_eq!((&read["lsn"], &read["rows"]), (&json!(2), &json!([[7]])));
    assert!(read["pages_fetched"].as_u64() > Some(100));
}

#[test]
fn an_expired_lease_frees_its_space_and_the_next_sync_keeps_pages_and_outbox() {
    let cluster = TestCluster::start_with(|options| {
        options.tuning.retention = Duration::ZERO;
        options.tuning.lease = Duration::from_secs(5);
    });
    let cli = &cluster.cli;
    let expected = Connection::open(cli.import_sql("jobs", &build_jobs_sql(4000))).unwrap();
    let unchanged_query = "SELECT sum(length(note)) FROM job WHERE id <= 1000";
    let queued = "UPDATE job SET counter = 5 WHERE id = 1";
    let rewrite = "UPDATE job SET counter = 1000 + id WHERE id > 2000";
    let first_read = cli.run_sql("jobs", "sleeper", "", unchanged_query).expect_success();
    cli.run_sql("jobs", "sleeper", "--offline", queued).expect_success();
    cli.run_sql("jobs", "writer", "", rewrite).expect_success();
    let imported_bytes = fs::metadata(cli.get_path("jobs.db")).unwrap().len();

    wait_until("the lease has expired", || cli.run("page read jobs 0 --snapshot 1").exit_code == 4);
    let stored_bytes = cli.run_ok("gc jobs")["stored_bytes"].as_u64().unwrap();
    assert!(stored_bytes < imported_bytes * 6 / 10, "{stored_bytes} of {imported_bytes} bytes");
    let stale_read =
        cli.run_sql("jobs", "sleeper", "--no-sync", "SELECT * FROM job WHERE id = 3000");
    stale_read.expect_error(4, "SnapshotExpired");

    assert_eq!(cli.run_ok("sync jobs --replica sleeper")["lsn"], 3);
    let read = cli.run_sql("jobs", "sleeper", "", unchanged_query).expect_success();
    assert_eq!(read["rows"], first_read["rows"]);
    assert!(read["pages_fetched"].as_u64() < Some(10), "{read}");
    expected.execute_batch(&format!("{rewrite}; {queued}")).unwrap();
    cli.assert_content_equals("jobs", &expected);
}

#[test]
fn truncated_and_regrown_pages_are_zero_and_in_the_summary() {
    let cluster = start_with_minimal_retention();
    let cli = &cluster.cli;
    cli.run_ok("volume create raw");
    cli.commit_pages("raw", "--base 0", &[(0, 1), (1, 2), (2, 3), (3, 4)]).expect_success();
    cli.run_ok("gc raw");
    let replica = open_replica(&cluster, "raw");
    replica.sync().unwrap();
    let mut transaction = replica.begin_pages().unwrap();
    transaction.set_page_count(1);
    transaction.commit(&WriteOptions::default()).unwrap();
    cli.commit_pages("raw", "--base 2", &[(5, 9)]).expect_success();
    cli.run_ok("gc raw");
    restart_all_processes(&cluster);

    let pages = (0..6).map(|index| cli.read_page_byte(&format!("raw {index}")));
    assert_eq!(pages.collect::<Vec<_>>(), [1, 0, 0, 0, 0, 9]);
    assert_eq!(cli.run_ok("changes raw --since 1")["pages"], json!([1, 2, 3, 5]));
}

#[test]
fn purging_a_volume_frees_its_objects() {
    let cluster = start_with_minimal_retention();
    cluster.cli.import_sql("jobs", &build_jobs_sql(2000));
    cluster.cli.run_sql("jobs", "tablet", "", "UPDATE job SET counter = 1").expect_success();
    let storage = ObjectStorage::connect(&cluster);
    wait_until("a layer is stored", || !storage.list_layers().is_empty());
    cluster.cli.run_ok("volume delete jobs --purge");
    wait_until("no layer is stored", || storage.list_layers().is_empty());
}

fn begin_scan(cluster: &TestCluster) -> (Replica, ReadTransaction) {
    let replica = open_replica(cluster, "bank");
    replica.sync().unwrap();
    let transaction = replica.begin_read(ReadOptions::default()).unwrap();
    (replica, transaction)
}

fn sum_balances(transaction: &mut ReadTransaction, range_index: i64) -> Result<i64> {
    let sql = "SELECT sum(balance) FROM account WHERE id > ?1 AND id <= ?1 + ?2";
    let rows = transaction.query(sql, &[(range_index * RANGE_SIZE).into(), RANGE_SIZE.into()])?;
    let Value::Integer(sum) = rows.rows[0][0] else { panic!("the sum is {rows:?}") };
    Ok(sum)
}

/// Covers the edge cases "Mixed versions" and "GC race".
#[test]
fn a_slow_scan_is_exact_or_reset_while_collection_runs_and_the_leader_restarts() {
    let cluster = start_with_minimal_retention();
    let load = TransferLoad::create_bank(&cluster);
    let admin = cluster.connect_admin().unwrap();
    let (_revoked_replica, mut revoked_scan) = begin_scan(&cluster);
    let revoked_lease_id = admin.list_leases("bank").unwrap()[0].lease_id;

    load.run_during(|| {
        let (_leased_replica, mut leased_scan) = begin_scan(&cluster);
        let mut total = 0;
        for range_index in 0..ACCOUNT_COUNT / RANGE_SIZE {
            load.wait_for_progress();
            total += sum_balances(&mut leased_scan, range_index).unwrap();
            if range_index < 3 {
                let sum = sum_balances(&mut revoked_scan, range_index).unwrap();
                assert_eq!(sum, RANGE_SIZE * INITIAL_BALANCE);
            }
            if range_index % 4 == 1 {
                let leader = admin.get_volume_info("bank").unwrap().leader;
                cluster.kill_process(&leader).unwrap();
                cluster.start_process(&leader).unwrap();
                cluster.wait_until_ready().unwrap();
            }
        }
        assert_eq!(total, ACCOUNT_COUNT * INITIAL_BALANCE);

        admin.revoke_lease("bank", revoked_lease_id).unwrap();
        load.wait_for_progress();
        let error = sum_balances(&mut revoked_scan, 8).unwrap_err();
        assert_eq!(error.kind, ErrorKind::SnapshotExpired, "{error}");
    });
    load.assert_bank_content();
}

#[test]
fn a_new_device_reads_no_retained_snapshot_from_before_its_first_sync() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.import_sql("jobs", &build_jobs_sql(100));
    cli.run_sql("jobs", "office", "", "DELETE FROM job").expect_success();
    let tokens = ["read", "submit"].map(|access| {
        let created = cli.run_ok(&format!("token create --volume jobs --access {access}"));
        let token = created["token"].as_str().unwrap().to_owned();
        cli.run_with_token(&token, "export jobs old.db --snapshot 1")
            .expect_error(4, "SnapshotExpired");
        token
    });
    cli.run_with_token(&tokens[0], "export jobs head.db").expect_success();
    cli.run_with_token(&tokens[1], "sync jobs --replica tablet").expect_success();
    cli.run_sql("jobs", "office", "", "INSERT INTO job (note) VALUES ('new')").expect_success();
    for token in &tokens {
        cli.run_with_token(token, "export jobs own.db --snapshot 2").expect_success();
        cli.run_with_token(token, "export jobs old.db --snapshot 1")
            .expect_error(4, "SnapshotExpired");
    }
    cli.run_ok("export jobs old.db --snapshot 1");
}

#[test]
fn a_large_result_is_returned_once_and_not_stored() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.import_sql("jobs", &build_jobs_sql(10));
    let initial_bytes = cli.run_ok("gc jobs")["stored_bytes"].as_u64().unwrap();
    let sql = "UPDATE job SET counter = counter + 1 WHERE id = 1; SELECT hex(randomblob(400000))";
    let flags = "--mode script --transaction-id 00000000-0000-4000-8000-000000000001";
    let first = cli.run_sql("jobs", "tablet", flags, sql).expect_success();
    assert_eq!(first["rows"][0][0].as_str().map(str::len), Some(800_000));
    assert!(cli.run_ok("gc jobs")["stored_bytes"].as_u64().unwrap() < initial_bytes + 20_000);
    let retry = cli.run_sql("jobs", "clone", flags, sql).expect_success();
    assert_eq!((&retry["lsn"], &retry["is_truncated"]), (&json!(2), &json!(true)), "{retry}");
}
