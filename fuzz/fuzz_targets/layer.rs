//! Layers: reads do not panic after one blob is mutated and given a valid checksum.
#![no_main]

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use lazypage_core::{CompressedPage, Digest, Outcome, OutcomeRecord, PageSize, TransactionId};
use lazypage_fuzz::run_async;
use lazypage_layers::{
    CacheOptions, CommitRecord, FlushCommit, LayerStore, Manifest, ObjectId, ObjectNamer,
    VolumeFlush,
};
use object_store::{ObjectStoreExt, memory::InMemory};

const OBJECT_ID: ObjectId = ObjectId { shard: 1, term: 1, sequence: 1 };
const TRANSACTION_ID: TransactionId = TransactionId([1; 16]);
const LAST_LSN: u64 = 4;
const CHECKSUM_BYTES: usize = 4;

struct SingleObjectNamer;

impl ObjectNamer for SingleObjectNamer {
    fn allocate_object_id(&self) -> ObjectId {
        OBJECT_ID
    }
}

/// A valid layer in one object.
struct SampleLayer {
    manifest: Manifest,
    object: Vec<u8>,
    payload_ranges: Vec<Range<usize>>,
}

static SAMPLE: LazyLock<SampleLayer> = LazyLock::new(|| run_async(write_sample_layer()));

fn compute_checksum(payload: &[u8]) -> [u8; CHECKSUM_BYTES] {
    (xxhash_rust::xxh3::xxh3_64(payload) as u32).to_le_bytes()
}

/// Returns the ranges of `object` that are followed by their checksum.
fn find_payload_ranges(object: &[u8]) -> Vec<Range<usize>> {
    (0..object.len())
        .flat_map(|start| (start + 1..object.len()).map(move |end| start..end))
        .filter(|range| object[range.end..].starts_with(&compute_checksum(&object[range.clone()])))
        .collect()
}

/// Returns a commit that writes three pages. The last commit also truncates the volume.
fn build_commit(lsn: u64) -> FlushCommit {
    let mut page: Vec<u8> = (0..512).map(|offset| (offset % 37) as u8).collect();
    page[lsn as usize] = 0xFF;
    let page_count = if lsn == LAST_LSN { 3 } else { 5 };
    FlushCommit {
        record: CommitRecord { lsn, page_count, ..CommitRecord::default() },
        previous_page_count: if lsn == 1 { 0 } else { 5 },
        pages: (0..3).map(|index| (index, CompressedPage::compress(&page))).collect(),
        deltas: Vec::new(),
        staged: None,
    }
}

async fn write_sample_layer() -> SampleLayer {
    let outcome = OutcomeRecord {
        transaction_id: TRANSACTION_ID,
        digest: Digest([2; 16]),
        device: "device".into(),
        time_ms: 1,
        lsn: 2,
        outcome: Outcome::Unchanged { lsn: 2, rows: Default::default() },
        keys: Default::default(),
    };
    let flush = VolumeFlush {
        page_size: PageSize::new(512).unwrap(),
        commits: (1..=LAST_LSN).map(build_commit).collect(),
        outcomes: vec![outcome],
        bases: Default::default(),
    };
    let objects = Arc::new(InMemory::new());
    let store = LayerStore::open(objects.clone(), CacheOptions::default()).unwrap();
    let mut manifest = Manifest::default();
    for layer in store.write_flush(vec![flush], &SingleObjectNamer).await.unwrap().remove(0) {
        manifest.append_layer(layer).unwrap();
    }
    let object = objects.get(&OBJECT_ID.to_path()).await.unwrap().bytes().await.unwrap().to_vec();
    let payload_ranges = find_payload_ranges(&object);
    assert!(payload_ranges.len() >= 4, "expected a chain, an index, records and a root");
    SampleLayer { manifest, object, payload_ranges }
}

/// Runs every kind of read on `object`, and returns whether all succeeded.
async fn read_layer(manifest: &Manifest, object: Vec<u8>) -> bool {
    let objects = Arc::new(InMemory::new());
    objects.put(&OBJECT_ID.to_path(), object.into()).await.unwrap();
    let options = CacheOptions { memory_bytes: 1 << 20, ..CacheOptions::default() };
    let store = LayerStore::open(objects, options).unwrap();
    let mut is_readable = store.find_outcome(manifest, TRANSACTION_ID, 0).await.is_ok();
    is_readable &= store.list_commits(manifest, LAST_LSN, 10).await.is_ok();
    for lsn in 1..=LAST_LSN {
        is_readable &= store.read_pages(manifest, lsn, &[0, 1, 2, 4]).await.is_ok();
        is_readable &= store.get_commit(manifest, lsn).await.is_ok();
        is_readable &= store.summarize(manifest, lsn - 1, LAST_LSN).await.is_ok();
    }
    is_readable
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let [blob_index, mask @ ..] = input else { return };
    let SampleLayer { manifest, object, payload_ranges } = &*SAMPLE;
    let range = payload_ranges[usize::from(*blob_index) % payload_ranges.len()].clone();
    let mut mutated = object.clone();
    mutated[range.clone()].iter_mut().zip(mask).for_each(|(byte, bits)| *byte ^= bits);
    let checksum = compute_checksum(&mutated[range.clone()]);
    mutated[range.end..][..CHECKSUM_BYTES].copy_from_slice(&checksum);
    let is_unchanged = mutated == *object;
    assert!(run_async(read_layer(manifest, mutated)) || !is_unchanged);
});
