//! Writes without a named mode that stay queued after their call has failed.

use lazypage_client::{ErrorKind, TransactionId, WriteMode, WriteOptions, WriteState};

use crate::{
    link::Fault,
    support::{Device, JOBS_SQL, Volume, create_options, format_increment, format_visits_query},
};

/// Runs `sql` online, and leaves it queued without a request having arrived.
fn leave_queued(device: &Device, sql: &str, options: &WriteOptions) -> TransactionId {
    device.link.set_fault(Fault::BlackHole);
    device.link.take_operations();
    let error = std::thread::scope(|scope| {
        let count = device.get_status().queued_write_count;
        let call = scope.spawn(|| device.execute(sql, &[], options).unwrap_err());
        crate::support::wait_until("the write", || device.get_status().queued_write_count > count);
        device.set_offline(true);
        call.join().unwrap()
    });
    device.set_offline(false);
    device.link.set_fault(Fault::None);
    assert!(error.is_queued, "{error}");
    error.transaction_id.unwrap()
}

#[test]
fn timed_out_default_writes_commit_in_order_after_another_commit() {
    for has_other_commit in [false, true] {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        let ids = [
            leave_queued(&device, &format_increment(1), &WriteOptions::default()),
            leave_queued(&device, &format_increment(1), &WriteOptions::default()),
            device.queue_sql(&format_increment(1), WriteMode::Checked),
            device.queue_sql(&format_increment(2), WriteMode::Script),
        ];
        if has_other_commit {
            volume.commit_sql(&format_increment(3));
        }
        // Each copy stands for a restart. The second one finds the outcomes of the first.
        for copy in [volume.copy_device(&device), volume.copy_device(&device)] {
            let report = copy.sync().unwrap();
            assert_eq!(report.refused, []);
            assert_eq!(Vec::from_iter(report.committed.iter().map(|(id, _)| *id)), ids);
            assert!(report.committed.is_sorted_by_key(|(_, snapshot)| snapshot.lsn));
            assert_eq!(copy.read_value(&format_visits_query(1)), 3.into());
        }
        assert_eq!(volume.read_verified(&format_visits_query(1)), 3.into());
    }
}

#[test]
fn timed_out_write_is_refused_if_its_row_has_changed_or_it_names_strict() {
    let strict = create_options(WriteMode::Strict);
    for (options, other_job_id, kind) in
        [(WriteOptions::default(), 1, ErrorKind::Conflict), (strict, 2, ErrorKind::StaleSnapshot)]
    {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        leave_queued(&device, "UPDATE job SET visits = 7 WHERE id = 1", &options);
        device.queue_sql(&format_increment(1), WriteMode::Checked);
        volume.commit_sql(&format_increment(other_job_id));
        let refused = device.sync().unwrap().refused;
        assert_eq!(refused[0].error.as_ref().unwrap().kind, kind);
        assert_eq!(device.list_states(), [WriteState::Refused, WriteState::Blocked]);
        assert_eq!(volume.read_verified("SELECT sum(visits) FROM job"), 1.into());
    }
}
