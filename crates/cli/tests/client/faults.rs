//! Lost replies, restored backups, a full disk, partitions, and replaced or expired snapshots.

use std::{sync::Arc, time::Duration};

use lazypage_client::{
    Client, ErrorKind, MemoryStore, ReadOptions, TransactionId, WriteMode, WriteOptions,
    WriteState, parse_script,
};
use lazypage_cluster::{ClusterOptions, Tuning};
use lazypage_core::wire::Operation;

use crate::{link::Fault, support::*};

#[test]
fn lost_acknowledgement_is_applied_once_and_reported() {
    for mode in MODES {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        device.link.set_fault(Fault::CutAfter(0));
        let error = device.execute(&format_increment(1), &[], &create_options(mode)).unwrap_err();
        volume.commit_sql(&format_increment(1));

        let restarted = volume.copy_device(&device);
        let report = restarted.sync().unwrap();
        let [(id, snapshot)] = report.committed[..] else { panic!("{report:?}") };
        assert_eq!((Some(id), snapshot.lsn), (error.transaction_id, 2));
        assert_eq!(restarted.read_value(&format_visits_query(1)), 2.into());
        assert_eq!(volume.read_verified(&format_visits_query(1)), 2.into());
    }
}

#[test]
fn restored_backup_never_takes_a_new_write_for_a_retry() {
    for mode in MODES {
        let volume = Volume::create(JOBS_SQL);
        let options = create_options(mode);
        let device = volume.create_device().download_all();
        device.execute(&format_increment(1), &[], &options).unwrap();
        device.sync().unwrap();
        let restored = volume.copy_device(&device);
        device.execute(&format_increment(1), &[], &options).unwrap();
        let expected = match restored.execute(&format_increment(1), &[], &options) {
            Ok(_) => 3,
            Err(_) => 2,
        };
        assert_eq!(expected == 3, mode == WriteMode::Script);
        assert_eq!(volume.read_verified(&format_visits_query(1)), expected.into());
    }
}

#[test]
fn clones_that_upload_and_force_the_same_writes_apply_each_once() {
    for mode in MODES {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        (0..5).for_each(|_| _ = device.queue_sql(&format_increment(1), mode));
        device.queue_sql(&format_increment(2), WriteMode::Checked);
        if mode != WriteMode::Strict {
            volume.commit_sql(&format_increment(2));
        }
        std::thread::scope(|scope| {
            for clone in [(); 3].map(|()| volume.copy_device(&device)) {
                scope.spawn(move || {
                    for refused in clone.sync().unwrap().refused {
                        clone.force_write(refused.transaction_id).unwrap();
                    }
                    assert_eq!(clone.sync().unwrap().refused, []);
                });
            }
        });
        let expected = if mode == WriteMode::Strict { "5,1" } else { "5,2" };
        let visits = volume.read_verified("SELECT group_concat(visits) FROM job WHERE id <= 2");
        assert_eq!(visits, expected.into(), "{mode:?}");
    }
}

/// The edge case "Endless resend".
#[test]
fn full_disk_after_the_acknowledgement_causes_no_second_application() {
    for (mode, is_restarted) in MODES.into_iter().flat_map(|mode| [(mode, false), (mode, true)]) {
        let volume = Volume::create(JOBS_SQL);
        let mut device = volume.create_device().download_all();
        let store = device.store.clone();
        device.link.set_policy(move |_| {
            store.set_full(true);
            Fault::None
        });
        assert_eq!(
            device.execute(&format_increment(1), &[], &create_options(mode)).unwrap().lsn,
            2
        );
        assert_eq!(device.sync().unwrap_err().kind, ErrorKind::Io);
        assert_eq!(device.read_value(&format_visits_query(1)), 1.into());

        device.link.set_fault(Fault::None);
        device.store.set_full(false);
        if is_restarted {
            device = volume.copy_device(&device);
        }
        assert_eq!(device.sync().unwrap().snapshot.id.lsn, 2);
        assert_eq!(device.list_outbox(), []);
        assert_eq!(volume.read_verified(&format_visits_query(1)), 1.into());
    }
}

#[test]
fn write_whose_recording_did_not_fit_the_disk_is_recorded_on_the_earlier_ones() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    let sql = "UPDATE job SET visits = visits + 1, detail = ? WHERE id IN (1, ?)";
    let options = create_options(WriteMode::Checked);
    device.execute(sql, &[vec![1u8; 200_000].into(), 1.into()], &options).unwrap();
    let script = parse_script(sql, &[vec![2u8; 20_000].into(), 1500.into()]);
    drop(device.queue_script(&script, &options).unwrap());
    device.store.set_full(true);
    assert_eq!(device.sync().unwrap_err().kind, ErrorKind::Io);
    device.store.set_full(false);
    assert_eq!(device.sync().unwrap().refused, []);
    assert_eq!(volume.read_verified(&format_visits_query(1)), 2.into());
}

/// The edge case "Partition stall".
#[test]
fn calls_time_out_in_a_partition_and_the_outbox_drains_after_it() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.copy_device_with_timeout(&volume.create_device());
    device.link.set_fault(Fault::StallAfter(2));
    let error = device.query(&format_visits_query(1), &[]).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Unavailable);
    device.link.set_fault(Fault::BlackHole);
    let error = device.execute(&format_increment(1), &[], &create_options(WriteMode::Script));
    assert_eq!(error.unwrap_err().kind, ErrorKind::Unavailable);
    assert_eq!(device.list_states(), [WriteState::Queued]);

    device.link.set_fault(Fault::None);
    while device.sync().is_err_and(|error| error.kind == ErrorKind::Unavailable) {}
    assert_eq!(device.list_outbox(), []);
    assert_eq!(volume.read_verified(&format_visits_query(1)), 1.into());
}

#[test]
fn going_offline_ends_a_blocked_call() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.open_device(MemoryStore::default(), |c| c.with_timeout(Duration::MAX));
    device.link.set_fault(Fault::BlackHole);
    std::thread::scope(|scope| {
        let sync = scope.spawn(|| device.sync());
        while device.link.take_operations().is_empty() {
            std::thread::yield_now();
        }
        device.set_offline(true);
        assert_eq!(sync.join().unwrap().unwrap_err().kind, ErrorKind::Unavailable);
    });
}

#[test]
fn sync_that_is_cut_at_any_frame_leaves_the_old_snapshot_and_keeps_its_pages() {
    let volume = Volume::create(JOBS_SQL);
    let sql = "SELECT sum(visits) FROM job WHERE owner = 1";
    let mut device = volume.create_device();
    device.read_value(sql);
    volume.commit_sql("UPDATE job SET visits = 1, detail = randomblob(500)");
    let (mut frame_count, mut fetched_count) = (0, 0);
    while frame_count < 5 {
        device.link.set_fault(Fault::CutAfter(frame_count));
        let start = device.get_statistics();
        device.sync().unwrap_err();
        fetched_count += device.get_statistics().subtract_earlier(start).pages_fetched;
        device.set_offline(true);
        assert_eq!(device.read_value(sql), 0.into());
        device = volume.copy_device(&device);
        frame_count += 1;
    }
    let remaining_count = device.sync().unwrap().statistics.pages_fetched;
    assert!(fetched_count > 0 && fetched_count + remaining_count <= 12, "no page arrives twice");
    device.set_offline(true);
    assert_eq!(device.read_value(sql), 10.into());
}

/// The edge case "Restore reuses ids".
#[test]
fn recreated_volume_is_reported_and_none_of_its_pages_is_reused() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    let id = device.queue_sql(&format_increment(1), WriteMode::Checked);
    volume.admin.delete_volume(&volume.name).unwrap();
    volume.import_database(&JOBS_SQL.replace("'open'", "'new!'"));
    assert_eq!(device.sync().unwrap_err().kind, ErrorKind::VolumeRecreated);

    let device = volume.copy_device(&device);
    let report = device.sync().unwrap();
    assert!(report.was_reset);
    assert_eq!(report.refused[0].transaction_id, id);
    assert_eq!(report.refused[0].state, WriteState::Unknown);
    assert_eq!(device.read_value("SELECT count(*) FROM job WHERE status = 'new!'"), 2000.into());
    assert_eq!(volume.read_verified(&format_visits_query(1)), 0.into());
}

/// Creates a volume at LSN 2, on a cluster that retains only leased and named snapshots.
pub fn create_volume_without_retention() -> Volume {
    let tuning = Tuning { retention: Duration::ZERO, ..Tuning::default() };
    let cluster = start_cluster(ClusterOptions { tuning, ..ClusterOptions::for_tests() });
    let volume = Volume::create_on(cluster, JOBS_SQL);
    volume.commit_sql(&format_increment(3));
    volume
}

pub fn expire_old_snapshots(volume: &Volume) {
    for lease in volume.admin.list_leases(&volume.name).unwrap() {
        volume.admin.revoke_lease(&volume.name, lease.lease_id).unwrap();
    }
    for snapshot in volume.admin.list_snapshots(&volume.name).unwrap() {
        volume.admin.delete_snapshot(&volume.name, &snapshot.name).unwrap();
    }
    volume.admin.collect_garbage(&volume.name).unwrap();
}

/// The servers need the LSN to answer `OutcomeUnknown` once the outcome record has expired.
#[test]
fn supplied_id_is_sent_with_its_lsn_and_found_in_older_layers() {
    let volume = Volume::create(JOBS_SQL);
    let transaction_id = Some(TransactionId([1; 16]));
    let options = WriteOptions { transaction_id, ..create_options(WriteMode::Script) };
    for expected_lsn in [1, 3] {
        let device = volume.open_device(MemoryStore::default(), |client| client);
        assert_eq!(device.execute(&format_increment(1), &[], &options).unwrap().lsn, 2);
        let Some(Operation::Exchange(exchange)) = device.link.take_operations().pop() else {
            panic!("the last request carries the write");
        };
        assert_eq!(exchange.writes[0].reference.created_lsn, Some(expected_lsn));
        volume.admin.collect_garbage(&volume.name).unwrap();
        volume.commit_sql(&format_increment(2));
    }
    assert_eq!(volume.read_verified(&format_visits_query(1)), 1.into());
}

#[test]
fn restored_backup_with_an_expired_snapshot_learns_that_its_write_was_committed() {
    let volume = create_volume_without_retention();
    let device = volume.create_device();
    let id = device.queue_sql(&format_increment(1), WriteMode::Checked);
    let restored = volume.copy_device(&device);
    device.sync().unwrap();
    expire_old_snapshots(&volume);
    let report = restored.sync().unwrap();
    assert_eq!((report.committed[0].0, report.refused), (id, vec![]));
    assert_eq!(restored.read_value(&format_visits_query(1)), 1.into());
}

#[test]
fn late_request_for_a_recording_does_not_refuse_a_recorded_write() {
    let volume = create_volume_without_retention();
    let device = volume.create_device();
    let transaction_id = Some(TransactionId([1; 16]));
    let options = WriteOptions { transaction_id, ..create_options(WriteMode::Checked) };
    volume.commit_sql(&format_increment(2000));
    expire_old_snapshots(&volume);
    // Nobody receives the reply to a late duplicate.
    device.link.set_fault(Fault::CutAfter(0));
    assert!(device.execute(&format_increment(1), &[], &options).unwrap_err().is_queued);
    let device = volume.create_device().download_all();
    device.set_offline(true);
    device.execute(&format_increment(1), &[], &options).unwrap();
    device.set_offline(false);
    assert_eq!(device.sync().unwrap().refused, []);
    assert_eq!(volume.read_verified(&format_visits_query(1)), 1.into());
}

#[test]
fn expired_snapshot_is_reported_and_the_next_sync_keeps_pages_and_outbox() {
    let volume = create_volume_without_retention();
    let device = volume.create_device();
    let sql = "SELECT count(detail) FROM job WHERE owner = 1";
    device.read_value(sql);
    device.queue_sql(&format_increment(1), WriteMode::Checked);
    device.queue_sql(&format_increment(1500), WriteMode::Checked);
    volume.commit_sql(&format_increment(2000));
    expire_old_snapshots(&volume);
    let script = parse_script(&format_visits_query(1100), &[]);
    let error = device.query_script(&script, ReadOptions { confirmed_only: true }).unwrap_err();
    assert_eq!(error.kind, ErrorKind::SnapshotExpired);

    let report = device.sync().unwrap();
    assert_eq!(report.committed.len(), 1);
    assert_eq!(report.refused[0].error.as_ref().unwrap().kind, ErrorKind::SnapshotExpired);
    assert!(report.statistics.pages_fetched <= 2, "{report:?}");
    assert_eq!(device.query(sql, &[]).unwrap().statistics.pages_fetched, 0);
}

#[test]
fn supplied_id_that_was_refused_for_an_expired_snapshot_commits_once_after_a_sync() {
    let volume = create_volume_without_retention();
    for (index, mode) in MODES.into_iter().enumerate() {
        let sql = format_increment(500 * (index as u32 + 1));
        let transaction_id = Some(TransactionId([index as u8; 16]));
        let options = WriteOptions { transaction_id, ..create_options(WriteMode::Checked) };
        let device = volume.create_device();
        volume.commit_sql(&format_increment(2000));
        expire_old_snapshots(&volume);
        let error = device.execute(&sql, &[], &options).unwrap_err();
        assert_eq!((error.kind, device.list_outbox()), (ErrorKind::SnapshotExpired, vec![]));

        let lsn = device.sync().unwrap().snapshot.id.lsn;
        for device in [device, volume.create_device()] {
            let result = device.execute(&sql, &[], &options.clone().with_mode(mode)).unwrap();
            assert_eq!((result.lsn, device.list_outbox()), (lsn + 1, vec![]), "{mode:?}");
        }
    }
    assert_eq!(
        volume.read_verified("SELECT sum(visits) FROM job WHERE id IN (500, 1000, 1500)"),
        3.into()
    );
}

#[test]
fn writes_that_are_reported_as_blocked_do_not_follow_the_repetition_of_a_supplied_id() {
    let volume = create_volume_without_retention();
    let transaction_id = Some(TransactionId([1; 16]));
    let options = WriteOptions { transaction_id, ..create_options(WriteMode::Checked) };
    let device = volume.create_device();
    volume.commit_sql(&format_increment(2000));
    expire_old_snapshots(&volume);
    device.execute(&format_increment(1), &[], &options).unwrap_err();

    let (device, script) =
        (volume.create_device().download_all(), parse_script(&format_increment(1), &[]));
    device.link.set_fault(Fault::BlackHole);
    let first = device.submit_script(&script, &options).unwrap();
    let second = device.submit_script(&script, &create_options(WriteMode::Checked)).unwrap();
    device.set_offline(true);
    device.link.set_fault(Fault::None);
    device.set_offline(false);
    device.sync().unwrap();
    assert_eq!(first.wait().unwrap_err().kind, ErrorKind::SnapshotExpired);
    assert_eq!(second.wait().unwrap_err().kind, ErrorKind::Blocked);
    device.sync().unwrap();
    assert_eq!(volume.read_verified(&format_visits_query(1)), 0.into());
}

#[test]
fn copy_of_a_directory_does_not_release_the_lease_of_its_original() {
    let volume = Volume::create(JOBS_SQL);
    let directory = tempfile::tempdir().unwrap();
    let client = Client::connect(&volume.cluster.get_client_config().unwrap()).unwrap();
    let open = |name| client.open_replica(&volume.name, directory.path().join(name)).unwrap();
    let lsn = open("original").sync().unwrap().snapshot.id.lsn;
    std::fs::create_dir(directory.path().join("copy")).unwrap();
    for file in std::fs::read_dir(directory.path().join("original")).unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), directory.path().join("copy").join(file.file_name())).unwrap();
    }
    let options = create_options(WriteMode::Script);
    let count_leases_after_two_syncs = |name| {
        (0..2).for_each(|_| _ = open(name).sync().unwrap());
        let leases = volume.admin.list_leases(&volume.name).unwrap();
        leases.iter().filter(|lease| lease.lsn == lsn).count()
    };
    open("copy").execute(&format_increment(1), &[], &options).unwrap();
    assert_eq!(count_leases_after_two_syncs("copy"), 1);
    assert_eq!(count_leases_after_two_syncs("original"), 0);
}

#[test]
fn large_commit_resumes_and_a_stale_one_is_refused_before_its_upload() {
    let volume = Volume::create(JOBS_SQL);
    let sql = "INSERT INTO job (detail) VALUES (randomblob(6000000))";
    let count_chunks = |device: &Device| {
        let operations = device.link.take_operations();
        operations.iter().filter(|operation| matches!(operation, Operation::Stage(_))).count()
    };
    let (device, loser) = (volume.create_device(), volume.create_device());
    device.link.set_policy(|operation| match operation {
        Operation::Stage(chunk) if chunk.index >= 60 => Fault::CutAfter(0),
        _ => Fault::None,
    });
    device.execute(sql, &[], &WriteOptions::default()).unwrap_err();
    let restarted = volume.copy_device(&device);
    assert_eq!(restarted.sync().unwrap().committed.len(), 1);
    assert!((1..=33).contains(&count_chunks(&restarted)));
    assert_eq!(restarted.store.copy_files()["spill"].len(), 0);

    let error = loser.execute(sql, &[], &WriteOptions::default()).unwrap_err();
    assert_eq!(error.kind, ErrorKind::StaleSnapshot);
    assert_eq!(count_chunks(&loser), 0);
    assert_eq!(volume.read_verified("SELECT max(length(detail)) FROM job"), 6_000_000.into());
}

/// The edge case "Large VACUUM", at a size that spills.
#[test]
fn vacuum_on_a_full_disk_changes_nothing_and_frees_its_space() {
    let volume = Volume::create(&JOBS_SQL.replace("2000", "40000"));
    let device = volume.create_device().download_all();
    device.execute("DELETE FROM job WHERE id % 3 = 0", &[], &WriteOptions::default()).unwrap();
    let before = device.sync().unwrap().snapshot;
    device.store.set_full(true);
    let error = device.execute("VACUUM", &[], &WriteOptions::default()).unwrap_err();
    assert_eq!((error.kind, device.list_outbox()), (ErrorKind::Io, vec![]));
    assert_eq!(device.store.copy_files()["spill"].len(), 0);

    device.store.set_full(false);
    assert_eq!(device.execute("VACUUM", &[], &WriteOptions::default()).unwrap().lsn, 3);
    assert!(device.sync().unwrap().snapshot.page_count < before.page_count);
    assert_eq!(volume.read_verified("SELECT count(*) FROM job"), 26_667.into());
}

#[test]
fn directory_is_locked_while_open_and_keeps_the_outbox() {
    let volume = Volume::create(JOBS_SQL);
    let directory = tempfile::tempdir().unwrap();
    let client = Arc::new(Client::connect(&volume.cluster.get_client_config().unwrap()).unwrap());
    let open = || client.open_replica(&volume.name, directory.path().join("a/replica"));
    let replica = open().unwrap();
    assert_eq!(open().unwrap_err().kind, ErrorKind::ReplicaLocked);
    let script = parse_script(&format_increment(1), &[]);
    drop(replica.queue_script(&script, &create_options(WriteMode::Script)).unwrap());
    drop(replica);
    assert_eq!(open().unwrap().sync().unwrap().committed.len(), 1);
}

#[test]
fn syncs_behind_an_undecided_write_hold_a_bounded_number_of_leases() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    device.queue_sql(&format_increment(1), WriteMode::Script);
    device.link.set_fault(Fault::HideOutcomes);
    for _ in 0..30 {
        assert_eq!(device.sync().unwrap_err().kind, ErrorKind::Io);
    }
    let lease_count = volume.admin.list_leases(&volume.name).unwrap().len();
    assert!(lease_count < 15, "{lease_count} leases");

    device.link.set_fault(Fault::None);
    assert_eq!(device.sync().unwrap().committed.len(), 1);
    assert_eq!(device.read_value(&format_visits_query(1)), 1.into());
}
