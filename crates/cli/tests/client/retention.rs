//! The end of leases and of outcome records, as a device sees it.

use std::time::{Duration, Instant};

use futures::TryStreamExt;
use lazypage_client::{ErrorKind, WriteMode, WriteState};
use lazypage_cluster::{ClusterOptions, Tuning};
use lazypage_core::{
    transport::{CallOptions, Transport},
    wire::{Envelope, Frame, Request, VolumeRef},
};

use crate::{link::Fault, support::*};

const TIMEOUT: Duration = Duration::from_secs(120);

#[test]
fn delayed_sync_requests_leave_no_lease_after_their_release() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    device.link.set_fault(Fault::CutAfter(0));
    device.sync().unwrap_err();
    device.link.set_fault(Fault::None);
    let delayed_operations = device.link.take_operations();
    assert_eq!(delayed_operations.len(), 2);
    // The first sync releases the abandoned attempt, and the second the replica's first lease.
    device.sync().unwrap();
    device.sync().unwrap();
    let list_lease_ids = || {
        let leases = volume.admin.list_leases(&volume.name).unwrap();
        leases.iter().map(|lease| lease.lease_id).collect::<Vec<_>>()
    };
    let expected_ids = list_lease_ids();

    let token = volume.cluster.get_client_config().unwrap().token;
    for operation in delayed_operations {
        let volume = VolumeRef { name: volume.name.clone(), id: None };
        let envelope =
            Envelope { token: token.clone(), request: Request::Volume { volume, operation } };
        let frames = device.link.start_call(envelope, CallOptions::new(TIMEOUT));
        let frames: Vec<_> = futures::executor::block_on(frames.try_collect()).unwrap();
        assert!(frames.iter().any(|frame| matches!(frame, Frame::Snapshot(_))));
    }
    assert_eq!(list_lease_ids(), expected_ids);
}

#[test]
fn write_older_than_the_outcome_records_is_unknown_and_not_applied() {
    let period = Duration::from_secs(3);
    let tuning =
        Tuning { retention: period, lease: period, outcome_retention: period, ..Tuning::default() };
    let cluster = start_cluster(ClusterOptions { tuning, ..ClusterOptions::for_tests() });
    let volume = Volume::create_on(cluster, JOBS_SQL);
    let (device, sleeper) = (volume.create_device(), volume.create_device());
    let committed_id = device.queue_sql(&format_increment(1), WriteMode::Script);
    let unsent_id = sleeper.queue_sql(&format_increment(2), WriteMode::Script);
    let backup = volume.copy_device(&device);
    assert_eq!(device.sync().unwrap().committed.len(), 1);
    volume.commit_sql(&format_increment(3));

    let deadline = Instant::now() + TIMEOUT;
    // The log omits a commit before its record is deleted, and a record still answers a retry.
    while volume.admin.list_commits(&volume.name, None, 10).unwrap().len() > 1
        || device.find_outcome(committed_id).unwrap().is_some()
    {
        assert!(Instant::now() < deadline, "the record of LSN 2 did not expire");
        std::thread::sleep(Duration::from_millis(200));
        volume.admin.collect_garbage(&volume.name).unwrap();
    }
    for (device, id) in [(&backup, committed_id), (&sleeper, unsent_id)] {
        // A second sync must not send the write again with a newer creation LSN.
        for _ in 0..2 {
            let report = device.sync().unwrap();
            assert_eq!((report.snapshot.id.lsn, report.committed.len()), (3, 0));
        }
        let [write] = &device.list_outbox()[..] else { panic!("the write stays in the outbox") };
        assert_eq!((write.transaction_id, write.state), (id, WriteState::Unknown));
        assert_eq!(write.error.as_ref().unwrap().kind, ErrorKind::OutcomeUnknown);
    }
    assert_eq!(
        volume.read_verified("SELECT group_concat(id || '=' || visits) FROM job WHERE id < 4"),
        "1=1,2=0,3=1".into()
    );
}

#[test]
fn restore_undoes_a_bulk_update_and_strands_no_outbox() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    let ids = [(1, WriteMode::Checked), (2, WriteMode::Script)]
        .map(|(job_id, mode)| device.queue_sql(&format_increment(job_id), mode));
    volume.commit_sql("UPDATE job SET visits = 100");
    let leases = volume.admin.list_leases(&volume.name).unwrap();
    assert!(leases[0].lsn == 1 && leases[0].held_bytes > 500_000, "{leases:?}");

    volume.admin.restore_volume(&volume.name, 1, 2, None).unwrap();
    let report = device.sync().unwrap();
    assert!(report.committed.iter().map(|(id, _)| id).eq(&ids), "{report:?}");
    assert_eq!((report.was_reset, report.snapshot.id.lsn), (false, 5));
    assert_eq!(volume.read_verified("SELECT sum(visits) FROM job"), 2.into());
}
