//! An in-memory object store with a namer, and builders of commits.

#![allow(dead_code)]

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::TryStreamExt;
use lazypage_core::{
    CompressedPage, Digest, Lsn, Outcome, OutcomeRecord, PageIndex, PageSize, SnapshotId,
    TransactionId,
};
use lazypage_layers::{
    CacheOptions, CommitRecord, CompactionPolicy, FlushCommit, LayerStore, Manifest, ObjectId,
    ObjectNamer, Retention, VolumeFlush, VolumeState, plan_compaction,
};
use object_store::memory::InMemory;
use object_store::{ObjectStore, ObjectStoreExt};
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

pub const PAGE_BYTES: usize = 512;

pub fn get_page_size() -> PageSize {
    PageSize::new(PAGE_BYTES as u32).unwrap()
}

/// Returns an incompressible page that is determined by `seed`.
pub fn create_page(seed: u64) -> CompressedPage {
    let mut page = [0; PAGE_BYTES];
    StdRng::seed_from_u64(seed).fill_bytes(&mut page);
    CompressedPage::compress(&page)
}

pub fn create_transaction_id(number: u64) -> TransactionId {
    TransactionId(u128::from(number).to_le_bytes())
}

pub fn create_commit(
    lsn: Lsn,
    (previous_page_count, page_count): (u32, u32),
    pages: Vec<(PageIndex, CompressedPage)>,
) -> FlushCommit {
    let hash = lazypage_core::SnapshotHash(Digest::hash_bytes(&lsn.to_le_bytes()).0);
    let record = CommitRecord { lsn, hash, page_count };
    FlushCommit { record, previous_page_count, pages, ..FlushCommit::default() }
}

/// Returns the outcome record of `commit`. Its transaction number is the LSN.
pub fn create_outcome(commit: &CommitRecord) -> OutcomeRecord {
    let snapshot = SnapshotId { lsn: commit.lsn, hash: commit.hash };
    OutcomeRecord {
        transaction_id: create_transaction_id(commit.lsn),
        digest: Digest::hash_bytes(&commit.hash.0),
        device: format!("tablet-{}", commit.lsn % 300),
        time_ms: commit.lsn * 10,
        lsn: commit.lsn,
        outcome: Outcome::Committed { snapshot, rows: Default::default() },
        keys: Default::default(),
    }
}

pub fn create_flush(commits: Vec<FlushCommit>) -> VolumeFlush {
    let outcomes = commits.iter().map(|commit| create_outcome(&commit.record)).collect();
    VolumeFlush { page_size: get_page_size(), commits, outcomes, ..VolumeFlush::default() }
}

#[derive(Default)]
pub struct SequentialNamer(AtomicU64);

impl ObjectNamer for SequentialNamer {
    fn allocate_object_id(&self) -> ObjectId {
        ObjectId { shard: 1, term: 1, sequence: self.0.fetch_add(1, Ordering::Relaxed) }
    }
}

/// The volumes of one shard.
pub struct Fixture {
    pub objects: Arc<dyn ObjectStore>,
    pub options: CacheOptions,
    pub store: LayerStore,
    pub namer: SequentialNamer,
    pub volumes: Vec<VolumeState<usize>>,
}

impl Fixture {
    pub fn new(volume_count: usize, options: CacheOptions) -> Self {
        let objects = Arc::new(InMemory::new());
        let options = CacheOptions { compaction_bytes_per_second: None, ..options };
        let store = LayerStore::open(objects.clone(), options.clone()).unwrap();
        let create_volume = |key| VolumeState {
            key,
            manifest: Manifest::default(),
            retention: Retention::default(),
        };
        let volumes = (0..volume_count).map(create_volume).collect();
        Self { objects, options, store, namer: SequentialNamer::default(), volumes }
    }

    /// Replaces the store by one with empty caches and zero counters.
    pub fn reopen_store(&mut self) {
        self.store = LayerStore::open(self.objects.clone(), self.options.clone()).unwrap();
    }

    /// Flushes one entry of `flushes` to each volume.
    pub async fn flush_volumes(&mut self, flushes: Vec<VolumeFlush>) {
        let layers = self.store.write_flush(flushes, &self.namer).await.unwrap();
        for (volume, layers) in self.volumes.iter_mut().zip(layers) {
            layers.into_iter().for_each(|layer| volume.manifest.append_layer(layer).unwrap());
        }
    }

    /// Compacts until the plan is empty, then deletes every unreferenced object.
    pub async fn compact_volumes(&mut self, policy: &CompactionPolicy) {
        for round in 0.. {
            assert!(round < 200, "compaction does not converge");
            let tasks = plan_compaction(&self.volumes, policy);
            if tasks.is_empty() {
                break;
            }
            let task_count = tasks.len();
            let replacements = self.store.run_compaction(tasks, &self.namer).await.unwrap();
            assert_eq!(replacements.len(), task_count);
            for (key, replacement) in replacements {
                self.volumes[key].manifest.apply_replacement(&replacement).unwrap();
            }
        }
        let extents = self.volumes.iter().flat_map(|volume| volume.manifest.iter_extents());
        let referenced: HashSet<_> = extents.map(|extent| extent.object).collect();
        for object in self.list_objects().await {
            if !referenced.contains(&ObjectId::from_path(&object.location).unwrap()) {
                self.objects.delete(&object.location).await.unwrap();
            }
        }
    }

    pub async fn list_objects(&self) -> Vec<object_store::ObjectMeta> {
        self.objects.list(None).try_collect().await.unwrap()
    }

    pub async fn get_stored_bytes(&self) -> u64 {
        self.list_objects().await.iter().map(|object| object.size).sum()
    }
}
