//! Pages that were written on the device and are not in a snapshot yet.
//!
//! An overlay keeps its first pages in memory and the rest in the `spill` file, so a transaction
//! of any size takes bounded memory. Spilled pages are immutable and checksummed. The file is
//! emptied when neither the outbox nor a transaction refers to it.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use lazypage_core::{
    CompressedPage, PageIndex, PageSize, Result, bail, limits, page::compute_checksum,
};
use serde::{Deserialize, Serialize};

use crate::store::DeviceFile;

/// The page bytes that one overlay keeps in memory.
const MAX_MEMORY_BYTES: usize = 4 << 20;

/// Where the content of a written page is.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum StoredPage {
    Plain(Bytes),
    Compressed(CompressedPage),
    Spilled { offset: u64, checksum: u64 },
}

/// The append-only file of spilled pages.
pub struct SpillFile {
    file: Box<dyn DeviceFile>,
    length: AtomicU64,
}

impl SpillFile {
    pub(crate) fn new(file: Box<dyn DeviceFile>) -> Result<Arc<Self>> {
        Ok(Arc::new(Self { length: file.get_length()?.into(), file }))
    }

    pub(crate) fn append_page(&self, page: &[u8]) -> Result<StoredPage> {
        let offset = self.length.fetch_add(page.len() as u64, Ordering::Relaxed);
        self.file.write_at(offset, page)?;
        Ok(StoredPage::Spilled { offset, checksum: compute_checksum(page) })
    }

    pub(crate) fn read_page(&self, stored: &StoredPage, page: &mut [u8]) -> Result<()> {
        match stored {
            StoredPage::Plain(content) => page.copy_from_slice(content),
            StoredPage::Compressed(content) => content.decompress_into(page)?,
            &StoredPage::Spilled { offset, checksum } => {
                self.file.read_at(offset, page)?;
                if compute_checksum(page) != checksum {
                    bail!(Corrupt, "the queued page at offset {offset} of file spill is damaged");
                }
            }
        }
        Ok(())
    }

    pub(crate) fn sync(&self) -> Result<()> {
        self.file.sync()
    }

    pub(crate) fn get_length(&self) -> u64 {
        self.length.load(Ordering::Relaxed)
    }

    pub(crate) fn truncate(&self, length: u64) -> Result<()> {
        self.file.truncate(length)?;
        self.length.store(length, Ordering::Relaxed);
        Ok(())
    }
}

/// Changes to the pages and the page count of something below it.
#[derive(Clone)]
pub struct Overlay {
    pub(crate) pages: BTreeMap<PageIndex, StoredPage>,
    pub(crate) page_size: PageSize,
    pub(crate) base_page_count: u32,
    /// The lowest page count so far. Unwritten pages from here on are zeros.
    pub(crate) visible_page_count: u32,
    pub(crate) spill_file: Arc<SpillFile>,
    page_count: u32,
}

impl Overlay {
    /// Creates an overlay without changes on `page_count` pages.
    pub fn new(page_size: PageSize, page_count: u32, spill_file: Arc<SpillFile>) -> Self {
        Self {
            pages: BTreeMap::new(),
            page_size,
            base_page_count: page_count,
            visible_page_count: page_count,
            spill_file,
            page_count,
        }
    }

    /// Creates an overlay without changes on `page_count` pages, which shares the spill file.
    pub fn create_sibling(&self, page_count: u32) -> Self {
        Self::new(self.page_size, page_count, self.spill_file.clone())
    }

    /// Returns the page count with the changes.
    pub fn get_page_count(&self) -> u32 {
        self.page_count
    }

    /// Returns whether no page was written and the page count never changed.
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
            && self.page_count == self.base_page_count
            && self.visible_page_count == self.base_page_count
    }

    /// Reads the page into `page`. Returns `false` if it is the one below the overlay.
    pub fn read_page(&self, index: PageIndex, page: &mut [u8]) -> Result<bool> {
        match self.pages.get(&index) {
            Some(stored) => self.spill_file.read_page(stored, page)?,
            None if index >= self.visible_page_count => page.fill(0),
            None => return Ok(false),
        }
        Ok(true)
    }

    /// Writes one whole page, extending the page count to include it.
    pub fn write_page(&mut self, index: PageIndex, page: &[u8]) -> Result<()> {
        let page_bytes = self.page_size.as_usize();
        if page.len() != page_bytes {
            bail!(InvalidArgument, "page {index} has {} bytes, expected {page_bytes}", page.len());
        }
        limits::check_limit("the page index", index, limits::MAX_PAGE_COUNT - 1)?;
        let is_in_memory = self.pages.len() * page_bytes < MAX_MEMORY_BYTES
            || matches!(self.pages.get(&index), Some(StoredPage::Plain(_)));
        let stored = if is_in_memory {
            StoredPage::Plain(Bytes::copy_from_slice(page))
        } else {
            self.spill_file.append_page(page)?
        };
        self.pages.insert(index, stored);
        self.page_count = self.page_count.max(index + 1);
        Ok(())
    }

    /// Truncates, or extends with zeros.
    pub fn set_page_count(&mut self, page_count: u32) {
        self.pages.split_off(&page_count);
        self.page_count = page_count;
        self.visible_page_count = self.visible_page_count.min(page_count);
    }
}
