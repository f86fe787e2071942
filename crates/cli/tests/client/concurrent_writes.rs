//! Writes of one replica that overlap in time, or that repeat a discarded one.

use std::{sync::mpsc, time::Duration};

use lazypage_client::{
    ErrorKind, MemoryStore, TransactionId, WriteMode, WriteOptions, parse_script,
};

use crate::{
    link::Fault,
    support::{JOBS_SQL, Volume, create_options, format_increment, format_visits_query},
};

#[test]
fn queued_write_precedes_a_strict_write_that_waits_for_pages() {
    let volume = Volume::create(JOBS_SQL);
    let timeout = Duration::from_secs(600);
    let device = volume.open_device(MemoryStore::default(), |it| it.with_timeout(timeout));
    device.read_value(&format_visits_query(1));
    let (sender, requests) = mpsc::channel();
    device.link.set_policy(move |_| {
        _ = sender.send(());
        Fault::ReplaceReply(ErrorKind::Unavailable)
    });
    std::thread::scope(|scope| {
        let sql = "UPDATE job SET visits = 10 * visits + 2 WHERE id IN (1, 1500)";
        let write = scope.spawn(|| device.execute(sql, &[], &create_options(WriteMode::Strict)));
        requests.recv().unwrap();
        device.queue_sql(&format_increment(1), WriteMode::Checked);
        assert!(!write.is_finished());
        device.link.set_fault(Fault::None);
        write.join().unwrap().unwrap();
    });
    assert_eq!(device.list_states(), []);
    assert_eq!(volume.read_verified(&format_visits_query(1)), 12.into());
}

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
