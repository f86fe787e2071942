//! A replica whose files share a quota that is below its cache's limit.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use lazypage_client::{
    Client, DeviceFile, DeviceStore, ErrorKind, MemoryStore, Replica, ReplicaOptions, Result,
    Value, WriteOptions, parse_script,
};
use lazypage_core::bail;

use crate::support::*;

/// 16 MB of photos, one on each page.
const SCHEMA_SQL: &str = "
    CREATE TABLE note (content);
    CREATE TABLE photo (id INTEGER PRIMARY KEY, content);
    WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series LIMIT 4000)
    INSERT INTO photo SELECT n, zeroblob(3000) FROM series";
const RANGE_QUERY: &str =
    "SELECT sum(length(hex(content))) FROM photo WHERE id BETWEEN ?1 AND ?1 + 99";

#[derive(Clone, Default)]
struct QuotaStore {
    memory: MemoryStore,
    free_bytes: Arc<AtomicU64>,
}

struct QuotaFile {
    inner: Box<dyn DeviceFile>,
    free_bytes: Arc<AtomicU64>,
}

impl DeviceStore for QuotaStore {
    fn open_file(&self, name: &str) -> Result<Box<dyn DeviceFile>> {
        let (inner, free_bytes) = (self.memory.open_file(name)?, self.free_bytes.clone());
        Ok(Box::new(QuotaFile { inner, free_bytes }))
    }
}

impl DeviceFile for QuotaFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<()> {
        self.inner.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> Result<()> {
        let growth = (offset + bytes.len() as u64).saturating_sub(self.get_length()?);
        if self.free_bytes.fetch_update(Relaxed, Relaxed, |free| free.checked_sub(growth)).is_err()
        {
            bail!(Io, "the quota has no {growth} bytes");
        }
        self.inner.write_at(offset, bytes)
    }

    fn get_length(&self) -> Result<u64> {
        self.inner.get_length()
    }

    fn truncate(&self, length: u64) -> Result<()> {
        self.free_bytes.fetch_add(self.get_length()?.saturating_sub(length), Relaxed);
        self.inner.truncate(length)
    }

    fn sync(&self) -> Result<()> {
        Ok(())
    }
}

fn open_replica(volume: &Volume, store: &QuotaStore) -> Replica {
    let client = Client::connect(&volume.cluster.get_client_config().unwrap()).unwrap();
    client
        .open_replica_in(&volume.name, Arc::new(store.clone()), ReplicaOptions::default())
        .unwrap()
}

fn sum_range(replica: &Replica, first_id: i64) -> Value {
    replica.query(RANGE_QUERY, &[first_id.into()]).unwrap().rows.rows[0][0].clone()
}

#[test]
fn reads_above_the_quota_leave_space_for_syncs_and_keep_pinned_pages() {
    let (volume, store) = (Volume::create(SCHEMA_SQL), QuotaStore::default());
    store.free_bytes.store(8 << 20, Relaxed);
    let mut replica = open_replica(&volume, &store);
    for round in 1..=3 {
        for first_id in (1..4000).step_by(100) {
            sum_range(&replica, first_id);
            // Its pages are then near the end of the file.
            if round == 1 && first_id == 1601 {
                replica.pin_query("range", &parse_script(RANGE_QUERY, &[1601.into()])).unwrap();
            }
        }
        volume.commit_sql(&format!(
            "UPDATE photo SET content = zeroblob({}) WHERE id > 1600 AND id <= 1700",
            3000 + round
        ));
        replica.sync().unwrap();
        drop(replica);
        replica = open_replica(&volume, &store);
        replica.set_offline(true);
        assert_eq!(sum_range(&replica, 1601), (200 * (3000 + round)).into());
        replica.set_offline(false);
    }
}

#[test]
fn write_takes_the_space_of_unpinned_pages() {
    let volume = Volume::create(SCHEMA_SQL);
    for (index, byte_count) in [10, 3000, 3_000_000].into_iter().enumerate() {
        let store = QuotaStore::default();
        store.free_bytes.store(1 << 30, Relaxed);
        let replica = open_replica(&volume, &store);
        replica.download_volume(|_, _| true).unwrap();
        replica.pin_query("range", &parse_script(RANGE_QUERY, &[3901.into()])).unwrap();
        replica.set_offline(true);
        store.free_bytes.store(0, Relaxed);
        let content = Value::Blob(vec![7; byte_count]);
        replica
            .execute("INSERT INTO note VALUES (?)", &[content], &WriteOptions::default())
            .unwrap();
        drop(replica);
        let replica = open_replica(&volume, &store);
        replica.set_offline(true);
        assert_eq!(sum_range(&replica, 3901), 600_000.into());
        replica.set_offline(false);
        assert_eq!(replica.sync().unwrap().refused, []);
        assert_eq!(volume.read_verified("SELECT count(*) FROM note"), (index as i64 + 1).into());
    }
}

#[test]
fn download_above_the_quota_fails_until_there_is_space() {
    let (volume, store) = (Volume::create(SCHEMA_SQL), QuotaStore::default());
    store.free_bytes.store(10 << 20, Relaxed);
    let replica = open_replica(&volume, &store);
    assert_eq!(replica.download_volume(|_, _| true).unwrap_err().kind, ErrorKind::Io);
    store.free_bytes.fetch_add(10 << 20, Relaxed);
    replica.download_volume(|_, _| true).unwrap();
    replica.set_offline(true);
    replica.query("PRAGMA integrity_check", &[]).unwrap();
}
