//! The node's side of the shared memory: it allocates frames, and publishes the pages in them.
//!
//! `frames` has the layout, and the protocol with readers.

use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize, fence};

use bytes::Bytes;
use lazypage_core::{Lsn, PageIndex};
use parking_lot::Mutex;

use super::frames::{
    FRAME_BYTES, FRAME_OVERHEAD_BYTES, FrameIndex, Header, SharedFrames, SharedSnapshot,
};

struct FreeFrames {
    /// The frames that have been freed, linked by `next_frame`. The latest one is first.
    first_frame: FrameIndex,
    /// From here on, no frame has been used. Those take no memory.
    first_unused_frame: FrameIndex,
    frame_count: usize,
}

/// The memory of all uncompressed pages in a node's cache.
pub struct PageArena {
    frames: SharedFrames,
    free_frames: Mutex<FreeFrames>,
    /// The memory that further [`PrivatePage`]s may take.
    private_bytes: AtomicUsize,
    next_table_id: AtomicU64,
}

/// Owns the frames of one page, whose content never changes.
pub(crate) struct SharedPage {
    arena: Arc<PageArena>,
    frame: FrameIndex,
    length: u32,
}

/// A page that no lookup finds. A worker reads it only if its job names the frame.
pub struct PrivatePage(SharedPage);

/// Returns the memory that a page of `length` bytes takes in an arena.
pub(crate) fn count_frame_bytes(length: usize) -> usize {
    length.div_ceil(FRAME_BYTES) * (FRAME_BYTES + FRAME_OVERHEAD_BYTES)
}

impl PageArena {
    /// Creates an arena of `byte_count`, of which [`PrivatePage`]s may take `private_bytes`.
    pub(crate) fn create(byte_count: usize, private_bytes: usize) -> std::io::Result<Arc<Self>> {
        let frames = SharedFrames::create(byte_count / count_frame_bytes(1))?;
        let frame_count = frames.frame_count - 1;
        Ok(Arc::new(Self {
            frames,
            free_frames: Mutex::new(FreeFrames {
                first_frame: 0,
                first_unused_frame: 1,
                frame_count,
            }),
            private_bytes: private_bytes.into(),
            next_table_id: 1.into(),
        }))
    }

    /// Returns the descriptor for [`SharedFrames::open_read_only`], if the system can share memory.
    pub fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.frames.mapping.get_descriptor()
    }

    /// Returns an id that no other table has had.
    pub(crate) fn create_table_id(&self) -> u64 {
        self.next_table_id.fetch_add(1, Relaxed)
    }

    /// Returns the first of `frame_count` linked frames.
    fn allocate_frames(&self, frame_count: usize) -> Option<FrameIndex> {
        let mut free = self.free_frames.lock();
        free.frame_count = free.frame_count.checked_sub(frame_count)?;
        let (mut first_frame, first_unused_frame) = (0, free.first_unused_frame);
        for _ in 0..frame_count {
            let is_unused = free.first_frame == 0;
            let frame = if is_unused { free.first_unused_frame } else { free.first_frame };
            free.first_unused_frame += u32::from(is_unused);
            free.first_frame = self.frames.get_header(frame).next_frame.swap(first_frame, Relaxed);
            first_frame = frame;
        }
        let new_frames = first_unused_frame..free.first_unused_frame;
        drop(free);
        new_frames.for_each(|frame| self.frames.prepare_frame(frame));
        Some(first_frame)
    }

    /// Copies `page`, unless it is empty or the arena is full. The copy is not yet published.
    pub(crate) fn store_page(self: &Arc<Self>, page: &[u8]) -> Option<SharedPage> {
        let first_frame =
            self.allocate_frames(page.len().div_ceil(FRAME_BYTES)).filter(|frame| *frame != 0)?;
        // A reader that sees one of the following writes also sees the previous page's last sequence.
        fence(Release);
        let mut frame = first_frame;
        for part in page.chunks(FRAME_BYTES) {
            let address = self.frames.get_frame_address(frame);
            // SAFETY: `part` is no longer than the frame, which this call owns.
            unsafe { address.copy_from_nonoverlapping(part.as_ptr(), part.len()) };
            frame = self.frames.get_header(frame).next_frame.load(Relaxed);
        }
        Some(SharedPage { arena: self.clone(), frame: first_frame, length: page.len() as u32 })
    }

    /// Copies `page`, unless it is empty or private pages have used up their memory.
    pub fn store_private_page(self: &Arc<Self>, page: &[u8]) -> Option<PrivatePage> {
        let shared_page = self.store_page(page)?;
        let subtract = |available: usize| available.checked_sub(shared_page.count_bytes());
        self.private_bytes.fetch_update(Relaxed, Relaxed, subtract).ok()?;
        Some(PrivatePage(shared_page))
    }

    #[cfg(test)]
    pub(crate) fn count_used_frames(&self) -> usize {
        self.frames.frame_count - 1 - self.free_frames.lock().frame_count
    }
}

impl SharedPage {
    fn get_header(&self) -> &Header {
        self.arena.frames.get_header(self.frame)
    }

    pub fn count_bytes(&self) -> usize {
        count_frame_bytes(self.length as usize)
    }

    pub fn copy_content(&self) -> Bytes {
        let mut page = vec![0; self.length as usize];
        self.arena.frames.copy_page(self.frame, &mut page);
        page.into()
    }

    /// Names the page. Call it once, before the page is published.
    pub fn set_version(&self, table_id: u64, index: PageIndex, version: Lsn) {
        let header = self.get_header();
        header.table_id.store(table_id, Relaxed);
        header.index.store(index, Relaxed);
        header.first_lsn.store(version, Relaxed);
        header.older_frame.store(0, Relaxed);
    }

    /// Lets readers use the page for every snapshot from its version on, until [`Self::set_end`].
    pub fn publish_as_newest(&self) {
        let header = self.get_header();
        let (table_id, index) = (header.table_id.load(Relaxed), header.index.load(Relaxed));
        let (bucket, tag) = self.arena.frames.find_bucket(table_id, index);
        let find_hint = |tag| bucket.iter().find(|hint| hint.load(Relaxed) >> 32 == tag);
        let hint = find_hint(tag).or_else(|| find_hint(0));
        let hint = hint.unwrap_or(&bucket[self.frame as usize % bucket.len()]);
        header.older_frame.store(hint.load(Relaxed) as FrameIndex, Relaxed);
        header.end_lsn.store(Lsn::MAX, Release);
        hint.store(tag << 32 | u64::from(self.frame), Release);
    }

    /// Lets readers use the page for the snapshots from its version to `snapshot`.
    pub fn publish_for_snapshot(&self, snapshot: SharedSnapshot) {
        let header = self.get_header();
        assert_eq!(header.table_id.load(Relaxed), snapshot.table_id);
        header.end_lsn.fetch_max(snapshot.lsn + 1, Release);
        let hint = self.arena.frames.get_snapshot_hint(snapshot, header.index.load(Relaxed));
        hint.store(self.frame, Release);
    }

    /// Stops readers from using the page for the snapshots from `end_lsn` on.
    pub fn set_end(&self, end_lsn: Lsn) {
        self.get_header().end_lsn.store(end_lsn, Release);
    }
}

impl Drop for SharedPage {
    fn drop(&mut self) {
        let (frames, header) = (&self.arena.frames, self.get_header());
        header.end_lsn.store(0, Relaxed);
        header.sequence.fetch_add(1, Release);
        fence(Release);
        let (table_id, index) = (header.table_id.load(Relaxed), header.index.load(Relaxed));
        let (bucket, _) = frames.find_bucket(table_id, index);
        let own_hint = bucket.iter().find(|hint| hint.load(Relaxed) as FrameIndex == self.frame);
        own_hint.inspect(|hint| hint.store(0, Relaxed));
        let (mut free, mut frame) = (self.arena.free_frames.lock(), self.frame);
        while frame != 0 {
            let next_frame = frames.get_header(frame).next_frame.swap(free.first_frame, Relaxed);
            (free.first_frame, frame) = (frame, next_frame);
            free.frame_count += 1;
        }
    }
}

impl PrivatePage {
    /// Returns the argument for [`SharedFrames::copy_page`].
    pub fn get_frame(&self) -> FrameIndex {
        self.0.frame
    }
}

impl Drop for PrivatePage {
    fn drop(&mut self) {
        self.0.arena.private_bytes.fetch_add(self.0.count_bytes(), Relaxed);
    }
}
