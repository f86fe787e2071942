//! The lazypage client: a lazily fetched SQLite replica that works offline.
//!
//! A [`Client`] opens a [`Replica`] of a volume. The replica reads at one snapshot, fetches pages
//! as queries need them, and keeps every write in a durable outbox until its outcome is known.
//! All calls block, and all handles may be shared between threads. A replica starts no thread:
//! replies are processed by whichever call is waiting. `docs/reference/rust-client.md` is the manual.
//!
//! ```no_run
//! use lazypage_client::{Client, ClientConfig, WriteOptions, params};
//!
//! # fn main() -> lazypage_client::Result<()> {
//! let client = Client::connect(&ClientConfig::load("client.toml".as_ref())?)?;
//! let replica = client.open_replica("jobs", "replica")?;
//! replica.sync()?;
//! let screen = replica.query("SELECT status FROM job WHERE id = ?", params![7])?;
//! let options = WriteOptions::based_on(screen.read_token);
//! replica.execute("UPDATE job SET status = 'done' WHERE id = ?", params![7], &options)?;
//! # Ok(())
//! # }
//! ```
#![cfg_attr(not(test), warn(clippy::disallowed_methods))]
#![warn(missing_docs)]
#![cfg_attr(not(feature = "sql"), allow(dead_code, reason = "parts of the engine serve only SQL"))]

#[cfg(feature = "native")]
#[allow(missing_docs)]
#[allow(clippy::disallowed_methods, reason = "the simulation does not reach it")]
pub mod admin;
mod client;
#[cfg(feature = "sql")]
mod conflicts;
#[cfg(feature = "sql")]
mod connection;
mod data_version;
mod deletion;
mod download;
mod engine;
#[cfg(feature = "native")]
mod file_store;
pub mod json;
#[cfg(feature = "sql")]
mod live;
mod outbox;
mod pages;
mod pending_write;
#[cfg(feature = "native")]
#[allow(clippy::disallowed_methods, reason = "the simulation does not reach it")]
mod platform;
#[cfg(feature = "native")]
#[allow(clippy::disallowed_methods, reason = "the simulation does not reach it")]
mod pool;
mod reader;
mod replica;
#[cfg(feature = "sql")]
mod sql;
mod staleness;
mod subscription;
mod token;
mod view;
mod write;

pub use client::{Client, EarlyRows, RefusalObserver, TokenRefresher};
#[cfg(all(feature = "sql", feature = "native"))]
pub use connection::PooledConnection;
#[cfg(feature = "sql")]
pub use connection::{
    Connection, ConnectionCall, ConnectionOptions, Parameters, StatementResult,
    TransactionBoundaries, list_parameter_names, run_shared_transaction,
};
pub use deletion::DeleteOptions;
#[cfg(feature = "native")]
pub use file_store::FileStore;
pub use lazypage_conflict::{
    ColumnConflict, ConflictToken, Resolution, RowCause, RowConflict, WriteConflict,
};
pub use lazypage_core::{
    Error, ErrorKind, Lsn, Outcome, PageIndex, Result, SnapshotId, TransactionId,
    script::{Conflict, ConflictKind, ReadToken, Rows, Script, Statement, Value},
    transport::Transport,
    wire::SnapshotInfo,
};
pub use lazypage_replica::{
    DeviceFile, DeviceStore, FILE_NAMES, MemoryStore, Platform, UploadProgress, WriteMode,
};
#[cfg(feature = "native")]
pub use lazypage_transport::ClientConfig;
#[cfg(all(feature = "sql", feature = "native"))]
pub use live::Driver;
#[cfg(feature = "sql")]
pub use live::{Event, EventStream, SyncPolicy, Watch, WatchId};
pub use outbox::{OutboxWrite, WriteState};
pub use pages::PageTransaction;
pub use pending_write::PendingWrite;
#[cfg(feature = "native")]
pub use platform::SystemPlatform;
#[cfg(feature = "native")]
pub use pool::{PoolOptions, PooledReplica, ReplicaLocation, ReplicaPool};
pub use reader::RunningQuery;
pub use replica::{PageObserver, Replica, ReplicaOptions, ReplicaStatus, Statistics, SyncReport};
#[cfg(feature = "sql")]
pub use sql::*;
pub use subscription::Subscription;
pub use view::ViewInfo;
pub use write::{WriteOptions, WriteResult, WriteStatus};

/// Builds positional parameters: `params![7, "done"]`.
#[macro_export]
macro_rules! params {
    ($($value:expr),* $(,)?) => {
        &[$($crate::Value::from($value)),*] as &[$crate::Value]
    };
}
