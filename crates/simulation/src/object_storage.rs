//! Object storage in memory, with delays, errors and writes that take effect after their error.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use parking_lot::Mutex;
use rand::{random_bool, random_range};
use tokio::time::sleep;

/// The faults of every request.
#[derive(Clone, Copy, Debug, Default)]
pub struct StorageConditions {
    pub max_delay: Duration,
    pub error_probability: f64,
}

/// Clones share the objects and the conditions.
#[derive(Clone, Debug, Default)]
pub struct FaultyStorage {
    objects: Arc<InMemory>,
    pub conditions: Arc<Mutex<StorageConditions>>,
}

fn build_error(message: &'static str) -> object_store::Error {
    object_store::Error::Generic { store: "simulation", source: message.into() }
}

impl FaultyStorage {
    async fn inject_faults(self) -> Result<()> {
        let conditions = *self.conditions.lock();
        sleep(random_range(Duration::ZERO..=conditions.max_delay)).await;
        match random_bool(conditions.error_probability) {
            true => Err(build_error("injected error")),
            false => Ok(()),
        }
    }

    /// Runs `write` in its own task, so that it may complete after an error or the caller's crash.
    async fn run_write<T: Send + 'static>(
        self,
        write: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        tokio::spawn(async move {
            match self.inject_faults().await {
                Ok(()) => drop(sender.send(write.await)),
                Err(error) => {
                    drop(sender.send(Err(error)));
                    if random_bool(0.5) {
                        sleep(Duration::from_millis(random_range(0..3000))).await;
                        drop(write.await);
                    }
                }
            }
        });
        receiver.await.expect("the task replies")
    }
}

impl fmt::Display for FaultyStorage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FaultyStorage")
    }
}

#[async_trait]
impl ObjectStore for FaultyStorage {
    async fn put_opts(
        &self,
        path: &Path,
        data: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let (objects, path) = (self.objects.clone(), path.clone());
        self.clone().run_write(async move { objects.put_opts(&path, data, options).await }).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.clone().inject_faults().await?;
        self.objects.get_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let storage = self.clone();
        let delete_object = move |path: Result<Path>| {
            let objects = storage.objects.clone();
            storage.clone().run_write(async move {
                let path = path?;
                objects.delete(&path).await.map(|()| path)
            })
        };
        paths.map(delete_object).buffered(8).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (objects, prefix) = (self.objects.clone(), prefix.cloned());
        let listing = self.clone().inject_faults().map_ok(move |()| objects.list(prefix.as_ref()));
        listing.boxed().try_flatten_stream().boxed()
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        panic!("shards do not use multipart uploads")
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        panic!("shards do not list with a delimiter")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        panic!("shards do not copy objects")
    }
}
