//! Applies the reply to a [`Prefetch`] to the cache, frame by frame.
//!
//! Pages are stored under their version, beside the versions of older snapshots. A reply that is
//! cut off therefore keeps its progress, and changes nothing that an older snapshot reads.

use lazypage_core::{
    Lsn, PageContent, PageSet, Result, bail,
    limits::{MAX_HELD_GROUPS, MAX_HELD_PAGES},
    wire::{FetchedPage, Frame, HeldPages, Prefetch, SnapshotInfo},
};

use crate::{Page, ReplicaState, SnapshotHold, VolumeIdentity};

/// The receiving side of one prefetch.
#[derive(Debug)]
pub struct PageTransfer {
    pub(crate) snapshot: Option<SnapshotInfo>,
    pub(crate) identity: Option<VolumeIdentity>,
    /// Exactly those of the request: a page that the server does not name as changed becomes valid.
    held: Vec<HeldPages>,
    /// Keeps the bases of the deltas that may arrive.
    _hold: Option<SnapshotHold>,
    /// The pages that have arrived.
    pub received: PageSet,
    /// Their approximate size on the wire.
    pub(crate) received_bytes: usize,
    /// Whether the server left pages out.
    pub is_truncated: bool,
    /// Why some page is not in the cache, although it has arrived.
    pub store_error: Option<lazypage_core::Error>,
    /// Whether a delta has arrived whose base is no longer resident.
    pub(crate) has_dropped_page: bool,
}

impl PageTransfer {
    pub(crate) fn create_empty(
        snapshot: Option<SnapshotInfo>,
        identity: Option<VolumeIdentity>,
    ) -> Self {
        let (held, _hold, received, received_bytes, is_truncated, store_error) = Default::default();
        Self {
            snapshot,
            identity,
            held,
            _hold,
            received,
            received_bytes,
            is_truncated,
            store_error,
            has_dropped_page: false,
        }
    }
}

impl ReplicaState {
    pub(crate) fn start_transfer(&mut self, held: &[HeldPages]) -> PageTransfer {
        PageTransfer {
            held: held.to_vec(),
            _hold: held.first().map(|oldest| self.hold_snapshot(oldest.lsn)),
            ..PageTransfer::create_empty(None, self.get_identity())
        }
    }

    /// Prepares to fetch those of `pages` that are not resident at `snapshot`.
    pub fn start_page_fetch(
        &mut self,
        snapshot: SnapshotInfo,
        pages: impl IntoIterator<Item = u32>,
    ) -> (Prefetch, PageTransfer) {
        let lsn = snapshot.id.lsn;
        let pages = pages.into_iter().filter(|&index| index < snapshot.page_count);
        let pages: PageSet = pages.filter(|&index| !self.cache.contains_page(index, lsn)).collect();
        let held = self.declare_held_pages(&pages, lsn);
        let transfer = PageTransfer { snapshot: Some(snapshot), ..self.start_transfer(&held) };
        (Prefetch { held, pages, ..Prefetch::default() }, transfer)
    }

    /// Prepares to fetch the page `index` at `snapshot`, and those of the scripts that the caller adds.
    /// `touched` are pages that the scripts may use. The reply omits `arriving`, which an earlier reply
    /// brings.
    pub fn start_query_fetch(
        &mut self,
        snapshot: SnapshotInfo,
        index: Option<u32>,
        touched: &PageSet,
        arriving: &PageSet,
    ) -> (Prefetch, PageTransfer) {
        let mut candidates = self.list_pages_to_declare();
        candidates.extend(touched.iter().take((MAX_HELD_PAGES / 2) as usize).chain(index));
        *candidates -= &**arriving;
        let lsn = snapshot.id.lsn;
        let mut held = self.declare_held_pages(&candidates, lsn);
        if !arriving.is_empty() {
            let current = held.pop_if(|group| group.lsn == lsn).unwrap_or_default();
            held.drain(..held.len().saturating_sub(MAX_HELD_GROUPS - 1));
            held.push(HeldPages { lsn, pages: (&*current.pages | &**arriving).into() });
        }
        let transfer = PageTransfer { snapshot: Some(snapshot), ..self.start_transfer(&held) };
        let pages = PageSet::from_iter(index);
        (Prefetch { held, pages, ..Prefetch::default() }, transfer)
    }

    /// Returns as many of the resident pages as a request can declare.
    pub(crate) fn list_resident_pages(&self) -> PageSet {
        self.cache.list_extendable((MAX_HELD_PAGES / 2) as usize)
    }

    /// Groups the resident ones of `pages` for a request at `lsn`. The oldest groups above
    /// [`MAX_HELD_GROUPS`] are left out, so their pages arrive whole.
    pub(crate) fn declare_held_pages(&mut self, pages: &PageSet, lsn: Lsn) -> Vec<HeldPages> {
        let mut held = self.cache.describe_held(pages, lsn);
        held.drain(..held.len().saturating_sub(MAX_HELD_GROUPS));
        held
    }

    /// Returns the resident pages that are worth their 2 or 3 bytes in a request.
    pub(crate) fn list_pages_to_declare(&mut self) -> PageSet {
        /// A cache with at most this many other pages is declared whole.
        const MAX_EXTRA_PAGE_COUNT: usize = 128;
        let has_large_pins = self.has_large_pins();
        let working_set = self.cache.get_working_set();
        let mut pages = working_set.get_recent_pages();
        if !has_large_pins {
            *pages |= &**working_set.get_pinned_pages();
        }
        let page_limit = pages.len() as usize + MAX_EXTRA_PAGE_COUNT;
        if self.cache.get_page_count() <= 2 * page_limit {
            let resident = self.cache.list_extendable(page_limit + 1);
            if resident.len() as usize <= page_limit {
                *pages |= &*resident;
            }
        }
        pages
    }

    /// Applies one frame of the reply, and returns its pages.
    pub fn apply_transfer_frame(
        &mut self,
        transfer: &mut PageTransfer,
        frame: Frame,
    ) -> Result<Vec<Page>> {
        if transfer.identity != self.get_identity() {
            bail!(VolumeRecreated, "the replica was reset during this transaction");
        }
        let Some(snapshot) = transfer.snapshot else {
            bail!(Internal, "a reply has pages before its snapshot");
        };
        let lsn = snapshot.id.lsn;
        match frame {
            // A restored volume has the same snapshots under another volume id.
            Frame::Snapshot(served)
                if (SnapshotInfo { volume_id: snapshot.volume_id, ..served }) != snapshot =>
            {
                bail!(VolumeRecreated, "the servers have another snapshot {lsn} than the replica");
            }
            Frame::Revalidated { changed } => {
                self.cache.apply_revalidation(std::mem::take(&mut transfer.held), changed, lsn);
            }
            Frame::Truncated => transfer.is_truncated = true,
            Frame::Pages(fetched) => {
                let mut pages = Vec::with_capacity(fetched.len());
                for page in fetched {
                    // A whole page may have been compressed together with its frame.
                    let max_bytes = snapshot.page_size.as_usize() / 2;
                    transfer.received_bytes += page.content.get_byte_count().min(max_bytes);
                    let page = self.decode_page(page, snapshot)?;
                    transfer.has_dropped_page |= page.is_none();
                    pages.extend(page);
                }
                transfer.received.extend(pages.iter().map(|page| page.index));
                if let Err(error) = self.cache.insert_pages(&pages, lsn) {
                    transfer.store_error = Some(error);
                }
                return Ok(pages);
            }
            _ => {}
        }
        Ok(Vec::new())
    }

    /// Returns `None` for a delta whose base is no longer resident. The page stays a miss.
    fn decode_page(&mut self, page: FetchedPage, snapshot: SnapshotInfo) -> Result<Option<Page>> {
        let FetchedPage { index, version, content } = page;
        if version > snapshot.id.lsn {
            bail!(Corrupt, "page {index} has version {version} in snapshot {}", snapshot.id.lsn);
        }
        let content = match content {
            PageContent::Full(page) => page.decompress(snapshot.page_size)?,
            PageContent::Delta { base_lsn, delta } => {
                let mut base = vec![0; snapshot.page_size.as_usize()];
                if !self.cache.read_page(index, base_lsn, &mut base) {
                    return Ok(None);
                }
                let Ok(content) = delta.apply(&base) else {
                    self.cache.remove_page(index, base_lsn);
                    return Ok(None);
                };
                content
            }
        };
        Ok(Some(Page { index, version, content }))
    }
}
