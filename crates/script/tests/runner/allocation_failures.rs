//! The sandbox's limits make SQLite's allocations fail, which every hook must survive.

use std::time::Duration;

use lazypage_core::ErrorKind;
use lazypage_script::{
    Connection, ConnectionOptions, RunMode, RunOptions, Sandbox, attempt_short_run,
};

use crate::support::{Volume, create_script};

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
