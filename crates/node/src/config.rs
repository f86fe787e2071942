//! The configuration file of `lazypage node`.

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use serde::{Deserialize, Serialize};

/// One node of the cluster, as the other processes see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeAddress {
    /// Never reused for another machine.
    pub id: u64,
    pub name: String,
    /// `host:port` for other nodes (TCP).
    pub peer_address: String,
    /// `host:port` for devices (QUIC on UDP, and HTTPS on TCP).
    pub device_address: String,
}

/// The settings of one node.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// This node's entry in `nodes`.
    pub id: u64,
    pub data_dir: PathBuf,
    pub key_dir: PathBuf,
    pub peer_listen: SocketAddr,
    pub device_listen: SocketAddr,
    /// Plain HTTP for `/metrics`, `/health/live` and `/health/ready`.
    pub metrics_listen: Option<SocketAddr>,
    /// Fixed when the cluster is created.
    pub shard_count: u32,
    /// The nodes at creation. An address here overrides the one that the cluster has recorded.
    pub nodes: Vec<NodeAddress>,
    #[serde(default)]
    pub tuning: Tuning,
}

/// Settings that have a default.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How long a superseded snapshot stays readable without a lease.
    #[serde(with = "humantime_serde")]
    pub retention: Duration,
    /// How long a lease holds a sleeping device's snapshot.
    #[serde(with = "humantime_serde")]
    pub lease: Duration,
    pub memory_cache_bytes: u64,
    pub disk_cache_bytes: u64,
    /// Added to each object storage request, to emulate S3 in benchmarks.
    #[serde(with = "humantime_serde")]
    pub object_storage_delay: Duration,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            retention: Duration::from_secs(15 * 60),
            lease: Duration::from_secs(45 * 24 * 60 * 60),
            memory_cache_bytes: 2 << 30,
            disk_cache_bytes: 2 << 30,
            object_storage_delay: Duration::ZERO,
        }
    }
}
