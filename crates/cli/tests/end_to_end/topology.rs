//! Nodes are restarted, added, removed and replaced while clients commit.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
    time::{Duration, Instant},
};

use lazypage_cluster::Role;
use lazypage_consensus::{Disk as _, FileDisk, SyncRecord};
use lazypage_core::PageSize;
use lazypage_placement::{ClusterStatus, METADATA_GROUP_ID};

use crate::support::{PAGE_SIZE, TestCluster, wait_until};

const VOLUME_COUNT: usize = 8;

fn build_page(lsn: u64) -> Vec<u8> {
    lsn.to_le_bytes().repeat(PAGE_SIZE / 8)
}

/// Does to the stopped node `name` what a reboot of its machine does.
fn clear_sync_record(cluster: &TestCluster, name: &str) {
    let disk = FileDisk::open(cluster.layout().data_directory(name).join("log")).unwrap();
    disk.write_sync_record(SyncRecord::default()).unwrap();
}

/// Ends the load when the scenario returns or panics.
struct StopGuard<'a>(&'a AtomicBool);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Runs `scenario` while one client per volume commits. No call may fail, and every commit must be
/// readable afterwards. The scenario's argument waits for further commits.
fn run_under_load(cluster: &TestCluster, scenario: impl FnOnce(&dyn Fn())) {
    let (is_stopped, commit_count) = (AtomicBool::new(false), AtomicU64::new(0));
    let run_client = |index: usize| {
        let (admin, volume) = (cluster.connect_admin().unwrap(), format!("volume{index}"));
        admin.create_volume(&volume, PageSize::default()).unwrap();
        let (mut lsn, mut longest_call) = (0, Duration::ZERO);
        while !is_stopped.load(Ordering::Relaxed) {
            let (pages, start_time) = (BTreeMap::from([(0, build_page(lsn + 1))]), Instant::now());
            assert_eq!(admin.commit_pages(&volume, lsn, None, &pages).unwrap().lsn, lsn + 1);
            longest_call = longest_call.max(start_time.elapsed());
            lsn += 1;
            commit_count.fetch_add(1, Ordering::Relaxed);
            std::thread::sleep(Duration::from_millis(10));
        }
        for earlier_lsn in (1..=lsn).rev().step_by(10) {
            assert_eq!(
                admin.read_page(&volume, 0, Some(earlier_lsn)).unwrap(),
                build_page(earlier_lsn)
            );
        }
        println!("{volume}: {lsn} commits, the longest in {longest_call:.2?}");
    };
    let wait_for_commits = || {
        let expected_count = commit_count.load(Ordering::Relaxed) + 200;
        wait_until("clients commit", || commit_count.load(Ordering::Relaxed) >= expected_count);
    };
    std::thread::scope(|scope| {
        let _guard = StopGuard(&is_stopped);
        for index in 0..VOLUME_COUNT {
            scope.spawn(move || run_client(index));
        }
        wait_for_commits();
        scenario(&wait_for_commits);
        wait_for_commits();
    });
}

/// Waits until exactly `node_ids` hold the shards, and each shard has its preferred leader.
fn wait_for_placement(cluster: &TestCluster, node_ids: &[u64]) {
    let admin = cluster.connect_admin().unwrap();
    wait_until(&format!("the shards are on nodes {node_ids:?}"), || {
        let Ok(json) = admin.get_cluster_status() else { return false };
        let status: ClusterStatus = serde_json::from_str(&json).unwrap();
        let groups = &status.topology.groups;
        let hosts: BTreeSet<_> = groups.values().flat_map(|it| it.list_hosts()).collect();
        status.topology.is_settled()
            && hosts.iter().eq(node_ids)
            && groups
                .iter()
                .all(|(id, it)| status.find_leader(*id).map(|it| it.0) == it.get_preferred_leader())
    });
}

fn add_node(cluster: &TestCluster) {
    let name = cluster.add_machine(&[Role::Node]).unwrap().remove(0);
    cluster.start_process(&name).unwrap();
}

#[test]
fn forced_survivor_serves_its_commits_under_a_new_volume_id() {
    let cluster = TestCluster::start();
    let admin = cluster.connect_admin().unwrap();
    let previous_id = admin.create_volume("jobs", PageSize::default()).unwrap().head.volume_id;
    admin.commit_pages("jobs", 0, None, &BTreeMap::from([(0, build_page(1))])).unwrap();
    // This ends with a checkpoint, which a majority stores after the commit.
    admin.collect_garbage("jobs").unwrap();
    wait_until("node3 holds every entry and a checkpoint of each shard", || {
        let status: ClusterStatus =
            serde_json::from_str(&admin.get_cluster_status().unwrap()).unwrap();
        status.topology.groups.range(..METADATA_GROUP_ID).all(|(id, _)| {
            let (Some(replica), Some((_, leader))) =
                (status.nodes[&3].replicas.get(id), status.find_leader(*id))
            else {
                return false;
            };
            replica.metrics.snapshot_index > 0
                && replica.metrics.last_log_index == leader.metrics.last_log_index
        })
    });
    cluster.wipe_process("node1").unwrap();
    cluster.wipe_process("node2").unwrap();
    cluster.stop_process("node3").unwrap();
    let directory = cluster.layout().client_config_file().with_file_name("");
    cluster.cli.run_ok(&format!(
        "cluster force node3 --data-dir '{}' --accept-data-loss",
        directory.display()
    ));
    cluster.start_all().unwrap();
    wait_for_placement(&cluster, &[1, 2, 3]);
    let info = admin.get_volume_info("jobs").unwrap();
    assert_ne!(info.head.volume_id, previous_id);
    let is_continued = |lsn| info.check_position(Some(previous_id), lsn).is_ok();
    assert!(is_continued(info.head.id.lsn) && !is_continued(info.head.id.lsn + 1));
    assert_eq!(admin.read_page("jobs", 0, None).unwrap(), build_page(1));
}

#[test]
fn replica_without_a_checkpoint_is_not_forced() {
    // No store has run yet, so no checkpoint exists.
    let cluster = TestCluster::create_with(|_| {});
    let command_line = format!(
        "cluster force node3 --data-dir '{}' --accept-data-loss",
        cluster.layout().root().display()
    );
    let output = cluster.cli.build_command(&command_line).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains("has no checkpoint"), "{message}");

    // A forced group would continue in a term of at least 2^24.
    cluster.start_all().unwrap();
    wait_for_placement(&cluster, &[1, 2, 3]);
    let json = cluster.connect_admin().unwrap().get_cluster_status().unwrap();
    let status: ClusterStatus = serde_json::from_str(&json).unwrap();
    assert!(status.nodes[&3].replicas.values().all(|replica| replica.status.term < 1 << 24));
}

#[test]
fn status_names_the_voter_that_blocks_a_recovery() {
    // The metadata group has five replicas, and keeps its leader.
    let cluster = TestCluster::start_with(|options| options.node_count = 5);
    let json = cluster.connect_admin().unwrap().get_cluster_status().unwrap();
    let status: ClusterStatus = serde_json::from_str(&json).unwrap();
    let replicas = Vec::from_iter(&status.topology.groups[&0].replicas);
    let [dead_name, restarted_name] = [0, 1].map(|index| format!("node{}", replicas[index]));
    cluster.kill_process(&dead_name).unwrap();
    cluster.kill_process(&restarted_name).unwrap();
    clear_sync_record(&cluster, &restarted_name);
    cluster.start_process(&restarted_name).unwrap();
    let expected_reason = format!("nodes {{{}}} do not answer", replicas[0]);
    wait_until("the status lists the blocked replica", || {
        let output = cluster.cli.run("cluster status").json;
        output["blocked_replicas"].as_array().into_iter().flatten().any(|replica| {
            replica["shard"] == 0
                && replica["node"] == restarted_name
                && replica["reason"].as_str().unwrap().contains(&expected_reason)
        })
    });
    assert!(cluster.read_log_tail(&restarted_name).contains(&expected_reason));
}

#[test]
fn rolling_restart_fails_no_call() {
    let cluster = TestCluster::start();
    run_under_load(&cluster, |wait_for_commits| {
        for name in cluster.list_names(Role::Node) {
            cluster.stop_process(&name).unwrap();
            wait_for_commits();
            cluster.start_process(&name).unwrap();
            cluster.wait_until_process_ready(&name).unwrap();
        }
        wait_for_placement(&cluster, &[1, 2, 3]);
    });
}

/// Waits until the leader of every group reports `voters` as its committed voters.
fn wait_for_voters(cluster: &TestCluster, voters: &[u64]) {
    let admin = cluster.connect_admin().unwrap();
    wait_until(&format!("the voters are {voters:?}"), || {
        let Ok(json) = admin.get_cluster_status() else { return false };
        let status: ClusterStatus = serde_json::from_str(&json).unwrap();
        status.topology.groups.keys().all(|group_id| {
            status.find_leader(*group_id).is_some_and(|(_, leader)| {
                let membership = &leader.status.membership;
                membership.is_committed && membership.voters.iter().eq(voters)
            })
        })
    });
}

#[test]
fn node_restarts_while_another_is_dead() {
    let cluster = TestCluster::start();
    run_under_load(&cluster, |wait_for_commits| {
        cluster.kill_process("node1").unwrap();
        wait_for_voters(&cluster, &[2, 3]);
        cluster.kill_process("node2").unwrap();
        cluster.start_process("node2").unwrap();
        cluster.wait_until_process_ready("node2").unwrap();
        wait_for_commits();
        // Both voters hold every commit, so an empty disk needs only the other voter, once the
        // demoted node is declared lost.
        cluster.wipe_process("node3").unwrap();
        cluster.start_process("node3").unwrap();
        cluster.cli.run_ok("cluster recover --lost-node node1 --timeout 120s");
        cluster.wait_until_process_ready("node3").unwrap();
    });
}

#[test]
fn rolling_restart_with_long_stops_fails_no_call() {
    let cluster = TestCluster::start_with(|options| {
        options.tuning.placement.demotion_timeout = Duration::from_secs(2);
    });
    run_under_load(&cluster, |wait_for_commits| {
        for (name, voters) in [("node1", [2, 3]), ("node2", [1, 3]), ("node3", [1, 2])] {
            // This stops one of only two voters if the previous node was ready as a learner.
            cluster.stop_process(name).unwrap();
            wait_for_voters(&cluster, &voters);
            wait_for_commits();
            cluster.start_process(name).unwrap();
            cluster.wait_until_process_ready(name).unwrap();
        }
        wait_for_voters(&cluster, &[1, 2, 3]);
    });
}

#[test]
fn survivors_of_a_power_loss_keep_every_commit_and_the_volume_ids() {
    let cluster = TestCluster::start_with(|options| {
        options.tuning.placement.demotion_timeout = Duration::from_secs(8);
    });
    let admin = cluster.connect_admin().unwrap();
    let volumes = Vec::from_iter((0..VOLUME_COUNT).map(|index| format!("volume{index}")));
    let commit_to_each_volume = |lsn| {
        for volume in &volumes {
            let pages = BTreeMap::from([(0, build_page(lsn))]);
            assert_eq!(admin.commit_pages(volume, lsn - 1, None, &pages).unwrap().lsn, lsn);
        }
    };
    let create_volume = |name: &String| admin.create_volume(name, PageSize::default()).unwrap();
    let volume_ids = Vec::from_iter(volumes.iter().map(|it| create_volume(it).head.volume_id));
    commit_to_each_volume(1);
    cluster.cli.run("cluster recover --lost-node node3").expect_error(1, "InvalidArgument");
    cluster.cli.run("cluster recover --lost-node node9").expect_error(1, "InvalidArgument");
    // Only one survivor holds the last commits.
    cluster.kill_process("node1").unwrap();
    commit_to_each_volume(2);
    cluster.kill_all().unwrap();
    clear_sync_record(&cluster, "node1");
    clear_sync_record(&cluster, "node2");

    for name in ["store1", "store2", "node1", "node2"] {
        cluster.start_process(name).unwrap();
    }
    wait_until("node1 names the command", || {
        cluster.read_log_tail("node1").contains("cluster recover --lost-node")
    });
    cluster.cli.run_ok("cluster recover --lost-node node3 --timeout 2m");
    for (volume, volume_id) in volumes.iter().zip(volume_ids) {
        assert_eq!(admin.get_volume_info(volume).unwrap().head.volume_id, volume_id);
        assert_eq!(admin.read_page(volume, 0, None).unwrap(), build_page(2));
    }
    // A later restart needs no operator.
    cluster.kill_process("node2").unwrap();
    cluster.start_process("node2").unwrap();
    commit_to_each_volume(3);
    cluster.wipe_process("node3").unwrap();
    cluster.start_all().unwrap();
    wait_for_voters(&cluster, &[1, 2, 3]);
}

#[test]
fn demoted_node_replaces_a_lost_voter() {
    let cluster = TestCluster::start();
    let admin = cluster.connect_admin().unwrap();
    let volume_id = admin.create_volume("jobs", PageSize::default()).unwrap().head.volume_id;
    cluster.kill_process("node1").unwrap();
    wait_for_voters(&cluster, &[2, 3]);
    admin.commit_pages("jobs", 0, None, &BTreeMap::from([(0, build_page(1))])).unwrap();
    cluster.kill_process("node2").unwrap();
    cluster.start_process("node1").unwrap();
    cluster.cli.run_ok("cluster recover --lost-node node2 --timeout 2m");
    wait_for_voters(&cluster, &[1, 3]);
    assert_eq!(admin.get_volume_info("jobs").unwrap().head.volume_id, volume_id);
    assert_eq!(admin.read_page("jobs", 0, None).unwrap(), build_page(1));
    admin.commit_pages("jobs", 1, None, &BTreeMap::from([(0, build_page(2))])).unwrap();
}

#[test]
fn added_nodes_take_over_from_a_removed_and_a_drained_one() {
    let cluster = TestCluster::start();
    let admin = cluster.connect_admin().unwrap();
    run_under_load(&cluster, |wait_for_commits| {
        add_node(&cluster);
        add_node(&cluster);
        wait_for_placement(&cluster, &[1, 2, 3, 4, 5]);
        admin.change_topology(r#"{"remove_node": 1}"#.into()).unwrap();
        admin.change_topology(r#"{"drain_node": 2}"#.into()).unwrap();
        wait_for_placement(&cluster, &[3, 4, 5]);
        wait_for_commits();
        cluster.kill_process("node1").unwrap();
        cluster.kill_process("node2").unwrap();
    });
}

#[test]
fn silent_node_is_replaced_without_an_operator() {
    let cluster = TestCluster::start_with(|options| {
        options.node_count = 4;
        options.tuning.placement.dead_node_timeout = Duration::from_secs(5);
    });
    run_under_load(&cluster, |wait_for_commits| {
        // Like a machine without power, a paused process neither answers nor refuses.
        cluster.pause_process("node1").unwrap();
        wait_for_commits();
        wait_for_placement(&cluster, &[2, 3, 4]);
        // Every shard has three live copies again, so it survives the loss of another disk.
        cluster.wipe_process("node2").unwrap();
        wait_for_commits();
        cluster.start_process("node2").unwrap();
        cluster.wait_until_process_ready("node2").unwrap();
    });
}
