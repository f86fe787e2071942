//! Writes of one replica that repeat a discarded one.

use lazypage_client::{ErrorKind, TransactionId, WriteMode, WriteOptions, parse_script};

use crate::support::{JOBS_SQL, Volume, create_options, format_increment, format_visits_query};

#[test]
fn discarded_stale_write_with_a_supplied_id_is_never_applied() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    let transaction_id = Some(TransactionId([7; 16]));
    let options = WriteOptions { transaction_id, ..create_options(WriteMode::Strict) };
    let script = parse_script(&format_increment(1), &[]);
    drop(device.queue_script(&script, &options).unwrap());
    volume.commit_sql(&format_increment(2));
    device.discard_write(device.sync().unwrap().refused[0].transaction_id).unwrap();
    for expected in [ErrorKind::TransactionIdReused, ErrorKind::Blocked] {
        assert_eq!(device.execute_script(&script, &options).unwrap_err().kind, expected);
        device.sync().unwrap();
    }
    assert_eq!(volume.read_verified(&format_visits_query(1)), 0.into());
}
