//! A number by which an application notices that its queries may have other results.

use lazypage_core::{Digest, wire::SnapshotInfo};
use lazypage_replica::{ReplicaState, VolumeIdentity};

use crate::Replica;

/// Everything that determines a view.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct DataVersion {
    identity: Option<VolumeIdentity>,
    snapshot: Option<SnapshotInfo>,
    /// It covers every change of the live entries but an append.
    outbox_version: u64,
    live_entry_count: usize,
    inexact_commit_count: usize,
}

impl DataVersion {
    pub fn read(state: &ReplicaState) -> Self {
        Self {
            identity: state.get_identity(),
            snapshot: state.get_snapshot(),
            outbox_version: state.get_outbox_version(),
            live_entry_count: state.get_live_entry_count(),
            inexact_commit_count: state.count_inexact_commits(),
        }
    }
}

impl Replica {
    /// Returns a number that changes whenever a read may return other rows, without using the network.
    /// It can also change when none does.
    pub fn get_data_version(&self) -> u128 {
        let shared = self.engine.lock_current();
        let version = DataVersion::read(&shared.state);
        let hidden_sequence =
            self.find_blocking_sequence(&shared).or(self.find_hidden_suffix(&shared));
        drop(shared);
        // A read waits for the snapshot that follows an inexact commit.
        let text =
            format!("{:?}", (DataVersion { inexact_commit_count: 0, ..version }, hidden_sequence));
        u128::from_le_bytes(Digest::hash_bytes(text.as_bytes()).0)
    }
}
