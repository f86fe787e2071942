//! The configuration of `lazypage store`, and a node's choice of object storage.

use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lazypage_core::Result;
use lazypage_transport::keys::PeerIdentity;
use object_store::ObjectStore;
use object_store::aws::AmazonS3Builder;
use serde::{Deserialize, Serialize};

use crate::s3::open_bucket;
use crate::{S3Config, StoreClient};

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
    /// The zone of this store's machine. Set it for every store, or for none.
    pub zone: Option<String>,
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

/// Calls [`StoreClient::try_read_local`].
pub type LocalReader = Arc<dyn Fn(&str, Range<u64>) -> Option<Bytes> + Send + Sync>;

/// A node's access to its object storage.
pub struct ObjectStorage {
    /// Serves every kind of request.
    pub store: Arc<dyn ObjectStore>,
    /// Absent on S3.
    pub local_reader: Option<LocalReader>,
    /// Absent on S3.
    pub store_client: Option<StoreClient>,
}

impl ObjectStorage {
    /// Creates the client for `config` on the current tokio runtime, without waiting for the network.
    pub fn open(config: &ObjectStorageConfig, key_dir: &Path) -> Result<Self> {
        let ObjectStorageConfig::Store { stores } = config else {
            return Ok(Self {
                store: open_object_storage(config, key_dir)?,
                local_reader: None,
                store_client: None,
            });
        };
        let client = StoreClient::new(stores, &PeerIdentity::load(key_dir)?)?;
        client.enable_local_reads();
        let (store, store_client) = (Arc::new(client.clone()), Some(client.clone()));
        let read_range = move |key: &str, range| client.try_read_local(key, range);
        Ok(Self { store, local_reader: Some(Arc::new(read_range)), store_client })
    }
}

/// Like [`ObjectStorage::open`], for a client that reads no store's files.
pub fn open_object_storage(
    config: &ObjectStorageConfig,
    key_dir: &Path,
) -> Result<Arc<dyn ObjectStore>> {
    match config {
        ObjectStorageConfig::Store { stores } => {
            Ok(Arc::new(StoreClient::new(stores, &PeerIdentity::load(key_dir)?)?))
        }
        ObjectStorageConfig::S3(config) => open_bucket(config, AmazonS3Builder::from_env),
    }
}
