//! The configuration of `lazypage store`, and a node's choice of object storage.

use std::fmt;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use lazypage_core::{Result, bail, error};
use lazypage_transport::keys::PeerIdentity;
use object_store::aws::AmazonS3Builder;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};
use serde::{Deserialize, Serialize};

use crate::StoreClient;

/// One store, as the other processes see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreAddress {
    /// Determines which objects the store holds, so a replacement may keep the name.
    pub name: String,
    /// `host:port` (TCP).
    pub address: String,
}

/// The settings of one store.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreConfig {
    /// This store's entry in `stores`.
    pub name: String,
    /// Holds the objects. It may be lost: the other stores refill it.
    pub data_dir: PathBuf,
    /// Holds the peer certificate and roots.
    pub key_dir: PathBuf,
    /// The TCP address for nodes and other stores.
    pub listen: SocketAddr,
    /// Plain HTTP for `/metrics`, `/health/live` and `/health/ready`.
    pub metrics_listen: Option<SocketAddr>,
    /// This store and the others. Each becomes a member, unless it has been removed. An address
    /// here overrides the one that the stores have recorded.
    pub stores: Vec<StoreAddress>,
    /// Settings that have a default.
    #[serde(default)]
    pub tuning: StoreTuning,
}

/// The timing of background work.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreTuning {
    /// After a store has been unreachable for this long, its copies are rebuilt on other stores.
    #[serde(with = "humantime_serde")]
    pub dead_timeout: Duration,
    /// The shortest pause between two repair rounds, and the age at which an object enters them.
    #[serde(with = "humantime_serde")]
    pub repair_interval: Duration,
    /// The rate at which this store sends copies to others.
    pub repair_bytes_per_second: NonZeroU64,
    /// The shortest pause between two checksum scans of all local objects.
    #[serde(with = "humantime_serde")]
    pub scrub_interval: Duration,
}

impl Default for StoreTuning {
    fn default() -> Self {
        Self {
            // Later than the nodes' own replacement, which uses the same disks.
            dead_timeout: Duration::from_secs(45),
            repair_interval: Duration::from_secs(2),
            repair_bytes_per_second: NonZeroU64::new(25_000_000).expect("it is not zero"),
            scrub_interval: Duration::from_secs(10),
        }
    }
}

/// Where a node keeps layers and checkpoints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase", deny_unknown_fields)]
pub enum ObjectStorageConfig {
    /// `lazypage store` processes.
    Store {
        /// Some or all of the stores. The client learns the rest from them.
        stores: Vec<StoreAddress>,
    },
    /// S3, or a compatible server.
    S3(S3Config),
}

/// An S3 bucket. Nothing is taken from the environment or from an instance metadata service.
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
    pub access_key_id: String,
    /// The secret part of the credentials.
    pub secret_access_key: String,
    /// Permits an `http://` endpoint, which is unencrypted.
    #[serde(default)]
    pub allow_http: bool,
    /// Limits each HTTP request, and the period in which a failed one is retried.
    #[serde(default = "get_default_s3_timeout", with = "humantime_serde")]
    pub timeout: Duration,
}

fn get_default_s3_timeout() -> Duration {
    Duration::from_secs(30)
}

impl fmt::Debug for S3Config {
    /// Omits the credentials.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut output = formatter.debug_struct("S3Config");
        output.field("endpoint", &self.endpoint).field("bucket", &self.bucket);
        output.field("prefix", &self.prefix).finish_non_exhaustive()
    }
}

/// Creates the client for `config` on the current tokio runtime, without waiting for the network.
pub fn open_object_storage(
    config: &ObjectStorageConfig,
    key_dir: &Path,
) -> Result<Arc<dyn ObjectStore>> {
    match config {
        ObjectStorageConfig::Store { stores } => {
            Ok(Arc::new(StoreClient::new(stores, &PeerIdentity::load(key_dir)?)?))
        }
        ObjectStorageConfig::S3(config) => open_s3_bucket(config),
    }
}

fn open_s3_bucket(config: &S3Config) -> Result<Arc<dyn ObjectStore>> {
    let S3Config { endpoint, region, bucket, access_key_id, secret_access_key, .. } = config;
    if [region, bucket, access_key_id, secret_access_key].iter().any(|value| value.is_empty()) {
        bail!(InvalidArgument, "S3 needs a region, bucket, access_key_id and secret_access_key");
    }
    if !(endpoint.starts_with("https://") || config.allow_http && endpoint.starts_with("http://")) {
        bail!(
            InvalidArgument,
            "S3 endpoint {endpoint:?} must start with https://, or with http:// if allow_http is set"
        );
    }
    let bucket = AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_region(region)
        .with_bucket_name(bucket)
        .with_access_key_id(access_key_id)
        .with_secret_access_key(secret_access_key)
        .with_client_options(
            ClientOptions::new().with_allow_http(config.allow_http).with_timeout(config.timeout),
        )
        // Twice the request timeout, so that a request that has timed out is tried once more.
        .with_retry(RetryConfig { retry_timeout: 2 * config.timeout, ..RetryConfig::default() })
        .build()
        .map_err(|cause| error!(InvalidArgument, "the S3 settings are invalid: {cause}"))?;
    Ok(Arc::new(PrefixStore::new(bucket, config.prefix.as_str())))
}
