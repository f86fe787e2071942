//! Turns pages into `Pages` frames: deltas where the device holds a base, within a byte limit.

use lazypage_core::{
    ErrorKind, PageContent, PageDelta, PageIndex, Result,
    wire::{FetchedPage, Frame, HeldPages, SnapshotInfo},
};
use lazypage_shard::{PageVersion, Shard};
use lazypage_transport::server::FrameSink;

/// Early frames are small, so that a wake cut off on a slow link keeps most of what it received.
const MIN_FRAME_BYTES: usize = 8 << 10;
const MAX_FRAME_BYTES: usize = 256 << 10;
/// The uncompressed size of a frame, which the device holds in memory.
const MAX_FRAME_PAGE_BYTES: usize = 1 << 20;

/// Sends the pages of one reply.
pub struct PageSender<'a> {
    pub shard: &'a Shard,
    pub info: SnapshotInfo,
    /// The held pages that changed.
    pub bases: &'a [HeldPages],
    pub sink: &'a FrameSink,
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
            let page_limit = MAX_FRAME_PAGE_BYTES / self.info.page_size.as_usize();
            while let Some(page) =
                pages.next_if(|_| self.sent_bytes < end && frame.len() < page_limit)
            {
                self.sent_bytes += page.content.get_byte_count().max(1);
                frame.push(page);
            }
            metrics::counter!("lazypage_pages_sent_total").increment(frame.len() as u64);
            self.sink.send_frame(&Frame::Pages(frame)).await?;
        }
        Ok(pages.peek().is_none())
    }

    /// Replaces each page that `base` holds by a delta, if that is smaller.
    async fn encode_deltas(&self, base: &HeldPages, pages: &mut [FetchedPage]) -> Result<()> {
        if base.lsn >= self.info.id.lsn || !pages.iter().any(|p| base.pages.contains(p.index)) {
            return Ok(());
        }
        let view = self.shard.open_snapshot(self.info.volume_id, base.lsn).await?;
        let page_count = view.get_info().page_count;
        let targets: Vec<_> = (pages.iter_mut())
            .filter(|page| page.index < page_count && base.pages.contains(page.index))
            .collect();
        let indexes: Vec<_> = targets.iter().map(|page| page.index).collect();
        let mut old_bytes = vec![0; self.info.page_size.as_usize()];
        let mut new_bytes = old_bytes.clone();
        for (target, old) in targets.into_iter().zip(view.read_pages(&indexes).await?) {
            let PageContent::Full(new) = &target.content else { continue };
            old.page.decompress_into(&mut old_bytes)?;
            new.decompress_into(&mut new_bytes)?;
            let delta = PageDelta::encode(&old_bytes, &new_bytes)
                .map(|delta| PageContent::Delta { base_lsn: base.lsn, delta })
                .filter(|delta| delta.get_byte_count() < new.0.len());
            if let Some(delta) = delta {
                target.content = delta;
            }
        }
        Ok(())
    }
}
