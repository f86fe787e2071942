//! A write that waits for object storage does not delay the other writes of its volume.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use lazypage_client::{WriteMode, parse_script};
use lazypage_cluster::{ClusterOptions, LocalCluster, Role};

use crate::command_line::wait_until;
use crate::support::{Volume, create_options, format_increment, start_cluster};

/// 20 MB, so that no read of job 1 brings job 10,000 into a cache.
const LARGE_JOBS_SQL: &str = "
    CREATE TABLE job (id INTEGER PRIMARY KEY, visits INTEGER, detail BLOB);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 20000)
    INSERT INTO job SELECT n, 7, randomblob(1000) FROM series;";

/// Returns how often a write has missed a page on any node.
fn count_warm_ups(cluster: &LocalCluster) -> u64 {
    let read_counter = |name: &String| -> Option<u64> {
        let address = cluster.get_process(name).unwrap().metrics_address;
        let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
        stream.read_to_string(&mut response).unwrap();
        let mut lines = response.lines();
        lines.find_map(|line| line.strip_prefix("lazypage_executor_warm_ups_total ")?.parse().ok())
    };
    cluster.list_names(Role::Node).iter().filter_map(read_counter).sum()
}

#[test]
fn write_commits_while_another_waits_for_an_object_read() {
    let mut options = ClusterOptions::for_tests();
    // With more nodes, leadership can move after the restart to one whose cache is cold.
    options.node_count = 1;
    options.tuning.disk_cache_bytes = Some(0);
    let volume = Volume::create_on(start_cluster(options), LARGE_JOBS_SQL);
    let cluster = &volume.cluster;
    cluster.stop_all().unwrap();
    cluster.start_all().unwrap();
    cluster.wait_until_ready().unwrap();
    let [cold_device, warm_device] = [(); 2].map(|()| volume.create_device());
    let options = create_options(WriteMode::Script);
    warm_device.execute(&format_increment(1), &[], &options).unwrap();

    let stores = cluster.list_names(Role::Store);
    stores.iter().for_each(|name| cluster.pause_process(name).unwrap());
    // The node would otherwise read the paused store's files. It has not opened that of job 10,000.
    let objects = cluster.layout().data_directory(&stores[0]).join("objects");
    let moved_objects = objects.with_extension("moved");
    std::fs::rename(&objects, &moved_objects).unwrap();
    let initial_count = count_warm_ups(cluster);
    let cold_script = parse_script(&format_increment(10_000), &[]);
    let cold_write = cold_device.submit_script(&cold_script, &options).unwrap();
    wait_until("the write misses a page", || count_warm_ups(cluster) > initial_count);
    let warm_lsn = warm_device.execute(&format_increment(1), &[], &options).unwrap().lsn;
    assert_eq!(cold_device.get_status().queued_write_count, 1);

    std::fs::rename(&moved_objects, &objects).unwrap();
    stores.iter().for_each(|name| cluster.resume_process(name).unwrap());
    assert_eq!(cold_write.wait().unwrap().lsn, warm_lsn + 1);
    assert_eq!(volume.read_verified("SELECT sum(visits - 7) FROM job"), 3.into());
}
