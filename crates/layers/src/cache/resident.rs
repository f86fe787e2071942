//! Refills the block cache after a restart.
//!
//! The node keeps a file with the names of its cached blocks, and fetches those blocks again when it
//! starts. The file holds no content, so a stale or damaged one costs only requests.
//! See `journal/decisions/cold-start.md`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, stream};
use lazypage_core::PageSet;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::BlockCache;
use crate::format::{append_checksum, encode_value, take_value, verify_checksum};
use crate::{Extent, LayerError, LayerStore, ObjectId};

const FILE_NAME: &str = "resident-blocks";
const FILE_VERSION: u8 = 1;
const SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// The blocks that are requested together.
const BATCH_BLOCK_COUNT: usize = 16;
const OBJECTS_IN_FLIGHT: usize = 4;
/// More page lookups in one [`RETRY_DELAY`] pause the refill.
const MAX_IDLE_LOOKUP_COUNT: u64 = 250;
/// The pause while the node is busy or object storage is down.
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Default, Serialize, Deserialize)]
struct ResidentObject {
    /// The end of the last cached block, which is that of the object if the block is partial.
    end_offset: u64,
    block_indexes: PageSet,
}

#[derive(Serialize, Deserialize)]
struct ResidentList {
    version: u8,
    block_bytes: u64,
    objects: BTreeMap<ObjectId, ResidentObject>,
}

impl ResidentList {
    fn capture(cache: &BlockCache) -> Self {
        let (block_bytes, mut objects) = (cache.options.block_bytes, BTreeMap::new());
        for (key, block) in cache.memory.iter() {
            let object: &mut ResidentObject = objects.entry(key.object).or_default();
            object.end_offset = object.end_offset.max(key.index * block_bytes + block.len() as u64);
            object.block_indexes.insert(key.index as u32);
        }
        Self { version: FILE_VERSION, block_bytes, objects }
    }

    /// Returns `None` if the file is absent, damaged or of another version.
    fn read_file(path: &Path) -> Option<Self> {
        let payload = verify_checksum(std::fs::read(path).ok()?.into()).ok()?;
        take_value(&mut &payload[..]).ok().filter(|list: &Self| list.version == FILE_VERSION)
    }

    /// Needs no fsync: the checksum detects a torn file.
    fn write_file(&self, path: &Path) {
        let temporary_path = path.with_extension("tmp");
        let result = std::fs::write(&temporary_path, append_checksum(encode_value(self)));
        if let Err(error) = result.and_then(|()| std::fs::rename(&temporary_path, path)) {
            tracing::warn!(path = %path.display(), %error, "cannot save the list of cached blocks");
        }
    }

    fn iter_extents(&self) -> impl Iterator<Item = Extent> {
        // Newer objects hold the pages that were written last.
        self.objects.iter().rev().flat_map(move |(&object, resident)| {
            resident.block_indexes.iter().map(move |index| {
                let offset = u64::from(index) * self.block_bytes;
                Extent { object, object_length: resident.end_offset, offset, length: 1 }
            })
        })
    }
}

/// Saves the list when the node stops.
struct SaveGuard(Arc<BlockCache>, PathBuf);

impl Drop for SaveGuard {
    fn drop(&mut self) {
        ResidentList::capture(&self.0).write_file(&self.1);
    }
}

impl LayerStore {
    /// Fetches the blocks that the previous process had cached, and then keeps their list up to
    /// date until it is dropped. Without a `disk_directory`, it returns at once.
    #[allow(clippy::disallowed_methods, reason = "the simulation has no disk directory")]
    pub async fn run_cache_persistence(&self) {
        let options = self.blocks.get_options();
        let Some(path) = options.disk_directory.as_ref().map(|it| it.join(FILE_NAME)) else {
            return;
        };
        if let Some(list) = ResidentList::read_file(&path)
            && list.block_bytes == options.block_bytes
        {
            self.refill_cache(list.iter_extents().collect()).await;
            let byte_count = self.blocks.memory.weight();
            tracing::info!(byte_count, "the cache is refilled");
        }
        let _guard = SaveGuard(self.blocks.clone(), path.clone());
        let mut saved_statistics = self.blocks.get_statistics();
        loop {
            sleep(SAVE_INTERVAL).await;
            let statistics = self.blocks.get_statistics();
            if std::mem::replace(&mut saved_statistics, statistics) != statistics {
                let guard = SaveGuard(self.blocks.clone(), path.clone());
                _ = tokio::task::spawn_blocking(move || drop(guard)).await;
            }
        }
    }

    /// Stops when the cache is full, so that it evicts nothing that requests have read. It pauses
    /// while requests read pages, because it would compete with them for blocks they may not need.
    async fn refill_cache(&self, extents: Vec<Extent>) {
        let is_paused = AtomicBool::new(false);
        let follow_requests = async {
            loop {
                let lookup_count = self.get_statistics().page_lookups;
                sleep(RETRY_DELAY).await;
                let recent_count = self.get_statistics().page_lookups - lookup_count;
                is_paused.store(recent_count > MAX_IDLE_LOOKUP_COUNT, Relaxed);
            }
        };
        let objects = extents.chunk_by(|left, right| left.object == right.object);
        let refill = stream::iter(objects)
            .for_each_concurrent(OBJECTS_IN_FLIGHT, |it| self.refill_object(it, &is_paused));
        tokio::select! {
            biased;
            () = follow_requests => {}
            () = refill => {}
        }
    }

    async fn refill_object(&self, extents: &[Extent], is_paused: &AtomicBool) {
        let (memory, mut batches) =
            (&self.blocks.memory, extents.chunks(BATCH_BLOCK_COUNT).peekable());
        while let Some(batch) = batches.peek()
            && memory.weight() < memory.capacity() / 16 * 15
        {
            if is_paused.load(Relaxed) {
                sleep(RETRY_DELAY).await;
                continue;
            }
            match self.blocks.read_extents(batch).await {
                Ok(_) => _ = batches.next(),
                Err(LayerError::Storage(_)) => sleep(RETRY_DELAY).await,
                // Compaction has replaced the object.
                Err(_) => return,
            }
        }
    }
}
