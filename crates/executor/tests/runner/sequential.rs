//! Tables whose rowids are assigned at commit.

use lazypage_core::ErrorKind;
use lazypage_core::script::{Script, Statement, Value, is_placeholder};
use lazypage_executor::RunMode;

use crate::support::{Volume, create_script, expect_conflict, format_rows};

const SCHEMA: &str = "
    CREATE TABLE lazypage_sequential_table (name TEXT PRIMARY KEY);
    INSERT INTO lazypage_sequential_table VALUES ('TICKET');
    CREATE TABLE ticket (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT, price, stamp);
    CREATE TRIGGER stamp_ticket AFTER INSERT ON ticket
        BEGIN UPDATE ticket SET stamp = 1 WHERE id = NEW.id; END;
    CREATE TABLE line (ticket_id, name TEXT);
    CREATE TABLE product (price);
    INSERT INTO product VALUES (2);
    INSERT INTO ticket (name) VALUES ('old')";
const INSERT_TICKET: &str = "INSERT INTO ticket (name) VALUES ('mine')";

#[test]
fn rows_are_numbered_in_commit_order_and_show_placeholders_until_then() {
    for mode in [RunMode::RecordChecked, RunMode::RecordScript] {
        let mut server = Volume::create_server(SCHEMA);
        let mut device = server.create_device();
        let placeholders = [(); 2].map(|()| {
            device
                .queue_write(&format!("{INSERT_TICKET} RETURNING id"), mode)
                .parse::<i64>()
                .unwrap()
        });
        assert!(placeholders[0] < placeholders[1] && placeholders.into_iter().all(is_placeholder));
        server.query("INSERT INTO ticket (name) VALUES ('theirs')");
        let results = device.upload_outbox(&mut server).into_iter();
        let numbers: Vec<_> = results.map(|result| format_rows(&result.unwrap().rows)).collect();
        assert_eq!(numbers, ["3", "4"]);
        assert_eq!(server.query("SELECT sum(stamp), max(seq) FROM ticket, sqlite_sequence"), "4|4");
    }
}

#[test]
fn only_the_own_key_is_left_out_of_the_comparison() {
    let cases = [
        ("INSERT INTO ticket (price) SELECT price FROM product", "UPDATE product SET price = 3"),
        (
            "INSERT INTO ticket (name) VALUES ('a'), ('b'); UPDATE ticket SET price = 1 WHERE id % 2 = 0 AND name IN ('a', 'b')",
            "INSERT INTO ticket (name) VALUES ('theirs')",
        ),
        ("INSERT INTO ticket (id) SELECT price + 5 FROM product", "UPDATE product SET price = 3"),
        (
            "INSERT INTO ticket (name) SELECT 'a' FROM product RETURNING id",
            "INSERT INTO product VALUES (9)",
        ),
    ];
    for (offline_sql, concurrent_sql) in cases {
        let mut server = Volume::create_server(SCHEMA);
        let mut device = server.create_device();
        device.queue_write(offline_sql, RunMode::RecordChecked);
        server.query(concurrent_sql);
        expect_conflict(device.upload_outbox(&mut server).remove(0));
    }
}

#[test]
fn copies_follow_the_number_in_script_mode_and_are_refused_at_once_in_checked_mode() {
    for copy in ["last_insert_rowid()", "'T' || last_insert_rowid()"] {
        let script =
            create_script(&format!("{INSERT_TICKET}; INSERT INTO line VALUES ({copy}, 'a')"));
        let mut server = Volume::create_server(SCHEMA);
        let mut device = server.create_device();
        let error = device.run_script(&script, RunMode::RecordChecked).unwrap_err();
        assert!(
            error.kind == ErrorKind::Unsupported && error.message.contains("script mode"),
            "{error}"
        );
        device.run_script(&script, RunMode::RecordScript).unwrap();
        server.query("INSERT INTO ticket (name) VALUES ('theirs')");
        device.commit_outbox(&mut server);
        assert_eq!(server.query("SELECT ltrim(ticket_id, 'T') FROM line"), "'3'");
    }
}

#[test]
fn later_write_that_contains_a_placeholder_is_refused() {
    let mut device = Volume::create_server(SCHEMA).create_device();
    let script = create_script(INSERT_TICKET);
    let settings = device.run_script(&script, RunMode::RecordChecked).unwrap().settings;
    let placeholder = settings.counters.last_insert_rowid;
    let insert = |value: Value| Script {
        statements: vec![Statement {
            parameters: vec![value],
            ..Statement::new("INSERT INTO line VALUES (?, 'a')")
        }],
        ..Script::default()
    };
    let mut scripts = vec![
        insert(placeholder.into()),
        insert((placeholder as f64).into()),
        insert(format!("see ticket {placeholder}.").into()),
        create_script(&format!("DELETE FROM ticket WHERE id = {placeholder}")),
    ];
    for script in &scripts {
        assert!(script.check_placeholders().unwrap_err().message.contains("placeholder"));
    }
    scripts.push(Script {
        settings,
        ..create_script("INSERT INTO line VALUES (last_insert_rowid(), 'a')")
    });
    for mode in [RunMode::RecordChecked, RunMode::RecordScript, RunMode::Plain] {
        for script in &scripts {
            assert!(device.run_script(script, mode).unwrap_err().message.contains("placeholder"));
        }
    }
    for sql in [
        "UPDATE ticket SET price = 1 WHERE name = 'mine'",
        "SELECT id FROM ticket; DELETE FROM line",
    ] {
        let error = device.run_script(&create_script(sql), RunMode::RecordChecked).unwrap_err();
        assert!(error.message.contains("placeholder"), "{error}");
    }
    assert_eq!(
        device.read_rows(&format!("SELECT name FROM ticket WHERE id = {placeholder}")).0,
        "'mine'"
    );
}

#[test]
fn declaration_takes_effect_within_its_transaction() {
    let mut server = Volume::create_server(SCHEMA);
    let mut device = server.create_device();
    let sql =
        "INSERT INTO lazypage_sequential_table VALUES ('line'); INSERT INTO line VALUES (1, 'a')";
    device.queue_write(sql, RunMode::RecordChecked);
    device.commit_outbox(&mut server);
    assert_eq!(server.query("SELECT rowid FROM line"), "1");
}

#[test]
fn write_that_showed_a_final_id_conflicts_if_its_table_has_become_sequential() {
    for mode in [RunMode::RecordChecked, RunMode::RecordScript] {
        let mut server = Volume::create_server(SCHEMA);
        let mut device = server.create_device();
        device.queue_write("INSERT INTO line VALUES (1, 'a')", mode);
        server.query("INSERT INTO lazypage_sequential_table VALUES ('line')");
        let conflict = expect_conflict(device.upload_outbox(&mut server).remove(0));
        assert_eq!(conflict.table.as_deref(), Some("line"));
    }
}
