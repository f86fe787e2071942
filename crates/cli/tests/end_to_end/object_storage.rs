//! A cluster whose object storage is down or loses a disk.

use lazypage_cluster::Role;
use rand::RngCore;

use crate::support::{PAGE_SIZE, TestCluster, wait_until};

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
