//! The S3 client: credentials, retries, and the differences between compatible servers.
//!
//! SeaweedFS stores an empty object if the connection ends between the headers and the body of a put.
//! lazypage stores no empty objects, so listings omit them, and a conditional put replaces them.

mod connector;
mod upload_window;

use std::error::Error as _;
use std::fmt;
use std::future::ready;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use lazypage_core::{UploadPriority, bail, error};
use object_store::aws::{AmazonS3, AmazonS3Builder, Checksum};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    BackoffConfig, ClientOptions, CopyOptions, Error, GetOptions, GetResult, ListResult,
    MultipartUpload, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode, PutMultipartOptions,
    PutOptions, PutPayload, PutResult, Result, RetryConfig, UpdateVersion,
};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use self::connector::{Connector, UploadTimeout};
use self::upload_window::UploadWindow;

/// A put to a remote bucket is sent this often, each time with a longer timeout.
const REMOTE_PUT_ATTEMPT_COUNT: u32 = 3;

const BACKOFF: BackoffConfig = BackoffConfig {
    init_backoff: Duration::from_millis(100),
    max_backoff: Duration::from_secs(3),
    // Each delay is random up to this multiple of the last. With 2, the mean would not grow.
    base: 3.0,
};

/// An S3 bucket. Nothing is taken from the environment or from an instance metadata service,
/// unless `use_credential_chain` is set.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct S3Config {
    /// For example `https://s3.eu-west-1.amazonaws.com`.
    pub endpoint: String,
    /// The region that requests are signed for.
    pub region: String,
    /// It must exist.
    pub bucket: String,
    /// Prepended to every object name. Each cluster needs a prefix or a bucket of its own.
    #[serde(default)]
    pub prefix: String,
    /// The public part of the credentials.
    #[serde(default)]
    pub access_key_id: String,
    /// The secret part of the credentials.
    #[serde(default)]
    pub secret_access_key: String,
    /// The third part of temporary credentials.
    pub session_token: Option<String>,
    /// In place of the three above, takes and renews credentials from the `AWS_*` environment
    /// variables, a web identity, the container or the instance metadata service.
    #[serde(default)]
    pub use_credential_chain: bool,
    /// For a server that refuses `If-None-Match` on a put. A put then checks for its name first,
    /// which does not exclude two clusters that start at the same moment
    /// (journal/decisions/storage-ownership.md).
    #[serde(default)]
    pub disable_conditional_put: bool,
    /// Permits an `http://` endpoint, which is unencrypted.
    #[serde(default)]
    pub allow_http: bool,
    /// Limits each HTTP request. A failed one is retried for twice as long.
    #[serde(default = "get_default_timeout", with = "humantime_serde")]
    pub timeout: Duration,
}

fn get_default_timeout() -> Duration {
    S3Config::DEFAULT_TIMEOUT
}

impl fmt::Debug for S3Config {
    /// Omits the credentials.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut output = formatter.debug_struct("S3Config");
        output.field("endpoint", &self.endpoint).field("bucket", &self.bucket);
        output.field("prefix", &self.prefix).finish_non_exhaustive()
    }
}

impl S3Config {
    /// The default of [`Self::timeout`].
    pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);

    fn check_settings(&self) -> lazypage_core::Result<()> {
        let Self { endpoint, access_key_id, secret_access_key, .. } = self;
        if self.region.is_empty() || self.bucket.is_empty() {
            bail!(InvalidArgument, "S3 needs a region and a bucket");
        }
        let has_keys = [access_key_id, secret_access_key].map(|key| !key.is_empty());
        if has_keys != [!self.use_credential_chain; 2]
            || (self.use_credential_chain && self.session_token.is_some())
        {
            bail!(
                InvalidArgument,
                "S3 needs either access_key_id and secret_access_key, or use_credential_chain"
            );
        }
        if !(endpoint.starts_with("https://") || self.allow_http && endpoint.starts_with("http://"))
        {
            bail!(
                InvalidArgument,
                "S3 endpoint {endpoint:?} must start with https://, or with http:// if allow_http is set"
            );
        }
        Ok(())
    }

    /// Twice the request timeout, so that a request that has timed out is tried once more.
    fn get_retry_timeout(&self) -> Duration {
        2 * self.timeout
    }

    fn configure_client(
        &self,
        read_environment: impl FnOnce() -> AmazonS3Builder,
        is_remote: bool,
    ) -> Result<AmazonS3Builder> {
        let mut builder = AmazonS3Builder::new();
        if self.use_credential_chain {
            // Only the credentials: the environment must not redirect requests or unsign them.
            let chain = read_environment().with_region(&self.region).with_bucket_name(&self.bucket);
            let chain = chain.with_http_connector(Connector { idle_timeout: None });
            builder = builder.with_credentials(chain.build()?.credentials().clone());
        } else {
            builder = builder.with_access_key_id(&self.access_key_id);
            builder = builder.with_secret_access_key(&self.secret_access_key);
        }
        if let Some(token) = &self.session_token {
            builder = builder.with_token(token);
        }
        let retry_timeout = self.get_retry_timeout();
        Ok(builder
            .with_http_connector(Connector { idle_timeout: is_remote.then_some(self.timeout) })
            .with_endpoint(&self.endpoint)
            .with_region(&self.region)
            .with_bucket_name(&self.bucket)
            .with_client_options(
                ClientOptions::new().with_allow_http(self.allow_http).with_timeout(self.timeout),
            )
            .with_retry(RetryConfig { backoff: BACKOFF, max_retries: usize::MAX, retry_timeout })
            // Not every server has `DeleteObjects`, and a sweep deletes few objects.
            .with_disable_bulk_delete(true))
    }
}

/// Creates the client of `config`. `read_environment` is called only for the credential chain.
pub(crate) fn open_bucket(
    config: &S3Config,
    read_environment: impl FnOnce() -> AmazonS3Builder,
) -> lazypage_core::Result<Arc<dyn ObjectStore>> {
    create_bucket_client(config, read_environment, false)
}

/// Opens a bucket behind a link of unknown speed, such as that of a backup.
///
/// [`S3Config::timeout`] limits only the silence during a read. The timeout of a put follows the measured
/// speed, and puts with [`UploadPriority::Low`] wait while the link is full.
pub fn open_remote_bucket(config: &S3Config) -> lazypage_core::Result<Arc<dyn ObjectStore>> {
    create_bucket_client(config, AmazonS3Builder::from_env, true)
}

fn create_bucket_client(
    config: &S3Config,
    read_environment: impl FnOnce() -> AmazonS3Builder,
    is_remote: bool,
) -> lazypage_core::Result<Arc<dyn ObjectStore>> {
    config.check_settings()?;
    let describe_error = |cause| error!(InvalidArgument, "the S3 settings are invalid: {cause}");
    let builder = config.configure_client(read_environment, is_remote).map_err(describe_error)?;
    let bucket = Bucket {
        client: builder.clone().build().map_err(describe_error)?,
        builder,
        checksum_client: OnceLock::new(),
        upload_window: is_remote.then(|| UploadWindow::new(config.timeout)),
        config: config.clone(),
    };
    Ok(Arc::new(PrefixStore::new(bucket, config.prefix.as_str())))
}

struct Bucket {
    client: AmazonS3,
    /// That of `client`.
    builder: AmazonS3Builder,
    /// Sends the puts once the bucket has demanded a checksum. Some servers refuse that header.
    checksum_client: OnceLock<AmazonS3>,
    /// Present if the bucket is remote.
    upload_window: Option<UploadWindow>,
    config: S3Config,
}

impl fmt::Debug for Bucket {
    /// Omits the credentials.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.config, formatter)
    }
}

impl fmt::Display for Bucket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&self.client, formatter)
    }
}

/// A missing bucket also has status 404, but says nothing about whether an object is lost.
fn convert_missing_bucket(error: Error) -> Error {
    match error {
        Error::NotFound { source, .. } if source.to_string().contains("NoSuchBucket") => {
            Error::Generic { store: "S3", source }
        }
        error => error,
    }
}

/// Returns whether a request may have arrived although no reply did.
fn is_reply_lost(error: &Error) -> bool {
    let mut causes = std::iter::successors(error.source(), |&cause| cause.source());
    let http_error = causes.find_map(|cause| cause.downcast_ref::<HttpError>());
    http_error
        .is_some_and(|it| matches!(it.kind(), HttpErrorKind::Timeout | HttpErrorKind::Interrupted))
}

/// Returns whether a bucket with Object Lock has refused a put without a checksum.
fn is_checksum_required(error: &Error) -> bool {
    let message = error.to_string().to_ascii_lowercase();
    message.contains("400 bad request")
        && ["content-md5", "x-amz-checksum"].iter().any(|header| message.contains(header))
}

impl Bucket {
    async fn send_put(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        let checksum_client = match self.checksum_client.get() {
            Some(client) => client,
            None => match self.client.put_opts(path, payload.clone(), options.clone()).await {
                Err(error) if is_checksum_required(&error) => {
                    let client =
                        self.builder.clone().with_checksum_algorithm(Checksum::SHA256).build()?;
                    self.checksum_client.get_or_init(|| client)
                }
                result => return result,
            },
        };
        checksum_client.put_opts(path, payload, options).await
    }

    /// Sends a put within `window`, and repeats it if its reply is lost.
    async fn put_within_window(
        &self,
        window: &UploadWindow,
        path: &Path,
        payload: PutPayload,
        mut options: PutOptions,
    ) -> Result<PutResult> {
        let priority = options.extensions.get::<UploadPriority>().copied().unwrap_or_default();
        let (mut attempt_count, mut busy_time) = (0, Duration::ZERO);
        loop {
            let permit = window.admit_put(payload.content_length() as u64, priority).await;
            options.extensions.insert(UploadTimeout(permit.timeout));
            let start_time = Instant::now();
            let result = self.send_put(path, payload.clone(), options.clone()).await;
            permit.record_result(start_time.elapsed(), result.is_ok());
            attempt_count += 1;
            busy_time += start_time.elapsed() + BACKOFF.init_backoff;
            let may_retry = attempt_count < REMOTE_PUT_ATTEMPT_COUNT
                || busy_time < self.config.get_retry_timeout();
            match result {
                Err(error) if is_reply_lost(&error) && may_retry => {
                    sleep(BACKOFF.init_backoff).await
                }
                result => return result.map_err(convert_missing_bucket),
            }
        }
    }

    /// The library does not repeat a conditional put whose reply is lost. This does, so the caller
    /// may get `AlreadyExists` for its own object.
    async fn put_with_retries(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        if let Some(window) = &self.upload_window {
            return self.put_within_window(window, path, payload, options).await;
        }
        let deadline = Instant::now() + self.config.get_retry_timeout();
        loop {
            match self.send_put(path, payload.clone(), options.clone()).await {
                Err(error) if is_reply_lost(&error) && Instant::now() < deadline => {
                    sleep(BACKOFF.init_backoff).await;
                }
                result => return result.map_err(convert_missing_bucket),
            }
        }
    }
}

#[async_trait]
impl ObjectStore for Bucket {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        mut options: PutOptions,
    ) -> Result<PutResult> {
        if self.config.disable_conditional_put && options.mode == PutMode::Create {
            match self.head(path).await {
                Err(Error::NotFound { .. }) | Ok(ObjectMeta { size: 0, .. }) => {
                    options.mode = PutMode::Overwrite
                }
                Err(error) => return Err(error),
                Ok(_) => {
                    let source = "the object was found before the put".into();
                    return Err(Error::AlreadyExists { path: path.to_string(), source });
                }
            }
        }
        let conflict = match self.put_with_retries(path, payload.clone(), options.clone()).await {
            Err(error @ Error::AlreadyExists { .. }) => error,
            result => return result,
        };
        let Ok(ObjectMeta { size: 0, e_tag, version, .. }) = self.head(path).await else {
            return Err(conflict);
        };
        // If this put is interrupted too, its condition protects the content of another writer.
        options.mode = PutMode::Update(UpdateVersion { e_tag, version });
        match self.put_with_retries(path, payload, options).await {
            Err(Error::Precondition { .. }) => Err(conflict),
            result => result,
        }
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.client.get_opts(path, options).await.map_err(convert_missing_bucket)
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.client.delete_stream(paths).map_err(convert_missing_bucket).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.client.list(prefix).try_filter(|meta| ready(meta.size > 0)).boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.client.list_with_delimiter(prefix).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.client.put_multipart_opts(path, options).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.client.copy_opts(from, to, options).await
    }
}

#[cfg(test)]
mod tests;
