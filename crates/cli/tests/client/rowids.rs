//! A write that names a provisional rowid never applies without the insert that showed it.

use lazypage_client::{
    ErrorKind, Script, TransactionId, Value, WriteMode, WriteOptions, WriteState, parse_script,
};
use lazypage_core::wire::Operation;

use crate::{link::Fault, support::*};

const INSERT_SQL: &str = "INSERT INTO job (owner, status) VALUES (999, 'mine')";
const RIVAL_SQL: &str = "INSERT INTO job (owner, status) VALUES (998, 'theirs')";
const ROWID_SQL: &str = "SELECT id FROM job WHERE owner = 999";

fn create_note(job_id: &Value) -> Script {
    parse_script("INSERT INTO note VALUES (NULL, ?, 'for mine')", std::slice::from_ref(job_id))
}

fn count_notes(volume: &Volume) -> Value {
    volume.read_verified("SELECT count(*) FROM note")
}

/// Returns an offline device that has queued an insert and shown its rowid, without the pages of
/// the table `note` unless `has_all_pages`.
fn show_provisional_rowid(
    volume: &Volume,
    mode: WriteMode,
    has_all_pages: bool,
) -> (Device, TransactionId, Value) {
    let device = volume.create_device();
    if has_all_pages {
        device.download_volume(|_, _| true).unwrap();
    }
    device.begin_write(&Default::default()).unwrap().execute(INSERT_SQL, &[]).unwrap();
    device.read_value("SELECT count(*) FROM job WHERE owner = 999");
    device.set_offline(true);
    let id = device.queue_sql(INSERT_SQL, mode);
    let job_id = device.read_value(ROWID_SQL);
    (device, id, job_id)
}

fn list_mode_pairs() -> impl Iterator<Item = (WriteMode, WriteMode)> {
    MODES.into_iter().flat_map(|first| MODES.map(|second| (first, second)))
}

#[test]
fn rowid_of_a_submitted_strict_insert_is_pinned() {
    for mode in MODES {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        volume.commit_sql(RIVAL_SQL);
        device.link.set_fault(Fault::BlackHole);
        let options = create_options(WriteMode::Strict);
        let insert = device.submit_script(&parse_script(INSERT_SQL, &[]), &options).unwrap();
        device.set_offline(true);
        let note = create_note(&device.read_value(ROWID_SQL));
        let note = device.queue_script(&note, &create_options(mode)).unwrap();
        device.link.set_fault(Fault::None);
        device.set_offline(false);
        assert_eq!(insert.wait().unwrap_err().kind, ErrorKind::StaleSnapshot);
        device.sync().unwrap();
        device.retry_write(note.get_transaction_id().unwrap()).unwrap();
        assert_eq!(device.sync().unwrap().refused.len(), 1, "{mode:?}");
        assert_eq!(count_notes(&volume), 0.into(), "{mode:?}");
    }
}

#[test]
fn write_that_names_the_rowid_of_a_refused_insert_is_blocked_until_that_is_reported() {
    for (insert_mode, note_mode) in list_mode_pairs() {
        let volume = Volume::create(JOBS_SQL);
        let (device, _, job_id) = show_provisional_rowid(&volume, insert_mode, true);
        volume.commit_sql(RIVAL_SQL);
        device.set_offline(false);
        // This uploads the insert, without a report of its refusal.
        device.execute_script(&create_note(&7.into()), &create_options(WriteMode::Script)).unwrap();
        assert_eq!(device.get_status().refused_write_count, 1);
        let options = create_options(note_mode);
        let error = device.execute_script(&create_note(&job_id), &options).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Blocked, "{insert_mode:?} {note_mode:?}");
        assert_eq!(count_notes(&volume), 1.into());

        assert_eq!(device.sync().unwrap().refused.len(), 1);
        let restarted = volume.copy_device(&device);
        restarted.execute_script(&create_note(&job_id), &options).unwrap();
        assert_eq!(count_notes(&volume), 2.into());
    }
}

#[test]
fn write_without_resident_pages_is_not_retried_once_its_insert_is_discarded_or_forced() {
    let cases = list_mode_pairs().filter(|(_, mode)| *mode != WriteMode::Strict);
    for ((insert_mode, note_mode), is_forced) in
        cases.flat_map(|pair| [(pair, false), (pair, true)])
    {
        let volume = Volume::create(JOBS_SQL);
        let (device, id, job_id) = show_provisional_rowid(&volume, insert_mode, false);
        let note = device.queue_script(&create_note(&job_id), &create_options(note_mode)).unwrap();
        assert_eq!(device.query(ROWID_SQL, &[]).unwrap().view.missing_write_count, 1);
        volume.commit_sql(RIVAL_SQL);
        device.set_offline(false);
        device.sync().unwrap();
        assert_eq!(device.list_states(), [WriteState::Refused, WriteState::Blocked]);

        let device = volume.copy_device(&device);
        if is_forced {
            device.force_write(id).unwrap();
        } else {
            device.discard_write(id).unwrap();
        }
        // A write that has no expectations cannot be retried at all.
        let _ = device.retry_write(note.get_transaction_id().unwrap());
        assert_eq!(device.sync().unwrap().refused.len(), 1);
        assert_eq!(count_notes(&volume), 0.into(), "{insert_mode:?} {note_mode:?}");
    }
}

#[test]
fn write_without_resident_pages_commits_with_its_insert() {
    for (insert_mode, note_mode) in list_mode_pairs().filter(|(_, mode)| *mode != WriteMode::Strict)
    {
        let volume = Volume::create(JOBS_SQL);
        let (device, _, job_id) = show_provisional_rowid(&volume, insert_mode, false);
        drop(device.queue_script(&create_note(&job_id), &create_options(note_mode)).unwrap());
        device.set_offline(false);
        assert_eq!(device.sync().unwrap().committed.len(), 2, "{insert_mode:?} {note_mode:?}");
    }
}

/// Returns an offline device, and a write that names a rowid which the server has reassigned.
fn show_rowid_of_sent_insert(volume: &Volume) -> (Device, Script) {
    let device = volume.create_device();
    device.begin_write(&Default::default()).unwrap().execute(INSERT_SQL, &[]).unwrap();
    volume.commit_sql(RIVAL_SQL);
    device.link.set_fault(Fault::CutAfter(0));
    device.execute(INSERT_SQL, &[], &create_options(WriteMode::Checked)).unwrap_err();
    device.link.set_fault(Fault::None);
    device.set_offline(true);
    let note = create_note(&device.read_value(ROWID_SQL));
    (device, note)
}

#[test]
fn unreported_reassignment_survives_a_restart() {
    let volume = Volume::create(JOBS_SQL);
    let (device, note) = show_rowid_of_sent_insert(&volume);
    device.set_offline(false);
    device.sync_before_write(&[]).unwrap();

    let restarted = volume.copy_device(&device);
    let result = restarted.execute_script(&note, &WriteOptions::default());
    assert_eq!(count_notes(&volume), 0.into());
    assert_eq!(result.unwrap_err().kind, ErrorKind::Conflict);
    assert_eq!(restarted.sync().unwrap().reassigned_rowids.len(), 1);
    assert_eq!(volume.copy_device(&restarted).sync().unwrap().reassigned_rowids, []);
}

#[test]
fn write_that_names_a_reassigned_rowid_is_refused() {
    for (mode, is_queued) in [(WriteMode::Script, true), (WriteMode::Strict, false)] {
        let volume = Volume::create(JOBS_SQL);
        let (device, note) = show_rowid_of_sent_insert(&volume);
        device.set_offline(is_queued);
        let pending = device.submit_script(&note, &create_options(mode)).unwrap();
        device.set_offline(false);
        assert_eq!(pending.wait().unwrap_err().kind, ErrorKind::Conflict, "{mode:?}");
        assert_eq!(device.sync().unwrap().reassigned_rowids.len(), 1);
        assert_eq!(count_notes(&volume), 0.into(), "{mode:?}");
    }
}

#[test]
fn strict_retry_after_an_expired_snapshot_does_not_apply_to_another_row() {
    let volume = Volume::create(JOBS_SQL);
    let (device, _, job_id) = show_provisional_rowid(&volume, WriteMode::Checked, false);
    volume.commit_sql(RIVAL_SQL);
    device.set_offline(false);
    let mut expiry = Some(Fault::ReplaceReply(ErrorKind::SnapshotExpired));
    device.link.set_policy(move |operation| {
        expiry.take_if(|_| matches!(operation, Operation::Fetch { .. })).unwrap_or(Fault::None)
    });
    let options = WriteOptions { retry: true, ..create_options(WriteMode::Strict) };
    let result = device.execute_script(&create_note(&job_id), &options);
    assert_eq!(count_notes(&volume), 0.into());
    assert_eq!(result.unwrap_err().kind, ErrorKind::Blocked);
}
