//! A restored cluster's access to its backup, which it only reads.
//!
//! The location is in the cluster's own object storage, so that every node finds it, also after a
//! restart or a rebuild. Objects there are immutable, so new credentials get the next numbered record.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, TryStreamExt, future::BoxFuture};
use lazypage_core::{Digest, Result, UploadPriority, error};
use lazypage_layers::{FallbackStorage, LayerError, StoredObject, create_object};
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    BackupLocation, Repository,
    repository::{accept_absence, convert_storage_error, read_whole},
};

/// What a restored cluster stores about its backup.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourceRecord {
    /// With its credentials.
    pub location: BackupLocation,
    /// The cluster's id at the restore. A rebuild gives the cluster another one.
    pub hold_id: Digest,
}

impl SourceRecord {
    /// Fails with `InvalidArgument`.
    pub fn decode_json(json: &[u8]) -> Result<Self> {
        serde_json::from_slice(json)
            .map_err(|cause| error!(InvalidArgument, "the backup's location is invalid: {cause}"))
    }
}

/// Finds the backup from which a node's cluster was restored.
pub struct RestoreSource {
    own_store: Arc<dyn ObjectStore>,
    /// The newest record that this process has read, and its backup.
    known: Mutex<Option<(Bytes, Repository)>>,
}

const RECORD_PREFIX: &str = "restore-sources";

fn get_record_path(number: usize) -> Path {
    format!("{RECORD_PREFIX}/{number:08x}").into()
}

fn convert_error(error: lazypage_core::Error) -> LayerError {
    LayerError::Storage(error.message)
}

impl RestoreSource {
    /// Creates the source of the cluster whose object storage is `own_store`, without a request.
    pub fn new(own_store: Arc<dyn ObjectStore>) -> Self {
        Self { own_store, known: Mutex::default() }
    }

    /// Returns the newest record.
    pub async fn read_record(&self) -> Result<Option<SourceRecord>> {
        self.read_records().await?.pop().as_deref().map(SourceRecord::decode_json).transpose()
    }

    /// Returns the records in order. While a store is silent, the absence of the next one is unknown.
    async fn read_records(&self) -> Result<Vec<Bytes>> {
        let mut records = Vec::new();
        loop {
            match read_whole(&*self.own_store, &get_record_path(records.len())).await {
                Ok(Some(record)) => records.push(record),
                Err(error) if records.is_empty() => return Err(error),
                _ => return Ok(records),
            }
        }
    }

    /// Makes the [`SourceRecord`] in `json` the source for all nodes.
    pub async fn store_location(&self, json: &str) -> Result<()> {
        let (records, content) = (self.read_records().await?, Bytes::from(json.to_owned()));
        if records.last() != Some(&content) {
            let path = get_record_path(records.len());
            create_object(&*self.own_store, &path, content, UploadPriority::Normal)
                .await
                .map_err(convert_storage_error)?;
        }
        Ok(())
    }

    /// Deletes the location and its credentials.
    pub async fn delete_location(&self) -> Result<()> {
        // `read_records` would take a failed read for the end of the records.
        let listing = self.own_store.list(Some(&RECORD_PREFIX.into())).map_ok(|it| it.location);
        let paths: BTreeSet<Path> = listing.try_collect().await.map_err(convert_storage_error)?;
        for path in paths.iter().rev() {
            accept_absence(self.own_store.delete(path).await)?;
        }
        Ok(())
    }

    /// Reads the location again.
    pub async fn refresh_repository(&self) -> Result<Option<Repository>> {
        let record = self.read_records().await?.pop();
        let mut known = self.known.lock();
        if known.as_ref().map(|(known_record, _)| known_record) != record.as_ref() {
            let open_backup = |json| Repository::open(&SourceRecord::decode_json(json)?.location);
            let repository = record.as_deref().map(open_backup).transpose()?;
            *known = record.zip(repository);
        }
        Ok(known.as_ref().map(|(_, repository)| repository.clone()))
    }

    /// Runs `read` on the known backup, and after a failure on the one that the records name now.
    async fn read_backup<T, Read: Future<Output = Result<T>>>(
        &self,
        read: impl Fn(Repository) -> Read,
    ) -> Result<Option<T>, LayerError> {
        let known = self.known.lock().as_ref().map(|(_, repository)| repository.clone());
        if let Some(repository) = known
            && let Ok(value) = read(repository).await
        {
            return Ok(Some(value));
        }
        match self.refresh_repository().await.map_err(convert_error)? {
            Some(repository) => read(repository).await.map(Some).map_err(convert_error),
            None => Ok(None),
        }
    }
}

impl FallbackStorage for RestoreSource {
    fn is_known(&self) -> bool {
        self.known.lock().is_some()
    }

    fn find_backup(&self) -> BoxFuture<'_, Result<bool, LayerError>> {
        async { Ok(self.refresh_repository().await.map_err(convert_error)?.is_some()) }.boxed()
    }

    fn read_range(
        &self,
        object: StoredObject,
        Range { start, end }: Range<u64>,
    ) -> BoxFuture<'_, Result<Option<Bytes>, LayerError>> {
        let read =
            move |backup: Repository| async move { backup.read_object(object, start..end).await };
        self.read_backup(read).map(|result| result.map(Option::flatten)).boxed()
    }

    fn select_stored(
        &self,
        mut objects: Vec<StoredObject>,
    ) -> BoxFuture<'_, Result<Vec<StoredObject>, LayerError>> {
        async move {
            let mut stored = BTreeSet::new();
            for shard_id in BTreeSet::from_iter(objects.iter().map(|object| object.id.shard)) {
                let list =
                    |backup: Repository| async move { backup.list_objects(Some(shard_id)).await };
                stored.extend(self.read_backup(list).await?.unwrap_or_default());
            }
            objects.retain(|object| stored.contains(object));
            Ok(objects)
        }
        .boxed()
    }
}
