//! Checks that latency creates no work: the SQL runs per commit stay bounded after a long pause.
//!
//! Devices submit `checked` writes at a fixed rate, without waiting for outcomes. Most writes lack a
//! page, so a node records them. No two devices write the same row. Afterwards, a device reads missing
//! rows behind writes that its snapshot lacks, so each fetch has a prelude.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use lazypage_client::{
    Client, Replica, ReplicaOptions, Value, WriteMode, WriteOptions, params, parse_script,
};
use lazypage_core::wire::{Operation, VolumeAdminOperation};
use lazypage_core::{Access, PageSize, VolumeId};
use lazypage_history::VolumeReader;
use lazypage_sql_checker::{Hardware, Machine};
use rand::{random, random_range};
use tokio::time::{Instant, sleep};

use crate::device::{SimulatedMachine, network::DeviceTransport};
use crate::keys::issue_token;
use crate::recorder::RunRecorder;
use crate::scheduler::{run_thread, suspend_thread};
use crate::world::{World, retry_operation};

const VOLUME_NAME: &str = "counters";
const DEVICE_COUNT: i64 = 4;
const ROWS_PER_DEVICE: i64 = 200;
const WRITES_PER_DEVICE: u64 = 120;
const WRITE_INTERVAL: Duration = Duration::from_millis(400);
const PAUSE_START: Duration = Duration::from_secs(4);
const PAUSE_DURATIONS: std::ops::Range<Duration> = Duration::from_secs(8)..Duration::from_secs(25);
/// After the pause, a round trip takes longer than [`WRITE_INTERVAL`].
const MAX_MESSAGE_DELAY: Duration = Duration::from_millis(500);
/// A write needs a recording and a run on the head. The rest covers preludes, syncs and page misses.
const MAX_SQL_RUNS_PER_COMMIT: u64 = 6;
/// Fewer than the writes after which a replica syncs by itself.
const PRELUDE_WRITE_COUNT: i64 = 12;
const READ_COUNT: i64 = 40;
const UPDATE_SQL: &str = "UPDATE item SET counter = counter + 1 WHERE id = ?";
const TABLE_SQL: &str = "CREATE TABLE item(id INTEGER PRIMARY KEY, counter, padding)";
const ROWS_SQL: &str = "
    WITH RECURSIVE series(id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM series WHERE id + 1 < ?)
    INSERT INTO item SELECT id, 0, zeroblob(1500) FROM series";

fn open_replica(world: Arc<World>, name: &str) -> Replica {
    let Hardware { transport, platform, store, token, .. } =
        SimulatedMachine::new(world, name, Access::Write).start_device(None);
    let client = Client::with_platform(transport, &token, platform);
    let client = client.with_timeout(Duration::from_secs(120));
    let replica = client.open_replica_in(VOLUME_NAME, store, ReplicaOptions::default());
    let replica = replica.expect("a new replica opens");
    replica.sync().expect("the first sync succeeds");
    replica
}

fn submit_writes(replica: &Replica, device_index: i64) {
    let options = WriteOptions { mode: Some(WriteMode::Checked), ..WriteOptions::default() };
    let submit_write = |_| {
        suspend_thread(&Arc::default(), WRITE_INTERVAL);
        let id = device_index * ROWS_PER_DEVICE + random_range(0..ROWS_PER_DEVICE);
        let script = parse_script(UPDATE_SQL, params![id]);
        replica.submit_script(&script, &options).expect("the write is queued")
    };
    for write in Vec::from_iter((0..WRITES_PER_DEVICE).map(submit_write)) {
        write.wait().expect("a write without a conflict commits");
    }
}

/// Reads [`READ_COUNT`] rows on different pages, and increments the first [`PRELUDE_WRITE_COUNT`].
fn read_behind_writes(replica: &Replica) {
    let options = WriteOptions { mode: Some(WriteMode::Checked), ..WriteOptions::default() };
    for index in 0..READ_COUNT {
        let id = index * DEVICE_COUNT * ROWS_PER_DEVICE / READ_COUNT;
        let read_counter = || {
            let result = replica.query("SELECT counter FROM item WHERE id = ?", params![id]);
            match result.expect("the row is readable").rows.rows[0][..] {
                [Value::Integer(counter)] => counter,
                ref row => panic!("row {id} is {row:?}"),
            }
        };
        let counter = read_counter();
        if index < PRELUDE_WRITE_COUNT {
            let script = parse_script(UPDATE_SQL, params![id]);
            replica.execute_script(&script, &options).expect("a write without a conflict commits");
            assert_eq!(read_counter(), counter + 1, "a read shows the device's write");
        }
    }
}

/// Panics if the SQL runs of a fetch grow with its prelude.
async fn check_read_cost(world: Arc<World>, recorder: &RunRecorder) {
    let replica = run_thread(move || open_replica(world, "prelude_reader")).await;
    let counters = [&recorder.run_count, &recorder.cache_hit_count];
    counters.iter().for_each(|counter| counter.store(0, Relaxed));
    run_thread(move || read_behind_writes(&replica)).await;
    let [run_count, hit_count] = counters.map(|counter| counter.load(Relaxed) as i64);
    let min_prelude_count = PRELUDE_WRITE_COUNT * (READ_COUNT - PRELUDE_WRITE_COUNT);
    let max_run_count = 3 * (READ_COUNT + PRELUDE_WRITE_COUNT);
    assert!(
        run_count <= max_run_count && run_count + hit_count >= min_prelude_count,
        "{READ_COUNT} reads took {run_count} SQL runs and {hit_count} cache hits; expected at most \
         {max_run_count} runs, and at least {min_prelude_count} of both together"
    );
}

async fn create_volume(world: &Arc<World>) {
    let token = issue_token(&world.directory, "administrator", Access::Admin);
    let transport = Arc::new(DeviceTransport::new(world.clone(), None));
    let reader = VolumeReader::new(transport, &token, VOLUME_NAME);
    let creation = Operation::Admin(VolumeAdminOperation::Create {
        id: VolumeId(random()),
        page_size: PageSize::new(4096).expect("a valid page size"),
        is_importing: false,
        is_restore: false,
        keeps_tokens: false,
        is_declared_new: false,
    });
    retry_operation(async || reader.send_call(creation.clone()).await).await.expect("a new volume");
    let world = world.clone();
    let load_rows = move || {
        let replica = open_replica(world, "loader");
        let rows_script = parse_script(ROWS_SQL, params![DEVICE_COUNT * ROWS_PER_DEVICE]);
        let options = WriteOptions { mode: Some(WriteMode::Script), ..WriteOptions::default() };
        for script in [parse_script(TABLE_SQL, &[]), rows_script] {
            replica.execute_script(&script, &options).expect("the setup commits");
        }
    };
    run_thread(load_rows).await;
}

/// Runs the workload. It panics if a write is lost, or if the nodes run too many scripts.
pub async fn run_backlog_workload(world: Arc<World>, recorder: &RunRecorder) {
    let run_count = &recorder.run_count;
    create_volume(&world).await;
    let mut replicas = Vec::new();
    for index in 0..DEVICE_COUNT {
        let world = world.clone();
        replicas.push(run_thread(move || open_replica(world, &format!("device{index}"))).await);
    }
    run_count.store(0, Relaxed);
    let start_device =
        |(index, replica)| tokio::spawn(run_thread(move || submit_writes(&replica, index)));
    let device_tasks = Vec::from_iter((0..).zip(replicas).map(start_device));
    sleep(PAUSE_START).await;
    world.device_conditions.lock().resume_time =
        Some(Instant::now() + random_range(PAUSE_DURATIONS));
    world.device_conditions.lock().max_delay = MAX_MESSAGE_DELAY;
    join_all(device_tasks).await;

    let (run_count, commit_count) =
        (run_count.load(Relaxed), DEVICE_COUNT as u64 * WRITES_PER_DEVICE);
    world.record_history("backlog_sql_runs", run_count, run_count);
    world.record_history("backlog_commits", commit_count, commit_count);
    let reader_world = world.clone();
    let read_sum =
        move || open_replica(reader_world, "reader").query("SELECT sum(counter) FROM item", &[]);
    let rows = run_thread(read_sum).await.expect("the head is readable").rows.rows;
    assert_eq!(rows, [[Value::Integer(commit_count as i64)]], "each write commits once");
    assert!(
        (commit_count..=MAX_SQL_RUNS_PER_COMMIT * commit_count).contains(&run_count),
        "{commit_count} commits took {run_count} SQL runs; expected 1 to {MAX_SQL_RUNS_PER_COMMIT} each"
    );
    check_read_cost(world, recorder).await;
}
