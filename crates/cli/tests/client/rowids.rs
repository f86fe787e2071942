//! A rowid that a device has shown is the one that commits, or its write is reported.

use lazypage_client::{
    ConflictKind, ErrorKind, Script, Value, WriteMode, WriteState, parse_script,
};

use crate::{link::Fault, support::*};

const QUEUED_MODES: [WriteMode; 2] = [WriteMode::Checked, WriteMode::Script];
const INSERT_SQL: &str = "INSERT INTO job (owner, status) VALUES (999, 'mine')";
const RIVAL_SQL: &str = "INSERT INTO job (owner, status) VALUES (998, 'theirs')";
const ROWID_SQL: &str = "SELECT max(id) FROM job WHERE owner = 999";
const PARENT_SQL: &str = "SELECT group_concat(status) FROM note JOIN job ON job.id = job_id";

fn create_note(job_id: &Value) -> Script {
    parse_script("INSERT INTO note VALUES (NULL, ?, 'for mine')", std::slice::from_ref(job_id))
}

fn commit_rival_inserts(volume: &Volume) {
    for mode in MODES {
        volume.create_device().execute(RIVAL_SQL, &[], &create_options(mode)).unwrap();
    }
}

fn get_integer(value: Value) -> i64 {
    let Value::Integer(integer) = value else { panic!("{value} is not an integer") };
    integer
}

#[test]
fn shown_rowid_commits_beside_the_inserts_of_other_devices() {
    for (insert_mode, note_mode) in
        QUEUED_MODES.into_iter().flat_map(|a| QUEUED_MODES.map(|b| (a, b)))
    {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        device.set_offline(true);
        device.queue_sql(INSERT_SQL, insert_mode);
        let job_id = device.read_value(ROWID_SQL);
        drop(device.queue_script(&create_note(&job_id), &create_options(note_mode)).unwrap());
        commit_rival_inserts(&volume);
        let restarted = volume.copy_device(&device);
        assert_eq!(restarted.sync().unwrap().committed.len(), 2, "{insert_mode:?} {note_mode:?}");
        assert_eq!(volume.read_verified(ROWID_SQL), job_id);
        assert_eq!(volume.read_verified(PARENT_SQL), "mine".into());
    }
}

#[test]
fn rowid_shown_after_a_lost_reply_is_the_committed_one() {
    for mode in QUEUED_MODES {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        commit_rival_inserts(&volume);
        device.link.set_fault(Fault::CutAfter(0));
        device.execute(INSERT_SQL, &[], &create_options(mode)).unwrap_err();
        device.link.set_fault(Fault::None);
        device.set_offline(true);
        let job_id = device.read_value(ROWID_SQL);
        device.set_offline(false);
        assert!(device.sync().unwrap().refused.is_empty());
        assert_eq!(volume.read_verified(ROWID_SQL), job_id, "{mode:?}");
    }
}

#[test]
fn forced_insert_keeps_the_rowid_that_its_blocked_child_names() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    device.set_offline(true);
    let id =
        device.queue_sql(&format!("{}; {INSERT_SQL}", format_increment(1)), WriteMode::Checked);
    let job_id = device.read_value(ROWID_SQL);
    drop(device.queue_script(&create_note(&job_id), &create_options(WriteMode::Script)).unwrap());
    device.queue_sql(&format_increment(2), WriteMode::Checked);
    volume.commit_sql(&format!("{}; {RIVAL_SQL}", format_increment(1)));
    device.set_offline(false);
    assert_eq!(device.sync().unwrap().committed.len(), 1);
    assert_eq!(device.list_states(), [WriteState::Refused, WriteState::Blocked]);

    device.force_write(id).unwrap();
    device.sync().unwrap();
    for write in device.list_outbox() {
        device.retry_write(write.transaction_id).unwrap();
    }
    assert!(device.sync().unwrap().refused.is_empty());
    assert_eq!(volume.read_verified(ROWID_SQL), job_id);
    assert_eq!(volume.read_verified(PARENT_SQL), "mine".into());
}

#[test]
fn ids_increase_on_a_replica_across_syncs_and_restarts() {
    for mode in QUEUED_MODES {
        let volume = Volume::create(JOBS_SQL);
        let mut device = volume.create_device();
        for number in 0..12 {
            device.queue_sql(&format!("INSERT INTO note (job_id) VALUES ({number})"), mode);
            if number % 3 == 2 {
                device.sync().unwrap();
                device = volume.copy_device(&device);
            }
        }
        let sql = "SELECT group_concat(job_id, '') FROM (SELECT * FROM note WHERE id < 1 << 53 ORDER BY id)";
        assert_eq!(volume.read_verified(sql), "01234567891011".into(), "{mode:?}");
    }
}

#[test]
fn taken_rowid_blocks_later_writes_and_the_replica_gets_another_slot() {
    for mode in QUEUED_MODES {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        device.set_offline(true);
        device.queue_sql(INSERT_SQL, mode);
        let job_id = get_integer(device.read_value(ROWID_SQL));
        // No value of this write shows that it refers to the new row.
        device.queue_sql(&format!("INSERT INTO note (text) VALUES ('job {job_id:x}')"), mode);
        volume.commit_sql(&format!("INSERT INTO job (id, status) VALUES ({job_id}, 'theirs')"));
        device.set_offline(false);
        device.sync().unwrap();
        assert_eq!(device.list_states(), [WriteState::Refused, WriteState::Blocked], "{mode:?}");
        let conflict = device.list_outbox().remove(0).error.unwrap().conflict.unwrap();
        assert_eq!(conflict.kind, ConflictKind::RowidTaken);

        device.sync().unwrap();
        device.execute(INSERT_SQL, &[], &create_options(mode)).unwrap();
        let next_job_id = get_integer(volume.read_verified(ROWID_SQL));
        let get_slot_bits = |rowid: i64| (rowid >> 4) & 0xFFFF;
        assert!(next_job_id > job_id && get_slot_bits(next_job_id) != get_slot_bits(job_id));
        assert_eq!(volume.read_verified("SELECT count(*) FROM note"), 0.into());
    }
}

#[test]
fn sequential_table_numbers_rows_at_commit_and_refuses_their_placeholders() {
    let declaration = "CREATE TABLE lazypage_sequential_table (name TEXT PRIMARY KEY);
        INSERT INTO lazypage_sequential_table VALUES ('job')";
    for mode in QUEUED_MODES {
        let volume = Volume::create(&format!("{JOBS_SQL} {declaration}"));
        let device = volume.create_device();
        device.pin_query("jobs", &lazypage_client::parse_script(ROWID_SQL, &[])).unwrap();
        device.sync().unwrap();
        device.set_offline(true);
        device.queue_sql(INSERT_SQL, mode);
        let placeholder = device.read_value(ROWID_SQL);
        assert!(get_integer(placeholder.clone()) < 0);
        let error =
            device.queue_script(&create_note(&placeholder), &create_options(mode)).err().unwrap();
        assert!(
            error.kind == ErrorKind::SqlError && error.message.contains("placeholder"),
            "{error}"
        );
        commit_rival_inserts(&volume);
        device.set_offline(false);
        assert_eq!(device.sync().unwrap().committed.len(), 1);
        assert_eq!(device.read_value(ROWID_SQL), 2004.into());

        let result =
            device.execute(&format!("{INSERT_SQL} RETURNING id"), &[], &create_options(mode));
        assert_eq!(result.unwrap().rows.rows, [[2005.into()]], "{mode:?}");
        assert_eq!(device.read_value(ROWID_SQL), 2005.into());
    }
}

#[test]
fn check_constraint_on_a_sequential_number_is_decided_at_the_commit() {
    let schema = "CREATE TABLE lazypage_sequential_table (name TEXT PRIMARY KEY);
        INSERT INTO lazypage_sequential_table VALUES ('ticket');
        CREATE TABLE ticket (id INTEGER PRIMARY KEY CHECK (id <= 2), price, CHECK (id > 0 AND price > 0));
        CREATE TABLE line (ticket_id CHECK (ticket_id >= 0) PRIMARY KEY) WITHOUT ROWID";
    for mode in QUEUED_MODES {
        let volume = Volume::create(schema);
        let (device, options) = (volume.create_device().download_all(), create_options(mode));
        let queue_sql = |sql| device.queue_script(&parse_script(sql, &[]), &options).map(drop);
        let error = queue_sql("INSERT INTO ticket (price) VALUES (0)").unwrap_err();
        assert!(error.message.contains("CHECK"), "{error}");
        queue_sql("INSERT INTO ticket (price) VALUES (1)").unwrap();
        assert_eq!(device.read_value("SELECT count(*) FROM ticket"), 1.into());
        let sql =
            "INSERT INTO ticket (price) VALUES (2); INSERT INTO line VALUES (last_insert_rowid())";
        let copying_options = create_options(WriteMode::Script);
        drop(device.queue_script(&parse_script(sql, &[]), &copying_options).unwrap());
        assert_eq!(device.sync().unwrap().committed.len(), 2);
        // The server applies the constraint to a number, and to a placeholder that SQL computes.
        for id in ["NULL", "-899990000000000 * 10"] {
            let sql = format!("INSERT INTO ticket VALUES ({id}, 3)");
            device.execute(&sql, &[], &options).unwrap_err();
        }
        let sql = "SELECT group_concat(id || ticket_id) FROM ticket, line";
        assert_eq!(volume.read_verified(sql), "12,22".into());
    }
}

#[test]
fn other_column_of_the_last_row_merges_unless_its_rowid_was_reused() {
    let reuse_sql =
        "DELETE FROM job WHERE id = 2000; INSERT INTO job (status, visits) VALUES ('new', 0)";
    let cases = MODES.map(|mode| (mode, "UPDATE job SET status = 'theirs' WHERE id = 2000", 1));
    for (mode, concurrent_sql, visit_count) in
        cases.into_iter().chain([(WriteMode::Strict, reuse_sql, 0)])
    {
        let volume = Volume::create(JOBS_SQL);
        let device = volume.create_device().download_all();
        device.queue_sql(&format_increment(2000), WriteMode::Checked);
        volume.create_device().execute(concurrent_sql, &[], &create_options(mode)).unwrap();
        assert_eq!(
            device.sync().unwrap().committed.len(),
            visit_count,
            "{mode:?}: {concurrent_sql}"
        );
        assert_eq!(volume.read_verified(&format_visits_query(2000)), (visit_count as i64).into());
    }
}

#[test]
fn acknowledged_write_shows_no_placeholder_however_it_inserted_the_row() {
    let schema = "CREATE TABLE lazypage_sequential_table (name TEXT PRIMARY KEY);
        INSERT INTO lazypage_sequential_table VALUES ('event'), ('keyed'), ('search');
        CREATE TABLE event (id INTEGER PRIMARY KEY, text);
        CREATE TABLE keyed (text TEXT PRIMARY KEY);
        CREATE VIRTUAL TABLE search USING fts5 (text);
        CREATE VIEW event_view AS SELECT text FROM event;
        CREATE TRIGGER insert_event INSTEAD OF INSERT ON event_view
        BEGIN INSERT INTO event (text) VALUES (new.text); END;
        CREATE TRIGGER log_visit AFTER UPDATE OF visits ON job
        BEGIN INSERT INTO event (text) VALUES ('visit'); END";
    let volume = Volume::create(&format!("{JOBS_SQL} {schema}"));
    for (table, sql) in [
        ("event", "UPDATE job SET visits = visits + 1 WHERE id = 1"),
        ("event", "INSERT INTO event_view VALUES ('view')"),
        ("event", "INSERT INTO event (text) SELECT status FROM job"),
        ("keyed", "INSERT INTO keyed VALUES (hex(randomblob(8)))"),
        ("search", "INSERT INTO search VALUES ('word')"),
    ] {
        for mode in QUEUED_MODES {
            for is_resident in [true, false] {
                let device = volume.create_device();
                let device = if is_resident { device.download_all() } else { device };
                device.execute(sql, &[], &create_options(mode)).unwrap();
                let query = format!("SELECT min(rowid) || ' to ' || max(rowid) FROM {table}");
                let actual = device.read_value(&query);
                assert_eq!(actual, volume.read_verified(&query), "{mode:?} {is_resident} {sql}");
            }
        }
    }
}
