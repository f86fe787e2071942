//! Large commits: chunks go to object storage one by one, and one write makes them visible.

use lazypage_core::{
    CompressedPage, ContentDigest, Lsn, PageIndex, PageSet, PageSize, Result, TransactionId,
    VolumeId, bail,
    limits::{
        MAX_CHUNK_BYTES, MAX_CHUNK_COUNT, MAX_INLINE_COMMIT_BYTES, MAX_PAGE_COUNT, check_limit,
    },
    script::{KeyCoverage, KeyList},
    wire::Chunk,
};
use lazypage_layers::{Manifest, StagedLayer};
use tokio::task::coop::consume_budget;

use crate::{
    PageChange, Shard,
    command::{Operation, StoredChunk, UploadKey, VolumeOperation},
    naming::NameReservation,
    shard::convert_to_millis,
};

/// Sealed chunks, to be put in a [`PageChange`]. It delays the sweep while it exists.
#[derive(Debug)]
pub struct StagedPages {
    pub(crate) layer: Box<StagedLayer>,
    pub(crate) reservation: NameReservation,
    content: ContentDigest,
    page_set: PageSet,
}

impl StagedPages {
    /// Returns the digest of the staged pages.
    pub fn get_content_digest(&self) -> ContentDigest {
        self.content
    }

    /// Returns the indexes of the staged pages.
    pub fn get_page_set(&self) -> &PageSet {
        &self.page_set
    }
}

/// Returns the digest of `pages`, and thereby checks that each decompresses to one page.
async fn compute_content_digest(
    page_size: PageSize,
    pages: &[(PageIndex, CompressedPage)],
) -> Result<ContentDigest> {
    let (mut content, mut buffer) = (ContentDigest::default(), vec![0; page_size.as_usize()]);
    for (index, page) in pages {
        if page.0.len() > buffer.len() || page.decompress_into(&mut buffer).is_err() {
            bail!(InvalidArgument, "page {index} does not decompress to {} bytes", buffer.len());
        }
        content.add_page(*index, &buffer);
        consume_budget().await;
    }
    Ok(content)
}

fn check_chunk(chunk: &Chunk, page_size: PageSize) -> Result<()> {
    let pages = &chunk.pages;
    check_limit("the chunk index", chunk.index, MAX_CHUNK_COUNT - 1)?;
    check_limit("the chunk size in bytes", pages.len() * page_size.as_usize(), MAX_CHUNK_BYTES)?;
    if !pages.is_sorted_by(|left, right| left.0 < right.0) {
        bail!(InvalidArgument, "the pages of chunk {} are not in ascending order", chunk.index);
    }
    check_limit("the page index", pages.last().map_or(0, |page| page.0), MAX_PAGE_COUNT - 1)
}

impl Shard {
    /// Validates and stores a chunk. `StaleSnapshot` if the head is past `chunk.base_lsn`.
    ///
    /// A chunk with the same index and other content replaces the stored one.
    pub async fn stage_chunk(&self, volume_id: VolumeId, chunk: Chunk) -> Result<()> {
        let upload = UploadKey { base_lsn: chunk.base_lsn, transaction_id: chunk.transaction_id };
        let page_size = self.get_head(volume_id)?.snapshot.page_size;
        check_chunk(&chunk, page_size)?;
        self.lock_state().get_volume(volume_id)?.check_upload(upload)?;
        let names = self.reserve_names().await?;
        let content = compute_content_digest(page_size, &chunk.pages).await?;
        let location = self.layer_store.write_staged_chunk(page_size, chunk.pages, &names).await?;
        let operation = VolumeOperation::AddChunk {
            upload,
            index: chunk.index,
            chunk: Box::new(StoredChunk { content, location }),
            timeout_ms: convert_to_millis(self.config.upload_timeout),
        };
        self.propose_in_term(names.term, Operation::Volume(volume_id, operation)).await.map(drop)
    }

    /// Lists the index and digest of each stored chunk of an upload.
    pub fn list_staged_chunks(
        &self,
        volume_id: VolumeId,
        transaction_id: TransactionId,
        base_lsn: Lsn,
    ) -> Result<Vec<(u32, ContentDigest)>> {
        let state = self.lock_state();
        let upload =
            state.get_volume(volume_id)?.uploads.get(&UploadKey { base_lsn, transaction_id });
        let chunks = upload.into_iter().flat_map(|upload| &upload.chunks);
        Ok(chunks.map(|(&index, chunk)| (index, chunk.content)).collect())
    }

    /// Prepares chunks `0..chunk_count` for a commit. Call it off the serial path.
    ///
    /// Gives `StaleSnapshot` if the head is past `base_lsn`, perhaps through this very commit, and
    /// `InvalidArgument` if a chunk is absent or two chunks share a page.
    pub async fn seal_chunks(
        &self,
        volume_id: VolumeId,
        transaction_id: TransactionId,
        base_lsn: Lsn,
        chunk_count: u32,
    ) -> Result<StagedPages> {
        let key = UploadKey { base_lsn, transaction_id };
        let reservation = self.reserve_names().await?;
        let names = &reservation;
        let (layer, content, page_set, chunk_page_count) = self
            .read_volume(volume_id, |volume| {
                volume.check_upload(key)?;
                let (mut content, mut chunks) = (ContentDigest::default(), Vec::new());
                for index in 0..chunk_count {
                    let upload = volume.uploads.get(&key);
                    let Some(chunk) = upload.and_then(|upload| upload.chunks.get(&index)) else {
                        bail!(InvalidArgument, "chunk {index} of {transaction_id} is not staged");
                    };
                    content.add_digest(chunk.content);
                    chunks.push(chunk.location.clone());
                }
                let page_size = volume.head.snapshot.page_size;
                Ok(async move {
                    let layer =
                        self.layer_store.seal_staged_chunks(page_size, &chunks, names).await?;
                    let mut manifest = Manifest::default();
                    manifest.append_layer(layer.to_layer(1))?;
                    let page_set = self.layer_store.summarize(&manifest, 0, 1).await?;
                    let page_counts = chunks.iter().map(|chunk| u64::from(chunk.get_page_count()));
                    Ok((layer, content, page_set, page_counts.sum::<u64>()))
                })
            })
            .await?;
        if page_set.len() != chunk_page_count {
            bail!(InvalidArgument, "two chunks of {transaction_id} contain the same page");
        }
        Ok(StagedPages { layer: Box::new(layer), reservation, content, page_set })
    }

    /// Builds the change that turns the snapshot `base_lsn` into the content of `to_lsn`.
    ///
    /// It holds only the pages that changed in between, and is staged if it is large.
    pub async fn prepare_restore(
        &self,
        volume_id: VolumeId,
        transaction_id: TransactionId,
        to_lsn: Lsn,
        base_lsn: Lsn,
    ) -> Result<PageChange> {
        let source = self.open_snapshot(volume_id, to_lsn).await?;
        self.lock_state()
            .get_volume(volume_id)?
            .check_upload(UploadKey { base_lsn, transaction_id })?;
        let base = self.open_snapshot(volume_id, base_lsn).await?;
        let (page_size, page_count) = (source.get_info().page_size, source.get_info().page_count);
        let mut changed = base.summarize_changes(to_lsn).await?;
        changed.remove_range(page_count..);

        let batch_size = MAX_INLINE_COMMIT_BYTES / page_size.as_usize();
        let is_inline = changed.len() <= batch_size as u64;
        let (mut remaining, mut chunk_count) = (changed.0.into_iter(), 0);
        let keys = KeyList { coverage: KeyCoverage::Restore { to_lsn }, tables: Vec::new() };
        let change = PageChange { page_count, keys, ..PageChange::default() };
        loop {
            let indexes: Vec<_> = remaining.by_ref().take(batch_size).collect();
            let versions = source.read_pages(&indexes).await?;
            let pages: Vec<_> =
                indexes.into_iter().zip(versions.into_iter().map(|v| v.page)).collect();
            if is_inline {
                let content = compute_content_digest(page_size, &pages).await?;
                return Ok(PageChange { content, pages, ..change });
            }
            if pages.is_empty() {
                break;
            }
            let chunk = Chunk { transaction_id, base_lsn, index: chunk_count, pages };
            self.stage_chunk(volume_id, chunk).await?;
            chunk_count += 1;
        }
        let staged = self.seal_chunks(volume_id, transaction_id, base_lsn, chunk_count).await?;
        Ok(PageChange { content: staged.content, staged: Some(staged), ..change })
    }
}
