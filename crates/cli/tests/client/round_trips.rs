//! The requests and the server's SQL runs of an online write that lacks pages.

use std::io::{Read, Write};

use lazypage_client::{ErrorKind, Value, WriteMode, WriteOptions};
use lazypage_cluster::ClusterOptions;
use lazypage_core::wire::Operation;

use crate::{link::Fault, support::*};

/// It changes the result of the token, and the leaf of job 1500 is not resident.
const EDIT_SQL: &str = "UPDATE job SET visits = visits + 1 WHERE id IN (1, 1500)";

const SITES_SQL: &str = "
    CREATE TABLE site (id INTEGER PRIMARY KEY, name TEXT, padding TEXT);
    CREATE TABLE visit (id INTEGER PRIMARY KEY, site_id INTEGER REFERENCES site);
    CREATE TABLE other (value);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 2000)
    INSERT INTO site SELECT n, 'first', hex(zeroblob(250)) FROM series;";
const COUNT_SQL: &str = "SELECT count(*) FROM visit";

fn is_fetch(operation: &Operation) -> bool {
    matches!(operation, Operation::Fetch { .. })
}

fn has_write(operation: &Operation) -> bool {
    matches!(operation, Operation::Exchange(exchange) if !exchange.writes.is_empty())
}

fn has_unconditional_sync(operation: &Operation) -> bool {
    let Operation::Exchange(exchange) = operation else { return false };
    exchange.sync.as_ref().is_some_and(|sync| !sync.only_if_refused)
}

fn create_edit_options(device: &Device, mode: WriteMode) -> WriteOptions {
    let token = device.query(&format_visits_query(1), &[]).unwrap().read_token;
    device.link.take_operations();
    WriteOptions::based_on(token).with_mode(mode)
}

#[test]
fn write_on_token_sends_all_requests_before_the_first_reply() {
    for mode in [WriteMode::Checked, WriteMode::Script] {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device();
        let options = create_edit_options(&device, mode);
        device.link.set_fault(Fault::BlackHole);
        std::thread::scope(|scope| {
            let write = scope.spawn(|| device.execute(EDIT_SQL, &[], &options));
            let mut operations = Vec::new();
            wait_until("the fetch", || {
                operations.extend(device.link.take_operations());
                operations.iter().any(is_fetch)
            });
            device.set_offline(true);
            assert!(has_write(&operations[0]), "the fetch precedes the {mode:?} write");
            assert!(write.join().unwrap().unwrap_err().is_queued);
        });
        // The fetch has failed, so the next write on the token waits for a replay.
        device.link.set_fault(Fault::None);
        device.set_offline(false);
        device.execute(EDIT_SQL, &[], &options).unwrap();
        device.sync().unwrap();
        assert_eq!(volume.read_verified(&format_visits_query(1)), Value::Integer(2));
    }
}

#[test]
fn successor_from_a_concurrent_fetch_accepts_only_the_own_change() {
    for mode in [WriteMode::Checked, WriteMode::Script] {
        // Another device changes the token's row before the write with this index.
        for conflict_index in 0..=3 {
            let volume = Volume::create(JOBS_SQL);
            let device = volume.create_device();
            let options = create_edit_options(&device, mode);
            for index in 0..3 {
                if index == conflict_index {
                    volume.commit_sql(&format_increment(1));
                }
                let result = device.execute(EDIT_SQL, &[], &options);
                let expected = (index >= conflict_index).then_some(ErrorKind::Conflict);
                assert_eq!(result.err().map(|error| error.kind), expected, "{mode:?} {index}");
                let operations = device.link.take_operations();
                if index == 0 && expected.is_none() {
                    assert!(
                        matches!(&operations[..], [write, fetch] if has_write(write) && is_fetch(fetch)),
                        "{operations:?}"
                    );
                }
            }
        }
    }
}

/// Returns a device that has the table `visit`, and no leaf of `site`.
fn create_device_without_sites(volume: &Volume) -> Device {
    let device = volume.create_device();
    device.read_value(COUNT_SQL);
    device.link.take_operations();
    device
}

fn insert_visit(device: &Device, site_id: u32) -> Option<ErrorKind> {
    let sql = format!("INSERT INTO visit VALUES (NULL, {site_id})");
    device.execute(&sql, &[], &create_options(WriteMode::Checked)).err().map(|error| error.kind)
}

#[test]
fn missing_parent_row_does_not_change_the_outcome() {
    const DELETE_SQL: &str = "DELETE FROM site WHERE id = 700";
    const COPY_SQL: &str = "REPLACE INTO site SELECT 700, name, padding FROM site WHERE id = 701";
    const REUSE_SQL: &str = "REPLACE INTO site VALUES (700, 'second', NULL)";
    const UPDATE_SQL: &str = "UPDATE site SET name = 'renamed' WHERE id = 700";
    let steps = ["INSERT INTO other VALUES (1)", DELETE_SQL, COPY_SQL, REUSE_SQL, UPDATE_SQL];
    for history in steps.into_iter().flat_map(|first| steps.map(|second| [first, second])) {
        let volume = Volume::create(SITES_SQL);
        let (resident, partial) =
            (volume.create_device().download_all(), create_device_without_sites(&volume));
        history.iter().for_each(|sql| volume.commit_sql(sql));
        let outcome = insert_visit(&partial, 700);
        assert_eq!(outcome, insert_visit(&resident, 700), "{history:?}");
        assert!(history != [steps[0], COPY_SQL] || outcome.is_none());
        assert!(history != [DELETE_SQL, REUSE_SQL] || outcome == Some(ErrorKind::Conflict));
    }
}

#[test]
fn write_without_its_parent_row_costs_one_run_and_no_sync() {
    let cluster = start_cluster(ClusterOptions { node_count: 1, ..ClusterOptions::for_tests() });
    let volume = Volume::create_on(cluster, SITES_SQL);
    let count_runs = || {
        let address = volume.cluster.get_process("node1").unwrap().metrics_address;
        let (mut stream, mut text) =
            (std::net::TcpStream::connect(address).unwrap(), String::new());
        write!(stream, "GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        stream.read_to_string(&mut text).unwrap();
        let value = text.lines().find_map(|it| it.strip_prefix("lazypage_inline_scripts_total "));
        value.unwrap().parse::<u64>().unwrap()
    };
    let (device, other) = (create_device_without_sites(&volume), volume.create_device());
    // This write also loads the pages on the server, so that no later run is repeated for a miss.
    assert_eq!(insert_visit(&other.download_all(), 700), None);
    let mut sync_counts = Vec::new();
    for index in 1..=3 {
        let run_count = count_runs();
        assert_eq!(insert_visit(&device, 700), None);
        let count = device.read_value(COUNT_SQL);
        let operations = device.link.take_operations();
        assert_eq!(operations.len(), 1);
        sync_counts.push(usize::from(has_unconditional_sync(&operations[0])));
        if index < 3 {
            assert_eq!((count, count_runs() - run_count), (Value::Integer(index), 1));
        }
    }
    // A sync ends the growth of the prelude.
    assert_eq!(sync_counts, [0, 0, 1]);
}
