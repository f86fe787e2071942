//! An in-memory object store that is slow, fails or is down on request.

use std::{fmt, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, memory::InMemory,
    path::Path,
};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};

#[derive(Debug)]
struct Faults {
    failure_probability: f64,
    max_delay: Duration,
    rng: StdRng,
}

#[derive(Clone, Debug)]
pub struct FaultyStore {
    /// The content, without faults.
    pub objects: Arc<InMemory>,
    faults: Arc<Mutex<Faults>>,
}

impl FaultyStore {
    pub fn new(seed: u64) -> Self {
        let rng = StdRng::seed_from_u64(seed);
        let faults = Faults { failure_probability: 0.0, max_delay: Duration::ZERO, rng };
        Self { objects: Arc::default(), faults: Arc::new(Mutex::new(faults)) }
    }

    pub fn set_faults(&self, failure_probability: f64, max_delay: Duration) {
        let mut faults = self.faults.lock();
        (faults.failure_probability, faults.max_delay) = (failure_probability, max_delay);
    }

    /// Lists the objects under `prefix`.
    pub async fn list_objects(&self, prefix: &str) -> Vec<ObjectMeta> {
        self.objects.list(Some(&prefix.into())).try_collect().await.unwrap()
    }

    /// Returns the size of all layer objects.
    pub async fn count_layer_bytes(&self) -> u64 {
        self.list_objects("layers").await.iter().map(|meta| meta.size).sum()
    }

    async fn inject_fault(&self) -> Result<()> {
        let (delay, is_failure) = {
            let Faults { failure_probability, max_delay, rng } = &mut *self.faults.lock();
            (rng.random_range(Duration::ZERO..=*max_delay), rng.random_bool(*failure_probability))
        };
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let error = object_store::Error::Generic { store: "test", source: "injected fault".into() };
        if is_failure { Err(error) } else { Ok(()) }
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FaultyStore")
    }
}

#[async_trait]
impl ObjectStore for FaultyStore {
    /// The upload outlives a cancelled caller, and its reply may be lost.
    async fn put_opts(&self, path: &Path, payload: PutPayload, _: PutOptions) -> Result<PutResult> {
        let (store, path) = (self.clone(), path.clone());
        let upload = tokio::spawn(async move {
            store.inject_fault().await?;
            let result = store.objects.put_opts(&path, payload, PutMode::Create.into()).await;
            let result = result.expect("an object name is never reused");
            store.inject_fault().await.and(Ok(result))
        });
        upload.await.unwrap()
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.inject_fault().await?;
        self.objects.get_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        let delay_path = move |path| {
            let store = store.clone();
            async move { store.inject_fault().await.and(path) }
        };
        self.objects.delete_stream(paths.map(delay_path).buffered(16).boxed())
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (store, prefix) = (self.clone(), prefix.cloned());
        let listing =
            async move { store.inject_fault().await.map(|()| store.objects.list(prefix.as_ref())) };
        futures::stream::once(listing).try_flatten().boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, options).await
    }
}
