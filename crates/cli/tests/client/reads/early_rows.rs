//! Reads that return the server's rows before their pages have arrived.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::{StreamExt, channel::oneshot, future::Shared, prelude::*};
use lazypage_client::{
    Client, EarlyRows, ErrorKind, MemoryStore, QueryResult, ReadOptions, Replica, ReplicaOptions,
    Statement, Value, WriteMode, WriteOptions, parse_script,
};
use lazypage_core::{
    transport::{CallOptions, FrameStream, Interceptor, Transport},
    wire::{Envelope, Frame},
};
use lazypage_transport::NativeTransport;

use crate::support::*;

/// It reads ten leaves of the table.
const LIST_SQL: &str = "SELECT id, status, visits, hex(substr(detail, 1, 4)), 0.5, random() AS salt
    FROM job WHERE owner = 7";

/// A transport that withholds the pages that follow rows, until they are released or lost.
struct PageGate {
    inner: NativeTransport,
    opening: Shared<oneshot::Receiver<()>>,
    opener: Mutex<Option<oneshot::Sender<()>>>,
    rows_frame_count: Arc<Mutex<usize>>,
}

impl Interceptor for PageGate {
    fn get_inner(&self) -> &dyn Transport {
        &self.inner
    }

    fn intercept_call(&self, envelope: Envelope, options: CallOptions) -> FrameStream {
        let (opening, count) = (self.opening.clone(), self.rows_frame_count.clone());
        let mut follows_rows = false;
        let withhold_frame = move |frame| {
            let opening = follows_rows.then(|| opening.clone());
            if matches!(frame, Ok(Frame::Rows(_))) {
                follows_rows = true;
                *count.lock().unwrap() += 1;
            }
            future::OptionFuture::from(opening).map(|opened| match opened {
                Some(Err(_)) => Err(lazypage_core::error!(Unavailable, "the link was cut")),
                _ => frame,
            })
        };
        self.inner.start_call(envelope, options).then(withhold_frame).boxed()
    }
}

impl PageGate {
    fn release_pages(&self) {
        self.opener.lock().unwrap().take().unwrap().send(()).unwrap();
    }

    fn lose_pages(&self) {
        self.opener.lock().unwrap().take();
    }

    fn get_rows_frame_count(&self) -> usize {
        *self.rows_frame_count.lock().unwrap()
    }
}

fn open_gated_replica(volume: &Volume, store: &MemoryStore) -> (Replica, Arc<PageGate>) {
    let (config, (opener, opening)) =
        (volume.cluster.get_client_config().unwrap(), oneshot::channel());
    let gate = Arc::new(PageGate {
        inner: NativeTransport::new(&config).unwrap(),
        opening: opening.shared(),
        opener: Mutex::new(Some(opener)),
        rows_frame_count: Arc::default(),
    });
    let client = Client::new(gate.clone(), &config.token).with_early_rows(EarlyRows::Always);
    let client = client.with_timeout(Duration::from_secs(20));
    let store = Arc::new(store.clone());
    (client.open_replica_in(&volume.name, store, ReplicaOptions::default()).unwrap(), gate)
}

/// Runs two statements with a fixed time and seed.
fn read_list(replica: &Replica) -> lazypage_client::Result<QueryResult> {
    let mut script = parse_script(LIST_SQL, &[]);
    script
        .statements
        .push(Statement::new("SELECT datetime('now'), count(*) FROM job WHERE owner = 7"));
    (script.time_ms, script.seed) = (1_000_000_000_000, 5);
    replica.query_script(&script, ReadOptions::default())
}

fn assert_same_result(actual: &QueryResult, expected: &QueryResult) {
    assert_eq!((&actual.rows, &actual.earlier_rows), (&expected.rows, &expected.earlier_rows));
    assert_eq!((&actual.read_token, actual.view), (&expected.read_token, expected.view));
}

#[test]
fn early_rows_equal_the_local_ones_and_their_pages_arrive_before_the_replica_is_offline() {
    let volume = Volume::create(JOBS_SQL);
    for has_snapshot in [false, true] {
        let (replica, gate) = open_gated_replica(&volume, &MemoryStore::default());
        if has_snapshot {
            replica.sync().unwrap();
            // The rows are those of the replica's snapshot, and not of the head.
            volume.commit_sql("UPDATE job SET visits = 9");
        }
        let early = read_list(&replica).unwrap();
        assert_eq!((replica.get_status().resident_page_count, gate.get_rows_frame_count()), (0, 1));
        assert_eq!(early.earlier_rows[0].rows.len(), 10);
        assert_eq!(early.earlier_rows[0].declared_types[1].as_deref(), Some("TEXT"));
        gate.release_pages();
        replica.set_offline(true);
        assert_same_result(&early, &read_list(&replica).unwrap());
    }
}

#[test]
fn closing_keeps_the_pages_and_the_next_sync_refreshes_the_query() {
    let (volume, store) = (Volume::create(JOBS_SQL), MemoryStore::default());
    let sql = "SELECT sum(visits) FROM job WHERE owner = 7";
    let (replica, gate) = open_gated_replica(&volume, &store);
    let (report, result) =
        replica.sync_and_query(&parse_script(sql, &[]), ReadOptions::default()).unwrap();
    assert_eq!((result.unwrap().view.snapshot, gate.get_rows_frame_count()), (report.snapshot, 1));
    gate.release_pages();
    drop(replica);
    let device = volume.open_device(store, |client| client);
    device.set_offline(true);
    assert_eq!(device.read_value(sql), 0.into());
    volume.commit_sql("UPDATE job SET visits = 2");
    device.set_offline(false);
    device.sync().unwrap();
    device.set_offline(true);
    assert_eq!(device.read_value(sql), 20.into());
}

#[test]
fn lost_pages_are_a_miss_and_are_fetched_again() {
    let volume = Volume::create(JOBS_SQL);
    let (replica, gate) = open_gated_replica(&volume, &MemoryStore::default());
    let early = read_list(&replica).unwrap();
    gate.lose_pages();
    replica.set_offline(true);
    assert_eq!(read_list(&replica).unwrap_err().kind, ErrorKind::NotResident);
    replica.set_offline(false);
    let mut transaction = replica.begin_read(ReadOptions::default()).unwrap();
    let rows = transaction.query("SELECT id, status FROM job WHERE owner = 7", &[]).unwrap().rows;
    assert!(rows.iter().eq(early.earlier_rows[0].rows.iter().map(|row| &row[..2])));
}

#[test]
fn second_read_neither_waits_for_the_first_pages_nor_downloads_them_again() {
    let volume = Volume::create(JOBS_SQL);
    let (replica, gate) = open_gated_replica(&volume, &MemoryStore::default());
    read_list(&replica).unwrap();
    let sql = "SELECT count(detail) FROM job WHERE owner IN (7, 107)";
    assert_eq!(replica.query(sql, &[]).unwrap().rows.rows, [[Value::Integer(20)]]);
    gate.release_pages();
    replica.set_offline(true);
    assert_eq!(replica.query(sql, &[]).unwrap().rows.rows, [[Value::Integer(20)]]);
    let resident_page_count = replica.get_status().resident_page_count as u64;
    assert_eq!(replica.get_statistics().pages_fetched, resident_page_count);
}

#[test]
fn second_read_does_not_see_old_versions_of_the_pages_that_are_arriving() {
    let (volume, store) = (Volume::create(JOBS_SQL), MemoryStore::default());
    let device = volume.open_device(store.clone(), |client| client);
    // A transaction that is not finished leaves its pages, and no query for syncs to refresh.
    let sql = "SELECT sum(visits) FROM job WHERE owner = 7";
    device.begin_read(ReadOptions::default()).unwrap().query(sql, &[]).unwrap();
    drop(device);
    volume.commit_sql("UPDATE job SET visits = 1");
    let (replica, gate) = open_gated_replica(&volume, &store);
    replica.sync().unwrap();
    assert_eq!(replica.query(sql, &[]).unwrap().rows.rows, [[Value::Integer(10)]]);
    assert_eq!(gate.get_rows_frame_count(), 1);
    let second_sql = "SELECT sum(visits) FROM job WHERE owner IN (7, 107)";
    assert_eq!(replica.query(second_sql, &[]).unwrap().rows.rows, [[Value::Integer(20)]]);
    gate.lose_pages();
    replica.set_offline(true);
    assert_eq!(replica.query(sql, &[]).unwrap_err().kind, ErrorKind::NotResident);
}

#[test]
fn write_based_on_early_rows_conflicts_only_if_they_have_changed() {
    let volume = Volume::create(JOBS_SQL);
    for (other_job_id, expected) in [(8, None), (207, Some(ErrorKind::Conflict))] {
        let (replica, gate) = open_gated_replica(&volume, &MemoryStore::default());
        let token = read_list(&replica).unwrap().read_token;
        volume.commit_sql(&format_increment(other_job_id));
        let options = WriteOptions::based_on(token).with_mode(WriteMode::Checked);
        let result = replica.execute(&format_increment(1), &[], &options);
        assert_eq!(result.err().map(|error| error.kind), expected);
        gate.release_pages();
    }
}

#[test]
fn read_with_a_write_that_no_request_can_carry_accepts_no_early_rows() {
    let volume = Volume::create(JOBS_SQL);
    let (replica, gate) = open_gated_replica(&volume, &MemoryStore::default());
    gate.release_pages();
    let sql = "UPDATE job SET visits = 5, detail = ? WHERE id = 7";
    let script = parse_script(sql, &[vec![1u8; 200_000].into()]);
    replica.dry_run_script(&script).unwrap();
    drop(replica.queue_script(&script, &WriteOptions::default()).unwrap());
    let result = replica.query("SELECT sum(visits) FROM job WHERE owner = 7", &[]).unwrap();
    assert_eq!(result.rows.rows, [[Value::Integer(5)]]);
    assert!(result.statistics.pages_fetched > 0);
}

#[test]
fn reads_that_the_server_cannot_answer_wait_for_their_pages() {
    let volume = Volume::create(JOBS_SQL);
    let (replica, gate) = open_gated_replica(&volume, &MemoryStore::default());
    for (owner, column) in
        [(10, "datetime(0, 'localtime')"), (30, "sqlite_version()"), (50, "detail")]
    {
        let sql =
            format!("SELECT status, {column} FROM job WHERE owner BETWEEN {owner} AND {owner} + 5");
        assert_eq!(replica.query(&sql, &[]).unwrap().rows.rows.len(), 60);
    }
    let write = parse_script("UPDATE job SET visits = 3 WHERE id = 100", &[]);
    drop(replica.queue_script(&write, &create_options(WriteMode::Checked)).unwrap());
    let result = replica.query("SELECT sum(visits) FROM job WHERE owner = 100", &[]).unwrap();
    assert_eq!((&result.rows.rows[0][0], gate.get_rows_frame_count()), (&3.into(), 0));
}

#[test]
fn sync_of_a_replica_with_a_snapshot_or_a_pin_ends_only_after_its_pages() {
    let (volume, script) = (Volume::create(JOBS_SQL), parse_script(LIST_SQL, &[]));
    for has_pin in [false, true] {
        let (replica, gate) = open_gated_replica(&volume, &MemoryStore::default());
        if has_pin {
            replica.set_offline(true);
            replica.pin_query("first", &parse_script(&format_visits_query(1), &[])).unwrap();
            replica.set_offline(false);
        } else {
            replica.sync().unwrap();
        }
        let (_, result) = replica.sync_and_query(&script, ReadOptions::default()).unwrap();
        assert_eq!((result.unwrap().rows.rows.len(), gate.get_rows_frame_count()), (10, 0));
    }
}
