//! A cluster whose object storage is down, loses a disk or changes its stores.

use std::time::Duration;

use lazypage_cluster::Role;
use rand::RngCore;
use serde_json::{Value, json};

use crate::{
    monitoring::{list_field, send_get_request},
    support::{PAGE_SIZE, TestCluster, wait_until},
    transfer_load::TransferLoad,
};

/// The backlog holds about 32 incompressible pages.
const MAX_BACKLOG_BYTES: u64 = 32 * PAGE_SIZE as u64;

/// Commits a random page at index `lsn`, on the base `lsn`. Returns the page if it was accepted.
fn commit_random_page(cluster: &TestCluster, lsn: usize) -> Option<Vec<u8>> {
    let mut page = vec![0; PAGE_SIZE];
    rand::rng().fill_bytes(&mut page);
    std::fs::write(cluster.cli.get_path("page"), &page).unwrap();
    let output =
        cluster.cli.run(&format!("page commit jobs --base {lsn} --timeout 10s {lsn}=page"));
    if output.exit_code == 0 {
        return Some(page);
    }
    output.expect_error(6, "Overloaded");
    None
}

#[test]
fn commits_continue_during_an_outage_until_the_backlog_is_full() {
    let cluster = TestCluster::start_with(|options| {
        options.tuning.flush_bytes = MAX_BACKLOG_BYTES / 4;
        options.tuning.max_backlog_bytes = MAX_BACKLOG_BYTES;
    });
    cluster.cli.run_ok("volume create jobs");
    let stores = cluster.list_names(Role::Store);
    stores.iter().for_each(|name| cluster.kill_process(name).unwrap());

    let mut pages: Vec<_> = (0..64).map_while(|lsn| commit_random_page(&cluster, lsn)).collect();
    assert!((20..40).contains(&pages.len()), "{} commits were accepted", pages.len());
    assert_eq!(cluster.cli.run_ok("volume info jobs")["lsn"], pages.len());

    // Two stores are enough to drain the backlog.
    stores[..2].iter().for_each(|name| _ = cluster.start_process(name).unwrap());
    wait_until("a commit is accepted", || {
        commit_random_page(&cluster, pages.len()).map(|page| pages.push(page)).is_some()
    });
    cluster.kill_all().unwrap();
    cluster.wipe_process(&stores[0]).unwrap();
    cluster.start_all().unwrap();
    for (index, page) in pages.iter().enumerate() {
        assert!(cluster.cli.run_raw(&format!("page read jobs {index}")) == *page, "page {index}");
    }
}

#[test]
fn every_store_process_is_replaced_under_load() {
    let cluster = TestCluster::start_with(|options| {
        options.tuning.retention = Duration::ZERO;
        // The volume exceeds the caches, so transfers and compactions read from the stores.
        (options.tuning.memory_cache_bytes, options.tuning.disk_cache_bytes) = (256 << 10, Some(0));
    });
    let cli = &cluster.cli;
    let run_command = |command: &str| {
        cli.run_ok(&format!("cluster {command} --data-dir {:?}", cluster.layout().root()));
    };
    let list_stores = || cli.run_ok("cluster status")["stores"].as_array().unwrap().clone();
    let find_store = |name: &str| list_stores().into_iter().find(|store| store["name"] == name);
    // No later write or compaction moves this volume's object, so only the stores can.
    cli.run_ok("volume create idle");
    cli.commit_pages("idle", "--base 0", &[(0, 7)]).expect_success();
    cli.run_ok("gc idle");

    let load = TransferLoad::create_bank(&cluster);
    load.run_during(|| {
        for old_name in cluster.list_names(Role::Store) {
            let new_name = cluster.add_machine(&[Role::Store]).unwrap().remove(0);
            cluster.start_process(&new_name).unwrap();
            wait_until("the new store has objects", || {
                find_store(&new_name).is_some_and(|store| store["object_count"].as_u64() > Some(0))
            });
            run_command(&format!("drain {old_name}"));
            assert_eq!(find_store(&old_name).unwrap()["state"], "draining");
            load.wait_for_progress();
            run_command(&format!("remove {old_name}"));
            load.wait_for_progress();
        }
    });
    let names: Value = list_stores().iter().map(|store| store["name"].clone()).collect();
    assert_eq!(names, json!(["store4", "store5", "store6"]));

    // Each object has three copies, so one store can serve all of them to nodes with empty caches.
    wait_until("the stores hold the same objects", || {
        let stores = list_stores();
        stores.iter().all(|store| {
            store["unconfirmed_object_count"] == 0
                && store["stored_bytes"] == stores[0]["stored_bytes"]
        })
    });
    cluster.kill_all().unwrap();
    ["store4", "store5"].into_iter().for_each(|name| cluster.wipe_process(name).unwrap());
    cluster.start_all().unwrap();
    assert_eq!(cli.read_page_byte("idle 0"), 7);
    load.assert_bank_content();
}

#[test]
fn a_store_that_cannot_write_shows_in_readiness_and_status() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.run_ok("volume create jobs");
    // A file in place of the directory fails every write, as a full disk does.
    let directory = cluster.get_process("store2").unwrap().data_dir.join("objects");
    wait_until("the directory is replaced", || {
        std::fs::remove_dir_all(&directory).and_then(|()| std::fs::write(&directory, "")).is_ok()
    });
    cli.commit_pages("jobs", "--base 0", &[(0, 7)]).expect_success();
    let get_readiness = || send_get_request(&cluster, "store2", "/health/ready").0;
    wait_until("the fault is reported", || {
        list_field(&cli.run_ok("cluster status"), "storage_faults", "process") == ["store2"]
            && get_readiness() == 503
    });
    std::fs::remove_file(&directory).unwrap();
    wait_until("the store is ready", || get_readiness() == 200);
}
