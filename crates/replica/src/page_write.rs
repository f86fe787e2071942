//! A `strict` write: pages built on one snapshot, sent inline as deltas or staged in chunks.
//!
//! Chunk boundaries depend on the write alone, so an upload resumes after a restart.

mod splice;

use lazypage_core::{
    CompressedPage, ContentDigest, Digest, PageContent, PageDelta, PageIndex, PageSize, Result,
    SnapshotId, TransactionId,
    script::{KeyList, RowBasis, Rows},
    wire::{Chunk, OVERFLOW_HEADER_BYTES, Operation, PageCommit, SplicedPages},
};
use serde::{Deserialize, Serialize};

use self::splice::Splice;
use crate::{
    cache::Page,
    overlay::{Overlay, SpillFile, StoredPage},
};

/// A write of more page bytes is staged, whatever its deltas would save.
const MAX_INLINE_PAGE_BYTES: usize = 1 << 20;
/// A write of more encoded bytes is staged: this is 2 s on a 256 kbit/s link.
const MAX_INLINE_ENCODED_BYTES: usize = 64 << 10;
/// A chunk is small enough for a short wake, unless that would make too many chunks.
const MIN_CHUNK_BYTES: usize = 64 << 10;
const MAX_CHUNK_BYTES: usize = 4 << 20;
const PREFERRED_CHUNK_COUNT: usize = 256;

type PageList = [(PageIndex, StoredPage)];

/// The pages of one commit.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct PageWrite {
    /// The snapshot that the pages were built on.
    pub base: SnapshotId,
    page_size: PageSize,
    page_count: u32,
    content_digest: ContentDigest,
    /// The pages that are sent as they are, ascending, and then those of each of `splices`.
    pages: Vec<(PageIndex, StoredPage)>,
    splices: Vec<Splice>,
    /// The pages as they are sent, unless they are staged.
    inline_pages: Option<Vec<(PageIndex, PageContent)>>,
    _retired_rowid_changes: (),
    /// The `user_version` that the application was written for, if the caller sets it.
    pub user_version: Option<i32>,
    /// The keys that the write changed. They are unknown unless the caller sets them.
    pub keys: KeyList,
    /// See [`PageCommit::token_bases`].
    pub token_bases: Vec<(u32, RowBasis)>,
}

/// A [`PageWrite`] as release 0.1.0 stored it.
#[derive(Deserialize)]
pub(crate) struct PageWriteVersion1 {
    base: SnapshotId,
    page_size: PageSize,
    page_count: u32,
    content_digest: ContentDigest,
    pages: Vec<(PageIndex, StoredPage)>,
    inline_pages: Option<Vec<(PageIndex, PageContent)>>,
}

impl From<PageWriteVersion1> for PageWrite {
    fn from(old: PageWriteVersion1) -> Self {
        Self {
            base: old.base,
            page_size: old.page_size,
            page_count: old.page_count,
            content_digest: old.content_digest,
            pages: old.pages,
            splices: Vec::new(),
            inline_pages: old.inline_pages,
            _retired_rowid_changes: (),
            keys: KeyList::default(),
            token_bases: Vec::new(),
            user_version: None,
        }
    }
}

impl PageWrite {
    /// Freezes `overlay`, and makes its spilled pages durable. `read_base` reads a page of `base`
    /// if it is resident.
    pub fn build(
        base: SnapshotId,
        overlay: &Overlay,
        mut read_base: impl FnMut(PageIndex, &mut [u8]) -> bool,
    ) -> Result<Self> {
        let (page_count, page_bytes) = (overlay.get_page_count(), overlay.page_size.as_usize());
        let mut pages = overlay.pages.clone();
        // The server sees only the final page count, so truncated and regrown pages are explicit.
        for index in overlay.visible_page_count..page_count.min(overlay.base_page_count) {
            pages.entry(index).or_insert(StoredPage::Compressed(CompressedPage::default()));
        }
        let is_small = pages.len() <= MAX_INLINE_PAGE_BYTES / page_bytes;
        let (mut page, mut base_page) = (vec![0; page_bytes], vec![0; page_bytes]);
        let mut content_digest = ContentDigest::default();
        let mut inline_pages = Vec::new();
        for (&index, stored) in &mut pages {
            overlay.spill_file.read_page(stored, &mut page)?;
            content_digest.add_page(index, &page);
            if is_small {
                let compressed = CompressedPage::compress(&page);
                let delta = read_base(index, &mut base_page)
                    .then(|| PageDelta::encode(&base_page, &page))
                    .flatten()
                    .map(|delta| PageContent::Delta { base_lsn: base.lsn, delta })
                    .filter(|delta| delta.get_byte_count() < compressed.0.len());
                inline_pages.push((index, delta.unwrap_or(PageContent::Full(compressed.clone()))));
                *stored = StoredPage::Compressed(compressed);
            } else if matches!(stored, StoredPage::Plain(_)) {
                *stored = overlay.spill_file.append_page(&page)?;
            }
        }
        if !is_small {
            overlay.spill_file.sync()?;
        }
        let encoded_bytes: usize = inline_pages.iter().map(|(_, page)| page.get_byte_count()).sum();
        let is_inline = is_small && encoded_bytes <= MAX_INLINE_ENCODED_BYTES;
        Ok(Self {
            base,
            page_size: overlay.page_size,
            page_count,
            content_digest,
            pages: pages.into_iter().collect(),
            splices: Vec::new(),
            inline_pages: is_inline.then_some(inline_pages),
            _retired_rowid_changes: (),
            keys: KeyList::default(),
            token_bases: Vec::new(),
            user_version: None,
        })
    }

    /// Returns the snapshot that this write makes if it is committed with `id`.
    pub fn derive_snapshot(&self, id: TransactionId) -> SnapshotId {
        self.base.derive_next(id, self.page_count, self.content_digest)
    }

    /// Returns a digest of the pages, for a write that has no SQL.
    pub fn compute_digest(&self, requested_page_count: Option<u32>) -> Digest {
        self.content_digest.compute_write_digest(requested_page_count)
    }

    /// Returns the volume's page count after the write.
    pub fn get_page_count(&self) -> u32 {
        self.page_count
    }

    /// Returns the number of written pages.
    pub fn get_written_page_count(&self) -> usize {
        self.pages.len()
    }

    /// Returns the bytes of its deltas, or of its pages before compression if they are staged.
    pub(crate) fn count_upload_bytes(&self) -> usize {
        match &self.inline_pages {
            Some(pages) => pages.iter().map(|(_, page)| page.get_byte_count()).sum(),
            None => self.count_plain_pages().saturating_mul(self.page_size.as_usize()),
        }
    }

    pub(crate) fn count_memory_bytes(&self) -> usize {
        lazypage_core::count_message_bytes(self)
    }

    /// Returns whether values must be staged before its chunks.
    pub(crate) fn has_splices(&self) -> bool {
        !self.splices.is_empty()
    }

    /// Returns the number of pages that are not spliced.
    fn count_plain_pages(&self) -> usize {
        self.pages.len().saturating_sub(self.splices.iter().map(|it| it.offsets.len()).sum())
    }

    fn count_plain_chunks(&self) -> usize {
        self.count_plain_pages().div_ceil(self.get_chunk_page_count())
    }

    /// Returns the pages of one chunk, and its splice if it has one.
    fn find_chunk(&self, chunk_index: u32) -> Option<(&PageList, Option<&Splice>)> {
        let (plain, spliced) = self.pages.split_at(self.count_plain_pages());
        let Some(position) = (chunk_index as usize).checked_sub(self.count_plain_chunks()) else {
            return Some((
                plain.chunks(self.get_chunk_page_count()).nth(chunk_index as usize)?,
                None,
            ));
        };
        let splice = self.splices.get(position)?;
        let start: usize = self.splices[..position].iter().map(|it| it.offsets.len()).sum();
        Some((spliced.get(start..start + splice.offsets.len())?, Some(splice)))
    }

    fn get_chunk_page_count(&self) -> usize {
        let page_bytes = self.page_size.as_usize();
        (self.count_plain_pages() / PREFERRED_CHUNK_COUNT)
            .clamp(MIN_CHUNK_BYTES / page_bytes, MAX_CHUNK_BYTES / page_bytes)
    }

    /// Returns the number of chunks to stage before the commit is sent.
    pub fn get_chunk_count(&self) -> u32 {
        match self.inline_pages {
            Some(_) => 0,
            None => self.count_all_chunks(),
        }
    }

    /// Returns the number of chunks that [`Self::read_chunk_pages`] has, also for an inline write.
    pub(crate) fn count_all_chunks(&self) -> u32 {
        (self.count_plain_chunks() + self.splices.len()) as u32
    }

    /// Reads the pages of one chunk, as the versions that the commit makes.
    pub fn read_chunk_pages(&self, chunk_index: u32, spill_file: &SpillFile) -> Result<Vec<Page>> {
        let chunk = self.find_chunk(chunk_index).map(|(pages, _)| pages);
        let read_page = |(index, stored): &(PageIndex, StoredPage)| {
            let mut content = vec![0; self.page_size.as_usize()];
            spill_file.read_page(stored, &mut content)?;
            Ok(Page { index: *index, version: self.base.lsn + 1, content: content.into() })
        };
        chunk.unwrap_or_default().iter().map(read_page).collect()
    }

    /// Returns the request that stages a chunk, or `None` if the chunk has the digest `staged`.
    pub(crate) fn build_chunk(
        &self,
        transaction_id: TransactionId,
        chunk_index: u32,
        staged: Option<ContentDigest>,
        spill_file: &SpillFile,
    ) -> Result<Option<Operation>> {
        let pages = self.read_chunk_pages(chunk_index, spill_file)?;
        let mut digest = ContentDigest::default();
        pages.iter().for_each(|page| digest.add_page(page.index, &page.content));
        if staged == Some(digest) {
            return Ok(None);
        }
        let chunk = Chunk {
            transaction_id,
            base_lsn: self.base.lsn,
            index: chunk_index,
            pages: Vec::new(),
        };
        let Some((_, Some(splice))) = self.find_chunk(chunk_index) else {
            let compress = |page: &Page| (page.index, CompressedPage::compress(&page.content));
            return Ok(Some(Operation::Stage(Chunk {
                pages: pages.iter().map(compress).collect(),
                ..chunk
            })));
        };
        let describe_page = |(page, offset): (&Page, &u32)| {
            let header: [u8; OVERFLOW_HEADER_BYTES] = std::array::from_fn(|it| page.content[it]);
            (page.index, header, *offset)
        };
        let pages = pages.iter().zip(&splice.offsets).map(describe_page).collect();
        Ok(Some(Operation::StageSpliced {
            chunk,
            spliced: SplicedPages { value: splice.value, pages },
        }))
    }

    pub(crate) fn build_commit(&self, rows: Rows) -> PageCommit {
        PageCommit {
            base_lsn: self.base.lsn,
            base_hash: Some(self.base.hash),
            page_count: Some(self.page_count),
            pages: self.inline_pages.clone().unwrap_or_default(),
            chunk_count: self.get_chunk_count(),
            content: self.inline_pages.is_none().then_some(self.content_digest),
            keys: self.keys.clone(),
            token_bases: self.token_bases.clone(),
            user_version: self.user_version,
            rows,
        }
    }

    pub(crate) fn is_spilled(&self) -> bool {
        self.pages.iter().any(|(_, page)| matches!(page, StoredPage::Spilled { .. }))
    }

    /// Applies the write to `overlay`, whose content is the snapshot `base`.
    pub fn apply_to(&self, overlay: &mut Overlay) {
        overlay.set_page_count(self.page_count);
        overlay.pages.extend(self.pages.iter().cloned());
    }
}
