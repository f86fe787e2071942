//! Settings of a host, and the timeouts derived from them.

use std::time::Duration;

use tokio::runtime::Handle;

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
}

impl Default for HostConfig {
    fn default() -> Self {
        Self {
            heartbeat_interval: Duration::from_millis(100),
            max_command_bytes: 32 << 20,
            max_pending_bytes: 64 << 20,
            segment_bytes: 32 << 20,
            runtime: None,
        }
    }
}

impl HostConfig {
    pub(crate) fn get_runtime(&self) -> Handle {
        self.runtime.clone().unwrap_or_else(Handle::current)
    }

    /// The timeout of a message that carries no log entries.
    pub(crate) fn get_message_timeout(&self) -> Duration {
        self.heartbeat_interval * 5
    }

    /// The timeout of a transfer of `byte_count` bytes, allowing for a link or disk of 4 MiB/s.
    pub(crate) fn get_transfer_timeout(&self, byte_count: usize) -> Duration {
        self.heartbeat_interval * 10 + Duration::from_micros(byte_count as u64 / 4)
    }

    /// How long a leader serves without an acknowledgement from a quorum.
    pub(crate) fn get_quorum_timeout(&self) -> Duration {
        self.heartbeat_interval * 8
    }

    pub(crate) fn build_raft_config(&self) -> openraft::Config {
        let interval_ms = self.heartbeat_interval.as_millis() as u64;
        openraft::Config {
            // The host's timer triggers heartbeats, so this is only how long their replies count.
            heartbeat_interval: interval_ms * 7 / 2,
            enable_tick: false,
            // A follower waits for the leader lease (the maximum) and then a value in this range.
            election_timeout_min: interval_ms * 4,
            election_timeout_max: interval_ms * 11 / 2,
            install_snapshot_timeout: SNAPSHOT_TIMEOUT.as_millis() as u64,
            snapshot_policy: openraft::SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: 0,
            purge_batch_size: 1,
            enable_pre_vote: Some(true),
            backoff: Some(format!("{0}ms {0}ms {0}ms", interval_ms.div_ceil(2))),
            // Recovery makes a follower's lost log safe, and decides when a replica may campaign.
            allow_log_reversion: Some(true),
            enable_elect: false,
            enable_leader_restore: Some(false),
            ..Default::default()
        }
    }
}

/// The timeout for loading a snapshot from object storage.
pub(crate) const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(60);
