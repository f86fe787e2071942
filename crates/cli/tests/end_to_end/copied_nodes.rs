//! A copy of the nodes' disks that is started on the object storage of the running cluster.

use std::{fs, time::Duration};

use lazypage_cluster::Role;
use rusqlite::Connection;

use crate::support::{TestCluster, build_jobs_sql, copy_directory, wait_until};

/// Returns a cluster that is not started, on other ports, with the nodes' disks of `original`.
fn create_copy(original: &TestCluster) -> TestCluster {
    let copy = TestCluster::create_with(|options| options.tuning.retention = Duration::ZERO);
    let (source, destination) = (original.layout(), copy.layout());
    let names = original.list_names(Role::Node);
    let data_directories =
        names.iter().map(|name| (source.data_directory(name), destination.data_directory(name)));
    for (from, to) in
        data_directories.chain([(source.keys_directory(), destination.keys_directory())])
    {
        fs::remove_dir_all(&to).unwrap();
        copy_directory(&from, &to);
    }
    let object_storage = original.read_node_config("node1").unwrap().object_storage;
    copy.edit_node_configs(|config| config.object_storage = object_storage.clone()).unwrap();
    copy.write_client_config().unwrap();
    copy
}

#[test]
fn a_copy_is_fenced_and_the_running_cluster_keeps_its_objects() {
    let original = TestCluster::start_with(|options| options.tuning.retention = Duration::ZERO);
    let cli = &original.cli;
    let expected = Connection::open(cli.import_sql("jobs", &build_jobs_sql(2000))).unwrap();
    cli.run_ok("gc jobs");
    // The shards are idle after their checkpoints, so the copy can load those.
    std::thread::sleep(Duration::from_secs(8));
    let names = original.list_names(Role::Node);
    names.iter().for_each(|name| original.pause_process(name).unwrap());
    let copy = create_copy(&original);
    names.iter().for_each(|name| original.resume_process(name).unwrap());

    names.iter().for_each(|name| _ = copy.start_process(name).unwrap());
    // The rewrite would make every layer of the original garbage.
    copy.cli.run_sql("jobs", "drill", "--timeout 3s", "UPDATE job SET note = 'drill'");
    let collection = copy.cli.run("gc jobs --timeout 10s");

    original.kill_all().unwrap();
    original.start_all().unwrap();
    cli.assert_content_equals("jobs", &expected);
    collection.expect_error(6, "Unavailable");
    for name in &names {
        wait_until("the copy reports its fence", || {
            let log = fs::read_to_string(copy.layout().log_file(name)).unwrap();
            log.contains("a copy of this cluster's disks")
        });
    }
    let update = "UPDATE job SET counter = 1";
    cli.run_sql("jobs", "tablet", "", update).expect_success();
    expected.execute_batch(update).unwrap();
    cli.run_ok("gc jobs");
    cli.assert_content_equals("jobs", &expected);
}
