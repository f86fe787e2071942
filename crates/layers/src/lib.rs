//! Immutable layers of page versions and commit records in object storage.
//!
//! A volume's flushed history is a [`Manifest`]: a short list of [`Layer`]s in LSN order. The
//! node-wide [`LayerStore`] writes layers, reads them through its cache and runs the tasks that
//! [`plan_compaction`] selects. This crate neither names nor deletes objects, and it does not check
//! retention on reads: the caller reads only at snapshots that are retained and that the manifest
//! covers. The format is described in `docs/internals/storage-format.md`.
#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod cache;
mod compaction;
mod error;
mod fallback;
mod flush;
mod format;
mod huge_pages;
mod keys;
mod lsn_set;
mod manifest;
mod object;
mod objects;
mod outcomes;
mod pinning;
mod progress;
mod read;
mod records;
mod sink;
mod staging;
mod store;
mod summary;
mod verification;
mod volume_reader;
mod writer;

pub use cache::arena::{PageArena, PrivatePage};
pub use cache::frames::{FrameIndex, SharedFrames, SharedSnapshot};
pub use cache::pending_puts::{PendingPuts, PutGuard};
pub use cache::{CacheOptions, LocalReader, StorageStatistics, tables::PageTable};
pub use cache::{WeightedCache, build_cache};
pub use compaction::{
    CompactionPolicy, CompactionTask, Retention, VolumeState, plan_compaction,
    plan_compaction_during,
};
pub use error::{LayerError, Result};
pub use fallback::FallbackStorage;
pub use flush::{FlushCommit, FlushWriter, VolumeFlush};
pub use format::FORMAT_VERSION;
pub use format::records::CommitRecord;
pub use huge_pages::{HUGE_PAGE_BYTES, collapse_huge_pages};
pub use lsn_set::LsnSet;
pub use manifest::{Layer, Manifest, Replacement};
pub use object::{ContentHash, Extent, ObjectId, ObjectNamer, StoredObject};
pub use objects::create_object;
pub use pinning::MetadataPin;
pub use progress::{take_read_progress, track_read_progress};
pub use read::PageVersion;
pub use staging::{StagedChunk, StagedLayer};
pub use store::LayerStore;
pub use volume_reader::{RawPage, VolumeReader};
