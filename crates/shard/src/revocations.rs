//! Keeps the names of revoked devices in object storage, so that they outlive the nodes' disks.
//!
//! Each revocation is one object `revocations/RANDOM_ID`. It belongs to the storage prefix and not
//! to a cluster, so a rebuilt or restored cluster refuses the same devices.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use lazypage_core::{Result, UploadPriority};
use lazypage_layers::create_object;
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use parking_lot::RwLock;

use crate::{
    checkpoint::convert_storage_error,
    format::{append_value, decode_value, split_version},
};

const PREFIX: &str = "revocations";
const RECORD_VERSION: u8 = 1;
const FORMAT_NAME: &str = "revocation record";
const READS_IN_FLIGHT: usize = 32;

/// A node's view of the revocations in object storage.
pub struct StoredRevocations {
    store: Arc<dyn ObjectStore>,
    /// The device name in each object. The lock orders the listings and changes of one node.
    records: tokio::sync::Mutex<BTreeMap<Path, String>>,
    devices: RwLock<BTreeSet<String>>,
}

impl StoredRevocations {
    pub(crate) fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store, records: Default::default(), devices: RwLock::default() }
    }

    /// Returns whether `device` had a record at the last listing.
    pub fn contains_device(&self, device: &str) -> bool {
        self.devices.read().contains(device)
    }

    /// Lists the records, reads the new ones, and returns the revoked devices.
    pub async fn load_devices(&self) -> Result<BTreeSet<String>> {
        let mut records = self.records.lock().await;
        let listing = self.store.list(Some(&PREFIX.into())).map_ok(|meta| meta.location);
        let paths: Vec<Path> = listing.try_collect().await.map_err(convert_storage_error)?;
        let known_records = &*records;
        let reads = stream::iter(paths).map(|path| async move {
            let device = match known_records.get(&path) {
                Some(device) => Some(device.clone()),
                None => self.read_record(&path).await?,
            };
            Result::<_>::Ok(device.map(|device| (path, device)))
        });
        let found: Vec<_> = reads.buffer_unordered(READS_IN_FLIGHT).try_collect().await?;
        *records = found.into_iter().flatten().collect();
        let devices: BTreeSet<String> = records.values().cloned().collect();
        self.devices.write().clone_from(&devices);
        Ok(devices)
    }

    /// Returns `None` if the record was deleted after the listing.
    async fn read_record(&self, path: &Path) -> Result<Option<String>> {
        let bytes = match async { self.store.get(path).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => return Ok(None),
            result => result.map_err(convert_storage_error)?,
        };
        decode_value(FORMAT_NAME, split_version(FORMAT_NAME, RECORD_VERSION, &bytes)?.1).map(Some)
    }

    /// Stores a record for `device`. It needs no listing, so it succeeds while one store is down.
    #[allow(clippy::disallowed_methods, reason = "the simulation seeds it")]
    pub async fn add_device(&self, device: &str) -> Result<()> {
        let path = Path::from(format!("{PREFIX}/{:032x}", rand::random::<u128>()));
        let content = append_value(vec![RECORD_VERSION], &device).into();
        let result = create_object(&*self.store, &path, content, UploadPriority::Normal).await;
        result.map_err(convert_storage_error)
    }

    /// Deletes all records of `device`.
    pub async fn remove_device(&self, device: &str) -> Result<()> {
        self.load_devices().await?;
        let records = self.records.lock().await;
        for (path, _) in records.iter().filter(|(_, name)| *name == device) {
            match self.store.delete(path).await {
                Ok(()) | Err(object_store::Error::NotFound { .. }) => {}
                Err(cause) => return Err(convert_storage_error(cause)),
            }
        }
        self.devices.write().remove(device);
        Ok(())
    }
}
