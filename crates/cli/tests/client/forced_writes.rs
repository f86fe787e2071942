//! What a force drops, and what the other copies of its replica are told.

use lazypage_client::{
    ErrorKind, TransactionId, WriteMode, WriteOptions, WriteState, parse_script,
};

use crate::support::*;

/// The note names the rowid that SQLite gives the job in `strict` mode.
const NAMED_INSERT_SQL: &str =
    "INSERT INTO job (owner) VALUES (999); INSERT INTO note (job_id) VALUES (2001)";
const NOTE_OWNER_QUERY: &str = "SELECT sum(owner) FROM note JOIN job ON job.id = job_id";

/// Returns a device whose write `sql` is refused after `other_sql`, and the id of that write. With
/// `has_token`, it is based on a read of job 2.
fn create_refusal(
    volume: &Volume,
    (sql, mode, has_token): (&str, WriteMode, bool),
    other_sql: &str,
) -> (Device, TransactionId) {
    let device = volume.create_device().download_all();
    let token = device.query(&format_visits_query(2), &[]).unwrap().read_token;
    let options = if has_token { WriteOptions::based_on(token) } else { WriteOptions::default() };
    let mut script = parse_script(sql, &[]);
    // It relies on SQLite's own rowids, as an online `strict` write whose request was lost can.
    if sql.contains(NAMED_INSERT_SQL) {
        script.rowids = lazypage_core::script::RowidSource::Native;
    }
    drop(device.queue_script(&script, &options.with_mode(mode)).unwrap());
    volume.commit_sql(other_sql);
    let id = device.sync().unwrap().refused[0].transaction_id;
    (device, id)
}

fn list_error_kinds(device: &Device) -> Vec<(WriteState, ErrorKind)> {
    let refused = device.sync().unwrap().refused.into_iter();
    refused.map(|write| (write.state, write.error.unwrap().kind)).collect()
}

#[test]
fn retry_of_a_write_that_another_copy_has_forced_is_reported_as_forced() {
    let increment = format_increment(1);
    let named_increment = format!("{increment}; {NAMED_INSERT_SQL}");
    for (write, changed_job_id) in [
        ((increment.as_str(), WriteMode::Checked, false), 1),
        ((&increment, WriteMode::Strict, false), 1),
        ((&increment, WriteMode::Script, true), 2),
        ((&named_increment, WriteMode::Strict, false), 1),
        ((NAMED_INSERT_SQL, WriteMode::Strict, true), 2),
    ] {
        let volume = Volume::create(JOBS_SQL);
        let (device, id) = create_refusal(&volume, write, &format_increment(changed_job_id));
        let copy = volume.copy_device(&device);
        copy.force_write(id).unwrap();
        let report = copy.sync().unwrap();
        assert_eq!(report.committed.len(), 1, "{write:?}");

        let forcing_copy = volume.copy_device(&device);
        let retry = device.watch_write(device.retry_write(id).unwrap()).unwrap();
        let retry_report = device.sync().unwrap();
        assert_eq!(retry_report.committed, [], "{write:?}");
        assert_eq!(retry_report.forced, report.committed, "{write:?}");
        assert!(retry.wait().unwrap().is_forced && device.list_outbox().is_empty(), "{write:?}");
        let query = format_visits_query(1);
        assert_eq!(device.read_value(&query), volume.read_verified(&query));

        forcing_copy.force_write(id).unwrap();
        assert_eq!(forcing_copy.sync().unwrap().committed, report.committed, "{write:?}");
        assert_eq!(volume.create_device().sync().unwrap().snapshot, report.snapshot);
    }
}

#[test]
fn force_of_a_write_that_another_copy_has_retried_is_committed() {
    let volume = Volume::create(JOBS_SQL);
    let write = (NAMED_INSERT_SQL, WriteMode::Strict, true);
    let (device, id) = create_refusal(&volume, write, &format_increment(3));
    let [retrying_copy, forcing_copy] = [(); 2].map(|()| volume.copy_device(&device));
    device.retry_write(id).unwrap();
    let committed = device.sync().unwrap().committed;
    assert_eq!(committed.len(), 1);
    retrying_copy.retry_write(id).unwrap();
    forcing_copy.force_write(id).unwrap();
    assert_eq!(retrying_copy.sync().unwrap().committed, committed);
    assert_eq!(forcing_copy.sync().unwrap().committed, committed);
}

#[test]
fn force_drops_the_read_token() {
    for mode in MODES {
        let volume = Volume::create(JOBS_SQL);
        let (device, id) =
            create_refusal(&volume, (&format_increment(1), mode, true), &format_increment(2));
        let id = device.retry_write(id).unwrap();
        assert_eq!(list_error_kinds(&device), [(WriteState::Refused, ErrorKind::Conflict)]);
        device.force_write(id).unwrap();
        assert_eq!(list_error_kinds(&device), [], "{mode:?}");
        assert_eq!(volume.read_verified(&format_visits_query(1)), 1.into());
    }
}

#[test]
fn forced_strict_insert_that_names_its_rowid_overwrites_other_rows_and_keeps_that_rowid() {
    let sql = format!("{}; {}; {NAMED_INSERT_SQL}", format_visits_query(1), format_increment(1));
    for (is_rowid_taken, is_read) in [(false, false), (false, true), (true, false), (true, true)] {
        let volume = Volume::create(JOBS_SQL);
        let (device, id) =
            create_refusal(&volume, (&sql, WriteMode::Strict, false), &format_increment(1));
        device.force_write(id).unwrap();
        if is_read {
            assert_eq!(device.read_value(&format_visits_query(1)), 2.into());
        }
        if is_rowid_taken {
            volume.commit_sql("INSERT INTO job (owner) VALUES (5)");
            assert_eq!(list_error_kinds(&device), [(WriteState::Refused, ErrorKind::Conflict)]);
            assert_eq!(volume.read_verified("SELECT count(*) FROM note"), 0.into());
        } else {
            assert_eq!(list_error_kinds(&device), []);
            assert_eq!(volume.read_verified(NOTE_OWNER_QUERY), 999.into());
            assert_eq!(volume.read_verified(&format_visits_query(1)), 2.into());
        }
    }
}

#[test]
fn force_of_a_write_that_another_copy_has_resolved_applies_nothing() {
    let volume = Volume::create(JOBS_SQL);
    let increment = format_increment(1);
    let (device, id) = create_refusal(&volume, (&increment, WriteMode::Checked, false), &increment);
    let copy = volume.copy_device(&device);
    let values = lazypage_client::Resolution::Values(vec![("visits".into(), 7.into())]);
    copy.resolve_conflict(&copy.list_conflicts().unwrap()[0].token, &values).unwrap();
    copy.sync().unwrap();

    let id = device.force_write(id).unwrap();
    assert_eq!(list_error_kinds(&device), [(WriteState::Unknown, ErrorKind::TransactionIdReused)]);
    assert_eq!(device.force_write(id).unwrap(), id);
    assert_eq!(list_error_kinds(&device), [(WriteState::Unknown, ErrorKind::TransactionIdReused)]);
    assert_eq!(volume.read_verified(&format_visits_query(1)), 7.into());
}
