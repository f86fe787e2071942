//! A brute-force model of one volume, which keeps every snapshot in full.

use lazypage_core::{
    CompressedPage, ContentDigest, Digest, Lsn, Outcome, OutcomeRecord, PageDelta, PageIndex,
    PageSet, PageSize, Result, SnapshotId, TransactionId, VolumeId,
    wire::{Chunk, WriteRef},
};
use lazypage_layers::SharedFrames;
use lazypage_shard::{PageChange, RawPage, Shard, SnapshotView, WriteProposal};
use rand::{RngCore, SeedableRng, rngs::SmallRng};

pub const PAGE_BYTES: usize = 512;

pub fn get_page_size() -> PageSize {
    PageSize::new(PAGE_BYTES as u32).unwrap()
}

/// Returns incompressible bytes, or zeros for seed 0.
pub fn generate_page(seed: u64) -> Vec<u8> {
    let mut page = vec![0; PAGE_BYTES];
    if seed != 0 {
        SmallRng::seed_from_u64(seed).fill_bytes(&mut page);
    }
    page
}

#[derive(Clone, Default)]
pub struct ModelSnapshot {
    pub id: SnapshotId,
    pub page_count: u32,
    /// The version and content seed of every page that was ever in the volume.
    pages: Vec<(Lsn, u64)>,
}

/// A commit on the model's head that is not yet known to be applied.
pub struct ModelWrite {
    pub reference: WriteRef,
    pub page_count: u32,
    seeds: Vec<(PageIndex, u64)>,
}

impl ModelWrite {
    fn compress_pages(seeds: &[(PageIndex, u64)]) -> Vec<(PageIndex, CompressedPage)> {
        seeds
            .iter()
            .map(|&(index, seed)| (index, CompressedPage::compress(&generate_page(seed))))
            .collect()
    }

    fn compute_content(&self) -> ContentDigest {
        let mut content = ContentDigest::default();
        self.seeds.iter().for_each(|&(index, seed)| content.add_page(index, &generate_page(seed)));
        content
    }

    /// Returns the change with every page inline.
    pub fn to_change(&self) -> PageChange {
        let pages = Self::compress_pages(&self.seeds);
        // The leader reads the other pages from the tail.
        let cached = self.seeds.iter().filter(|(_, seed)| seed % 3 != 0);
        PageChange {
            uncompressed: cached
                .map(|&(index, seed)| (index, generate_page(seed).into()))
                .collect(),
            page_count: self.page_count,
            content: self.compute_content(),
            pages,
            ..PageChange::default()
        }
    }

    /// Splits the pages into chunks of `chunk_size`.
    pub fn to_chunks(&self, base_lsn: Lsn, chunk_size: usize) -> Vec<Chunk> {
        let create_chunk = |(index, seeds)| Chunk {
            transaction_id: self.reference.id,
            base_lsn,
            index,
            pages: Self::compress_pages(seeds),
        };
        (0..).zip(self.seeds.chunks(chunk_size)).map(create_chunk).collect()
    }
}

#[derive(Clone)]
pub struct VolumeModel {
    pub id: VolumeId,
    pub snapshots: Vec<ModelSnapshot>,
    pub outcome_count: u64,
    /// Whether inline commits have deltas, as those of a writer that has read its base pages.
    pub uses_deltas: bool,
    /// The Unix time of the next commit.
    pub time_ms: u64,
    last_seed: u64,
}

impl VolumeModel {
    pub fn new(number: u8) -> Self {
        let id = VolumeId([number; 16]);
        let initial = ModelSnapshot { id: SnapshotId::create_initial(id), ..Default::default() };
        Self {
            id,
            snapshots: vec![initial],
            outcome_count: 0,
            uses_deltas: true,
            time_ms: 1,
            last_seed: u64::from(number) << 32,
        }
    }

    /// Creates the volume `volume-{number}` on `shard`.
    pub async fn create_volume(shard: &Shard, number: u8) -> Self {
        let model = Self::new(number);
        let name = format!("volume-{number}");
        shard.create_volume(&name, model.id, get_page_size(), false).await.unwrap();
        model
    }

    /// Returns the model of the fork `number`, whose first snapshot is `first_id`.
    pub fn create_fork(&self, number: u8, first_id: SnapshotId) -> Self {
        let mut snapshots = self.snapshots[..=first_id.lsn as usize].to_vec();
        snapshots[first_id.lsn as usize].id = first_id;
        Self { snapshots, ..Self::new(number) }
    }

    pub fn get_head(&self) -> &ModelSnapshot {
        self.snapshots.last().unwrap()
    }

    pub fn get_lsn(&self) -> Lsn {
        self.get_head().id.lsn
    }

    /// Prepares a write of new content to `indexes`, which must be ascending.
    pub fn prepare_write(
        &mut self,
        page_count: u32,
        indexes: impl IntoIterator<Item = PageIndex>,
    ) -> ModelWrite {
        let mut allocate_seed = || {
            self.last_seed += 1;
            self.last_seed
        };
        let id = TransactionId(u128::from(allocate_seed()).to_le_bytes());
        let seeds = indexes.into_iter().map(|index| (index, allocate_seed())).collect();
        ModelWrite {
            reference: WriteRef { id, created_lsn: Some(self.get_lsn()), is_supplied: false },
            page_count,
            seeds,
        }
    }

    /// Builds the proposal of `change` on the model's head; without one, that of a no-op.
    pub fn build_proposal(
        &self,
        shard: &Shard,
        transaction_id: TransactionId,
        change: Option<PageChange>,
    ) -> WriteProposal {
        let (base, rows) = (self.get_head().id, Default::default());
        let next =
            change.as_ref().map(|c| base.derive_next(transaction_id, c.page_count, c.content));
        let record = OutcomeRecord {
            transaction_id,
            digest: Digest::default(),
            device: "tablet".into(),
            time_ms: self.time_ms,
            lsn: next.unwrap_or(base).lsn,
            outcome: match next {
                Some(snapshot) => Outcome::Committed { snapshot, rows },
                None => Outcome::Unchanged { lsn: base.lsn, rows },
            },
            keys: Default::default(),
        };
        let (term, base_outcome_count) = (shard.get_status().term, self.outcome_count);
        WriteProposal {
            term,
            volume_id: self.id,
            base,
            base_outcome_count,
            user_version: None,
            record,
            change,
            catalog_changes: Vec::new(),
            is_undated: false,
        }
    }

    /// Advances the model by `write`.
    pub fn apply_write(&mut self, write: &ModelWrite) {
        let mut next = self.get_head().clone();
        next.id =
            next.id.derive_next(write.reference.id, write.page_count, write.compute_content());
        next.pages.resize(next.pages.len().max(write.page_count as usize), (0, 0));
        let truncated = (write.page_count..next.page_count).map(|index| (index, 0));
        for (index, seed) in truncated.chain(write.seeds.iter().copied()) {
            next.pages[index as usize] = (next.id.lsn, seed);
        }
        next.page_count = write.page_count;
        self.snapshots.push(next);
        self.outcome_count += 1;
    }

    /// Returns the change with four pages in five as deltas against the model's head.
    pub fn encode_deltas(&self, write: &ModelWrite) -> PageChange {
        let (whole, others): (Vec<_>, Vec<_>) =
            write.seeds.iter().partition(|(_, seed)| seed % 5 == 0);
        let encode_delta = |(index, seed): (PageIndex, u64)| {
            let base_seed = self.get_head().pages.get(index as usize).map_or(0, |page| page.1);
            (index, PageDelta::encode(&generate_page(base_seed), &generate_page(seed)).unwrap())
        };
        let deltas = others.into_iter().map(encode_delta).collect();
        PageChange { pages: ModelWrite::compress_pages(&whole), deltas, ..write.to_change() }
    }

    /// Proposes `write` with its pages inline, or staged in chunks of `chunk_size`.
    pub async fn propose_write(
        &self,
        shard: &Shard,
        write: &ModelWrite,
        chunk_size: Option<usize>,
    ) -> Result<()> {
        let mut change = write.to_change();
        if let Some(chunk_size) = chunk_size {
            let chunks = write.to_chunks(self.get_lsn(), chunk_size);
            let chunk_count = chunks.len() as u32;
            for chunk in chunks {
                shard.stage_chunk(self.id, chunk).await?;
            }
            let staged =
                shard.seal_chunks(self.id, write.reference.id, self.get_lsn(), chunk_count).await?;
            assert_eq!(staged.get_content_digest(), change.content);
            change = PageChange { pages: Vec::new(), staged: Some(staged), ..change };
        } else if self.uses_deltas && shard.accepts_deltas(self.id) {
            change = self.encode_deltas(write);
        }
        shard.propose_write(self.build_proposal(shard, write.reference.id, Some(change)))?.await
    }

    /// Commits new content to `indexes`, and returns the write's reference.
    pub async fn commit_pages(
        &mut self,
        shard: &Shard,
        page_count: u32,
        indexes: impl IntoIterator<Item = PageIndex>,
    ) -> WriteRef {
        let write = self.prepare_write(page_count, indexes);
        self.propose_write(shard, &write, None).await.unwrap();
        self.apply_write(&write);
        write.reference
    }

    /// Returns the pages whose version at `until` is newer than `since`.
    pub fn summarize_changes(&self, since: Lsn, until: Lsn) -> PageSet {
        let pages = (0..).zip(&self.snapshots[until as usize].pages);
        pages.filter(|(_, (version, _))| *version > since).map(|(index, _)| index).collect()
    }

    /// Panics if any answer of `view` differs from the model. Returns the first error.
    pub async fn verify_view(&self, view: &SnapshotView) -> Result<()> {
        let (info, lsn) = (view.get_info(), view.get_info().id.lsn);
        let expected = &self.snapshots[lsn as usize];
        assert_eq!((info.id, info.page_count), (expected.id, expected.page_count));
        let indexes: Vec<_> = (0..expected.pages.len() as u32).collect();
        let pages = view.read_pages(&indexes[..info.page_count as usize]).await?;
        for ((index, page), &(version, seed)) in (0..).zip(pages).zip(&expected.pages) {
            let content = page.page.decompress(info.page_size).unwrap();
            assert!(content == generate_page(seed), "content of page {index} at LSN {lsn}");
            assert_eq!(page.version, version, "version of page {index} at LSN {lsn}");
        }
        // A worker first finds what commits and the reads of other snapshots have left.
        let frames = view.get_page_arena().get_descriptor().map(SharedFrames::open_read_only);
        let frames = frames.transpose().unwrap();
        let verify_shared_pages = || {
            let mut page = vec![1; info.page_size.as_usize()];
            for (index, &(_, seed)) in (0..info.page_count).zip(&expected.pages) {
                if frames
                    .iter()
                    .any(|frames| frames.read_page(view.share_snapshot(), index, &mut page))
                {
                    view.confirm_shared_reads(&[index])?;
                    assert!(page == generate_page(seed), "shared page {index} at LSN {lsn}");
                }
            }
            Result::<()>::Ok(())
        };
        verify_shared_pages()?;
        // An odd LSN starts with the path that needs no I/O, so either path fills the caches.
        for is_batch in [lsn % 2 == 0, lsn % 2 == 1] {
            let indexes = &indexes[..info.page_count as usize];
            let pages = match is_batch {
                true => view.read_raw_pages(indexes).await?.into_iter().map(Some).collect(),
                false => indexes
                    .iter()
                    .map(|it| view.try_read_raw_page(*it))
                    .collect::<Result<Vec<_>>>()?,
            };
            for ((index, page), &(version, seed)) in (0..).zip(pages).zip(&expected.pages) {
                let expected = RawPage { version, bytes: generate_page(seed).into() };
                assert!(page.is_none_or(|page| page == expected), "raw page {index} at LSN {lsn}");
            }
        }
        verify_shared_pages()?;
        let versions: Vec<_> = expected.pages.iter().map(|&(version, _)| version).collect();
        assert_eq!(view.get_versions(&indexes).await?, versions);
        for since in [0, lsn / 3, lsn / 2, lsn.saturating_sub(3), lsn.saturating_sub(1), lsn] {
            let summary = view.summarize_changes(since).await?;
            assert_eq!(summary, self.summarize_changes(since, lsn), "summary ({since}, {lsn}]");
            for step in [1, 2, 50] {
                let pages: PageSet =
                    indexes.iter().copied().skip(lsn as usize % step).step_by(step).collect();
                assert_eq!(view.find_changed_pages(&pages, since).await?.0, &summary.0 & &pages.0);
            }
        }
        Ok(())
    }

    /// Opens the snapshot `lsn` and calls [`Self::verify_view`].
    pub async fn verify_snapshot(&self, shard: &Shard, lsn: Lsn) -> Result<()> {
        self.verify_view(&shard.open_snapshot(self.id, lsn).await?).await
    }
}
