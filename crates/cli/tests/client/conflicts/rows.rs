//! The rows of conflicts that come from reads, triggers, cascades and phantoms.

use super::*;

/// Formats a row as `cause table(key) flags column:base/mine/theirs`.
fn format_row(row: &RowConflict) -> String {
    let key: Vec<_> = row.key.iter().map(|(_, value)| value.to_string()).collect();
    let mut words = vec![format!("{} {}({})", row.cause.as_str(), row.table, key.join(","))];
    let flags = [
        (row.is_inserted_by_them, "they-inserted"),
        (row.is_deleted_by_them, "they-deleted"),
        (row.is_deleted_by_me, "i-delete"),
    ];
    words.extend(flags.iter().filter(|(is_set, _)| *is_set).map(|(_, name)| name.to_string()));
    let format_column =
        |it: &ColumnConflict| format!("{}:{}/{}/{}", it.name, it.base, it.mine, it.theirs);
    words.extend(row.columns.iter().map(format_column));
    words.join(" ")
}

pub(super) fn format_rows(conflict: &WriteConflict) -> Vec<String> {
    list_differing_rows(conflict).iter().map(format_row).collect()
}

const TABLES_SQL: &str = "
    CREATE TABLE job (id INTEGER PRIMARY KEY, owner INTEGER, status TEXT, edits INTEGER);
    CREATE TABLE note (id INTEGER PRIMARY KEY, job_id INTEGER REFERENCES job ON DELETE CASCADE, text);
    CREATE TABLE total (name TEXT PRIMARY KEY, count) WITHOUT ROWID;
    CREATE TABLE code (name UNIQUE, value);
    CREATE TRIGGER count_closed AFTER UPDATE OF status ON job WHEN NEW.status = 'closed' BEGIN
        UPDATE total SET count = count + 1; END;
    INSERT INTO job VALUES (1, 7, 'open', 0), (2, 7, 'open', 0), (3, 8, 'open', 0);
    INSERT INTO note VALUES (1, 1, 'seen');
    INSERT INTO total VALUES ('closed', 0);";
const STATE_SQL: &str = "SELECT concat_ws(';',
    (SELECT group_concat(id || status) FROM job), (SELECT group_concat(text) FROM note),
    (SELECT count FROM total), (SELECT group_concat(value) FROM code))";

#[test]
fn each_cause_lists_its_rows_and_one_resolution_ends_it() {
    let cases: [(&str, &str, &[&str], [&str; 2]); 11] = [
        (
            "DELETE FROM job WHERE id = 1",
            "INSERT INTO note VALUES (2, 1, 'new')",
            &["side_effect note(2) they-inserted i-delete job_id:NULL/NULL/1 text:NULL/NULL/'new'"],
            ["2open,3open;0", "1open,2open,3open;seen,new;0"],
        ),
        (
            "DELETE FROM job WHERE id = 1",
            "UPDATE job SET status = 'x' WHERE id = 1; UPDATE note SET text = 'edited'",
            &[
                "assigned job(1) i-delete status:'open'/NULL/'x'",
                "side_effect note(1) i-delete text:'seen'/NULL/'edited'",
            ],
            ["2open,3open;0", "1x,2open,3open;edited;0"],
        ),
        (
            "DELETE FROM job",
            "UPDATE job SET status = 'x' WHERE id = 1; INSERT INTO note VALUES (2, 2, 'new')",
            &[
                "assigned job(1) i-delete status:'open'/NULL/'x'",
                "side_effect note(2) they-inserted i-delete job_id:NULL/NULL/2 text:NULL/NULL/'new'",
            ],
            ["0", "1x,2open;seen,new;0"],
        ),
        (
            "UPDATE job SET status = 'closed' WHERE id = 1",
            "UPDATE job SET status = 'closed' WHERE id = 2",
            &["side_effect total('closed') count:0/2/1"],
            ["1closed,2closed,3open;seen;2", "1open,2closed,3open;seen;1"],
        ),
        (
            "UPDATE job SET status = 'done' WHERE owner = 7",
            "UPDATE job SET owner = 7 WHERE id = 3",
            &["read job(3) they-inserted status:NULL/NULL/'open'"],
            ["1done,2done,3open;seen;0", "1open,2open,3open;seen;0"],
        ),
        (
            "UPDATE job SET status = 'done' WHERE id = 1 AND owner = 7",
            "UPDATE job SET owner = 9 WHERE id = 1",
            &["read job(1) owner:7/7/9"],
            ["1done,2open,3open;seen;0", "1open,2open,3open;seen;0"],
        ),
        (
            "SELECT owner, status FROM job WHERE id = 2; UPDATE job SET status = 'done' WHERE id = 1",
            "UPDATE job SET owner = 9 WHERE id = 2",
            &["read job(2) owner:7/7/9"],
            ["1done,2open,3open;seen;0", "1open,2open,3open;seen;0"],
        ),
        (
            "SELECT count(*) AS n FROM note; DELETE FROM job WHERE id = 3",
            "INSERT INTO note VALUES (2, 1, 'new')",
            &["read () n:1/1/2"],
            ["1open,2open;seen,new;0", "1open,2open,3open;seen,new;0"],
        ),
        (
            "SELECT job.id, status, note.id, text FROM job JOIN note ON job_id = job.id; \
             DELETE FROM job WHERE id = 3",
            "UPDATE note SET text = 'edited'",
            &["read note(1) text:'seen'/'seen'/'edited'"],
            ["1open,2open;edited;0", "1open,2open,3open;edited;0"],
        ),
        (
            "INSERT OR REPLACE INTO code (rowid, name, value) VALUES (5, 'a', 'mine')",
            "INSERT INTO code VALUES ('a', 'theirs')",
            &[
                "side_effect code(1) they-inserted i-delete name:NULL/NULL/'a' value:NULL/NULL/'theirs'",
            ],
            ["1open,2open,3open;seen;0;mine", "1open,2open,3open;seen;0;theirs"],
        ),
        (
            "INSERT INTO code (rowid, name, value) SELECT 5, 'a', owner FROM job WHERE id = 1",
            "UPDATE job SET owner = 9 WHERE id = 1",
            &["read code(5) value:NULL/7/NULL"],
            ["1open,2open,3open;seen;0;7", "1open,2open,3open;seen;0"],
        ),
    ];
    for (edit, rival_sql, expected_rows, expected_states) in cases {
        for (resolution, expected) in
            [Resolution::KeepMine, Resolution::KeepTheirs].iter().zip(expected_states)
        {
            let (volume, device) = run_race(TABLES_SQL, WriteMode::Checked, &[edit], rival_sql);
            assert_eq!(format_rows(&get_only_conflict(&device)), expected_rows, "{edit}");
            resolve_and_sync(&device, resolution);
            assert_eq!(volume.read_verified(STATE_SQL), expected.into(), "{edit}, {resolution:?}");
        }
    }
}

#[test]
fn keep_mine_never_deletes_a_child_that_was_not_listed() {
    let format_inserts = |count, text| {
        format!(
            "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {count})
             INSERT INTO note (job_id, text) SELECT 1, '{text}' FROM series;"
        )
    };
    for (seen_count, new_count) in [(3, 2), (150, 1), (1, 150), (1, 20_000)] {
        let schema_sql = format!("{TABLES_SQL} {}", format_inserts(seen_count, "seen"));
        let (edits, rival_sql) =
            (["DELETE FROM job WHERE id = 1"], format_inserts(new_count, "new"));
        let (volume, device) = run_race(&schema_sql, WriteMode::Checked, &edits, &rival_sql);
        let conflict = get_only_conflict(&device);
        let is_new = |row: &&RowConflict| row.columns.iter().any(|it| it.theirs == "new".into());
        let listed_count = conflict.rows.iter().filter(is_new).count() as i64;
        let result = device.resolve_conflict(&conflict.token, &Resolution::KeepMine);
        assert_eq!(
            [result.is_ok(), listed_count == new_count],
            [new_count < 5000; 2],
            "{result:?}"
        );
        device.sync().unwrap();
        let remaining_count = if result.is_ok() { 0 } else { new_count };
        assert_eq!(
            volume.read_verified("SELECT count(*) FROM note WHERE text = 'new'"),
            remaining_count.into()
        );
    }
}

/// Edits the status of jobs 1 to 6 twice, each time after `format_query` of the job, as an
/// application with a read token does. Then another device commits `rival_sql`.
fn run_day(format_query: impl Fn(u32) -> String, rival_sql: &str) -> (Volume, Device) {
    let volume = Volume::create(&format!(
        "{TABLES_SQL} INSERT INTO job VALUES (4, 7, 'open', 0), (5, 7, 'open', 0), (6, 7, 'open', 0);"
    ));
    let device = volume.create_device().download_all();
    device.set_offline(true);
    for status in ["on site", "done"] {
        for id in 1..=6 {
            let screen = device.query(&format_query(id), &[]).unwrap();
            let (sql, options) = (
                "UPDATE job SET status = ? WHERE id = ?",
                WriteOptions::based_on(screen.read_token),
            );
            device.execute(sql, params![status, id], &options).unwrap();
        }
    }
    volume.commit_sql(rival_sql);
    device.set_offline(false);
    device.sync().unwrap();
    (volume, device)
}

const STATUS_SQL: &str = "SELECT group_concat(status) FROM job";

#[test]
fn edits_after_reads_of_a_list_are_one_conflict() {
    let rival_sql =
        "UPDATE job SET status = 'x' WHERE id IN (2, 4); UPDATE job SET edits = 1 WHERE id = 5";
    let per_row = [
        Resolution::Values(vec![("status".into(), "y".into())]),
        Resolution::KeepTheirs,
        Resolution::KeepMine,
    ];
    for (resolution, expected) in [
        (Resolution::KeepMine, "done,done,done,done,done,done"),
        (Resolution::KeepTheirs, "done,x,done,x,done,done"),
        (Resolution::PerRow(per_row.into()), "done,y,done,x,done,done"),
    ] {
        let (volume, device) = run_day(|_| "SELECT * FROM job ORDER BY id".into(), rival_sql);
        let conflict = get_only_conflict(&device);
        let expected_rows = [
            "assigned job(2) status:'open'/'done'/'x'",
            "assigned job(4) status:'open'/'done'/'x'",
            "read job(5) edits:0/0/1",
        ];
        assert_eq!(format_rows(&conflict), expected_rows);
        assert_eq!(conflict.blocked_ids.len(), 11);
        if resolution != Resolution::KeepMine {
            // The later edits are based on lists that showed the replaced statuses.
            device.resolve_conflict(&conflict.token, &resolution).unwrap();
            device.sync().unwrap();
            let rows = list_differing_rows(&get_only_conflict(&device));
            assert!(
                !rows.is_empty() && rows.iter().all(|it| it.cause == RowCause::Read),
                "{rows:?}"
            );
        }
        resolve_and_sync(&device, &Resolution::KeepMine);
        assert_eq!(volume.read_verified(STATUS_SQL), expected.into(), "{resolution:?}");
    }
}

#[test]
fn edits_after_reads_of_their_rows_are_one_conflict_for_each_changed_row() {
    let rival_sql = "UPDATE job SET status = 'x', edits = 1 WHERE id = 2; UPDATE job SET edits = 1 WHERE id = 5";
    for columns in ["*", "status, edits"] {
        let (volume, device) =
            run_day(|id| format!("SELECT {columns} FROM job WHERE id = {id}"), rival_sql);
        let conflicts = device.list_conflicts().unwrap();
        let expected_rows = [
            &["assigned job(2) status:'open'/'done'/'x'", "read job(2) edits:0/0/1"][..],
            &["read job(5) edits:0/0/1"],
        ];
        assert_eq!(conflicts.iter().map(format_rows).collect::<Vec<_>>(), expected_rows);
        for conflict in conflicts {
            device.resolve_conflict(&conflict.token, &Resolution::KeepMine).unwrap();
        }
        assert_eq!(device.sync().unwrap().refused, []);
        assert_eq!(volume.read_verified(STATUS_SQL), "done,done,done,done,done,done".into());
    }
}

#[test]
fn write_that_read_a_refused_edit_is_in_its_conflict() {
    let edits = [
        "UPDATE job SET status = 'done' WHERE id = 1",
        "SELECT id, status FROM job; UPDATE job SET status = 'next' WHERE id = 2",
    ];
    let rival_sql = "UPDATE job SET status = 'x' WHERE id = 1";
    let (volume, device) = run_race(TABLES_SQL, WriteMode::Checked, &edits, rival_sql);
    assert_eq!(
        format_rows(&get_only_conflict(&device)),
        ["assigned job(1) status:'open'/'done'/'x'"]
    );
    device.resolve_conflict(&get_only_conflict(&device).token, &Resolution::KeepTheirs).unwrap();
    device.sync().unwrap();
    assert_eq!(volume.read_verified(STATUS_SQL), "x,open,open".into());
    assert_eq!(format_rows(&get_only_conflict(&device)), ["read job(1) status:'done'/'done'/'x'"]);
    resolve_and_sync(&device, &Resolution::KeepMine);
    assert_eq!(volume.read_verified(STATUS_SQL), "x,next,open".into());
}

#[test]
fn resolved_write_that_cannot_run_is_listed_again_with_its_error() {
    let edits =
        ["UPDATE job SET status = 'done' WHERE id = 2; INSERT INTO note (job_id) VALUES (2)"];
    let (volume, device) =
        run_race(TABLES_SQL, WriteMode::Checked, &edits, "DELETE FROM job WHERE id = 2");
    device.resolve_conflict(&get_only_conflict(&device).token, &Resolution::KeepTheirs).unwrap();
    device.sync().unwrap();
    let conflict = get_only_conflict(&device);
    assert_eq!(
        (conflict.error.kind, conflict.rows[0].cause),
        (ErrorKind::SqlError, RowCause::Failed)
    );
    resolve_and_sync(&device, &Resolution::KeepTheirs);
    assert_eq!(volume.read_verified("SELECT count(*) FROM note"), 1.into());
}

#[test]
fn upsert_of_a_taken_key_stores_the_value_that_is_listed_as_mine() {
    let format_upsert = |value, byte_count| {
        format!(
            "INSERT INTO counter VALUES ('c', {value}, zeroblob({byte_count})) \
             ON CONFLICT DO UPDATE SET value = value + 1"
        )
    };
    // Without a primary key, the upsert runs again as an update.
    for (key, byte_count, expected) in
        [("PRIMARY KEY", 1, 10), ("PRIMARY KEY", 50_000, 10), ("UNIQUE", 1, 5)]
    {
        for (resolution, expected_value) in
            [(Resolution::KeepMine, expected), (Resolution::KeepTheirs, 4)]
        {
            let schema_sql = format!("CREATE TABLE counter (name TEXT {key}, value, photo)");
            let [edit, rival_sql] = [10, 4].map(|value| format_upsert(value, byte_count));
            let (volume, device) = run_race(&schema_sql, WriteMode::Checked, &[&edit], &rival_sql);
            let conflict = get_only_conflict(&device);
            let columns: Vec<_> =
                list_differing_rows(&conflict).iter().flat_map(|row| row.columns.clone()).collect();
            let (base, mine, theirs) = (Value::Null, expected.into(), 4.into());
            assert_eq!(
                columns,
                [ColumnConflict { name: "value".into(), base, mine, theirs }],
                "{key}"
            );
            resolve_and_sync(&device, &resolution);
            assert_eq!(
                volume.read_verified("SELECT value FROM counter"),
                expected_value.into(),
                "{key}"
            );
        }
    }
}

#[test]
fn value_that_is_written_through_a_view_and_directly_is_listed_and_kept() {
    let schema_sql = format!(
        "{TABLES_SQL} CREATE VIEW job_view AS SELECT * FROM job;
         CREATE TRIGGER update_view INSTEAD OF UPDATE ON job_view BEGIN
             UPDATE job SET edits = edits + NEW.owner WHERE id = OLD.id; END"
    );
    let [view_sql, table_sql] = [
        "UPDATE job_view SET owner = 2 WHERE id = 1",
        "UPDATE job SET edits = edits + 5 WHERE id = 1",
    ];
    for edits in [&[view_sql, table_sql][..], &[&format!("{view_sql}; {table_sql}")]] {
        let rival_sql = "UPDATE job SET edits = 10";
        let (volume, device) = run_race(&schema_sql, WriteMode::Checked, edits, rival_sql);
        let conflict = get_only_conflict(&device);
        let [ColumnConflict { mine, theirs, .. }] = &conflict.rows[0].columns[..] else { panic!() };
        assert_eq!([mine, theirs], [&7.into(), &10.into()]);
        let error = device.resolve_conflict(&conflict.token, &Resolution::KeepTheirs).unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidArgument);
        resolve_and_sync(&device, &Resolution::KeepMine);
        assert_eq!(volume.read_verified("SELECT edits FROM job WHERE id = 1"), 7.into());
    }
}

#[test]
fn row_that_an_own_cascade_deletes_is_not_listed_as_deleted_by_them() {
    let (volume, device) = run_race(
        TABLES_SQL,
        WriteMode::Checked,
        &["DELETE FROM job WHERE id = 1"],
        "INSERT INTO note VALUES (2, 1, 'new')",
    );
    device.queue_sql("DELETE FROM note WHERE id = 2", WriteMode::Checked);
    volume.commit_sql("UPDATE note SET text = 'edited' WHERE id = 2");
    device.sync().unwrap();
    let rows: Vec<_> = device.list_conflicts().unwrap().iter().flat_map(format_rows).collect();
    assert_eq!(
        rows,
        [
            "side_effect note(2) they-inserted i-delete job_id:NULL/NULL/1 text:NULL/NULL/'edited'",
            "assigned note(2) i-delete text:'new'/NULL/'edited'",
        ]
    );
}

#[test]
fn cascade_lists_a_long_value_that_differs_only_at_its_end() {
    let schema_sql = format!("{TABLES_SQL} UPDATE note SET text = hex(zeroblob(600))");
    let rival_sql = "UPDATE note SET text = text || 'x'; INSERT INTO note VALUES (2, 1, 'new')";
    let (_volume, device) =
        run_race(&schema_sql, WriteMode::Checked, &["DELETE FROM job WHERE id = 1"], rival_sql);
    let conflict = get_only_conflict(&device);
    let keys: Vec<_> = conflict.rows.iter().map(|row| (&row.table[..], &row.key[0].1)).collect();
    assert_eq!(keys, [("note", &1.into()), ("note", &2.into()), ("job", &1.into())]);
    assert_eq!(conflict.rows[2].cause, RowCause::Discardable);
    assert_ne!(conflict.rows[0].columns[0].base, conflict.rows[0].columns[0].theirs);
}

#[test]
fn value_that_a_view_overwrites_is_listed_as_stored_and_cannot_be_chosen() {
    let schema_sql = format!(
        "{TABLES_SQL} CREATE VIEW job_view AS SELECT * FROM job;
         CREATE TRIGGER update_view INSTEAD OF UPDATE ON job_view BEGIN
             UPDATE job SET edits = NEW.edits WHERE id = OLD.id; END"
    );
    let edit_sql = "UPDATE job SET edits = edits + 11 WHERE id = 1; UPDATE job_view SET edits = 3 WHERE id = 1";
    let (volume, device) =
        run_race(&schema_sql, WriteMode::Checked, &[edit_sql], "UPDATE job SET edits = 6");
    let conflict = get_only_conflict(&device);
    assert_eq!(format_rows(&conflict), ["assigned job(1) edits:0/3/6"]);
    let choose_value = |value: Value| Resolution::Values(vec![("edits".to_owned(), value)]);
    for value in [11, 20] {
        let result = device.resolve_conflict(&conflict.token, &choose_value(value.into()));
        assert_eq!(result.unwrap_err().kind, ErrorKind::InvalidArgument);
    }
    resolve_and_sync(&device, &choose_value("3".into()));
    assert_eq!(volume.read_verified("SELECT edits FROM job WHERE id = 1"), 3.into());
}

#[test]
fn conflict_is_listed_if_its_write_also_renames_the_column() {
    let edit_sql = "UPDATE job SET edits = 3 WHERE id = 1; ALTER TABLE job RENAME edits TO changes";
    let (_volume, device) =
        run_race(TABLES_SQL, WriteMode::Checked, &[edit_sql], "UPDATE job SET edits = 6");
    assert_eq!(format_rows(&get_only_conflict(&device)), ["assigned job(1) edits:0/3/6"]);
}

#[test]
fn value_that_only_the_write_itself_has_changed_through_a_view_is_not_listed() {
    for (resolution, expected) in [(Resolution::KeepMine, 8), (Resolution::KeepTheirs, 0)] {
        let volume = Volume::create(&format!(
            "{TABLES_SQL} CREATE VIEW job_view AS SELECT * FROM job;
             CREATE TRIGGER update_view INSTEAD OF UPDATE ON job_view BEGIN
                 UPDATE job SET edits = NEW.edits WHERE id = OLD.id; END"
        ));
        let device = volume.create_device().download_all();
        device.set_offline(true);
        let options =
            WriteOptions::based_on(device.query("SELECT text FROM note", &[]).unwrap().read_token);
        let edit_sql = "UPDATE job_view SET edits = 6 WHERE id = 1; UPDATE job SET edits = edits + 2 WHERE id = 1";
        device.execute(edit_sql, &[], &options).unwrap();
        volume.commit_sql("UPDATE note SET text = 'edited'");
        device.set_offline(false);
        device.sync().unwrap();
        assert_eq!(
            format_rows(&get_only_conflict(&device)),
            ["read note(1) text:'seen'/'seen'/'edited'"]
        );
        resolve_and_sync(&device, &resolution);
        assert_eq!(volume.read_verified("SELECT edits FROM job WHERE id = 1"), expected.into());
    }
}
