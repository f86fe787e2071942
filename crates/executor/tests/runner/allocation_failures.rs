//! The sandbox's limits make SQLite's allocations fail, which every hook must survive.

use std::time::Duration;

use lazypage_core::ErrorKind;
use lazypage_executor::{
    Connection, ConnectionOptions, RunMode, RunOptions, Sandbox, attempt_short_run,
};

use crate::support::{Volume, create_script, format_rows};

const SCHEMA: &str =
    "CREATE TABLE job (id INTEGER PRIMARY KEY, name CHECK (name LIKE '%a%'), photo);
    INSERT INTO job VALUES (1, 'a', NULL); ALTER TABLE job ADD hours REAL DEFAULT 1;
    CREATE TABLE note (job_id REFERENCES job ON DELETE CASCADE, photo);
    CREATE TABLE tag (name PRIMARY KEY, photo) WITHOUT ROWID;
    CREATE TABLE lazypage_sequential_table AS SELECT 'note' AS name;
    CREATE VIRTUAL TABLE search USING fts5(name, content = job, content_rowid = id);
    CREATE VIRTUAL TABLE site USING rtree(id, low, high)";
const WRITE_SQL: &str = "INSERT INTO note VALUES (1, zeroblob(30000)) RETURNING rowid;
    INSERT INTO tag VALUES ('a', zeroblob(30000)); PRAGMA case_sensitive_like = ON;
    UPDATE job SET name = 'ab', photo = zeroblob(30000);
    INSERT INTO search (rowid, name) VALUES (1, hex(zeroblob(9000)));
    INSERT INTO site VALUES (1, 0, 1); DELETE FROM job; DROP TABLE tag";

#[test]
fn zeroblob_above_the_memory_limit_abandons_a_short_run() {
    let mut server = Volume::create_server("CREATE TABLE photo (content)");
    let script = create_script("INSERT INTO photo VALUES (zeroblob(5000000))");
    let sandbox = Some(Sandbox { max_memory_bytes: 1 << 20, ..Sandbox::default() });
    let options = RunOptions { sandbox, ..RunMode::RecordChecked.into() };
    let run = || server.run_script(&script, &options).map(drop);
    assert_eq!(attempt_short_run(Duration::MAX, run), None);
}

#[test]
fn write_fails_with_limit_exceeded_at_every_memory_limit_until_it_succeeds() {
    for encoding in ["UTF-8", "UTF-16le"] {
        let volume = Volume::create(&format!("PRAGMA encoding = '{encoding}'; {SCHEMA}"));
        let mut device = volume.create_device();
        device.queue_write(WRITE_SQL, RunMode::RecordChecked);
        let failures = (0..1 << 22).step_by(104).map_while(|max_memory_bytes| {
            let sandbox = Some(Sandbox { max_memory_bytes, ..Sandbox::default() });
            let options = ConnectionOptions { sandbox, cache_bytes: 0, ..Default::default() };
            let mut connection = Connection::open(volume.source.clone(), &options).unwrap();
            let result =
                connection.run_script(&device.outbox[0], &RunOptions::from(RunMode::Verify));
            Some((max_memory_bytes, result.err()?))
        });
        let (limited, other): (Vec<_>, Vec<_>) =
            failures.partition(|(_, error)| error.kind == ErrorKind::LimitExceeded);
        assert!((100..40_000).contains(&limited.len()), "{} failures", limited.len());
        let messages = other.iter().map(|(limit, error)| (error.to_string(), limit));
        assert_eq!(std::collections::BTreeMap::from_iter(messages), [].into(), "{encoding}");
    }
}

/// SQLite continues after some failed allocations.
#[test]
fn query_has_its_unlimited_result_or_fails_at_every_memory_limit() {
    let volume = Volume::create(
        "CREATE TABLE document AS SELECT json_object('a', hex(zeroblob(3000)), 'b', json('[1,2]'))
            AS body, replace(hex(zeroblob(1500)), '00', 'ab ') AS words;
        CREATE VIRTUAL TABLE search USING fts5(words);
        INSERT INTO search SELECT words FROM document",
    );
    let mut wrong_results = std::collections::BTreeMap::new();
    for expression in [
        "json_valid(body)",
        "json_valid(body, 2)",
        "json_valid(jsonb(body), 8)",
        "json_error_position(body)",
        "json_type(body, '$.a')",
        "json_array_length(body, '$.b')",
        "body ->> 'a'",
        "body -> 'a'",
        "json(body)",
        "jsonb(body)",
        "json_pretty(body)",
        "json_quote(words)",
        "json_array(words, body)",
        "json_set(body, '$.c', words)",
        "jsonb_set(body, '$.c', words)",
        "json_remove(body, '$.b')",
        "json_patch(body, body)",
        "jsonb_patch(body, body)",
        "jsonb_array(words, body)",
        "jsonb_object('a', words)",
        "jsonb_extract(body, '$.a', '$.b')",
        "json_group_array(words)",
        "jsonb_group_array(words)",
        "jsonb_group_object('a', words)",
        "(SELECT group_concat(fullkey || value) FROM json_tree(body))",
        "(SELECT group_concat(fullkey || path) FROM json_tree(json_object(words, json(body))))",
        "printf('%s %s', words, body)",
        "printf('%.5000f', length(words))",
        "quote(words)",
        "strftime(words, 0)",
        "replace(words, 'a', 'ccc')",
        "upper(words)",
        "trim(body, words)",
        "concat_ws(words, body, body)",
        "unhex(hex(words))",
        "instr(CAST(words AS BLOB), words)",
        "words || body LIKE '%b%'",
        "group_concat(words)",
        "(SELECT highlight(search, 0, '[', ']') FROM search('ab'))",
        "(SELECT snippet(search, 0, '[', ']', '', 5) || rank FROM search('a*'))",
    ] {
        let script = create_script(&format!("SELECT {expression} FROM document"));
        let run_query = |max_memory_bytes| {
            let sandbox = Some(Sandbox { max_memory_bytes, ..Sandbox::default() });
            let options = ConnectionOptions { sandbox, cache_bytes: 0, ..Default::default() };
            let mut connection = Connection::open(volume.source.clone(), &options).unwrap();
            connection.run_script(&script, &RunOptions::default()).map(|it| format_rows(&it.rows))
        };
        let expected = run_query(1 << 26).unwrap();
        assert!(run_query(0).is_err() && run_query(400_000).is_ok(), "{expression}");
        for max_memory_bytes in (0..400_000).step_by(500) {
            match run_query(max_memory_bytes) {
                Ok(actual) if actual == expected => {}
                Err(error) if error.kind == ErrorKind::LimitExceeded => {}
                actual => {
                    _ = wrong_results.insert(expression, format!("{:.80}", format!("{actual:?}")))
                }
            }
        }
    }
    assert_eq!(wrong_results, [].into());
}
