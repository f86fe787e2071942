//! An object store in memory that injects faults, for tests and the simulation.
//!
//! Any request may be delayed or fail. A write outlives its caller, may lose its reply, and may
//! take effect after it has returned an error. Each object must be created conditionally.

use std::{fmt, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream::BoxStream};
use object_store::{
    CopyOptions, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    memory::InMemory, path::Path,
};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::time::sleep;

/// How long after its error a write may still take effect.
const MAX_LATE_WRITE_DELAY: Duration = Duration::from_secs(3);

#[derive(Debug)]
struct Faults {
    error_probability: f64,
    max_delay: Duration,
    /// Puts of names with this prefix fail without effect.
    refused_prefix: Option<&'static str>,
    layer_capacity_bytes: Option<u64>,
    rng: StdRng,
}

/// Clones share the objects and the faults.
#[derive(Clone, Debug)]
pub struct FaultyStore {
    /// The content, without faults.
    pub objects: Arc<InMemory>,
    faults: Arc<Mutex<Faults>>,
}

impl FaultyStore {
    /// Creates an empty store, which has no faults until [`Self::set_faults`].
    pub fn new(seed: u64) -> Self {
        let rng = StdRng::seed_from_u64(seed);
        let faults = Faults {
            error_probability: 0.0,
            max_delay: Duration::ZERO,
            refused_prefix: None,
            layer_capacity_bytes: None,
            rng,
        };
        Self { objects: Arc::default(), faults: Arc::new(Mutex::new(faults)) }
    }

    /// Sets the faults of each request, and of each reply to a write.
    pub fn set_faults(&self, error_probability: f64, max_delay: Duration) {
        let mut faults = self.faults.lock();
        (faults.error_probability, faults.max_delay) = (error_probability, max_delay);
    }

    /// Refuses the puts of all names with `prefix`, as a full disk does.
    pub fn set_refused_prefix(&self, prefix: Option<&'static str>) {
        self.faults.lock().refused_prefix = prefix;
    }

    /// Fails the put of a layer that exceeds `byte_count` in total. The first such layer is still
    /// stored, as on one of three stores.
    pub fn set_layer_capacity(&self, byte_count: Option<u64>) {
        self.faults.lock().layer_capacity_bytes = byte_count;
    }

    /// Returns whether some layer object contains `bytes`.
    pub async fn has_layer_with(&self, bytes: &[u8]) -> bool {
        for meta in self.list_objects("layers").await {
            let content = self.objects.get(&meta.location).and_then(GetResult::bytes).await;
            if content.is_ok_and(|it| it.windows(bytes.len()).any(|window| window == bytes)) {
                return true;
            }
        }
        false
    }

    /// Lists the objects under `prefix`, without faults.
    pub async fn list_objects(&self, prefix: &str) -> Vec<ObjectMeta> {
        self.objects.list(Some(&prefix.into())).try_collect().await.expect("a listing of memory")
    }

    /// Returns the size of all layer objects.
    pub async fn count_layer_bytes(&self) -> u64 {
        self.list_objects("layers").await.iter().map(|meta| meta.size).sum()
    }

    async fn inject_faults(self) -> Result<()> {
        let (delay, is_error) = {
            let Faults { error_probability, max_delay, rng, .. } = &mut *self.faults.lock();
            (rng.random_range(Duration::ZERO..=*max_delay), rng.random_bool(*error_probability))
        };
        if !delay.is_zero() {
            sleep(delay).await;
        }
        if is_error {
            return Err(object_store::Error::Generic {
                store: "test",
                source: "injected error".into(),
            });
        }
        Ok(())
    }

    /// Returns the delay after which a failed write takes effect, if it does.
    fn draw_late_write_delay(&self) -> Option<Duration> {
        let rng = &mut self.faults.lock().rng;
        rng.random_bool(0.5).then(|| rng.random_range(Duration::ZERO..MAX_LATE_WRITE_DELAY))
    }

    /// Runs `write` in its own task, so that it may complete after an error or the caller's crash.
    async fn run_write<T: Send + 'static>(
        self,
        write: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        tokio::spawn(async move {
            if let Err(error) = self.clone().inject_faults().await {
                drop(sender.send(Err(error)));
                if let Some(delay) = self.draw_late_write_delay() {
                    sleep(delay).await;
                    drop(write.await);
                }
            } else {
                let result = write.await;
                drop(sender.send(self.inject_faults().await.and(result)));
            }
        });
        receiver.await.expect("the task replies")
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FaultyStore")
    }
}

#[async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        path: &Path,
        data: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        assert_eq!(options.mode, PutMode::Create, "the put of {path} could overwrite an object");
        if self.faults.lock().refused_prefix.is_some_and(|it| path.as_ref().starts_with(it)) {
            return Err(object_store::Error::Generic { store: "test", source: "full".into() });
        }
        let capacity_bytes = self.faults.lock().layer_capacity_bytes;
        if let Some(capacity_bytes) =
            capacity_bytes.filter(|_| path.prefix_matches(&"layers".into()))
            && let used_bytes = self.count_layer_bytes().await
            && used_bytes + data.content_length() as u64 > capacity_bytes
        {
            if used_bytes < capacity_bytes {
                self.objects.put_opts(path, data, options).await?;
            }
            let source = "No space left on device".into();
            return Err(object_store::Error::Generic { store: "test", source });
        }
        let (objects, path) = (self.objects.clone(), path.clone());
        let create_object = async move {
            let result = objects.put_opts(&path, data, options).await;
            // Nodes race for a name only under `owners/`.
            assert!(result.is_ok() || path.prefix_matches(&"owners".into()), "{path} is reused");
            result
        };
        self.clone().run_write(create_object).await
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
