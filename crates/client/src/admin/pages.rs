//! Raw page commits, page reads and change summaries.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use lazypage_core::{
    CompressedPage, ContentDigest, ErrorKind, Lsn, PageContent, PageIndex, PageSet, Result,
    SnapshotId, TransactionId, VolumeId, bail,
    limits::{MAX_CHUNK_BYTES, MAX_INLINE_COMMIT_BYTES, MAX_PAGE_COUNT, check_limit},
    wire::{
        Chunk, Exchange, Frame, Operation, PageCommit, Prefetch, SnapshotInfo, VolumeRef, Write,
        WriteBody, WriteRef,
    },
};

use super::{Admin, find_frame, generate_id_bytes, reference_by_name};

/// The pages whose version at `until` is newer than `since`.
#[derive(Clone, Debug, PartialEq)]
pub struct ChangeSummary {
    pub since: Lsn,
    pub until: Lsn,
    pub pages: PageSet,
}

impl Admin {
    /// Makes one strict commit of whole `pages` on `base_lsn`, and returns its snapshot.
    ///
    /// A retry with the same `transaction_id` and pages returns the original snapshot.
    pub fn commit_pages(
        &self,
        name: &str,
        base_lsn: Lsn,
        transaction_id: Option<TransactionId>,
        pages: &BTreeMap<PageIndex, Vec<u8>>,
    ) -> Result<SnapshotId> {
        let Some((&last_index, last_page)) = pages.last_key_value() else {
            bail!(InvalidArgument, "a commit needs at least one page");
        };
        check_limit("the page index", last_index, MAX_PAGE_COUNT - 1)?;
        let page_size = last_page.len();
        let mut content = ContentDigest::default();
        let mut compressed_pages = Vec::with_capacity(pages.len());
        for (&index, page) in pages {
            content.add_page(index, page);
            compressed_pages.push((index, CompressedPage::compress(page)));
        }
        let reference = match transaction_id {
            Some(id) => WriteRef { id, created_lsn: None, is_supplied: true },
            None => WriteRef {
                id: TransactionId(generate_id_bytes()),
                created_lsn: Some(base_lsn),
                is_supplied: false,
            },
        };
        let add_transaction_id =
            |error: lazypage_core::Error| error.with_transaction_id(reference.id);

        // The encoding of a page does not state its length, so only the client can verify it.
        let mut volume = reference_by_name(name);
        let head = self.get_snapshot(&volume, None).map_err(add_transaction_id)?;
        volume.id = Some(head.volume_id);
        let expected_size = head.page_size.as_usize();
        if let Some((index, page)) = pages.iter().find(|(_, page)| page.len() != expected_size) {
            let actual_size = page.len();
            bail!(
                InvalidArgument,
                "page {index} has {actual_size} bytes, expected {expected_size}"
            );
        }

        // The highest pages stay inline, because they determine the new page count.
        let staged_count = pages.len().saturating_sub(MAX_INLINE_COMMIT_BYTES / page_size);
        let inline_pages = compressed_pages.split_off(staged_count);
        let mut commit = PageCommit { base_lsn, ..Default::default() };
        for chunk_pages in compressed_pages.chunks(MAX_CHUNK_BYTES / page_size) {
            let (transaction_id, index) = (reference.id, commit.chunk_count);
            let chunk = Chunk { transaction_id, base_lsn, index, pages: chunk_pages.to_vec() };
            match self.send_operation(&volume, Operation::Stage(chunk), true) {
                // The commit decides: the head may have moved through this very transaction.
                Err(error) if error.kind == lazypage_core::ErrorKind::StaleSnapshot => {}
                result => drop(result.map_err(add_transaction_id)?),
            }
            commit.chunk_count += 1;
        }
        commit.pages = inline_pages
            .into_iter()
            .map(|(index, page)| (index, PageContent::Full(page)))
            .collect();
        self.send_page_commit(&volume, reference, content, commit)
    }

    /// Returns one page as of the snapshot `lsn`, by default the head.
    pub fn read_page(&self, name: &str, index: PageIndex, lsn: Option<Lsn>) -> Result<Bytes> {
        let prefetch = Prefetch { pages: PageSet::from_iter([index]), ..Default::default() };
        let operation = Operation::Fetch { lsn, prefetch };
        let frames = self.send_operation(&reference_by_name(name), operation, false)?;
        let snapshot = read_snapshot_info(&frames)?;
        if index >= snapshot.page_count {
            let (lsn, page_count) = (snapshot.id.lsn, snapshot.page_count);
            bail!(PageOutOfRange, "page index {index} is past the {page_count} pages at LSN {lsn}");
        }
        match list_full_pages(&frames).find(|(page_index, _)| *page_index == index) {
            Some((_, page)) => page.decompress(snapshot.page_size),
            None => bail!(Internal, "the reply lacks page {index}"),
        }
    }

    /// Returns the bytes of consecutive pages of `snapshot`. `indexes` is within its page count.
    pub fn read_page_range(
        &self,
        name: &str,
        snapshot: &SnapshotInfo,
        indexes: Range<PageIndex>,
    ) -> Result<Vec<u8>> {
        if indexes.end > snapshot.page_count {
            bail!(PageOutOfRange, "pages {indexes:?} are past the end, {}", snapshot.page_count);
        }
        let volume = VolumeRef { name: name.to_owned(), id: Some(snapshot.volume_id) };
        let page_size = snapshot.page_size.as_usize();
        let mut bytes = vec![0; indexes.len() * page_size];
        let mut missing = PageSet::default();
        missing.insert_range(indexes.clone());
        // The server may truncate a reply.
        while !missing.is_empty() {
            let missing_count = missing.len();
            let prefetch = Prefetch { pages: missing.clone(), ..Default::default() };
            let operation = Operation::Fetch { lsn: Some(snapshot.id.lsn), prefetch };
            let frames = match self.send_operation(&volume, operation, true) {
                Ok(frames) if read_snapshot_info(&frames)?.id == snapshot.id => frames,
                Err(error) if error.kind != ErrorKind::SnapshotNotFound => return Err(error),
                // The nodes have restarted from older disks, which keeps the volume's id.
                _ => bail!(
                    VolumeRecreated,
                    "volume {name:?} has lost its snapshot {}",
                    snapshot.id.lsn
                ),
            };
            for (index, page) in list_full_pages(&frames) {
                if missing.remove(index) {
                    let offset = (index - indexes.start) as usize * page_size;
                    page.decompress_into(&mut bytes[offset..][..page_size])?;
                }
            }
            if missing.len() == missing_count {
                bail!(Internal, "the reply lacks all {missing_count} requested pages");
            }
        }
        Ok(bytes)
    }

    /// Returns the exact summary of (`since`, `until`]. `since` may have expired.
    ///
    /// Fails with `VolumeRecreated` if a recovery or a reuse of the name has made `since` ambiguous.
    pub fn get_changes(&self, name: &str, since: Lsn, until: Option<Lsn>) -> Result<ChangeSummary> {
        Ok(self.resume_changes(name, None, since, until)?.1)
    }

    /// Like [`Self::get_changes`], with the volume id that came with `since`. It also returns the current id.
    pub fn resume_changes(
        &self,
        name: &str,
        volume_id: Option<VolumeId>,
        since: Lsn,
        until: Option<Lsn>,
    ) -> Result<(VolumeId, ChangeSummary)> {
        let id = self.resolve_position(name, volume_id, since)?.volume_id;
        let volume = VolumeRef { name: name.to_owned(), id: Some(id) };
        let frames = self.send_operation(&volume, Operation::Changes { since, until }, false)?;
        find_frame(frames, "Changes", |frame| match frame {
            Frame::Changes { since, until, pages } => {
                Some((id, ChangeSummary { since, until, pages }))
            }
            _ => None,
        })
    }

    /// Describes the retained snapshot `lsn`, by default the head.
    pub fn get_snapshot_info(&self, name: &str, lsn: Option<Lsn>) -> Result<SnapshotInfo> {
        self.get_snapshot(&reference_by_name(name), lsn)
    }

    pub(super) fn get_snapshot(
        &self,
        volume: &VolumeRef,
        lsn: Option<Lsn>,
    ) -> Result<SnapshotInfo> {
        let operation = Operation::Fetch { lsn, prefetch: Prefetch::default() };
        read_snapshot_info(&self.send_operation(volume, operation, false)?)
    }

    /// Sends `commit`, whose inline and staged pages sum to `content`.
    pub(super) fn send_page_commit(
        &self,
        volume: &VolumeRef,
        reference: WriteRef,
        content: ContentDigest,
        commit: PageCommit,
    ) -> Result<SnapshotId> {
        let is_bulk = commit.chunk_count > 0;
        let write = Write {
            reference,
            digest: content.compute_write_digest(commit.page_count),
            after: None,
            requires: Vec::new(),
            body: WriteBody::Pages(PageCommit { content: Some(content), ..commit }),
        };
        let exchange = Exchange { writes: vec![write], ..Default::default() };
        self.send_commit(volume, reference.id, Operation::Exchange(exchange), is_bulk)
    }
}

fn read_snapshot_info(frames: &[Frame]) -> Result<SnapshotInfo> {
    match frames.iter().find(|frame| matches!(frame, Frame::Snapshot(_))) {
        Some(Frame::Snapshot(snapshot)) => Ok(*snapshot),
        _ => bail!(Internal, "the reply lacks its Snapshot frame"),
    }
}

/// A request that declares no held page gets no delta.
fn list_full_pages(frames: &[Frame]) -> impl Iterator<Item = (PageIndex, &CompressedPage)> {
    let pages = frames.iter().flat_map(|frame| match frame {
        Frame::Pages(pages) => pages.as_slice(),
        _ => &[],
    });
    pages.filter_map(|page| match &page.content {
        PageContent::Full(content) => Some((page.index, content)),
        PageContent::Delta { .. } => None,
    })
}
