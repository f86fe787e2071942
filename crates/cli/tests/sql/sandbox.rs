//! Slow, huge and disallowed scripts on a node.

mod batches;
mod recording;
mod requests;
mod tokens;
#[cfg(target_os = "linux")]
mod workers;

use std::time::Duration;

use lazypage_client::{ErrorKind, MemoryStore, WriteMode};
use lazypage_core::Access;

use crate::support::{JOBS_SQL, Volume, create_options, format_increment};

const ENDLESS_SERIES: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";
const SUM_VISITS: &str = "SELECT sum(visits) FROM job";

#[test]
fn refused_scripts_have_no_effect_and_the_volume_continues() {
    let (volume, directory) = (Volume::create(JOBS_SQL), tempfile::tempdir().unwrap());
    let path = directory.path().join("other.db");
    let (device, options) = (volume.create_device(), create_options(WriteMode::Script));
    let cases = [
        (format!("ATTACH '{}' AS other", path.display()), ErrorKind::SqlError),
        (format!("VACUUM INTO '{}'", path.display()), ErrorKind::SqlError),
        ("PRAGMA writable_schema = ON".into(), ErrorKind::SqlError),
        ("CREATE TEMP TABLE job (id, visits)".into(), ErrorKind::SqlError),
        (format!("{ENDLESS_SERIES} SELECT count(*) FROM n"), ErrorKind::LimitExceeded),
        (format!("{ENDLESS_SERIES} SELECT i FROM n"), ErrorKind::LimitExceeded),
        (
            format!("{ENDLESS_SERIES} INSERT INTO note (text) SELECT zeroblob(99999) FROM n"),
            ErrorKind::LimitExceeded,
        ),
        ("SELECT length(zeroblob(2000000000))".into(), ErrorKind::LimitExceeded),
    ];
    for (sql, expected_kind) in &cases {
        let error =
            device.execute(&format!("{}; {sql}", format_increment(1)), &[], &options).unwrap_err();
        assert_eq!(error.kind, *expected_kind, "{sql}: {error}");
        device.execute(&format_increment(2), &[], &options).unwrap();
    }
    assert!(!path.exists() && device.list_outbox().is_empty());
    assert_eq!(volume.read_verified(SUM_VISITS), (cases.len() as i64).into());
}

#[test]
fn submit_token_writes_rows_but_not_the_schema() {
    let volume = Volume::create(JOBS_SQL);
    let token = volume
        .cluster
        .issue_token("tablet", &[&volume.name], Access::Submit, Duration::from_secs(3600))
        .unwrap();
    let device = volume.open_device(MemoryStore::default(), |client| {
        client.set_token(&token);
        client
    });
    device.sync().unwrap();
    for options in [WriteMode::Checked, WriteMode::Script].map(create_options) {
        device.execute(&format_increment(1), &[], &options).unwrap();
        for sql in
            ["DROP TABLE note", "CREATE INDEX other ON job (status)", "PRAGMA user_version = 9"]
        {
            assert_eq!(
                device.execute(sql, &[], &options).unwrap_err().kind,
                ErrorKind::PermissionDenied,
                "{sql}"
            );
        }
    }
    assert_eq!(volume.read_verified(SUM_VISITS), 2.into());
}
