//! Offline writes: queueing, conflicts, blocking and retrying.

use lazypage_client::{
    ErrorKind, ReadOptions, Value, WriteMode, WriteOptions, WriteState, WriteStatus, params,
    parse_script,
};
use lazypage_core::wire::Operation;

use crate::{link::Fault, support::*};

const EDIT_SQL: &str = "UPDATE job SET status = 'done' WHERE id = 1";
const STATUS_SQL: &str = "SELECT status FROM job WHERE id = 1";

#[test]
fn offline_edit_survives_a_restart_and_commits_beside_another_job() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    let screen = device.query(STATUS_SQL, &[]).unwrap();
    device.set_offline(true);
    let result = device.execute(EDIT_SQL, &[], &WriteOptions::based_on(screen.read_token)).unwrap();
    assert_eq!(result.status, WriteStatus::Queued);
    volume.commit_sql("UPDATE job SET status = 'moved' WHERE id = 2");

    let device = volume.copy_device(&device);
    device.set_offline(true);
    let screen = device.query(STATUS_SQL, &[]).unwrap();
    assert_eq!((&screen.rows.rows[0][0], screen.view.included_write_count), (&"done".into(), 1));
    let confirmed =
        device.query_script(&parse_script(STATUS_SQL, &[]), ReadOptions { confirmed_only: true });
    assert_eq!(confirmed.unwrap().rows.rows, [[Value::from("open")]]);
    assert_eq!(device.link.take_operations(), []);

    device.set_offline(false);
    assert_eq!(device.sync().unwrap().committed[0].0, result.transaction_id.unwrap());
    assert_eq!(device.link.take_operations().len(), 1, "one exchange uploads and syncs");
    let statuses = volume.read_verified("SELECT group_concat(status) FROM job WHERE id <= 2");
    assert_eq!(statuses, "done,moved".into());
}

/// The edge cases "Stuck after conflict" and "Silent drop".
#[test]
fn loser_keeps_its_edit_and_commits_again() {
    for rival_sql in
        ["UPDATE job SET status = 'moved' WHERE id = 1", "DELETE FROM job WHERE id = 1"]
    {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        let id = device.queue_sql(EDIT_SQL, WriteMode::Checked);
        volume.commit_sql(rival_sql);
        assert_eq!(device.sync().unwrap().snapshot.id.lsn, 2);

        let device = volume.copy_device(&device);
        let [refused] = &device.sync().unwrap().refused[..] else { panic!("one write is refused") };
        let error = refused.error.as_ref().unwrap();
        assert_eq!((refused.transaction_id, error.kind), (id, ErrorKind::Conflict));
        assert!(!error.conflict.as_ref().unwrap().expected.rows.is_empty());
        assert_eq!(refused.script.as_ref().unwrap().statements[0].sql, EDIT_SQL);

        let id = device.retry_write(id).unwrap();
        assert_eq!(device.sync().unwrap().refused.len(), 1, "a retry keeps its expectations");
        device.execute(&format_increment(2), &[], &WriteOptions::default()).unwrap();
        device.discard_write(id).unwrap();
        assert_eq!(device.list_outbox(), []);
        assert_eq!(
            volume.read_verified("SELECT count(*) FROM job WHERE status = 'done'"),
            0.into()
        );
    }
}

#[test]
fn refusal_blocks_dependent_writes_until_it_is_forced() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    let first = device.queue_sql(EDIT_SQL, WriteMode::Checked);
    let sql = "UPDATE job SET status = upper(status) WHERE id = 1";
    let dependent = device.queue_sql(sql, WriteMode::Checked);
    device.queue_sql(&format_increment(1), WriteMode::Checked);
    device.queue_sql(&format_increment(2), WriteMode::Checked);
    volume.commit_sql("UPDATE job SET status = 'moved' WHERE id = 1");
    assert_eq!(device.sync().unwrap().committed.len(), 2);
    assert_eq!(device.list_states(), [WriteState::Refused, WriteState::Blocked]);

    device.force_write(first).unwrap();
    device.retry_write(dependent).unwrap();
    assert_eq!(device.sync().unwrap().refused, []);
    let sql = "SELECT group_concat(status || visits) FROM job WHERE id <= 2";
    assert_eq!(volume.read_verified(sql), "DONE1,open1".into());
}

#[test]
fn queued_writes_of_one_device_never_conflict_with_each_other() {
    for mode in MODES {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        let sql = format!("{}; INSERT INTO note VALUES (NULL, 1, 'visit')", format_increment(1));
        (0..300).for_each(|_| _ = device.queue_sql(&sql, mode));
        if mode != WriteMode::Strict {
            volume.commit_sql("INSERT INTO note VALUES (NULL, 2, 'other')");
        }
        let device = volume.copy_device(&device);
        assert_eq!(device.read_value(&format_visits_query(1)), 300.into());
        assert_eq!(device.sync().unwrap().committed.len(), 300, "{mode:?}");
        assert_eq!(device.read_value(&format_visits_query(1)), 300.into());
    }
}

#[test]
fn stale_strict_write_stays_and_is_retried_as_a_checked_one() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    let id = device.queue_sql(EDIT_SQL, WriteMode::Strict);
    device.queue_sql(&format_increment(1), WriteMode::Strict);
    (3..6).for_each(|job_id| _ = device.queue_sql(&format_increment(job_id), WriteMode::Strict));
    volume.commit_sql(&format_increment(2));
    let report = device.sync().unwrap();
    assert_eq!(report.refused[0].error.as_ref().unwrap().kind, ErrorKind::StaleSnapshot);
    assert_eq!(device.list_states()[1..], [WriteState::Blocked; 4]);
    device.retry_write(id).unwrap();
    assert_eq!(device.sync().unwrap().committed.len(), 5);
    assert_eq!(
        volume.read_verified("SELECT status || visits FROM job WHERE id = 1"),
        "done1".into()
    );
}

#[test]
fn write_without_resident_pages_is_checked_against_the_snapshot_it_was_queued_on() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    device.read_value(STATUS_SQL);
    device.set_offline(true);
    let error = device.execute(&format_visits_query(1000), &[], &WriteOptions::default());
    assert_eq!(error.unwrap_err().kind, ErrorKind::NotResident);
    for job_id in [1000, 2000, 2000] {
        device.execute(&format_increment(job_id), &[], &WriteOptions::default()).unwrap();
    }
    assert_eq!(device.query(STATUS_SQL, &[]).unwrap_err().kind, ErrorKind::NotResident);
    volume.commit_sql(&format_increment(1000));

    let device = volume.copy_device(&device);
    assert_eq!(device.sync().unwrap().committed.len(), 2);
    let operations = device.link.take_operations();
    assert!(matches!(operations[..], [Operation::Exchange(_)]), "one exchange records them too");
    assert_eq!(device.list_states(), [WriteState::Refused]);
    assert_eq!(volume.read_verified("SELECT sum(visits) FROM job"), 3.into());
}

#[test]
fn writes_without_resident_pages_block_their_dependents_and_can_be_retried() {
    // The longer outbox does not fit one exchange, and is recorded before it is sent.
    for filler_count in [0, 300] {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device();
        let id = device.queue_sql(&format_increment(1000), WriteMode::Checked);
        (0..=filler_count)
            .for_each(|_| _ = device.queue_sql(&format_increment(2000), WriteMode::Checked));
        device.queue_sql(&format_increment(1000), WriteMode::Checked);
        volume.commit_sql(&format_increment(1000));
        assert_eq!(device.sync().unwrap().committed.len(), filler_count + 1);
        assert_eq!(device.list_states(), [WriteState::Refused, WriteState::Blocked]);
        let operations = device.link.take_operations();
        assert_eq!(
            operations.iter().any(|it| matches!(it, Operation::Fetch { .. })),
            filler_count > 0
        );

        volume.commit_sql("UPDATE job SET visits = 0 WHERE id = 1000");
        device.retry_write(id).unwrap();
        assert_eq!(device.sync().unwrap().committed.len(), 2);
        assert_eq!(volume.read_verified(&format_visits_query(1000)), 2.into());
    }
}

#[test]
fn rowid_that_the_application_saw_never_means_another_row() {
    // With `is_sent`, the insert may have been applied before the application sees its rowid.
    for (mode, is_sent) in MODES.into_iter().flat_map(|mode| [(mode, false), (mode, true)]) {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        device.queue_sql("INSERT INTO job (owner, status) VALUES (999, 'mine')", mode);
        volume.commit_sql("INSERT INTO job (owner, status) VALUES (998, 'theirs')");
        if is_sent {
            device.link.set_fault(Fault::CutAfter(0));
            device.sync().unwrap_err();
            // The cut also hides a reply such as `Overloaded`, after which nothing is applied.
            let get_head_lsn = || volume.admin.get_volume_info(&volume.name).unwrap().head.id.lsn;
            while mode != WriteMode::Strict && get_head_lsn() == 2 {
                device.sync().unwrap_err();
            }
            device.link.set_fault(Fault::None);
        }
        device.set_offline(true);
        let job_id = device.read_value("SELECT id FROM job WHERE owner = 999");
        let note_sql = "INSERT INTO note VALUES (NULL, ?, 'for mine')";
        device.execute(note_sql, params![job_id], &create_options(mode)).unwrap();
        device.set_offline(false);

        let report = device.sync().unwrap();
        assert_eq!(report.refused.is_empty(), mode != WriteMode::Strict, "{mode:?}");
        let note_count = volume.read_verified("SELECT count(*) FROM note");
        assert_eq!(note_count, (mode != WriteMode::Strict).into());
        let sql = "SELECT count(*) FROM note JOIN job ON job.id = job_id WHERE status <> 'mine'";
        assert_eq!(volume.read_verified(sql), 0.into(), "{mode:?}");
    }
}

#[test]
fn write_that_names_the_rowid_of_a_discarded_insert_is_applied_only_by_force_and_if_that_is_final()
{
    for (insert_mode, note_mode) in MODES.into_iter().flat_map(|it| MODES.map(|other| (it, other)))
    {
        if note_mode == WriteMode::Strict && insert_mode != WriteMode::Strict {
            continue;
        }
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        device.set_offline(true);
        let insert_sql = "INSERT INTO job (owner) VALUES (999)";
        let insert_id = match insert_mode {
            WriteMode::Strict => device.queue_native_sql(insert_sql),
            _ => device.queue_sql(insert_sql, insert_mode),
        };
        let job_id = device.read_value("SELECT id FROM job WHERE owner = 999");
        device.queue_sql(&format!("INSERT INTO note (job_id) VALUES ({job_id})"), note_mode);
        device.discard_write(insert_id).unwrap();
        device.set_offline(false);
        let note_id = device.sync().unwrap().refused[0].transaction_id;
        let note_id = device.retry_write(note_id).unwrap();
        assert_eq!(device.sync().unwrap().committed, [], "{insert_mode:?}, {note_mode:?}");
        // The next insert gets the rowid of a strict one.
        let is_final = insert_mode != WriteMode::Strict;
        let error_kind = device.force_write(note_id).err().map(|error| error.kind);
        assert_eq!(error_kind, (!is_final).then_some(ErrorKind::InvalidArgument));
        assert_eq!(device.sync().unwrap().committed.len(), usize::from(is_final));
    }
}

#[test]
fn queued_write_survives_a_schema_change() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    device.queue_sql(EDIT_SQL, WriteMode::Checked);
    volume.commit_sql("ALTER TABLE job ADD COLUMN due; CREATE INDEX job_by_status ON job (status)");
    assert_eq!(device.sync().unwrap().committed.len(), 1);
    assert_eq!(
        device.read_value("SELECT id FROM job WHERE status = 'done' AND due IS NULL"),
        1.into()
    );
}

#[test]
fn read_counts_the_withdrawn_writes_that_it_does_not_show() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    device.set_offline(true);
    let insert_id = device.queue_sql("INSERT INTO job (owner) VALUES (999)", WriteMode::Checked);
    let job_id = device.read_value("SELECT id FROM job WHERE owner = 999");
    device.queue_sql(&format!("INSERT INTO note VALUES (5, {job_id}, '')"), WriteMode::Checked);
    device.discard_write(insert_id).unwrap();
    let read_counts = || {
        let result = device.query("SELECT * FROM note", &[]).unwrap();
        (result.rows.rows.len(), result.view.included_write_count, result.view.missing_write_count)
    };
    assert_eq!(read_counts(), (0, 0, 1));

    // Once the outbox has shown that note 5 is withdrawn, a new write cannot mean that row.
    assert!(device.list_outbox()[0].error.is_some());
    device.queue_sql("INSERT INTO note VALUES (5, 1, '')", WriteMode::Checked);
    assert_eq!(read_counts(), (1, 1, 1));
}

#[test]
fn write_that_a_read_has_shown_is_not_recorded_without_an_earlier_one() {
    for is_shown in [false, true] {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device();
        let first_id =
            device.queue_sql("UPDATE job SET status = 'paused' WHERE id = 1", WriteMode::Checked);
        let copy_sql =
            "INSERT INTO note (job_id) SELECT id FROM job WHERE id = 1 AND status = 'open'";
        device.queue_sql(copy_sql, WriteMode::Checked);
        if is_shown {
            assert_eq!(device.read_value("SELECT count(*) FROM note"), 0.into());
        }
        let device = volume.copy_device(&device);
        device.discard_write(first_id).unwrap();
        assert_eq!(device.sync().unwrap().refused.len(), usize::from(is_shown));
        assert_eq!(volume.read_verified("SELECT count(*) FROM note"), (!is_shown).into());
    }
}
