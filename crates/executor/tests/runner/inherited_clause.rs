//! A statement's conflict clause in its triggers, under a token that lists tables.

use lazypage_core::script::Statement;
use lazypage_core::{ErrorKind, TablePermissions};
use lazypage_executor::{RunMode, RunOptions};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::support::{Volume, create_script};

const CLAUSES: [&str; 5] = ["", "OR REPLACE", "OR IGNORE", "OR FAIL", "OR ABORT"];
const CONTENT_SQL: &str = "SELECT 'note', * FROM note UNION ALL SELECT 'relay', * FROM relay
    UNION ALL SELECT 'audit', id, body FROM audit UNION ALL SELECT 'trail', * FROM trail";

fn create_options(insert: &[&str], delete: &[&str]) -> RunOptions {
    let list_names = |names: &[&str]| names.iter().map(|name| name.to_string()).collect();
    let permissions = TablePermissions {
        insert: list_names(insert),
        update: Vec::new(),
        delete: list_names(delete),
    };
    RunOptions { deny_ddl: true, table_permissions: Some(permissions), ..RunMode::Verify.into() }
}

/// Runs `sql` in `checked` mode, which also commits the changes that a failed statement keeps.
/// Returns the server's refusal, and its content afterwards.
fn submit_statement(schema: &str, sql: &str, options: &RunOptions) -> (Option<ErrorKind>, String) {
    let mut server = Volume::create_server(schema);
    let mut connection = server.create_device().volume.connection;
    connection.begin_transaction(&create_script(""), &RunMode::RecordChecked.into()).unwrap();
    if let Err(error) = connection.execute_statement(&Statement::new(sql), &[]) {
        assert_eq!(error.kind, ErrorKind::SqlError, "{error}");
    }
    let is_open = connection.is_in_transaction();
    let script = is_open.then(|| connection.commit_transaction().unwrap().script).flatten();
    let refusal = script.and_then(|script| Some(server.run_script(&script, options).err()?.kind));
    (refusal, server.query(CONTENT_SQL))
}

/// Returns a schema in which an insert into `note` has no conflict itself, and writes to `audit`.
fn generate_schema(random: &mut StdRng) -> String {
    let mut choose = |values: &[&'static str]| *values.choose(random).unwrap();
    let declared = ["", "", "ON CONFLICT REPLACE", "ON CONFLICT IGNORE"];
    let (key_clause, null_clause) = (choose(&declared), choose(&declared));
    let table = choose(&[
        "TABLE audit (id INTEGER PRIMARY KEY $key, body)",
        "TABLE audit (id INTEGER PRIMARY KEY $key, body, parity AS (id % 2) UNIQUE $null)",
        "TABLE audit (id PRIMARY KEY $key, body) WITHOUT ROWID",
        "TABLE audit (id UNIQUE $key, body NOT NULL $null DEFAULT 0)",
        "TABLE audit (id UNIQUE $key, body CHECK (body < 90))",
        "VIRTUAL TABLE audit USING rtree(id, body, top)",
        "VIRTUAL TABLE audit USING fts4(id, body)",
        "VIRTUAL TABLE audit USING fts5(id, body)",
    ]);
    let (columns, extra_value) = match table {
        _ if table.contains("fts") => ("rowid, body", ""),
        _ if table.contains("rtree") => ("id, body, top", ", 50"),
        _ => ("id, body", ""),
    };
    let key = columns.split(',').next().unwrap();
    let upserts = ["", "", "ON CONFLICT DO NOTHING", "ON CONFLICT (id) DO UPDATE SET body = 7"];
    let upsert = if table.starts_with("VIRTUAL") { "" } else { choose(&upserts) };
    let step_clauses = ["", "", "OR REPLACE", "OR IGNORE"];
    let (step_clause, relay_clause) = (choose(&step_clauses), choose(&step_clauses));
    let insert = format!(
        "INSERT {step_clause} INTO audit ({columns}) VALUES (new.id, new.body{extra_value}) {upsert}"
    );
    let update =
        format!("UPDATE {step_clause} audit SET {key} = new.id, body = new.body WHERE {key} = 2");
    let (time, source) = (choose(&["BEFORE", "AFTER"]), choose(&["note", "relay"]));
    let step = if random.random_bool(0.6) { insert } else { update };
    let table = table.replace("$key", key_clause).replace("$null", null_clause);
    format!(
        "CREATE TABLE note (id, body); CREATE TABLE relay (id, body); CREATE TABLE trail (id, body);
        CREATE {table}; INSERT INTO audit ({columns}) VALUES (1, 10{extra_value}), (2, 20{extra_value});
        CREATE TRIGGER forward AFTER INSERT ON note
            BEGIN INSERT {relay_clause} INTO relay VALUES (new.id, new.body); END;
        CREATE TRIGGER log {time} INSERT ON {source}
            BEGIN {step}; INSERT INTO trail VALUES (new.id, new.body); END"
    )
}

/// A write with a clause is refused exactly if it would commit other rows than without the clause.
#[test]
fn clause_is_refused_exactly_if_it_changes_an_unlisted_table() {
    let (limited, unlimited) = (create_options(&["note"], &[]), RunMode::Verify.into());
    let (mut refusal_count, mut commit_count) = (0, 0);
    for seed in 0..400 {
        let mut random = StdRng::seed_from_u64(seed);
        let schema = generate_schema(&mut random);
        // Each row has at most one invalid value, so that no resolution cancels another.
        let values = ["1, 30", "1, 30", "1, 30", "3, 30", "3, 99", "3, NULL", "'text', 30"];
        let values = values.choose(&mut random).unwrap();
        let initial_rows = Volume::create(&schema).query(CONTENT_SQL);
        let submit = |clause, options| {
            let sql = format!("INSERT {clause} INTO note VALUES ({values})");
            submit_statement(&schema, &sql, options)
        };
        let (_, expected_rows) = submit("", &unlimited);
        for clause in CLAUSES {
            let context = format!("seed {seed}, INSERT {clause} of ({values}) in {schema}");
            let (_, unlimited_rows) = submit(clause, &unlimited);
            let (refusal, rows) = submit(clause, &limited);
            assert!(rows == expected_rows || rows == initial_rows, "{rows}: {context}");
            if unlimited_rows == expected_rows {
                assert_eq!(rows, expected_rows, "{refusal:?}: {context}");
                commit_count += usize::from(rows != initial_rows);
            } else if unlimited_rows != initial_rows {
                assert_eq!(refusal, Some(ErrorKind::PermissionDenied), "{context}");
                refusal_count += 1;
            }
        }
    }
    assert!(refusal_count > 200 && commit_count > 200, "{refusal_count}, {commit_count}");
}

#[test]
fn clause_needs_the_permissions_of_a_direct_statement() {
    let mut server = Volume::create_server(
        "CREATE TABLE note (name); CREATE TABLE tag (name UNIQUE); INSERT INTO tag VALUES ('a');
        CREATE TRIGGER add_tag AFTER INSERT ON note BEGIN INSERT INTO tag VALUES (new.name); END",
    );
    let mut run_insert = |clause: &str, options: RunOptions| {
        let script = create_script(&format!("INSERT {clause} INTO note VALUES ('a')"));
        server.run_script(&script, &options).err().map(|error| error.kind)
    };
    let denied = Some(ErrorKind::PermissionDenied);
    assert_eq!(run_insert("OR IGNORE", create_options(&["note", "tag"], &[])), None);
    assert_eq!(run_insert("OR REPLACE", create_options(&["note", "tag"], &[])), denied);
    assert_eq!(run_insert("OR REPLACE", create_options(&["note"], &["tag"])), denied);
    assert_eq!(run_insert("OR REPLACE", create_options(&["note", "tag"], &["tag"])), None);
}

#[test]
fn index_follows_a_replaced_row() {
    for module in ["fts4(body)", "fts5(body)", "fts5(body, content='', contentless_delete=1)"] {
        let mut server = Volume::create_server(&format!(
            "CREATE TABLE note (id INTEGER PRIMARY KEY, body); CREATE VIRTUAL TABLE search USING {module};
            CREATE TRIGGER add_note AFTER INSERT ON note
                BEGIN INSERT INTO search (rowid, body) VALUES (new.id, new.body); END;
            INSERT INTO note VALUES (1, 'old'); INSERT INTO search (rowid, body) VALUES (2, 'old')"
        ));
        let options = create_options(&["note"], &["note"]);
        let mut replace_note = |id: u32| {
            let script = create_script(&format!("REPLACE INTO note VALUES ({id}, 'new')"));
            server.run_script(&script, &options).err().map(|error| error.kind)
        };
        assert_eq!(
            [1, 2, 3].map(&mut replace_note),
            [None, Some(ErrorKind::PermissionDenied), None]
        );
        assert_eq!(server.query("SELECT rowid FROM search WHERE search MATCH 'new'"), "1;3");
    }
}
