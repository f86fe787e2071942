//! Reads and writes the objects, blobs and records of one backup.
//!
//! No put replaces intact content, except a hold before its cluster serves. Some servers store an empty
//! object if the writer dies before the body of its put, so a repeated put of the same bytes could destroy them.

use std::{collections::BTreeSet, error::Error as _, io, ops::Range, path::PathBuf, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lazypage_core::{
    Digest, Error, ErrorKind, Result, UploadPriority, bail, error,
    format::{Input, encode_value},
};
use lazypage_layers::{ObjectId, StoredObject, create_object};
use lazypage_shard::{CaptureSummary, CopyLimiter, build_empty_state};
use object_store::{
    ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutOptions, PutPayload, UpdateVersion,
    path::Path,
};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    BackupLocation, PointSearch, RestorePoint,
    directory::{self, is_temporary_file},
    point::{PointObjects, ShardEntry},
    state_codec::{decompress_state, is_compressed_state},
};

const RECORD_VERSION: u8 = 1;
pub(crate) const READS_IN_FLIGHT: usize = 16;
/// The limit of the [`CopyLimiter`] of a verification.
const VERIFICATION_UNIT_COUNT: u32 = 64;

/// One backup. Clones share its client.
#[derive(Clone)]
pub struct Repository {
    store: Arc<dyn ObjectStore>,
    /// Present if `store` is this directory.
    root_directory: Option<PathBuf>,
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

pub(crate) fn get_object_path(object: StoredObject) -> String {
    format!("objects/{}", object.to_backup_name())
}

/// Returns the object of which the file at `path` is a copy, perhaps an incomplete or temporary one.
pub(crate) fn parse_object_path(path: &str) -> Option<StoredObject> {
    StoredObject::from_backup_name(
        directory::strip_temporary_suffix(path).strip_prefix("objects/")?,
    )
}

/// Returns the prefix of the objects of one shard, or of all.
pub(crate) fn get_objects_prefix(shard_id: Option<u32>) -> String {
    let prefix = shard_id.map_or_else(|| "layers".into(), ObjectId::get_shard_prefix);
    format!("objects/{prefix}")
}

/// Returns the sequence of the point for which the blob `name` was written.
pub(crate) fn parse_blob_sequence(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_prefix("states/")?.split_once('-')?.0, 16).ok()
}

pub(crate) fn decode_value<T: DeserializeOwned>(name: &str, encoded: &[u8]) -> Result<T> {
    (Input::Record.decode_value(encoded))
        .map_err(|cause| Error::from_decode_error(ErrorKind::Corrupt, name, cause))
}

fn encode_record(value: &impl Serialize) -> Bytes {
    let mut content = [&[RECORD_VERSION][..], &encode_value(value)].concat();
    content.extend(Digest::hash_bytes(&content).0);
    content.into()
}

pub(crate) fn decode_record<T: DeserializeOwned>(path: &str, content: &[u8]) -> Result<T> {
    match content.split_last_chunk().filter(|(body, hash)| Digest::hash_bytes(body).0 == **hash) {
        Some(([RECORD_VERSION, value @ ..], _)) => decode_value(path, value),
        Some(_) => bail!(UnsupportedVersion, "{path} of the backup is of a later release"),
        None => bail!(Corrupt, "{path} of the backup does not match its digest"),
    }
}

/// Runs `put`, and once more if another process's expiry has deleted its temporary file meanwhile.
async fn run_put<T, Put: Future<Output = object_store::Result<T>>>(
    put: impl Fn() -> Put,
) -> object_store::Result<T> {
    let is_file_missing = |error: &object_store::Error| {
        std::iter::successors(error.source(), |&cause| cause.source())
            .filter_map(|cause| cause.downcast_ref::<io::Error>())
            .any(|cause| cause.kind() == io::ErrorKind::NotFound)
    };
    match put().await {
        Err(error) if is_file_missing(&error) => put().await,
        result => result,
    }
}

impl Repository {
    /// Creates the client for `location`, without a request.
    pub fn open(location: &BackupLocation) -> Result<Self> {
        let root_directory = match location {
            BackupLocation::Directory(path) => Some(path.clone()),
            BackupLocation::S3(_) => None,
        };
        Ok(Self { store: location.open_store()?, root_directory })
    }

    /// Uses the whole of `store`.
    pub fn new(store: Arc<dyn ObjectStore>) -> Self {
        Self { store, root_directory: None }
    }

    /// Returns the path and the length of every file below `prefix`, also of the temporary ones, or fails.
    async fn list_files(&self, prefix: String) -> Result<Vec<(String, u64)>> {
        if let Some(root) = self.root_directory.clone() {
            return run_blocking(move || directory::list_files(&root, &prefix)).await;
        }
        let listing = self.store.list(Some(&prefix.into()));
        let files = listing.map_ok(|meta| (meta.location.into(), meta.size));
        files.try_collect().await.map_err(convert_storage_error)
    }

    /// Makes the visible names and deletions directly below `prefixes` durable. In a bucket they are.
    pub(crate) async fn sync_prefixes(&self, prefixes: Vec<String>) -> Result<()> {
        let Some(root) = self.root_directory.clone() else { return Ok(()) };
        run_blocking(move || directory::sync_directories(&root, &prefixes)).await
    }

    /// Lists the files below `prefix`, also the temporary files of a directory's puts.
    pub(crate) async fn list_all_paths(&self, prefix: &str) -> Result<Vec<String>> {
        Ok(self.list_files(prefix.to_owned()).await?.into_iter().map(|(path, _)| path).collect())
    }

    pub(crate) fn has_temporary_files(&self) -> bool {
        self.root_directory.is_some()
    }

    /// Lists the complete files below `prefix`.
    pub(crate) async fn list_paths(&self, prefix: &str) -> Result<Vec<String>> {
        let mut paths = self.list_all_paths(prefix).await?;
        paths.retain(|path| !is_temporary_file(path));
        Ok(paths)
    }

    pub(crate) async fn delete_paths(&self, paths: Vec<String>) -> Result<()> {
        if let Some(root) = self.root_directory.clone() {
            return run_blocking(move || directory::delete_files(&root, &paths)).await;
        }
        let paths = stream::iter(paths).map(|path| Ok(path.into())).boxed();
        self.store.delete_stream(paths).map(accept_absence).try_for_each(async |_| Ok(())).await
    }

    async fn create_file(&self, path: &str, content: Bytes) -> object_store::Result<()> {
        let (path, priority) = (Path::from(path), UploadPriority::Normal);
        run_put(|| create_object(&*self.store, &path, content.clone(), priority)).await
    }

    pub(crate) async fn read_file(&self, path: &str) -> Result<Option<Bytes>> {
        read_whole(&*self.store, &path.into()).await
    }

    /// Stores a version byte, `value` and a digest. Returns `false` if `path` has another record.
    pub(crate) async fn create_record(&self, path: &str, value: &impl Serialize) -> Result<bool> {
        match self.create_file(path, encode_record(value)).await {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            result => result.map(|()| true).map_err(convert_storage_error),
        }
    }

    pub(crate) async fn overwrite_record(&self, path: &str, value: &impl Serialize) -> Result<()> {
        let (path, payload) = (Path::from(path), PutPayload::from(encode_record(value)));
        let result = run_put(|| self.store.put(&path, payload.clone())).await;
        result.map(drop).map_err(convert_storage_error)
    }

    pub(crate) async fn read_record<T: DeserializeOwned>(&self, path: &str) -> Result<Option<T>> {
        let content = self.read_file(path).await?.filter(|content| !content.is_empty());
        content.map(|content| decode_record(path, &content)).transpose()
    }

    /// Stores `content` under a name that no other writer uses.
    pub(crate) async fn create_unique(&self, path: &str, content: Bytes) -> Result<()> {
        self.create_file(path, content).await.map_err(convert_storage_error)
    }

    /// Stores a blob of the point `sequence`, and returns its name.
    pub(crate) async fn write_blob(&self, sequence: u64, content: Vec<u8>) -> Result<String> {
        let (id, digest) = (rand::random::<u64>(), Digest::hash_bytes(&content));
        let name = format!("states/{sequence:016x}-{id:016x}-{digest}");
        self.create_unique(&name, content.into()).await?;
        Ok(name)
    }

    pub(crate) async fn read_blob(&self, name: &str) -> Result<Bytes> {
        let content = self.read_file(name).await?;
        let is_intact = |content: &Bytes| name.ends_with(&Digest::hash_bytes(content).to_string());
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
        if entry.is_empty()
            && let Some(other) = point.shards.iter().find(|other| !other.is_empty())
        {
            return build_empty_state(&self.read_base_and_state(other).await?.1).await;
        }
        Ok(self.read_base_and_state(entry).await?.1)
    }

    /// Returns the newest intact state of the shard `shard_id`, unless that is in `point` or an earlier one.
    pub async fn read_later_state(
        &self,
        point: &RestorePoint,
        shard_id: u32,
    ) -> Result<Option<Bytes>> {
        let is_later = |other: &RestorePoint| other.sequence > point.sequence;
        let mut candidate = self.find_point(u64::MAX).await?.filter(is_later);
        let mut damaged_names = BTreeSet::new();
        while let Some(later) = candidate {
            match self.read_state(&later, shard_id).await {
                Err(error) if error.kind == ErrorKind::Corrupt => {
                    let (mut points, _) = self.read_all_points().await?;
                    // Otherwise a running backup has expired the point meanwhile.
                    if points.contains(&later) {
                        tracing::warn!(%error, "using the volume names of an earlier restore point");
                        points.retain(|it| it.sequence < later.sequence);
                    }
                    points.retain(is_later);
                    let search = self.find_intact_state(&points, shard_id, &mut damaged_names);
                    candidate = search.await?.cloned();
                }
                state => return state.map(Some),
            }
        }
        Ok(None)
    }

    /// Returns the names of the devices that were revoked at `point`.
    async fn read_revoked_devices(&self, point: &RestorePoint) -> Result<Vec<String>> {
        decode_value(&point.revocations, &self.read_blob(&point.revocations).await?)
    }

    /// Returns the devices in the lists that were stored for the damaged points of `search`.
    ///
    /// Such a point has one of those lists, or in release 0.4.0 that of the intact point before it.
    async fn read_unreferenced_revocations(&self, search: &PointSearch) -> Result<Vec<String>> {
        let mut devices = Vec::new();
        if search.damaged_paths.is_empty() {
            return Ok(devices);
        }
        let first_sequence = search.point.as_ref().map_or(0, |point| point.sequence) + 1;
        let sequences = first_sequence..=search.get_last_sequence();
        for name in self.list_paths("states").await? {
            if parse_blob_sequence(&name).is_some_and(|sequence| sequences.contains(&sequence)) {
                let content = self.read_blob(&name).await?;
                if !is_compressed_state(&content) {
                    devices.extend(decode_value::<Vec<String>>(&name, &content)?);
                }
            }
        }
        Ok(devices)
    }

    /// Returns the devices that were revoked at the newest restore point. If its record is damaged, those
    /// are all that it may have listed. With `allow_damaged`, it uses the newest point whose list is intact,
    /// and returns `None` if there is none.
    pub async fn read_newest_revocations(
        &self,
        allow_damaged: bool,
    ) -> Result<Option<Vec<String>>> {
        let mut time_ms = u64::MAX;
        loop {
            let search = self.search_points(time_ms).await?;
            if search.point.is_none() && time_ms < u64::MAX {
                return Ok(None);
            }
            let point = search.point.as_ref().ok_or_else(|| {
                error!(SnapshotNotFound, "the backup has no intact restore point")
            })?;
            let read_devices = async {
                let mut devices = BTreeSet::from_iter(self.read_revoked_devices(point).await?);
                match self.read_unreferenced_revocations(&search).await {
                    Err(error) if error.kind == ErrorKind::Corrupt && allow_damaged => {
                        tracing::warn!(%error, "using the revocations of an earlier restore point");
                    }
                    later_devices => devices.extend(later_devices?),
                }
                Ok::<_, Error>(Vec::from_iter(devices))
            };
            let error = match read_devices.await {
                Ok(devices) => return Ok(Some(devices)),
                Err(error) if error.kind == ErrorKind::Corrupt => error,
                Err(error) => return Err(error),
            };
            // A running backup may have expired the point meanwhile.
            if self.list_points().await?.contains_point(point) {
                if !allow_damaged || point.created_at_ms == 0 {
                    let advice = "--allow-damaged uses the revocations of an earlier point";
                    bail!(Corrupt, "{}; {advice}", error.message);
                }
                tracing::warn!(%error, "using the revocations of an earlier restore point");
                // The points of release 0.4.0 share an unchanged list.
                let (points, _) = self.read_all_points().await?;
                let sharing_points = points.iter().filter(|it| it.revocations == point.revocations);
                let times_ms = sharing_points.map(|it| it.created_at_ms);
                time_ms = times_ms.fold(point.created_at_ms, u64::min).max(1) - 1;
            }
        }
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

    /// Fails with `Corrupt` unless every state of `point` decodes, and each of its objects matches
    /// its hash. It skips the objects in `verified_objects`, and adds the others.
    pub async fn verify_point(
        &self,
        point: &RestorePoint,
        verified_objects: &mut BTreeSet<StoredObject>,
    ) -> Result<()> {
        self.read_revoked_devices(point).await?;
        self.verify_point_objects(point, verified_objects).await
    }

    /// Like [`Self::verify_point`], without the revocations.
    pub async fn verify_point_objects(
        &self,
        point: &RestorePoint,
        verified_objects: &mut BTreeSet<StoredObject>,
    ) -> Result<()> {
        let mut objects = self.read_point_objects(point).await?.referenced;
        objects.retain(|object| !verified_objects.contains(object));
        let limiter = &CopyLimiter::new(VERIFICATION_UNIT_COUNT);
        stream::iter(objects.iter().copied().map(Ok))
            .try_for_each_concurrent(READS_IN_FLIGHT, |object| async move {
                let _permit = limiter.admit_object(object).await;
                self.verify_object(object).await
            })
            .await?;
        verified_objects.append(&mut objects);
        Ok(())
    }

    async fn verify_object(&self, object: StoredObject) -> Result<()> {
        let path = get_object_path(object);
        let fault = match read_whole(&*self.store, &path.as_str().into()).await? {
            None => "is missing; to copy it again,",
            Some(content) => {
                if run_blocking(move || Ok(object.verify_content(&content).is_ok())).await? {
                    return Ok(());
                }
                "does not match its hash; to copy it again, delete it and"
            }
        };
        bail!(Corrupt, "{path} of the backup {fault} restart `lazypage backup run`")
    }

    /// Lists the whole objects of one shard, or of all.
    pub(crate) async fn list_objects(
        &self,
        shard_id: Option<u32>,
    ) -> Result<BTreeSet<StoredObject>> {
        let files = self.list_files(get_objects_prefix(shard_id)).await?;
        let objects = files.into_iter().filter_map(|(path, length)| {
            parse_object_path(&path).filter(|it| it.length == length && !is_temporary_file(&path))
        });
        Ok(objects.collect())
    }

    /// Stores `content`, unless the backup has a copy of `object` with the right length.
    pub(crate) async fn write_object(&self, object: StoredObject, content: Bytes) -> Result<()> {
        let (path, payload) = (get_object_path(object).into(), PutPayload::from(content));
        let put_object = async |mode: PutMode| {
            let mut options = PutOptions::from(mode);
            options.extensions.insert(UploadPriority::Low);
            run_put(|| self.store.put_opts(&path, payload.clone(), options.clone())).await.map(drop)
        };
        match put_object(PutMode::Create).await {
            Err(object_store::Error::AlreadyExists { .. }) => {}
            result => return result.map_err(convert_storage_error),
        }
        let ObjectMeta { size, e_tag, version, .. } =
            self.store.head(&path).await.map_err(convert_storage_error)?;
        if size == object.length {
            return Ok(());
        }
        let result = match put_object(PutMode::Update(UpdateVersion { e_tag, version })).await {
            // A directory has no conditional update. Its put renames a complete file.
            Err(object_store::Error::NotImplemented { .. }) => put_object(PutMode::Overwrite).await,
            result => result,
        };
        result.map_err(convert_storage_error)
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

#[cfg(test)]
mod tests {
    use lazypage_store::testing::{S3Fault, S3Mock};

    use super::*;

    const CONTENT: Bytes = Bytes::from_static(b"content");

    fn build_object() -> StoredObject {
        StoredObject::from_content(ObjectId { shard: 0, term: 1, sequence: 2 }, &CONTENT)
    }

    async fn assert_object_is_intact(repository: &Repository, stored_content: Option<&str>) {
        let object = build_object();
        let listed_objects = repository.list_objects(None).await.unwrap();
        assert_eq!(listed_objects, [object].into(), "stored_content {stored_content:?}");
        assert_eq!(repository.read_object(object, 0..object.length).await, Ok(Some(CONTENT)));
    }

    #[tokio::test]
    async fn interrupted_put_does_not_replace_the_copy_of_another_writer() {
        for stored_content in [None, Some(""), Some("cont")] {
            let (mock, object) = (S3Mock::start(), build_object());
            let repository =
                Repository::open(&BackupLocation::S3(mock.get_config().into())).unwrap();
            let key = format!("prefix/{}", get_object_path(object));
            mock.lock_state().objects.extend(stored_content.map(|content| (key, content.into())));
            mock.set_fault(Some(S3Fault::InterruptOnePut));
            repository.write_object(object, CONTENT).await.unwrap_err();

            repository.write_object(object, CONTENT).await.unwrap();
            mock.lock_state().close_interrupted_put();
            assert_object_is_intact(&repository, stored_content).await;
        }
    }

    #[tokio::test]
    async fn put_is_repeated_after_the_deletion_of_its_temporary_file() {
        for (kind, expected_count) in
            [(io::ErrorKind::NotFound, 2), (io::ErrorKind::StorageFull, 1)]
        {
            let attempt_count = std::cell::Cell::new(0);
            let put = async || {
                attempt_count.set(attempt_count.get() + 1);
                Err::<(), _>(object_store::Error::Generic {
                    store: "test",
                    source: io::Error::from(kind).into(),
                })
            };
            run_put(put).await.unwrap_err();
            assert_eq!(attempt_count.get(), expected_count);
        }
    }

    #[tokio::test]
    async fn truncated_file_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let repository =
            Repository::open(&BackupLocation::Directory(directory.path().into())).unwrap();
        repository.write_object(build_object(), "cont".into()).await.unwrap();
        repository.write_object(build_object(), CONTENT).await.unwrap();
        assert_object_is_intact(&repository, Some("cont")).await;
    }
}
