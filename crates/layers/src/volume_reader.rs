//! Reads of uncompressed pages from the layers of one snapshot.

use bytes::Bytes;
use lazypage_core::{Lsn, PageIndex, PageSize};

use crate::{LayerStore, Manifest, PageTable, Result};

/// One version of a page, uncompressed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RawPage {
    /// The LSN that wrote or truncated the page; 0 if none did.
    pub version: Lsn,
    /// The content.
    pub bytes: Bytes,
}

/// The layers of one volume as of one retained snapshot. It caches no page.
pub struct VolumeReader<'a> {
    pub store: &'a LayerStore,
    /// A version that it has is neither fetched nor decompressed.
    pub table: &'a PageTable,
    pub page_size: PageSize,
    pub manifest: &'a Manifest,
    pub lsn: Lsn,
}

impl VolumeReader<'_> {
    /// Returns a page if that needs no I/O.
    pub fn try_read_page(&self, index: PageIndex) -> Option<RawPage> {
        let location = self.store.try_locate_version(self.manifest, self.lsn, index)?;
        let version = location.lsn;
        let bytes = self.table.find_version(index, version).or_else(|| {
            self.store.try_read_version(&location, false)?.to_owned_raw(self.page_size).ok()
        })?;
        Some(RawPage { version, bytes })
    }

    /// Returns each of `indexes`, in the same order. Fetches are coalesced and parallel.
    pub async fn read_pages(&self, indexes: &[PageIndex]) -> Result<Vec<RawPage>> {
        let found: Vec<_> = indexes.iter().map(|index| self.try_read_page(*index)).collect();
        let missing = indexes.iter().zip(&found).filter(|(_, page)| page.is_none());
        let missing: Vec<_> = missing.map(|(index, _)| *index).collect();
        let mut stored =
            self.store.read_stored_pages(self.manifest, self.lsn, &missing).await?.into_iter();
        let mut decode_next = || {
            let (version, page) = stored.next().expect("one page is read for each missing index");
            Ok(RawPage { version, bytes: page.to_owned_raw(self.page_size)? })
        };
        found.into_iter().map(|page| page.map_or_else(&mut decode_next, Ok)).collect()
    }
}
