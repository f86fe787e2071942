//! Lazy reads: round trips, the working set, pins, snapshots and subscriptions.

mod early_rows;
mod own_writes;
mod prediction;
mod refresh;

use std::time::Duration;

use lazypage_client::{
    ErrorKind, MemoryStore, ReadOptions, ReplicaOptions, Script, Statement, Value, WriteMode,
    parse_script,
};
use lazypage_core::wire::Operation;

use crate::support::*;

fn open_device_with_cache(volume: &Volume, page_count: u64) -> Device {
    let options = ReplicaOptions { cache_bytes: page_count * 4096, ..ReplicaOptions::default() };
    volume.open_device_with(MemoryStore::default(), options, |client| client)
}

#[test]
fn cold_script_costs_one_round_trip_and_a_warm_one_none() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    let first = Statement::new("SELECT max(id) FROM job WHERE owner = :owner AND status = 'open'");
    let statements = vec![
        Statement { bind: vec!["id".into()], ..first },
        Statement::new("SELECT count(detail) FROM job WHERE owner = :id % 200 + 50"),
    ];
    let script =
        Script { statements, parameters: vec![("owner".into(), 7.into())], ..Script::default() };
    for expected_count in [1, 0] {
        device.link.take_operations();
        let result = device.query_script(&script, ReadOptions::default()).unwrap();
        assert_eq!(result.earlier_rows[0].rows, [[Value::Integer(1807)]]);
        assert_eq!(result.rows.rows, [[Value::Integer(10)]]);
        assert_eq!(device.link.take_operations().len(), expected_count);
        assert!(result.statistics.pages_fetched < 30);
    }
    let error = device.query(&format_increment(1), &[]).unwrap_err();
    assert_eq!(error.kind, ErrorKind::PermissionDenied);
}

#[test]
fn sync_refreshes_learned_queries_with_deltas_and_new_pages() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    let sql = "SELECT sum(visits) FROM job WHERE owner = 1";
    device.read_value(sql);
    device.set_offline(true);
    volume.commit_sql("UPDATE job SET visits = 1 WHERE owner = 1; UPDATE job SET owner = 1, visits = 5 WHERE id = 900");

    let device = volume.copy_device(&device);
    device.sync().unwrap();
    assert_eq!(device.link.take_operations().len(), 1);
    device.set_offline(true);
    assert_eq!(device.read_value(sql), 15.into());

    device.set_offline(false);
    volume.commit_sql("UPDATE job SET visits = 2 WHERE owner = 1");
    let statistics = device.sync().unwrap().statistics;
    assert!(statistics.pages_fetched >= 11 && statistics.bytes_down < 11 * 2000, "{statistics:?}");
}

#[test]
fn pinned_query_survives_eviction_and_a_broken_one_is_reported() {
    let volume = Volume::create(JOBS_SQL);
    let device = open_device_with_cache(&volume, 16);
    let sql = "SELECT sum(visits) FROM job WHERE id <= 400";
    device.pin_query("jobs", &parse_script(sql, &[])).unwrap();
    device.pin_query("notes", &parse_script("SELECT * FROM note", &[])).unwrap();
    assert!(device.pin_query("typo", &parse_script("SELECT * FROM nope", &[])).is_err());
    assert_eq!(Vec::from_iter(device.list_pins().into_iter().map(|pin| pin.0)), ["jobs", "notes"]);
    volume.commit_sql("UPDATE job SET visits = 1; DROP TABLE note");
    let report = device.sync().unwrap();
    assert_eq!(Vec::from_iter(report.failed_pins.iter().map(|(name, _)| name)), ["notes"]);
    assert_eq!(device.read_value("SELECT count(detail) FROM job"), 2000.into());

    let device = volume.copy_device(&device);
    device.set_offline(true);
    assert_eq!(device.read_value(sql), 400.into());
    assert_eq!(
        device.query(&format_visits_query(1000), &[]).unwrap_err().kind,
        ErrorKind::NotResident
    );
}

/// The edge case "Mixed versions", as far as the device is concerned.
#[test]
fn read_transaction_keeps_its_snapshot_with_a_tiny_cache() {
    let volume = Volume::create(JOBS_SQL);
    let device = open_device_with_cache(&volume, 2);
    let mut transaction = device.begin_read(ReadOptions::default()).unwrap();
    for start in (0..2000).step_by(500) {
        device
            .execute("UPDATE job SET visits = visits + 1", &[], &create_options(WriteMode::Script))
            .unwrap();
        device.sync().unwrap();
        let sql = format!("SELECT sum(visits) FROM job WHERE id > {start} AND id <= {start} + 50");
        assert_eq!(transaction.query(&sql, &[]).unwrap().rows, [[Value::Integer(0)]]);
    }
    assert!(volume.admin.list_leases(&volume.name).unwrap().iter().any(|lease| lease.lsn == 1));
    drop(transaction);
    device.sync().unwrap();
    assert!(volume.admin.list_leases(&volume.name).unwrap().iter().all(|lease| lease.lsn == 5));
    assert_eq!(device.read_value("SELECT sum(visits) FROM job"), 8000.into());
    assert!(device.store.copy_files()["pages"].len() <= 2 * 4096);
}

#[test]
fn large_reads_take_few_round_trips() {
    let sql = format!(
        "{} INSERT INTO note VALUES (1, 1, hex(randomblob(5000000)))",
        JOBS_SQL.replace("2000", "40000")
    );
    let volume = Volume::create(&sql);
    let queries = [
        ("SELECT sum(length(hex(detail))) FROM job", 40_000_000),
        ("SELECT length(text) FROM note", 10_000_000),
        (
            "SELECT sum(visits + 1) FROM job INDEXED BY job_by_owner WHERE owner IN (0, 50, 100, 150)",
            800,
        ),
    ];
    for (sql, expected) in queries {
        let device = volume.create_device();
        assert_eq!(device.read_value(sql), expected.into());
        let request_count = device.link.take_operations().len();
        assert!(request_count <= 16, "{sql}: {request_count}");
    }
}

#[test]
fn full_copy_stays_complete_without_being_declared_in_a_sync() {
    let volume = Volume::create(&JOBS_SQL.replace("2000", "20000"));
    let device = volume.create_device().download_all();
    volume.commit_sql("UPDATE job SET visits = 1 WHERE id % 1000 = 0");
    device.link.take_operations();
    device.sync().unwrap();
    let Operation::Exchange(exchange) = device.link.take_operations().remove(0) else { panic!() };
    assert_eq!(exchange.sync.unwrap().prefetch.held, []);

    let start = device.get_statistics();
    let device = device.download_all();
    assert_eq!(device.get_statistics().subtract_earlier(start).pages_fetched, 20);
    device.set_offline(true);
    assert_eq!(device.read_value("SELECT sum(visits) FROM job"), 20.into());
    let error = open_device_with_cache(&volume, 100).download_volume(|_, _| true).unwrap_err();
    assert_eq!(error.kind, ErrorKind::LimitExceeded);
}

/// The edge case "Shrink".
#[test]
fn device_follows_growth_and_vacuum_between_two_syncs() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    volume.commit_sql("INSERT INTO job (detail) SELECT randomblob(4000) FROM job");
    volume.commit_sql("DELETE FROM job WHERE id > 100");
    volume.commit_sql("VACUUM");
    assert!(device.sync().unwrap().snapshot.page_count < 30);
    assert_eq!(device.read_value("PRAGMA integrity_check"), "ok".into());
    assert_eq!(volume.read_verified("SELECT count(*) FROM job"), 100.into());
}

#[test]
fn subscription_delivers_each_new_snapshot() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    let mut subscription = device.subscribe();
    assert!(subscription.wait_for_snapshot(Duration::from_millis(100)).unwrap().is_none());
    for lsn in [2, 3] {
        volume.commit_sql(&format_increment(1));
        let report = subscription.wait_for_snapshot(Duration::from_secs(60)).unwrap().unwrap();
        assert_eq!(report.snapshot.id.lsn, lsn);
        assert_eq!(device.read_value(&format_visits_query(1)), Value::Integer(lsn as i64 - 1));
        // The subscription connects again by itself.
        lazypage_client::Transport::disconnect(&*device.link);
    }
}
