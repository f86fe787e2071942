//! Reads and writes the objects, blobs and restore points of one backup.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lazypage_core::{
    Digest, Error, ErrorKind, Result, UploadPriority, bail, error,
    format::{Input, encode_value},
};
use lazypage_layers::{StoredObject, create_object};
use lazypage_shard::CaptureSummary;
use object_store::{ObjectStore, ObjectStoreExt, path::Path};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    BackupLocation, RestorePoint,
    point::{PointObjects, ShardEntry},
    state_codec::decompress_state,
};

const RECORD_VERSION: u8 = 1;
pub(crate) const READS_IN_FLIGHT: usize = 16;

/// One backup. Clones share its client.
#[derive(Clone)]
pub struct Repository {
    store: Arc<dyn ObjectStore>,
}

pub(crate) fn convert_storage_error(cause: object_store::Error) -> Error {
    error!(Unavailable, "a request to the backup failed: {cause}")
}

/// Converts `NotFound` to `None`.
pub(crate) fn accept_absence<T>(result: object_store::Result<T>) -> Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => result.map(Some).map_err(convert_storage_error),
    }
}

pub(crate) async fn read_whole(store: &dyn ObjectStore, path: &Path) -> Result<Option<Bytes>> {
    accept_absence(async { store.get(path).await?.bytes().await }.await)
}

pub(crate) fn get_point_path(sequence: u64) -> String {
    format!("points/{sequence:016x}")
}

pub(crate) fn get_object_path(object: StoredObject) -> String {
    format!("objects/{}", object.to_backup_name())
}

fn format_blob_name(sequence: u64, content: &[u8]) -> String {
    format!("states/{sequence:016x}-{}", Digest::hash_bytes(content))
}

/// Returns the sequence of the point for which the blob `name` was written.
pub(crate) fn parse_blob_sequence(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_prefix("states/")?.split_once('-')?.0, 16).ok()
}

pub(crate) fn decode_value<T: DeserializeOwned>(name: &str, encoded: &[u8]) -> Result<T> {
    (Input::Record.decode_value(encoded))
        .map_err(|cause| Error::from_decode_error(ErrorKind::Corrupt, name, cause))
}

impl Repository {
    /// Creates the client for `location`, without a request.
    pub fn open(location: &BackupLocation) -> Result<Self> {
        location.open_store().map(Self::new)
    }

    /// Uses the whole of `store`.
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store }
    }

    pub(crate) async fn list_paths(&self, prefix: &str) -> Result<Vec<String>> {
        let paths = self.store.list(Some(&prefix.into())).map_ok(|meta| meta.location.to_string());
        paths.try_collect().await.map_err(convert_storage_error)
    }

    pub(crate) async fn delete_paths(&self, paths: Vec<String>) -> Result<()> {
        let paths = stream::iter(paths).map(|path| Ok(path.into())).boxed();
        self.store.delete_stream(paths).map(accept_absence).try_for_each(async |_| Ok(())).await
    }

    /// Stores a version byte, `value` and a digest. Returns `false` if `path` has another record.
    pub(crate) async fn create_record(&self, path: &str, value: &impl Serialize) -> Result<bool> {
        let mut content = [&[RECORD_VERSION][..], &encode_value(value)].concat();
        content.extend(Digest::hash_bytes(&content).0);
        let (path, priority) = (Path::from(path), UploadPriority::Normal);
        match create_object(&*self.store, &path, content.into(), priority).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            result => result.map(|()| true).map_err(convert_storage_error),
        }
    }

    pub(crate) async fn read_record<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        let Some(content) = read_whole(&*self.store, &path.into()).await? else { return Ok(None) };
        match content.split_last_chunk().filter(|(body, hash)| Digest::hash_bytes(body).0 == **hash)
        {
            Some(([RECORD_VERSION, value @ ..], _)) => decode_value(path, value).map(Some),
            Some(_) => bail!(UnsupportedVersion, "{path} of the backup is of a later release"),
            None => bail!(Corrupt, "{path} of the backup does not match its digest"),
        }
    }

    /// Returns the sequences of the restore points, ascending.
    pub async fn list_sequences(&self) -> Result<Vec<u64>> {
        let parse_path = |path: String| u64::from_str_radix(path.strip_prefix("points/")?, 16).ok();
        let sequences = self.list_paths("points").await?.into_iter().filter_map(parse_path);
        Ok(Vec::from_iter(BTreeSet::from_iter(sequences)))
    }

    /// Returns the restore points with `sequences`, without those that have expired.
    pub async fn read_points(&self, sequences: Vec<u64>) -> Result<Vec<RestorePoint>> {
        stream::iter(sequences)
            .map(|sequence| async move { self.read_record(&get_point_path(sequence)).await })
            .buffered(READS_IN_FLIGHT)
            .try_filter_map(|point| async move { Ok(point) })
            .try_collect()
            .await
    }

    /// Returns the newest restore point that was created at or before `time_ms`.
    pub async fn find_point(&self, time_ms: u64) -> Result<Option<RestorePoint>> {
        'listing: loop {
            for sequence in self.list_sequences().await?.into_iter().rev() {
                match self.read_record::<RestorePoint>(&get_point_path(sequence)).await? {
                    Some(point) if point.created_at_ms <= time_ms => return Ok(Some(point)),
                    Some(_) => {}
                    // It has expired, so there may be a newer one.
                    None => continue 'listing,
                }
            }
            return Ok(None);
        }
    }

    /// Stores a blob of the point `sequence`, and returns its name.
    pub(crate) async fn write_blob(&self, sequence: u64, content: Vec<u8>) -> Result<String> {
        let name = format_blob_name(sequence, &content);
        self.store
            .put(&name.as_str().into(), content.into())
            .await
            .map_err(convert_storage_error)?;
        Ok(name)
    }

    async fn read_blob(&self, name: &str) -> Result<Bytes> {
        let content = read_whole(&*self.store, &name.into()).await?;
        let is_intact = |content: &Bytes| {
            parse_blob_sequence(name).is_some_and(|index| format_blob_name(index, content) == name)
        };
        content
            .filter(is_intact)
            .ok_or_else(|| error!(Corrupt, "{name} of the backup is missing or damaged"))
    }

    async fn read_state_blob(&self, name: &str, base: Bytes) -> Result<Bytes> {
        let compressed = self.read_blob(name).await?;
        Ok(run_blocking(move || Ok(decompress_state(&compressed, &base)?)).await?.into())
    }

    /// Returns the base and the state of `entry`.
    pub(crate) async fn read_base_and_state(&self, entry: &ShardEntry) -> Result<(Bytes, Bytes)> {
        let base = self.read_state_blob(&entry.base, Bytes::new()).await?;
        match &entry.delta {
            Some(delta) => Ok((base.clone(), self.read_state_blob(delta, base).await?)),
            None => Ok((base.clone(), base)),
        }
    }

    /// Returns the captured state of the shard `shard_id`.
    pub async fn read_state(&self, point: &RestorePoint, shard_id: u32) -> Result<Bytes> {
        let entry = (point.shards.get(shard_id as usize))
            .ok_or_else(|| error!(InvalidArgument, "the backup has no shard {shard_id}"))?;
        Ok(self.read_base_and_state(entry).await?.1)
    }

    /// Returns the names of the devices that were revoked at `point`.
    pub async fn read_revoked_devices(&self, point: &RestorePoint) -> Result<Vec<String>> {
        decode_value(&point.revocations, &self.read_blob(&point.revocations).await?)
    }

    pub(crate) async fn read_point_objects(&self, point: &RestorePoint) -> Result<PointObjects> {
        let summaries: Vec<_> = stream::iter(0..point.cluster.shard_count)
            .map(|shard_id| async move {
                CaptureSummary::decode(&self.read_state(point, shard_id).await?).await
            })
            .buffered(READS_IN_FLIGHT)
            .try_collect()
            .await?;
        Ok(PointObjects::collect(summaries.iter()))
    }

    /// Fails with `Corrupt` unless every state of `point` decodes, and each of its objects is listed
    /// with its length. It reads no object.
    pub async fn verify_point(&self, point: &RestorePoint) -> Result<()> {
        self.read_revoked_devices(point).await?;
        let referenced = self.read_point_objects(point).await?.referenced;
        match referenced.difference(&self.list_objects(None).await?).next() {
            Some(object) => bail!(Corrupt, "the backup lacks {}", get_object_path(*object)),
            None => Ok(()),
        }
    }

    /// Lists the whole objects of one shard, or of all.
    pub(crate) async fn list_objects(
        &self,
        shard_id: Option<u32>,
    ) -> Result<BTreeSet<StoredObject>> {
        let prefix =
            shard_id.map_or_else(|| "layers".into(), lazypage_layers::ObjectId::get_shard_prefix);
        let listing = self.store.list(Some(&format!("objects/{prefix}").into()));
        let objects = listing.try_filter_map(|meta| async move {
            let name = meta.location.as_ref().strip_prefix("objects/");
            Ok(name
                .and_then(StoredObject::from_backup_name)
                .filter(|object| object.length == meta.size))
        });
        objects.try_collect().await.map_err(convert_storage_error)
    }

    pub(crate) async fn write_object(&self, object: StoredObject, content: Bytes) -> Result<()> {
        let path = get_object_path(object).into();
        self.store.put(&path, content.into()).await.map(drop).map_err(convert_storage_error)
    }

    pub(crate) async fn read_object(
        &self,
        object: StoredObject,
        range: Range<u64>,
    ) -> Result<Option<Bytes>> {
        accept_absence(self.store.get_range(&get_object_path(object).into(), range).await)
    }
}

/// Runs `work` on a thread that may block.
pub(crate) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(convert_join_error)?
}

pub(crate) fn convert_join_error(cause: tokio::task::JoinError) -> Error {
    error!(Internal, "a task of the backup failed: {cause}")
}
