//! When a strict retry asks for its reservation.

use lazypage_client::{WriteMode, WriteOptions};
use lazypage_core::wire::Operation;

use crate::{
    link::Fault,
    support::{JOBS_SQL, Volume, create_options, format_increment, format_visits_query},
};

#[test]
fn strict_retry_reserves_first_only_while_other_writers_commit() {
    let volume = Volume::create(JOBS_SQL);
    let (device, sql) = (volume.create_device(), format_increment(1));
    let options = WriteOptions { retry: true, ..WriteOptions::default() };
    let attempt_counts = [true, true, false, true].map(|has_other_commit| {
        if has_other_commit {
            volume.commit_sql(&sql);
        }
        let attempt_count = device.execute(&sql, &[], &options).unwrap().attempt_count;
        device.wait_for_own_writes();
        attempt_count
    });
    assert_eq!(attempt_counts, [2, 1, 1, 2]);
    assert_eq!(volume.read_verified(&format_visits_query(1)), 7.into());
}

#[test]
fn reserved_write_keeps_its_id_when_it_runs_again() {
    let volume = Volume::create(JOBS_SQL);
    let (device, mut other_device) = (volume.create_device(), Some(volume.create_device()));
    let list_ids = |operation: &Operation| match operation {
        Operation::Exchange(exchange) => exchange.writes.iter().map(|it| it.reference.id).collect(),
        _ => Vec::new(),
    };
    // The policy holds up the write and the renewals, until the reservation has expired.
    device.link.set_policy(move |operation| {
        if let Some(other_device) = other_device.take_if(|_| !list_ids(operation).is_empty()) {
            let options = create_options(WriteMode::Script);
            other_device.execute(&format_increment(1), &[], &options).unwrap();
        }
        Fault::None
    });
    let options = WriteOptions { reserve: true, ..create_options(WriteMode::Strict) };
    assert!(device.execute(&format_increment(1), &[], &options).unwrap().attempt_count > 1);
    let ids = Vec::from_iter(device.link.take_operations().iter().flat_map(list_ids));
    assert!(ids.len() > 1 && ids.iter().all(|id| *id == ids[0]), "{ids:?}");
    assert_eq!(volume.read_verified(&format_visits_query(1)), 2.into());
}
