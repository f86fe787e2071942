//! The configuration file of `lazypage node`.

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use lazypage_placement::{NodeAddress, PlacementConfig};
use lazypage_shard::ShardConfig;
use lazypage_store::ObjectStorageConfig;
use lazypage_transport::server::BrowserCertificate;
use serde::{Deserialize, Deserializer, Serialize, de};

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
    pub object_storage: ObjectStorageConfig,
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
    /// How long the last snapshot of each minute is kept. Zero disables them, and so does a
    /// `retention` below one minute.
    #[serde(with = "humantime_serde")]
    pub minute_retention: Duration,
    /// How long the last snapshot of each hour is kept. Zero disables them.
    #[serde(with = "humantime_serde")]
    pub hourly_retention: Duration,
    /// How long outcome records answer retries, if that is longer than `lease`.
    #[serde(with = "humantime_serde")]
    pub outcome_retention: Duration,
    /// How long a deleted volume can be undeleted.
    #[serde(with = "humantime_serde")]
    pub deleted_volume_retention: Duration,
    /// A shard flushes when its unflushed writes have this size, or this age.
    pub flush_bytes: u64,
    #[serde(with = "humantime_serde")]
    pub flush_interval: Duration,
    /// A shard writes a checkpoint at most this long after a change.
    #[serde(with = "humantime_serde")]
    pub checkpoint_interval: Duration,
    /// A shard refuses writes with `Overloaded` while its unflushed writes have this size.
    pub max_backlog_bytes: u64,
    /// The memory of all requests and their long SQL. Half of it is for the worker processes of long
    /// scripts, at 192 MiB each. At least 512 MiB.
    pub request_memory_bytes: usize,
    /// The memory of the worker processes of short scripts, at 96 MiB or more each. It is omitted if
    /// it is the default, so that an earlier release can read a generated file.
    #[serde(skip_serializing_if = "is_default_inline_sql_memory")]
    pub inline_sql_memory_bytes: usize,
    pub memory_cache_bytes: u64,
    /// The default is unlimited on S3, and 2 GiB on `lazypage store`. The free disk also limits it.
    pub disk_cache_bytes: Option<u64>,
    /// Release 0.1.0 wrote this key, as `0s`, into every file that it generated.
    #[doc(hidden)]
    #[serde(skip_serializing, deserialize_with = "accept_zero_delay")]
    pub object_storage_delay: (),
    /// Presented to browsers, which do not trust the cluster's own authority.
    pub browser_certificate: Option<BrowserCertificate>,
    pub placement: PlacementConfig,
}

fn is_default_inline_sql_memory(byte_count: &usize) -> bool {
    *byte_count == Tuning::default().inline_sql_memory_bytes
}

fn accept_zero_delay<'de, D: Deserializer<'de>>(deserializer: D) -> Result<(), D::Error> {
    match humantime_serde::deserialize(deserializer)? {
        Duration::ZERO => Ok(()),
        _ => Err(de::Error::custom("object_storage_delay is no longer a setting: remove it")),
    }
}

impl Default for Tuning {
    fn default() -> Self {
        let shard = ShardConfig::default();
        Self {
            retention: shard.snapshot_retention,
            lease: shard.lease_duration,
            minute_retention: shard.minute_retention,
            hourly_retention: shard.hourly_retention,
            outcome_retention: shard.min_outcome_retention,
            deleted_volume_retention: shard.deleted_volume_retention,
            flush_bytes: shard.flush_bytes,
            flush_interval: shard.flush_interval,
            checkpoint_interval: shard.checkpoint_interval,
            max_backlog_bytes: shard.max_backlog_bytes,
            browser_certificate: None,
            placement: PlacementConfig::default(),
            request_memory_bytes: 1536 << 20,
            inline_sql_memory_bytes: 1 << 30,
            memory_cache_bytes: 2 << 30,
            disk_cache_bytes: None,
            object_storage_delay: (),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn test_hooks_are_refused_except_the_default_that_release_0_1_0_wrote() {
        let tuning: Tuning = from_value(json!({"object_storage_delay": "0s"})).unwrap();
        assert_eq!(json!(tuning).get("object_storage_delay"), None);
        for key in ["object_storage_delay", "compaction_pause_file", "clock_offset_file"] {
            let error = from_value::<Tuning>(json!({key: "30ms"})).unwrap_err();
            assert!(error.to_string().contains(key), "{error}");
        }
    }
}
