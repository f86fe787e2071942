//! A continuous copy of a cluster in a second bucket or a directory.
//!
//! | Prefix | Holds |
//! | --- | --- |
//! | `objects/` | The cluster's layer objects, named by id, length and hash |
//! | `states/` | Captured shard states, whole or as deltas, and lists of revoked devices |
//! | `points/` | Numbered restore points, each with one state for each shard |
//! | `holds/` | For each restored cluster, the point that it still reads from |
//! | `retention/` | How long earlier points are kept |
//!
//! Invariants:
//! - A point is created after everything that it refers to, and deleted before. So a writer may be
//!   killed at any moment.
//! - A point's sequence is above every one that its writer has listed before its captures, and no other
//!   point has it (`point_log`). So concurrent writers add points in the order of the cluster's history.
//! - A point whose record is damaged is skipped, and stays until it would have expired (`expiry`).
//! - A damaged state costs a restore only that shard's newer commits, or its volumes (`damaged_states`).
//! - A listing has every file, or fails (`directory`).
//! - An object is deleted only if the remaining points prove that none of them, and no later one,
//!   refers to it (`expiry`).
//!
//! `docs/operating/backup.md` has the procedures, and `journal/decisions/backup.md` the reasons.
#![warn(missing_docs)]

mod copier;
mod coverage;
mod damaged_states;
mod directory;
mod expiry;
mod holds;
mod location;
mod point;
mod point_log;
mod repository;
mod restore_source;
mod retention;
mod runner;
mod standby;
mod state_codec;

pub use copier::ClusterSource;
pub use holds::Hold;
pub use location::BackupLocation;
pub use point::{RestorePoint, read_time_ms};
pub use point_log::{PointListing, PointSearch};
pub use repository::Repository;
pub use restore_source::{RestoreSource, SourceRecord};
pub use runner::{BackupOptions, BackupProgress, run_backup};
