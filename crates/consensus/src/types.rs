//! Identifiers and status values of the public API.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Identifies a node in the cluster.
pub type NodeId = u64;

/// Identifies a Raft group in the cluster.
pub type GroupId = u32;

/// The position of a command in its group's log. Positions are ordered as commands are applied.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogPosition {
    /// The term of the leader that appended the entry.
    pub term: u64,
    /// The index of the log entry. The commands of one batch share it.
    pub index: u64,
    /// The index of the command within the entry.
    pub offset: u32,
}

/// The replicas of a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    /// The voters; during a joint change, those of both configurations.
    pub voters: BTreeSet<NodeId>,
    /// The voters that a joint change adds or removes.
    pub changing_voters: BTreeSet<NodeId>,
    /// Replicas that receive the log but do not vote.
    pub learners: BTreeSet<NodeId>,
    /// Whether a joint change is in progress.
    pub is_joint: bool,
    /// Whether this replica knows that the membership is committed.
    pub is_committed: bool,
}

/// The role of the local replica. It changes rarely, so it is cheap to watch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The leader, as far as this replica knows.
    pub leader: Option<NodeId>,
    /// The current term.
    pub term: u64,
    /// This replica leads `term` and has applied every entry of earlier terms. It may have been
    /// deposed without knowing: only a proposal or [`crate::GroupHandle::read_barrier`] proves otherwise.
    pub is_serving: bool,
    /// Recovery is complete and the replica has caught up with what its peers reported.
    pub is_recovered: bool,
    /// The newest membership in the local log.
    pub membership: Membership,
    /// Why recovery has made no progress for several seconds.
    pub recovery_blocker: Option<RecoveryBlocker>,
}

/// Whether a node could serve as a leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Health {
    /// The node has not reported it. A node of 0.4.0 never does.
    #[default]
    Unknown,
    /// It could.
    Healthy,
    /// It may have a fault. It keeps its leaderships, and replaces no failed leader.
    Degraded,
    /// It could not. It passes each leadership to a voter that stays healthy, and gets none back.
    Failed,
}

/// What keeps a replica from completing its recovery.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryBlocker {
    /// These nodes do not answer, or have lost their logs too.
    MissingVoters(BTreeSet<NodeId>),
    /// Every voter answers, and none holds an entry that may have been committed.
    UnreachableBound {
        /// The index of that entry.
        bound_index: u64,
        /// The voter with the most recent log.
        newest_node: NodeId,
        /// The last index in that log.
        last_log_index: u64,
    },
    /// Only object storage can show that the replica's membership is the newest, and it does not answer.
    UnavailableMarker,
    /// The log names no other replica, but a marker shows that the group has had other voters since.
    OutdatedSoleVoter,
    /// The group was forced on another node, whose log may lack committed entries of this one.
    EntriesAfterFork,
}

impl fmt::Display for RecoveryBlocker {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::MissingVoters(node_ids) => write!(
                formatter,
                "recovery is waiting for other voters: nodes {node_ids:?} do not answer or have no \
                 intact log; if one of them is lost, run `lazypage cluster recover --lost-node NAME`"
            ),
            Self::UnreachableBound { bound_index, newest_node, last_log_index } => write!(
                formatter,
                "the group is halted: entry {bound_index} may have been committed, but the most \
                 recent log, on node {newest_node}, ends at {last_log_index}; restore the lost \
                 disk, or run `lazypage cluster force` on node {newest_node}"
            ),
            Self::OutdatedSoleVoter => write!(
                formatter,
                "recovery is waiting for the group's later voters, because this disk is an older \
                 copy; start them, or run `lazypage cluster force` again if they are lost"
            ),
            Self::EntriesAfterFork => write!(
                formatter,
                "the group was forced on another node, whose log may lack commits of this replica; \
                 to give them up, stop this node, move its directory away and start it again"
            ),
            Self::UnavailableMarker => write!(
                formatter,
                "recovery is waiting for object storage, which must confirm that the group has no \
                 other voters; with `lazypage store`, all stores but one must run or be removed"
            ),
        }
    }
}

/// Counters of a host's write-ahead log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SyncStatistics {
    /// The number of completed fsyncs.
    pub sync_count: u64,
    /// The time spent on them and their writes, and so far on the one in progress.
    pub sync_time: Duration,
}

/// Counters of the local replica.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupMetrics {
    /// The index of the last entry in the local log.
    pub last_log_index: u64,
    /// The index of the last applied entry.
    pub applied_index: u64,
    /// The index of the last entry that the current snapshot covers, or 0.
    pub snapshot_index: u64,
    /// The size of the commands after the current snapshot. They are held in memory and on disk.
    pub log_bytes: u64,
    /// The number of commands applied since the replica started.
    pub command_count: u64,
    /// On the leader, the last index that each replica is known to hold.
    pub matched_indexes: BTreeMap<NodeId, u64>,
    /// On the leader, for how long each other replica has not answered, or its disk has stalled.
    /// Silence counts only while the leader runs and has a quorum.
    pub silence_durations: BTreeMap<NodeId, Duration>,
}
