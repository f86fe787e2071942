//! Live queries and events.

mod generated;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering},
        mpsc,
    },
    time::Duration,
};

use lazypage_client::{
    ConnectionSettings, ErrorKind, Event, EventStream, MemoryStore, Outcome, QueryResult,
    ReadOptions, ReplicaOptions, SyncPolicy, Transport, UserFunction, Value, Watch, WriteMode,
    WriteOptions, parse_script,
};
use lazypage_core::wire::Operation;

use crate::{link::Fault, support::*};

const TIMEOUT: Duration = Duration::from_secs(120);
const OWN_JOBS_SQL: &str = "SELECT id, visits FROM job WHERE owner = 7 ORDER BY id";

#[track_caller]
fn wait_for_result(watch: &Watch) -> QueryResult {
    watch.wait_for_rows(TIMEOUT).unwrap().expect("a result within the timeout")
}

#[track_caller]
fn wait_for_value(watch: &Watch) -> Value {
    wait_for_result(watch).rows.rows.swap_remove(0).swap_remove(0)
}

/// Returns the events up to the first for which `is_last`, and those that came with it.
#[track_caller]
fn collect_events(stream: &EventStream, is_last: impl Fn(&Event) -> bool) -> Vec<Event> {
    let mut events = Vec::new();
    while !events.iter().any(&is_last) {
        let batch = stream.wait_for_events(TIMEOUT);
        assert!(!batch.is_empty(), "the expected event is not among {events:?}");
        events.extend(batch);
    }
    events
}

/// Waits until `watch` has made its first sync, and has subscribed. It must report nothing meanwhile.
fn wait_for_subscription(device: &Device, watch: &Watch) {
    wait_until("the subscription", || {
        assert!(watch.wait_for_rows(Duration::from_millis(20)).unwrap().is_none());
        matches!(device.link.take_operations().last(), Some(Operation::WaitForChange(_)))
    });
}

fn count_syncs(device: &Device) -> usize {
    let operations = device.link.take_operations();
    operations.iter().filter(|operation| matches!(operation, Operation::Exchange(_))).count()
}

#[test]
fn commits_to_other_rows_cause_no_sync() {
    let volume = Volume::create(JOBS_SQL);
    let (device, office) = (volume.create_device(), volume.create_device());
    let watch = device.watch(OWN_JOBS_SQL, &[]).unwrap();
    assert_eq!(wait_for_result(&watch).rows.rows.len(), 10);
    wait_for_subscription(&device, &watch);

    // Notes grow the database, and the jobs share their pages with the watched ones.
    for index in 0..40 {
        let insert = "INSERT INTO note (job_id, text) VALUES (7, hex(randomblob(3000)))";
        let job_id = index / 4 * 200 + [5, 6, 8, 9][index as usize % 4];
        office.execute(insert, &[], &WriteOptions::default()).unwrap();
        office.execute(&format_increment(job_id), &[], &WriteOptions::default()).unwrap();
        assert!(watch.wait_for_rows(Duration::from_millis(5)).unwrap().is_none());
    }
    office.execute(&format_increment(7), &[], &WriteOptions::default()).unwrap();
    assert_eq!(wait_for_result(&watch).rows.rows[0], [7.into(), 1.into()]);
    assert_eq!(count_syncs(&device), 1);
}

#[test]
fn sync_and_own_write_rerun_only_the_affected_watches() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    let (run_count, mut settings) = (Arc::new(AtomicU32::new(0)), ConnectionSettings::default());
    let counter = run_count.clone();
    let count_run = move |_: &[Value]| {
        counter.fetch_add(1, Ordering::Relaxed);
        Ok(Value::Integer(0))
    };
    let function = UserFunction::Scalar(Arc::new(count_run));
    settings.set_function("count_run", 0, false, Some(function)).unwrap();
    let handle = device.with_settings(settings);
    let counted = handle.watch("SELECT visits + count_run() FROM job WHERE id = 1", &[]).unwrap();
    let other = device.watch(&format_visits_query(2), &[]).unwrap();
    assert_eq!([wait_for_value(&counted), wait_for_value(&other)], [0.into(), 0.into()]);

    volume.commit_sql(&format_increment(2));
    assert_eq!(wait_for_value(&other), 1.into());
    device.queue_sql(&format_increment(2), WriteMode::Checked);
    assert_eq!(wait_for_value(&other), 2.into());
    device.sync().unwrap();
    assert!(counted.wait_for_rows(Duration::ZERO).unwrap().is_none());
    assert_eq!(run_count.load(Ordering::Relaxed), 1);

    volume.commit_sql(&format_increment(1));
    assert_eq!(wait_for_value(&counted), 1.into());
}

#[test]
fn own_writes_are_reported_while_a_sync_is_stalled_and_undone_by_a_refusal() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    let watch = device.watch("SELECT status FROM job WHERE id = 1", &[]).unwrap();
    let shown = wait_for_result(&watch);
    wait_for_subscription(&device, &watch);

    device.link.set_fault(Fault::BlackHole);
    volume.commit_sql("UPDATE job SET status = 'cancelled' WHERE id = 1");
    wait_until("the stalled sync", || {
        assert!(watch.wait_for_rows(Duration::from_millis(20)).unwrap().is_none());
        count_syncs(&device) > 0
    });
    let edit = parse_script("UPDATE job SET status = 'done' WHERE id = 1", &[]);
    drop(device.queue_script(&edit, &WriteOptions::based_on(shown.read_token)).unwrap());
    let own = wait_for_result(&watch);
    assert_eq!((&own.rows.rows[0][0], own.view.included_write_count), (&"done".into(), 1));

    device.set_offline(true);
    assert!(watch.wait_for_rows(Duration::ZERO).unwrap().is_none());
    device.link.set_fault(Fault::None);
    device.set_offline(false);
    // The refusal can precede the move to the new snapshot.
    while wait_for_value(&watch) != "cancelled".into() {}
    assert_eq!(device.get_status().refused_write_count, 1);
}

#[test]
fn watch_reports_each_error_once_and_recovers() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    device.set_offline(true);
    let watch = device.watch("SELECT count(*) FROM part", &[]).unwrap();
    assert_eq!(watch.wait_for_rows(TIMEOUT).unwrap_err().kind, ErrorKind::NotResident);
    assert!(watch.wait_for_rows(Duration::from_millis(50)).unwrap().is_none());
    device.set_offline(false);
    assert_eq!(watch.wait_for_rows(TIMEOUT).unwrap_err().kind, ErrorKind::SqlError);
    volume.commit_sql("CREATE TABLE part (name TEXT)");
    assert_eq!(wait_for_value(&watch), 0.into());

    volume.admin.delete_volume(&volume.name).unwrap();
    volume.import_database("CREATE TABLE part (name TEXT); INSERT INTO part VALUES ('valve')");
    let mut kinds = Vec::new();
    let result = loop {
        match watch.wait_for_rows(TIMEOUT) {
            Err(error) => kinds.push(error.kind),
            Ok(result) => break result.unwrap(),
        }
    };
    assert!(kinds.contains(&ErrorKind::VolumeRecreated), "{kinds:?}");
    assert_eq!(result.rows.rows, [[1.into()]]);

    let write = device.watch("DELETE FROM part", &[]).unwrap();
    write.wait_for_rows(TIMEOUT).unwrap_err();
    assert_eq!(volume.read_verified("SELECT count(*) FROM part"), 1.into());
}

#[test]
fn change_during_a_disconnection_is_reported() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    let watch = device.watch(&format_visits_query(1), &[]).unwrap();
    for visit_count in 0..3 {
        assert_eq!(wait_for_value(&watch), visit_count.into());
        wait_for_subscription(&device, &watch);
        device.link.disconnect();
        volume.commit_sql(&format_increment(1));
    }
}

#[test]
fn watched_pages_stay_in_a_small_cache_until_the_watch_ends() {
    let volume = Volume::create(JOBS_SQL);
    let options = ReplicaOptions { cache_bytes: 16 << 12, ..ReplicaOptions::default() };
    let device = volume.open_device_with(MemoryStore::default(), options, |client| client);
    let sql = "SELECT sum(visits) FROM job WHERE id < 400";
    let is_resident_after_scan = || {
        device.sync().unwrap();
        device.read_value("SELECT sum(visits) FROM job WHERE id > 1000");
        device.set_offline(true);
        let is_resident = device.query(sql, &[]).is_ok();
        device.set_offline(false);
        is_resident
    };
    let watch = device.watch(sql, &[]).unwrap();
    assert_eq!(wait_for_value(&watch), 0.into());
    assert!(is_resident_after_scan());
    assert!(device.list_pins().is_empty());
    drop(watch);
    assert!(!is_resident_after_scan());
}

#[test]
fn token_is_replaced_if_another_commit_undoes_an_own_write() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    let watch = device.watch("SELECT status FROM job WHERE id = 1", &[]).unwrap();
    let finish_job = |shown: QueryResult| {
        let sql = "UPDATE job SET status = 'done' WHERE id = 1";
        let options = WriteOptions::based_on(shown.read_token).with_mode(WriteMode::Checked);
        device.execute(sql, &[], &options).unwrap();
    };
    finish_job(wait_for_result(&watch));
    volume.commit_sql("UPDATE job SET status = 'open' WHERE id = 1");
    device.sync().unwrap();
    finish_job(wait_for_result(&watch));
}

#[test]
fn stream_uploads_the_outbox_and_reports_outcomes() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    let stream = device.open_event_stream();
    let id = device.queue_sql(&format_increment(1), WriteMode::Checked);
    device.link.take_operations();
    let events = stream.wait_for_events(TIMEOUT);
    assert!(
        matches!(
            events[..],
            [
                Event::OutboxChanged { queued_write_count: 1, refused_write_count: 0 },
                Event::DataChanged
            ]
        ),
        "{events:?}"
    );
    assert!(stream.wait_for_events(Duration::from_millis(50)).is_empty());
    assert!(device.link.take_operations().is_empty());

    stream.set_sync_policy(SyncPolicy::Outbox);
    let events = collect_events(&stream, |event| matches!(event, Event::Synced(_)));
    assert!(events.iter().any(|event| matches!(event,
        Event::WriteDecided { transaction_id, outcome: Outcome::Committed { .. } } if *transaction_id == id
    )));

    stream.set_sync_policy(SyncPolicy::EveryCommit);
    for lsn in [3, 4] {
        volume.commit_sql("INSERT INTO note (text) VALUES ('unwatched')");
        collect_events(
            &stream,
            |event| matches!(event, Event::Synced(it) if it.snapshot.id.lsn == lsn),
        );
    }
}

#[test]
fn driver_and_waiting_threads_share_one_subscription() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    let (stream, (sender, results)) = (device.open_event_stream(), mpsc::channel());
    let script = parse_script(&format_visits_query(1), &[]);
    stream.add_watch(&device, &script, ReadOptions::default()).unwrap();
    let watches = [2, 3].map(|job_id| device.watch(&format_visits_query(job_id), &[]).unwrap());
    let send_rows = move |event| {
        if let Event::Rows { result, .. } = event {
            sender.send(result.unwrap().rows.rows).unwrap();
        }
    };
    let driver = stream.start_driver(send_rows).unwrap();
    std::thread::scope(|scope| {
        let threads = watches
            .each_ref()
            .map(|watch| scope.spawn(|| while wait_for_value(watch) != 5.into() {}));
        for visit_count in 0..5 {
            assert_eq!(results.recv_timeout(TIMEOUT).unwrap(), [[visit_count.into()]]);
            volume.commit_sql("UPDATE job SET visits = visits + 1 WHERE id < 4");
        }
        assert_eq!(results.recv_timeout(TIMEOUT).unwrap(), [[5.into()]]);
        drop(driver);
        threads.into_iter().for_each(|thread| thread.join().unwrap());

        let waiter = scope.spawn(|| watches[0].wait_for_rows(Duration::MAX).unwrap().is_none());
        watches[0].close();
        assert!(waiter.join().unwrap());
    });
    assert!(stream.is_closed());
    assert!(count_syncs(&device) <= 8);
}
