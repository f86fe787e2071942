//! A supplied transaction id whose first attempt was refused with `SnapshotExpired`.

use lazypage_client::{ErrorKind, TransactionId, WriteMode, WriteOptions};

use crate::{
    faults::{create_volume_without_retention, expire_old_snapshots},
    support::*,
};

/// Returns a device whose increment of job 1 has had that refusal, and the options of that write.
fn create_expired_attempt(volume: &Volume) -> (Device, WriteOptions) {
    let transaction_id = Some(TransactionId([1; 16]));
    let options = WriteOptions { transaction_id, ..create_options(WriteMode::Checked) };
    let device = volume.create_device();
    volume.commit_sql(&format_increment(2000));
    expire_old_snapshots(volume);
    device.set_offline(true);
    device.execute(&format_increment(1), &[], &options).unwrap();
    device.set_offline(false);
    let refused = device.sync().unwrap().refused;
    assert_eq!(refused[0].error.as_ref().unwrap().kind, ErrorKind::SnapshotExpired);
    (device, options)
}

#[test]
fn repetitions_after_an_expired_snapshot_apply_the_write_once() {
    let volume = create_volume_without_retention();
    let (device, options) = create_expired_attempt(&volume);
    let (id, sql) = (options.transaction_id.unwrap(), format_increment(1));
    device.discard_write(id).unwrap();
    let commit_lsn = device.execute(&sql, &[], &options).unwrap().lsn;
    for mode in MODES {
        let options = options.clone().with_mode(mode);
        assert_eq!(volume.create_device().execute(&sql, &[], &options).unwrap().lsn, commit_lsn);

        let other = volume.create_device().download_all();
        other.set_offline(true);
        other.execute(&sql, &[], &options).unwrap();
        other.set_offline(false);
        let refused = other.sync().unwrap().refused;
        assert_eq!(refused[0].error.as_ref().unwrap().kind, ErrorKind::SnapshotExpired);
        let force = other.watch_write(other.force_write(id).unwrap()).unwrap();
        assert_eq!(force.wait().unwrap().lsn, commit_lsn, "{mode:?}");
    }
    assert_eq!(volume.read_verified(&format_visits_query(1)), 1.into());
}
