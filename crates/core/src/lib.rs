//! Types shared by devices and servers: ids, errors, page sets, the page codec and wire messages.
//!
//! This crate performs no I/O and reads no clock or randomness.
#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

pub mod commit;
mod decoded_size;
pub mod error;
pub mod ids;
pub mod json;
pub mod limits;
#[allow(clippy::disallowed_methods, reason = "the simulation blocks on no lock")]
pub mod locks;
pub mod page;
pub mod page_set;
mod recent_ids;
pub mod script;
pub mod table_permissions;
pub mod transport;
pub mod upload_priority;
pub mod version1;
pub mod wire;
pub mod zones;

pub use commit::{ContentDigest, Outcome, OutcomeRecord};
pub use decoded_size::{count_memory_bytes, count_message_bytes, limit_stored_page_sets};
pub use error::{Error, ErrorKind, ErrorReason, Result, VolumeRestore};
pub use ids::{
    Access, Digest, DigestHasher, LeaseId, Lsn, PageIndex, SnapshotHash, SnapshotId, TransactionId,
    VolumeId,
};
pub use lazypage_format as format;
pub use page::{CompressedPage, PageContent, PageDelta, PageSize};
pub use page_set::PageSet;
pub use recent_ids::RecentIds;
pub use table_permissions::{TableAction, TablePermissions};
pub use upload_priority::UploadPriority;
