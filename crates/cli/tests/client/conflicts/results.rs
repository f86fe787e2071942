//! A resolution commits the device's own changes as the choice has edited them, or changes nothing.

use lazypage_client::{
    Resolution::{KeepMine, KeepTheirs, PerRow},
    Script, Statement,
};

use super::{rows::format_rows, *};

/// Resolves the only conflict of a race, and compares the value of `query`. `None` means that the
/// resolution is refused, and leaves the outbox as it is.
fn check_results(
    (schema_sql, mode): (&str, WriteMode),
    (edits, rival_sql): (&[&str], &str),
    query: &str,
    results: &[(Resolution, Option<&str>)],
) {
    for (resolution, expected) in results {
        let (volume, device) = run_race(schema_sql, mode, edits, rival_sql);
        let (conflict, outbox) = (get_only_conflict(&device), device.list_outbox());
        let context = format!("{edits:?}, {resolution:?}, {:?}", format_rows(&conflict));
        let result = device.resolve_conflict(&conflict.token, resolution);
        let Some(expected) = expected else {
            assert_eq!(result.map_err(|it| it.kind), Err(ErrorKind::InvalidArgument), "{context}");
            assert_eq!(device.list_outbox(), outbox, "{context}");
            continue;
        };
        assert_eq!(result, Ok(()), "{context}");
        assert_eq!(device.sync().unwrap().refused, [], "{context}");
        assert_eq!(volume.read_verified(query), Value::from(*expected), "{context}");
    }
}

const CHECKED: WriteMode = WriteMode::Checked;
const CANCEL_SQL: &str = "UPDATE job SET status = 'x' WHERE id = 1";

#[test]
fn kept_change_increments_a_counter_but_overwrites_no_kept_value_through_its_trigger() {
    let race = (&["UPDATE job SET status = 'done', note = 'n' WHERE id = 1"][..], CANCEL_SQL);
    let format_schema = |value| {
        format!(
            "{SCHEMA_SQL} CREATE TRIGGER stamp AFTER UPDATE OF status, note ON job BEGIN
                 UPDATE job SET hours = {value} WHERE id = NEW.id; END"
        )
    };
    check_results(
        (&format_schema("hours + 1"), CHECKED),
        race,
        JOB_SQL,
        &[(KeepTheirs, Some("x,2,n"))],
    );
    let results = [(KeepTheirs, None), (PerRow(vec![KeepTheirs, KeepMine]), Some("x,2,n"))];
    check_results((&format_schema("length(status || note)"), CHECKED), race, JOB_SQL, &results);
}

#[test]
fn replace_keeps_its_other_columns_and_its_children() {
    let schema_sql = format!("{SCHEMA_SQL} INSERT INTO event VALUES (1, 1, 'child')");
    let race = (&["REPLACE INTO job VALUES (1, 'done', 3, '')"][..], CANCEL_SQL);
    let results = [(KeepMine, Some("done,3,")), (KeepTheirs, Some("x,3,"))];
    check_results((&schema_sql, CHECKED), race, JOB_SQL, &results);
}

#[test]
fn row_is_followed_across_a_change_of_its_key() {
    let schema_sql = format!("{SCHEMA_SQL} INSERT INTO setting VALUES ('a', 'base')");
    let edits =
        ["UPDATE setting SET name = 'b'", "UPDATE setting SET value = 'mine' WHERE name = 'b'"];
    for edits in [&edits[..], &[&edits.join(";")]] {
        check_results(
            (&schema_sql, CHECKED),
            (edits, "UPDATE setting SET value = 'theirs'"),
            "SELECT group_concat(name || value) FROM setting",
            &[(KeepMine, Some("bmine")), (KeepTheirs, Some("btheirs"))],
        );
    }
}

#[test]
fn later_edit_of_a_row_that_both_inserted_with_equal_values_conflicts() {
    let insert_sql = "INSERT INTO setting VALUES ('a', 'first')";
    check_results(
        (SCHEMA_SQL, CHECKED),
        (&[insert_sql, "UPDATE setting SET value = 'second'"], insert_sql),
        "SELECT value FROM setting",
        &[(KeepMine, Some("second")), (KeepTheirs, Some("first"))],
    );
}

#[test]
fn row_that_matches_only_now_is_listed_if_the_write_changed_nothing() {
    let edits = ["UPDATE job SET hours = 1 WHERE status = 'x'"];
    let (_volume, device) = run_race(SCHEMA_SQL, CHECKED, &edits, CANCEL_SQL);
    assert_eq!(
        format_rows(&get_only_conflict(&device)),
        ["read job(1) they-inserted hours:NULL/NULL/0"]
    );
}

#[test]
fn row_that_they_deleted_and_a_write_inserts_again_follows_the_choice() {
    let (delete_sql, insert_sql) =
        ("DELETE FROM setting", "REPLACE INTO setting VALUES ('a', 'mine')");
    for edits in [&[delete_sql, insert_sql][..], &[insert_sql]] {
        check_results(
            (&format!("{SCHEMA_SQL} INSERT INTO setting VALUES ('a', 'base')"), CHECKED),
            (edits, delete_sql),
            "SELECT coalesce(max(value), 'none') FROM setting",
            &[(KeepMine, Some("mine")), (KeepTheirs, Some("none"))],
        );
    }
}

#[test]
fn computed_value_that_the_other_device_has_taken_is_refused_at_once() {
    let sql = "INSERT INTO invoice (number) SELECT count(*) FROM invoice";
    let schema_sql = "CREATE TABLE invoice (id INTEGER PRIMARY KEY, number UNIQUE)";
    check_results((schema_sql, CHECKED), (&[sql], sql), "", &[(KeepMine, None)]);
}

#[test]
fn upsert_that_is_repeated_in_one_write_is_resolved() {
    let sql = "INSERT INTO tag VALUES (NULL, 'a', 1) ON CONFLICT DO UPDATE SET count = count + 1";
    check_results(
        ("CREATE TABLE tag (id INTEGER PRIMARY KEY, name UNIQUE, count)", CHECKED),
        (&[&format!("{sql}; {sql}")], "INSERT INTO tag VALUES (NULL, 'a', 10)"),
        "SELECT group_concat(count) FROM tag",
        &[(KeepMine, Some("12")), (KeepTheirs, Some("10"))],
    );
}

#[test]
fn keep_theirs_is_refused_if_a_kept_statement_overwrites_their_value_through_a_view() {
    let schema_sql = format!(
        "{SCHEMA_SQL} CREATE VIEW job_view AS SELECT * FROM job;
         CREATE TRIGGER update_view INSTEAD OF UPDATE ON job_view BEGIN
             UPDATE job SET hours = NEW.hours WHERE id = OLD.id; END"
    );
    let edit = "UPDATE job_view SET hours = 6 WHERE id = 1; UPDATE job SET note = 'n' WHERE id = 1";
    let race = (&[edit][..], "UPDATE job SET hours = 9, note = 'x'");
    check_results(
        (&schema_sql, CHECKED),
        race,
        JOB_SQL,
        &[(KeepTheirs, None), (KeepMine, Some("open,6,n"))],
    );
}

#[test]
fn ignored_insert_is_left_out_and_the_others_are_kept() {
    let schema_sql = "CREATE TABLE tag (id INTEGER PRIMARY KEY, name UNIQUE, author)";
    for edit in [
        "INSERT OR IGNORE INTO tag (name, author) VALUES ('a', 1), ('b', 1)",
        "INSERT INTO tag (name, author) VALUES ('a', 1), ('b', 1) ON CONFLICT DO NOTHING",
    ] {
        check_results(
            (schema_sql, CHECKED),
            (&[edit], "INSERT INTO tag (name, author) VALUES ('a', 2)"),
            "SELECT group_concat(name || author) FROM tag",
            &[(KeepMine, Some("a2,b1"))],
        );
    }
}

#[test]
fn statement_without_a_column_list_commits_after_a_column_is_added() {
    check_results(
        (SCHEMA_SQL, CHECKED),
        (
            &[
                "UPDATE job SET status = 'done' WHERE id = 1; INSERT INTO event VALUES (NULL, 1, 'mine')",
            ],
            "UPDATE job SET status = 'x' WHERE id = 1; ALTER TABLE event ADD COLUMN extra",
        ),
        "SELECT text FROM event",
        &[(KeepMine, Some("mine"))],
    );
}

#[test]
fn rebuild_of_a_table_copies_the_rows_of_the_other_device() {
    for edit in [
        "CREATE TABLE copy (name TEXT PRIMARY KEY, value); INSERT INTO copy SELECT * FROM setting;
         DROP TABLE setting; ALTER TABLE copy RENAME TO setting",
        "ALTER TABLE setting RENAME TO old; CREATE TABLE setting (name TEXT PRIMARY KEY, value);
         INSERT INTO setting SELECT * FROM old; DROP TABLE old",
    ] {
        check_results(
            (&format!("{SCHEMA_SQL} INSERT INTO setting VALUES ('a', 1)"), CHECKED),
            (&[edit], "INSERT INTO setting VALUES ('b', 2)"),
            "SELECT group_concat(name || value ORDER BY name) FROM setting",
            &[(KeepMine, Some("a1,b2"))],
        );
    }
}

#[test]
fn strict_write_edits_its_own_row_although_another_has_taken_the_rowid() {
    let edit = "INSERT INTO job (status) VALUES ('mine'); UPDATE job SET hours = 7 WHERE id = last_insert_rowid();
                INSERT INTO event (job_id) VALUES (last_insert_rowid())";
    check_results(
        (SCHEMA_SQL, WriteMode::Strict),
        (&[edit], "INSERT INTO job (status) VALUES ('theirs')"),
        "SELECT group_concat(status) FROM job JOIN event ON job_id = job.id WHERE hours = 7",
        &[(KeepMine, Some("mine"))],
    );
}

#[test]
fn delete_in_a_full_text_table_spares_a_document_that_matches_only_now() {
    check_results(
        (
            "CREATE VIRTUAL TABLE memo USING fts5(text); INSERT INTO memo VALUES ('old pump')",
            CHECKED,
        ),
        (&["DELETE FROM memo WHERE memo MATCH 'pump'"], "INSERT INTO memo VALUES ('new pump')"),
        "SELECT group_concat(text) FROM memo",
        &[(KeepMine, Some("new pump"))],
    );
}

#[test]
fn statement_with_too_many_changes_to_list_never_runs_on_other_rows() {
    let schema_sql = "CREATE TABLE item (id INTEGER PRIMARY KEY);
        WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 5001)
        INSERT INTO item SELECT n FROM series";
    for (edit, expected) in
        [("DELETE FROM item WHERE id > 1", Some("1,9000")), ("DELETE FROM item WHERE id > 0", None)]
    {
        check_results(
            (schema_sql, CHECKED),
            (&[edit], "INSERT INTO item VALUES (9000)"),
            "SELECT group_concat(id) FROM item",
            &[(KeepMine, expected)],
        );
    }
}

#[test]
fn rows_of_a_trigger_keep_their_rowids_when_it_inserts_fewer() {
    let volume = Volume::create(&format!(
        "{SCHEMA_SQL} INSERT INTO setting VALUES ('a', 0), ('b', 0), ('c', 0);
         CREATE TRIGGER add_events AFTER INSERT ON job BEGIN
             INSERT INTO event (job_id, text) SELECT NEW.id, name FROM setting; END"
    ));
    let device = volume.create_device().download_all();
    device.queue_sql("INSERT INTO job (status) VALUES ('new')", CHECKED);
    let query = "SELECT group_concat(id || text) FROM event WHERE text != 'a'";
    device.set_offline(true);
    let shown = device.read_value(query);
    device.set_offline(false);
    volume.commit_sql("DELETE FROM setting WHERE name = 'a'");
    device.sync().unwrap();
    resolve_and_sync(&device, &KeepMine);
    assert_eq!(volume.read_verified(query), shown);
}

#[test]
fn statements_after_a_pinned_one_keep_their_bound_values_counters_and_random_numbers() {
    let volume = Volume::create(SCHEMA_SQL);
    let device = volume.create_device().download_all();
    device.set_offline(true);
    let statements = vec![
        Statement {
            bind: vec!["first".into()],
            ..Statement::new("UPDATE job SET status = 'done' RETURNING id")
        },
        Statement::new("INSERT INTO event (job_id, text) VALUES (:first, changes() || random())"),
    ];
    device
        .execute_script(&Script { statements, ..Script::default() }, &WriteOptions::default())
        .unwrap();
    let query = "SELECT concat_ws(',', id, job_id, text) FROM event";
    let shown = device.read_value(query);
    device.set_offline(false);
    volume.commit_sql(CANCEL_SQL);
    device.sync().unwrap();
    assert_eq!(
        format_rows(&get_only_conflict(&device)),
        ["assigned job(1) status:'open'/'done'/'x'"]
    );
    resolve_and_sync(&device, &KeepTheirs);
    assert_eq!(volume.read_verified(query), shown);
}

#[test]
fn resolved_write_never_takes_another_devices_value_for_that_of_its_discarded_predecessor() {
    let schema_sql = format!(
        "{SCHEMA_SQL} INSERT INTO setting VALUES ('count', 0);
         CREATE TRIGGER count_event AFTER INSERT ON event BEGIN UPDATE setting SET value = value + 1; END"
    );
    let (insert_sql, query) =
        ("INSERT INTO event (job_id) VALUES (1)", "SELECT value FROM setting");
    let (volume, device) =
        run_race(&schema_sql, CHECKED, &[insert_sql; 2], "UPDATE setting SET value = 5");
    // The second write now expects the 6 of the first, which no listing has shown.
    device.resolve_conflict(&get_only_conflict(&device).token, &KeepMine).unwrap();
    volume.commit_sql("UPDATE setting SET value = 6");
    device.discard_write(device.sync().unwrap().refused[0].transaction_id).unwrap();
    let result = device.retry_write(device.list_outbox()[0].transaction_id);
    device.sync().unwrap();
    assert_eq!(volume.read_verified(query), 6.into());
    assert_eq!(result.unwrap_err().kind, ErrorKind::InvalidArgument);
    assert_eq!(
        format_rows(&get_only_conflict(&device)),
        ["side_effect setting('count') value:6/7/6"]
    );
    resolve_and_sync(&device, &KeepMine);
    assert_eq!(volume.read_verified(query), 7.into());
}

#[test]
fn replaced_parent_is_listed_and_only_keep_mine_accepts_it() {
    let rival_sql = "DELETE FROM job WHERE id = 2; INSERT INTO job VALUES (2, 'open', 0, 'other')";
    let edit = "INSERT INTO event (job_id) VALUES (2)";
    let (volume, device) = run_race(SCHEMA_SQL, CHECKED, &[edit], rival_sql);
    assert_eq!(format_rows(&get_only_conflict(&device)), ["read job(2) note:''/''/'other'"]);
    resolve_and_sync(&device, &KeepMine);
    assert_eq!(volume.read_verified("SELECT count(*) FROM event"), 1.into());

    let edit = format!("UPDATE job SET status = 'done' WHERE id = 1; {edit}");
    let (volume, device) =
        run_race(SCHEMA_SQL, CHECKED, &[&edit], &format!("{CANCEL_SQL}; {rival_sql}"));
    device.resolve_conflict(&get_only_conflict(&device).token, &KeepTheirs).unwrap();
    device.sync().unwrap();
    assert_eq!(format_rows(&get_only_conflict(&device)), ["read job(2) note:''/''/'other'"]);
    assert_eq!(volume.read_verified("SELECT count(*) FROM event"), 0.into());
}

#[test]
fn discard_keeps_the_other_changes_of_a_later_edit_of_its_inserted_row() {
    let edits = [
        "SELECT status FROM job WHERE id = 1; INSERT INTO setting VALUES ('a', 1)",
        "UPDATE setting SET value = 2 WHERE name = 'a'; UPDATE job SET note = 'kept' WHERE id = 2",
    ];
    check_results(
        (SCHEMA_SQL, CHECKED),
        (&edits, CANCEL_SQL),
        "SELECT note || (SELECT count(*) FROM setting) FROM job WHERE id = 2",
        &[(KeepTheirs, Some("kept0"))],
    );
}

#[test]
fn later_write_that_read_a_replaced_value_has_its_own_conflict() {
    const STATUS_SQL: &str = "SELECT id, status FROM job WHERE id = 1";
    const UPDATE_SQL: &str = "UPDATE job SET hours = 4 WHERE id = 1";
    let writes = [
        (UPDATE_SQL.to_owned(), WriteMode::Checked, true),
        (UPDATE_SQL.to_owned(), WriteMode::Script, true),
        (UPDATE_SQL.to_owned(), WriteMode::Strict, true),
        (format!("{STATUS_SQL}; {UPDATE_SQL}"), WriteMode::Checked, false),
        (format!("{UPDATE_SQL} AND status = 'mine'"), WriteMode::Checked, false),
        (UPDATE_SQL.replace('4', "length(status)"), WriteMode::Checked, false),
        (UPDATE_SQL.replace('4', "4, status = 'done'"), WriteMode::Checked, true),
        (UPDATE_SQL.replace('4', "4, status = 'done'"), WriteMode::Script, true),
    ];
    let merged = Resolution::Values(vec![("status".into(), "review".into())]);
    for write @ (sql, mode, has_token) in &writes {
        for (first, second, status, hours) in [
            (KeepTheirs, KeepTheirs, "theirs", 0),
            (KeepTheirs, KeepMine, "theirs", 4),
            (merged.clone(), KeepTheirs, "review", 0),
            (merged.clone(), KeepMine, "review", 4),
        ] {
            let context = format!("{write:?}, {first:?}, {second:?}");
            let volume = Volume::create(SCHEMA_SQL);
            let device = volume.create_device().download_all();
            let first_mode = if *mode == WriteMode::Strict { *mode } else { WriteMode::Checked };
            device.queue_sql("UPDATE job SET status = 'mine' WHERE id = 1", first_mode);
            let based_on = has_token.then(|| device.query(STATUS_SQL, &[]).unwrap().read_token);
            let options = WriteOptions {
                based_on,
                requires_earlier_writes: !has_token,
                ..create_options(*mode)
            };
            drop(device.queue_script(&lazypage_client::parse_script(sql, &[]), &options).unwrap());
            device.queue_sql("UPDATE job SET status = 'last' WHERE id = 1", WriteMode::Checked);
            volume.commit_sql("UPDATE job SET status = 'theirs' WHERE id = 1");
            device.sync().unwrap();

            device.resolve_conflict(&get_only_conflict(&device).token, &first).unwrap();
            assert_ne!(device.sync().unwrap().refused, [], "{context}");
            assert_eq!(volume.read_verified(JOB_SQL), format!("{status},0,").into(), "{context}");
            resolve_and_sync(&device, &second);
            let expected = format!("{status},{hours},");
            assert_eq!(volume.read_verified(JOB_SQL), expected.into(), "{context}");
        }
    }
}

#[test]
fn later_write_that_stores_only_chosen_values_has_no_further_conflict() {
    let edits = [
        "UPDATE job SET status = 'mine' WHERE id = 1",
        "SELECT status FROM job WHERE id = 1; UPDATE job SET status = 'last' WHERE id = 1",
    ];
    let merged = Resolution::Values(vec![("status".into(), "review".into())]);
    check_results(
        (SCHEMA_SQL, WriteMode::Checked),
        (&edits, "UPDATE job SET status = 'theirs' WHERE id = 1"),
        JOB_SQL,
        &[(KeepTheirs, Some("theirs,0,")), (merged, Some("review,0,"))],
    );
}

#[test]
fn ignored_insert_of_a_deleted_row_is_listed_and_restored() {
    let schema_sql = format!(
        "{SCHEMA_SQL} CREATE TABLE tag (id INTEGER PRIMARY KEY, name UNIQUE);
         INSERT INTO tag (name) VALUES ('a'); INSERT INTO setting VALUES ('a', 1)"
    );
    for mode in [WriteMode::Checked, WriteMode::Strict] {
        for (table, insert_sql, mine, theirs) in [
            ("tag", "INSERT OR IGNORE INTO tag (name) VALUES ('a')", "done a", "x "),
            (
                "tag",
                "INSERT OR IGNORE INTO tag (name) VALUES ('b'), ((SELECT 'a'))",
                "done ab",
                "x b",
            ),
            (
                "setting",
                "INSERT INTO setting VALUES ('a', 2) ON CONFLICT DO NOTHING",
                "done a",
                "x ",
            ),
        ] {
            let edit = format!("UPDATE job SET status = 'done' WHERE id = 1; {insert_sql}");
            let query = format!(
                "SELECT concat(status, ' ', (SELECT group_concat(name, '' ORDER BY name) FROM {table})) FROM job WHERE id = 1"
            );
            let rival_sql = format!("DELETE FROM {table}");
            let (volume, device) = run_race(&schema_sql, mode, &[&edit], &rival_sql);
            let rows = list_differing_rows(&get_only_conflict(&device));
            let [row] = rows.try_into().unwrap();
            assert!(row.table == table && row.is_deleted_by_them, "{row:?}");
            assert_eq!(row.columns[0].base, "a".into());
            resolve_and_sync(&device, &KeepMine);
            assert_eq!(volume.read_verified(&query), mine.into());
            check_results(
                (&schema_sql, mode),
                (&[&edit], &format!("{rival_sql}; UPDATE job SET status = 'x'")),
                &query,
                &[(KeepMine, Some(mine)), (KeepTheirs, Some(theirs))],
            );
        }
    }
}

#[test]
fn insert_whose_query_matches_another_row_is_listed() {
    for mode in [WriteMode::Checked, WriteMode::Strict] {
        let edit = "UPDATE job SET hours = 1 WHERE id = 1; INSERT INTO event (job_id) SELECT id FROM job WHERE status = 'done'";
        let (volume, device) =
            run_race(SCHEMA_SQL, mode, &[edit], "UPDATE job SET status = 'done' WHERE id = 2");
        let [row] = list_differing_rows(&get_only_conflict(&device)).try_into().unwrap();
        assert_eq!((&*row.table, row.cause), ("event", lazypage_client::RowCause::Read));
        resolve_and_sync(&device, &KeepMine);
        assert_eq!(volume.read_verified("SELECT count(*) FROM event"), 0.into());
    }
}

#[test]
fn caught_failure_that_no_longer_occurs_is_listed() {
    for mode in [WriteMode::Checked, WriteMode::Strict] {
        let volume = Volume::create(SCHEMA_SQL);
        let device = volume.create_device().download_all();
        device.set_offline(true);
        let mut transaction = device.begin_write(&create_options(mode)).unwrap();
        transaction.execute("INSERT INTO job (id) VALUES (2)", &[]).unwrap_err();
        transaction.execute("UPDATE job SET hours = 1 WHERE id = 1", &[]).unwrap();
        drop(transaction.submit().unwrap());
        volume.commit_sql("DELETE FROM job WHERE id = 2");
        device.set_offline(false);
        device.sync().unwrap();
        let [row] = list_differing_rows(&get_only_conflict(&device)).try_into().unwrap();
        assert_eq!(row.cause, lazypage_client::RowCause::Read);
    }
}

#[test]
fn update_of_a_deleted_row_is_left_out_only_for_a_later_insert_that_runs() {
    let replace_sql = "REPLACE INTO setting VALUES ('a', 3)";
    let failing_sql = format!("{replace_sql}; INSERT INTO event (job_id) VALUES (2)");
    for (first_sql, second_sql, expected) in [
        ("DELETE FROM setting WHERE value < 9", replace_sql, Some("3")),
        ("UPDATE setting SET value = 2", replace_sql, Some("3")),
        ("UPDATE setting SET value = 2", &failing_sql, None),
    ] {
        check_results(
            (&format!("{SCHEMA_SQL} INSERT INTO setting VALUES ('a', 1)"), WriteMode::Checked),
            (&[first_sql, second_sql], "DELETE FROM setting; DELETE FROM job WHERE id = 2"),
            "SELECT group_concat(value) FROM setting",
            &[(KeepMine, expected)],
        );
    }
}

#[test]
fn choice_covers_the_edits_after_a_change_of_the_key() {
    let schema_sql = format!("{SCHEMA_SQL} INSERT INTO setting VALUES ('a', 1)");
    let edits = [
        "UPDATE setting SET value = 2 WHERE name = 'a'",
        "UPDATE setting SET name = 'b' WHERE name = 'a'",
        "UPDATE setting SET value = 3 WHERE name = 'b'; INSERT INTO setting VALUES ('a', 7)",
        "UPDATE setting SET value = 8 WHERE name = 'a'",
    ];
    for theirs in [2, 5] {
        let rival_sql = format!("UPDATE setting SET value = {theirs}");
        let (_volume, device) = run_race(&schema_sql, WriteMode::Checked, &edits, &rival_sql);
        assert_eq!(get_only_conflict(&device).rows[0].columns[0].mine, 3.into());
        check_results(
            (&schema_sql, WriteMode::Checked),
            (&edits, &rival_sql),
            "SELECT group_concat(name || value) FROM setting",
            &[
                (KeepMine, Some("a8,b3")),
                (KeepTheirs, Some(&format!("a8,b{theirs}"))),
                (Resolution::Values(vec![("value".into(), 9.into())]), Some("a8,b9")),
            ],
        );
    }
}
