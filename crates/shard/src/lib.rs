//! A shard: one Raft group that orders the commits of many volumes.
//!
//! The replicated state (`state`) is a pure function of the log (`command`). For each volume it
//! holds the head, the manifest of its layers, the tail of unflushed writes and what is retained.
//! [`Shard`] proposes commands and reads that state; on the leader it also flushes, compacts,
//! writes checkpoints and deletes garbage (`background`).
//!
//! Invariants:
//! - Applying a command performs no I/O and reads no clock.
//! - A read takes retention, tail and manifest from one applied state.
//! - An object is deleted only if a committed checkpoint does not refer to it, and its name is at
//!   or below that checkpoint's watermark, so that no later command can refer to it either.
//! - Only the cluster that owns the object storage deletes objects (`ownership`).
//!
//! `docs/internals/storage.md` describes the behaviour and the stored formats.
#![cfg_attr(not(test), warn(clippy::disallowed_methods))]
#![warn(missing_docs)]

mod background;
mod backup;
mod cache_pruning;
mod checkpoint;
mod clock;
mod command;
mod config;
mod delegation;
mod deletion;
mod deltas;
mod devices;
mod faults;
mod feed;
mod forks;
mod format;
mod generation;
mod history;
mod keys;
mod lineage;
mod machine;
mod naming;
mod ownership;
mod pages;
mod rebuild;
mod records;
mod refusals;
mod revocations;
mod shard;
mod shared_input;
mod snapshot_times;
mod staging;
mod state;
mod statistics;
pub mod testing;
mod types;
mod values;
mod view;
mod volumes;
mod writes;

pub use background::{MissingObjects, RequestBudget};
pub use backup::{CaptureSummary, CopyLimiter, NewestPoint, build_empty_state};
pub use cache_pruning::run_cache_pruning;
pub use command::encode_forced_recovery_command;
pub use config::{ClusterVersionGate, ShardConfig, WallClock};
pub use delegation::NameHolder;
pub use feed::{FeedBacklog, UnreadCommits};
pub use forks::ForkRequest;
pub use lazypage_layers::RawPage;
pub use machine::ShardMachine;
pub use ownership::{ClusterId, ClusterMetadata, Ownership, Takeover, check_shard_count};
pub use records::MAX_RECORDED_ROWS_BYTES;
pub use revocations::{RevocationListing, StoredRevocations};
pub use shard::{Pending, Shard};
pub use staging::StagedPages;
pub use state::{
    Delegation, MAX_DEVICE_VALUE_BYTES, MAX_LEASES_PER_DEVICE, MAX_NAMED_SNAPSHOTS,
    MAX_VOLUME_VALUE_BYTES, RetiredName,
};
pub use types::*;
pub use view::SnapshotView;
pub use volumes::CreateRequest;
