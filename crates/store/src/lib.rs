//! Object storage for nodes: `lazypage store` and its client, or S3, behind one trait.
//!
//! Objects are immutable. Each has three copies in distinct failure domains, and a put is
//! acknowledged when two are durable. The stores keep their own membership, and do not depend on
//! the nodes. docs/operating/object-storage.md describes the behaviour and the formats.

mod client;
mod config;
mod identity;
mod local_files;
mod membership;
mod monitoring;
mod object_file;
mod page_cache;
mod protocol;
mod ranking;
mod s3;
mod server;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
mod topology;

pub use client::{AbsenceRule, StoreClient, StoreReport};
pub use config::{
    LocalReader, ObjectStorage, ObjectStorageConfig, StoreAddress, StoreConfig, StoreTuning,
    open_object_storage,
};
pub use identity::{StoreSetId, read_directory_fingerprint};
pub use membership::StoreState;
pub use monitoring::serve_monitoring;
pub use protocol::{MAX_KEY_BYTES, MAX_OBJECT_BYTES, StoreStatus};
pub use s3::{S3Config, open_remote_bucket};
pub use server::{StoreServer, run_store};
