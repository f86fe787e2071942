//! The scripts of one prefetch, which share the jobs of an inline worker.

use futures::{TryStreamExt, executor::block_on};
use lazypage_client::{ErrorKind, parse_script};
use lazypage_cluster::ClusterOptions;
use lazypage_core::{
    PageIndex,
    script::Script,
    wire::{Frame, Operation, Prefetch},
};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::requests::Connection;
use crate::{
    command_line::{send_get_request_to, wait_until},
    support::{Volume, start_cluster},
};

/// Each row of `item` has a leaf of its own, and each of `photo` has 400 pages.
const SCHEMA: &str = "PRAGMA page_size = 512; CREATE TABLE item (id INTEGER PRIMARY KEY, body);
    CREATE TABLE photo (body); INSERT INTO photo VALUES (randomblob(200000));
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 40)
    INSERT INTO item SELECT i, randomblob(400) FROM n";
const READ_PHOTO: &str = "SELECT length(hex(body)) FROM photo";
/// One call that would take minutes, so that its worker is killed.
const FATAL_CALL: &str = "SELECT trim(printf('%.*c', 200000, 'a'), printf('%.*ca', 200000, 'b'))";

#[derive(Debug, Default, PartialEq)]
struct Reply {
    /// In the order of their first use.
    page_indexes: Vec<PageIndex>,
    failures: Vec<(u32, ErrorKind)>,
}

fn fetch_pages(connection: &Connection, scripts: &[Script], predicted_script_count: u16) -> Reply {
    let prefetch =
        Prefetch { scripts: scripts.to_vec(), predicted_script_count, ..Prefetch::default() };
    let frames = connection.start_call(Operation::Fetch { lsn: None, prefetch });
    let mut reply = Reply::default();
    for frame in block_on(frames.try_collect::<Vec<_>>()).unwrap() {
        match frame {
            Frame::Pages(pages) => reply.page_indexes.extend(pages.iter().map(|page| page.index)),
            Frame::ScriptFailed { index, error } => reply.failures.push((index, error.kind)),
            // On a slow machine, the request can exceed its time.
            Frame::Truncated => return fetch_pages(connection, scripts, predicted_script_count),
            Frame::Snapshot(_) | Frame::Revalidated { .. } => {}
            frame => panic!("unexpected frame {frame:?}"),
        }
    }
    reply
}

/// Returns the concatenation of the replies to one request for each script.
fn fetch_separately(connection: &Connection, scripts: &[Script]) -> Reply {
    let mut merged = Reply::default();
    for (index, script) in (0..).zip(scripts) {
        let mut reply = fetch_pages(connection, std::slice::from_ref(script), 0);
        reply.page_indexes.retain(|index| !merged.page_indexes.contains(index));
        merged.page_indexes.extend(reply.page_indexes);
        merged.failures.extend(reply.failures.into_iter().map(|(_, kind)| (index, kind)));
    }
    merged
}

fn create_lookup(id: u32) -> Script {
    parse_script(&format!("SELECT body FROM item WHERE id = {id}"), &[])
}

#[test]
fn scripts_of_one_prefetch_have_the_pages_and_failures_of_separate_ones() {
    let volume = Volume::create(SCHEMA);
    let (connection, random) = (Connection::open(&volume), &mut StdRng::seed_from_u64(0));
    let long_sql = format!("SELECT '{}'", "a".repeat(40_000));
    let other_scripts = [
        "SELECT * FROM missing",
        "UPDATE item SET body = NULL WHERE id < 4",
        "INSERT INTO item VALUES (1, NULL)",
        "CREATE INDEX item_by_size ON item (length(body))",
        "SELECT length(printf('%.*c', 8000000, 'a'))",
        &long_sql,
        READ_PHOTO,
    ]
    .map(|sql| parse_script(sql, &[]));
    for round in 0..30 {
        let scripts =
            Vec::from_iter((0..random.random_range(2..20)).map(
                |_| match random.random_ratio(1, 5) {
                    true => other_scripts.choose(random).unwrap().clone(),
                    false => create_lookup(random.random_range(1..=40)),
                },
            ));
        let reply = fetch_pages(&connection, &scripts, 0);
        assert_eq!(reply, fetch_separately(&connection, &scripts), "round {round}");
    }
}

#[test]
fn script_that_ends_the_worker_fails_alone() {
    let volume = Volume::create(SCHEMA);
    let connection = Connection::open(&volume);
    let mut scripts = Vec::from_iter((1..4).map(create_lookup));
    let mut expected = fetch_separately(&connection, &scripts);
    scripts.push(parse_script(FATAL_CALL, &[]));
    expected.failures.push((3, ErrorKind::LimitExceeded));
    assert_eq!(fetch_pages(&connection, &scripts, 0), expected);
}

#[test]
fn short_scripts_of_one_prefetch_share_a_job() {
    let options = ClusterOptions { node_count: 1, ..ClusterOptions::for_tests() };
    let volume = Volume::create_on(start_cluster(options), SCHEMA);
    let connection = Connection::open(&volume);
    for _ in 0..20 {
        fetch_pages(&connection, &vec![create_lookup(1); 12], 6);
    }
    let address = volume.cluster.get_process("node1").unwrap().metrics_address;
    let (_, metrics) = send_get_request_to(address, "/metrics");
    let [job_count, script_count] = ["jobs", "scripts"].map(|name| {
        let prefix = format!("lazypage_inline_{name}_total ");
        metrics.lines().find_map(|line| line.strip_prefix(&prefix)?.parse::<u32>().ok()).unwrap()
    });
    assert!(job_count < script_count, "{job_count} jobs for {script_count} scripts");
}

#[test]
fn predictions_end_before_the_first_script_that_exceeds_their_page_limit() {
    let volume = Volume::create(SCHEMA);
    let connection = Connection::open(&volume);
    for large_index in 0..8 {
        let mut scripts = Vec::from_iter((1..=9).map(create_lookup));
        scripts[1 + large_index] = parse_script(READ_PHOTO, &[]);
        // A limit in the first half discards all predictions.
        let kept_count = if large_index < 4 { 0 } else { large_index };
        let expected = fetch_separately(&connection, &scripts[..=kept_count]);
        // A script that reaches an inline limit ends the predictions earlier.
        wait_until(&format!("{kept_count} predictions are sent"), || {
            let reply = fetch_pages(&connection, &scripts, 8);
            assert!(expected.page_indexes.starts_with(&reply.page_indexes), "{large_index}");
            reply == expected
        });
    }
}
