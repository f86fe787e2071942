//! The layout of the shared memory that holds a node's uncompressed pages, and lookups in it.
//!
//! A page occupies one or more *frames*. The header of its first frame states a fact: the page
//! `index` of the table `table_id` has this content in the snapshots `first_lsn..end_lsn`. A reader
//! trusts only that header. Hints lead it there, and a wrong or lost hint causes only a miss.
//!
//! Readers take no lock and write nothing. The header's `sequence` changes before any frame of the
//! page is reused, and a reader discards its copy if that has happened.
//! See `journal/decisions/shared-pages.md`.

use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed};
use std::sync::atomic::{AtomicU32, AtomicU64, fence};

use lazypage_core::{Lsn, PageIndex};
use serde::{Deserialize, Serialize};

use super::mapping::Mapping;
use crate::{HUGE_PAGE_BYTES, collapse_huge_pages};

pub(super) const FRAME_BYTES: usize = 4096;
/// The memory of a frame's header and hints.
pub(super) const FRAME_OVERHEAD_BYTES: usize =
    size_of::<Header>() + size_of::<Bucket>() / FRAMES_PER_BUCKET + size_of::<AtomicU32>();
const FRAMES_PER_BUCKET: usize = 2;
/// The frame count is a multiple of this, which aligns each part of the memory.
const FRAME_COUNT_STEP: usize = 64;
/// A search through more versions of one page takes longer than a request to the node.
const MAX_VERSION_COUNT: usize = 24;

/// The index of a frame. Frame 0 holds no page, and stands for none.
pub type FrameIndex = u32;

#[repr(C, align(64))]
pub(super) struct Header {
    pub sequence: AtomicU64,
    pub table_id: AtomicU64,
    pub first_lsn: AtomicU64,
    /// Exclusive. It is 0 unless the page is published, and is written after the other fields.
    pub end_lsn: AtomicU64,
    pub index: AtomicU32,
    /// The frame with the next bytes of the page, or the next free frame.
    pub next_frame: AtomicU32,
    /// A hint for the previous version of the page.
    pub older_frame: AtomicU32,
}

/// Hints for the newest versions of pages. Each is 0, or has the low half of the page's hash above
/// a frame index.
pub(super) type Bucket = [AtomicU64; 8];

/// Names an applied snapshot in shared memory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SharedSnapshot {
    pub(super) table_id: u64,
    pub(super) lsn: Lsn,
}

/// A node's pages, as its workers read them.
pub struct SharedFrames {
    /// The frames, the headers, the buckets, and the hints for single snapshots.
    pub(super) mapping: Mapping,
    pub(super) frame_count: usize,
}

fn compute_hash(table_id: u64, index: PageIndex, lsn: Lsn) -> u64 {
    let key = u128::from(table_id) << 32 | u128::from(index);
    xxhash_rust::xxh3::xxh3_64_with_seed(&key.to_le_bytes(), lsn)
}

impl SharedFrames {
    /// Creates writable memory for at least `frame_count` frames, beside frame 0.
    pub(super) fn create(frame_count: usize) -> std::io::Result<Self> {
        let frame_count = (frame_count + 1).next_multiple_of(FRAME_COUNT_STEP).min(1 << 31);
        Mapping::create(frame_count * (FRAME_BYTES + FRAME_OVERHEAD_BYTES)).map(Self::new)
    }

    /// Maps the memory of [`PageArena::get_descriptor`](crate::PageArena::get_descriptor).
    pub fn open_read_only(descriptor: BorrowedFd<'_>) -> std::io::Result<Self> {
        Mapping::open_read_only(descriptor).map(Self::new)
    }

    fn new(mapping: Mapping) -> Self {
        let frame_count = mapping.length / (FRAME_BYTES + FRAME_OVERHEAD_BYTES);
        assert!(frame_count > 0 && frame_count.is_multiple_of(FRAME_COUNT_STEP));
        Self { mapping, frame_count }
    }

    /// Returns the array that follows `preceding_bytes` for each frame. `T` consists of atomics.
    fn get_array<T>(&self, preceding_bytes: usize, length: usize) -> &[T] {
        let offset = self.frame_count * preceding_bytes;
        assert!(offset + length * size_of::<T>() <= self.mapping.length);
        // SAFETY: the range is mapped and aligned, and any bytes are valid atomics.
        unsafe { std::slice::from_raw_parts(self.mapping.address.add(offset).cast(), length) }
    }

    pub(super) fn get_header(&self, frame: FrameIndex) -> &Header {
        &self.get_array(FRAME_BYTES, self.frame_count)[frame as usize]
    }

    /// Returns the bucket of a page, and the upper half of its hint.
    pub(super) fn find_bucket(&self, table_id: u64, index: PageIndex) -> (&Bucket, u64) {
        let bucket_count = self.frame_count / FRAMES_PER_BUCKET;
        let buckets = self.get_array(FRAME_BYTES + size_of::<Header>(), bucket_count);
        let hash = compute_hash(table_id, index, 0);
        (&buckets[(hash >> 32) as usize % bucket_count], hash & u64::from(u32::MAX))
    }

    /// Returns the hint for the page `index` of exactly `snapshot`.
    pub(super) fn get_snapshot_hint(
        &self,
        snapshot: SharedSnapshot,
        index: PageIndex,
    ) -> &AtomicU32 {
        let preceding_bytes = FRAME_BYTES + FRAME_OVERHEAD_BYTES - size_of::<AtomicU32>();
        let hash = compute_hash(snapshot.table_id, index, snapshot.lsn);
        &self.get_array(preceding_bytes, self.frame_count)[hash as usize % self.frame_count]
    }

    pub(super) fn get_frame_address(&self, frame: FrameIndex) -> *mut u8 {
        assert!((frame as usize) < self.frame_count);
        self.mapping.address.wrapping_add(frame as usize * FRAME_BYTES)
    }

    /// Call it once for each `frame`, before its first use. It allocates huge pages
    /// from the second [`HUGE_PAGE_BYTES`] of frames on, so a node with few pages takes little memory.
    pub(super) fn prepare_frame(&self, frame: FrameIndex) {
        let (start_address, offset) = (self.mapping.address.addr(), frame as usize * FRAME_BYTES);
        let end_address = start_address + self.mapping.length;
        if offset.is_multiple_of(HUGE_PAGE_BYTES) {
            let address = start_address + offset;
            collapse_huge_pages(address..end_address.min(address + HUGE_PAGE_BYTES));
        }
        if offset == HUGE_PAGE_BYTES {
            // The headers and hints.
            collapse_huge_pages(start_address + self.frame_count * FRAME_BYTES..end_address);
        }
    }

    /// Fills `page` from the frames that start at `frame`. The result is arbitrary unless the node
    /// holds that page meanwhile.
    pub fn copy_page(&self, mut frame: FrameIndex, page: &mut [u8]) {
        for (position, part) in page.chunks_mut(FRAME_BYTES).enumerate() {
            if position > 0 {
                frame = self.get_header(frame).next_frame.load(Relaxed);
            }
            let address = self.get_frame_address(frame);
            // SAFETY: `part` is no longer than the frame. A concurrent write changes only its bytes.
            unsafe { address.copy_to_nonoverlapping(part.as_mut_ptr(), part.len()) };
        }
    }

    /// Fills `page` with the page `index` of `snapshot`. After `false`, `page` is arbitrary.
    pub fn read_page(&self, snapshot: SharedSnapshot, index: PageIndex, page: &mut [u8]) -> bool {
        self.find_and_copy(snapshot, index, page).is_some()
    }

    /// Returns the frame and the sequence of the page `index` of `snapshot`. No other content ever
    /// has both.
    pub fn identify_page(
        &self,
        snapshot: SharedSnapshot,
        index: PageIndex,
    ) -> Option<(FrameIndex, u64)> {
        self.find_and_copy(snapshot, index, &mut [])
    }

    fn find_and_copy(
        &self,
        snapshot: SharedSnapshot,
        index: PageIndex,
        page: &mut [u8],
    ) -> Option<(FrameIndex, u64)> {
        let (bucket, tag) = self.find_bucket(snapshot.table_id, index);
        let mut hints = bucket.iter().map(|hint| hint.load(Acquire));
        let mut frame = hints.find(|hint| hint >> 32 == tag).unwrap_or(0) as FrameIndex;
        if let found @ Some(_) = self.try_read_frame(frame, snapshot, index, page) {
            return found;
        }
        let hinted_frame = self.get_snapshot_hint(snapshot, index).load(Acquire);
        if let found @ Some(_) = self.try_read_frame(hinted_frame, snapshot, index, page) {
            return found;
        }
        for _ in 1..MAX_VERSION_COUNT {
            let header = self.get_header(frame);
            if header.first_lsn.load(Relaxed) <= snapshot.lsn || header.index.load(Relaxed) != index
            {
                break;
            }
            frame = header.older_frame.load(Relaxed);
            if let found @ Some(_) = self.try_read_frame(frame, snapshot, index, page) {
                return found;
            }
        }
        None
    }

    fn try_read_frame(
        &self,
        frame: FrameIndex,
        snapshot: SharedSnapshot,
        index: PageIndex,
        page: &mut [u8],
    ) -> Option<(FrameIndex, u64)> {
        let header = self.get_header(frame);
        let sequence = header.sequence.load(Acquire);
        let is_match = snapshot.lsn < header.end_lsn.load(Acquire)
            && header.first_lsn.load(Relaxed) <= snapshot.lsn
            && header.table_id.load(Relaxed) == snapshot.table_id
            && header.index.load(Relaxed) == index;
        if !is_match {
            return None;
        }
        self.copy_page(frame, page);
        fence(Acquire);
        (header.sequence.load(Relaxed) == sequence).then_some((frame, sequence))
    }
}
