//! Volumes, the base check, outcome records and the backlog.

use std::time::Duration;

use futures::future::try_join_all;
use lazypage_core::{
    ErrorKind::*,
    SnapshotHash, SnapshotId, TransactionId, VolumeId,
    wire::{VolumeRef, WriteRef},
};
use lazypage_shard::{ShardConfig, WriteProposal};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_deleted_id_stays_deleted_and_its_name_is_free() {
    let shard = TestShard::start(ShardConfig::default()).await.wait_for_leader().await;
    let (first, second, page_size) = (VolumeId([1; 16]), VolumeId([2; 16]), get_page_size());
    let resolve_name = |id| shard.resolve_volume(&VolumeRef { name: "jobs".into(), id });
    shard.create_volume("jobs", first, page_size, false).await.unwrap();
    shard.create_volume("jobs", first, page_size, false).await.unwrap();
    assert_error(shard.create_volume("jobs", second, page_size, false).await, VolumeExists);
    let mut head = shard.watch_head(first).unwrap();

    shard.purge_volume(first).await.unwrap();
    assert!(head.changed().await.is_err());
    assert_error(resolve_name(None), VolumeNotFound);
    assert_error(shard.create_volume("jobs", first, page_size, false).await, VolumeNotFound);
    shard.create_volume("jobs", second, page_size, false).await.unwrap();
    shard.purge_volume(first).await.unwrap();
    assert_eq!(resolve_name(None).unwrap().snapshot.volume_id, second);
    assert_error(resolve_name(Some(first)), VolumeRecreated);
}

#[tokio::test(start_paused = true)]
async fn a_write_needs_the_head_lsn_hash_outcome_count_and_term() {
    let shard = TestShard::start(ShardConfig::default()).await.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    model.commit_pages(&shard, 2, 0..2).await;
    let head = shard.get_head(model.id).unwrap();
    let mutations: [fn(&mut WriteProposal); 4] = [
        |proposal| (proposal.base.lsn, proposal.record.lsn) = (0, 0),
        |proposal| proposal.base.hash = SnapshotHash([9; 16]),
        |proposal| proposal.base_outcome_count += 1,
        |proposal| proposal.term += 1,
    ];
    for mutate_proposal in mutations {
        let mut proposal = model.build_proposal(&shard, TransactionId([7; 16]), None);
        mutate_proposal(&mut proposal);
        assert_error(shard.propose_write(proposal).unwrap().await, Unavailable);
        assert_eq!(shard.get_head(model.id).unwrap(), head);
    }
    for indexes in [vec![1, 0], vec![1, 1], vec![2]] {
        let write = model.prepare_write(2, indexes);
        assert!(model.propose_write(&shard, &write, None).await.is_err());
    }
    assert_eq!(shard.get_head(model.id).unwrap(), head);
}

#[tokio::test(start_paused = true)]
async fn chained_writes_and_a_lease_apply_in_call_order() {
    let shard = TestShard::start(ShardConfig::default()).await.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    let head = shard.watch_head(model.id).unwrap();
    let mut pending = Vec::new();
    for index in 0..500 {
        let write = model.prepare_write(50, [index % 50]);
        let proposal = model.build_proposal(&shard, write.reference.id, Some(write.to_change()));
        pending.push(shard.propose_write(proposal).unwrap());
        model.apply_write(&write);
    }
    let view = shard.take_lease(model.id, "tablet", 1, Vec::new()).await.unwrap();
    try_join_all(pending).await.unwrap();
    assert_eq!((view.get_info().id.lsn, head.borrow().outcome_count), (500, 500));
    model.verify_view(&view).await.unwrap();
    assert_error(view.read_pages(&[50]).await, PageOutOfRange);
    assert_error(shard.open_snapshot(model.id, 501).await, SnapshotNotFound);
}

#[tokio::test(start_paused = true)]
async fn outcome_records_outlive_their_snapshots_until_the_floor() {
    let retention = Duration::from_secs(60);
    let config = ShardConfig {
        lease_duration: retention,
        min_outcome_retention: Duration::ZERO,
        ..create_short_retention_config()
    };
    let mut cluster = TestShard::start(config).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    let committed = model.commit_pages(&shard, 1, [0]).await;
    let unchanged =
        WriteRef { id: TransactionId([7; 16]), created_lsn: Some(1), is_supplied: false };
    let absent = WriteRef { id: TransactionId([8; 16]), created_lsn: Some(1), is_supplied: false };
    shard.propose_write(model.build_proposal(&shard, unchanged.id, None)).unwrap().await.unwrap();
    model.outcome_count += 1;
    model.commit_pages(&shard, 1, [0]).await;
    sleep_seconds(30).await;
    shard.collect_garbage_now(model.id).await.unwrap();

    let shard = cluster.restart_all_nodes().await;
    assert_error(shard.open_snapshot(model.id, 1).await, SnapshotExpired);
    let (head, expired) = (shard.open_head(model.id).unwrap(), model.snapshots[1].id);
    assert!(head.is_ancestor(expired).await.unwrap());
    for diverged in
        [SnapshotId { hash: SnapshotHash([9; 16]), ..expired }, SnapshotId { lsn: 3, ..expired }]
    {
        assert!(!head.is_ancestor(diverged).await.unwrap());
    }
    for (reference, expected_lsn) in [(committed, Some(1)), (unchanged, Some(1)), (absent, None)] {
        let lookup = shard.find_outcome(model.id, reference).await.unwrap();
        assert_eq!(
            (lookup.record.map(|record| record.lsn), lookup.outcome_count),
            (expected_lsn, 3)
        );
    }
    model.commit_pages(&shard, 1, [0]).await;
    let log = shard.list_commits(model.id, None, 10).await.unwrap();
    assert_eq!(log.iter().map(|commit| commit.lsn).collect::<Vec<_>>(), [3, 2, 1]);
    assert_eq!(
        shard.list_commits(model.id, Some(1), 10).await.unwrap()[0].transaction_id,
        committed.id
    );

    sleep_seconds(70).await;
    shard.collect_garbage_now(model.id).await.unwrap();
    assert_error(shard.find_outcome(model.id, committed).await, OutcomeUnknown);
    assert_error(shard.find_outcome(model.id, absent).await, OutcomeUnknown);
    let at_head = WriteRef { created_lsn: Some(model.get_lsn()), ..absent };
    assert_eq!(shard.find_outcome(model.id, at_head).await.unwrap().record, None);
}

#[tokio::test(start_paused = true)]
async fn commits_continue_without_object_storage_until_the_backlog_is_full() {
    let config =
        ShardConfig { flush_bytes: 8 << 10, max_backlog_bytes: 256 << 10, ..Default::default() };
    let cluster = TestShard::start(config).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    cluster.store.set_faults(1.0, Duration::ZERO);
    let error = loop {
        let write = model.prepare_write(8, 0..8);
        match model.propose_write(&shard, &write, None).await {
            Ok(()) => model.apply_write(&write),
            Err(error) => break error,
        }
    };
    assert_eq!(error.kind, Overloaded);
    assert!(error.message.contains("object storage") && error.retry_after_ms.is_some());
    assert!((40..64).contains(&model.get_lsn()), "{} commits of 4 KiB", model.get_lsn());
    let view = shard.take_lease(model.id, "tablet", 1, Vec::new()).await.unwrap();
    assert_eq!(view.read_pages(&[0]).await.unwrap()[0].version, model.get_lsn());

    cluster.store.set_faults(0.0, Duration::ZERO);
    sleep_seconds(10).await;
    assert_eq!(shard.get_statistics().unflushed_bytes, 0);
    model.commit_pages(&shard, 8, [0]).await;
    for lsn in 0..=model.get_lsn() {
        model.verify_snapshot(&shard, lsn).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_serves_an_lsn_only_after_applying_it() {
    let cluster = TestShard::start(ShardConfig::default()).await;
    let shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    let follower = &cluster.replicas[&cluster.get_follower_id()];
    cluster.cluster.isolate_node(cluster.get_follower_id());
    model.commit_pages(&shard, 4, 0..4).await;
    assert_error(follower.open_snapshot(model.id, 1).await, Unavailable);
    assert_error(follower.take_lease(model.id, "tablet", 1, Vec::new()).await, Unavailable);

    // The log is truncated meanwhile, so the follower catches up from the checkpoint.
    shard.collect_garbage_now(model.id).await.unwrap();
    cluster.cluster.heal_network();
    model.verify_snapshot(follower, 1).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn deltas_resolve_across_flushes_truncations_staged_commits_and_restarts() {
    let mut cluster = TestShard::start(ShardConfig::default()).await;
    let mut shard = cluster.wait_for_leader().await;
    let mut model = VolumeModel::create_volume(&shard, 1).await;
    model.commit_pages(&shard, 12, 0..12).await;
    sleep_seconds(10).await;
    for page_count in [12, 12, 3, 12, 12] {
        model.commit_pages(&shard, page_count, 1..page_count - 1).await;
    }
    let staged = model.prepare_write(12, 4..8);
    model.propose_write(&shard, &staged, Some(2)).await.unwrap();
    model.apply_write(&staged);
    let write = model.prepare_write(12, 0..12);
    let change = Some(model.encode_deltas(&write));
    let proposal = model.build_proposal(&shard, write.reference.id, change);
    assert_error(shard.propose_write(proposal).unwrap().await, Unavailable);

    // Newest first, so that no read finds a resolved base. The flush after the restart finds none.
    for lsn in (0..=model.get_lsn()).rev() {
        model.verify_snapshot(&shard, lsn).await.unwrap();
    }
    assert!(shard.get_statistics().unflushed_bytes > 0);
    cluster.crash_all_nodes().await;
    shard = cluster.restart_all_nodes().await;
    sleep_seconds(10).await;
    assert_eq!(shard.get_statistics().unflushed_bytes, 0);
    for lsn in 0..=model.get_lsn() {
        model.verify_snapshot(&shard, lsn).await.unwrap();
    }
}
