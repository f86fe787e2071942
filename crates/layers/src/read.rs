//! Reads of pages and page versions at an LSN.
//!
//! The version of a page is in the newest layer that wrote or truncated it at or before the LSN.
//! A page that no layer changed is zero, at version 0. The caller checks the page count.

use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use lazypage_core::{CompressedPage, Lsn, PageIndex};

use crate::format::chain::{PageBytes, decode_chain, split_chain};
use crate::format::index::IndexBlock;
use crate::format::root::Root;
use crate::format::verify_checksum;
use crate::{Extent, Layer, LayerStore, Manifest, Result};

/// Missing pages that are fetched together. Each may hold two cache blocks meanwhile.
const FETCH_BATCH_PAGES: usize = 1024;

/// A read of this many pages is a scan if they are nearly consecutive.
const MIN_SCAN_PAGES: usize = 64;

/// The content of a page and the LSN that wrote or truncated it, or 0 if none did.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PageVersion {
    pub lsn: Lsn,
    pub page: CompressedPage,
}

/// Where a version is stored. A zero page from a truncation, or never written, has no chain.
#[derive(Clone, Copy, Default)]
pub(crate) struct VersionLocation<'a> {
    pub lsn: Lsn,
    chain: Option<ChainPosition<'a>>,
}

#[derive(Clone, Copy)]
struct ChainPosition<'a> {
    layer: &'a Layer,
    layer_offset: u64,
    extent: Extent,
    position: usize,
}

enum Probe<'a> {
    Found(VersionLocation<'a>),
    Absent,
    /// The answer depends on this index block.
    NeedsBlock(Extent),
}

/// Iterates over the layers that can hold a version of one of `pages` at or before `lsn`, newest
/// first.
fn iter_visible_layers<'a>(
    manifest: &'a Manifest,
    lsn: Lsn,
    pages: &[PageIndex],
) -> impl Iterator<Item = &'a Layer> {
    manifest.get_layers().iter().rev().filter(move |layer| {
        layer.first_lsn <= lsn
            && pages.iter().any(|&page| layer.statistics.page_filter.may_contain_page(page))
    })
}

fn probe_layer<'a>(
    (layer, root): (&'a Layer, &Root),
    page: PageIndex,
    lsn: Lsn,
    get_block: impl FnOnce(&Extent) -> Option<Arc<IndexBlock>>,
) -> Result<Probe<'a>> {
    let lsn = lsn.min(layer.last_lsn);
    let lsn_offset = lsn - layer.first_lsn;
    let mut location =
        root.truncations.find_previous(page, lsn).map(|lsn| VersionLocation { lsn, chain: None });
    if let Some(blob) = root.find_index_block(page, lsn_offset) {
        let extent = layer.resolve_blob(blob)?;
        let Some(block) = get_block(&extent) else { return Ok(Probe::NeedsBlock(extent)) };
        if let Some(version) = block.find_version(page, lsn_offset) {
            let lsn = layer.first_lsn + version.lsn_offset;
            if location.is_none_or(|truncation| truncation.lsn < lsn) {
                let chain = ChainPosition {
                    extent: layer.resolve_blob(version.chain)?,
                    position: version.position,
                    layer,
                    layer_offset: version.chain.offset,
                };
                location = Some(VersionLocation { lsn, chain: Some(chain) });
            }
        }
    }
    Ok(location.map_or(Probe::Absent, Probe::Found))
}

impl LayerStore {
    /// Returns each of `pages` as of `lsn`, in the same order. Fetches are coalesced and parallel.
    pub async fn read_pages(
        &self,
        manifest: &Manifest,
        lsn: Lsn,
        pages: &[PageIndex],
    ) -> Result<Vec<PageVersion>> {
        let stored = self.read_stored_pages(manifest, lsn, pages).await?;
        Ok(stored
            .into_iter()
            .map(|(lsn, page)| PageVersion { lsn, page: page.into_compressed() })
            .collect())
    }

    /// Like [`Self::read_pages`], but leaves each page in the form in which its chain gives it.
    pub(crate) async fn read_stored_pages(
        &self,
        manifest: &Manifest,
        lsn: Lsn,
        pages: &[PageIndex],
    ) -> Result<Vec<(Lsn, PageBytes)>> {
        let locations = self.locate_versions(manifest, lsn, pages).await?;
        let mut versions = Vec::with_capacity(pages.len());
        let mut missing = Vec::new();
        let span = pages.first().zip(pages.last()).map_or(0, |(first, last)| first.abs_diff(*last));
        let is_scan = pages.len() >= MIN_SCAN_PAGES && (span as usize) < 2 * pages.len();
        for (slot, location) in locations.iter().enumerate() {
            let page = self.try_read_version(location, is_scan).unwrap_or_else(|| {
                missing.extend(location.chain.map(|chain| (slot, chain)));
                PageBytes::default()
            });
            versions.push((location.lsn, page));
        }
        for batch in missing.chunks(FETCH_BATCH_PAGES) {
            // Only the first miss in each layer: later ones would see this batch's own fetches.
            let mut layers: Vec<&Layer> = Vec::new();
            for (_, chain) in batch {
                if !layers.iter().any(|&layer| std::ptr::eq(layer, chain.layer)) {
                    layers.push(chain.layer);
                    self.read_ahead(chain.layer, chain.layer_offset);
                }
            }
            let extents: Vec<_> = batch.iter().map(|(_, chain)| chain.extent).collect();
            for ((slot, chain), payload) in batch.iter().zip(self.load_payloads(&extents).await?) {
                // A copy, so that the result does not keep a whole block allocated for each page.
                versions[*slot].1 = extract_version(chain, &payload.to_vec().into())?;
            }
        }
        Ok(versions)
    }

    /// Returns the LSN of the version of each of `pages` as of `lsn`. It reads only indexes.
    pub async fn get_versions(
        &self,
        manifest: &Manifest,
        lsn: Lsn,
        pages: &[PageIndex],
    ) -> Result<Vec<Lsn>> {
        let locations = self.locate_versions(manifest, lsn, pages).await?;
        Ok(locations.into_iter().map(|location| location.lsn).collect())
    }

    /// Returns `page` as of `lsn` from memory alone. On `None`, call [`Self::read_pages`].
    pub fn try_read_cached_page(
        &self,
        manifest: &Manifest,
        lsn: Lsn,
        page: PageIndex,
    ) -> Option<PageVersion> {
        let location = self.try_locate_version(manifest, lsn, page)?;
        let page = self.try_read_version(&location, false)?.into_compressed();
        Some(PageVersion { lsn: location.lsn, page })
    }

    /// Returns those of `pages` that have a version in (`since`, `lsn`]. It reads an index only in a
    /// layer that one of the two LSNs divides.
    pub async fn find_changed_pages(
        &self,
        manifest: &Manifest,
        since: Lsn,
        lsn: Lsn,
        mut pages: Vec<PageIndex>,
    ) -> Result<Vec<PageIndex>> {
        let layers = iter_visible_layers(manifest, lsn, &pages);
        let layers =
            self.open_layers(layers.take_while(|it| it.last_lsn > since).collect()).await?;
        let (mut changed, mut divided_layers) = (Vec::new(), Vec::new());
        for (layer, root) in layers {
            if layer.is_within(since, lsn) {
                changed.extend(pages.extract_if(.., |page| root.has_changed_page(*page)));
            } else {
                divided_layers.push((layer, root));
            }
        }
        pages.retain(|page| divided_layers.iter().any(|(_, root)| root.has_changed_page(*page)));
        let locations = self.locate_in_layers(&divided_layers, lsn, &pages).await?;
        let versions = pages.into_iter().zip(locations);
        changed.extend(versions.filter(|(_, it)| it.lsn > since).map(|(page, _)| page));
        Ok(changed)
    }

    /// Returns where the version of `page` as of `lsn` is, if memory alone tells.
    pub(crate) fn try_locate_version<'a>(
        &self,
        manifest: &'a Manifest,
        lsn: Lsn,
        page: PageIndex,
    ) -> Option<VersionLocation<'a>> {
        let (mut location, mut layer_count) = (VersionLocation::default(), 0);
        for layer in iter_visible_layers(manifest, lsn, &[page]) {
            layer_count += 1;
            let root: Arc<Root> = self.try_load_metadata(&layer.resolve_blob(layer.root).ok()?)?;
            let get_block = |extent: &Extent| self.try_load_metadata(extent);
            match probe_layer((layer, &root), page, lsn, get_block).ok()? {
                Probe::Found(found) => location = found,
                Probe::Absent => continue,
                Probe::NeedsBlock(_) => return None,
            }
            break;
        }
        self.record_lookups(1, layer_count);
        Some(location)
    }

    async fn locate_versions<'a>(
        &self,
        manifest: &'a Manifest,
        lsn: Lsn,
        pages: &[PageIndex],
    ) -> Result<Vec<VersionLocation<'a>>> {
        if pages.is_empty() {
            return Ok(Vec::new());
        }
        let layers = self.open_layers(iter_visible_layers(manifest, lsn, pages).collect()).await?;
        self.locate_in_layers(&layers, lsn, pages).await
    }

    /// Resolves all pages in rounds. Each round loads, in parallel, one index block for each page
    /// that is still unresolved. `layers` are newest first.
    async fn locate_in_layers<'a>(
        &self,
        layers: &[(&'a Layer, Arc<Root>)],
        lsn: Lsn,
        pages: &[PageIndex],
    ) -> Result<Vec<VersionLocation<'a>>> {
        let mut locations = vec![VersionLocation::default(); pages.len()];
        // The slot of each unresolved page, and the depth of the layer at which it continues.
        let mut unresolved: Vec<_> = (0..pages.len()).map(|slot| (slot, 0)).collect();
        let mut loaded = HashMap::<Extent, Arc<IndexBlock>>::new();
        let mut layer_count = 0;
        loop {
            let mut missing = Vec::new();
            for (slot, start_depth) in std::mem::take(&mut unresolved) {
                for (depth, (layer, root)) in layers.iter().enumerate().skip(start_depth) {
                    if !layer.statistics.page_filter.may_contain_page(pages[slot]) {
                        continue;
                    }
                    let get_block = |extent: &Extent| {
                        self.try_load_metadata(extent).or_else(|| loaded.get(extent).cloned())
                    };
                    let probe = probe_layer((layer, root), pages[slot], lsn, get_block)?;
                    layer_count += usize::from(!matches!(probe, Probe::NeedsBlock(_)));
                    match probe {
                        Probe::Absent => continue,
                        Probe::Found(location) => locations[slot] = location,
                        Probe::NeedsBlock(extent) => {
                            missing.push(extent);
                            unresolved.push((slot, depth));
                        }
                    }
                    break;
                }
            }
            if unresolved.is_empty() {
                self.record_lookups(pages.len(), layer_count);
                return Ok(locations);
            }
            missing.sort_unstable_by_key(|extent| (extent.object, extent.offset));
            missing.dedup();
            let blocks = self.load_metadata(&missing).await?;
            loaded = missing.into_iter().zip(blocks).collect();
        }
    }

    /// A scan does not read local files page by page, since it fetches long ranges.
    pub(crate) fn try_read_version(
        &self,
        location: &VersionLocation,
        is_scan: bool,
    ) -> Option<PageBytes> {
        let Some(chain) = &location.chain else { return Some(PageBytes::default()) };
        let blob = match is_scan {
            true => self.blocks.try_read_extent(&chain.extent),
            false => self.blocks.try_read_locally(&chain.extent),
        };
        let payload = verify_checksum(blob?).ok()?;
        extract_version(chain, &payload).ok()
    }
}

fn extract_version(chain: &ChainPosition, payload: &Bytes) -> Result<PageBytes> {
    if chain.position == 0 {
        return Ok(PageBytes::Compressed(split_chain(payload)?.0));
    }
    let mut versions = decode_chain(payload, chain.position + 1, chain.layer.page_size)?;
    Ok(versions.swap_remove(chain.position))
}
