//! The logic of a device's replica: its snapshot, leases, outbox, page cache and working set.
//!
//! [`ReplicaState`] builds requests and consumes reply frames. It reads no clock or randomness,
//! opens no connection, and reaches storage only through [`DeviceStore`], so the same code runs
//! natively, in a browser and in the simulator. Applications use `lazypage-client` instead.

mod cache;
mod entry;
mod journal;
mod ledger;
mod memory_store;
mod outbox;
mod overlay;
mod page_write;
mod read_ahead;
mod rowids;
mod state;
mod store;
mod sync;
mod transfer;
mod upload;
mod working_set;

pub use cache::{Page, PageCache, VolumeIdentity};
pub use entry::{EntryState, OutboxEntry, WriteMode, derive_retry_id};
pub use memory_store::MemoryStore;
pub use overlay::{Overlay, SpillFile};
pub use page_write::PageWrite;
pub use read_ahead::ReadAhead;
pub use state::{ReplicaState, SnapshotHold};
pub use store::{DeviceFile, DeviceStore, FILE_NAMES};
pub use sync::SyncAttempt;
pub use transfer::PageTransfer;
pub use upload::{Batch, UploadStep};
pub use working_set::{MAX_LEARNED_PAGE_COUNT, WorkingSet};
