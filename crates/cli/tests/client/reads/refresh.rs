//! A sync also refreshes a few held pages that no learned query reads.

use lazypage_client::{ErrorKind, Value, WriteMode, parse_script};

use crate::support::*;

/// The rows of different `index` are on different leaves.
fn compute_job_id(index: u32) -> u32 {
    100 + 50 * index
}

/// Syncs a device that holds `page_count` leaves of no learned query, after `commit_count` commits
/// have changed each. Returns how many of those leaves it can then read offline.
fn count_refreshed_leaves(page_count: u32, commit_count: i64) -> usize {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    let job_ids = Vec::from_iter((0..page_count).map(compute_job_id));
    let update_sql = Vec::from_iter(job_ids.iter().map(|id| format_increment(*id))).join(";");
    device.read_value(&format_visits_query(1));
    device.dry_run_write(&parse_script(&update_sql, &[]), WriteMode::Checked).unwrap();
    (0..commit_count).for_each(|_| volume.commit_sql(&update_sql));
    device.link.take_operations();
    device.sync().unwrap();
    assert_eq!(device.link.take_operations().len(), 1);
    device.set_offline(true);
    let is_resident = |id: &&u32| match device.query(&format_visits_query(**id), &[]) {
        Ok(result) => {
            assert_eq!(result.rows.rows, [[Value::Integer(commit_count)]]);
            true
        }
        Err(error) if error.kind == ErrorKind::NotResident => false,
        Err(error) => panic!("{error}"),
    };
    job_ids.iter().filter(is_resident).count()
}

#[test]
fn few_changed_pages_are_refreshed_after_several_commits() {
    assert_eq!(count_refreshed_leaves(5, 8), 5);
}

#[test]
fn no_page_is_refreshed_after_few_commits_or_if_many_have_changed() {
    assert_eq!([count_refreshed_leaves(5, 7), count_refreshed_leaves(13, 8)], [0, 0]);
}
