//! Reads of uncompressed pages and of versions through the page cache.
//!
//! A hit takes one lookup. After a flush, the first read of a page probes only the new layers.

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
        Some(self.try_find_span(index)?.0.version)
    }

    /// Returns the span of the page's version, and whether the cache has it as the newest one.
    fn try_find_span(&self, index: PageIndex) -> Option<(VersionSpan, bool)> {
        let (cache, lsn) =
            (self.store.get_page_cache(), self.lsn.min(self.manifest.get_last_lsn()));
        let find_span = |since| {
            let version = self.store.try_find_version(self.manifest, since, lsn, index)?;
            Some(VersionSpan { version, last_lsn: lsn, bytes: None })
        };
        if lsn > self.complete_lsn {
            return Some((find_span(0)?, false));
        }
        let span = match cache.get_newest_span(self.volume_id, index) {
            None => find_span(0)?,
            Some(newest) if lsn < newest.version => return Some((find_span(0)?, false)),
            Some(newest) if lsn <= newest.last_lsn => return Some((newest, true)),
            Some(newest) => match find_span(newest.last_lsn)? {
                found if found.version <= newest.version => VersionSpan { last_lsn: lsn, ..newest },
                found => {
                    // The replaced version is the base of the deltas that syncs send.
                    if let Some(bytes) = newest.bytes {
                        cache.insert_page(self.volume_id, index, newest.version, bytes);
                    }
                    found
                }
            },
        };
        cache.set_newest_span(self.volume_id, index, span.clone());
        Some((span, true))
    }

    /// Returns whether a layer may have a version of the page above `since`. It reads only the
    /// manifest.
    pub fn may_have_changed(&self, index: PageIndex, since: Lsn) -> bool {
        let layers = self.manifest.get_layers().iter().rev();
        let mut newer_layers = layers.take_while(|layer| layer.last_lsn > since);
        newer_layers.any(|layer| layer.statistics.page_filter.may_contain_page(index))
    }

    /// Returns the version of each page. It reads only indexes.
    pub async fn get_versions(&self, indexes: &[PageIndex]) -> Result<Vec<Lsn>> {
        let found: Vec<_> = indexes.iter().map(|index| self.try_get_version(*index)).collect();
        let missing = list_missing(indexes, &found);
        Ok(fill_missing(found, self.store.get_versions(self.manifest, self.lsn, &missing).await?))
    }

    /// Returns a page if that needs no I/O.
    pub fn try_read_page(&self, index: PageIndex) -> Option<RawPage> {
        let (span, is_newest) = self.try_find_span(index)?;
        let version = span.version;
        if let Some(bytes) = span.bytes {
            return Some(RawPage { version, bytes });
        }
        let cache = self.store.get_page_cache();
        let bytes = cache.get_page(self.volume_id, index, version).or_else(|| {
            let (_, page) = self.store.try_read_stored_page(self.manifest, self.lsn, index)?;
            let bytes = page.to_owned_raw(self.page_size).ok()?;
            if !is_newest {
                cache.insert_page(self.volume_id, index, version, bytes.clone());
            }
            Some(bytes)
        })?;
        if is_newest {
            cache.set_newest_span(
                self.volume_id,
                index,
                VersionSpan { bytes: Some(bytes.clone()), ..span },
            );
        }
        Some(RawPage { version, bytes })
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
        let cache = self.store.get_page_cache();
        match self.try_find_span(index) {
            Some((span, true)) if span.version == version => {
                cache.set_newest_span(
                    self.volume_id,
                    index,
                    VersionSpan { bytes: Some(bytes.clone()), ..span },
                );
            }
            _ => cache.insert_page(self.volume_id, index, version, bytes.clone()),
        }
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
