//! Keeps the names of revoked devices in object storage, so that they outlive the nodes' disks.
//!
//! A record `revocations/DEVICE_HASH-SEQUENCE-STATE` holds a device's name, and says that it was
//! `revoked` or `restored` at that sequence. The highest sequence decides, so a deleted record that
//! returns, or a late put, changes nothing. The records belong to the storage prefix and not to a
//! cluster, so a rebuilt or restored cluster refuses the same devices.

use std::{collections::BTreeMap, sync::Arc};

use futures::{StreamExt, TryStreamExt, stream};
use lazypage_core::{Digest, Result, UploadPriority};
use lazypage_layers::create_object;
use object_store::{ObjectStore, ObjectStoreExt, path::Path};

use crate::{
    checkpoint::convert_storage_error,
    format::{append_value, decode_value, split_version},
};

const PREFIX: &str = "revocations";
const RECORD_VERSION: u8 = 1;
const FORMAT_NAME: &str = "revocation record";
const READS_IN_FLIGHT: usize = 32;

/// The name of a record. Those of release 0.2.0 are random, and are revocations with sequence 0.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RecordId {
    device_hash: u128,
    sequence: u64,
    is_revoked: bool,
}

impl RecordId {
    fn to_path(self) -> Path {
        let state = if self.is_revoked { "revoked" } else { "restored" };
        format!("{PREFIX}/{:032x}-{:016x}-{state}", self.device_hash, self.sequence).into()
    }

    fn parse_path(path: &Path) -> Option<Self> {
        let mut parts = path.filename()?.split('-');
        let device_hash = u128::from_str_radix(parts.next()?, 16).ok()?;
        let sequence = u64::from_str_radix(parts.next()?, 16).ok()?;
        Some(Self { device_hash, sequence, is_revoked: parts.next()? != "restored" })
    }
}

fn hash_device(device: &str) -> u128 {
    u128::from_be_bytes(Digest::hash_bytes(device.as_bytes()).0)
}

/// The result of one listing.
#[derive(Debug, Default)]
pub struct RevocationListing {
    /// The revoked devices, each with the sequence of its record.
    pub devices: BTreeMap<String, u64>,
    /// The highest sequence of all records.
    pub max_sequence: u64,
    superseded_paths: Vec<Path>,
}

/// The revocations in object storage.
pub struct StoredRevocations {
    store: Arc<dyn ObjectStore>,
}

impl StoredRevocations {
    pub(crate) fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store }
    }

    /// Lists the records, and reads those of the revoked devices. It fails if one was superseded
    /// and deleted in between.
    pub async fn list_devices(&self) -> Result<RevocationListing> {
        let paths = self.store.list(Some(&PREFIX.into())).map_ok(|meta| meta.location);
        let paths: Vec<Path> = paths.try_collect().await.map_err(convert_storage_error)?;
        let (mut listing, mut newest_ids) = (RevocationListing::default(), BTreeMap::new());
        let mut ids = Vec::from_iter(paths.iter().filter_map(RecordId::parse_path));
        ids.sort_unstable();
        for id in ids {
            listing.max_sequence = listing.max_sequence.max(id.sequence);
            listing
                .superseded_paths
                .extend(newest_ids.insert(id.device_hash, id).map(RecordId::to_path));
        }
        let candidates = Vec::from_iter(paths.into_iter().filter(|path| {
            RecordId::parse_path(path)
                .is_none_or(|id| id.is_revoked && newest_ids[&id.device_hash] == id)
        }));
        let mut reads = stream::iter(candidates)
            .map(|path| self.read_record(path))
            .buffer_unordered(READS_IN_FLIGHT);
        while let Some((path, device)) = reads.try_next().await? {
            match newest_ids.get(&hash_device(&device)) {
                Some(id) if id.to_path() != path => listing.superseded_paths.push(path),
                id => _ = listing.devices.insert(device, id.map_or(0, |id| id.sequence)),
            }
        }
        Ok(listing)
    }

    async fn read_record(&self, path: Path) -> Result<(Path, String)> {
        let read = async { self.store.get(&path).await?.bytes().await };
        let bytes = read.await.map_err(convert_storage_error)?;
        Ok((
            path,
            decode_value(FORMAT_NAME, split_version(FORMAT_NAME, RECORD_VERSION, &bytes)?.1)?,
        ))
    }

    /// Stores the state that `device` had at `sequence`. It needs no listing, so it succeeds while
    /// one store is down.
    pub async fn store_record(&self, device: &str, sequence: u64, is_revoked: bool) -> Result<()> {
        let path = RecordId { device_hash: hash_device(device), sequence, is_revoked }.to_path();
        let content = append_value(vec![RECORD_VERSION], &device).into();
        let result = create_object(&*self.store, &path, content, UploadPriority::Normal).await;
        result.map_err(convert_storage_error)
    }

    /// Deletes the records that have a later one in `listing`. It stops at the first failure.
    pub async fn delete_superseded_records(&self, listing: &RevocationListing) {
        for path in &listing.superseded_paths {
            if self.store.delete(path).await.is_err() {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;

    use super::*;

    #[tokio::test]
    async fn newest_record_decides_whatever_the_order_of_the_puts() {
        let revocations = StoredRevocations::new(Arc::new(InMemory::new()));
        for (name, device) in [("revocations/1", "old"), ("revocations/2", "restored")] {
            let content = append_value(vec![RECORD_VERSION], &device).into();
            revocations.store.put(&name.into(), content).await.unwrap();
        }
        let records = [
            ("restored", 6, false),
            ("restored", 5, true),
            ("stolen", 4, true),
            ("stolen", 3, false),
        ];
        for (device, sequence, is_revoked) in records {
            revocations.store_record(device, sequence, is_revoked).await.unwrap();
        }
        for superseded_count in [3, 0] {
            let listing = revocations.list_devices().await.unwrap();
            assert_eq!(listing.devices, [("old".into(), 0), ("stolen".into(), 4)].into());
            assert_eq!(
                (listing.max_sequence, listing.superseded_paths.len()),
                (6, superseded_count)
            );
            revocations.delete_superseded_records(&listing).await;
        }
    }
}
