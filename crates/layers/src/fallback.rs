//! A second source of objects: the backup of a restored cluster, until its objects are copied.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use futures::future::BoxFuture;

use crate::{LayerStore, Result, StoredObject};

/// Holds objects that the node's own storage lacks.
pub trait FallbackStorage: Send + Sync {
    /// Returns whether the cluster is known to have a backup to read from. It makes no request.
    fn is_known(&self) -> bool;
    /// Returns whether the cluster has a backup to read from.
    fn find_backup(&self) -> BoxFuture<'_, Result<bool>>;
    /// Returns `None` if there is no backup, or if it lacks `object`.
    fn read_range(
        &self,
        object: StoredObject,
        range: Range<u64>,
    ) -> BoxFuture<'_, Result<Option<Bytes>>>;
    /// Returns those of `objects` that a listing of the backup has.
    fn select_stored(&self, objects: Vec<StoredObject>)
    -> BoxFuture<'_, Result<Vec<StoredObject>>>;
}

impl LayerStore {
    /// Lets reads that fail in the node's own storage try `fallback`. Only the first call has an effect.
    pub fn set_fallback(&self, fallback: Arc<dyn FallbackStorage>) {
        self.blocks.fallback.get_or_init(|| fallback);
    }

    /// Returns the argument of [`Self::set_fallback`].
    pub fn get_fallback(&self) -> Option<&dyn FallbackStorage> {
        self.blocks.fallback.get().map(|fallback| &**fallback)
    }

    /// Returns `range` of `object`, unverified. It neither uses nor fills the caches.
    pub async fn read_uncached(&self, object: StoredObject, range: Range<u64>) -> Result<Bytes> {
        self.blocks.fetch_range(object, range).await
    }
}
