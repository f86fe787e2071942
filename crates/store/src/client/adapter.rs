//! The `ObjectStore` trait on top of [`StoreClient`].

use std::collections::BTreeSet;

use async_trait::async_trait;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use lazypage_core::error;
use object_store::path::Path;
use object_store::{
    CopyMode, CopyOptions, Error, GetOptions, GetRange, GetResult, GetResultPayload, ListResult,
    MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions,
    PutOptions, PutPayload, PutResult, Result,
};

use super::StoreClient;
use crate::protocol::{ByteRange, MAX_BATCH_LENGTH, ObjectInfo};

const STORE_NAME: &str = "lazypage store";

fn convert_error(cause: impl std::error::Error + Send + Sync + 'static) -> Error {
    Error::Generic { store: STORE_NAME, source: Box::new(cause) }
}

fn build_unsupported_error(operation: &str) -> Error {
    Error::NotImplemented { operation: operation.to_owned(), implementer: STORE_NAME.to_owned() }
}

fn convert_info(info: ObjectInfo) -> Result<ObjectMeta> {
    Ok(ObjectMeta {
        location: Path::parse(info.key)?,
        last_modified: chrono::DateTime::from_timestamp_millis(info.creation_unix_ms)
            .unwrap_or_default(),
        size: info.size,
        e_tag: Some(format!("{:032x}", info.checksum)),
        version: None,
    })
}

#[async_trait]
impl ObjectStore for StoreClient {
    async fn put_opts(
        &self,
        location: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        // No mode overwrites an object, and both accept a repetition with the same content.
        if matches!(options.mode, PutMode::Update(_)) || !options.attributes.is_empty() {
            return Err(build_unsupported_error("an update, or a put with attributes"));
        }
        let priority = options.extensions.get().copied().unwrap_or_default();
        let stored =
            self.put_object(location.as_ref(), payload, priority).await.map_err(convert_error)?;
        let info = stored.ok_or_else(|| Error::AlreadyExists {
            path: location.to_string(),
            source: "objects are immutable, and this one has other content".into(),
        })?;
        Ok(PutResult {
            e_tag: convert_info(info)?.e_tag,
            version: None,
            extensions: Default::default(),
        })
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(build_unsupported_error("a multipart put"))
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        let byte_range = match options.range.clone() {
            _ if options.head => ByteRange::Bounded(0..0),
            None => ByteRange::Bounded(0..u64::MAX),
            Some(GetRange::Bounded(range)) => ByteRange::Bounded(range),
            Some(GetRange::Offset(start)) => ByteRange::Bounded(start..u64::MAX),
            Some(GetRange::Suffix(length)) => ByteRange::Suffix(length),
        };
        let absence_rule = options.extensions.get().copied().unwrap_or_default();
        let found = self.get_object(location.as_ref(), byte_range.clone(), absence_rule).await;
        let found = found.map_err(convert_error)?;
        let (info, content) = found.ok_or_else(|| Error::NotFound {
            path: location.to_string(),
            source: "no store has it".into(),
        })?;
        if let Some(range) = &options.range {
            range.as_range(info.size).map_err(convert_error)?;
        }
        let range = byte_range.resolve_range(info.size);
        if content.len() as u64 != range.end - range.start {
            return Err(convert_error(error!(
                Corrupt,
                "received {} bytes for range {range:?}",
                content.len()
            )));
        }
        let meta = convert_info(info)?;
        options.check_preconditions(&meta)?;
        let payload = GetResultPayload::Stream(stream::iter([Ok(content)]).boxed());
        Ok(GetResult {
            payload,
            meta,
            range,
            attributes: Default::default(),
            extensions: Default::default(),
        })
    }

    fn delete_stream(
        &self,
        locations: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let client = self.clone();
        let delete_batch = move |batch: Vec<Result<Path>>| {
            let client = client.clone();
            async move {
                let keys = batch.iter().flatten().map(Path::to_string).collect();
                let result = client.delete_objects(keys).await;
                let convert_result = move |location: Result<Path>| {
                    location.and_then(|location| {
                        result.clone().map(|()| location).map_err(convert_error)
                    })
                };
                stream::iter(batch).map(convert_result)
            }
        };
        locations.ready_chunks(MAX_BATCH_LENGTH).then(delete_batch).flatten().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_with_offset(prefix, &Path::default())
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let prefix = prefix.filter(|prefix| !prefix.as_ref().is_empty());
        let prefix = prefix.map(|prefix| format!("{prefix}/")).unwrap_or_default();
        let client = self.clone();
        let list_next_page = move |after: Option<String>| {
            let (client, prefix) = (client.clone(), prefix.clone());
            async move {
                let Some(after) = after else { return Result::<_>::Ok(None) };
                let (page, has_more) =
                    client.list_page(&prefix, &after).await.map_err(convert_error)?;
                let next_after = page.last().filter(|_| has_more).map(|info| info.key.clone());
                Ok(Some((stream::iter(page).map(convert_info), next_after)))
            }
        };
        stream::try_unfold(Some(offset.to_string()), list_next_page).try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let depth = prefix.map_or(0, |prefix| prefix.parts().count()) + 1;
        let (mut common_prefixes, mut objects) = (BTreeSet::new(), Vec::new());
        let mut listing = self.list(prefix);
        while let Some(meta) = listing.try_next().await? {
            if meta.location.parts().count() > depth {
                common_prefixes.insert(Path::from_iter(meta.location.parts().take(depth)));
            } else {
                objects.push(meta);
            }
        }
        Ok(ListResult {
            common_prefixes: Vec::from_iter(common_prefixes),
            objects,
            extensions: Default::default(),
        })
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        if options.mode != CopyMode::Overwrite {
            return Err(build_unsupported_error("a conditional copy"));
        }
        let content = self.get(from).await?.bytes().await?;
        self.put(to, content.into()).await.map(drop)
    }
}
