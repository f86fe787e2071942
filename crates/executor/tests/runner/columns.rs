//! Exactly what `checked` mode compares: assigned columns, reused rowids, and every kind of table.

use lazypage_core::ErrorKind;
use lazypage_core::script::{KeyHistory, KeyList, ReuseCheck, RowFate, RowFates, Script};
use lazypage_executor::{RunMode, RunOptions};

use crate::support::{Volume, create_script, expect_conflict};

const SCHEMA: &str = "
    CREATE TABLE job (id INTEGER PRIMARY KEY AUTOINCREMENT, status TEXT, note TEXT, hours REAL);
    INSERT INTO job VALUES (1, 'open', 'a', 2), (2, 'open', 'b', 2), (3, 'open', 'c', 2);
    CREATE TABLE line (status TEXT, note TEXT);
    INSERT INTO line VALUES ('open', 'a'), ('open', 'b'), ('open', 'c');
    CREATE TABLE site (uuid TEXT PRIMARY KEY, status TEXT, note TEXT);
    INSERT INTO site VALUES ('first', 'open', 'a'), (NULL, 'open', 'b');
    CREATE TABLE part (sku TEXT PRIMARY KEY, status TEXT, note TEXT) WITHOUT ROWID;
    INSERT INTO part VALUES ('first', 'open', 'a');
    CREATE TABLE customer (id INTEGER PRIMARY KEY, name);
    INSERT INTO customer VALUES (1, 'ann'), (2, 'bob');
    CREATE TABLE sale (customer_id TEXT REFERENCES customer);
    INSERT INTO sale VALUES (NULL);
    CREATE TABLE toggle (id INTEGER PRIMARY KEY, value); INSERT INTO toggle VALUES (1, 0);
    CREATE TABLE bonus (job_id INTEGER PRIMARY KEY);
    CREATE VIRTUAL TABLE word USING fts5(body, content='', contentless_delete=1);
    CREATE VIRTUAL TABLE label USING fts5(body, tag UNINDEXED, content='', contentless_unindexed=1, contentless_delete=1);
    CREATE VIRTUAL TABLE bare USING fts5(body, content='', columnsize=0);
    CREATE VIRTUAL TABLE legacy USING fts4(body, content='');
    CREATE TABLE memo (id INTEGER PRIMARY KEY, body);
    CREATE VIRTUAL TABLE external USING fts5(body, content=memo, content_rowid=id);
    CREATE TRIGGER insert_memo AFTER INSERT ON memo BEGIN
        INSERT INTO word (rowid, body) VALUES (NEW.id, NEW.body);
        INSERT INTO external (rowid, body) VALUES (NEW.id, NEW.body); END;
    CREATE TRIGGER update_memo AFTER UPDATE ON memo BEGIN
        UPDATE word SET body = NEW.body WHERE rowid = NEW.id;
        INSERT INTO external (external, rowid, body) VALUES ('delete', OLD.id, OLD.body);
        INSERT INTO external (rowid, body) VALUES (NEW.id, NEW.body); END;
    INSERT INTO memo VALUES (1, 'old');
    INSERT INTO label (rowid, body, tag) VALUES (1, 'old', 'x');
    INSERT INTO bare (rowid, body) VALUES (1, 'old')";

/// Returns whether `offline_sql` commits after `concurrent_sql`. Each line of the former is one write.
fn is_accepted(offline_sql: &str, concurrent_sql: &str, is_history_known: bool) -> bool {
    let mut server = Volume::create_server(SCHEMA);
    let mut device = server.create_device();
    offline_sql.lines().for_each(|sql| _ = device.queue_write(sql, RunMode::RecordChecked));
    device.commit_outbox(&mut Volume::open(server.source.fork_volume(), None));
    concurrent_sql.lines().for_each(|sql| _ = server.query(sql));
    if !is_history_known {
        server.history = KeyHistory::default();
        server.history.apply_commit(1, KeyList::default());
    }
    let errors: Vec<_> =
        device.upload_outbox(&mut server).into_iter().filter_map(Result::err).collect();
    assert!(errors.iter().all(|error| error.kind == ErrorKind::Conflict), "{errors:?}");
    errors.is_empty()
}

#[track_caller]
fn check_cases(cases: &[(&str, &str)], is_history_known: bool, expected: bool) {
    for (offline_sql, concurrent_sql) in cases {
        let actual = is_accepted(offline_sql, concurrent_sql, is_history_known);
        assert_eq!(actual, expected, "{offline_sql} against {concurrent_sql}");
    }
}

#[test]
fn different_columns_of_one_row_both_commit() {
    let keyed_cases = [
        ("UPDATE site SET status = 'x' WHERE uuid = 'first'", "UPDATE site SET note = 'z'"),
        ("UPDATE part SET status = 'x'", "UPDATE part SET note = 'z'"),
        (
            "INSERT INTO part (sku) VALUES ('first') ON CONFLICT DO UPDATE SET status = 'x'",
            "UPDATE part SET note = 'z'",
        ),
    ];
    let rowid_cases = [
        ("UPDATE job SET status = 'x' WHERE id = 3", "UPDATE job SET note = 'z', hours = 3"),
        ("UPDATE line SET status = 'x'", "UPDATE line SET note = 'z'"),
        ("UPDATE site SET status = 'x' WHERE uuid IS NULL", "UPDATE site SET note = 'z'"),
        (
            "UPDATE line SET status = 'x' WHERE rowid = 1",
            "UPDATE line SET note = 'z'; DELETE FROM line WHERE rowid = 3\nINSERT INTO line VALUES ('open', 'new')",
        ),
        (
            "UPDATE job SET status = 'x'",
            "ALTER TABLE job ADD COLUMN added DEFAULT 1; UPDATE job SET note = 'z'",
        ),
    ];
    check_cases(&keyed_cases, false, true);
    check_cases(&rowid_cases, true, true);
    check_cases(&rowid_cases, false, false);
}

#[test]
fn assigned_column_conflicts_whatever_its_values() {
    let cases = [
        ("UPDATE job SET hours = hours + 1", "UPDATE job SET hours = hours + 1"),
        ("UPDATE job SET status = 'done'", "UPDATE job SET status = 'done'"),
        ("UPDATE job SET status = 'open', note = 'x'", "UPDATE job SET status = 'done'"),
        ("UPDATE job SET (STATUS, note) = (status, 'x')", "UPDATE job SET status = 'done'"),
        ("UPDATE job SET status = note", "UPDATE job SET note = 'z'"),
        ("UPDATE job SET id = (SELECT count(*) + 9 FROM line) WHERE id = 1", "DELETE FROM line"),
        (
            "INSERT INTO toggle VALUES (1, 0), (1, 0) ON CONFLICT DO UPDATE SET value = 1 - value",
            "UPDATE toggle SET value = 1",
        ),
        ("REPLACE INTO part VALUES ('first', 'x', 'a')", "UPDATE part SET note = 'z'"),
        (
            "INSERT INTO bonus SELECT id FROM job WHERE note = 'a'",
            "UPDATE job SET note = iif(id = 2, 'a', 'z')",
        ),
    ];
    check_cases(&cases, true, false);
}

#[test]
fn update_of_a_reused_rowid_conflicts() {
    let sql = "UPDATE line SET status = 'x' WHERE rowid = 2";
    let cases = [
        (
            sql,
            "DELETE FROM line WHERE rowid > 1; INSERT INTO line VALUES ('open', 'new'), ('open', 'c')",
        ),
        (
            sql,
            "DELETE FROM line WHERE rowid = 2\nDELETE FROM line WHERE rowid = 3\nINSERT INTO line VALUES ('open', 'new')",
        ),
        (sql, "DELETE FROM line; INSERT INTO line SELECT status, 'new' FROM job"),
        (sql, "REPLACE INTO line (rowid, status, note) VALUES (2, 'open', 'new')"),
        (sql, "UPDATE OR REPLACE line SET rowid = 2 WHERE rowid = 3"),
        (sql, "DROP TABLE line; CREATE TABLE line AS SELECT status, 'new' AS note FROM job"),
        (
            sql,
            "ALTER TABLE line RENAME TO old_line; ALTER TABLE site RENAME TO line; UPDATE line SET note = 'z'",
        ),
        (
            "UPDATE job SET status = 'x' WHERE id = 1",
            "DELETE FROM job; DELETE FROM sqlite_sequence; INSERT INTO job (status) VALUES ('open')",
        ),
        (
            "UPDATE site SET status = 'x' WHERE rowid = 1",
            "DELETE FROM site; INSERT INTO site VALUES ('other', 'open', 'a')",
        ),
    ];
    check_cases(&cases, true, false);
}

#[test]
fn sequences_and_indexes_without_content_are_compared() {
    let delete_document = "INSERT INTO bare (bare, rowid, body) VALUES ('delete', 1, 'old')";
    let replace_document =
        format!("{delete_document}; INSERT INTO bare (rowid, body) VALUES (1, 'new')");
    let change_note = "UPDATE job SET note = 'z'";
    let cases = [
        ("UPDATE sqlite_sequence SET seq = 100", "UPDATE sqlite_sequence SET seq = 500"),
        ("DELETE FROM sqlite_sequence", "INSERT INTO job DEFAULT VALUES"),
        (
            "UPDATE word SET body = 'mine' WHERE rowid = 1",
            "UPDATE word SET body = 'theirs' WHERE rowid = 1",
        ),
        ("DELETE FROM word WHERE rowid = 1", "UPDATE word SET body = 'theirs' WHERE rowid = 1"),
        (
            "UPDATE label SET body = 'mine', tag = 'x' WHERE rowid = 1",
            "UPDATE label SET body = 'theirs', tag = 'x' WHERE rowid = 1",
        ),
        (delete_document, &replace_document),
        ("INSERT INTO word (rowid, body) SELECT 9, note FROM job WHERE id = 1", change_note),
        ("INSERT INTO bare (rowid, body) SELECT 9, note FROM job WHERE id = 1", change_note),
        ("INSERT INTO legacy (docid, body) SELECT 9, note FROM job WHERE id = 1", change_note),
        ("INSERT INTO external (rowid, body) SELECT 9, note FROM job WHERE id = 1", change_note),
        (
            "INSERT INTO word (word, rank) VALUES ('rank', 'bm25(2)')",
            "INSERT INTO word (word, rank) VALUES ('rank', 'bm25(3)')",
        ),
    ];
    check_cases(&cases, true, false);
}

#[test]
fn independent_writes_to_sequences_and_indexes_commit() {
    let cases = [
        ("INSERT INTO job DEFAULT VALUES", "INSERT INTO job DEFAULT VALUES"),
        (
            "INSERT INTO memo (body) VALUES ('mine')\nUPDATE memo SET body = 'edited' WHERE body = 'mine'",
            "INSERT INTO memo (body) VALUES ('theirs')",
        ),
        (
            "UPDATE label SET body = 'mine', tag = 'x' WHERE rowid = 1",
            "INSERT INTO label VALUES ('theirs', 'z')",
        ),
        (
            "INSERT INTO bare (rowid, body) VALUES (2, 'mine')",
            "INSERT INTO bare (rowid, body) VALUES (3, 'theirs')",
        ),
    ];
    check_cases(&cases, true, true);
}

#[test]
fn identical_conditional_definition_is_no_conflict() {
    let definitions = [
        "TABLE IF NOT EXISTS main.\"New Table\" (id INTEGER PRIMARY KEY AUTOINCREMENT, note UNIQUE)",
        "INDEX IF NOT EXISTS by_note ON job (note)",
        "VIEW IF NOT EXISTS [notes] AS SELECT note FROM job",
        "TRIGGER IF NOT EXISTS watch AFTER UPDATE OF note ON job BEGIN SELECT 1; END",
        "VIRTUAL TABLE IF NOT EXISTS search USING fts5(note)",
    ];
    for sql in definitions.map(|definition| format!("CREATE {definition}")) {
        check_cases(&[(&sql, &sql)], true, true);
        let other_sql = sql.replace("(note", "(status").replace(" note", " status");
        check_cases(&[(&sql, &other_sql)], true, false);
    }
    let create = "CREATE TABLE IF NOT EXISTS added (note); INSERT INTO added VALUES (1)";
    let existing =
        "CREATE TABLE IF NOT EXISTS line (status TEXT, note TEXT); INSERT INTO bonus VALUES (1)";
    check_cases(&[(create, create), (existing, "ALTER TABLE line ADD COLUMN added")], true, true);
    let copy = "CREATE TABLE IF NOT EXISTS added AS SELECT note FROM job";
    check_cases(&[(copy, copy)], true, false);
}

#[test]
fn delete_conflicts_only_with_a_value_other_than_the_default_of_an_added_column() {
    for column in [
        "INTEGER DEFAULT '0'",
        "TEXT DEFAULT 5",
        "REAL DEFAULT -1",
        "DEFAULT x'0a'",
        "DEFAULT (7)",
        "DEFAULT 'it''s'",
    ] {
        let sql = format!("ALTER TABLE line ADD COLUMN added {column}");
        check_cases(&[("DELETE FROM line", &sql)], true, true);
        check_cases(
            &[("DELETE FROM line", &format!("{sql}; UPDATE line SET added = 9"))],
            true,
            false,
        );
    }
}

#[test]
fn external_content_table_may_have_the_name_of_a_shadow_table() {
    let create_table = "CREATE TABLE search_content (body)";
    for module in ["fts5", "fts4"] {
        let create_index =
            format!("CREATE VIRTUAL TABLE search USING {module}(body, content=search_content)");
        for schema in
            [format!("{create_table}; {create_index}"), format!("{create_index}; {create_table}")]
        {
            let mut server = Volume::create_server(&schema);
            let mut device = server.create_device();
            device
                .queue_write("INSERT INTO search_content VALUES ('mine')", RunMode::RecordChecked);
            device.queue_write("DELETE FROM search_content", RunMode::RecordChecked);
            server.query("INSERT INTO search_content VALUES ('theirs')");
            let results = device.upload_outbox(&mut server);
            assert!(results[0].is_ok() && results[1].is_err(), "{schema}");
            assert!(server.run_sql("DELETE FROM search_docsize").is_err());
        }
    }
}

#[test]
fn reference_to_a_reused_rowid_conflicts() {
    let replace_bob =
        "DELETE FROM customer WHERE id = 2\nINSERT INTO customer (name) VALUES ('eve')";
    let insert = "INSERT INTO sale VALUES (2)";
    check_cases(
        &[(insert, replace_bob), ("UPDATE sale SET customer_id = 2", replace_bob)],
        true,
        false,
    );
    let own_replacement = format!("REPLACE INTO customer VALUES (2, 'rob')\n{insert}");
    let cases = [
        ("INSERT INTO sale VALUES (1)", &*format!("{replace_bob}; UPDATE customer SET name = 'z'")),
        (insert, "UPDATE customer SET name = 'z'"),
        (insert, "REPLACE INTO customer VALUES (2, 'bob'); DELETE FROM toggle"),
        (&own_replacement, "SELECT 1"),
    ];
    check_cases(&cases, true, true);
    // Without the history, an edit cannot be told from a replacement.
    check_cases(&cases[1..2], false, false);
    check_cases(&cases[2..], false, true);
}

#[test]
fn only_a_resolution_is_refused_for_an_equal_row_that_is_possibly_replaced() {
    for (reuse_check, expected) in
        [(ReuseCheck::SinceBase, true), (ReuseCheck::RefuseListed, false)]
    {
        let mut server = Volume::create_server(SCHEMA);
        let mut device = server.create_device();
        device.queue_write("UPDATE customer SET name = 'x'", RunMode::RecordChecked);
        let row_fates = RowFates::create_uniform(RowFate::PossiblyReplaced(1));
        let options = RunOptions { row_fates, ..RunMode::Verify.into() };
        let script = Script { reuse_check, ..device.outbox.remove(0) };
        assert_eq!(server.run_script(&script, &options).is_ok(), expected);
    }
}

#[test]
fn stricter_reuse_checks_refuse_what_the_default_accepts() {
    let cases = [
        (ReuseCheck::Always, "UPDATE line SET status = 'x'", "UPDATE line SET note = 'z'"),
        (ReuseCheck::Always, "INSERT INTO sale VALUES (2)", "UPDATE customer SET name = 'z'"),
    ];
    for (strict_check, offline_sql, concurrent_sql) in cases {
        let results = [ReuseCheck::SinceBase, strict_check].map(|reuse_check| {
            let mut server = Volume::create_server(SCHEMA);
            let mut device = server.create_device();
            let script = Script { reuse_check, ..create_script(offline_sql) };
            device.run_script(&script, RunMode::RecordChecked).unwrap();
            server.query(concurrent_sql);
            device.upload_outbox(&mut server).remove(0).err().map(|error| error.kind)
        });
        assert_eq!(results, [None, Some(ErrorKind::Conflict)], "{offline_sql}");
    }
}

#[test]
fn recording_verifies_a_partial_expectation_and_completes_it() {
    let server = Volume::create_server(SCHEMA);
    let mut device = server.create_device();
    device.queue_write("UPDATE memo SET body = 'mine'", RunMode::RecordChecked);
    let mut partial = device.outbox[0].clone();
    let expectation = partial.statements[0].expect.as_mut().unwrap();
    expectation.tables.retain(|changes| changes.table == "memo");
    expectation.is_partial = true;
    assert!(!partial.is_recorded());

    let record = |concurrent_sql: &str| {
        let mut volume = Volume::open(server.source.fork_volume(), None);
        volume.query(concurrent_sql);
        volume.run_script(&partial, &RunMode::RecordChecked.into())
    };
    let completed = record("SELECT 1").unwrap().script.unwrap();
    assert_eq!(completed.statements, device.outbox[0].statements);
    expect_conflict(record("UPDATE memo SET body = 'theirs'"));
}
