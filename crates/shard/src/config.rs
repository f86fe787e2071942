//! Settings of a shard replica.

use std::{
    fmt,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use lazypage_layers::CompactionPolicy;
use tokio::runtime::Handle;

use crate::{Ownership, RequestBudget};

const MIB: u64 = 1 << 20;
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// A source of Unix time in milliseconds. Its values are displayed and never decide an expiry.
#[derive(Clone)]
pub struct WallClock(pub Arc<dyn Fn() -> u64 + Send + Sync>);

impl Default for WallClock {
    #[allow(clippy::disallowed_methods, reason = "the simulation does not reach it")]
    fn default() -> Self {
        Self(Arc::new(|| SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64))
    }
}

impl fmt::Debug for WallClock {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("WallClock")
    }
}

/// Returns whether the cluster version has reached its argument. The default always does.
#[derive(Clone)]
pub struct ClusterVersionGate(pub Arc<dyn Fn(u32) -> bool + Send + Sync>);

impl Default for ClusterVersionGate {
    fn default() -> Self {
        Self(Arc::new(|_| true))
    }
}

impl fmt::Debug for ClusterVersionGate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ClusterVersionGate")
    }
}

/// Settings of a shard replica. The leader's durations travel in its commands, so replicas with
/// different settings still compute the same state.
#[derive(Clone, Debug)]
pub struct ShardConfig {
    /// The number of shards in the cluster. A rebuild requires the same number.
    pub shard_count: u32,
    /// How long a superseded snapshot stays readable.
    pub snapshot_retention: Duration,
    /// How long a lease holds its snapshot unless it is released.
    pub lease_duration: Duration,
    /// How long the last snapshot of each minute is kept. Zero disables them, and so does a
    /// `snapshot_retention` below one minute.
    pub minute_retention: Duration,
    /// How long the last snapshot of each hour is kept. Zero disables them.
    pub hourly_retention: Duration,
    /// Outcome records are kept for this long or for `lease_duration`, whichever is longer.
    pub min_outcome_retention: Duration,
    /// An upload or import that receives no chunk for this long is deleted.
    pub upload_timeout: Duration,
    /// A staged value that receives no chunk for this long is deleted.
    pub value_timeout: Duration,
    /// How long a deleted volume can be undeleted.
    pub deleted_volume_retention: Duration,
    /// The node's view of who owns the object storage. With `None`, this must be the only cluster
    /// that ever uses the storage, as in a benchmark.
    pub ownership: Option<Ownership>,
    /// The tails are flushed when they hold this many bytes.
    pub flush_bytes: u64,
    /// The tails are flushed at most this long after a write. Most checkpoints flush too.
    pub flush_interval: Duration,
    /// After this long without a change, the shard flushes and writes a checkpoint.
    pub idle_delay: Duration,
    /// Limits the steps that `idle_delay` starts, and the sweeps of little garbage. It is shared by the
    /// shards of a node, and absent where requests are not billed.
    pub request_budget: Option<RequestBudget>,
    /// Writes get `Overloaded` while the tails hold this many bytes.
    pub max_backlog_bytes: u64,
    /// A checkpoint is written when the log holds this many bytes, or four times the size of the
    /// previous checkpoint if that is more.
    pub checkpoint_log_bytes: u64,
    /// A checkpoint is written at most this long after a change.
    pub checkpoint_interval: Duration,
    /// When to compact. The rate limit is node-wide, in the layer store's options.
    pub compaction: CompactionPolicy,
    /// Background compaction starts no task while this file exists.
    pub compaction_pause_file: Option<PathBuf>,
    /// How often one plan sets [`CompactionPolicy::assume_worst_case`].
    pub worst_case_interval: Duration,
    /// How long a read waits for the local replica to catch up before it gets `Unavailable`.
    pub catch_up_timeout: Duration,
    /// Runs flushes, compactions and sweeps. By default, the runtime that opens the shard.
    pub background_runtime: Option<Handle>,
    /// The source of displayed times. Durations are measured with `tokio::time`.
    pub wall_clock: WallClock,
    /// Decides which fields the leader may put in a command.
    pub cluster_version_gate: ClusterVersionGate,
}

impl Default for ShardConfig {
    fn default() -> Self {
        Self {
            shard_count: 1,
            snapshot_retention: Duration::from_secs(15 * 60),
            lease_duration: 45 * DAY,
            minute_retention: DAY,
            hourly_retention: 30 * DAY,
            min_outcome_retention: 45 * DAY,
            upload_timeout: DAY,
            value_timeout: 14 * DAY,
            deleted_volume_retention: 7 * DAY,
            ownership: None,
            flush_bytes: 32 * MIB,
            flush_interval: Duration::from_secs(60),
            idle_delay: Duration::from_secs(2),
            request_budget: None,
            max_backlog_bytes: 256 * MIB,
            checkpoint_log_bytes: 16 * MIB,
            checkpoint_interval: Duration::from_secs(30),
            compaction: CompactionPolicy::default(),
            compaction_pause_file: None,
            worst_case_interval: DAY,
            catch_up_timeout: Duration::from_secs(2),
            background_runtime: None,
            wall_clock: WallClock::default(),
            cluster_version_gate: ClusterVersionGate::default(),
        }
    }
}
