//! Periodic snapshots, and finding a snapshot by its time.

use std::sync::Arc;

use lazypage_core::{ErrorKind, Lsn, TransactionId};
use lazypage_shard::{ClusterVersionGate, ShardConfig, WallClock};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::{
    random_faults::{accept_transient, get_seeds, run_scenarios},
    support::*,
};

const MINUTE_MS: u64 = 60_000;
const DAY_MS: u64 = 24 * 60 * MINUTE_MS;

#[test]
fn each_minute_is_restorable_under_constant_collection_and_faults() {
    run_scenarios(get_seeds().step_by(3), async |scenario| {
        let volume_id = scenario.models[0].id;
        let leader = scenario.cluster.wait_for_any_leader().await;
        leader.set_retention(volume_id, TransactionId([1; 16]), Some(DAY_MS)).await.unwrap();
        // The time of each commit of the first volume, from LSN 1 on.
        let (mut commit_times, mut checked_count) = (Vec::new(), 0);
        for _ in 0..400 {
            scenario.models[0].time_ms += scenario.rng.random_range(0..MINUTE_MS / 8);
            scenario.run_step().await;
            let model = &scenario.models[0];
            commit_times.resize(model.get_lsn() as usize, model.time_ms);

            let time_ms =
                scenario.rng.random_range(1..=model.time_ms / MINUTE_MS + 1) * MINUTE_MS - 1;
            let expected_lsn =
                commit_times.partition_point(|&commit_ms| commit_ms <= time_ms) as Lsn;
            let leader = scenario.cluster.wait_for_any_leader().await;
            match leader.find_snapshot_by_time(volume_id, time_ms).await {
                Err(error) if error.kind == ErrorKind::SnapshotNotFound => {
                    assert_eq!(expected_lsn, 0)
                }
                result => {
                    let Some(commit) = accept_transient(result) else { continue };
                    let expected = (expected_lsn, commit_times[expected_lsn as usize - 1]);
                    assert_eq!((commit.lsn, commit.time_ms), expected);
                    if expected_lsn < model.get_lsn() {
                        let replica = &scenario.cluster.replicas[&scenario.rng.random_range(1..=3)];
                        let result = model.verify_snapshot(replica, commit.lsn).await;
                        checked_count += usize::from(accept_transient(result).is_some());
                    }
                }
            }
        }
        assert!(checked_count > 100, "only {checked_count} snapshots were checked");
    });
}

#[tokio::test(start_paused = true)]
async fn a_zero_retention_frees_periodic_snapshots_for_good() {
    let cluster = TestShard::start(create_short_retention_config()).await;
    let leader = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&leader, 1).await;
    let volume_id = model.id;
    let set_retention = async |number, retention_ms| {
        leader.set_retention(volume_id, TransactionId([number; 16]), retention_ms).await
    };
    assert_error(set_retention(1, Some(367 * DAY_MS)).await, ErrorKind::LimitExceeded);
    set_retention(2, Some(DAY_MS)).await.unwrap();
    for step in 0..6 {
        model.time_ms = DAY_MS + step * MINUTE_MS / 2;
        model.commit_pages(&leader, 100, 0..100).await;
    }
    sleep_seconds(5).await;
    let list_retained_lsns = async || {
        leader.collect_garbage_now(volume_id).await.unwrap();
        let commits = leader.list_commits(volume_id, None, 10).await.unwrap();
        Vec::from_iter(commits.iter().filter(|commit| commit.is_retained).map(|commit| commit.lsn))
    };
    assert_eq!(list_retained_lsns().await, [6, 4, 2]);
    // LSN 3 is of this time, and has expired.
    let find_snapshot = |time_ms| leader.find_snapshot_by_time(volume_id, time_ms);
    assert_eq!(find_snapshot(DAY_MS + MINUTE_MS).await.unwrap().lsn, 2);
    assert_error(find_snapshot(DAY_MS).await, ErrorKind::SnapshotExpired);
    let old_bytes = cluster.store.count_layer_bytes().await;

    set_retention(3, Some(0)).await.unwrap();
    set_retention(4, Some(DAY_MS)).await.unwrap();
    assert_eq!(list_retained_lsns().await, [6]);
    assert!(cluster.store.count_layer_bytes().await < old_bytes / 2);
}

#[tokio::test(start_paused = true)]
async fn a_lookup_includes_no_later_commit_when_the_clock_moves_backwards() {
    for is_ordered in [true, false] {
        let cluster_version_gate = ClusterVersionGate(Arc::new(move |_| is_ordered));
        // The present is the time of the last commit.
        let wall_clock = WallClock(Arc::new(|| 3 * DAY_MS));
        let config = ShardConfig { cluster_version_gate, wall_clock, ..Default::default() };
        let cluster = TestShard::start(config).await;
        let leader = cluster.wait_for_leader().await;
        let mut model = VolumeModel::create_volume(&leader, 1).await;
        let mut rng = StdRng::seed_from_u64(1);
        // The highest time up to each commit.
        let mut max_times = Vec::new();
        for index in 0..60 {
            model.time_ms = DAY_MS + index * 1000 - rng.random_range(0..5000);
            model.commit_pages(&leader, 1, 0..1).await;
            max_times.push(model.time_ms.max(max_times.last().copied().unwrap_or(0)));
        }
        let commits = leader.list_commits(model.id, None, 100).await.unwrap();
        let times = Vec::from_iter(commits.iter().rev().map(|commit| commit.time_ms));
        assert_eq!(times == max_times, is_ordered);
        for time_ms in (max_times[0]..DAY_MS + MINUTE_MS).step_by(250) {
            let expected_lsn = max_times.partition_point(|&max_ms| max_ms <= time_ms) as Lsn;
            let commit = leader.find_snapshot_by_time(model.id, time_ms).await.unwrap();
            assert_eq!(commit.lsn, expected_lsn, "time_ms {time_ms}, is_ordered {is_ordered}");
        }

        // One commit from the next year does not date the later ones.
        for time_ms in [366 * DAY_MS, 2 * DAY_MS, 3 * DAY_MS] {
            model.time_ms = time_ms;
            model.commit_pages(&leader, 1, 0..1).await;
        }
        let commit = leader.find_snapshot_by_time(model.id, 3 * DAY_MS).await.unwrap();
        assert_eq!((commit.lsn, commit.time_ms), (model.get_lsn(), 3 * DAY_MS));
    }
}
