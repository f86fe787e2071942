//! Reads of uncompressed pages and of versions through the page cache.
//!
//! A hit takes one lookup for the version and one for the page. After a flush, the first read of a
//! page probes only the new layers.

use bytes::Bytes;
use lazypage_core::{Lsn, PageIndex, PageSize, VolumeId};

use crate::cache::pages::VersionSpan;
use crate::format::chain::PageBytes;
use crate::{LayerStore, Manifest, Result};

/// One version of a page, uncompressed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RawPage {
    /// The LSN that wrote or truncated the page; 0 if none did.
    pub version: Lsn,
    /// The content.
    pub bytes: Bytes,
}

/// The layers of one volume as of one retained snapshot.
pub struct VolumeReader<'a> {
    pub store: &'a LayerStore,
    pub volume_id: VolumeId,
    pub page_size: PageSize,
    pub manifest: &'a Manifest,
    pub lsn: Lsn,
    /// `manifest` lacks no commit up to this LSN. A read at a later one uses no cached version.
    pub complete_lsn: Lsn,
}

impl VolumeReader<'_> {
    /// Returns the version of a page if that needs no I/O.
    pub fn try_get_version(&self, index: PageIndex) -> Option<Lsn> {
        let (cache, lsn) =
            (self.store.get_page_cache(), self.lsn.min(self.manifest.get_last_lsn()));
        if lsn > self.complete_lsn {
            return self.store.try_find_version(self.manifest, 0, lsn, index);
        }
        let span = cache.get_span(self.volume_id, index);
        let known = span.filter(|span| span.version <= lsn);
        let version = match known {
            Some(span) if lsn <= span.last_lsn => return Some(span.version),
            Some(span) => self
                .store
                .try_find_version(self.manifest, span.last_lsn, lsn, index)?
                .max(span.version),
            None => self.store.try_find_version(self.manifest, 0, lsn, index)?,
        };
        if span.is_none_or(|span| span.last_lsn < lsn) {
            cache.insert_span(self.volume_id, index, VersionSpan { version, last_lsn: lsn });
        }
        Some(version)
    }

    /// Returns the version of each page. It reads only indexes.
    pub async fn get_versions(&self, indexes: &[PageIndex]) -> Result<Vec<Lsn>> {
        let found: Vec<_> = indexes.iter().map(|index| self.try_get_version(*index)).collect();
        let missing = list_missing(indexes, &found);
        Ok(fill_missing(found, self.store.get_versions(self.manifest, self.lsn, &missing).await?))
    }

    /// Returns a page if that needs no I/O.
    pub fn try_read_page(&self, index: PageIndex) -> Option<RawPage> {
        let version = self.try_get_version(index)?;
        if let Some(bytes) = self.store.get_page_cache().get_page(self.volume_id, index, version) {
            return Some(RawPage { version, bytes });
        }
        let (version, page) = self.store.try_read_stored_page(self.manifest, self.lsn, index)?;
        self.cache_page(index, version, &page).ok()
    }

    /// Returns each of `indexes`, in the same order. Fetches are coalesced and parallel.
    pub async fn read_pages(&self, indexes: &[PageIndex]) -> Result<Vec<RawPage>> {
        let found: Vec<_> = indexes.iter().map(|index| self.try_read_page(*index)).collect();
        let missing = list_missing(indexes, &found);
        let stored = self.store.read_stored_pages(self.manifest, self.lsn, &missing).await?;
        let pages = (missing.iter().zip(stored))
            .map(|(index, (version, page))| self.cache_page(*index, version, &page));
        Ok(fill_missing(found, pages.collect::<Result<_>>()?))
    }

    fn cache_page(&self, index: PageIndex, version: Lsn, page: &PageBytes) -> Result<RawPage> {
        let bytes = page.to_owned_raw(self.page_size)?;
        self.store.get_page_cache().insert_page(self.volume_id, index, version, bytes.clone());
        Ok(RawPage { version, bytes })
    }
}

/// Returns those of `indexes` whose entry in `found` is empty.
fn list_missing<T>(indexes: &[PageIndex], found: &[Option<T>]) -> Vec<PageIndex> {
    let pairs = indexes.iter().zip(found);
    pairs.filter(|(_, value)| value.is_none()).map(|(index, _)| *index).collect()
}

/// Puts `values` into the empty entries of `found`.
fn fill_missing<T>(found: Vec<Option<T>>, values: Vec<T>) -> Vec<T> {
    let mut values = values.into_iter();
    found.into_iter().filter_map(|value| value.or_else(|| values.next())).collect()
}
