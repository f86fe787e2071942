//! The pages that replayed writes have produced, and the file `view` that stores them.
//!
//! The file bounds the memory of a view, and saves a replay after reopening. It can always be
//! rebuilt from the outbox, so any damage only discards it. Its layout is a header, then batches.
//! A batch is an index, which links to that of the previous batch, and then its pages in ascending
//! order, each followed by a checksum. Batches are immutable. The header names the last one, and is written after an fsync.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use bytes::{Buf, BufMut, Bytes};
use lazypage_core::{PageIndex, PageSet, Result, SnapshotId, bail, page::compute_checksum};
use lazypage_replica::DeviceFile;

use super::Progress;

/// Changes with the layout, and with the meaning of a partial write's pages.
const FORMAT: &[u8; 16] = b"lazypage view 4\0";
const HEADER_BYTES: usize = 128;
const CHECKSUM_BYTES: usize = size_of::<u64>();
/// The page bytes that a view keeps in memory.
const MAX_RECENT_BYTES: usize = 2 << 20;
/// Bounds the replay after reopening, to about 20 writes of one row. The unit is the read of a page.
const MAX_UNSAVED_COST: u32 = 256;
/// The cost of running a write, apart from its pages.
const ENTRY_COST: u32 = 4;
const PAGE_WRITE_COST: u32 = 4;

/// The position of a batch's index, and the checksum of its content.
#[derive(Clone, Copy, Default)]
struct Extent {
    offset: u64,
    length: u32,
    checksum: u64,
}

impl Extent {
    fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.put_u64(self.offset);
        bytes.put_u32(self.length);
        bytes.put_u64(self.checksum);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let (offset, length) = (bytes.try_get_u64().ok()?, bytes.try_get_u32().ok()?);
        Some(Self { offset, length, checksum: bytes.try_get_u64().ok()? })
    }

    fn get_end(&self) -> u64 {
        self.offset.saturating_add(self.length.into())
    }
}

struct Batch {
    index: Extent,
    pages: PageSet,
}

/// The file that all views of a replica share.
pub(crate) struct ViewFile {
    file: Box<dyn DeviceFile>,
    length: AtomicU64,
    /// The length at the last failed read, or 0. Later batches are intact, so that a replay replaces the
    /// damaged pages even while the file cannot be emptied.
    damaged_length: AtomicU64,
    /// Whether any read has failed. Each new batch is then read back, since a replay on a file that keeps
    /// failing would start again without end.
    has_failed_read: AtomicBool,
}

impl ViewFile {
    pub fn new(file: Box<dyn DeviceFile>) -> Result<Arc<Self>> {
        let length = file.get_length()?.max(HEADER_BYTES as u64).into();
        Ok(Arc::new(Self { file, length, damaged_length: 0.into(), has_failed_read: false.into() }))
    }

    /// Empties the file, unless a view refers to it.
    pub fn reclaim_space(file: &mut Arc<Self>) {
        let Some(Self { file, length, damaged_length, .. }) = Arc::get_mut(file) else { return };
        // Without the fsync, the old header could come back and name pages of a later view.
        if *length.get_mut() > HEADER_BYTES as u64 && file.truncate(0).and(file.sync()).is_ok() {
            (*length, *damaged_length) = ((HEADER_BYTES as u64).into(), 0.into());
        }
    }
}

fn encode_header_prefix(snapshot: SnapshotId) -> Vec<u8> {
    [FORMAT, &snapshot.lsn.to_be_bytes()[..], &snapshot.hash.0].concat()
}

/// Pages on top of a view's snapshot and `strict` writes. A clone takes time in proportion to the
/// pages in memory.
#[derive(Clone)]
pub(crate) struct ReplayedPages {
    file: Arc<ViewFile>,
    /// Pages past it may remain here. SQLite writes such a page before it reads it again.
    page_count: u32,
    recent: BTreeMap<PageIndex, Bytes>,
    /// Oldest first.
    batches: Arc<Vec<Arc<Batch>>>,
    /// The cost of replaying the writes since the header was last written.
    unsaved_cost: u32,
}

impl ReplayedPages {
    pub fn new(file: Arc<ViewFile>, page_count: u32) -> Self {
        let (recent, batches) = Default::default();
        Self { file, page_count, recent, batches, unsaved_cost: 0 }
    }

    /// Returns what was last saved, if it is intact, belongs to `snapshot` and `is_usable`.
    pub fn load(
        file: &Arc<ViewFile>,
        snapshot: SnapshotId,
        is_usable: impl FnOnce(&Progress) -> bool,
    ) -> Option<(Self, Progress)> {
        let file_length = file.length.load(Ordering::Relaxed);
        if file_length == HEADER_BYTES as u64 {
            return None;
        }
        let mut header = [0; HEADER_BYTES];
        file.file.read_at(0, &mut header).ok()?;
        let (content, checksum) = header.split_last_chunk()?;
        let content = Some(content).filter(|it| compute_checksum(it).to_be_bytes() == *checksum)?;
        let mut fields = content.strip_prefix(&encode_header_prefix(snapshot)[..])?;
        let progress = Progress {
            last_sequence: fields.get_u64(),
            entry_digest: fields.get_u64(),
            included_count: fields.get_u32(),
            missing_count: fields.get_u32(),
            assumed_count: fields.get_u32(),
            resident_page_count: fields.get_u32(),
            is_partial: fields.get_u8() != 0,
            is_unreadable: fields.get_u8() != 0,
            has_assumed_outcome: fields.get_u8() != 0,
        };
        let progress = Some(progress).filter(is_usable)?;
        let mut pages = Self::new(file.clone(), fields.get_u32());
        let (mut extent, mut end, mut batches) =
            (Extent::decode(&mut fields)?, file_length, Vec::new());
        while extent.length > 0 {
            let mut index = (extent.get_end() <= end).then(|| vec![0; extent.length as usize])?;
            file.file.read_at(extent.offset, &mut index).ok()?;
            let mut fields =
                Some(&index[..]).filter(|it| compute_checksum(it) == extent.checksum)?;
            let previous = Extent::decode(&mut fields)?;
            let pages = std::iter::from_fn(|| fields.try_get_u32().ok()).collect();
            batches.push(Arc::new(Batch { index: extent, pages }));
            (end, extent) = (extent.offset, previous);
        }
        batches.reverse();
        pages.batches = Arc::new(batches);
        (!pages.is_damaged()).then_some((pages, progress))
    }

    pub fn get_page_count(&self) -> u32 {
        self.page_count
    }

    pub fn set_page_count(&mut self, page_count: u32) {
        self.page_count = page_count;
    }

    /// Returns whether it has pages that were stored before a failed read of the file.
    pub fn is_damaged(&self) -> bool {
        let damaged_length = self.file.damaged_length.load(Ordering::Relaxed);
        self.batches.first().is_some_and(|batch| batch.index.offset < damaged_length)
    }

    /// Reads the page into `page`. Returns `false` if no replayed write has written it.
    pub fn read_page(&self, index: PageIndex, page: &mut [u8]) -> Result<bool> {
        if let Some(content) = self.recent.get(&index) {
            page.copy_from_slice(content);
            return Ok(true);
        }
        let Some(batch) = self.batches.iter().rfind(|batch| batch.pages.contains(index)) else {
            return Ok(false);
        };
        let mut stored = vec![0; page.len() + CHECKSUM_BYTES];
        let offset = batch.index.get_end() + (batch.pages.rank(index) - 1) * stored.len() as u64;
        let is_read = self.file.file.read_at(offset, &mut stored).is_ok();
        let (content, checksum) = stored.split_at(page.len());
        page.copy_from_slice(content);
        if !is_read || compute_checksum(page).to_be_bytes() != checksum {
            // A view that is already known to be damaged says nothing about later batches.
            if !self.is_damaged() {
                let length = self.file.length.load(Ordering::Relaxed);
                self.file.damaged_length.fetch_max(length, Ordering::Relaxed);
            }
            self.file.has_failed_read.store(true, Ordering::Relaxed);
            bail!(NotResident, "page {index} in the file view is damaged, and will be rebuilt");
        }
        Ok(true)
    }

    pub fn write_page(&mut self, index: PageIndex, page: Bytes) -> Result<()> {
        if self.recent.len() * page.len() >= MAX_RECENT_BYTES {
            self.write_batch()?;
        }
        self.recent.insert(index, page);
        self.unsaved_cost = self.unsaved_cost.saturating_add(PAGE_WRITE_COST);
        Ok(())
    }

    /// Counts the cost of a write that has read `page_count` pages.
    pub fn add_read_cost(&mut self, page_count: u32) {
        self.unsaved_cost = self.unsaved_cost.saturating_add(page_count).saturating_add(ENTRY_COST);
    }

    fn get_last_index(&self) -> Extent {
        self.batches.last().map(|batch| batch.index).unwrap_or_default()
    }

    fn write_batch(&mut self) -> Result<()> {
        let mut bytes = Vec::new();
        self.get_last_index().encode(&mut bytes);
        self.recent.keys().for_each(|&index| bytes.put_u32(index));
        let (length, checksum) = (bytes.len() as u32, compute_checksum(&bytes));
        bytes.reserve_exact(self.recent.values().map(|page| page.len() + CHECKSUM_BYTES).sum());
        for page in self.recent.values() {
            bytes.put_slice(page);
            bytes.put_u64(compute_checksum(page));
        }
        let offset = self.file.length.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.file.file.write_at(offset, &bytes)?;
        if self.file.has_failed_read.load(Ordering::Relaxed) {
            let mut stored = vec![0; bytes.len()];
            self.file.file.read_at(offset, &mut stored)?;
            if stored != bytes {
                bail!(Io, "the file view does not keep the bytes that are written to it");
            }
        }
        let pages = self.recent.keys().copied().collect();
        let batch = Batch { index: Extent { offset, length, checksum }, pages };
        Arc::make_mut(&mut self.batches).push(Arc::new(batch));
        self.recent.clear();
        self.unsaved_cost = MAX_UNSAVED_COST;
        Ok(())
    }

    /// Stores the pages as the result of `progress` on `snapshot`, if enough has changed.
    pub fn save_if_due(&mut self, snapshot: SnapshotId, progress: &Progress) -> Result<()> {
        if self.unsaved_cost < MAX_UNSAVED_COST {
            return Ok(());
        }
        // After a failure, the next attempt is due no sooner than after a success.
        let result = self.write_batch().and_then(|()| self.file.file.sync());
        self.unsaved_cost = 0;
        result?;
        let mut header = encode_header_prefix(snapshot);
        header.put_u64(progress.last_sequence);
        header.put_u64(progress.entry_digest);
        header.put_u32(progress.included_count);
        header.put_u32(progress.missing_count);
        header.put_u32(progress.assumed_count);
        header.put_u32(progress.resident_page_count);
        let flags = [progress.is_partial, progress.is_unreadable, progress.has_assumed_outcome];
        header.extend(flags.map(u8::from));
        header.put_u32(self.page_count);
        self.get_last_index().encode(&mut header);
        header.resize(HEADER_BYTES - CHECKSUM_BYTES, 0);
        header.put_u64(compute_checksum(&header));
        self.file.file.write_at(0, &header)
    }
}
