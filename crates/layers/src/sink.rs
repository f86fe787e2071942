//! Packs the blobs of any number of layers into objects, and uploads them in bounded memory.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use lazypage_core::UploadPriority;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::cache::BlockCache;
use crate::compaction::throttle::Throttle;
use crate::{Extent, Layer, LayerError, LayerStore, ObjectId, ObjectNamer, Result, StoredObject};

const MAX_CONCURRENT_UPLOADS: usize = 3;

pub(crate) struct ObjectSink<'a> {
    cache: Arc<BlockCache>,
    throttle: Arc<Throttle>,
    namer: &'a dyn ObjectNamer,
    object: Option<ObjectId>,
    buffer: Vec<u8>,
    uploads: JoinSet<Result<StoredObject>>,
    stored_objects: HashMap<ObjectId, StoredObject>,
    /// The write rate limit in bytes a second, and the earliest start of the next object.
    rate_limit: Option<(u64, Instant)>,
    priority: UploadPriority,
}

/// All objects of a sink, once they are durable.
pub(crate) struct StoredObjects(HashMap<ObjectId, StoredObject>);

impl<'a> ObjectSink<'a> {
    pub fn new(store: &LayerStore, namer: &'a dyn ObjectNamer) -> Self {
        Self {
            cache: store.blocks.clone(),
            throttle: store.throttle.clone(),
            namer,
            object: None,
            buffer: Vec::new(),
            uploads: JoinSet::new(),
            stored_objects: HashMap::new(),
            rate_limit: None,
            priority: UploadPriority::Normal,
        }
    }

    pub fn with_rate_limit(mut self, bytes_per_second: Option<u64>) -> Self {
        self.rate_limit = bytes_per_second.map(|rate| (rate.max(1), Instant::now()));
        self
    }

    pub fn with_priority(self, priority: UploadPriority) -> Self {
        Self { priority, ..self }
    }

    /// Lets other tasks run. Work of `Low` priority also waits for its share of a busy node.
    pub async fn yield_processor(&self) {
        tokio::task::yield_now().await;
        if self.priority == UploadPriority::Low {
            self.throttle.wait_for_slice().await;
        }
    }

    /// Appends `bytes` to one object. The extent's `object_length` and `content_hash` are not yet set.
    pub async fn append_bytes(&mut self, bytes: &[u8]) -> Result<Extent> {
        if self.buffer.len() as u64 >= self.cache.get_options().target_object_bytes {
            let length = self.buffer.len();
            self.start_upload().await?;
            self.buffer.reserve(length + length / 16);
            if let Some((rate, deadline)) = &mut self.rate_limit {
                let duration = Duration::from_secs_f64(length as f64 / *rate as f64);
                *deadline = (*deadline + duration).max(Instant::now());
                tokio::time::sleep_until(*deadline).await;
            }
        }
        let object = *self.object.get_or_insert_with(|| self.namer.allocate_object_id());
        let offset = self.buffer.len() as u64;
        self.buffer.extend_from_slice(bytes);
        let (length, content_hash) = (bytes.len() as u64, Default::default());
        Ok(Extent { object, object_length: 0, offset, length, content_hash })
    }

    /// Uploads the last object and waits for all uploads.
    pub async fn finish_uploads(mut self) -> Result<StoredObjects> {
        self.start_upload().await?;
        self.wait_for_uploads(0).await?;
        Ok(StoredObjects(self.stored_objects))
    }

    async fn start_upload(&mut self) -> Result<()> {
        let Some(object) = self.object.take() else { return Ok(()) };
        self.wait_for_uploads(MAX_CONCURRENT_UPLOADS - 1).await?;
        let (cache, data) = (self.cache.clone(), std::mem::take(&mut self.buffer));
        let priority = self.priority;
        self.uploads.spawn(async move { cache.write_object(object, data.into(), priority).await });
        Ok(())
    }

    async fn wait_for_uploads(&mut self, remaining_count: usize) -> Result<()> {
        while self.uploads.len() > remaining_count
            && let Some(result) = self.uploads.join_next().await
        {
            let object = result.map_err(LayerError::storage)??;
            self.stored_objects.insert(object.id, object);
        }
        Ok(())
    }
}

impl StoredObjects {
    /// Sets `object_length` and `content_hash` in the extents of `layer` that the sink wrote.
    pub fn complete_layer(&self, layer: &mut Layer) {
        for (_, extent) in Arc::make_mut(&mut layer.extents) {
            if let Some(object) = self.0.get(&extent.object) {
                (extent.object_length, extent.content_hash) = (object.length, object.content_hash);
            }
        }
    }
}
