//! Large parameters, long outboxes, expiring tokens and tokens that do not permit a write.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use lazypage_client::{
    Client, ErrorKind, MemoryStore, ReplicaOptions, Value, WriteMode, WriteOptions, WriteState,
    params, parse_script,
};
use lazypage_core::{Access, Digest, wire::Operation};

use crate::{link::Fault, support::*};

const PHOTO_SQL: &str = "UPDATE job SET status = 'seen', detail = ?1 WHERE id = 1";
const READ_PHOTO_SQL: &str = "SELECT detail FROM job WHERE id = 1";

/// Returns incompressible bytes.
fn create_photo(byte_count: usize) -> Vec<u8> {
    let hash_block = |index: usize| Digest::hash_bytes(&(index ^ byte_count << 32).to_le_bytes()).0;
    (0..byte_count.div_ceil(16)).flat_map(hash_block).take(byte_count).collect()
}

fn count_staged_bytes(device: &Device) -> usize {
    let count_bytes = |operation| match operation {
        Operation::StageValue(chunk) => chunk.bytes.len(),
        _ => 0,
    };
    device.link.take_operations().into_iter().map(count_bytes).sum()
}

fn issue_token(volume: &Volume, access: Access) -> String {
    volume
        .cluster
        .issue_token("tablet", &[&volume.name], access, Duration::from_secs(3600))
        .unwrap()
}

fn open_device_with_token(volume: &Volume, store: MemoryStore, token: &str) -> Device {
    volume.open_device(store, |client| {
        client.set_token(token);
        client
    })
}

#[test]
fn photo_is_uploaded_once_across_cut_wakes_and_a_conflict() {
    let volume = Volume::create(JOBS_SQL);
    let (token, photo) = (issue_token(&volume, Access::Submit), create_photo(1_000_000));
    let mut device = open_device_with_token(&volume, MemoryStore::default(), &token).download_all();
    let script = parse_script(PHOTO_SQL, params![&photo[..]]);
    let id = device.queue_script(&script, &WriteOptions::default()).unwrap().get_transaction_id();
    let stored = device.read_write_script(id.unwrap()).unwrap().unwrap();
    assert_eq!(stored.statements[0].parameters, [Value::from(&photo[..])]);
    assert!(device.list_outbox()[0].has_omitted_parameters);
    volume.commit_sql("UPDATE job SET status = 'moved' WHERE id = 1");

    let (mut staged_bytes, mut progress) = (0, Vec::new());
    while device.list_states() == [WriteState::Queued] {
        progress.push(device.get_upload_progress().sent_bytes);
        assert!(progress.len() < 50, "{progress:?}");
        let mut remaining_bytes = 200_000usize;
        device.link.set_policy(move |operation| {
            if let Operation::StageValue(chunk) = operation {
                remaining_bytes = remaining_bytes.saturating_sub(chunk.bytes.len());
            }
            if remaining_bytes == 0 { Fault::CutAfter(0) } else { Fault::None }
        });
        _ = device.sync();
        staged_bytes += count_staged_bytes(&device);
        let store = MemoryStore::from_files(device.store.copy_files());
        device = open_device_with_token(&volume, store, &token);
    }
    assert!(progress.len() > 2 && progress.is_sorted(), "{progress:?}");
    assert!(staged_bytes < photo.len() * 2, "{staged_bytes} bytes");

    assert_eq!(device.list_outbox()[0].script, Some(stored.to_wire()));
    let conflict = device.list_conflicts().unwrap().remove(0);
    device.resolve_conflict(&conflict.token, &lazypage_client::Resolution::KeepMine).unwrap();
    assert_eq!(device.sync().unwrap().committed.len(), 1);
    assert_eq!(count_staged_bytes(&device), 0);
    assert_eq!(volume.create_device().read_value(READ_PHOTO_SQL), photo.into());
}

#[test]
fn strict_photo_is_not_uploaded_again_after_a_stale_base() {
    let volume = Volume::create(JOBS_SQL);
    let (device, photo) = (volume.create_device().download_all(), create_photo(1_000_000));
    volume.commit_sql(&format_increment(2));
    let options = WriteOptions { retry: true, ..create_options(WriteMode::Strict) };
    let result = device.execute(PHOTO_SQL, params![&photo[..]], &options).unwrap();
    assert_eq!(result.attempt_count, 2);
    assert!(result.statistics.bytes_up < 1_200_000, "{:?}", result.statistics);
    assert_eq!(
        volume.read_verified("SELECT length(detail) FROM job WHERE id = 1"),
        1_000_000.into()
    );
    assert_eq!(volume.create_device().read_value(READ_PHOTO_SQL), photo.into());
}

#[test]
fn transaction_of_100_megabytes_commits_with_a_submit_token_and_frees_its_space() {
    let volume = Volume::create(JOBS_SQL);
    let directory = tempfile::tempdir().unwrap();
    let client = Client::connect(&volume.cluster.get_client_config().unwrap()).unwrap();
    client.set_token(&issue_token(&volume, Access::Submit));
    let replica = client.open_replica(&volume.name, directory.path()).unwrap();
    let mut transaction = replica.begin_write(&create_options(WriteMode::Checked)).unwrap();
    for index in 0..20 {
        let photo = create_photo(5_000_000 + index);
        transaction.execute("INSERT INTO note (text) VALUES (?)", params![photo]).unwrap();
    }
    transaction.commit().unwrap();
    replica.sync().unwrap();
    let files = std::fs::read_dir(directory.path()).unwrap();
    let byte_count: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    assert!(byte_count < 5 << 20, "{byte_count} bytes");
    assert_eq!(volume.read_verified("SELECT sum(length(text)) FROM note"), 100_000_190.into());
}

#[test]
fn later_write_commits_before_a_background_photo() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    device.link.set_policy(|operation| match operation {
        Operation::StageValue(_) => Fault::BlackHole,
        _ => Fault::None,
    });
    let options = WriteOptions { is_background: true, ..create_options(WriteMode::Checked) };
    let script = parse_script(PHOTO_SQL, params![create_photo(100_000)]);
    let photo = device.submit_script(&script, &options).unwrap();
    let edit = device.execute(&format_increment(2), &[], &create_options(WriteMode::Checked));
    assert_eq!(edit.unwrap().lsn, 2);
    assert_eq!(device.read_value("SELECT length(detail) FROM job WHERE id = 1"), 100_000.into());

    let sql = "INSERT INTO note (text) SELECT length(detail) FROM job WHERE id = 1";
    let reader = device.submit_script(&parse_script(sql, &[]), &create_options(WriteMode::Checked));
    device.set_offline(true);
    device.link.set_fault(Fault::None);
    device.set_offline(false);
    assert_eq!([photo, reader.unwrap()].map(|write| write.wait().unwrap().lsn), [3, 4]);
}

#[test]
fn write_that_depends_on_more_than_1024_others_commits() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    for _ in 0..1500 {
        device.queue_sql("INSERT INTO note (text) VALUES ('new')", WriteMode::Checked);
    }
    device.queue_sql("UPDATE note SET text = 'reviewed'", WriteMode::Checked);
    assert_eq!(device.sync().unwrap().committed.len(), 1501);
    assert_eq!(
        volume.read_verified("SELECT count(*) FROM note WHERE text = 'reviewed'"),
        1500.into()
    );
}

#[test]
fn strict_write_after_one_that_changed_no_page_commits() {
    let volume = Volume::create(JOBS_SQL);
    let device = volume.create_device().download_all();
    device.queue_sql("DELETE FROM note", WriteMode::Strict);
    device.queue_sql(&format_increment(1), WriteMode::Strict);
    assert_eq!(device.sync().unwrap().committed.len(), 2);
}

#[test]
fn write_that_the_token_does_not_permit_blocks_neither_syncs_nor_other_writes() {
    for (access, expected_refused_count) in [(Access::Submit, 1), (Access::Read, 2)] {
        let volume = Volume::create(JOBS_SQL);
        let token = issue_token(&volume, access);
        let device = open_device_with_token(&volume, MemoryStore::default(), &token).download_all();
        let id = device.queue_sql(&format_increment(1), WriteMode::Strict);
        device.queue_sql(&format_increment(2), WriteMode::Checked);
        volume.commit_sql(&format_increment(3));

        let report = device.sync().unwrap();
        assert_eq!(report.refused.len(), expected_refused_count);
        assert_eq!(report.refused[0].error.as_ref().unwrap().kind, ErrorKind::PermissionDenied);
        assert_eq!(device.read_value(&format_visits_query(3)), 1.into());

        let store = MemoryStore::from_files(device.store.copy_files());
        let device = open_device_with_token(&volume, store, &issue_token(&volume, Access::Submit));
        device.retry_write(id).unwrap();
        assert_eq!(device.sync().unwrap().committed.len(), 1);
        assert_eq!(volume.read_verified(&format_visits_query(1)), 1.into());
    }
}

#[test]
fn token_that_expires_with_several_requests_in_flight_is_refreshed_once() {
    let volume = Volume::create(JOBS_SQL);
    let original = volume.create_device().download_all();
    (0..1000)
        .for_each(|index| _ = original.queue_sql(&format_increment(index + 1), WriteMode::Checked));
    let (refresh_count, token) =
        (Arc::new(AtomicUsize::new(0)), issue_token(&volume, Access::Write));
    let counter = refresh_count.clone();
    let refresher = Arc::new(move || {
        counter.fetch_add(1, Ordering::Relaxed);
        Ok(token.clone())
    });
    let store = MemoryStore::from_files(original.store.copy_files());
    let device = volume.open_device(store, |client| client.with_token_refresher(refresher.clone()));
    // Each request that starts before the refresh fails, but only after the server has answered it.
    let counter = refresh_count.clone();
    device.link.set_policy(move |_| match counter.load(Ordering::Relaxed) {
        0 => Fault::ReplaceReply(ErrorKind::TokenExpired),
        _ => Fault::None,
    });
    assert_eq!(device.sync().unwrap().committed.len(), 1000);
    assert_eq!(refresh_count.load(Ordering::Relaxed), 1);
    assert_eq!(volume.read_verified("SELECT sum(visits) FROM job"), 1000.into());
}

#[test]
fn sync_ends_when_a_recent_query_has_outgrown_the_cache() {
    let volume = Volume::create(JOBS_SQL);
    let options = ReplicaOptions { cache_bytes: 1 << 20, ..ReplicaOptions::default() };
    let device = volume.open_device_with(MemoryStore::default(), options, |client| client);
    device.query("SELECT text FROM note", &[]).unwrap();
    device.pin_query("job", &parse_script(&format_visits_query(1), &[])).unwrap();
    volume.commit_sql(&format!(
        "{}; INSERT INTO note (text) VALUES (randomblob(2e7))",
        format_increment(1)
    ));
    assert!(device.sync().unwrap().statistics.pages_fetched < 1000);
    assert_eq!(device.sync().unwrap().statistics.pages_fetched, 0);
    device.set_offline(true);
    assert_eq!(device.read_value(&format_visits_query(1)), 1.into());
}

#[test]
fn large_pin_is_refreshed_by_its_changes_and_an_idle_sync_is_small() {
    const SUM_SQL: &str = "SELECT sum(visits) FROM job";
    let volume =
        Volume::create(&format!("PRAGMA page_size = 512; {}", JOBS_SQL.replace("2000", "70000")));
    let device = volume.open_device(MemoryStore::default(), |client| client);
    device.set_offline(true);
    device.pin_query("total", &parse_script(SUM_SQL, &[])).unwrap();
    device.set_offline(false);
    assert_eq!(device.sync().unwrap().failed_pins, []);
    assert!(device.get_status().resident_page_count > 8000);
    for _ in 0..2 {
        let statistics = device.sync().unwrap().statistics;
        assert_eq!(statistics.pages_fetched, 0);
        assert!(statistics.bytes_up + statistics.bytes_down < 2000, "{statistics:?}");
    }

    volume.commit_sql(
        "UPDATE job SET visits = 1 WHERE id % 7000 = 0; \
                       INSERT INTO job (visits) SELECT 1 FROM job LIMIT 500",
    );
    assert!(device.sync().unwrap().statistics.pages_fetched < 500);
    device.set_offline(true);
    assert_eq!(device.read_value(SUM_SQL), 510.into());
}
