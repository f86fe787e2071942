//! Turns pages into `Pages` frames, within a byte limit: deltas where the device holds a base, and
//! otherwise whole pages. If they are few, a frame's pages and deltas are compressed together.

use futures::{StreamExt, TryStreamExt, stream};
use lazypage_core::{
    CompressedPage, ErrorKind, Lsn, PageContent, PageDelta, PageIndex, Result,
    wire::{FetchedPage, Frame, HeldPages, encode_frame, encode_frame_of_raw_pages},
};
use lazypage_shard::SnapshotView;

use crate::context::Context;

/// Early frames are small, so that a wake cut off on a slow link keeps most of what it received.
const MIN_FRAME_BYTES: usize = 32 << 10;
/// The transport sees the progress of a slow link only in whole frames.
const MAX_FRAME_BYTES: usize = 64 << 10;
/// More uncompressed bytes at once are a scan, whose rate recompression would limit.
const MAX_RECOMPRESSED_BYTES: usize = 512 << 10;
/// The uncompressed size of one read of a scan. A frame, which the device holds in memory, is no larger.
const READ_BATCH_BYTES: usize = 1 << 20;
const READS_IN_FLIGHT: usize = 4;
/// Until its frame is compressed, an uncompressed page is expected to shrink by this factor.
const EXPECTED_COMPRESSION_RATIO: usize = 2;
/// Compressing fewer bytes of deltas saves no datagram.
const MIN_COMPRESSED_DELTA_BYTES: usize = 1000;

/// Sends the pages of one reply.
pub struct PageSender<'a> {
    pub context: &'a Context<'a>,
    pub view: &'a SnapshotView,
    /// The held pages that changed.
    pub bases: &'a [HeldPages],
    pub byte_limit: usize,
    pub sent_bytes: usize,
}

/// Returns the pages at `indexes`, as they are stored or, with `is_raw`, uncompressed.
async fn read_pages(
    view: &SnapshotView,
    indexes: &[PageIndex],
    is_raw: bool,
) -> Result<Vec<FetchedPage>> {
    let create_page = |index: &PageIndex, version, page| FetchedPage {
        index: *index,
        version,
        content: PageContent::Full(page),
    };
    Ok(if is_raw {
        let pages = indexes.iter().zip(view.read_raw_pages(indexes).await?);
        pages.map(|(index, it)| create_page(index, it.version, CompressedPage(it.bytes))).collect()
    } else {
        let pages = indexes.iter().zip(view.read_pages(indexes).await?);
        pages.map(|(index, it)| create_page(index, it.version, it.page)).collect()
    })
}

/// Opens the earlier snapshot `lsn` of the volume of `view`, if the token may read it.
pub async fn open_base(
    context: &Context<'_>,
    view: &SnapshotView,
    lsn: Lsn,
) -> Result<SnapshotView> {
    let volume_id = view.get_info().volume_id;
    context.check_may_read(volume_id, lsn).await?;
    context.shard.open_snapshot(volume_id, lsn).await
}

/// Encodes `page` against `base`. Byte ranges cost far less than zstd, and their frame is compressed.
fn encode_raw_delta(base: &[u8], page: &[u8]) -> Option<PageDelta> {
    PageDelta::encode_ranges(base, page, page.len() / (EXPECTED_COMPRESSION_RATIO + 1))
        .or_else(|| PageDelta::encode(base, page))
}

impl PageSender<'_> {
    /// Returns how many more bytes of pages may be sent.
    pub fn get_remaining_bytes(&self) -> usize {
        self.byte_limit.saturating_sub(self.sent_bytes)
    }

    /// Sends the pages at `indexes` in order. Returns false if the byte limit left some out.
    pub async fn send_pages(&mut self, indexes: &[PageIndex]) -> Result<bool> {
        self.send_with_optional_pages(indexes, Vec::new()).await
    }

    /// Like [`Self::send_pages`]. It appends `optional_pages` if all pages are few and within the limit.
    pub async fn send_with_optional_pages(
        &mut self,
        indexes: &[PageIndex],
        mut optional_pages: Vec<FetchedPage>,
    ) -> Result<bool> {
        let (view, page_bytes) = (self.view, self.view.get_info().page_size.as_usize());
        if (indexes.len() + optional_pages.len()) * page_bytes >= self.get_remaining_bytes() {
            optional_pages.clear();
        }
        if indexes.is_empty() && optional_pages.is_empty() {
            return Ok(true);
        }
        let mut memory = self.context.memory.create_portion();
        memory.add_bytes((indexes.len() * page_bytes).min(READ_BATCH_BYTES * READS_IN_FLIGHT))?;
        if indexes.len() * page_bytes <= MAX_RECOMPRESSED_BYTES {
            let mut pages = read_pages(view, indexes, true).await?;
            pages.append(&mut optional_pages);
            return self.send_batch(pages, true).await;
        }
        let batches = stream::iter(indexes.chunks(READ_BATCH_BYTES / page_bytes));
        let reads = batches.map(|batch| read_pages(view, batch, false));
        let mut batches = reads.buffered(READS_IN_FLIGHT).boxed();
        while let Some(batch) = batches.try_next().await? {
            if !self.send_batch(batch, false).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn send_batch(&mut self, mut pages: Vec<FetchedPage>, is_raw: bool) -> Result<bool> {
        let count_bytes = |content: &PageContent| match content {
            PageContent::Full(page) if is_raw => page.0.len() / EXPECTED_COMPRESSION_RATIO,
            content => content.get_byte_count().max(1),
        };
        for base in self.bases {
            match self.encode_deltas(base, &mut pages, is_raw, count_bytes).await {
                Err(error) if error.kind == ErrorKind::SnapshotExpired => {}
                result => result?,
            }
        }
        let mut pages = pages.into_iter().peekable();
        while pages.peek().is_some() && self.get_remaining_bytes() > 0 {
            let max_bytes = (self.sent_bytes / 8).clamp(MIN_FRAME_BYTES, MAX_FRAME_BYTES);
            let max_bytes = max_bytes.min(self.get_remaining_bytes());
            let (mut frame, mut frame_bytes, mut has_raw_page) = (Vec::new(), 0, false);
            while let Some(page) = pages.next_if(|_| frame_bytes < max_bytes) {
                frame_bytes += count_bytes(&page.content);
                has_raw_page |= is_raw && matches!(page.content, PageContent::Full(_));
                frame.push(page);
            }
            metrics::counter!("lazypage_pages_sent_total").increment(frame.len() as u64);
            let is_compressed =
                has_raw_page || (is_raw && frame_bytes >= MIN_COMPRESSED_DELTA_BYTES);
            let encode = if is_compressed { encode_frame_of_raw_pages } else { encode_frame };
            let encoded = encode(&Frame::Pages(frame))?;
            self.sent_bytes += encoded.len();
            self.context.sink.send_encoded(self.context.memory.charge_frames(encoded)?).await?;
        }
        Ok(pages.peek().is_none())
    }

    /// Replaces each page that `base` holds by a delta, if `count_bytes` finds that smaller.
    async fn encode_deltas(
        &self,
        base: &HeldPages,
        pages: &mut [FetchedPage],
        is_raw: bool,
        count_bytes: impl Fn(&PageContent) -> usize,
    ) -> Result<()> {
        let info = self.view.get_info();
        let is_target = |page: &FetchedPage| {
            matches!(page.content, PageContent::Full(_)) && base.pages.contains(page.index)
        };
        if base.lsn >= info.id.lsn || !pages.iter().any(is_target) {
            return Ok(());
        }
        let view = open_base(self.context, self.view, base.lsn).await?;
        let encode_delta = if is_raw { encode_raw_delta } else { PageDelta::encode };
        let page_count = view.get_info().page_count;
        let targets: Vec<_> =
            (pages.iter_mut()).filter(|page| page.index < page_count && is_target(page)).collect();
        let indexes: Vec<_> = targets.iter().map(|page| page.index).collect();
        for (target, old) in targets.into_iter().zip(view.read_raw_pages(&indexes).await?) {
            let PageContent::Full(page) = &target.content else { continue };
            let delta = encode_delta(&old.bytes, &page.decompress(info.page_size)?)
                .map(|delta| PageContent::Delta { base_lsn: base.lsn, delta })
                .filter(|delta| count_bytes(delta) < count_bytes(&target.content));
            if let Some(delta) = delta {
                target.content = delta;
            }
        }
        Ok(())
    }
}
