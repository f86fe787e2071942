//! Creating an object without overwriting one, and objects that hold plain bytes.

use bytes::Bytes;
use lazypage_core::UploadPriority;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, PutOptions, path::Path};

use crate::{Extent, LayerStore, ObjectNamer, Result};

/// Stores `content` at `path`. Fails with `AlreadyExists` only if `path` has other content.
///
/// A retry after a lost reply finds the object of its own first attempt, so the content decides.
pub async fn create_object(
    store: &dyn ObjectStore,
    path: &Path,
    content: Bytes,
    priority: UploadPriority,
) -> object_store::Result<()> {
    let mut options = PutOptions::from(PutMode::Create);
    options.extensions.insert(priority);
    match store.put_opts(path, content.clone().into(), options).await {
        Err(error @ object_store::Error::AlreadyExists { .. }) => {
            let stored_content = store.get(path).await?.bytes().await?;
            if stored_content == content { Ok(()) } else { Err(error) }
        }
        result => result.map(drop),
    }
}

impl LayerStore {
    /// Stores `content` durably as one object. It has no checksum: the caller verifies it.
    pub async fn write_plain_object(
        &self,
        content: Bytes,
        namer: &dyn ObjectNamer,
    ) -> Result<Extent> {
        let id = namer.allocate_object_id();
        Ok(self.blocks.write_object(id, content, UploadPriority::Normal).await?.to_extent())
    }

    /// Returns the unverified bytes of each extent.
    pub async fn read_plain_extents(&self, extents: &[Extent]) -> Result<Vec<Bytes>> {
        self.blocks.read_extents(extents).await
    }
}
