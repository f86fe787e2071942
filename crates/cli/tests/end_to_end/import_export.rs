//! `import` and `export` on every kind of SQLite file.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use lazypage_client::admin::{Admin, Progress};
use lazypage_core::{ErrorKind, transport::Transport};
use lazypage_transport::NativeTransport;
use rusqlite::Connection;
use serde_json::json;

use crate::support::{Cli, TestCluster, build_jobs_sql};

/// Compares the volume with `expected`, then changes both through SQL and compares them again.
fn assert_usable_copy(cli: &Cli, volume: &str, expected: &Connection) {
    cli.assert_content_equals(volume, expected);
    let sql = "DELETE FROM job WHERE id % 3 = 0; INSERT INTO job VALUES (NULL, 1, 1, printf('%.90000c', 'x'))";
    expected.execute_batch(sql).unwrap();
    cli.run_sql(volume, &format!("{volume}-writer"), "", sql).expect_success();
    let result = cli.run_sql(volume, &format!("{volume}-reader"), "", "PRAGMA integrity_check");
    assert_eq!(result.expect_success()["rows"], json!([["ok"]]));
    cli.assert_content_equals(volume, expected);
}

#[test]
fn every_page_size_round_trips_byte_for_byte() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    for page_size in (9..=16).map(|exponent| 1u32 << exponent) {
        let volume = format!("size{page_size}");
        let sql = format!("PRAGMA page_size = {page_size}; {}", build_jobs_sql(1000));
        let path = cli.import_sql(&volume, &sql);
        assert_eq!(cli.run_ok(&format!("volume info {volume}"))["page_size"], page_size);
        cli.run_ok(&format!("export {volume} copy.db"));
        assert!(fs::read(cli.get_path("copy.db")).unwrap() == fs::read(&path).unwrap());
        assert_usable_copy(cli, &volume, &Connection::open(path).unwrap());
    }
}

#[test]
fn changing_the_page_size_does_no_damage() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    let expected = Connection::open(cli.import_sql("v", &build_jobs_sql(1000))).unwrap();
    let error =
        cli.run_sql("v", "a", "", "PRAGMA page_size = 8192; VACUUM").expect_error(1, "SqlError");
    assert!(error["message"].as_str().unwrap().contains("page"), "{error}");
    assert_usable_copy(cli, "v", &expected);
}

#[test]
fn auto_vacuum_and_utf16_files_are_usable() {
    let cluster = TestCluster::start();
    let pragmas = ["auto_vacuum = FULL", "auto_vacuum = INCREMENTAL", "encoding = 'UTF-16le'"];
    for (index, pragma) in pragmas.iter().enumerate() {
        let volume = format!("v{index}");
        let path =
            cluster.cli.import_sql(&volume, &format!("PRAGMA {pragma}; {}", build_jobs_sql(3000)));
        assert_usable_copy(&cluster.cli, &volume, &Connection::open(path).unwrap());
    }
}

#[test]
fn wal_mode_files_arrive_with_all_committed_rows() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    let sql = format!("PRAGMA journal_mode = WAL; {}", build_jobs_sql(2000));
    let path = cli.import_sql("closed", &sql);
    assert!(!cli.get_path("closed.db-wal").exists() && !cli.get_path("closed.db-shm").exists());
    let writer = Connection::open(path).unwrap();
    cli.assert_content_equals("closed", &writer);

    writer.execute_batch("PRAGMA wal_autocheckpoint = 0; UPDATE job SET counter = id").unwrap();
    writer.execute_batch("BEGIN; DELETE FROM job").unwrap();
    cli.run_ok("import closed.db in-use");
    writer.execute_batch("ROLLBACK").unwrap();

    let backup = cli.get_path("backup");
    fs::create_dir(&backup).unwrap();
    for name in ["closed.db", "closed.db-wal"] {
        fs::copy(cli.get_path(name), backup.join(name)).unwrap();
    }
    fs::set_permissions(&backup, fs::Permissions::from_mode(0o555)).unwrap();
    cli.run_ok("import backup/closed.db crashed");
    fs::set_permissions(&backup, fs::Permissions::from_mode(0o755)).unwrap();
    assert_eq!(fs::read_dir(&backup).unwrap().count(), 2);
    cli.assert_content_equals("crashed", &writer);
    assert_usable_copy(cli, "in-use", &writer);
}

#[test]
fn an_empty_file_becomes_an_empty_database() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    cli.import_sql("v", "");
    assert_eq!(cli.run_ok("export v copy.db")["page_count"], 0);
    assert_eq!(fs::read(cli.get_path("copy.db")).unwrap(), b"");
    let result = cli.run_sql("v", "a", "", "CREATE TABLE t (x); INSERT INTO t VALUES (1)");
    assert_eq!(result.expect_success()["lsn"], 2);
}

#[test]
fn a_refused_import_or_export_names_its_cause_and_changes_nothing() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    let path = cli.import_sql("v", &build_jobs_sql(100));
    fs::write(cli.get_path("dump.sql"), "CREATE TABLE t (x);").unwrap();
    fs::write(cli.get_path("cut.db"), &fs::read(&path).unwrap()[..9000]).unwrap();
    fs::write(cli.get_path("open.db-wal"), "frames").unwrap();
    for (command, expected_cause) in [
        ("import dump.sql w", "text file"),
        ("import cut.db w", "truncated"),
        ("import missing.db w", "missing.db"),
        ("import . w", "not a regular file"),
        ("import v.db v", "already exists"),
        ("export w v.db", "\"w\""),
        ("export v open.db", "open.db-wal"),
        ("export v missing/copy.db", "missing/copy.db"),
    ] {
        let output = cli.run(command);
        assert_eq!(output.exit_code, 1, "{output:?}");
        assert!(output.json["message"].as_str().unwrap().contains(expected_cause), "{output:?}");
    }
    assert_eq!(cli.run_ok("volume list")["volumes"].as_array().unwrap().len(), 1);
    cli.assert_content_equals("v", &Connection::open(path).unwrap());
}

#[test]
fn an_interrupted_import_is_invisible_and_can_be_repeated() {
    let cluster = TestCluster::start();
    let path = cluster.cli.get_path("large.db");
    Connection::open(&path).unwrap().execute_batch(&build_jobs_sql(70_000)).unwrap();
    let admin = cluster.connect_admin().unwrap();
    let interrupted = catch_unwind(AssertUnwindSafe(|| {
        admin.import_file(&path, "v", |progress| {
            if progress.completed_bytes > 0 {
                std::panic::resume_unwind(Box::new("interrupted"));
            }
        })
    }));
    assert!(interrupted.is_err());
    assert_eq!(admin.get_volume_info("v").unwrap_err().kind, ErrorKind::VolumeNotFound);
    assert_eq!(admin.list_volumes().unwrap(), []);

    let results = std::thread::scope(|scope| {
        let imports = [(); 2].map(|()| scope.spawn(|| admin.import_file(&path, "v", |_| {})));
        imports.map(|import| import.join().unwrap().map(|it| it.id.lsn).map_err(|it| it.kind))
    });
    assert!(
        results.contains(&Ok(1)) && results.contains(&Err(ErrorKind::VolumeExists)),
        "{results:?}"
    );
    cluster.cli.assert_content_equals("v", &Connection::open(path).unwrap());
}

#[test]
fn a_resumed_import_sends_only_what_is_missing_and_never_reuses_a_published_id() {
    let cluster = TestCluster::start();
    let (path, resume_path) = (cluster.cli.get_path("large.db"), cluster.cli.get_path("resume"));
    let execute_sql = |sql: &str| Connection::open(&path).unwrap().execute_batch(sql).unwrap();
    execute_sql(&build_jobs_sql(100_000));
    let config = cluster.get_client_config().unwrap();
    // Returns the new volume's id unless `is_interrupted`, and the bytes sent.
    let run_import = |is_interrupted: bool| {
        let transport = Arc::new(NativeTransport::new(&config).unwrap());
        let admin = Admin::new(transport.clone(), config.token.clone(), Duration::from_secs(60));
        let result = catch_unwind(AssertUnwindSafe(|| {
            admin.import_file_resumably(&path, "v", Some(&resume_path), false, |progress| {
                if is_interrupted && progress.completed_bytes == progress.total_bytes {
                    std::panic::resume_unwind(Box::new("interrupted"));
                }
            })
        }));
        (result.ok().map(|it| it.unwrap().volume_id), transport.get_counters().bytes_up)
    };
    let (_, full_bytes) = run_import(true);
    let resume_text = fs::read_to_string(&resume_path).unwrap();

    execute_sql("UPDATE job SET counter = 1 WHERE id = 50000");
    let (first_id, resumed_bytes) = run_import(false);
    assert!(resumed_bytes < full_bytes / 2, "{resumed_bytes} of {full_bytes} bytes");
    assert!(resume_text.ends_with(&first_id.unwrap().to_string()) && !resume_path.exists());
    cluster.cli.run_ok("export v copy.db");
    assert!(fs::read(cluster.cli.get_path("copy.db")).unwrap() == fs::read(&path).unwrap());

    for text in [&resume_text, "1 4096 damaged"] {
        cluster.cli.run_ok("volume delete v");
        fs::write(&resume_path, text).unwrap();
        assert_ne!(run_import(false).0.unwrap(), first_id.unwrap());
    }
}

#[test]
fn a_transfer_survives_the_loss_of_its_leader_and_a_store() {
    let cluster = TestCluster::start_with(|options| options.shard_count = 1);
    let (path, copy_path) = (cluster.cli.get_path("large.db"), cluster.cli.get_path("copy.db"));
    Connection::open(&path).unwrap().execute_batch(&build_jobs_sql(200_000)).unwrap();
    let admin = cluster.connect_admin().unwrap();
    admin.create_volume("same-shard", Default::default()).unwrap();
    let kill_after_first_range = || {
        let mut leader = Some(admin.get_volume_info("same-shard").unwrap().leader);
        let cluster = &cluster;
        move |progress: Progress| {
            if let Some(leader) = leader.take_if(|_| progress.completed_bytes > 0) {
                cluster.kill_process(&leader).unwrap();
                cluster.kill_process("store1").unwrap();
            }
        }
    };
    admin.import_file(&path, "v", kill_after_first_range()).unwrap();
    cluster.start_all().unwrap();
    admin.export_file("v", None, &copy_path, kill_after_first_range()).unwrap();
    assert!(fs::read(copy_path).unwrap() == fs::read(path).unwrap());
}

#[test]
fn an_export_has_the_content_of_its_snapshot() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    let path = cli.import_sql("v", &build_jobs_sql(100));
    cli.run_sql("v", "a", "", "DELETE FROM job").expect_success();
    assert_eq!(cli.run_ok("export v old.db --snapshot 1")["lsn"], 1);
    assert!(fs::read(cli.get_path("old.db")).unwrap() == fs::read(path).unwrap());
    assert_eq!(cli.run_ok("export v old.db")["lsn"], 2);
}

/// A process that is killed at any of these points therefore leaves no file behind.
#[test]
#[cfg(target_os = "linux")]
fn an_unfinished_export_has_no_file_name() {
    let cluster = TestCluster::start();
    let path = cluster.cli.import_sql("v", &build_jobs_sql(100));
    let directory = tempfile::tempdir().unwrap();
    let output_path = directory.path().join("copy.db");
    let mut file_counts = Vec::new();
    let record_file_count = |_| file_counts.push(fs::read_dir(&directory).unwrap().count());
    let admin = cluster.connect_admin().unwrap();
    admin.export_file("v", None, &output_path, record_file_count).unwrap();
    assert_eq!(file_counts, [0, 0]);
    assert!(fs::read(output_path).unwrap() == fs::read(path).unwrap());
}

/// SQLite never uses the page at offset 2^30, which holds its lock bytes.
#[test]
fn a_database_grows_through_the_lock_byte_page() {
    let cluster = TestCluster::start();
    let cli = &cluster.cli;
    let sql = format!(
        "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; CREATE TABLE filler (content BLOB);
        WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 1020)
        INSERT INTO filler SELECT zeroblob(1024 * 1024) FROM series; {}",
        build_jobs_sql(100)
    );
    fs::remove_file(cli.import_sql("v", &sql)).unwrap();
    let get_page_count = || cli.run_ok("volume info v")["page_count"].as_u64().unwrap();
    assert!(get_page_count() < 262_144);
    let insert =
        "WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 2000)
        INSERT INTO job SELECT NULL, 99, n, printf('%.3000c', 'x') FROM series";
    cli.run_sql("v", "writer", "", insert).expect_success();
    assert!(get_page_count() > 262_145);

    cli.run_ok("export v grown.db");
    let exported = Connection::open(cli.get_path("grown.db")).unwrap();
    let integrity: String =
        exported.query_row("PRAGMA integrity_check", [], |row| row.get(0)).unwrap();
    assert_eq!(integrity, "ok");
    cli.run_ok("import grown.db w");
    let sql = "SELECT count(*), sum(counter), sum(length(note)) FROM job";
    let rows = cli.run_sql("w", "reader", "", sql).expect_success()["rows"].take();
    assert_eq!(rows, json!([[2100, 2_001_000, 6_028_000]]));

    let cold =
        cli.run_sql("w", "cold", "", "SELECT id FROM job WHERE technician = 1 AND counter = 0");
    let cold = cold.expect_success();
    assert_eq!(cold["rows"].as_array().unwrap().len(), 8);
    assert!(cold["pages_fetched"].as_u64().unwrap() < get_page_count() / 1000, "{cold}");
}
