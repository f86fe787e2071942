//! Validates the pages of a strict commit, before it reaches the serial path.

use bytes::Bytes;
use lazypage_core::{
    CompressedPage, Error, PageContent, PageIndex, PageSize, Result, TransactionId, bail, error,
    limits::{MAX_INLINE_COMMIT_BYTES, MAX_PAGE_COUNT, check_limit},
    script::KeyCoverage,
    wire::{PageCommit, SnapshotInfo},
};
use lazypage_shard::{PageChange, Shard};

use crate::{blocking::run_blocking, context::Context, sequencer::PreparedPages};

/// More pages than this are decoded on a blocking thread.
const MAX_ASYNC_PAGES: usize = 32;

/// Decodes `commit`, whose base is `base`, and seals its chunks.
pub async fn prepare_pages(
    context: &Context<'_>,
    base: SnapshotInfo,
    transaction_id: TransactionId,
    commit: &PageCommit,
) -> Result<PreparedPages> {
    let PageCommit { base_lsn, base_hash, chunk_count, .. } = *commit;
    let page_count = check_pages(commit, base)?;
    // Each page is held compressed and uncompressed.
    context.memory.add_bytes(2 * commit.pages.len() * base.page_size.as_usize())?;
    let shard = context.shard;
    let delta_bases = read_delta_bases(shard, base, commit).await?;
    let pages = commit.pages.clone();
    let decode = move || decode_pages(pages, delta_bases, base.page_size);
    let (mut change, uncompressed) =
        if commit.pages.len() > MAX_ASYNC_PAGES { run_blocking(decode).await? } else { decode()? };
    change.page_count = page_count;
    change.keys = commit.keys.clone();
    change.keys.limit_size();
    if matches!(change.keys.coverage, KeyCoverage::Restore { .. }) {
        bail!(InvalidArgument, "the key list of a page commit has the coverage of a restore");
    }

    if chunk_count > 0 {
        let seal = shard.seal_chunks(base.volume_id, transaction_id, base_lsn, chunk_count);
        let staged = shard.run_unless_storage_fails(seal).await?;
        let staged_pages = staged.get_page_set();
        if let Some(index) = staged_pages.max().filter(|index| *index >= page_count) {
            bail!(InvalidArgument, "staged page {index} is past the page count {page_count}");
        }
        if let Some((index, _)) = commit.pages.iter().find(|(i, _)| staged_pages.contains(*i)) {
            bail!(InvalidArgument, "page {index} is both staged and inline");
        }
        change.content.add_digest(staged.get_content_digest());
        change.staged = Some(staged);
        if commit.content != Some(change.content) {
            bail!(Unavailable, "the staged chunks of {transaction_id} are not the commit's pages");
        }
    }
    let mut rows = commit.rows.clone();
    rows.bound_for_storage();
    Ok(PreparedPages { base_lsn, base_hash, change, uncompressed, rows })
}

/// Returns the new page count.
fn check_pages(commit: &PageCommit, base: SnapshotInfo) -> Result<u32> {
    let byte_count = commit.pages.len().saturating_mul(base.page_size.as_usize());
    check_limit("the size of the inline pages in bytes", byte_count, MAX_INLINE_COMMIT_BYTES)?;
    if let Some(pair) = commit.pages.windows(2).find(|pair| pair[0].0 >= pair[1].0) {
        bail!(InvalidArgument, "page {} follows page {} in a commit", pair[1].0, pair[0].0);
    }
    let end = commit.pages.last().map_or(0, |(index, _)| index.saturating_add(1));
    let page_count = commit.page_count.unwrap_or(end.max(base.page_count));
    check_limit("the page count", page_count, MAX_PAGE_COUNT)?;
    if end > page_count {
        bail!(InvalidArgument, "page {} is past the page count {page_count}", end - 1);
    }
    Ok(page_count)
}

/// Returns the base page of each delta, in order.
async fn read_delta_bases(
    shard: &Shard,
    base: SnapshotInfo,
    commit: &PageCommit,
) -> Result<Vec<CompressedPage>> {
    let mut indexes = Vec::new();
    for (index, content) in &commit.pages {
        if let PageContent::Delta { base_lsn, .. } = content {
            if *base_lsn != commit.base_lsn || *index >= base.page_count {
                bail!(InvalidArgument, "the delta of page {index} has no base at LSN {base_lsn}");
            }
            indexes.push(*index);
        }
    }
    if indexes.is_empty() {
        return Ok(Vec::new());
    }
    let view = shard.open_snapshot(base.volume_id, base.id.lsn).await?;
    Ok(view.read_pages(&indexes).await?.into_iter().map(|found| found.page).collect())
}

fn decode_pages(
    pages: Vec<(PageIndex, PageContent)>,
    delta_bases: Vec<CompressedPage>,
    page_size: PageSize,
) -> Result<(PageChange, Vec<(PageIndex, Bytes)>)> {
    let reject = |cause: Error| error!(InvalidArgument, "the write is damaged: {}", cause.message);
    let mut delta_bases = delta_bases.into_iter();
    let (mut change, mut uncompressed) = (PageChange::default(), Vec::new());
    for (index, content) in pages {
        let (bytes, compressed) = match content {
            PageContent::Full(page) if page.0.len() > page_size.as_usize() => {
                bail!(InvalidArgument, "page {index} has {} bytes when compressed", page.0.len())
            }
            PageContent::Full(page) => (page.decompress(page_size).map_err(reject)?, page),
            PageContent::Delta { delta, .. } => {
                let base = delta_bases.next().unwrap_or_default().decompress(page_size)?;
                let bytes = delta.apply(&base).map_err(reject)?;
                (bytes.clone(), CompressedPage::compress(&bytes))
            }
        };
        change.content.add_page(index, &bytes);
        change.pages.push((index, compressed));
        uncompressed.push((index, bytes));
    }
    Ok((change, uncompressed))
}
