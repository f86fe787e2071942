//! A setting travels with its script, or is refused at the statement.

use lazypage_core::script::{Counters, Script, Setting, Settings, Statement, TimeZone};
use lazypage_core::{ErrorKind, Result};
use lazypage_executor::{Execution, RunMode, RunOptions, capture_time_zone};

use crate::support::{TIME_MS, Volume, create_script, expect_conflict};

const MODES: [RunMode; 2] = [RunMode::RecordChecked, RunMode::RecordScript];

const SCHEMA: &str = "
    CREATE TABLE parent (id INTEGER PRIMARY KEY, name TEXT CHECK (name <> ''));
    CREATE TABLE child (parent_id REFERENCES parent ON DELETE CASCADE);
    CREATE TABLE counter (count);
    CREATE TRIGGER count_up AFTER UPDATE ON counter WHEN NEW.count < 3
        BEGIN UPDATE counter SET count = count + 1; END;
    CREATE VIEW parent_name AS SELECT name FROM parent;
    INSERT INTO parent VALUES (1, 'a'), (2, 'A'); INSERT INTO child VALUES (1); INSERT INTO counter VALUES (0)";

/// A setting with the value that is not its default, a write, and a query whose result it changes.
const CASES: [(Setting, bool, &str, &str); 7] = [
    (Setting::ForeignKeys, false, "DELETE FROM parent", "SELECT * FROM child"),
    (Setting::Triggers, false, "UPDATE counter SET count = 1", "SELECT * FROM counter"),
    (Setting::RecursiveTriggers, true, "UPDATE counter SET count = 1", "SELECT * FROM counter"),
    (
        Setting::CaseSensitiveLike,
        true,
        "DELETE FROM parent WHERE name LIKE 'a'",
        "SELECT * FROM parent",
    ),
    (
        Setting::LegacyAlterTable,
        true,
        "ALTER TABLE parent RENAME TO other",
        "SELECT sql FROM sqlite_schema WHERE type = 'view'",
    ),
    (
        Setting::IgnoreCheckConstraints,
        true,
        "INSERT OR IGNORE INTO parent VALUES (3, '')",
        "SELECT * FROM parent",
    ),
    (
        Setting::ReverseUnorderedSelects,
        true,
        "INSERT INTO child SELECT id FROM parent LIMIT 1",
        "SELECT sum(parent_id) FROM child",
    ),
];

#[test]
fn setting_applies_on_the_device_and_the_server_and_to_no_later_transaction() {
    for (mode, (setting, value, sql, query)) in
        MODES.into_iter().flat_map(|it| CASES.map(|case| (it, case)))
    {
        let mut default = Volume::create(SCHEMA);
        default.query(sql);
        let settings = Settings::default().with(setting, value);
        let mut scripts = vec![Script { settings, ..create_script(sql) }];
        if setting != Setting::Triggers {
            scripts.push(create_script(&format!("PRAGMA {} = {value}; {sql}", setting.get_name())));
        }
        for script in scripts {
            let mut server = Volume::create_server(SCHEMA);
            let mut device = server.create_device();
            // The changes are dropped, so the second run starts from the same rows.
            let options = RunOptions::from(RunMode::Verify);
            server.connection.run_script(&script, &options).unwrap();
            let mut after_setting = Volume::open(server.source.fork_volume(), None);
            let changes = server.connection.run_script(&create_script(sql), &options).unwrap();
            after_setting.publish_changes(&changes);
            assert_eq!(after_setting.query(query), default.query(query), "{setting:?}");

            assert_eq!(device.run_script(&script, mode).unwrap().settings.get(setting), value);
            device.commit_outbox(&mut server);
            assert_eq!(server.query(query), device.volume.query(query), "{setting:?}");
            assert_ne!(server.query(query), default.query(query), "{setting:?}");
        }
    }
}

#[test]
fn table_rebuild_keeps_child_rows_unless_foreign_keys_are_switched_on_by_name() {
    let rebuild = "BEGIN; CREATE TABLE new_parent (id INTEGER PRIMARY KEY, name NOT NULL);
        INSERT INTO new_parent SELECT * FROM parent; DROP VIEW parent_name; DROP TABLE parent;
        ALTER TABLE new_parent RENAME TO parent; COMMIT";
    // Every sequence of up to four pragmas.
    let sequences = (0..=4).flat_map(|count| {
        (0..1 << count).map(move |bits| Vec::from_iter((0..count).map(|it| bits >> it & 1 == 1)))
    });
    for (mode, values) in sequences.flat_map(|values| MODES.map(|mode| (mode, values.clone()))) {
        // An ON that directly follows an OFF only ends that OFF.
        let is_named = |index: usize| values[index] && (index == 0 || values[index - 1]);
        let cascades = values.last() == Some(&true) && (0..values.len()).any(is_named);
        let expected = if cascades { "" } else { "1" };
        let pragma = values.iter().map(|it| format!("PRAGMA foreign_keys = {it};"));
        let pragma = String::from_iter(pragma);
        let mut server = Volume::create_server(SCHEMA);
        let mut device = server.create_device();
        device.queue_write(&format!("{pragma} {rebuild}"), mode);
        device.commit_outbox(&mut server);
        assert_eq!(server.query("SELECT * FROM child"), expected, "{pragma}");
        assert!(server.run_sql("INSERT INTO child VALUES (9)").is_err());
    }
}

#[test]
fn deferred_foreign_keys_last_for_one_transaction() {
    let inserts = "INSERT INTO child VALUES (9); INSERT INTO parent VALUES (9, 'b')";
    let mut server = Volume::create_server(SCHEMA);
    let mut device = server.create_device();
    device.queue_write(
        &format!("PRAGMA defer_foreign_keys = ON; BEGIN; {inserts}; COMMIT"),
        MODES[0],
    );
    device.commit_outbox(&mut server);
    server.query("DELETE FROM parent WHERE id = 9");
    assert_eq!(server.run_sql(inserts).unwrap_err().sqlite_code, Some(787));
}

#[test]
fn state_that_cannot_travel_is_refused_and_leaves_nothing() {
    let mut device = Volume::create(SCHEMA).create_device();
    let cases = [
        "BEGIN; PRAGMA foreign_keys = OFF",
        "PRAGMA max_page_count = 1",
        "PRAGMA secure_delete = ON",
        "PRAGMA trusted_schema = OFF",
        "CREATE TEMP TABLE parent (id); COMMIT",
        "CREATE TRIGGER temp.guard BEFORE UPDATE ON parent BEGIN SELECT RAISE(ABORT, 'no'); END",
    ];
    for mode in [RunMode::Plain, MODES[0], MODES[1]] {
        let local_cases = [
            "PRAGMA writable_schema = ON",
            "PRAGMA auto_vacuum = FULL",
            "SELECT * FROM pragma_database_list",
        ];
        for sql in cases.iter().chain(local_cases.iter().filter(|_| mode != RunMode::Plain)) {
            let error = device.run_script(&create_script(sql), mode).unwrap_err();
            assert_eq!(error.kind, ErrorKind::SqlError, "{sql}: {error}");
            assert_eq!(device.volume.query("UPDATE parent SET name = name RETURNING id"), "1;2");
        }
    }
    let sql = "CREATE TEMP TABLE copy AS SELECT 7; UPDATE counter SET count = (SELECT * FROM copy); DROP TABLE copy";
    device.volume.query(sql);
    assert_eq!(device.volume.query("SELECT * FROM counter"), "7");
}

#[test]
fn dump_with_a_virtual_table_is_restored_and_a_broken_schema_is_refused() {
    let mut volume = Volume::create(SCHEMA);
    let mut reader = Volume::open(volume.source.clone(), None);
    let insert_definition = |sql: &str| {
        format!(
            "PRAGMA writable_schema = ON; INSERT INTO sqlite_schema (type, name, tbl_name, rootpage, sql)
            VALUES ('table', 'area', 'area', 0, '{sql}')"
        )
    };
    let error = volume.run_sql(&insert_definition("CREATE TABEL")).unwrap_err();
    assert!(error.message.contains("cannot be loaded"), "{error}");
    volume.query(
        "BEGIN; CREATE TABLE area_rowid (rowid INTEGER PRIMARY KEY, nodeno);
        CREATE TABLE area_node (nodeno INTEGER PRIMARY KEY, data);
        CREATE TABLE area_parent (nodeno INTEGER PRIMARY KEY, parentnode);
        INSERT INTO area_node VALUES (1, zeroblob(820)); COMMIT",
    );
    reader.query("SELECT * FROM area_node");
    let definition = insert_definition("CREATE VIRTUAL TABLE area USING rtree(id, low, high)");
    volume.query(&format!(
        "{definition}; PRAGMA writable_schema = OFF; INSERT INTO area VALUES (1, 2, 3)"
    ));
    assert_eq!(reader.query("SELECT * FROM area"), "1|2.0|3.0");
    assert!(volume.run_sql("DELETE FROM area_node").is_err());
}

fn run_in_time_zone(server: &mut Volume, time_zone: TimeZone, time_sql: &str) -> Result<Execution> {
    let sql = format!("UPDATE parent SET name = datetime({time_sql}) WHERE id = 1 RETURNING name");
    server.submit_script(&Script { time_zone, ..create_script(&sql) })
}

#[test]
fn server_uses_the_time_zone_of_the_script_or_refuses() {
    let mut server = Volume::create_server(SCHEMA);
    let seasons = TimeZone::Transitions(vec![(0, 3600), (1_711_846_800, 7200)]);
    let cases = [
        (TimeZone::Current(9 * 3600), "'now', 'localtime'", "2027-01-15 17:00:00"),
        (TimeZone::Current(-12_600), "'now', 'utc'", "2027-01-15 08:00:00"),
        (seasons.clone(), "'2024-03-31 00:59:59', 'localtime'", "2024-03-31 01:59:59"),
        (seasons.clone(), "'2024-03-31 01:00:00', 'localtime'", "2024-03-31 03:00:00"),
        (seasons, "'2024-07-01 12:00:00', 'utc'", "2024-07-01 10:00:00"),
    ];
    for (time_zone, time_sql, expected) in cases {
        let rows = run_in_time_zone(&mut server, time_zone, time_sql).unwrap().rows.rows;
        assert_eq!(rows, [[expected.into()]], "{time_sql}");
    }
    let error = run_in_time_zone(&mut server, TimeZone::Current(0), "0, 'unixepoch', 'localtime'");
    assert!(error.unwrap_err().message.contains("time zone"));
}

#[test]
fn recording_completes_the_time_zone_that_a_trigger_needs() {
    let mut server = Volume::create_server(
        "CREATE TABLE entry (time, local);
        CREATE TRIGGER convert AFTER INSERT ON entry
            BEGIN UPDATE entry SET local = datetime(time, 'localtime'); END",
    );
    let mut device = server.create_device();
    let mut script = create_script("INSERT INTO entry (time) VALUES ('2001-07-01')");
    capture_time_zone(&mut script);
    assert_eq!(script.time_zone.find_offset(0, TIME_MS), None);
    device.run_script(&script, RunMode::RecordScript).unwrap();
    device.commit_outbox(&mut server);
    assert_eq!(server.query("SELECT * FROM entry"), device.volume.query("SELECT * FROM entry"));
}

#[test]
fn counters_start_from_the_script_and_tokens_keep_their_settings() {
    let mut server = Volume::create_server(SCHEMA);
    let mut device = server.create_device();
    let mut settings = Settings::default().with(Setting::CaseSensitiveLike, true);
    settings.counters = Counters { last_insert_rowid: 2, changes: 5, total_changes: 7 };
    let query = create_script("SELECT id, changes() FROM parent WHERE name LIKE 'a'");
    let based_on =
        device.run_script(&Script { settings, ..query }, RunMode::Plain).unwrap().read_token;
    let write = create_script(
        "INSERT INTO counter VALUES (last_insert_rowid()), (changes()), (total_changes())",
    );
    server.submit_script(&Script { settings, ..write.clone() }).unwrap();
    server.submit_script(&Script { based_on: based_on.clone(), ..write.clone() }).unwrap();
    assert_eq!(server.query("SELECT * FROM counter"), "0;2;5;7;0;0;0");
    server.query("UPDATE parent SET name = 'a'");
    expect_conflict(server.submit_script(&Script { based_on, ..write }));
}

#[test]
fn named_parameter_belongs_to_its_statement() {
    let mut server = Volume::create_server(SCHEMA);
    let insert = Statement::new("INSERT INTO counter VALUES (:count)");
    let named = Statement { named_parameters: vec![("count".into(), 5.into())], ..insert.clone() };
    let create = |statements| Script { statements, ..Script::default() };
    let error = server.submit_script(&create(vec![named.clone(), insert.clone()])).unwrap_err();
    assert!(error.message.contains("(count) has no value"), "{error}");
    assert_ne!(create(vec![named]).compute_digest(), create(vec![insert]).compute_digest());
}

#[test]
fn untrusted_schema_can_use_full_text_search() {
    let mut server = Volume::create_server(
        "CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search VALUES ('a b');
        CREATE VIEW hit AS SELECT highlight(search, 0, '<', '>') FROM search WHERE search MATCH 'b';
        CREATE VIEW item AS SELECT value FROM json_each('[1]')",
    );
    assert_eq!(server.query("SELECT * FROM hit, item"), "'a <b>'|1");
}

#[test]
fn untrusted_schema_can_read_virtual_tables_that_change_nothing() {
    for (query, expected) in [
        ("SELECT term FROM word", "'a'"),
        ("SELECT DISTINCT term FROM old_word", "'b'"),
        ("SELECT token FROM tokenizer WHERE input = 'c'", "'c'"),
        ("SELECT name FROM PRAGMA_table_info('log')", "'value'"),
    ] {
        let mut server = Volume::create_server(&format!(
            "CREATE VIRTUAL TABLE search USING fts5(body); INSERT INTO search VALUES ('a');
            CREATE VIRTUAL TABLE word USING fts5vocab(search, row);
            CREATE VIRTUAL TABLE old_search USING fts4(body); INSERT INTO old_search VALUES ('b');
            CREATE VIRTUAL TABLE old_word USING fts4aux(old_search);
            CREATE VIRTUAL TABLE tokenizer USING fts3tokenize(simple);
            CREATE TABLE log (value); CREATE TABLE event (id); CREATE VIEW result AS {query};
            CREATE TRIGGER on_event AFTER INSERT ON event BEGIN INSERT INTO log {query}; END"
        ));
        assert_eq!(server.query("SELECT * FROM result"), expected);
        assert_eq!(server.query("INSERT INTO event VALUES (1); SELECT * FROM log"), expected);
    }
}

#[test]
fn auto_vacuum_pragma_applies_to_a_vacuum_of_the_same_call_only() {
    let mut volume = Volume::create(SCHEMA);
    volume.query("PRAGMA auto_vacuum = INCREMENTAL");
    assert_eq!(volume.query("VACUUM; PRAGMA auto_vacuum"), "0");
    assert_eq!(volume.query("PRAGMA auto_vacuum = INCREMENTAL; VACUUM; PRAGMA auto_vacuum"), "2");
}

#[test]
fn read_token_is_never_checked_in_the_time_zone_of_the_server() {
    let mut server = Volume::create_server("CREATE TABLE visit (start)");
    let sql = "SELECT 1 FROM visit WHERE date(start, 'localtime') = '2027-03-01'";
    let based_on = Some(server.create_device().read_rows(sql).1);
    server.query("INSERT INTO visit VALUES ('2027-03-02 20:00')");
    let mut write = Script { based_on, ..create_script("SELECT 1") };
    for time_zone in [TimeZone::Unknown, TimeZone::Transitions(vec![(0, -23 * 3600)])] {
        expect_conflict(server.submit_script(&Script { time_zone, ..write.clone() }));
    }
    capture_time_zone(&mut write);
    server.submit_script(&write).unwrap();
}
