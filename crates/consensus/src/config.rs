//! Settings of a host, and the timeouts derived from them.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;

use crate::MarkerStore;

/// Settings of a host.
#[derive(Clone, Debug)]
pub struct HostConfig {
    /// The interval at which a leader repeats an unanswered heartbeat; an idle leader sends one
    /// every two intervals. All other timeouts are multiples of it: a follower campaigns after 9.5
    /// to 11 intervals without a message from the leader.
    pub heartbeat_interval: Duration,
    /// The largest command.
    pub max_command_bytes: usize,
    /// The limit on a group's proposed and unapplied bytes.
    pub max_pending_bytes: usize,
    /// The size at which the write-ahead log starts a new segment.
    pub segment_bytes: u64,
    /// Runs the groups, and should be a [`crate::ConsensusThread`]. Snapshots load on the runtime
    /// that opens the host, which by default runs the groups too.
    pub runtime: Option<Handle>,
    /// Without it, the rollback of a disk to a time when its node was a sole voter is not detected.
    pub marker_store: Option<Arc<dyn MarkerStore>>,
}

impl Default for HostConfig {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(100),
            max_command_bytes: 32 << 20,
            max_pending_bytes: 64 << 20,
            segment_bytes: 32 << 20,
            runtime: None,
            marker_store: None,
        }
    }
}

impl HostConfig {
    pub(crate) fn get_runtime(&self) -> Handle {
        self.runtime.clone().unwrap_or_else(Handle::current)
    }

    /// The timeout of a transfer of `byte_count` bytes, allowing for a link or disk of 4 MiB/s.
    pub(crate) fn get_transfer_timeout(&self, byte_count: usize) -> Duration {
        self.heartbeat_interval * 10 + Duration::from_micros(byte_count as u64 / 4)
    }
}
