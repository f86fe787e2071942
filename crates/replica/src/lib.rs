//! All decisions of a device: its snapshot, leases, outbox, uploads, retries, syncs and page cache.
//!
//! [`Device`] is the state machine that builds requests and consumes reply frames. [`ReplicaState`]
//! is its durable part. Neither opens a connection or starts a thread. Clocks and randomness come
//! from a [`Platform`] argument, and storage from a [`DeviceStore`], so the same code runs natively,
//! in a browser and in a simulation. Applications use `lazypage-client` instead.
#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod assignments;
mod backoff;
mod cache;
mod claims;
mod dependencies;
mod device;
mod entries;
mod entry;
mod failed_writes;
mod fetch;
mod journal;
mod ledger;
mod memory_store;
mod origin;
mod outbox;
mod outcomes;
mod overlay;
mod page_write;
mod platform;
mod read_tokens;
mod recent_outcomes;
mod reclaim;
mod recording_base;
mod replacement;
mod reply_size;
mod restore;
mod retry;
mod row_origins;
mod rowid_slot;
mod script_file;
mod shown_rows;
mod state;
mod store;
mod sync;
mod transfer;
mod upload;
mod version1;
mod version2;
mod version3;
mod void_values;
mod window;
mod working_set;

pub use assignments::{
    Dependence, NewerAssignments, ScriptDependences, TriggerAssignments, TriggerValue,
    compute_cell_hash, compute_modification_hash, compute_trigger_hash,
    compute_unchanged_cell_hash, iterate_assigned_cells,
};
pub use backoff::Backoff;
pub use cache::{Page, PageCache, VolumeIdentity};
pub use claims::WriteClaim;
pub use dependencies::find_native_rowid;
pub use device::{
    Call, CallId, Device, SeenSnapshot, SyncId, SyncOutcome, Task, Ticket, TicketStatus,
    describe_offline,
};
pub use entry::{EntryState, OutboxEntry, UploadProgress, WriteMode};
pub use failed_writes::{FailedWrite, is_rowid_known};
pub use fetch::{
    Fetch, FetchPlanner, MAX_QUERY_PARAMETER_BYTES, MAX_REPLIES_PER_MISS, Miss, ReadAhead,
    ReadPredictor, StartCall, Upcoming, create_prefetch_script, shorten_script, shorten_statement,
};
pub use lazypage_core::wire::derive_retry_id;
pub use memory_store::MemoryStore;
pub use overlay::{Overlay, SpillFile};
pub use page_write::PageWrite;
pub use platform::Platform;
pub use replacement::{Replacement, ResolvedWrites};
pub use retry::find_value_integers;
pub use state::{ReplicaState, SnapshotHold};
pub use store::{DeviceFile, DeviceStore, FILE_NAMES};
pub use sync::SyncAttempt;
pub use transfer::PageTransfer;
pub use working_set::{MAX_LEARNED_PAGE_COUNT, WorkingSet};
