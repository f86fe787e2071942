//! What a `submit` token may do.

use lazypage_core::script::{Script, Setting, Settings, Statement};
use lazypage_core::{ErrorKind, TablePermissions};
use lazypage_executor::{RunMode, RunOptions};

use crate::support::{Volume, create_script};

const SCHEMA: &str = "
    CREATE TABLE job (id INTEGER PRIMARY KEY, name TEXT UNIQUE);
    CREATE TABLE note (id INTEGER PRIMARY KEY, job_id REFERENCES job ON DELETE CASCADE);
    CREATE TABLE tag (name UNIQUE ON CONFLICT REPLACE);
    CREATE TABLE audit (job_id);
    CREATE TRIGGER audit_job BEFORE UPDATE ON job BEGIN INSERT INTO audit VALUES (NEW.id); END;
    CREATE VIEW audit_view AS SELECT * FROM audit;
    CREATE TRIGGER clear_audit INSTEAD OF DELETE ON audit_view BEGIN DELETE FROM audit; END;
    CREATE VIRTUAL TABLE search USING fts5(body, content='');
    INSERT INTO job VALUES (1, 'a'), (2, 'b'); INSERT INTO note VALUES (1, 1); INSERT INTO tag VALUES ('a')";

fn create_options(table_permissions: Option<TablePermissions>) -> RunOptions {
    RunOptions { deny_ddl: true, table_permissions, ..RunMode::Verify.into() }
}

#[test]
fn rules_of_the_schema_cannot_be_switched_off() {
    let mut server = Volume::create_server(SCHEMA);
    let insert = "INSERT INTO note VALUES (2, 9)";
    let with_setting = |setting, value| Script {
        settings: Settings::default().with(setting, value),
        ..create_script(insert)
    };
    let scripts = [
        with_setting(Setting::ForeignKeys, false),
        with_setting(Setting::Triggers, false),
        with_setting(Setting::IgnoreCheckConstraints, true),
        create_script(&format!("PRAGMA main.Foreign_Keys('no'); {insert}")),
        create_script(&format!("PRAGMA ignore_check_constraints = 1; {insert}")),
    ];
    for script in scripts {
        let error = server.run_script(&script, &create_options(None)).unwrap_err();
        assert_eq!(error.kind, ErrorKind::PermissionDenied, "{error}");
    }
    // SQLite forgets the deferred violations when this pragma is switched off.
    let sql = format!("PRAGMA defer_foreign_keys = ON; {insert}; PRAGMA defer_foreign_keys = OFF");
    server.run_script(&create_script(&sql), &create_options(None)).unwrap_err();
    assert_eq!(server.query("PRAGMA foreign_key_check"), "");
}

#[test]
fn table_permissions_cover_what_a_statement_does_itself() {
    let list_names = |names: &[&str]| names.iter().map(|name| name.to_string()).collect();
    let options = create_options(Some(TablePermissions {
        insert: list_names(&["NOTE", "tag", "search"]),
        update: list_names(&["job"]),
        delete: Vec::new(),
    }));
    let mut server = Volume::create_server(SCHEMA);
    for sql in [
        "INSERT INTO job VALUES (3, 'c')",
        "DELETE FROM note",
        "WITH ids AS (SELECT 1) UPDATE note SET job_id = 2",
        "REPLACE INTO note VALUES (1, 2)",
        "INSERT INTO tag VALUES ('a')",
        "UPDATE OR REPLACE job SET name = 'b' WHERE id = 1",
        "INSERT INTO note VALUES (1, 2) ON CONFLICT DO UPDATE SET job_id = 2",
        "INSERT INTO audit VALUES (1)",
        "DELETE FROM audit_view",
        "INSERT INTO search (search) VALUES ('delete-all')",
        "REPLACE INTO search (rowid, body) VALUES (1, 'a')",
    ] {
        let error = server.run_script(&create_script(sql), &options).unwrap_err();
        assert_eq!(error.kind, ErrorKind::PermissionDenied, "{sql}: {error}");
    }
    let sql = "UPDATE job SET name = 'c' WHERE id = 2; INSERT INTO note VALUES (2, 1); INSERT INTO search VALUES ('a')";
    server.run_script(&create_script(sql), &options).unwrap();
    let delete = list_names(&["job"]);
    let options = create_options(Some(TablePermissions { delete, ..TablePermissions::default() }));
    server.run_script(&create_script("DELETE FROM job"), &options).unwrap();
    assert_eq!(server.query("SELECT count(*), (SELECT * FROM audit) FROM note"), "0|2");
}

#[test]
fn one_script_can_hold_100_mb_of_photos() {
    let mut server = Volume::create_server("CREATE TABLE photo (id INTEGER PRIMARY KEY, image)");
    let create_statement = |byte_count: usize| Statement {
        parameters: vec![vec![7u8; byte_count].into()],
        ..Statement::new("INSERT INTO photo (image) VALUES (?)")
    };
    let statements =
        [5_000_000; 12].into_iter().chain([40_000_000]).map(create_statement).collect();
    let mut device = server.create_device();
    device.run_script(&Script { statements, ..Script::default() }, RunMode::RecordChecked).unwrap();
    server.run_script(&device.outbox[0], &create_options(None)).unwrap();
    assert_eq!(server.query("SELECT sum(length(image)) FROM photo"), "100000000");
}
