//! Conflicts by row and column, and their resolution.

mod discards;
mod results;
mod rows;
mod superseded;

use lazypage_client::{
    ColumnConflict, ErrorKind, Resolution, RowCause, RowConflict, Value, WriteConflict, WriteMode,
    WriteOptions, WriteState, params,
};
use lazypage_core::wire::Operation;

use crate::{link::Fault, support::*};

const SCHEMA_SQL: &str = "
    CREATE TABLE job (id INTEGER PRIMARY KEY, status TEXT, hours INTEGER, note TEXT);
    CREATE TABLE event (id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job, text TEXT);
    CREATE TABLE setting (name TEXT PRIMARY KEY, value) WITHOUT ROWID;
    INSERT INTO job VALUES (1, 'open', 0, ''), (2, 'open', 0, '');";
const JOB_SQL: &str = "SELECT status || ',' || hours || ',' || note FROM job WHERE id = 1";

/// Queues `edits` on a new device, commits `rival_sql` from another, and syncs the first.
fn run_race(
    schema_sql: &str,
    mode: WriteMode,
    edits: &[&str],
    rival_sql: &str,
) -> (Volume, Device) {
    let volume = Volume::create(schema_sql);
    let device = volume.create_device().download_all();
    edits.iter().for_each(|sql| _ = device.queue_sql(sql, mode));
    volume.commit_sql(rival_sql);
    device.sync().unwrap();
    (volume, device)
}

/// Like [`run_race`], for `strict` writes whose rowids are not final.
fn run_native_race(schema_sql: &str, edits: &[&str], rival_sql: &str) -> (Volume, Device) {
    let volume = Volume::create(schema_sql);
    let device = volume.create_device().download_all();
    edits.iter().for_each(|sql| _ = device.queue_native_sql(sql));
    volume.commit_sql(rival_sql);
    device.sync().unwrap();
    (volume, device)
}

fn get_only_conflict(device: &Device) -> WriteConflict {
    let [conflict] = device.list_conflicts().unwrap().try_into().unwrap();
    conflict
}

/// Returns the rows of `conflict` without the discardable ones, which `discards.rs` covers.
fn list_differing_rows(conflict: &WriteConflict) -> Vec<RowConflict> {
    conflict.rows.iter().filter(|row| row.cause != RowCause::Discardable).cloned().collect()
}

fn resolve_and_sync(device: &Device, resolution: &Resolution) {
    let token = get_only_conflict(device).token.to_string().parse().unwrap();
    device.resolve_conflict(&token, resolution).unwrap();
    assert_eq!(device.sync().unwrap().refused, []);
}

#[test]
fn edits_of_one_value_are_one_conflict_and_each_resolution_keeps_the_other_changes() {
    let edits = [
        "UPDATE job SET status = 'on site', note = 'gate' WHERE id = 1; \
         INSERT INTO event (job_id, text) VALUES (1, 'arrived')",
        "UPDATE job SET hours = 2 WHERE id = 1",
        "UPDATE job SET status = 'done' WHERE id = 1",
        "UPDATE job SET note = note || ' code' WHERE id = 1",
    ];
    let merged = Resolution::Values(vec![("status".into(), "review".into())]);
    for mode in [WriteMode::Checked, WriteMode::Strict] {
        for (resolution, expected) in [
            (Resolution::KeepMine, "done,2,gate code"),
            (Resolution::KeepTheirs, "cancelled,2,gate code"),
            (merged.clone(), "review,2,gate code"),
        ] {
            let rival_sql = "UPDATE job SET status = 'cancelled' WHERE id = 1";
            let (volume, device) = run_race(SCHEMA_SQL, mode, &edits, rival_sql);
            let conflict = get_only_conflict(&device);
            let [row] = &conflict.rows[..] else { panic!("{conflict:?}") };
            assert_eq!((&row.table[..], &row.key[0].1), ("job", &1.into()));
            let [base, mine, theirs] = ["open", "done", "cancelled"].map(Value::from);
            assert_eq!(row.columns, [ColumnConflict { name: "status".into(), base, mine, theirs }]);
            assert_eq!(conflict.blocked_ids.len(), if mode == WriteMode::Strict { 3 } else { 2 });

            device.resolve_conflict(&conflict.token, &resolution).unwrap();
            device.set_offline(true);
            assert_eq!(device.read_value(JOB_SQL), expected.into(), "{mode:?}");
            let device = volume.copy_device(&device);
            assert_eq!(device.sync().unwrap().refused, []);
            assert_eq!(volume.read_verified(JOB_SQL), expected.into(), "{mode:?}");
            assert_eq!(volume.read_verified("SELECT count(*) FROM event"), 1.into());
        }
    }
}

#[test]
fn row_that_is_deleted_and_inserted_again_keeps_its_unlisted_columns() {
    const DELETE_SQL: &str = "DELETE FROM item WHERE id = 1";
    const INSERT_SQL: &str = "INSERT INTO item VALUES (1, 9, 'mine')";
    let upsert_sql = format!("{INSERT_SQL} ON CONFLICT DO UPDATE SET value = value + 1");
    let sequences: [&[&str]; 4] = [
        &[DELETE_SQL, INSERT_SQL],
        &[DELETE_SQL, &upsert_sql],
        &[DELETE_SQL, "INSERT INTO item VALUES (1, 8, 'mine')", "UPDATE item SET value = 9"],
        &[DELETE_SQL, "INSERT INTO item VALUES (1, 8, 'first')", DELETE_SQL, INSERT_SQL],
    ];
    for key_type in ["INT", "INTEGER"] {
        let schema_sql = format!(
            "CREATE TABLE item (id {key_type} PRIMARY KEY, value, stamp);
             INSERT INTO item VALUES (1, 6, 'base');"
        );
        for edits in sequences {
            for (resolution, expected) in
                [(Resolution::KeepTheirs, "9,theirs"), (Resolution::KeepMine, "9,mine")]
            {
                let rival_sql = "UPDATE item SET stamp = 'theirs'";
                let (volume, device) = run_race(&schema_sql, WriteMode::Checked, edits, rival_sql);
                device.resolve_conflict(&get_only_conflict(&device).token, &resolution).unwrap();
                // The UPDATE has seen a replaced value in a row with a hidden rowid, as after a REPLACE.
                if !device.sync().unwrap().refused.is_empty() {
                    assert_eq!((key_type, edits.len()), ("INT", 3));
                    resolve_and_sync(&device, &Resolution::KeepMine);
                }
                let found = volume.read_verified("SELECT value || ',' || stamp FROM item");
                assert_eq!(found, expected.into(), "{key_type} {edits:?}");
            }
        }
    }
}

#[test]
fn keep_mine_never_overwrites_a_value_that_was_not_shown() {
    let edits = ["UPDATE job SET hours = hours + 2 WHERE id = 1"];
    let set_hours = |hours| format!("UPDATE job SET hours = {hours} WHERE id = 1");
    let (volume, device) = run_race(SCHEMA_SQL, WriteMode::Checked, &edits, &set_hours(5));
    let get_theirs = |conflict: &WriteConflict| conflict.rows[0].columns[0].theirs.clone();

    let shown = get_only_conflict(&device);
    volume.commit_sql(&set_hours(6));
    device.sync().unwrap();
    let error = device.resolve_conflict(&shown.token, &Resolution::KeepMine).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Conflict);

    let shown = get_only_conflict(&device);
    assert_eq!(get_theirs(&shown), 6.into());
    device.resolve_conflict(&shown.token, &Resolution::KeepMine).unwrap();
    volume.commit_sql(&set_hours(7));
    assert_eq!(device.sync().unwrap().refused.len(), 1);
    assert_eq!(get_theirs(&get_only_conflict(&device)), 7.into());

    resolve_and_sync(&device, &Resolution::KeepMine);
    assert_eq!(volume.read_verified(JOB_SQL), "open,2,".into());
}

#[test]
fn resolved_insert_keeps_the_rowid_that_a_blocked_write_names() {
    let volume = Volume::create(SCHEMA_SQL);
    let device = volume.create_device().download_all();
    device.set_offline(true);
    let sql = "UPDATE job SET status = 'split' WHERE id = 1; \
               INSERT INTO job (status) VALUES ('follow-up') RETURNING id";
    let job_id = device.execute(sql, &[], &WriteOptions::default()).unwrap().rows.rows.remove(0);
    let sql = "INSERT INTO event (job_id, text) VALUES (?, 'created')";
    device.execute(sql, &job_id, &WriteOptions::default()).unwrap();
    volume.commit_sql(
        "UPDATE job SET status = 'x' WHERE id = 1; INSERT INTO job (status) VALUES ('y')",
    );
    device.set_offline(false);
    device.sync().unwrap();
    assert_eq!(device.list_states(), [WriteState::Refused, WriteState::Blocked]);

    resolve_and_sync(&device, &Resolution::KeepTheirs);
    let sql = "SELECT status FROM event JOIN job ON job.id = job_id";
    assert_eq!(volume.read_verified(sql), "follow-up".into());
}

#[test]
fn deletions_and_inserts_of_one_key_are_resolved() {
    const ROWS_SQL: &str = "SELECT coalesce((SELECT status FROM job WHERE id = 1), 'none') \
                            || coalesce((SELECT value FROM setting), '')";
    let (update, delete) =
        ("UPDATE job SET status = 'x' WHERE id = 1", "DELETE FROM job WHERE id = 1");
    let inserts = ["'a'", "'b'"].map(|it| format!("INSERT INTO setting VALUES ('unit', {it})"));
    for (edit, rival_sql, resolution, expected) in [
        (delete, update, Resolution::KeepMine, "none"),
        (delete, update, Resolution::KeepTheirs, "x"),
        (delete, delete, Resolution::KeepMine, "none"),
        (update, delete, Resolution::KeepTheirs, "none"),
        (&inserts[0], &inserts[1], Resolution::KeepMine, "opena"),
        (&inserts[0], &inserts[1], Resolution::KeepTheirs, "openb"),
    ] {
        let (volume, device) = run_race(SCHEMA_SQL, WriteMode::Checked, &[edit], rival_sql);
        let conflict = get_only_conflict(&device);
        let row = &conflict.rows[0];
        assert_eq!(
            [row.is_deleted_by_me, row.is_deleted_by_them],
            [edit, rival_sql].map(|it| it == delete)
        );
        if (edit, rival_sql) == (update, delete) {
            let error =
                device.resolve_conflict(&conflict.token, &Resolution::KeepMine).unwrap_err();
            assert_eq!(error.kind, ErrorKind::InvalidArgument);
        }
        resolve_and_sync(&device, &resolution);
        assert_eq!(volume.read_verified(ROWS_SQL), expected.into(), "{edit}, {resolution:?}");
    }
}

#[test]
fn conflict_in_a_trigger_is_resolved_and_the_trigger_runs_once() {
    let schema_sql = format!(
        "{SCHEMA_SQL} CREATE TRIGGER count_edit AFTER UPDATE OF status, note ON job BEGIN
             UPDATE job SET hours = hours + 1 WHERE id = NEW.id; END;"
    );
    let edits = ["UPDATE job SET status = 'done' WHERE id = 1"];
    let rival_sql = "UPDATE job SET note = 'late' WHERE id = 1";
    let (volume, device) = run_race(&schema_sql, WriteMode::Checked, &edits, rival_sql);
    let [base, mine, theirs] = [0, 2, 1].map(Value::from);
    let expected = [ColumnConflict { name: "hours".into(), base, mine, theirs }];
    assert_eq!(get_only_conflict(&device).rows[0].columns, expected);
    resolve_and_sync(&device, &Resolution::KeepMine);
    assert_eq!(volume.read_verified(JOB_SQL), "done,2,late".into());
}

#[test]
fn edits_that_read_the_same_changed_row_are_one_conflict() {
    let edits = [2, 5].map(|hours| {
        format!("SELECT * FROM job WHERE id = 1; UPDATE job SET hours = {hours} WHERE id = 1")
    });
    for (resolution, expected) in [(Resolution::KeepMine, "x,5,"), (Resolution::KeepTheirs, "x,0,")]
    {
        let rival_sql = "UPDATE job SET status = 'x' WHERE id = 1";
        let (volume, device) =
            run_race(SCHEMA_SQL, WriteMode::Checked, &[&edits[0], &edits[1]], rival_sql);
        resolve_and_sync(&device, &resolution);
        assert_eq!(volume.read_verified(JOB_SQL), expected.into());
    }
}

#[test]
fn write_that_violates_a_constraint_stays_listed_until_it_is_given_up() {
    let schema_sql = format!("{SCHEMA_SQL} CREATE UNIQUE INDEX event_by_text ON event (text);");
    let sql = "INSERT INTO event (text) VALUES ('once')";
    let (_volume, device) = run_race(&schema_sql, WriteMode::Checked, &[sql], sql);
    let result = device.resolve_conflict(&get_only_conflict(&device).token, &Resolution::KeepMine);
    assert_eq!(result.unwrap_err().kind, ErrorKind::InvalidArgument);
    device.sync().unwrap();
    let cause = get_only_conflict(&device).error.conflict.unwrap();
    assert_eq!(cause.kind, lazypage_client::ConflictKind::ConstraintChanged);
    resolve_and_sync(&device, &Resolution::KeepTheirs);
}

#[test]
fn resolution_overwrites_nothing_that_its_conflict_did_not_show() {
    let schema_sql = format!(
        "{SCHEMA_SQL} CREATE TABLE tag (job_id REFERENCES job ON DELETE CASCADE);
         CREATE TABLE code (name UNIQUE ON CONFLICT REPLACE, value); CREATE VIRTUAL TABLE search USING fts5(text);"
    );
    let (edit, rival) =
        ("UPDATE job SET status = 'mine' WHERE id = 1", "UPDATE job SET status = 'x' WHERE id = 1");
    for (first_edit, rival_sql, unchanged_sql, expected) in [
        (
            "DELETE FROM job WHERE id = 2",
            "INSERT INTO tag VALUES (2)",
            "SELECT count(*) FROM tag",
            1,
        ),
        (
            "INSERT INTO code VALUES ('a', 1)",
            "INSERT INTO code VALUES ('a', 2)",
            "SELECT value FROM code",
            2,
        ),
        (
            "INSERT INTO tag SELECT hours + 1 FROM job WHERE id = 2",
            "UPDATE job SET hours = 1 WHERE id = 2",
            "SELECT count(*) FROM tag",
            0,
        ),
    ] {
        for resolution in [Resolution::KeepMine, Resolution::KeepTheirs] {
            let (edits, both_sql) =
                (format!("{first_edit}; {edit}"), format!("{rival_sql}; {rival}"));
            let (_volume, device) = run_race(&schema_sql, WriteMode::Checked, &[&edits], &both_sql);
            assert_eq!(get_only_conflict(&device).rows.len(), 2, "{first_edit}");

            let (volume, device) = run_race(&schema_sql, WriteMode::Checked, &[&edits], rival);
            device.resolve_conflict(&get_only_conflict(&device).token, &resolution).unwrap();
            volume.commit_sql(rival_sql);
            assert_eq!(device.sync().unwrap().refused.len(), 1, "{first_edit}");
            assert_eq!(volume.read_verified(unchanged_sql), expected.into(), "{first_edit}");
        }
    }

    let edits = format!("INSERT INTO search VALUES ('a'); {edit}; INSERT INTO search VALUES ('b')");
    let (volume, device) = run_race(&schema_sql, WriteMode::Checked, &[&edits], rival);
    resolve_and_sync(&device, &Resolution::KeepTheirs);
    let sql = "SELECT status || (SELECT count(*) FROM search) FROM job WHERE id = 1";
    assert_eq!(volume.read_verified(sql), "x2".into());
}

#[test]
fn blocked_write_keeps_its_read_token() {
    let volume = Volume::create(SCHEMA_SQL);
    let device = volume.create_device().download_all();
    device.set_offline(true);
    device.queue_sql("UPDATE job SET status = 'a' WHERE id = 1", WriteMode::Checked);
    let screen = device.query("SELECT hours FROM job WHERE id = 2", &[]).unwrap();
    let sql = "UPDATE job SET status = 'b', note = 'job 2 is idle' WHERE id = 1";
    device.execute(sql, &[], &WriteOptions::based_on(screen.read_token)).unwrap();
    volume.commit_sql("UPDATE job SET status = 'x', hours = id - 1");
    device.set_offline(false);
    device.sync().unwrap();
    let shown = get_only_conflict(&device);
    assert_eq!(shown.rows[1].columns[0].theirs, 1.into());
    volume.commit_sql("UPDATE job SET hours = 7 WHERE id = 2");
    device.sync().unwrap();
    let error = device.resolve_conflict(&shown.token, &Resolution::KeepMine).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Conflict);
    device.resolve_conflict(&get_only_conflict(&device).token, &Resolution::KeepMine).unwrap();
    volume.commit_sql("UPDATE job SET hours = 8 WHERE id = 2");
    device.sync().unwrap();
    assert_eq!(volume.read_verified(JOB_SQL), "a,0,".into());
    assert_eq!(get_only_conflict(&device).rows[0].columns[0].theirs, 8.into());
    resolve_and_sync(&device, &Resolution::KeepMine);
    assert_eq!(volume.read_verified(JOB_SQL), "b,0,job 2 is idle".into());
}

#[test]
fn row_whose_rowid_was_reused_is_shown_as_deleted() {
    let edits = ["SELECT * FROM job WHERE id = 2; UPDATE job SET status = 'done' WHERE id = 2"];
    let rival_sql =
        "DELETE FROM job WHERE id = 2; INSERT INTO job VALUES (NULL, 'open', 0, 'other')";
    let (_volume, device) = run_race(SCHEMA_SQL, WriteMode::Checked, &edits, rival_sql);
    assert!(get_only_conflict(&device).rows[0].is_deleted_by_them);

    let hold_sql = "UPDATE job SET status = 'hold' WHERE id = 2";
    let (volume, device) = run_race(SCHEMA_SQL, WriteMode::Checked, &edits, hold_sql);
    volume.commit_sql(&rival_sql.replace("open", "hold"));
    device.sync().unwrap();
    device.resolve_conflict(&get_only_conflict(&device).token, &Resolution::KeepMine).unwrap();
    device.sync().unwrap();
    assert!(get_only_conflict(&device).rows[0].is_deleted_by_them);
    assert_eq!(volume.read_verified("SELECT status FROM job WHERE id = 2"), "hold".into());
}

#[test]
fn replaced_row_is_listed_with_its_values_and_keep_mine_applies_the_writes_to_it() {
    let schema_sql = format!(
        "{SCHEMA_SQL} CREATE VIEW job_view AS SELECT * FROM job;
        CREATE TRIGGER update_job INSTEAD OF UPDATE ON job_view
        BEGIN UPDATE job SET hours = NEW.hours WHERE id = OLD.id; END;"
    );
    let edits = [
        "UPDATE job_view SET hours = 10 WHERE id = 2",
        "UPDATE job SET hours = hours + 1 WHERE id = 2",
    ];
    let rival_sql =
        "DELETE FROM job WHERE id = 2; INSERT INTO job VALUES (NULL, 'open', 7, 'other')";
    let (volume, device) = run_race(&schema_sql, WriteMode::Checked, &edits, rival_sql);
    let conflict = get_only_conflict(&device);
    let [row] = &conflict.rows[..] else { panic!("{conflict:?}") };
    assert!(row.is_replaced && row.is_deleted_by_them && row.is_inserted_by_them);
    let [base, mine, theirs] = [0, 11, 7].map(Value::from);
    assert_eq!(row.columns, [ColumnConflict { name: "hours".into(), base, mine, theirs }]);
    resolve_and_sync(&device, &Resolution::KeepMine);
    assert_eq!(
        volume.read_verified("SELECT hours || note FROM job WHERE id = 2"),
        "11other".into()
    );
}

#[test]
fn retry_in_a_recreated_volume_compares_whole_rows() {
    let volume = Volume::create(SCHEMA_SQL);
    let device = volume.create_device().download_all();
    let id = device.queue_sql("UPDATE job SET status = 'done' WHERE id = 2", WriteMode::Checked);
    volume.admin.delete_volume(&volume.name).unwrap();
    volume.import_database(&SCHEMA_SQL.replace("''", "'other'"));
    device.sync().unwrap_err();
    device.sync().unwrap();
    device.retry_write(id).unwrap();
    assert_eq!(device.sync().unwrap().refused[0].error.as_ref().unwrap().kind, ErrorKind::Conflict);
}

#[test]
fn write_that_may_name_the_rowid_of_a_refused_strict_insert_is_blocked_until_that_is_reported() {
    for (mode, is_queued_first) in MODES.into_iter().flat_map(|mode| [(mode, false), (mode, true)])
    {
        let volume = Volume::create(SCHEMA_SQL);
        let device = volume.create_device().download_all();
        device.queue_native_sql("INSERT INTO job (status) VALUES ('mine')");
        volume.commit_sql("INSERT INTO job (status) VALUES ('theirs')");
        if !is_queued_first {
            device.sync_before_write(&[]).unwrap();
            device.query("SELECT * FROM job, event", &[]).unwrap();
        }
        device.queue_sql("INSERT INTO event (job_id) VALUES (3)", mode);
        device.sync().unwrap();
        assert_eq!(device.list_states(), [WriteState::Refused, WriteState::Blocked], "{mode:?}");
        assert_eq!(volume.read_verified("SELECT count(*) FROM event"), 0.into());

        device.queue_sql("INSERT INTO event (job_id) VALUES (3)", mode);
        assert_eq!(device.sync().unwrap().committed.len(), 1, "{mode:?}");
    }
}

#[test]
fn keep_theirs_retries_a_strict_write_that_is_only_stale() {
    let edits = ["UPDATE job SET hours = 2 WHERE id = 1"];
    let (volume, device) =
        run_race(SCHEMA_SQL, WriteMode::Strict, &edits, "UPDATE job SET note = 'x'");
    resolve_and_sync(&device, &Resolution::KeepTheirs);
    assert_eq!(volume.read_verified(JOB_SQL), "open,2,x".into());
}

#[test]
fn strict_insert_whose_rowid_is_taken_never_gives_its_child_to_another_row() {
    let edits = [
        "INSERT INTO job (status) VALUES ('mine')",
        "INSERT INTO event (job_id, text) VALUES (3, 'for mine')",
    ];
    let rival_sql = "INSERT INTO job (status) VALUES ('theirs')";
    let (volume, device) = run_native_race(SCHEMA_SQL, &edits, rival_sql);
    let error = device.force_write(device.list_outbox()[1].transaction_id).unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidArgument);
    let result = device.resolve_conflict(&get_only_conflict(&device).token, &Resolution::KeepMine);
    assert_eq!(result.unwrap_err().kind, ErrorKind::InvalidArgument);
    device.sync().unwrap();
    for write in device.list_outbox() {
        device.force_write(write.transaction_id).unwrap();
    }
    assert_eq!(device.sync().unwrap().refused.len(), 2);
    let sql = "SELECT status || (SELECT count(*) FROM event) FROM job WHERE id = 3";
    assert_eq!(volume.read_verified(sql), "theirs0".into());
}

#[test]
fn colliding_insert_is_not_merged_after_a_native_rowid_has_moved() {
    let schema_sql =
        "CREATE TABLE job (id INTEGER PRIMARY KEY); CREATE TABLE report (key PRIMARY KEY, author)";
    let sql = "INSERT INTO job DEFAULT VALUES; INSERT INTO report VALUES (hex(last_insert_rowid() + 7), 'me')";
    let (volume, device) = run_native_race(schema_sql, &[sql], &sql.replace("'me'", "'them'"));
    let result = device.resolve_conflict(&get_only_conflict(&device).token, &Resolution::KeepMine);
    assert_eq!(result.unwrap_err().kind, ErrorKind::InvalidArgument);
    device.sync().unwrap();
    assert_eq!(volume.read_verified("SELECT group_concat(author) FROM report"), "them".into());
}

#[test]
fn queued_strict_write_has_final_rowids_and_consecutive_numbers() {
    let schema_sql = "CREATE TABLE lazypage_sequential_table (name TEXT PRIMARY KEY);
        INSERT INTO lazypage_sequential_table VALUES ('ticket');
        CREATE TABLE job (id INTEGER PRIMARY KEY); CREATE TABLE ticket (id INTEGER PRIMARY KEY, job_id)";
    let sql =
        "INSERT INTO job DEFAULT VALUES; INSERT INTO ticket (job_id) VALUES (last_insert_rowid())";
    for (rival_table, expected_number) in [(None, 1), (Some("job"), 1), (Some("ticket"), 2)] {
        let volume = Volume::create(schema_sql);
        let device = volume.create_device().download_all();
        device.queue_sql(sql, WriteMode::Strict);
        let job_id = device.query("SELECT id FROM job", &[]).unwrap().rows.rows[0][0].clone();
        rival_table
            .inspect(|table| volume.commit_sql(&format!("INSERT INTO {table} DEFAULT VALUES")));
        if !device.sync().unwrap().refused.is_empty() {
            resolve_and_sync(&device, &Resolution::KeepMine);
        }
        let query = format!(
            "SELECT ticket.id FROM ticket JOIN job ON job.id = job_id WHERE job_id = {job_id}"
        );
        assert_eq!(volume.read_verified(&query), expected_number.into());
        assert_ne!(job_id, 1.into());
    }
}

#[test]
fn corrections_on_one_screen_conflict_only_with_other_devices() {
    for (mode, is_offline) in MODES.into_iter().flat_map(|mode| [(mode, false), (mode, true)]) {
        let volume = Volume::create(SCHEMA_SQL);
        let device = volume.create_device().download_all();
        let screen = device.query("SELECT hours FROM job WHERE id = 1", &[]).unwrap();
        let options = WriteOptions::based_on(screen.read_token).with_mode(mode);
        let set_hours = |device: &Device, hours: i64| {
            device.execute("UPDATE job SET hours = ? WHERE id = 1", params![hours], &options)
        };
        device.set_offline(is_offline);
        [2, 0, 3].into_iter().for_each(|hours| _ = set_hours(&device, hours).unwrap());

        let device = volume.copy_device(&device);
        assert_eq!(device.sync().unwrap().refused, [], "{mode:?}");
        set_hours(&device, 4).unwrap();
        volume.commit_sql("UPDATE job SET hours = 9 WHERE id = 1");
        device.sync().unwrap();
        assert_eq!(set_hours(&device, 5).unwrap_err().kind, ErrorKind::Conflict, "{mode:?}");
    }
}

const CASCADE_SQL: &str = "
    CREATE TABLE job (id INTEGER PRIMARY KEY, status TEXT);
    CREATE TABLE note (id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job ON DELETE CASCADE);
    INSERT INTO job VALUES (1, 'open'), (2, 'open');";

#[test]
fn keep_mine_never_deletes_a_row_that_was_committed_after_the_listing() {
    let insert_sql = "INSERT INTO note (job_id) VALUES (1)";
    for (edit, rival_sql, note_count) in [
        ("DELETE FROM job WHERE id = 1", insert_sql, 0),
        ("DELETE FROM job WHERE id = 1", "UPDATE job SET status = 'done' WHERE id = 1", 0),
        // It deletes only the row that the device saw.
        ("DELETE FROM note WHERE job_id = 1", insert_sql, 2),
    ] {
        let schema_sql = format!("{CASCADE_SQL} {insert_sql}");
        let (volume, device) = run_race(&schema_sql, WriteMode::Checked, &[edit], rival_sql);
        let shown = get_only_conflict(&device);
        volume.commit_sql(insert_sql);
        device.sync().unwrap();
        let error = device.resolve_conflict(&shown.token, &Resolution::KeepMine).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Conflict, "{edit}");
        resolve_and_sync(&device, &Resolution::KeepMine);
        assert_eq!(volume.read_verified("SELECT count(*) FROM note"), note_count.into(), "{edit}");
    }
}

#[test]
fn copy_of_a_replica_is_told_committed_only_for_the_same_resolution() {
    let edits = ["UPDATE job SET status = 'done', hours = hours + 2 WHERE id = 1"];
    let rival_sql = "UPDATE job SET status = 'cancelled' WHERE id = 1";
    let set_status = |status: &str| Resolution::Values(vec![("status".into(), status.into())]);
    for mode in [WriteMode::Checked, WriteMode::Strict] {
        let (volume, device) = run_race(SCHEMA_SQL, mode, &edits, rival_sql);
        let resolutions =
            [set_status("review"), set_status("review"), set_status("void"), Resolution::KeepMine];
        let copies = resolutions.map(|resolution| {
            let copy = volume.copy_device(&device);
            copy.resolve_conflict(&get_only_conflict(&copy).token, &resolution).unwrap();
            copy
        });
        let refusal_counts = copies.map(|copy| copy.sync().unwrap().refused.len());
        assert_eq!(refusal_counts, [0, 0, 1, 1], "{mode:?}");
        assert_eq!(volume.read_verified(JOB_SQL), "review,2,".into(), "{mode:?}");
    }
}

#[test]
fn dependent_that_is_being_cancelled_is_told_committed_only_for_its_own_resolution() {
    // The edits fill more than one exchange.
    let format_edit = |index| {
        format!("UPDATE job SET status = '{index}' /* {} */ WHERE id = 1", "x".repeat(9000))
    };
    let edits: Vec<_> = (0..9).map(format_edit).collect();
    let edits: Vec<_> = edits.iter().map(String::as_str).collect();
    let rival_sql = "UPDATE job SET status = 'cancelled' WHERE id = 1";
    let (volume, device) = run_race(SCHEMA_SQL, WriteMode::Checked, &edits, rival_sql);
    // A new process has no write window yet, so it sends all edits at once.
    let device = volume.copy_device(&device);
    let id = device.retry_write(get_only_conflict(&device).transaction_id).unwrap();
    device.link.take_operations();
    device.link.set_policy(move |operation| match operation {
        Operation::Exchange(exchange) if exchange.writes[0].reference.id == id => Fault::None,
        _ => Fault::BlackHole,
    });
    device.watch_write(id).unwrap().wait().unwrap_err();
    assert!(device.link.take_operations().len() > 1, "the last edit has its own exchange");
    assert_eq!(device.list_states().last(), Some(&WriteState::Queued));

    let [first, second] = ["review", "void"].map(|status| {
        let copy = volume.copy_device(&device);
        let resolution = Resolution::Values(vec![("status".into(), status.into())]);
        copy.resolve_conflict(&get_only_conflict(&copy).token, &resolution).unwrap();
        copy
    });
    // The servers have refused the edits of the first exchange under their ids.
    while !first.sync().unwrap().refused.is_empty() {
        first.retry_write(first.list_conflicts().unwrap()[0].transaction_id).unwrap();
    }
    assert_eq!(second.sync().unwrap().committed, []);
    assert_eq!(volume.read_verified(JOB_SQL), "review,0,".into());
}

#[test]
fn copy_that_keeps_mine_is_not_told_that_a_forced_write_is_its_own() {
    let edits = ["UPDATE job SET hours = hours + 2 WHERE id = 1"];
    let (volume, device) =
        run_race(SCHEMA_SQL, WriteMode::Checked, &edits, "UPDATE job SET hours = 5");
    let (copy, conflict) = (volume.copy_device(&device), get_only_conflict(&device));
    device.force_write(conflict.transaction_id).unwrap();
    device.sync().unwrap();
    copy.resolve_conflict(&conflict.token, &Resolution::KeepMine).unwrap();
    assert_eq!(copy.sync().unwrap().committed, []);
    assert_eq!(
        (copy.list_states(), copy.list_conflicts()),
        (vec![WriteState::Unknown], Ok(vec![]))
    );
    copy.retry_write(copy.list_outbox()[0].transaction_id).unwrap();
    assert_eq!(copy.sync().unwrap().committed, []);
    assert_eq!(volume.read_verified(JOB_SQL), "open,7,".into());
}
