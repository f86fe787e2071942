//! Only a force lets a device's older assignment replace its newer one.

use super::*;

const SCHEMA_SQL: &str = "
    CREATE TABLE job (id INTEGER PRIMARY KEY, status TEXT);
    CREATE TABLE setting (name TEXT PRIMARY KEY, value, unit TEXT) WITHOUT ROWID;
    CREATE VIEW setting_view AS SELECT * FROM setting;
    CREATE TRIGGER update_view INSTEAD OF UPDATE ON setting_view BEGIN
        UPDATE setting SET value = new.value, unit = new.unit WHERE name = old.name;
    END;
    INSERT INTO job VALUES (1, 'open');
    INSERT INTO setting VALUES ('a', 'base', 'm'), ('count', 5, 'm');";
const JOB_EDIT_SQL: &str = "UPDATE job SET status = 'done' WHERE id = 1";
const RIVAL_SQL: &str = "UPDATE job SET status = 'held' WHERE id = 1";
const VALUE_SQL: &str = "SELECT (SELECT value FROM setting WHERE name = 'a')";
/// Each assigns the cell that [`VALUE_SQL`] reads.
const ASSIGNMENTS: [&str; 5] = [
    "UPDATE setting SET value = $value WHERE name = 'a'",
    "UPDATE setting_view SET value = $value WHERE name = 'a'",
    "REPLACE INTO setting VALUES ('a', $value, 'm')",
    "INSERT INTO setting VALUES ('a', $value, 'm') ON CONFLICT DO UPDATE SET value = excluded.value",
    "DELETE FROM setting WHERE name = 'a'; INSERT INTO setting VALUES ('a', $value, 'm')",
];
const MODES: [WriteMode; 3] = [WriteMode::Checked, WriteMode::Script, WriteMode::Strict];

/// Returns a device whose edit of the job is refused, and blocks a write that also runs `older_sql`.
fn block_write(older_sql: &str, mode: WriteMode) -> (Volume, Device) {
    let volume = Volume::create(SCHEMA_SQL);
    let device = volume.create_device().download_all();
    device.queue_sql("UPDATE job SET status = 'started' WHERE id = 1", WriteMode::Checked);
    device.queue_sql(&format!("{JOB_EDIT_SQL}; {older_sql}"), mode);
    volume.commit_sql(RIVAL_SQL);
    assert_eq!(device.sync().unwrap().refused.len(), 2);
    (volume, device)
}

fn get_head_value(volume: &Volume, sql: &str) -> Value {
    volume.create_device().read_value(sql)
}

#[test]
fn resolution_keeps_the_newer_value_for_every_pair_of_statements() {
    let resolutions = [Resolution::KeepMine, Resolution::KeepTheirs];
    // 'base' is the value that the older write expects.
    let newer_values = ["newer", "base"];
    let mut random_state = 1_u64;
    let mut draw_index = |count: usize| {
        random_state = random_state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (random_state >> 33) as usize % count
    };
    let pairs = ASSIGNMENTS.iter().flat_map(|older| ASSIGNMENTS.map(|newer| (older, newer)));
    for (older_sql, newer_sql) in pairs {
        let (older_mode, newer_mode) = (MODES[draw_index(2)], MODES[draw_index(3)]);
        let (resolution, is_committed) = (&resolutions[draw_index(2)], draw_index(2) == 0);
        // An update of a view assigns only the columns that it changes.
        let value = newer_values[draw_index(if newer_sql.contains("view") { 1 } else { 2 })];
        let context = format!(
            "{older_mode:?} {older_sql}, {newer_mode:?} {newer_sql}, {value}, {is_committed}, {resolution:?}"
        );
        let (volume, device) = block_write(&older_sql.replace("$value", "'older'"), older_mode);
        let newer_sql = newer_sql.replace("$value", &format!("'{value}'"));
        match is_committed {
            true => _ = device.execute(&newer_sql, &[], &create_options(newer_mode)).unwrap(),
            false => _ = device.queue_sql(&newer_sql, newer_mode),
        }
        let device = volume.copy_device(&device);
        let conflict = get_only_conflict(&device);
        let columns = conflict.rows.iter().flat_map(|row| &row.columns);
        let listed = columns.filter(|column| column.name == "value");
        let listed = Vec::from_iter(listed.map(|column| (&column.mine, &column.theirs)));
        assert_eq!(listed, [(&value.into(), &value.into())], "{context}");

        device.resolve_conflict(&conflict.token, resolution).expect(&context);
        assert_eq!(device.sync().unwrap().refused, [], "{context}");
        assert_eq!(get_head_value(&volume, VALUE_SQL), value.into(), "{context}");
        let status = if *resolution == Resolution::KeepMine { "done" } else { "held" };
        assert_eq!(get_head_value(&volume, "SELECT status FROM job"), status.into(), "{context}");
    }
}

#[test]
fn older_insert_or_delete_does_not_undo_a_newer_one() {
    const DELETE_SQL: &str = "DELETE FROM setting WHERE name = 'a'";
    let replace_sql = ASSIGNMENTS[2].replace("$value", "'stored'");
    for mode in [WriteMode::Checked, WriteMode::Script] {
        for (older_sql, newer_sql, expected) in [
            (DELETE_SQL, &replace_sql[..], "stored".into()),
            (&replace_sql, DELETE_SQL, Value::Null),
        ] {
            let (volume, device) = block_write(older_sql, mode);
            device.execute(newer_sql, &[], &WriteOptions::default()).unwrap();
            resolve_and_sync(&device, &Resolution::KeepMine);
            assert_eq!(get_head_value(&volume, VALUE_SQL), expected, "{mode:?} {older_sql}");
        }
    }
}

#[test]
fn script_that_derives_a_value_from_the_current_one_is_kept() {
    let format_update = |value| format!("UPDATE setting SET value = {value} WHERE name = 'count'");
    for (older_value, newer_value, expected) in [
        ("value + 1", "value + 10", Value::from(16)),
        ("value + 1", "5", 6.into()),
        ("value || 'x'", "'y'", "yx".into()),
        ("hex(randomblob(8))", "'y'", "y".into()),
        ("max(value, 8)", "max(value, 6)", 8.into()),
        ("json_set(value, '$.a', 1)", "'{}'", r#"{"a":1}"#.into()),
        ("coalesce('x', value)", "'y'", "y".into()),
        ("'x'", "coalesce('y', value)", "y".into()),
    ] {
        let (volume, device) = block_write(&format_update(older_value), WriteMode::Script);
        let options = create_options(WriteMode::Script);
        device.execute(&format_update(newer_value), &[], &options).unwrap();
        resolve_and_sync(&device, &Resolution::KeepMine);
        let value = get_head_value(&volume, "SELECT value FROM setting WHERE name = 'count'");
        assert_eq!(value, expected, "{older_value}");
    }
}

#[test]
fn newer_write_that_reads_the_value_does_not_supersede_the_older_one() {
    let format_update = |value: &str| ASSIGNMENTS[0].replace("$value", value);
    // Each expression has its result, if that differs from the committed value.
    let expressions = [
        ("coalesce(NULL, value)", None),
        ("replace(value, 'x', 'y')", None),
        ("value || '!'", Some("base!")),
        ("(SELECT upper(value))", Some("BASE")),
    ];
    let resolutions = [Resolution::KeepMine, Resolution::KeepTheirs];
    for (expression, newer_value) in expressions {
        for mode in [WriteMode::Checked, WriteMode::Script] {
            for resolution in &resolutions {
                let context = format!("{expression}, {mode:?}, {resolution:?}");
                let (volume, device) = block_write(&format_update("'older'"), mode);
                device.execute(&format_update(expression), &[], &WriteOptions::default()).unwrap();
                let conflict = get_only_conflict(&device);
                let columns = conflict.rows.iter().flat_map(|row| &row.columns);
                let listed = columns.filter(|column| column.name == "value");
                let listed = Vec::from_iter(listed.map(|it| (it.mine.clone(), it.theirs.clone())));
                let expected = newer_value.map(|it| (Value::from("older"), Value::from(it)));
                assert_eq!(listed, Vec::from_iter(expected), "{context}");

                resolve_and_sync(&device, resolution);
                let kept_value = newer_value.filter(|_| *resolution == Resolution::KeepTheirs);
                let expected = kept_value.unwrap_or("older").into();
                assert_eq!(get_head_value(&volume, VALUE_SQL), expected, "{context}");
            }
        }
    }
}

#[test]
fn supplied_value_and_force_replace_the_newer_value() {
    let format_update = |value| ASSIGNMENTS[0].replace("$value", value);
    let (volume, device) = block_write(&format_update("'older'"), WriteMode::Checked);
    device.execute(&format_update("'newer'"), &[], &WriteOptions::default()).unwrap();
    resolve_and_sync(&device, &Resolution::Values(vec![("value".into(), "supplied".into())]));
    assert_eq!(get_head_value(&volume, VALUE_SQL), "supplied".into());

    let (volume, device) = block_write(&format_update("'older'"), WriteMode::Checked);
    device.execute(&format_update("'newer'"), &[], &WriteOptions::default()).unwrap();
    device.force_write(device.list_outbox()[1].transaction_id).unwrap();
    device.sync().unwrap();
    assert_eq!(get_head_value(&volume, VALUE_SQL), "older".into());
}

#[test]
fn retry_that_the_server_would_apply_over_the_newer_value_is_refused() {
    let format_update = |value: &str| ASSIGNMENTS[0].replace("$value", &format!("'{value}'"));
    for (mode, value) in [(WriteMode::Script, "newer"), (WriteMode::Checked, "base")] {
        let (volume, device) = block_write(&format_update("older"), mode);
        device.execute(&format_update(value), &[], &WriteOptions::default()).unwrap();
        volume.commit_sql("UPDATE job SET status = 'open'");
        device.retry_write(device.list_outbox()[0].transaction_id).unwrap();
        let [blocked] = device.sync().unwrap().refused.try_into().unwrap();
        let error = device.retry_write(blocked.transaction_id).unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidArgument, "{mode:?}");

        resolve_and_sync(&device, &Resolution::KeepMine);
        assert_eq!(get_head_value(&volume, VALUE_SQL), value.into(), "{mode:?}");
        assert_eq!(get_head_value(&volume, "SELECT status FROM job"), "done".into(), "{mode:?}");
    }
}

#[test]
fn retry_of_a_script_that_adds_to_the_newer_value_commits() {
    let sql = "UPDATE setting SET value = value + 1 WHERE name = 'count'";
    let (volume, device) = block_write(sql, WriteMode::Script);
    device.execute(sql, &[], &create_options(WriteMode::Script)).unwrap();
    device.discard_write(device.list_outbox()[0].transaction_id).unwrap();
    device.retry_write(device.list_outbox()[0].transaction_id).unwrap();
    assert_eq!(device.sync().unwrap().refused, []);
    assert_eq!(get_head_value(&volume, "SELECT value FROM setting WHERE name = 'count'"), 7.into());
}

#[test]
fn newer_write_that_commits_while_the_older_one_is_retried_still_wins() {
    for is_synced in [false, true] {
        let (volume, device) = run_race(SCHEMA_SQL, WriteMode::Checked, &[JOB_EDIT_SQL], RIVAL_SQL);
        let older_id = device.list_outbox()[0].transaction_id;
        device.queue_sql("UPDATE job SET status = 'newer' WHERE id = 1", WriteMode::Checked);
        if is_synced {
            device.sync().unwrap();
        }
        device.queue_sql("UPDATE setting SET unit = 'km'", WriteMode::Checked);
        device.retry_write(older_id).unwrap();
        assert_eq!(device.sync().unwrap().refused.len(), 1);
        resolve_and_sync(&device, &Resolution::KeepMine);
        assert_eq!(get_head_value(&volume, "SELECT status FROM job"), "newer".into());
    }
}

#[test]
fn newer_refused_write_wins_over_an_older_one_that_a_retry_has_moved_behind_it() {
    let (volume, device) = run_race(SCHEMA_SQL, WriteMode::Checked, &[JOB_EDIT_SQL], RIVAL_SQL);
    let older_id = device.list_outbox()[0].transaction_id;
    device.queue_sql("UPDATE job SET status = 'newer' WHERE id = 1", WriteMode::Checked);
    volume.commit_sql("UPDATE job SET status = 'moved' WHERE id = 1");
    device.sync().unwrap();
    device.retry_write(older_id).unwrap();
    assert_eq!(device.sync().unwrap().refused.len(), 2);
    resolve_and_sync(&device, &Resolution::KeepMine);
    assert_eq!(get_head_value(&volume, "SELECT status FROM job"), "newer".into());
}

#[test]
fn newer_write_with_too_many_rows_to_record_makes_keep_mine_fail() {
    let rows_sql = "WITH RECURSIVE series(n) AS (SELECT 2 UNION ALL SELECT n + 1 FROM series \
                    WHERE n < 6000) INSERT INTO job SELECT n, 'open' FROM series";
    let schema_sql = format!("{SCHEMA_SQL} {rows_sql}");
    let (volume, device) = run_race(&schema_sql, WriteMode::Checked, &[JOB_EDIT_SQL], RIVAL_SQL);
    device.execute("UPDATE job SET status = 'newer'", &[], &WriteOptions::default()).unwrap();
    let token = get_only_conflict(&device).token;
    let error = device.resolve_conflict(&token, &Resolution::KeepMine).unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidArgument);
    resolve_and_sync(&device, &Resolution::KeepTheirs);
    assert_eq!(get_head_value(&volume, "SELECT status FROM job WHERE id = 1"), "newer".into());
}
