//! Turns pages into `Pages` frames, within a byte limit: deltas where the device holds a base, and
//! otherwise whole pages, compressed together if they are few.

use bytes::Bytes;
use lazypage_core::{
    CompressedPage, ErrorKind, PageContent, PageDelta, PageIndex, Result,
    wire::{FetchedPage, Frame, HeldPages, SnapshotInfo, encode_frame, encode_frame_of_raw_pages},
};
use lazypage_shard::PageVersion;

use super::decompressed::decompress_page;
use crate::context::Context;

/// Early frames are small, so that a wake cut off on a slow link keeps most of what it received.
/// Frame sizes and the byte limit count each page as if it were compressed singly.
const MIN_FRAME_BYTES: usize = 32 << 10;
const MAX_FRAME_BYTES: usize = 256 << 10;
/// The uncompressed size of a frame, which the device holds in memory.
const MAX_FRAME_PAGE_BYTES: usize = 1 << 20;
/// More uncompressed bytes at once are a scan, whose rate recompression would limit.
const MAX_RECOMPRESSED_BYTES: usize = 512 << 10;

/// Sends the pages of one reply.
pub struct PageSender<'a> {
    pub context: &'a Context<'a>,
    pub info: SnapshotInfo,
    /// The held pages that changed.
    pub bases: &'a [HeldPages],
    pub byte_limit: usize,
    pub sent_bytes: usize,
}

impl PageSender<'_> {
    /// Returns how many more bytes of pages may be sent.
    pub fn get_remaining_bytes(&self) -> usize {
        self.byte_limit.saturating_sub(self.sent_bytes)
    }

    /// Sends `pages` in order. Returns false if the byte limit left some out.
    pub async fn send_pages(&mut self, pages: Vec<(PageIndex, PageVersion)>) -> Result<bool> {
        let page_bytes = self.info.page_size.as_usize();
        let is_recompressed = pages.len() * page_bytes <= MAX_RECOMPRESSED_BYTES;
        let mut pages: Vec<_> = (pages.into_iter())
            .map(|(index, PageVersion { version, page })| FetchedPage {
                index,
                version,
                content: PageContent::Full(page),
            })
            .collect();
        for base in self.bases {
            match self.encode_deltas(base, &mut pages).await {
                Err(error) if error.kind == ErrorKind::SnapshotExpired => {}
                result => result?,
            }
        }
        let mut pages = pages.into_iter().peekable();
        while pages.peek().is_some() && self.get_remaining_bytes() > 0 {
            let frame_bytes = (self.sent_bytes / 8).clamp(MIN_FRAME_BYTES, MAX_FRAME_BYTES);
            let end = self.sent_bytes + frame_bytes.min(self.get_remaining_bytes());
            let mut frame = Vec::new();
            let page_limit = MAX_FRAME_PAGE_BYTES / page_bytes;
            while let Some(page) =
                pages.next_if(|_| self.sent_bytes < end && frame.len() < page_limit)
            {
                self.sent_bytes += page.content.get_byte_count().max(1);
                frame.push(page);
            }
            metrics::counter!("lazypage_pages_sent_total").increment(frame.len() as u64);
            self.context.sink.send_encoded(self.encode_pages(frame, is_recompressed)?).await?;
        }
        Ok(pages.peek().is_none())
    }

    fn encode_pages(&self, mut pages: Vec<FetchedPage>, is_recompressed: bool) -> Result<Bytes> {
        let mut has_raw_page = false;
        for page in pages.iter_mut().filter(|_| is_recompressed) {
            if let Some(raw) = self.decompress_if_full(page)? {
                page.content = PageContent::Full(CompressedPage(raw));
                has_raw_page = true;
            }
        }
        let frame = Frame::Pages(pages);
        if has_raw_page { encode_frame_of_raw_pages(&frame) } else { encode_frame(&frame) }
    }

    fn decompress_if_full(&self, page: &FetchedPage) -> Result<Option<Bytes>> {
        let PageContent::Full(compressed) = &page.content else { return Ok(None) };
        let found = PageVersion { version: page.version, page: compressed.clone() };
        decompress_page(&self.info, page.index, &found).map(Some)
    }

    /// Replaces each page that `base` holds by a delta, if that is smaller.
    async fn encode_deltas(&self, base: &HeldPages, pages: &mut [FetchedPage]) -> Result<()> {
        if base.lsn >= self.info.id.lsn || !pages.iter().any(|p| base.pages.contains(p.index)) {
            return Ok(());
        }
        self.context.check_may_read(self.info.volume_id, base.lsn).await?;
        let view = self.context.shard.open_snapshot(self.info.volume_id, base.lsn).await?;
        let page_count = view.get_info().page_count;
        let targets: Vec<_> = (pages.iter_mut())
            .filter(|page| page.index < page_count && base.pages.contains(page.index))
            .collect();
        let indexes: Vec<_> = targets.iter().map(|page| page.index).collect();
        for (target, old) in targets.into_iter().zip(view.read_pages(&indexes).await?) {
            let Some(new_bytes) = self.decompress_if_full(target)? else { continue };
            let old_bytes = decompress_page(&self.info, target.index, &old)?;
            let delta = PageDelta::encode(&old_bytes, &new_bytes)
                .map(|delta| PageContent::Delta { base_lsn: base.lsn, delta })
                .filter(|delta| delta.get_byte_count() < target.content.get_byte_count());
            if let Some(delta) = delta {
                target.content = delta;
            }
        }
        Ok(())
    }
}
