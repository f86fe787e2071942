//! A device's reads include its own writes, whichever pages it has.

use lazypage_client::{
    ErrorKind, MemoryStore, ReadOptions, ReplicaOptions, Value, WriteMode, WriteOptions, params,
    parse_script,
};
use lazypage_core::wire::Operation;

use crate::{link::Fault, support::*};

/// 20,000 jobs, 8 for each technician, and a freelist.
const FIELD_SQL: &str = "
    CREATE TABLE job (id INTEGER PRIMARY KEY, code TEXT UNIQUE, technician INT, status TEXT, hours INT);
    CREATE INDEX job_by_status ON job (status);
    CREATE INDEX job_by_technician ON job (technician, status);
    CREATE TABLE note (id INTEGER PRIMARY KEY AUTOINCREMENT, job_id INT REFERENCES job ON DELETE CASCADE, text);
    CREATE INDEX note_by_job ON note (job_id);
    CREATE TABLE total (technician INTEGER PRIMARY KEY, hours INT);
    CREATE VIRTUAL TABLE search USING fts5(text);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 20000)
    INSERT INTO job SELECT n, 'code' || n, n % 2500, 'scheduled', 0 FROM series;
    INSERT INTO note SELECT NULL, id, 'created ' || code FROM job ORDER BY id;
    INSERT INTO total SELECT DISTINCT technician, 0 FROM job;
    INSERT INTO search (rowid, text) SELECT id, text FROM note;
    DELETE FROM note WHERE id > 15000 OR job_id = 11111;
    DELETE FROM job WHERE id = 11111;
    CREATE TRIGGER add_hours AFTER UPDATE OF hours ON job BEGIN
        UPDATE total SET hours = hours + new.hours - old.hours WHERE technician = new.technician;
    END;
    CREATE TRIGGER index_note AFTER INSERT ON note BEGIN
        INSERT INTO search (rowid, text) VALUES (new.id, new.text);
    END;";

/// It reads only a covering index.
const JOBS_QUERY: &str = "SELECT group_concat(id || status) FROM job WHERE technician = 7";
const NOTES_QUERY: &str = "SELECT group_concat(text) FROM note WHERE job_id = 7";
const TOTAL_QUERY: &str = "SELECT hours FROM total WHERE technician = 7";

fn create_offline_device(volume: &Volume) -> Device {
    let device = volume.open_device(MemoryStore::default(), |client| client);
    device.set_offline(true);
    for (name, sql) in [("jobs", JOBS_QUERY), ("notes", NOTES_QUERY)] {
        device.pin_query(name, &parse_script(sql, &[])).unwrap();
    }
    device.set_offline(false);
    device.sync().unwrap();
    device.set_offline(true);
    assert!(device.get_status().resident_page_count < 60);
    device
}

fn get_error_kind(device: &Device, sql: &str) -> ErrorKind {
    device.query(sql, &[]).unwrap_err().kind
}

#[test]
fn offline_edits_of_pinned_rows_show_at_once_and_commit() {
    let edits = [
        "UPDATE job SET status = 'on site', hours = hours + 2 WHERE id = 7",
        "UPDATE job SET status = 'done', hours = hours + 3 WHERE code = 'code7'",
        "INSERT INTO note (job_id, text) VALUES (7, 'replaced the pump')",
        "INSERT INTO job VALUES (30000, 'code1a', 7, 'urgent', 0)",
        "UPDATE job SET status = 'assigned' WHERE code = 'code1a'",
        "DELETE FROM job WHERE id = 2507",
    ];
    for (mode, is_interactive) in
        [(WriteMode::Checked, false), (WriteMode::Checked, true), (WriteMode::Script, false)]
    {
        let volume = Volume::create(FIELD_SQL);
        let plain = rusqlite::Connection::open_in_memory().unwrap();
        plain.execute_batch(FIELD_SQL).unwrap();
        let read_plain = |sql| Value::Text(plain.query_row(sql, [], |row| row.get(0)).unwrap());
        let (mut device, options) = (create_offline_device(&volume), create_options(mode));
        for (index, sql) in edits.into_iter().enumerate() {
            plain.execute_batch(sql).unwrap();
            if is_interactive {
                let mut transaction = device.begin_write(&options).unwrap();
                transaction.execute(sql, &[]).unwrap();
                transaction.commit().unwrap();
            } else {
                device.execute(sql, &[], &options).unwrap();
            }
            if index % 2 == 1 {
                device = volume.copy_device(&device);
                device.set_offline(true);
            }
            // The deletion cascades to notes that are not on the device.
            let query_count = if sql.starts_with("DELETE") { 1 } else { 2 };
            for query in [JOBS_QUERY, NOTES_QUERY].into_iter().take(query_count) {
                assert_eq!(device.read_value(query), read_plain(query), "{mode:?}: {sql}");
            }
        }
        assert_eq!(get_error_kind(&device, TOTAL_QUERY), ErrorKind::NotResident);
        assert_eq!(get_error_kind(&device, "PRAGMA integrity_check"), ErrorKind::NotResident);

        device.set_offline(false);
        assert_eq!(device.read_value(TOTAL_QUERY), 5.into());
        assert_eq!(device.read_value("SELECT count(*) FROM search('pump')"), 1.into());
        assert_eq!(device.list_outbox().len(), edits.len());
        assert_eq!(device.sync().unwrap().refused, []);
        for query in [JOBS_QUERY, NOTES_QUERY] {
            assert_eq!(volume.read_verified(query), read_plain(query));
        }
        assert_eq!(volume.read_verified(TOTAL_QUERY), 5.into());
    }
}

#[test]
fn offline_upsert_shows_for_a_pinned_key_and_is_never_guessed_for_another() {
    let format_upsert = |code: &str| {
        format!(
            "INSERT INTO job (code, technician, status) VALUES ('{code}', 7, 'a')
             ON CONFLICT (code) DO UPDATE SET status = excluded.status"
        )
    };
    let query = "SELECT count(*) FROM job WHERE technician = 7 AND status = 'a'";
    let volume = Volume::create(FIELD_SQL);
    let (device, options) = (create_offline_device(&volume), WriteOptions::default());
    device.execute(&format_upsert("code7"), &[], &options).unwrap();
    assert_eq!(device.read_value(query), 1.into());
    // This key exists, in an index page that the device lacks.
    device.execute(&format_upsert("code6000"), &[], &options).unwrap();
    assert_eq!(device.query(query, &[]).unwrap_err().kind, ErrorKind::NotResident);
    device.set_offline(false);
    assert_eq!(device.sync().unwrap().refused, []);
    assert_eq!(volume.read_verified("SELECT sum(id) FROM job WHERE status = 'a'"), 6007.into());
}

#[test]
fn offline_change_of_a_row_whose_overflow_pages_are_missing_is_queued() {
    for mode in [WriteMode::Checked, WriteMode::Script] {
        for sql in ["DELETE FROM photo WHERE id = 1", "DELETE FROM job WHERE id = 1"] {
            let volume = Volume::create(
                "CREATE TABLE job (id INTEGER PRIMARY KEY);
                CREATE TABLE photo (id INTEGER PRIMARY KEY, job_id REFERENCES job ON DELETE CASCADE, image);
                INSERT INTO job VALUES (1); INSERT INTO photo VALUES (1, 1, randomblob(900000))",
            );
            let device = volume.create_device();
            device.read_value("SELECT count(job_id) FROM photo, job");
            device.set_offline(true);
            assert!(device.get_status().resident_page_count < 100);
            device.execute(sql, &[], &create_options(mode)).unwrap();
            let result = device.query("SELECT id FROM photo", &[]).map(|it| it.rows.rows.len());
            assert!(matches!(result.map_err(|it| it.kind), Ok(0) | Err(ErrorKind::NotResident)));
            device.set_offline(false);
            assert_eq!(device.sync().unwrap().committed.len(), 1, "{mode:?}: {sql}");
            assert_eq!(volume.read_verified("SELECT count(*) FROM photo"), 0.into());
        }
    }
}

#[test]
fn write_that_cannot_run_makes_only_its_tables_unreadable() {
    let volume = Volume::create(FIELD_SQL);
    let device = create_offline_device(&volume);
    let jobs = device.read_value(JOBS_QUERY);
    device.queue_sql("UPDATE note SET job_id = 7 WHERE id = 9000", WriteMode::Checked);
    assert_eq!(get_error_kind(&device, NOTES_QUERY), ErrorKind::NotResident);
    let result = device.query(JOBS_QUERY, &[]).unwrap();
    assert_eq!((&result.rows.rows[0][0], result.view.missing_write_count), (&jobs, 1));
    let options = ReadOptions { confirmed_only: true };
    let confirmed = device.query_script(&parse_script(NOTES_QUERY, &[]), options).unwrap();
    assert_eq!(confirmed.rows.rows, [[Value::from("created code7")]]);

    device.queue_sql("CREATE INDEX job_by_hours ON job (hours)", WriteMode::Checked);
    assert_eq!(get_error_kind(&device, JOBS_QUERY), ErrorKind::NotResident);
    assert_eq!(device.begin_pages().err().unwrap().kind, ErrorKind::NotResident);

    device.set_offline(false);
    assert_eq!(device.read_value(NOTES_QUERY), "created code7,created code9000".into());
    assert_eq!(device.sync().unwrap().committed.len(), 2);
}

#[test]
fn server_decides_a_constraint_that_the_device_cannot_check() {
    let volume = Volume::create(FIELD_SQL);
    let device = create_offline_device(&volume);
    let violations = [
        "INSERT INTO job VALUES (30000, 'code19999', 7, 'urgent', 0)",
        "UPDATE note SET job_id = 11111 WHERE id = 7",
    ];
    device.read_value(JOBS_QUERY);
    for sql in violations {
        device.queue_sql(sql, WriteMode::Checked);
    }
    device.set_offline(false);
    assert_eq!(device.sync().unwrap().refused.len(), 2);
    assert_eq!(device.read_value(JOBS_QUERY), volume.read_verified(JOBS_QUERY));
    let options = create_options(WriteMode::Checked);
    let error = device.execute(violations[0], &[], &options).unwrap_err();
    assert_eq!(error.kind, ErrorKind::SqlError, "{error}");
}

#[test]
fn read_after_an_acknowledged_write_uses_no_network() {
    let volume = Volume::create(FIELD_SQL);
    let device = create_offline_device(&volume);
    device.set_offline(false);
    device.link.take_operations();
    let sql = "UPDATE job SET status = 'assigned' WHERE id = 5007";
    device.execute(sql, &[], &create_options(WriteMode::Checked)).unwrap();
    let jobs = device.read_value(JOBS_QUERY);
    assert_eq!(device.link.take_operations().len(), 1);
    assert_eq!(jobs, volume.read_verified(JOBS_QUERY));

    device.sync().unwrap();
    let Operation::Exchange(exchange) = device.link.take_operations().remove(0) else { panic!() };
    let scripts = exchange.sync.unwrap().prefetch.scripts;
    assert!(scripts.iter().all(|script| script.statements[0].sql.starts_with("SELECT")));
}

#[test]
fn view_of_a_long_outbox_is_stored_and_survives_damage() {
    let volume = Volume::create(FIELD_SQL);
    let device = create_offline_device(&volume);
    let (sql, options) = ("UPDATE note SET text = ? WHERE id = 7", WriteOptions::default());
    for index in 0..130 {
        device.execute(sql, params![format!("edit {index}")], &options).unwrap();
    }
    let files = device.store.copy_files();
    let open_copy = |change: &dyn Fn(&mut Vec<u8>)| {
        let mut files = files.clone();
        change(files.get_mut("view").unwrap());
        let copy = volume.open_device(MemoryStore::from_files(files), |client| client);
        copy.set_offline(true);
        assert_eq!(copy.read_value(NOTES_QUERY), "edit 129".into());
        copy
    };
    // A replay of the whole outbox would store its result again.
    assert_eq!(open_copy(&|_| {}).store.copy_files()["view"], files["view"]);
    for offset in (0..files["view"].len()).step_by(files["view"].len() / 12) {
        open_copy(&|bytes| bytes[offset] ^= 1);
        open_copy(&|bytes| bytes.truncate(offset));
    }
    let copy = open_copy(&|_| {});
    copy.discard_write(copy.list_outbox()[100].transaction_id).unwrap();
    assert_eq!(volume.copy_device(&copy).read_value(NOTES_QUERY), "edit 99".into());

    device.set_offline(false);
    assert_eq!(device.sync().unwrap().committed.len(), 130);
    assert_eq!(device.store.copy_files()["view"].len(), 0);
}

#[test]
fn large_strict_parameter_commits_from_an_empty_cache() {
    let volume = Volume::create(JOBS_SQL);
    let (sql, photo) = ("INSERT INTO job (owner, detail) VALUES (1, ?)", vec![7; 40_000_000]);
    let options = create_options(WriteMode::Strict);
    let device = volume.open_device(MemoryStore::default(), |client| client);
    device.execute(sql, params![&photo[..]], &options).unwrap();
    let device = volume.create_device();
    let mut transaction = device.begin_write(&options).unwrap();
    transaction.execute(sql, params![photo]).unwrap();
    transaction.commit().unwrap();
    let sql = "SELECT sum(length(detail)) FROM job WHERE id > 2000";
    assert_eq!(volume.read_verified(sql), 80_000_000.into());
}

#[test]
fn write_that_no_longer_fits_is_neither_shown_nor_omitted() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    let id = device.queue_sql("UPDATE job SET visits = 1 WHERE id = 1", WriteMode::Checked);
    volume.commit_sql("UPDATE job SET visits = 5 WHERE id = 1");
    assert_eq!(device.sync().unwrap().refused.len(), 1);
    assert_eq!(device.read_value(&format_visits_query(1)), 5.into());
    device.set_offline(true);
    device.retry_write(id).unwrap();
    assert_eq!(get_error_kind(&device, &format_visits_query(1)), ErrorKind::NotResident);
    device.set_offline(false);
    assert_eq!(device.read_value(&format_visits_query(1)), 5.into());
    assert_eq!(device.get_status().refused_write_count, 1);
}

#[test]
fn strict_transaction_that_outgrows_a_script_is_kept_as_pages() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    device.set_offline(true);
    let mut transaction = device.begin_write(&create_options(WriteMode::Strict)).unwrap();
    let sql = format!("INSERT INTO note (text) VALUES ('{}')", "x".repeat(10_000));
    for _ in 0..2000 {
        transaction.execute(&sql, &[]).unwrap();
    }
    transaction.commit().unwrap();
    assert_eq!(device.list_outbox()[0].script, None);
    assert_eq!(device.read_value("SELECT count(*) FROM note"), 2000.into());
    device.set_offline(false);
    assert_eq!(device.sync().unwrap().committed.len(), 1);
    assert_eq!(volume.read_verified("SELECT count(*) FROM note"), 2000.into());
}

#[test]
fn write_with_a_skipped_trigger_does_not_commit_without_a_write_that_it_read() {
    let volume = Volume::create(FIELD_SQL);
    let device = create_offline_device(&volume);
    let first = device.queue_sql("UPDATE note SET text = 10 WHERE id = 7", WriteMode::Checked);
    let sql = "UPDATE job SET hours = (SELECT text FROM note WHERE id = 7) WHERE id = 7";
    device.queue_sql(sql, WriteMode::Checked);
    let hours_query = "SELECT hours FROM job WHERE id = 7";
    assert_eq!(device.read_value(hours_query), 10.into());
    device.discard_write(first).unwrap();
    device.set_offline(false);
    assert_eq!(device.sync().unwrap().refused.len(), 1);
    assert_eq!(volume.read_verified(hours_query), 0.into());
}

#[test]
fn skipped_trigger_cannot_change_the_values_that_the_device_saw() {
    let trigger = "CREATE TRIGGER draw_number AFTER UPDATE OF status ON job BEGIN
        UPDATE total SET hours = random() WHERE technician = new.technician;
    END;";
    let volume = Volume::create(&format!("{FIELD_SQL} {trigger}"));
    let device = create_offline_device(&volume);
    let previous = device.read_value(JOBS_QUERY);
    device.queue_sql("UPDATE job SET status = random() WHERE technician = 7", WriteMode::Checked);
    assert_eq!(device.query(JOBS_QUERY, &[]).unwrap_err().kind, ErrorKind::NotResident);
    device.set_offline(false);
    let seen = device.read_value(JOBS_QUERY);
    assert_ne!(seen, previous);
    assert_eq!(device.sync().unwrap().refused, []);
    assert_eq!(volume.read_verified(JOBS_QUERY), seen);
}

/// The extension gives these pages to its host's SQLite, which lacks the patch.
#[test]
fn raw_pages_of_a_partial_view_are_readable_by_plain_sqlite() {
    let volume = Volume::create(FIELD_SQL);
    let device = create_offline_device(&volume);
    let sql = "UPDATE job SET status = 'done', hours = 2, code = 'code2a' WHERE id = 7";
    device.queue_sql(sql, WriteMode::Checked);
    let mut pages = device.begin_pages().unwrap();
    let page_count = pages.get_page_count();
    assert_eq!(pages.read_page(page_count - 1).unwrap_err().kind, ErrorKind::NotResident);
    let mut file = Vec::new();
    for index in 0..page_count {
        let page = pages.read_page(index).unwrap_or_else(|_| vec![0; pages.get_page_size()]);
        let is_interior = [2, 5].contains(&page[0]);
        assert!(!is_interior || !page.windows(4).any(|bytes| bytes == [0xFF; 4]), "page {index}");
        file.extend(page);
    }
    assert_eq!(file[28..32], page_count.to_be_bytes());
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("view.db"), file).unwrap();
    let plain = rusqlite::Connection::open(directory.path().join("view.db")).unwrap();
    let read_plain = |sql| plain.query_row(sql, [], |row| row.get(0)).map(Value::Text);
    assert_eq!(read_plain(JOBS_QUERY).unwrap(), device.read_value(JOBS_QUERY));
    assert!(read_plain("SELECT status FROM job WHERE status = 'done'").is_err());
}

#[test]
fn restored_replica_that_sees_its_rowids_taken_uses_others() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device();
    let copies = [false, true].map(|retry| (volume.copy_device(&device), retry));
    // With one time, every copy allocates the same blocks.
    let insert = parse_script("INSERT INTO note (text) VALUES ('new')", &[]);
    let insert = lazypage_client::Script { time_ms: 1_800_000_000_000, ..insert };
    let options = create_options(WriteMode::Checked);
    for _ in 0..6 {
        device.execute_script(&insert, &options).unwrap();
    }
    for (copy, retry) in copies {
        copy.sync().unwrap();
        copy.read_value("SELECT count(*) FROM note");
        for _ in 0..2 {
            copy.execute_script(&insert, &WriteOptions { retry, ..options.clone() }).unwrap();
        }
    }
    assert_eq!(volume.read_verified("SELECT count(*) FROM note"), 10.into());
}

#[test]
fn online_transaction_completes_an_unreadable_view_after_a_failed_call() {
    for is_write in [false, true] {
        let volume = Volume::create(FIELD_SQL);
        let device = create_offline_device(&volume);
        device.queue_sql("CREATE INDEX job_by_hours ON job (hours)", WriteMode::Checked);
        assert_eq!(get_error_kind(&device, JOBS_QUERY), ErrorKind::NotResident);
        let device = volume.copy_device_with_timeout(&device);
        device.link.set_fault(Fault::BlackHole);
        device.sync().unwrap_err();
        device.link.set_fault(Fault::None);
        let rows = match is_write {
            true => (device.begin_write(&create_options(WriteMode::Checked)))
                .and_then(|mut transaction| transaction.execute(TOTAL_QUERY, &[])),
            false => (device.begin_read(ReadOptions::default()))
                .and_then(|mut transaction| transaction.query(TOTAL_QUERY, &[])),
        };
        assert_eq!(rows.unwrap().rows, [[Value::Integer(0)]]);
    }
}

#[test]
fn online_strict_write_first_syncs_a_stale_strict_write() {
    let volume = Volume::create(FIELD_SQL);
    let options = ReplicaOptions { cache_bytes: 24 * 4096, ..ReplicaOptions::default() };
    let device = volume.open_device_with(MemoryStore::default(), options, |client| client);
    let strict = create_options(WriteMode::Strict);
    let mut transaction = device.begin_write(&strict).unwrap();
    transaction.execute("CREATE INDEX job_by_hours ON job (hours)", &[]).unwrap();
    volume.commit_sql("UPDATE job SET status = 'done'");
    device.sync().unwrap();
    device.set_offline(true);
    _ = transaction.submit().unwrap();
    assert_eq!(get_error_kind(&device, TOTAL_QUERY), ErrorKind::NotResident);
    device.set_offline(false);
    let error = device.execute("DELETE FROM total", &[], &strict).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Blocked, "{error}");
    assert_eq!(device.sync().unwrap().refused.len(), 1);
    device.execute("DELETE FROM total", &[], &strict).unwrap();
    assert_eq!(volume.read_verified("SELECT count(*) FROM total"), 0.into());
}

#[test]
fn page_transaction_reports_the_failed_sync_of_a_stale_page_write() {
    let volume = Volume::create(FIELD_SQL);
    let device = volume.open_device_with(MemoryStore::default(), Default::default(), |it| it);
    let mut transaction = device.begin_pages().unwrap();
    transaction.set_page_count(transaction.get_page_count() + 1);
    volume.commit_sql("UPDATE job SET status = 'done'");
    device.sync().unwrap();
    device.set_offline(true);
    _ = transaction.submit(&create_options(WriteMode::Strict)).unwrap();
    assert_eq!(device.begin_pages().err().map(|it| it.kind), Some(ErrorKind::NotResident));
    let device = volume.copy_device_with_timeout(&device);
    device.link.set_fault(Fault::BlackHole);
    assert_eq!(device.begin_pages().err().map(|it| it.kind), Some(ErrorKind::Unavailable));
}

#[test]
fn downloaded_volume_stays_resident_after_strict_writes() {
    let volume = Volume::create(FIELD_SQL);
    let mut device = volume.create_device().download_all();
    for index in 0..12 {
        let sql = format!(
            "INSERT INTO job VALUES ({}, 'code{index}{index}a', {index}, '{}', 0)",
            30_000 + index,
            "x".repeat(index * 1000)
        );
        device.execute(&sql, &[], &create_options(WriteMode::Strict)).unwrap();
        device.sync().unwrap();
        device = volume.copy_device(&device);
        device.set_offline(true);
        assert_eq!(device.read_value("PRAGMA integrity_check(job)"), "ok".into(), "write {index}");
        device.set_offline(false);
    }
}
