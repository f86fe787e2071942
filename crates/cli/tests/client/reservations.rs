//! When a strict retry asks for its reservation.

use lazypage_client::WriteOptions;

use crate::support::{JOBS_SQL, Volume, format_increment, format_visits_query};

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
