//! Rowids are the same on the device and on the server, whatever other devices insert.

use lazypage_core::script::{
    ConflictKind, RowName, RowidAllocator, RowidSource, Script, Statement, Value, hash_name,
};
use lazypage_executor::{RunMode, RunOptions};

use crate::support::{Volume, create_script, expect_conflict};

const MODES: [RunMode; 2] = [RunMode::RecordChecked, RunMode::RecordScript];

const SCHEMA: &str = "
    CREATE TABLE job (id INTEGER PRIMARY KEY, name TEXT, label AS ('J' || id));
    CREATE INDEX job_by_name ON job (name);
    CREATE TABLE ticket (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT);
    CREATE TABLE note (job_id, name TEXT);
    CREATE INDEX note_by_job ON note (job_id);
    CREATE TABLE draft (job_id, name TEXT);
    CREATE INDEX draft_by_job ON draft (job_id);
    CREATE TABLE audit (url TEXT);
    CREATE TRIGGER audit_job AFTER INSERT ON job BEGIN INSERT INTO audit VALUES ('/' || NEW.id); END;
    CREATE VIRTUAL TABLE document USING fts5(name);
    CREATE VIRTUAL TABLE legacy USING fts4(name);
    CREATE VIRTUAL TABLE word USING fts5(name, content='', contentless_delete=1);
    CREATE VIRTUAL TABLE area USING rtree(id, low, high, +name);
    INSERT INTO job (id, name) VALUES (1, 'old');
    INSERT INTO draft VALUES (1, 'mine')";

const INSERT_THEIRS: &str = "
    INSERT INTO job (name) VALUES ('theirs'); INSERT INTO ticket (name) VALUES ('theirs');
    INSERT INTO note VALUES (1, 'theirs'); INSERT INTO document VALUES ('theirs');
    INSERT INTO legacy VALUES ('theirs'); INSERT INTO word VALUES ('theirs');
    INSERT INTO area VALUES (NULL, 0, 1, 'theirs')";

const SERIES: &str =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300)";

fn list_integers(volume: &mut Volume, sql: &str) -> Vec<i64> {
    let rows = volume.run_sql(sql).unwrap().rows.rows.concat();
    rows.iter().map(|value| value.to_string().parse().unwrap()).collect()
}

#[test]
fn every_kind_of_insert_commits_with_the_rowids_that_the_device_saw() {
    let bulk_area = format!("{SERIES} INSERT INTO area SELECT NULL, i, i, 'mine' FROM n");
    let cases = [
        (
            "INSERT INTO job (name) VALUES ('mine'), ('mine')",
            "SELECT * FROM job WHERE name = 'mine'",
        ),
        (
            "INSERT INTO job (name) VALUES ('mine'); INSERT INTO note VALUES (last_insert_rowid() + 1, 'mine')",
            "SELECT note.rowid, * FROM note, job, audit WHERE note.name = 'mine' AND url = '/' || id AND id = job_id - 1",
        ),
        ("INSERT INTO ticket (name) VALUES ('mine')", "SELECT * FROM ticket WHERE name = 'mine'"),
        ("INSERT INTO note SELECT * FROM draft", "SELECT rowid FROM note WHERE name = 'mine'"),
        ("INSERT INTO document VALUES ('mine')", "SELECT rowid FROM document('mine')"),
        ("INSERT INTO legacy VALUES ('mine')", "SELECT docid FROM legacy WHERE name MATCH 'mine'"),
        ("INSERT INTO word VALUES ('mine')", "SELECT rowid FROM word('mine')"),
        (&bulk_area, "SELECT id, low FROM area WHERE name = 'mine' ORDER BY id"),
        (
            "INSERT INTO job (name) VALUES ('mine'); ALTER TABLE job RENAME TO task; INSERT INTO task (name) VALUES ('mine')",
            "SELECT * FROM task WHERE name = 'mine'",
        ),
    ];
    for (mode, (sql, query)) in MODES.into_iter().flat_map(|mode| cases.map(|case| (mode, case))) {
        let mut server = Volume::create_server(SCHEMA);
        let (mut device, mut rival) = (server.create_device(), server.create_device());
        device.queue_write(sql, mode);
        let seen_rows = device.volume.query(query);
        rival.queue_write(INSERT_THEIRS, mode);
        rival.commit_outbox(&mut server);
        server.query(INSERT_THEIRS);
        device.commit_outbox(&mut server);
        assert!(!seen_rows.is_empty());
        assert_eq!(server.query(query), seen_rows, "{mode:?}: {sql}");
        assert_eq!(server.query("PRAGMA integrity_check"), "'ok'");
    }
}

#[test]
fn returned_rowid_is_the_committed_one() {
    for mode in MODES {
        let mut server = Volume::create_server(SCHEMA);
        let mut device = server.create_device();
        let seen = device.queue_write("INSERT INTO job (name) VALUES ('mine') RETURNING id", mode);
        server.query(INSERT_THEIRS);
        let rows = device.upload_outbox(&mut server).remove(0).unwrap().rows;
        assert_eq!([rows.rows[0][0].to_string(), rows.last_insert_rowid.to_string()], [&*seen; 2]);
    }
}

#[test]
fn taken_rowid_is_a_conflict_under_every_resolution_and_after_a_force() {
    let inserts = ["INSERT", "INSERT OR REPLACE", "INSERT OR IGNORE"]
        .into_iter()
        .flat_map(|verb| ["job", "note", "document"].map(|it| format!("{verb} INTO {it} (name)")));
    for (insert, mode) in inserts.flat_map(|insert| MODES.map(|mode| (insert.clone(), mode))) {
        let mut server = Volume::create_server(SCHEMA);
        let (mut device, mut clone) = (server.create_device(), server.create_device());
        clone.allocator = RowidAllocator::new(0);
        device.queue_write(&format!("SELECT 1; {insert} VALUES ('mine')"), mode);
        clone.queue_write(&format!("{insert} VALUES ('clone')"), mode);
        clone.commit_outbox(&mut server);
        let head = server.source.get_head();
        for _ in 0..2 {
            let conflict = expect_conflict(device.upload_outbox(&mut server).remove(0));
            assert_eq!((conflict.kind, conflict.statement_index), (ConflictKind::RowidTaken, 1));
            device.outbox[0].clear_expectations();
        }
        assert_eq!(server.source.get_head(), head);
    }
}

#[test]
fn schema_entries_and_tree_nodes_keep_the_rule_of_sqlite() {
    let mut server = Volume::create_server(SCHEMA);
    let (mut early, mut late) = (server.create_device(), server.create_device());
    let sql =
        format!("CREATE TABLE part (name); {SERIES} INSERT INTO area SELECT NULL, i, i, i FROM n");
    let script = Script { time_ms: u64::MAX, ..create_script(&sql) };
    late.run_script(&script, RunMode::RecordChecked).unwrap();
    late.commit_outbox(&mut server);
    early.volume = Volume::open(server.source.fork_volume(), None);
    let sql =
        "CREATE INDEX part_by_name ON part (name); CREATE TABLE copy AS SELECT * FROM job; ANALYZE";
    early.queue_write(sql, RunMode::RecordChecked);
    early.commit_outbox(&mut server);

    let mut reopened = Volume::open(server.source, None);
    assert_eq!(reopened.query("PRAGMA integrity_check"), "'ok'");
    for table in ["sqlite_schema", "sqlite_stat1", "area_node", "copy"] {
        assert!(list_integers(&mut reopened, &format!("SELECT max(rowid) FROM {table}"))[0] < 100);
    }
}

#[test]
fn ids_increase_although_the_clock_goes_back_and_strict_writers_follow_them() {
    let mut server = Volume::create_server(SCHEMA);
    let mut allocator = RowidAllocator::new(3);
    for (index, time_ms) in
        [2_000_000_000_000, 0, u64::MAX, 1_800_000_000_000].into_iter().enumerate()
    {
        let mut device = server.create_device();
        device.allocator = allocator;
        let script = create_script(&format!("INSERT INTO ticket (name) VALUES ('{index}a')"));
        device.run_script(&Script { time_ms, ..script }, RunMode::RecordChecked).unwrap();
        device.commit_outbox(&mut server);
        server.query(&format!("{SERIES} INSERT INTO ticket (name) SELECT '{index}b' FROM n"));
        allocator = device.allocator;
    }
    let names = server.query("SELECT name FROM ticket GROUP BY name ORDER BY max(id)");
    assert_eq!(names, "'0a';'0b';'1a';'1b';'2a';'2b';'3a';'3b'");
    assert_eq!(
        server.query("SELECT max(id) < 1 << 53 AND max(id) = seq FROM ticket, sqlite_sequence"),
        "1"
    );
}

#[test]
fn surplus_rows_on_the_server_do_not_move_the_ids_of_later_statements() {
    let mut server = Volume::create_server(SCHEMA);
    let mut device = server.create_device();
    let sql = "INSERT INTO job (name) SELECT name FROM draft; INSERT INTO job (name) VALUES ('last') RETURNING id";
    let seen_rowids = [(); 2].map(|()| device.queue_write(sql, RunMode::RecordScript));
    server.query(&format!("{SERIES} INSERT INTO draft SELECT i, 'theirs' FROM n"));
    device.commit_outbox(&mut server);
    assert_eq!(server.query("SELECT id FROM job WHERE name = 'last'"), seen_rowids.join(";"));
    assert_eq!(server.query("SELECT count(*) FROM job WHERE name = 'theirs'"), "600");
}

#[test]
fn surplus_rows_sort_after_the_shown_rows_of_their_write() {
    let mut server = Volume::create_server(SCHEMA);
    let mut device = server.create_device();
    let sql = "INSERT INTO job (name) VALUES ('first');
        INSERT INTO job (name) SELECT name FROM draft WHERE job_id > 1;
        INSERT INTO job (name) VALUES ('last')";
    device.queue_write(sql, RunMode::RecordScript);
    let query = "SELECT id FROM job WHERE id > 1 ORDER BY id";
    let shown_rowids = list_integers(&mut device.volume, query);
    assert_eq!(shown_rowids[1], shown_rowids[0] + 1, "no rowid lies between the shown ones");
    server.query("INSERT INTO draft VALUES (2, 'a'), (3, 'b')");
    device.commit_outbox(&mut server);
    assert_eq!(list_integers(&mut server, query)[..2], shown_rowids);
    let names = server.query("SELECT name FROM job WHERE id > 1 ORDER BY id");
    assert_eq!(names, "'first';'last';'a';'b'");
}

/// Runs `sql` on a device, and on the server after `concurrent_sql`. Checks that the commit confirms
/// exactly the shown rowids of `task` whose `name` is unchanged, and returns their number.
fn count_confirmed_rowids(trigger_sql: &str, sql: &str, concurrent_sql: &str) -> usize {
    let mut server = Volume::create_server(&format!(
        "CREATE TABLE task (id INTEGER PRIMARY KEY, name UNIQUE, rank);
        CREATE TABLE job (name); CREATE TABLE urgent (name, rank);
        INSERT INTO urgent VALUES ('a', 1); {trigger_sql}"
    ));
    let mut device = server.create_device();
    let shown = device.run_script(&create_script(sql), RunMode::RecordScript).unwrap();
    server.query(concurrent_sql);
    let effects = server.submit_script(&shown.script.unwrap()).unwrap().rows.effects.unwrap();
    let mut confirmed_count = 0;
    for row in shown.shown_rows.iter().filter(|row| row.table == hash_name("task")) {
        let RowName::AssignedRowids(rowid, _) = row.name else { continue };
        let query = format!("SELECT name FROM task WHERE id = {rowid}");
        let is_same_row = device.volume.query(&query) == server.query(&query);
        assert_eq!(
            effects.contains_row(&row.hashes),
            is_same_row,
            "{trigger_sql}; {sql}; {concurrent_sql}"
        );
        confirmed_count += usize::from(is_same_row);
    }
    confirmed_count
}

#[test]
fn shown_rowid_is_confirmed_only_for_a_row_of_the_same_origin() {
    let create_trigger = |event: &str, body: &str| {
        format!(
            "CREATE TRIGGER extra {event} WHEN new.name IN (SELECT name FROM urgent) BEGIN {body}; END"
        )
    };
    let call =
        "INSERT INTO task (name, rank) VALUES ('call ' || new.name, (SELECT rank FROM urgent))";
    let after = &create_trigger("AFTER INSERT ON task", call);
    let before = &create_trigger("BEFORE INSERT ON task", call);
    let ignore = &create_trigger("BEFORE INSERT ON task", "SELECT RAISE(IGNORE)");
    let on_job = &create_trigger("AFTER INSERT ON job", call);
    let branches = "CREATE TRIGGER extra AFTER INSERT ON job BEGIN
        INSERT INTO task (name) SELECT 'x' || new.name WHERE (SELECT name FROM urgent) = 'a';
        INSERT INTO task (name) SELECT 'y' || new.name WHERE (SELECT name FROM urgent) = 'b'; END";
    let tasks = "INSERT OR IGNORE INTO task (name, rank)
        VALUES ('a', 0), ('b', (SELECT rank FROM urgent)), ('c', 0)";
    let (jobs, copy) =
        ("INSERT INTO job VALUES ('a'), ('b')", "INSERT INTO job SELECT name FROM urgent");
    let (replace, edit) = ("UPDATE urgent SET name = 'b'", "UPDATE urgent SET rank = 2");
    let duplicate = "INSERT INTO task (name) VALUES ('a')";
    for (trigger_sql, sql, concurrent_sql, expected_count) in [
        ("", tasks, edit, 3),
        ("", tasks, duplicate, 2),
        ("", tasks, after, 3),
        ("", tasks, before, 3),
        (after, tasks, edit, 4),
        (after, tasks, replace, 3),
        (after, tasks, duplicate, 2),
        (after, tasks, "DELETE FROM urgent", 3),
        (before, tasks, replace, 3),
        (ignore, tasks, replace, 1),
        (on_job, jobs, edit, 1),
        (on_job, jobs, replace, 0),
        (on_job, copy, duplicate, 1),
        (on_job, copy, replace, 0),
        (branches, jobs, edit, 2),
        (branches, jobs, replace, 0),
    ] {
        let count = count_confirmed_rowids(trigger_sql, sql, concurrent_sql);
        assert_eq!(count, expected_count, "{trigger_sql}; {sql}; {concurrent_sql}");
    }
}

#[test]
fn write_that_never_ran_on_its_device_gets_the_same_ids_in_every_run() {
    let sql = format!(
        "{SERIES} INSERT INTO job (name) SELECT i FROM n; INSERT INTO job (name) VALUES (301)"
    );
    let query = "SELECT id FROM job WHERE name + 0 > 0 ORDER BY name + 0";
    for allocator in [None, Some(RowidAllocator::default()), Some(RowidAllocator::new(9))] {
        let mut server = Volume::create_server(SCHEMA);
        let mut script = create_script(&sql);
        allocator.inspect(|allocator| allocator.reserve_rowids(&mut script).unwrap());
        let mut recorder = Volume::open(server.source.fork_volume(), None);
        let recorded = recorder.run_script(&script, &RunMode::RecordChecked.into()).unwrap().script;
        server.query(INSERT_THEIRS);
        let mut unrecorded = Volume::open(server.source.fork_volume(), None);
        unrecorded.submit_script(&script).unwrap();
        server.submit_script(&recorded.unwrap()).unwrap();
        let rowids = list_integers(&mut server, query);
        assert!(rowids.len() == 301 && rowids.is_sorted());
        assert_eq!(
            [list_integers(&mut recorder, query), list_integers(&mut unrecorded, query)],
            [&*rowids; 2]
        );
    }
}

#[test]
fn replicas_without_a_slot_never_conflict_over_ids_that_they_have_not_seen() {
    let mut server = Volume::create_server(SCHEMA);
    for _ in 0..3 {
        let mut script = create_script("INSERT INTO note VALUES (1, 'a'), (1, 'b')");
        RowidAllocator::default().reserve_rowids(&mut script).unwrap();
        server.submit_script(&script).unwrap();
    }
    assert_eq!(server.query("SELECT count(*) FROM note"), "6");
}

#[test]
fn strict_recording_keeps_the_rule_of_sqlite_and_compares_its_rowids() {
    let mut server = Volume::create_server(SCHEMA);
    let mut device = server.create_device();
    let script = create_script("INSERT INTO job (name) VALUES ('mine') RETURNING id");
    let execution = device
        .run_script(&Script { rowids: RowidSource::Native, ..script }, RunMode::RecordChecked);
    assert_eq!(execution.unwrap().rows.rows, [[Value::Integer(2)]]);
    server.query(INSERT_THEIRS);
    expect_conflict(device.upload_outbox(&mut server).remove(0));
}

#[test]
fn replay_on_a_newer_snapshot_shows_the_same_ids() {
    let mut server = Volume::create_server(SCHEMA);
    let mut device = server.create_device();
    let sql = "INSERT INTO job (name) VALUES ('mine') RETURNING id";
    let seen_rowid = device.queue_write(sql, RunMode::RecordChecked);
    server.query(INSERT_THEIRS);
    let mut view = server.create_device().volume;
    view.run_script(&device.outbox[0], &RunOptions::from(RunMode::Replay)).unwrap();
    assert_eq!(view.query("SELECT id FROM job WHERE name = 'mine'"), seen_rowid);
}

#[test]
fn strict_write_that_stops_recording_still_reports_its_reused_rowids() {
    let mut volume = Volume::create_server(SCHEMA).create_device().volume;
    let script = Script { rowids: RowidSource::Native, ..create_script("DELETE FROM job") };
    volume.connection.begin_transaction(&script, &RunMode::RecordChecked.into()).unwrap();
    volume.connection.stop_recording();
    volume
        .connection
        .execute_statement(&Statement::new("INSERT INTO job DEFAULT VALUES"), &[])
        .unwrap();
    let execution = volume.connection.commit_transaction().unwrap();
    let keys = execution.keys.find_table("job").unwrap();
    assert!(execution.script.is_none() && keys.deleted.rowids.contains(1));
    assert_eq!(Vec::from_iter(keys.inserted.rowids.iter_ranges()), [1..=1]);
}

#[test]
fn forced_strict_insert_shows_the_id_that_it_commits_with() {
    let mut server = Volume::create_server(SCHEMA);
    let (mut device, mut view) = (server.create_device(), server.create_device().volume);
    let script = create_script("INSERT INTO job (name) VALUES ('mine') RETURNING id");
    device
        .run_script(&Script { rowids: RowidSource::Native, ..script }, RunMode::RecordChecked)
        .unwrap();
    device.outbox[0].clear_expectations();
    let seen_rows = view.run_script(&device.outbox[0], &RunMode::Replay.into()).unwrap().rows.rows;
    server.query(INSERT_THEIRS);
    assert_eq!(device.upload_outbox(&mut server).remove(0).unwrap().rows.rows, seen_rows);
}
