//! The requests of `lazypage backup`.

use serde::{Deserialize, Serialize};

use crate::Digest;

/// One step of a backup or of a restore.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum BackupOperation {
    /// Replies `Json` with a [`ClusterIdentity`]. Since release 0.5.0, its key `time_ms` has the node's Unix time.
    Identify,
    /// Replies with one `Bytes` that holds the version of the shard's state. Unless that is
    /// `known_version`, further `Bytes` hold the state, with every commit from before the request.
    CaptureShard { shard_id: u32, known_version: Option<Digest> },
    /// Replies with any number of `Bytes`: the object of a captured state that has the backup name
    /// `object`. It fails with `SnapshotExpired` if the object has been collected since.
    ReadObject { shard_id: u32, object: String },
    /// Fails if a shard has a volume, unless a restore has begun in that shard.
    CheckRestore,
    /// Stores `source`, the JSON of a backup's location and of the hold on it, and copies the held restore point's states to
    /// this cluster's object storage. `Rebuild` then adopts their volumes.
    StageRestore { source: String },
    /// Replies with one `Json` number for each shard: the bytes that only the backup has.
    CountUncopiedBytes,
    /// Fails while the cluster needs an object of the backup. Otherwise it forgets the backup's location.
    FinishRestore,
    /// Replies `Json` with the id of the hold that `StageRestore` has stored, if there is one.
    FindHold,
    /// Replies with one `Json` [`RestoreStage`] for each shard.
    ListRestoreStages,
}

/// How far one shard is in a restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RestoreStage {
    /// No restore has reached the shard.
    NotStarted,
    /// The shard has accepted a captured state, and has adopted none of its volumes.
    Staged,
    /// The shard has adopted a volume, or has finished.
    Serving,
}

/// What a backup must know about a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterIdentity {
    pub cluster_id: Digest,
    pub shard_count: u32,
}
